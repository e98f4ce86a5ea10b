//! The runtime's own mechanisms, which a program cannot test by comparing itself with Linux.

mod support;

use std::path::Path;
use std::time::Duration;

use support::compile_program;
use understudy_protocol::ids::Step;
use understudy_protocol::log::{Record, RecordWriter};
use understudy_protocol::output::{StepOutput, StepStatus};
use understudy_protocol::program::{ExitStatus, Port, ProgramSpec, Transport};
use understudy_protocol::recording::{self, RecordingReader};
use understudy_supervisor::runner::{LocalHost, LocalRunner, Replayer, RunnerOptions};

const TIMEOUT: Duration = Duration::from_secs(60);

fn run_program(program: &ProgramSpec, options: RunnerOptions) -> (ExitStatus, LocalRunner) {
    let mut runner = LocalRunner::new(program.clone(), options).unwrap();
    (runner.run_to_exit(TIMEOUT).unwrap(), runner)
}

/// Checks that restores change neither outputs nor memory, and returns the standard output.
fn run_repeatably(name: &str, arguments: &[&str], restore_interval: u64) -> String {
    let directory = tempfile::tempdir().unwrap();
    let program = compile_program(directory.path(), name, arguments);
    let [first, second] = [None, Some(restore_interval)].map(|restore_interval| {
        let options = RunnerOptions {
            restore_interval,
            digest_interval: Some(1),
            ..RunnerOptions::default()
        };
        let (status, runner) = run_program(&program, options);
        let transcript = runner.get_transcript();
        assert_eq!(
            status,
            ExitStatus::Exited(0),
            "{}",
            String::from_utf8_lossy(&transcript.stderr)
        );
        assert_eq!(transcript.preemption_count, 0);
        (transcript.stdout.clone(), transcript.digest, transcript.memory_digests.clone())
    });
    assert_eq!(first, second);
    String::from_utf8(first.0).unwrap()
}

#[test]
fn a_patched_site_keeps_registers_branches_and_restarts() {
    run_repeatably("patched_sites", &[], 1);
}

#[test]
fn cpuid_and_rdtsc_are_virtual_in_files_and_generated_code() {
    run_repeatably("trapped_instructions", &[], 1);
}

#[test]
fn unread_inputs_do_not_count_against_the_memory_limit() {
    let directory = tempfile::tempdir().unwrap();
    let port = Port { transport: Transport::Tcp, number: 7777 };
    let program = ProgramSpec {
        ports: vec![port],
        memory_limit_bytes: 16 << 20,
        ..compile_program(directory.path(), "late_reader", &["500"])
    };
    let mut runner = LocalRunner::new(program, RunnerOptions::default()).unwrap();
    runner.run_until(TIMEOUT, |transcript| !transcript.stdout.is_empty()).unwrap();
    for index in 0..500 {
        if index == 499 {
            runner.restore_in_fresh_process().unwrap();
        }
        let player = runner.join_player(port);
        (0..4).for_each(|_| runner.send_input(player, &[index as u8; 60_000]));
        runner.run_step().unwrap();
    }
    assert_eq!(runner.run_to_exit(TIMEOUT).unwrap(), ExitStatus::Exited(0));
}

#[test]
fn xsave_stores_the_same_bytes_in_every_replica() {
    run_repeatably("xsave_residue", &[], 1);
}

#[test]
fn threads_that_spin_on_memory_switch_at_the_same_point_in_every_replica() {
    assert_eq!(run_repeatably("memory_spin", &[], 1), "6\n");
}

#[test]
fn a_refused_mapping_keeps_the_shared_file_in_its_range() {
    assert_eq!(run_repeatably("refused_mapping", &[], 1), "stored\n");
}

#[test]
fn a_busy_wait_ends_within_a_tenth_of_a_millisecond_of_its_deadline() {
    for kind in ["clock", "poll", "yield", "sleep"] {
        let lateness_microseconds: u64 = run_repeatably("busy_wait", &[kind], 100).parse().unwrap();
        assert!(lateness_microseconds <= 100, "{kind}: {lateness_microseconds} µs late");
    }
}

#[test]
fn a_spin_that_changes_memory_gets_time_slices_that_replay() {
    run_repeatably("counting_spin", &[], 1);
}

/// Runs a tick thread that has only short runs for 15 s, and then counts until a sleeping thread stops it.
fn run_late_counting_spin(directory: &Path, is_recorded: bool) -> LocalRunner {
    let port = Port { transport: Transport::Udp, number: 7000 };
    let program = ProgramSpec {
        ports: vec![port],
        ..compile_program(directory, "counting_spin", &["native"])
    };
    let options = RunnerOptions { is_recorded, ..RunnerOptions::default() };
    let mut runner = LocalRunner::new(program, options).unwrap();
    runner.run_until(TIMEOUT, |transcript| !transcript.listening_ports.is_empty()).unwrap();
    let player = runner.join_player(port);
    runner.send_input(player, b"join");
    assert_eq!(runner.run_to_exit(TIMEOUT).unwrap(), ExitStatus::Exited(0));
    runner
}

#[test]
fn a_native_spin_that_changes_memory_is_preempted_and_reported() {
    let directory = tempfile::tempdir().unwrap();
    let runner = run_late_counting_spin(directory.path(), false);
    assert_eq!(runner.get_transcript().preemption_count, 1);
}

