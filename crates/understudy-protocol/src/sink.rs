//! The destination of outgoing UDP packets.

use std::net::SocketAddr;

/// The smallest path MTU that is supported, for IPv4 and IPv6. It is the minimum of IPv6.
const MIN_PATH_MTU: usize = 1280;
const IPV6_HEADER_BYTES: usize = 40;

/// The largest UDP payload that every supported path carries without fragmentation.
pub const BASE_PACKET_BYTES: usize = MIN_PATH_MTU - IPV6_HEADER_BYTES - 8;

/// The largest TCP segment that every supported path carries, as a value of `TCP_MAXSEG`.
pub const BASE_SEGMENT_BYTES: u32 = (MIN_PATH_MTU - IPV6_HEADER_BYTES - 20) as u32;

/// Accepts outgoing UDP packets. Like the network, it may drop them.
pub trait PacketSink {
    /// Sends or queues `packet`, which is one UDP payload.
    fn send_packet(&mut self, destination: SocketAddr, packet: &[u8]);
}

impl PacketSink for Vec<(SocketAddr, Vec<u8>)> {
    fn send_packet(&mut self, destination: SocketAddr, packet: &[u8]) {
        self.push((destination, packet.to_vec()));
    }
}
