//! The memory of the unread inputs of players and backends, from machine version 3.
//!
//! As on Linux, it is not the program's memory, and has a bound of its own. The primary keeps present players
//! below that bound by back-pressure. Departed ones have no window, so at the bound their inputs are discarded.
//! No discarded input has been acknowledged.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_protocol::gateway::{CONNECTION_WINDOW_BYTES, MAX_CONNECTION_COUNT};
use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::log::MachineVersion;
use understudy_protocol::program::compute_max_input_memory_bytes;
use understudy_protocol::time::GuestTime;

use super::inbox::Inbox;
use super::socket::{Kind, Peer, Socket};
use crate::context::Context;
use crate::failure::SyscallResult;
use crate::kernel::Kernel;
use crate::open_file::{FileId, Object};

/// Data outside the store also exists in the encoding of a snapshot, and in the state that a load replaces.
const HEAP_COPY_COUNT: usize = 3;
const ENVELOPE_BYTES: usize = 24;

/// The queues are measured whenever they may have grown by this much.
const MEASUREMENT_INTERVAL_BYTES: usize = 2 << 20;

/// The interval at which the pages that reads have freed stop being exempt from the memory limit.
const RELEASE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// From this total, the backlog of a connection goes to the store, which costs page faults.
const STORE_THRESHOLD_BYTES: usize = 16 << 20;

/// Queues of departed players below this free little memory, so they are discarded after the others.
const SMALL_QUEUE_BYTES: usize = 16 << 10;

/// The part of the bound that backends can take from players.
const MAX_BACKEND_BYTES: usize = MAX_CONNECTION_COUNT * CONNECTION_WINDOW_BYTES;

/// The origin of the bytes in the inbox of a connection. It outlasts the peer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum RemoteSender {
    Player(PlayerIndex),
    Backend,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct InputMemory {
    measured_bytes: usize,
    /// The memory of the inputs that have arrived since the measurement.
    unmeasured_bytes: usize,
    peak_bytes: usize,
    /// The most memory that the inputs have had outside the store.
    peak_heap_bytes: usize,
    /// Present while `peak_bytes` includes pages of the store, which a read frees.
    next_release_check_time: Option<GuestTime>,
}

fn compute_heap_bytes(payload_bytes: usize, input_count: usize) -> usize {
    HEAP_COPY_COUNT * (payload_bytes + input_count * ENVELOPE_BYTES)
}

impl Inbox {
    /// The result is a function of the log, so it ignores the capacities of allocations.
    fn compute_memory_bytes(&self) -> usize {
        compute_heap_bytes(self.bytes.get_inline_length(), self.envelopes.len())
            + self.bytes.count_store_bytes()
    }
}

impl Kernel {
    /// Returns the most memory that unread inputs have had, less the freed pages of the store. The heap may keep
    /// its part after they are read.
    pub fn get_peak_input_memory_bytes(&self) -> u64 {
        self.network.input_memory.peak_bytes as u64
    }

    /// Lowers the peak by the pages of the store that have been freed.
    pub(super) fn release_input_memory(&mut self, now: GuestTime) {
        if self.network.input_memory.next_release_check_time.is_some_and(|time| time <= now) {
            let store_bytes = self.count_stored_input_bytes();
            let memory = &mut self.network.input_memory;
            memory.peak_bytes = memory.peak_bytes.min(memory.peak_heap_bytes + store_bytes);
            memory.next_release_check_time =
                (store_bytes > 0).then(|| now + RELEASE_CHECK_INTERVAL);
        }
    }

    fn count_stored_input_bytes(&self) -> usize {
        let sockets = self.iterate_sockets().filter(|(_, socket)| socket.remote_sender.is_some());
        sockets.map(|(_, socket)| socket.inbox.bytes.count_store_bytes()).sum()
    }

    fn iterate_sockets(&self) -> impl Iterator<Item = (FileId, &Socket)> {
        self.files.iterate_entries().filter_map(|(id, file)| match &file.object {
            Object::Socket(socket) => Some((id, &**socket)),
            _ => None,
        })
    }

    /// Returns the datagram sockets that players can reach.
    fn iterate_datagram_receivers(&self) -> impl Iterator<Item = FileId> {
        (self.network.declared_ports.keys().flat_map(|&port| self.get_bound_sockets(port)).copied())
            .filter(|&id| self.get_socket(id).kind == Kind::Datagram)
    }

    fn iterate_datagram_queues(&self) -> impl Iterator<Item = &Inbox> {
        (self.iterate_datagram_receivers().map(|id| self.get_socket(id)))
            .flat_map(|socket| socket.input_backlog.iterate_queues().chain([&socket.inbox]))
            .chain([&self.network.undelivered_datagrams])
    }

    fn measure_input_memory(&self) -> usize {
        let mut player_bytes =
            self.iterate_datagram_queues().map(Inbox::compute_memory_bytes).sum();
        let mut backend_bytes = 0;
        for (_, socket) in self.iterate_sockets() {
            let total_bytes: &mut usize = match socket.remote_sender {
                Some(RemoteSender::Player(_)) => &mut player_bytes,
                Some(RemoteSender::Backend) => &mut backend_bytes,
                None => continue,
            };
            *total_bytes += socket.inbox.compute_memory_bytes();
        }
        player_bytes + backend_bytes.min(MAX_BACKEND_BYTES)
    }

