//! The delays that reduce the requests to the arbiter while the claims of a failure wait. They follow the
//! number of hosts, as the time that the arbiter needs for the claims of a rack does.

use std::time::Duration;

/// The least delay of a write, which merges a burst of changes.
const MIN_WRITE_DELAY: Duration = Duration::from_millis(200);
/// Longer than the claims of a rack take, with an election.
const MAX_WRITE_DELAY: Duration = Duration::from_secs(2);
const WRITE_DELAY_PER_HOST: Duration = Duration::from_millis(4);

/// The fleet as a whole has 250 rounds a second, until `MAX_ROUND_INTERVAL` applies.
const ROUND_INTERVAL_PER_HOST: Duration = Duration::from_millis(4);
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(3);

/// Returns the time until a status that changes `now` is written. It waits for claims, and then for the
/// next round of its host, whose writes share their requests. The origin of `now` must differ between hosts.
pub(crate) fn get_status_write_delay(host_count: usize, now: Duration) -> Duration {
    let host_count = host_count.max(1) as u32;
    let delay = (WRITE_DELAY_PER_HOST * host_count).clamp(MIN_WRITE_DELAY, MAX_WRITE_DELAY);
    let round_interval = MAX_ROUND_INTERVAL.min(ROUND_INTERVAL_PER_HOST * host_count);
    let phase = (now + delay).as_nanos() % round_interval.as_nanos();
    delay + round_interval - Duration::from_nanos(phase as u64)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn list_times() -> impl Iterator<Item = Duration> {
        (0..3_000).map(Duration::from_millis)
    }

    #[test]
    fn scales_the_delay_with_the_host_count() {
        for (host_count, expected) in [(0, 200..=204), (10, 200..=240), (900, 2_000..=5_000)] {
            for now in list_times() {
                let delay = get_status_write_delay(host_count, now);
                assert!(expected.contains(&delay.as_millis()), "{host_count} hosts: {delay:?}");
            }
        }
    }

    #[test]
    fn combines_the_writes_of_a_host_into_rounds() {
        let write_times: BTreeSet<_> =
            list_times().map(|now| now + get_status_write_delay(900, now)).collect();
        assert_eq!(write_times.len(), 2);
    }
}
