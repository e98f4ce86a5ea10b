//! Finds the hosts of a cell whose load calls for a move.

use std::collections::BTreeMap;
use std::time::Duration;

use understudy_protocol::ids::AgentId;
use understudy_protocol::time::HostTime;

use super::host::{Host, count_replicas};

/// A host within this fraction of the mean of its cell is balanced.
const TOLERANCE: f64 = 0.05;

/// Starts and ends alone vary a count by this much. It is tolerated up to `MAX_TOLERANCE` of the mean.
const NOISE_COUNT: f64 = 2.0;
const MAX_TOLERANCE: f64 = 0.1;

/// How long a host must be outside the tolerance. New matches correct a shorter imbalance.
const IMBALANCE_DURATION: Duration = Duration::from_secs(10);

/// The fraction of the deficit of a host that its balanced partners together fill in one interval.
/// They decide from the same loads, so each moves a replica only with a matching probability.
const REFILL_FRACTION: f64 = 0.5;

/// The smallest difference between two hosts, in replicas, that a move reduces.
const MIN_DIFFERENCE: f64 = 2.0;

/// The same where one replica exceeds `MAX_TOLERANCE`, so that exact balance is not worth a freeze.
const MIN_LIGHT_LOAD_DIFFERENCE: f64 = 4.0;

/// What is balanced.
#[derive(Debug, Clone, Copy)]
pub(super) enum LoadMetric {
    Primaries,
    Replicas,
}

impl LoadMetric {
    fn get_count(self, host: &Host) -> f64 {
        match self {
            Self::Primaries => host.get_expected_load().primary_count.into(),
            Self::Replicas => count_replicas(host.get_expected_load()) as f64,
        }
    }

    /// Estimates the partners that can pass something to `host`. A primary can pass only to its
    /// backup, and about half of the hosts have one to spare.
    fn estimate_donor_count(self, host: &Host, partner_count: usize) -> f64 {
        let backup_count = f64::from(host.get_expected_load().backup_count);
        match self {
            Self::Primaries => (partner_count as f64).min(backup_count / 2.0),
            Self::Replicas => partner_count as f64,
        }
    }
}

/// Follows the imbalance of one metric in the local cell.
#[derive(Debug)]
pub(super) struct ImbalanceTracker {
    metric: LoadMetric,
    /// The hosts that are outside the tolerance.
    unbalanced_since: BTreeMap<AgentId, HostTime>,
}

impl ImbalanceTracker {
    pub(super) fn new(metric: LoadMetric) -> Self {
        Self { metric, unbalanced_since: BTreeMap::new() }
    }

    /// Records the current loads, and returns the partners to which `local_host` may pass a replica:
    /// one of the two is unbalanced, and the other is at the mean or on the other side of it.
    pub(super) fn draw_recipients<'a>(
        &mut self,
        now: HostTime,
        random: &mut fastrand::Rng,
        local_host: &Host,
        partners: &[&'a Host],
    ) -> Vec<&'a Host> {
        let count_host = |host: &Host| self.metric.get_count(host);
        let list_cell = || partners.iter().copied().chain([local_host]);
        let mean_share = list_cell().map(count_host).sum::<f64>()
            / list_cell().map(Host::get_capacity).sum::<f64>();
        let get_mean = |host: &Host| mean_share * host.get_capacity();
        let get_excess = |host: &Host| count_host(host) - get_mean(host);
        let get_tolerance = |mean: f64| NOISE_COUNT.clamp(TOLERANCE * mean, MAX_TOLERANCE * mean);
        self.unbalanced_since = list_cell()
            .filter(|host| get_excess(host).abs() > get_tolerance(get_mean(host)))
            .map(|host| host.record.identity.agent)
            .map(|agent| (agent, self.unbalanced_since.get(&agent).copied().unwrap_or(now)))
            .collect();
        let is_unbalanced = |host: &Host| {
            let since = self.unbalanced_since.get(&host.record.identity.agent);
            since.is_some_and(|&since| now - since >= IMBALANCE_DURATION)
        };

        let has_light_load = MAX_TOLERANCE * get_mean(local_host) < 1.0;
        let min_difference =
            if has_light_load { MIN_LIGHT_LOAD_DIFFERENCE } else { MIN_DIFFERENCE };
        let random_fraction = random.f64();
        let is_drawn = |host: &Host| {
            let donor_count = self.metric.estimate_donor_count(host, partners.len());
            random_fraction * donor_count < -get_excess(host) * REFILL_FRACTION
        };
        let local_excess = get_excess(local_host);
        let is_recipient = |host: &&Host| {
            let excess = get_excess(host);
            local_excess > -1.0
                && excess < 1.0
                // The constant absorbs rounding errors.
                && local_excess - excess + 1e-6 >= min_difference
                && (is_unbalanced(local_host) || (is_unbalanced(host) && is_drawn(host)))
        };
        partners.iter().copied().filter(is_recipient).collect()
    }
}
