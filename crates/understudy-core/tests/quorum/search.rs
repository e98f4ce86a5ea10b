//! Random faults under seeds. `QUORUM_SEEDS=START..END` runs other seeds than those of CI, and
//! `QUORUM_TRACE=MILLISECONDS` prints their events from that time on.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::catch_unwind;

use understudy_core::quorum::{Activity, End};
use understudy_protocol::replication::Departure;

use crate::checker::Violation;
use crate::cluster::{Cluster, Parameters};
use crate::faults::{Defect, Fault};
use crate::network::{FOREVER, MICROSECOND, MILLISECOND, SECOND, get_host_index};
use crate::program::SLICE_COUNT;

/// It exceeds the longest delay of a repair.
const RECOVERY_TIMEOUT: u64 = 400 * SECOND;

/// The time of promise P5, and what it adds for a vote on damage.
const RESUMPTION_TIMEOUT: u64 = 3 * SECOND;
const VOTE_TIMEOUT: u64 = 15 * SECOND;

const FAULT_KIND_COUNT: u32 = 17;

/// How a run ends without a violation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Outcome {
    Settled,
    Ended,
    Lost,
    /// Hosts are gone for good: more than P6 allows, or all but one.
    Frozen,
    /// The arbiter has lost the record, and no primary had a commit quorum.
    NeedsOperator,
}

fn generate_parameters(random: &mut fastrand::Rng) -> Parameters {
    let member_count = [2, 3, 4, 4, 4][random.usize(..5)];
    let mut choose_percentage = |limit| if random.bool() { random.u32(..=limit) } else { 0 };
    let [loss_percentage, duplication_percentage, delay_percentage] =
        [15, 10, 20].map(&mut choose_percentage);
    Parameters {
        host_count: member_count + random.usize(1..=3),
        member_count,
        latency: (50 * MICROSECOND) << random.u32(..8),
        loss_percentage,
        duplication_percentage,
        delay_percentage,
        step_duration: (20 * MICROSECOND) << random.u32(..9),
        max_record_bytes: [0, 300, 300, 3_000, 30_000][random.usize(..5)],
        ..Parameters::default()
    }
}

fn generate_fault(random: &mut fastrand::Rng, kind: u32) -> Fault {
    match kind {
        0 => Fault::Crash,
        1 => Fault::Pause,
        2 => Fault::Cut(u32::MAX, u32::MAX),
        3 => Fault::Cut(random.u32(..), random.u32(..) * u32::from(random.bool())),
        4 => Fault::Loss(random.u32(10..90)),
        5 => Fault::Starvation(random.u64(1..100) * MILLISECOND),
        6 => Fault::FalseVerdict,
        7 => Fault::Takeover,
        8 => Fault::ProcessBlock,
        9 => Fault::ProcessFailure,
        // Two processes often get equal damage.
        10 => Fault::Damage(
            random.usize(..2 * SLICE_COUNT).saturating_sub(SLICE_COUNT),
            random.u64(1..4),
            random.u32(..4) == 0,
        ),
        11 => Fault::Preemption,
        12 => {
            let host_name = format!("host-{}", random.usize(..3));
            let departures = [
                Departure::Drain,
                Departure::Eviction,
                Departure::Migration(None),
                Departure::Migration(Some(host_name)),
            ];
            Fault::Departure(random.choice(departures).unwrap())
        }
        13 => Fault::ArbiterCut,
        14 => Fault::ArbiterOutage,
        15 => Fault::ArbiterDataLoss,
        _ => {
            [Fault::Exit, Fault::Stop, Fault::Takeover, Fault::Takeover][random.usize(..4)].clone()
        }
    }
}

/// Prefers the hosts of replicas, and among them that of the primary.
fn choose_host(cluster: &Cluster, random: &mut fastrand::Rng) -> usize {
    let replica = if random.u32(..3) == 0 {
        cluster.find_primary()
    } else {
        random.choice(&cluster.replicas)
    };
    replica.map_or(0, |replica| replica.host)
}

