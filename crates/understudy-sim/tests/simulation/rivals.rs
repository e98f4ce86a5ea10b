//! Two members that have deposed each other in a partition, and a further fault of the winner.

use understudy_protocol::replication::TakeoverCause;
use understudy_sim::scenario::Target::{Host, Primary};
use understudy_sim::scenario::{Copies, Direction, Fault, Impairment, MEBIBYTE, Remote};
use understudy_sim::time::MILLISECOND;
use understudy_sim::{Outcome, RecordKind};

use crate::plans::{PAIR_PARTITION, SETTLED_TIME, plan_fault};
use crate::variants::{assert_each, assert_freeze, run_choices};

const PARTITION_TIME: u64 = 12_000;

/// A time at which the first primary has taken the match back.
const RIVALRY_TIME: u64 = PARTITION_TIME + 1_200;

/// Returns the times of the takeovers, in milliseconds.
fn list_takeover_times(outcome: &Outcome) -> Vec<u64> {
    let takeovers = outcome.records.iter().filter(|it| it.kind == RecordKind::Takeover);
    takeovers.map(|it| it.stored_at / MILLISECOND).collect()
}

#[test]
fn winner_whose_process_hangs_does_not_discard_the_process_of_its_rival() {
    // The process is idle, since the winner holds its output.
    for hang in [Fault::StopProcess, Fault::SpinProcess] {
        for heal_delay in (20..=1_800).step_by(150) {
            let heal_time = RIVALRY_TIME + heal_delay;
            let faults = [
                plan_fault(PARTITION_TIME, Primary, PAIR_PARTITION, heal_time - PARTITION_TIME),
                plan_fault(RIVALRY_TIME, Host(0), hang, 20_000),
            ];
            let outcomes = run_choices(&[Copies::Two], 2, &faults, |_| {});
            assert_each(&outcomes, |it| list_takeover_times(it)[1] < RIVALRY_TIME);
            assert_freeze(&outcomes, heal_time - PARTITION_TIME + 2_000);
        }
    }
}

#[test]
fn loser_waits_for_the_copy_of_the_winner_only_while_that_is_alive() {
    let run_faults = |faults: &[_]| {
        run_choices(&[Copies::Two], 3, faults, |it| it.matches[0].memory_bytes = 512 * MEBIBYTE)
    };
    let partition = plan_fault(PARTITION_TIME, Primary, PAIR_PARTITION, 10_000);
    assert_each(&run_faults(&[partition]), |it| it.takeover_count == 2);
    for crash_time in [RIVALRY_TIME, RIVALRY_TIME + 1_300, RIVALRY_TIME + 2_500] {
        let outcomes = run_faults(&[partition, plan_fault(crash_time, Host(0), Fault::Crash, 0)]);
        assert_each(&outcomes, |it| {
            matches!(list_takeover_times(it)[..], [_, second, third]
                if second < crash_time && third < crash_time + 2_000)
        });
    }
}

/// The successor may fail before its first record. The former primary is then only ahead of the log.
#[test]
fn successor_whose_process_fails_does_not_overwrite_the_process_of_the_former_primary() {
    let isolation = Fault::Network(Remote::Hosts, Direction::Both, Impairment::PARTITION);
    // A process may list its pages for 15 s, so the match resumes from a spin only with the kill.
    for (failure, max_freeze) in
        [(Fault::StopProcess, 2_500), (Fault::SpinProcess, 5_000), (Fault::KillProcess, 2_500)]
    {
        for (failure_delay, heal_delay) in [(0, 100), (0, 800), (60, 100), (60, 800), (400, 800)] {
            let faults = [
                // The members are on hosts 0 and 1.
                plan_fault(0, Host(2), Fault::Cordon, SETTLED_TIME / 2),
                plan_fault(SETTLED_TIME, Host(0), isolation, heal_delay),
                plan_fault(SETTLED_TIME, Host(1), isolation, heal_delay),
                plan_fault(SETTLED_TIME + failure_delay, Host(1), failure, 10_000),
                plan_fault(SETTLED_TIME + 4_000, Primary, Fault::KillProcess, 0),
            ];
            let outcomes = run_choices(&[Copies::Two], 3, &faults, |_| {});
            assert_each(&outcomes, |it| !it.is_lost);
            assert_freeze(&outcomes, max_freeze);
        }
    }
}

