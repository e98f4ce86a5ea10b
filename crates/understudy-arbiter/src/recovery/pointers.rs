//! Makes shard 0 point to each match of an added shard, after either has lost data.
//!
//! One client scans the shard. It stores its position in shard 0 after each page, and another client continues
//! there once that has stopped. So the work grows with the records, and not with the clients.

use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use understudy_protocol::ids::Revision;
use understudy_protocol::records::{MatchRecord, StoredRecord};

use crate::client::{Arbiter, Versioned, decode_entry};
use crate::error::ArbiterError;
use crate::request::{Entry, PROBE_KEY, Scan, ScanResult, Selection};
use crate::shards::{decode_pointer, encode_pointer, split_revision};
use crate::store::{Call, Queue};

/// The bounds on the keys of the added shard and on the entries of shard 0 that one page compares.
const PAGE_KEY_COUNT: u32 = 4096;
const PAGE_ROOT_ENTRY_COUNT: u32 = 8192;

/// The bound on the pointers that one page reads singly and restores, concurrently and in about eight batches.
const PAGE_REPAIR_COUNT: usize = 500;

/// The keys of the first page, which needs no range of shard 0.
const MIN_PAGE_KEY_COUNT: u32 = PAGE_REPAIR_COUNT as u32;

/// A page whose ranges have taken less is followed by one of twice the size.
const FAST_RANGE_DURATION: Duration = Duration::from_millis(250);

/// The keys of the next page. It starts small, since a range that has timed out still occupies a slow link.
struct PageSize {
    key_count: u32,
    max_key_count: u32,
}

impl Default for PageSize {
    fn default() -> Self {
        Self { key_count: MIN_PAGE_KEY_COUNT, max_key_count: PAGE_KEY_COUNT }
    }
}

/// A scan whose position has not changed for this long has failed.
const SCAN_TIMEOUT: Duration = Duration::from_secs(5);
const SCAN_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The position of the scan of one shard. It counts only in the content of shard 0 in which it was written.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct PointerScan {
    /// The first revision after the latest data loss of the scanned shard, or 0.
    loss_revision: Revision,
    /// The first key that is not compared yet. It is absent after the last page.
    next_key: Option<String>,
    /// The random value by which the scanning client recognises its write.
    token: u64,
}

impl StoredRecord for PointerScan {
    const KEY_PREFIX: &'static str = "recovery/pointers/";
}

impl Arbiter {
    /// Returns once any client has compared all matches of a shard with their pointers since the latest data
    /// loss of it and of shard 0.
    pub async fn wait_for_restored_pointers(&self, shard_index: u8) -> Result<(), ArbiterError> {
        let (name, token) = (shard_index.to_string(), fastrand::u64(1..));
        let (mut awaited_revision, mut deadline) = (Revision(0), Instant::now());
        let (mut page_size, mut finished_page) = (PageSize::default(), None);
        loop {
            let Versioned { value: mut scan, revision } = self.read_scan(shard_index).await?;
            let Some(start) = scan.next_key.clone() else { return Ok(()) };
            if revision != awaited_revision {
                (awaited_revision, deadline) = (revision, Instant::now() + SCAN_TIMEOUT);
            }
            let root_loss_revision = self.shards.find_content(0).map(|it| it.get_loss_revision());
            let position = (root_loss_revision, scan.loss_revision, start.clone());
            if let Some((_, next_key)) = finished_page.take().filter(|(it, _)| *it == position) {
                // Another client has taken over during that page. It counts, or a slow page would never end.
                scan.next_key = next_key;
            } else if scan.token == token {
                scan.next_key =
                    self.restore_pointer_page(shard_index, start, &mut page_size).await?;
                finished_page = Some((position, scan.next_key.clone()));
            } else if scan.token != 0 && Instant::now() < deadline {
                sleep(SCAN_POLL_INTERVAL.mul_f64(0.5 + fastrand::f64())).await;
                continue;
            }
            let value = PointerScan { token, ..scan }.encode_record();
            let (call, key) = (Call::new(Queue::Background), PointerScan::format_key(&name));
            self.shards.root.write_key(call, &key, Some(revision), Some(&value)).await?;
        }
    }

    pub(super) async fn has_restored_pointers(
        &self,
        shard_index: u8,
    ) -> Result<bool, ArbiterError> {
        Ok(self.read_scan(shard_index).await?.value.next_key.is_none())
    }

