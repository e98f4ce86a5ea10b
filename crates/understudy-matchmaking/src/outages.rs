//! Finds the matches whose shard of the arbiter is down. It sends no request while all shards answer.

use std::collections::HashMap;

use futures_util::{StreamExt, TryStreamExt, stream};
use understudy_protocol::records::MatchRecord;

use crate::error::StoreError;
use crate::planner::UnreachableMatches;
use crate::pool::ListedSlot;
use crate::store::MatchStore;

const MAX_CONCURRENT_READ_COUNT: usize = 64;

impl MatchStore {
    /// Returns the shards after the root that have not answered lately.
    fn list_silent_shards(&self) -> Vec<u8> {
        (1..self.arbiter.count_shards()).filter(|it| !self.arbiter.is_answering(*it)).collect()
    }

    /// Returns whether the record of the match `name` is in a shard that has not answered lately.
    pub(crate) async fn is_shard_silent(&self, name: &str) -> Result<bool, StoreError> {
        let silent_shards = self.list_silent_shards();
        Ok(!silent_shards.is_empty()
            && (self.arbiter.find_shard_index::<MatchRecord>(name).await?)
                .is_some_and(|index| silent_shards.contains(&index)))
    }
}

/// What one keeper knows of the current outages.
#[derive(Default)]
pub(crate) struct ShardOutages {
    /// The shard of each match of the pool that has a record, while there is an outage.
    shard_indexes: HashMap<String, u8>,
}

impl ShardOutages {
    pub async fn find_unreachable_matches(
        &mut self,
        store: &MatchStore,
        slots: &[ListedSlot],
    ) -> Result<UnreachableMatches, StoreError> {
        let silent_shards = store.list_silent_shards();
        let slots = if silent_shards.is_empty() { &[] } else { slots };
        let (mut known_indexes, mut unknown_names) =
            (std::mem::take(&mut self.shard_indexes), Vec::new());
        for name in slots.iter().map(|it| &it.slot.match_name) {
            match known_indexes.remove_entry(name) {
                Some((name, index)) => _ = self.shard_indexes.insert(name, index),
                None => unknown_names.push(name.clone()),
            }
        }
        let read_index = |name: String| async move {
            let index = store.advisory_arbiter.find_shard_index::<MatchRecord>(&name).await?;
            Ok::<_, StoreError>(index.map(|index| (name, index)))
        };
        let mut reads =
            stream::iter(unknown_names).map(read_index).buffer_unordered(MAX_CONCURRENT_READ_COUNT);
        while let Some(entry) = reads.try_next().await? {
            self.shard_indexes.extend(entry);
        }
        let entries = self.shard_indexes.iter().filter(|(_, index)| silent_shards.contains(index));
        Ok(entries.map(|(name, _)| name.clone()).collect())
    }
}
