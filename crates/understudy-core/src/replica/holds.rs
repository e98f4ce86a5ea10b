//! Suspends the processes of several replicas after the same step, so that their files can be compared.

use understudy_protocol::ids::Step;
use understudy_protocol::log::RecordHeader;
use understudy_protocol::time::{GuestTime, HostTime};

use super::Replica;

#[derive(Debug)]
struct Hold {
    time: GuestTime,
    /// The step after which the process gets no record, once that step has been submitted.
    step: Option<Step>,
}

/// The holds of one replica. The driver bounds their number and their duration.
#[derive(Debug, Default)]
pub(super) struct Holds(Vec<Hold>);

impl Holds {
    pub fn is_suspending_process(&self) -> bool {
        self.0.iter().any(|hold| hold.step.is_some())
    }

    pub fn record_submission(&mut self, header: RecordHeader) {
        for hold in self.0.iter_mut().filter(|hold| header.time >= hold.time) {
            hold.step = Some(header.step);
        }
    }
}

impl Replica {
    /// Returns the clock of the match, as far as this replica knows it.
    pub fn get_match_time(&self, now: HostTime) -> GuestTime {
        self.sample_clock(now).match_time
    }

    /// Suspends the process after its next record whose time is at least `time`, until [`Self::remove_hold`].
    /// The log determines that record, so all replicas that are asked before it stop at the same step. A lazy
    /// follower does not wait for its next batch meanwhile.
    pub fn add_hold(&mut self, time: GuestTime) {
        self.holds.0.push(Hold { time, step: None });
        self.node.set_execution_request(true);
    }

    /// Undoes one call of [`Self::add_hold`] with `time`.
    pub fn remove_hold(&mut self, time: GuestTime) {
        if let Some(index) = self.holds.0.iter().position(|hold| hold.time == time) {
            self.holds.0.remove(index);
        }
        self.node.set_execution_request(!self.holds.0.is_empty());
    }

    /// Makes the hold with `time` wait for no further record. An idle program may never get one.
    pub fn force_hold(&mut self, time: GuestTime) {
        for hold in self.holds.0.iter_mut().filter(|hold| hold.time == time) {
            hold.step = Some(self.execution.submitted_step);
        }
    }

    /// Returns the step after which the hold with `time` has suspended the process, once that step has run.
    pub fn find_held_step(&self, time: GuestTime) -> Option<Step> {
        let is_reached = self.holds.0.iter().any(|hold| hold.time == time && hold.step.is_some());
        (is_reached && !self.is_running_step()).then(|| self.get_executed_step())
    }

    /// Returns whether the process exists, and is no copy whose memory has yet to be compared.
    pub fn has_certified_process(&self) -> bool {
        self.node.has_certified_process()
    }
}
