//! The checks of the racks and zones of the members.

use understudy_protocol::records::{HostIdentity, MatchRecord, Separation};

use super::members::get_seal_quorum_size;
use super::{Violation, check};
use crate::network::get_address_index;
use crate::scenario::Fault;
use crate::world::World;

/// Counts the pairs of members of `record` that share a rack, and those that share a zone or a rack.
pub(super) fn count_close_pairs(record: &MatchRecord) -> [usize; 2] {
    let members = record.list_members();
    let separations = members.clone().enumerate().flat_map(|(index, member)| {
        members.clone().take(index).map(|other| other.host.get_separation(&member.host))
    });
    [Separation::SameRack, Separation::SameZone]
        .map(|limit| separations.clone().filter(|separation| *separation <= limit).count())
}

impl World {
    /// Returns whether a command of the operator has chosen the host of a member of `record`.
    fn has_named_host(&self, record: &MatchRecord) -> bool {
        record.list_members().any(|member| {
            let destination = Some(get_address_index(member.host.peer_address));
            self.scenario.faults.iter().any(|it| it.fault == Fault::Migrate { destination })
        })
    }

    fn list_free_hosts(&self, record: &MatchRecord) -> impl Iterator<Item = &HostIdentity> + Clone {
        (self.hosts.iter().filter(|host| host.accepts_any_member()))
            .flat_map(|host| &host.agent)
            .map(|agent| &agent.identity)
            .filter(move |host| record.list_members().all(|member| member.host.name != host.name))
    }

    /// Returns whether `record` survives the loss of a rack or zone that it would not with a fourth member
    /// on any free host: two of three members are in it, and so is that host.
    pub(super) fn is_further_member_unsafe(&self, record: &MatchRecord) -> bool {
        let is_unsafe = |host: &HostIdentity| {
            [Separation::SameRack, Separation::SameZone].into_iter().any(|limit| {
                record.list_members().filter(|it| it.host.get_separation(host) <= limit).count()
                    == 2
            })
        };
        record.list_members().count() == 3 && self.list_free_hosts(record).all(is_unsafe)
    }

    /// Checks that no other host would put a follower of `record` in fewer shared failure domains.
    pub(super) fn check_failure_domains(&self, record: &MatchRecord) -> Result<(), Violation> {
        let members = || record.list_members().map(|member| &member.host);
        let member_count = members().count();
        let max_zone_member_count = member_count - get_seal_quorum_size(member_count);
        let free_hosts = self.list_free_hosts(record);
        for follower in members().skip(1).filter(|_| !self.has_named_host(record)) {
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
                Placement,
                "the member on {} shares its rack or zone, and one on {} would not",
                follower.name,
                better_host.map_or("", |host| &host.name)
            );
        }
        Ok(())
    }
}
