//! Syscalls for clocks, sleeps and timers.

use understudy_kernel::Errno;
use understudy_protocol::log::MachineVersion;
use zerocopy::FromBytes;

use super::signals::check_signal;
use super::{Action, Arguments, EINVAL, SUCCESS, SyscallResult};
use crate::clock::{ClockKind, Deadline, MIN_SLEEP_NANOSECONDS, NANOSECONDS_PER_SECOND};
use crate::executor::Executor;
use crate::loader::vdso;
use crate::signals::{MAX_QUEUED_SIGNAL_COUNT, SignalRecord};
use crate::threads::{Wait, WaitKind};
use crate::timers::{Timer, TimerId};

/// `USER_HZ`.
pub const CLOCK_TICKS_PER_SECOND: u64 = 100;

/// The bound on timers before `MachineVersion::Third`, which uses `RLIMIT_SIGPENDING` as Linux does. Beyond it
/// `timer_create` returns `EAGAIN`.
const MAX_TIMER_COUNT: usize = 1_024;
const NANOSECONDS_PER_MICROSECOND: u64 = 1_000;

/// The used prefix of `struct sigevent`.
#[derive(FromBytes)]
#[repr(C)]
struct SignalEvent {
    value: u64,
    signal: u32,
    notification: i32,
    thread: u32,
}

pub(super) fn encode_timespec(nanoseconds: u64) -> [u64; 2] {
    [nanoseconds / NANOSECONDS_PER_SECOND, nanoseconds % NANOSECONDS_PER_SECOND]
}

fn encode_timeval(nanoseconds: u64) -> [u64; 2] {
    let [seconds, fraction] = encode_timespec(nanoseconds);
    [seconds, fraction / NANOSECONDS_PER_MICROSECOND]
}

/// Returns a `struct rusage`.
pub(super) fn encode_usage(
    cpu_nanoseconds: u64,
    resident_bytes: u64,
) -> [u64; size_of::<libc::rusage>() / 8] {
    let mut usage = [0; _];
    [usage[0], usage[1]] = encode_timeval(cpu_nanoseconds);
    usage[4] = resident_bytes / 1_024;
    usage
}

/// Saturates at about 292 years, as Linux does.
fn decode_timespec([seconds, fraction]: [u64; 2]) -> Result<u64, Errno> {
    if (seconds as i64) < 0 || fraction >= NANOSECONDS_PER_SECOND {
        return Err(EINVAL);
    }
    Ok(seconds.saturating_mul(NANOSECONDS_PER_SECOND).saturating_add(fraction).min(i64::MAX as u64))
}

fn decode_timeval([seconds, fraction]: [u64; 2]) -> Result<u64, Errno> {
    decode_timespec([seconds, fraction.saturating_mul(NANOSECONDS_PER_MICROSECOND)])
}

