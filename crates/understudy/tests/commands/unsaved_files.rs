//! Final files and output that no disk has taken stay in memory until one does.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::process::{Signal, kill_process};
use understudy_guests::build::compile_source;
use understudy_results::Stream;
use understudy_testing::{expect_success, wait_until};

use crate::results::{
    MEMBER_OPTIONS, assert_complete_results, assert_final_files, break_directory,
    get_match_directory, kill_hosts,
};
use crate::shutdown::ChildAgent;
use crate::stored_results::{has_archive, read_stream, wait_for_copy, wait_for_manifest};
use crate::support::{TIMEOUT, TestCluster, is_process_alive};

/// The files exceed all buffers between the match process and a disk or a client.
const MATCH_OPTIONS: &str = "--primary-host host-1 --backup-host host-2 --env SAVED_BYTES=50000000";
const EXIT_WARNING: &str = "the exit waits for a disk to take results";

fn read_log(cluster: &TestCluster) -> String {
    fs::read_to_string(cluster.get_path("cluster/hosts/host-1/agent.log")).unwrap()
}

/// Returns two hosts whose disks have a fault while the returned file exists. `variable` selects the fault.
fn start_with_faulty_disks(variable: &str) -> (TestCluster, PathBuf) {
    restart_with_faulty_disks(
        TestCluster::start_cluster("--hosts 2 --failure-timeout 5s"),
        variable,
    )
}

fn restart_with_faulty_disks(cluster: TestCluster, variable: &str) -> (TestCluster, PathBuf) {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/commands/faulty_writes.c");
    let [library, marker_path] = ["faulty_writes.so", "fault"].map(|name| cluster.get_path(name));
    compile_source(&source, &["-shared", "-fPIC"], &library).unwrap();
    kill_hosts(&cluster, &["host-1", "host-2"]);
    let variables = [("LD_PRELOAD", &library), (variable, &marker_path)];
    expect_success(cluster.create_up_command().envs(variables));
    (cluster, marker_path)
}

#[test]
fn output_that_no_disk_has_taken_outlasts_the_replacement_of_the_backup() {
    let (cluster, marker_path) = start_with_faulty_disks("FULL_MARKER_PATH");
    cluster.start_match("one", MEMBER_OPTIONS);
    fs::write(&marker_path, "").unwrap();
    wait_until(|| read_log(&cluster).contains("cannot store results"), TIMEOUT);
    let process_id = cluster.signal_process("host-2", Signal::KILL).as_raw_pid();
    let has_new_process = || {
        let replicas = cluster.list_items("host replicas host-2");
        replicas
            .iter()
            .any(|it| it["process_id"].as_i64().is_some_and(|id| id != i64::from(process_id)))
    };
    wait_until(has_new_process, TIMEOUT);
    cluster.stop_unsaved_match("one");
    cluster.expect_failure("match logs one", "No space left on device");

    fs::remove_file(marker_path).unwrap();
    wait_for_copy(&cluster, "host-2");
    kill_hosts(&cluster, &["host-1", "host-2"]);
    cluster.restart_dead_agents();
    assert_complete_results(&cluster);
}

#[test]
fn neither_a_stop_nor_a_download_succeeds_if_a_lost_match_has_output_that_no_disk_has_taken() {
    let (cluster, marker_path) = start_with_faulty_disks("FULL_MARKER_PATH");
    cluster.start_match("one", MEMBER_OPTIONS);
    cluster.wait_for_output("one", "\n10\n");
    fs::write(&marker_path, "").unwrap();
    let is_withheld =
        || !cluster.create_command("match logs one").output().unwrap().status.success();
    wait_until(is_withheld, TIMEOUT);
    let pids = ["host-1", "host-2"].map(|host| cluster.signal_process(host, Signal::STOP));
    pids.into_iter().for_each(|pid| kill_process(pid, Signal::KILL).unwrap());
    wait_until(|| cluster.get_match("one")["ended_at"].is_string(), TIMEOUT);
    assert_eq!(cluster.stop_unsaved_match("one")["state"], "lost");
    cluster.expect_failure("match stop one", "No space left on device");

    kill_hosts(&cluster, &["host-1", "host-2"]);
    cluster.restart_dead_agents();
    cluster.expect_failure("match logs one", "lacks the bytes from offset");
    cluster.stop_unsaved_match("one");
}

