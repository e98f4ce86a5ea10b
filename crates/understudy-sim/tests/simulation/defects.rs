//! Each checker reports a deliberate defect, in a scenario that passes without it.

use understudy_sim::scenario::{
    Defect, Direction, Fault, Impairment, PlannedFault, Remote, Scenario, Stage, Target,
};
use understudy_sim::time::MILLISECOND;
use understudy_sim::{Property, run_scenario};

use crate::plans::{ISOLATION, START, aim_fault, plan_fault};

#[track_caller]
fn assert_detection(defect: Defect, faults: &[PlannedFault], expected: Property) {
    for seed in 0..10 {
        let mut scenario = Scenario::new(seed, 4, faults.to_vec());
        scenario.matches[0].ticks_per_file = Some(10);
        run_scenario(scenario.clone()).unwrap();
        let violation = run_scenario(Scenario { defect: Some(defect), ..scenario }).unwrap_err();
        assert_eq!(violation.property, expected, "seed {seed}: {violation}");
    }
}

#[test]
fn detects_output_that_the_backup_does_not_hold() {
    let faults = [plan_fault(START, Target::Primary, Fault::Drift, 0)];
    assert_detection(Defect::ForgedAcknowledgement, &faults, Property::P1);
}

#[test]
fn detects_a_doubled_input() {
    assert_detection(Defect::DoubledInput, &[], Property::P2);
}

#[test]
fn detects_a_gap_in_the_updates() {
    assert_detection(Defect::OmittedUpdate, &[], Property::P3);
}

#[test]
fn detects_overlapping_leases() {
    let faults = [plan_fault(START, Target::Primary, ISOLATION, 1_000)];
    assert_detection(Defect::ExtendedLease, &faults, Property::P4);
}

#[test]
fn detects_a_late_resumption() {
    let faults = [plan_fault(START, Target::Primary, Fault::Crash, 0)];
    assert_detection(Defect::SlowArbiter, &faults, Property::P5);
}

#[test]
fn detects_a_late_resumption_during_faults_of_an_unused_host() {
    // The match starts on three hosts, and its repair uses the spare.
    let find_violation = |seed, host, fault| {
        let mut faults = vec![plan_fault(START, Target::Primary, Fault::Crash, 0)];
        faults.extend(
            (0..3).map(|it| plan_fault(START + it * 2_000, Target::Host(host), fault, 2_000)),
        );
        let scenario = Scenario::new(seed, 4, faults);
        run_scenario(Scenario { defect: Some(Defect::SlowArbiter), ..scenario }).err()
    };
    let loss = Impairment { loss: 0.3, ..Impairment::default() };
    for fault in
        [Fault::Network(Remote::All, Direction::Both, loss), Fault::DropMessages, Fault::Pause]
    {
        for seed in 0..5 {
            let is_detected = (0..4)
                .filter_map(|host| find_violation(seed, host, fault))
                .any(|it| it.property == Property::P5 && it.time < (START + 3_200) * MILLISECOND);
            assert!(is_detected, "seed {seed} with {fault:?}");
        }
    }
}

#[test]
fn detects_an_epoch_that_is_stored_twice() {
    let delay = Impairment { delay: 500 * MILLISECOND, ..Impairment::default() };
    let slow_replies = Fault::Network(Remote::Arbiter, Direction::Inbound, delay);
    let faults = [
        plan_fault(START, Target::Primary, Fault::Crash, 0),
        aim_fault(Stage::ClaimSent, Target::Seeder, slow_replies, 500),
    ];
    assert_detection(Defect::UnconditionalSwap, &faults, Property::OrderedEpochs);
}

#[test]
fn detects_a_member_that_discards_itself() {
    assert_detection(Defect::ForgedDismissal, &[], Property::NoLoss);
}

#[test]
fn detects_a_leaked_replica() {
    let faults = [plan_fault(START, Target::Backup, Fault::Migrate { destination: None }, 1_000)];
    assert_detection(Defect::RetainedReplica, &faults, Property::NoLeak);
}

#[test]
fn detects_a_deadline_that_stays_in_the_past() {
    assert_detection(Defect::StoppedClock, &[], Property::NoBusyLoop);
}

#[test]
fn detects_a_reconfiguration_without_a_fault() {
    assert_detection(Defect::FalseVerdict, &[], Property::NoFalseReconfiguration);
}

#[test]
fn detects_a_match_that_is_never_staged() {
    assert_detection(Defect::StuckStaging, &[], Property::Recovery);
}

#[test]
fn detects_a_step_without_its_content() {
    assert_detection(Defect::MissingContent, &[], Property::OrderedLog);
}

#[test]
fn detects_a_false_disconnection() {
    assert_detection(Defect::FalseLocateAnswer, &[], Property::NoDisconnection);
}

#[test]
fn detects_a_close_reason_that_was_not_logged() {
    let faults = [plan_fault(START, Target::Primary, Fault::Leave, 0)];
    assert_detection(Defect::AlteredCloseReason, &faults, Property::TrueCloseReason);
}

#[test]
fn detects_damaged_memory_that_replaces_intact_memory() {
    let faults = [plan_fault(START, Target::Primary, Fault::DamageMemory, 0)];
    assert_detection(Defect::SpreadDamage, &faults, Property::MajorityWins);
}

#[test]
fn detects_members_that_share_a_rack_needlessly() {
    for seed in 0..10 {
        let mut scenario = Scenario::new(seed, 6, Vec::new());
        scenario.cluster.rack_count = 3;
        run_scenario(scenario.clone()).unwrap();
        let scenario = Scenario { defect: Some(Defect::HiddenRack), ..scenario };
        assert_eq!(run_scenario(scenario).unwrap_err().property, Property::Placement);
    }
}

#[test]
fn detects_a_migration_to_damaged_memory() {
    let faults = [
        plan_fault(START, Target::Member(1), Fault::DamageMemory, 0),
        plan_fault(START + 1, Target::Primary, Fault::Migrate { destination: None }, 2_000),
    ];
    assert_detection(Defect::IncompleteMemoryDigest, &faults, Property::VerifiedMigration);
}
