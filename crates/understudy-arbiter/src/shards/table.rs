//! The list of shards in the root, and the changes that an operator makes to it.

use std::cmp::Ordering;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use understudy_protocol::ids::Revision;
use understudy_protocol::records::StoredRecord;

use super::{MAX_SHARD_COUNT, set_element};
use crate::ArbiterConfig;
use crate::availability::Availability;
use crate::client::{Arbiter, Versioned, decode_entry};
use crate::content::ContentTracker;
use crate::error::ArbiterError;
use crate::etcd::{create_members, find_cluster_mismatch, find_peer_url};
use crate::request::{Outcome, Scan, Selection};
use crate::store::{Call, Queue, Store};

const TABLE_NAME: &str = "table";
const IDENTITY_NAME: &str = "identity";

/// The shards after the root.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ShardTable {
    /// Shard 1, shard 2 and so on.
    pub shards: Vec<ShardEntry>,
}

/// What a client has read of the shards, and writes again after a data loss.
#[derive(Debug, Clone, Default)]
pub(super) struct KnownShards {
    pub table: ShardTable,
    pub root_id: Option<u64>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct ShardEntry {
    store_id: u64,
    /// The client URLs of the members.
    pub endpoints: Vec<String>,
}

impl StoredRecord for ShardTable {
    const KEY_PREFIX: &'static str = "shards/";
}

impl ShardTable {
    pub(super) async fn read_table(
        root: &Store,
        call: Call,
    ) -> Result<Option<Versioned<Self>>, ArbiterError> {
        read_record(root, call, TABLE_NAME).await
    }
}

/// Marks a store as one shard of one arbiter, whatever the URLs by which it is reached.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
struct ShardIdentity {
    /// A random number.
    store_id: u64,
    /// The `store_id` of the root.
    root_id: u64,
}

impl StoredRecord for ShardIdentity {
    const KEY_PREFIX: &'static str = "shards/";
}

impl ShardIdentity {
    /// Stores `self` unless `store` has an identity, and returns the identity of `store`.
    async fn assign_identity(self, store: &Store, call: Call) -> Result<Self, ArbiterError> {
        let (key, value) = (Self::format_key(IDENTITY_NAME), self.encode_record());
        match store.write_key(call, &key, Some(Revision(0)), Some(&value)).await? {
            Outcome::Read(Some(entry)) => Ok(decode_entry(&entry)?.value),
            _ => Ok(self),
        }
    }
}

async fn read_record<T: StoredRecord>(
    store: &Store,
    call: Call,
    name: &str,
) -> Result<Option<Versioned<T>>, ArbiterError> {
    store.read_key(call, &T::format_key(name)).await?.as_ref().map(decode_entry).transpose()
}

pub(super) async fn read_root_id(root: &Store, call: Call) -> Result<Option<u64>, ArbiterError> {
    Ok(read_record::<ShardIdentity>(root, call, IDENTITY_NAME).await?.map(|it| it.value.root_id))
}

/// Stores `record` under `name`, unless `is_acceptable` holds for the stored one.
async fn repair_record<T: StoredRecord>(
    store: &Store,
    name: &str,
    record: &T,
    is_acceptable: impl Fn(&Versioned<T>) -> bool,
) -> Result<(), ArbiterError> {
    let (call, key) = (Call::new(Queue::Background), T::format_key(name));
    loop {
        let expected = match read_record(store, call, name).await? {
            Some(stored) if is_acceptable(&stored) => return Ok(()),
            stored => stored.map_or(Revision(0), |stored| stored.revision),
        };
        let outcome =
            store.write_key(call, &key, Some(expected), Some(&record.encode_record())).await?;
        if let Outcome::Written(_) = outcome {
            return Ok(());
        }
    }
}

impl Arbiter {
    /// Writes the identity of a shard again, and with that of shard 0 the shard table, as this client has known
    /// them, if a data loss has deleted them or rolled them back. It needs no other shard.
    pub async fn restore_shard_identity(&self, shard_index: u8) -> Result<(), ArbiterError> {
        let KnownShards { table, root_id } = self.shards.known_shards.lock().await.clone();
        let Some(root_id) = root_id else { return Ok(()) };
        let is_acceptable = |stored: &Versioned<ShardTable>| match stored
            .value
            .shards
            .len()
            .cmp(&table.shards.len())
        {
            Ordering::Equal => stored.value == table || !self.predates_data_loss(stored.revision),
            ordering => ordering.is_gt(),
        };
        let mut store_ids =
            std::iter::once(root_id).chain(table.shards.iter().map(|it| it.store_id));
        let Some(store_id) = store_ids.nth(shard_index.into()) else { return Ok(()) };
        let store = self.shards.get_store(Call::new(Queue::Background), shard_index).await?;
        let identity = ShardIdentity { store_id, root_id };
        // An agent that has started since the loss has given the root another identity.
        let is_kept = |it: &Versioned<_>| shard_index != 0 || it.value == identity;
        repair_record(&store, IDENTITY_NAME, &identity, is_kept).await?;
        if shard_index == 0 {
            repair_record(&store, TABLE_NAME, &table, is_acceptable).await?;
        }
        Ok(())
    }

