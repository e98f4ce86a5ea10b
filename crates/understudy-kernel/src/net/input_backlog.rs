//! The datagrams of players that exceed the receive buffer of a socket. Linux would drop them. Here they
//! wait, and enter the buffer only after the program could find it empty. So a loop that reads until `EAGAIN`
//! ends, and a new player waits for one buffer at most.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::log::MachineVersion;
use understudy_protocol::program::{Port, Transport};
use understudy_protocol::time::GuestTime;

use super::inbox::Inbox;
use super::players::MAX_PENDING_INPUT_COUNT;
use crate::kernel::Kernel;
use crate::open_file::FileId;
use crate::readiness::READABLE;

/// How long a socket stays empty before it is refilled.
const REFILL_DELAY: Duration = Duration::from_millis(1);

/// A socket that other senders keep from becoming empty is refilled after this many buffers have been read.
const MAX_READ_BUFFER_COUNT: usize = 4;

/// This many unread inputs of a player enter a full buffer, so that the backlog of another does not defer them.
const RESERVED_INPUT_COUNT: u32 = 4;

/// With this many unread bytes, half of its window, a player may send too few further inputs for the program
/// to pass over the unread ones.
const MAX_STRANDED_BYTES: usize = 128 << 10;

/// The agent bounds the unread inputs of each player.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct InputBacklog {
    /// None is empty.
    queues: BTreeMap<PlayerIndex, Inbox>,
    /// The next refill starts at this player.
    next_player: PlayerIndex,
    /// The charged length of the datagrams that were read since the latest refill.
    read_bytes: usize,
    /// It is the key of an entry in `Kernel::timers`.
    refill_at: Option<GuestTime>,
}

impl InputBacklog {
    pub fn iterate_queues(&self) -> impl Iterator<Item = &Inbox> {
        self.queues.values()
    }

    pub fn remove_player(&mut self, player: PlayerIndex) {
        self.queues.remove(&player);
    }
}

impl Kernel {
    /// Returns the queue of datagram socket `id` for the next input of `player`, who has `unread_count` others.
    pub(super) fn select_input_queue(
        &mut self,
        id: FileId,
        player: PlayerIndex,
        unread_count: u32,
    ) -> &mut Inbox {
        let has_backlogs = self.machine_version >= MachineVersion::Third;
        let socket = self.get_socket_mut(id);
        let is_full = unread_count >= RESERVED_INPUT_COUNT && !socket.has_datagram_capacity();
        if has_backlogs && is_full || socket.input_backlog.queues.contains_key(&player) {
            socket.input_backlog.queues.entry(player).or_default()
        } else {
            &mut socket.inbox
        }
    }

    /// After a change of the sockets on `port`, moves the inputs of each player whose window they nearly close
    /// to the socket that it reaches now.
    pub(super) fn reroute_large_backlogs(&mut self, port: Port) {
        if self.machine_version < MachineVersion::Third || port.transport != Transport::Udp {
            return;
        }
        let mut totals = BTreeMap::<PlayerIndex, (u32, usize)>::new();
        for socket in self.get_bound_sockets(port).iter().map(|&id| self.get_socket(id)) {
            let queues = socket.input_backlog.queues.values().chain([&socket.inbox]);
            for envelope in queues.flat_map(|queue| &queue.envelopes) {
                let Some(player) = envelope.player else { continue };
                let (input_count, byte_count) = totals.entry(player).or_default();
                (*input_count, *byte_count) = (*input_count + 1, *byte_count + envelope.length);
            }
        }
        for (player, (input_count, byte_count)) in totals {
            if input_count >= MAX_PENDING_INPUT_COUNT || byte_count >= MAX_STRANDED_BYTES {
                self.reroute_unread_inputs(player);
            }
        }
    }

    /// Notes that `charged_length` has left the buffer of socket `id`.
    pub(super) fn schedule_refill(&mut self, id: FileId, now: GuestTime, charged_length: usize) {
        let socket = self.get_socket_mut(id);
        let backlog = &mut socket.input_backlog;
        if backlog.queues.is_empty() || backlog.refill_at.is_some() {
            return;
        }
        backlog.read_bytes += charged_length;
        let max_read_bytes = MAX_READ_BUFFER_COUNT * socket.options.get_receive_capacity();
        if socket.inbox.is_empty() || backlog.read_bytes >= max_read_bytes {
            backlog.refill_at = Some(now + REFILL_DELAY);
            self.timers.insert((now + REFILL_DELAY, id));
        }
    }

    /// Moves one buffer of the backlog of socket `id` to its inbox.
    pub(super) fn refill_inbox(&mut self, id: FileId) {
        self.move_backlog(id, self.get_socket(id).options.get_receive_capacity());
    }

    /// Moves the whole backlog of socket `id` to its inbox.
    pub(super) fn flush_input_backlog(&mut self, id: FileId) {
        self.move_backlog(id, usize::MAX);
    }

    /// Takes one datagram of each player in turn. The reserved inputs may exceed `charged_length`, or the
    /// backlog of a small buffer would grow at an input rate that causes none.
    fn move_backlog(&mut self, id: FileId, charged_length: usize) {
        let socket = self.get_socket_mut(id);
        let (backlog, inbox) = (&mut socket.input_backlog, &mut socket.inbox);
        let initial_length = inbox.get_charged_length();
        let min_count =
            inbox.envelopes.len() + RESERVED_INPUT_COUNT as usize * backlog.queues.len();
        while (inbox.get_charged_length() - initial_length < charged_length
            || inbox.envelopes.len() < min_count)
            && !backlog.queues.is_empty()
        {
            let Some((&player, queue)) = backlog.queues.range_mut(backlog.next_player..).next()
            else {
                backlog.next_player = PlayerIndex(0);
                continue;
            };
            let envelope = queue.envelopes.pop_front().expect("no queue is empty");
            inbox.push_input(
                player,
                envelope.input_index,
                &queue.bytes.take_prefix(envelope.length),
            );
            if queue.is_empty() {
                backlog.queues.remove(&player);
            }
            backlog.next_player = player.get_next();
        }
        backlog.read_bytes = 0;
        let has_moved = inbox.get_charged_length() > initial_length;
        if let Some(refill_at) = backlog.refill_at.take() {
            self.timers.remove(&(refill_at, id));
        }
        if has_moved {
            self.notify_watchers(id, READABLE);
        }
    }
}
