//! The memory for the repair of one match, which the mean request of admission does not ensure.

use std::collections::BTreeMap;

use understudy_protocol::ids::MatchId;
use understudy_protocol::records::HostLoad;

use super::host::Host;
use super::{PlacementRequest, Purpose};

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
            usize::from(host.has_room(host.get_expected_load(), Purpose::Spare, memory_bytes));
    }
    let (host_count, free_count) =
        domains.values().fold((0, 0), |total, counts| (total.0 + counts.0, total.1 + counts.1));
    domains.values().all(|lost| host_count - lost.0 < 2 || free_count - lost.1 >= 2)
}

/// Returns `load` without the memory that its host frees for `request`: that of its spares, or that
/// of the replaced member.
pub(super) fn omit_reclaimable_memory(load: HostLoad, request: &PlacementRequest) -> HostLoad {
    let reclaimable_bytes = match request.purpose {
        Purpose::Backup => load.spare_memory_bytes,
        Purpose::InPlaceBackup(_) => request.memory_bytes,
        _ => 0,
    };
    HostLoad { memory_bytes: load.memory_bytes.saturating_sub(reclaimable_bytes), ..load }
}

/// Returns those of `spares`, each with its reserved memory, that a host ends to free `missing_bytes`
/// for a repair, or none if all would not suffice. The largest stay, since they fit on the fewest hosts.
pub fn choose_evicted_spares(mut spares: Vec<(MatchId, u64)>, missing_bytes: u64) -> Vec<MatchId> {
    spares.sort_unstable_by_key(|&(match_id, bytes)| std::cmp::Reverse((bytes, match_id)));
    let total_bytes: u128 = spares.iter().map(|&(_, bytes)| u128::from(bytes)).sum();
    let Some(mut surplus_bytes) = total_bytes.checked_sub(missing_bytes.into()) else {
        return Vec::new();
    };
    spares.retain(|&(_, bytes)| {
        let remainder = surplus_bytes.checked_sub(bytes.into());
        surplus_bytes = remainder.unwrap_or(surplus_bytes);
        remainder.is_none()
    });
    spares.into_iter().map(|(match_id, _)| match_id).collect()
}
