//! Real time for the clock reads of a program that does not listen yet.
//!
//! Estimates describe work that recurs, so they cannot serve a loop that doubles its work until it
//! measures milliseconds. During the start-up there is no tick to skip, so a clock read can end the step, and
//! then returns the real time in the next record.

use serde::{Deserialize, Serialize};
use understudy_protocol::log::MachineVersion;

use crate::executor::Executor;

/// The reads that are covered. A sample costs a step, so this bounds the delay of the start.
const MAX_READ_COUNT: u32 = 4_096;
/// From machine version 5, each of the first reads gets a sample, since a program may time a computation only once.
const EXACT_READ_COUNT: u32 = 512;

/// 2^32 divided by the golden ratio. Its multiples select every second later read on average, but without a
/// period that a loop could match. Some consecutive reads stay close, which other loops wait for.
const GOLDEN_RATIO: u32 = 0x9e37_79b9;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct StartUp {
    /// Whether the current record holds `Event::StartUp`.
    pub is_active: bool,
    /// Whether a clock read has ended the step.
    pub is_sample_requested: bool,
    read_count: u32,
}

impl StartUp {
    /// Returns whether clock reads must enter the runtime.
    pub fn covers_reads(&self) -> bool {
        self.is_active && self.read_count < MAX_READ_COUNT
    }
}

impl Executor<'_> {
    /// Counts a clock read of the current thread, and returns whether it waits for the next record.
    pub fn request_clock_sample(&mut self) -> bool {
        if !self.task.start_up.covers_reads() || !self.get_kernel().has_unopened_port() {
            return false;
        }
        let start_up = &mut self.task.start_up;
        start_up.read_count += 1;
        let is_exact = start_up.read_count <= EXACT_READ_COUNT
            && self.task.machine_version >= MachineVersion::Fifth;
        start_up.is_sample_requested =
            is_exact || start_up.read_count.wrapping_mul(GOLDEN_RATIO) >> 31 == 1;
        start_up.is_sample_requested
    }
}