/// Returns whether no promise requires the match to play again.
fn may_stop(cluster: &Cluster) -> bool {
    cluster.arbiter.record.as_ref().is_none_or(|record| record.end.is_some())
        || cluster.network.count_remaining_hosts() < 2
        || !cluster.must_survive()
}

/// Checks that output resumes in time after the last fault.
fn check_resumption(cluster: &mut Cluster) {
    cluster.run_for(cluster.faults_end_at.saturating_sub(cluster.now));
    // A sole survivor cannot tell its preemption from damage, which two absent replicas could reveal.
    let dead_count = cluster.parameters.host_count - cluster.network.count_remaining_hosts();
    let may_await_vote = cluster.has_damage || (cluster.drift_count > 0 && dead_count >= 2);
    let timeout = RESUMPTION_TIMEOUT + if may_await_vote { VOTE_TIMEOUT } else { 0 };
    // A stop or an exit that is pending ends the output.
    let (sent_step, is_ending) = (cluster.checker.sent_step, cluster.is_end_requested);
    let has_resumed = cluster.run_until(timeout, |cluster| {
        cluster.checker.sent_step > sent_step || is_ending || may_stop(cluster)
    });
    if !has_resumed {
        trace_nodes(cluster);
    }
    cluster.checker.require(has_resumed, Violation::LateResumption);
}

fn trace_nodes(cluster: &Cluster) {
    cluster.trace_event(|| {
        format!("{:#?}", Vec::from_iter(cluster.replicas.iter().map(|it| &it.node)))
    });
}

/// Ends all faults but the permanent crashes, and checks that the match gets all its copies or ends.
fn check_recovery(cluster: &mut Cluster) -> Outcome {
    let parameters = &mut cluster.parameters;
    (parameters.loss_percentage, parameters.delay_percentage) = (0, 0);
    cluster.replicas.iter_mut().for_each(|replica| replica.node.set_departure(None));
    check_resumption(cluster);
    let has_lost_hosts = cluster.network.count_remaining_hosts() < cluster.parameters.host_count;
    let is_frozen =
        |cluster: &Cluster| has_lost_hosts && cluster.get_end().is_none() && may_stop(cluster);
    let deadline = cluster.now + 2 * VOTE_TIMEOUT;
    cluster.run_until(RECOVERY_TIMEOUT, |cluster| {
        cluster.is_settled()
            || cluster.replicas.is_empty()
            || (cluster.now > deadline && is_frozen(cluster))
    });
    let is_releasing = |activity| matches!(activity, Activity::Settled | Activity::Repairing);
    let has_primary =
        cluster.replicas.iter().any(|replica| is_releasing(replica.node.get_activity()));
    let has_member = (cluster.arbiter.get_configuration().iter().flat_map(|it| &it.members))
        .any(|member| cluster.find_index(member.replica).is_some());
    let (outcome, is_complete) = match cluster.get_end() {
        Some(End::Loss) => (Outcome::Lost, cluster.replicas.is_empty()),
        Some(_) => (Outcome::Ended, cluster.replicas.is_empty()),
        None if cluster.arbiter.record.is_none() => (Outcome::NeedsOperator, !has_primary),
        None if !cluster.is_settled() && is_frozen(cluster) => (Outcome::Frozen, true),
        // No member retires, so all have crashed. An agent records this loss.
        None if !has_member => (Outcome::Lost, cluster.replicas.is_empty()),
        None => (Outcome::Settled, cluster.is_settled()),
    };
    if !is_complete {
        trace_nodes(cluster);
    }
    cluster.checker.require(is_complete, Violation::NoProgress);
    outcome
}

/// Crashes `host` for `duration`, or for good if the cluster has permanent crashes and two other hosts.
fn crash_host(cluster: &mut Cluster, host: usize, duration: u64) {
    let is_permanent =
        cluster.parameters.has_permanent_crashes && cluster.network.count_remaining_hosts() > 2;
    cluster.inject_fault(host, Fault::Crash, if is_permanent { FOREVER } else { duration });
}

