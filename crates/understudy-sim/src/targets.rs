//! Finds the host and the replica that the target of a fault denotes.

use understudy_core::replica::Replica;

use crate::network::get_address_index;
use crate::scenario::Target;
use crate::world::World;

impl World {
    /// Returns the replica that the record of a match names as the primary, if it exists.
    pub fn find_primary(&self, match_index: usize) -> Option<&Replica> {
        let record = self.arbiter.get_record(match_index)?;
        self.slots[self.slots_by_replica[&record.primary.replica]].replica.as_deref()
    }

    fn find_member_host(&self, match_index: usize, index: usize) -> Option<usize> {
        let member = self.arbiter.get_record(match_index)?.list_members().nth(index)?;
        Some(get_address_index(member.host.peer_address))
    }

    fn find_backup_host(&self, match_index: usize) -> Option<usize> {
        let backup = self.matches[match_index].latest_backup.map(|slot| self.slots[slot].host);
        (1..)
            .map_while(|index| self.find_member_host(match_index, index))
            .min_by_key(|host| (self.hosts[*host].agent.is_none(), Some(*host) != backup))
    }

    /// Returns the host of `Target::Spare`.
    pub fn find_spare_host(&self, match_index: usize) -> Option<usize> {
        let backup_host = self.find_backup_host(match_index);
        (1..)
            .map_while(|index| self.find_member_host(match_index, index))
            .find(|host| Some(*host) != backup_host && self.hosts[*host].agent.is_some())
            .or(self.matches[match_index].latest_spare_host)
    }

    /// Returns the host of `target` if it is up, and its replica of the match.
    pub fn resolve_target(
        &self,
        match_index: usize,
        target: Target,
    ) -> Option<(usize, Option<usize>)> {
        let state = &self.matches[match_index];
        let host = match target {
            Target::Primary => self.find_member_host(match_index, 0)?,
            Target::Backup => self.find_backup_host(match_index)?,
            Target::Member(index) => self.find_member_host(match_index, index)?,
            Target::Seeder => self.slots[state.latest_seeder?].host,
            Target::Candidate => {
                state.latest_candidate_host.or_else(|| self.find_spare_host(match_index))?
            }
            Target::Spare => self.find_spare_host(match_index)?,
            Target::Host(host) => host,
        };
        let slot = state.slots.iter().copied().rfind(|slot| self.slots[*slot].host == host);
        self.hosts[host].agent.is_some().then_some((host, slot))
    }
}
