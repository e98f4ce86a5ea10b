//! A backup that is a later copy of the primary shares its damage, so equal members prove nothing.
//!
//! If two older spares agree on other memory, one of them replaces that backup. The other then confirms
//! it in an ordinary vote. Their output is still that of the members, so the history stays the same.

use understudy_protocol::ids::{AgentId, Step};

use crate::replica::Replica;
use crate::replica::role::RoleState;
use crate::replica::spare::Spare;

/// The state of a difference between equal members and a spare that is older than the backup.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::replica) enum SpareDispute {
    /// Another such spare has not reached the same digest.
    Pending,
    /// Another such spare has the memory of that on the host of this agent.
    Confirmed(AgentId),
}

impl Replica {
    /// Returns the step at which this primary was copied to its backup, unless they are known to differ.
    pub(super) fn get_backup_snapshot_step(&self) -> Option<Step> {
        let RoleState::Primary(state) = &self.role else { return None };
        state.backup_snapshot_step.filter(|_| !state.progress.has_drifted())
    }

    /// Lists the voters that were copied before the backup.
    pub(super) fn list_older_spares(&self) -> impl Iterator<Item = &Spare> {
        let backup_step = self.get_backup_snapshot_step();
        self.list_voters()
            .filter(move |spare| Some(self.get_independence_step(spare)) < backup_step)
    }

    /// Counts the older spares, and the former members that may return as such.
    pub(super) fn count_older_replicas(&self) -> usize {
        let backup_step = self.get_backup_snapshot_step();
        self.list_older_spares().count()
            + self.list_former_member_steps().filter(|step| Some(*step) < backup_step).count()
    }

    /// Returns whether a pass that ends at `end_step` still needs the digest of an older spare.
    pub(super) fn needs_older_digest(&self, end_step: Option<Step>) -> bool {
        self.count_older_replicas() > 1
            && !(self.list_older_spares().filter_map(Spare::get_progress))
                .any(|progress| progress.memory_verified_step >= end_step)
    }

    /// Returns the snapshot step of the backup, if `spare` and another replica could still outvote it.
    pub(super) fn find_disputable_step(&self, spare: &Spare) -> Option<Step> {
        self.get_backup_snapshot_step().filter(|step| {
            self.is_comparison_outstanding(*step)
                && self.count_older_replicas() > 1
                && self.list_older_spares().any(|older| older.host.agent == spare.host.agent)
        })
    }

    pub(in crate::replica) fn find_spare_dispute(&self) -> Option<SpareDispute> {
        let get_digest = |spare: &Spare| spare.get_progress()?.get_acknowledgement()?.memory_digest;
        let mut dispute = None;
        for spare in self.list_older_spares() {
            let drift_step = spare.get_progress().and_then(|progress| progress.memory_drift_step);
            let Some((step, digest)) = drift_step.and(get_digest(spare)) else { continue };
            if self.count_older_replicas() > self.list_older_spares().count() {
                dispute = dispute.or(Some(SpareDispute::Pending));
            }
            for other in self.list_older_spares().filter(|it| it.host.agent != spare.host.agent) {
                if other.get_progress().is_some_and(|it| it.memory_verified_step >= drift_step) {
                    return None;
                }
                match get_digest(other).filter(|(other_step, _)| *other_step == step) {
                    Some((_, other_digest)) if other_digest == digest && spare.is_available() => {
                        dispute = Some(SpareDispute::Confirmed(spare.host.agent));
                    }
                    Some((_, other_digest)) if other_digest != digest => {}
                    _ => dispute = dispute.or(Some(SpareDispute::Pending)),
                }
            }
        }
        dispute
    }
}
