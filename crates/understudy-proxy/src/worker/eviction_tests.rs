//! Evictions of clients, with real sockets, virtual time and a scripted primary.

use std::io::Write;
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::atomic::Ordering;
use std::time::Instant;

use socket2::SockRef;
use understudy_client::{CloseReason, ConnectOptions, ConnectToken, Connection};
use understudy_protocol::ids::Epoch;
use understudy_protocol::player::message::{Close, DataFlags};
use understudy_protocol::player::packet::{PacketBuilder, PacketHeader, PacketType, SessionKey};
use understudy_protocol::player::stream::{Frame, STREAM_WINDOW_BYTES, StreamBuffer};

use super::*;
use crate::session::CLOSING_TIMEOUT;
use crate::tokens::tests::{TCP_PORT, UDP_PORT, create_token};
use crate::{Forwarding, SharedToken};

const ITERATION_INTERVAL: Duration = Duration::from_millis(100);

/// A client limits an acknowledged offset to the length of its stream, so this stands for all of it.
const WHOLE_STREAM_OFFSET: u64 = 1 << 40;

struct Fixture {
    now: HostTime,
    worker: Worker,
    listen_address: SocketAddr,
    primary_socket: UdpSocket,
    key: SessionKey,
    epoch: Epoch,
    packet_number: u64,
    /// The content of each packet of the primary, whose program reads nothing.
    received_offset: u64,
    flags: DataFlags,
    updates: StreamBuffer,
}

impl Fixture {
    /// Returns a worker with one session, and the client of that session.
    fn connect_client(session_limit: u32) -> (Self, TcpStream) {
        let (now, salt, listen_address) = (HostTime(0), [0; 16], ([127, 0, 0, 1], 0).into());
        let primary_socket = UdpSocket::bind(listen_address).unwrap();
        let agents = vec![primary_socket.local_addr().unwrap()];
        let token = ConnectToken { agents, ..create_token(1, 1, session_limit) };
        let forwarding =
            Forwarding { listen_address, port: TCP_PORT, token: SharedToken::new(token.clone()) };
        let (listener, listen_address) = Listener::bind_socket(forwarding).unwrap();
        let (mut worker, _) = Worker::new(vec![listener], Duration::MAX).unwrap();
        let client = TcpStream::connect(listen_address).unwrap();
        while !worker.accept_connection(now, 0).unwrap() {}
        let key = SessionKey::derive_key(&token.secret, &salt);
        let options = ConnectOptions { port: Some(TCP_PORT), ..ConnectOptions::default() };
        let connection = &mut worker.table.sessions[0].connection;
        *connection = Connection::new(now, token, &options, salt).unwrap();
        connection.enable_relay_mode();
        let (packet_number, received_offset, flags, updates) = Default::default();
        let fixture = Self {
            now,
            worker,
            listen_address,
            primary_socket,
            key,
            epoch: Epoch(1),
            packet_number,
            received_offset,
            flags,
            updates,
        };
        (fixture, client)
    }

    fn get_session(&mut self) -> &mut Session {
        &mut self.worker.table.sessions[0]
    }

    /// Fills the input window, of which the primary has half, and leaves further bytes in the socket.
    fn stall_upload(&mut self, client: &mut TcpStream) {
        while self.get_session().connection.send_input(&[0; SEGMENT_BYTES]).is_ok() {}
        self.received_offset = STREAM_WINDOW_BYTES / 2;
        client.write_all(b"last input").unwrap();
    }

    /// Delivers the socket events and one packet of the primary, without advancing the time.
    fn run_iteration(&mut self) {
        let (now, mut events) = (self.now, Events::with_capacity(8));
        self.worker.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        events.iter().for_each(|event| self.worker.handle_event(now, event));
        self.worker.readable_sources.clear();
        self.packet_number += 1;
        let header = PacketHeader {
            packet_type: PacketType::ServerData,
            match_id: None,
            session_id: self.key.get_session_id(),
            epoch: self.epoch,
            packet_number: self.packet_number,
            identity: None,
        };
        let mut packet = [0; MAX_PACKET_BYTES];
        let mut builder = PacketBuilder::new(&mut packet, &header);
        builder.write_announcement(None);
        builder.write_acknowledgement(self.received_offset, 0, u32::MAX.into(), &[]);
        let updates = self.updates.get_bytes(0..self.updates.get_end_offset());
        builder.write_stream_data(self.flags, 0, updates);
        let (length, source) = (builder.seal_packet(&self.key), self.primary_socket.local_addr());
        self.get_session().connection.handle_packet(now, source.unwrap(), &mut packet[..length]);
        self.worker.drive_session(now, 0);
        self.worker.accept_connection(now, 0).unwrap();
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now = self.now + ITERATION_INTERVAL;
            self.run_iteration();
        }
    }

    /// Runs the worker without packets of the primary.
    fn freeze_match(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now = self.now + ITERATION_INTERVAL;
            self.worker.drive_session(self.now, 0);
        }
    }

    /// Waits for the sockets, in real time, until `condition` holds.
    #[track_caller]
    fn wait_until(&mut self, condition: impl Fn(&Session) -> bool) {
        let deadline = Instant::now() + Duration::from_secs(30);
        while !condition(self.get_session()) {
            assert!(Instant::now() < deadline, "the condition is false after 30 s");
            self.run_iteration();
        }
    }

    /// Connects a client that waits for the session, once that is closing.
    fn connect_waiting_client(&mut self) -> TcpStream {
        self.wait_until(|session| session.closing_start.is_some());
        let client = TcpStream::connect(self.listen_address).unwrap();
        while self.worker.listeners[0].waiting_client.is_none() {
            assert!(!self.worker.accept_connection(self.now, 0).unwrap(), "the client is refused");
        }
        client
    }

    fn is_leaving(&self) -> bool {
        self.worker.table.count_leaving_sessions(0) == 1
    }
}

