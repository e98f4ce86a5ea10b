//! The handling of packets from players. Invalid, replayed and excess packets are dropped.

use std::time::Duration;

use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::player::CloseReason;
use understudy_protocol::player::message::{
    Challenge, Close, JOIN_PACKET_BYTES, JoinCookie, JoinRequest, decode_client_data,
};
use understudy_protocol::player::packet::{PacketHeader, PacketType, SessionIdentity};
use understudy_protocol::player::source::encode_logged_identity;
use understudy_protocol::player::stream::StreamSender;
use understudy_protocol::prefetch::prefetch_value;
use understudy_protocol::program::Transport;
use understudy_protocol::sink::UdpPath;
use understudy_protocol::time::{HostTime, WallTime};

use super::PlayerSessions;
use super::admission::{Reply, ReplyBody};
use super::packet_size::PacketSizeLimit;
use super::reachability::UnreachableReport;

/// The shortest time between two challenges for a new address of one session.
const CHALLENGE_INTERVAL: Duration = Duration::from_millis(50);

impl PlayerSessions {
    /// Starts to load the session of `packet`. A driver calls it for a whole batch before it handles
    /// the packets, so that their cache misses overlap.
    pub fn prefetch_session(&self, packet: &[u8]) {
        if let Some((header, _)) = PacketHeader::decode_bytes(packet)
            && let Some(&player) = self.players_by_session.get(&header.session_id)
            && let Some(link) = self.links.get(player)
        {
            prefetch_value(link);
        }
    }

    /// Handles a packet from `source`, and decrypts it in place. `wall_time` decides whether a token
    /// has expired. A standby only notes the address, the position and the silence of the player.
    pub fn handle_packet(
        &mut self,
        now: HostTime,
        wall_time: WallTime,
        source: impl Into<UdpPath>,
        packet: &mut [u8],
    ) {
        let source = source.into();
        self.now = now;
        let Some((header, header_length)) = PacketHeader::decode_bytes(packet) else { return };
        let is_stale = self.primary.as_ref().is_some_and(|primary| primary.epoch < header.epoch);
        if is_stale || header.match_id != Some(self.admission.match_id) {
            return;
        }
        if let Some(&player) = self.players_by_session.get(&header.session_id) {
            self.handle_session_packet(player, source, &header, header_length, packet);
        } else if header.packet_type == PacketType::ClientData && self.primary.is_none() {
            self.reachability.handle_ended_session_packet(now, &header, header_length, packet);
        } else if let Some(identity) = header.identity
            && packet.len() == JOIN_PACKET_BYTES
            && (self.primary.is_some() || identity.is_gateway() || self.get_player_count() == 0)
        {
            let key = self.admission.derive_key(&identity);
            let body = key.open_packet(&header, header_length, packet);
            if let Some(request) = body.and_then(JoinRequest::decode_body)
                && let Some(body) = self.handle_join(wall_time, source, &header, identity, request)
            {
                self.admission.queue_reply(Reply { destination: source, identity, body });
            }
        }
    }

    /// Creates the session of an authentic join, or returns the reply to it.
    fn handle_join(
        &mut self,
        wall_time: WallTime,
        source: UdpPath,
        header: &PacketHeader,
        identity: SessionIdentity,
        request: JoinRequest,
    ) -> Option<ReplyBody> {
        let refusal = match request {
            JoinRequest::Create { port, source_id, .. } => {
                let count_half_closed = || self.count_half_closed_sessions(&identity.claims);
                let refusal = self.admission.find_refusal(
                    wall_time,
                    &identity.claims,
                    port,
                    count_half_closed,
                );
                refusal.filter(|reason| {
                    !matches!(reason, CloseReason::SessionLimit | CloseReason::MatchFull)
                        || !self.replaces_session(identity.claims.player_id, source_id)
                })
            }
            JoinRequest::Query => None,
        };
        let Some(primary) = &mut self.primary else {
            // A primary ends the sessions of players that cannot hear it, and only its successor can tell them.
            if matches!(request, JoinRequest::Query)
                && !identity.is_gateway()
                && self.replicated.get_ended_sessions().find_close(&identity).is_some_and(|close| {
                    matches!(close.reason, CloseReason::TooSlow | CloseReason::IdleTimeout)
                })
            {
                let key = self.admission.derive_key(&identity);
                self.reachability.record_query(self.now, key, header.packet_number);
            }
            // A client that has a cookie has heard the primary.
            if let JoinRequest::Create { cookie: JoinCookie([0, 0]), .. } = request
                && refusal.is_none()
            {
                match identity.is_gateway() {
                    true => self.reachability.record_gateway_join(self.now),
                    false => self.reachability.record_player_join(
                        self.now,
                        header.session_id,
                        header.packet_number,
                    ),
                }
            }
            return None;
        };
        let refuse_join = |reason| Some(ReplyBody::Close(Close { consumed_offset: 0, reason }));
        let ended_sessions = self.replicated.get_ended_sessions();
        if let Some(close) = ended_sessions.find_close(&identity) {
            // An earlier primary may have logged the end without committing it.
            let is_committed = primary.activation_step <= self.committed_step;
            return is_committed.then(|| ReplyBody::Close(close.clone()));
        }
        if let Some(close) = primary.sessions_ended_after_exit.find_close(&identity) {
            return Some(ReplyBody::Close(close.clone()));
        }
        // A session that is forgotten may have been cut, which `MatchEnded` would deny.
        let JoinRequest::Create { port, cookie, source_id } = request else {
            return refuse_join(CloseReason::UnknownSession);
        };
        if let Some(status) = &self.exit_status {
            return refuse_join(CloseReason::MatchEnded(status.clone()));
        }
        if let Some(reason) = refusal {
            return refuse_join(reason);
        }
        if primary.next_player.0 == u32::MAX {
            return refuse_join(CloseReason::MatchFull);
        }
        if let Some(challenge) = self.admission.check_join_cookie(
            header.session_id,
            source.remote_address.ip(),
            primary.epoch,
            cookie,
            &identity,
            ended_sessions,
        ) {
            return Some(ReplyBody::Challenge(challenge));
        }
        let player = primary.next_player;
        primary.next_player = player.get_next();
        self.events.add_join(player, port, encode_logged_identity(&identity, source_id));
        if let Some(source_id) = source_id {
            self.assign_source(player, identity.claims.player_id, source_id);
        }
        self.add_link(player, identity, port.transport);
        let link = self.links.get_mut(player)?;
        link.address = Some(source);
        link.replay_window.insert_number(header.packet_number);
        link.start_announcement(self.now);
        None
    }

