//! The fault runner: seeded faults on real processes under load, then a check for leaks.

mod hang;
mod host;
mod leaks;
mod partition;
pub(crate) mod replica;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use arena::profile::{Profile, TICK_INTERVAL, TICK_RATE};
use clap::ValueEnum;
use fastrand::Rng;
use tokio::time::sleep;
use understudy_operator::api::Failover;
use understudy_protocol::records::ReconfigurationCause;
use understudy_protocol::spare::SpareMode;
use understudy_protocol::time::WallTime;

pub(crate) use self::host::fail_with_etcd_leader;
use crate::experiment::Experiment;
use crate::load::plan::{LoadOptions, MatchPlan, format_choice};
use crate::recording::{FailureKind, Recording};
use crate::report::Report;
use crate::scenario::{ClusterArguments, Environment, parse_seconds};
use crate::testbed::{ArbiterKind, DiskContent};

/// The names of the matches that run from the first fault to the last start with this.
const PERMANENT_MATCH_PREFIX: &str = "match";
/// One match in this many has players with bad networks and one that stops reading.
const BAD_PLAYER_MATCH_INTERVAL: usize = 3;
/// Without `--spare`, the permanent matches take these modes in turn.
const MIXED_SPARE_MODES: [SpareMode; 2] = [SpareMode::Replay, SpareMode::Pages];
/// The length of the match that exits during a fault.
const EXITING_MATCH_TICKS: u32 = 3 * TICK_RATE;
/// The length of the match that starts during a fault. It exits during some later one.
const STARTING_MATCH_TICKS: u32 = 30 * TICK_RATE;

/// A kind of fault. Each one is repaired before the next begins.
#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum FaultKind {
    /// A host stops, is killed later, and returns with an empty disk.
    HostDeath,
    /// The same, but it returns with the disk that it had earlier.
    HostDeathOldDisk,
    /// All hosts of a rack die at once.
    RackDeath,
    /// A second host dies as soon as the matches are protected again, before they have all copies.
    DoubleDeath,
    /// An agent gets SIGKILL.
    AgentKill,
    /// A host stops for 20 ms to 2.5 s.
    HostPause,
    /// Random hosts stop for 2 s, one after another, for --fault-duration.
    PauseStorm,
    /// Two threads for each core spin for --fault-duration.
    CpuSaturation,
    /// The disk of one host is full while another host dies.
    FullDisk,
    /// Every access to a path on the disk of a spare's host blocks, and the primary's host dies.
    HungDisk,
    /// TCP from other hosts does not reach a spare's host, and the primary's host dies.
    StalledTransfers,
    /// The same, but the spare gets SIGKILL too, so that the repair first tries a copy to that host.
    StalledTarget,
    /// The process of a primary or backup gets SIGKILL.
    ReplicaKill,
    /// The process of a primary or backup stops until it has been replaced.
    ReplicaStop,
    /// The process of a spare gets SIGKILL, and the primary's host dies.
    DeadSpare,
    /// The process of a spare stops for 2 s and stays stopped while the primary's host dies.
    StaleSpare,
    /// The memory of a spare is overwritten in places, and the primary's host dies.
    CorruptSpare,
    /// The etcd leader and a host die at once.
    EtcdLeaderLoss,
    /// All of etcd stops for --fault-duration.
    EtcdOutage,
    /// A host dies while all of etcd is stopped.
    EtcdOutageTakeover,
    /// A host loses all its packets until it has been replaced, then returns.
    HostIsolation,
    /// A host cannot reach other hosts, but reaches players and etcd.
    PeerPartition,
    /// The primary and the backup of a match cannot reach each other.
    PairPartition,
    /// A host only sends to other hosts, or only receives from them.
    OneWayPartition,
    /// A host cannot reach the players.
    PlayerPartition,
    /// A host cannot reach etcd.
    ArbiterPartition,
    /// A host loses 1% to 30% of its packets to and from other hosts.
    PacketLoss,
}

impl FaultKind {
    fn needs_etcd(self) -> bool {
        matches!(
            self,
            Self::EtcdLeaderLoss
                | Self::EtcdOutage
                | Self::EtcdOutageTakeover
                | Self::ArbiterPartition
        )
    }
}

