//! `match signal` and `match stop` act once, and succeed only once their effect is durable.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use rustix::process::Signal;
use serde_json::json;
use understudy_guests::build::compile_source;
use understudy_operator::ApiClient;
use understudy_operator::api::{SignalRequest, StopRequest};
use understudy_operator::client::transport::{ApiRequest, Transport};
use understudy_testing::{expect_success, wait_until};

use crate::api::load_admin_config;
use crate::support::{TIMEOUT, TestCluster, get_text, is_process_alive};

fn start_reporting_match(cluster: &TestCluster) {
    cluster.run_command("match start --name one --udp 7000 -- ./counter reporting");
}

fn count_signals(cluster: &TestCluster, signal_name: &str) -> usize {
    cluster.run_command("match logs one").matches(signal_name).count()
}

/// Pauses the host of the primary until the match has left it.
fn force_takeover(cluster: &TestCluster) {
    wait_until(|| cluster.get_match("one")["state"] == "protected", TIMEOUT);
    let primary = get_text(&cluster.get_match("one")["primary"]).to_owned();
    cluster.signal_host(&primary, Signal::STOP);
    cluster.wait_until_moved("one", &primary);
    cluster.signal_host(&primary, Signal::CONT);
}

#[test]
fn delivers_each_signal_once_through_retries_and_takeovers() {
    let cluster = TestCluster::start_cluster("--hosts 4");
    start_reporting_match(&cluster);
    let send_signal =
        |key: usize| cluster.run_command(&format!("match signal one 10 --idempotency-key {key}"));
    let is_finished = AtomicBool::new(false);
    let signal_count = thread::scope(|scope| {
        let send_signals = || {
            let keys = (0..200).take_while(|key| *key == 0 || !is_finished.load(Ordering::Relaxed));
            keys.map(send_signal).count()
        };
        // Both senders use the same keys, as a client and its retry do.
        let senders = [scope.spawn(send_signals), scope.spawn(send_signals)];
        (0..3).for_each(|_| force_takeover(&cluster));
        is_finished.store(true, Ordering::Relaxed);
        senders.map(|sender| sender.join().unwrap()).into_iter().max().unwrap()
    });
    send_signal(0);
    cluster.run_command("match signal one 10");
    cluster.run_command("match signal one 10");

    // The retry of a fatal signal finds the match ended.
    for _ in 0..2 {
        cluster.run_command("match signal one 9 --idempotency-key fatal");
        wait_until(|| cluster.get_match("one")["state"] == "ended", TIMEOUT);
    }
    cluster.expect_failure("match signal one 9", "match one has ended");
    assert_eq!(count_signals(&cluster, "SIGUSR1"), signal_count + 2);
}

#[test]
fn repeated_stops_send_one_sigterm_across_a_takeover() {
    let cluster = TestCluster::start_cluster("--hosts 4");
    start_reporting_match(&cluster);
    let mut first_stop = cluster.create_command("match stop one --timeout 10m").spawn().unwrap();
    wait_until(|| count_signals(&cluster, "SIGTERM") > 0, TIMEOUT);
    force_takeover(&cluster);
    let summary = cluster.read_json("match stop one --timeout 1s");
    assert_eq!(summary["exit_status"], json!({"signaled": 9}));
    assert!(first_stop.wait().unwrap().success());
    assert_eq!(count_signals(&cluster, "SIGTERM"), 1);
}

#[test]
fn a_repeated_stop_counts_its_timeout_from_the_first_sigterm() {
    let cluster = TestCluster::start_cluster("--hosts 4 --failure-timeout 60s");
    let options = "--primary-host host-3 --backup-host host-4";
    cluster.run_command(&format!(
        "match start --name one --udp 7000 {options} -- ./counter reporting"
    ));
    let mut first_stop = cluster.create_command("match stop one --timeout 10m").spawn().unwrap();
    wait_until(|| count_signals(&cluster, "SIGTERM") > 0, TIMEOUT);
    let grace_period = Duration::from_secs(30);
    thread::sleep(grace_period);
    cluster.run_command("match migrate one --from host-3");
    let started_at = Instant::now();
    let summary = cluster.read_json("match stop one --timeout 30s");
    assert!(started_at.elapsed() < grace_period, "{:?}", started_at.elapsed());
    assert_eq!(summary["exit_status"], json!({"signaled": 9}));
    assert!(first_stop.wait().unwrap().success());
}

#[test]
fn a_repeated_stop_does_not_count_an_earlier_freeze_against_its_timeout() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 60s");
    let options = "--primary-host host-1 --backup-host host-2";
    cluster.run_command(&format!(
        "match start --name one --udp 7000 {options} -- ./counter reporting"
    ));
    let started_at = Instant::now();
    let mut first_stop = cluster.create_command("match stop one --timeout 10m").spawn().unwrap();
    wait_until(|| count_signals(&cluster, "SIGTERM") > 0, TIMEOUT);
    cluster.signal_host("host-2", Signal::STOP);
    thread::sleep(Duration::from_secs(10));
    cluster.signal_host("host-2", Signal::CONT);
    cluster.run_command(&format!("match signal one {}", Signal::USR1.as_raw()));
    let summary = cluster.read_json("match stop one --timeout 10s");
    // The clocks of the match run during less than 2 s of the freeze.
    assert!(started_at.elapsed() >= Duration::from_secs(18), "{:?}", started_at.elapsed());
    assert_eq!(summary["exit_status"], json!({"signaled": 9}));
    assert!(first_stop.wait().unwrap().success());
}

