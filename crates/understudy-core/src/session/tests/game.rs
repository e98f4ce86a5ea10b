//! A deterministic stand-in for a match process.

use std::collections::{BTreeMap, VecDeque};

use understudy_protocol::codec::{encode_into, encode_value};
use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::log::{Event, Record};
use understudy_protocol::output::{Output, StepStatus};
use understudy_protocol::player::source::decode_logged_identity;
use understudy_protocol::program::Transport;

const TICK_NANOSECONDS: u64 = 33_000_000;
pub const TCP_SEND_BUFFER_BYTES: u64 = 128 << 10;

/// The input that makes the game close the connection.
pub const CLOSE_COMMAND: &[u8] = b"close";

/// The input that makes the game reset the connection.
pub const ABORT_COMMAND: &[u8] = b"abort";

/// The input after whose echo the game starts a lingering close.
pub const LINGER_COMMAND: &[u8] = b"linger";

/// What the game does.
#[derive(Debug, Clone, Copy)]
pub struct Behavior {
    /// The length of the update that each UDP player gets per tick.
    pub tick_update_bytes: Option<usize>,
    pub echoes_inputs: bool,
    pub reads_inputs: bool,
    /// The game reads nothing of a player until this many of its inputs have arrived.
    pub min_input_count: usize,
}

impl Behavior {
    pub const TICKING: Self = Self {
        tick_update_bytes: Some(400),
        echoes_inputs: false,
        reads_inputs: true,
        min_input_count: 0,
    };
    pub const ECHOING: Self = Self {
        tick_update_bytes: None,
        echoes_inputs: true,
        reads_inputs: true,
        min_input_count: 0,
    };
}

/// A datagram, a segment, or `None` for the end of a stream.
pub type Message = Option<Vec<u8>>;

/// What a step did to the session with some salt.
#[derive(Debug, Clone)]
pub enum Effect {
    Joined,
    Consumed(Message),
    Sent(Message),
}

/// The effects of a step, each with the salt of its session.
pub type StepEffects = Vec<([u8; 16], Effect)>;

#[derive(Debug, Clone)]
struct Player {
    salt: [u8; 16],
    transport: Transport,
    unread_inputs: VecDeque<Message>,
    consumed_count: u64,
    sent_bytes: u64,
    acknowledged_bytes: u64,
}

#[derive(Debug, Clone)]
pub struct Game {
    pub behavior: Behavior,
    /// The echoed bytes that were unacknowledged when their players left.
    pub abandoned_byte_count: u64,
    /// The inputs that were unread when their players left.
    pub departed_input_count: usize,
    /// The players that have refused updates, and whether they had ended their streams.
    pub refusing_players: BTreeMap<PlayerIndex, bool>,
    /// The players whose connections the next step accepts.
    pub players_to_accept: Vec<PlayerIndex>,
    /// The players for whose further bytes the next step waits.
    pub awaited_inputs: Vec<(PlayerIndex, u32)>,
    players: BTreeMap<PlayerIndex, Player>,
    tick: u64,
    /// Covers every record, so that replicas with different logs send different updates.
    state_hash: u64,
}

impl Game {
    pub fn new(behavior: Behavior) -> Self {
        Self {
            behavior,
            abandoned_byte_count: 0,
            departed_input_count: 0,
            refusing_players: BTreeMap::new(),
            players_to_accept: Vec::new(),
            awaited_inputs: Vec::new(),
            players: BTreeMap::new(),
            tick: 0,
            state_hash: 0,
        }
    }

    pub fn is_tick_due(&self, time_nanoseconds: u64) -> bool {
        time_nanoseconds / TICK_NANOSECONDS > self.tick
    }

    pub fn count_unread_inputs(&self) -> usize {
        self.players.values().map(|player| player.unread_inputs.len()).sum()
    }

