//! The stores over which records are spread. Shard 0, the root, is the configured store. It lists the
//! other shards, so that all clients agree on them and a running fleet can add one.

mod directory;
mod table;

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, watch};
use tokio::task::JoinSet;
use understudy_protocol::ids::Revision;

pub use self::directory::CreationCondition;
pub(crate) use self::directory::{Creation, decode_pointer, encode_pointer};
use self::table::{KnownShards, ShardTable, read_root_id};
use crate::ArbiterConfig;
use crate::availability::{Availability, ShardUsage};
use crate::client::Arbiter;
use crate::content::{Content, ContentTracker};
use crate::error::ArbiterError;
use crate::guard::ClientIdentity;
use crate::request::PROBE_KEY;
use crate::store::{Call, Queue, Store};

/// The largest number of shards, including the root.
pub const MAX_SHARD_COUNT: usize = 16;

/// With this many shards, the root gets no new match while another shard answers. It serves the statuses,
/// events and listings of the whole fleet, behind which its claims took four times as long as those of the others.
const MIN_SHARD_COUNT_WITHOUT_ROOT: usize = 4;

/// The mean time between reads of the shard table.
const TABLE_POLL_INTERVAL: Duration = Duration::from_secs(5);

/// A revision that leaves this crate has the index of its shard in the bits from this one up.
const SHARD_INDEX_SHIFT: u32 = 56;

/// Returns the shard index in `revision`, and the revision within that shard.
pub(crate) fn split_revision(revision: Revision) -> (u8, Revision) {
    match revision.0 >> SHARD_INDEX_SHIFT {
        index if index < MAX_SHARD_COUNT as u64 => {
            (index as u8, Revision(revision.0 - (index << SHARD_INDEX_SHIFT)))
        }
        // No key has such a revision.
        _ => (0, revision),
    }
}

/// The inverse of [`split_revision`].
pub(crate) fn join_revision(shard_index: u8, revision: Revision) -> Revision {
    Revision(u64::from(shard_index) << SHARD_INDEX_SHIFT | revision.0)
}

/// The clients of all known shards.
pub(crate) struct Shards {
    root_config: ArbiterConfig,
    pub root: Arc<Store>,
    /// By shard index. The number of stores never decreases.
    stores: watch::Sender<Vec<Arc<Store>>>,
    /// The table of `stores[1..]`. The lock admits one update at a time, in the order of the reads.
    known_shards: Mutex<KnownShards>,
    /// By shard index. It is apart from `stores` so that reading it takes no lock.
    availabilities: [Arc<Availability>; MAX_SHARD_COUNT],
    /// By shard index.
    trackers: [Arc<ContentTracker>; MAX_SHARD_COUNT],
    pub content_changes: watch::Sender<()>,
}

impl Shards {
    pub(crate) async fn connect_root(
        config: &ArbiterConfig,
        identity: Option<ClientIdentity>,
    ) -> Result<Self, ArbiterError> {
        let availabilities = std::array::from_fn(|_| Arc::new(Availability::new()));
        let content_changes = watch::Sender::new(());
        let root_tracker = Arc::new(ContentTracker::new(identity, content_changes.clone()));
        let trackers = std::array::from_fn(|shard_index| match shard_index {
            0 => root_tracker.clone(),
            _ => Arc::new(root_tracker.create_shard_tracker()),
        });
        let root =
            Store::connect_store(config, Arc::clone(&availabilities[0]), Arc::clone(&trackers[0]));
        let root = Arc::new(root.await?);
        Ok(Self {
            root_config: config.clone(),
            stores: watch::Sender::new(vec![root.clone()]),
            root,
            known_shards: Mutex::default(),
            availabilities,
            trackers,
            content_changes,
        })
    }

    pub(crate) fn find_content(&self, shard_index: u8) -> Option<Arc<Content>> {
        self.trackers.get(usize::from(shard_index))?.get_content()
    }

    pub(crate) fn list_contents(&self) -> impl Iterator<Item = Arc<Content>> {
        self.trackers.iter().filter_map(|tracker| tracker.get_content())
    }

    pub(crate) fn count_shards(&self) -> u8 {
        self.stores.borrow().len() as u8
    }

    pub(crate) fn count_etcd_requests(&self) -> u64 {
        self.stores.borrow().iter().map(|store| store.count_etcd_requests()).sum()
    }

