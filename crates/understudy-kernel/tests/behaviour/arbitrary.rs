//! Arbitrary syscalls of several threads, mixed with player events. Whatever the arguments, the kernel
//! must not panic, lose a wake-up or leak, and a restored kernel must give the same results.

use std::collections::BTreeMap;

use fastrand::Rng;
use libc::*;
use understudy_kernel::Outcome;
use understudy_kernel::identity::PROCESS_ID;
use understudy_protocol::files::FileKind;
use zerocopy::IntoBytes;

use crate::*;

const DEFAULT_SEED_COUNT: u64 = 300;
const ACTION_COUNT: usize = 2000;
const SLOT_BYTES: usize = 256;
const MEMORY_BYTES: usize = 1 << 19;

/// Each syscall with the types of its arguments: `d` descriptor, `n` integer, `l` length, `f` flags,
/// `p` path, `a` socket address, `s` structure and `b` output buffer.
#[rustfmt::skip]
const SIGNATURES: &[(i64, &str)] = &[
    (SYS_read, "dbl"), (SYS_read, "dbl"), (SYS_write, "dsl"), (SYS_write, "dsl"), (SYS_pread64, "dbln"),
    (SYS_pwrite64, "dsln"), (SYS_readv, "dsn"), (SYS_writev, "dsn"), (SYS_sendfile, "ddnl"),
    (SYS_copy_file_range, "dndnl"), (SYS_lseek, "dnn"), (SYS_close, "d"), (SYS_close, "d"),
    (SYS_dup2, "dd"), (SYS_fcntl, "dns"), (SYS_fcntl, "dnf"), (SYS_ioctl, "dfb"), (SYS_poll, "snn"),
    (SYS_select, "dssns"), (SYS_epoll_create1, "n"), (SYS_epoll_ctl, "dnds"), (SYS_epoll_wait, "dbnn"),
    (SYS_pipe2, "bf"), (SYS_eventfd2, "nf"), (SYS_timerfd_create, "nf"), (SYS_timerfd_settime, "dnsb"),
    (SYS_inotify_init1, "f"), (SYS_inotify_add_watch, "dpn"), (SYS_inotify_rm_watch, "dn"),
    (SYS_socket, "nnf"), (SYS_socket, "nnf"), (SYS_socketpair, "nnfb"), (SYS_bind, "dal"),
    (SYS_listen, "dn"), (SYS_accept, "dnn"), (SYS_connect, "dal"), (SYS_shutdown, "dn"),
    (SYS_setsockopt, "dnnsl"), (SYS_getsockopt, "dnnbb"), (SYS_getpeername, "dbb"),
    (SYS_sendto, "dslfal"), (SYS_recvfrom, "dblf"), (SYS_sendmsg, "dsf"), (SYS_sendmmsg, "dsnf"),
    (SYS_open, "pfn"), (SYS_openat, "dpfn"), (SYS_creat, "pn"), (SYS_memfd_create, "pn"),
    (SYS_getdents64, "dbl"), (SYS_getcwd, "bl"), (SYS_chdir, "p"), (SYS_fchdir, "d"), (SYS_mkdir, "pn"),
    (SYS_mknod, "pf"), (SYS_symlink, "pp"), (SYS_linkat, "dpdpf"), (SYS_unlink, "p"), (SYS_rmdir, "p"),
    (SYS_renameat2, "dpdpn"), (SYS_readlinkat, "dpbl"), (SYS_statx, "dpfnb"), (SYS_chmod, "pn"),
    (SYS_utimensat, "dpsf"), (SYS_truncate, "pn"), (SYS_ftruncate, "dn"), (SYS_fallocate, "dnnn"),
    (SYS_flock, "dn"),
];

#[rustfmt::skip]
const PATHS: &[&str] = &[
    "a", "b", "a/b", "a/", ".", "..", "", "/", "/tmp", "/game", "/game/map", "/dev/null", "/dev/stdout",
    "/etc/hosts", "/proc/self", "/proc/self/exe", "/proc/self/fd", "/proc/self/fd/3", "/proc/self/fd/4",
    "/proc/self/cwd", "/proc/self/task/100/stat",
];

/// The inputs in guest memory, one in each slot. The output buffer follows them.
struct Memory {
    bytes: Vec<u8>,
    slots: BTreeMap<char, Vec<u64>>,
}

