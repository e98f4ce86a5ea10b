//! Which state survives when the results of the members differ.

use understudy_sim::Outcome;
use understudy_sim::scenario::Target::{Backup, Member, Primary, Seeder, Spare};
use understudy_sim::scenario::{
    Copies, Direction, Fault, Impairment, MEBIBYTE, PlannedFault, Remote, Stage, Trigger,
};
use understudy_sim::time::{MILLISECOND, SECOND};

use crate::plans::{ISOLATION, plan_fault};
use crate::variants::{assert_each, assert_freeze};
use crate::votes::*;

const ARBITER_PARTITION: Fault =
    Fault::Network(Remote::Arbiter, Direction::Both, Impairment::PARTITION);

/// Plans a fault for the first time after `DAMAGE_TIME` that a reconfiguration reaches `stage`.
fn aim_after_damage(stage: Stage, fault: PlannedFault) -> PlannedFault {
    let not_before = DAMAGE_TIME * MILLISECOND;
    PlannedFault { trigger: Trigger::Stage { stage, not_before, delay: 0 }, ..fault }
}

#[test]
fn member_that_differs_from_two_others_is_repaired() {
    for fault in [Fault::Drift, Fault::DamageMemory, Fault::CrashProgram] {
        for target in [Primary, Backup, Spare] {
            let faults = [plan_fault(DAMAGE_TIME, target, fault, 0), plan_run_length(1_500)];
            let outcomes = run_layouts(&THREE_OR_FOUR_MEMBERS, &faults);
            assert_intact_primary(&outcomes);
            assert_each(&outcomes, |it| {
                // A follower whose output contradicts a later record fails before its digest is compared.
                let is_counted =
                    it.drift_count > 0 || (target == Spare && fault != Fault::DamageMemory);
                is_counted
                    && it.drift_count <= 1
                    && it.page_bytes.since_first_fault > 0
                    && (it.undecided_count, it.takeover_count) == (0, u64::from(target == Primary))
            });
            assert_freeze(&outcomes, 150);
        }
    }
}

#[test]
fn two_differently_damaged_members_of_four_lose() {
    for fault in [Fault::Drift, Fault::DamageMemory] {
        for targets in [[Primary, Backup], [Primary, Spare], [Backup, Spare]] {
            let faults = targets.map(|target| plan_fault(DAMAGE_TIME, target, fault, 0));
            let outcomes = run_layouts(&FOUR_MEMBERS, &faults);
            assert_majority_wins(&outcomes);
            assert_freeze(&outcomes, 150);
        }
    }
}

/// Two states and no third do not show which one is damaged.
#[test]
fn one_result_against_one_is_recorded_as_undecided() {
    for fault in [Fault::Drift, Fault::DamageMemory] {
        for target in [Primary, Backup] {
            let outcomes = run_layouts(&TWO_MEMBERS, &[plan_fault(DAMAGE_TIME, target, fault, 0)]);
            assert_undecided(&outcomes);
            assert_each(&outcomes, |it| it.is_primary_damaged == (target == Primary));
            assert_freeze(&outcomes, 250);
        }
    }
}

#[test]
fn crash_of_the_program_on_one_of_two_members_is_survived() {
    for target in [Primary, Backup] {
        let faults = [plan_fault(DAMAGE_TIME, target, Fault::CrashProgram, 0)];
        let outcomes = run_layouts(&TWO_MEMBERS, &faults);
        assert_intact_primary(&outcomes);
        assert_each(&outcomes, |it| it.records.iter().all(|record| record.outcome.is_none()));
        assert_freeze(&outcomes, 250);
    }
}

#[test]
fn another_follower_replaces_an_outvoted_primary_if_the_backup_cannot_claim() {
    for partition_milliseconds in [10_000, 25_000] {
        let faults = [
            plan_fault(DAMAGE_TIME, Backup, ARBITER_PARTITION, partition_milliseconds),
            plan_fault(DAMAGE_TIME + 1_000, Primary, Fault::Drift, 0),
        ];
        let outcomes = run_layouts(&THREE_OR_FOUR_MEMBERS, &faults);
        assert_outvoted(&outcomes, Primary);
        assert_freeze(&outcomes, 2_000);
    }
}

