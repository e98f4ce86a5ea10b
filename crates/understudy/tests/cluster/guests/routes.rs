//! Matches that relays serve without a restart.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};

use anyhow::ensure;
use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use understudy_bench::wait::wait_until;
use understudy_guests::build::build_program;
use understudy_protocol::relay::RoutingToken;

use super::proxied_match::{MATCH_NAME, PORT_NUMBER, TIMEOUT};
use super::relays::{EchoClient, choose_loopback_ip, send_signal, start_echo_match, start_relay};

const SHARED_PORT: u16 = 7777;
const MONITORING_PORT: u16 = 7778;

/// Waits until the response of the relay at `ip` for `path` contains `expected_text`.
async fn wait_for_response(ip: Ipv4Addr, path: &str, expected_text: &str) {
    let check_response = async || {
        let mut stream = TcpStream::connect((ip, MONITORING_PORT)).await?;
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await?;
        let mut response = String::new();
        stream.read_to_string(&mut response).await?;
        ensure!(response.contains(expected_text), "{response}");
        Ok(())
    };
    wait_until(check_response, TIMEOUT).await.unwrap();
}

#[tokio::test]
async fn running_relays_serve_a_route_until_its_match_ends() {
    let mut server = start_echo_match("routes").await;
    server.run_command("token create relay --scope relay --output relay.toml");
    let ips = [choose_loopback_ip(), choose_loopback_ip()];
    let [first_arguments, second_arguments] = ips.map(|ip| {
        format!(
            "--relay-group eu --serve-routes {ip} --shared-port {SHARED_PORT} --threads 3 \
             --monitoring-address {ip}:{MONITORING_PORT} --drain-timeout 10m --config relay.toml"
        )
    });
    let first_relay = start_relay(&server, &first_arguments).await;
    let second_relay = start_relay(&server, &second_arguments).await;
    wait_for_response(ips[0], "/readyz", "200 OK").await;

    let route_command = format!("match route {MATCH_NAME} --relay-group eu");
    let route_match = |options: &str| server.run_command(&format!("{route_command} {options}"));
    assert_eq!([route_match("--public-ports 20000"), route_match("")], ["20000\n"; 2]);
    let mut clients = vec![(EchoClient::bind_client().await, 20_000)];
    for token in route_match("--routing-tokens 2").lines() {
        let mut client = EchoClient::bind_client().await;
        client.prefix = token.parse::<RoutingToken>().unwrap().0.into();
        clients.push((client, SHARED_PORT));
    }
    let mut fetch_addresses = async |ip: Ipv4Addr| {
        let mut addresses = Vec::new();
        for (client, port) in &mut clients {
            addresses.push(client.fetch_peer_address((ip, *port).into()).await);
        }
        addresses
    };
    let expected = fetch_addresses(ips[0]).await;
    assert!(expected[0] != expected[1] && expected[1] != expected[2], "{expected:?}");
    wait_for_response(ips[0], "/metrics", "understudy_relay_sessions 3\n").await;

    // A draining relay serves its clients until they have moved, and then exits.
    send_signal(&first_relay, Signal::TERM);
    wait_for_response(ips[0], "/readyz", "503").await;
    assert_eq!(fetch_addresses(ips[0]).await, expected);
    assert_eq!(fetch_addresses(ips[1]).await, expected);
    let wait_for_free_port = async |ip: Ipv4Addr| {
        let bind_port = async || Ok(UdpSocket::bind(SocketAddr::from((ip, 20_000))).map(drop)?);
        wait_until(bind_port, TIMEOUT).await.unwrap();
    };
    wait_for_free_port(ips[0]).await;

    // A relay that starts later has the routes too.
    let primary = server.testbed.wait_until_settled().await.unwrap().remove(0).primary;
    server.testbed.stop_host(server.testbed.find_host(primary.as_deref()).unwrap()).unwrap();
    drop(second_relay);
    let ip = choose_loopback_ip();
    let _relay =
        start_relay(&server, &first_arguments.replace(&ips[0].to_string(), &ip.to_string())).await;
    assert_eq!(fetch_addresses(ip).await, expected);

    assert_eq!(server.run_command("match routes --relay-group eu").matches(MATCH_NAME).count(), 2);
    server.run_command(&format!("match stop {MATCH_NAME}"));
    wait_for_response(ip, "/metrics", "understudy_relay_routes 0\n").await;
    wait_for_free_port(ip).await;
    assert_eq!(server.run_command("match routes --relay-group eu --json").trim(), "[]");

    // The relay serves a match that has started after it.
    let program = build_program("peer_echo.py", &[], &server.context.output_directory).unwrap();
    let mut command =
        server.create_command(&format!("match start --name next --udp {PORT_NUMBER}"));
    command.args(program.read_paths.iter().map(|path| format!("--read={path}")));
    command.arg("--").arg(&program.program).args(&program.arguments).arg(PORT_NUMBER.to_string());
    understudy_testing::expect_success(&mut command);
    let port = server.run_command("match route next --relay-group eu --public-ports 20001");
    assert_eq!(port, "20001\n");
    EchoClient::bind_client().await.fetch_peer_address((ip, 20_001).into()).await;
}
