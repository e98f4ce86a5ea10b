//! Who may join, and the replies to packets that belong to no running session.
//!
//! A join is admitted only with a cookie that was sent, encrypted, to its source address. The cookie
//! names the epoch and the number of sessions that had ended. It is valid while all sessions that
//! ended later are remembered, so a replayed join never creates a session again, and this needs no
//! clock.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;

use understudy_protocol::gateway::GATEWAY_PORT;
use understudy_protocol::ids::{Epoch, MatchId};
use understudy_protocol::player::message::{Challenge, Close, JoinCookie};
use understudy_protocol::player::packet::{SessionIdentity, SessionKey};
use understudy_protocol::player::{CloseReason, MAX_SESSION_COUNT, SessionId};
use understudy_protocol::program::Port;
use understudy_protocol::queue::trim_queue;
use understudy_protocol::records::MatchDescriptor;
use understudy_protocol::sink::UdpPath;
use understudy_protocol::time::WallTime;
use understudy_protocol::token::{MatchKeys, TokenClaims, TokenSecret};

use super::ended::EndedSessions;

/// Further requests are dropped while this many replies wait for a lease; clients repeat them.
const MAX_REPLY_COUNT: usize = 1024;

/// The body of a reply.
#[derive(Debug)]
pub(super) enum ReplyBody {
    Challenge(Challenge),
    Close(Close),
}

/// A packet that needs no session state. Unless `destination` is validated, it is smaller than the
/// request that caused it.
#[derive(Debug)]
pub(super) struct Reply {
    pub(super) destination: UdpPath,
    pub(super) identity: SessionIdentity,
    pub(super) body: ReplyBody,
}

/// The state that decides about joins.
#[derive(Debug)]
pub(super) struct Admission {
    keys: MatchKeys,
    pub(super) match_id: MatchId,
    match_name: String,
    ports: Vec<Port>,
    /// Whether a gateway has a session. It counts against no limit of players.
    pub(super) has_gateway: bool,
    session_count: usize,
    session_counts_by_player_id: HashMap<u64, u32>,
    replies: VecDeque<Reply>,
    /// The close packets since the exit, if they are kept: one for each session that existed then.
    pub(super) final_closes: Option<Vec<(UdpPath, SessionIdentity, Close)>>,
}

fn split_ip(ip: IpAddr) -> [u64; 2] {
    let bits = match ip {
        IpAddr::V4(ip) => ip.to_ipv6_mapped().to_bits(),
        IpAddr::V6(ip) => ip.to_bits(),
    };
    [(bits >> 64) as u64, bits as u64]
}

impl Admission {
    pub(super) fn new(keys: &MatchKeys, descriptor: &MatchDescriptor) -> Self {
        Self {
            keys: keys.clone(),
            match_id: descriptor.id,
            match_name: descriptor.name.clone(),
            ports: descriptor.ports.clone(),
            has_gateway: false,
            session_count: 0,
            session_counts_by_player_id: HashMap::new(),
            replies: VecDeque::new(),
            final_closes: None,
        }
    }

    pub(super) fn derive_secret(&self, identity: &SessionIdentity) -> TokenSecret {
        self.keys.derive_token_secret(&self.match_name, &identity.claims)
    }

    pub(super) fn derive_key(&self, identity: &SessionIdentity) -> SessionKey {
        SessionKey::derive_key(&self.derive_secret(identity), &identity.salt)
    }

    /// Returns the proof that the player receives at `ip`. It omits the port and the epoch, so a
    /// standby, which cannot send a challenge, can check it behind a symmetric NAT too.
    pub(super) fn compute_address_cookie(&self, session_id: SessionId, ip: IpAddr) -> u64 {
        let [high_bits, low_bits] = split_ip(ip);
        self.keys.compute_cookie(&[session_id.0, high_bits, low_bits])
    }

