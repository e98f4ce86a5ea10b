//! A background thread shares the core with the tick, and its time slices end equally in every replica.

#[path = "../support/runner_player.rs"]
mod runner_player;

use std::time::Duration;

use runner_player::RunnerPlayer;
use tempfile::TempDir;
use understudy_guests::jobs::{
    JobPlayer, SocketPlayer, WARM_UP_TIME, build_job_server, find_free_port,
};
use understudy_protocol::program::{ExitStatus, Port, ProgramSpec, Transport};
use understudy_supervisor::runner::{LocalRunner, PlayerTranscript, RunnerOptions};

use crate::harness::{TIMEOUT, check_replay};

const RESTORE_COUNT: u64 = 6;
const MAX_GAP: Duration = Duration::from_millis(45);

fn build_server(command: &str) -> (ProgramSpec, TempDir) {
    let directory = TempDir::new().unwrap();
    (build_job_server(command, find_free_port().unwrap(), directory.path()).unwrap(), directory)
}

/// Runs the job of `command` after `warm_up_time`. Returns the longest gap between the updates meanwhile.
fn check_background_job(command: &str, warm_up_time: Duration) -> Duration {
    let (program, _directory) = build_server(command);
    let expected = SocketPlayer::start_native_server(&program).unwrap().run_job().unwrap();
    let options = RunnerOptions { digest_interval: Some(4), ..RunnerOptions::default() };
    let mut player = RunnerPlayer::start_server(&program, options).unwrap();
    player.play_for(warm_up_time).unwrap();
    let first_slice_count = player.runner.get_transcript().slice_count;
    let report = player.run_job().unwrap();
    assert_eq!(report.update, expected.update);
    let transcript = player.runner.get_transcript();
    let slice_count = transcript.slice_count - first_slice_count;
    assert!(slice_count >= 50, "{command}: only {slice_count} slices, {report}");
    check_replay(&player.runner, transcript.status.step.0 / RESTORE_COUNT);
    report.longest_gap
}

fn check_jobs_in_c(jobs: &[&str], warm_up_time: Duration) {
    for job in jobs {
        let gap = check_background_job(&format!("background_job.c {job}"), warm_up_time);
        println!("{job}: the longest gap is {gap:?}");
        assert!(gap <= MAX_GAP, "{job}: a gap of {gap:?}");
    }
}

#[test]
fn a_background_job_delays_no_tick() {
    check_jobs_in_c(&["sort 150", "sum 3000", "copy 300"], Duration::ZERO);
}

#[test]
fn a_background_job_of_large_syscalls_delays_no_tick() {
    check_jobs_in_c(&["read 200", "random 200", "map 500"], Duration::ZERO);
}

/// Checks all but the gap for the jobs of the two tests above, whose failures `scripts/test` ignores (TT1).
#[test]
fn background_jobs_give_their_native_results_and_replay() {
    for job in ["sort 150", "sum 3000", "copy 300", "read 200", "random 200", "map 500"] {
        check_background_job(&format!("background_job.c {job}"), Duration::ZERO);
    }
}

#[test]
fn a_background_job_of_scans_or_single_steps_delays_no_tick() {
    check_jobs_in_c(&["scan 3000", "flags 100000"], Duration::ZERO);
}

/// Returns the slices of 20 ticks of `heavy_tick.c` in `mode`, after 60 earlier ticks.
fn count_slices_of_later_ticks(mode: &str) -> u64 {
    let (program, _directory) = build_server(&format!("heavy_tick.c {mode}"));
    let options = RunnerOptions { digest_interval: Some(4), ..RunnerOptions::default() };
    let mut player = RunnerPlayer::start_server(&program, options).unwrap();
    let [first_count, last_count] = [60, 20].map(|tick_count| {
        (0..tick_count).for_each(|_| drop(player.receive_update().unwrap()));
        player.runner.get_transcript().slice_count
    });
    check_replay(&player.runner, player.runner.get_transcript().status.step.0 / RESTORE_COUNT + 1);
    last_count - first_count
}

#[test]
fn a_long_tick_becomes_native_although_it_never_sleeps() {
    assert_eq!(count_slices_of_later_ticks("late"), 0);
}

#[test]
fn a_long_tick_becomes_native_although_another_thread_wakes() {
    assert_eq!(count_slices_of_later_ticks("timer"), 0);
}

#[test]
fn a_tick_that_spins_for_another_thread_stays_translated() {
    assert_ne!(count_slices_of_later_ticks("spinning"), 0);
}

#[test]
fn the_first_job_of_a_worker_with_short_runs_delays_no_tick() {
    check_jobs_in_c(&["sort 150"], WARM_UP_TIME);
}

