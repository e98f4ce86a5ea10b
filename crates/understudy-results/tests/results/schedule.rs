//! The schedule of the reconciler, on a virtual clock.

use std::time::{Duration, Instant};

use understudy_protocol::ids::AgentId;
use understudy_results::{Candidate, CopyReport, HOLDER_TIMEOUT, Outcome, Schedule};

use super::reconciler::create_identity;
use super::*;

const HOUR: Duration = Duration::from_secs(3600);

struct Fleet {
    schedule: Schedule,
    /// Hosts 0 to 3 are in one rack.
    hosts: Vec<Candidate>,
    now: Instant,
}

fn create_candidate(index: usize) -> Candidate {
    let host = create_identity(&format!("host-{index}"));
    Candidate {
        host,
        accepts_copies: true,
        is_degraded: false,
        is_draining: false,
        failed_at: None,
    }
}

fn create_report(copy_indexes: &[usize], awaited_indexes: &[usize]) -> Outcome {
    let [copy_hosts, awaited_hosts] = [copy_indexes, awaited_indexes]
        .map(|indexes| indexes.iter().map(|index| format!("host-{index}")).collect());
    Outcome::Ended(CopyReport { copy_hosts, target_count: 3, awaited_hosts, quorum: 3 })
}

impl Fleet {
    /// Returns a fleet in which the first run of the match has begun.
    fn start_fleet(host_count: usize, down_indexes: &[usize]) -> Self {
        let hosts = (0..host_count).map(create_candidate).collect();
        let mut fleet = Self { schedule: Schedule::default(), hosts, now: Instant::now() };
        down_indexes.iter().for_each(|index| fleet.hosts[*index].is_degraded = true);
        fleet.schedule.request_run(MATCH_ID, fleet.now);
        assert_eq!(fleet.wait_for_run(HOUR), Some(0));
        fleet
    }

    fn finish_run(&mut self, outcome: Outcome) {
        self.schedule.finish_run(MATCH_ID, outcome, self.now);
    }

    /// Returns the seconds after which a run starts.
    fn wait_for_run(&mut self, timeout: Duration) -> Option<u64> {
        (0..timeout.as_secs()).find(|second| {
            self.now += Duration::from_secs(u64::from(*second > 0));
            self.schedule.update_hosts(&self.hosts, self.now);
            self.schedule.start_run(self.now).is_some()
        })
    }
}

#[test]
fn a_copy_is_replaced_once_its_host_has_been_down_or_unusable_for_the_timeout() {
    let mut fleet = Fleet::start_fleet(5, &[]);
    fleet.finish_run(create_report(&[0, 1, 4], &[]));
    fleet.hosts[1].is_degraded = true;
    assert_eq!(fleet.wait_for_run(HOLDER_TIMEOUT), None);
    fleet.hosts[1].is_degraded = false;
    assert_eq!(fleet.wait_for_run(HOUR), None);
    fleet.hosts[1].is_degraded = true;
    assert_eq!(fleet.wait_for_run(HOUR), Some(HOLDER_TIMEOUT.as_secs()));
}

#[test]
fn copies_in_one_rack_wait_without_a_run_until_another_rack_is_up() {
    let mut fleet = Fleet::start_fleet(5, &[3, 4]);
    fleet.finish_run(create_report(&[0, 1, 2], &[]));
    fleet.hosts[3].is_degraded = false;
    assert_eq!(fleet.wait_for_run(HOUR), None);
    fleet.hosts[4].is_degraded = false;
    assert_eq!(fleet.wait_for_run(HOUR), Some(0));
    for expected_delay in [1, 2, 4, 8, 16, 30, 30] {
        fleet.finish_run(create_report(&[0, 1, 2], &[]));
        assert_eq!(fleet.wait_for_run(HOUR), Some(expected_delay));
    }
    fleet.finish_run(create_report(&[0, 1, 2, 4], &[]));
    assert_eq!(fleet.wait_for_run(HOUR), None);
}

