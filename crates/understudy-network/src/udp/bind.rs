//! Groups of sockets on one port, among which the kernel steers packets by match id.

use std::io;
use std::net::{SocketAddr, TcpListener, UdpSocket};

use socket2::{Domain, SockRef, Socket, Type};
use understudy_protocol::ids::MatchId;
use understudy_protocol::player::MATCH_ID_OFFSET;

use super::control::request_local_ips;
use crate::datagram;
use crate::socket_option::set_socket_option;
use crate::traffic_class::TrafficClass;

/// The requested size of each socket buffer. The kernel caps it at `net.core.rmem_max` or
/// `net.core.wmem_max` and doubles it. With about 1 KiB charged per small packet, it then holds
/// 50 ms of a host's 300,000 inputs/s.
const SOCKET_BUFFER_BYTES: usize = 8 << 20;

/// A receive buffer below this size overflows when a loaded shard is descheduled for 20 ms.
const RECOMMENDED_BUFFER_BYTES: usize = 4 << 20;

const MAX_SHARD_COUNT: usize = 256;
const LISTEN_BACKLOG: i32 = 4096;

/// The number of ephemeral TCP ports to try before one is also free for UDP.
const EPHEMERAL_PORT_ATTEMPT_COUNT: usize = 16;

/// The non-blocking sockets of the peer port.
#[derive(Debug)]
pub struct PeerSockets {
    /// Socket `i` receives the datagrams of the matches with `(id as u32) % shard_count == i`.
    pub shard_sockets: Vec<UdpSocket>,
    /// The same for previews of records, which a shard reads without being woken for them.
    pub preview_sockets: Vec<UdpSocket>,
    /// The socket that receives all heartbeats, so that they never queue behind logs.
    pub heartbeat_socket: UdpSocket,
    /// The listener for [`crate::link::LinkListener`].
    pub link_listener: TcpListener,
    /// The address of all these sockets.
    pub local_address: SocketAddr,
}

/// Returns the index of the socket that receives the packets of `match_id`.
pub fn get_shard_index(match_id: MatchId, shard_count: usize) -> usize {
    match_id.get_shard_index(shard_count)
}

/// Binds the player port: `shard_count` non-blocking sockets, of which socket `i` receives the
/// packets of the matches with `(id as u32) % shard_count == i`.
///
/// Port 0 selects a free port. A port that any other socket holds fails with `AddrInUse`. Closing
/// one socket renumbers the others, so the caller keeps all of them open.
pub fn bind_steered_sockets(address: SocketAddr, shard_count: usize) -> io::Result<Vec<UdpSocket>> {
    let program = build_shard_program(shard_count)?;
    bind_socket_group(address, shard_count, &program)
}

/// Binds one non-blocking socket with large buffers.
pub fn bind_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = create_socket(address)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}

/// Binds the peer port for UDP and TCP, under the rules of [`bind_steered_sockets`].
pub fn bind_peer_sockets(address: SocketAddr, shard_count: usize) -> io::Result<PeerSockets> {
    for _ in 1..EPHEMERAL_PORT_ATTEMPT_COUNT {
        match bind_peer_port(address, shard_count) {
            Err(error) if address.port() == 0 && error.kind() == io::ErrorKind::AddrInUse => {}
            result => return result,
        }
    }
    bind_peer_port(address, shard_count)
}

