//! A spare that cannot run the log, on a host that is alive, is replaced.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use rustix::process::{Signal, kill_process};
use serde_json::json;
use understudy_operator::{AgentConfig, ApiClient};
use understudy_testing::{enter_network_namespace, expect_success, wait_until, wait_until_async};

use crate::api::load_admin_config;
use crate::damaged_primary::{damage_memory, start_flag_match};
use crate::results::kill_hosts;
use crate::support::{EXECUTABLE, TIMEOUT, TestCluster, is_process_alive};

const MEMBERS: &str = "--primary-host host-1 --backup-host host-2 --copies 3";

/// Waits for the spare on `host-3`, and then adds a host for its replacement.
fn add_fourth_host(cluster: &TestCluster) {
    wait_until(|| cluster.get_match("one")["spare"] == "host-3", TIMEOUT);
    cluster.run_command("cluster up --state-dir cluster --hosts 4");
}

fn assert_takeover_uses_replacement(cluster: &TestCluster) {
    wait_until(
        || cluster.get_match("one")["members"] == json!(["host-1", "host-2", "host-4"]),
        TIMEOUT,
    );
    cluster.signal_host("host-1", Signal::STOP);
    cluster.wait_until_moved("one", "host-1");
    assert!(cluster.get_match("one")["members"].as_array().unwrap().contains(&json!("host-4")));
}

#[test]
fn a_spare_whose_process_hangs_is_replaced_before_a_failure() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 500ms");
    cluster.start_match("one", MEMBERS);
    add_fourth_host(&cluster);
    cluster.signal_process("host-3", Signal::STOP);
    assert_takeover_uses_replacement(&cluster);
}

/// A system file. A host loads it when the match first opens it.
pub const SYSTEM_FILE: &str = "/usr/local/share/assets/map";

/// Returns a cluster of three hosts that have [`SYSTEM_FILE`], and the path of the copy of the third.
pub fn start_cluster_with_file(content: &[u8]) -> (TestCluster, PathBuf) {
    let run_script = |directory, script| {
        let mut command = Command::new("sh");
        expect_success(command.args(["-ec", script, EXECUTABLE]).current_dir(directory))
    };
    run_script(
        "/".into(),
        "mount -t tmpfs -o mode=755 tmpfs /usr/local/share; mkdir /usr/local/share/assets",
    );
    fs::write(SYSTEM_FILE, content).unwrap();
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 500ms");
    let script = r#"chmod -R a+rX /usr/local/share; cp -a /usr/local/share third
        unshare --mount sh -ec 'mount --bind third /usr/local/share
            "$0" cluster up --state-dir cluster --hosts 3' "$0""#;
    run_script(cluster.get_path(""), script);
    let path = cluster.get_path("third/assets/map");
    (cluster, path)
}

/// Drops the TCP packets to the peer addresses of `hosts`.
fn block_peer_links(cluster: &TestCluster, hosts: &[&str]) {
    block_peer_packets(cluster, hosts, "tcp");
}

pub fn block_peer_packets(cluster: &TestCluster, hosts: &[&str], protocol: &str) {
    let mut rules =
        "add table ip test; add chain ip test input { type filter hook input priority 0; }"
            .to_owned();
    for host in hosts {
        let config =
            AgentConfig::load_file(cluster.get_path(format!("cluster/hosts/{host}/agent.toml")));
        let address = config.unwrap().peer_address;
        rules += &format!(
            "; add rule ip test input ip daddr {} {protocol} dport {} drop",
            address.ip(),
            address.port()
        );
    }
    expect_success(Command::new("nft").arg(rules));
}

