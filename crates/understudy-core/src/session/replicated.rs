//! The session state that is a function of the executed steps alone.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use understudy_protocol::codec::{decode_prefix, decode_value, encode_value};
use understudy_protocol::ids::{AgentId, PlayerIndex};
use understudy_protocol::log::{Event, Record};
use understudy_protocol::output::{Output, StepOutput};
use understudy_protocol::player::message::Close;
use understudy_protocol::player::packet::SessionIdentity;
use understudy_protocol::player::source::{SourceId, decode_logged_identity};
use understudy_protocol::player::stream::{
    FRAME_PREFIX_BYTES, Frame, StreamBuffer, WINDOW_UPDATE_BYTES,
};
use understudy_protocol::player::{CloseReason, MAX_MESSAGE_BYTES};
use understudy_protocol::program::Transport;

use super::ended::EndedSessions;
use super::input_window::INPUT_OVERHEAD_BYTES;
use super::link::MAX_UNCONSUMED_INPUT_COUNT;
use super::table::PlayerTable;
use super::{SessionError, StepEffects};

const STATE_FORMAT_VERSION: u8 = 6;

/// No real offset or count reaches this, and sums of smaller values cannot overflow.
const MAX_COUNTER: u64 = 1 << 55;

/// Less output for each player than this is unlikely to hold an update for each.
const MIN_PREFETCHED_UPDATE_BYTES: usize = 16;

/// The hardware prefetcher follows a longer access by itself.
const MAX_PREFETCHED_UPDATE_BYTES: usize = 1 << 10;

/// What a player may learn once a step is committed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Progress {
    /// The length of the update stream.
    pub(super) update_length: u64,
    /// The length of the consumed prefix of the input stream.
    pub(super) consumed_offset: u64,
    /// The number of inputs in that prefix.
    pub(super) consumed_count: u64,
    /// Whether the program has closed the connection.
    pub(super) is_closed: bool,
    /// Whether it has done so without ending the stream.
    pub(super) is_aborted: bool,
    /// Whether a `close` of the program waits for the acknowledgement of all updates.
    pub(super) is_lingering: bool,
    /// Whether the program has reported the `accept` of the TCP connection.
    pub(super) has_program_accepted: bool,
    /// The least length of the input stream that can satisfy the latest [`Output::InputAwaited`].
    pub(super) awaited_offset: u64,
}

/// The effect of a step on one session.
#[derive(Debug, Clone)]
pub(super) enum Change {
    Progress(Progress),
    /// Boxed, because it is rare and every update queues a change.
    End(Box<Close>),
}

/// A prefix of an update stream that ends after a whole update.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct UpdatePrefix {
    pub(super) offset: u64,
    pub(super) update_count: u64,
    pub(super) byte_count: u64,
}

impl UpdatePrefix {
    /// Adds the next update if it ends at or before `max_offset`. Returns whether it did.
    pub(super) fn add_update(&mut self, updates: &StreamBuffer, max_offset: u64) -> bool {
        let Ok(Some(frame @ Frame::Message(payload))) =
            updates.decode_frame(self.offset..max_offset)
        else {
            return false;
        };
        self.offset += frame.get_encoded_length();
        self.update_count += 1;
        self.byte_count += payload.len() as u64;
        true
    }
}

fn sum_frame_lengths(payload_lengths: impl Iterator<Item = u16>) -> u64 {
    payload_lengths.map(|length| FRAME_PREFIX_BYTES + u64::from(length)).sum()
}

/// The content of the latest [`Event::FailedChecks`] of a session.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct FailedChecks {
    pub(super) idle_count: u8,
    pub(super) stalled_count: u8,
}

