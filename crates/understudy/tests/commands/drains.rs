//! The output of a match outlives the hosts that the match has left, and their retention times.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use understudy_operator::api::LogsQuery;
use understudy_operator::{AgentConfig, ApiClient, ClientError};
use understudy_protocol::records::MatchRecord;
use understudy_results::Stream;
use understudy_testing::{wait_until, wait_until_async};

use crate::api::load_admin_config;
use crate::results::{MEMBER_OPTIONS, break_directory, get_match_directory, kill_hosts};
use crate::shutdown::ChildAgent;
use crate::stored_results::{list_files, read_stream, remove_files, wait_for_manifest};
use crate::support::{TIMEOUT, TestCluster};

/// Returns a cluster in which only host-2, which has the backup, can store the results of `one`.
fn start_with_single_copy() -> TestCluster {
    add_match_with_single_copy(TestCluster::start_cluster("--hosts 3"), 3)
}

fn add_match_with_single_copy(cluster: TestCluster, copy_count: usize) -> TestCluster {
    cluster.start_match("one", &format!("{MEMBER_OPTIONS} --copies {copy_count}"));
    break_directory(&cluster, "host-1");
    break_directory(&cluster, "host-3");
    wait_for_stored_line(&cluster, "host-2", "\n100\n");
    cluster
}

/// Returns the output on the disk of `host` once it contains `line`.
fn wait_for_stored_line(cluster: &TestCluster, host: &str, line: &str) -> String {
    let directory = get_match_directory(cluster, host);
    let read_output = || String::from_utf8(read_stream(&directory, Stream::Console)).unwrap();
    wait_until(|| read_output().contains(line), TIMEOUT);
    read_output()
}

fn restore_directory(cluster: &TestCluster, host: &str) {
    fs::remove_file(get_match_directory(cluster, host)).unwrap();
}

fn retire_host(cluster: &TestCluster, host: &str) {
    kill_hosts(cluster, &[host]);
    fs::remove_dir_all(cluster.get_path(format!("cluster/hosts/{host}"))).unwrap();
}

/// Later output has a gap from the time in which neither member could write.
#[track_caller]
fn assert_early_output(cluster: &TestCluster) {
    let expected: String = (0..=100).map(|number| format!("{number}\n")).collect();
    let output = cluster.create_command("match logs one").output().unwrap();
    assert!(output.stdout.starts_with(expected.as_bytes()), "{output:?}");
}

#[test]
fn a_drain_fails_until_a_member_has_stored_the_output_of_a_running_match() {
    let cluster = start_with_single_copy();
    cluster.expect_failure("host drain host-2", "File exists");
    restore_directory(&cluster, "host-3");
    cluster.run_command("host drain host-2");
    retire_host(&cluster, "host-2");
    restore_directory(&cluster, "host-1");
    assert_early_output(&cluster);
}

#[test]
fn a_former_member_hands_over_the_output_of_a_match_that_has_ended_since() {
    // With a third member, the migration would be an exchange that keeps host-2.
    let cluster = add_match_with_single_copy(TestCluster::start_cluster("--hosts 3"), 2);
    cluster.run_command("match migrate one --from host-2");
    cluster.stop_unsaved_match("one");
    cluster.expect_failure("host drain host-2", "File exists");
    restore_directory(&cluster, "host-3");
    cluster.run_command("host drain host-2");
    retire_host(&cluster, "host-2");
    restore_directory(&cluster, "host-1");
    assert_early_output(&cluster);
}

#[test]
fn a_former_member_keeps_an_expired_copy_until_both_members_have_its_bytes() {
    let cluster =
        add_match_with_single_copy(TestCluster::start_cluster("--hosts 3 --retention 1s"), 3);
    cluster.expect_failure("host drain host-2", "File exists");
    let directory = get_match_directory(&cluster, "host-2");
    let expired_path = directory.with_file_name("0123456789abcdef");
    for host in ["host-1", "host-3"] {
        // The second removal of a newer directory shows that a whole sweep has found the copy expired.
        for _ in 0..2 {
            fs::create_dir(&expired_path).unwrap();
            wait_until(|| !expired_path.exists(), TIMEOUT);
        }
        assert!(directory.exists(), "the copy was removed before {host} had it");
        restore_directory(&cluster, host);
    }
    wait_until(|| !directory.exists(), TIMEOUT);
    assert_early_output(&cluster);
}

#[test]
fn a_download_asks_a_former_member_that_the_status_no_longer_names() {
    let cluster = TestCluster::start_cluster("--hosts 4");
    cluster.start_match("one", &format!("{MEMBER_OPTIONS} --copies 2"));
    for host in ["host-1", "host-3", "host-4"] {
        break_directory(&cluster, host);
    }
    wait_for_stored_line(&cluster, "host-2", "\n100\n");
    cluster.expect_failure("host drain host-2", "File exists");
    for _ in 0..3 {
        cluster.run_command("match migrate one");
    }
    wait_until(|| cluster.get_match("one")["history"].as_array().unwrap().len() >= 5, TIMEOUT);
    cluster.stop_unsaved_match("one");
    restore_directory(&cluster, "host-4");
    assert_early_output(&cluster);
}

