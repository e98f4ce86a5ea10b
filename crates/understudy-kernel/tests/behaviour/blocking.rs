//! Blocked syscalls: wake-ups, deadlines, partial progress and interruption.

use libc::*;
use understudy_kernel::{Interruption, Outcome};
use understudy_protocol::time::GuestTime;

use crate::*;

const THREAD: u32 = 101;
const BLOCKED: Outcome = Outcome::Blocked { deadline: None };
const MILLISECOND: u64 = 1_000_000;

fn create_pipe(machine: &mut Machine) -> [i64; 2] {
    let mut pair = [0i32; 2];
    assert_eq!(run_syscall!(machine, SYS_pipe, pair.as_mut_ptr()), 0);
    pair.map(i64::from)
}

fn drain_woken_threads(machine: &mut Machine) -> Vec<u32> {
    std::iter::from_fn(|| machine.kernel.pop_woken_thread()).collect()
}

#[test]
fn keeps_the_deadline_of_select_and_stores_the_remaining_time() {
    let mut machine = create_machine();
    let socket = machine.open_server("0.0.0.0", UDP_PORT, 0);
    machine.join_player(PLAYER, UDP_PORT);
    let (mut set, mut timeout) = (1u64 << socket, [0i64, 30_000]);
    let arguments = pack_arguments!(socket + 1, &raw mut set, 0, 0, &raw mut timeout);
    let blocked = Outcome::Blocked { deadline: Some(GuestTime(30 * MILLISECOND)) };
    assert_eq!(machine.attempt_syscall(THREAD, SYS_select, arguments), blocked);
    machine.guest.time.0 = 10 * MILLISECOND;
    assert_eq!(machine.attempt_syscall(THREAD, SYS_select, arguments), blocked);
    machine.restore_kernel();
    assert!(machine.kernel.wakes_on_input());
    machine.send_input(PLAYER, b"a");
    machine.send_input(PLAYER, b"b");
    assert_eq!(drain_woken_threads(&mut machine), [THREAD]);
    assert_eq!(machine.attempt_syscall(THREAD, SYS_select, arguments), Outcome::Done(1));
    assert_eq!((set, timeout), (1 << socket, [0, 20_000]));
    assert!(!machine.kernel.wakes_on_input());
}

#[test]
fn distinguishes_empty_polls_from_expired_timeouts() {
    let mut machine = create_machine();
    assert_eq!(
        machine.attempt_syscall(THREAD, SYS_poll, pack_arguments!(0, 0, 0)),
        Outcome::EmptyPoll(0)
    );
    let arguments = pack_arguments!(0, 0, 5);
    assert_eq!(
        machine.attempt_syscall(THREAD, SYS_poll, arguments),
        Outcome::Blocked { deadline: Some(GuestTime(5 * MILLISECOND)) }
    );
    machine.guest.time.0 = 5 * MILLISECOND;
    assert_eq!(machine.attempt_syscall(THREAD, SYS_poll, arguments), Outcome::Done(0));
}

#[test]
fn completes_a_large_pipe_write_over_several_attempts() {
    let mut machine = create_machine();
    let [reader, writer] = create_pipe(&mut machine);
    let data: Vec<u8> = (0..200_000u32).map(|index| (index % 251) as u8).collect();
    let arguments = pack_arguments!(writer, data.as_ptr(), data.len());
    let mut received = Vec::new();
    while machine.attempt_syscall(THREAD, SYS_write, arguments) == BLOCKED {
        assert!(!machine.kernel.wakes_on_input());
        machine.restore_kernel();
        received.extend(machine.read_bytes(reader, 50_000).unwrap());
        assert_eq!(drain_woken_threads(&mut machine), [THREAD]);
    }
    received.extend(machine.read_bytes(reader, 1 << 16).unwrap());
    assert_eq!(received, data);
}

