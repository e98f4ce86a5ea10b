//! The parts of `/proc` that follow the state of the process.

use serde_bytes::ByteBuf;

use super::generated::format_cpu_range;
use super::node::{Node, NodeId, NodeKind};
use super::status::get_socket_inode;
use crate::context::Context;
use crate::identity::*;
use crate::kernel::Kernel;
use crate::open_file::{FileId, Object};

const PAGE_BYTES: u64 = 4096;
const NANOSECONDS_PER_CLOCK_TICK: u64 = 10_000_000;
const MAX_COMMAND_NAME_BYTES: usize = 15;

pub(super) fn get_command_name(context: &mut Context<'_>) -> String {
    let file_system = &context.kernel.file_system;
    let NodeKind::Symlink(path) = &file_system.nodes[file_system.executable_link].kind else {
        return String::new();
    };
    let name = path.rsplit(|&byte| byte == b'/').next().unwrap_or_default();
    String::from_utf8_lossy(&name[..name.len().min(MAX_COMMAND_NAME_BYTES)]).into_owned()
}

/// Returns `/proc/self/stat`, with its 52 fields.
pub(super) fn format_statistics(context: &mut Context<'_>) -> String {
    let statistics = context.guest.get_process_statistics();
    format!(
        "{PROCESS_ID} ({}) R {PARENT_PROCESS_ID} {PROCESS_ID} {PROCESS_ID} 0 -1 0 0 0 0 0 {} 0 0 0 20 0 {} 0 0 {} {} {} 0 0 {}{}\n",
        get_command_name(context),
        statistics.cpu_nanoseconds / NANOSECONDS_PER_CLOCK_TICK,
        statistics.thread_ids.len(),
        statistics.virtual_bytes,
        statistics.resident_bytes / PAGE_BYTES,
        u64::MAX,
        statistics.stack_start,
        " 0".repeat(24),
    )
}

/// Returns `/proc/self/statm`.
pub(super) fn format_page_counts(context: &mut Context<'_>) -> String {
    let statistics = context.guest.get_process_statistics();
    let resident_count = statistics.resident_bytes / PAGE_BYTES;
    format!("{} {resident_count} 0 0 0 {resident_count} 0\n", statistics.virtual_bytes / PAGE_BYTES)
}

/// Returns `/proc/self/status`.
pub(super) fn format_status(context: &mut Context<'_>) -> String {
    let statistics = context.guest.get_process_statistics();
    let (virtual_size, resident_size) =
        (statistics.virtual_bytes / 1024, statistics.resident_bytes / 1024);
    format!(
        "Name:\t{}\nState:\tR (running)\nTgid:\t{PROCESS_ID}\nPid:\t{PROCESS_ID}\nPPid:\t{PARENT_PROCESS_ID}\nTracerPid:\t0\n\
         Uid:\t{USER_ID}\t{USER_ID}\t{USER_ID}\t{USER_ID}\nGid:\t{GROUP_ID}\t{GROUP_ID}\t{GROUP_ID}\t{GROUP_ID}\n\
         VmPeak:\t{virtual_size} kB\nVmSize:\t{virtual_size} kB\nVmHWM:\t{resident_size} kB\nVmRSS:\t{resident_size} kB\n\
         Threads:\t{}\nCpus_allowed_list:\t{}\nMems_allowed_list:\t0\n",
        get_command_name(context),
        statistics.thread_ids.len(),
        format_cpu_range(),
    )
}

/// Returns `/proc/meminfo`.
pub(super) fn format_memory(context: &mut Context<'_>) -> String {
    let total = context.kernel.memory_bytes / 1024;
    let free = total.saturating_sub(context.guest.get_process_statistics().resident_bytes / 1024);
    let fields = [
        ("MemTotal", total),
        ("MemFree", free),
        ("MemAvailable", free),
        ("Buffers", 0),
        ("Cached", 0),
        ("SwapTotal", 0),
        ("SwapFree", 0),
    ];
    fields.map(|(name, kibibytes)| format!("{name}: {kibibytes} kB\n")).concat()
}

