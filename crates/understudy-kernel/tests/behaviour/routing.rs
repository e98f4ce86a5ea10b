//! Which socket gets the inputs of a player while the program changes its sockets.

use libc::*;
use understudy_kernel::get_player_address;

use crate::*;

fn bind_shared_socket(machine: &mut Machine, address: &str, option: i32) -> i64 {
    let socket = run_syscall!(machine, SYS_socket, AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
    machine.set_option(socket, SOL_SOCKET, option, 1);
    assert_eq!(machine.apply_address(SYS_bind, socket, address.parse().unwrap()), 0);
    socket
}

/// Returns the concatenated datagrams that non-blocking `socket` holds.
fn read_datagrams(machine: &mut Machine, socket: i64) -> String {
    let datagrams = std::iter::from_fn(|| machine.read_bytes(socket, 16).ok());
    String::from_utf8(datagrams.flatten().collect()).unwrap()
}

#[test]
fn delivers_the_inputs_that_waited_while_the_socket_was_connected_elsewhere() {
    let mut machine = create_machine();
    let socket = machine.open_server("0.0.0.0", UDP_PORT, SOCK_NONBLOCK);
    machine.join_player(PLAYER, UDP_PORT);
    let other_address = get_player_address(PlayerIndex(1), false);
    assert_eq!(machine.apply_address(SYS_connect, socket, other_address), 0);
    machine.send_input(PLAYER, b"a");
    assert_eq!(read_datagrams(&mut machine, socket), "");
    let unspecified = [0u8; 16];
    assert_eq!(run_syscall!(machine, SYS_connect, socket, unspecified.as_ptr(), 16), 0);
    machine.send_input(PLAYER, b"b");
    assert_eq!(read_datagrams(&mut machine, socket), "ab");
}

#[test]
fn puts_the_inputs_of_a_closed_socket_before_later_ones_of_the_same_player() {
    let mut machine = create_machine();
    let players = [PLAYER, PlayerIndex(1)];
    let old_socket = bind_shared_socket(&mut machine, "0.0.0.0:7777", SO_REUSEADDR);
    players.into_iter().for_each(|player| machine.join_player(player, UDP_PORT));
    machine.send_input(players[0], b"a");
    machine.send_input(players[1], b"1");
    let new_socket = bind_shared_socket(&mut machine, "0.0.0.0:7777", SO_REUSEADDR);
    machine.send_input(players[0], b"b");
    machine.send_input(players[1], b"2");
    run_syscall!(machine, SYS_close, old_socket);
    assert_eq!(read_datagrams(&mut machine, new_socket), "a1b2");
}

#[test]
fn keeps_the_inputs_of_a_player_that_joins_while_the_port_is_closed() {
    let mut machine = create_machine();
    let socket = machine.open_server("0.0.0.0", UDP_PORT, 0);
    run_syscall!(machine, SYS_close, socket);
    machine.join_player(PLAYER, UDP_PORT);
    machine.send_input(PLAYER, b"a");
    machine.assert_outputs(&[]);
    let socket = machine.bind_socket("0.0.0.0", UDP_PORT, SOCK_NONBLOCK);
    assert_eq!(read_datagrams(&mut machine, socket), "a");
}

#[test]
fn prefers_any_other_socket_to_one_on_the_broadcast_address() {
    let mut machine = create_machine();
    let sockets = ["0.0.0.0:7777", "255.255.255.255:7777"]
        .map(|address| bind_shared_socket(&mut machine, address, SO_REUSEADDR));
    machine.join_player(PLAYER, UDP_PORT);
    machine.send_input(PLAYER, b"a");
    assert_eq!(sockets.map(|socket| read_datagrams(&mut machine, socket)), ["a", ""]);
}

#[test]
fn spreads_the_players_of_a_port_whatever_joins_on_another() {
    let mut machine = create_machine();
    machine.open_server("0.0.0.0", TCP_PORT, 0);
    let sockets = [(); 2].map(|()| bind_shared_socket(&mut machine, "0.0.0.0:7777", SO_REUSEPORT));
    for index in 0..4 {
        machine.join_player(PlayerIndex(2 * index), TCP_PORT);
        machine.join_player(PlayerIndex(2 * index + 1), UDP_PORT);
        machine.send_input(PlayerIndex(2 * index + 1), b"a");
    }
    assert_eq!(sockets.map(|socket| read_datagrams(&mut machine, socket)), ["aa", "aa"]);
}

#[test]
fn a_write_to_a_departed_player_fails_and_its_input_stays_readable() {
    let mut machine = create_machine();
    let socket = machine.accept_player(0);
    machine.send_input(PLAYER, b"unread");
    machine.apply_event(Event::Leave { player: PLAYER });
    assert_eq!(machine.write_bytes(socket, b"b"), negate_errno(ECONNRESET));
    assert_eq!(machine.read_bytes(socket, 16).unwrap(), b"unread");
}

#[test]
fn refuses_tcp_fast_open_without_a_signal() {
    let mut machine = create_machine();
    let socket = run_syscall!(machine, SYS_socket, AF_INET, SOCK_STREAM, 0);
    let result = run_syscall!(machine, SYS_sendto, socket, b"a".as_ptr(), 1, MSG_FASTOPEN, 0, 0);
    assert_eq!(result, negate_errno(EOPNOTSUPP));
    assert_eq!(machine.guest.pending_signals, 0);
}
