//! Opening a FIFO waits for the opposite end.

use libc::*;
use understudy_kernel::{Interruption, Outcome};

use crate::*;

const OPENING_THREAD: u32 = 101;
const BLOCKED: Outcome = Outcome::Blocked { deadline: None };

fn create_fifo(mut machine: Machine) -> Machine {
    assert_eq!(run_syscall!(machine, SYS_mknod, c"fifo".as_ptr(), S_IFIFO | 0o600), 0);
    machine
}

fn attempt_open(machine: &mut Machine, flags: i32) -> Outcome {
    let arguments = pack_arguments!(AT_FDCWD, c"fifo".as_ptr(), flags);
    machine.attempt_syscall(OPENING_THREAD, SYS_openat, arguments)
}

#[test]
fn a_writer_waits_for_a_reader_even_if_the_fifo_is_removed() {
    let mut machine = create_fifo(create_machine());
    for _ in 0..2 {
        assert_eq!(attempt_open(&mut machine, O_WRONLY), BLOCKED);
        machine.restore_kernel();
    }
    let reader = machine.open_path("fifo", O_RDONLY);
    run_syscall!(machine, SYS_unlink, c"fifo".as_ptr());
    assert_eq!(machine.kernel.pop_woken_thread(), Some(OPENING_THREAD));
    assert_eq!(attempt_open(&mut machine, O_WRONLY), Outcome::Done(4));
    machine.write_bytes(4, b"message");
    run_syscall!(machine, SYS_close, 4);
    assert_eq!(machine.read_bytes(reader, 16).unwrap(), b"message");
    assert_eq!(machine.read_bytes(reader, 16).unwrap(), b"");
}

#[test]
fn a_waiting_reader_receives_from_a_writer_that_has_already_closed() {
    let mut machine = create_fifo(create_machine());
    assert_eq!(attempt_open(&mut machine, O_RDONLY), BLOCKED);
    let writer = machine.open_path("fifo", O_WRONLY | O_NONBLOCK);
    machine.write_bytes(writer, b"message");
    run_syscall!(machine, SYS_close, writer);
    assert_eq!(attempt_open(&mut machine, O_RDONLY), Outcome::Done(3));
    assert_eq!(machine.read_bytes(3, 16).unwrap(), b"message");
    let later_reader = machine.open_path("fifo", O_RDONLY | O_NONBLOCK);
    assert_eq!([3, later_reader].map(|reader| machine.poll_descriptor(reader)), [POLLHUP, 0]);
}

#[test]
fn an_interrupted_open_closes_its_end() {
    let mut machine = create_fifo(create_machine());
    assert_eq!(attempt_open(&mut machine, O_RDONLY), BLOCKED);
    let interruption = machine.kernel.interrupt_syscall(&mut machine.guest, OPENING_THREAD);
    assert_eq!(interruption, Interruption::Restartable);
    assert_eq!(machine.open_path("fifo", O_WRONLY | O_NONBLOCK), negate_errno(ENXIO));
}

#[test]
fn a_blocking_read_without_a_writer_returns_end_of_file() {
    let mut machine = create_fifo(create_machine());
    let reader = machine.open_path("fifo", O_RDONLY | O_NONBLOCK);
    run_syscall!(machine, SYS_fcntl, reader, F_SETFL, 0);
    assert_eq!(machine.read_bytes(reader, 16).unwrap(), b"");
}

#[test]
fn reopening_an_anonymous_pipe_does_not_wait() {
    let (mut machine, mut ends) = (create_machine(), [0_i32; 2]);
    run_syscall!(machine, SYS_pipe, ends.as_mut_ptr());
    run_syscall!(machine, SYS_close, ends[1]);
    assert_eq!(machine.open_path("/dev/fd/3", O_RDONLY), 4);
}

#[test]
fn an_open_does_not_wait_in_an_earlier_machine_version() {
    let mut machine = create_fifo(create_first_machine());
    assert_eq!(attempt_open(&mut machine, O_WRONLY), Outcome::Done(3));
}
