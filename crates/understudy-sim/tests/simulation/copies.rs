//! Copies that players wait for, on a link that needs 1.6 s for 32 MiB.

use understudy_sim::run_scenario;
use understudy_sim::scenario::Target::{Backup, Host, Primary, Spare};
use understudy_sim::scenario::{
    Copies, Direction, Fault, Impairment, MEBIBYTE, MatchPlan, PlannedFault, Remote, Scenario,
    Stage, Trigger,
};
use understudy_sim::time::MILLISECOND;

use crate::plans::plan_fault;
use crate::variants::{SEED_COUNT, assert_each, assert_freeze, run_choices, run_variants};
use crate::votes::{THREE_OR_FOUR_MEMBERS, run_layouts};

const MEMORY_BYTES: u64 = 32 * MEBIBYTE;

fn configure_slow_link(scenario: &mut Scenario) {
    scenario.cluster.link_bytes_per_second = 20 * MEBIBYTE;
    let plan = &mut scenario.matches[0];
    (plan.memory_bytes, plan.copies) = (MEMORY_BYTES, Copies::Three);
}

#[test]
fn copy_of_a_withdrawn_repair_is_continued_for_the_next_spare() {
    // The repair begins before a copy for the next spare does.
    let faults =
        [plan_fault(5_000, Spare, Fault::Crash, 0), plan_fault(5_100, Backup, Fault::Pause, 1_400)];
    let outcomes = run_variants(12, &faults, |scenario| {
        configure_slow_link(scenario);
        // The reports of players would make the follower take over when it returns.
        scenario.matches[0].player_count = 0;
    });
    assert_each(&outcomes, |it| it.takeover_count == 0);
    assert_each(&outcomes, |it| it.page_bytes.foreground > MEMORY_BYTES / 2);
    assert_each(&outcomes, |it| it.page_bytes.since_first_fault <= MEMORY_BYTES + 2 * MEBIBYTE);
}

#[test]
fn copy_of_a_withdrawn_repair_is_continued_while_players_report_the_freeze() {
    for target in [Backup, Primary] {
        let faults = [
            plan_fault(5_000, Spare, Fault::Crash, 0),
            plan_fault(5_100, target, Fault::Pause, 1_400),
        ];
        let outcomes = run_variants(12, &faults, configure_slow_link);
        assert_each(&outcomes, |it| it.page_bytes.foreground > MEMORY_BYTES / 2);
        assert_each(&outcomes, |it| it.page_bytes.since_first_fault <= MEMORY_BYTES + 2 * MEBIBYTE);
    }
}

#[test]
fn repairs_of_one_host_complete_one_after_another() {
    const MATCH_COUNT: usize = 3;
    const FAULT_TIME: u64 = 4_000;
    // Two hosts hold no spares, so host 1 must copy each match once host 0 has restarted.
    let faults = [plan_fault(FAULT_TIME, Host(0), Fault::Restart { keeps_disk: true }, 100)];
    let outcomes = run_variants(2, &faults, |scenario| {
        configure_slow_link(scenario);
        let plan = MatchPlan { memory_bytes: MEMORY_BYTES / 2, ..scenario.matches[0] };
        scenario.matches = vec![plan; MATCH_COUNT];
    });
    assert_each(&outcomes, |it| {
        it.records[MATCH_COUNT].stored_at < (FAULT_TIME + 1_200) * MILLISECOND
    });
}

/// A time at which the match of `configure_second_spare` has both spares.
const SETTLED_TIME: u64 = 7_010;

fn configure_second_spare(scenario: &mut Scenario) {
    configure_slow_link(scenario);
    scenario.matches[0].copies = Copies::Four;
}

#[test]
fn second_spare_serves_a_failover_that_cannot_use_the_first() {
    for target in [Primary, Backup] {
        for (fault, delay) in [
            (Fault::Pause, 0),
            (Fault::Crash, 500),
            (Fault::StopProcess, 0),
            (Fault::KillProcess, 0),
        ] {
            let faults = [
                plan_fault(SETTLED_TIME, Spare, fault, 2_000),
                plan_fault(SETTLED_TIME + delay, target, Fault::Crash, 0),
            ];
            let outcomes = run_variants(6, &faults, configure_second_spare);
            assert_each(&outcomes, |it| it.page_bytes.foreground == 0);
            assert_freeze(&outcomes, 300);
        }
    }
}

