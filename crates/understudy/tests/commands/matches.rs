//! The `match` commands.

mod sessions;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::thread;

use rustix::process::{Signal, kill_process_group};
use serde_json::json;
use understudy_protocol::token::ConnectToken;
use understudy_testing::{expect_success, wait_until};

use crate::support::{TIMEOUT, TestCluster, get_text};

/// Asserts that `output` is the numbers from 0 on, each once, and then the last line of `counter`.
#[track_caller]
pub fn assert_complete_output(output: &str) {
    let lines: Vec<_> = output.lines().collect();
    let (last_line, numbers) = lines.split_last().unwrap();
    for (index, line) in numbers.iter().enumerate() {
        assert_eq!(*line, index.to_string());
    }
    assert_eq!(*last_line, "end");
}

#[test]
fn starts_a_protected_and_staged_match_on_the_given_hosts() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    let summary = cluster.start_match("first", "--primary-host host-3 --backup-host host-1");
    let expected = json!({
        "name": "first", "state": "protected", "epoch": 1, "primary": "host-3", "backup": "host-1",
        "spare": "host-2", "drift_count": 0,
    });
    for listed in [&summary, &cluster.list_items("match list")[0]] {
        for (key, value) in expected.as_object().unwrap() {
            assert_eq!(&listed[key], value, "{key}");
        }
    }
    let table = cluster.run_command("match list");
    assert!(table.starts_with("NAME") && table.contains("first  protected"), "{table}");
}

#[test]
fn concurrent_equal_starts_create_one_match() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    let ids: BTreeSet<_> = thread::scope(|scope| {
        let starts: Vec<_> =
            (0..6).map(|_| scope.spawn(|| cluster.start_match("one", ""))).collect();
        starts.into_iter().map(|start| start.join().unwrap()["id"].to_string()).collect()
    });
    assert_eq!(ids, [cluster.start_match("one", "")["id"].to_string()].into());
    wait_until(|| cluster.count_replicas() == 3, TIMEOUT);
    cluster.expect_failure(
        "match start --name one --udp 7000 -- ./counter ignoring",
        "the name is taken: match one runs with other arguments",
    );
}

#[test]
fn failed_starts_name_the_cause_and_leave_nothing() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    fs::write(cluster.get_path("notes.txt"), "text").unwrap();
    cluster.run_command("host cordon host-3");
    for (arguments, expected_text) in [
        ("-- ./absent", "absent on host host-"),
        ("-- no-such-program", "was not found in PATH on this machine"),
        ("-- ./notes.txt", "the file is not executable"),
        ("-- ./cluster", "it is not a regular file"),
        ("-- ./counter failing", "exited with code 3"),
        ("-- ./counter failing", "the map is missing"),
        ("--read absent -- ./counter handling", "No such file or directory"),
        ("--working-dir notes.txt -- ./counter handling", "it is not a directory"),
        ("--udp 7000 -- ./counter handling", "port udp/7000 is given twice"),
        ("--env NAME -- ./counter handling", "expected KEY=VALUE"),
        ("--label a=b,c -- ./counter handling", "no comma"),
        ("--memory 2GiB --memory-limit 1GiB -- ./counter handling", "the memory limit"),
        ("--memory 100TiB --memory-limit 100TiB -- ./counter handling", "no capacity"),
        ("--primary-host host-9 -- ./counter handling", "host host-9 does not exist"),
        ("--backup-host host-3 -- ./counter handling", "host host-3 is cordoned"),
        ("--primary-host host-1 --backup-host host-1 -- ./counter handling", "cannot both run"),
    ] {
        cluster.expect_failure(
            &format!("match start --name one --udp 7000 {arguments}"),
            expected_text,
        );
    }
    cluster.expect_failure("match start --name a/b --udp 7000 -- ./counter", "invalid match name");
    cluster.expect_failure("match start --name one -- ./counter", "--udp");
    cluster.expect_failure("match show one", "match one does not exist");
    wait_until(|| cluster.count_replicas() == 0, TIMEOUT);
    assert_eq!(cluster.start_match("one", "")["state"], "protected");
}

#[test]
fn refuses_a_match_beyond_the_capacity() {
    let cluster = TestCluster::start_cluster("--hosts 2 --replica-capacity 1");
    cluster.start_match("first", "");
    cluster.expect_failure(
        "match start --name second --udp 7000 -- ./counter handling",
        "no capacity",
    );
    assert_eq!(cluster.list_items("match list").len(), 1);
}

