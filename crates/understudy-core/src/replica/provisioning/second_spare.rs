//! A second replaying spare, with which the absence of two hosts needs no copy.
//!
//! A reconfiguration uses it only if the first spare cannot serve, so racing members still name the
//! same replica. Its host counts it in no published load, and may end it at any time.

use std::time::Duration;

use understudy_protocol::ids::AgentId;
use understudy_protocol::records::{HostIdentity, Separation};
use understudy_protocol::spare::SpareMode;
use understudy_protocol::time::HostTime;

use crate::placement::Purpose;
use crate::replica::Replica;
use crate::replica::advance_context::AdvanceContext;
use crate::replica::environment::{Environment, TransferKind};
use crate::replica::rack_preference::get_lasting_separation;
use crate::replica::role::RoleState;
use crate::replica::spare::Spare;
use crate::replica::timeouts::SPARE_REPLACEMENT_DELAY;

/// The mean interval at which a primary looks for a host of its cell with room for its second spare.
const SEARCH_INTERVAL: Duration = Duration::from_millis(250);

/// The mean time until the next attempt after a refusal, and between attempts on hosts that have failed.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// The bound on the hosts that a search skips because they have refused.
const MAX_REFUSING_HOST_COUNT: usize = 64;

impl Replica {
    /// Sets whether this replica keeps a second spare while it is the primary. At first it does not.
    pub fn set_second_spare_enabled(&mut self, is_enabled: bool) {
        self.provisioning.is_second_spare_enabled = is_enabled;
    }

    /// Notes that a transfer of the kind `SecondSpare` has created this replica.
    pub fn mark_as_second_spare(&mut self) {
        if let RoleState::Spare(state) = &mut self.role {
            state.is_second = true;
        }
    }

    /// Returns whether this is a second spare, which [`Self::yield_process`] may end to make room.
    pub fn is_second_spare(&self) -> bool {
        matches!(&self.role, RoleState::Spare(state) if state.is_second && !state.is_candidate())
    }

    /// Returns whether this primary should have a second spare, and has none that is ready.
    pub fn lacks_second_spare(&self) -> bool {
        self.should_keep_second_spare()
            && !self.spares.spares.iter().any(|spare| spare.is_second && spare.is_available())
    }

    pub(in crate::replica) fn should_keep_second_spare(&self) -> bool {
        self.provisioning.is_second_spare_enabled
            && self.execution.metadata.spare_mode != SpareMode::Pages
    }

    /// Returns the host of the second spare that this backup knows of. A takeover must not wait for a dead one.
    pub(in crate::replica) fn get_second_host(&self) -> Option<&HostIdentity> {
        let RoleState::Backup(state) = &self.role else { return None };
        state.second_spare.as_ref().map(|location| &location.host)
    }

    /// Delays the next attempt, and lets it skip the host of `agent`. No published load shows that it is full.
    pub(in crate::replica) fn record_second_spare_refusal(
        &mut self,
        now: HostTime,
        agent: AgentId,
    ) {
        let agents = &mut self.provisioning.refusing_agents;
        if agents.len() == MAX_REFUSING_HOST_COUNT {
            agents.remove(0);
        }
        agents.push(agent);
        self.provisioning.next_search_at = now + RETRY_INTERVAL.mul_f32(0.5 + self.random.f32());
    }

    /// Lets a reconfiguration name the second spare too.
    pub(super) fn promote_second_spare(&mut self, now: HostTime) {
        self.spares.spares.iter_mut().for_each(|spare| spare.is_second = false);
        if let RoleState::Backup(state) = &self.role
            && let Some(location) = &state.second_spare
            && !self.spares.is_excluded(now, location.host.agent)
        {
            self.spares.add_location(now, location);
        }
    }

    /// Lets a repair name the second spare too, if that one would separate the members better.
    pub(in crate::replica) fn promote_separate_spare<E: Environment>(
        &mut self,
        context: &AdvanceContext<'_, E>,
    ) {
        let get_separation =
            |host| get_lasting_separation(&*context.environment, &self.identity.host, host);
        let find_best_separation = |is_second| {
            (self.spares.spares.iter())
                .filter(|spare| spare.is_second == is_second && spare.is_responsive())
                .filter(|spare| is_second || spare.is_replaying())
                .map(|spare| get_separation(&spare.host))
                .max()
        };
        if find_best_separation(true).max(self.get_second_host().map(get_separation))
            > find_best_separation(false).max(Some(Separation::SameRack))
        {
            self.promote_second_spare(context.now);
        }
    }

