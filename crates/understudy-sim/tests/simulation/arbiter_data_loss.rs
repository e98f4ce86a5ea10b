//! The arbiter loses or rolls back the record of a match.

use understudy_sim::generate_scenario;
use understudy_sim::scenario::Target::{Backup, Primary, Seeder};
use understudy_sim::scenario::{Copies, Fault, PlannedFault, Stage};

use crate::plans::{ISOLATION, PAIR_PARTITION, START, aim_fault, plan_fault};
use crate::variants::{
    assert_each, assert_failovers, assert_freeze, run_faults, run_with_copies, run_with_trace,
};

const LOSS_TIME: u64 = START + 2_000;

/// The time after which an operator decides. No match may wait for that while all members live.
const OPERATOR_DELAY: u64 = 8_000;

/// An old record of the current epoch, one of an earlier epoch, and none.
fn plan_losses() -> [PlannedFault; 3] {
    [0, 1, u8::MAX].map(|claim_count| {
        plan_fault(LOSS_TIME, Primary, Fault::ArbiterDataLoss { claim_count }, OPERATOR_DELAY)
    })
}

fn plan_migration(time: u64) -> PlannedFault {
    plan_fault(time, Backup, Fault::Migrate { destination: None }, 1_000)
}

#[test]
fn primary_restores_its_record_and_a_later_failover_needs_no_operator() {
    for loss in plan_losses() {
        for target in [Primary, Backup] {
            let crash = plan_fault(LOSS_TIME + 1_000, target, Fault::Crash, 0);
            let outcomes = run_faults(5, &[plan_migration(START), loss, crash]);
            assert_freeze(&outcomes, 350);
            assert_failovers(&outcomes, 2);
        }
    }
}

#[test]
fn match_plays_on_through_a_false_verdict_or_a_migration_just_after_the_loss() {
    for loss in plan_losses() {
        let verdicts = [(Primary, Fault::Pause), (Backup, Fault::Pause), (Primary, PAIR_PARTITION)];
        let verdicts =
            verdicts.map(|(target, fault)| plan_fault(LOSS_TIME + 1, target, fault, 200));
        for fault in verdicts.into_iter().chain([plan_migration(LOSS_TIME + 1)]) {
            assert_freeze(&run_faults(5, &[plan_migration(START), loss, fault]), 350);
        }
    }
}

#[test]
fn match_without_a_primary_or_a_commit_quorum_waits_for_the_operator() {
    for loss in plan_losses() {
        for copies in [Copies::Pages, Copies::Three, Copies::Four] {
            for target in [Primary, Backup] {
                let faults = [loss, plan_fault(LOSS_TIME + 1, target, Fault::Crash, 0)];
                let outcomes = run_with_copies(copies, 4, &faults);
                let must_wait = (copies, target) != (Copies::Four, Backup);
                assert_each(&outcomes, |it| {
                    (it.longest_gap >= (OPERATOR_DELAY - 100) * 1_000_000) == must_wait
                });
                assert_failovers(&outcomes, 1);
            }
        }
    }
}

#[test]
fn deposed_primary_that_was_away_throughout_claims_nothing() {
    for loss in plan_losses() {
        for fault in [Fault::Pause, ISOLATION] {
            let absence = plan_fault(START, Primary, fault, LOSS_TIME - START + 1);
            assert_failovers(&run_faults(5, &[absence, loss]), 1);
        }
    }
}

#[test]
fn loss_at_each_stage_of_a_claim_passes_all_checks() {
    for loss in plan_losses() {
        for stage in [Stage::ClaimSent, Stage::ClaimStored] {
            for cause in [plan_migration(START), plan_fault(START, Primary, Fault::Pause, 300)] {
                run_faults(5, &[cause, aim_fault(stage, Seeder, loss.fault, 3_000)]);
            }
        }
    }
}

#[test]
fn generated_scenarios_with_a_loss_beside_each_second_fault_pass_all_checks() {
    let mut failures = Vec::new();
    for seed in 0..300 {
        let mut scenario = generate_scenario(seed);
        let fault = Fault::ArbiterDataLoss { claim_count: [0, 1, 2, u8::MAX][seed as usize % 4] };
        let losses = scenario.faults.iter().step_by(2);
        let losses: Vec<_> =
            losses.map(|it| PlannedFault { fault, duration: 3_000_000_000, ..*it }).collect();
        scenario.faults.extend(losses);
        failures.extend(run_with_trace(scenario).err().map(|violation| (seed, violation)));
    }
    assert_eq!(failures, []);
}
