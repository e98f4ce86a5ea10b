//! Snapshots, staging and memory digests of real match processes.

mod fixture;

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use understudy_protocol::log::Record;
use understudy_protocol::program::{ExitStatus, ProgramSpec};
use understudy_protocol::recording::RecordingReader;
use understudy_supervisor::runner::{
    LocalHost, LocalRunner, RunnerError, RunnerOptions, stage_pages, transfer_snapshot,
};
use understudy_supervisor::{
    ContentPolicy, Launcher, MatchProcess, PageBuffer, ProcessError, SnapshotError, SnapshotPort,
};

use self::fixture::{run_ticks, start_guest};

const KIB: usize = 1 << 10;
/// 16 MiB of random bytes, of which 256 KiB change in every tick.
const WRITING_GUEST: &str = "write 16384 256 3";

fn create_options() -> RunnerOptions {
    RunnerOptions { digest_interval: Some(3), ..RunnerOptions::default() }
}

fn spawn_spare(runner: &LocalRunner) -> MatchProcess {
    runner.get_launcher().spawn_process().unwrap()
}

fn get_port(runner: &LocalRunner) -> &SnapshotPort {
    &runner.get_process().snapshots
}

/// Makes `spare` the running process, and returns the old one and the bytes that this took.
fn fail_over(runner: &mut LocalRunner, spare: MatchProcess) -> (MatchProcess, usize) {
    let byte_count = transfer_snapshot(get_port(runner), &spare.snapshots).unwrap();
    (runner.replace_process(spare), byte_count)
}

/// Checks that `runner` goes on exactly like a run of `arguments` that never moved.
fn assert_matches_plain_run(runner: &mut LocalRunner, arguments: &str) {
    assert_matches_plain_run_with(runner, arguments, create_options());
}

fn assert_matches_plain_run_with(
    runner: &mut LocalRunner,
    arguments: &str,
    options: RunnerOptions,
) {
    run_ticks(runner, 20);
    let mut reference = start_guest(arguments, options);
    while reference.get_transcript().status.step < runner.get_transcript().status.step {
        reference.run_step().unwrap();
    }
    let (actual, expected) = (runner.get_transcript(), reference.get_transcript());
    assert_eq!(actual.digest, expected.digest);
    assert_eq!(actual.memory_digests, expected.memory_digests);
}

fn read_snapshot_chunks(source: &SnapshotPort, manifest: &[u8]) -> Vec<Vec<u8>> {
    let mut snapshot = source.take_snapshot(manifest).unwrap();
    std::iter::from_fn(|| snapshot.read_chunk().unwrap()).map(|chunk| chunk.to_vec()).collect()
}

fn load_snapshot(target: &SnapshotPort, chunks: &[Vec<u8>]) -> Result<(), SnapshotError> {
    chunks.iter().try_for_each(|chunk| target.load_chunk(chunk))?;
    target.finish_load().map(drop)
}

/// Changes a byte in the last page of the random memory of the writing guest in `process`.
fn corrupt_page(runner: &LocalRunner, process: &MatchProcess) {
    let stdout = String::from_utf8_lossy(&runner.get_transcript().stdout);
    let address = u64::from_str_radix(stdout.trim_end().rsplit("0x").next().unwrap(), 16).unwrap();
    let address = address + (16 << 20) - 1;
    let path = format!("/proc/{}/mem", process.steps.get_process_id());
    let memory = File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    memory.read_exact_at(&mut byte, address).unwrap();
    memory.write_all_at(&[byte[0].wrapping_add(1)], address).unwrap();
}

#[test]
fn a_restore_after_every_step_changes_nothing() {
    let mut runner =
        start_guest("remap", RunnerOptions { restore_interval: Some(1), ..create_options() });
    run_ticks(&mut runner, 100);
    assert_matches_plain_run(&mut runner, "remap");
}