#[test]
fn outvoted_primary_waits_while_no_follower_reaches_the_arbiter() {
    for (damage, first_milliseconds, second_milliseconds) in [
        (Fault::Drift, 25_000, 40_000),
        (Fault::Drift, 40_000, 25_000),
        (Fault::CrashProgram, 28_000, 28_000),
    ] {
        let faults = [
            plan_fault(DAMAGE_TIME, Member(1), ARBITER_PARTITION, first_milliseconds),
            plan_fault(DAMAGE_TIME, Member(2), ARBITER_PARTITION, second_milliseconds),
            plan_fault(DAMAGE_TIME + 3_000, Primary, damage, 0),
        ];
        let outcomes = run_layouts(&THREE_MEMBERS, &faults);
        assert_majority_wins(&outcomes);
        // The first follower that reaches the arbiter ends the freeze.
        assert_freeze(&outcomes, 32_000);
    }
}

#[test]
fn primary_is_outvoted_after_an_earlier_drift_although_its_backup_cannot_claim() {
    let faults = [
        plan_fault(DAMAGE_TIME, Backup, Fault::Drift, 0),
        plan_fault(DAMAGE_TIME + 2_000, Backup, ARBITER_PARTITION, 10_000),
        plan_fault(DAMAGE_TIME + 3_000, Primary, Fault::Drift, 0),
    ];
    let outcomes = run_layouts(&THREE_OR_FOUR_MEMBERS, &faults);
    assert_outvoted(&outcomes, Primary);
    assert_freeze(&outcomes, 2_000);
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
            plan_fault(DAMAGE_TIME, Primary, Fault::ArbiterOutage, outage_milliseconds),
            plan_fault(DAMAGE_TIME + 10, Primary, fault, 0),
        ];
        assert_outvoted(&run_layouts(&THREE_OR_FOUR_MEMBERS, &faults), Primary);
    }
}

#[test]
fn outvoted_primary_does_not_compete_with_the_delayed_claim_of_its_successor() {
    for fault in [Fault::Drift, Fault::DamageMemory] {
        let faults = [
            plan_fault(DAMAGE_TIME, Primary, fault, 0),
            aim_after_damage(Stage::ClaimSent, plan_fault(0, Primary, Fault::ArbiterOutage, 3_000)),
        ];
        assert_outvoted(&run_layouts(&THREE_OR_FOUR_MEMBERS, &faults), Primary);
    }
}

#[test]
fn vote_on_memory_waits_for_a_paused_member() {
    let faults = [
        plan_fault(DAMAGE_TIME, Spare, Fault::Pause, 3_000),
        plan_fault(DAMAGE_TIME, Primary, Fault::DamageMemory, 0),
    ];
    assert_outvoted(&run_layouts(&THREE_OR_FOUR_MEMBERS, &faults), Primary);
}

#[test]
fn vote_waits_until_all_have_run_a_long_step() {
    let faults = [plan_fault(DAMAGE_TIME + 200, Primary, Fault::Drift, 0)];
    // The fault precedes one of these ticks directly.
    for tick in 63..69 {
        let outcomes = run_with_plan(&THREE_OR_FOUR_MEMBERS, &faults, |plan| {
            plan.slow_tick = Some((tick, 2 * SECOND));
        });
        assert_outvoted(&outcomes, Primary);
    }
}

#[test]
fn vote_on_output_waits_for_a_paused_member() {
    for pause_milliseconds in [3_000, 14_000] {
        for target in [Primary, Backup] {
            let faults = [
                plan_fault(DAMAGE_TIME, Spare, Fault::Pause, pause_milliseconds),
                plan_fault(DAMAGE_TIME + 100, target, Fault::Drift, 0),
            ];
            assert_outvoted(&run_layouts(&THREE_MEMBERS, &faults), target);
        }
    }
}

