//! Outbound connections, with the test in the role of the gateway.

mod lifetimes;

use libc::*;
use understudy_kernel::Outcome;
use understudy_protocol::codec::{decode_value, encode_value};
use understudy_protocol::destination::FailureCause;
use understudy_protocol::gateway::{
    CONNECTION_WINDOW_BYTES, CREDIT_BYTES, GATEWAY_PORT, GatewayFrame, MAX_CONNECTION_COUNT,
    MAX_LOOKUP_COUNT, MatchFrame, RequestId, Target,
};
use understudy_protocol::time::GuestTime;

use crate::support::machine::MAIN_THREAD;
use crate::*;

const DESTINATIONS: [&str; 5] =
    ["192.0.2.1:443", "api.test:80", "127.0.0.1:7777", "localhost:6379", "standby.test:80"];
const BACKEND: &str = "192.0.2.1:443";
const NAME_SERVER: &str = "127.0.0.1:53";
const FIRST: RequestId = RequestId(1);

fn parse_address(text: &str) -> SocketAddr {
    text.parse().unwrap()
}

fn create_target(transport: Transport, destination_index: u8, address: &str) -> Target {
    Target { transport, destination_index, address: parse_address(address) }
}

/// A machine whose kernel is restored from its encoding in every step.
struct Fixture {
    machine: Machine,
    gateway: PlayerIndex,
    sent_byte_count: u64,
    failures: Vec<(String, FailureCause)>,
}

impl Fixture {
    fn without_gateway() -> Self {
        Self::from_machine(create_machine())
    }

    fn from_machine(mut machine: Machine) -> Self {
        let destinations = DESTINATIONS.map(|text| text.parse().unwrap());
        machine.apply_event(Event::Destinations(destinations.into()));
        Self { machine, gateway: PlayerIndex(0), sent_byte_count: 0, failures: Vec::new() }
    }

    fn new() -> Self {
        let mut fixture = Self::without_gateway();
        fixture.replace_gateway();
        fixture
    }

    fn replace_gateway(&mut self) {
        self.machine.apply_event(Event::Leave { player: self.gateway });
        (self.gateway, self.sent_byte_count) = (self.gateway.get_next(), 0);
        self.machine.join_player(self.gateway, GATEWAY_PORT);
    }

    fn send_frame(&mut self, frame: GatewayFrame<'_>) {
        self.machine.send_input(self.gateway, &encode_value(&frame));
    }

    /// Ends the step, and returns its encoded frames.
    fn take_frames(&mut self) -> Vec<Vec<u8>> {
        self.machine.kernel.finish_step(&mut self.machine.guest);
        self.machine.restore_kernel();
        let encoded = std::mem::take(&mut self.machine.guest.encoded_outputs);
        let mut frames = Vec::new();
        for output in SequenceDecoder::new(&encoded) {
            match output.unwrap() {
                Output::Update { player, payload } => {
                    assert_eq!(player, self.gateway);
                    self.sent_byte_count += payload.len() as u64;
                    frames.push(payload.to_vec());
                }
                Output::ConnectionFailed { destination, cause } => {
                    self.failures.push((destination.to_owned(), cause));
                }
                Output::Unsupported(feature) => panic!("unsupported feature {feature}"),
                _ => {}
            }
        }
        frames
    }

