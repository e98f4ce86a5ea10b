//! Real clients of the Agones SDK server, in virtual time and through restores.

use std::time::Duration;

use serde_json::{Value, json};
use tempfile::TempDir;
use understudy_guests::build::{AgonesClient, build_agones_client};
use understudy_protocol::agones::{Counter, GameServerIdentity, GameServerState, List, SdkUpdate};
use understudy_protocol::ids::{PlayerIndex, SignalId};
use understudy_protocol::log::Event;
use understudy_protocol::program::{ExitStatus, ProgramSpec};
use understudy_protocol::time::WallTime;
use understudy_supervisor::runner::{LocalRunner, RunnerOptions, Transcript};

use crate::harness::{TIMEOUT, check_replay};

/// The number of restores in the second run of a log.
const RESTORE_COUNT: u64 = 12;

fn start_runner(program: ProgramSpec) -> LocalRunner {
    let options = RunnerOptions { digest_interval: Some(1), ..RunnerOptions::default() };
    let mut runner = LocalRunner::new(program, options).unwrap();
    let labels = [("mode".to_owned(), "duel".to_owned())].into();
    let identity = GameServerIdentity { name: "one".into(), uid: "17".into(), labels };
    runner.push_event(&Event::GameServerIdentity(Box::new(identity)));
    runner
}

fn check_run(runner: &LocalRunner) {
    let transcript = runner.get_transcript();
    assert_eq!(transcript.connection_failures, []);
    check_replay(runner, transcript.status.step.0.div_ceil(RESTORE_COUNT));
}

fn run_client(client: AgonesClient) {
    let directory = TempDir::new().unwrap();
    let mut runner = start_runner(build_agones_client(client, directory.path()).unwrap());
    let status = runner.run_to_exit(3 * TIMEOUT);
    let stderr = String::from_utf8_lossy(&runner.get_transcript().stderr);
    assert_eq!(status.ok(), Some(ExitStatus::Exited(0)), "{stderr}");
    let report = runner.get_transcript().sdk_report.as_ref().unwrap();
    assert_eq!(report.state, GameServerState::Shutdown);
    check_run(&runner);
}

#[test]
fn go_calls_and_watches_over_grpc_http_and_websocket() {
    run_client(AgonesClient::Go);
}

#[test]
fn the_c_core_of_grpc_sends_long_messages_and_gets_errors() {
    run_client(AgonesClient::Python);
}

/// `servers/agones/server.mjs` with one player.
struct NodeServer {
    runner: LocalRunner,
    player: PlayerIndex,
}

impl NodeServer {
    fn start_server() -> Self {
        let directory = TempDir::new().unwrap();
        let mut program = build_agones_client(AgonesClient::Node, directory.path()).unwrap();
        let (port, spec) = (program.ports[0], program.agones.as_mut().unwrap());
        spec.counters.insert("rooms".into(), Counter { count: 1, capacity: 4 });
        spec.lists.insert("players".into(), List { capacity: 2, values: vec!["ann".into()] });
        let mut runner = start_runner(program);
        let is_ready = |it: &Transcript| it.sdk_report.as_ref().is_some_and(|it| it.has_been_ready);
        runner.run_until(TIMEOUT, is_ready).unwrap();
        Self { player: runner.join_player(port), runner }
    }

    fn run_command(&mut self, command: Value) -> Value {
        let player = self.player;
        let index = self.runner.get_transcript().get_player(player).updates.len();
        self.runner.send_input(player, format!("{command}\n").as_bytes());
        self.runner.run_until(TIMEOUT, |it| it.get_player(player).updates.len() > index).unwrap();
        serde_json::from_slice(&self.runner.get_transcript().get_player(player).updates[index])
            .unwrap()
    }

    fn apply_update(&mut self, update: SdkUpdate) {
        self.runner.push_event(&Event::SdkUpdate(Box::new(update)));
        self.runner.run_for(Duration::from_millis(100)).unwrap();
    }

    /// Returns the exit status, and the whole seconds that have passed until it.
    fn wait_for_exit(&mut self) -> (ExitStatus, u64) {
        let started_at = self.runner.get_elapsed_time();
        let status = self.runner.run_to_exit(TIMEOUT).unwrap();
        (status, (self.runner.get_elapsed_time() - started_at).as_secs_f64().round() as u64)
    }
}