#[test]
fn a_failed_sync_is_not_repeated_and_trusted() {
    let (cluster, marker_path) = start_with_faulty_disks("SYNC_MARKER_PATH");
    fs::write(&marker_path, "").unwrap();
    cluster.start_match("one", MEMBER_OPTIONS);
    cluster.stop_unsaved_match("one");
    for _ in 0..3 {
        cluster.expect_failure("match logs one", "is not saved from offset 0");
        cluster.expect_failure("match files one --output-dir files", "Input/output error");
    }
    fs::remove_file(marker_path).unwrap();
    assert_complete_results(&cluster);
    kill_hosts(&cluster, &["host-1", "host-2"]);
    fs::remove_dir_all(cluster.get_path("cluster/hosts/host-2")).unwrap();
    cluster.restart_dead_agents();
    assert_complete_results(&cluster);
}

/// Stops a match while the disks of both members hang, which they do until the returned file is removed.
fn stop_with_hung_disks() -> (TestCluster, PathBuf) {
    let (cluster, marker_path) = start_with_faulty_disks("HANG_MARKER_PATH");
    cluster.start_match("one", MATCH_OPTIONS);
    fs::write(&marker_path, "").unwrap();
    cluster.stop_unsaved_match("one --timeout 60s");
    wait_until(|| read_log(&cluster).contains("stay in the match process"), TIMEOUT);
    (cluster, marker_path)
}

#[tokio::test]
async fn other_hosts_copy_final_files_while_the_disks_of_both_members_hang() {
    let (cluster, _) = stop_with_hung_disks();
    cluster.run_command("cluster up --state-dir cluster --hosts 4");
    assert_eq!(wait_for_manifest(&cluster).await.copy_hosts.len(), 2);
    kill_hosts(&cluster, &["host-1", "host-2"]);
    assert_final_files(&cluster);
}

#[test]
fn final_files_are_saved_after_all_disks_have_hung() {
    let (cluster, marker_path) = stop_with_hung_disks();
    fs::remove_file(marker_path).unwrap();
    wait_for_copy(&cluster, "host-1");
    kill_hosts(&cluster, &["host-1", "host-2"]);
    cluster.restart_dead_agents();
    assert_final_files(&cluster);
}

/// Stops a match whose files only the process on host-1 keeps, until the returned file is removed.
fn stop_with_one_process(cluster: &TestCluster) -> PathBuf {
    let [path, _] = ["host-1", "host-2"].map(|host| break_directory(cluster, host));
    cluster.stop_unsaved_match("one --timeout 60s");
    kill_hosts(cluster, &["host-2"]);
    path
}

#[test]
fn an_agent_exits_only_after_its_final_files_are_saved_or_removed() {
    for should_remove in [false, true] {
        let cluster =
            TestCluster::start_cluster("--hosts 2 --failure-timeout 5s --drain-timeout 3s");
        let mut agent = ChildAgent::replace_agent(&cluster, "host-1");
        cluster.start_match("one", MATCH_OPTIONS);
        let path = stop_with_one_process(&cluster);
        agent.send_signal(Signal::TERM);
        agent.wait_for_log(EXIT_WARNING);
        if should_remove {
            // The agent may exit before it has answered.
            cluster.create_command("match remove one").output().unwrap();
        } else {
            fs::remove_file(&path).unwrap();
        }
        assert_eq!(agent.wait_for_exit().code(), Some(1));
        if !should_remove {
            fs::remove_file(path.to_str().unwrap().replace("host-1", "host-2")).unwrap();
            cluster.restart_dead_agents();
            assert_final_files(&cluster);
        }
    }
}

