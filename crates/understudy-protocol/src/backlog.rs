//! The limits that a host sets on the unacknowledged updates of each of its replicas.

use serde::{Deserialize, Serialize};

/// The limits of a host that is short of memory for updates.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BacklogLimits {
    /// Above this, TCP send buffers shrink, and players that receive nothing are disconnected.
    pub soft_bytes: u64,
    /// Above this, any player may be disconnected.
    pub hard_bytes: u64,
}

impl BacklogLimits {
    /// The limits that no backlog exceeds.
    pub const UNLIMITED: Self = Self { soft_bytes: u64::MAX, hard_bytes: u64::MAX };

    /// Returns the limits that satisfy both `self` and `other`.
    pub fn intersect_limits(self, other: Self) -> Self {
        Self {
            soft_bytes: self.soft_bytes.min(other.soft_bytes),
            hard_bytes: self.hard_bytes.min(other.hard_bytes),
        }
    }
}
