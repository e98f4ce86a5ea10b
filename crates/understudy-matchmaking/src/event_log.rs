//! The log of events.
//!
//! Each event is a key in the current segment, and its revision gives its position. Writers only require
//! that the segment is still current, so they never conflict with each other, and a reader scans one
//! segment instead of the whole log.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use understudy_arbiter::{Arbiter, ListOptions, RecordList, RecordTransaction, Versioned};
use understudy_operator::api::{ErrorCode, Event, EventPage};
use understudy_protocol::ids::Revision;
use understudy_protocol::records::StoredRecord;

use crate::error::StoreError;
use crate::pool::compute_hash;
use crate::store::{MatchStore, read_or_default};

/// A page ends with the segment in which it reaches this length.
const PAGE_EVENT_COUNT: usize = 1000;
/// The number of keys that one transaction deletes.
const DELETE_BATCH_LENGTH: usize = 64;

/// The bounds of the log.
#[derive(Debug, Clone, Copy)]
pub struct EventRetention {
    /// A segment is closed once it has this many events.
    pub segment_event_count: usize,
    /// The oldest segment is deleted while the closed ones have more events.
    pub event_count: u64,
}

impl Default for EventRetention {
    /// Half an hour of the largest fleet, which has about 130 events a second.
    fn default() -> Self {
        Self { segment_event_count: 256, event_count: 250_000 }
    }
}

/// The segments of the log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogHead {
    /// The segment to which events are added.
    current_index: u64,
    /// The oldest segment that is whole.
    first_index: u64,
    /// Whether the segment before `first_index` may still have keys.
    has_expired_keys: bool,
    /// The number of events in the whole, closed segments.
    event_count: u64,
    /// The segments before this one are included in `event_count`, or deleted.
    counted_index: u64,
}

impl StoredRecord for LogHead {
    const KEY_PREFIX: &'static str = "event-log";
}

#[derive(Serialize, Deserialize)]
struct StoredEvent(Event);

impl StoredRecord for StoredEvent {
    const KEY_PREFIX: &'static str = "events/";
}

/// A position: after the events of earlier revisions, and after `event_count` events of `revision`. With an
/// `event_count` of 0 it is the start of the segment, and `revision` only dates the cursor.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Cursor {
    segment_index: u64,
    revision: Revision,
    event_count: u64,
    /// The hash of the random key of the event before the position. A store that was rolled back issues its
    /// revisions again, also if no agent detects that, so only this proves that later events follow the same history.
    key_hash: u64,
}

impl Cursor {
    fn from_segment_start(segment_index: u64, revision: Revision) -> Self {
        Self { segment_index, revision, event_count: 0, key_hash: 0 }
    }
}

/// Events, each with the position after it.
type PositionedEvents = Vec<(Cursor, Event)>;

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { segment_index, revision: Revision(revision), event_count, key_hash } = self;
        write!(formatter, "{segment_index:x}-{revision:x}-{event_count:x}-{key_hash:x}")
    }
}

impl FromStr for Cursor {
    type Err = StoreError;

    fn from_str(text: &str) -> Result<Self, StoreError> {
        let numbers = text.splitn(4, '-').map(|part| u64::from_str_radix(part, 16).ok());
        match Vec::from_iter(numbers)[..] {
            [Some(segment_index), Some(revision @ 1..), Some(event_count), Some(key_hash)] => {
                Ok(Self { segment_index, revision: Revision(revision), event_count, key_hash })
            }
            _ => Err(StoreError::Invalid(format!(
                "invalid cursor {:?}: expected the cursor of an event or a page",
                format!("{text:.64}")
            ))),
        }
    }
}

/// Where a read of the log begins.
#[derive(Debug, Clone, Copy)]
pub enum EventStart<'a> {
    /// At the oldest event that is kept.
    Oldest,
    /// After the latest event.
    Latest,
    /// After this cursor.
    After(&'a str),
}

fn format_segment_name(segment_index: u64) -> String {
    format!("{segment_index:012x}")
}

fn create_expiry_error(cursor: Cursor, cause: &str) -> StoreError {
    let message = format!(
        "the cursor {cursor} has expired, since {cause}; take the cursor of `now`, then list the matches"
    );
    ErrorCode::CursorExpired.create_error(message).into()
}

