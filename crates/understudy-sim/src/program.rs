//! The state of a simulated match process: a function of its log, unless a fault perturbs it.

use twox_hash::XxHash3_64;
use understudy_protocol::codec::{decode_prefix, encode_into, encode_value};
use understudy_protocol::files::{FileRequest, FileResult};
use understudy_protocol::ids::{ContentHash, PlayerIndex, Step};
use understudy_protocol::log::{Event, Record};
use understudy_protocol::output::{ConsoleStream, Output, StepStatus};
use understudy_protocol::player::CloseReason;
use understudy_protocol::player::packet::SessionIdentity;
use understudy_protocol::player::stream::{Frame, StreamBuffer};
use understudy_protocol::program::{ExitStatus, Port, Transport};
use understudy_protocol::time::GuestTime;

use crate::checker::{Property, Violation};
use crate::scenario::{Defect, MEBIBYTE, MatchPlan};
use crate::time::Time;

pub(crate) const PORT: Port = Port { transport: Transport::Udp, number: 27_960 };

/// The backend of a match with a gateway.
pub(crate) const DESTINATION: &str = "backend:443";

/// Ends the program.
pub(crate) const TERMINATION_SIGNAL: u8 = 15;

const SEGMENTATION_SIGNAL: u8 = 11;

/// Start and stop the ticks. A repeated one has no effect.
pub(crate) const START_TICKS_SIGNAL: u8 = 10;
pub(crate) const STOP_TICKS_SIGNAL: u8 = 12;

const TICKS_PER_CONSOLE_LINE: u32 = 8;

/// The memory that one digest covers.
const DIGEST_SLICE_BYTES: u64 = 4 * MEBIBYTE;

/// The index of the input or the update that a defect hits.
const DEFECTIVE_INDEX: u32 = 3;

/// The payload of an update.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Update {
    /// The number of earlier updates to the same player.
    pub index: u32,
    pub tick: u32,
    /// The number of inputs of the player that the program has applied.
    pub input_count: u32,
    state_hash: u64,
}

impl Update {
    fn encode_update(&self, padding_bytes: usize) -> Vec<u8> {
        let mut payload = encode_value(&(self.index, self.tick, self.input_count, self.state_hash));
        payload.resize(payload.len() + padding_bytes, 0);
        payload
    }

    pub fn decode_update(payload: &[u8]) -> Option<Self> {
        let ((index, tick, input_count, state_hash), _) = decode_prefix(payload).ok()?;
        Some(Self { index, tick, input_count, state_hash })
    }
}

/// Returns the payload of the input with the number `sequence`.
pub(crate) fn encode_input(sequence: u32, plan: &MatchPlan) -> Vec<u8> {
    let mut payload = sequence.to_le_bytes().to_vec();
    payload.resize(payload.len() + plan.padding_bytes, 0);
    payload
}

/// What the program has done for one player. It outlives the session, for the checkers.
#[derive(Debug, Clone)]
pub(crate) struct Session {
    /// The index of the player in the simulation.
    player: usize,
    index: PlayerIndex,
    is_gateway: bool,
    has_left: bool,
    /// The logged reason for the end of the session.
    pub close_reason: Option<CloseReason>,
    unread_inputs: Vec<u32>,
    input_count: u32,
    /// The length of the consumed prefix of the input stream.
    pub consumed_offset: u64,
    update_count: u32,
    /// The whole update stream, framed as on the wire.
    pub updates: StreamBuffer,
}

/// What a step needs besides its record.
pub(crate) struct StepContext<'a> {
    pub plan: &'a MatchPlan,
    /// A value that differs between processes.
    pub noise: u64,
    /// Whether every tick depends on `noise`.
    pub is_drifting: bool,
    pub defect: Option<Defect>,
    pub has_content: &'a dyn Fn(ContentHash) -> bool,
}