    fn handle_session_packet(
        &mut self,
        player: PlayerIndex,
        source: UdpPath,
        header: &PacketHeader,
        header_length: usize,
        packet: &mut [u8],
    ) -> Option<()> {
        let now = self.now;
        let link = self.links.get_mut(player)?;
        link.prefetch_streams();
        if link.is_over_rate_limit(now) {
            return None;
        }
        let packet_bytes = packet.len();
        let body = link.key.open_packet(header, header_length, packet)?;
        link.replay_window.insert_number(header.packet_number).then_some(())?;
        link.charge_rate_limit(now);
        link.idle_check_count = 0;
        let is_newest = header.packet_number == link.replay_window.highest_number;
        let content = match header.packet_type {
            PacketType::ClientData => Some(decode_client_data(body)?),
            _ => None,
        };
        if let Some((_, data)) = content.filter(|_| is_newest) {
            link.is_relayed = data.flags.accepts_bundles;
            link.record_half_close(data.flags);
        }

        // A new port needs no proof: a NAT may change it, and traffic still reaches the same host.
        if is_newest && link.address != Some(source) {
            let address_cookie = self
                .admission
                .compute_address_cookie(header.session_id, source.remote_address.ip());
            if link
                .address
                .is_some_and(|path| path.remote_address.ip() == source.remote_address.ip())
                || content.is_some_and(|(status, _)| status.address_cookie == address_cookie)
            {
                link.address = Some(source);
                link.packet_size = PacketSizeLimit::new(now);
                link.inputs.schedule_acknowledgement(now);
            } else if self.primary.is_some() && link.next_challenge_at <= now {
                link.next_challenge_at = now + CHALLENGE_INTERVAL;
                let body = ReplyBody::Challenge(Challenge { address_cookie, join_cookie: None });
                self.admission.queue_reply(Reply {
                    destination: source,
                    identity: link.identity,
                    body,
                });
            }
        }

        let Some(primary) = &self.primary else {
            let (status, data) = content.filter(|_| is_newest)?;
            self.queue_redirect(player, source, header.epoch);
            let link = self.links.get_mut(player)?;
            let position = data.acknowledgement;
            link.updates = StreamSender::new(position.received_offset, position.consumed_offset);
            // A primary replaces a gateway that cannot hear it, so its silence asks for no takeover.
            if link.identity.is_gateway() {
                return None;
            }
            let state = self.replicated.get_player(player);
            let idle_check_count = state.map_or(0, |state| state.failed_checks.idle_count);
            let previous_report = link.unreachable_report;
            link.unreachable_report = UnreachableReport::extend_series(
                previous_report,
                now,
                status.silence,
                idle_check_count,
            );
            if previous_report.or(link.unreachable_report).is_some() {
                let links = self.links.get_values().iter().filter(|it| !it.identity.is_gateway());
                self.reachability.evaluate_reports(
                    now,
                    links.map(|link| (&link.identity.claims, link.unreachable_report)),
                    self.replicated.get_player_count(),
                );
            }
            return None;
        };

        match content {
            None => link.inputs.schedule_acknowledgement(now),
            Some((_, data))
                if is_newest
                    && !link.history_check.verify_position(
                        data.acknowledgement.received_offset,
                        link.updates.get_next_offset(),
                    ) =>
            {
                tracing::error!(%player, "the player has received another history of the match");
                link.request_leave(CloseReason::MatchLost);
            }
            Some((status, data)) => {
                link.inputs.receive_data(now, &data);
                if self.latest_full_packet.record_packet(now, source, packet_bytes) {
                    link.restart_gap_timer();
                }
                link.requests_extension |= data.flags.extends_window;
                // A client resends the inputs that an earlier primary held only once it has heard this one.
                let may_resend_inputs = header.epoch < primary.activation_epoch
                    && link.transport == Transport::Tcp
                    && !link.is_input_ended
                    && !link.identity.is_gateway();
                if data.flags.is_leaving && may_resend_inputs {
                    link.inputs.schedule_acknowledgement(now);
                } else if data.flags.is_leaving {
                    link.request_leave(CloseReason::Left);
                }
                if is_newest {
                    let mut acknowledgement = data.acknowledgement;
                    if header.epoch < primary.epoch {
                        // The packet number is that of an earlier primary.
                        acknowledgement.packet_number = 0;
                    } else if status.announcement_version == self.announcement_version {
                        link.announcement = None;
                    }
                    // Whatever an earlier primary has sent is committed at the activation.
                    let stream_length = link.committed.update_length;
                    link.updates.handle_acknowledgement(now, &acknowledgement, stream_length);
                    link.packet_size.handle_acknowledgement(now, acknowledgement.packet_number);
                }
            }
        }
        self.advance_link(player);
        None
    }
}
