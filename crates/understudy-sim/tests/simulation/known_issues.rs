//! Tests of the behaviour that an open bug prevents. Each must fail with the id of its bug.

use understudy_sim::scenario::Target::{Backup, Member, Primary, Spare};
use understudy_sim::scenario::{Copies, Fault, Scenario, SpareDamage};
use understudy_sim::time::MILLISECOND;
use understudy_sim::{Outcome, Violation, create_spinning_variant};

use crate::fleet::list_late_seeds;
use crate::isolated_hosts::{plan_arbiter_partition, run_early_crashes};
use crate::large_matches::check_race_of_members;
use crate::plans::{SETTLED_TIME, plan_fault};
use crate::quorum_promises::count_losses_after_drift;
use crate::spares::{START, run_with_replay};
use crate::variants::{run_choices, run_with_trace};

/// Like `assert_freeze`, with a message that begins with `issue_id`.
fn assert_freeze_of_issue(issue_id: &str, outcomes: &[Outcome], max_milliseconds: u64) {
    let freeze = outcomes.iter().map(|it| it.longest_gap).max().unwrap();
    assert!(
        freeze <= max_milliseconds * MILLISECOND,
        "{issue_id}: the freeze exceeds {max_milliseconds} ms: {freeze} ns"
    );
}

/// Under constant pauses, a match of three members can be down to two when one dies.
/// On 1 Gbit/s many seeds then exceed 3 s by seconds. On 10 Gbit/s a few do, by milliseconds.
#[test]
#[should_panic(expected = "K3: a freeze exceeds 3 s")]
fn pauses_and_a_rack_loss_freeze_no_match_with_one_spare_for_3_s() {
    let arguments = "--pauses --stall-interval-seconds 2 --arbiter-shard-count 4 \
                     --link-mebibytes 119 --loss-count 1 --max-loss-interval-seconds 1";
    let late_seeds = list_late_seeds(&format!("{arguments} --omits-second-spares"), 0..64);
    assert_eq!(late_seeds, [], "K3: a freeze exceeds 3 s");
}

#[test]
#[should_panic(expected = "CP1: the race takes a second failover")]
fn race_of_two_members_with_staged_pages_takes_one_failover() {
    check_race_of_members(&[Copies::Pages], "CP1: the race takes a second failover");
}

/// It takes 8.1 s.
#[test]
#[should_panic(expected = "CP1: the freeze exceeds")]
fn only_follower_that_spins_after_a_slow_tick_is_replaced_on_its_host() {
    // About one schedule in 70 shows it.
    for milliseconds in (3_200..3_800).step_by(10) {
        let stop = Fault::DamageSpare(SpareDamage::Spinning);
        let faults =
            [plan_fault(START, Primary, Fault::Crash, 0), plan_fault(milliseconds, Spare, stop, 0)];
        let outcomes = run_choices(&[Copies::Three], 3, &faults, |scenario| {
            scenario.matches[0].slow_tick = Some((8, 2_600 * MILLISECOND));
        });
        assert_freeze_of_issue("CP1", &outcomes, 7_500);
    }
}

/// A stopped process is noticed only after 300 ms, and the copy follows.
#[test]
#[should_panic(expected = "CP1: the freeze exceeds")]
fn death_at_the_moment_of_a_hang_of_the_spare_costs_at_most_500_ms() {
    let outcomes = run_with_replay(&[
        plan_fault(START, Spare, Fault::StopProcess, 5_000),
        plan_fault(START, Primary, Fault::Crash, 0),
    ]);
    assert_freeze_of_issue("CP1", &outcomes, 500);
}

/// The takeover names the isolated spare.
#[test]
#[should_panic(expected = "ZO9: the freeze exceeds")]
fn two_members_survive_two_crashes_before_the_isolation_of_their_spare_is_detected() {
    assert_freeze_of_issue("ZO9", &run_early_crashes(&[Copies::Pages]), 3_000);
}

