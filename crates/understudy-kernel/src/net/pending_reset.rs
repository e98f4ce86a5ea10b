//! A TCP player whose client has reset its connection, while the rest of its upload is still on its way.
//!
//! On Linux no input follows a reset, and `read`, `write` and `poll` all report it at once. So the reset stays
//! hidden behind the upload, and the socket behaves as if its peer read and discarded all bytes. The leave
//! reports it. A program that does not read would wait for that leave without end, so the reset is also
//! reported while the upload is stalled. A read cannot give `EAGAIN` then, since the inbox is not empty.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_protocol::time::GuestTime;

use super::socket::{Peer, Socket};
use crate::kernel::Kernel;
use crate::open_file::FileId;
use crate::readiness::STATE_CHANGE;

/// An upload is stalled once the inbox has had unread bytes, and no read or input, for this long.
const UPLOAD_STALL_TIMEOUT: Duration = Duration::from_millis(250);

/// A full send buffer is emptied after this long. Without the delay, a loop of writes would never end its step.
const DISCARD_DELAY: Duration = Duration::from_millis(1);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Visibility {
    Hidden,
    HiddenUntil(GuestTime),
    Reported,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct PendingReset {
    /// Whether a FIN precedes the reset.
    has_input_end: bool,
    visibility: Visibility,
    /// When the full send buffer is emptied.
    discard_at: Option<GuestTime>,
}

impl PendingReset {
    /// Returns the key of the entry of its socket in `Kernel::timers`.
    fn get_next_deadline(self) -> Option<GuestTime> {
        let report_at = match self.visibility {
            Visibility::HiddenUntil(deadline) => Some(deadline),
            _ => None,
        };
        report_at.into_iter().chain(self.discard_at).min()
    }
}

impl Socket {
    pub(super) fn has_reported_reset(&self) -> bool {
        self.pending_reset.is_some_and(|reset| reset.visibility == Visibility::Reported)
    }
}

impl Kernel {
    pub(super) fn add_pending_reset(&mut self, id: FileId, now: GuestTime, has_input_end: bool) {
        let reset =
            PendingReset { has_input_end, visibility: Visibility::Hidden, discard_at: None };
        self.get_socket_mut(id).pending_reset.get_or_insert(reset);
        self.start_reset_timers(id, now);
    }

    /// Starts those timers of the pending reset of socket `id` that its queues call for, unless they run.
    pub(super) fn start_reset_timers(&mut self, id: FileId, now: GuestTime) {
        let socket = self.get_socket(id);
        let Some(mut reset) = socket.pending_reset else { return };
        // A peer that has sent a FIN sends a reset only in answer to bytes.
        let is_due = !reset.has_input_end
            || self.count_unsent_bytes(socket) + socket.undelivered_byte_count > 0;
        if reset.visibility == Visibility::Hidden && is_due && !socket.inbox.is_empty() {
            reset.visibility = Visibility::HiddenUntil(now + UPLOAD_STALL_TIMEOUT);
        }
        if !self.is_socket_writable(socket) {
            reset.discard_at.get_or_insert(now + DISCARD_DELAY);
        }
        self.set_pending_reset(id, Some(reset));
    }

    /// Notes a read or an input of socket `id`, which has a pending reset.
    pub(super) fn record_upload_progress(&mut self, id: FileId, now: GuestTime) {
        let socket = self.get_socket_mut(id);
        if socket.has_reported_reset() {
            if !socket.inbox.is_empty() || socket.has_received_end {
                return;
            }
            // The alternative is to discard the rest of the upload.
            socket.error = None;
        }
        let visibility = Visibility::Hidden;
        let reset = socket.pending_reset.map(|reset| PendingReset { visibility, ..reset });
        self.set_pending_reset(id, reset);
        self.start_reset_timers(id, now);
    }

    /// Handles the earliest timer of the pending reset of socket `id`.
    pub(super) fn expire_reset_timer(&mut self, id: FileId) {
        let socket = self.get_socket(id);
        let (Some(mut reset), Peer::Player(player)) = (socket.pending_reset, socket.peer) else {
            return;
        };
        let deadline = reset.get_next_deadline();
        if reset.discard_at.take_if(|it| Some(*it) == deadline).is_some() {
            // `SIOCOUTQ` still shows that bytes were not delivered.
            let byte_count = self.count_unsent_bytes(socket).max(socket.undelivered_byte_count);
            self.get_socket_mut(id).undelivered_byte_count = byte_count;
            self.set_pending_reset(id, Some(reset));
            self.release_send_space(id, |it| it.network.acknowledge_bytes(player, u64::MAX));
        } else {
            self.get_socket_mut(id).error =
                Some(if reset.has_input_end { libc::EPIPE } else { libc::ECONNRESET });
            reset.visibility = Visibility::Reported;
            self.set_pending_reset(id, Some(reset));
            self.notify_watchers(id, STATE_CHANGE);
        }
    }

    /// Removes the pending reset of socket `id`. Returns whether that has been reported with the error that a
    /// reset would give now. The error differs if the session ends before an announced FIN has arrived.
    pub(super) fn remove_pending_reset(&mut self, id: FileId) -> bool {
        let socket = self.get_socket(id);
        let Some(reset) = socket.pending_reset else { return false };
        let is_reported =
            socket.has_reported_reset() && reset.has_input_end == socket.has_received_end;
        self.set_pending_reset(id, None);
        is_reported
    }

    fn set_pending_reset(&mut self, id: FileId, reset: Option<PendingReset>) {
        let previous = std::mem::replace(&mut self.get_socket_mut(id).pending_reset, reset);
        if let Some(deadline) = previous.and_then(PendingReset::get_next_deadline) {
            self.timers.remove(&(deadline, id));
        }
        self.timers.extend(reset.and_then(PendingReset::get_next_deadline).map(|it| (it, id)));
    }
}
