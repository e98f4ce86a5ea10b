//! Makes the ephemeral ports of Linux unique. A random one can equal that of another listener, of the peer,
//! or of a socket in `TIME_WAIT`, and a TCP connection then reaches another socket than intended.

use std::process::Command;

use understudy_testing::expect_success;

use crate::support::system::System;
use crate::{Linux, OPERATION_COUNT};

pub const FIRST_EPHEMERAL_PORT: u16 = 32_768;

/// The number of sequences for which one network namespace has enough ephemeral ports.
const SEQUENCES_PER_NAMESPACE: usize = (u16::MAX - FIRST_EPHEMERAL_PORT) as usize / OPERATION_COUNT;

/// Limits the ephemeral range to one unused port, for operation `operation_index` of the sequence `seed`.
/// Seeds must ascend from 0, whose first operation creates the first network namespace.
pub fn set_ephemeral_port(seed: u64, operation_index: usize) {
    let port_index = seed as usize % SEQUENCES_PER_NAMESPACE * OPERATION_COUNT + operation_index;
    if port_index == 0 {
        assert_eq!(run_syscall!(Linux, SYS_unshare, libc::CLONE_NEWNET), 0);
        expect_success(Command::new("ip").args(["link", "set", "lo", "up"]));
    }
    let port = FIRST_EPHEMERAL_PORT + port_index as u16;
    std::fs::write("/proc/sys/net/ipv4/ip_local_port_range", format!("{port} {port}")).unwrap();
}
