//! etcd restarts with no data or with earlier data, while a player counts through a proxy.

use std::io::{BufRead, BufReader};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::path::Path;
use std::process::{Child, Stdio};

use rustix::process::Signal;
use tempfile::TempDir;
use understudy_guests::build::compile_source;
use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};
use understudy_testing::{expect_success, wait_until};

use crate::api::create_curl_command;
use crate::results::kill_hosts;
use crate::support::{TIMEOUT, TestCluster, get_text};

const AGENT_CONFIG: &str = "--agent-config cluster/hosts/host-1/agent.toml";

struct Player {
    proxy: Child,
    socket: UdpSocket,
    count: u32,
}

impl Player {
    fn join_match(cluster: &TestCluster, name: &str) -> Self {
        let address =
            SocketAddr::from((Ipv4Addr::from(fastrand::u32(0x7f01_0000..0x7fff_0000)), 7000));
        let mut command = cluster.create_command(&format!("proxy {name}={address}"));
        let mut proxy = command.stdout(Stdio::piped()).spawn().unwrap();
        let line = BufReader::new(proxy.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
        assert_eq!(line, "ready");
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.connect(address).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        Self { proxy, socket, count: 0 }
    }

    /// Asserts that the match answers, and has counted each earlier request once.
    #[track_caller]
    fn increment_count(&mut self) {
        self.socket.send(b"+").unwrap();
        let mut reply = [0; 4];
        self.socket.recv(&mut reply).unwrap();
        self.count += 1;
        assert_eq!(u32::from_ne_bytes(reply), self.count);
    }
}

impl Drop for Player {
    fn drop(&mut self) {
        _ = self.proxy.kill();
        _ = self.proxy.wait();
    }
}

/// Starts the match `one`, with its primary on host-3 and its backup on host-2.
async fn start_cluster() -> (LocalEtcd, TestCluster, Player) {
    let options = LocalEtcdOptions { member_count: 1, ..LocalEtcdOptions::default() };
    let etcd = LocalEtcd::start_cluster(options).await.unwrap();
    let url = etcd.get_endpoints().remove(0);
    let cluster = TestCluster::start_cluster(&format!(
        "--hosts 3 --gateways 0 --failure-timeout 1s --etcd {url}"
    ));
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/commands/request_counter.c");
    compile_source(&source, &[], &cluster.get_path("request_counter")).unwrap();
    cluster.run_command("match start --name one --udp 7000 --primary-host host-3 --backup-host host-2 -- ./request_counter");
    let mut player = Player::join_match(&cluster, "one");
    player.increment_count();
    (etcd, cluster, player)
}

/// Waits until the listing has exactly the `expected` names and states, and asserts that no listing has
/// omitted the match `one`.
#[track_caller]
fn wait_for_listing(cluster: &TestCluster, expected: &[[&str; 2]]) {
    let has_states = || {
        let output = cluster.create_command("match list --json").output().unwrap();
        let Ok(items) = serde_json::from_slice::<Vec<serde_json::Value>>(&output.stdout) else {
            return false;
        };
        assert!(items.iter().any(|item| item["name"] == "one"), "{items:?}");
        items
            .iter()
            .map(|it| [get_text(&it["name"]), get_text(&it["state"])])
            .eq(expected.iter().copied())
    };
    wait_until(has_states, TIMEOUT);
}

/// Returns once the copy of the results on host-1 has the record with the end.
fn stop_match(cluster: &TestCluster, name: &str) {
    let id = cluster.read_json(&format!("match stop {name}"))["id"].clone();
    let path =
        cluster.get_path(format!("cluster/hosts/host-1/state/results/{}/record", get_text(&id)));
    wait_until(|| path.exists(), TIMEOUT);
}

/// Returns the body and the status code of the response of host-1.
fn request_page(cluster: &TestCluster, path: &str) -> String {
    expect_success(&mut create_curl_command(cluster, &format!("GET {path}"), "none"))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_match_plays_on_and_fails_over_after_a_new_etcd_cluster_is_adopted() {
    let (mut etcd, cluster, mut player) = start_cluster().await;
    cluster.start_match("over", "--primary-host host-1");
    stop_match(&cluster, "over");
    etcd.add_flags(&["--initial-cluster-token=new"]);
    etcd.replace_data(None).await.unwrap();
    // Until the agent has connected to the new cluster, the error is that etcd does not respond.
    let names_remedy = || {
        let output = cluster.create_command("match show one").output().unwrap();
        assert!(!output.status.success(), "{output:?}");
        String::from_utf8_lossy(&output.stderr).contains("cluster adopt-etcd")
    };
    wait_until(names_remedy, TIMEOUT);
    player.increment_count();

    cluster.run_command(&format!("cluster adopt-etcd {AGENT_CONFIG}"));
    wait_for_listing(&cluster, &[["one", "protected"], ["over", "ended"]]);
    assert!(cluster.run_command("match logs over").ends_with("end\n"));
    player.increment_count();
    assert!(request_page(&cluster, "/readyz").ends_with("200"));
    assert!(!request_page(&cluster, "/metrics").contains("data_loss_timestamp_seconds 0\n"));
    cluster.signal_host("host-3", Signal::KILL);
    player.increment_count();
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_rollback_an_operator_decides_the_matches_that_no_primary_confirms() {
    let (mut etcd, cluster, mut player) = start_cluster().await;
    cluster.start_match("over", "--primary-host host-1");
    cluster.start_match("removed", "");
    let backup = TempDir::new().unwrap();
    etcd.back_up_data(backup.path()).await.unwrap();
    stop_match(&cluster, "over");
    cluster.run_command("match stop removed");
    cluster.run_command("match remove removed");
    cluster.run_command("match migrate one --from host-3");
    let before = cluster.get_match("one");
    let members = [get_text(&before["primary"]), get_text(&before["backup"])];
    assert!(members.contains(&"host-1") && members.contains(&"host-2"), "{before}");

    // The member on host-1 cannot know whether the other one has won an epoch among the lost writes.
    etcd.kill_member(0).unwrap();
    cluster.signal_host("host-2", Signal::KILL);
    etcd.replace_data(Some(backup.path())).await.unwrap();
    wait_until(|| request_page(&cluster, "/readyz").contains("lacks the record"), TIMEOUT);
    wait_for_listing(
        &cluster,
        &[["one", "unverified"], ["over", "ended"], ["removed", "unverified"]],
    );
    assert_eq!(cluster.get_match("one")["epoch"], before["epoch"]);
    assert!(request_page(&cluster, "/metrics").contains("understudy_unrecorded_members 1\n"));

    let decisions = cluster.run_command(&format!("cluster accept-records {AGENT_CONFIG}"));
    assert_eq!(
        decisions,
        format!("one continues from epoch {}\nremoved is over\n", before["epoch"])
    );
    player.increment_count();
    wait_for_listing(&cluster, &[["one", "protected"], ["over", "ended"], ["removed", "lost"]]);
    cluster.run_command("match files over --output-dir files");
    assert!(request_page(&cluster, "/readyz").ends_with("200"));
}

#[tokio::test(flavor = "multi_thread")]
async fn ended_matches_return_when_all_agents_restart_with_a_rolled_back_arbiter() {
    let (mut etcd, cluster, _) = start_cluster().await;
    cluster.start_match("earlier", "--primary-host host-1");
    let backup = TempDir::new().unwrap();
    etcd.back_up_data(backup.path()).await.unwrap();
    cluster.start_match("later", "--primary-host host-1");
    ["earlier", "later"].iter().for_each(|name| stop_match(&cluster, name));
    kill_hosts(&cluster, &["host-1", "host-2", "host-3"]);
    etcd.replace_data(Some(backup.path())).await.unwrap();
    cluster.restart_dead_agents();
    wait_for_listing(&cluster, &[["earlier", "ended"], ["later", "ended"], ["one", "lost"]]);
    assert!(cluster.run_command("match logs later").ends_with("end\n"));
    cluster.run_command("match files earlier --output-dir files");
}
