//! The clocks of the guest.
//!
//! Time is the sample of the current record, plus a fixed cost for each syscall and clock read since,
//! plus the logged estimates of computation. It never depends on how long guest code ran on this host.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use understudy_kernel::{Errno, ProcessId, ThreadId};
use understudy_protocol::log::RecordHeader;
use understudy_protocol::time::GuestTime;

pub const NANOSECONDS_PER_SECOND: u64 = 1_000_000_000;

/// The shortest sleep and timer interval. It equals the default timer slack of Linux, without which a
/// loop of tiny sleeps would cost more CPU than natively.
pub const MIN_SLEEP_NANOSECONDS: u64 = 50_000;

/// A clock that the guest can read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClockKind {
    Monotonic,
    Wall,
    /// The CPU time of all processes.
    Cpu,
    /// The CPU time of a process. In the result of [`Self::from_id`], 0 stands for the caller.
    ProcessCpu(ProcessId),
    /// The CPU time of a thread.
    ThreadCpu(ThreadId),
}

impl ClockKind {
    /// Returns the clock with the `clockid_t` value `clock_id`, as the thread `caller` names it.
    pub fn from_id(clock_id: u64, caller: ThreadId) -> Result<Self, Errno> {
        match clock_id as i32 {
            libc::CLOCK_REALTIME
            | libc::CLOCK_REALTIME_COARSE
            | libc::CLOCK_REALTIME_ALARM
            | libc::CLOCK_TAI => Ok(Self::Wall),
            libc::CLOCK_MONOTONIC
            | libc::CLOCK_MONOTONIC_RAW
            | libc::CLOCK_MONOTONIC_COARSE
            | libc::CLOCK_BOOTTIME
            | libc::CLOCK_BOOTTIME_ALARM => Ok(Self::Monotonic),
            libc::CLOCK_PROCESS_CPUTIME_ID => Ok(Self::ProcessCpu(0)),
            libc::CLOCK_THREAD_CPUTIME_ID => Ok(Self::ThreadCpu(caller)),
            // A negative id names a CPU clock, or with 3 a descriptor. Bit 2 selects a thread, and the
            // higher bits are the complement of its id.
            id if id < 0 && id & 3 != 3 => Ok(match (id & 4 != 0, !(id >> 3) as ThreadId) {
                (false, process) => Self::ProcessCpu(process),
                (true, 0) => Self::ThreadCpu(caller),
                (true, thread) => Self::ThreadCpu(thread),
            }),
            _ => Err(Errno(libc::EINVAL)),
        }
    }

    pub fn counts_cpu_time(self) -> bool {
        matches!(self, Self::Cpu | Self::ProcessCpu(_) | Self::ThreadCpu(_))
    }
}

/// A time on one clock. A wall deadline follows the slewing of the wall clock.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deadline {
    pub clock: ClockKind,
    pub nanoseconds: u64,
}

