//! Establishes that a follower has the memory of the primary, before a planned move relies on it.
//!
//! Each memory digest covers one slice, and all of them are chained. Equal chains at the end of a pass
//! over the memory therefore show that every slice was equal. A nondeterministic program never has
//! equal chains, so a follower also qualifies if it was copied after the move was requested.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;
use understudy_protocol::ids::{ReplicaId, Step};
use understudy_protocol::time::HostTime;

use super::Replica;
use super::follower::FollowerProgress;
use super::migration::MigrationPlan;
use super::role::{Role, RoleState};
use super::spare::Holding;
use super::timeouts::{
    DRIFT_BACKOFF_RESET_TIME, MAX_MEMORY_DRIFT_BACKOFF, MIN_MEMORY_DRIFT_BACKOFF,
};

/// The memory that one digest covers.
pub(super) const SLICE_BYTES: u64 = 4 << 20;

/// The progress of the memory digests of a match.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct MemoryScan {
    running_digest: u64,
    pass_count: u64,
    cursor: u64,
    slice_count: u64,
    /// The `slice_count` of the latest whole pass.
    pass_slice_count: Option<u64>,
}

impl MemoryScan {
    /// Adds the `digest` of the slice before `cursor`, and returns the running digest.
    pub fn add_slice(&mut self, digest: u64, cursor: u64) -> u64 {
        self.pass_count = self.pass_count.saturating_add(u64::from(cursor <= self.cursor));
        self.slice_count = self.slice_count.saturating_add(1);
        if cursor <= self.cursor {
            self.pass_slice_count = Some(std::mem::take(&mut self.slice_count));
        }
        self.cursor = cursor;
        self.running_digest =
            XxHash3_64::oneshot_with_seed(self.running_digest, &digest.to_le_bytes());
        self.running_digest
    }

    /// Returns the `pass_count` and the `cursor`.
    pub fn get_position(&self) -> (u64, u64) {
        (self.pass_count, self.cursor)
    }

    /// Returns the position at which a pass that begins now is complete.
    pub fn get_pass_end(&self) -> (u64, u64) {
        (self.pass_count.saturating_add(1), self.cursor)
    }

    /// Returns the size of the memory as the digests have found it, or `default_bytes` before the first pass.
    pub fn estimate_size(&self, default_bytes: u64) -> u64 {
        let size_bytes =
            self.pass_slice_count.map_or(default_bytes, |it| it.saturating_mul(SLICE_BYTES));
        size_bytes.max(self.slice_count.saturating_mul(SLICE_BYTES))
    }
}

/// One pass over the memory, which began when `spare` was ready.
#[derive(Debug)]
pub(super) struct MemoryComparison {
    spare: ReplicaId,
    /// The `pass_count` and the `cursor` of the [`MemoryScan`] at which it is complete.
    end_position: (u64, u64),
    /// The step of its last digest, once that has run.
    end_step: Option<Step>,
}

/// Spaces the replacements of backups whose memory differs.
#[derive(Debug, Default)]
pub(super) struct MemoryDriftBackoff {
    delay: Duration,
    ends_at: HostTime,
}

impl MemoryDriftBackoff {
    pub fn record_replacement(&mut self, now: HostTime) {
        let is_repeated = now - self.ends_at < DRIFT_BACKOFF_RESET_TIME;
        let delay = if is_repeated { 2 * self.delay } else { Duration::ZERO };
        self.delay = delay.clamp(MIN_MEMORY_DRIFT_BACKOFF, MAX_MEMORY_DRIFT_BACKOFF);
        self.ends_at = now + self.delay;
    }
}

impl Replica {
    /// Returns whether the memory of the backup is known to differ, and a replacement is due. A
    /// hand-over does not wait for the backoff, and needs only one replacement.
    pub(super) fn should_replace_drifted_backup(&self, now: HostTime) -> bool {
        let RoleState::Primary(state) = &self.role else { return false };
        // A backup whose output differs is replaced in the foreground.
        state.progress.memory_drift_step.is_some()
            && state.progress.drift_step.is_none()
            && !self.is_state_disputed()
            && match &self.migration_request {
                Some(request) => state.backup_snapshot_step <= Some(request.step),
                None => now >= self.memory_drift_backoff.ends_at,
            }
    }

    /// Returns whether the members that follow `plan` have the memory of this primary.
    pub(super) fn is_memory_verified(&self, plan: &MigrationPlan) -> bool {
        let (RoleState::Primary(state), Some(spare)) = (&self.role, self.find_successor(plan))
        else {
            return false;
        };
        let Holding::Following { progress, snapshot_step, .. } = &spare.holding else {
            return false;
        };
        let end_step = plan.comparison.as_ref().and_then(|comparison| comparison.end_step);
        let is_verified = |progress: &FollowerProgress, snapshot_step: Option<Step>| {
            snapshot_step > Some(plan.start_step)
                || (end_step.is_some() && progress.memory_verified_step >= end_step)
        };
        // A program that has exited computes no digest, and reads its memory no more.
        self.execution.metadata.status.exit_status.is_some()
            || (is_verified(progress, *snapshot_step)
                && !self.is_copy_unconfirmed(spare)
                && (plan.get_leaving_role() == Role::Backup
                    || is_verified(&state.progress, state.backup_snapshot_step)))
    }

    /// Orders the digests that `plan` waits for, and gives up the replica of a successor that differs.
    pub(super) fn advance_comparison(&mut self, now: HostTime, plan: &mut MigrationPlan) {
        let replica = self.find_successor(plan).and_then(|spare| spare.get_replica());
        plan.comparison.take_if(|comparison| Some(comparison.spare) != replica);
        if !self.stage.is_stable() || self.is_state_disputed() || self.is_memory_verified(plan) {
            return;
        }
        self.confirm_copy(now, plan);
        let undisputed_step = self.get_undisputed_step();
        if self.find_spare_dispute().is_some() {
            return;
        }
        let Some(spare) = replica.and_then(|id| self.spares.find_by_replica(id)) else { return };
        let Holding::Following { replica, progress, snapshot_step, .. } = &mut spare.holding else {
            return;
        };
        if progress.memory_drift_step.is_some_and(|step| step <= undisputed_step)
            && *snapshot_step <= Some(plan.start_step)
        {
            return spare.keep_only_pages();
        }
        let scan = &self.execution.metadata.memory_scan;
        let comparison = plan.comparison.get_or_insert(MemoryComparison {
            spare: *replica,
            end_position: scan.get_pass_end(),
            end_step: None,
        });
        if scan.get_position() >= comparison.end_position {
            let latest_step = self.execution.memory_digests.back().map(|(step, _)| *step);
            comparison.end_step = comparison.end_step.or(latest_step);
            progress.request_flush();
            self.role.get_backup_progress_mut().into_iter().for_each(|it| it.request_flush());
        } else if self.execution.is_idle() {
            self.sequencer.request_memory_digest(now);
        }
    }
}
