//! Takeovers that only the reports of players cause.

use understudy_sim::scenario::Target::{Host, Primary};
use understudy_sim::scenario::{Direction, Fault, Impairment, Remote};
use understudy_sim::time::MILLISECOND;

use crate::plans::{START, plan_fault};
use crate::variants::{assert_each, run_variants};

#[test]
fn players_that_receive_nothing_cause_takeovers_with_backoff() {
    let partition = Fault::Network(Remote::Players, Direction::Outbound, Impairment::PARTITION);
    let faults = [0, 1, 2].map(|host| plan_fault(START, Host(host), partition, 14_000));
    for player_count in [1, 3] {
        let outcomes =
            run_variants(3, &faults, |scenario| scenario.matches[0].player_count = player_count);
        assert_each(&outcomes, |it| (1..=3).contains(&it.reconfiguration_count));
    }
}

#[test]
fn backup_takes_over_from_an_unreachable_primary_after_the_longest_backoff() {
    let partition = Fault::Network(Remote::Players, Direction::Outbound, Impairment::PARTITION);
    for outage_milliseconds in [10_000, 13_000] {
        let mut faults = [0, 1, 2, 3]
            .map(|host| plan_fault(START, Host(host), partition, outage_milliseconds))
            .to_vec();
        faults.push(plan_fault(START + outage_milliseconds - 1, Primary, partition, 10_000));
        let outcomes = run_variants(4, &faults, |scenario| scenario.matches[0].player_count = 3);
        assert_each(&outcomes, |outcome| {
            let stored_at = outcome.records.last().unwrap().stored_at / MILLISECOND - START;
            (outage_milliseconds..16_000).contains(&stored_at)
        });
    }
}
