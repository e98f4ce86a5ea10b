//! The freeze and the pages that each use of a replaying spare costs.

use understudy_protocol::records::ReconfigurationCause;
use understudy_sim::scenario::Target::{Backup, Candidate, Primary, Spare};
use understudy_sim::scenario::{
    Direction, Fault, Impairment, MEBIBYTE, PlannedFault, Remote, Scenario, SpareDamage, SpareMode,
    Stage, Trigger,
};
use understudy_sim::time::MILLISECOND;
use understudy_sim::{Outcome, run_scenario};

use crate::plans::{ISOLATION, PAIR_PARTITION, aim_fault, plan_fault};
use crate::variants::{
    SEED_COUNT, assert_each, assert_freeze, assert_reconfigurations, run_variants,
};

const MEMORY_BYTES: u64 = 32 * MEBIBYTE;
const CHANGING_BYTES: u64 = 2 * MEBIBYTE;

/// A time between two ticks at which the match of `configure_match` has a spare.
const START: u64 = 1_510;

/// An absence that ends before a copy for another spare starts.
const SHORT_ABSENCE: u64 = 250;

/// Makes a whole snapshot take 320 ms, and the changed pages 20 ms.
fn configure_match(scenario: &mut Scenario) {
    let plan = &mut scenario.matches[0];
    (plan.memory_bytes, plan.changing_bytes) = (MEMORY_BYTES, CHANGING_BYTES);
    plan.spare_mode = SpareMode::Replay;
}

#[track_caller]
fn run_with_replay(faults: &[PlannedFault]) -> Vec<Outcome> {
    run_variants(6, faults, configure_match)
}

#[track_caller]
fn assert_no_foreground_pages(outcomes: &[Outcome]) {
    assert_each(outcomes, |it| it.page_bytes.foreground == 0);
}

/// Asserts that the member that the first reconfiguration has replaced is the spare at the end.
#[track_caller]
fn assert_replaced_member_is_spare(outcomes: &[Outcome]) {
    assert_reconfigurations(outcomes, 1);
    assert_each(outcomes, |it| it.spare_host == it.records[1].replaced_host);
}

#[test]
fn failover_sends_no_pages() {
    for target in [Primary, Backup] {
        for fault in [Fault::Crash, Fault::KillProcess, Fault::Pause, ISOLATION] {
            let outcomes = run_with_replay(&[plan_fault(START, target, fault, 2_000)]);
            assert_reconfigurations(&outcomes, 1);
            assert_no_foreground_pages(&outcomes);
            assert_freeze(&outcomes, 120);
        }
    }
}

#[test]
fn no_round_trip_to_the_spare_follows_the_verdict() {
    let create_delay = |remote, milliseconds| {
        let impairment = Impairment { delay: milliseconds * MILLISECOND, ..Impairment::default() };
        Fault::Network(remote, Direction::Both, impairment)
    };
    for (lost, survivor) in [(Primary, Backup), (Backup, Primary)] {
        let measure_freeze = |spare_delay| {
            // The claim outlasts a lease. The crash is between two ticks, so the backup holds no update.
            let outcomes = run_with_replay(&[
                plan_fault(START - 1, survivor, create_delay(Remote::Arbiter, 30), 1_000),
                plan_fault(
                    START - 1,
                    survivor,
                    create_delay(Remote::Host(Spare), spare_delay),
                    1_000,
                ),
                plan_fault(START, lost, Fault::Crash, 0),
            ]);
            outcomes.iter().map(|it| it.longest_gap).sum::<u64>() / outcomes.len() as u64
        };
        // Each round trip would add 6 ms.
        let [near, far] = [0, 3].map(measure_freeze);
        assert!(far < near + 3 * MILLISECOND, "{lost:?} lost: mean freezes of {near} and {far} ns");
    }
}

#[test]
fn spare_of_a_withdrawn_suspicion_can_be_replaced() {
    // The backup suspects the primary, and its release is lost.
    let faults = [
        plan_fault(START, Primary, Fault::Pause, 35),
        plan_fault(
            START + 33,
            Backup,
            Fault::Network(Remote::Host(Spare), Direction::Outbound, Impairment::PARTITION),
            10,
        ),
        plan_fault(START + 600, Spare, Fault::Drift, 0),
    ];
    let outcomes = run_with_replay(&faults);
    assert_reconfigurations(&outcomes, 0);
    assert_each(&outcomes, |it| it.page_bytes.since_first_fault == CHANGING_BYTES);
}

#[test]
fn paused_member_whose_log_is_a_prefix_becomes_the_spare_without_a_copy() {
    for target in [Primary, Backup] {
        let outcomes = run_with_replay(&[plan_fault(START, target, Fault::Pause, SHORT_ABSENCE)]);
        assert_replaced_member_is_spare(&outcomes);
        assert_each(&outcomes, |it| it.page_bytes.since_first_fault == 0);
    }
}

