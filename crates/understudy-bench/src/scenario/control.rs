//! The control of a freeze: the same load on the unprotected binary, which shows the stalls of the
//! machines themselves.

use std::io::Write;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::sleep;
use understudy_protocol::time::WallTime;

use super::latency::WARM_UP_TIME;
use super::share::Share;
use super::{Environment, get_default_match_count, parse_seconds, parse_unix_time};
use crate::clock::{read_wall_time, sleep_until_time};
use crate::load::plan::{LoadOptions, MatchPlan};
use crate::load::unprotected::{UnprotectedLoad, start_servers};
use crate::report::Report;

/// The bucket of a recording of the control. It is short, since the windows are not yet known.
const GAP_BUCKET: Duration = Duration::from_secs(1);
/// Lets the last window fit although the recording begins a moment after its end is computed.
const MARGIN: Duration = Duration::from_millis(50);

/// The control of a scenario on this machine.
#[derive(Debug, Clone, clap::Args)]
pub struct ControlOptions {
    /// The longest time for which the same load runs unprotected afterwards; 0 omits that control
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = parse_seconds)]
    pub control_duration: Duration,
}

impl ControlOptions {
    /// Adds the control for the recording of `report`, and then the targets of its freeze. The
    /// cluster must have ended, so that none of its work can raise a limit.
    pub(super) async fn evaluate_freeze(
        &self,
        environment: &Environment,
        options: &LoadOptions,
        plans: &[MatchPlan],
        report: &mut Report,
    ) -> Result<()> {
        let window_lengths = report.recording.iter().flat_map(|it| it.list_window_lengths());
        let duration = self.control_duration.min(window_lengths.sum());
        if !duration.is_zero() {
            eprintln!("Playing {} unprotected matches for {duration:.0?}", plans.len());
            let arena = &environment.executables.arena;
            let load = UnprotectedLoad::start_load(arena, options, plans).await?;
            sleep(WARM_UP_TIME).await;
            report.add_control(&load.record_load(read_wall_time() + duration + MARGIN).await?);
        }
        report.add_freeze_targets(options.profile, |_| true);
        Ok(())
    }
}

/// The unprotected matches of a fleet. Host `i` of `n` serves every n-th match, on consecutive ports.
#[derive(Debug, Clone, clap::Args)]
struct ServerLayout {
    #[command(flatten)]
    load: LoadOptions,
    /// The UDP port of the first match of each host
    #[arg(long, value_name = "PORT", default_value_t = 8000, value_parser = clap::value_parser!(u16).range(1..))]
    first_port: u16,
}

impl ServerLayout {
    /// Returns each match with the index of its host and its port.
    fn plan_servers(&self, host_count: usize) -> Result<Vec<(MatchPlan, usize, u16)>> {
        // Several loads on different ports can be merged.
        let name_prefix = format!("control-{}", self.first_port);
        let plans = self.load.plan_matches(&name_prefix, get_default_match_count());
        let plan_server = |(index, plan): (usize, MatchPlan)| {
            let port = u16::try_from(usize::from(self.first_port) + index / host_count);
            let port =
                port.context("the matches of a host exceed port 65535; lower --first-port")?;
            Ok((plan, index % host_count, port))
        };
        plans.into_iter().enumerate().map(plan_server).collect()
    }
}

/// The options of the servers of the control on one host.
#[derive(Debug, Clone, clap::Args)]
pub struct ServeArguments {
    #[command(flatten)]
    layout: ServerLayout,
    /// The position of this host in --servers of `bench control`, and the number of hosts
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1")]
    share: Share,
    /// The local address to listen on
    #[arg(long, value_name = "IP", default_value_t = Ipv4Addr::LOCALHOST)]
    address: Ipv4Addr,
}

/// Runs the share of the unprotected matches of one host until the future is dropped.
pub async fn serve_control(arena: &Path, arguments: &ServeArguments) -> Result<()> {
    let ServeArguments { layout, share, address } = arguments;
    let commands = share.select_items(layout.plan_servers(share.count)?).map(|(plan, _, port)| {
        [plan.list_arguments(port), vec![format!("--address={address}")]].concat()
    });
    let servers = start_servers(arena, commands).await?;
    writeln!(std::io::stdout(), "ready: {} unprotected matches listen", servers.len())?;
    std::future::pending().await
}

/// The options of the bots of the control on one machine.
#[derive(Debug, Clone, clap::Args)]
pub struct ControlArguments {
    #[command(flatten)]
    layout: ServerLayout,
    /// The addresses of the hosts that run `bench serve`, in the order of their shares
    #[arg(long = "servers", value_name = "IP,...", value_delimiter = ',', required = true)]
    server_ips: Vec<IpAddr>,
    /// The part of --matches that this process plays
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1")]
    share: Share,
    /// When the measurement begins [default: once all bots play]
    #[arg(long, value_name = "UNIX_SECONDS", value_parser = parse_unix_time)]
    start_at: Option<WallTime>,
    /// The length of the measurement
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    duration: Duration,
    /// The file for the recording, which `bench merge --control` reads
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

/// Plays a share of the unprotected matches of a fleet, and writes the recording.
pub async fn run_control(arguments: &ControlArguments) -> Result<()> {
    let ControlArguments { layout, server_ips, share, start_at, duration, output } = arguments;
    let (plans, addresses): (Vec<_>, Vec<_>) = (share
        .select_items(layout.plan_servers(server_ips.len())?))
    .map(|(plan, host_index, port)| (plan, SocketAddr::new(server_ips[host_index], port)))
    .unzip();
    let Share { index, count } = share;
    ensure!(!plans.is_empty(), "--share {index}/{count} has no match; raise --matches");
    let load = UnprotectedLoad::join_servers(&layout.load, &plans, addresses).await?;
    eprintln!("ready: {} unprotected matches play", plans.len());
    let started_at = start_at.unwrap_or_else(read_wall_time);
    sleep_until_time(started_at).await;
    let mut recording = load.record_load(started_at + *duration).await?;
    let has_updates = recording.matches.iter().all(|it| it.timeline.get_last_tick().is_some());
    ensure!(has_updates, "a match had no update; check --servers, --start-at and --duration");
    recording.compact_recording(GAP_BUCKET);
    recording.write_file(output)?;
    eprintln!("recorded: {}", output.display());
    Ok(())
}
