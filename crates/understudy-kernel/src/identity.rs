//! The facts about the machine and the user that a match sees on every host.

use std::net::{Ipv4Addr, Ipv6Addr};

use understudy_protocol::program::ProgramSpec;

/// The real, effective and saved user id.
pub const USER_ID: u32 = 1000;
/// The real, effective and saved group id.
pub const GROUP_ID: u32 = 1000;
/// The name of [`USER_ID`] and of [`GROUP_ID`].
pub const USER_NAME: &str = "match";
/// The home directory, which is empty at the start and is the default working directory.
pub const HOME_DIRECTORY: &str = "/home/match";
/// The id of the first process of a match without an image. All later ids are higher.
pub const PROCESS_ID: u32 = 100;
/// The process that adopts orphans. Without an image, it is the parent of the first one, outside the match.
pub const INIT_PROCESS_ID: u32 = 1;
/// The node name of `uname`.
pub const HOST_NAME: &str = "match";
/// The release of `uname`.
pub const KERNEL_RELEASE: &str = "6.1.0";
/// The number of online CPUs.
pub const CPU_COUNT: u32 = 1;
/// The hard limit and the initial soft limit of `RLIMIT_NOFILE`.
pub const MAX_DESCRIPTOR_COUNT: u32 = 65_536;
/// The IPv4 address of the interface `eth0`, at which players reach a wildcard socket.
pub const INTERFACE_IPV4: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 2);
/// The IPv6 address of the interface `eth0`.
pub const INTERFACE_IPV6: Ipv6Addr = Ipv6Addr::new(0xfd00, 0, 0, 0, 0, 0, 0, 2);

/// Returns the id of the first process of `program`. With an image, that is process 1, as in a container.
pub fn get_first_process_id(program: &ProgramSpec) -> u32 {
    if program.image.is_some() { INIT_PROCESS_ID } else { PROCESS_ID }
}
