//! The messages between a browser and a relay: the address of an agent, then one packet to or from it.

use std::net::SocketAddr;

use super::MAX_PACKET_BYTES;
use super::wire::{Reader, Writer};

/// The WebSocket subprotocol.
pub const TUNNEL_SUBPROTOCOL: &str = "understudy.1";

/// An IPv6 address with its family and its port, and the largest packet.
pub const MAX_TUNNEL_MESSAGE_BYTES: usize = 19 + MAX_PACKET_BYTES;

/// Returns the message for `packet` from `agent`. It has at most [`MAX_PACKET_BYTES`].
pub fn encode_tunnel_message(agent: SocketAddr, packet: &[u8]) -> Vec<u8> {
    let mut buffer = [0; MAX_TUNNEL_MESSAGE_BYTES];
    let mut writer = Writer::new(&mut buffer);
    writer.write_optional_address(Some(agent));
    writer.write_bytes(packet);
    writer.get_written().to_vec()
}

/// Returns the agent and the packet of `message`.
pub fn decode_tunnel_message(message: &[u8]) -> Option<(SocketAddr, &[u8])> {
    let mut reader = Reader::new(message);
    let agent = reader.read_optional_address()??;
    Some((agent, reader.get_remainder()))
}
