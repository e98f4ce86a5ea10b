//! Timers and outgoing packets.

use std::net::SocketAddr;
use std::time::Duration;

use understudy_protocol::player::CloseReason;
use understudy_protocol::player::locate::encode_locate_request;
use understudy_protocol::player::message::{ClientStatus, DataFlags, JoinRequest};
use understudy_protocol::player::packet::{PacketBuffer, PacketBuilder, PacketHeader, PacketType};
use understudy_protocol::program::Transport;
use understudy_protocol::sink::BASE_PACKET_BYTES;
use understudy_protocol::time::HostTime;

use super::discovery::Request;
use super::{Closing, Connection, DisconnectReason};

/// After this many unanswered leaves, the session is left to the idle timeout of the primary. They take 5 s,
/// which outlasts a takeover.
const MAX_LEAVE_ATTEMPT_COUNT: u32 = 25;
const LEAVE_RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// The same before the join is accepted, when there may be no session to answer.
const MAX_UNJOINED_LEAVE_ATTEMPT_COUNT: u32 = 4;

impl Connection {
    /// Runs the timers, and writes the next packet that is due to `buffer`. Returns its destination
    /// and its length.
    pub fn poll_transmit(
        &mut self,
        now: HostTime,
        buffer: &mut PacketBuffer,
    ) -> Option<(SocketAddr, usize)> {
        self.now = now;
        if !self.is_connected && self.get_join_deadline() <= now {
            self.end_session(DisconnectReason::JoinTimeout);
        } else if self.is_connected && self.discovery.get_silence(now) >= self.silence_timeout {
            self.end_session(DisconnectReason::SilenceTimeout);
        }
        let is_leaving = self.advance_closing();
        if self.disconnect_reason.is_some() {
            return None;
        }
        self.inputs.handle_timeout(now);
        let has_data = is_leaving
            || self.inputs.can_transmit(self.get_sendable_length())
            || self.updates.get_acknowledgement_deadline().is_some_and(|deadline| deadline <= now);
        let (destination, length, is_data) = match self.discovery.primary.filter(|_| has_data) {
            Some(primary) => (primary, self.build_data_packet(is_leaving, buffer), true),
            None => {
                let (request, destination) = self.discovery.poll_request(now, self.is_connected)?;
                let is_data = matches!(request, Request::Probe | Request::Ping);
                (destination, self.build_request(request, buffer), is_data)
            }
        };
        if is_data && self.discovery.primary == Some(destination) {
            self.discovery.record_transmission(now, self.last_packet_number);
        }
        self.statistics.sent_packet_count += 1;
        Some((destination, length))
    }

    /// Returns the time at which [`Self::poll_transmit`] must be called, unless the connection is over.
    pub fn get_next_deadline(&self) -> Option<HostTime> {
        if self.disconnect_reason.is_some() {
            return None;
        }
        let deadlines = [
            (!self.is_connected).then_some(self.get_join_deadline()),
            self.updates.get_acknowledgement_deadline(),
            self.inputs.get_retransmission_deadline(),
            self.retransmission_deadline.or(self.closing.map(|closing| match closing {
                Closing::Lingering { deadline, .. } => deadline,
                Closing::Leaving { next_attempt_at, .. } => next_attempt_at,
            })),
        ];
        let discovery_deadline = self.discovery.get_next_deadline(self.is_connected);
        Some(deadlines.into_iter().flatten().fold(discovery_deadline, HostTime::min))
    }

    /// Returns whether this is a joined TCP session with unacknowledged inputs.
    pub(super) fn has_unacknowledged_stream(&self) -> bool {
        self.is_connected
            && self.port.transport == Transport::Tcp
            && self.acknowledged_input_count < self.input_count
    }

