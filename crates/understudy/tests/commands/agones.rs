//! A Node.js server with the real Agones SDK, which a player drives through a proxy.

use std::io::{BufRead, BufReader, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Signal, kill_process};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tempfile::TempDir;
use understudy_guests::build::{AgonesClient, build_agones_client};
use understudy_protocol::records::{MatchRecord, StoredRecord};
use understudy_testing::{expect_failure, expect_success, wait_until};

use crate::arbiter_data_loss::{start_hosts, wait_for_listing};
use crate::pools::wait_for_pool;
use crate::support::{TIMEOUT, TestCluster, create_command, get_text, is_process_alive};

/// Appends the options and the program of the server to `command`, and runs that.
fn run_with_server(mut command: Command) -> String {
    let program = build_agones_client(AgonesClient::Node, Path::new("")).unwrap();
    command.args(["--agones", "--tcp", "7000", "--read", &program.read_paths[0], "--"]);
    expect_success(command.arg(&program.program).args(&program.arguments))
}

struct Player {
    proxy: Child,
    connection: BufReader<TcpStream>,
}

impl Player {
    fn join_match(cluster: &TestCluster, name: &str) -> Self {
        let address =
            SocketAddr::from((Ipv4Addr::from(fastrand::u32(0x7f01_0000..0x7fff_0000)), 7000));
        let mut command = cluster.create_command(&format!("proxy {name}={address}"));
        let mut proxy = command.stdout(Stdio::piped()).spawn().unwrap();
        let line = BufReader::new(proxy.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
        assert_eq!(line, "ready");
        let connection = TcpStream::connect(address).unwrap();
        connection.set_read_timeout(Some(TIMEOUT)).unwrap();
        Self { proxy, connection: BufReader::new(connection) }
    }

    fn send_command(&mut self, command: &Value) {
        self.connection.get_mut().write_all(format!("{command}\n").as_bytes()).unwrap();
    }

    #[track_caller]
    fn run_command(&mut self, command: Value) -> Value {
        self.send_command(&command);
        let mut line = String::new();
        self.connection.read_line(&mut line).unwrap();
        let result: Value = serde_json::from_str(&line).unwrap();
        assert_eq!(result.get("error"), None, "{command}");
        result
    }

    /// Waits until the one watch of the server has shown `expected_states` since its first `Ready`.
    #[track_caller]
    fn wait_for_states(&mut self, expected_states: &[&str]) {
        let has_states = || {
            let game = self.run_command(json!(["describe"]));
            let states = game["watchedStates"].as_array().unwrap().iter().map(get_text);
            states.skip_while(|state| *state == "Scheduled").eq(expected_states.iter().copied())
        };
        wait_until(has_states, TIMEOUT);
    }
}

impl Drop for Player {
    fn drop(&mut self) {
        _ = self.proxy.kill();
        _ = self.proxy.wait();
    }
}

fn wait_for_end(cluster: &TestCluster, name: &str) -> Value {
    wait_until(|| cluster.get_match(name)["state"] == "ended", TIMEOUT);
    cluster.get_match(name)["exit_status"].take()
}

/// Stops the host of the primary without notice, and then replaces its agent.
fn kill_primary_host(cluster: &TestCluster, name: &str) {
    wait_until(|| cluster.get_match(name)["members"].as_array().unwrap().len() >= 3, TIMEOUT);
    let host = get_text(&cluster.get_match(name)["primary"]).to_owned();
    let pid = cluster.read_agent_pid(&host);
    cluster.signal_host(&host, Signal::STOP);
    cluster.wait_until_moved(name, &host);
    cluster.signal_host(&host, Signal::KILL);
    wait_until(|| !is_process_alive(pid), TIMEOUT);
    cluster.restart_dead_agents();
}

/// Allocates the one match of the pool, which is refused while that is in a failover.
#[track_caller]
fn allocate_match(cluster: &TestCluster, expected_name: &str, map: &str) {
    let command =
        format!("match allocate --pool duel --annotation map={map} --idempotency-key {map}");
    wait_until(|| cluster.create_command(&command).output().unwrap().status.success(), TIMEOUT);
    assert_eq!(cluster.read_json(&command)["name"], expected_name);
}

#[test]
fn a_pooled_server_is_configured_and_plays_through_host_deaths_until_its_shutdown() {
    let cluster = TestCluster::start_cluster("--hosts 4 --gateways 0 --failure-timeout 1s");
    let options = "--warm 1 --agones-counter rooms=3 --agones-list players=2";
    run_with_server(cluster.create_command(&format!("pool create duel {options}")));
    wait_for_pool(&cluster, |pool| pool["ready_count"] == 1);
    let name = &get_text(&cluster.list_items("match list")[0]["name"]).to_owned();
    let mut player = Player::join_match(&cluster, name);

    // The allocation reaches the watch that the server has opened under its first primary.
    kill_primary_host(&cluster, name);
    allocate_match(&cluster, name, "dunes");
    player.wait_for_states(&["Ready", "Allocated"]);
    assert_eq!(player.run_command(json!(["score"]))["map"], "dunes");
    player.run_command(json!(["setLabel", "stage", "playing"]));
    player.run_command(json!(["incrementCounter", "rooms", 2]));
    player.run_command(json!(["appendListValue", "players", "ann"]));

    kill_primary_host(&cluster, name);
    assert_eq!(player.run_command(json!(["score"]))["score"], 2);
    wait_until(|| cluster.get_match(name)["lists"]["players"]["values"] == json!(["ann"]), TIMEOUT);
    let details = cluster.get_match(name);
    assert_eq!(details["phase"], "allocated");
    assert_eq!(details["labels"], json!({"agones.dev/sdk-stage": "playing"}));
    assert_eq!(details["counters"], json!({"rooms": {"count": 2, "capacity": 3}}));

    player.send_command(&json!(["finish"]));
    assert_eq!(wait_for_end(&cluster, name), json!({"exited": 0}));
    let expected_annotations = json!({"map": "dunes", "agones.dev/sdk-score": "2"});
    wait_until(|| cluster.get_match(name)["annotations"] == expected_annotations, TIMEOUT);
    wait_for_pool(&cluster, |pool| pool["ready_count"] == 1);
}

#[test]
fn a_reserved_server_is_not_allocated_and_a_ready_one_is_allocated_again() {
    let cluster = TestCluster::start_cluster("--hosts 2 --gateways 0 --failure-timeout 1s");
    run_with_server(cluster.create_command("pool create duel --warm 1"));
    wait_for_pool(&cluster, |pool| pool["ready_count"] == 1);
    let name = &get_text(&cluster.list_items("match list")[0]["name"]).to_owned();
    let mut player = Player::join_match(&cluster, name);

    // No call waits for the arbiter, but a reservation shows only once it is stored.
    kill_process(cluster.read_pid("arbiter"), Signal::STOP).unwrap();
    player.run_command(json!(["reserve", 0]));
    let state = player.run_command(json!(["getGameServer"]));
    kill_process(cluster.read_pid("arbiter"), Signal::CONT).unwrap();
    assert_eq!(state["status"]["state"], "Ready");
    player.wait_for_states(&["Ready", "Reserved"]);
    cluster.expect_failure("match allocate --pool duel", "no ready match");

    // No other match can start, so the pool has a use for this one.
    cluster.run_command("host cordon host-1");
    cluster.run_command("host cordon host-2");
    let mut expected_states = vec!["Ready", "Reserved"];
    for map in ["dunes", "docks"] {
        player.run_command(json!(["ready"]));
        allocate_match(&cluster, name, map);
        expected_states.extend(["Ready", "Allocated"]);
        player.wait_for_states(&expected_states);
        assert_eq!(player.run_command(json!(["describe"]))["map"], map);
    }
    player.run_command(json!(["shutdown"]));
    assert_eq!(wait_for_end(&cluster, name), json!({"signaled": 15}));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_ended_match_keeps_its_final_attributes_when_the_arbiter_loses_data() {
    let (mut etcd, cluster) = start_hosts(2).await;
    run_with_server(cluster.create_command("match start --name one --agones-counter rooms=9"));
    let mut player = Player::join_match(&cluster, "one");
    let get_room_count = || cluster.get_match("one")["counters"]["rooms"]["count"].take();
    player.run_command(json!(["incrementCounter", "rooms", 2]));
    wait_until(|| get_room_count() == 2, TIMEOUT);
    let backup = TempDir::new().unwrap();
    etcd.back_up_data(backup.path()).await.unwrap();
    player.run_command(json!(["incrementCounter", "rooms", 5]));
    player.send_command(&json!(["finish"]));
    wait_for_end(&cluster, "one");
    let read_attributes = || {
        let mut details = cluster.get_match("one");
        ["counters", "annotations"].map(|key| details[key].take())
    };
    let expected = read_attributes();
    assert_eq!(get_room_count(), 7);

    for backup_path in [Some(backup.path()), None] {
        etcd.replace_data(backup_path).await.unwrap();
        wait_for_listing(&cluster, &[["one", "ended"]]);
        assert_eq!(read_attributes(), expected, "backup_path = {backup_path:?}");
    }
}

#[test]
fn missed_pings_end_a_match_but_a_freeze_does_not() {
    let cluster = TestCluster::start_cluster("--hosts 2 --gateways 0 --failure-timeout 1s");
    run_with_server(cluster.create_command("match start --name one --agones-health-period 1s"));
    let mut player = Player::join_match(&cluster, "one");
    player.run_command(json!(["reserve", 0]));
    player.wait_for_states(&["Ready", "Reserved"]);

    // The health timeout is 4 s.
    cluster.signal_host("host-1", Signal::STOP);
    thread::sleep(Duration::from_secs(5));
    cluster.signal_host("host-1", Signal::CONT);
    player.run_command(json!(["allocate"]));
    player.wait_for_states(&["Ready", "Reserved", "Allocated"]);

    player.run_command(json!(["stopPings"]));
    let status = wait_for_end(&cluster, "one");
    assert!(get_text(&status["aborted"]).contains("no health ping"), "{status}");
}

#[test]
fn check_allocates_a_ready_server_and_fails_one_that_never_is() {
    let directory = TempDir::new().unwrap();
    let create_check =
        |options: &str| create_command(directory.path(), &format!("check {options}"));
    let output = run_with_server(create_check("--duration 10s --annotation map=dunes"));
    assert!(output.contains("became ready, and its last state was Allocated"), "{output}");

    let output = create_check("curl http://localhost:9358/gameserver").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("--agones provides"), "{output:?}");
    let output = create_check("--agones true").output().unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stdout).contains("never called Ready"), "{output:?}");
    for (options, expected_text) in [
        ("--tcp 9358", "tcp/9358 belongs to the Agones SDK server"),
        ("--agones-counter rooms=3/2", "has count 3 and capacity 2"),
        ("--agones-list players=2,ann,ann", "distinct values"),
        ("--agones-list players=1001", "capacity of 0 to 1000"),
        ("--agones-port game=7000", "does not declare"),
        ("--agones-health-failures 0", "at least 1"),
    ] {
        expect_failure(&mut create_check(&format!("--agones {options} true")), expected_text);
    }
}

