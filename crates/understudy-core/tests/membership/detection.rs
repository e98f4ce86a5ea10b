//! Verdicts and their delays, in simulated milliseconds.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use understudy_core::detector::PeerHealth::{Alive, Failed, Suspected};
use understudy_core::detector::{DEFAULT_FAILURE_TIMEOUT, Detector};
use understudy_core::placement::Placement;
use understudy_protocol::ids::AgentId;

use crate::network::{FAILURE_TIMEOUT, HealthChange, Network, PathConditions};

const SEED_COUNT: u64 = 20;

const DEFAULT_TIMEOUT: u64 = DEFAULT_FAILURE_TIMEOUT.as_millis() as u64;
const LONG_TIMEOUT: u64 = FAILURE_TIMEOUT.as_millis() as u64;
const TIMEOUTS: [u64; 2] = [DEFAULT_TIMEOUT, LONG_TIMEOUT];

fn create_cell(timeout: u64, host_count: usize, rack_count: usize, seed: u64) -> Network {
    let timeouts = vec![Duration::from_millis(timeout); host_count];
    Network::create_cell_with_timeouts(&timeouts, rack_count, seed)
}

/// Returns the timeout, less the age of the last heartbeat, plus the polling delays.
fn get_prompt_delays(timeout: u64) -> RangeInclusive<u64> {
    timeout * 4 / 5..=timeout * 11 / 10 + 2
}

fn create_lossy_path(loss_probability: f64) -> PathConditions {
    PathConditions { loss_probability, ..PathConditions::default() }
}

#[track_caller]
fn assert_failed(network: &Network, observer: usize, subject: usize, range: RangeInclusive<u64>) {
    let delay = network.find_verdict(observer, subject, Failed);
    assert!(
        delay.is_some_and(|delay| range.contains(&delay)),
        "host {observer} failed host {subject} after {delay:?} ms; expected {range:?}"
    );
}

#[track_caller]
fn assert_no_failure(network: &Network) {
    let failures = network.list_failures();
    assert!(failures.is_empty(), "{} failures, first {:?}", failures.len(), failures[0]);
}

#[test]
fn suspects_and_then_fails_a_dead_host() {
    for timeout in TIMEOUTS {
        for seed in 0..SEED_COUNT {
            let mut network = create_cell(timeout, 25, 20, seed);
            network.kill_host(0);
            network.run_for(300);
            for observer in 1..25 {
                assert!(
                    (timeout * 2 / 5..=timeout * 7 / 10 + 2)
                        .contains(&network.find_verdict(observer, 0, Suspected).unwrap())
                );
                assert_failed(&network, observer, 0, get_prompt_delays(timeout));
            }
            assert_eq!(network.verdicts.len(), 2 * 24, "timeout {timeout}, seed {seed}");
        }
    }
}

#[test]
fn detects_a_rack_loss_without_extending_the_timeout() {
    for timeout in TIMEOUTS {
        for (host_count, rack_count) in [(40, 20), (24, 2)] {
            let mut network = create_cell(timeout, host_count, rack_count, 1);
            (0..host_count).step_by(rack_count).for_each(|host| network.kill_host(host));
            network.run_for(300);
            for subject in (0..host_count).step_by(rack_count) {
                assert_failed(&network, 1, subject, get_prompt_delays(timeout));
            }
        }
    }
}

#[test]
fn detects_the_loss_of_a_rack_whose_name_other_zones_use_too() {
    let mut records = crate::create_records(5, 1);
    for (record, zone) in records.iter_mut().zip(["a", "a", "a", "b", "c"]) {
        record.identity.zone = Some(zone.into());
    }
    let timeouts = [Duration::from_millis(DEFAULT_TIMEOUT); 5];
    let mut network = Network::create_cell_from_records(&timeouts, records, 1);
    (0..3).for_each(|host| network.kill_host(host));
    network.run_for(300);
    (0..3).for_each(|host| assert_failed(&network, 3, host, get_prompt_delays(DEFAULT_TIMEOUT)));
}

fn check_ten_minutes_of_loss(timeout: u64) {
    let mut network = create_cell(timeout, 25, 20, 1);
    let path = PathConditions { jitter_milliseconds: 10, ..create_lossy_path(0.05) };
    (0..25).for_each(|host| network.set_host_paths(host, path));
    network.run_for(600_000);
    println!("{} verdicts in {} heartbeats", network.verdicts.len(), network.sent_count);
    assert_no_failure(&network);
}

