//! The placement states of a fleet, with ideal failure detection and periodically refreshed loads.

use std::sync::Arc;
use std::time::Duration;

use understudy_core::detector::{PeerHealth, PeerReport};
use understudy_core::placement::planner::{Replacement, list_other_hosts};
use understudy_core::placement::{
    CpuCost, FollowedMatch, MovableMember, Placement, PlacementRequest, Purpose, Rank,
    RebalanceAdvice, ReplicaCpu,
};
use understudy_protocol::heartbeat::{HostStatus, ShardAccess};
use understudy_protocol::ids::{AgentId, MatchId};
use understudy_protocol::records::{CpuLoad, HostLiveness, HostLoad, HostRecord};
use understudy_protocol::time::HostTime;

pub const MATCH_MEMORY_BYTES: u64 = 32 << 20;

/// The host indexes of one match.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Match {
    pub primary: usize,
    pub backup: usize,
    pub spare: Option<usize>,
    pub cpu: MatchCpu,
}

/// The CPU of each process of a match, and of the shard of its primary.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct MatchCpu {
    pub process_millicores: u32,
    pub shard_millicores: u32,
    /// When its hosts begin to report it.
    pub measured_at: HostTime,
}

pub struct Fleet {
    pub records: Vec<Arc<HostRecord>>,
    pub placements: Vec<Placement>,
    pub matches: Vec<Match>,
    /// The host of the fourth member of each match, if the matches have one. None may then end.
    pub second_spares: Vec<usize>,
    pub health: Vec<PeerHealth>,
    pub unstable_hosts: Vec<usize>,
    /// The hosts that announce that players cannot reach them.
    pub reported_hosts: Vec<usize>,
    pub slow_hosts: Vec<usize>,
    /// The access to the arbiter that each host announces.
    pub shard_accesses: Vec<ShardAccess>,
    /// Whether the spares are staged pages, whose memory their hosts offer to repairs.
    pub reports_spare_memory: bool,
    /// The CPU of each host without matches. By default the hosts report none.
    pub idle_cpu: Vec<CpuLoad>,
    /// The transfers that host 1 reports to be receiving.
    pub incoming_transfer_count: u32,
    /// Whether choices name their match, and so prefer some of the equally suitable hosts.
    pub uses_follower_sets: bool,
    pub now: HostTime,
}

impl Fleet {
    pub fn new(records: Vec<HostRecord>, seed: u64) -> Self {
        let records: Vec<_> = records.into_iter().map(Arc::new).collect();
        let mut random = fastrand::Rng::with_seed(seed);
        let create_placement = |record: &Arc<HostRecord>| {
            let mut placement = Placement::new(HostTime(0), record.clone(), random.u64(..));
            placement.update_hosts(HostTime(0), records.iter().cloned());
            placement.update_partners();
            placement
        };
        let mut fleet = Self {
            placements: records.iter().map(create_placement).collect(),
            matches: Vec::new(),
            second_spares: Vec::new(),
            health: vec![PeerHealth::Alive; records.len()],
            incoming_transfer_count: 0,
            unstable_hosts: Vec::new(),
            reported_hosts: Vec::new(),
            slow_hosts: Vec::new(),
            shard_accesses: vec![ShardAccess::default(); records.len()],
            reports_spare_memory: false,
            idle_cpu: vec![CpuLoad::default(); records.len()],
            uses_follower_sets: true,
            now: HostTime(0),
            records,
        };
        fleet.exchange_heartbeats(Duration::ZERO);
        fleet
    }

    pub fn get_rack(&self, host: usize) -> &str {
        &self.records[host].identity.rack
    }

    pub fn is_partner(&self, host: usize, other: usize) -> bool {
        self.placements[host].list_partners().any(|partner| partner.agent.0 == other as u64)
    }

    pub fn compute_loads(&self) -> Vec<HostLoad> {
        let mut loads: Vec<_> =
            self.idle_cpu.iter().map(|&cpu| HostLoad { cpu, ..HostLoad::default() }).collect();
        loads
            .get_mut(1)
            .into_iter()
            .for_each(|load| load.incoming_transfer_count = self.incoming_transfer_count);
        for placed in &self.matches {
            loads[placed.primary].primary_count += 1;
            loads[placed.backup].backup_count += 1;
            placed.spare.into_iter().for_each(|spare| loads[spare].spare_count += 1);
            if self.idle_cpu[0].is_known() && placed.cpu.measured_at <= self.now {
                loads[placed.primary].cpu.shard_millicores += placed.cpu.shard_millicores;
                for host in [placed.primary, placed.backup].into_iter().chain(placed.spare) {
                    loads[host].cpu.process_millicores += placed.cpu.process_millicores;
                    loads[host].cpu.measured_count += 1;
                }
            }
        }
        self.second_spares.iter().for_each(|&host| loads[host].second_spare_count += 1);
        for load in &mut loads {
            let count = load.primary_count + load.backup_count + load.spare_count;
            load.memory_bytes = u64::from(count) * MATCH_MEMORY_BYTES;
            if self.reports_spare_memory {
                load.spare_memory_bytes = u64::from(load.spare_count) * MATCH_MEMORY_BYTES;
            }
            // The shards of a host are equally busy.
            let millicores = load.cpu.shard_millicores / load.cpu.shard_count.max(1);
            load.cpu.busiest_shard_millicores = millicores;
            load.cpu.idlest_shard_millicores = millicores;
        }
        loads
    }

