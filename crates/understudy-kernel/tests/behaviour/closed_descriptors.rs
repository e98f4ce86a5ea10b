//! Syscalls whose descriptor another thread closes while they are blocked.

use libc::*;
use understudy_kernel::Outcome;

use crate::*;

const THREAD: u32 = 101;
const BLOCKED: Outcome = Outcome::Blocked { deadline: None };

fn create_socket_pair(machine: &mut Machine) -> [i64; 2] {
    let mut pair = [0i32; 2];
    run_syscall!(machine, SYS_socketpair, AF_UNIX, SOCK_STREAM, 0, pair.as_mut_ptr());
    pair.map(i64::from)
}

#[test]
fn keeps_the_file_of_a_blocked_transfer_when_its_descriptor_is_reused() {
    const WRITER_THREAD: u32 = THREAD + 1;
    let mut machine = create_machine();
    let [connection, _] = create_socket_pair(&mut machine);
    let (mut byte, data) = (0u8, vec![1u8; 8 << 20]);
    let read_arguments = pack_arguments!(connection, &raw mut byte, 1);
    let write_arguments = pack_arguments!(connection, data.as_ptr(), data.len());
    assert_eq!(machine.attempt_syscall(THREAD, SYS_read, read_arguments), BLOCKED);
    assert_eq!(machine.attempt_syscall(WRITER_THREAD, SYS_write, write_arguments), BLOCKED);
    run_syscall!(machine, SYS_shutdown, connection, SHUT_RDWR);
    run_syscall!(machine, SYS_close, connection);
    let [next_connection, next_peer] = create_socket_pair(&mut machine);
    assert_eq!(next_connection, connection);
    run_syscall!(machine, SYS_write, next_peer, c"b".as_ptr(), 1);
    machine.restore_kernel();

    assert_eq!(machine.attempt_syscall(THREAD, SYS_read, read_arguments), Outcome::Done(0));
    let outcome = machine.attempt_syscall(WRITER_THREAD, SYS_write, write_arguments);
    assert!(matches!(outcome, Outcome::Done(1..)), "{outcome:?}");
    assert_eq!(machine.read_bytes(next_connection, 8).unwrap(), b"b");
    let result = run_syscall!(machine, SYS_recvfrom, next_peer, &raw mut byte, 1, MSG_DONTWAIT);
    assert_eq!(result, negate_errno(EAGAIN));
}

#[test]
fn closes_a_file_only_when_the_syscall_that_is_blocked_on_it_ends() {
    for is_interrupted in [false, true] {
        let mut machine = create_machine();
        let ([reader, writer], mut byte) = (create_socket_pair(&mut machine), 0u8);
        let arguments = pack_arguments!(reader, &raw mut byte, 1);
        assert_eq!(machine.attempt_syscall(THREAD, SYS_read, arguments), BLOCKED);
        run_syscall!(machine, SYS_close, reader);
        assert_eq!(machine.attempt_syscall(THREAD, SYS_read, arguments), BLOCKED);
        assert_eq!(run_syscall!(machine, SYS_write, writer, c"a".as_ptr(), 1), 1);
        if is_interrupted {
            machine.kernel.interrupt_syscall(&mut machine.guest, THREAD);
        } else {
            assert_eq!(machine.attempt_syscall(THREAD, SYS_read, arguments), Outcome::Done(1));
        }
        let result = run_syscall!(machine, SYS_write, writer, c"b".as_ptr(), 1);
        assert_eq!(result, negate_errno(EPIPE));
    }
}

#[test]
fn select_reports_a_descriptor_that_is_closed_during_the_call_as_ready() {
    let mut machine = create_machine();
    let [reader, writer] = create_socket_pair(&mut machine);
    let mut set = 1u64 << reader;
    let arguments = pack_arguments!(reader + 1, &raw mut set, 0, 0, 0);
    assert_eq!(machine.attempt_syscall(THREAD, SYS_select, arguments), BLOCKED);
    run_syscall!(machine, SYS_close, reader);
    assert_eq!(machine.kernel.pop_woken_thread(), None);
    assert_eq!(run_syscall!(machine, SYS_write, writer, c"a".as_ptr(), 1), 1);
    assert_eq!(machine.attempt_syscall(THREAD, SYS_select, arguments), Outcome::Done(1));
    let outcome = machine.attempt_syscall(THREAD, SYS_select, arguments);
    assert_eq!(outcome, Outcome::Done(negate_errno(EBADF)));
}