    /// Returns the stored scan, or one with the token 0 at the first key if that is outdated.
    async fn read_scan(&self, shard_index: u8) -> Result<Versioned<PointerScan>, ArbiterError> {
        let call = Call::new(Queue::Reads);
        let store = self.shards.get_store(call, shard_index).await?;
        // The read shows whether the shard has lost data too.
        store.read_key(call, PROBE_KEY).await?;
        let loss_revision = store.find_content().map_or(Revision(0), |it| it.get_loss_revision());
        let key = PointerScan::format_key(&shard_index.to_string());
        let entry = self.shards.root.read_key(Call::new(Queue::Reads), &key).await?;
        let revision = entry.as_ref().map_or(Revision(0), |entry| entry.revision);
        let stored = entry.filter(|it| !it.predates_loss).as_ref().map(decode_entry::<PointerScan>);
        let next_key = Some(MatchRecord::KEY_PREFIX.into());
        let value = (stored.transpose()?.map(|stored| stored.value))
            .filter(|scan| scan.loss_revision >= loss_revision)
            .unwrap_or(PointerScan { loss_revision, next_key, token: 0 });
        Ok(Versioned { value, revision })
    }

    /// Compares the matches of all added shards with their pointers, for a restore that no agent has detected.
    /// A shard that fails does not affect the others.
    pub async fn restore_pointers(&self) -> Result<(), ArbiterError> {
        self.shards.update_stores(Call::new(Queue::Advisory), |_| true).await?;
        let scan_shard = async |shard_index| {
            let mut next_key = Some(MatchRecord::KEY_PREFIX.to_owned());
            let mut page_size = PageSize::default();
            while let Some(start) = next_key {
                next_key = self.restore_pointer_page(shard_index, start, &mut page_size).await?;
            }
            Ok(())
        };
        join_all((1..self.count_shards()).map(scan_shard)).await.into_iter().collect()
    }

    /// Returns the first key of the next page, if there is one, and adapts `size` for it.
    async fn restore_pointer_page(
        &self,
        shard_index: u8,
        start: String,
        size: &mut PageSize,
    ) -> Result<Option<String>, ArbiterError> {
        let store = self.shards.get_store(Call::new(Queue::Background), shard_index).await?;
        tokio::join!(store.yield_to_claims(), self.shards.root.yield_to_claims());
        let (selection, started_at) = (Selection::Keys { limit: size.key_count }, Instant::now());
        let page = store
            .scan_keys(Scan::create_for_prefix(MatchRecord::KEY_PREFIX, start, selection))
            .await?;
        let Some((first, last)) = page.entries.first().zip(page.entries.last()) else {
            return Ok(None);
        };
        let selection =
            Selection::Entries { limit: PAGE_ROOT_ENTRY_COUNT, changed_since: Revision(0) };
        let end = format!("{}\0", last.key);
        let scan = Scan { start: first.key.clone(), end: end.clone(), selection };
        // The range only saves the reads of single pointers. It also has the whole records of shard 0, and so can
        // be too large for one call.
        let root_page = match page.entries.len() > PAGE_REPAIR_COUNT {
            true => self.shards.root.scan_keys(scan).await.unwrap_or_else(|_| {
                size.max_key_count = MIN_PAGE_KEY_COUNT;
                ScanResult::default()
            }),
            false => ScanResult::default(),
        };
        let factor = if started_at.elapsed() < FAST_RANGE_DURATION { 2 } else { 1 };
        size.key_count = size.max_key_count.min(factor * size.key_count);
        let (keys, next_key) = find_missing_pointers(shard_index, &page.entries, &root_page);
        let names = keys.iter().map(|key| &key[MatchRecord::KEY_PREFIX.len()..]);
        try_join_all(Vec::from_iter(names.map(|name| self.restore_pointer(shard_index, name))))
            .await?;
        Ok(next_key.map(str::to_owned).or(page.has_more.then_some(end)))
    }

