//! The sockets on which local clients reach the proxy.

use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use foldhash::HashMap;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use understudy_client::{ConnectError, ConnectOptions, Connection, Route, Transport};
use understudy_network::udp::{SendBatch, bind_socket};
use understudy_protocol::ids::MatchId;
use understudy_protocol::player::MAX_SESSION_COUNT;
use understudy_protocol::relay::RoutingToken;
use understudy_protocol::time::HostTime;

use crate::amplification::AmplificationLimiter;
use crate::input_schedule::InputSchedule;
use crate::tokens::SessionPermit;
use crate::{Forwarding, RelayGroup};

const KEEPALIVE_TIME: Duration = Duration::from_secs(60);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);

fn bind_tcp_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_reuse_address(true)?;
    // Accepted sockets inherit these. Every end but an orderly one, the death of this process included,
    // is then a reset.
    socket.set_tcp_nodelay(true)?;
    socket.set_linger(Some(Duration::ZERO))?;
    // The host of a client may vanish while nothing is written.
    socket.set_tcp_keepalive(
        &TcpKeepalive::new().with_time(KEEPALIVE_TIME).with_interval(KEEPALIVE_INTERVAL),
    )?;
    socket.bind(&address.into())?;
    socket.listen(MAX_SESSION_COUNT as i32)?;
    Ok(socket.into())
}

/// The socket of a UDP forwarding and its clients.
pub(crate) struct UdpListener {
    pub(crate) socket: UdpSocket,
    /// Whether `socket` is a duplicate of the shared port, which the worker reads.
    pub(crate) is_shared: bool,
    /// It drops a datagram if the socket buffer is full, as a network would.
    pub(crate) batch: SendBatch,
    /// Present on a public port of a relay.
    pub(crate) limiter: Option<Arc<AmplificationLimiter>>,
    /// The updates that it has dropped since the last report to the metrics.
    pub(crate) limited_update_count: u64,
    /// The key of the session of each source. The session limit of the token bounds it.
    pub(crate) sessions: HashMap<SocketAddr, usize>,
    /// The key of each of those sessions that has a routing token.
    pub(crate) routed_sessions: HashMap<RoutingToken, usize>,
    /// The sum of the paced updates of its sessions. A session is removed only once it has none.
    pub(crate) queued_update_bytes: usize,
    /// The same for their queued inputs.
    pub(crate) queued_input_bytes: usize,
    pub(crate) next_eviction_at: HostTime,
    pub(crate) input_schedule: InputSchedule,
    /// The time of the next read, while datagrams do not wake the worker.
    next_read_at: Option<HostTime>,
}

impl UdpListener {
    fn create_socket(socket: UdpSocket, is_shared: bool) -> io::Result<ListenerSocket> {
        Ok(ListenerSocket::Udp(Box::new(Self {
            batch: SendBatch::new(&socket)?,
            input_schedule: InputSchedule::new(SockRef::from(&socket).recv_buffer_size()?),
            next_read_at: None,
            socket,
            is_shared,
            limiter: None,
            limited_update_count: 0,
            sessions: HashMap::default(),
            routed_sessions: HashMap::default(),
            queued_update_bytes: 0,
            queued_input_bytes: 0,
            next_eviction_at: HostTime(0),
        })))
    }

    /// Makes datagrams wake the worker with `token`, or not, as the schedule requires. Returns the time
    /// of the next read if it needs a new timer.
    pub(crate) fn apply_input_schedule(
        &mut self,
        now: HostTime,
        registry: &Registry,
        token: Token,
    ) -> Option<HostTime> {
        let read_at = self.input_schedule.plan_next_read(now).filter(|_| !self.is_shared);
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
    /// A retired TCP listener. Its connections can outlast the quarantine of the port, and do not need the socket.
    Closed,
}

/// Identifies a listener within the process.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct ListenerId(u64);

/// A bound forwarding.
pub(crate) struct Listener {
    pub(crate) id: ListenerId,
    /// Whether its route is gone.
    pub(crate) is_retired: bool,
    pub(crate) forwarding: Forwarding,
    pub(crate) socket: ListenerSocket,
    relay_group: RelayGroup,
    /// The latest route that a session has learned, with which new sessions skip the locate request.
    route: Option<(MatchId, Route)>,
    /// The TCP client that waits for a session that is closing, and since when it waits. Further ones
    /// wait in the accept queue.
    pub(crate) waiting_client: Option<(mio::net::TcpStream, SocketAddr, HostTime)>,
    /// Since when each connection in the accept queue has waited. The listen backlog bounds the length.
    pub(crate) arrival_times: VecDeque<HostTime>,
}

impl Listener {
    fn new(forwarding: Forwarding, socket: ListenerSocket) -> Self {
        static LISTENER_COUNT: AtomicU64 = AtomicU64::new(0);
        Self {
            id: ListenerId(LISTENER_COUNT.fetch_add(1, Ordering::Relaxed)),
            is_retired: false,
            forwarding,
            socket,
            relay_group: RelayGroup::None,
            route: None,
            waiting_client: None,
            arrival_times: VecDeque::new(),
        }
    }

