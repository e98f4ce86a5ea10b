//! The delay of every request while etcd is overloaded.
//!
//! An overloaded cluster loses its leader, and elects none while a fleet keeps retrying. A status probe
//! needs neither a leader nor a disk, so its latency tells overload from an election or an outage.
//! The latency may also come from a starved host or link, which no delay relieves. So requests are
//! delayed only while the probed member has no leader, and could not serve them anyway.

use std::sync::Mutex;
use std::time::{Duration, Instant};

/// Nothing is delayed until requests have been unanswered for this long, which outlasts an election.
const STALL_THRESHOLD: Duration = Duration::from_secs(1);
/// A faster probe shows no overload.
const TOLERATED_LATENCY: Duration = Duration::from_millis(30);
/// The delay is the excess latency times this, which keeps the queues of 1,000 clients well below the
/// election timeout.
const DELAY_FACTOR: u32 = 50;
const MAX_DELAY: Duration = Duration::from_secs(2);

pub(super) struct Congestion(Mutex<State>);

struct State {
    /// When the first request after the latest response was made.
    stalled_since: Option<Instant>,
    /// The latest latency of a probe of each member.
    probe_latencies: Vec<Duration>,
    /// The lower of the last two latencies of one member. A single one may span an outage.
    latency: Duration,
    /// Whether the member of the latest probe knew a leader.
    has_leader: bool,
}

impl Congestion {
    pub(super) fn new(member_count: usize) -> Self {
        let probe_latencies = vec![Duration::ZERO; member_count];
        Self(Mutex::new(State {
            stalled_since: None,
            probe_latencies,
            latency: Duration::ZERO,
            has_leader: true,
        }))
    }

    pub(super) fn record_request(&self, now: Instant) {
        self.0.lock().unwrap().stalled_since.get_or_insert(now);
    }

    pub(super) fn record_response(&self) {
        self.0.lock().unwrap().stalled_since = None;
    }

    pub(super) fn record_probe(&self, member_index: usize, latency: Duration, has_leader: bool) {
        let mut state = self.0.lock().unwrap();
        let previous_latency = std::mem::replace(&mut state.probe_latencies[member_index], latency);
        state.latency = latency.min(previous_latency);
        state.has_leader = has_leader;
    }

    pub(super) fn is_stalled(&self, now: Instant) -> bool {
        self.0.lock().unwrap().stalled_since.is_some_and(|since| now - since >= STALL_THRESHOLD)
    }

    /// Returns the mean delay of a request.
    pub(super) fn get_request_delay(&self, now: Instant) -> Duration {
        let has_leader = self.0.lock().unwrap().has_leader;
        if has_leader { Duration::ZERO } else { self.get_probe_delay(now) }
    }

    /// Returns the mean delay of a probe.
    pub(super) fn get_probe_delay(&self, now: Instant) -> Duration {
        let excess_latency = self.0.lock().unwrap().latency.saturating_sub(TOLERATED_LATENCY);
        if self.is_stalled(now) {
            MAX_DELAY.min(excess_latency * DELAY_FACTOR)
        } else {
            Duration::ZERO
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_only_a_stalled_client_whose_probes_are_repeatedly_slow_and_find_no_leader() {
        let (congestion, started_at) = (Congestion::new(3), Instant::now());
        let later = started_at + STALL_THRESHOLD;
        let latency = TOLERATED_LATENCY + Duration::from_millis(20);
        congestion.record_request(started_at);
        (0..3).for_each(|index| congestion.record_probe(index, Duration::from_secs(9), false));
        assert_eq!(congestion.get_request_delay(later), Duration::ZERO);

        congestion.record_probe(0, latency, false);
        assert_eq!(congestion.get_request_delay(started_at), Duration::ZERO);
        assert_eq!(congestion.get_request_delay(later), Duration::from_secs(1));
        congestion.record_probe(0, latency, true);
        assert_eq!(congestion.get_request_delay(later), Duration::ZERO);
        congestion.record_probe(0, latency, false);
        congestion.record_response();
        assert_eq!(congestion.get_request_delay(later), Duration::ZERO);
    }
}
