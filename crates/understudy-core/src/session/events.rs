//! The joins, inputs, acknowledgements, failed checks and leaves that wait to be logged.

use std::collections::VecDeque;
use std::time::Duration;

use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::log::{Event, RecordWriter};
use understudy_protocol::player::CloseReason;
use understudy_protocol::player::stream::{ACKNOWLEDGEMENT_DELAY, Frame};
use understudy_protocol::program::{Port, Transport};
use understudy_protocol::time::HostTime;

use super::PlayerSessions;
use super::input_window::InputWindows;
use super::link::Link;
use super::replicated::{FailedChecks, PlayerState};
use super::schedule::round_deadline;

/// Acknowledgements are collected for this long. A longer time makes the log smaller, and the
/// snapshot that a reconfiguration waits for larger.
const ACKNOWLEDGEMENT_LOGGING_DELAY: Duration = Duration::from_millis(100);

/// Acknowledgements that are due wait this long for a tick, before they get a wake-up of their own.
const ACKNOWLEDGEMENT_TIMER_SLACK: Duration = Duration::from_millis(50);

/// The acknowledgement of this many bytes of a TCP stream is logged at once, because the program
/// may be blocked on its send buffer. The smallest one, of 16 KiB, is not writable at two thirds of that.
const URGENT_ACKNOWLEDGEMENT_BYTES: u64 = 8 << 10;

/// No further input is added to a record that has this many bytes of them. With one more input and
/// the other events of `MAX_SESSION_COUNT` sessions, the record stays below 1 MiB.
const MAX_RECORD_INPUT_BYTES: u64 = 512 << 10;

/// The longest encoding of an input event, less the length of its frame.
const INPUT_EVENT_OVERHEAD_BYTES: u64 = 7;

/// How soon the waiting events need a step.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// They may wait for the next step, or for about 250 ms.
    Lazy,
    /// They need a step soon if the process wakes on input.
    Input,
    /// They need a step even if the process does not wake on input.
    Immediate,
}

/// The events that wait to be logged. Each queue holds a session at most once.
#[derive(Debug, Default)]
pub(super) struct PendingEvents {
    /// Each has the identity as it is logged.
    joins: Vec<(PlayerIndex, Port, Vec<u8>)>,
    input_players: VecDeque<PlayerIndex>,
    /// Whether the gateway is among `input_players`. Its inputs answer requests of the program, so they
    /// are not collected for a tick.
    has_gateway_input: bool,
    /// The players whose leaves wait for the logging of their inputs.
    final_input_players: VecDeque<PlayerIndex>,
    acknowledging_players: Vec<PlayerIndex>,
    acknowledgement_deadline: Option<HostTime>,
    /// `None` while the acknowledgements are being collected.
    acknowledgement_urgency: Option<Urgency>,
    /// The players whose counts of failed checks differ from the logged ones.
    checked_players: Vec<PlayerIndex>,
    /// The players that read no further update.
    refusing_players: Vec<PlayerIndex>,
    leaving_players: Vec<(PlayerIndex, CloseReason)>,
}

impl PendingEvents {
    pub(super) fn add_join(&mut self, player: PlayerIndex, port: Port, identity: Vec<u8>) {
        self.joins.push((player, port, identity));
    }

