//! When a host or a match is given up, and what remains of a lost match.

use std::process::Stdio;
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::process::{Signal, kill_process};
use understudy_protocol::records::{HostLiveness, MatchRecord};
use understudy_testing::{assert_success, expect_success, wait_until, wait_until_async};

use crate::api::{create_curl_command, load_admin_config};
use crate::support::{TIMEOUT, TestCluster, get_text, is_process_alive};

/// The two hosts are all members.
const MEMBER_OPTIONS: &str = "--copies 2 --primary-host host-1 --backup-host host-2";

fn kill_members(cluster: &TestCluster) {
    let hosts = ["host-1", "host-2"];
    let pids = hosts.map(|host| cluster.read_agent_pid(host));
    for signal in [Signal::STOP, Signal::KILL] {
        hosts.iter().for_each(|host| cluster.signal_host(host, signal));
    }
    wait_until(|| !pids.into_iter().any(is_process_alive), TIMEOUT);
}

#[test]
fn the_download_of_a_recording_that_no_host_has_saved_fails() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 5s");
    cluster.start_match("one", &format!("{MEMBER_OPTIONS} --record"));
    kill_members(&cluster);
    for host in ["host-1", "host-2"] {
        let directory = cluster.get_path(format!("cluster/hosts/{host}/state/results"));
        fs::remove_dir_all(directory).unwrap();
    }
    cluster.restart_dead_agents();
    wait_until(|| cluster.get_match("one")["state"] == "lost", TIMEOUT);
    cluster.stop_unsaved_match("one");
    cluster.expect_failure("match recording one --output recording", "no host has saved any part");
    assert!(!cluster.get_path("recording").exists());
    cluster.expect_failure("match logs one", "no host has saved any part");
}

#[test]
fn the_downloads_of_a_match_that_has_died_with_its_agents_deliver_the_saved_bytes_and_fail() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 5s");
    cluster.start_match("one", &format!("{MEMBER_OPTIONS} --record"));
    let output = cluster.run_command("match logs one");
    cluster.run_command("match recording one --output earlier");
    kill_members(&cluster);
    cluster.restart_dead_agents();
    wait_until(|| cluster.get_match("one")["state"] == "lost", TIMEOUT);
    cluster.run_command("match stop one");
    for options in ["", "--follow"] {
        assert!(cluster.read_incomplete_output(&format!("one {options}")).starts_with(&output));
    }
    let earlier_recording = fs::read(cluster.get_path("earlier")).unwrap();
    assert!(cluster.read_incomplete_recording("one").starts_with(&earlier_recording));
}

#[test]
fn the_output_of_a_match_that_has_lost_only_its_processes_stays_complete_after_a_restart() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 5s");
    cluster.start_match("one", MEMBER_OPTIONS);
    let pids = ["host-1", "host-2"].map(|host| cluster.signal_process(host, Signal::STOP));
    pids.into_iter().for_each(|pid| kill_process(pid, Signal::KILL).unwrap());
    wait_until(|| cluster.get_match("one")["ended_at"].is_string(), TIMEOUT);
    assert_eq!(cluster.read_json("match stop one")["state"], "lost");
    let output = cluster.run_command("match logs one");
    kill_members(&cluster);
    cluster.restart_dead_agents();
    assert_eq!(cluster.run_command("match logs one"), output);
}

#[test]
fn the_stop_of_a_lost_match_fails_if_all_hosts_with_its_output_are_removed() {
    let cluster = TestCluster::start_cluster("--hosts 4");
    cluster.start_match("one", MEMBER_OPTIONS);
    kill_members(&cluster);
    for arguments in ["host remove host-1", "host remove host-2"] {
        let remove_host = || cluster.create_command(arguments).output().unwrap();
        wait_until(|| remove_host().status.success(), TIMEOUT);
    }
    assert_eq!(cluster.stop_unsaved_match("one")["state"], "lost");
}

