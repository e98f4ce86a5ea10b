//! Steering and batching on loopback.

use std::io::ErrorKind;
use std::net::{SocketAddr, UdpSocket};
use std::process::Command;
use std::time::{Duration, Instant, SystemTime};

use understudy_network::datagram::DatagramSealer;
use understudy_network::udp::{
    MAX_COALESCED_BYTES, MAX_PACKET_BYTES, ReceiveBatch, SendBatch, SendCounters,
    bind_peer_sockets, bind_steered_sockets, request_arrival_times, request_coalescing,
};
use understudy_protocol::ids::{AgentId, MatchId};
use understudy_protocol::player::MATCH_ID_OFFSET;
use understudy_protocol::sink::PacketSink;
use understudy_protocol::time::WallTime;
use understudy_protocol::token::ClusterKey;
use understudy_testing::{expect_success, wait_until};

const TIMEOUT: Duration = Duration::from_secs(10);

fn bind_socket(address: &str) -> (UdpSocket, SocketAddr) {
    let socket = bind_steered_sockets(address.parse().unwrap(), 1).unwrap().remove(0);
    let address = socket.local_addr().unwrap();
    (socket, address)
}

fn receive_packets(socket: &UdpSocket, expected_count: usize) -> Vec<(SocketAddr, Vec<u8>)> {
    let deadline = Instant::now() + TIMEOUT;
    let (mut batch, mut packets) = (ReceiveBatch::new(), Vec::new());
    while batch.receive_packets(socket).unwrap() > 0 || packets.len() < expected_count {
        packets.extend(
            batch.get_packets().map(|(path, packet)| (path.remote_address, packet.to_vec())),
        );
        assert!(Instant::now() < deadline, "received {} of {expected_count}", packets.len());
    }
    packets
}

fn create_packet(match_id: u64, length: usize, fill: u8) -> Vec<u8> {
    let mut packet = vec![fill; length];
    packet[0] = 1;
    packet[MATCH_ID_OFFSET..][..8].copy_from_slice(&match_id.to_be_bytes());
    packet
}

#[test]
fn delivers_mixed_sizes_in_order_to_the_shard_of_each_match() {
    for address in ["127.0.0.1:0", "[::1]:0"] {
        let shards = bind_steered_sockets(address.parse().unwrap(), 3).unwrap();
        let destination = shards[0].local_addr().unwrap();
        let (sender, source) = bind_socket(address);
        let mut batch = SendBatch::new(&sender).unwrap();
        let mut random = fastrand::Rng::with_seed(1);
        let mut match_id = 0;
        for _ in 0..50 {
            let mut expected = vec![Vec::new(); shards.len()];
            for _ in 0..100 {
                if random.u8(..8) == 0 {
                    match_id = random.u64(..);
                }
                let length = random.choice([9, 100, 1400, 1400, 1400, MAX_PACKET_BYTES]).unwrap();
                let packet = create_packet(match_id, length, random.u8(..));
                batch.send_packet(destination, &packet);
                expected[match_id as u32 as usize % 3].push((source, packet));
            }
            batch.flush_packets();
            for (socket, expected) in shards.iter().zip(expected) {
                assert!(receive_packets(socket, expected.len()) == expected);
            }
        }
        assert_eq!(batch.take_counters().sent_packet_count, 5000);
    }
}

#[test]
fn reports_the_arrival_time_beside_the_local_address() {
    for (address, ip) in [("0.0.0.0:0", "127.0.0.1"), ("[::]:0", "127.0.0.1"), ("[::]:0", "::1")] {
        let (receiver, address) = bind_socket(address);
        request_arrival_times(&receiver).unwrap();
        let (sender, sent_at) =
            (UdpSocket::bind((ip, 0)).unwrap(), WallTime::from(SystemTime::now()));
        sender.send_to(&create_packet(7, 100, 0), (ip, address.port())).unwrap();
        let (mut batch, deadline) = (ReceiveBatch::new(), Instant::now() + 3 * TIMEOUT);
        while batch.receive_packets(&receiver).unwrap() == 0 {
            assert!(Instant::now() < deadline, "no packet for {ip} arrived at {address}");
        }
        let (path, arrived_at, packet) = batch.get_timed_packets().next().unwrap();
        assert_eq!((path.local_ip, packet.len()), (ip.parse().ok(), 100));
        assert!((sent_at..=SystemTime::now().into()).contains(&arrived_at.unwrap()));
    }
}