    /// Makes the match `name` of an added shard visible. If another shard has that name too, which only a restore
    /// causes, the record of the match that was removed first is deleted.
    pub async fn restore_pointer(&self, shard_index: u8, name: &str) -> Result<(), ArbiterError> {
        let (shards, key) = (&self.shards, MatchRecord::format_key(name));
        let create_call = || Call::new(Queue::Background);
        loop {
            let Some(entry) = shards.root.read_key(create_call(), &key).await? else {
                let pointer = encode_pointer(shard_index);
                let write =
                    shards.root.write_key(create_call(), &key, Some(Revision(0)), Some(&pointer));
                match write.await?.is_written() {
                    true => return Ok(()),
                    false => continue,
                }
            };
            if decode_pointer(&entry) == Some(shard_index) {
                return Ok(());
            }
            // Each delete succeeds only if both records existed at the second read.
            let visible = shards.read_key(create_call(), 0, &key).await?;
            let Some(hidden) = shards.read_key(create_call(), shard_index, &key).await? else {
                return Ok(());
            };
            if let Some(visible) = visible {
                let (Ok(visible), Ok(hidden)) =
                    (decode_entry::<MatchRecord>(&visible), decode_entry::<MatchRecord>(&hidden))
                else {
                    return Ok(());
                };
                if split_revision(visible.revision).0 == shard_index {
                    // Another client has written the pointer meanwhile.
                    return Ok(());
                }
                if !should_replace_visible_record(&hidden.value, &visible.value) {
                    return match hidden.value.is_active() {
                        true => Ok(()),
                        false => {
                            self.delete_superseded_record(name, &hidden, &visible.value.descriptor)
                                .await
                        }
                    };
                }
                self.delete_superseded_record(name, &visible, &hidden.value.descriptor).await?;
            }
            shards.release_pointer(create_call(), &key).await?;
        }
    }
}

/// Returns the keys of `entries` for which `root_page` has no pointer to their shard, and the first key that is not
/// compared. `root_page` begins at the first of `entries`.
fn find_missing_pointers<'a>(
    shard_index: u8,
    entries: &'a [Entry],
    root_page: &ScanResult,
) -> (Vec<&'a str>, Option<&'a str>) {
    let last_root_entry = root_page.entries.last().filter(|_| root_page.has_more);
    let mut keys = Vec::new();
    for Entry { key, .. } in entries {
        if keys.len() == PAGE_REPAIR_COUNT || last_root_entry.is_some_and(|last| *key > last.key) {
            return (keys, Some(key));
        }
        let index = root_page.entries.binary_search_by(|it| it.key.cmp(key));
        if index.ok().and_then(|it| decode_pointer(&root_page.entries[it])) != Some(shard_index) {
            keys.push(key.as_str());
        }
    }
    (keys, None)
}

/// If all agents have restarted with the restore, a record of a removed match can be active.
fn should_replace_visible_record(hidden: &MatchRecord, visible: &MatchRecord) -> bool {
    match (hidden.is_active(), visible.is_active()) {
        (true, false) if visible.is_unverified => true,
        (false, true) if hidden.is_unverified => false,
        _ => hidden.descriptor.has_priority_over(&visible.descriptor),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_entry(key: &str, value: Vec<u8>) -> Entry {
        Entry { key: key.into(), value, revision: Revision(1), predates_loss: false }
    }

    #[test]
    fn compares_only_the_keys_that_the_page_of_the_root_covers() {
        let entries = ["a", "b", "c", "d", "f"].map(|key| create_entry(key, Vec::new()));
        let root_entries =
            [("a", encode_pointer(1)), ("c", encode_pointer(2)), ("d", b"{}".into())];
        let root_entries = root_entries.map(|(key, value)| create_entry(key, value)).into();
        let mut root_page = ScanResult { entries: root_entries, ..ScanResult::default() };
        assert_eq!(
            find_missing_pointers(1, &entries, &root_page),
            (vec!["b", "c", "d", "f"], None)
        );
        root_page.has_more = true;
        assert_eq!(
            find_missing_pointers(1, &entries, &root_page),
            (vec!["b", "c", "d"], Some("f"))
        );
    }

    #[test]
    fn a_page_ends_before_the_first_repair_beyond_its_bound() {
        let keys = (0..2 * PAGE_REPAIR_COUNT).map(|index| format!("{index:04}"));
        let entries = Vec::from_iter(keys.map(|key| create_entry(&key, Vec::new())));
        let (keys, next_key) = find_missing_pointers(1, &entries, &ScanResult::default());
        assert_eq!(
            (keys.len(), next_key),
            (PAGE_REPAIR_COUNT, Some(&*entries[PAGE_REPAIR_COUNT].key))
        );
    }
}
