//! The CPU time that a match process measures, and its way into the log.
//!
//! Measurements differ between replicas, so the program never sees those of its own process. The primary
//! copies a [`CostUpdate`] from the status of one step into the next record, and every replica applies that.

use serde::{Deserialize, Serialize};

use crate::log::Event;

/// The bound on each list of a [`CostUpdate`]. A process reports further entries in a later step.
pub const MAX_COST_ENTRY_COUNT: usize = 64;

/// What the host measured in one step. It is not part of the output digest.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepMeasurement {
    /// The CPU time of the step.
    pub cpu_nanoseconds: u64,
    /// If a clock read has ended the step, the CPU time that the monotonic clock does not show yet.
    /// In any other late step, the part of it that preceded relative timeouts and has passed the next timer.
    pub uncharged_nanoseconds: u64,
    /// In a long step, the thread that ran longest without a switch.
    pub busiest_thread: Option<ThreadIdentity>,
    /// The content of the [`crate::log::Event::CostUpdate`] of the next record.
    pub cost_update: Option<Box<CostUpdate>>,
    /// Unless it is empty, the content of the [`crate::log::Event::SliceUpdate`] of the next record.
    pub slice_update: SliceUpdate,
    /// The time slices that threads have used up.
    pub slice_count: u64,
    /// Whether the step has only run slices of threads for which the tick does not wait.
    pub is_background: bool,
}

impl StepMeasurement {
    /// Removes the events that the primary copies into the next record.
    pub fn take_events(&mut self) -> impl Iterator<Item = Event<'static>> + use<> {
        let slice_update = Some(std::mem::take(&mut self.slice_update));
        let slice_update = slice_update.filter(|update| *update != SliceUpdate::default());
        let cost_event = self.cost_update.take().map(Event::CostUpdate);
        cost_event.into_iter().chain(slice_update.map(Event::SliceUpdate))
    }

    /// Drops the entries beyond [`MAX_COST_ENTRY_COUNT`], which only a corrupt process sends.
    pub fn truncate_lists(&mut self) {
        if let Some(update) = &mut self.cost_update {
            update.estimates.truncate(MAX_COST_ENTRY_COUNT);
            update.thread_times.truncate(MAX_COST_ENTRY_COUNT);
        }
    }
}

/// A thread of the program.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ThreadIdentity {
    /// The result of `gettid`.
    pub id: u32,
    /// Whether it is the main thread.
    pub is_main: bool,
    /// The name, padded with NUL bytes. It is empty if the thread has exited.
    pub name: [u8; 16],
}

impl std::fmt::Display for ThreadIdentity {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let name = self.name.split(|&byte| byte == 0).next().unwrap_or_default();
        match self {
            Self { is_main: true, .. } => write!(formatter, "the main thread"),
            Self { id, .. } if name.is_empty() => write!(formatter, "thread {id}"),
            Self { id, .. } => write!(formatter, "thread {id} ({})", name.escape_ascii()),
        }
    }
}

/// Measured computation, by which the clocks of the program advance.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CostUpdate {
    /// Whether the program computes enough for its clock reads to be charged in the next seconds.
    pub extends_prediction: bool,
    /// Keys of code segments, each with the nanoseconds that one run of the segment is charged from now on.
    pub estimates: Vec<(u32, u32)>,
    /// Thread ids, each with the nanoseconds of CPU time that its CPU clock lacks.
    pub thread_times: Vec<(u32, u64)>,
}

/// Measured computation, from which the time slices of threads follow.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SliceUpdate {
    /// A thread id, with the number of branches in its slices from now on.
    pub branch_count: Option<(u32, u32)>,
    /// The id of a thread that has run natively for long, and so gets slices again.
    pub long_running_thread: Option<u32>,
}
