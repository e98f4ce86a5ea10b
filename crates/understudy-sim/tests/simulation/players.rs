//! Takeovers that only the reports of players cause, and how players find a new primary.

use understudy_sim::scenario::Target::{Backup, Host, Primary, Seeder, Spare};
use understudy_sim::scenario::{
    Copies, Direction, Fault, Impairment, PlannedFault, Remote, Scenario, Stage, Trigger,
};
use understudy_sim::time::MILLISECOND;

use crate::plans::{SETTLED_TIME, START, plan_fault};
use crate::variants::{SEED_COUNT, assert_each, assert_freeze, run_variants, run_with_trace};
use crate::votes::{FOUR_MEMBERS, run_layouts};

#[test]
fn players_that_receive_nothing_cause_takeovers_with_backoff() {
    let partition = Fault::Network(Remote::Players, Direction::Outbound, Impairment::PARTITION);
    let faults = [0, 1, 2].map(|host| plan_fault(START, Host(host), partition, 14_000));
    for player_count in [1, 3] {
        let outcomes =
            run_variants(3, &faults, |scenario| scenario.matches[0].player_count = player_count);
        assert_each(&outcomes, |it| (1..=3).contains(&it.reconfiguration_count));
    }
}

#[test]
fn backup_takes_over_from_an_unreachable_primary_after_the_longest_backoff() {
    let partition = Fault::Network(Remote::Players, Direction::Outbound, Impairment::PARTITION);
    for outage_milliseconds in [10_000, 13_000] {
        let mut faults = [0, 1, 2, 3]
            .map(|host| plan_fault(START, Host(host), partition, outage_milliseconds))
            .to_vec();
        faults.push(plan_fault(START + outage_milliseconds - 1, Primary, partition, 10_000));
        let outcomes = run_variants(4, &faults, |scenario| scenario.matches[0].player_count = 3);
        assert_each(&outcomes, |outcome| {
            let stored_at = outcome.records.last().unwrap().stored_at / MILLISECOND - START;
            (outage_milliseconds..16_000).contains(&stored_at)
        });
    }
}

/// A client contacts only the hosts of its route for 1.5 s.
#[test]
fn followers_redirect_the_players_to_a_successor_outside_the_route() {
    let faults = [
        plan_fault(SETTLED_TIME, Backup, Fault::KillProcess, 0),
        plan_fault(SETTLED_TIME, Spare, Fault::KillProcess, 0),
        plan_fault(SETTLED_TIME, Primary, Fault::Crash, 0),
    ];
    assert_freeze(&run_layouts(&FOUR_MEMBERS, &faults), 400);
}

/// The race of seed 26497. The primary plays on, and the record names the dead member.
#[test]
fn player_joins_after_the_target_of_a_hand_over_has_died_with_its_claim_stored() {
    let not_before = SETTLED_TIME * MILLISECOND;
    let trigger = Trigger::Stage { stage: Stage::ClaimSent, not_before, delay: 0 };
    let faults = [
        plan_fault(SETTLED_TIME, Primary, Fault::Migrate { destination: None }, 100),
        PlannedFault { trigger, ..plan_fault(0, Seeder, Fault::Crash, 0) },
    ];
    // A join does not count as a fault.
    for seed in 0..SEED_COUNT {
        let join = plan_fault(SETTLED_TIME + 400, Host(0), Fault::Join, 0);
        let mut scenario = Scenario::new(seed, 4, [&faults[..], &[join]].concat());
        scenario.matches[0].copies = Copies::Four;
        assert_eq!(run_with_trace(scenario).unwrap().takeover_count, 2);
    }
}

/// The new primary finishes a slow tick before its first release, and the players report that silence.
#[test]
fn reports_on_a_freeze_that_has_ended_cause_no_takeover() {
    let outcomes = run_variants(3, &[plan_fault(START, Primary, Fault::Crash, 0)], |scenario| {
        scenario.matches[0].copies = Copies::Three;
        scenario.matches[0].slow_tick = Some((8, 2_600 * MILLISECOND));
    });
    assert_each(&outcomes, |it| it.takeover_count == 1);
}
