//! Bundles: datagrams that carry the data packets of several sessions between a relay and an agent.
//!
//! The kernel's cost is per datagram, and segmentation offload needs datagrams of one length. Each
//! packet keeps its own encryption, so a bundle needs no authentication. See `journal/proxy-bundles.md`.

use std::ops::Range;

use super::packet::{PacketType, TAG_BYTES};
use super::{MATCH_ID_OFFSET, MAX_PACKET_BYTES};
use crate::sink::{BASE_PACKET_BYTES, PacketSink, UdpPath};

/// The first byte of a bundle. That of a client is followed by the match id, which selects the shard.
const CLIENT_BUNDLE_TYPE: u8 = 0x13;
const SERVER_BUNDLE_TYPE: u8 = 0x1c;

const CLIENT_HEADER_BYTES: usize = MATCH_ID_OFFSET + 8;
const LENGTH_BYTES: usize = 2;

/// A header without a match id, and a tag. No shorter packet is valid.
const MIN_PACKET_BYTES: usize = 20 + TAG_BYTES;

/// The bounds of the queue of a [`Bundler`], which flushes itself when it is full.
const MAX_QUEUED_PACKET_COUNT: usize = 512;
const MAX_QUEUED_BYTES: usize = 64 << 10;

/// Padding is at most one part in this many of a bundle.
const PADDING_DIVISOR: usize = 4;

/// Returns the packets of `datagram`: those of a bundle, or else the datagram itself. A bundle ends at
/// its padding or at its first invalid entry.
pub fn split_datagram(datagram: &mut [u8]) -> impl Iterator<Item = &mut [u8]> {
    let (packet_type, header_bytes) = match datagram.first() {
        Some(&CLIENT_BUNDLE_TYPE) => (PacketType::ClientData, CLIENT_HEADER_BYTES),
        Some(&SERVER_BUNDLE_TYPE) => (PacketType::ServerData, 1),
        _ => (PacketType::ClientData, 0),
    };
    let (mut plain_packet, (header, mut entries)) = match header_bytes {
        0 => (Some(datagram), Default::default()),
        _ if datagram.len() > MAX_PACKET_BYTES => Default::default(),
        _ => (None, datagram.split_at_mut_checked(header_bytes).unwrap_or_default()),
    };
    std::iter::from_fn(move || {
        plain_packet.take().or_else(|| {
            let (length, remainder) = std::mem::take(&mut entries).split_first_chunk_mut()?;
            let (packet, remainder) =
                remainder.split_at_mut_checked(u16::from_be_bytes(*length).into())?;
            let is_valid = packet.len() >= MIN_PACKET_BYTES
                && packet[0] == packet_type as u8
                && packet[1..header_bytes] == header[1..];
            is_valid.then(|| {
                entries = remainder;
                packet
            })
        })
    })
}

/// What the packets of one bundle have in common.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct BundleKey {
    /// Present in the packets of clients.
    match_id: Option<u64>,
    path: UdpPath,
}

impl BundleKey {
    fn get_header_bytes(&self) -> usize {
        self.match_id.map_or(1, |_| CLIENT_HEADER_BYTES)
    }
}

#[derive(Debug)]
struct QueuedPacket {
    key: BundleKey,
    range: Range<usize>,
    can_bundle: bool,
}

/// Returns the number of leading `packets` that fit one bundle, and the length of that bundle.
fn measure_bundle(packets: &[QueuedPacket]) -> (usize, usize) {
    let (mut packet_count, mut length) = (0, packets[0].key.get_header_bytes());
    for packet in packets.iter().take_while(|packet| packet.can_bundle) {
        if length + LENGTH_BYTES + packet.range.len() > BASE_PACKET_BYTES {
            break;
        }
        packet_count += 1;
        length += LENGTH_BYTES + packet.range.len();
    }
    (packet_count, length)
}

/// Returns the number of leading `packets` whose bundles can be padded to one length, and that length.
fn measure_run(packets: &[QueuedPacket]) -> (usize, usize) {
    let (mut packet_count, mut min_length, mut max_length) = (0, usize::MAX, 0);
    while packet_count < packets.len() {
        let (count @ 1.., length) = measure_bundle(&packets[packet_count..]) else { break };
        let padded_length = max_length.max(length);
        if padded_length - min_length.min(length) > padded_length / PADDING_DIVISOR {
            break;
        }
        (packet_count, min_length, max_length) =
            (packet_count + count, min_length.min(length), padded_length);
    }
    (packet_count, max_length)
}