    /// Lets `elapsed` pass, and gives each host the health and load of its partners.
    pub fn exchange_heartbeats(&mut self, elapsed: Duration) {
        self.now = self.now + elapsed;
        let loads = self.compute_loads();
        let memory_requests: Vec<_> =
            self.placements.iter().map(|it| it.get_memory_request(self.now)).collect();
        let get_status = |host: usize| HostStatus {
            memory_request: memory_requests[host],
            is_unreachable_for_players: self.reported_hosts.contains(&host),
            is_slow: self.slow_hosts.contains(&host),
            shard_access: self.shard_accesses[host],
            ..HostStatus::new(&self.records[host], loads[host])
        };
        for (host, placement) in self.placements.iter_mut().enumerate() {
            let build_report = |partner: usize| PeerReport {
                health: self.health[partner],
                status: Some(get_status(partner)),
                is_unstable: self.unstable_hosts.contains(&partner),
            };
            let reports: Vec<_> = (placement.list_partners())
                .map(|partner| (partner.agent, build_report(partner.agent.0 as usize)))
                .collect();
            placement.observe_hosts(self.now, get_status(host), reports);
        }
    }

    /// Returns the purpose of a successor of the member with `index` that is no more crowded.
    pub fn create_replacement(&self, members: &[usize], index: usize) -> Purpose {
        let hosts: Vec<_> = members.iter().map(|&host| &self.records[host].identity).collect();
        let other_hosts = list_other_hosts(&hosts, index);
        Purpose::Replacement(Replacement::new(Rank::from_index(index), hosts[index], &other_hosts))
    }

    /// Returns the identifier that the choices use until a further match has started.
    pub fn get_next_match_id(&self) -> MatchId {
        MatchId(fastrand::Rng::with_seed(self.matches.len() as u64).u64(..))
    }

    /// Chooses a host from `host`, away from the hosts and racks of `members`.
    pub fn choose_host(
        &mut self,
        host: usize,
        purpose: Purpose,
        members: &[usize],
    ) -> Option<usize> {
        self.choose_other_host(host, purpose, members, &[])
    }

    /// Does the same after `refusing_hosts` have refused.
    pub fn choose_other_host(
        &mut self,
        host: usize,
        purpose: Purpose,
        members: &[usize],
        refusing_hosts: &[usize],
    ) -> Option<usize> {
        let excluded_hosts = members.iter().chain(refusing_hosts);
        let request = PlacementRequest {
            purpose,
            memory_bytes: MATCH_MEMORY_BYTES,
            avoid_racks: members
                .iter()
                .map(|&member| self.records[member].identity.get_rack())
                .collect(),
            exclude_agents: excluded_hosts.map(|&host| AgentId(host as u64)).collect(),
            followed_match: self.uses_follower_sets.then(|| FollowedMatch {
                id: self.get_next_match_id(),
                follower_agents: members.iter().skip(1).map(|&it| AgentId(it as u64)).collect(),
            }),
        };
        let mut agent = self.placements[host].choose_host(self.now, &request)?.agent;
        if purpose == Purpose::Primary && !self.placements[host].is_in_cell(agent) {
            agent =
                self.placements[agent.0 as usize].choose_cell_primary(self.now, &request)?.agent;
        }
        Some(agent.0 as usize)
    }

    /// Starts a match through the API of `entry_host`. Returns false if it is refused.
    pub fn start_match(&mut self, entry_host: usize) -> bool {
        let Some(primary) = self.choose_host(entry_host, Purpose::Primary, &[]) else {
            return false;
        };
        let backup = self.choose_host(primary, Purpose::FirstBackup, &[primary]).unwrap();
        let spare = self.choose_host(primary, Purpose::Spare, &[primary, backup]);
        self.matches.push(Match { primary, backup, spare, cpu: MatchCpu::default() });
        true
    }

