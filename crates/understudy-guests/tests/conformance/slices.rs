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
use understudy_supervisor::runner::{LocalRunner, PlayerTranscript, RunnerOptions, Transcript};

use crate::harness::{Guest, TIMEOUT, check_replay};

const RESTORE_COUNT: u64 = 6;
/// Twice the nominal CPU time of a slice.
const SLOW_SLICE_TIME: Duration = Duration::from_millis(4);
/// The interval of the ticks, and one such slice.
const MAX_GAP: Duration = Duration::from_millis(38);
/// Target T14, in the CPU time of calibrated slices.
const MAX_MEASURED_GAP: Duration = Duration::from_millis(45);
/// The CPU time of translated code that stands for a hang timeout of 1 s.
const TRANSLATED_HANG_TIME: Duration = Duration::from_secs(3);
/// The length of a `rep` instruction of the job `copy`.
const COPY_BYTES: u64 = 16 << 20;

fn build_server(command: &str) -> (ProgramSpec, TempDir) {
    let directory = TempDir::new().unwrap();
    (build_job_server(command, find_free_port().unwrap(), directory.path()).unwrap(), directory)
}

/// Runs the job of `command` after `warm_up_time`, with measured slices, and compares its result and its replay.
/// Returns the longest gap between the updates meanwhile.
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

fn check_measured_gaps(jobs: &[&str], warm_up_time: Duration) {
    for job in jobs {
        let gap = check_background_job(&format!("background_job.c {job}"), warm_up_time);
        println!("{job}: the longest gap is {gap:?}");
        assert!(gap <= MAX_MEASURED_GAP, "{job}: a gap of {gap:?}");
    }
}

/// Runs `job` of `background_job.c` in virtual time, in which each slice takes [`SLOW_SLICE_TIME`]. No tick may wait for
/// more than one slice.
fn check_tick_order(job: &str, warm_up_time: Duration) {
    let (program, _directory) = build_server(&format!("background_job.c {job}"));
    let mut player = RunnerPlayer::join_server(&program, RunnerOptions::default()).unwrap();
    player.play_for(warm_up_time).unwrap();
    let (_, mut tick_time) = player.receive_update().unwrap();
    player.send_text("job").unwrap();
    let runner = &mut player.runner;
    while runner.get_transcript().players[0].updates.last().unwrap().starts_with(b"0 ") {
        let count_work = |it: &Transcript| (it.slice_count, it.players[0].updates.len());
        let (slice_count, update_count) = count_work(runner.get_transcript());
        runner.run_step().unwrap();
        let (new_slice_count, new_update_count) = count_work(runner.get_transcript());
        runner.pass_time(SLOW_SLICE_TIME * (new_slice_count - slice_count) as u32);
        let gap = runner.get_elapsed_time() - tick_time;
        assert!(gap <= MAX_GAP, "{job}: a gap of {gap:?} at slice {new_slice_count}");
        if new_update_count > update_count {
            tick_time += gap;
        }
    }
}

/// Returns the bytes that `job` of `background_job.c` processes in each of its slices, without the leading zeros.
fn list_slice_bytes(job: &str, warm_up_time: Duration, options: RunnerOptions) -> Vec<u64> {
    let (program, _directory) = build_server(&format!("background_job.c {job}"));
    let mut player = RunnerPlayer::join_server(&program, options).unwrap();
    player.play_for(warm_up_time).unwrap();
    player.send_text("query").unwrap();
    player.send_text("job").unwrap();
    let (mut slice_bytes, mut total_bytes) = (Vec::new(), 0);
    loop {
        let slice_count = player.runner.get_transcript().slice_count;
        let (update, _) = player.receive_update().unwrap();
        let new_total_bytes: u64 = update.rsplit(' ').next().unwrap().parse().unwrap();
        slice_bytes.extend((new_total_bytes > 0).then_some(new_total_bytes - total_bytes));
        total_bytes = new_total_bytes;
        if update.starts_with("1 ") {
            return slice_bytes;
        }
        // A step ends after one slice while a thread waits for inputs.
        if player.runner.get_transcript().slice_count == slice_count {
            player.runner.run_step().unwrap();
        }
        player.send_text("query").unwrap();
    }
}

/// Checks the order of ticks and slices, and that no slice of a job processes more than its number of bytes. No slice is
/// calibrated, so those bounds follow from the initial count, and stand for 1 to 5 ms.
fn check_jobs_in_c(jobs: &[(&str, u64)], warm_up_time: Duration) {
    for &(job, max_bytes) in jobs {
        check_tick_order(job, warm_up_time);
        let slice_bytes = list_slice_bytes(job, warm_up_time, RunnerOptions::default());
        let is_bounded = slice_bytes.iter().all(|&bytes| bytes <= max_bytes);
        assert!(is_bounded && slice_bytes.len() >= 50, "{job}: {slice_bytes:?}");
    }
}

