//! The output, the files and the recording of a match are served whole, or not at all.

use std::fs::{self, File};
use std::path::PathBuf;

use rustix::process::{Signal, kill_process};
use understudy_testing::wait_until;

use crate::matches::assert_complete_output;
use crate::support::{TIMEOUT, TestCluster, get_text, is_process_alive};

const MEMBER_OPTIONS: &str = "--record --primary-host host-1 --backup-host host-2";

fn get_match_directory(cluster: &TestCluster, host: &str) -> PathBuf {
    let details = cluster.get_match("one");
    cluster.get_path(format!("cluster/hosts/{host}/state/matches/{}", get_text(&details["id"])))
}

/// Cuts both artifacts on `host` to `length`, as a disk does that fails the later writes.
fn truncate_artifacts(cluster: &TestCluster, host: &str, length: u64) {
    for name in ["console", "recording"] {
        let path = get_match_directory(cluster, host).join(name);
        wait_until(|| fs::metadata(&path).is_ok_and(|file| file.len() > 2 * length), TIMEOUT);
        File::options().write(true).open(path).unwrap().set_len(length).unwrap();
    }
}

#[track_caller]
fn assert_complete_results(cluster: &TestCluster) {
    let output = cluster.run_command("match logs one");
    assert_complete_output(&output);
    cluster.run_command("match recording one --output one.recording");
    assert!(cluster.run_command("replay one.recording").contains(&output));
    cluster.run_command("match files one --output-dir files");
    assert_eq!(fs::read(cluster.get_path("files/home/match/result.txt")).unwrap(), b"finished");
    fs::remove_dir_all(cluster.get_path("files")).unwrap();
}

#[test]
fn serves_the_copy_of_the_backup_while_the_disk_of_the_primary_fails() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("one", MEMBER_OPTIONS);
    cluster.run_command("match files one --output-dir earlier");
    let directory = get_match_directory(&cluster, "host-1");
    let replace_directory = || {
        let _ = fs::remove_dir_all(&directory);
        fs::write(&directory, "not a directory").is_ok()
    };
    wait_until(replace_directory, TIMEOUT);
    wait_until(|| cluster.run_command("match logs one").contains("\n100\n"), TIMEOUT);
    cluster.run_command("match recording one --output live.recording");
    assert!(cluster.run_command("replay live.recording").contains("\n100\n"));
    cluster.run_command("match stop one");
    assert_complete_results(&cluster);
}

#[test]
fn fills_a_gap_from_the_other_member() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("one", MEMBER_OPTIONS);
    truncate_artifacts(&cluster, "host-1", 20);
    let directory = get_match_directory(&cluster, "host-1");
    let is_filled = |name| fs::metadata(directory.join(name)).unwrap().len() > 20;
    wait_until(|| is_filled("console") && is_filled("recording"), TIMEOUT);
    cluster.run_command("match stop one");
    cluster.signal_host("host-2", Signal::KILL);
    assert_complete_results(&cluster);
}

#[test]
fn a_new_backup_fetches_long_output_after_the_failover() {
    const PADDING_BYTES: u64 = 3 << 20;
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("one", &format!("{MEMBER_OPTIONS} --env PADDING_BYTES={PADDING_BYTES}"));
    cluster.signal_host("host-2", Signal::KILL);
    fs::remove_dir_all(cluster.get_path("cluster/hosts/host-2")).unwrap();
    cluster.restart_dead_agents();
    let path = get_match_directory(&cluster, "host-2").join("console");
    wait_until(|| fs::metadata(&path).is_ok_and(|file| file.len() > PADDING_BYTES), TIMEOUT);
    cluster.run_command("match stop one");
    cluster.signal_host("host-1", Signal::KILL);
    let output = cluster.run_command("match logs one");
    assert_eq!((output.len() - output.trim_start().len()) as u64, PADDING_BYTES);
    assert_complete_output(output.trim_start());
}

#[test]
fn joins_partial_copies_and_names_what_no_copy_has() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("one", MEMBER_OPTIONS);
    wait_until(|| cluster.run_command("match logs one").len() > 100, TIMEOUT);
    cluster.run_command("match stop one");
    wait_until(|| cluster.count_replicas() == 0, TIMEOUT);
    let output = cluster.run_command("match logs one");
    let directories = ["host-1", "host-2"].map(|host| get_match_directory(&cluster, host));
    let [first, second] = &directories;
    for name in ["console", "recording"] {
        let bytes = fs::read(first.join(name)).unwrap();
        fs::write(first.join(name), &bytes[..20]).unwrap();
        fs::write(first.join(format!("40.{name}")), &bytes[40..]).unwrap();
    }
    truncate_artifacts(&cluster, "host-2", 50);
    fs::remove_dir_all(first.join("files")).unwrap();
    assert_complete_results(&cluster);

    truncate_artifacts(&cluster, "host-2", 24);
    fs::remove_dir_all(second.join("files")).unwrap();
    cluster.expect_failure("match logs one", "lacks the bytes from offset 24 to 40");
    assert_eq!(cluster.run_command("match logs one --offset 40"), output[40..]);
    cluster.expect_failure("match recording one --output cut", "the bytes from offset 24 to 40");
    assert!(!cluster.get_path("cut").exists());
    cluster.expect_failure("match files one --output-dir files", "host-2: it has not saved them");

    fs::remove_file(first.join("40.console")).unwrap();
    let expected_text = format!("from offset 24 to {}", output.len());
    cluster.expect_failure("match logs one", &expected_text);
}

#[test]
fn an_earlier_export_does_not_pass_for_the_files_of_a_lost_match() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("one", MEMBER_OPTIONS);
    cluster.run_command("match files one --output-dir earlier");
    for host in ["host-1", "host-2"] {
        cluster.signal_host(host, Signal::KILL);
    }
    cluster.restart_dead_agents();
    cluster.expect_failure("match files one --output-dir final", "has not saved them");
    cluster.run_command("match recording one --output one.recording");
    cluster.signal_host("host-1", Signal::KILL);
    cluster.expect_failure("match logs one", "may continue after offset");
}

#[test]
fn results_outlive_the_drain_and_the_termination_of_all_their_hosts() {
    let cluster = TestCluster::start_cluster("--hosts 4");
    cluster.start_match("one", MEMBER_OPTIONS);
    cluster.run_command("match stop one");
    for host in ["host-1", "host-2"] {
        cluster.run_command(&format!("host drain {host}"));
        cluster.signal_host(host, Signal::KILL);
        fs::remove_dir_all(cluster.get_path(format!("cluster/hosts/{host}"))).unwrap();
    }
    assert_complete_results(&cluster);

    cluster.restart_dead_agents();
    for host in ["host-3", "host-4"] {
        let pid = cluster.read_agent_pid(host);
        kill_process(pid, Signal::TERM).unwrap();
        wait_until(|| !is_process_alive(pid), TIMEOUT);
    }
    assert_complete_results(&cluster);
    cluster.run_command("host drain host-1");
    cluster.expect_failure("host drain host-2", "match one: no other host is up");
}
