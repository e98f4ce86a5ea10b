//! Load for an existing cluster from many machines.

use std::collections::{BTreeMap, HashSet};
use std::future::pending;
use std::num::{NonZeroU16, NonZeroUsize};
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use futures_util::{FutureExt, Stream, StreamExt, stream};
use tokio::time::{sleep, timeout};
use understudy_operator::api::{HostInfo, HostState};
use understudy_operator::config::CONFIG_VARIABLE;
use understudy_protocol::time::WallTime;

use super::share::Share;
use super::{get_default_match_count, parse_seconds, parse_unix_time};
use crate::clock::{read_wall_time, sleep_until_time};
use crate::load::Load;
use crate::load::churn::run_churn;
use crate::load::operations::OperationLog;
use crate::load::plan::{Access, LoadOptions, MatchPlan};
use crate::load::reports::ReportCollector;
use crate::load::staging::sample_staging;
use crate::load::starter::{MatchStarter, StartedMatch, retry_call};
use crate::recording::{HostRecording, OperationKind, Recording};
use crate::report::Report;
use crate::report::inference::infer_faults;
use crate::testbed::Executables;

/// How long the reports of the agents may delay the final recording.
const REPORT_TIMEOUT: Duration = Duration::from_secs(20);

const START_FILE_POLL_INTERVAL: Duration = Duration::from_millis(200);

fn parse_rate(text: &str) -> Result<f64, &'static str> {
    let rate = text.parse().ok().filter(|rate| (0.01..=1e6).contains(rate));
    rate.ok_or("expected a number per second from 0.01 to 1000000")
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
    /// A file that is polled until it holds that time
    #[arg(long, value_name = "FILE", conflicts_with = "start_at")]
    start_at_file: Option<PathBuf>,
    /// The length of the measurement
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    duration: Duration,
    /// The file for the recording, which `bench merge` reads
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The starts per second of all shares together [default: as fast as --start-concurrency allows]
    #[arg(long, value_name = "N", value_parser = parse_rate)]
    start_rate: Option<f64>,
    /// The starts of this share that may be in progress
    #[arg(long, value_name = "N", default_value = "16")]
    start_concurrency: NonZeroUsize,
    /// The further matches that all shares together start and end each second of the measurement
    #[arg(long = "churn", value_name = "N", value_parser = parse_rate)]
    churn_rate: Option<f64>,
    /// Of the short gaps of a match, only the longest in each interval of this length is recorded
    #[arg(long = "gap-bucket", value_name = "SECONDS", default_value = "5")]
    gap_bucket_seconds: NonZeroU16,
    /// Accepted for compatibility; restaging is always timed
    #[arg(long = "watch-restaging", hide = true)]
    _watches_restaging: bool,
    /// Leave the matches running at the end
    #[arg(long = "keep-matches")]
    keeps_matches: bool,
}

/// One process of a load.
struct ShareRun<'a> {
    arguments: &'a LoadArguments,
    plans: Vec<MatchPlan>,
    /// One for each agent to which this share sends its calls.
    starters: Vec<MatchStarter>,
    /// The hosts that this share samples.
    hosts: Vec<HostInfo>,
    log: OperationLog,
}

