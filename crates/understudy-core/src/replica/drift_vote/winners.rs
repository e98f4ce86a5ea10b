//! A backup that has won a vote, and then fails, hangs or cannot claim.
//!
//! Only a member can take over. The outvoted primary therefore names the spare that has confirmed the backup,
//! although it differs after the committed step. The verdict stands in the next epoch, so that spare takes over.

use super::{Difference, DriftVote, Verdict};
use crate::replica::Replica;
use crate::replica::spare::Spare;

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

    pub(super) fn has_vote_winner(&self) -> bool {
        self.spares.spares.iter().filter_map(Spare::get_progress).any(|it| it.is_vote_winner)
    }

    /// Marks the spares that have won `vote`, and keeps a repair from waiting for any other that differs.
    pub(super) fn update_vote_winners(&mut self, vote: &DriftVote) {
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
