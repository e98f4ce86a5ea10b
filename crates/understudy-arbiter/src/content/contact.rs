//! Until when a store has answered a client without a gap.

use std::time::Duration;

use understudy_protocol::time::WallTime;

/// An agent gets an answer every 0.5 s, so a longer gap is an outage or a partition.
const MAX_ANSWER_GAP: Duration = Duration::from_secs(2);

/// A rolled-back store answers a client that has lost no write until another one detects the loss. So the answers
/// after a gap count only once they have lasted this long.
const MIN_CONTACT_DURATION: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(super) struct Contact {
    first_answer_at: Option<WallTime>,
    latest_answer_at: Option<WallTime>,
    /// The first answer after the latest gap.
    resumed_at: Option<WallTime>,
    counted_answer_at: Option<WallTime>,
}

impl Contact {
    /// Notes the answer to a request of `sent_at`. The answer itself may have waited for a paused process.
    pub(super) fn record_answer(&mut self, sent_at: WallTime) {
        self.first_answer_at.get_or_insert(sent_at);
        if self.latest_answer_at.replace(sent_at).is_some_and(|it| sent_at - it > MAX_ANSWER_GAP) {
            self.resumed_at = Some(sent_at);
        }
        if self.resumed_at.is_none_or(|it| sent_at - it >= MIN_CONTACT_DURATION) {
            self.counted_answer_at = Some(sent_at);
        }
    }

    /// Returns the times of the first answer, and of the latest that counts.
    pub(super) fn get_answer_times(&self) -> Option<(WallTime, WallTime)> {
        self.first_answer_at.zip(self.counted_answer_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answers_after_a_gap_count_only_once_they_have_lasted() {
        let (mut contact, convert_seconds) =
            (Contact::default(), |it: u64| WallTime(it * 1_000_000_000));
        for (seconds, expected) in [(1, 1), (2, 2), (60, 2), (61, 2), (62, 2), (63, 63), (64, 64)] {
            contact.record_answer(convert_seconds(seconds));
            assert_eq!(
                contact.get_answer_times(),
                Some((convert_seconds(1), convert_seconds(expected)))
            );
        }
    }
}
