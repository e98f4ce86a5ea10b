//! Runs the faults of a named scenario under many schedules, and makes assertions on all outcomes.

use tracing::Level;
use understudy_sim::scenario::{Copies, PlannedFault, Scenario};
use understudy_sim::time::MILLISECOND;
use understudy_sim::{Outcome, RecordKind, Violation, run_scenario};

pub const SEED_COUNT: u64 = 10;

/// Runs `faults` on `host_count` hosts with three members, with pages and with four members, after `configure`, and checks that each fault has happened.
#[track_caller]
pub fn run_variants(
    host_count: usize,
    faults: &[PlannedFault],
    configure: impl Fn(&mut Scenario),
) -> Vec<Outcome> {
    run_choices(&[Copies::Three, Copies::Pages, Copies::Four], host_count, faults, configure)
}

/// Runs `scenario`, and prints its trace if the environment variable `SIM_TRACE` is a log level.
pub fn run_with_trace(scenario: Scenario) -> Result<Outcome, Violation> {
    let Some(level) = std::env::var("SIM_TRACE").ok().map(|it| it.parse::<Level>().unwrap()) else {
        return run_scenario(scenario);
    };
    println!("seed {} with {:?}", scenario.seed, scenario.matches[0].copies);
    let subscriber = tracing_subscriber::fmt().with_test_writer().with_max_level(level);
    let subscriber =
        subscriber.with_ansi(false).without_time().with_target(false).with_level(false);
    tracing::subscriber::with_default(subscriber.finish(), || run_scenario(scenario))
}

/// Like `run_variants`, for each of `choices`.
#[track_caller]
pub fn run_choices(
    choices: &[Copies],
    host_count: usize,
    faults: &[PlannedFault],
    configure: impl Fn(&mut Scenario),
) -> Vec<Outcome> {
    let mut outcomes = Vec::new();
    for (seed, copies) in (0..SEED_COUNT).flat_map(|seed| choices.iter().map(move |it| (seed, *it)))
    {
        let mut scenario = Scenario::new(seed, host_count, faults.to_vec());
        scenario.matches[0].copies = copies;
        configure(&mut scenario);
        let (seed, copies) = (scenario.seed, scenario.matches[0].copies);
        match run_with_trace(scenario) {
            Ok(outcome) => outcomes.push(outcome),
            Err(violation) => panic!("seed {seed}, {copies:?}, with {faults:?}: {violation}"),
        }
    }
    assert!(
        outcomes.iter().all(|outcome| outcome.fault_count == faults.len() as u64),
        "{faults:?}"
    );
    outcomes
}

#[track_caller]
pub fn run_faults(host_count: usize, faults: &[PlannedFault]) -> Vec<Outcome> {
    run_variants(host_count, faults, |_| {})
}

#[track_caller]
pub fn assert_reconfigurations(outcomes: &[Outcome], expected_count: u64) {
    assert_each(outcomes, |it| it.reconfiguration_count == expected_count);
}

/// Like `run_faults`, with only one choice of `copies`.
#[track_caller]
pub fn run_with_copies(copies: Copies, host_count: usize, faults: &[PlannedFault]) -> Vec<Outcome> {
    run_choices(&[copies], host_count, faults, |_| {})
}

/// Counts the changes of `outcome`, except the removal or exchange of a primary that the preceding one has deposed.
pub fn count_failovers(outcome: &Outcome) -> u64 {
    let changes = outcome.list_changes();
    let sequels = changes.windows(2).filter(|pair| {
        (pair[0].kind == RecordKind::Takeover && pair[1].kind != RecordKind::Takeover)
            && (pair[1].kind == RecordKind::Exchange
                || pair[0].replaced_host == pair[1].replaced_host)
    });
    (changes.len() - sequels.count()) as u64
}

#[track_caller]
pub fn assert_failovers(outcomes: &[Outcome], expected_count: u64) {
    assert_each(outcomes, |it| count_failovers(it) == expected_count);
}

#[track_caller]
pub fn assert_freeze(outcomes: &[Outcome], max_milliseconds: u64) {
    assert_each(outcomes, |it| it.longest_gap <= max_milliseconds * MILLISECOND);
}

#[track_caller]
pub fn assert_each(outcomes: &[Outcome], condition: impl Fn(&Outcome) -> bool) {
    for outcome in outcomes {
        assert!(condition(outcome), "{outcome:?}");
    }
}

/// Returns whether `hosts` keep a seal quorum after the loss of any one of `domain_count` racks or zones.
pub fn can_lose_any_domain(hosts: &[usize], domain_count: usize) -> bool {
    let seal_quorum_size = if hosts.len() == 4 { 2 } else { 1 };
    (0..domain_count).all(|domain| {
        hosts.iter().filter(|host| *host % domain_count != domain).count() >= seal_quorum_size
    })
}
