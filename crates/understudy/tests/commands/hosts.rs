//! The `host` commands, and the termination of an agent.

use std::time::Duration;
use std::{fs, thread};

use rustix::process::{Signal, kill_process};
use understudy_protocol::records::HostRecord;
use understudy_testing::{enter_network_namespace, wait_until};

use crate::migrations::start_blocked_move;
use crate::support::{TIMEOUT, TestCluster, is_process_alive};

#[test]
fn drains_and_uncordons_a_host() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    cluster.start_match("primary", "--primary-host host-1");
    cluster.start_match("backup", "--backup-host host-1");
    cluster.start_match("spare", "--primary-host host-2 --backup-host host-3");

    cluster.run_command("host drain host-1");

    assert!(cluster.list_items("host replicas host-1").is_empty());
    assert!(cluster.list_items("match list --host host-1").is_empty());
    assert_eq!(cluster.get_host_state("host-1"), "cordoned");
    assert_eq!(cluster.list_items("match list --state protected").len(), 3);
    cluster.expect_failure("host drain host-2", "a match needs 2 hosts");
    assert_eq!(cluster.get_host_state("host-2"), "up");
    cluster.expect_failure("host drain host-9", "host host-9 does not exist");

    cluster.run_command("host uncordon host-1");
    assert_eq!(cluster.start_match("new", "--primary-host host-1")["primary"], "host-1");
}

#[test]
fn explains_a_drain_that_times_out() {
    // The long timeout keeps the stopped host-3 as the only target of the drain.
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 60s");
    cluster.start_match("one", "--primary-host host-1 --backup-host host-2");
    cluster.signal_host("host-3", Signal::STOP);
    cluster.expect_failure(
        "host drain host-1 --timeout 1s",
        "The drain continues until `understudy host uncordon host-1`",
    );
}

#[test]
fn withdraws_a_rebalancing_move_whose_target_fails() {
    if !enter_network_namespace() {
        return;
    }
    let cluster = TestCluster::start_cluster("--hosts 4 --failure-timeout 10s");
    let names: Vec<_> = (0..24).map(|index| format!("match-{index}")).collect();
    cluster.start_match(&names[0], "--copies 3 --backup-host host-4");
    cluster.run_command("host cordon host-4");
    names[1..].iter().for_each(|name| drop(cluster.start_match(name, "--copies 3")));
    start_blocked_move(&cluster, "host-4");

    cluster.signal_host("host-4", Signal::STOP);
    let has_withdrawal = |host: &str| {
        let log = fs::read_to_string(cluster.get_path(format!("cluster/hosts/{host}/agent.log")));
        log.unwrap().contains("the target host of the migration has failed")
    };
    wait_until(|| ["host-1", "host-2", "host-3"].into_iter().any(has_withdrawal), TIMEOUT);
    names.iter().for_each(|name| cluster.wait_until_moved(name, "host-4"));
}

#[test]
fn rolling_restart_with_sigterm_needs_no_takeover() {
    // A long timeout keeps a busy test machine from causing a takeover of its own.
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 10s");
    let id = cluster.start_match("one", "")["id"].clone();
    for host in ["host-1", "host-2", "host-3"] {
        let pid = cluster.read_agent_pid(host);
        kill_process(pid, Signal::TERM).unwrap();
        wait_until(|| !is_process_alive(pid), TIMEOUT);
        let log = fs::read_to_string(cluster.get_path(format!("cluster/hosts/{host}/agent.log")));
        assert!(log.unwrap().contains("agent is drained"));
        cluster.restart_dead_agents();
    }
    let details = cluster.get_match("one");
    assert_eq!((&details["id"], &details["state"]), (&id, &"protected".into()));
    assert!(!details["history"].to_string().contains("_lost"), "{details}");
}