#[test]
fn a_closed_client_with_a_full_window_makes_room_for_another() {
    // An update for a closed socket draws a reset, which is `EPIPE` after the FIN.
    for has_write_error in [false, true] {
        let (mut fixture, mut client) = Fixture::connect_client(1);
        fixture.stall_upload(&mut client);
        drop(client);
        let _waiting_client = fixture.connect_waiting_client();
        if has_write_error {
            fixture.updates.push_frame(Frame::Message(b"update"));
            fixture.wait_until(
                |session| matches!(&session.peer, Peer::Tcp(peer) if peer.has_broken_pipe()),
            );
        }
        fixture.run_for(3 * EVICTION_SILENCE);
        assert!(!fixture.get_session().connection.accepts_inputs(), "the upload is not flushed");
        assert!(!fixture.is_leaving(), "the upload is cut");
        fixture.received_offset = WHOLE_STREAM_OFFSET;
        fixture.run_for(ITERATION_INTERVAL);
        assert!(fixture.is_leaving(), "has_write_error = {has_write_error}");
    }
}

#[test]
fn a_stalled_upload_is_not_flushed_below_the_session_limit() {
    let (mut fixture, mut client) = Fixture::connect_client(2);
    fixture.stall_upload(&mut client);
    drop(client);
    fixture.wait_until(|session| session.closing_start.is_some());
    fixture.run_for(3 * EVICTION_SILENCE);
    assert!(fixture.get_session().connection.accepts_inputs());
}

#[test]
fn a_half_closed_client_is_evicted_only_after_it_has_closed_its_socket() {
    for has_stalled_upload in [true, false] {
        let (mut fixture, mut client) = Fixture::connect_client(1);
        if has_stalled_upload {
            fixture.stall_upload(&mut client);
        }
        fixture.received_offset = WHOLE_STREAM_OFFSET;
        client.shutdown(Shutdown::Write).unwrap();
        let _waiting_client = fixture.connect_waiting_client();
        fixture.run_for(3 * EVICTION_SILENCE);
        assert!(!fixture.is_leaving(), "has_stalled_upload = {has_stalled_upload}");
        assert!(fixture.get_session().eviction_flag.is_none());
        drop(client);
        fixture.run_for(EVICTION_SILENCE * 3 / 2);
        assert!(fixture.is_leaving(), "has_stalled_upload = {has_stalled_upload}");
    }
}

#[test]
fn a_half_closed_client_is_evicted_after_the_end_of_the_updates() {
    let (mut fixture, mut client) = Fixture::connect_client(1);
    fixture.received_offset = WHOLE_STREAM_OFFSET;
    client.shutdown(Shutdown::Write).unwrap();
    let _waiting_client = fixture.connect_waiting_client();
    fixture.updates.push_frame(Frame::Message(b"answer"));
    fixture.updates.push_frame(Frame::End);
    fixture.wait_until(|it| matches!(&it.peer, Peer::Tcp(peer) if !peer.is_connected()));
    fixture.run_for(EVICTION_SILENCE * 3 / 2);
    assert!(fixture.is_leaving());
    assert_eq!(io::read_to_string(&mut client).unwrap(), "answer");
}

