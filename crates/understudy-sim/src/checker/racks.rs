//! The check that no claim passes over a usable spare in another rack.

use understudy_core::replica::Role;
use understudy_protocol::records::{MatchRecord, ReconfigurationCause};

use super::{ImpairedPaths, Violation, check};
use crate::network::{Node, get_address_index};
use crate::scenario::Fault;
use crate::time::{SECOND, Time};
use crate::world::World;

/// The time after a fault for which a member may still exclude the host of a spare.
const EXCLUSION_LIMIT: Time = 6 * SECOND;

/// The time in which a primary must tell its backup of a new spare.
const PUBLICATION_LIMIT: Time = SECOND / 2;

impl World {
    /// Notes the spares of the replica in `slot`, if it is a primary whose backup knows that both are ready.
    pub fn observe_spares(&mut self, slot: usize) {
        self.record_result(self.check_listed_spare(slot));
        let (replica, match_index) = (self.slots[slot].get_replica(), self.slots[slot].match_index);
        if replica.is_protected() && replica.is_spare_settled() && !replica.lacks_second_spare() {
            let history = &mut self.matches[match_index].history;
            history.published_spares.clear();
            history.published_spares.extend(replica.list_published_replicas());
            let (epoch, spares) = &mut history.settled_spares;
            *epoch = replica.get_epoch();
            spares.clear();
            spares.extend(replica.list_voting_replicas());
            for spare in &*spares {
                let spare_history = &mut self.slots[self.slots_by_replica[spare]].history;
                if self.now
                    > *spare_history.first_listed_at.get_or_insert(self.now) + PUBLICATION_LIMIT
                {
                    history.published_spares.push(*spare);
                }
            }
        }
    }

    /// Checks that a status lists no spare in the rack of a member while a third rack has an intact host.
    /// It applies to scenarios with only permanent crashes, since other faults can hide that host.
    fn check_listed_spare(&self, slot: usize) -> Result<(), Violation> {
        let replica = self.slots[slot].get_replica();
        let (Some(spare), Some(backup)) = (replica.get_spare(), replica.get_peer()) else {
            return Ok(());
        };
        let racks = [&self.get_agent(self.slots[slot].host).identity.rack, &backup.host.rack];
        let mut agents = self.hosts.iter().flat_map(|host| &host.agent);
        check!(
            replica.get_role() != Role::Primary
                || !racks.contains(&&spare.host.rack)
                || self
                    .scenario
                    .faults
                    .iter()
                    .any(|it| it.fault != Fault::Crash || it.duration > 0)
                || agents.all(|agent| racks.contains(&&agent.identity.rack))
                || !replica.is_protected()
                || replica.get_status().spare_host.is_none(),
            SeparateRacks,
            "the status lists the spare on {}, in the rack of a member",
            spare.host.name
        );
        Ok(())
    }

    /// Returns whether a command of the operator has chosen the host of the backup in `record`.
    pub(super) fn is_backup_host_named(&self, record: &MatchRecord) -> bool {
        record.cause == ReconfigurationCause::Migration && self.is_backup_on_destination(record)
    }

    fn is_backup_on_destination(&self, record: &MatchRecord) -> bool {
        let destination = Some(get_address_index(record.backup.host.peer_address));
        self.scenario.faults.iter().any(|it| it.fault == Fault::Migrate { destination })
    }

    /// Returns whether the spare in `slot` has retired for a later copy on a host that the operator has named.
    fn was_spare_displaced(&self, slot: usize, record: &MatchRecord) -> bool {
        self.slots[slot].replica.is_none()
            && self.slots_by_replica[&record.backup.replica] > slot
            && self.is_backup_on_destination(record)
    }