#[test]
fn stops_a_match_that_has_no_host_for_its_repair() {
    for failed_host in ["host-1", "host-2"] {
        let cluster = TestCluster::start_cluster("--hosts 2");
        cluster
            .start_match("one", "--primary-host host-1 --backup-host host-2 --env GREETING=saved");
        let earlier_output = cluster.run_command("match logs one");
        cluster.signal_host(failed_host, Signal::KILL);
        let summary = cluster.stop_unsaved_match("one --timeout 1s");
        assert!(get_text(&summary["exit_status"]["aborted"]).contains("frozen"), "{summary}");
        // The results are served once a second disk has them.
        cluster.restart_dead_agents();
        let output = cluster.run_command("match logs one");
        assert!(output.starts_with(&earlier_output) && !output.contains("end"), "{output}");
        cluster.run_command("match files one --output-dir files");
        assert!(!cluster.get_path("files/home/match/result.txt").exists());
        let greeting = std::fs::read(cluster.get_path("files/home/match/saves/greeting.txt"));
        assert_eq!(greeting.unwrap(), b"saved");
    }
}

#[test]
fn a_stop_within_a_step_keeps_the_files_after_the_death_of_the_backup() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 2s");
    // The sleep ends the step of the signal, so that `match signal` returns.
    let script = "import pathlib, signal, socket, time
pathlib.Path('save.txt').write_text('saved')
def run_loop(*_):
    time.sleep(1)
    while True: pass
signal.signal(signal.SIGUSR1, run_loop)
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(('', 7000))
server.recv(1)";
    let options = "--primary-host host-1 --backup-host host-2 --spare pages --hang-timeout 20s";
    let arguments = format!("match start --name one --udp 7000 {options} -- /usr/bin/python3 -c");
    expect_success(cluster.create_command(&arguments).arg(script));
    let process_id = cluster.list_items("host replicas host-1")[0]["process_id"].as_i64().unwrap();
    let process = procfs::process::Process::new(process_id as i32).unwrap();
    cluster.run_command(&format!("match signal one {}", Signal::USR1.as_raw()));
    let expected_ticks = process.stat().unwrap().utime + procfs::ticks_per_second() / 4;
    wait_until(|| process.stat().unwrap().utime >= expected_ticks, TIMEOUT);

    cluster.signal_host("host-2", Signal::KILL);
    let summary = cluster.stop_match("one --timeout 5s");
    assert!(summary["exit_status"]["aborted"].is_string(), "{summary}");
    // The hang timeout that ends the step is in CPU time, so it can outlast the wait of a download.
    // A download that fails meanwhile must not give up the files.
    let mut download = cluster.create_command("match files one --output-dir files");
    wait_until(|| download.output().unwrap().status.success(), 3 * TIMEOUT);
    assert_eq!(std::fs::read(cluster.get_path("files/home/match/save.txt")).unwrap(), b"saved");
}

#[test]
fn a_match_that_is_stopped_or_removed_while_both_members_pause_does_not_play_on() {
    // The long timeout keeps the members from suspecting each other, and so from reading the record.
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 5s");
    for name in ["stopped", "removed"] {
        cluster.start_match(name, "--copies 2 --primary-host host-1 --backup-host host-2");
    }
    let signal_members =
        |signal| ["host-1", "host-2"].map(|host| cluster.signal_host(host, signal));
    signal_members(Signal::STOP);
    let summary = cluster.stop_unsaved_match("stopped");
    assert!(summary["state"] == "lost" && summary["ended_at"].is_string(), "{summary}");
    wait_until(|| cluster.get_match("removed")["state"] == "lost", TIMEOUT);
    cluster.expect_failure("match remove removed", "its hosts may only be paused");
    cluster.stop_unsaved_match("removed");
    cluster.run_command("match remove removed");
    signal_members(Signal::CONT);
    wait_until(|| ["host-1", "host-2"].map(|it| cluster.get_host_state(it)) == ["up"; 2], TIMEOUT);
    let has_no_member = |host| {
        let replicas = cluster.list_items(&format!("host replicas {host}"));
        replicas.iter().all(|replica| replica["role"] == "spare")
    };
    wait_until(|| ["host-1", "host-2", "host-3"].into_iter().all(has_no_member), TIMEOUT);
    assert_eq!(cluster.get_match("stopped")["state"], "lost");
}

