//! Players: their log events, and the progress that is reported about them.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use understudy_protocol::gateway::GATEWAY_PORT;
use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::log::MachineVersion;
use understudy_protocol::output::Output;
use understudy_protocol::player::source::decode_logged_identity;
use understudy_protocol::prefetch::prefetch_value;
use understudy_protocol::program::{Port, Transport};
use understudy_protocol::time::GuestTime;

use super::Network;
use super::address::Address;
use super::connection::MAX_BACKLOG;
use super::datagram::is_broadcast;
use super::inbox::Envelope;
use super::input_memory::RemoteSender;
use super::player_address::PlayerAddresses;
use super::socket::{Domain, Peer, Socket};
use crate::context::Context;
use crate::guest::Guest;
use crate::kernel::Kernel;
use crate::open_file::FileId;
use crate::readiness::{READABLE, STATE_CHANGE, WRITABLE};

/// A datagram that the program has passed over moves to another socket at either limit. They are a quarter of
/// the bytes and half of the inputs that a session may have beyond its acknowledged prefix.
const MAX_EARLY_BYTES: usize = 64 << 10;
pub(super) const MAX_PENDING_INPUT_COUNT: u32 = 2048;

/// The bound on the unread inputs that departed players leave in one accept queue. Beyond it, the connection
/// of a player is dropped when it leaves. None of its inputs has been acknowledged.
const MAX_DEPARTED_BYTES: usize = 8 << 20;

/// A record with fewer bytes for each player is unlikely to hold an input of each.
const MIN_EVENT_BYTES_PER_PLAYER: usize = 16;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Player {
    port: Port,
    /// Selects the socket of the player in an `SO_REUSEPORT` group.
    flow: u32,
    /// The socket of a TCP player.
    connection: Option<FileId>,
    /// The index of the next input, modulo 2^32.
    next_input_index: u32,
    /// The length of the prefix of inputs that the program has read.
    consumed_input_count: u64,
    /// The datagrams that were read while an earlier one waits in another socket. The agent bounds
    /// the inputs beyond the prefix.
    early_input_indexes: BTreeSet<u32>,
    /// The bytes that were read early since `early_input_indexes` was last empty.
    early_byte_count: usize,
    /// Whether the player is in `Network::unreported_players`.
    is_unreported: bool,
    sent_byte_count: u64,
    acknowledged_byte_count: u64,
}

impl Socket {
    /// Returns the address of `player` in the family that this socket prefers, and the local address
    /// that the player reaches.
    pub(super) fn select_player_addresses(
        &self,
        addresses: &PlayerAddresses,
        player: PlayerIndex,
    ) -> [std::net::SocketAddr; 2] {
        let remote = addresses.get_address(player, !self.accepts_family(false));
        [remote, self.select_source(remote.ip())]
    }
}

impl Network {
    /// Returns the present UDP player that has `address`.
    #[inline(always)]
    pub(super) fn find_datagram_receiver(
        &self,
        address: std::net::SocketAddr,
    ) -> Option<PlayerIndex> {
        let player = self.player_addresses.find_player(address)?;
        let is_receiver = self.players.get(player)?.port.transport == Transport::Udp
            && self.player_addresses.has_address(player, address);
        is_receiver.then_some(player)
    }

    pub(super) fn count_consumed_inputs(&mut self, player: PlayerIndex, input_count: u64) {
        if let Some(state) = self.players.get_mut(player) {
            state.consumed_input_count += input_count;
            if !std::mem::replace(&mut state.is_unreported, true) {
                self.unreported_players.push(player);
            }
        }
    }