    /// Starts matches through the first `entry_count` hosts, at one per host and second. An entry
    /// host reads the liveness records, which are up to 3 s old, as often as the agent does.
    pub fn start_matches(&mut self, matches_per_host: usize, entry_count: usize) {
        let host_count = self.records.len();
        let scan_interval_seconds = (entry_count / 4).clamp(1, host_count.div_ceil(10));
        let mut liveness = Vec::new();
        for second in 0..matches_per_host {
            if second % 3 == 0 {
                liveness = (self.compute_loads().into_iter().zip(0..))
                    .map(|(load, index)| HostLiveness { agent: AgentId(index), load })
                    .collect();
            }
            for host in (second % scan_interval_seconds..entry_count).step_by(scan_interval_seconds)
            {
                self.placements[host].replace_liveness(self.now, &liveness);
            }
            for index in 0..host_count {
                assert!(self.start_match(index % entry_count), "refused in second {second}");
            }
            self.exchange_heartbeats(Duration::from_secs(1));
        }
    }

    /// Chooses hosts from the first of `members` until one accepts, and adds to its entry in `loads`.
    fn reserve_process(
        &mut self,
        loads: &mut [HostLoad],
        purpose: Purpose,
        members: &[usize],
    ) -> Option<usize> {
        let mut refusing_hosts = Vec::new();
        loop {
            let host = self.choose_other_host(members[0], purpose, members, &refusing_hosts)?;
            let load = &mut loads[host];
            if load.memory_bytes + MATCH_MEMORY_BYTES <= self.records[host].memory_capacity_bytes
                && (purpose == Purpose::Spare || self.has_replica_capacity(host, *load))
            {
                load.memory_bytes += MATCH_MEMORY_BYTES;
                load.backup_count += u32::from(purpose != Purpose::Spare);
                return Some(host);
            }
            refusing_hosts.push(host);
        }
    }

    fn has_replica_capacity(&self, host: usize, load: HostLoad) -> bool {
        load.primary_count + load.backup_count < self.records[host].replica_capacity
    }

    /// Gives `primary` a new backup as a replica does: its spare, unless that shares its rack and
    /// another rack has room.
    fn repair_match(
        &mut self,
        loads: &mut [HostLoad],
        primary: usize,
        spare: Option<usize>,
    ) -> usize {
        let spare = spare.filter(|&spare| self.has_replica_capacity(spare, loads[spare]));
        let shares_rack =
            |fleet: &Self, host: usize| fleet.get_rack(host) == fleet.get_rack(primary);
        if spare.is_none_or(|spare| shares_rack(self, spare)) {
            let mut new_loads = loads.to_vec();
            let host = self.reserve_process(&mut new_loads, Purpose::Backup, &[primary]);
            if let Some(host) = host.filter(|&host| spare.is_none() || !shares_rack(self, host)) {
                loads[host] = new_loads[host];
                return host;
            }
        }
        let spare = spare.unwrap_or_else(|| panic!("no host repairs a match of host {primary}"));
        loads[spare].backup_count += 1;
        spare
    }

    /// Fails `hosts`, and repairs all their matches in one burst. Returns the number of new backups
    /// per host, and the indexes of the matches that have lost or promoted their spare.
    pub fn repair_hosts(&mut self, hosts: &[usize]) -> (Vec<u32>, Vec<usize>) {
        hosts.iter().for_each(|&host| self.health[host] = PeerHealth::Failed);
        self.exchange_heartbeats(Duration::from_millis(100));
        let mut loads = self.compute_loads();
        let mut seeded_counts = vec![0; self.records.len()];
        let mut unstaged_indexes = Vec::new();
        for index in 0..self.matches.len() {
            let Match { mut primary, mut backup, mut spare, cpu } = self.matches[index];
            let had_spare = spare.is_some();
            spare = spare.filter(|spare| !hosts.contains(spare));
            if hosts.contains(&primary) {
                std::mem::swap(&mut primary, &mut backup);
            }
            assert!(!hosts.contains(&primary), "match {index} lost both members");
            if hosts.contains(&backup) {
                backup = self.repair_match(&mut loads, primary, spare);
                spare = spare.filter(|&spare| spare != backup);
                seeded_counts[backup] += 1;
            }
            unstaged_indexes.extend((had_spare && spare.is_none()).then_some(index));
            self.matches[index] = Match { primary, backup, spare, cpu };
        }
        (seeded_counts, unstaged_indexes)
    }

    /// Chooses the spares of the matches at `indexes` in one burst.
    pub fn replace_spares(&mut self, indexes: &[usize]) {
        self.exchange_heartbeats(Duration::from_millis(300));
        let mut loads = self.compute_loads();
        for &index in indexes {
            let Match { primary, backup, .. } = self.matches[index];
            self.matches[index].spare =
                self.reserve_process(&mut loads, Purpose::Spare, &[primary, backup]);
        }
    }