#[test]
fn paused_spare_continues_without_a_copy() {
    let outcomes = run_with_replay(&[plan_fault(START, Spare, Fault::Pause, SHORT_ABSENCE)]);
    assert_reconfigurations(&outcomes, 0);
    assert_each(&outcomes, |it| it.page_bytes.since_first_fault == 0);
    assert_freeze(&outcomes, 50);
}

#[test]
fn primary_that_ran_ahead_becomes_the_spare_with_its_changed_pages() {
    let outcomes = run_with_replay(&[plan_fault(START, Primary, ISOLATION, SHORT_ABSENCE)]);
    assert_replaced_member_is_spare(&outcomes);
    assert_no_foreground_pages(&outcomes);
    assert_each(&outcomes, |it| it.page_bytes.since_first_fault == CHANGING_BYTES);
}

#[test]
fn paused_follower_that_has_drifted_becomes_the_spare_with_its_changed_pages() {
    for target in [Backup, Spare] {
        let outcomes = run_with_replay(&[
            plan_fault(START, target, Fault::Pause, SHORT_ABSENCE),
            plan_fault(START + 1, target, Fault::Drift, 0),
        ]);
        assert_no_foreground_pages(&outcomes);
        assert_each(&outcomes, |it| it.page_bytes.since_first_fault == CHANGING_BYTES);
    }
}

#[test]
fn members_that_race_name_the_same_spare() {
    let expected_hosts = run_with_replay(&[]).into_iter().map(|it| it.spare_host);
    // Both members seal, and both claims are in flight together.
    let delay = Impairment { delay: 30 * MILLISECOND, ..Impairment::default() };
    let slow_claims = Fault::Network(Remote::Arbiter, Direction::Outbound, delay);
    let outcomes = run_with_replay(&[
        plan_fault(START, Primary, slow_claims, 300),
        plan_fault(START, Backup, slow_claims, 300),
        plan_fault(START, Primary, PAIR_PARTITION, 300),
    ]);
    assert_reconfigurations(&outcomes, 1);
    assert_no_foreground_pages(&outcomes);
    assert_freeze(&outcomes, 200);
    assert!(outcomes.iter().map(|it| Some(it.records[1].member_hosts[1])).eq(expected_hosts));
}

#[test]
fn spare_that_lags_catches_up_from_the_log_of_the_survivor() {
    let partition = Fault::Network(Remote::Host(Spare), Direction::Outbound, Impairment::PARTITION);
    for (target, fault) in [(Spare, Fault::StopProcess), (Primary, partition)] {
        let outcomes = run_with_replay(&[
            plan_fault(START, target, fault, 300),
            plan_fault(START + 290, Primary, Fault::Crash, 0),
        ]);
        assert_no_foreground_pages(&outcomes);
        assert_freeze(&outcomes, 120);
    }
}

#[test]
fn spare_that_drifts_just_before_a_crash_needs_only_its_changed_pages() {
    for target in [Primary, Backup] {
        let outcomes = run_with_replay(&[
            plan_fault(START - 1, Spare, Fault::Drift, 0),
            plan_fault(START, target, Fault::Crash, 0),
        ]);
        assert_each(&outcomes, |it| it.page_bytes.foreground == CHANGING_BYTES);
        assert_freeze(&outcomes, 200);
    }
}

#[test]
fn spare_fetches_from_the_backup_a_file_of_the_crashed_primary() {
    for delay in (0..100).step_by(25) {
        let outcomes =
            run_variants(6, &[plan_fault(START + delay, Primary, Fault::Crash, 0)], |it| {
                configure_match(it);
                it.matches[0].ticks_per_file = Some(2);
            });
        assert_reconfigurations(&outcomes, 1);
        assert_no_foreground_pages(&outcomes);
        assert_freeze(&outcomes, 300);
    }
}

#[test]
fn backup_that_does_not_know_of_its_claim_is_never_used_as_a_spare() {
    let partition = Fault::Network(Remote::Arbiter, Direction::Inbound, Impairment::PARTITION);
    // The new primary has no third host, so it must seed the host of the backup that it has just named.
    for duration in [600, 1_500] {
        let faults = [
            plan_fault(START, Primary, Fault::Crash, 0),
            aim_fault(Stage::ClaimSent, Candidate, partition, 2_000),
            aim_fault(Stage::ClaimSent, Candidate, Fault::DropMessages, duration),
        ];
        let outcomes = run_variants(3, &faults, |it| it.matches[0].spare_mode = SpareMode::Replay);
        assert_each(&outcomes, |it| it.page_bytes.foreground > 0);
        assert_freeze(&outcomes, duration + 200);
    }
}

#[test]
fn stalled_spare_is_not_awaited_again_after_a_failed_transfer_to_its_host() {
    // After the slow tick, the spare counts as stalled only once it has been silent for 3 s.
    let trigger =
        Trigger::Stage { stage: Stage::SnapshotOrdered, not_before: 5_000 * MILLISECOND, delay: 0 };
    let stop = Fault::DamageSpare(SpareDamage::Spinning);
    let faults = [
        plan_fault(START, Primary, Fault::Crash, 0),
        plan_fault(3_400, Spare, stop, 0),
        PlannedFault { trigger, ..plan_fault(0, Spare, stop, 0) },
    ];
    let outcomes = run_variants(3, &faults, |scenario| {
        scenario.matches[0].spare_mode = SpareMode::Replay;
        scenario.matches[0].slow_tick = Some((8, 2_600 * MILLISECOND));
    });
    assert_freeze(&outcomes, 7_500);
}

