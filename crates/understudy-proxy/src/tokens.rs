//! The tokens of one match, and the sessions that this proxy has with each.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::SystemTime;

use understudy_client::{ConnectToken, Port};
use understudy_protocol::player::MAX_SESSION_COUNT;
use understudy_protocol::time::WallTime;

use crate::relay::AgentSet;

/// Counts one session against the limit of its player id until it is dropped.
#[derive(Debug, Clone, Default)]
pub(crate) struct SessionPermit(Arc<PlayerSessions>);

/// What all workers know about the sessions of a player id.
#[derive(Debug, Default)]
struct PlayerSessions {
    /// The flags of the sessions that offer each kind of [`Offer`], oldest first. Dropped ones are removed
    /// when another is added.
    offers: Mutex<[Vec<Weak<AtomicBool>>; 2]>,
    /// The sessions in each [`SessionState`].
    counters: [Arc<()>; 5],
}

/// What a session can do for a client that waits at the session limit.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Offer {
    /// A silent UDP session leaves.
    Eviction,
    /// A TCP session under back-pressure reads on, in search of a FIN.
    ReadAhead,
}

#[derive(Debug, Clone, Copy)]
pub(crate) enum SessionState {
    /// The session is about to make room for another.
    Closing,
    /// It is `Closing`, and waits for a match that is frozen or has not answered its join.
    ClosingInFreeze,
    /// The primary counts it against the limit of half-closed sessions.
    HalfClosed,
    ReadingAhead,
    /// Its client uses UDP, so it may have exited without a sign.
    Datagram,
}

