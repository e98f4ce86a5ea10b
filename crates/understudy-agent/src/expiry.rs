//! Decides when the retention time of an ended match has passed.
//!
//! The end has the wall time of one host, and the clock of any host can be wrong. An agent therefore also
//! measures for how long it has known of the end.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use parking_lot::Mutex;
use understudy_arbiter::{Arbiter, ArbiterError};
use understudy_operator::config::HostLimits;
use understudy_protocol::ids::MatchId;
use understudy_protocol::records::{HostRecord, MatchRecord};
use understudy_protocol::time::{HostTime, WallTime};
use understudy_results::list_holders;

use crate::clock::{read_host_time, read_wall_time};

/// After this time the wall clock alone decides, since a longer retention may exceed every run of an agent.
const MAX_OBSERVATION_TIME: Duration = Duration::from_hours(24);

/// The bound on observed ends, and on removals. On overflow all are forgotten, which only delays their expiry.
const MAX_OBSERVATION_COUNT: usize = 200_000;

pub(crate) struct ExpiryTracker {
    own_retention: Duration,
    /// When this run of the agent first knew of each end.
    observation_times: Mutex<HashMap<MatchId, HostTime>>,
    /// The matches that are known to be removed. A missing record is no proof, since a restore can cause it.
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

    /// Notes that the match `match_id` is removed.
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

    /// Returns whether this run of the agent knows that `match_id` is over.
    pub fn has_observed_end(&self, match_id: MatchId) -> bool {
        self.observation_times.lock().contains_key(&match_id)
    }

    pub fn get_retention<'a>(
        &self,
        record: &MatchRecord,
        holders: impl IntoIterator<Item = &'a HostRecord>,
    ) -> Duration {
        let recorded_seconds = record.end.as_ref().and_then(|end| end.retention_seconds);
        let seconds =
            holders.into_iter().map(|host| host.retention_seconds).chain(recorded_seconds);
        seconds.map(convert_retention).fold(self.own_retention, Duration::max)
    }

    /// Adds the longest retention of the holders to the end of `record`, if a removal of some of them would shorten it.
    pub async fn record_retention(
        &self,
        arbiter: &Arbiter,
        record: &mut MatchRecord,
    ) -> Result<(), ArbiterError> {
        let holders = read_holders(arbiter, record).await?;
        let retentions = holders.iter().map(|host| convert_retention(host.retention_seconds));
        if let Some(end) = &mut record.end
            && let Some(longest) = retentions.clone().max()
            && retentions.min() < Some(longest)
            && end.retention_seconds.map(convert_retention) < Some(longest)
        {
            end.retention_seconds = Some(longest.as_secs());
        }
        Ok(())
    }

    /// Returns whether the wall clock shows that the end of `record` is older than the retention of this host.
    /// That alone must not delete or hide anything.
    pub fn is_older_than_retention(&self, record: &MatchRecord) -> bool {
        let retention = self.get_retention(record, []);
        record.end.as_ref().is_some_and(|end| read_wall_time() - end.ended_at >= retention)
    }

    /// Returns whether the end of `record` is older than the retention of this host and of `holders`.
    pub fn is_past_retention<'a>(
        &self,
        record: &MatchRecord,
        holders: impl IntoIterator<Item = &'a HostRecord>,
    ) -> bool {
        let retention = self.get_retention(record, holders);
        record.end.as_ref().is_some_and(|end| {
            has_retention_passed(end.ended_at, self.observe_end(record.descriptor.id), retention)
        })
    }

    /// Does the same for the registered holders of `record`. Without the record, they cannot serve their copies.
    pub async fn has_expired(
        &self,
        arbiter: &Arbiter,
        record: &MatchRecord,
    ) -> Result<bool, ArbiterError> {
        if !self.is_past_retention(record, []) {
            return Ok(false);
        }
        Ok(self.is_past_retention(record, &read_holders(arbiter, record).await?))
    }
}

/// Returns whether the latest data loss may be within `retention`, or `None` if the arbiter has had none.
pub(crate) fn is_data_loss_recent(arbiter: &Arbiter, retention: Duration) -> Option<bool> {
    let (lost_at, known_duration) =
        arbiter.find_data_loss_time().zip(arbiter.measure_data_loss_age())?;
    Some(!has_retention_passed(lost_at, known_duration, retention))
}

/// Returns whether `retention` has passed since an event that some host has dated `time`, and that this agent has
/// known for `known_duration`.
fn has_retention_passed(time: WallTime, known_duration: Duration, retention: Duration) -> bool {
    known_duration >= retention.min(MAX_OBSERVATION_TIME) && read_wall_time() - time >= retention
}

/// Records of earlier releases have 0 `seconds` for a retention that is unknown. The default applies to them.
fn convert_retention(seconds: u64) -> Duration {
    match seconds {
        0 => HostLimits::default().get_retention(),
        _ => Duration::from_secs(seconds),
    }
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
