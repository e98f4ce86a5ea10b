//! Operations on descriptors, pipes, event counters, timers and epoll. No descriptor ever blocks.

use fastrand::Rng;
use libc::*;

use crate::support::system::System;
use crate::{DESCRIPTORS, choose_flags, choose_value, generate_bytes, summarize_bytes};

pub fn manage_descriptor(system: &mut dyn System, random: &mut Rng) -> String {
    let (descriptor, other) = (random.i64(DESCRIPTORS), random.i64(DESCRIPTORS));
    let flags = choose_flags(random, &[O_CLOEXEC]);
    let (name, result) = match random.u8(..12) {
        0 => ("dup", run_syscall!(system, SYS_dup, descriptor)),
        1 => ("dup2", run_syscall!(system, SYS_dup2, descriptor, other)),
        2 => ("dup3", run_syscall!(system, SYS_dup3, descriptor, other, flags)),
        3 => {
            ("F_DUPFD_CLOEXEC", run_syscall!(system, SYS_fcntl, descriptor, F_DUPFD_CLOEXEC, other))
        }
        4 => ("F_GETFD", run_syscall!(system, SYS_fcntl, descriptor, F_GETFD)),
        5 => ("F_GETFL", run_syscall!(system, SYS_fcntl, descriptor, F_GETFL)),
        6 => (
            "F_SETFL",
            run_syscall!(
                system,
                SYS_fcntl,
                descriptor,
                F_SETFL,
                O_NONBLOCK | choose_flags(random, &[O_APPEND])
            ),
        ),
        7 => (
            "close_range",
            run_syscall!(system, SYS_close_range, descriptor, other, CLOSE_RANGE_CLOEXEC),
        ),
        _ => ("close", run_syscall!(system, SYS_close, descriptor)),
    };
    format!("{name}({descriptor}, {other}, {flags:#x}) = {result}")
}

pub fn create_event_source(system: &mut dyn System, random: &mut Rng) -> String {
    let flags = O_NONBLOCK | choose_flags(random, &[O_CLOEXEC]);
    let mut pair = [0i32; 2];
    let (name, result) = match random.u8(..4) {
        0 => ("pipe2", run_syscall!(system, SYS_pipe2, pair.as_mut_ptr(), flags)),
        1 => (
            "eventfd2",
            run_syscall!(
                system,
                SYS_eventfd2,
                random.u32(..3),
                flags | choose_flags(random, &[EFD_SEMAPHORE])
            ),
        ),
        2 => ("timerfd_create", run_syscall!(system, SYS_timerfd_create, CLOCK_REALTIME, flags)),
        _ => ("epoll_create1", run_syscall!(system, SYS_epoll_create1, flags & O_CLOEXEC)),
    };
    format!("{name}({flags:#x}) = {result} {pair:?}")
}

/// Never fills a pipe, whose capacity on Linux depends on how writes share pages.
pub fn transfer_data(system: &mut dyn System, random: &mut Rng) -> String {
    let descriptor = random.i64(DESCRIPTORS);
    if random.bool() {
        let capacity = choose_value(random, &[3, 8, 8, 100]);
        return format!(
            "read({descriptor}, {capacity}) = {:?}",
            system.read_bytes(descriptor, capacity).map(summarize_bytes)
        );
    }
    let bytes = match random.u8(..4) {
        0 => generate_bytes(random, &[0, 3]),
        _ => choose_value(random, &[0, 1, 2, u64::MAX - 2, u64::MAX]).to_ne_bytes().to_vec(),
    };
    format!("write({descriptor}, {bytes:?}) = {}", system.write_bytes(descriptor, &bytes))
}

