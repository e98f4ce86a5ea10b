//! Where the two spares are, and which of them becomes the backup. `Property::SeparateRacks` checks each claim too.

use understudy_sim::scenario::Target::{Backup, Host, Primary, Spare};
use understudy_sim::scenario::{
    Direction, Fault, Impairment, MEBIBYTE, PlannedFault, Remote, Scenario, SpareMode, Stage,
};
use understudy_sim::time::MILLISECOND;
use understudy_sim::{Outcome, generate_scenario, run_with_spinning_variant};

use crate::plans::{ISOLATION, SETTLED_TIME, aim_fault, plan_fault};
use crate::variants::{assert_each, assert_freeze, run_variants};

#[track_caller]
fn run_in_racks(
    (host_count, rack_count): (usize, usize),
    faults: &[PlannedFault],
    configure: impl Fn(&mut Scenario),
) -> Vec<Outcome> {
    let outcomes = run_variants(host_count, faults, |scenario| {
        scenario.cluster.rack_count = rack_count;
        // Each kind of spare would otherwise repeat the same run.
        scenario.seed += 100 * u64::from(scenario.matches[0].spare_mode == SpareMode::Pages);
        scenario.matches[0].spare_mode = SpareMode::Auto;
        configure(scenario);
    });
    assert_each(&outcomes, |it| {
        let mut members = it.records.iter().map(|record| &record.member_hosts);
        it.reconfiguration_count > 0
            && members.all(|hosts| hosts[0] % rack_count != hosts[1] % rack_count)
    });
    outcomes
}

#[test]
fn repairs_for_drift_keep_the_members_in_separate_racks() {
    for cluster in [(4, 3), (6, 3), (4, 2)] {
        run_in_racks(
            cluster,
            &[plan_fault(SETTLED_TIME, Primary, Fault::PersistentDrift, 3_000)],
            |_| {},
        );
    }
}

#[test]
fn repair_for_a_preemption_keeps_the_members_in_separate_racks() {
    for cluster in [(4, 3), (6, 3), (4, 2)] {
        run_in_racks(cluster, &[], |it| {
            it.matches[0].preemption_tick = Some(30);
        });
    }
}

#[test]
fn successor_of_either_member_is_the_spare_in_another_rack() {
    let migration = Fault::Migrate { destination: None };
    for cluster in [(4, 3), (4, 2)] {
        for target in [Primary, Backup] {
            for fault in [
                Fault::Crash,
                Fault::KillProcess,
                ISOLATION,
                migration,
                Fault::CrashProgram,
                Fault::Drift,
                Fault::DamageMemory,
            ] {
                let faults = [plan_fault(SETTLED_TIME, target, fault, 1_000)];
                assert_freeze(&run_in_racks(cluster, &faults, |_| {}), 200);
            }
        }
    }
}

#[test]
fn failover_does_not_wait_for_the_spare_in_the_lost_rack() {
    for rack in 0..2 {
        let faults =
            [rack, rack + 2].map(|host| plan_fault(SETTLED_TIME, Host(host), Fault::Crash, 0));
        let outcomes = run_variants(4, &faults, |scenario| {
            (scenario.cluster.rack_count, scenario.matches[0].spare_mode) = (2, SpareMode::Auto);
        });
        assert_freeze(&outcomes, 120);
    }
}

#[test]
fn migration_uses_the_second_spare_if_the_host_of_the_first_is_cordoned() {
    for rack_count in [1, 4] {
        let run_faults = |faults: &[PlannedFault]| {
            run_variants(4, faults, |it| {
                (it.cluster.rack_count, it.matches[0].spare_mode) = (rack_count, SpareMode::Auto);
            })
        };
        let outcomes = run_faults(&[
            plan_fault(SETTLED_TIME, Spare, Fault::CordonWithoutDrain, 0),
            plan_fault(SETTLED_TIME + 1_500, Backup, Fault::Migrate { destination: None }, 1_000),
        ]);
        for (outcome, undisturbed) in outcomes.iter().zip(run_faults(&[])) {
            assert_ne!(Some(outcome.records[1].member_hosts[1]), undisturbed.spare_host);
        }
    }
}

