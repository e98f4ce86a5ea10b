//! Feeds the checker correct histories and histories with one deliberate defect each.

use std::time::Duration;

use arena::profile::TICK_INTERVAL;
use arena::wire::{Input, Pong, Update, compute_view_checksum, extend_hash};
use understudy_protocol::ids::Epoch;
use understudy_protocol::time::WallTime;
use zerocopy::IntoBytes;

use super::checker::{Delivery, MatchChecker, PlayerHistory};
use super::latency::Measurements;
use super::timeline::{Stall, Timeline};
use super::violation::ViolationKind::{self, *};

/// A model of the game as two players see it, with the checker attached.
struct Harness {
    checker: MatchChecker,
    players: [PlayerHistory; 2],
    updates: [Update; 2],
    measurements: Measurements,
    now: WallTime,
    epoch: u64,
}

impl Harness {
    /// Returns a harness after ten correct ticks.
    fn new() -> Self {
        let mut harness = Self {
            checker: MatchChecker::new("test".into()),
            players: [0, 1].map(PlayerHistory::new),
            updates: [0u32, 1].map(|id| Update {
                kind: Update::KIND,
                player_id: id.into(),
                view_checksum: compute_view_checksum(&[]).into(),
                ..Update::default()
            }),
            measurements: Measurements::default(),
            now: WallTime(1_000_000_000),
            epoch: 1,
        };
        harness.play_ticks(10);
        harness
    }

    fn send_input(&mut self) -> Input {
        let sequence = self.players[0].get_next_sequence().into();
        let input =
            Input { kind: Input::KIND, sequence, sent_at: self.now.0.into(), ..Input::default() };
        self.players[0].add_input(&input);
        input
    }

    fn apply_input(&mut self, input: &Input) {
        let update = &mut self.updates[0];
        update.applied_input_count += 1;
        update.last_input_sequence = input.sequence;
        update.input_digest = extend_hash(update.input_digest.get(), input.compute_hash()).into();
    }

    fn run_tick(&mut self) {
        self.now = self.now + TICK_INTERVAL;
        for update in &mut self.updates {
            update.tick += 1;
            update.previous_state_hash = update.state_hash;
            update.state_hash = extend_hash(update.state_hash.get(), 1).into();
            update.due_at = self.now.0.into();
        }
    }

    fn deliver_payload(&mut self, player_index: usize, payload: &[u8]) {
        let delivery = Delivery { payload, received_at: self.now, epoch: Some(Epoch(self.epoch)) };
        self.checker.check_delivery(
            &mut self.players[player_index],
            delivery,
            &mut self.measurements,
        );
    }

    fn deliver_update(&mut self, player_index: usize) {
        let update = self.updates[player_index];
        self.deliver_payload(player_index, update.as_bytes());
    }

    fn play_ticks(&mut self, tick_count: usize) {
        for _ in 0..tick_count {
            let input = self.send_input();
            self.apply_input(&input);
            self.run_tick();
            self.deliver_update(0);
            self.deliver_update(1);
        }
    }

    fn get_violation_kinds(&self) -> Vec<ViolationKind> {
        self.checker.violations.counts.keys().copied().collect()
    }

    fn get_freeze(&self) -> f64 {
        self.checker.timeline.compute_freeze(WallTime(0), self.now).unwrap()
    }
}

#[test]
fn accepts_a_takeover_and_measures_its_freeze() {
    let mut harness = Harness::new();
    let input = harness.send_input();
    harness.now = harness.now + Duration::from_millis(200);
    harness.epoch = 2;
    harness.apply_input(&input);
    harness.play_ticks(1000);
    harness.checker.finish_player(&harness.players[0], harness.now);

    assert_eq!(harness.get_violation_kinds(), []);
    assert_eq!(harness.get_freeze().round(), 233.0);
    let timeline = &harness.checker.timeline;
    assert_eq!(timeline.stalls.len(), 1);
    assert_eq!(timeline.worst_input_latency.as_millis(), 233);
    assert_eq!(timeline.slowest_tick_rate.unwrap().round(), 27.0);
    assert_eq!(timeline.epochs.len(), 2);
}

#[test]
fn detects_a_rewind() {
    let mut harness = Harness::new();
    let old_updates = harness.updates;
    harness.play_ticks(5);
    harness.deliver_payload(0, old_updates[0].as_bytes());
    assert_eq!(harness.get_violation_kinds(), [Rewind]);
}

#[test]
fn detects_a_gap_once() {
    let mut harness = Harness::new();
    harness.run_tick();
    harness.deliver_update(1);
    harness.play_ticks(5);
    assert_eq!(harness.checker.violations.counts, [(Gap, 1)].into());
}

