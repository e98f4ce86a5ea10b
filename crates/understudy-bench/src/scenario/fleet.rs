//! Load for an existing cluster from many machines, and the merge of what they recorded.

use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::{Instant, sleep, sleep_until};
use understudy_operator::ApiClient;
use understudy_operator::api::MatchState;
use understudy_operator::config::CONFIG_VARIABLE;
use understudy_protocol::time::WallTime;

use super::failover::add_freeze_targets;
use super::{get_default_match_count, parse_seconds};
use crate::clock::{NEVER, read_wall_time};
use crate::load::Load;
use crate::load::plan::LoadOptions;
use crate::load::starter::MatchStarter;
use crate::recording::Recording;
use crate::report::Report;
use crate::report::inference::{infer_faults, select_faults};
use crate::testbed::Executables;

const WATCH_INTERVAL: Duration = Duration::from_secs(1);

/// One of several equal parts of the matches, written `INDEX/COUNT`.
#[derive(Debug, Clone, Copy)]
struct Share {
    index: usize,
    count: usize,
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_share = |(index, count): (&str, &str)| {
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        let share =
            text.split_once('/').and_then(parse_share).filter(|share| share.index < share.count);
        share.ok_or("expected INDEX/COUNT, with INDEX from 0 to COUNT - 1")
    }
}

fn parse_unix_time(text: &str) -> Result<WallTime, &'static str> {
    let duration = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    Ok(WallTime(0) + duration.ok_or("expected seconds since 1970, as `date +%s.%N` prints them")?)
}

/// The options of a load for an existing cluster.
#[derive(Debug, Clone, clap::Args)]
pub struct LoadArguments {
    /// The admin.toml of the cluster
    #[arg(long, env = CONFIG_VARIABLE, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    load: LoadOptions,
    /// The part of --matches that this process starts and plays
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1")]
    share: Share,
    /// The matches are named PREFIX-0, PREFIX-1 and so on
    #[arg(long, value_name = "PREFIX", default_value = "bench")]
    name_prefix: String,
    /// The absolute path of understudy-arena on the hosts [default: its path on this machine]
    #[arg(long, value_name = "PATH")]
    arena: Option<PathBuf>,
    /// The host of every first primary
    #[arg(long, value_name = "NAME")]
    primary_host: Option<String>,
    /// The host of every first backup
    #[arg(long, value_name = "NAME")]
    backup_host: Option<String>,
    /// When the measurement begins [default: once all bots play]
    #[arg(long, value_name = "UNIX_SECONDS", value_parser = parse_unix_time)]
    start_at: Option<WallTime>,
    /// The length of the measurement
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    duration: Duration,
    /// The file for the recording, which `bench merge` reads
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// List all matches every second, to time restaging; pass it to one process only
    #[arg(long = "watch-restaging")]
    watches_restaging: bool,
    /// Leave the matches running at the end
    #[arg(long = "keep-matches")]
    keeps_matches: bool,
}

/// Plays a share of the matches on an existing cluster, and writes the recording.
pub async fn run_load(arguments: &LoadArguments, report: &mut Report) -> Result<()> {
    let executables = match arguments.arena.clone() {
        Some(arena) => Executables { understudy: std::env::current_exe()?, arena },
        None => Executables::find_installed()?,
    };
    let starter = MatchStarter::connect_cluster(arguments.config.clone(), executables)?;
    let Share { index, count } = arguments.share;
    let all_plans = arguments.load.plan_matches(&arguments.name_prefix, get_default_match_count());
    let mut plans: Vec<_> = all_plans.into_iter().skip(index).step_by(count).collect();
    ensure!(!plans.is_empty(), "--share {index}/{count} has no match; raise --matches");
    for plan in &mut plans {
        (plan.primary_host, plan.backup_host) =
            (arguments.primary_host.clone(), arguments.backup_host.clone());
    }
    // An unwritable path must not cost a run.
    let output = &arguments.output;
    std::fs::File::options()
        .create(true)
        .append(true)
        .open(output)
        .with_context(|| format!("open {}", output.display()))?;

    eprintln!("Starting {} matches", plans.len());
    let options = LoadOptions {
        seed: arguments.load.seed.wrapping_add(index as u64),
        ..arguments.load.clone()
    };
    let mut load = Load::start_load(starter.clone(), &options, &plans).await?;
    eprintln!("ready: all bots play");
    let start_at = arguments.start_at.unwrap_or_else(read_wall_time);
    if arguments.start_at.is_some() {
        sleep(start_at - read_wall_time()).await;
        load.begin_measurement().await?;
    }
    let deadline = Instant::now() + (start_at + arguments.duration - read_wall_time());
    let mut unstaged_intervals = Vec::new();
    tokio::select! {
        () = sleep_until(deadline) => {}
        () = watch_staging(starter.get_client(), &mut unstaged_intervals), if arguments.watches_restaging => {}
    }

    let mut recording = Recording { unstaged_intervals, ..load.finish_load(Ok(())).await? };
    recording.write_file(output)?;
    recording.faults = infer_faults(&recording);
    report.add_recording(recording);
    if !arguments.keeps_matches {
        let result = starter.remove_matches(plans.iter().map(|plan| plan.name.as_str())).await;
        report.problems.extend(result.err().map(|error| format!("{error:#}")));
    }
    Ok(())
}

/// Records the intervals in which the cluster does not list every match as protected and staged.
/// An interval that has not ended extends to the end of time.
async fn watch_staging(client: &ApiClient, intervals: &mut Vec<(WallTime, WallTime)>) {
    loop {
        let listed_at = read_wall_time();
        let is_staged = client.list_matches().await.is_ok_and(|matches| {
            matches.iter().all(|info| {
                info.ended_at.is_some()
                    || (info.state == MatchState::Protected && info.spare.is_some())
            })
        });
        match intervals.last_mut().filter(|(_, end)| *end == NEVER) {
            Some((_, end)) if is_staged => *end = read_wall_time(),
            None if !is_staged => intervals.push((listed_at, NEVER)),
            _ => {}
        }
        sleep(WATCH_INTERVAL).await;
    }
}

/// The options of a merge.
#[derive(Debug, Clone, clap::Args)]
pub struct MergeArguments {
    /// The recordings of `bench load`
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Pool the freeze over the failures at these times only [default: every burst of lost members]
    #[arg(long = "failure-at", value_name = "UNIX_SECONDS", value_parser = parse_unix_time)]
    failure_times: Vec<WallTime>,
    /// An interval in which the conditions of P5 did not hold, such as a partition
    #[arg(long = "blocked", num_args = 2, value_names = ["START", "END"], value_parser = parse_unix_time)]
    blocked_times: Vec<WallTime>,
    /// Compare with the targets for a rack instead of those for a host
    #[arg(long = "rack")]
    fails_racks: bool,
}

/// Merges recordings into one report.
pub fn run_merge(arguments: &MergeArguments, report: &mut Report) -> Result<()> {
    let mut recording = Recording::default();
    for path in &arguments.files {
        recording
            .merge_recording(Recording::read_file(path)?)
            .with_context(|| format!("merge {}", path.display()))?;
    }
    if recording.faults.is_empty() {
        recording.faults = infer_faults(&recording);
    }
    if !arguments.failure_times.is_empty() {
        recording.faults = select_faults(&recording.faults, &arguments.failure_times)?;
    }
    recording
        .blocked_intervals
        .extend(arguments.blocked_times.as_chunks().0.iter().map(|&[start, end]| (start, end)));
    let freeze = report.add_recording(recording);
    add_freeze_targets(report, &freeze, None, arguments.fails_racks);
    Ok(())
}
