//! The files of `/proc` that follow the state of the processes.

use understudy_protocol::log::MachineVersion;

use super::generated::format_cpu_range;
use super::status::get_socket_inode;
use crate::buffers::{Buffers, Source};
use crate::context::Context;
use crate::credentials::{CapabilitySets, Ids};
use crate::failure::{Failure, SyscallResult};
use crate::guest::{ProcessId, ProcessStatistics, ThreadId};
use crate::identity::*;
use crate::kernel::Kernel;
use crate::open_file::{FileId, Object};

const PAGE_BYTES: u64 = 4096;
const NANOSECONDS_PER_CLOCK_TICK: u64 = 10_000_000;
const ESRCH: Failure = Failure::Errno(libc::ESRCH);

fn trim_name(name: &[u8; 16]) -> Vec<u8> {
    name.iter().copied().take_while(|&byte| byte != 0).collect()
}

fn get_thread_name(context: &mut Context<'_>, thread: ThreadId) -> SyscallResult<Vec<u8>> {
    Ok(trim_name(context.guest.find_thread_name(thread).ok_or(ESRCH)?))
}

/// Returns the id and the name of `thread`, or else of `process`, and the figures of `process`.
fn identify_task(
    context: &mut Context<'_>,
    process: ProcessId,
    thread: Option<ThreadId>,
) -> SyscallResult<(ThreadId, String, ProcessStatistics)> {
    let statistics = context.guest.get_process_statistics(process).ok_or(ESRCH)?;
    let name = match thread {
        Some(thread) => get_thread_name(context, thread)?,
        None => trim_name(&statistics.name),
    };
    Ok((thread.unwrap_or(process), String::from_utf8_lossy(&name).into_owned(), statistics))
}

/// Returns `/proc/self/stat`, with its 52 fields.
pub(super) fn format_statistics(
    context: &mut Context<'_>,
    process: ProcessId,
    thread: Option<ThreadId>,
) -> SyscallResult<String> {
    let (id, name, statistics) = identify_task(context, process, thread)?;
    let ProcessStatistics { state, parent_id, group_id, session_id, .. } = statistics;
    let cpu_nanoseconds =
        thread.map_or(statistics.cpu_nanoseconds, |id| context.guest.get_thread_cpu_time(id));
    let start_nanoseconds = match context.kernel.machine_version {
        MachineVersion::First => 0,
        _ => statistics.start_time.0,
    };
    Ok(format!(
        "{id} ({name}) {state} {parent_id} {group_id} {session_id} 0 -1 0 0 0 0 0 {} 0 {} 0 20 0 {} 0 {} {} {} {} 0 0 {}{}\n",
        cpu_nanoseconds / NANOSECONDS_PER_CLOCK_TICK,
        statistics.children_cpu_nanoseconds / NANOSECONDS_PER_CLOCK_TICK,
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
pub(super) fn format_page_counts(
    context: &mut Context<'_>,
    process: ProcessId,
) -> SyscallResult<String> {
    let statistics = context.guest.get_process_statistics(process).ok_or(ESRCH)?;
    let resident_count = statistics.resident_bytes / PAGE_BYTES;
    Ok(format!(
        "{} {resident_count} 0 0 0 {resident_count} 0\n",
        statistics.virtual_bytes / PAGE_BYTES
    ))
}

/// Returns `/proc/self/status`.
pub(super) fn format_status(
    context: &mut Context<'_>,
    process: ProcessId,
    thread: Option<ThreadId>,
) -> SyscallResult<String> {
    let (id, name, statistics) = identify_task(context, process, thread)?;
    let files = context.kernel.process.get(process).ok_or(ESRCH)?;
    let credentials = &files.credentials;
    let (virtual_size, resident_size) =
        (statistics.virtual_bytes / 1024, statistics.resident_bytes / 1024);
    let state = match statistics.state {
        'R' => "R (running)",
        'S' => "S (sleeping)",
        'T' => "T (stopped)",
        _ => "Z (zombie)",
    };
    let [user_ids, group_ids] = [credentials.user_ids, credentials.group_ids].map(
        |Ids { real, effective, saved, file_system }| {
            format!("{real}\t{effective}\t{saved}\t{file_system}")
        },
    );
    let mut text = format!(
        "Name:\t{name}\nState:\t{state}\nTgid:\t{process}\nPid:\t{id}\nPPid:\t{}\nTracerPid:\t0\n\
         Uid:\t{user_ids}\nGid:\t{group_ids}\n\
         VmPeak:\t{virtual_size} kB\nVmSize:\t{virtual_size} kB\nVmHWM:\t{resident_size} kB\nVmRSS:\t{resident_size} kB\n\
         Threads:\t{}\nCpus_allowed_list:\t{}\nMems_allowed_list:\t0\n",
        statistics.parent_id,
        statistics.thread_ids.len(),
        format_cpu_range(),
    );
    if context.kernel.machine_version > MachineVersion::First {
        let (umask, table_size) = (files.umask, files.descriptors.get_end().max(64));
        let groups: Vec<_> =
            credentials.supplementary_group_ids.iter().map(u32::to_string).collect();
        let CapabilitySets { effective, permitted, inheritable } = credentials.capabilities;
        text += &format!(
            "Umask:\t{umask:04o}\nFDSize:\t{}\nGroups:\t{} \nNSpid:\t{id}\nVmLck:\t0 kB\n\
             RssAnon:\t{resident_size} kB\nRssFile:\t0 kB\nRssShmem:\t0 kB\nVmData:\t{resident_size} kB\nVmSwap:\t0 kB\n\
             CapInh:\t{inheritable:016x}\nCapPrm:\t{permitted:016x}\nCapEff:\t{effective:016x}\nSeccomp:\t0\n\
             Cpus_allowed:\t{:x}\nMems_allowed:\t1\nvoluntary_ctxt_switches:\t0\nnonvoluntary_ctxt_switches:\t0\n",
            table_size.next_power_of_two(),
            groups.join(" "),
            (1_u64 << CPU_COUNT) - 1,
        );
    }
    if context.kernel.machine_version >= MachineVersion::Fifth {
        let (bounding_set, ambient_set) = (credentials.bounding_set, credentials.ambient_set);
        text +=
            &format!("CapBnd:\t{bounding_set:016x}\nCapAmb:\t{ambient_set:016x}\nNoNewPrivs:\t1\n");
    }
    Ok(text)
}

/// Returns `/proc/meminfo`.
pub(super) fn format_memory(context: &mut Context<'_>) -> String {
    let total = context.kernel.memory_bytes / 1024;
    let free = total.saturating_sub(context.guest.get_committed_bytes() / 1024);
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
    let busy_ticks = context.guest.get_cpu_time() / NANOSECONDS_PER_CLOCK_TICK;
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
        *self.guest.find_thread_name(thread).ok_or(ESRCH)? = name;
        Ok(length)
    }
}
