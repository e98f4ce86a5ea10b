//! Tests of the behaviour that an open bug prevents. Each must fail with the id of its bug.

use crate::faults::Fault;
use crate::network::{FAILURE_TIMEOUT, FOREVER, MILLISECOND, SECOND};
use crate::scenarios::{list_hosts, run_scenario};

/// The outage begins when the claim that removes the paused followers is on its way.
#[test]
#[should_panic(expected = "BC3: the match is frozen")]
fn the_backup_can_crash_after_a_pause_of_the_other_followers_at_the_start_of_an_outage() {
    run_scenario(4, |cluster| {
        let (hosts, pause_end) = (list_hosts(cluster), cluster.now + 6 * FAILURE_TIMEOUT);
        for &host in &hosts[2..] {
            cluster.inject_fault(host, Fault::Pause, pause_end - cluster.now);
        }
        while !cluster
            .find_primary()
            .unwrap()
            .node
            .has_pending_claim(cluster.network.read_clock(hosts[0], cluster.now))
        {
            assert!(cluster.now < pause_end);
            cluster.run_for(MILLISECOND);
        }
        cluster.inject_fault(hosts[0], Fault::ArbiterOutage, 5 * SECOND);
        cluster.run_for(SECOND);
        cluster.inject_fault(hosts[1], Fault::Crash, FOREVER);
        cluster.run_for(2 * SECOND);
        let freeze = cluster.checker.measure_freeze(cluster.now);
        assert!(freeze < SECOND, "BC3: the match is frozen for {freeze} ns");
    });
}
