//! Which member survives when the two differ.

use understudy_protocol::records::ReconfigurationCause;
use understudy_sim::Outcome;
use understudy_sim::scenario::Target::{Backup, Primary};
use understudy_sim::scenario::{Direction, Fault, Impairment, Remote, SpareMode};

use crate::plans::{START, plan_fault};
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
