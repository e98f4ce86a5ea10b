//! Stopped hosts: no stale output, no output without a commit quorum, no loss after two deaths, and no
//! restart of a lost match.

use std::time::Duration;

use anyhow::ensure;
use arena::profile::Profile;
use rustix::process::Signal;
use understudy_bench::clock::read_wall_time;
use understudy_bench::experiment::Experiment;
use understudy_bench::history::timeline::Timeline;
use understudy_bench::load::plan::LoadOptions;
use understudy_bench::report::Report;
use understudy_bench::testbed::{DiskContent, Testbed};
use understudy_bench::wait::wait_until;
use understudy_operator::api::MatchState;

use crate::harness::{TestContext, assert_passed};

const PAUSE: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(30);

/// Starts one match with its primary on `host-1` and its backup on `host-2`.
async fn start_match(testbed: &mut Testbed) -> Experiment<'_> {
    let options = LoadOptions::new(1, Profile::Full);
    let mut plan = options.plan_match("match", 0);
    (plan.primary_host, plan.backup_host) = (Some("host-1".into()), Some("host-2".into()));
    let mut experiment = Experiment::start_experiment(testbed, &options, &[plan]).await.unwrap();
    play_ticks(&mut experiment, 10).await;
    let (matches, incomplete_count) = experiment.testbed.wait_until_complete().await.unwrap();
    assert_eq!(incomplete_count, 0, "{matches:?}");
    experiment.matches = matches;
    experiment
}

async fn get_timeline(experiment: &mut Experiment<'_>) -> Timeline {
    experiment.load.bots.list_recordings().await.unwrap().remove(0).timeline
}

async fn play_ticks(experiment: &mut Experiment<'_>, tick_count: u32) {
    let mut first_tick = None;
    let check_progress = async || {
        let tick = get_timeline(experiment).await.get_last_tick();
        first_tick = first_tick.or(tick);
        ensure!(
            tick.zip(first_tick).is_some_and(|(tick, first)| tick >= first + tick_count),
            "the match is at tick {tick:?}"
        );
        Ok(())
    };
    wait_until(check_progress, TIMEOUT).await.unwrap();
}

async fn assert_promises_held(experiment: Experiment<'_>) {
    let mut report = Report::default();
    report.add_recording(experiment.load.finish_load(Ok(())).await.unwrap());
    assert_passed(&report);
}

#[tokio::test]
async fn backup_takes_over_from_a_paused_primary_whose_output_is_never_delivered() {
    let context = TestContext::acquire_context("paused-primary");
    let mut testbed = context.start_testbed(4).await;
    let mut experiment = start_match(&mut testbed).await;
    let first_epoch = experiment.matches[0].epoch;

    experiment.pause_host(0, PAUSE).await.unwrap();
    let continued_at = read_wall_time();
    experiment.await_recovery().await.unwrap();
    play_ticks(&mut experiment, 30).await;

    let epochs = get_timeline(&mut experiment).await.epochs;
    let [old, new] = [0, 1].map(|index| epochs[index]);
    assert_eq!((old.epoch.0, new.epoch.0), (first_epoch, first_epoch + 1));
    assert!(
        new.first_received_at < continued_at,
        "the takeover waited for the paused host: {epochs:?}"
    );
    assert!(old.last_received_at < new.first_received_at, "{epochs:?}");
    let history = experiment.testbed.get_client().get_match("match-0").await.unwrap().history;
    let takeover = history.iter().find(|failover| failover.epoch == new.epoch.0).unwrap();
    assert_ne!(takeover.primary, "host-1");
    assert_promises_held(experiment).await;
}

