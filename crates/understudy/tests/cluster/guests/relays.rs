//! UDP clients that change between the relays of a group.

use std::collections::HashSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tokio::net::UdpSocket;
use tokio::time::timeout;
use understudy_bench::testbed::child::ChildProcess;
use understudy_protocol::program::Transport;

use super::proxied_match::{MATCH_NAME, PORT_NUMBER, ProxiedMatch, TIMEOUT, build_tcp_server};
use crate::harness::TestContext;

const RESEND_INTERVAL: Duration = Duration::from_millis(20);

/// A client of `peer_echo.py`. It asserts that no datagram arrives twice, in either direction.
pub struct EchoClient {
    /// The routing token, or nothing.
    pub prefix: Vec<u8>,
    socket: UdpSocket,
    sent_count: u64,
    answered_numbers: HashSet<u64>,
}

impl EchoClient {
    pub async fn bind_client() -> Self {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        Self { prefix: Vec::new(), socket, sent_count: 0, answered_numbers: HashSet::new() }
    }

    /// Sends datagrams to `relay` until the program answers one, and returns the address that it has seen.
    pub async fn fetch_peer_address(&mut self, relay: SocketAddr) -> String {
        let first_number = self.sent_count + 1;
        let exchange = async {
            loop {
                self.sent_count += 1;
                let datagram = [&self.prefix, self.sent_count.to_string().as_bytes()].concat();
                self.socket.send_to(&datagram, relay).await.unwrap();
                while let Ok((number, address)) =
                    timeout(RESEND_INTERVAL, self.receive_reply()).await
                {
                    if number >= first_number {
                        return address;
                    }
                }
            }
        };
        timeout(TIMEOUT, exchange).await.unwrap()
    }

    async fn receive_reply(&mut self) -> (u64, String) {
        let mut reply = Vec::with_capacity(128);
        self.socket.recv_buf(&mut reply).await.unwrap();
        let reply = String::from_utf8(reply).unwrap();
        let [address, "1", number] = reply.split(' ').collect::<Vec<_>>()[..] else {
            panic!("the program has read a datagram twice: {reply}");
        };
        let number = number.parse().unwrap();
        assert!(self.answered_numbers.insert(number), "the reply {reply} has arrived twice");
        (number, address.into())
    }
}

/// Returns a loopback address that no other test uses, so that all its ports are free.
pub fn choose_loopback_ip() -> Ipv4Addr {
    Ipv4Addr::from(fastrand::u32(0x7f01_0000..0x7fff_0000))
}

pub async fn start_echo_match(test_name: &str) -> ProxiedMatch {
    let context = TestContext::acquire_context(test_name);
    let mut program = build_tcp_server(&context, "peer_echo.py");
    program.ports[0].transport = Transport::Udp;
    ProxiedMatch::start_match(context, &program).await
}

pub async fn start_relay(server: &ProxiedMatch, arguments: &str) -> ChildProcess {
    let command = server.create_command(&format!("proxy {arguments}"));
    ChildProcess::start_server(&mut command.into(), "ready").await.unwrap().0
}

pub fn send_signal(process: &ChildProcess, signal: Signal) {
    kill_process(Pid::from_raw(process.get_process_id()).unwrap(), signal).unwrap();
}

async fn start_static_relay(server: &ProxiedMatch, options: &str) -> (ChildProcess, SocketAddr) {
    let address = SocketAddr::from((choose_loopback_ip(), PORT_NUMBER));
    (start_relay(server, &format!("{MATCH_NAME}={address} {options}")).await, address)
}

#[tokio::test]
async fn a_udp_client_is_the_same_peer_through_every_relay_of_its_group() {
    let mut server = start_echo_match("relay-group").await;
    let (first_relay, first_address) = start_static_relay(&server, "--relay-group eu").await;
    let (second_relay, second_address) = start_static_relay(&server, "--relay-group eu").await;
    let mut clients = [EchoClient::bind_client().await, EchoClient::bind_client().await];
    let mut fetch_addresses = async |relay| {
        [clients[0].fetch_peer_address(relay).await, clients[1].fetch_peer_address(relay).await]
    };
    let expected = fetch_addresses(first_address).await;
    assert_ne!(expected[0], expected[1]);
    for relay in [second_address, first_address, second_address] {
        assert_eq!(fetch_addresses(relay).await, expected);
    }

    // A paused relay returns with sessions that are replaced.
    send_signal(&second_relay, Signal::STOP);
    assert_eq!(fetch_addresses(first_address).await, expected);
    send_signal(&second_relay, Signal::CONT);
    assert_eq!(fetch_addresses(first_address).await, expected);

    let primary = server.testbed.wait_until_settled().await.unwrap().remove(0).primary;
    server.testbed.stop_host(server.testbed.find_host(primary.as_deref()).unwrap()).unwrap();
    drop(first_relay);
    assert_eq!(fetch_addresses(second_address).await, expected);

    let (_other_relay, other_address) = start_static_relay(&server, "--relay-group us").await;
    assert!(fetch_addresses(other_address).await.iter().all(|it| !expected.contains(it)));

    // A token that admits one session also serves a relay that replaces a dead one.
    let token = server.run_command(&format!("match token {MATCH_NAME} --session-limit 1"));
    let mut addresses = Vec::new();
    for _ in 0..2 {
        let options = format!("--relay-group eu --token {token}");
        let (_relay, address) = start_static_relay(&server, &options).await;
        addresses.push(clients[0].fetch_peer_address(address).await);
    }
    assert!(addresses[0] == addresses[1] && !expected.contains(&addresses[0]), "{addresses:?}");
    server.assert_no_drift().await;
}
