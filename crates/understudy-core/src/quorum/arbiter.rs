//! The requests of one replica to the arbiter. One is in flight at a time.

use std::time::Duration;

use understudy_protocol::ids::Revision;
use understudy_protocol::replication::TakeoverCause;
use understudy_protocol::time::HostTime;

use super::environment::{ArbiterOperation, ArbiterRequest, Claim, Environment};
use super::state::ReplicaState;
use super::timers::{LATE_CLAIM_TIMEOUT, MAX_ARBITER_DELAY, MAX_RETRY_DELAY, Timer};

#[derive(Debug, Default)]
pub(super) struct ArbiterClient {
    pub is_read_requested: bool,
    /// The first revision of the latest content of the arbiter that is known to lack the record.
    pub lost_in_content: Revision,
    /// When the arbiter last returned the record, or showed that a new match has none.
    pub confirmed_at: Option<HostTime>,
    /// The `revision` of the latest request.
    pub requested_revision: Revision,
    /// The cause of the latest claim on a new epoch.
    pub takeover_cause: Option<TakeoverCause>,
    is_in_flight: bool,
    /// Whether the latest request was a write.
    is_write: bool,
    /// Until when a write without an answer may still be stored.
    uncertain_until: HostTime,
    retry_delay: Duration,
}

impl ArbiterClient {
    pub fn needs_read(&self, now: HostTime) -> bool {
        self.is_read_requested || now < self.uncertain_until
    }

    /// Requests a read, unless a request is in flight. Its answer has the record too, and a read after it would
    /// delay the next claim.
    pub fn poll_record(&mut self) {
        self.is_read_requested |= !self.is_in_flight;
    }

    /// Returns whether the outcome of the latest write is unknown.
    pub fn is_write_uncertain(&self, now: HostTime) -> bool {
        (self.is_in_flight && self.is_write) || now < self.uncertain_until
    }

    pub fn record_timeout(&mut self, now: HostTime) {
        self.is_read_requested = true;
        if self.is_write {
            self.uncertain_until = now + LATE_CLAIM_TIMEOUT;
        }
    }
}

impl ReplicaState {
    /// Returns whether the arbiter has lost the record since the local configuration was written.
    pub fn is_record_lost(&self) -> bool {
        self.arbiter.lost_in_content > self.configuration.revision
    }

    pub fn can_send_request(&self, now: HostTime) -> bool {
        !self.arbiter.is_in_flight && !self.timers.is_running(Timer::ArbiterRetry, now)
    }

    /// Only a failed write delays the next. Players may wait for it after any number of reads.
    pub fn can_send_write(&self, now: HostTime) -> bool {
        !self.arbiter.is_in_flight && (!self.arbiter.is_write || self.can_send_request(now))
    }

    pub fn send_request(
        &mut self,
        environment: &mut impl Environment,
        operation: ArbiterOperation,
        is_urgent: bool,
    ) {
        debug_assert!(!self.arbiter.is_in_flight);
        (self.arbiter.is_in_flight, self.arbiter.is_read_requested) = (true, false);
        let revision = self.configuration.revision;
        self.arbiter.requested_revision = revision;
        self.arbiter.is_write = operation != ArbiterOperation::Read;
        environment.send_arbiter_request(ArbiterRequest { revision, operation, is_urgent });
    }

    /// Sends a compare-and-swap, unless the record is not stored, is lost, or its epoch is closed.
    pub fn try_send_claim(
        &mut self,
        now: HostTime,
        environment: &mut impl Environment,
        create_claim: impl FnOnce(&mut Self) -> Claim,
    ) {
        if !self.is_stored() || self.is_record_lost() || self.is_closed() {
            self.arbiter.is_read_requested = true;
        } else if self.can_send_write(now) {
            let claim = Box::new(create_claim(self));
            self.send_request(environment, ArbiterOperation::Swap(claim), true);
        }
    }

    /// Ends the request in flight. The next one waits unless this one has changed the configuration.
    pub fn finish_request(&mut self, now: HostTime, has_changed_configuration: bool) {
        let arbiter = &mut self.arbiter;
        arbiter.is_in_flight = false;
        arbiter.retry_delay = match has_changed_configuration {
            true => {
                arbiter.uncertain_until = now;
                Duration::ZERO
            }
            false => (2 * arbiter.retry_delay).clamp(MAX_RETRY_DELAY, MAX_ARBITER_DELAY),
        };
        let delay = arbiter.retry_delay.mul_f32(0.5 + self.random.f32() / 2.0);
        self.timers.set_timer(Timer::ArbiterRetry, now + delay);
    }
}
