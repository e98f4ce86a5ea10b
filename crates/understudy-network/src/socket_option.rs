//! Socket options that `socket2` lacks.

use std::io;
use std::os::fd::{AsFd, AsRawFd};

/// Calls `setsockopt` with the bytes of `value`.
///
/// # Safety
///
/// Every pointer in `value` must be valid for what the option does with it.
pub(crate) unsafe fn set_socket_option<T>(
    socket: &impl AsFd,
    level: libc::c_int,
    name: libc::c_int,
    value: &T,
) -> io::Result<()> {
    let (descriptor, length) = (socket.as_fd().as_raw_fd(), size_of::<T>() as libc::socklen_t);
    // SAFETY: the descriptor is open, and the pointer and the length describe `value`.
    let result = unsafe {
        libc::setsockopt(descriptor, level, name, std::ptr::from_ref(value).cast(), length)
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