#[test]
fn reports_a_dead_arbiter_and_recovers() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    let id = cluster.start_match("first", "")["id"].clone();
    kill_process_group(cluster.read_pid("arbiter"), Signal::KILL).unwrap();
    cluster.expect_failure(
        "match start --name second --udp 7000 -- ./counter handling",
        "arbiter unavailable",
    );
    cluster.restart_dead_agents();
    let ids: Vec<_> = cluster.list_items("match list").iter().map(|it| it["id"].clone()).collect();
    assert_eq!(ids, [id]);
}

#[test]
fn filters_the_listing() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("a", "--label mode=duel --label map=x&y=z");
    cluster.start_match("b", "--label mode=duel");
    cluster.start_match("c", "");
    cluster.run_command("match stop c");
    let list_names = |filter: &str| -> String {
        let matches = cluster.list_items(&format!("match list {filter}"));
        matches.iter().map(|summary| get_text(&summary["name"])).collect()
    };
    assert_eq!(list_names(""), "abc");
    assert_eq!(list_names("--label mode=duel"), "ab");
    assert_eq!(list_names("--label mode=duel --label map=x&y=z"), "a");
    assert_eq!(list_names("--state ended"), "c");
    assert_eq!(list_names("--host host-1"), "ab");
    assert_eq!(list_names("--host host-9"), "");
}

#[test]
fn issues_tokens_for_distinct_players() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    let summary = cluster.start_match("one", "");
    let output = cluster.run_command("match token one --count 3 --player-id 10");
    let tokens: Vec<ConnectToken> = output.lines().map(|line| line.parse().unwrap()).collect();
    assert_eq!(tokens.iter().map(|token| token.claims.player_id).collect::<Vec<_>>(), [10, 11, 12]);
    assert_eq!(summary["id"], tokens[0].match_id.to_string());
    assert_eq!(tokens[0].agents.iter().collect::<BTreeSet<_>>().len(), 3);
    cluster.expect_failure("match token one --count 10001", "expected 1 to 10000");
    cluster.run_command("match stop one");
    cluster.expect_failure("match token one", "match one has ended");
}

#[test]
fn keeps_the_output_files_and_recording_of_a_stopped_match() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    let summary = cluster.start_match("one", "--record --env GREETING=a=b");
    let read_file = |name: &str| fs::read_to_string(cluster.get_path(name)).unwrap();
    cluster.run_command("match files one --output-dir live");
    assert_eq!(read_file("live/home/match/saves/greeting.txt"), "a=b");
    cluster.expect_failure("match remove one", "is running");

    assert_eq!(cluster.read_json("match stop one")["exit_status"], json!({"exited": 7}));
    assert_eq!(cluster.read_json("match stop one")["state"], "ended");
    let output = cluster.run_command("match logs one");
    assert_complete_output(&output);
    assert_eq!(cluster.run_command("match logs one --offset 2"), output[2..]);

    wait_until(|| cluster.count_replicas() == 0, TIMEOUT);
    cluster.signal_host(get_text(&summary["primary"]), Signal::STOP);
    assert_eq!(cluster.run_command("match logs one --follow"), output);
    cluster.run_command("match files one --output-dir final");
    assert_eq!(read_file("final/home/match/result.txt"), "finished");
    cluster.run_command("match recording one --output one.recording");
    assert!(cluster.run_command("replay one.recording").contains(&output));
    fs::rename(cluster.get_path("counter"), cluster.get_path("moved")).unwrap();
    cluster.expect_failure("replay one.recording", "STATE_DIRECTORY/content");
    let content_directory = format!("cluster/hosts/{}/state/content", get_text(&summary["backup"]));
    cluster.run_command(&format!("replay one.recording --content-dir {content_directory}"));
    fs::rename(cluster.get_path("moved"), cluster.get_path("counter")).unwrap();

    cluster.expect_failure(
        "match start --name one --udp 7000 -- ./counter handling",
        "match remove one",
    );
    cluster.run_command("match remove one");
    assert_ne!(cluster.start_match("one", "")["id"], summary["id"]);
    cluster.expect_failure("match recording one --output absent", "without --record");
    assert!(!cluster.get_path("absent").exists());
}