#[test]
fn a_restarted_host_that_has_left_the_history_hands_over_its_copy() {
    let cluster = TestCluster::start_cluster("--hosts 4 --failure-timeout 2s");
    cluster.start_match("one", MEMBER_OPTIONS);
    let other_hosts = ["host-1", "host-3", "host-4"];
    for host in other_hosts {
        break_directory(&cluster, host);
    }
    wait_for_stored_line(&cluster, "host-2", "\n110\n");
    kill_hosts(&cluster, &["host-2"]);
    cluster.wait_until_moved("one", "host-2");
    while cluster.get_match("one")["history"].to_string().contains("host-2") {
        cluster.run_command("match migrate one");
    }
    other_hosts.iter().for_each(|host| restore_directory(&cluster, host));
    cluster.restart_dead_agents();
    let read_output = || cluster.create_command("match logs one").output().unwrap().stdout;
    wait_until(|| read_output().starts_with(b"0\n"), TIMEOUT);
    assert_early_output(&cluster);
}

#[test]
fn a_member_fills_its_gap_when_a_former_member_returns() {
    let cluster = start_with_single_copy();
    kill_hosts(&cluster, &["host-2"]);
    wait_until(|| cluster.get_match("one")["backup"] == "host-3", TIMEOUT);
    restore_directory(&cluster, "host-1");
    restore_directory(&cluster, "host-3");
    // The repair that the failed writes have requested finds no copy.
    let directory = get_match_directory(&cluster, "host-3");
    let measure_file = |path: &_| fs::metadata(path).map_or(0, |file| file.len());
    wait_until(
        || list_files(&directory, "console").iter().map(measure_file).sum::<u64>() > 3000,
        TIMEOUT,
    );
    cluster.restart_dead_agents();
    wait_for_stored_line(&cluster, "host-3", "\n100\n");
}

#[test]
fn a_host_with_a_shorter_retention_removes_no_results_of_other_hosts() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    let id = cluster.start_match("one", MEMBER_OPTIONS)["id"].clone();
    cluster.run_command("match stop one");
    let spare_directory = get_match_directory(&cluster, "host-3");
    // Only host-3 then answers. It has the copy of the spare.
    kill_hosts(&cluster, &["host-1", "host-2", "host-3"]);
    let config_path = cluster.get_path("cluster/hosts/host-3/agent.toml");
    let mut config = AgentConfig::load_file(&config_path).unwrap();
    config.limits.retention = Some(Duration::from_secs(1));
    config.save_file(&config_path).unwrap();
    let _agent = ChildAgent::spawn_agent(&cluster, "cluster/hosts/host-3/agent.toml");
    // The removal of this directory shows a sweep.
    let expired_path = spare_directory.with_file_name("0123456789abcdef");
    fs::create_dir(&expired_path).unwrap();
    wait_until(|| !expired_path.exists(), TIMEOUT);
    let remove_host = || cluster.create_command("host remove host-1").output().unwrap();
    wait_until(|| remove_host().status.success(), TIMEOUT);
    assert_eq!(cluster.list_items("match list").len(), 1);
    assert_eq!(cluster.get_match("one")["id"], id);
}

#[test]
fn the_retention_of_retired_hosts_applies_to_the_copies_of_their_results() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("one", MEMBER_OPTIONS);
    cluster.run_command("match stop one");
    cluster.run_command("cluster up --state-dir cluster --hosts 3 --retention 1s");
    let expired_path = get_match_directory(&cluster, "host-3").with_file_name("0123456789abcdef");
    for host in ["host-1", "host-2"] {
        cluster.run_command(&format!("host drain {host}"));
        kill_hosts(&cluster, &[host]);
    }
    for arguments in ["host remove host-1", "host remove host-2"] {
        wait_until(
            || cluster.create_command(arguments).output().unwrap().status.success(),
            TIMEOUT,
        );
    }
    // The second removal of a newer directory shows a whole sweep.
    for _ in 0..2 {
        fs::create_dir(&expired_path).unwrap();
        wait_until(|| !expired_path.exists(), TIMEOUT);
    }
    cluster.run_command("match files one --output-dir files");
}

#[test]
fn a_drain_waits_only_once_for_a_holder_that_stops_during_its_copies() {
    // With a wait of 5 s for each four of them, the drain would exceed its timeout.
    const MATCH_COUNT: usize = 64;
    // The drain reads the hosts before the stopped one counts as failed.
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 4s");
    for index in 0..MATCH_COUNT {
        cluster.start_match(&format!("match-{index}"), MEMBER_OPTIONS);
        cluster.run_command(&format!("match stop match-{index}"));
    }
    cluster.signal_host("host-2", Signal::STOP);
    cluster.run_command("host drain host-1 --timeout 70s");
}