    /// Makes the ready spare on the host of `first_agent` the first, and keeps one more.
    pub(super) fn maintain_second_spare<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        first_agent: AgentId,
    ) {
        self.provisioning.is_unplaceable = false;
        for spare in &mut self.spares.spares {
            spare.is_second = spare.host.agent != first_agent;
        }
        self.dismiss_replaced_spares(context, |environment, spare| {
            environment.is_draining(spare.host.agent)
        });
        if self.provide_third_rack_spare(context, first_agent) {
            return;
        }
        let second = (self.spares.spares.iter())
            .filter(|spare| spare.is_second && spare.is_replaying() && spare.is_responsive())
            .filter(|spare| !context.environment.is_draining(spare.host.agent))
            .max_by_key(|spare| (spare.is_ready, spare.was_placed_as_second));
        if let Some(second) = second {
            if second.is_ready {
                self.provisioning.refusing_agents.clear();
                let agents = [first_agent, second.host.agent];
                self.dismiss_replaced_spares(context, |_, it| !agents.contains(&it.host.agent));
            }
            self.cancel_transfer(context.environment);
        } else if !self.continue_second_copy(context) {
            self.start_second_copy(context, first_agent);
        }
    }

    /// Cancels a transfer that is of no use for the second spare. Returns whether one continues.
    fn continue_second_copy<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) -> bool {
        let Some(transfer) = &self.provisioning.transfer else { return false };
        let host = &transfer.target.host;
        // A copy that still waits must not keep the priority of a first spare.
        let has_suitable_kind = transfer.kind == TransferKind::SecondSpare
            || (transfer.kind == TransferKind::Background && transfer.has_started());
        let is_useful = has_suitable_kind
            && !context.environment.is_draining(host.agent)
            && (transfer.has_most_pages || self.spares.find_pages(Spare::has_most_pages).is_none());
        if !is_useful {
            self.cancel_transfer(context.environment);
        }
        is_useful
    }

    /// Returns the time before which a match with a ready spare starts no further copy.
    pub(super) fn get_earliest_copy_time(&self) -> HostTime {
        (self.spares.spares.iter().filter_map(|spare| spare.unresponsive_since))
            .map(|time| time + SPARE_REPLACEMENT_DELAY)
            .fold(self.provisioning.next_attempt_at, HostTime::max)
    }

    fn start_second_copy<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        first_agent: AgentId,
    ) {
        let start_at = self.get_earliest_copy_time().max(self.provisioning.next_search_at);
        // The member that a move replaces becomes a spare without a copy.
        if self.has_migration_target() || !context.is_due(start_at) {
            return;
        }
        let reusable_host = self.spares.find_pages(|_| true).map(|spare| spare.host.clone());
        if reusable_host.is_none() && self.wait_for_paused_spare(context) {
            return;
        }
        let Some(host) = reusable_host.or_else(|| self.choose_second_host(context, first_agent))
        else {
            if context.now >= self.provisioning.next_forgiveness_at {
                self.spares.forgive_hosts(context.environment);
                self.provisioning.next_forgiveness_at = context.now + RETRY_INTERVAL;
            }
            self.provisioning.next_search_at =
                context.now + SEARCH_INTERVAL.mul_f32(0.5 + self.random.f32());
            return context.wake_at(self.provisioning.next_search_at);
        };
        self.start_transfer(context, host, TransferKind::SecondSpare);
    }

    fn choose_second_host<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        first_agent: AgentId,
    ) -> Option<HostIdentity> {
        let first = self.spares.find_by_host(first_agent)?;
        first.was_placed_as_second = false;
        let first_host = first.host.clone();
        let hosts = [&self.identity.host, &self.get_peer()?.host, &first_host];
        let mut request = self.create_placement_request(context.now, Purpose::SecondSpare, &hosts);
        request.exclude_agents.extend(&self.provisioning.refusing_agents);
        let host = context.environment.choose_host(&request);
        if host.is_none() {
            self.provisioning.refusing_agents.clear();
        }
        host
    }

    /// Tells the backup and the status when the second spare changes.
    pub(super) fn publish_second_spare(&mut self, now: HostTime) {
        let RoleState::Primary(state) = &mut self.role else { return };
        let second = (self.spares.spares.iter())
            .filter(|spare| spare.is_second && spare.is_replaying() && !spare.has_stalled)
            .max_by_key(|spare| (spare.is_responsive(), spare.is_ready));
        let published = &mut self.provisioning.published_second_spare;
        if self.stage.is_stable()
            && second.and_then(Spare::get_replica) != published.as_ref().and_then(|it| it.replica)
        {
            self.is_status_stale |=
                second.map(|it| it.host.agent) != published.as_ref().map(|it| it.host.agent);
            *published = second.map(|spare| Box::new(spare.describe_location()));
            state.configuration_version += 1;
            state.next_configuration_at = now;
        }
    }
}