    #[track_caller]
    fn assert_frames(&mut self, expected: &[MatchFrame<'_>]) {
        let encoded = self.take_frames();
        let frames: Vec<MatchFrame<'_>> =
            encoded.iter().map(|it| decode_value(it).unwrap()).collect();
        assert_eq!(frames, expected);
    }

    #[track_caller]
    fn assert_failures(&mut self, expected: &[(&str, FailureCause)]) {
        self.take_frames();
        let failures: Vec<_> =
            self.failures.iter().map(|(text, cause)| (&**text, *cause)).collect();
        assert_eq!(failures, expected);
    }

    fn open_socket(&mut self, kind: i32) -> i64 {
        run_syscall!(self.machine, SYS_socket, AF_INET, kind | SOCK_NONBLOCK, 0)
    }

    /// Returns a new socket and the result of its `connect`.
    fn start_connection(&mut self, address: &str) -> (i64, i64) {
        let socket = self.open_socket(SOCK_STREAM);
        (socket, self.machine.apply_address(SYS_connect, socket, parse_address(address)))
    }

    fn establish_connection(&mut self, request: RequestId) -> i64 {
        let (socket, result) = self.start_connection(BACKEND);
        assert_eq!(result, negate_errno(EINPROGRESS));
        let target = create_target(Transport::Tcp, 0, BACKEND);
        self.assert_frames(&[MatchFrame::Connect(request, target)]);
        self.send_frame(GatewayFrame::Connected(request));
        socket
    }

    fn repeat_connect(&mut self, socket: i64) -> i64 {
        self.machine.apply_address(SYS_connect, socket, parse_address(BACKEND))
    }

    fn is_writable(&mut self, socket: i64) -> bool {
        self.machine.poll_descriptor(socket) & POLLOUT != 0
    }

    /// Sends a query for the IPv4 addresses of `name`, and returns its socket and its message.
    fn send_query(&mut self, name: &str) -> (i64, Vec<u8>) {
        let mut query = vec![0xab, 0xcd, 1, 0, 0, 1, 0, 0, 0, 0, 0, 0];
        for label in name.split('.') {
            query.push(label.len() as u8);
            query.extend(label.bytes());
        }
        query.extend([0, 0, 1, 0, 1]);
        let socket = self.open_socket(SOCK_DGRAM);
        let length = self.machine.send_to(socket, &query, parse_address(NAME_SERVER));
        assert_eq!(length, query.len() as i64);
        (socket, query)
    }
}

#[test]
fn carries_a_stream_from_its_handshake_to_its_close() {
    let mut fixture = Fixture::without_gateway();
    let (socket, result) = fixture.start_connection(BACKEND);
    assert_eq!(result, negate_errno(EINPROGRESS));
    fixture.machine.assert_outputs(&[Output::GatewayNeeded]);
    fixture.replace_gateway();
    fixture.assert_frames(&[MatchFrame::Connect(FIRST, create_target(Transport::Tcp, 0, BACKEND))]);
    assert_eq!(fixture.machine.poll_descriptor(socket), 0);
    assert_eq!(fixture.repeat_connect(socket), negate_errno(EALREADY));
    assert_eq!(fixture.machine.write_bytes(socket, b"early"), negate_errno(EAGAIN));
    assert_eq!(fixture.machine.query_address(SYS_getpeername, socket).0, negate_errno(ENOTCONN));

    fixture.send_frame(GatewayFrame::Connected(FIRST));
    assert!(fixture.is_writable(socket));
    assert_eq!(fixture.machine.kernel.get_next_timer(), None);
    assert_eq!(fixture.repeat_connect(socket), 0);
    assert_eq!(fixture.repeat_connect(socket), negate_errno(EISCONN));
    let peer = fixture.machine.query_address(SYS_getpeername, socket).1;
    assert_eq!(peer, Some(parse_address(BACKEND)));
    assert_eq!(fixture.machine.write_bytes(socket, b"request"), 7);
    assert_eq!(run_syscall!(fixture.machine, SYS_shutdown, socket, SHUT_WR), 0);
    fixture.assert_frames(&[MatchFrame::Data(FIRST, b"request"), MatchFrame::End(FIRST)]);

    fixture.send_frame(GatewayFrame::Data(FIRST, &[7; CREDIT_BYTES]));
    fixture.send_frame(GatewayFrame::End(FIRST));
    fixture.assert_frames(&[]);
    assert_eq!(fixture.machine.read_bytes(socket, 1 << 16), Ok(vec![7; CREDIT_BYTES]));
    assert_eq!(fixture.machine.read_bytes(socket, 1), Ok(Vec::new()));
    fixture.assert_frames(&[MatchFrame::Credit(FIRST, CREDIT_BYTES as u32)]);
    run_syscall!(fixture.machine, SYS_close, socket);
    fixture.assert_frames(&[MatchFrame::Close(FIRST)]);
    fixture.assert_failures(&[]);
}

#[test]
fn a_blocking_connect_waits_for_the_errno_of_the_gateway() {
    let mut fixture = Fixture::new();
    let socket = run_syscall!(fixture.machine, SYS_socket, AF_INET, SOCK_STREAM, 0);
    let address: [u8; 16] = [AF_INET as u8, 0, 1, 187, 192, 0, 2, 1, 0, 0, 0, 0, 0, 0, 0, 0];
    let arguments = [socket as u64, address.as_ptr() as u64, 16, 0, 0, 0];
    let attempt_connect = |fixture: &mut Fixture| {
        fixture.machine.attempt_syscall(MAIN_THREAD, SYS_connect, arguments)
    };
    assert_eq!(attempt_connect(&mut fixture), Outcome::Blocked { deadline: None });
    assert!(fixture.machine.kernel.wakes_on_input());
    let cause = FailureCause::Errno(EHOSTUNREACH);
    fixture.send_frame(GatewayFrame::Failed(FIRST, cause));
    assert_eq!(fixture.machine.kernel.pop_woken_thread(), Some(MAIN_THREAD));
    assert_eq!(attempt_connect(&mut fixture), Outcome::Done(negate_errno(EHOSTUNREACH)));
    fixture.assert_failures(&[("tcp/192.0.2.1:443", cause)]);
}

#[test]
fn an_attempt_without_a_gateway_times_out() {
    let mut fixture = Fixture::without_gateway();
    let (socket, _) = fixture.start_connection(BACKEND);
    let deadline: GuestTime = fixture.machine.kernel.get_next_timer().unwrap();
    fixture.machine.kernel.advance_time(deadline);
    assert_eq!(fixture.repeat_connect(socket), negate_errno(ETIMEDOUT));
    fixture.assert_failures(&[("tcp/192.0.2.1:443", FailureCause::NoGateway)]);
    fixture.replace_gateway();
    fixture.assert_frames(&[]);
}

#[test]
fn the_loss_of_a_gateway_resets_only_established_connections() {
    let mut fixture = Fixture::new();
    let established_socket = fixture.establish_connection(FIRST);
    fixture.send_frame(GatewayFrame::Data(FIRST, b"partial"));
    let (connecting_socket, _) = fixture.start_connection(BACKEND);
    let datagram_socket = fixture.open_socket(SOCK_DGRAM);
    fixture.machine.send_to(datagram_socket, b"once", parse_address(BACKEND));
    fixture.send_query("api.test");
    fixture.take_frames();

    fixture.replace_gateway();
    fixture.assert_frames(&[
        MatchFrame::Resolve(RequestId(4), 1),
        MatchFrame::Connect(RequestId(2), create_target(Transport::Tcp, 0, BACKEND)),
        MatchFrame::Connect(RequestId(3), create_target(Transport::Udp, 0, BACKEND)),
    ]);
    assert_eq!(fixture.machine.read_bytes(established_socket, 16), Ok(b"partial".to_vec()));
    assert_eq!(fixture.machine.read_bytes(established_socket, 16), Err(negate_errno(ECONNRESET)));
    fixture.send_frame(GatewayFrame::Connected(RequestId(2)));
    assert_eq!(fixture.repeat_connect(connecting_socket), 0);
    fixture.assert_failures(&[("tcp/192.0.2.1:443", FailureCause::GatewayLost)]);
}

#[test]
fn writes_stop_at_the_window_of_the_connection_and_of_the_session() {
    let mut fixture = Fixture::new();
    let sockets: Vec<_> = (1..=4).map(|id| fixture.establish_connection(RequestId(id))).collect();
    let payload = vec![1; 1 << 20];
    let counts: Vec<_> =
        sockets.iter().map(|&it| fixture.machine.write_bytes(it, &payload)).collect();
    assert_eq!(counts, [208 << 10, 208 << 10, 208 << 10, 4 << 10]);
    assert_eq!(fixture.machine.write_bytes(sockets[3], &payload), negate_errno(EAGAIN));
    fixture.take_frames();
    let epoll = run_syscall!(fixture.machine, SYS_epoll_create1, 0);
    for &socket in &sockets {
        fixture.machine.control_epoll(epoll, EPOLL_CTL_ADD, socket, EPOLLOUT | EPOLLET);
    }
    assert_eq!(fixture.machine.poll_epoll(epoll), Ok(Vec::new()));

    let (player, byte_count) = (fixture.gateway, fixture.sent_byte_count);
    fixture.machine.apply_event(Event::UpdatesAcknowledged { player, update_count: 0, byte_count });
    assert_eq!(fixture.machine.poll_epoll(epoll), Ok(vec![(sockets[3], EPOLLOUT)]));
    fixture.send_frame(GatewayFrame::Credit(FIRST, 100 << 10));
    assert_eq!(fixture.machine.poll_epoll(epoll), Ok(vec![(sockets[0], EPOLLOUT)]));
    assert_eq!(fixture.machine.write_bytes(sockets[0], &payload), 100 << 10);
}

#[test]
fn the_second_machine_has_no_reserve_beyond_the_window_of_the_session() {
    let machine = Machine::with_version(&create_program(), MachineVersion::Second);
    let mut fixture = Fixture::from_machine(machine);
    fixture.replace_gateway();
    let sockets = [1, 2, 3, 4].map(|id| fixture.establish_connection(RequestId(id)));
    let counts = sockets.map(|socket| fixture.machine.write_bytes(socket, &vec![1; 1 << 20]));
    assert_eq!(counts, [208 << 10, 208 << 10, 208 << 10, negate_errno(EAGAIN)]);
}

#[test]
fn the_stream_that_wrote_longest_ago_gets_the_window_first() {
    let mut fixture = Fixture::new();
    let sockets = [1, 2, 3, 4, 5].map(|id| fixture.establish_connection(RequestId(id)));
    let epoll = run_syscall!(fixture.machine, SYS_epoll_create1, 0);
    for socket in sockets.into_iter().rev() {
        fixture.machine.write_bytes(socket, &vec![1; 128 << 10]);
        fixture.machine.control_epoll(epoll, EPOLL_CTL_ADD, socket, EPOLLOUT | EPOLLET);
    }
    assert_eq!(fixture.machine.poll_epoll(epoll), Ok(Vec::new()));
    fixture.take_frames();
    let (player, byte_count) = (fixture.gateway, fixture.sent_byte_count);
    fixture.machine.apply_event(Event::UpdatesAcknowledged { player, update_count: 0, byte_count });
    let mut event = epoll_event { events: 0, u64: 0 };
    assert_eq!(run_syscall!(fixture.machine, SYS_epoll_wait, epoll, &raw mut event, 1, 0), 1);
    assert_eq!(event.u64 as i64, sockets[4]);
}

#[test]
fn a_close_with_unread_data_aborts_the_connection() {
    let mut fixture = Fixture::new();
    let socket = fixture.establish_connection(FIRST);
    fixture.send_frame(GatewayFrame::Data(FIRST, b"unread"));
    run_syscall!(fixture.machine, SYS_close, socket);
    fixture.send_frame(GatewayFrame::Data(FIRST, b"late"));
    fixture.assert_frames(&[MatchFrame::Abort(FIRST)]);
}

#[test]
fn refuses_a_connection_beyond_the_limit() {
    let mut fixture = Fixture::new();
    let sockets: Vec<_> =
        (0..MAX_CONNECTION_COUNT).map(|_| fixture.start_connection(BACKEND).0).collect();
    assert_eq!(fixture.start_connection(BACKEND).1, negate_errno(EADDRNOTAVAIL));
    run_syscall!(fixture.machine, SYS_close, sockets[0]);
    assert_eq!(fixture.start_connection(BACKEND).1, negate_errno(EINPROGRESS));
    fixture.assert_failures(&[("tcp/192.0.2.1:443", FailureCause::ConnectionLimit)]);
}

#[test]
fn reports_each_address_that_is_not_allowed_once() {
    let mut fixture = Fixture::new();
    for _ in 0..2 {
        assert_eq!(fixture.start_connection("192.0.2.1:80").1, negate_errno(ENETUNREACH));
        let (socket, _) = fixture.start_connection("127.0.0.1:9358");
        assert_eq!(fixture.repeat_connect(socket), negate_errno(ECONNREFUSED));
        let socket = fixture.open_socket(SOCK_DGRAM);
        let result = fixture.machine.send_to(socket, b"", parse_address("192.0.2.2:443"));
        assert_eq!(result, negate_errno(ENETUNREACH));
        assert_eq!(fixture.machine.send_to(socket, b"", parse_address("127.0.0.1:8125")), 0);
    }
    fixture.assert_frames(&[]);
    let destinations =
        ["tcp/192.0.2.1:80", "tcp/127.0.0.1:9358", "udp/192.0.2.2:443", "udp/127.0.0.1:8125"];
    fixture.assert_failures(&destinations.map(|text| (text, FailureCause::NotAllowed)));
}

#[test]
fn loopback_leads_to_the_gateway_unless_the_match_listens_there() {
    let mut fixture = Fixture::new();
    fixture.start_connection("127.0.0.1:6379");
    fixture.start_connection("127.0.0.1:7777");
    fixture.assert_frames(&[
        MatchFrame::Connect(FIRST, create_target(Transport::Tcp, 3, "127.0.0.1:6379")),
        MatchFrame::Connect(RequestId(2), create_target(Transport::Tcp, 2, "127.0.0.1:7777")),
    ]);
    let listener = fixture.machine.open_server("0.0.0.0", TCP_PORT, SOCK_NONBLOCK);
    fixture.start_connection("127.0.0.1:7777");
    fixture.assert_frames(&[]);
    assert!(run_syscall!(fixture.machine, SYS_accept4, listener, 0, 0, 0) >= 0);
}

#[test]
fn an_answer_of_the_name_server_allows_its_addresses() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.start_connection("198.51.100.7:80").1, negate_errno(ENETUNREACH));
    let (socket, query) = fixture.send_query("API.test");
    fixture.assert_frames(&[MatchFrame::Resolve(FIRST, 1)]);
    let addresses = ["2001:db8::7", "198.51.100.7"].map(|text| text.parse().unwrap());
    fixture.send_frame(GatewayFrame::Resolved(FIRST, addresses.into()));

    let header = [0xab, 0xcd, 0x81, 0x80, 0, 1, 0, 1, 0, 0, 0, 0];
    let answer = [0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 30, 0, 4, 198, 51, 100, 7];
    let (_, response, source) = fixture.machine.receive_from(socket, 512, 0);
    assert_eq!(response, [&header, &query[12..], &answer].concat());
    assert_eq!(source, Some(parse_address(NAME_SERVER)));
    assert_eq!(fixture.start_connection("198.51.100.7:81").1, negate_errno(ENETUNREACH));
    fixture.start_connection("198.51.100.7:80");
    let target = create_target(Transport::Tcp, 1, "198.51.100.7:80");
    fixture.assert_frames(&[MatchFrame::Connect(RequestId(2), target)]);
}

