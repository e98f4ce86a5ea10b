//! The freeze of the matches that lost their primary, apart from that of those that lost only followers.

use std::collections::HashMap;
use std::fmt;

use serde::Serialize;

use super::distribution::Distribution;
use super::inference::list_member_losses;
use crate::recording::{AffectedMatch, FaultRecord, MatchRecording, Recording};

/// The affected matches of some failures, by the role that they lost.
#[derive(Debug, Clone, Default, Serialize)]
pub struct RoleSummary {
    /// The freeze of those that lost their primary, or an unknown member.
    pub lost_primary: Distribution,
    /// The freeze of those that lost only followers.
    pub lost_follower: Distribution,
    /// The number of those that never resumed.
    pub lost_match_count: usize,
    /// The part of them that had only two members.
    pub lost_pair_count: usize,
}

/// For a fault that was not injected here, only the epochs and the reports of the agents show the role.
fn has_lost_primary(
    fault: &FaultRecord,
    affected: &AffectedMatch,
    recorded: &MatchRecording,
) -> bool {
    affected.loss.map(|loss| loss.has_lost_primary).unwrap_or_else(|| {
        list_member_losses(recorded).iter().any(|loss| {
            loss.is_primary && loss.epoch == affected.epoch && loss.lost_at < fault.ended_at
        })
    })
}

impl RoleSummary {
    /// Summarizes the freezes in the windows of all `faults`.
    pub(super) fn summarize_faults<'a>(
        recording: &Recording,
        faults: impl IntoIterator<Item = &'a FaultRecord>,
    ) -> Self {
        let matches: HashMap<_, _> = recording.matches.iter().map(|it| (&it.name, it)).collect();
        let (mut summary, mut samples) = (Self::default(), [Vec::new(), Vec::new()]);
        for fault in faults {
            for affected in &fault.affected_matches {
                let Some(recorded) = matches.get(&affected.name) else { continue };
                let freeze = recorded.timeline.compute_freeze(fault.started_at, fault.ended_at);
                samples[usize::from(has_lost_primary(fault, affected, recorded))].extend(freeze);
                if freeze == Some(f64::INFINITY) {
                    summary.lost_match_count += 1;
                    summary.lost_pair_count +=
                        usize::from(affected.loss.is_some_and(|loss| loss.member_count <= 2));
                }
            }
        }
        [summary.lost_follower, summary.lost_primary] =
            samples.map(Distribution::summarize_samples);
        summary
    }

    /// Writes the rows that follow that of the affected matches.
    pub(super) fn write_rows(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.lost_primary.write_row(formatter, "  that lost their primary")?;
        self.lost_follower.write_row(formatter, "  that lost only a follower")?;
        if self.lost_match_count > 0 {
            let Self { lost_match_count, lost_pair_count, .. } = self;
            writeln!(
                formatter,
                "    that never resumed: {lost_match_count}, of which {lost_pair_count} had only two members"
            )?;
        }
        Ok(())
    }
}
