//! A thread gets a lock that others keep taking, without a preemption, and equally in a replay.

use std::time::Duration;

use understudy_protocol::log::MachineVersion;
use understudy_protocol::program::ExitStatus::Exited;
use understudy_supervisor::runner::RunnerOptions;

use crate::harness::{Guest, check_replay};

const TRY_LOCKS: &str = "exchange inverted tested bit inverted_bit permits entries owner checked \
                         spinlock trywait trylock readers biased try_rwlock";
const BLOCKING_LOCKS: &str = "mutex semaphore rwlock condition";
const SPINNING_POLLERS: [&str; 4] = ["plain", "delay", "reference", "nested"];

const RESTORE_COUNT: u64 = 4;

fn check_lock(guest: &Guest) {
    check_lock_on_machine(guest, MachineVersion::CURRENT);
}

fn check_lock_on_machine(guest: &Guest, version: MachineVersion) {
    println!("{:?}", guest.program.arguments);
    let options = RunnerOptions { machine_version: Some(version), ..RunnerOptions::default() };
    let runner = guest.run_to_exit(options);
    assert_eq!(runner.get_transcript().status.exit_status, Some(Exited(0)));
    check_replay(&runner, runner.get_transcript().status.step.0.div_ceil(RESTORE_COUNT));
}

/// Runs `lock_matrix.cpp` with each of `locks`. `seed` selects the optimization and the pollers of each run.
fn check_locks(locks: &str, waiter: &str, pollers: &[&str], mut seed: u64) {
    let mut draw_number = |bound: usize| {
        seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (seed >> 33) as usize % bound
    };
    let mut guests = ["lock_matrix.cpp -O2", "lock_matrix.cpp -O0"].map(Guest::build_command);
    for lock in locks.split(' ') {
        let guest = &mut guests[draw_number(2)];
        let (poller, poller_count) =
            (pollers[draw_number(pollers.len())], ["1", "2"][draw_number(2)]);
        guest.program.arguments = [lock, waiter, poller, poller_count].map(String::from).into();
        check_lock(guest);
    }
}

macro_rules! define_matrix_tests {
    ($($name:ident: $locks:expr, $waiter:literal, $pollers:expr, $seed:literal;)*) => {$(
        #[test]
        fn $name() {
            check_locks($locks, $waiter, &$pollers, $seed);
        }
    )*};
}

define_matrix_tests! {
    a_spinning_waiter_gets_every_polled_lock: TRY_LOCKS, "spin", SPINNING_POLLERS, 1;
    a_pausing_waiter_gets_every_polled_lock: TRY_LOCKS, "pause", SPINNING_POLLERS, 2;
    a_counting_waiter_gets_every_polled_lock: TRY_LOCKS, "count", SPINNING_POLLERS, 3;
    a_yielding_waiter_gets_every_polled_lock: TRY_LOCKS, "yield", SPINNING_POLLERS, 4;
    a_waiter_that_reads_the_clock_gets_every_polled_lock: TRY_LOCKS, "clock", SPINNING_POLLERS, 5;
    a_sleeping_waiter_gets_every_polled_lock: TRY_LOCKS, "sleep", SPINNING_POLLERS, 6;
    a_blocking_waiter_gets_every_polled_lock: BLOCKING_LOCKS, "spin", SPINNING_POLLERS, 7;
    a_waiter_gets_every_lock_whose_owner_sleeps: BLOCKING_LOCKS, "spin", ["sleep"], 8;
    a_waiter_gets_every_lock_whose_owner_wakes_a_worker: BLOCKING_LOCKS, "spin", ["dispatch"], 9;
}

#[test]
fn every_waiter_gets_a_lock_whose_free_value_is_ambiguous() {
    let mut guest = Guest::build_command("lock_matrix.cpp -O0");
    for waiter in ["spin", "yield", "clock", "sleep"] {
        guest.program.arguments = ["negative", waiter, "plain", "1"].map(String::from).into();
        check_lock(&guest);
    }
}

#[test]
fn a_counting_waiter_of_an_ambiguous_lock_is_not_preempted() {
    check_lock(&Guest::build_command("lock_matrix.cpp -O0 negative count plain 1"));
}

#[test]
fn a_handoff_under_a_spinlock_causes_no_preemption() {
    Guest::build_command("helping_waker.c").check_conformance(Exited(0));
}

#[test]
fn a_lock_with_a_condition_variable_and_a_slow_owner_is_available() {
    Guest::build_command("lock_matrix.cpp condition spin long_sleep 1").run_repeatably(&Exited(0));
}

#[test]
fn a_counting_writer_gets_a_lock_whose_readers_count_up_or_down() {
    check_lock(&Guest::build_command("lock_matrix.cpp -O0 additive count plain 1"));
    check_lock(&Guest::build_command("lock_matrix.cpp -O0 biased count plain 1"));
}

#[test]
fn a_counting_writer_gets_a_lock_of_two_polling_readers() {
    check_lock(&Guest::build_command("lock_matrix.cpp try_rwlock count plain 2"));
}

#[test]
fn a_poller_that_finds_a_job_under_a_spinlock_causes_no_preemption() {
    check_lock(&Guest::build_command("job_under_spinlock.c"));
}

#[test]
fn frequent_handoffs_are_not_all_single_stepped() {
    check_lock(&Guest::build_command("frequent_handoffs.c"));
}

#[test]
fn the_trials_and_probes_of_the_third_machine_still_replay() {
    for command in [
        "lock_matrix.cpp -O0 negative spin plain 1",
        "lock_matrix.cpp try_rwlock count plain 2",
        "job_under_spinlock.c",
        "helping_waker.c",
    ] {
        check_lock_on_machine(&Guest::build_command(command), MachineVersion::Third);
    }
}

/// Checks that the guest `command`, whose sleeps take `sleep_time`, has no preemption and loses little time.
fn check_tick_rate(command: &str, sleep_time: Duration) {
    let options = RunnerOptions { measures_computation: true, ..RunnerOptions::default() };
    let guest = Guest::build_command(command);
    let runner = guest.run_to_exit(options);
    assert_eq!(runner.get_transcript().status.exit_status, Some(Exited(0)));
    let elapsed = runner.get_elapsed_time();
    assert!(elapsed < sleep_time + Duration::from_millis(800), "{command} took {elapsed:?}");
    check_replay(&runner, runner.get_transcript().status.step.0.div_ceil(RESTORE_COUNT));
}

#[test]
fn a_handoff_does_not_end_in_a_floating_point_loop() {
    check_tick_rate("counting_spinlock.c integrate", Duration::from_millis(200));
}

#[test]
fn a_worker_that_spins_late_in_a_handoff_is_not_preempted() {
    check_tick_rate("counting_spinlock.c late", Duration::from_millis(200));
}

#[test]
fn a_poller_whose_job_needs_a_counting_spinlock_is_not_preempted() {
    check_tick_rate("counting_spinlock.c nested", Duration::from_millis(3_333));
}

#[test]
fn a_worker_that_spins_beside_a_contended_mutex_is_not_preempted() {
    check_tick_rate("exhausted_probes.c 0", Duration::from_millis(200));
    check_tick_rate("exhausted_probes.c 8", Duration::from_millis(200));
}