#[test]
fn a_failed_lookup_has_the_response_code_of_its_cause() {
    let mut fixture = Fixture::new();
    let sockets = ["other.test", "api.test", "api.test"].map(|name| fixture.send_query(name).0);
    fixture.assert_frames(&[MatchFrame::Resolve(FIRST, 1), MatchFrame::Resolve(RequestId(2), 1)]);
    fixture.send_frame(GatewayFrame::Failed(FIRST, FailureCause::UnknownName));
    fixture.send_frame(GatewayFrame::Failed(RequestId(2), FailureCause::ResolverFailed));
    let codes = sockets.map(|socket| fixture.machine.receive_from(socket, 512, 0).1[3] & 0xf);
    assert_eq!(codes, [3, 3, 2]);
    fixture.assert_failures(&[
        ("dns/other.test", FailureCause::NotAllowed),
        ("dns/api.test", FailureCause::UnknownName),
        ("dns/api.test", FailureCause::ResolverFailed),
    ]);
}

#[test]
fn datagrams_wait_for_a_gateway_even_if_their_socket_is_closed() {
    let mut fixture = Fixture::without_gateway();
    let (backend, target) = (parse_address(BACKEND), create_target(Transport::Udp, 0, BACKEND));
    let [closed_socket, socket] = [(); 2].map(|()| fixture.open_socket(SOCK_DGRAM));
    fixture.machine.send_to(closed_socket, b"hello", backend);
    run_syscall!(fixture.machine, SYS_close, closed_socket);
    fixture.repeat_connect(socket);
    fixture.machine.write_bytes(socket, b"");
    fixture.assert_frames(&[]);

    fixture.replace_gateway();
    let second = RequestId(2);
    fixture.assert_frames(&[
        MatchFrame::Connect(FIRST, target),
        MatchFrame::Data(FIRST, b"hello"),
        MatchFrame::Close(FIRST),
        MatchFrame::Connect(second, target),
        MatchFrame::Data(second, b""),
    ]);
    fixture.send_frame(GatewayFrame::Data(second, b"reply"));
    assert_eq!(fixture.machine.receive_from(socket, 16, 0), (5, b"reply".to_vec(), Some(backend)));
    fixture.send_frame(GatewayFrame::Failed(second, FailureCause::Errno(ECONNREFUSED)));
    assert_eq!(fixture.machine.read_bytes(socket, 16), Err(negate_errno(ECONNREFUSED)));
}

