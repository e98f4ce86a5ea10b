//! The bound on the memory of unread inputs.

use libc::*;
use understudy_protocol::program::compute_max_input_memory_bytes;

use crate::*;

const MEMORY_LIMIT_BYTES: u64 = 128 << 20;
const UPLOAD_BYTES: usize = 240_000;
/// So many uploads exceed the bound for `MEMORY_LIMIT_BYTES`.
const PLAYER_COUNT: u32 = 1_600;

fn create_small_machine() -> Machine {
    Machine::new(&ProgramSpec { memory_limit_bytes: MEMORY_LIMIT_BYTES, ..create_program() })
}

fn create_upload() -> Vec<u8> {
    (0..UPLOAD_BYTES).map(|index| (index % 251) as u8).collect()
}

impl Machine {
    /// Returns the accepted connections of `player_count` players that have each sent a whole stream.
    fn accept_uploads(&mut self, player_count: u32, do_players_leave: bool) -> Vec<i64> {
        let (listener, upload) = (self.open_server("0.0.0.0", TCP_PORT, 0), create_upload());
        let accept_upload = |player| {
            self.join_player(player, TCP_PORT);
            let connection = run_syscall!(self, SYS_accept, listener, 0, 0);
            upload.chunks(7_000).for_each(|segment| self.send_input(player, segment));
            self.apply_event(Event::InputEnd { player });
            if do_players_leave {
                self.apply_event(Event::Leave { player });
            }
            connection
        };
        (0..player_count).map(PlayerIndex).map(accept_upload).collect()
    }

    #[track_caller]
    fn assert_bounded_input_memory(&mut self) {
        let store_bytes: usize = self.guest.store.values().map(Vec::len).sum();
        let byte_count = self.restore_kernel() + store_bytes;
        let exempt_bytes = self.kernel.get_peak_input_memory_bytes() as usize;
        let max_bytes = compute_max_input_memory_bytes(MEMORY_LIMIT_BYTES) as usize;
        assert!(exempt_bytes <= max_bytes, "{exempt_bytes} bytes are exempt from the limit");
        assert!(byte_count < exempt_bytes + (4 << 20), "the state has {byte_count} bytes");
    }

    fn list_aborted_players(&self) -> Vec<PlayerIndex> {
        let outputs = SequenceDecoder::new(&self.guest.encoded_outputs).map(Result::unwrap);
        let players = outputs.filter_map(|output| match output {
            Output::Aborted { player } => Some(player),
            _ => None,
        });
        players.collect()
    }

    /// Returns the players of `connections` whose reads fail. All others must have their whole streams.
    fn list_reset_players(&mut self, connections: &[i64]) -> Vec<PlayerIndex> {
        let (upload, mut players) = (create_upload(), Vec::new());
        for (index, &connection) in (0..).zip(connections) {
            // The write takes the pending error.
            run_syscall!(self, SYS_sendto, connection, upload.as_ptr(), 1, MSG_NOSIGNAL);
            let first_result = self.read_bytes(connection, 2 * UPLOAD_BYTES);
            let mut byte = 0u8;
            let last_result = run_syscall!(self, SYS_read, connection, &raw mut byte, 1);
            if first_result.is_ok_and(|bytes| bytes == upload) {
                assert_eq!(last_result, 0);
            } else {
                assert_eq!(last_result, negate_errno(ECONNRESET));
                players.push(PlayerIndex(index));
            }
        }
        assert!(self.guest.store.is_empty());
        players
    }
}

#[test]
fn keeps_the_streams_of_departed_players_below_the_bound() {
    for (mut machine, player_count) in
        [(create_small_machine(), 1_200), (create_machine(), PLAYER_COUNT)]
    {
        let connections = machine.accept_uploads(player_count, true);
        machine.restore_kernel();
        assert_eq!(machine.list_reset_players(&connections), []);
    }
}

#[test]
fn resets_the_oldest_streams_of_departed_players_at_the_bound() {
    let mut machine = create_small_machine();
    let connections = machine.accept_uploads(PLAYER_COUNT, true);
    machine.assert_bounded_input_memory();
    let players = machine.list_reset_players(&connections);
    assert!((1..400).contains(&players.len()), "{} streams were reset", players.len());
    assert!(players.iter().zip(0..).all(|(player, index)| player.0 == index));
}

#[test]
fn resets_both_ends_of_present_players_that_exceed_the_bound() {
    let mut machine = create_small_machine();
    let connections = machine.accept_uploads(PLAYER_COUNT, false);
    machine.assert_bounded_input_memory();
    let mut aborted_players = machine.list_aborted_players();
    aborted_players.sort();
    assert_eq!(machine.list_reset_players(&connections), aborted_players);
}