#[test]
fn kills_a_program_that_ignores_sigterm() {
    let cluster = TestCluster::start_cluster("--hosts 2 --retention 3s");
    let mut start = cluster.create_command("match start --name one --udp 7000 -- counter ignoring");
    expect_success(start.env("PATH", cluster.get_path("")));
    let summary = cluster.read_json("match stop one --timeout 1s");
    assert_eq!(summary["exit_status"], json!({"signaled": 9}));
    wait_until(|| cluster.list_items("match list").is_empty(), TIMEOUT);
}

#[test]
fn follows_the_output_exactly_once_across_failovers() {
    let cluster = TestCluster::start_cluster("--hosts 4");
    cluster.start_match("one", "");
    let path = cluster.get_path("output");
    let mut command = cluster.create_command("match logs one --follow");
    let mut follower = command.stdout(File::create(&path).unwrap()).spawn().unwrap();
    let count_takeovers = || {
        let history = cluster.get_match("one")["history"].as_array().unwrap().clone();
        history.iter().filter(|failover| failover["cause"] == "primary_lost").count()
    };
    for takeover_count in 1..=4 {
        let length = fs::metadata(&path).unwrap().len();
        wait_until(|| fs::metadata(&path).unwrap().len() > length, TIMEOUT);
        let primary = get_text(&cluster.get_match("one")["primary"]).to_owned();
        cluster.signal_host(&primary, Signal::STOP);
        cluster.wait_until_moved("one", &primary);
        wait_until(|| count_takeovers() >= takeover_count, TIMEOUT);
        cluster.signal_host(&primary, Signal::KILL);
        fs::remove_dir_all(cluster.get_path(format!("cluster/hosts/{primary}"))).unwrap();
        cluster.restart_dead_agents();
    }

    cluster.run_command("match signal one 15");
    assert!(follower.wait().unwrap().success());
    let output = fs::read_to_string(&path).unwrap();
    assert_complete_output(&output);
    assert_eq!(cluster.run_command("match logs one"), output);
}

#[test]
fn reports_a_match_as_recovering_and_then_as_lost() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    cluster.start_match("one", "--primary-host host-1 --backup-host host-2");
    cluster.signal_host("host-3", Signal::STOP);
    wait_until(|| cluster.get_match("one")["spare"].is_null(), TIMEOUT);
    cluster.signal_host("host-2", Signal::STOP);
    wait_until(|| cluster.get_match("one")["state"] == "recovering", TIMEOUT);

    for host in ["host-1", "host-2", "host-3"] {
        cluster.signal_host(host, Signal::KILL);
    }
    cluster.restart_dead_agents();
    let summary = &cluster.list_items("match list")[0];
    assert_eq!(summary["state"], "lost");
    assert!(summary["ended_at"].is_string() && summary["primary"].is_null(), "{summary}");
    cluster.expect_failure("match start --name one --udp 7000 -- ./counter handling", "is lost");
    assert!(cluster.read_incomplete_output("one --follow").starts_with("0\n"));
    cluster.run_command("match remove one");
    assert!(cluster.list_items("match list").is_empty());
}

#[test]
fn migrates_either_member() {
    let cluster = TestCluster::start_cluster("--hosts 4");
    cluster.start_match("one", "--primary-host host-1 --backup-host host-2");
    let migrate_member = |options: &str| {
        let summary = cluster.read_json(&format!("match migrate one {options}"));
        format!("{} {}", get_text(&summary["primary"]), get_text(&summary["backup"]))
    };
    assert_eq!(migrate_member("--to host-4"), "host-2 host-4");
    assert_eq!(migrate_member("--from host-4 --to host-3"), "host-2 host-3");
    assert_eq!(migrate_member("--from host-4 --to host-3"), "host-2 host-3");
    cluster.expect_failure("match migrate one --to host-3", "already holds a member");
    cluster.expect_failure("match migrate one --from host-4 --to host-1", "already holds a member");
    wait_until(|| cluster.run_command("match show one").contains("migration"), TIMEOUT);

    // A host that is no member can take the third or fourth one.
    cluster.run_command("cluster up --state-dir cluster --hosts 5");
    cluster.expect_failure("match migrate one --from host-5", "its members are on host-2, host-3");
    for _ in 0..2 {
        assert_eq!(migrate_member("--from host-4 --to host-5"), "host-2 host-3");
        let members = cluster.get_match("one")["members"].to_string();
        assert!(members.contains("host-5") && !members.contains("host-4"), "{members}");
    }
}
