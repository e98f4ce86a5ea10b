//! The virtual cost of clock reads and empty polls.
//!
//! A thread that waits in a loop must see time pass at least as fast as the loop really runs, or its
//! next tick is late. A thread that works must not be charged more than a tick, or it skips one. So
//! the costs start near the native ones, and rise, up to a small bound, only while the thread
//! neither blocks nor transfers data. If the loop is slower still, the records say that they are late,
//! and the costs are scaled up. journal/busy-waits.md has the derivation.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::computation::SiteId;

/// The cost of any syscall but a clock read.
pub const SYSCALL_NANOSECONDS: u64 = 1_000;

const WORKING_READ_NANOSECONDS: u64 = 50;
const WAITING_READ_NANOSECONDS: u64 = 1_000;
/// One vDSO read in this many costs [`LONG_READ_NANOSECONDS`] more. Short computations take no virtual
/// time, so a calibration loop that doubles its work until it measures a microsecond, as .NET has, would
/// otherwise grow too long. The period is odd, so that it hits the reads that end a measurement too.
pub const LONG_READ_PERIOD: u64 = 7;
pub const LONG_READ_NANOSECONDS: u64 = 1_050;
/// What long reads add to the mean cost of a read.
pub const MEAN_SURCHARGE_NANOSECONDS: u64 = LONG_READ_NANOSECONDS / LONG_READ_PERIOD;
/// The reads after which a thread counts as waiting for the clock, and their cost.
const WAITING_READ_COUNT: u64 = 1_024;
const WAITING_THRESHOLD_NANOSECONDS: u64 =
    WAITING_READ_COUNT * (WORKING_READ_NANOSECONDS + MEAN_SURCHARGE_NANOSECONDS);

/// The cost of a round of a polling loop is this much times the number of earlier rounds.
const ROUND_GROWTH_NANOSECONDS: u64 = 250;
const MAX_ROUND_NANOSECONDS: u64 = 16_000;

/// The rounds after which a thread counts as waiting for a descriptor.
const POLLING_ROUND_COUNT: u64 = 3;

/// The bound on the scale: a round costs 2 ms at most.
const MAX_SCALE_EXPONENT: u32 = 7;
/// The tighter bound on the scale of clock reads, which a tick that follows the wait also pays.
const MAX_READ_SCALE_EXPONENT: u32 = 4;

/// The bound on call sites with a read allowance. A full table is cleared.
const MAX_ALLOWANCE_COUNT: usize = 64;
/// A loop that waits is given a read allowance again after at most 2 to this power of its runs.
const MAX_BACKOFF_EXPONENT: u32 = 8;

/// Distinguishes a loop with a fixed number of clock reads from one that waits for the clock. A run may
/// make twice the reads of the previous one at the cost of working. That suffices for the former, but
/// covers only a third of the time of the latter.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ReadAllowance {
    allowed_count: u64,
    /// The reads of the latest run, beyond [`WAITING_READ_COUNT`].
    read_count: u64,
    backoff_exponent: u32,
    /// The runs that still get no allowance.
    backoff_run_count: u32,
}

pub type ReadAllowances = BTreeMap<SiteId, ReadAllowance>;

impl ReadAllowance {
    /// Evaluates the latest run of the loop, and returns the allowed reads of the next.
    fn begin_run(&mut self) -> u64 {
        if self.allowed_count > 0 && self.read_count > self.allowed_count {
            self.allowed_count = 0;
            self.backoff_run_count = 1 << self.backoff_exponent;
            self.backoff_exponent = (self.backoff_exponent + 1).min(MAX_BACKOFF_EXPONENT);
        } else if self.allowed_count > 0 {
            self.backoff_exponent = self.backoff_exponent.saturating_sub(1);
        }
        match self.backoff_run_count.checked_sub(1) {
            Some(run_count) => self.backoff_run_count = run_count,
            None => {
                self.allowed_count =
                    self.allowed_count.max(2 * self.read_count + WAITING_READ_COUNT);
            }
        }
        self.allowed_count
    }
}

/// The run of a loop after its thread has made [`WAITING_READ_COUNT`] reads.
#[derive(Debug, Serialize, Deserialize)]
struct LongLoop {
    site: SiteId,
    read_count: u64,
    allowed_count: u64,
}

/// A syscall number and its first argument.
pub type PollKey = (u64, u64);

/// What one thread has done since it last blocked or transferred data.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct BusyWait {
    read_nanoseconds: u64,
    long_loop: Option<LongLoop>,
    /// The poll whose recurrence marks a round. One pass over many sockets is not a loop, so the
    /// loop is found with Brent's cycle detection.
    anchor: Option<PollKey>,
    polls_since_anchor: u32,
    anchor_interval: u32,
    round_count: u64,
    /// The costs of waiting are multiplied by 2 to this power.
    scale_exponent: u32,
}

