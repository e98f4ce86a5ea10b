//! The addresses at which a program sees the clients of a proxy.

use std::net::{Ipv4Addr, SocketAddr};

use tokio::io::AsyncReadExt;
use tokio::net::{TcpSocket, UdpSocket};
use tokio::time::timeout;
use understudy_bench::testbed::child::ChildProcess;
use understudy_protocol::program::{Port, Transport};

use super::proxied_match::{
    MATCH_NAME, Member, PORT_NUMBER, ProxiedMatch, TIMEOUT, build_tcp_server,
};
use crate::harness::TestContext;

/// Returns how the program describes a client at `client_ip`, which must be equal over TCP and UDP.
async fn fetch_description(proxy_address: SocketAddr, client_ip: [u8; 4]) -> String {
    let exchange = async {
        let socket = TcpSocket::new_v4()?;
        socket.bind((client_ip, 0).into())?;
        let mut description = String::new();
        socket.connect(proxy_address).await?.read_to_string(&mut description).await?;
        let socket = UdpSocket::bind(SocketAddr::from((client_ip, 0))).await?;
        socket.send_to(b"?", proxy_address).await?;
        let mut reply = Vec::with_capacity(64);
        socket.recv_buf(&mut reply).await?;
        assert_eq!(String::from_utf8_lossy(&reply), description);
        std::io::Result::Ok(description)
    };
    timeout(TIMEOUT, exchange).await.unwrap().unwrap()
}

/// Starts a proxy with `options`. A loopback address of its own keeps the port free for both transports.
async fn start_proxy(server: &ProxiedMatch, options: &str) -> (ChildProcess, SocketAddr) {
    let ip = Ipv4Addr::from(fastrand::u32(0x7f01_0000..0x7fff_0000));
    let address = SocketAddr::from((ip, PORT_NUMBER));
    let command = server.create_command(&format!("proxy {MATCH_NAME}={address} {options}"));
    (ChildProcess::start_server(&mut command.into(), "ready").await.unwrap().0, address)
}

#[tokio::test]
async fn each_player_keeps_one_ip_address_across_transports_and_a_takeover() {
    let context = TestContext::acquire_context("player-addresses");
    let mut program = build_tcp_server(&context, "player_addresses.py");
    program.ports.push(Port { transport: Transport::Udp, number: PORT_NUMBER });
    let mut server = ProxiedMatch::start_match(context, &program).await;
    let token =
        server.run_command(&format!("match token {MATCH_NAME} --player-id 42 --session-limit 9"));
    let (_own_proxy, own_address) = start_proxy(&server, &format!("--token {token}")).await;
    let (_shared_proxy, shared_address) = start_proxy(&server, "").await;
    let clients = [(own_address, 1), (shared_address, 1), (shared_address, 2)];
    let describe_clients = async || {
        let mut descriptions = Vec::new();
        for (proxy_address, host) in clients {
            descriptions.push(fetch_description(proxy_address, [127, 0, 0, host]).await);
        }
        descriptions
    };

    let descriptions = describe_clients().await;
    assert_eq!(descriptions[0], "100.64.0.1 42");
    assert!(descriptions[1].starts_with("100.64.2.1 "), "{descriptions:?}");
    assert!(descriptions[2].starts_with("100.64.4.1 "), "{descriptions:?}");
    server.fail_host(Member::Primary).await;
    assert_eq!(describe_clients().await, descriptions);
}
