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
