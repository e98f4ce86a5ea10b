//! When a host that shares a match is overdue, in simulated milliseconds.

use std::time::Duration;

use understudy_core::detector::DEFAULT_FAILURE_TIMEOUT;
use understudy_protocol::ids::AgentId;

use crate::network::{Network, PathConditions};

const SEED_COUNT: u64 = 20;

/// Returns a cell of five hosts, of which the first four share a match.
fn create_cell(failure_timeout: Duration, seed: u64) -> Network {
    let mut network = Network::create_cell_with_timeouts(&[failure_timeout; 5], 5, seed);
    let now = network.get_time();
    for detector in &mut network.detectors[..4] {
        network.records[..4].iter().for_each(|record| detector.watch_host(now, &record.identity));
    }
    network.run_for(100);
    network
}

/// Runs until host 0 is overdue for host 1, and returns the delay. It gives up after `limit`.
fn find_overdue_delay(network: &mut Network, limit: u64) -> Option<u64> {
    (1..=limit).find(|_| {
        network.run_for(1);
        network.detectors[1].is_overdue(AgentId(0))
    })
}

#[test]
fn dead_host_is_overdue_38_ms_before_it_fails_and_after_12_ms_at_the_earliest() {
    // The upper ends include the polling delay of a driver without arrival times.
    for (timeout, expected) in [(40, 8..=18), (50, 7..=18), (80, 26..=48), (300, 202..=268)] {
        for seed in 0..SEED_COUNT {
            let mut network = create_cell(Duration::from_millis(timeout), seed);
            network.kill_host(0);
            let delay = find_overdue_delay(&mut network, 1_000).unwrap();
            assert!(expected.contains(&delay), "timeout {timeout}, seed {seed}: {delay} ms");
            assert_eq!(network.detectors[1].take_overdue_changes().len(), 1);
            network.run_for(1_000);
            assert!(network.detectors[1].take_overdue_changes().is_empty());
            assert!(!network.detectors[4].is_overdue(AgentId(0)));
        }
    }
}

#[test]
fn only_hosts_that_share_a_match_send_twice_the_heartbeats() {
    for (timeout, expected_count) in [(50, 12 * 800 + 8 * 400), (80, 20 * 250)] {
        let mut network = create_cell(Duration::from_millis(timeout), 1);
        network.sent_count = 0;
        network.run_for(4_000);
        assert_eq!(network.sent_count, expected_count);
    }
}

#[test]
fn noise_delays_the_verdict_until_it_decays() {
    for seed in 0..SEED_COUNT {
        let mut network = create_cell(DEFAULT_FAILURE_TIMEOUT, seed);
        for (interval, is_overdue) in [(0, true), (1_000, false), (30_000, true)] {
            network.run_for(interval);
            network.pause_host(0, 28);
            let delay = find_overdue_delay(&mut network, 100);
            assert_eq!(delay.is_some(), is_overdue, "seed {seed}, interval {interval}");
        }
    }
}

#[test]
fn noise_of_most_hosts_delays_the_verdict_on_a_quiet_one_and_saves_heartbeats() {
    for (noisy_hosts, is_overdue, sent_count) in
        [(&[4][..], true, 3_200), (&[2, 3, 4], false, 2_600)]
    {
        let mut network = create_cell(DEFAULT_FAILURE_TIMEOUT, 1);
        for &host in noisy_hosts {
            network.pause_host(host, 40);
            network.run_for(500);
        }
        network.sent_count = 0;
        network.run_for(1_000);
        // Hosts 2 and 3 see only two noisy peers of four, and keep their rate.
        assert_eq!(network.sent_count, sent_count);
        network.pause_host(0, 28);
        assert_eq!(find_overdue_delay(&mut network, 100).is_some(), is_overdue);
    }
}

#[test]
fn long_pause_is_no_noise() {
    let mut network = create_cell(DEFAULT_FAILURE_TIMEOUT, 1);
    for _ in 0..3 {
        network.pause_host(0, 2_000);
        assert!(find_overdue_delay(&mut network, 18).is_some());
        network.run_for(2_100);
        assert!(!network.detectors[1].is_overdue(AgentId(0)));
    }
}

#[test]
fn host_that_resumes_shortly_after_its_observer_is_not_overdue() {
    for (seed, duration) in (0..SEED_COUNT).flat_map(|it| [(it, 15), (it, 30), (it, 500)]) {
        let mut network = create_cell(DEFAULT_FAILURE_TIMEOUT, seed);
        network.pause_host(0, duration + 5);
        network.pause_host(1, duration);
        assert_eq!(find_overdue_delay(&mut network, 1_000), None, "seed {seed}, pause {duration}");
    }
}

#[test]
fn five_percent_loss_rarely_makes_a_host_overdue() {
    let mut network = create_cell(DEFAULT_FAILURE_TIMEOUT, 1);
    network.set_host_paths(0, PathConditions { loss_probability: 0.05, ..Default::default() });
    let is_overdue = |_: &u64| find_overdue_delay(&mut network, 1).is_some();
    let overdue_milliseconds = (0..60_000).filter(is_overdue).count();
    assert!(overdue_milliseconds <= 20, "overdue for {overdue_milliseconds} ms");
}
