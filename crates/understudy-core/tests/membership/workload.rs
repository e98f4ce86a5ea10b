//! Drives a fleet with the timing of real agents and of `bench load`.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use understudy_core::detector::PeerHealth;
use understudy_core::placement::RebalanceAdvice;
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::{HostLiveness, HostLoad};
use understudy_protocol::time::HostTime;

use crate::create_records;
use crate::fleet::{Fleet, Match};

/// One step is the longest heartbeat interval.
const STEP_DURATION: Duration = Duration::from_millis(100);
const STEPS_PER_SECOND: usize = 10;
const STEPS_PER_RENEWAL: usize = 3 * STEPS_PER_SECOND;

/// The agents start within this many steps, so their periodic scans are almost in phase.
const BOOT_STEP_COUNT: usize = 10 * STEPS_PER_SECOND;

const CHURN_LIFETIME_STEP_COUNT: usize = 5 * STEPS_PER_SECOND;
const DEFAULT_REPLICA_CAPACITY: u32 = 512;

/// The durations of moves. The loads reflect a move only at the next step after its end.
#[derive(Clone)]
pub struct MoveDurations {
    pub role_change_milliseconds: RangeInclusive<u64>,
    pub copy_milliseconds: RangeInclusive<u64>,
}

struct PendingMove {
    match_index: usize,
    /// The hosts of the match when the move started. It fails if they change.
    placed: Match,
    advice: RebalanceAdvice,
    ends_at: HostTime,
}

pub struct Workload {
    pub fleet: Fleet,
    pub move_durations: MoveDurations,
    pub role_change_count: usize,
    pub copy_count: usize,
    /// The starts whose primary is outside the cell of their entry host.
    pub remote_start_count: usize,
    /// The entry hosts of each load process.
    shares: Vec<Vec<usize>>,
    liveness: Vec<HostLiveness>,
    scan_phases: Vec<usize>,
    /// The requests of each host since its latest scan.
    request_counts: Vec<usize>,
    /// The moves that each host is making.
    moves: Vec<Vec<PendingMove>>,
    random: fastrand::Rng,
    start_count: usize,
    step: usize,
}

impl Workload {
    /// Divides `entry_count` random hosts among `share_count` load processes with equal rates.
    pub fn new(host_count: usize, entry_count: usize, share_count: usize, seed: u64) -> Self {
        Self::with_racks(host_count, (host_count / 20).max(20), entry_count, share_count, seed)
    }

    pub fn with_racks(
        host_count: usize,
        rack_count: usize,
        entry_count: usize,
        share_count: usize,
        seed: u64,
    ) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut records = create_records(host_count, rack_count);
        records.iter_mut().for_each(|record| record.replica_capacity = DEFAULT_REPLICA_CAPACITY);
        let mut hosts: Vec<_> = (0..host_count).collect();
        random.shuffle(&mut hosts);
        let list_share =
            |share| hosts[share..entry_count].iter().copied().step_by(share_count).collect();
        let first_scan_step = random.usize(..host_count);
        Self {
            fleet: Fleet::new(records, seed),
            move_durations: MoveDurations {
                role_change_milliseconds: 25..=25,
                copy_milliseconds: 250..=250,
            },
            role_change_count: 0,
            copy_count: 0,
            moves: (0..host_count).map(|_| Vec::new()).collect(),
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
            random,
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
                self.end_match(permanent_count);
            }
            self.run_rebalancing_step();
        }
        self.fleet.matches.truncate(permanent_count);
    }

    /// Rebalances for a second, in which new matches replace the `match_count` oldest.
    pub fn replace_matches(&mut self, match_count: usize) {
        for _ in 0..STEPS_PER_SECOND {
            for _ in 0..match_count / STEPS_PER_SECOND {
                self.end_match(0);
                self.start_match();
            }
            self.run_rebalancing_step();
        }
    }

    /// Pauses `host` for 2 s. It returns as the spare of `retained_fraction` of its matches, and the
    /// others get a spare elsewhere meanwhile.
    pub fn pause_host(&mut self, host: usize, retained_fraction: f64) {
        let (_, indexes) = self.fleet.repair_hosts(&[host]);
        let (retained, replaced) =
            indexes.split_at((indexes.len() as f64 * retained_fraction) as usize);
        self.fleet.replace_spares(replaced);
        (0..16).for_each(|_| self.run_rebalancing_step());
        self.fleet.health[host] = PeerHealth::Alive;
        retained.iter().for_each(|&index| self.fleet.matches[index].spare = Some(host));
        self.run_step();
    }

    pub fn count_moves(&self) -> usize {
        self.role_change_count + self.copy_count
    }

    fn end_match(&mut self, index: usize) {
        self.fleet.matches.remove(index);
        for pending in self.moves.iter_mut().flatten().filter(|it| it.match_index > index) {
            pending.match_index -= 1;
        }
    }

    fn start_advised_move(&mut self, host: usize) {
        let moving_indexes: Vec<_> = self.moves[host].iter().map(|it| it.match_index).collect();
        let Some((match_index, advice)) = self.fleet.advise_move(host, &moving_indexes) else {
            return;
        };
        let milliseconds = match self.move_durations.clone() {
            durations if advice.is_role_change => durations.role_change_milliseconds,
            durations => durations.copy_milliseconds,
        };
        self.moves[host].push(PendingMove {
            match_index,
            placed: self.fleet.matches[match_index],
            advice,
            ends_at: self.fleet.now + Duration::from_millis(self.random.u64(milliseconds)),
        });
    }

    fn run_rebalancing_step(&mut self) {
        for host in 0..self.moves.len() {
            if self.fleet.health[host] == PeerHealth::Alive {
                self.start_advised_move(host);
            }
        }
        let step_ends_at = self.fleet.now + STEP_DURATION;
        for (host, moves) in self.moves.iter_mut().enumerate() {
            for pending in moves.extract_if(.., |it| it.ends_at <= step_ends_at) {
                let PendingMove { match_index, placed, advice, ends_at } = pending;
                let target = advice.target.agent.0 as usize;
                if self.fleet.matches.get(match_index) == Some(&placed)
                    && self.fleet.health[target] == PeerHealth::Alive
                {
                    self.fleet.move_member(match_index, host, target);
                    self.role_change_count += usize::from(advice.is_role_change);
                    self.copy_count += usize::from(!advice.is_role_change);
                }
                self.fleet.placements[host].complete_move(ends_at, &advice);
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