/// Injects a random subset of all kinds of faults, without regard to what the match can survive.
fn inject_any_faults(cluster: &mut Cluster, random: &mut fastrand::Rng) {
    cluster.run_until(10 * SECOND, |cluster| cluster.arbiter.record.is_some());
    cluster.run_for(random.u64(..2 * SECOND));
    let kinds: Vec<_> = (0..random.u32(1..=6)).map(|_| random.u32(..FAULT_KIND_COUNT)).collect();
    for _ in 0..random.u32(1..16) {
        let kind = kinds[random.usize(..kinds.len())];
        let (host, fault) = (choose_host(cluster, random), generate_fault(random, kind));
        let duration = random.u64(..8 * SECOND) >> random.u32(..9);
        match fault {
            Fault::Crash => crash_host(cluster, host, duration),
            fault => cluster.inject_fault(host, fault, duration),
        }
        cluster.run_for(random.u64(..2 * SECOND) >> random.u32(..12));
    }
}

/// Crashes two members at almost one time, during other faults. No more ever fail than P6 allows.
fn inject_double_crash(cluster: &mut Cluster, random: &mut fastrand::Rng) {
    cluster.run_until(RECOVERY_TIMEOUT, Cluster::is_settled);
    cluster.inject_fault(
        random.usize(..cluster.parameters.host_count),
        Fault::Loss(random.u32(..60)),
        SECOND,
    );
    cluster.run_for(random.u64(..SECOND));
    let Some(members) = cluster.arbiter.get_configuration().map(|it| it.members.clone()) else {
        return;
    };
    let has_processes = members.iter().all(|it| {
        cluster.find_index(it.replica).is_some_and(|it| cluster.replicas[it].process.is_some())
    });
    let crash_count =
        if has_processes && cluster.is_settled() { members.len().min(3) - 1 } else { 0 };
    let mut hosts: Vec<_> =
        members.iter().map(|member| get_host_index(member.host.agent)).collect();
    random.shuffle(&mut hosts);
    for &host in &hosts[..crash_count] {
        crash_host(cluster, host, random.u64(SECOND..10 * SECOND));
        cluster.run_for(random.u64(..2 * MILLISECOND));
    }
}

/// Crashes one member around a preemption, or around damage that no output shows yet.
fn inject_crash_at_repair(cluster: &mut Cluster, random: &mut fastrand::Rng) {
    (cluster.parameters.loss_percentage, cluster.parameters.delay_percentage) = (0, 0);
    cluster.run_until(RECOVERY_TIMEOUT, Cluster::is_settled);
    let hosts: Vec<_> = cluster.replicas.iter().map(|replica| replica.host).collect();
    let fault = match random.bool() {
        true => Fault::Preemption,
        false => Fault::Damage(random.usize(1..SLICE_COUNT), 1, false),
    };
    let is_crash_first = random.u32(..4) == 0;
    let crashed_host = hosts[random.usize(..hosts.len()) * usize::from(random.bool())];
    if is_crash_first {
        crash_host(cluster, crashed_host, 10 * SECOND);
        cluster.run_for(random.u64(..SECOND));
    }
    cluster.inject_fault(hosts[random.usize(..hosts.len())], fault, 0);
    if !is_crash_first {
        let has_copy = |cluster: &Cluster| {
            cluster.replicas.iter().any(|replica| replica.node.get_copy_request().is_some())
        };
        if random.bool() {
            cluster.run_until(5 * SECOND, has_copy);
        }
        cluster.run_for(random.u64(..100 * MILLISECOND) >> random.u32(..6));
        crash_host(cluster, crashed_host, 10 * SECOND);
    }
}

