//! The descriptor and file half of the virtual kernel.
//!
//! [`Kernel`] is deterministic, serialisable plain data. It makes no host syscall: all that it needs
//! from outside comes through [`Guest`] and through log events.

#![forbid(unsafe_code)]

mod guest;
pub mod identity;
mod kernel;
mod outcome;

pub use guest::{Guest, ProcessFile, ProcessStatistics, SignalInformation, ThreadId};
pub use kernel::{
    FileHandle, Kernel, MAX_SYSCALL_OUTPUT_BYTES, MappableFile, WrittenEntry, WrittenKind,
};
pub use outcome::{Errno, FileError, Interruption, Outcome};
