//! P6, and the promise that the fault of one follower delays no tick, each with a defect that its check finds.

use understudy_protocol::replication::TakeoverCause;
use understudy_sim::scenario::Target::{Backup, Host, Member, Primary};
use understudy_sim::scenario::{
    Copies, Defect, Direction, FailureDomain, Fault, Impairment, MatchPlan, PlannedFault, Remote,
    Scenario, Stall,
};
use understudy_sim::time::MILLISECOND;
use understudy_sim::{Property, run_scenario};

use crate::plans::{SETTLED_TIME, plan_fault};
use crate::variants::SEED_COUNT;

const STALL: Stall = Stall { interval: 207 * MILLISECOND, duration: 45 * MILLISECOND };

/// Returns the violated property of each seed, for a match with four copies on nine hosts.
fn find_violations(
    faults: &[PlannedFault],
    configure: impl Fn(&mut Scenario),
) -> Vec<Option<Property>> {
    let run_seed = |seed| {
        let mut scenario = Scenario::new(seed, 9, faults.to_vec());
        scenario.matches[0].copies = Copies::Four;
        configure(&mut scenario);
        let result = run_scenario(scenario);
        result.iter().for_each(|outcome| assert_eq!(outcome.fault_count, faults.len() as u64));
        result.err().map(|violation| violation.property)
    };
    (0..SEED_COUNT).map(run_seed).collect()
}

#[track_caller]
fn assert_violation(
    faults: &[PlannedFault],
    configure: impl Fn(&mut Scenario),
    expected: Option<Property>,
) {
    assert_eq!(find_violations(faults, configure), [expected; SEED_COUNT as usize], "{faults:?}");
}

fn plan_crashes(member_indexes: &[usize]) -> Vec<PlannedFault> {
    member_indexes.iter().map(|it| plan_fault(SETTLED_TIME, Member(*it), Fault::Crash, 0)).collect()
}

fn create_packet_loss(loss: f64) -> Fault {
    Fault::Network(Remote::All, Direction::Both, Impairment { loss, ..Impairment::default() })
}

fn plant_defect(defect: Defect) -> impl Fn(&mut Scenario) {
    move |scenario| scenario.defect = Some(defect)
}

#[test]
fn match_survives_the_crash_of_any_two_members() {
    for (copies, member_count) in [(Copies::Three, 3), (Copies::Four, 4)] {
        for second_index in 1..member_count {
            for first_index in 0..second_index {
                let faults = plan_crashes(&[first_index, second_index]);
                assert_violation(&faults, |scenario| scenario.matches[0].copies = copies, None);
            }
        }
    }
}

#[test]
fn match_survives_the_crash_of_two_racks() {
    let crash = Fault::CrashDomain(FailureDomain::Rack);
    let faults = [0, 1].map(|index| plan_fault(SETTLED_TIME, Member(index), crash, 0));
    assert_violation(&faults, |scenario| scenario.cluster.rack_count = 5, None);
    let configure = |scenario: &mut Scenario| {
        (scenario.cluster.rack_count, scenario.defect) = (5, Some(Defect::DroppedSeal));
    };
    assert_violation(&faults, configure, Some(Property::P6));
}

#[test]
fn detects_a_match_that_is_lost_with_two_of_its_members() {
    let faults = [0, 1].map(|index| plan_fault(SETTLED_TIME, Member(index), Fault::KillProcess, 0));
    assert_violation(&faults, |_| {}, None);
    assert_violation(&faults, plant_defect(Defect::HiddenProcess), Some(Property::P6));
}

#[test]
fn detects_output_whose_log_only_two_members_store() {
    let faults = [plan_fault(SETTLED_TIME, Member(3), Fault::Crash, 0)];
    assert_violation(&faults, |_| {}, None);
    assert_violation(&faults, plant_defect(Defect::ForgedStorage), Some(Property::P6));
}

#[test]
fn detects_a_late_resumption_after_two_crashes() {
    assert_violation(&plan_crashes(&[0, 2]), plant_defect(Defect::SlowArbiter), Some(Property::P6));
    assert_violation(&plan_crashes(&[0]), plant_defect(Defect::SlowArbiter), Some(Property::P5));
}

#[test]
fn accepts_a_loss_that_p6_does_not_cover() {
    assert_violation(&plan_crashes(&[0, 1, 2]), |_| {}, None);
    for copies in [Copies::Two, Copies::Pages] {
        assert_violation(&plan_crashes(&[0, 1]), |it| it.matches[0].copies = copies, None);
    }
}

