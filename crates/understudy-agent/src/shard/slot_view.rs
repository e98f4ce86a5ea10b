//! The part of a slot that the commands of other threads can use.

use tokio::sync::oneshot;
use understudy_core::replica::{Replica, ReplicaEvent, Role};
use understudy_supervisor::SnapshotPort;

use crate::clock::read_host_time;
use crate::spare_pool::HostedProcess;

/// A request to move a replica. It is withdrawn once the receiver of `removal` is dropped.
pub(super) struct MigrationWaiter {
    removal: oneshot::Sender<()>,
    target_host: Option<String>,
}

pub(crate) struct SlotView<'a> {
    pub replica: &'a mut Replica,
    /// Whether the request that starts the match still waits for its answer.
    pub is_starting: bool,
    pub(super) hosted: Option<&'a HostedProcess>,
    pub(super) removal_waiters: &'a mut Vec<oneshot::Sender<()>>,
    pub(super) migration_waiters: &'a mut Vec<MigrationWaiter>,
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

    /// Asks for the replacement of this replica. Returns a receiver that closes when it is removed.
    pub fn request_migration(&mut self, target_host: Option<String>) -> oneshot::Receiver<()> {
        let (removal, receiver) = oneshot::channel();
        self.migration_waiters.push(MigrationWaiter { removal, target_host });
        self.update_migration();
        receiver
    }

    /// Gives the replica the latest request that is not withdrawn, or cancels its migration.
    pub fn update_migration(&mut self) {
        self.migration_waiters.retain(|waiter| !waiter.removal.is_closed());
        let event = match self.migration_waiters.last() {
            Some(waiter) => ReplicaEvent::RequestMigration(waiter.target_host.clone()),
            None => ReplicaEvent::CancelMigration,
        };
        self.replica.handle_event(read_host_time(), event);
    }
}
