//! Takeovers that only the reports of players cause.

use understudy_sim::scenario::Target::Host;
use understudy_sim::scenario::{Direction, Fault, Impairment, Remote};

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