/// The remainder of a [`crate::scenario::Fault::ProlongTick`]. Each step of it takes the timer of a tick.
#[derive(Debug, Clone, Default)]
pub(crate) struct Computation {
    pub preceding_tick: u32,
    pub step_count: u32,
    pub step_duration: Time,
    pub is_preempted: bool,
}

#[derive(Debug, Clone, Default)]
pub(crate) struct Program {
    pub step: Step,
    /// A hash chain over all records.
    state_hash: u64,
    /// A hash chain over all perturbations. Processes with equal values have not drifted apart.
    pub noise_hash: u64,
    /// A hash of the damage to the last slice of the memory, on which no output depends.
    pub damage_hash: u64,
    /// Whether a fault has changed this process alone, or the one of which it is a copy.
    pub is_damaged: bool,
    digest_cursor: u64,
    pub is_crashing: bool,
    pub skips_slow_tick: bool,
    pub crashes_in_slow_tick: bool,
    pub computation: Computation,
    /// Whether `computation` has begun, and its tick has not run.
    is_computing: bool,
    pub tick: u32,
    next_tick_at: Option<GuestTime>,
    is_listening: bool,
    pub exit_status: Option<ExitStatus>,
    sessions: Vec<Session>,
    /// All console output.
    pub console: Vec<u8>,
}

impl Program {
    /// Returns whether an injected crash has ended the program, and has not merely followed its end.
    pub fn has_crashed(&self) -> bool {
        self.is_crashing && self.exit_status == Some(ExitStatus::Signaled(SEGMENTATION_SIGNAL))
    }

    pub fn perturb_state(&mut self, noise: u64) {
        self.noise_hash = XxHash3_64::oneshot_with_seed(self.noise_hash, &noise.to_le_bytes());
        self.state_hash ^= self.noise_hash;
    }

    /// Returns the CPU time of `encoded_record`, if it is the slow tick or a part of `computation`.
    pub fn get_slow_duration(&self, encoded_record: &[u8], plan: &MatchPlan) -> Option<Time> {
        let duration = match plan.slow_tick {
            _ if self.has_pending_computation() => self.computation.step_duration,
            Some((tick, duration)) if tick == self.tick + 1 && !self.skips_slow_tick => duration,
            _ => return None,
        };
        (Some(Record::decode_bytes(encoded_record).ok()?.header.time) == self.next_tick_at)
            .then_some(duration)
    }

    fn has_pending_computation(&self) -> bool {
        self.computation.step_count > 0 && self.tick >= self.computation.preceding_tick
    }

    pub fn is_ticking(&self) -> bool {
        self.next_tick_at.is_some()
    }

    pub fn find_session(&self, player: usize) -> Option<&Session> {
        self.sessions.iter().find(|session| session.player == player)
    }

