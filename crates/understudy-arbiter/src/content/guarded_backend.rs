//! Executes requests under the guard of the current content, and replaces a content that has lost writes.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use understudy_protocol::ids::Revision;
use understudy_protocol::records::StoredRecord;

use super::{COMPLETION_KEY, Content, ContentRecord, ContentTracker};
use crate::backend::Backend;
use crate::clock::read_host_time;
use crate::guard::CONTENT_KEY;
use crate::request::{
    Batch, BatchResult, Outcome, Rejection, Scan, ScanResult, Selection, Transaction,
};

/// A [`Backend`] whose revisions never repeat. A request that meets a data loss is executed in the next
/// content, where no condition holds that names a revision of an earlier one.
pub(crate) struct GuardedBackend {
    backend: Backend,
    pub tracker: Arc<ContentTracker>,
}

impl Deref for GuardedBackend {
    type Target = Backend;

    fn deref(&self) -> &Backend {
        &self.backend
    }
}

impl GuardedBackend {
    pub(crate) fn new(backend: Backend, tracker: Arc<ContentTracker>) -> Self {
        Self { backend, tracker }
    }

    pub(crate) async fn execute_guarded_batch(
        &self,
        batch: &Batch,
    ) -> Result<BatchResult, Rejection> {
        let execute_batch = async |content: Arc<Content>| {
            let mut batch = batch.clone();
            let conditions = batch.transactions.iter_mut().flat_map(|it| &mut it.conditions);
            conditions.for_each(|condition| content.encode_condition(condition));
            let result = self.backend.execute_batch(batch, Some(&content.guard)).await?;
            Ok(result.map(|result| (result.revision, result)))
        };
        let (content, mut result) = self.run_request(execute_batch).await?;
        for outcome in &mut result.outcomes {
            match outcome {
                Outcome::Written(revision) => *revision = content.add_base(*revision),
                Outcome::Read(entry) => entry.iter_mut().for_each(|it| content.decode_entry(it)),
            }
        }
        Ok(BatchResult { revision: content.add_base(result.revision), ..result })
    }

    pub(crate) async fn scan_guarded_keys(&self, scan: &Scan) -> Result<ScanResult, Rejection> {
        let scan_keys = async |content: Arc<Content>| {
            let mut scan = scan.clone();
            if let Selection::Entries { changed_since, .. } = &mut scan.selection {
                *changed_since = content.subtract_base(*changed_since);
            }
            let result = self.backend.scan_keys(scan, &content.guard).await?;
            Ok(result.map(|result| (result.revision, result)))
        };
        let (content, mut result) = self.run_request(scan_keys).await?;
        result.entries.iter_mut().for_each(|entry| content.decode_entry(entry));
        Ok(ScanResult { revision: content.add_base(result.revision), ..result })
    }

    /// Repeats `request` until the guard of its content holds. It yields the revision of the store and its
    /// result, or `None` if the guard has failed.
    async fn run_request<R, F: Future<Output = Result<Option<(Revision, R)>, Rejection>>>(
        &self,
        request: impl Fn(Arc<Content>) -> F,
    ) -> Result<(Arc<Content>, R), Rejection> {
        loop {
            let content = self.tracker.get_content();
            if let Some(content) = content.clone() {
                let sent_at = read_host_time();
                let reached_revision = content.store_revision.load(Ordering::Acquire);
                // The comparison also finds the loss of writes after the witness, unless the store has caught up.
                if let Some((revision, result)) = request(content.clone()).await?
                    && revision.0 >= reached_revision
                {
                    content.store_revision.fetch_max(revision.0, Ordering::AcqRel);
                    self.tracker.record_answer(&content, sent_at);
                    return Ok((content, result));
                }
                if self.is_content_intact(&content, reached_revision).await {
                    continue;
                }
            }
            self.replace_content(content.as_deref()).await?;
        }
    }

    /// Repeats a failed test of `content` in a write, since the first answer may have been a stale read.
    async fn is_content_intact(&self, content: &Content, reached_revision: u64) -> bool {
        let transactions = vec![Transaction::create_logged_read(CONTENT_KEY)];
        let batch = Batch { transactions, time_to_live: None };
        // The write of the witness takes one revision.
        let least_revision = reached_revision + u64::from(self.tracker.has_witness());
        let result = self.backend.execute_batch(batch, Some(&content.guard)).await;
        matches!(result, Ok(Some(result)) if result.revision.0 >= least_revision)
    }

