//! Votes in which the only intact third replica has been removed from the members, or is leaving.

use understudy_sim::Outcome;
use understudy_sim::scenario::Target::{Backup, Primary, Spare};
use understudy_sim::scenario::{Copies, Fault, MEBIBYTE, PlannedFault};

use crate::plans::{ISOLATION, plan_fault};
use crate::variants::{assert_each, assert_freeze, run_variants};
use crate::votes::{FOUR_MEMBERS, assert_intact_primary, run_layouts};

/// The time of the fault that changes the members.
const FAILOVER_TIME: u64 = 3_000;

/// Runs `faults` on a match with three members. A digest finds damage within 1 s for each 4 of `mebibytes`.
#[track_caller]
fn run_with_three_members(
    (host_count, rack_count): (usize, usize),
    mebibytes: u64,
    faults: &[PlannedFault],
) -> Vec<Outcome> {
    run_variants(host_count, faults, |scenario| {
        let plan = &mut scenario.matches[0];
        // Each variant would otherwise repeat the same run.
        scenario.seed += 100 * plan.copies.get_member_count() as u64;
        scenario.cluster.rack_count = rack_count;
        (plan.copies, plan.memory_bytes) = (Copies::Three, mebibytes * MEBIBYTE);
    })
}

#[test]
fn vote_on_memory_waits_for_a_former_member() {
    for (absent, damaged) in [(Backup, Primary), (Primary, Backup)] {
        let faults = [
            plan_fault(FAILOVER_TIME - 20, damaged, Fault::DamageMemory, 0),
            plan_fault(FAILOVER_TIME, absent, Fault::Pause, 12_000),
        ];
        for cluster in [(3, 3), (4, 4)] {
            let outcomes = run_with_three_members(cluster, 4, &faults);
            assert_intact_primary(&outcomes);
            assert_freeze(&outcomes, 300);
        }
    }
}

#[test]
fn vote_on_output_waits_for_a_former_member() {
    for (absent, fault, milliseconds) in [
        (Backup, Fault::Pause, 2_000),
        (Primary, Fault::Pause, 2_000),
        (Backup, ISOLATION, 1_500),
        (Backup, Fault::Pause, 5_000),
        (Primary, Fault::Pause, 14_000),
    ] {
        let faults = [
            plan_fault(FAILOVER_TIME, absent, fault, milliseconds),
            plan_fault(FAILOVER_TIME + 200, Primary, Fault::Drift, 0),
        ];
        for cluster in [(3, 3), (6, 3)] {
            assert_intact_primary(&run_with_three_members(cluster, 4, &faults));
        }
    }
}

#[test]
fn vote_of_four_does_not_wait_for_a_member_that_has_just_crashed() {
    for target in [Primary, Backup] {
        let faults = [
            plan_fault(FAILOVER_TIME, target, Fault::Crash, 0),
            plan_fault(FAILOVER_TIME + 200, Backup, Fault::Drift, 0),
        ];
        let outcomes = run_layouts(&FOUR_MEMBERS, &faults);
        assert_intact_primary(&outcomes);
        assert_freeze(&outcomes, 300);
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
            assert_intact_primary(&run_with_three_members(cluster, mebibytes, &faults));
        }
    }
}

/// The race of seed 1053799.
#[test]
fn former_member_that_asks_to_leave_votes_first() {
    let faults = [
        plan_fault(FAILOVER_TIME - 20, Primary, Fault::DamageMemory, 0),
        plan_fault(FAILOVER_TIME - 2, Backup, Fault::Migrate { destination: None }, 10_000),
        plan_fault(FAILOVER_TIME, Backup, Fault::Pause, 5_000),
    ];
    for mebibytes in [4, 24] {
        assert_intact_primary(&run_with_three_members((4, 4), mebibytes, &faults));
    }
}

/// With fewer racks than members, a migration may follow this failover.
#[test]
fn migration_after_a_failover_does_not_replace_the_intact_backup_with_a_copy() {
    for (cluster, absent, damaged, fault) in
        [((4, 2), Primary, Backup, Fault::Pause), ((3, 2), Backup, Primary, Fault::StopProcess)]
    {
        let faults = [
            plan_fault(FAILOVER_TIME - 20, damaged, Fault::DamageMemory, 0),
            plan_fault(FAILOVER_TIME, absent, fault, 5_000),
        ];
        assert_intact_primary(&run_with_three_members(cluster, 64, &faults));
    }
}

#[test]
fn third_member_votes_before_it_leaves_a_draining_host() {
    let faults = [
        plan_fault(FAILOVER_TIME - 20, Primary, Fault::DamageMemory, 0),
        plan_fault(FAILOVER_TIME, Spare, Fault::Cordon, 20_000),
    ];
    assert_intact_primary(&run_with_three_members((3, 3), 64, &faults));
}

#[test]
fn former_member_in_the_rack_of_a_member_votes() {
    let faults = [
        plan_fault(FAILOVER_TIME, Backup, Fault::Migrate { destination: Some(3) }, 3_000),
        plan_fault(3 * FAILOVER_TIME - 20, Primary, Fault::DamageMemory, 0),
        plan_fault(3 * FAILOVER_TIME, Backup, Fault::Pause, 300),
    ];
    assert_intact_primary(&run_with_three_members((6, 3), 64, &faults));
}

/// The second pause makes a copy the only follower, so the members agree.
#[test]
fn two_former_members_outvote_a_damaged_primary_and_its_copy() {
    let faults = [
        plan_fault(FAILOVER_TIME - 20, Primary, Fault::DamageMemory, 0),
        plan_fault(FAILOVER_TIME, Backup, Fault::Pause, 3_000),
        plan_fault(FAILOVER_TIME + 500, Backup, Fault::Pause, 3_000),
    ];
    assert_intact_primary(&run_with_three_members((4, 4), 64, &faults));
}

/// Players never hear the new primary, since its first output is held.
#[test]
fn reports_of_players_do_not_let_a_damaged_follower_end_a_vote() {
    let faults = [
        plan_fault(FAILOVER_TIME, Spare, Fault::Drift, 0),
        plan_fault(FAILOVER_TIME, Primary, Fault::Crash, 0),
    ];
    assert_intact_primary(&run_with_three_members((4, 4), 1, &faults));
}

/// The member on the named host stays until the takeover.
#[test]
fn member_in_a_third_rack_replaces_a_former_member_in_the_rack_of_another() {
    let faults = [
        plan_fault(FAILOVER_TIME, Backup, Fault::Migrate { destination: Some(3) }, 3_000),
        plan_fault(3 * FAILOVER_TIME, Primary, Fault::Pause, 300),
        // The run continues until the copy is complete.
        plan_fault(6 * FAILOVER_TIME, Primary, Fault::StallTransfers, 0),
    ];
    assert_each(&run_with_three_members((6, 3), 64, &faults), |it| {
        (0..3).all(|rack| it.member_hosts.iter().any(|host| host % 3 == rack))
    });
}
