//! The read-only files of `/etc`, `/proc` and `/sys`, which are the same on every host.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use understudy_protocol::log::MachineVersion;

use super::data::FileData;
use super::node::{NodeId, NodeKind};
use super::process;
use super::system::SYSTEM_FILES;
use crate::buffers::Buffers;
use crate::context::Context;
use crate::failure::*;
use crate::guest::{ProcessFile, ProcessId, ThreadId};
use crate::identity::*;
use crate::net::interfaces::{INTERFACES, Interface};
use crate::open_file::FileId;

pub(super) enum Content {
    Text(&'static str),
    Computed(fn(&mut Context<'_>) -> String),
    /// The content for the process, or for the thread in whose directory the file is.
    Task(fn(&mut Context<'_>, ProcessId, Option<ThreadId>) -> SyscallResult<String>),
    /// The content for the process, also in the directory of a thread.
    Process(fn(&mut Context<'_>, ProcessId) -> SyscallResult<String>),
    /// One line about the network interface in whose directory the file is.
    Interface(fn(&Interface) -> String),
    Runtime(ProcessFile),
}

use Content::{Computed, Process, Runtime, Task, Text};

/// A read-only file whose content is produced when it is read.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct GeneratedFile {
    /// The index in [`iterate_files`].
    pub index: u16,
    /// The process in whose directory the file is, if any.
    pub process: ProcessId,
    pub thread: Option<ThreadId>,
}

/// Returns the directory, the name and the content of each file. Later machine versions only append files,
/// since the order decides the inode numbers.
pub(super) fn iterate_files() -> impl Iterator<Item = (&'static str, &'static str, &'static Content)>
{
    let first_files = FIRST_FILES.iter().map(|(path, content)| {
        let (directory, name) = path.rsplit_once('/').expect("the paths are absolute");
        (directory, name, content)
    });
    first_files.chain(SYSTEM_FILES.iter().flat_map(|(directories, files)| {
        directories.iter().flat_map(|&directory| {
            files.iter().map(move |(name, content)| (directory, *name, content))
        })
    }))
}

/// Returns the file `name` of `/proc/self/task/<thread>`, if it differs between threads.
pub(super) fn find_thread_file(
    name: &str,
    process: ProcessId,
    thread: ThreadId,
) -> Option<GeneratedFile> {
    let mut files = iterate_files();
    let index =
        files.position(|(_, other, content)| other == name && matches!(content, Task(_)))?;
    Some(GeneratedFile { index: index as u16, process, thread: Some(thread) })
}

pub(super) const CPU_RANGE: Content = Computed(|_| format_cpu_range() + "\n");

pub(super) const FIRST_FILE_COUNT: u16 = FIRST_FILES.len() as u16;

/// The files of the first machine version.
const FIRST_FILES: &[(&str, Content)] = &[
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
    ("/proc/cpuinfo", Computed(format_processors)),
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
    ("/proc/self/stat", Task(process::format_statistics)),
    ("/proc/self/statm", Process(process::format_page_counts)),
    ("/proc/self/status", Task(process::format_status)),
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

fn format_processors(context: &mut Context<'_>) -> String {
    if context.kernel.machine_version > MachineVersion::First {
        let text = context
            .guest
            .read_process_file(context.kernel.process.get_selected_id(), ProcessFile::Processor);
        return String::from_utf8_lossy(&text).into_owned();
    }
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
    format_uuid(bytes)
}

/// Returns an identifier that is random for each match, and constant within it.
pub(super) fn format_boot_id(context: &mut Context<'_>) -> String {
    let bytes = context.kernel.boot_id.get_or_insert_with(|| {
        let mut bytes = [0; 16];
        context.guest.fill_random(&mut bytes);
        bytes
    });
    format_uuid(*bytes)
}

fn format_uuid(mut bytes: [u8; 16]) -> String {
    // The version and the variant of a random UUID.
    bytes[6] = bytes[6] & 0x0f | 0x40;
    bytes[8] = bytes[8] & 0x3f | 0x80;
    let digits = format!("{:032x}", u128::from_be_bytes(bytes));
    [0..8, 8..12, 12..16, 16..20, 20..32].map(|range| &digits[range]).join("-") + "\n"
}

impl GeneratedFile {
    /// Returns the directory and the content.
    fn get_definition(self) -> (&'static str, &'static Content) {
        let mut files = iterate_files();
        let (directory, _, content) = files.nth(self.index.into()).expect("the index is in range");
        (directory, content)
    }
}

impl Context<'_> {
    fn generate_content(&mut self, file: GeneratedFile) -> SyscallResult<Vec<u8>> {
        let (directory, content) = file.get_definition();
        Ok(match *content {
            Text(text) => text.into(),
            Computed(compute) => compute(self).into(),
            Task(compute) => compute(self, file.process, file.thread)?.into(),
            Process(compute) => compute(self, file.process)?.into(),
            Content::Interface(compute) => {
                let interface = INTERFACES.iter().find(|it| directory.ends_with(it.name));
                (compute(interface.ok_or(ENODEV)?) + "\n").into()
            }
            Runtime(kind) => self.guest.read_process_file(file.process, kind),
        })
    }

    /// Turns node `id` into an ordinary file of root if it is a generated file in the `/etc` of an image, since
    /// root can change those in a container.
    pub(super) fn store_generated_file(&mut self, id: NodeId) -> SyscallResult<()> {
        let file_system = &self.kernel.file_system;
        let NodeKind::Generated(file) = file_system.nodes[id].kind else { return Ok(()) };
        if !file_system.has_image || file.get_definition().0 != "/etc" {
            return Ok(());
        }
        let content = self.generate_content(file)?;
        let file_system = &mut self.kernel.file_system;
        file_system.nodes[id].kind = NodeKind::Regular(FileData::default());
        if file_system.write_data(self.guest, id, 0, &content).is_ok() {
            let node = &mut file_system.nodes[id];
            (node.permissions, node.is_protected, node.is_written) = (0o644, false, false);
        } else {
            // At the memory limit the file stays readable.
            file_system.get_data_mut(id).set_size(self.guest, 0);
            file_system.nodes[id].kind = NodeKind::Generated(file);
        }
        Ok(())
    }

    /// Returns the size that `stat` reports, which is 0 in `/proc` and `/sys`.
    pub(super) fn get_generated_size(&mut self, file: GeneratedFile) -> u64 {
        match file.get_definition() {
            ("/etc", _) => self.generate_content(file).map_or(0, |bytes| bytes.len() as u64),
            _ => 0,
        }
    }

    /// Reads from a copy of the content, which a read at offset 0 renews.
    pub fn read_generated_file(
        &mut self,
        id: FileId,
        file: GeneratedFile,
        mut buffers: Buffers,
        offset: Option<u64>,
    ) -> SyscallResult {
        self.transfer_at_offset(id, offset, |context, start| {
            if start == 0 || context.kernel.files[id].get_node_file().buffer.is_empty() {
                context.kernel.files[id].get_node_file().buffer =
                    ByteBuf::from(context.generate_content(file)?);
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
