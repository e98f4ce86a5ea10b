//! The sessions of one worker.

use std::net::SocketAddr;
use std::time::Duration;

use foldhash::HashMap;
use slab::Slab;
use understudy_client::Route;
use understudy_protocol::ids::MatchId;
use understudy_protocol::player::{MAX_SESSION_COUNT, SessionId};
use understudy_protocol::prefetch::prefetch_value;
use understudy_protocol::time::HostTime;

use crate::Forwarding;
use crate::listener::{Listener, ListenerSocket};
use crate::session::{Peer, Session, UdpPeer};

/// At the session limit, a UDP client that has sent nothing for this long makes room for a new one,
/// since a restarted game has a new source port. So does a TCP client that has ended its stream and has had
/// no data for this long, since the proxy cannot tell whether it has exited.
pub(crate) const EVICTION_SILENCE: Duration = Duration::from_secs(2);

/// The shortest time between two searches for a client to evict.
const EVICTION_INTERVAL: Duration = Duration::from_millis(10);

/// The sessions of a worker, and those that have work.
#[derive(Default)]
pub(crate) struct SessionTable {
    pub(crate) sessions: Slab<Session>,
    pub(crate) keys_by_id: HashMap<SessionId, usize>,
    /// Holds each session at most once.
    pub(crate) queued_keys: Vec<usize>,
}

impl SessionTable {
    /// Queues the session `key`, if it exists, and returns it.
    pub(crate) fn queue_session(&mut self, key: usize) -> Option<&mut Session> {
        let session = self.sessions.get_mut(key)?;
        if !std::mem::replace(&mut session.is_queued, true) {
            self.queued_keys.push(key);
        }
        Some(session)
    }

    /// Starts to load the sessions `keys`. Each is used twice in a tick, so it is rarely in the cache.
    pub(crate) fn prefetch_sessions(&self, keys: &[usize]) {
        keys.iter().for_each(|&key| prefetch_value(&self.sessions[key]));
        keys.iter().for_each(|&key| self.sessions[key].connection.prefetch_buffers());
    }

    /// Gives `route` to each UDP session of `listener`, so that one packet of a new primary moves all.
    pub(crate) fn share_route(
        &mut self,
        now: HostTime,
        listener: &mut Listener,
        (match_id, route): (MatchId, Route),
    ) {
        let Some(udp_listener) = listener.get_udp_listener() else { return };
        for &key in udp_listener.sessions.values() {
            if self.sessions[key].connection.get_token().match_id == match_id
                && let Some(session) = self.queue_session(key)
            {
                session.connection.offer_route(now, route);
            }
        }
    }

    /// Starts the session of a new client, and returns its key.
    pub(crate) fn add_session(
        &mut self,
        now: HostTime,
        (listener_index, listener): (usize, &Listener),
        source: SocketAddr,
        peer: Peer,
    ) -> Option<usize> {
        let (connection, permit) = (listener.create_connection(now, source.ip()))
            .inspect_err(|error| tracing::warn!(client = %source, %error, "cannot join the match"))
            .ok()?;
        let session_id = connection.get_session_id();
        let permit = Some(permit);
        let session = Session {
            connection,
            permit,
            eviction_flag: None,
            closing_start: None,
            closing_guard: None,
            listener_index,
            source,
            peer,
            is_queued: false,
        };
        let key = self.sessions.insert(session);
        self.keys_by_id.insert(session_id, key);
        self.queue_session(key);
        Some(key)
    }

