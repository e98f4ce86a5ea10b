//! Cordoned and drained hosts as the last resort, and hosts that cannot run matches.

use std::fs;
use std::process::Command;

use rustix::process::Signal;
use understudy_testing::{expect_failure, wait_until};

use crate::support::{EXECUTABLE, TIMEOUT, TestCluster, get_text, is_process_alive};

const PINNED_HOSTS: &str = "--primary-host host-1 --backup-host host-2";

#[test]
fn cordoned_hosts_keep_their_spares_and_take_repairs() {
    let cluster = TestCluster::start_cluster("--hosts 4");
    let spare_host = cluster.start_match("one", PINNED_HOSTS)["spare"].clone();
    for number in 1..=4 {
        cluster.run_command(&format!("host cordon host-{number}"));
    }
    cluster
        .expect_failure("match start --name two --udp 7000 -- ./counter handling", "no capacity");
    assert_eq!(cluster.get_match("one")["spare"], spare_host);

    cluster.signal_host("host-1", Signal::STOP);
    cluster.wait_until_moved("one", "host-1");
    wait_until(|| cluster.get_match("one")["spare"].is_string(), TIMEOUT);
    cluster.run_command("host drain host-2");
    cluster.wait_until_moved("one", "host-2");
}

#[test]
fn a_drained_host_takes_a_repair_that_no_other_can() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    cluster.start_match("one", PINNED_HOSTS);
    cluster.run_command("host drain host-3");
    cluster.signal_host("host-1", Signal::STOP);
    cluster.wait_until_moved("one", "host-1");
    assert_eq!(cluster.get_match("one")["backup"], "host-3");
}

#[test]
fn starts_go_elsewhere_while_a_host_cannot_run_matches() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    // The check of a host needs this directory, and a failed start causes a check.
    let probe_path = cluster.get_path("cluster/hosts/host-3/state/probe");
    fs::remove_dir_all(&probe_path).unwrap();
    fs::write(&probe_path, "").unwrap();
    cluster.expect_failure(
        "match start --name pinned --udp 7000 --primary-host host-3 -- /bin/false",
        "the host is unusable: a test program in state_directory",
    );
    wait_until(|| cluster.get_host_state("host-3") == "unusable", TIMEOUT);
    assert!(get_text(&cluster.list_items("host list")[2]["fault"]).contains("Not a directory"));
    for index in 0..6 {
        cluster.start_match(&format!("match-{index}"), "");
    }
    assert!(cluster.list_items("host replicas host-3").is_empty());

    fs::remove_file(&probe_path).unwrap();
    wait_until(|| cluster.get_host_state("host-3") == "up", TIMEOUT);
    cluster.start_match("pinned", "--primary-host host-3");
    cluster.expect_failure(
        "match start --name false --udp 7000 -- /bin/false",
        "before the match was protected",
    );
}

#[test]
fn an_agent_does_not_start_on_a_noexec_state_directory() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    let pid = cluster.read_agent_pid("host-2");
    cluster.signal_host("host-2", Signal::KILL);
    wait_until(|| !is_process_alive(pid), TIMEOUT);
    let script = r#"mount -t tmpfs -o noexec tmpfs state && exec "$0" agent --config agent.toml"#;
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script, EXECUTABLE]);
    expect_failure(
        command.current_dir(cluster.get_path("cluster/hosts/host-2")),
        "this host cannot run matches",
    );
}
