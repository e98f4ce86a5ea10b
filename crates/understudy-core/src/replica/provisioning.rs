//! Decides where a spare is created, and which spares are dropped. A spare is dropped only once its
//! replacement is ready, so a host that returns from a pause first is simply used again.

mod second_spare;
mod third_rack;
mod undelivered_log;

use std::task::Poll;
use std::time::Duration;

use understudy_protocol::ids::{AgentId, ReplicaId, Step};
use understudy_protocol::peer::{Offer, PeerBody, SpareLocation, TransferCost};
use understudy_protocol::records::{HostIdentity, ReconfigurationCause, Separation};
use understudy_protocol::spare::SpareMode;
use understudy_protocol::time::HostTime;

use self::undelivered_log::UndeliveredLog;
use super::Replica;
use super::advance_context::AdvanceContext;
use super::environment::{Environment, TransferKind};
use super::memory_comparison::SLICE_BYTES;
use super::migration::MigrationPlan;
use super::rack_preference::{RackPreference, Readiness, get_lasting_separation};
use super::reconfiguration::Stage;
use super::role::RoleState;
use super::spare::{Holding, Spare};
use super::timeouts::{
    FOREGROUND_RETRY_DELAY, MAX_FAILOVER_BACKLOG, SPARE_REPLACEMENT_DELAY, STALL_TIMEOUT,
};
use super::transfer::Transfer;
use crate::detector::PeerHealth;
use crate::placement::{PlacementRequest, Purpose};
use crate::session::Route;

/// After this many abandoned transfers, a whole snapshot is no longer cancelled for a host that has
/// most pages. That host may keep failing.
const MAX_ABANDONED_COUNT: u32 = 2;

/// The presumed speed of a snapshot, which is that of a link of 1 Gbit/s.
const SNAPSHOT_BYTES_PER_MILLISECOND: u64 = 100 << 10;

/// A match up to this size has a short whole copy even on a slow link: 1.3 s at 50 Mbit/s.
const MAX_RELEASED_SPARE_BYTES: u64 = 8 << 20;

/// The replay of this backlog meets P5, whatever the link. A snapshot replaces such a spare only if there is
/// another, and the match is within `MAX_RELEASED_SPARE_BYTES`.
const MAX_REPLAYED_BACKLOG: Duration = Duration::from_millis(2_700);

#[derive(Debug, Default)]
pub(super) struct Provisioning {
    pub transfer: Option<Transfer>,
    pub next_attempt_at: HostTime,
    /// The number of foreground transfers in this epoch whose host failed or that stalled.
    pub abandoned_count: u32,
    /// The number of those that stalled.
    pub stall_count: u32,
    /// The latest replica that a transfer was to replace, with its host. A stalled candidate outlives
    /// that transfer, and the next one must not wait for it again.
    pub replaced_replica: Option<(AgentId, ReplicaId)>,
    /// Whether a target has refused a transfer of this epoch, because it knows a later one.
    pub has_stale_epoch_refusal: bool,
    /// An estimate of the size of the match.
    pub largest_pass_bytes: u64,
    /// Whether the latest placement found no host for a spare.
    pub is_unplaceable: bool,
    /// The step from which the members compare their memory, before a drain takes the last spare.
    pub drain_start_step: Option<Step>,
    /// The latest unanswered offer of a spare that this replica did not know. A further one replaces it.
    pub offer: Option<(ReplicaId, Box<Offer>)>,
    /// The host to which a withdrawn repair of either member has sent most pages.
    pub partial_copy_host: Option<Box<HostIdentity>>,
    /// What the backup, the players and the status say about the spare.
    pub published_spare: Option<SpareLocation>,
    /// What the backup is told about the second spare.
    pub published_second_spare: Option<Box<SpareLocation>>,
    pub is_second_spare_enabled: bool,
    /// No copy for a second spare starts earlier.
    pub next_search_at: HostTime,
    /// No search for a second spare readmits a host that has failed earlier than this.
    pub next_forgiveness_at: HostTime,
    /// The time of the next search for a third rack, if one has failed since the first spare was last in such a rack.
    pub next_rack_search_at: Option<HostTime>,
    /// The hosts in third racks to which a copy for a spare has failed. On overflow the oldest is forgotten.
    pub failed_copy_hosts: Vec<HostIdentity>,
    /// The hosts that have refused a second spare since the search began. On overflow the oldest is forgotten.
    pub refusing_agents: Vec<AgentId>,
    /// The records that the latest backups have not received. It outlasts the epoch.
    pub undelivered_log: Option<Box<UndeliveredLog>>,
    /// The choice of the spare that receives the snapshot of a repair.
    pub snapshot_preference: RackPreference,
    /// The choice of the spare that the claim names.
    pub claim_preference: RackPreference,
}

