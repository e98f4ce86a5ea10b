//! One namespace over all shards.
//!
//! The root holds, under each key, either the record or a pointer to the shard that holds it. Whenever
//! a record exists outside the root, its pointer exists, so no two shards hold the same key:
//!
//! - A creator notes a revision of its shard, writes the pointer, and then creates the record unless
//!   the fence of the key in that shard is later than the noted revision.
//! - A client that replaces or deletes a pointer reads it, then writes that fence if the record is
//!   absent, and then changes the pointer unless it was written again.
//!
//! So a creator that is paused between its two writes cannot finish after it has lost the pointer. A restoration
//! that finds a pointer to its own shard takes it from nobody, and writes it again without the fence.
//! A pointer without a record means that the key is absent, and a listing deletes it, unless its shard is
//! recovering from a data loss: it then leads each client to that shard. Only a restore
//! leaves a record without a pointer; see [`crate::Arbiter::restore_pointers`].

use std::collections::{BTreeMap, HashMap};
use std::time::Instant;

use understudy_protocol::ids::{MatchId, Revision};

use super::{Shards, join_revision, split_revision};
use crate::error::ArbiterError;
use crate::guard::CONTENT_KEY;
use crate::removals::has_removal_since;
use crate::request::{Condition, Entry, Outcome, Scan, Selection};
use crate::store::{Call, Queue, create_write};
use crate::tombstones::format_tombstone_key;

/// The text of a pointer around its shard index. A release without shards reports the version.
const POINTER_PREFIX: &str = r#"{"version":2,"value":{"shard_index":"#;
const POINTER_SUFFIX: &str = "}}";

/// The bound on the pointers without a record that one page of a listing deletes. The next deletes more.
const MAX_RELEASED_POINTER_COUNT: usize = 64;

/// What a creation requires besides an absent key.
#[derive(Debug, Clone, Copy)]
pub struct CreationCondition {
    /// The name was not removed after [`crate::Arbiter::get_generation`] returned this.
    pub generation: u64,
    /// The shard of the record has lost no data after [`crate::Arbiter::get_shard_revision`] returned this.
    pub shard_revision: Revision,
}

/// The purpose of a creation, with its conditions.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Creation {
    Unconditional,
    /// A new match. Its name must be free in a complete arbiter.
    Start(CreationCondition),
    /// The match `id` must have no tombstone, and its shard no data loss after `shard_revision`.
    Restoration {
        id: MatchId,
        shard_revision: Revision,
    },
}

pub(crate) fn encode_pointer(shard_index: u8) -> Vec<u8> {
    format!("{POINTER_PREFIX}{shard_index}{POINTER_SUFFIX}").into_bytes()
}

/// Returns the shard index, if `entry` is a pointer.
pub(crate) fn decode_pointer(entry: &Entry) -> Option<u8> {
    let digits = entry.value.strip_prefix(POINTER_PREFIX.as_bytes())?;
    str::from_utf8(digits).ok()?.strip_suffix(POINTER_SUFFIX)?.parse().ok()
}

fn tag_entry(shard_index: u8, entry: Entry) -> Entry {
    Entry { revision: join_revision(shard_index, entry.revision), ..entry }
}

fn tag_outcome(shard_index: u8, outcome: Outcome) -> Outcome {
    match outcome {
        Outcome::Written(revision) => Outcome::Written(join_revision(shard_index, revision)),
        Outcome::Read(entry) => Outcome::Read(entry.map(|entry| tag_entry(shard_index, entry))),
    }
}

impl Shards {
    /// Reads `key` in a shard, and follows a pointer.
    pub(crate) async fn read_key(
        &self,
        call: Call,
        shard_index: u8,
        key: &str,
    ) -> Result<Option<Entry>, ArbiterError> {
        let entry = self.read_shard_key(call, shard_index, key).await?;
        self.follow_pointer(call, entry).await
    }

