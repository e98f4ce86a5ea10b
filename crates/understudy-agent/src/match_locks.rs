//! One lock for each match, so that a stuck operation on one match delays no other.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use tokio::sync::{Mutex, OwnedMutexGuard};
use understudy_protocol::ids::MatchId;

#[derive(Default)]
pub(crate) struct MatchLocks {
    /// Entries without a holder or a waiter are removed by the next call.
    locks: parking_lot::Mutex<HashMap<MatchId, Weak<Mutex<()>>>>,
}

impl MatchLocks {
    pub async fn lock_match(&self, match_id: MatchId) -> OwnedMutexGuard<()> {
        self.get_lock(match_id).lock_owned().await
    }

    fn get_lock(&self, match_id: MatchId) -> Arc<Mutex<()>> {
        let mut locks = self.locks.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(&match_id).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(match_id, Arc::downgrade(&lock));
        lock
    }
}