#[test]
fn a_background_job_delays_no_tick() {
    let jobs = [("sort 150", 1 << 20), ("sum 3000", 1 << 20), ("copy 30", COPY_BYTES)];
    check_jobs_in_c(&jobs, Duration::ZERO);
    // The job reports a copy at its end, so only their number shows that slices end within one.
    let slice_count = list_slice_bytes("copy 30", Duration::ZERO, RunnerOptions::default()).len();
    assert!(slice_count as u64 >= 60 * COPY_BYTES / (9 << 20), "{slice_count} slices");
}

#[test]
fn a_background_job_of_large_syscalls_delays_no_tick() {
    let jobs = [("read 200", 3 << 20), ("random 200", 3 << 20), ("map 500", 5 << 20)];
    check_jobs_in_c(&jobs, Duration::ZERO);
}

/// `scripts/test` ignores a failure of this test and the next (TT1).
#[test]
fn measured_slices_of_a_background_job_delay_no_tick() {
    check_measured_gaps(&["sort 150", "sum 3000", "copy 300"], Duration::ZERO);
}

#[test]
fn measured_slices_of_large_syscalls_delay_no_tick() {
    check_measured_gaps(&["read 200", "random 200", "map 500"], Duration::ZERO);
}

#[test]
fn measured_slices_of_scans_or_single_steps_delay_no_tick() {
    check_measured_gaps(&["scan 3000", "flags 100000"], Duration::ZERO);
}

#[test]
fn measured_slices_of_the_first_job_of_a_worker_delay_no_tick() {
    check_measured_gaps(&["sort 150"], WARM_UP_TIME);
}

#[test]
fn background_jobs_give_their_native_results_and_replay() {
    let jobs = ["sort 150", "sum 3000", "copy 300", "read 200", "random 200", "map 500"];
    for job in jobs.into_iter().chain(["table 100000"]) {
        check_background_job(&format!("background_job.c {job}"), Duration::ZERO);
    }
}

#[test]
fn a_background_job_of_scans_or_single_steps_delays_no_tick() {
    check_jobs_in_c(&[("scan 300", 1 << 19), ("flags 100000", 8 << 10)], Duration::ZERO);
}

/// Other load only shortens these slices. The bound holds unless a page fault takes less than 0.1 µs.
#[test]
fn a_background_job_of_page_faults_delays_no_tick() {
    for job in ["table 100000", "mapped_table 100000"] {
        let options = RunnerOptions { measures_computation: true, ..RunnerOptions::default() };
        let slice_bytes = list_slice_bytes(job, Duration::from_secs(1), options);
        let page_counts = Vec::from_iter(slice_bytes.iter().map(|bytes| bytes / 4_096));
        assert!(page_counts[0] <= 2_048, "{job}: {page_counts:?}");
        assert!(page_counts.iter().all(|&count| count <= 30_000), "{job}: {page_counts:?}");
    }
}

/// Checks that `file_name` succeeds natively and under the runtime, and that its log replays.
fn check_long_transfers(file_name: &str) {
    let guest = Guest::build_command(file_name);
    guest.run_natively(&ExitStatus::Exited(0));
    let runner = guest.run_to_exit(RunnerOptions::default());
    let Transcript { status, stderr, .. } = runner.get_transcript();
    assert_eq!(status.exit_status, Some(ExitStatus::Exited(0)), "{}", stderr.escape_ascii());
    check_replay(&runner, status.step.0.div_ceil(2 * RESTORE_COUNT).max(1));
}

#[test]
fn a_long_read_or_write_stays_whole() {
    check_long_transfers("long_transfers.c");
}

#[test]
fn a_truncation_by_path_waits_for_a_long_write() {
    check_long_transfers("concurrent_saves.c");
}

#[test]
#[should_panic(expected = "TS2: no other thread has run")]
fn other_threads_run_during_a_long_read_or_write() {
    let runner = Guest::build_command("long_transfers.c parts").run_to_exit(Default::default());
    let Transcript { status, stderr, .. } = runner.get_transcript();
    let stderr = String::from_utf8_lossy(stderr);
    assert!(!stderr.contains("argument_count == 1"), "TS2: no other thread has run");
    assert_eq!(status.exit_status, Some(ExitStatus::Exited(0)), "{stderr}");
}

#[test]
fn a_distant_cpu_limit_causes_no_preemption_of_a_single_thread() {
    let runner = Guest::build_command("distant_cpu_limit.c").run_to_exit(RunnerOptions::default());
    let transcript = runner.get_transcript();
    assert_eq!(transcript.status.exit_status, Some(ExitStatus::Exited(0)));
    assert_eq!((transcript.preemption_count, transcript.slice_count), (0, 0));
}

