//! The freeze when hosts or racks die, and when a host is drained.

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::{Instant, sleep};

use super::control::ControlOptions;
use super::{ClusterArguments, Environment, get_default_match_count, parse_seconds};
use crate::experiment::Experiment;
use crate::faults::fail_with_etcd_leader;
use crate::load::plan::{LoadOptions, MatchPlan};
use crate::load::pool::PoolOptions;
use crate::recording::{FailureKind, Recording};
use crate::report::Report;
use crate::report::distribution::Distribution;
use crate::report::inference::attribute_second_deaths;
use crate::testbed::{ArbiterKind, DiskContent, Testbed};

/// The host that holds a member of every match of a concentrated load.
const VICTIM_INDEX: usize = 0;
const CONCENTRATED_HOST_COUNT: usize = 25;
/// Two deaths leave a host for each of the four copies of a match.
const SECOND_DEATH_HOST_COUNT: usize = 6;
/// The time from the first allocation until the failure.
const ALLOCATION_LEAD_TIME: Duration = Duration::from_millis(300);

/// The options of the failover benchmark.
#[derive(Debug, Clone, clap::Args)]
pub struct FailoverArguments {
    /// The cluster.
    #[command(flatten)]
    pub cluster: ClusterArguments,
    /// The load.
    #[command(flatten)]
    pub load: LoadOptions,
    /// The control.
    #[command(flatten)]
    pub control: ControlOptions,
    /// The number of failures, one after another
    #[arg(long = "failures", value_name = "N", default_value = "5")]
    pub failure_count: NonZeroUsize,
    /// Fail whole racks instead of single hosts
    #[arg(long = "rack")]
    pub fails_racks: bool,
    /// Fail the etcd leader at the same time
    #[arg(long = "with-etcd-leader", requires = "arbiter")]
    pub fails_etcd_leader: bool,
    /// Pause each host for this long instead of failing it
    #[arg(long = "pause", value_name = "SECONDS", value_parser = parse_seconds, conflicts_with_all = ["fails_racks", "fails_etcd_leader"])]
    pub pause_duration: Option<Duration>,
    /// Let the host that shares the most matches with the failed one die this much later
    #[arg(long = "second-death", value_name = "SECONDS", value_parser = parse_seconds, conflicts_with_all = ["fails_racks", "fails_etcd_leader", "pause_duration"])]
    pub second_death_delay: Option<Duration>,
    /// Before each failure start new matches, half with their primary on the failing host and half with their backup
    #[arg(long = "concentrate", conflicts_with = "fails_racks")]
    pub is_concentrated: bool,
    /// With --concentrate, the number of further matches that avoid the failing host
    #[arg(
        long = "bystanders",
        value_name = "N",
        default_value_t = 0,
        requires = "is_concentrated"
    )]
    pub bystander_count: usize,
    /// How long the matches are played before the first failure
    #[arg(long, value_name = "SECONDS", default_value = "2", value_parser = parse_seconds)]
    pub match_age: Duration,
    /// How long they are played between a recovery and the next failure
    #[arg(long, value_name = "SECONDS", default_value = "2", value_parser = parse_seconds)]
    pub interval: Duration,
    /// The allocations beside each failure.
    #[command(flatten)]
    pub pool: PoolOptions,
}

impl FailoverArguments {
    /// Returns the defaults for five host failures.
    pub fn new(cluster: ClusterArguments, load: LoadOptions, control: ControlOptions) -> Self {
        Self {
            cluster,
            load,
            control,
            failure_count: const { NonZeroUsize::new(5).unwrap() },
            fails_racks: false,
            fails_etcd_leader: false,
            pause_duration: None,
            second_death_delay: None,
            is_concentrated: false,
            bystander_count: 0,
            match_age: Duration::from_secs(2),
            interval: Duration::from_secs(2),
            pool: PoolOptions::default(),
        }
    }

