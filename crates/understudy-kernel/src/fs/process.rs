//! The parts of `/proc` that follow the state of the process.

use serde_bytes::ByteBuf;
use understudy_protocol::log::MachineVersion;

use super::generated::{find_thread_file, format_cpu_range};
use super::node::{Node, NodeId, NodeKind};
use super::status::get_socket_inode;
use crate::buffers::{Buffers, Source};
use crate::context::Context;
use crate::failure::{Failure, SyscallResult};
use crate::guest::ThreadId;
use crate::identity::*;
use crate::kernel::Kernel;
use crate::open_file::{FileId, Object};

const PAGE_BYTES: u64 = 4096;
const NANOSECONDS_PER_CLOCK_TICK: u64 = 10_000_000;
const NO_CAPABILITIES: &str = "0000000000000000";

/// The files of a thread besides its name. Most show the state of the whole process.
const THREAD_FILES: [&str; 6] = ["cmdline", "fd", "maps", "stat", "statm", "status"];

fn get_thread_name(context: &mut Context<'_>, thread: ThreadId) -> SyscallResult<Vec<u8>> {
    let name = context.guest.find_thread_name(thread).ok_or(Failure::Errno(libc::ESRCH))?;
    Ok(name.iter().copied().take_while(|&byte| byte != 0).collect())
}

/// Returns the id and the name of `thread`, or of the process.
fn identify_task(
    context: &mut Context<'_>,
    thread: Option<ThreadId>,
) -> SyscallResult<(ThreadId, String)> {
    let name = match thread {
        Some(thread) => get_thread_name(context, thread)?,
        None => get_thread_name(context, PROCESS_ID).unwrap_or_default(),
    };
    Ok((thread.unwrap_or(PROCESS_ID), String::from_utf8_lossy(&name).into_owned()))
}

/// Returns `/proc/self/stat`, with its 52 fields.
pub(super) fn format_statistics(
    context: &mut Context<'_>,
    thread: Option<ThreadId>,
) -> SyscallResult<String> {
    let (id, name) = identify_task(context, thread)?;
    let statistics = context.guest.get_process_statistics();
    let cpu_nanoseconds =
        thread.map_or(statistics.cpu_nanoseconds, |id| context.guest.get_thread_cpu_time(id));
    let start_nanoseconds = match context.kernel.machine_version {
        MachineVersion::First => 0,
        _ => context.kernel.start_time.0,
    };
    Ok(format!(
        "{id} ({name}) R {PARENT_PROCESS_ID} {PROCESS_ID} {PROCESS_ID} 0 -1 0 0 0 0 0 {} 0 0 0 20 0 {} 0 {} {} {} {} 0 0 {}{}\n",
        cpu_nanoseconds / NANOSECONDS_PER_CLOCK_TICK,
        statistics.thread_ids.len(),
        start_nanoseconds / NANOSECONDS_PER_CLOCK_TICK,
        statistics.virtual_bytes,
        statistics.resident_bytes / PAGE_BYTES,
        u64::MAX,
        statistics.stack_start,
        " 0".repeat(24),
    ))
}

/// Returns `/proc/self/statm`.
pub(super) fn format_page_counts(context: &mut Context<'_>) -> String {
    let statistics = context.guest.get_process_statistics();
    let resident_count = statistics.resident_bytes / PAGE_BYTES;
    format!("{} {resident_count} 0 0 0 {resident_count} 0\n", statistics.virtual_bytes / PAGE_BYTES)
}