#[test]
fn a_background_job_is_neither_a_hang_nor_an_overload() {
    let (mut program, _directory) = build_server("background_job.c sum 1000000000");
    program.hang_timeout_seconds = 1;
    let mut player = RunnerPlayer::start_server(&program, RunnerOptions::default()).unwrap();
    player.send_text("job").unwrap();
    player.play_for(Duration::from_secs(3)).unwrap();
    let monitor = player.runner.finish_measuring();
    assert!(monitor.get_step_times().total > Duration::from_secs(2));
    assert_eq!(monitor.get_report(), None);
}

/// Returns how `idle_spin.c` has ended in `mode` after three times its hang timeout, if it has.
fn run_idle_spin(mode: &str) -> Option<ExitStatus> {
    let (mut program, _directory) = build_server(&format!("idle_spin.c {mode}"));
    program.hang_timeout_seconds = 1;
    let mut runner = RunnerPlayer::start_server(&program, RunnerOptions::default()).unwrap().runner;
    let duration = Duration::from_secs(if mode == "late" { 6 } else { 3 });
    runner.run_for(duration).unwrap();
    runner.get_transcript().status.exit_status.clone()
}

#[test]
fn a_long_idle_spin_is_no_hang_while_a_thread_waits_for_inputs() {
    assert_eq!(run_idle_spin("waiting"), None);
}

#[test]
fn a_job_is_no_hang_while_a_tick_that_never_blocks_sends_updates() {
    assert_eq!(run_idle_spin("late"), None);
}

#[test]
fn an_endless_computation_without_a_tick_is_a_hang() {
    assert_hung("counting");
}

#[test]
fn a_long_spin_of_the_tick_thread_is_a_hang() {
    assert_hung("stuck");
}

fn assert_hung(mode: &str) {
    let status = run_idle_spin(mode);
    assert!(matches!(&status, Some(ExitStatus::Aborted(it)) if it.contains("hung")), "{status:?}");
}

/// The threads of Redis spin for each other in each round. On one core of Linux that takes about 8 ms.
#[test]
fn threads_of_redis_that_spin_for_each_other_hand_over_within_a_slice() {
    const ROUND_COUNT: u32 = 100;
    const PLAYER_COUNT: u32 = 50;
    let port = Port { transport: Transport::Tcp, number: 6379 };
    let arguments = ["--io-threads", "2", "--protected-mode", "no", "--save", ""];
    let program = ProgramSpec {
        ports: vec![port],
        ..ProgramSpec::new("/usr/bin/redis-server", arguments.map(String::from).into())
    };
    let options = RunnerOptions { measures_computation: true, ..RunnerOptions::default() };
    let mut runner = LocalRunner::new(program, options).unwrap();
    runner.run_until(TIMEOUT, |transcript| !transcript.listening_ports.is_empty()).unwrap();
    let players = Vec::from_iter((0..PLAYER_COUNT).map(|_| runner.join_player(port)));
    runner.run_for(Duration::from_secs(1)).unwrap();
    let start_time = runner.get_elapsed_time();
    for round in 1..=ROUND_COUNT {
        for &player in &players {
            runner.send_input(player, format!("INCR {}\r\n", player.0).as_bytes());
        }
        let reply = format!(":{round}\r\n").into_bytes();
        let has_reply = |player: &PlayerTranscript| player.updates.last() == Some(&reply);
        runner.run_until(TIMEOUT, |transcript| transcript.players.iter().all(has_reply)).unwrap();
    }
    let round_time = (runner.get_elapsed_time() - start_time) / ROUND_COUNT;
    println!("a round takes {round_time:?}");
    assert!(round_time <= Duration::from_millis(16));
    check_replay(&runner, runner.get_transcript().status.step.0 / RESTORE_COUNT);
}

#[test]
fn slices_of_cpython_are_exact() {
    check_background_job("background_job.py 200", WARM_UP_TIME);
}

#[test]
fn slices_of_go_are_exact() {
    check_background_job("background_job.go 30", WARM_UP_TIME);
}

#[test]
fn slices_of_node_are_exact() {
    check_background_job("background_job.mjs 40", WARM_UP_TIME);
}

#[test]
fn slices_of_java_are_exact() {
    check_background_job("BackgroundJob.java 60", WARM_UP_TIME);
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "SL7: a gap of")]
    fn a_background_job_of_page_faults_delays_no_tick() {
        let (program, _directory) = build_server("background_job.c table 200000");
        let mut player = RunnerPlayer::start_server(&program, RunnerOptions::default()).unwrap();
        let gap = player.run_job().unwrap().longest_gap;
        assert!(gap <= MAX_GAP, "SL7: a gap of {gap:?}");
    }
}
