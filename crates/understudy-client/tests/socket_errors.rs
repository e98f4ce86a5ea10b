//! Errors that the socket of a client reports for single packets.
#![cfg(target_os = "linux")]

use std::net::UdpSocket;
use std::os::fd::AsRawFd;

use understudy_client::{Client, ConnectOptions, ConnectToken, DisconnectReason, Event};

/// The token of the test vectors in `docs/protocol.md`.
const TOKEN: &str =
    "ust1.iI6YqMDggIEBBGR1ZWwBALjaAQEAwAACAdg2B8CEPQItNefrEL1t6exAhJE7jp0WjwDTaLQhsB9xXm5bpDflRg";

/// Makes an unconnected socket report ICMP errors on receive, as Windows does by default.
fn enable_icmp_errors(socket: &UdpSocket) {
    let is_enabled: libc::c_int = 1;
    // SAFETY: the descriptor is open, and the pointer and the length describe one `c_int`.
    let result = unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::SOL_IP,
            libc::IP_RECVERR,
            (&raw const is_enabled).cast(),
            size_of_val(&is_enabled) as libc::socklen_t,
        )
    };
    assert_eq!(result, 0);
}

#[test]
fn port_unreachable_is_packet_loss() {
    // A connected socket holds its port, and other sources get "port unreachable" from it.
    let dead_agent = UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = dead_agent.local_addr().unwrap();
    dead_agent.connect(address).unwrap();
    let token = ConnectToken { agents: vec![address], ..TOKEN.parse().unwrap() };
    let join_timeout = std::time::Duration::from_millis(300);
    let options = ConnectOptions { join_timeout, ..ConnectOptions::default() };
    let mut client = Client::connect(token, &options).unwrap();
    enable_icmp_errors(client.get_socket());
    client.get_socket().send_to(b"x", address).unwrap();

    while let Some(timeout) = client.get_timeout() {
        std::thread::sleep(timeout);
        client.poll_socket().unwrap();
    }
    assert_eq!(client.poll_event(), Some(Event::Disconnected(DisconnectReason::JoinTimeout)));
}
