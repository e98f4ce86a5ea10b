//! The members of a match, its quorums, and P6. The sizes are stated here again, so that an error in the
//! production code does not change the checks.

use understudy_protocol::records::MatchRecord;
use understudy_protocol::replication::DigestEntry;

use super::{Property, Violation, check};
use crate::world::World;

/// The number of processes that must have produced an output: the sender and one verifier.
pub(super) const VERIFIED_COPY_COUNT: usize = 2;

/// Returns the number of members, the primary included, whose leases authorise output.
pub(super) fn get_commit_quorum_size(member_count: usize) -> usize {
    member_count.min(3)
}

/// Returns the least number of members that intersects every commit quorum.
pub(super) fn get_seal_quorum_size(member_count: usize) -> usize {
    member_count + 1 - get_commit_quorum_size(member_count)
}

/// Returns the first error of `check_member`, unless it accepts `required_count` of `members`.
pub(super) fn check_quorum(
    members: &[usize],
    required_count: usize,
    check_member: impl Fn(usize) -> Result<(), Violation>,
) -> Result<(), Violation> {
    let violations: Vec<_> = members.iter().filter_map(|slot| check_member(*slot).err()).collect();
    let has_quorum = members.len() - violations.len() >= required_count;
    violations.into_iter().next().filter(|_| !has_quorum).map_or(Ok(()), Err)
}

impl World {
    /// Returns the slots of the members in `record`, the primary first.
    pub fn find_members(&self, record: &MatchRecord) -> Vec<usize> {
        record.list_members().map(|member| self.slots_by_replica[&member.replica]).collect()
    }

    /// Returns the slots of the members of a match, or none if it has no record.
    pub fn list_members(&self, match_index: usize) -> Vec<usize> {
        self.arbiter.get_record(match_index).map_or(Vec::new(), |it| self.find_members(it))
    }

    /// Returns the slots of the members that must hold the output of a match. A primary plays in a new
    /// generation before that is stored, and the lost record may have had a change that it never learned of.
    pub(super) fn list_acting_members(&self, match_index: usize) -> Vec<usize> {
        let Some(record) = self.arbiter.get_record(match_index) else { return Vec::new() };
        let replicas = (self.matches[match_index].slots.iter())
            .map(|slot| self.slots[*slot].get_replica())
            .filter(|it| it.get_epoch().get_generation() > record.epoch.get_generation());
        match replicas.max_by_key(|it| it.get_epoch()).filter(|_| record.end.is_none()) {
            Some(replica) => {
                replica.list_members().iter().map(|it| self.slots_by_replica[&it.replica]).collect()
            }
            None => self.find_members(record),
        }
    }

    /// Returns whether faults have left too few of `members` for a takeover.
    pub(super) fn is_quorum_destroyed(&self, members: &[usize]) -> bool {
        let intact_members = members.iter().filter(|slot| !self.slots[**slot].history.is_destroyed);
        intact_members.count() < get_seal_quorum_size(members.len())
    }

    /// Returns whether the processes in `slots` have different memory, apart from their progress.
    pub(super) fn has_different_states(&self, slots: &[usize]) -> bool {
        let get_state = |slot: &usize| {
            let program = &self.slots[*slot].process.program;
            (program.noise_hash, program.damage_hash)
        };
        slots.iter().any(|slot| get_state(slot) != get_state(&slots[0]))
    }

    /// Notes the state against which drift counts, while the members have the same.
    pub(super) fn observe_members(&mut self, match_index: usize) {
        let members = self.list_members(match_index);
        let mut hashes = members.iter().map(|slot| self.slots[*slot].process.program.noise_hash);
        if let Some(hash) = hashes.next().filter(|first| hashes.all(|hash| hash == *first)) {
            self.matches[match_index].history.common_noise_hash = hash;
        }
    }

    /// Counts the `members` whose process has drifted, whether or not it still exists.
    pub(super) fn count_drifts(&self, members: &[usize]) -> usize {
        let hash = self.matches[self.slots[members[0]].match_index].history.common_noise_hash;
        members.iter().filter(|slot| self.slots[**slot].process.program.noise_hash != hash).count()
    }

