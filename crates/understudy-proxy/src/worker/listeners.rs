//! The listeners that a running worker gains and loses, and the port that routes with tokens share.

use std::io;
use std::net::UdpSocket;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use mio::unix::SourceFd;
use mio::{Interest, Waker};
use understudy_protocol::ids::MatchId;
use understudy_protocol::relay::RelayKey;
use understudy_protocol::time::HostTime;

use super::{Source, Worker};
use crate::listener::{Listener, ListenerId};

/// The time between two searches for retired listeners without a session.
const REMOVAL_INTERVAL: Duration = Duration::from_millis(500);

/// What a worker is told. Each route causes two commands in its life, which bounds their queue.
pub(crate) enum Command {
    AddListener(Box<Listener>),
    /// The listener reads nothing more, and is removed after its last session.
    RetireListener(ListenerId),
    Stop,
}

/// The sending end of the commands of one worker.
#[derive(Debug, Clone)]
pub(crate) struct CommandSender {
    pub(super) sender: mpsc::Sender<Command>,
    pub(super) waker: Arc<Waker>,
}

impl CommandSender {
    /// Returns whether the worker still runs.
    pub(crate) fn send_command(&self, command: Command) -> bool {
        self.sender.send(command).is_ok() && self.waker.wake().is_ok()
    }
}

/// The socket of the shared port that receives the routing tokens of the matches of one worker.
pub(super) struct SharedPort {
    socket: UdpSocket,
    key: RelayKey,
    /// The listener of each match and port number.
    listener_indexes: HashMap<(MatchId, u16), usize>,
}

impl Worker {
    pub(super) fn register_socket(&self, descriptor: RawFd, source: Source) -> io::Result<()> {
        self.poll.registry().register(
            &mut SourceFd(&descriptor),
            source.to_token(),
            Interest::READABLE,
        )
    }

    pub(crate) fn set_shared_port(&mut self, socket: UdpSocket, key: RelayKey) -> io::Result<()> {
        self.register_socket(socket.as_raw_fd(), Source::SharedPort)?;
        self.shared_port = Some(SharedPort { socket, key, listener_indexes: HashMap::default() });
        Ok(())
    }

    pub(crate) fn add_listener(&mut self, mut listener: Listener) -> io::Result<()> {
        let index = self.listeners.vacant_key();
        let is_shared = listener.get_udp_listener().is_some_and(|it| it.is_shared);
        match self.shared_port.as_mut().filter(|_| is_shared) {
            Some(shared_port) => {
                let match_id = listener.forwarding.token.get_token().match_id;
                shared_port
                    .listener_indexes
                    .insert((match_id, listener.forwarding.port.number), index);
            }
            None => self.register_socket(listener.get_descriptor()?, Source::Listener(index))?,
        }
        self.listeners.insert(listener);
        Ok(())
    }

    pub(super) fn handle_commands(&mut self, now: HostTime) {
        while let Ok(command) = self.commands.try_recv() {
            match command {
                Command::AddListener(listener) => {
                    if let Err(error) = self.add_listener(*listener) {
                        tracing::error!(%error, "cannot register the socket of a route");
                    }
                }
                Command::RetireListener(id) => self.retire_listener(now, id),
                Command::Stop => self.close_sessions(now),
            }
        }
    }

    pub(super) fn retire_listener(&mut self, now: HostTime, id: ListenerId) {
        let Some((index, listener)) = self.listeners.iter_mut().find(|(_, it)| it.id == id) else {
            return;
        };
        listener.retire_socket();
        if let Some(shared_port) = &mut self.shared_port {
            shared_port.listener_indexes.retain(|_, other_index| *other_index != index);
        }
        self.removal_at.get_or_insert(now);
    }

    pub(super) fn remove_retired_listeners(&mut self, now: HostTime) {
        if self.removal_at.take_if(|removal_at| *removal_at <= now).is_none() {
            return;
        }
        let used_indexes: HashSet<_> =
            self.table.sessions.iter().map(|(_, it)| it.listener_index).collect();
        self.listeners
            .retain(|index, listener| !listener.is_retired || used_indexes.contains(&index));
        if self.listeners.iter().any(|(_, listener)| listener.is_retired) {
            self.removal_at = Some(now + REMOVAL_INTERVAL);
        }
    }

    /// A datagram without a valid token causes no state and no answer.
    pub(super) fn receive_routed_datagrams(&mut self, now: HostTime) -> io::Result<usize> {
        let Some(shared_port) = &self.shared_port else { return Ok(0) };
        let datagram_count = self.local_datagrams.receive_packets(&shared_port.socket)?;
        let mut accepted_count = 0;
        for (path, datagram) in self.local_datagrams.get_packets() {
            if let Some((token, payload)) = shared_port.key.split_routing_token(datagram)
                && let Some(&index) = shared_port.listener_indexes.get(&token.get_destination())
            {
                let listener = (index, &mut self.listeners[index]);
                accepted_count += usize::from(self.table.push_datagram(
                    now,
                    listener,
                    path,
                    Some(token),
                    payload,
                ));
            }
        }
        self.count_datagrams(datagram_count, accepted_count);
        Ok(datagram_count)
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use understudy_network::udp::bind_socket;
    use understudy_protocol::token::ClusterKey;

    use super::*;
    use crate::admission::EVICTION_SILENCE;
    use crate::tokens::tests::{TCP_PORT, UDP_PORT, create_token};
    use crate::{Forwarding, SharedToken};

    const ANY_PORT: SocketAddr =
        SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 0);

    fn create_key(group: &str) -> RelayKey {
        RelayKey::from_cluster_key(&ClusterKey::from_bytes([1; 32]), group)
    }

