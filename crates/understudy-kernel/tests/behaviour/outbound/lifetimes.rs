//! Lingering closes, and the expiry of UDP flows.

use std::time::Duration;

use understudy_kernel::Interruption;

use super::*;

const THREAD: u32 = 101;
const LINGER_TIMEOUT: Duration = Duration::from_secs(5);

/// Writes 6 bytes to `socket`, and starts a lingering close in `THREAD`.
fn start_lingering_close(machine: &mut Machine, socket: i64) {
    let linger = [1, LINGER_TIMEOUT.as_secs() as i32];
    run_syscall!(machine, SYS_setsockopt, socket, SOL_SOCKET, SO_LINGER, linger.as_ptr(), 8);
    machine.write_bytes(socket, b"result");
    let deadline = Some(machine.guest.time + LINGER_TIMEOUT);
    assert_eq!(attempt_close(machine, socket), Outcome::Blocked { deadline });
}

fn attempt_close(machine: &mut Machine, socket: i64) -> Outcome {
    machine.attempt_syscall(THREAD, SYS_close, pack_arguments!(socket))
}

#[test]
fn a_lingering_close_waits_for_the_player_a_timeout_or_a_signal() {
    for ending in ["acknowledgement", "leave", "timeout", "signal"] {
        let mut machine = create_machine();
        let connection = machine.accept_player(SOCK_NONBLOCK);
        start_lingering_close(&mut machine, connection);
        assert_eq!(run_syscall!(machine, SYS_dup, 0), connection);
        machine.restore_kernel();
        let player = PLAYER;
        machine.assert_outputs(&[
            Output::Update { player, payload: b"result" },
            Output::Lingering { player },
        ]);
        let event = match ending {
            "acknowledgement" => {
                Some(Event::UpdatesAcknowledged { player, update_count: 1, byte_count: 6 })
            }
            "leave" => Some(Event::Leave { player }),
            _ => None,
        };
        if let Some(event) = event {
            machine.apply_event(event);
            assert_eq!(machine.kernel.pop_woken_thread(), Some(THREAD));
        } else if ending == "timeout" {
            machine.guest.time = machine.guest.time + LINGER_TIMEOUT;
        }
        if ending == "signal" {
            let result = machine.kernel.interrupt_syscall(&mut machine.guest, THREAD);
            assert_eq!(result, Interruption::Done(0));
        } else {
            assert_eq!(attempt_close(&mut machine, connection), Outcome::Done(0));
        }
        machine.assert_outputs((ending != "leave").then_some(Output::Closed { player }).as_slice());
        assert_eq!(run_syscall!(machine, SYS_close, connection), 0);
    }
}

#[test]
fn bytes_in_the_send_queue_of_the_gateway_count_as_unacknowledged() {
    let reset = FailureCause::Errno(ECONNRESET);
    for last_frame in [GatewayFrame::Acknowledged(FIRST, None), GatewayFrame::Failed(FIRST, reset)]
    {
        let mut fixture = Fixture::new();
        let socket = fixture.establish_connection(FIRST);
        fixture.machine.write_bytes(socket, b"header");
        fixture.send_frame(GatewayFrame::Acknowledged(FIRST, Some(2)));
        fixture.send_frame(GatewayFrame::Credit(FIRST, 6));
        let mut byte_count = 0i32;
        run_syscall!(fixture.machine, SYS_ioctl, socket, TIOCOUTQ, &raw mut byte_count);
        assert_eq!(byte_count, 4);

        fixture.send_frame(GatewayFrame::End(FIRST));
        start_lingering_close(&mut fixture.machine, socket);
        fixture.take_frames();
        fixture.send_frame(GatewayFrame::Credit(FIRST, 6));
        assert!(matches!(attempt_close(&mut fixture.machine, socket), Outcome::Blocked { .. }));
        fixture.send_frame(last_frame);
        assert_eq!(fixture.machine.kernel.pop_woken_thread(), Some(THREAD));
        assert_eq!(attempt_close(&mut fixture.machine, socket), Outcome::Done(0));
    }
}