/// The options of the fault runner.
#[derive(Debug, Clone, clap::Args)]
pub struct FaultArguments {
    /// The cluster.
    #[command(flatten)]
    pub cluster: ClusterArguments,
    #[command(flatten)]
    load: LoadOptions,
    /// The kinds of fault, separated by commas [default: all that the arbiter allows]
    #[arg(long, value_enum, value_delimiter = ',')]
    kinds: Vec<FaultKind>,
    /// The number of faults [default: one of each kind]
    #[arg(long = "faults", value_name = "N")]
    fault_count: Option<usize>,
    /// The length of an etcd outage, a pause storm and CPU saturation
    #[arg(long, value_name = "SECONDS", default_value = "6", value_parser = parse_seconds)]
    fault_duration: Duration,
    /// Give no player a bad network, so that the freezes are those of the faults alone
    #[arg(long = "no-bad-players")]
    omits_bad_players: bool,
}

/// One fault and its parameters.
struct Fault<'a> {
    kind: FaultKind,
    /// The host that a fault of one host hits.
    host_index: usize,
    duration: Duration,
    /// The permanent matches.
    plans: &'a [MatchPlan],
    /// The source of all other choices.
    random: Rng,
}

/// Runs the faults in a private network, on etcd unless the arguments say otherwise.
pub async fn run_faults(
    environment: &Environment,
    arguments: &FaultArguments,
    report: &mut Report,
) -> Result<()> {
    let options = arguments.cluster.create_options(environment, 6, ArbiterKind::Etcd)?;
    let has_etcd = options.arbiter == ArbiterKind::Etcd;
    let mut kinds = arguments.kinds.clone();
    if kinds.is_empty() {
        kinds.extend(
            FaultKind::value_variants().iter().filter(|kind| has_etcd || !kind.needs_etcd()),
        );
    }
    ensure!(
        has_etcd || !kinds.iter().any(|kind| kind.needs_etcd()),
        "a fault in --kinds needs --arbiter etcd"
    );
    let rack_count = options.cluster.rack_count.unwrap_or(options.cluster.host_count);
    ensure!(
        rack_count >= 4,
        "the fault runner needs at least 4 racks, but the cluster has {rack_count}"
    );
    let mut testbed = environment.start_testbed(options).await?;
    let idle_footprints = testbed.measure_idle_footprints().await?;

    let load = LoadOptions {
        profile: arguments.load.profile.or(Some(Profile::Skewed)),
        ..arguments.load.clone()
    };
    let mut plans =
        load.plan_matches(PERMANENT_MATCH_PREFIX, (2 * crate::count_cores()).clamp(6, 24));
    plans
        .iter_mut()
        .skip(1)
        .step_by(BAD_PLAYER_MATCH_INTERVAL)
        .for_each(|plan| plan.has_bad_players = !arguments.omits_bad_players);
    for (plan, mode) in plans.iter_mut().zip(MIXED_SPARE_MODES.into_iter().cycle()) {
        plan.spare_mode = load.spare_mode.unwrap_or(mode);
    }
    eprintln!("Starting {} matches; the seed is {}", plans.len(), load.seed);
    let mut experiment = Experiment::start_experiment(&mut testbed, &load, &plans).await?;
    let starter = experiment.load.starter.clone();

    let inject_faults = async {
        let mut random = Rng::with_seed(load.seed);
        let fault_count = arguments.fault_count.unwrap_or(kinds.len());
        for index in 0..fault_count {
            if index % kinds.len() == 0 {
                random.shuffle(&mut kinds);
            }
            let fault = Fault {
                kind: kinds[index % kinds.len()],
                host_index: choose_member_host(&experiment, random.fork())?,
                duration: arguments.fault_duration,
                plans: &plans,
                random: random.fork(),
            };
            let label =
                format!("fault {} of {fault_count}, {}", index + 1, format_choice(&fault.kind));
            eprintln!("Injecting {label}");
            inject_with_turnover(&mut experiment, fault, index).await.context(label)?;
        }
        Ok(())
    };
    let outcome = inject_faults.await;
    let has_completed = outcome.is_ok();
    let recording = experiment.load.finish_load(outcome).await?;
    if kinds.contains(&FaultKind::PacketLoss) {
        report.add_target(
            "healthy members that a lossy host evicted",
            count_evictions(&recording) as f64,
            0.0,
        );
    }
    report.add_recording(recording);
    report.add_freeze_targets(load.profile, |kind| kind == FailureKind::Hang);
    if has_completed {
        report.problems.extend(
            leaks::check_leaks(&testbed, &starter, idle_footprints)
                .await
                .err()
                .map(|error| format!("{error:#}")),
        );
    }
    Ok(())
}

/// Returns the host of a random member. A host that has just been replaced has none, and a fault
/// there would test nothing.
fn choose_member_host(experiment: &Experiment<'_>, mut random: Rng) -> Result<usize> {
    let info = random.choice(&experiment.matches).context("no match is running")?;
    experiment
        .testbed
        .find_host(if random.bool() { &info.primary } else { &info.backup }.as_deref())
}