    fn create_forwarding(client_limit: usize) -> Forwarding {
        let token = SharedToken::with_client_limit(create_token(1, 1, 4096), client_limit);
        Forwarding { listen_address: ANY_PORT, port: UDP_PORT, token }
    }

    /// A worker whose shared port has a route to match 1.
    struct Fixture {
        worker: Worker,
        address: SocketAddr,
        clients: [UdpSocket; 3],
    }

    impl Fixture {
        fn new(client_limit: usize) -> Self {
            let socket = bind_socket(ANY_PORT).unwrap();
            let listener =
                Listener::share_socket(create_forwarding(client_limit), &socket).unwrap();
            let (mut worker, _) =
                Worker::create_worker(ANY_PORT, Duration::MAX, Default::default()).unwrap();
            let address = socket.local_addr().unwrap();
            worker.set_shared_port(socket, create_key("eu")).unwrap();
            worker.add_listener(listener).unwrap();
            Self { worker, address, clients: [(); 3].map(|()| UdpSocket::bind(ANY_PORT).unwrap()) }
        }

        /// Returns whether a session takes the datagram.
        fn send_datagram(&mut self, now: HostTime, client_index: usize, datagram: &[u8]) -> bool {
            let refused_count = self.worker.metrics.refused_datagrams.get();
            self.clients[client_index].send_to(datagram, self.address).unwrap();
            while self.worker.receive_routed_datagrams(now).unwrap() == 0 {}
            self.worker.metrics.refused_datagrams.get() == refused_count
        }
    }

    #[test]
    fn a_datagram_without_a_valid_routing_token_creates_no_session() {
        let (mut fixture, now) = (Fixture::new(9), HostTime(0));
        let token = create_key("eu").issue_routing_token(MatchId(1), 1).0;
        let other_tokens =
            [("us", 1, 1), ("eu", 2, 1), ("eu", 1, 2)].map(|(group, match_id, port)| {
                create_key(group).issue_routing_token(MatchId(match_id), port).0
            });
        let altered_tokens = (0..token.len()).map(|index| {
            let mut token = token;
            token[index] ^= 1;
            token
        });
        for datagram in altered_tokens.chain(other_tokens) {
            assert!(!fixture.send_datagram(now, 0, &datagram));
        }
        assert!((0..token.len()).all(|length| !fixture.send_datagram(now, 0, &token[..length])));
        assert!(fixture.worker.table.sessions.is_empty());
        assert!(fixture.send_datagram(now, 0, &token));
    }

    #[test]
    fn a_routing_token_serves_one_address_until_that_is_silent() {
        let (mut fixture, start) = (Fixture::new(9), HostTime(0));
        let tokens = [(); 2].map(|()| create_key("eu").issue_routing_token(MatchId(1), 1).0);
        assert!(fixture.send_datagram(start, 0, &tokens[0]));
        assert!(!fixture.send_datagram(start, 1, &tokens[0]));
        assert!(!fixture.send_datagram(start, 0, &tokens[1]));
        assert!(fixture.worker.table.sessions[0].connection.accepts_inputs());

        let now = start + EVICTION_SILENCE;
        assert!(!fixture.send_datagram(now, 1, &tokens[0]));
        // No agent acknowledges the input of the evicted session, so it leaves after its timeout.
        let now = now + Duration::from_secs(10);
        fixture.worker.drive_session(now, 0);
        assert!(fixture.send_datagram(now, 1, &tokens[0]));
        assert_eq!(fixture.worker.table.sessions.len(), 1);
    }

    #[test]
    fn a_route_has_no_more_sessions_than_its_client_limit() {
        let mut fixture = Fixture::new(2);
        let results = [0, 1, 2].map(|index| {
            let token = create_key("eu").issue_routing_token(MatchId(1), 1);
            fixture.send_datagram(HostTime(0), index, &token.0)
        });
        assert_eq!(results, [true, true, false]);
    }

    #[test]
    fn a_retired_listener_reads_nothing_and_is_closed_after_its_last_session() {
        let (listener, address) = Listener::bind_socket(create_forwarding(9)).unwrap();
        let (id, now) = (listener.id, HostTime(0));
        let (mut worker, _) = Worker::new(vec![listener], Duration::MAX).unwrap();
        worker.table.find_udp_session(now, (0, &mut worker.listeners[0]), address).unwrap();
        worker.retire_listener(now, id);
        UdpSocket::bind(ANY_PORT).unwrap().send_to(b"late", address).unwrap();
        worker.read_source(now, Source::Listener(0));
        worker.remove_retired_listeners(now);
        assert_eq!((worker.listeners.len(), worker.table.sessions.len()), (1, 1));

        worker.remove_session(0);
        worker.remove_retired_listeners(now + REMOVAL_INTERVAL);
        assert!(worker.listeners.is_empty() && !worker.read_source(now, Source::Listener(0)));
    }

    #[test]
    fn a_retired_tcp_listener_frees_its_port_while_a_session_remains() {
        let listen_address = ([127, 36, 0, 3], 0).into();
        let forwarding = Forwarding { port: TCP_PORT, listen_address, ..create_forwarding(9) };
        let (listener, listen_address) = Listener::bind_socket(forwarding.clone()).unwrap();
        let (id, now) = (listener.id, HostTime(0));
        let (mut worker, _) = Worker::new(vec![listener], Duration::MAX).unwrap();
        let _client = std::net::TcpStream::connect(listen_address).unwrap();
        while !worker.accept_connection(now, 0).unwrap() {}
        worker.retire_listener(now, id);
        worker.remove_retired_listeners(now);
        worker.drive_session(now, 0);
        assert_eq!(worker.table.sessions.len(), 1);
        Listener::bind_socket(Forwarding { listen_address, ..forwarding }).unwrap();
    }
}