    /// Returns the encoded step output and its effects.
    pub fn run_step(&mut self, record_bytes: &[u8]) -> (Vec<u8>, StepEffects) {
        let record = Record::decode_bytes(record_bytes).unwrap();
        self.state_hash = twox_hash::XxHash3_64::oneshot_with_seed(self.state_hash, record_bytes);
        let mut output =
            encode_value(&StepStatus { step: record.header.step, ..Default::default() });
        let mut effects = Vec::new();
        for event in record.iterate_events() {
            effects.extend(self.apply_event(event.unwrap()).map(|salt| (salt, Effect::Joined)));
        }
        for player in self.players_to_accept.drain(..) {
            encode_into(&Output::Accepted { player }, &mut output);
        }
        for (player, byte_count) in self.awaited_inputs.drain(..) {
            encode_into(&Output::InputAwaited { player, byte_count }, &mut output);
        }
        let is_tick = self.is_tick_due(record.header.time.0);
        self.tick = record.header.time.0 / TICK_NANOSECONDS;
        let behavior = self.behavior;
        self.players.retain(|&player, state| {
            let mut updates = Vec::new();
            if let Some(length) = behavior.tick_update_bytes.filter(|_| is_tick)
                && state.transport == Transport::Udp
            {
                updates.push(Some(self.state_hash.to_le_bytes().repeat(length / 8)));
            }
            let (mut is_closed, mut is_aborted, mut is_lingering) = (false, false, false);
            while behavior.reads_inputs
                && state.consumed_count as usize + state.unread_inputs.len()
                    >= behavior.min_input_count
                && !is_closed
                && (state.transport == Transport::Udp
                    || state.sent_bytes - state.acknowledged_bytes < TCP_SEND_BUFFER_BYTES)
                && let Some(input) = state.unread_inputs.pop_front()
            {
                state.consumed_count += 1;
                let input_count = state.consumed_count;
                encode_into(&Output::InputsConsumed { player, input_count }, &mut output);
                effects.push((state.salt, Effect::Consumed(input.clone())));
                is_lingering |= input.as_deref() == Some(LINGER_COMMAND);
                is_aborted = input.as_deref() == Some(ABORT_COMMAND);
                is_closed = is_aborted || input.as_deref() == Some(CLOSE_COMMAND);
                if behavior.echoes_inputs && !is_closed {
                    state.sent_bytes += input.as_ref().map_or(0, Vec::len) as u64;
                    updates.push(input);
                }
            }
            for update in updates {
                match &update {
                    Some(payload) => encode_into(&Output::Update { player, payload }, &mut output),
                    None => encode_into(&Output::UpdateEnd { player }, &mut output),
                }
                effects.push((state.salt, Effect::Sent(update)));
            }
            if is_lingering {
                encode_into(&Output::Lingering { player }, &mut output);
            }
            if is_aborted {
                encode_into(&Output::Aborted { player }, &mut output);
            } else if is_closed {
                encode_into(&Output::Closed { player }, &mut output);
                effects.push((state.salt, Effect::Sent(None)));
            }
            !is_closed
        });
        (output, effects)
    }

    /// Returns the salt of a player that joins.
    fn apply_event(&mut self, event: Event<'_>) -> Option<[u8; 16]> {
        match event {
            Event::Join { player, port, identity } => {
                let salt = decode_logged_identity(identity).unwrap().0.salt;
                let state = Player {
                    salt,
                    transport: port.transport,
                    unread_inputs: VecDeque::new(),
                    consumed_count: 0,
                    sent_bytes: 0,
                    acknowledged_bytes: 0,
                };
                self.players.insert(player, state);
                return Some(salt);
            }
            Event::Input { player, payload } => {
                self.players.get_mut(&player)?.unread_inputs.push_back(Some(payload.to_vec()));
            }
            Event::InputEnd { player } => {
                self.players.get_mut(&player)?.unread_inputs.push_back(None)
            }
            Event::UpdatesAcknowledged { player, byte_count, .. } => {
                self.players.get_mut(&player)?.acknowledged_bytes = byte_count;
            }
            Event::UpdatesRefused { player, has_input_end } => {
                self.refusing_players.insert(player, has_input_end);
            }
            Event::Leave { player } => {
                let state = self.players.remove(&player)?;
                self.departed_input_count += state.unread_inputs.len();
                self.abandoned_byte_count +=
                    state.sent_bytes.saturating_sub(state.acknowledged_bytes);
            }
            Event::SessionEnd { .. } | Event::FailedChecks { .. } | Event::MemoryPressure(_) => {}
            _ => panic!("sessions logged the unexpected event {event:?}"),
        }
        None
    }
}