/// Returns `/proc/self/status`.
pub(super) fn format_status(
    context: &mut Context<'_>,
    thread: Option<ThreadId>,
) -> SyscallResult<String> {
    let (id, name) = identify_task(context, thread)?;
    let statistics = context.guest.get_process_statistics();
    let (virtual_size, resident_size) =
        (statistics.virtual_bytes / 1024, statistics.resident_bytes / 1024);
    let mut text = format!(
        "Name:\t{name}\nState:\tR (running)\nTgid:\t{PROCESS_ID}\nPid:\t{id}\nPPid:\t{PARENT_PROCESS_ID}\nTracerPid:\t0\n\
         Uid:\t{USER_ID}\t{USER_ID}\t{USER_ID}\t{USER_ID}\nGid:\t{GROUP_ID}\t{GROUP_ID}\t{GROUP_ID}\t{GROUP_ID}\n\
         VmPeak:\t{virtual_size} kB\nVmSize:\t{virtual_size} kB\nVmHWM:\t{resident_size} kB\nVmRSS:\t{resident_size} kB\n\
         Threads:\t{}\nCpus_allowed_list:\t{}\nMems_allowed_list:\t0\n",
        statistics.thread_ids.len(),
        format_cpu_range(),
    );
    if context.kernel.machine_version > MachineVersion::First {
        let (umask, table_size) =
            (context.kernel.file_system.umask, context.kernel.descriptors.get_end().max(64));
        text += &format!(
            "Umask:\t{umask:04o}\nFDSize:\t{}\nGroups:\t \nNSpid:\t{id}\nVmLck:\t0 kB\n\
             RssAnon:\t{resident_size} kB\nRssFile:\t0 kB\nRssShmem:\t0 kB\nVmData:\t{resident_size} kB\nVmSwap:\t0 kB\n\
             CapInh:\t{NO_CAPABILITIES}\nCapPrm:\t{NO_CAPABILITIES}\nCapEff:\t{NO_CAPABILITIES}\nSeccomp:\t0\n\
             Cpus_allowed:\t{:x}\nMems_allowed:\t1\nvoluntary_ctxt_switches:\t0\nnonvoluntary_ctxt_switches:\t0\n",
            table_size.next_power_of_two(),
            (1_u64 << CPU_COUNT) - 1,
        );
    }
    Ok(text)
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
    let later_fields = [
        ("Active", total - free),
        ("Inactive", 0),
        ("Dirty", 0),
        ("AnonPages", total - free),
        ("Shmem", 0),
        ("Slab", 0),
        ("SReclaimable", 0),
    ];
    let has_later_fields = context.kernel.machine_version > MachineVersion::First;
    (fields.iter().chain(later_fields.iter().filter(|_| has_later_fields)))
        .map(|(name, kibibytes)| format!("{name}: {kibibytes} kB\n"))
        .collect()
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
            Object::Node(file) if file.is_removed() => [&file.path[..], b" (deleted)"].concat(),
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
    pub fn read_thread_name(
        &mut self,
        id: FileId,
        thread: ThreadId,
        mut buffers: Buffers,
        offset: Option<u64>,
    ) -> SyscallResult {
        let line = [get_thread_name(self, thread)?, b"\n".to_vec()].concat();
        self.transfer_at_offset(id, offset, |context, start| {
            let remainder = line.get(start as usize..).unwrap_or_default();
            let count = remainder.len().min(buffers.get_length());
            buffers.write_bytes(context.guest, &remainder[..count]).map(|()| count)
        })
    }

    /// Keeps the first 15 bytes of `source`, and counts all as written.
    pub fn write_thread_name(&mut self, thread: ThreadId, mut source: Source<'_>) -> SyscallResult {
        let (mut name, length) = ([0; 16], source.get_length());
        source.read_bytes(self.guest, &mut name[..length.min(15)])?;
        *self.guest.find_thread_name(thread).ok_or(Failure::Errno(libc::ESRCH))? = name;
        Ok(length)
    }

    /// Removes the outdated entries of `/proc/self/fd` or `/proc/self/task`, and adds the missing
    /// ones: all of them, or only `name`. Other directories get the system files, if they lack them.
    pub(super) fn refresh_process_directory(&mut self, directory: NodeId, name: Option<&[u8]>) {
        let lists_descriptors = directory == self.kernel.file_system.descriptor_directory;
        let numbers: Vec<u32> = if lists_descriptors {
            self.kernel.descriptors.iterate_entries().map(|(descriptor, _)| descriptor).collect()
        } else if directory == self.kernel.file_system.task_directory {
            self.guest.get_process_statistics().thread_ids
        } else {
            let time = self.guest.get_wall_time();
            return self.kernel.file_system.complete_directory(directory, name, time);
        };
        let parse_number = |name: &[u8]| str::from_utf8(name).ok()?.parse::<u32>().ok();
        let is_current = |name: &[u8]| {
            parse_number(name).is_some_and(|number| numbers.binary_search(&number).is_ok())
        };
        self.remove_entries(directory, &|name| !is_current(name));
        let has_thread_files = self.kernel.machine_version > MachineVersion::First;
        let file_system = &mut self.kernel.file_system;
        let requested_number = name.map(parse_number);
        for &number in numbers
            .iter()
            .filter(|&&number| requested_number.is_none_or(|requested| requested == Some(number)))
        {
            let name = number.to_string();
            if file_system.find_cached_entry(directory, name.as_bytes()).is_some() {
                continue;
            }
            let modified = file_system.nodes[directory].modified;
            let mut add_node = |parent, name: &str, kind, permissions| {
                file_system.add_node(
                    parent,
                    name.as_bytes(),
                    Node::new(kind, permissions, modified),
                )
            };
            if lists_descriptors {
                add_node(directory, &name, NodeKind::DescriptorLink(number as i32), 0o777);
                continue;
            }
            let parent = add_node(directory, &name, NodeKind::new_directory(None), 0o555);
            add_node(parent, "comm", NodeKind::ThreadName(number), 0o666);
            for name in THREAD_FILES {
                let target = ByteBuf::from(format!("../../{name}"));
                match find_thread_file(name, number).filter(|_| has_thread_files) {
                    Some(file) => add_node(parent, name, NodeKind::Generated(file), 0o444),
                    None => add_node(parent, name, NodeKind::Symlink(target), 0o777),
                };
            }
        }
    }

    /// Removes the entries of `directory` that `is_removed` selects, with all that they contain.
    fn remove_entries(&mut self, directory: NodeId, is_removed: &dyn Fn(&[u8]) -> bool) {
        let Ok(content) = self.kernel.file_system.get_directory(directory) else { return };
        let entries = content.entries.iter().filter(|(name, _)| is_removed(name));
        for (name, id) in entries.map(|(name, &id)| (name.clone(), id)).collect::<Vec<_>>() {
            self.remove_entries(id, &|_| true);
            self.kernel.file_system.unlink_node(directory, &name, id);
            self.free_unused_node(id);
        }
    }
}
