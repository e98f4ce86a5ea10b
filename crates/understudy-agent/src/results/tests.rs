use std::fs::File;

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::time::timeout;
use understudy_protocol::ids::ReplicaId;
use understudy_protocol::program::ProgramSpec;
use understudy_supervisor::SnapshotPort;
use understudy_supervisor::runner::{LocalRunner, RunnerOptions};

use super::final_files::FINAL_STEP_TIMEOUT;
use super::*;
use crate::disk::DiskTimeout;

const TIMEOUT: Duration = Duration::from_secs(60);

fn open_results() -> (TempDir, Arc<LocalResults>) {
    let directory = tempfile::tempdir().unwrap();
    let results = LocalResults::open_results(directory.path()).unwrap();
    (directory, Arc::new(results))
}

fn create_runner(script: &str) -> LocalRunner {
    let mut program = ProgramSpec::new("/bin/sh", vec!["-c".into(), script.into()]);
    program.hang_timeout_seconds = 3_600;
    LocalRunner::new(program, RunnerOptions::default()).unwrap()
}

async fn export_live_files(
    copy: Arc<MatchCopy>,
    port: SnapshotPort,
    max_bytes: u64,
) -> anyhow::Result<()> {
    let (mut output, hold) = (ArchiveOutput::new(Some(copy)), std::future::ready(Ok(((), ()))));
    export_through_memory(&mut output, &port, max_bytes, hold).await.map(drop)
}

fn run_script(script: &str) -> (LocalRunner, SnapshotPort) {
    let mut runner = create_runner(script);
    runner.run_to_exit(TIMEOUT).unwrap();
    let port = runner.get_process().snapshots.clone();
    (runner, port)
}

fn signal_process(port: &SnapshotPort, signal: Signal) {
    kill_process(Pid::from_raw(port.get_process_id() as i32).unwrap(), signal).unwrap();
}

#[track_caller]
fn assert_saved_score(copy: &MatchCopy) {
    let bytes = copy.read_archive(&copy.get_inventory().archives[0].digest, 0).unwrap();
    let mut archive = tar::Archive::new(&bytes[..]);
    assert!(archive.entries().unwrap().any(|entry| *entry.unwrap().path_bytes() == *b"tmp/score"));
}

#[tokio::test]
async fn a_final_export_outlasts_a_pause_of_a_day_which_delays_nothing_else() {
    let (_directory, results) = open_results();
    let [paused_copy, healthy_copy] = [1, 2].map(|id| results.store.open_copy(MatchId(id)));
    let [(_first, paused), (_second, healthy)] = [": > /tmp/score"; 2].map(run_script);
    signal_process(&paused, Signal::STOP);
    let export_files = |copy, port| results.export_files(copy, ReplicaId(3), [0; 2], port);
    let mut export = tokio::spawn(export_files(paused_copy.clone(), paused.clone()));
    let other_work = async {
        tokio::join!(
            export_live_files(paused_copy.clone(), paused.clone(), 1 << 20),
            results.wait_for_disk(MatchId(1)),
            export_files(healthy_copy.clone(), healthy),
        )
    };
    let (live_result, (), ()) = timeout(TIMEOUT, other_work).await.unwrap();
    assert_eq!(live_result.unwrap_err().to_string(), "the match process hangs");
    assert_saved_score(&healthy_copy);

    tokio::time::pause();
    timeout(Duration::from_hours(24), &mut export).await.unwrap_err();
    tokio::time::resume();
    assert!(results.exports.has_volatile_files(MatchId(1)));
    signal_process(&paused, Signal::CONT);
    timeout(TIMEOUT, export).await.unwrap().unwrap();
    assert_saved_score(&paused_copy);
}