#[test]
fn a_reply_during_a_lingering_close_causes_no_reset() {
    let mut fixture = Fixture::new();
    let socket = fixture.establish_connection(FIRST);
    start_lingering_close(&mut fixture.machine, socket);
    fixture.take_frames();
    fixture.send_frame(GatewayFrame::Data(FIRST, &[0; CREDIT_BYTES]));
    fixture.assert_frames(&[MatchFrame::Credit(FIRST, CREDIT_BYTES as u32)]);
    fixture.send_frame(GatewayFrame::Credit(FIRST, 6));
    assert_eq!(attempt_close(&mut fixture.machine, socket), Outcome::Done(0));
    fixture.assert_frames(&[MatchFrame::Close(FIRST)]);
}

#[test]
fn an_idle_flow_gives_way_to_a_connection_at_the_limit() {
    let mut fixture = Fixture::new();
    for index in 0..MAX_CONNECTION_COUNT {
        let socket = fixture.open_socket(SOCK_DGRAM);
        if index == 0 {
            fixture.repeat_connect(socket);
        }
        fixture.machine.send_to(socket, b"metric", parse_address(BACKEND));
    }
    assert_eq!(fixture.start_connection(BACKEND).1, negate_errno(EADDRNOTAVAIL));
    fixture.take_frames();
    fixture.machine.guest.time = fixture.machine.guest.time + Duration::from_secs(30);
    fixture.send_frame(GatewayFrame::Data(RequestId(2), b"reply"));
    assert_eq!(fixture.start_connection(BACKEND).1, negate_errno(EINPROGRESS));
    let request = RequestId(MAX_CONNECTION_COUNT as u64 + 1);
    let target = create_target(Transport::Tcp, 0, BACKEND);
    fixture.assert_frames(&[MatchFrame::Close(RequestId(3)), MatchFrame::Connect(request, target)]);
}

/// Returns a fixture, and a socket that has the flow `FIRST`.
fn open_flow() -> (Fixture, i64) {
    let mut fixture = Fixture::new();
    let socket = fixture.open_socket(SOCK_DGRAM);
    fixture.machine.send_to(socket, b"subscribe", parse_address(BACKEND));
    (fixture, socket)
}

/// Reads `socket` until `EAGAIN`, and returns the first four bytes of each datagram.
fn read_datagrams(fixture: &mut Fixture, socket: i64) -> Vec<Vec<u8>> {
    std::iter::from_fn(|| fixture.machine.read_bytes(socket, 4).ok()).collect()
}

#[test]
fn the_datagrams_of_a_freeze_may_exceed_the_receive_buffer() {
    let (mut fixture, socket) = open_flow();
    let payloads: Vec<_> = (0..30_000u32).map(|index| index.to_le_bytes().to_vec()).collect();
    for _ in 0..3 {
        payloads.iter().for_each(|it| fixture.send_frame(GatewayFrame::Data(FIRST, it)));
        fixture.take_frames();
        let datagrams = read_datagrams(&mut fixture, socket);
        assert!(datagrams == payloads, "received {} datagrams", datagrams.len());
        fixture.machine.guest.time = fixture.machine.guest.time + Duration::from_secs(5);
    }
}

#[test]
fn a_socket_that_stays_full_drops_datagrams() {
    for (interval, max_count) in [(Duration::ZERO, 135), (Duration::from_millis(100), 17)] {
        let (mut fixture, socket) = open_flow();
        for _ in 0..200 {
            fixture.send_frame(GatewayFrame::Data(FIRST, &[7; 32 << 10]));
            fixture.machine.guest.time = fixture.machine.guest.time + interval;
        }
        assert!(read_datagrams(&mut fixture, socket).len() <= max_count);
    }
}

#[test]
fn the_send_queue_keeps_its_length_after_a_reset() {
    let read_queue_length = |machine: &mut Machine, socket: i64| {
        let mut byte_count = 0i32;
        run_syscall!(machine, SYS_ioctl, socket, TIOCOUTQ, &raw mut byte_count);
        byte_count
    };
    let mut fixture = Fixture::new();
    let socket = fixture.establish_connection(FIRST);
    fixture.machine.write_bytes(socket, b"result");
    fixture.send_frame(GatewayFrame::Credit(FIRST, 2));
    fixture.send_frame(GatewayFrame::Failed(FIRST, FailureCause::Errno(ECONNRESET)));
    assert_eq!(read_queue_length(&mut fixture.machine, socket), 4);

    let mut machine = create_machine();
    let socket = machine.accept_player(SOCK_NONBLOCK);
    machine.write_bytes(socket, b"result");
    machine.apply_event(Event::Leave { player: PLAYER });
    assert_eq!(read_queue_length(&mut machine, socket), 6);
}

