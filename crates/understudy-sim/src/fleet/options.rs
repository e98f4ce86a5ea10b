//! The parameters of a simulated fleet.

use std::time::Duration;

use understudy_core::detector::DEFAULT_FAILURE_TIMEOUT;

use crate::capacity::Capacity;
use crate::scenario::{Cluster, Copies, MEBIBYTE, MatchPlan, Scenario, ShardLoad};
use crate::time::{MICROSECOND, MILLISECOND, Time, sample_exponential};

const MAX_RACK_COUNT: usize = 20;
const ZONE_COUNT: usize = 3;
const MAX_STOLEN_PERMILLE: u64 = 600;

/// The matches start within this time, while the hosts, the links and the arbiter have no limit.
const START_DURATION: Time = 600 * MILLISECOND;
const UNLIMITED_BYTES_PER_SECOND: u64 = 1 << 40;

/// The size of the matches.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Profile {
    /// 1 MiB, of which 16 KiB change; 0.02 ms a tick.
    Small,
    /// 32 MiB, of which 2 MiB change; 0.1 ms a tick.
    Full,
    /// 256 MiB, of which 8 MiB change; 2 ms a tick.
    Large,
}

/// The hosts that fail together.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Failure {
    /// One host.
    Host,
    /// One rack.
    Rack,
    /// Two racks.
    TwoRacks,
    /// One of three zones. The hosts declare zones only for this failure.
    Zone,
}

/// The parameters of a run.
#[derive(Debug, Clone, clap::Parser)]
#[command(args_override_self = true)]
pub struct FleetOptions {
    /// The number of hosts, in up to 20 racks.
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u16).range(6..))]
    pub host_count: u16,
    /// The number of primaries on each host.
    #[arg(long, default_value_t = 150, value_parser = clap::value_parser!(u16).range(1..=190))]
    pub matches_per_host: u16,
    /// What fails in each loss.
    #[arg(long, value_enum, default_value_t = Failure::Rack)]
    pub failure: Failure,
    /// The size of the matches.
    #[arg(long, value_enum, default_value_t = Profile::Full)]
    pub profile: Profile,
    /// The MiB/s of each host for seeding and staging, in each direction. 10 Gbit/s is 1192.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    pub link_mebibytes: u32,
    /// The longest time for which a datagram waits behind transfers, on links that ignore its priority.
    #[arg(long, default_value_t = 0)]
    pub link_queue_milliseconds: u16,
    /// The cores that each host has free for the simulated events [default: no limit].
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub free_core_count: Option<u16>,
    /// The CPU time of a packet, a timer or a step of a replica, if the cores are limited.
    #[arg(long, default_value_t = 20)]
    pub event_microseconds: u16,
    /// The time that a turn of a shard takes for each follower with work, and three times that for a primary. With
    /// it, all matches play throughout.
    #[arg(long, conflicts_with = "free_core_count")]
    pub advance_microseconds: Option<u16>,
    /// The mean time for which such a turn waits for a core.
    #[arg(long, default_value_t = 2_000, requires = "advance_microseconds")]
    pub shard_wait_microseconds: u32,
    /// The mean share of the CPU of such a host that is stolen. It is exponential, and at most 60%.
    #[arg(long, default_value_t = 10, requires = "advance_microseconds")]
    pub stolen_percent: u8,
    /// The factor by which the turns of the last host are longer still.
    #[arg(long, default_value_t = 1, requires = "advance_microseconds")]
    pub slow_host_factor: u16,
    /// The mean one-way delay between hosts. Each packet takes between a half and three halves of it.
    #[arg(long, default_value_t = 1_000)]
    pub latency_microseconds: u32,
    /// The time for which each request to the arbiter waits, from the first loss on.
    #[arg(long, default_value_t = 0)]
    pub arbiter_delay_milliseconds: u16,
    /// Whether the leader of the first etcd cluster fails in each loss.
    #[arg(long)]
    pub loses_arbiter_leader: bool,
    /// The number of etcd clusters.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=16))]
    pub arbiter_shard_count: u8,
    /// The number of losses, one after the other.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(..=3))]
    pub loss_count: u8,
    /// The seconds after a loss at which the run goes on, even if some matches still lack a copy.
    #[arg(long)]
    pub max_loss_interval_seconds: Option<u16>,
    /// Whether a random host pauses for 2 s every 2 s.
    #[arg(long)]
    pub pauses: bool,
    /// The mean seconds between scheduling stalls of each host.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub stall_interval_seconds: Option<u16>,
    /// The mean length of a stall. It is exponential, and at most five times this.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u16).range(1..))]
    pub stall_milliseconds: u16,
    /// The seconds before the first loss, in which the timeouts adapt and the idle load is measured.
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..))]
    pub warm_up_seconds: u16,
    /// The failure timeout of a quiet pair of hosts.
    #[arg(long, default_value_t = DEFAULT_FAILURE_TIMEOUT.as_millis() as u16, value_parser = clap::value_parser!(u16).range(20..))]
    pub failure_timeout_milliseconds: u16,
    /// Whether the matches have three members, as with `second_spares = false`.
    #[arg(long)]
    pub omits_second_spares: bool,
    /// The seed of all delays and identifiers.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