impl Memory {
    fn new() -> Self {
        let mut memory = Self { bytes: vec![0; 4096], slots: BTreeMap::new() };
        let buffer = MEMORY_BYTES as u64 / 4;
        memory.slots.insert('b', vec![buffer]);
        for path in PATHS {
            memory.add_slot('p', path.as_bytes());
        }
        let address = memory.add_slot('a', &[2, 0, 0x1e, 0x61, 127, 0, 0, 1]);
        for other in [
            &[2, 0, 0x9c, 0x40, 100, 64, 0, 1][..],
            &[10, 0, 0x1e, 0x61],
            &[2],
            b"\x01\0b",
            b"\x01\0\0b",
            &[0],
        ] {
            memory.add_slot('a', other);
        }
        let vectors = memory.add_slot('s', [buffer, 5, buffer, 70_000].as_bytes());
        for words in [
            [0; 6],
            [1; 6],
            [0, 1000, 0, 1000, 0, 0],
            [u64::MAX; 6],
            [i64::MAX as u64; 6],
            [0x18; 6],
            [0x1_0000_0003, 0x5_0000_0004, 0x1_0000_0005, 0, 0, 0],
            [address, 16, vectors, 1, vectors, 24],
            [0, 0, vectors, 2, 0, 0],
        ] {
            memory.add_slot('s', words.as_bytes());
        }
        memory
    }

    fn add_slot(&mut self, kind: char, content: &[u8]) -> u64 {
        let address = self.bytes.len() as u64;
        self.bytes.extend(content);
        self.bytes.resize(address as usize + SLOT_BYTES, 0);
        self.slots.entry(kind).or_default().push(address);
        address
    }

    fn choose_argument(&self, random: &mut Rng, kind: char) -> u64 {
        const EXTREMES: [i64; 6] =
            [-1, i64::MAX, i64::MIN, i32::MAX as i64, 1 << 32, (1 << 40) - 1];
        let values: &[i64] = match kind {
            _ if random.u8(..24) == 0 => &EXTREMES,
            'd' => &[AT_FDCWD as i64, 3, 3, 4, 4, 5, 5, 6, 7, 8],
            'n' => &[
                0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 4, 5, 6, 7, 10, 13, 16, 20, 38, 0o777, 0o777, 1031,
            ],
            'l' => &[0, 2, 8, 16, 28, 28, 100, 70_000, 300_000],
            'f' => &[
                0, 0, 0, 0, 0, 0, 0, 1, 2, 0x42, 0x100, 0x402, 0x800, 0x11ff, 0x1000, 0x20_0000,
                0x541b, 0x8912,
            ],
            _ => return *random.choice(&self.slots[&kind]).unwrap(),
        };
        *random.choice(values).unwrap() as u64
    }
}

fn apply_player_event(machine: &mut Machine, random: &mut Rng, player_count: &mut u32) {
    let player = PlayerIndex(player_count.saturating_sub(random.u32(1..4)));
    match random.u8(..8) {
        0 => {
            machine
                .join_player(PlayerIndex(*player_count), [UDP_PORT, TCP_PORT][random.usize(..2)]);
            *player_count += 1;
        }
        1 => machine.apply_event(Event::InputEnd { player }),
        2 => machine.apply_event(Event::Leave { player }),
        4 if random.bool() => {
            machine.apply_event(Event::UpdatesRefused { player, has_input_end: random.bool() })
        }
        3 => machine.apply_event(Event::UpdatesAcknowledged {
            player,
            update_count: 0,
            byte_count: u64::MAX,
        }),
        _ => machine.send_input(player, &[1; 100][..random.usize(1..100)]),
    }
}

/// Returns whether syscall `number` writes to a `descriptor` that is not writable. A little free space
/// lets such a write proceed, but wakes nobody.
fn is_below_write_threshold(machine: &mut Machine, number: i64, descriptor: u64) -> bool {
    let memory = machine.guest.private_memory.take();
    let events = machine.poll_descriptor(descriptor as i64);
    machine.guest.private_memory = memory;
    [
        SYS_write,
        SYS_writev,
        SYS_sendto,
        SYS_sendmsg,
        SYS_sendmmsg,
        SYS_sendfile,
        SYS_copy_file_range,
    ]
    .contains(&number)
        && events & (POLLOUT | POLLERR) == 0
}