#[test]
fn splits_a_run_that_exceeds_one_segmented_message() {
    let ((sender, _), (receiver, destination)) =
        (bind_socket("127.0.0.1:0"), bind_socket("127.0.0.1:0"));
    let mut batch = SendBatch::new(&sender).unwrap();
    let expected: Vec<_> = (0..64).map(|index| create_packet(7, 1400, index)).collect();
    expected.iter().for_each(|packet| batch.send_packet(destination, packet));
    assert!(receive_packets(&receiver, 64).into_iter().map(|(_, packet)| packet).eq(expected));
}

#[test]
fn splits_the_coalesced_packets_of_several_sessions() {
    for (wildcard_address, address) in [("0.0.0.0:0", "127.0.0.1:0"), ("[::]:0", "127.0.0.1:0")] {
        let ((sender, source), (receiver, bound_address)) =
            (bind_socket(address), bind_socket(wildcard_address));
        request_coalescing(&receiver).unwrap();
        let mut batch = SendBatch::for_clients(&sender).unwrap();
        // The size probe of 1,400 bytes and the empty packet are messages of their own.
        let mut expected: Vec<_> = ([1400, 900, 900, 900, 100].into_iter().zip(0..))
            .map(|(length, index)| create_packet(index.into(), length, index))
            .collect();
        expected.push(Vec::new());
        let destination = SocketAddr::new(source.ip(), bound_address.port());
        expected.iter().for_each(|packet| batch.send_packet(destination, packet));
        batch.flush_packets();

        let mut received = ReceiveBatch::with_max_packet_bytes(MAX_COALESCED_BYTES);
        let (mut message_count, mut packets) = (0, Vec::new());
        let receive_all = || {
            message_count += received.receive_packets(&receiver).unwrap();
            packets.extend(received.get_packets().map(|(_, packet)| packet.to_vec()));
            packets.len() >= expected.len()
        };
        wait_until(receive_all, TIMEOUT);
        assert_eq!((message_count, packets), (3, expected));
    }
}

#[test]
fn steers_heartbeats_and_previews_to_their_own_sockets() {
    let sockets = bind_peer_sockets("127.0.0.1:0".parse().unwrap(), 2).unwrap();
    assert_eq!(sockets.link_listener.local_addr().unwrap(), sockets.local_address);
    let mut batch = SendBatch::new(&sockets.shard_sockets[0]).unwrap();
    let mut sealer = DatagramSealer::new(&ClusterKey::generate_key(), AgentId(1), 0);
    let mut datagram = Vec::new();
    for match_id in [Some(0), None, None, None, Some(1), Some(3)] {
        sealer.seal_datagram(match_id.map(MatchId), b"payload", &mut datagram);
        batch.send_packet(sockets.local_address, &datagram);
    }
    for match_id in [0, 2, 5] {
        sealer.seal_preview(MatchId(match_id), b"payload", &mut datagram);
        batch.send_packet(sockets.local_address, &datagram);
    }
    batch.flush_packets();
    assert_eq!(receive_packets(&sockets.preview_sockets[0], 2).len(), 2);
    assert_eq!(receive_packets(&sockets.preview_sockets[1], 1).len(), 1);
    assert_eq!(receive_packets(&sockets.shard_sockets[0], 1).len(), 1);
    assert_eq!(receive_packets(&sockets.shard_sockets[1], 2).len(), 2);
    assert_eq!(receive_packets(&sockets.heartbeat_socket, 3).len(), 3);
}

#[test]
fn refuses_a_port_that_another_group_holds() {
    let sockets = bind_steered_sockets("127.0.0.1:0".parse().unwrap(), 4).unwrap();
    let address = sockets[0].local_addr().unwrap();
    assert_eq!(bind_steered_sockets(address, 4).unwrap_err().kind(), ErrorKind::AddrInUse);
    assert_eq!(bind_peer_sockets(address, 4).unwrap_err().kind(), ErrorKind::AddrInUse);
}

#[test]
fn refuses_zero_shards() {
    let error = bind_steered_sockets("127.0.0.1:0".parse().unwrap(), 0).unwrap_err();
    assert_eq!(error.to_string(), "shard_count is 0; expected 1 to 256");
}

