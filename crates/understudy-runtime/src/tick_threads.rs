//! Finds the threads that run the tick, from the updates that they cause.
//!
//! A native run cannot be stopped at a point that other replicas reach, and nothing shows beforehand that it will be
//! long. So only a thread for which the tick waits anyway may be native; see journal/native-threads.md.

use serde::{Deserialize, Serialize};
use understudy_kernel::ThreadId;
use understudy_protocol::time::GuestTime;

use crate::clock::NANOSECONDS_PER_SECOND;
use crate::executor::Executor;
use crate::threads::{Thread, WaitKind};

/// A tick thread has taken part in this many of the last 64 ticks. Two threads of a pool that alternate have 32.
const MIN_TICK_COUNT: u32 = 44;
/// The same share suffices in a match with fewer ticks, from this many on.
const MIN_TOTAL_TICK_COUNT: u64 = 12;
/// Replies to inputs count as ticks only after this time without an update that a timeout has caused.
const MAX_TICK_INTERVAL_NANOSECONDS: u64 = NANOSECONDS_PER_SECOND;

/// A tick thread that may also run jobs gets a trial only after this many ticks without blocking. Translation then
/// probably costs ticks all the time, whereas a native job would stall them once.
const MIN_SATURATED_TICK_COUNT: u64 = 96;

/// The first of a chain of threads, each of which has woken the next.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct WakeOrigin {
    thread: ThreadId,
    /// Whether the timeout of its wait had expired.
    is_timeout: bool,
    time: GuestTime,
}

impl WakeOrigin {
    /// Returns the origin of a thread with `previous`, which one with `waker` wakes. The later one counts, so a
    /// tick that gets a lock from a long job is still its own origin. Without a waker it begins a new chain.
    pub fn inherit_origin(previous: Option<Self>, waker: Option<Self>) -> Option<Self> {
        waker.map(|waker| previous.filter(|it| it.time > waker.time).unwrap_or(waker))
    }
}

/// The ticks of the match. A tick is a step with an update.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Ticks {
    pub count: u64,
    /// The thread that has begun the latest tick.
    pub origin: Option<ThreadId>,
    /// The time until which replies are no ticks.
    timeout_period_end: GuestTime,
    /// The sender of the latest update, which is the only tick thread of machine version 4.
    pub last_sender: Option<ThreadId>,
}

/// The ticks that a thread has begun, or whose updates it has sent.
#[derive(Debug, Default, Clone, Copy, Serialize, Deserialize)]
pub struct TickHistory {
    /// Bit `i` stands for tick `last_index - i`.
    bits: u64,
    last_index: u64,
}

impl TickHistory {
    /// The history of a tick thread, before the first tick of the match.
    #[cfg(test)]
    pub const FULL: Self = Self { bits: u64::MAX, last_index: 0 };

    fn get_bits(&self, tick_index: u64) -> u64 {
        self.bits.unbounded_shl((tick_index - self.last_index).min(64) as u32)
    }

    fn record_tick(&mut self, tick_index: u64) {
        (self.bits, self.last_index) = (self.get_bits(tick_index) | 1, tick_index);
    }
}

impl Ticks {
    pub fn is_tick_thread(&self, history: &TickHistory) -> bool {
        let count = history.get_bits(self.count).count_ones();
        count >= MIN_TICK_COUNT
            || (MIN_TOTAL_TICK_COUNT..64).contains(&self.count)
                && 64 * count >= MIN_TICK_COUNT * self.count as u32
    }
}

fn has_timeout(thread: &Thread) -> bool {
    thread.wait.is_some_and(|wait| wait.deadline.is_some())
}

