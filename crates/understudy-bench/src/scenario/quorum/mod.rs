//! Faults of several members at once, and of one follower. A match may be lost in them, so each
//! failure gets a new cluster.

mod damage;
mod injection;

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Result, ensure};
use understudy_launcher::LocalHost;
use understudy_protocol::records::MAX_MEMBER_COUNT;

use self::damage::DamageCounts;
use super::control::ControlOptions;
use super::latency::{add_reply_defaults, report_lagging_clocks, wait_for_match_clocks};
use super::{ClusterArguments, Environment, get_default_match_count, parse_seconds};
use crate::experiment::Experiment;
use crate::history::latency::Measurements;
use crate::load::plan::{LoadOptions, MatchPlan};
use crate::recording::Recording;
use crate::report::Report;
use crate::report::lateness::LatenessReport;
use crate::testbed::{ArbiterKind, TestbedOptions};

/// The host that a fault of one host hits.
const VICTIM_INDEX: usize = 0;
/// The other host of a fault of two.
const PARTNER_INDEX: usize = 1;
/// Two deaths leave a host for each of four copies.
const DEFAULT_HOST_COUNT: usize = 6;
/// Three zones of three racks.
const DOMAIN_HOST_COUNT: usize = 9;
const DEFAULT_ZONE_COUNT: usize = 3;
/// The play before a failure, whose latency is the baseline.
const BASELINE_DURATION: Duration = Duration::from_secs(2);

/// What fails.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum QuorumFault {
    /// Two hosts die at once. Half of the matches have their primary and their backup there.
    TwoHosts,
    /// Two racks die at once.
    TwoRacks,
    /// A zone dies. With `--zones 0`, every third rack does.
    Zone,
    /// The host of all backups dies.
    FollowerDeath,
    /// It pauses for --stall [default: 2].
    FollowerPause,
    /// It stops for --stall [default: 0.02], about four times a second.
    FollowerStalls,
    /// It loses --loss of its packets each way.
    FollowerLoss,
    /// It shares one core with --busy-loops.
    FollowerStarvation,
    /// It dies while all of etcd is stopped.
    FollowerDeathWithoutEtcd,
    /// The host of all primaries dies while that of all backups loses --loss of its packets.
    LossySurvivor,
    /// The host of all primaries loses --loss of its packets each way.
    PrimaryLoss,
    /// It shares one core with --busy-loops.
    PrimaryStarvation,
    /// The memory of --damaged-members of each match is overwritten in places.
    DamagedMemory,
}

impl QuorumFault {
    /// Returns whether the fault only slows one follower down, so that T8 applies.
    fn has_lateness_target(self) -> bool {
        matches!(
            self,
            Self::FollowerPause
                | Self::FollowerStalls
                | Self::FollowerLoss
                | Self::FollowerStarvation
        )
    }
}

/// The options of the quorum benchmark.
#[derive(Debug, Clone, clap::Args)]
pub struct QuorumArguments {
    /// What fails
    #[arg(value_enum)]
    fault: QuorumFault,
    /// The cluster.
    #[command(flatten)]
    pub cluster: ClusterArguments,
    #[command(flatten)]
    load: LoadOptions,
    #[command(flatten)]
    control: ControlOptions,
    /// The number of failures, each on a new cluster
    #[arg(long = "failures", value_name = "N", default_value = "5")]
    failure_count: NonZeroUsize,
    /// How long each failure lasts; for damaged-memory, the longest wait for the repair [default: 5; 60]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    duration: Option<Duration>,
    /// The length of a pause or of each stall
    #[arg(long = "stall", value_name = "SECONDS", value_parser = parse_seconds)]
    stall_duration: Option<Duration>,
    /// The share of packets that a lossy host loses in each direction
    #[arg(long = "loss", value_name = "PERCENT", default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..=99))]
    loss_percent: u32,
    /// The number of processes that spin on the core of a starved host
    #[arg(long = "busy-loops", value_name = "N", default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..=1024))]
    busy_loop_count: u16,
    /// The number of members of each match that get different damage
    #[arg(long = "damaged-members", value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=2))]
    damaged_member_count: u8,
}

impl QuorumArguments {
    /// Returns whether the fault drops packets, which needs a private network.
    pub fn needs_isolation(&self) -> bool {
        use QuorumFault::*;
        matches!(self.fault, FollowerLoss | LossySurvivor | PrimaryLoss)
    }

    fn get_duration(&self) -> Duration {
        let default_seconds = if self.fault == QuorumFault::DamagedMemory { 60 } else { 5 };
        self.duration.unwrap_or(Duration::from_secs(default_seconds))
    }

    fn create_options(&self, environment: &Environment) -> Result<TestbedOptions> {
        let host_count = match self.fault {
            QuorumFault::TwoRacks | QuorumFault::Zone => DOMAIN_HOST_COUNT,
            _ => DEFAULT_HOST_COUNT,
        };
        let mut cluster = self.cluster.clone();
        if self.fault == QuorumFault::Zone {
            let zone_count = *cluster.zone_count.get_or_insert(DEFAULT_ZONE_COUNT);
            ensure!(zone_count != 1, "--zones is 1, so the fault zone would leave no host");
        }
        let options = cluster.create_options(environment, host_count, ArbiterKind::Etcd)?;
        let rack_count = options.cluster.rack_count.unwrap_or(options.cluster.host_count);
        ensure!(
            rack_count >= MAX_MEMBER_COUNT,
            "this benchmark needs at least {MAX_MEMBER_COUNT} racks, but the cluster has {rack_count}"
        );
        ensure!(
            self.fault != QuorumFault::FollowerDeathWithoutEtcd
                || options.arbiter == ArbiterKind::Etcd,
            "follower-death-without-etcd needs --arbiter etcd"
        );
        ensure!(!self.get_duration().is_zero(), "--duration is 0; expected a time to observe");
        Ok(options)
    }

