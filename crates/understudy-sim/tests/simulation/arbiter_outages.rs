//! A match whose members both live is not sealed while the arbiter cannot store a claim.

use understudy_sim::scenario::Target::{Backup, Primary, Seeder};
use understudy_sim::scenario::{Direction, Fault, Impairment, Remote, Stage};

use crate::plans::{PAIR_PARTITION, START, aim_fault, plan_fault};
use crate::variants::{assert_freeze, assert_reconfigurations, run_faults, run_variants};

const OUTAGE_START: u64 = START + 1_000;

/// Silences a member for 200 ms, `delay` milliseconds after the start of `outage`.
fn check_false_verdicts(outage: Fault, delay: u64) {
    for (target, fault) in
        [(Primary, Fault::Pause), (Backup, Fault::Pause), (Primary, PAIR_PARTITION)]
    {
        let outcomes = run_faults(
            4,
            &[
                plan_fault(OUTAGE_START, Primary, outage, 5_000),
                plan_fault(OUTAGE_START + delay, target, fault, 200),
            ],
        );
        assert_freeze(&outcomes, 350);
        assert_reconfigurations(&outcomes, 0);
    }
}

#[test]
fn false_verdict_at_the_start_of_an_outage_does_not_seal() {
    for delay in [0, 50, 300] {
        check_false_verdicts(Fault::ArbiterOutage, delay);
    }
}

#[test]
fn false_verdict_does_not_seal_while_the_arbiter_only_reads() {
    for delay in [0, 2_000] {
        check_false_verdicts(Fault::ArbiterWriteOutage, delay);
    }
}

#[test]
fn migration_does_not_seal_while_the_arbiter_only_reads() {
    for target in [Primary, Backup] {
        let faults = [
            plan_fault(OUTAGE_START, Primary, Fault::ArbiterWriteOutage, 5_000),
            plan_fault(OUTAGE_START + 1_000, target, Fault::Migrate { destination: None }, 2_000),
        ];
        assert_freeze(&run_faults(4, &faults), 100);
    }
}

#[test]
fn takeover_follows_once_the_arbiter_writes_again() {
    let faults = [
        plan_fault(OUTAGE_START, Primary, Fault::ArbiterWriteOutage, 5_000),
        plan_fault(OUTAGE_START + 1_000, Primary, Fault::Crash, 0),
    ];
    assert_reconfigurations(&run_faults(4, &faults), 1);
}

#[test]
fn named_backup_takes_over_from_a_claimant_that_loses_the_arbiter_before_the_reply() {
    let partition = Fault::Network(Remote::Arbiter, Direction::Inbound, Impairment::PARTITION);
    for target in [Primary, Backup] {
        let faults = [
            plan_fault(START, target, Fault::Crash, 0),
            aim_fault(Stage::ClaimSent, Seeder, partition, 10_000),
        ];
        let outcomes = run_faults(5, &faults);
        assert_freeze(&outcomes, 3_000);
        assert_reconfigurations(&outcomes, 2);
        assert_reconfigurations(&run_variants(5, &faults, |it| it.matches[0].player_count = 0), 2);
    }
}
