//! Checks each datagram that a player receives against the history of the player and the match.
//!
//! After a violation the checker continues from what it saw, so one fault is reported once.

use std::collections::VecDeque;
use std::time::Duration;

use arena::profile::TICK_INTERVAL;
use arena::wire::{Input, Pong, ServerMessage, Update, extend_hash};
use understudy_protocol::ids::Epoch;
use understudy_protocol::time::WallTime;

use super::RECOVERY_LIMIT;
use super::latency::Measurements;
use super::timeline::{Stall, Timeline};
use super::violation::{Violation, ViolationKind, ViolationLog};

/// The number of ticks whose state hash is kept for comparison between players. Beyond it, a fork
/// still breaks the hash chain of a player or shows when the players are next within this distance.
const HASH_HISTORY_TICKS: usize = 256;
/// A player with this many unapplied inputs must stop sending. It is minutes of play.
pub const MAX_PENDING_INPUT_COUNT: usize = 1 << 14;
/// A sender that was paused after its lease check may deliver one late burst. Deliveries of a
/// superseded epoch that are further apart than this are not such a burst.
const LATE_BURST_DURATION: Duration = Duration::from_secs(1);

/// A datagram that reached a player.
#[derive(Debug, Clone, Copy)]
pub struct Delivery<'a> {
    /// The bytes that the game sent.
    pub payload: &'a [u8],
    /// When the kernel received the packet that made it deliverable.
    pub received_at: WallTime,
    /// The epoch that sent it, if the player can tell.
    pub epoch: Option<Epoch>,
}

#[derive(Debug)]
struct PendingInput {
    hash: u64,
    sent_at: WallTime,
}

/// The history of one player.
#[derive(Debug, Default)]
pub struct PlayerHistory {
    player_id: u32,
    /// The inputs after `applied_sequence`.
    pending_inputs: VecDeque<PendingInput>,
    applied_sequence: u32,
    pong_sequence: u32,
    epoch: Option<Epoch>,
    last_update: Option<(Update, WallTime)>,
    /// Whether delays that the player itself caused are kept out of the timing.
    is_timing_ignored: bool,
}

impl PlayerHistory {
    /// Creates the history of a player that has sent nothing.
    pub fn new(player_id: u32) -> Self {
        Self { player_id, ..Self::default() }
    }

    /// Returns the identifier that the player's inputs carry.
    pub fn get_player_id(&self) -> u32 {
        self.player_id
    }

    /// Returns the sequence number of the next input.
    pub fn get_next_sequence(&self) -> u32 {
        self.applied_sequence + self.pending_inputs.len() as u32 + 1
    }

    /// Returns the number of inputs that no update has included yet.
    pub fn get_pending_input_count(&self) -> usize {
        self.pending_inputs.len()
    }

    /// Returns when the latest update arrived.
    pub fn get_last_update_time(&self) -> Option<WallTime> {
        self.last_update.map(|(_, received_at)| received_at)
    }

    /// Returns whether the game said that no update follows.
    pub fn has_last_update(&self) -> bool {
        self.last_update.is_some_and(|(update, _)| update.flags & Update::LAST != 0)
    }

    /// Keeps this player out of all timing from now on. Its updates are still checked.
    pub fn ignore_timing(&mut self) {
        self.is_timing_ignored = true;
    }

    /// Records that `input`, which carries the next sequence number, was sent.
    pub fn add_input(&mut self, input: &Input) {
        let sent_at = WallTime(input.sent_at.get());
        self.pending_inputs.push_back(PendingInput { hash: input.compute_hash(), sent_at });
    }
}

/// The history of one match, shared by its players.
#[derive(Debug)]
pub struct MatchChecker {
    name: String,
    /// A tick and its state hash, at the index `tick % HASH_HISTORY_TICKS`.
    state_hashes: Box<[(u32, u64); HASH_HISTORY_TICKS]>,
    /// The newest tick, and the lower bound on its lateness so far.
    newest_tick: (u32, Duration),
    /// A superseded epoch, and when it first delivered after its successor.
    late_delivery: Option<(Epoch, WallTime)>,
    /// The timing of the match.
    pub timeline: Timeline,
    /// The violations so far.
    pub violations: ViolationLog,
}

impl MatchChecker {
    /// Creates the checker of the match `name`.
    pub fn new(name: String) -> Self {
        Self {
            name,
            state_hashes: Box::new([(0, 0); HASH_HISTORY_TICKS]),
            newest_tick: (0, Duration::ZERO),
            late_delivery: None,
            timeline: Timeline::default(),
            violations: ViolationLog::default(),
        }
    }