    /// Records that the program has read the datagram of `player` in `envelope`. Returns whether an earlier
    /// one, which is unread, is about to stall the player.
    pub(super) fn consume_datagram(&mut self, player: PlayerIndex, envelope: Envelope) -> bool {
        let Some(state) = self.players.get_mut(player) else { return false };
        let (input_index, expected_index) =
            (envelope.input_index, state.consumed_input_count as u32);
        if input_index != expected_index {
            if state.early_input_indexes.is_empty() {
                state.early_byte_count = 0;
            }
            state.early_input_indexes.insert(input_index);
            state.early_byte_count += envelope.length;
            return state.early_byte_count >= MAX_EARLY_BYTES
                || state.next_input_index.wrapping_sub(expected_index) >= MAX_PENDING_INPUT_COUNT;
        }
        let mut input_count = 1;
        while state.early_input_indexes.remove(&input_index.wrapping_add(input_count)) {
            input_count += 1;
        }
        self.count_consumed_inputs(player, input_count.into());
        false
    }

    pub(super) fn count_sent_bytes(&mut self, player: PlayerIndex, byte_count: usize) {
        if let Some(state) = self.players.get_mut(player) {
            state.sent_byte_count += byte_count as u64;
        }
    }

    /// Records that `player` has received the first `byte_count` bytes of its updates.
    pub(super) fn acknowledge_bytes(&mut self, player: PlayerIndex, byte_count: u64) {
        if let Some(state) = self.players.get_mut(player) {
            state.acknowledged_byte_count =
                byte_count.clamp(state.acknowledged_byte_count, state.sent_byte_count);
        }
    }

    pub(super) fn count_unacknowledged_bytes(&self, player: PlayerIndex) -> usize {
        self.players.get(player).map_or(0, |state| {
            state.sent_byte_count.saturating_sub(state.acknowledged_byte_count) as usize
        })
    }
}

impl Player {
    fn new(port: Port, flow: u32, connection: Option<FileId>) -> Self {
        Self {
            port,
            flow,
            connection,
            next_input_index: 0,
            consumed_input_count: 0,
            early_input_indexes: BTreeSet::new(),
            early_byte_count: 0,
            is_unreported: false,
            sent_byte_count: 0,
            acknowledged_byte_count: 0,
        }
    }

    fn report_consumption(&mut self, guest: &mut dyn Guest, player: PlayerIndex) {
        if std::mem::take(&mut self.is_unreported) {
            guest.emit_output(&Output::InputsConsumed {
                player,
                input_count: self.consumed_input_count,
            });
        }
    }
}

impl Kernel {
    /// Starts to load what the events in `record_bytes` touch, if they probably concern most players.
    pub fn prefetch_players(&self, record_bytes: usize) {
        let players = &self.network.players;
        if record_bytes >= players.get_ids().len() * MIN_EVENT_BYTES_PER_PLAYER {
            prefetch_value(players.get_values());
        }
    }

    /// Emits the outputs that report the progress of the step. Call it last in every step.
    pub fn finish_step(&mut self, guest: &mut dyn Guest) {
        self.file_system.expire_stale_answers();
        Context::new(self, guest).finish_outbound_step();
        self.emit_sdk_report(guest);
        for player in self.network.unreported_players.drain(..) {
            if let Some(state) = self.network.players.get_mut(player) {
                state.report_consumption(guest, player);
            }
        }
        self.release_input_memory(guest.get_time());
        self.network.awaited_inputs.emit_outputs(guest);
    }

    /// Returns the socket that `player` reaches on `port`, whichever local address it is bound to. A
    /// socket that is connected to the player comes first, then an address that is no broadcast address,
    /// then IPv4, then a non-loopback address.
    #[inline(always)]
    fn find_player_socket(&self, player: PlayerIndex, port: Port, flow: u32) -> Option<FileId> {
        if let &[id] = self.get_bound_sockets(port)
            && let socket @ Socket { remote: None, local: Address::Ip(local), .. } =
                self.get_socket(id)
        {
            return (socket.is_receiving() && !local.ip().is_multicast()).then_some(id);
        }
        self.rank_player_sockets(player, port, flow)
    }