#[test]
fn default_timeout_tolerates_ten_minutes_of_five_percent_loss() {
    check_ten_minutes_of_loss(DEFAULT_TIMEOUT);
}

#[test]
fn long_timeout_tolerates_ten_minutes_of_five_percent_loss() {
    check_ten_minutes_of_loss(LONG_TIMEOUT);
}

/// Returns the failures from a delay, an outage and a pause of host 0, each of `milliseconds`.
fn run_stalls(timeout: u64, milliseconds: u64, seed: u64) -> [Vec<HealthChange>; 3] {
    let delayed_path = PathConditions { delay_milliseconds: milliseconds, ..Default::default() };
    [Some(delayed_path), Some(create_lossy_path(1.0)), None].map(|path| {
        let mut network = create_cell(timeout, 4, 4, seed);
        match path {
            Some(path) => network.set_host_paths(0, path),
            None => network.pause_host(0, milliseconds),
        }
        network.run_for(milliseconds);
        let mut failures = network.list_failures();
        if path.is_some_and(|path| path.delay_milliseconds == 0) {
            network.set_host_paths(0, PathConditions::default());
        }
        network.run_for(500);
        failures.extend(network.list_failures());
        failures
    })
}

#[test]
fn tolerates_stalls_well_below_the_timeout() {
    for (timeout, milliseconds) in [(DEFAULT_TIMEOUT, 40), (LONG_TIMEOUT, 50)] {
        for seed in 0..SEED_COUNT * 10 {
            let failures = run_stalls(timeout, milliseconds, seed).concat();
            assert!(failures.is_empty(), "timeout {timeout}, seed {seed}: {failures:?}");
        }
    }
}

#[test]
fn stall_above_the_default_timeout_fails_the_stalled_host() {
    for seed in 0..SEED_COUNT * 10 {
        let [delay, outage, pause] = run_stalls(DEFAULT_TIMEOUT, 60, seed);
        assert!(delay.iter().any(|verdict| verdict.subject == 0), "seed {seed}");
        for failures in [outage, pause] {
            assert!(!failures.is_empty(), "seed {seed}");
            assert!(failures.iter().all(|it| it.subject == 0), "seed {seed}: {failures:?}");
        }
    }
}

#[test]
fn host_with_a_lasting_delay_fails_no_partner() {
    for timeout in TIMEOUTS {
        for delay in (9..=24).map(|tenths| timeout * tenths / 10) {
            for seed in 0..SEED_COUNT * 10 {
                let [failures, ..] = run_stalls(timeout, delay, seed);
                assert!(
                    failures.iter().all(|it| it.subject == 0),
                    "timeout {timeout}, delay {delay}, seed {seed}: {failures:?}"
                );
            }
        }
    }
}

#[test]
fn paused_host_fails_nobody_and_leaves_the_timeout_unchanged() {
    for timeout in TIMEOUTS {
        for seed in 0..SEED_COUNT {
            let mut network = create_cell(timeout, 4, 4, seed);
            for _ in 0..3 {
                network.pause_host(0, 2000);
                network.run_for(2500);
                assert_failed(&network, 1, 0, get_prompt_delays(timeout));
                assert!((2000..2030).contains(&network.find_verdict(1, 0, Alive).unwrap()));
                assert!(
                    network.verdicts.iter().all(|verdict| verdict.subject == 0),
                    "timeout {timeout}, seed {seed}"
                );
            }
            network.kill_host(1);
            network.run_for(300);
            assert_failed(&network, 0, 1, get_prompt_delays(timeout));
        }
    }
}

#[test]
fn pause_of_all_hosts_fails_nobody() {
    for timeout in TIMEOUTS {
        let mut network = create_cell(timeout, 25, 20, 1);
        for host in 0..25 {
            let milliseconds = network.random.u64(2000..2100);
            network.pause_host(host, milliseconds);
        }
        network.run_for(3000);
        assert_no_failure(&network);
    }
}

#[test]
fn only_a_host_whose_heartbeats_had_a_gap_reports_a_pause() {
    for timeout in TIMEOUTS {
        let mut network = create_cell(timeout, 4, 4, 1);
        let since = network.get_time();
        network.pause_host(0, timeout);
        for duration in [timeout - 1, 1_000] {
            network.run_for(duration);
            let has_paused =
                [0, 1].map(|it| network.detectors[it].has_paused_since(network.get_time(), since));
            assert_eq!(has_paused, [true, false]);
        }
        assert!(!network.detectors[0].has_paused_since(network.get_time(), network.get_time()));
    }
}

