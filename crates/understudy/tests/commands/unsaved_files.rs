//! Final files and output that no disk has taken stay in memory until one does.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::process::Signal;
use understudy_guests::build::compile_source;
use understudy_operator::client::transport::{ApiRequest, Transport, read_body};
use understudy_protocol::records::MatchRecord;
use understudy_testing::{expect_success, wait_until, wait_until_async};

use crate::api::load_admin_config;
use crate::matches::assert_complete_output;
use crate::results::{
    MEMBER_OPTIONS, assert_final_files, break_directory, get_match_directory, kill_hosts,
};
use crate::shutdown::ChildAgent;
use crate::support::{TIMEOUT, TestCluster, is_process_alive};

/// The files exceed all buffers between the match process and a disk or a client.
const MATCH_OPTIONS: &str = "--primary-host host-1 --backup-host host-2 --env SAVED_BYTES=50000000";
const EXIT_WARNING: &str = "the exit waits for a disk to take final files";

fn has_archive(directory: &Path) -> bool {
    let mut entries = fs::read_dir(directory).into_iter().flatten();
    entries.any(|entry| entry.unwrap().path().extension().is_some_and(|it| it == "tar"))
}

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
    wait_until(|| read_log(&cluster).contains("this copy of the file has a gap"), TIMEOUT);
    cluster.signal_process("host-2", Signal::KILL);
    wait_until(|| cluster.get_match("one")["epoch"] != 1, TIMEOUT);
    cluster.run_command("match stop one");
    let output = cluster.run_command("match logs one");
    assert_complete_output(&output);

    fs::remove_file(marker_path).unwrap();
    let path = get_match_directory(&cluster, "host-2").join("complete");
    wait_until(|| path.exists(), TIMEOUT);
    kill_hosts(&cluster, &["host-1", "host-2"]);
    cluster.restart_dead_agents();
    assert_eq!(cluster.run_command("match logs one"), output);
    cluster.run_command("match recording one --output one.recording");
    assert!(cluster.run_command("replay one.recording").contains(&output));
}

/// Stops a match while the disks of both members hang, which they do until the returned file is removed.
fn stop_with_hung_disks() -> (TestCluster, PathBuf) {
    let (cluster, marker_path) = start_with_faulty_disks("HANG_MARKER_PATH");
    cluster.start_match("one", MATCH_OPTIONS);
    fs::write(&marker_path, "").unwrap();
    cluster.run_command("match stop one --timeout 60s");
    wait_until(|| read_log(&cluster).contains("the export has stalled"), TIMEOUT);
    (cluster, marker_path)
}

#[tokio::test]
async fn another_host_copies_final_files_while_the_disks_of_both_members_hang() {
    let (cluster, _) = stop_with_hung_disks();
    cluster.run_command("cluster up --state-dir cluster --hosts 3");
    let arbiter = cluster.connect_arbiter().await;
    let has_copy = async || {
        let record = arbiter.get_record::<MatchRecord>("one").await.unwrap().unwrap();
        record.value.end.unwrap().copy_hosts == ["host-3"]
    };
    wait_until_async(has_copy, 2 * TIMEOUT).await;
    kill_hosts(&cluster, &["host-1", "host-2"]);
    assert_final_files(&cluster);
}

#[test]
fn final_files_are_served_while_all_disks_hang_and_saved_afterwards() {
    let (cluster, marker_path) = stop_with_hung_disks();
    assert_final_files(&cluster);
    fs::remove_file(marker_path).unwrap();
    let directory = get_match_directory(&cluster, "host-1");
    wait_until(|| has_archive(&directory), TIMEOUT);
    kill_hosts(&cluster, &["host-1", "host-2"]);
    cluster.restart_dead_agents();
    assert_final_files(&cluster);
}

/// Stops a match whose files only the process on host-1 keeps, until the returned file is removed.
fn stop_with_one_process(cluster: &TestCluster) -> PathBuf {
    let [path, _] = ["host-1", "host-2"].map(|host| break_directory(cluster, host));
    cluster.run_command("match stop one --timeout 60s");
    kill_hosts(cluster, &["host-2"]);
    path
}

/// Starts a download from host-1. Only the returned future reads the body, and says whether that is whole.
async fn start_download(cluster: &TestCluster) -> impl Future<Output = bool> + use<> {
    let config = load_admin_config(cluster);
    let transport = Transport::new(&config.ca_certificate, &config.token).unwrap();
    let request = ApiRequest::new("GET".parse().unwrap(), "/v1/matches/one/files");
    let response = transport.send_request(config.endpoints[0], &request).await.unwrap();
    async move { read_body(response).await.is_ok() }
}

