//! Player packets that wait for the tick of their match. Handling them all then loads the sessions
//! into the cache once, and needs no advance of the replica for each read of the socket.

use understudy_protocol::player::packet::{PacketHeader, PacketType};
use understudy_protocol::prefetch::prefetch_value;
use understudy_protocol::sink::UdpPath;

/// The bounds on the packets of one match, above a tick of 2,000 inputs/s. A packet that would exceed
/// one is handled at once, after those that wait.
const MAX_PACKET_COUNT: usize = 128;
const MAX_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct DeferredPackets {
    /// Whether the replica advances soon, and needs no packet before then.
    pub is_enabled: bool,
    /// The source and length of each packet in `bytes`.
    packets: Vec<(UdpPath, usize)>,
    bytes: Vec<u8>,
}

impl DeferredPackets {
    /// Queues `packet` and returns true, unless it must be handled at once.
    pub fn try_push(&mut self, source: UdpPath, packet: &[u8]) -> bool {
        let can_wait = self.is_enabled
            && self.packets.len() < MAX_PACKET_COUNT
            && self.bytes.len() + packet.len() <= MAX_BYTES
            && PacketHeader::decode_bytes(packet)
                .is_some_and(|(header, _)| header.packet_type == PacketType::ClientData);
        if can_wait {
            self.packets.push((source, packet.len()));
            self.bytes.extend_from_slice(packet);
        }
        can_wait
    }

    pub fn is_empty(&self) -> bool {
        self.packets.is_empty()
    }

    pub fn prefetch_packets(&self) {
        prefetch_value(&self.packets[..]);
        prefetch_value(&self.bytes[..]);
    }

    /// Returns the source and content of each packet, in the order of arrival.
    pub fn iterate_packets(&mut self) -> impl Iterator<Item = (UdpPath, &mut [u8])> {
        let mut remainder = &mut self.bytes[..];
        self.packets
            .iter()
            .map_while(move |&(source, length)| Some((source, remainder.split_off_mut(..length)?)))
    }

    pub fn clear_packets(&mut self) {
        self.packets.clear();
        self.bytes.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_packet(packet_type: PacketType, length: usize) -> Vec<u8> {
        let mut packet = vec![1; length];
        packet[0] = (0..=u8::MAX)
            .find(|&byte| {
                packet[0] = byte;
                PacketHeader::decode_bytes(&packet)
                    .is_some_and(|(header, _)| header.packet_type == packet_type)
            })
            .unwrap();
        packet
    }

    #[test]
    fn keeps_only_data_packets_in_order_and_within_its_bounds() {
        let create_source =
            |port| UdpPath::from(std::net::SocketAddr::from(([127, 0, 0, 1], port)));
        for (length, expected_count) in [(100, MAX_PACKET_COUNT), (1_024, 16)] {
            let (mut queue, packet) =
                (DeferredPackets::default(), create_packet(PacketType::ClientData, length));
            assert!(!queue.try_push(create_source(0), &packet));
            queue.is_enabled = true;
            assert!(!queue.try_push(create_source(0), &create_packet(PacketType::Join, length)));
            let count =
                (0..).take_while(|&port| queue.try_push(create_source(port), &packet)).count();
            assert_eq!(count, expected_count);
            let queued = queue.iterate_packets().map(|(source, packet)| (source, packet.to_vec()));
            assert!(queued.eq((0..count as u16).map(|port| (create_source(port), packet.clone()))));
        }
    }
}
