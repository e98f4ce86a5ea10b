//! Timers that are cheap to postpone, as nearly every packet does with the timer of its session.

use understudy_protocol::time::HostTime;

const STOPPED_TIMER: HostTime = HostTime(u64::MAX);

/// At most one timer for each index. Indexes must be dense, since an expiry scans all timers.
#[derive(Debug, Default)]
pub(crate) struct Timers {
    deadlines: Vec<HostTime>,
    /// At or before the earliest deadline.
    next_scan_at: Option<HostTime>,
}

impl Timers {
    /// Replaces the timer `index`.
    pub(crate) fn set_deadline(&mut self, index: usize, deadline: HostTime) {
        if self.deadlines.len() <= index {
            self.deadlines.resize(index + 1, STOPPED_TIMER);
        }
        self.deadlines[index] = deadline;
        self.next_scan_at = Some(self.next_scan_at.map_or(deadline, |other| other.min(deadline)));
    }

    /// Returns the time at which [`Self::expire_timers`] must be called.
    pub(crate) fn get_next_scan(&self) -> Option<HostTime> {
        self.next_scan_at
    }

    /// Stops each timer whose deadline is at or before `now`, and passes its index to `handle_expiry`.
    pub(crate) fn expire_timers(&mut self, now: HostTime, mut handle_expiry: impl FnMut(usize)) {
        if self.next_scan_at.is_none_or(|next_scan_at| now < next_scan_at) {
            return;
        }
        let mut earliest_deadline = STOPPED_TIMER;
        for (index, deadline) in self.deadlines.iter_mut().enumerate() {
            if *deadline <= now {
                *deadline = STOPPED_TIMER;
                handle_expiry(index);
            }
            earliest_deadline = earliest_deadline.min(*deadline);
        }
        self.next_scan_at = Some(earliest_deadline).filter(|&deadline| deadline != STOPPED_TIMER);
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
        for time in 0..10 {
            if timers.get_next_scan() == Some(HostTime(time)) {
                timers.expire_timers(HostTime(time), |index| expirations.push((index, time)));
            }
        }
        assert_eq!((expirations, timers.get_next_scan()), (vec![(5, 3), (2, 4), (0, 6)], None));
    }
}