    /// Counts the `members` that a fault has destroyed, or that have lost or discarded their process.
    fn count_failures(&self, members: &[usize]) -> usize {
        members.iter().filter(|slot| !self.slots[**slot].has_process()).count()
    }

    /// Returns whether one of `members` holds a digest entry of a drifted primary that none can reproduce, and whose
    /// author and verifier are destroyed. Nobody can then know that it was never released.
    fn has_undeniable_entry(&self, members: &[usize]) -> bool {
        let slots = || members.iter().map(|slot| &self.slots[*slot]);
        let is_undeniable = |entry: &DigestEntry| {
            let [author, verifier] =
                [entry.author, entry.verifier].map(|it| &self.slots[self.slots_by_replica[&it]]);
            let noise_hash = author.process.program.noise_hash;
            author.history.is_destroyed
                && verifier.history.is_destroyed
                && author.history.drifted_primary_step.is_some_and(|step| step <= entry.step)
                && !slots()
                    .any(|it| it.has_process() && it.process.program.noise_hash == noise_hash)
        };
        let mut replicas = slots().filter_map(|slot| slot.replica.as_ref());
        replicas.any(|replica| replica.get_node().has_digest_entry(is_undeniable))
    }

    /// Returns whether no promise requires a match with `members` to continue.
    pub(super) fn is_loss_permitted(&self, members: &[usize]) -> bool {
        let (failure_count, drift_count) =
            (self.count_failures(members), self.count_drifts(members));
        let is_faulty =
            |slot: &usize| !self.slots[*slot].has_process() || self.count_drifts(&[*slot]) > 0;
        let may_lack_result = drift_count > 0
            && failure_count > 0
            && (members.iter().all(is_faulty) || self.has_undeniable_entry(members));
        self.is_quorum_destroyed(members) || failure_count == members.len() || may_lack_result
    }

    /// Returns P6 if it covers the failures of `members` and no other promise does, or else `property`.
    pub(super) fn choose_property(&self, members: &[usize], property: Property) -> Property {
        if members.len() > 2 && self.count_failures(members) == 2 { Property::P6 } else { property }
    }

    /// Checks that the match with `members` may be recorded as lost.
    pub(super) fn check_loss(&self, members: &[usize]) -> Result<(), Violation> {
        if self.is_loss_permitted(members) {
            return Ok(());
        }
        Err(self.choose_property(members, Property::NoLoss).create_violation(format!(
            "the match is recorded as lost after {} failures among the slots {members:?}",
            self.count_failures(members)
        )))
    }

    /// Checks that a commit quorum of `members` has stored the steps that the replica in `slot` sends.
    pub(super) fn check_stored_log(&self, slot: usize, members: &[usize]) -> Result<(), Violation> {
        let step = self.slots[slot].get_replica().get_committed_step();
        check_quorum(members, get_commit_quorum_size(members.len()), |member| {
            check!(
                self.slots[member].history.last_step >= step,
                P6,
                "slot {slot} sends step {step}, which the member in slot {member} has not stored"
            );
            Ok(())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quorums_have_the_specified_sizes() {
        assert_eq!([2, 3, 4].map(get_commit_quorum_size), [2, 3, 3]);
        assert_eq!([2, 3, 4].map(get_seal_quorum_size), [1, 1, 2]);
    }

    #[test]
    fn quorum_check_reports_the_first_violation_only_without_a_quorum() {
        let check_member = |slot| {
            check!(slot % 2 == 0, P1, "{slot}");
            Ok(())
        };
        assert_eq!(check_quorum(&[0, 1, 2, 3], 2, check_member), Ok(()));
        assert_eq!(check_quorum(&[0, 1, 3, 5], 2, check_member).unwrap_err().message, "1");
        assert_eq!(check_quorum(&[0, 3], 2, check_member).unwrap_err().message, "3");
    }
}
