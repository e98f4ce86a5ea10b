//! What a recovery of etcd concludes about hosts that are absent, and about matches that none has reported.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use tempfile::TempDir;
use understudy_local_etcd::LocalEtcd;
use understudy_testing::wait_until;

use crate::api::{create_curl_command, load_admin_config};
use crate::arbiter_data_loss::{
    AGENT_CONFIG, Player, start_etcd, start_hosts, start_match, wait_for_listing,
};
use crate::results::kill_hosts;
use crate::shifted_clock::run_match;
use crate::shutdown::ChildAgent;
use crate::support::{TIMEOUT, TestCluster, get_text, is_process_alive};

pub async fn back_up_data(etcd: &mut LocalEtcd) -> TempDir {
    let backup = TempDir::new().unwrap();
    etcd.back_up_data(backup.path()).await.unwrap();
    backup
}

/// Makes all commands use the agent of host-1.
pub fn select_first_agent(cluster: &TestCluster) {
    let mut config = load_admin_config(cluster);
    config.endpoints.truncate(1);
    config.save_file(&cluster.get_path("cluster/admin.toml")).unwrap();
}

/// Waits until the recovery names the absent `hosts`, and asserts that no listing succeeds before.
#[track_caller]
fn wait_for_refusal(cluster: &TestCluster, hosts: &str) {
    let names_hosts = || {
        let output = cluster.create_command("match list").output().unwrap();
        assert!(!output.status.success(), "{output:?}");
        let text = String::from_utf8_lossy(&output.stderr);
        text.contains(&format!("have not reported their matches: {hosts};"))
    };
    wait_until(names_hosts, TIMEOUT);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_does_not_wait_for_hosts_that_were_removed_just_before_the_backup() {
    let (mut etcd, cluster) = start_hosts(4).await;
    // An agent that starts reads all host records. Heartbeats alone give no revision.
    kill_hosts(&cluster, &["host-1", "host-2"]);
    cluster.restart_dead_agents();
    select_first_agent(&cluster);
    let hosts = ["host-3", "host-4"];
    let pids = hosts.map(|host| cluster.read_agent_pid(host));
    hosts.iter().for_each(|host| cluster.signal_host(host, Signal::TERM));
    wait_until(|| !pids.into_iter().any(is_process_alive), TIMEOUT);
    // The agent of host-2 cannot list the hosts between their removal and the restore.
    cluster.signal_host("host-2", Signal::STOP);
    for host in hosts {
        let mut removal = cluster.create_command(&format!("host remove {host}"));
        wait_until(|| removal.output().unwrap().status.success(), TIMEOUT);
    }
    let backup = back_up_data(&mut etcd).await;
    cluster.run_command("host cordon host-1");
    etcd.replace_data(Some(backup.path())).await.unwrap();
    let log_path = cluster.get_path("cluster/hosts/host-1/agent.log");
    wait_until(|| fs::read_to_string(&log_path).unwrap().contains("has lost data"), TIMEOUT);
    cluster.signal_host("host-2", Signal::CONT);
    wait_until(|| cluster.create_command("match list").output().unwrap().status.success(), TIMEOUT);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_record_of_a_removed_match_shows_a_rollback_after_a_restart_of_all_agents() {
    let (mut etcd, cluster) = start_hosts(2).await;
    select_first_agent(&cluster);
    let backup = back_up_data(&mut etcd).await;
    let id = run_match(&cluster, "one", "host-2");
    let path = cluster.get_path(format!("cluster/hosts/host-1/state/results/{id}/record"));
    cluster.run_command("match remove one");
    wait_until(
        || String::from_utf8_lossy(&fs::read(&path).unwrap()).contains(r#""is_removed":true"#),
        TIMEOUT,
    );
    kill_hosts(&cluster, &["host-1", "host-2"]);
    etcd.replace_data(Some(backup.path())).await.unwrap();
    let agent = ChildAgent::spawn_agent(&cluster, "cluster/hosts/host-1/agent.toml");
    agent.wait_for_log("the arbiter has lost data");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_restore_waits_for_the_hosts_that_only_the_roster_of_the_first_has() {
    let (mut etcd, cluster) = start_hosts(3).await;
    let mut player = start_match(&cluster, "one");
    cluster.run_command("host drain host-1");
    select_first_agent(&cluster);
    let backup = back_up_data(&mut etcd).await;
    etcd.kill_member(0).unwrap();
    let signal_members = |signal| ["host-2", "host-3"].map(|it| cluster.signal_host(it, signal));
    signal_members(Signal::STOP);
    etcd.replace_data(None).await.unwrap();
    wait_for_refusal(&cluster, "host-2, host-3");

    // The new agent finds no record of the paused hosts.
    let _agent = ChildAgent::replace_agent(&cluster, "host-1");
    wait_for_refusal(&cluster, "host-2, host-3");
    etcd.replace_data(Some(backup.path())).await.unwrap();
    wait_for_refusal(&cluster, "host-2, host-3");
    signal_members(Signal::CONT);
    player.increment_count();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_match_that_has_moved_since_the_backup_and_died_with_etcd_is_lost_and_keeps_its_output() {
    let (mut etcd, cluster) = start_hosts(3).await;
    let summary =
        cluster.start_match("one", "--copies 2 --primary-host host-2 --backup-host host-1");
    let backup = back_up_data(&mut etcd).await;
    let mut migration = cluster.create_command("match migrate one --from host-1 --to host-3");
    wait_until(|| migration.output().unwrap().status.success(), TIMEOUT);
    let output = cluster.run_command("match logs one");
    let id = get_text(&summary["id"]);
    let path = cluster.get_path(format!("cluster/hosts/host-3/state/results/{id}/running-record"));
    let is_saved =
        || fs::read(&path).is_ok_and(|it| !String::from_utf8_lossy(&it).contains("host-1"));
    wait_until(is_saved, TIMEOUT);

    etcd.kill_member(0).unwrap();
    kill_hosts(&cluster, &["host-2", "host-3"]);
    etcd.replace_data(Some(backup.path())).await.unwrap();
    let config_paths = ["host-2", "host-3"].map(|host| format!("cluster/hosts/{host}/agent.toml"));
    let _agents = config_paths.map(|path| ChildAgent::spawn_agent(&cluster, &path));
    wait_for_listing(&cluster, &[["one", "lost"]]);
    assert!(cluster.read_incomplete_output("one").starts_with(&output));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_hands_over_its_results_while_the_recovery_waits_for_two_others() {
    let (mut etcd, cluster) = start_hosts(5).await;
    let summary =
        cluster.start_match("one", "--copies 2 --primary-host host-1 --backup-host host-2");
    cluster.run_command("match stop one");
    let id = get_text(&summary["id"]);
    let get_directory = |host| cluster.get_path(format!("cluster/hosts/{host}/state/results/{id}"));
    wait_until(|| get_directory("host-1").join("record").exists(), TIMEOUT);
    select_first_agent(&cluster);
    etcd.kill_member(0).unwrap();
    kill_hosts(&cluster, &["host-4", "host-5"]);
    etcd.replace_data(None).await.unwrap();
    wait_for_refusal(&cluster, "host-4, host-5");

    cluster.run_command("host drain host-1");
    assert!(crate::stored_results::has_archive(&get_directory("host-3")));
    cluster.expect_failure("match list", "have not reported their matches");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_restores_its_route_before_another_match_can_get_the_port() {
    let (mut etcd, cluster) = start_hosts(2).await;
    cluster.run_command("token create relay --scope relay --output relay.toml");
    let route_options = "--relay-group eu --public-ports 20000";
    for name in ["one", "two"] {
        cluster.run_command(&format!("match start --name {name} --udp 7000 -- ./request_counter"));
    }
    let backup = back_up_data(&mut etcd).await;
    cluster.run_command(&format!("match route one {route_options}"));
    let ip = std::net::Ipv4Addr::from(fastrand::u32(0x7f01_0000..0x7fff_0000));
    let arguments = format!("--relay-group eu --serve-routes {ip} --config relay.toml");
    let mut player = Player::join_through_proxy(&cluster, &arguments, (ip, 20_000).into());
    player.increment_count();

    etcd.replace_data(Some(backup.path())).await.unwrap();
    let mut command = cluster.create_command(&format!("match route two {route_options}"));
    let is_refused = || {
        let output = command.output().unwrap();
        assert!(!output.status.success(), "{output:?}");
        String::from_utf8_lossy(&output.stderr).contains("no free port")
    };
    wait_until(is_refused, TIMEOUT);
    wait_until(|| cluster.list_items("match routes --relay-group eu").len() == 1, TIMEOUT);
    player.increment_count();
}

/// Returns a backup in which a match runs on host-1 and host-2, and three hosts that have since deleted its results.
/// The match has ended on host-1 and `final_host`.
async fn start_with_expired_match(final_host: &str) -> (LocalEtcd, TestCluster, TempDir) {
    let mut etcd = start_etcd().await;
    let url = etcd.get_endpoints().remove(0);
    let cluster = TestCluster::start_cluster(&format!(
        "--hosts 3 --gateways 0 --failure-timeout 1s --retention 2s --etcd {url}"
    ));
    cluster.start_match("one", "--copies 2 --primary-host host-1 --backup-host host-2");
    let backup = back_up_data(&mut etcd).await;
    if final_host != "host-2" {
        let arguments = format!("match migrate one --from host-2 --to {final_host}");
        wait_until(
            || cluster.create_command(&arguments).output().unwrap().status.success(),
            TIMEOUT,
        );
    }
    // The match can expire before the command has read its end.
    let has_expired = || {
        cluster.create_command("match stop one").output().unwrap();
        ["host-1", final_host].iter().all(|host| {
            let path = cluster.get_path(format!("cluster/hosts/{host}/state/expired-matches"));
            path.metadata().is_ok_and(|metadata| metadata.len() > 0)
        })
    };
    wait_until(has_expired, TIMEOUT);
    etcd.kill_member(0).unwrap();
    (etcd, cluster, backup)
}

/// A recorded loss would expire too, but only after its event. One that is not final is right while no host of a
/// member runs.
#[track_caller]
fn assert_no_loss(cluster: &TestCluster) {
    let is_empty =
        || cluster.create_command("match list --json").output().unwrap().stdout == b"[]\n";
    wait_until(is_empty, TIMEOUT);
    let events = cluster.run_command("events");
    assert!(!events.contains(r#""is_final":true"#), "{events}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_match_that_has_expired_since_the_backup_is_not_lost_after_a_restart_of_all_agents() {
    let (mut etcd, cluster, backup) = start_with_expired_match("host-2").await;
    kill_hosts(&cluster, &["host-1", "host-2", "host-3"]);
    etcd.replace_data(Some(backup.path())).await.unwrap();
    // The other host of the match stays down.
    let _agent = ChildAgent::spawn_agent(&cluster, "cluster/hosts/host-1/agent.toml");
    select_first_agent(&cluster);
    assert_no_loss(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn accept_records_does_not_record_the_loss_of_a_match_that_has_expired_since_the_backup() {
    let (mut etcd, cluster, backup) = start_with_expired_match("host-2").await;
    select_first_agent(&cluster);
    kill_hosts(&cluster, &["host-2", "host-3"]);
    etcd.replace_data(Some(backup.path())).await.unwrap();
    wait_for_refusal(&cluster, "host-2, host-3");
    cluster.run_command(&format!("cluster accept-records {AGENT_CONFIG}"));
    assert_no_loss(&cluster);
}

/// Restores a backup in which a match runs on two hosts that are dead, and accepts the records through host-3.
async fn accept_expired_match_of_dead_hosts(final_host: &str) -> (LocalEtcd, TestCluster) {
    let (mut etcd, cluster, backup) = start_with_expired_match(final_host).await;
    let mut config = load_admin_config(&cluster);
    config.endpoints.drain(..2);
    config.save_file(&cluster.get_path("cluster/admin.toml")).unwrap();
    kill_hosts(&cluster, &["host-1", "host-2"]);
    etcd.replace_data(Some(backup.path())).await.unwrap();
    wait_for_refusal(&cluster, "host-1, host-2");
    cluster.run_command(&format!("cluster accept-records {AGENT_CONFIG}"));
    (etcd, cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expired_match_is_not_lost_if_only_a_host_to_which_it_has_moved_since_the_backup_remains()
 {
    let (_etcd, cluster) = accept_expired_match_of_dead_hosts("host-3").await;
    let matches = cluster.list_items("match list");
    assert!(matches.is_empty(), "{matches:?}");
    assert_no_loss(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_confirmed_removal_outlasts_an_immediate_rollback_and_the_agent_that_has_made_it() {
    let (mut etcd, cluster) = start_hosts(3).await;
    select_first_agent(&cluster);
    cluster.start_match("one", "--copies 2 --primary-host host-2 --backup-host host-3");
    cluster.start_match("two", "--copies 2 --primary-host host-2 --backup-host host-3");
    let backup = back_up_data(&mut etcd).await;
    cluster.run_command("match stop two");
    let token = load_admin_config(&cluster).token;
    let mut removal = create_curl_command(&cluster, "DELETE /v1/matches/two", &token);
    // The holders answer late, as on a busy host.
    let signal_holders = |signal| ["host-2", "host-3"].map(|it| cluster.signal_host(it, signal));
    signal_holders(Signal::STOP);
    let mut removal = removal.spawn().unwrap();
    std::thread::sleep(Duration::from_millis(300));
    if removal.try_wait().unwrap().is_none() {
        signal_holders(Signal::CONT);
    }
    assert!(removal.wait().unwrap().success());
    kill_hosts(&cluster, &["host-1"]);
    etcd.kill_member(0).unwrap();
    signal_holders(Signal::CONT);
    etcd.replace_data(Some(backup.path())).await.unwrap();
    let _agent = ChildAgent::spawn_agent(&cluster, "cluster/hosts/host-1/agent.toml");
    wait_for_listing(&cluster, &[["one", "protected"]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_names_the_command_that_decides_an_unverified_match_without_members() {
    let (mut etcd, cluster) = start_hosts(3).await;
    let summary =
        cluster.start_match("one", "--copies 2 --primary-host host-1 --backup-host host-2");
    cluster.run_command("match logs one");
    let id = get_text(&summary["id"]);
    let path = cluster.get_path(format!("cluster/hosts/host-1/state/results/{id}/running-record"));
    wait_until(|| path.exists(), TIMEOUT);
    etcd.kill_member(0).unwrap();
    kill_hosts(&cluster, &["host-1", "host-2", "host-3"]);
    etcd.replace_data(None).await.unwrap();
    let spawn_agent =
        |host| ChildAgent::spawn_agent(&cluster, &format!("cluster/hosts/{host}/agent.toml"));
    let _agents = ["host-1", "host-3"].map(spawn_agent);
    select_first_agent(&cluster);
    let is_unverified = || {
        let output = cluster.create_command("match list").output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains("unverified")
    };
    wait_until(is_unverified, TIMEOUT);
    cluster.expect_failure("host drain host-1", "or run `understudy cluster accept-records`");
}

mod known_issues {
    use super::*;

    /// Nothing that remains differs from a match that has died with both hosts.
    #[tokio::test(flavor = "multi_thread")]
    #[should_panic(expected = "OB2: the expired match is recorded as lost")]
    async fn an_expired_match_is_not_lost_although_no_host_that_has_had_it_remains() {
        let (_etcd, cluster) = accept_expired_match_of_dead_hosts("host-2").await;
        let matches = cluster.list_items("match list");
        assert!(matches.is_empty(), "OB2: the expired match is recorded as lost: {matches:?}");
    }
}