impl From<GuestTime> for Deadline {
    fn from(time: GuestTime) -> Self {
        Self { clock: ClockKind::Monotonic, nanoseconds: time.0 }
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Clock {
    /// The monotonic time. It is at least `sample`.
    now: GuestTime,
    /// The time of the current record.
    sample: GuestTime,
    /// The wall time minus the monotonic time, modulo 2^64.
    wall_offset: u64,
    cpu_nanoseconds: u64,
    /// The thread that costs are charged to, and its CPU time.
    running_thread: (ThreadId, u64),
    /// The CPU times of the other threads. The entry of the running thread is outdated.
    thread_times: BTreeMap<ThreadId, u64>,
    /// The same for processes.
    running_process: (ProcessId, u64),
    process_times: BTreeMap<ProcessId, u64>,
}

impl Clock {
    /// Creates the clocks of a match whose first process is `id`.
    pub fn new(id: ProcessId) -> Self {
        Self { running_process: (id, 0), ..Self::default() }
    }

    /// Takes the samples of a new record.
    pub fn begin_step(&mut self, header: &RecordHeader) {
        let last_wall_time = self.get_value(ClockKind::Wall);
        self.sample = header.time;
        self.now = self.now.max(header.time);
        // The wall clock never goes back, although it is slewed and may have run ahead.
        let wall_time =
            header.wall_time.0.saturating_add(self.get_lead(self.now)).max(last_wall_time);
        self.wall_offset = wall_time.wrapping_sub(self.now.0);
    }

    pub fn get_time(&self) -> GuestTime {
        self.now
    }

    pub fn get_wall_offset(&self) -> u64 {
        self.wall_offset
    }

    /// Returns by how many nanoseconds `time` is ahead of the sample of the current record.
    pub fn get_lead(&self, time: GuestTime) -> u64 {
        time.0.saturating_sub(self.sample.0)
    }

    /// Returns the value of `clock` in nanoseconds, without advancing it.
    pub fn get_value(&self, clock: ClockKind) -> u64 {
        match clock {
            ClockKind::Monotonic => self.now.0,
            ClockKind::Wall => self.now.0.wrapping_add(self.wall_offset),
            ClockKind::Cpu => self.cpu_nanoseconds,
            ClockKind::ProcessCpu(id) if id == self.running_process.0 => self.running_process.1,
            ClockKind::ProcessCpu(id) => self.process_times.get(&id).copied().unwrap_or(0),
            ClockKind::ThreadCpu(id) if id == self.running_thread.0 => self.running_thread.1,
            ClockKind::ThreadCpu(id) => self.thread_times.get(&id).copied().unwrap_or(0),
        }
    }

    /// Advances every clock by the cost of work that the guest did.
    pub fn add_cost(&mut self, nanoseconds: u64) {
        self.now.0 = self.now.0.saturating_add(nanoseconds);
        self.add_computation(Some(self.running_thread.0), nanoseconds);
    }

    /// Advances only the CPU clocks of the match, of the running process and of `thread`.
    pub fn add_computation(&mut self, thread: Option<ThreadId>, nanoseconds: u64) {
        self.cpu_nanoseconds = self.cpu_nanoseconds.saturating_add(nanoseconds);
        self.running_process.1 = self.running_process.1.saturating_add(nanoseconds);
        let thread_time = match thread {
            Some(id) if id == self.running_thread.0 => &mut self.running_thread.1,
            Some(id) => self.thread_times.entry(id).or_default(),
            None => return,
        };
        *thread_time = thread_time.saturating_add(nanoseconds);
    }

    pub fn get_running_thread(&self) -> ThreadId {
        self.running_thread.0
    }

    /// Charges later costs to the thread `id`.
    pub fn switch_thread(&mut self, id: ThreadId) {
        let next = (id, self.get_value(ClockKind::ThreadCpu(id)));
        let (previous_id, nanoseconds) = std::mem::replace(&mut self.running_thread, next);
        self.thread_times.insert(previous_id, nanoseconds);
    }

    /// Charges later costs to the process `id`.
    pub fn switch_process(&mut self, id: ProcessId) {
        if id != self.running_process.0 {
            let next = (id, self.get_value(ClockKind::ProcessCpu(id)));
            let (previous_id, nanoseconds) = std::mem::replace(&mut self.running_process, next);
            self.process_times.insert(previous_id, nanoseconds);
        }
    }

    /// Drops the CPU clock of the process `id`, which is not the running one.
    pub fn remove_process(&mut self, id: ProcessId) {
        self.process_times.remove(&id);
    }

    /// Drops the CPU clocks of the threads for which `is_live` is false.
    pub fn retain_threads(&mut self, mut is_live: impl FnMut(ThreadId) -> bool) {
        self.thread_times.retain(|&id, _| is_live(id));
    }

    /// Advances to `time` without work.
    pub fn advance_to(&mut self, time: GuestTime) {
        self.now = self.now.max(time);
    }

    /// Returns the deadline `nanoseconds` from now. A relative wait ignores wall clock corrections.
    pub fn create_deadline(&self, clock: ClockKind, nanoseconds: u64) -> Deadline {
        let clock = if clock == ClockKind::Wall { ClockKind::Monotonic } else { clock };
        Deadline { clock, nanoseconds: self.get_value(clock).saturating_add(nanoseconds) }
    }

    /// Returns the nanoseconds until `deadline`, or 0 if it has passed.
    pub fn get_remaining(&self, deadline: Deadline) -> u64 {
        deadline.nanoseconds.saturating_sub(self.get_value(deadline.clock))
    }

    /// Returns when `deadline` passes if no thread runs until then.
    pub fn get_expiry(&self, deadline: Deadline) -> Option<GuestTime> {
        let remaining = self.get_remaining(deadline);
        (!deadline.clock.counts_cpu_time() || remaining == 0)
            .then_some(GuestTime(self.now.0.saturating_add(remaining)))
    }
}

#[cfg(test)]
mod tests {
    use understudy_protocol::ids::Step;
    use understudy_protocol::time::WallTime;

    use super::*;

    fn begin_step(clock: &mut Clock, time: u64, wall_time: u64) {
        let (time, wall_time) = (GuestTime(time), WallTime(wall_time));
        clock.begin_step(&RecordHeader { step: Step(1), time, wall_time, is_late: false });
    }

    #[test]
    fn never_returns_to_a_sample_that_costs_have_passed() {
        let mut clock = Clock::default();
        begin_step(&mut clock, 100, 5_000);
        clock.add_cost(50);
        begin_step(&mut clock, 120, 5_019);
        assert_eq!(clock.get_time(), GuestTime(150));
        assert_eq!(clock.get_value(ClockKind::Wall), 5_050);
    }

    #[test]
    fn moves_a_wall_deadline_with_the_wall_clock() {
        let mut clock = Clock::default();
        let deadline = Deadline { clock: ClockKind::Wall, nanoseconds: 6_000 };
        begin_step(&mut clock, 100, 5_000);
        assert_eq!(clock.get_expiry(deadline), Some(GuestTime(1_100)));
        begin_step(&mut clock, 1_100, 5_980);
        assert_eq!(clock.get_expiry(deadline), Some(GuestTime(1_120)));
    }
}
