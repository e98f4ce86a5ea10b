//! The freeze and the pages that faults cost a match of three members. Its third is the spare.

use understudy_sim::scenario::Target::{Backup, Candidate, Member, Primary, Spare};
use understudy_sim::scenario::{
    Copies, Direction, Fault, Impairment, MEBIBYTE, PlannedFault, Remote, Scenario, Stage,
};
use understudy_sim::time::MILLISECOND;
use understudy_sim::{Outcome, run_scenario};

use crate::plans::{ISOLATION, PAIR_PARTITION, aim_fault, plan_fault};
use crate::variants::{
    SEED_COUNT, assert_each, assert_failovers, assert_freeze, assert_reconfigurations, run_choices,
    run_variants,
};

const MEMORY_BYTES: u64 = 32 * MEBIBYTE;
const CHANGING_BYTES: u64 = 2 * MEBIBYTE;

/// A time between two ticks at which the match of `configure_match` has a spare.
pub const START: u64 = 1_510;

/// An absence that ends before a copy for another spare starts.
const SHORT_ABSENCE: u64 = 250;

/// Makes a whole snapshot take 320 ms, and the changed pages 20 ms.
fn configure_match(scenario: &mut Scenario) {
    let plan = &mut scenario.matches[0];
    (plan.memory_bytes, plan.changing_bytes) = (MEMORY_BYTES, CHANGING_BYTES);
    plan.copies = Copies::Three;
}

#[track_caller]
pub fn run_with_replay(faults: &[PlannedFault]) -> Vec<Outcome> {
    run_choices(&[Copies::Three], 6, faults, configure_match)
}

#[track_caller]
fn assert_no_foreground_pages(outcomes: &[Outcome]) {
    assert_each(outcomes, |it| it.page_bytes.foreground == 0);
}

/// Asserts that the match ends with the hosts that it had before its first change.
#[track_caller]
fn assert_members_return(outcomes: &[Outcome]) {
    assert_failovers(outcomes, 1);
    assert_each(outcomes, |it| {
        it.get_initial_record().member_hosts.iter().all(|host| it.member_hosts.contains(host))
    });
}

#[test]
fn failover_sends_no_pages() {
    for target in [Primary, Backup] {
        for fault in [Fault::Crash, Fault::KillProcess, Fault::Pause, ISOLATION] {
            let outcomes = run_with_replay(&[plan_fault(START, target, fault, 2_000)]);
            assert_each(&outcomes, |it| it.takeover_count == u64::from(target == Primary));
            assert_no_foreground_pages(&outcomes);
            assert_freeze(&outcomes, 120);
        }
    }
}

#[test]
fn at_most_three_round_trips_to_the_spare_follow_the_verdict() {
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
        // Each round trip adds 6 ms: the poll, the seal and the first commit.
        let [near, far] = [0, 3].map(measure_freeze);
        assert!(
            far < near + 21 * MILLISECOND,
            "{lost:?} lost: mean freezes of {near} and {far} ns"
        );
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
        assert_members_return(&outcomes);
        assert_each(&outcomes, |it| it.page_bytes.since_first_fault == 0);
    }
}

#[test]
fn paused_spare_continues_without_a_copy() {
    let outcomes = run_with_replay(&[plan_fault(START, Spare, Fault::Pause, SHORT_ABSENCE)]);
    assert_members_return(&outcomes);
    assert_each(&outcomes, |it| it.page_bytes.since_first_fault == 0);
    // Every follower of three members must answer, so its removal takes a claim.
    assert_freeze(&outcomes, 120);
}

#[test]
fn primary_that_ran_ahead_becomes_the_spare_with_its_changed_pages() {
    let outcomes = run_with_replay(&[plan_fault(START, Primary, ISOLATION, SHORT_ABSENCE)]);
    assert_members_return(&outcomes);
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
fn members_that_race_both_stay() {
    // Both claims are in flight together.
    let delay = Impairment { delay: 30 * MILLISECOND, ..Impairment::default() };
    let slow_claims = Fault::Network(Remote::Arbiter, Direction::Outbound, delay);
    let outcomes = run_with_replay(&[
        plan_fault(START, Primary, slow_claims, 300),
        plan_fault(START, Backup, slow_claims, 300),
        plan_fault(START, Primary, PAIR_PARTITION, 300),
    ]);

    assert_no_foreground_pages(&outcomes);
    assert_freeze(&outcomes, 200);
    assert_members_return(&outcomes);
}

#[test]
fn spare_that_lags_catches_up_from_the_log_of_the_survivor() {
    let partition = Fault::Network(Remote::Host(Spare), Direction::Outbound, Impairment::PARTITION);
    for (target, fault) in [(Spare, Fault::StopProcess), (Primary, partition)] {
        let outcomes = run_with_replay(&[
            plan_fault(START, target, fault, 300),
            plan_fault(START + 290, Primary, Fault::Crash, 0),
        ]);
        // A copy begins until a spare that the primary has removed offers itself.
        assert_each(&outcomes, |it| {
            it.page_bytes.foreground <= if target == Spare { 0 } else { CHANGING_BYTES }
        });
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
        assert_each(&outcomes, |it| it.page_bytes.foreground <= CHANGING_BYTES);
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
        assert_failovers(&outcomes, 1);
        assert_no_foreground_pages(&outcomes);
        assert_freeze(&outcomes, 300);
    }
}

#[test]
fn survivor_that_hears_nothing_after_a_claim_delays_the_match_only_for_that_time() {
    let partition = Fault::Network(Remote::Arbiter, Direction::Inbound, Impairment::PARTITION);
    for duration in [600, 1_500] {
        let faults = [
            plan_fault(START, Primary, Fault::Crash, 0),
            aim_fault(Stage::ClaimSent, Candidate, partition, 2_000),
            aim_fault(Stage::ClaimSent, Candidate, Fault::DropMessages, duration),
        ];
        let outcomes = run_variants(3, &faults, |it| it.matches[0].copies = Copies::Three);
        assert_freeze(&outcomes, duration + 250);
    }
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
            it.matches[0].copies = Copies::Pages;
            it.cluster.link_bytes_per_second = 1_192 * MEBIBYTE;
        });
        assert_each(&outcomes, |it| it.longest_gap > 350 * MILLISECOND);
        assert_freeze(&outcomes, 500);
    }
}

#[test]
fn death_at_any_time_after_a_hang_of_the_spare_costs_at_most_its_detection_and_one_copy() {
    for target in [Primary, Backup] {
        for delay in [0, 150, 450, 900, 1_500] {
            let outcomes = run_with_replay(&[
                plan_fault(START, Spare, Fault::StopProcess, 5_000),
                plan_fault(START + delay, target, Fault::Crash, 0),
            ]);
            // A replacement is ready for a late death.
            assert_freeze(&outcomes, if delay >= 900 { 120 } else { 800 });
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
        let destination = Some(run_faults(Vec::new()).member_hosts[2]);
        for target in [Primary, Member(1)] {
            let outcome =
                run_faults(vec![plan_fault(START, target, Fault::Migrate { destination }, 1_000)]);
            assert_eq!(Some(outcome.member_hosts[1]), destination);
            assert_eq!(outcome.list_changes()[0].page_bytes.since_first_fault, 0, "{outcome:?}");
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
    assert_each(&outcomes, |it| {
        it.member_hosts.iter().any(|host| host % RACK_COUNT != it.member_hosts[0] % RACK_COUNT)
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
            plan.copies = Copies::Four;
        });
    assert_failovers(&outcomes, 1);
    assert_no_foreground_pages(&outcomes);
}
