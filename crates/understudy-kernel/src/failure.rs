//! The reasons why a syscall handler returns no value.

use crate::outcome::Errno;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Failure {
    Errno(i32),
    /// The thread is registered as a waiter.
    Blocked,
    /// The file system holds a pending request.
    NeedsFile,
}

pub(crate) type SyscallResult<T = usize> = Result<T, Failure>;

impl From<Errno> for Failure {
    fn from(errno: Errno) -> Self {
        Self::Errno(errno.0)
    }
}

/// Returns `failure` unless `condition` holds.
pub(crate) fn check_condition(condition: bool, failure: Failure) -> SyscallResult<()> {
    if condition { Ok(()) } else { Err(failure) }
}

macro_rules! define_failures {
    ($($name:ident)*) => { $(pub(crate) const $name: Failure = Failure::Errno(libc::$name);)* };
}

define_failures! {
    EACCES EADDRINUSE EAFNOSUPPORT EAGAIN EBADF EBUSY ECONNREFUSED EDESTADDRREQ EEXIST EFAULT EFBIG
    EINPROGRESS EINVAL EISCONN EISDIR ELOOP EMFILE EMSGSIZE ENAMETOOLONG ENETUNREACH ENODEV ENOENT
    ENOPROTOOPT ENOSPC ENOTCONN ENOTDIR ENOTEMPTY ENOTSOCK ENOTTY ENXIO EOPNOTSUPP EPERM EPIPE
    EPROTONOSUPPORT EPROTOTYPE ERANGE ESOCKTNOSUPPORT ESPIPE EXDEV
}