    fn compute_join_cookie(
        &self,
        address_cookie: u64,
        epoch: Epoch,
        ended_count: u64,
    ) -> JoinCookie {
        let tag = self.keys.compute_cookie(&[address_cookie, epoch.0, ended_count, 0]);
        JoinCookie([ended_count, tag])
    }

    /// Returns the challenge that a join must answer, or `None` if `cookie` is a valid answer.
    pub(super) fn check_join_cookie(
        &self,
        session_id: SessionId,
        ip: IpAddr,
        epoch: Epoch,
        cookie: JoinCookie,
        identity: &SessionIdentity,
        ended_sessions: &EndedSessions,
    ) -> Option<Challenge> {
        let address_cookie = self.compute_address_cookie(session_id, ip);
        let [ended_count, _] = cookie.0;
        if cookie == self.compute_join_cookie(address_cookie, epoch, ended_count)
            && !ended_sessions.may_have_evicted(identity, ended_count)
        {
            return None;
        }
        let ended_count = ended_sessions.get_total_count();
        let join_cookie = Some(self.compute_join_cookie(address_cookie, epoch, ended_count));
        Some(Challenge { address_cookie, join_cookie })
    }

    /// Returns why a player with `claims` may not join `port`.
    pub(super) fn find_refusal(
        &self,
        wall_time: WallTime,
        claims: &TokenClaims,
        port: Port,
        count_half_closed: impl FnOnce() -> usize,
    ) -> Option<CloseReason> {
        if claims.get_gateway().is_some() && port == GATEWAY_PORT {
            return self.has_gateway.then_some(CloseReason::SessionLimit);
        }
        let session_count =
            self.session_counts_by_player_id.get(&claims.player_id).map_or(0, |&it| it as usize);
        if claims.has_expired(wall_time) {
            Some(CloseReason::TokenExpired)
        } else if !claims.select_ports(&self.ports).any(|open_port| open_port == port) {
            Some(CloseReason::UnknownPort)
        } else if !claims.admits_session(session_count, 0)
            && !claims.admits_session(session_count, count_half_closed())
        {
            Some(CloseReason::SessionLimit)
        } else {
            (self.session_count >= MAX_SESSION_COUNT).then_some(CloseReason::MatchFull)
        }
    }

    pub(super) fn add_session(&mut self, identity: &SessionIdentity) {
        if identity.is_gateway() {
            self.has_gateway = true;
            return;
        }
        self.session_count += 1;
        *self.session_counts_by_player_id.entry(identity.claims.player_id).or_default() += 1;
    }

    pub(super) fn remove_session(&mut self, identity: &SessionIdentity) {
        if identity.is_gateway() {
            self.has_gateway = false;
            return;
        }
        self.session_count -= 1;
        let player_id = identity.claims.player_id;
        if let Entry::Occupied(mut entry) = self.session_counts_by_player_id.entry(player_id) {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }

    /// Queues the close packet of a session. These are bounded by the number of sessions, so none is
    /// dropped.
    pub(super) fn queue_close(
        &mut self,
        destination: UdpPath,
        identity: SessionIdentity,
        close: Close,
    ) {
        if let Some(closes) = &mut self.final_closes {
            closes.push((destination, identity, close.clone()));
        }
        self.replies.push_back(Reply { destination, identity, body: ReplyBody::Close(close) });
    }

    pub(super) fn queue_reply(&mut self, reply: Reply) {
        if self.replies.len() < MAX_REPLY_COUNT {
            self.replies.push_back(reply);
        }
    }

    pub(super) fn has_replies(&self) -> bool {
        !self.replies.is_empty()
    }

    pub(super) fn pop_reply(&mut self) -> Option<Reply> {
        self.replies.pop_front()
    }

    pub(super) fn trim_replies(&mut self) {
        trim_queue(&mut self.replies);
    }

    pub(super) fn clear_replies(&mut self) {
        self.replies.clear();
        self.final_closes = None;
    }
}
