//! The context of one call of `Replica::advance_state`.

use understudy_protocol::time::HostTime;

/// The time, the environment, and the earliest deadline that any part of the replica has checked.
pub(super) struct AdvanceContext<'a, E> {
    pub now: HostTime,
    pub environment: &'a mut E,
    pub next_deadline: Option<HostTime>,
}

impl<E> AdvanceContext<'_, E> {
    /// Returns whether `deadline` has passed. If not, the replica advances again at `deadline`.
    pub fn is_due(&mut self, deadline: HostTime) -> bool {
        let is_due = deadline <= self.now;
        if !is_due {
            self.wake_at(deadline);
        }
        is_due
    }

    /// Makes the replica advance again at `deadline` at the latest.
    pub fn wake_at(&mut self, deadline: HostTime) {
        self.next_deadline =
            Some(self.next_deadline.map_or(deadline, |earliest| earliest.min(deadline)));
    }
}
