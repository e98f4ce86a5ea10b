//! The description of a process that a signal with a core dump has ended.

use std::fmt::{self, Display, Formatter};

use serde::{Deserialize, Serialize};

/// The path of the core file among the written files. The program cannot see it.
pub const CORE_FILE_PATH: &str = "/understudy.core";

/// The bound on the size of a core file.
pub const MAX_CORE_FILE_BYTES: u64 = 256 << 20;

/// The bound on an encoded [`Crash`]. The name of a thread has 15 bytes, or 45 if all are replaced by U+FFFD.
pub const MAX_CRASH_BYTES: usize = 128;

/// How much of the memory of the process the core file has.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CoreFile {
    /// All memory that differs from the mapped files.
    Complete,
    /// The stacks, and the smallest regions, as far as the quota allows.
    Partial,
    /// The program has disabled core files, or the match has no memory left for one.
    Absent,
}

/// The latest crash of a process of a match.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crash {
    /// The number of the signal.
    pub signal: u8,
    /// The process, by its id within the match.
    pub process_id: u32,
    /// The thread that received the signal.
    pub thread_id: u32,
    /// The name of that thread.
    pub thread_name: String,
    /// The instruction pointer of that thread.
    pub instruction_address: u64,
    /// The address that a faulting instruction has accessed.
    pub fault_address: Option<u64>,
    /// The state of the file at [`CORE_FILE_PATH`].
    pub core_file: CoreFile,
}

impl Display for Crash {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { signal, process_id, thread_id, thread_name, instruction_address, .. } = self;
        write!(
            formatter,
            "signal {signal} in thread {thread_id} {thread_name:?} of process {process_id}, at instruction {instruction_address:#x}"
        )?;
        if let Some(address) = self.fault_address {
            write!(formatter, ", which accessed {address:#x}")?;
        }
        match self.core_file {
            CoreFile::Complete => write!(formatter, "; core file {CORE_FILE_PATH}"),
            CoreFile::Partial => write!(formatter, "; partial core file {CORE_FILE_PATH}"),
            CoreFile::Absent => write!(formatter, "; no core file"),
        }
    }
}
