//! The division of a fleet into cells, within which all hosts are partners of each other.
//!
//! Every host computes the same cells from the same host list. The assignment is rendezvous hashing
//! of host names, with bounds on the size of a cell and on its hosts per rack.

use std::collections::BTreeMap;

use twox_hash::XxHash3_64;
use understudy_protocol::records::HostIdentity;

/// The largest cell. A fleet of up to this size is one cell.
pub const MAX_CELL_HOST_COUNT: usize = 48;

/// The largest mean size of the cells of a larger fleet. The margin keeps the size bound from
/// displacing many hosts.
const MAX_MEAN_HOST_COUNT: usize = 40;

/// Returns a number from the series 1, 2, 3, 4, 6, 8, 12, 16, 24 and so on. It changes only when the
/// fleet grows by a third or more, and keeps the mean size between 24 and 40.
fn get_cell_count(host_count: usize) -> usize {
    if host_count <= MAX_CELL_HOST_COUNT {
        return 1;
    }
    let required_count = host_count.div_ceil(MAX_MEAN_HOST_COUNT);
    let power = required_count.next_power_of_two();
    if power / 4 * 3 >= required_count { power / 4 * 3 } else { power }
}

/// Returns the cell index of each of `hosts`. The result does not depend on their order.
pub fn assign_cells(hosts: &[&HostIdentity]) -> Vec<usize> {
    let cell_count = get_cell_count(hosts.len());
    let mut racks: BTreeMap<_, Vec<usize>> = BTreeMap::new();
    for (index, host) in hosts.iter().enumerate() {
        racks.entry((&host.rack, &host.zone)).or_default().push(index);
    }
    let mut assignment = vec![0; hosts.len()];
    let mut cell_sizes = vec![0; cell_count];
    for mut indexes in racks.into_values() {
        indexes.sort_unstable_by_key(|&index| &hosts[index].name);
        let rack_limit = indexes.len().div_ceil(cell_count);
        let mut rack_sizes = vec![0; cell_count];
        for index in indexes {
            let name = hosts[index].name.as_bytes();
            let cell = (0..cell_count)
                .filter(|&cell| cell_sizes[cell] < MAX_CELL_HOST_COUNT)
                .min_by_key(|&cell| {
                    let excess = (rack_sizes[cell] + 1usize).saturating_sub(rack_limit);
                    (excess, XxHash3_64::oneshot_with_seed(cell as u64, name))
                })
                .expect("the cells together have room for all hosts");
            assignment[index] = cell;
            cell_sizes[cell] += 1;
            rack_sizes[cell] += 1;
        }
    }
    assignment
}
