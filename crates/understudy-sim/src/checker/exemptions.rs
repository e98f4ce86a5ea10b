//! Which matches a fault touches. P5 is suspended only for those.

use crate::network::{Node, Selector};
use crate::time::Time;
use crate::world::World;

/// The paths from `source` to `destination`, which lose or delay packets until `drained_at`.
#[derive(Debug, Clone, Copy)]
pub(crate) struct ImpairedPaths {
    pub source: Selector,
    pub destination: Selector,
    pub drained_at: Time,
    /// Whether they are the paths of one host, and only lose up to 30% of their packets.
    pub is_lossy_link: bool,
}

impl World {
    /// Returns the hosts of the members, of the other replicas and of the transfers of a match.
    pub fn list_used_hosts(&self, match_index: usize) -> Vec<usize> {
        let members = self.arbiter.get_record(match_index).map(|record| self.find_members(record));
        (self.matches[match_index].slots.iter().copied().chain(members.into_iter().flatten()))
            .map(|slot| &self.slots[slot])
            .flat_map(|slot| [Some(slot.host), slot.transfer.as_ref().map(|task| task.target.0)])
            .flatten()
            .collect()
    }

    /// Restarts the 3 s of P5 for a match that a fault has touched.
    pub fn excuse_match(&mut self, match_index: usize) {
        let history = &mut self.matches[match_index].history;
        (history.excused_at, history.vote_delayed_at) = (self.now, None);
    }

    /// Restarts them for each match that uses `host`.
    pub fn excuse_matches_on_host(&mut self, host: usize) {
        for match_index in 0..self.matches.len() {
            if self.list_used_hosts(match_index).contains(&host) {
                self.excuse_match(match_index);
            }
        }
    }

    /// Lists the impairments of the paths between two of `hosts`, or between one and the players or the arbiter.
    pub(super) fn list_impairments(
        &self,
        hosts: &[usize],
    ) -> impl Iterator<Item = &ImpairedPaths> + Clone {
        let nodes =
            || hosts.iter().map(|host| Node::Host(*host)).chain([Node::Players, Node::Arbiter]);
        let is_used = move |paths: &ImpairedPaths| {
            nodes().filter(|source| paths.source.contains_node(*source)).any(|source| {
                nodes().any(|node| node != source && paths.destination.contains_node(node))
            })
        };
        (self.disturbances.impaired_paths.iter())
            .filter(move |paths| self.now < paths.drained_at && is_used(paths))
    }

    /// Returns whether such an impairment suspends P5.
    pub(super) fn has_impaired_path(&self, hosts: &[usize]) -> bool {
        let impairments = self.list_impairments(hosts);
        // The loss rates of overlapping faults add up. One fault has an entry for each direction.
        let is_tolerated = |first: &ImpairedPaths| {
            impairments.clone().all(|it| it.is_lossy_link && it.drained_at == first.drained_at)
                && impairments.clone().count() <= 2
        };
        hosts.iter().any(|host| self.now < self.hosts[*host].drops_messages_until)
            || impairments.clone().next().is_some_and(|first| !is_tolerated(first))
    }
}