impl Replica {
    /// Returns whether the spare should replay the log, rather than hold pages.
    fn should_spare_replay(&self) -> bool {
        self.migration_plan.as_ref().is_some_and(MigrationPlan::needs_replay)
            || self.execution.metadata.spare_mode != SpareMode::Pages
    }

    pub(super) fn create_placement_request(
        &self,
        now: HostTime,
        purpose: Purpose,
        avoided_hosts: &[&HostIdentity],
    ) -> PlacementRequest {
        let member_hosts = self.get_peer().into_iter().chain([&self.identity]).map(|it| &it.host);
        let used_hosts = member_hosts.chain(self.spares.spares.iter().map(|spare| &spare.host));
        PlacementRequest {
            purpose,
            memory_bytes: self.descriptor.memory_request_bytes,
            avoid_racks: (avoided_hosts.iter().map(|host| host.get_rack()))
                .chain(self.list_failing_racks(purpose))
                .collect(),
            exclude_agents: (used_hosts.map(|host| host.agent))
                .chain(self.spares.list_excluded_hosts(now))
                .collect(),
        }
    }

    fn choose_spare_host<E: Environment>(
        &self,
        context: &mut AdvanceContext<'_, E>,
    ) -> Option<HostIdentity> {
        let member_hosts = [&self.identity.host, &self.get_peer()?.host];
        let request = self.create_placement_request(context.now, Purpose::Spare, &member_hosts);
        context.environment.choose_host(&request)
    }

    fn is_in_third_rack(&self, host: &HostIdentity) -> bool {
        !host.shares_rack(&self.identity.host)
            && self.get_peer().is_none_or(|peer| !peer.host.shares_rack(host))
    }