#[test]
fn an_address_belongs_to_the_name_with_the_latest_answer_and_keeps_its_flow() {
    let (mut fixture, address) = (Fixture::new(), "198.51.100.7:80");
    let datagram_socket = fixture.open_socket(SOCK_DGRAM);
    for (name, index, request) in [("api.test", 1, 1), ("standby.test", 4, 4), ("api.test", 1, 6)] {
        fixture.send_query(name);
        fixture.assert_frames(&[MatchFrame::Resolve(RequestId(request), index)]);
        let addresses = vec![parse_address(address).ip()];
        fixture.send_frame(GatewayFrame::Resolved(RequestId(request), addresses));
        fixture.start_connection(address);
        let target = create_target(Transport::Tcp, index, address);
        fixture.assert_frames(&[MatchFrame::Connect(RequestId(request + 1), target)]);
        fixture.machine.send_to(datagram_socket, b"!", parse_address(address));
        let expected = encode_value(&MatchFrame::Data(RequestId(3), b"!"));
        assert_eq!(fixture.take_frames().last(), Some(&expected));
    }
}

#[test]
fn the_unanswered_lookups_of_one_name_leave_room_for_another() {
    let mut fixture = Fixture::new();
    (0..=MAX_LOOKUP_COUNT).for_each(|_| drop(fixture.send_query("standby.test")));
    assert_eq!(fixture.take_frames().len(), MAX_LOOKUP_COUNT);
    fixture.send_query("api.test");
    fixture.assert_frames(&[MatchFrame::Resolve(RequestId(MAX_LOOKUP_COUNT as u64 + 1), 1)]);
}

