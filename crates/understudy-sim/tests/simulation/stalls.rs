//! Followers that are slow, behind or stuck, and what a match waits for.

use understudy_protocol::records::ReconfigurationCause;
use understudy_sim::run_scenario;
use understudy_sim::scenario::Target::{Backup, Candidate, Host, Primary, Seeder, Spare};
use understudy_sim::scenario::{
    Copies, Direction, Fault, Impairment, MEBIBYTE, PlannedFault, Remote, Scenario, Stage, Stall,
    Trigger,
};
use understudy_sim::time::{MILLISECOND, SECOND};

use crate::plans::{START, plan_fault};
use crate::variants::{
    assert_each, assert_failovers, assert_freeze, run_choices, run_faults, run_variants,
};

/// Makes the match use 70% of a core, and so catch up slowly.
fn configure_busy_match(scenario: &mut Scenario) {
    let plan = &mut scenario.matches[0];
    (plan.step_duration, plan.copies) = (23 * MILLISECOND, Copies::Three);
}

#[test]
fn failover_sends_a_snapshot_if_the_spare_needs_longer_for_its_backlog() {
    for (host_count, target) in [(3, Primary), (3, Backup), (4, Primary)] {
        // The primary cannot replace the spare before the crash.
        let faults = [
            plan_fault(START, Spare, Fault::Pause, 8_000),
            plan_fault(START + 8_100, target, Fault::Crash, 0),
        ];
        let restart = plan_fault(0, Host(3), Fault::Restart { keeps_disk: true }, START + 8_090);
        let faults = [&faults[..], &[restart][..host_count - 3]].concat();
        assert_freeze(&run_variants(host_count, &faults, configure_busy_match), 800);
    }
}

#[test]
fn failover_on_a_slow_link_keeps_a_spare_that_can_catch_up_within_3_s() {
    let faults = [
        plan_fault(START + 20_000, Spare, Fault::Pause, 2_500),
        plan_fault(START + 22_600, Primary, Fault::Crash, 0),
    ];
    let outcomes = run_variants(3, &faults, |scenario| {
        configure_busy_match(scenario);
        scenario.cluster.link_bytes_per_second = 5 * MEBIBYTE / 4;
        scenario.matches[0].changing_bytes = scenario.matches[0].memory_bytes;
    });
    assert_freeze(&outcomes, 2_200);
}

#[test]
fn migration_seals_only_when_its_spare_is_close() {
    for target in [Primary, Backup] {
        let faults = [
            plan_fault(START, Spare, Fault::Pause, 4_000),
            plan_fault(START + 4_100, target, Fault::Migrate { destination: None }, 25_000),
        ];
        let outcomes = run_variants(3, &faults, configure_busy_match);
        // The paused spare of three members is removed first.
        assert_each(&outcomes, |it| {
            it.list_changes().last().unwrap().cause == ReconfigurationCause::Migration
        });
        assert_freeze(&outcomes, 250);
    }
}

#[test]
fn long_tick_after_short_steps_replaces_no_backup() {
    let outcomes = run_variants(3, &[], |scenario| {
        let plan = &mut scenario.matches[0];
        (plan.wakes_on_input, plan.slow_tick) = (true, Some((20, 700 * MILLISECOND)));
    });
    assert_failovers(&outcomes, 0);
}

/// The primary hangs within a step while no member can claim, and its backup hangs from the same time on.
#[test]
fn hang_of_the_primary_does_not_prolong_the_wait_for_a_hung_backup() {
    let faults = [
        plan_fault(START, Primary, Fault::StopProcess, 4_000),
        plan_fault(START, Backup, Fault::StopProcess, 20_000),
    ];
    assert_freeze(&run_faults(4, &faults), 5_600);
}

#[test]
fn former_member_without_the_arbiter_does_not_block_a_repair() {
    let partition = Fault::Network(Remote::Arbiter, Direction::Both, Impairment::PARTITION);
    for delay in [600, 5_000] {
        let faults = [
            plan_fault(START, Backup, partition, 20_000),
            plan_fault(START + 1_000, Backup, Fault::Pause, 500),
            plan_fault(START + 1_000 + delay, Primary, Fault::Crash, 0),
        ];
        assert_freeze(&run_faults(3, &faults), 1_000);
    }
}

