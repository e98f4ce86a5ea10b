//! Operations on non-blocking loopback and Unix sockets. Transfers never fill a buffer.

use std::net::SocketAddr;

use fastrand::Rng;
use libc::*;

use crate::ports::FIRST_EPHEMERAL_PORT;
use crate::support::system::System;
use crate::{DESCRIPTORS, choose_value, generate_bytes, summarize_bytes};

/// Replaces an ephemeral port, which differs between the kernels.
fn normalize_address(address: Option<SocketAddr>) -> Option<SocketAddr> {
    address.map(|address| SocketAddr::new(address.ip(), address.port().min(FIRST_EPHEMERAL_PORT)))
}

pub fn get_option(system: &mut dyn System, descriptor: i64, level: i32, name: i32) -> (i64, i32) {
    let (mut value, mut length) = (0, 4);
    (
        run_syscall!(
            system,
            SYS_getsockopt,
            descriptor,
            level,
            name,
            &raw mut value,
            &raw mut length
        ),
        value,
    )
}

fn create_ip_socket(system: &mut dyn System, random: &mut Rng, kind: i32) -> (i64, String) {
    let (family, is_ipv6_only) =
        choose_value(random, &[(AF_INET, 0), (AF_INET, 0), (AF_INET6, 0), (AF_INET6, 1)]);
    let descriptor = run_syscall!(system, SYS_socket, family, kind | SOCK_NONBLOCK, 0);
    let result = system.set_option(descriptor, IPPROTO_IPV6, IPV6_V6ONLY, is_ipv6_only);
    (descriptor, format!("socket({family}) = {descriptor}, IPV6_V6ONLY({is_ipv6_only}) = {result}"))
}

/// Returns an address of the family of `descriptor`.
fn choose_address(
    system: &mut dyn System,
    random: &mut Rng,
    descriptor: i64,
    port: u16,
) -> SocketAddr {
    let ips = match get_option(system, descriptor, SOL_SOCKET, SO_DOMAIN).1 {
        AF_INET => ["127.0.0.1", "127.0.0.1", "0.0.0.0", "127.0.0.2"],
        _ => ["::1", "::", "::", "::ffff:127.0.0.1"],
    };
    SocketAddr::new(choose_value(random, &ips).parse().unwrap(), port)
}

pub fn create_udp_socket(system: &mut dyn System, random: &mut Rng) -> String {
    create_ip_socket(system, random, SOCK_DGRAM).1
}

pub fn address_udp_socket(system: &mut dyn System, random: &mut Rng) -> String {
    let (descriptor, port) = (random.i64(DESCRIPTORS), random.u16(7000..7002));
    let mut address = choose_address(system, random, descriptor, port);
    let is_connected = system.query_address(SYS_getpeername, descriptor).0 == 0;
    let choice = random.u8(..8);
    if choice >= 3 && address.ip().is_unspecified() {
        address.set_ip(if address.is_ipv4() { "127.0.0.1" } else { "::1" }.parse().unwrap());
    }
    // Linux keeps the source address of the first connection, and has family-specific errors for a
    // destination that a bound IPv6 socket cannot reach.
    let local = system.query_address(SYS_getsockname, descriptor).1;
    let is_other_family = local.is_some_and(|local| {
        !local.ip().is_unspecified()
            && local.ip().to_canonical().is_ipv4() != address.ip().to_canonical().is_ipv4()
    });
    let (name, result) = match choice {
        0..3 => ("bind", system.apply_address(SYS_bind, descriptor, address)),
        _ if is_other_family => ("nothing", 0),
        3 if !is_connected => ("connect", system.apply_address(SYS_connect, descriptor, address)),
        _ => ("sendto", system.send_to(descriptor, &generate_bytes(random, &[0, 1, 50]), address)),
    };
    format!("{name}({descriptor}, {address}) = {result}")
}

pub fn create_tcp_socket(system: &mut dyn System, random: &mut Rng) -> String {
    let (descriptor, description) = create_ip_socket(system, random, SOCK_STREAM);
    // Nagle's algorithm would make the arrival of data depend on timing.
    system.set_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
    description
}

/// Listens on an ephemeral port, since Linux keeps the port of a closed connection reserved.
pub fn address_tcp_socket(system: &mut dyn System, random: &mut Rng) -> String {
    let descriptor = random.i64(DESCRIPTORS);
    let listeners: Vec<i64> = DESCRIPTORS
        .filter(|&other| get_option(system, other, SOL_SOCKET, SO_ACCEPTCONN).1 == 1)
        .collect();
    let is_unbound = system
        .query_address(SYS_getsockname, descriptor)
        .1
        .is_some_and(|address| address.port() == 0);
    if listeners.is_empty() || random.u8(..12) == 0 && is_unbound {
        let address = choose_address(system, random, descriptor, 0);
        let results = is_unbound.then(|| {
            [
                system.apply_address(SYS_bind, descriptor, address),
                run_syscall!(system, SYS_listen, descriptor, 128),
            ]
        });
        return format!("bind and listen({descriptor}, {address}) = {results:?}");
    }
    let listener = choose_value(random, &listeners);
    if !is_unbound && random.u8(..4) != 0 {
        let (result, address) = system.query_address(SYS_accept4, listener);
        return format!("accept4({listener}) = {result} {:?}", normalize_address(address));
    }
    let port = system.query_address(SYS_getsockname, listener).1.unwrap().port();
    let address = choose_address(system, random, descriptor, port);
    let is_reusable = is_unbound
        || listeners.contains(&descriptor)
        || system.query_address(SYS_getpeername, descriptor).0 == 0;
    let result = is_reusable.then(|| system.apply_address(SYS_connect, descriptor, address));
    format!("connect({descriptor}, {}, port of {listener}) = {result:?}", address.ip())
}