#[test]
fn noise_raises_the_timeout_until_it_decays() {
    for timeout in TIMEOUTS {
        let mut network = create_cell(timeout, 4, 4, 1);
        network.pause_host(0, timeout * 11 / 10);
        network.run_for(1000);
        assert!(network.find_verdict(1, 0, Failed).is_some());
        assert_eq!(
            network.detectors[1].get_failure_timeout(AgentId(0)),
            Duration::from_millis(timeout) * 2
        );
        assert_eq!(
            network.detectors[1].get_failure_timeout(AgentId(2)),
            Duration::from_millis(timeout)
        );
        network.pause_host(0, timeout * 11 / 10);
        network.run_for(90_000);
        assert_no_failure(&network);
        assert_eq!(
            network.detectors[1].get_failure_timeout(AgentId(0)),
            Duration::from_millis(timeout)
        );
    }
}

#[test]
fn both_ends_see_a_one_way_partition() {
    for timeout in TIMEOUTS {
        for seed in 0..SEED_COUNT {
            let mut network = create_cell(timeout, 4, 4, seed);
            network.paths[0][1] = create_lossy_path(1.0);
            network.run_for(2000);
            assert_failed(&network, 1, 0, get_prompt_delays(timeout));
            assert_failed(&network, 0, 1, timeout * 4 / 5..=timeout + 25);
            assert_eq!(network.verdicts.len(), 4, "timeout {timeout}, seed {seed}");
            network.paths[0][1] = PathConditions::default();
            network.run_for(150);
            assert!(
                network.find_verdict(0, 1, Alive).and(network.find_verdict(1, 0, Alive)).is_some()
            );
            assert_eq!(
                network.detectors[0].get_failure_timeout(AgentId(1)),
                Duration::from_millis(timeout)
            );
        }
    }
}

/// Gives host 1 transfer data of host 0 every 10 ms, and returns the failures in that time.
fn run_transfer(network: &mut Network, milliseconds: u64) -> Vec<HealthChange> {
    let deliver_chunk = |_| {
        network.run_for(10);
        let now = network.get_time();
        network.detectors[1].handle_transfer_data(now, AgentId(0));
        network.list_failures()
    };
    (0..milliseconds / 10).flat_map(deliver_chunk).collect()
}

#[test]
fn transfer_data_replaces_the_heartbeats_of_its_sender_at_both_ends() {
    for timeout in TIMEOUTS {
        for seed in 0..SEED_COUNT {
            let mut network = create_cell(timeout, 4, 4, seed);
            network.paths[0][1] = create_lossy_path(1.0);
            let failures = run_transfer(&mut network, 1000);
            assert!(failures.is_empty(), "timeout {timeout}, seed {seed}: {failures:?}");
            network.run_for(300);
            assert_failed(&network, 1, 0, get_prompt_delays(timeout));
            assert_failed(&network, 0, 1, timeout * 4 / 5..=timeout + 25);
        }
    }
}

#[test]
fn transfer_does_not_delay_the_detection_of_its_dead_receiver() {
    for timeout in TIMEOUTS {
        let mut network = create_cell(timeout, 4, 4, 1);
        run_transfer(&mut network, 500);
        network.kill_host(1);
        network.run_for(300);
        assert_failed(&network, 0, 1, get_prompt_delays(timeout));
    }
}

#[test]
fn late_transfer_data_does_not_end_a_failure() {
    for timeout in TIMEOUTS {
        let mut network = create_cell(timeout, 4, 4, 1);
        network.kill_host(0);
        network.run_for(200);
        run_transfer(&mut network, 100);
        assert_eq!(network.detectors[1].get_health(AgentId(0)), Failed);
    }
}

#[test]
fn isolated_host_reaches_its_verdicts_last() {
    for timeout in TIMEOUTS {
        for (host_count, rack_count) in [(3, 3), (4, 1), (25, 20)] {
            for seed in 0..SEED_COUNT {
                let mut network = create_cell(timeout, host_count, rack_count, seed);
                network.set_host_paths(0, create_lossy_path(1.0));
                network.run_for(1500);
                for other in 1..host_count {
                    assert_failed(&network, other, 0, get_prompt_delays(timeout));
                    assert_failed(&network, 0, other, 800 + timeout * 4 / 5..=850 + timeout);
                }
            }
        }
    }
}

