//! The verdict on an overdue host: how soon it comes, what it needs, and what a false one costs.

use understudy_sim::Outcome;
use understudy_sim::scenario::Target::{Backup, Primary};
use understudy_sim::scenario::{Copies, Direction, Fault, Impairment, Remote, Scenario};
use understudy_sim::time::{MICROSECOND, SECOND};

use crate::plans::{SETTLED_TIME, plan_fault};
use crate::variants::{assert_each, assert_freeze, run_choices};

/// Runs `fault` of the primary at four phases of a tick, with the delays of one data centre.
fn run_phases(
    copies: Copies,
    fault: Fault,
    duration: u64,
    configure: impl Fn(&mut Scenario),
) -> Vec<Outcome> {
    let run_phase = |phase| {
        let faults = [plan_fault(SETTLED_TIME + phase, Primary, fault, duration)];
        run_choices(&[copies], 5, &faults, |scenario| {
            (scenario.cluster.latency, scenario.cluster.player_latency) =
                (200 * MICROSECOND, 200 * MICROSECOND);
            configure(scenario);
        })
    };
    [0, 8, 17, 25].into_iter().flat_map(run_phase).collect()
}

#[test]
fn crash_of_the_primary_freezes_a_match_for_at_most_70_ms() {
    for (wakes_on_input, answers_inputs) in [(false, false), (true, false), (true, true)] {
        let outcomes = run_phases(Copies::Four, Fault::Crash, 0, |scenario| {
            let plan = &mut scenario.matches[0];
            (plan.wakes_on_input, plan.answers_inputs) = (wakes_on_input, answers_inputs);
        });
        assert_freeze(&outcomes, 70);
    }
}

#[test]
fn false_verdict_rarely_costs_a_copy_and_freezes_no_longer_than_a_crash() {
    let run_pause = |duration| run_phases(Copies::Four, Fault::Pause, duration, |_| {});
    let outcomes: Vec<_> = [22, 26, 30, 40].into_iter().flat_map(run_pause).collect();
    assert_each(&outcomes, |it| it.reconfiguration_count <= 1 && it.page_bytes.foreground == 0);
    assert_freeze(&outcomes, 70);
    // A primary that runs a step just before it is sealed needs the pages that have changed.
    let copy_count = outcomes.iter().filter(|it| it.page_bytes.since_first_fault > 0).count();
    let takeover_count = outcomes.iter().filter(|it| it.takeover_count == 1).count();
    println!("{copy_count} copies after {takeover_count} takeovers");
    assert!(takeover_count >= 40 && copy_count * 5 <= takeover_count);
}

#[test]
fn overdue_host_keeps_a_primary_that_answers() {
    let impairment = Impairment { drops_heartbeats: true, ..Impairment::default() };
    let fault = Fault::Network(Remote::All, Direction::Both, impairment);
    for tick_rate in [5, 30] {
        let outcomes = run_phases(Copies::Four, fault, 38, |scenario| {
            scenario.matches[0].tick_interval = SECOND / tick_rate;
        });
        assert_each(&outcomes, |it| it.reconfiguration_count == 0);
    }
}

#[test]
fn overdue_host_keeps_a_primary_without_players_or_with_fewer_than_four_members() {
    for (copies, player_count) in [(Copies::Four, 0), (Copies::Three, 2), (Copies::Two, 2)] {
        let outcomes =
            run_phases(copies, Fault::Pause, 38, |it| it.matches[0].player_count = player_count);
        assert_each(&outcomes, |it| it.reconfiguration_count == 0);
    }
}

#[test]
fn host_that_is_overdue_for_one_follower_keeps_its_primary() {
    let fault = Fault::Network(Remote::Host(Backup), Direction::Both, Impairment::PARTITION);
    assert_each(&run_phases(Copies::Four, fault, 200, |_| {}), |it| it.reconfiguration_count == 0);
}
