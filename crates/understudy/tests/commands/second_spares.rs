//! Second spares use only the room that nothing else needs.

use understudy_testing::wait_until;

use crate::support::{TIMEOUT, TestCluster};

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