#[test]
fn a_spare_gives_up_a_fetch_over_a_silent_connection_and_is_replaced() {
    if !enter_network_namespace() {
        return;
    }
    let (cluster, path) = start_cluster_with_file(b"content");
    cluster.start_match("one", &format!("{MEMBERS} --env OPEN_PATH={SYSTEM_FILE}"));
    add_fourth_host(&cluster);

    block_peer_links(&cluster, &["host-1", "host-2"]);
    fs::remove_file(path).unwrap();
    cluster.run_command(&format!("match signal one {}", Signal::USR2.as_raw()));

    // The progress deadline ends the fetch, and not the much longer timeout of its link.
    let log_path = cluster.get_path("cluster/hosts/host-3/agent.log");
    let find_failure = || {
        let log = fs::read_to_string(&log_path).unwrap();
        log.split_inclusive('\n')
            .find(|line| line.contains("cannot fetch content") && line.ends_with('\n'))
            .map(str::to_owned)
    };
    wait_until(|| find_failure().is_some(), TIMEOUT);
    let failure = find_failure().unwrap();
    assert!(failure.contains("neither the disk nor host host-1 advanced"), "{failure}");
    assert_takeover_uses_replacement(&cluster);
}

#[test]
fn a_stalled_download_does_not_fail_that_from_another_host() {
    if !enter_network_namespace() {
        return;
    }
    let (cluster, path) = start_cluster_with_file(b"content");
    let other_members = "--primary-host host-2 --backup-host host-1 --spare replay";
    for (name, members) in [("one", MEMBERS), ("two", other_members)] {
        cluster.start_match(name, &format!("{members} --env OPEN_PATH={SYSTEM_FILE}"));
        wait_until(|| cluster.get_match(name)["spare"] == "host-3", TIMEOUT);
    }
    block_peer_links(&cluster, &["host-1"]);
    fs::remove_file(path).unwrap();
    let read_log =
        || fs::read_to_string(cluster.get_path("cluster/hosts/host-3/agent.log")).unwrap();
    cluster.run_command(&format!("match signal one {}", Signal::USR2.as_raw()));
    wait_until(|| read_log().contains("nor host host-1 advanced"), TIMEOUT);
    cluster.run_command(&format!("match signal two {}", Signal::USR2.as_raw()));

    let mut search = Command::new("grep");
    search.args(["-rIqx", "content"]).arg(cluster.get_path("cluster/hosts/host-3"));
    wait_until(|| search.status().unwrap().success(), TIMEOUT);
    let log = read_log();
    // A fetch that joins the stalled download fails at each retry. A busy machine can fail one.
    assert!(log.matches("nor host host-2 advanced").count() <= 1, "{log}");
}

#[test]
fn a_tree_does_not_wait_for_the_stalled_download_of_a_shared_part() {
    if !enter_network_namespace() {
        return;
    }
    // A file of this size is a part by itself.
    let (cluster, path) = start_cluster_with_file(&vec![1; 5 << 20]);
    cluster.start_match("one", &format!("{MEMBERS} --env OPEN_PATH={SYSTEM_FILE}"));
    wait_until(|| cluster.get_match("one")["spare"] == "host-3", TIMEOUT);
    block_peer_links(&cluster, &["host-1"]);
    fs::remove_file(path).unwrap();
    let read_log = |host| {
        fs::read_to_string(cluster.get_path(format!("cluster/hosts/{host}/agent.log"))).unwrap()
    };
    cluster.run_command(&format!("match signal one {}", Signal::USR2.as_raw()));
    wait_until(|| read_log("host-3").contains("nor host host-1 advanced"), TIMEOUT);

    let options = "--primary-host host-2 --backup-host host-3 --read /usr/local/share/assets";
    cluster.start_match("two", options);
    let log = read_log("host-2") + &read_log("host-3");
    assert!(!log.contains("nor host host-2 advanced for 5s"), "{log}");
}

