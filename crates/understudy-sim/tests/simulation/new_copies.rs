//! Copies that are taken from a primary whose damage no digest has covered yet.

use understudy_sim::scenario::Target::{Backup, Primary, Spare};
use understudy_sim::scenario::{Fault, MEBIBYTE, SpareMode};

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
            (plan.spare_mode, plan.memory_bytes) = (SpareMode::Auto, 128 * MEBIBYTE);
        });
        assert_each(&outcomes, |outcome| !outcome.is_primary_damaged);
    }
}
