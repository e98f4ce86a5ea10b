//! Chooses between replay and page staging for `SpareMode::Auto`.
//!
//! Replay gives the shorter freeze and sends less, so pages are chosen only where they save much CPU and
//! cost little freeze. Each limit has a second value for the way back, so that a match does not alternate.

/// The share of a core from which a third execution is worth avoiding, and below which it no longer is.
const MIN_CORE_SHARES: [f32; 2] = [0.25, 0.15];

/// The written bytes up to which pages are chosen, and kept. 4 MiB take 34 ms at 1 Gbit/s.
const MAX_WRITTEN_BYTES: [u64; 2] = [4 << 20, 8 << 20];

#[derive(Debug, Default)]
pub(super) struct SpareChoice {
    pub prefers_pages: bool,
}

impl SpareChoice {
    /// Returns whether the choice depends on the written bytes, at this `core_share` of the process.
    pub fn record_core_share(&mut self, core_share: f32) -> bool {
        let is_expensive = core_share >= MIN_CORE_SHARES[usize::from(self.prefers_pages)];
        self.prefers_pages &= is_expensive;
        is_expensive
    }

    /// Records the bytes that a snapshot of a process with a large core share would have to examine.
    pub fn record_written_bytes(&mut self, byte_count: u64) {
        self.prefers_pages = byte_count <= MAX_WRITTEN_BYTES[usize::from(self.prefers_pages)];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefers_pages_only_while_a_match_computes_much_and_writes_little() {
        let mut choice = SpareChoice::default();
        let cases = [
            (0.2, 1, false),
            (0.4, 6, false),
            (0.4, 3, true),
            (0.2, 6, true),
            (0.4, 100, false),
            (0.3, 1, true),
            (0.1, 1, false),
        ];
        for (core_share, mebibytes, expected) in cases {
            if choice.record_core_share(core_share) {
                choice.record_written_bytes(mebibytes << 20);
            }
            assert_eq!(
                choice.prefers_pages, expected,
                "core_share={core_share} mebibytes={mebibytes}"
            );
        }
    }
}
