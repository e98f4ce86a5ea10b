//! Real time for the clock reads of a program that does not listen yet.
//!
//! Estimates describe work that recurs, so they cannot serve a loop that doubles its work until it
//! measures milliseconds. During the start-up there is no tick to skip, so a clock read can end the step, and
//! then returns the real time in the next record.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use understudy_protocol::log::MachineVersion;

use crate::computation::SiteId;
use crate::executor::Executor;

/// The reads that are covered. A sample costs a step, so this bounds the delay of the start.
const MAX_READ_COUNT: u32 = 4_096;
/// From machine version 5, each of the first reads gets a sample, since a program may time a computation only once.
const EXACT_READ_COUNT: u32 = 512;
/// So does each of the first reads at a call site, however many have preceded it elsewhere.
const EXACT_SITE_READ_COUNT: u8 = 16;
/// The bound on those sites, which bounds their samples like the other ones.
const MAX_SITE_COUNT: usize = 256;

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
    /// The samples of each call site after the exact reads.
    site_read_counts: BTreeMap<SiteId, u8>,
}

impl StartUp {
    /// Counts a read at `site`, and returns whether it is among the first ones there.
    fn record_site_read(&mut self, site: SiteId) -> bool {
        let counts = &mut self.site_read_counts;
        if counts.len() >= MAX_SITE_COUNT && !counts.contains_key(&site) {
            return false;
        }
        let count = counts.entry(site).or_default();
        *count = count.saturating_add(1);
        *count <= EXACT_SITE_READ_COUNT
    }

    fn covers_reads(&self) -> bool {
        self.is_active && self.read_count < MAX_READ_COUNT
    }
}

impl Executor<'_> {
    /// Returns whether the clock reads of the current thread must enter the runtime for the start-up.
    #[inline]
    pub fn traps_start_up_reads(&self) -> bool {
        // Within a loop, the vDSO answers only the reads at the sites of that loop.
        self.task.start_up.covers_reads()
            || self.watches_start_up_sites()
                && !self.task.threads.get_current().read_history.is_in_loop()
    }

    /// Returns whether new call sites get samples. A thread with slices gets one after any long computation anyway.
    #[inline]
    fn watches_start_up_sites(&self) -> bool {
        self.task.start_up.is_active
            && self.task.machine_version >= MachineVersion::Fifth
            && !self.has_competing_thread()
    }

    /// Counts a clock read of the current thread, and returns whether it waits for the next record.
    pub fn request_clock_sample(&mut self) -> bool {
        if !self.task.start_up.is_active || !self.get_kernel().has_unopened_port() {
            return false;
        }
        let start_up = &mut self.task.start_up;
        let is_covered = start_up.covers_reads();
        start_up.read_count += u32::from(is_covered);
        let is_selected = is_covered && start_up.read_count.wrapping_mul(GOLDEN_RATIO) >> 31 == 1;
        let is_exact = start_up.read_count <= EXACT_READ_COUNT
            && self.task.machine_version >= MachineVersion::Fifth
            || self.watches_start_up_sites()
                && (self.find_call_site())
                    .is_some_and(|site| self.task.start_up.record_site_read(site.id));
        self.task.start_up.is_sample_requested = is_exact || is_selected;
        self.task.start_up.is_sample_requested
    }
}
