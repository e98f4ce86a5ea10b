//! A TCP player that reads no further update, while its inputs still arrive.

use std::time::Duration;

use libc::*;

use crate::*;

const STALL_TIMEOUT: Duration = Duration::from_millis(250);
const RESET_EVENTS: i16 = POLLIN | POLLOUT | POLLRDHUP | POLLERR | POLLHUP;

/// Returns the machine on which a recording of release `2517e9da` runs.
fn create_fourth_machine() -> Machine {
    Machine::with_version(&create_program(), MachineVersion::Fourth)
}

fn advance_clock(machine: &mut Machine, duration: Duration) {
    machine.guest.time = machine.guest.time + duration;
    machine.kernel.advance_time(machine.guest.time);
    machine.restore_kernel();
}

#[test]
fn no_write_fails_for_a_program_that_reads_until_eagain() {
    for has_input_end in [false, true] {
        let mut machine = create_machine();
        let connection = machine.accept_player(SOCK_NONBLOCK);
        machine.apply_event(Event::UpdatesRefused { player: PLAYER, has_input_end });
        for index in 0..12 {
            if index % 2 == 0 {
                machine.send_input(PLAYER, b"input");
            }
            advance_clock(&mut machine, index * STALL_TIMEOUT / 4);
            if index % 2 == 0 {
                assert_eq!(machine.read_bytes(connection, 9).unwrap(), b"input");
            }
            assert_eq!(machine.read_bytes(connection, 9), Err(negate_errno(EAGAIN)));
            assert_eq!(machine.write_bytes(connection, b"update"), 6);
            assert_eq!(machine.poll_descriptor(connection), POLLOUT);
        }
        machine.apply_event(Event::Leave { player: PLAYER });
        assert_eq!(machine.read_bytes(connection, 9), Err(negate_errno(ECONNRESET)));
        assert_eq!((machine.guest.pending_signals, machine.kernel.get_next_timer()), (0, None));
    }
}

#[test]
fn a_stalled_upload_reports_the_reset_and_still_arrives_whole() {
    for (has_input_end, first_errno) in [(true, EPIPE), (false, ECONNRESET)] {
        let mut machine = create_machine();
        let connection = machine.accept_player(SOCK_NONBLOCK);
        machine.send_input(PLAYER, b"first");
        assert!(machine.write_bytes(connection, &[0; 1 << 19]) > 0);
        machine.apply_event(Event::UpdatesRefused { player: PLAYER, has_input_end });
        for index in 0..4 {
            advance_clock(&mut machine, STALL_TIMEOUT * 3 / 4);
            assert_eq!(
                machine.poll_descriptor(connection),
                POLLIN | POLLOUT,
                "the upload makes progress"
            );
            match index % 2 {
                0 => machine.send_input(PLAYER, b"!"),
                _ => assert_eq!(machine.read_bytes(connection, 1).unwrap().len(), 1),
            }
        }
        advance_clock(&mut machine, STALL_TIMEOUT);
        assert_eq!(machine.poll_descriptor(connection), RESET_EVENTS);
        assert_eq!(machine.write_bytes(connection, b"x"), negate_errno(first_errno));
        // A later primary repeats the event.
        machine.apply_event(Event::UpdatesRefused { player: PLAYER, has_input_end });
        assert_eq!(machine.write_bytes(connection, b"x"), negate_errno(EPIPE));

        assert_eq!(machine.read_bytes(connection, 9).unwrap(), b"rst!!");
        assert_eq!(machine.read_bytes(connection, 9), Err(negate_errno(EAGAIN)));
        assert_eq!(machine.write_bytes(connection, b"x"), 1);
        machine.send_input(PLAYER, b"rest");
        if has_input_end {
            machine.apply_event(Event::InputEnd { player: PLAYER });
        }
        machine.apply_event(Event::Leave { player: PLAYER });
        assert_eq!(machine.read_bytes(connection, 9).unwrap(), b"rest");
        let expected = if has_input_end { Ok(Vec::new()) } else { Err(negate_errno(ECONNRESET)) };
        assert_eq!(machine.read_bytes(connection, 9), expected);
    }
}

#[test]
fn no_writer_waits_long_for_a_departed_client_whose_upload_is_being_read() {
    let mut machine = create_machine();
    let connection = machine.accept_player(SOCK_NONBLOCK);
    machine.send_input(PLAYER, &[0; 1000]);
    machine.apply_event(Event::UpdatesRefused { player: PLAYER, has_input_end: true });
    for _ in 0..500 {
        assert!(machine.write_bytes(connection, &[0; 1 << 19]) >= 200 << 10);
        assert_eq!(machine.write_bytes(connection, b"x"), negate_errno(EAGAIN));
        assert_eq!(machine.read_bytes(connection, 1).unwrap().len(), 1);
        advance_clock(&mut machine, Duration::from_millis(1));
        assert_eq!(machine.poll_descriptor(connection), POLLIN | POLLOUT);
    }
    let mut length = 0_i32;
    assert_eq!(run_syscall!(machine, SYS_ioctl, connection, TIOCOUTQ, &raw mut length), 0);
    assert!((1..1 << 19).contains(&length), "length = {length}");
    advance_clock(&mut machine, STALL_TIMEOUT);
    assert_eq!(machine.poll_descriptor(connection), RESET_EVENTS);
}