/// Drains the host of a learner when the primary crashes, which may just have made it a member.
fn inject_drain_at_promotion(cluster: &mut Cluster, random: &mut fastrand::Rng) {
    cluster.run_until(RECOVERY_TIMEOUT, Cluster::is_settled);
    let list_hosts = |cluster: &Cluster| -> Vec<_> {
        let members = &cluster.arbiter.get_configuration().unwrap().members;
        members.iter().map(|member| get_host_index(member.host.agent)).collect()
    };
    let (hosts, deadline) = (list_hosts(cluster), cluster.now + 5 * SECOND);
    let departure = Fault::Departure(Departure::Migration(None));
    cluster.inject_fault(hosts[random.usize(1..hosts.len())], departure, 0);
    while list_hosts(cluster) == hosts && cluster.now < deadline {
        cluster.run_for(MILLISECOND / 2);
    }
    let new_hosts = list_hosts(cluster);
    let Some(&new_host) = new_hosts.iter().find(|host| !hosts.contains(host)) else { return };
    crash_host(cluster, new_hosts[0], 10 * SECOND);
    let departure = random.choice([Departure::Drain, Departure::Eviction]).unwrap();
    cluster.inject_fault(new_host, Fault::Departure(departure), 0);
    cluster.inject_fault(
        new_host,
        Fault::ArbiterCut,
        random.u64(..10 * SECOND) >> random.u32(..12),
    );
    cluster.run_for(random.u64(..12 * SECOND));
}

/// Damages a minority in different ways, while the intact members pause for less than a vote.
fn inject_minority_damage(cluster: &mut Cluster, random: &mut fastrand::Rng) {
    (cluster.parameters.loss_percentage, cluster.parameters.delay_percentage) = (0, 0);
    cluster.run_until(RECOVERY_TIMEOUT, Cluster::is_settled);
    let mut hosts: Vec<_> = cluster.replicas.iter().map(|replica| replica.host).collect();
    random.shuffle(&mut hosts);
    cluster.checker.expects_intact_output = true;
    let damaged_count = random.usize(..=hosts.len().saturating_sub(2));
    for &host in &hosts[..damaged_count] {
        let slice = random.usize(..SLICE_COUNT) * usize::from(random.bool());
        cluster.inject_fault(host, Fault::Damage(slice, random.u64(1..), random.bool()), 0);
    }
    cluster.run_for(random.u64(..SECOND) >> random.u32(..8));
    let fault = [
        Fault::Pause,
        Fault::ProcessBlock,
        Fault::Takeover,
        Fault::Departure(Departure::Migration(None)),
    ];
    let fault = random.choice(fault).filter(|_| hosts.len() > 2).unwrap_or(Fault::Takeover);
    cluster.inject_fault(hosts[random.usize(..hosts.len())], fault, random.u64(..2 * SECOND));
    cluster.run_for(6 * SECOND);
}

/// Makes followers claim, which may lack entries, while the primary has a lease and may be cut off.
fn inject_early_takeovers(cluster: &mut Cluster, random: &mut fastrand::Rng) {
    cluster.run_until(RECOVERY_TIMEOUT, Cluster::is_settled);
    for _ in 0..random.u32(1..6) {
        let (primary_host, host) =
            (cluster.find_primary().map_or(0, |it| it.host), choose_host(cluster, random));
        let lag = random.u64(..200 * MILLISECOND) >> random.u32(..6);
        cluster.inject_fault(
            primary_host,
            Fault::Cut(1 << host, 0),
            lag + random.u64(..100 * MILLISECOND),
        );
        cluster.run_for(lag);
        let mask = if random.bool() { u32::MAX } else { random.u32(..) };
        cluster.inject_fault(
            primary_host,
            Fault::Cut(mask, mask),
            random.u64(..SECOND) >> random.u32(..8),
        );
        // The claimant then waits for no other member.
        if random.bool() {
            cluster.inject_fault(host, Fault::FalseVerdict, random.u64(..100 * MILLISECOND));
        }
        cluster.inject_fault(host, Fault::Takeover, 0);
        cluster.run_for(random.u64(..200 * MILLISECOND) >> random.u32(..6));
    }
}

