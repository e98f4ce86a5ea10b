//! Planned moves. The primary first gets a replaying spare on the destination and verifies its memory,
//! while the match plays. The move itself is then a change of roles.

use std::cmp::Reverse;

use understudy_protocol::ids::{AgentId, Step};
use understudy_protocol::peer::TransferCost;
use understudy_protocol::records::{HostIdentity, ReconfigurationCause, Separation};
use understudy_protocol::time::HostTime;

use super::Replica;
use super::advance_context::AdvanceContext;
use super::drift_vote::SpareDispute;
use super::environment::Environment;
use super::memory_comparison::MemoryComparison;
use super::rack_preference::get_lasting_separation;
use super::role::{Role, RoleState};
use super::spare::Spare;
use super::timeouts::{RACK_SEARCH_INTERVAL, SPARE_REPLACEMENT_DELAY};
use crate::detector::PeerHealth;
use crate::placement::{PlacementRequest, Purpose};

/// A request that the other member replace this one.
#[derive(Debug)]
pub(super) struct MigrationRequest {
    pub target_host: Option<String>,
    /// The latest step when the request arrived.
    pub step: Step,
}

/// Why a member is replaced.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum MoveReason {
    /// The member with this role has asked for it.
    Request(Role),
    /// The memory of the backup differs from that of the primary.
    MemoryDrift,
    /// The backup has the damage of the primary, and the spare on the host of this agent is intact.
    CopiedDamage(AgentId),
    /// The backup is in the rack or the zone of the primary.
    SharedRack,
    /// The host of the backup cannot reach the arbiter, so the backup could not take over.
    IsolatedBackup,
    /// The host of the primary cannot reach the arbiter, so the primary could not replace its backup.
    IsolatedPrimary,
}

/// The move that a primary prepares.
#[derive(Debug)]
pub(super) struct MigrationPlan {
    reason: MoveReason,
    named_host: Option<String>,
    /// The host of the next backup, while one is available.
    pub target: Option<HostIdentity>,
    next_choice_at: HostTime,
    /// The latest step when the move was requested.
    pub start_step: Step,
    pub comparison: Option<MemoryComparison>,
}

impl MigrationPlan {
    pub fn get_leaving_role(&self) -> Role {
        match self.reason {
            MoveReason::Request(role) => role,
            MoveReason::IsolatedPrimary => Role::Primary,
            MoveReason::MemoryDrift
            | MoveReason::CopiedDamage(_)
            | MoveReason::SharedRack
            | MoveReason::IsolatedBackup => Role::Backup,
        }
    }

    pub fn get_cause(&self) -> ReconfigurationCause {
        match self.reason {
            MoveReason::MemoryDrift | MoveReason::CopiedDamage(_) => ReconfigurationCause::Drift,
            MoveReason::Request(_)
            | MoveReason::SharedRack
            | MoveReason::IsolatedBackup
            | MoveReason::IsolatedPrimary => ReconfigurationCause::Migration,
        }
    }

    /// Returns whether the spare must replay the log for this move.
    pub fn needs_replay(&self) -> bool {
        self.target.is_some() || matches!(self.reason, MoveReason::Request(_))
    }

    /// Returns whether a move that no member has requested is under way.
    pub fn is_correcting(&self) -> bool {
        self.target.is_some() && !matches!(self.reason, MoveReason::Request(_))
    }
}

impl Replica {
    /// Returns the role of the member that can now leave, because its successor follows the log.
    pub(super) fn get_prepared_migration(&self) -> Option<Role> {
        let plan = self.migration_plan.as_ref().filter(|plan| {
            matches!(plan.reason, MoveReason::CopiedDamage(_)) || self.is_memory_verified(plan)
        })?;
        let agent = plan.target.as_ref()?.agent;
        let is_only_candidate =
            self.spares.spares.iter().all(|spare| spare.is_second != (spare.host.agent == agent));
        (is_only_candidate && !self.is_state_disputed()).then(|| plan.get_leaving_role())
    }

    /// Returns the cause in the record of a planned move.
    pub(super) fn get_migration_cause(&self) -> ReconfigurationCause {
        self.migration_plan
            .as_ref()
            .map_or(ReconfigurationCause::Migration, MigrationPlan::get_cause)
    }

