//! The benchmarks. Each one adds its results to a [`Report`](crate::report::Report).

mod condition;
pub mod control;
pub mod demo;
pub mod failover;
pub mod fleet;
pub mod latency;
pub mod merge;
pub mod quorum;
mod resource_meter;
mod share;
pub mod soak;
pub mod storm;
pub mod sweep;
pub mod usage;

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use understudy_launcher::LocalClusterOptions;
use understudy_protocol::time::WallTime;

use crate::testbed::network::Isolation;
use crate::testbed::{ArbiterKind, Executables, Testbed, TestbedOptions};

/// Longer durations are typing errors.
const MAX_DURATION: Duration = Duration::from_secs(24 * 3600);

/// What every scenario on this machine needs.
#[derive(Debug, Clone)]
pub struct Environment {
    /// The executables.
    pub executables: Executables,
    /// Where the logs of the agents are copied.
    pub log_directory: Option<PathBuf>,
    /// Present if the benchmark runs in a private network.
    pub isolation: Option<Isolation>,
}

impl Environment {
    /// Starts a cluster.
    pub async fn start_testbed(&self, options: TestbedOptions) -> Result<Testbed> {
        eprintln!("Starting {} hosts", options.cluster.host_count);
        Testbed::start_cluster(&self.executables, options).await
    }
}

/// The shape of the cluster.
#[derive(Debug, Clone, Default, clap::Args)]
pub struct ClusterArguments {
    /// The number of hosts [default: 4; 6 for faults, quorum and a second death; 8 for storm; 9 for two racks or a zone; 25 with --concentrate]
    #[arg(long = "hosts", value_name = "N")]
    pub host_count: Option<usize>,
    /// The number of racks [default: one for each host]
    #[arg(long = "racks", value_name = "N")]
    pub rack_count: Option<usize>,
    /// The number of zones that the hosts declare [default: 0; 3 for the fault zone]
    #[arg(long = "zones", value_name = "N")]
    pub zone_count: Option<usize>,
    /// The arbiter [default: builtin; etcd for faults and quorum]
    #[arg(long, value_enum)]
    pub arbiter: Option<ArbiterKind>,
    /// The event loop threads of each agent [default: cores divided by hosts, from 1 to 4]
    #[arg(long = "shards", value_name = "N")]
    pub shard_count: Option<NonZeroUsize>,
    /// The least silence after which a peer counts as failed [default: that of the agent]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    pub failure_timeout: Option<Duration>,
    /// Whether matches keep a fourth copy where there is room [default: that of the agent]
    #[arg(long, value_name = "BOOL")]
    pub second_spares: Option<bool>,
    /// The `understudy` command that runs the agents, the arbiter and the proxy [default: this one]
    #[arg(long = "understudy", value_name = "PATH")]
    pub understudy_path: Option<PathBuf>,
    /// Cap the link of each host, in each direction; the whole benchmark then runs in a private network
    #[arg(long, value_name = "MBIT_PER_SECOND")]
    pub link_rate: Option<NonZeroU32>,
}

impl ClusterArguments {
    /// Returns the options of the testbed, with the defaults of a scenario.
    pub fn create_options(
        &self,
        environment: &Environment,
        default_host_count: usize,
        default_arbiter: ArbiterKind,
    ) -> Result<TestbedOptions> {
        let mut cluster = LocalClusterOptions::new(self.host_count.unwrap_or(default_host_count));
        let rack_count = self.rack_count.unwrap_or(cluster.host_count);
        ensure!(
            rack_count >= 3,
            "a benchmark needs at least 3 racks, but the cluster has {rack_count}"
        );
        cluster.rack_count = self.rack_count;
        cluster.zone_count = self.zone_count.filter(|count| *count > 0);
        cluster.limits.shard_count = self.shard_count;
        cluster.limits.failure_timeout = self.failure_timeout;
        cluster.limits.second_spares = self.second_spares;
        Ok(TestbedOptions {
            cluster,
            arbiter: self.arbiter.unwrap_or(default_arbiter),
            isolation: environment.isolation,
            link_rate: self.link_rate,
            log_directory: environment.log_directory.clone(),
        })
    }
}

/// Returns a number of `full` matches that leaves this machine mostly idle.
pub fn get_default_match_count() -> usize {
    (crate::count_cores() * 5 / 4).clamp(4, 40)
}

/// Parses seconds since 1970, which may have a fraction.
pub fn parse_unix_time(text: &str) -> Result<WallTime, &'static str> {
    let duration = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    Ok(WallTime(0) + duration.ok_or("expected seconds since 1970, as `date +%s.%N` prints them")?)
}

/// Parses a number of seconds, which may have a fraction.
pub fn parse_seconds(text: &str) -> Result<Duration, String> {
    let duration = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    duration
        .filter(|&duration| duration <= MAX_DURATION)
        .ok_or_else(|| format!("expected seconds from 0 to {}", MAX_DURATION.as_secs()))
}
