//! The racks of the members after each fault. `Property::Placement` checks the end of each run too.

use std::collections::BTreeSet;

use understudy_sim::Outcome;
use understudy_sim::scenario::Target::{Backup, Host, Primary, Spare};
use understudy_sim::scenario::{
    Copies, Direction, Fault, Impairment, MEBIBYTE, PlannedFault, Remote, Scenario, Stage,
};
use understudy_sim::time::MILLISECOND;

use crate::plans::{ISOLATION, SETTLED_TIME, aim_fault, plan_fault};
use crate::variants::{assert_each, assert_freeze, can_lose_any_domain, run_choices};

const MIGRATION: Fault = Fault::Migrate { destination: None };

fn count_racks(hosts: &[usize], rack_count: usize) -> usize {
    hosts.iter().map(|host| host % rack_count).collect::<BTreeSet<_>>().len()
}

/// Runs `faults` on a match that aims for four members.
#[track_caller]
fn run_in_racks(
    (host_count, rack_count): (usize, usize),
    faults: &[PlannedFault],
    configure: impl Fn(&mut Scenario),
) -> Vec<Outcome> {
    run_choices(&[Copies::Four], host_count, faults, |scenario| {
        scenario.cluster.rack_count = rack_count;
        configure(scenario);
    })
}

#[track_caller]
fn assert_separate_members(outcomes: &[Outcome], rack_count: usize) {
    assert_each(outcomes, |it| {
        it.records.iter().all(|record| can_lose_any_domain(&record.member_hosts, rack_count))
    });
}

#[test]
fn repairs_for_drift_or_a_preemption_keep_the_members_in_separate_racks() {
    let faults = [plan_fault(SETTLED_TIME, Primary, Fault::PersistentDrift, 3_000)];
    for cluster in [(4, 3), (6, 3), (4, 2)] {
        let mut outcomes = run_in_racks(cluster, &faults, |_| {});
        outcomes.extend(run_in_racks(cluster, &[], |it| it.matches[0].preemption_tick = Some(30)));
        assert_each(&outcomes, |it| it.drift_count + it.preemption_count > 0);
        assert_separate_members(&outcomes, cluster.1);
    }
}

#[test]
fn no_fault_of_one_member_leaves_the_others_in_one_rack() {
    for cluster in [(4, 3), (4, 2)] {
        for target in [Primary, Backup] {
            for fault in [
                Fault::Crash,
                Fault::KillProcess,
                ISOLATION,
                MIGRATION,
                Fault::CrashProgram,
                Fault::Drift,
                Fault::DamageMemory,
            ] {
                let faults = [plan_fault(SETTLED_TIME, target, fault, 1_000)];
                let outcomes = run_in_racks(cluster, &faults, |_| {});
                assert_separate_members(&outcomes, cluster.1);
                assert_freeze(&outcomes, 200);
            }
        }
    }
}

#[test]
fn failover_does_not_wait_for_the_second_member_in_the_lost_rack() {
    for rack in 0..2 {
        let faults =
            [rack, rack + 2].map(|host| plan_fault(SETTLED_TIME, Host(host), Fault::Crash, 0));
        assert_freeze(&run_in_racks((4, 2), &faults, |_| {}), 120);
    }
}

/// The loss of a rack with three of four members would leave no seal quorum.
#[test]
fn match_has_three_members_if_a_fourth_would_be_the_third_in_a_rack() {
    let faults = [plan_fault(SETTLED_TIME, Host(1), Fault::Crash, 0)];
    assert_each(&run_in_racks((5, 2), &faults, |_| {}), |it| {
        it.member_hosts.len() == 3 && count_racks(&it.member_hosts, 2) == 2
    });
}

#[test]
fn third_member_returns_to_a_rack_that_has_no_room_for_a_fourth() {
    let mut faults =
        Vec::from_iter((0..6).map(|host| plan_fault(0, Host(host), Fault::ReserveMemory(82), 0)));
    faults.push(plan_fault(SETTLED_TIME + 1_000, Spare, Fault::Crash, 3_000));
    let outcomes =
        run_in_racks((6, 3), &faults, |it| it.matches[0].start_at = Some(1_500 * MILLISECOND));
    assert_each(&outcomes, |it| count_racks(&it.member_hosts, 3) == 3);
}

#[test]
fn successor_of_any_member_restores_all_three_racks() {
    for target in [Primary, Backup, Spare] {
        let outcomes =
            run_in_racks((6, 3), &[plan_fault(SETTLED_TIME, target, Fault::Crash, 0)], |_| {});
        assert_each(&outcomes, |it| count_racks(&it.member_hosts, 3) == 3);
    }
}