#[test]
fn bytes_that_follow_a_shutdown_of_both_directions_reset_the_connection() {
    let mut fixture = Fixture::new();
    let outbound = fixture.establish_connection(FIRST);
    let (machine, player) = (&mut fixture.machine, PlayerIndex(2));
    let listener = machine.bind_socket("0.0.0.0", TCP_PORT, 0);
    machine.join_player(player, TCP_PORT);
    let accepted = run_syscall!(machine, SYS_accept, listener, 0, 0);
    let local_listener = machine.bind_socket("127.0.0.1", Port { number: 1, ..TCP_PORT }, 0);
    let (client, _) = fixture.start_connection("127.0.0.1:1");
    let local = run_syscall!(fixture.machine, SYS_accept, local_listener, 0, 0);
    for (direction, payload) in [(SHUT_RD, b"kept"), (SHUT_WR, b"late")] {
        for socket in [outbound, accepted, local] {
            assert_eq!(run_syscall!(fixture.machine, SYS_shutdown, socket, direction), 0);
        }
        fixture.take_frames();
        fixture.machine.send_input(player, payload);
        if direction == SHUT_WR {
            fixture.machine.assert_outputs(&[Output::Closed { player }]);
        }
        fixture.send_frame(GatewayFrame::Data(FIRST, payload));
        assert_eq!(fixture.machine.write_bytes(client, payload), 4);
    }
    fixture.assert_frames(&[MatchFrame::Abort(FIRST)]);
    for socket in [outbound, accepted, local] {
        assert_eq!(fixture.machine.read_bytes(socket, 16).unwrap(), b"kept");
        assert_eq!(fixture.machine.read_bytes(socket, 16), Err(negate_errno(ECONNRESET)));
    }
    assert_eq!(fixture.machine.write_bytes(client, b"next"), negate_errno(EPIPE));
}

#[test]
fn a_reply_after_a_shutdown_of_both_directions_does_not_abort_the_upload() {
    let mut fixture = Fixture::new();
    let socket = fixture.establish_connection(FIRST);
    assert_eq!(fixture.machine.write_bytes(socket, b"upload"), 6);
    assert_eq!(run_syscall!(fixture.machine, SYS_shutdown, socket, SHUT_RDWR), 0);
    fixture.take_frames();
    fixture.send_frame(GatewayFrame::Data(FIRST, b"reply"));
    fixture.assert_frames(&[MatchFrame::Close(FIRST)]);
    assert_eq!(fixture.machine.read_bytes(socket, 16), Err(negate_errno(ECONNRESET)));
}

#[test]
fn the_datagrams_of_many_closed_sockets_wait_for_a_gateway() {
    let mut fixture = Fixture::without_gateway();
    let payloads = Vec::from_iter((0..5_000u32).map(u32::to_be_bytes));
    for payload in &payloads {
        let socket = fixture.open_socket(SOCK_DGRAM);
        assert_eq!(fixture.machine.send_to(socket, payload, parse_address(BACKEND)), 4);
        run_syscall!(fixture.machine, SYS_close, socket);
    }
    fixture.replace_gateway();
    let frames = fixture.take_frames();
    let datagrams = frames.iter().filter_map(|frame| match decode_value(frame).unwrap() {
        MatchFrame::Data(_, payload) => Some(payload),
        _ => None,
    });
    assert!(datagrams.eq(&payloads));
}

#[test]
fn the_last_stream_of_a_poll_loop_gets_turns_beside_uploads() {
    let mut fixture = Fixture::new();
    let requests = [1, 2, 3, 4, 5, 6, 7].map(RequestId);
    let sockets = requests.map(|request| fixture.establish_connection(request));
    let (payload, mut total_bytes) = (vec![1; 1 << 18], [0; 7]);
    for _ in 0..40 {
        let counts = sockets.map(|socket| fixture.machine.write_bytes(socket, &payload).max(0));
        fixture.take_frames();
        let (player, byte_count) = (fixture.gateway, fixture.sent_byte_count);
        fixture.machine.apply_event(Event::UpdatesAcknowledged {
            player,
            update_count: 0,
            byte_count,
        });
        for (index, count) in counts.into_iter().enumerate() {
            fixture.send_frame(GatewayFrame::Credit(requests[index], count as u32));
            total_bytes[index] += count;
        }
    }
    assert!(total_bytes[6] > total_bytes[0] / 16, "{total_bytes:?}");
}
