//! Whether one more match leaves room for every repair after the loss of a rack.
//!
//! A repair moves no survivor, and the survivors choose their hosts in any order. Total capacity is
//! therefore not enough: the last free slots can all be in the rack of the last survivor.

use std::collections::BTreeMap;

use super::Placement;
use super::cpu_admission::find_cpu_shortage;
use super::host::{Host, count_processes, count_replicas};

/// The capacity is low once admission would refuse a match with only this share of it.
const LOW_CAPACITY_SHARE: f64 = 0.85;

/// A set of hosts that holds at most one member of a match: a rack, or a host if there is one rack.
#[derive(Debug, Clone, Copy, Default)]
struct FailureDomain {
    /// The members that fit, by the scarcer of `replica_capacity` and `memory_capacity`.
    capacity: f64,
    replica_count: f64,
}

/// The matches of a compatibility class, the new one included.
struct Demand {
    match_count: f64,
    /// The mean memory of a member, with its share of the spare.
    member_bytes: f64,
    /// The memory request of the new match.
    request_bytes: u64,
    /// The share of each host that counts.
    capacity_share: f64,
}

impl Demand {
    fn new(hosts: &[&Host], request_bytes: u64) -> Self {
        let (mut primary_count, mut replica_count, mut process_count) = (0, 0, 0);
        let mut used_bytes = 0.0;
        for load in hosts.iter().map(|host| host.get_expected_load()) {
            primary_count += u64::from(load.primary_count);
            replica_count += count_replicas(load);
            process_count += count_processes(load);
            used_bytes += load.memory_bytes as f64;
        }
        // A match that is starting or under repair is about to have a backup and a spare.
        let earlier_count = primary_count.max(replica_count.div_ceil(2)) as f64;
        let earlier_bytes = used_bytes * earlier_count / process_count.max(1) as f64;
        let match_count = earlier_count + 1.0;
        let match_bytes = (earlier_bytes + request_bytes as f64) / match_count;
        let member_bytes = match_bytes * hosts.len().min(3) as f64 / 2.0;
        Self { match_count, member_bytes, request_bytes, capacity_share: 1.0 }
    }

    fn measure_host(&self, host: &Host) -> FailureDomain {
        let memory_bytes = host.record.memory_capacity_bytes;
        let usable_bytes = memory_bytes - memory_bytes.checked_rem(self.request_bytes).unwrap_or(0);
        FailureDomain {
            // `min` ignores the NaN of 0 / 0.
            capacity: f64::from(host.record.replica_capacity)
                .min(usable_bytes as f64 / self.member_bytes)
                * self.capacity_share,
            replica_count: count_replicas(host.get_expected_load()) as f64,
        }
    }

    /// Returns whether a member in any of `domains` finds room in another one, wherever the other
    /// matches were repaired. Either some other domain holds a member of every match, or the other
    /// domains together hold all replicas that are not already in the domain of that member.
    fn fits_domains(&self, domains: &[FailureDomain]) -> bool {
        let total_capacity: f64 = domains.iter().map(|domain| domain.capacity).sum();
        let is_large = |domain: &FailureDomain| domain.capacity >= self.match_count;
        let large_count = domains.iter().filter(|domain| is_large(domain)).count();
        domains.iter().all(|domain| {
            large_count > usize::from(is_large(domain))
                || self.match_count * 2.0 - domain.replica_count.max(1.0)
                    <= total_capacity - domain.capacity
        })
    }
}

/// Returns whether the running `hosts` of one compatibility class admit a match that requests
/// `memory_bytes`. Every match must have a backup in another rack, also after the loss of any one
/// rack. Where only one rack remains, each of its hosts counts as a rack. Nothing is reserved
/// where fewer than two hosts remain, since no match can be repaired then.
pub(super) fn admits_match(hosts: &[&Host], memory_bytes: u64) -> bool {
    fits_demand(hosts, &Demand::new(hosts, memory_bytes))
}

impl Placement {
    /// Returns whether the compatibility class of this host refuses new matches, or will soon.
    pub fn is_capacity_low(&self) -> bool {
        let hosts = self.list_running_hosts(self.list_compatible_hosts());
        let hosts: Vec<_> = hosts.into_iter().map(|(host, _)| host).collect();
        let demand = Demand { capacity_share: LOW_CAPACITY_SHARE, ..Demand::new(&hosts, 0) };
        !fits_demand(&hosts, &demand) || find_cpu_shortage(&hosts).is_some()
    }
}

fn fits_demand(hosts: &[&Host], demand: &Demand) -> bool {
    let mut racks: BTreeMap<u64, Vec<FailureDomain>> = BTreeMap::new();
    // The matches of a draining host need room on the others.
    for host in hosts.iter().filter(|host| !host.is_draining() && !host.is_unusable()) {
        racks.entry(host.rack_key).or_default().push(demand.measure_host(host));
    }
    let mut racks: Vec<_> = racks.into_values().collect();
    if let [hosts] = racks.as_slice() {
        racks = hosts.iter().map(|&host| vec![host]).collect();
    }
    let mut racks: Vec<_> = racks.into_iter().map(|hosts| (sum_domains(&hosts), hosts)).collect();
    racks.sort_unstable_by(|left, right| right.0.capacity.total_cmp(&left.0.capacity));
    let domains: Vec<_> = racks.iter().map(|&(domain, _)| domain).collect();
    let fits_after_loss = |lost_index: usize| {
        let remainder = match racks.len() {
            2 => racks[1 - lost_index].1.clone(),
            _ => [&domains[..lost_index], &domains[lost_index + 1..]].concat(),
        };
        remainder.len() < 2 || demand.fits_domains(&remainder)
    };
    // The worst loss for any rack is that of the largest other one.
    domains.len() < 2 || (demand.fits_domains(&domains) && (0..2).all(fits_after_loss))
}

fn sum_domains(domains: &[FailureDomain]) -> FailureDomain {
    FailureDomain {
        capacity: domains.iter().map(|domain| domain.capacity).sum(),
        replica_count: domains.iter().map(|domain| domain.replica_count).sum(),
    }
}
