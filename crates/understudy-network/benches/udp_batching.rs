//! The CPU time per packet on loopback, where a send includes the delivery to the receiving socket.

use std::hint::black_box;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use understudy_network::datagram::{DatagramOpener, DatagramSealer};
use understudy_network::udp::{BATCH_PACKET_COUNT, ReceiveBatch, SendBatch, bind_steered_sockets};
use understudy_protocol::ids::{AgentId, MatchId};
use understudy_protocol::sink::{PacketSink, UdpPath};
use understudy_protocol::token::ClusterKey;

const ROUND_COUNT: usize = 2001;
const PACKET_BYTES: usize = 400;

fn bind_socket() -> UdpSocket {
    bind_steered_sockets(SocketAddr::from(([127, 0, 0, 1], 0)), 1).unwrap().remove(0)
}

fn measure_per_packet(operation: impl FnOnce()) -> Duration {
    let started_at = Instant::now();
    operation();
    started_at.elapsed() / BATCH_PACKET_COUNT as u32
}

/// Prints the medians of the two durations that `run_round` returns.
fn report_rounds(label: &str, mut run_round: impl FnMut() -> (Duration, Duration)) {
    let (mut first, mut second): (Vec<_>, Vec<_>) = (0..ROUND_COUNT).map(|_| run_round()).unzip();
    first.sort();
    second.sort();
    println!("{label}: {:?} / {:?}", first[ROUND_COUNT / 2], second[ROUND_COUNT / 2]);
}

fn main() {
    let (sender, receiver) = (bind_socket(), bind_socket());
    let destination = receiver.local_addr().unwrap();
    let (mut send_batch, mut receive_batch) =
        (SendBatch::new(&sender).unwrap(), ReceiveBatch::new());
    let mut packet = [0; PACKET_BYTES];
    let repeat_packets = || 0..BATCH_PACKET_COUNT;

    report_rounds("sendto / recvfrom", || {
        let send_time = measure_per_packet(|| {
            repeat_packets().for_each(|_| {
                assert_eq!(sender.send_to(&packet, destination).unwrap(), PACKET_BYTES)
            });
        });
        let receive_time = measure_per_packet(|| {
            repeat_packets()
                .for_each(|_| assert_eq!(receiver.recv_from(&mut packet).unwrap().0, PACKET_BYTES));
        });
        (send_time, receive_time)
    });
    for segment_count in [1, 4, BATCH_PACKET_COUNT] {
        report_rounds(&format!("sendmmsg, {segment_count} per GSO message / recvmmsg"), || {
            let send_time = measure_per_packet(|| {
                for index in repeat_packets() {
                    packet[0] = (index / segment_count) as u8;
                    send_batch.send_packet(destination, &packet);
                }
            });
            let receive_time = measure_per_packet(|| {
                assert_eq!(receive_batch.receive_packets(&receiver).unwrap(), BATCH_PACKET_COUNT);
            });
            (send_time, receive_time)
        });
    }

    // Times per update of 1,200 bytes, each for another destination. Overhead is 54 bytes a packet.
    for (label, lengths, local_ip) in [
        ("update in one packet", &[1_254][..], None),
        ("update in two packets", &[1_232, 76], None),
        ("update in one packet, with a local address", &[1_254], Some(destination.ip())),
    ] {
        let mut packet = [0; 1_254];
        report_rounds(label, || {
            let send_time = measure_per_packet(|| {
                for index in repeat_packets() {
                    packet[0] = index as u8;
                    let path = UdpPath { remote_address: destination, local_ip };
                    lengths
                        .iter()
                        .for_each(|&length| send_batch.send_on_path(path, &packet[..length]));
                }
            });
            let receive_time = measure_per_packet(|| {
                for _ in lengths {
                    assert_eq!(
                        receive_batch.receive_packets(&receiver).unwrap(),
                        BATCH_PACKET_COUNT
                    );
                }
            });
            (send_time, receive_time)
        });
    }

    let key = ClusterKey::generate_key();
    let (mut sealer, mut opener) =
        (DatagramSealer::new(&key, AgentId(1), 0), DatagramOpener::new(&key));
    let mut datagrams = vec![Vec::new(); BATCH_PACKET_COUNT];
    report_rounds("seal / open", || {
        let seal_time = measure_per_packet(|| {
            for datagram in &mut datagrams {
                sealer.seal_datagram(Some(MatchId(1)), &packet, datagram);
            }
        });
        let open_time = measure_per_packet(|| {
            for datagram in &mut datagrams {
                black_box(opener.open_datagram(datagram).unwrap());
            }
        });
        (seal_time, open_time)
    });
}
