//! One test for each behaviour. The comment at the start of each program says what it checks.

use understudy_protocol::program::ExitStatus::{Exited, Signaled};
use understudy_protocol::program::{Port, Transport};
use understudy_supervisor::runner::RunnerOptions;

use crate::harness::{Guest, check_replay};

macro_rules! define_tests {
    ($($(#[$attribute:meta])* $name:ident: $command:literal $(=> $status:expr)?,)*) => {$(
        $(#[$attribute])*
        #[test]
        fn $name() {
            let expected_status = None$(.or(Some($status)))?.unwrap_or(Exited(0));
            Guest::build_command($command).check_conformance(expected_status);
        }
    )*};
}

define_tests! {
    clocks: "clocks.c",
    clocks_in_a_static_program: "clocks.c -static",
    calibration: "calibration.c",
    sleeps: "sleeps.c",
    timerfd: "timerfd.c",
    interval_timers: "interval_timers.c",
    posix_timers: "posix_timers.c",
    many_timers: "many_timers.c",

    signalfd: "signalfd.c",
    temporary_signal_masks: "temporary_signal_masks.c",
    signal_frame: "signal_frame.c",
    signal_restart: "signal_restart.c",
    alternate_stack: "alternate_stack.c",
    alternate_stack_in_a_static_pie: "alternate_stack.c -static-pie",
    reserved_signals: "reserved_signals.c",
    /// The kind of failure in google/gvisor#12518.
    synchronous_faults: "synchronous_faults.c",
    write_barrier: "write_barrier.c",
    exit_by_abort: "fatal_signal.c abort" => Signaled(6),
    exit_by_blocked_fault: "fatal_signal.c fault" => Signaled(11),
    exit_by_termination: "fatal_signal.c kill" => Signaled(15),
    sigkill_to_the_process_stops_its_sender: "fatal_signal.c sigkill_process" => Signaled(9),
    sigkill_to_another_thread_stops_its_sender: "fatal_signal.c sigkill_thread" => Signaled(9),
    sigterm_without_a_handler_stops_its_sender: "fatal_signal.c sigterm" => Signaled(15),

    futex_operations: "futex_operations.c",
    mutexes: "mutexes.c",
    mutexes_in_a_static_program: "mutexes.c -static",
    data_race: "data_race.c",
    thread_lifecycle: "thread_lifecycle.c" => Exited(7),
    thread_lifecycle_at_a_fixed_address: "thread_lifecycle.c -no-pie" => Exited(7),
    xsave: "xsave.c",
    x87_saves: "x87_saves.c",
    alignment_check: "alignment_check.c",
    counter_jitter: "counter_jitter.c",
    segment_bases: "segment_bases.c",
    exceptions: "exceptions.cpp",
    /// The kind of failure in shadow/shadow#1968.
    spin_on_memory: "waiting_loops.c pause",
    /// The kind of failure in shadow/shadow#3371.
    spin_on_sched_yield: "waiting_loops.c yield",
    spin_with_backoff: "waiting_loops.c backoff",
    spin_with_a_delay_loop: "waiting_loops.c delay",
    spin_with_a_million_polls_in_each_round: "waiting_loops.c counted",
    spin_that_starts_to_count: "changing_spin.c",
    spin_until_a_signal: "waiting_loops.c signal",
    spin_on_rdtsc: "waiting_loops.c rdtsc",
    spin_with_cpuid: "trapping_loops.c cpuid",
    spin_with_fnstenv: "trapping_loops.c fnstenv",
    spin_on_the_clock: "waiting_loops.c clock",
    /// The kind of failure in facebookexperimental/hermit#33.
    long_computation: "long_computation.c",

    epoll_modes: "epoll_modes.c",
    pipe: "streams.c pipe",
    socketpair: "streams.c socketpair",
    tcp_over_ipv4: "streams.c 127.0.0.1",
    tcp_over_ipv6: "streams.c ::1",
    tcp_by_host_name: "streams.c localhost",
    udp_over_ipv4: "datagrams.c 127.0.0.1",
    udp_over_ipv6: "datagrams.c ::1",

    written_files: "written_files.c",
    file_locks: "file_locks.c",
    file_mappings: "file_mappings.c",
    virtual_files: "virtual_files.c",
    machine_description: "machine_description.c",
    sqlite_with_a_rollback_journal: "sqlite_database.py delete",
    sqlite_with_a_write_ahead_log: "sqlite_database.py wal",

    anonymous_memory: "anonymous_memory.c",
    process_calls: "process_calls.c",
    thread_attributes: "thread_attributes.c",
    receive_threshold: "receive_threshold.c",
    host_properties: "host_properties.c",
    execve: "execve.c" => Exited(3),
    jit_with_writable_code: "generated_code.c writable",
    jit_with_toggled_protection: "generated_code.c toggled",
    unusual_instructions: "unusual_instructions.c",
    unusual_instructions_at_a_fixed_address: "unusual_instructions.c -no-pie",
    /// The kind of failure in shadow/shadow#1549.
    small_stack: "small_stack.c",
    /// The kind of failure in google/gvisor#10849.
    misleading_code: "misleading_code.c",
}

#[test]
fn a_calibration_before_listening_measures_real_time() {
    let mut guest = Guest::build_command("slow_calibration.c");
    guest.program.ports = vec![Port { transport: Transport::Udp, number: 4000 }];
    let options = RunnerOptions { measures_computation: true, ..RunnerOptions::default() };
    let runner = guest.run_to_exit(options);
    let transcript = runner.get_transcript();
    let stderr = String::from_utf8_lossy(&transcript.stderr);
    assert_eq!(transcript.status.exit_status, Some(Exited(0)), "{stderr}");
    check_replay(&runner, 5);
}

#[test]
fn free_space_falls_with_written_files() {
    Guest::build_command("free_space.c").run_repeatably(&Exited(0));
}

#[test]
fn dynamic_loading() {
    let plugin = Guest::build_command("plugin.c -shared -fPIC");
    let mut guest = Guest::build_command("dynamic_loading.c");
    guest.program.arguments.push(plugin.program.program.clone());
    guest.program.read_paths.push(plugin.program.program.clone());
    guest.check_conformance(Exited(0));
}

#[test]
fn all_randomness_follows_the_seed() {
    let guest = Guest::build_command("randomness.c");
    let first_values = String::from_utf8(guest.check_conformance(Exited(0)).stderr).unwrap();
    let runner = guest.run_to_exit(RunnerOptions { seed: [1; 32], ..RunnerOptions::default() });
    let second_values = String::from_utf8_lossy(&runner.get_transcript().stderr);
    assert_eq!(second_values.lines().count(), 9);
    for line in second_values.lines() {
        assert!(!first_values.contains(line), "both seeds give {line}");
    }
}

#[test]
fn unsupported_calls_fail_and_are_reported_once_by_name() {
    let transcript = Guest::build_command("unsupported_calls.c").run_repeatably(&Exited(0));
    let expected = [
        "io_uring_setup",
        "io_setup",
        "userfaultfd",
        "perf_event_open",
        "shmget",
        "syscall 1000",
        "writable shared mapping of a part of a file that is mapped twice",
    ];
    assert_eq!(transcript.unsupported_features, expected);
}

/// It has no native run, in which the signal could precede the wait.
#[test]
fn a_fatal_signal_goes_to_a_main_thread_that_waits_for_it() {
    Guest::build_command("awaited_termination.c").run_repeatably(&Exited(0));
}