#[tokio::test]
async fn refuses_signals_beyond_the_limit_but_not_a_retry_or_a_stop() {
    const MAX_SIGNAL_COUNT: usize = 1_024;
    let cluster = TestCluster::start_cluster("--hosts 2");
    start_reporting_match(&cluster);
    let client = ApiClient::new(&load_admin_config(&cluster)).unwrap();
    let send_signal =
        async |key: usize| client.signal_match("one", 10, &key.to_string()).await.unwrap();
    stream::iter(0..MAX_SIGNAL_COUNT).for_each_concurrent(32, &send_signal).await;
    cluster.expect_failure("match signal one 10", "its limit of 1024 signals");
    send_signal(0).await;
    cluster.run_command("match stop one --timeout 1s");
    let counts = ["SIGUSR1", "SIGTERM"].map(|name| count_signals(&cluster, name));
    assert_eq!(counts, [MAX_SIGNAL_COUNT, 1]);
}

#[test]
fn stops_a_match_whose_processes_both_hang() {
    for should_remove in [false, true] {
        let cluster = TestCluster::start_cluster("--hosts 2");
        start_reporting_match(&cluster);
        let processes = ["host-1", "host-2"].map(|host| cluster.signal_process(host, Signal::STOP));
        assert!(cluster.stop_unsaved_match("one --timeout 0s")["ended_at"].is_string());
        cluster.expect_failure("match files one --output-dir files", "process does not answer");
        if should_remove {
            cluster.run_command("match remove one");
        } else {
            // The process of a replica whose files do not count has ended.
            processes
                .into_iter()
                .for_each(|id| _ = rustix::process::kill_process(id, Signal::CONT));
            let download_files =
                || cluster.create_command("match files one --output-dir files").output();
            wait_until(|| download_files().unwrap().status.success(), TIMEOUT);
        }
        wait_until(|| !processes.into_iter().any(is_process_alive), TIMEOUT);
        wait_until(|| cluster.count_replicas() == 0, TIMEOUT);
    }
}

#[test]
fn a_signal_fails_and_the_reason_names_the_hosts_once_both_processes_have_died() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    start_reporting_match(&cluster);
    for signal in [Signal::STOP, Signal::KILL] {
        ["host-1", "host-2"].into_iter().for_each(|host| _ = cluster.signal_process(host, signal));
    }
    cluster.expect_failure("match signal one 10", "match one is lost");
    let reason = get_text(&cluster.get_match("one")["reason"]).to_owned();
    assert!(["host-1", "host-2", "the process"].iter().all(|it| reason.contains(it)), "{reason}");
}

/// An agent that is cut off from the host of the primary sends this request.
#[tokio::test]
async fn the_host_of_the_backup_passes_a_forwarded_signal_to_the_primary() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("one", "--primary-host host-1 --backup-host host-2");
    let config = load_admin_config(&cluster);
    let address = get_text(&cluster.list_items("host list")[1]["api_address"]).parse().unwrap();
    let request = ApiRequest::new("POST".parse().unwrap(), "/v1/matches/one/signal")
        .set_body(&SignalRequest { signal: 15, id: None })
        .set_idempotency_key(u64::MAX.to_string())
        .mark_forwarded();
    let transport = Transport::new(&config.ca_certificate, &config.token).unwrap();
    // The signal ends the match, so only the effect is certain.
    let _ = transport.send_request(address, &request).await;
    wait_until(|| cluster.get_match("one")["exit_status"] == json!({"exited": 7}), TIMEOUT);
}

/// An agent that was cut off from both members takes the match for frozen, and sends this request.
#[tokio::test]
async fn a_member_refuses_to_abort_a_match_that_plays() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 10s");
    cluster.start_match("one", "");
    let config = load_admin_config(&cluster);
    let request = ApiRequest::new("POST".parse().unwrap(), "/v1/matches/one/stop")
        .set_body(&StopRequest { timeout_seconds: 0 })
        .mark_forwarded();
    let transport = Transport::new(&config.ca_certificate, &config.token).unwrap();
    for address in &config.endpoints {
        let error = transport.send_request(*address, &request).await.unwrap_err();
        assert!(error.to_string().contains("not frozen"), "{error}");
    }
    assert_eq!(cluster.read_json("match stop one")["exit_status"], json!({"exited": 7}));
}

#[test]
fn an_aborted_match_keeps_the_tail_of_its_output() {
    const QUOTA_BYTES: usize = 64 << 20;
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/commands/long_output.c");
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 5s");
    compile_source(&source, &[], &cluster.get_path("long_output")).unwrap();
    cluster.run_command("match start --name one --udp 7000 -- ./long_output");
    let read_end = || {
        let mut command = cluster.create_command(&format!("match logs one --offset {QUOTA_BYTES}"));
        String::from_utf8(command.output().unwrap().stdout).unwrap()
    };
    wait_until(|| read_end().contains("reached its quota"), TIMEOUT);
    cluster.signal_host(get_text(&cluster.get_match("one")["backup"]), Signal::KILL);
    cluster.stop_unsaved_match("one --timeout 1s");
    cluster.restart_dead_agents();
    assert!(read_end().contains("bytes omitted]"));
}
