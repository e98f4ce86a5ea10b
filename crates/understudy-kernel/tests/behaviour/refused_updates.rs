//! A TCP player that reads no further update, while its inputs still arrive.

use libc::*;

use crate::*;

#[test]
fn writes_fail_as_after_a_reset_and_reads_go_on() {
    for (has_input_end, first_errno) in [(true, EPIPE), (false, ECONNRESET)] {
        let mut machine = create_machine();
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
    let mut machine = create_machine();
    let connection = machine.accept_player(0);
    machine.apply_event(Event::InputEnd { player: PLAYER });
    machine.apply_event(Event::UpdatesRefused { player: PLAYER, has_input_end: true });
    assert_eq!(machine.poll_descriptor(connection) & POLLERR, 0);
    machine.apply_event(Event::Leave { player: PLAYER });
    assert_eq!(machine.poll_descriptor(connection) & POLLERR, POLLERR);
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