#[test]
fn the_node_sdk_uses_every_method() {
    let mut server = NodeServer::start_server();
    for (command, expected_result) in [
        (json!(["setLabel", "stage", "lobby"]), json!({})),
        (json!(["setAnnotation", "note", "a ü"]), json!({})),
        (json!(["incrementCounter", "rooms", 3]), json!(null)),
        (json!(["decrementCounter", "rooms", 1]), json!(null)),
        (json!(["getCounterCount", "rooms"]), json!(3)),
        (json!(["setCounterCount", "rooms", 0]), json!(null)),
        (json!(["setCounterCapacity", "rooms", 9]), json!(null)),
        (json!(["getCounterCapacity", "rooms"]), json!(9)),
        (json!(["setListCapacity", "players", 3]), json!(null)),
        (json!(["appendListValue", "players", "bob"]), json!(null)),
        (json!(["deleteListValue", "players", "ann"]), json!(null)),
        (json!(["getListValues", "players"]), json!(["bob"])),
        (json!(["reserve", 2]), json!({})),
    ] {
        assert_eq!(server.run_command(command.clone()), expected_result, "{command}");
    }
    let error = server.run_command(json!(["incrementCounter", "rooms", 10]));
    assert!(error["error"].as_str().unwrap().contains("2 UNKNOWN: out of range"), "{error}");

    let state = server.run_command(json!(["getGameServer"]));
    let (meta, status) = (&state["objectMeta"], &state["status"]);
    assert_eq!([&meta["name"], &meta["uid"], &meta["namespace"]], ["one", "17", "default"]);
    assert_eq!(meta["labelsMap"], json!([["agones.dev/sdk-stage", "lobby"], ["mode", "duel"]]));
    assert_eq!(meta["annotationsMap"], json!([["agones.dev/sdk-note", "a ü"]]));
    assert_eq!(meta["creationTimestamp"], 1_704_067_200);
    let health = json!({"disabled": false, "periodSeconds": 5, "failureThreshold": 3, "initialDelaySeconds": 5});
    assert_eq!(state["spec"]["health"], health);
    assert_eq!(status["portsList"], json!([{"name": "default", "port": 7000}]));
    assert_eq!(status["addressesList"], json!([{"type": "InternalIP", "address": "10.0.0.2"}]));
    assert_eq!(status["countersMap"], json!([["rooms", {"count": 0, "capacity": 9}]]));
    assert_eq!(status["listsMap"], json!([["players", {"capacity": 3, "valuesList": ["bob"]}]]));

    let version = server.runner.get_transcript().sdk_report.as_ref().unwrap().version;
    server.apply_update(SdkUpdate::Stored(version));
    server.runner.run_for(Duration::from_secs(25)).unwrap();
    server.apply_update(SdkUpdate::Allocated {
        allocation_count: 1,
        allocated_at: WallTime(0),
        stored_version: 0,
        labels: [].into(),
        annotations: [("map".to_owned(), "dunes".to_owned())].into(),
    });
    let states = ["Scheduled", "Ready", "Reserved", "Ready", "Allocated"];
    let expected_game = json!({"map": "dunes", "score": 0, "watchedStates": states});
    assert_eq!(server.run_command(json!(["describe"])), expected_game);

    server.run_command(json!(["ignoreSigterm"]));
    server.run_command(json!(["shutdown"]));
    assert_eq!(server.wait_for_exit(), (ExitStatus::Signaled(9), 31));
    assert!(server.runner.get_transcript().stdout.ends_with(b"state Shutdown\nSIGTERM\n"));
    check_run(&server.runner);
}

#[test]
fn missed_health_pings_end_the_match() {
    let mut server = NodeServer::start_server();
    server.run_command(json!(["stopPings"]));
    let reason =
        "the program is unhealthy: it sent no health ping to the Agones SDK server for 20 s";
    assert_eq!(server.wait_for_exit(), (ExitStatus::Aborted(reason.into()), 25));
}

#[test]
fn a_stopping_server_needs_no_health_pings() {
    let mut server = NodeServer::start_server();
    server.run_command(json!(["ignoreSigterm"]));
    server.run_command(json!(["stopPings"]));
    server.runner.push_event(&Event::SignalId(SignalId::STOP));
    server.runner.push_event(&Event::Signal(15));
    server.runner.run_for(TIMEOUT).unwrap();
    let state = server.run_command(json!(["getGameServer"]));
    assert!(state["objectMeta"]["deletionTimestamp"].as_i64() > Some(0), "{state}");
}
