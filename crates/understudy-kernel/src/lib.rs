//! The descriptor and file half of the virtual kernel.
//!
//! [`Kernel`] is deterministic, serialisable plain data. It makes no host syscall: all that it needs
//! from outside comes through [`Guest`] and through log events.

#![forbid(unsafe_code)]

mod buffers;
mod byte_queue;
mod context;
mod control;
mod credentials;
mod descriptors;
mod dispatch;
mod duration;
mod epoll;
mod eventfd;
mod failure;
mod fs;
mod guest;
mod id_table;
pub mod identity;
mod kernel;
mod net;
mod open_file;
mod outcome;
mod pipe;
mod poll;
mod process;
mod process_table;
mod readiness;
mod signalfd;
mod slab;
mod timerfd;
mod transfer;
mod wait;
mod working_set;

pub use credentials::{CapabilitySets, Credentials, IdKind, Ids, MAX_CAPABILITY};
pub use fs::export::{IndexSource, WrittenEntry, WrittenKind};
pub use fs::mapping::{FileHandle, MappableFile};
pub use fs::views::ViewSource;
pub use guest::{
    Guest, Overcommit, ProcessFile, ProcessId, ProcessStatistics, SignalInformation, ThreadId,
};
pub use id_table::{IdTable, SequentialId};
pub use kernel::{Kernel, MAX_SYSCALL_OUTPUT_BYTES};
pub use net::agones::AGONES_THREAD_ID;
pub use net::player_address::get_player_address;
pub use outcome::{Errno, FileError, Interruption, Outcome};
pub use process_table::ProcessTable;
pub use understudy_agones::{Termination, Time};
