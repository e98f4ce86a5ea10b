//! Link establishment: TCP, TLS, then one greeting in each direction.

use std::io;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use understudy_protocol::codec::{decode_prefix, encode_value};
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::HostIdentity;
use understudy_protocol::sink::BASE_SEGMENT_BYTES;

use super::buffered_socket::BufferedSocket;
use super::framing::FrameStream;
use super::tls::{get_host_name, verify_host_name};
use super::{Link, LinkError, Priority, TlsIdentity, run_with_timeout};
use crate::socket_option::set_socket_option;

const LINK_PROTOCOL_VERSION: u32 = 2;

/// Zeros pad a greeting to the largest jumbo frame. A complete handshake therefore proves that the
/// path carries the largest segments of the connection in both directions.
const GREETING_BYTES: usize = 9_216;

/// After this time a second attempt with segments of [`BASE_SEGMENT_BYTES`] races the first, which never
/// completes on a path that drops long packets without ICMP. Small segments on every link would
/// multiply the packets on a network with jumbo frames. See `journal/path-mtu.md`.
const SMALL_SEGMENT_DELAY: Duration = Duration::from_millis(250);

/// The limit on the whole handshake. It allows for one retransmitted SYN, which takes 1 s.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);

/// Bounds the bytes of a staging pass in flight. Otherwise TCP fills the queue of the narrowest
/// link, and where switches ignore priorities the logs of all matches wait behind it.
const STAGING_SEND_BUFFER_BYTES: usize = 128 << 10;

/// Bounds the bytes that wait in the kernel, but not those in flight. Otherwise each seeding of a
/// failover fills megabytes of fresh memory. A writer is woken at half of it, which leaves it 5 ms
/// to get a core before a link of 100 MiB/s is idle.
const MAX_UNSENT_BYTES: u32 = 1 << 20;

const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);

/// The kernel closes a connection whose data or keepalive probes go unacknowledged for this long.
const DEAD_CONNECTION_TIMEOUT: Duration = Duration::from_secs(30);

/// The socket option of Linux 6.15 that bounds the backoff of retransmissions, and its smallest value.
/// Without it, a seeding stays idle for as long again as its path has been lossy.
const TCP_RTO_MAX_MS: libc::c_int = 44;
const MAX_RETRANSMISSION_MILLISECONDS: libc::c_int = 1_000;

pub(super) async fn connect_link(
    tls: &TlsIdentity,
    local_agent: AgentId,
    host: &HostIdentity,
    priority: Priority,
) -> Result<Link, LinkError> {
    let attempt_link = async |max_segment_bytes: Option<u32>| {
        let socket = match host.peer_address.is_ipv4() {
            true => TcpSocket::new_v4()?,
            false => TcpSocket::new_v6()?,
        };
        if let Some(max_segment_bytes) = max_segment_bytes {
            // The SYN announces it, so it binds both ends.
            SockRef::from(&socket).set_tcp_mss(max_segment_bytes)?;
        }
        let socket = socket.connect(host.peer_address).await?;
        configure_socket(&socket)?;
        mark_socket(&socket, priority)?;
        let connector = TlsConnector::from(tls.client_config.clone());
        let mut frames = FrameStream::new(
            connector.connect(get_host_name(), BufferedSocket::new(socket)).await?.into(),
        );
        frames.send_frame(&encode_greeting((local_agent, priority))).await?;
        let peer_agent = decode_greeting(&frames.receive_frame().await?)?;
        if peer_agent != host.agent {
            return Err(LinkError::UnexpectedAgent { expected: host.agent, actual: peer_agent });
        }
        Ok(Link { frames, peer_agent, priority })
    };
    let attempt_with_small_segments = async {
        tokio::time::sleep(SMALL_SEGMENT_DELAY).await;
        attempt_link(Some(BASE_SEGMENT_BYTES)).await
    };
    run_with_timeout(HANDSHAKE_TIMEOUT, async {
        tokio::select! {
            biased;
            result = attempt_link(None) => result,
            result = attempt_with_small_segments => result,
        }
    })
    .await
}

pub(super) async fn accept_link(
    tls: &TlsIdentity,
    local_agent: AgentId,
    socket: TcpStream,
) -> Result<Link, LinkError> {
    run_with_timeout(HANDSHAKE_TIMEOUT, async {
        configure_socket(&socket)?;
        let stream = TlsAcceptor::from(tls.server_config.clone())
            .accept(BufferedSocket::new(socket))
            .await?;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        certificate
            .map_or(Err(rustls::Error::NoCertificatesPresented), verify_host_name)
            .map_err(io::Error::other)?;
        let mut frames = FrameStream::new(stream.into());
        frames.send_frame(&encode_greeting(local_agent)).await?;
        let (peer_agent, priority) = decode_greeting(&frames.receive_frame().await?)?;
        mark_socket(frames.get_socket(), priority)?;
        Ok::<_, LinkError>(Link { frames, peer_agent, priority })
    })
    .await
}

fn encode_greeting(content: impl Serialize) -> Vec<u8> {
    let mut greeting = encode_value(&(LINK_PROTOCOL_VERSION, content));
    greeting.resize(GREETING_BYTES, 0);
    greeting
}

/// Checks the version at the start of `greeting`, and returns the content that follows.
fn decode_greeting<T: DeserializeOwned>(greeting: &[u8]) -> Result<T, LinkError> {
    match decode_prefix(greeting)? {
        (LINK_PROTOCOL_VERSION, remainder) => Ok(decode_prefix(remainder)?.0),
        (actual, _) => {
            Err(LinkError::UnsupportedVersion { expected: LINK_PROTOCOL_VERSION, actual })
        }
    }
}

fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    // SAFETY: the value is an integer. An older kernel refuses the option, which leaves its default of
    // 120 s.
    _ = unsafe {
        set_socket_option(
            socket,
            libc::IPPROTO_TCP,
            TCP_RTO_MAX_MS,
            &MAX_RETRANSMISSION_MILLISECONDS,
        )
    };
    let socket = SockRef::from(socket);
    socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    socket.set_tcp_keepalive(
        &TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL),
    )?;
    socket.set_tcp_user_timeout(Some(DEAD_CONNECTION_TIMEOUT))
}

fn mark_socket(socket: &TcpStream, priority: Priority) -> io::Result<()> {
    if priority == Priority::Staging {
        SockRef::from(socket).set_send_buffer_size(STAGING_SEND_BUFFER_BYTES)?;
    }
    priority.get_traffic_class().mark_socket(SockRef::from(socket))
}
