//! Instructions whose results depend on the CPU.

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use understudy_protocol::program::ExitStatus;
use understudy_supervisor::MatchProcess;
use understudy_supervisor::runner::{LocalHost, LocalRunner, ReplayError, Replayer, RunnerOptions};

use crate::harness::{Guest, TIMEOUT, check_replay};

/// The kinds of failure in eclipse-openj9/openj9#15865 and firedancer-io/firedancer#10921: code
/// that is selected for the CPU of one host.
#[test]
fn code_is_selected_for_the_virtual_cpu() {
    let transcript =
        Guest::build_command("cpu_dispatch.c").check_conformance(ExitStatus::Exited(0));
    let stderr = String::from_utf8(transcript.stderr).unwrap();
    assert!(stderr.ends_with("avx512f=0 rdrand=0 rdseed=0\n"), "{stderr}");
}

#[test]
fn code_that_is_selected_by_the_model_runs_on_the_host() {
    Guest::build_command("cpu_model.c").run_repeatably(&ExitStatus::Exited(0));
}

#[test]
fn the_in_use_bits_of_xgetbv_follow_from_the_registers() {
    Guest::build_command("in_use_bits.c").run_repeatably(&ExitStatus::Exited(0));
}

#[test]
fn calls_into_the_vsyscall_page_read_the_virtual_clock() {
    Guest::build_command("vsyscall.c -static").run_repeatably(&ExitStatus::Exited(0));
}

/// The kind of failure in rr-debugger/rr#3001, where the report is far from its cause.
#[test]
fn rdrand_is_found_in_memory_before_it_reaches_the_output() {
    check_hidden_drift("rdrand");
}

/// The kind of failure in rr-debugger/rr#2195. It needs two CPUs.
#[test]
fn a_cpu_number_from_lsl_is_found_in_memory_before_it_reaches_the_output() {
    check_hidden_drift("lsl");
}

#[test]
fn saves_of_the_x87_state_name_no_last_instruction() {
    let transcript = Guest::build_command("x87_saves.c").run_repeatably(&ExitStatus::Exited(0));
    let stderr = String::from_utf8(transcript.stderr).unwrap();
    assert_eq!(stderr.lines().filter(|line| line.ends_with(" = 0")).count(), 4, "{stderr}");
}

#[test]
fn an_endless_loop_with_cpuid_meets_the_hang_timeout() {
    let mut guest = Guest::build_command("trapping_loops.c cpuid endless");
    guest.program.hang_timeout_seconds = 1;
    let runner = guest.run_to_exit(RunnerOptions::default());
    let status = &runner.get_transcript().status.exit_status;
    assert!(matches!(status, Some(ExitStatus::Aborted(it)) if it.contains("hung")), "{status:?}");
}

#[test]
fn a_table_that_cgo_links_among_go_functions_is_not_patched() {
    for link_mode in ["-ldflags=-linkmode=external", "-buildmode=pie"] {
        let guest = Guest::build_command(&format!("cgo_table.go {link_mode}"));
        let runner = guest.run_to_exit(RunnerOptions::default());
        let transcript = runner.get_transcript();
        assert_eq!(transcript.status.exit_status, Some(ExitStatus::Exited(0)), "{link_mode}");
        assert_eq!(String::from_utf8_lossy(&transcript.stdout), "f 31\n", "{link_mode}");
        check_replay(&runner, 5);
    }
}

/// Runs the program on one CPU and its log on another, and checks the first differing steps.
fn check_hidden_drift(instruction: &str) {
    let guest = Guest::build_command(&format!("untrappable_instructions.c {instruction} -static"));
    let options = RunnerOptions { digest_interval: Some(1), ..RunnerOptions::default() };
    let mut runner = LocalRunner::new(guest.program.clone(), options).unwrap();
    pin_process(runner.get_process(), 0);
    runner.run_until(TIMEOUT, |it| !it.stdout.is_empty()).unwrap();
    let instruction_step = runner.get_transcript().status.step.get_next();
    runner.run_until(TIMEOUT, |it| !it.stderr.is_empty()).unwrap();
    let transcript = runner.get_transcript();

    let host = LocalHost::new().unwrap();
    let mut replayer = Replayer::new(runner.get_recording(), host, Vec::new()).unwrap();
    pin_process(replayer.get_process(), 1);
    let (mut expected_digests, mut memory_drift_step) = (transcript.memory_digests.iter(), None);
    let output_drift_step = loop {
        let status = match replayer.replay_step() {
            Err(ReplayError::Diverged(step)) => break step,
            result => result.unwrap().expect("the replay diverges before its end").status,
        };
        if status.memory_digest.is_some_and(|digest| expected_digests.next() != Some(&digest)) {
            memory_drift_step.get_or_insert(status.step);
        }
    };
    assert_eq!(output_drift_step, transcript.status.step);
    let memory_drift_step = memory_drift_step.expect("a memory digest differs");
    assert!((instruction_step..output_drift_step).contains(&memory_drift_step));
}

/// Restricts `process` to the CPU with `index` among those that this process may use.
fn pin_process(process: &MatchProcess, index: usize) {
    let allowed_cpus = sched_getaffinity(None).unwrap();
    let cpu = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed_cpus.is_set(cpu)).nth(index);
    let mut cpus = CpuSet::new();
    cpus.set(cpu.expect("this test needs two CPUs"));
    sched_setaffinity(Pid::from_raw(process.steps.get_process_id() as i32), &cpus).unwrap();
}