#[test]
fn vote_on_output_waits_at_most_15_s_for_a_dead_member() {
    let faults = [
        plan_fault(DAMAGE_TIME, Spare, Fault::Crash, 20_000),
        plan_fault(DAMAGE_TIME + 100, Backup, Fault::Drift, 0),
    ];
    let outcomes = run_layouts(&[(4, Copies::Three)], &faults);
    assert_intact_primary(&outcomes);
    assert_each(&outcomes, |it| (it.drift_count, it.takeover_count) == (1, 0));
    assert_freeze(&outcomes, 15_500);
}

/// The race of seed 77100.
#[test]
fn winner_of_a_vote_does_not_wait_again_for_the_dead_member() {
    let faults = [
        plan_fault(DAMAGE_TIME, Primary, Fault::CrashProgram, 0),
        plan_fault(DAMAGE_TIME, Member(1), Fault::Crash, 40_000),
    ];
    let outcomes = run_layouts(&[(4, Copies::Three)], &faults);
    assert_intact_primary(&outcomes);
    assert_freeze(&outcomes, 15_500);
}

/// The race of seed 22167.
#[test]
fn winner_of_a_vote_does_not_wait_again_for_two_dead_members() {
    let mut faults =
        [0, 1].map(|it| plan_fault(DAMAGE_TIME, Member(it), Fault::Crash, 40_000)).to_vec();
    let crash = plan_fault(0, Seeder, Fault::CrashProgram, 0);
    faults.push(aim_after_damage(Stage::ClaimSent, crash));
    let outcomes = run_layouts(&[(6, Copies::Four)], &faults);
    assert_intact_primary(&outcomes);
    assert_freeze(&outcomes, 16_000);
}

/// The race of seed 6023.
#[test]
fn pause_of_the_primary_does_not_restart_the_wait_for_dead_members() {
    let faults = [
        plan_fault(DAMAGE_TIME, Member(2), Fault::Crash, 0),
        plan_fault(DAMAGE_TIME, Member(3), Fault::Crash, 0),
        plan_fault(DAMAGE_TIME, Member(1), Fault::Drift, 0),
        plan_fault(DAMAGE_TIME + 12_000, Primary, Fault::Pause, 2_000),
    ];
    assert_freeze(&run_layouts(&[(4, Copies::Four)], &faults), 17_600);
}

/// The race of seed 14815.
#[test]
fn drifted_primary_that_dies_during_a_vote_does_not_bind_the_intact_members() {
    let faults = [
        plan_fault(DAMAGE_TIME, Spare, Fault::SpinProcess, 1_000),
        plan_fault(DAMAGE_TIME, Backup, Fault::Crash, 0),
        plan_fault(DAMAGE_TIME, Primary, Fault::Drift, 0),
        plan_fault(DAMAGE_TIME + 500, Primary, Fault::Crash, 0),
    ];
    let outcomes = run_layouts(&FOUR_MEMBERS, &faults);
    assert_each(&outcomes, |it| !it.is_lost && !it.is_primary_damaged);
    assert_freeze(&outcomes, 1_200);
}

#[test]
fn vote_of_a_nondeterministic_program_does_not_wait_for_a_dead_member() {
    let plan_drift = |delay| plan_fault(DAMAGE_TIME + delay, Primary, Fault::PersistentDrift, 40);
    for target in [Primary, Backup, Spare] {
        let mut faults = [0, 3_000, 6_000, 20_500].map(plan_drift).to_vec();
        faults.push(plan_fault(DAMAGE_TIME + 20_000, target, Fault::Crash, 0));
        // The delay of a repeated repair is up to 2 s.
        assert_freeze(&run_layouts(&[(5, Copies::Three)], &faults), 2_500);
    }
}

#[test]
fn program_that_drifts_in_every_tick_resumes_within_3_s_of_a_crash() {
    let faults = [
        plan_fault(DAMAGE_TIME, Primary, Fault::PersistentDrift, 26_000),
        plan_fault(DAMAGE_TIME + 10_000, Primary, Fault::Crash, 0),
    ];
    assert_freeze(&run_layouts(&[(5, Copies::Three), (5, Copies::Four)], &faults), 3_000);
}

