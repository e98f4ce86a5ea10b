//! Changes of the members of a match whose program drifts before any new copy can be certified.

use understudy_sim::Outcome;
use understudy_sim::scenario::Target::{Backup, Host, Primary, Spare};
use understudy_sim::scenario::{Copies, Fault, MEBIBYTE, PlannedFault};
use understudy_sim::time::MILLISECOND;

use crate::plans::plan_fault;
use crate::variants::{assert_each, assert_freeze, run_choices};

const FAULT_TIME: u64 = 20_000;
const DRIFT_END_TIME: u64 = 50_000;

/// Runs `faults` on six hosts, while one tick drifts every `drift_interval` milliseconds.
fn run_with_drift(
    copies: Copies,
    drift_interval: usize,
    link_mebibytes: u64,
    faults: &[PlannedFault],
) -> Vec<Outcome> {
    let faults: Vec<_> = ((5_000..DRIFT_END_TIME).step_by(drift_interval))
        .map(|time| plan_fault(time, Primary, Fault::PersistentDrift, 40))
        .chain(faults.iter().copied())
        .collect();
    // A copy is complete before the next drift, and its certification is not.
    run_choices(&[copies], 6, &faults, |scenario| {
        scenario.cluster.link_bytes_per_second = link_mebibytes * MEBIBYTE;
        scenario.matches[0].memory_bytes = 48 * MEBIBYTE;
    })
}

/// Returns the hosts of the members while the program still drifts.
fn list_member_hosts(outcome: &Outcome) -> &[usize] {
    let records = outcome.records.iter();
    &records.rev().find(|it| it.stored_at < DRIFT_END_TIME * MILLISECOND).unwrap().member_hosts
}

#[test]
fn drifting_match_regains_a_lost_member() {
    for copies in [Copies::Three, Copies::Four] {
        for target in [Primary, Spare] {
            let crash = plan_fault(FAULT_TIME, target, Fault::Crash, 0);
            assert_each(&run_with_drift(copies, 1_300, 100, &[crash]), |it| {
                list_member_hosts(it).len() == copies.get_member_count()
            });
        }
    }
}

#[test]
fn drifting_match_migrates_to_a_free_host() {
    for copies in [Copies::Three, Copies::Four] {
        for target in [Primary, Backup] {
            let faults = [
                plan_fault(0, Host(5), Fault::Cordon, 10_000),
                plan_fault(FAULT_TIME, target, Fault::Migrate { destination: Some(5) }, 25_000),
            ];
            assert_each(&run_with_drift(copies, 400, 1_200, &faults), |it| {
                list_member_hosts(it).contains(&5)
            });
        }
    }
}

/// A learner verifies only after a claim.
#[test]
fn drifting_match_that_lacks_a_member_plays_on_without_the_arbiter() {
    for outage_delay in (0..4_000).step_by(500) {
        let faults = [
            plan_fault(FAULT_TIME, Spare, Fault::Crash, 0),
            plan_fault(FAULT_TIME + 3_000 + outage_delay, Primary, Fault::ArbiterOutage, 1_500),
        ];
        assert_freeze(&run_with_drift(Copies::Three, 1_300, 100, &faults), 5_000);
    }
}