    /// Puts `value`, or deletes `key` if it is `None`, if `expected` is the revision of `key`.
    pub(crate) async fn replace_key(
        &self,
        call: Call,
        key: &str,
        expected: Revision,
        value: Option<&[u8]>,
    ) -> Result<Outcome, ArbiterError> {
        let (shard_index, revision) = split_revision(expected);
        let store = self.get_store(call, shard_index).await?;
        match tag_outcome(shard_index, store.write_key(call, key, Some(revision), value).await?) {
            Outcome::Read(entry) => Ok(Outcome::Read(self.follow_pointer(call, entry).await?)),
            written => Ok(written),
        }
    }

    /// Puts `value` in a shard, unless any shard holds `key`, or a condition of `purpose` fails.
    pub(crate) async fn create_key(
        &self,
        call: Call,
        shard_index: u8,
        key: &str,
        value: &[u8],
        purpose: Creation,
    ) -> Result<Outcome, ArbiterError> {
        let store = self.get_store(call, shard_index).await?;
        let pointer = encode_pointer(shard_index);
        let root_value = if shard_index == 0 { value } else { &pointer };
        let (mut expected, started_at, mut is_repeated) = (Revision(0), Instant::now(), false);
        // The key of a later content has a later revision.
        let require_content = |revision| Condition::AtMost { key: CONTENT_KEY.into(), revision };
        loop {
            let observed = store.get_observed_revision();
            // A removal that the log does not show yet deletes after this revision, which fails the write.
            let root_revision = self.root.get_observed_revision();
            let mut creation = create_write(key, Some(Revision(0)), observed, Some(value));
            let mut root_write = create_write(key, Some(expected), root_revision, Some(root_value));
            let mut record_conditions = Vec::new();
            let (shard_revision, is_removed) = match purpose {
                Creation::Unconditional => (None, false),
                Creation::Start(CreationCondition { generation, shard_revision }) => {
                    let is_removed = has_removal_since(&self.root, call, key, generation).await?;
                    self.require_complete_records(started_at)?;
                    root_write.conditions.push(require_content(root_revision));
                    (Some(shard_revision), is_removed)
                }
                Creation::Restoration { id, shard_revision } => {
                    let key = format_tombstone_key(id);
                    let is_removed = is_repeated && store.read_key(call, &key).await?.is_some();
                    record_conditions.push(Condition::Equal { key, revision: Revision(0) });
                    (Some(shard_revision), is_removed)
                }
            };
            let shard_revision = shard_revision.map(|revision| split_revision(revision).1);
            let content = store.find_content().zip(shard_revision);
            if is_removed || content.is_some_and(|(it, revision)| !it.contains_revision(revision)) {
                return Ok(Outcome::Read(self.read_key(call, 0, key).await?));
            }
            record_conditions.extend(shard_revision.map(require_content));
            let record_write = if shard_index == 0 { &mut root_write } else { &mut creation };
            record_write.conditions.append(&mut record_conditions);
            is_repeated = true;
            expected = match self.root.execute_transaction(call, root_write).await? {
                written @ Outcome::Written(_) if shard_index == 0 => return Ok(written),
                Outcome::Written(revision) => {
                    match store.execute_transaction(call, creation).await? {
                        Outcome::Read(None) => revision,
                        outcome => return Ok(tag_outcome(shard_index, outcome)),
                    }
                }
                Outcome::Read(None) => Revision(0),
                // All hosts of a match restore it at once. With fences, they would fail the creations of each other.
                Outcome::Read(Some(entry))
                    if matches!(purpose, Creation::Restoration { .. })
                        && decode_pointer(&entry) == Some(shard_index) =>
                {
                    match self.read_shard_key(call, shard_index, key).await? {
                        None => entry.revision,
                        record => return Ok(Outcome::Read(record)),
                    }
                }
                Outcome::Read(Some(entry)) => match self.fence_pointer(call, &entry).await? {
                    Some(record) => return Ok(Outcome::Read(Some(record))),
                    None => entry.revision,
                },
            };
        }
    }

