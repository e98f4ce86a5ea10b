//! Matches survive silent host deaths and the other faults of the fault runner.

use understudy_bench::scenario::get_default_match_count;

use crate::harness::{STALL_TOLERANT_FAILURE_TIMEOUT, TestContext};

/// Five of four hosts die in turn and come back empty, under up to 40 `full` matches.
fn fail_five_hosts(arbiter: &str) {
    let context = TestContext::acquire_context(&format!("failover-{arbiter}"));
    let report = context.run_benchmark(&format!(
        "failover --hosts 4 --failures 5 --interval 0.5 --seed 1 --arbiter {arbiter} --control-duration 0"
    ));

    let freeze = &report["freeze"];
    assert_eq!(freeze["failures"].as_array().unwrap().len(), 5);
    // The first four failures take both of the first members of every match.
    let affected_count = freeze["affected"]["count"].as_u64().unwrap();
    assert!(affected_count >= 2 * get_default_match_count() as u64, "{freeze:#}");
    assert!(freeze["affected"]["max_ms"].as_f64().unwrap() <= 3000.0, "{freeze:#}");
    assert!(
        freeze["breakdown"]["primary lost"].is_object()
            && freeze["breakdown"]["backup lost"].is_object(),
        "{freeze:#}"
    );
    assert_eq!(report["verdict"]["drift_count"], 0);
}

#[test]
fn matches_survive_five_host_deaths_on_the_builtin_arbiter() {
    fail_five_hosts("builtin");
}

#[test]
fn matches_survive_five_host_deaths_on_etcd() {
    fail_five_hosts("etcd");
}

/// The game sleeps until its tick, so the proxy sends inputs in batches, and both directions use bundles.
#[test]
fn players_of_a_proxy_survive_host_deaths_with_uneven_traffic() {
    let report = TestContext::acquire_context("failover-proxy").run_benchmark(
        "failover --via proxy --io drain --profile skewed --memory 4 --matches 3 --hosts 4 \
         --failures 3 --interval 1 --seed 1 --control-duration 0",
    );
    assert!(report["freeze"]["affected"]["count"].as_u64().unwrap() >= 3, "{report:#}");
}

/// Returns the most that a reconfiguration sent to its new backup in three host deaths, in MiB.
fn measure_sent_mebibytes(name: &str, options: &str) -> f64 {
    let report = TestContext::acquire_context(name).run_benchmark(&format!(
        "failover --hosts 4 --failures 3 --interval 0.5 --seed 1 --control-duration 0 {options}"
    ));
    assert_eq!(report["verdict"]["drift_count"], 0);
    let breakdowns = report["freeze"]["breakdown"].as_object().unwrap().values();
    breakdowns.map(|it| it["max_seeded_mib"].as_f64().unwrap()).reduce(f64::max).unwrap()
}

/// Such a match writes too many pages for a direct snapshot, so each spare comes from a local copy.
#[test]
fn a_failover_sends_no_pages_of_a_match_that_rewrites_its_heap() {
    let timeout = STALL_TOLERANT_FAILURE_TIMEOUT.as_secs_f64();
    let options = format!(
        "--profile heavy --memory 256 --matches 1 --spare replay --failure-timeout {timeout}"
    );
    let sent_mebibytes = measure_sent_mebibytes("replaying-spare", &options);
    assert!(sent_mebibytes < 1.0, "sent_mebibytes={sent_mebibytes}");
}

#[test]
fn a_failover_sends_only_changed_pages_to_a_staged_spare() {
    let sent_mebibytes = measure_sent_mebibytes("staged-spare", "--matches 2 --spare pages");
    assert!((1.0..16.0).contains(&sent_mebibytes), "sent_mebibytes={sent_mebibytes}");
}

#[test]
fn promises_hold_under_seeded_faults_and_nothing_leaks() {
    let context = TestContext::acquire_context("faults");
    let kinds = "double-death,host-death-old-disk,agent-kill,host-pause,full-disk,replica-kill,replica-stop,\
                 corrupt-spare,etcd-leader-loss,etcd-outage-takeover,host-isolation,one-way-partition";
    let report = context.run_benchmark(&format!(
        "faults --hosts 5 --matches 6 --seed 1 --fault-duration 4 --kinds {kinds}"
    ));
    // The double death counts twice.
    assert_eq!(report["freeze"]["failures"].as_array().unwrap().len(), 13);
    assert!(report["verdict"]["injected_drift_count"].as_u64().unwrap() <= 1);
}

