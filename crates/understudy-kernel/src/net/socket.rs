//! The state, creation, readiness and destruction of sockets.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use understudy_protocol::gateway::RequestId;
use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::prefetch::PrefetchList;
use understudy_protocol::program::Transport;

use super::address::{Address, RawAddress};
use super::inbox::Inbox;
use super::input_backlog::InputBacklog;
use super::input_memory::RemoteSender;
use super::options::Options;
use super::pending_reset::PendingReset;
use crate::context::Context;
use crate::credentials::Credentials;
use crate::failure::*;
use crate::fs::node::NodeId;
use crate::kernel::Kernel;
use crate::open_file::{FileId, Object};
use crate::readiness::{ERROR, HANGUP, READ_HANGUP, READABLE, WRITABLE, select_events};

const SOCKET_FLAGS: i32 = libc::SOCK_NONBLOCK | libc::SOCK_CLOEXEC;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Domain {
    Ipv4,
    Ipv6,
    Unix,
    Netlink,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Kind {
    Stream,
    Datagram,
    SequencedPacket,
}

/// The other end of a connection or of a connected Unix datagram socket.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Peer {
    None,
    Local(FileId),
    Player(PlayerIndex),
    /// The gateway has not established this outbound connection yet.
    Connecting(RequestId),
    /// An outbound connection.
    Backend(RequestId),
    /// The player has left, before machine version 3. The connection is reset once the inbox is empty.
    Departed,
    /// The local peer has been closed.
    Closed,
    /// The TCP connection has been reset.
    Reset,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Socket {
    pub(super) domain: Domain,
    pub(super) kind: Kind,
    pub(super) local: Address,
    pub(super) remote: Option<Address>,
    pub(super) peer: Peer,
    /// The node of the path that a Unix socket is bound to.
    pub(super) bound_node: Option<NodeId>,
    /// The connections that wait for `accept`, if the socket listens.
    pub(super) accept_queue: Option<VecDeque<FileId>>,
    pub(super) inbox: Inbox,
    pub(super) input_backlog: InputBacklog,
    pub(super) remote_sender: Option<RemoteSender>,
    /// Whether unread bytes of a player were dropped at the bound on the memory of inputs.
    pub(super) has_discarded_input: bool,
    /// The value of `SO_ERROR`.
    pub(super) error: Option<i32>,
    /// Before machine version 5, the error of the next write to a player that refuses updates.
    pub(super) send_error: Option<i32>,
    /// From machine version 5, present between the refusal of updates and the leave of a player.
    pub(super) pending_reset: Option<PendingReset>,
    pub(super) is_read_shut: bool,
    pub(super) is_write_shut: bool,
    /// Whether a TCP peer has shut down its sending direction.
    pub(super) has_received_end: bool,
    /// Whether `connect` returned `EINPROGRESS` and has not been called since.
    pub(super) is_connecting: bool,
    /// Whether `close` has removed the last descriptor, and waits for acknowledgements.
    pub(super) is_lingering: bool,
    /// The bytes that were unacknowledged when the player left or the outbound connection failed.
    pub(super) undelivered_byte_count: usize,
    pub(super) options: Options,
    /// The process, user and group that have created the socket, and those of its local peer if it has had one.
    pub(super) identity: [u32; 3],
    pub(super) peer_identity: [u32; 3],
}

impl Socket {
    pub(super) fn new(domain: Domain, kind: Kind, identity: [u32; 3]) -> Self {
        let local = match domain {
            Domain::Ipv4 => Address::Ip((Ipv4Addr::UNSPECIFIED, 0).into()),
            Domain::Ipv6 => Address::Ip((Ipv6Addr::UNSPECIFIED, 0).into()),
            Domain::Unix => Address::Unix(ByteBuf::new()),
            Domain::Netlink => Address::Netlink(0),
        };
        Self {
            domain,
            kind,
            local,
            remote: None,
            peer: Peer::None,
            bound_node: None,
            accept_queue: None,
            inbox: Inbox::default(),
            input_backlog: InputBacklog::default(),
            remote_sender: None,
            has_discarded_input: false,
            error: None,
            send_error: None,
            pending_reset: None,
            is_read_shut: false,
            is_write_shut: false,
            has_received_end: false,
            is_connecting: false,
            is_lingering: false,
            undelivered_byte_count: 0,
            options: Options::default(),
            identity,
            peer_identity: identity,
        }
    }

    /// Returns the transport of an IP socket.
    pub(super) fn get_transport(&self) -> Option<Transport> {
        let transport = if self.kind == Kind::Stream { Transport::Tcp } else { Transport::Udp };
        matches!(self.domain, Domain::Ipv4 | Domain::Ipv6).then_some(transport)
    }

    pub(super) fn is_tcp(&self) -> bool {
        self.get_transport() == Some(Transport::Tcp)
    }

    pub fn is_reachable_by_players(&self) -> bool {
        self.get_transport().is_some() && !matches!(self.peer, Peer::Local(_))
    }

    /// Returns the local address of an IP socket. Its port is 0 before the socket is bound.
    #[inline(always)]
    pub(super) fn get_local_ip_address(&self) -> SocketAddr {
        match self.local {
            Address::Ip(address) => address,
            _ => unreachable!("the caller has checked that the socket is an IP socket"),
        }
    }

    pub(super) fn get_remote_ip_address(&self) -> Option<SocketAddr> {
        match self.remote {
            Some(Address::Ip(address)) => Some(address),
            _ => None,
        }
    }

    /// Returns whether a TCP connection has ended in both directions.
    pub(super) fn is_finished(&self) -> bool {
        self.peer == Peer::Reset
            || self.has_received_end && self.is_write_shut
            || self.has_reported_reset()
    }

    pub(super) fn has_closed_input(&self) -> bool {
        self.is_read_shut || self.has_reported_reset()
    }

    pub(super) fn has_closed_output(&self) -> bool {
        self.is_write_shut || self.has_reported_reset()
    }

    /// Fails with the pending error, which it clears.
    pub(super) fn take_error(&mut self) -> SyscallResult<()> {
        self.error.take().map_or(Ok(()), |errno| Err(Failure::Errno(errno)))
    }

    pub fn list_working_set(&self, list: &mut PrefetchList) {
        list.add_value(self);
        self.inbox.bytes.list_working_set(list);
        list.add_slice(self.inbox.envelopes.as_slices().0);
    }

    pub fn count_readable_bytes(&self) -> SyscallResult {
        check_condition(self.accept_queue.is_none(), EINVAL)?;
        Ok(match self.kind {
            Kind::Datagram => self.inbox.envelopes.front().map_or(0, |envelope| envelope.length),
            _ => self.inbox.count_unread_bytes(),
        })
    }
}

/// Checks the arguments of `socket` and `socketpair`. `kind` has no flags.
fn decode_socket_type(family: i32, kind: i32, protocol: i32) -> SyscallResult<(Domain, Kind)> {
    let domain = match family {
        libc::AF_INET => Domain::Ipv4,
        libc::AF_INET6 => Domain::Ipv6,
        libc::AF_UNIX => Domain::Unix,
        libc::AF_NETLINK => Domain::Netlink,
        _ => return Err(EAFNOSUPPORT),
    };
    let (kind, expected_protocol) = match (domain, kind) {
        (Domain::Netlink, libc::SOCK_RAW | libc::SOCK_DGRAM) => {
            (Kind::Datagram, libc::NETLINK_ROUTE)
        }
        (Domain::Unix, libc::SOCK_STREAM) => (Kind::Stream, libc::PF_UNIX),
        (Domain::Unix, libc::SOCK_DGRAM | libc::SOCK_RAW) => (Kind::Datagram, libc::PF_UNIX),
        (Domain::Unix, libc::SOCK_SEQPACKET) => (Kind::SequencedPacket, libc::PF_UNIX),
        (Domain::Ipv4 | Domain::Ipv6, libc::SOCK_STREAM) => (Kind::Stream, libc::IPPROTO_TCP),
        (Domain::Ipv4 | Domain::Ipv6, libc::SOCK_DGRAM) => (Kind::Datagram, libc::IPPROTO_UDP),
        (Domain::Ipv4 | Domain::Ipv6, libc::SOCK_RAW) => return Err(EPERM),
        _ => return Err(ESOCKTNOSUPPORT),
    };
    check_condition(protocol == 0 || protocol == expected_protocol, EPROTONOSUPPORT)?;
    Ok((domain, kind))
}

impl Kernel {
    /// Returns the file of `descriptor`, which must be a socket.
    pub(super) fn get_socket_file(&self, descriptor: i32) -> SyscallResult<FileId> {
        let id = self.get_file(descriptor)?;
        check_condition(matches!(self.files[id].object, Object::Socket(_)), ENOTSOCK).map(|()| id)
    }

    fn create_socket(&self, domain: Domain, kind: Kind) -> Object {
        let Credentials { user_ids, group_ids, .. } = self.get_credentials();
        let identity = [self.process.get_selected_id(), user_ids.effective, group_ids.effective];
        Object::Socket(Box::new(Socket::new(domain, kind, identity)))
    }

    #[inline(always)]
    pub(super) fn get_socket(&self, id: FileId) -> &Socket {
        match &self.files[id].object {
            Object::Socket(socket) => socket,
            _ => unreachable!("the caller has checked that the file is a socket"),
        }
    }

    #[inline(always)]
    pub(super) fn get_socket_mut(&mut self, id: FileId) -> &mut Socket {
        match &mut self.files[id].object {
            Object::Socket(socket) => socket,
            _ => unreachable!("the caller has checked that the file is a socket"),
        }
    }

    pub(crate) fn expire_socket_timer(&mut self, id: FileId) {
        match self.get_socket(id) {
            Socket { kind: Kind::Datagram, .. } => self.refill_inbox(id),
            Socket { pending_reset: Some(_), .. } => self.expire_reset_timer(id),
            _ => self.expire_connection_attempt(id),
        }
    }

    pub(crate) fn get_socket_readiness(&self, socket: &Socket) -> u32 {
        if let Some(queue) = &socket.accept_queue {
            return select_events(!queue.is_empty() || socket.is_read_shut, READABLE);
        }
        let is_unconnected = socket.kind != Kind::Datagram && socket.peer == Peer::None;
        let (is_read_shut, is_write_shut) = (socket.has_closed_input(), socket.has_closed_output());
        select_events(self.has_enough_input(socket) || is_read_shut, READABLE)
            | select_events(is_read_shut, READ_HANGUP)
            | select_events(is_write_shut || self.is_socket_writable(socket), WRITABLE)
            | select_events(is_read_shut && is_write_shut || is_unconnected, HANGUP)
            | select_events(socket.error.is_some(), ERROR)
    }
}

impl Context<'_> {
    pub fn handle_socket(&mut self, family: i32, kind: i32, protocol: i32) -> SyscallResult {
        let (flags, kind) = (kind & SOCKET_FLAGS, kind & !SOCKET_FLAGS);
        let (domain, kind) = decode_socket_type(family, kind, protocol).inspect_err(|_| {
            // Go asks for Multipath TCP for every listener, and falls back to TCP.
            if protocol != libc::IPPROTO_MPTCP {
                self.report_unsupported(&format!(
                    "socket of family {family}, type {kind} and protocol {protocol}"
                ));
            }
        })?;
        self.kernel.open_anonymous_file(self.kernel.create_socket(domain, kind), flags)
    }

    pub fn handle_socketpair(
        &mut self,
        family: i32,
        kind: i32,
        protocol: i32,
        address: u64,
    ) -> SyscallResult {
        let flags = kind & SOCKET_FLAGS;
        let (domain, kind) = decode_socket_type(family, kind & !SOCKET_FLAGS, protocol)?;
        check_condition(domain == Domain::Unix, EOPNOTSUPP)?;
        let descriptors = self.reserve_descriptor_pair(address)?;
        let files = descriptors.map(|descriptor| {
            let file =
                self.kernel.create_anonymous_file(self.kernel.create_socket(domain, kind), flags);
            self.kernel.install_descriptor(descriptor, file, flags);
            file
        });
        self.kernel.link_sockets(files[0], files[1]);
        Ok(0)
    }

    pub fn handle_getsockname(
        &mut self,
        descriptor: i32,
        address: u64,
        length_address: u64,
    ) -> SyscallResult {
        let id = self.kernel.get_socket_file(descriptor)?;
        self.report_unreachable_socket(id);
        let socket = self.kernel.get_socket(id);
        let raw = match socket.get_transport() {
            Some(_) => RawAddress::encode_address(
                socket.domain,
                &Address::Ip(socket.get_effective_address()),
            ),
            None => RawAddress::encode_address(socket.domain, &socket.local),
        };
        self.write_address(&raw, address, length_address).map(|()| 0)
    }

    pub fn handle_getpeername(
        &mut self,
        descriptor: i32,
        address: u64,
        length_address: u64,
    ) -> SyscallResult {
        let socket = self.kernel.get_socket(self.kernel.get_socket_file(descriptor)?);
        let remote = socket.remote.as_ref().filter(|_| !socket.is_finished()).ok_or(ENOTCONN)?;
        self.write_address(
            &RawAddress::encode_address(socket.domain, remote),
            address,
            length_address,
        )
        .map(|()| 0)
    }

    pub fn close_socket(&mut self, id: FileId) {
        self.unbind_socket(id);
        self.stop_listening(id);
        match self.kernel.get_socket(id).kind {
            Kind::Datagram => {
                self.close_flows(id);
                self.kernel.close_datagram_socket(id);
            }
            _ => self.close_connection(id),
        }
        self.kernel.get_socket_mut(id).inbox.stored_bytes.free_overflow(self.guest);
    }
}
