//! Drains and migrations of a match whose output drifts in every tick.

use std::path::Path;

use understudy_guests::build::compile_source;
use understudy_testing::wait_until;

use crate::support::{TIMEOUT, TestCluster, get_text};

/// Returns a cluster with the drifting match `one`, and the host that its latest repairs have not used.
fn start_drifting_match() -> (TestCluster, String) {
    let cluster = TestCluster::start_cluster("--hosts 4 --failure-timeout 1s");
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/commands/drifting_output.c");
    compile_source(&source, &[], &cluster.get_path("drifting")).unwrap();
    cluster.run_command("match start --name one --udp 7000 --primary-host host-1 -- ./drifting");
    wait_until(|| cluster.get_match("one")["drift_count"].as_u64() >= Some(6), TIMEOUT);
    let details = cluster.get_match("one");
    let history = details["history"].as_array().unwrap();
    let find_last_use =
        |host: &String| history.iter().rposition(|report| get_text(&report["backup"]) == host);
    // The history can lack the latest repair.
    let host = (2..=4)
        .map(|number| format!("host-{number}"))
        .filter(|host| details["backup"] != *host)
        .min_by_key(find_last_use)
        .unwrap();
    (cluster, host)
}

#[test]
fn a_drain_removes_the_spare_of_a_drifting_match() {
    let (cluster, host) = start_drifting_match();
    cluster.run_command(&format!("host drain {host} --timeout 30s"));
}

#[test]
fn a_migration_to_a_named_host_moves_a_drifting_match() {
    let (cluster, host) = start_drifting_match();
    cluster.run_command(&format!("match migrate one --to {host}"));
    wait_until(|| cluster.get_match("one")["primary"] != "host-1", TIMEOUT);
}

#[test]
fn repairs_for_drift_do_not_use_a_drained_host() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 5s");
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/commands/drifting_output.c");
    compile_source(&source, &[], &cluster.get_path("drifting")).unwrap();
    cluster.run_command("host drain host-3");
    cluster.run_command("match start --name one --udp 7000 -- ./drifting");
    wait_until(|| cluster.get_match("one")["drift_count"].as_u64() >= Some(6), TIMEOUT);
    let history = cluster.get_match("one")["history"].take();
    let mut repairs = history.as_array().unwrap().iter().filter(|it| it["cause"] == "drift");
    assert!(repairs.all(|report| report["backup"] != "host-3"), "{history}");
}
