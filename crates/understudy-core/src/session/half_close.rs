//! TCP sessions that have closed one direction.
//!
//! No relay can tell a client that has exited from one that waits for an answer, so neither is ever
//! disconnected. They count against a limit of their own instead, and a restarted client can join.

use understudy_protocol::player::message::DataFlags;
use understudy_protocol::program::Transport;
use understudy_protocol::token::TokenClaims;

use super::PlayerSessions;
use super::link::{BLOCKED_SENDER_BYTES, Link};

/// What the client has said about its two directions. It repeats that in every packet, so none of it is replicated.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct HalfClose {
    /// Whether the client has the end of its stream, which the window may hold back.
    pub(super) has_input_end: bool,
    pub(super) refuses_updates: bool,
    /// Whether this primary has queued or logged the refusal.
    pub(super) is_refusal_logged: bool,
    /// Whether the session counts as half-closed. It never stops doing so.
    pub(super) is_confirmed: bool,
}

impl HalfClose {
    /// Returns the state for a new primary. It keeps what its predecessor may have confirmed.
    pub(super) fn take_over(self, is_input_ended: bool) -> Self {
        let is_confirmed = is_input_ended || self.has_input_end || self.refuses_updates;
        Self { is_refusal_logged: false, is_confirmed, ..self }
    }
}

impl Link {
    fn is_player_connection(&self) -> bool {
        self.transport == Transport::Tcp && !self.identity.is_gateway()
    }

    pub(super) fn record_half_close(&mut self, flags: DataFlags) {
        if self.is_player_connection() {
            self.half_close.has_input_end |= flags.has_unlogged_inputs;
            self.half_close.refuses_updates |= flags.is_half_closed;
        }
    }

    /// Returns whether the session has just become half-closed. An end that is not logged counts only while
    /// back-pressure holds it, so a client cannot free its session by the flag alone.
    pub(super) fn confirm_half_close(&mut self, has_admitted_input: bool) -> bool {
        let HalfClose { has_input_end, refuses_updates, is_confirmed, .. } = self.half_close;
        let is_blocked = || {
            self.count_unconsumed_stream_bytes() >= BLOCKED_SENDER_BYTES
                || self.is_accepted && !has_admitted_input && self.inputs.peek_frame() != Ok(None)
        };
        let is_new = !is_confirmed
            && (self.is_input_ended || refuses_updates || has_input_end && is_blocked())
            && self.is_player_connection();
        self.half_close.is_confirmed |= is_new;
        is_new
    }
}

impl PlayerSessions {
    /// Returns the number of half-closed sessions of the player with `claims`.
    pub(super) fn count_half_closed_sessions(&self, claims: &TokenClaims) -> usize {
        (self.links.get_values().iter())
            .filter(|it| it.half_close.is_confirmed)
            .filter(|it| it.identity.claims.player_id == claims.player_id)
            .count()
    }
}
