//! Runs the same random syscalls on the virtual kernel and on Linux, and compares every result.
//!
//! Each test runs again in a child process with its own user and network namespaces. There it is
//! the same non-root user as a match, and has the descriptor table and all ports to itself.
//! `SEED_COUNT` in the environment selects a longer run.

#[path = "../support/mod.rs"]
#[macro_use]
mod support;
mod departures;
mod descriptors;
mod files;
mod ports;
mod sockets;
mod watches;

use std::ops::Range;
use std::process::Command;

use fastrand::Rng;
use support::machine::Machine;
use support::system::System;
use understudy_protocol::files::FileKind;
use understudy_protocol::program::ProgramSpec;
use understudy_testing::enter_wrapper;

const DEFAULT_SEED_COUNT: u64 = 400;
const OPERATION_COUNT: usize = 300;

/// The descriptors that operations use. Higher ones are closed at once.
const DESCRIPTORS: Range<i64> = 3..11;

/// Draws one operation from `random`, runs it, and describes it with its results. The draws must
/// not depend on results that may differ between the kernels.
type Operation = fn(&mut dyn System, &mut Rng) -> String;

struct Linux;

impl System for Linux {
    fn run_syscall(&mut self, number: i64, arguments: [u64; 6]) -> i64 {
        let [first, second, third, fourth, fifth, sixth] = arguments;
        // SAFETY: Operations pass live buffers with their true lengths, and only descriptors that no
        // Rust object owns.
        match unsafe { libc::syscall(number, first, second, third, fourth, fifth, sixth) } {
            -1 => -i64::from(std::io::Error::last_os_error().raw_os_error().unwrap()),
            value => value,
        }
    }
}

fn choose_value<T: Copy>(random: &mut Rng, values: &[T]) -> T {
    values[random.usize(..values.len())]
}

/// Returns the union of a random subset of `flags`, each with probability 1/4.
fn choose_flags(random: &mut Rng, flags: &[i32]) -> i32 {
    flags.iter().filter(|_| random.u8(..4) == 0).fold(0, |union, flag| union | flag)
}

fn generate_bytes(random: &mut Rng, lengths: &[usize]) -> Vec<u8> {
    let mut bytes = vec![0; choose_value(random, lengths)];
    random.fill(&mut bytes);
    bytes
}

/// Describes long data by its length and hash.
fn summarize_bytes(bytes: Vec<u8>) -> (usize, u64) {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
    (bytes.len(), BuildHasherDefault::<DefaultHasher>::default().hash_one(bytes))
}

/// Gives both kernels a working directory with the same files, which for `machine` are host files.
fn prepare_directories(machine: &mut Machine, directory: &std::path::Path) {
    run_syscall!(Linux, SYS_umask, 0o022);
    std::env::set_current_dir(directory).unwrap();
    let content = generate_bytes(&mut Rng::with_seed(0), &[50_000]);
    std::fs::create_dir("d").unwrap();
    for (path, content) in [("a", &content[..]), ("d/a", &content[..100])] {
        std::fs::write(path, content).unwrap();
        machine.add_host_file(&format!("/game/{path}"), FileKind::Regular, content);
    }
    std::os::unix::fs::symlink("d/a", "c").unwrap();
    machine.add_host_file("/game/c", FileKind::Symlink(b"d/a".to_vec()), &[]);
    assert_eq!(run_syscall!(machine, SYS_chdir, c"/game".as_ptr()), 0);
}