    /// Returns new matches whose members are where the fault does the most harm.
    fn plan_round(&self, hosts: &[LocalHost], round_index: usize) -> Vec<MatchPlan> {
        use QuorumFault::*;
        let (victim, partner) = (&hosts[VICTIM_INDEX], &hosts[PARTNER_INDEX]);
        let other_hosts: Vec<_> =
            hosts.iter().filter(|it| it.rack != victim.rack && it.rack != partner.rack).collect();
        let name_prefix = format!("round{}", round_index + 1);
        let mut plans = self.load.plan_matches(&name_prefix, get_default_match_count());
        for (index, plan) in plans.iter_mut().enumerate() {
            let other_host = other_hosts[index / 2 % other_hosts.len()];
            let (primary, backup) = match self.fault {
                TwoRacks | Zone | DamagedMemory => (None, None),
                TwoHosts if index % 2 == 0 => (Some(partner), Some(victim)),
                LossySurvivor => (Some(partner), Some(victim)),
                PrimaryLoss | PrimaryStarvation => (Some(victim), None),
                _ => (Some(other_host), Some(victim)),
            };
            plan.primary_host = primary.map(|host| host.name.clone());
            plan.backup_host = backup.map(|host| host.name.clone());
        }
        plans
    }
}

/// The results of all rounds so far.
#[derive(Default)]
struct Totals {
    recording: Recording,
    baseline: Measurements,
    during_fault: Measurements,
    damage: DamageCounts,
    incomplete_count: usize,
}

async fn run_round(
    experiment: &mut Experiment<'_>,
    arguments: &QuorumArguments,
    round_index: usize,
    totals: &mut Totals,
) -> Result<()> {
    totals.incomplete_count += experiment.testbed.wait_until_complete().await?.1;
    wait_for_match_clocks(experiment).await?;
    experiment.load.take_measurements().await?;
    tokio::time::sleep(BASELINE_DURATION).await;
    totals.baseline.merge_measurements(&experiment.load.take_measurements().await?);
    experiment.refresh_matches().await?;
    if arguments.fault == QuorumFault::DamagedMemory {
        damage::damage_members(experiment, arguments, round_index, &mut totals.damage).await?;
    } else {
        injection::inject_fault(experiment, arguments, round_index).await?;
    }
    totals.during_fault.merge_measurements(&experiment.load.take_measurements().await?);
    injection::observe_recovery(experiment, arguments.fault).await
}

/// Measures the freeze, the lateness of output and the lost matches under one kind of fault.
pub async fn run_quorum(
    environment: &Environment,
    arguments: &QuorumArguments,
    report: &mut Report,
) -> Result<()> {
    let options = arguments.create_options(environment)?;
    let mut arguments = arguments.clone();
    if arguments.fault.has_lateness_target() {
        arguments.load = add_reply_defaults(&arguments.load);
    }
    let arguments = &arguments;
    let (mut totals, mut plans) = (Totals::default(), Vec::new());
    for round_index in 0..arguments.failure_count.get() {
        let log_directory =
            options.log_directory.as_ref().map(|it| it.join(format!("round{}", round_index + 1)));
        let mut testbed =
            environment.start_testbed(TestbedOptions { log_directory, ..options.clone() }).await?;
        plans = arguments.plan_round(testbed.list_hosts(), round_index);
        eprintln!("Starting {} matches", plans.len());
        let mut experiment =
            Experiment::start_experiment(&mut testbed, &arguments.load, &plans).await?;
        let outcome = run_round(&mut experiment, arguments, round_index, &mut totals).await;
        report_lagging_clocks(&experiment, report);
        let mut recording = experiment.load.finish_load(outcome).await?;
        recording.problems.extend(testbed.check_agents().err().map(|error| format!("{error:#}")));
        for recorded in &mut recording.matches {
            recorded.timeline.observed_until = Some(recording.ended_at);
            if arguments.fault == QuorumFault::DamagedMemory {
                recorded.injected_drift_count += std::mem::take(&mut recorded.drift_count);
            }
        }
        totals.recording.merge_recording(recording)?;
        if !totals.recording.problems.is_empty() {
            break;
        }
    }
    if totals.incomplete_count > 0 {
        let count = totals.incomplete_count;
        report
            .notes
            .push(format!("{count} matches listed fewer members than they aim for at the failure"));
    }
    report.add_recording(totals.recording);
    arguments.control.evaluate_freeze(environment, &arguments.load, &plans, report).await?;
    if arguments.fault.has_lateness_target() {
        report.add_lateness(LatenessReport::new(&totals.baseline, &totals.during_fault));
    }
    if arguments.fault == QuorumFault::DamagedMemory {
        totals.damage.add_targets(report);
    }
    Ok(())
}
