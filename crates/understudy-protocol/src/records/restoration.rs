//! The order of the records that compete for a name after the arbiter has lost data.

use super::{MatchDescriptor, MatchEnd, MatchOutcome, MatchRecord};
use crate::ids::{Epoch, Revision};
use crate::time::WallTime;

impl MatchDescriptor {
    /// Returns whether this match is known to have started after `other`, which has the same name. A rollback that no
    /// agent has detected repeats revisions, so the clocks must not contradict them.
    pub fn is_started_after(&self, other: &Self) -> bool {
        other.start_revision != Revision(0)
            && self.start_revision > other.start_revision
            && self.created_at > other.created_at
    }

    /// Returns whether this match gets the name if `other` claims it too. Unless [`Self::is_started_after`] holds,
    /// that proves no removal.
    pub fn has_priority_over(&self, other: &Self) -> bool {
        if [self, other].iter().any(|it| it.start_revision == Revision(0)) {
            return self.created_at > other.created_at;
        }
        (self.start_revision, self.created_at) > (other.start_revision, other.created_at)
    }
}

impl MatchRecord {
    /// Returns whether the record has no end, and claims may replace it.
    pub fn is_active(&self) -> bool {
        self.end.is_none() && !self.is_unverified
    }

    /// Returns the successor of this record which says that the match is lost, for `reason`.
    pub fn create_loss(&self, reason: String, ended_at: WallTime) -> Self {
        let end =
            MatchEnd { loss_reason: Some(reason), ..MatchEnd::new(MatchOutcome::Lost, ended_at) };
        Self { end: Some(end), ..self.create_verified(self.epoch.get_next()) }
    }

    /// Returns the record with which an operator lets this unverified one continue, or `None` if no
    /// generation is left.
    pub fn create_acceptance(&self) -> Option<Self> {
        // The next generation belongs to a primary that may be closing its epoch at this moment.
        Some(self.create_verified(self.epoch.advance_generation()?.advance_generation()?))
    }

    fn create_verified(&self, epoch: Epoch) -> Self {
        Self { epoch, is_unverified: false, offered_revision: Revision(0), ..self.clone() }
    }

    /// Returns whether a restoration of this record replaces `stored`, which has the same name.
    ///
    /// Only a primary that has started a generation restores an active record. Any replica may offer an
    /// unverified one, and anybody restore an end that was once stored.
    pub fn supersedes_record(&self, stored: &Self) -> bool {
        // The members change within an epoch, so the revision orders its offers.
        let get_rank = |record: &Self| (record.epoch, record.is_active(), record.offered_revision);
        if self.descriptor.id == stored.descriptor.id {
            match (&self.end, &stored.end) {
                // A loss says only that no member is left, which is also true after a forgotten end.
                (Some(end), Some(stored)) => {
                    stored.outcome == MatchOutcome::Lost && end.outcome != MatchOutcome::Lost
                }
                (Some(_), None) => true,
                (None, Some(_)) => false,
                (None, None) => {
                    (self.is_active() || stored.is_unverified) && get_rank(self) > get_rank(stored)
                }
            }
        } else if self.is_active() && stored.is_unverified {
            true
        } else {
            !stored.is_active() && self.descriptor.has_priority_over(&stored.descriptor)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::MatchId;
    use crate::records::StoredRecord;

    const RECORD: &[u8] = br#"{"version":1,"value":[
        [1,"duel",[["udp",7000]],{},"ab",2,true,false,3],2,
        [5,[6,"a","r1","10.0.0.1:1","10.0.0.1:2"]],[7,[8,"b","r2","10.0.0.2:1","10.0.0.2:2"]],
        "drift",0,0,null]}"#;

    #[derive(Debug, Clone, Copy, PartialEq)]
    enum State {
        Active,
        Unverified,
        Ended,
    }
    use State::{Active, Ended, Unverified};

