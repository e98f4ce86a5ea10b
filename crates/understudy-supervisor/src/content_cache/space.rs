//! The disk space of the cache: what a copy may take, and which unused entries make room.

use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use understudy_protocol::ids::ContentHash;

use super::{ContentCache, Entries, Entry};

/// The entries that no match uses take at most this fraction of the space that is still free.
const UNUSED_DIVISOR: u64 = 4;

/// A copy for which no player waits leaves this fraction of the disk to results, up to `MAX_RESERVE_BYTES`.
const RESERVE_DIVISOR: u64 = 10;
const MAX_RESERVE_BYTES: u64 = 1 << 30;

/// Keeps the entries that are used from its creation on in the cache, until it is dropped.
#[derive(Debug)]
pub struct CacheLease(#[expect(dead_code, reason = "the cache has weak references")] Arc<Instant>);

#[derive(Debug, Default)]
pub(super) struct SpaceState {
    /// Whether a copy has been refused since the latest eviction.
    has_refused_copy: AtomicBool,
    /// Oldest first. Dropped ones are removed when another is added.
    leases: Mutex<Vec<Weak<Instant>>>,
}

impl SpaceState {
    /// Returns the start of the oldest lease.
    pub fn find_lease_start(&self) -> Option<Instant> {
        let leases = self.leases.lock().expect("lock is not poisoned");
        leases.iter().find_map(Weak::upgrade).map(|start| *start)
    }
}

impl Entries {
    /// Returns the least idle time whose entries must go, so that at most `max_bytes` that are not `in_use` stay.
    fn find_eviction_age(&self, in_use: &HashSet<ContentHash>, max_bytes: u64) -> Option<Duration> {
        let mut unused: HashMap<_, _> = self
            .by_hash
            .iter()
            .map(|(hash, entry)| (hash, (entry.last_used, entry.get_disk_size())))
            .collect();
        for (tree, parts) in &self.tree_parts {
            let tree_last_used = self.by_hash.get(tree).map(|entry| entry.last_used);
            for part in parts {
                if in_use.contains(tree) {
                    unused.remove(part);
                } else if let Some((last_used, _)) = unused.get_mut(part) {
                    *last_used = tree_last_used.map_or(*last_used, |it| it.max(*last_used));
                }
            }
        }
        unused.retain(|hash, _| !in_use.contains(hash));
        let mut unused = Vec::from_iter(unused.into_values());
        unused.sort_unstable();
        let mut kept_bytes = 0;
        let (last_used, _) = unused.into_iter().rfind(|(_, size)| {
            kept_bytes += size;
            kept_bytes > max_bytes
        })?;
        Some(last_used.elapsed())
    }
}

impl ContentCache {
    /// Returns a lease for work that fills the cache before a replica names the content.
    pub fn create_lease(&self) -> CacheLease {
        let mut leases = self.space.leases.lock().expect("lock is not poisoned");
        let start = Arc::new(Instant::now());
        leases.retain(|lease| lease.strong_count() > 0);
        leases.push(Arc::downgrade(&start));
        CacheLease(start)
    }

    /// Returns the free and the total bytes of the disk.
    fn measure_disk(&self) -> io::Result<[u64; 2]> {
        let status = rustix::fs::statvfs(&self.directory)?;
        Ok([status.f_bavail, status.f_blocks].map(|count| count.saturating_mul(status.f_frsize)))
    }

    /// Fails unless the disk has room for `required_bytes`, so that a copy does not fill it in vain.
    pub fn check_free_space(&self, required_bytes: u64) -> io::Result<()> {
        self.check_space(required_bytes, |_| 0)
    }

    /// Like [`Self::check_free_space`], but the copy must also leave a reserve for results, or as much as it takes.
    pub fn check_space_beyond_reserve(&self, required_bytes: u64) -> io::Result<()> {
        self.check_space(required_bytes, |total_bytes| {
            (total_bytes / RESERVE_DIVISOR).min(MAX_RESERVE_BYTES).min(required_bytes)
        })
    }

    fn check_space(
        &self,
        required_bytes: u64,
        get_reserve_bytes: impl FnOnce(u64) -> u64,
    ) -> io::Result<()> {
        let [free_bytes, total_bytes] = self.measure_disk()?;
        let reserve_bytes = get_reserve_bytes(total_bytes);
        if required_bytes.saturating_add(reserve_bytes) <= free_bytes {
            return Ok(());
        }
        // No eviction helps a copy that exceeds the disk.
        self.space.has_refused_copy.fetch_or(required_bytes < total_bytes, Ordering::Relaxed);
        let directory = self.directory.display();
        let mut message =
            format!("{required_bytes} bytes are needed, and {directory} has {free_bytes} free");
        if reserve_bytes > 0 {
            message += &format!(", of which {reserve_bytes} are reserved for results");
        }
        Err(io::Error::new(io::ErrorKind::StorageFull, message))
    }

    /// Removes the least recently used entries that are not `in_use` and exceed their budget, and all of them
    /// if the disk `lacks_space` or a copy has been refused. An entry stays for `min_age` after its last use.
    pub fn evict_unused(
        &self,
        in_use: &HashSet<ContentHash>,
        min_age: Duration,
        lacks_space: bool,
    ) -> io::Result<()> {
        let has_refused_copy = self.space.has_refused_copy.swap(false, Ordering::Relaxed);
        let [free_bytes, _] = self.measure_disk()?;
        let max_bytes =
            if lacks_space || has_refused_copy { 0 } else { free_bytes / UNUSED_DIVISOR };
        in_use.iter().for_each(|hash| _ = self.contains_hash(hash));
        let entries = self.lock_entries();
        let total_bytes: u64 = entries.by_hash.values().map(Entry::get_disk_size).sum();
        let age = (total_bytes > max_bytes).then(|| entries.find_eviction_age(in_use, max_bytes));
        drop(entries);
        age.flatten().map_or(Ok(()), |age| self.remove_unused(in_use, age.max(min_age)))
    }
}

#[cfg(test)]
mod tests {
    use understudy_protocol::files::ContentReference;

    use super::*;
    use crate::{Progress, TreePart};

    fn insert_entry(cache: &Arc<ContentCache>, byte: u8) -> ContentReference {
        let bytes = [byte; 100];
        let hash = ContentHash(blake3::hash(&bytes).into());
        let reference = ContentReference { hash, size: 100, path: Vec::new() };
        cache.insert_bytes(&reference, &bytes, &Progress::default()).unwrap();
        reference
    }

    #[test]
    fn evicts_the_least_recently_used_entries_that_no_match_or_lease_needs() {
        let directory = tempfile::tempdir().unwrap();
        let cache = Arc::new(ContentCache::open_directory(directory.path(), 0).unwrap());
        let entries = [0, 1, 2, 3].map(|byte| insert_entry(&cache, byte));
        let [part, tree, ..] = &entries;
        cache
            .insert_tree(tree, &[TreePart { content: part.clone(), members: Vec::new() }])
            .unwrap();
        for (entry, seconds) in entries.iter().zip([4, 3, 2, 1]) {
            cache.lock_entries().by_hash.get_mut(&entry.hash).unwrap().last_used -=
                Duration::from_secs(seconds);
        }
        let list_presence =
            || entries.each_ref().map(|it| cache.lock_entries().by_hash.contains_key(&it.hash));
        let in_use = HashSet::from([tree.hash]);
        assert_eq!(cache.lock_entries().find_eviction_age(&in_use, 200), None);
        let age = cache.lock_entries().find_eviction_age(&in_use, 199).unwrap();
        assert!(age >= Duration::from_secs(2), "age = {age:?}");

        cache.evict_unused(&in_use, Duration::ZERO, false).unwrap();
        assert_eq!(list_presence(), [true; 4], "the disk has room");
        let lease = cache.create_lease();
        assert!(cache.contains_hash(&entries[3].hash));
        cache.check_free_space(cache.measure_disk().unwrap()[1] - 1).unwrap_err();
        cache.evict_unused(&in_use, Duration::ZERO, false).unwrap();
        assert_eq!(list_presence(), [true, true, false, true]);
        drop(lease);
        cache.evict_unused(&HashSet::new(), Duration::ZERO, true).unwrap();
        assert_eq!(list_presence(), [false; 4]);
    }
}