/// It takes all threads for file operations, so it runs in a process of its own.
#[tokio::test]
async fn a_final_export_keeps_its_files_while_all_file_operations_wait_for_a_disk() {
    const CHILD_VARIABLE: &str = "UNDERSTUDY_TEST_OWNS_FILE_THREADS";
    if std::env::var_os(CHILD_VARIABLE).is_none() {
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", std::thread::current().name().unwrap()]).env(CHILD_VARIABLE, "1");
        let output = command.output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{output:?}");
        return;
    }
    let (_directory, results) = open_results();
    let (copy, (_runner, port)) =
        (results.store.open_copy(MatchId(1)), run_script(": > /tmp/score"));
    let mut senders = Vec::new();
    // Only a refused operation is complete at once.
    while let (sender, receiver) = std::sync::mpsc::channel::<()>()
        && start_file_operation(Arc::default(), move |_| receiver.recv()).now_or_never().is_none()
    {
        senders.push(sender);
    }
    let _export = tokio::spawn(results.export_files(copy, ReplicaId(3), [0; 2], port));
    timeout(TIMEOUT, results.exports.wait_for_exports(MatchId(1))).await.unwrap();
    assert_eq!(results.exports.find_error(MatchId(1)), None);
    let digest = results.exports.list_exports(MatchId(1)).remove(0).digest.unwrap();
    let frames = results.exports.repeat_export(MatchId(1), &digest).await.unwrap();
    let parts: Vec<_> = futures_util::TryStreamExt::try_collect(frames).await.unwrap();
    assert_eq!(parts.concat().len() as u64, digest.length);
}

#[tokio::test]
async fn the_export_of_a_dead_process_fails_with_a_reason() {
    let (_directory, results) = open_results();
    let (copy, (_runner, port)) = (results.store.open_copy(MatchId(1)), run_script(":"));
    signal_process(&port, Signal::KILL);
    timeout(TIMEOUT, results.export_files(copy.clone(), ReplicaId(3), [0; 2], port)).await.unwrap();
    assert!(results.exports.find_error(MatchId(1)).is_some());
    assert!(copy.get_inventory().archives.is_empty() && results.exports.count_exports() == 0);
}

/// Checks that the final export of a program in an endless loop saves its file within `max_duration`.
async fn check_export_of_endless_loop(is_exit_waiting: bool, max_duration: Duration) {
    let (_directory, results) = open_results();
    let mut runner = create_runner(": > /tmp/score; while :; do :; done");
    let (copy, port) =
        (results.store.open_copy(MatchId(1)), runner.get_process().snapshots.clone());
    let steps = std::thread::spawn(move || (runner.run_to_exit(10 * TIMEOUT), runner));
    // A live export does not wait for the loop, and fails once that has begun.
    let wait_for_loop =
        async { while export_live_files(copy.clone(), port.clone(), 1 << 20).await.is_ok() {} };
    let loop_result = timeout(TIMEOUT / 2, wait_for_loop).await;
    let export = results.export_files(copy.clone(), ReplicaId(3), [0; 2], port.clone());
    results.exports.set_exit_waiting(is_exit_waiting);
    let result = timeout(max_duration, export).await;
    signal_process(&port, Signal::KILL);
    drop(steps.join().unwrap());
    loop_result.and(result).unwrap();
    assert_saved_score(&copy);
}

#[tokio::test]
async fn a_final_export_aborts_a_program_that_loops() {
    check_export_of_endless_loop(false, 2 * FINAL_STEP_TIMEOUT).await;
}

#[tokio::test]
async fn an_exit_does_not_wait_for_the_final_step_timeout() {
    check_export_of_endless_loop(true, FINAL_STEP_TIMEOUT * 3 / 4).await;
}

#[tokio::test]
async fn a_hung_disk_fails_a_live_export_and_does_not_delay_the_match() {
    let (runner, port) = run_script("printf %2000000s x > /tmp/score");
    // A pipe that nobody reads takes only the start of the archive.
    let (mut reader, writer) = io::pipe().unwrap();
    let request = tokio::task::spawn_blocking(move || {
        io::Read::read_exact(&mut reader, &mut [0]).unwrap();
        // The process answers requests only where it would also run a step.
        runner.get_process().snapshots.count_written_bytes().unwrap();
        reader
    });
    let file = File::from(std::os::fd::OwnedFd::from(writer));
    let (mut output, hold) = (ArchiveOutput::from_file(file), std::future::ready(Ok(((), ()))));
    let error = export_through_memory(&mut output, &port, 4 << 20, hold).await.unwrap_err();
    assert!(error.is::<DiskTimeout>(), "{error}");
    timeout(TIMEOUT, request).await.unwrap().unwrap();
}