#[test]
fn interrupts_by_the_rules_of_each_syscall() {
    let mut machine = create_machine();
    let [reader, writer] = create_pipe(&mut machine);
    let mut buffer = vec![0u8; 100_000];
    for (number, arguments, expected) in [
        (SYS_read, pack_arguments!(reader, buffer.as_mut_ptr(), 1), Interruption::Restartable),
        (SYS_poll, pack_arguments!(0, 0, -1i64), Interruption::Done(negate_errno(EINTR))),
        (
            SYS_write,
            pack_arguments!(writer, buffer.as_ptr(), buffer.len()),
            Interruption::Done(65_536),
        ),
    ] {
        assert_eq!(machine.attempt_syscall(THREAD, number, arguments), BLOCKED);
        assert_eq!(machine.kernel.interrupt_syscall(&mut machine.guest, THREAD), expected);
    }
    machine.read_bytes(reader, 1 << 16).unwrap();
    assert_eq!(machine.kernel.pop_woken_thread(), None);
}

#[test]
fn waits_for_all_bytes_until_the_receive_timeout() {
    let mut machine = create_machine();
    let connection = machine.accept_player(0);
    let timeout = [1i64, 0];
    run_syscall!(
        machine,
        SYS_setsockopt,
        connection,
        SOL_SOCKET,
        SO_RCVTIMEO,
        &raw const timeout,
        16
    );
    let mut buffer = [0u8; 5];
    let arguments = pack_arguments!(connection, buffer.as_mut_ptr(), buffer.len(), MSG_WAITALL);
    let deadline = GuestTime(1000 * MILLISECOND);
    for payload in [b"ab", b"cd"] {
        machine.send_input(PLAYER, payload);
        assert_eq!(
            machine.attempt_syscall(THREAD, SYS_recvfrom, arguments),
            Outcome::Blocked { deadline: Some(deadline) }
        );
    }
    machine.guest.time = deadline;
    assert_eq!(machine.attempt_syscall(THREAD, SYS_recvfrom, arguments), Outcome::Done(4));
    assert_eq!(&buffer, b"abcd\0");
}

#[test]
fn counts_messages_when_a_batch_fills_a_stream() {
    // A later machine blocks instead, as Linux does.
    let mut machine = Machine::with_version(&create_program(), MachineVersion::Second);
    let connection = machine.accept_player(0);
    let data = vec![0u8; 1 << 20];
    let vector = [data.as_ptr() as u64, data.len() as u64];
    let mut header = [0, 0, vector.as_ptr() as u64, 1, 0, 0, 0, 0];
    assert_eq!(run_syscall!(machine, SYS_sendmmsg, connection, header.as_mut_ptr(), 1, 0), 1);
    assert_eq!(header[7], 212_992);
}

#[test]
fn wakes_a_blocked_sender_when_its_player_leaves() {
    let mut machine = create_machine();
    let connection = machine.accept_player(0);
    let data = vec![0u8; 1 << 20];
    let arguments = pack_arguments!(connection, data.as_ptr(), data.len());
    assert_eq!(machine.attempt_syscall(THREAD, SYS_write, arguments), BLOCKED);
    assert!(machine.kernel.wakes_on_input());
    machine.apply_event(Event::Leave { player: PLAYER });
    assert_eq!(drain_woken_threads(&mut machine), [THREAD]);
    assert_eq!(machine.attempt_syscall(THREAD, SYS_write, arguments), Outcome::Done(212_992));
}

#[test]
fn wakes_through_nested_epoll_when_a_timer_expires() {
    let mut machine = create_machine();
    let timer = run_syscall!(machine, SYS_timerfd_create, CLOCK_MONOTONIC, 0);
    let setting = [[0, 10 * MILLISECOND]; 2];
    run_syscall!(machine, SYS_timerfd_settime, timer, 0, &raw const setting, 0);
    let [inner, outer] = [(); 2].map(|()| run_syscall!(machine, SYS_epoll_create1, 0));
    machine.control_epoll(inner, EPOLL_CTL_ADD, timer, EPOLLIN);
    machine.control_epoll(outer, EPOLL_CTL_ADD, inner, EPOLLIN);
    let mut event = [0u8; 12];
    let arguments = pack_arguments!(outer, event.as_mut_ptr(), 1, -1i64);
    assert_eq!(machine.attempt_syscall(THREAD, SYS_epoll_wait, arguments), BLOCKED);
    assert_eq!(machine.kernel.get_next_timer(), Some(GuestTime(10 * MILLISECOND)));
    machine.guest.time.0 = 35 * MILLISECOND;
    machine.kernel.advance_time(machine.guest.time);
    assert_eq!(machine.kernel.get_next_timer(), None);
    assert_eq!(drain_woken_threads(&mut machine), [THREAD]);
    assert_eq!(machine.attempt_syscall(THREAD, SYS_epoll_wait, arguments), Outcome::Done(1));
    assert_eq!(machine.read_bytes(timer, 8).unwrap(), 3u64.to_ne_bytes());
    assert_eq!(machine.kernel.get_next_timer(), Some(GuestTime(40 * MILLISECOND)));
}

