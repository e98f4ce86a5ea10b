//! Drives a fleet with the timing of real agents and of `bench load`.

use std::collections::VecDeque;
use std::time::Duration;

use understudy_core::detector::PeerHealth;
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::{HostLiveness, HostLoad};

use crate::create_records;
use crate::fleet::Fleet;

/// One step is the longest heartbeat interval.
const STEP_DURATION: Duration = Duration::from_millis(100);
const STEPS_PER_SECOND: usize = 10;
const STEPS_PER_RENEWAL: usize = 3 * STEPS_PER_SECOND;

/// The agents start within this many steps, so their periodic scans are almost in phase.
const BOOT_STEP_COUNT: usize = 10 * STEPS_PER_SECOND;

const CHURN_LIFETIME_STEP_COUNT: usize = 5 * STEPS_PER_SECOND;
const DEFAULT_REPLICA_CAPACITY: u32 = 512;

pub struct Workload {
    pub fleet: Fleet,
    pub move_count: usize,
    /// The starts whose primary is outside the cell of their entry host.
    pub remote_start_count: usize,
    /// The entry hosts of each load process.
    shares: Vec<Vec<usize>>,
    liveness: Vec<HostLiveness>,
    scan_phases: Vec<usize>,
    /// The requests of each host since its latest scan.
    request_counts: Vec<usize>,
    start_count: usize,
    step: usize,
}

impl Workload {
    /// Divides `entry_count` random hosts among `share_count` load processes with equal rates.
    pub fn new(host_count: usize, entry_count: usize, share_count: usize, seed: u64) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut records = create_records(host_count, (host_count / 20).max(20));
        records.iter_mut().for_each(|record| record.replica_capacity = DEFAULT_REPLICA_CAPACITY);
        let mut hosts: Vec<_> = (0..host_count).collect();
        random.shuffle(&mut hosts);
        let list_share =
            |share| hosts[share..entry_count].iter().copied().step_by(share_count).collect();
        let first_scan_step = random.usize(..host_count);
        Self {
            fleet: Fleet::new(records, seed),
            move_count: 0,
            remote_start_count: 0,
            shares: (0..share_count).map(list_share).collect(),
            liveness: (0..host_count as u64)
                .map(|index| HostLiveness { agent: AgentId(index), load: HostLoad::default() })
                .collect(),
            scan_phases: (0..host_count)
                .map(|_| (first_scan_step + random.usize(..BOOT_STEP_COUNT)) % host_count)
                .collect(),
            request_counts: vec![0; host_count],
            start_count: 0,
            step: 0,
        }
    }

    pub fn start_matches(&mut self, match_count: usize, starts_per_second: usize) {
        for index in 1..=match_count {
            self.start_match();
            if index % (starts_per_second / STEPS_PER_SECOND) == 0 {
                self.run_step();
            }
        }
    }

    /// Rebalances for `second_count` seconds.
    pub fn run_rebalancer(&mut self, second_count: usize) {
        self.run_churn(second_count, 0);
    }

    /// Rebalances for `second_count` seconds, while matches start that end 5 s later.
    pub fn run_churn(&mut self, second_count: usize, starts_per_second: usize) {
        let permanent_count = self.fleet.matches.len();
        let mut end_steps = VecDeque::new();
        for _ in 0..second_count * STEPS_PER_SECOND {
            for _ in 0..starts_per_second / STEPS_PER_SECOND {
                self.start_match();
                end_steps.push_back(self.step + CHURN_LIFETIME_STEP_COUNT);
            }
            while end_steps.front() == Some(&self.step) {
                end_steps.pop_front();
                self.fleet.matches.remove(permanent_count);
            }
            self.run_rebalancing_step();
        }
        self.fleet.matches.truncate(permanent_count);
    }

    /// Rebalances for a second, in which new matches replace the `match_count` oldest.
    pub fn replace_matches(&mut self, match_count: usize) {
        for _ in 0..STEPS_PER_SECOND {
            for _ in 0..match_count / STEPS_PER_SECOND {
                self.fleet.matches.remove(0);
                self.start_match();
            }
            self.run_rebalancing_step();
        }
    }

    fn run_rebalancing_step(&mut self) {
        // Half of the hosts decide from the same loads, as if a move took 0.5 s.
        if self.step.is_multiple_of(5) {
            for host in (self.step / 5 % 2..self.liveness.len()).step_by(2) {
                self.move_count += usize::from(self.fleet.follow_advice(host));
            }
        }
        self.run_step();
    }

    fn start_match(&mut self) {
        let share = &self.shares[self.start_count % self.shares.len()];
        let entry_host = share[self.start_count / self.shares.len() % share.len()];
        assert!(self.fleet.start_match(entry_host), "start {} was refused", self.start_count);
        let primary = self.fleet.matches.last().unwrap().primary;
        self.remote_start_count +=
            usize::from(primary != entry_host && !self.fleet.is_partner(entry_host, primary));
        self.request_counts[entry_host] += 1;
        self.start_count += 1;
    }

    /// Exchanges heartbeats, and renews and scans the liveness records on the schedule of the agent.
    fn run_step(&mut self) {
        self.step += 1;
        self.fleet.exchange_heartbeats(STEP_DURATION);
        let loads = self.fleet.compute_loads();
        let host_count = loads.len();
        for host in (0..host_count).filter(|&host| self.fleet.health[host] == PeerHealth::Alive) {
            if (self.step + host).is_multiple_of(STEPS_PER_RENEWAL) {
                self.liveness[host].load = loads[host];
            }
            let is_busy = self.request_counts[host] * 4 >= host_count;
            if self.step % host_count == self.scan_phases[host]
                || (is_busy && (self.step + host).is_multiple_of(5))
            {
                self.request_counts[host] = 0;
                self.fleet.placements[host].replace_liveness(self.fleet.now, &self.liveness);
            }
        }
    }
}