    /// Returns the spare on the target of `plan`, if it replays the log and is available.
    pub(super) fn find_successor(&self, plan: &MigrationPlan) -> Option<&Spare> {
        let agent = plan.target.as_ref()?.agent;
        (self.spares.spares.iter())
            .find(|spare| spare.host.agent == agent && spare.is_replaying() && spare.is_available())
    }

    /// Returns the separation of this primary from its backup, unless a command has named the host of that.
    pub(super) fn get_unnamed_backup_separation(&self) -> Option<Separation> {
        let RoleState::Primary(state) = &self.role else { return None };
        let separation = state.backup.member.host.get_separation(&self.identity.host);
        (!state.is_backup_host_named).then_some(separation)
    }

    /// Returns whether `host` cannot reach the arbiter shard of this match, although others can.
    pub(super) fn is_host_isolated(
        &self,
        environment: &impl Environment,
        host: &HostIdentity,
    ) -> bool {
        environment.is_isolated(host.agent, self.descriptor.arbiter_shard)
    }

    /// Marks a first spare on an isolated host as temporary, if a third rack has a successor or room
    /// for one. A failover would otherwise make it a backup that cannot take over.
    fn demote_isolated_spare<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let RoleState::Primary(state) = &self.role else { return };
        let shard = self.descriptor.arbiter_shard;
        let is_isolated = |spare: &Spare| context.environment.is_isolated(spare.host.agent, shard);
        let is_due = self.arbiter.isolated_spare_checked_at.is_none_or(|time| {
            time < self.epoch_started_at || context.now >= time + RACK_SEARCH_INTERVAL
        });
        let Some(index) = (self.spares.spares.iter())
            .position(|spare| !spare.is_second && !spare.is_temporary && is_isolated(spare))
            .filter(|_| is_due && self.stage.is_stable())
        else {
            return;
        };
        self.arbiter.isolated_spare_checked_at = Some(context.now);
        let hosts = [&self.identity.host, &state.backup.member.host];
        let request = self.create_placement_request(context.now, Purpose::ThirdRackSpare, &hosts);
        let has_successor = self.spares.spares.iter().any(|spare| {
            spare.is_responsive()
                && !is_isolated(spare)
                && !hosts.iter().any(|host| host.shares_rack(&spare.host))
        });
        self.spares.spares[index].is_temporary = has_successor
            || (context.environment.choose_host(&request))
                .is_some_and(|host| !context.environment.is_isolated(host.agent, shard));
    }

    /// Follows the requests of both members. If both ask to leave, the backup leaves first, unless
    /// only that one can claim an epoch.
    pub(super) fn plan_migration<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        self.demote_isolated_spare(context);
        let RoleState::Primary(state) = &self.role else { return };
        let is_running = self.execution.metadata.status.exit_status.is_none();
        let [is_primary_isolated, is_backup_isolated] = [&self.identity, &state.backup.member]
            .map(|member| is_running && self.is_host_isolated(context.environment, &member.host));
        let needs_hand_over = is_primary_isolated && !is_backup_isolated;
        let next_move =
            if is_running && let Some(SpareDispute::Confirmed(agent)) = self.find_spare_dispute() {
                Some((MoveReason::CopiedDamage(agent), None))
            } else if !needs_hand_over
                && let Some(request) = state.backup.get_replacement_request(context)
            {
                Some((MoveReason::Request(Role::Backup), request.target_host.as_deref()))
            } else if is_running && self.should_replace_drifted_backup(context.now) {
                Some((MoveReason::MemoryDrift, None))
            } else if is_backup_isolated && !is_primary_isolated {
                Some((MoveReason::IsolatedBackup, None))
            } else if let Some(request) = &self.migration_request {
                Some((MoveReason::Request(Role::Primary), request.target_host.as_deref()))
            } else if needs_hand_over {
                Some((MoveReason::IsolatedPrimary, None))
            } else {
                (self.get_unnamed_backup_separation())
                    .filter(|separation| is_running && *separation < Separation::Separate)
                    .map(|_| (MoveReason::SharedRack, None))
            };
        if next_move != self.migration_plan.as_ref().map(|it| (it.reason, it.named_host.as_deref()))
        {
            self.migration_plan = next_move.map(|(reason, name)| MigrationPlan {
                reason,
                named_host: name.map(str::to_owned),
                target: None,
                next_choice_at: match reason {
                    // All primaries of a host find its isolation at once.
                    MoveReason::IsolatedPrimary => {
                        context.now + RACK_SEARCH_INTERVAL.mul_f32(self.random.f32())
                    }
                    _ => context.now,
                },
                start_step: (self.migration_request.as_ref())
                    .filter(|_| reason == MoveReason::Request(Role::Primary))
                    .map_or(self.execution.submitted_step, |request| request.step),
                comparison: None,
            });
            self.spares.spares.iter_mut().for_each(|spare| spare.cost = TransferCost::default());
        }
        let Some(mut plan) = self.migration_plan.take() else { return };
        let reason = plan.reason;
        if let MoveReason::CopiedDamage(agent) = reason {
            // The other spares stay for the vote, even in a match that keeps only one.
            self.spares.spares.iter_mut().for_each(|it| it.is_second = it.host.agent != agent);
        }
        plan.target.take_if(|host| !self.is_migration_target(context, reason, host));
        if plan.target.is_none() {
            plan.target = match reason {
                MoveReason::CopiedDamage(agent) => {
                    self.spares.find_by_host(agent).map(|spare| spare.host.clone())
                }
                MoveReason::SharedRack | MoveReason::IsolatedBackup => {
                    self.choose_separate_host(context, &mut plan)
                }
                _ => self.choose_migration_target(context, &mut plan),
            };
            plan.target.take_if(|host| !self.is_migration_target(context, reason, host));
            // The search for another rack may have begun long ago.
            if matches!(
                reason,
                MoveReason::SharedRack | MoveReason::IsolatedBackup | MoveReason::IsolatedPrimary
            ) {
                plan.start_step = self.execution.submitted_step;
            }
        }
        self.advance_comparison(context.now, &mut plan);
        self.migration_plan = Some(plan);
    }

    fn is_migration_target<E: Environment>(
        &self,
        context: &AdvanceContext<'_, E>,
        reason: MoveReason,
        host: &HostIdentity,
    ) -> bool {
        // The hand-over that follows needs the host that it names.
        let is_reserved = (self.migration_request.as_ref())
            .is_some_and(|request| request.target_host.as_ref() == Some(&host.name));
        let own_host = &self.identity.host;
        let separation = self.get_peer().map(|backup| backup.host.get_separation(own_host));
        let suits_reason = match reason {
            MoveReason::Request(_) => self.get_peer().is_some_and(|it| it.host.name != host.name),
            MoveReason::MemoryDrift => !is_reserved,
            // No other host can get that memory, so even a draining one must serve.
            MoveReason::CopiedDamage(_) => return true,
            MoveReason::SharedRack => Some(host.get_separation(own_host)) > separation,
            MoveReason::IsolatedBackup => {
                !is_reserved
                    && !self.is_host_isolated(context.environment, host)
                    && Some(host.get_separation(own_host)) >= separation
            }
            MoveReason::IsolatedPrimary => {
                !self.is_host_isolated(context.environment, host)
                    && self.get_peer().is_some_and(|backup| {
                        backup.host.name != host.name
                            && Some(host.get_separation(&backup.host)) >= separation
                    })
            }
        };
        // If the backup failed meanwhile, a spare on this host would put both members here.
        suits_reason
            && host.name != self.identity.host.name
            && context.environment.get_health(host.agent) != PeerHealth::Failed
            && !context.environment.is_draining(host.agent)
            && !self.spares.is_excluded(context.now, host.agent)
    }

    /// Returns a host that is better separated than the backup, or as well for an isolated backup. It is
    /// that of a spare if possible, which needs no copy.
    fn choose_separate_host<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        plan: &mut MigrationPlan,
    ) -> Option<HostIdentity> {
        let spare = (self.spares.spares.iter())
            .filter(|it| {
                it.is_responsive() && self.is_migration_target(context, plan.reason, &it.host)
            })
            .min_by_key(|spare| Reverse(spare.host.get_separation(&self.identity.host)));
        // Without a spare, the search for one prefers another rack anyway.
        if spare.is_some()
            || !self.spares.spares.iter().any(Spare::is_available)
            || !context.is_due(plan.next_choice_at)
        {
            return spare.map(|spare| spare.host.clone());
        }
        plan.next_choice_at = context.now + RACK_SEARCH_INTERVAL.mul_f32(0.5 + self.random.f32());
        let (own_host, backup_host) = (&self.identity.host, &self.get_peer()?.host);
        let (purpose, avoided_hosts): (_, &[_]) = match plan.reason {
            MoveReason::SharedRack => (Purpose::SeparatedBackup, &[backup_host]),
            _ if backup_host.shares_rack(own_host) => (Purpose::MigratedBackup, &[own_host]),
            _ => (Purpose::SeparatedBackup, &[]),
        };
        let request = self.create_placement_request(context.now, purpose, avoided_hosts);
        context.environment.choose_host(&request)
    }

    /// Returns the named host, or else that of the spare, unless that should take no member or only
    /// another host keeps the members in separate racks or zones.
    fn choose_migration_target<E: Environment>(
        &self,
        context: &mut AdvanceContext<'_, E>,
        plan: &mut MigrationPlan,
    ) -> Option<HostIdentity> {
        if !context.is_due(plan.next_choice_at) {
            return None;
        }
        plan.next_choice_at = match plan.reason {
            MoveReason::IsolatedPrimary => context.now + RACK_SEARCH_INTERVAL,
            _ => context.now + SPARE_REPLACEMENT_DELAY,
        };
        context.wake_at(plan.next_choice_at);
        if let Some(name) = &plan.named_host {
            return context.environment.find_host(name);
        }
        let survivor = match plan.get_leaving_role() {
            Role::Primary => &self.get_peer()?.host,
            _ => &self.identity.host,
        };
        // Placement skips the hosts of all spares, so each of them is considered here.
        let spare_hosts: Vec<_> =
            (self.spares.find_best_spare().into_iter().chain(&self.spares.spares))
                .map(|spare| &spare.host)
                .chain(self.provisioning.transfer.as_ref().map(|transfer| &transfer.target.host))
                .filter(|host| self.is_migration_target(context, plan.reason, host))
                .map(|host| (get_lasting_separation(&*context.environment, survivor, host), host))
                .collect();
        let [separate_hosts, same_zone_hosts, other_hosts] =
            [Separation::Separate, Separation::SameZone, Separation::SameRack].map(|expected| {
                let hosts = spare_hosts.iter().filter(|(separation, _)| *separation == expected);
                hosts.map(|(_, host)| *host).collect::<Vec<_>>()
            });
        if let Some(host) = choose_promoted_host(context.environment, &separate_hosts) {
            return Some(host);
        }
        if plan.reason == MoveReason::MemoryDrift
            && let Some(host) = self.choose_peer_host(context)
            && self.is_migration_target(context, plan.reason, &host)
        {
            return Some(host);
        }
        // The member that has just been replaced may be about to offer itself.
        if spare_hosts.is_empty() && context.now < self.provisioning.next_attempt_at {
            return None;
        }
        let purpose = Purpose::for_backup(ReconfigurationCause::Migration);
        let request = self.create_placement_request(context.now, purpose, &[survivor]);
        match context.environment.choose_host(&request) {
            Some(host) if host.get_separation(survivor) == Separation::Separate => Some(host),
            host => (separate_hosts.first().copied().cloned())
                .or_else(|| choose_promoted_host(context.environment, &same_zone_hosts))
                .or_else(|| host.clone().filter(|host| !host.shares_rack(survivor)))
                .or_else(|| same_zone_hosts.first().copied().cloned())
                .or_else(|| choose_promoted_host(context.environment, &other_hosts))
                .or(host)
                .or_else(|| other_hosts.first().copied().cloned()),
        }
    }
}

/// Returns the first of `spare_hosts` that is not cordoned, and has room for a member.
fn choose_promoted_host(
    environment: &mut impl Environment,
    spare_hosts: &[&HostIdentity],
) -> Option<HostIdentity> {
    spare_hosts.iter().find_map(|&host| {
        let request = PlacementRequest {
            purpose: Purpose::PromotedSpare(host.agent),
            memory_bytes: 0,
            avoid_racks: Vec::new(),
            exclude_agents: Vec::new(),
        };
        environment.choose_host(&request).map(|_| host.clone())
    })
}