#[test]
fn match_in_two_racks_moves_a_member_to_a_third_that_opens() {
    let mut faults = Vec::from([2, 5].map(|host| plan_fault(0, Host(host), Fault::Cordon, 4_000)));
    // The run continues until the next search and its copy are complete.
    faults.push(plan_fault(12_000, Primary, Fault::StallTransfers, 0));
    let outcomes = run_in_racks((6, 3), &faults, |_| {});
    assert_each(&outcomes, |it| count_racks(&it.member_hosts, 3) == 3);
    assert_freeze(&outcomes, 50);
}

#[test]
fn members_share_racks_while_copies_to_the_third_rack_fail() {
    let mut faults = Vec::new();
    for host in [2, 5, 8] {
        faults.push(plan_fault(0, Host(host), Fault::Cordon, 4_200));
        faults.push(plan_fault(2_000, Host(host), Fault::StallTransfers, 50_000));
    }
    faults.extend([4_000, 4_100].map(|time| plan_fault(time, Spare, Fault::Crash, 0)));
    faults.push(plan_fault(40_000, Backup, Fault::Crash, 0));
    assert_each(&run_in_racks((9, 3), &faults, |_| {}), |it| it.page_bytes.foreground == 0);
}

#[test]
fn host_that_refuses_a_fourth_member_is_skipped_although_it_has_the_only_free_rack() {
    for host in 1..4 {
        let faults = [plan_fault(0, Host(host), Fault::RefuseSecondSpares, 0)];
        assert_each(&run_in_racks((5, 4), &faults, |_| {}), |it| it.member_hosts.len() == 4);
    }
}

/// Runs the faults of `plan_faults` at many phases of a tick.
#[track_caller]
fn run_at_each_phase(cluster: (usize, usize), plan_faults: impl Fn(u64) -> Vec<PlannedFault>) {
    for time in (SETTLED_TIME..SETTLED_TIME + 270).step_by(27) {
        let outcomes = run_in_racks(cluster, &plan_faults(time), |scenario| {
            scenario.cluster.link_bytes_per_second = 1_200 * MEBIBYTE;
            // Only the console has output then, in every eighth tick.
            scenario.matches[0].player_count = 0;
        });
        assert_separate_members(&outcomes, cluster.1);
        assert_each(&outcomes, |it| count_racks(&it.member_hosts, cluster.1) == cluster.1);
    }
}

#[test]
fn members_stay_separate_if_all_drift_during_a_takeover() {
    run_at_each_phase((4, 2), |time| {
        vec![
            plan_fault(time, Primary, Fault::Crash, 0),
            aim_fault(Stage::Sealed, Backup, Fault::PersistentDrift, 1_000),
        ]
    });
}

#[test]
fn members_stay_separate_after_a_vote_in_which_the_primary_cannot_hear_one() {
    let partition = Fault::Network(Remote::Host(Spare), Direction::Inbound, Impairment::PARTITION);
    run_at_each_phase((6, 3), |time| {
        vec![
            plan_fault(time, Primary, partition, 2_000),
            plan_fault(time + 60, Primary, Fault::Drift, 0),
        ]
    });
}

#[test]
fn match_in_one_rack_recovers_from_a_crash_and_a_simultaneous_drift() {
    let faults = [
        plan_fault(SETTLED_TIME, Spare, Fault::Crash, 0),
        plan_fault(SETTLED_TIME, Backup, Fault::Drift, 0),
    ];
    assert_each(&run_in_racks((3, 1), &faults, |_| {}), |it| it.member_hosts.len() >= 2);
}

#[test]
fn migration_that_is_withdrawn_at_any_time_keeps_the_members_separate() {
    for duration in (10..100).step_by(3) {
        let faults = [plan_fault(SETTLED_TIME, Primary, MIGRATION, duration)];
        let outcomes = run_in_racks((5, 2), &faults, |it| it.cluster.latency = 3 * MILLISECOND);
        assert_separate_members(&outcomes, 2);
    }
}

#[test]
fn members_stay_separate_if_the_only_one_in_its_rack_drifts_twice() {
    let faults = [(0, Spare), (1_000, Spare), (2_000, Backup)]
        .map(|(delay, target)| plan_fault(SETTLED_TIME + delay, target, Fault::Drift, 0));
    let outcomes = run_in_racks((4, 3), &faults, |it| it.matches[0].copies = Copies::Three);
    assert_separate_members(&outcomes, 3);
}