    /// Adds `link` to the queues of the events that it has.
    pub(super) fn update_link(
        &mut self,
        now: HostTime,
        player: PlayerIndex,
        link: &mut Link,
        windows: &mut InputWindows,
        total_unconsumed_bytes: u64,
    ) {
        windows.update_reservation(link, total_unconsumed_bytes);
        let has_admitted_input = windows.admits_input(link, total_unconsumed_bytes);
        // The close of the program usually follows within the delay, which saves the packet.
        if link.confirm_half_close(has_admitted_input) {
            link.inputs.schedule_acknowledgement(now + ACKNOWLEDGEMENT_DELAY);
        }
        if let Some(reason) = &link.leave_reason {
            if link.can_log_input() {
                if !std::mem::replace(&mut link.queues.has_final_inputs, true) {
                    self.final_input_players.push_back(player);
                }
            } else if !std::mem::replace(&mut link.queues.has_leave, true) {
                self.leaving_players.push((player, reason.clone()));
            }
            return;
        }
        if !link.queues.has_inputs && has_admitted_input && !link.is_over_input_rate() {
            link.queues.has_inputs = true;
            self.input_players.push_back(player);
            self.has_gateway_input |= link.identity.is_gateway();
        }
        if link.half_close.refuses_updates
            && !std::mem::replace(&mut link.half_close.is_refusal_logged, true)
        {
            self.refusing_players.push(player);
        }
        if link.get_failed_checks() != link.logged_failed_checks
            && !std::mem::replace(&mut link.queues.has_failed_checks, true)
        {
            self.checked_players.push(player);
        }
        let received_offset = link.updates.get_received_offset();
        if received_offset > link.examined_update_offset {
            if !std::mem::replace(&mut link.queues.has_acknowledgement, true) {
                self.acknowledging_players.push(player);
            }
            let frees_send_buffer = link.transport == Transport::Tcp
                && received_offset - link.logged_updates.offset >= URGENT_ACKNOWLEDGEMENT_BYTES;
            let ends_lingering =
                link.committed.is_lingering && received_offset >= link.committed.update_length;
            if frees_send_buffer || ends_lingering {
                self.acknowledgement_urgency = Some(Urgency::Immediate);
            } else if self.acknowledgement_urgency.is_none() {
                self.acknowledgement_deadline
                    .get_or_insert_with(|| round_deadline(now + ACKNOWLEDGEMENT_LOGGING_DELAY));
            }
        }
    }

    pub(super) fn get_next_deadline(&self) -> Option<HostTime> {
        self.acknowledgement_deadline.map(|deadline| deadline + ACKNOWLEDGEMENT_TIMER_SLACK)
    }

    pub(super) fn handle_timeout(&mut self, now: HostTime) {
        if self.acknowledgement_deadline.take_if(|deadline| *deadline <= now).is_some() {
            self.acknowledgement_urgency.get_or_insert(Urgency::Lazy);
        }
    }
}

impl PlayerSessions {
    /// Returns how soon [`Self::write_pending_events`] should be called, if it has events.
    pub fn get_pending_urgency(&self) -> Option<Urgency> {
        let events = &self.events;
        if !events.joins.is_empty()
            || !events.refusing_players.is_empty()
            || !events.leaving_players.is_empty()
            || !events.final_input_players.is_empty()
            || events.has_gateway_input
        {
            return Some(Urgency::Immediate);
        }
        let input_urgency = (!events.input_players.is_empty()).then_some(Urgency::Input);
        let has_lazy_event =
            !events.checked_players.is_empty() || self.get_pressure_change().is_some();
        input_urgency
            .max(events.acknowledgement_urgency)
            .max(has_lazy_event.then_some(Urgency::Lazy))
    }

    /// Appends at most 1 MiB of waiting events to a record. That record must then be executed.
    pub fn write_pending_events(&mut self, writer: &mut RecordWriter<'_>) {
        for (player, port, identity) in self.events.joins.drain(..) {
            writer.write_event(&Event::Join { player, port, identity: &identity });
        }
        self.write_inputs(writer);
        for player in self.events.refusing_players.drain(..) {
            let Some(link) = self.links.get(player) else { continue };
            let has_input_end = link.is_input_ended || link.half_close.has_input_end;
            writer.write_event(&Event::UpdatesRefused { player, has_input_end });
        }
        self.events.handle_timeout(self.now);
        if self.events.acknowledgement_urgency.take().is_some() {
            self.write_acknowledgements(writer);
        }
        self.write_failed_checks(writer);
        if let Some(has_pressure) = self.get_pressure_change() {
            writer.write_event(&Event::MemoryPressure(has_pressure));
        }
        for (player, reason) in self.events.leaving_players.drain(..) {
            // `SIOCOUTQ` keeps the value that it has at the leave.
            if let Some(link) = self.links.get_mut(player)
                && link.transport == Transport::Tcp
                && !link.identity.is_gateway()
                && let Some(state) = self.replicated.get_player(player)
            {
                write_acknowledgement(writer, player, link, state);
            }
            writer.write_event(&Event::SessionEnd { player, reason });
            writer.write_event(&Event::Leave { player });
        }
    }