#[test]
fn stale_and_half_staged_spares_become_exact_copies() {
    let mut random = fastrand::Rng::with_seed(7);
    let mut runner = start_guest("remap", create_options());
    let mut spares = vec![spawn_spare(&runner), spawn_spare(&runner)];
    for _ in 0..400 {
        let index = random.usize(..spares.len());
        for _ in 0..random.u8(..3) {
            let target = &spares[index].snapshots;
            let mut pass = get_port(&runner).begin_staging(&target.begin_load().unwrap()).unwrap();
            while let Some(chunk) = pass.read_chunk().unwrap().filter(|_| random.u8(..8) > 0) {
                target.load_chunk(&chunk).unwrap();
                run_ticks(&mut runner, random.u32(..2));
            }
        }
        run_ticks(&mut runner, random.u32(..4));
        let (retired, _) = fail_over(&mut runner, spares.swap_remove(index));
        spares.push(if random.u8(..10) == 0 { spawn_spare(&runner) } else { retired });
    }
    assert_matches_plain_run(&mut runner, "remap");
}

#[test]
fn bytes_follow_what_changed_whichever_member_is_the_source() {
    let mut primary = start_guest(WRITING_GUEST, create_options());
    let mut backup = start_guest(WRITING_GUEST, create_options());
    let whole_bytes = backup.restore_in_fresh_process().unwrap();
    assert!((16384 * KIB..16700 * KIB).contains(&whole_bytes), "{whole_bytes}");

    let spares = [spawn_spare(&primary), spawn_spare(&primary)];
    for spare in &spares {
        stage_pages(get_port(&primary), &spare.snapshots).unwrap();
        assert!(spare.snapshots.begin_load().unwrap().len() < 18 * KIB);
    }
    for (runner, spare) in [&mut primary, &mut backup].into_iter().zip(spares) {
        run_ticks(runner, 50);
        let (_, delta_bytes) = fail_over(runner, spare);
        assert!((256 * KIB..320 * KIB).contains(&delta_bytes), "{delta_bytes}");
        assert_matches_plain_run(runner, WRITING_GUEST);
    }
}

#[test]
fn staging_sends_pages_that_always_change_only_once() {
    let mut runner = start_guest(WRITING_GUEST, RunnerOptions::default());
    let spare = spawn_spare(&runner);
    assert!(stage_pages(get_port(&runner), &spare.snapshots).unwrap() > 16384 * KIB);
    for _ in 0..3 {
        run_ticks(&mut runner, 2);
        let byte_count = stage_pages(get_port(&runner), &spare.snapshots).unwrap();
        assert!(byte_count < 32 * KIB, "{byte_count}");
    }
}

#[test]
fn a_corrupt_spare_is_repaired_or_refused() {
    let mut runner = start_guest(WRITING_GUEST, create_options());
    let spare = spawn_spare(&runner);
    stage_pages(get_port(&runner), &spare.snapshots).unwrap();

    let manifest = spare.snapshots.begin_load().unwrap();
    corrupt_page(&runner, &spare);
    let result =
        load_snapshot(&spare.snapshots, &read_snapshot_chunks(get_port(&runner), &manifest));
    assert!(matches!(result, Err(SnapshotError::Refused(_))), "{result:?}");

    let (_, byte_count) = fail_over(&mut runner, spare);
    assert!(byte_count < 64 * KIB, "{byte_count}");
    assert_matches_plain_run(&mut runner, WRITING_GUEST);
}