#[derive(Debug, Serialize, Deserialize)]
struct Lifecycle {
    #[serde(default)]
    annotations: Value,
}

impl StoredRecord for Lifecycle {
    const KEY_PREFIX: &'static str = "lifecycles/";
}

#[tokio::test]
async fn the_final_annotations_are_stored_before_the_end() {
    const SCRIPT: &str = r#"
import http.client, json, signal, socket
def call_sdk(method, path, body):
    connection = http.client.HTTPConnection("127.0.0.1", 9358)
    connection.request(method, path, json.dumps(body))
    assert connection.getresponse().status == 200
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("", 7000))
call_sdk("POST", "/ready", {})
signal.sigwait([signal.SIGUSR1])
call_sdk("PUT", "/metadata/annotation", {"key": "score", "value": "final"})
"#;
    let cluster = TestCluster::start_cluster("--hosts 3 --gateways 0");
    let arbiter = cluster.connect_arbiter().await;
    let mut start =
        cluster.create_command("match start --name one --agones --udp 7000 -- /usr/bin/python3 -c");
    expect_success(start.arg(SCRIPT));
    wait_until(|| cluster.get_match("one")["phase"] == "ready", TIMEOUT);
    cluster.run_command(&format!("match signal one {}", Signal::USR1.as_raw()));
    let deadline = Instant::now() + TIMEOUT;
    let record = loop {
        let record = arbiter.get_record::<MatchRecord>("one").await.unwrap().unwrap();
        assert!(Instant::now() < deadline, "{record:?}");
        if record.value.end.is_some() {
            break record;
        }
    };
    let lifecycle = arbiter.get_record::<Lifecycle>("one").await.unwrap().unwrap();
    assert_eq!(lifecycle.value.annotations["agones.dev/sdk-score"], "final", "{record:?}");
    assert!(lifecycle.revision < record.revision, "{lifecycle:?}, {record:?}");
}
