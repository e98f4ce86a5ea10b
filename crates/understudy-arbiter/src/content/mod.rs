//! The identity of the content of a store, and the proof that the store has lost no write.
//!
//! A store that is emptied or rolled back issues its revisions again, so a revision alone proves nothing.
//!
//! - The key `content` holds a base, which a client adds to each revision of the store.
//! - Each agent has a witness key, which it writes with its other writes. No other client writes it.
//! - Each request has a [`Guard`], which holds if `content` is unchanged and the witness is no older than its
//!   latest confirmed write. Only a request whose guard holds writes the witness, so the guard stays false in a
//!   rolled-back store, however far its revisions advance.
//! - A client whose guard fails replaces `content`, with a base above every earlier revision. That fails the
//!   guards of all other clients, also of those that have lost no write.
//!
//! So the revisions that leave this module never repeat, and each belongs to one [`Content`].

mod contact;
mod guarded_backend;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock, RwLock};
use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use understudy_protocol::ids::Revision;
use understudy_protocol::records::StoredRecord;
use understudy_protocol::time::{HostTime, WallTime};

pub(crate) use self::contact::ContactSummary;
use self::contact::{Answer, Contact};
pub(crate) use self::guarded_backend::GuardedBackend;
use crate::guard::{CONTENT_KEY, ClientIdentity, Guard, WITNESS_KEY_PREFIX};
use crate::request::{Condition, Entry};

/// The distance between the highest revision that a client knows and the next base. It covers the lost
/// revisions that the client has not seen.
const BASE_MARGIN: u64 = 1 << 32;

/// The value of [`CONTENT_KEY`].
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct ContentRecord {
    base_revision: u64,
    /// When a client found that the preceding content was lost or rolled back.
    lost_at: Option<WallTime>,
}

impl StoredRecord for ContentRecord {
    const KEY_PREFIX: &'static str = CONTENT_KEY;
}

impl ContentRecord {
    /// Returns the content that follows one which has reached `lost_revision`, or the first if that is `None`.
    /// A store issues less than one revision a microsecond, so the clock gives a higher base even to a client that
    /// knows nothing of the earlier contents.
    fn new(lost_revision: Option<u64>) -> Self {
        let now = WallTime::from(SystemTime::now());
        Self {
            base_revision: (now.0 / 1000).max(lost_revision.unwrap_or(0) + BASE_MARGIN),
            lost_at: lost_revision.map(|_| now),
        }
    }
}

/// The key of the marker with which a recovery ends; see [`crate::recovery`].
pub(crate) const COMPLETION_KEY: &str = "recovery/complete";

/// The value of [`COMPLETION_KEY`].
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct CompletionRecord {
    pub unreported_host_count: usize,
}

impl StoredRecord for CompletionRecord {
    const KEY_PREFIX: &'static str = COMPLETION_KEY;
}

/// One history of a store, within which no write is lost.
pub(crate) struct Content {
    record: ContentRecord,
    guard: Guard,
    /// The highest revision of the store in any response, without the base.
    store_revision: AtomicU64,
    loaded_at: Instant,
    contact: Mutex<Contact>,
    /// The contact with the content that this client has used before.
    earlier_contact: Option<ContactSummary>,
    /// The loss revision of that content, if it began with a data loss.
    earlier_loss_revision: Option<Revision>,
    /// The marker, and when this client learned of it, unless that was before its first request.
    completion: OnceLock<(CompletionRecord, Option<Instant>)>,
    /// What the recovery waits for, according to this client.
    pending_work: Mutex<Option<String>>,
}

impl Content {
    fn new(stored: Entry, record: ContentRecord, witness_key: Option<String>) -> Self {
        let guard = Guard {
            content_value: stored.value,
            content_revision: stored.revision,
            witness_key,
            witness_revision: AtomicU64::new(0),
        };
        Self {
            record,
            guard,
            store_revision: AtomicU64::new(stored.revision.0),
            loaded_at: Instant::now(),
            contact: Mutex::default(),
            earlier_contact: None,
            earlier_loss_revision: None,
            completion: OnceLock::new(),
            pending_work: Mutex::default(),
        }
    }

    /// Returns the contact with the lost content, if that has answered this client.
    pub(crate) fn get_earlier_contact(&self) -> Option<ContactSummary> {
        self.earlier_contact
    }

    /// Returns the loss revision of the lost content, if that began with a data loss too.
    pub(crate) fn get_earlier_loss_revision(&self) -> Option<Revision> {
        self.earlier_loss_revision
    }

    /// Returns the time since this client has learned of this content.
    pub(crate) fn get_age(&self) -> Duration {
        self.loaded_at.elapsed()
    }

    /// Notes the entry of [`COMPLETION_KEY`], unless it is from an earlier content.
    pub(crate) fn record_completion(&self, marker: &Entry, learned_at: Option<Instant>) {
        if marker.revision > self.get_loss_revision()
            && let Ok(record) = CompletionRecord::decode_record(&marker.value)
        {
            self.completion.get_or_init(|| (record, learned_at));
        }
    }