    /// Returns whether a leave must be sent now.
    fn advance_closing(&mut self) -> bool {
        self.retransmission_deadline.take_if(|deadline| *deadline <= self.now);
        if self.retransmission_deadline.is_some() {
            return false;
        }
        let is_acknowledged = self.acknowledged_input_count == self.input_count;
        let attempt_count = match self.closing {
            Some(Closing::Lingering { deadline, .. })
                if is_acknowledged || deadline <= self.now =>
            {
                0
            }
            Some(Closing::Leaving { next_attempt_at, attempt_count })
                if next_attempt_at <= self.now =>
            {
                attempt_count
            }
            _ => return false,
        };
        let max_attempt_count = if self.is_connected {
            MAX_LEAVE_ATTEMPT_COUNT
        } else {
            MAX_UNJOINED_LEAVE_ATTEMPT_COUNT
        };
        // The client of a relay cannot learn that its upload is lost, so a relay outlasts any freeze.
        let awaits_close = self.relay.is_some() && self.has_unacknowledged_stream();
        if attempt_count >= max_attempt_count && !awaits_close || self.discovery.primary.is_none() {
            self.end_session(DisconnectReason::Closed(CloseReason::Left));
        }
        let next_attempt_at = self.now + LEAVE_RETRY_INTERVAL;
        self.closing = Some(Closing::Leaving { next_attempt_at, attempt_count: attempt_count + 1 });
        true
    }

    fn get_sendable_length(&self) -> u64 {
        if self.is_connected { self.input_buffer.get_end_offset() } else { 0 }
    }

    fn start_packet<'a>(
        &mut self,
        packet_type: PacketType,
        buffer: &'a mut PacketBuffer,
    ) -> PacketBuilder<'a> {
        self.last_packet_number += 1;
        let header = PacketHeader {
            packet_type,
            match_id: Some(self.token.match_id),
            session_id: self.get_session_id(),
            epoch: self.epoch,
            packet_number: self.last_packet_number,
            identity: (packet_type == PacketType::Join).then_some(self.identity),
        };
        PacketBuilder::new(buffer, &header)
    }

    fn start_data_packet<'a>(&mut self, buffer: &'a mut PacketBuffer) -> PacketBuilder<'a> {
        let mut builder = self.start_packet(PacketType::ClientData, buffer);
        builder.write_client_status(&ClientStatus {
            address_cookie: self.address_cookie,
            announcement_version: self.announcement_version,
            silence: self.discovery.get_reported_silence(self.now),
        });
        builder
    }

    fn create_flags(&self) -> DataFlags {
        DataFlags {
            accepts_bundles: self.relay.is_some(),
            extends_window: self.is_flushing,
            has_unlogged_inputs: self.is_input_finished,
            is_half_closed: self.refusal_packet_number.is_some(),
            ..DataFlags::default()
        }
    }

    fn build_data_packet(&mut self, is_leaving: bool, buffer: &mut PacketBuffer) -> usize {
        let mut builder = self.start_data_packet(buffer);
        self.updates.write_acknowledgement(&mut builder, self.highest_received_number);
        let mut flags = DataFlags { is_leaving, ..self.create_flags() };
        let transmission = self.inputs.take_transmission(
            self.now,
            self.last_packet_number,
            self.get_sendable_length(),
            builder.get_stream_capacity(flags, BASE_PACKET_BYTES, self.inputs.get_next_offset()),
        );
        match transmission {
            Some(transmission) => {
                flags.is_ping = transmission.is_retransmission;
                self.statistics.retransmitted_packet_count += u64::from(flags.is_ping);
                let offset = transmission.range.start;
                builder.write_stream_data(
                    flags,
                    offset,
                    self.input_buffer.get_bytes(transmission.range),
                );
            }
            None => builder.write_stream_data(flags, 0, &[]),
        }
        builder.seal_packet(&self.key)
    }

    fn build_request(&mut self, request: Request, buffer: &mut PacketBuffer) -> usize {
        let join_request = match request {
            Request::Join => JoinRequest::Create {
                port: self.port,
                cookie: self.join_cookie,
                source_id: self.source_id,
            },
            Request::Query => JoinRequest::Query,
            Request::Locate => {
                return encode_locate_request(&self.token, self.get_session_id(), buffer);
            }
            Request::Probe | Request::Ping => {
                let mut builder = self.start_data_packet(buffer);
                self.updates.write_position(&mut builder, self.highest_received_number);
                let flags = DataFlags { is_ping: request == Request::Ping, ..self.create_flags() };
                builder.write_stream_data(flags, 0, &[]);
                return builder.seal_packet(&self.key);
            }
        };
        let mut builder = self.start_packet(PacketType::Join, buffer);
        builder.write_join_request(&join_request);
        builder.seal_packet(&self.key)
    }
}