#[test]
fn the_last_bytes_of_a_failed_connection_may_exceed_its_window() {
    let mut fixture = Fixture::new();
    let socket = fixture.establish_connection(FIRST);
    let segment_count = CONNECTION_WINDOW_BYTES / CREDIT_BYTES + 1;
    (0..segment_count)
        .for_each(|_| fixture.send_frame(GatewayFrame::Data(FIRST, &[7; CREDIT_BYTES])));
    fixture.send_frame(GatewayFrame::Failed(FIRST, FailureCause::Errno(ECONNRESET)));
    for _ in 0..segment_count {
        assert_eq!(fixture.machine.read_bytes(socket, CREDIT_BYTES), Ok(vec![7; CREDIT_BYTES]));
    }
    assert_eq!(fixture.machine.read_bytes(socket, 1), Err(negate_errno(ECONNRESET)));
}

#[test]
fn datagrams_wait_for_the_window_of_the_session_or_for_their_close() {
    let mut fixture = Fixture::new();
    let streams = [1, 2, 3].map(|id| fixture.establish_connection(RequestId(id)));
    let sockets = [(); 2].map(|()| fixture.open_socket(SOCK_DGRAM));
    let send_datagrams = |fixture: &mut Fixture, payload: &[u8]| {
        sockets.map(|socket| fixture.machine.send_to(socket, payload, parse_address(BACKEND)))
    };
    send_datagrams(&mut fixture, b"first");
    streams.iter().for_each(|&it| _ = fixture.machine.write_bytes(it, &vec![1; 1 << 20]));
    fixture.take_frames();
    send_datagrams(&mut fixture, b"second");
    fixture.assert_frames(&[]);

    run_syscall!(fixture.machine, SYS_close, sockets[1]);
    fixture.assert_frames(&[
        MatchFrame::Data(RequestId(5), b"second"),
        MatchFrame::Close(RequestId(5)),
    ]);
    let (player, byte_count) = (fixture.gateway, fixture.sent_byte_count);
    fixture.machine.apply_event(Event::UpdatesAcknowledged { player, update_count: 0, byte_count });
    fixture.assert_frames(&[MatchFrame::Data(RequestId(4), b"second")]);
}