    /// Accepts or refuses the offer of a replica that has returned, or has lost its leader.
    pub(super) fn answer_offer<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let Some((replica, offer)) = self.provisioning.offer.take() else { return };
        let agent = offer.host.agent;
        let is_stable = matches!(self.stage, Stage::Stable);
        if is_stable && (!matches!(self.role, RoleState::Primary(_)) || self.is_fenced()) {
            return;
        }
        let committed_step = self.execution.metadata.committed_step;
        // A refused transfer may have named the replica since its offer arrived.
        if self.spares.find_by_replica(replica).is_some() {
            return self.spares.accept_offer(
                context.now,
                replica,
                &offer,
                &self.log,
                committed_step,
            );
        }
        let has_other_replica = (self.spares.find_by_host(agent))
            .is_some_and(|spare| spare.is_replaying() && spare.is_responsive());
        let is_prefix = offer.position.is_some_and(|it| self.log.can_continue_from(it));
        let is_useful_spare = !self.spares.is_excluded(context.now, agent)
            && (!is_stable || self.is_useful_spare_host(context, &offer.host));
        // A draining host is excluded as soon as it refuses a copy.
        let is_useful_voter = is_prefix
            && (self.has_former_member(agent) || !self.spares.is_excluded(context.now, agent))
            && self.get_peer().is_some_and(|peer| peer.host.agent != agent)
            && self.needs_returning_voter();
        let is_useful = agent != self.identity.host.agent
            && !has_other_replica
            && (is_useful_spare || is_useful_voter);
        self.forget_former_member(agent);
        tracing::debug!(name = self.descriptor.name, epoch = %self.epoch, host = offer.host.name, is_useful, is_prefix, "spare offered");
        if !is_useful {
            if is_stable {
                let channel = self.get_sender().open_channel(replica, &offer.host);
                channel.send_body(context.environment, PeerBody::Dismissed);
            }
            return;
        }
        if self.provisioning.transfer.as_ref().is_some_and(|it| it.target.host.agent == agent) {
            self.cancel_transfer(context.environment);
        }
        self.spares.accept_offer(context.now, replica, &offer, &self.log, committed_step);
        let is_temporary = !is_useful_spare
            && !self.is_in_third_rack(&offer.host)
            && !self.should_keep_second_spare();
        if let Some(spare) = self.spares.find_by_replica(replica) {
            spare.is_temporary = is_temporary;
        }
        if is_stable && !self.should_spare_replay() {
            self.spares.find_by_replica(replica).into_iter().for_each(Spare::keep_only_pages);
        }
        self.provisioning.next_attempt_at = context.now;
    }

    fn is_allowed_spare_host(&self, environment: &impl Environment, host: &HostIdentity) -> bool {
        !environment.is_draining(host.agent)
            && self.execution.metadata.status.exit_status.is_none()
            && self.get_peer().is_some_and(|peer| peer.host.agent != host.agent)
    }

    /// Returns whether a spare that exists on `host` is better than what this primary has or would create.
    fn is_useful_spare_host<E: Environment>(
        &self,
        context: &mut AdvanceContext<'_, E>,
        host: &HostIdentity,
    ) -> bool {
        let separates_racks = self.get_unnamed_backup_separation() == Some(Separation::SameRack)
            && self.is_in_third_rack(host);
        let is_lasting = |spare: &Spare| {
            spare.is_available()
                && !context.environment.is_draining(spare.host.agent)
                && !(separates_racks && spare.host.shares_rack(&self.identity.host))
        };
        let lasting_count = self.spares.spares.iter().filter(|spare| is_lasting(spare)).count();
        self.is_allowed_spare_host(context.environment, host)
            && lasting_count <= usize::from(self.should_keep_second_spare())
            && (self.is_in_third_rack(host)
                || self.should_keep_second_spare()
                || self
                    .choose_spare_host(context)
                    .is_none_or(|other| !self.is_in_third_rack(&other)))
    }

    /// Sets the spares of a new epoch with its backup on `backup_host`, from the `unnamed_spares` of the
    /// preceding one and the replaced member. Any other spare offers itself.
    pub(super) fn inherit_spares(
        &mut self,
        now: HostTime,
        unnamed_spares: &[Spare],
        backup_host: &HostIdentity,
    ) {
        let keeps_two = self.should_keep_second_spare();
        let Some(peer) = self.role.get_peer() else { return };
        for spare in unnamed_spares {
            // One with other memory may confirm the new backup in a vote.
            if keeps_two || spare.get_progress().is_some_and(|it| it.memory_drift_step.is_some()) {
                self.spares.inherit_spare(now, spare);
            }
        }
        if keeps_two
            && let RoleState::Backup(state) = &self.role
            && let Some(location) =
                state.second_spare.as_ref().filter(|it| it.host.agent != backup_host.agent)
        {
            self.spares.add_location(now, location);
            if let Some(spare) = self.spares.find_by_host(location.host.agent) {
                (spare.is_second, spare.was_placed_as_second) = (true, true);
            }
        }
        // The replaced member offers itself once it has retired, but its pages outlast that replica.
        let host = &peer.member.host;
        let is_in_third_rack =
            !host.shares_rack(&self.identity.host) && !host.shares_rack(backup_host);
        if !peer.is_gone && (is_in_third_rack || (keeps_two && host.name != backup_host.name)) {
            self.spares.add_pages(host, true).is_second = !is_in_third_rack;
        }
    }

    /// Lets the next spare continue the copy of a repair that was withdrawn.
    fn adopt_partial_copy<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let mut host = self.provisioning.partial_copy_host.take().map(|host| *host);
        match &self.provisioning.transfer {
            Some(transfer) if !transfer.has_most_pages => {}
            Some(transfer) if transfer.kind.is_queued() => return,
            _ => host = self.cancel_transfer(context.environment).map(|it| it.target.host).or(host),
        }
        if let Some(host) = host
            && host.name != self.identity.host.name
            && !self.spares.is_excluded(context.now, host.agent)
            && self.is_useful_spare_host(context, &host)
        {
            self.spares.add_pages(&host, true);
            self.provisioning.next_attempt_at = context.now;
        }
    }

    /// Keeps one ready spare for a primary whose members are not changing.
    pub(super) fn maintain_spare<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        if self.is_fenced()
            || self.is_spare_voting()
            || self.execution.metadata.status.exit_status.is_some()
        {
            self.cancel_transfer(context.environment);
            return;
        }
        self.adopt_partial_copy(context);
        // If the output keeps drifting, no successor of a spare on a draining host becomes ready.
        if self.role.get_backup_progress().is_some_and(|backup| backup.drift_step.is_some())
            && !self.is_state_disputed()
        {
            self.dismiss_draining_spares(context.environment);
        }
        let should_replay = self.should_spare_replay();
        let kind = if should_replay { TransferKind::Background } else { TransferKind::Staging };
        let target = self.migration_plan.as_ref().and_then(|plan| plan.target.clone());
        // A repair that was withdrawn may have left a spare on the host of the backup.
        let backup_agent = self.get_peer().map(|peer| peer.host.agent);
        if backup_agent != target.as_ref().map(|host| host.agent) {
            let (sender, transfer) = (self.get_sender(), self.provisioning.transfer.as_ref());
            if transfer.map(|transfer| transfer.target.host.agent) == backup_agent {
                self.cancel_transfer(context.environment);
            }
            self.spares.dismiss_spares(context.environment, sender, |spare| {
                Some(spare.host.agent) == backup_agent
            });
        }
        let environment = &*context.environment;
        let is_allowed = |agent: AgentId| {
            !environment.is_draining(agent) && target.as_ref().is_none_or(|it| it.agent == agent)
        };
        let is_suitable = |spare: &Spare| {
            spare.is_responsive()
                && is_allowed(spare.host.agent)
                && (!spare.is_temporary || target.is_some())
        };
        let is_complete = |spare: &&Spare| {
            is_suitable(spare) && spare.is_ready && spare.is_replaying() == should_replay
        };
        // A spare that returns is the first again, so that a pause does not shift the load of its host.
        let published_agent = self.provisioning.published_spare.as_ref().map(|it| it.host.agent);
        let first = self.spares.spares.iter().filter(is_complete).min_by_key(|spare| {
            let rank = self.should_keep_second_spare().then(|| {
                (!self.is_in_third_rack(&spare.host), spare.was_placed_as_second, spare.is_second)
            });
            (
                self.has_host_missed_log(spare.host.agent),
                rank,
                Some(spare.host.agent) != published_agent,
            )
        });
        self.provisioning.drain_start_step.take_if(|_| first.is_some());
        match first.map(|spare| spare.host.agent) {
            Some(agent) if self.should_keep_second_spare() => {
                return self.maintain_second_spare(context, agent);
            }
            Some(agent) => return self.keep_only_spare(context, agent),
            None => {}
        }
        for spare in self.spares.spares.iter_mut().filter(|it| it.is_replaying() && is_suitable(it))
        {
            spare.is_second = false;
        }
        let replaying = self.spares.spares.iter().find(|it| is_suitable(it) && it.is_replaying());
        let reusable = replaying.or_else(|| {
            self.spares.find_pages(|it| {
                is_suitable(it) && (!it.is_second || self.is_in_third_rack(&it.host))
            })
        });
        // Pages in the rack of a member serve the first spare only if no third rack has room.
        let fallback_host = self.spares.find_pages(is_suitable).map(|spare| spare.host.clone());
        let is_catching_up = should_replay && replaying.is_some();
        if let Some(transfer) = &self.provisioning.transfer {
            let is_better_available =
                !transfer.has_most_pages && reusable.is_some_and(Spare::has_most_pages);
            if transfer.kind == kind
                && is_allowed(transfer.target.host.agent)
                && !is_catching_up
                && !is_better_available
            {
                return;
            }
        }
        let mut reusable_host = reusable.map(|spare| spare.host.clone());
        let is_continued = |transfer: &Transfer| {
            transfer.kind == TransferKind::SecondSpare
                && transfer.has_started()
                && reusable_host.is_none()
                && is_allowed(transfer.target.host.agent)
        };
        let is_continued = self.provisioning.transfer.as_ref().is_some_and(is_continued);
        // The copy for a second spare goes on with the priority of a first one.
        if let Some(transfer) = self.cancel_transfer(context.environment).filter(|_| is_continued) {
            reusable_host = Some(self.keep_partial_copy(&transfer).host.clone());
        }
        if is_catching_up || !context.is_due(self.provisioning.next_attempt_at) {
            return;
        }
        let known_host = reusable_host.or(target);
        if known_host.is_none() && self.wait_for_paused_spare(context) {
            return;
        }
        let has_temporary_spare = self.spares.spares.iter().any(|spare| spare.is_temporary);
        let host = known_host.or_else(|| match self.choose_spare_host(context) {
            Some(host) if self.is_in_third_rack(&host) => Some(host),
            _ if has_temporary_spare => None,
            host => fallback_host.or(host),
        });
        if let Some(host) = host {
            // The target of a move may have a spare that has stalled.
            let has_voter = self.list_voters().any(|spare| spare.host.agent == host.agent);
            if should_replay && has_voter && !self.release_stalled_voters(context.now) {
                return;
            }
            self.provisioning.is_unplaceable = false;
            return self.start_transfer(context, host, kind);
        }
        // No third rack has room, so a temporary spare stays.
        self.spares.spares.iter_mut().for_each(|spare| spare.is_temporary = false);
        // A drain must be able to finish, although the match then has no spare.
        self.release_draining_voters(context);
        if self.release_stalled_voters(context.now) {
            self.spares.forgive_hosts(context.environment);
        }
        self.provisioning.is_unplaceable = !self.spares.spares.iter().any(Spare::is_responsive);
        self.provisioning.next_attempt_at = context.now + SPARE_REPLACEMENT_DELAY;
        context.wake_at(self.provisioning.next_attempt_at);
    }

    pub(super) fn dismiss_draining_spares(&mut self, environment: &mut impl Environment) {
        let sender = self.get_sender();
        while let Some(agent) = (self.spares.spares.iter().map(|spare| spare.host.agent))
            .find(|agent| environment.is_draining(*agent))
        {
            self.spares.dismiss_spares(environment, sender, |spare| spare.host.agent == agent);
        }
    }

    /// Returns whether the host of a spare is probably only paused. It would then be back before most
    /// copies are complete, and hundreds of them would load the links and the cores in vain.
    fn wait_for_paused_spare<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) -> bool {
        let get_return_time = |spare: &Spare| {
            let failed_at = spare.unresponsive_since.filter(|_| spare.has_most_pages())?;
            Some(failed_at + context.environment.get_expected_pause(spare.host.agent))
        };
        let return_time = self.spares.spares.iter().filter_map(get_return_time).max();
        return_time.is_some_and(|time| !context.is_due(time))
    }

    /// Drops all but the spare on the host of `agent`, and refreshes its pages when that is due.
    fn keep_only_spare<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        agent: AgentId,
    ) {
        self.provisioning.is_unplaceable = false;
        self.provisioning.failed_copy_hosts.clear();
        if self.spares.spares.len() > 1 {
            self.dismiss_replaced_spares(context, |_, spare| spare.host.agent != agent);
        }
        if self.provisioning.transfer.as_ref().is_some_and(|transfer| {
            transfer.target.host.agent != agent || transfer.kind != TransferKind::Staging
        }) {
            self.cancel_transfer(context.environment);
        }
        let spare = &self.spares.spares[0];
        if let (Holding::Pages { refresh_at, .. }, None) =
            (&spare.holding, &self.provisioning.transfer)
            && context.is_due((*refresh_at).max(self.provisioning.next_attempt_at))
        {
            self.start_transfer(context, spare.host.clone(), TransferKind::Staging);
        }
    }

    /// Gets a replica that can become the backup, as fast as possible. Players wait for it.
    pub(super) fn provide_candidate<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        cause: ReconfigurationCause,
    ) {
        let snapshot_time = self.estimate_snapshot_time();
        let is_short = |backlog| backlog <= snapshot_time.min(MAX_FAILOVER_BACKLOG);
        self.abandon_slow_catch_ups(context.now, context.environment);
        if !self.find_shortest_catch_up(context.now).is_some_and(is_short) {
            self.promote_second_spare(context.now);
        }
        let backlog = self.find_shortest_backlog();
        let has_replica = self.find_shortest_catch_up(context.now).is_some_and(is_short);
        if let Some(transfer) = &self.provisioning.transfer {
            // `avoid_draining_host` would only start this transfer again.
            let is_better = |spare: &Spare| {
                spare.has_most_pages()
                    && !(matches!(
                        cause,
                        ReconfigurationCause::Drift | ReconfigurationCause::Preemption
                    ) && context.environment.is_draining(spare.host.agent))
            };
            let is_better_available = !transfer.has_most_pages
                && self.provisioning.abandoned_count < MAX_ABANDONED_COUNT
                && self.spares.find_pages(is_better).is_some();
            // A snapshot continues beside a replica that has returned, and the faster one is named.
            if !transfer.kind.is_queued() && !is_better_available {
                return;
            }
            if let Some(transfer) = self.cancel_transfer(context.environment) {
                self.keep_partial_copy(&transfer);
            }
        }
        if has_replica || !context.is_due(self.provisioning.next_attempt_at) {
            return;
        }
        // This member has probably been replaced, and its copies would delay those of the current members.
        if self.provisioning.has_stale_epoch_refusal && !self.is_arbiter_ready(context) {
            return;
        }
        let is_start = cause == ReconfigurationCause::Start;
        let kind = if is_start { TransferKind::Start } else { TransferKind::Foreground };
        let Poll::Ready(pages_host) = self.choose_pages_host(context, cause) else { return };
        // A snapshot goes beside a spare that lags, and replaces it only if there is no other host.
        let host = self.choose_backup_host(context, cause, pages_host);
        let host = host.or_else(|| self.release_lagging_spare(context.environment)).or_else(|| {
            let spare =
                self.spares.spares.iter().find(|it| it.is_replaying() && it.is_responsive());
            spare
                .filter(|_| backlog > Some(snapshot_time.max(MAX_REPLAYED_BACKLOG)))
                .map(|spare| spare.host.clone())
        });
        match host {
            Some(host) => {
                let host = self.avoid_draining_host(context, cause, host);
                self.start_transfer(context, host, kind)
            }
            None => {
                if !self.is_voter_returning(context.now) {
                    self.spares.forgive_hosts(context.environment);
                }
                self.provisioning.next_attempt_at = context.now + FOREGROUND_RETRY_DELAY;
                context.wake_at(self.provisioning.next_attempt_at);
            }
        }
    }

    /// Returns the host of one of several spares that each need longer than a whole snapshot. Its process
    /// accepts no pages within a step, so the snapshot does not rely on it. The others continue to replay.
    fn release_lagging_spare(&mut self, environment: &impl Environment) -> Option<HostIdentity> {
        let backlog = self.find_shortest_backlog()?;
        if self.list_candidates().count() < 2
            || backlog <= self.estimate_snapshot_time()
            || (backlog <= MAX_REPLAYED_BACKLOG && self.estimate_size() > MAX_RELEASED_SPARE_BYTES)
            || self.has_vote_winner()
        {
            return None;
        }
        let spare = self.list_candidates().max_by_key(|spare| {
            (
                get_lasting_separation(environment, &self.identity.host, &spare.host),
                spare.get_snapshot_step(),
            )
        })?;
        let (host, replaced) = (spare.host.clone(), spare.get_replica());
        let holding = Holding::Pages { replaced, has_most_pages: false, refresh_at: HostTime(0) };
        self.spares.set_holding(&host, holding);
        Some(host)
    }

    /// Asks the second spare if the first cannot confirm this replica. A copy would be no evidence.
    pub(super) fn provide_confirming_spare(&mut self, now: HostTime) {
        for spare in &mut self.spares.spares {
            let answer = spare.get_progress().and_then(|it| it.get_acknowledgement());
            spare.was_blocked |= answer.is_some_and(|it| it.is_blocked);
            spare.has_lagged_with_primary |= spare.has_stalled && !spare.was_blocked;
        }
        if self.find_shortest_backlog().is_none() {
            self.promote_second_spare(now);
        }
    }

    fn list_candidates(&self) -> impl Iterator<Item = &Spare> {
        (self.spares.spares.iter())
            .filter(|spare| !spare.is_second && spare.is_replaying() && spare.is_responsive())
    }

    /// Returns the host of the other member instead of a draining `host`, if `cause` shows that it still runs.
    fn avoid_draining_host<E: Environment>(
        &self,
        context: &mut AdvanceContext<'_, E>,
        cause: ReconfigurationCause,
        host: HostIdentity,
    ) -> HostIdentity {
        let is_draining = |host: &HostIdentity| context.environment.is_draining(host.agent);
        if matches!(cause, ReconfigurationCause::Drift | ReconfigurationCause::Preemption)
            && is_draining(&host)
            && self.get_peer().is_some_and(|peer| !is_draining(&peer.host))
        {
            return self.choose_peer_host(context).unwrap_or(host);
        }
        host
    }

    fn find_shortest_backlog(&self) -> Option<Duration> {
        self.list_candidates().map(|spare| self.get_backlog(spare)).min()
    }

    /// Returns the least time in which a spare can both receive and run the steps that it lacks.
    fn find_shortest_catch_up(&self, now: HostTime) -> Option<Duration> {
        let estimate_time = |spare: &Spare| {
            let delivery_time =
                spare.get_progress().map(|it| it.estimate_delivery_time(now, &self.log));
            self.get_backlog(spare).max(delivery_time.unwrap_or_default())
        };
        self.list_candidates().map(estimate_time).min()
    }

    /// Stops the log to each spare that receives it slowly, and lacks more bytes than a snapshot has.
    fn abandon_slow_catch_ups(&mut self, now: HostTime, environment: &impl Environment) {
        // The estimate follows growth slowly, so it only saves the measurement of a large match.
        let size_bytes = self.estimate_size().saturating_sub(SLICE_BYTES);
        for spare in &mut self.spares.spares {
            if spare.get_progress().is_some_and(|progress| {
                let missing_bytes = progress.count_missing_bytes(&self.log);
                missing_bytes > size_bytes
                    && progress.estimate_delivery_time(now, &self.log) > MAX_FAILOVER_BACKLOG
                    && environment.measure_process_bytes().is_some_and(|it| it < missing_bytes)
            }) && spare.is_responsive()
            {
                spare.keep_only_pages();
            }
        }
    }

    fn estimate_size(&self) -> u64 {
        self.execution.metadata.memory_scan.estimate_size(self.descriptor.memory_request_bytes)
    }

    /// Returns the time that `spare` needs for the steps that it has not run. It is zero once it has caught up.
    fn get_backlog(&self, spare: &Spare) -> Duration {
        let step = spare.get_progress().and_then(|progress| progress.get_executed_step());
        step.filter(|_| !spare.has_caught_up())
            .map_or(Duration::ZERO, |step| self.execution.sum_work_after(step))
    }

    pub(super) fn estimate_snapshot_time(&self) -> Duration {
        STALL_TIMEOUT + Duration::from_millis(self.estimate_size() / SNAPSHOT_BYTES_PER_MILLISECOND)
    }

    /// Returns the host of the spare whose pages the snapshot for a repair should use.
    fn choose_pages_host<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        cause: ReconfigurationCause,
    ) -> Poll<Option<HostIdentity>> {
        // `avoid_draining_host` would discard the choice of a draining host, and with it the pages on any other.
        let is_draining = |spare: &Spare| context.environment.is_draining(spare.host.agent);
        let avoids_draining_hosts =
            matches!(cause, ReconfigurationCause::Drift | ReconfigurationCause::Preemption)
                && self.spares.find_pages(|it| it.has_most_pages() && !is_draining(it)).is_some();
        let avoided_agents: Vec<_> = (self.spares.spares.iter())
            .filter(|spare| avoids_draining_hosts && is_draining(spare))
            .map(|spare| spare.host.agent)
            .collect();
        let needs_most_pages = self.spares.find_pages(Spare::has_most_pages).is_some();
        let spares = (self.spares.spares.iter())
            .filter(|spare| !spare.is_replaying() && spare.is_responsive())
            .filter(|spare| spare.has_most_pages() || !needs_most_pages)
            .filter(|spare| !avoided_agents.contains(&spare.host.agent))
            .map(|spare| match spare.offer_deadline {
                Some(_) => (spare, Readiness::Pending),
                None => (spare, Readiness::Ready),
            });
        (self.provisioning.snapshot_preference.choose_spare(context, &self.identity.host, spares))
            .map(|spare| spare.map(|spare| spare.host.clone()))
    }

    fn choose_backup_host<E: Environment>(
        &self,
        context: &mut AdvanceContext<'_, E>,
        cause: ReconfigurationCause,
        pages_host: Option<HostIdentity>,
    ) -> Option<HostIdentity> {
        let own_host = &self.identity.host;
        if let (RoleState::Starting, Some(name)) = (&self.role, &self.initial_backup_host) {
            return context.environment.find_host(name).filter(|host| {
                host.agent != own_host.agent
                    && context.environment.get_health(host.agent) != PeerHealth::Failed
                    && !self.spares.is_excluded(context.now, host.agent)
            });
        }
        // A copy that has just begun is no reason to put both members in one rack or zone.
        let get_separation = |host: &HostIdentity| host.get_separation(own_host);
        let is_preferred = |host: &HostIdentity| {
            get_separation(host) == Separation::Separate
                || self.spares.find_pages(Spare::has_most_pages).is_some()
        };
        if pages_host.as_ref().is_some_and(is_preferred) {
            return pages_host;
        }
        // A migration gets here only after its seal, when it is a repair like any other.
        let purpose = match cause {
            ReconfigurationCause::Start => Purpose::for_backup(cause),
            _ => Purpose::Backup,
        };
        let mut request = self.create_placement_request(context.now, purpose, &[own_host]);
        let target = context.environment.choose_host(&request);
        // The host of the other member is the last resort.
        let target = match self
            .get_peer()
            .filter(|_| target.as_ref().is_none_or(|it| it.shares_rack(own_host)))
        {
            Some(peer) if !self.spares.is_excluded(context.now, peer.host.agent) => {
                request.exclude_agents.retain(|agent| *agent != peer.host.agent);
                (context.environment.choose_host(&request))
                    .or_else(|| self.choose_peer_host(context))
            }
            _ => target,
        };
        target
            .filter(|host| Some(get_separation(host)) > pages_host.as_ref().map(get_separation))
            .or(pages_host)
    }

    /// Returns the host of the other member, if it has the memory for the successor of that member.
    pub(super) fn choose_peer_host<E: Environment>(
        &self,
        context: &mut AdvanceContext<'_, E>,
    ) -> Option<HostIdentity> {
        context.environment.choose_host(&PlacementRequest {
            purpose: Purpose::InPlaceBackup(self.get_peer()?.host.agent),
            memory_bytes: self.descriptor.memory_request_bytes,
            avoid_racks: Vec::new(),
            exclude_agents: self.spares.list_excluded_hosts(context.now).collect(),
        })
    }

    /// Tells the backup, the players and the status of a primary when its best spare changes.
    pub(super) fn publish_spare(&mut self, now: HostTime) {
        self.publish_second_spare(now);
        let RoleState::Primary(state) = &mut self.role else { return };
        let published = &self.provisioning.published_spare;
        let transfer_host = self.provisioning.transfer.as_ref().map(|it| &it.target.host);
        // The backup learns of only one host with pages, and a takeover copies to it.
        let get_separation = |spare: &Spare| spare.host.get_separation(&state.backup.member.host);
        let best = self.spares.find_best_spare().map(|best| {
            let should_substitute = !best.is_replaying()
                && !best.is_ready
                && self.stage.is_stable()
                && self.migration_plan.is_none();
            let is_separate = |it: &Spare| {
                should_substitute
                    && it.has_most_pages()
                    && get_separation(it) > get_separation(best)
            };
            self.spares.find_pages(is_separate).unwrap_or(best)
        });
        let best = best.filter(|spare| {
            (spare.is_ready && !spare.has_stalled)
                || spare.is_responsive()
                || transfer_host.is_none()
        });
        let summary = match best {
            Some(spare) => {
                let replica = spare.get_replica().filter(|_| spare.is_replaying());
                Some((spare.host.agent, replica, spare.is_available(), spare.cost))
            }
            None => transfer_host.map(|host| (host.agent, None, false, TransferCost::default())),
        };
        if summary == published.as_ref().map(|it| (it.host.agent, it.replica, it.is_ready, it.cost))
        {
            return;
        }
        let location = best.map(Spare::describe_location).or_else(|| {
            let (host, cost) = (transfer_host?.clone(), TransferCost::default());
            Some(SpareLocation {
                host,
                replica: None,
                is_ready: false,
                has_most_pages: false,
                cost,
            })
        });
        let get_ready_agent = |location: &Option<SpareLocation>| {
            location.as_ref().filter(|it| it.is_ready).map(|it| it.host.agent)
        };
        if get_ready_agent(&location) != get_ready_agent(published) {
            self.is_status_stale = true;
            tracing::debug!(name = self.descriptor.name, epoch = %self.epoch, host = location.as_ref().map(|it| it.host.name.as_str()), is_ready = get_ready_agent(&location).is_some(), "spare changed");
        }
        state.configuration_version += 1;
        state.next_configuration_at = now;
        let agent = location.as_ref().map(|it| it.host.agent);
        let previous = std::mem::replace(&mut self.provisioning.published_spare, location);
        // A repair has chosen the second spare. A backup that competes with it must still know the first.
        if let (Some(previous), Some(second)) =
            (previous, &mut self.provisioning.published_second_spare)
            && Some(second.host.agent) == agent
            && !self.stage.is_stable()
        {
            **second = previous;
        }
        self.update_route();
    }

    /// Delays the replacement of a spare that has just stopped answering.
    pub(super) fn delay_replacement(&mut self) {
        let was_ready = self.provisioning.published_spare.as_ref().is_some_and(|it| it.is_ready);
        let best = self.spares.find_best_spare().filter(|_| was_ready);
        if let Some(since) = best.and_then(|spare| spare.unresponsive_since) {
            self.provisioning.next_attempt_at = since + SPARE_REPLACEMENT_DELAY;
        }
    }

    /// Tells the players where the replicas are.
    pub(super) fn update_route(&mut self) {
        if let Some(peer) = self.role.get_peer() {
            let spare = self.provisioning.published_spare.as_ref();
            self.sessions.set_route(Route {
                epoch: self.epoch,
                primary: self.identity.host.player_address,
                backup: peer.member.host.player_address,
                spare: spare.map(|spare| spare.host.player_address),
            });
        }
    }
}
