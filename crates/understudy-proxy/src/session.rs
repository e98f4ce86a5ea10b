//! One local client and its session with a match.

use std::net::SocketAddr;
use std::time::Duration;

use understudy_client::{CloseReason, Connection, DisconnectReason, Event};
use understudy_protocol::sink::{PacketSink, UdpPath};
use understudy_protocol::time::HostTime;

use crate::admission::Admission;
use crate::listener::UdpListener;
use crate::peer::{Peer, UdpPeer};
use crate::tcp::SEGMENT_BYTES;

/// The datagrams of a client whose session has failed are dropped for this long, so that they do not
/// each cause a new join.
const REJOIN_DELAY: Duration = Duration::from_secs(1);

/// One local client and its session with a match.
pub(crate) struct Session {
    pub(crate) connection: Connection,
    /// Absent once the connection is over.
    pub(crate) admission: Option<Admission>,
    pub(crate) listener_index: usize,
    pub(crate) source: SocketAddr,
    pub(crate) peer: Peer,
    /// Whether the session is in the worker's queue.
    pub(crate) is_queued: bool,
}

impl Session {
    /// Does what the session has offered to a client at the session limit, if one has asked for it.
    pub(crate) fn fulfill_offer(&mut self, now: HostTime) {
        if let Some(admission) = &mut self.admission {
            admission.fulfill_offer(now, &self.peer, &mut self.connection);
        }
    }

    /// Tells all workers how the session counts against the limit, and what it offers.
    pub(crate) fn publish_state(&mut self, now: HostTime) {
        if let Some(admission) = &mut self.admission {
            admission.publish_state(now, &self.peer, &self.connection);
        }
    }

    /// Moves data between the local client and the connection. Returns whether no input is queued, and nothing
    /// that the connection has received is left, or in the send queue of an ended session.
    pub(crate) fn forward_data(
        &mut self,
        now: HostTime,
        udp_listener: Option<&mut UdpListener>,
        udp_idle_timeout: Duration,
        buffer: &mut [u8; SEGMENT_BYTES],
    ) -> bool {
        let connection = &mut self.connection;
        match (&mut self.peer, udp_listener) {
            (Peer::Udp(peer), Some(listener)) => {
                if let Some(sample) = connection.take_timing_sample() {
                    listener.input_schedule.record_sample(now, sample);
                }
                let path = UdpPath { remote_address: self.source, local_ip: peer.local_ip };
                let UdpListener { queued_update_bytes, queued_input_bytes, .. } = listener;
                let mut send_update = |payload: &[u8]| {
                    let is_allowed = listener.limiter.as_ref().is_none_or(|limiter| {
                        let ip = path.remote_address.ip();
                        peer.send_credit.charge_update(now, limiter, ip, payload.len())
                    });
                    match is_allowed {
                        true => listener.batch.send_on_path(path, payload),
                        false => listener.limited_update_count += 1,
                    }
                };
                while let Some(event) = connection.poll_event() {
                    if let Event::Update(payload) = event {
                        peer.pacer.push_update(now, payload, queued_update_bytes, &mut send_update);
                    }
                }
                let is_drained = peer.pacer.flush_queue(now, queued_update_bytes, send_update);
                // A client may wait for an answer, so a freeze is not its silence.
                if connection.is_primary_silent(now) {
                    peer.last_input_at = now;
                }
                // The keep-alive timer of the connection makes this run at least once a second.
                if now - peer.last_input_at.max(peer.pacer.get_last_update_time())
                    >= udp_idle_timeout
                {
                    connection.close(now);
                }
                peer.input_queue.flush_datagrams(now, connection, queued_input_bytes) && is_drained
            }
            (Peer::Tcp(peer), _) => {
                peer.forward_data(now, connection, buffer).unwrap_or_else(|error| {
                    tracing::debug!(client = %self.source, %error, "the local connection failed");
                    self.peer = Peer::Detached;
                    self.connection.close(now);
                    true
                })
            }
            _ => {
                while connection.poll_event().is_some() {}
                true
            }
        }
    }

    /// Handles the end of the connection, once all its updates are forwarded. Returns the time until
    /// which the entry stays.
    pub(crate) fn finish_session(&mut self, now: HostTime) -> HostTime {
        if let Peer::Udp(UdpPeer { removal_deadline: Some(deadline), .. }) = self.peer {
            return deadline;
        }
        let (client, match_name) = (self.source, &self.connection.get_token().match_name);
        match self.connection.get_disconnect_reason() {
            None
            | Some(DisconnectReason::Closed(
                CloseReason::Left | CloseReason::ClosedByProgram | CloseReason::Replaced,
            )) => {
                tracing::debug!(%client, match_name, "session ended");
                now
            }
            Some(reason) => {
                tracing::warn!(%client, match_name, %reason, "session ended");
                match &mut self.peer {
                    Peer::Udp(peer) => *peer.removal_deadline.insert(now + REJOIN_DELAY),
                    _ => now,
                }
            }
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        if let Peer::Tcp(peer) = &self.peer
            && let Err(error) = peer.prepare_close(self.connection.get_disconnect_reason())
        {
            tracing::debug!(client = %self.source, %error, "cannot reset the local connection");
        }
    }
}

#[cfg(test)]
mod tests {
    use understudy_client::MAX_PACKET_BYTES;
    use understudy_protocol::ids::Epoch;
    use understudy_protocol::player::message::DataFlags;
    use understudy_protocol::player::packet::{
        PacketBuilder, PacketHeader, PacketType, SessionKey,
    };
    use understudy_protocol::player::stream::{Frame, StreamBuffer};

