//! Change times and the length of the `inotify` queue.

use libc::*;

use crate::*;

#[test]
fn a_change_of_metadata_sets_the_change_time_alone() {
    let mut machine = create_machine();
    let descriptor = machine.open_path("a", O_CREAT | O_WRONLY);
    let times = [7_i64, 0, 7, 0];
    let [a, b, c] = [c"a", c"b", c"c"].map(|name| name.as_ptr());
    for (number, arguments) in [
        (SYS_utimensat, pack_arguments!(AT_FDCWD, a, times.as_ptr(), 0)),
        (SYS_chmod, pack_arguments!(a, 0o600)),
        (SYS_chown, pack_arguments!(a, 1000, 1000)),
        (SYS_link, pack_arguments!(a, b)),
        (SYS_rename, pack_arguments!(b, c)),
        (SYS_unlink, pack_arguments!(c)),
    ] {
        machine.guest.time.0 += 1_000_000_000;
        assert_eq!(machine.run_syscall(number, arguments), 0);
        let mut status = [0_u64; 18];
        run_syscall!(machine, SYS_fstat, descriptor, status.as_mut_ptr());
        let now = understudy_kernel::Guest::get_wall_time(&machine.guest).0 / 1_000_000_000;
        assert_eq!((status[11], status[13]), (7, now), "syscall {number}");
    }
}

#[test]
fn queues_as_many_events_as_linux() {
    for (mut machine, expected_count) in
        [(create_machine(), 16_384), (create_first_machine(), 1024)]
    {
        let inotify = run_syscall!(machine, SYS_inotify_init1, 0);
        run_syscall!(machine, SYS_inotify_add_watch, inotify, c".".as_ptr(), IN_ALL_EVENTS);
        for _ in 0..9000 {
            run_syscall!(machine, SYS_mkdir, c"a".as_ptr(), 0o700);
            run_syscall!(machine, SYS_rmdir, c"a".as_ptr());
        }
        let overflow_event_bytes = 16;
        let events = machine.read_bytes(inotify, 1 << 20).unwrap();
        assert_eq!(events.len(), expected_count * 32 + overflow_event_bytes);
    }
}
