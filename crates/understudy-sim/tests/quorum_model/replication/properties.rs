//! The safety properties of the replication model.

use super::Replication;
use super::mutation::Mutation;
use super::state::{Epoch, Phase, State};

pub fn has_lost_output(state: &State) -> bool {
    let epoch = &state.epochs[usize::from(state.last_epoch)];
    epoch.phase == Phase::Active && !epoch.log.has_prefix(state.released)
}

pub fn has_wrong_final_step(state: &State) -> bool {
    let released_steps = state.released.remove_start_entries();
    state.has_changed_end
        || state.final_steps.is_some_and(|steps| !steps.has_prefix(released_steps))
}

pub fn has_reissued_epoch(state: &State) -> bool {
    state.epochs[..=state.last_epoch.into()].windows(2).any(|pair| pair[0].number >= pair[1].number)
}

impl Replication {
    /// Rules 5 and 12.
    pub(super) fn may_send(&self, epoch: &Epoch) -> bool {
        let grantors = epoch.grantors | epoch.primary;
        epoch.phase == Phase::Active
            && !epoch.is_waiting_for_leases()
            && match self.mutation {
                Some(Mutation::SendWithoutLease) => true,
                Some(Mutation::SendWithOneLease) => (grantors & epoch.members).get_count() >= 2,
                Some(Mutation::LeaseFromOldMembers) => {
                    self.has_commit_quorum(grantors, epoch.members)
                }
                _ => self.has_joint_quorum(grantors, epoch),
            }
    }

    pub(super) fn has_two_senders(&self, state: &State) -> bool {
        let mut senders = state.list_epochs().filter(|(_, epoch)| self.may_send(epoch));
        let Some((first_sender, _)) = senders.next() else { return false };
        senders.next().is_some() || first_sender < state.released.get_last_epoch()
    }

    /// P6: the survivors of the tolerated crashes must be a seal quorum that holds all released entries.
    pub(super) fn is_unrecoverable(&self, state: &State) -> bool {
        let members = state.record.members;
        let survivor_count =
            members.get_count().saturating_sub(members.get_tolerated_failure_count());
        let mut survivor_sets =
            members.list_subsets().filter(|set| set.get_count() == survivor_count);
        !state.record.is_stale
            && survivor_sets.any(|survivors| {
                let logs = survivors.list_replicas().map(|replica| state.replicas[replica].log);
                let adopted =
                    logs.reduce(|own, other| self.select_log(own, other)).unwrap_or_default();
                !self.has_seal_quorum(survivors, members) || !adopted.has_prefix(state.released)
            })
    }
}
