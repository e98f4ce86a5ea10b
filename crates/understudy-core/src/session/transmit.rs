//! Timers, and the only path by which a packet leaves for a player.

use std::ops::Range;

use understudy_protocol::ids::Epoch;
use understudy_protocol::player::MAX_PACKET_BYTES;
use understudy_protocol::player::message::{Announcement, DataFlags, InputDeadline};
use understudy_protocol::player::packet::{
    PacketBuffer, PacketBuilder, PacketHeader, PacketType, SessionKey,
};
use understudy_protocol::player::stream::StreamBuffer;
use understudy_protocol::time::HostTime;

use super::PlayerSessions;
use super::admission::ReplyBody;
use super::link::Link;
use crate::authority::SendLease;
use understudy_protocol::sink::PacketSink;

/// Numbers and builds the packets of one call of [`PlayerSessions::transmit_packets`].
struct Transmitter<'a> {
    now: HostTime,
    epoch: Epoch,
    last_packet_number: &'a mut u64,
    announcement: Announcement,
    input_deadline: Option<InputDeadline>,
    is_frozen: bool,
    buffer: PacketBuffer,
}

impl Transmitter<'_> {
    fn start_packet(
        &mut self,
        packet_type: PacketType,
        key: &SessionKey,
    ) -> (PacketBuilder<'_>, u64) {
        *self.last_packet_number += 1;
        let header = PacketHeader {
            packet_type,
            match_id: None,
            session_id: key.get_session_id(),
            epoch: self.epoch,
            packet_number: *self.last_packet_number,
            identity: None,
        };
        (PacketBuilder::new(&mut self.buffer, &header), header.packet_number)
    }

    fn build_reply(&mut self, key: &SessionKey, body: &ReplyBody) -> &[u8] {
        let length = match body {
            ReplyBody::Challenge(challenge) => {
                let (mut builder, _) = self.start_packet(PacketType::Challenge, key);
                builder.write_challenge(challenge);
                builder.seal_packet(key)
            }
            ReplyBody::Close(close) => {
                let (mut builder, _) = self.start_packet(PacketType::Close, key);
                builder.write_close(close);
                builder.seal_packet(key)
            }
        };
        &self.buffer[..length]
    }

    fn create_flags(&self, link: &Link, is_ping: bool) -> DataFlags {
        let input_deadline = self.input_deadline.filter(|_| link.is_relayed);
        DataFlags {
            is_ping,
            is_leaving: false,
            accepts_bundles: link.is_relayed,
            extends_window: link.can_extend_window(),
            has_unlogged_inputs: link.is_relayed && link.would_discard_inputs(),
            is_frozen: link.is_relayed && self.is_frozen,
            is_half_closed: link.half_close.is_confirmed,
            input_deadline,
        }
    }

    /// Writes a data packet up to its flags, and returns it with its number.
    fn start_data_packet(&mut self, link: &mut Link) -> (PacketBuilder<'_>, u64) {
        let now = self.now;
        let announcement = link.announcement.map(|_| self.announcement);
        if let Some(pending) = &mut link.announcement
            && pending.deadline <= now
        {
            pending.deadline = now + link.updates.get_timeout(pending.timeout_count);
            pending.timeout_count = pending.timeout_count.saturating_add(1);
        }
        let (mut builder, packet_number) = self.start_packet(PacketType::ServerData, &link.key);
        builder.write_announcement(announcement.as_ref());
        link.inputs.write_acknowledgement(&mut builder, link.replay_window.highest_number);
        (builder, packet_number)
    }

    /// Builds the next data packet of `link`. It reads only the committed prefix of `updates`.
    fn build_data_packet(&mut self, link: &mut Link, updates: &StreamBuffer) -> &[u8] {
        let now = self.now;
        if link.updates.has_lost_bytes() {
            link.packet_size.handle_loss(now);
        }
        let mut flags = self.create_flags(link, link.needs_answer());
        let (mut builder, packet_number) = self.start_data_packet(link);
        let capacity = builder.get_stream_capacity(
            flags,
            link.packet_size.get_max_packet_bytes(),
            link.updates.get_next_offset(),
        );
        match link.updates.take_transmission(
            now,
            packet_number,
            link.get_sendable_length(),
            capacity,
        ) {
            Some(transmission) => {
                if transmission.is_retransmission {
                    flags.is_ping = true;
                    link.charge_rate_limit(now);
                }
                let offset = transmission.range.start;
                builder.write_stream_data(flags, offset, updates.get_bytes(transmission.range));
            }
            None => builder.write_stream_data(flags, 0, &[]),
        }
        let length = builder.seal_packet(&link.key);
        &self.buffer[..length]
    }

    /// Builds one packet with as much as possible of `sent_range`, which took several packets.
    fn build_size_probe(
        &mut self,
        link: &mut Link,
        updates: &StreamBuffer,
        sent_range: Range<u64>,
    ) -> &[u8] {
        let flags = self.create_flags(link, true);
        let (mut builder, packet_number) = self.start_data_packet(link);
        let Range { start, end } = sent_range;
        let end =
            end.min(start + builder.get_stream_capacity(flags, MAX_PACKET_BYTES, start) as u64);
        builder.write_stream_data(flags, start, updates.get_bytes(start..end));
        let length = builder.seal_packet(&link.key);
        link.packet_size.record_probe(self.now, packet_number, length);
        &self.buffer[..length]
    }
}

