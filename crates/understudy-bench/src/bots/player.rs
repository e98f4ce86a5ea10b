//! One session of a bot, from its join to its last update.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use arena::wire::{Input, extend_hash};
use understudy_client::{CloseReason, DisconnectReason, Event};
use understudy_protocol::ids::Epoch;
use understudy_protocol::player::packet::PacketHeader;
use understudy_protocol::prefetch::prefetch_value;
use understudy_protocol::time::{HostTime, WallTime};
use zerocopy::IntoBytes;

use super::BotPlan;
use super::link::{Link, Protocol};
use super::socket::ReceiveBuffers;
use super::worker::Context;
use crate::clock::read_wall_time;
use crate::history::checker::{Delivery, MAX_PENDING_INPUT_COUNT, PlayerHistory};
use crate::history::violation::ViolationKind;

const SESSION_MILLISECONDS: std::ops::Range<u64> = 2_000..40_000;
/// A slow reader stops reading for this long. The upper part outlasts the limit of the agent.
const READING_PAUSE_MILLISECONDS: std::ops::Range<u64> = 1_000..25_000;
const BURST_PROBABILITY: f32 = 0.02;
const MAX_BURST_LENGTH: u32 = 16;
/// A bot that is later than this skips inputs, as a game skips frames.
const MAX_INPUT_BACKLOG: Duration = Duration::from_millis(250);

/// How a session ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Departure {
    /// The bot may join again.
    Left,
    /// The match is over or cannot be played.
    Final,
}

pub struct Player {
    link: Link,
    pub history: PlayerHistory,
    /// When it gives up its join, unless it has had an update.
    join_deadline: Option<HostTime>,
    /// `None` before the first update and after the last input.
    next_input_at: Option<HostTime>,
    leaves_at: HostTime,
    has_sent_leave: bool,
    /// The time in which the player takes no events from the client library.
    reading_pause: Option<(HostTime, HostTime)>,
    pub departure: Option<Departure>,
}

impl Player {
    /// Opens a link and sends the input that joins the game.
    pub fn join_match(plan: &BotPlan, context: &mut Context) -> io::Result<Self> {
        let session_length = Duration::from_millis(context.random.u64(SESSION_MILLISECONDS));
        let pause_length = Duration::from_millis(context.random.u64(READING_PAUSE_MILLISECONDS));
        let pause_start = context.now + session_length / 4;
        let mut player = Self {
            link: Link::open_link(&plan.target, plan.is_impaired, context)?,
            history: PlayerHistory::new(context.random.u32(..)),
            join_deadline: plan.join_timeout.map(|timeout| context.now + timeout),
            next_input_at: None,
            leaves_at: if plan.is_transient {
                context.now + session_length
            } else {
                HostTime(u64::MAX)
            },
            has_sent_leave: false,
            reading_pause: plan.is_slow_reader.then_some((pause_start, pause_start + pause_length)),
            departure: None,
        };
        if plan.is_slow_reader {
            player.history.ignore_timing();
        }
        player.send_input(0, context);
        Ok(player)
    }

    /// Starts to load the state of the client library, which has left the cache since its last use.
    pub fn prefetch_connection(&self) {
        if let Protocol::Session(connection) = &self.link.protocol {
            prefetch_value(&**connection);
        }
    }

    /// Handles all packets that wait in the socket.
    pub fn receive_packets(
        &mut self,
        plan: &BotPlan,
        buffers: &mut ReceiveBuffers,
        context: &mut Context,
    ) {
        loop {
            let (packet_count, has_more) = buffers.receive_batch(&self.link.socket);
            for index in 0..packet_count {
                let (source, received_at, packet) = buffers.get_packet(index);
                match &mut self.link.impairment {
                    Some(impairment) => {
                        impairment.inbound.push_packet(context.now, source, packet, context.random)
                    }
                    None => self.handle_packet(plan, source, received_at, packet, context),
                }
            }
            if !has_more {
                return;
            }
        }
    }

    /// Does everything that is due, and returns when more will be.
    pub fn advance_player(
        &mut self,
        plan: &BotPlan,
        context: &mut Context,
    ) -> io::Result<Option<HostTime>> {
        while let Some((source, mut packet)) =
            self.link.impairment.as_mut().and_then(|path| path.inbound.pop_packet(context.now))
        {
            self.handle_packet(plan, source, read_wall_time(), &mut packet, context);
        }
        self.join_deadline.take_if(|_| self.history.get_last_update_time().is_some());
        if self.join_deadline.is_some_and(|deadline| deadline <= context.now) {
            self.departure = Some(Departure::Left);
        }
        self.send_due_inputs(plan, context);
        if self.history.has_last_update() {
            match &mut self.link.protocol {
                _ if !self.has_sent_leave => self.departure = Some(Departure::Final),
                Protocol::Plain(_) => self.departure = Some(Departure::Left),
                Protocol::Session(connection) => connection.close(context.now),
            }
        }
        self.link.transmit_packets(context)?;
        if let Protocol::Session(connection) = &self.link.protocol
            && connection.get_disconnect_reason().is_some()
        {
            let epoch = connection.get_epoch();
            self.reading_pause = None;
            self.deliver_events(plan, read_wall_time(), epoch, context);
        }
        Ok([self.link.get_next_deadline(), self.next_input_at, self.join_deadline]
            .into_iter()
            .flatten()
            .min())
    }

