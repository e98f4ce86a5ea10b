//! Chains the memory digests. Each covers one slice, so equal chains at the end of a pass over the memory
//! show that every slice was equal.

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;
use understudy_protocol::replication::ScanPosition;

/// The progress of the memory digests of a match.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct MemoryScan {
    running_digest: u64,
    position: ScanPosition,
}

impl MemoryScan {
    /// Adds the `digest` of the slice before `cursor`. Returns the running digest and the new position.
    pub fn add_slice(&mut self, digest: u64, cursor: u64) -> (u64, ScanPosition) {
        let has_wrapped = cursor <= self.position.cursor;
        let pass_count = self.position.pass_count.saturating_add(has_wrapped.into());
        self.position = ScanPosition { pass_count, cursor };
        self.running_digest =
            XxHash3_64::oneshot_with_seed(self.running_digest, &digest.to_le_bytes());
        (self.running_digest, self.position)
    }
}
