//! The end of one direction of a TCP session, while the other goes on.

use understudy_protocol::player::message::StreamData;
use understudy_protocol::program::Transport;

use super::Connection;

impl Connection {
    /// Makes the writes of the program to a TCP session fail, while the inputs are still delivered. The
    /// caller must keep calling [`Self::poll_event`], since earlier updates may still arrive.
    ///
    /// An agent that lacks this request gets [`Self::flush_inputs`] instead. Its program learns of the
    /// close only from the leave.
    pub fn refuse_updates(&mut self) {
        if self.port.transport == Transport::Tcp && self.refusal_packet_number.is_none() {
            self.refusal_packet_number = Some(self.last_packet_number + 1);
            self.announce_half_close();
        }
    }

    /// Returns whether the primary counts this session against the limit of half-closed sessions, and not
    /// against the session limit. That follows [`Self::finish_input`] or [`Self::refuse_updates`].
    pub fn is_half_closed(&self) -> bool {
        self.is_half_closed
    }

    /// Sends the flags even if the window admits no input.
    pub(super) fn announce_half_close(&mut self) {
        if self.is_connected {
            self.updates.schedule_acknowledgement(self.now);
        }
    }

    /// Handles the latest data packet of the primary.
    pub(super) fn handle_half_close(&mut self, data: &StreamData<'_>) {
        self.is_half_closed = data.flags.is_half_closed;
        let acknowledged_number = data.acknowledgement.packet_number;
        let is_refusal_ignored = !self.is_half_closed
            && self.refusal_packet_number.is_some_and(|number| number <= acknowledged_number);
        if is_refusal_ignored && !self.is_flushing {
            self.flush_inputs();
            self.announce_half_close();
        }
    }
}
