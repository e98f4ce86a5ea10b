//! The connections of players that the program leaves unread until more bytes arrive, from machine version 3.
//!
//! A primary that has reduced the input windows needs this to tell them from connections that are never read.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::log::MachineVersion;
use understudy_protocol::output::Output;

use super::socket::Peer;
use super::stream::MAX_REMOTE_THRESHOLD_BYTES;
use crate::guest::Guest;
use crate::kernel::Kernel;
use crate::open_file::{FileId, Object};
use crate::readiness::READABLE;

/// The missing bytes of present players whose inboxes have not changed since the program examined them.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct AwaitedInputs {
    unreported_bytes: BTreeMap<PlayerIndex, u32>,
    reported_bytes: BTreeMap<PlayerIndex, u32>,
}

impl AwaitedInputs {
    /// Forgets `player`, whose inbox has changed or whose session has ended.
    pub(super) fn remove_player(&mut self, player: PlayerIndex) {
        self.unreported_bytes.remove(&player);
        self.reported_bytes.remove(&player);
    }

    pub(super) fn emit_outputs(&mut self, guest: &mut dyn Guest) {
        while let Some((player, byte_count)) = self.unreported_bytes.pop_first() {
            self.reported_bytes.insert(player, byte_count);
            guest.emit_output(&Output::InputAwaited { player, byte_count });
        }
    }
}

impl Kernel {
    /// Records that the program polls file `id` for `events`.
    pub(crate) fn record_poll_interest(&mut self, id: FileId, events: u32) {
        if events & READABLE != 0
            && let Object::Socket(socket) = &self.files[id].object
            && !socket.inbox.is_empty()
            && !self.has_enough_input(socket)
        {
            self.record_awaited_length(id, self.get_receive_threshold(socket));
        }
    }

    /// Does the same for the epoll items of file `id`, which a wait polls only after a notification.
    pub(crate) fn record_epoll_interest(&mut self, id: FileId) {
        if let Object::Socket(socket) = &self.files[id].object
            && !socket.inbox.is_empty()
            && !self.has_enough_input(socket)
        {
            self.record_poll_interest(id, self.get_registered_events(id));
        }
    }

    /// Records that the program waits for file `id` to have `expected_bytes`, and more than it has.
    pub(crate) fn record_awaited_length(&mut self, id: FileId, expected_bytes: usize) {
        let Object::Socket(socket) = &self.files[id].object else { return };
        let Peer::Player(player) = socket.peer else { return };
        // Every window admits one input.
        if socket.inbox.is_empty()
            || socket.is_read_shut
            || self.machine_version < MachineVersion::Third
        {
            return;
        }
        let expected_bytes = expected_bytes.min(MAX_REMOTE_THRESHOLD_BYTES);
        let byte_count =
            expected_bytes.saturating_sub(socket.inbox.bytes.get_length()).max(1) as u32;
        let AwaitedInputs { unreported_bytes, reported_bytes } = &mut self.network.awaited_inputs;
        let previous_count = unreported_bytes.get(&player).or(reported_bytes.get(&player));
        if previous_count.is_none_or(|&count| byte_count < count) {
            unreported_bytes.insert(player, byte_count);
        }
    }
}
