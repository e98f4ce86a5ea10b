//! The receiving side: which transfer may write to the pages that a host holds for a match.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_protocol::ids::{Epoch, MatchId, ReplicaId};
use understudy_protocol::time::HostTime;

use super::kind::TransferKind;

/// The longest interval between two staging passes of a match.
pub(crate) const MAX_REFRESH_INTERVAL: Duration = Duration::from_secs(16);

/// Staged pages that no member has refreshed for this long are dropped. Their primary has chosen another host.
const STAGED_LIFETIME: Duration = MAX_REFRESH_INTERVAL.saturating_mul(3);

/// The lifetime of the pages of a retired or discarded process, and of an abandoned transfer.
pub(crate) const UNSTAGED_LIFETIME: Duration = Duration::from_secs(5);

/// The identifier of one transfer. A copy can take several.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TransferId(pub u64);

/// A transfer, as its target sees it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncomingTransfer {
    /// The match.
    pub match_id: MatchId,
    /// The epoch of the sender.
    pub epoch: Epoch,
    /// It differs between all transfers.
    pub id: TransferId,
    /// It grows with each transfer of the sender.
    pub sequence: u64,
    /// The purpose.
    pub kind: TransferKind,
    /// The replica on the target that loads the snapshot in place. Otherwise a snapshot creates a learner.
    pub replaced: Option<ReplicaId>,
    /// Whether that replica keeps its process until a second one has loaded the whole snapshot.
    pub keeps_process: bool,
    /// Whether the target probably holds most pages.
    pub is_incremental: bool,
    /// Whether the command that starts the match may still wait for it.
    pub is_for_new_match: bool,
}

/// Why a host does not accept a transfer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The host knows this later epoch.
    #[error("the epoch of the transfer is stale: the match has reached epoch {0}")]
    StaleEpoch(Epoch),
    /// The host is being emptied, and the transfer is not a repair.
    #[error("the host is draining")]
    Draining,
    /// A later transfer of the sender has arrived first.
    #[error("another transfer is using the pages")]
    Busy,
    /// An earlier replica of the match has been told to leave. The target waits a moment before it says so.
    #[error("a former replica has not retired yet")]
    Retiring,
    /// The replica to repair does not exist, or does not follow the sender.
    #[error("the host has no follower of the sender")]
    NoFollower,
    /// The host keeps no second spares, lacks the memory or the CPU for one more, or lacks the memory for the
    /// second process of a transfer that `keeps_process`.
    #[error("the host has no room for a second spare or a second process")]
    NoCapacity,
}

#[derive(Debug)]
struct Entry<P> {
    process: P,
    /// The latest epoch of a member that has written to the process.
    epoch: Epoch,
    /// The sequence number of that transfer.
    sequence: u64,
    writer: Option<(TransferId, TransferKind)>,
    /// When the writer last advanced, or when the last one ended.
    advanced_at: HostTime,
    is_staged: bool,
}

impl<P> Entry<P> {
    fn has_urgent_writer(&self) -> bool {
        self.writer.is_some_and(|(_, kind)| !kind.is_queued())
    }
}

/// The processes of a host that hold pages and run nothing, at most one per match. The memory capacity
/// of the host bounds them.
#[derive(Debug)]
pub struct ProcessPool<P> {
    entries: BTreeMap<MatchId, Entry<P>>,
}

impl<P> Default for ProcessPool<P> {
    fn default() -> Self {
        Self { entries: BTreeMap::new() }
    }
}

impl<P> ProcessPool<P> {
    /// Returns whether the match has a process here.
    pub fn has_process(&self, match_id: MatchId) -> bool {
        self.entries.contains_key(&match_id)
    }

    /// Adds `process`, in place of an earlier one that no transfer writes to. Returns the one that is left over.
    pub fn insert_process(
        &mut self,
        now: HostTime,
        match_id: MatchId,
        epoch: Epoch,
        process: P,
    ) -> Option<P> {
        if self.entries.get(&match_id).is_some_and(|entry| entry.writer.is_some()) {
            return Some(process);
        }
        let entry =
            Entry { process, epoch, sequence: 0, writer: None, advanced_at: now, is_staged: false };
        self.entries.insert(match_id, entry).map(|entry| entry.process)
    }

    /// Gives the process of the match to `transfer`. An earlier writer is displaced.
    /// Returns `None` if there is no process.
    pub fn acquire_process(
        &mut self,
        now: HostTime,
        transfer: &IncomingTransfer,
    ) -> Result<Option<&mut P>, Refusal> {
        let Some(entry) = self.entries.get_mut(&transfer.match_id) else { return Ok(None) };
        if transfer.epoch < entry.epoch {
            return Err(Refusal::StaleEpoch(entry.epoch));
        }
        // An epoch has one sender, which has given up its earlier transfers.
        if (transfer.epoch, transfer.sequence) < (entry.epoch, entry.sequence) {
            return Err(Refusal::Busy);
        }
        (entry.epoch, entry.sequence, entry.advanced_at) = (transfer.epoch, transfer.sequence, now);
        entry.writer = Some((transfer.id, transfer.kind));
        Ok(Some(&mut entry.process))
    }

    fn find_entry(&mut self, transfer: &IncomingTransfer) -> Option<&mut Entry<P>> {
        let entry = self.entries.get_mut(&transfer.match_id)?;
        entry.writer.is_some_and(|(id, _)| id == transfer.id).then_some(entry)
    }

    /// Records that `transfer` advances, and returns its process unless it has been displaced.
    pub fn use_process(&mut self, now: HostTime, transfer: &IncomingTransfer) -> Option<&mut P> {
        let entry = self.find_entry(transfer)?;
        entry.advanced_at = now;
        Some(&mut entry.process)
    }

