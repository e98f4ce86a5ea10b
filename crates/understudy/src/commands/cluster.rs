//! `understudy cluster`.

use std::env;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytesize::ByteSize;
use humantime::parse_duration;
use understudy_launcher::fleet::{FleetGateway, FleetHost, FleetOptions, generate_fleet};
use understudy_launcher::{LocalCluster, LocalClusterOptions};
use understudy_operator::CpuCapacity;
use understudy_operator::config::{CONFIG_VARIABLE, HostLimits};
use understudy_operator::daemon::TerminationSignals;

use super::shards::{self, ShardCommand, parse_url};
use crate::output::print_line;

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Start agents and a gateway on this machine, or restart those that are dead
    Up(UpArguments),
    /// Kill the agents, matches, gateways and arbiter of a cluster on this machine
    Down {
        /// The state directory that `cluster up` was given
        #[arg(long = "state-dir", value_name = "DIR")]
        state_directory: PathBuf,
    },
    /// Create the credentials and configuration files of a fleet, or add hosts, gateways and etcd shards to them
    Init(InitArguments),
    #[command(flatten)]
    Shard(ShardCommand),
}

#[derive(clap::Args)]
pub struct UpArguments {
    /// The number of agents
    #[arg(long = "hosts", value_name = "N")]
    host_count: usize,
    /// The directory for all files of the cluster
    #[arg(long = "state-dir", value_name = "DIR")]
    state_directory: PathBuf,
    /// The number of racks [default: one for each host]
    #[arg(long = "racks", value_name = "R")]
    rack_count: Option<usize>,
    /// The number of zones, which the racks join in rotation [default: none]
    #[arg(long = "zones", value_name = "Z")]
    zone_count: Option<usize>,
    /// The number of gateways for outbound connections
    #[arg(long = "gateways", value_name = "N", default_value_t = 1)]
    gateway_count: usize,
    /// The comma-separated URLs of etcd members [default: the built-in arbiter]
    #[arg(long = "etcd", value_name = "URLS", value_delimiter = ',', value_parser = parse_url)]
    etcd_endpoints: Vec<String>,
    #[command(flatten)]
    limits: LimitArguments,
}

#[derive(clap::Args)]
pub struct InitArguments {
    /// The directory to write to. Keep it secret: it holds the keys of the cluster
    #[arg(long = "output-dir", value_name = "DIR")]
    output_directory: PathBuf,
    /// A host of the fleet; repeat the option for each. PUBLIC_IP is its address for players, as behind a 1:1 NAT
    #[arg(
        long = "host",
        value_name = "NAME,[ZONE/]RACK,IP[,PUBLIC_IP]",
        required_unless_present_any = ["gateways", "etcd_shards"]
    )]
    hosts: Vec<FleetHost>,
    /// A gateway for outbound connections; repeat the option for each
    #[arg(long = "gateway", value_name = "NAME,IP")]
    gateways: Vec<FleetGateway>,
    /// The comma-separated URLs of etcd members. Certificates are created for https URLs
    #[arg(long = "etcd", value_name = "URLS", value_delimiter = ',', value_parser = parse_url)]
    #[arg(required = true)]
    etcd_endpoints: Vec<String>,
    /// The comma-separated URLs of the members of a further etcd cluster; repeat the option for each
    #[arg(long = "etcd-shard", value_name = "URLS")]
    etcd_shards: Vec<String>,
    /// The prefix of the keys of this cluster in etcd [default: that of the existing hosts, or understudy/]
    #[arg(long, value_name = "PREFIX")]
    key_prefix: Option<String>,
    /// The state directory on each host; a relative one is beside its agent.toml [default: that of the existing hosts, or /var/lib/understudy]
    #[arg(long = "state-dir", value_name = "DIR")]
    state_directory: Option<PathBuf>,
    #[command(flatten)]
    limits: LimitArguments,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Limits of each host")]
