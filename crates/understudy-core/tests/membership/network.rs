//! Detectors on a simulated network, driven as the agent drives them, in steps of 1 ms.

use std::collections::BTreeMap;
use std::time::Duration;

use understudy_core::detector::{Detector, POLL_INTERVAL, PeerHealth};
use understudy_protocol::heartbeat::{Heartbeat, HeartbeatBody};
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::HostRecord;
use understudy_protocol::time::HostTime;

use crate::create_records;

#[derive(Debug, Clone, Copy, Default)]
pub struct PathConditions {
    pub loss_probability: f64,
    pub delay_milliseconds: u64,
    pub jitter_milliseconds: u64,
}

#[derive(Debug, Clone, Copy)]
pub struct HealthChange {
    pub millisecond: u64,
    pub observer: usize,
    pub subject: usize,
    pub health: PeerHealth,
}

/// The timeout for which the tests state their delays, unless they choose another.
pub const FAILURE_TIMEOUT: Duration = Duration::from_millis(100);

pub struct Network {
    pub records: Vec<HostRecord>,
    pub detectors: Vec<Detector>,
    /// Indexed by sender, then receiver.
    pub paths: Vec<Vec<PathConditions>>,
    pub verdicts: Vec<HealthChange>,
    pub sent_count: u64,
    pub probe_count: u64,
    pub random: fastrand::Rng,
    millisecond: u64,
    wake_times: Vec<HostTime>,
    queues: Vec<BTreeMap<(u64, u64), (AgentId, Heartbeat)>>,
}

impl Network {
    /// Creates hosts that watch nobody.
    pub fn create_idle(host_count: usize, rack_count: usize, seed: u64) -> Self {
        let records = create_records(host_count, rack_count);
        Self::create_idle_with_timeouts(&vec![FAILURE_TIMEOUT; host_count], records, seed)
    }

    fn create_idle_with_timeouts(
        failure_timeouts: &[Duration],
        records: Vec<HostRecord>,
        seed: u64,
    ) -> Self {
        let host_count = failure_timeouts.len();
        let mut random = fastrand::Rng::with_seed(seed);
        let start_times: Vec<_> =
            records.iter().map(|_| HostTime(random.u64(..20_000_000))).collect();
        Self {
            detectors: (records.iter().zip(start_times).zip(failure_timeouts))
                .map(|((record, time), timeout)| Detector::new(time, record.clone(), *timeout))
                .collect(),
            records,
            paths: vec![vec![PathConditions::default(); host_count]; host_count],
            verdicts: Vec::new(),
            sent_count: 0,
            probe_count: 0,
            random,
            millisecond: 20,
            wake_times: vec![HostTime(0); host_count],
            queues: vec![BTreeMap::new(); host_count],
        }
    }

    /// Creates one cell with a host for each of `failure_timeouts`, and runs it for about a second.
    pub fn create_cell_with_timeouts(
        failure_timeouts: &[Duration],
        rack_count: usize,
        seed: u64,
    ) -> Self {
        let records = create_records(failure_timeouts.len(), rack_count);
        Self::create_cell_from_records(failure_timeouts, records, seed)
    }

    /// Like `create_cell_with_timeouts`, for the hosts of `records`.
    pub fn create_cell_from_records(
        failure_timeouts: &[Duration],
        records: Vec<HostRecord>,
        seed: u64,
    ) -> Self {
        let mut network = Self::create_idle_with_timeouts(failure_timeouts, records, seed);
        let now = network.get_time();
        for detector in &mut network.detectors {
            detector.set_partners(now, network.records.iter().map(|record| &record.identity));
        }
        let duration = network.random.u64(1000..1100);
        network.run_for(duration);
        network
    }

    pub fn get_time(&self) -> HostTime {
        HostTime(self.millisecond * 1_000_000)
    }

    /// Stops `host` while its socket keeps queueing.
    pub fn pause_host(&mut self, host: usize, milliseconds: u64) {
        self.wake_times[host] = self.get_time() + Duration::from_millis(milliseconds);
    }

    pub fn kill_host(&mut self, host: usize) {
        self.pause_host(host, u64::MAX);
    }

    /// Sets the conditions of all paths from and to `host`.
    pub fn set_host_paths(&mut self, host: usize, conditions: PathConditions) {
        self.paths[host].fill(conditions);
        self.paths.iter_mut().for_each(|paths| paths[host] = conditions);
    }

    /// Runs all hosts. `verdicts` then holds those of this call, timed from its start.
    pub fn run_for(&mut self, milliseconds: u64) {
        self.verdicts.clear();
        for elapsed in 1..=milliseconds {
            self.millisecond += 1;
            for host in 0..self.detectors.len() {
                if self.wake_times[host] <= self.get_time() {
                    self.run_host(host, elapsed);
                }
            }
        }
    }

    fn run_host(&mut self, host: usize, elapsed: u64) {
        let now = self.get_time();
        let detector = &mut self.detectors[host];
        while let Some(entry) = self.queues[host].first_entry()
            && entry.key().0 <= self.millisecond
        {
            let (sender, heartbeat) = entry.remove();
            detector.handle_heartbeat(now, sender, heartbeat);
        }
        let sender = detector.get_local_record().identity.agent;
        detector.handle_timeout(now, |destination, heartbeat| {
            let receiver = usize::from(destination.port());
            let path = self.paths[host][receiver];
            self.sent_count += 1;
            self.probe_count +=
                u64::from(matches!(&heartbeat.body, HeartbeatBody::Report(it) if it.is_probe));
            if self.random.f64() >= path.loss_probability {
                let delay = path.delay_milliseconds + self.random.u64(..=path.jitter_milliseconds);
                let key = (self.millisecond + 1 + delay, self.sent_count);
                self.queues[receiver].insert(key, (sender, heartbeat));
            }
        });
        self.verdicts.extend(detector.take_health_changes().into_iter().map(|(agent, health)| {
            HealthChange { millisecond: elapsed, observer: host, subject: agent.0 as usize, health }
        }));
        self.wake_times[host] = detector.get_next_deadline().min(now + POLL_INTERVAL);
    }

    /// Returns when `observer` first reached `health` for `subject` in the latest run.
    pub fn find_verdict(&self, observer: usize, subject: usize, health: PeerHealth) -> Option<u64> {
        let is_match = |verdict: &&HealthChange| {
            (verdict.observer, verdict.subject, verdict.health) == (observer, subject, health)
        };
        self.verdicts.iter().find(is_match).map(|verdict| verdict.millisecond)
    }

    pub fn list_failures(&self) -> Vec<HealthChange> {
        self.verdicts
            .iter()
            .copied()
            .filter(|verdict| verdict.health == PeerHealth::Failed)
            .collect()
    }
}