/// A queue of player packets that leave grouped by path and match, in bundles where the receiver
/// accepts them. The packets of a session keep their order on each path. It never allocates.
#[derive(Debug)]
pub struct Bundler<S> {
    /// The receiver of the datagrams.
    pub sink: S,
    bytes: Vec<u8>,
    packets: Vec<QueuedPacket>,
}

impl<S: PacketSink> Bundler<S> {
    /// Creates an empty queue in front of `sink`.
    pub fn new(sink: S) -> Self {
        Self {
            sink,
            bytes: Vec::with_capacity(MAX_QUEUED_BYTES),
            packets: Vec::with_capacity(MAX_QUEUED_PACKET_COUNT),
        }
    }

    /// Queues `packet`, of at most `MAX_PACKET_BYTES`. Only a data packet can enter a bundle, and only
    /// if `accepts_bundles` is true for its receiver.
    pub fn queue_packet(&mut self, path: UdpPath, packet: &[u8], accepts_bundles: bool) {
        if self.packets.len() == MAX_QUEUED_PACKET_COUNT
            || self.bytes.len() + packet.len() > MAX_QUEUED_BYTES
        {
            self.flush_bundles();
        }
        let packet_type = packet.first().copied().and_then(PacketType::from_byte);
        let match_id = (packet_type.filter(|packet_type| packet_type.is_from_client()))
            .and_then(|_| packet[MATCH_ID_OFFSET..].first_chunk().copied())
            .map(u64::from_be_bytes);
        self.packets.push(QueuedPacket {
            key: BundleKey { match_id, path },
            range: self.bytes.len()..self.bytes.len() + packet.len(),
            can_bundle: accepts_bundles
                && matches!(packet_type, Some(PacketType::ClientData | PacketType::ServerData)),
        });
        self.bytes.extend_from_slice(packet);
    }

    /// Passes all queued packets to the sink.
    pub fn flush_bundles(&mut self) {
        self.packets.sort_unstable_by(|first, second| match first.key == second.key {
            true => first.range.start.cmp(&second.range.start),
            false => first.key.cmp(&second.key),
        });
        for mut packets in self.packets.chunk_by(|first, second| first.key == second.key) {
            let is_single = packets.len() == 1;
            while let Some(first_packet) = packets.first() {
                let packet_count = match measure_run(packets) {
                    (packet_count @ 1.., length) if !is_single => {
                        send_run(&mut self.sink, &self.bytes, &packets[..packet_count], length);
                        packet_count
                    }
                    _ => {
                        let packet = &self.bytes[first_packet.range.clone()];
                        self.sink.send_on_path(first_packet.key.path, packet);
                        1
                    }
                };
                packets = &packets[packet_count..];
            }
        }
        self.packets.clear();
        self.bytes.clear();
    }
}

/// Sends `packets` in bundles. All but the last are padded to `padded_length`.
fn send_run(
    sink: &mut impl PacketSink,
    bytes: &[u8],
    mut packets: &[QueuedPacket],
    padded_length: usize,
) {
    let key = packets[0].key;
    let mut bundle = [0; BASE_PACKET_BYTES];
    bundle[0] = key.match_id.map_or(SERVER_BUNDLE_TYPE, |_| CLIENT_BUNDLE_TYPE);
    bundle[MATCH_ID_OFFSET..CLIENT_HEADER_BYTES]
        .copy_from_slice(&key.match_id.unwrap_or_default().to_be_bytes());
    while !packets.is_empty() {
        let (packet_count, _) = measure_bundle(packets);
        let mut length = key.get_header_bytes();
        for QueuedPacket { range, .. } in &packets[..packet_count] {
            let entry = &mut bundle[length..][..LENGTH_BYTES + range.len()];
            entry[..LENGTH_BYTES].copy_from_slice(&(range.len() as u16).to_be_bytes());
            entry[LENGTH_BYTES..].copy_from_slice(&bytes[range.clone()]);
            length += entry.len();
        }
        packets = &packets[packet_count..];
        if !packets.is_empty() {
            bundle[length..padded_length].fill(0);
            length = padded_length;
        }
        sink.send_on_path(key.path, &bundle[..length]);
    }
}