    /// A higher `id` is a later match, which a host with a slower clock has started.
    fn create_record((id, epoch, state): (u64, u64, State)) -> MatchRecord {
        let mut record = MatchRecord::decode_record(RECORD).unwrap();
        (record.descriptor.id, record.descriptor.start_revision) = (MatchId(id), Revision(id));
        record.descriptor.created_at = WallTime(100 - id);
        record.epoch = Epoch(epoch);
        record.end = (state == Ended).then(|| MatchEnd::new(MatchOutcome::Lost, WallTime(0)));
        record.is_unverified = state == Unverified;
        record
    }

    #[test]
    fn orders_records_of_one_match_by_epoch_and_of_two_by_start_revision() {
        let winners_and_losers = [
            ((1, 3, Active), (1, 2, Active)),
            ((1, 3, Active), (1, 3, Unverified)),
            ((1, 3, Ended), (1, 9, Active)),
            ((1, 3, Active), (2, 1, Unverified)),
            ((2, 1, Active), (1, 9, Ended)),
            ((1, 3, Unverified), (1, 2, Unverified)),
            ((1, 3, Ended), (1, 9, Unverified)),
            ((2, 1, Unverified), (1, 9, Unverified)),
            ((1, 4, Ended), (1, 3, Active)),
            ((1, 4, Ended), (1, 3, Unverified)),
        ];
        for pair @ (winner, loser) in winners_and_losers {
            let (winner, loser) = (create_record(winner), create_record(loser));
            assert!(winner.supersedes_record(&loser), "{pair:?}");
            assert!(!loser.supersedes_record(&winner), "{pair:?}");
            assert!(!winner.supersedes_record(&winner), "{pair:?}");
        }
        let [earlier, later] = [(1, 1, Active), (2, 1, Active)].map(create_record);
        assert!(!earlier.supersedes_record(&later) && !later.supersedes_record(&earlier));
    }

    #[test]
    fn a_match_of_an_earlier_release_has_a_priority_but_no_proven_order() {
        let [first, second, current] =
            [(0, 5), (0, 6), (7, 1)].map(|(revision, time)| MatchDescriptor {
                start_revision: Revision(revision),
                created_at: WallTime(time),
                ..create_record((1, 1, Ended)).descriptor
            });
        for (winner, loser) in [(&second, &first), (&second, &current)] {
            assert!(winner.has_priority_over(loser) && !loser.has_priority_over(winner));
            assert!(!winner.is_started_after(loser) && !loser.is_started_after(winner));
        }
    }

    #[test]
    fn the_start_revision_leaves_the_descriptor_an_array() {
        let record = create_record((7, 1, Active));
        let text = String::from_utf8(record.encode_record()).unwrap();
        assert!(text.starts_with(r#"{"version":1,"value":[[7,"#), "{text}");
        assert_eq!(MatchRecord::decode_record(text.as_bytes()).unwrap(), record);
    }

    #[test]
    fn an_offer_replaces_an_earlier_one_of_its_epoch_and_never_an_active_record() {
        let [earlier, later] = [5, 6].map(|revision| MatchRecord {
            offered_revision: Revision(revision),
            ..create_record((1, 4, Unverified))
        });
        assert!(later.supersedes_record(&earlier) && !earlier.supersedes_record(&later));
        assert!(!later.supersedes_record(&create_record((1, 3, Active))));
    }

    #[test]
    fn an_end_replaces_only_a_loss() {
        let loss = create_record((1, 9, Ended));
        let [first, second] = [2, 3].map(|epoch| MatchRecord {
            end: Some(MatchEnd::new(
                MatchOutcome::Ended(crate::program::ExitStatus::Aborted("stop".into())),
                WallTime(0),
            )),
            ..create_record((1, epoch, Active))
        });
        assert!(first.supersedes_record(&loss) && !loss.supersedes_record(&first));
        assert!(!second.supersedes_record(&first) && !first.supersedes_record(&second));
    }

    #[test]
    fn stores_the_unverified_mark_in_a_version_that_earlier_releases_refuse() {
        let record =
            MatchRecord { offered_revision: Revision(7), ..create_record((1, 1, Unverified)) };
        let bytes = record.encode_record();
        assert!(bytes.starts_with(br#"{"version":3,"#));
        assert_eq!(MatchRecord::decode_record(&bytes).unwrap(), record);
    }
}
