//! What a replica does while the arbiter lacks the record of its epoch.
//!
//! It plays on, and neither seals nor claims. Only the two members can claim the next epoch, and only after a
//! seal. So if the backup acknowledges a request that an unsealed primary has sent after the loss, no later
//! epoch was among the lost writes, and that primary stores the record again. Any other member stores it as
//! unverified, for an operator to decide.

use std::time::Duration;

use understudy_protocol::ids::Revision;
use understudy_protocol::records::MatchRecord;
use understudy_protocol::time::HostTime;

use super::Replica;
use super::environment::Action;
use super::timeouts::{MAX_POLL_INTERVAL, MIN_POLL_INTERVAL};

/// A member stores an unverified record only after this time, within which its primary usually restores it.
const UNVERIFIED_RECORD_DELAY: Duration = Duration::from_secs(1);

/// The evidence that the arbiter lacks the record of the current epoch.
#[derive(Debug)]
pub(super) struct RecordLoss {
    /// When the first reply has shown it.
    started_at: HostTime,
    /// When the latest reply has shown it.
    observed_at: HostTime,
    /// A revision of the shard in that reply.
    shard_revision: Revision,
    /// Whether the pending claim of this replica is the unverified record in that reply.
    is_claim_stored: bool,
}

impl Replica {
    /// Returns whether the latest reply of the arbiter had no record on which this replica can claim.
    pub fn is_record_lost(&self) -> bool {
        self.arbiter.loss.is_some()
    }

    /// Handles a reply that lacks the record of the current epoch. `stored` is what it has of this match.
    pub(super) fn observe_record_loss(
        &mut self,
        now: HostTime,
        shard_revision: Revision,
        stored: Option<&MatchRecord>,
    ) {
        let arbiter = &mut self.arbiter;
        if arbiter.loss.is_none() {
            tracing::warn!(name = self.descriptor.name, epoch = %self.epoch, "the arbiter lacks the record of this epoch");
        }
        let started_at = arbiter.loss.as_ref().map_or(now, |loss| loss.started_at);
        let is_claim_stored = (stored.zip(arbiter.claim.as_deref()))
            .is_some_and(|(stored, claim)| *stored == mark_unverified(claim));
        arbiter.loss =
            Some(RecordLoss { started_at, observed_at: now, shard_revision, is_claim_stored });
        arbiter.delay_read(now + (now - started_at).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL));
        if let Some(progress) = self.role.get_backup_progress_mut() {
            progress.request_answer();
        }
    }

    /// Returns the request of a replica that has observed `loss`.
    pub(super) fn choose_restoration(&self, now: HostTime, loss: &RecordLoss) -> Action {
        let current = self.arbiter.get_current_record().filter(|_| self.get_peer().is_some());
        let is_latest_epoch = !self.stage.is_sealed()
            && (self.role.get_backup_progress())
                .is_some_and(|backup| backup.has_answered_since(loss.observed_at));
        let record = match current {
            Some(record) if is_latest_epoch => Some(record.clone()),
            _ if self.is_replaced() || now < loss.started_at + UNVERIFIED_RECORD_DELAY => None,
            _ if loss.is_claim_stored => self.arbiter.claim.as_deref().map(mark_unverified),
            current => current.map(mark_unverified),
        };
        record.map_or(Action::ReadRecord, |record| Action::RestoreRecord {
            shard_revision: loss.shard_revision,
            record: Box::new(record),
        })
    }
}

fn mark_unverified(record: &MatchRecord) -> MatchRecord {
    MatchRecord { is_unverified: true, ..record.clone() }
}