impl ShareRun<'_> {
    /// Returns the agreed start of the measurement once it is known, or `None` if there is to be none.
    async fn get_agreed_start(&self) -> Option<WallTime> {
        let Some(path) = &self.arguments.start_at_file else { return self.arguments.start_at };
        loop {
            let text = std::fs::read_to_string(path).unwrap_or_default();
            if let Ok(time) = parse_unix_time(text.trim()) {
                return Some(time);
            }
            sleep(START_FILE_POLL_INTERVAL).await;
        }
    }

    /// Returns `delay` after the agreed start of the measurement, or never if there is none.
    async fn sleep_past_agreed_start(&self, delay: Duration) {
        match self.get_agreed_start().await {
            Some(time) => sleep_until_time(time + delay).await,
            None => pending().await,
        }
    }

    /// Returns the matches in the order in which their starts succeed.
    fn start_matches(&self) -> impl Stream<Item = StartedMatch> {
        let LoadArguments { share, start_rate, start_concurrency, .. } = *self.arguments;
        let start_times =
            share.schedule_times(read_wall_time(), start_rate.unwrap_or(f64::INFINITY));
        let starts = self.plans.iter().zip(self.starters.iter().cycle()).zip(start_times);
        stream::iter(starts)
            .map(async |((plan, starter), time)| {
                sleep_until_time(time).await;
                let start = async || starter.start_match(plan).await;
                self.log.run_operation(OperationKind::Start, start).await
            })
            .buffer_unordered(start_concurrency.get())
            .filter_map(std::future::ready)
    }

    /// Makes bots join each match of `starts`. It may be dropped and called again.
    async fn join_matches(
        &self,
        load: &mut Load,
        starts: &mut (impl Stream<Item = StartedMatch> + Unpin),
    ) -> Result<()> {
        while let Some(started) = starts.next().await {
            load.add_match(started).await?;
        }
        // The checker reports each bot that never joins.
        _ = load.bots.wait_until_joined().await;
        eprintln!("ready: {} of {} matches play", load.get_match_count(), self.plans.len());
        Ok(())
    }

    /// Starts and plays the matches until the end of the measurement.
    async fn play_matches(
        &self,
        load: &mut Load,
        hosts: &mut BTreeMap<String, HostRecording>,
    ) -> Result<()> {
        let mut starts = pin!(self.start_matches().fuse());
        if self.arguments.load.access == Access::Proxy {
            load.add_matches(starts.as_mut().collect().await, Access::Proxy).await?;
        }
        let is_ready = tokio::select! {
            result = self.join_matches(load, &mut starts) => result.map(|()| true)?,
            () = self.sleep_past_agreed_start(Duration::ZERO) => false,
        };
        let started_at = self.get_agreed_start().await.unwrap_or_else(read_wall_time);
        sleep_until_time(started_at).await;
        load.begin_measurement().await?;

        let client = self.starters[0].get_client();
        let samplers = self.hosts.iter().zip(hosts.values_mut()).map(|(host, recorded)| {
            sample_staging(client.select_agent(host.api_address), &mut recorded.samples)
        });
        let join_late_matches =
            async { if is_ready { Ok(()) } else { self.join_matches(load, &mut starts).await } };
        let ended_at = started_at + self.arguments.duration;
        let background =
            async { tokio::join!(join_all(samplers), self.run_churn(started_at, ended_at)) };
        let work = async {
            tokio::try_join!(join_late_matches, background.map(Ok))?;
            pending().await
        };
        tokio::select! {
            result = work => result,
            () = sleep_until_time(ended_at) => Ok(()),
        }
    }

    async fn run_churn(&self, started_at: WallTime, ended_at: WallTime) {
        let LoadArguments { share, churn_rate, load, name_prefix, .. } = self.arguments;
        let Some(rate) = *churn_rate else { return };
        // The time keeps the names apart from those that an interrupted run has left.
        let prefix =
            format!("{name_prefix}-churn-{}-{}", started_at.0 / 1_000_000_000, share.index);
        let start_times = share.schedule_times(started_at.max(read_wall_time()), rate);
        let create_plan = |index| load.plan_match(&prefix, index);
        run_churn(&self.starters, start_times, ended_at, create_plan, &self.log).await;
    }
}

