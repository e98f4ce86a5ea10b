//! Link establishment: TCP, TLS, then one greeting in each direction.

use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use understudy_protocol::codec::{decode_prefix, decode_value, encode_value};
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::HostIdentity;

use super::buffered_socket::BufferedSocket;
use super::framing::FrameStream;
use super::tls::{get_host_name, verify_host_name};
use super::{Link, LinkError, Priority, TlsIdentity, run_with_timeout};

const LINK_PROTOCOL_VERSION: u32 = 1;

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
    run_with_timeout(HANDSHAKE_TIMEOUT, async {
        let socket = TcpStream::connect(host.peer_address).await?;
        configure_socket(&socket)?;
        mark_socket(&socket, priority)?;
        let connector = TlsConnector::from(tls.client_config.clone());
        let mut frames = FrameStream::new(
            connector.connect(get_host_name(), BufferedSocket::new(socket)).await?.into(),
        );
        frames.send_frame(&encode_value(&(LINK_PROTOCOL_VERSION, local_agent, priority))).await?;
        let peer_agent = decode_value(strip_version(&frames.receive_frame().await?)?)?;
        if peer_agent != host.agent {
            return Err(LinkError::UnexpectedAgent { expected: host.agent, actual: peer_agent });
        }
        Ok(Link { frames, peer_agent, priority })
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
        frames.send_frame(&encode_value(&(LINK_PROTOCOL_VERSION, local_agent))).await?;
        let (peer_agent, priority) = decode_value(strip_version(&frames.receive_frame().await?)?)?;
        mark_socket(frames.get_socket(), priority)?;
        Ok::<_, LinkError>(Link { frames, peer_agent, priority })
    })
    .await
}

/// Checks the version at the start of `greeting`, and returns the remainder.
fn strip_version(greeting: &[u8]) -> Result<&[u8], LinkError> {
    match decode_prefix(greeting)? {
        (LINK_PROTOCOL_VERSION, remainder) => Ok(remainder),
        (actual, _) => {
            Err(LinkError::UnsupportedVersion { expected: LINK_PROTOCOL_VERSION, actual })
        }
    }
}

fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    // SAFETY: the descriptor is open, and the pointer and the length describe one `c_int`. An older
    // kernel refuses the option, which leaves its default of 120 s.
    unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            TCP_RTO_MAX_MS,
            std::ptr::from_ref(&MAX_RETRANSMISSION_MILLISECONDS).cast(),
            size_of::<libc::c_int>() as libc::socklen_t,
        );
    }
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
