//! Datagrams of players that exceed the receive buffer, or that the program leaves unread.

use std::time::Duration;

use libc::*;

use crate::*;

const BACKLOG_COUNT: u32 = 3000;

fn send_numbers(machine: &mut Machine, player: PlayerIndex, numbers: std::ops::Range<u32>) {
    numbers.for_each(|number| machine.send_input(player, &number.to_le_bytes()));
}

/// Advances the clock by a tick, and reads until `EAGAIN`.
fn run_tick(machine: &mut Machine, socket: i64) -> Vec<u32> {
    machine.restore_kernel();
    machine.guest.time = machine.guest.time + Duration::from_millis(33);
    std::iter::from_fn(|| machine.read_bytes(socket, 4).ok())
        .map(|bytes| u32::from_le_bytes(bytes.try_into().unwrap()))
        .collect()
}

#[test]
fn a_backlog_of_inputs_delays_neither_a_tick_nor_a_new_player() {
    let mut machine = create_machine();
    let socket = machine.open_server("0.0.0.0", UDP_PORT, SOCK_NONBLOCK);
    machine.join_player(PLAYER, UDP_PORT);
    send_numbers(&mut machine, PLAYER, 0..BACKLOG_COUNT);
    machine.join_player(PlayerIndex(1), UDP_PORT);
    send_numbers(&mut machine, PlayerIndex(1), 9999..10_000);
    let mut numbers = run_tick(&mut machine, socket);
    assert!(numbers.len() < 1000, "one tick has read {} datagrams", numbers.len());
    assert_eq!(numbers.pop(), Some(9999));
    send_numbers(&mut machine, PLAYER, BACKLOG_COUNT..BACKLOG_COUNT + 1);
    (0..3).for_each(|_| numbers.extend(run_tick(&mut machine, socket)));
    assert_eq!(numbers, Vec::from_iter(0..=BACKLOG_COUNT));
}

#[test]
fn a_backlog_passes_in_order_to_the_next_socket() {
    let mut machine = create_machine();
    let socket = machine.open_server("0.0.0.0", UDP_PORT, SOCK_NONBLOCK);
    machine.join_player(PLAYER, UDP_PORT);
    send_numbers(&mut machine, PLAYER, 0..BACKLOG_COUNT);
    let mut numbers = run_tick(&mut machine, socket);
    run_syscall!(machine, SYS_close, socket);
    run_tick(&mut machine, socket);
    let socket = machine.bind_socket("0.0.0.0", UDP_PORT, SOCK_NONBLOCK);
    (0..3).for_each(|_| numbers.extend(run_tick(&mut machine, socket)));
    assert_eq!(numbers, Vec::from_iter(0..BACKLOG_COUNT));
}

#[test]
fn a_datagram_in_an_abandoned_socket_moves_before_it_stalls_its_player() {
    for (input_count, payload_bytes) in [(4000, 1), (200, 1200)] {
        let mut machine = create_machine();
        machine.open_server("::1", UDP_PORT, SOCK_NONBLOCK);
        machine.join_player(PLAYER, UDP_PORT);
        machine.send_input(PLAYER, b"unread");
        let socket = machine.bind_socket("0.0.0.0", UDP_PORT, SOCK_NONBLOCK);
        let mut read_count = 0;
        for index in 1..input_count {
            machine.send_input(PLAYER, &vec![0; payload_bytes]);
            read_count += std::iter::from_fn(|| machine.read_bytes(socket, 8).ok()).count() as u64;
            assert!(index > 10 || read_count == index);
        }
        assert_eq!(read_count, input_count);
        machine.assert_outputs(&[Output::InputsConsumed { player: PLAYER, input_count }]);
    }
}

#[test]
fn a_backlog_shrinks_although_the_inputs_of_one_tick_exceed_the_buffer() {
    let mut machine = create_machine();
    let socket = machine.open_server("0.0.0.0", UDP_PORT, SOCK_NONBLOCK);
    let capacity = [2304_i32];
    let (level, name) = (libc::SOL_SOCKET, libc::SO_RCVBUF);
    assert_eq!(run_syscall!(machine, SYS_setsockopt, socket, level, name, capacity.as_ptr(), 4), 0);
    for player in (0..64).map(PlayerIndex) {
        machine.join_player(player, UDP_PORT);
        send_numbers(&mut machine, player, 0..15);
    }
    let mut read_count = 0;
    for number in 15..30 {
        (0..64).for_each(|it| send_numbers(&mut machine, PlayerIndex(it), number..number + 1));
        read_count += run_tick(&mut machine, socket).len();
    }
    assert_eq!(read_count, 64 * 30);
}

#[test]
fn a_backlog_that_closes_the_window_of_its_player_moves_to_a_new_socket() {
    for (input_count, payload_bytes) in [(4096, 1), (218, 1200)] {
        let mut machine = create_machine();
        machine.open_server("::1", UDP_PORT, SOCK_NONBLOCK);
        machine.join_player(PLAYER, UDP_PORT);
        (0..input_count).for_each(|_| machine.send_input(PLAYER, &vec![0; payload_bytes]));
        let socket = machine.bind_socket("0.0.0.0", UDP_PORT, SOCK_NONBLOCK);
        assert_eq!(std::iter::from_fn(|| machine.read_bytes(socket, 8).ok()).count(), input_count);
    }
}