/// Returns how often a host that was losing packets replaced the other member of a match.
fn count_evictions(recording: &Recording) -> usize {
    let failovers = recording.matches.iter().flat_map(|recorded| &recorded.reconfigurations);
    let is_eviction = |failover: &&Failover| {
        matches!(
            failover.cause,
            ReconfigurationCause::PrimaryLost | ReconfigurationCause::BackupLost
        ) && recording.faults.iter().any(|fault| {
            fault.lossy_host.as_ref() == Some(&failover.primary)
                && (fault.started_at..fault.ended_at)
                    .contains(&WallTime::from(failover.completed_at))
        })
    };
    failovers.filter(is_eviction).count()
}

/// Injects `fault`. During one fault in three, a match exits and another starts.
async fn inject_with_turnover(
    experiment: &mut Experiment<'_>,
    mut fault: Fault<'_>,
    index: usize,
) -> Result<()> {
    sleep(Duration::from_millis(fault.random.u64(200..1500))).await;
    if fault.random.u32(..3) > 0 {
        return inject_fault(experiment, fault).await;
    }
    let plan_match = |name_prefix, tick_limit| MatchPlan {
        tick_limit: Some(tick_limit),
        ..LoadOptions::new(1, Profile::Small).plan_match(name_prefix, index)
    };
    let mut exiting_plan = plan_match("exiting", EXITING_MATCH_TICKS);
    exiting_plan.primary_host =
        Some(experiment.testbed.list_hosts()[fault.host_index].name.clone());
    let starter = experiment.load.starter.clone();
    experiment.load.add_match(starter.start_match(&exiting_plan).await?).await?;
    experiment.load.bots.wait_until_joined().await?;
    let recordings = experiment.load.bots.list_recordings().await?;
    let tick = recordings
        .iter()
        .find(|recorded| recorded.name == exiting_plan.name)
        .and_then(|recorded| recorded.timeline.get_last_tick());
    let lead_ticks = fault.random.u32(..8);
    sleep(
        TICK_INTERVAL
            * tick.map_or(0, |tick| EXITING_MATCH_TICKS.saturating_sub(tick + lead_ticks)),
    )
    .await;

    let start_delay = Duration::from_millis(fault.random.u64(..150));
    let start_match = async {
        sleep(start_delay).await;
        starter.start_match(&plan_match("starting", STARTING_MATCH_TICKS)).await
    };
    let (started, ()) = tokio::try_join!(start_match, inject_fault(experiment, fault))?;
    experiment.load.add_match(started).await
}

async fn inject_fault(experiment: &mut Experiment<'_>, mut fault: Fault<'_>) -> Result<()> {
    use FaultKind::*;
    experiment.refresh_matches().await?;
    match fault.kind {
        HostDeath => experiment.fail_hosts(&[fault.host_index], DiskContent::Empty).await,
        HostDeathOldDisk => experiment.fail_hosts(&[fault.host_index], DiskContent::Old).await,
        RackDeath => {
            experiment
                .fail_hosts(&experiment.testbed.list_rack(fault.host_index), DiskContent::Empty)
                .await
        }
        DoubleDeath => host::fail_two_hosts(experiment, &mut fault).await,
        AgentKill => host::kill_agent(experiment, &fault).await,
        HostPause => host::pause_host_once(experiment, &mut fault).await,
        PauseStorm => host::pause_hosts_repeatedly(experiment, &mut fault).await,
        CpuSaturation => host::saturate_cpu(experiment, &fault).await,
        FullDisk => host::fail_host_with_full_disk(experiment, &mut fault).await,
        HungDisk => hang::hang_disk(experiment, &mut fault).await,
        StalledTransfers => hang::stall_transfers(experiment, &mut fault).await,
        StalledTarget => hang::stall_target(experiment, &mut fault).await,
        EtcdLeaderLoss => host::fail_with_etcd_leader(experiment, &[fault.host_index]).await,
        EtcdOutage | EtcdOutageTakeover => host::stop_etcd(experiment, &mut fault).await,
        ReplicaKill | ReplicaStop => replica::fail_member(experiment, &mut fault).await,
        DeadSpare | StaleSpare | CorruptSpare => {
            replica::fail_spare_and_primary(experiment, &mut fault).await
        }
        HostIsolation => partition::isolate_host(experiment, &fault).await,
        PeerPartition | PairPartition | OneWayPartition | PlayerPartition | ArbiterPartition
        | PacketLoss => partition::drop_packets(experiment, &mut fault).await,
    }
}