/// The match has two members, so that one of the three hosts is free for the primary.
#[test]
#[should_panic(expected = "ZO9: the primary stays until its backup reaches the arbiter")]
fn primary_can_leave_while_the_only_other_rack_is_isolated() {
    let faults = [
        plan_arbiter_partition(Backup),
        plan_fault(15_000, Primary, Fault::Migrate { destination: None }, 20_000),
    ];
    for outcome in run_choices(&[Copies::Pages], 3, &faults, |it| it.cluster.rack_count = 2) {
        let first_host = outcome.records[0].member_hosts[0];
        assert!(
            outcome.records.iter().any(|it| !it.member_hosts.contains(&first_host)),
            "ZO9: the primary stays until its backup reaches the arbiter: {outcome:?}"
        );
    }
}

#[test]
#[should_panic(expected = "LR2: the match is lost")]
fn match_survives_the_crash_of_a_drifted_primary_together_with_its_verifier() {
    assert_eq!(count_losses_after_drift(Copies::Four), [0; 3], "LR2: the match is lost");
}

#[test]
#[should_panic(expected = "NC1: the damaged copy wins")]
fn damaged_primary_of_two_members_is_replaced() {
    let faults = [plan_fault(START, Primary, Fault::Drift, 0)];
    let outcomes = run_choices(&[Copies::Two], 3, &faults, |_| {});
    assert!(outcomes.iter().all(|it| !it.is_primary_damaged), "NC1: the damaged copy wins");
}

/// No host is free, so the backup exchanges its role with a later member.
#[test]
#[should_panic(expected = "DT2: the backup is on the cordoned host")]
fn migration_of_the_backup_passes_over_a_follower_on_a_cordoned_host() {
    let faults = [
        plan_fault(SETTLED_TIME, Member(2), Fault::CordonWithoutDrain, 0),
        plan_fault(SETTLED_TIME + 1_500, Member(1), Fault::Migrate { destination: None }, 1_000),
    ];
    for outcome in run_choices(&[Copies::Four], 4, &faults, |_| {}) {
        let (backup_host, initial_hosts) =
            (outcome.member_hosts[1], &outcome.get_initial_record().member_hosts);
        assert_ne!(backup_host, initial_hosts[2], "DT2: the backup is on the cordoned host");
        assert_eq!(backup_host, initial_hosts[3]);
    }
}

/// Runs the line of `open_failures.jsonl` for `seed` after `configure`, and panics with `issue_id` and the first violation.
/// Any change of the protocol shifts the race, so it runs with the delays of the next seeds too.
fn run_open_failure(issue_id: &str, seed: u64, configure: fn(Scenario) -> Scenario) {
    let lines = include_str!("open_failures.jsonl").lines();
    let mut scenarios = lines.map(|line| serde_json::from_str::<Scenario>(line).unwrap());
    let scenario = configure(scenarios.find(|it| it.seed == seed).unwrap());
    for seed in seed..seed + 100 {
        if let Err(Violation { property, message, .. }) =
            run_with_trace(Scenario { seed, ..scenario.clone() })
        {
            panic!("{issue_id}: {property:?}: {message}");
        }
    }
}

/// The same faults with a stopped process pass, so the freeze is the wait for the one that spins.
#[test]
#[should_panic(expected = "TC1: P5: match 0 has committed nothing")]
fn sole_survivor_without_output_does_not_wait_for_a_former_member_that_spins() {
    run_open_failure("the control", 2_643_534, |scenario| scenario);
    run_open_failure("TC1", 2_643_534, |scenario| create_spinning_variant(&scenario).unwrap());
}

/// The same faults without the last, which makes one host lose packets, pass.
#[test]
#[should_panic(expected = "SS9: P5: match 0 has committed nothing")]
fn urgent_copy_avoids_a_host_that_loses_packets() {
    run_open_failure("the control", 2_417_019, |mut scenario| {
        scenario.faults.pop();
        scenario
    });
    run_open_failure("SS9", 2_417_019, |scenario| scenario);
}

#[test]
#[should_panic(expected = "SS9: P5: player")]
fn player_finds_the_primary_within_3_s_after_a_long_freeze() {
    run_open_failure("SS9", 1_968_101, |scenario| scenario);
}
