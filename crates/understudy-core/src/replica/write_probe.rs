//! The evidence that the arbiter can store a claim, which a member needs before it seals an epoch
//! that could still continue.

use std::time::Duration;

use understudy_protocol::time::HostTime;

use super::advance_context::AdvanceContext;
use super::environment::{Action, Environment};
use super::timeouts::{MAX_ARBITER_RETRY_DELAY, MIN_ARBITER_RETRY_DELAY};

/// The write probes of one replica. At most one is in flight.
#[derive(Debug, Default)]
pub(super) struct WriteProbe {
    /// The latest probe was sent at this time or later.
    not_before: Option<HostTime>,
    is_in_flight: bool,
    /// When the arbiter confirmed the latest probe.
    stored_at: Option<HostTime>,
    next_request_at: HostTime,
    retry_delay: Duration,
}

impl WriteProbe {
    /// Requests a probe that is sent after `since`, unless one has been requested.
    pub fn request_first_probe<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        since: HostTime,
    ) {
        if self.not_before < Some(since) {
            self.request_probe(context, since);
        }
    }

    /// Returns whether a probe that was sent after `since` was confirmed within `validity`. If not,
    /// requests one.
    pub fn require_stored_probe<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        since: HostTime,
        validity: Duration,
    ) -> bool {
        let is_valid = self.not_before >= Some(since)
            && self.stored_at.is_some_and(|stored_at| context.now < stored_at + validity);
        if !is_valid {
            self.request_probe(context, since);
        }
        is_valid
    }

    /// Returns whether the latest probe is in flight or has failed.
    pub fn is_unconfirmed(&self) -> bool {
        self.not_before.is_some() && self.stored_at.is_none()
    }

    fn request_probe<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        since: HostTime,
    ) {
        if !self.is_in_flight && context.is_due(self.next_request_at) {
            (self.not_before, self.is_in_flight, self.stored_at) = (Some(since), true, None);
            context.environment.perform_action(Action::ProbeWrite { max_age: context.now - since });
        }
    }

    pub fn handle_result(&mut self, now: HostTime, is_stored: bool) {
        self.is_in_flight = false;
        self.stored_at = is_stored.then_some(now);
        self.retry_delay = match is_stored {
            true => Duration::ZERO,
            false => (2 * self.retry_delay).clamp(MIN_ARBITER_RETRY_DELAY, MAX_ARBITER_RETRY_DELAY),
        };
        // The delay has no jitter, so that the replicas of a host share the next write too.
        self.next_request_at = now + self.retry_delay;
    }
}
