//! The orders of events that single safety rules exist for, and that random seeds rarely reach.

use understudy_core::quorum::End;
use understudy_protocol::replication::Departure;

use crate::cluster::{Cluster, Parameters};
use crate::driver::TICK_INTERVAL;
use crate::faults::Fault;
use crate::network::{FOREVER, MILLISECOND, SECOND};
use crate::scenarios::{get_record, inject_fault, list_hosts, run_scenario, wait_until_settled};

/// Runs until the arbiter stores a write, and keeps its reply from `host` for `duration`.
fn hide_next_write(cluster: &mut Cluster, host: usize, duration: u64) {
    let deadline = cluster.now + SECOND;
    while cluster.arbiter.write_count == 0 {
        assert!(cluster.now < deadline && cluster.checker.violation.is_none());
        cluster.run_for(MILLISECOND / 2);
    }
    cluster.inject_fault(host, Fault::ArbiterCut, duration);
}

#[test]
fn members_stay_until_their_successors_hold_all_released_entries() {
    run_scenario(4, |cluster| {
        let hosts = list_hosts(cluster);
        cluster.inject_fault(hosts[0], Fault::Cut(1 << hosts[3], 0), FOREVER);
        cluster.run_for(TICK_INTERVAL + MILLISECOND);
        hosts[1..3]
            .iter()
            .for_each(|host| cluster.inject_fault(*host, Fault::Departure(Departure::Eviction), 0));
        cluster.run_for(15 * MILLISECOND);
        cluster.inject_fault(hosts[0], Fault::Crash, FOREVER);
        cluster.run_for(SECOND);
        wait_until_settled(cluster, 10 * SECOND);
    });
}

#[test]
fn a_primary_needs_both_sets_until_it_knows_that_its_change_is_stored() {
    run_scenario(4, |cluster| {
        let hosts = list_hosts(cluster);
        hosts[1..3]
            .iter()
            .for_each(|host| cluster.inject_fault(*host, Fault::Pause, 150 * MILLISECOND));
        hide_next_write(cluster, hosts[0], 2 * SECOND);
        assert_eq!(get_record(cluster).members.len(), 2);
        // The removed members return to the primary, and the remaining one takes over alone.
        for &host in &hosts[..3] {
            cluster.inject_fault(host, Fault::Cut(1 << hosts[3], 1 << hosts[3]), 2 * SECOND);
            cluster.inject_fault(host, Fault::ArbiterCut, 2 * SECOND);
        }
        cluster.run_for(2 * SECOND);
        wait_until_settled(cluster, 10 * SECOND);
    });
}

#[test]
fn a_stop_cannot_be_withdrawn_once_its_claim_is_sent() {
    run_scenario(4, |cluster| {
        let host = inject_fault(cluster, 0, Fault::Stop, 0);
        hide_next_write(cluster, host, SECOND);
        cluster.inject_fault(host, Fault::StopWithdrawal, 0);
        assert!(cluster.run_until(3 * SECOND, |cluster| cluster.replicas.is_empty()));
        assert!(matches!(cluster.get_end(), Some(End::Stop(_))));
    });
}

/// Returns a settled match whose round trip makes a lease last for about 300 ms, and its hosts.
fn start_distant_match(seed: u64, member_count: usize) -> (Cluster, Vec<usize>) {
    let parameters =
        Parameters { member_count, latency: 50 * MILLISECOND, ..Parameters::default() };
    let mut cluster = Cluster::new(seed, parameters);
    wait_until_settled(&mut cluster, 20 * SECOND);
    cluster.run_for(3 * SECOND);
    let hosts = list_hosts(&cluster);
    (cluster, hosts)
}

/// Cuts `primary_host` off, and lets `claimant_hosts` take over at intervals of `delay` on a fast network.
fn run_takeover_chain(
    cluster: &mut Cluster,
    primary_host: usize,
    claimant_hosts: [usize; 2],
    delay: u64,
) {
    cluster.inject_fault(primary_host, Fault::Cut(0, u32::MAX), 2 * SECOND);
    cluster.inject_fault(primary_host, Fault::ArbiterCut, 2 * SECOND);
    cluster.parameters.latency = MILLISECOND / 5;
    for host in claimant_hosts {
        cluster.inject_fault(host, Fault::FalseVerdict, 100 * MILLISECOND);
        cluster.inject_fault(host, Fault::Takeover, 0);
        cluster.run_for(delay);
    }
    cluster.run_for(2 * SECOND);
    wait_until_settled(cluster, 10 * SECOND);
    assert!(get_record(cluster).epoch.0 >= 3);
    assert_eq!(cluster.checker.violation, None);
}

#[test]
fn a_successor_that_still_waits_for_a_lease_does_not_return_it() {
    for seed in 0..10 {
        let (mut cluster, hosts) = start_distant_match(seed, 3);
        run_takeover_chain(&mut cluster, hosts[0], [hosts[1], hosts[2]], 20 * MILLISECOND);
    }
}

#[test]
fn a_successor_that_still_waits_for_a_lease_keeps_the_members_that_granted_it() {
    for seed in 0..10 {
        let (mut cluster, hosts) = start_distant_match(seed, 4);
        // The second claimant has granted no lease, and would be a seal quorum of two members.
        cluster.inject_fault(hosts[0], Fault::Cut(1 << hosts[3], 0), 2 * SECOND);
        cluster.run_for(500 * MILLISECOND);
        cluster.inject_fault(hosts[2], Fault::Pause, SECOND);
        // It suspects the primary, and must not claim first.
        cluster.inject_fault(hosts[3], Fault::Pause, 15 * MILLISECOND);
        run_takeover_chain(&mut cluster, hosts[0], [hosts[1], hosts[3]], 50 * MILLISECOND);
    }
}
