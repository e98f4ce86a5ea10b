//! The event loop of one thread. Its sessions share one socket to the agents, so that packets are
//! received and sent in batches.

use std::io;
use std::net::UdpSocket;
use std::os::fd::AsRawFd;
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use understudy_client::{
    Clock, CloseReason, DisconnectReason, MAX_MESSAGE_BYTES, MAX_PACKET_BYTES, PacketBuffer,
    get_wildcard_address,
};
use understudy_network::send_queue::count_queued_connections;
use understudy_network::udp::{
    BATCH_PACKET_COUNT, MAX_COALESCED_BYTES, ReceiveBatch, SendBatch, bind_socket,
    request_coalescing,
};
use understudy_protocol::player::bundle::Bundler;
use understudy_protocol::player::get_recipient_session;
use understudy_protocol::time::HostTime;

use crate::catch_up::PACING_INTERVAL;
use crate::listener::{Listener, ListenerSocket};
use crate::session::{Peer, Session};
use crate::table::SessionTable;
use crate::tcp::{SEGMENT_BYTES, TcpPeer};
use crate::timers::Timers;

/// Timers are rounded up to a multiple of this, so that sessions share wake-ups.
const TIMER_GRANULARITY_NANOSECONDS: u64 = 5_000_000;

/// How long a stopping worker waits for its players to leave.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

/// The part of that in which they wait for the acknowledgement of their inputs.
const STOP_LINGER_TIMEOUT: Duration = Duration::from_secs(2);

/// The time until a socket is read again after an error, such as a lack of descriptors.
const SOCKET_RETRY_DELAY: Duration = Duration::from_millis(500);

/// At the session limit, a TCP client waits this long for a session that may make room.
const MAX_ACCEPT_DELAY: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(2);

/// The time in which the worker of any listener notices a close that preceded a connection.
const CLOSE_DETECTION_DELAY: Duration = Duration::from_millis(100);

/// The time between two checks of the send queue of an ended session. No event reports its progress.
const SEND_QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The batches that the agent socket gets per iteration. It is about the capacity of the socket, so an
/// overloaded worker does not drop the acknowledgements and updates of all its sessions.
const MAX_AGENT_BATCH_COUNT: usize = 128;

/// The batches that a UDP listener gets per iteration: a second of 2,000 inputs/s. Inputs that are read
/// together share packets and system calls, so a worker that has fallen behind reads them cheaply.
const MAX_LISTENER_BATCH_COUNT: usize = 32;

/// About as many sessions fit the second-level cache.
const MAX_PREFETCHED_SESSION_COUNT: usize = 256;

/// Something that the worker waits for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Stop,
    Agents,
    Listener(usize),
    Session(usize),
}

impl Source {
    fn to_token(self) -> Token {
        Token(match self {
            Self::Stop => 0,
            Self::Agents => 1,
            Self::Listener(index) => index << 2 | 2,
            Self::Session(key) => key << 2 | 3,
        })
    }

    fn from_token(Token(value): Token) -> Self {
        match value & 3 {
            0 => Self::Stop,
            1 => Self::Agents,
            2 => Self::Listener(value >> 2),
            _ => Self::Session(value >> 2),
        }
    }
}

