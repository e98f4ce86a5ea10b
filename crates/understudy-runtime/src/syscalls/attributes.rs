//! Syscalls for the identity, limits and scheduling attributes of the process, and for its machine.

use rand_chacha::rand_core::Rng;
use serde::{Deserialize, Serialize};
use understudy_kernel::Errno;
use understudy_kernel::identity::{CPU_COUNT, HOST_NAME, KERNEL_RELEASE, MAX_DESCRIPTOR_COUNT};
use understudy_protocol::log::MachineVersion;

use super::{Action, EINVAL, EPERM, ESRCH, SUCCESS, SyscallResult};
use crate::clock::{ClockKind, MIN_SLEEP_NANOSECONDS, NANOSECONDS_PER_SECOND};
use crate::executor::Executor;
use crate::memory::{Region, RegionKind, align_up};
use crate::signals::{MAX_QUEUED_SIGNAL_COUNT, MAX_SIGNAL};
use crate::threads::MAX_THREAD_COUNT;

const UNLIMITED: u64 = libc::RLIM_INFINITY;
const DEFAULT_STACK_BYTES: u64 = 8 << 20;
const MAX_STACK_BYTES: u64 = 1 << 30;
const MAX_RANDOM_BYTES: u64 = (32 << 20) - 1;
const CPU_MASK: u64 = (1 << CPU_COUNT) - 1;
/// The name and the unit of each resource in `/proc/self/limits`.
const RESOURCES: [(&str, &str); 16] = [
    ("cpu time", "seconds"),
    ("file size", "bytes"),
    ("data size", "bytes"),
    ("stack size", "bytes"),
    ("core file size", "bytes"),
    ("resident set", "bytes"),
    ("processes", "processes"),
    ("open files", "files"),
    ("locked memory", "bytes"),
    ("address space", "bytes"),
    ("file locks", "locks"),
    ("pending signals", "signals"),
    ("msgqueue size", "bytes"),
    ("nice priority", ""),
    ("realtime priority", ""),
    ("realtime timeout", "us"),
];

/// Values that the guest can set and read back. Only the limits of the stack, of descriptors, of CPU time and of the
/// sizes of files and core files have an effect.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Attributes {
    /// The soft and hard limit of each resource.
    limits: [[u64; 2]; 16],
    /// That of all threads on the machines before the third.
    nice_value: i32,
    personality: u32,
    io_priority: u16,
}

impl Default for Attributes {
    fn default() -> Self {
        let limits = std::array::from_fn(|resource| match resource as u32 {
            libc::RLIMIT_STACK => [DEFAULT_STACK_BYTES, UNLIMITED],
            libc::RLIMIT_CORE => [0, UNLIMITED],
            libc::RLIMIT_NPROC => [MAX_THREAD_COUNT as u64; 2],
            libc::RLIMIT_NOFILE => [MAX_DESCRIPTOR_COUNT.into(); 2],
            libc::RLIMIT_SIGPENDING => [MAX_QUEUED_SIGNAL_COUNT as u64; 2],
            libc::RLIMIT_NICE | libc::RLIMIT_RTPRIO => [0; 2],
            _ => [UNLIMITED; 2],
        });
        Self { limits, nice_value: 0, personality: 0, io_priority: 0 }
    }
}

impl Attributes {
    /// Returns the content of `/proc/self/limits`.
    pub fn format_limits(&self) -> String {
        let format_line = |name: &str, [soft, hard]: [String; 2], unit: &str| {
            format!("{name:<25} {soft:<20} {hard:<20} {unit:<10}\n")
        };
        let format_limit =
            |limit: u64| if limit == UNLIMITED { "unlimited".into() } else { limit.to_string() };
        let lines = RESOURCES.iter().zip(self.limits).map(|((name, unit), limits)| {
            format_line(&format!("Max {name}"), limits.map(format_limit), unit)
        });
        let header = format_line("Limit", ["Soft Limit".into(), "Hard Limit".into()], "Units");
        [header].into_iter().chain(lines).collect()
    }

    /// Returns the soft and the hard limit of the CPU time in seconds.
    pub fn get_cpu_limits(&self) -> [u64; 2] {
        self.limits[libc::RLIMIT_CPU as usize]
    }

