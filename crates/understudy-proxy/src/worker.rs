//! The event loop of one thread. Its sessions share one socket to the agents, so that packets are
//! received and sent in batches.

#[cfg(test)]
mod admission_tests;
mod listeners;
#[cfg(test)]
mod tests;

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::{Arc, LazyLock, mpsc};
use std::time::Duration;

use mio::{Events, Interest, Poll, Token, Waker};
use slab::Slab;
use understudy_client::{
    Clock, CloseReason, Connection, DisconnectReason, MAX_MESSAGE_BYTES, MAX_PACKET_BYTES,
    PacketBuffer,
};
use understudy_network::send_queue::count_queued_connections;
use understudy_network::udp::{
    BATCH_PACKET_COUNT, MAX_COALESCED_BYTES, ReceiveBatch, SendBatch, bind_socket,
    request_coalescing,
};
use understudy_protocol::player::bundle::Bundler;
use understudy_protocol::player::get_recipient_session;
use understudy_protocol::time::HostTime;

use self::listeners::SharedPort;
pub(crate) use self::listeners::{Command, CommandSender};
use crate::admission::EVICTION_SILENCE;
use crate::catch_up::PACING_INTERVAL;
use crate::listener::{Listener, ListenerSocket};
use crate::metrics::Metrics;
use crate::peer::Peer;
use crate::poll_schedule::{PollSchedule, wait_until_readable};
use crate::session::Session;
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

/// At the session limit, a TCP client waits this long for a session that may make room. A freeze does not count.
const MAX_ACCEPT_DELAY: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(2);

/// The time in which the worker of any listener notices a close that preceded a connection.
const CLOSE_DETECTION_DELAY: Duration = Duration::from_millis(100);

/// The same for the exit of a UDP client. Each session is driven at least once a second.
const SILENCE_DETECTION_DELAY: Duration = EVICTION_SILENCE.saturating_add(Duration::from_secs(1));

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

/// All workers have one clock, since they share the buckets of the amplification limit.
static CLOCK: LazyLock<Clock> = LazyLock::new(Clock::start);

/// Something that the worker waits for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Commands,
    Agents,
    SharedPort,
    Listener(usize),
    Session(usize),
}

impl Source {
    fn to_token(self) -> Token {
        Token(match self {
            Self::Commands => 0,
            Self::SharedPort => 4,
            Self::Agents => 1,
            Self::Listener(index) => index << 2 | 2,
            Self::Session(key) => key << 2 | 3,
        })
    }

