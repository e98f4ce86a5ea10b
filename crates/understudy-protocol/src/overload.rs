//! The report that a match cannot keep up with real time.

use std::fmt::{self, Display, Formatter};

use serde::{Deserialize, Serialize};

use crate::time::WallTime;

/// Why a match does not keep up.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OverloadCause {
    /// The program needs more than the one core that its threads share.
    Saturation,
    /// One step computed for so long that players noticed.
    LongStep,
    /// The clocks keep falling behind, although the program does not use a whole core.
    HostDelay,
}

/// A few seconds in which a match did not keep up.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OverloadReport {
    /// When the period ended.
    pub observed_at: WallTime,
    /// The cause.
    pub cause: OverloadCause,
    /// The CPU time of the program, as a share of one core.
    pub cpu_percent: u32,
    /// The share of real time by which the clocks of the program fell behind.
    pub clock_lag_percent: u32,
    /// The CPU time of the longest step.
    pub longest_step_microseconds: u64,
    /// The thread that computed longest in that step, if the step was long.
    pub busiest_thread: Option<String>,
}

impl Display for OverloadReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let cause = match self.cause {
            OverloadCause::Saturation => "its threads need more than the one core that they share",
            OverloadCause::LongStep => "a long computation held up its ticks and updates",
            OverloadCause::HostDelay => "it waited for a CPU, a file or its backup",
        };
        write!(
            formatter,
            "{cause}: it used {}% of a core, its clocks lost {}% of real time, and its longest step took {:.1} ms",
            self.cpu_percent,
            self.clock_lag_percent,
            self.longest_step_microseconds as f64 / 1e3,
        )?;
        self.busiest_thread.iter().try_for_each(|thread| write!(formatter, ", mostly in {thread}"))
    }
}
