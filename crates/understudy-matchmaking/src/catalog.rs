//! Changes and listings of pools, and the copy of them from which an agent repairs a data loss.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use understudy_arbiter::{ListOptions, Versioned};
use understudy_operator::api::{CreatePoolRequest, ErrorCode, PoolInfo, UpdatePoolRequest};
use understudy_protocol::ids::Revision;

use crate::error::StoreError;
use crate::lifecycle::Slot;
use crate::pool::{ListedSlot, PoolRecord};
use crate::store::{MatchStore, read_or_default, read_wall_time};

/// Concurrent creations can exceed these limits by their number.
const MAX_POOL_COUNT: usize = 256;
/// It includes the tombstones.
const MAX_RECORD_COUNT: usize = 4096;

/// The interval between listings that show deleted tombstones too.
const FULL_LISTING_INTERVAL: Duration = Duration::from_secs(600);

/// The pools that this process has seen.
#[derive(Default)]
pub(crate) struct PoolCatalog {
    /// Each with the revision at which it was read.
    pools: BTreeMap<String, Versioned<PoolRecord>>,
    /// The revision of the latest listing, and the time of the latest full one.
    position: Option<(Revision, Instant)>,
}

impl PoolCatalog {
    fn insert_pool(&mut self, name: &str, pool: Versioned<PoolRecord>) {
        let known = self.pools.get(name).filter(|it| !it.value.is_expired(read_wall_time()));
        if known.is_none_or(|known| known.value.generation <= pool.value.generation) {
            self.pools.insert(name.into(), pool);
        }
    }
}

pub(crate) fn create_missing_pool_error(name: &str) -> StoreError {
    ErrorCode::NotFound.create_error(format!("pool {name} does not exist")).into()
}

impl MatchStore {
    /// Returns a number that each later change of the pool `name` exceeds. The pool need not exist.
    pub async fn get_pool_generation(&self, name: &str) -> Result<u64, StoreError> {
        let stored = read_or_default::<PoolRecord>(&self.arbiter, name).await?;
        self.arbiter.require_fleet_records()?;
        Ok(stored.value.generation)
    }

    /// Creates a pool, unless an equal one exists. `generation` is from before the first attempt.
    pub async fn create_pool(
        &self,
        CreatePoolRequest { name, warm_count, template }: CreatePoolRequest,
        generation: Option<u64>,
    ) -> Result<(), StoreError> {
        let records =
            self.arbiter.list_records::<PoolRecord>(ListOptions::default()).await?.records;
        let others = records.iter().filter(|(other, _)| *other != name);
        if others.clone().filter(|(_, it)| it.value.is_live()).count() >= MAX_POOL_COUNT
            || others.count() >= MAX_RECORD_COUNT
        {
            return Err(StoreError::Invalid(format!(
                "a cluster has at most {MAX_POOL_COUNT} pools, and {MAX_RECORD_COUNT} with those that \
                 were removed within 24 hours"
            )));
        }
        let create_pool = |pool: &mut PoolRecord| {
            if !pool.is_live() {
                *pool =
                    PoolRecord { generation: pool.generation, warm_count, ..Default::default() };
                pool.set_template(template.clone());
            }
            if pool.warm_count == warm_count
                && pool.template.compute_hash() == template.compute_hash()
            {
                return Ok(());
            }
            let message = format!(
                "pool {name} exists with other settings; `understudy pool update` changes it"
            );
            Err(ErrorCode::NameTaken.create_error(message).into())
        };
        self.change_pool(&name, generation, create_pool).await
    }

    /// Changes the size or the template of a pool.
    pub async fn update_pool(
        &self,
        name: &str,
        request: UpdatePoolRequest,
        generation: Option<u64>,
    ) -> Result<(), StoreError> {
        let update_pool = |pool: &mut PoolRecord| {
            if !pool.is_live() {
                return Err(create_missing_pool_error(name));
            }
            pool.warm_count = request.warm_count.unwrap_or(pool.warm_count);
            request.template.iter().for_each(|template| pool.set_template(template.clone()));
            Ok(())
        };
        self.change_pool(name, generation, update_pool).await
    }

    /// Removes a pool. Its keepers then stop the matches that are not allocated.
    pub async fn remove_pool(&self, name: &str, generation: Option<u64>) -> Result<(), StoreError> {
        let generation = generation.unwrap_or(self.get_pool_generation(name).await?);
        let remove_pool = |pool: &mut PoolRecord| {
            if pool.is_live() {
                let (generation, removed_at) = (pool.generation, Some(read_wall_time()));
                *pool = PoolRecord { generation, removed_at, ..PoolRecord::default() };
            } else if generation >= pool.generation {
                return Err(create_missing_pool_error(name));
            }
            Ok(())
        };
        self.change_pool(name, Some(generation), remove_pool).await
    }

