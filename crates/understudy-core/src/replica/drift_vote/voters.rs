//! Keeps the spares that could show damage of the primary.
//!
//! A copy of a damaged primary agrees with it, and damage shows only once a digest covers it. A newer
//! copy therefore replaces an older spare only after a pass over the memory in which the members were equal.

use understudy_protocol::ids::{AgentId, ReplicaId, Step};
use understudy_protocol::spare::SpareMode;
use understudy_protocol::time::HostTime;

use super::Verdict;
use crate::replica::Replica;
use crate::replica::advance_context::AdvanceContext;
use crate::replica::environment::Environment;
use crate::replica::execution::Execution;
use crate::replica::migration::MigrationPlan;
use crate::replica::role::RoleState;
use crate::replica::spare::{Holding, Spare};

/// The consecutive passes over the memory in which a primary compares itself with its backup.
#[derive(Debug, Default)]
pub(in crate::replica) struct MemberComparison {
    pass: Option<MemberPass>,
    /// The `start_step` of the latest pass in which the members were equal. Copies up to it were intact.
    verified_step: Step,
}

#[derive(Debug)]
struct MemberPass {
    start_step: Step,
    /// The position of the memory scan at which it is complete.
    end_position: (u64, u64),
    /// The step of its last digest, once that has run.
    end_step: Option<Step>,
    /// Whether its digests run in quick succession.
    is_urgent: bool,
}

impl MemberPass {
    fn new(execution: &Execution) -> Self {
        Self {
            start_step: execution.get_executed_step(),
            end_position: execution.metadata.memory_scan.get_pass_end(),
            end_step: None,
            is_urgent: false,
        }
    }
}

impl Replica {
    /// Returns whether `spare` can replay steps in which the members may differ. One that does not answer
    /// may only be paused, so it counts until it is forgotten.
    fn can_vote(&self, spare: &Spare) -> bool {
        spare.is_replaying() && spare.get_snapshot_step() <= self.execution.metadata.committed_step
    }

    pub(in crate::replica) fn list_voters(&self) -> impl Iterator<Item = &Spare> {
        self.spares.spares.iter().filter(|spare| self.can_vote(spare))
    }

    /// Lists the spares whose answers a vote may wait for.
    pub fn list_voting_replicas(&self) -> impl Iterator<Item = ReplicaId> {
        self.list_voters().filter_map(Spare::get_replica)
    }

    /// Lists the replaying spares that this primary has described to its backup.
    pub fn list_published_replicas(&self) -> impl Iterator<Item = ReplicaId> {
        let second_spare = self.provisioning.published_second_spare.as_deref();
        self.provisioning.published_spare.iter().chain(second_spare).filter_map(|it| it.replica)
    }