#[test]
fn a_half_closed_client_delays_the_eviction_of_a_udp_client_until_the_closing_timeout() {
    let (mut fixture, client) = Fixture::connect_client(2);
    let (_, permit) = fixture.worker.listeners[0].forwarding.token.reserve_session(UDP_PORT);
    let eviction_flag = permit.offer_eviction(UDP_PORT.transport);
    fixture.received_offset = WHOLE_STREAM_OFFSET;
    client.shutdown(Shutdown::Write).unwrap();
    let _waiting_client = fixture.connect_waiting_client();
    fixture.run_for(CLOSING_TIMEOUT - ITERATION_INTERVAL);
    assert!(!eviction_flag.load(Ordering::Relaxed));
    fixture.run_for(ITERATION_INTERVAL);
    assert!(eviction_flag.load(Ordering::Relaxed));
    assert!(!fixture.is_leaving());
}

#[test]
fn a_closed_client_whose_upload_exceeds_the_socket_buffer_makes_room_for_another() {
    let (mut fixture, mut client) = Fixture::connect_client(1);
    fixture.stall_upload(&mut client);
    SockRef::from(&client).set_send_buffer_size(128 << 10).unwrap();
    client.set_nonblocking(true).unwrap();
    while client.write(&[0; SEGMENT_BYTES]).is_ok() {}
    drop(client);
    fixture.received_offset = WHOLE_STREAM_OFFSET;
    let _waiting_client = fixture.connect_waiting_client();
    fixture.run_for(EVICTION_SILENCE * 3 / 2);
    fixture.wait_until(|session| !session.connection.accepts_inputs());
    assert!(!fixture.is_leaving());
    fixture.run_for(EVICTION_SILENCE * 3 / 2);
    assert!(fixture.is_leaving());
}

#[test]
fn a_closed_client_is_not_evicted_while_the_primary_has_unlogged_inputs() {
    let (mut fixture, client) = Fixture::connect_client(1);
    drop(client);
    (fixture.received_offset, fixture.flags.has_unlogged_inputs) = (WHOLE_STREAM_OFFSET, true);
    let _waiting_client = fixture.connect_waiting_client();
    fixture.run_for(3 * EVICTION_SILENCE);
    assert!(!fixture.is_leaving());
    fixture.flags.has_unlogged_inputs = false;
    fixture.run_for(ITERATION_INTERVAL);
    assert!(fixture.is_leaving());
}

#[test]
fn a_closed_client_is_not_evicted_while_it_resends_unlogged_inputs_to_a_new_primary() {
    let (mut fixture, client) = Fixture::connect_client(1);
    drop(client);
    (fixture.received_offset, fixture.flags.has_unlogged_inputs) = (WHOLE_STREAM_OFFSET, true);
    let _waiting_client = fixture.connect_waiting_client();
    fixture.run_for(3 * EVICTION_SILENCE);
    fixture.epoch = Epoch(2);
    (fixture.received_offset, fixture.flags.has_unlogged_inputs) = (0, false);
    fixture.run_for(ITERATION_INTERVAL);
    assert!(!fixture.is_leaving(), "the upload is cut");
    fixture.received_offset = WHOLE_STREAM_OFFSET;
    fixture.run_for(ITERATION_INTERVAL);
    assert!(fixture.is_leaving());
}

#[test]
fn the_accept_delay_includes_the_time_in_the_accept_queue_since_the_last_admission() {
    for has_admission in [false, true] {
        let (mut fixture, client) = Fixture::connect_client(1);
        fixture.received_offset = WHOLE_STREAM_OFFSET;
        client.shutdown(Shutdown::Write).unwrap();
        let _waiting_client = fixture.connect_waiting_client();
        let _queued_client = TcpStream::connect(fixture.listen_address).unwrap();
        let ListenerSocket::Tcp(socket) = &fixture.worker.listeners[0].socket else {
            unreachable!()
        };
        while count_queued_connections(socket).unwrap() == 0 {}
        fixture.run_for(MAX_ACCEPT_DELAY - ITERATION_INTERVAL);
        if has_admission {
            fixture.worker.listeners[0].forwarding.token.replace_token(create_token(1, 1, 2));
        }
        fixture.run_for(2 * ITERATION_INTERVAL);
        assert_eq!(fixture.worker.listeners[0].waiting_client.is_some(), has_admission);
    }
}

#[test]
#[should_panic(expected = "CL5: the client is evicted")]
fn a_half_closed_client_of_another_host_is_not_evicted() {
    let (mut fixture, client) = Fixture::connect_client(1);
    let Peer::Tcp(peer) = &mut fixture.get_session().peer else { unreachable!() };
    peer.disable_socket_lookup();
    client.shutdown(Shutdown::Write).unwrap();
    let _waiting_client = fixture.connect_waiting_client();
    fixture.run_for(3 * EVICTION_SILENCE);
    assert!(!fixture.is_leaving(), "CL5: the client is evicted");
}

