//! What `/proc` and `TCP_INFO` say about sockets.

use std::fmt::Write;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use super::binding::{EPHEMERAL_PORT_COUNT, FIRST_EPHEMERAL_PORT};
use super::connection::MAX_BACKLOG;
use super::interfaces::find_interface;
use super::options::{DEFAULT_BUFFER_BYTES, MAX_BUFFER_BYTES};
use super::socket::{Domain, Peer, Socket};
use crate::fs::status::get_socket_inode;
use crate::kernel::Kernel;
use crate::open_file::Object;

/// The size of `struct tcp_info`.
pub(super) const TCP_INFO_BYTES: usize = 232;

const TCP_ESTABLISHED: u8 = 1;
const TCP_SYN_SENT: u8 = 2;
const TCP_CLOSE: u8 = 7;
const TCP_LISTEN: u8 = 10;

/// The headers of IPv4 and of TCP with timestamps, and what that of IPv6 adds.
const IPV4_HEADER_BYTES: i32 = 52;
const IPV6_EXTRA_HEADER_BYTES: i32 = 20;

/// The round-trip times that connections report. The real one of a player is not in the log.
const LOCAL_ROUND_TRIP_MICROSECONDS: u32 = 20;
const REMOTE_ROUND_TRIP_MICROSECONDS: u32 = 1_000;

/// The initial values of Linux, which last since the virtual network loses nothing.
const MIN_RETRANSMISSION_TIMEOUT_MICROSECONDS: u32 = 200_000;
const ACKNOWLEDGEMENT_TIMEOUT_MICROSECONDS: u32 = 40_000;
const CONGESTION_WINDOW_SEGMENT_COUNT: u32 = 10;
const REORDERING_SEGMENT_COUNT: u32 = 3;

impl Socket {
    /// Returns the TCP state. Linux uses it for UDP sockets too.
    pub(super) fn get_state(&self) -> u8 {
        match self.peer {
            _ if !self.is_tcp() && self.remote.is_some() => TCP_ESTABLISHED,
            Peer::None if self.accept_queue.is_some() => TCP_LISTEN,
            Peer::Connecting(_) => TCP_SYN_SENT,
            _ if self.peer == Peer::None || self.is_finished() => TCP_CLOSE,
            _ => TCP_ESTABLISHED,
        }
    }

    fn get_remote_ip(&self) -> IpAddr {
        self.get_remote_ip_address().map_or(Ipv4Addr::UNSPECIFIED.into(), |address| address.ip())
    }

    /// Returns the MTU of the route to the peer, within the largest IP packet.
    pub(super) fn get_path_mtu(&self) -> i32 {
        find_interface(self.get_remote_ip()).mtu.min(u16::MAX.into())
    }

    pub(super) fn get_segment_size(&self) -> i32 {
        let extra_bytes = if self.get_remote_ip().is_ipv6() { IPV6_EXTRA_HEADER_BYTES } else { 0 };
        self.get_path_mtu() - IPV4_HEADER_BYTES - extra_bytes
    }
}

