//! The other end of a TCP connection within one network namespace. A FIN does not tell a half-close from a
//! close, but `sock_diag(7)` does.

use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};

use socket2::{Domain, Protocol, Socket, Type};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const TCP_LISTEN: u8 = 10;

/// The length of `struct nlmsghdr`, and of that with `struct inet_diag_req_v2`.
const HEADER_BYTES: usize = 16;
const REQUEST_BYTES: usize = HEADER_BYTES + 56;

/// The offsets of `idiag_state` and `idiag_inode` in a reply.
const STATE_OFFSET: usize = HEADER_BYTES + 1;
const INODE_OFFSET: usize = HEADER_BYTES + 68;

/// Whether a process can still read from the socket of a peer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PeerSocketState {
    /// A process has a descriptor of the socket.
    Open,
    /// Its last descriptor is closed. The kernel may still be sending its bytes.
    Closed,
}

/// Returns the state of the socket at `peer_address` that is connected to `local_address`, or `None` if this
/// network namespace has none.
pub fn find_peer_socket(
    local_address: SocketAddr,
    peer_address: SocketAddr,
) -> io::Result<Option<PeerSocketState>> {
    let protocol = Protocol::from(libc::NETLINK_SOCK_DIAG);
    let mut socket =
        Socket::new(Domain::from(libc::AF_NETLINK), Type::DGRAM.nonblocking(), Some(protocol))?;
    // Linux queues the reply before `send` returns.
    socket.send(&encode_request(peer_address, local_address))?;
    let mut reply = [0; INODE_OFFSET + 4];
    let length = socket.read(&mut reply)?;
    let read_word =
        |offset: usize| i32::from_ne_bytes(std::array::from_fn(|it| reply[offset + it]));
    let message_type = u16::from_ne_bytes([reply[4], reply[5]]);
    if message_type == libc::NLMSG_ERROR as u16 {
        return match -read_word(HEADER_BYTES) {
            libc::ENOENT => Ok(None),
            errno => Err(io::Error::from_raw_os_error(errno)),
        };
    }
    if message_type != SOCK_DIAG_BY_FAMILY || length < reply.len() {
        return Err(io::ErrorKind::InvalidData.into());
    }
    Ok(match (reply[STATE_OFFSET], read_word(INODE_OFFSET)) {
        // Without such a connection, the lookup returns a listener on the port of `peer_address`.
        (TCP_LISTEN, _) => None,
        (_, 0) => Some(PeerSocketState::Closed),
        _ => Some(PeerSocketState::Open),
    })
}

/// Returns the request for the TCP socket that is bound to `source` and connected to `destination`.
fn encode_request(source: SocketAddr, destination: SocketAddr) -> [u8; REQUEST_BYTES] {
    let mut request = [0; REQUEST_BYTES];
    let mut write_field =
        |offset: usize, bytes: &[u8]| request[offset..][..bytes.len()].copy_from_slice(bytes);
    write_field(0, &(REQUEST_BYTES as u32).to_ne_bytes());
    write_field(4, &SOCK_DIAG_BY_FAMILY.to_ne_bytes());
    write_field(6, &(libc::NLM_F_REQUEST as u16).to_ne_bytes());
    let (family, interface_index) = match source {
        SocketAddr::V4(_) => (libc::AF_INET, 0),
        SocketAddr::V6(address) => (libc::AF_INET6, address.scope_id()),
    };
    write_field(HEADER_BYTES, &[family as u8, libc::IPPROTO_TCP as u8]);
    // `struct inet_diag_sockid` has two ports, two addresses, the interface and `INET_DIAG_NOCOOKIE`.
    const ID_OFFSET: usize = HEADER_BYTES + 8;
    for (index, address) in [source, destination].into_iter().enumerate() {
        write_field(ID_OFFSET + 2 * index, &address.port().to_be_bytes());
        match address.ip() {
            IpAddr::V4(ip) => write_field(ID_OFFSET + 4 + 16 * index, &ip.octets()),
            IpAddr::V6(ip) => write_field(ID_OFFSET + 4 + 16 * index, &ip.octets()),
        }
    }
    write_field(ID_OFFSET + 36, &interface_index.to_ne_bytes());
    write_field(ID_OFFSET + 40, &[u8::MAX; 8]);
    request
}

#[cfg(test)]
mod tests {
    use std::net::{Shutdown, TcpListener, TcpStream};

    use super::*;

    #[test]
    fn tells_a_half_close_from_a_close() {
        for (listen_ip, client_ip) in
            [("127.0.0.2", "127.0.0.2"), ("::1", "::1"), ("::ffff:127.0.0.1", "127.0.0.1")]
        {
            let listener = match TcpListener::bind((listen_ip, 0)) {
                // The host may have no IPv6.
                Err(_) if listen_ip.contains(':') => continue,
                result => result.unwrap(),
            };
            let local_address = listener.local_addr().unwrap();
            let client = TcpStream::connect((client_ip, local_address.port())).unwrap();
            let (_stream, peer_address) = listener.accept().unwrap();
            let find_state = || find_peer_socket(local_address, peer_address).unwrap();
            client.shutdown(Shutdown::Write).unwrap();
            assert_eq!(find_state(), Some(PeerSocketState::Open), "{listen_ip}");
            drop(client);
            assert_eq!(find_state(), Some(PeerSocketState::Closed), "{listen_ip}");
        }
    }

    #[test]
    fn finds_no_peer_without_a_connection() {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
        let address = socket.local_addr().unwrap().as_socket().unwrap();
        assert_eq!(find_peer_socket(address, address).unwrap(), None);
        socket.listen(1).unwrap();
        assert_eq!(find_peer_socket(address, address).unwrap(), None);
    }
}
