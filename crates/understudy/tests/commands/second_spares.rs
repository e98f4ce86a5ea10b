//! Second spares use only the room that nothing else needs.

use rustix::process::Signal;
use understudy_testing::wait_until;

use crate::support::{TIMEOUT, TestCluster, get_text};

/// Starts matches until the cluster refuses one, and returns their number.
fn count_admitted_matches(has_second_spares: bool) -> usize {
    let options = format!("--hosts 4 --memory-capacity 300MiB --second-spares {has_second_spares}");
    let cluster = TestCluster::start_cluster(&options);
    let try_start = |index: &usize| {
        let arguments = format!(
            "match start --name match-{index} --memory 100MiB --udp 7000 -- ./counter handling"
        );
        cluster.create_command(&arguments).output().unwrap().status.success()
    };
    let count_processes = || -> usize {
        (1..=4)
            .map(|number| cluster.list_items(&format!("host replicas host-{number}")).len())
            .sum()
    };
    assert!(try_start(&0));
    wait_until(|| count_processes() == 3 + usize::from(has_second_spares), TIMEOUT);
    let match_count = 1 + (1..).take_while(try_start).count();
    // A host with a second spare keeps a tenth of its memory free, so it cannot hold three processes.
    let is_within_capacity = |host: &serde_json::Value| {
        let name = host["name"].as_str().unwrap();
        let process_count = cluster.list_items(&format!("host replicas {name}")).len();
        process_count < 3 || (process_count == 3 && host["memory_reserved_bytes"] == 300 << 20)
    };
    wait_until(|| cluster.list_items("host list").iter().all(is_within_capacity), TIMEOUT);
    match_count
}

#[test]
fn second_spares_give_their_memory_to_new_matches() {
    assert_eq!(count_admitted_matches(true), count_admitted_matches(false));
}

#[test]
fn a_pause_of_the_spare_and_the_death_of_the_primary_need_no_copy() {
    let cluster = TestCluster::start_cluster("--hosts 4 --failure-timeout 500ms");
    cluster.start_match("one", "--primary-host host-1 --backup-host host-2");
    let read_step = |host: &str| {
        let replicas = cluster.list_items(&format!("host replicas {host}"));
        replicas.first().and_then(|replica| replica["step"].as_u64())
    };
    for host in ["host-3", "host-4"] {
        wait_until(|| read_step(host).is_some_and(|step| step > 0), TIMEOUT);
        let step = read_step("host-1");
        wait_until(|| read_step(host) > step, TIMEOUT);
    }
    let details = cluster.get_match("one");
    cluster.signal_host(get_text(&details["spare"]), Signal::STOP);
    cluster.signal_host("host-1", Signal::KILL);
    let find_takeover = || {
        let history = cluster.get_match("one")["history"].take();
        history.as_array()?.iter().find(|entry| entry["cause"] == "primary_lost").cloned()
    };
    wait_until(|| find_takeover().is_some(), TIMEOUT);
    let takeover = find_takeover().unwrap();
    assert!(takeover["seeded_bytes"].as_u64().unwrap() < 16 << 10, "{takeover}");
    assert!(takeover["freeze_seconds"].as_f64().unwrap() <= 3.0, "{takeover}");
}