    /// Returns the client URLs of the members of each shard, by index. The built-in arbiter has none.
    pub async fn list_shards(&self) -> Result<Vec<Vec<String>>, ArbiterError> {
        let call = Call::new(Queue::Reads);
        let table = ShardTable::read_table(&self.shards.root, call).await?;
        let entries = table.into_iter().flat_map(|table| table.value.shards);
        let mut shards: Vec<_> = entries.map(|entry| entry.endpoints).collect();
        if let ArbiterConfig::Etcd { endpoints, .. } = &self.shards.root_config {
            shards.insert(0, endpoints.clone());
        }
        Ok(shards)
    }

    /// Returns the number by which added shards name the root, and stores a random one if it has none.
    /// Each agent calls it, so that a backup of the root has the number even before the first shard is added.
    pub async fn assign_root_identity(&self) -> Result<u64, ArbiterError> {
        let (root, create_call) = (&self.shards.root, || Call::new(Queue::Background));
        if let Some(root_id) = read_root_id(root, create_call()).await? {
            return Ok(root_id);
        }
        let root_id = fastrand::u64(..);
        let identity = ShardIdentity { store_id: root_id, root_id };
        Ok(identity.assign_identity(root, create_call()).await?.root_id)
    }

    /// Makes the etcd cluster at `endpoints` a shard, and returns its index. If it already is a shard
    /// other than the root, its endpoints are replaced. Otherwise it must have no key with the prefix,
    /// or be an added shard of the fleet of this client.
    pub async fn add_shard(&self, endpoints: &[String]) -> Result<u8, ArbiterError> {
        let reject_shard = |cause: &str| {
            let endpoints = endpoints.join(",");
            Err(ArbiterError::InvalidRequest(format!("the etcd cluster at {endpoints} {cause}")))
        };
        let create_call = || Call::new(Queue::Background);
        let root = &self.shards.root;
        let tracker = Arc::new(ContentTracker::new(None, Default::default()));
        let store =
            self.shards.connect_shard(endpoints, Arc::new(Availability::new()), tracker).await?;
        if let ArbiterConfig::Etcd { tls, .. } = &self.shards.root_config {
            let members = create_members(endpoints, tls.as_ref()).await?;
            let (mismatch, peer_url) =
                tokio::join!(find_cluster_mismatch(&members), find_peer_url(&members));
            if let Some([first, second]) = mismatch {
                return Err(ArbiterError::InvalidRequest(format!(
                    "{first} and {second} belong to different etcd clusters"
                )));
            }
            if let Some(url) = peer_url {
                return Err(ArbiterError::InvalidRequest(format!(
                    "{url} is the peer URL of an etcd member; expected its client URL"
                )));
            }
        }
        let (root_id, store_id) = (self.assign_root_identity().await?, fastrand::u64(..));
        let stored = read_record::<ShardIdentity>(&store, create_call(), IDENTITY_NAME).await?;
        let has_fleet_key = match self.shards.trackers[0].get_identity() {
            Some(it) => store.read_key(create_call(), &it.format_fleet_key()).await?.is_some(),
            None => false,
        };
        let identity = match stored.map(|stored| stored.value) {
            Some(identity) if identity.root_id == root_id => identity,
            // Shard 0 has lost its identity while no agent ran.
            Some(ShardIdentity { store_id, root_id: lost_id })
                if has_fleet_key && store_id != lost_id =>
            {
                let identity = ShardIdentity { store_id, root_id };
                repair_record(&store, IDENTITY_NAME, &identity, |it| it.value == identity).await?;
                identity
            }
            Some(identity) => identity,
            None => {
                // A shard that has lost its identity while no agent ran is in use again.
                let table = ShardTable::read_table(root, create_call()).await?;
                let entry = (table.into_iter().flat_map(|table| table.value.shards))
                    .find(|entry| entry.endpoints.iter().any(|url| endpoints.contains(url)));
                let store_id = match entry {
                    Some(entry) if has_fleet_key => entry.store_id,
                    _ if count_keys(&store).await? > 0 => {
                        return reject_shard("already has keys with this key_prefix");
                    }
                    _ => store_id,
                };
                ShardIdentity { store_id, root_id }.assign_identity(&store, create_call()).await?
            }
        };
        if identity.root_id != root_id {
            return reject_shard("is a shard of another arbiter");
        }
        if identity.store_id == root_id {
            return reject_shard("is shard 0, whose endpoints are in the configuration file");
        }
        let entry = ShardEntry { store_id: identity.store_id, endpoints: endpoints.to_vec() };
        loop {
            let stored = read_record::<ShardTable>(root, create_call(), TABLE_NAME).await?;
            let (mut table, expected) =
                stored.map(|it| (it.value, it.revision)).unwrap_or_default();
            let position =
                table.shards.iter().take_while(|it| it.store_id != entry.store_id).count();
            if position + 1 >= MAX_SHARD_COUNT {
                return reject_shard(&format!("exceeds the limit of {MAX_SHARD_COUNT} shards"));
            }
            set_element(&mut table.shards, position, entry.clone());
            let (key, value) = (ShardTable::format_key(TABLE_NAME), table.encode_record());
            let outcome = root.write_key(create_call(), &key, Some(expected), Some(&value)).await?;
            if let Outcome::Written(_) = outcome {
                return Ok(position as u8 + 1);
            }
        }
    }
}

/// Returns the number of keys with the key prefix, other than that of the content, which each client creates.
async fn count_keys(store: &Store) -> Result<u64, ArbiterError> {
    // A range cannot start at the empty key, which it would with an empty prefix.
    let scan = Scan { start: "\0".into(), end: char::MAX.into(), selection: Selection::Count };
    Ok(store.scan_keys(scan).await?.key_count.saturating_sub(1))
}