    /// Deletes the pointer of `key` if it has no record. Returns whether `key` was absent.
    pub(crate) async fn release_pointer(
        &self,
        call: Call,
        key: &str,
    ) -> Result<bool, ArbiterError> {
        let Some(entry) = self.root.read_key(call, key).await? else { return Ok(true) };
        let is_absent = self.fence_pointer(call, &entry).await?.is_none();
        if is_absent {
            self.root.write_key(call, key, Some(entry.revision), None).await?;
        }
        Ok(is_absent)
    }

    /// Replaces the pointers among `entries`, which are a sorted page of the root, by their records.
    /// It reads one range from each shard that they name.
    pub(crate) async fn follow_pointers(
        &self,
        entries: Vec<Entry>,
    ) -> Result<Vec<Entry>, ArbiterError> {
        let (mut key_ranges, read_at) = (BTreeMap::new(), Instant::now());
        for entry in &entries {
            if let Some(shard_index) = decode_pointer(entry) {
                key_ranges.entry(shard_index).or_insert([&entry.key; 2])[1] = &entry.key;
            }
        }
        let scans = key_ranges.into_iter().map(async |(shard_index, [first_key, last_key])| {
            // The range holds little more than the records of the page, so it needs no limit.
            let selection = Selection::Entries { limit: u32::MAX, changed_since: Revision(0) };
            let scan = Scan { start: first_key.clone(), end: format!("{last_key}\0"), selection };
            let store = self.get_store(Call::new(Queue::Reads), shard_index).await?;
            let entries = store.scan_keys(scan).await?.entries.into_iter();
            Ok(entries.map(move |it| ((shard_index, it.key.clone()), tag_entry(shard_index, it))))
        });
        let scans: Result<_, ArbiterError> = futures_util::future::try_join_all(scans).await;
        let mut records: HashMap<_, _> = scans?.into_iter().flatten().collect();
        // A creator that crashed has left such a pointer, which makes listings depend on its shard. A
        // creator that still runs writes it again.
        let lacks_record = |entry: &&Entry| {
            decode_pointer(entry).is_some_and(|index| {
                !records.contains_key(&(index, entry.key.clone()))
                    && self.find_content(index).is_some_and(|it| it.was_complete_at(read_at))
            })
        };
        let releases = (entries.iter().filter(lacks_record).take(MAX_RELEASED_POINTER_COUNT))
            .map(|entry| self.release_pointer(Call::new(Queue::Background), &entry.key));
        for result in futures_util::future::join_all(Vec::from_iter(releases)).await {
            if let Err(error) = result {
                tracing::warn!(%error, "cannot delete a pointer that has no record");
            }
        }
        let find_record = |entry| match decode_pointer(&entry) {
            Some(shard_index) => records.remove(&(shard_index, entry.key)),
            None => Some(entry),
        };
        Ok(entries.into_iter().filter_map(find_record).collect())
    }

    async fn read_shard_key(
        &self,
        call: Call,
        shard_index: u8,
        key: &str,
    ) -> Result<Option<Entry>, ArbiterError> {
        let entry = self.get_store(call, shard_index).await?.read_key(call, key).await?;
        Ok(entry.map(|entry| tag_entry(shard_index, entry)))
    }

    async fn follow_pointer(
        &self,
        call: Call,
        entry: Option<Entry>,
    ) -> Result<Option<Entry>, ArbiterError> {
        let Some(entry) = entry else { return Ok(None) };
        match decode_pointer(&entry) {
            Some(shard_index) => self.read_shard_key(call, shard_index, &entry.key).await,
            None => Ok(Some(entry)),
        }
    }