/// Causes a write of the record, and hides its outcome from the primary during partitions and takeovers.
fn inject_faults_at_writes(cluster: &mut Cluster, random: &mut fastrand::Rng) {
    cluster.run_until(RECOVERY_TIMEOUT, Cluster::is_settled);
    for _ in 0..random.u32(1..5) {
        let write_count = cluster.arbiter.write_count;
        let faults = [
            Fault::Pause,
            Fault::Pause,
            Fault::Departure(Departure::Eviction),
            Fault::Takeover,
            Fault::ArbiterDataLoss,
            Fault::Stop,
        ];
        let fault = random.choice(faults).unwrap();
        for _ in 0..random.u32(1..=2) {
            cluster.inject_fault(
                choose_host(cluster, random),
                fault.clone(),
                random.u64(60..200) * MILLISECOND,
            );
        }
        for _ in 0..random.u32(..400) {
            if cluster.arbiter.write_count == write_count {
                cluster.run_for(MILLISECOND / 2);
            }
        }
        let primary_host = cluster.find_primary().map_or(0, |it| it.host);
        if random.u32(..4) > 0 {
            cluster.inject_fault(primary_host, Fault::ArbiterCut, random.u64(..SECOND));
        }
        if random.bool() {
            cluster.inject_fault(primary_host, Fault::StopWithdrawal, 0);
        }
        // Each side of the partition is connected.
        let (mask, duration) = (random.u32(..), random.u64(..SECOND));
        for host in (0..cluster.parameters.host_count).filter(|host| mask & 1 << host == 0) {
            cluster.inject_fault(host, Fault::Cut(mask, mask), duration);
        }
        cluster.run_for(random.u64(..400 * MILLISECOND) >> random.u32(..5));
        cluster.inject_fault(choose_host(cluster, random), Fault::Takeover, 0);
        cluster.run_for(random.u64(..400 * MILLISECOND) >> random.u32(..5));
    }
}

/// A way to inject faults, and whether the match must survive them.
type Schedule = (fn(&mut Cluster, &mut fastrand::Rng), bool);

const DOUBLE_CRASH: Schedule = (inject_double_crash, true);
const CRASH_AT_REPAIR: Schedule = (inject_crash_at_repair, true);
const DRAIN_AT_PROMOTION: Schedule = (inject_drain_at_promotion, true);
const MINORITY_DAMAGE: Schedule = (inject_minority_damage, true);
const EARLY_TAKEOVERS: Schedule = (inject_early_takeovers, false);
const FAULTS_AT_WRITES: Schedule = (inject_faults_at_writes, false);
const ANY_FAULTS: Schedule = (inject_any_faults, false);

fn run_seed(
    seed: u64,
    (inject_faults, must_survive): Schedule,
    configure: impl Fn(&mut Parameters, &mut fastrand::Rng),
) -> Result<Outcome, Violation> {
    let mut random = fastrand::Rng::with_seed(seed);
    let (cluster_seed, mut parameters) = (random.u64(..), generate_parameters(&mut random));
    configure(&mut parameters, &mut random);
    let mut cluster = Cluster::new(cluster_seed, parameters);
    cluster.trace_event(|| format!("{:?}", cluster.parameters));
    inject_faults(&mut cluster, &mut random);
    let outcome = check_recovery(&mut cluster);
    cluster.checker.require(!must_survive || outcome == Outcome::Settled, Violation::AvoidableLoss);
    cluster.checker.violation.map_or(Ok(outcome), Err)
}

