//! What `inotify` and `/proc/self/fd` show of the operations on files.

use std::ops::Range;

use fastrand::Rng;
use libc::*;

use crate::support::system::System;
use crate::{DESCRIPTORS, choose_flags, choose_value, files};

/// One instance serves a whole sequence, since closing one takes milliseconds on Linux.
const INOTIFY: i64 = DESCRIPTORS.start;
const FILE_DESCRIPTORS: Range<i64> = INOTIFY + 1..DESCRIPTORS.end;

/// The virtual kernel reports no opens and reads. Linux delays `IN_DELETE_SELF` while it caches a name.
const WATCHED_EVENTS: u32 =
    IN_ALL_EVENTS & !(IN_OPEN | IN_ACCESS | IN_CLOSE_NOWRITE | IN_DELETE_SELF);

fn change_open_file(system: &mut dyn System, random: &mut Rng) -> String {
    let descriptor = random.i64(FILE_DESCRIPTORS);
    let times = [
        0,
        choose_value(random, &[UTIME_NOW, UTIME_OMIT]),
        0,
        choose_value(random, &[UTIME_NOW, UTIME_OMIT]),
    ];
    let (name, result) = match random.u8(..6) {
        0 => ("write", system.write_bytes(descriptor, b"data")),
        1 => ("fchmod", run_syscall!(system, SYS_fchmod, descriptor, 0o700)),
        2 => ("fchown", run_syscall!(system, SYS_fchown, descriptor, 1000, -1_i32)),
        3 => ("futimens", run_syscall!(system, SYS_utimensat, descriptor, 0, times.as_ptr(), 0)),
        _ => ("close", run_syscall!(system, SYS_close, descriptor)),
    };
    format!("{name}({descriptor}, {times:?}) = {result}")
}

/// Returns the watch descriptor, the mask and the name of each queued event.
fn read_events(system: &mut dyn System) -> Vec<String> {
    let records = system.read_bytes(INOTIFY, 1 << 16).unwrap_or_default();
    let (mut remainder, mut events) = (records.as_slice(), Vec::new());
    while let Some(header) = remainder.split_off(..16) {
        let [watch, mask, _, length] =
            [0, 1, 2, 3].map(|index| u32::from_ne_bytes(header.as_chunks().0[index]));
        let name = String::from_utf8_lossy(remainder.split_off(..length as usize).unwrap());
        if mask != IN_IGNORED {
            events.push(format!("{watch} {mask:#x} {}", name.trim_end_matches('\0')));
        }
    }
    events
}

/// Runs one operation under new watches, and describes its events and the paths of all descriptors.
pub fn watch_operation(system: &mut dyn System, random: &mut Rng) -> String {
    if run_syscall!(system, SYS_fcntl, INOTIFY, F_GETFD) < 0 {
        assert_eq!(run_syscall!(system, SYS_inotify_init1, IN_NONBLOCK), INOTIFY);
    }
    let mask = WATCHED_EVENTS | choose_flags(random, &[IN_EXCL_UNLINK as i32]) as u32;
    let watches = [c".", c"a", c"b", c"d", c"d/a"]
        .map(|path| run_syscall!(system, SYS_inotify_add_watch, INOTIFY, path.as_ptr(), mask));
    let operations =
        [files::open_file, files::change_namespace, files::change_namespace, change_open_file];
    let description = choose_value(random, &operations)(system, random);
    // Linux keeps the watch of a removed directory while one of its removed files is open.
    for watch in watches {
        run_syscall!(system, SYS_inotify_rm_watch, INOTIFY, watch);
    }
    let events = read_events(system);
    let root_length = system.read_link("/proc/self/cwd").unwrap().len();
    let paths: Vec<_> = FILE_DESCRIPTORS
        .map(|descriptor| {
            let path = system.read_link(&format!("/proc/self/fd/{descriptor}")).ok()?;
            Some(path[root_length..].escape_ascii().to_string())
        })
        .collect();
    format!("{description}; watches {watches:?} {mask:#x}; events {events:?}; paths {paths:?}")
}