#[tokio::test]
async fn a_drain_copies_the_only_files_first_although_a_later_page_lists_them() {
    const PAGE_ENTRY_COUNT: u64 = 8192;
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 2s");
    cluster.start_match("one", "--primary-host host-3 --backup-host host-2");
    wait_for_stored_line(&cluster, "host-1", "0\n");
    cluster.run_command("match stop one");
    // As many as a drain copies at once.
    let held_names = ["z0", "z1", "z2", "z3"];
    for name in held_names {
        cluster.start_match(name, &format!("{MEMBER_OPTIONS} --copies 2"));
        cluster.run_command(&format!("match stop {name}"));
    }
    let arbiter = cluster.connect_arbiter().await;
    let read_record = async |name| arbiter.get_record::<MatchRecord>(name).await.unwrap().unwrap();
    let (template, mut writes) = (read_record("one").await.value, tokio::task::JoinSet::new());
    for index in 1..=PAGE_ENTRY_COUNT {
        let (arbiter, mut record) = (arbiter.clone(), template.clone());
        (record.descriptor.id.0, record.descriptor.name) = (index, format!("padding-{index}"));
        writes.spawn(async move {
            while arbiter.put_record(&record.descriptor.name, &record).await.is_err() {}
        });
        if writes.len() == 256 {
            writes.join_next().await;
        }
    }
    writes.join_all().await;
    cluster.run_command("cluster up --state-dir cluster --hosts 4");
    kill_hosts(&cluster, &["host-2"]);
    wait_until(|| cluster.get_host_state("host-2") != "up", TIMEOUT);

    cluster.run_command("host drain host-1");
    let mut copy_revisions = Vec::new();
    for name in held_names.into_iter().chain(["one"]) {
        let record = read_record(name).await;
        assert!(!record.value.end.unwrap().copy_hosts.is_empty(), "{name} was not copied");
        copy_revisions.push((record.revision, name == "one"));
    }
    assert!(!copy_revisions.iter().min().unwrap().1, "{copy_revisions:?}");
}

#[tokio::test]
async fn a_gap_is_transient_only_while_a_host_that_may_fill_it_is_unreachable() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 2s");
    cluster.start_match("one", MEMBER_OPTIONS);
    wait_until(|| cluster.get_match("one")["spare"] == "host-3", TIMEOUT);
    wait_for_stored_line(&cluster, "host-3", "\n100\n");
    cluster.run_command("match logs one");
    kill_hosts(&cluster, &["host-3"]);
    let client = ApiClient::new(&load_admin_config(&cluster)).unwrap();
    let query = LogsQuery { offset: 20, wait: true, id: None };
    // A member can fill its gap before the last copy is removed.
    let wait_for_gap = async |hosts: &[&str], is_expected: fn(&ClientError) -> bool| {
        let directories: Vec<_> =
            hosts.iter().map(|it| get_match_directory(&cluster, it)).collect();
        let has_gap = async || {
            directories.iter().for_each(|directory| remove_files(directory, "console"));
            client.read_logs("one", &query).await.is_err_and(|error| is_expected(&error))
        };
        wait_until_async(has_gap, TIMEOUT).await;
    };
    let names_spare =
        |error: &ClientError| error.is_transient() && error.to_string().contains("host-3");
    wait_for_gap(&["host-1", "host-2"], names_spare).await;

    cluster.restart_dead_agents();
    wait_until_async(async || client.read_logs("one", &query).await.is_ok(), TIMEOUT).await;
    wait_for_gap(&["host-1", "host-2", "host-3"], |error| !error.is_transient()).await;
}

#[tokio::test]
async fn a_lost_match_needs_a_host_with_a_copy_but_no_drained_host() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 5s");
    cluster.start_match("one", MEMBER_OPTIONS);
    wait_until(|| cluster.run_command("match logs one").contains("\n100\n"), TIMEOUT);
    kill_hosts(&cluster, &["host-1", "host-2", "host-3"]);
    cluster.restart_dead_agents();
    wait_until(|| cluster.get_match("one")["ended_at"].is_string(), TIMEOUT);
    wait_for_manifest(&cluster).await;
    let output = cluster.read_incomplete_output("one");
    for command in ["drain host-2", "uncordon host-2", "drain host-1"] {
        cluster.run_command(&format!("host {command}"));
    }
    kill_hosts(&cluster, &["host-1"]);
    assert_eq!(cluster.read_incomplete_output("one"), output);
    kill_hosts(&cluster, &["host-2"]);
    assert_eq!(cluster.read_incomplete_output("one"), output);
    remove_files(&get_match_directory(&cluster, "host-3"), "console");
    cluster.expect_failure("match logs one", "lacks the bytes from offset 0");
}
