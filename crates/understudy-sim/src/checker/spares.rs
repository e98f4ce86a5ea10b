//! The parts of the checks that know spares. The others, except `racks.rs`, use only the member list
//! of the record.

use understudy_core::replica::Role;
use understudy_protocol::records::{MatchRecord, ReconfigurationCause};

use super::{Violation, check};
use crate::network::get_address_index;
use crate::scenario::SpareMode;
use crate::slot::Slot;
use crate::world::World;

impl World {
    /// Notes the hosts of `Target::Spare` and `Target::Candidate` that the replica in `slot` knows.
    pub(super) fn observe_spare_host(&mut self, slot: usize) {
        let slot = &self.slots[slot];
        let (replica, state) = (slot.get_replica(), &mut self.matches[slot.match_index]);
        if let Some(spare) =
            replica.get_spare().filter(|it| it.is_ready && replica.get_role() == Role::Primary)
        {
            let host = Some(get_address_index(spare.host.peer_address));
            state.latest_spare_host = host;
            if spare.replica.is_some() && !replica.is_protected() {
                state.latest_candidate_host = host;
            }
        }
    }

    /// Returns the slots of the replaying spares that the primary in `record` lists in its status.
    pub(super) fn find_listed_spares(&self, record: &MatchRecord) -> Vec<usize> {
        let primary = &self.slots[self.slots_by_replica[&record.primary.replica]];
        let status = primary.replica.as_ref().map(|replica| replica.get_status());
        let status = status.filter(|it| it.epoch == record.epoch && it.spare_host.is_some());
        let state = &self.matches[primary.match_index];
        // The status lists a spare that has failed until the primary notices that.
        let find_slot = |name: &String| {
            state.slots.iter().chain(&state.history.listed_members).copied().find(|slot| {
                let Slot { host, replica, .. } = &self.slots[*slot];
                format!("host-{host}") == *name
                    && replica.as_ref().is_none_or(|it| it.get_role() == Role::Spare)
            })
        };
        status.iter().flat_map(|status| status.list_spare_hosts()).filter_map(find_slot).collect()
    }

    /// Returns whether `survivor` knows a ready spare that needs neither pages nor file content.
    pub(super) fn has_usable_spare(&self, survivor: &Slot, members: &[&Slot]) -> bool {
        let location = survivor.replica.as_ref().and_then(|replica| replica.get_spare());
        let Some(id) = location.filter(|it| it.is_ready).and_then(|it| it.replica) else {
            return false;
        };
        let spare = &self.slots[self.slots_by_replica[&id]];
        let get_contents = |slot: &Slot| &self.hosts[slot.host].disk.contents;
        spare.replica.is_some()
            && !spare.history.is_destroyed
            && spare.process.stopped_until <= self.now
            && self.is_host_usable(spare.host)
            && members
                .iter()
                .all(|it| it.process.program.noise_hash == spare.process.program.noise_hash)
            && get_contents(survivor).is_subset(get_contents(spare))
    }

    /// Returns whether the members run and differ, and must wait for a spare that does not
    /// run to show which is right. That does not apply after a repair for drift.
    pub(super) fn is_vote_delayed(&self, match_index: usize) -> bool {
        let Some(record) = self.arbiter.get_record(match_index) else { return false };
        let members = [&record.primary, &record.backup]
            .map(|it| &self.slots[self.slots_by_replica[&it.replica]]);
        let state = &self.matches[match_index];
        let get_noise = |slot: &Slot| slot.process.program.noise_hash;
        let is_running = |slot: &Slot| {
            !slot.history.is_destroyed
                && slot.process.stopped_until <= self.now
                && self.is_host_usable(slot.host)
        };
        let Some(primary) = &members[0].replica else { return false };
        let voters =
            || primary.list_voting_replicas().map(|id| &self.slots[self.slots_by_replica[&id]]);
        get_noise(members[0]) != get_noise(members[1])
            && members.into_iter().all(is_running)
            && record.cause != ReconfigurationCause::Drift
            && state.plan.spare_mode != SpareMode::Pages
            && !voters().all(is_running)
            && !voters().any(|slot| is_running(slot) && get_noise(slot) == get_noise(members[1]))
    }

    /// Checks that the `members` in `record` are protected, and have all their spares and no other replica.
    pub(super) fn check_spare_recovery(
        &self,
        record: &MatchRecord,
        members: &[usize],
    ) -> Result<(), Violation> {
        let match_index = self.slots[members[0]].match_index;
        let state = &self.matches[match_index];
        for (slot, role) in members.iter().copied().zip([Role::Primary, Role::Backup]) {
            let is_protected = self.slots[slot].replica.as_ref().is_some_and(|replica| {
                (replica.get_role(), replica.get_epoch()) == (role, record.epoch)
                    && replica.is_protected()
                    && (role == Role::Backup || replica.is_spare_settled())
                    && self.slots[slot].process.program.exit_status.is_none()
            });
            check!(
                is_protected,
                Recovery,
                "the {role:?} in slot {slot} is not protected and staged"
            );
        }
        let spare = self.slots[members[0]].get_replica().get_spare().filter(|spare| spare.is_ready);
        check!(
            spare.is_none_or(|spare| spare.host.name != record.backup.host.name),
            Recovery,
            "the spare {spare:?} is on the host of the backup"
        );
        let spare_slot = spare.and_then(|spare| spare.replica).map(|id| self.slots_by_replica[&id]);
        let host_count = self.hosts.iter().filter(|host| host.accepts_second_spares()).count();
        check!(
            host_count < 4 || !self.slots[members[0]].get_replica().lacks_second_spare(),
            Recovery,
            "match {match_index} has no second spare"
        );
        let second_slot = (state.slots.iter().copied())
            .find(|slot| self.slots[*slot].get_replica().is_second_spare());
        let expected_slots = || members.iter().copied().chain(spare_slot).chain(second_slot);
        check!(
            state.slots.iter().all(|slot| expected_slots().any(|expected| expected == *slot)),
            NoLeak,
            "slots {:?} are not all members or the spare",
            state.slots
        );
        let is_replaying = spare_slot.is_some_and(|slot| state.slots.contains(&slot));
        check!(
            spare.is_none() || is_replaying == (state.plan.spare_mode != SpareMode::Pages),
            Recovery,
            "the spare {spare:?} does not have the mode of the match"
        );
        Ok(())
    }
}