    /// Returns each player that has unread inputs, with its connection and their memory, in the order of eviction:
    /// departed players from the oldest, then present ones from the largest queue.
    fn list_input_holders(&self) -> Vec<(PlayerIndex, Option<FileId>, usize)> {
        let is_present = |player| self.network.players.get(player).is_some();
        let mut datagram_bytes = BTreeMap::<PlayerIndex, usize>::new();
        for envelope in self.iterate_datagram_queues().flat_map(|queue| &queue.envelopes) {
            if let Some(player) = envelope.player.filter(|&player| is_present(player)) {
                *datagram_bytes.entry(player).or_default() +=
                    compute_heap_bytes(envelope.length, 1);
            }
        }
        let connections = self.iterate_sockets().filter_map(|(id, socket)| {
            let RemoteSender::Player(player) = socket.remote_sender? else { return None };
            (!socket.inbox.is_empty())
                .then(|| (player, Some(id), socket.inbox.compute_memory_bytes()))
        });
        let senders = datagram_bytes.into_iter().map(|(player, bytes)| (player, None, bytes));
        let mut holders = Vec::from_iter(connections.chain(senders));
        holders.sort_by_cached_key(|&(player, _, byte_count)| match is_present(player) {
            true => (true, false, Reverse(byte_count), player),
            false => (false, byte_count < SMALL_QUEUE_BYTES, Reverse(0), player),
        });
        holders
    }
}

impl Context<'_> {
    /// Appends `payload` to the bytes of connection `id`. Fails if the store has no addresses left.
    pub(super) fn push_remote_bytes(
        &mut self,
        id: FileId,
        sender: RemoteSender,
        payload: &[u8],
    ) -> SyscallResult<()> {
        let uses_store = self.kernel.network.input_memory.measured_bytes >= STORE_THRESHOLD_BYTES;
        let socket = self.kernel.get_socket_mut(id);
        socket.remote_sender = Some(sender);
        let queue = &mut socket.inbox.bytes;
        if uses_store || queue.count_store_bytes() > 0 {
            return queue.push_with_small_chunks(self.guest, payload);
        }
        queue.push_bytes(payload);
        Ok(())
    }

    /// Counts an input of `payload_bytes` that has been queued, and enforces the bound.
    pub(super) fn charge_input_memory(&mut self, payload_bytes: usize) {
        if self.kernel.machine_version < MachineVersion::Third {
            return;
        }
        let memory = &mut self.kernel.network.input_memory;
        memory.unmeasured_bytes += compute_heap_bytes(payload_bytes, 1);
        if memory.unmeasured_bytes < MEASUREMENT_INTERVAL_BYTES {
            return;
        }
        let max_bytes = compute_max_input_memory_bytes(self.kernel.memory_bytes) as usize;
        let total_bytes = self.kernel.measure_input_memory();
        let heap_bytes = total_bytes.saturating_sub(self.kernel.count_stored_input_bytes());
        if total_bytes > max_bytes {
            self.evict_inputs(total_bytes - max_bytes);
        }
        let measured_bytes = total_bytes.min(max_bytes);
        let memory = &mut self.kernel.network.input_memory;
        let peak_bytes = memory.peak_bytes.max(measured_bytes);
        *memory = InputMemory {
            measured_bytes,
            unmeasured_bytes: 0,
            peak_bytes,
            peak_heap_bytes: memory.peak_heap_bytes.max(heap_bytes),
            next_release_check_time: memory
                .next_release_check_time
                .or(Some(self.guest.get_time() + RELEASE_CHECK_INTERVAL)),
        };
    }

    fn evict_inputs(&mut self, mut excess_bytes: usize) {
        let mut datagram_senders = BTreeSet::new();
        for (player, connection, byte_count) in self.kernel.list_input_holders() {
            if let Some(id) = connection {
                self.discard_player_stream(id);
            } else {
                self.close_player(player, true);
                datagram_senders.insert(player);
            }
            excess_bytes = excess_bytes.saturating_sub(byte_count);
            if excess_bytes == 0 {
                break;
            }
        }
        if datagram_senders.is_empty() {
            return;
        }
        let is_evicted = |player| datagram_senders.contains(&player);
        self.kernel.network.undelivered_datagrams.remove_messages_of(is_evicted);
        for id in Vec::from_iter(self.kernel.iterate_datagram_receivers()) {
            let socket = self.kernel.get_socket_mut(id);
            socket.inbox.remove_messages_of(is_evicted);
            datagram_senders.iter().for_each(|&player| socket.input_backlog.remove_player(player));
            self.kernel.schedule_refill(id, self.guest.get_time(), 0);
        }
    }

    /// Resets connection `id` and drops its unread inputs. Every later read fails, so the stream never looks complete.
    pub(super) fn discard_player_stream(&mut self, id: FileId) {
        if let Peer::Player(player) = self.kernel.get_socket(id).peer {
            self.kernel.record_undelivered_bytes(id);
            self.close_player(player, true);
        }
        let socket = self.kernel.get_socket_mut(id);
        std::mem::take(&mut socket.inbox).bytes.free_overflow(self.guest);
        (socket.has_received_end, socket.has_discarded_input) = (false, true);
        self.kernel.reset_connection(id);
        self.kernel.get_socket_mut(id).error = Some(libc::ECONNRESET);
    }
}
