//! The size of the state, and allocation on the hot path.

use libc::*;
use understudy_kernel::Outcome;
use understudy_testing::CountingAllocator;

use crate::*;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

#[test]
fn serves_players_without_allocating() {
    let mut machine = create_machine();
    let socket = machine.open_server("0.0.0.0", UDP_PORT, SOCK_NONBLOCK);
    let connection = machine.accept_player(SOCK_NONBLOCK);
    (1..=64).for_each(|index| machine.join_player(PlayerIndex(index), UDP_PORT));
    let epoll = run_syscall!(machine, SYS_epoll_create1, 0);
    machine.control_epoll(epoll, EPOLL_CTL_ADD, socket, EPOLLIN);
    let (mut buffer, mut address, mut length) = ([0u8; 400], [0u8; 16], 16);
    let mut run_tick = |tick: u64| {
        let mut set = 1u64 << socket;
        let waits = [
            (101, SYS_epoll_wait, pack_arguments!(epoll, buffer.as_mut_ptr(), 8, 30)),
            (102, SYS_pselect6, pack_arguments!(socket + 1, &raw mut set, 0, 0, 0)),
        ];
        for (thread, number, arguments) in waits {
            assert!(matches!(
                machine.attempt_syscall(thread, number, arguments),
                Outcome::Blocked { .. }
            ));
        }
        (0..=64).for_each(|index| machine.send_input(PlayerIndex(index), &[1; 32]));
        for (thread, number, arguments) in waits {
            assert_eq!(machine.attempt_syscall(thread, number, arguments), Outcome::Done(1));
        }
        while run_syscall!(
            machine,
            SYS_recvfrom,
            socket,
            buffer.as_mut_ptr(),
            400,
            0,
            address.as_mut_ptr(),
            &raw mut length
        ) > 0
        {
            assert_eq!(
                run_syscall!(
                    machine,
                    SYS_sendto,
                    socket,
                    buffer.as_ptr(),
                    400,
                    0,
                    address.as_ptr(),
                    16
                ),
                400
            );
        }
        assert_eq!(run_syscall!(machine, SYS_read, connection, buffer.as_mut_ptr(), 400), 32);
        assert_eq!(machine.write_bytes(connection, &buffer), 400);
        machine.apply_event(Event::UpdatesAcknowledged {
            player: PLAYER,
            update_count: tick,
            byte_count: tick * 400,
        });
        machine.kernel.finish_step(&mut machine.guest);
        machine.guest.encoded_outputs.clear();
    };
    run_tick(1);
    let initial_count = ALLOCATOR.get_allocation_count();
    (2..1000).for_each(run_tick);
    assert_eq!(ALLOCATOR.get_allocation_count(), initial_count);
}

#[test]
fn keeps_the_state_small_as_the_match_ages() {
    let mut machine = create_machine();
    let socket = machine.open_server("0.0.0.0", UDP_PORT, 0);
    let listener = machine.open_server("0.0.0.0", TCP_PORT, 0);
    let epoll = run_syscall!(machine, SYS_epoll_create1, 0);
    let log = machine.open_path("log", O_CREAT | O_WRONLY);
    let initial_length = machine.restore_kernel();
    for index in 0..10_000 {
        let players = [PlayerIndex(2 * index), PlayerIndex(2 * index + 1)];
        for (player, port) in players.into_iter().zip([UDP_PORT, TCP_PORT]) {
            machine.join_player(player, port);
            machine.send_input(player, b"hello");
        }
        machine.read_bytes(socket, 16).unwrap();
        let connection = run_syscall!(machine, SYS_accept, listener, 0, 0);
        machine.control_epoll(epoll, EPOLL_CTL_ADD, connection, EPOLLIN);
        machine.write_bytes(log, &[0; 1000]);
        let file = machine.open_path("save.new", O_CREAT | O_WRONLY);
        machine.write_bytes(file, b"state");
        run_syscall!(machine, SYS_rename, c"save.new".as_ptr(), c"save".as_ptr());
        run_syscall!(machine, SYS_close_range, connection, file, 0);
        players.into_iter().for_each(|player| machine.apply_event(Event::Leave { player }));
        machine.kernel.finish_step(&mut machine.guest);
    }
    let final_length = machine.restore_kernel();
    assert!(
        initial_length < 4096 && final_length < initial_length + 256,
        "{initial_length}, then {final_length}"
    );
}

#[test]
fn bounds_what_departed_players_leave_in_queues_that_are_never_read() {
    let mut machine = create_machine();
    machine.open_server("0.0.0.0", UDP_PORT, 0);
    machine.open_server("0.0.0.0", TCP_PORT, 0);
    let [early_length, late_length] = [20_000..30_000, 30_000..40_000].map(|indexes| {
        for player in indexes.map(PlayerIndex) {
            machine.join_player(player, [UDP_PORT, TCP_PORT][player.0 as usize % 2]);
            machine.send_input(player, &[0; 1000]);
            machine.apply_event(Event::Leave { player });
        }
        machine.restore_kernel()
    });
    assert_eq!(early_length, late_length);
}