#[test]
fn survives_arbitrary_frames_queries_and_syscalls() {
    for seed in 0..200 {
        let (mut fixture, mut random) = (Fixture::new(), fastrand::Rng::with_seed(seed));
        for _ in 0..100 {
            let (request, socket) = (RequestId(random.u64(..12)), random.i64(3..10));
            let bytes: Vec<_> = (0..random.usize(..24)).map(|_| random.u8(..6)).collect();
            match random.u8(..14) {
                0 => _ = fixture.start_connection(BACKEND),
                1 => _ = fixture.send_query("api.test"),
                2 => _ = fixture.machine.send_to(socket, &bytes, parse_address(BACKEND)),
                3 => _ = fixture.machine.send_to(socket, &bytes, parse_address(NAME_SERVER)),
                4 => _ = run_syscall!(fixture.machine, SYS_close, socket),
                5 => _ = run_syscall!(fixture.machine, SYS_shutdown, socket, random.i32(0..3)),
                6 => _ = fixture.repeat_connect(socket),
                7 => _ = fixture.machine.read_bytes(socket, 8),
                8 => fixture.send_frame(GatewayFrame::Connected(request)),
                9 => fixture.send_frame(GatewayFrame::Data(request, &bytes)),
                10 => fixture.send_frame(GatewayFrame::Failed(request, FailureCause::Errno(0))),
                11 => fixture.machine.send_input(fixture.gateway, &bytes),
                12 => fixture.machine.kernel.advance_time(GuestTime(u64::MAX)),
                _ => fixture.replace_gateway(),
            }
            fixture.take_frames();
        }
        fixture.machine.kernel.close_all_descriptors(&mut fixture.machine.guest);
        assert_eq!(fixture.machine.kernel.get_next_timer(), None, "seed {seed}");
    }
}