impl MatchStore {
    async fn read_log_head(&self) -> Result<Versioned<LogHead>, StoreError> {
        self.read_head_from(&self.arbiter).await
    }

    async fn read_head_from(&self, arbiter: &Arbiter) -> Result<Versioned<LogHead>, StoreError> {
        let head = read_or_default::<LogHead>(arbiter, "").await?;
        *self.log_head.lock().unwrap() = Some(head.clone());
        Ok(head)
    }

    /// Commits `transaction` together with `events`. Returns `None` if a condition of it fails.
    pub(crate) async fn commit_with_events(
        &self,
        arbiter: &Arbiter,
        transaction: RecordTransaction,
        events: &[Event],
    ) -> Result<Option<Revision>, StoreError> {
        if events.is_empty() {
            return Ok(arbiter.commit_transaction(transaction).await?);
        }
        let cached_head = self.log_head.lock().unwrap().clone();
        let mut head = match cached_head {
            Some(head) => head,
            None => self.read_head_from(arbiter).await?,
        };
        let name = format!("{:016x}", fastrand::u64(..));
        loop {
            let mut attempt = transaction.clone();
            attempt.require_revision::<LogHead>("", head.revision);
            let segment_name = format_segment_name(head.value.current_index);
            for (index, event) in events.iter().enumerate() {
                let event = StoredEvent(event.clone());
                attempt.put_record(&format!("{segment_name}/{name}{index}"), &event)?;
            }
            if let Some(revision) = arbiter.commit_transaction(attempt).await? {
                return Ok(Some(revision));
            }
            let previous_head = std::mem::replace(&mut head, self.read_head_from(arbiter).await?);
            if previous_head.revision == head.revision {
                return Ok(None);
            }
        }
    }

    async fn list_segment(
        &self,
        segment_index: u64,
        changed_since: Option<Revision>,
    ) -> Result<RecordList<StoredEvent>, StoreError> {
        let parent = Some(format_segment_name(segment_index));
        let options = ListOptions { parent, changed_since, ..ListOptions::default() };
        Ok(self.advisory_arbiter.list_records(options).await?)
    }

    /// Returns the events of a segment in their order, or only those from `first_revision` on.
    async fn read_segment(
        &self,
        segment_index: u64,
        first_revision: Option<Revision>,
    ) -> Result<PositionedEvents, StoreError> {
        let changed_since = first_revision.map(|revision| Revision(revision.0 - 1));
        let RecordList { mut records, revision: listed_revision, .. } =
            self.list_segment(segment_index, changed_since).await?;
        // A later page of the listing may have later events than an earlier one has missed.
        records.retain(|(_, event)| event.revision <= listed_revision);
        records.sort_by_key(|(_, event)| event.revision);
        let mut cursor = Cursor::from_segment_start(segment_index, Revision(0));
        let add_cursor =
            |(name, Versioned { value: StoredEvent(event), revision }): (String, _)| {
                let event_count =
                    if revision == cursor.revision { cursor.event_count + 1 } else { 1 };
                let key_hash = u64::from_str_radix(&compute_hash(&name)[..8], 16)
                    .expect("a hash is hexadecimal");
                cursor = Cursor { segment_index, revision, event_count, key_hash };
                (cursor, Event { cursor: cursor.to_string(), ..event })
            };
        Ok(records.into_iter().map(add_cursor).collect())
    }

    /// Returns the events of the current segment and of the one before it, which is never empty.
    async fn read_latest_events(&self, head: LogHead) -> Result<PositionedEvents, StoreError> {
        let mut events = Vec::new();
        for segment_index in head.current_index.saturating_sub(1)..=head.current_index {
            if segment_index >= head.first_index {
                events.extend(self.read_segment(segment_index, None).await?);
            }
        }
        Ok(events)
    }

