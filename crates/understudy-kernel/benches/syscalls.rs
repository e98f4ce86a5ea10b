//! Times the hot syscalls and the encoding of the state, without the runtime's trap.
//!
//! Run with `cargo bench -p understudy-kernel`.

#[path = "../tests/support/mod.rs"]
#[macro_use]
#[expect(dead_code, reason = "the tests use the rest")]
mod support;

use std::time::Instant;

use libc::*;
use support::machine::Machine;
use support::system::System;
use understudy_protocol::files::FileKind;
use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::log::Event;
use understudy_protocol::program::{Port, ProgramSpec, Transport};

const PORT: Port = Port { transport: Transport::Udp, number: 7777 };
const PLAYER_COUNT: u32 = 64;
const ROUND_COUNT: usize = 9;

/// Prints the best and the median time of one call of `operation`, over several rounds.
fn report_time(name: &str, call_count: u32, mut operation: impl FnMut(u32)) {
    let mut times = [(); ROUND_COUNT].map(|()| {
        let start = Instant::now();
        (0..call_count).for_each(&mut operation);
        start.elapsed() / call_count
    });
    times.sort();
    println!("{name:<58} best {:>9.1?}  median {:>9.1?}", times[0], times[ROUND_COUNT / 2]);
}

fn report_restore_time(description: &str, machine: &mut Machine) {
    let name = format!("encode and decode {} bytes, {description}", machine.restore_kernel());
    report_time(&name, 100, |_| {
        machine.restore_kernel();
    });
}

fn main() {
    let mut machine =
        Machine::new(&ProgramSpec { ports: vec![PORT], ..ProgramSpec::new("/server", Vec::new()) });
    let socket = run_syscall!(machine, SYS_socket, AF_INET, SOCK_DGRAM, 0);
    assert_eq!(machine.apply_address(SYS_bind, socket, ([0; 4], PORT.number).into()), 0);
    for player in (0..PLAYER_COUNT).map(PlayerIndex) {
        machine.apply_event(Event::Join { player, port: PORT, identity: &[] });
    }
    report_restore_time("64 players", &mut machine);

    let (mut buffer, mut address, mut length) = ([0u8; 400], [0u8; 16], 16);
    report_time("input event and recvfrom, 32 bytes", 20_000, |index| {
        machine.apply_event(Event::Input {
            player: PlayerIndex(index % PLAYER_COUNT),
            payload: &[0; 32],
        });
        assert_eq!(
            run_syscall!(
                machine,
                SYS_recvfrom,
                socket,
                buffer.as_mut_ptr(),
                400,
                0,
                address.as_mut_ptr(),
                &raw mut length
            ),
            32
        );
    });
    report_time("sendto, 400 bytes", 20_000, |_| {
        machine.guest.encoded_outputs.clear();
        assert_eq!(
            run_syscall!(
                machine,
                SYS_sendto,
                socket,
                buffer.as_ptr(),
                400,
                0,
                address.as_ptr(),
                16
            ),
            400
        );
    });

    machine.apply_event(Event::Input { player: PlayerIndex(0), payload: &[] });
    report_time("pselect6, 1 descriptor", 20_000, |_| {
        let mut set = 1u64 << socket;
        assert_eq!(run_syscall!(machine, SYS_pselect6, socket + 1, &raw mut set, 0, 0, 0), 1);
    });

    for index in 0..200 {
        let path = format!("/usr/share/game/assets/texture-{index}.png");
        machine.add_host_file(&path, FileKind::Regular, &[0; 100]);
        let descriptor = machine.open_path(&path, O_RDONLY);
        assert_eq!(run_syscall!(machine, SYS_close, descriptor), 0);
    }
    report_restore_time("and 200 host files", &mut machine);

    let epoll = run_syscall!(machine, SYS_epoll_create1, 0);
    machine.control_epoll(epoll, EPOLL_CTL_ADD, socket, EPOLLIN);
    for idle_count in [0, 10_000] {
        for _ in 0..idle_count {
            let counter = run_syscall!(machine, SYS_eventfd2, 0, 0);
            machine.control_epoll(epoll, EPOLL_CTL_ADD, counter, EPOLLIN);
        }
        report_time(&format!("epoll_wait, 1 ready and {idle_count} idle"), 20_000, |_| {
            assert_eq!(
                run_syscall!(machine, SYS_epoll_wait, epoll, buffer.as_mut_ptr(), 8, -1i64),
                1
            );
        });
    }
}
