//! The set-up and tear-down of connections: `listen`, `accept`, `connect`, `shutdown` and `close`.

use std::net::SocketAddr;

use serde_bytes::ByteBuf;
use understudy_protocol::log::MachineVersion;
use understudy_protocol::output::Output;
use understudy_protocol::program::Transport;

use super::address::{Address, RawAddress};
use super::binding::get_loopback_ip;
use super::socket::{Domain, Kind, Peer, Socket};
use crate::context::Context;
use crate::failure::*;
use crate::kernel::Kernel;
use crate::open_file::{FileId, Object};
use crate::readiness::{READABLE, STATE_CHANGE};

/// The length of every accept queue, whatever the `listen` argument. Beyond it a local connection is
/// refused. A player is always queued, but is dropped from a full queue on leaving. The primary
/// bounds the inputs of queued players.
pub(super) const MAX_BACKLOG: usize = 4096;

impl Socket {
    /// Decodes the destination of an IP socket, where the unspecified address means loopback.
    pub(super) fn decode_destination(&self, raw: &RawAddress) -> SyscallResult<SocketAddr> {
        let mut destination = raw.decode_ip_address(self.domain)?;
        if destination.ip().is_unspecified() {
            let local_ip = self.get_local_ip_address().ip();
            let has_own_ip =
                !local_ip.is_unspecified() && local_ip.is_ipv6() == destination.is_ipv6();
            destination.set_ip(if has_own_ip {
                local_ip
            } else {
                get_loopback_ip(destination.is_ipv6())
            });
        }
        check_condition(self.accepts_family(destination.is_ipv6()), ENETUNREACH)
            .map(|()| destination)
    }
}

impl Kernel {
    /// Makes two sockets each other's peer.
    pub(super) fn link_sockets(&mut self, first: FileId, second: FileId) {
        for (id, peer) in [(first, second), (second, first)] {
            let remote = self.get_socket(peer).local.clone();
            let identity = self.get_socket(peer).identity;
            let socket = self.get_socket_mut(id);
            (socket.peer, socket.peer_identity) = (Peer::Local(peer), identity);
            socket.remote = Some(remote);
        }
    }

    /// Adds a new socket with address `local` to the accept queue of `listener`.
    pub(super) fn queue_connection(&mut self, listener: FileId, local: Address) -> FileId {
        let template = self.get_socket(listener);
        let socket = Socket {
            local,
            options: template.options.clone(),
            ..Socket::new(template.domain, template.kind, template.identity)
        };
        let id = self.create_anonymous_file(Object::Socket(Box::new(socket)), 0);
        self.get_socket_mut(listener).accept_queue.get_or_insert_default().push_back(id);
        self.notify_watchers(listener, READABLE);
        id
    }

    fn has_accept_capacity(&self, listener: FileId) -> bool {
        let socket = self.get_socket(listener);
        !socket.is_read_shut
            && socket.accept_queue.as_ref().is_some_and(|queue| queue.len() < MAX_BACKLOG)
    }

    /// Applies the end of the peer's stream to socket `id`.
    pub(super) fn receive_end(&mut self, id: FileId) {
        let socket = self.get_socket_mut(id);
        socket.is_read_shut = true;
        if !socket.is_tcp() || !std::mem::replace(&mut socket.has_received_end, true) {
            self.notify_watchers(id, STATE_CHANGE);
        }
    }

    /// Applies a TCP reset to socket `id`. Its buffered input stays readable.
    pub(super) fn reset_connection(&mut self, id: FileId) {
        let is_reported = self.remove_pending_reset(id);
        let socket = self.get_socket_mut(id);
        let has_unreported_reset = socket.send_error.take().is_some();
        let was_finished = socket.is_finished();
        socket.peer = Peer::Reset;
        if is_reported {
            (socket.is_read_shut, socket.is_write_shut) = (true, true);
        } else if !was_finished || has_unreported_reset {
            socket.error =
                Some(if socket.has_received_end { libc::EPIPE } else { libc::ECONNRESET });
            (socket.is_read_shut, socket.is_write_shut) = (true, true);
            self.notify_watchers(id, STATE_CHANGE);
        }
        self.wake_lingering_close(id);
    }
}

