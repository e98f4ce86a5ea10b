//! One local client and its session with a match.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use understudy_client::{CloseReason, Connection, DisconnectReason, Event, Transport};
use understudy_protocol::sink::{PacketSink, UdpPath};
use understudy_protocol::time::HostTime;

use crate::catch_up::CatchUpPacer;
use crate::input_queue::InputQueue;
use crate::listener::UdpListener;
use crate::table::EVICTION_SILENCE;
use crate::tcp::{SEGMENT_BYTES, TcpPeer};
use crate::tokens::{ClosingGuard, SessionPermit};

/// The datagrams of a client whose session has failed are dropped for this long, so that they do not
/// each cause a new join.
const REJOIN_DELAY: Duration = Duration::from_secs(1);

/// A TCP session that has been closing for this long no longer delays the eviction of a silent one. It
/// outlasts a failover.
pub(crate) const CLOSING_TIMEOUT: Duration = Duration::from_secs(4);

/// The state of a local UDP client.
pub(crate) struct UdpPeer {
    /// The time of the latest datagram, or at which the primary was last silent.
    pub(crate) last_input_at: HostTime,
    /// The address of this host to which the client sent its latest datagram.
    pub(crate) local_ip: Option<IpAddr>,
    pub(crate) input_queue: InputQueue,
    pacer: CatchUpPacer,
    /// When the entry of an ended session is removed.
    removal_deadline: Option<HostTime>,
}

impl UdpPeer {
    pub(crate) fn new(now: HostTime) -> Self {
        Self {
            last_input_at: now,
            local_ip: None,
            input_queue: InputQueue::default(),
            pacer: CatchUpPacer::new(now),
            removal_deadline: None,
        }
    }
}

/// The local side of a session.
pub(crate) enum Peer {
    Udp(UdpPeer),
    Tcp(TcpPeer),
    /// The local TCP connection has failed, and the player is leaving.
    Detached,
}

/// One local client and its session with a match.
pub(crate) struct Session {
    pub(crate) connection: Connection,
    /// Absent once the connection is over.
    pub(crate) permit: Option<SessionPermit>,
    /// Present while the client is silent.
    pub(crate) eviction_flag: Option<Arc<AtomicBool>>,
    /// When a TCP session began to close.
    pub(crate) closing_start: Option<HostTime>,
    pub(crate) closing_guard: Option<ClosingGuard>,
    pub(crate) listener_index: usize,
    pub(crate) source: SocketAddr,
    pub(crate) peer: Peer,
    /// Whether the session is in the worker's queue.
    pub(crate) is_queued: bool,
}

impl Session {
    /// Offers the permit of a silent UDP client or an idle half-closed TCP client to the other listeners, and
    /// leaves if one has asked for it.
    pub(crate) fn check_eviction(&mut self, now: HostTime) {
        let (transport, idle_start) = match &self.peer {
            Peer::Udp(peer) => (Transport::Udp, peer.last_input_at),
            Peer::Tcp(peer) => (Transport::Tcp, peer.get_departure_time(now, &self.connection)),
            // An evicted session keeps its offer until it has left, so that no other is asked.
            Peer::Detached if self.permit.is_some() => return,
            Peer::Detached => (Transport::Tcp, now),
        };
        match self.permit.as_ref().filter(|_| now - idle_start >= EVICTION_SILENCE) {
            Some(permit) => {
                let flag =
                    self.eviction_flag.get_or_insert_with(|| permit.offer_eviction(transport));
                if flag.load(Ordering::Relaxed) {
                    self.evict_client(now);
                }
            }
            None => self.eviction_flag = None,
        }
    }

    /// Leaves the match, and resets a TCP client.
    pub(crate) fn evict_client(&mut self, now: HostTime) {
        if let Peer::Tcp(_) = self.peer {
            self.peer = Peer::Detached;
        }
        self.connection.close(now);
    }

    /// Tells the other listeners whether this TCP session is about to return its permit.
    pub(crate) fn update_closing_guard(&mut self, now: HostTime) {
        let is_closing = match &self.peer {
            Peer::Udp(_) => false,
            Peer::Tcp(peer) => peer.is_closing(),
            Peer::Detached => true,
        };
        let is_awaited =
            is_closing && now - *self.closing_start.get_or_insert(now) < CLOSING_TIMEOUT;
        match self.permit.as_ref().filter(|_| is_awaited) {
            Some(permit) => {
                _ = self.closing_guard.get_or_insert_with(|| permit.create_closing_guard())
            }
            None => self.closing_guard = None,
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
                let UdpListener { batch, queued_update_bytes, queued_input_bytes, .. } = listener;
                let mut send_update = |payload: &[u8]| batch.send_on_path(path, payload);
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
            | Some(DisconnectReason::Closed(CloseReason::Left | CloseReason::ClosedByProgram)) => {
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
    use crate::listener::Listener;
    use crate::table::SessionTable;
    use crate::table::tests::create_half_closed_sessions;
    use crate::tokens::tests::{TCP_PORT, UDP_PORT, create_token};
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
    fn a_half_closed_client_is_not_idle_during_a_freeze() {
        let (token, salt, start) = (create_token(1, 1, 1), [0; 16], HostTime(0));
        let key = SessionKey::derive_key(&token.secret, &salt);
        let mut table = create_half_closed_sessions(start, &SharedToken::new(token.clone()), 1);
        let session = &mut table.sessions[0];
        let options =
            understudy_client::ConnectOptions { port: Some(TCP_PORT), ..Default::default() };
        session.connection = Connection::new(start, token, &options, salt).unwrap();
        session.connection.finish_input().unwrap();
        receive_updates(start, &mut session.connection, &key, 0);
        for now in (0..50).map(|index| start + index * Duration::from_millis(100)) {
            session.check_eviction(now);
            assert!(session.eviction_flag.is_none(), "{now:?}");
            session.forward_data(now, None, Duration::MAX, &mut [0; SEGMENT_BYTES]);
            while session.connection.poll_transmit(now, &mut [0; MAX_PACKET_BYTES]).is_some() {}
        }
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
            session.check_eviction(now);
            let (idle_timeout, buffer) = (Duration::from_secs(5), &mut [0; SEGMENT_BYTES]);
            session.forward_data(now, listener.get_udp_listener(), idle_timeout, buffer);
            while session.connection.poll_transmit(now, &mut [0; MAX_PACKET_BYTES]).is_some() {}
            assert!(
                session.eviction_flag.is_none() && session.connection.accepts_inputs(),
                "{now:?}"
            );
        }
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
