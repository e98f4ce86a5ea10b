//! Local addresses: `bind`, ephemeral ports, and the choice of the socket that traffic reaches.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use serde_bytes::ByteBuf;
use understudy_protocol::log::MachineVersion;
use understudy_protocol::output::{MAX_UNREACHABLE_PORT_COUNT, Output};
use understudy_protocol::program::{Port, Transport};

use super::address::Address;
use super::socket::{Domain, Socket};
use crate::context::Context;
use crate::failure::*;
use crate::fs::node::NodeKind;
use crate::fs::resolve::LastComponent;
use crate::identity::{INTERFACE_IPV4, INTERFACE_IPV6};
use crate::kernel::Kernel;
use crate::open_file::FileId;

pub(super) const FIRST_EPHEMERAL_PORT: u32 = 32_768;
pub(super) const EPHEMERAL_PORT_COUNT: u32 = 28_232;

pub(super) fn get_interface_ip(is_ipv6: bool) -> IpAddr {
    if is_ipv6 { INTERFACE_IPV6.into() } else { INTERFACE_IPV4.into() }
}

pub(super) fn get_loopback_ip(is_ipv6: bool) -> IpAddr {
    if is_ipv6 { Ipv6Addr::LOCALHOST.into() } else { Ipv4Addr::LOCALHOST.into() }
}

impl Socket {
    /// Returns whether the local address covers IPv6 or, for `false`, IPv4 traffic.
    pub(super) fn accepts_family(&self, is_ipv6: bool) -> bool {
        let ip = self.get_local_ip_address().ip();
        ip.is_ipv6() == is_ipv6 || ip == Ipv6Addr::UNSPECIFIED && !self.options.is_ipv6_only()
    }

    /// Returns the local address, which connecting narrows from a wildcard to the source address.
    pub(super) fn get_effective_address(&self) -> SocketAddr {
        self.get_remote_ip_address()
            .map_or(self.get_local_ip_address(), |remote| self.select_source(remote.ip()))
    }

    fn accepts_destination(&self, ip: IpAddr) -> bool {
        let local_ip = self.get_effective_address().ip();
        local_ip == ip || local_ip.is_unspecified() && self.accepts_family(ip.is_ipv6())
    }

    /// Returns the source address of traffic to `destination`.
    pub(super) fn select_source(&self, destination: IpAddr) -> SocketAddr {
        let mut source = self.get_local_ip_address();
        if source.ip().is_unspecified() {
            let select_ip =
                if destination.is_loopback() { get_loopback_ip } else { get_interface_ip };
            source.set_ip(select_ip(destination.is_ipv6()));
        }
        source
    }

    /// Returns the port of an IP socket, or `None` if it is not bound.
    pub(super) fn get_port(&self) -> Option<Port> {
        Some(Port { transport: self.get_transport()?, number: self.get_local_ip_address().port() })
            .filter(|port| port.number != 0)
    }

    /// Returns whether new traffic can reach a bound IP socket.
    pub(super) fn is_receiving(&self) -> bool {
        !self.is_tcp() || self.accept_queue.is_some()
    }

    fn conflicts_with_socket(&self, other: &Self) -> bool {
        let covers_socket = |first: &Self, second: &Self| {
            first.accepts_destination(second.get_effective_address().ip())
                || first.get_effective_address().ip().is_unspecified()
                    && first.accepts_family(false)
                    && second.accepts_family(false)
        };
        let do_both_set = |name| {
            [self, other].iter().all(|socket| socket.options.is_enabled((libc::SOL_SOCKET, name)))
        };
        let is_shared = do_both_set(libc::SO_REUSEPORT)
            || do_both_set(libc::SO_REUSEADDR) && other.accept_queue.is_none();
        (covers_socket(self, other) || covers_socket(other, self)) && !is_shared
    }
}

impl Kernel {
    /// Returns whether the program has yet to listen on one of its declared ports.
    pub fn has_unopened_port(&self) -> bool {
        self.network.declared_ports.values().any(|is_announced| !is_announced)
    }

    /// Returns whether the program has listened on any declared port.
    pub fn has_opened_port(&self) -> bool {
        self.network.declared_ports.values().any(|is_announced| *is_announced)
    }

    pub(super) fn get_bound_sockets(&self, port: Port) -> &[FileId] {
        self.network.bindings.get(&port).map_or(&[], Vec::as_slice)
    }

    /// Returns whether `destination` is an address of the match itself. Any address can be bound,
    /// since a configuration may name that of the real host, and it is local while it is bound.
    pub(super) fn is_local_destination(
        &self,
        transport: Transport,
        destination: SocketAddr,
    ) -> bool {
        let ip = destination.ip();
        let mut sockets =
            self.get_bound_sockets(Port { transport, number: destination.port() }).iter();
        ip.is_loopback()
            || ip == get_interface_ip(ip.is_ipv6())
            || sockets.any(|&id| self.get_socket(id).get_local_ip_address().ip() == ip)
    }

