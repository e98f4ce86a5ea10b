//! Closed clients and the session limit, with real sockets, virtual time and a scripted primary.

use std::io::Write;
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::atomic::Ordering;
use std::time::Instant;

use socket2::SockRef;
use understudy_client::{CloseReason, ConnectOptions, ConnectToken, Connection};
use understudy_protocol::ids::Epoch;
use understudy_protocol::player::message::{Close, DataFlags, decode_client_data};
use understudy_protocol::player::packet::{PacketBuilder, PacketHeader, PacketType, SessionKey};
use understudy_protocol::player::stream::{Frame, STREAM_WINDOW_BYTES, StreamBuffer};

use super::*;
use crate::admission::{Admission, CLOSING_TIMEOUT};
use crate::peer::UdpPeer;
use crate::tokens::Offer;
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
    /// The flags and the number of the latest data packet of the session.
    client_flags: DataFlags,
    client_packet_number: u64,
    /// Whether the primary confirms a half-close, which one of an earlier release does not.
    confirms_half_close: bool,
}

impl Fixture {
    /// Returns a worker with one session, and the client of that session.
    fn connect_client(session_limit: u32) -> (Self, TcpStream) {
        let (now, salt, listen_address) = (HostTime(0), [0; 16], ([127, 0, 0, 1], 0).into());
        let primary_socket = UdpSocket::bind(listen_address).unwrap();
        primary_socket.set_nonblocking(true).unwrap();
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
            client_flags: DataFlags::default(),
            client_packet_number: 0,
            confirms_half_close: true,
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
        builder.write_acknowledgement(self.received_offset, 0, self.client_packet_number, &[]);
        let updates = self.updates.get_bytes(0..self.updates.get_end_offset());
        builder.write_stream_data(self.flags, 0, updates);
        let (length, source) = (builder.seal_packet(&self.key), self.primary_socket.local_addr());
        self.get_session().connection.handle_packet(now, source.unwrap(), &mut packet[..length]);
        self.worker.drive_session(now, 0);
        self.receive_client_packets();
        self.worker.accept_connection(now, 0).unwrap();
    }

