//! The memory for the repair of one match, which the mean request of admission does not ensure.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use understudy_protocol::heartbeat::MemoryRequest;
use understudy_protocol::ids::{AgentId, MatchId};
use understudy_protocol::records::HostLoad;
use understudy_protocol::time::HostTime;

use super::host::Host;
use super::{Placement, PlacementRequest, Purpose, Rank};

/// A repair requests memory once it has searched for this time, and until it has not for as long.
const SHORTAGE_DELAY: Duration = Duration::from_millis(500);

/// The time after which a request goes to a random host, if the asked one has freed nothing.
const SHORTAGE_PROGRESS_TIMEOUT: Duration = Duration::from_secs(5);

/// A repair on this host for which members of other matches leave no memory.
#[derive(Debug, Clone, Copy)]
pub(super) struct MemoryShortage {
    request: MemoryRequest,
    first_search_at: HostTime,
    latest_search_at: HostTime,
    /// The least memory that the asked host has lacked, and since when.
    missing_bytes: u64,
    progressed_at: HostTime,
}

/// Returns the memory of members that must leave `host` before a repair of `memory_bytes` fits.
fn count_missing_bytes(host: &Host, memory_bytes: u64) -> u64 {
    let load = host.get_reported_load();
    let member_bytes = load.memory_bytes.saturating_sub(load.spare_memory_bytes);
    member_bytes.saturating_add(memory_bytes).saturating_sub(host.record.memory_capacity_bytes)
}

impl Placement {
    /// Chooses the partner that should free memory for `request`, which has found no host, in another
    /// rack if possible. Of several such repairs, the smallest goes first.
    pub(super) fn record_memory_shortage(&mut self, now: HostTime, request: &PlacementRequest) {
        let memory_bytes = request.memory_bytes;
        let previous = self.memory_shortage.filter(|it| now - it.latest_search_at < SHORTAGE_DELAY);
        let hosts: Vec<_> = (self.list_partner_hosts())
            .filter(|host| {
                host.is_heard()
                    && host.is_connected()
                    && Purpose::MigratedBackup.allows_host(host)
                    && host.record.memory_capacity_bytes >= memory_bytes
            })
            .filter(|host| {
                // A request for memory frees no slot on a host that has the memory.
                let load = omit_reclaimable_memory(host.get_reported_load(), request);
                count_missing_bytes(host, memory_bytes) > 0
                    || host.has_capacity(load, request.purpose, memory_bytes)
            })
            .map(|host| (count_missing_bytes(host, memory_bytes), host.get_agent()))
            .collect();
        // If some host has the memory, the search has failed for another reason.
        let local_rack = self.get_local_host().rack_key;
        let best = hosts
            .iter()
            .min_by_key(|it| (it.0 > 0, self.hosts[&it.1].rack_key == local_rack, **it));
        let Some(&best) = best.filter(|best| best.0 > 0) else { return };
        let ((missing_bytes, agent), progressed_at) = match previous {
            Some(previous) if previous.request.memory_bytes < memory_bytes => return,
            Some(previous) => match hosts.iter().find(|it| it.1 == previous.request.agent) {
                Some(&asked) if asked.0 < previous.missing_bytes => (asked, now),
                Some(&(_, agent)) if now - previous.progressed_at < SHORTAGE_PROGRESS_TIMEOUT => {
                    ((previous.missing_bytes, agent), previous.progressed_at)
                }
                Some(_) => (hosts[self.random.usize(..hosts.len())], now),
                None => (best, now),
            },
            None => (best, now),
        };
        self.memory_shortage = Some(MemoryShortage {
            request: MemoryRequest { agent, memory_bytes },
            first_search_at: previous.map_or(now, |it| it.first_search_at),
            latest_search_at: now,
            missing_bytes,
            progressed_at,
        });
    }

    /// Returns the request that the heartbeats of this host should announce. Without the arbiter it
    /// makes none, since its member may have been replaced, and could not claim an epoch.
    pub fn get_memory_request(&self, now: HostTime) -> Option<MemoryRequest> {
        let shortage =
            self.memory_shortage.filter(|_| self.get_local_host().lost_shard_mask == 0)?;
        (shortage.latest_search_at - shortage.first_search_at >= SHORTAGE_DELAY
            && now - shortage.latest_search_at < SHORTAGE_DELAY)
            .then_some(shortage.request)
    }

    /// Returns the hosts from which partners request memory, each with the memory of the members that must leave.
    pub(super) fn list_memory_deficits(&self) -> impl Iterator<Item = (AgentId, u64)> {
        self.list_partner_hosts().filter(|host| host.is_heard()).filter_map(|host| {
            let MemoryRequest { agent, memory_bytes } = host.report?.status?.memory_request?;
            Some((agent, count_missing_bytes(self.hosts.get(&agent)?, memory_bytes)))
        })
    }
}

/// Returns whether two of `hosts` have `memory_bytes` free after the loss of any rack that leaves two
/// hosts. The spare of a new match then finds a host, and reserves the memory for its repair.
pub(super) fn has_memory_after_rack_loss(hosts: &[&Host], memory_bytes: u64) -> bool {
    let hosts = hosts.iter().filter(|host| !host.is_draining() && !host.is_unusable());
    let has_one_rack = hosts.clone().is_sorted_by(|left, right| left.rack_key == right.rack_key);
    // The hosts of each failure domain, and those of them with room.
    let mut domains: BTreeMap<u64, (usize, usize)> = BTreeMap::new();
    for (host, index) in hosts.zip(0..) {
        let counts = domains.entry(if has_one_rack { index } else { host.rack_key }).or_default();
        counts.0 += 1;
        counts.1 +=
            usize::from(host.has_capacity(host.get_expected_load(), Purpose::Spare, memory_bytes));
    }
    let (host_count, free_count) =
        domains.values().fold((0, 0), |total, counts| (total.0 + counts.0, total.1 + counts.1));
    domains.values().all(|lost| host_count - lost.0 < 2 || free_count - lost.1 >= 2)
}

/// Returns `load` without the memory that its host frees for `request`: that of the copies which
/// other matches can spare.
pub(super) fn omit_reclaimable_memory(load: HostLoad, request: &PlacementRequest) -> HostLoad {
    let reclaimable_bytes = match request.purpose {
        Purpose::Backup => load.spare_memory_bytes,
        _ => 0,
    };
    HostLoad { memory_bytes: load.memory_bytes.saturating_sub(reclaimable_bytes), ..load }
}

/// Returns the matches of those `copies`, each with its rank and its reserved memory, that a host evicts to
/// free `missing_bytes` for a repair, or none if all would not suffice. Primaries stay first, then backups,
/// then the largest, since they fit on the fewest hosts.
pub fn choose_evicted_copies(
    mut copies: Vec<(MatchId, Rank, u64)>,
    missing_bytes: u64,
) -> Vec<MatchId> {
    copies.sort_unstable_by_key(|&(match_id, rank, bytes)| (rank, Reverse((bytes, match_id))));
    let total_bytes: u128 = copies.iter().map(|&(.., bytes)| u128::from(bytes)).sum();
    let Some(mut surplus_bytes) = total_bytes.checked_sub(missing_bytes.into()) else {
        return Vec::new();
    };
    copies.retain(|&(.., bytes)| {
        let remainder = surplus_bytes.checked_sub(bytes.into());
        surplus_bytes = remainder.unwrap_or(surplus_bytes);
        remainder.is_none()
    });
    copies.into_iter().map(|(match_id, ..)| match_id).collect()
}
