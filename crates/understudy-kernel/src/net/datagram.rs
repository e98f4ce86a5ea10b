//! Data transfer on UDP, Unix datagram and sequenced-packet sockets.

use std::net::{IpAddr, SocketAddr};

use serde_bytes::ByteBuf;
use understudy_protocol::log::MachineVersion;
use understudy_protocol::output::Output;
use understudy_protocol::program::Transport;
use understudy_protocol::time::GuestTime;

use super::address::{Address, RawAddress};
use super::inbox::Route;
use super::interfaces::INTERFACE_BROADCAST;
use super::message::Received;
use super::socket::{Domain, Kind, Peer, Socket};
use crate::buffers::{Buffers, Source};
use crate::context::Context;
use crate::failure::*;
use crate::kernel::Kernel;
use crate::open_file::{FileId, Object};
use crate::readiness::{ERROR, READABLE, WRITABLE};
use crate::transfer::MAX_CHUNK_BYTES;

/// The bytes of the send buffer that Linux does not allow a Unix datagram to use.
const UNIX_MESSAGE_OVERHEAD_BYTES: usize = 32;

pub(super) fn is_broadcast(ip: IpAddr) -> bool {
    matches!(ip, IpAddr::V4(ip) if ip.is_broadcast() || ip == INTERFACE_BROADCAST)
}

impl Socket {
    /// Returns whether a local sender may add a datagram.
    pub(super) fn has_datagram_capacity(&self) -> bool {
        self.inbox.get_charged_length() < self.options.get_receive_capacity()
    }
}

impl Kernel {
    pub(super) fn deliver_local_datagram(&mut self, id: FileId, route: Route, payload: &[u8]) {
        self.get_socket_mut(id).inbox.push_local_datagram(route, payload);
        self.notify_watchers(id, READABLE);
    }

    /// Hands on the unread inputs of socket `id`, which is unbound and is being destroyed, and
    /// disconnects the Unix sockets that send to it.
    pub(super) fn close_datagram_socket(&mut self, id: FileId) {
        self.flush_input_backlog(id);
        let datagrams = self.get_socket_mut(id).inbox.take_messages();
        self.redeliver_inputs(datagrams);
        if let Some(port) = self.get_socket(id).get_port() {
            self.reroute_large_backlogs(port);
        }
        if self.get_socket(id).domain != Domain::Unix {
            return;
        }
        for other in 0..self.files.get_end() {
            if let Some(Object::Socket(socket)) =
                self.files.get_mut(other).map(|file| &mut file.object)
                && socket.peer == Peer::Local(id)
            {
                socket.peer = Peer::Closed;
                match self.machine_version >= MachineVersion::Third {
                    true => self.notify_watchers(other, WRITABLE),
                    false => self.wake_waiters(other, WRITABLE),
                }
            }
        }
    }

    pub(super) fn remove_datagram(&mut self, id: FileId, now: GuestTime) {
        let socket = self.get_socket_mut(id);
        let (was_full, peer) = (!socket.has_datagram_capacity(), socket.peer);
        let initial_length = socket.inbox.get_charged_length();
        let envelope = socket.inbox.remove_message();
        let charged_length = initial_length - socket.inbox.get_charged_length();
        self.schedule_refill(id, now, charged_length);
        if let Some(envelope) = envelope
            && let Some(player) = envelope.player
            && self.network.consume_datagram(player, envelope)
            && self.machine_version >= MachineVersion::Third
        {
            self.reroute_unread_inputs(player);
        }
        if was_full {
            // A blocked sender waits on the receiver, since it need not be connected.
            self.wake_waiters(id, WRITABLE);
            if let Peer::Local(peer) = peer {
                self.notify_watchers(peer, WRITABLE);
            } else if self.machine_version >= MachineVersion::Third {
                self.notify_connected_senders(id);
            }
        }
    }

    /// Tells the Unix sockets that are connected to socket `id` if it has room for a datagram.
    fn notify_connected_senders(&mut self, id: FileId) {
        let receiver = self.get_socket(id);
        if receiver.domain != Domain::Unix || !receiver.has_datagram_capacity() {
            return;
        }
        for other in 0..self.files.get_end() {
            if let Some(Object::Socket(socket)) = self.files.get_mut(other).map(|it| &it.object)
                && socket.peer == Peer::Local(id)
            {
                self.notify_watchers(other, WRITABLE);
            }
        }
    }

    /// Gives socket `id` a datagram from `source`, to which it has sent, if it has room and is not
    /// connected elsewhere.
    pub(super) fn deliver_remote_datagram(
        &mut self,
        id: FileId,
        source: SocketAddr,
        payload: &[u8],
    ) {
        if self.get_socket(id).has_datagram_capacity() {
            self.push_remote_datagram(id, source, payload);
        }
    }