    fn from_token(Token(value): Token) -> Self {
        match value & 3 {
            0 if value == 0 => Self::Commands,
            0 => Self::SharedPort,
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
    poll_schedule: PollSchedule,
    clock: &'static Clock,
    udp_idle_timeout: Duration,
    agent_socket: UdpSocket,
    agent_bundler: Bundler<SendBatch>,
    commands: mpsc::Receiver<Command>,
    metrics: Metrics,
    /// The part of this worker in `metrics.sessions`.
    reported_session_count: usize,
    listeners: Slab<Listener>,
    shared_port: Option<SharedPort>,
    /// The time of the next search for retired listeners that can be closed.
    removal_at: Option<HostTime>,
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
    /// Returns a worker without listeners, whose socket to the agents is bound to `wildcard_address`.
    pub(crate) fn create_worker(
        wildcard_address: SocketAddr,
        udp_idle_timeout: Duration,
        metrics: Metrics,
    ) -> io::Result<(Self, CommandSender)> {
        let poll = Poll::new()?;
        let waker = Arc::new(Waker::new(poll.registry(), Source::Commands.to_token())?);
        let (sender, commands) = mpsc::channel();
        let agent_socket = bind_socket(wildcard_address)?;
        request_coalescing(&agent_socket)?;
        let worker = Self {
            poll,
            poll_schedule: PollSchedule::default(),
            clock: &CLOCK,
            udp_idle_timeout,
            agent_bundler: Bundler::new(SendBatch::new(&agent_socket)?),
            agent_socket,
            commands,
            metrics,
            reported_session_count: 0,
            listeners: Slab::new(),
            shared_port: None,
            removal_at: None,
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
        worker.register_socket(worker.agent_socket.as_raw_fd(), Source::Agents)?;
        Ok((worker, CommandSender { sender, waker }))
    }

    pub(crate) fn run_event_loop(mut self) {
        let mut events = Events::with_capacity(1024);
        loop {
            self.forward_updates_until_next_poll();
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
            self.drive_queued_sessions(now);
            self.poll_schedule.record_poll(now);
            self.remove_retired_listeners(now);
            self.report_session_count();
            if self
                .stop_deadline
                .is_some_and(|deadline| deadline <= now || self.table.sessions.is_empty())
            {
                return;
            }
        }
    }

    /// Serves only the socket of the agents for as long as the schedule lets all else wait.
    fn forward_updates_until_next_poll(&mut self) {
        while self.readable_sources.is_empty()
            && let Some(poll_at) = self.poll_schedule.get_next_poll()
            && wait_until_readable(&self.agent_socket, poll_at - self.clock.read_time())
        {
            let now = self.clock.read_time();
            if self.read_source(now, Source::Agents) {
                self.readable_sources.push(Source::Agents);
            }
            self.drive_queued_sessions(now);
        }
    }

    fn drive_queued_sessions(&mut self, now: HostTime) {
        // The updates for the clients of one listener share a system call.
        let SessionTable { queued_keys, sessions, .. } = &mut self.table;
        queued_keys.sort_unstable_by_key(|&key| sessions[key].listener_index);
        while let Some(key) = self.table.queued_keys.pop() {
            self.drive_session(now, key);
        }
        self.flush_listeners(now);
        self.agent_bundler.flush_bundles();
        self.agent_bundler.sink.flush_packets();
    }

    fn report_session_count(&mut self) {
        let session_count = self.table.sessions.len();
        let previous_count = std::mem::replace(&mut self.reported_session_count, session_count);
        if session_count != previous_count {
            self.metrics.sessions.inc_by(session_count as i64 - previous_count as i64);
        }
    }

    fn count_datagrams(&mut self, datagram_count: usize, accepted_count: usize) {
        self.poll_schedule.record_datagrams(datagram_count);
        self.metrics.received_datagrams.inc_by(datagram_count as u64);
        if accepted_count < datagram_count {
            self.metrics.refused_datagrams.inc_by((datagram_count - accepted_count) as u64);
        }
    }

    fn flush_listeners(&mut self, now: HostTime) {
        for index in self.active_listeners.drain(..) {
            let Some(listener) = self.listeners[index].get_udp_listener() else { continue };
            listener.batch.flush_packets();
            let counters = listener.batch.take_counters();
            if counters != Default::default() {
                self.metrics.sent_datagrams.inc_by(counters.sent_packet_count);
                self.metrics.unsent_datagrams.inc_by(counters.dropped_packet_count);
            }
            if let count @ 1.. = std::mem::take(&mut listener.limited_update_count) {
                self.metrics.limited_datagrams.inc_by(count);
            }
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
        let deadlines =
            scans.into_iter().chain([self.retry_at, self.removal_at, self.stop_deadline]);
        deadlines.flatten().min().map(|deadline| deadline - self.clock.read_time())
    }

    fn handle_event(&mut self, now: HostTime, event: &mio::event::Event) {
        match Source::from_token(event.token()) {
            Source::Commands => self.handle_commands(now),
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
            _ if self.stop_deadline.is_some() => Ok(false),
            // It stands for many listeners.
            Source::SharedPort => {
                read_batches(MAX_AGENT_BATCH_COUNT, || self.receive_routed_datagrams(now))
            }
            // The timer of a removed listener may fire for the one that has its index now.
            Source::Listener(index)
                if self.listeners.get(index).is_some_and(Listener::has_own_input) =>
            {
                match self.listeners[index].socket {
                    ListenerSocket::Udp(_) => read_batches(MAX_LISTENER_BATCH_COUNT, || {
                        self.receive_local_datagrams(now, index)
                    }),
                    ListenerSocket::Tcp(_) => self.accept_connection(now, index),
                    ListenerSocket::Closed => Ok(false),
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
        self.table.prefetch_sessions(&self.batch_keys, Connection::prefetch_update_buffers);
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
        self.table.prefetch_sessions(&self.batch_keys, Connection::prefetch_input_buffers);
        let mut accepted_count = 0;
        for (path, payload) in self.local_datagrams.get_packets() {
            accepted_count +=
                usize::from(self.table.push_datagram(now, (index, listener), path, None, payload));
        }
        self.count_datagrams(datagram_count, accepted_count);
        Ok(datagram_count)
    }

    fn accept_connection(&mut self, now: HostTime, index: usize) -> io::Result<bool> {
        let listener = &mut self.listeners[index];
        let ListenerSocket::Tcp(tcp_listener) = &listener.socket else { return Ok(false) };
        let (mut stream, source, mut accepted_at) = match listener.waiting_client.take() {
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
        if has_capacity || token.is_closing_in_freeze(port) {
            // `MAX_ACCEPT_DELAY` restarts, so that no client is refused whose queue advances or waits for the match.
            listener.arrival_times.clear();
            accepted_at = now;
        }
        if !has_capacity
            && now - accepted_at < MAX_ACCEPT_DELAY
            && (has_closing_session
                || now - accepted_at < CLOSE_DETECTION_DELAY
                || token.request_eviction(port)
                || now - accepted_at < SILENCE_DETECTION_DELAY && token.has_udp_session(port))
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
            self.table.evict_from_full_match(now, listener);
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
            session.peer.get_routing_token().map(|token| listener.routed_sessions.remove(&token));
        }
        if session.connection.get_disconnect_reason()
            == Some(&DisconnectReason::Closed(CloseReason::Replaced))
        {
            self.metrics.replaced_sessions.inc();
        }
    }
}
