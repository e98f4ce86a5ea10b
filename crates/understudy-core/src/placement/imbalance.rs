//! Measures how far the hosts of a cell are from its mean, and what a move would gain.

use std::collections::BTreeMap;
use std::time::Duration;

use understudy_protocol::ids::AgentId;
use understudy_protocol::time::HostTime;

use super::host::{Host, count_balanced_processes, count_replicas};

/// A host within this fraction of the mean of its cell is balanced.
const TOLERANCE: f64 = 0.05;

/// The noise of starts and ends is tolerated up to this fraction of the mean.
const MAX_TOLERANCE: f64 = 0.1;

/// Starts and ends do not cause a deviation beyond this many times the tolerance and the noise.
const SEVERE_DEVIATION_FACTOR: f64 = 3.0;

/// A host sheds primaries at the highest rate while it has this fraction more than the mean. A lower
/// value takes many more moves for little gain; see journal/rebalancing-by-roles.md.
const URGENT_EXCESS: f64 = 0.25;

/// The fraction of the deviation of a host that its partners together correct in one poll. They
/// decide from the same loads, so each moves a replica only with a matching probability.
const CORRECTION_FRACTION: f64 = 0.5;

/// The smallest difference between two hosts that a move reduces.
const MIN_DIFFERENCE: f64 = 2.0;

/// The same where one replica exceeds `MAX_TOLERANCE`, so that exact balance is not worth a freeze.
const MIN_LIGHT_LOAD_DIFFERENCE: f64 = 4.0;

/// What is balanced.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum LoadMetric {
    Primaries,
    /// Primaries and backups.
    Replicas,
    /// It only ranks moves, and causes none. A host that can take no primaries would otherwise get twice its share
    /// of the backups, and so of the takeovers.
    Backups,
    /// The result of `count_balanced_processes`. Only a copy corrects it.
    Processes,
}

impl LoadMetric {
    /// The metrics whose imbalance causes moves.
    pub(super) const CORRECTED: [Self; 3] = [Self::Primaries, Self::Replicas, Self::Processes];

    /// Returns how much starts and ends alone vary the count.
    fn get_noise_count(self) -> f64 {
        match self {
            Self::Primaries | Self::Replicas | Self::Backups => 2.0,
            Self::Processes => 3.0,
        }
    }

    fn get_count(self, host: &Host) -> f64 {
        let load = host.get_expected_load();
        match self {
            Self::Primaries => load.primary_count.into(),
            Self::Replicas => count_replicas(load) as f64,
            Self::Backups => load.backup_count.into(),
            Self::Processes => count_balanced_processes(load) as f64,
        }
    }
}

/// One unit of `metric` that a move passes from one host to another.
#[derive(Debug, Clone, Copy)]
pub(super) struct LoadShift {
    pub metric: LoadMetric,
    pub source: AgentId,
    pub target: AgentId,
}

/// The distance of one host from its share of one metric.
#[derive(Debug, Clone, Copy)]
struct Deviation {
    metric: LoadMetric,
    /// The share of the host, in proportion to its capacity.
    mean: f64,
    excess: f64,
    /// Since when the host has been outside the tolerance, on this side of the mean.
    unbalanced_since: Option<HostTime>,
}

impl Deviation {
    fn get_tolerance(&self) -> f64 {
        self.metric.get_noise_count().clamp(TOLERANCE * self.mean, MAX_TOLERANCE * self.mean)
    }

    fn is_severe(&self) -> bool {
        self.excess.abs()
            > SEVERE_DEVIATION_FACTOR * self.get_tolerance().max(self.metric.get_noise_count())
    }
}

/// How long a host must be unbalanced before a move corrects it.
#[derive(Debug, Clone, Copy)]
pub(super) struct CorrectionDelay {
    pub mild: Duration,
    pub severe: Duration,
}

/// Follows the imbalance of the local cell.
#[derive(Debug, Default)]
pub(super) struct ImbalanceTracker {
    deviations: BTreeMap<(LoadMetric, AgentId), Deviation>,
    measured_at: HostTime,
    /// The smallest deviation of another host that this one corrects until the next measurement.
    drawn_deviation: f64,
}