#[test]
fn a_spare_in_the_rack_of_a_member_is_listed_while_copies_to_the_third_rack_fail() {
    if !enter_network_namespace() {
        return;
    }
    let cluster = TestCluster::start_cluster("--hosts 9 --racks 3 --failure-timeout 2s");
    let third_rack = ["host-3", "host-6", "host-9"];
    let run_for_rack =
        |verb| third_rack.map(|host| cluster.run_command(&format!("host {verb} {host}")));
    run_for_rack("cordon");
    cluster.start_match("one", "--primary-host host-1 --backup-host host-2 --copies 3");
    block_peer_links(&cluster, &third_rack);
    run_for_rack("uncordon");
    kill_hosts(&cluster, &["host-1"]);
    let is_listed = || {
        let details = cluster.get_match("one");
        // Any follower can take over, since the one that answers fastest is the backup.
        details["epoch"].as_u64() > Some(1)
            && details["spare"].is_string()
            && details["members"].as_array().unwrap().iter().all(|host| host != "host-1")
    };
    wait_until(is_listed, 2 * TIMEOUT);
}

#[tokio::test]
async fn a_takeover_needs_no_capacity_beside_the_candidate_of_the_dead_primary() {
    if !enter_network_namespace() {
        return;
    }
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 500ms");
    let options = "--primary-host host-1 --backup-host host-2 --spare pages --memory 256MiB";
    cluster.start_match("one", options);
    cluster.run_command("cluster up --state-dir cluster --hosts 3 --memory-capacity 384MiB");
    wait_until(|| cluster.get_match("one")["spare"] == "host-3", TIMEOUT);

    // The primary gives host-3 steps that the backup lacks, and cannot claim the next epoch.
    kill_process(cluster.read_pid("arbiter"), Signal::STOP).unwrap();
    block_peer_packets(&cluster, &["host-2"], "udp");
    cluster.signal_host("host-2", Signal::STOP);
    let mut config = load_admin_config(&cluster);
    config.endpoints.drain(..2);
    let client = ApiClient::new(&config).unwrap();
    let has_candidate = async || {
        client.list_replicas("host-3").await.unwrap().iter().any(|it| it.role == "candidate")
    };
    wait_until_async(has_candidate, TIMEOUT).await;
    kill_hosts(&cluster, &["host-1"]);
    expect_success(Command::new("nft").arg("flush ruleset"));
    kill_process(cluster.read_pid("arbiter"), Signal::CONT).unwrap();
    cluster.signal_host("host-2", Signal::CONT);
    cluster.wait_until_moved("one", "host-1");
}

#[test]
fn a_stalled_backup_on_a_full_host_keeps_its_process_during_its_copy() {
    if !enter_network_namespace() {
        return;
    }
    let cluster = TestCluster::start_cluster("--hosts 2 --memory-capacity 100MiB");
    cluster.start_match("one", "--primary-host host-1 --backup-host host-2 --memory 100MiB");
    let primary_host = cluster.get_match("one")["members"][0].clone();
    let backup_host = if primary_host == "host-1" { "host-2" } else { "host-1" };
    // The request for the copy arrives, and its pages do not.
    block_peer_packets(&cluster, &[backup_host], "meta length > 20000 tcp");
    let stopped_pid = cluster.signal_process(backup_host, Signal::STOP);
    let count_processes = || cluster.list_items(&format!("host replicas {backup_host}")).len();
    wait_until(|| !is_process_alive(stopped_pid) || count_processes() == 2, TIMEOUT);
    assert!(is_process_alive(stopped_pid), "the copy has destroyed the process of the backup");
}

#[test]
fn an_urgent_copy_does_not_wait_for_a_discarded_process_that_spins() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 1s");
    let (address, _) = start_flag_match(&cluster, "--copies 2 --env SPINS=1");
    damage_memory(address, &cluster.list_items("host replicas host-2")[0]["process_id"]);
    // The former member leaves its process in the pool.
    let has_retired = || {
        cluster.list_items("host replicas host-2").iter().all(|it| it["step"] == 0)
            && cluster.get_match("one")["members"] == json!(["host-1", "host-3"])
    };
    wait_until(has_retired, TIMEOUT);
    kill_hosts(&cluster, &["host-3"]);
    cluster.wait_until_moved("one", "host-3");
    let log = fs::read_to_string(cluster.get_path("cluster/hosts/host-1/agent.log")).unwrap();
    assert!(!log.contains("did not answer within 10s"), "{log}");
}
