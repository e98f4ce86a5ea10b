//! The output of a running match outlives the hosts that the match has left.

use std::fs;

use rustix::process::Signal;
use understudy_testing::wait_until;

use crate::results::{MEMBER_OPTIONS, break_directory, get_match_directory, kill_hosts};
use crate::support::{TIMEOUT, TestCluster};

/// Returns a cluster in which only host-2, which has the backup, can store the results of `one`.
fn start_with_single_copy() -> TestCluster {
    let cluster = TestCluster::start_cluster("--hosts 3");
    cluster.start_match("one", MEMBER_OPTIONS);
    break_directory(&cluster, "host-1");
    break_directory(&cluster, "host-3");
    wait_until(|| cluster.run_command("match logs one").contains("\n100\n"), TIMEOUT);
    cluster
}

fn restore_directory(cluster: &TestCluster, host: &str) {
    fs::remove_file(get_match_directory(cluster, host)).unwrap();
}

fn retire_host(cluster: &TestCluster, host: &str) {
    kill_hosts(cluster, &[host]);
    fs::remove_dir_all(cluster.get_path(format!("cluster/hosts/{host}"))).unwrap();
}

/// Later output has a gap from the time in which neither member could write.
#[track_caller]
fn assert_early_output(cluster: &TestCluster) {
    let expected: String = (0..=100).map(|number| format!("{number}\n")).collect();
    let output = cluster.create_command("match logs one").output().unwrap();
    assert!(output.stdout.starts_with(expected.as_bytes()), "{output:?}");
}

#[test]
fn a_drain_fails_until_a_member_has_stored_the_output_of_a_running_match() {
    let cluster = start_with_single_copy();
    cluster.expect_failure("host drain host-2", "Not a directory");
    restore_directory(&cluster, "host-3");
    cluster.run_command("host drain host-2");
    retire_host(&cluster, "host-2");
    assert_early_output(&cluster);
}

#[test]
fn a_former_member_hands_over_the_output_of_a_match_that_has_ended_since() {
    let cluster = start_with_single_copy();
    cluster.run_command("match migrate one --from host-2");
    cluster.run_command("match stop one");
    cluster.expect_failure("host drain host-2", "Not a directory");
    restore_directory(&cluster, "host-3");
    cluster.run_command("host drain host-2");
    retire_host(&cluster, "host-2");
    assert_early_output(&cluster);
}

#[test]
fn a_member_fills_its_gap_when_a_former_member_returns() {
    let cluster = start_with_single_copy();
    let output = cluster.run_command("match logs one");
    kill_hosts(&cluster, &["host-2"]);
    wait_until(|| cluster.get_match("one")["backup"] == "host-3", TIMEOUT);
    restore_directory(&cluster, "host-1");
    restore_directory(&cluster, "host-3");
    // The repair that the failed writes have requested finds no copy.
    let directory = get_match_directory(&cluster, "host-3");
    let get_stored_length = || {
        let entries = fs::read_dir(&directory).into_iter().flatten().flatten();
        let segments =
            entries.filter(|it| it.file_name().as_encoded_bytes().ends_with(b".console"));
        segments.map(|entry| entry.metadata().unwrap().len()).sum::<u64>()
    };
    wait_until(|| get_stored_length() > 3000, TIMEOUT);
    cluster.restart_dead_agents();
    let read_copy = || fs::read(directory.join("console")).unwrap_or_default();
    wait_until(|| read_copy().len() >= output.len() / 2, TIMEOUT);
}

/// K14: without a spare, output has one copy from the loss of a member's disk until its repair.
#[test]
#[should_panic(expected = "lacks the bytes from offset 0")]
fn output_outlives_the_disks_of_both_members_that_fail_before_a_repair() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("one", MEMBER_OPTIONS);
    wait_until(|| cluster.run_command("match logs one").contains("\n100\n"), TIMEOUT);
    cluster.signal_host("host-2", Signal::KILL);
    fs::remove_dir_all(cluster.get_path("cluster/hosts/host-2")).unwrap();
    break_directory(&cluster, "host-1");
    cluster.restart_dead_agents();
    cluster.run_command("match stop one");
    cluster.run_command("match logs one");
}
