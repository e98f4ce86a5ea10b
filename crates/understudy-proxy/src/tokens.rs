//! The tokens of one match, and the sessions that this proxy has with each.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::SystemTime;

use understudy_client::{ConnectToken, Port, Transport};
use understudy_protocol::player::MAX_SESSION_COUNT;
use understudy_protocol::time::WallTime;

/// Counts one session against the limit of its player id until it is dropped.
#[derive(Debug, Clone, Default)]
pub(crate) struct SessionPermit(Arc<Mutex<PermitOffers>>);

/// The sessions of a player id that can make room for another.
#[derive(Debug, Default)]
struct PermitOffers {
    /// The flags of the silent sessions, oldest first. Dropped ones are removed when another is added.
    eviction_flags: Vec<Weak<AtomicBool>>,
    /// The same for the idle TCP sessions whose clients have ended their streams.
    half_closed_flags: Vec<Weak<AtomicBool>>,
    /// The original of the guards of the closing sessions.
    closing_guard: ClosingGuard,
}

/// Tells all workers that a session is about to return its permit, until it is dropped.
#[derive(Debug, Clone, Default)]
pub(crate) struct ClosingGuard(Arc<()>);

impl SessionPermit {
    fn lock_offers(&self) -> MutexGuard<'_, PermitOffers> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns a flag that any worker sets if it needs this permit. Dropping it withdraws the offer.
    pub(crate) fn offer_eviction(&self, transport: Transport) -> Arc<AtomicBool> {
        let (flag, mut offers) = (Arc::default(), self.lock_offers());
        let flags = match transport {
            Transport::Udp => &mut offers.eviction_flags,
            Transport::Tcp => &mut offers.half_closed_flags,
        };
        flags.retain(|flag| flag.strong_count() > 0);
        flags.push(Arc::downgrade(&flag));
        flag
    }

    pub(crate) fn create_closing_guard(&self) -> ClosingGuard {
        self.lock_offers().closing_guard.clone()
    }
}

#[derive(Debug)]
struct Entry {
    token: Arc<ConnectToken>,
    /// The original of the permits. Tokens with one player id share it, as they share the count of the match.
    permit: Arc<SessionPermit>,
}

/// The tokens with which new sessions join one match. Clones share them, so they can be renewed at any time.
#[derive(Debug, Clone)]
pub struct SharedToken(Arc<Mutex<Vec<Entry>>>);

impl SharedToken {
    /// Wraps `token`.
    pub fn new(token: ConnectToken) -> Self {
        let entry = Entry { token: Arc::new(token), permit: Arc::default() };
        Self(Arc::new(Mutex::new(vec![entry])))
    }

    fn lock_entries(&self) -> MutexGuard<'_, Vec<Entry>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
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

    /// Returns the first result of `inspect_offers` among the valid tokens for `port`.
    fn find_offer<T>(
        &self,
        port: Port,
        inspect_offers: impl Fn(&PermitOffers) -> Option<T>,
    ) -> Option<T> {
        let wall_time = WallTime::from(SystemTime::now());
        (self.lock_entries().iter())
            .filter(|it| it.token.ports.contains(&port) && !it.token.claims.has_expired(wall_time))
            .find_map(|entry| inspect_offers(&entry.permit.lock_offers()))
    }

    /// Returns whether a session, of any listener, is about to make room for one on `port`.
    pub(crate) fn has_closing_session(&self, port: Port) -> bool {
        self.find_offer(port, |it| (Arc::strong_count(&it.closing_guard.0) > 1).then_some(()))
            .is_some()
    }

    /// Asks up to `session_count` half-closed sessions, of any listener, to make room on `port`. Returns whether
    /// there is one. Until those have left, a repeated call selects them again.
    pub(crate) fn evict_half_closed_sessions(&self, port: Port, session_count: usize) -> bool {
        let set_flags = |offers: &PermitOffers| {
            let flags = offers.half_closed_flags.iter().filter_map(Weak::upgrade);
            let mut result = None;
            for flag in flags.take(session_count) {
                flag.store(true, Ordering::Relaxed);
                result = Some(());
            }
            result
        };
        self.find_offer(port, set_flags).is_some()
    }

    /// The same for one session, which is a silent UDP session unless one is half-closed.
    pub(crate) fn request_eviction(&self, port: Port) -> bool {
        if self.evict_half_closed_sessions(port, 1) {
            return true;
        }
        let flag = self.find_offer(port, |it| it.eviction_flags.iter().find_map(Weak::upgrade));
        flag.inspect(|flag| flag.store(true, Ordering::Relaxed)).is_some()
    }

    /// Returns the token for a new session on `port`. If none has capacity, the match refuses the join.
    pub(crate) fn reserve_session(&self, port: Port) -> (Arc<ConnectToken>, SessionPermit) {
        let entries = self.lock_entries();
        let entry = select_entry(&entries, port);
        (entry.token.clone(), SessionPermit::clone(&entry.permit))
    }
}

impl Entry {
    fn has_capacity(&self) -> bool {
        let session_count = Arc::strong_count(&self.permit.0) - 1;
        session_count < MAX_SESSION_COUNT.min(self.token.claims.session_limit as usize)
    }
}

fn add_entry(entries: &mut Vec<Entry>, token: ConnectToken) {
    entries.retain(|entry| entry.token.match_id == token.match_id);
    let mut others = entries.iter();
    let permit = match others.find(|it| it.token.claims.player_id == token.claims.player_id) {
        Some(other) => other.permit.clone(),
        None => Arc::default(),
    };
    entries.push(Entry { token: Arc::new(token), permit });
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
