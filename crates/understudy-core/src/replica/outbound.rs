//! What a replica does for a match with destinations. The connections themselves are state of the
//! virtual kernel, and the session of the gateway is that of a player.
//!
//! A request leaves only after its commit, so such a match gets its first follower before it listens.

use std::time::Duration;

use understudy_protocol::ids::{AgentId, Step};
use understudy_protocol::time::HostTime;

use super::advance_context::AdvanceContext;
use super::start::LISTEN_TIMEOUT;
use super::{Replica, Role, SignalCommand};
use crate::clock::INITIAL_TIME;
use crate::session::Route;

/// The time after which a starting match is protected although it has not connected yet, so that
/// operators can list, follow and stop it.
const EARLY_PROTECTION_DELAY: Duration = Duration::from_secs(2);

/// The time after which a follower invites gateways too. A primary that is partitioned from them can invite
/// none, and only their unanswered joins make a follower take over.
const FOLLOWER_INVITATION_DELAY: Duration = Duration::from_secs(3);

impl Replica {
    /// Returns whether the program has listened on all its ports, or with the Agones SDK, has reported its readiness.
    pub fn has_listened(&self) -> bool {
        self.execution.metadata.is_ready()
    }

    /// Returns whether the primary of a new match looks for its first follower.
    pub(super) fn needs_first_follower<E>(&self, context: &mut AdvanceContext<'_, E>) -> bool {
        // Only the first primary can answer the requests that capture the files of the match.
        let status = &self.execution.metadata.status;
        let has_captured_files = status.step > Step(0) && status.file_request.is_none();
        self.has_listened()
            || !self.descriptor.destinations.is_empty()
                && (self.execution.metadata.outbound.has_needed_gateway
                    || self.execution.is_idle()
                        && has_captured_files
                        && context.is_due(self.epoch_started_at + EARLY_PROTECTION_DELAY))
    }

    /// Kills a protected program that does not listen in time. Before epoch 1, its start fails instead.
    pub(super) fn enforce_listen_timeout<E>(&mut self, context: &mut AdvanceContext<'_, E>) {
        if self.has_listened() || self.is_starting() {
            return;
        }
        // Guest time continues across failovers, but can fall behind while the program computes.
        let guest_deadline = self.clock.find_due_time(INITIAL_TIME + LISTEN_TIMEOUT);
        let host_deadline = self.epoch_started_at + LISTEN_TIMEOUT;
        if context.is_due(guest_deadline.into_iter().fold(host_deadline, HostTime::min)) {
            self.request_signal(context.now, SignalCommand::KILL);
        }
    }

    /// Returns the previous gateway of the match, if any primary has ended its session for a timeout.
    pub fn get_unresponsive_gateway(&self) -> Option<AgentId> {
        self.sessions.get_unresponsive_gateway()
    }

    /// Returns the route by which a gateway joins, if the match lacks one and its primary could admit it now.
    pub fn find_gateway_route(&self) -> Option<Route> {
        if self.descriptor.destinations.is_empty()
            || self.sessions.has_gateway()
            || self.execution.metadata.status.exit_status.is_some()
        {
            return None;
        }
        match self.get_role() {
            Role::Primary => {
                self.active_epoch.filter(|_| self.is_protected()).and(self.find_known_route())
            }
            Role::Follower => self.find_known_route().filter(|_| self.is_backup()),
            Role::Learner => None,
        }
    }

    /// Returns how long the match must have lacked a gateway before this member invites one.
    pub fn get_invitation_delay(&self) -> Duration {
        if self.get_role() == Role::Primary { Duration::ZERO } else { FOLLOWER_INVITATION_DELAY }
    }
}