/// Calls `read_batch`, which returns a number of packets, until the socket is empty or `max_batch_count`
/// batches are read. Returns whether the socket may have more.
fn read_batches(
    max_batch_count: usize,
    mut read_batch: impl FnMut() -> io::Result<usize>,
) -> io::Result<bool> {
    for _ in 0..max_batch_count {
        if read_batch()? < BATCH_PACKET_COUNT {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The event loop of one thread.
pub(crate) struct Worker {
    poll: Poll,
    clock: Clock,
    udp_idle_timeout: Duration,
    agent_socket: UdpSocket,
    agent_bundler: Bundler<SendBatch>,
    listeners: Vec<Listener>,
    /// The listeners that may have queued datagrams or a new schedule in this iteration.
    active_listeners: Vec<usize>,
    table: SessionTable,
    session_timers: Timers,
    /// The next scheduled read of each listener.
    listener_timers: Timers,
    /// Sockets that have failed, and the time at which all of them are read again.
    failed_sources: Vec<Source>,
    retry_at: Option<HostTime>,
    /// The sessions of the current batch of packets.
    batch_keys: Vec<usize>,
    /// Sockets that may still have packets. Each gets a bounded turn per iteration, so none starves.
    readable_sources: Vec<Source>,
    agent_packets: ReceiveBatch,
    local_datagrams: ReceiveBatch,
    packet_buffer: Box<PacketBuffer>,
    segment_buffer: Box<[u8; SEGMENT_BYTES]>,
    stop_deadline: Option<HostTime>,
}

impl Worker {
    /// Returns a worker for `listeners`, which is not empty, and the waker that stops it.
    pub(crate) fn new(
        listeners: Vec<Listener>,
        udp_idle_timeout: Duration,
    ) -> io::Result<(Self, Waker)> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), Source::Stop.to_token())?;
        let agent_socket =
            bind_socket(get_wildcard_address(&listeners[0].forwarding.token.get_token()))?;
        request_coalescing(&agent_socket)?;
        let listener_sources = (listeners.iter().enumerate())
            .map(|(index, listener)| (listener.get_descriptor(), Source::Listener(index)));
        for (descriptor, source) in
            listener_sources.chain([(agent_socket.as_raw_fd(), Source::Agents)])
        {
            poll.registry().register(
                &mut SourceFd(&descriptor),
                source.to_token(),
                Interest::READABLE,
            )?;
        }
        let worker = Self {
            poll,
            clock: Clock::start(),
            udp_idle_timeout,
            agent_bundler: Bundler::new(SendBatch::new(&agent_socket)?),
            agent_socket,
            listeners,
            active_listeners: Vec::new(),
            table: SessionTable::default(),
            session_timers: Timers::default(),
            listener_timers: Timers::default(),
            failed_sources: Vec::new(),
            retry_at: None,
            batch_keys: Vec::new(),
            readable_sources: Vec::new(),
            agent_packets: ReceiveBatch::with_max_packet_bytes(MAX_COALESCED_BYTES),
            local_datagrams: ReceiveBatch::with_max_packet_bytes(MAX_MESSAGE_BYTES),
            packet_buffer: Box::new([0; MAX_PACKET_BYTES]),
            segment_buffer: Box::new([0; SEGMENT_BYTES]),
            stop_deadline: None,
        };
        Ok((worker, waker))
    }

    pub(crate) fn run_event_loop(mut self) {
        let mut events = Events::with_capacity(1024);
        loop {
            match self.poll.poll(&mut events, self.get_timeout()) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result.expect("epoll_wait has no other error for a valid descriptor"),
            }
            let now = self.clock.read_time();
            for event in &events {
                self.handle_event(now, event);
            }
            self.fire_timers(now);
            let mut sources = std::mem::take(&mut self.readable_sources);
            sources.sort_unstable();
            sources.dedup();
            sources.retain(|&source| self.read_source(now, source));
            self.readable_sources = sources;

            // The updates for the clients of one listener share a system call.
            let SessionTable { queued_keys, sessions, .. } = &mut self.table;
            queued_keys.sort_unstable_by_key(|&key| sessions[key].listener_index);
            while let Some(key) = self.table.queued_keys.pop() {
                self.drive_session(now, key);
            }
            self.agent_bundler.flush_bundles();
            self.agent_bundler.sink.flush_packets();
            self.flush_listeners(now);
            if self
                .stop_deadline
                .is_some_and(|deadline| deadline <= now || self.table.sessions.is_empty())
            {
                return;
            }
        }
    }

    fn flush_listeners(&mut self, now: HostTime) {
        for index in self.active_listeners.drain(..) {
            let Some(listener) = self.listeners[index].get_udp_listener() else { continue };
            listener.batch.flush_packets();
            let token = Source::Listener(index).to_token();
            if let Some(read_at) = listener.apply_input_schedule(now, self.poll.registry(), token) {
                self.listener_timers.set_deadline(index, read_at);
            }
        }
    }

    fn get_timeout(&self) -> Option<Duration> {
        if !self.readable_sources.is_empty() {
            return Some(Duration::ZERO);
        }
        let scans = [&self.session_timers, &self.listener_timers].map(Timers::get_next_scan);
        let deadlines = scans.into_iter().chain([self.retry_at, self.stop_deadline]);
        deadlines.flatten().min().map(|deadline| deadline - self.clock.read_time())
    }

    fn handle_event(&mut self, now: HostTime, event: &mio::event::Event) {
        match Source::from_token(event.token()) {
            Source::Stop => self.close_sessions(now),
            Source::Session(key) => {
                if let Some(Session { peer: Peer::Tcp(peer), .. }) = self.table.queue_session(key) {
                    peer.note_readiness(event);
                }
            }
            source => self.readable_sources.push(source),
        }
    }

    fn close_sessions(&mut self, now: HostTime) {
        self.stop_deadline = Some(now + STOP_TIMEOUT);
        for key in 0..self.table.sessions.capacity() {
            if let Some(session) = self.table.queue_session(key) {
                session.connection.close_with_deadline(now + STOP_LINGER_TIMEOUT);
            }
        }
    }

    fn fire_timers(&mut self, now: HostTime) {
        self.session_timers.expire_timers(now, |key| _ = self.table.queue_session(key));
        let readable_sources = &mut self.readable_sources;
        self.listener_timers
            .expire_timers(now, |index| readable_sources.push(Source::Listener(index)));
        if self.retry_at.take_if(|retry_at| *retry_at <= now).is_some() {
            readable_sources.append(&mut self.failed_sources);
        }
    }

    /// Gives a socket its turn. Returns whether it may have more.
    fn read_source(&mut self, now: HostTime, source: Source) -> bool {
        let result = match source {
            Source::Agents => {
                read_batches(MAX_AGENT_BATCH_COUNT, || self.receive_agent_packets(now))
            }
            Source::Listener(index) if self.stop_deadline.is_none() => {
                match self.listeners[index].socket {
                    ListenerSocket::Udp(_) => read_batches(MAX_LISTENER_BATCH_COUNT, || {
                        self.receive_local_datagrams(now, index)
                    }),
                    ListenerSocket::Tcp(_) => self.accept_connection(now, index),
                }
            }
            _ => Ok(false),
        };
        result.unwrap_or_else(|error| {
            tracing::warn!(?source, %error, "cannot read from a socket; retrying");
            if !self.failed_sources.contains(&source) {
                self.failed_sources.push(source);
            }
            self.retry_at.get_or_insert(now + SOCKET_RETRY_DELAY);
            false
        })
    }

    fn receive_agent_packets(&mut self, now: HostTime) -> io::Result<usize> {
        let packet_count = self.agent_packets.receive_packets(&self.agent_socket)?;
        let packets = self.agent_packets.get_player_packets();
        let session_ids = packets.filter_map(|(_, packet)| get_recipient_session(packet));
        self.batch_keys.clear();
        self.batch_keys.extend(
            session_ids
                .filter_map(|id| self.table.keys_by_id.get(&id))
                .take(MAX_PREFETCHED_SESSION_COUNT),
        );
        self.table.prefetch_sessions(&self.batch_keys);
        for (path, packet) in self.agent_packets.get_player_packets() {
            if let Some(&key) =
                get_recipient_session(packet).and_then(|id| self.table.keys_by_id.get(&id))
                && let Some(session) = self.table.queue_session(key)
            {
                session.connection.handle_packet(now, path.remote_address, packet);
            }
        }
        Ok(packet_count)
    }

    fn receive_local_datagrams(&mut self, now: HostTime, index: usize) -> io::Result<usize> {
        let listener = &mut self.listeners[index];
        let Some(udp_listener) = listener.get_udp_listener() else { return Ok(0) };
        self.active_listeners.push(index);
        let datagram_count = self.local_datagrams.receive_packets(&udp_listener.socket)?;
        udp_listener.input_schedule.record_datagrams(now, datagram_count);
        let sources = self.local_datagrams.get_packets().map(|(path, _)| path.remote_address);
        self.batch_keys.clear();
        self.batch_keys.extend(sources.filter_map(|source| udp_listener.sessions.get(&source)));
        self.table.prefetch_sessions(&self.batch_keys);
        for (path, payload) in self.local_datagrams.get_packets() {
            let source = path.remote_address;
            if let Some(session) = self.table.find_udp_session(now, (index, listener), source)
                && let Peer::Udp(peer) = &mut session.peer
                && let Some(udp_listener) = listener.get_udp_listener()
            {
                peer.last_input_at = now;
                peer.local_ip = path.local_ip;
                let (connection, total_bytes) =
                    (&mut session.connection, &mut udp_listener.queued_input_bytes);
                if let Err(error) =
                    peer.input_queue.push_datagram(now, payload, connection, total_bytes)
                {
                    tracing::debug!(client = %source, %error, "dropped a datagram of a local client");
                }
            }
        }
        Ok(datagram_count)
    }

    fn accept_connection(&mut self, now: HostTime, index: usize) -> io::Result<bool> {
        let listener = &mut self.listeners[index];
        let ListenerSocket::Tcp(tcp_listener) = &listener.socket else { return Ok(false) };
        let (mut stream, source, accepted_at) = match listener.waiting_client.take() {
            Some(client) => client,
            None => match tcp_listener.accept() {
                Ok((stream, source)) => {
                    (stream, source, listener.arrival_times.pop_front().unwrap_or(now))
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => return Ok(true),
                Err(error) => return Err(error),
            },
        };
        let (token, port) = (&listener.forwarding.token, listener.forwarding.port);
        // A client that closes and connects again is faster than the commit of its leave.
        let has_closing_session = listener.has_closing_session();
        let has_capacity = listener.has_session_capacity();
        if has_capacity {
            // `MAX_ACCEPT_DELAY` restarts, so that no client of a queue that advances is refused.
            listener.arrival_times.clear();
        }
        if !has_capacity
            && now - accepted_at < MAX_ACCEPT_DELAY
            && (has_closing_session
                || now - accepted_at < CLOSE_DETECTION_DELAY
                || token.request_room(port))
        {
            listener.arrival_times.resize(count_queued_connections(tcp_listener).unwrap_or(0), now);
            listener.waiting_client = Some((stream, source, accepted_at));
            self.listener_timers.set_deadline(index, now + ACCEPT_RETRY_DELAY);
            return Ok(false);
        }
        let token = Source::Session(self.table.sessions.vacant_key()).to_token();
        self.poll.registry().register(
            &mut stream,
            token,
            Interest::READABLE | Interest::WRITABLE,
        )?;
        self.table.add_session(now, (index, listener), source, Peer::Tcp(TcpPeer::new(stream)));
        Ok(true)
    }

    fn drive_session(&mut self, now: HostTime, key: usize) {
        let session = &self.table.sessions[key];
        let listener = &mut self.listeners[session.listener_index];
        if let Some(route) = listener.remember_route(&session.connection) {
            self.table.share_route(now, listener, route);
        }
        let session = &mut self.table.sessions[key];
        session.is_queued = false;
        if self.active_listeners.last() != Some(&session.listener_index) {
            self.active_listeners.push(session.listener_index);
        }
        session.fulfill_offer(now);
        let is_drained = session.forward_data(
            now,
            listener.get_udp_listener(),
            self.udp_idle_timeout,
            &mut self.segment_buffer,
        );
        while let Some((destination, length)) =
            session.connection.poll_transmit(now, &mut self.packet_buffer)
        {
            let accepts_bundles = session.connection.accepts_bundles(destination);
            let packet = &self.packet_buffer[..length];
            self.agent_bundler.queue_packet(destination.into(), packet, accepts_bundles);
        }
        let deadline = session.connection.get_next_deadline();
        if session.admission.take_if(|_| deadline.is_none()).is_some()
            && session.connection.get_disconnect_reason()
                == Some(&DisconnectReason::Closed(CloseReason::MatchFull))
        {
            self.table.make_room_in_full_match(now, listener);
        }
        let session = &mut self.table.sessions[key];
        session.publish_state(now);
        let deadline = match deadline {
            _ if !is_drained && matches!(session.peer, Peer::Udp(_)) => {
                deadline.into_iter().fold(now + PACING_INTERVAL, HostTime::min)
            }
            Some(deadline) => deadline,
            None if !is_drained => now + SEND_QUEUE_POLL_INTERVAL,
            None => match session.finish_session(now) {
                deadline if deadline > now => deadline,
                _ => return self.remove_session(key),
            },
        };
        let deadline = HostTime(deadline.0.next_multiple_of(TIMER_GRANULARITY_NANOSECONDS));
        self.session_timers.set_deadline(key, deadline);
    }

    fn remove_session(&mut self, key: usize) {
        let session = self.table.sessions.remove(key);
        self.table.keys_by_id.remove(&session.connection.get_session_id());
        if let Some(listener) = self.listeners[session.listener_index].get_udp_listener() {
            listener.sessions.remove(&session.source);
        }
    }
}