    fn receive_client_packets(&mut self) {
        self.worker.agent_bundler.flush_bundles();
        self.worker.agent_bundler.sink.flush_packets();
        let mut buffer = [0; MAX_PACKET_BYTES];
        while let Ok(length) = self.primary_socket.recv(&mut buffer) {
            let packet = &mut buffer[..length];
            if let Some((header, header_length)) = PacketHeader::decode_bytes(packet)
                && header.packet_type == PacketType::ClientData
                && let Some(body) = self.key.open_packet(&header, header_length, packet)
            {
                self.client_flags = decode_client_data(body).unwrap().1.flags;
                self.client_packet_number = header.packet_number;
            }
        }
        let DataFlags { is_half_closed, has_unlogged_inputs, .. } = self.client_flags;
        self.flags.is_half_closed =
            self.confirms_half_close && (is_half_closed || has_unlogged_inputs);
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
    fn wait_until(&mut self, condition: impl Fn(&mut Self) -> bool) {
        let deadline = Instant::now() + Duration::from_secs(30);
        while !condition(self) {
            assert!(Instant::now() < deadline, "the condition is false after 30 s");
            self.run_iteration();
        }
    }

    /// Connects a client at the session limit, and returns once it waits.
    fn connect_waiting_client(&mut self) -> TcpStream {
        let client = TcpStream::connect(self.listen_address).unwrap();
        while self.worker.listeners[0].waiting_client.is_none() {
            assert!(!self.worker.accept_connection(self.now, 0).unwrap(), "the client has joined");
        }
        client
    }

    fn has_failed_socket(&mut self) -> bool {
        matches!(&self.get_session().peer, Peer::Tcp(peer) if peer.has_failed())
    }

    fn has_open_socket(&mut self) -> bool {
        matches!(self.get_session().peer, Peer::Tcp(_))
    }

    fn has_capacity(&mut self) -> bool {
        self.worker.listeners[0].has_session_capacity()
    }

    fn count_sessions(&self) -> usize {
        self.worker.table.sessions.len()
    }

    /// Lets the session leave if it would, and returns whether it does.
    fn is_leaving_after(&mut self, duration: Duration) -> bool {
        let mut is_leaving = false;
        for _ in 0..duration.div_duration_f32(ITERATION_INTERVAL) as usize {
            self.run_for(ITERATION_INTERVAL);
            is_leaving = self.client_flags.is_leaving;
            if is_leaving {
                break;
            }
        }
        is_leaving
    }
}

const LONG_DELAY: Duration = Duration::from_secs(100);

#[test]
fn a_half_closed_client_gets_a_late_answer_beside_a_new_client() {
    let (mut fixture, mut client) = Fixture::connect_client(1);
    fixture.received_offset = WHOLE_STREAM_OFFSET;
    let _waiting_client = fixture.connect_waiting_client();
    client.shutdown(Shutdown::Write).unwrap();
    fixture.wait_until(|it| it.count_sessions() == 2);
    assert!(!fixture.is_leaving_after(LONG_DELAY));
    fixture.updates.push_frame(Frame::Message(b"answer"));
    fixture.updates.push_frame(Frame::End);
    assert!(fixture.is_leaving_after(CLOSING_TIMEOUT), "both streams have ended");
    assert_eq!(io::read_to_string(&mut client).unwrap(), "answer");
}

#[test]
fn a_half_closed_client_that_the_primary_does_not_confirm_keeps_its_session() {
    let (mut fixture, client) = Fixture::connect_client(1);
    (fixture.received_offset, fixture.confirms_half_close) = (WHOLE_STREAM_OFFSET, false);
    client.shutdown(Shutdown::Write).unwrap();
    fixture.wait_until(|it| it.client_flags.has_unlogged_inputs);
    let _waiting_client = fixture.connect_waiting_client();
    assert!(!fixture.is_leaving_after(LONG_DELAY));
    assert!(fixture.worker.listeners[0].waiting_client.is_none() && !fixture.has_capacity());
}

#[test]
fn a_closed_client_makes_room_although_its_upload_hides_its_fin() {
    for upload_bytes in [0, 2 << 20] {
        let (mut fixture, mut client) = Fixture::connect_client(1);
        fixture.stall_upload(&mut client);
        let writer = std::thread::spawn(move || client.write_all(&vec![0; upload_bytes]).unwrap());
        fixture.wait_until(|it| {
            let Session { peer, connection, .. } = it.get_session();
            matches!(peer, Peer::Tcp(peer) if peer.is_upload_blocked(connection))
        });
        fixture.run_for(2 * ITERATION_INTERVAL);
        assert!(fixture.get_session().connection.accepts_inputs(), "no client has waited yet");
        let _waiting_client = fixture.connect_waiting_client();
        fixture.run_for(2 * CLOSE_DETECTION_DELAY);
        fixture.wait_until(|it| it.count_sessions() == 2);
        writer.join().unwrap();
        assert!(fixture.get_session().connection.is_half_closed());
        assert!(!fixture.is_leaving_after(LONG_DELAY), "the upload is cut");
    }
}

#[test]
fn a_closed_upload_makes_room_for_a_udp_client_of_another_worker() {
    let (mut fixture, mut client) = Fixture::connect_client(1);
    let (listen_address, token) =
        (([127, 0, 0, 1], 0).into(), fixture.worker.listeners[0].forwarding.token.clone());
    let (mut listener, source) =
        Listener::bind_socket(Forwarding { listen_address, port: UDP_PORT, token }).unwrap();
    fixture.stall_upload(&mut client);
    drop(client);
    fixture.wait_until(|it| matches!(&it.get_session().peer, Peer::Tcp(peer) if peer.is_closing()));
    let (mut table, now) = (SessionTable::default(), fixture.now);
    assert!(table.find_udp_session(now, (0, &mut listener), source).is_none());
    fixture.wait_until(Fixture::has_capacity);
    assert!(table.find_udp_session(now, (0, &mut listener), source).is_some());
    assert!(fixture.has_open_socket());
}

#[test]
fn a_late_update_discards_no_part_of_a_stalled_upload_in_the_socket_of_a_closed_client() {
    let (mut fixture, mut client) = Fixture::connect_client(2);
    fixture.stall_upload(&mut client);
    client.set_nonblocking(true).unwrap();
    while client.write(&[0; SEGMENT_BYTES]).is_ok() {}
    drop(client);
    fixture.run_for(Duration::from_secs(2));
    fixture.wait_until(|it| !it.get_session().connection.accepts_inputs());
    fixture.updates.push_frame(Frame::Message(b"update"));
    fixture.wait_until(|it| it.client_flags.is_half_closed);
    assert!(fixture.client_flags.has_unlogged_inputs, "the stream has no end");
}

#[test]
fn a_client_that_sends_without_end_is_read_ahead_up_to_a_bound_and_keeps_its_session() {
    let (mut fixture, mut client) = Fixture::connect_client(1);
    fixture.stall_upload(&mut client);
    client.set_nonblocking(true).unwrap();
    let _waiting_client = fixture.connect_waiting_client();
    let mut byte_count = 0;
    for _ in 0..3 * MAX_ACCEPT_DELAY.as_millis() / ITERATION_INTERVAL.as_millis() {
        byte_count += std::iter::from_fn(|| client.write(&[0; 1 << 16]).ok()).sum::<usize>();
        fixture.run_for(ITERATION_INTERVAL);
    }
    assert!((1 << 20..64 << 20).contains(&byte_count), "byte_count = {byte_count}");
    assert!(fixture.worker.listeners[0].waiting_client.is_none() && !fixture.has_capacity());
    assert!(fixture.get_session().connection.accepts_inputs());
}

#[test]
fn a_client_that_exits_in_a_blocked_write_makes_room() {
    let (mut fixture, mut client) = Fixture::connect_client(1);
    fixture.stall_upload(&mut client);
    client.set_nonblocking(true).unwrap();
    // The read-ahead of the stalled upload is used up, and both socket buffers are full again.
    fixture.run_for(Duration::from_secs(2));
    let write_bytes = || while (&client).write(&[0; 1 << 16]).is_ok() {};
    fixture.wait_until(|it| {
        write_bytes();
        !it.get_session().connection.has_send_capacity(SEGMENT_BYTES)
    });
    assert!(fixture.get_session().connection.count_buffered_bytes() > 10 << 20);
    write_bytes();
    drop(client);
    let _waiting_client = fixture.connect_waiting_client();
    fixture.run_for(2 * CLOSE_DETECTION_DELAY);
    fixture.wait_until(|it| it.count_sessions() == 2);
    fixture.wait_until(|it| it.get_session().connection.is_half_closed());
}

#[test]
fn a_tcp_client_waits_until_a_udp_client_can_count_as_silent() {
    let (mut fixture, _client) = Fixture::connect_client(2);
    let (token, permit) = fixture.worker.listeners[0].forwarding.token.reserve_session(UDP_PORT);
    let (mut admission, peer) = (Admission::new(permit), Peer::Udp(UdpPeer::new(fixture.now)));
    let mut connection =
        Connection::new(fixture.now, token, &ConnectOptions::default(), [1; 16]).unwrap();
    let _waiting_client = fixture.connect_waiting_client();
    while connection.accepts_inputs() {
        assert_eq!(fixture.count_sessions(), 1, "the client joins without room");
        admission.fulfill_offer(fixture.now, &peer, &mut connection);
        admission.publish_state(fixture.now, &peer, &connection);
        fixture.run_for(ITERATION_INTERVAL);
    }
    drop(admission);
    fixture.wait_until(|it| it.count_sessions() == 2);
}

#[test]
fn an_unconfirmed_half_close_delays_the_eviction_of_a_udp_client_until_the_closing_timeout() {
    let (mut fixture, client) = Fixture::connect_client(2);
    let (_, permit) = fixture.worker.listeners[0].forwarding.token.reserve_session(UDP_PORT);
    let eviction_flag = permit.create_offer(Offer::Eviction);
    (fixture.received_offset, fixture.confirms_half_close) = (WHOLE_STREAM_OFFSET, false);
    client.shutdown(Shutdown::Write).unwrap();
    fixture.wait_until(|it| it.client_flags.has_unlogged_inputs);
    let _waiting_client = fixture.connect_waiting_client();
    fixture.run_for(CLOSING_TIMEOUT - ITERATION_INTERVAL);
    assert!(!eviction_flag.load(Ordering::Relaxed));
    fixture.run_for(ITERATION_INTERVAL);
    assert!(eviction_flag.load(Ordering::Relaxed));
    assert!(fixture.has_open_socket());
}

#[test]
fn the_accept_delay_includes_the_time_in_the_accept_queue_since_the_last_admission() {
    for has_admission in [false, true] {
        let (mut fixture, _client) = Fixture::connect_client(1);
        let (_, permit) = fixture.worker.listeners[0].forwarding.token.reserve_session(TCP_PORT);
        let _closing_guard = permit.enter_state(crate::tokens::SessionState::Closing);
        drop(permit);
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

/// Returns a worker whose client has closed behind a stalled upload, and has refused an update.
fn create_upload_with_failed_socket(is_abortive: bool, confirms_half_close: bool) -> Fixture {
    let (mut fixture, mut client) = Fixture::connect_client(1);
    fixture.confirms_half_close = confirms_half_close;
    fixture.stall_upload(&mut client);
    SockRef::from(&client).set_linger(is_abortive.then_some(Duration::ZERO)).unwrap();
    drop(client);
    fixture.wait_until(|it| matches!(&it.get_session().peer, Peer::Tcp(peer) if peer.is_closing()));
    fixture.updates.push_frame(Frame::Message(b"update"));
    fixture.wait_until(Fixture::has_failed_socket);
    fixture
}

#[test]
fn an_upload_that_the_primary_cannot_take_outlasts_a_freeze_and_late_writes() {
    for (is_abortive, confirms_half_close) in [(false, true), (true, true), (false, false)] {
        let mut fixture = create_upload_with_failed_socket(is_abortive, confirms_half_close);
        fixture.freeze_match(Duration::from_secs(40));
        for _ in 0..2 {
            assert!(!fixture.is_leaving_after(LONG_DELAY), "the upload is cut");
            fixture.updates.push_frame(Frame::Message(b"update"));
        }
        assert!(fixture.client_flags.is_half_closed, "the program does not learn of the close");
        assert_eq!(fixture.client_flags.extends_window, !confirms_half_close);
        assert_eq!(fixture.has_capacity(), confirms_half_close);

        // The primary takes the rest, which includes the bytes in the socket.
        fixture.received_offset = WHOLE_STREAM_OFFSET;
        fixture.get_session().connection.flush_inputs();
        assert!(fixture.is_leaving_after(2 * CLOSING_TIMEOUT));
        assert_eq!(fixture.client_flags.has_unlogged_inputs, !is_abortive, "the end of the stream");
    }
}

#[test]
fn a_failed_socket_keeps_its_session_until_a_primary_has_logged_its_inputs() {
    let mut fixture = create_upload_with_failed_socket(false, true);
    fixture.get_session().connection.flush_inputs();
    (fixture.received_offset, fixture.flags.has_unlogged_inputs) = (WHOLE_STREAM_OFFSET, true);
    assert!(!fixture.is_leaving_after(LONG_DELAY));
    fixture.epoch = Epoch(2);
    (fixture.received_offset, fixture.flags.has_unlogged_inputs) = (0, false);
    assert!(!fixture.is_leaving_after(LONG_DELAY), "the new primary lacks the inputs");
    fixture.received_offset = WHOLE_STREAM_OFFSET;
    assert!(fixture.is_leaving_after(2 * CLOSING_TIMEOUT));
}

#[test]
fn forwards_the_inputs_that_precede_a_reset_without_an_end() {
    let (mut fixture, mut client) = Fixture::connect_client(1);
    client.write_all(b"last input").unwrap();
    SockRef::from(&client).set_linger(Some(Duration::ZERO)).unwrap();
    drop(client);
    fixture.wait_until(Fixture::has_failed_socket);
    assert!(!fixture.is_leaving_after(LONG_DELAY), "the primary lacks the input");
    assert_eq!(fixture.get_session().connection.send_input(b"second"), Ok(2));
}

#[test]
fn a_reset_that_follows_the_end_of_the_inputs_ends_the_session() {
    let (mut fixture, client) = Fixture::connect_client(1);
    fixture.received_offset = WHOLE_STREAM_OFFSET;
    drop(client);
    fixture.wait_until(|it| it.client_flags.has_unlogged_inputs);
    assert!(!fixture.is_leaving_after(LONG_DELAY));
    fixture.updates.push_frame(Frame::Message(b"update"));
    fixture.wait_until(|it| !it.has_open_socket());
    assert!(fixture.is_leaving_after(CLOSING_TIMEOUT));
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

#[test]
fn clients_wait_for_a_closed_upload_through_a_freeze_of_any_length() {
    for has_joined in [false, true] {
        let (mut fixture, mut client) = Fixture::connect_client(1);
        if has_joined {
            fixture.run_for(ITERATION_INTERVAL);
        }
        client.write_all(b"upload").unwrap();
        drop(client);
        while fixture.get_session().connection.accepts_inputs() {
            let mut events = Events::with_capacity(8);
            fixture.worker.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
            events.iter().for_each(|event| fixture.worker.handle_event(fixture.now, event));
            fixture.worker.drive_session(fixture.now, 0);
        }
        let _waiting_client = fixture.connect_waiting_client();
        for elapsed_seconds in 0..LONG_DELAY.as_secs() {
            fixture.freeze_match(Duration::from_secs(1));
            assert!(
                !fixture.worker.accept_connection(fixture.now, 0).unwrap(),
                "a join without room after {elapsed_seconds} s; has_joined = {has_joined}"
            );
        }
        fixture.run_for(Duration::from_secs(2));
        fixture.wait_until(|it| it.count_sessions() == 2);
        assert!(fixture.get_session().connection.is_half_closed());
    }
}