#[test]
fn keeps_the_backlog_of_a_local_stream_out_of_the_encoded_state() {
    let mut machine = create_machine();
    let mut pair = [0i32; 2];
    run_syscall!(machine, SYS_socketpair, AF_UNIX, SOCK_STREAM, 0, pair.as_mut_ptr());
    let [writer, reader] = pair.map(i64::from);
    let data: Vec<u8> = (0..3_000_000u32).map(|index| (index % 251) as u8).collect();
    let (initial_length, mut random) = (machine.restore_kernel(), fastrand::Rng::with_seed(1));
    let (mut sent_count, mut received) = (0, Vec::new());
    while sent_count < data.len() {
        let max_length = [3000, 90_000][random.usize(..2)];
        let part = &data[sent_count..data.len().min(sent_count + random.usize(1..max_length))];
        let count =
            run_syscall!(machine, SYS_sendto, writer, part.as_ptr(), part.len(), MSG_DONTWAIT);
        sent_count += count.max(0) as usize;
        assert!(machine.restore_kernel() < initial_length + 9000);
        received.extend(machine.read_bytes(reader, random.usize(1..50_000)).unwrap());
    }
    assert!(data.starts_with(&received));
    run_syscall!(machine, SYS_sendto, writer, data.as_ptr(), 50_000, MSG_DONTWAIT);
    run_syscall!(machine, SYS_close, reader);
    assert!(machine.guest.store.is_empty());
}

#[test]
fn keeps_the_backlog_of_a_pipe_out_of_the_encoded_state() {
    let mut machine = create_machine();
    let mut pair = [0i32; 2];
    run_syscall!(machine, SYS_pipe2, pair.as_mut_ptr(), O_NONBLOCK);
    let [reader, writer] = pair.map(i64::from);
    let data: Vec<u8> = (0..3_000_000u32).map(|index| (index % 251) as u8).collect();
    let (initial_length, mut random) = (machine.restore_kernel(), fastrand::Rng::with_seed(1));
    let (mut sent_count, mut received) = (0, Vec::new());
    while sent_count < data.len() {
        let max_length = [3000, 90_000][random.usize(..2)];
        let part = &data[sent_count..data.len().min(sent_count + random.usize(1..max_length))];
        sent_count +=
            run_syscall!(machine, SYS_write, writer, part.as_ptr(), part.len()).max(0) as usize;
        assert!(machine.restore_kernel() < initial_length + 9000);
        received.extend(machine.read_bytes(reader, random.usize(1..50_000)).unwrap());
    }
    assert!(data.starts_with(&received));
    run_syscall!(machine, SYS_write, writer, data.as_ptr(), 50_000);
    run_syscall!(machine, SYS_close, reader);
    run_syscall!(machine, SYS_close, writer);
    assert!(machine.guest.store.is_empty());
}

#[test]
fn keeps_the_backlog_of_local_datagrams_out_of_the_encoded_state() {
    for kind in [SOCK_DGRAM, SOCK_SEQPACKET] {
        let mut machine = create_machine();
        let mut pair = [0i32; 2];
        run_syscall!(machine, SYS_socketpair, AF_UNIX, kind, 0, pair.as_mut_ptr());
        let [writer, reader] = pair.map(i64::from);
        let initial_length = machine.restore_kernel();
        let create_payload = |index: usize| vec![index as u8; [30_000, 1, 700][index % 3]];
        for index in 0..100 {
            let payload = create_payload(index);
            run_syscall!(machine, SYS_write, writer, payload.as_ptr(), payload.len());
            assert!(machine.restore_kernel() < initial_length + 9000);
            if let Some(read_index) = index.checked_sub(7) {
                assert_eq!(machine.read_bytes(reader, 50_000).unwrap(), create_payload(read_index));
            }
        }
        run_syscall!(machine, SYS_close, reader);
        assert!(machine.guest.store.is_empty());
    }
}

#[test]
fn a_unix_message_may_fill_the_send_buffer() {
    const MAX_MESSAGE_BYTES: usize = (208 << 10) - 32;
    for kind in [SOCK_DGRAM, SOCK_SEQPACKET] {
        let mut machine = create_machine();
        let mut pair = [0i32; 2];
        run_syscall!(machine, SYS_socketpair, AF_UNIX, kind, 0, pair.as_mut_ptr());
        let [writer, reader] = pair.map(i64::from);
        let payload = Vec::from_iter((0..=MAX_MESSAGE_BYTES).map(|index| (index % 251) as u8));
        let results = [MAX_MESSAGE_BYTES + 1, MAX_MESSAGE_BYTES]
            .map(|length| run_syscall!(machine, SYS_write, writer, payload.as_ptr(), length));
        assert_eq!(results, [-i64::from(EMSGSIZE), MAX_MESSAGE_BYTES as i64]);
        machine.restore_kernel();
        assert!(machine.read_bytes(reader, 1 << 20).unwrap() == payload[..MAX_MESSAGE_BYTES]);
    }
}

#[test]
fn a_connection_keeps_little_memory_after_an_upload_is_read() {
    for unread_bytes in [0, 1] {
        let mut machine = create_machine();
        let connection = machine.accept_player(0);
        let initial_bytes = ALLOCATOR.get_live_bytes();
        (0..2_000).for_each(|_| machine.send_input(PLAYER, &[1; 100]));
        machine.read_bytes(connection, 200_000 - unread_bytes).unwrap();
        let retained_bytes = ALLOCATOR.get_live_bytes() - initial_bytes;
        assert!(retained_bytes < 4_096, "the connection keeps {retained_bytes} bytes");
    }
}
