//! Final files that no disk has synced yet, and that therefore stay in their match process.

use std::collections::HashMap;

use tokio::sync::watch;
use understudy_protocol::ids::{MatchId, ReplicaId};
use understudy_supervisor::SnapshotPort;

type Key = (MatchId, ReplicaId);

/// An entry has the port of its process once the disk has refused the files.
type Entries = HashMap<Key, Option<SnapshotPort>>;

/// It is bounded by the match processes of the host. Clones share the entries.
#[derive(Clone, Default)]
pub(crate) struct UnsavedFiles(watch::Sender<Entries>);

/// Removes its entry when it is dropped.
pub(super) struct Registration(UnsavedFiles, Key);

fn has_entry(entries: &Entries, match_id: MatchId, is_refused: bool) -> bool {
    entries.iter().any(|(key, port)| key.0 == match_id && port.is_some() == is_refused)
}

impl UnsavedFiles {
    pub(super) fn register_export(&self, key: Key) -> Registration {
        self.0.send_modify(|entries| drop(entries.insert(key, None)));
        Registration(self.clone(), key)
    }

    /// Returns the process whose files the disk has refused.
    pub(super) fn find_process(&self, key: Key) -> Option<SnapshotPort> {
        self.0.borrow().get(&key)?.clone()
    }

    /// Returns whether a process holds files of `match_id` that the disk has refused.
    pub fn contains_match(&self, match_id: MatchId) -> bool {
        has_entry(&self.0.borrow(), match_id, true)
    }

    /// Returns whether an export of `match_id` is unfinished.
    pub(super) fn has_export(&self, match_id: MatchId) -> bool {
        self.0.borrow().keys().any(|key| key.0 == match_id)
    }

    /// Returns once each export of `match_id` has ended, or has been refused by the disk.
    pub async fn wait_for_first_attempts(&self, match_id: MatchId) {
        drop(self.0.subscribe().wait_for(|entries| !has_entry(entries, match_id, false)).await);
    }

    /// Ends the refused exports of `match_id`, which then fail.
    pub fn discard_match(&self, match_id: MatchId) {
        self.0.send_modify(|it| it.retain(|key, port| key.0 != match_id || port.is_none()));
    }
}

impl Registration {
    pub fn record_refusal(&self, snapshots: SnapshotPort) {
        let Self(UnsavedFiles(entries), key) = self;
        entries.send_modify(|entries| {
            entries.entry(*key).and_modify(|port| *port = Some(snapshots));
        });
    }

    pub fn is_refused(&self) -> bool {
        self.0.find_process(self.1).is_some()
    }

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