    /// Finds or creates the content that follows `failed`, or the first one of this client.
    pub(crate) async fn replace_content(&self, failed: Option<&Content>) -> Result<(), Rejection> {
        let tracker = &self.tracker;
        let _update = tracker.update_lock.lock().await;
        if tracker.get_content().as_ref().map(Arc::as_ptr) != failed.map(std::ptr::from_ref) {
            return Ok(());
        }
        if failed.is_some() {
            self.backend.forget_history();
        }
        let mut content = self.settle_content(failed.map(Content::get_observed_revision)).await?;
        if let Some(failed) = failed {
            let (now, has_lost_write) = (read_host_time(), self.is_witness_lost(failed).await);
            let contact = failed.contact.lock().unwrap();
            content.earlier_contact =
                contact.summarize_contact(failed.record.base_revision, has_lost_write, now);
        }
        content.earlier_loss_revision =
            failed.filter(|it| it.get_loss_time().is_some()).map(Content::get_loss_revision);
        if content.get_loss_time().is_some()
            && let (Outcome::Read(Some(mut marker)), _) =
                self.execute_unguarded(Transaction::create_read(COMPLETION_KEY)).await?
        {
            content.decode_entry(&mut marker);
            content.record_completion(&marker, failed.map(|_| Instant::now()));
        }
        if let Some(identity) = &tracker.identity {
            let key = identity.format_fleet_key();
            // A refusal, such as under the alarm NOSPACE, must not fail reads.
            if let Err(Rejection(cause)) =
                self.execute_unguarded(create_swap(&key, Revision(0), Vec::new())).await
            {
                tracing::warn!(cause, "cannot store the identifier of the fleet in the arbiter");
            }
        }
        *tracker.current.write().unwrap() = Some(Arc::new(content));
        if failed.is_some() {
            tracing::error!(
                endpoints = self.backend.describe_endpoints(),
                "the arbiter has lost data; earlier records are unverified"
            );
            tracker.changes.send_replace(());
        }
        Ok(())
    }

    /// Returns whether the store is known to lack the latest witness that this client has written in `content`.
    async fn is_witness_lost(&self, Content { guard, .. }: &Content) -> bool {
        let Some(key) = &guard.witness_key else { return false };
        let revision = match self.execute_unguarded(Transaction::create_logged_read(key)).await {
            Ok((Outcome::Read(entry), _)) => entry.map_or(Revision(0), |it| it.revision),
            _ => return false,
        };
        revision < guard.get_witness_revision()
    }

    /// Returns the stored content. Unless it has begun with a data loss after `failed_revision`, it is
    /// replaced first.
    async fn settle_content(
        &self,
        failed_revision: Option<Revision>,
    ) -> Result<Content, Rejection> {
        loop {
            let (outcome, store_revision) =
                self.execute_unguarded(Transaction::create_read(CONTENT_KEY)).await?;
            let (mut expected, mut stored_base) = (Revision(0), 0);
            if let Outcome::Read(Some(entry)) = outcome {
                let record = ContentRecord::decode_record(&entry.value).map_err(|cause| {
                    Rejection(format!("cannot read arbiter key {CONTENT_KEY:?}: {cause}"))
                })?;
                if failed_revision
                    .is_none_or(|it| record.lost_at.is_some() && record.base_revision > it.0)
                {
                    return Ok(Content::new(entry, record, self.tracker.format_witness_key()));
                }
                (expected, stored_base) = (entry.revision, record.base_revision);
            }
            let lost_revision = failed_revision.map(|it| it.0.max(stored_base + store_revision.0));
            let value = ContentRecord::new(lost_revision).encode_record();
            self.execute_unguarded(create_swap(CONTENT_KEY, expected, value)).await?;
        }
    }

    /// Returns the outcome, and the revision of the store after it.
    async fn execute_unguarded(
        &self,
        transaction: Transaction,
    ) -> Result<(Outcome, Revision), Rejection> {
        let batch = Batch { transactions: vec![transaction], time_to_live: None };
        let result = self.backend.execute_batch(batch, None).await?;
        (result.and_then(|mut result| Some((result.outcomes.pop()?, result.revision))))
            .ok_or_else(|| Rejection("the response has no outcome".into()))
    }
}

fn create_swap(key: &str, expected: Revision, value: Vec<u8>) -> Transaction {
    Transaction::create_put(key, value).require_revision(key.to_owned(), expected)
}
