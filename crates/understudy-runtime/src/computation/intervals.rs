//! Charges the time of other threads to the clock read that follows it, from machine version 4.
//!
//! The workers of a pool yield at one call site after a job and while they are idle, and any of them may take the
//! job. So their own segments have no reliable estimates. The sum of them between two reads has one.

use serde::{Deserialize, Serialize};
use understudy_protocol::log::MachineVersion;

use super::segment::{SegmentKey, hash_values};
use crate::executor::Executor;

/// The part of a step since its latest clock read or relative timeout, in any thread.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Interval {
    /// The key of the segment that preceded it, or 0 at the start of the step.
    start_key: SegmentKey,
    has_switch: bool,
}

impl Executor<'_> {
    /// Adds the segment that a thread switch has just ended to the interval.
    pub(super) fn defer_segment(&mut self) {
        self.task.computation.interval.has_switch = true;
        self.profiler.defer_segment();
    }

    /// Ends the interval with the segment `key`, and replaces the estimates of its switches with its own.
    pub(super) fn end_interval(&mut self, key: SegmentKey) {
        let computation = &mut self.task.computation;
        let next_interval = Interval { start_key: key, has_switch: false };
        let interval = std::mem::replace(&mut computation.interval, next_interval);
        if interval.has_switch && self.task.machine_version >= MachineVersion::Fourth {
            let key = hash_values(&[interval.start_key.into(), key.into()]);
            computation.deferred_nanoseconds = computation.get_estimate(key);
            self.profiler.end_interval(key);
        }
    }
}
