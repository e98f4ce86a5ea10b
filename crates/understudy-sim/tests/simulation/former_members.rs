//! Votes in which the only intact third replica is a member that a failover has replaced.

use understudy_sim::scenario::Target::{Backup, Candidate, Primary, Spare};
use understudy_sim::scenario::{Fault, MEBIBYTE, PlannedFault, SpareMode, Stage};
use understudy_sim::{Outcome, generate_scenario, run_scenario};

use crate::plans::{ISOLATION, START, aim_fault, plan_fault};
use crate::variants::{assert_each, assert_freeze, run_variants};

/// The time of the fault that causes the failover.
const FAILOVER_TIME: u64 = 3_000;

/// Runs `faults` on a match with one spare. A digest finds damage within 1 s for each 4 of `mebibytes`.
#[track_caller]
fn run_with_one_spare(
    (host_count, rack_count): (usize, usize),
    mebibytes: u64,
    faults: &[PlannedFault],
) -> Vec<Outcome> {
    run_variants(host_count, faults, |scenario| {
        let plan = &mut scenario.matches[0];
        // Each kind of spare would otherwise repeat the same run.
        scenario.seed += 100 * u64::from(plan.spare_mode == SpareMode::Pages);
        scenario.cluster.rack_count = rack_count;
        (plan.spare_mode, plan.memory_bytes) = (SpareMode::Replay, mebibytes * MEBIBYTE);
    })
}

#[track_caller]
fn assert_intact_primary(outcomes: &[Outcome]) {
    for outcome in outcomes {
        assert!(!outcome.is_primary_damaged, "the damaged state has won: {outcome:?}");
    }
}

#[test]
fn vote_on_memory_waits_for_a_former_member() {
    for (absent, damaged) in [(Backup, Primary), (Primary, Backup)] {
        let faults = [
            plan_fault(FAILOVER_TIME - 20, damaged, Fault::DamageMemory, 0),
            plan_fault(FAILOVER_TIME, absent, Fault::Pause, 12_000),
        ];
        for cluster in [(3, 3), (4, 4)] {
            let outcomes = run_with_one_spare(cluster, 4, &faults);
            assert_intact_primary(&outcomes);
            assert_freeze(&outcomes, 300);
        }
    }
}

#[test]
fn vote_on_output_waits_for_a_former_member() {
    for (absent, fault, milliseconds) in
        [(Backup, Fault::Pause, 2_000), (Primary, Fault::Pause, 2_000), (Backup, ISOLATION, 1_500)]
    {
        let faults = [
            plan_fault(FAILOVER_TIME, absent, fault, milliseconds),
            plan_fault(FAILOVER_TIME + 200, Primary, Fault::Drift, 0),
        ];
        for cluster in [(3, 3), (6, 3)] {
            assert_intact_primary(&run_with_one_spare(cluster, 4, &faults));
        }
    }
}

#[test]
fn vote_on_output_waits_less_than_2_s_for_a_member_that_has_crashed() {
    for target in [Primary, Backup] {
        let faults = [
            plan_fault(FAILOVER_TIME, target, Fault::Crash, 0),
            plan_fault(FAILOVER_TIME + 200, Backup, Fault::Drift, 0),
        ];
        assert_freeze(&run_with_one_spare((4, 4), 4, &faults), 2_000);
    }
}

#[test]
fn former_member_on_a_draining_host_votes() {
    let faults = [
        plan_fault(FAILOVER_TIME - 20, Primary, Fault::DamageMemory, 0),
        plan_fault(FAILOVER_TIME - 10, Backup, Fault::Cordon, 20_000),
        plan_fault(FAILOVER_TIME, Backup, Fault::Pause, 2_000),
    ];
    for cluster in [(3, 3), (4, 4)] {
        for mebibytes in [4, 64] {
            assert_intact_primary(&run_with_one_spare(cluster, mebibytes, &faults));
        }
    }
}