#[test]
fn spare_returns_to_a_third_rack_that_has_no_room_for_a_second_spare() {
    let mut faults = Vec::from_iter(
        (0..6).map(|host| plan_fault(SETTLED_TIME, Host(host), Fault::ReserveMemory(82), 0)),
    );
    faults.push(plan_fault(SETTLED_TIME + 1_000, Spare, Fault::Crash, 3_000));
    // The run continues until the copy is complete.
    faults.push(plan_fault(SETTLED_TIME + 4_000, Primary, Fault::StallTransfers, 0));
    let outcomes = run_variants(6, &faults, |it| {
        (it.cluster.rack_count, it.matches[0].spare_mode) = (3, SpareMode::Auto);
    });
    assert_each(&outcomes, |it| {
        it.records[0]
            .member_hosts
            .iter()
            .all(|host| Some(host % 3) != it.spare_host.map(|it| it % 3))
    });
}

/// `Property::SeparateRacks` checks the status. With three racks, the second spare is in that of a member.
#[test]
fn status_lists_no_inherited_spare_in_the_rack_of_a_member() {
    for target in [Primary, Backup, Spare] {
        run_variants(6, &[plan_fault(SETTLED_TIME, target, Fault::Crash, 0)], |it| {
            (it.cluster.rack_count, it.matches[0].spare_mode) = (3, SpareMode::Auto);
        });
    }
}

#[test]
fn match_with_two_spares_in_the_racks_of_its_members_copies_to_a_third_rack() {
    let mut faults = Vec::from([2, 5].map(|host| plan_fault(0, Host(host), Fault::Cordon, 4_000)));
    // The run continues until the next search and its copy are complete.
    faults.push(plan_fault(12_000, Primary, Fault::StallTransfers, 0));
    let outcomes = run_variants(6, &faults, |it| {
        (it.cluster.rack_count, it.matches[0].spare_mode) = (3, SpareMode::Auto);
    });
    assert_each(&outcomes, |it| it.spare_host.is_some_and(|host| host % 3 == 2));
}

/// The exclusion of each host of the third rack ends before the copy to the other has timed out.
#[test]
fn spare_goes_to_the_rack_of_a_member_while_copies_to_the_third_rack_fail() {
    let mut faults = Vec::new();
    for host in [2, 5, 8] {
        faults.push(plan_fault(0, Host(host), Fault::Cordon, 4_200));
        faults.push(plan_fault(2_000, Host(host), Fault::StallTransfers, 50_000));
    }
    faults.extend([4_000, 4_100].map(|time| plan_fault(time, Spare, Fault::Crash, 0)));
    faults.push(plan_fault(40_000, Backup, Fault::Crash, 0));
    let outcomes = run_variants(9, &faults, |it| {
        (it.cluster.rack_count, it.matches[0].spare_mode) = (3, SpareMode::Auto);
    });
    assert_each(&outcomes, |it| it.page_bytes.foreground == 0);
}

/// `Property::Recovery` requires a second spare, since four hosts would accept one.
#[test]
fn host_that_refuses_a_second_spare_is_skipped_although_it_has_the_only_free_rack() {
    for host in 1..4 {
        run_variants(5, &[plan_fault(0, Host(host), Fault::RefuseSecondSpares, 0)], |it| {
            (it.cluster.rack_count, it.matches[0].spare_mode) = (4, SpareMode::Auto);
        });
    }
}

/// Runs the faults of `plan_faults` at many phases of a tick, for `Property::SeparateRacks`.
#[track_caller]
fn run_at_each_phase(
    (host_count, rack_count): (usize, usize),
    spare_mode: SpareMode,
    plan_faults: impl Fn(u64) -> Vec<PlannedFault>,
) {
    for time in (SETTLED_TIME..SETTLED_TIME + 270).step_by(27) {
        run_variants(host_count, &plan_faults(time), |scenario| {
            let (cluster, plan) = (&mut scenario.cluster, &mut scenario.matches[0]);
            scenario.seed += 100 * u64::from(plan.spare_mode == SpareMode::Pages);
            (cluster.rack_count, cluster.link_bytes_per_second) = (rack_count, 1_200 * MEBIBYTE);
            // Only the console has output then, in every eighth tick.
            (plan.spare_mode, plan.player_count) = (spare_mode, 0);
        });
    }
}

/// The race of seed 219947. Only the spare in the rack of the backup has its state.
#[test]
fn takeover_passes_over_a_spare_in_another_rack_that_has_drifted() {
    run_at_each_phase((4, 2), SpareMode::Auto, |time| {
        vec![
            plan_fault(time, Primary, Fault::Crash, 0),
            aim_fault(Stage::Sealed, Backup, Fault::PersistentDrift, 1_000),
        ]
    });
}