#[test]
fn both_ends_promptly_see_that_a_host_has_lost_two_of_three_partners() {
    for timeout in TIMEOUTS {
        for seed in 0..SEED_COUNT {
            let mut network = create_cell(timeout, 4, 4, seed);
            for other in [1, 2] {
                network.paths[0][other] = create_lossy_path(1.0);
                network.paths[other][0] = create_lossy_path(1.0);
            }
            network.run_for(500);
            for other in [1, 2] {
                assert_failed(&network, other, 0, get_prompt_delays(timeout));
                assert_failed(&network, 0, other, get_prompt_delays(timeout));
            }
        }
    }
}

#[test]
fn briefly_isolated_host_fails_nobody() {
    for timeout in TIMEOUTS {
        for seed in 0..SEED_COUNT {
            let mut network = create_cell(timeout, 25, 20, seed);
            network.set_host_paths(0, create_lossy_path(1.0));
            network.run_for(500);
            network.set_host_paths(0, PathConditions::default());
            network.run_for(1000);
            assert_no_failure(&network);
        }
    }
}

#[test]
fn detects_two_simultaneous_failures_within_a_second() {
    for timeout in TIMEOUTS {
        for (host_count, range) in [
            (3, 800 + timeout * 4 / 5..=850 + timeout),
            (4, get_prompt_delays(timeout)),
            (25, get_prompt_delays(timeout)),
        ] {
            let mut network = create_cell(timeout, host_count, host_count, 1);
            network.kill_host(0);
            network.kill_host(1);
            network.run_for(1000);
            assert_failed(&network, 2, 0, range.clone());
            assert_failed(&network, 2, 1, range);
        }
    }
}

#[test]
fn earlier_failure_does_not_delay_the_next_detection() {
    for timeout in TIMEOUTS {
        let mut network = create_cell(timeout, 4, 4, 1);
        for subject in 0..3 {
            network.kill_host(subject);
            network.run_for(200);
            assert_failed(&network, 3, subject, get_prompt_delays(timeout));
        }
    }
}

#[test]
fn lossy_host_evicts_no_healthy_host() {
    for timeout in TIMEOUTS {
        for (host_count, rack_count) in [(4, 4), (25, 20)] {
            for loss_probability in [0.1, 0.2, 0.3, 0.5, 0.7] {
                let mut network = create_cell(timeout, host_count, rack_count, 1);
                network.set_host_paths(0, create_lossy_path(loss_probability));
                network.run_for(60_000);
                let failures = network.list_failures();
                println!(
                    "{host_count} hosts, loss {loss_probability}: {} failures",
                    failures.len()
                );
                let eviction = failures.iter().find(|verdict| verdict.subject != 0);
                assert!(
                    eviction.is_none(),
                    "{host_count} hosts, loss {loss_probability}: {eviction:?}"
                );
            }
        }
    }
}

#[test]
fn restart_fails_the_previous_agent_at_once() {
    for timeout in TIMEOUTS {
        let mut network = create_cell(timeout, 4, 4, 1);
        let mut record = network.records[0].clone();
        record.identity.agent = AgentId(99);
        network.detectors[0] =
            Detector::new(network.get_time(), record, Duration::from_millis(timeout));
        let now = network.get_time();
        network.detectors[0].watch_host(now, &network.records[0].identity);
        network.run_for(1000);
        (0..4).for_each(|observer| assert_failed(&network, observer, 0, 0..=32));
    }
}

#[test]
fn heartbeat_that_is_replayed_to_a_third_host_fails_nobody() {
    for timeout in TIMEOUTS {
        let mut network = create_cell(timeout, 4, 4, 1);
        let now = network.get_time() + Duration::from_millis(20);
        let mut heartbeats = Vec::new();
        network.detectors[0].handle_timeout(now, |_, heartbeat| heartbeats.push(heartbeat));
        let heartbeat = heartbeats.into_iter().find(|heartbeat| heartbeat.receiver == AgentId(1));
        network.run_for(20);
        network.detectors[2].handle_heartbeat(now, AgentId(0), heartbeat.unwrap());
        network.run_for(1000);
        assert!(network.verdicts.is_empty(), "{:?}", network.verdicts);
    }
}