    /// Returns the receiving socket of `port` with the highest rank. `flow` selects among the equal
    /// members of an `SO_REUSEPORT` group; otherwise the last one bound wins.
    pub(super) fn select_socket(
        &self,
        port: Port,
        flow: u32,
        rank_socket: impl Fn(&Socket) -> Option<u8>,
    ) -> Option<FileId> {
        let get_rank = |id: FileId| {
            Some(self.get_socket(id)).filter(|socket| socket.is_receiving()).and_then(&rank_socket)
        };
        let sockets = self.get_bound_sockets(port);
        if let &[id] = sockets {
            return get_rank(id).map(|_| id);
        }
        let (rank, last) = sockets
            .iter()
            .filter_map(|&id| Some((get_rank(id)?, id)))
            .max_by_key(|&(rank, _)| rank)?;
        if !self.get_socket(last).options.is_enabled((libc::SOL_SOCKET, libc::SO_REUSEPORT)) {
            return Some(last);
        }
        let mut group = sockets.iter().copied().filter(|&id| get_rank(id) == Some(rank));
        group.nth(flow as usize % group.clone().count())
    }

    /// Returns the socket that local traffic from `source` to `destination` reaches.
    pub(super) fn find_ip_receiver(
        &self,
        transport: Transport,
        source: SocketAddr,
        destination: SocketAddr,
    ) -> Option<FileId> {
        self.select_socket(
            Port { transport, number: destination.port() },
            source.port().into(),
            |socket| {
                let remote = socket.get_remote_ip_address();
                let is_exact = socket.get_effective_address().ip() == destination.ip();
                let is_match = socket.accepts_destination(destination.ip())
                    && remote.is_none_or(|remote| remote == source);
                is_match.then_some(
                    u8::from(is_exact) << 2
                        | u8::from(remote.is_some()) << 1
                        | u8::from(socket.domain == Domain::Ipv4),
                )
            },
        )
    }

    pub(super) fn check_port_conflicts(&self, id: FileId) -> SyscallResult<()> {
        let socket = self.get_socket(id);
        let others = socket.get_port().map_or(&[][..], |port| self.get_bound_sockets(port));
        let has_conflict = others
            .iter()
            .any(|&other| other != id && socket.conflicts_with_socket(self.get_socket(other)));
        check_condition(!has_conflict, EADDRINUSE)
    }

    fn count_allocation(&mut self) -> u32 {
        self.network.allocation_count = self.network.allocation_count.wrapping_add(1);
        self.network.allocation_count
    }

    fn allocate_port(&mut self, transport: Transport) -> SyscallResult<u16> {
        for _ in 0..EPHEMERAL_PORT_COUNT {
            let port = Port {
                transport,
                number: (FIRST_EPHEMERAL_PORT + self.count_allocation() % EPHEMERAL_PORT_COUNT)
                    as u16,
            };
            if !self.network.bindings.contains_key(&port)
                && !self.network.declared_ports.contains_key(&port)
                && !self.network.outbound.has_destination_port(port.number)
            {
                return Ok(port.number);
            }
        }
        Err(EADDRINUSE)
    }

    pub(super) fn bind_ip_socket(
        &mut self,
        id: FileId,
        transport: Transport,
        mut address: SocketAddr,
    ) -> SyscallResult<()> {
        if address.port() == 0 {
            address.set_port(self.allocate_port(transport)?);
        }
        let previous = std::mem::replace(&mut self.get_socket_mut(id).local, Address::Ip(address));
        self.check_port_conflicts(id).inspect_err(|_| self.get_socket_mut(id).local = previous)?;
        self.network
            .bindings
            .entry(Port { transport, number: address.port() })
            .or_default()
            .push(id);
        Ok(())
    }

    /// Gives socket `id` an ephemeral port if it is an IP socket without a port.
    pub(super) fn bind_implicitly(&mut self, id: FileId) -> SyscallResult<()> {
        let socket = self.get_socket(id);
        match socket.get_transport() {
            Some(transport) if socket.get_port().is_none() => {
                self.bind_ip_socket(id, transport, socket.get_local_ip_address())
            }
            _ => Ok(()),
        }
    }
}