/// Runs the actions of `seed`, and returns the outcome of each syscall.
fn run_actions(seed: u64, memory: &Memory, restores: bool) -> Vec<Outcome> {
    let mut random = Rng::with_seed(seed);
    let mut machine = create_machine();
    machine.add_host_file("/game/map", FileKind::Regular, &[7; 20_000]);
    if random.bool() {
        machine.open_server("::", UDP_PORT, 0);
        machine.open_server("0.0.0.0", TCP_PORT, 0);
    }
    machine.kernel.set_descriptor_limit(PROCESS_ID, 9);
    machine.guest.private_memory = Some(vec![0; MEMORY_BYTES]);
    let mut blocked_calls: BTreeMap<u32, (i64, [u64; 6], Outcome, bool)> = BTreeMap::new();
    let (mut outcomes, mut player_count) = (Vec::new(), 0);
    for index in 0..ACTION_COUNT {
        let thread = random.u32(101..105);
        if random.u8(..8) == 0 {
            apply_player_event(&mut machine, &mut random, &mut player_count);
        }
        machine.guest.time.0 += random.u64(..100_000);
        machine.kernel.advance_time(machine.guest.time);
        while let Some(woken) = machine.kernel.pop_woken_thread() {
            blocked_calls.get_mut(&woken).expect("only a blocked thread is woken").3 = true;
        }
        let previous = blocked_calls.remove(&thread);
        if previous.is_some() && random.u8(..16) == 0 {
            machine.kernel.interrupt_syscall(&mut machine.guest, thread);
            continue;
        }
        let (number, arguments) =
            previous.as_ref().map(|call| (call.0, call.1)).unwrap_or_else(|| {
                let (number, kinds) = *random.choice(SIGNATURES).unwrap();
                let mut kinds = kinds.chars();
                (
                    number,
                    [(); 6].map(|()| {
                        kinds.next().map_or(0, |kind| memory.choose_argument(&mut random, kind))
                    }),
                )
            });
        let may_lack_wake_up =
            previous.is_some() && is_below_write_threshold(&mut machine, number, arguments[0]);
        machine.guest.private_memory.as_mut().unwrap()[..memory.bytes.len()]
            .copy_from_slice(&memory.bytes);
        let outcome = machine.attempt_syscall(thread, number, arguments);

        if let Some((_, _, Outcome::Blocked { deadline }, false)) = previous
            && !may_lack_wake_up
            && outcome != Outcome::Done(negate_errno(EMFILE))
            && deadline.is_none_or(|deadline| deadline > machine.guest.time)
        {
            assert!(
                matches!(outcome, Outcome::Blocked { .. }),
                "seed {seed}: syscall {number} {arguments:x?} gave {outcome:?} without a wake-up"
            );
        }
        if matches!(outcome, Outcome::Blocked { .. }) {
            blocked_calls.insert(thread, (number, arguments, outcome.clone(), false));
        } else if [SYS_close, SYS_dup2, SYS_fcntl, SYS_setsockopt].contains(&number) {
            // These change what a blocked syscall would do, and do not wake it on Linux either.
            blocked_calls.values_mut().for_each(|call| call.3 = true);
        }
        outcomes.push(outcome);
        machine.guest.encoded_outputs.clear();
        if restores && index % 32 == 0 {
            machine.restore_kernel();
        }
    }
    machine.kernel.close_all_descriptors(&mut machine.guest);
    let has_stored_file = machine
        .kernel
        .list_written_files(&mut machine.guest)
        .iter()
        .any(|entry| matches!(entry.kind, understudy_kernel::WrittenKind::Regular { .. }));
    assert!(
        has_stored_file || machine.guest.store.is_empty(),
        "seed {seed}: store memory has leaked"
    );
    outcomes
}

#[test]
fn survives_arbitrary_syscalls() {
    let memory = Memory::new();
    let seed_count =
        std::env::var("SEED_COUNT").map_or(DEFAULT_SEED_COUNT, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        assert!(
            run_actions(seed, &memory, false) == run_actions(seed, &memory, true),
            "seed {seed}: restoring changed a result"
        );
    }
}