    /// Fails `hosts` for good. Returns the number of new backups per host.
    pub fn fail_hosts(&mut self, hosts: &[usize]) -> Vec<u32> {
        let (seeded_counts, unstaged_indexes) = self.repair_hosts(hosts);
        self.replace_spares(&unstaged_indexes);
        self.exchange_heartbeats(Duration::from_millis(1700));
        seeded_counts
    }

    /// Returns the index of the match that `host` advises to move now, and the advice. It is
    /// moving those at `moving_indexes` already.
    pub fn advise_move(
        &mut self,
        host: usize,
        moving_indexes: &[usize],
    ) -> Option<(usize, RebalanceAdvice)> {
        if self.now < self.placements[host].get_next_rebalance_time() {
            return None;
        }
        let whole_shard_millicores = match self.idle_cpu[host].is_known() {
            true => self.compute_loads()[host].cpu.busiest_shard_millicores,
            false => 0,
        };
        let describe_member = |(index, placed): (usize, &Match)| {
            let is_primary = placed.primary == host;
            let hosts = [placed.primary, placed.backup].into_iter().chain(placed.spare);
            let second_spare = self.second_spares.get(index).copied();
            let member_count = if self.reports_spare_memory { 2 } else { 3 };
            let member = hosts.clone().take(member_count).position(|it| it == host).map(|index| {
                MovableMember {
                    index,
                    member_agents: hosts
                        .take(member_count)
                        .chain(second_spare)
                        .map(|host| AgentId(host as u64))
                        .collect(),
                    staged_agent: (placed.spare.filter(|_| self.reports_spare_memory))
                        .map(|host| AgentId(host as u64)),
                    memory_bytes: MATCH_MEMORY_BYTES,
                    cpu: ReplicaCpu {
                        cost: CpuCost {
                            process_millicores: placed.cpu.process_millicores.into(),
                            shard_millicores: (placed.cpu.shard_millicores * u32::from(is_primary))
                                .into(),
                        },
                        whole_shard_millicores,
                    },
                }
            });
            Some((index, member.filter(|_| !moving_indexes.contains(&index))?))
        };
        let (indexes, members): (Vec<_>, Vec<_>) =
            self.matches.iter().enumerate().filter_map(describe_member).unzip();
        let advice = self.placements[host].advise_rebalance(self.now, &members)?;
        Some((indexes[advice.member_index], advice))
    }

    /// Gives the index of the member on `host` to `target`, after a hand-over if that is the primary.
    pub fn move_member(&mut self, index: usize, host: usize, target: usize) {
        let placed = &mut self.matches[index];
        if placed.primary == host {
            std::mem::swap(&mut placed.primary, &mut placed.backup);
        }
        if placed.spare == Some(host) {
            placed.spare = Some(target);
        } else {
            placed.backup = target;
            placed.spare = placed.spare.map(|spare| if spare == target { host } else { spare });
            if let Some(spare) = self.second_spares.get_mut(index).filter(|it| **it == target) {
                *spare = host;
            }
        }
    }

    #[track_caller]
    pub fn assert_distinct_racks(&self) {
        for &Match { primary, backup, spare, .. } in &self.matches {
            let racks = [primary, backup, spare.unwrap()].map(|host| self.get_rack(host));
            assert!(
                racks[0] != racks[1] && racks[1] != racks[2] && racks[2] != racks[0],
                "{racks:?}"
            );
        }
    }

    #[track_caller]
    pub fn assert_balanced(&self, label: &str) {
        let replicas = self.measure_imbalance(|load| load.primary_count + load.backup_count);
        let primaries = self.measure_imbalance(|load| load.primary_count);
        let processes = self
            .measure_imbalance(|load| load.primary_count + load.backup_count + load.spare_count);
        println!(
            "{label}: imbalance of processes {processes:.3}, replicas {replicas:.3}, primaries {primaries:.3}"
        );
        assert!(processes <= 0.1, "{label}: the processes of a host differ by {processes}");
        assert!(replicas <= 0.1, "{label}: the replicas of a host differ by {replicas}");
        assert!(primaries <= 0.1, "{label}: the primaries of a host differ by {primaries}");
    }

    /// Returns the largest relative difference from the mean of `get_count` among live hosts.
    pub fn measure_imbalance(&self, get_count: impl Fn(HostLoad) -> u32) -> f64 {
        let counts: Vec<f64> = (self.compute_loads().into_iter().zip(&self.health))
            .filter(|(_, health)| **health == PeerHealth::Alive)
            .map(|(load, _)| get_count(load).into())
            .collect();
        let mean = counts.iter().sum::<f64>() / counts.len() as f64;
        counts.iter().map(|count| (count / mean - 1.0).abs()).fold(0.0, f64::max)
    }
}
