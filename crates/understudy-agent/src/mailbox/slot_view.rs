//! The part of a slot that the commands of other threads can use.

use tokio::sync::oneshot;
use understudy_core::placement::Rank;
use understudy_core::replica::{Replica, ReplicaEvent, Role};
use understudy_protocol::replication::Departure;
use understudy_supervisor::SnapshotPort;

use crate::clock::read_host_time;
use crate::spare_pool::HostedProcess;

/// A request that a replica leave. It is withdrawn once the receiver of `completion` is dropped.
pub(crate) struct DepartureWaiter {
    completion: oneshot::Sender<()>,
    departure: Departure,
}

pub(crate) struct SlotView<'a> {
    pub replica: &'a mut Replica,
    /// Whether the request that starts the match still waits for its answer.
    pub is_starting: bool,
    pub hosted: Option<&'a HostedProcess>,
    pub removal_waiters: &'a mut Vec<oneshot::Sender<()>>,
    pub departure_waiters: &'a mut Vec<DepartureWaiter>,
}

impl SlotView<'_> {
    pub fn get_process_id(&self) -> Option<u32> {
        self.hosted.map(|hosted| hosted.process.steps.get_process_id())
    }

    /// A learner that players wait for may be a member that has not heard of the claim yet.
    pub fn is_member_or_candidate(&self) -> bool {
        self.replica.get_role() != Role::Learner || self.replica.get_rank() == Rank::Backup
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

    /// Makes this replica leave. Returns a receiver that closes when it is removed, or has exchanged its
    /// index in the record.
    pub fn request_departure(&mut self, departure: Departure) -> oneshot::Receiver<()> {
        let (completion, receiver) = oneshot::channel();
        self.update_departure();
        self.departure_waiters.push(DepartureWaiter { completion, departure: departure.clone() });
        self.replica.handle_event(read_host_time(), ReplicaEvent::SetDeparture(Some(departure)));
        receiver
    }

    /// Gives the replica the latest request that is neither withdrawn nor complete, or none.
    pub fn update_departure(&mut self) {
        let latest = self.departure_waiters.last().map(|waiter| waiter.departure.clone());
        let completed = latest.filter(|_| self.replica.has_exchanged_index());
        self.departure_waiters.retain(|waiter| {
            !waiter.completion.is_closed() && Some(&waiter.departure) != completed.as_ref()
        });
        let departure = self.departure_waiters.last().map(|waiter| waiter.departure.clone());
        self.replica.handle_event(read_host_time(), ReplicaEvent::SetDeparture(departure));
    }
}