impl Executor<'_> {
    /// Finds the origin of the current thread, which is about to run or to finish its wait.
    #[inline]
    pub fn update_wake_origin(&mut self) {
        let thread = self.task.threads.get_current_mut();
        let deadline = thread.wait.and_then(|wait| wait.deadline);
        let is_timeout = deadline.is_some_and(|time| self.task.clock.get_remaining(time) == 0);
        let origin = &mut thread.slices.wake_origin;
        if is_timeout || origin.is_none() {
            *origin = Some(WakeOrigin {
                thread: thread.id,
                is_timeout,
                time: self.task.clock.get_time(),
            });
        }
        self.task.threads.running_origin = *origin;
    }

    /// Records that the running thread sends an update to a player.
    pub fn record_update(&mut self) {
        self.has_update = true;
        if self.has_legacy_slices() {
            self.task.threads.ticks.last_sender = Some(self.task.clock.get_running_thread());
            return;
        }
        let (threads, now) = (&mut self.task.threads, self.task.clock.get_time());
        let Some(origin) = threads.running_origin else { return };
        let ticks = &mut threads.ticks;
        if origin.is_timeout {
            ticks.timeout_period_end =
                GuestTime(now.0.saturating_add(MAX_TICK_INTERVAL_NANOSECONDS));
        } else if now < ticks.timeout_period_end {
            return;
        }
        ticks.count += u64::from(!std::mem::replace(&mut self.has_tick, true));
        ticks.origin = Some(origin.thread);
        let tick_index = ticks.count;
        for id in [origin.thread, self.task.clock.get_running_thread()] {
            self.record_tick(id, tick_index);
        }
    }

    /// Records that the thread `id` takes part in the tick with `tick_index`.
    fn record_tick(&mut self, id: ThreadId, tick_index: u64) {
        let Some(thread) = self.task.threads.find_thread(id) else { return };
        let distance = tick_index - thread.slices.tick_history.last_index;
        if distance == 0 {
            return;
        }
        thread.slices.tick_history.record_tick(tick_index);
        let history = thread.slices.tick_history;
        let is_saturated = tick_index - thread.slices.block_tick_count >= MIN_SATURATED_TICK_COUNT;
        let runs_jobs = self.runs_jobs_on_tick_threads();
        // While another thread has run a tick, this one may have run a job.
        let is_sample = distance == 1
            && self.task.threads.ticks.is_tick_thread(&history)
            && !self.task.is_recorded
            && (is_saturated || !runs_jobs);
        let thread = self.task.threads.find_thread(id).expect("the thread was just found");
        thread.slices.record_tick(self.task.clock.get_time(), is_sample, runs_jobs);
    }

    /// Returns whether a long slice of the current thread may delay a tick that would otherwise be on time.
    #[inline]
    pub fn may_delay_tick(&mut self) -> bool {
        let threads = &mut self.task.threads;
        let (thread, origin_id) = (threads.get_current(), threads.ticks.origin);
        if origin_id == Some(thread.id) || threads.ticks.is_tick_thread(&thread.slices.tick_history)
        {
            return false;
        }
        // An origin that does not wait has handed the core over, or is late.
        origin_id.and_then(|id| threads.find_thread(id)).is_some_and(|origin| origin.wait.is_none())
            || self.is_background_thread()
    }

    /// Returns whether the tick does not wait for the current thread. Before the first tick, that is assumed of any
    /// but a main thread, while another waits for a time.
    pub fn is_background_thread(&mut self) -> bool {
        let threads = &mut self.task.threads;
        if let Some(origin) = threads.ticks.origin.and_then(|id| threads.find_thread(id)) {
            return has_timeout(origin)
                || origin.wait.is_some_and(|wait| wait.kind == WaitKind::Descriptor);
        }
        let thread = threads.get_current();
        thread.id != thread.process_id && threads.iterate_threads().any(has_timeout)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether a thread is a tick thread after 1,000 ticks, of which it `takes_part` in some.
    fn is_tick_thread_after(takes_part: impl Fn(u64) -> bool) -> bool {
        let mut history = TickHistory::default();
        (1..=1_000).filter(|&index| takes_part(index)).for_each(|index| history.record_tick(index));
        Ticks { count: 1_000, ..Ticks::default() }.is_tick_thread(&history)
    }

    #[test]
    fn a_tick_thread_has_taken_part_in_most_recent_ticks() {
        assert!(is_tick_thread_after(|index| index % 4 != 0));
        assert!(!is_tick_thread_after(|index| index % 2 == 0));
        assert!(!is_tick_thread_after(|index| index < 900));
        assert!(!is_tick_thread_after(|index| index > 990));
    }
}
