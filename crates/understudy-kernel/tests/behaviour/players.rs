//! Players as UDP and TCP clients, and the edge of the virtual network.

use libc::*;
use understudy_kernel::get_player_address;
use understudy_protocol::player::packet::SessionIdentity;
use understudy_protocol::player::source::{SourceId, encode_logged_identity};
use understudy_protocol::time::WallTime;
use understudy_protocol::token::TokenClaims;
use zerocopy::IntoBytes;

use crate::*;

fn describe_consumption(input_count: u64) -> Output<'static> {
    Output::InputsConsumed { player: PLAYER, input_count }
}

#[test]
fn exchanges_datagrams_whichever_address_is_bound() {
    for (ip, expected_source) in [
        ("0.0.0.0", "100.64.0.1:40000"),
        ("127.0.0.1", "100.64.0.1:40000"),
        ("192.0.2.7", "100.64.0.1:40000"),
        ("::", "[::ffff:100.64.0.1]:40000"),
        ("::1", "[2001:db8:0:1::1]:40000"),
    ] {
        let mut machine = create_machine();
        let socket = machine.open_server(ip, UDP_PORT, 0);
        machine.join_player(PLAYER, UDP_PORT);
        machine.send_input(PLAYER, b"ping");
        machine.restore_kernel();
        let source = expected_source.parse().unwrap();
        assert_eq!(machine.receive_from(socket, 16, MSG_PEEK), (4, b"ping".to_vec(), Some(source)));
        machine.assert_outputs(&[]);
        assert_eq!(machine.receive_from(socket, 2, 0), (2, b"pi".to_vec(), Some(source)));
        assert_eq!(machine.send_to(socket, b"pong", source), 4);
        machine.assert_outputs(&[
            Output::Update { player: PLAYER, payload: b"pong" },
            describe_consumption(1),
        ]);
        machine.apply_event(Event::Leave { player: PLAYER });
        assert_eq!(machine.send_to(socket, b"late", source), 4);
        machine.assert_outputs(&[]);
    }
}

#[test]
fn keeps_unread_datagrams_while_the_port_is_rebound() {
    let mut machine = create_machine();
    let socket = machine.open_server("0.0.0.0", UDP_PORT, 0);
    machine.join_player(PLAYER, UDP_PORT);
    machine.send_input(PLAYER, b"first");
    run_syscall!(machine, SYS_close, socket);
    machine.send_input(PLAYER, b"");
    let socket = run_syscall!(machine, SYS_socket, AF_INET, SOCK_DGRAM, 0);
    assert_eq!(machine.apply_address(SYS_bind, socket, "0.0.0.0:7777".parse().unwrap()), 0);
    assert_eq!(machine.receive_from(socket, 16, 0).1, b"first");
    assert_eq!(machine.receive_from(socket, 16, 0).0, 0);
    machine.assert_outputs(&[describe_consumption(2)]);
}