#[test]
fn an_agent_with_a_failed_disk_exits_once_the_draining_other_member_has_saved_the_files() {
    for are_both_broken in [false, true] {
        let cluster =
            TestCluster::start_cluster("--hosts 2 --failure-timeout 5s --drain-timeout 3s");
        let mut agents = ["host-1", "host-2"].map(|host| ChildAgent::replace_agent(&cluster, host));
        cluster.start_match("one", MATCH_OPTIONS);
        let path = are_both_broken.then(|| break_directory(&cluster, "host-1"));
        let obstacle = break_directory(&cluster, "host-2");
        agents.iter().for_each(|agent| agent.send_signal(Signal::TERM));
        agents.iter().for_each(|agent| agent.wait_for_log("the drain waits for other hosts"));
        // The agents may exit before they have answered.
        cluster.create_command("match stop one").output().unwrap();
        if let Some(path) = path {
            agents.iter().for_each(|agent| agent.wait_for_log(EXIT_WARNING));
            fs::remove_file(path).unwrap();
        }
        for agent in &mut agents {
            assert_eq!(agent.wait_for_exit().code(), Some(1));
        }
        fs::remove_file(obstacle).unwrap();
        cluster.restart_dead_agents();
        assert_final_files(&cluster);
    }
}

#[test]
fn the_death_of_one_process_leaves_the_files_of_the_other() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 5s");
    cluster.start_match("one", MATCH_OPTIONS);
    let process_id = cluster.signal_process("host-1", Signal::CONT);
    let paths = ["host-1", "host-2"].map(|host| break_directory(&cluster, host));
    cluster.stop_unsaved_match("one --timeout 60s");
    rustix::process::kill_process(process_id, Signal::KILL).unwrap();
    wait_until(|| !is_process_alive(process_id), TIMEOUT);
    fs::remove_file(&paths[0]).unwrap();
    wait_until(|| has_archive(&paths[0]), TIMEOUT);
    fs::remove_file(&paths[1]).unwrap();
    assert_final_files(&cluster);
}

#[test]
fn an_exit_waits_until_a_disk_takes_the_output() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 5s --drain-timeout 3s");
    let mut agent = ChildAgent::replace_agent(&cluster, "host-1");
    cluster.start_match("one", MEMBER_OPTIONS);
    let process_ids = ["host-1", "host-2"].map(|it| cluster.signal_process(it, Signal::CONT));
    let [path, _] = ["host-1", "host-2"].map(|host| break_directory(&cluster, host));
    agent.wait_for_log("cannot store results");
    // A lost match has no files, so only its output keeps the agent.
    process_ids.iter().for_each(|id| rustix::process::kill_process(*id, Signal::KILL).unwrap());
    wait_until(|| cluster.get_match("one")["ended_at"].is_string(), TIMEOUT);
    kill_hosts(&cluster, &["host-2"]);
    agent.send_signal(Signal::TERM);
    agent.wait_for_log(EXIT_WARNING);
    fs::remove_file(&path).unwrap();
    agent.wait_for_exit();
    assert!(read_stream(&path, Stream::Console).starts_with(b"0\n"));
}

#[test]
fn unwritten_output_of_a_match_without_a_directory_is_released() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 5s --retention 5s");
    let (cluster, marker_path) = restart_with_faulty_disks(cluster, "MKDIR_MARKER_PATH");
    fs::write(marker_path, "").unwrap();
    cluster.start_match("one", MEMBER_OPTIONS);
    wait_until(|| read_log(&cluster).contains("cannot store results"), TIMEOUT);
    assert!(!get_match_directory(&cluster, "host-1").exists());
    cluster.stop_unsaved_match("one --timeout 60s");
    wait_until(|| read_log(&cluster).contains("removed the results of a match"), TIMEOUT);
}
