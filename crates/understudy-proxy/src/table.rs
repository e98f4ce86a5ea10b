//! The sessions of one worker.

use std::net::SocketAddr;
use std::time::Duration;

use foldhash::HashMap;
use slab::Slab;
use understudy_client::{Connection, Route};
use understudy_protocol::ids::MatchId;
use understudy_protocol::player::SessionId;
use understudy_protocol::prefetch::prefetch_value;
use understudy_protocol::relay::RoutingToken;
use understudy_protocol::sink::UdpPath;
use understudy_protocol::time::HostTime;

use crate::Forwarding;
use crate::admission::{Admission, EVICTION_SILENCE};
use crate::listener::{Listener, ListenerSocket};
use crate::peer::{Peer, UdpPeer};
use crate::session::Session;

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
    pub(crate) fn prefetch_sessions(&self, keys: &[usize], prefetch_buffers: impl Fn(&Connection)) {
        keys.iter().for_each(|&key| prefetch_value(&self.sessions[key]));
        keys.iter().for_each(|&key| prefetch_buffers(&self.sessions[key].connection));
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
        if listener.forwarding.token.is_at_client_limit(listener.forwarding.port) {
            return None;
        }
        let (connection, permit) =
            (listener.create_connection(now, source, peer.get_routing_token()))
                .inspect_err(
                    |error| tracing::warn!(client = %source, %error, "cannot join the match"),
                )
                .ok()?;
        let session_id = connection.get_session_id();
        let session = Session {
            connection,
            admission: Some(Admission::new(permit)),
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

    /// Gives a datagram of a client of `listener` to its session, and returns whether that has taken it.
    pub(crate) fn push_datagram(
        &mut self,
        now: HostTime,
        (listener_index, listener): (usize, &mut Listener),
        path: UdpPath,
        routing_token: Option<RoutingToken>,
        payload: &[u8],
    ) -> bool {
        let source = path.remote_address;
        let session = match routing_token {
            None => self.find_udp_session(now, (listener_index, listener), source),
            Some(token) => self.find_routed_session(now, (listener_index, listener), source, token),
        };
        let (Some(Session { peer: Peer::Udp(peer), connection, .. }), Some(udp_listener)) =
            (session, listener.get_udp_listener())
        else {
            return false;
        };
        (peer.last_input_at, peer.local_ip) = (now, path.local_ip);
        peer.send_credit.record_input(payload.len());
        (peer.input_queue.push_datagram(now, payload, connection, &mut udp_listener.queued_input_bytes))
            .inspect_err(|error| tracing::debug!(client = %source, %error, "dropped a datagram of a local client"))
            .is_ok()
    }

    /// Returns the session of the UDP client `source`. A new client gets one if the limit allows.
    pub(crate) fn find_udp_session(
        &mut self,
        now: HostTime,
        (listener_index, listener): (usize, &mut Listener),
        source: SocketAddr,
    ) -> Option<&mut Session> {
        match listener.get_udp_listener()?.sessions.get(&source) {
            Some(&key) => self.queue_session(key),
            None => self.open_udp_session(now, (listener_index, listener), source, None),
        }
    }

    /// The same for a client with `token`. An address has one token and a token one address, until that is silent.
    fn find_routed_session(
        &mut self,
        now: HostTime,
        (listener_index, listener): (usize, &mut Listener),
        source: SocketAddr,
        token: RoutingToken,
    ) -> Option<&mut Session> {
        let udp_listener = listener.get_udp_listener()?;
        let keys = [udp_listener.sessions.get(&source), udp_listener.routed_sessions.get(&token)];
        match keys.map(Option::<&usize>::copied) {
            [None, None] => {
                self.open_udp_session(now, (listener_index, listener), source, Some(token))
            }
            [Some(key), Some(token_key)] if key == token_key => self.queue_session(key),
            keys => {
                self.evict_silent_client(now, &listener.forwarding, keys.into_iter().flatten());
                None
            }
        }
    }

    fn open_udp_session(
        &mut self,
        now: HostTime,
        (listener_index, listener): (usize, &mut Listener),
        source: SocketAddr,
        routing_token: Option<RoutingToken>,
    ) -> Option<&mut Session> {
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
        if !has_capacity && udp_listener.next_eviction_at <= now {
            udp_listener.next_eviction_at = now + EVICTION_INTERVAL;
            if self.evict_silent_client(now, forwarding, udp_listener.sessions.values().copied())
                || forwarding.token.request_eviction(forwarding.port)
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
        let mut peer = UdpPeer::new(now);
        peer.routing_token = routing_token;
        let key = self.add_session(now, (listener_index, listener), source, Peer::Udp(peer))?;
        let udp_listener = listener.get_udp_listener()?;
        udp_listener.sessions.insert(source, key);
        udp_listener.routed_sessions.extend(routing_token.map(|token| (token, key)));
        self.sessions.get_mut(key)
    }

    /// Evicts one session for the next attempt of a client of `listener`. The permits omit the sessions of other
    /// proxies, so only the refusal of a join shows that the match is full.
    pub(crate) fn evict_from_full_match(&mut self, now: HostTime, listener: &Listener) {
        let forwarding = &listener.forwarding;
        if let ListenerSocket::Udp(udp_listener) = &listener.socket
            && self.evict_silent_client(now, forwarding, udp_listener.sessions.values().copied())
        {
            return;
        }
        forwarding.token.evict_silent_session(forwarding.port);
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
mod tests {
    use super::*;
    use crate::SharedToken;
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
            session.publish_state(now);
            session.fulfill_offer(now);
            assert!(session.connection.accepts_inputs());
            if port == TCP_PORT {
                assert!(token.request_eviction(port));
            } else {
                assert!(table.find_udp_session(now, (0, &mut listener), listen_address).is_none());
            }
            session.fulfill_offer(now);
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
}