#[test]
fn vote_of_four_does_not_wait_for_a_dead_member() {
    for fault in [Fault::Drift, Fault::DamageMemory] {
        for target in [Primary, Backup] {
            let faults = [
                plan_fault(DAMAGE_TIME, Spare, Fault::Crash, 0),
                plan_fault(DAMAGE_TIME + 100, target, fault, 0),
            ];
            let outcomes = run_layouts(&FOUR_MEMBERS, &faults);
            assert_outvoted(&outcomes, target);
            assert_freeze(&outcomes, 300);
        }
    }
}

#[test]
fn vote_of_four_on_a_repeated_drift_does_not_wait_for_dead_members() {
    for targets in [&[][..], &[Primary], &[Backup], &[Primary, Primary]] {
        let mut faults = vec![plan_fault(DAMAGE_TIME, Backup, Fault::Drift, 0)];
        faults.extend(
            (targets.iter().zip([4_000, 6_000]))
                .map(|(target, time)| plan_fault(time, *target, Fault::Crash, 0)),
        );
        faults.push(plan_fault(14_000, Spare, Fault::Crash, 0));
        faults.push(plan_fault(14_100, Backup, Fault::Drift, 0));
        let outcomes = run_layouts(&[(7, Copies::Four)], &faults);
        assert_majority_wins(&outcomes);
        assert_freeze(&outcomes, 300);
    }
}

#[test]
fn crash_of_the_primary_ends_a_vote_that_waits_for_a_dead_member() {
    let faults = [
        plan_fault(DAMAGE_TIME, Spare, Fault::Crash, 0),
        plan_fault(DAMAGE_TIME + 100, Primary, Fault::Drift, 0),
        plan_fault(DAMAGE_TIME + 2_100, Primary, Fault::Crash, 0),
    ];
    let outcomes = run_layouts(&[(4, Copies::Three)], &faults);
    assert_intact_primary(&outcomes);
    assert_freeze(&outcomes, 2_500);
}

/// Runs `faults` on a match of 16 MiB, in whose last slice a digest finds damage within 4 s.
#[track_caller]
fn run_with_late_detection(layouts: &[Layout], faults: &[PlannedFault]) -> Vec<Outcome> {
    run_with_plan(layouts, faults, |plan| plan.memory_bytes = 16 * MEBIBYTE)
}

#[test]
fn copy_of_a_damaged_primary_does_not_outvote_the_absent_member_that_it_replaces() {
    for (fault, milliseconds) in [
        (Fault::Pause, 2_000),
        (Fault::Pause, 12_000),
        (Fault::StopProcess, 3_000),
        (ISOLATION, 6_000),
    ] {
        let faults = [
            plan_fault(DAMAGE_TIME, Spare, fault, milliseconds),
            plan_fault(DAMAGE_TIME + 10, Primary, Fault::DamageMemory, 0),
        ];
        assert_outvoted(&run_with_late_detection(&THREE_OR_FOUR_MEMBERS, &faults), Primary);
    }
}

#[test]
fn planned_move_does_not_replace_the_intact_replicas_with_copies_of_a_damaged_primary() {
    for target in [Primary, Backup] {
        for destination in 2..5 {
            let migration = Fault::Migrate { destination: Some(destination) };
            let faults = [
                plan_fault(DAMAGE_TIME, Primary, Fault::DamageMemory, 0),
                plan_fault(DAMAGE_TIME + 10, target, migration, 3_000),
            ];
            let layouts = [(5, Copies::Three), (5, Copies::Four)];
            assert_majority_wins(&run_with_late_detection(&layouts, &faults));
        }
    }
}

#[test]
fn member_that_leaves_a_draining_host_votes_first() {
    let faults = [
        plan_fault(DAMAGE_TIME, Primary, Fault::DamageMemory, 0),
        plan_fault(DAMAGE_TIME + 10, Spare, Fault::Cordon, 3_000),
    ];
    assert_outvoted(&run_with_late_detection(&[(4, Copies::Three)], &faults), Primary);
}

