//! The files of `/proc` and `/sys` that describe the hardware, the network and the limits of the machine.
//! The first machine version lacks them.

use super::generated::CPU_RANGE;
use super::generated::Content::{self, Computed, Interface, Text};
use crate::identity::{CPU_COUNT, MAX_DESCRIPTOR_COUNT};
use crate::net::interfaces::{self, INTERFACES};
use crate::net::tables;

const _: () = assert!(CPU_COUNT == 1, "the topology below has one CPU");

const ZERO: Content = Text("0\n");
const ONE: Content = Text("1\n");

/// The files that have the same content in each of the directories.
pub(super) type FileGroup = (&'static [&'static str], &'static [(&'static str, Content)]);

const INTERFACE_FILES: &[(&str, Content)] = &[
    ("addr_len", Text("6\n")),
    ("address", Interface(|it| it.hardware_address.map(|byte| format!("{byte:02x}")).join(":"))),
    ("carrier", ONE),
    // This file omits the flags that follow from the state of the link.
    ("flags", Interface(|it| format!("{:#x}", it.flags & !libc::IFF_RUNNING))),
    ("ifindex", Interface(|it| it.index.to_string())),
    ("iflink", Interface(|it| it.index.to_string())),
    ("mtu", Interface(|it| it.mtu.to_string())),
    ("operstate", Interface(|it| if it.broadcast.is_some() { "up" } else { "unknown" }.into())),
    ("type", Interface(|it| it.hardware_type.to_string())),
];

const _: () = assert!(INTERFACES.len() == 2, "the paths below name two interfaces");

/// The files of a cache that `cpuid` reports.
macro_rules! describe_cache {
    ($index:literal, $level:literal, $kind:literal, $size:literal, $way_count:literal) => {
        (
            &[concat!("/sys/devices/system/cpu/cpu0/cache/index", $index)],
            &[
                ("coherency_line_size", Text("64\n")),
                ("level", Text(concat!($level, "\n"))),
                ("shared_cpu_list", CPU_RANGE),
                ("shared_cpu_map", ONE),
                ("size", Text(concat!($size, "\n"))),
                ("type", Text(concat!($kind, "\n"))),
                ("ways_of_associativity", Text(concat!($way_count, "\n"))),
            ],
        )
    };
}

pub(super) const SYSTEM_FILES: &[FileGroup] = &[
    (
        &["/proc/net"],
        &[
            ("dev", Computed(|_| interfaces::format_devices())),
            ("ipv6_route", Computed(|_| interfaces::format_ipv6_routes())),
            (
                "players",
                Computed(|context| context.kernel.network.player_addresses.format_players()),
            ),
            ("route", Computed(|_| interfaces::format_ipv4_routes())),
            ("tcp", Computed(|context| tables::format_sockets(context.kernel, true, false))),
            ("tcp6", Computed(|context| tables::format_sockets(context.kernel, true, true))),
            ("udp", Computed(|context| tables::format_sockets(context.kernel, false, false))),
            ("udp6", Computed(|context| tables::format_sockets(context.kernel, false, true))),
        ],
    ),
    (&["/proc/self"], &[("oom_score", ZERO), ("oom_score_adj", ZERO)]),
    (
        &["/proc/sys/fs"],
        &[
            ("nr_open", Computed(|_| format!("{MAX_DESCRIPTOR_COUNT}\n"))),
            ("pipe-max-size", Computed(|_| format!("{}\n", crate::pipe::MAX_CAPACITY))),
        ],
    ),
    (&["/proc/sys/kernel"], &[("cap_last_cap", Text("40\n")), ("version", Text("#1 SMP\n"))]),
    (&["/proc/sys/kernel/random"], &[("boot_id", Computed(super::generated::format_boot_id))]),
    (
        &["/proc/sys/net/core"],
        &[
            ("rmem_default", Computed(|_| tables::format_default_buffer_size())),
            ("rmem_max", Computed(|_| tables::format_max_buffer_size())),
            ("wmem_default", Computed(|_| tables::format_default_buffer_size())),
            ("wmem_max", Computed(|_| tables::format_max_buffer_size())),
        ],
    ),
    (
        &["/proc/sys/net/ipv4"],
        &[
            ("ip_default_ttl", Text("64\n")),
            ("ip_forward", ZERO),
            ("ip_local_port_range", Computed(|_| tables::format_ephemeral_ports())),
            ("tcp_fastopen", ZERO),
        ],
    ),
    (
        &[
            "/proc/sys/net/ipv4/conf/all",
            "/proc/sys/net/ipv4/conf/default",
            "/proc/sys/net/ipv4/conf/eth0",
            "/proc/sys/net/ipv4/conf/lo",
        ],
        &[("forwarding", ZERO)],
    ),
    (&["/proc/sys/net/ipv6"], &[("bindv6only", ZERO)]),
    (
        &[
            "/proc/sys/net/ipv6/conf/all",
            "/proc/sys/net/ipv6/conf/default",
            "/proc/sys/net/ipv6/conf/eth0",
            "/proc/sys/net/ipv6/conf/lo",
        ],
        &[("disable_ipv6", ZERO), ("forwarding", ZERO)],
    ),
    (&["/sys/class/net/eth0", "/sys/class/net/lo"], INTERFACE_FILES),
    (&["/sys/devices/system/cpu"], &[("kernel_max", ZERO), ("offline", Text("\n"))]),
    (
        &["/sys/devices/system/cpu/cpu0/topology"],
        &[
            ("core_cpus", ONE),
            ("core_cpus_list", CPU_RANGE),
            ("core_id", ZERO),
            ("core_siblings", ONE),
            ("core_siblings_list", CPU_RANGE),
            ("package_cpus", ONE),
            ("package_cpus_list", CPU_RANGE),
            ("physical_package_id", ZERO),
            ("thread_siblings", ONE),
            ("thread_siblings_list", CPU_RANGE),
        ],
    ),
    describe_cache!(0, 1, "Data", "32K", 8),
    describe_cache!(1, 1, "Instruction", "32K", 8),
    describe_cache!(2, 2, "Unified", "512K", 8),
    describe_cache!(3, 3, "Unified", "32768K", 16),
];