    /// Checks the racks in the `record` that the replica in `slot` is about to claim.
    pub fn check_claimed_racks(&self, slot: usize, record: &MatchRecord) -> Result<(), Violation> {
        let (claimant, rack) = (&self.slots[slot], &record.primary.host.rack);
        let history = &self.matches[claimant.match_index].history;
        let (epoch, spares) = &history.settled_spares;
        // One spare may finish such a tick much earlier than the other.
        let is_in_slow_tick = self.now <= history.slow_until;
        // The spares of such a match retire, and the claim cannot win.
        let has_match_ended =
            self.arbiter.get_record(claimant.match_index).is_some_and(|it| it.end.is_some());
        if record.backup.host.rack != *rack
            || record.end.is_some()
            || has_match_ended
            || record.epoch != epoch.get_next()
            || self.is_backup_host_named(record)
            || is_in_slow_tick
        {
            return Ok(());
        }
        let is_known = |replica: &&_| {
            claimant.get_replica().get_role() == Role::Primary
                || history.published_spares.contains(replica)
        };
        for spare in spares.iter().filter(is_known).map(|replica| self.slots_by_replica[replica]) {
            check!(
                !self.is_spare_usable(spare, slot)
                    || self.has_spare_drifted(spare, slot, record)
                    || self.has_missed_vote(spare, record)
                    || self.was_spare_displaced(spare, record)
                    || self.get_agent(self.slots[spare].host).identity.rack == *rack,
                SeparateRacks,
                "epoch {} has both members in {rack}, but the spare in slot {spare} is in another rack",
                record.epoch
            );
        }
        Ok(())
    }

    /// Returns whether no recent fault has touched the spare in `slot`, or its paths to `claimant_slot`.
    fn is_spare_usable(&self, slot: usize, claimant_slot: usize) -> bool {
        let (spare, claimant) = (&self.slots[slot], &self.slots[claimant_slot]);
        let is_recent = |ended_at: Time| self.now < ended_at + EXCLUSION_LIMIT;
        let is_disturbed =
            |host| self.disturbances.host_fault_ends.get(&host).is_some_and(|end| is_recent(*end));
        let [spare_noise, claimant_noise] = [spare, claimant]
            .map(|slot| (slot.process.program.noise_hash, slot.process.program.damage_hash));
        // A claim that has lost, or whose candidate both members have pinned, leaves the spare usable.
        let serves_other_member =
            spare.history.claimant_slot.is_some_and(|slot| slot != claimant_slot)
                && spare.replica.as_ref().is_some_and(|replica| replica.is_exclusive_candidate());
        // A vote dismisses spares, and may do so only if they differ.
        (spare.replica.as_ref()).map_or(spare_noise == claimant_noise, |replica| {
            replica.get_role() == Role::Spare && !replica.has_process_failed()
        }) && !spare.history.is_destroyed
            && self.hosts[spare.host].agent.is_some()
            && !serves_other_member
            && !is_disturbed(spare.host)
            && !is_disturbed(claimant.host)
            && self.list_impairments([spare.host, claimant.host]).next().is_none()
    }

    /// Lists the recent faults of either direction of the path between `hosts`.
    fn list_impairments(&self, hosts: [usize; 2]) -> impl Iterator<Item = &ImpairedPaths> {
        let [first, second] = hosts.map(Node::Host);
        self.disturbances.impaired_paths.iter().filter(move |paths| {
            self.now < paths.drained_at + EXCLUSION_LIMIT
                && [(first, second), (second, first)].into_iter().any(|(source, destination)| {
                    paths.source.contains_node(source)
                        && paths.destination.contains_node(destination)
                })
        })
    }

    /// Returns whether the spare in `slot` differs from the claimant, and `record` names one that needed no copy.
    fn has_spare_drifted(&self, slot: usize, claimant_slot: usize, record: &MatchRecord) -> bool {
        let get_noise = |slot: usize| self.slots[slot].process.program.noise_hash;
        let (_, spares) = &self.matches[self.slots[slot].match_index].history.settled_spares;
        spares.contains(&record.backup.replica) && get_noise(slot) != get_noise(claimant_slot)
    }

    /// Returns whether `record` follows a vote, in which the primary may not have heard the spare in `slot`.
    fn has_missed_vote(&self, slot: usize, record: &MatchRecord) -> bool {
        let spare = &self.slots[slot];
        record.cause == ReconfigurationCause::Drift
            && self.arbiter.get_record(spare.match_index).is_some_and(|current| {
                self.list_impairments([
                    spare.host,
                    get_address_index(current.primary.host.peer_address),
                ])
                .any(|paths| paths.is_severe)
            })
    }
}
