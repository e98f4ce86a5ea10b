//! Rack losses in a fleet of ten hosts.

use clap::Parser;
use understudy_sim::fleet::{FleetOptions, FleetReport, HostStateCounts, simulate_rack_losses};
use understudy_sim::time::MILLISECOND;

fn simulate_fleet(arguments: &str) -> FleetReport {
    let command = format!("fleet --host-count 10 --link-mebibytes 1192 --warm-up-seconds 1 {arguments}");
    simulate_rack_losses(&FleetOptions::parse_from(command.split(' '))).unwrap()
}

#[track_caller]
fn assert_freezes(report: &FleetReport, max_milliseconds: u64) {
    for loss in &report.losses {
        assert!(loss.affected_freezes.len() >= 150, "{report:?}");
        assert!(loss.affected_freezes.last() <= Some(&(max_milliseconds * MILLISECOND)), "{report:?}");
    }
}

#[test]
fn rack_loss_with_an_election_repairs_each_match_once() {
    let report = simulate_fleet("--loses-arbiter-leader");
    let crashed = report.losses[0].affected_freezes.len();
    assert_eq!(report.repairs, HostStateCounts { crashed, ..HostStateCounts::default() });
    assert_freezes(&report, 350);
}

#[test]
fn pauses_stalls_and_two_rack_losses_cause_no_verdict_on_a_running_host() {
    let report = simulate_fleet("--pauses --stall-interval-seconds 2 --loss-count 2 --arbiter-shard-count 4");
    assert!(report.verdicts.paused > 0 && report.verdicts.stalled > 0, "{report:?}");
    assert_eq!((report.verdicts.healthy, report.repairs.healthy), (0, 0), "{report:?}");
    assert_freezes(&report, 3_000);
}