/// It was seed 988788 of the generator at `f525bdb`.
#[test]
fn gateway_keeps_its_session_through_a_long_pause_among_failovers() {
    let at_stage = |stage, not_before, delay| Trigger::Stage { stage, not_before, delay };
    let delay = Impairment { delay: 2_659_324, ..Impairment::default() };
    let slow_path = Fault::Network(Remote::Host(Backup), Direction::Both, delay);
    let partition = Fault::Network(Remote::Hosts, Direction::Both, Impairment::PARTITION);
    let (paused_at, migrated_at, drifted_at) = (1_624_184_181, 1_695_634_550, 2_483_878_073);
    let restart = Fault::Restart { keeps_disk: true };
    let faults = [
        (Trigger::At(paused_at), Primary, Fault::Pause, 2_122_513_200),
        (Trigger::At(1_603_004_910), Seeder, Fault::Pause, 26_517_736),
        (at_stage(Stage::SeedingStarted, paused_at, 0), Spare, Fault::Join, 0),
        (at_stage(Stage::Sealed, paused_at, 14_026_025), Candidate, restart, 147_681_725),
        (Trigger::At(1_395_634_550), Primary, slow_path, SECOND / 2),
        (Trigger::At(migrated_at), Primary, Fault::Migrate { destination: None }, SECOND / 2),
        (at_stage(Stage::Sealed, migrated_at, 0), Primary, partition, SECOND / 2),
        (at_stage(Stage::ClaimStored, migrated_at, 0), Seeder, Fault::KillProcess, 0),
        (Trigger::At(drifted_at), Backup, Fault::PersistentDrift, 111_779_370),
        (
            at_stage(Stage::StagingStarted, drifted_at, 1_387_429),
            Primary,
            Fault::PauseGateway,
            3_844_434_116,
        ),
    ]
    .map(|(trigger, target, fault, duration)| PlannedFault {
        trigger,
        match_index: 0,
        target,
        fault,
        duration,
    });
    for seed in 988_788..988_988 {
        let mut scenario = Scenario::new(seed, 4, faults.to_vec());
        let (cluster, plan) = (&mut scenario.cluster, &mut scenario.matches[0]);
        (cluster.rack_count, cluster.latency, cluster.max_clock_rate_error) =
            (2, 1_824_638, 0.004_9);
        (plan.player_count, plan.tick_interval, plan.step_duration) = (1, SECOND / 10, 608_131);
        (plan.memory_bytes, plan.changing_bytes) = (MEBIBYTE, MEBIBYTE / 16);
        (plan.answers_inputs, plan.has_gateway) = (true, true);
        assert_eq!(run_scenario(scenario).err(), None, "seed {seed}");
    }
}

/// A tick of 5 s stands for a process that spins, since the primary cannot tell the two apart.
#[test]
fn long_step_of_the_primary_does_not_prolong_the_wait_for_a_blocked_backup() {
    let faults = [plan_fault(START + 1_000, Backup, Fault::StopProcess, 20_000)];
    let outcomes = run_variants(4, &faults, |scenario| {
        scenario.matches[0].slow_tick = Some((20, 5 * SECOND));
        // A replaying spare would have to run that tick too.
        scenario.matches[0].copies = Copies::Pages;
    });
    assert_failovers(&outcomes, 1);
    // The tick takes up to 6 s.
    assert_freeze(&outcomes, 7_500);
}

/// The race of seed 433484.
#[test]
fn fetch_from_a_paused_primary_does_not_hide_the_failure_of_the_next_fetch() {
    // At some of these times the spare waits for content from the primary.
    for time in (START..START + 100).step_by(20) {
        let faults = [
            plan_fault(time, Primary, Fault::Pause, 8_000),
            plan_fault(time, Backup, Fault::StallTransfers, 400),
        ];
        let outcomes = run_variants(4, &faults, |scenario| {
            let plan = &mut scenario.matches[0];
            (plan.copies, plan.ticks_per_file) = (Copies::Three, Some(1));
        });
        assert_freeze(&outcomes, 1_500);
    }
}

/// The durations end just after a retransmission of TCP, whose next one follows as long again.
#[test]
fn failover_does_not_wait_for_the_backoff_of_a_link() {
    for duration in [1_500, 3_100, 6_300, 12_700] {
        let faults = [
            plan_fault(START - 1, Spare, Fault::StallTransfers, duration),
            plan_fault(START, Primary, Fault::Crash, 0),
        ];
        let outcomes = run_variants(3, &faults, |it| it.matches[0].copies = Copies::Pages);
        assert_freeze(&outcomes, duration + 1_500);
    }
}

/// The backup starts the tick with the primary, and spins from 1 s into it.
#[test]
fn long_step_of_the_primary_does_not_prolong_the_wait_for_a_spinning_backup() {
    let faults = [plan_fault(START + 1_000, Backup, Fault::SpinProcess, 20_000)];
    let outcomes = run_variants(4, &faults, |scenario| {
        scenario.matches[0].slow_tick = Some((20, 5 * SECOND));
        scenario.matches[0].copies = Copies::Pages;
    });
    assert_failovers(&outcomes, 1);
    for outcome in outcomes {
        // The tick takes up to 6 s.
        assert!(outcome.longest_gap <= 9 * SECOND, "the freeze is {} ns", outcome.longest_gap);
    }
}

#[test]
fn hung_primary_does_not_compete_with_a_backup_whose_spare_runs_a_long_step() {
    let faults = [plan_fault(START + 400, Primary, Fault::StopProcess, 10_000)];
    for milliseconds in [550, 1_000] {
        let outcomes = run_variants(4, &faults, |scenario| {
            let plan = &mut scenario.matches[0];
            (plan.copies, plan.slow_tick) = (Copies::Four, Some((20, milliseconds * MILLISECOND)));
        });
        assert_failovers(&outcomes, 1);
    }
}