/// The vote waits for a long step only while its member answers.
#[test]
fn long_step_of_a_dead_member_does_not_prolong_a_vote() {
    let faults = [
        plan_fault(DAMAGE_TIME, Backup, Fault::Drift, 0),
        plan_fault(DAMAGE_TIME + 3_000, Backup, Fault::Drift, 0),
        plan_fault(DAMAGE_TIME + 3_050, Spare, Fault::Crash, 0),
    ];
    let outcomes =
        run_with_plan(&FOUR_MEMBERS, &faults, |plan| plan.slow_tick = Some((105, 2 * SECOND)));
    assert_intact_primary(&outcomes);
    // The tick takes up to 2.4 s.
    assert_freeze(&outcomes, 4_000);
}

#[test]
fn primary_that_drifts_in_every_tick_can_migrate() {
    for (host_count, destination) in [(3, None), (5, None), (5, Some(4))] {
        let faults = [
            plan_fault(DAMAGE_TIME, Primary, Fault::PersistentDrift, 20_000),
            plan_fault(DAMAGE_TIME + 1_000, Primary, Fault::Migrate { destination }, 15_000),
        ];
        let layouts = [Copies::Four, Copies::Three, Copies::Pages].map(|it| (host_count, it));
        assert_each(&run_layouts(&layouts, &faults), |it| {
            let primary = it.records[0].member_hosts[0];
            let initial_hosts = &it.get_initial_record().member_hosts;
            let is_exchange =
                host_count == 3 || destination.is_some_and(|host| initial_hosts.contains(&host));
            it.records.iter().any(|record| {
                record.stored_at < (DAMAGE_TIME + 15_500) * MILLISECOND
                    && !record.member_hosts[..2].contains(&primary)
                    && (is_exchange || !record.member_hosts.contains(&primary))
                    && destination.is_none_or(|host| record.member_hosts.contains(&host))
            })
        });
    }
}

#[test]
fn copy_of_a_damaged_primary_does_not_outvote_the_former_backup_that_has_returned() {
    for (layout, pause_count) in [((4, Copies::Three), 1), ((6, Copies::Four), 2)] {
        // The match has all its members by then, and its digests reach the last slice after 30 s.
        let mut faults = vec![plan_fault(10_000, Primary, Fault::DamageMemory, 0)];
        faults.extend(
            (0..pause_count)
                .map(|index| plan_fault(10_010 + 7_000 * index, Backup, Fault::Pause, 5_000)),
        );
        let outcomes = run_with_plan(&[layout], &faults, |it| it.memory_bytes = 128 * MEBIBYTE);
        assert_majority_wins(&outcomes);
    }
}

#[test]
fn another_member_takes_over_if_the_winner_of_a_vote_fails() {
    let failures =
        [Fault::Crash, Fault::KillProcess, Fault::Pause, Fault::StopProcess, Fault::SpinProcess];
    for damage in [Fault::Drift, Fault::DamageMemory, Fault::CrashProgram] {
        for failure in failures {
            let faults = [
                plan_fault(DAMAGE_TIME, Primary, damage, 0),
                aim_after_damage(Stage::ClaimSent, plan_fault(0, Backup, failure, 5_000)),
            ];
            let outcomes = run_layouts(&FOUR_MEMBERS, &faults);
            assert_intact_primary(&outcomes);
            assert_freeze(&outcomes, 2_000);
            let outcomes = run_layouts(&THREE_MEMBERS, &faults);
            assert_intact_primary(&outcomes);
            // One result stands against one until the winner returns, or has been silent for 15 s.
            let max_milliseconds = match failure {
                Fault::Crash => 15_500,
                Fault::Pause | Fault::SpinProcess => 5_200,
                _ => 2_000,
            };
            assert_freeze(&outcomes, max_milliseconds);
        }
    }
}