#[test]
fn a_terminated_agent_logs_what_its_drain_waits_for() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 10s");
    cluster.start_match("one", "--primary-host host-1 --backup-host host-2");
    cluster.run_command("host drain host-3");
    let pid = cluster.read_agent_pid("host-1");
    kill_process(pid, Signal::TERM).unwrap();
    let has_report = || {
        let log = fs::read_to_string(cluster.get_path("cluster/hosts/host-1/agent.log")).unwrap();
        let expected = "a match needs 2 other hosts, but the number with room is 1; draining: 1";
        log.lines().any(|line| line.contains(expected) && line.contains("\"one\""))
    };
    wait_until(has_report, TIMEOUT);
    cluster.run_command("host uncordon host-3");
    wait_until(|| !is_process_alive(pid), TIMEOUT);
    cluster.wait_until_moved("one", "host-1");
}

#[tokio::test]
async fn a_host_without_a_liveness_record_is_up_while_its_agent_answers() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    // Like the hosts of another cell, these exchange no heartbeats with those of `cluster`.
    let other_cell = TestCluster::start_cluster("--hosts 2");
    other_cell.run_command("cluster down --state-dir cluster");
    for entry in fs::read_dir(cluster.get_path("cluster/authority")).unwrap().map(Result::unwrap) {
        let copy_path = other_cell.get_path("cluster/authority").join(entry.file_name());
        fs::copy(entry.path(), copy_path).unwrap();
    }
    other_cell.restart_dead_agents();
    let stored = other_cell.connect_arbiter().await.get_record::<HostRecord>("host-1").await;
    let mut record = stored.unwrap().unwrap().value;
    record.compatibility_class = "other-class".into();
    let arbiter = cluster.connect_arbiter().await;
    for name in ["running", "predecessor"] {
        record.identity.name = name.into();
        arbiter.put_record(name, &record).await.unwrap();
        record.identity.agent.0 ^= 1;
    }

    wait_until(|| cluster.get_host_state("running") == "up", TIMEOUT);
    assert_eq!(cluster.get_host_state("predecessor"), "down");
    // A record that stays missing beyond several renewals is no further evidence. This is the length of
    // that outage, not a wait for a condition.
    thread::sleep(Duration::from_secs(13));
    wait_until(|| cluster.get_host_state("running") == "up", TIMEOUT);
    other_cell.signal_host("host-1", Signal::STOP);
    wait_until(|| cluster.get_host_state("running") == "down", TIMEOUT);
}

#[test]
fn commands_work_while_any_one_agent_is_stopped() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    for host in ["host-1", "host-2", "host-3"] {
        cluster.signal_host(host, Signal::STOP);
        let summary = cluster.start_match(host, "");
        assert!(summary["primary"] != host && summary["backup"] != host, "{summary}");
        wait_until(|| cluster.get_host_state(host) == "down", TIMEOUT);
        assert!(cluster.run_command(&format!("match logs {host}")).starts_with("0\n"));
        assert_eq!(cluster.read_json(&format!("match stop {host}"))["state"], "ended");
        cluster.signal_host(host, Signal::CONT);
        wait_until(|| cluster.get_host_state(host) == "up", TIMEOUT);
    }
}

#[test]
fn start_waits_for_a_paused_host_that_it_needs() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    for (name, options) in [("placed", ""), ("pinned", "--primary-host host-2")] {
        cluster.signal_host("host-2", Signal::STOP);
        wait_until(|| cluster.get_host_state("host-2") == "down", TIMEOUT);
        thread::scope(|scope| {
            let start = scope.spawn(|| cluster.start_match(name, options));
            // This is the length of the pause, not a wait for a condition.
            thread::sleep(Duration::from_secs(1));
            cluster.signal_host("host-2", Signal::CONT);
            assert_eq!(start.join().unwrap()["state"], "protected");
        });
    }
}

#[test]
fn removes_only_a_host_that_is_down() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.expect_failure("host remove host-2", "host host-2 is running");
    cluster.signal_host("host-2", Signal::KILL);
    cluster.expect_failure("host drain host-2", "host host-2 is");
    let remove_host = || cluster.create_command("host remove host-2").output().unwrap();
    wait_until(|| remove_host().status.success(), TIMEOUT);
    assert_eq!(cluster.list_items("host list").len(), 1);
}