#[test]
fn second_spare_serves_a_failover_that_follows_another() {
    for (first, second) in
        [(Primary, Primary), (Primary, Backup), (Backup, Primary), (Backup, Backup)]
    {
        let faults = [
            plan_fault(SETTLED_TIME, first, Fault::Crash, 0),
            plan_fault(SETTLED_TIME + 150, second, Fault::Crash, 0),
        ];
        let outcomes = run_variants(6, &faults, configure_second_spare);
        assert_each(&outcomes, |it| it.page_bytes.foreground == 0);
        assert_freeze(&outcomes, 300);
    }
}

#[test]
fn pause_or_change_of_roles_needs_no_new_second_spare() {
    for rack_count in [3, 6] {
        for target in [Primary, Backup, Spare] {
            for (fault, duration) in
                [(Fault::Pause, 250), (Fault::Migrate { destination: None }, 1_000)]
            {
                // With a free host, a migration is a copy.
                let host_count = if fault == Fault::Pause { 6 } else { 4 };
                let faults = [plan_fault(SETTLED_TIME, target, fault, duration)];
                let outcomes = run_variants(host_count, &faults, |scenario| {
                    configure_second_spare(scenario);
                    scenario.cluster.rack_count = rack_count.min(host_count);
                });
                assert_each(&outcomes, |it| it.takeover_count == u64::from(target == Primary));
                assert_each(&outcomes, |it| it.page_bytes.since_first_fault <= MEBIBYTE);
            }
        }
    }
}

#[test]
fn host_gets_a_second_spare_as_soon_as_it_is_uncordoned() {
    let mut faults = vec![plan_fault(0, Host(3), Fault::Cordon, SETTLED_TIME)];
    let failure_time = SETTLED_TIME + 2_300;
    faults.extend([Spare, Primary].map(|target| plan_fault(failure_time, target, Fault::Crash, 0)));
    let outcomes = run_variants(4, &faults, configure_second_spare);
    assert_each(&outcomes, |it| it.page_bytes.foreground == 0);
}

/// Each spare confirms the committed steps, and shows its fault only once it is the backup.
#[test]
fn repair_passes_over_followers_that_all_drop_long_messages() {
    // The cordons keep the backup and both spares on hosts 1 to 3.
    let mut faults = Vec::from([4, 5].map(|host| plan_fault(0, Host(host), Fault::Cordon, 2_000)));
    let arbiter_partition = Fault::Network(Remote::Arbiter, Direction::Both, Impairment::PARTITION);
    for fault in [Fault::DropLongInboundMessages, Fault::StallTransfers, arbiter_partition] {
        faults.extend((1..4).map(|host| plan_fault(4_000, Host(host), fault, 10_000)));
    }
    let outcomes = run_variants(6, &faults, |scenario| {
        let plan = &mut scenario.matches[0];
        (plan.copies, plan.padding_bytes) = (Copies::Four, 1_000);
    });
    assert_freeze(&outcomes, 3_000);
}

#[test]
fn replaced_backup_without_the_arbiter_makes_no_copy() {
    let arbiter_partition = Fault::Network(Remote::Arbiter, Direction::Both, Impairment::PARTITION);
    let faults = [
        plan_fault(2_000, Backup, arbiter_partition, 5_000),
        plan_fault(
            2_000,
            Backup,
            Fault::Network(Remote::Host(Primary), Direction::Both, Impairment::PARTITION),
            5_000,
        ),
    ];
    let outcomes = run_variants(6, &faults, |scenario| {
        let plan = &mut scenario.matches[0];
        (plan.copies, plan.memory_bytes) = (Copies::Four, 4 * MEBIBYTE);
    });
    assert_each(&outcomes, |it| it.takeover_count == 0);
    // Only the primary may make a copy, for its next fourth member.
    assert_each(&outcomes, |it| it.page_bytes.since_first_fault < 6 * MEBIBYTE);
}