    /// Returns the kind of the failures that these options measure.
    pub fn get_failure_kind(&self) -> FailureKind {
        match self {
            Self { second_death_delay: Some(_), .. } => FailureKind::SecondDeath,
            Self { pause_duration: Some(_), .. } => FailureKind::Pause,
            Self { fails_etcd_leader: true, .. } => FailureKind::EtcdLeader,
            Self { fails_racks: true, .. } => FailureKind::Rack,
            _ => FailureKind::Host,
        }
    }

    async fn inject_failure(
        &self,
        experiment: &mut Experiment<'_>,
        host_index: usize,
    ) -> Result<()> {
        self.pool.fill_pool(experiment.testbed.get_client()).await?;
        // A host that has just been replaced may still lack its copies.
        experiment.testbed.wait_until_complete().await?;
        let host_indexes = if self.fails_racks {
            experiment.testbed.list_rack(host_index)
        } else {
            vec![host_index]
        };
        if let Some(delay) = self.second_death_delay {
            fail_two_hosts(experiment, host_index, delay).await?;
        } else if let Some(duration) = self.pause_duration {
            experiment.refresh_matches().await?;
            experiment.pause_host(host_index, duration).await?;
            experiment.await_recovery().await?;
        } else {
            let outcome = if self.fails_etcd_leader {
                fail_with_etcd_leader(experiment, &host_indexes).await
            } else if self.pool.warm_count.is_some() {
                fail_beside_allocations(experiment, &host_indexes, &self.pool).await
            } else {
                experiment.fail_hosts(&host_indexes, DiskContent::Empty).await
            };
            // A failure from which the cluster did not recover counts too.
            if let Ok(fault) = experiment.get_fault() {
                fault.kind = Some(self.get_failure_kind());
            }
            outcome?;
        }
        let fault = experiment.get_fault()?;
        eprintln!("Recovered from {}", fault.description);
        Ok(())
    }
}

/// Lets the hosts `host_indexes` die while the other agents serve allocations.
async fn fail_beside_allocations(
    experiment: &mut Experiment<'_>,
    host_indexes: &[usize],
    pool: &PoolOptions,
) -> Result<()> {
    let (client, hosts) =
        (experiment.testbed.get_client().clone(), experiment.testbed.list_hosts());
    let names = Vec::from_iter(hosts.iter().map(|host| host.name.clone()));
    let (surviving_names, agents): (Vec<_>, Vec<_>) = (hosts.iter().enumerate())
        .filter(|(index, _)| !host_indexes.contains(index))
        .map(|(_, host)| (host.name.clone(), client.select_agent(host.api_address)))
        .unzip();
    pool.set_cordons(&client, &names, true).await?;
    // This opens the connections.
    futures_util::future::try_join_all(agents.iter().map(|agent| agent.list_pools())).await?;
    experiment.refresh_matches().await?;
    let stop_hosts = async {
        sleep(ALLOCATION_LEAD_TIME).await;
        experiment.stop_hosts("silent death", host_indexes)
    };
    let (allocations, ()) = tokio::try_join!(pool.allocate_matches(&agents), stop_hosts)?;
    let Distribution { count, p50_ms, p99_ms, .. } =
        Distribution::summarize_samples(allocations.latencies);
    eprintln!("{count} allocations: p50 {p50_ms} ms, p99 {p99_ms} ms");
    pool.set_cordons(&agents[0], &surviving_names, false).await?;
    experiment.replace_hosts(host_indexes, DiskContent::Empty).await?;
    pool.set_cordons(&client, &names, false).await?;
    experiment.load.starter.remove_matches(allocations.names.iter().map(String::as_str)).await
}