struct LimitArguments {
    /// The number of event loop threads
    #[arg(long, value_name = "N")]
    shard_count: Option<NonZeroUsize>,
    /// The largest number of primaries and backups together
    #[arg(long, value_name = "N")]
    replica_capacity: Option<NonZeroU32>,
    /// The memory that matches may reserve, such as 48GiB
    #[arg(long, value_name = "SIZE")]
    memory_capacity: Option<ByteSize>,
    /// The cores that matches may use, such as 1.5
    #[arg(long, value_name = "CORES")]
    cpu_capacity: Option<CpuCapacity>,
    /// Whether matches keep a second spare where there is room
    #[arg(long, value_name = "BOOL")]
    second_spares: Option<bool>,
    /// The least silence after which a peer counts as failed, such as 100ms
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    failure_timeout: Option<Duration>,
    /// How long an ended match is kept, such as 1h
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    retention: Option<Duration>,
    /// How long the drain that SIGTERM starts may go on after the last replica has left, such as 60s
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    drain_timeout: Option<Duration>,
}

impl From<LimitArguments> for HostLimits {
    fn from(arguments: LimitArguments) -> Self {
        Self {
            shard_count: arguments.shard_count,
            replica_capacity: arguments.replica_capacity,
            memory_capacity: arguments.memory_capacity,
            cpu_capacity: arguments.cpu_capacity,
            second_spares: arguments.second_spares,
            failure_timeout: arguments.failure_timeout,
            retention: arguments.retention,
            drain_timeout: arguments.drain_timeout,
        }
    }
}

pub async fn run_command(command: ClusterCommand) -> Result<()> {
    let executable = env::current_exe().context("cannot find the understudy executable")?;
    match command {
        ClusterCommand::Up(arguments) => {
            let cluster = LocalCluster::new(executable, arguments.state_directory)?;
            let options = LocalClusterOptions {
                host_count: arguments.host_count,
                rack_count: arguments.rack_count,
                zone_count: arguments.zone_count,
                gateway_count: arguments.gateway_count,
                etcd_endpoints: arguments.etcd_endpoints,
                limits: arguments.limits.into(),
                ..LocalClusterOptions::default()
            };
            crate::system_hashes::prepare_system_hashes()?;
            // The start is cancelled only at an await, where the manifest lists every started process.
            let mut signals = TerminationSignals::install_handlers()?;
            let started_count = tokio::select! {
                names = cluster.start_processes(&options) => names?.len(),
                () = signals.receive_signal() => {
                    bail!("interrupted; `cluster up` completes the start, and `cluster down` undoes it")
                }
            };
            eprintln!("started {started_count} of {} agents", options.host_count);
            let path = cluster.get_admin_config_path();
            let path = path.to_string_lossy();
            print_line(format!("export {CONFIG_VARIABLE}={}", shlex::try_quote(&path)?))
        }
        ClusterCommand::Down { state_directory } => {
            Ok(LocalCluster::new(executable, state_directory)?.stop_processes()?)
        }
        ClusterCommand::Shard(command) => shards::run_command(command).await,
        ClusterCommand::Init(arguments) => {
            let parse_urls = |urls: &String| urls.split(',').map(parse_url).collect();
            let options = FleetOptions {
                hosts: arguments.hosts,
                gateways: arguments.gateways,
                etcd_endpoints: arguments.etcd_endpoints,
                etcd_shards: arguments.etcd_shards.iter().map(parse_urls).collect::<Result<_>>()?,
                key_prefix: arguments.key_prefix,
                state_directory: arguments.state_directory,
                limits: arguments.limits.into(),
            };
            let host_count = generate_fleet(&arguments.output_directory, &options)?;
            shards::warn_of_missing_shards(host_count, 1 + options.etcd_shards.len());
            let directory = arguments.output_directory.display();
            if arguments.output_directory.join("etcd").is_dir() {
                print_line(format!(
                    "Copy the content of {directory}/etcd/ADDRESS to /etc/etcd/understudy on each \
                     etcd member, and etcd.env to /etc/default/etcd."
                ))?;
            }
            for endpoints in &options.etcd_shards {
                print_line(format!(
                    "Once its members run, add a shard with: understudy cluster add-shard \
                     --agent-config {directory}/hosts/NAME/agent.toml --etcd {}",
                    endpoints.join(",")
                ))?;
            }
            if !options.gateways.is_empty() {
                print_line(format!(
                    "Copy the content of {directory}/gateways/NAME to /etc/understudy-gateway on \
                     each gateway."
                ))?;
            }
            print_line(format!(
                "Copy the content of {directory}/hosts/NAME to /etc/understudy on each host.\n\
                 Set {CONFIG_VARIABLE} to {directory}/admin.toml to operate the cluster."
            ))
        }
    }
}