#[cfg(test)]
mod admission_tests;

#[cfg(test)]
mod tests {
    use understudy_client::{ConnectToken, Port};

    use super::*;
    use crate::admission::{CLOSING_TIMEOUT, EVICTION_SILENCE};
    use crate::tokens::tests::{TCP_PORT, UDP_PORT, create_token};
    use crate::{Forwarding, SharedToken};

    #[test]
    fn a_closing_session_of_another_worker_delays_the_eviction_of_a_silent_client() {
        let listen_address = ([127, 0, 0, 1], 0).into();
        let other_port = Port { number: 2, ..TCP_PORT };
        let token = SharedToken::new(ConnectToken {
            ports: vec![UDP_PORT, TCP_PORT, other_port],
            ..create_token(1, 1, 2)
        });
        let [(mut udp_worker, _), (mut old_worker, _), (mut worker, address)] =
            [UDP_PORT, TCP_PORT, other_port].map(|port| {
                let forwarding = Forwarding { listen_address, port, token: token.clone() };
                let (listener, address) = Listener::bind_socket(forwarding).unwrap();
                (Worker::new(vec![listener], Duration::MAX).unwrap().0, address)
            });
        let (start, listener) = (HostTime(0), &mut udp_worker.listeners[0]);
        let udp_session =
            udp_worker.table.find_udp_session(start, (0, listener), listen_address).unwrap();
        let now = start + EVICTION_SILENCE;
        udp_session.publish_state(now);
        old_worker.table.add_session(now, (0, &old_worker.listeners[0]), address, Peer::Detached);
        let _client = std::net::TcpStream::connect(address).unwrap();
        while worker.listeners[0].waiting_client.is_none() {
            worker.accept_connection(now, 0).unwrap();
        }
        for delay in [CLOSE_DETECTION_DELAY, CLOSING_TIMEOUT / 2, CLOSING_TIMEOUT * 3 / 2] {
            old_worker.drive_session(now + delay, 0);
            worker.accept_connection(now + delay, 0).unwrap();
            udp_session.fulfill_offer(now + delay);
            assert_eq!(
                udp_session.connection.accepts_inputs(),
                delay < CLOSING_TIMEOUT,
                "{delay:?}"
            );
        }
    }

