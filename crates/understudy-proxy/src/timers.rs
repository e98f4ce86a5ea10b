//! Timers that are cheap to postpone, as nearly every packet does with the timer of its session.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use understudy_protocol::time::HostTime;

#[derive(Debug, Clone, Copy)]
struct Timer {
    deadline: HostTime,
    /// The time of its entry in the queue, at or before `deadline`.
    check_at: HostTime,
}

/// At most one timer for each index. Indexes must be dense.
#[derive(Debug, Default)]
pub(crate) struct Timers {
    timers: Vec<Option<Timer>>,
    /// An obsolete entry leaves within a second, which is the longest timer of the proxy.
    checks: BinaryHeap<Reverse<(HostTime, usize)>>,
}

impl Timers {
    /// Replaces the timer `index`.
    pub(crate) fn set_deadline(&mut self, index: usize, deadline: HostTime) {
        if self.timers.len() <= index {
            self.timers.resize(index + 1, None);
        }
        match &mut self.timers[index] {
            Some(timer) if timer.check_at <= deadline => timer.deadline = deadline,
            timer => {
                *timer = Some(Timer { deadline, check_at: deadline });
                self.checks.push(Reverse((deadline, index)));
            }
        }
    }

    /// Returns the time at which [`Self::pop_expired`] must be called.
    pub(crate) fn get_next_check(&self) -> Option<HostTime> {
        self.checks.peek().map(|&Reverse((check_at, _))| check_at)
    }

    /// Stops a timer whose deadline is at or before `now`, and returns its index.
    pub(crate) fn pop_expired(&mut self, now: HostTime) -> Option<usize> {
        while self.get_next_check()? <= now {
            let Reverse((check_at, index)) = self.checks.pop()?;
            match self.timers[index].take_if(|timer| timer.check_at == check_at) {
                Some(timer) if timer.deadline <= now => return Some(index),
                Some(timer) => self.set_deadline(index, timer.deadline),
                None => {}
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fires_each_timer_once_at_its_latest_deadline() {
        let mut timers = Timers::default();
        for (index, deadlines) in [(0, [2, 6]), (5, [8, 3]), (2, [4, 4])] {
            deadlines.into_iter().for_each(|time| timers.set_deadline(index, HostTime(time)));
        }
        let mut expirations = Vec::new();
        while let Some(now) = timers.get_next_check() {
            expirations.extend(timers.pop_expired(now).map(|index| (index, now.0)));
        }
        assert_eq!(expirations, [(5, 3), (2, 4), (0, 6)]);
    }
}