fn get_seeds(default_seeds: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("QUORUM_SEEDS") else { return default_seeds };
    let (start, end) = text.split_once("..").expect("QUORUM_SEEDS is START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

/// Runs each seed with the schedule at its index in `schedules`, which repeat.
fn search_seeds(
    seeds: impl Iterator<Item = u64>,
    schedules: &[Schedule],
    configure: fn(&mut Parameters, &mut fastrand::Rng),
) {
    let (mut outcome_counts, mut failures) = (BTreeMap::<_, u64>::new(), Vec::new());
    for seed in seeds {
        let schedule = schedules[seed as usize % schedules.len()];
        match catch_unwind(|| run_seed(seed, schedule, configure)) {
            Ok(Ok(outcome)) => *outcome_counts.entry(outcome).or_default() += 1,
            Ok(Err(violation)) => failures.push(format!("seed {seed}: {violation:?}")),
            Err(_) => failures.push(format!("seed {seed}: panic")),
        }
        if failures.len() >= 60 {
            break;
        }
    }
    println!("{outcome_counts:?}");
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn random_faults_violate_no_promise() {
    let schedules =
        [DOUBLE_CRASH, MINORITY_DAMAGE, EARLY_TAKEOVERS, FAULTS_AT_WRITES, FAULTS_AT_WRITES];
    search_seeds(get_seeds(0..1_000), &[&schedules[..], &[ANY_FAULTS; 3]].concat(), |_, _| {});
}

#[test]
fn random_faults_in_full_clusters_with_permanent_crashes_violate_no_promise() {
    let schedules = [DOUBLE_CRASH, CRASH_AT_REPAIR, CRASH_AT_REPAIR, DRAIN_AT_PROMOTION];
    // In these, a copy takes over from the winner of a vote on a preemption.
    let seeds = get_seeds(0..1_000).chain([6_105, 6_322]);
    search_seeds(seeds, &[schedules, [ANY_FAULTS; 4]].concat(), |parameters, random| {
        parameters.host_count = parameters.member_count + random.usize(..=1);
        parameters.has_permanent_crashes = true;
    });
}

#[test]
fn corrupt_messages_cause_no_panic() {
    for seed in get_seeds(0..200) {
        println!("seed {seed}");
        let mut random = fastrand::Rng::with_seed(seed);
        let parameters = Parameters {
            corruption_percentage: random.u32(1..10),
            ..generate_parameters(&mut random)
        };
        let mut cluster = Cluster::new(seed, parameters);
        inject_any_faults(&mut cluster, &mut random);
        assert!(cluster.datagram_count > 0);
    }
}

#[test]
fn each_check_finds_a_planted_defect() {
    for (defect, schedule, expected) in [
        (Defect::SealHidesLog, EARLY_TAKEOVERS, Violation::Fork),
        (Defect::SealHidesLog, EARLY_TAKEOVERS, Violation::LostOutput),
        (Defect::SealHidesGrant, EARLY_TAKEOVERS, Violation::TwoSenders),
        (Defect::ArbiterIgnoresRevision, EARLY_TAKEOVERS, Violation::TwoSenders),
        (Defect::VerifierConfirmsAll, ANY_FAULTS, Violation::Unverified),
        (Defect::CopyIsCertified, MINORITY_DAMAGE, Violation::DamagedOutput),
        (Defect::PollMeansReplicaNotFound, DOUBLE_CRASH, Violation::AvoidableLoss),
        (Defect::SealIsDropped, DOUBLE_CRASH, Violation::LateResumption),
        (Defect::CopyIsSilent, DOUBLE_CRASH, Violation::NoProgress),
        (Defect::OmissionMeansDismissal, DRAIN_AT_PROMOTION, Violation::RetiredMember),
    ] {
        // An assertion of the node may find the defect first.
        let is_found = |seed: &u64| matches!(catch_unwind(|| run_seed(*seed, schedule, |it, _| it.defect = Some(defect))), Ok(Err(it)) if it == expected);
        let seed = (0..3_000).find(is_found);
        println!("{defect:?} causes {expected:?} under seed {seed:?}");
        assert!(seed.is_some(), "{defect:?} causes no {expected:?}");
    }
}