#[tokio::test]
async fn a_download_that_occupies_the_process_does_not_fail_a_repeated_export() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 5s");
    cluster.start_match("one", MATCH_OPTIONS);
    let path = stop_with_one_process(&cluster);
    let download = start_download(&cluster).await;
    let has_waited =
        || ["has stalled", "process hangs"].iter().any(|it| read_log(&cluster).contains(it));
    wait_until(has_waited, TIMEOUT);
    download.await;
    fs::remove_file(&path).unwrap();
    wait_until(|| has_archive(&path), TIMEOUT);
}

#[tokio::test]
async fn a_failed_download_from_the_process_does_not_hide_the_archive() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 5s");
    cluster.start_match("one", MATCH_OPTIONS);
    let process_id = cluster.signal_process("host-1", Signal::CONT);
    let [path, _] = ["host-1", "host-2"].map(|host| break_directory(&cluster, host));
    cluster.run_command("match stop one --timeout 60s");
    let download = start_download(&cluster).await;
    rustix::process::kill_process(process_id, Signal::KILL).unwrap();
    wait_until(|| !is_process_alive(process_id), TIMEOUT);
    download.await;
    wait_until(|| read_log(&cluster).contains("cannot save the written files"), TIMEOUT);
    // host-1 then gets the archive from the process on host-2.
    fs::remove_file(&path).unwrap();
    wait_until(|| has_archive(&path), TIMEOUT);
    kill_hosts(&cluster, &["host-2"]);
    assert!(start_download(&cluster).await.await);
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
        assert_final_files(&cluster);
        if should_remove {
            // The agent may exit before it has answered.
            cluster.create_command("match remove one").output().unwrap();
        } else {
            fs::remove_file(path).unwrap();
        }
        assert_eq!(agent.wait_for_exit().code(), Some(1));
        if !should_remove {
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
        break_directory(&cluster, "host-2");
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
        cluster.restart_dead_agents();
        assert_final_files(&cluster);
    }
}

/// Stops a match whose latest output `agent` of host-1 has only in memory, and returns its directory.
fn stop_with_unwritten_output(cluster: &TestCluster, agent: &ChildAgent<'_>) -> PathBuf {
    cluster.start_match("one", MEMBER_OPTIONS);
    let directory = get_match_directory(cluster, "host-1");
    wait_until(|| directory.join("console").exists(), TIMEOUT);
    // A dangling link fails the writes of output, but no export and no sync.
    std::os::unix::fs::symlink("absent/console", directory.join("link")).unwrap();
    fs::rename(directory.join("link"), directory.join("console")).unwrap();
    agent.wait_for_log("this copy of the file has a gap");
    cluster.run_command("match stop one");
    directory
}

#[test]
fn an_exit_reports_the_unwritten_output_that_it_discards() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 5s --drain-timeout 3s");
    let mut agent = ChildAgent::replace_agent(&cluster, "host-1");
    stop_with_unwritten_output(&cluster, &agent);
    kill_hosts(&cluster, &["host-2"]);
    agent.send_signal(Signal::TERM);
    assert_eq!(agent.wait_for_exit().code(), Some(1));
    let log = agent.read_log();
    assert!(log.contains("the exit discards output") && !log.contains("results remain"));
}

#[test]
fn unwritten_output_is_released_with_the_directory_of_its_match() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 5s --retention 5s");
    let mut agent = ChildAgent::replace_agent(&cluster, "host-1");
    let directory = stop_with_unwritten_output(&cluster, &agent);
    wait_until(|| !directory.exists(), TIMEOUT);
    agent.send_signal(Signal::TERM);
    agent.wait_for_exit();
    assert!(!directory.exists(), "the exit has written the output of a removed match");
}

#[test]
fn unwritten_output_of_a_match_without_a_directory_is_released() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 5s --retention 5s");
    let (cluster, marker_path) = restart_with_faulty_disks(cluster, "MKDIR_MARKER_PATH");
    fs::write(marker_path, "").unwrap();
    cluster.start_match("one", MEMBER_OPTIONS);
    wait_until(|| read_log(&cluster).contains("this copy of the file has a gap"), TIMEOUT);
    assert!(!get_match_directory(&cluster, "host-1").exists());
    cluster.run_command("match stop one --timeout 60s");
    wait_until(|| read_log(&cluster).contains("released the unwritten bytes"), TIMEOUT);
}