    #[inline(never)]
    fn rank_player_sockets(&self, player: PlayerIndex, port: Port, flow: u32) -> Option<FileId> {
        self.select_socket(port, flow, |socket| {
            let local_ip = socket.get_local_ip_address().ip();
            let remote = socket.get_remote_ip_address();
            let is_eligible = !local_ip.is_multicast()
                && remote.is_none_or(|remote| {
                    remote
                        == socket.select_player_addresses(&self.network.player_addresses, player)[0]
                });
            let preferences = [
                remote.is_some(),
                !is_broadcast(local_ip) || self.machine_version < MachineVersion::Third,
                socket.accepts_family(false),
                !local_ip.is_loopback(),
                socket.domain == Domain::Ipv4,
            ];
            is_eligible.then(|| {
                preferences.into_iter().fold(0, |rank, is_met| rank << 1 | u8::from(is_met))
            })
        })
    }

    /// Queues a datagram. Only one that `is_new` may enter a backlog, which must follow all others of its player.
    fn deliver_input(
        &mut self,
        player: PlayerIndex,
        input_index: u32,
        payload: &[u8],
        is_new: bool,
    ) {
        let Some(&Player { port, flow, consumed_input_count, .. }) =
            self.network.players.get(player)
        else {
            return;
        };
        let Some(id) = self.find_player_socket(player, port, flow) else {
            return self.network.undelivered_datagrams.push_input(player, input_index, payload);
        };
        let queue = if is_new {
            self.select_input_queue(
                id,
                player,
                input_index.wrapping_sub(consumed_input_count as u32),
            )
        } else {
            &mut self.get_socket_mut(id).inbox
        };
        queue.push_input(player, input_index, payload);
        self.notify_watchers(id, READABLE);
    }

    /// Routes the inputs among `datagrams` again, after the sockets of a port have changed.
    pub(super) fn redeliver_inputs(
        &mut self,
        datagrams: impl Iterator<Item = (Envelope, Vec<u8>)>,
    ) {
        let mut has_inputs = false;
        for (envelope, payload) in datagrams {
            if let Some(player) = envelope.player {
                self.deliver_input(player, envelope.input_index, &payload, false);
                has_inputs = true;
            }
        }
        // A socket may already hold later inputs of the same players.
        if has_inputs && self.machine_version >= MachineVersion::Third {
            let ports =
                self.network.declared_ports.keys().filter(|it| it.transport == Transport::Udp);
            let receivers = ports.flat_map(|&port| self.get_bound_sockets(port)).copied();
            for id in Vec::from_iter(receivers) {
                self.flush_input_backlog(id);
                self.get_socket_mut(id).inbox.sort_inputs();
            }
        }
    }

    /// Moves the unread datagrams of `player` from other sockets to the one that it reaches now.
    pub(super) fn reroute_unread_inputs(&mut self, player: PlayerIndex) {
        let Some(&Player { port, flow, .. }) = self.network.players.get(player) else { return };
        let Some(receiver) = self.find_player_socket(player, port, flow) else { return };
        for id in self.get_bound_sockets(port).to_vec() {
            if id != receiver {
                self.flush_input_backlog(id);
                let datagrams = self.get_socket_mut(id).inbox.remove_player_messages(player);
                self.redeliver_inputs(datagrams.into_iter());
            }
        }
    }

    /// Returns whether connection `id` has unread bytes, and the reset connections in `accept_queue` have more
    /// than `MAX_DEPARTED_BYTES`.
    fn exceeds_departed_bytes(&self, accept_queue: &VecDeque<FileId>, id: FileId) -> bool {
        let sockets = accept_queue.iter().map(|&queued| self.get_socket(queued));
        let byte_counts =
            sockets.filter(|it| it.peer == Peer::Reset).map(|it| it.inbox.get_charged_length());
        self.machine_version >= MachineVersion::Third
            && !self.get_socket(id).inbox.is_empty()
            && byte_counts.sum::<usize>() > MAX_DEPARTED_BYTES
    }

    fn get_connection(&self, player: PlayerIndex) -> Option<FileId> {
        self.network.players.get(player)?.connection
    }

    pub(crate) fn apply_memory_pressure(&mut self, has_pressure: bool) {
        self.network.send_budget.has_memory_pressure = has_pressure;
    }

