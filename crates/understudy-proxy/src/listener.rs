//! The sockets on which local clients reach the proxy.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener, UdpSocket};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::LazyLock;

use foldhash::HashMap;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use socket2::{Domain, SockRef, Socket, Type};
use understudy_client::{ConnectError, ConnectOptions, Connection, Route, Transport};
use understudy_network::udp::{SendBatch, bind_socket};
use understudy_protocol::ids::MatchId;
use understudy_protocol::player::MAX_SESSION_COUNT;
use understudy_protocol::player::packet::ClientTag;
use understudy_protocol::time::HostTime;
use understudy_protocol::token::generate_random_bytes;

use crate::Forwarding;
use crate::input_schedule::InputSchedule;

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
    pub(crate) input_schedule: InputSchedule,
    /// The time of the next read, while datagrams do not wake the worker.
    next_read_at: Option<HostTime>,
}

impl UdpListener {
    /// Makes datagrams wake the worker with `token`, or not, as the schedule requires. Returns the time
    /// of the next read if it needs a new timer.
    pub(crate) fn apply_input_schedule(
        &mut self,
        now: HostTime,
        registry: &Registry,
        token: Token,
    ) -> Option<HostTime> {
        let read_at = self.input_schedule.plan_next_read(now);
        match (self.next_read_at, read_at) {
            (Some(current), Some(read_at)) if now < current && current <= read_at => return None,
            (Some(_), Some(_)) | (None, None) => {}
            _ => {
                // An interest cannot be empty, and a UDP socket never has priority data.
                let interest = read_at.map_or(Interest::READABLE, |_| Interest::PRIORITY);
                (registry.reregister(&mut SourceFd(&self.socket.as_raw_fd()), token, interest))
                    .expect("EPOLL_CTL_MOD has no error for a registered descriptor");
            }
        }
        self.next_read_at = read_at;
        read_at
    }
}

pub(crate) enum ListenerSocket {
    Udp(Box<UdpListener>),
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
                    input_schedule: InputSchedule::new(SockRef::from(&socket).recv_buffer_size()?),
                    next_read_at: None,
                    socket,
                    sessions: HashMap::default(),
                    next_eviction_at: HostTime(0),
                };
                (listener.socket.local_addr()?, ListenerSocket::Udp(Box::new(listener)))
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
        let mut connection = Connection::new(now, token, &options, create_salt(client_ip))?;
        connection.enable_relay_mode();
        Ok(connection)
    }

    /// Stores the route of `connection` if it is of a later epoch or another match, and then returns it.
    pub(crate) fn remember_route(&mut self, connection: &Connection) -> Option<(MatchId, Route)> {
        let match_id = connection.get_token().match_id;
        if let Some(route) = connection.get_route()
            && self
                .route
                .is_none_or(|(known_id, known)| known_id != match_id || known.epoch < route.epoch)
        {
            self.route = Some((match_id, route));
            return self.route;
        }
        None
    }
}