#[test]
fn answers_a_watcher_until_it_stops_watching() {
    let mut network = Network::create_idle(2, 2, 1);
    let now = network.get_time();
    for _ in 0..2 {
        network.detectors[0].watch_host(now, &network.records[1].identity);
    }
    network.detectors[0].unwatch_host(AgentId(1));
    network.run_for(5000);
    assert!(network.verdicts.is_empty());
    assert!((490..520).contains(&network.sent_count), "{}", network.sent_count);

    network.detectors[0].unwatch_host(AgentId(1));
    network.run_for(3000);
    let sent_count = network.sent_count;
    network.run_for(1000);
    assert_eq!(network.sent_count, sent_count);
    assert_eq!(network.detectors[0].get_last_received_at(AgentId(1)), None);
    assert_eq!(network.detectors[1].get_last_received_at(AgentId(0)), None);
}

#[test]
fn avoids_a_flapping_host_for_longer_each_time() {
    for timeout in TIMEOUTS {
        let mut network = create_cell(timeout, 4, 4, 1);
        for avoidance in [2000, 4000, 8000] {
            network.pause_host(0, 1000);
            network.run_for(1000 + avoidance - 100);
            assert!(network.detectors[1].list_reports().next().unwrap().1.is_unstable);
            network.run_for(200);
            assert!(!network.detectors[1].list_reports().next().unwrap().1.is_unstable);
        }
    }
}

#[test]
fn first_heartbeat_makes_an_unlisted_host_a_partner() {
    let mut network = Network::create_idle(2, 2, 1);
    let now = network.get_time();
    network.detectors[1].watch_host(now, &network.records[0].identity);
    let mut placement = Placement::new(now, Arc::new(network.records[0].clone()), 1);
    network.run_for(20);
    placement.synchronize_detector(network.get_time(), &mut network.detectors[0]);
    assert!(placement.list_partners().eq([&network.records[1].identity]));
    assert_eq!(network.detectors[0].list_reports().count(), 1);
}

#[test]
fn longer_timeout_sends_fewer_heartbeats_and_survives_loss() {
    let mut network = Network::create_cell_with_timeouts(&[Duration::from_millis(300); 5], 5, 1);
    network.sent_count = 0;
    network.run_for(6000);
    assert_eq!(network.sent_count, 5 * 4 * 6000 / 60);

    network.set_host_paths(0, PathConditions { loss_probability: 0.05, ..Default::default() });
    network.run_for(60_000);
    assert!(network.verdicts.iter().all(|verdict| verdict.health != Failed));
    network.kill_host(1);
    network.run_for(400);
    let failed_at = network.find_verdict(2, 1, Failed).unwrap();
    assert!((240..=320).contains(&failed_at), "failed after {failed_at} ms");
}

#[test]
fn hosts_with_different_timeouts_do_not_suspect_each_other() {
    let timeouts = [100, 100, 300, 60_000].map(Duration::from_millis);
    let mut network = Network::create_cell_with_timeouts(&timeouts, 4, 2);
    network.run_for(60_000);
    assert!(network.verdicts.is_empty(), "{:?}", network.verdicts);
    network.kill_host(3);
    network.run_for(200);
    let failed_at = network.find_verdict(0, 3, Failed).unwrap();
    assert!(failed_at <= 110, "failed after {failed_at} ms");
}

#[test]
fn stalls_that_have_raised_the_timeout_draw_few_probes_unless_the_path_loses_packets() {
    for (loss_probability, expects_probes) in [(0.0, false), (0.05, true)] {
        let mut network = create_cell(DEFAULT_TIMEOUT, 2, 2, 1);
        network.set_host_paths(0, create_lossy_path(loss_probability));
        network.pause_host(0, 50);
        network.run_for(1_000);
        network.probe_count = 0;
        for _ in 0..20 {
            network.pause_host(0, 14);
            network.run_for(103);
        }
        let count = network.probe_count;
        assert_eq!(count >= 20, expects_probes, "{count} at a loss of {loss_probability}");
    }
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "RO1: a path without loss is lossy")]
    fn reordered_heartbeats_are_no_loss_and_do_not_hide_one() {
        let [lossy_count, lossless_count] = [0.4, 0.0].map(|loss_probability| {
            let mut network = create_cell(DEFAULT_TIMEOUT, 4, 4, 1);
            let path = create_lossy_path(loss_probability);
            network.set_host_paths(0, PathConditions { jitter_milliseconds: 30, ..path });
            let sample_link = |_: &u32| {
                network.run_for(100);
                network.detectors[0].has_lossy_link()
            };
            (0..100).filter(sample_link).count()
        });
        assert!(lossy_count >= 90, "{lossy_count} of 100 samples");
        assert_eq!(lossless_count, 0, "RO1: a path without loss is lossy");
    }
}
