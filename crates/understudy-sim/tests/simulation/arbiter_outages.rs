//! A match whose members all live plays on while the arbiter cannot store a claim.

use understudy_sim::scenario::Target::{Backup, Member, Primary, Seeder};
use understudy_sim::scenario::{Copies, Direction, Fault, Impairment, Remote, Stage};
use understudy_sim::time::SECOND;

use crate::plans::{PAIR_PARTITION, SETTLED_TIME, START, aim_fault, plan_fault};
use crate::variants::{
    assert_each, assert_failovers, assert_freeze, count_failovers, run_choices, run_faults,
};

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
        // A claim that was sent during the outage is stored after it.
        assert_each(&outcomes, |it| count_failovers(it) <= 1 && it.member_hosts.len() >= 2);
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
    assert_failovers(&run_faults(4, &faults), 1);
}

/// The only survivor of two members must reach the arbiter itself, as P5 states.
#[test]
fn follower_takes_over_from_a_claimant_that_loses_the_arbiter_before_the_reply() {
    let partition = Fault::Network(Remote::Arbiter, Direction::Inbound, Impairment::PARTITION);
    // The crash of one follower of four causes no claim that players wait for.
    for (copies, target) in
        [(Copies::Three, Primary), (Copies::Three, Backup), (Copies::Four, Primary)]
    {
        let faults = [
            plan_fault(START, target, Fault::Crash, 0),
            aim_fault(Stage::ClaimSent, Seeder, partition, 10_000),
        ];
        for player_count in [0, 2] {
            let outcomes =
                run_choices(&[copies], 5, &faults, |it| it.matches[0].player_count = player_count);
            assert_freeze(&outcomes, 3_000);
            assert_each(&outcomes, |it| {
                (1..=2).contains(&it.takeover_count)
                    && count_failovers(it) <= 3
                    && it.list_changes()[0].stored_at < 3 * SECOND
            });
        }
    }
}

/// The host of the primary counts the arbiter as answering for 500 ms after its last answer.
#[test]
fn pause_of_two_followers_at_the_start_of_an_outage_leaves_no_claim_for_fewer_members() {
    for delay in (0..500).step_by(50) {
        let faults = [
            plan_fault(SETTLED_TIME, Primary, Fault::ArbiterOutage, 5_000),
            plan_fault(SETTLED_TIME + delay, Member(2), Fault::Pause, 300),
            plan_fault(SETTLED_TIME + delay, Member(3), Fault::Pause, 300),
            plan_fault(SETTLED_TIME + 2_000, Member(1), Fault::Crash, 0),
        ];
        assert_freeze(&run_choices(&[Copies::Four], 4, &faults, |_| {}), 500);
    }
}
