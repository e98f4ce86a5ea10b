//! Paged listing and counting of the records of one type.

use understudy_protocol::ids::Revision;
use understudy_protocol::records::StoredRecord;

use crate::client::{Arbiter, Versioned, decode_entry, format_checked_key};
use crate::error::ArbiterError;
use crate::request::{Entry, Scan, Selection};

/// The number of entries per request. etcd 3.4 walks its index to the end of the range for every
/// page, so small pages make a listing quadratic.
const PAGE_ENTRY_COUNT: usize = 8192;

/// The records to list. The default selects all.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ListOptions {
    /// Selects names that sort after this one, bytewise.
    pub start_after: Option<String>,
    /// The largest number of records to return.
    pub limit: Option<usize>,
    /// Selects records written after this revision. Deletions are not reported.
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

impl Arbiter {
    /// Lists the records of type `T`. Each page is linearizable, but the list is not a snapshot:
    /// a record that changes during the call appears in its old or its new version. A record that
    /// cannot be decoded is logged and omitted, so that it does not hide the others.
    pub async fn list_records<T: StoredRecord + Send + 'static>(
        &self,
        options: ListOptions,
    ) -> Result<RecordList<T>, ArbiterError> {
        let mut remaining_count = options.limit.unwrap_or(usize::MAX);
        if remaining_count == 0 {
            return Err(ArbiterError::InvalidRequest("limit is 0; expected at least 1".into()));
        }
        let changed_since = options.changed_since.unwrap_or_default();
        let mut start = match &options.start_after {
            Some(name) => format_checked_key::<T>(name)? + "\0",
            None => T::KEY_PREFIX.to_owned(),
        };
        let mut first_revision = None;
        let mut decoders = Vec::new();
        let mut last_name = None;
        let (has_more, revision) = loop {
            let limit = remaining_count.min(PAGE_ENTRY_COUNT) as u32;
            let selection = Selection::Entries { limit, changed_since };
            let page = self.scan_keys(create_scan::<T>(start, selection)).await?;
            let revision = *first_revision.get_or_insert(page.revision);
            remaining_count = remaining_count.saturating_sub(page.entries.len());
            let next_start = page.entries.last().map(|entry| format!("{}\0", entry.key));
            last_name = page.entries.last().map(extract_name::<T>).or(last_name);
            // Decoding overlaps the next request, and does not stall the runtime's other tasks.
            decoders.push(tokio::task::spawn_blocking(move || decode_page::<T>(&page.entries)));
            match next_start {
                Some(next_start) if page.has_more && remaining_count > 0 => start = next_start,
                _ => break (page.has_more, revision),
            }
        };
        let mut records = Vec::new();
        for decoder in decoders {
            let page = decoder.await.map_err(|error| ArbiterError::Unavailable(error.to_string()));
            records.append(&mut page?);
        }
        Ok(RecordList { records, last_name, has_more, revision })
    }

    /// Returns the number of records of type `T`.
    pub async fn count_records<T: StoredRecord>(&self) -> Result<u64, ArbiterError> {
        let scan = create_scan::<T>(T::KEY_PREFIX.to_owned(), Selection::Count);
        Ok(self.scan_keys(scan).await?.key_count)
    }
}

/// Returns a scan from `start` to the last key of type `T`.
fn create_scan<T: StoredRecord>(start: String, selection: Selection) -> Scan {
    let stem = T::KEY_PREFIX.strip_suffix('/').expect("every KEY_PREFIX ends with a slash");
    // '0' is the character after '/'.
    Scan { start, end: format!("{stem}0"), selection }
}

fn extract_name<T: StoredRecord>(entry: &Entry) -> String {
    entry.key.strip_prefix(T::KEY_PREFIX).unwrap_or(&entry.key).to_owned()
}

fn decode_page<T: StoredRecord>(entries: &[Entry]) -> Vec<(String, Versioned<T>)> {
    let decode_named_entry = |entry: &Entry| {
        let record = decode_entry(entry)
            .inspect_err(|error| tracing::warn!(%error, "omitting a record from a listing"));
        Some((extract_name::<T>(entry), record.ok()?))
    };
    entries.iter().filter_map(decode_named_entry).collect()
}
