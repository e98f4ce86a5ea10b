//! A background thread shares the core with the tick, and its time slices end equally in every replica.

use std::time::Duration;

use understudy_protocol::program::ExitStatus::Exited;
use understudy_supervisor::runner::{LocalRunner, RunnerOptions};

use crate::harness::{Guest, TIMEOUT, check_replay};

const RESTORE_COUNT: u64 = 6;

/// Runs the `command` of a program like `background_job.c`. Returns the longest gap between its ticks.
fn check_background_job(command: &str) -> Duration {
    let guest = Guest::build_command(command);
    let options = RunnerOptions {
        measures_computation: true,
        digest_interval: Some(4),
        ..RunnerOptions::default()
    };
    let mut runner = LocalRunner::new(guest.program.clone(), options).unwrap();
    runner.run_until(TIMEOUT, |transcript| transcript.status.exit_status.is_some()).unwrap();
    let transcript = runner.get_transcript();
    let stderr = String::from_utf8_lossy(&transcript.stderr);
    assert_eq!(transcript.status.exit_status, Some(Exited(0)), "{stderr}");
    assert_eq!(String::from_utf8_lossy(&transcript.stdout), guest.run_natively(&Exited(0)));
    assert!(transcript.slice_count >= 50, "only {} slices", transcript.slice_count);
    check_replay(&runner, transcript.status.step.0 / RESTORE_COUNT);
    Duration::from_micros(stderr.split_whitespace().nth(1).unwrap().parse().unwrap())
}

#[test]
fn a_background_job_delays_no_tick() {
    for arguments in ["sort 150", "sum 3000", "copy 300"] {
        let gap = check_background_job(&format!("background_job.c {arguments}"));
        assert!(gap <= Duration::from_millis(45), "{arguments}: a gap of {gap:?}");
    }
}

#[test]
fn slices_of_cpython_are_exact() {
    check_background_job("background_job.py 200");
}

#[test]
fn slices_of_go_are_exact() {
    check_background_job("background_job.go 30");
}

#[test]
fn slices_of_node_are_exact() {
    check_background_job("background_job.mjs 40");
}

#[test]
fn slices_of_java_are_exact() {
    check_background_job("BackgroundJob.java 60");
}