impl BusyWait {
    /// Returns whether the thread appears to wait for the clock.
    pub fn is_waiting_for_clock(&self) -> bool {
        self.read_nanoseconds >= WAITING_THRESHOLD_NANOSECONDS
    }

    /// Returns whether the thread appears to wait for a descriptor.
    pub fn is_polling(&self) -> bool {
        self.round_count >= POLLING_ROUND_COUNT
    }

    /// Returns the cost of the next clock read.
    pub fn get_read_cost(&self) -> u64 {
        let is_allowed =
            self.long_loop.as_ref().is_some_and(|run| run.read_count < run.allowed_count);
        if self.is_waiting_for_clock() && !is_allowed {
            WAITING_READ_NANOSECONDS << self.scale_exponent.min(MAX_READ_SCALE_EXPONENT)
        } else {
            WORKING_READ_NANOSECONDS
        }
    }

    /// Records `read_count` clock reads with a total cost of `nanoseconds`.
    pub fn record_reads(&mut self, read_count: u64, nanoseconds: u64) {
        self.read_nanoseconds += nanoseconds;
        if let Some(run) = &mut self.long_loop {
            run.read_count += read_count;
        }
    }

    /// Records that a read at `site` has entered the runtime.
    pub fn track_long_loop(&mut self, site: SiteId, allowances: &mut ReadAllowances) {
        if !self.is_waiting_for_clock() {
            return;
        }
        if allowances.len() >= MAX_ALLOWANCE_COUNT {
            allowances.clear();
        }
        let run = self.long_loop.get_or_insert_with(|| {
            let allowed_count = allowances.entry(site).or_default().begin_run();
            LongLoop { site, read_count: 0, allowed_count }
        });
        allowances.entry(run.site).or_default().read_count = run.read_count;
    }

    /// Records that the thread has left its loop of clock reads.
    pub fn end_long_loop(&mut self) {
        if self.long_loop.take().is_some() {
            self.read_nanoseconds = 0;
        }
    }

    /// Records a poll that found nothing. Returns the cost of the round that it completes, if any.
    pub fn record_empty_poll(&mut self, key: PollKey) -> Option<u64> {
        if self.anchor == Some(key) {
            self.polls_since_anchor = 0;
            self.round_count += 1;
            let cost = (self.round_count * ROUND_GROWTH_NANOSECONDS).min(MAX_ROUND_NANOSECONDS);
            return Some(cost << self.scale_exponent);
        }
        self.polls_since_anchor += 1;
        if self.polls_since_anchor >= self.anchor_interval {
            self.anchor = Some(key);
            self.polls_since_anchor = 0;
            self.anchor_interval = self.anchor_interval.saturating_mul(2).max(2);
        }
        None
    }

    /// Records that the thread transferred data.
    pub fn record_transfer(&mut self) {
        *self = Self { scale_exponent: self.scale_exponent, ..Self::default() };
    }

    /// Adapts the costs of a thread that is still runnable at the start of a step.
    pub fn adapt_scale(&mut self, is_late: bool) {
        let change = if is_late { 1 } else { -1 };
        self.scale_exponent =
            self.scale_exponent.saturating_add_signed(change).min(MAX_SCALE_EXPONENT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loop_that_waits_for_the_clock_rarely_gets_an_allowance() {
        let mut allowances = ReadAllowances::new();
        let mut read_count = 0;
        for _ in 0..100 {
            let mut busy_wait = BusyWait::default();
            while busy_wait.read_nanoseconds < 10_000_000 {
                busy_wait.track_long_loop(1, &mut allowances);
                busy_wait.record_reads(1, busy_wait.get_read_cost() + MEAN_SURCHARGE_NANOSECONDS);
                read_count += 1;
            }
        }
        assert!(read_count < 1_100_000, "{read_count} reads in 1 s");
    }

    #[test]
    fn one_pass_over_many_sockets_is_free() {
        let mut busy_wait = BusyWait::default();
        assert!((0..10_000).all(|socket| busy_wait.record_empty_poll((45, socket)).is_none()));
    }

    #[test]
    fn finds_a_loop_after_unrelated_polls_and_bounds_its_cost() {
        let mut busy_wait = BusyWait::default();
        let keys = (100..105).chain((0..3).cycle().take(3_000));
        let costs: Vec<u64> =
            keys.filter_map(|key| busy_wait.record_empty_poll((7, key))).collect();
        assert!(costs.len() >= 990, "{} rounds", costs.len());
        assert_eq!(costs.last(), Some(&MAX_ROUND_NANOSECONDS));
    }
}
