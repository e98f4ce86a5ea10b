//! The list of shards in the root, and the changes that an operator makes to it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use understudy_protocol::ids::Revision;
use understudy_protocol::records::StoredRecord;

use super::{MAX_SHARD_COUNT, set_element};
use crate::ArbiterConfig;
use crate::availability::Availability;
use crate::client::{Arbiter, Versioned, decode_entry};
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
    shards: Vec<ShardEntry>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct ShardEntry {
    store_id: u64,
    /// The client URLs of the members.
    endpoints: Vec<String>,
}

impl StoredRecord for ShardTable {
    const KEY_PREFIX: &'static str = "shards/";
}

impl ShardTable {
    /// Returns the endpoints of shard 1, of shard 2 and so on.
    pub(super) async fn read_endpoints(
        root: &Store,
        call: Call,
    ) -> Result<Vec<Vec<String>>, ArbiterError> {
        let table = read_record::<Self>(root, call, TABLE_NAME).await?;
        Ok(table.into_iter().flat_map(|it| it.value.shards).map(|it| it.endpoints).collect())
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

impl Arbiter {
    /// Returns the client URLs of the members of each shard, by index. The built-in arbiter has none.
    pub async fn list_shards(&self) -> Result<Vec<Vec<String>>, ArbiterError> {
        let call = Call::new(Queue::Reads);
        let mut shards = ShardTable::read_endpoints(&self.shards.root, call).await?;
        if let ArbiterConfig::Etcd { endpoints, .. } = &self.shards.root_config {
            shards.insert(0, endpoints.clone());
        }
        Ok(shards)
    }

    /// Returns the number by which added shards name the root, and stores a random one if it has none.
    /// Each agent calls it, so that a backup of the root has the number even before the first shard is added.
    pub async fn assign_root_identity(&self) -> Result<u64, ArbiterError> {
        let (root, create_call) = (&self.shards.root, || Call::new(Queue::Background));
        if let Some(stored) =
            read_record::<ShardIdentity>(root, create_call(), IDENTITY_NAME).await?
        {
            return Ok(stored.value.root_id);
        }
        let root_id = fastrand::u64(..);
        let identity = ShardIdentity { store_id: root_id, root_id };
        Ok(identity.assign_identity(root, create_call()).await?.root_id)
    }

    /// Makes the etcd cluster at `endpoints` a shard, and returns its index. If it already is a shard
    /// other than the root, its endpoints are replaced. Otherwise it must have no key with the prefix.
    pub async fn add_shard(&self, endpoints: &[String]) -> Result<u8, ArbiterError> {
        let reject_shard = |cause: &str| {
            let endpoints = endpoints.join(",");
            Err(ArbiterError::InvalidRequest(format!("the etcd cluster at {endpoints} {cause}")))
        };
        let create_call = || Call::new(Queue::Background);
        let root = &self.shards.root;
        let store = self.shards.connect_shard(endpoints, Arc::new(Availability::new())).await?;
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
        let identity = match stored {
            Some(stored) => stored.value,
            None if count_keys(&store).await? > 0 => {
                return reject_shard("already has keys with this key_prefix");
            }
            None => {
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

/// Returns the number of keys with the key prefix.
async fn count_keys(store: &Store) -> Result<u64, ArbiterError> {
    // A range cannot start at the empty key, which it would with an empty prefix.
    let scan = Scan { start: "\0".into(), end: char::MAX.into(), selection: Selection::Count };
    Ok(store.scan_keys(scan).await?.key_count)
}