    use super::*;
    use crate::amplification::AmplificationLimiter;
    use crate::listener::Listener;
    use crate::table::SessionTable;
    use crate::tokens::tests::{UDP_PORT, create_token};
    use crate::{Forwarding, SharedToken};

    /// Gives `connection`, whose key is `key`, one packet with `update_count` updates of one byte.
    fn receive_updates(
        now: HostTime,
        connection: &mut Connection,
        key: &SessionKey,
        update_count: usize,
    ) {
        let mut updates = StreamBuffer::new(0);
        (0..update_count).for_each(|_| updates.push_frame(Frame::Message(&[0])));
        let header = PacketHeader {
            packet_type: PacketType::ServerData,
            match_id: None,
            session_id: key.get_session_id(),
            epoch: Epoch(1),
            packet_number: 1,
            identity: None,
        };
        let mut packet = [0; MAX_PACKET_BYTES];
        let mut builder = PacketBuilder::new(&mut packet, &header);
        builder.write_announcement(None);
        builder.write_acknowledgement(0, 0, 0, &[]);
        builder.write_stream_data(
            DataFlags::default(),
            0,
            updates.get_bytes(0..updates.get_end_offset()),
        );
        let length = builder.seal_packet(key);
        connection.handle_packet(now, ([127, 0, 0, 1], 9).into(), &mut packet[..length]);
    }

    #[test]
    fn a_udp_client_is_not_silent_during_a_freeze() {
        let (token, salt, start) = (create_token(1, 1, 1), [0; 16], HostTime(0));
        let key = SessionKey::derive_key(&token.secret, &salt);
        let listen_address = ([127, 0, 0, 1], 0).into();
        let forwarding =
            Forwarding { listen_address, port: UDP_PORT, token: SharedToken::new(token.clone()) };
        let mut listener = Listener::bind_socket(forwarding).unwrap().0;
        let mut table = SessionTable::default();
        let session = table.find_udp_session(start, (0, &mut listener), listen_address).unwrap();
        let options =
            understudy_client::ConnectOptions { port: Some(UDP_PORT), ..Default::default() };
        session.connection = Connection::new(start, token, &options, salt).unwrap();
        receive_updates(start, &mut session.connection, &key, 0);
        for now in (0..100).map(|index| start + index * Duration::from_millis(100)) {
            session.publish_state(now);
            let (idle_timeout, buffer) = (Duration::from_secs(5), &mut [0; SEGMENT_BYTES]);
            session.forward_data(now, listener.get_udp_listener(), idle_timeout, buffer);
            while session.connection.poll_transmit(now, &mut [0; MAX_PACKET_BYTES]).is_some() {}
            assert!(
                !listener.forwarding.token.request_eviction(UDP_PORT)
                    && session.connection.accepts_inputs(),
                "{now:?}"
            );
        }
    }

    #[test]
    fn a_public_port_drops_the_updates_beyond_the_credit_of_its_client() {
        let client = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let (token, salt, now) = (create_token(1, 1, 1), [0; 16], HostTime(0));
        let key = SessionKey::derive_key(&token.secret, &salt);
        let listen_address = ([127, 0, 0, 1], 0).into();
        let forwarding =
            Forwarding { listen_address, port: UDP_PORT, token: SharedToken::new(token.clone()) };
        let mut listener = Listener::bind_socket(forwarding).unwrap().0;
        listener.get_udp_listener().unwrap().limiter = Some(AmplificationLimiter::new(0).into());
        let (mut table, path) = (SessionTable::default(), client.local_addr().unwrap().into());
        assert!(table.push_datagram(now, (0, &mut listener), path, None, &[0]));
        let session = &mut table.sessions[0];
        let options =
            understudy_client::ConnectOptions { port: Some(UDP_PORT), ..Default::default() };
        session.connection = Connection::new(now, token, &options, salt).unwrap();

        receive_updates(now, &mut session.connection, &key, 80);
        let buffer = &mut [0; SEGMENT_BYTES];
        session.forward_data(now, listener.get_udp_listener(), Duration::MAX, buffer);
        let listener = listener.get_udp_listener().unwrap();
        listener.batch.flush_packets();
        let sent_count = listener.batch.take_counters().sent_packet_count;
        assert_eq!((sent_count, listener.limited_update_count), (3, 77));
    }

    #[test]
    fn updates_that_wait_for_the_pacer_are_read_from_the_session() {
        let client = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let (token, salt, start) = (create_token(1, 1, 1), [0; 16], HostTime(0));
        let key = SessionKey::derive_key(&token.secret, &salt);
        let forwarding = Forwarding {
            listen_address: ([127, 0, 0, 1], 0).into(),
            port: UDP_PORT,
            token: SharedToken::new(token.clone()),
        };
        let mut listener = Listener::bind_socket(forwarding).unwrap().0;
        let mut table = SessionTable::default();
        let source = client.local_addr().unwrap();
        let session = table.find_udp_session(start, (0, &mut listener), source).unwrap();
        let options =
            understudy_client::ConnectOptions { port: Some(UDP_PORT), ..Default::default() };
        session.connection = Connection::new(start, token, &options, salt).unwrap();

        let now = start + Duration::from_secs(2);
        receive_updates(now, &mut session.connection, &key, 80);
        let mut forward_data = |session: &mut Session, now| {
            let buffer = &mut [0; SEGMENT_BYTES];
            session.forward_data(now, listener.get_udp_listener(), Duration::MAX, buffer)
        };
        assert!(!forward_data(session, now));
        assert!(session.connection.poll_event().is_none());
        assert!(forward_data(session, now + crate::catch_up::PACING_INTERVAL));
        assert_eq!(listener.get_udp_listener().unwrap().queued_update_bytes, 0);
    }
}