#[test]
fn failover_sends_a_snapshot_that_is_smaller_than_the_missing_log() {
    for target in [Primary, Backup] {
        let faults = [
            plan_fault(START, Spare, Fault::LimitMessageRate(MEBIBYTE / 2), 0),
            plan_fault(START, Spare, Fault::Pause, 12_000),
            plan_fault(START + 12_100, target, Fault::Crash, 0),
        ];
        let outcomes = run_variants(3, &faults, |scenario| {
            let plan = &mut scenario.matches[0];
            (plan.copies, plan.padding_bytes) = (Copies::Three, 6_000);
            plan.memory_bytes = MEBIBYTE;
        });
        assert_freeze(&outcomes, 800);
    }
}

#[test]
fn primary_whose_log_reaches_no_follower_is_replaced() {
    for host_count in [3, 5] {
        let faults = [plan_fault(START, Primary, Fault::DropLongMessages, 10_000)];
        let outcomes = run_variants(host_count, &faults, |scenario| {
            let plan = &mut scenario.matches[0];
            (plan.copies, plan.padding_bytes) = (Copies::Four, 1_000);
        });
        assert_freeze(&outcomes, 2_200);
    }
}

#[test]
fn failover_keeps_the_log_if_the_match_has_just_outgrown_it() {
    for target in [Primary, Backup] {
        let faults = [
            plan_fault(START, Spare, Fault::LimitMessageRate(MEBIBYTE * 3 / 4), 0),
            plan_fault(START, Spare, Fault::Pause, 12_000),
            plan_fault(START + 12_000, Primary, Fault::GrowMemory(512 * MEBIBYTE), 0),
            plan_fault(START + 12_100, target, Fault::Crash, 0),
        ];
        let outcomes = run_variants(3, &faults, |scenario| {
            let plan = &mut scenario.matches[0];
            (plan.copies, plan.padding_bytes) = (Copies::Three, 6_000);
        });
        assert_freeze(&outcomes, 3_000);
    }
}

#[test]
fn pause_of_a_spare_during_a_failover_does_not_count_as_a_slow_link() {
    let faults = [
        plan_fault(START, Spare, Fault::Pause, 12_000),
        plan_fault(START + 11_000, Backup, Fault::Crash, 0),
    ];
    let outcomes = run_variants(3, &faults, |scenario| {
        let plan = &mut scenario.matches[0];
        (plan.copies, plan.padding_bytes) = (Copies::Three, 6_000);
        plan.memory_bytes = MEBIBYTE;
    });
    assert!(outcomes.iter().all(|it| it.page_bytes.foreground == 0));
}

#[test]
fn matches_do_not_circulate_among_hosts_that_are_all_slow() {
    const MATCH_COUNT: usize = 8;
    let create_fault = |host: usize, milliseconds: u64, start_interval: u64| {
        let duration = milliseconds * MILLISECOND;
        let stall = Stall { interval: duration + (1 + host as u64) * MILLISECOND, duration };
        plan_fault(
            START + 3_000 + host as u64 * start_interval,
            Host(host),
            Fault::StarveHost(stall),
            12_000,
        )
    };
    // Most primaries tolerate the shorter stalls. The longer ones begin on one host after the other.
    let cases = (0..3).flat_map(|seed| [(seed, 30, 0, 0), (seed, 80, 1_000, 1)]);
    for (seed, milliseconds, start_interval, min_count) in cases {
        let faults = (0..4).map(|host| create_fault(host, milliseconds, start_interval)).collect();
        let mut scenario = Scenario::new(seed, 4, faults);
        scenario.matches = vec![scenario.matches[0]; MATCH_COUNT];
        // The stalls are long enough for slowness, and too short for a verdict.
        scenario.cluster.failure_timeout = std::time::Duration::from_millis(100);
        let takeover_count = run_scenario(scenario).unwrap().takeover_count;
        // The first hand-overs precede the news that their targets are slow. One in each 2 s would be six a match.
        assert!(
            (min_count..=3 * MATCH_COUNT as u64).contains(&takeover_count),
            "seed {seed} with stalls of {milliseconds} ms: {takeover_count} takeovers"
        );
    }
}

#[test]
fn follower_that_hangs_is_replaced_although_its_primary_pauses_often() {
    let stall = Stall { interval: 700 * MILLISECOND, duration: 130 * MILLISECOND };
    let faults = [
        plan_fault(4_000, Primary, Fault::StarveHost(stall), 10_000),
        plan_fault(4_100, Backup, Fault::SpinProcess, 10_000),
    ];
    let outcomes = run_choices(&[Copies::Two], 2, &faults, |scenario| {
        scenario.cluster.failure_timeout = std::time::Duration::from_millis(500);
    });
    assert_freeze(&outcomes, 3_000);
}