#[test]
fn drops_only_the_packets_that_cannot_be_sent() {
    let ((sender, source), (receiver, destination)) =
        (bind_socket("127.0.0.1:0"), bind_socket("127.0.0.1:0"));
    let (_ipv6_socket, ipv6_destination) = bind_socket("[::1]:0");
    let mut batch = SendBatch::new(&sender).unwrap();
    batch.send_packet(ipv6_destination, b"other family");
    batch.send_packet(destination, b"first");
    batch.send_packet(ipv6_destination, b"refused segment");
    batch.send_packet(ipv6_destination, b"refused segment");
    batch.send_packet(destination, &[0; 65_508]);
    batch.send_packet(destination, b"");
    batch.send_packet(destination, b"last");
    batch.flush_packets();
    let expected = [&b"first"[..], b"", b"last"].map(|packet| (source, packet.to_vec()));
    assert_eq!(receive_packets(&receiver, 3), expected);
    let expected = SendCounters { sent_packet_count: 3, sent_bytes: 9, dropped_packet_count: 4 };
    assert_eq!(batch.take_counters(), expected);
}

#[test]
fn skips_a_received_packet_above_the_limit() {
    let ((sender, source), (receiver, destination)) =
        (bind_socket("127.0.0.1:0"), bind_socket("127.0.0.1:0"));
    sender.send_to(&[0; MAX_PACKET_BYTES + 1], destination).unwrap();
    sender.send_to(b"short", destination).unwrap();
    assert_eq!(receive_packets(&receiver, 1), [(source, b"short".to_vec())]);
}

#[test]
fn ipv6_socket_exchanges_packets_with_an_ipv4_peer() {
    let (ipv6_socket, mapped_address) = bind_socket("[::ffff:127.0.0.1]:0");
    let (ipv4_socket, ipv4_address) = bind_socket("127.0.0.1:0");
    let mut batch = SendBatch::new(&ipv6_socket).unwrap();
    batch.send_packet(ipv4_address, b"request");
    batch.flush_packets();
    let source = receive_packets(&ipv4_socket, 1)[0].0;
    assert_eq!(source.port(), mapped_address.port());
    ipv4_socket.send_to(b"reply", source).unwrap();
    assert_eq!(receive_packets(&ipv6_socket, 1), [(ipv4_address, b"reply".to_vec())]);
}

#[test]
fn wildcard_socket_replies_from_the_address_that_was_used() {
    if !understudy_testing::enter_network_namespace() {
        return;
    }
    // At this MTU the kernel refuses the segmented message, and its packets are sent singly.
    for arguments in ["link set lo mtu 1280", "address add fd00::2 dev lo nodad"] {
        expect_success(Command::new("ip").args(arguments.split(' ')));
    }
    // Linux adds the local route of an IPv6 address from a work queue, after `ip` has returned, and
    // drops the packets for that address until then.
    let get_route = || expect_success(Command::new("ip").args(["route", "get", "fd00::2"]));
    wait_until(|| get_route().starts_with("local"), TIMEOUT);
    for (wildcard_address, client_address, used_ip) in [
        ("0.0.0.0:0", "127.0.0.1:0", "127.0.0.2"),
        ("[::]:0", "127.0.0.1:0", "127.0.0.2"),
        ("[::]:0", "[::1]:0", "fd00::2"),
    ] {
        let ((server, server_address), (client, _)) =
            (bind_socket(wildcard_address), bind_socket(client_address));
        let used_address = SocketAddr::new(used_ip.parse().unwrap(), server_address.port());
        client.send_to(b"request", used_address).unwrap();
        let mut requests = ReceiveBatch::new();
        wait_until(|| requests.receive_packets(&server).unwrap() > 0, TIMEOUT);
        let (path, _) = requests.get_packets().next().unwrap();
        let mut batch = SendBatch::new(&server).unwrap();
        let replies = [1, 100, 100, 1400, 1400].map(|length| (used_address, vec![1; length]));
        replies.iter().for_each(|(_, packet)| batch.send_on_path(path, packet));
        batch.flush_packets();
        assert_eq!(receive_packets(&client, replies.len()), replies);
    }
}