#[test]
fn mutated_snapshots_never_give_a_different_state() {
    let mut runner = start_guest("remap", create_options());
    let mut spare = spawn_spare(&runner);
    let mut refusal_count = 0;
    for seed in 0..600 {
        let mut random = fastrand::Rng::with_seed(seed);
        run_ticks(&mut runner, 1);
        let mut chunks =
            read_snapshot_chunks(get_port(&runner), &spare.snapshots.begin_load().unwrap());
        let (index, other_index) = (random.usize(..chunks.len()), random.usize(..chunks.len()));
        let length = chunks[index].len();
        match random.u8(..7) {
            0 => drop(chunks.remove(index)),
            1 => chunks.swap(index, other_index),
            2 => chunks.insert(other_index, chunks[index].clone()),
            3 => chunks[index].truncate(random.usize(..length)),
            4 => chunks[index][random.usize(..length)] ^= random.u8(1..),
            _ => chunks[index][random.usize(..length.min(48))] = random.u8(..),
        }
        match load_snapshot(&spare.snapshots, &chunks) {
            Ok(()) => spare = runner.replace_process(spare),
            Err(SnapshotError::Refused(_) | SnapshotError::InvalidChunk(_)) => refusal_count += 1,
            Err(error) => panic!("seed {seed}: {error}"),
        }
    }
    assert!(refusal_count > 300, "{refusal_count}");
    fail_over(&mut runner, spare);
    assert_matches_plain_run(&mut runner, "remap");
}

#[test]
fn memory_digests_find_a_difference_that_no_output_shows() {
    let mut runners = [(); 2].map(|()| start_guest(WRITING_GUEST, create_options()));
    runners.iter_mut().for_each(|runner| run_ticks(runner, 30));
    assert_eq!(runners[0].get_transcript(), runners[1].get_transcript());
    corrupt_page(&runners[0], runners[0].get_process());
    runners.iter_mut().for_each(|runner| run_ticks(runner, 30));
    let [drifted, intact] = runners.each_ref().map(LocalRunner::get_transcript);
    assert_eq!(drifted.digest, intact.digest);
    assert_ne!(drifted.memory_digests, intact.memory_digests);
}

#[test]
fn staging_may_precede_the_content_but_a_snapshot_may_not() {
    let mut runner = start_guest("remap", create_options());
    let other_host = LocalHost::new().unwrap();
    let spare = other_host.launcher.spawn_process().unwrap();
    stage_pages(get_port(&runner), &spare.snapshots).unwrap();
    let result = transfer_snapshot(get_port(&runner), &spare.snapshots);
    assert!(matches!(result, Err(SnapshotError::Refused(_))), "{result:?}");

    let options = RunnerOptions { host: Some(other_host.clone()), ..RunnerOptions::default() };
    start_guest("remap", options);
    fail_over(&mut runner, spare);
    assert_matches_plain_run(&mut runner, "remap");
}

#[test]
fn an_isolated_process_opens_only_the_content_of_its_own_match() {
    let runner = start_guest("remap", create_options());
    let cache = runner.get_launcher().get_content_cache().clone();
    let launcher = Launcher::new(cache, ContentPolicy::Isolated).unwrap();
    let spare = launcher.spawn_process().unwrap();
    let error = transfer_snapshot(get_port(&runner), &spare.snapshots).unwrap_err();
    assert!(error.to_string().contains("Permission denied"), "{error}");

    // A record grants the content that it names, and only to the process that runs it.
    let (mut replica, mut contents) = (launcher.spawn_process().unwrap(), Vec::new());
    let mut reader = RecordingReader::new(runner.get_recording()).unwrap();
    while let Some(entry) = reader.read_entry().unwrap() {
        replica.steps.run_record(entry.record, &mut Vec::new()).unwrap();
        contents.extend(Record::decode_bytes(entry.record).unwrap().find_content());
    }
    assert!(transfer_snapshot(&replica.snapshots, &spare.snapshots).is_err());
    spare.steps.grant_contents(&contents);
    transfer_snapshot(&replica.snapshots, &spare.snapshots).unwrap();
}

#[test]
fn exports_written_files_from_a_restored_process_that_has_exited() {
    let script = "echo first > /tmp/score; echo second >> /tmp/score; : > /tmp/empty; exit 3";
    let program = ProgramSpec::new("/bin/sh", vec!["-c".into(), script.into()]);
    let mut runner = LocalRunner::new(program, RunnerOptions::default()).unwrap();
    assert_eq!(runner.run_to_exit(Duration::from_secs(10)).unwrap(), ExitStatus::Exited(3));
    runner.restore_in_fresh_process().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let output_directory = directory.path().join("files");
    get_port(&runner).export_files(&output_directory).unwrap();
    assert_eq!(fs::read(output_directory.join("tmp/score")).unwrap(), b"first\nsecond\n");
    assert_eq!(fs::read(output_directory.join("tmp/empty")).unwrap(), b"");
}

