//! Clocks advance with computation. The tests compare what a program measures with the CPU time of its
//! process, so they hold on a machine of any speed.

use std::time::Duration;

use understudy_protocol::program::ExitStatus::Exited;
use understudy_supervisor::runner::{LocalRunner, RunnerOptions};

use crate::harness::{Guest, check_replay};

/// The ticks of `timed_work.c`, and the time that they take at 30 Hz.
const TICK_COUNT: u64 = 90;
const RUN_TIME: Duration = Duration::from_secs(3);

fn run_measured(guest: &Guest) -> LocalRunner {
    let options = RunnerOptions { measures_computation: true, ..RunnerOptions::default() };
    let runner = guest.run_to_exit(options);
    let transcript = runner.get_transcript();
    let stderr = String::from_utf8_lossy(&transcript.stderr);
    assert_eq!(transcript.status.exit_status, Some(Exited(0)), "{stderr}");
    check_replay(&runner, 16);
    runner
}

/// Checks the tick rate and the measurement of `timed_work.c` with `arguments`. Returns the number of steps
/// beyond one for each tick and those of the start.
fn check_timed_work(arguments: &str) -> u64 {
    let mut runner = run_measured(&Guest::build_command(&format!("timed_work.c {arguments}")));
    let text = String::from_utf8_lossy(&runner.get_transcript().stdout);
    let measured = Duration::from_micros(text.parse().unwrap());
    let (elapsed, cpu_time) =
        (runner.get_elapsed_time(), runner.finish_measuring().get_step_times().total);
    let ratio = measured.div_duration_f64(cpu_time);
    assert!((0.7..1.3).contains(&ratio), "{arguments}: measured {measured:?} of {cpu_time:?}");
    assert!(elapsed < RUN_TIME + RUN_TIME / 10, "{arguments}: the ticks took {elapsed:?}");

    let idle_guest = Guest::build_command("timed_work.c fixed monotonic 0");
    let idle_runner = idle_guest.run_to_exit(RunnerOptions::default());
    runner.get_transcript().status.step.0 - idle_runner.get_transcript().status.step.0
}

macro_rules! define_budget_tests {
    ($($name:ident: $arguments:literal => $max_steps_per_tick:literal,)*) => {$(
        #[test]
        fn $name() {
            let extra_step_count = check_timed_work(concat!("budget ", $arguments));
            assert!(extra_step_count + TICK_COUNT < TICK_COUNT * $max_steps_per_tick, "{extra_step_count} extra steps");
        }
    )*};
}

define_budget_tests! {
    // Thousands of reads count as a busy-wait, whose fixed costs end a step after each millisecond.
    a_budget_of_tiny_jobs_holds_the_tick_rate: "monotonic 3000" => 7,
    a_budget_of_short_jobs_holds_the_tick_rate: "wall 100000" => 2,
    a_budget_of_long_jobs_holds_the_tick_rate: "monotonic 1000000" => 2,
    a_budget_of_cpu_time_holds_the_tick_rate: "thread 100000" => 2,
    a_budget_of_cycles_holds_the_tick_rate: "rdtsc 100000" => 2,
}

#[test]
fn a_tick_measures_its_work_without_further_steps() {
    assert_eq!(check_timed_work("fixed monotonic 3000000"), 0);
}

#[test]
fn a_tick_measures_the_work_of_another_thread_without_further_steps() {
    assert_eq!(check_timed_work("worker monotonic 3000000"), 0);
}

#[test]
fn the_slices_of_a_job_for_which_the_tick_waits_share_their_steps() {
    // The job has seven slices.
    let guest = Guest::build_command("parallel_loop.c 1 120000000 4");
    let runner = guest.run_to_exit(RunnerOptions::default());
    let idle_guest = Guest::build_command("parallel_loop.c 1 0 4");
    let idle_step = idle_guest.run_to_exit(RunnerOptions::default()).get_transcript().status.step;
    let extra_step_count = runner.get_transcript().status.step.0 - idle_step.0;
    assert!((4..=12).contains(&extra_step_count), "{extra_step_count} extra steps in 4 ticks");
}

#[test]
fn a_background_thread_that_reads_the_clock_shares_the_core_with_the_tick() {
    let runner = run_measured(&Guest::build_command("timed_work.c beside monotonic 100000"));
    let (elapsed, step) = (runner.get_elapsed_time(), runner.get_transcript().status.step);
    assert!(elapsed < RUN_TIME + RUN_TIME / 10, "the ticks took {elapsed:?}");
    assert!(step.0 > 3 * TICK_COUNT, "updates would wait for each of only {step} steps");
}

#[test]
fn the_cpu_clock_of_a_thread_counts_only_that_thread() {
    let guest = Guest::build_command("thread_clocks.c");
    guest.run_natively(&Exited(0));
    run_measured(&guest);
}