    /// Returns the next events from `start` on. It fails with [`ErrorCode::CursorExpired`] if any may be missing.
    pub async fn read_events(&self, start: EventStart<'_>) -> Result<EventPage, StoreError> {
        loop {
            let head = self.read_log_head().await?.value;
            let next_revision = self.arbiter.get_observed_revision().get_next();
            let oldest = Cursor::from_segment_start(head.first_index, next_revision);
            let first = match start {
                EventStart::Oldest => oldest,
                EventStart::Latest => {
                    self.read_latest_events(head).await?.last().map_or(oldest, |it| it.0)
                }
                EventStart::After(text) => text.parse()?,
            };
            let page = self.read_page(first, head.current_index).await?;
            // A segment leaves the head before its keys are deleted.
            let is_deleted = first.segment_index < self.read_log_head().await?.value.first_index;
            let cause = match page {
                _ if !self.arbiter.is_current_revision(next_revision)
                    || !self.arbiter.is_current_revision(first.revision) =>
                {
                    "the arbiter has lost data"
                }
                _ if is_deleted => "later events have been deleted",
                Some(page)
                    if first.segment_index <= head.current_index
                        && (first.event_count > 0 || first.revision <= next_revision) =>
                {
                    return Ok(page);
                }
                _ => "it is from another cluster, or the arbiter has lost data",
            };
            if matches!(start, EventStart::After(_)) {
                return Err(create_expiry_error(first, cause));
            }
        }
    }

    /// Returns up to `event_count` of the latest events, the latest first.
    pub async fn list_recent_events(&self, event_count: usize) -> Result<Vec<Event>, StoreError> {
        let events = self.read_latest_events(self.read_log_head().await?.value).await?;
        Ok(events.into_iter().rev().take(event_count).map(|(_, event)| event).collect())
    }

    /// Returns the events after `first`, or `None` if the log lacks the event before that position.
    async fn read_page(
        &self,
        first: Cursor,
        last_index: u64,
    ) -> Result<Option<EventPage>, StoreError> {
        let first_revision = (first.event_count > 0).then_some(first.revision);
        let mut events = self.read_segment(first.segment_index, first_revision).await?;
        if first_revision.is_some() {
            let Some(index) = events.iter().position(|it| it.0 == first) else { return Ok(None) };
            events.drain(..=index);
        }
        let mut segment_index = first.segment_index;
        while segment_index < last_index && events.len() < PAGE_EVENT_COUNT {
            segment_index += 1;
            events.extend(self.read_segment(segment_index, None).await?);
        }
        Ok(Some(EventPage {
            cursor: events.last().map_or(first, |it| it.0).to_string(),
            events: events.into_iter().map(|(_, event)| event).collect(),
            has_more: segment_index < last_index,
        }))
    }

    /// Closes the current segment if it is full, and deletes the segments beyond `retention`. Any number of
    /// agents may call it at once.
    pub async fn trim_event_log(&self, retention: EventRetention) -> Result<(), StoreError> {
        let count_events = async |segment_index| {
            Ok::<_, StoreError>(self.list_segment(segment_index, None).await?.records.len())
        };
        loop {
            let Versioned { value: mut head, revision } = self.read_log_head().await?;
            if count_events(head.current_index).await? >= retention.segment_event_count {
                head.current_index += 1;
            } else if head.counted_index < head.current_index {
                head.event_count += count_events(head.counted_index).await? as u64;
                head.counted_index += 1;
            } else if head.has_expired_keys {
                self.delete_segment(head.first_index - 1, revision).await?;
                head.has_expired_keys = false;
            } else if head.event_count > retention.event_count
                && head.first_index < head.counted_index
            {
                let event_count = count_events(head.first_index).await? as u64;
                head.event_count = head.event_count.saturating_sub(event_count);
                (head.first_index, head.has_expired_keys) = (head.first_index + 1, true);
            } else {
                return Ok(());
            }
            self.advisory_arbiter.compare_and_swap("", revision, &head).await?;
        }
    }

    /// Deletes the keys of a segment, while the head has `head_revision`.
    async fn delete_segment(
        &self,
        segment_index: u64,
        head_revision: Revision,
    ) -> Result<(), StoreError> {
        let list = self.list_segment(segment_index, None).await?;
        for records in list.records.chunks(DELETE_BATCH_LENGTH) {
            let mut transaction = self.arbiter.begin_transaction();
            transaction.require_revision::<LogHead>("", head_revision);
            records.iter().for_each(|(name, _)| transaction.discard_record::<StoredEvent>(name));
            self.arbiter.commit_transaction(transaction).await?;
        }
        Ok(())
    }
}