    /// Returns the listener and its local address.
    pub(crate) fn bind_socket(forwarding: Forwarding) -> io::Result<(Self, SocketAddr)> {
        let (local_address, socket) = match forwarding.port.transport {
            Transport::Udp => {
                let socket = bind_socket(forwarding.listen_address)?;
                (socket.local_addr()?, UdpListener::create_socket(socket, false)?)
            }
            Transport::Tcp => {
                let listener = bind_tcp_listener(forwarding.listen_address)?;
                (
                    listener.local_addr()?,
                    ListenerSocket::Tcp(mio::net::TcpListener::from_std(listener)),
                )
            }
        };
        Ok((Self::new(forwarding, socket), local_address))
    }

    /// Returns a listener whose clients send to `shared_socket` with routing tokens.
    pub(crate) fn share_socket(
        forwarding: Forwarding,
        shared_socket: &UdpSocket,
    ) -> io::Result<Self> {
        Ok(Self::new(forwarding, UdpListener::create_socket(shared_socket.try_clone()?, true)?))
    }

    pub(crate) fn join_group(self, relay_group: &RelayGroup) -> Self {
        Self { relay_group: relay_group.clone(), ..self }
    }

    /// Returns whether the worker reads the socket through this listener.
    pub(crate) fn has_own_input(&self) -> bool {
        !self.is_retired
            && !matches!(&self.socket, ListenerSocket::Udp(listener) if listener.is_shared)
    }

    /// Makes the listener take no further client or datagram.
    pub(crate) fn retire_socket(&mut self) {
        self.is_retired = true;
        if let ListenerSocket::Tcp(_) = self.socket {
            (self.socket, self.waiting_client) = (ListenerSocket::Closed, None);
        }
    }

    pub(crate) fn get_descriptor(&self) -> io::Result<RawFd> {
        match &self.socket {
            ListenerSocket::Udp(listener) => Ok(listener.socket.as_raw_fd()),
            ListenerSocket::Tcp(listener) => Ok(listener.as_raw_fd()),
            ListenerSocket::Closed => Err(io::Error::other("the listener is retired")),
        }
    }

    pub(crate) fn get_udp_listener(&mut self) -> Option<&mut UdpListener> {
        match &mut self.socket {
            ListenerSocket::Udp(listener) => Some(listener),
            ListenerSocket::Tcp(_) | ListenerSocket::Closed => None,
        }
    }

    pub(crate) fn has_session_capacity(&self) -> bool {
        self.forwarding.token.has_capacity(self.forwarding.port)
    }

    pub(crate) fn has_closing_session(&self) -> bool {
        self.forwarding.token.has_closing_session(self.forwarding.port)
    }

    pub(crate) fn create_connection(
        &self,
        now: HostTime,
        client: SocketAddr,
        routing_token: Option<RoutingToken>,
    ) -> Result<(Connection, SessionPermit), ConnectError> {
        let (token, permit) = self.forwarding.token.reserve_session(self.forwarding.port);
        // A renewed token may be for a later match with the same name.
        let route = self.route.filter(|(match_id, _)| *match_id == token.match_id);
        let options = ConnectOptions {
            port: Some(self.forwarding.port),
            route: route.map(|(_, route)| route),
            ..ConnectOptions::default()
        };
        let (salt, source_id) =
            self.relay_group.create_identity(&token, self.forwarding.port, client, routing_token);
        let mut connection = Connection::new(now, token, &options, salt)?;
        if let Some(source_id) = source_id {
            connection.set_source_id(source_id);
        }
        if let Some(agents) = self.forwarding.token.list_fallback_agents() {
            connection.set_fallback_agents(agents);
        }
        connection.enable_relay_mode();
        Ok((connection, permit))
    }

    /// Stores the route of `connection`, and then returns it, if it is of a later epoch or is the first
    /// of the match of the latest token. Sessions of two matches with one name must not replace each
    /// other's route, since each change queues them.
    pub(crate) fn remember_route(&mut self, connection: &Connection) -> Option<(MatchId, Route)> {
        let (match_id, route) = (connection.get_token().match_id, connection.get_route()?);
        let is_newer = match self.route {
            Some((known_id, known)) if known_id == match_id => known.epoch < route.epoch,
            _ => match_id == self.forwarding.token.get_token().match_id,
        };
        is_newer.then(|| *self.route.insert((match_id, route)))
    }
}

#[cfg(test)]
mod tests {
    use understudy_protocol::ids::Epoch;

    use super::*;
    use crate::SharedToken;
    use crate::tokens::tests::{UDP_PORT, create_token};

    #[test]
    fn a_session_of_an_earlier_match_does_not_replace_the_route() {
        let (token, address) =
            (SharedToken::new(create_token(1, 1, 2)), ([127, 0, 0, 1], 0).into());
        let forwarding =
            Forwarding { listen_address: address, port: UDP_PORT, token: token.clone() };
        let (mut listener, _) = Listener::bind_socket(forwarding).unwrap();
        let route = Route { epoch: Epoch(1), primary: address, backup: address, spare: None };
        let connections = [1, 2].map(|match_id| {
            token.replace_token(create_token(match_id, 1, 2));
            let (mut connection, _) =
                listener.create_connection(HostTime(0), address, None).unwrap();
            connection.offer_route(HostTime(0), route);
            assert_eq!(listener.remember_route(&connection), Some((MatchId(match_id), route)));
            connection
        });
        assert_eq!(connections.map(|connection| listener.remember_route(&connection)), [None; 2]);
    }
}