/// Plays a share of the matches on an existing cluster, and writes the recording. The measurement
/// ends early when `wait_for_interruption` returns, and its next return cancels the remaining work.
pub async fn run_load(
    arguments: &LoadArguments,
    report: &mut Report,
    mut wait_for_interruption: impl AsyncFnMut() -> anyhow::Error,
) -> Result<()> {
    let run = tokio::select! {
        result = prepare_run(arguments) => result?,
        error = wait_for_interruption() => return Err(error),
    };
    eprintln!("Starting {} matches", run.plans.len());
    let options = LoadOptions {
        seed: arguments.load.seed.wrapping_add(arguments.share.index as u64),
        ..arguments.load.clone()
    };
    let starter = run.starters[0].clone();
    let mut load = Load::new(starter.clone(), &options, &run.plans)?;
    let mut hosts = (run.hosts.iter())
        .map(|host| {
            (host.name.clone(), HostRecording { rack: host.rack.clone(), samples: Vec::new() })
        })
        .collect();
    let outcome = tokio::select! {
        result = run.play_matches(&mut load, &mut hosts) => result,
        () = run.sleep_past_agreed_start(arguments.duration) => Ok(()),
        error = wait_for_interruption() => {
            report.notes.push(format!("the measurement was {error}"));
            Ok(())
        }
    };

    let (mut recording, mut reports) = load.finish_bots(read_wall_time(), outcome).await?;
    let missing_count = run.plans.len() - recording.matches.len();
    if missing_count > 0 {
        let Share { index, count } = arguments.share;
        (recording.problems)
            .push(format!("{missing_count} matches of share {index}/{count} did not start"));
    }
    recording.hosts = hosts;
    run.log.move_operations(&mut recording);
    recording.compact_recording(Duration::from_secs(arguments.gap_bucket_seconds.get().into()));
    reports.annotate_recording(&mut recording);
    recording.problems.push("the reports of the agents were not collected".into());
    recording.write_file(&arguments.output)?;
    recording.problems.pop();

    let finish_run = async {
        collect_reports(&starter, &mut reports, &mut recording).await;
        recording.write_file(&arguments.output)?;
        eprintln!("recorded: {}", arguments.output.display());
        if arguments.keeps_matches {
            return Ok(());
        }
        starter.remove_matches(recording.matches.iter().map(|it| it.name.as_str())).await
    };
    let result = tokio::select! {
        result = finish_run => result,
        error = wait_for_interruption() => Err(error),
    };
    recording.faults = infer_faults(&recording);
    report.add_recording(recording);
    result
}

async fn prepare_run(arguments: &LoadArguments) -> Result<ShareRun<'_>> {
    let executables = match arguments.arena.clone() {
        Some(arena) => Executables { understudy: std::env::current_exe()?, arena },
        None => Executables::find_installed()?,
    };
    let starter = MatchStarter::connect_cluster(arguments.config.clone(), executables)?;
    let share @ Share { index, count } = arguments.share;
    let all_plans = arguments.load.plan_matches(&arguments.name_prefix, get_default_match_count());
    let mut plans: Vec<_> = share.select_items(all_plans).collect();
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

    let all_hosts = retry_call(async || starter.get_client().list_hosts().await).await;
    let hosts: Vec<_> = share.select_items(all_hosts.context("list the hosts")?).collect();
    let mut starters: Vec<_> = (hosts.iter().filter(|host| host.state != HostState::Down))
        .map(|host| starter.prefer_agent(host.api_address))
        .collect();
    // A slow first connection would send the starts to other agents too.
    let client = starter.get_client();
    join_all(
        hosts.iter().map(async |host| client.select_agent(host.api_address).read_metrics().await),
    )
    .await;
    if starters.is_empty() {
        starters.push(starter);
    }
    Ok(ShareRun { arguments, plans, starters, hosts, log: OperationLog::default() })
}

/// Adds the reports of the agents to `recording`, first those of the matches that changed their epoch.
async fn collect_reports(
    starter: &MatchStarter,
    reports: &mut ReportCollector,
    recording: &mut Recording,
) {
    let changed_matches = recording.matches.iter().filter(|it| it.timeline.epochs.len() > 1);
    let changed_names: HashSet<&str> = changed_matches.map(|it| it.name.as_str()).collect();
    let fetch_all = async {
        let client = starter.get_client();
        let first_result =
            reports.fetch_reports(client, |name, _| changed_names.contains(name)).await;
        first_result
            .and(reports.fetch_reports(client, |name, _| !changed_names.contains(name)).await)
    };
    let result =
        timeout(REPORT_TIMEOUT, fetch_all).await.context("collect the reports of the agents");
    recording.problems.extend(result.flatten().err().map(|error| format!("{error:#}")));
    reports.annotate_recording(recording);
    // Other shares may have begun to remove their matches.
    for recorded in &mut recording.matches {
        (recorded.reconfigurations)
            .retain(|it| WallTime::from(it.completed_at) <= recording.ended_at);
    }
}