/// The replicated state of one session.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct PlayerState {
    pub(super) identity: SessionIdentity,
    pub(super) transport: Transport,
    consumed_offset: u64,
    consumed_count: u64,
    /// The payload lengths of the logged inputs that are not consumed. The primary logs at most
    /// a window of them, and usually so few that they are stored inline.
    unconsumed_lengths: SmallVec<[u16; 8]>,
    pub(super) is_input_ended: bool,
    acknowledged_update_count: u64,
    acknowledged_byte_count: u64,
    is_update_ended: bool,
    is_closed: bool,
    is_aborted: bool,
    is_lingering: bool,
    has_program_accepted: bool,
    awaited_offset: u64,
    pub(super) failed_checks: FailedChecks,
    /// The updates whose acknowledgement is not logged. A player is disconnected at
    /// `MAX_UNACKNOWLEDGED_UPDATE_BYTES`. It is the last field, which [`super::StateEncoder`] appends.
    #[serde(skip_serializing)]
    pub(super) updates: StreamBuffer,
}

impl PlayerState {
    fn new(identity: SessionIdentity, transport: Transport) -> Self {
        Self {
            identity,
            transport,
            consumed_offset: 0,
            consumed_count: 0,
            unconsumed_lengths: SmallVec::new(),
            is_input_ended: false,
            updates: StreamBuffer::default(),
            acknowledged_update_count: 0,
            acknowledged_byte_count: 0,
            is_update_ended: false,
            is_closed: false,
            is_aborted: false,
            is_lingering: false,
            has_program_accepted: false,
            awaited_offset: 0,
            failed_checks: FailedChecks::default(),
        }
    }

    pub(super) fn get_progress(&self) -> Progress {
        Progress {
            update_length: self.updates.get_end_offset(),
            consumed_offset: self.consumed_offset,
            consumed_count: self.consumed_count,
            is_closed: self.is_closed,
            is_aborted: self.is_aborted,
            is_lingering: self.is_lingering,
            has_program_accepted: self.has_program_accepted,
            awaited_offset: self.awaited_offset,
        }
    }

    fn get_backlog_bytes(&self) -> u64 {
        self.updates.get_end_offset() - self.updates.get_start_offset()
    }

    /// Returns the length of the logged prefix of the input stream.
    pub(super) fn compute_logged_input_offset(&self) -> u64 {
        self.consumed_offset + self.sum_unconsumed_bytes()
    }

    fn sum_unconsumed_bytes(&self) -> u64 {
        sum_frame_lengths(self.unconsumed_lengths.iter().copied())
    }

    /// Returns the memory of the unconsumed inputs in the match process.
    fn compute_input_memory_bytes(&self) -> u64 {
        let overhead_bytes = self.unconsumed_lengths.len() as u64 * INPUT_OVERHEAD_BYTES;
        self.sum_unconsumed_bytes() + overhead_bytes
    }

    pub(super) fn get_logged_input_count(&self) -> u64 {
        self.consumed_count + self.unconsumed_lengths.len() as u64
    }

    pub(super) fn get_acknowledged_prefix(&self) -> UpdatePrefix {
        UpdatePrefix {
            offset: self.updates.get_start_offset(),
            update_count: self.acknowledged_update_count,
            byte_count: self.acknowledged_byte_count,
        }
    }

    /// Returns the length that `frame` adds to the unconsumed inputs.
    fn add_input(&mut self, frame: Frame<'_>) -> u64 {
        let payload_length = frame.get_payload().len() as u16;
        self.unconsumed_lengths.push(payload_length);
        self.is_input_ended |= frame == Frame::End;
        FRAME_PREFIX_BYTES + u64::from(payload_length)
    }

