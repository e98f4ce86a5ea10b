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

/// A position: after the events of earlier revisions, and after `event_count` events of `revision`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Cursor {
    segment_index: u64,
    revision: Revision,
    event_count: u64,
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}-{:x}-{:x}", self.segment_index, self.revision.0, self.event_count)
    }
}

impl FromStr for Cursor {
    type Err = StoreError;

    fn from_str(text: &str) -> Result<Self, StoreError> {
        let numbers = text.splitn(3, '-').map(|part| u64::from_str_radix(part, 16).ok());
        match Vec::from_iter(numbers)[..] {
            [Some(segment_index), Some(revision @ 1..), Some(event_count)] => {
                Ok(Self { segment_index, revision: Revision(revision), event_count })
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

    /// Returns the next events from `start` on. It fails with [`ErrorCode::CursorExpired`] if any may be missing.
    pub async fn read_events(&self, start: EventStart<'_>) -> Result<EventPage, StoreError> {
        loop {
            let head = self.read_log_head().await?.value;
            let next_revision = self.arbiter.get_observed_revision().get_next();
            let (segment_index, revision, event_count) = match start {
                EventStart::Oldest => (head.first_index, Revision(1), 0),
                EventStart::Latest => (head.current_index, next_revision, 0),
                EventStart::After(text) => {
                    let Cursor { segment_index, revision, event_count } = text.parse()?;
                    (segment_index, revision, event_count)
                }
            };
            let first = Cursor { segment_index, revision, event_count };
            let page = self.read_page(first, head.current_index).await?;
            // A segment leaves the head before its keys are deleted.
            let is_deleted = first.segment_index < self.read_log_head().await?.value.first_index;
            let is_after = matches!(start, EventStart::After(_));
            let cause = if !self.arbiter.is_current_revision(next_revision)
                || (is_after && !self.arbiter.is_current_revision(first.revision))
            {
                "the arbiter has lost data"
            } else if first.segment_index > head.current_index || first.revision > next_revision {
                "it is from another cluster, or the arbiter has lost data"
            } else if is_deleted {
                "later events have been deleted"
            } else {
                return Ok(page);
            };
            if is_after {
                return Err(create_expiry_error(first, cause));
            }
        }
    }

    /// Returns up to `event_count` of the latest events, the latest first.
    pub async fn list_recent_events(&self, event_count: usize) -> Result<Vec<Event>, StoreError> {
        let head = self.read_log_head().await?.value;
        let (segment_index, mut events) = (head.current_index, Vec::new());
        for segment_index in segment_index.saturating_sub(1)..=segment_index {
            let first = Cursor { segment_index, revision: Revision(1), event_count: 0 };
            events.extend(self.read_page(first, segment_index).await?.events);
        }
        Ok(events.into_iter().rev().take(event_count).collect())
    }

    async fn read_page(&self, first: Cursor, last_index: u64) -> Result<EventPage, StoreError> {
        let (mut events, mut segment_index) = (Vec::new(), first.segment_index);
        loop {
            // A cursor can have a later revision than events of a segment that its reader did not know yet.
            let is_first = segment_index == first.segment_index;
            let changed_since = is_first.then_some(Revision(first.revision.0 - 1));
            let RecordList { mut records, revision: listed_revision, .. } =
                self.list_segment(segment_index, changed_since).await?;
            // A later page of the listing may have later events than an earlier one has missed.
            records.retain(|(_, event)| event.revision <= listed_revision);
            records.sort_by_key(|(_, event)| event.revision);
            let mut cursor = Cursor { segment_index, revision: Revision(0), event_count: 0 };
            for (_, Versioned { value: StoredEvent(event), revision }) in records {
                let event_count = if revision == cursor.revision { cursor.event_count } else { 0 };
                cursor = Cursor { segment_index, revision, event_count: event_count + 1 };
                if !is_first || revision != first.revision || cursor.event_count > first.event_count
                {
                    events.push(Event { cursor: cursor.to_string(), ..event });
                }
            }
            let has_more = segment_index < last_index;
            if !has_more {
                cursor = Cursor { revision: listed_revision.get_next(), event_count: 0, ..cursor };
            }
            if !has_more || events.len() >= PAGE_EVENT_COUNT {
                return Ok(EventPage { events, cursor: cursor.to_string(), has_more });
            }
            segment_index += 1;
        }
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