    /// Returns the bound on a core file. It is the hard limit, since the soft one starts at 0.
    pub fn get_core_bytes(&self) -> u64 {
        self.limits[libc::RLIMIT_CORE as usize][1]
    }

    /// Returns the size of the stack of the main thread.
    pub fn get_stack_bytes(&self) -> u64 {
        let [soft_limit, _] = self.limits[libc::RLIMIT_STACK as usize];
        align_up(soft_limit.clamp(DEFAULT_STACK_BYTES, MAX_STACK_BYTES))
    }
}

pub(super) fn get_priority_bound(policy: u64, realtime_bound: u64) -> SyscallResult {
    match policy as i32 {
        libc::SCHED_FIFO | libc::SCHED_RR => Ok(Action::Return(realtime_bound)),
        libc::SCHED_OTHER | libc::SCHED_BATCH | libc::SCHED_IDLE => SUCCESS,
        _ => Err(EINVAL),
    }
}

impl Executor<'_> {
    pub(super) fn handle_uname(&mut self, address: u64) -> SyscallResult {
        let fields =
            ["Linux", HOST_NAME, KERNEL_RELEASE, "#1 SMP", "x86_64", "(none)"].map(|text| {
                let mut field = [0; 65];
                field[..text.len()].copy_from_slice(text.as_bytes());
                field
            });
        self.memory.write_value(address, fields).and(SUCCESS)
    }

    pub(super) fn handle_sysinfo(&mut self, address: u64) -> SyscallResult {
        let total_bytes = self.memory.get_limit_bytes();
        let mut information = [0_u64; size_of::<libc::sysinfo>() / 8];
        let mut set_field = |offset: usize, value| information[offset / 8] = value;
        let uptime = self.task.clock.get_value(ClockKind::Monotonic) / NANOSECONDS_PER_SECOND;
        set_field(std::mem::offset_of!(libc::sysinfo, uptime), uptime);
        set_field(std::mem::offset_of!(libc::sysinfo, totalram), total_bytes);
        let free_bytes = total_bytes - self.memory.get_committed_bytes();
        set_field(std::mem::offset_of!(libc::sysinfo, freeram), free_bytes);
        set_field(std::mem::offset_of!(libc::sysinfo, procs), self.task.process.get_count() as u64);
        set_field(std::mem::offset_of!(libc::sysinfo, mem_unit), 1);
        self.memory.write_value(address, information).and(SUCCESS)
    }

    pub(super) fn handle_getrandom(
        &mut self,
        address: u64,
        length: u64,
        flags: u64,
    ) -> SyscallResult {
        if flags as u32 & !(libc::GRND_NONBLOCK | libc::GRND_RANDOM | libc::GRND_INSECURE) != 0 {
            return Err(EINVAL);
        }
        let length = length.min(MAX_RANDOM_BYTES);
        self.task.random.fill_bytes(self.memory.get_bytes_mut(address, length as usize)?);
        Ok(Action::Return(length))
    }

    pub(super) fn handle_prlimit(
        &mut self,
        id: u64,
        resource: u64,
        new_address: u64,
        old_address: u64,
    ) -> SyscallResult {
        let id = self.resolve_process_id(id)?;
        let limits = self
            .task
            .process
            .get_mut(id)
            .ok_or(ESRCH)?
            .attributes
            .limits
            .get_mut(resource as u32 as usize)
            .ok_or(EINVAL)?;
        let old_limits = *limits;
        if let Some([soft_limit, hard_limit]) =
            self.memory.read_optional::<[u64; 2]>(new_address)?
        {
            if soft_limit > hard_limit {
                return Err(EINVAL);
            }
            if hard_limit > old_limits[1] {
                return Err(EPERM);
            }
            *limits = [soft_limit, hard_limit];
            match resource as u32 {
                libc::RLIMIT_NOFILE => self.get_kernel().set_descriptor_limit(id, soft_limit),
                libc::RLIMIT_FSIZE => self.get_kernel().set_file_size_limit(id, soft_limit),
                libc::RLIMIT_CPU => self.arm_cpu_limits(id),
                libc::RLIMIT_STACK if id == self.get_process_id() => self.extend_stack()?,
                _ => {}
            }
        }
        self.memory.write_optional(old_address, old_limits).and(SUCCESS)
    }

    /// Maps the stack of the main thread down to its limit.
    fn extend_stack(&mut self) -> Result<(), Errno> {
        let end = self.task.space.layout.get_stack_end();
        let start = end - self.task.process.attributes.get_stack_bytes();
        self.claim_range(start..end)?;
        let lowest = self.memory.iterate_overlapping(start..end).next().cloned();
        match lowest.filter(|region| region.kind == RegionKind::Stack && region.start > start) {
            Some(stack) => {
                self.map_region(Region::new(start..stack.start, stack.protection, stack.kind))
            }
            None => Ok(()),
        }
    }

    pub(super) fn handle_prctl(&mut self, operation: u64, arguments: [u64; 2]) -> SyscallResult {
        let [argument, _] = arguments;
        if self.supports_child_processes()
            && let Some(result) = (self.handle_capability_prctl(operation as i32, arguments))
                .or_else(|| self.handle_parentage_prctl(operation as i32, argument))
        {
            return result;
        }
        let name = &mut self.task.threads.get_current_mut().name;
        match operation as i32 {
            libc::PR_SET_NAME => {
                let text = self.memory.read_string(argument, name.len() - 1)?;
                name.fill(0);
                name[..text.len()].copy_from_slice(text);
                SUCCESS
            }
            libc::PR_GET_NAME => self.memory.write_value(argument, *name).and(SUCCESS),
            libc::PR_GET_TIMERSLACK => Ok(Action::Return(MIN_SLEEP_NANOSECONDS)),
            libc::PR_GET_DUMPABLE | libc::PR_GET_NO_NEW_PRIVS => Ok(Action::Return(1)),
            libc::PR_GET_PDEATHSIG => self.memory.write_value(argument, 0_i32).and(SUCCESS),
            libc::PR_CAP_AMBIENT if argument == libc::PR_CAP_AMBIENT_RAISE as u64 => Err(EPERM),
            libc::PR_CAP_AMBIENT
            | libc::PR_CAPBSET_READ
            | libc::PR_GET_SECUREBITS
            | libc::PR_GET_KEEPCAPS
            | libc::PR_GET_SECCOMP
            | libc::PR_GET_THP_DISABLE
            | libc::PR_SET_DUMPABLE
            | libc::PR_SET_KEEPCAPS
            | libc::PR_SET_NO_NEW_PRIVS
            | libc::PR_SET_PDEATHSIG
            | libc::PR_SET_PTRACER
            | libc::PR_SET_THP_DISABLE
            | libc::PR_SET_TIMERSLACK
            | libc::PR_SET_VMA => SUCCESS,
            operation => {
                self.report_unsupported(&format!("prctl operation {operation}"));
                Err(EINVAL)
            }
        }
    }

    /// Handles a `prctl` on the relation to other processes, or returns `None` for another `operation`.
    fn handle_parentage_prctl(&mut self, operation: i32, argument: u64) -> Option<SyscallResult> {
        let process = &mut *self.task.process;
        let value = match operation {
            libc::PR_GET_PDEATHSIG => process.parent_death_signal,
            libc::PR_GET_CHILD_SUBREAPER => process.is_subreaper.into(),
            libc::PR_SET_PDEATHSIG if argument > MAX_SIGNAL as u64 => return Some(Err(EINVAL)),
            libc::PR_SET_PDEATHSIG => {
                process.parent_death_signal = argument as i32;
                return Some(SUCCESS);
            }
            libc::PR_SET_CHILD_SUBREAPER => {
                process.is_subreaper = argument != 0;
                return Some(SUCCESS);
            }
            _ => return None,
        };
        Some(self.memory.write_value(argument, value).and(SUCCESS))
    }

    pub(super) fn handle_getcpu(&mut self, cpu_address: u64, node_address: u64) -> SyscallResult {
        self.memory.write_optional(cpu_address, 0_u32)?;
        self.memory.write_optional(node_address, 0_u32).and(SUCCESS)
    }

    pub(super) fn handle_personality(&mut self, personality: u64) -> SyscallResult {
        let previous = self.task.process.attributes.personality;
        if personality as u32 != u32::MAX && self.task.machine_version >= MachineVersion::Third {
            self.task.process.attributes.personality = personality as u32;
        }
        Ok(Action::Return(previous.into()))
    }

    /// Returns the nice values that `which` and `who` of `getpriority` select.
    fn select_nice_values(&mut self, which: u64, who: u64) -> Result<Vec<&mut i32>, Errno> {
        if self.task.machine_version < MachineVersion::Third {
            return Ok(vec![&mut self.task.process.attributes.nice_value]);
        }
        let user_id = self.get_credentials().user_ids.real;
        let (threads, processes) = (&mut self.task.threads, &self.task.process);
        let thread = match (which as u32, who as u32) {
            (libc::PRIO_PROCESS, 0) => threads.get_current_mut(),
            (libc::PRIO_PROCESS, id) => threads.find_thread(id).ok_or(ESRCH)?,
            (libc::PRIO_PGRP, id) => {
                let group_id = if id == 0 { processes.group_id } else { id };
                let members = threads.iterate_threads_mut().filter(|thread| {
                    processes.get(thread.process_id).is_some_and(|it| it.group_id == group_id)
                });
                let values: Vec<_> = members.map(|it| &mut it.nice_value).collect();
                return if values.is_empty() { Err(ESRCH) } else { Ok(values) };
            }
            (libc::PRIO_USER, id) if id == 0 || id == user_id => {
                return Ok(threads.iterate_threads_mut().map(|it| &mut it.nice_value).collect());
            }
            (libc::PRIO_USER, _) => return Err(ESRCH),
            _ => return Err(EINVAL),
        };
        Ok(vec![&mut thread.nice_value])
    }

    pub(super) fn handle_getpriority(&mut self, which: u64, who: u64) -> SyscallResult {
        let least_value = self.select_nice_values(which, who)?.into_iter().min().ok_or(ESRCH)?;
        Ok(Action::Return((20 - *least_value) as u64))
    }

    pub(super) fn handle_setpriority(
        &mut self,
        which: u64,
        who: u64,
        nice_value: u64,
    ) -> SyscallResult {
        for value in self.select_nice_values(which, who)? {
            *value = (nice_value as i32).clamp(-20, 19);
        }
        SUCCESS
    }

    /// Returns the I/O priority of the process `who`, and replaces it with `new_priority`. It has no effect.
    pub(super) fn exchange_io_priority(
        &mut self,
        [which, who]: [u64; 2],
        new_priority: Option<u16>,
    ) -> Result<u16, Errno> {
        const WHO_PROCESS: u32 = 1;
        const CLASS_SHIFT: u32 = 13;
        const MAX_CLASS: u16 = 3;
        let has_invalid_class = new_priority.is_some_and(|it| it >> CLASS_SHIFT > MAX_CLASS);
        if which as u32 != WHO_PROCESS || has_invalid_class {
            return Err(EINVAL);
        }
        let priority = &mut self.resolve_process(who)?.attributes.io_priority;
        Ok(std::mem::replace(priority, new_priority.unwrap_or(*priority)))
    }

    pub(super) fn handle_sched_getaffinity(
        &mut self,
        id: u64,
        size: u64,
        address: u64,
    ) -> SyscallResult {
        self.resolve_process_id(id)?;
        let mask_bytes = size_of_val(&CPU_MASK) as u64;
        if size as u32 == 0 || !size.is_multiple_of(mask_bytes) {
            return Err(EINVAL);
        }
        self.memory.write_value(address, CPU_MASK).map(|()| Action::Return(mask_bytes))
    }

    pub(super) fn handle_sched_setaffinity(
        &mut self,
        id: u64,
        size: u64,
        address: u64,
    ) -> SyscallResult {
        self.resolve_process_id(id)?;
        let has_cpu = size > 0 && u64::from(self.memory.read_value::<u8>(address)?) & CPU_MASK != 0;
        if has_cpu { SUCCESS } else { Err(EINVAL) }
    }

    pub(super) fn handle_sched_setscheduler(&mut self, id: u64, policy: u64) -> SyscallResult {
        self.resolve_process_id(id)?;
        match policy as i32 & !libc::SCHED_RESET_ON_FORK {
            libc::SCHED_OTHER | libc::SCHED_BATCH | libc::SCHED_IDLE => SUCCESS,
            libc::SCHED_FIFO | libc::SCHED_RR => Err(EPERM),
            _ => Err(EINVAL),
        }
    }

    pub(super) fn handle_sched_getparam(&mut self, id: u64, address: u64) -> SyscallResult {
        self.resolve_process_id(id)?;
        self.memory.write_value(address, 0_i32).and(SUCCESS)
    }
}