impl FleetOptions {
    /// Returns whether `host` fails in the loss with `loss_index`.
    pub(super) fn is_failing(&self, loss_index: usize, host: usize) -> bool {
        let rack = host % usize::from(self.host_count).min(MAX_RACK_COUNT);
        loss_index
            == match self.failure {
                Failure::Host => host,
                Failure::Rack => rack,
                Failure::TwoRacks => rack / 2,
                Failure::Zone => rack % ZONE_COUNT,
            }
    }

    /// Returns the load of the shard of `host`, if shards are busy.
    pub(super) fn sample_shard_load(
        &self,
        host: usize,
        random: &mut fastrand::Rng,
    ) -> Option<ShardLoad> {
        let advance_microseconds = self.advance_microseconds?;
        let stolen_permille = sample_exponential(random, 10 * Time::from(self.stolen_percent));
        let factor =
            if host + 1 == usize::from(self.host_count) { self.slow_host_factor.into() } else { 1 };
        let unit =
            MICROSECOND * factor * 1_000 / (1_000 - stolen_permille.min(MAX_STOLEN_PERMILLE));
        Some(ShardLoad {
            min_wait: 0,
            mean_wait: unit * Time::from(self.shard_wait_microseconds),
            advance_duration: unit * Time::from(advance_microseconds),
        })
    }

    pub(super) fn create_capacity(&self) -> Capacity {
        let mut capacity = Capacity {
            max_link_delay: Time::from(self.link_queue_milliseconds) * MILLISECOND,
            ..Capacity::default()
        };
        if let Some(core_count) = self.free_core_count {
            capacity.event_duration =
                Time::from(self.event_microseconds) * MICROSECOND / Time::from(core_count);
            capacity.busy_until = vec![0; self.host_count.into()];
        }
        capacity
    }
}

pub(super) fn create_scenario(options: &FleetOptions) -> Scenario {
    let host_count = usize::from(options.host_count);
    let (memory_bytes, changing_bytes, step_duration) = match options.profile {
        Profile::Small => (MEBIBYTE, MEBIBYTE / 64, 20 * MICROSECOND),
        Profile::Full => (32 * MEBIBYTE, 2 * MEBIBYTE, 100 * MICROSECOND),
        Profile::Large => (256 * MEBIBYTE, 8 * MEBIBYTE, 2 * MILLISECOND),
    };
    let match_count = host_count * usize::from(options.matches_per_host);
    let create_plan = |index: usize| MatchPlan {
        start_at: Some(250 * MILLISECOND + START_DURATION * index as u64 / match_count as u64),
        player_count: 0,
        is_ticking: false,
        step_duration,
        memory_bytes,
        changing_bytes,
        copies: if options.omits_second_spares { Copies::Three } else { Copies::Four },
        ..MatchPlan::default()
    };
    let cluster = Cluster {
        host_count,
        rack_count: host_count.min(MAX_RACK_COUNT),
        zone_count: if options.failure == Failure::Zone { ZONE_COUNT } else { 0 },
        latency: Time::from(options.latency_microseconds) * MICROSECOND,
        link_bytes_per_second: UNLIMITED_BYTES_PER_SECOND,
        failure_timeout: Duration::from_millis(options.failure_timeout_milliseconds.into()),
        arbiter_shard_count: options.arbiter_shard_count.into(),
        ..Cluster::default()
    };
    let matches = (0..match_count).map(create_plan).collect();
    Scenario { seed: options.seed, cluster, matches, faults: Vec::new(), defect: None }
}