#[test]
fn exports_times_permissions_links_long_paths_and_large_holes() {
    use std::os::unix::fs::{FileExt, MetadataExt};
    let script = "
import os
with open('save', 'wb') as file:
    file.truncate(1 << 39)
    file.seek(1 << 38)
    file.write(b'data')
os.chmod('save', 0o600)
os.utime('save', ns=(0, 1_700_000_000_123_456_789))
os.symlink('save', 'latest')
for _ in range(40):
    os.mkdir('d' * 200)
    os.chdir('d' * 200)
";
    let program = ProgramSpec::new("/usr/bin/python3", vec!["-c".into(), script.into()]);
    let mut runner = LocalRunner::new(program, RunnerOptions::default()).unwrap();
    assert_eq!(runner.run_to_exit(Duration::from_secs(60)).unwrap(), ExitStatus::Exited(0));
    let directory = tempfile::tempdir().unwrap();
    get_port(&runner).export_files(directory.path()).unwrap();
    let file = fs::File::open(directory.path().join("home/match/latest")).unwrap();
    let (metadata, mut bytes) = (file.metadata().unwrap(), [1; 6]);
    assert_eq!((metadata.len(), metadata.mode() & 0o7777), (1 << 39, 0o600));
    assert_eq!((metadata.mtime(), metadata.mtime_nsec()), (1_700_000_000, 123_456_789));
    file.read_exact_at(&mut bytes, (1 << 38) - 1).unwrap();
    assert_eq!(bytes, *b"\0data\0");
}

#[test]
fn a_match_that_plays_refuses_an_export_that_would_delay_it() {
    for (file_count, is_exported) in [(1000, true), (10_000, false)] {
        let script =
            format!("i=0; while [ $i -lt {file_count} ]; do i=$((i + 1)); echo > $i; done");
        let program = ProgramSpec::new("/bin/sh", vec!["-c".into(), script]);
        let mut runner = LocalRunner::new(program, RunnerOptions::default()).unwrap();
        runner.run_to_exit(Duration::from_secs(60)).unwrap();
        assert_eq!(
            get_port(&runner).export_small_archive(32 << 20, |_| {}).unwrap().is_some(),
            is_exported
        );
    }
}

#[test]
fn a_match_that_plays_refuses_a_copy_with_too_many_written_pages() {
    let script = "import time\nheap = bytearray(b'x') * (100 << 20)\nprint('ready', flush=True)\ntime.sleep(60)";
    let program = ProgramSpec::new("/usr/bin/python3", vec!["-c".into(), script.into()]);
    let mut runner = LocalRunner::new(program, RunnerOptions::default()).unwrap();
    runner.run_until(Duration::from_secs(60), |transcript| !transcript.stdout.is_empty()).unwrap();
    let create_buffer =
        || understudy_supervisor::PageBuffer::new(get_port(&runner).clone(), &[], 1 << 30).unwrap();
    assert!(matches!(create_buffer().copy_snapshot(), Err(SnapshotError::Refused(_))));
    let mut buffer = create_buffer();
    buffer.copy_changed_pages(|| true).unwrap();
    buffer.copy_snapshot().unwrap();
}