#[test]
fn intact_state_wins_if_the_backup_fails_before_the_third_member_has_answered() {
    for failure in [Fault::Crash, Fault::Pause] {
        for absence in [Fault::Pause, ISOLATION] {
            let faults = [
                plan_fault(DAMAGE_TIME, Spare, absence, 2_000),
                plan_fault(DAMAGE_TIME + 100, Primary, Fault::Drift, 0),
                plan_fault(DAMAGE_TIME + 500, Backup, failure, 20_000),
            ];
            assert_intact_primary(&run_layouts(&[(3, Copies::Four)], &faults));
        }
    }
}

#[test]
fn intact_state_wins_if_the_backup_fails_while_the_third_member_runs_the_disputed_step() {
    let long_step =
        Fault::ProlongTick { step_count: 1, step_duration: SECOND * 3 / 10, is_preempted: false };
    let faults = [
        plan_fault(DAMAGE_TIME, Primary, Fault::Drift, 0),
        plan_fault(DAMAGE_TIME, Primary, long_step, 0),
        plan_fault(DAMAGE_TIME, Backup, long_step, 0),
        plan_fault(DAMAGE_TIME, Spare, long_step, 0),
        plan_fault(DAMAGE_TIME + 480, Backup, Fault::KillProcess, 0),
    ];
    assert_intact_primary(&run_layouts(&THREE_MEMBERS, &faults));
}

#[test]
fn vote_ends_when_the_stopped_copy_of_a_migration_continues() {
    let faults = [
        plan_fault(DAMAGE_TIME, Backup, Fault::Migrate { destination: None }, 500),
        aim_after_damage(Stage::CandidateCreated, plan_fault(0, Backup, Fault::Drift, 0)),
        aim_after_damage(Stage::CandidateCreated, plan_fault(0, Spare, Fault::StopProcess, 5_000)),
    ];
    let outcomes = run_layouts(&[(4, Copies::Pages)], &faults);
    assert_intact_primary(&outcomes);
    assert_freeze(&outcomes, 5_200);
}

#[test]
fn backup_that_is_never_idle_takes_over_after_a_vote_on_memory() {
    let faults = [plan_fault(2 * DAMAGE_TIME, Primary, Fault::DamageMemory, 0)];
    let outcomes = run_with_plan(&THREE_OR_FOUR_MEMBERS, &faults, |plan| {
        plan.step_duration = plan.tick_interval;
    });
    assert_outvoted(&outcomes, Primary);
}

#[test]
fn players_replace_a_primary_without_the_arbiter_after_a_tied_vote() {
    let create_partition = |remote| Fault::Network(remote, Direction::Both, Impairment::PARTITION);
    let faults = [
        plan_fault(DAMAGE_TIME, Primary, create_partition(Remote::Arbiter), 8_000),
        plan_fault(DAMAGE_TIME, Primary, create_partition(Remote::Players), 8_000),
        plan_fault(DAMAGE_TIME, Primary, Fault::Drift, 0),
    ];
    assert_freeze(&run_layouts(&[(3, Copies::Pages)], &faults), 3_000);
}

/// No commit quorum can hold the start entry of the successor, and no host is free for a copy.
#[test]
fn outvoted_follower_is_overwritten_after_the_crash_of_the_third_member() {
    for delay in (0..1_500).step_by(250) {
        let faults = [
            plan_fault(DAMAGE_TIME, Primary, Fault::PersistentDrift, 2_000),
            plan_fault(DAMAGE_TIME + 100 + delay, Primary, Fault::Crash, 0),
        ];
        assert_freeze(&run_layouts(&[(3, Copies::Four)], &faults), 18_000);
    }
}

#[test]
fn winner_of_a_vote_that_stops_in_any_phase_of_a_tick_delays_the_match_for_at_most_2_s() {
    for time in (DAMAGE_TIME..DAMAGE_TIME + 50).step_by(5) {
        let faults = [
            plan_fault(time, Primary, Fault::Drift, 0),
            aim_after_damage(Stage::ClaimSent, plan_fault(0, Backup, Fault::StopProcess, 5_000)),
        ];
        let outcomes =
            run_with_plan(&THREE_OR_FOUR_MEMBERS, &faults, |it| it.wakes_on_input = true);
        assert_intact_primary(&outcomes);
        assert_freeze(&outcomes, 2_000);
    }
}
