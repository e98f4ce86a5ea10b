//! Until when a store has answered a client without a gap.
//!
//! The clocks of two hosts are not comparable, so a client reports that by revisions and durations.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_protocol::ids::Revision;
use understudy_protocol::time::HostTime;

/// An agent gets an answer every 0.5 s, so a longer gap is an outage or a partition.
const MAX_ANSWER_GAP: Duration = Duration::from_secs(2);

/// A rolled-back store answers a client that has lost no write until another one detects the loss. So the answers
/// after a gap count only once they have lasted this long.
const MIN_CONTACT_DURATION: Duration = Duration::from_secs(3);

/// The least time between two samples. It bounds their number within [`MAX_ANSWER_GAP`].
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, Clone, Copy)]
pub(super) struct Answer {
    /// The time of the request. The answer itself may have waited for a paused process.
    pub sent_at: HostTime,
    pub revision: Revision,
    /// The latest revision of shard 0 that the client had seen by then.
    pub root_revision: Revision,
}

#[derive(Debug, Default)]
pub(super) struct Contact {
    first_answer: Option<Answer>,
    latest_answer_at: Option<HostTime>,
    /// The first answer after the latest gap.
    resumed_at: Option<HostTime>,
    counted_answer: Option<Answer>,
    /// Answers that count, oldest first. Only the first is [`MAX_ANSWER_GAP`] older than `counted_answer`.
    samples: VecDeque<Answer>,
}

/// The contact of a client with a content that has been replaced.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ContactSummary {
    /// Identifies the content.
    base_revision: u64,
    first_revision: Revision,
    /// The revision [`MAX_ANSWER_GAP`] before the last answer that counts, or 0.
    lagging_revision: Revision,
    /// The revision of that answer.
    pub last_revision: Revision,
    /// The revision of shard 0 at that answer.
    pub root_revision: Revision,
    /// The time from the first answer to that one.
    duration: Duration,
    /// The time from that answer until the client learned of the next content.
    gap_duration: Duration,
    /// Whether the store has lost a write of the client. If not, it may have been rolled back before the first answer.
    has_lost_write: bool,
}

impl ContactSummary {
    /// Returns whether this contact has begun before the end of `other`, or no write lies between the two.
    pub(crate) fn begins_before_end_of(&self, other: &Self) -> bool {
        let has_earlier_revision = self.has_lost_write
            && self.base_revision == other.base_revision
            && self.first_revision <= other.last_revision;
        // The next content was created after this contact, and within the gap of `other` or before it.
        has_earlier_revision || self.duration >= other.gap_duration
    }

    /// Returns whether this contact has lasted for [`MAX_ANSWER_GAP`] after a write that `other` has not seen.
    pub(crate) fn outlasts_contact(&self, other: &Self) -> bool {
        self.lagging_revision > other.last_revision
    }
}

impl Contact {
    pub(super) fn record_answer(&mut self, answer @ Answer { sent_at, .. }: Answer) {
        self.first_answer.get_or_insert(answer);
        if self.latest_answer_at.replace(sent_at).is_some_and(|it| sent_at - it > MAX_ANSWER_GAP) {
            self.resumed_at = Some(sent_at);
        }
        if self.resumed_at.is_some_and(|it| sent_at - it < MIN_CONTACT_DURATION) {
            return;
        }
        self.counted_answer = Some(answer);
        if self.samples.back().is_none_or(|it| sent_at - it.sent_at >= SAMPLE_INTERVAL) {
            self.samples.push_back(answer);
        }
        while self.samples.get(1).is_some_and(|it| sent_at - it.sent_at >= MAX_ANSWER_GAP) {
            self.samples.pop_front();
        }
    }

    /// Returns `None` if the content has never answered. The next content exists at `now`.
    pub(super) fn summarize_contact(
        &self,
        base_revision: u64,
        has_lost_write: bool,
        now: HostTime,
    ) -> Option<ContactSummary> {
        let (first, last) = self.first_answer.zip(self.counted_answer)?;
        let lagging = self.samples.front().filter(|it| last.sent_at - it.sent_at >= MAX_ANSWER_GAP);
        Some(ContactSummary {
            base_revision,
            first_revision: first.revision,
            lagging_revision: lagging.map_or(Revision(0), |it| it.revision),
            last_revision: last.revision,
            root_revision: last.root_revision,
            duration: last.sent_at - first.sent_at,
            gap_duration: now - last.sent_at,
            has_lost_write,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;

    use super::*;

    fn convert_seconds(seconds: u64) -> HostTime {
        HostTime(seconds * 1_000_000_000)
    }

    fn create_answer(seconds: u64, revision: u64) -> Answer {
        Answer {
            sent_at: convert_seconds(seconds),
            revision: Revision(revision),
            root_revision: Revision(0),
        }
    }

    /// The store has one write a second, and the next content is known at second 100. The clock of the client is
    /// ahead by `offset_seconds`.
    fn summarize_answers(seconds: RangeInclusive<u64>, offset_seconds: u64) -> ContactSummary {
        let mut contact = Contact::default();
        seconds.for_each(|it| contact.record_answer(create_answer(it + offset_seconds, it)));
        contact.summarize_contact(0, true, convert_seconds(100 + offset_seconds)).unwrap()
    }

    #[test]
    fn answers_after_a_gap_count_only_once_they_have_lasted() {
        let mut contact = Contact::default();
        for (seconds, expected) in [(1, 1), (2, 2), (60, 2), (61, 2), (62, 2), (63, 63), (64, 64)] {
            contact.record_answer(create_answer(seconds, seconds));
            let summary = contact.summarize_contact(0, true, convert_seconds(seconds)).unwrap();
            assert_eq!((summary.first_revision.0, summary.last_revision.0), (1, expected));
        }
    }

    #[test]
    fn the_order_of_two_contacts_does_not_depend_on_their_clocks() {
        for (member_offset, other_offset) in [(0, 0), (1000, 0), (0, 1000)] {
            let member = summarize_answers(10..=50, member_offset);
            for (seconds, expected) in [
                (45..=52, (true, false)),
                (50..=53, (true, true)),
                (51..=52, (false, false)),
                (51..=99, (false, true)),
            ] {
                let other = summarize_answers(seconds, other_offset);
                let order = (other.begins_before_end_of(&member), other.outlasts_contact(&member));
                assert_eq!(order, expected, "{other:?}");
            }
        }
    }

    #[test]
    fn only_its_duration_dates_a_contact_whose_revisions_may_be_of_another_history() {
        let member = summarize_answers(10..=90, 0);
        for (seconds, expected) in [(80..=89, false), (80..=90, true)] {
            let summary = summarize_answers(seconds, 0);
            let rolled_back = ContactSummary { has_lost_write: false, ..summary };
            for other in [rolled_back, ContactSummary { base_revision: 1, ..summary }] {
                assert_eq!(other.begins_before_end_of(&member), expected, "{other:?}");
            }
        }
    }
}
