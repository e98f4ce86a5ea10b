//! The part of a slot that the commands of other threads can use.

use tokio::sync::oneshot;
use understudy_core::replica::{Replica, Role};
use understudy_supervisor::SnapshotPort;

use crate::spare_pool::HostedProcess;

pub(crate) struct SlotView<'a> {
    pub replica: &'a mut Replica,
    /// Whether the request that starts the match still waits for its answer.
    pub is_starting: bool,
    pub(super) hosted: Option<&'a HostedProcess>,
    pub(super) removal_waiters: &'a mut Vec<oneshot::Sender<()>>,
}

impl SlotView<'_> {
    pub fn get_process_id(&self) -> Option<u32> {
        self.hosted.map(|hosted| hosted.process.steps.get_process_id())
    }

    /// A candidate may be a member that has not heard of its epoch yet.
    pub fn is_member_or_candidate(&self) -> bool {
        self.replica.get_role() != Role::Spare || self.replica.is_candidate()
    }

    pub fn get_snapshot_port(&self) -> Option<SnapshotPort> {
        self.hosted.map(|hosted| hosted.process.snapshots.clone())
    }

    /// Returns a receiver that closes when this replica is removed.
    pub fn watch_removal(&mut self) -> oneshot::Receiver<()> {
        let (waiter, removal) = oneshot::channel();
        self.removal_waiters.retain(|waiter| !waiter.is_closed());
        self.removal_waiters.push(waiter);
        removal
    }
}
