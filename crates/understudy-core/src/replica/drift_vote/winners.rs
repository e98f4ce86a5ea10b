//! A backup that has won a vote, and then fails, hangs or cannot claim.
//!
//! Only a member can take over. The outvoted primary therefore names the spare that has confirmed the backup,
//! although it differs after the committed step. The verdict stands in the next epoch, so that spare takes over.

use understudy_protocol::ids::{OutputDigest, Step};
use understudy_protocol::time::HostTime;

use super::{Difference, DriftVote, Verdict};
use crate::replica::Replica;
use crate::replica::environment::Environment;
use crate::replica::spare::Spare;
use crate::replica::timeouts::STALL_TIMEOUT;

/// The bound on overdue winners that are replaced in turn. Each returns as a spare, and could succeed the next.
const MAX_REPLACED_WINNER_COUNT: u8 = 3;

impl Replica {
    /// Marks the spares that have the result of the backup in `vote`.
    fn record_vote_winners(&mut self, vote: &DriftVote) {
        let Some(backup) = self.role.get_backup_progress() else { return };
        let Some(backup_answer) = backup.get_acknowledgement() else { return };
        for spare in self.spares.spares.iter_mut().filter_map(Spare::get_progress_mut) {
            let mut difference = vote.difference;
            if spare.get_acknowledgement().is_some_and(|answer| {
                let position = self.log.find_position(answer.executed_step);
                position.is_some_and(|it| it.digest == answer.log_digest)
                    && difference.compare_results(backup_answer, answer) == Some(true)
            }) {
                spare.is_vote_winner = true;
                spare.preceding_winner_count = backup.preceding_winner_count.saturating_add(1);
                if let Difference::Output(step, _) = difference {
                    spare.inherit_verification(backup.verified_step.min(step));
                }
            }
        }
    }

    /// Returns the differing output digest of the backup, while a first vote on it has no verdict.
    pub(in crate::replica) fn get_undecided_digest(&self) -> Option<(Step, OutputDigest)> {
        let vote =
            self.get_drift_vote().filter(|it| it.verdict == Verdict::Pending && !it.is_repeated)?;
        let Difference::Output(step, digest) = vote.difference else { return None };
        (self.execution.find_step(step)?.digest != digest).then_some((step, digest))
    }

    /// Returns whether a vote needs a spare whose host has just returned. It counts as stalled until it answers.
    pub(in crate::replica) fn is_voter_returning(&self, now: HostTime) -> bool {
        (self.get_undecided_digest().is_some() || self.has_vote_winner())
            && self.list_voters().any(|spare| {
                spare.has_stalled
                    && spare.host_failed_at.is_some_and(|time| now < time + STALL_TIMEOUT)
            })
    }

    /// Counts the backup as the winner of the vote of its predecessor, if it has reproduced that output.
    pub(super) fn compare_with_predecessor(&mut self) {
        let Some(backup) = self.role.get_backup_progress_mut() else { return };
        let (Some(expected), Some(answer)) =
            (backup.predecessor_digest, backup.get_acknowledgement())
        else {
            return;
        };
        backup.is_vote_winner |= (answer.executed_step, answer.digest) == expected
            || answer.disputed_digest == Some(expected);
    }

    /// Allows one more replacement if the host of the backup lacks the arbiter, and that of no winning spare does.
    fn allow_connected_winner(&mut self, environment: &impl Environment) {
        let is_isolated_winner = |spare: &Spare| {
            spare.get_progress().is_some_and(|it| it.is_vote_winner)
                && environment.is_isolated(spare.host.agent, self.descriptor.arbiter_shard)
        };
        if self.has_vote_winner()
            && !self.spares.spares.iter().any(is_isolated_winner)
            && self.get_peer().is_some_and(|peer| {
                environment.is_isolated(peer.host.agent, self.descriptor.arbiter_shard)
            })
            && let Some(backup) = self.role.get_backup_progress_mut()
        {
            backup.preceding_winner_count =
                backup.preceding_winner_count.min(MAX_REPLACED_WINNER_COUNT - 1);
        }
    }

    pub(in crate::replica) fn has_vote_winner(&self) -> bool {
        self.spares.spares.iter().filter_map(Spare::get_progress).any(|it| it.is_vote_winner)
    }

    /// Marks the spares that have won `vote`, and keeps a repair from waiting for any other that differs.
    pub(super) fn update_vote_winners(&mut self, environment: &impl Environment, vote: &DriftVote) {
        self.allow_connected_winner(environment);
        // Replicas of a nondeterministic program agree by chance, and a preempted primary can name only a copy.
        if matches!(vote.verdict, Verdict::PrimaryDrifted(_))
            && !vote.is_repeated
            && !vote.has_offered_hand_over
            && self.preempted_step.is_none()
        {
            self.record_vote_winners(vote);
        }
        let should_reject_others =
            self.has_vote_winner() && self.stage.get_decision_time().is_some();
        for spare in &mut self.spares.spares {
            let Some(progress) = spare.get_progress_mut() else { continue };
            progress.is_vote_winner &= vote.verdict != Verdict::BackupDrifted;
            if should_reject_others && !progress.is_vote_winner && progress.drift_step.is_some() {
                spare.record_failure();
            }
        }
    }

    /// Returns whether a spare that has won a vote could take over sooner than the backup. It could not during
    /// a computation that it would have to finish too.
    pub(super) fn can_winner_replace_backup(&self) -> bool {
        self.role.get_backup_progress().is_some_and(|backup| {
            backup.preceding_winner_count < MAX_REPLACED_WINNER_COUNT
                && backup
                    .get_acknowledgement()
                    .is_some_and(|it| it.is_blocked || !it.was_interrupted)
        }) && self.list_voters().any(|spare| {
            spare.is_responsive() && spare.get_progress().is_some_and(|it| it.is_vote_winner)
        })
    }

    /// Returns whether this outvoted primary replaces its backup with the spare that has confirmed it.
    pub(in crate::replica) fn should_winner_replace_backup(&self) -> bool {
        self.get_drift_vote().is_some_and(|vote| vote.is_takeover_overdue)
            && self.can_winner_replace_backup()
    }
}