    /// Returns the client of a shard, and reads the shard table if the shard is new to this client.
    pub(crate) async fn get_store(
        &self,
        call: Call,
        shard_index: u8,
    ) -> Result<Arc<Store>, ArbiterError> {
        let find_store = || self.stores.borrow().get(usize::from(shard_index)).cloned();
        if let Some(store) = find_store() {
            return Ok(store);
        }
        self.update_stores(call, |shard_count| shard_count <= usize::from(shard_index)).await?;
        find_store().ok_or_else(|| {
            ArbiterError::InvalidRequest(format!("the arbiter has no shard {shard_index}"))
        })
    }

    /// Connects to the shards that are new or have new endpoints, if `is_outdated` holds for the number
    /// of known shards once earlier updates have ended.
    pub(crate) async fn update_stores(
        &self,
        call: Call,
        is_outdated: impl FnOnce(usize) -> bool,
    ) -> Result<(), ArbiterError> {
        let mut known = self.known_shards.lock().await;
        if !is_outdated(known.table.shards.len() + 1) {
            return Ok(());
        }
        let Some(stored) = ShardTable::read_table(&self.root, call).await? else { return Ok(()) };
        if known.root_id.is_none() {
            known.root_id = read_root_id(&self.root, call).await?;
        }
        let is_stale =
            self.find_content(0).is_some_and(|it| stored.revision <= it.get_loss_revision());
        for (position, entry) in
            stored.value.shards.into_iter().enumerate().take(MAX_SHARD_COUNT - 1)
        {
            if known.table.shards.get(position).is_some_and(|known| is_stale || *known == entry) {
                continue;
            }
            let (shard_index, endpoints) = (position + 1, &entry.endpoints);
            let (availability, tracker) =
                (self.availabilities[shard_index].clone(), self.trackers[shard_index].clone());
            let store = self.connect_shard(endpoints, availability, tracker).await?;
            tracing::info!(shard_index, ?endpoints, "using an arbiter shard");
            self.stores.send_modify(|stores| set_element(stores, shard_index, Arc::new(store)));
            set_element(&mut known.table.shards, position, entry);
        }
        Ok(())
    }

    /// Returns a client of the etcd cluster at `endpoints`, with the key prefix and TLS files of the root.
    async fn connect_shard(
        &self,
        endpoints: &[String],
        availability: Arc<Availability>,
        tracker: Arc<ContentTracker>,
    ) -> Result<Store, ArbiterError> {
        let mut config = self.root_config.clone();
        let ArbiterConfig::Etcd { endpoints: shard_endpoints, .. } = &mut config else {
            return Err(ArbiterError::InvalidConfig("the built-in arbiter has no shards".into()));
        };
        *shard_endpoints = endpoints.to_vec();
        Store::connect_store(&config, availability, tracker).await
    }
}

/// Each eligible shard has an equal, contiguous range of positions, and the next one takes that of one
/// that does not answer. The root is the last resort.
fn select_shard(shard_count: usize, position: f64, is_answering: impl Fn(u8) -> bool) -> u8 {
    let skipped_count = usize::from(shard_count >= MIN_SHARD_COUNT_WITHOUT_ROOT);
    let eligible_count = shard_count - skipped_count;
    let first_offset = (position * eligible_count as f64) as usize;
    let offsets = first_offset..first_offset + eligible_count;
    let mut indexes = offsets.map(|offset| (skipped_count + offset % eligible_count) as u8);
    indexes.find(|&index| is_answering(index)).unwrap_or(0)
}

/// Replaces `elements[index]`, or appends if `index` is the length.
fn set_element<T>(elements: &mut Vec<T>, index: usize, element: T) {
    match elements.get_mut(index) {
        Some(existing) => *existing = element,
        None => elements.push(element),
    }
}

impl Arbiter {
    /// Returns the number of shards that this client knows.
    pub fn count_shards(&self) -> u8 {
        self.shards.count_shards()
    }

    /// Makes [`Self::is_answering`] follow a shard closely from its next answer on, until the result is dropped.
    pub fn register_shard_usage(&self, shard_index: u8) -> ShardUsage {
        ShardUsage::new(self.shards.availabilities.get(usize::from(shard_index)).cloned())
    }

    /// Returns whether a shard has answered with a quorum within [`crate::ANSWER_VALIDITY`], or up to 1 s earlier
    /// if it has no [`ShardUsage`]. It takes no lock. [`Self::monitor_shards`] keeps it current while there are no
    /// other calls.
    pub fn is_answering(&self, shard_index: u8) -> bool {
        let availability = self.shards.availabilities.get(usize::from(shard_index));
        availability.is_some_and(|availability| !availability.get_remaining_validity().is_zero())
    }