    /// Returns the session of the UDP client `source`. A new client gets one if the limit allows.
    pub(crate) fn find_udp_session(
        &mut self,
        now: HostTime,
        (listener_index, listener): (usize, &mut Listener),
        source: SocketAddr,
    ) -> Option<&mut Session> {
        if let Some(&key) = listener.get_udp_listener()?.sessions.get(&source) {
            return self.queue_session(key);
        }
        // A session returns its permit before it drops its guard, so this order misses neither.
        let has_closing_session = listener.has_closing_session();
        let has_capacity = listener.has_session_capacity();
        if !has_capacity && has_closing_session {
            return None;
        }
        let Listener { forwarding, socket: ListenerSocket::Udp(udp_listener), .. } = listener
        else {
            return None;
        };
        if !has_capacity && udp_listener.waiting_sources.len() < MAX_SESSION_COUNT {
            udp_listener.waiting_sources.insert(source, now);
        }
        if !has_capacity && udp_listener.next_eviction_at <= now {
            udp_listener.next_eviction_at = now + EVICTION_INTERVAL;
            udp_listener.waiting_sources.retain(|_, sent_at| now - *sent_at < EVICTION_SILENCE);
            let (token, client_count) = (&forwarding.token, udp_listener.waiting_sources.len());
            if self.evict_silent_client(now, forwarding, udp_listener.sessions.values().copied())
                || token.evict_half_closed_sessions(forwarding.port, client_count)
                || token.request_eviction(forwarding.port)
            {
                return None;
            }
        }
        // Without a client to evict, the match refuses the join, and the log gives the reason.
        if !has_capacity
            && (!udp_listener.sessions.is_empty()
                || forwarding.token.request_eviction(forwarding.port))
        {
            return None;
        }
        udp_listener.waiting_sources.remove(&source);
        let key = self.add_session(
            now,
            (listener_index, listener),
            source,
            Peer::Udp(UdpPeer::new(now)),
        )?;
        listener.get_udp_listener()?.sessions.insert(source, key);
        self.sessions.get_mut(key)
    }

    /// Returns whether a TCP session of the listener `listener_index` may soon return its permit. It evicts the
    /// half-closed ones that have been idle the longest, until `client_count` are leaving. Each can take 5 s.
    pub(crate) fn make_room_for_tcp_client(
        &mut self,
        now: HostTime,
        listener_index: usize,
        client_count: usize,
    ) -> bool {
        let sessions = (self.sessions.iter())
            .filter(|(_, it)| it.listener_index == listener_index && it.permit.is_some());
        if self.count_leaving_sessions(listener_index) >= client_count {
            return true;
        }
        // A detached session has no time, so it comes first.
        let closing_sessions = sessions.filter_map(|(key, session)| match &session.peer {
            Peer::Tcp(peer) if !peer.is_closing() => None,
            Peer::Tcp(peer) => Some((Some(peer.get_departure_time(now, &session.connection)), key)),
            _ => Some((None, key)),
        });
        let mut closing_sessions = Vec::from_iter(closing_sessions);
        closing_sessions.sort_unstable();
        for &(idle_start, key) in closing_sessions.iter().take(client_count) {
            if idle_start.is_some_and(|idle_start| now - idle_start >= EVICTION_SILENCE)
                && let Some(session) = self.queue_session(key)
            {
                session.evict_client(now);
            }
        }
        !closing_sessions.is_empty()
    }

    /// Returns the number of TCP sessions of the listener `listener_index` that are leaving.
    pub(crate) fn count_leaving_sessions(&self, listener_index: usize) -> usize {
        (self.sessions.iter())
            .filter(|(_, it)| it.listener_index == listener_index && it.permit.is_some())
            .filter(|(_, it)| matches!(it.peer, Peer::Detached))
            .count()
    }

    /// Evicts one session for the next attempt of a client of `listener`. The permits omit the sessions of other
    /// proxies, so only the refusal of a join shows that the match is full.
    pub(crate) fn make_room_in_full_match(&mut self, now: HostTime, listener: &Listener) {
        let forwarding = &listener.forwarding;
        if let ListenerSocket::Udp(udp_listener) = &listener.socket
            && self.evict_silent_client(now, forwarding, udp_listener.sessions.values().copied())
        {
            return;
        }
        forwarding.token.request_eviction(forwarding.port);
    }