    /// Notes that the client of `player` has reset its connection. Before machine version 5, that fails only writes.
    pub(crate) fn apply_update_refusal(
        &mut self,
        now: GuestTime,
        player: PlayerIndex,
        has_input_end: bool,
    ) {
        let Some(id) = self.get_connection(player) else { return };
        if self.machine_version >= MachineVersion::Fifth {
            return self.add_pending_reset(id, now, has_input_end);
        }
        self.record_undelivered_bytes(id);
        self.network.acknowledge_bytes(player, u64::MAX);
        let socket = self.get_socket_mut(id);
        if !std::mem::replace(&mut socket.is_write_shut, true) {
            socket.send_error = Some(if has_input_end { libc::EPIPE } else { libc::ECONNRESET });
            self.notify_watchers(id, STATE_CHANGE);
        }
        self.wake_lingering_close(id);
    }

    pub(crate) fn apply_acknowledgement(&mut self, player: PlayerIndex, byte_count: u64) {
        // After a refusal, the proxy acknowledges the updates that it discards.
        let connection = self.get_connection(player);
        let Some(id) = connection.filter(|&id| self.get_socket(id).pending_reset.is_none()) else {
            return self.network.send_budget.acknowledge_bytes(player, byte_count);
        };
        self.release_send_space(id, |kernel| {
            kernel.network.acknowledge_bytes(player, byte_count);
            kernel.network.send_budget.acknowledge_bytes(player, byte_count);
        });
    }
}