impl Context<'_> {
    pub fn handle_bind(&mut self, descriptor: i32, address: u64, length: i32) -> SyscallResult {
        let id = self.kernel.get_socket_file(descriptor)?;
        let raw = self.read_address(address, length)?;
        let process_id = self.kernel.process.get_selected_id();
        let socket = self.kernel.get_socket_mut(id);
        if let Some(transport) = socket.get_transport() {
            check_condition(
                socket.domain == Domain::Ipv4 || raw.get_family()? != libc::AF_INET,
                EINVAL,
            )?;
            let address = raw.decode_ip_address(socket.domain)?;
            check_condition(
                socket.get_port().is_none() && socket.accepts_family(address.is_ipv6()),
                EINVAL,
            )?;
            self.kernel.bind_ip_socket(id, transport, address)?;
            self.announce_receiver(id);
            if address.port() != 0 {
                self.report_unreachable_socket(id);
            }
        } else if socket.domain == Domain::Unix {
            self.bind_unix_socket(id, raw.decode_unix_name()?)?;
        } else {
            socket.local = Address::Netlink(process_id);
        }
        Ok(0)
    }

    /// Lets players reach socket `id` if it receives on a declared port.
    pub(super) fn announce_receiver(&mut self, id: FileId) {
        let socket = self.kernel.get_socket(id);
        if let Some(port) = socket.get_port().filter(|_| socket.is_receiving())
            && let Some(is_announced) = self.kernel.network.declared_ports.get_mut(&port)
        {
            if !std::mem::replace(is_announced, true) {
                self.guest.emit_output(&Output::Listening(port));
            }
            let datagrams = self.kernel.network.undelivered_datagrams.take_messages();
            self.kernel.redeliver_inputs(datagrams);
            self.kernel.reroute_large_backlogs(port);
        }
    }

    /// Reports socket `id` if it waits for traffic from outside on a port that players cannot join.
    ///
    /// Clients bind ephemeral UDP ports too, so such a port counts only once the program asks for its
    /// number, which it needs to tell a player.
    pub(super) fn report_unreachable_socket(&mut self, id: FileId) {
        let socket = self.kernel.get_socket(id);
        let Some(port) = socket.get_port() else { return };
        let network = &self.kernel.network;
        if self.kernel.machine_version > MachineVersion::First
            && socket.is_receiving()
            && socket.remote.is_none()
            && !socket.get_local_ip_address().ip().is_loopback()
            && !network.declared_ports.contains_key(&port)
            && !network.unreachable_ports.contains(&port)
            && network.unreachable_ports.len() < MAX_UNREACHABLE_PORT_COUNT
        {
            self.kernel.network.unreachable_ports.push(port);
            self.guest.emit_output(&Output::Unreachable(port));
        }
    }

    fn bind_unix_socket(&mut self, id: FileId, name: &[u8]) -> SyscallResult<()> {
        check_condition(self.kernel.get_socket(id).local == Address::Unix(ByteBuf::new()), EINVAL)?;
        let name = match name {
            [] => ByteBuf::from(format!("\0{:05x}", self.kernel.count_allocation() & 0xf_ffff)),
            name => ByteBuf::from(name),
        };
        if name[0] == 0 {
            let key = (self.kernel.get_socket(id).kind, name.clone());
            check_condition(!self.kernel.network.abstract_names.contains_key(&key), EADDRINUSE)?;
            self.kernel.network.abstract_names.insert(key, id);
        } else {
            let location = self.resolve_path(libc::AT_FDCWD, &name, LastComponent::Entry)?;
            check_condition(location.node.is_none(), EADDRINUSE)?;
            let node = self.create_entry(&location, NodeKind::Socket(Some(id)), 0o777)?;
            self.kernel.file_system.nodes[node].reference_count += 1;
            self.kernel.get_socket_mut(id).bound_node = Some(node);
        }
        self.kernel.get_socket_mut(id).local = Address::Unix(name);
        Ok(())
    }

    /// Returns the Unix socket that is bound to `name` and has the same type as socket `id`.
    pub(super) fn find_unix_receiver(&mut self, id: FileId, name: &[u8]) -> SyscallResult<FileId> {
        let kind = self.kernel.get_socket(id).kind;
        let receiver = if *name.first().ok_or(EINVAL)? == 0 {
            self.kernel.network.abstract_names.get(&(kind, ByteBuf::from(name))).copied()
        } else {
            let node = self
                .resolve_path(libc::AT_FDCWD, name, LastComponent::Follow)?
                .node
                .ok_or(ENOENT)?;
            self.kernel.file_system.check_access(node, libc::W_OK)?;
            let node = &self.kernel.file_system.nodes[node];
            if let NodeKind::Socket(socket) = node.kind { socket } else { None }
        };
        let receiver = receiver.ok_or(ECONNREFUSED)?;
        check_condition(self.kernel.get_socket(receiver).kind == kind, EPROTOTYPE)
            .map(|()| receiver)
    }

    pub(super) fn unbind_socket(&mut self, id: FileId) {
        let socket = self.kernel.get_socket_mut(id);
        let (port, domain, bound_node) =
            (socket.get_port(), socket.domain, socket.bound_node.take());
        let network = &mut self.kernel.network;
        if let Some(port) = port
            && let Some(sockets) = network.bindings.get_mut(&port)
        {
            sockets.retain(|&other| other != id);
            if sockets.is_empty() {
                network.bindings.remove(&port);
            }
        }
        if domain == Domain::Unix {
            network.abstract_names.retain(|_, other| *other != id);
        }
        if let Some(node) = bound_node {
            self.kernel.file_system.nodes[node].kind = NodeKind::Socket(None);
            self.release_node(node);
        }
    }
}