/// Lets the host `first_index` die, and after `delay` the host that shared the most matches with it.
async fn fail_two_hosts(
    experiment: &mut Experiment<'_>,
    first_index: usize,
    delay: Duration,
) -> Result<()> {
    experiment.refresh_matches().await?;
    let affected_matches = experiment.list_affected_matches(&[first_index]);
    let count_shared_matches = |&index: &usize| {
        let matches = experiment.list_affected_matches(&[index]);
        matches
            .iter()
            .filter(|it| affected_matches.iter().any(|other| other.name == it.name))
            .count()
    };
    let other_indexes = (0..experiment.testbed.list_hosts().len()).filter(|&it| it != first_index);
    let second_index =
        other_indexes.max_by_key(count_shared_matches).context("the cluster has one host")?;
    let mut second_matches = experiment.list_affected_matches(&[second_index]);
    // The first death may change the role of the member.
    second_matches.iter_mut().for_each(|affected| affected.loss = None);
    experiment.stop_hosts("silent death", &[first_index])?;
    experiment.get_fault()?.kind = Some(FailureKind::Host);
    sleep(delay).await;
    experiment.testbed.stop_host(second_index)?;
    let name = &experiment.testbed.list_hosts()[second_index].name;
    experiment.record_fault(format!("second death: {name}"), second_matches).kind =
        Some(FailureKind::SecondDeath);
    experiment.replace_hosts(&[first_index, second_index], DiskContent::Empty).await
}

/// Measures the freeze when hosts or racks die silently and come back empty.
pub async fn run_failover(
    environment: &Environment,
    arguments: &FailoverArguments,
    report: &mut Report,
) -> Result<()> {
    let default_host_count = match arguments {
        FailoverArguments { is_concentrated: true, .. } => CONCENTRATED_HOST_COUNT,
        FailoverArguments { second_death_delay: Some(_), .. } => SECOND_DEATH_HOST_COUNT,
        _ => 4,
    };
    let options =
        arguments.cluster.create_options(environment, default_host_count, ArbiterKind::Builtin)?;
    ensure!(
        !arguments.fails_etcd_leader || options.arbiter == ArbiterKind::Etcd,
        "--with-etcd-leader needs --arbiter etcd"
    );
    let mut testbed = environment.start_testbed(options).await?;

    let (mut recording, plans) = if arguments.is_concentrated {
        let rounds = Rounds {
            cluster: &arguments.cluster,
            load: &arguments.load,
            round_count: arguments.failure_count.get(),
            bystander_count: arguments.bystander_count,
            match_age: arguments.match_age,
        };
        let recording = rounds
            .run_rounds(&mut testbed, async |experiment| {
                arguments.inject_failure(experiment, VICTIM_INDEX).await
            })
            .await?;
        (recording, rounds.plan_round(&testbed, 0))
    } else {
        let plans = arguments.load.plan_matches("match", get_default_match_count());
        eprintln!("Starting {} matches", plans.len());
        let mut experiment =
            Experiment::start_experiment(&mut testbed, &arguments.load, &plans).await?;
        let inject_failures = async {
            for index in 0..arguments.failure_count.get() {
                sleep(if index == 0 { arguments.match_age } else { arguments.interval }).await;
                let host_index = index % experiment.testbed.list_hosts().len();
                arguments.inject_failure(&mut experiment, host_index).await?;
            }
            Ok(())
        };
        let outcome = inject_failures.await;
        (experiment.load.finish_load(outcome).await?, plans)
    };
    drop(testbed);
    attribute_second_deaths(&mut recording);
    report.add_recording(recording);
    arguments.control.evaluate_freeze(environment, &arguments.load, &plans, report).await
}

/// The options of the drain benchmark.
#[derive(Debug, Clone, clap::Args)]
pub struct DrainArguments {
    /// The cluster.
    #[command(flatten)]
    pub cluster: ClusterArguments,
    #[command(flatten)]
    load: LoadOptions,
    #[command(flatten)]
    control: ControlOptions,
    /// The number of drains, each with new matches
    #[arg(long = "drains", value_name = "N", default_value = "3")]
    drain_count: NonZeroUsize,
}