#[test]
fn an_absolute_timer_follows_the_wall_clock_and_keeps_a_phase_in_the_past() {
    const SECOND: u64 = 1_000 * MILLISECOND;
    let mut machine = create_machine();
    let wall_time = understudy_kernel::Guest::get_wall_time(&machine.guest).0;
    let timer = run_syscall!(machine, SYS_timerfd_create, CLOCK_REALTIME, 0);
    let first_expiry = wall_time - 25 * SECOND;
    let setting = [[10, 0], [first_expiry / SECOND, first_expiry % SECOND]];
    run_syscall!(machine, SYS_timerfd_settime, timer, TFD_TIMER_ABSTIME, &raw const setting, 0);
    assert_eq!(machine.read_bytes(timer, 8).unwrap(), 3u64.to_ne_bytes());
    assert_eq!(machine.kernel.get_next_timer(), Some(GuestTime(5 * SECOND)));
    machine.kernel.follow_wall_clock(wall_time + 100 * MILLISECOND);
    assert_eq!(machine.kernel.get_next_timer(), Some(GuestTime(4_900 * MILLISECOND)));
    machine.kernel.follow_wall_clock(wall_time - 100 * MILLISECOND);
    assert_eq!(machine.kernel.get_next_timer(), Some(GuestTime(5_100 * MILLISECOND)));

    let setting = [[0u64, 0], [10, 0]];
    run_syscall!(machine, SYS_timerfd_settime, timer, 0, &raw const setting, 0);
    machine.kernel.follow_wall_clock(wall_time);
    assert_eq!(machine.kernel.get_next_timer(), Some(GuestTime(10 * SECOND)));
}

#[test]
fn wakes_a_reader_of_signals() {
    let mut machine = create_machine();
    let mask = 1u64 << (SIGTERM - 1);
    let descriptor = run_syscall!(machine, SYS_signalfd4, -1i64, &raw const mask, 8, 0);
    let mut record = [0u32; 32];
    let arguments = pack_arguments!(descriptor, record.as_mut_ptr(), 128);
    assert_eq!(machine.attempt_syscall(THREAD, SYS_read, arguments), BLOCKED);
    machine.guest.pending_signals = mask | 1;
    machine.kernel.notify_signal_pending();
    assert_eq!(drain_woken_threads(&mut machine), [THREAD]);
    assert_eq!(machine.attempt_syscall(THREAD, SYS_read, arguments), Outcome::Done(128));
    assert_eq!((record[0], machine.guest.pending_signals), (SIGTERM as u32, 1));
}

#[test]
fn grants_a_lock_when_its_holder_is_closed() {
    let mut machine = create_machine();
    let [first, second] = [(); 2].map(|()| machine.open_path("lock", O_CREAT | O_RDWR));
    assert_eq!(run_syscall!(machine, SYS_flock, first, LOCK_EX), 0);
    let arguments = pack_arguments!(second, LOCK_SH);
    assert_eq!(machine.attempt_syscall(THREAD, SYS_flock, arguments), BLOCKED);
    run_syscall!(machine, SYS_close, first);
    assert_eq!(drain_woken_threads(&mut machine), [THREAD]);
    assert_eq!(machine.attempt_syscall(THREAD, SYS_flock, arguments), Outcome::Done(0));
}