    /// Frees all spares but that on the host of `agent`, so that the successor of this primary names it.
    pub(super) fn designate_next_backup<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        agent: AgentId,
    ) {
        let sender = self.get_sender();
        self.spares.dismiss_spares(context.environment, sender, |spare| spare.host.agent != agent);
        self.spares.spares.iter_mut().for_each(|spare| spare.is_second = false);
    }

    /// Returns the step after which damage of this primary has not reached `spare`.
    pub(in crate::replica) fn get_independence_step(&self, spare: &Spare) -> Step {
        spare.get_snapshot_step().max(self.get_agreed_step())
    }

    /// Returns the latest step from which on the members have compared all their memory.
    pub(in crate::replica) fn get_agreed_step(&self) -> Step {
        self.role.get_backup_progress().map_or(Step(0), |it| it.member_comparison.verified_step)
    }

    /// Returns the latest step at which this primary is known to have had no damage that its backup lacks.
    pub(super) fn get_last_intact_step(&self) -> Step {
        let RoleState::Primary(state) = &self.role else { return Step(0) };
        self.get_agreed_step()
            .max(state.previous_agreed_step)
            .max(state.backup_snapshot_step.unwrap_or_default())
    }

    /// Returns whether the members may differ at `step` without a digest having shown it. A program that
    /// has exited computes no digest, and reads its memory no more.
    pub(super) fn is_comparison_outstanding(&self, step: Step) -> bool {
        self.execution.metadata.status.exit_status.is_none()
            && self.role.get_backup_progress().is_some_and(|backup| {
                !backup.has_drifted() && backup.member_comparison.verified_step < step
            })
    }

    /// Returns whether `spare` could show damage that `successor` has received in its snapshot.
    fn is_needed_as_voter(&self, spare: &Spare, successor: &Spare) -> bool {
        let step = successor.get_snapshot_step();
        self.can_vote(spare)
            && spare.get_snapshot_step() < step
            && self.is_comparison_outstanding(step)
    }

    /// Returns whether a replica that returns is needed as a voter: a vote is open, only one spare is older
    /// than the backup, or each available spare is a copy that may have damage of this primary.
    pub(in crate::replica) fn needs_returning_voter(&self) -> bool {
        let oldest_step = (self.spares.spares.iter())
            .filter(|spare| spare.is_replaying() && spare.is_available())
            .map(Spare::get_snapshot_step)
            .min();
        let metadata = &self.execution.metadata;
        let is_exit_unconfirmed =
            metadata.status.exit_status.is_some() && metadata.committed_step < metadata.status.step;
        metadata.spare_mode != SpareMode::Pages
            && (self.get_drift_verdict() == Some(Verdict::Pending)
                || is_exit_unconfirmed
                || self.list_older_spares().count() == 1
                || self.is_comparison_outstanding(oldest_step.unwrap_or(Step(u64::MAX))))
    }

    /// Returns whether a move to `successor` must wait, since no other spare could show its damage afterwards.
    pub(in crate::replica) fn is_copy_unconfirmed(&self, successor: &Spare) -> bool {
        let step = successor.get_snapshot_step();
        self.spares.spares.iter().any(|spare| self.is_needed_as_voter(spare, successor))
            || (self.find_former_member_step().is_some_and(|former_step| former_step < step)
                && self.is_comparison_outstanding(step))
    }

    /// Compares the members in quick succession, if the move in `plan` waits for that.
    pub(in crate::replica) fn confirm_copy(&mut self, now: HostTime, plan: &MigrationPlan) {
        let successor = self.find_successor(plan).filter(|spare| self.is_copy_unconfirmed(spare));
        if let Some(step) = successor.map(Spare::get_snapshot_step) {
            self.require_comparison(now, step);
        }
    }

    /// Compares the members in quick succession after each copy of this epoch. A failover may name that copy,
    /// and no older spare can outvote two members that have the same damage.
    pub(super) fn confirm_new_copies(&mut self, now: HostTime) {
        let step = (self.spares.spares.iter())
            .filter(|spare| {
                matches!(spare.holding, Holding::Following { snapshot_step: Some(_), .. })
            })
            .filter(|spare| self.is_copy_unconfirmed(spare))
            .map(Spare::get_snapshot_step)
            .max();
        if let Some(step) = step {
            self.require_comparison(now, step);
        }
    }

    /// Frees the spares that satisfy `is_replaced`, unless a vote could need one.
    pub(in crate::replica) fn dismiss_replaced_spares<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        is_replaced: impl Fn(&E, &Spare) -> bool,
    ) {
        loop {
            let spares = &self.spares.spares;
            let is_replaced = |spare: &Spare| is_replaced(context.environment, spare);
            let successor =
                (spares.iter().filter(|spare| !is_replaced(spare) && spare.is_replaying()))
                    .min_by_key(|spare| spare.get_snapshot_step());
            let replaced = spares.iter().filter(|spare| is_replaced(spare));
            // The step from which the members must be compared before `spare` may leave.
            let find_required_step = |spare| {
                let successor = successor.filter(|it| self.is_needed_as_voter(spare, it));
                successor.map(Spare::get_snapshot_step).max(self.find_disputable_step(spare))
            };
            if let Some(spare) = replaced.clone().find(|spare| find_required_step(spare).is_none())
            {
                let (agent, sender) = (spare.host.agent, self.get_sender());
                self.spares
                    .dismiss_spares(context.environment, sender, |it| it.host.agent == agent);
                continue;
            }
            // A spare on a failed host costs nothing until it returns, and is usually forgotten first.
            let steps =
                replaced.filter(|spare| !spare.has_host_failed()).filter_map(find_required_step);
            if let Some(step) = steps.max() {
                self.require_comparison(context.now, step);
            }
            return;
        }
    }

    /// Frees the spares on draining hosts, which get no successor. One that can vote first waits for a
    /// comparison of the members, since the primary wins every later vote.
    pub(in crate::replica) fn release_draining_voters<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) {
        let has_voter =
            self.list_voters().any(|spare| context.environment.is_draining(spare.host.agent));
        let executed_step = self.execution.get_executed_step();
        let step = *self.provisioning.drain_start_step.get_or_insert(executed_step);
        if !has_voter || self.require_comparison(context.now, step) {
            self.provisioning.drain_start_step = None;
            self.dismiss_draining_spares(context.environment);
        }
    }

    /// Returns whether a copy may overwrite the spares that have stalled. If not, compares the members.
    pub(in crate::replica) fn release_stalled_voters(&mut self, now: HostTime) -> bool {
        let step = (self.list_voters().filter(|spare| spare.has_stalled))
            .filter_map(|spare| Some(spare.get_progress()?.verified_step))
            .max();
        step.is_none_or(|step| self.require_comparison(now, step))
    }

    /// Returns whether the members have been compared from `step` on. If not, does that in quick succession.
    fn require_comparison(&mut self, now: HostTime, step: Step) -> bool {
        if !self.is_comparison_outstanding(step) {
            return true;
        }
        if let Some(backup) = self.role.get_backup_progress_mut() {
            let pass = &mut backup.member_comparison.pass;
            pass.take_if(|pass| pass.start_step < step);
            pass.get_or_insert_with(|| MemberPass::new(&self.execution)).is_urgent = true;
        }
        self.compare_members(now);
        false
    }

    /// Advances the pass of a primary whose backup is not known to differ.
    pub(in crate::replica) fn compare_members(&mut self, now: HostTime) {
        let end_step = (self.role.get_backup_progress())
            .and_then(|backup| backup.member_comparison.pass.as_ref()?.end_step);
        let is_complete = end_step.is_some() && !self.needs_older_digest(end_step);
        let Some(backup) = self.role.get_backup_progress_mut().filter(|it| !it.has_drifted())
        else {
            return;
        };
        let (execution, comparison) = (&self.execution, &mut backup.member_comparison);
        let pass = comparison.pass.get_or_insert_with(|| MemberPass::new(execution));
        if execution.metadata.memory_scan.get_position() < pass.end_position {
            let can_digest = execution.is_idle() && execution.metadata.status.exit_status.is_none();
            if pass.is_urgent && self.stage.is_stable() && can_digest {
                self.sequencer.request_memory_digest(now);
            }
            return;
        }
        pass.end_step = pass.end_step.or(execution.memory_digests.back().map(|(step, _)| *step));
        if is_complete && backup.memory_verified_step >= end_step {
            *comparison = MemberComparison { pass: None, verified_step: pass.start_step };
        } else if pass.is_urgent {
            backup.request_flush();
        }
    }
}
