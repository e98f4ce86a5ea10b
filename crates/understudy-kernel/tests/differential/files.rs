//! Operations on files and directories. No path leads out of the working directory.

use std::ffi::CString;

use fastrand::Rng;
use libc::*;

use crate::support::system::System;
use crate::{DESCRIPTORS, choose_flags, choose_value, generate_bytes, summarize_bytes};

const NAMES: [&str; 10] = ["a", "a", "b", "b", "c", "d", "d", "d/a", "d/b", "b/a"];

/// Offsets around the boundaries of extents.
const OFFSETS: [i64; 8] = [0, 1, 100, 16_380, 16_384, 40_000, 70_000, -1];

fn choose_path(random: &mut Rng) -> CString {
    let suffix =
        if random.u8(..8) == 0 { choose_value(random, &["/", "/.", "/../b", "//a"]) } else { "" };
    CString::new(format!("{}{suffix}", choose_value(random, &NAMES))).unwrap()
}

/// Returns the mode, and the link count and size of anything but a directory.
fn summarize_status(status: [u64; 18]) -> String {
    let mode = status[3] as u32;
    let details = (mode & S_IFMT != S_IFDIR).then_some((status[2], status[6]));
    format!("{mode:o} {details:?}")
}

pub fn open_file(system: &mut dyn System, random: &mut Rng) -> String {
    let directory = if random.u8(..6) == 0 { random.i64(DESCRIPTORS) } else { AT_FDCWD.into() };
    let path = choose_path(random);
    let flags = choose_value(
        random,
        &[
            O_RDONLY,
            O_WRONLY,
            O_RDWR,
            O_RDWR,
            O_RDWR | O_CREAT,
            O_RDWR | O_CREAT,
            O_RDONLY | O_DIRECTORY,
            O_PATH,
        ],
    ) | choose_value(random, &[0, 0, 0, O_EXCL, O_TRUNC, O_APPEND, O_NOFOLLOW]);
    format!(
        "openat({directory}, {path:?}, {flags:#o}) = {}",
        run_syscall!(system, SYS_openat, directory, path.as_ptr(), flags, 0o666)
    )
}

pub fn access_file(system: &mut dyn System, random: &mut Rng) -> String {
    let (descriptor, offset) = (random.i64(DESCRIPTORS), choose_value(random, &OFFSETS));
    let mut bytes = generate_bytes(random, &[1, 10, 5000, 70_000]);
    let length = bytes.len();
    let mut status = [0; 18];
    let status_result = run_syscall!(system, SYS_fstat, descriptor, status.as_mut_ptr());
    let is_directory = status[3] as u32 & S_IFMT == S_IFDIR;
    let start = bytes.as_mut_ptr() as usize;
    let vectors = [[start + length / 2, length - length / 2], [0, 0], [start, length / 2]];
    let (name, result) = match random.u8(..9) {
        0 => ("read", run_syscall!(system, SYS_read, descriptor, start, length)),
        1 => ("pread64", run_syscall!(system, SYS_pread64, descriptor, start, length, offset)),
        2 => ("preadv", run_syscall!(system, SYS_preadv, descriptor, vectors.as_ptr(), 3, offset)),
        3 => ("write", system.write_bytes(descriptor, &bytes)),
        4 => ("pwrite64", run_syscall!(system, SYS_pwrite64, descriptor, start, length, offset)),
        5 => ("writev", run_syscall!(system, SYS_writev, descriptor, vectors.as_ptr(), 3)),
        6 => ("ftruncate", run_syscall!(system, SYS_ftruncate, descriptor, offset)),
        // The offsets of a directory depend on the file system.
        7 if !is_directory => (
            "lseek",
            run_syscall!(system, SYS_lseek, descriptor, offset, random.i32(SEEK_SET..=SEEK_END)),
        ),
        _ => ("fallocate", run_syscall!(system, SYS_fallocate, descriptor, 0, offset, length)),
    };
    format!(
        "fstat = {status_result} {}; {name}({descriptor}, {length}, {offset}) = {result} {:?}",
        summarize_status(status),
        summarize_bytes(bytes)
    )
}