    /// Like [`Self::deliver_remote_datagram`], but may exceed the receive buffer.
    pub(super) fn push_remote_datagram(&mut self, id: FileId, source: SocketAddr, payload: &[u8]) {
        let socket = self.get_socket(id);
        if socket.get_remote_ip_address().is_none_or(|remote| remote == source) {
            let destination = Some(socket.select_source(source.ip()).ip());
            let route = Route { source: Some(Address::Ip(source)), destination };
            self.deliver_local_datagram(id, route, payload);
        }
    }
}

impl Context<'_> {
    /// Gives socket `id` a datagram from another socket of the program.
    fn queue_datagram(&mut self, id: FileId, route: Route, payload: &[u8]) -> SyscallResult<()> {
        // Before machine version 3, the program can observe the use of the store.
        if self.kernel.machine_version >= MachineVersion::Third {
            self.kernel
                .get_socket_mut(id)
                .inbox
                .push_stored_datagram(self.guest, route, payload)?;
            self.kernel.notify_watchers(id, READABLE);
        } else {
            self.kernel.deliver_local_datagram(id, route, payload);
        }
        Ok(())
    }

    fn send_local_datagram(&mut self, id: FileId, destination: SocketAddr, payload: &[u8]) {
        let source = self.kernel.get_socket(id).select_source(destination.ip());
        let Some(receiver) = self.kernel.find_ip_receiver(Transport::Udp, source, destination)
        else {
            if !self.offer_to_name_server(id, destination, payload)
                && self.kernel.get_socket(id).get_remote_ip_address() == Some(destination)
            {
                self.kernel.get_socket_mut(id).error = Some(libc::ECONNREFUSED);
                self.kernel.notify_watchers(id, ERROR);
            }
            return;
        };
        if self.kernel.get_socket(receiver).has_datagram_capacity() {
            let route =
                Route { source: Some(Address::Ip(source)), destination: Some(destination.ip()) };
            // A full store drops the datagram, as a full receive buffer does.
            let _ = self.queue_datagram(receiver, route, payload);
        }
    }

    /// Any IP destination is accepted, since programs connect to one to learn their own address.
    pub(super) fn connect_datagram_socket(
        &mut self,
        id: FileId,
        raw: &RawAddress,
    ) -> SyscallResult<()> {
        let socket = self.kernel.get_socket(id);
        let (remote, peer) = match socket.domain {
            _ if raw.get_family()? == libc::AF_UNSPEC => (None, Peer::None),
            Domain::Netlink => (Some(Address::Netlink(0)), Peer::None),
            Domain::Unix => {
                let receiver = self.find_unix_receiver(id, raw.decode_unix_name()?)?;
                (Some(self.kernel.get_socket(receiver).local.clone()), Peer::Local(receiver))
            }
            _ => {
                self.kernel.bind_implicitly(id)?;
                (Some(Address::Ip(self.kernel.get_socket(id).decode_destination(raw)?)), Peer::None)
            }
        };

        let socket = self.kernel.get_socket_mut(id);
        (socket.remote, socket.peer) = (remote, peer);
        if self.kernel.machine_version >= MachineVersion::Third {
            self.announce_receiver(id);
        }
        Ok(())
    }

    pub(super) fn receive_datagram(
        &mut self,
        id: FileId,
        mut buffers: Buffers,
        flags: i32,
    ) -> SyscallResult<Received> {
        let socket = self.kernel.get_socket_mut(id);
        let is_connection = socket.kind == Kind::SequencedPacket;
        check_condition(!is_connection || socket.peer != Peer::None, ENOTCONN)?;
        socket.take_error()?;
        let Some(envelope) = socket.inbox.envelopes.front().copied() else {
            let is_shut = socket.is_read_shut;
            if is_shut && (is_connection || !self.is_nonblocking_call(id, flags)) {
                return Ok(Received::default());
            }
            return Err(self.block_on_socket(id, READABLE, flags));
        };
        let copied_count = envelope.length.min(buffers.get_length());
        socket.inbox.get_queue(&envelope).copy_prefix(self.guest, &mut buffers, copied_count)?;
        let socket = self.kernel.get_socket(id);
        let route = match envelope.player {
            Some(player) => {
                let [remote, local] =
                    socket.select_player_addresses(&self.kernel.network.player_addresses, player);
                Route { source: Some(Address::Ip(remote)), destination: Some(local.ip()) }
            }
            None => socket.inbox.local_routes[0].clone(),
        };
        if flags & libc::MSG_PEEK == 0 {
            self.kernel.remove_datagram(id, self.guest.get_time());
            self.kernel.get_socket_mut(id).inbox.stored_bytes.free_removed_chunks(self.guest);
        }
        let count = if flags & libc::MSG_TRUNC == 0 { copied_count } else { envelope.length };
        Ok(Received { count, is_truncated: copied_count < envelope.length, route })
    }

    /// Reads all of `source` as one datagram, and passes it to `send`.
    pub(super) fn send_whole_source(
        &mut self,
        source: Source<'_>,
        send: impl FnOnce(&mut Self, &[u8]) -> SyscallResult<()>,
    ) -> SyscallResult {
        self.send_bounded_source(source, MAX_CHUNK_BYTES, send)
    }

    fn send_bounded_source(
        &mut self,
        mut source: Source<'_>,
        max_length: usize,
        send: impl FnOnce(&mut Self, &[u8]) -> SyscallResult<()>,
    ) -> SyscallResult {
        let length = source.get_length();
        check_condition(length <= max_length, EMSGSIZE)?;
        self.use_scratch(length, |context, scratch| {
            source.read_bytes(context.guest, &mut scratch[..length])?;
            send(context, &scratch[..length]).map(|()| length)
        })
    }

    pub(super) fn send_udp_datagram(
        &mut self,
        id: FileId,
        source: Source<'_>,
        raw: Option<&RawAddress>,
        flags: i32,
    ) -> SyscallResult {
        if flags & libc::MSG_MORE != 0 {
            return self.reject_feature("MSG_MORE on a UDP socket", EOPNOTSUPP);
        }
        self.kernel.bind_implicitly(id)?;
        let socket = self.kernel.get_socket_mut(id);
        let destination = match raw {
            Some(raw) => socket.decode_destination(raw)?,
            None => socket.get_remote_ip_address().ok_or(EDESTADDRREQ)?,
        };
        check_condition(destination.port() != 0, EINVAL)?;
        let is_broadcast = is_broadcast(destination.ip());
        check_condition(
            !is_broadcast || socket.options.is_enabled((libc::SOL_SOCKET, libc::SO_BROADCAST)),
            EACCES,
        )?;
        socket.take_error()?;
        check_condition(!socket.is_write_shut, EPIPE)?;
        self.send_whole_source(source, |context, payload| {
            let network = &context.kernel.network;
            if let Some(player) = network.find_datagram_receiver(destination) {
                context.guest.emit_output(&Output::Update { player, payload });
            } else if let Some(target) = context.kernel.find_target(Transport::Udp, destination) {
                return context.send_outbound_datagram(id, target, payload);
            } else if network.player_addresses.find_player(destination).is_some()
                || is_broadcast
                || destination.ip().is_multicast()
            {
                // The player has left, and the local network has no other host.
            } else if context.kernel.is_local_destination(Transport::Udp, destination) {
                context.send_local_datagram(id, destination, payload);
            } else {
                return context.reject_address(Transport::Udp, destination);
            }
            Ok(())
        })
    }

    pub(super) fn send_unix_datagram(
        &mut self,
        id: FileId,
        source: Source<'_>,
        raw: Option<&RawAddress>,
        flags: i32,
    ) -> SyscallResult {
        let socket = self.kernel.get_socket_mut(id);
        let is_connection = socket.kind == Kind::SequencedPacket;
        socket.take_error()?;
        check_condition(socket.peer != Peer::None || raw.is_some() && !is_connection, ENOTCONN)?;
        check_condition(!socket.is_write_shut, EPIPE)?;
        let receiver = match (raw.filter(|_| !is_connection), socket.peer) {
            (Some(raw), _) => self.find_unix_receiver(id, raw.decode_unix_name()?)?,
            (None, Peer::Local(peer)) => peer,
            (None, _) => {
                // Linux disconnects the socket and discards what it has received.
                socket.inbox.stored_bytes.free_overflow(self.guest);
                (socket.peer, socket.remote, socket.inbox) = (Peer::None, None, Default::default());
                return Err(ECONNREFUSED);
            }
        };
        let receiver_socket = self.kernel.get_socket(receiver);
        check_condition(
            receiver_socket.peer == Peer::None || receiver_socket.peer == Peer::Local(id),
            EPERM,
        )?;
        check_condition(!receiver_socket.is_read_shut, EPIPE)?;
        if !receiver_socket.has_datagram_capacity() {
            let failure = self.block_on_socket(id, WRITABLE, flags);
            if failure == Failure::Blocked {
                self.add_waiter(receiver, WRITABLE);
            }
            return Err(failure);
        }
        let name = Some(self.kernel.get_socket(id).local.clone())
            .filter(|name| *name != Address::Unix(ByteBuf::new()));
        let buffer_bytes = match self.kernel.machine_version >= MachineVersion::Third {
            true => self.kernel.get_socket(id).get_send_capacity() - UNIX_MESSAGE_OVERHEAD_BYTES,
            false => 0,
        };
        self.send_bounded_source(source, buffer_bytes.max(MAX_CHUNK_BYTES), |context, payload| {
            context.queue_datagram(receiver, Route { source: name, ..Route::default() }, payload)
        })
    }
}
