//! The handling of packets from agents. Invalid and stale packets are dropped.

use std::net::SocketAddr;

use understudy_protocol::player::locate::decode_locate_reply;
use understudy_protocol::player::message::{Challenge, Close, decode_server_data};
use understudy_protocol::player::packet::{PacketHeader, PacketType};
use understudy_protocol::player::{CloseReason, LocateAnswer, Route};
use understudy_protocol::time::HostTime;

use super::relay::RelayState;
use super::{Closing, Connection, DisconnectReason, LINGER_TIMEOUT, TimingSample};

impl Connection {
    /// Handles a UDP payload from `source`, and decrypts it in place.
    pub fn handle_packet(&mut self, now: HostTime, source: SocketAddr, packet: &mut [u8]) {
        self.now = now;
        if self.disconnect_reason.is_some() {
            return;
        }
        if let Some((header, header_length)) = PacketHeader::decode_bytes(packet) {
            if !header.packet_type.is_from_client()
                && let Some(body) = self.key.open_packet(&header, header_length, packet)
            {
                self.handle_session_packet(source, &header, body);
            }
        } else if let Some(answer) =
            decode_locate_reply(&self.token.secret, self.get_session_id(), packet)
        {
            self.handle_locate_answer(source, answer);
        }
    }

    /// Uses `route` if it is later than the known one, and contacts its primary at once. It must be
    /// from an agent, such as the route of another connection to the same match.
    pub fn offer_route(&mut self, now: HostTime, route: Route) {
        let is_newer = self.discovery.route.is_none_or(|known| known.epoch < route.epoch);
        if is_newer && route.epoch >= self.epoch {
            if self.discovery.primary != Some(route.primary) {
                self.discovery.retry_now(now);
            }
            self.discovery.set_route(now, route);
        }
    }

    fn restart_join_timeout(&mut self) {
        let deadline = (self.now + self.join_timeout).min(self.latest_join_deadline);
        self.join_deadline = self.join_deadline.max(deadline);
    }

    fn handle_locate_answer(&mut self, source: SocketAddr, answer: LocateAnswer) {
        let reason = match answer {
            LocateAnswer::Route(route) => {
                self.offer_route(self.now, route);
                return self.discovery.record_locate_reply(self.now, source);
            }
            LocateAnswer::ArbiterUnavailable => {
                self.discovery.has_seen_arbiter_outage = true;
                return self.restart_join_timeout();
            }
            // Only a close packet follows the last update of a session.
            LocateAnswer::Ended(status) if self.is_connected => {
                return self.end_session(DisconnectReason::MatchEndedIncomplete(status));
            }
            LocateAnswer::Ended(status) => CloseReason::MatchEnded(status),
            LocateAnswer::Lost => CloseReason::MatchLost,
        };
        self.end_session(DisconnectReason::Closed(reason));
    }

    fn handle_session_packet(&mut self, source: SocketAddr, header: &PacketHeader, body: &[u8]) {
        if header.epoch < self.epoch.max(self.discovery.get_route_epoch()) {
            self.statistics.stale_packet_count += 1;
            return;
        }
        self.statistics.received_packet_count += 1;
        if header.epoch > self.epoch {
            self.epoch = header.epoch;
            self.highest_received_number = 0;
            self.announcement_version = 0;
            // The new primary may lack inputs that the previous one had received.
            self.inputs.restart_at_consumed_offset();
            self.retransmission_deadline = (self.closing.is_some()
                && self.has_unacknowledged_stream())
            .then_some(self.now + LINGER_TIMEOUT);
            self.discovery.record_acknowledgement(self.now, self.last_packet_number);
            if self.discovery.get_route_epoch() < header.epoch {
                self.discovery.primary = Some(source);
            }
        }
        // An older packet may be a replay, so only its stream data counts, which is idempotent.
        let is_newest = header.packet_number > self.highest_received_number;
        self.highest_received_number = self.highest_received_number.max(header.packet_number);
        match header.packet_type {
            PacketType::ServerData => self.handle_data(source, body, is_newest),
            PacketType::Challenge if is_newest => self.handle_challenge(body),
            PacketType::Close if is_newest => self.handle_close(body),
            _ => {}
        }
    }

