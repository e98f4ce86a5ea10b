//! The exchanges between the crash of a primary and the first output of its successor.

use understudy_core::quorum::Activity;

use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::network::{FOREVER, MICROSECOND, MILLISECOND, SECOND};
use crate::scenarios::{list_hosts, run_scenario};

fn has_claimant(cluster: &Cluster) -> bool {
    cluster.replicas.iter().any(|it| it.node.get_activity() == Activity::Sealing)
}

/// Crashes the primary, and runs until its successor has just sent `Seal`. Returns the former `list_hosts`.
fn run_until_seal(cluster: &mut Cluster) -> Vec<usize> {
    let (hosts, deadline) = (list_hosts(cluster), cluster.now + SECOND);
    cluster.inject_fault(hosts[0], Fault::Crash, FOREVER);
    while !has_claimant(cluster) {
        assert!(cluster.now < deadline && cluster.checker.violation.is_none());
        cluster.run_for(50 * MICROSECOND);
    }
    hosts
}

fn count_replicas_in_takeover(cluster: &Cluster) -> usize {
    let read_clock = |host| cluster.network.read_clock(host, cluster.now);
    cluster.replicas.iter().filter(|it| it.node.is_in_takeover(read_clock(it.host))).count()
}

#[test]
fn late_follower_gets_the_log_of_the_successor_before_it_answers_the_seal() {
    const PAUSE_DURATION: u64 = 5 * MILLISECOND;
    run_scenario(4, |cluster| {
        let late_host = run_until_seal(cluster)[2];
        cluster.inject_fault(late_host, Fault::Pause, PAUSE_DURATION);
        cluster.run_for(PAUSE_DURATION - MILLISECOND);
        assert!(!has_claimant(cluster));
        // One answer of that follower completes the commit.
        let send_count = cluster.checker.send_times.len();
        cluster.run_for(MILLISECOND + 2 * cluster.parameters.latency);
        assert!(cluster.checker.send_times.len() > send_count);
    });
}

#[test]
fn members_are_in_a_takeover_from_the_suspicion_until_the_first_release() {
    run_scenario(4, |cluster| {
        assert_eq!(count_replicas_in_takeover(cluster), 0);
        run_until_seal(cluster);
        assert_eq!(count_replicas_in_takeover(cluster), 3);
        // The driver of the new primary knows when its output has left.
        cluster.run_for(3 * cluster.parameters.latency);
        assert_eq!(count_replicas_in_takeover(cluster), 2);
        cluster.run_for(200 * MILLISECOND);
        assert_eq!(count_replicas_in_takeover(cluster), 0);
    });
}

#[test]
fn takeover_that_waits_for_the_arbiter_gets_no_lasting_priority() {
    run_scenario(4, |cluster| {
        let host = list_hosts(cluster)[0];
        cluster.inject_fault(host, Fault::ArbiterOutage, 5 * SECOND);
        cluster.inject_fault(host, Fault::Crash, FOREVER);
        cluster.run_for(500 * MILLISECOND);
        assert_eq!(count_replicas_in_takeover(cluster), 3);
        cluster.run_for(500 * MILLISECOND);
        assert_eq!(count_replicas_in_takeover(cluster), 0);
    });
}