/// Returns how many corrupted backups were replaced. Any other drift fails the run.
fn corrupt_spare(mode: &str) -> serde_json::Value {
    let report = TestContext::acquire_context(&format!("corrupt-{mode}")).run_benchmark(&format!(
        "faults --hosts 4 --matches 1 --profile small --memory 3 --seed 1 --kinds corrupt-spare --spare {mode}"
    ));
    report["verdict"]["injected_drift_count"].clone()
}

#[test]
fn corrupt_pages_of_a_spare_cause_no_drift() {
    assert_eq!(corrupt_spare("pages"), 0);
}

#[test]
fn a_corrupt_replaying_spare_is_replaced_at_most_once() {
    // The count is 0 if a digest shows the corruption before the takeover.
    assert!(corrupt_spare("replay").as_u64().unwrap() <= 1);
}

#[test]
fn promises_hold_with_a_stopped_or_dead_spare() {
    let context = TestContext::acquire_context("spare-faults");
    for has_second_spares in [false, true] {
        let report = context.run_benchmark(&format!(
            "faults --hosts 4 --matches 3 --seed 1 --kinds stale-spare,dead-spare --second-spares {has_second_spares}"
        ));
        assert_eq!(report["freeze"]["failures"].as_array().unwrap().len(), 2);
    }
}

#[test]
fn promises_hold_when_a_host_dies_while_the_disk_of_a_spare_hangs() {
    fail_host_during_hang("hung-disk");
}

#[test]
fn promises_hold_when_a_host_dies_while_the_transfers_to_a_spare_stall() {
    fail_host_during_hang("stalled-transfers");
}

#[test]
fn promises_hold_when_a_match_without_a_spare_first_tries_a_host_that_drops_tcp() {
    let report = TestContext::acquire_context("stalled-target").run_benchmark(
        "faults --hosts 5 --matches 1 --profile small --seed 1 --kinds stalled-target --second-spares false",
    );
    assert_eq!(report["freeze"]["by_kind"]["hang"]["affected"]["count"], 1);
}

/// A second spare would serve the failover without the copy that the hang is to obstruct.
fn fail_host_during_hang(kind: &str) {
    let report = TestContext::acquire_context(kind).run_benchmark(&format!(
        "faults --hosts 5 --matches 4 --profile small --seed 1 --kinds {kind} --second-spares false"
    ));
    // The hang and the death each count.
    assert_eq!(report["freeze"]["by_kind"]["hang"]["failure_count"], 2);
}

/// A match that needed a claim would be frozen for the whole outage.
#[test]
fn matches_play_on_when_their_backups_die_while_etcd_is_down() {
    let report = TestContext::acquire_context("follower-without-etcd").run_benchmark(
        "quorum follower-death-without-etcd --hosts 5 --profile small --matches 6 --failures 1 \
         --duration 3 --control-duration 0",
    );
    let freeze = &report["freeze"]["by_kind"]["follower"];
    assert_eq!(freeze["lost_follower"]["count"], 6, "{report:#}");
    assert!(freeze["lost_follower"]["max_ms"].as_f64().unwrap() < 1500.0, "{report:#}");
    assert!(freeze["restaging_seconds"].is_number(), "{report:#}");
}

#[test]
fn no_match_is_lost_with_a_zone() {
    let report = TestContext::acquire_context("quorum-zone").run_benchmark(
        "quorum zone --hosts 6 --profile small --matches 12 --failures 1 --duration 0.5 \
         --second-spares false --arbiter builtin --control-duration 0",
    );
    let zone = &report["freeze"]["by_kind"]["zone"];
    let [primary_count, follower_count] =
        ["lost_primary", "lost_follower"].map(|group| zone[group]["count"].as_u64().unwrap());
    assert!(primary_count > 0 && zone["affected"]["count"] == primary_count + follower_count);
    assert_eq!(zone["lost_match_count"], 0, "{zone:#}");
}