impl Executor<'_> {
    fn get_process_clock(&self) -> ClockKind {
        ClockKind::ProcessCpu(self.get_process_id())
    }

    /// Returns the clock with the `clockid_t` value `clock_id`.
    fn find_clock(&mut self, clock_id: u64) -> Result<ClockKind, Errno> {
        match ClockKind::from_id(clock_id, self.task.threads.get_current_id())? {
            ClockKind::ThreadCpu(_) if self.task.machine_version == MachineVersion::First => {
                Ok(ClockKind::Cpu)
            }
            ClockKind::ProcessCpu(id @ 1..) if self.supports_child_processes() => {
                self.task.process.get(id).map(|_| ClockKind::ProcessCpu(id)).ok_or(EINVAL)
            }
            ClockKind::ProcessCpu(_) => Ok(self.get_process_clock()),
            ClockKind::ThreadCpu(id) if self.task.threads.find_thread(id).is_none() => Err(EINVAL),
            clock => Ok(clock),
        }
    }

    /// Charges a clock read to the current thread, and returns the value in nanoseconds.
    fn read_clock(&mut self, clock: ClockKind) -> u64 {
        let busy_wait = &mut self.task.threads.get_current_mut().busy_wait;
        let mut cost = busy_wait.get_read_cost();
        if self.task.machine_version >= MachineVersion::Third {
            cost += vdso::take_read_surcharge();
        }
        busy_wait.record_reads(1, cost);
        self.task.clock.add_cost(cost);
        self.task.clock.get_value(clock)
    }

    /// Reads the timeout at `address`, if it is not null.
    pub(super) fn read_deadline(
        &self,
        address: u64,
        clock: ClockKind,
        is_absolute: bool,
    ) -> Result<Option<Deadline>, Errno> {
        let nanoseconds = self.memory.read_optional(address)?.map(decode_timespec).transpose()?;
        Ok(nanoseconds.map(|nanoseconds| match nanoseconds {
            _ if is_absolute => Deadline { clock, nanoseconds },
            0 => self.task.clock.create_deadline(clock, 0),
            _ => self.task.clock.create_deadline(clock, nanoseconds.max(MIN_SLEEP_NANOSECONDS)),
        }))
    }

    pub(super) fn handle_clock_gettime(&mut self, clock_id: u64, address: u64) -> SyscallResult {
        let clock = self.find_clock(clock_id)?;
        let value = self.read_clock(clock);
        self.memory.write_value(address, encode_timespec(value)).and(SUCCESS)
    }

    pub(super) fn handle_clock_getres(&mut self, clock_id: u64, address: u64) -> SyscallResult {
        self.find_clock(clock_id)?;
        self.memory.write_optional(address, encode_timespec(1)).and(SUCCESS)
    }

    pub(super) fn handle_gettimeofday(&mut self, address: u64, zone_address: u64) -> SyscallResult {
        let value = self.read_clock(ClockKind::Wall);
        self.memory.write_optional(address, encode_timeval(value))?;
        self.memory.write_optional(zone_address, [0_i32; 2]).and(SUCCESS)
    }

    pub(super) fn handle_time(&mut self, address: u64) -> SyscallResult {
        let seconds = self.read_clock(ClockKind::Wall) / NANOSECONDS_PER_SECOND;
        self.memory.write_optional(address, seconds).map(|()| Action::Return(seconds))
    }

    pub(super) fn handle_times(&mut self, address: u64) -> SyscallResult {
        let clock = &self.task.clock;
        let [own_ticks, children_ticks, uptime_ticks] = [
            clock.get_value(self.get_process_clock()),
            self.task.process.children_cpu_nanoseconds,
            clock.get_value(ClockKind::Monotonic),
        ]
        .map(|nanoseconds| nanoseconds / (NANOSECONDS_PER_SECOND / CLOCK_TICKS_PER_SECOND));
        self.memory.write_optional(address, [own_ticks, 0, children_ticks, 0])?;
        Ok(Action::Return(uptime_ticks))
    }

    pub(super) fn handle_getrusage(&mut self, target: u64, address: u64) -> SyscallResult {
        let clock = match target as i32 {
            libc::RUSAGE_SELF => self.get_process_clock(),
            libc::RUSAGE_THREAD => self.find_clock(libc::CLOCK_THREAD_CPUTIME_ID as u64)?,
            libc::RUSAGE_CHILDREN => {
                let usage = encode_usage(self.task.process.children_cpu_nanoseconds, 0);
                return self.memory.write_value(address, usage).and(SUCCESS);
            }
            _ => return Err(EINVAL),
        };
        let resident_bytes = self.count_resident_bytes(self.get_space_id());
        let usage = encode_usage(self.task.clock.get_value(clock), resident_bytes);
        self.memory.write_value(address, usage).and(SUCCESS)
    }

    pub(super) fn handle_clock_nanosleep(&mut self, arguments: Arguments) -> SyscallResult {
        let [clock_id, flags, address, remaining_address, ..] = arguments;
        let clock = self.find_clock(clock_id)?;
        if clock.counts_cpu_time() {
            self.report_unsupported("clock_nanosleep on a CPU clock");
            return Err(EINVAL);
        }
        let is_absolute = flags as i32 & libc::TIMER_ABSTIME != 0;
        let deadline =
            self.read_deadline(address, clock, is_absolute)?.ok_or(Errno(libc::EFAULT))?;
        if self.task.clock.get_remaining(deadline) == 0 {
            return Ok(Action::ReturnFromEmptyPoll(0));
        }
        let remaining_address = if is_absolute { 0 } else { remaining_address };
        let follows_wall_clock =
            clock == ClockKind::Wall && self.task.machine_version >= MachineVersion::Third;
        let end_time = self
            .task
            .clock
            .get_value(clock)
            .saturating_add(self.task.clock.get_remaining(deadline));
        let min_wall_time = if follows_wall_clock { end_time } else { 0 };
        Ok(Action::Block(Wait {
            kind: WaitKind::Sleep { remaining_address, min_wall_time },
            deadline: Some(deadline),
        }))
    }

    /// Returns the id of the interval timer `which`, which is created on first use.
    fn find_interval_timer(&mut self, which: u64) -> Result<TimerId, Errno> {
        let (clock, signal) = match which as i32 {
            libc::ITIMER_REAL => (ClockKind::Monotonic, libc::SIGALRM),
            libc::ITIMER_VIRTUAL => (self.get_process_clock(), libc::SIGVTALRM),
            libc::ITIMER_PROF => (self.get_process_clock(), libc::SIGPROF),
            _ => return Err(EINVAL),
        };
        let (id, signal) =
            (TimerId::Interval(which as u32), SignalRecord::new(signal, libc::SI_KERNEL, 0, 0));
        self.task.process.timers.table.entry(id).or_insert(Timer::new(clock, Some(signal), None));
        Ok(id)
    }

    /// Returns the period of a timer and the time to its next expiry.
    fn get_schedule(&self, id: TimerId) -> Result<[u64; 2], Errno> {
        Ok(self.task.process.timers.table.get(&id).ok_or(EINVAL)?.get_schedule(&self.task.clock))
    }

    /// Arms a timer, or disarms it if `expiry` is 0, and returns its old schedule.
    fn replace_schedule(
        &mut self,
        id: TimerId,
        [interval, expiry]: [u64; 2],
        is_absolute: bool,
    ) -> Result<[u64; 2], Errno> {
        let timer = self.task.process.timers.table.get_mut(&id).ok_or(EINVAL)?;
        let old_schedule = timer.get_schedule(&self.task.clock);
        (timer.deadline, timer.interval_nanoseconds) = match expiry {
            0 => (None, 0),
            _ if is_absolute => {
                (Some(Deadline { clock: timer.clock, nanoseconds: expiry }), interval)
            }
            _ => (Some(self.task.clock.create_deadline(timer.clock, expiry)), interval),
        };
        Ok(old_schedule)
    }

    pub(super) fn handle_alarm(&mut self, seconds: u64) -> SyscallResult {
        let id = self.find_interval_timer(libc::ITIMER_REAL as u64)?;
        let expiry = u64::from(seconds as u32) * NANOSECONDS_PER_SECOND;
        let [_, remaining] = self.replace_schedule(id, [0, expiry], false)?;
        let rounded = (remaining + NANOSECONDS_PER_SECOND / 2) / NANOSECONDS_PER_SECOND;
        Ok(Action::Return(rounded.max(remaining.min(1))))
    }

    pub(super) fn handle_getitimer(&mut self, which: u64, address: u64) -> SyscallResult {
        let id = self.find_interval_timer(which)?;
        let schedule = self.get_schedule(id)?;
        self.memory.write_value(address, schedule.map(encode_timeval)).and(SUCCESS)
    }

    pub(super) fn handle_setitimer(
        &mut self,
        which: u64,
        new_address: u64,
        old_address: u64,
    ) -> SyscallResult {
        let [interval, expiry] = self.memory.read_optional(new_address)?.unwrap_or([[0; 2]; 2]);
        let schedule = [decode_timeval(interval)?, decode_timeval(expiry)?];
        let id = self.find_interval_timer(which)?;
        let old_schedule = self.replace_schedule(id, schedule, false)?;
        self.memory.write_optional(old_address, old_schedule.map(encode_timeval)).and(SUCCESS)
    }

    pub(super) fn handle_timer_create(
        &mut self,
        clock_id: u64,
        event_address: u64,
        id_address: u64,
    ) -> SyscallResult {
        let clock = self.find_clock(clock_id)?;
        let id = self.task.process.timers.next_posix_id;
        let event = self.memory.read_optional(event_address)?.unwrap_or(SignalEvent {
            value: id.into(),
            signal: libc::SIGALRM as u32,
            notification: libc::SIGEV_SIGNAL,
            thread: 0,
        });
        let signal = check_signal(event.signal.into())
            .map(|signal| SignalRecord::new(signal, libc::SI_TIMER, id.into(), event.value));
        let timer = match event.notification {
            libc::SIGEV_NONE => Timer::new(clock, None, None),
            libc::SIGEV_SIGNAL | libc::SIGEV_THREAD => Timer::new(clock, Some(signal?), None),
            libc::SIGEV_THREAD_ID if self.iterate_own_threads().any(|it| it.id == event.thread) => {
                Timer::new(clock, Some(signal?), Some(event.thread))
            }
            _ => return Err(EINVAL),
        };
        let is_third_version = self.task.machine_version >= MachineVersion::Third;
        let max_count = if is_third_version { MAX_QUEUED_SIGNAL_COUNT } else { MAX_TIMER_COUNT };
        if self.task.process.timers.table.len() >= max_count || id == i32::MAX as u32 {
            return Err(Errno(libc::EAGAIN));
        }
        self.memory.write_value(id_address, id)?;
        self.task.process.timers.table.insert(TimerId::Posix(id), timer);
        self.task.process.timers.next_posix_id += 1;
        SUCCESS
    }

    pub(super) fn handle_timer_settime(&mut self, arguments: Arguments) -> SyscallResult {
        let [id, flags, new_address, old_address, ..] = arguments;
        let [interval, expiry] =
            self.memory.read_optional::<[[u64; 2]; 2]>(new_address)?.ok_or(EINVAL)?;
        let schedule = [decode_timespec(interval)?, decode_timespec(expiry)?];
        let is_absolute = flags as i32 & libc::TIMER_ABSTIME != 0;
        let old_schedule =
            self.replace_schedule(TimerId::Posix(id as u32), schedule, is_absolute)?;
        self.memory.write_optional(old_address, old_schedule.map(encode_timespec)).and(SUCCESS)
    }

    pub(super) fn handle_timer_gettime(&mut self, id: u64, address: u64) -> SyscallResult {
        let schedule = self.get_schedule(TimerId::Posix(id as u32))?;
        self.memory.write_value(address, schedule.map(encode_timespec)).and(SUCCESS)
    }

    pub(super) fn handle_timer_getoverrun(&mut self, id: u64) -> SyscallResult {
        let timer = self.task.process.timers.table.get(&TimerId::Posix(id as u32)).ok_or(EINVAL)?;
        Ok(Action::Return(timer.overrun_count.into()))
    }

    pub(super) fn handle_timer_delete(&mut self, id: u64) -> SyscallResult {
        self.task.process.timers.table.remove(&TimerId::Posix(id as u32)).ok_or(EINVAL)?;
        self.discard_signals(|record| {
            record.get_timer().is_some_and(|(timer, _)| timer == id as u32)
        });
        SUCCESS
    }
}
