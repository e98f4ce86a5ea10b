//! The part of a session in the session limit, and what it does for a client that waits there.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use understudy_client::Connection;
use understudy_protocol::player::stream::STREAM_WINDOW_BYTES;
use understudy_protocol::time::HostTime;

use crate::peer::Peer;
use crate::tokens::{Offer, SessionPermit, SessionState, StateGuard};

/// At the session limit, a UDP client that has sent nothing for this long makes room for a new one,
/// since a restarted game has a new source port.
pub(crate) const EVICTION_SILENCE: Duration = Duration::from_secs(2);

/// A TCP session that has been closing for this long no longer delays a refusal or an eviction. It outlasts
/// the wait of a leave for unread inputs. A freeze does not count, nor does the wait for the join.
pub(crate) const CLOSING_TIMEOUT: Duration = Duration::from_secs(6);

/// The send buffer of a session that reads ahead. A client that has closed usually leaves less in its send buffer
/// and in the receive buffer of the proxy, before its FIN.
const READ_AHEAD_BYTES: u64 = 11 << 20;

/// A client that still sends refills both socket buffers. So each search for a waiting client reads
/// `READ_AHEAD_BYTES` beyond what the session holds, up to this.
const MAX_READ_AHEAD_BYTES: u64 = 3 * READ_AHEAD_BYTES;

/// How long a session keeps that send buffer, and the part of it in which a client waits for the FIN.
const READ_AHEAD_DURATION: Duration = Duration::from_secs(10);
const FIN_SEARCH_DURATION: Duration = Duration::from_secs(1);

/// An upload that has made no progress for this long is read ahead without a waiting client. If its client has
/// closed, the next update would make that host discard the part that it still holds.
const READ_AHEAD_DELAY: Duration = Duration::from_secs(1);

/// At most this many sessions of a player id have more than the ordinary send buffer.
const MAX_READ_AHEAD_COUNT: usize = 16;

/// The state of a session that counts against the limit.
pub(crate) struct Admission {
    /// It is dropped first, so a worker that sees no closing session also sees the free permit.
    permit: SessionPermit,
    /// Present while the session has an [`Offer`].
    offer_flag: Option<Arc<AtomicBool>>,
    /// The acknowledged input count of a blocked upload, and the time since which it has had that value.
    upload_progress: Option<(u64, HostTime)>,
    read_ahead_start: Option<HostTime>,
    /// Whether the latest read-ahead was for a waiting client.
    is_read_ahead_requested: bool,
    read_ahead_guard: Option<StateGuard>,
    datagram_guard: Option<StateGuard>,
    half_closed_guard: Option<StateGuard>,
    closing_start: Option<HostTime>,
    closing_guard: Option<StateGuard>,
    freeze_guard: Option<StateGuard>,
}

impl Admission {
    pub(crate) fn new(permit: SessionPermit) -> Self {
        Self {
            permit,
            offer_flag: None,
            upload_progress: None,
            read_ahead_start: None,
            is_read_ahead_requested: false,
            read_ahead_guard: None,
            datagram_guard: None,
            half_closed_guard: None,
            closing_start: None,
            closing_guard: None,
            freeze_guard: None,
        }
    }