    fn handle_data(&mut self, source: SocketAddr, body: &[u8], is_newest: bool) {
        let Some((announcement, data)) = decode_server_data(body) else { return };
        let previous_offset = self.updates.get_received_offset();
        if is_newest || data.offset + data.bytes.len() as u64 > previous_offset {
            self.updates.receive_data(self.now, &data);
        }
        if self.updates.get_received_offset() > previous_offset {
            self.discovery.delay_position_probe(self.now);
        }
        self.is_connected = true;
        if !is_newest {
            return;
        }
        self.discovery.reset_silence(self.now);
        self.discovery.record_acknowledgement(self.now, data.acknowledgement.packet_number);
        let stream_length = self.input_buffer.get_end_offset();
        let previous_input_offset = self.inputs.get_received_offset();
        let round_trip_time =
            self.inputs.handle_acknowledgement(self.now, &data.acknowledgement, stream_length);
        if data.flags.extends_window {
            self.inputs.extend_window();
        }
        self.handle_half_close(&data);
        let is_incomplete = self.inputs.get_received_offset() < stream_length;
        if self.inputs.get_received_offset() > previous_input_offset {
            let next_deadline = self.now + LINGER_TIMEOUT;
            if let Some(Closing::Lingering { deadline, is_extensible: true }) = &mut self.closing {
                *deadline = next_deadline;
            }
            self.retransmission_deadline =
                self.retransmission_deadline.and(is_incomplete.then_some(next_deadline));
        }
        if let Some(relay) = &mut self.relay {
            let input_deadline = data.flags.input_deadline;
            *relay = RelayState {
                bundle_destination: data.flags.accepts_bundles.then_some(source),
                // A new primary sets the flag only after it has received those inputs again.
                has_unlogged_inputs: data.flags.has_unlogged_inputs
                    || (relay.has_unlogged_inputs && is_incomplete),
                is_frozen: data.flags.is_frozen,
                timing_sample: Some(TimingSample {
                    epoch: self.epoch,
                    input_deadline,
                    round_trip_time,
                }),
            };
        }
        self.acknowledge_inputs(self.inputs.get_consumed_offset());
        if let Some(announcement) = announcement {
            self.announcement_version = announcement.version;
            if let Some(route) = announcement.route {
                self.discovery.set_route(self.now, route);
            }
        }
    }

    fn handle_challenge(&mut self, body: &[u8]) {
        let Some(challenge) = Challenge::decode_body(body) else { return };
        self.address_cookie = challenge.address_cookie;
        if let Some(join_cookie) = challenge.join_cookie {
            // Each repeated join draws a challenge; answering all of them would multiply the joins.
            if std::mem::replace(&mut self.join_cookie, join_cookie) != join_cookie {
                self.discovery.retry_now(self.now);
            }
        } else {
            self.updates.schedule_acknowledgement(self.now);
            self.discovery.restart_backup_probes(self.now);
        }
    }

    fn handle_close(&mut self, body: &[u8]) {
        let Some(close) = Close::decode_body(body) else { return };
        self.acknowledge_inputs(close.consumed_offset.min(self.input_buffer.get_end_offset()));
        self.end_session(DisconnectReason::Closed(close.reason));
    }

    /// Counts and discards the inputs that end at or before `consumed_offset`.
    fn acknowledge_inputs(&mut self, consumed_offset: u64) {
        let mut offset = self.input_buffer.get_start_offset();
        while offset < consumed_offset
            && let Ok(Some(frame)) = self.input_buffer.decode_frame(offset..consumed_offset)
        {
            offset += frame.get_encoded_length();
            self.acknowledged_input_count += 1;
        }
        self.input_buffer.discard_before(offset);
    }
}