/// Counts a session as in a [`SessionState`] until it is dropped.
#[derive(Debug)]
pub(crate) struct StateGuard(#[expect(dead_code, reason = "only its count is read")] Arc<()>);

impl SessionPermit {
    fn lock_offers(&self) -> MutexGuard<'_, [Vec<Weak<AtomicBool>>; 2]> {
        self.0.offers.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns a flag that any worker sets to accept `offer`. Dropping it withdraws the offer.
    pub(crate) fn create_offer(&self, offer: Offer) -> Arc<AtomicBool> {
        let (flag, flags) = (Arc::default(), &mut self.lock_offers()[offer as usize]);
        flags.retain(|flag| flag.strong_count() > 0);
        flags.push(Arc::downgrade(&flag));
        flag
    }

    /// Accepts the `max_count` oldest offers of a kind, and returns whether there is one.
    fn accept_offers(&self, offer: Offer, max_count: usize) -> bool {
        let offers = self.lock_offers();
        let flags = offers[offer as usize].iter().filter_map(Weak::upgrade).take(max_count);
        flags.map(|flag| flag.store(true, Ordering::Relaxed)).count() > 0
    }

    pub(crate) fn enter_state(&self, state: SessionState) -> StateGuard {
        StateGuard(self.0.counters[state as usize].clone())
    }

    pub(crate) fn count_sessions(&self, state: SessionState) -> usize {
        Arc::strong_count(&self.0.counters[state as usize]) - 1
    }
}

#[derive(Debug)]
struct Entry {
    token: Arc<ConnectToken>,
    /// The original of the permits. Tokens with one player id share it, as they share the count of the match.
    permit: Arc<SessionPermit>,
    /// A bound on those permits that the match does not know of.
    client_limit: Option<usize>,
}

/// The tokens with which new sessions join one match. Clones share them, so they can be renewed at any time.
#[derive(Debug, Clone)]
pub struct SharedToken {
    entries: Arc<Mutex<Vec<Entry>>>,
    /// The hosts of the cluster, if this is the route of a relay.
    fleet: Option<AgentSet>,
}

impl SharedToken {
    /// Wraps `token`.
    pub fn new(token: ConnectToken) -> Self {
        let entry = Entry { token: Arc::new(token), permit: Arc::default(), client_limit: None };
        Self { entries: Arc::new(Mutex::new(vec![entry])), fleet: None }
    }

    /// Wraps `token` for at most `client_limit` sessions. Later tokens of its player id keep that limit.
    pub(crate) fn with_client_limit(token: ConnectToken, client_limit: usize) -> Self {
        let shared_token = Self::new(token);
        shared_token.set_client_limit(client_limit);
        shared_token
    }

    /// Changes the bound for new sessions. Running sessions are unaffected.
    pub(crate) fn set_client_limit(&self, client_limit: usize) {
        self.lock_entries().iter_mut().for_each(|entry| entry.client_limit = Some(client_limit));
    }

    pub(crate) fn with_fleet(self, fleet: AgentSet) -> Self {
        Self { fleet: Some(fleet), ..self }
    }

    /// Returns the hosts that a join searches if the agents of its token cannot route it.
    pub(crate) fn list_fallback_agents(&self) -> Option<Arc<[SocketAddr]>> {
        self.fleet.as_ref().map(AgentSet::list_addresses)
    }

    /// Returns the number of sessions of the latest token's player id.
    pub(crate) fn count_sessions(&self) -> usize {
        self.lock_entries().last().map_or(0, Entry::count_sessions)
    }

    /// Returns whether the proxy must refuse a client on `port` itself, since the match would not.
    pub(crate) fn is_at_client_limit(&self, port: Port) -> bool {
        select_entry(&self.lock_entries(), port).is_at_client_limit()
    }

    fn lock_entries(&self) -> MutexGuard<'_, Vec<Entry>> {
        self.entries.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Adds `token`, which new sessions prefer. The tokens of another match with the same name are removed.
    pub fn add_token(&self, token: ConnectToken) {
        add_entry(&mut self.lock_entries(), token);
    }

    /// Makes later sessions use only `token`. Running sessions are unaffected.
    pub fn replace_token(&self, token: ConnectToken) {
        let mut entries = self.lock_entries();
        add_entry(&mut entries, token);
        let previous_count = entries.len() - 1;
        entries.drain(..previous_count);
    }

    /// Returns the latest token.
    pub fn get_token(&self) -> Arc<ConnectToken> {
        self.lock_entries().last().expect("no method removes the last entry").token.clone()
    }

    /// Returns the ports of all tokens, starting with those of the latest.
    pub fn list_ports(&self) -> Vec<Port> {
        let mut ports = Vec::new();
        for port in self.lock_entries().iter().rev().flat_map(|entry| &entry.token.ports) {
            if !ports.contains(port) {
                ports.push(*port);
            }
        }
        ports
    }

    /// Returns whether a token admits another session on `port`.
    pub(crate) fn has_capacity(&self, port: Port) -> bool {
        select_entry(&self.lock_entries(), port).has_capacity()
    }

    /// Returns the player ids that have no unexpired token for `port`.
    pub(crate) fn list_expired_player_ids(&self, port: Port) -> Vec<u64> {
        let (entries, wall_time) = (self.lock_entries(), WallTime::from(SystemTime::now()));
        let tokens = entries.iter().map(|entry| &entry.token);
        let valid_ids = (tokens.clone())
            .filter(|it| it.ports.contains(&port) && !it.claims.has_expired(wall_time))
            .map(|it| it.claims.player_id);
        let player_ids = tokens.map(|it| it.claims.player_id);
        player_ids.filter(|&id| valid_ids.clone().all(|valid_id| valid_id != id)).collect()
    }

    /// Returns whether `predicate` holds for the permit of a valid token for `port`.
    fn has_permit(&self, port: Port, predicate: impl Fn(&SessionPermit) -> bool) -> bool {
        let wall_time = WallTime::from(SystemTime::now());
        (self.lock_entries().iter())
            .filter(|it| it.token.ports.contains(&port) && !it.token.claims.has_expired(wall_time))
            .any(|entry| predicate(&entry.permit))
    }

    /// Returns whether a session, of any listener, is about to make room for one on `port`.
    pub(crate) fn has_closing_session(&self, port: Port) -> bool {
        self.has_permit(port, |permit| permit.count_sessions(SessionState::Closing) > 0)
    }

    /// Returns whether such a session waits for the match.
    pub(crate) fn is_closing_in_freeze(&self, port: Port) -> bool {
        self.has_permit(port, |permit| permit.count_sessions(SessionState::ClosingInFreeze) > 0)
    }

    /// Returns whether a UDP session, of any listener, counts against the limit of `port`.
    pub(crate) fn has_udp_session(&self, port: Port) -> bool {
        self.has_permit(port, |permit| permit.count_sessions(SessionState::Datagram) > 0)
    }

    /// Asks sessions of any listener to make room on `port`, and returns whether one may. A silent UDP
    /// session leaves only if no TCP session can read ahead. A repeated call selects the same ones.
    pub(crate) fn request_eviction(&self, port: Port) -> bool {
        self.has_permit(port, |it| it.accept_offers(Offer::ReadAhead, usize::MAX))
            // A session that has just begun to read ahead has withdrawn its offer.
            || self.has_closing_session(port)
            || self.evict_silent_session(port)
    }

    /// Asks one silent UDP session, of any listener, to make room on `port`. Returns whether there is one.
    pub(crate) fn evict_silent_session(&self, port: Port) -> bool {
        self.has_permit(port, |it| it.accept_offers(Offer::Eviction, 1))
    }

    /// Returns the token for a new session on `port`. If none has capacity, the match refuses the join.
    pub(crate) fn reserve_session(&self, port: Port) -> (Arc<ConnectToken>, SessionPermit) {
        let entries = self.lock_entries();
        let entry = select_entry(&entries, port);
        (entry.token.clone(), SessionPermit::clone(&entry.permit))
    }
}

impl Entry {
    fn count_sessions(&self) -> usize {
        Arc::strong_count(&self.permit.0) - 1
    }

    fn is_at_client_limit(&self) -> bool {
        self.client_limit.is_some_and(|limit| self.count_sessions() >= limit)
    }

    fn has_capacity(&self) -> bool {
        let session_count = self.count_sessions();
        let half_closed_count = self.permit.count_sessions(SessionState::HalfClosed);
        session_count < MAX_SESSION_COUNT
            && !self.is_at_client_limit()
            && self.token.claims.admits_session(session_count, half_closed_count)
    }
}

fn add_entry(entries: &mut Vec<Entry>, token: ConnectToken) {
    entries.retain(|entry| entry.token.match_id == token.match_id);
    let mut others = entries.iter();
    let (permit, client_limit) =
        match others.find(|it| it.token.claims.player_id == token.claims.player_id) {
            Some(other) => (other.permit.clone(), other.client_limit),
            None => Default::default(),
        };
    entries.push(Entry { token: Arc::new(token), permit, client_limit });
}

/// Returns the latest of the entries that best fit a new session on `port`.
fn select_entry(entries: &[Entry], port: Port) -> &Entry {
    let wall_time = WallTime::from(SystemTime::now());
    let rank_entry = |entry: &&Entry| {
        let is_valid = !entry.token.claims.has_expired(wall_time);
        (entry.token.ports.contains(&port), is_valid, entry.has_capacity())
    };
    entries.iter().max_by_key(rank_entry).expect("no method removes the last entry")
}

#[cfg(test)]
pub(crate) mod tests {
    use understudy_client::Transport;
    use understudy_protocol::ids::MatchId;

    use super::*;

    pub(crate) const UDP_PORT: Port = Port { transport: Transport::Udp, number: 1 };
    pub(crate) const TCP_PORT: Port = Port { transport: Transport::Tcp, number: 1 };

    pub(crate) fn create_token(match_id: u64, player_id: u64, session_limit: u32) -> ConnectToken {
        let text = "ust1.iI6YqMDggIEBBGR1ZWwBALjaAQEAwAACAdg2B8CEPQItNefrEL1t6exAhJE7jp0WjwDTaLQhsB9xXm5bpDflRg";
        let mut token: ConnectToken = text.parse().unwrap();
        (token.match_id, token.ports) = (MatchId(match_id), vec![UDP_PORT, TCP_PORT]);
        token.agents = vec![([127, 0, 0, 1], 9).into()];
        (token.claims.player_id, token.claims.session_limit) = (player_id, session_limit);
        token.claims.expires_at = WallTime(u64::MAX >> 2);
        token
    }

    #[test]
    fn uses_every_valid_token_of_a_match_up_to_its_session_limit() {
        let tokens = SharedToken::new(create_token(1, 10, 1));
        tokens.add_token(create_token(2, 11, 1));
        tokens.add_token(create_token(2, 12, 2));
        tokens.add_token(create_token(2, 12, 2));
        let mut expired_token = create_token(2, 13, 1);
        expired_token.claims.expires_at = WallTime(1);
        tokens.add_token(expired_token);
        let sessions = [UDP_PORT, TCP_PORT, UDP_PORT].map(|port| {
            assert!(tokens.has_capacity(port));
            tokens.reserve_session(port)
        });
        assert_eq!(sessions.each_ref().map(|(token, _)| token.claims.player_id), [12, 12, 11]);
        assert!(!tokens.has_capacity(UDP_PORT));
        drop(sessions);
        assert!(tokens.has_capacity(UDP_PORT));
    }

    #[test]
    fn selects_the_token_that_has_the_port() {
        let tokens =
            SharedToken::new(ConnectToken { ports: vec![UDP_PORT], ..create_token(1, 10, 1) });
        tokens.add_token(ConnectToken { ports: vec![TCP_PORT], ..create_token(1, 11, 1) });
        assert_eq!(tokens.list_ports(), [TCP_PORT, UDP_PORT]);
        assert_eq!(tokens.reserve_session(UDP_PORT).0.claims.player_id, 10);
    }
}