#[test]
fn a_process_is_confined_and_its_death_is_an_error() {
    let mut runner = start_guest("remap", RunnerOptions::default());
    let process_id = runner.get_process().steps.get_process_id();
    let status = fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
    assert!(status.contains("Seccomp:\t2") && status.contains("NoNewPrivs:\t1"), "{status}");
    assert!(status.contains("CapPrm:\t0000000000000000"), "{status}");

    let pid = rustix::process::Pid::from_raw(process_id as i32).unwrap();
    rustix::process::kill_process(pid, rustix::process::Signal::KILL).unwrap();
    assert!(matches!(get_port(&runner).take_snapshot(&[]), Err(SnapshotError::Disconnected(_))));
    assert!(matches!(runner.run_step(), Err(RunnerError::Process(ProcessError::Died(_)))));

    drop(runner);
    let deadline = Instant::now() + Duration::from_secs(60);
    while fs::exists(format!("/proc/{process_id}")).unwrap() {
        assert!(Instant::now() < deadline, "process {process_id} was not reaped");
        std::thread::yield_now();
    }
}

#[test]
fn a_process_outlives_the_thread_that_spawned_it() {
    let mut runner = std::thread::spawn(|| start_guest("remap", create_options())).join().unwrap();
    assert_matches_plain_run(&mut runner, "remap");
}

#[test]
fn a_streamed_snapshot_is_refused_if_steps_precede_its_chunks() {
    let mut runner = start_guest(WRITING_GUEST, create_options());
    let spare = spawn_spare(&runner);
    let manifest = spare.snapshots.begin_load().unwrap();
    let mut snapshot = get_port(&runner).take_snapshot(&manifest).unwrap();
    run_ticks(&mut runner, 3);
    while let Some(chunk) = snapshot.read_chunk().unwrap() {
        spare.snapshots.load_chunk(&chunk).unwrap();
    }
    assert!(matches!(spare.snapshots.finish_load(), Err(SnapshotError::Refused(_))));
}

fn create_buffer(runner: &LocalRunner, target: &MatchProcess, max_bytes: usize) -> PageBuffer {
    let manifest = target.snapshots.begin_load().unwrap();
    PageBuffer::new(get_port(runner).clone(), &manifest, max_bytes as u64).unwrap()
}

#[test]
fn a_buffer_that_was_filled_during_steps_gives_an_exact_copy() {
    let mut random = fastrand::Rng::with_seed(11);
    let mut runner = start_guest("remap", create_options());
    let mut spare = spawn_spare(&runner);
    for _ in 0..150 {
        run_ticks(&mut runner, random.u32(..4));
        let mut buffer = create_buffer(&runner, &spare, usize::MAX);
        for _ in 0..random.u8(..3) {
            let run_steps = || {
                run_ticks(&mut runner, random.u32(..2));
                random.u8(..16) > 0
            };
            buffer.copy_changed_pages(run_steps).unwrap();
        }
        run_ticks(&mut runner, random.u32(..3));
        let mut snapshot = buffer.take_snapshot(|| ()).unwrap();
        while let Some(chunk) = snapshot.read_chunk() {
            spare.snapshots.load_chunk(&chunk).unwrap();
        }
        assert_eq!(spare.snapshots.finish_load().unwrap(), snapshot.get_step());
        let retired = runner.replace_process(spare);
        spare = if random.u8(..10) == 0 { spawn_spare(&runner) } else { retired };
    }
    assert_matches_plain_run(&mut runner, "remap");
}

#[test]
fn a_buffered_snapshot_needs_its_process_only_for_the_pages_of_the_last_steps() {
    let mut runner = start_guest(WRITING_GUEST, RunnerOptions::default());
    let spare = spawn_spare(&runner);
    stage_pages(get_port(&runner), &spawn_spare(&runner).snapshots).unwrap();
    let mut buffer = create_buffer(&runner, &spare, usize::MAX);
    for _ in 0..3 {
        run_ticks(&mut runner, 2);
        assert!(get_port(&runner).count_written_bytes().unwrap() >= 256 * KIB as u64);
        buffer.copy_changed_pages(|| true).unwrap();
        // The private pages of file mappings are never write-protected.
        let written_bytes = get_port(&runner).count_written_bytes().unwrap();
        assert!(written_bytes < 128 * KIB as u64, "{written_bytes}");
    }
    let mut snapshot = buffer.take_snapshot(|| ()).unwrap();
    drop(runner.replace_process(spawn_spare(&runner)));
    let chunks: Vec<_> =
        std::iter::from_fn(|| snapshot.read_chunk().map(|it| it.to_vec())).collect();
    let byte_count: usize = chunks.iter().map(Vec::len).sum();
    assert!((16384 * KIB..16700 * KIB).contains(&byte_count), "{byte_count}");
    load_snapshot(&spare.snapshots, &chunks).unwrap();
    runner.replace_process(spare);
    assert_matches_plain_run_with(&mut runner, WRITING_GUEST, RunnerOptions::default());
}