    fn write_inputs(&mut self, writer: &mut RecordWriter<'_>) {
        if 2 * self.events.input_players.len() > self.links.get_values().len() {
            self.prefetch_links();
        }
        self.events.has_gateway_input = false;
        let unconsumed_bytes = self.replicated.get_unconsumed_bytes();
        let mut written_bytes = 0;
        while written_bytes < MAX_RECORD_INPUT_BYTES {
            // Leaving players get only a part of a record if others wait, so that many of them delay nobody.
            let final_bytes =
                MAX_RECORD_INPUT_BYTES / if self.events.input_players.is_empty() { 1 } else { 4 };
            let is_final =
                written_bytes < final_bytes && !self.events.final_input_players.is_empty();
            let max_bytes = if is_final { final_bytes } else { MAX_RECORD_INPUT_BYTES };
            let queue = if is_final {
                &mut self.events.final_input_players
            } else {
                &mut self.events.input_players
            };
            let Some(player) = queue.pop_front() else { break };
            let Some(link) = self.links.get_mut(player) else { continue };
            match is_final {
                true => link.queues.has_final_inputs = false,
                false => link.queues.has_inputs = false,
            }
            let could_extend_window = link.can_extend_window();
            let previous_deadline = link.inputs.get_acknowledgement_deadline();
            while written_bytes < max_bytes
                && !link.is_over_input_rate()
                && self.input_windows.admits_input(link, unconsumed_bytes)
            {
                match write_next_input(writer, player, link) {
                    Some(frame_length) => {
                        written_bytes += frame_length + INPUT_EVENT_OVERHEAD_BYTES
                    }
                    None => link.leave_reason = Some(CloseReason::ProtocolViolation),
                }
                link.charge_input_rate(self.now);
            }
            // The client would otherwise learn of the extension only at its next ping.
            if !could_extend_window && link.can_extend_window() {
                link.inputs.schedule_acknowledgement(self.now);
            }
            self.events.update_link(
                self.now,
                player,
                link,
                &mut self.input_windows,
                unconsumed_bytes,
            );
            if link.inputs.get_acknowledgement_deadline() != previous_deadline
                || link.is_over_input_rate()
            {
                self.schedule.update_link(self.now, player, link);
            }
        }
    }

    fn write_failed_checks(&mut self, writer: &mut RecordWriter<'_>) {
        for player in self.events.checked_players.drain(..) {
            // The leave of this player may be in an earlier record.
            let link = self.links.get_mut(player).filter(|link| link.leave_reason.is_none());
            let Some(link) = link else { continue };
            link.queues.has_failed_checks = false;
            link.logged_failed_checks = link.get_failed_checks();
            let FailedChecks { idle_count, stalled_count } = link.logged_failed_checks;
            writer.write_event(&Event::FailedChecks { player, idle_count, stalled_count });
        }
    }

    fn write_acknowledgements(&mut self, writer: &mut RecordWriter<'_>) {
        self.events.acknowledgement_deadline = None;
        self.replicated.prefetch_updates(&self.events.acknowledging_players);
        for player in self.events.acknowledging_players.drain(..) {
            let Some(link) = self.links.get_mut(player) else { continue };
            link.queues.has_acknowledgement = false;
            // The leave of this player may be in an earlier record.
            let is_joined = link.leave_reason.is_none();
            let Some(state) = self.replicated.get_player(player).filter(|_| is_joined) else {
                continue;
            };
            write_acknowledgement(writer, player, link, state);
        }
    }
}

/// Logs the whole updates that the player of `link` has received, if they are more than the logged ones.
fn write_acknowledgement(
    writer: &mut RecordWriter<'_>,
    player: PlayerIndex,
    link: &mut Link,
    state: &PlayerState,
) {
    link.examined_update_offset = link.updates.get_received_offset();
    let prefix = &mut link.logged_updates;
    let previous_offset = prefix.offset;
    while prefix.add_update(&state.updates, link.examined_update_offset) {}
    if prefix.offset > previous_offset {
        let (update_count, byte_count) = (prefix.update_count, prefix.byte_count);
        writer.write_event(&Event::UpdatesAcknowledged { player, update_count, byte_count });
    }
}

/// Logs the next frame of `link` and returns its length, or returns `None` if it is invalid.
fn write_next_input(
    writer: &mut RecordWriter<'_>,
    player: PlayerIndex,
    link: &mut Link,
) -> Option<u64> {
    let frame = link.inputs.take_frame().ok()??;
    writer.write_event(&match (frame, link.transport) {
        _ if link.is_input_ended => return None,
        (Frame::End, Transport::Udp) | (Frame::Message([]), Transport::Tcp) => return None,
        (Frame::End, Transport::Tcp) => Event::InputEnd { player },
        (Frame::Message(payload), _) => Event::Input { player, payload },
    });
    link.is_input_ended = frame == Frame::End;
    link.logged_input_count += 1;
    Some(frame.get_encoded_length())
}