impl Context<'_> {
    pub fn apply_input(&mut self, player: PlayerIndex, payload: &[u8]) {
        let Some(state) = self.kernel.network.players.get_mut(player) else { return };
        let input_index = state.next_input_index;
        state.next_input_index = input_index.wrapping_add(1);
        if let Some(id) = state.connection {
            if !payload.is_empty() && self.kernel.is_reset_by_input(id) {
                // As after a close with unread input, the player still gets its whole stream.
                self.kernel.record_undelivered_bytes(id);
                self.close_player(player, false);
                return self.kernel.reset_connection(id);
            }
            if self.push_remote_bytes(id, RemoteSender::Player(player), payload).is_err() {
                return self.discard_player_stream(id);
            }
            let inbox = &mut self.kernel.get_socket_mut(id).inbox;
            inbox.push_segment_envelope(player, input_index, payload.len());
            self.kernel.network.awaited_inputs.remove_player(player);
            self.kernel.record_epoll_interest(id);
            self.kernel.notify_watchers(id, READABLE);
            if payload.is_empty() {
                // An empty segment has nothing to read, so it is consumed with its predecessors.
                self.kernel.consume_stream(id, 0);
            } else if self.kernel.get_socket(id).pending_reset.is_some() {
                self.kernel.record_upload_progress(id, self.guest.get_time());
            }
        } else {
            self.kernel.deliver_input(player, input_index, payload, true);
        }
        self.charge_input_memory(payload.len());
    }

    pub fn apply_input_end(&mut self, player: PlayerIndex) {
        if self.kernel.get_connection(player).is_some() {
            self.apply_input(player, &[]);
        }
        // That input may have evicted the player.
        if let Some(id) = self.kernel.get_connection(player) {
            self.kernel.receive_end(id);
        }
    }

    pub fn apply_join(&mut self, player: PlayerIndex, port: Port, identity: &[u8]) {
        if self.kernel.network.players.get(player).is_some() {
            return;
        }
        if port == GATEWAY_PORT {
            self.kernel.network.players.get_or_insert_with(player, || Player::new(port, 0, None));
            return self.apply_gateway_join(player);
        }
        let is_third_machine = self.kernel.machine_version >= MachineVersion::Third;
        let join_count = self.kernel.network.join_counts.entry(port).or_default();
        let mut flow = if is_third_machine { *join_count } else { player.0 };
        *join_count = join_count.wrapping_add(1);
        if !self.kernel.is_first_release_log()
            && let Some(identity) = decode_logged_identity(identity)
        {
            let Kernel { network, machine_version, .. } = &mut *self.kernel;
            flow = network.player_addresses.add_session(player, identity, flow, *machine_version);
        }
        let socket = self.kernel.find_player_socket(player, port, flow);
        // The inputs of a UDP player wait for a socket.
        if socket.is_none() && !(is_third_machine && port.transport == Transport::Udp) {
            self.kernel.network.player_addresses.end_session(player);
            return self.report_close(player, true);
        }
        let connection = socket.filter(|_| port.transport == Transport::Tcp).map(|id| {
            let [remote, local] = self
                .kernel
                .get_socket(id)
                .select_player_addresses(&self.kernel.network.player_addresses, player);
            let connection = self.kernel.queue_connection(id, Address::Ip(local));
            let socket = self.kernel.get_socket_mut(connection);
            (socket.remote, socket.peer) = (Some(Address::Ip(remote)), Peer::Player(player));
            connection
        });
        self.kernel
            .network
            .players
            .get_or_insert_with(player, || Player::new(port, flow, connection));
    }

    /// Forgets `player`. Its unread inputs stay readable, unless the program has let its queue
    /// overflow, or until `input_memory` evicts them.
    pub fn apply_leave(&mut self, player: PlayerIndex) {
        self.kernel.network.send_budget.remove_player(player);
        self.kernel.network.awaited_inputs.remove_player(player);
        if let Some(id) = self.kernel.get_connection(player) {
            self.kernel.record_undelivered_bytes(id);
        }
        let Some(state) = self.kernel.network.players.remove(player) else { return };
        if self.kernel.is_gateway(player) {
            return self.apply_gateway_leave();
        }
        self.kernel.network.player_addresses.end_session(player);
        let receivers = self.kernel.get_bound_sockets(state.port).to_vec();
        let Some(id) = state.connection else {
            self.kernel.network.undelivered_datagrams.remove_player_messages(player);
            for receiver in receivers {
                let socket = self.kernel.get_socket_mut(receiver);
                if !socket.has_datagram_capacity() {
                    socket.inbox.remove_player_messages(player);
                }
                socket.input_backlog.remove_player(player);
                self.kernel.schedule_refill(receiver, self.guest.get_time(), 0);
            }
            return;
        };
        if self.kernel.machine_version >= MachineVersion::Third {
            self.kernel.reset_connection(id);
            self.kernel.get_socket_mut(id).inbox.trim_stream_capacity(false);
        } else {
            self.kernel.get_socket_mut(id).peer = Peer::Departed;
            self.kernel.consume_stream(id, 0);
        }
        // A writer that waits for acknowledgements would otherwise wait for ever.
        self.kernel.notify_watchers(id, WRITABLE);
        for listener in receivers {
            if let Some(queue) = &self.kernel.get_socket(listener).accept_queue
                && let Some(index) = queue.iter().position(|&queued| queued == id)
                && (queue.len() > MAX_BACKLOG || self.kernel.exceeds_departed_bytes(queue, id))
            {
                self.kernel
                    .get_socket_mut(listener)
                    .accept_queue
                    .get_or_insert_default()
                    .remove(index);
                self.release_file(id);
            }
        }
    }

    /// Ends the session of `player`, whose connection the program has closed.
    pub(super) fn close_player(&mut self, player: PlayerIndex, is_abortive: bool) {
        if let Some(mut state) = self.kernel.network.players.remove(player) {
            self.kernel.network.player_addresses.end_session(player);
            self.kernel.network.awaited_inputs.remove_player(player);
            state.report_consumption(self.guest, player);
            self.report_close(player, is_abortive);
        }
    }

    fn report_close(&mut self, player: PlayerIndex, is_abortive: bool) {
        self.guest.emit_output(&if is_abortive
            && self.kernel.machine_version >= MachineVersion::Third
        {
            Output::Aborted { player }
        } else {
            Output::Closed { player }
        });
    }
}