pub fn create_unix_socket(system: &mut dyn System, random: &mut Rng) -> String {
    let kind = choose_value(random, &[SOCK_STREAM, SOCK_STREAM, SOCK_DGRAM, SOCK_SEQPACKET])
        | SOCK_NONBLOCK;
    let mut pair = [0i32; 2];
    let result = match random.u8(..3) {
        0 => run_syscall!(system, SYS_socketpair, AF_UNIX, kind, 0, pair.as_mut_ptr()),
        _ => run_syscall!(system, SYS_socket, AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0),
    };
    format!("socket({kind:#x}) = {result} {pair:?}")
}

pub fn address_unix_socket(system: &mut dyn System, random: &mut Rng) -> String {
    let descriptor = random.i64(DESCRIPTORS);
    let name = choose_value(random, &["s", "s", "\0s", "a"]);
    let mut address = [0; 110];
    address[0] = AF_UNIX as u8;
    address[2..][..name.len()].copy_from_slice(name.as_bytes());
    let mut length = 2 + name.len();
    let is_unnamed = {
        let (mut buffer, mut length) = ([0u8; 110], 110);
        run_syscall!(system, SYS_getsockname, descriptor, buffer.as_mut_ptr(), &raw mut length) == 0
            && length == 2
    };
    let is_stream = get_option(system, descriptor, SOL_SOCKET, SO_TYPE).1 == SOCK_STREAM;
    let is_connected = system.query_address(SYS_getpeername, descriptor).0 == 0;
    let (operation, result) = match random.u8(..10) {
        0 | 1 if is_unnamed && !is_connected => {
            ("bind", run_syscall!(system, SYS_bind, descriptor, address.as_ptr(), length))
        }
        2 | 3 => ("listen", run_syscall!(system, SYS_listen, descriptor, 128)),
        4 | 5 if is_stream => {
            ("connect", run_syscall!(system, SYS_connect, descriptor, address.as_ptr(), length))
        }
        6 => ("unlink", run_syscall!(system, SYS_unlink, c"s".as_ptr())),
        choice => {
            length = address.len();
            let number = if choice == 7 { SYS_getpeername } else { SYS_accept4 };
            (
                "getpeername or accept4",
                system.run_syscall(
                    number,
                    pack_arguments!(
                        descriptor,
                        address.as_mut_ptr(),
                        &raw mut length,
                        SOCK_NONBLOCK
                    ),
                ),
            )
        }
    };
    format!(
        "{operation}({descriptor}, {:?}) = {result}",
        result.ge(&0).then(|| &address[..length.min(8)])
    )
}

pub fn transfer_message(system: &mut dyn System, random: &mut Rng) -> String {
    let descriptor = random.i64(DESCRIPTORS);
    if random.bool() {
        let bytes = generate_bytes(random, &[1, 10, 100]);
        return format!(
            "write({descriptor}, {}) = {}",
            bytes.len(),
            system.write_bytes(descriptor, &bytes)
        );
    }
    let (capacity, flags) = (
        choose_value(random, &[5, 1000]),
        choose_value(random, &[0, 0, MSG_PEEK, MSG_TRUNC, MSG_WAITALL]),
    );
    let (result, bytes, source) = system.receive_from(descriptor, capacity, flags);
    format!(
        "recvfrom({descriptor}, {capacity}, {flags:#x}) = {result} {:?} {:?}",
        summarize_bytes(bytes),
        normalize_address(source)
    )
}

pub fn control_socket(system: &mut dyn System, random: &mut Rng) -> String {
    let descriptor = random.i64(DESCRIPTORS);
    let is_connected = system.query_address(SYS_getpeername, descriptor).0 == 0;
    match random.u8(..6) {
        0 if is_connected => {
            // Whether TCP accepts data after `SHUT_RD` depends on the state of the connection.
            let is_tcp = get_option(system, descriptor, SOL_SOCKET, SO_PROTOCOL).1 == IPPROTO_TCP;
            let direction = if is_tcp { SHUT_WR } else { random.i32(SHUT_RD..=SHUT_RDWR) };
            format!(
                "shutdown({descriptor}, {direction}) = {}",
                run_syscall!(system, SYS_shutdown, descriptor, direction)
            )
        }
        1 if is_connected => {
            let mut byte_count = 0;
            format!(
                "FIONREAD({descriptor}) = {} {byte_count}",
                run_syscall!(system, SYS_ioctl, descriptor, FIONREAD, &raw mut byte_count)
            )
        }
        2 if is_connected => {
            let addresses = [SYS_getsockname, SYS_getpeername]
                .map(|number| normalize_address(system.query_address(number, descriptor).1));
            format!("addresses({descriptor}) = {addresses:?}")
        }
        3 => {
            let (level, name) = choose_value(
                random,
                &[
                    (SOL_SOCKET, SO_KEEPALIVE),
                    (SOL_SOCKET, SO_BROADCAST),
                    (IPPROTO_IP, IP_TTL),
                    (IPPROTO_TCP, TCP_KEEPIDLE),
                ],
            );
            let result = system.set_option(descriptor, level, name, 100);
            format!(
                "setsockopt({descriptor}, {level}, {name}) = {result}, {:?}",
                (result == 0).then(|| get_option(system, descriptor, level, name))
            )
        }
        _ => {
            let name =
                choose_value(random, &[SO_ERROR, SO_ERROR, SO_TYPE, SO_PROTOCOL, SO_KEEPALIVE]);
            format!(
                "getsockopt({descriptor}, {name}) = {:?}, connected {is_connected}",
                get_option(system, descriptor, SOL_SOCKET, name)
            )
        }
    }
}
