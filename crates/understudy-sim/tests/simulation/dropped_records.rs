//! A takeover by a member that cannot continue, while the only intact process is absent and ahead of the log.

use understudy_sim::Outcome;
use understudy_sim::scenario::Target::{Member, Primary};
use understudy_sim::scenario::{Copies, Fault};

use crate::plans::{ISOLATION, SETTLED_TIME, plan_fault};
use crate::variants::{assert_each, assert_freeze, run_with_copies};

/// All followers but the first get `damage`. Before their repair the first crashes, and then the primary gets `absence`.
fn run_faults(copies: Copies, damage: Fault, absence: Fault) -> Vec<Outcome> {
    let mut faults = vec![
        plan_fault(SETTLED_TIME + 700, Member(1), Fault::Crash, 0),
        plan_fault(SETTLED_TIME + 800, Primary, absence, 500),
    ];
    for index in 2..copies.get_member_count() {
        faults.push(plan_fault(SETTLED_TIME, Member(index), damage, 0));
        faults.push(plan_fault(SETTLED_TIME, Member(index), Fault::StallTransfers, 1_300));
    }
    run_with_copies(copies, copies.get_member_count(), &faults)
}

#[test]
fn deposed_primary_resumes_the_match_if_no_other_process_can() {
    for copies in [Copies::Three, Copies::Four] {
        for damage in [Fault::Drift, Fault::FatalDrift] {
            for absence in [Fault::Pause, ISOLATION] {
                let outcomes = run_faults(copies, damage, absence);
                assert_each(&outcomes, |it| !it.is_lost && !it.is_primary_damaged);
                assert_freeze(&outcomes, 1_000);
            }
        }
    }
}