fn bind_peer_port(address: SocketAddr, shard_count: usize) -> io::Result<PeerSockets> {
    // The group holds the shard sockets, the heartbeat socket and the preview sockets, in this order.
    let [load_id, select_shard, return_index] = build_shard_program(shard_count)?;
    let skip_unless_kind = |kind: u8, instruction_count| libc::sock_filter {
        jf: instruction_count,
        ..build_instruction(libc::BPF_JMP | libc::BPF_JEQ, kind.into())
    };
    let program = [
        build_instruction(libc::BPF_LD | libc::BPF_B | libc::BPF_ABS, 0),
        skip_unless_kind(datagram::HEARTBEAT_KIND, 1),
        build_instruction(libc::BPF_RET | libc::BPF_K, shard_count as u32),
        skip_unless_kind(datagram::PREVIEW_KIND, 4),
        load_id,
        select_shard,
        build_instruction(libc::BPF_ALU | libc::BPF_ADD | libc::BPF_K, shard_count as u32 + 1),
        return_index,
        load_id,
        select_shard,
        return_index,
    ];

    let listener = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    listener.set_reuse_address(true)?;
    listener.bind(&address.into())?;
    listener.listen(LISTEN_BACKLOG)?;
    let link_listener = TcpListener::from(listener);
    let local_address = link_listener.local_addr()?;

    let mut shard_sockets = bind_socket_group(local_address, 2 * shard_count + 1, &program)?;
    let preview_sockets = shard_sockets.split_off(shard_count + 1);
    let heartbeat_socket = shard_sockets.remove(shard_count);
    TrafficClass::Heartbeat.mark_socket(SockRef::from(&heartbeat_socket))?;
    for socket in &shard_sockets {
        TrafficClass::Log.mark_socket(SockRef::from(socket))?;
    }
    Ok(PeerSockets {
        shard_sockets,
        preview_sockets,
        heartbeat_socket,
        link_listener,
        local_address,
    })
}

fn build_instruction(code: u32, operand: u32) -> libc::sock_filter {
    libc::sock_filter { code: code as u16, jt: 0, jf: 0, k: operand }
}

/// Returns classic BPF that maps the big-endian match id at `MATCH_ID_OFFSET` of the UDP payload to
/// a socket index. A packet that is too short goes to socket 0.
fn build_shard_program(shard_count: usize) -> io::Result<[libc::sock_filter; 3]> {
    if !(1..=MAX_SHARD_COUNT).contains(&shard_count) {
        let message = format!("shard_count is {shard_count}; expected 1 to {MAX_SHARD_COUNT}");
        return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
    }
    Ok([
        build_instruction(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, MATCH_ID_OFFSET as u32 + 4),
        build_instruction(libc::BPF_ALU | libc::BPF_MOD | libc::BPF_K, shard_count as u32),
        build_instruction(libc::BPF_RET | libc::BPF_A, 0),
    ])
}

fn bind_socket_group(
    address: SocketAddr,
    socket_count: usize,
    program: &[libc::sock_filter],
) -> io::Result<Vec<UdpSocket>> {
    // The first socket binds without `SO_REUSEPORT`, so it cannot join the group of another agent.
    let first_socket = create_socket(address)?;
    first_socket.bind(&address.into())?;
    let local_address = first_socket.local_addr()?;
    let buffer_bytes = first_socket.recv_buffer_size()?;
    if buffer_bytes < RECOMMENDED_BUFFER_BYTES {
        tracing::warn!(
            %address,
            buffer_bytes,
            "UDP buffers are small; set net.core.rmem_max and net.core.wmem_max to {SOCKET_BUFFER_BYTES}"
        );
    }
    let mut sockets = vec![first_socket];
    if socket_count > 1 {
        sockets[0].set_reuse_port(true)?;
        for _ in 1..socket_count {
            let socket = create_socket(address)?;
            socket.set_reuse_port(true)?;
            socket.bind(&local_address)?;
            sockets.push(socket);
        }
        attach_steering_program(&sockets[0], program)?;
    }
    Ok(sockets.into_iter().map(UdpSocket::from).collect())
}

fn create_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    if address.ip().is_unspecified() {
        request_local_ips(&socket, address.is_ipv6())?;
    }
    Ok(socket)
}

fn attach_steering_program(socket: &Socket, program: &[libc::sock_filter]) -> io::Result<()> {
    let descriptor =
        libc::sock_fprog { len: program.len() as u16, filter: program.as_ptr().cast_mut() };
    // SAFETY: `descriptor` and the `len` instructions that it points to outlive the call, and the
    // kernel only reads them.
    unsafe {
        set_socket_option(socket, libc::SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF, &descriptor)
    }
}
