//! The events of the future.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use slab::Slab;

use crate::time::Time;

/// Orders events by time. The order of simultaneous events is arbitrary but reproducible.
pub(crate) struct EventQueue<Event> {
    order: BinaryHeap<Reverse<(Time, usize)>>,
    events: Slab<Event>,
}

impl<Event> EventQueue<Event> {
    pub fn new() -> Self {
        Self { order: BinaryHeap::new(), events: Slab::new() }
    }

    pub fn push_event(&mut self, time: Time, event: Event) {
        self.order.push(Reverse((time, self.events.insert(event))));
    }

    /// Removes the earliest event, unless it is later than `limit`.
    pub fn pop_event(&mut self, limit: Time) -> Option<(Time, Event)> {
        self.order.peek().filter(|Reverse((time, _))| *time <= limit)?;
        let Reverse((time, key)) = self.order.pop()?;
        Some((time, self.events.remove(key)))
    }
}

/// A deadline that changes often. It needs a new event only when it moves before the queued one.
#[derive(Debug, Default)]
pub(crate) struct Timer {
    deadline: Option<Time>,
    queued_at: Option<Time>,
}

impl Timer {
    /// Replaces the deadline. Returns the time of the event that the caller must queue, if any.
    pub fn set_deadline(&mut self, deadline: Option<Time>) -> Option<Time> {
        self.deadline = deadline;
        let deadline =
            deadline.filter(|time| self.queued_at.is_none_or(|queued| *time < queued))?;
        self.queued_at = Some(deadline);
        Some(deadline)
    }

    /// Like `set_deadline`, but keeps an earlier deadline.
    pub fn limit_deadline(&mut self, limit: Time) -> Option<Time> {
        self.set_deadline(Some(self.deadline.map_or(limit, |deadline| deadline.min(limit))))
    }

    /// Handles an event of this timer.
    pub fn poll_timer(&mut self, now: Time) -> TimerState {
        self.queued_at.take_if(|queued_at| *queued_at <= now);
        if self.deadline.take_if(|deadline| *deadline <= now).is_some() {
            return TimerState::Expired;
        }
        TimerState::Pending(self.set_deadline(self.deadline))
    }
}

pub(crate) enum TimerState {
    Expired,
    /// The time of the event that the caller must queue, if any.
    Pending(Option<Time>),
}