impl Kernel {
    /// Returns the `struct tcp_info` of `socket`.
    pub(super) fn encode_tcp_information(&self, socket: &Socket) -> Vec<u8> {
        let mut information = vec![0; TCP_INFO_BYTES];
        information[0] = socket.get_state();
        let segment_size = socket.get_segment_size() as u32;
        let window = socket.options.get_receive_capacity() as u32;
        let (round_trip, unacknowledged_bytes) = match socket.peer {
            Peer::Local(_) => (LOCAL_ROUND_TRIP_MICROSECONDS, 0),
            _ => (REMOTE_ROUND_TRIP_MICROSECONDS, self.get_send_queue_length(socket) as u32),
        };
        let common_fields = [
            (80, CONGESTION_WINDOW_SEGMENT_COUNT), // tcpi_snd_cwnd
            (88, REORDERING_SEGMENT_COUNT),        // tcpi_reordering
        ];
        let fields: &[(usize, u32)] = match &socket.accept_queue {
            // A listener reports its queue and its backlog as tcpi_unacked and tcpi_sacked.
            Some(queue) => &[(24, queue.len() as u32), (28, MAX_BACKLOG as u32)],
            None if information[0] != TCP_ESTABLISHED => &[],
            None => &[
                (8, MIN_RETRANSMISSION_TIMEOUT_MICROSECONDS + round_trip), // tcpi_rto
                (12, ACKNOWLEDGEMENT_TIMEOUT_MICROSECONDS),                // tcpi_ato
                (16, segment_size),                                        // tcpi_snd_mss
                (20, segment_size),                                        // tcpi_rcv_mss
                (24, unacknowledged_bytes.div_ceil(segment_size)),         // tcpi_unacked
                (60, socket.get_path_mtu() as u32),                        // tcpi_pmtu
                (64, window),                                              // tcpi_rcv_ssthresh
                (68, round_trip),                                          // tcpi_rtt
                (72, round_trip / 2),                                      // tcpi_rttvar
                (76, i32::MAX as u32),                                     // tcpi_snd_ssthresh
                (84, segment_size),                                        // tcpi_advmss
                (96, window),                                              // tcpi_rcv_space
                (148, round_trip),                                         // tcpi_min_rtt
                (228, socket.get_send_capacity() as u32),                  // tcpi_snd_wnd
            ],
        };
        for (offset, value) in common_fields.iter().chain(fields) {
            information[*offset..][..4].copy_from_slice(&value.to_ne_bytes());
        }
        information
    }
}

/// Formats `address` as Linux does: each 32-bit word of the address in host byte order.
fn format_address(address: SocketAddr, is_ipv6: bool) -> String {
    let octets = match address.ip() {
        IpAddr::V4(ip) if !is_ipv6 => ip.octets().to_vec(),
        IpAddr::V4(ip) if ip.is_unspecified() => vec![0; 16],
        IpAddr::V4(ip) => ip.to_ipv6_mapped().octets().to_vec(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    let words =
        octets.as_chunks().0.iter().map(|&word| format!("{:08X}", u32::from_ne_bytes(word)));
    format!("{}:{:04X}", words.collect::<String>(), address.port())
}

/// Returns `/proc/net/tcp`, `tcp6`, `udp` or `udp6`.
pub(crate) fn format_sockets(kernel: &Kernel, is_tcp: bool, is_ipv6: bool) -> String {
    let mut text = "  sl  local_address rem_address   st tx_queue rx_queue tr tm->when retrnsmt   uid  timeout inode\n"
        .to_owned();
    let sockets = kernel.files.iterate_entries().filter_map(|(id, file)| match &file.object {
        Object::Socket(socket) => Some((id, socket)),
        _ => None,
    });
    let listed_sockets = sockets.filter(|(_, socket)| {
        socket.get_port().is_some()
            && (socket.is_tcp(), socket.domain == Domain::Ipv6) == (is_tcp, is_ipv6)
            && !(is_tcp && socket.get_state() == TCP_CLOSE)
    });
    for (index, (id, socket)) in listed_sockets.enumerate() {
        let remote = socket.get_remote_ip_address().unwrap_or((Ipv4Addr::UNSPECIFIED, 0).into());
        let [_, user_id, _] = socket.identity;
        writeln!(
            text,
            "{index:4}: {} {} {:02X} 00000000:{:08X} 00:00000000 00000000 {user_id:5}        0 {} 1 0000000000000000 0",
            format_address(socket.get_effective_address(), is_ipv6),
            format_address(remote, is_ipv6),
            socket.get_state(),
            socket.inbox.count_unread_bytes(),
            get_socket_inode(id),
        )
        .expect("a String accepts every write");
    }
    text
}

pub(crate) fn format_default_buffer_size() -> String {
    format!("{DEFAULT_BUFFER_BYTES}\n")
}

/// Returns the largest size that a program can ask for, which Linux doubles.
pub(crate) fn format_max_buffer_size() -> String {
    format!("{}\n", MAX_BUFFER_BYTES / 2)
}

pub(crate) fn format_ephemeral_ports() -> String {
    format!("{FIRST_EPHEMERAL_PORT}\t{}\n", FIRST_EPHEMERAL_PORT + EPHEMERAL_PORT_COUNT - 1)
}