#[test]
fn the_upload_of_a_client_of_another_host_is_flushed_only_after_a_write_error() {
    let (mut fixture, mut client) = Fixture::connect_client(1);
    let Peer::Tcp(peer) = &mut fixture.get_session().peer else { unreachable!() };
    peer.disable_socket_lookup();
    fixture.stall_upload(&mut client);
    fixture.received_offset = WHOLE_STREAM_OFFSET;
    drop(client);
    let _waiting_client = fixture.connect_waiting_client();
    fixture.run_for(3 * EVICTION_SILENCE);
    assert!(fixture.get_session().connection.accepts_inputs());
    fixture.updates.push_frame(Frame::Message(b"update"));
    fixture.wait_until(|it| matches!(&it.peer, Peer::Tcp(peer) if peer.has_broken_pipe()));
    fixture.run_for(EVICTION_SILENCE * 3 / 2);
    assert!(fixture.is_leaving());
}

/// Returns a worker below its session limit, whose client has closed behind a stalled upload and refused an update.
fn create_upload_with_broken_pipe() -> Fixture {
    let (mut fixture, mut client) = Fixture::connect_client(2);
    fixture.stall_upload(&mut client);
    drop(client);
    fixture.wait_until(|it| matches!(&it.peer, Peer::Tcp(peer) if peer.has_received_fin()));
    fixture.updates.push_frame(Frame::Message(b"update"));
    fixture.wait_until(|it| matches!(&it.peer, Peer::Tcp(peer) if peer.has_broken_pipe()));
    fixture
}

#[test]
fn the_upload_of_a_closed_client_outlasts_a_freeze_and_a_busy_program() {
    let mut fixture = create_upload_with_broken_pipe();
    fixture.freeze_match(Duration::from_secs(40));
    fixture.updates.push_frame(Frame::Message(b"update"));
    fixture.run_for(Duration::from_secs(40));
    assert!(!fixture.is_leaving(), "the upload is cut");
    assert!(!fixture.get_session().connection.accepts_inputs(), "the upload is not flushed");
    fixture.received_offset = WHOLE_STREAM_OFFSET;
    fixture.run_for(ITERATION_INTERVAL);
    assert!(fixture.is_leaving());
}

/// Returns whether the session leaves when a program writes after 40 s in which the primary has taken no input.
fn write_after_stalled_flush() -> bool {
    let mut fixture = create_upload_with_broken_pipe();
    fixture.run_for(Duration::from_secs(40));
    fixture.updates.push_frame(Frame::Message(b"update"));
    fixture.run_for(ITERATION_INTERVAL);
    fixture.is_leaving()
}

#[test]
fn a_program_that_only_writes_learns_of_a_close_behind_an_unflushed_upload() {
    assert!(write_after_stalled_flush());
}

#[test]
#[should_panic(expected = "QC3: the upload is cut")]
fn an_upload_that_the_primary_cannot_take_outlasts_a_late_write() {
    assert!(!write_after_stalled_flush(), "QC3: the upload is cut");
}

#[test]
fn a_join_that_a_full_match_refuses_evicts_a_silent_udp_client() {
    let (salt, listen_address) = ([0; 16], ([127, 0, 0, 1], 0).into());
    let sockets = [(); 3].map(|()| UdpSocket::bind(listen_address).unwrap());
    let [primary, old_source, source] = sockets.each_ref().map(|it| it.local_addr().unwrap());
    let token = ConnectToken { agents: vec![primary], ..create_token(1, 1, 10) };
    let forwarding =
        Forwarding { listen_address, port: UDP_PORT, token: SharedToken::new(token.clone()) };
    let (listener, _) = Listener::bind_socket(forwarding).unwrap();
    let (mut worker, _) = Worker::new(vec![listener], Duration::MAX).unwrap();
    let now = HostTime(0) + EVICTION_SILENCE;
    worker.table.find_udp_session(HostTime(0), (0, &mut worker.listeners[0]), old_source);
    let session = worker.table.find_udp_session(now, (0, &mut worker.listeners[0]), source);
    let (connection, key) =
        (&mut session.unwrap().connection, SessionKey::derive_key(&token.secret, &salt));
    *connection = Connection::new(now, token, &ConnectOptions::default(), salt).unwrap();
    let header = PacketHeader {
        packet_type: PacketType::Close,
        match_id: None,
        session_id: key.get_session_id(),
        epoch: Epoch(1),
        packet_number: 1,
        identity: None,
    };
    let mut packet = [0; MAX_PACKET_BYTES];
    let mut builder = PacketBuilder::new(&mut packet, &header);
    builder.write_close(&Close { consumed_offset: 0, reason: CloseReason::MatchFull });
    let length = builder.seal_packet(&key);
    connection.handle_packet(now, primary, &mut packet[..length]);
    worker.drive_session(now, 1);
    assert!(!worker.table.sessions[0].connection.accepts_inputs());
}