    fn handle_packet(
        &mut self,
        plan: &BotPlan,
        source: SocketAddr,
        received_at: WallTime,
        packet: &mut [u8],
        context: &mut Context,
    ) {
        match &mut self.link.protocol {
            // Another server may still be sending to an earlier user of this port.
            Protocol::Plain(address) if source != *address => {}
            Protocol::Plain(_) => {
                let delivery = Delivery { payload: packet, received_at, epoch: None };
                context.checker.check_delivery(&mut self.history, delivery, context.measurements);
            }
            Protocol::Session(connection) => {
                // The epoch comes from the packet, so that the check does not rely on the library.
                let packet_epoch =
                    PacketHeader::decode_bytes(packet).map(|(header, _)| header.epoch);
                connection.handle_packet(context.now, source, packet);
                // A slow reader has updates waiting that this packet did not carry.
                let epoch =
                    packet_epoch.filter(|_| !plan.is_slow_reader).unwrap_or(connection.get_epoch());
                self.deliver_events(plan, received_at, epoch, context);
            }
        }
    }

    fn deliver_events(
        &mut self,
        plan: &BotPlan,
        received_at: WallTime,
        epoch: Epoch,
        context: &mut Context,
    ) {
        let Protocol::Session(connection) = &mut self.link.protocol else { return };
        if self.reading_pause.is_some_and(|(start, end)| (start..end).contains(&context.now)) {
            return;
        }
        while let Some(event) = connection.poll_event() {
            match event {
                Event::Update(payload) => {
                    let delivery = Delivery { payload, received_at, epoch: Some(epoch) };
                    context.checker.check_delivery(
                        &mut self.history,
                        delivery,
                        context.measurements,
                    );
                }
                Event::Connected | Event::UpdateEnd => {}
                Event::Disconnected(reason) => {
                    return self.handle_disconnection(plan, &reason, received_at, context);
                }
            }
        }
    }

    fn handle_disconnection(
        &mut self,
        plan: &BotPlan,
        reason: &DisconnectReason,
        now: WallTime,
        context: &mut Context,
    ) {
        let has_last_update = self.history.has_last_update();
        let may_miss_end = plan.is_match_finite
            && (self.history.get_last_update_time().is_none() || plan.is_slow_reader);
        let departure = match reason {
            DisconnectReason::Closed(CloseReason::MatchEnded(_))
            | DisconnectReason::MatchEndedIncomplete(_)
                if has_last_update || may_miss_end =>
            {
                Departure::Final
            }
            DisconnectReason::Closed(CloseReason::TooSlow) if plan.is_slow_reader => {
                Departure::Left
            }
            _ if has_last_update => Departure::Left,
            _ => {
                let detail = format!(
                    "player {} (is_slow_reader={}, is_impaired={}) was disconnected: {reason}",
                    self.history.get_player_id(),
                    plan.is_slow_reader,
                    plan.is_impaired
                );
                context.checker.report_violation(ViolationKind::Disconnection, now, detail);
                context.checker.abandon_player(&self.history);
                Departure::Final
            }
        };
        self.departure = Some(departure);
    }

    fn send_due_inputs(&mut self, plan: &BotPlan, context: &mut Context) {
        if context.is_stopping || self.has_sent_leave || self.history.has_last_update() {
            self.next_input_at = None;
            return;
        }
        if self.history.get_last_update_time().is_none() {
            return;
        }
        // All players get their first update at a tick, so each draws a phase of its own.
        let due_at = *self
            .next_input_at
            .get_or_insert_with(|| context.now + plan.input_interval.mul_f32(context.random.f32()));
        if due_at > context.now {
            return;
        }
        context.measurements.bot_lateness.add_sample(context.now - due_at);
        if self.leaves_at <= context.now {
            self.has_sent_leave = self.send_input(Input::LEAVE, context);
            self.next_input_at = Some(context.now + plan.input_interval);
            return;
        }
        let is_burst = plan.is_bursty && context.random.f32() < BURST_PROBABILITY;
        let input_count = if is_burst { context.random.u32(2..=MAX_BURST_LENGTH) } else { 1 };
        for _ in 0..input_count {
            let ping_flag =
                if context.random.f32() < plan.ping_probability { Input::PING } else { 0 };
            let fire_flag = if context.random.bool() { Input::FIRE } else { 0 };
            self.send_input(ping_flag | fire_flag, context);
        }
        let base = if context.now - due_at > MAX_INPUT_BACKLOG { context.now } else { due_at };
        self.next_input_at = Some(base + plan.input_interval * input_count);
    }

    /// Returns whether the input was sent or queued.
    fn send_input(&mut self, flags: u8, context: &mut Context) -> bool {
        let sequence = self.history.get_next_sequence();
        // The direction changes every 32 inputs.
        let heading = extend_hash(self.history.get_player_id().into(), (sequence / 32).into());
        let mut input = Input {
            kind: Input::KIND,
            flags,
            movement: [heading as i8, (heading >> 8) as i8],
            player_id: self.history.get_player_id().into(),
            sequence: sequence.into(),
            aim: context.random.u16(..).into(),
            padding: [0; 10],
            sent_at: read_wall_time().0.into(),
        };
        context.random.fill(&mut input.padding);
        let is_sent = self.history.get_pending_input_count() < MAX_PENDING_INPUT_COUNT
            && self.link.send_input(input.as_bytes());
        if is_sent {
            self.history.add_input(&input);
        } else {
            context.measurements.refused_input_count += 1;
        }
        is_sent
    }
}