#[test]
fn a_recording_replays_beyond_a_preemption() {
    let directory = tempfile::tempdir().unwrap();
    let runner = run_late_counting_spin(directory.path(), true);
    let host = LocalHost::new().unwrap();
    let mut replayer = Replayer::new(runner.get_recording(), host, Vec::new()).unwrap();
    while replayer.replay_step().unwrap().is_some() {}
    assert_eq!(replayer.get_preempted_step(), None);
}

#[test]
fn a_replay_knows_of_a_preemption_that_only_the_recorded_run_had() {
    let directory = tempfile::tempdir().unwrap();
    let runner = run_late_counting_spin(directory.path(), false);
    let mut reader = RecordingReader::new(runner.get_recording()).unwrap();
    let digests = std::iter::from_fn(|| reader.read_entry().unwrap().map(|entry| entry.digest));
    assert_eq!(digests.filter(|&digest| recording::has_preemption_marker(digest)).count(), 1);

    // The recording of a slower host, which has preempted step 2.
    let program = compile_program(directory.path(), "wall_sleep", &[]);
    let (_, runner) = run_program(&program, RunnerOptions::default());
    let (mut reader, mut bytes) =
        (RecordingReader::new(runner.get_recording()).unwrap(), Vec::new());
    recording::encode_header(&mut bytes);
    while let Some(entry) = reader.read_entry().unwrap() {
        let step = Record::decode_bytes(entry.record).unwrap().header.step;
        let status = StepStatus { was_preempted: step == Step(2), ..StepStatus::default() };
        let digest = recording::compute_recorded_digest(entry.digest, &status);
        recording::encode_entry(entry.record, digest, &mut bytes);
    }
    let mut replayer = Replayer::new(&bytes[..], LocalHost::new().unwrap(), Vec::new()).unwrap();
    while replayer.replay_step().unwrap().is_some() {}
    assert_eq!(replayer.get_preempted_step(), Some(Step(2)));
}

#[test]
fn a_step_counts_as_interrupted_only_if_a_thread_has_not_blocked() {
    let directory = tempfile::tempdir().unwrap();
    for (name, expects_interruption) in [("counting_spin", true), ("wall_sleep", false)] {
        let program = compile_program(directory.path(), name, &[]);
        let (_, runner) = run_program(&program, RunnerOptions::default());
        let mut process = runner.get_launcher().spawn_process().unwrap();
        let mut reader = RecordingReader::new(runner.get_recording()).unwrap();
        let (mut output, mut timer_step_flags) = (Vec::new(), Vec::new());
        while let Some(entry) = reader.read_entry().unwrap() {
            process.steps.run_record(entry.record, &mut output).unwrap();
            let status = StepOutput::decode_bytes(&output).unwrap().status;
            if status.next_timer.is_some() && status.file_request.is_none() {
                timer_step_flags.push(status.was_interrupted);
            }
        }
        assert!(timer_step_flags.contains(&expects_interruption), "{name}: {timer_step_flags:?}");
    }
}

#[test]
fn an_endless_loop_ends_the_match_with_a_reason() {
    let directory = tempfile::tempdir().unwrap();
    let mut program = compile_program(directory.path(), "counting_spin", &["alone"]);
    program.hang_timeout_seconds = 1;
    let reason = "the program hung: a thread used 1 s of CPU without a syscall";
    assert_eq!(
        run_program(&program, RunnerOptions::default()).0,
        ExitStatus::Aborted(reason.into())
    );
}

#[test]
fn a_relative_sleep_on_the_wall_clock_follows_its_slewing() {
    let directory = tempfile::tempdir().unwrap();
    let program = compile_program(directory.path(), "wall_sleep", &[]);
    let (_, runner) = run_program(&program, RunnerOptions::default());
    let mut process = runner.get_launcher().spawn_process().unwrap();
    let (mut reader, mut output) =
        (RecordingReader::new(runner.get_recording()).unwrap(), Vec::new());
    while let Some(entry) = reader.read_entry().unwrap() {
        let record = Record::decode_bytes(entry.record).unwrap();
        let (mut header, mut slewed_record) = (record.header, Vec::new());
        header.wall_time.0 -= header.time.0 / 50;
        let mut writer = RecordWriter::new(&mut slewed_record, header);
        record.iterate_events().for_each(|event| writer.write_event(&event.unwrap()));
        process.steps.run_record(&slewed_record, &mut output).unwrap();
    }
    let status = StepOutput::decode_bytes(&output).unwrap().status;
    assert_eq!(status.exit_status, Some(ExitStatus::Exited(0)));
}

#[test]
fn a_recording_that_ends_at_the_memory_limit_replays_to_its_last_step() {
    let directory = tempfile::tempdir().unwrap();
    let mut program = compile_program(directory.path(), "growing_heap", &[]);
    program.memory_limit_bytes = 64 << 20;
    for _ in 0..5 {
        let (status, runner) = run_program(&program, RunnerOptions::default());
        assert!(status.to_string().contains("memory limit"), "{status}");
        let host = LocalHost::new().unwrap();
        let mut replayer = Replayer::new(runner.get_recording(), host, Vec::new()).unwrap();
        let statuses =
            std::iter::from_fn(|| replayer.replay_step().unwrap().map(|output| output.status));
        let last_status = statuses.last().unwrap();
        assert_eq!(last_status.step, runner.get_transcript().status.step);
        assert!(last_status.exit_status.unwrap().to_string().contains("memory limit"));
    }
}