    /// Runs `encoded_record`, and writes the step output to `output`.
    pub fn run_step(
        &mut self,
        encoded_record: &[u8],
        context: &StepContext<'_>,
        output: &mut Vec<u8>,
    ) -> Result<(), Violation> {
        let record = Record::decode_bytes(encoded_record).expect("the core submits valid records");
        let (plan, header) = (context.plan, record.header);
        if header.step != self.step.get_next()
            || self.next_tick_at.is_some_and(|tick_at| header.time > tick_at)
        {
            return Err(Property::OrderedLog.create_violation(format!(
                "{header:?} follows step {} with the timer {:?}",
                self.step, self.next_tick_at
            )));
        }
        self.step = header.step;
        let mut status = StepStatus { step: self.step, ..StepStatus::default() };
        let mut outputs = Vec::new();
        if self.is_crashing {
            self.exit_status.get_or_insert(ExitStatus::Signaled(SEGMENTATION_SIGNAL));
        }
        if self.exit_status.is_none() {
            self.state_hash = XxHash3_64::oneshot_with_seed(self.state_hash, encoded_record);
            for event in record.iterate_events() {
                let event = event.expect("the core submits valid events");
                self.apply_event(event, header.time, context, &mut status)?;
            }
            if plan.has_gateway && self.step == Step(1) {
                encode_into(&Output::GatewayNeeded, &mut outputs);
            }
            let is_configured = !plan.has_gateway
                || self.sessions.iter().any(|it| it.is_gateway && it.input_count > 0);
            if is_configured
                && status.file_request.is_none()
                && !std::mem::replace(&mut self.is_listening, true)
            {
                encode_into(&Output::Listening(PORT), &mut outputs);
            }
            let is_tick = self.next_tick_at == Some(header.time);
            if is_tick && self.has_pending_computation() {
                self.is_computing = true;
                self.computation.step_count -= 1;
                self.next_tick_at = Some(GuestTime(header.time.0 + plan.tick_interval));
                status.was_preempted = self.computation.is_preempted;
            } else if is_tick {
                self.is_computing = false;
                self.run_tick(header.time, context, &mut status, &mut outputs);
            }
            status.was_interrupted = self.is_computing;
            if !self.is_computing {
                self.serve_players(is_tick, context, &mut outputs)?;
            }
        }
        if self.exit_status.is_some() {
            self.next_tick_at = None;
            status.file_request = None;
        }
        status.next_timer = self.next_tick_at;
        status.wakes_on_input = plan.answers_inputs || plan.wakes_on_input;
        status.exit_status = self.exit_status.clone();
        output.clear();
        encode_into(&status, output);
        output.extend(outputs);
        Ok(())
    }

    fn apply_event(
        &mut self,
        event: Event<'_>,
        time: GuestTime,
        context: &StepContext<'_>,
        status: &mut StepStatus,
    ) -> Result<(), Violation> {
        let first_tick_at = GuestTime(time.0 + context.plan.tick_interval);
        match event {
            Event::Start { .. } => {
                self.next_tick_at = context.plan.is_ticking.then_some(first_tick_at);
                status.file_request = context.plan.ticks_per_file.map(|_| self.request_file());
            }
            Event::Join { player: index, identity, .. } => {
                let identity =
                    SessionIdentity::decode_bytes(identity).expect("joins carry an identity");
                let player = u128::from_le_bytes(identity.salt) as usize;
                if self.find_session(player).is_some() {
                    return Err(
                        Property::P2.create_violation(format!("player {player} joined twice"))
                    );
                }
                if identity.is_gateway()
                    && self.sessions.iter().any(|it| it.is_gateway && !it.has_left)
                {
                    return Err(Property::OrderedLog.create_violation(format!(
                        "gateway {player} joined before its predecessor had left"
                    )));
                }
                self.sessions.push(Session {
                    player,
                    index,
                    is_gateway: identity.is_gateway(),
                    has_left: false,
                    close_reason: None,
                    unread_inputs: Vec::new(),
                    input_count: 0,
                    consumed_offset: 0,
                    update_count: 0,
                    updates: StreamBuffer::default(),
                });
            }
            Event::Input { player, payload } => {
                let sequence = payload.first_chunk().copied().map_or(u32::MAX, u32::from_le_bytes);
                let is_doubled =
                    context.defect == Some(Defect::DoubledInput) && sequence == DEFECTIVE_INDEX;
                let copies = std::iter::repeat_n(sequence, 1 + usize::from(is_doubled));
                self.get_session_mut(player).unread_inputs.extend(copies);
            }
            Event::Leave { player } => self.get_session_mut(player).has_left = true,
            Event::SessionEnd { player, reason } => {
                let is_altered = context.defect == Some(Defect::AlteredCloseReason);
                self.get_session_mut(player).close_reason =
                    Some(if is_altered { CloseReason::IdleTimeout } else { reason });
            }
            Event::Signal(START_TICKS_SIGNAL) => _ = self.next_tick_at.get_or_insert(first_tick_at),
            Event::Signal(STOP_TICKS_SIGNAL) => self.next_tick_at = None,
            Event::Signal(signal) => self.exit_status = Some(ExitStatus::Signaled(signal)),
            Event::FileResult(FileResult::Content(content))
                if !(context.has_content)(content.hash) =>
            {
                let message = format!("step {} ran without content {}", self.step, content.hash);
                return Err(Property::OrderedLog.create_violation(message));
            }
            Event::DigestMemory => {
                let slice_count = context.plan.memory_bytes.div_ceil(DIGEST_SLICE_BYTES);
                self.digest_cursor = (self.digest_cursor + 1) % slice_count;
                let has_damage = self.digest_cursor == 0
                    && context.defect != Some(Defect::IncompleteMemoryDigest);
                let damage_hash = if has_damage { self.damage_hash } else { 0 };
                status.memory_digest = Some(self.state_hash ^ damage_hash);
                status.memory_digest_cursor = self.digest_cursor;
            }
            _ => {}
        }
        Ok(())
    }

