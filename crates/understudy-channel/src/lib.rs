//! Both ends of the channel between an agent and a match process.
//!
//! | Traffic | Transport |
//! |---|---|
//! | Records and step outputs | One byte ring in shared memory for each direction |
//! | Waking the process | A futex, only while the process sleeps |
//! | Waking the agent, diagnostics, process death | A pipe, which is the standard output and error of the process |
//! | Snapshot requests, and pages that the agent cannot copy itself | A stream socket, which is the standard input of the process |
//! | File content | Descriptors passed over a packet socket |
//!
//! The agent end treats all that the process sends, and all of shared memory, as untrusted.

pub mod agent;
pub mod content;
pub mod control;
pub mod cpu_features;
mod descriptors;
mod frames;
pub mod manifest;
pub mod process;
mod shared_memory;
mod step_mode;
#[cfg(test)]
mod tests;

pub use frames::FrameError;
pub use step_mode::StepMode;

/// The version of all that an agent and a runtime of different releases must agree on: this channel,
/// the descriptors of a new process, log records and step outputs. It is part of the compatibility class.
pub const RUNTIME_INTERFACE_VERSION: u32 = 5;

/// The number of the `futex_wait` syscall of Linux 6.7, with which the process sleeps.
pub const SYS_FUTEX_WAIT: i64 = 455;
