//! The files and the output of a match that is aborted are those of one replica at one step.

use std::fs;

use rustix::process::{Signal, kill_process};
use understudy_results::Stream;
use understudy_testing::{expect_success, wait_until};

use crate::results::{MEMBER_OPTIONS, assert_final_files, get_match_directory, kill_hosts};
use crate::stored_results::{has_archive, list_files, read_stream, wait_for_copy};
use crate::support::{TIMEOUT, TestCluster, get_text, is_process_alive};

/// Starts a match that writes the number of each tick to its output and to a file.
fn start_ticking_match(cluster: &TestCluster) {
    let script = "import itertools, os, socket, time
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(('', 7000))
file = os.open('tick', os.O_CREAT | os.O_WRONLY, 0o644)
for tick in itertools.count():
    os.pwrite(file, b'%d' % tick, 0)
    print(tick, flush=True)
    time.sleep(0.005)";
    let arguments =
        format!("match start --name one --udp 7000 {MEMBER_OPTIONS} -- /usr/bin/python3 -c");
    expect_success(cluster.create_command(&arguments).arg(script));
}

/// Returns the last tick, on which the files and the output must agree.
#[track_caller]
fn read_last_tick(cluster: &TestCluster) -> String {
    cluster.run_command("match files one --output-dir files");
    let tick = fs::read_to_string(cluster.get_path("files/home/match/tick")).unwrap();
    fs::remove_dir_all(cluster.get_path("files")).unwrap();
    assert_eq!(cluster.run_command("match logs one").lines().last(), Some(&*tick));
    tick
}

#[test]
fn the_results_of_an_abort_are_served_once_they_outlive_either_host() {
    for (paused_host, final_host) in [("host-2", "host-1"), ("host-1", "host-2")] {
        let cluster = TestCluster::start_cluster("--hosts 2");
        start_ticking_match(&cluster);
        cluster.signal_host(paused_host, Signal::STOP);
        assert!(
            cluster.stop_unsaved_match("one --timeout 0s")["exit_status"]["aborted"].is_string()
        );
        cluster.expect_failure("match files one --output-dir files", "they are not saved");

        // It returns with another state, and takes that of the end.
        cluster.signal_host(paused_host, Signal::CONT);
        wait_for_copy(&cluster, paused_host);
        let tick = read_last_tick(&cluster);
        kill_hosts(&cluster, &[final_host]);
        assert_eq!(read_last_tick(&cluster), tick);
    }
}

#[test]
fn the_output_has_all_steps_of_the_only_process_although_another_member_records_the_end() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 2s");
    start_ticking_match(&cluster);
    let process_id = cluster.signal_process("host-2", Signal::CONT);
    // The primary runs on without commits, and is then absent when the backup loses its process.
    cluster.signal_host("host-2", Signal::STOP);
    wait_until(|| cluster.get_host_state("host-2") != "up", TIMEOUT);
    cluster.signal_host("host-1", Signal::STOP);
    kill_process(process_id, Signal::KILL).unwrap();
    cluster.signal_host("host-2", Signal::CONT);
    assert!(cluster.stop_unsaved_match("one --timeout 0s")["exit_status"]["aborted"].is_string());
    cluster.expect_failure("match logs one", "may continue after offset");
    let earlier_output = read_stream(&get_match_directory(&cluster, "host-2"), Stream::Console);
    cluster.signal_host("host-1", Signal::CONT);
    wait_for_copy(&cluster, "host-2");
    read_last_tick(&cluster);
    let output = cluster.run_command("match logs one").into_bytes();
    assert!(output.starts_with(&earlier_output) && output.len() > earlier_output.len());
}

#[test]
fn the_removal_of_the_only_other_host_releases_results_that_one_disk_has() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    start_ticking_match(&cluster);
    kill_hosts(&cluster, &["host-2"]);
    cluster.stop_unsaved_match("one --timeout 0s");
    cluster.expect_failure("match files one --output-dir files", "they are not saved");
    wait_until(
        || cluster.create_command("host remove host-2").output().unwrap().status.success(),
        TIMEOUT,
    );
    read_last_tick(&cluster);
    assert_eq!(cluster.get_match("one")["has_unverified_files"], true);
    let output = cluster.create_command("match files one --output-dir files").output().unwrap();
    assert!(String::from_utf8(output.stderr).unwrap().contains("no second member has confirmed"));
}

#[test]
fn a_third_host_copies_the_results_of_an_aborted_match() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    start_ticking_match(&cluster);
    cluster.signal_host("host-3", Signal::STOP);
    kill_hosts(&cluster, &["host-2"]);
    let summary = cluster.stop_unsaved_match("one --timeout 1s");
    assert!(get_text(&summary["exit_status"]["aborted"]).contains("frozen"), "{summary}");
    cluster.signal_host("host-3", Signal::CONT);
    wait_for_copy(&cluster, "host-3");
    let tick = read_last_tick(&cluster);
    kill_hosts(&cluster, &["host-1"]);
    assert_eq!(read_last_tick(&cluster), tick);
}

#[test]
fn a_download_does_not_wait_for_a_process_that_is_stopped_in_its_export() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 5s");
    cluster.start_match("one", &format!("{MEMBER_OPTIONS} --env SAVED_BYTES=200000000"));
    let directory = get_match_directory(&cluster, "host-1");
    let process_id = cluster.signal_process("host-1", Signal::CONT);
    let mut stop = cluster.create_command("match stop one").spawn().unwrap();
    while list_files(&directory, ".tmp").is_empty() && !has_archive(&directory) {
        std::thread::yield_now();
    }
    kill_process(process_id, Signal::STOP).unwrap();
    assert!(stop.wait().unwrap().success());
    // The process never continues, and ends once its host has the files of the backup.
    assert_final_files(&cluster);
    wait_until(|| !is_process_alive(process_id), TIMEOUT);
}