    /// Applies the `change` of an operator, which must change nothing in its own result.
    async fn change_pool(
        &self,
        name: &str,
        generation: Option<u64>,
        change: impl Fn(&mut PoolRecord) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        loop {
            let stored = read_or_default::<PoolRecord>(&self.arbiter, name).await?;
            self.arbiter.require_fleet_records()?;
            let mut next = stored.value.clone();
            change(&mut next)?;
            if next == stored.value {
                self.pool_catalog.lock().unwrap().insert_pool(name, stored);
                return Ok(());
            }
            if generation.is_some_and(|generation| generation != stored.value.generation) {
                let message = format!("another request has changed pool {name} meanwhile");
                return Err(ErrorCode::Conflict.create_error(message).into());
            }
            next.generation += 1;
            self.advisory_arbiter.compare_and_swap(name, stored.revision, &next).await?;
        }
    }

    pub(crate) async fn read_live_pool(
        &self,
        name: &str,
    ) -> Result<Option<Versioned<PoolRecord>>, StoreError> {
        Ok(self.arbiter.get_record::<PoolRecord>(name).await?.filter(|pool| pool.value.is_live()))
    }

    pub(crate) async fn list_slots(&self, pool: &str) -> Result<Vec<ListedSlot>, StoreError> {
        let options = ListOptions { parent: Some(pool.into()), ..ListOptions::default() };
        let records = self.advisory_arbiter.list_records::<Slot>(options).await?.records;
        let split_name = |(name, slot): (String, Versioned<Slot>)| {
            let mut parts = name.split('/').skip(1);
            let (template_hash, index) = (parts.next()?.into(), parts.next()?.parse().ok());
            Some(ListedSlot { template_hash, index, slot: slot.value })
        };
        Ok(records.into_iter().filter_map(split_name).collect())
    }

    /// Returns the number of unallocated matches of a pool, which may be removed.
    pub async fn count_unallocated_matches(&self, pool: &str) -> Result<usize, StoreError> {
        Ok(self.list_slots(pool).await?.len())
    }

    /// Returns the pool `name`.
    pub async fn get_pool(&self, name: &str) -> Result<PoolInfo, StoreError> {
        let (pool, slots) = tokio::try_join!(self.read_live_pool(name), self.list_slots(name))?;
        self.arbiter.require_fleet_records()?;
        let pool = pool.ok_or_else(|| create_missing_pool_error(name))?.value;
        Ok(pool.describe_pool(name, &slots, read_wall_time()))
    }

    /// Returns all pools, sorted by name.
    pub async fn list_pools(&self) -> Result<Vec<PoolInfo>, StoreError> {
        let mut pools =
            self.arbiter.list_records::<PoolRecord>(ListOptions::default()).await?.records;
        self.arbiter.require_fleet_records()?;
        pools.retain(|(_, pool)| pool.value.is_live());
        let describe_pool = |(name, pool): (String, Versioned<PoolRecord>)| async move {
            Ok(pool.value.describe_pool(&name, &self.list_slots(&name).await?, read_wall_time()))
        };
        stream::iter(pools).map(describe_pool).buffered(2).try_collect().await
    }

    /// Returns whether the latest record of the pool `name` that this process has seen is a tombstone.
    pub(crate) fn is_pool_removed(&self, name: &str) -> bool {
        self.pool_catalog.lock().unwrap().pools.get(name).is_none_or(|pool| !pool.value.is_live())
    }

    /// Reads the changes of the pools, writes again what a data loss has undone, and returns all names.
    pub(crate) async fn synchronize_catalog(&self) -> Result<Vec<String>, StoreError> {
        let arbiter = &self.advisory_arbiter;
        let position = self.pool_catalog.lock().unwrap().position;
        let position = position.filter(|(revision, listed_at)| {
            arbiter.is_current_revision(*revision) && listed_at.elapsed() < FULL_LISTING_INTERVAL
        });
        let options = ListOptions { changed_since: position.unzip().0, ..ListOptions::default() };
        let list = arbiter.list_records::<PoolRecord>(options).await?;
        let mut lost_pools = self.pool_catalog.lock().unwrap().pools.clone();
        lost_pools.retain(|_, pool| !arbiter.is_current_revision(pool.revision));
        for (name, Versioned { value: known, .. }) in lost_pools {
            let mut stored = read_or_default::<PoolRecord>(arbiter, &name).await?;
            while stored.value.generation < known.generation {
                arbiter.compare_and_swap(&name, stored.revision, &known).await?;
                stored = read_or_default(arbiter, &name).await?;
            }
            self.pool_catalog.lock().unwrap().insert_pool(&name, stored);
        }
        let mut catalog = self.pool_catalog.lock().unwrap();
        if position.is_none() {
            catalog.pools.retain(|_, pool| {
                pool.revision > list.revision || !arbiter.is_current_revision(pool.revision)
            });
        }
        list.records.into_iter().for_each(|(name, pool)| catalog.insert_pool(&name, pool));
        catalog.position = Some((list.revision, position.map_or_else(Instant::now, |it| it.1)));
        Ok(catalog.pools.keys().cloned().collect())
    }
}