/// Counts the lost matches for each follower that crashes with a drifted primary. The crashes follow the drift by
/// each millisecond of a tick, so some precede the retraction of its digest entry.
pub fn count_losses_after_drift(copies: Copies) -> Vec<usize> {
    let run_faults = |faults| {
        let mut scenario = Scenario::new(0, 9, faults);
        scenario.matches[0].copies = copies;
        run_scenario(scenario).unwrap()
    };
    let hosts = run_faults(vec![plan_fault(SETTLED_TIME, Primary, Fault::Join, 0)]).member_hosts;
    let count_losses = |follower_host: &usize| {
        let is_lost = |delay: &u64| {
            let crash = |host| plan_fault(SETTLED_TIME + delay, Host(host), Fault::Crash, 0);
            let drift = plan_fault(SETTLED_TIME, Primary, Fault::Drift, 0);
            run_faults(vec![drift, crash(hosts[0]), crash(*follower_host)]).is_lost
        };
        (0..45).filter(is_lost).count()
    };
    hosts[1..].iter().map(count_losses).collect()
}

#[test]
fn crash_of_a_drifted_primary_loses_the_match_only_together_with_its_verifier() {
    for copies in [Copies::Three, Copies::Four] {
        let mut loss_counts = count_losses_after_drift(copies);
        println!("{loss_counts:?}");
        loss_counts.retain(|count| *count > 0);
        assert!(matches!(loss_counts[..], [1..=8]), "{copies:?}: {loss_counts:?}");
    }
}

#[test]
fn fault_of_any_follower_delays_no_tick() {
    let stalls = Impairment { stall: Some(STALL), ..Impairment::default() };
    for fault in [
        Fault::Pause,
        Fault::StarveProcess,
        Fault::StarveHost(STALL),
        Fault::Network(Remote::Hosts, Direction::Both, stalls),
        create_packet_loss(0.5),
    ] {
        for index in 1..4 {
            let faults = [plan_fault(SETTLED_TIME, Member(index), fault, 3_000)];
            assert_violation(&faults, |it| it.cluster.player_latency = MILLISECOND, None);
        }
    }
}

#[test]
fn detects_a_late_tick_after_a_fault_of_a_follower() {
    let faults = [plan_fault(SETTLED_TIME, Backup, Fault::Pause, 3_000)];
    let configure = |scenario: &mut Scenario| {
        (scenario.cluster.player_latency, scenario.defect) = (MILLISECOND, Some(Defect::SlowSpare));
    };
    assert_violation(&faults, configure, Some(Property::NoLateTick));
}

/// Returns the number of hand-overs by slow primaries for each seed, with `faults` on six hosts.
fn count_hand_overs(faults: &[PlannedFault]) -> Vec<usize> {
    let run_seed = |seed| {
        let mut scenario = Scenario::new(seed, 6, faults.to_vec());
        scenario.matches[0].copies = Copies::Four;
        let causes = run_scenario(scenario).unwrap().takeover_causes;
        println!("{causes:?}");
        causes.iter().filter(|cause| **cause == TakeoverCause::PrimarySlow).count()
    };
    (0..SEED_COUNT).map(run_seed).collect()
}

#[test]
fn primary_hands_over_only_if_its_own_link_is_very_lossy() {
    let plan_loss = |target, loss, duration| {
        plan_fault(SETTLED_TIME, target, create_packet_loss(loss), duration)
    };
    // Each path loses 28% if all hosts lose 15%.
    for (faults, expected_count) in [
        (vec![plan_loss(Primary, 0.3, 800)], 1),
        (vec![plan_loss(Primary, 0.05, 5_000)], 0),
        (vec![plan_loss(Backup, 0.3, 5_000)], 0),
        ((0..6).map(|host| plan_loss(Host(host), 0.15, 20_000)).collect(), 0),
    ] {
        assert_eq!(count_hand_overs(&faults), [expected_count; SEED_COUNT as usize], "{faults:?}");
    }
}

#[test]
fn lossy_survivor_does_not_suspend_p5() {
    for (loss, is_suspended) in [(0.02, false), (0.31, true)] {
        let faults = vec![
            plan_fault(SETTLED_TIME - 1, Backup, create_packet_loss(loss), 10_000),
            plan_fault(SETTLED_TIME, Primary, Fault::Crash, 0),
        ];
        let scenario =
            Scenario { defect: Some(Defect::DroppedSeal), ..Scenario::new(0, 4, faults) };
        let matches = vec![MatchPlan { copies: Copies::Four, ..MatchPlan::default() }];
        let violation = run_scenario(Scenario { matches, ..scenario }).unwrap_err();
        assert_eq!(violation.property, Property::P5);
        assert_eq!(violation.time > (SETTLED_TIME + 10_000) * MILLISECOND, is_suspended);
    }
}