macro_rules! define_sleeping_worker_tests {
    ($($name:ident: $arguments:literal,)*) => {$(
        #[test]
        fn $name() {
            let guest = Guest::build_command(concat!("sleeping_worker.c ", $arguments));
            let elapsed = run_measured(&guest).get_elapsed_time();
            assert!(elapsed < RUN_TIME + RUN_TIME / 4, "the ticks took {elapsed:?}");
        }
    )*};
}

define_sleeping_worker_tests! {
    a_worker_that_sleeps_holds_the_tick_rate: "sleep 1000 4000000 1",
    a_worker_with_a_poll_timeout_holds_the_tick_rate: "poll 1000 4000000 1",
    a_worker_with_a_select_timeout_holds_the_tick_rate: "select 100 4000000 1",
    a_worker_with_a_futex_timeout_holds_the_tick_rate: "futex 1000 4000000 1",
    a_worker_with_a_relative_timer_holds_the_tick_rate: "timerfd 1000 4000000 1",
    a_worker_with_a_socket_timeout_holds_the_tick_rate: "socket 1000 4000000 1",
    a_worker_with_short_jobs_holds_the_tick_rate: "sleep 300 700000 1",
    a_worker_with_long_jobs_holds_the_tick_rate: "sleep 1000 60000000 1",
    a_worker_with_irregular_jobs_holds_the_tick_rate: "sleep 1000 15000000 4",
}

#[test]
fn a_worker_that_spins_with_backoff_holds_the_tick_rate() {
    let runner = run_measured(&Guest::build_command("backoff_worker.c"));
    assert_eq!(runner.get_transcript().preemption_count, 0);
    let elapsed = runner.get_elapsed_time();
    assert!(elapsed < RUN_TIME + RUN_TIME / 2, "the ticks took {elapsed:?}");
}

/// What `mixed_clock_reads.c` prints for each tick, and the CPU time of the run.
struct MixedRun {
    job_counts: Vec<u64>,
    read_microseconds: Vec<u64>,
    cpu_time: Duration,
}

fn run_mixed_reads(arguments: &str) -> MixedRun {
    run_mixed_command(&format!("mixed_clock_reads.c {arguments}"))
}

fn run_mixed_command(command: &str) -> MixedRun {
    let mut runner = run_measured(&Guest::build_command(command));
    let (job_counts, read_microseconds) = String::from_utf8_lossy(&runner.get_transcript().stdout)
        .lines()
        .map(|line| line.split_once(' ').unwrap())
        .map(|(first, second)| (first.parse::<u64>().unwrap(), second.parse::<u64>().unwrap()))
        .unzip();
    let cpu_time = runner.finish_measuring().get_step_times().total;
    MixedRun { job_counts, read_microseconds, cpu_time }
}

fn find_median(mut values: Vec<u64>) -> u64 {
    values.sort_unstable();
    values[values.len() / 2]
}

#[test]
fn a_budget_and_a_loop_of_bare_reads_have_separate_estimates() {
    for order in ["reads_first", "budget_first"] {
        let run = run_mixed_reads(&format!("{order} 1000 1 90"));
        let job_time = run.cpu_time / run.job_counts.iter().sum::<u64>() as u32;
        let budget_time = job_time * find_median(run.job_counts) as u32;
        assert!(budget_time < Duration::from_millis(10), "{order}: 5 ms took {budget_time:?}");
        let microseconds = find_median(run.read_microseconds);
        assert!(microseconds < 1_000, "{order}: 1,000 reads measured {microseconds} µs");
    }
}

#[test]
fn two_loops_of_cpython_have_separate_estimates() {
    for order in ["reads_first", "budget_first"] {
        let run = run_mixed_command(&format!("mixed_clock_reads.py {order} 1000"));
        let job_time = run.cpu_time / run.job_counts.iter().sum::<u64>() as u32;
        let budget_time = job_time * find_median(run.job_counts) as u32;
        assert!(budget_time < Duration::from_millis(12), "{order}: 5 ms took {budget_time:?}");
        let microseconds = find_median(run.read_microseconds);
        assert!(microseconds < 2_000, "{order}: 1,000 reads measured {microseconds} µs");
    }
}

#[test]
fn an_occasional_budget_ends_early_in_a_light_server_with_many_reads() {
    for order in ["reads_first", "budget_first", "one_site"] {
        let run = run_mixed_reads(&format!("{order} 300 400 1200"));
        let job_count = run.job_counts.into_iter().max().unwrap();
        assert!(job_count <= 100, "{order}: {job_count} jobs of 0.25 ms ran in 5 ms");
    }
}

