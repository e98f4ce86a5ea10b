//! The destination of outgoing UDP packets.

use std::net::SocketAddr;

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