#[test]
fn blocks_a_fifo_reader_until_a_writer_has_opened_it() {
    let mut machine = create_first_machine();
    assert_eq!(run_syscall!(machine, SYS_mknod, c"fifo".as_ptr(), S_IFIFO | 0o600), 0);
    assert_eq!(machine.open_path("fifo", O_WRONLY | O_NONBLOCK), negate_errno(ENXIO));
    let (reader, mut byte) = (machine.open_path("fifo", O_RDONLY), 0u8);
    let arguments = pack_arguments!(reader, &raw mut byte, 1);
    assert_eq!(machine.attempt_syscall(THREAD, SYS_read, arguments), BLOCKED);
    let writer = machine.open_path("fifo", O_WRONLY);
    run_syscall!(machine, SYS_close, writer);
    assert_eq!(drain_woken_threads(&mut machine), [THREAD]);
    assert_eq!(machine.attempt_syscall(THREAD, SYS_read, arguments), Outcome::Done(0));
}

#[test]
fn reports_no_readable_byte_on_standard_input() {
    let (mut machine, mut byte_count) = (create_machine(), -1_i32);
    assert_eq!(run_syscall!(machine, SYS_ioctl, 0, FIONREAD, &raw mut byte_count), 0);
    assert_eq!(byte_count, 0);
}

#[test]
fn a_read_that_faults_writes_the_same_bytes_after_a_restore() {
    let [first, second] = [false, true].map(|restores| {
        let mut machine = create_machine();
        let [reader, writer] = create_pipe(&mut machine);
        let mut bytes = [7_u8; 64];
        // In a ring buffer of 64 bytes, the remaining bytes would wrap around after 4.
        assert_eq!(run_syscall!(machine, SYS_write, writer, bytes.as_ptr(), 64), 64);
        assert_eq!(run_syscall!(machine, SYS_read, reader, bytes.as_mut_ptr(), 60), 60);
        assert_eq!(run_syscall!(machine, SYS_write, writer, bytes.as_ptr(), 32), 32);
        if restores {
            machine.restore_kernel();
        }
        machine.guest.private_memory = Some(vec![0; 4096 + 16]);
        let outcome = machine.attempt_syscall(THREAD, SYS_read, pack_arguments!(reader, 4096, 36));
        assert_eq!(outcome, Outcome::Done(negate_errno(EFAULT)));
        machine.guest.private_memory.take().unwrap().split_off(4096)
    });
    assert_eq!(first, second);
}

#[test]
fn a_full_unix_datagram_socket_notifies_its_connected_senders_at_a_read_or_a_close() {
    for closes_receiver in [false, true] {
        let mut machine = create_machine();
        let [receiver, sender] = [(); 2]
            .map(|()| run_syscall!(machine, SYS_socket, AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0));
        let (address, payload) = ([AF_UNIX as u8, 0, 0, b'a'], [0u8; 200]);
        assert_eq!(run_syscall!(machine, SYS_bind, receiver, address.as_ptr(), 4), 0);
        assert_eq!(run_syscall!(machine, SYS_connect, sender, address.as_ptr(), 4), 0);
        while run_syscall!(machine, SYS_write, sender, payload.as_ptr(), payload.len()) > 0 {}
        let epoll = run_syscall!(machine, SYS_epoll_create1, 0);
        let mut event = epoll_event { events: (EPOLLOUT | EPOLLET) as u32, u64: 0 };
        run_syscall!(machine, SYS_epoll_ctl, epoll, EPOLL_CTL_ADD, sender, &raw mut event);
        let arguments = pack_arguments!(epoll, &raw mut event, 1, -1_i64);
        assert_eq!(machine.attempt_syscall(THREAD, SYS_epoll_wait, arguments), BLOCKED);
        if closes_receiver {
            run_syscall!(machine, SYS_close, receiver);
        } else {
            machine.read_bytes(receiver, payload.len()).unwrap();
        }
        assert_eq!(drain_woken_threads(&mut machine), [THREAD]);
        assert_eq!(machine.attempt_syscall(THREAD, SYS_epoll_wait, arguments), Outcome::Done(1));
    }
}