pub fn change_namespace(system: &mut dyn System, random: &mut Rng) -> String {
    let (first, second) = (choose_path(random), choose_path(random));
    let target = CString::new(choose_value(random, &NAMES)).unwrap();
    let rename_flags = choose_value(random, &[0, 0, RENAME_NOREPLACE, RENAME_EXCHANGE]);
    let (name, result) = match random.u8(..10) {
        0 => ("mkdir", run_syscall!(system, SYS_mkdir, first.as_ptr(), 0o777)),
        1 => ("rmdir", run_syscall!(system, SYS_rmdir, first.as_ptr())),
        2 | 3 => ("unlink", run_syscall!(system, SYS_unlink, first.as_ptr())),
        4 => ("symlink", run_syscall!(system, SYS_symlink, target.as_ptr(), first.as_ptr())),
        5 => (
            "linkat",
            run_syscall!(
                system,
                SYS_linkat,
                AT_FDCWD,
                first.as_ptr(),
                AT_FDCWD,
                second.as_ptr(),
                choose_flags(random, &[AT_SYMLINK_FOLLOW])
            ),
        ),
        6 => (
            "truncate",
            run_syscall!(system, SYS_truncate, first.as_ptr(), choose_value(random, &OFFSETS)),
        ),
        7 => (
            "chmod",
            run_syscall!(
                system,
                SYS_chmod,
                first.as_ptr(),
                choose_value(random, &[0o755, 0o700, 0o700, 0o500, 0o600, 0o300])
            ),
        ),
        _ => (
            "renameat2",
            run_syscall!(
                system,
                SYS_renameat2,
                AT_FDCWD,
                first.as_ptr(),
                AT_FDCWD,
                second.as_ptr(),
                rename_flags
            ),
        ),
    };
    // Which of two errors a rename with a trailing slash reports depends on the version of Linux.
    let has_trailing_slash = [&first, &second].iter().any(|path| path.as_bytes().ends_with(b"/"));
    let result = if name == "renameat2" && has_trailing_slash { result.signum() } else { result };
    format!("{name}({first:?}, {second:?}, {target:?}, {rename_flags}) = {result}")
}

pub fn inspect_path(system: &mut dyn System, random: &mut Rng) -> String {
    let path = choose_path(random);
    let text = path.to_str().unwrap();
    match random.u8(..5) {
        0 => format!("readlink({text}) = {:?}", system.read_link(text)),
        1 => format!(
            "list({text}) = {:?}; list(.) = {:?}",
            system.list_directory(text),
            system.list_directory(".")
        ),
        2 => format!(
            "access({text}) = {}",
            run_syscall!(system, SYS_access, path.as_ptr(), random.u8(..8))
        ),
        _ => {
            let (mut status, flags) = ([0; 18], choose_value(random, &[0, AT_SYMLINK_NOFOLLOW]));
            let result = run_syscall!(
                system,
                SYS_newfstatat,
                AT_FDCWD,
                path.as_ptr(),
                status.as_mut_ptr(),
                flags
            );
            format!("newfstatat({text}, {flags}) = {result} {}", summarize_status(status))
        }
    }
}

pub fn lock_file(system: &mut dyn System, random: &mut Rng) -> String {
    let descriptor = random.i64(DESCRIPTORS);
    if random.u8(..3) == 0 {
        let operation = choose_value(random, &[LOCK_SH, LOCK_EX, LOCK_UN]) | LOCK_NB;
        return format!(
            "flock({descriptor}, {operation}) = {}",
            run_syscall!(system, SYS_flock, descriptor, operation)
        );
    }
    let command = choose_value(random, &[F_SETLK, F_OFD_SETLK, F_OFD_SETLK, F_GETLK, F_OFD_GETLK]);
    let kinds: &[i32] = if matches!(command, F_GETLK | F_OFD_GETLK) {
        &[F_RDLCK, F_WRLCK]
    } else {
        &[F_RDLCK, F_WRLCK, F_UNLCK]
    };
    let (kind, start, length) = (choose_value(random, kinds), random.i64(0..6), random.i64(-2..4));
    let mut lock =
        flock { l_type: kind as i16, l_whence: 0, l_start: start, l_len: length, l_pid: 0 };
    let result = run_syscall!(system, SYS_fcntl, descriptor, command, &raw mut lock);
    format!(
        "fcntl({descriptor}, {command}, {kind} {start} {length}) = {result}, unlocked {}",
        lock.l_type == F_UNLCK as i16
    )
}
