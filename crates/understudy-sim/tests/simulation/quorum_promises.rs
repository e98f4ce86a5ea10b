//! The checks of `Promises::Quorum`. A primary with one backup breaks these promises, although it lists
//! four members, so its violations show that the checks work.

use understudy_sim::scenario::Target::{Member, Primary};
use understudy_sim::scenario::{
    Defect, Direction, FailureDomain, Fault, Impairment, PlannedFault, Promises, Remote, Scenario,
    SpareMode, Stall,
};
use understudy_sim::time::MILLISECOND;
use understudy_sim::{Profile, Property, run_scenario, run_seeds};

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
        (scenario.promises, scenario.matches[0].spare_mode) = (Promises::Quorum, SpareMode::Auto);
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

#[test]
fn detects_a_match_that_is_lost_with_two_of_its_members() {
    for spare_mode in [SpareMode::Auto, SpareMode::Replay] {
        let configure = |scenario: &mut Scenario| scenario.matches[0].spare_mode = spare_mode;
        assert_violation(&plan_crashes(&[0, 1]), configure, Some(Property::P6));
    }
}

#[test]
fn detects_a_match_that_is_lost_with_two_racks() {
    let crash = Fault::CrashDomain(FailureDomain::Rack);
    let faults = [0, 1].map(|index| plan_fault(SETTLED_TIME, Member(index), crash, 0));
    assert_violation(&faults, |scenario| scenario.cluster.rack_count = 5, Some(Property::P6));
}

#[test]
fn detects_a_late_resumption_after_two_crashes() {
    let configure = |scenario: &mut Scenario| scenario.defect = Some(Defect::SlowArbiter);
    assert_violation(&plan_crashes(&[0, 2]), configure, Some(Property::P6));
    assert_violation(&plan_crashes(&[0]), configure, Some(Property::P5));
}

#[test]
fn accepts_the_survival_of_two_crashes() {
    for member_indexes in [[0, 2], [0, 3], [1, 2], [1, 3], [2, 3]] {
        assert_violation(&plan_crashes(&member_indexes), |_| {}, None);
    }
}

#[test]
fn accepts_a_loss_that_p6_does_not_cover() {
    assert_violation(&plan_crashes(&[0, 1, 2]), |_| {}, None);
    let use_pages = |scenario: &mut Scenario| scenario.matches[0].spare_mode = SpareMode::Pages;
    assert_violation(&plan_crashes(&[0, 1]), use_pages, None);
    assert_violation(&plan_crashes(&[0, 1]), |scenario| scenario.promises = Promises::Pair, None);
}

#[test]
fn detects_a_late_tick_after_a_fault_of_the_backup_but_not_of_a_spare() {
    let stalls = Impairment { stall: Some(STALL), ..Impairment::default() };
    for fault in [
        Fault::Pause,
        Fault::StarveProcess,
        Fault::StarveHost(STALL),
        Fault::Network(Remote::Hosts, Direction::Both, stalls),
        create_packet_loss(0.5),
    ] {
        for (index, expected) in [(1, Some(Property::NoLateTick)), (2, None), (3, None)] {
            let faults = [plan_fault(SETTLED_TIME, Member(index), fault, 3_000)];
            assert_violation(&faults, |it| it.cluster.player_latency = MILLISECOND, expected);
        }
    }
}

#[test]
fn lossy_survivor_does_not_suspend_p5() {
    let faults = [
        plan_fault(SETTLED_TIME - 1, Member(1), create_packet_loss(0.02), 10_000),
        plan_fault(SETTLED_TIME, Primary, Fault::Crash, 0),
    ];
    for (promises, is_suspended) in [(Promises::Pair, true), (Promises::Quorum, false)] {
        let scenario = Scenario::new(0, 4, faults.to_vec());
        let scenario = Scenario { promises, defect: Some(Defect::SlowArbiter), ..scenario };
        let violation = run_scenario(scenario).unwrap_err();
        assert_eq!(violation.property, Property::P5);
        assert_eq!(violation.time > (SETTLED_TIME + 10_000) * MILLISECOND, is_suspended);
    }
}

#[test]
fn scenarios_of_the_quorum_profile_keep_the_promises_of_a_pair() {
    let campaign = run_seeds(0..500, 4, |seed| Scenario {
        promises: Promises::Pair,
        ..Profile::Quorum.generate_scenario(seed)
    });
    assert_eq!(campaign.failures, []);
    assert!(campaign.fault_count > 2_000, "{campaign:?}");
}

#[test]
fn quorum_profile_finds_lost_matches_and_late_ticks() {
    let campaign = run_seeds(0..200, 4, |seed| Profile::Quorum.generate_scenario(seed));
    for expected in [Property::P6, Property::NoLateTick] {
        assert!(campaign.failures.iter().any(|(_, it)| it.property == expected), "{campaign:?}");
    }
}
