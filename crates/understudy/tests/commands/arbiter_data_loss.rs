//! etcd restarts with no data or with earlier data, while a player counts through a proxy.

use std::io::{BufRead, BufReader};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::path::Path;
use std::process::{Child, Stdio};

use anyhow::{Context, ensure};
use rustix::process::Signal;
use tempfile::TempDir;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use understudy_arbiter::Arbiter;
use understudy_guests::build::compile_source;
use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};
use understudy_protocol::records::MatchRecord;
use understudy_testing::{expect_success, wait_until, wait_until_async};

use crate::api::{create_curl_command, load_admin_config};
use crate::results::kill_hosts;
use crate::shutdown::ChildAgent;
use crate::support::{TIMEOUT, TestCluster, get_text};

pub const AGENT_CONFIG: &str = "--agent-config cluster/hosts/host-1/agent.toml";

pub struct Player {
    proxy: Child,
    socket: UdpSocket,
    count: u32,
}

impl Player {
    pub fn join_match(cluster: &TestCluster, name: &str) -> Self {
        let address =
            SocketAddr::from((Ipv4Addr::from(fastrand::u32(0x7f01_0000..0x7fff_0000)), 7000));
        Self::join_through_proxy(cluster, &format!("{name}={address}"), address)
    }

    /// Starts a proxy with `arguments`, which serves a match at `address`.
    pub fn join_through_proxy(cluster: &TestCluster, arguments: &str, address: SocketAddr) -> Self {
        let mut command = cluster.create_command(&format!("proxy {arguments}"));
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
    pub fn increment_count(&mut self) {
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

pub async fn start_etcd() -> LocalEtcd {
    let options = LocalEtcdOptions { member_count: 1, ..LocalEtcdOptions::default() };
    LocalEtcd::start_cluster(options).await.unwrap()
}

pub fn build_request_counter(cluster: &TestCluster) {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/commands/request_counter.c");
    compile_source(&source, &[], &cluster.get_path("request_counter")).unwrap();
}

pub async fn start_hosts(host_count: usize) -> (LocalEtcd, TestCluster) {
    let etcd = start_etcd().await;
    let url = etcd.get_endpoints().remove(0);
    let cluster = TestCluster::start_cluster(&format!(
        "--hosts {host_count} --gateways 0 --failure-timeout 1s --etcd {url}"
    ));
    build_request_counter(&cluster);
    (etcd, cluster)
}

/// Starts a match with its primary on host-3 and its backup on host-2.
pub fn start_match(cluster: &TestCluster, name: &str) -> Player {
    cluster.run_command(&format!(
        "match start --name {name} --udp 7000 --primary-host host-3 --backup-host host-2 -- ./request_counter"
    ));
    let mut player = Player::join_match(cluster, name);
    player.increment_count();
    player
}

async fn start_cluster(host_count: usize) -> (LocalEtcd, TestCluster, Player) {
    let (etcd, cluster) = start_hosts(host_count).await;
    let player = start_match(&cluster, "one");
    (etcd, cluster, player)
}

/// Waits until the record of the match `name` is active in `generation`, and satisfies `predicate`.
async fn wait_for_record(
    arbiter: &Arbiter,
    name: &str,
    generation: u64,
    predicate: impl Fn(&MatchRecord) -> bool,
) -> MatchRecord {
    let read_record = async || {
        let record = arbiter.get_record::<MatchRecord>(name).await?.context("no record")?.value;
        let is_expected = record.epoch.get_generation() == generation && predicate(&record);
        ensure!(record.is_active() && is_expected, "{record:?}");
        Ok(record)
    };
    understudy_bench::wait::wait_until(read_record, TIMEOUT).await.unwrap()
}

/// Waits until the listing has exactly the `expected` names and states, and asserts that no listing has
/// omitted the match `one`.
#[track_caller]
pub fn wait_for_listing(cluster: &TestCluster, expected: &[[&str; 2]]) {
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
    let (mut etcd, cluster, mut player) = start_cluster(3).await;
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
    let (mut etcd, cluster, mut player) = start_cluster(3).await;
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

    // The other two members cannot know whether this one has won an epoch among the lost writes.
    etcd.kill_member(0).unwrap();
    cluster.signal_host("host-2", Signal::KILL);
    etcd.replace_data(Some(backup.path())).await.unwrap();
    wait_until(|| request_page(&cluster, "/readyz").contains("lacks the record"), TIMEOUT);
    wait_for_listing(&cluster, &[["one", "unverified"], ["over", "ended"]]);
    assert_eq!(cluster.get_match("one")["epoch"], before["epoch"]);
    assert!(request_page(&cluster, "/metrics").contains("understudy_unrecorded_members 1\n"));

    let decisions = cluster.run_command(&format!("cluster accept-records {AGENT_CONFIG}"));
    let epoch = before["epoch"].as_u64().unwrap() + (2 << 28);
    assert_eq!(decisions, format!("one continues from epoch {epoch}\n"));
    player.increment_count();
    wait_for_listing(&cluster, &[["one", "protected"], ["over", "ended"]]);
    cluster.run_command("match files over --output-dir files");
    assert!(request_page(&cluster, "/readyz").ends_with("200"));
}

#[tokio::test(flavor = "multi_thread")]
async fn ended_matches_return_when_all_agents_restart_with_a_rolled_back_arbiter() {
    let (mut etcd, cluster, _) = start_cluster(3).await;
    cluster.start_match("earlier", "--primary-host host-1");
    for name in ["later", "removed"] {
        cluster.start_match(name, "--primary-host host-1");
        stop_match(&cluster, name);
        cluster.run_command(&format!("match remove {name}"));
    }
    let backup = TempDir::new().unwrap();
    etcd.back_up_data(backup.path()).await.unwrap();
    cluster.start_match("later", "--primary-host host-1");
    ["earlier", "later"].iter().for_each(|name| stop_match(&cluster, name));
    let id = cluster.start_match("running", "--primary-host host-1")["id"].clone();
    let path = format!("cluster/hosts/host-1/state/results/{}/running-record", get_text(&id));
    wait_until(|| cluster.get_path(&path).exists(), TIMEOUT);
    kill_hosts(&cluster, &["host-1", "host-2", "host-3"]);
    etcd.replace_data(Some(backup.path())).await.unwrap();
    cluster.restart_dead_agents();
    wait_for_listing(
        &cluster,
        &[["earlier", "ended"], ["later", "ended"], ["one", "lost"], ["running", "lost"]],
    );
    assert!(cluster.run_command("match logs later").ends_with("end\n"));
    cluster.run_command("match files earlier --output-dir files");
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_rollback_a_name_means_its_latest_match_and_expired_matches_expire_again() {
    let mut etcd = start_etcd().await;
    let url = etcd.get_endpoints().remove(0);
    let cluster = TestCluster::start_cluster(&format!(
        "--hosts 3 --gateways 0 --failure-timeout 1s --retention 8s --etcd {url}"
    ));
    build_request_counter(&cluster);
    let names = ["ended-before", "ended-after", "one"];
    names.iter().for_each(|name| _ = cluster.start_match(name, "--primary-host host-1"));
    ["ended-before", "one"].iter().for_each(|name| stop_match(&cluster, name));
    let backup = TempDir::new().unwrap();
    etcd.back_up_data(backup.path()).await.unwrap();
    stop_match(&cluster, "ended-after");
    let has_no_results = |host: &str| {
        let path = cluster.get_path(format!("cluster/hosts/{host}/state/results"));
        std::fs::read_dir(path).unwrap().next().is_none()
    };
    wait_until(|| ["host-1", "host-2", "host-3"].into_iter().all(has_no_results), TIMEOUT);
    start_match(&cluster, "one");
    let id = cluster.get_match("one")["id"].clone();

    etcd.replace_data(Some(backup.path())).await.unwrap();
    let is_shown = || {
        let output = cluster.create_command("match show one --json").output().unwrap();
        let details = serde_json::from_slice::<serde_json::Value>(&output.stdout);
        details.inspect(|details| assert_eq!(details["id"], id, "{details}")).is_ok()
    };
    wait_until(is_shown, TIMEOUT);
    wait_for_listing(&cluster, &[["one", "protected"]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_primary_restores_its_record_after_a_rollback_and_on_empty_disks_and_is_then_replaced() {
    let (mut etcd, cluster, mut player) = start_cluster(4).await;
    let arbiter = cluster.connect_arbiter().await;
    let backup = TempDir::new().unwrap();
    etcd.back_up_data(backup.path()).await.unwrap();
    // The takeover is among the lost writes, and its deposed primary misses the rollback.
    cluster.signal_host("host-3", Signal::STOP);
    player.increment_count();
    let lost = wait_for_record(&arbiter, "one", 0, |it| it.primary.host.name != "host-3").await;
    etcd.replace_data(Some(backup.path())).await.unwrap();
    let restored = wait_for_record(&arbiter, "one", 1, |_| true).await;
    assert_eq!(restored.primary, lost.primary);
    player.increment_count();
    cluster.signal_host("host-3", Signal::CONT);
    player.increment_count();

    etcd.replace_data(None).await.unwrap();
    let restored = wait_for_record(&arbiter, "one", 2, |_| true).await;
    cluster.signal_host(&restored.primary.host.name, Signal::KILL);
    player.increment_count();
    wait_for_record(&arbiter, "one", 2, |it| it.epoch > restored.epoch).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_matches_of_the_shard_that_has_lost_its_data_start_a_generation() {
    let ((_root, cluster), mut shard) = tokio::join!(start_hosts(4), start_etcd());
    let url = shard.get_endpoints().remove(0);
    cluster.run_command(&format!("cluster add-shard {AGENT_CONFIG} --etcd {url}"));
    let arbiter = cluster.connect_arbiter().await;
    // Once the agents know the new shard, it receives every second match on average.
    let mut matches = [None, None];
    for index in 0..120 {
        let name = format!("match-{index}");
        let player = start_match(&cluster, &name);
        let record = wait_for_record(&arbiter, &name, 0, |_| true).await;
        matches[usize::from(record.descriptor.arbiter_shard)] = Some((name, player));
        if matches.iter().all(Option::is_some) {
            break;
        }
    }
    let mut matches = matches.map(|it| it.expect("one shard has received no match"));

    shard.replace_data(None).await.unwrap();
    wait_for_record(&arbiter, &matches[1].0, 1, |_| true).await;
    cluster.signal_host("host-3", Signal::KILL);
    for (generation, (name, player)) in (0..).zip(&mut matches) {
        player.increment_count();
        wait_for_record(&arbiter, name, generation, |it| it.primary.host.name != "host-3").await;
    }
}

/// Relays connections to `address` while `is_connected` holds. Returns the URL of the relay.
async fn start_relay(address: String, is_connected: watch::Receiver<bool>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let (address, mut is_connected) = (address.clone(), is_connected.clone());
            let relay_bytes = async move {
                copy_bidirectional(&mut client, &mut TcpStream::connect(address).await?).await
            };
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = is_connected.wait_for(|it| !it) => {}
                    _ = relay_bytes => {}
                }
            });
        }
    });
    url
}

#[tokio::test(flavor = "multi_thread")]
async fn one_follower_that_reaches_the_emptied_arbiter_keeps_the_name_of_its_match() {
    let (mut etcd, cluster) = start_hosts(4).await;
    let (url, connection) = (etcd.get_endpoints().remove(0), watch::Sender::new(true));
    let relay_url = start_relay(url.replace("http://", ""), connection.subscribe()).await;
    let [_backup, primary, _follower] = ["host-2", "host-3", "host-4"].map(|host| {
        let path = cluster.get_path(format!("cluster/hosts/{host}/agent.toml"));
        let config = std::fs::read_to_string(&path).unwrap();
        std::fs::write(path, config.replace(&url, &relay_url)).unwrap();
        ChildAgent::replace_agent(&cluster, host)
    });
    let mut player = start_match(&cluster, "one");
    let arbiter = cluster.connect_arbiter().await;
    let before = wait_for_record(&arbiter, "one", 0, |it| it.list_members().count() == 4).await;

    let mut config = load_admin_config(&cluster);
    config.endpoints.truncate(1);
    config.save_file(&cluster.get_path("cluster/admin.toml")).unwrap();

    etcd.kill_member(0).unwrap();
    connection.send_replace(false);
    etcd.replace_data(None).await.unwrap();
    let is_offered = async || {
        let stored = arbiter.get_record::<MatchRecord>("one").await.ok().flatten();
        stored.is_some_and(|it| it.value.is_unverified && it.value.descriptor == before.descriptor)
    };
    wait_until_async(is_offered, TIMEOUT).await;
    let names_absent_hosts = || {
        let start = "match start --name one --udp 1 -- ./counter";
        let output = cluster.create_command(start).output().unwrap();
        assert!(!output.status.success(), "{output:?}");
        let text = String::from_utf8_lossy(&output.stderr);
        text.contains("have not reported their matches: host-2, host-3, host-4;")
    };
    wait_until(names_absent_hosts, TIMEOUT);
    let accept = format!("cluster accept-records {AGENT_CONFIG} other");
    cluster.expect_failure(&accept, "no unverified match is named other");
    cluster.expect_failure("match list", "have not reported their matches");
    player.increment_count();

    connection.send_replace(true);
    wait_for_record(&arbiter, "one", 1, |it| it.descriptor == before.descriptor).await;
    primary.send_signal(Signal::KILL);
    player.increment_count();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_name_of_a_match_on_absent_hosts_stays_taken_through_two_losses() {
    check_name_of_absent_match(false).await;
}

/// `scripts/test` ignores a failure of this test (TT2).
#[tokio::test(flavor = "multi_thread")]
async fn the_name_of_a_match_on_absent_hosts_stays_taken_until_an_operator_declares_them_dead() {
    check_name_of_absent_match(true).await;
}

async fn check_name_of_absent_match(declares_hosts_dead: bool) {
    let (mut etcd, cluster) = start_hosts(4).await;
    let (url, connection) = (etcd.get_endpoints().remove(0), watch::Sender::new(true));
    let relay_url = start_relay(url.replace("http://", ""), connection.subscribe()).await;
    let [_backup, primary] = ["host-2", "host-3"].map(|host| {
        let path = cluster.get_path(format!("cluster/hosts/{host}/agent.toml"));
        let config = std::fs::read_to_string(&path).unwrap();
        std::fs::write(path, config.replace(&url, &relay_url)).unwrap();
        ChildAgent::replace_agent(&cluster, host)
    });
    let create_start = |primary_host: &str, backup_host: &str| {
        cluster.create_command(&format!(
            "match start --name one --udp 7000 --copies 2 --primary-host {primary_host} \
             --backup-host {backup_host} -- ./request_counter"
        ))
    };
    expect_success(&mut create_start("host-3", "host-2"));
    let mut player = Player::join_match(&cluster, "one");
    player.increment_count();
    let arbiter = cluster.connect_arbiter().await;
    let before = wait_for_record(&arbiter, "one", 0, |_| true).await;
    let mut config = load_admin_config(&cluster);
    config.endpoints.truncate(1);
    config.save_file(&cluster.get_path("cluster/admin.toml")).unwrap();

    etcd.kill_member(0).unwrap();
    connection.send_replace(false);
    etcd.replace_data(None).await.unwrap();
    let names_absent_hosts = || {
        let output = create_start("host-1", "host-4").output().unwrap();
        assert!(!output.status.success(), "{output:?}");
        let text = String::from_utf8_lossy(&output.stderr);
        text.contains("have not reported their matches: host-2, host-3;")
    };
    wait_until(names_absent_hosts, TIMEOUT);

    // A second loss waits for them too.
    etcd.replace_data(None).await.unwrap();
    wait_until(names_absent_hosts, TIMEOUT);
    if !declares_hosts_dead {
        return;
    }

    // The declaration is wrong. The match plays on, and is restored once its name is free.
    cluster.run_command(&format!("cluster accept-records {AGENT_CONFIG}"));
    wait_until(|| create_start("host-1", "host-4").output().unwrap().status.success(), TIMEOUT);
    let namesake =
        wait_for_record(&arbiter, "one", 0, |it| it.descriptor != before.descriptor).await;

    connection.send_replace(true);
    let is_listed = |host: &str| {
        cluster.list_items("host list").iter().any(|it| it["name"] == host && it["state"] == "up")
    };
    wait_until(|| is_listed("host-2") && is_listed("host-3"), TIMEOUT);
    player.increment_count();
    assert_eq!(cluster.get_match("one")["id"], namesake.descriptor.id.to_string());

    cluster.run_command("match stop one");
    cluster.run_command("match remove one");
    let read_record = async || {
        let record = arbiter.get_record::<MatchRecord>("one").await?.context("no record")?.value;
        ensure!(record.is_active() && record.descriptor == before.descriptor, "{record:?}");
        Ok(())
    };
    understudy_bench::wait::wait_until(read_record, TIMEOUT).await.unwrap();
    primary.send_signal(Signal::KILL);
    player.increment_count();
}
