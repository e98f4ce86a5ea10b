//! What clients without a token can take from an agent and from a gateway.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use understudy_operator::credentials::create_crypto_provider;
use understudy_operator::daemon::raise_descriptor_limit;
use understudy_operator::gateway::GatewayConfig;
use understudy_testing::expect_success;

use crate::api::{create_curl_command, load_admin_config};
use crate::support::TestCluster;

/// Below the 30 s after which an agent pings an idle HTTP/2 connection.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(25);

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

#[test]
fn closes_a_connection_without_a_token_that_leaves_many_responses_unread() {
    const HEADERS: u8 = 1;
    const SETTINGS: u8 = 4;
    const END_STREAM_AND_HEADERS: u8 = 5;
    let cluster = TestCluster::start_cluster("--hosts 1");
    let address = load_admin_config(&cluster).endpoints[0];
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

    // GET, https, the path and the authority, in HPACK.
    let header_block = b"\x82\x87\x04\x0d/openapi.json\x01\x04host";
    let mut frames = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    frames.extend(encode_http2_frame(SETTINGS, 0, 0, &[]));
    for stream_id in (1..400).step_by(2) {
        frames.extend(encode_http2_frame(HEADERS, END_STREAM_AND_HEADERS, stream_id, header_block));
    }
    stream.write_all(&frames).unwrap();
    assert_closed(&stream.sock);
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