    /// Carries out the offer of the session if a worker has accepted it, or its upload has stalled.
    pub(crate) fn fulfill_offer(
        &mut self,
        now: HostTime,
        peer: &Peer,
        connection: &mut Connection,
    ) {
        if self.read_ahead_start.take_if(|start| now - *start >= READ_AHEAD_DURATION).is_some() {
            connection.set_send_buffer_size(STREAM_WINDOW_BYTES);
        }
        self.read_ahead_guard
            .take_if(|_| self.read_ahead_start.is_none() && connection.has_send_capacity(0));
        let Some(flag) = &self.offer_flag else { return self.upload_progress = None };
        let is_accepted = flag.load(Ordering::Relaxed);
        match self.find_offer(now, peer, connection) {
            Some(Offer::Eviction) if is_accepted => connection.close(now),
            Some(Offer::ReadAhead)
                if is_accepted
                    || self.read_ahead_start.is_none()
                        && self.is_upload_stalled(now, connection) =>
            {
                (self.read_ahead_start, self.is_read_ahead_requested) = (Some(now), is_accepted);
                let guard = (self.read_ahead_guard.take())
                    .unwrap_or_else(|| self.permit.enter_state(SessionState::ReadingAhead));
                if self.permit.count_sessions(SessionState::ReadingAhead) <= MAX_READ_AHEAD_COUNT {
                    self.read_ahead_guard = Some(guard);
                    let held_bytes =
                        if is_accepted { connection.count_buffered_bytes() } else { 0 };
                    let byte_count = (held_bytes + READ_AHEAD_BYTES).min(MAX_READ_AHEAD_BYTES);
                    connection.set_send_buffer_size(byte_count);
                }
            }
            _ => {}
        }
    }

    fn is_upload_stalled(&mut self, now: HostTime, connection: &Connection) -> bool {
        let input_count = connection.get_acknowledged_input_count();
        self.upload_progress.take_if(|(previous_count, _)| *previous_count != input_count);
        now - self.upload_progress.get_or_insert((input_count, now)).1 >= READ_AHEAD_DELAY
    }

    fn find_offer(&self, now: HostTime, peer: &Peer, connection: &Connection) -> Option<Offer> {
        match peer {
            Peer::Udp(peer) if now - peer.last_input_at >= EVICTION_SILENCE => {
                Some(Offer::Eviction)
            }
            Peer::Tcp(peer)
                if peer.is_upload_blocked(connection)
                    && (self.read_ahead_start.is_none() || !self.is_read_ahead_requested)
                    && !connection.is_half_closed() =>
            {
                Some(Offer::ReadAhead)
            }
            _ => None,
        }
    }

    /// Tells all workers the state of the session.
    pub(crate) fn publish_state(&mut self, now: HostTime, peer: &Peer, connection: &Connection) {
        let offer = self.find_offer(now, peer, connection);
        let is_closing = match peer {
            Peer::Udp(_) => false,
            Peer::Tcp(peer) => peer.is_closing() && offer.is_none(),
            Peer::Detached => true,
        };
        let permit = &self.permit;
        let update_guard = |guard: &mut Option<StateGuard>, state, is_in_state: bool| {
            *guard = is_in_state.then(|| guard.take().unwrap_or_else(|| permit.enter_state(state)));
        };
        update_guard(
            &mut self.datagram_guard,
            SessionState::Datagram,
            matches!(peer, Peer::Udp(_)),
        );
        let is_half_closed = connection.is_half_closed();
        update_guard(&mut self.half_closed_guard, SessionState::HalfClosed, is_half_closed);
        let has_freed_capacity = is_half_closed
            && permit.count_sessions(SessionState::HalfClosed)
                <= connection.get_token().claims.get_max_half_closed_count();
        let awaits_join = matches!(peer, Peer::Tcp(_)) && !connection.is_connected();
        let is_frozen = awaits_join || connection.is_primary_silent(now);
        self.closing_start.take_if(|_| !is_closing || is_frozen);
        let may_free_capacity = is_closing
            && now - *self.closing_start.get_or_insert(now) < CLOSING_TIMEOUT
            || self.read_ahead_start.is_some_and(|start| now - start < FIN_SEARCH_DURATION);
        update_guard(
            &mut self.closing_guard,
            SessionState::Closing,
            may_free_capacity && !has_freed_capacity,
        );
        let is_closing_in_freeze = is_frozen && self.closing_guard.is_some();
        update_guard(&mut self.freeze_guard, SessionState::ClosingInFreeze, is_closing_in_freeze);
        match offer {
            Some(offer) => _ = self.offer_flag.get_or_insert_with(|| permit.create_offer(offer)),
            None => self.offer_flag = None,
        }
    }
}
