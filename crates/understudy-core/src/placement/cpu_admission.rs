//! Whether the CPU of a fleet suffices for one more match, also after the loss of a rack.
//!
//! Unlike a slot, CPU is no condition for a repair. Totals therefore suffice: the survivors repair their
//! matches on any host, and the rebalancer then relieves the saturated ones.

use std::collections::BTreeMap;
use std::time::Duration;

use understudy_protocol::records::{CpuLoad, HostLoad, MILLICORES_PER_CORE};

use super::cpu::{CpuCost, SATURATION_THRESHOLD, refuses_new_match};
use super::host::{Host, count_processes};

/// The processes of a match, if there are enough hosts.
const PROCESSES_PER_MATCH: usize = 3;

/// How long a start waits for earlier ones to be measured, which takes about 4 s after their own start.
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Why a new match is not admitted, although there are slots and memory for it.
#[derive(Debug, Clone, Copy, PartialEq, thiserror::Error)]
pub enum CpuShortage {
    /// The hosts that could take a member are saturated.
    #[error("the hosts that could take it have no free cores, or no free shard")]
    Saturation,
    /// The measured load and one more match of the mean size exceed what is left after a loss.
    #[error(
        "all {consumer} would need {needed_cores:.2} cores, but only {usable_cores:.2} are usable \
         beside the reserve for the loss of a rack"
    )]
    Reserve {
        /// What lacks the CPU.
        consumer: &'static str,
        /// The use with the new match.
        needed_cores: f64,
        /// The capacity after the loss, up to `SATURATION_THRESHOLD`.
        usable_cores: f64,
    },
    /// The same if the matches that are too new to be measured have the mean size. It may end in seconds.
    #[error("the matches that have just started may need all the remaining CPU")]
    Unmeasured,
}

impl CpuShortage {
    /// Returns the delay after which a start that has waited for `waiting_time` should ask again, if it should.
    pub fn get_retry_delay(self, waiting_time: Duration) -> Option<Duration> {
        (self == Self::Unmeasured && waiting_time < MEASUREMENT_TIMEOUT).then_some(RETRY_DELAY)
    }
}

/// One of the two limits on CPU.
struct Limit {
    consumer: &'static str,
    get_capacity: fn(CpuLoad) -> f64,
    get_cost: fn(CpuCost) -> f64,
}

const HOST_LIMIT: Limit = Limit {
    consumer: "matches",
    get_capacity: |load| load.capacity_millicores.into(),
    get_cost: CpuCost::get_total,
};

const SHARD_LIMIT: Limit = Limit {
    consumer: "shards",
    get_capacity: |load| f64::from(load.shard_count) * f64::from(MILLICORES_PER_CORE),
    get_cost: |cost| cost.shard_millicores,
};

fn get_cpu_load(host: &Host) -> CpuLoad {
    host.get_reported_load().cpu
}

/// Returns the capacity and the number of `hosts` that remain after the worst loss. Where there is one
/// rack, that is the loss of a host. Nothing is reserved for a loss that leaves fewer than two hosts.
fn compute_remainder(hosts: &[&Host], limit: &Limit) -> (f64, usize) {
    let has_one_rack = hosts.windows(2).all(|pair| pair[0].rack_key == pair[1].rack_key);
    let mut domains: BTreeMap<u64, (f64, usize)> = BTreeMap::new();
    for host in hosts {
        let key = if has_one_rack { host.get_agent().0 } else { host.rack_key };
        let (capacity, host_count) = domains.entry(key).or_default();
        *capacity += (limit.get_capacity)(get_cpu_load(host));
        *host_count += 1;
    }
    let total_capacity: f64 = domains.values().map(|(capacity, _)| capacity).sum();
    (domains.values())
        .map(|(capacity, host_count)| (total_capacity - capacity, hosts.len() - host_count))
        .filter(|&(_, host_count)| host_count >= 2)
        .min_by(|left, right| left.0.total_cmp(&right.0))
        .unwrap_or((total_capacity, hosts.len()))
}

/// Returns why the running `hosts` of one compatibility class lack the CPU for one more match.
pub(super) fn find_cpu_shortage(hosts: &[&Host]) -> Option<CpuShortage> {
    // The matches of a draining host need room on the others. A host that has just joined, or that
    // runs an earlier release, reports no CPU.
    let open_hosts: Vec<_> =
        hosts.iter().copied().filter(|host| !host.is_draining() && !host.is_unusable()).collect();
    if open_hosts.is_empty() || open_hosts.iter().any(|host| !get_cpu_load(host).is_known()) {
        return None;
    }
    let (refusing_hosts, accepting_hosts): (Vec<&Host>, Vec<&Host>) = (open_hosts.iter())
        .filter(|host| !host.is_cordoned())
        .partition(|host| refuses_new_match(get_cpu_load(host)));
    if !refusing_hosts.is_empty() && accepting_hosts.len() < 2 {
        return Some(CpuShortage::Saturation);
    }
    // Hosts on one machine have few shards each, and fail separately only in a test.
    let limits: &[Limit] = match hosts.iter().all(|host| host.record.identity.is_on_loopback()) {
        true => &[HOST_LIMIT],
        false => &[HOST_LIMIT, SHARD_LIMIT],
    };
    let mean_cost = CpuCost::compute_mean(hosts.iter().map(|host| get_cpu_load(host)));
    let copy_count = open_hosts.len().min(PROCESSES_PER_MATCH) as f64;
    let check_limits = |process_count: u64| {
        limits.iter().find_map(|limit| {
            let (capacity, host_count) = compute_remainder(&open_hosts, limit);
            let mut cost = mean_cost * (process_count as f64 + copy_count);
            // Two hosts hold no spares.
            cost.process_millicores *= host_count.min(PROCESSES_PER_MATCH) as f64 / copy_count;
            let [needed_cores, usable_cores] =
                [(limit.get_cost)(cost), capacity * SATURATION_THRESHOLD]
                    .map(|millicores| millicores / f64::from(MILLICORES_PER_CORE));
            let consumer = limit.consumer;
            (needed_cores > usable_cores).then_some(CpuShortage::Reserve {
                consumer,
                needed_cores,
                usable_cores,
            })
        })
    };
    let sum_counts = |get_count: fn(HostLoad) -> u64| -> u64 {
        hosts.iter().map(|host| get_count(host.get_expected_load())).sum()
    };
    // A match that is starting or under repair is about to have all its processes.
    let expected_count = sum_counts(count_processes)
        .max(sum_counts(|load| load.primary_count.into()) * copy_count as u64);
    check_limits(sum_counts(|load| load.cpu.measured_count.into()).min(expected_count))
        .or_else(|| check_limits(expected_count).map(|_| CpuShortage::Unmeasured))
}