#[test]
fn a_buffer_holds_each_page_once_if_its_passes_do_not_converge() {
    let mut runner = start_guest("write 32768 32768 1", RunnerOptions::default());
    let mut buffer = create_buffer(&runner, &spawn_spare(&runner), usize::MAX);
    let run_step = || {
        run_ticks(&mut runner, 1);
        true
    };
    buffer.copy_changed_pages(run_step).unwrap();
    let allocated_bytes = buffer.get_allocated_bytes();
    assert!(allocated_bytes < (32 + 17) * 1024 * KIB, "{allocated_bytes}");
}

#[test]
fn a_buffer_refuses_more_pages_than_its_bound() {
    let runner = start_guest(WRITING_GUEST, create_options());
    let mut buffer = create_buffer(&runner, &spawn_spare(&runner), 1024 * KIB);
    let error = buffer.copy_changed_pages(|| true).unwrap_err();
    assert!(error.to_string().contains("exceeds 256 pages"), "{error}");
}

#[test]
fn most_chunks_move_without_the_help_of_either_process() {
    let mut runner = start_guest(WRITING_GUEST, create_options());
    let spare = spawn_spare(&runner);
    let manifest = spare.snapshots.begin_load().unwrap();
    let mut snapshot = get_port(&runner).take_snapshot(&manifest).unwrap();
    let (mut chunk_count, mut call_count) = (0, 0);
    while !snapshot.is_finished() {
        let chunk = snapshot.try_read_chunk().unwrap_or_else(|| {
            call_count += 1;
            snapshot.read_chunk().unwrap().unwrap()
        });
        if !spare.snapshots.try_load_chunk(&chunk) {
            call_count += 1;
            spare.snapshots.load_chunk(&chunk).unwrap();
        }
        chunk_count += 1;
    }
    assert!(4 * call_count < chunk_count, "{call_count} calls for {chunk_count} chunks");
    spare.snapshots.finish_load().unwrap();
    runner.replace_process(spare);
    assert_matches_plain_run(&mut runner, WRITING_GUEST);
}

#[test]
fn a_running_process_refuses_chunks() {
    let mut runner = start_guest(WRITING_GUEST, create_options());
    let chunks = read_snapshot_chunks(get_port(&runner), &[]);
    runner.restore_in_fresh_process().unwrap();
    run_ticks(&mut runner, 3);
    for chunk in chunks {
        let result = get_port(&runner).load_chunk(&chunk);
        assert!(matches!(result, Err(SnapshotError::Refused(_))), "{result:?}");
    }
    assert_matches_plain_run(&mut runner, WRITING_GUEST);
}

#[test]
fn digests_free_the_pages_of_zeros_that_are_no_longer_written() {
    const GUEST: &str = "write 1024 8 1";
    let measure_run = |digest_interval| {
        let options = RunnerOptions { digest_interval, ..RunnerOptions::default() };
        let mut runner = start_guest(GUEST, options);
        run_ticks(&mut runner, 10);
        (get_port(&runner).read_private_bytes() as usize, runner.get_transcript().stdout.clone())
    };
    let (unscanned_bytes, expected_output) = measure_run(None);
    let (scanned_bytes, output) = measure_run(Some(1));
    assert_eq!(output, expected_output);
    assert!(scanned_bytes + 768 * KIB < unscanned_bytes, "{scanned_bytes} and {unscanned_bytes}");
}