    fn get_session_mut(&mut self, index: PlayerIndex) -> &mut Session {
        let session = self.sessions.iter_mut().find(|session| session.index == index);
        session.expect("the core logs events only for players that have joined")
    }

    fn request_file(&self) -> FileRequest {
        FileRequest::Content(self.state_hash.to_le_bytes().to_vec())
    }

    fn run_tick(
        &mut self,
        time: GuestTime,
        context: &StepContext<'_>,
        status: &mut StepStatus,
        outputs: &mut Vec<u8>,
    ) {
        let plan = context.plan;
        self.tick += 1;
        self.next_tick_at = Some(GuestTime(time.0 + plan.tick_interval));
        status.was_preempted = plan.preemption_tick == Some(self.tick);
        if status.was_preempted || context.is_drifting {
            self.perturb_state(context.noise);
        }
        if self.skips_slow_tick && plan.slow_tick.is_some_and(|(tick, _)| tick == self.tick) {
            self.perturb_state(context.noise);
            self.exit_status =
                self.crashes_in_slow_tick.then_some(ExitStatus::Signaled(SEGMENTATION_SIGNAL));
        }
        if plan.ticks_per_file.is_some_and(|period| self.state_hash.is_multiple_of(period)) {
            status.file_request = Some(self.request_file());
        }
        if self.tick.is_multiple_of(TICKS_PER_CONSOLE_LINE) {
            let bytes = &self.state_hash.to_le_bytes();
            self.console.extend(bytes);
            encode_into(&Output::Console { stream: ConsoleStream::Stdout, bytes }, outputs);
        }
        if plan.exit_tick == Some(self.tick) {
            self.exit_status = Some(ExitStatus::Exited(0));
        }
    }

    fn serve_players(
        &mut self,
        is_tick: bool,
        context: &StepContext<'_>,
        outputs: &mut Vec<u8>,
    ) -> Result<(), Violation> {
        for session in self.sessions.iter_mut().filter(|session| !session.has_left) {
            let player = session.index;
            let has_inputs = !session.unread_inputs.is_empty();
            if !(is_tick || (has_inputs && context.plan.answers_inputs)) {
                continue;
            }
            for sequence in session.unread_inputs.drain(..) {
                if sequence != session.input_count {
                    return Err(Property::P2.create_violation(format!(
                        "the program read input {sequence} of player {}, expected {}",
                        session.player, session.input_count
                    )));
                }
                session.input_count += 1;
                session.consumed_offset +=
                    Frame::Message(&encode_input(sequence, context.plan)).get_encoded_length();
            }
            if has_inputs {
                let input_count = session.input_count.into();
                encode_into(&Output::InputsConsumed { player, input_count }, outputs);
            }
            let update = Update {
                index: session.update_count,
                tick: self.tick,
                input_count: session.input_count,
                state_hash: self.state_hash,
            };
            session.update_count += 1;
            if context.defect != Some(Defect::OmittedUpdate) || update.index != DEFECTIVE_INDEX {
                let payload = &update.encode_update(context.plan.padding_bytes);
                session.updates.push_frame(Frame::Message(payload));
                encode_into(&Output::Update { player, payload }, outputs);
            }
        }
        Ok(())
    }
}
