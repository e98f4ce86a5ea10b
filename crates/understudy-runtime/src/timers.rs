//! Interval timers and POSIX timers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use understudy_kernel::{ProcessId, ThreadId};
use understudy_protocol::log::MachineVersion;
use understudy_protocol::time::GuestTime;

use crate::clock::{Clock, ClockKind, Deadline, MIN_SLEEP_NANOSECONDS, NANOSECONDS_PER_SECOND};
use crate::executor::Executor;
use crate::signals::{SignalRecord, get_signal_bit};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TimerId {
    /// The `which` of `setitimer`.
    Interval(u32),
    /// The id from `timer_create`.
    Posix(u32),
    /// The limit of `RLIMIT_CPU` that sends this signal.
    CpuLimit(i32),
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Timer {
    pub clock: ClockKind,
    /// The signal of an expiry.
    pub signal: Option<SignalRecord>,
    /// The receiver of the signal, if it is not the process.
    pub thread: Option<ThreadId>,
    /// The next expiry, if the timer is armed.
    pub deadline: Option<Deadline>,
    /// The period, or 0 for a single expiry.
    pub interval_nanoseconds: u64,
    /// The expiries that the last delivered signal also stood for.
    pub overrun_count: u32,
}

impl Timer {
    /// Creates a timer that is not armed.
    pub fn new(clock: ClockKind, signal: Option<SignalRecord>, thread: Option<ThreadId>) -> Self {
        Self { clock, signal, thread, deadline: None, interval_nanoseconds: 0, overrun_count: 0 }
    }

    /// Returns the period and the time to the next expiry, in nanoseconds.
    pub fn get_schedule(&self, clock: &Clock) -> [u64; 2] {
        let remaining = self.deadline.map_or(0, |deadline| clock.get_remaining(deadline).max(1));
        [self.interval_nanoseconds, remaining]
    }

    /// Rearms or disarms the timer if it is due, and returns the number of expiries.
    fn take_expiries(&mut self, clock: &Clock) -> u64 {
        let Some(deadline) = &mut self.deadline else { return 0 };
        let Some(lateness) = clock.get_value(deadline.clock).checked_sub(deadline.nanoseconds)
        else {
            return 0;
        };
        if self.interval_nanoseconds == 0 {
            self.deadline = None;
            return 1;
        }
        let interval = self.interval_nanoseconds.max(MIN_SLEEP_NANOSECONDS);
        let expiry_count = lateness / interval + 1;
        deadline.nanoseconds = deadline.nanoseconds.saturating_add(expiry_count * interval);
        expiry_count
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Timers {
    pub table: BTreeMap<TimerId, Timer>,
    pub next_posix_id: u32,
}

impl Timers {
    pub fn get_next_expiry(&self, clock: &Clock) -> Option<GuestTime> {
        if self.table.is_empty() {
            return None;
        }
        self.table.values().filter_map(|timer| clock.get_expiry(timer.deadline?)).min()
    }

    /// Returns whether any timer is armed. A limit of CPU time counts only if a run without a syscall can reach it
    /// within `hang_timeout_seconds`.
    pub fn has_armed_timer(&self, clock: &Clock, hang_timeout_seconds: u64) -> bool {
        let is_reachable = |deadline| {
            clock.get_remaining(deadline) / NANOSECONDS_PER_SECOND <= hang_timeout_seconds
        };
        self.table.iter().any(|(id, timer)| {
            timer.deadline.is_some_and(|it| !matches!(id, TimerId::CpuLimit(_)) || is_reachable(it))
        })
    }
}

impl Executor<'_> {
    /// Returns the first expiry of a timer of any process.
    #[inline]
    pub fn get_next_timer_expiry(&self) -> Option<GuestTime> {
        let processes = self.task.process.iterate_entries();
        processes.filter_map(|(_, process)| process.timers.get_next_expiry(&self.task.clock)).min()
    }

    /// Makes the process `id` get `SIGXCPU` in each second of CPU time beyond its soft limit, and `SIGKILL` at its hard
    /// limit. The limits have no effect before machine version 5.
    pub fn arm_cpu_limits(&mut self, id: ProcessId) {
        let has_effect = self.task.machine_version >= MachineVersion::Fifth;
        let Some(process) = self.task.process.get_mut(id).filter(|_| has_effect) else { return };
        let clock = ClockKind::ProcessCpu(id);
        let limits = process.attributes.get_cpu_limits();
        for (number, seconds) in [libc::SIGXCPU, libc::SIGKILL].into_iter().zip(limits) {
            let (timer_id, table) = (TimerId::CpuLimit(number), &mut process.timers.table);
            let Some(nanoseconds) = seconds.checked_mul(NANOSECONDS_PER_SECOND) else {
                table.remove(&timer_id);
                continue;
            };
            let signal = SignalRecord::new(number, libc::SI_KERNEL, 0, 0);
            let timer = Timer {
                deadline: Some(Deadline { clock, nanoseconds }),
                interval_nanoseconds: NANOSECONDS_PER_SECOND,
                ..Timer::new(clock, Some(signal), None)
            };
            table.insert(timer_id, timer);
        }
    }

    /// Sends the signals of the timers that are due.
    pub fn expire_timers(&mut self) {
        while let Some(id) = self.find_process_with_due_timer() {
            self.select_process(id);
            self.expire_own_timers();
        }
    }

    fn find_process_with_due_timer(&self) -> Option<ProcessId> {
        let is_due =
            |timer: &Timer| timer.deadline.is_some_and(|it| self.task.clock.get_remaining(it) == 0);
        let mut processes = self.task.process.iterate_entries();
        processes.find(|(_, process)| process.timers.table.values().any(is_due)).map(|(id, _)| id)
    }

    fn expire_own_timers(&mut self) {
        while let Some((expiry_count, timer)) =
            self.task.process.timers.table.values_mut().find_map(|timer| {
                let expiry_count = timer.take_expiries(&self.task.clock);
                (expiry_count > 0).then_some((expiry_count, *timer))
            })
        {
            if let Some(signal) = timer.signal {
                let receiver =
                    timer.thread.or_else(|| self.find_profiled_thread(&timer, signal.number));
                // A full signal queue loses the expiry, which has no caller to receive an error.
                let _ = self.send_signal(signal.add_overruns(expiry_count - 1), receiver);
            }
        }
    }

    /// Linux gives the signal of a CPU timer to the thread that was running, unless that blocks it.
    fn find_profiled_thread(&self, timer: &Timer, signal_number: i32) -> Option<ThreadId> {
        if !timer.clock.counts_cpu_time() || self.task.machine_version < MachineVersion::Third {
            return None;
        }
        let id = self.task.clock.get_running_thread();
        let thread = self.iterate_own_threads().find(|thread| thread.id == id)?;
        (thread.signals.mask & get_signal_bit(signal_number) == 0).then_some(thread.id)
    }
}