#[tokio::test]
async fn no_output_leaves_until_another_host_holds_the_state() {
    let context = TestContext::acquire_context("stopped-backup");
    let mut testbed = context.start_testbed(3).await;
    let mut experiment = start_match(&mut testbed).await;
    let first_epoch = experiment.matches[0].epoch;

    // With the only other host stopped too, the primary has no follower left.
    experiment.testbed.signal_host(2, Signal::STOP).unwrap();
    experiment.stop_hosts("stop", &[1]).unwrap();
    let stopped_at = read_wall_time();
    tokio::time::sleep(PAUSE).await;
    let epochs = get_timeline(&mut experiment).await.epochs;
    assert_eq!(epochs.last().unwrap().epoch.0, first_epoch);
    assert!(
        epochs.last().unwrap().last_input_sent_at <= stopped_at,
        "a tick was released without a backup: {epochs:?}"
    );

    experiment.testbed.signal_host(2, Signal::CONT).unwrap();
    experiment.record_blocked_interval().unwrap();
    experiment.await_recovery().await.unwrap();
    play_ticks(&mut experiment, 30).await;
    let info = &experiment.matches[0];
    // A primary without a commit quorum asks the returning follower to take over, and may lose that race.
    let mut hosts = info.members.clone();
    hosts.sort();
    assert_eq!(hosts, ["host-1", "host-3"]);
    assert_promises_held(experiment).await;
}

/// The matches have every pair of hosts as primary and backup, so the two deaths hit every pair of roles.
#[tokio::test]
async fn matches_survive_the_simultaneous_death_of_any_two_members() {
    for member_count in [4, 3] {
        let context = TestContext::acquire_context(&format!("two-deaths-of-{member_count}"));
        let mut testbed = match member_count {
            3 => context.start_without_second_spares(4).await,
            _ => context.start_testbed(4).await,
        };
        let options = LoadOptions::new(1, Profile::Small);
        let pairs = (1..=4).flat_map(|primary| (1..=4).map(move |backup| [primary, backup]));
        let plan_match = |(index, hosts): (usize, [usize; 2])| {
            let mut plan = options.plan_match("match", index);
            [plan.primary_host, plan.backup_host] = hosts.map(|it| Some(format!("host-{it}")));
            plan
        };
        let plans: Vec<_> = pairs.filter(|[a, b]| a != b).enumerate().map(plan_match).collect();
        let mut experiment =
            Experiment::start_experiment(&mut testbed, &options, &plans).await.unwrap();
        let (matches, incomplete_count) = experiment.testbed.wait_until_complete().await.unwrap();
        assert_eq!(incomplete_count, 0, "{matches:?}");
        experiment.matches = matches;

        experiment.stop_hosts("stop", &[0, 1]).unwrap();
        experiment.await_recovery().await.unwrap();
        play_ticks(&mut experiment, 30).await;
        let mut report = Report::default();
        report.add_recording(experiment.load.finish_load(Ok(())).await.unwrap());
        assert_passed(&report);
        let expected_count = if member_count == 4 { 12 } else { 2 };
        assert!(report.verdict.double_failure_count >= expected_count, "{report}");
    }
}

#[tokio::test]
async fn match_that_loses_three_of_four_members_is_reported_and_not_restarted() {
    let context = TestContext::acquire_context("lost-match");
    let mut testbed = context.start_testbed(4).await;
    let mut experiment = start_match(&mut testbed).await;
    let first_epoch = experiment.matches[0].epoch;

    experiment.stop_hosts("stop", &[0, 1, 2]).unwrap();
    experiment.restart_hosts(&[0, 1, 2], DiskContent::Old).await.unwrap();
    let check_reported = async || {
        let info = experiment.testbed.get_client().get_match("match-0").await?.summary;
        ensure!(info.state == MatchState::Lost, "the match is {}", info.state);
        let violations = experiment.load.bots.list_recordings().await?.remove(0).violations;
        ensure!(
            violations.count_violations("P5") == 64,
            "not all players are disconnected: {violations:?}"
        );
        Ok(violations)
    };
    let violations = wait_until(check_reported, TIMEOUT).await.unwrap();
    assert!(violations.examples[0].detail.contains("lost"), "{violations:?}");

    let mut report = Report::default();
    let freeze = report.add_recording(experiment.load.finish_load(Ok(())).await.unwrap());
    assert_eq!(freeze.affected.max_ms.0, f64::INFINITY);
    // The surviving follower may lack released output, so it must not take over. P6 does not cover this.
    let violations = &report.verdict.violations;
    assert!(violations.counts.keys().all(|kind| kind.get_promise() == "P5"), "{report}");
    let epochs = &report.recording.unwrap().matches[0].timeline.epochs;
    assert_eq!(epochs.last().unwrap().epoch.0, first_epoch);
}
