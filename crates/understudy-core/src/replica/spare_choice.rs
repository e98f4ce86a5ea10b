//! Chooses between replay and page staging for `SpareMode::Auto`. See journal/spare-modes.md.
//!
//! Replay gives the shorter freeze and sends less, so pages are chosen only where they save much CPU and
//! cost little freeze. Two limits have a second value for the way back, so that a match does not alternate.

use understudy_protocol::time::HostTime;

use super::Replica;
use crate::transfer::PageBudget;

/// The share of a core from which a third execution is worth avoiding, and below which it no longer is.
const MIN_CORE_SHARES: [f32; 2] = [0.25, 0.15];

/// The written bytes up to which pages are chosen, and kept. 4 MiB take 34 ms at 1 Gbit/s.
const MAX_WRITTEN_BYTES: [u64; 2] = [4 << 20, 8 << 20];

/// The largest match with pages. It may rewrite all its memory just before a failure, and that takes
/// 2.2 s at 1 Gbit/s.
const MAX_SIZE_BYTES: u64 = 256 << 20;

#[derive(Debug, Default)]
pub(super) struct SpareChoice {
    pub prefers_pages: bool,
    /// The latest count, if it was within the limit and the match has been expensive since.
    written_bytes: Option<u64>,
    /// Whether the match has exceeded the limit while it had pages. It would do so again, as a garbage
    /// collector does, so it keeps replay.
    has_written_burst: bool,
}

impl SpareChoice {
    /// Returns whether the choice depends on the written bytes, at this `core_share` of the process.
    pub fn record_core_share(&mut self, core_share: f32) -> bool {
        let is_candidate = !self.has_written_burst
            && core_share >= MIN_CORE_SHARES[usize::from(self.prefers_pages)];
        if !is_candidate {
            (self.prefers_pages, self.written_bytes) = (false, None);
        }
        is_candidate
    }

    /// Records the bytes that a snapshot of a process with a large core share would have to examine.
    pub fn record_written_bytes(&mut self, byte_count: u64) {
        let is_small = byte_count <= MAX_WRITTEN_BYTES[usize::from(self.prefers_pages)];
        self.written_bytes = is_small.then_some(byte_count);
        self.has_written_burst |= self.prefers_pages && !is_small;
        self.prefers_pages &= is_small;
    }

    /// Chooses pages if the match of `size_bytes` qualifies and `reserve_bytes` accepts its written bytes.
    fn choose_mode(&mut self, size_bytes: u64, reserve_bytes: impl FnOnce(u64) -> bool) {
        self.prefers_pages =
            size_bytes <= MAX_SIZE_BYTES && self.written_bytes.is_some_and(reserve_bytes);
    }
}

impl Replica {
    /// Chooses what the spare holds, from the latest costs, the private memory of `size_bytes` and the
    /// `budget` of this host. A driver calls it whenever `record_core_share` has returned true.
    pub fn choose_spare_mode(&mut self, now: HostTime, size_bytes: u64, budget: &mut PageBudget) {
        let match_id = self.descriptor.id;
        self.spare_choice.choose_mode(size_bytes, |bytes| budget.renew_share(now, match_id, bytes));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the choice after each of `measurements`: a core share and the written MiB. Each is made twice.
    fn list_choices(measurements: &[(f32, u64)], size_bytes: u64, has_budget: bool) -> Vec<bool> {
        let mut choice = SpareChoice::default();
        let measure_costs = |&(core_share, mebibytes): &(f32, u64)| {
            for _ in 0..2 {
                if choice.record_core_share(core_share) {
                    choice.choose_mode(size_bytes, |_| has_budget);
                    choice.record_written_bytes(mebibytes << 20);
                }
            }
            choice.prefers_pages
        };
        measurements.iter().map(measure_costs).collect()
    }

    #[test]
    fn prefers_pages_only_while_a_match_computes_much_and_writes_little() {
        let measurements = [(0.2, 1), (0.4, 6), (0.4, 3), (0.2, 6), (0.1, 1), (0.3, 1)];
        assert_eq!(list_choices(&measurements, 1, true), [false, false, true, true, false, true]);
    }

    #[test]
    fn keeps_replay_after_a_burst_of_writes() {
        let measurements = [(0.4, 100), (0.4, 1), (0.4, 100), (0.4, 1)];
        assert_eq!(list_choices(&measurements, 1, true), [false, true, false, false]);
    }

    #[test]
    fn keeps_replay_for_a_large_match_and_without_budget() {
        assert_eq!(list_choices(&[(0.4, 1)], MAX_SIZE_BYTES + 1, true), [false]);
        assert_eq!(list_choices(&[(0.4, 1)], MAX_SIZE_BYTES, false), [false]);
    }
}