impl ImbalanceTracker {
    /// Records the current loads of `hosts`, among which the load is balanced.
    pub(super) fn measure_hosts(
        &mut self,
        now: HostTime,
        random: &mut fastrand::Rng,
        hosts: &[&Host],
    ) {
        let previous_deviations = std::mem::take(&mut self.deviations);
        let total_capacity: f64 = hosts.iter().map(|host| host.get_capacity()).sum();
        for metric in LoadMetric::CORRECTED.into_iter().chain([LoadMetric::Backups]) {
            let total_count: f64 = hosts.iter().map(|host| metric.get_count(host)).sum();
            for host in hosts {
                let key = (metric, host.record.identity.agent);
                let mean = total_count * host.get_capacity() / total_capacity;
                let excess = metric.get_count(host) - mean;
                let mut deviation = Deviation { metric, mean, excess, unbalanced_since: None };
                if excess.abs() > deviation.get_tolerance() {
                    let previous =
                        previous_deviations.get(&key).filter(|it| it.excess * excess > 0.0);
                    deviation.unbalanced_since =
                        previous.and_then(|it| it.unbalanced_since).or(Some(now));
                }
                self.deviations.insert(key, deviation);
            }
        }
        self.measured_at = now;
        self.drawn_deviation = random.f64() * (hosts.len() - 1) as f64 / CORRECTION_FRACTION;
    }

    /// Returns whether any measured host is outside the tolerance for `metric`.
    pub(super) fn is_unbalanced(&self, metric: LoadMetric) -> bool {
        self.deviations.values().any(|it| it.metric == metric && it.unbalanced_since.is_some())
    }

    /// Returns whether `shift` corrects a host that has been unbalanced for `delay`.
    pub(super) fn is_correction(
        &self,
        shift: LoadShift,
        local_agent: AgentId,
        delay: CorrectionDelay,
    ) -> bool {
        let (Some(source), Some(target)) = self.find_deviations(shift) else { return false };
        let min_difference = match MAX_TOLERANCE * source.mean < 1.0 {
            true => MIN_LIGHT_LOAD_DIFFERENCE,
            false => MIN_DIFFERENCE.max(source.get_tolerance().min(target.get_tolerance())),
        };
        let is_due = |deviation: &Deviation| {
            let delay = if deviation.is_severe() { delay.severe } else { delay.mild };
            deviation.unbalanced_since.is_some_and(|since| self.measured_at - since >= delay)
        };
        // Only this agent moves the members of this host, so their moves need no draw.
        let min_excess = if shift.source == local_agent { 0.0 } else { self.drawn_deviation };
        // The constant absorbs rounding errors.
        source.excess - target.excess + 1e-6 >= min_difference
            && ((is_due(source) && source.excess > min_excess)
                || (is_due(target) && -target.excess > self.drawn_deviation))
    }

    /// Returns whether `agent` has far more than its share of the primaries.
    pub(super) fn has_urgent_excess(&self, agent: AgentId) -> bool {
        let deviation = self.deviations.get(&(LoadMetric::Primaries, agent));
        deviation.is_some_and(|it| it.excess > URGENT_EXCESS * it.mean && it.is_severe())
    }

    /// Returns whether `agent` has more processes than starts and ends explain. Only it can move them.
    pub(super) fn has_severe_process_excess(&self, agent: AgentId) -> bool {
        let deviation = self.deviations.get(&(LoadMetric::Processes, agent));
        deviation.is_some_and(|it| it.excess > 0.0 && it.is_severe())
    }

    /// Returns whether `shift` would leave its source below the tolerance.
    pub(super) fn causes_deficit(&self, shift: LoadShift) -> bool {
        self.find_deviations(shift)
            .0
            .is_some_and(|source| source.excess - 1.0 < -source.get_tolerance())
    }

    /// Returns by how much `shift` lowers the sum of `excess² / mean` over all hosts and metrics.
    /// Moves that each lower it cannot form a cycle.
    pub(super) fn compute_gain(&self, shift: LoadShift) -> f64 {
        let compute_host_gain = |deviation: Option<&Deviation>, change: f64| {
            deviation.map_or(0.0, |it| -(2.0 * change * it.excess + 1.0) / it.mean.max(1.0))
        };
        let (source, target) = self.find_deviations(shift);
        compute_host_gain(source, -1.0) + compute_host_gain(target, 1.0)
    }

    fn find_deviations(&self, shift: LoadShift) -> (Option<&Deviation>, Option<&Deviation>) {
        let find_deviation = |agent| self.deviations.get(&(shift.metric, agent));
        (find_deviation(shift.source), find_deviation(shift.target))
    }
}
