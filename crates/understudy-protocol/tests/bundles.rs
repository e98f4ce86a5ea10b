//! Packing and splitting of bundles.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use understudy_protocol::player::MAX_PACKET_BYTES;
use understudy_protocol::player::bundle::{Bundler, split_datagram};
use understudy_protocol::player::packet::PacketType::{self, ClientData, Join, ServerData};
use understudy_protocol::sink::BASE_PACKET_BYTES;

type Datagrams = Vec<(SocketAddr, Vec<u8>)>;

fn create_address(port: u16) -> SocketAddr {
    ([192, 0, 2, 1], port).into()
}

/// Returns a packet whose bytes after the type all equal `fill`, which thus is its match id.
fn create_packet(packet_type: PacketType, length: usize, fill: u8) -> Vec<u8> {
    let mut packet = vec![fill; length];
    packet[0] = packet_type as u8;
    packet
}

fn bundle_packets(packets: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut bundler = Bundler::new(Datagrams::new());
    packets.iter().for_each(|packet| bundler.queue_packet(create_address(1).into(), packet, true));
    bundler.flush_bundles();
    bundler.sink.into_iter().map(|(_, datagram)| datagram).collect()
}

fn list_packets(datagram: &[u8]) -> Vec<Vec<u8>> {
    split_datagram(&mut datagram.to_vec()).map(|packet| packet.to_vec()).collect()
}

#[test]
fn encodes_the_documented_format() {
    for (packet_type, header) in
        [(ClientData, &b"\x13\x07\x07\x07\x07\x07\x07\x07\x07"[..]), (ServerData, b"\x1c")]
    {
        let packets = [50, 300].map(|length| create_packet(packet_type, length, 7));
        let expected = [header, &[0, 50], &packets[0], &[1, 44], &packets[1]].concat();
        assert_eq!(bundle_packets(&packets), [expected]);
    }
}

#[test]
fn sends_a_single_packet_without_a_bundle() {
    let packets = [create_packet(ServerData, 100, 1)];
    assert_eq!(bundle_packets(&packets), packets);
}

#[test]
fn pads_the_bundles_of_a_tick_to_one_length() {
    let packets: Vec<_> =
        (0..64).map(|index| create_packet(ServerData, 450 + index % 7, 1)).collect();
    let lengths: Vec<_> = bundle_packets(&packets).iter().map(Vec::len).collect();
    assert_eq!(lengths[..31], [916; 31]);
    assert_eq!(lengths[31..], [911]);
}

#[test]
fn delivers_each_packet_once_and_in_order_within_the_limits_of_its_receiver() {
    let mut random = fastrand::Rng::with_seed(1);
    for max_length in [100, 500, MAX_PACKET_BYTES] {
        let mut bundler = Bundler::new(Datagrams::new());
        let [mut expected, mut actual] = [const { BTreeMap::<_, Vec<Vec<u8>>>::new() }; 2];
        let get_stream =
            |address, packet: &[u8]| (address, packet[0] == ServerData as u8, packet[1]);
        for _ in 0..5_000 {
            let address = create_address(random.u16(..3));
            let packet_type = random.choice([ClientData, ClientData, ServerData, Join]).unwrap();
            let mut packet =
                create_packet(packet_type, random.usize(50..=max_length), random.u8(..2));
            random.fill(&mut packet[9..]);
            bundler.queue_packet(address.into(), &packet, address.port() != 0);
            expected.entry(get_stream(address, &packet)).or_default().push(packet);
        }
        bundler.flush_bundles();
        for (address, datagram) in bundler.sink {
            let packets = list_packets(&datagram);
            if packets != [datagram.clone()] {
                assert_ne!(address.port(), 0, "a receiver without bundles got one");
                assert!(datagram.len() <= BASE_PACKET_BYTES);
                let content_bytes: usize = packets.iter().map(|packet| 2 + packet.len()).sum();
                assert!(4 * (9 + content_bytes) >= 3 * datagram.len(), "too much padding");
            }
            for packet in packets {
                actual.entry(get_stream(address, &packet)).or_default().push(packet);
            }
        }
        assert!(actual == expected, "max_length={max_length}");
    }
}

#[test]
fn ends_a_bundle_at_its_first_invalid_entry() {
    let valid = create_packet(ClientData, 50, 7);
    let bundle = bundle_packets(&[valid.clone(), valid.clone()]).remove(0);
    let encode_entry = |packet: &[u8]| [&(packet.len() as u16).to_be_bytes(), packet].concat();
    for (problem, entry) in [
        ("padding", vec![0, 0]),
        ("too short", encode_entry(&create_packet(ClientData, 35, 7))),
        ("beyond the end", vec![0xff, 0xff]),
        ("another match", encode_entry(&create_packet(ClientData, 50, 8))),
        ("not a data packet", encode_entry(&create_packet(Join, 256, 7))),
        ("the other direction", encode_entry(&create_packet(ServerData, 50, 7))),
        ("nested", encode_entry(&bundle)),
    ] {
        let datagram = [&bundle[..], &entry, &encode_entry(&valid)].concat();
        assert_eq!(list_packets(&datagram), [valid.clone(), valid.clone()], "{problem}");
    }
    for length in 1..bundle.len() {
        assert_eq!(list_packets(&bundle[..length]).len(), usize::from(length >= 61), "{length}");
    }
}

#[test]
fn drops_a_bundle_above_the_packet_limit() {
    let mut bundle = bundle_packets(&vec![create_packet(ClientData, 50, 7); 2]).remove(0);
    bundle.resize(MAX_PACKET_BYTES, 0);
    assert_eq!(list_packets(&bundle).len(), 2);
    bundle.push(0);
    assert_eq!(list_packets(&bundle).len(), 0);
}