/// Measures the time and the freeze of draining a host that holds a member of every match.
pub async fn run_drain(
    environment: &Environment,
    arguments: &DrainArguments,
    report: &mut Report,
) -> Result<()> {
    let mut testbed = environment
        .start_testbed(arguments.cluster.create_options(environment, 4, ArbiterKind::Builtin)?)
        .await?;
    let name = testbed.list_hosts()[VICTIM_INDEX].name.clone();
    let mut longest_drain = Duration::ZERO;
    let drain_victim = async |experiment: &mut Experiment<'_>| {
        experiment.refresh_matches().await?;
        experiment.record_host_fault("drain", &[VICTIM_INDEX]).kind = Some(FailureKind::Drain);
        let (client, started_at) = (experiment.testbed.get_client().clone(), Instant::now());
        client.drain_host(&name).await?;
        longest_drain = longest_drain.max(started_at.elapsed());
        eprintln!("Drained {name} in {:.1?}", started_at.elapsed());
        experiment.testbed.mark_host_down(VICTIM_INDEX);
        experiment.await_recovery().await?;
        client.set_cordoned(&name, false).await?;
        experiment.testbed.restart_hosts().await
    };
    let rounds = Rounds {
        cluster: &arguments.cluster,
        load: &arguments.load,
        round_count: arguments.drain_count.get(),
        bystander_count: 0,
        match_age: Duration::from_secs(2),
    };
    report.add_recording(rounds.run_rounds(&mut testbed, drain_victim).await?);
    let plans = rounds.plan_round(&testbed, 0);
    drop(testbed);
    if report.problems.is_empty() {
        arguments.control.evaluate_freeze(environment, &arguments.load, &plans, report).await?;
        report.add_target("longest drain (s)", longest_drain.as_secs_f64(), 20.0);
    }
    Ok(())
}

/// Rounds of new matches that are concentrated on one host.
struct Rounds<'a> {
    cluster: &'a ClusterArguments,
    load: &'a LoadOptions,
    round_count: usize,
    bystander_count: usize,
    match_age: Duration,
}

impl Rounds<'_> {
    async fn run_rounds(
        &self,
        testbed: &mut Testbed,
        mut disrupt_victim: impl AsyncFnMut(&mut Experiment<'_>) -> Result<()>,
    ) -> Result<Recording> {
        // The victim carries the load of a whole machine, so it gets the shards of one.
        if self.cluster.shard_count.is_none() {
            testbed.set_shard_count(NonZeroUsize::new(crate::count_cores().div_ceil(4)));
            testbed.kill_host(VICTIM_INDEX, DiskContent::Empty)?;
            testbed.restart_hosts().await?;
        }
        let mut recording = Recording::default();
        for round_index in 0..self.round_count {
            let plans = self.plan_round(testbed, round_index);
            eprintln!("Starting {} matches", plans.len());
            let mut experiment = Experiment::start_experiment(testbed, self.load, &plans).await?;
            sleep(self.match_age).await;
            let outcome = disrupt_victim(&mut experiment).await;
            let starter = experiment.load.starter.clone();
            recording.merge_recording(experiment.load.finish_load(outcome).await?)?;
            if !recording.problems.is_empty() || round_index + 1 == self.round_count {
                break;
            }
            starter.remove_matches(plans.iter().map(|plan| plan.name.as_str())).await?;
        }
        Ok(recording)
    }

    fn plan_round(&self, testbed: &Testbed, round_index: usize) -> Vec<MatchPlan> {
        let hosts = testbed.list_hosts();
        let victim = &hosts[VICTIM_INDEX];
        let partners: Vec<_> = hosts.iter().filter(|host| host.rack != victim.rack).collect();
        let name_prefix = format!("round{}", round_index + 1);
        let mut plans = self.load.plan_matches(&name_prefix, get_default_match_count());
        for (index, plan) in plans.iter_mut().enumerate() {
            let partner = partners[index / 2 % partners.len()];
            let (primary, backup) =
                if index % 2 == 0 { (victim, None) } else { (partner, Some(victim)) };
            plan.primary_host = Some(primary.name.clone());
            plan.backup_host = backup.map(|host| host.name.clone());
        }
        for index in plans.len()..plans.len() + self.bystander_count {
            let mut rotation =
                partners.iter().cycle().skip(index % partners.len()).take(partners.len());
            let primary = rotation.next();
            let backup =
                rotation.find(|host| Some(&host.rack) != primary.map(|primary| &primary.rack));
            let [primary_host, backup_host] =
                [primary, backup].map(|host| host.map(|host| host.name.clone()));
            plans.push(MatchPlan {
                primary_host,
                backup_host,
                ..self.load.plan_match(&name_prefix, index)
            });
        }
        plans
    }
}
