//! A datagram in one buffer takes a short path, which must not differ from that of an `iovec` array.

use libc::*;

use crate::*;

/// `struct msghdr`.
type Header = [u64; 7];

/// Echoes random datagrams with `vector_count` buffers each, and returns all that the program and the
/// players can observe.
fn echo_datagrams(ip: &str, seed: u64, vector_count: u64) -> Vec<Vec<u8>> {
    let (mut machine, mut random) = (create_machine(), fastrand::Rng::with_seed(seed));
    let socket = machine.open_server(ip, UDP_PORT, SOCK_NONBLOCK);
    (0..3).for_each(|index| machine.join_player(PlayerIndex(index), UDP_PORT));
    let mut observations = Vec::new();
    for round in 0..300 {
        let payload = vec![random.u8(..); random.usize(..40)];
        machine.send_input(PlayerIndex(random.u32(..3)), &payload);
        if round == 150 {
            machine.apply_event(Event::Leave { player: PLAYER });
        }
        let (mut name, mut buffer) = ([0xee_u8; 32], [0xee_u8; 48]);
        let address = if random.u8(..20) == 0 { 1 } else { buffer.as_mut_ptr() as u64 };
        let vectors = [[address, random.u64(..48)], [0, 0]];
        let name_address = [0, 1, name.as_mut_ptr() as u64][random.usize(..20).min(2)];
        let name_length = [0, 8, 16, 28, u32::MAX.into(), 32][random.usize(..15).min(5)];
        let mut header: Header =
            [name_address, name_length, vectors.as_ptr() as u64, vector_count, 0, 0, 0xee];
        let flags = [MSG_PEEK, MSG_TRUNC, MSG_ERRQUEUE, 0][random.usize(..12).min(3)];
        let received = run_syscall!(machine, SYS_recvmsg, socket, &raw mut header, flags);
        if random.u8(..10) == 0 {
            name[random.usize(..16)] ^= 1 << random.u8(..8);
        }
        let flags = [MSG_MORE, MSG_OOB, 0][random.usize(..20).min(2)];
        let sent = run_syscall!(machine, SYS_sendmsg, socket, &raw const header, flags);
        machine.kernel.finish_step(&mut machine.guest);
        let results = format!("{received} {sent} {} {} {}", header[1], header[5], header[6]);
        let outputs = std::mem::take(&mut machine.guest.encoded_outputs);
        observations.push([results.as_bytes(), &name, &buffer, &outputs].concat());
    }
    observations
}

#[test]
fn one_buffer_has_the_effect_of_an_array() {
    for (seed, ip) in (0..).zip(["0.0.0.0", "127.0.0.1", "::", "::1"].repeat(4)) {
        let (actual, expected) = (echo_datagrams(ip, seed, 1), echo_datagrams(ip, seed, 2));
        for (round, (actual, expected)) in actual.iter().zip(&expected).enumerate() {
            assert_eq!(actual, expected, "{ip}, seed {seed}, round {round}");
        }
        let is_echo =
            |it: &&Vec<u8>| !it.starts_with(b"-") && !it.windows(2).take(4).any(|it| it == b" -");
        assert!(actual.iter().filter(is_echo).count() > 100);
    }
}
