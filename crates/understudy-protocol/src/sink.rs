//! The destination of outgoing UDP packets, and the size that reaches it.

use std::net::{IpAddr, SocketAddr};

/// The smallest path MTU that is supported, for IPv4 and IPv6. It is the minimum of IPv6.
const MIN_PATH_MTU: usize = 1280;
const IPV6_HEADER_BYTES: usize = 40;

/// The largest UDP payload that every supported path carries without fragmentation.
pub const BASE_PACKET_BYTES: usize = MIN_PATH_MTU - IPV6_HEADER_BYTES - 8;

/// The largest TCP segment that every supported path carries, as a value of `TCP_MAXSEG`.
pub const BASE_SEGMENT_BYTES: u32 = (MIN_PATH_MTU - IPV6_HEADER_BYTES - 20) as u32;

/// The two ends of a UDP packet, as seen from this host. Stateful firewalls, NATs and connected
/// sockets admit a reply only if it has the same ends as the request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct UdpPath {
    /// The source of a received packet, or the destination of a sent one.
    pub remote_address: SocketAddr,
    /// The address of this host on a socket that is bound to a wildcard. `None` leaves the choice to
    /// the socket.
    pub local_ip: Option<IpAddr>,
}

impl From<SocketAddr> for UdpPath {
    fn from(remote_address: SocketAddr) -> Self {
        Self { remote_address, local_ip: None }
    }
}

/// Accepts outgoing UDP packets. Like the network, it may drop them.
pub trait PacketSink {
    /// Sends or queues `packet`, which is one UDP payload.
    fn send_packet(&mut self, destination: SocketAddr, packet: &[u8]);

    /// Like [`Self::send_packet`], from the local address of `path`. A sink that has only one local
    /// address needs no implementation of its own.
    fn send_on_path(&mut self, path: UdpPath, packet: &[u8]) {
        self.send_packet(path.remote_address, packet);
    }

    /// Like [`Self::send_on_path`], for a receiver that accepts [bundles](crate::player::bundle).
    fn send_to_relay(&mut self, path: UdpPath, packet: &[u8]) {
        self.send_on_path(path, packet);
    }
}

impl PacketSink for Vec<(SocketAddr, Vec<u8>)> {
    fn send_packet(&mut self, destination: SocketAddr, packet: &[u8]) {
        self.push((destination, packet.to_vec()));
    }
}
