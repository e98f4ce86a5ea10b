//! Copies that are taken from a primary whose damage no digest has covered yet.

use understudy_sim::scenario::Target::{Backup, Host, Primary, Spare};
use understudy_sim::scenario::{Copies, Fault, MEBIBYTE};

use crate::plans::plan_fault;
use crate::variants::{assert_each, run_variants};

#[test]
fn damaged_primary_is_outvoted_before_a_later_failover_names_its_new_copy() {
    for paused_member in [Backup, Primary] {
        // The match has its second spare by then, and its regular digests reach the last slice after 30 s.
        let faults = [
            plan_fault(10_000, Primary, Fault::DamageMemory, 0),
            plan_fault(10_010, Spare, Fault::Restart { keeps_disk: true }, 100),
            plan_fault(20_000, paused_member, Fault::Pause, 1_000),
        ];
        let outcomes = run_variants(4, &faults, |scenario| {
            // Only one of the spares then keeps the members in separate racks.
            scenario.cluster.rack_count = 2;
            let plan = &mut scenario.matches[0];
            (plan.copies, plan.memory_bytes) = (Copies::Four, 128 * MEBIBYTE);
        });
        assert_each(&outcomes, |outcome| !outcome.is_primary_damaged);
    }
}

#[test]
fn two_older_replicas_outvote_a_damaged_primary_and_the_copy_that_is_its_backup() {
    for rack_count in [2, 3] {
        let mut faults = vec![
            plan_fault(10_000, Primary, Fault::DamageMemory, 0),
            plan_fault(10_010, Host(1), Fault::Pause, 3_000),
            plan_fault(10_010, Host(2), Fault::Pause, 3_000),
            plan_fault(10_010, Host(3), Fault::Pause, 3_000),
            // The run lasts until a regular digest has covered the damage.
            plan_fault(30_000, Spare, Fault::Pause, 1),
        ];
        // All replicas start on the first four hosts.
        let restart = Fault::Restart { keeps_disk: true };
        faults.extend((4..10).map(|host| plan_fault(0, Host(host), restart, 8_000)));
        let outcomes = run_variants(10, &faults, |scenario| {
            scenario.cluster.rack_count = rack_count;
            let plan = &mut scenario.matches[0];
            (plan.copies, plan.memory_bytes) = (Copies::Four, 64 * MEBIBYTE);
        });
        assert_each(&outcomes, |it| {
            it.list_changes()[0].member_hosts[1] >= 4 && !it.is_primary_damaged
        });
    }
}