    /// Returns the name of the match.
    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Records a violation in this match.
    pub fn report_violation(&mut self, kind: ViolationKind, observed_at: WallTime, detail: String) {
        self.violations.add_violation(Violation {
            kind,
            match_name: self.name.clone(),
            observed_at,
            detail,
        });
    }

    /// Checks and measures a datagram that `player` received.
    pub fn check_delivery(
        &mut self,
        player: &mut PlayerHistory,
        delivery: Delivery,
        measurements: &mut Measurements,
    ) {
        let Delivery { payload, received_at, epoch } = delivery;
        if epoch < player.epoch {
            let detail =
                format!("player {} received {epoch:?} after {:?}", player.player_id, player.epoch);
            self.report_violation(ViolationKind::StaleEpoch, received_at, detail);
        }
        player.epoch = player.epoch.max(epoch);

        match ServerMessage::parse_datagram(payload)
            .filter(|message| message.get_player_id() == player.player_id)
        {
            Some(ServerMessage::Update(update)) => {
                self.check_update(player, update, delivery, measurements)
            }
            Some(ServerMessage::Pong(pong)) => {
                self.check_pong(player, pong, received_at, measurements)
            }
            None => {
                let detail = format!(
                    "player {} received {} bytes that are not its own update",
                    player.player_id,
                    payload.len()
                );
                self.report_violation(ViolationKind::CorruptOutput, received_at, detail);
            }
        }
    }

    /// Checks the end of the history of `player`, which has stopped sending and has waited for an
    /// update that includes its last input. The client library retries every input, so each
    /// one must be applied unless the match is over.
    pub fn finish_player(&mut self, player: &PlayerHistory, now: WallTime) {
        let Some(last_update_at) = player.get_last_update_time() else {
            let detail = format!("player {} never received an update", player.player_id);
            return self.report_violation(ViolationKind::Disconnection, now, detail);
        };
        if player.has_last_update() || player.is_timing_ignored {
            return;
        }
        if now - last_update_at > RECOVERY_LIMIT {
            self.abandon_player(player);
        } else if let Some(input) = player.pending_inputs.front() {
            let detail = format!(
                "input {} of player {} is not applied after {:?}",
                player.applied_sequence + 1,
                player.player_id,
                now - input.sent_at
            );
            self.report_violation(ViolationKind::LostInput, now, detail);
        }
    }

    /// Records that `player` gets no update after its latest one.
    pub fn abandon_player(&mut self, player: &PlayerHistory) {
        if let Some(started_at) = player.get_last_update_time() {
            self.timeline.add_gap(Stall { started_at, ended_at: None });
        }
    }

    fn check_epoch_overlap(
        &mut self,
        epoch: Epoch,
        tick: u32,
        received_at: WallTime,
        input_sent_at: WallTime,
    ) {
        let superseded_at = self.timeline.add_delivery(epoch, tick, received_at, input_sent_at);
        if superseded_at.is_none_or(|superseded_at| received_at <= superseded_at) {
            return;
        }
        match self.late_delivery {
            Some((late_epoch, first_at)) if late_epoch == epoch => {
                if received_at - first_at > LATE_BURST_DURATION {
                    let detail = format!(
                        "epoch {epoch} delivered updates for {:?} after its successor did",
                        received_at - first_at
                    );
                    self.report_violation(ViolationKind::ConcurrentEpochs, received_at, detail);
                }
            }
            _ => self.late_delivery = Some((epoch, received_at)),
        }
    }

    fn check_pong(
        &mut self,
        player: &mut PlayerHistory,
        pong: &Pong,
        received_at: WallTime,
        measurements: &mut Measurements,
    ) {
        let sequence = pong.sequence.get();
        if sequence <= player.pong_sequence {
            let detail = format!(
                "player {} received pong {sequence} after pong {}",
                player.player_id, player.pong_sequence
            );
            return self.report_violation(ViolationKind::Duplicate, received_at, detail);
        }
        player.pong_sequence = sequence;
        if !player.is_timing_ignored {
            measurements.reply_latency.add_sample(received_at - WallTime(pong.sent_at.get()));
        }
    }