#[test]
fn a_reset_after_a_fin_is_reported_only_to_a_program_that_writes() {
    let mut machine = create_machine();
    let connection = machine.accept_player(0);
    machine.send_input(PLAYER, b"upload");
    machine.apply_event(Event::UpdatesRefused { player: PLAYER, has_input_end: true });
    advance_clock(&mut machine, 100 * STALL_TIMEOUT);
    assert_eq!(machine.poll_descriptor(connection), POLLIN | POLLOUT);
    assert_eq!(machine.write_bytes(connection, b"x"), 1);
    advance_clock(&mut machine, STALL_TIMEOUT);
    assert_eq!(machine.write_bytes(connection, b"x"), negate_errno(EPIPE));

    // The proxy has died, so the announced end never arrives.
    machine.apply_event(Event::Leave { player: PLAYER });
    assert_eq!(machine.read_bytes(connection, 9).unwrap(), b"upload");
    assert_eq!(machine.read_bytes(connection, 9), Err(negate_errno(ECONNRESET)));
}

#[test]
fn a_close_cancels_the_timeout_of_a_pending_reset() {
    let mut machine = create_machine();
    let connection = machine.accept_player(0);
    machine.send_input(PLAYER, b"upload");
    machine.apply_event(Event::UpdatesRefused { player: PLAYER, has_input_end: false });
    assert!(machine.kernel.get_next_timer().is_some());
    assert_eq!(run_syscall!(machine, SYS_close, connection), 0);
    assert_eq!(machine.kernel.get_next_timer(), None);
}

#[test]
fn on_the_fourth_machine_writes_fail_at_once_and_reads_go_on() {
    for (has_input_end, first_errno) in [(true, EPIPE), (false, ECONNRESET)] {
        let mut machine = create_fourth_machine();
        let connection = machine.accept_player(SOCK_NONBLOCK);
        assert!(machine.write_bytes(connection, &[0; 1 << 19]) > 0);
        assert_eq!(machine.poll_descriptor(connection), 0);
        machine.apply_event(Event::UpdatesRefused { player: PLAYER, has_input_end });
        machine.restore_kernel();
        assert_eq!(machine.poll_descriptor(connection), POLLOUT);
        assert_eq!(machine.read_bytes(connection, 9), Err(negate_errno(EAGAIN)));
        assert_eq!(machine.write_bytes(connection, b"x"), negate_errno(first_errno));
        assert_eq!(machine.guest.pending_signals != 0, has_input_end, "SIGPIPE");

        // A later primary repeats the event.
        machine.apply_event(Event::UpdatesRefused { player: PLAYER, has_input_end });
        assert_eq!(machine.write_bytes(connection, b"x"), negate_errno(EPIPE));
        machine.send_input(PLAYER, b"rest");
        assert_eq!(machine.read_bytes(connection, 9).unwrap(), b"rest");
        if has_input_end {
            machine.apply_event(Event::InputEnd { player: PLAYER });
        }
        machine.apply_event(Event::Leave { player: PLAYER });
        let expected = if has_input_end { Ok(Vec::new()) } else { Err(negate_errno(ECONNRESET)) };
        assert_eq!(machine.read_bytes(connection, 9), expected);
    }
}

#[test]
fn the_leave_reports_an_error_that_no_write_has_returned() {
    for mut machine in [create_fourth_machine(), create_machine()] {
        let connection = machine.accept_player(0);
        machine.apply_event(Event::InputEnd { player: PLAYER });
        machine.apply_event(Event::UpdatesRefused { player: PLAYER, has_input_end: true });
        assert_eq!(machine.poll_descriptor(connection) & POLLERR, 0);
        machine.apply_event(Event::Leave { player: PLAYER });
        assert_eq!(machine.poll_descriptor(connection) & POLLERR, POLLERR);
    }
}

#[test]
fn the_send_queue_keeps_its_length_at_the_refusal() {
    let mut machine = create_machine();
    let connection = machine.accept_player(0);
    assert_eq!(machine.write_bytes(connection, b"lost"), 4);
    let player = PLAYER;
    for event in [
        Event::UpdatesRefused { player, has_input_end: false },
        Event::UpdatesAcknowledged { player, update_count: 0, byte_count: 1 },
        Event::Leave { player },
    ] {
        machine.apply_event(event);
        let mut length = 0_i32;
        assert_eq!(run_syscall!(machine, SYS_ioctl, connection, TIOCOUTQ, &raw mut length), 0);
        assert_eq!(length, 4);
    }
}
