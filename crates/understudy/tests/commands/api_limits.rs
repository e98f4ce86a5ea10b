//! When an agent or a gateway closes a connection, and what clients without a token can take from them.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use rustix::process::{Signal, kill_process};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use understudy_operator::client::ClientError;
use understudy_operator::client::transport::{ApiRequest, Transport};
use understudy_operator::credentials::create_crypto_provider;
use understudy_operator::daemon::raise_descriptor_limit;
use understudy_operator::gateway::GatewayConfig;
use understudy_testing::expect_success;

use crate::api::{create_curl_command, load_admin_config};
use crate::support::{TIMEOUT, TestCluster};

/// Below the 30 s after which an agent pings an idle HTTP/2 connection.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(25);

const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;

fn open_silent_connections(address: SocketAddr, connection_count: usize) -> Vec<TcpStream> {
    raise_descriptor_limit().unwrap();
    (0..connection_count).map(|_| TcpStream::connect(address).unwrap()).collect()
}

#[track_caller]
fn assert_closed(mut stream: &TcpStream) {
    stream.set_read_timeout(Some(CLOSE_TIMEOUT)).unwrap();
    let result = stream.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
    assert!(matches!(result, Ok(_) | Err(ErrorKind::ConnectionReset)), "{result:?}");
}

fn encode_http2_frame(frame_type: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[frame_type, flags], &stream_id.to_be_bytes(), payload].concat()
}

#[test]
fn silent_connections_do_not_exclude_an_operator() {
    let cluster = TestCluster::start_cluster("--hosts 1");
    let connections = open_silent_connections(load_admin_config(&cluster).endpoints[0], 2100);
    let mut command =
        create_curl_command(&cluster, "GET /v1/hosts", &load_admin_config(&cluster).token);
    assert!(expect_success(&mut command).ends_with("\n200"));
    assert_closed(&connections[0]);
}

/// Returns a connection to the first agent, on which the client has sent its preface.
fn connect_http2(
    cluster: &TestCluster,
) -> rustls::StreamOwned<rustls::ClientConnection, TcpStream> {
    let address = load_admin_config(cluster).endpoints[0];
    let mut roots = rustls::RootCertStore::empty();
    let authority = CertificateDer::from_pem_file(cluster.get_path("cluster/authority/ca.pem"));
    roots.add(authority.unwrap()).unwrap();
    let mut config = rustls::ClientConfig::builder_with_provider(create_crypto_provider())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = vec![b"h2".into()];
    let session = rustls::ClientConnection::new(Arc::new(config), address.ip().into()).unwrap();
    let mut stream = rustls::StreamOwned::new(session, TcpStream::connect(address).unwrap());
    stream.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").unwrap();
    stream.write_all(&encode_http2_frame(SETTINGS, 0, 0, &[])).unwrap();
    stream
}

fn encode_http2_request(stream_id: u32) -> Vec<u8> {
    const END_STREAM_AND_HEADERS: u8 = 5;
    // GET, https, the path and the authority, in HPACK.
    let header_block = b"\x82\x87\x04\x0d/openapi.json\x01\x04host";
    encode_http2_frame(HEADERS, END_STREAM_AND_HEADERS, stream_id, header_block)
}

#[test]
fn closes_a_connection_without_a_token_that_leaves_many_responses_unread() {
    let cluster = TestCluster::start_cluster("--hosts 1");
    let mut stream = connect_http2(&cluster);
    let frames: Vec<u8> = (1..400).step_by(2).flat_map(encode_http2_request).collect();
    stream.write_all(&frames).unwrap();
    assert_closed(&stream.sock);
}

#[test]
fn answers_a_request_that_follows_many_cancelled_ones() {
    const LAST_STREAM_ID: u32 = 101;
    const CANCEL: u32 = 8;
    let cluster = TestCluster::start_cluster("--hosts 1");
    let (mut stream, mut frames) = (connect_http2(&cluster), Vec::new());
    for stream_id in (1..LAST_STREAM_ID).step_by(2) {
        frames.extend(encode_http2_request(stream_id));
        frames.extend(encode_http2_frame(RST_STREAM, 0, stream_id, &CANCEL.to_be_bytes()));
    }
    frames.extend(encode_http2_request(LAST_STREAM_ID));
    stream.write_all(&frames).unwrap();
    stream.sock.set_read_timeout(Some(CLOSE_TIMEOUT)).unwrap();
    let mut header = [0; 9];
    while header[3] != HEADERS || header[5..] != LAST_STREAM_ID.to_be_bytes() {
        stream.read_exact(&mut header).unwrap();
        let length = u32::from_be_bytes([0, header[0], header[1], header[2]]);
        stream.read_exact(&mut vec![0; length as usize]).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_to_an_agent_that_exits_fail_only_as_unreachable() {
    let cluster = TestCluster::start_cluster("--hosts 4");
    let config = load_admin_config(&cluster);
    let transport = Arc::new(Transport::new(&config.ca_certificate, &config.token).unwrap());
    let request = ApiRequest::new("GET".parse().unwrap(), "/v1/matches");
    let mut clients = tokio::task::JoinSet::new();
    for address in config.endpoints.repeat(16) {
        let (transport, request) = (transport.clone(), request.clone());
        transport.send_request(address, &request).await.unwrap();
        clients.spawn(async move {
            loop {
                if let Err(error) = transport.send_request(address, &request).await {
                    return error;
                }
            }
        });
    }
    let hosts = ["host-1", "host-2", "host-3", "host-4"];
    for host in hosts {
        kill_process(cluster.read_agent_pid(host), Signal::TERM).unwrap();
    }
    for error in tokio::time::timeout(TIMEOUT, clients.join_all()).await.unwrap() {
        assert!(matches!(error, ClientError::Unreachable(_)), "{error}");
    }
    for host in hosts {
        let path = cluster.get_path(format!("cluster/hosts/{host}/agent.log"));
        let log = std::fs::read_to_string(path).unwrap();
        assert!(!log.contains("panicked"), "{log}");
    }
}

#[test]
fn a_gateway_closes_the_oldest_of_many_connections_for_metrics() {
    let cluster = TestCluster::start_cluster("--hosts 1");
    let config_path = cluster.get_path("cluster/gateways/gateway-1/gateway.toml");
    let address = GatewayConfig::load_file(config_path).unwrap().metrics_address;
    let connections = open_silent_connections(address, 100);
    assert_closed(&connections[0]);
    let mut newest = &connections[99];
    newest.write_all(b"GET /readyz HTTP/1.0\r\n\r\n").unwrap();
    assert!(std::io::read_to_string(newest).unwrap().ends_with("\r\n\r\nok\n"));
}