    fn check_update(
        &mut self,
        player: &mut PlayerHistory,
        update: &Update,
        delivery: Delivery,
        measurements: &mut Measurements,
    ) {
        let (tick, received_at) = (update.tick.get(), delivery.received_at);
        self.check_state_hash(tick, update.state_hash.get(), received_at);
        if let Some((previous, _)) = player.last_update {
            let kind = match i64::from(tick) - i64::from(previous.tick.get()) {
                1 if update.previous_state_hash == previous.state_hash => None,
                1 => Some(ViolationKind::Fork),
                0 => Some(ViolationKind::Duplicate),
                ..0 => Some(ViolationKind::Rewind),
                _ => Some(ViolationKind::Gap),
            };
            if let Some(kind) = kind {
                let detail = format!(
                    "player {} received tick {tick} with predecessor {:016x} after tick {} with state {:016x}",
                    player.player_id,
                    update.previous_state_hash.get(),
                    previous.tick,
                    previous.state_hash.get()
                );
                self.report_violation(kind, received_at, detail);
            }
            if tick <= previous.tick.get() {
                return;
            }
        }

        let applied_count = self.check_inputs(player, update, received_at);
        if !player.is_timing_ignored {
            if let Some(epoch) = delivery.epoch {
                let newest_input = player.pending_inputs.range(..applied_count).next_back();
                self.check_epoch_overlap(
                    epoch,
                    tick,
                    received_at,
                    newest_input.map_or(WallTime(0), |input| input.sent_at),
                );
            }
            self.measure_update(player, update, applied_count, received_at, measurements);
        }
        player.pending_inputs.drain(..applied_count);
        player.applied_sequence += applied_count as u32;
        player.last_update = Some((*update, received_at));
    }

    fn check_state_hash(&mut self, tick: u32, state_hash: u64, received_at: WallTime) {
        let known = &mut self.state_hashes[tick as usize % HASH_HISTORY_TICKS];
        if known.0 < tick {
            *known = (tick, state_hash);
        } else if known.0 == tick && known.1 != state_hash {
            let detail =
                format!("tick {tick} has the states {:016x} and {state_hash:016x}", known.1);
            self.report_violation(ViolationKind::Fork, received_at, detail);
        }
    }

    /// Returns the number of pending inputs that `update` has moved past.
    fn check_inputs(
        &mut self,
        player: &PlayerHistory,
        update: &Update,
        received_at: WallTime,
    ) -> usize {
        let previous = player.last_update.map(|(update, _)| update).unwrap_or_default();
        let sequence_delta = i64::from(update.last_input_sequence.get())
            - i64::from(previous.last_input_sequence.get());
        let count_delta = i64::from(update.applied_input_count.get())
            - i64::from(previous.applied_input_count.get());
        let passed_count =
            update.last_input_sequence.get().saturating_sub(player.applied_sequence) as usize;
        let passed_count = passed_count.min(player.pending_inputs.len());
        let passed_hashes = player.pending_inputs.range(..passed_count).map(|input| input.hash);
        let expected_digest = passed_hashes.fold(previous.input_digest.get(), extend_hash);

        let kind = if count_delta < sequence_delta.max(0) {
            ViolationKind::LostInput
        } else if count_delta > sequence_delta {
            ViolationKind::DoubledInput
        } else if update.input_digest.get() != expected_digest {
            ViolationKind::CorruptInput
        } else {
            return passed_count;
        };
        let detail = format!(
            "tick {} applied {count_delta} inputs of player {} from sequence {} to {}, with digest {:016x} instead of {expected_digest:016x}",
            update.tick,
            player.player_id,
            previous.last_input_sequence,
            update.last_input_sequence,
            update.input_digest.get()
        );
        self.report_violation(kind, received_at, detail);
        passed_count
    }

    fn measure_update(
        &mut self,
        player: &PlayerHistory,
        update: &Update,
        applied_count: usize,
        received_at: WallTime,
        measurements: &mut Measurements,
    ) {
        let (tick, due_at) = (update.tick.get(), WallTime(update.due_at.get()));
        self.timeline.add_tick(tick, received_at);
        // The first update also measures the join, which is not play.
        let Some(started_at) = player.get_last_update_time() else { return };
        self.timeline.add_gap(Stall { started_at, ended_at: Some(received_at) });
        measurements.update_latency.add_sample(received_at - due_at);

        if tick > self.newest_tick.0 {
            measurements.tick_lateness.add_sample(self.newest_tick.1);
            self.newest_tick = (tick, Duration::ZERO);
            self.timeline.schedule_origin =
                WallTime(due_at.0.saturating_sub((TICK_INTERVAL * tick).as_nanos() as u64));
        }
        for input in player.pending_inputs.range(..applied_count) {
            let latency = received_at - input.sent_at;
            measurements.input_latency.add_sample(latency);
            self.timeline.worst_input_latency = self.timeline.worst_input_latency.max(latency);
            if tick == self.newest_tick.0 {
                self.newest_tick.1 = self.newest_tick.1.max(input.sent_at - due_at);
            }
        }
    }
}
