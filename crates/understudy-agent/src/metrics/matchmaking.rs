//! The metrics of pools, allocations and events.

use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use understudy_operator::api::{PoolInfo, TokenScope};

use super::{DURATION_BUCKETS, Label, register_metric, set_gauge};

/// The counts that `pool_matches` has for each pool.
const POOL_STATES: [&str; 5] = ["target", "ready", "starting", "reserved", "outdated"];

/// The part of [`super::Metrics`] that concerns matchmakers.
#[derive(Debug)]
pub struct MatchmakingMetrics {
    pool_matches: Family<[(&'static str, String); 2], Gauge>,
    pool_failures: Family<[(&'static str, String); 1], Gauge>,
    allocations: Family<Label, Counter>,
    allocation_seconds: Histogram,
    served_events: Counter,
    scoped_requests: Family<[(&'static str, &'static str); 2], Counter>,
}

impl MatchmakingMetrics {
    pub(super) fn register_metrics(registry: &mut Registry) -> Self {
        let allocation_seconds = Histogram::new(DURATION_BUCKETS);
        let help = "Time in which this agent answered a request for an allocation";
        registry.register("allocation_seconds", help, allocation_seconds.clone());
        let metrics = Self {
            pool_matches: register_metric(
                registry,
                "pool_matches",
                "Unallocated matches of the pools of which this host is the first keeper, by state",
            ),
            pool_failures: register_metric(
                registry,
                "pool_failures",
                "Consecutive failures of the template of those pools",
            ),
            allocations: register_metric(
                registry,
                "allocations",
                "Requests for an allocation that this agent answered, by outcome",
            ),
            allocation_seconds,
            served_events: register_metric(registry, "served_events", "Events sent to readers"),
            scoped_requests: register_metric(
                registry,
                "scoped_requests",
                "Requests with a valid scoped token, by scope and outcome",
            ),
        };
        // `increase` misses the first event of a series that was absent before it.
        for outcome in ["allocated", "repeated", "pool_empty", "failed"] {
            drop(metrics.allocations.get_or_create(&[("outcome", outcome)]));
        }
        metrics
    }

    /// Sets the series of the pool `name`, or removes them.
    pub fn set_pool(&self, name: &str, pool: Option<&PoolInfo>) {
        let create_labels = |state: &str| [("pool", name.to_owned()), ("state", state.to_owned())];
        let pool_label = [("pool", name.to_owned())];
        let Some(pool) = pool else {
            POOL_STATES
                .iter()
                .for_each(|state| _ = self.pool_matches.remove(&create_labels(state)));
            self.pool_failures.remove(&pool_label);
            return;
        };
        let PoolInfo {
            warm_count,
            ready_count,
            starting_count,
            reserved_count,
            outdated_count,
            ..
        } = *pool;
        let counts = [warm_count, ready_count, starting_count, reserved_count, outdated_count];
        for (state, count) in POOL_STATES.into_iter().zip(counts) {
            set_gauge(&self.pool_matches.get_or_create(&create_labels(state)), count);
        }
        let failure_count = pool.failure.as_ref().map_or(0, |failure| failure.count);
        set_gauge(&self.pool_failures.get_or_create(&pool_label), failure_count);
    }

    /// Counts a request for an allocation.
    pub fn record_allocation(&self, outcome: &'static str, duration: Duration) {
        self.allocations.get_or_create(&[("outcome", outcome)]).inc();
        self.allocation_seconds.observe(duration.as_secs_f64());
    }

    /// Counts a request with a valid token of `scope`.
    pub fn record_scoped_request(&self, scope: TokenScope, is_allowed: bool) {
        let outcome = if is_allowed { "allowed" } else { "forbidden" };
        self.scoped_requests.get_or_create(&[("scope", scope.into()), ("outcome", outcome)]).inc();
    }

    /// Counts the events of one response.
    pub fn record_served_events(&self, event_count: usize) {
        self.served_events.inc_by(event_count as u64);
    }
}
