//! The read-only files of `/etc`, `/proc` and `/sys`, which are the same on every host.

use serde_bytes::ByteBuf;

use super::process;
use crate::buffers::Buffers;
use crate::context::Context;
use crate::failure::*;
use crate::guest::ProcessFile;
use crate::identity::*;
use crate::open_file::FileId;

pub(super) enum Content {
    Text(&'static str),
    Computed(fn(&mut Context<'_>) -> String),
    Runtime(ProcessFile),
}

use Content::{Computed, Runtime, Text};

pub(super) const PLAYER_FILE_PATH: &str = "/proc/net/players";

const CPU_RANGE: Content = Computed(|_| format_cpu_range() + "\n");

/// Nodes refer to these by index, so a change here changes the snapshot format.
pub(super) const GENERATED_FILES: &[(&str, Content)] = &[
    ("/etc/passwd", Computed(|_| format_users())),
    (
        "/etc/group",
        Computed(|_| format!("root:x:0:\n{USER_NAME}:x:{GROUP_ID}:\nnogroup:x:65534:\n")),
    ),
    ("/etc/hostname", Computed(|_| format!("{HOST_NAME}\n"))),
    ("/etc/hosts", Computed(|_| format_hosts())),
    ("/etc/host.conf", Text("multi on\n")),
    (
        "/etc/nsswitch.conf",
        Text(
            "passwd: files\ngroup: files\nhosts: files dns\nnetworks: files\nprotocols: files\nservices: files\n",
        ),
    ),
    ("/etc/resolv.conf", Computed(format_resolver_configuration)),
    ("/proc/cpuinfo", Computed(|_| format_processors())),
    ("/proc/filesystems", Text("nodev\ttmpfs\nnodev\tproc\nnodev\tsysfs\n")),
    ("/proc/loadavg", Computed(|_| format!("0.00 0.00 0.00 1/1 {PROCESS_ID}\n"))),
    ("/proc/meminfo", Computed(process::format_memory)),
    ("/proc/stat", Computed(process::format_system_statistics)),
    (
        "/proc/uptime",
        Computed(|context| format!("{}.00 0.00\n", context.guest.get_time().0 / 1_000_000_000)),
    ),
    ("/proc/version", Computed(|_| format!("Linux version {KERNEL_RELEASE} #1 SMP\n"))),
    ("/proc/net/if_inet6", Computed(|_| crate::net::interfaces::format_ipv6_addresses())),
    ("/proc/self/auxv", Runtime(ProcessFile::AuxiliaryVector)),
    ("/proc/self/cgroup", Text("0::/\n")),
    ("/proc/self/cmdline", Runtime(ProcessFile::CommandLine)),
    ("/proc/self/environ", Runtime(ProcessFile::Environment)),
    ("/proc/self/limits", Runtime(ProcessFile::Limits)),
    ("/proc/self/maps", Runtime(ProcessFile::Maps)),
    ("/proc/self/mountinfo", Text("1 1 0:1 / / rw - tmpfs tmpfs rw\n")),
    ("/proc/self/mounts", Text("tmpfs / tmpfs rw 0 0\n")),
    ("/proc/self/smaps", Runtime(ProcessFile::DetailedMaps)),
    ("/proc/self/stat", Computed(process::format_statistics)),
    ("/proc/self/statm", Computed(process::format_page_counts)),
    ("/proc/self/status", Computed(process::format_status)),
    ("/proc/sys/fs/file-max", Computed(|_| format!("{MAX_DESCRIPTOR_COUNT}\n"))),
    ("/proc/sys/kernel/hostname", Computed(|_| format!("{HOST_NAME}\n"))),
    ("/proc/sys/kernel/ngroups_max", Text("65536\n")),
    ("/proc/sys/kernel/osrelease", Computed(|_| format!("{KERNEL_RELEASE}\n"))),
    ("/proc/sys/kernel/ostype", Text("Linux\n")),
    ("/proc/sys/kernel/pid_max", Text("4194304\n")),
    ("/proc/sys/kernel/random/uuid", Computed(generate_uuid)),
    ("/proc/sys/net/core/somaxconn", Text("4096\n")),
    ("/proc/sys/vm/max_map_count", Text("65530\n")),
    ("/proc/sys/vm/overcommit_memory", Text("1\n")),
    ("/sys/devices/system/cpu/online", CPU_RANGE),
    ("/sys/devices/system/cpu/possible", CPU_RANGE),
    ("/sys/devices/system/cpu/present", CPU_RANGE),
    ("/sys/kernel/mm/transparent_hugepage/enabled", Text("always madvise [never]\n")),
    (
        PLAYER_FILE_PATH,
        Computed(|context| context.kernel.network.player_addresses.format_players()),
    ),
];

pub(super) fn format_cpu_range() -> String {
    match CPU_COUNT - 1 {
        0 => "0".to_owned(),
        last => format!("0-{last}"),
    }
}

fn format_users() -> String {
    format!(
        "root:x:0:0:root:/root:/bin/sh\n\
         {USER_NAME}:x:{USER_ID}:{GROUP_ID}:{USER_NAME}:{HOME_DIRECTORY}:/bin/sh\n\
         nobody:x:65534:65534:nobody:/nonexistent:/usr/sbin/nologin\n"
    )
}

fn format_hosts() -> String {
    format!(
        "127.0.0.1 localhost\n::1 localhost ip6-localhost ip6-loopback\n{INTERFACE_IPV4} {HOST_NAME}\n"
    )
}

/// Without destinations nothing listens at the address, so a lookup is refused at once. With them, a
/// lookup outlasts the replacement of a gateway.
fn format_resolver_configuration(context: &mut Context<'_>) -> String {
    let options = match context.kernel.has_destinations() {
        true => "timeout:5 attempts:3",
        false => "timeout:1 attempts:1",
    };
    format!("nameserver 127.0.0.1\noptions {options}\n")
}

fn format_processors() -> String {
    let format_processor = |index| {
        format!(
            "processor\t: {index}\nmodel name\t: x86-64\ncpu MHz\t\t: 1000.000\nphysical id\t: 0\n\
             siblings\t: {CPU_COUNT}\ncore id\t\t: {index}\ncpu cores\t: {CPU_COUNT}\n\
             flags\t\t: fpu tsc cx8 cmov mmx fxsr sse sse2 lm\n\n"
        )
    };
    (0..CPU_COUNT).map(format_processor).collect()
}

fn generate_uuid(context: &mut Context<'_>) -> String {
    let mut bytes = [0; 16];
    context.guest.fill_random(&mut bytes);
    // The version and the variant of a random UUID.
    bytes[6] = bytes[6] & 0x0f | 0x40;
    bytes[8] = bytes[8] & 0x3f | 0x80;
    let digits = format!("{:032x}", u128::from_be_bytes(bytes));
    [0..8, 8..12, 12..16, 16..20, 20..32].map(|range| &digits[range]).join("-") + "\n"
}

impl Context<'_> {
    fn generate_content(&mut self, index: u8) -> Vec<u8> {
        match GENERATED_FILES[usize::from(index)].1 {
            Text(text) => text.into(),
            Computed(compute) => compute(self).into(),
            Runtime(file) => self.guest.read_process_file(file),
        }
    }

    /// Returns the size that `stat` reports, which is 0 in `/proc` and `/sys`.
    pub(super) fn get_generated_size(&mut self, index: u8) -> u64 {
        let has_size = GENERATED_FILES[usize::from(index)].0.starts_with("/etc/");
        if has_size { self.generate_content(index).len() as u64 } else { 0 }
    }

    /// Reads from a copy of the content, which a read at offset 0 renews.
    pub fn read_generated_file(
        &mut self,
        id: FileId,
        index: u8,
        mut buffers: Buffers,
        offset: Option<u64>,
    ) -> SyscallResult {
        self.transfer_at_offset(id, offset, |context, start| {
            if start == 0 || context.kernel.files[id].get_node_file().buffer.is_empty() {
                context.kernel.files[id].get_node_file().buffer =
                    ByteBuf::from(context.generate_content(index));
            }
            let remainder = context.kernel.files[id]
                .get_node_file()
                .buffer
                .get(start as usize..)
                .unwrap_or_default();
            let count = remainder.len().min(buffers.get_length());
            buffers.write_bytes(context.guest, &remainder[..count]).map(|()| count)
        })
    }
}
