//! Rack losses in a fleet of ten hosts.

use clap::Parser;
use understudy_sim::fleet::{FleetOptions, FleetReport, HostStateCounts, simulate_rack_losses};
use understudy_sim::time::{MILLISECOND, SECOND};

fn simulate_fleet(arguments: &str) -> FleetReport {
    let command =
        format!("fleet --host-count 10 --link-mebibytes 1192 --warm-up-seconds 1 {arguments}");
    simulate_rack_losses(&FleetOptions::parse_from(command.split(' '))).unwrap()
}

#[test]
fn rack_loss_with_an_election_repairs_each_match_once() {
    let report = simulate_fleet("--loses-arbiter-leader");
    let freezes = &report.losses[0].affected_freezes;
    let crashed = freezes.len();
    assert_eq!(report.repairs, HostStateCounts { crashed, ..HostStateCounts::default() });
    assert!(crashed >= 150 && freezes[crashed - 1] <= 350 * MILLISECOND, "{report:?}");
}

#[test]
fn pauses_stalls_and_two_rack_losses_cause_no_verdict_on_a_running_host() {
    let report = simulate_fleet(
        "--pauses --stall-interval-seconds 2 --loss-count 2 --arbiter-shard-count 4",
    );
    assert!(report.verdicts.paused > 0 && report.verdicts.stalled > 0, "{report:?}");
    assert_eq!((report.verdicts.healthy, report.repairs.healthy), (0, 0), "{report:?}");
    // Stalls raise the timeout to 100 ms, a silence in a second rack adds 100 ms, and a tick and the
    // claim follow. Only a match whose other member or spare is paused during the loss takes longer.
    for freezes in report.losses.iter().map(|loss| &loss.affected_freezes) {
        assert!(freezes[freezes.len() / 2] <= 260 * MILLISECOND, "{freezes:?}");
    }
}

/// Checks the freeze of every measured match against P5, for each of `seeds`.
fn check_all_freezes(arguments: &str, seeds: std::ops::Range<u64>) {
    for seed in seeds {
        let losses = simulate_fleet(&format!("{arguments} --loss-count 2 --seed {seed}")).losses;
        let freezes =
            losses.iter().flat_map(|it| it.affected_freezes.iter().chain(&it.unaffected_freezes));
        let longest_freeze = *freezes.max().unwrap();
        assert!(
            longest_freeze <= 3 * SECOND,
            "seed {seed}: a freeze of {longest_freeze} ns exceeds 3 s"
        );
    }
}

#[test]
fn stalls_elections_and_two_rack_losses_freeze_no_match_for_3_s() {
    check_all_freezes("--stall-interval-seconds 2 --loses-arbiter-leader", 0..3);
}

/// A known failure; see `journal/bugs/C2-K9-fleet-freezes.md`.
#[test]
#[should_panic(expected = "exceeds 3 s")]
fn pauses_stalls_and_two_rack_losses_freeze_no_match_for_3_s() {
    check_all_freezes("--pauses --stall-interval-seconds 2 --arbiter-shard-count 4", 0..64);
}