#[test]
fn evicts_departed_players_before_present_udp_players_and_keeps_a_small_queue() {
    let mut machine = create_small_machine();
    let socket = machine.open_server("0.0.0.0", UDP_PORT, 0);
    let connections = machine.accept_uploads(100, true);
    let small_player = PlayerIndex(100);
    machine.join_player(small_player, UDP_PORT);
    machine.send_input(small_player, b"input");
    for player in (101..700).map(PlayerIndex) {
        machine.join_player(player, UDP_PORT);
        (0..4).for_each(|_| machine.send_input(player, &[1; 60_000]));
    }
    machine.assert_bounded_input_memory();
    let aborted_players = machine.list_aborted_players();
    assert!(!aborted_players.is_empty() && !aborted_players.contains(&small_player));
    assert_eq!(machine.list_reset_players(&connections).len(), connections.len());
    assert_eq!(machine.read_bytes(socket, 16).unwrap(), b"input");
}

#[test]
fn reports_the_bytes_that_the_program_awaits_on_a_connection() {
    type Wait = fn(&mut Machine, i64);
    let waits: [(Wait, &[u32]); 6] = [
        (|_, _| {}, &[]),
        (|machine, socket| _ = machine.poll_descriptor(socket), &[16_000]),
        (
            |machine, socket| {
                let (mut set, mut timeout) = (1u64 << socket, [0u64; 2]);
                run_syscall!(machine, SYS_select, 64, &raw mut set, 0, 0, timeout.as_mut_ptr());
            },
            &[16_000],
        ),
        (
            |machine, socket| {
                let (epoll, event) = (run_syscall!(machine, SYS_epoll_create1, 0), [EPOLLIN, 0, 0]);
                run_syscall!(machine, SYS_epoll_ctl, epoll, EPOLL_CTL_ADD, socket, event.as_ptr());
            },
            &[16_000],
        ),
        (
            |machine, socket| {
                let mut byte_count = 0;
                run_syscall!(machine, SYS_ioctl, socket, FIONREAD, &raw mut byte_count);
            },
            &[1],
        ),
        (
            |machine, socket| {
                let (mut buffer, flags) = ([0u8; 32_000], MSG_PEEK | MSG_DONTWAIT);
                run_syscall!(
                    machine,
                    SYS_recvfrom,
                    socket,
                    buffer.as_mut_ptr(),
                    32_000,
                    flags,
                    0,
                    0
                );
            },
            &[1],
        ),
    ];
    for (wait_for_input, byte_counts) in waits {
        let mut machine = create_machine();
        let (socket, threshold) = (machine.accept_player(0), 32_000);
        run_syscall!(
            machine,
            SYS_setsockopt,
            socket,
            SOL_SOCKET,
            SO_RCVLOWAT,
            &raw const threshold,
            4
        );
        machine.send_input(PLAYER, &[1; 15_000]);
        wait_for_input(&mut machine, socket);
        machine.kernel.finish_step(&mut machine.guest);
        machine.guest.encoded_outputs.clear();
        machine.send_input(PLAYER, &[1; 1_000]);
        // A repeated wait is not reported.
        for byte_counts in [byte_counts, &[]] {
            wait_for_input(&mut machine, socket);
            let outputs = byte_counts
                .iter()
                .map(|&byte_count| Output::InputAwaited { player: PLAYER, byte_count });
            machine.assert_outputs(&Vec::from_iter(outputs));
            machine.restore_kernel();
        }
        machine.send_input(PLAYER, &[1; 16_000]);
        wait_for_input(&mut machine, socket);
        machine.read_bytes(socket, 32_000).unwrap();
        machine.assert_outputs(&[Output::InputsConsumed { player: PLAYER, input_count: 3 }]);
    }
}

#[test]
fn the_exempt_memory_falls_once_the_inputs_are_read() {
    let mut machine = create_small_machine();
    let connections = machine.accept_uploads(1_000, true);
    for (index, connections) in connections.chunks(500).enumerate() {
        connections.iter().for_each(|&it| drop(machine.read_bytes(it, UPLOAD_BYTES).unwrap()));
        machine.guest.time = machine.guest.time + std::time::Duration::from_secs(1);
        machine.kernel.finish_step(&mut machine.guest);
        machine.assert_bounded_input_memory();
        let exempt_mebibytes = machine.kernel.get_peak_input_memory_bytes() >> 20;
        assert!(exempt_mebibytes < [170, 50][index], "{exempt_mebibytes} MiB are exempt");
    }
}