#[test]
fn a_loop_with_a_fixed_read_count_is_not_charged_as_a_busy_wait() {
    let microseconds = find_median(run_mixed_reads("reads_first 40000 0 30").read_microseconds);
    assert!(microseconds < 12_000, "40,000 reads measured {microseconds} µs");
}

#[test]
fn the_clock_follows_threads_that_wake_each_other_without_reading_it() {
    for arguments in ["1000000", "10000", "threads 100000"] {
        let mut runner =
            run_measured(&Guest::build_command(&format!("job_pipeline.c {arguments}")));
        let elapsed = runner.get_elapsed_time();
        let cpu_time = runner.finish_measuring().get_step_times().total;
        assert!(
            cpu_time < Duration::from_secs(3),
            "1 s of ticks took {elapsed:?}, and {cpu_time:?} of CPU"
        );
    }
}

macro_rules! define_polled_lock_tests {
    ($($name:ident: $kind:literal,)*) => {$(
        #[test]
        fn $name() {
            for thread_count in [1, 2] {
                run_measured(&Guest::build_command(&format!("polled_lock.c {} {thread_count}", $kind)));
            }
        }
    )*};
}

define_polled_lock_tests! {
    a_polled_spinlock_is_free_for_other_threads: "spinlock",
    a_polled_yielding_spinlock_is_free_for_other_threads: "yielding_spinlock",
    a_polled_mutex_is_free_for_other_threads: "mutex",
    a_polled_mutex_whose_owner_yields_is_free_for_other_threads: "yield_under_mutex",
    a_polled_mutex_whose_owner_sleeps_is_free_for_other_threads: "sleep_under_mutex",
    a_polled_lock_that_is_free_at_one_is_free_for_other_threads: "inverted",
    a_polled_counter_of_permits_is_free_for_other_threads: "permits",
    a_polled_semaphore_is_free_for_other_threads: "semaphore",
}

#[test]
fn a_polled_semaphore_is_free_for_a_thread_that_sleeps_between_attempts() {
    run_measured(&Guest::build_command("polled_lock.c trywait 1"));
}

#[test]
fn a_thread_that_wakes_a_worker_keeps_running_while_it_holds_a_spinlock() {
    run_measured(&Guest::build_command("wake_under_spinlock.c"));
}

#[test]
fn a_polled_lock_with_a_condition_variable_is_free_for_other_threads() {
    run_measured(&Guest::build_command("polled_lock.c condition 1"));
}

/// Checks what `parallel_loop.c` with `arguments` measures after its first third, against the CPU time of those ticks.
fn check_parallel_loop(arguments: &str, tick_count: usize) {
    let guest = Guest::build_command(&format!("parallel_loop.c {arguments} {tick_count}"));
    let options = RunnerOptions { measures_computation: true, ..RunnerOptions::default() };
    let mut runner = LocalRunner::new(guest.program.clone(), options).unwrap();
    let (mut cpu_time, mut start_length) = (Duration::ZERO, None);
    while runner.get_transcript().status.exit_status.is_none() {
        runner.run_step().unwrap();
        let stdout = &runner.get_transcript().stdout;
        if start_length.is_some() {
            cpu_time += runner.get_step_cpu_time();
        } else if stdout.split(|&byte| byte == b'\n').count() > tick_count / 3 {
            start_length = Some(stdout.len());
        }
    }
    let text = String::from_utf8_lossy(&runner.get_transcript().stdout[start_length.unwrap()..]);
    let measured = Duration::from_micros(text.lines().map(|it| it.parse::<u64>().unwrap()).sum());
    let ratio = measured.div_duration_f64(cpu_time);
    assert!((0.75..1.25).contains(&ratio), "{arguments}: measured {measured:?} of {cpu_time:?}");
}

#[test]
fn a_tick_measures_a_parallel_loop_that_overloads_it() {
    check_parallel_loop("1 60000000", 9);
    check_parallel_loop("4 60000000", 9);
}

#[test]
fn a_tick_measures_a_parallel_loop_that_fits_in_one_slice() {
    check_parallel_loop("1 5000000", 60);
    check_parallel_loop("4 5000000", 60);
    check_parallel_loop("16 5000000", 60);
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "X8: 5 ms took")]
    fn two_loops_with_one_call_stack_have_separate_estimates() {
        let run = run_mixed_reads("one_stack 1000 1 90");
        let job_time = run.cpu_time / run.job_counts.iter().sum::<u64>() as u32;
        let budget_time = job_time * find_median(run.job_counts) as u32;
        let microseconds = find_median(run.read_microseconds);
        assert!(
            budget_time < Duration::from_millis(10) && microseconds < 1_000,
            "X8: 5 ms took {budget_time:?}, and 1,000 reads measured {microseconds} µs"
        );
    }
}