/// With four hosts in two racks, a migration separates the members after this failover.
#[test]
fn migration_after_a_failover_does_not_replace_the_intact_backup_with_a_copy() {
    for (cluster, absent, damaged, fault) in
        [((4, 2), Primary, Backup, Fault::Pause), ((3, 2), Backup, Primary, Fault::StopProcess)]
    {
        let faults = [
            plan_fault(FAILOVER_TIME - 20, damaged, Fault::DamageMemory, 0),
            plan_fault(FAILOVER_TIME, absent, fault, 5_000),
        ];
        assert_intact_primary(&run_with_one_spare(cluster, 64, &faults));
    }
}

#[test]
fn last_spare_votes_before_it_leaves_a_draining_host() {
    let faults = [
        plan_fault(FAILOVER_TIME - 20, Primary, Fault::DamageMemory, 0),
        plan_fault(FAILOVER_TIME, Spare, Fault::Cordon, 20_000),
    ];
    assert_intact_primary(&run_with_one_spare((3, 3), 64, &faults));
}

/// Returns faults after which the former backup returns in the rack of the primary, before a copy is ready.
fn plan_return_in_rack_of_primary() -> Vec<PlannedFault> {
    vec![
        plan_fault(FAILOVER_TIME, Backup, Fault::Migrate { destination: Some(3) }, 3_000),
        plan_fault(3 * FAILOVER_TIME, Backup, Fault::Pause, 300),
    ]
}

#[test]
fn former_member_in_the_rack_of_a_member_votes() {
    let mut faults = plan_return_in_rack_of_primary();
    faults.push(plan_fault(3 * FAILOVER_TIME - 20, Primary, Fault::DamageMemory, 0));
    assert_intact_primary(&run_with_one_spare((6, 3), 64, &faults));
}

#[test]
fn spare_in_a_third_rack_replaces_a_former_member_in_the_rack_of_a_member() {
    let mut faults = plan_return_in_rack_of_primary();
    // The run continues until the copy is complete.
    faults.push(plan_fault(4 * FAILOVER_TIME, Primary, Fault::StallTransfers, 0));
    assert_each(&run_with_one_spare((6, 3), 64, &faults), |it| {
        let spare_rack = it.spare_host.map(|host| host % 3);
        it.records[2].member_hosts.iter().all(|host| Some(host % 3) != spare_rack)
    });
}

/// The open part of WV4: a vote that holds output cannot tell this pause from a crash.
#[test]
#[should_panic(expected = "the damaged state has won")]
fn vote_on_output_waits_for_a_former_member_that_returns_after_5_s() {
    let faults = [
        plan_fault(FAILOVER_TIME, Backup, Fault::Pause, 5_000),
        plan_fault(FAILOVER_TIME + 200, Primary, Fault::Drift, 0),
    ];
    assert_intact_primary(&run_with_one_spare((4, 4), 4, &faults));
}

/// A second failover makes a copy the backup, so the members agree.
#[test]
fn two_former_members_outvote_a_damaged_primary_and_its_copy() {
    let faults = [
        plan_fault(FAILOVER_TIME - 20, Primary, Fault::DamageMemory, 0),
        plan_fault(FAILOVER_TIME, Backup, Fault::Pause, 3_000),
        plan_fault(FAILOVER_TIME + 500, Backup, Fault::Pause, 3_000),
    ];
    assert_intact_primary(&run_with_one_spare((4, 4), 64, &faults));
}

/// The race of seed 201941. Players never hear the new primary, since its first output is held.
#[test]
fn reports_of_players_do_not_let_a_damaged_backup_end_a_vote() {
    let faults = [
        plan_fault(START, Primary, Fault::Crash, 0),
        aim_fault(Stage::ClaimSent, Candidate, Fault::Drift, 0),
    ];
    assert_intact_primary(&run_with_one_spare((4, 4), 1, &faults));
    for seed in [201_941, 215_651] {
        assert_intact_primary(&[run_scenario(generate_scenario(seed)).unwrap()]);
    }
}

/// Both members crash, and the player of a match without ticks needs 1.5 s to find the new primary.
#[test]
fn vote_after_the_loss_of_both_members_ends_within_3_s_of_the_last_update() {
    assert_intact_primary(&[run_scenario(generate_scenario(176_674)).unwrap()]);
}
