//! The results of kernel calls.

use understudy_protocol::files::FileRequest;
use understudy_protocol::time::GuestTime;

/// A positive Linux error number.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Errno(pub i32);

/// The result of one attempt at a syscall.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Outcome {
    /// The syscall returns this value, which is a negated errno on failure.
    Done(i64),
    /// Like `Done`, for a poll that found nothing: a zero timeout with no ready descriptor, or
    /// `EAGAIN`. A loop of these is a busy-wait.
    EmptyPoll(i64),
    /// The thread blocks. Repeat the syscall with the same arguments once
    /// [`Kernel::pop_woken_thread`](crate::Kernel::pop_woken_thread) returns the thread or the clock
    /// reaches `deadline`. Repeating it earlier is harmless.
    Blocked {
        /// The expiry of the syscall's timeout. It is the same on every repetition.
        deadline: Option<GuestTime>,
    },
    /// The whole process is suspended. End the step with this request, and repeat the syscall once
    /// the `FileResult` event is applied.
    NeedsFile(FileRequest),
}

/// What a blocked syscall returns when a signal handler interrupts it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Interruption {
    /// `EINTR`, or a restart if the handler has `SA_RESTART`.
    Restartable,
    /// This value: `-EINTR`, or the count transferred so far.
    Done(i64),
}

/// The reason why a file operation has no result.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum FileError {
    /// The operation failed.
    Errno(Errno),
    /// See [`Outcome::NeedsFile`].
    NeedsFile(FileRequest),
}

impl From<Errno> for FileError {
    fn from(errno: Errno) -> Self {
        Self::Errno(errno)
    }
}
