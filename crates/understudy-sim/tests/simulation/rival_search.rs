//! Members that lose contact, while the processes of all but one hang and later die. The checks of the
//! simulator count a discarded process as a failure, so they accept the loss of a match whose working process
//! a hung one has discarded. These tests do not.

use understudy_sim::scenario::Target::{Backup, Host, Primary, Spare};
use understudy_sim::scenario::{
    Copies, Direction, Fault, Impairment, PlannedFault, Remote, Scenario,
};
use understudy_sim::time::MILLISECOND;

use crate::plans::plan_fault;
use crate::variants::{run_choices, run_with_trace};

/// The members are on hosts 0 and 1. The hang begins before they have contact again.
fn create_scenario(seed: u64) -> Scenario {
    let mut random = fastrand::Rng::with_seed(seed);
    let (started_at, max_duration) = (random.u64(3_000..3_700), random.choice([1_000, 4_000]));
    let duration = random.u64(60..max_duration.unwrap());
    let direction = random.choice([Direction::Both, Direction::Outbound]).unwrap();
    let partition = Fault::Network(Remote::Hosts, direction, Impairment::PARTITION);
    let hang = random.choice([Fault::SpinProcess, Fault::StopProcess]).unwrap();
    let (hung_host, hang_delay) = (Host(random.usize(..2)), random.u64(..duration - 20));
    let killed_at = started_at + duration + random.u64(500..2_500);
    let faults = vec![
        plan_fault(started_at, Host(0), partition, duration),
        plan_fault(started_at + hang_delay, hung_host, hang, killed_at - started_at),
        plan_fault(killed_at, hung_host, Fault::KillProcess, 0),
    ];
    let mut scenario = Scenario::new(seed, 2, faults);
    let plan = &mut scenario.matches[0];
    (plan.copies, plan.player_count) = (Copies::Two, 1);
    plan.step_duration = random.choice([1, 30, 120, 280, 350]).unwrap() * MILLISECOND;
    plan.ticks_per_file = random.bool().then_some(3);
    scenario
}

#[test]
fn hung_process_never_discards_the_working_one() {
    let failures: Vec<_> = (0..3_000)
        .map(|seed| (seed, run_with_trace(create_scenario(seed)).map(|outcome| outcome.is_lost)))
        .filter(|(_, is_lost)| *is_lost != Ok(false))
        .collect();
    assert_eq!(failures, []);
}

/// Counts the losses among matches of three members on hosts 0 to 2, whose processes on `hung_hosts` die after `faults`.
fn count_losses(
    faults: &[PlannedFault],
    hung_hosts: [usize; 2],
    ticks_per_file: Option<u64>,
) -> usize {
    let kills = hung_hosts.map(|host| plan_fault(7_500, Host(host), Fault::KillProcess, 0));
    let outcomes = run_choices(&[Copies::Three], 3, &[faults, &kills].concat(), |scenario| {
        scenario.matches[0].ticks_per_file = ticks_per_file;
    });
    outcomes.iter().filter(|outcome| outcome.is_lost).count()
}

#[test]
fn log_of_two_hung_members_does_not_discard_the_third_process() {
    let partition = Fault::Network(Remote::Hosts, Direction::Both, Impairment::PARTITION);
    let faults = [
        plan_fault(5_000, Spare, Fault::SpinProcess, 3_000),
        plan_fault(5_010, Host(0), partition, 390),
        plan_fault(5_140, Primary, Fault::SpinProcess, 3_000),
    ];
    assert_eq!(count_losses(&faults, [1, 2], None), 0);
}

#[test]
fn copy_from_two_hung_members_does_not_overwrite_the_process_of_the_former_primary() {
    let faults = [
        plan_fault(5_000, Spare, Fault::StopProcess, 4_000),
        plan_fault(5_040, Spare, Fault::DropMessages, 920),
        plan_fault(5_160, Backup, Fault::StarveProcess, 4_000),
    ];
    assert_eq!(count_losses(&faults, [1, 2], Some(3)), 0);
}

#[test]
#[should_panic(expected = "DQ1: the match is lost")]
fn copy_from_two_hung_members_does_not_overwrite_a_follower_that_lacks_a_file() {
    for hang_time in (5_400..5_520).step_by(20) {
        let faults = [
            plan_fault(5_000, Primary, Fault::StallTransfers, 1_800),
            plan_fault(5_220, Primary, Fault::StarveProcess, 4_000),
            plan_fault(hang_time, Host(1), Fault::StopProcess, 4_000),
        ];
        assert_eq!(count_losses(&faults, [0, 1], Some(3)), 0, "DQ1: the match is lost");
    }
}