/// Returns `/proc/stat`.
pub(super) fn format_system_statistics(context: &mut Context<'_>) -> String {
    let uptime = context.guest.get_time().0;
    let busy_ticks =
        context.guest.get_process_statistics().cpu_nanoseconds / NANOSECONDS_PER_CLOCK_TICK;
    let idle_ticks = (uptime / NANOSECONDS_PER_CLOCK_TICK).saturating_sub(busy_ticks);
    let times = format!("{busy_ticks} 0 0 {idle_ticks} 0 0 0 0 0 0");
    let processors: String = (0..CPU_COUNT).map(|index| format!("cpu{index} {times}\n")).collect();
    let boot_time = context.guest.get_wall_time().0.saturating_sub(uptime) / 1_000_000_000;
    format!(
        "cpu  {times}\n{processors}ctxt 0\nbtime {boot_time}\nprocesses 1\nprocs_running 1\nprocs_blocked 0\n"
    )
}

impl Kernel {
    /// Returns the target of `/proc/self/fd/N` for file `id`.
    pub(super) fn describe_open_file(&self, id: FileId) -> Vec<u8> {
        match &self.files[id].object {
            Object::Node(file) => file.path.to_vec(),
            Object::Socket(_) => format!("socket:[{}]", get_socket_inode(id)).into(),
            Object::Epoll(_) => "anon_inode:[eventpoll]".into(),
            Object::EventCounter(_) => "anon_inode:[eventfd]".into(),
            Object::Timer(_) => "anon_inode:[timerfd]".into(),
            Object::Signals(_) => "anon_inode:[signalfd]".into(),
            Object::Inotify(_) => "anon_inode:inotify".into(),
        }
    }
}

impl Context<'_> {
    /// Removes the outdated entries of `/proc/self/fd` or `/proc/self/task`, and adds the missing
    /// ones: all of them, or only `name`. Other directories are left alone.
    pub(super) fn refresh_process_directory(&mut self, directory: NodeId, name: Option<&[u8]>) {
        let lists_descriptors = directory == self.kernel.file_system.descriptor_directory;
        let numbers: Vec<u32> = if lists_descriptors {
            self.kernel.descriptors.iterate_entries().map(|(descriptor, _)| descriptor).collect()
        } else if directory == self.kernel.file_system.task_directory {
            self.guest.get_process_statistics().thread_ids
        } else {
            return;
        };
        let parse_number = |name: &[u8]| str::from_utf8(name).ok()?.parse::<u32>().ok();
        let is_current = |name: &[u8]| {
            parse_number(name).is_some_and(|number| numbers.binary_search(&number).is_ok())
        };
        let entries = &mut self.kernel.file_system.get_directory_mut(directory).entries;
        let outdated: Vec<_> = entries.extract_if(.., |name, _| !is_current(name)).collect();
        for (_, id) in outdated {
            self.kernel.file_system.nodes[id].link_count -= 1;
            self.free_unused_node(id);
        }
        let file_system = &mut self.kernel.file_system;
        let requested_number = name.map(parse_number);
        for &number in numbers
            .iter()
            .filter(|&&number| requested_number.is_none_or(|requested| requested == Some(number)))
        {
            let name = number.to_string();
            if file_system.find_cached_entry(directory, name.as_bytes()).is_none() {
                // Threads share all state that is shown, so the directory of each is that of the process.
                let kind = if lists_descriptors {
                    NodeKind::DescriptorLink(number as i32)
                } else {
                    NodeKind::Symlink(ByteBuf::from(".."))
                };
                let node = Node::new(kind, 0o777, file_system.nodes[directory].modified);
                file_system.add_node(directory, name.as_bytes(), node);
            }
        }
    }
}
