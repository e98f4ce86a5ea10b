//! Which member survives when the two differ.

use understudy_protocol::records::ReconfigurationCause;
use understudy_sim::Outcome;
use understudy_sim::scenario::Target::{Backup, Primary, Spare};
use understudy_sim::scenario::{
    Direction, Fault, Impairment, PlannedFault, Remote, SpareMode, Stage,
};
use understudy_sim::time::SECOND;

use crate::plans::{START, aim_fault, plan_fault};
use crate::variants::{
    assert_each, assert_freeze, assert_reconfigurations, run_faults, run_variants,
};

/// Asserts that one reconfiguration for drift has replaced the first member with this index.
#[track_caller]
fn assert_replacement(outcomes: &[Outcome], member_index: usize) {
    assert_reconfigurations(outcomes, 1);
    assert_each(outcomes, |it| {
        matches!(&it.records[..], [start, repair] if repair.cause == ReconfigurationCause::Drift
            && repair.replaced_host == Some(start.member_hosts[member_index]))
    });
}

#[test]
fn member_that_differs_from_both_other_replicas_is_replaced() {
    for fault in [Fault::Drift, Fault::DamageMemory] {
        for (member_index, target) in [Primary, Backup].into_iter().enumerate() {
            let outcomes = run_variants(4, &[plan_fault(START, target, fault, 0)], |scenario| {
                scenario.matches[0].spare_mode = SpareMode::Replay;
            });
            assert_replacement(&outcomes, member_index);
            assert_freeze(&outcomes, 150);
        }
    }
}

#[test]
fn crash_of_the_program_on_one_member_needs_no_spare_to_be_survived() {
    for host_count in [2, 4] {
        for (member_index, target) in [Primary, Backup].into_iter().enumerate() {
            let outcomes =
                run_faults(host_count, &[plan_fault(START, target, Fault::CrashProgram, 0)]);
            assert_replacement(&outcomes, member_index);
            assert_freeze(&outcomes, 250);
        }
    }
}

#[test]
fn outvoted_primary_continues_if_its_backup_cannot_claim() {
    let partition = Fault::Network(Remote::Arbiter, Direction::Both, Impairment::PARTITION);
    let faults = [
        plan_fault(START, Backup, partition, 10_000),
        plan_fault(START + 1_000, Primary, Fault::Drift, 0),
    ];
    let outcomes = run_faults(4, &faults);
    assert_replacement(&outcomes, 1);
    assert_freeze(&outcomes, 2_000);
}

#[track_caller]
fn run_with_replaying_spare(faults: &[PlannedFault]) -> Vec<Outcome> {
    run_variants(4, faults, |scenario| scenario.matches[0].spare_mode = SpareMode::Replay)
}

#[test]
fn outvoted_primary_is_replaced_after_an_arbiter_outage() {
    for (fault, outage_milliseconds) in [
        (Fault::Drift, 1_500),
        (Fault::Drift, 6_000),
        (Fault::DamageMemory, 6_000),
        (Fault::CrashProgram, 25_000),
    ] {
        let faults = [
            plan_fault(START, Primary, Fault::ArbiterOutage, outage_milliseconds),
            plan_fault(START + 10, Primary, fault, 0),
        ];
        assert_replacement(&run_with_replaying_spare(&faults), 0);
    }
}

#[test]
fn outvoted_primary_does_not_compete_with_the_delayed_claim_of_its_backup() {
    for fault in [Fault::Drift, Fault::DamageMemory] {
        let faults = [
            plan_fault(START, Primary, fault, 0),
            aim_fault(Stage::Sealed, Primary, Fault::ArbiterOutage, 3_000),
        ];
        assert_replacement(&run_with_replaying_spare(&faults), 0);
    }
}

#[test]
fn vote_on_memory_waits_for_a_paused_spare() {
    let faults = [
        plan_fault(START, Primary, Fault::DamageMemory, 0),
        plan_fault(START + 400, Spare, Fault::Pause, 3_000),
    ];
    assert_replacement(&run_with_replaying_spare(&faults), 0);
}

#[test]
fn vote_waits_until_the_spare_has_run_a_long_step() {
    let faults = [plan_fault(START + 200, Primary, Fault::Drift, 0)];
    // The fault precedes one of these ticks directly.
    for tick in 18..24 {
        let outcomes = run_variants(4, &faults, |scenario| {
            let plan = &mut scenario.matches[0];
            (plan.spare_mode, plan.slow_tick) = (SpareMode::Replay, Some((tick, 2 * SECOND)));
        });
        assert_replacement(&outcomes, 0);
    }
}
