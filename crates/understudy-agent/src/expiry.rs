//! Decides when the retention time of an ended match has passed.
//!
//! The end has the wall time of one host, and the clock of any host can be wrong. An agent therefore also
//! measures for how long it has known of the end.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use parking_lot::Mutex;
use understudy_arbiter::{Arbiter, ArbiterError};
use understudy_operator::config::HostLimits;
use understudy_protocol::compatibility::is_second_release_or_earlier;
use understudy_protocol::ids::MatchId;
use understudy_protocol::records::{HostRecord, MatchRecord};
use understudy_protocol::time::HostTime;

use crate::api::list_holders;
use crate::clock::{read_host_time, read_wall_time};

/// After this time the wall clock alone decides, since a longer retention may exceed every run of an agent.
const MAX_OBSERVATION_TIME: Duration = Duration::from_hours(24);

/// The bound on observed ends, and on removals. On overflow all are forgotten, which only delays their expiry.
const MAX_OBSERVATION_COUNT: usize = 200_000;

/// The recorded retention if a holder did not publish its own. The default applies once a holder is removed.
const UNKNOWN_RETENTION_SECONDS: u64 = 0;

pub(crate) struct ExpiryTracker {
    own_retention: Duration,
    /// When this run of the agent first knew of each end.
    observation_times: Mutex<HashMap<MatchId, HostTime>>,
    /// The matches that an operator has removed. A missing record is no proof, since a restore can cause it.
    removed_ids: Mutex<HashSet<MatchId>>,
}

impl ExpiryTracker {
    pub fn new(own_retention: Duration) -> Self {
        Self { own_retention, observation_times: Mutex::default(), removed_ids: Mutex::default() }
    }

    /// Notes that the end of `match_id` is recorded, and returns the time since the first such call.
    pub fn observe_end(&self, match_id: MatchId) -> Duration {
        let mut times = self.observation_times.lock();
        if times.len() > MAX_OBSERVATION_COUNT {
            times.clear();
        }
        let now = read_host_time();
        now - *times.entry(match_id).or_insert(now)
    }

    pub fn forget_end(&self, match_id: MatchId) {
        self.observation_times.lock().remove(&match_id);
        self.removed_ids.lock().remove(&match_id);
    }

    /// Notes that `match remove` has deleted the record of `match_id`.
    pub fn record_removal(&self, match_id: MatchId) {
        let mut removed_ids = self.removed_ids.lock();
        if removed_ids.len() > MAX_OBSERVATION_COUNT {
            removed_ids.clear();
        }
        removed_ids.insert(match_id);
    }

    pub fn is_removed(&self, match_id: MatchId) -> bool {
        self.removed_ids.lock().contains(&match_id)
    }

    fn get_retention<'a>(
        &self,
        record: &MatchRecord,
        holders: impl IntoIterator<Item = &'a HostRecord>,
    ) -> Duration {
        (holders.into_iter().filter_map(find_retention_seconds))
            .chain(record.end.as_ref().and_then(|end| end.retention_seconds))
            .map(Duration::from_secs)
            .fold(self.own_retention, Duration::max)
    }

    /// Returns the retention of `record` in seconds, if a removal of its other holders would shorten it.
    pub async fn find_unrecorded_retention(
        &self,
        arbiter: &Arbiter,
        record: &MatchRecord,
    ) -> Result<Option<u64>, ArbiterError> {
        let holders = read_holders(arbiter, record).await?;
        let retention = self.get_retention(record, &holders);
        let recorded_seconds = record.end.as_ref().and_then(|end| end.retention_seconds);
        let is_unknown = recorded_seconds == Some(UNKNOWN_RETENTION_SECONDS)
            || holders.iter().any(|host| find_retention_seconds(host).is_none());
        // The record has one value. The mark stands for the default, so it also covers each shorter retention.
        if is_unknown && retention < HostLimits::default().get_retention() {
            return Ok(Some(UNKNOWN_RETENTION_SECONDS).filter(|it| recorded_seconds != Some(*it)));
        }
        if retention > self.get_retention(record, []) {
            return Ok(Some(retention.as_secs()));
        }
        Ok((is_unknown && recorded_seconds.is_none()).then_some(UNKNOWN_RETENTION_SECONDS))
    }

    /// Returns whether the end of `record` is older than the retention of this host and of `holders`.
    pub fn is_past_retention<'a>(
        &self,
        record: &MatchRecord,
        holders: impl IntoIterator<Item = &'a HostRecord>,
    ) -> bool {
        self.is_older_than(record, self.get_retention(record, holders))
    }

    fn is_older_than(&self, record: &MatchRecord, retention: Duration) -> bool {
        record.end.as_ref().is_some_and(|end| {
            self.observe_end(record.descriptor.id) >= retention.min(MAX_OBSERVATION_TIME)
                && read_wall_time() - end.ended_at >= retention
        })
    }

    /// Does the same for the registered holders of `record`. Without the record, they cannot serve their copies.
    /// A holder that does not publish its retention removes the record itself.
    pub async fn has_expired(
        &self,
        arbiter: &Arbiter,
        record: &MatchRecord,
    ) -> Result<bool, ArbiterError> {
        if !self.is_past_retention(record, []) {
            return Ok(false);
        }
        let holders = read_holders(arbiter, record).await?;
        let recorded_seconds = record.end.as_ref().and_then(|end| end.retention_seconds);
        if recorded_seconds == Some(UNKNOWN_RETENTION_SECONDS)
            && holders.len() < list_holders(record).count()
            && !self.is_older_than(record, HostLimits::default().get_retention())
        {
            return Ok(false);
        }
        Ok(holders.iter().all(|host| find_retention_seconds(host).is_some())
            && self.is_past_retention(record, &holders))
    }
}

/// Returns the retention of `host`, if its release publishes that.
fn find_retention_seconds(host: &HostRecord) -> Option<u64> {
    (!is_second_release_or_earlier(&host.compatibility_class)).then_some(host.retention_seconds)
}

async fn read_holders(
    arbiter: &Arbiter,
    record: &MatchRecord,
) -> Result<Vec<HostRecord>, ArbiterError> {
    let mut holders = Vec::new();
    for name in list_holders(record) {
        holders.extend(arbiter.get_record::<HostRecord>(name).await?.map(|host| host.value));
    }
    Ok(holders)
}
