//! The members that a failover has replaced. One that was only paused or partitioned returns as a spare,
//! and may then be the only third replica that damage of the primary has not reached.

use std::time::Duration;

use understudy_protocol::ids::{AgentId, Step};
use understudy_protocol::records::{HostIdentity, ReconfigurationCause};
use understudy_protocol::spare::SpareMode;
use understudy_protocol::time::HostTime;

use crate::detector::PeerHealth;
use crate::replica::Replica;
use crate::replica::environment::Environment;
use crate::replica::role::RoleState;
use crate::replica::timeouts::{
    FORMER_MEMBER_RETURN_TIME, FORMER_MEMBER_VOTE_TIMEOUT, LOG_RETENTION,
    MAX_FORMER_MEMBER_VOTE_TIMEOUT, MIN_PLAYER_SEARCH_TIME, STALL_TIMEOUT,
};

/// The bound on the former members of a primary. On overflow the newest is omitted.
const MAX_FORMER_MEMBER_COUNT: usize = 4;

/// A replaced member that has not offered itself yet.
#[derive(Debug, Clone, Copy)]
pub(in crate::replica) struct FormerMember {
    agent: AgentId,
    /// The step after which damage of this primary has not reached it.
    independence_step: Step,
    /// It has run this step, and needs the later records.
    committed_step: Step,
    expires_at: HostTime,
}

impl Replica {
    fn get_former_members(&self) -> &[FormerMember] {
        let RoleState::Primary(state) = &self.role else { return &[] };
        &state.former_members
    }

    /// Lists the former members of the next epoch, which has `cause` and its backup on `backup_host`.
    pub(in crate::replica) fn list_next_former_members(
        &self,
        now: HostTime,
        cause: ReconfigurationCause,
        backup_host: &HostIdentity,
    ) -> Vec<FormerMember> {
        let can_return =
            matches!(cause, ReconfigurationCause::PrimaryLost | ReconfigurationCause::BackupLost)
                && self.execution.metadata.spare_mode != SpareMode::Pages;
        let snapshot_step = match &self.role {
            RoleState::Primary(state) => state.backup_snapshot_step.unwrap_or_default(),
            _ => Step(0),
        };
        let replaced_member =
            self.role.get_peer().filter(|peer| can_return && !peer.is_gone).map(|peer| {
                FormerMember {
                    agent: peer.member.host.agent,
                    independence_step: snapshot_step.max(self.get_agreed_step()),
                    committed_step: self.execution.metadata.committed_step,
                    expires_at: now + LOG_RETENTION,
                }
            });
        (self.get_former_members().iter().copied().chain(replaced_member))
            .filter(|member| member.agent != backup_host.agent)
            .take(MAX_FORMER_MEMBER_COUNT)
            .collect()
    }

    pub(in crate::replica) fn has_former_member(&self, agent: AgentId) -> bool {
        self.get_former_members().iter().any(|member| member.agent == agent)
    }

    /// Stops waiting for a former member on the host of `agent`.
    pub(in crate::replica) fn forget_former_member(&mut self, agent: AgentId) {
        if let RoleState::Primary(state) = &mut self.role {
            state.former_members.retain(|member| member.agent != agent);
        }
    }

    /// Forgets the former members that have become spares, or can no longer follow the log.
    pub(super) fn update_former_members(&mut self, now: HostTime) {
        let RoleState::Primary(state) = &mut self.role else { return };
        state.former_members.retain(|member| {
            now < member.expires_at
                && self.log.get_start().step <= member.committed_step
                && self
                    .spares
                    .find_by_host(member.agent)
                    .is_none_or(|it| it.get_replica().is_none())
        });
    }

    /// Returns the least independence step of the former members that may still return.
    pub(super) fn find_former_member_step(&self) -> Option<Step> {
        self.list_former_member_steps().min()
    }

    pub(super) fn list_former_member_steps(&self) -> impl Iterator<Item = Step> {
        (self.get_former_members().iter())
            .map(|member| member.independence_step.max(self.get_agreed_step()))
    }

    /// Returns the time for which a vote that holds output waits for the former members.
    pub(super) fn get_former_member_timeout(&self, environment: &impl Environment) -> Duration {
        let is_returning = (self.get_former_members().iter())
            .any(|member| environment.get_health(member.agent) == PeerHealth::Alive);
        let return_time = if is_returning { FORMER_MEMBER_RETURN_TIME } else { Duration::ZERO };
        let copy_time = self.estimate_snapshot_time() - STALL_TIMEOUT;
        let timeout = match self.could_players_be_searching() {
            true => FORMER_MEMBER_VOTE_TIMEOUT,
            false => MAX_FORMER_MEMBER_VOTE_TIMEOUT,
        };
        (timeout + return_time).saturating_sub(copy_time).max(FORMER_MEMBER_VOTE_TIMEOUT)
    }

    /// Returns whether output differs after a takeover and `MIN_PLAYER_SEARCH_TIME` without updates. Players may have
    /// spent a part of the limit of P5 on the search for this primary, before their input started the vote.
    fn could_players_be_searching(&self) -> bool {
        let RoleState::Primary(state) = &self.role else { return false };
        let Some(drift) = state.progress.drift_step.and_then(|it| self.execution.find_step(it))
        else {
            return false;
        };
        let mut earlier_steps =
            (0..drift.step.0).rev().map_while(|it| self.execution.find_step(Step(it))).peekable();
        let update_bytes = earlier_steps.peek().map(|it| it.cumulative_update_bytes);
        state.predecessor.is_some()
            && drift.finished_at >= self.epoch_started_at + MIN_PLAYER_SEARCH_TIME
            && earlier_steps
                .take_while(|it| Some(it.cumulative_update_bytes) == update_bytes)
                .any(|it| it.finished_at + MIN_PLAYER_SEARCH_TIME <= drift.finished_at)
    }

    /// Returns whether a former member could still return as the only voter.
    pub(in crate::replica) fn could_need_replaced_member(&self) -> bool {
        !self.get_former_members().is_empty() && self.needs_returning_voter()
    }
}