#[test]
fn spreads_players_over_a_port_group_and_prefers_a_connected_socket() {
    let mut machine = create_machine();
    let sockets = [(); 3].map(|()| {
        let socket = run_syscall!(machine, SYS_socket, AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
        machine.set_option(socket, SOL_SOCKET, SO_REUSEPORT, 1);
        assert_eq!(machine.apply_address(SYS_bind, socket, "0.0.0.0:7777".parse().unwrap()), 0);
        socket
    });
    assert_eq!(
        machine.apply_address(SYS_connect, sockets[2], get_player_address(PlayerIndex(2), false)),
        0
    );
    for index in 0..3 {
        machine.join_player(PlayerIndex(index), UDP_PORT);
        machine.send_input(PlayerIndex(index), &[index as u8]);
    }
    assert_eq!(sockets.map(|socket| machine.receive_from(socket, 1, 0).1), [[0], [1], [2]]);
}

#[test]
fn acknowledges_only_a_read_prefix_of_datagrams_that_two_sockets_hold() {
    for version in [MachineVersion::Second, MachineVersion::CURRENT] {
        check_prefix_acknowledgement(version);
    }
}

fn check_prefix_acknowledgement(version: MachineVersion) {
    let mut machine = Machine::with_version(&create_program(), version);
    let bind_socket = |machine: &mut Machine| {
        let socket = run_syscall!(machine, SYS_socket, AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
        machine.set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
        assert_eq!(machine.apply_address(SYS_bind, socket, "0.0.0.0:7777".parse().unwrap()), 0);
        socket
    };
    let listener = bind_socket(&mut machine);
    machine.assert_outputs(&[Output::Listening(UDP_PORT)]);
    machine.join_player(PLAYER, UDP_PORT);
    machine.send_input(PLAYER, b"0");
    machine.send_input(PLAYER, b"1");
    let connected = bind_socket(&mut machine);
    assert_eq!(machine.apply_address(SYS_connect, connected, get_player_address(PLAYER, false)), 0);
    machine.send_input(PLAYER, b"2");
    machine.send_input(PLAYER, b"3");

    assert_eq!(machine.receive_from(connected, 1, 0).1, b"2");
    machine.assert_outputs(&[]);
    machine.restore_kernel();
    assert_eq!(machine.receive_from(listener, 1, 0).1, b"0");
    machine.assert_outputs(&[describe_consumption(1)]);
    run_syscall!(machine, SYS_close, listener);
    if version == MachineVersion::Second {
        assert_eq!(machine.receive_from(connected, 1, 0).1, b"3");
        machine.assert_outputs(&[]);
        assert_eq!(machine.receive_from(connected, 1, 0).1, b"1");
    } else {
        assert_eq!(machine.receive_from(connected, 1, 0).1, b"1");
        machine.assert_outputs(&[describe_consumption(3)]);
        assert_eq!(machine.receive_from(connected, 1, 0).1, b"3");
    }
    machine.assert_outputs(&[describe_consumption(4)]);
}

#[test]
fn transfers_batches_with_packet_information() {
    let mut machine = create_machine();
    let socket = machine.open_server("0.0.0.0", UDP_PORT, 0);
    machine.set_option(socket, IPPROTO_IP, IP_PKTINFO, 1);
    machine.join_player(PLAYER, UDP_PORT);
    machine.send_input(PLAYER, b"abcd");
    machine.send_input(PLAYER, b"truncated");
    let (mut payloads, mut names, mut controls) = ([[0u8; 4]; 3], [[0u8; 16]; 3], [[0u32; 8]; 3]);
    let vectors = payloads.each_mut().map(|payload| [payload.as_mut_ptr() as u64, 4]);
    // Each row is a `struct mmsghdr`.
    let mut headers: [[u64; 8]; 3] = std::array::from_fn(|index| {
        [
            names[index].as_mut_ptr() as u64,
            16,
            vectors[index].as_ptr() as u64,
            1,
            controls[index].as_mut_ptr() as u64,
            32,
            0,
            0,
        ]
    });
    assert_eq!(
        run_syscall!(machine, SYS_recvmmsg, socket, headers.as_mut_ptr(), 3, MSG_WAITFORONE),
        2
    );
    assert_eq!(
        headers.map(|header| (header[6] as i32, header[7])),
        [(0, 4), (MSG_TRUNC, 4), (0, 0)]
    );
    assert_eq!(controls[0][..5], [28, 0, IPPROTO_IP as u32, IP_PKTINFO as u32, 2]);
    assert_eq!(controls[0][6].as_bytes(), [10, 0, 0, 2]);
    assert_eq!(run_syscall!(machine, SYS_sendmmsg, socket, headers.as_mut_ptr(), 2, 0), 2);
    let describe_update = |payload| Output::Update { player: PLAYER, payload };
    machine.assert_outputs(&[
        describe_update(b"abcd"),
        describe_update(b"trun"),
        describe_consumption(2),
    ]);
}

#[test]
fn counts_stream_inputs_only_when_completely_read() {
    let mut machine = create_machine();
    let connection = machine.accept_player(0);
    assert_eq!(
        machine.query_address(SYS_getpeername, connection).1,
        Some(get_player_address(PLAYER, false))
    );
    machine.send_input(PLAYER, b"abc");
    machine.send_input(PLAYER, b"def");
    machine.apply_event(Event::InputEnd { player: PLAYER });
    assert_eq!(machine.read_bytes(connection, 2).unwrap(), b"ab");
    machine.assert_outputs(&[]);
    assert_eq!(machine.read_bytes(connection, 2).unwrap(), b"cd");
    machine.assert_outputs(&[describe_consumption(1)]);
    machine.restore_kernel();
    assert_eq!(machine.read_bytes(connection, 9).unwrap(), b"ef");
    assert_eq!(machine.read_bytes(connection, 9).unwrap(), b"");
    assert_eq!(machine.write_bytes(connection, b"bye"), 3);
    assert_eq!(run_syscall!(machine, SYS_shutdown, connection, SHUT_WR), 0);
    run_syscall!(machine, SYS_close, connection);
    let player = PLAYER;
    machine.assert_outputs(&[
        Output::Update { player, payload: b"bye" },
        Output::UpdateEnd { player },
        describe_consumption(3),
        Output::Closed { player },
    ]);
}

#[test]
fn resets_the_connection_of_a_departed_player_after_its_inputs() {
    // From the third version the reset is immediate.
    let mut machine = Machine::with_version(&create_program(), MachineVersion::Second);
    let connection = machine.accept_player(0);
    machine.send_input(PLAYER, b"last");
    machine.apply_event(Event::Leave { player: PLAYER });
    assert_eq!(machine.poll_descriptor(connection), POLLIN | POLLOUT);
    assert_eq!(machine.write_bytes(connection, b"discarded"), 9);
    assert_eq!(machine.read_bytes(connection, 9).unwrap(), b"last");
    assert_eq!(machine.read_bytes(connection, 9), Err(negate_errno(ECONNRESET)));
    assert_eq!(machine.write_bytes(connection, b"x"), negate_errno(EPIPE));
    assert_eq!(machine.guest.pending_signals, 1 << (SIGPIPE - 1));
    run_syscall!(machine, SYS_close, connection);
    machine.assert_outputs(&[]);
}

#[test]
fn reports_an_edge_for_each_input_and_for_freed_send_space() {
    let mut machine = create_machine();
    let connection = machine.accept_player(SOCK_NONBLOCK);
    let epoll = run_syscall!(machine, SYS_epoll_create1, 0);
    machine.control_epoll(epoll, EPOLL_CTL_ADD, connection, EPOLLIN | EPOLLOUT | EPOLLET);
    let capacity = machine.write_bytes(connection, &[0; 1 << 19]);
    assert_eq!(capacity, 212_992);
    assert_eq!(machine.write_bytes(connection, b"x"), negate_errno(EAGAIN));
    for _ in 0..2 {
        assert_eq!(machine.poll_epoll(epoll).unwrap(), []);
        machine.send_input(PLAYER, b"x");
        assert_eq!(machine.poll_epoll(epoll).unwrap(), [(connection, EPOLLIN)]);
    }
    for (byte_count, expected) in
        [(1000, &[][..]), (100_000, &[(connection, EPOLLIN | EPOLLOUT)]), (100_001, &[])]
    {
        machine.apply_event(Event::UpdatesAcknowledged {
            player: PLAYER,
            update_count: 1,
            byte_count,
        });
        assert_eq!(machine.poll_epoll(epoll).unwrap(), expected);
    }
    assert_eq!(machine.write_bytes(connection, &[0; 1 << 19]), 100_001);
}

#[test]
fn a_close_with_a_linger_time_of_0_aborts_the_stream() {
    let mut machine = create_machine();
    let connection = machine.accept_player(0);
    let linger = [1i32, 0];
    run_syscall!(machine, SYS_setsockopt, connection, SOL_SOCKET, SO_LINGER, linger.as_ptr(), 8);
    run_syscall!(machine, SYS_close, connection);
    machine.assert_outputs(&[Output::Aborted { player: PLAYER }]);
}

#[test]
fn send_buffers_shrink_while_the_players_together_are_far_behind() {
    let mut machine = create_machine();
    let listener = machine.open_server("0.0.0.0", TCP_PORT, 0);
    let payload = vec![0; 1 << 20];
    let mut connection = 0;
    for index in 0..160 {
        // The backlog of a closed connection counts too.
        run_syscall!(machine, SYS_close, connection);
        machine.join_player(PlayerIndex(index), TCP_PORT);
        connection = run_syscall!(machine, SYS_accept4, listener, 0, 0, SOCK_NONBLOCK);
        let expected_count = if index < 158 { 208 << 10 } else { 16 << 10 };
        assert_eq!(machine.write_bytes(connection, &payload), expected_count, "player {index}");
        machine.guest.encoded_outputs.clear();
    }
    let epoll = run_syscall!(machine, SYS_epoll_create1, 0);
    machine.control_epoll(epoll, EPOLL_CTL_ADD, connection, EPOLLOUT | EPOLLET);
    machine.apply_event(Event::Leave { player: PlayerIndex(0) });
    assert_eq!(machine.poll_epoll(epoll).unwrap(), []);
    let player = PlayerIndex(159);
    machine.apply_event(Event::UpdatesAcknowledged { player, update_count: 0, byte_count: 1 });
    assert_eq!(machine.poll_epoll(epoll).unwrap(), [(connection, EPOLLOUT)]);
    assert_eq!(machine.write_bytes(connection, &payload), (192 << 10) + 1);
}

#[test]
fn send_buffers_shrink_while_a_host_has_memory_pressure() {
    let mut machine = create_machine();
    let connection = machine.accept_player(SOCK_NONBLOCK);
    let payload = vec![0; 1 << 20];
    machine.apply_event(Event::MemoryPressure(true));
    machine.restore_kernel();
    assert_eq!(machine.write_bytes(connection, &payload), 16 << 10);
    machine.apply_event(Event::MemoryPressure(false));
    let player = PLAYER;
    machine.apply_event(Event::UpdatesAcknowledged { player, update_count: 0, byte_count: 1 });
    assert_eq!(machine.write_bytes(connection, &payload), (192 << 10) + 1);
}

#[test]
fn a_departure_makes_a_socket_readable_below_its_threshold() {
    let mut machine = create_machine();
    let connection = machine.accept_player(SOCK_NONBLOCK);
    run_syscall!(machine, SYS_setsockopt, connection, SOL_SOCKET, SO_RCVLOWAT, [8].as_ptr(), 4);
    let epoll = run_syscall!(machine, SYS_epoll_create1, 0);
    machine.control_epoll(epoll, EPOLL_CTL_ADD, connection, EPOLLIN);
    machine.send_input(PLAYER, b"abc");
    assert_eq!(machine.poll_epoll(epoll).unwrap(), []);
    machine.apply_event(Event::Leave { player: PLAYER });
    assert_eq!(machine.poll_epoll(epoll).unwrap(), [(connection, EPOLLIN | EPOLLHUP | EPOLLERR)]);
    assert_eq!(machine.read_bytes(connection, 8).unwrap(), b"abc");
    assert!(machine.read_bytes(connection, 8).is_err());
}

#[test]
fn a_departure_is_reported_although_inputs_are_unread() {
    let mut machine = create_machine();
    let connection = machine.accept_player(SOCK_NONBLOCK);
    let epoll = run_syscall!(machine, SYS_epoll_create1, 0);
    machine.control_epoll(epoll, EPOLL_CTL_ADD, connection, EPOLLRDHUP);
    machine.send_input(PLAYER, b"join");
    assert_eq!(machine.poll_epoll(epoll).unwrap(), []);
    machine.apply_event(Event::Leave { player: PLAYER });
    assert_eq!(
        machine.poll_epoll(epoll).unwrap(),
        [(connection, EPOLLRDHUP | EPOLLHUP | EPOLLERR)]
    );
    assert_eq!(machine.read_bytes(connection, 8).unwrap(), b"join");
    assert_eq!(machine.read_bytes(connection, 8), Err(negate_errno(ECONNRESET)));
    assert_eq!(machine.write_bytes(connection, b"x"), negate_errno(EPIPE));
}

#[test]
fn departed_players_leave_a_bounded_number_of_bytes_in_an_accept_queue() {
    let mut machine = create_machine();
    let listener = machine.open_server("0.0.0.0", TCP_PORT, SOCK_NONBLOCK);
    for player in (0..200).map(PlayerIndex) {
        machine.join_player(player, TCP_PORT);
        (0..4).for_each(|_| machine.send_input(player, &[1; 60_000]));
        machine.apply_event(Event::Leave { player });
    }
    assert!(machine.restore_kernel() < 9 << 20);
    let connection = run_syscall!(machine, SYS_accept, listener, 0, 0);
    assert_eq!(machine.read_bytes(connection, 4).unwrap(), [1; 4]);
}

#[test]
fn departed_players_leave_a_bounded_number_of_bytes_in_accepted_connections() {
    let mut machine = create_machine();
    let listener = machine.open_server("0.0.0.0", TCP_PORT, SOCK_NONBLOCK);
    for player in (0..400).map(PlayerIndex) {
        machine.join_player(player, TCP_PORT);
        assert!(run_syscall!(machine, SYS_accept, listener, 0, 0) >= 0);
        (0..4).for_each(|_| machine.send_input(player, &[1; 60_000]));
        machine.apply_event(Event::Leave { player });
    }
    let byte_count = machine.restore_kernel();
    assert!(byte_count < 72 << 20, "the snapshot has {byte_count} bytes");
}

#[test]
fn reports_the_accept_of_a_player_from_the_third_version() {
    let accepted = [Output::Accepted { player: PLAYER }];
    for (version, expected) in
        [(MachineVersion::Second, &[][..]), (MachineVersion::Third, &accepted)]
    {
        let mut machine = Machine::with_version(&create_program(), version);
        let listener = machine.open_server("0.0.0.0", TCP_PORT, 0);
        machine.guest.encoded_outputs.clear();
        machine.join_player(PLAYER, TCP_PORT);
        machine.assert_outputs(&[]);
        assert!(run_syscall!(machine, SYS_accept, listener, 0, 0) >= 0);
        machine.assert_outputs(expected);
    }
}

#[test]
fn closes_players_that_nothing_accepts() {
    check_unaccepted_players(MachineVersion::Second, |player| Output::Closed { player });
    check_unaccepted_players(MachineVersion::CURRENT, |player| Output::Aborted { player });
}

fn check_unaccepted_players(
    version: MachineVersion,
    create_output: fn(PlayerIndex) -> Output<'static>,
) {
    let mut machine = Machine::with_version(&create_program(), version);
    let listener = machine.open_server("::", TCP_PORT, 0);
    machine.join_player(PlayerIndex(0), TCP_PORT);
    run_syscall!(machine, SYS_close, listener);
    machine.join_player(PlayerIndex(1), TCP_PORT);
    machine.assert_outputs(&[0, 1].map(PlayerIndex).map(create_output));
}

#[test]
fn the_first_machine_refuses_outbound_traffic_and_reports_it_once() {
    let mut machine = create_first_machine();
    let destination = "192.0.2.1:80".parse().unwrap();
    let stream = run_syscall!(machine, SYS_socket, AF_INET, SOCK_STREAM, 0);
    let datagram = run_syscall!(machine, SYS_socket, AF_INET, SOCK_DGRAM, 0);
    for _ in 0..2 {
        assert_eq!(
            machine.apply_address(SYS_connect, stream, destination),
            negate_errno(ENETUNREACH)
        );
        assert_eq!(machine.send_to(datagram, b"x", destination), negate_errno(ENETUNREACH));
    }
    assert_eq!(machine.apply_address(SYS_connect, datagram, destination), 0);
    assert_eq!(
        machine.query_address(SYS_getsockname, datagram).1.unwrap().ip().to_string(),
        "10.0.0.2"
    );
    machine.assert_outputs(
        &["outbound TCP connection", "outbound UDP datagram"].map(Output::Unsupported),
    );
}

#[test]
fn lists_interface_addresses_over_netlink() {
    let mut machine = create_machine();
    let socket = run_syscall!(machine, SYS_socket, AF_NETLINK, SOCK_RAW, NETLINK_ROUTE);
    let request = [
        20,
        u32::from(RTM_GETADDR) | ((NLM_F_REQUEST | NLM_F_DUMP) as u32) << 16,
        7,
        0,
        AF_INET as u32,
    ];
    assert_eq!(machine.write_bytes(socket, request.as_bytes()), 20);
    let entries = machine.read_bytes(socket, 4096).unwrap();
    let first_length = usize::from(entries[0]);
    assert_eq!(
        [&entries[28..32], &entries[first_length + 28..][..4]],
        [[127, 0, 0, 1], [10, 0, 0, 2]]
    );
    assert_eq!(machine.read_bytes(socket, 4096).unwrap()[4], NLMSG_DONE as u8);
}

/// Joins the session `index` with a token for `player_id`, and sends one datagram.
fn join_with_identity(
    machine: &mut Machine,
    index: u32,
    player_id: u64,
    session_limit: u32,
    salt: u8,
) {
    let claims = TokenClaims { player_id, expires_at: WallTime(0), session_limit };
    let identity = SessionIdentity { claims, salt: [salt; 16] }.encode_bytes();
    let player = PlayerIndex(index);
    machine.apply_event(Event::Join { player, port: UDP_PORT, identity: &identity });
    machine.send_input(player, b"ping");
}

/// Joins the session `index` of `player_id` for a client of a relay, and sends one datagram.
fn join_with_source(machine: &mut Machine, index: u32, player_id: u64, source_byte: u8) {
    let claims = TokenClaims { player_id, expires_at: WallTime(0), session_limit: 4096 };
    let identity = SessionIdentity { claims, salt: [0; 16] };
    let identity = encode_logged_identity(&identity, Some(SourceId([source_byte; 16])));
    let player = PlayerIndex(index);
    machine.apply_event(Event::Join { player, port: UDP_PORT, identity: &identity });
    machine.send_input(player, b"ping");
}

#[test]
fn a_session_with_the_source_of_an_earlier_one_has_its_address_and_its_socket() {
    let mut machine = create_machine();
    let sockets = [(); 3].map(|()| {
        let socket = run_syscall!(machine, SYS_socket, AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
        machine.set_option(socket, SOL_SOCKET, SO_REUSEPORT, 1);
        assert_eq!(machine.apply_address(SYS_bind, socket, "0.0.0.0:7777".parse().unwrap()), 0);
        socket
    });
    let sources = [(7, 1), (7, 2), (8, 1)];
    let addresses = [0, 1, 2].map(|index| {
        join_with_source(&mut machine, index as u32, sources[index].0, sources[index].1);
        machine.receive_from(sockets[index], 16, 0).2.unwrap()
    });
    let expected = ["100.64.0.1:40000", "100.64.0.1:40001", "100.64.2.1:40002"];
    assert_eq!(addresses.map(|address| address.to_string()), expected);

    // The first sessions are forgotten after 1,024 others have ended.
    let mut current_indexes = [0, 1];
    for index in 3..1_100 {
        let source_index = index as usize % 2;
        let predecessor = PlayerIndex(std::mem::replace(&mut current_indexes[source_index], index));
        if index % 3 == 0 {
            machine.apply_event(Event::Leave { player: predecessor });
        }
        join_with_source(&mut machine, index, 7, sources[source_index].1);
        machine.apply_event(Event::Leave { player: predecessor });
        if index % 500 == 0 {
            machine.restore_kernel();
        }
        let (socket, address) = (sockets[source_index], addresses[source_index]);
        assert_eq!(machine.receive_from(socket, 16, 0).2, Some(address));
        machine.kernel.finish_step(&mut machine.guest);
        machine.guest.encoded_outputs.clear();
        assert_eq!(machine.send_to(socket, b"pong", address), 4);
        machine.assert_outputs(&[Output::Update { player: PlayerIndex(index), payload: b"pong" }]);
    }
}

#[test]
fn all_sessions_of_a_player_have_one_ip_address() {
    let mut machine = create_machine();
    let socket = machine.open_server("0.0.0.0", UDP_PORT, 0);
    let sessions = [(7, 2, 1), (8, 2, 1), (7, 2, 2), (9, 4096, 1), (9, 4096, 2), (9, 4096, 1)];
    for (index, (player_id, session_limit, salt)) in (0..).zip(sessions) {
        join_with_identity(&mut machine, index, player_id, session_limit, salt);
    }
    for index in [0, 2] {
        machine.apply_event(Event::Leave { player: PlayerIndex(index) });
    }
    machine.restore_kernel();
    join_with_identity(&mut machine, 6, 7, 2, 3);

    let sources = [(); 7].map(|()| machine.receive_from(socket, 16, 0).2.unwrap());
    let expected_networks = [0, 1, 0, 3, 4, 3, 0].into_iter().zip(40_000..);
    let expected =
        expected_networks.map(|(network, port)| SocketAddr::from(([100, 64, network, 1], port)));
    assert_eq!(sources.to_vec(), expected.collect::<Vec<_>>());
    machine.kernel.finish_step(&mut machine.guest);
    machine.guest.encoded_outputs.clear();
    for index in [2, 6] {
        assert_eq!(machine.send_to(socket, b"pong", sources[index]), 4);
    }
    machine.assert_outputs(&[Output::Update { player: PlayerIndex(6), payload: b"pong" }]);

    let file = machine.open_path("/proc/net/players", O_RDONLY);
    let expected = "100.64.0.1 2001:db8:0:1::1 7\n100.64.1.1 2001:db8:1:1::1 8\n\
                    100.64.3.1 2001:db8:3:1::1 9\n100.64.4.1 2001:db8:4:1::1 9\n";
    assert_eq!(machine.read_bytes(file, 1024), Ok(expected.into()));
}

#[test]
fn a_recording_of_the_first_release_has_one_ip_address_for_each_session() {
    let mut machine = create_first_machine();
    let socket = machine.open_server("0.0.0.0", UDP_PORT, 0);
    for index in 0..2 {
        join_with_identity(&mut machine, index, 7, 2, 0);
        let expected = get_player_address(PlayerIndex(index), false);
        assert_eq!(machine.receive_from(socket, 16, 0).2, Some(expected));
    }
    assert_eq!(machine.open_path("/proc/net/players", O_RDONLY), negate_errno(ENOENT));
}

#[test]
fn reports_each_undeclared_port_that_waits_for_outside_traffic_once() {
    let mut machine = create_machine();
    let [tcp_port, udp_port] = [TCP_PORT, UDP_PORT].map(|port| Port { number: 9000, ..port });
    machine.bind_socket("127.0.0.1", Port { number: 9001, ..TCP_PORT }, 0);
    let ephemeral_socket = machine.bind_socket("0.0.0.0", Port { number: 0, ..UDP_PORT }, 0);
    machine.assert_outputs(&[]);

    let sockets = [tcp_port, udp_port].map(|port| machine.bind_socket("0.0.0.0", port, 0));
    let [_, _, number] = [sockets[0], sockets[1], ephemeral_socket]
        .map(|socket| machine.query_address(SYS_getsockname, socket).1.unwrap().port());
    machine.assert_outputs(
        &[tcp_port, udp_port, Port { number, ..UDP_PORT }].map(Output::Unreachable),
    );
}
