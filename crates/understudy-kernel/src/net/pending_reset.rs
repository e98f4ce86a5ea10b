//! A TCP player whose client has reset its connection, while the rest of its upload is still on its way.
//!
//! On Linux no input follows a reset, and `read`, `write` and `poll` all report it at once. So the reset stays
//! hidden behind the upload, and the socket behaves as if its peer had stopped reading. The leave reports it.
//! A program that does not read would wait for that leave without end, so the reset is also reported while
//! the upload is stalled. A read cannot give `EAGAIN` then, since the inbox is not empty.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_protocol::time::GuestTime;

use super::socket::Socket;
use crate::kernel::Kernel;
use crate::open_file::FileId;
use crate::readiness::STATE_CHANGE;

/// An upload is stalled once the inbox has had unread bytes, and no read or input, for this long.
const UPLOAD_STALL_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Visibility {
    Hidden,
    /// It is the key of an entry in `Kernel::timers`.
    HiddenUntil(GuestTime),
    Reported,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct PendingReset {
    /// Whether a FIN precedes the reset.
    has_input_end: bool,
    visibility: Visibility,
}

impl Socket {
    pub(super) fn has_reported_reset(&self) -> bool {
        self.pending_reset.is_some_and(|reset| reset.visibility == Visibility::Reported)
    }
}

impl Kernel {
    pub(super) fn add_pending_reset(&mut self, id: FileId, now: GuestTime, has_input_end: bool) {
        let reset = PendingReset { has_input_end, visibility: Visibility::Hidden };
        self.get_socket_mut(id).pending_reset.get_or_insert(reset);
        self.schedule_reset_report(id, now);
    }

    /// Starts the timeout of the pending reset of socket `id`, unless it runs or the upload cannot stall.
    pub(super) fn schedule_reset_report(&mut self, id: FileId, now: GuestTime) {
        let socket = self.get_socket(id);
        let Some(PendingReset { has_input_end, visibility: Visibility::Hidden }) =
            socket.pending_reset
        else {
            return;
        };
        // A peer that has sent a FIN sends a reset only in answer to bytes.
        if !socket.inbox.is_empty() && (!has_input_end || self.count_unsent_bytes(socket) > 0) {
            self.set_reset_visibility(id, Visibility::HiddenUntil(now + UPLOAD_STALL_TIMEOUT));
        }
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
        self.set_reset_visibility(id, Visibility::Hidden);
        self.schedule_reset_report(id, now);
    }

    /// Handles the timeout of the pending reset of socket `id`.
    pub(super) fn report_pending_reset(&mut self, id: FileId) {
        let socket = self.get_socket_mut(id);
        let Some(reset) = &mut socket.pending_reset else { return };
        reset.visibility = Visibility::Reported;
        socket.error = Some(if reset.has_input_end { libc::EPIPE } else { libc::ECONNRESET });
        self.notify_watchers(id, STATE_CHANGE);
    }

    /// Removes the pending reset of socket `id`. Returns whether that has been reported with the error that a
    /// reset would give now. The error differs if the session ends before an announced FIN has arrived.
    pub(super) fn remove_pending_reset(&mut self, id: FileId) -> bool {
        let socket = self.get_socket(id);
        let Some(reset) = socket.pending_reset else { return false };
        let is_reported =
            socket.has_reported_reset() && reset.has_input_end == socket.has_received_end;
        self.set_reset_visibility(id, Visibility::Hidden);
        self.get_socket_mut(id).pending_reset = None;
        is_reported
    }

    fn set_reset_visibility(&mut self, id: FileId, visibility: Visibility) {
        let Some(reset) = &mut self.get_socket_mut(id).pending_reset else { return };
        if let Visibility::HiddenUntil(deadline) =
            std::mem::replace(&mut reset.visibility, visibility)
        {
            self.timers.remove(&(deadline, id));
        }
        if let Visibility::HiddenUntil(deadline) = visibility {
            self.timers.insert((deadline, id));
        }
    }
}
