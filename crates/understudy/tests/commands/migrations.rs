//! `match migrate` succeeds only if a migration has moved the member.

use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::json;
use understudy_operator::AgentConfig;
use understudy_testing::{enter_network_namespace, expect_success, wait_until};

use crate::results::MEMBER_OPTIONS;
use crate::support::{TIMEOUT, TestCluster};

/// The time in which a command reaches its replica, which shows no sign of the request.
const REQUEST_DELAY: Duration = Duration::from_secs(2);

#[test]
fn fails_if_a_repair_returns_the_member_to_its_host() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("one", MEMBER_OPTIONS);
    thread::scope(|scope| {
        // The migration has no target.
        let migration =
            scope.spawn(|| cluster.create_command("match migrate one --from host-1").output());
        // A repair that precedes the request does not end it.
        while !migration.is_finished() {
            thread::sleep(REQUEST_DELAY);
            cluster.signal_process("host-1", Signal::KILL);
            thread::sleep(REQUEST_DELAY);
        }
        let output = migration.join().unwrap().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains("match one"), "{output:?}");
    });
}

#[test]
fn fails_if_no_migration_has_moved_the_member() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    cluster.start_match("one", &format!("{MEMBER_OPTIONS} --copies 3"));
    cluster.run_command("cluster up --state-dir cluster --hosts 4");
    cluster.expect_failure("match migrate one --from host-4", "has no member on host host-4");
    cluster.signal_host("host-1", Signal::KILL);
    cluster.wait_until_moved("one", "host-1");
    cluster.expect_failure("match migrate one --from host-1", "a failover has replaced");
}

#[test]
fn continues_when_another_request_for_the_member_is_withdrawn() {
    // The long timeout keeps the stopped host-3 as the only target.
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 60s");
    cluster.start_match("one", MEMBER_OPTIONS);
    cluster.signal_host("host-3", Signal::STOP);
    thread::scope(|scope| {
        let migration = scope.spawn(|| cluster.run_command("match migrate one --from host-1"));
        let drain = scope.spawn(|| cluster.expect_failure("host drain host-1", "uncordoned"));
        wait_until(|| cluster.get_host_state("host-1") == "cordoned", TIMEOUT);
        thread::sleep(REQUEST_DELAY);
        cluster.run_command("host uncordon host-1");
        drain.join().unwrap();
        cluster.signal_host("host-3", Signal::CONT);
        wait_until(|| migration.is_finished(), TIMEOUT / 2);
    });
}

#[test]
fn moves_the_member_to_a_free_host_or_else_exchanges_it_with_the_spare() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 2s");
    cluster.start_match("one", &format!("{MEMBER_OPTIONS} --copies 3"));
    let migrate =
        |options| cluster.read_json(&format!("match migrate one {options}"))["members"].take();
    assert_eq!(migrate(""), json!(["host-2", "host-3", "host-1"]));
    assert_eq!(migrate("--from host-3 --to host-1"), json!(["host-2", "host-1", "host-3"]));
    cluster.run_command("cluster up --state-dir cluster --hosts 4");
    assert_eq!(migrate("--to host-4"), json!(["host-1", "host-4", "host-3"]));
    assert_eq!(migrate("--from host-3"), json!(["host-1", "host-4", "host-2"]));
}

#[test]
fn member_leaves_for_a_free_host_after_an_exchange_with_the_named_one() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 2s");
    cluster.start_match("one", &format!("{MEMBER_OPTIONS} --copies 3"));
    cluster.run_command("cluster up --state-dir cluster --hosts 4");
    let summary = cluster.read_json("match migrate one --from host-1 --to host-3");
    assert_eq!(summary["members"], json!(["host-2", "host-3", "host-4"]));
}

#[test]
fn exchange_does_not_wait_for_a_free_host_in_the_rack_of_another_member() {
    let cluster = TestCluster::start_cluster("--hosts 3 --racks 3 --failure-timeout 2s");
    cluster.start_match("one", &format!("{MEMBER_OPTIONS} --copies 3"));
    // host-4 joins the rack of host-1.
    cluster.run_command("cluster up --state-dir cluster --hosts 4 --racks 3");
    thread::scope(|scope| {
        let migration =
            scope.spawn(|| cluster.read_json("match migrate one --from host-2 --to host-3"));
        wait_until(|| migration.is_finished(), TIMEOUT / 2);
        assert_eq!(migration.join().unwrap()["members"], json!(["host-1", "host-3", "host-2"]));
    });
}