    #[test]
    fn forwards_a_burst_of_datagrams_that_exceeds_the_window() {
        const DATAGRAM_COUNT: u64 = 400;
        let (now, listen_address) = (HostTime(0), ([127, 0, 0, 1], 0).into());
        let token = SharedToken::new(create_token(1, 1, 2));
        let (listener, address) =
            Listener::bind_socket(Forwarding { listen_address, port: UDP_PORT, token }).unwrap();
        let (mut worker, _waker) = Worker::new(vec![listener], Duration::MAX).unwrap();
        let client = UdpSocket::bind(listen_address).unwrap();
        for _ in 0..DATAGRAM_COUNT {
            client.send_to(&[0; 1_000], address).unwrap();
            while worker.receive_local_datagrams(now, 0).unwrap() == 0 {}
        }
        // A new connection stands for one whose window has opened.
        let (connection, _) = worker.listeners[0].create_connection(now, address.ip()).unwrap();
        let mut full_connection =
            std::mem::replace(&mut worker.table.sessions[0].connection, connection);
        worker.drive_session(now, 0);
        let connections = [&mut full_connection, &mut worker.table.sessions[0].connection];
        let input_counts = connections.map(|it| it.send_input(&[]).unwrap() - 1);
        assert_eq!(input_counts.iter().sum::<u64>(), DATAGRAM_COUNT);
    }

    #[test]
    fn a_session_with_unacknowledged_inputs_leaves_before_the_worker_stops() {
        let (now, listen_address) = (HostTime(0), ([127, 0, 0, 1], 0).into());
        let token = SharedToken::new(create_token(1, 1, 1));
        let forwarding = Forwarding { listen_address, port: UDP_PORT, token };
        let (listener, _) = Listener::bind_socket(forwarding).unwrap();
        let (mut worker, _waker) = Worker::new(vec![listener], Duration::MAX).unwrap();
        let session =
            worker.table.find_udp_session(now, (0, &mut worker.listeners[0]), listen_address);
        session.unwrap().connection.send_input(b"unread").unwrap();
        worker.close_sessions(now);
        let connection = &mut worker.table.sessions[0].connection;
        let last_time = HostTime(worker.stop_deadline.unwrap().0 - 1);
        connection.poll_transmit(last_time, &mut worker.packet_buffer);
        assert!(connection.get_disconnect_reason().is_some());
    }
}
