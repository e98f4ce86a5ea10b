//! Paged listing and counting of the records of one type.

use tokio::sync::mpsc;
use tokio::task::{JoinError, JoinHandle, JoinSet};
use understudy_protocol::ids::Revision;
use understudy_protocol::records::StoredRecord;

use crate::client::{Arbiter, Versioned, decode_entry, format_checked_key};
use crate::error::ArbiterError;
use crate::request::{Entry, Scan, ScanResult, Selection};

/// The number of entries per request. etcd 3.4 walks its index to the end of the range for every
/// page, so small pages make a listing quadratic.
const PAGE_ENTRY_COUNT: usize = 8192;

/// The number of pages that wait for the consumer. The next request is sent once there is room.
const PREFETCHED_PAGE_COUNT: usize = 4;

/// The records to list. The default selects all.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ListOptions {
    /// Selects the names that start with this and a slash.
    pub parent: Option<String>,
    /// Selects names that sort after this one, bytewise.
    pub start_after: Option<String>,
    /// The largest number of records to return.
    pub limit: Option<usize>,
    /// Selects records written after this revision. Deletions are not reported, nor are changes outside
    /// shard 0.
    pub changed_since: Option<Revision>,
}

/// The result of a listing.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RecordList<T> {
    /// The names and records, in ascending order of name.
    pub records: Vec<(String, Versioned<T>)>,
    /// The last name that the listing covers, also if its record is undecodable.
    pub last_name: Option<String>,
    /// Whether `limit` excluded further records.
    pub has_more: bool,
    /// The revision of the store when the listing began. A later listing with this as
    /// `changed_since` misses no write.
    pub revision: Revision,
}

/// A page that has been read.
struct FetchedPage<T> {
    decoder: JoinHandle<Result<RecordList<T>, ArbiterError>>,
    is_last: bool,
}

/// A listing in progress, which reads and decodes ahead of its consumer. Dropping it cancels it.
pub struct RecordPages<T> {
    pages: mpsc::Receiver<Result<FetchedPage<T>, ArbiterError>>,
    is_complete: bool,
    _fetch_task: JoinSet<()>,
}

impl<T> RecordPages<T> {
    /// Returns the next page, or `None` after the last one. There is at least one page. Its
    /// `has_more` says whether any record follows it, within `limit` or not.
    pub async fn receive_page(&mut self) -> Result<Option<RecordList<T>>, ArbiterError> {
        if self.is_complete {
            return Ok(None);
        }
        let create_error = || ArbiterError::Unavailable("the listing was cancelled".into());
        let page = self.pages.recv().await.ok_or_else(create_error)??;
        self.is_complete = page.is_last;
        page.decoder.await.map_err(convert_join_error)?.map(Some)
    }
}

