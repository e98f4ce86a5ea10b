//! Pools, allocations and events, through the commands, the API and the example matchmaker.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::runtime::Runtime;
use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};
use understudy_operator::ApiClient;
use understudy_operator::api::{AllocateRequest, ErrorCode, HostState};
use understudy_testing::{enter_network_namespace, expect_success, wait_until, wait_until_async};

use crate::api::{create_curl_command, load_admin_config};
use crate::arbiter_data_loss::{Player, build_request_counter, start_hosts};
use crate::results::kill_hosts;
use crate::scoped_tokens::create_token;
use crate::stalled_spares::block_peer_packets;
use crate::support::{TIMEOUT, TestCluster, get_text};

/// A process whose output has one JSON object a line.
pub struct JsonProcess {
    child: Child,
    objects: mpsc::Receiver<Value>,
}

impl JsonProcess {
    pub fn spawn_process(command: &mut Command) -> Self {
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (output, (sender, objects)) = (child.stdout.take().unwrap(), mpsc::channel());
        thread::spawn(move || {
            let mut lines = BufReader::new(output).lines();
            lines.try_for_each(|line| sender.send(serde_json::from_str(&line.unwrap()).unwrap()))
        });
        Self { child, objects }
    }

    pub fn receive_object(&self) -> Value {
        self.objects.recv_timeout(2 * TIMEOUT).unwrap()
    }

    fn receive_event(&self, kind: &str, name: &str) -> Value {
        let mut events = std::iter::repeat_with(|| self.receive_object());
        events.find(|event| event["type"] == kind && event["match"] == name).unwrap()
    }
}

impl Drop for JsonProcess {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

#[track_caller]
pub fn wait_for_pool(cluster: &TestCluster, predicate: impl Fn(&Value) -> bool) {
    let is_expected = || {
        let output = cluster.create_command("pool list --json").output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).is_ok_and(|pools| predicate(&pools[0]))
    };
    wait_until(is_expected, TIMEOUT);
}

/// Waits until any agent has the metric `line`.
#[track_caller]
fn wait_for_metric(cluster: &TestCluster, line: &str) {
    let config = load_admin_config(cluster);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = ApiClient::new(&config).unwrap();
    let has_line = |address: &SocketAddr| {
        let metrics = runtime.block_on(client.select_agent(*address).read_metrics());
        metrics.is_ok_and(|metrics| metrics.lines().any(|it| it == line))
    };
    wait_until(|| config.endpoints.iter().any(has_line), TIMEOUT);
}

fn list_names(cluster: &TestCluster, filter: &str) -> BTreeSet<String> {
    let matches = cluster.list_items(&format!("match list {filter}"));
    matches.iter().map(|summary| get_text(&summary["name"]).to_owned()).collect()
}