/// The race of seed 230608.
#[test]
fn vote_passes_over_a_spare_in_another_rack_that_the_primary_cannot_hear() {
    let partition = Fault::Network(Remote::Host(Spare), Direction::Inbound, Impairment::PARTITION);
    run_at_each_phase((6, 3), SpareMode::Auto, |time| {
        vec![
            plan_fault(time, Primary, partition, 2_000),
            plan_fault(time + 60, Primary, Fault::Drift, 0),
        ]
    });
}

/// The race of seeds 43340 and 62453. The vote outlasts the time for which the checker remembers the crash.
#[test]
fn repair_in_one_rack_passes_over_a_spare_that_has_long_been_dead() {
    let faults = [
        plan_fault(SETTLED_TIME, Spare, Fault::Crash, 0),
        plan_fault(SETTLED_TIME, Backup, Fault::Drift, 0),
    ];
    run_variants(3, &faults, |it| it.cluster.rack_count = 1);
}

/// The race of seed 509279. The request ends while the backup acts on it.
#[test]
fn withdrawn_migration_does_not_name_the_spare_that_it_has_not_chosen() {
    for duration in 10..40 {
        let faults =
            [plan_fault(SETTLED_TIME, Primary, Fault::Migrate { destination: None }, duration)];
        run_variants(5, &faults, |it| {
            (it.cluster.rack_count, it.cluster.latency) = (2, 3 * MILLISECOND);
            it.matches[0].spare_mode = SpareMode::Auto;
        });
    }
}

#[track_caller]
fn run_generated_scenario(seed: u64) {
    assert_eq!(run_with_spinning_variant(generate_scenario(seed)).err(), None);
}

/// The spare drifts twice, so a repair copies to the rack of the backup, and its primary is partitioned.
#[test]
fn takeover_does_not_continue_a_copy_that_has_just_begun_in_its_own_rack() {
    run_generated_scenario(174_501);
}

/// A program that drifts in every tick gets a new spare directly before its output differs.
#[test]
fn recent_copy_in_the_rack_of_the_primary_does_not_displace_a_spare_in_another() {
    run_generated_scenario(186_202);
}

/// A repair for a preemption uses the second spare, and its claim is delayed.
#[test]
fn backup_that_competes_with_a_repair_knows_both_spares() {
    run_generated_scenario(630_395);
}

/// A former primary with a forked log offers itself during a takeover.
#[test]
fn offer_of_pages_in_another_rack_does_not_hide_the_second_spare() {
    run_generated_scenario(336_267);
}

/// The primary has just lost packets, and suspects all hosts when the vote begins.
#[test]
fn vote_waits_for_a_spare_in_another_rack_that_is_suspected_like_the_backup() {
    run_generated_scenario(481_024);
}

/// Both spares have just drifted when the primary crashes.
#[test]
fn backup_learns_of_the_pages_outside_its_rack() {
    run_generated_scenario(528_477);
}

/// The only other rack with an eligible host is that of the drifted backup.
#[test]
fn repair_prefers_the_host_of_the_backup_to_a_copy_that_has_just_begun_in_its_own_rack() {
    run_generated_scenario(746_043);
}

/// The operator has replaced the spare in the other rack, or the match has already ended.
#[test]
fn claim_passes_over_a_spare_that_has_retired_for_a_command() {
    [322_227, 631_331, 645_215].into_iter().for_each(run_generated_scenario);
}

/// A short partition has delayed that fetch by a retransmission timeout.
#[test]
fn vote_waits_for_a_spare_in_another_rack_that_fetches_a_file() {
    run_generated_scenario(628_981);
}

/// Both spares run a slow tick, and that in the other rack would finish it 100 ms later.
#[test]
fn seed_420988_keeps_the_members_in_separate_racks() {
    run_generated_scenario(420_988);
}

#[test]
fn repair_uses_the_only_other_rack_although_its_spare_has_drifted_twice() {
    let faults = [(0, Spare), (1_000, Spare), (2_000, Backup)]
        .map(|(delay, target)| plan_fault(SETTLED_TIME + delay, target, Fault::Drift, 0));
    let outcomes = run_variants(4, &faults, |it| {
        (it.cluster.rack_count, it.matches[0].spare_mode) = (3, SpareMode::Replay);
    });
    for hosts in outcomes.iter().map(|it| &it.records[1].member_hosts) {
        assert_ne!(hosts[0] % 3, hosts[1] % 3, "the members share a rack");
    }
}