impl Arbiter {
    /// Lists the records of type `T`. Each page is linearizable, but the list is not a snapshot:
    /// a record that changes during the call appears in its old or its new version. A record that
    /// cannot be decoded is logged and omitted, so that it does not hide the others.
    pub async fn list_records<T: StoredRecord + Send + 'static>(
        &self,
        options: ListOptions,
    ) -> Result<RecordList<T>, ArbiterError> {
        let mut pages = self.start_listing::<T>(options);
        let mut list = pages.receive_page().await?.expect("a listing has at least one page");
        while let Some(mut page) = pages.receive_page().await? {
            list.records.append(&mut page.records);
            list.last_name = page.last_name.or(list.last_name);
            list.has_more = page.has_more;
        }
        Ok(list)
    }

    /// Starts the listing of [`Self::list_records`], for a consumer that takes one page at a time.
    pub fn start_listing<T: StoredRecord + Send + 'static>(
        &self,
        options: ListOptions,
    ) -> RecordPages<T> {
        let (sender, pages) = mpsc::channel(PREFETCHED_PAGE_COUNT);
        let (arbiter, mut fetch_task) = (self.clone(), JoinSet::new());
        fetch_task.spawn(async move {
            if let Err(error) = arbiter.fetch_pages(options, &sender).await {
                _ = sender.send(Err(error)).await;
            }
        });
        RecordPages { pages, is_complete: false, _fetch_task: fetch_task }
    }

    async fn fetch_pages<T: StoredRecord + Send + 'static>(
        &self,
        options: ListOptions,
        sender: &mpsc::Sender<Result<FetchedPage<T>, ArbiterError>>,
    ) -> Result<(), ArbiterError> {
        let mut remaining_count = options.limit.unwrap_or(usize::MAX);
        if remaining_count == 0 {
            return Err(ArbiterError::InvalidRequest("limit is 0; expected at least 1".into()));
        }
        let changed_since = options.changed_since.unwrap_or_default();
        let prefix = match &options.parent {
            Some(parent) => format_checked_key::<T>(parent)? + "/",
            None => T::KEY_PREFIX.to_owned(),
        };
        let mut start = match &options.start_after {
            Some(name) => format_checked_key::<T>(name)? + "\0",
            None => prefix.clone(),
        };
        while let Ok(permit) = sender.reserve().await {
            let limit = remaining_count.min(PAGE_ENTRY_COUNT) as u32;
            let selection = Selection::Entries { limit, changed_since };
            let page = self.scan_keys(Scan::create_for_prefix(&prefix, start, selection)).await?;
            remaining_count = remaining_count.saturating_sub(page.entries.len());
            let last_entry = page.entries.last().filter(|_| page.has_more && remaining_count > 0);
            let next_start = last_entry.map(|entry| format!("{}\0", entry.key));
            // The other shards and the decoding overlap the next request.
            let decoder = tokio::spawn(self.clone().complete_page(page));
            permit.send(Ok(FetchedPage { decoder, is_last: next_start.is_none() }));
            let Some(next_start) = next_start else { break };
            start = next_start;
        }
        Ok(())
    }

    /// Adds the records of the other shards to a `page` of shard 0, and decodes it.
    async fn complete_page<T: StoredRecord + Send + 'static>(
        self,
        page: ScanResult,
    ) -> Result<RecordList<T>, ArbiterError> {
        let ScanResult { entries, has_more, revision, .. } = page;
        let last_name = entries.last().map(extract_name::<T>);
        let entries = self.shards.follow_pointers(entries).await?;
        let decoder = tokio::task::spawn_blocking(move || decode_entries(entries));
        let records = decoder.await.map_err(convert_join_error)?;
        Ok(RecordList { records, last_name, has_more, revision })
    }

    async fn scan_keys(&self, scan: Scan) -> Result<ScanResult, ArbiterError> {
        self.yield_to_claims().await;
        self.shards.root.scan_keys(scan).await
    }

    /// Returns the number of records of type `T`, including any whose creation in another shard than 0
    /// has not finished.
    pub async fn count_records<T: StoredRecord>(&self) -> Result<u64, ArbiterError> {
        let scan =
            Scan::create_for_prefix(T::KEY_PREFIX, T::KEY_PREFIX.to_owned(), Selection::Count);
        Ok(self.scan_keys(scan).await?.key_count)
    }
}

fn extract_name<T: StoredRecord>(entry: &Entry) -> String {
    entry.key.strip_prefix(T::KEY_PREFIX).unwrap_or(&entry.key).to_owned()
}

fn convert_join_error(error: JoinError) -> ArbiterError {
    ArbiterError::Unavailable(error.to_string())
}

fn decode_entries<T: StoredRecord>(entries: Vec<Entry>) -> Vec<(String, Versioned<T>)> {
    let decode_named_entry = |entry: &Entry| {
        let record = decode_entry(entry)
            .inspect_err(|error| tracing::warn!(%error, "omitting a record from a listing"));
        Some((extract_name::<T>(entry), record.ok()?))
    };
    let mut records = Vec::with_capacity(entries.len());
    records.extend(entries.into_iter().filter_map(|entry| decode_named_entry(&entry)));
    records
}
