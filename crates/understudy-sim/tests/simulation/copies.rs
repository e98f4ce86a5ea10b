//! Copies that players wait for, on a link that needs 1.6 s for 32 MiB.

use understudy_sim::scenario::Target::{Backup, Host, Primary, Spare};
use understudy_sim::scenario::{Fault, MEBIBYTE, MatchPlan, Scenario, SpareMode};
use understudy_sim::time::MILLISECOND;

use crate::plans::plan_fault;
use crate::variants::{assert_each, assert_reconfigurations, run_variants};

const MEMORY_BYTES: u64 = 32 * MEBIBYTE;

fn configure_slow_link(scenario: &mut Scenario) {
    scenario.cluster.link_bytes_per_second = 20 * MEBIBYTE;
    let plan = &mut scenario.matches[0];
    (plan.memory_bytes, plan.spare_mode) = (MEMORY_BYTES, SpareMode::Replay);
}

#[test]
fn copy_of_a_withdrawn_repair_is_continued_for_the_next_spare() {
    for target in [Backup, Primary] {
        // The repair begins before a copy for the next spare does.
        let faults = [
            plan_fault(5_000, Spare, Fault::Crash, 0),
            plan_fault(5_100, target, Fault::Pause, 1_400),
        ];
        let outcomes = run_variants(12, &faults, configure_slow_link);
        assert_reconfigurations(&outcomes, 0);
        assert_each(&outcomes, |it| it.page_bytes.foreground > MEMORY_BYTES / 2);
        assert_each(&outcomes, |it| it.page_bytes.since_first_fault <= MEMORY_BYTES + 2 * MEBIBYTE);
    }
}

#[test]
fn repairs_of_one_host_complete_one_after_another() {
    const MATCH_COUNT: usize = 3;
    const FAULT_TIME: u64 = 4_000;
    // Two hosts hold no spares, so host 1 must copy each match once host 0 has restarted.
    let faults = [plan_fault(FAULT_TIME, Host(0), Fault::Restart { keeps_disk: true }, 100)];
    let outcomes = run_variants(2, &faults, |scenario| {
        configure_slow_link(scenario);
        let plan = MatchPlan { memory_bytes: MEMORY_BYTES / 2, ..scenario.matches[0] };
        scenario.matches = vec![plan; MATCH_COUNT];
    });
    assert_each(&outcomes, |it| {
        it.records[MATCH_COUNT].stored_at < (FAULT_TIME + 1_200) * MILLISECOND
    });
}