/// Calls `prepare_operation` with `seed` and the index of each operation before that runs.
fn compare_sequence(seed: u64, operations: &[Operation], prepare_operation: fn(u64, usize)) {
    let mut machine = Machine::new(&ProgramSpec {
        read_paths: vec!["/game".into()],
        ..ProgramSpec::new("/game/server", Vec::new())
    });
    let directory = tempfile::tempdir().unwrap();
    prepare_directories(&mut machine, directory.path());
    let mut random = Rng::with_seed(seed);
    let mut history = Vec::new();
    for index in 0..OPERATION_COUNT {
        prepare_operation(seed, index);
        let (operation, operation_seed) = (choose_value(&mut random, operations), random.u64(..));
        let [expected, actual] = [&mut Linux as &mut dyn System, &mut machine].map(|system| {
            let description = operation(system, &mut Rng::with_seed(operation_seed));
            run_syscall!(system, SYS_close_range, DESCRIPTORS.end, u32::MAX, 0);
            description
        });
        assert!(
            expected == actual,
            "{}\nseed {seed}, operation {index}:\n  Linux: {expected}\nvirtual: {actual}",
            history.join("\n")
        );
        history.push(expected);
        if index % 16 == 0 {
            machine.restore_kernel();
        }
    }
    run_syscall!(Linux, SYS_close_range, DESCRIPTORS.start, u32::MAX, 0);
    machine.kernel.close_all_descriptors(&mut machine.guest);
    // Operations remove permissions, without which the directory could not be deleted.
    assert!(
        Command::new("chmod")
            .args(["-R", "u+rwx"])
            .arg(directory.path())
            .status()
            .unwrap()
            .success()
    );
}

fn compare_kernels(operations: &[Operation]) {
    let script = r#"ip link set lo up && exec unshare --map-user=1000 --map-group=1000 "$@""#;
    if enter_wrapper(&["unshare", "--map-root-user", "--net", "sh", "-c", script, "sh"]) {
        compare_sequences(operations, |_, _| {});
    }
}

fn compare_sequences(operations: &[Operation], prepare_operation: fn(u64, usize)) {
    run_syscall!(Linux, SYS_close_range, DESCRIPTORS.start, u32::MAX, 0);
    let seed_count =
        std::env::var("SEED_COUNT").map_or(DEFAULT_SEED_COUNT, |count| count.parse().unwrap());
    (0..seed_count).for_each(|seed| compare_sequence(seed, operations, prepare_operation));
}

#[test]
fn matches_linux_on_files() {
    use files::*;
    compare_kernels(&[
        open_file,
        access_file,
        access_file,
        change_namespace,
        inspect_path,
        lock_file,
        descriptors::manage_descriptor,
    ]);
}

#[test]
fn matches_linux_on_inotify_and_descriptor_paths() {
    compare_kernels(&[watches::watch_operation]);
}

#[test]
fn matches_linux_on_pipes_timers_and_epoll() {
    use descriptors::*;
    compare_kernels(&[
        create_event_source,
        manage_descriptor,
        transfer_data,
        transfer_data,
        set_timer,
        poll_descriptors,
        use_epoll,
        use_epoll,
    ]);
}

fn list_socket_operations(create_socket: Operation, address_socket: Operation) -> Vec<Operation> {
    use descriptors::{manage_descriptor, poll_descriptors, use_level_triggered_epoll};
    use sockets::{control_socket, transfer_message};
    vec![
        create_socket,
        address_socket,
        address_socket,
        transfer_message,
        transfer_message,
        transfer_message,
        control_socket,
        manage_descriptor,
        poll_descriptors,
        use_level_triggered_epoll,
    ]
}

#[test]
fn matches_linux_on_udp() {
    compare_kernels(&list_socket_operations(
        sockets::create_udp_socket,
        sockets::address_udp_socket,
    ));
}

#[test]
fn matches_linux_on_tcp() {
    // Only `set_ephemeral_port` uses the capabilities.
    if enter_wrapper(&["unshare", "--map-user=1000", "--map-group=1000", "--keep-caps", "--net"]) {
        let operations =
            list_socket_operations(sockets::create_tcp_socket, sockets::address_tcp_socket);
        compare_sequences(&operations, ports::set_ephemeral_port);
    }
}

#[test]
fn matches_linux_on_unix_sockets() {
    compare_kernels(&list_socket_operations(
        sockets::create_unix_socket,
        sockets::address_unix_socket,
    ));
}

#[test]
fn matches_linux_on_departing_players() {
    let script = r#"ip link set lo up && exec "$@""#;
    if enter_wrapper(&["unshare", "--map-root-user", "--net", "sh", "-c", script, "sh"]) {
        departures::compare_departures();
    }
}