    /// Returns whether one of the sessions `keys` is evicted. No client could use the permit of an expired token.
    fn evict_silent_client(
        &mut self,
        now: HostTime,
        forwarding: &Forwarding,
        keys: impl Iterator<Item = usize>,
    ) -> bool {
        let expired_ids = forwarding.token.list_expired_player_ids(forwarding.port);
        let keys = keys.filter(|&key| {
            !expired_ids.contains(&self.sessions[key].connection.get_token().claims.player_id)
        });
        let input_times = keys.filter_map(|key| match &self.sessions[key].peer {
            Peer::Udp(peer) => Some((peer.last_input_at, key)),
            _ => None,
        });
        if let Some((last_input_at, key)) = input_times.min()
            && now - last_input_at >= EVICTION_SILENCE
            && let Some(session) = self.queue_session(key)
        {
            session.connection.close(now);
            return true;
        }
        false
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::SharedToken;
    use crate::tcp::{SEGMENT_BYTES, TcpPeer};
    use crate::tokens::tests::{TCP_PORT, UDP_PORT, create_token};

    #[test]
    fn evicts_a_silent_udp_client_of_another_worker() {
        for port in [TCP_PORT, UDP_PORT] {
            let token = SharedToken::new(create_token(1, 1, 1));
            let listen_address = ([127, 0, 0, 1], 0).into();
            let [mut old_listener, mut listener] = [UDP_PORT, port].map(|port| {
                let forwarding = Forwarding { listen_address, port, token: token.clone() };
                Listener::bind_socket(forwarding).unwrap().0
            });
            let (mut old_table, mut table) = (SessionTable::default(), SessionTable::default());
            let session = old_table
                .find_udp_session(HostTime(0), (0, &mut old_listener), listen_address)
                .unwrap();
            let now = HostTime(0) + EVICTION_SILENCE;
            session.check_eviction(now);
            assert!(session.connection.accepts_inputs());
            if port == TCP_PORT {
                assert!(token.request_eviction(port));
            } else {
                assert!(table.find_udp_session(now, (0, &mut listener), listen_address).is_none());
            }
            session.check_eviction(now);
            assert!(!session.connection.accepts_inputs());
        }
    }

    #[test]
    fn evicts_no_udp_client_whose_token_has_expired() {
        let mut token = create_token(1, 1, 1);
        token.claims.expires_at.0 = 1;
        let (listen_address, token) = (([127, 0, 0, 1], 0).into(), SharedToken::new(token));
        let (mut listener, source) =
            Listener::bind_socket(Forwarding { listen_address, port: UDP_PORT, token }).unwrap();
        let (mut table, now) = (SessionTable::default(), HostTime(0) + EVICTION_SILENCE);
        table.find_udp_session(HostTime(0), (0, &mut listener), listen_address).unwrap();
        assert!(table.find_udp_session(now, (0, &mut listener), source).is_none());
        assert!(table.sessions[0].connection.accepts_inputs());
    }

    #[test]
    fn evicts_a_tcp_client_only_once_it_is_half_closed_and_idle() {
        let token = SharedToken::new(create_token(1, 1, 1));
        let listen_address = ([127, 0, 0, 1], 0).into();
        let (listener, _) =
            Listener::bind_socket(Forwarding { listen_address, port: TCP_PORT, token }).unwrap();
        let socket = std::net::TcpListener::bind(listen_address).unwrap();
        let client = std::net::TcpStream::connect(socket.local_addr().unwrap()).unwrap();
        let mut stream = mio::net::TcpStream::from_std(socket.accept().unwrap().0);
        let (mut poll, mut events) = (mio::Poll::new().unwrap(), mio::Events::with_capacity(1));
        poll.registry().register(&mut stream, mio::Token(0), mio::Interest::READABLE).unwrap();
        let (mut table, now) = (SessionTable::default(), HostTime(0));
        let peer = Peer::Tcp(TcpPeer::new(stream));
        let key = table.add_session(now, (0, &listener), listen_address, peer).unwrap();
        assert!(!listener.has_session_capacity());
        assert!(!table.make_room_for_tcp_client(now, 0, 1));

        drop(client);
        poll.poll(&mut events, None).unwrap();
        let Session { peer: Peer::Tcp(peer), connection, .. } = &mut table.sessions[key] else {
            panic!("the session is detached")
        };
        peer.note_readiness(events.iter().next().unwrap());
        peer.forward_data(now, connection, &mut [0; SEGMENT_BYTES]).unwrap();
        for (now, is_evicted) in [(now, false), (now + EVICTION_SILENCE, true)] {
            assert!(table.make_room_for_tcp_client(now, 0, 1));
            assert_eq!(matches!(table.sessions[key].peer, Peer::Detached), is_evicted);
        }
    }

    /// Returns a table with `session_count` TCP sessions whose clients have closed at `now`.
    pub(crate) fn create_half_closed_sessions(
        now: HostTime,
        token: &SharedToken,
        session_count: usize,
    ) -> SessionTable {
        let listen_address = ([127, 0, 0, 1], 0).into();
        let forwarding = Forwarding { listen_address, port: TCP_PORT, token: token.clone() };
        let (listener, _) = Listener::bind_socket(forwarding).unwrap();
        let socket = std::net::TcpListener::bind(listen_address).unwrap();
        let mut table = SessionTable::default();
        for _ in 0..session_count {
            drop(std::net::TcpStream::connect(socket.local_addr().unwrap()).unwrap());
            let mut stream = mio::net::TcpStream::from_std(socket.accept().unwrap().0);
            let (mut poll, mut events) = (mio::Poll::new().unwrap(), mio::Events::with_capacity(1));
            poll.registry().register(&mut stream, mio::Token(0), mio::Interest::READABLE).unwrap();
            poll.poll(&mut events, None).unwrap();
            let mut peer = TcpPeer::new(stream);
            peer.note_readiness(events.iter().next().unwrap());
            let key = table.add_session(now, (0, &listener), listen_address, Peer::Tcp(peer));
            table.sessions[key.unwrap()].forward_data(
                now,
                None,
                Duration::MAX,
                &mut [0; SEGMENT_BYTES],
            );
        }
        table
    }

    fn count_detached_sessions(table: &SessionTable) -> usize {
        table.sessions.iter().filter(|(_, it)| matches!(it.peer, Peer::Detached)).count()
    }

    #[test]
    fn evicts_one_half_closed_session_for_each_waiting_client_at_once() {
        let mut table =
            create_half_closed_sessions(HostTime(0), &SharedToken::new(create_token(1, 1, 5)), 5);
        for _ in 0..2 {
            assert!(table.make_room_for_tcp_client(HostTime(0) + EVICTION_SILENCE, 0, 3));
            assert_eq!(count_detached_sessions(&table), 3);
        }
    }

    #[test]
    fn each_waiting_udp_client_evicts_one_half_closed_session() {
        let token = SharedToken::new(create_token(1, 1, 5));
        let mut old_table = create_half_closed_sessions(HostTime(0), &token, 5);
        let listen_address = ([127, 0, 0, 1], 0).into();
        let (mut listener, _) =
            Listener::bind_socket(Forwarding { listen_address, port: UDP_PORT, token }).unwrap();
        let mut table = SessionTable::default();
        for index in 0..10_u16 {
            let now = HostTime(0) + EVICTION_SILENCE + u32::from(index) * EVICTION_INTERVAL;
            old_table.sessions.iter_mut().for_each(|(_, session)| session.check_eviction(now));
            let source: SocketAddr = ([127, 0, 0, 1], 1 + index % 3).into();
            assert!(table.find_udp_session(now, (0, &mut listener), source).is_none());
        }
        assert_eq!(count_detached_sessions(&old_table), 3);
    }

    #[test]
    fn a_client_of_another_listener_evicts_one_idle_half_closed_session() {
        let token = SharedToken::new(create_token(1, 1, 2));
        let mut table = create_half_closed_sessions(HostTime(0), &token, 2);
        for (index, expected_count) in (0..).zip([0, 0, 1, 1, 1]) {
            let now = HostTime(0) + index * EVICTION_SILENCE;
            table.sessions.iter_mut().for_each(|(_, session)| session.check_eviction(now));
            assert_eq!(count_detached_sessions(&table), expected_count);
            assert_eq!(token.request_eviction(UDP_PORT), index > 0);
        }
    }
}