    fn discard_updates(&mut self, update_count: u64, byte_count: u64) -> Result<(), &'static str> {
        let offset = update_count.saturating_mul(FRAME_PREFIX_BYTES).saturating_add(byte_count);
        if !(self.updates.get_start_offset()..=self.updates.get_end_offset()).contains(&offset) {
            return Err("the acknowledged updates decrease or exceed the produced ones");
        }
        self.updates.discard_before(offset);
        self.acknowledged_update_count = update_count;
        self.acknowledged_byte_count = byte_count;
        Ok(())
    }

    /// Returns whether so much has been consumed that the player may be waiting for its window.
    fn consume_inputs(&mut self, input_count: u64) -> Result<bool, &'static str> {
        if !(self.consumed_count..=self.get_logged_input_count()).contains(&input_count) {
            return Err("the consumed input count decreases or exceeds the logged inputs");
        }
        let get_window_index = |state: &Self| {
            let count_interval = MAX_UNCONSUMED_INPUT_COUNT / 8;
            (state.consumed_offset / WINDOW_UPDATE_BYTES, state.consumed_count / count_interval)
        };
        let previous_index = get_window_index(self);
        let lengths = self.unconsumed_lengths.drain(..(input_count - self.consumed_count) as usize);
        self.consumed_offset += sum_frame_lengths(lengths);
        self.consumed_count = input_count;
        Ok(get_window_index(self) != previous_index)
    }

    fn end_updates(&mut self) {
        if self.transport == Transport::Tcp && !self.is_update_ended {
            self.updates.push_frame(Frame::End);
        }
        self.is_update_ended = true;
    }

    /// Applies an output that concerns this player. Returns whether the player waits for it.
    fn apply_output(&mut self, output: &Output<'_>) -> Result<bool, &'static str> {
        match *output {
            Output::InputsConsumed { input_count, .. } => return self.consume_inputs(input_count),
            Output::Update { payload, .. } if payload.len() > MAX_MESSAGE_BYTES => {
                return Err("an update is longer than 65,507 bytes");
            }
            Output::Update { payload, .. } if !self.is_update_ended => {
                self.updates.push_frame(Frame::Message(payload));
            }
            Output::UpdateEnd { .. } => self.end_updates(),
            Output::Closed { .. } => {
                self.end_updates();
                self.is_closed = true;
            }
            Output::Aborted { .. } => {
                (self.is_update_ended, self.is_closed, self.is_aborted) = (true, true, true);
            }
            Output::Lingering { .. } => self.is_lingering = true,
            Output::Accepted { .. } => self.has_program_accepted = true,
            Output::InputAwaited { byte_count, .. } => {
                self.awaited_offset =
                    self.compute_logged_input_offset() + FRAME_PREFIX_BYTES + u64::from(byte_count);
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    fn has_valid_counters(&self) -> bool {
        let prefix = self.get_acknowledged_prefix();
        [
            self.consumed_offset,
            self.consumed_count,
            prefix.offset,
            prefix.update_count,
            prefix.byte_count,
        ]
        .iter()
        .all(|&counter| counter < MAX_COUNTER)
    }
}

/// The replicated state of all sessions of a match.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct ReplicatedState {
    next_player: PlayerIndex,
    /// [`super::StateEncoder`] appends them to the other fields.
    #[serde(skip)]
    players: PlayerTable<PlayerState>,
    /// The one of `players` that is the gateway.
    gateway: Option<PlayerIndex>,
    /// The latest gateway whose session has ended, if it was idle or too slow.
    pub(super) unresponsive_gateway: Option<AgentId>,
    ended_sessions: EndedSessions,
    /// The source of each of `players` that has one.
    pub(super) source_ids: BTreeMap<PlayerIndex, SourceId>,
    /// The content of the latest [`Event::MemoryPressure`].
    pub(super) has_memory_pressure: bool,
    /// The total length of the updates of `players`.
    #[serde(skip)]
    backlog_bytes: u64,
    /// The total length of the logged inputs of `players` that are not consumed, with their overhead.
    #[serde(skip)]
    unconsumed_bytes: u64,
}

impl ReplicatedState {
    /// Encodes all but the entries of `players`, and the address of the gateway as this replica knows it.
    pub(super) fn encode_header(&self, gateway_address: Option<SocketAddr>) -> Vec<u8> {
        encode_value(&(
            STATE_FORMAT_VERSION,
            gateway_address,
            self,
            self.players.get_values().len(),
        ))
    }

    pub(super) fn decode_bytes(bytes: &[u8]) -> Result<(Self, Option<SocketAddr>), SessionError> {
        let (actual, bytes) = decode_prefix(bytes)?;
        if actual != STATE_FORMAT_VERSION {
            return Err(SessionError::UnsupportedVersion {
                expected: STATE_FORMAT_VERSION,
                actual,
            });
        }
        let ((gateway_address, mut decoded), players): ((_, Self), _) = decode_prefix(bytes)?;
        decoded.players = decode_value(players)?;
        for (player, state) in decoded.iterate_players(PlayerIndex(0)) {
            if player >= decoded.next_player || !state.has_valid_counters() {
                let problem = "its index or one of its counters is out of range";
                return Err(SessionError::Inconsistent { player, problem });
            }
        }
        decoded.backlog_bytes =
            decoded.players.get_values().iter().map(PlayerState::get_backlog_bytes).sum();
        decoded.unconsumed_bytes =
            decoded.players.get_values().iter().map(PlayerState::compute_input_memory_bytes).sum();
        Ok((decoded, gateway_address))
    }

    pub(super) fn get_gateway(&self) -> Option<PlayerIndex> {
        self.gateway
    }

    pub(super) fn get_backlog_bytes(&self) -> u64 {
        self.backlog_bytes
    }

    pub(super) fn get_unconsumed_bytes(&self) -> u64 {
        self.unconsumed_bytes
    }

    pub(super) fn get_next_player(&self) -> PlayerIndex {
        self.next_player
    }

    /// Returns the number of sessions, apart from that of the gateway.
    pub(super) fn get_player_count(&self) -> usize {
        self.players.get_values().len().saturating_sub(self.gateway.iter().len())
    }

    pub(super) fn get_player(&self, player: PlayerIndex) -> Option<&PlayerState> {
        self.players.get(player)
    }

    pub(super) fn get_ended_sessions(&self) -> &EndedSessions {
        &self.ended_sessions
    }

    pub(super) fn iterate_players(
        &self,
        first_player: PlayerIndex,
    ) -> impl Iterator<Item = (PlayerIndex, &PlayerState)> {
        self.players.iterate_from(first_player)
    }

    pub(super) fn trim_queues(&mut self) {
        self.players.iterate_mut().for_each(|(_, state)| state.unconsumed_lengths.shrink_to_fit());
    }

    pub(super) fn prefetch_players(&self) {
        self.players.prefetch_entries();
    }

    /// Starts to load the oldest updates of `players`.
    pub(super) fn prefetch_updates(&self, players: &[PlayerIndex]) {
        for state in players.iter().filter_map(|&player| self.players.get(player)) {
            state.updates.prefetch_head(MAX_PREFETCHED_UPDATE_BYTES);
        }
    }

    /// Starts to load what a step with `output_bytes` of outputs writes, if it concerns most players.
    fn prefetch_states(&mut self, output_bytes: usize) {
        let bytes_per_player = output_bytes / self.get_player_count().max(1);
        if bytes_per_player > 0 {
            self.prefetch_players();
        }
        if bytes_per_player >= MIN_PREFETCHED_UPDATE_BYTES {
            for (_, state) in self.players.iterate_mut() {
                state.updates.prefetch_tail(bytes_per_player.min(MAX_PREFETCHED_UPDATE_BYTES));
            }
        }
    }

    /// Applies one step, and passes each change that players may learn to `report_change`.
    pub(super) fn apply_step(
        &mut self,
        record: &Record<'_>,
        output: &StepOutput<'_>,
        mut report_change: impl FnMut(PlayerIndex, Change),
    ) -> Result<StepEffects, SessionError> {
        self.prefetch_states(output.encoded_outputs.len());
        let mut effects = StepEffects::default();
        for event in record.iterate_events() {
            if let Some((player, change)) = self.apply_event(event?)? {
                effects.has_player_output = true;
                report_change(player, change);
            }
        }
        for output in output.iterate_outputs() {
            let output = output?;
            let (Output::Update { player, .. }
            | Output::InputsConsumed { player, .. }
            | Output::UpdateEnd { player }
            | Output::Closed { player }
            | Output::Aborted { player }
            | Output::Lingering { player }
            | Output::InputAwaited { player, .. }
            | Output::Accepted { player }) = output
            else {
                continue;
            };
            // The program may still read the inputs of a player that has left.
            let Some(state) = self.players.get_mut(player) else { continue };
            let (previous_bytes, previous_offset, previous_count) =
                (state.get_backlog_bytes(), state.consumed_offset, state.consumed_count);
            effects.has_player_output |= (state.apply_output(&output))
                .map_err(|problem| SessionError::Inconsistent { player, problem })?;
            self.backlog_bytes += state.get_backlog_bytes() - previous_bytes;
            self.unconsumed_bytes -= state.consumed_offset - previous_offset
                + (state.consumed_count - previous_count) * INPUT_OVERHEAD_BYTES;
            if let Output::Update { payload, .. } = output {
                effects.update_bytes += payload.len();
            }
            report_change(player, Change::Progress(state.get_progress()));
        }
        Ok(effects)
    }

    fn apply_event(
        &mut self,
        event: Event<'_>,
    ) -> Result<Option<(PlayerIndex, Change)>, SessionError> {
        match event {
            Event::Join { player, port, identity } => {
                let is_next = player == self.next_player && player.0 < u32::MAX;
                let (identity, source_id) = decode_logged_identity(identity)
                    .filter(|_| is_next)
                    .ok_or(SessionError::Inconsistent {
                        player,
                        problem: "the join is out of order or has a malformed identity",
                    })?;
                self.next_player = player.get_next();
                self.source_ids.extend(source_id.map(|id| (player, id)));
                if identity.is_gateway() {
                    self.gateway = Some(player);
                }
                self.players.insert(player, PlayerState::new(identity, port.transport));
                return Ok(Some((player, Change::Progress(Progress::default()))));
            }
            Event::SessionEnd { player, reason } => {
                let PlayerState { identity, consumed_offset, .. } =
                    *self.get_joined_player(player)?;
                let close = Close { consumed_offset, reason };
                if let Some(state) = self.players.remove(player) {
                    self.backlog_bytes -= state.get_backlog_bytes();
                    self.unconsumed_bytes -= state.compute_input_memory_bytes();
                }
                if self.gateway.take_if(|gateway| *gateway == player).is_some() {
                    self.unresponsive_gateway = identity.claims.get_gateway().filter(|_| {
                        matches!(close.reason, CloseReason::IdleTimeout | CloseReason::TooSlow)
                    });
                }
                self.source_ids.remove(&player);
                self.ended_sessions.add_session(identity, close.clone());
                return Ok(Some((player, Change::End(Box::new(close)))));
            }
            Event::Input { player, payload } => self.add_input(player, Frame::Message(payload))?,
            Event::FailedChecks { player, idle_count, stalled_count } => {
                self.get_joined_player(player)?.failed_checks =
                    FailedChecks { idle_count, stalled_count };
            }
            Event::MemoryPressure(has_pressure) => self.has_memory_pressure = has_pressure,
            Event::InputEnd { player } => self.add_input(player, Frame::End)?,
            Event::UpdatesAcknowledged { player, update_count, byte_count } => {
                let state = self.get_joined_player(player)?;
                let previous_bytes = state.get_backlog_bytes();
                (state.discard_updates(update_count, byte_count))
                    .map_err(|problem| SessionError::Inconsistent { player, problem })?;
                self.backlog_bytes -= previous_bytes - state.get_backlog_bytes();
            }
            _ => {}
        }
        Ok(None)
    }

    fn add_input(&mut self, player: PlayerIndex, frame: Frame<'_>) -> Result<(), SessionError> {
        self.unconsumed_bytes +=
            self.get_joined_player(player)?.add_input(frame) + INPUT_OVERHEAD_BYTES;
        Ok(())
    }

    fn get_joined_player(&mut self, player: PlayerIndex) -> Result<&mut PlayerState, SessionError> {
        let problem = "an event names a player that has no session";
        self.players.get_mut(player).ok_or(SessionError::Inconsistent { player, problem })
    }
}
