//! The sockets on which local clients reach the proxy.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener, UdpSocket};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::LazyLock;

use socket2::{Domain, Socket, Type};
use understudy_client::{ConnectError, ConnectOptions, Connection, Route, Transport};
use understudy_network::udp::{SendBatch, bind_socket};
use understudy_protocol::ids::MatchId;
use understudy_protocol::player::MAX_SESSION_COUNT;
use understudy_protocol::player::packet::ClientTag;
use understudy_protocol::time::HostTime;
use understudy_protocol::token::generate_random_bytes;

use crate::Forwarding;

fn bind_tcp_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_reuse_address(true)?;
    // Accepted sockets inherit this.
    socket.set_tcp_nodelay(true)?;
    socket.bind(&address.into())?;
    socket.listen(MAX_SESSION_COUNT as i32)?;
    Ok(socket.into())
}

/// Returns a random salt that starts with the tag of `client_ip`, so that a match sees all sockets of one
/// client at one address. The hash is keyed, because the salt is not encrypted.
fn create_salt(client_ip: IpAddr) -> [u8; 16] {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    const TAG_BYTES: usize = size_of::<ClientTag>();
    let mut salt = generate_random_bytes();
    let hash = HASHER.hash_one(client_ip.to_canonical());
    salt[..TAG_BYTES].copy_from_slice(&hash.to_le_bytes()[..TAG_BYTES]);
    salt
}

/// The socket of a UDP forwarding and its clients.
pub(crate) struct UdpListener {
    pub(crate) socket: UdpSocket,
    /// It drops a datagram if the socket buffer is full, as a network would.
    pub(crate) batch: SendBatch,
    /// The key of the session of each source. The session limit of the token bounds it.
    pub(crate) sessions: HashMap<SocketAddr, usize>,
    pub(crate) next_eviction_at: HostTime,
}

pub(crate) enum ListenerSocket {
    Udp(UdpListener),
    Tcp(mio::net::TcpListener),
}

/// A bound forwarding.
pub(crate) struct Listener {
    pub(crate) forwarding: Forwarding,
    pub(crate) socket: ListenerSocket,
    /// The latest route that a session has learned, with which new sessions skip the locate request.
    route: Option<(MatchId, Route)>,
}

impl Listener {
    /// Returns the listener and its local address.
    pub(crate) fn bind_socket(forwarding: Forwarding) -> io::Result<(Self, SocketAddr)> {
        let (local_address, socket) = match forwarding.port.transport {
            Transport::Udp => {
                let socket = bind_socket(forwarding.listen_address)?;
                let listener = UdpListener {
                    batch: SendBatch::new(&socket)?,
                    socket,
                    sessions: HashMap::new(),
                    next_eviction_at: HostTime(0),
                };
                (listener.socket.local_addr()?, ListenerSocket::Udp(listener))
            }
            Transport::Tcp => {
                let listener = bind_tcp_listener(forwarding.listen_address)?;
                (
                    listener.local_addr()?,
                    ListenerSocket::Tcp(mio::net::TcpListener::from_std(listener)),
                )
            }
        };
        Ok((Self { forwarding, socket, route: None }, local_address))
    }

    pub(crate) fn get_descriptor(&self) -> RawFd {
        match &self.socket {
            ListenerSocket::Udp(listener) => listener.socket.as_raw_fd(),
            ListenerSocket::Tcp(listener) => listener.as_raw_fd(),
        }
    }

    pub(crate) fn get_udp_listener(&mut self) -> Option<&mut UdpListener> {
        match &mut self.socket {
            ListenerSocket::Udp(listener) => Some(listener),
            ListenerSocket::Tcp(_) => None,
        }
    }

    pub(crate) fn get_session_limit(&self) -> usize {
        MAX_SESSION_COUNT.min(self.forwarding.token.get_token().claims.session_limit as usize)
    }

    pub(crate) fn create_connection(
        &self,
        now: HostTime,
        client_ip: IpAddr,
    ) -> Result<Connection, ConnectError> {
        let token = self.forwarding.token.get_token();
        // A renewed token may be for a later match with the same name.
        let route = self.route.filter(|(match_id, _)| *match_id == token.match_id);
        let options = ConnectOptions {
            port: Some(self.forwarding.port),
            route: route.map(|(_, route)| route),
            ..ConnectOptions::default()
        };
        Connection::new(now, token, &options, create_salt(client_ip))
    }

    pub(crate) fn remember_route(&mut self, connection: &Connection) {
        let match_id = connection.get_token().match_id;
        if let Some(route) = connection.get_route()
            && self
                .route
                .is_none_or(|(known_id, known)| known_id != match_id || known.epoch < route.epoch)
        {
            self.route = Some((match_id, route));
        }
    }
}