impl Context<'_> {
    pub fn handle_listen(&mut self, descriptor: i32) -> SyscallResult {
        let id = self.kernel.get_socket_file(descriptor)?;
        let socket = self.kernel.get_socket(id);
        check_condition(socket.kind != Kind::Datagram, EOPNOTSUPP)?;
        check_condition(
            socket.peer == Peer::None
                && !socket.is_connecting
                && socket.local != Address::Unix(ByteBuf::new()),
            EINVAL,
        )?;
        self.kernel.check_port_conflicts(id)?;
        self.kernel.bind_implicitly(id)?;
        self.kernel.get_socket_mut(id).accept_queue.get_or_insert_default();
        self.announce_receiver(id);
        self.report_unreachable_socket(id);
        Ok(0)
    }

    /// Resets the connections in the accept queue of socket `id`, and removes the queue.
    pub(super) fn stop_listening(&mut self, id: FileId) {
        for connection in self.kernel.get_socket_mut(id).accept_queue.take().unwrap_or_default() {
            self.kernel.get_socket_mut(connection).options.set_abortive_close();
            self.release_file(connection);
        }
    }

    pub fn handle_accept(
        &mut self,
        descriptor: i32,
        address: u64,
        length_address: u64,
        flags: i32,
    ) -> SyscallResult {
        check_condition(flags & !(libc::SOCK_NONBLOCK | libc::SOCK_CLOEXEC) == 0, EINVAL)?;
        let listener = self.kernel.get_socket_file(descriptor)?;
        let new_descriptor = self.kernel.find_free_descriptor(0)?;
        let socket = self.kernel.get_socket(listener);
        check_condition(socket.kind != Kind::Datagram, EOPNOTSUPP)?;
        let Some(&id) = socket.accept_queue.as_ref().ok_or(EINVAL)?.front() else {
            check_condition(!socket.is_read_shut, EINVAL)?;
            return Err(self.block_on_socket(listener, READABLE, 0));
        };
        if address != 0
            && let Some(remote) = &self.kernel.get_socket(id).remote
        {
            self.write_address(
                &RawAddress::encode_address(socket.domain, remote),
                address,
                length_address,
            )?;
        }
        self.kernel.get_socket_mut(listener).accept_queue.get_or_insert_default().pop_front();
        self.kernel.files[id].flags |= flags & libc::SOCK_NONBLOCK;
        if let Peer::Player(player) = self.kernel.get_socket(id).peer
            && self.kernel.machine_version >= MachineVersion::Third
        {
            self.guest.emit_output(&Output::Accepted { player });
        }
        Ok(self.kernel.install_descriptor(new_descriptor, id, flags))
    }

    pub fn handle_connect(&mut self, descriptor: i32, address: u64, length: i32) -> SyscallResult {
        let id = self.kernel.get_socket_file(descriptor)?;
        let raw = self.read_address(address, length)?;
        let socket = self.kernel.get_socket(id);
        match (socket.kind, socket.domain) {
            (Kind::Datagram, _) => self.connect_datagram_socket(id, &raw),
            (_, Domain::Unix) => self.connect_unix_socket(id, &raw),
            _ => self.connect_tcp_socket(id, &raw),
        }
        .map(|()| 0)
    }

    fn connect_unix_socket(&mut self, id: FileId, raw: &RawAddress) -> SyscallResult<()> {
        let listener = self.find_unix_receiver(id, raw.decode_unix_name()?)?;
        check_condition(self.kernel.has_accept_capacity(listener), ECONNREFUSED)?;
        let socket = self.kernel.get_socket(id);
        check_condition(socket.peer == Peer::None, EISCONN)?;
        check_condition(socket.accept_queue.is_none(), EINVAL)?;
        let accepted =
            self.kernel.queue_connection(listener, self.kernel.get_socket(listener).local.clone());
        self.kernel.link_sockets(id, accepted);
        Ok(())
    }

    /// Connects at once within the match. A non-blocking socket still gets `EINPROGRESS` first, as on Linux.
    fn connect_tcp_socket(&mut self, id: FileId, raw: &RawAddress) -> SyscallResult<()> {
        let socket = self.kernel.get_socket_mut(id);
        if let Peer::Connecting(_) = socket.peer {
            return Err(self.wait_for_connection(id, Failure::Errno(libc::EALREADY)));
        }
        if socket.is_connecting {
            return self.finish_tcp_connect(id);
        }
        check_condition(socket.peer == Peer::None && socket.accept_queue.is_none(), EISCONN)?;
        check_condition(
            socket.domain == Domain::Ipv4 || raw.get_family()? != libc::AF_INET,
            EINVAL,
        )?;
        let destination = socket.decode_destination(raw)?;
        let target = self.kernel.find_target(Transport::Tcp, destination);
        if target.is_none() && !self.kernel.is_local_destination(Transport::Tcp, destination) {
            return self.reject_address(Transport::Tcp, destination);
        }
        self.kernel.bind_implicitly(id)?;
        if let Some(target) = target {
            return self.connect_outbound(id, target);
        }
        let source = self.kernel.get_socket(id).select_source(destination.ip());
        let listener = self.kernel.find_ip_receiver(Transport::Tcp, source, destination);
        if let Some(listener) =
            listener.filter(|&listener| self.kernel.has_accept_capacity(listener))
        {
            self.kernel.get_socket_mut(id).local = Address::Ip(source);
            let accepted = self.kernel.queue_connection(listener, Address::Ip(destination));
            self.kernel.link_sockets(id, accepted);
            self.kernel.notify_watchers(id, STATE_CHANGE);
        } else {
            if listener.is_none() {
                self.report_unknown_address(Transport::Tcp, destination);
            }
            self.kernel.reset_connection(id);
            self.kernel.get_socket_mut(id).error = Some(libc::ECONNREFUSED);
        }
        if self.kernel.files[id].is_nonblocking() {
            self.kernel.get_socket_mut(id).is_connecting = true;
            return Err(EINPROGRESS);
        }
        self.finish_tcp_connect(id)
    }

    /// Returns the result of a connection attempt. After a refusal the socket can connect again.
    fn finish_tcp_connect(&mut self, id: FileId) -> SyscallResult<()> {
        let socket = self.kernel.get_socket_mut(id);
        socket.is_connecting = false;
        if socket.remote.is_some() {
            return Ok(());
        }
        (socket.peer, socket.is_read_shut, socket.is_write_shut) = (Peer::None, false, false);
        socket.take_error().and(Err(Failure::Errno(libc::ECONNABORTED)))
    }

    pub fn handle_shutdown(&mut self, descriptor: i32, direction: i32) -> SyscallResult {
        let id = self.kernel.get_socket_file(descriptor)?;
        check_condition((libc::SHUT_RD..=libc::SHUT_RDWR).contains(&direction), EINVAL)?;
        let (shuts_read, shuts_write) = (direction != libc::SHUT_WR, direction != libc::SHUT_RD);
        let socket = self.kernel.get_socket_mut(id);
        if socket.is_tcp() && socket.peer == Peer::None {
            check_condition(socket.accept_queue.is_some(), ENOTCONN)?;
            if shuts_read {
                self.stop_listening(id);
                self.kernel.notify_watchers(id, STATE_CHANGE);
            }
            return Ok(0);
        }
        if let Peer::Connecting(request) = socket.peer {
            self.close_stream(request, true);
            self.kernel.reset_connection(id);
            return Ok(0);
        }
        let is_connected =
            socket.domain == Domain::Unix || socket.remote.is_some() && !socket.is_finished();
        let ends_stream = shuts_write && !socket.is_write_shut;
        socket.is_connecting &= !is_connected;
        socket.is_read_shut |= shuts_read;
        socket.is_write_shut |= shuts_write;
        match socket.peer {
            Peer::Player(player) if ends_stream => {
                self.guest.emit_output(&Output::UpdateEnd { player })
            }
            Peer::Backend(request) if ends_stream => self.send_stream_end(request),
            Peer::Local(peer) if socket.is_tcp() && ends_stream => self.kernel.receive_end(peer),
            Peer::Local(peer) if !socket.is_tcp() && socket.kind != Kind::Datagram => {
                let peer_socket = self.kernel.get_socket_mut(peer);
                peer_socket.is_read_shut |= shuts_write;
                peer_socket.is_write_shut |= shuts_read;
                self.kernel.notify_watchers(peer, STATE_CHANGE);
            }
            _ => {}
        }
        self.kernel.notify_watchers(id, STATE_CHANGE);
        check_condition(is_connected, ENOTCONN).map(|()| 0)
    }

    /// Tells the peer of socket `id`, which is being destroyed.
    pub(super) fn close_connection(&mut self, id: FileId) {
        self.kernel.remove_pending_reset(id);
        let socket = self.kernel.get_socket(id);
        let has_abortive_close = socket.options.has_abortive_close();
        let is_abortive = !socket.inbox.is_empty() || has_abortive_close;
        let (peer, is_tcp) = (socket.peer, socket.is_tcp());
        self.kernel.get_socket_mut(id).inbox.bytes.free_overflow(self.guest);
        match peer {
            // A game sends until it sees the end, so unread input does not cost it the end of its stream.
            Peer::Player(player) => self.close_player(player, has_abortive_close),
            Peer::Connecting(request) | Peer::Backend(request) => {
                self.close_stream(request, is_abortive)
            }
            Peer::Local(peer) if is_tcp && is_abortive => self.kernel.reset_connection(peer),
            Peer::Local(peer) => {
                let peer_socket = self.kernel.get_socket_mut(peer);
                peer_socket.peer = Peer::Closed;
                if !peer_socket.is_tcp() {
                    peer_socket.is_write_shut = true;
                    peer_socket.error = is_abortive.then_some(libc::ECONNRESET);
                }
                self.kernel.receive_end(peer);
            }
            _ => {}
        }
    }
}
