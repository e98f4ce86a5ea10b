//! An arbiter that consists of several etcd clusters.

use std::fs;
use std::io::Write;
use std::process::Command;

use rustix::process::Signal;
use tempfile::TempDir;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use understudy_arbiter::Arbiter;
use understudy_arbiter::ArbiterConfig;
use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};
use understudy_operator::AgentConfig;
use understudy_operator::gateway::GatewayConfig;
use understudy_protocol::gateway::GatewayRecord;
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::{HostLiveness, HostRecord, MatchRecord, StoredRecord};
use understudy_testing::{expect_failure, expect_success, wait_until};

use crate::api::create_curl_command;
use crate::results::kill_hosts;
use crate::support::*;

const AGENT_CONFIG: &str = "--agent-config cluster/hosts/host-1/agent.toml";

#[tokio::test(flavor = "multi_thread")]
async fn a_running_cluster_adds_a_shard_whose_matches_fail_over_without_the_first() {
    let options = LocalEtcdOptions { member_count: 1, ..LocalEtcdOptions::default() };
    let start_etcd = || LocalEtcd::start_cluster(options.clone());
    let (root, shard) = tokio::try_join!(start_etcd(), start_etcd()).unwrap();
    let [root_url, shard_url] = [&root, &shard].map(|etcd| etcd.get_endpoints().remove(0));
    let cluster = TestCluster::start_cluster(&format!("--hosts 3 --etcd {root_url}"));
    let mut names = vec!["match-000".to_owned()];
    cluster.start_match(&names[0], "");

    let add_shard = |url| format!("cluster add-shard {AGENT_CONFIG} --etcd {url}");
    cluster.expect_failure(&add_shard(&root_url), "is shard 0");
    assert_eq!(cluster.run_command(&add_shard(&shard_url)), format!("1 {shard_url}\n"));
    let shards = cluster.run_command(&format!("cluster list-shards {AGENT_CONFIG}"));
    assert_eq!(shards, format!("0 {root_url}\n1 {shard_url}\n"));

    // Once the agents know the new shard, it receives every second match on average.
    let arbiter = cluster.connect_arbiter().await;
    let record = loop {
        assert!(names.len() < 120, "no match was placed in the new shard");
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        let name = format!("match-{:03}", names.len());
        cluster.start_match(&name, "");
        let record = arbiter.get_record::<MatchRecord>(&name).await.unwrap().unwrap().value;
        names.push(name);
        if record.descriptor.arbiter_shard == 1 {
            break record;
        }
    };
    let name = &record.descriptor.name;
    let list_names = || -> Vec<_> {
        cluster.list_items("match list").iter().map(|it| get_text(&it["name"]).to_owned()).collect()
    };
    assert_eq!(list_names(), names);
    cluster.expect_failure(&format!("match start --name {name} --udp 1 -- ./counter"), "is taken");

    root.stop_member(0).unwrap();
    cluster.signal_host(&record.primary.host.name, Signal::STOP);
    let has_failed_over = async || {
        let stored = arbiter.get_record_from_shard::<MatchRecord>(1, name).await;
        stored.is_ok_and(|it| it.unwrap().value.primary.host != record.primary.host)
    };
    understudy_testing::wait_until_async(has_failed_over, TIMEOUT).await;
    root.continue_member(0).unwrap();
    cluster.signal_host(&record.primary.host.name, Signal::CONT);

    cluster.run_command(&format!("match stop {name}"));
    cluster.run_command(&format!("match remove {name}"));
    assert_eq!(list_names(), names[..names.len() - 1]);
    assert_ne!(cluster.start_match(name, "")["id"], record.descriptor.id.to_string());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_agent_lists_a_match_whose_pointer_shard_0_has_lost() {
    let options = LocalEtcdOptions { member_count: 1, ..LocalEtcdOptions::default() };
    let start_etcd = || LocalEtcd::start_cluster(options.clone());
    let (root, shard) = tokio::try_join!(start_etcd(), start_etcd()).unwrap();
    let [root_url, shard_url] = [&root, &shard].map(|etcd| etcd.get_endpoints().remove(0));
    let options = format!("--hosts 2 --failure-timeout 5s --etcd {root_url}");
    let cluster = TestCluster::start_cluster(&options);
    cluster.run_command(&format!("cluster add-shard {AGENT_CONFIG} --etcd {shard_url}"));
    let arbiter = cluster.connect_arbiter().await;
    let try_start_in_added_shard = async || {
        cluster.start_match("one", "");
        cluster.run_command("match stop one");
        let record = arbiter.get_record::<MatchRecord>("one").await.unwrap().unwrap().value;
        if record.descriptor.arbiter_shard == 0 {
            cluster.run_command("match remove one");
        }
        record.descriptor.arbiter_shard == 1
    };
    understudy_testing::wait_until_async(try_start_in_added_shard, 3 * TIMEOUT).await;

    // A snapshot of shard 0 from before the start would lack the pointer.
    kill_hosts(&cluster, &["host-1", "host-2"]);
    let config = AgentConfig::load_file(cluster.get_path("cluster/hosts/host-1/agent.toml"));
    let ArbiterConfig::Etcd { key_prefix, .. } = config.unwrap().arbiter else { unreachable!() };
    let key = format!("{key_prefix}matches/one");
    let script = r#"curl -sSf -d "{\"key\":\"$(printf %s "$0" | base64 -w0)\"}" "$1""#;
    let url = format!("{root_url}/v3/kv/deleterange");
    expect_success(Command::new("sh").args(["-c", script, &key, &url]));
    assert!(arbiter.get_record::<MatchRecord>("one").await.unwrap().is_none());

    cluster.restart_dead_agents();
    wait_until(|| cluster.list_items("match list").iter().any(|it| it["name"] == "one"), TIMEOUT);
    cluster.run_command("match remove one");
    cluster.start_match("one", "");
}

#[test]
fn init_writes_a_separate_etcd_cluster_for_each_shard() {
    let directory = TempDir::new().unwrap();
    let create_init = |options: &str| {
        let common = "cluster init --output-dir fleet --etcd https://192.0.2.1:2379";
        create_command(directory.path(), &format!("{common} {options}"))
    };
    expect_success(&mut create_init("--host game,rack,192.0.2.9"));
    let urls = "https://192.0.2.2:2379,https://192.0.2.3:2379";
    let instructions = expect_success(&mut create_init(&format!("--etcd-shard {urls}")));
    assert!(instructions.contains(&format!("agent.toml --etcd {urls}\n")), "{instructions}");

    let read_file = |path| fs::read_to_string(directory.path().join("fleet").join(path)).unwrap();
    let members = "CLUSTER=etcd-1=https://192.0.2.2:2380,etcd-2=https://192.0.2.3:2380\n";
    assert!(read_file("etcd/192.0.2.3/etcd.env").contains(members));
    assert_eq!(read_file("etcd/192.0.2.3/ca.pem"), read_file("hosts/game/credentials/etcd-ca.pem"));

    expect_failure(
        &mut create_init("--etcd-shard https://192.0.2.1:2479"),
        "192.0.2.1 is given twice",
    );
    expect_failure(&mut create_init("--etcd-shard 192.0.2.4:2379"), "must use https");
}

#[test]
fn init_warns_if_the_fleet_has_too_few_shards() {
    let directory = TempDir::new().unwrap();
    let read_warnings = |indexes: std::ops::Range<u8>, options: &str| {
        let mut line =
            format!("cluster init --output-dir fleet --etcd http://192.0.2.1:2379 {options}");
        line.extend(indexes.map(|index| format!(" --host h{index},rack,198.51.100.{index}")));
        let output = create_command(directory.path(), &line).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    assert_eq!(read_warnings(0..100, ""), "");
    let warning = read_warnings(100..101, "");
    assert!(warning.starts_with("warning: 101 hosts need 2 etcd clusters"), "{warning}");
    assert_eq!(read_warnings(101..102, "--etcd-shard http://192.0.2.2:2379"), "");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_registers_in_the_etcd_cluster_that_replaces_its_own() {
    let options = LocalEtcdOptions { member_count: 1, ..LocalEtcdOptions::default() };
    let start_etcd = || LocalEtcd::start_cluster(options.clone());
    let (mut original, restored) = tokio::try_join!(start_etcd(), start_etcd()).unwrap();
    let get_address = |etcd: &LocalEtcd| etcd.get_endpoints()[0].replace("http://", "");
    let (address_sender, address_receiver) = watch::channel(get_address(&original));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let options = format!("--hosts 1 --etcd http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let address = address_receiver.borrow().clone();
            tokio::spawn(async move {
                copy_bidirectional(&mut client, &mut TcpStream::connect(address).await?).await
            });
        }
    });
    let cluster = TestCluster::start_cluster(&options);
    original.kill_member(0).unwrap();
    address_sender.send_replace(get_address(&restored));

    let arbiter = cluster.connect_arbiter().await;
    let wait_for_registration = async {
        while !matches!(arbiter.get_record::<GatewayRecord>("gateway-1").await, Ok(Some(_))) {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, wait_for_registration).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn readiness_fails_under_a_space_alarm_and_without_a_registration() {
    let options = LocalEtcdOptions { member_count: 1, ..LocalEtcdOptions::default() };
    let mut etcd = LocalEtcd::start_cluster(options).await.unwrap();
    let cluster =
        TestCluster::start_cluster(&format!("--hosts 1 --etcd {}", etcd.get_endpoints()[0]));
    let fetch_text = |request| expect_success(&mut create_curl_command(&cluster, request, ""));
    assert!(fetch_text("GET /metrics").contains("understudy_arbiter_reachable 1"));
    etcd.raise_space_alarm().unwrap();
    wait_until(|| fetch_text("GET /readyz").contains("NOSPACE"), TIMEOUT);
    assert!(fetch_text("GET /metrics").contains("understudy_arbiter_reachable 0"));

    etcd.kill_member(0).unwrap();
    let config_path = cluster.get_path("cluster/gateways/gateway-1/gateway.toml");
    let address = GatewayConfig::load_file(config_path).unwrap().metrics_address;
    let is_gateway_unready = || {
        let mut stream = std::net::TcpStream::connect(address).unwrap();
        stream.write_all(b"GET /readyz HTTP/1.0\r\n\r\n").unwrap();
        std::io::read_to_string(stream).unwrap().starts_with("HTTP/1.0 503")
    };
    wait_until(is_gateway_unready, TIMEOUT);
}

/// The partner exists only as its records, as it does for an agent behind a firewall.
#[tokio::test(flavor = "multi_thread")]
async fn restarted_agent_is_not_ready_while_no_live_partner_reaches_it() {
    let options = LocalEtcdOptions { member_count: 1, ..LocalEtcdOptions::default() };
    let etcd = LocalEtcd::start_cluster(options).await.unwrap();
    let cluster =
        TestCluster::start_cluster(&format!("--hosts 1 --etcd {}", etcd.get_endpoints()[0]));
    let fetch_text = |request| expect_success(&mut create_curl_command(&cluster, request, ""));
    wait_until(|| fetch_text("GET /readyz").ends_with("200"), TIMEOUT);

    let silent_socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let arbiter = cluster.connect_arbiter().await;
    let mut partner = arbiter.get_record::<HostRecord>("host-1").await.unwrap().unwrap().value;
    let identity = &mut partner.identity;
    (identity.agent, identity.name) = (AgentId(1), "partner".into());
    identity.peer_address = silent_socket.local_addr().unwrap();
    let liveness = HostLiveness { agent: identity.agent, load: Default::default() };
    arbiter.put_record("partner", &liveness).await.unwrap();
    arbiter.put_record("partner", &partner).await.unwrap();
    cluster.signal_host("host-1", Signal::KILL);
    cluster.restart_dead_agents();
    let readiness = fetch_text("GET /readyz");
    assert!(readiness.contains("no other agent reaches this one"), "{readiness}");
    // The only partner may be the host whose port is blocked.
    assert!(readiness.contains("the other hosts of its compatibility class"), "{readiness}");
    assert!(fetch_text("GET /metrics").contains("understudy_reachable 0\n"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_is_added_again_after_a_restore_of_shard_0_from_before_its_addition() {
    /// Any record under `shards/`.
    #[derive(serde::Serialize, serde::Deserialize)]
    struct ShardRecord(serde_json::Value);
    impl StoredRecord for ShardRecord {
        const KEY_PREFIX: &'static str = "shards/";
    }

    let options = LocalEtcdOptions { member_count: 1, ..LocalEtcdOptions::default() };
    let start_etcd = || LocalEtcd::start_cluster(options.clone());
    let (root, restored_root, shard) =
        tokio::try_join!(start_etcd(), start_etcd(), start_etcd()).unwrap();
    let cluster =
        TestCluster::start_cluster(&format!("--hosts 2 --etcd {}", root.get_endpoints()[0]));
    cluster.start_match("one", "");
    cluster.run_command("match stop one");
    let arbiter = cluster.connect_arbiter().await;
    let read_identity = async || arbiter.get_record::<ShardRecord>("identity").await.unwrap();
    understudy_testing::wait_until_async(async || read_identity().await.is_some(), TIMEOUT).await;
    let config = fs::read_to_string(cluster.get_path("cluster/hosts/host-1/agent.toml")).unwrap();
    let config = config.replace(&root.get_endpoints()[0], &restored_root.get_endpoints()[0]);
    fs::write(cluster.get_path("restored.toml"), config).unwrap();
    let config = AgentConfig::load_file(cluster.get_path("restored.toml")).unwrap();
    let restored = Arbiter::connect_client(&config.arbiter).await.unwrap();
    restored.put_record("identity", &read_identity().await.unwrap().value).await.unwrap();

    let add_shard = format!("cluster add-shard --etcd {}", shard.get_endpoints()[0]);
    cluster.run_command(&format!("{add_shard} {AGENT_CONFIG}"));
    let mut record = arbiter.get_record::<MatchRecord>("one").await.unwrap().unwrap().value;
    record.descriptor.arbiter_shard = 1;
    arbiter.compare_and_swap("two", Default::default(), &record).await.unwrap();

    cluster.run_command(&format!("{add_shard} --agent-config restored.toml"));
    assert!(restored.get_record::<MatchRecord>("two").await.unwrap().is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_latest_match_of_a_name_is_visible_after_a_restore_of_any_shard() {
    let options = LocalEtcdOptions { member_count: 1, ..LocalEtcdOptions::default() };
    let start_etcd = || LocalEtcd::start_cluster(options.clone());
    let etcds: [_; 3] = tokio::try_join!(start_etcd(), start_etcd(), start_etcd()).unwrap().into();
    let urls = etcds.each_ref().map(|etcd| etcd.get_endpoints().remove(0));
    let cluster = TestCluster::start_cluster(&format!("--hosts 2 --etcd {}", urls[0]));
    cluster.start_match("one", "");
    cluster.run_command("match stop one");
    crate::results::kill_hosts(&cluster, &["host-1", "host-2"]);
    let add_shard =
        |url| cluster.run_command(&format!("cluster add-shard {AGENT_CONFIG} --etcd {url}"));
    add_shard(&urls[1]);
    add_shard(&urls[2]);
    // Such a client takes its shard for the root, so it changes no pointer.
    let connect_shard = async |url: &str| {
        let text = fs::read_to_string(cluster.get_path("cluster/hosts/host-1/agent.toml")).unwrap();
        fs::write(cluster.get_path("shard.toml"), text.replace(&urls[0], url)).unwrap();
        let config = AgentConfig::load_file(cluster.get_path("shard.toml")).unwrap();
        Arbiter::connect_client(&config.arbiter).await.unwrap()
    };
    let arbiter = cluster.connect_arbiter().await;
    let (first, second) = (connect_shard(&urls[1]).await, connect_shard(&urls[2]).await);
    let template = arbiter.get_record::<MatchRecord>("one").await.unwrap().unwrap().value;
    let create_record = |shard_index, created_at| {
        let mut record = template.clone();
        (record.descriptor.arbiter_shard, record.descriptor.created_at.0) =
            (shard_index, created_at);
        record
    };
    // The shard and the creation time of the visible match. Shard 1 hides one with the time 2.
    let cases = [("a", 0, 1), ("b", 0, 3), ("c", 2, 1), ("d", 2, 3), ("removed", 2, 1)];
    for (name, shard_index, created_at) in cases {
        let record = create_record(shard_index, created_at);
        arbiter.compare_and_swap(name, Default::default(), &record).await.unwrap();
        first.put_record(name, &create_record(0, 2)).await.unwrap();
    }
    second.delete_record::<MatchRecord>("removed", None).await.unwrap();

    add_shard(&urls[1]);
    for (name, _, created_at) in cases {
        let record = arbiter.get_record::<MatchRecord>(name).await.unwrap();
        assert_eq!(
            record.map(|it| it.value.descriptor.created_at.0),
            Some(created_at.max(2)),
            "{name}"
        );
    }
}