#[tokio::test]
async fn an_early_expiry_of_liveness_records_gives_up_no_host_or_match_before_10_seconds() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 1s");
    cluster.start_match("one", MEMBER_OPTIONS);
    let (arbiter, paused_at) = (cluster.connect_arbiter().await, Instant::now());
    for host in ["host-1", "host-2"] {
        cluster.signal_host(host, Signal::STOP);
    }
    for host in ["host-1", "host-2"] {
        arbiter.delete_record::<HostLiveness>(host, None).await.unwrap();
    }
    wait_until(|| cluster.get_match("one")["state"] == "lost", TIMEOUT);
    // The latest heartbeat precedes the pause.
    let assert_delay = || assert!(paused_at.elapsed() > Duration::from_secs(9));
    thread::scope(|scope| {
        scope.spawn(|| {
            assert!(cluster.stop_unsaved_match("one")["ended_at"].is_string());
            assert_delay();
        });
        cluster.run_command("host remove host-1");
        assert_delay();
    });
}

#[tokio::test]
async fn a_stop_sends_sigkill_after_its_match_was_listed_as_lost_and_has_resumed() {
    const ABSENCE_DURATION: Duration = Duration::from_secs(3);
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 1s");
    let hosts = ["host-2", "host-3"];
    let options = "--udp 7000 --copies 2 --primary-host host-2 --backup-host host-3";
    cluster.run_command(&format!("match start --name one {options} -- ./counter reporting"));
    let arbiter = cluster.connect_arbiter().await;
    let token = load_admin_config(&cluster).token;
    let mut stop = create_curl_command(&cluster, "POST /v1/matches/one/stop", &token);
    stop.args(["--data-raw", r#"{"timeout_seconds": 12}"#]).stdout(Stdio::piped());
    let stop = stop.spawn().unwrap();
    wait_until(|| cluster.run_command("match logs one").contains("SIGTERM"), TIMEOUT);
    for host in hosts {
        cluster.signal_host(host, Signal::STOP);
    }
    for host in hosts {
        arbiter.delete_record::<HostLiveness>(host, None).await.unwrap();
    }
    tokio::time::sleep(ABSENCE_DURATION).await;
    for host in hosts {
        cluster.signal_host(host, Signal::CONT);
    }
    let response = assert_success(stop.wait_with_output().unwrap());
    assert!(response.contains(r#""signaled":9"#), "{response}");
}

#[tokio::test]
async fn records_a_loss_without_a_request_for_the_match() {
    for is_restarted in [true, false] {
        let cluster = TestCluster::start_cluster("--hosts 3");
        cluster.start_match("one", MEMBER_OPTIONS);
        kill_members(&cluster);
        if is_restarted {
            cluster.restart_dead_agents();
        } else {
            for arguments in ["host remove host-1", "host remove host-2"] {
                let remove_host = || cluster.create_command(arguments).output().unwrap();
                wait_until(|| remove_host().status.success(), TIMEOUT);
            }
        }
        let arbiter = cluster.connect_arbiter().await;
        let read_record = async || arbiter.get_record::<MatchRecord>("one").await.unwrap().unwrap();
        wait_until_async(async || read_record().await.value.end.is_some(), TIMEOUT).await;
    }
}

#[test]
fn a_member_without_a_process_records_the_loss_once_the_other_host_is_removed() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("one", MEMBER_OPTIONS);
    cluster.signal_host("host-1", Signal::KILL);
    cluster.signal_process("host-2", Signal::KILL);
    let remove_host = || cluster.create_command("host remove host-1").output().unwrap();
    wait_until(|| remove_host().status.success(), TIMEOUT);
    wait_until(|| cluster.get_match("one")["state"] == "lost", TIMEOUT);
}

/// Waits until the metrics of host-1 have `line`.
#[track_caller]
pub fn wait_for_metric(cluster: &TestCluster, line: &str) {
    let read_metrics = || expect_success(&mut create_curl_command(cluster, "GET /metrics", ""));
    wait_until(|| read_metrics().lines().any(|it| it == line), 2 * TIMEOUT);
}

#[test]
fn a_metric_counts_a_loss_that_is_not_recorded() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 2s");
    cluster.start_match("one", "--copies 2 --primary-host host-2 --backup-host host-3");
    for host in ["host-2", "host-3"] {
        cluster.signal_host(host, Signal::STOP);
    }
    wait_for_metric(&cluster, "understudy_unrecorded_losses 1");
}

#[test]
fn a_backup_counts_the_end_that_it_records() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("one", "--primary-host host-2 --backup-host host-1");
    cluster.signal_host("host-2", Signal::KILL);
    cluster.stop_unsaved_match("one --timeout 1s");
    wait_for_metric(&cluster, r#"understudy_match_ends_total{outcome="ended"} 1"#);
}

#[test]
fn the_host_of_a_spare_with_pages_keeps_the_output_of_a_match_whose_loss_is_not_recorded() {
    let cluster = TestCluster::start_cluster("--hosts 3 --retention 2s");
    let matches_path = cluster.get_path("cluster/hosts/host-3/state/results");
    let wait_for_sweep = || {
        let expired_path = matches_path.join("0123456789abcdef");
        fs::create_dir_all(&expired_path).unwrap();
        wait_until(|| !expired_path.exists(), TIMEOUT);
    };
    // The first sweep finds the names of all stored matches in a listing.
    wait_for_sweep();
    let details = cluster.start_match("one", &format!("{MEMBER_OPTIONS} --spare pages"));
    let directory = matches_path.join(get_text(&details["id"]));
    let has_output = || !crate::stored_results::list_files(&directory, "console").is_empty();
    let is_staged = || cluster.get_match("one")["spare"] == "host-3" && has_output();
    wait_until(is_staged, TIMEOUT);
    kill_members(&cluster);
    // Unused pages expire after 48 s.
    wait_until(|| cluster.list_items("host replicas host-3").is_empty(), 2 * TIMEOUT);
    wait_for_sweep();
    assert!(has_output());
}

#[test]
fn keeps_the_output_of_a_lost_match_until_its_loss_is_recorded_and_has_expired() {
    let cluster = TestCluster::start_cluster("--hosts 3 --retention 2s");
    let id = get_text(&cluster.start_match("one", MEMBER_OPTIONS)["id"]).to_owned();
    let output = cluster.run_command("match logs one");
    kill_members(&cluster);
    let matches_path = cluster.get_path("cluster/hosts/host-1/state/results");
    // The removal of this directory, which is newer than the output, shows a sweep.
    let expired_path = matches_path.join("0123456789abcdef");
    fs::create_dir(&expired_path).unwrap();
    fs::create_dir(matches_path.join("20270101")).unwrap();
    let _agent =
        crate::shutdown::ChildAgent::spawn_agent(&cluster, "cluster/hosts/host-1/agent.toml");
    wait_until(|| !expired_path.exists() && cluster.get_match("one")["state"] == "lost", TIMEOUT);
    let logs = cluster.create_command("match logs one").output().unwrap();
    assert!(logs.stdout.starts_with(output.as_bytes()), "{logs:?}");
    cluster.expect_failure("host drain host-1", "its loss is not recorded yet");

    // The loss can expire before the command has read it.
    cluster.create_command("match stop one").output().unwrap();
    wait_until(|| !matches_path.join(&id).exists(), TIMEOUT);
    assert!(matches_path.join("20270101").exists());
}

#[test]
fn a_drain_does_not_wait_for_the_lifetime_of_an_abandoned_spare() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 5s");
    cluster.start_match("one", &format!("{MEMBER_OPTIONS} --spare pages"));
    let directory = crate::results::get_match_directory(&cluster, "host-3");
    wait_until(|| !crate::stored_results::list_files(&directory, "console").is_empty(), TIMEOUT);
    kill_members(&cluster);
    cluster.expect_failure(
        "host drain host-3 --timeout 45s",
        "has no replica left, but the results of 1 matches could not be copied",
    );
}