    /// Returns the time since a shard last answered with a quorum, or `Duration::MAX` if it is not answering.
    pub fn measure_silence(&self, shard_index: u8) -> Duration {
        (self.shards.availabilities.get(usize::from(shard_index)))
            .map(|availability| availability.get_remaining_validity())
            .filter(|validity| !validity.is_zero())
            .map_or(Duration::MAX, |validity| crate::ANSWER_VALIDITY.saturating_sub(validity))
    }

    /// Returns whether a known shard has etcd's alarm `NOSPACE`, under which it answers reads and refuses
    /// registrations. It sends no request, and follows a change within the 18 s between two probes.
    pub fn has_space_alarm(&self) -> bool {
        self.shards.stores.borrow().iter().any(|store| store.has_space_alarm())
    }

    /// Tests that each known shard after the root answers a linearizable read.
    pub async fn check_added_shards(&self) -> Result<(), ArbiterError> {
        let stores = self.shards.stores.borrow().clone();
        let read_store = async |store: Arc<Store>| {
            store.read_key(Call::new(Queue::Advisory), PROBE_KEY).await.map(drop)
        };
        let reads: JoinSet<_> = stores.into_iter().skip(1).map(read_store).collect();
        reads.join_all().await.into_iter().collect()
    }

    /// Connects to every shard in the table, which gives each the identifier of the fleet of this client.
    pub async fn adopt_shards(&self) -> Result<(), ArbiterError> {
        self.shards.update_stores(Call::new(Queue::Reads), |_| true).await?;
        self.check_added_shards().await
    }

    /// Reads the shard table if `shard_index` is new to this client, so that later calls to that shard
    /// do not need the root. For a new shard it fails at once if the root has not answered lately.
    pub async fn discover_shard(&self, shard_index: u8) -> Result<(), ArbiterError> {
        let is_known = usize::from(shard_index) < self.shards.stores.borrow().len();
        if !is_known && !self.is_answering(0) {
            return Err(ArbiterError::Unavailable(format!(
                "shard 0, which has the endpoints of shard {shard_index}, does not answer"
            )));
        }
        self.shards.get_store(Call::new(Queue::Reads), shard_index).await.map(drop)
    }

    /// Adapts the batches to a fleet of `host_count` hosts, which the known shards share.
    pub fn set_host_count(&self, host_count: usize) {
        let stores = self.shards.stores.borrow();
        let client_count = host_count.div_ceil(stores.len());
        // Each host needs the only shard for any match that it receives.
        if stores.len() > 1 {
            self.shards.availabilities.iter().for_each(|it| it.set_host_count(host_count));
        }
        // The root has the statuses of all matches.
        for (index, store) in stores.iter().enumerate() {
            store.set_client_counts(
                client_count,
                if index == 0 { host_count } else { client_count },
            );
        }
    }

    /// Returns the shard for a new record at `position`, which is between 0 and 1.
    pub fn choose_shard(&self, position: f64) -> u8 {
        let shard_count = self.shards.stores.borrow().len();
        select_shard(shard_count, position, |index| self.is_answering(index))
    }

    /// Follows the shard table, and probes each shard that has no other traffic. It never returns.
    pub async fn monitor_shards(self) {
        let shards = &self.shards;
        let poll_table = async {
            loop {
                shards.root.yield_to_claims().await;
                match shards.update_stores(Call::new(Queue::Advisory), |_| true).await {
                    // The calls that need the arbiter report an outage.
                    Ok(()) | Err(ArbiterError::Unavailable(_)) => {}
                    Err(error) => tracing::warn!(%error, "cannot use the arbiter shard table"),
                }
                tokio::time::sleep(TABLE_POLL_INTERVAL.mul_f64(0.8 + 0.4 * fastrand::f64())).await;
            }
        };
        let probe_stores = async {
            let mut receiver = shards.stores.subscribe();
            loop {
                let stores = receiver.borrow_and_update().clone();
                let _probes: JoinSet<_> = stores.into_iter().map(Store::run_probes).collect();
                receiver.changed().await.expect("`shards` holds the sender");
            }
        };
        tokio::join!(poll_table, probe_stores);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selects_the_root_of_four_shards_only_if_no_other_answers() {
        let select_shards = |shard_count, answering_indexes: &[u8]| {
            [0.0, 0.5, 0.99].map(|position| {
                select_shard(shard_count, position, |index| answering_indexes.contains(&index))
            })
        };
        assert_eq!(select_shards(3, &[0, 1, 2]), [0, 1, 2]);
        assert_eq!(select_shards(4, &[0, 1, 2, 3]), [1, 2, 3]);
        assert_eq!(select_shards(4, &[0, 1, 2]), [1, 2, 1]);
        assert_eq!(select_shards(4, &[0]), [0, 0, 0]);
    }
}