    /// Returns whether this client knows that no record is missing.
    pub(crate) fn is_complete(&self) -> bool {
        self.record.lost_at.is_none() || self.completion.get().is_some()
    }

    pub(crate) fn was_complete_at(&self, time: Instant) -> bool {
        self.record.lost_at.is_none()
            || self.completion.get().is_some_and(|(_, learned_at)| *learned_at <= Some(time))
    }

    /// Returns whether a recovery has overlapped the life of this client.
    pub(crate) fn has_recovery(&self) -> bool {
        self.record.lost_at.is_some()
            && self.completion.get().is_none_or(|(_, learned_at)| learned_at.is_some())
    }

    pub(crate) fn count_unreported_hosts(&self) -> Option<usize> {
        self.completion.get().map(|(record, _)| record.unreported_host_count)
    }

    pub(crate) fn set_pending_work(&self, description: String) {
        *self.pending_work.lock().unwrap() = Some(description);
    }

    pub(crate) fn describe_pending_work(&self) -> Option<String> {
        self.pending_work.lock().unwrap().clone()
    }

    pub(crate) fn get_loss_time(&self) -> Option<WallTime> {
        self.record.lost_at
    }

    /// Returns the highest revision that this client has seen.
    pub(crate) fn get_observed_revision(&self) -> Revision {
        self.add_base(Revision(self.store_revision.load(Ordering::Acquire)))
    }

    /// Returns whether a client of this content has reported `revision`, or one of a later content.
    pub(crate) fn contains_revision(&self, revision: Revision) -> bool {
        revision.0 > self.record.base_revision
    }

    /// Returns the revision up to which entries are from before the latest data loss, or 0 if there was none.
    pub(crate) fn get_loss_revision(&self) -> Revision {
        self.record.lost_at.map_or(Revision(0), |_| self.add_base(self.guard.content_revision))
    }

    pub(crate) fn add_base(&self, revision: Revision) -> Revision {
        Revision(self.record.base_revision + revision.0)
    }

    /// A revision of an earlier content becomes 0.
    fn subtract_base(&self, revision: Revision) -> Revision {
        Revision(revision.0.saturating_sub(self.record.base_revision))
    }

    fn encode_condition(&self, condition: &mut Condition) {
        match condition {
            Condition::Equal { revision: Revision(0), .. } => {}
            Condition::Equal { revision, .. } if !self.contains_revision(*revision) => {
                *revision = Revision(u64::MAX)
            }
            Condition::Equal { revision, .. } | Condition::AtMost { revision, .. } => {
                *revision = self.subtract_base(*revision)
            }
        }
    }

    fn decode_entry(&self, entry: &mut Entry) {
        entry.revision = self.add_base(entry.revision);
        entry.predates_loss = entry.revision <= self.get_loss_revision();
    }
}

/// What a client knows of the content of one shard. It outlives a change of the endpoints.
pub(crate) struct ContentTracker {
    identity: Option<ClientIdentity>,
    current: RwLock<Option<Arc<Content>>>,
    /// Admits one replacement of `current` at a time.
    update_lock: tokio::sync::Mutex<()>,
    /// Notified after each replacement. The shards of a client share it.
    changes: watch::Sender<()>,
    /// That of shard 0, unless this is.
    root: Option<Arc<Self>>,
}

impl ContentTracker {
    pub(crate) fn new(identity: Option<ClientIdentity>, changes: watch::Sender<()>) -> Self {
        Self {
            identity,
            current: RwLock::default(),
            update_lock: Default::default(),
            changes,
            root: None,
        }
    }

    /// Returns the tracker of a further shard of the client whose shard 0 has this one.
    pub(crate) fn create_shard_tracker(self: &Arc<Self>) -> Self {
        Self { root: Some(self.clone()), ..Self::new(self.identity.clone(), self.changes.clone()) }
    }

    /// Notes that `content` has answered a request of `sent_at`.
    fn record_answer(&self, content: &Content, sent_at: HostTime) {
        let revision = content.get_observed_revision();
        let root_revision = self.root.as_ref().map_or(revision, |root| {
            root.get_content().map_or(Revision(0), |it| it.get_observed_revision())
        });
        content.contact.lock().unwrap().record_answer(Answer { sent_at, revision, root_revision });
    }

    pub(crate) fn get_identity(&self) -> Option<&ClientIdentity> {
        self.identity.as_ref()
    }

    /// Returns `None` until the store has answered.
    pub(crate) fn get_content(&self) -> Option<Arc<Content>> {
        self.current.read().unwrap().clone()
    }

    pub(crate) fn has_witness(&self) -> bool {
        self.identity.as_ref().is_some_and(|identity| identity.host_name.is_some())
    }

    fn format_witness_key(&self) -> Option<String> {
        Some(format!("{WITNESS_KEY_PREFIX}{}", self.identity.as_ref()?.host_name.as_ref()?))
    }
}