/// Returns the slices of 20 ticks of `heavy_tick.c` in `mode`, after `earlier_tick_count`.
fn count_slices_of_later_ticks(mode: &str, earlier_tick_count: u32) -> u64 {
    let (program, _directory) = build_server(&format!("heavy_tick.c {mode}"));
    let options = RunnerOptions { digest_interval: Some(4), ..RunnerOptions::default() };
    let mut player = RunnerPlayer::start_server(&program, options).unwrap();
    let [first_count, last_count] = [earlier_tick_count, 20].map(|tick_count| {
        (0..tick_count).for_each(|_| drop(player.receive_update().unwrap()));
        player.runner.get_transcript().slice_count
    });
    check_replay(&player.runner, player.runner.get_transcript().status.step.0 / RESTORE_COUNT + 1);
    last_count - first_count
}

#[test]
fn a_long_tick_becomes_native_although_it_never_sleeps() {
    assert_eq!(count_slices_of_later_ticks("late", 60), 0);
}

#[test]
fn a_long_tick_becomes_native_although_another_thread_wakes() {
    assert_eq!(count_slices_of_later_ticks("timer", 60), 0);
}

#[test]
fn a_tick_on_the_thread_of_a_scheduler_becomes_native_only_after_it_has_long_been_late() {
    assert_ne!(count_slices_of_later_ticks("scheduler", 60), 0);
    assert_eq!(count_slices_of_later_ticks("scheduler", 200), 0);
}

#[test]
fn a_tick_that_spins_for_another_thread_stays_translated() {
    assert_ne!(count_slices_of_later_ticks("spinning", 60), 0);
}

#[test]
fn the_first_job_of_a_worker_with_short_runs_delays_no_tick() {
    check_jobs_in_c(&[("sort 150", 1 << 20)], WARM_UP_TIME);
}

#[test]
fn a_background_job_is_neither_a_hang_nor_an_overload() {
    let (mut program, _directory) = build_server("background_job.c sum 1000000000");
    program.hang_timeout_seconds = 1;
    let mut player = RunnerPlayer::start_server(&program, RunnerOptions::default()).unwrap();
    player.send_text("job").unwrap();
    player.play_for(2 * TRANSLATED_HANG_TIME).unwrap();
    let monitor = player.runner.finish_measuring();
    assert!(monitor.get_step_times().total > TRANSLATED_HANG_TIME * 3 / 2);
    assert_eq!(monitor.get_report(), None);
}

/// Returns how and when `idle_spin.c` has ended in `mode`, if it has within twice the hang timeout of translated code.
fn run_idle_spin(mode: &str) -> Option<(ExitStatus, Duration)> {
    let (mut program, _directory) = build_server(&format!("idle_spin.c {mode}"));
    program.hang_timeout_seconds = 1;
    let mut runner = RunnerPlayer::start_server(&program, RunnerOptions::default()).unwrap().runner;
    runner.run_for(TRANSLATED_HANG_TIME * if mode == "late" { 4 } else { 2 }).unwrap();
    Some((runner.get_transcript().status.exit_status.clone()?, runner.get_elapsed_time()))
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
    let Some((ExitStatus::Aborted(reason), time)) = &status else { panic!("{status:?}") };
    assert!(reason.contains("hung"), "{status:?}");
    assert!(*time >= TRANSLATED_HANG_TIME * 9 / 10, "the overhead has counted: {status:?}");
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

    /// No measurement can precede the slice in which the faults begin, and they may begin at its very end.
    #[test]
    #[should_panic(expected = "SL7: the slices touch")]
    fn page_faults_after_a_computation_delay_no_tick() {
        let options = RunnerOptions::default();
        let slice_bytes = list_slice_bytes("late_table 100000", Duration::from_secs(1), options);
        let page_count = slice_bytes.iter().take(2).sum::<u64>() / 4_096;
        assert!(page_count <= 60_000, "SL7: the slices touch {page_count} pages");
    }

    #[test]
    #[should_panic(expected = "TS1: the CPU timer")]
    fn a_tick_that_only_once_spins_for_another_thread_needs_no_timer_preemption() {
        let (program, _directory) = build_server("heavy_tick.c once");
        let mut player = RunnerPlayer::join_server(&program, RunnerOptions::default()).unwrap();
        (0..110).for_each(|_| drop(player.receive_update().unwrap()));
        let count = player.runner.get_transcript().preemption_count;
        assert_eq!(count, 0, "TS1: the CPU timer has preempted the tick");
    }
}
