//! What a replica does for a match with destinations. The connections themselves are state of the
//! virtual kernel, and the session of the gateway is that of a player.
//!
//! A request leaves only after its commit, so such a match gets its first backup before it listens.

use std::time::Duration;

use understudy_protocol::ids::{AgentId, Epoch};
use understudy_protocol::time::HostTime;

use super::advance_context::AdvanceContext;
use super::lifecycle::LISTEN_TIMEOUT;
use super::role::RoleState;
use super::{Replica, Role, SignalCommand};
use crate::clock::INITIAL_TIME;
use crate::session::Route;

/// The time after which a starting match is protected although it has not connected yet, so that
/// operators can list, follow and stop it.
const EARLY_PROTECTION_DELAY: Duration = Duration::from_secs(2);

/// The time after which the backup invites gateways too. A primary that is partitioned from them can invite
/// none, and only their unanswered joins make the backup take over.
const BACKUP_INVITATION_DELAY: Duration = Duration::from_secs(3);

impl Replica {
    /// Returns whether the program has listened on all its ports.
    pub fn has_listened(&self) -> bool {
        self.execution.metadata.unopened_ports.is_empty()
    }

    /// Returns whether the primary of epoch 0 looks for its first backup.
    pub(super) fn needs_first_backup<E>(&self, context: &mut AdvanceContext<'_, E>) -> bool {
        self.has_listened()
            || !self.descriptor.destinations.is_empty()
                && (self.execution.metadata.outbound.has_needed_gateway
                    || !self.stage.is_stable()
                    || self.execution.is_idle()
                        && context.is_due(self.epoch_started_at + EARLY_PROTECTION_DELAY))
    }

    /// Kills a protected program that does not listen in time. Before epoch 1, its start fails instead.
    pub(super) fn enforce_listen_timeout<E>(&mut self, context: &mut AdvanceContext<'_, E>) {
        if self.has_listened() || self.epoch == Epoch(0) {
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

    /// Returns the members as this replica knows them, for clients that cannot locate them through the arbiter.
    pub fn find_known_route(&self) -> Option<Route> {
        let local = &self.identity;
        let (epoch, primary, backup) = match &self.role {
            RoleState::Starting => return None,
            RoleState::Primary(state) => (self.epoch, local, &state.backup.member),
            RoleState::Backup(state) => (self.epoch, &state.primary.member, local),
            // A spare may know only one member, and not its role. With the preceding epoch, the route
            // of any member replaces this one.
            RoleState::Spare(state) => (
                Epoch(self.epoch.0.saturating_sub(1)),
                &state.leaders.first()?.member,
                &state.leaders.last()?.member,
            ),
        };
        let [primary, backup] = [primary, backup].map(|member| member.host.player_address);
        (self.epoch > Epoch(0)).then_some(Route { epoch, primary, backup, spare: None })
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
            Role::Primary => (self.sessions.get_route())
                .filter(|route| self.is_protected() && route.epoch == self.epoch),
            Role::Backup => self.find_known_route(),
            Role::Spare => None,
        }
    }

    /// Returns how long the match must have lacked a gateway before this member invites one.
    pub fn get_invitation_delay(&self) -> Duration {
        if self.get_role() == Role::Primary { Duration::ZERO } else { BACKUP_INVITATION_DELAY }
    }
}