impl PlayerSessions {
    /// Returns whether [`Self::transmit_packets`] has something to send.
    pub fn needs_lease(&self) -> bool {
        !self.schedule.ready_players.is_empty() || self.admission.has_replies()
    }

    /// Sets whether later packets tell relays that the clocks of the match stand still.
    pub fn set_frozen(&mut self, is_frozen: bool) {
        self.is_frozen = is_frozen;
    }

    /// Sets the time before which the program reads no input, which later packets tell relays.
    pub fn set_input_deadline(&mut self, deadline: Option<HostTime>) {
        self.input_deadline = deadline;
    }

    /// Sends all that is ready, if `lease` is valid at `now` for the epoch of this primary.
    pub fn transmit_packets(
        &mut self,
        now: HostTime,
        lease: &SendLease,
        sink: &mut impl PacketSink,
    ) {
        self.now = now;
        let Some(epoch) = self.primary.as_ref().map(|primary| primary.epoch) else { return };
        if !self.needs_lease() || lease.authorize_send(now) != Some(epoch) {
            return;
        }
        let route = self.route.filter(|route| route.epoch == epoch);
        let mut transmitter = Transmitter {
            now,
            epoch,
            last_packet_number: &mut self.last_packet_number,
            announcement: Announcement { version: self.announcement_version, route },
            input_deadline: self.input_deadline.map(|deadline| InputDeadline::new(now, deadline)),
            is_frozen: self.is_frozen,
            buffer: [0; MAX_PACKET_BYTES],
        };
        let is_broadcast = self.schedule.is_broadcast_ready();
        while let Some(player) = self.schedule.ready_players.pop_front() {
            let Some(link) = self.links.get_mut(player) else { continue };
            link.queues.is_ready = false;
            match link.get_destination().zip(self.replicated.get_player(player)) {
                Some((destination, state)) => {
                    let start_offset = link.updates.get_next_offset();
                    let has_loss = link.updates.has_lost_bytes();
                    let is_relayed = link.is_relayed;
                    let mut send_packet = |packet: &[u8]| match is_relayed {
                        true => sink.send_to_relay(destination, packet),
                        false => sink.send_on_path(destination, packet),
                    };
                    let mut packet_count = 0;
                    while link.has_packet(now) {
                        send_packet(transmitter.build_data_packet(link, &state.updates));
                        packet_count += 1;
                    }
                    if packet_count > 1 && !has_loss && link.packet_size.is_probe_due(now) {
                        let sent_range = start_offset..link.updates.get_next_offset();
                        send_packet(transmitter.build_size_probe(link, &state.updates, sent_range));
                    }
                }
                None => link.inputs.cancel_acknowledgement(),
            }
            link.resume_checks(now);
            self.schedule.set_timer(player, link);
        }
        if is_broadcast {
            self.schedule.postpone_scan();
        }
        while let Some(reply) = self.admission.pop_reply() {
            let key = self.admission.derive_key(&reply.identity);
            sink.send_on_path(reply.destination, transmitter.build_reply(&key, &reply.body));
        }
    }

    /// Returns the time at which [`Self::handle_timeout`] must be called.
    pub fn get_next_deadline(&self) -> Option<HostTime> {
        self.schedule.get_next_deadline().into_iter().chain(self.events.get_next_deadline()).min()
    }

    /// Schedules retransmissions and acknowledgements, and disconnects idle and slow players.
    pub fn handle_timeout(&mut self, now: HostTime) {
        self.now = now;
        self.events.handle_timeout(now);
        let mut expired_players = std::mem::take(&mut self.scratch_players);
        self.schedule.take_expired_timers(now, &mut expired_players);
        for player in expired_players.drain(..) {
            if let Some(link) = self.links.get_mut(player).filter(|link| !link.queues.is_ready) {
                link.handle_timeout(now);
                self.advance_link(player);
            }
        }
        self.scratch_players = expired_players;
    }
}
