//! Reads, conditional updates and watches of lifecycles.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant, SystemTime};

use tokio::sync::Notify;
use tokio::time::timeout;
use understudy_arbiter::{Arbiter, RecordTransaction, Versioned};
use understudy_operator::api::{Event, Phase};
use understudy_protocol::ids::{MatchId, Revision};
use understudy_protocol::records::{MatchRecord, StoredRecord};
use understudy_protocol::time::WallTime;

use crate::announcement::{Announcement, Observation};
use crate::candidates::Candidates;
use crate::catalog::PoolCatalog;
use crate::error::StoreError;
use crate::event_log::LogHead;
use crate::lifecycle::{AllocationRecord, Lifecycle, Slot};

/// The interval between the reads of a watch that gets no notification, if the match can be allocated or the
/// read has failed.
const SHORT_WATCH_INTERVAL: Duration = Duration::from_secs(2);
const LONG_WATCH_INTERVAL: Duration = Duration::from_secs(30);

/// A client of the state in this crate. Clones share their caches and watches.
#[derive(Clone)]
pub struct MatchStore {
    /// For the calls that a request or a pool waits for.
    pub(crate) arbiter: Arbiter,
    /// For the calls whose number follows that of the matches. A large fleet paces them.
    pub(crate) advisory_arbiter: Arbiter,
    pub(crate) log_head: Arc<Mutex<Option<Versioned<LogHead>>>>,
    pub(crate) pool_catalog: Arc<Mutex<PoolCatalog>>,
    /// By pool name.
    pub(crate) candidates: Arc<Mutex<HashMap<String, Arc<Candidates>>>>,
    /// By match name. An entry without a watch is removed when the map is full.
    watches: Arc<Mutex<HashMap<String, Weak<Notify>>>>,
}

pub(crate) fn read_wall_time() -> WallTime {
    SystemTime::now().into()
}

/// Returns the stored record, or the default with revision 0.
pub(crate) async fn read_or_default<T: StoredRecord + Default>(
    arbiter: &Arbiter,
    name: &str,
) -> Result<Versioned<T>, StoreError> {
    let absent = || Versioned { value: T::default(), revision: Revision(0) };
    Ok(arbiter.get_record(name).await?.unwrap_or_else(absent))
}

pub(crate) async fn read_own_lifecycle(
    arbiter: &Arbiter,
    name: &str,
    id: MatchId,
) -> Result<Versioned<Lifecycle>, StoreError> {
    let mut stored = read_or_default::<Lifecycle>(arbiter, name).await?;
    if !stored.value.belongs_to_match(id) {
        stored.value = Lifecycle::default();
    }
    Ok(stored)
}

impl MatchStore {
    /// Creates a client. It starts no task.
    pub fn new(arbiter: &Arbiter) -> Self {
        Self {
            arbiter: arbiter.clone(),
            advisory_arbiter: arbiter.create_advisory_client(),
            log_head: Arc::default(),
            pool_catalog: Arc::default(),
            candidates: Arc::default(),
            watches: Arc::default(),
        }
    }

    /// Returns the lifecycle of a match, which is the default until it is written. The read is linearizable.
    pub async fn read_lifecycle(
        &self,
        name: &str,
        id: MatchId,
    ) -> Result<Versioned<Lifecycle>, StoreError> {
        read_own_lifecycle(&self.advisory_arbiter, name, id).await
    }

    /// Stores `next`, which is a changed copy of `current`, if that is still stored. Returns `None` otherwise,
    /// which may be the effect of an earlier transmission of this write.
    pub async fn swap_lifecycle(
        &self,
        name: &str,
        id: MatchId,
        current: &Versioned<Lifecycle>,
        next: Lifecycle,
    ) -> Result<Option<Versioned<Lifecycle>>, StoreError> {
        let transaction = self.arbiter.begin_transaction();
        if current.value.match_id != Some(id) {
            // The event `started` precedes those of the lifecycle.
            if self.announce_match(name, Observation::default()).await? != Some(id) {
                return Err(StoreError::NoMatch);
            }
            if !current.value.belongs_to_match(id) && current.revision != Revision(0) {
                self.delete_obsolete_keys(name).await?;
                return Ok(None);
            }
        }
        let next = Lifecycle { match_id: Some(id), ..next };
        self.commit_lifecycle(transaction, name, current, next).await
    }

    /// Applies `change` to the lifecycle, and again after each conflict. Nothing is written if it fails or
    /// changes nothing. It may be applied to its own result, so it must be idempotent.
    pub async fn update_lifecycle<E: From<StoreError>>(
        &self,
        name: &str,
        id: MatchId,
        mut change: impl FnMut(&mut Lifecycle) -> Result<(), E>,
    ) -> Result<Versioned<Lifecycle>, E> {
        loop {
            let current = self.read_lifecycle(name, id).await?;
            let mut next = current.value.clone();
            change(&mut next)?;
            if next == current.value {
                return Ok(current);
            }
            if let Some(stored) = self.swap_lifecycle(name, id, &current, next).await? {
                return Ok(stored);
            }
        }
    }