#[test]
fn rivals_with_long_steps_take_over_at_most_once_after_the_partition() {
    for step_milliseconds in [700, 1_200] {
        for heal_delay in (1_500..=3_500).step_by(500) {
            let faults = [plan_fault(PARTITION_TIME, Primary, PAIR_PARTITION, heal_delay)];
            let outcomes = run_choices(&[Copies::Two], 2, &faults, |scenario| {
                scenario.matches[0].step_duration = step_milliseconds * MILLISECOND;
            });
            for outcome in &outcomes {
                let times = list_takeover_times(outcome);
                let later_times = times.iter().filter(|time| **time > PARTITION_TIME + heal_delay);
                assert!(later_times.count() <= 1, "repeated takeovers at {times:?}");
            }
        }
    }
}

/// The other process continues the match before the spin ends.
#[test]
fn rival_that_spins_in_a_long_step_loses_the_match_to_the_other() {
    for spinning_host in [0, 1] {
        for heal_delay in (1_500..=3_500).step_by(500) {
            let heal_time = PARTITION_TIME + heal_delay;
            let faults = [
                plan_fault(PARTITION_TIME, Primary, PAIR_PARTITION, heal_delay),
                plan_fault(heal_time - 100, Host(spinning_host), Fault::SpinProcess, 20_000),
            ];
            let outcomes = run_choices(&[Copies::Two], 2, &faults, |scenario| {
                scenario.matches[0].step_duration = 400 * MILLISECOND;
            });
            assert_each(&outcomes, |it| it.member_hosts[0] != spinning_host);
            assert_each(&outcomes, |it| {
                list_takeover_times(it).iter().filter(|time| **time > heal_time).count() <= 2
            });
            // A primary that has no rival is replaced for a spin only after 15 s.
            assert_each(&outcomes, |it| {
                !it.takeover_causes.contains(&TakeoverCause::PrimarySilent)
                    || it.longest_gap <= (heal_delay + 2_500) * MILLISECOND
            });
        }
    }
}

/// The former primary has been given a record that its successor lacks, and has not finished that step.
#[test]
fn successor_that_spins_does_not_discard_a_process_in_its_first_further_step() {
    for heal_delay in [500, 800] {
        for spin_delay in (0..heal_delay).step_by(100) {
            let faults = [
                plan_fault(PARTITION_TIME, Primary, PAIR_PARTITION, heal_delay),
                plan_fault(PARTITION_TIME + spin_delay, Host(1), Fault::SpinProcess, 30_000),
                plan_fault(PARTITION_TIME + 5_000, Host(1), Fault::KillProcess, 0),
            ];
            let outcomes = run_choices(&[Copies::Two], 2, &faults, |scenario| {
                scenario.matches[0].step_duration = 700 * MILLISECOND;
            });
            assert_each(&outcomes, |it| !it.is_lost);
        }
    }
}

/// The former primary is ahead of the log, so it cannot overtake its successor.
#[test]
fn successor_that_starves_in_an_adopted_step_hands_the_match_back() {
    for starvation_delay in (10..60).step_by(10) {
        let faults = [
            plan_fault(PARTITION_TIME, Primary, PAIR_PARTITION, 400),
            plan_fault(PARTITION_TIME + starvation_delay, Host(1), Fault::StarveProcess, 10_000),
        ];
        let outcomes = run_choices(&[Copies::Two], 2, &faults, |scenario| {
            scenario.matches[0].step_duration = 350 * MILLISECOND;
        });
        assert_each(&outcomes, |it| it.member_hosts[0] == 0);
    }
}