#[test]
fn detects_a_duplicate_update() {
    let mut harness = Harness::new();
    harness.deliver_update(0);
    assert_eq!(harness.get_violation_kinds(), [Duplicate]);
}

#[test]
fn detects_a_duplicate_pong() {
    let mut harness = Harness::new();
    let pong = Pong { kind: Pong::KIND, sequence: 3.into(), ..Pong::default() };
    harness.deliver_payload(0, pong.as_bytes());
    assert_eq!(harness.get_violation_kinds(), []);
    harness.deliver_payload(0, pong.as_bytes());
    assert_eq!(harness.get_violation_kinds(), [Duplicate]);
}

#[test]
fn detects_a_successor_that_continues_from_another_state() {
    let mut harness = Harness::new();
    harness.updates.iter_mut().for_each(|update| update.state_hash += 1);
    harness.play_ticks(1);
    assert_eq!(harness.get_violation_kinds(), [Fork]);
}

#[test]
fn detects_players_that_follow_different_consistent_chains() {
    let mut harness = Harness::new();
    harness.run_tick();
    harness.updates[1].state_hash += 1;
    harness.deliver_update(0);
    harness.deliver_update(1);
    assert_eq!(harness.get_violation_kinds(), [Fork]);
}

#[test]
fn detects_a_stale_epoch() {
    let mut harness = Harness::new();
    harness.epoch = 2;
    harness.play_ticks(1);
    harness.epoch = 1;
    harness.play_ticks(1);
    assert_eq!(harness.get_violation_kinds(), [StaleEpoch]);
}

#[test]
fn detects_two_epochs_that_serve_different_players() {
    let mut harness = Harness::new();
    for tick_index in 0..40 {
        assert!(tick_index > 30 || harness.get_violation_kinds().is_empty());
        harness.run_tick();
        for player_index in 0..2 {
            harness.epoch = 1 + player_index as u64;
            harness.deliver_update(player_index);
        }
    }
    assert_eq!(harness.get_violation_kinds(), [ConcurrentEpochs]);
}

#[test]
fn detects_a_lost_input_once() {
    let mut harness = Harness::new();
    harness.send_input();
    harness.play_ticks(5);
    assert_eq!(harness.checker.violations.counts, [(LostInput, 1)].into());
}

#[test]
fn detects_a_lost_last_input() {
    let mut harness = Harness::new();
    harness.send_input();
    harness.run_tick();
    harness.deliver_update(0);
    harness.checker.finish_player(&harness.players[0], harness.now);
    assert_eq!(harness.get_violation_kinds(), [LostInput]);
}

#[test]
fn detects_a_doubled_input_once() {
    let mut harness = Harness::new();
    let input = harness.send_input();
    harness.apply_input(&input);
    harness.apply_input(&input);
    harness.play_ticks(5);
    assert_eq!(harness.checker.violations.counts, [(DoubledInput, 1)].into());
}

#[test]
fn detects_a_doubled_input_that_hides_a_lost_one() {
    let mut harness = Harness::new();
    let (first, _) = (harness.send_input(), harness.send_input());
    harness.apply_input(&first);
    harness.apply_input(&first);
    harness.play_ticks(1);
    assert_eq!(harness.get_violation_kinds(), [CorruptInput]);
}

#[test]
fn detects_output_that_is_corrupt_or_for_another_player() {
    let mut harness = Harness::new();
    harness.run_tick();
    let [own_update, other_update] = harness.updates;
    harness.deliver_payload(0, other_update.as_bytes());
    harness.deliver_payload(0, &[own_update.as_bytes(), b"x"].concat());
    harness.deliver_payload(0, b"");
    assert_eq!(harness.checker.violations.counts, [(CorruptOutput, 3)].into());
}

#[test]
fn match_that_never_resumes_has_an_infinite_freeze() {
    let mut harness = Harness::new();
    harness.now = harness.now + Duration::from_secs(5);
    harness.checker.finish_player(&harness.players[0], harness.now);
    assert_eq!(harness.get_freeze(), f64::INFINITY);
}

#[test]
fn timeline_stays_bounded_and_keeps_the_longest_stall() {
    let mut timeline = Timeline::default();
    for index in 0..20_000 {
        let started_at = WallTime(index * 1_000_000_000);
        let length = Duration::from_millis(if index == 7 { 900 } else { 50 });
        timeline.add_gap(Stall { started_at, ended_at: Some(started_at + length) });
    }
    assert!(timeline.stalls.len() <= 4096);
    assert_eq!(timeline.compute_freeze(WallTime(0), WallTime(u64::MAX)), Some(900.0));
}
