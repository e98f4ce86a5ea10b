//! The members of a match, its quorums, and P6. The sizes are stated here again, so that an error in the
//! production code does not change the checks.

use understudy_protocol::records::{MatchRecord, Separation};

use super::{Violation, check};
use crate::scenario::Promises;
use crate::world::World;

/// The number of processes that must have produced an output: the sender and one verifier.
pub(super) const VERIFIED_COPY_COUNT: usize = 2;

/// P6 covers this many failures among more members than that.
const TOLERATED_FAILURE_COUNT: usize = 2;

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

    /// Returns whether faults have left too few of `members` for a takeover.
    pub(super) fn is_quorum_destroyed(&self, members: &[usize]) -> bool {
        let intact_members = members.iter().filter(|slot| !self.slots[**slot].history.is_destroyed);
        intact_members.count() < get_seal_quorum_size(members.len())
    }

    /// Counts the `members` that a fault has destroyed, or that have discarded their process.
    fn count_failures(&self, members: &[usize]) -> usize {
        let slots = members.iter().map(|slot| &self.slots[*slot]);
        slots.filter(|slot| slot.history.is_destroyed || slot.replica.is_none()).count()
    }

    /// Notes the members that `match show` lists: those of the record, and the spares in the status.
    pub fn observe_listed_members(&mut self, match_index: usize) {
        let Some(record) = self.arbiter.get_record(match_index) else { return };
        let mut members = self.find_members(record);
        let history = &self.matches[match_index].history;
        if self.count_failures(&members[..1]) > 0 && history.listed_members.starts_with(&members) {
            return;
        }
        members.extend(self.find_listed_spares(record));
        let is_complete = self.count_failures(&members) == 0;
        let history = &mut self.matches[match_index].history;
        if is_complete {
            history.complete_members.clone_from(&members);
        }
        history.listed_members = members;
    }

    /// Returns the number of failures since the listed members were last all intact, if P6 covers them.
    pub(super) fn count_covered_failures(&self, match_index: usize) -> Option<usize> {
        let members = &self.matches[match_index].history.complete_members;
        let failure_count = self.count_failures(members);
        (self.scenario.promises == Promises::Quorum
            && members.len() > TOLERATED_FAILURE_COUNT
            && failure_count <= TOLERATED_FAILURE_COUNT)
            .then_some(failure_count)
    }

    /// Checks that the record has a seal quorum left after failures that P6 covers. The resumption
    /// itself is checked with P5.
    pub fn check_survival(&self, match_index: usize) -> Result<(), Violation> {
        let Some(record) = self.arbiter.get_record(match_index) else { return Ok(()) };
        let Some(failure_count) = self.count_covered_failures(match_index) else { return Ok(()) };
        check!(
            record.end.is_some() || !self.is_quorum_destroyed(&self.find_members(record)),
            P6,
            "match {match_index} is lost after {failure_count} failures among the slots {:?}",
            self.matches[match_index].history.complete_members
        );
        Ok(())
    }

    /// Checks that no other host would put a follower of `record` in fewer shared failure domains.
    pub(super) fn check_failure_domains(&self, record: &MatchRecord) -> Result<(), Violation> {
        let members = || record.list_members().map(|member| &member.host);
        let member_count = members().count();
        let max_zone_member_count = member_count - get_seal_quorum_size(member_count);
        let free_hosts = (self.hosts.iter().flat_map(|host| &host.agent))
            .map(|agent| &agent.identity)
            .filter(|host| members().all(|member| member.name != host.name));
        for follower in members().skip(1).filter(|_| !self.is_backup_host_named(record)) {
            let rank_host = |host| {
                let count_members = |limit| {
                    members()
                        .filter(|it| *it != follower && it.get_separation(host) <= limit)
                        .count()
                };
                let zone_member_count = count_members(Separation::SameZone) + 1;
                (
                    zone_member_count.saturating_sub(max_zone_member_count),
                    count_members(Separation::SameRack),
                )
            };
            let better_host = free_hosts.clone().find(|host| rank_host(host) < rank_host(follower));
            check!(
                better_host.is_none(),
                Recovery,
                "the member on {} shares its rack or zone, and one on {} would not",
                follower.name,
                better_host.map_or("", |host| &host.name)
            );
        }
        Ok(())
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