#[test]
fn a_repeated_migration_succeeds_without_a_move_only_while_no_host_is_free() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 2s");
    cluster.start_match("one", &format!("{MEMBER_OPTIONS} --copies 3"));
    let migrate = || cluster.read_json("match migrate one --from host-1")["members"].take();
    for _ in 0..2 {
        assert_eq!(migrate(), json!(["host-2", "host-3", "host-1"]));
    }
    cluster.run_command("cluster up --state-dir cluster --hosts 4");
    assert_eq!(migrate(), json!(["host-2", "host-3", "host-4"]));
}

#[test]
fn refuses_a_target_whose_memory_capacity_is_below_the_request() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("one", "--memory 256MiB");
    cluster.run_command("cluster up --state-dir cluster --hosts 3 --memory-capacity 64MiB");
    cluster.expect_failure("match migrate one --to host-3", "has a memory_capacity of 67108864");
}

#[test]
fn a_move_of_the_backup_to_an_unavailable_target_yields_to_a_drain_of_the_primary() {
    // The long timeout keeps the stopped host-4 schedulable.
    let cluster =
        TestCluster::start_cluster("--hosts 3 --failure-timeout 60s --second-spares false");
    cluster.start_match("one", MEMBER_OPTIONS);
    cluster.run_command("cluster up --state-dir cluster --hosts 4");
    cluster.signal_host("host-4", Signal::STOP);
    // The backup is then the only member that can take over.
    cluster.signal_host("host-3", Signal::STOP);
    thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(REQUEST_DELAY);
            cluster.run_command("host drain host-1 --timeout 120s")
        });
        cluster.expect_failure("match migrate one --from host-2 --to host-4", "takes precedence");
        for host in ["host-3", "host-4"] {
            cluster.signal_host(host, Signal::CONT);
        }
    });
}

/// Uncordons `host`, and returns once the rebalancer sends it a copy. Its links open, but no copy completes.
pub fn start_blocked_move(cluster: &TestCluster, host: &str) {
    let config =
        AgentConfig::load_file(cluster.get_path(format!("cluster/hosts/{host}/agent.toml")));
    let port = config.unwrap().peer_address.port();
    let run_nft = |command: &str| expect_success(Command::new("nft").arg(command));
    run_nft(&format!(
        "add table ip copies; add chain ip copies input {{ type filter hook input priority 0; }}; \
         add rule ip copies input tcp dport {port} meta length > 8000 counter drop"
    ));
    cluster.run_command(&format!("host uncordon {host}"));
    wait_until(|| !run_nft("list table ip copies").contains("packets 0 "), 3 * TIMEOUT);
}

#[test]
fn the_rebalancer_withdraws_a_move_whose_target_is_drained() {
    if !enter_network_namespace() {
        return;
    }
    let cluster =
        TestCluster::start_cluster("--hosts 4 --failure-timeout 60s --second-spares false");
    cluster.run_command("host drain host-4");
    for index in 0..12 {
        cluster.start_match(&format!("match-{index}"), "");
    }
    start_blocked_move(&cluster, "host-4");
    cluster.run_command("host drain host-4");
    let has_withdrawn = |number| {
        let path = cluster.get_path(format!("cluster/hosts/host-{number}/agent.log"));
        fs::read_to_string(path).unwrap().contains("or accepts no replicas")
    };
    wait_until(|| (1..=3).any(has_withdrawn), TIMEOUT);
}

#[test]
fn only_the_copy_of_a_large_match_runs_at_idle_priority() {
    let cluster = TestCluster::start_cluster("--hosts 3 --gateways 0");
    // An agent starts these threads for its first work at that priority.
    let has_idle_threads = |host: &str| {
        let path = format!("/proc/{}/task", cluster.read_agent_pid(host).as_raw_pid());
        let mut threads = fs::read_dir(path).unwrap().flatten();
        threads.any(|it| fs::read(it.path().join("comm")).is_ok_and(|it| it == b"agent-copy\n"))
    };
    for (name, saved_bytes, expected) in [("small", 1, false), ("large", 16 << 20, true)] {
        let members = "--copies 2 --primary-host host-1 --backup-host host-2";
        cluster.start_match(name, &format!("{members} --env SAVED_BYTES={saved_bytes}"));
        // The copies of the first epoch have normal priority at any size.
        for hosts in ["--from host-1 --to host-3", "--from host-2 --to host-1"] {
            let mut migration = cluster.create_command(&format!("match migrate {name} {hosts}"));
            wait_until(|| migration.output().unwrap().status.success(), TIMEOUT);
        }
        assert_eq!(
            ["host-1", "host-2", "host-3"].into_iter().any(has_idle_threads),
            expected,
            "{name}"
        );
    }
}