    /// Removes the process of `transfer`, unless that has been displaced.
    pub fn take_process(&mut self, transfer: &IncomingTransfer) -> Option<P> {
        self.find_entry(transfer)?;
        self.entries.remove(&transfer.match_id).map(|entry| entry.process)
    }

    /// Ends `transfer`, and keeps its pages. Returns its process unless it has been displaced.
    pub fn release_process(
        &mut self,
        now: HostTime,
        transfer: &IncomingTransfer,
        is_pass_complete: bool,
    ) -> Option<&mut P> {
        let entry = self.find_entry(transfer)?;
        (entry.writer, entry.advanced_at) = (None, now);
        entry.is_staged |= is_pass_complete;
        Some(&mut entry.process)
    }

    /// Removes the process at the request of the primary of `epoch`, unless another member relies on it.
    pub fn drop_pages(&mut self, match_id: MatchId, epoch: Epoch) -> Option<P> {
        self.entries.get(&match_id).filter(|it| it.epoch <= epoch && !it.has_urgent_writer())?;
        self.entries.remove(&match_id).map(|entry| entry.process)
    }

    /// Removes the process of the match if it satisfies `is_evictable`, unless players wait for it.
    pub fn evict_process(
        &mut self,
        match_id: MatchId,
        is_evictable: impl FnOnce(&P) -> bool,
    ) -> Option<P> {
        self.entries
            .get(&match_id)
            .filter(|it| !it.has_urgent_writer() && is_evictable(&it.process))?;
        self.entries.remove(&match_id).map(|entry| entry.process)
    }

    /// Returns each process that [`Self::evict_process`] may remove, with its match.
    pub fn iterate_evictable_processes(&self) -> impl Iterator<Item = (MatchId, &P)> {
        (self.entries.iter())
            .filter(|(_, entry)| !entry.has_urgent_writer())
            .map(|(match_id, entry)| (*match_id, &entry.process))
    }

    /// Removes the processes that have expired, or on a draining host all that no repair writes to.
    pub fn remove_expired(&mut self, now: HostTime, is_draining: bool) -> Vec<P> {
        let is_expired = |_: &MatchId, entry: &mut Entry<P>| {
            let lifetime = if entry.is_staged { STAGED_LIFETIME } else { UNSTAGED_LIFETIME };
            (entry.writer.is_none() && now - entry.advanced_at >= lifetime)
                || (is_draining && !entry.has_urgent_writer())
        };
        self.entries.extract_if(.., is_expired).map(|(_, entry)| entry.process).collect()
    }

    /// Returns each process with its match and the latest epoch of a writer.
    pub fn iterate_processes(&mut self) -> impl Iterator<Item = (MatchId, Epoch, &mut P)> {
        self.entries
            .iter_mut()
            .map(|(match_id, entry)| (*match_id, entry.epoch, &mut entry.process))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use TransferKind::{Background, Foreground, Staging};

    const MATCH_ID: MatchId = MatchId(1);

    fn create_transfer(id: u64, epoch: u64, kind: TransferKind) -> IncomingTransfer {
        let (epoch, id) = (Epoch(epoch), TransferId(id));
        IncomingTransfer {
            match_id: MATCH_ID,
            epoch,
            id,
            kind,
            replaced: None,
            keeps_process: false,
            is_incremental: false,
            sequence: id.0,
            is_for_new_match: false,
        }
    }

    fn create_pool(writer: &IncomingTransfer) -> ProcessPool<()> {
        let mut pool = ProcessPool::default();
        pool.insert_process(HostTime(0), MATCH_ID, Epoch(1), ());
        assert_eq!(pool.acquire_process(HostTime(0), writer), Ok(Some(&mut ())));
        pool
    }

    #[test]
    fn only_a_later_transfer_takes_the_pages() {
        let cases = [
            (1, 2, Some(Refusal::Busy)),
            (3, 2, None),
            (1, 3, None),
            (3, 1, Some(Refusal::StaleEpoch(Epoch(2)))),
        ];
        for (sequence, epoch, expected) in cases {
            let (first, second) =
                (create_transfer(2, 2, Foreground), create_transfer(sequence, epoch, Background));
            let (mut pool, now) = (create_pool(&first), HostTime(0));
            assert_eq!(pool.acquire_process(now, &second).err(), expected);
            assert_eq!(pool.use_process(now, &first).is_some(), expected.is_some());
            assert_eq!(pool.take_process(&second).is_some(), expected.is_none());
        }
    }

    #[test]
    fn pages_expire_only_without_a_writer_and_later_if_they_are_staged() {
        for (is_staged, lifetime) in [(false, UNSTAGED_LIFETIME), (true, STAGED_LIFETIME)] {
            let transfer = create_transfer(1, 2, Staging);
            let (mut pool, now) = (create_pool(&transfer), HostTime(0) + 2 * STAGED_LIFETIME);
            assert_eq!(pool.remove_expired(now, false), []);
            pool.release_process(now, &transfer, is_staged);
            assert_eq!(pool.remove_expired(now + lifetime / 2, false), []);
            assert_eq!(pool.remove_expired(now + lifetime, false), [()]);
        }
    }

    #[test]
    fn neither_a_drain_nor_the_primary_removes_the_pages_of_a_repair() {
        let mut pool = create_pool(&create_transfer(1, 2, Foreground));
        assert_eq!(pool.remove_expired(HostTime(0), true), []);
        assert_eq!(pool.drop_pages(MATCH_ID, Epoch(2)), None);
        let mut pool = create_pool(&create_transfer(1, 2, Staging));
        assert_eq!(pool.drop_pages(MATCH_ID, Epoch(1)), None);
        assert_eq!(pool.drop_pages(MATCH_ID, Epoch(2)), Some(()));
    }
}
