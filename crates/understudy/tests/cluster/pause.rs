//! Stopped hosts: no stale output, no output without a backup, and no restart of a lost match.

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
    experiment.refresh_matches().await.unwrap();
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
    assert_eq!(takeover.primary, "host-2");
    assert_promises_held(experiment).await;
}

#[tokio::test]
async fn no_output_leaves_until_another_host_holds_the_state() {
    let context = TestContext::acquire_context("stopped-backup");
    let mut testbed = context.start_testbed(3).await;
    let mut experiment = start_match(&mut testbed).await;
    let first_epoch = experiment.matches[0].epoch;

    // With the only other host stopped too, the primary has nowhere to seed a backup.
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
    assert_eq!((info.primary.as_deref(), info.backup.as_deref()), (Some("host-1"), Some("host-3")));
    assert_promises_held(experiment).await;
}

#[tokio::test]
async fn match_that_loses_both_members_is_reported_and_not_restarted() {
    let context = TestContext::acquire_context("lost-match");
    let mut testbed = context.start_testbed(4).await;
    let mut experiment = start_match(&mut testbed).await;
    let first_epoch = experiment.matches[0].epoch;

    experiment.stop_hosts("stop", &[0, 1]).unwrap();
    experiment.restart_hosts(&[0, 1], DiskContent::Old).await.unwrap();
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
    // The spares survive, but only a member can take over, so the checker must report P6 too.
    let violations = &report.verdict.violations;
    assert_eq!(violations.count_violations("P6"), 1, "{report}");
    assert!(
        violations.counts.keys().all(|kind| matches!(kind.get_promise(), "P5" | "P6")),
        "{report}"
    );
    let epochs = &report.recording.unwrap().matches[0].timeline.epochs;
    assert_eq!(epochs.last().unwrap().epoch.0, first_epoch);
}