#[test]
fn too_few_copies_are_completed_when_a_host_joins_or_ends_its_drain() {
    let mut fleet = Fleet::start_fleet(2, &[]);
    fleet.finish_run(create_report(&[0, 1], &[]));
    fleet.hosts.push(Candidate { is_draining: true, ..create_candidate(2) });
    assert_eq!(fleet.wait_for_run(HOUR), None);
    fleet.hosts[2].is_draining = false;
    assert_eq!(fleet.wait_for_run(HOUR), Some(0));
}

#[test]
fn a_restart_during_a_run_invalidates_the_copy_of_that_host() {
    for (copy_indexes, expected) in [(&[0, 1, 2][..], Some(1)), (&[0, 1, 2, 3], None)] {
        let mut fleet = Fleet::start_fleet(4, &[]);
        fleet.hosts[1].host.agent = AgentId(2);
        assert_eq!(fleet.wait_for_run(Duration::from_secs(2)), None);
        fleet.finish_run(create_report(copy_indexes, &[]));
        assert_eq!(fleet.wait_for_run(HOUR), expected);
    }
}

#[test]
fn results_that_lack_a_host_wait_for_its_return_or_its_removal() {
    for is_removed in [false, true] {
        let mut fleet = Fleet::start_fleet(4, &[3]);
        fleet.finish_run(create_report(&[0, 1, 2], &[3]));
        assert_eq!(fleet.wait_for_run(HOUR), Some(600));
        fleet.finish_run(create_report(&[0, 1, 2], &[3]));
        fleet.hosts[3].is_degraded = false;
        fleet.hosts.truncate(if is_removed { 3 } else { 4 });
        assert_eq!(fleet.wait_for_run(HOUR), Some(0));
    }
}

#[test]
fn unsaved_results_are_due_once_the_quorum_shrinks() {
    let mut fleet = Fleet::start_fleet(3, &[2]);
    fleet.finish_run(create_report(&[0, 1], &[2]));
    assert_eq!(fleet.wait_for_run(4 * HOLDER_TIMEOUT), None);
    fleet.hosts[2].accepts_copies = false;
    assert_eq!(fleet.wait_for_run(HOUR), Some(0));
    // The arbiter learns of the death later than the heartbeats do.
    fleet.finish_run(create_report(&[0, 1], &[2]));
    assert_eq!(fleet.wait_for_run(HOUR), Some(1));
}

#[test]
fn an_awaited_host_that_returns_unusable_causes_one_run() {
    let mut fleet = Fleet::start_fleet(4, &[3]);
    fleet.hosts[3].accepts_copies = false;
    fleet.finish_run(create_report(&[0, 1, 2], &[3]));
    assert_eq!(fleet.wait_for_run(4 * HOLDER_TIMEOUT), None);
    fleet.hosts[3].accepts_copies = true;
    assert_eq!(fleet.wait_for_run(HOUR), Some(0));
    fleet.finish_run(create_report(&[0, 1, 2], &[3]));
    assert_eq!(fleet.wait_for_run(4 * HOLDER_TIMEOUT), None);
}

#[test]
fn a_request_during_a_run_causes_one_further_run() {
    let mut fleet = Fleet::start_fleet(3, &[]);
    (0..2).for_each(|_| fleet.schedule.request_run(MATCH_ID, fleet.now));
    assert_eq!(fleet.wait_for_run(HOUR), None);
    for expected in [Some(0), None] {
        fleet.finish_run(Outcome::Idle);
        assert_eq!(fleet.wait_for_run(HOUR), expected);
    }
}

#[test]
fn a_change_of_a_host_starts_runs_only_for_its_matches() {
    let (mut schedule, mut now) = (Schedule::default(), Instant::now());
    let mut hosts: Vec<_> = (0..400).map(create_candidate).collect();
    schedule.update_hosts(&hosts, now);
    (0..11_700).for_each(|id| schedule.request_run(MatchId(id), now));
    while let Some(id) = schedule.start_run(now) {
        schedule.finish_run(id, create_report(&[0, 1, 10 + id.0 as usize % 390], &[]), now);
    }
    hosts[10].is_degraded = true;
    now += HOLDER_TIMEOUT;
    schedule.update_hosts(&hosts, now);
    let ids: Vec<_> = std::iter::from_fn(|| schedule.start_run(now)).collect();
    assert_eq!(ids, Vec::from_iter((0..30).map(|index| MatchId(390 * index))));
}
