//! Random choices among equally suitable hosts, which favour the less utilized.

use super::Purpose;
use super::host::Host;

/// The candidates of one choice. An empty host receives up to this multiple of the mean rate.
const BALANCE_SAMPLE_COUNT: usize = 4;
const BURST_SAMPLE_COUNT: usize = 2;

/// The random factor on compared utilizations in a burst. Many agents choose from the same loads,
/// and without it they would all prefer a host that is ahead by one replica.
const UTILIZATION_JITTER: f64 = 0.2;

/// A host sends up to six copies at once, so one that receives more than that is slower than its senders.
const TRANSFERS_PER_LINK_LEVEL: u32 = 7;

/// Returns how busy the link of `host` is, if the choice starts a transfer to it. An empty host is the
/// favourite of every agent, and copies to it would otherwise hold up the queues of all of them.
pub(super) fn get_link_level(host: &Host, purpose: Purpose) -> u32 {
    match purpose {
        Purpose::Primary => 0,
        _ => host.get_reported_load().incoming_transfer_count / TRANSFERS_PER_LINK_LEVEL,
    }
}

/// Draws from `hosts` with replacement, in proportion to `get_weight`, which must be positive.
fn draw_hosts<'a>(
    mut random: fastrand::Rng,
    hosts: &[&'a Host],
    get_weight: impl Fn(&Host) -> u64,
) -> impl Iterator<Item = &'a Host> {
    let cumulative_weights: Vec<u64> = (hosts.iter())
        .scan(0, |total, host| {
            *total += get_weight(host);
            Some(*total)
        })
        .collect();
    std::iter::from_fn(move || {
        let point = random.u64(..*cumulative_weights.last()?);
        Some(hosts[cumulative_weights.partition_point(|&weight| weight <= point)])
    })
}

/// Draws from `hosts` in proportion to their capacity, and returns the one with the least busy link,
/// or else the lowest level of CPU, or else the least utilized. It suits choices that are rare enough for heartbeats to report one before the next.
pub(super) fn sample_for_balance<'a>(
    random: &mut fastrand::Rng,
    hosts: &[&'a Host],
    purpose: Purpose,
) -> Option<&'a Host> {
    draw_hosts(random.fork(), hosts, |host| host.get_capacity() as u64)
        .take(BALANCE_SAMPLE_COUNT)
        .map(|host| {
            (
                (get_link_level(host, purpose), host.get_cpu_utilization().get_level()),
                host.get_utilization(purpose),
                host,
            )
        })
        .min_by(|left, right| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)))
        .map(|(.., host)| host)
}

/// Draws from `hosts` in proportion to their free room, and returns the one with the less busy link,
/// or else fewer recent choices, or else the lower level of CPU, or else the less utilized.
/// It spreads the transfers that many agents start at once.
pub(super) fn sample_for_burst<'a>(
    random: &mut fastrand::Rng,
    hosts: &[&'a Host],
    purpose: Purpose,
) -> Option<&'a Host> {
    let samples =
        draw_hosts(random.fork(), hosts, Host::get_weight).take(BURST_SAMPLE_COUNT).map(|host| {
            let jitter = 1.0 + UTILIZATION_JITTER * random.f64();
            let rank = (
                get_link_level(host, purpose),
                host.get_choice_count(),
                host.get_cpu_utilization().get_level(),
            );
            (rank, host.get_utilization(purpose) * jitter, host)
        });
    let best = samples.min_by(|left, right| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)));
    best.map(|(.., host)| host)
}

/// Draws from `hosts` in proportion to their capacity, and returns the one with the less busy link. It
/// suits a choice that no load reflects, since the least utilized host would stay the favourite.
pub(super) fn sample_by_capacity<'a>(
    random: &mut fastrand::Rng,
    hosts: &[&'a Host],
) -> Option<&'a Host> {
    draw_hosts(random.fork(), hosts, |host| host.get_capacity() as u64)
        .take(BURST_SAMPLE_COUNT)
        .min_by_key(|host| get_link_level(host, Purpose::SecondSpare))
}