/// Sets a timer to a time that is long past or far away, so that results do not depend on timing.
pub fn set_timer(system: &mut dyn System, random: &mut Rng) -> String {
    const CENTURY_SECONDS: i64 = 100 * 365 * 86_400;
    let descriptor = random.i64(DESCRIPTORS);
    let interval = [choose_value(random, &[0, CENTURY_SECONDS]), 0];
    let (value, flags) = choose_value(
        random,
        &[
            ([0, 0], 0),
            ([3600, 0], 0),
            ([1, 0], TFD_TIMER_ABSTIME),
            ([1, 0], TFD_TIMER_ABSTIME),
            ([0, -1], 0),
        ],
    );
    let (setting, mut previous) = ([interval, value], [[0i64; 2]; 2]);
    let result = run_syscall!(
        system,
        SYS_timerfd_settime,
        descriptor,
        flags,
        &raw const setting,
        &raw mut previous
    );
    if result == 0 && flags == TFD_TIMER_ABSTIME {
        // Linux expires even a past timer from an interrupt.
        let mut entry = pollfd { fd: descriptor as i32, events: POLLIN, revents: 0 };
        assert_eq!(run_syscall!(system, SYS_poll, &raw mut entry, 1, 10_000), 1);
    }
    format!(
        "timerfd_settime({descriptor}, {setting:?}) = {result}, previous {:?} {}",
        previous[0],
        previous[1] != [0, 0]
    )
}

pub fn poll_descriptors(system: &mut dyn System, random: &mut Rng) -> String {
    if random.bool() {
        return format!(
            "poll = {:x?}",
            DESCRIPTORS.map(|descriptor| system.poll_descriptor(descriptor)).collect::<Vec<_>>()
        );
    }
    let requests: [u64; 3] =
        std::array::from_fn(|_| 1 << random.i64(DESCRIPTORS) | 1 << random.i64(DESCRIPTORS));
    let (mut sets, mut timeout) = (requests, [0i64; 2]);
    let result = run_syscall!(
        system,
        SYS_pselect6,
        DESCRIPTORS.end,
        &raw mut sets[0],
        &raw mut sets[1],
        &raw mut sets[2],
        &raw mut timeout
    );
    format!("pselect6({requests:x?}) = {result} {sets:x?}")
}

fn use_epoll_with_modes(system: &mut dyn System, random: &mut Rng, modes: &[i32]) -> String {
    let first_candidate = random.i64(DESCRIPTORS);
    let mut candidates = (first_candidate..DESCRIPTORS.end).chain(DESCRIPTORS);
    let is_epoll = |descriptor: &i64| {
        system
            .read_link(&format!("/proc/self/fd/{descriptor}"))
            .is_ok_and(|target| target == b"anon_inode:[eventpoll]")
    };
    let Some(epoll) = candidates.find(is_epoll) else {
        return format!("epoll_create1() = {}", run_syscall!(system, SYS_epoll_create1, 0));
    };
    if random.bool() {
        return format!("epoll_wait({epoll}) = {:x?}", system.poll_epoll(epoll));
    }
    let operation =
        choose_value(random, &[EPOLL_CTL_ADD, EPOLL_CTL_ADD, EPOLL_CTL_MOD, EPOLL_CTL_DEL]);
    let descriptor = random.i64(DESCRIPTORS);
    let events =
        choose_value(random, &[EPOLLIN, EPOLLIN | EPOLLRDHUP, EPOLLOUT, EPOLLIN | EPOLLOUT, 0])
            | choose_value(random, modes);
    format!(
        "epoll_ctl({epoll}, {operation}, {descriptor}, {events:#x}) = {}",
        system.control_epoll(epoll, operation, descriptor, events)
    )
}

pub fn use_epoll(system: &mut dyn System, random: &mut Rng) -> String {
    use_epoll_with_modes(system, random, &[0, EPOLLET, EPOLLET, EPOLLONESHOT])
}

/// Linux also reports an edge for a socket when it frees a sent buffer or processes an
/// acknowledgement, so the edges of sockets are not comparable.
pub fn use_level_triggered_epoll(system: &mut dyn System, random: &mut Rng) -> String {
    use_epoll_with_modes(system, random, &[0, 0, EPOLLONESHOT])
}
