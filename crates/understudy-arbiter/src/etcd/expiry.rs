//! Expires records whose leases do not, because each new etcd leader restarts all leases.
//!
//! Time alone proves nothing, since no client can renew during an outage. The renewals of this client
//! show that etcd has accepted writes. All clients of a key prefix use the same time to live.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use understudy_protocol::ids::Revision;

use super::messages::KeyValue;

/// The lease of a key that does not expire.
pub(super) const NO_LEASE: i64 = 0;

/// The number of renewals of this client that another one must have missed. At the interval of an agent
/// they span about its time to live, so an outage does not shorten the time that is left after it.
const MISSED_RENEWAL_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct RenewalHistory {
    /// The end and the revision of each renewal within the time to live, and of a few earlier ones.
    renewals: VecDeque<(Instant, Revision)>,
    expired_revision: Revision,
}

impl RenewalHistory {
    /// Records that a put of this client with `time_to_live` has been committed at `revision`.
    pub(super) fn record_renewal(
        &mut self,
        now: Instant,
        revision: Revision,
        time_to_live: Duration,
    ) {
        // Revisions decrease when etcd is restored from a snapshot.
        if self.renewals.back().is_some_and(|(_, latest)| revision < *latest) {
            *self = Self::default();
        }
        self.renewals.push_back((now, revision));
        while self.renewals.len() > MISSED_RENEWAL_COUNT
            && let Some((_, revision)) =
                self.renewals.pop_front_if(|(renewed_at, _)| now - *renewed_at >= time_to_live)
        {
            self.expired_revision = revision;
        }
    }

    /// The result is valid for requests that are sent afterwards.
    pub(super) fn get_expiry(&self) -> Expiry {
        let latest_revision = self.renewals.back().map_or(Revision(0), |(_, revision)| *revision);
        Expiry { expired_revision: self.expired_revision, latest_revision }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Expiry {
    expired_revision: Revision,
    latest_revision: Revision,
}

impl Expiry {
    /// Returns whether `entry` counts as absent. A `response_revision` before the latest renewal comes from
    /// a restored etcd, whose revisions say nothing about the age.
    pub(super) fn is_expired(self, entry: &KeyValue, response_revision: Revision) -> bool {
        entry.lease != NO_LEASE
            && Revision(entry.mod_revision as u64) <= self.expired_revision
            && response_revision >= self.latest_revision
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the expired revision after a renewal at each of `seconds`, which are also their revisions.
    fn find_expired_revision(seconds: &[u64]) -> u64 {
        let (mut history, started_at) = (RenewalHistory::default(), Instant::now());
        for &second in seconds {
            let now = started_at + Duration::from_secs(second);
            history.record_renewal(now, Revision(second), Duration::from_secs(10));
        }
        history.expired_revision.0
    }

    #[test]
    fn needs_the_time_to_live_and_renewals_after_an_outage() {
        assert_eq!(find_expired_revision(&[3, 6, 9, 12, 15, 18]), 6);
        assert_eq!(find_expired_revision(&[1, 2, 3, 4, 5, 6, 7, 10]), 0);
        assert_eq!(find_expired_revision(&[3, 100, 103, 106]), 0);
        assert_eq!(find_expired_revision(&[3, 100, 103, 106, 109]), 3);
    }

    #[test]
    fn expires_nothing_after_a_restore_to_an_earlier_revision() {
        let (mut history, now) = (RenewalHistory::default(), Instant::now());
        for revision in 100..110 {
            history.record_renewal(now, Revision(revision), Duration::ZERO);
        }
        let entry = KeyValue { lease: 1, mod_revision: 50, ..Default::default() };
        assert!(history.get_expiry().is_expired(&entry, Revision(109)));
        assert!(!history.get_expiry().is_expired(&entry, Revision(50)));
        history.record_renewal(now, Revision(51), Duration::ZERO);
        assert!(!history.get_expiry().is_expired(&entry, Revision(51)));
    }
}