#[test]
fn stalled_transfers_do_not_delay_a_failover_to_a_replaying_spare() {
    for (lost, survivor) in [(Primary, Backup), (Backup, Primary)] {
        let outcomes = run_with_replay(&[
            plan_fault(START - 1, Spare, Fault::StallTransfers, 5_000),
            plan_fault(START - 1, survivor, Fault::StallTransfers, 5_000),
            plan_fault(START, lost, Fault::Crash, 0),
        ]);
        assert_freeze(&outcomes, 120);
    }
}

#[test]
fn target_whose_transfers_stall_costs_at_most_500_ms() {
    for target in [Primary, Backup] {
        let faults = [
            plan_fault(START - 1, Spare, Fault::StallTransfers, 5_000),
            plan_fault(START, target, Fault::Crash, 0),
        ];
        let outcomes = run_variants(6, &faults, |it| {
            it.matches[0].spare_mode = SpareMode::Pages;
            it.cluster.link_bytes_per_second = 1_192 * MEBIBYTE;
        });
        assert_each(&outcomes, |it| it.longest_gap > 350 * MILLISECOND);
        assert_freeze(&outcomes, 500);
    }
}

#[test]
fn death_at_any_time_after_a_hang_of_the_spare_costs_at_most_500_ms() {
    for target in [Primary, Backup] {
        for delay in [0, 150, 450, 900] {
            let outcomes = run_with_replay(&[
                plan_fault(START, Spare, Fault::StopProcess, 5_000),
                plan_fault(START + delay, target, Fault::Crash, 0),
            ]);
            // A replacement is ready for a late death.
            assert_freeze(&outcomes, if delay >= 900 { 120 } else { 500 });
        }
    }
}

#[test]
fn migration_to_the_host_of_the_spare_copies_nothing() {
    for seed in 0..SEED_COUNT {
        let run_faults = |faults| {
            let mut scenario = Scenario::new(seed, 6, faults);
            configure_match(&mut scenario);
            run_scenario(scenario).unwrap()
        };
        let destination = run_faults(Vec::new()).spare_host;
        for target in [Primary, Backup] {
            let outcome =
                run_faults(vec![plan_fault(START, target, Fault::Migrate { destination }, 500)]);
            assert_eq!(Some(outcome.records[1].member_hosts[1]), destination);
            assert_eq!(outcome.records[1].page_bytes.since_first_fault, 0, "{outcome:?}");
            // A primary that has run a tick during the claim becomes the spare with its changed pages.
            let max_bytes = if target == Primary { 2 * CHANGING_BYTES } else { 0 };
            assert!(outcome.page_bytes.since_first_fault <= max_bytes, "{outcome:?}");
            assert_freeze(&[outcome], 70);
        }
    }
}

#[test]
fn members_that_share_a_rack_after_a_repair_are_separated() {
    const RACK_COUNT: usize = 2;
    let outcomes = [Primary, Backup].map(|target| {
        run_variants(6, &[plan_fault(START, target, Fault::Crash, 0)], |scenario| {
            configure_match(scenario);
            scenario.cluster.rack_count = RACK_COUNT;
        })
    });
    let outcomes = outcomes.concat();
    let is_in_one_rack = |hosts: &[usize]| hosts[0] % RACK_COUNT == hosts[1] % RACK_COUNT;
    // The spare shares its rack with one of the two members.
    let shared_count =
        outcomes.iter().filter(|it| is_in_one_rack(&it.records[1].member_hosts)).count();
    assert_eq!(shared_count, outcomes.len() / 2);
    assert_each(&outcomes, |it| match &it.records[1..] {
        [repair] => !is_in_one_rack(&repair.member_hosts),
        [_, migration] => {
            migration.cause == ReconfigurationCause::Migration
                && !is_in_one_rack(&migration.member_hosts)
        }
        _ => false,
    });
    assert_no_foreground_pages(&outcomes);
    assert_freeze(&outcomes, 120);
}

/// Such a match is the cheapest with pages, but nothing bounds what it writes before its next failover.
#[test]
fn auto_replays_a_match_that_computes_much_and_writes_little() {
    let outcomes =
        run_variants(6, &[plan_fault(6 * START, Primary, Fault::Crash, 0)], |scenario| {
            configure_match(scenario);
            let plan = &mut scenario.matches[0];
            (plan.step_duration, plan.changing_bytes) = (20 * MILLISECOND, MEBIBYTE / 8);
            plan.spare_mode = SpareMode::Auto;
        });
    assert_reconfigurations(&outcomes, 1);
    assert_no_foreground_pages(&outcomes);
}
