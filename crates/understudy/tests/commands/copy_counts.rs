//! The number of members of a match, and what the commands say when it has fewer or they disagree.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::{HostLiveness, HostRecord, MatchRecord};
use understudy_testing::wait_until;

use crate::losses::wait_for_metric;
use crate::results::{assert_complete_results, break_directory, kill_hosts};
use crate::support::{TIMEOUT, TestCluster, get_text};

fn list_members(summary: &Value) -> Vec<&str> {
    summary["members"].as_array().unwrap().iter().map(get_text).collect()
}

#[track_caller]
fn wait_for_member_count(cluster: &TestCluster, name: &str, member_count: usize) {
    wait_until(|| list_members(&cluster.get_match(name)).len() == member_count, TIMEOUT);
}

#[test]
fn starts_a_match_with_the_copies_that_it_asks_for() {
    let cluster = TestCluster::start_cluster("--hosts 5 --failure-timeout 5s");
    for (name, options, count) in [
        ("default", "", 4),
        ("four", "--copies 4", 4),
        ("three", "--copies 3", 3),
        ("two", "--copies 2", 2),
        ("pages", "--spare pages", 2),
    ] {
        let summary = cluster.start_match(name, &format!("{options} --backup-host host-5"));
        let members = list_members(&summary);
        assert_eq!((members.len(), &summary["copy_count"]), (count, &json!(count)), "{summary}");
        assert_eq!([&summary["primary"], &summary["backup"]], [members[0], "host-5"]);
        assert_eq!(members[1], "host-5");
        match name {
            "pages" => assert!(!members.contains(&get_text(&summary["spare"])), "{summary}"),
            _ => assert_eq!(summary["spare"], json!(members.get(2))),
        }
        assert!(cluster.get_match(name)["shortage_cause"].is_null());
        let listed = cluster.list_items(&format!("match list --host {}", members[count - 1]));
        assert!(listed.iter().any(|it| it["name"] == name));
    }
    assert_eq!(cluster.count_replicas(), 16);
    for (options, expected_text) in [
        ("--name other --copies 1", "2..=4"),
        ("--name other --copies 5", "2..=4"),
        ("--name other --copies 3 --spare pages", "holds only pages has 2"),
        ("--name two --copies 3 --backup-host host-5", "runs with other arguments"),
    ] {
        let arguments = format!("match start --udp 7000 {options} -- ./counter handling");
        cluster.expect_failure(&arguments, expected_text);
    }
}

#[test]
fn reports_a_missing_copy_until_a_host_takes_it() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 5s");
    cluster.start_match("one", "--primary-host host-1");
    cluster.start_match("three", "--primary-host host-1 --copies 3");
    assert_eq!(cluster.get_match("one")["shortage_cause"], "no_host");
    assert!(cluster.run_command("match show one").contains("3 of 4, because no further host"));
    wait_for_metric(&cluster, r#"understudy_underreplicated_primaries{cause="no_host"} 1"#);

    cluster.run_command("cluster up --state-dir cluster --hosts 4");
    wait_for_member_count(&cluster, "one", 4);
    assert!(cluster.get_match("one")["shortage_cause"].is_null());
    wait_for_metric(&cluster, r#"understudy_underreplicated_primaries{cause="no_host"} 0"#);
    wait_for_member_count(&cluster, "three", 3);
}

#[test]
fn a_host_without_second_spares_starts_matches_that_aim_for_three_members() {
    let cluster =
        TestCluster::start_cluster("--hosts 4 --failure-timeout 5s --second-spares false");
    cluster.start_match("one", "");
    let details = cluster.get_match("one");
    assert_eq!((list_members(&details).len(), &details["copy_count"]), (3, &json!(3)));
    assert!(details["shortage_cause"].is_null());
}

/// The old agent is its two records. `cases/upgrade` has the same test with a real one.
#[tokio::test]
async fn a_match_has_two_members_until_the_last_agent_of_the_previous_release_has_gone() {
    let cluster = TestCluster::start_cluster("--hosts 4 --failure-timeout 5s");
    let arbiter = cluster.connect_arbiter().await;
    let mut host = arbiter.get_record::<HostRecord>("host-4").await.unwrap().unwrap().value;
    (host.identity.name, host.identity.agent) = ("old".into(), AgentId(1));
    host.compatibility_class = "peer4-runtime3-cpu-0".into();
    let liveness = HostLiveness { agent: AgentId(1), load: Default::default() };
    arbiter.put_record("old", &liveness).await.unwrap();
    arbiter.put_record("old", &host).await.unwrap();
    let has_logged_limit = |index| {
        let path = cluster.get_path(format!("cluster/hosts/host-{index}/agent.log"));
        fs::read_to_string(path).unwrap().contains("the limit on the members of a match")
    };
    wait_until(|| (1..=4).all(has_logged_limit), TIMEOUT);

    cluster.start_match("one", "--primary-host host-1");
    wait_for_metric(
        &cluster,
        r#"understudy_underreplicated_primaries{cause="previous_release"} 1"#,
    );
    let details = cluster.get_match("one");
    assert_eq!(list_members(&details).len(), 2);
    assert_eq!(details["shortage_cause"], "previous_release");

    arbiter.delete_record::<HostLiveness>("old", None).await.unwrap();
    wait_for_member_count(&cluster, "one", 4);
}

#[test]
fn an_undecided_vote_shows_in_the_match_its_results_and_a_metric() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 5s");
    let (address, process_id) = crate::damaged_primary::start_flag_match(&cluster, "--record");
    crate::damaged_primary::damage_memory(address, &process_id);
    wait_until(|| cluster.get_match("one")["undecided_count"] == 1, TIMEOUT);
    wait_for_metric(&cluster, "understudy_undecided_votes_total 1");
    assert!(cluster.run_command("match show one").contains("Undecided:"));
    for arguments in [
        "match stop one",
        "match logs one",
        "match files one --output-dir files",
        "match recording one --output recording",
    ] {
        let output = cluster.create_command(arguments).output().unwrap();
        let has_warning = String::from_utf8_lossy(&output.stderr).contains("had no majority");
        assert!(output.status.success() && has_warning, "{arguments}: {output:?}");
    }
}