/// Crashes the primary just after a tick of about 2 s, which the followers have run too.
fn assert_short_freeze_after_slow_tick(copies: Copies) {
    for seed in 0..SEED_COUNT {
        let run_faults = |faults| {
            let mut scenario = Scenario::new(seed, 4, faults);
            let plan = &mut scenario.matches[0];
            (plan.copies, plan.slow_tick) = (copies, Some((30, 2_000 * MILLISECOND)));
            run_scenario(scenario).unwrap()
        };
        // The tick begins after about 1.1 s. The late fault only keeps the run going beyond its end.
        let undisturbed = run_faults(vec![plan_fault(5_000, Primary, Fault::StallTransfers, 0)]);
        let crash_time = 1_200 + undisturbed.longest_gap / MILLISECOND;
        let outcome = run_faults(vec![plan_fault(crash_time, Primary, Fault::Crash, 0)]);
        let freeze = outcome.list_changes()[0].stored_at - crash_time * MILLISECOND;
        assert!(freeze < 500 * MILLISECOND, "seed {seed}: the freeze is {freeze} ns");
    }
}

#[test]
fn takeover_among_three_members_is_quick_after_a_slow_tick() {
    assert_short_freeze_after_slow_tick(Copies::Three);
}

#[test]
fn takeover_among_four_members_is_quick_after_a_slow_tick() {
    assert_short_freeze_after_slow_tick(Copies::Four);
}

#[test]
fn large_match_keeps_both_spares_that_run_a_slow_tick() {
    for seed in 0..SEED_COUNT {
        let run_faults = |faults| {
            let mut scenario = Scenario::new(seed, 4, faults);
            let plan = &mut scenario.matches[0];
            (plan.copies, plan.slow_tick) = (Copies::Four, Some((90, 1_000 * MILLISECOND)));
            (plan.memory_bytes, plan.changing_bytes) = (MEMORY_BYTES, MEMORY_BYTES);
            run_scenario(scenario).unwrap()
        };
        // The tick begins after about 3.4 s. The late fault only keeps the run going beyond its end.
        let undisturbed = run_faults(vec![plan_fault(7_000, Primary, Fault::StallTransfers, 0)]);
        let crash_time = 3_500 + undisturbed.longest_gap / MILLISECOND;
        let outcome = run_faults(vec![plan_fault(crash_time, Primary, Fault::Crash, 0)]);
        assert_eq!(outcome.page_bytes.since_first_fault, 0, "seed {seed}");
    }
}

/// The race of seed 1137594. No step runs during a snapshot, so none is late.
#[test]
fn primary_that_starves_during_a_snapshot_hands_over() {
    let not_before = SETTLED_TIME * MILLISECOND;
    let trigger = Trigger::Stage { stage: Stage::SnapshotOrdered, not_before, delay: 0 };
    let faults = [
        plan_fault(SETTLED_TIME, Spare, Fault::KillProcess, 0),
        PlannedFault { trigger, ..plan_fault(0, Primary, Fault::StarveProcess, 5_000) },
    ];
    let outcomes = run_layouts(&THREE_OR_FOUR_MEMBERS, &faults);
    assert_each(&outcomes, |it| it.fault_count == 2);
    // The hand-over takes 1.3 s. With three members, the former primary then stalls as the verifier for 1 s.
    assert_freeze(&outcomes, 2_500);
}

#[test]
fn crash_of_the_primary_during_any_repair_of_a_drifting_match_loses_nothing() {
    for not_before in [2_010, 2_300, 3_000, 4_000].map(|it| it * MILLISECOND) {
        let trigger = Trigger::Stage { stage: Stage::SnapshotOrdered, not_before, delay: 0 };
        let faults = [
            plan_fault(2_010, Primary, Fault::PersistentDrift, 5_000),
            PlannedFault { trigger, ..plan_fault(0, Primary, Fault::Crash, 0) },
            // The run outlasts a vote that waits for the dead primary.
            plan_fault(25_000, Primary, Fault::Pause, 1),
        ];
        let outcomes = run_choices(&[Copies::Two, Copies::Three, Copies::Four], 5, &faults, |_| {});
        assert_each(&outcomes, |it| !it.is_lost);
    }
}

#[test]
fn repair_of_the_only_follower_sends_only_the_changed_pages() {
    let faults = [plan_fault(5_000, Backup, Fault::Drift, 0)];
    let outcomes =
        run_choices(&[Copies::Two], 3, &faults, |it| it.matches[0].memory_bytes = 128 << 20);
    assert_freeze(&outcomes, 500);
}