    /// Returns the record that `entry` of the root is or points to. If there is none, no creator that
    /// wrote this revision of the pointer can still create it.
    async fn fence_pointer(
        &self,
        call: Call,
        entry: &Entry,
    ) -> Result<Option<Entry>, ArbiterError> {
        let Some(shard_index) = decode_pointer(entry) else { return Ok(Some(entry.clone())) };
        let store = self.get_store(call, shard_index).await?;
        // The delete of an absent key writes only its fence.
        match store.write_key(call, &entry.key, Some(Revision(0)), None).await? {
            Outcome::Read(Some(record)) => Ok(Some(tag_entry(shard_index, record))),
            _ => Ok(None),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::TcpStream;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::time::Duration;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;
    use tokio::task::JoinSet;
    use understudy_testing::wait_until_async;

    use super::*;
    use crate::store::format_fence_key;
    use crate::{Arbiter, ArbiterConfig, ListOptions};
    use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};
    use understudy_protocol::records::MatchRecord;

    /// Returns shards 0 and 1, and the client that has added shard 1.
    async fn start_shards() -> ([LocalEtcd; 2], Arbiter) {
        let options = LocalEtcdOptions { member_count: 1, ..LocalEtcdOptions::default() };
        let start_etcd = || LocalEtcd::start_cluster(options.clone());
        let (root, other) = tokio::try_join!(start_etcd(), start_etcd()).unwrap();
        let arbiter = Arbiter::connect_client(&root.get_config()).await.unwrap();
        arbiter.add_shard(&other.get_endpoints()).await.unwrap();
        ([root, other], arbiter)
    }

    #[tokio::test]
    async fn a_listing_deletes_a_pointer_without_a_record_and_omits_another_version() {
        let ([_root, other], arbiter) = start_shards().await;
        let entries: [(_, &[u8]); 2] =
            [("matches/a", &encode_pointer(1)), ("matches/b", br#"{"version":9,"value":0}"#)];
        for (key, value) in entries {
            let call = Call::new(Queue::Claims);
            arbiter.shards.root.write_key(call, key, None, Some(value)).await.unwrap();
        }
        let list_matches = || arbiter.list_records::<MatchRecord>(ListOptions::default());
        assert!(list_matches().await.unwrap().records.is_empty());
        other.stop_member(0).unwrap();
        assert!(list_matches().await.unwrap().records.is_empty());
    }

    #[tokio::test]
    async fn restores_missing_pointers_and_keeps_the_records_of_the_root() {
        let (_clusters, arbiter) = start_shards().await;
        let (shards, create_call) = (&arbiter.shards, || Call::new(Queue::Claims));
        let store = shards.get_store(create_call(), 1).await.unwrap();
        // These fill the first page of the scan.
        for chunk_index in 0..6 {
            let keys =
                Vec::from_iter((0..100).map(|index| format!("matches/{chunk_index}-{index}")));
            let writes =
                keys.iter().map(|key| store.write_key(create_call(), key, None, Some(b"shard")));
            futures_util::future::try_join_all(writes).await.unwrap();
        }
        for key in ["matches/a", "matches/b", "matches/c"] {
            store.write_key(create_call(), key, None, Some(b"shard")).await.unwrap();
        }
        shards.root.write_key(create_call(), "matches/b", None, Some(b"root")).await.unwrap();
        arbiter.restore_pointers().await.unwrap();
        for (name, expected) in [("a", "shard"), ("b", "root"), ("c", "shard")] {
            let entry =
                shards.read_key(create_call(), 0, &format!("matches/{name}")).await.unwrap();
            assert_eq!(entry.unwrap().value, expected.as_bytes());
        }
    }

    fn read_sent_bytes(etcd: &LocalEtcd) -> f64 {
        let url = etcd.get_endpoints().remove(0);
        let mut stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        let metrics = std::io::read_to_string(stream).unwrap();
        let name = "etcd_network_client_grpc_sent_bytes_total ";
        metrics.lines().find_map(|line| line.strip_prefix(name)).unwrap().parse().unwrap()
    }

    #[tokio::test]
    async fn restores_a_few_pointers_without_reading_the_records_between_them() {
        const RECORD_BYTES: usize = 200_000;
        let ([root, _other], arbiter) = start_shards().await;
        let (shards, create_call) = (&arbiter.shards, || Call::new(Queue::Claims));
        let store = shards.get_store(create_call(), 1).await.unwrap();
        let value = vec![b'x'; RECORD_BYTES];
        shards.root.write_key(create_call(), "matches/b", None, Some(&value)).await.unwrap();
        for key in ["matches/a", "matches/c"] {
            store.write_key(create_call(), key, None, Some(b"shard")).await.unwrap();
        }
        arbiter.restore_pointers().await.unwrap();
        assert!(shards.read_key(create_call(), 0, "matches/c").await.unwrap().is_some());
        let sent_bytes = read_sent_bytes(&root);
        assert!(sent_bytes < RECORD_BYTES as f64, "shard 0 has sent {sent_bytes} bytes");
    }

    /// Relays connections to `address`, and ends each one as soon as a reply has a run of `forbidden_byte`.
    async fn run_relay(
        listener: TcpListener,
        address: String,
        forbidden_byte: u8,
        cut_count: Arc<AtomicUsize>,
    ) {
        let mut connections = JoinSet::new();
        loop {
            let (client, address, cut_count) =
                (listener.accept().await.unwrap().0, address.clone(), cut_count.clone());
            connections.spawn(async move {
                let server = tokio::net::TcpStream::connect(address).await?;
                let ((mut requests, mut client), (mut replies, mut server)) =
                    (client.into_split(), server.into_split());
                let relay_replies = async {
                    let mut buffer = vec![0; 1 << 16];
                    while let byte_count @ 1.. = replies.read(&mut buffer).await? {
                        if buffer[..byte_count].windows(64).any(|it| it == [forbidden_byte; 64]) {
                            cut_count.fetch_add(1, Ordering::Relaxed);
                            break;
                        }
                        client.write_all(&buffer[..byte_count]).await?;
                    }
                    Ok(0)
                };
                tokio::select! {
                    result = tokio::io::copy(&mut requests, &mut server) => result,
                    result = relay_replies => result,
                }
            });
        }
    }

    #[tokio::test]
    async fn restores_the_pointers_of_a_long_page_if_the_range_of_the_root_fails() {
        let ([root, _other], arbiter) = start_shards().await;
        let (shards, create_call) = (&arbiter.shards, || Call::new(Queue::Claims));
        let store = shards.get_store(create_call(), 1).await.unwrap();
        // Only the second page, which has 600 keys, reads a range of the root.
        let keys = Vec::from_iter((0..1100).map(|index| format!("matches/{index:04}")));
        for keys in keys.chunks(100) {
            let writes =
                keys.iter().map(|key| store.write_key(create_call(), key, None, Some(b"shard")));
            futures_util::future::try_join_all(writes).await.unwrap();
        }
        shards
            .root
            .write_key(create_call(), "matches/0800-root", None, Some(&[b'x'; 4096]))
            .await
            .unwrap();

        let (listener, cut_count) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::default());
        let mut config = root.get_config();
        let ArbiterConfig::Etcd { endpoints, .. } = &mut config else { unreachable!() };
        let url = std::mem::replace(
            &mut endpoints[0],
            format!("http://{}", listener.local_addr().unwrap()),
        );
        tokio::spawn(run_relay(listener, url.replace("http://", ""), b'x', Arc::clone(&cut_count)));
        let relayed = Arbiter::connect_client(&config).await.unwrap();
        let restore_with_failed_range = async || {
            let is_restored = relayed.restore_pointers().await.is_ok();
            let has_failed_range = cut_count.load(Ordering::Relaxed) > 0;
            // A scan whose first page is slow keeps its pages short, and reads no range. Its pointers do not count.
            for key in keys.iter().filter(|_| !has_failed_range) {
                if let Some(entry) = shards.root.read_key(create_call(), key).await.unwrap() {
                    let revision = Some(entry.revision);
                    shards.root.write_key(create_call(), key, revision, None).await.unwrap();
                }
            }
            is_restored && has_failed_range
        };
        wait_until_async(restore_with_failed_range, Duration::from_secs(60)).await;
        let reads = keys.iter().map(|key| shards.root.read_key(create_call(), key));
        let entries = futures_util::future::try_join_all(reads).await.unwrap();
        assert!(entries.iter().all(|it| it.as_ref().and_then(decode_pointer) == Some(1)));
    }

    #[tokio::test]
    async fn a_restoration_renews_a_pointer_to_its_shard_and_fences_no_other_restoration() {
        let (_clusters, arbiter) = start_shards().await;
        let (shards, create_call, key) =
            (&arbiter.shards, || Call::new(Queue::Claims), "matches/a");
        let store = shards.get_store(create_call(), 1).await.unwrap();
        assert!(store.read_key(create_call(), key).await.unwrap().is_none());
        shards.root.write_key(create_call(), key, None, Some(&encode_pointer(1))).await.unwrap();
        let read_pointer =
            async || shards.root.read_key(create_call(), key).await.unwrap().unwrap();
        let first_pointer = read_pointer().await;

        let purpose =
            Creation::Restoration { id: MatchId(1), shard_revision: arbiter.get_shard_revision(1) };
        shards.create_key(create_call(), 1, key, b"first", purpose).await.unwrap();
        let outcome = shards.create_key(create_call(), 1, key, b"second", purpose).await.unwrap();
        assert!(matches!(&outcome, Outcome::Read(Some(it)) if it.value == b"first"), "{outcome:?}");
        // A client that has fenced the first pointer can no longer delete it.
        assert!(read_pointer().await.revision > first_pointer.revision);
        let fence = store.read_key(create_call(), &format_fence_key(key)).await.unwrap();
        assert!(fence.is_none(), "{fence:?}");
    }

    #[tokio::test]
    async fn an_unknown_shard_is_an_error_while_the_root_does_not_answer() {
        let ([root, _other], _) = start_shards().await;
        let arbiter = Arbiter::connect_client(&root.get_config()).await.unwrap();
        root.stop_member(0).unwrap();
        assert!(arbiter.discover_shard(0).await.is_ok());
        assert!(arbiter.discover_shard(1).await.is_err());
    }

    #[tokio::test]
    async fn refuses_a_creator_that_was_paused_after_it_wrote_its_pointer() {
        let (_clusters, arbiter) = start_shards().await;
        let (shards, create_call) = (&arbiter.shards, || Call::new(Queue::Claims));
        let store = shards.get_store(create_call(), 1).await.unwrap();

        for (key, is_replaced) in [("replaced", true), ("released", false)] {
            assert!(store.read_key(create_call(), key).await.unwrap().is_none());
            let observed = store.get_observed_revision();
            let pointer = encode_pointer(1);
            shards.root.write_key(create_call(), key, None, Some(&pointer)).await.unwrap();
            assert!(shards.read_key(create_call(), 0, key).await.unwrap().is_none());

            if is_replaced {
                let outcome = shards
                    .create_key(create_call(), 0, key, b"rival", Creation::Unconditional)
                    .await
                    .unwrap();
                assert!(matches!(outcome, Outcome::Written(_)), "{outcome:?}");
            } else {
                assert!(shards.release_pointer(create_call(), key).await.unwrap());
                assert!(shards.root.read_key(create_call(), key).await.unwrap().is_none());
            }

            let creation = create_write(key, Some(Revision(0)), observed, Some(b"paused"));
            let outcome = store.execute_transaction(create_call(), creation).await.unwrap();
            assert!(matches!(outcome, Outcome::Read(None)), "{outcome:?}");
        }
    }
}