fn read_events(cluster: &TestCluster, options: &str) -> Vec<Value> {
    let output = cluster.run_command(&format!("events {options}"));
    output.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn allocates_from_a_pool_and_rolls_a_template_out_beside_an_allocated_match() {
    let cluster = TestCluster::start_cluster("--hosts 3 --gateways 0 --failure-timeout 1s");
    let create = "pool create duel --warm 2 --udp 7000 --label build=1 -- ./counter handling";
    cluster.expect_failure("match allocate --pool duel", "pool duel does not exist");
    cluster.run_command(create);
    cluster.run_command(create);
    for (arguments, expected_text) in [
        ("pool create duel --warm 3 --udp 7000 -- ./counter handling", "with other settings"),
        ("pool create big --warm 10001 --udp 7000 -- ./counter", "10001 is not in"),
        ("pool update duel", "<PROGRAM>"),
        ("pool update duel --warm 1 --env A=B", "PROGRAM"),
        ("pool update duel -- ./counter", "--udp"),
        ("pool update other --warm 1", "pool other does not exist"),
        ("pool remove other", "pool other does not exist"),
        ("match start --name a --udp 1 --label understudy.pool=duel -- ./counter", "reserved"),
        ("match allocate --pool duel --label a=b,c", "no comma"),
        ("match allocate --pool duel --label image-digest=a", "reserved"),
        ("match allocate --pool duel --tokens 0", "count is 0"),
        ("events --after 7", "invalid cursor"),
    ] {
        cluster.expect_failure(arguments, expected_text);
    }
    wait_for_pool(&cluster, |pool| pool["name"] == "duel" && pool["ready_count"] == 2);
    let allocate = "match allocate --pool duel --idempotency-key lobby-1 --annotation map=dust,2";
    let allocation = cluster.read_json(&format!("{allocate} --label mode=ranked --tokens 2"));
    let name = get_text(&allocation["name"]);
    assert_eq!(allocation["tokens"].as_array().unwrap().len(), 2);
    assert_eq!(
        cluster.read_json(&format!("{allocate} --label mode=ranked"))["id"],
        allocation["id"]
    );
    cluster.expect_failure(allocate, "with other labels");
    for summary in [
        &allocation,
        &cluster.get_match(name),
        &cluster.list_items("match list --label mode=ranked")[0],
    ] {
        let fields = ["name", "pool", "phase", "labels", "annotations"].map(|key| &summary[key]);
        let expected =
            json!([name, "duel", "allocated", {"build": "1", "mode": "ranked"}, {"map": "dust,2"}]);
        assert_eq!(json!(fields), expected);
    }

    wait_for_pool(&cluster, |pool| pool["ready_count"] == 2);
    cluster.run_command("pool update duel --udp 7000 -- ./counter failing");
    wait_for_pool(&cluster, |pool| {
        let reason = pool["failure"]["reason"].as_str().unwrap_or_default();
        reason.contains("the map is missing") && pool["outdated_count"] == 2
    });
    cluster
        .run_command("pool update duel --warm 1 --udp 7000 --label build=2 -- ./counter handling");
    wait_for_pool(&cluster, |pool| pool["ready_count"] == 1 && pool["failure"].is_null());
    let expected = BTreeSet::from([name.to_owned()]);
    // The probation of the new template takes a minute.
    wait_until(|| list_names(&cluster, "--label build=1") == expected, 2 * TIMEOUT);
    assert_eq!(list_names(&cluster, "--pool duel --phase ready --label build=2").len(), 1);
    let token = load_admin_config(&cluster).token;
    let overview = expect_success(&mut create_curl_command(&cluster, "GET /v1/overview", &token));
    assert!(overview.contains(r#""pools":[{"name":"duel","warm_count":1"#), "{overview}");
    wait_for_metric(&cluster, r#"understudy_pool_matches{pool="duel",state="ready"} 1"#);

    cluster.run_command("pool update duel --warm 0");
    wait_until(|| list_names(&cluster, "") == expected, TIMEOUT);
    cluster.expect_failure("match allocate --pool duel", "pool duel has no ready match");
    wait_for_metric(&cluster, r#"understudy_allocations_total{outcome="pool_empty"} 1"#);
    cluster.run_command("pool remove duel");
    assert_eq!(cluster.read_json("pool list"), json!([]));
    cluster.run_command(&format!("match stop {name}"));
    cluster.run_command(&format!("match remove {name}"));
    let mut events = read_events(&cluster, "");
    events.retain(|event| event["match"] == name && event["type"] != "failed_over");
    let kinds = Vec::from_iter(events.iter().map(|event| get_text(&event["type"])));
    assert_eq!(kinds, ["started", "ready", "allocated", "ended"]);
    assert_eq!(events[3]["exit_status"], json!({"exited": 7}));
    let later_events =
        read_events(&cluster, &format!("--after {}", get_text(&events[2]["cursor"])));
    assert!(later_events.contains(&events[3]) && !later_events.contains(&events[2]));
}

#[tokio::test]
async fn the_example_matchmaker_follows_its_match_through_the_death_of_a_host() {
    let (_etcd, cluster) = start_hosts(4).await;
    let events = JsonProcess::spawn_process(&mut cluster.create_command("events --follow"));
    cluster.run_command("pool create duel --warm 1 --udp 7000 -- ./request_counter");
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/matchmaker.py");
    create_token(&cluster, "lobby", "matchmaker");
    let config = cluster.get_path("lobby.toml");
    let mut matchmaker = JsonProcess::spawn_process(Command::new(script).arg(config).arg("duel"));
    matchmaker.child.stdin.as_mut().unwrap().write_all(b"ada\nbob\n").unwrap();
    let assignment = matchmaker.receive_object();
    let name = get_text(&assignment["match"]);
    assert!(assignment["tokens"]["ada"].is_string() && assignment["tokens"]["bob"].is_string());

    let mut player = Player::join_match(&cluster, name);
    player.increment_count();
    kill_hosts(&cluster, &[get_text(&cluster.get_match(name)["primary"])]);
    player.increment_count();
    assert_eq!(events.receive_event("failed_over", name)["pool"], "duel");
    assert_eq!(cluster.get_match(name)["annotations"], json!({"players": "ada,bob"}));
    cluster.run_command(&format!("match stop {name}"));
    assert_eq!(matchmaker.receive_object(), json!({"match": name, "ended": ["ada", "bob"]}));
}

#[test]
fn the_example_matchmaker_keeps_a_match_whose_loss_is_not_final() {
    const PROGRAM: &str = r#"
import runpy, sys, types
def send_request(path, **_):
    if not events:
        sys.exit()
    return {"cursor": "", "events": [events.pop(0)]}
events = [
    {"type": "lost", "match": "paused", "is_final": False},
    {"type": "lost", "match": "dead", "is_final": True},
    {"type": "ended", "match": "paused"},
]
cluster = types.SimpleNamespace(send_request=send_request)
matchmaker = runpy.run_path(sys.argv[1])["Matchmaker"](cluster, "duel")
matchmaker.players_by_match = {"paused": ["ada"], "dead": ["bob"]}
matchmaker.follow_events("")
"#;
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/matchmaker.py");
    let output = expect_success(Command::new("python3").args(["-c", PROGRAM]).arg(script));
    let expected =
        [r#"{"match": "dead", "lost": ["bob"]}"#, r#"{"match": "paused", "ended": ["ada"]}"#];
    assert_eq!(Vec::from_iter(output.lines()), expected);
}

#[test]
fn reports_and_replaces_a_ready_match_that_is_lost() {
    let cluster = TestCluster::start_cluster("--hosts 4 --gateways 0 --failure-timeout 1s");
    let events = JsonProcess::spawn_process(&mut cluster.create_command("events --follow"));
    cluster.run_command("pool create duel --warm 1 --copies 2 --udp 7000 -- ./counter handling");
    wait_for_pool(&cluster, |pool| pool["ready_count"] == 1);
    let summary = &cluster.list_items("match list")[0];
    let name = get_text(&summary["name"]);
    kill_hosts(&cluster, &["primary", "backup"].map(|role| get_text(&summary[role])));
    cluster.restart_dead_agents();
    assert_eq!(events.receive_event("lost", name)["id"], summary["id"]);
    wait_until(|| list_names(&cluster, "--phase ready").iter().any(|it| it != name), TIMEOUT);
    assert_ne!(cluster.read_json("match allocate --pool duel")["name"], name);
}

#[test]
fn a_ready_match_leaves_its_pool_before_a_stop_signals_it() {
    let cluster = TestCluster::start_cluster("--hosts 3 --gateways 0");
    cluster.run_command("pool create duel --warm 1 --udp 7000 -- ./counter reporting");
    wait_for_pool(&cluster, |pool| pool["ready_count"] == 1);
    let name = list_names(&cluster, "--phase ready").pop_first().unwrap();
    let mut stop =
        cluster.create_command(&format!("match stop {name} --timeout 10m")).spawn().unwrap();
    cluster.wait_for_output(&name, "SIGTERM");
    assert_eq!(cluster.get_match(&name)["phase"], "shutdown");
    wait_for_pool(&cluster, |pool| pool["ready_count"] == 1);
    assert_ne!(cluster.read_json("match allocate --pool duel")["name"], name);
    assert!(cluster.get_match(&name)["ended_at"].is_null());
    cluster.run_command(&format!("match signal {name} 9"));
    assert!(stop.wait().unwrap().success());
}

#[tokio::test]
async fn a_data_loss_keeps_the_pool_and_stops_only_idle_matches_of_unknown_use() {
    let options = LocalEtcdOptions { member_count: 1, ..LocalEtcdOptions::default() };
    let mut etcd = LocalEtcd::start_cluster(options).await.unwrap();
    let url = etcd.get_endpoints().remove(0);
    let options =
        format!("--hosts 3 --gateways 0 --failure-timeout 1s --retention 3s --etcd {url}");
    let cluster = TestCluster::start_cluster(&options);
    build_request_counter(&cluster);
    cluster.start_match("plain", "");
    cluster.run_command("pool create duel --warm 1 --udp 7000 -- ./request_counter");
    wait_for_pool(&cluster, |pool| pool["ready_count"] == 1);
    let name = get_text(&cluster.read_json("match allocate --pool duel")["name"]).to_owned();
    let mut player = Player::join_match(&cluster, &name);
    player.increment_count();
    wait_for_pool(&cluster, |pool| pool["ready_count"] == 1);
    let idle_name = list_names(&cluster, "--phase ready").pop_first().unwrap();
    let cursor = get_text(&read_events(&cluster, "")[0]["cursor"]).to_owned();

    etcd.replace_data(None).await.unwrap();
    wait_for_pool(&cluster, |pool| pool["ready_count"] == 1);
    cluster.expect_failure(&format!("events --after {cursor}"), "has expired");
    let next_name = cluster.read_json("match allocate --pool duel")["name"].clone();
    assert!(next_name != name.as_str() && next_name != idle_name.as_str(), "{next_name}");
    let is_stopped = || {
        player.increment_count();
        let is_end = |it: &Value| it["type"] == "ended" && it["match"] == idle_name.as_str();
        read_events(&cluster, "").iter().any(is_end)
    };
    wait_until(is_stopped, TIMEOUT);
    player.increment_count();
    assert_eq!(cluster.get_match(&name)["phase"], "allocated");
    assert!(cluster.get_match("plain")["ended_at"].is_null());
}

/// Repeats an allocation until it has a definite result.
async fn allocate_match(client: &ApiClient, key: &str) -> Option<String> {
    let request = AllocateRequest {
        labels: [("key".into(), key.into())].into(),
        request_id: Some(key.into()),
        ..AllocateRequest::default()
    };
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match client.allocate_match("duel", key, &request).await {
            Ok(allocation) => return Some(allocation.summary.name),
            Err(error) if error.get_code() == Some(ErrorCode::PoolEmpty) => return None,
            Err(error) => assert!(error.is_transient() && Instant::now() < deadline, "{error}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_match_is_allocated_twice_or_leaks_while_hosts_and_etcd_fail() {
    const ALLOCATIONS_PER_FAULT: usize = 8;
    const FAULT_COUNT: usize = 6;
    let mut etcd = LocalEtcd::start_cluster(LocalEtcdOptions::default()).await.unwrap();
    let urls = etcd.get_endpoints().join(",");
    let options = format!("--hosts 5 --gateways 0 --failure-timeout 500ms --etcd {urls}");
    let cluster = TestCluster::start_cluster(&options);
    build_request_counter(&cluster);
    cluster.run_command("pool create duel --warm 6 --udp 7000 -- ./request_counter");
    let config = load_admin_config(&cluster);
    let allocation_count = &*Box::leak(Box::new(AtomicUsize::new(0)));
    let has_allocated = |count| allocation_count.load(Ordering::SeqCst) >= count;

    let run_client = |client_index: usize| {
        let (client, endpoints) = (ApiClient::new(&config).unwrap(), config.endpoints.clone());
        tokio::spawn(async move {
            let mut results = Vec::new();
            while allocation_count.load(Ordering::SeqCst)
                < (FAULT_COUNT + 1) * ALLOCATIONS_PER_FAULT
            {
                let key = format!("{client_index}-{}", results.len());
                let [first, second] = [0, 1].map(|offset| {
                    let index = client_index + results.len() + offset;
                    client.prefer_agent(endpoints[index % endpoints.len()])
                });
                let names =
                    tokio::join!(allocate_match(&first, &key), allocate_match(&second, &key));
                assert_eq!(names.0, names.1, "the copies of {key} got different answers");
                match names.0 {
                    Some(_) => _ = allocation_count.fetch_add(1, Ordering::SeqCst),
                    None => tokio::time::sleep(Duration::from_millis(50)).await,
                }
                results.push(names.0.map(|name| (name, key)));
            }
            results
        })
    };
    let clients = Vec::from_iter((0..4).map(run_client));
    let mut leader_index = 0;
    for index in 0..FAULT_COUNT {
        let is_due = async || has_allocated((index + 1) * ALLOCATIONS_PER_FAULT);
        wait_until_async(is_due, TIMEOUT).await;
        match index {
            0 => cluster.signal_host("host-1", Signal::STOP),
            1 => {
                leader_index = etcd.find_leader().await.unwrap();
                etcd.kill_member(leader_index).unwrap();
            }
            2 => cluster.signal_host("host-1", Signal::CONT),
            3 => etcd.restart_member(leader_index).unwrap(),
            4 => kill_hosts(&cluster, &["host-2"]),
            _ => cluster.restart_dead_agents(),
        }
    }
    let results = join_all(clients).await.into_iter().flat_map(Result::unwrap).flatten();
    let mut expected = Vec::from_iter(results);
    expected.sort();

    // Exactly the matches that the clients know remain, each with the label of its one key.
    cluster.run_command("pool remove duel");
    let list_matches = || {
        let mut matches = cluster.list_items("match list");
        matches.retain(|it| it["ended_at"].is_null() || !it["allocated_at"].is_null());
        let get_key = |it: &Value| it["labels"]["key"].as_str().unwrap_or_default().to_owned();
        Vec::from_iter(matches.iter().map(|it| (get_text(&it["name"]).to_owned(), get_key(it))))
    };
    wait_until(|| list_matches().len() <= expected.len(), TIMEOUT);
    assert_eq!(list_matches(), expected);
    let list_foreign_replicas = |host: &Value| {
        let mut replicas =
            cluster.list_items(&format!("host replicas {}", get_text(&host["name"])));
        replicas.retain(|it| {
            it["role"] != "spare" && expected.iter().all(|(name, _)| it["name"] != **name)
        });
        replicas
    };
    let list_all_replicas =
        || Vec::from_iter(cluster.list_items("host list").iter().flat_map(list_foreign_replicas));
    wait_until(|| list_all_replicas().iter().all(|it| it["role"] == "candidate"), TIMEOUT);
    // The learner of a repeated start whose primary has died retires after 60 s.
    wait_until(|| list_all_replicas().is_empty(), Duration::from_secs(90));
}

#[test]
fn a_partitioned_agent_does_not_report_a_full_pool_as_empty() {
    if !enter_network_namespace() {
        return;
    }
    let cluster = TestCluster::start_cluster("--hosts 4 --gateways 0 --failure-timeout 2s");
    cluster.run_command("host drain host-1");
    cluster.run_command("pool create duel --warm 1 --udp 7000 -- ./counter handling");
    wait_for_pool(&cluster, |pool| pool["ready_count"] == 1);
    block_peer_packets(&cluster, &["host-1"], "udp");
    let mut config = load_admin_config(&cluster);
    config.endpoints.truncate(1);
    let (runtime, client) = (Runtime::new().unwrap(), ApiClient::new(&config).unwrap());
    let hears_no_host = || {
        let hosts = runtime.block_on(client.list_hosts()).unwrap();
        hosts.iter().all(|host| host.name == "host-1" || host.state != HostState::Up)
    };
    wait_until(hears_no_host, TIMEOUT);
    let result = runtime.block_on(client.allocate_match("duel", "a", &AllocateRequest::default()));
    assert_eq!(result.unwrap_err().get_code(), Some(ErrorCode::HostUnavailable));
}
