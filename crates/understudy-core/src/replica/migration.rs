//! Planned moves. The primary first gets a replaying spare on the destination, while the match plays.
//! The move itself is then a change of roles.

use understudy_protocol::peer::TransferCost;
use understudy_protocol::records::{HostIdentity, ReconfigurationCause};
use understudy_protocol::time::HostTime;

use super::Replica;
use super::advance_context::AdvanceContext;
use super::environment::Environment;
use super::role::{Role, RoleState};
use super::timeouts::SPARE_REPLACEMENT_DELAY;
use crate::detector::PeerHealth;
use crate::placement::Purpose;

/// A request that the other member replace this one.
#[derive(Debug)]
pub(super) struct MigrationRequest {
    pub target_host: Option<String>,
}

/// The move that a primary prepares.
#[derive(Debug)]
pub(super) struct MigrationPlan {
    leaving_role: Role,
    named_host: Option<String>,
    /// The host of the next backup, while one is available.
    pub target: Option<HostIdentity>,
    next_choice_at: HostTime,
}

impl Replica {
    /// Returns the role of the member that can now leave, because its successor follows the log.
    pub(super) fn get_prepared_migration(&self) -> Option<Role> {
        let plan = self.migration_plan.as_ref()?;
        let [spare] = &self.spares.spares[..] else { return None };
        (spare.host.agent == plan.target.as_ref()?.agent
            && spare.is_replaying()
            && spare.is_available())
        .then_some(plan.leaving_role)
    }

    /// Returns whether a repair has left both members in one rack, and another rack has a spare.
    pub(super) fn can_separate_racks(&self) -> bool {
        let rack = &self.identity.host.rack;
        let is_chosen_by_operator = self.get_record().is_none_or(|record| {
            matches!(record.cause, ReconfigurationCause::Start | ReconfigurationCause::Migration)
        });
        !is_chosen_by_operator
            && self.get_peer().is_some_and(|peer| peer.host.rack == *rack)
            && self.spares.spares.iter().any(|it| it.is_responsive() && it.host.rack != *rack)
    }

    /// Follows the requests of both members. If both ask to leave, the backup leaves first.
    pub(super) fn plan_migration<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let RoleState::Primary(state) = &self.role else { return };
        let request = if let Some(request) = state.backup.get_replacement_request(context) {
            Some((Role::Backup, request.target_host.as_deref()))
        } else if let Some(request) = &self.migration_request {
            Some((Role::Primary, request.target_host.as_deref()))
        } else {
            self.can_separate_racks().then_some((Role::Backup, None))
        };
        let planned =
            self.migration_plan.as_ref().map(|it| (it.leaving_role, it.named_host.as_deref()));
        if request != planned {
            self.migration_plan = request.map(|(leaving_role, name)| MigrationPlan {
                leaving_role,
                named_host: name.map(str::to_owned),
                target: None,
                next_choice_at: context.now,
            });
            self.spares.spares.iter_mut().for_each(|spare| spare.cost = TransferCost::default());
        }
        let Some(mut plan) = self.migration_plan.take() else { return };
        let survivor = match plan.leaving_role {
            Role::Primary => &state.backup.member.host,
            _ => &self.identity.host,
        };
        plan.target.take_if(|host| !self.is_migration_target(context, survivor, host));
        if plan.target.is_none() && context.is_due(plan.next_choice_at) {
            plan.target = match &plan.named_host {
                Some(name) => context.environment.find_host(name),
                None => self.choose_migration_target(context, survivor),
            };
            plan.target.take_if(|host| !self.is_migration_target(context, survivor, host));
            plan.next_choice_at = context.now + SPARE_REPLACEMENT_DELAY;
            context.wake_at(plan.next_choice_at);
        }
        self.migration_plan = Some(plan);
    }

    fn is_migration_target<E: Environment>(
        &self,
        context: &AdvanceContext<'_, E>,
        survivor: &HostIdentity,
        host: &HostIdentity,
    ) -> bool {
        // If the backup failed meanwhile, a spare on this host would put both members here.
        host.name != self.identity.host.name
            && host.agent != survivor.agent
            && context.environment.get_health(host.agent) != PeerHealth::Failed
            && !context.environment.is_draining(host.agent)
            && !self.spares.is_excluded(context.now, host.agent)
    }

    /// Returns the host of the spare, unless only another host keeps the members in separate racks.
    fn choose_migration_target<E: Environment>(
        &self,
        context: &mut AdvanceContext<'_, E>,
        survivor: &HostIdentity,
    ) -> Option<HostIdentity> {
        let spare_host = (self.spares.find_best_spare().map(|spare| &spare.host))
            .or(self.provisioning.transfer.as_ref().map(|transfer| &transfer.target.host))
            .filter(|host| self.is_migration_target(context, survivor, host));
        if spare_host.is_some_and(|host| host.rack != survivor.rack) {
            return spare_host.cloned();
        }
        // The member that has just been replaced may be about to offer itself.
        if spare_host.is_none() && context.now < self.provisioning.next_attempt_at {
            return None;
        }
        let purpose = Purpose::for_backup(ReconfigurationCause::Migration);
        let request = self.create_placement_request(context.now, purpose, &[survivor]);
        match context.environment.choose_host(&request) {
            Some(host) if host.rack != survivor.rack => Some(host),
            host => spare_host.cloned().or(host),
        }
    }
}
