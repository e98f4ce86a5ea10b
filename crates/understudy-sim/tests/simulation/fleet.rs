//! Rack losses in a fleet of ten hosts.

use std::sync::atomic::{AtomicBool, Ordering};

use clap::Parser;
use understudy_sim::fleet::{FleetOptions, FleetReport, HostStateCounts, simulate_rack_losses};
use understudy_sim::time::{MILLISECOND, SECOND};

const SPARE_OPTIONS: [&str; 2] = ["", "--omits-second-spares"];

fn simulate_fleet(arguments: &str) -> FleetReport {
    let command =
        format!("fleet --host-count 10 --link-mebibytes 1192 --warm-up-seconds 1 {arguments}");
    simulate_rack_losses(&FleetOptions::parse_from(command.split_whitespace())).unwrap()
}

#[test]
fn rack_loss_with_an_election_repairs_each_match_once() {
    for spare_option in SPARE_OPTIONS {
        let report = simulate_fleet(&format!("--loses-arbiter-leader {spare_option}"));
        let freezes = &report.losses[0].affected_freezes;
        let crashed = freezes.len();
        assert_eq!(report.repairs, HostStateCounts { crashed, ..HostStateCounts::default() });
        assert!(crashed >= 150 && freezes[crashed - 1] <= 350 * MILLISECOND, "{report:?}");
    }
}

#[test]
fn two_racks_or_a_zone_lose_no_match() {
    for failure in ["two-racks", "zone"] {
        let report = simulate_fleet(&format!(
            "--failure {failure} --matches-per-host 20 --profile small --free-core-count 1 \
             --link-queue-milliseconds 5"
        ));
        let loss = &report.losses[0];
        assert!(loss.longest_promised_freeze <= 500 * MILLISECOND, "{report:?}");
        assert!(loss.affected_freezes.len() >= 30 && loss.restaging_time.is_some());
    }
}

#[test]
fn pauses_stalls_and_two_rack_losses_cause_no_verdict_on_a_running_host() {
    // In a short run, no stall may be long enough for a verdict.
    let threads: Vec<_> =
        (0..8).map(|seed| std::thread::spawn(move || check_verdicts(seed))).collect();
    let results: Vec<_> = threads.into_iter().map(|thread| thread.join().unwrap()).collect();
    assert!(results.contains(&true), "no seed has verdicts on both paused and stalled hosts");
}

/// Returns whether the run with `seed` has verdicts on both paused and stalled hosts.
fn check_verdicts(seed: u64) -> bool {
    let report = simulate_fleet(&format!(
        "--pauses --stall-interval-seconds 2 --loss-count 2 --arbiter-shard-count 4 --seed {seed}"
    ));
    assert_eq!((report.verdicts.healthy, report.repairs.healthy), (0, 0), "{report:?}");
    // Stalls raise the timeout to 100 ms, a silence in a second rack adds 100 ms, and a tick and the
    // claim follow. Only a match whose other member or spare is paused during the loss takes longer.
    for freezes in report.losses.iter().map(|loss| &loss.affected_freezes) {
        assert!(freezes[freezes.len() / 2] <= 260 * MILLISECOND, "{freezes:?}");
    }
    for loss in &report.losses {
        assert!(loss.longest_promised_freeze <= 3 * SECOND, "seed {seed}: {loss:?}");
    }
    report.verdicts.paused > 0 && report.verdicts.stalled > 0
}

fn check_all_freezes(arguments: &str, seeds: std::ops::Range<u64>) {
    let late_seeds = list_late_seeds(arguments, seeds);
    assert_eq!(late_seeds, [], "each of these seeds has a freeze in ns that exceeds 3 s");
}

/// Returns those of `seeds` in which a freeze exceeds P5, each with that freeze. The first one ends the search.
pub fn list_late_seeds(arguments: &str, seeds: std::ops::Range<u64>) -> Vec<(u64, u64)> {
    const THREAD_COUNT: usize = 8;
    let has_failed = &AtomicBool::new(false);
    let search_seeds = |thread_index: usize| -> Vec<_> {
        let measure_freeze = |seed| {
            let report = simulate_fleet(&format!("--loss-count 2 {arguments} --seed {seed}"));
            (seed, report.losses.iter().map(|loss| loss.longest_promised_freeze).max().unwrap())
        };
        let seeds = seeds.clone().skip(thread_index).step_by(THREAD_COUNT);
        (seeds.take_while(|_| !has_failed.load(Ordering::Relaxed)).map(measure_freeze))
            .filter(|(_, freeze)| *freeze > 3 * SECOND)
            .inspect(|_| has_failed.store(true, Ordering::Relaxed))
            .collect()
    };
    std::thread::scope(|scope| {
        let threads: [_; THREAD_COUNT] =
            std::array::from_fn(|index| scope.spawn(move || search_seeds(index)));
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

#[test]
fn stalls_elections_and_two_rack_losses_freeze_no_match_for_3_s() {
    for spare_option in SPARE_OPTIONS {
        check_all_freezes(
            &format!("--stall-interval-seconds 2 --loses-arbiter-leader {spare_option}"),
            0..3,
        );
    }
}

/// `check_verdicts` makes the same check on the first 8 seeds.
#[test]
fn pauses_stalls_and_two_rack_losses_freeze_no_match_for_3_s() {
    check_all_freezes("--pauses --stall-interval-seconds 2 --arbiter-shard-count 4", 8..16);
}
