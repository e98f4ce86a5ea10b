//! Proofs that output may leave the host. Only this crate can construct them.

use understudy_protocol::ids::{Epoch, Step};
use understudy_protocol::time::HostTime;

/// Proof that a commit quorum holds the log up to a step, and that a follower has reproduced its outputs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CommittedStep(pub(crate) Step);

impl CommittedStep {
    /// Returns the last step whose outputs may be released.
    pub fn get_step(self) -> Step {
        self.0
    }
}

/// Proof that no other copy of the match may send before the lease expires.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SendLease {
    pub(crate) epoch: Epoch,
    pub(crate) expires_at: HostTime,
}

impl SendLease {
    /// Returns the epoch in which the holder may send at `now`, or `None` if the lease has expired.
    pub fn authorize_send(&self, now: HostTime) -> Option<Epoch> {
        (now < self.expires_at).then_some(self.epoch)
    }
}

#[cfg(feature = "benchmark")]
impl CommittedStep {
    /// Returns a proof for `step` that no follower has given.
    pub fn create_unchecked(step: Step) -> Self {
        Self(step)
    }
}

#[cfg(feature = "benchmark")]
impl SendLease {
    /// Returns a lease for `epoch` that no follower has granted, and that never expires.
    pub fn create_unchecked(epoch: Epoch) -> Self {
        Self { epoch, expires_at: HostTime(u64::MAX) }
    }
}
