//! One lock for each match or other key, so that a stuck operation on one delays no other.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Weak};

use tokio::sync::{Mutex, OwnedMutexGuard};
use understudy_protocol::ids::MatchId;

pub(crate) type MatchLocks = KeyedLocks<MatchId>;

pub(crate) struct KeyedLocks<K> {
    /// Entries without a holder or a waiter are removed by the next call.
    locks: parking_lot::Mutex<HashMap<K, Weak<Mutex<()>>>>,
}

impl<K> Default for KeyedLocks<K> {
    fn default() -> Self {
        Self { locks: parking_lot::Mutex::default() }
    }
}

impl MatchLocks {
    pub async fn lock_match(&self, match_id: MatchId) -> OwnedMutexGuard<()> {
        self.lock_key(match_id).await
    }
}

impl<K: Eq + Hash> KeyedLocks<K> {
    pub async fn lock_key(&self, key: K) -> OwnedMutexGuard<()> {
        self.get_lock(key).lock_owned().await
    }

    fn get_lock(&self, key: K) -> Arc<Mutex<()>> {
        let mut locks = self.locks.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(&key).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(key, Arc::downgrade(&lock));
        lock
    }
}