    /// Adds the change from `current` to `next` to `transaction`, with its slot and its event, and commits it.
    pub(crate) async fn commit_lifecycle(
        &self,
        mut transaction: RecordTransaction,
        name: &str,
        Versioned { value: current, revision }: &Versioned<Lifecycle>,
        mut next: Lifecycle,
    ) -> Result<Option<Versioned<Lifecycle>>, StoreError> {
        let now = read_wall_time();
        current.complete_change(name, &mut next, now).map_err(StoreError::Invalid)?;
        transaction.require_revision::<Lifecycle>(name, *revision);
        transaction.put_record(name, &next)?;
        delete_dependent_keys(&mut transaction, current, &next);
        if let Some(slot_name) = next.slot.as_ref().filter(|_| next.phase != current.phase) {
            let slot = Slot { match_name: name.into(), phase: next.phase, start: None };
            transaction.put_record(slot_name, &slot)?;
        }
        let event = current.find_event(&next).zip(next.match_id).map(|(kind, id)| Event {
            pool: next.origin.as_ref().map(|origin| origin.pool.clone()),
            ..Event::new(kind, name, id.to_string(), now.into())
        });
        // All programs together change their attributes far more often than their phases.
        let arbiter =
            if next.phase == current.phase { &self.advisory_arbiter } else { &self.arbiter };
        let revision = self.commit_with_events(arbiter, transaction, event.as_slice()).await?;
        self.notify_change(name);
        Ok(revision.map(|revision| Versioned { value: next, revision }))
    }

    /// Returns the lifecycle once its revision differs from `known_revision`. It waits out any failure.
    ///
    /// It reads at once after [`Self::notify_change`], every 2 s while the match is ready, and otherwise
    /// every 30 s.
    pub async fn wait_for_change(
        &self,
        name: &str,
        id: MatchId,
        known_revision: Revision,
    ) -> Versioned<Lifecycle> {
        let (watch, mut arbiter) = (self.register_watch(name), &self.advisory_arbiter);
        loop {
            let notification = watch.notified();
            let interval = match read_own_lifecycle(arbiter, name, id).await {
                Ok(stored) if stored.revision != known_revision => return stored,
                Ok(stored) if stored.value.phase != Phase::Ready => LONG_WATCH_INTERVAL,
                _ => SHORT_WATCH_INTERVAL,
            };
            let is_notified = timeout(interval, notification).await.is_ok();
            arbiter = if is_notified { &self.arbiter } else { &self.advisory_arbiter };
        }
    }

    /// Makes the watches of the match `name` in this process read its lifecycle.
    pub fn notify_change(&self, name: &str) {
        if let Some(watch) = self.watches.lock().unwrap().get(name).and_then(Weak::upgrade) {
            watch.notify_waiters();
        }
    }

    fn register_watch(&self, name: &str) -> Arc<Notify> {
        let mut watches = self.watches.lock().unwrap();
        if watches.len() == watches.capacity() {
            watches.retain(|_, watch| watch.strong_count() > 0);
        }
        let entry = watches.entry(name.into()).or_default();
        let watch = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&watch);
        watch
    }

    /// Deletes what is stored under `name` for a match whose record has been removed.
    pub async fn delete_obsolete_keys(&self, name: &str) -> Result<(), StoreError> {
        let arbiter = &self.advisory_arbiter;
        loop {
            let mut transaction = arbiter.begin_transaction();
            let (lifecycle, announcement) = tokio::try_join!(
                arbiter.get_record::<Lifecycle>(name),
                arbiter.get_record::<Announcement>(name)
            )?;
            // The record was created before both, so it is read after them.
            let read_at = Instant::now();
            let record = arbiter.get_record::<MatchRecord>(name).await?;
            let current_id = record.map(|record| record.value.descriptor.id);
            let lifecycle = lifecycle.filter(|Versioned { value, .. }| {
                value.match_id.map_or(value.slot.is_none() && current_id.is_none(), |id| {
                    Some(id) != current_id
                })
            });
            let announcement = announcement.filter(|it| Some(it.value.id) != current_id);
            let ids = [
                lifecycle.as_ref().map(|it| it.value.match_id),
                announcement.as_ref().map(|it| Some(it.value.id)),
            ];
            // During a recovery, the current match may be an earlier one of the name.
            let is_replaced =
                current_id.is_some() && arbiter.require_complete_records(read_at).is_ok();
            for id in ids.into_iter().flatten().filter(|_| !is_replaced) {
                let is_removed = match id {
                    Some(id) => arbiter.is_removal_proven(id).await?,
                    None => !arbiter.may_lack_records(),
                };
                if !is_removed {
                    return Ok(());
                }
            }
            if lifecycle.is_none() && announcement.is_none() {
                return Ok(());
            }
            if let Some(lifecycle) = &lifecycle {
                delete_lifecycle(&mut transaction, name, lifecycle);
            }
            if let Some(Versioned { revision, .. }) = announcement {
                transaction.require_revision::<Announcement>(name, revision);
                transaction.delete_record::<Announcement>(name);
            }
            if arbiter.commit_transaction(transaction).await?.is_some() {
                return Ok(());
            }
        }
    }
}

pub(crate) fn delete_lifecycle(
    transaction: &mut RecordTransaction,
    name: &str,
    stored: &Versioned<Lifecycle>,
) {
    transaction.require_revision::<Lifecycle>(name, stored.revision);
    transaction.delete_record::<Lifecycle>(name);
    delete_dependent_keys(transaction, &stored.value, &Lifecycle::default());
}

/// Deletes the slot and the allocations of `current`, unless `next` has them too.
fn delete_dependent_keys(
    transaction: &mut RecordTransaction,
    current: &Lifecycle,
    next: &Lifecycle,
) {
    if let Some(name) = current.slot.as_ref().filter(|_| current.slot != next.slot) {
        transaction.discard_record::<Slot>(name);
    }
    for name in current.list_allocations() {
        if next.list_allocations().all(|kept_name| kept_name != name) {
            transaction.delete_record::<AllocationRecord>(name);
        }
    }
}
