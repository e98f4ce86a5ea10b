//! Final files that the disk has refused, and that therefore exist only in their match process.

use std::collections::HashMap;

use tokio::sync::watch;
use understudy_protocol::ids::{MatchId, ReplicaId};
use understudy_supervisor::SnapshotPort;

type Key = (MatchId, ReplicaId);

/// It is bounded by the match processes of the host. Clones share the entries.
#[derive(Clone, Default)]
pub(crate) struct UnsavedFiles(watch::Sender<HashMap<Key, SnapshotPort>>);

/// Removes its entry when it is dropped.
pub(super) struct Registration(UnsavedFiles, Key);

impl UnsavedFiles {
    pub(super) fn register_process(&self, key: Key, snapshots: SnapshotPort) -> Registration {
        self.0.send_modify(|entries| drop(entries.insert(key, snapshots)));
        Registration(self.clone(), key)
    }

    pub(super) fn find_process(&self, key: Key) -> Option<SnapshotPort> {
        self.0.borrow().get(&key).cloned()
    }

    pub fn contains_match(&self, match_id: MatchId) -> bool {
        self.0.borrow().keys().any(|key| key.0 == match_id)
    }

    /// Ends the exports of `match_id`, which then fail.
    pub fn discard_match(&self, match_id: MatchId) {
        self.0.send_modify(|entries| entries.retain(|key, _| key.0 != match_id));
    }
}

impl Registration {
    pub async fn wait_until_discarded(&self) {
        let Self(UnsavedFiles(entries), key) = self;
        drop(entries.subscribe().wait_for(|entries| !entries.contains_key(key)).await);
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let Self(UnsavedFiles(entries), key) = self;
        entries.send_modify(|entries| drop(entries.remove(key)));
    }
}