#[tokio::test]
async fn an_agent_records_a_loss_only_once_no_seal_quorum_can_return() {
    for restarted_count in [2, 3] {
        let cluster = TestCluster::start_cluster("--hosts 4 --failure-timeout 2s");
        let summary = cluster.start_match("one", "");
        let members = list_members(&summary);
        let (restarted_hosts, paused_hosts) = members.split_at(restarted_count);
        members.iter().for_each(|host| cluster.signal_host(host, Signal::STOP));
        kill_hosts(&cluster, restarted_hosts);
        let arbiter = cluster.connect_arbiter().await;
        for host in paused_hosts {
            arbiter.delete_record::<HostLiveness>(host, None).await.unwrap();
        }
        cluster.restart_dead_agents();
        wait_until(|| cluster.get_match("one")["state"] == "lost", TIMEOUT);
        let record = arbiter.get_record::<MatchRecord>("one").await.unwrap().unwrap().value;
        assert_eq!(record.end.is_some(), restarted_count == 3);

        paused_hosts.iter().for_each(|host| cluster.signal_host(host, Signal::CONT));
        if restarted_count == 2 {
            wait_until(|| cluster.get_match("one")["state"] == "protected", TIMEOUT);
            assert_eq!(cluster.read_json("match stop one")["exit_status"], json!({"exited": 7}));
        } else {
            wait_until(|| cluster.get_host_state(paused_hosts[0]) == "up", TIMEOUT);
            wait_until(|| cluster.count_replicas() == 0, TIMEOUT);
        }
    }
}

#[test]
fn the_results_of_three_members_are_served_once_they_outlive_any_two_disks() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 5s");
    cluster.start_match("one", "--record");
    let obstacle = break_directory(&cluster, "host-3");
    cluster.expect_failure("match logs one", "is withheld");
    assert_eq!(cluster.stop_unsaved_match("one")["has_unsaved_results"], true);
    cluster.expect_failure("match logs one", "fewer than 3 disks have synced it");
    cluster.expect_failure("match files one --output-dir files", "they are not saved");

    fs::remove_file(obstacle).unwrap();
    assert_complete_results(&cluster);
    assert_eq!(cluster.get_match("one")["has_unsaved_results"], false);
    kill_hosts(&cluster, &["host-1", "host-2"]);
    assert_complete_results(&cluster);
}

#[test]
fn the_history_has_one_entry_for_each_lost_member() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 1s");
    cluster.start_match("one", "--primary-host host-1");
    kill_hosts(&cluster, &["host-1"]);
    cluster.wait_until_moved("one", "host-1");
    cluster.restart_dead_agents();
    wait_for_member_count(&cluster, "one", 3);
    let follower = get_text(&cluster.get_match("one")["backup"]).to_owned();
    kill_hosts(&cluster, &[&follower]);
    let list_entries = || -> Vec<_> {
        let history = cluster.get_match("one")["history"].take();
        let entries = history.as_array().unwrap().iter();
        entries.map(|it| json!([it["epoch"], it["cause"], it["replaced_host"]])).collect()
    };
    let last_entry = json!([2, "backup_lost", follower]);
    wait_until(|| list_entries().last() == Some(&last_entry), TIMEOUT);
    assert_eq!(
        list_entries(),
        [json!([1, "start", null]), json!([2, "primary_lost", "host-1"]), last_entry]
    );
}
