//! The events that follow from a match record. A claim cannot write them, since its record may be in
//! another shard and players wait for it. So any agent compares the record with what has been announced.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use understudy_arbiter::{ListOptions, Versioned};
use understudy_operator::api::{Event, EventKind, POOL_LABEL};
use understudy_protocol::ids::{Epoch, MatchId, Revision};
use understudy_protocol::records::{MatchOutcome, MatchRecord, StoredRecord};
use understudy_protocol::time::WallTime;

use crate::error::StoreError;
use crate::store::{MatchStore, read_wall_time};

/// What an agent knows of a match beyond its record.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Observation {
    /// The match whose program has listened, if its record precedes that.
    pub listening_id: Option<MatchId>,
    /// The revision of a record whose members are too few for a takeover.
    pub lost_revision: Option<Revision>,
}

/// The events of a match that are in the log. One transaction writes this and them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Announcement {
    pub id: MatchId,
    /// The number of primaries that the match has had.
    primary_count: u64,
    is_ready: bool,
    end: AnnouncedEnd,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum AnnouncedEnd {
    None,
    /// The match was listed as lost with this revision of its record.
    Suspected(Revision),
    Lost,
    Ended,
}

impl StoredRecord for Announcement {
    const KEY_PREFIX: &'static str = "announced/";
}

impl Announcement {
    /// Returns whether the recorded end of `record` is in the log.
    fn covers_end(&self, record: &MatchRecord) -> bool {
        let end = record.end.as_ref().map(|end| match end.outcome {
            MatchOutcome::Lost => AnnouncedEnd::Lost,
            MatchOutcome::Ended(_) => AnnouncedEnd::Ended,
        });
        self.id == record.descriptor.id && end == Some(self.end)
    }
}

/// The epoch rises by 1 with each change of the primary and with the end, and by a stride after a data loss.
fn count_primaries(record: &MatchRecord) -> u64 {
    let stride = Epoch(0).advance_generation().expect("the first generation has a successor");
    (record.epoch.0 % stride.0).saturating_sub(record.end.is_some().into())
}

/// Returns the events of `record` that `previous` does not cover, and the announcement that covers them.
fn list_due_events(
    previous: Option<Announcement>,
    Versioned { value: record, revision }: &Versioned<MatchRecord>,
    observation: Observation,
    now: WallTime,
) -> (Announcement, Vec<Event>) {
    let descriptor = &record.descriptor;
    let (id, pool) = (descriptor.id, descriptor.labels.get(POOL_LABEL));
    let create_event = |kind, time: WallTime| Event {
        pool: pool.cloned(),
        ..Event::new(kind, &descriptor.name, id.to_string(), time.into())
    };
    let mut events = Vec::new();
    let mut next = previous.filter(|previous| previous.id == id).unwrap_or_else(|| {
        events.push(create_event(EventKind::Started, descriptor.created_at));
        Announcement { id, primary_count: 1, is_ready: false, end: AnnouncedEnd::None }
    });
    if next.covers_end(record) {
        return (next, events);
    }
    let has_listened = descriptor.destinations.is_empty()
        || observation.listening_id == Some(id)
        || record.end.as_ref().is_some_and(|end| end.has_listened);
    // A match of a pool is announced as ready when it can be allocated.
    if has_listened && !next.is_ready && pool.is_none() {
        next.is_ready = true;
        events.push(create_event(EventKind::Ready, now));
    }
    if count_primaries(record) > next.primary_count {
        next.primary_count = count_primaries(record);
        let primary = Some(record.primary.host.name.clone());
        events.push(Event { primary, ..create_event(EventKind::FailedOver, now) });
    }
    let create_loss =
        |is_final, time| Event { is_final: Some(is_final), ..create_event(EventKind::Lost, time) };
    match record.end.as_ref().map(|end| (&end.outcome, end)) {
        Some((MatchOutcome::Ended(status), end)) => {
            next.end = AnnouncedEnd::Ended;
            let exit_status = Some(status.clone());
            events.push(Event { exit_status, ..create_event(EventKind::Ended, end.ended_at) });
        }
        Some((MatchOutcome::Lost, end)) => {
            next.end = AnnouncedEnd::Lost;
            events
                .push(Event { reason: end.loss_reason.clone(), ..create_loss(true, end.ended_at) });
        }
        None if observation.lost_revision == Some(*revision)
            && next.end != AnnouncedEnd::Suspected(*revision) =>
        {
            next.end = AnnouncedEnd::Suspected(*revision);
            events.push(create_loss(false, now));
        }
        None => {}
    }
    (next, events)
}

/// What had been announced of each match when it was listed.
pub struct AnnouncementList(HashMap<String, Announcement>);

impl AnnouncementList {
    /// Returns whether `record` has an event that the list does not cover.
    pub fn is_due(&self, record: &Versioned<MatchRecord>, observation: Observation) -> bool {
        let previous = self.0.get(&record.value.descriptor.name).copied();
        !list_due_events(previous, record, observation, WallTime(0)).1.is_empty()
    }
}

impl MatchStore {
    /// Returns what has been announced of all matches.
    pub async fn list_announcements(&self) -> Result<AnnouncementList, StoreError> {
        let list = self.advisory_arbiter.list_records(ListOptions::default()).await?;
        Ok(AnnouncementList(list.records.into_iter().map(|(name, it)| (name, it.value)).collect()))
    }

    /// Appends the events of the match `name` that are not in the log yet, each once. Returns the
    /// identifier of the match, if it exists.
    pub async fn announce_match(
        &self,
        name: &str,
        observation: Observation,
    ) -> Result<Option<MatchId>, StoreError> {
        let arbiter = &self.advisory_arbiter;
        loop {
            let mut transaction = arbiter.begin_transaction();
            let stored = arbiter.get_record::<Announcement>(name).await?;
            // In this order, the record is no older than the announcement.
            let Some(record) = arbiter.get_record::<MatchRecord>(name).await? else {
                return Ok(None);
            };
            let (previous, revision) = stored.map(|it| (it.value, it.revision)).unzip();
            let (next, events) = list_due_events(previous, &record, observation, read_wall_time());
            transaction.require_revision::<Announcement>(name, revision.unwrap_or_default());
            transaction.put_record(name, &next)?;
            if events.is_empty()
                || self.commit_with_events(arbiter, transaction, &events).await?.is_some()
            {
                return Ok(Some(next.id));
            }
        }
    }
}
