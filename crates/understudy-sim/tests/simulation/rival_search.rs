//! A search of two members that lose contact, while the process of one hangs and later dies. The checks of the
//! simulator count a discarded process as a failure, so they accept the loss of a match whose working process
//! the hung one has discarded. This search does not.

use understudy_sim::scenario::Target::Host;
use understudy_sim::scenario::{Copies, Direction, Fault, Impairment, Remote, Scenario};
use understudy_sim::time::MILLISECOND;

use crate::plans::plan_fault;
use crate::variants::run_with_trace;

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
