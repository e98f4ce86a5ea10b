//! The transfers that a replica asks its driver for, and their events.

use std::time::Duration;

use understudy_protocol::records::HostIdentity;

use super::environment::Prerequisites;
use crate::transfer::{IncomingTransfer, Refusal};

/// The interval at which a driver reports that a transfer advances.
pub const TRANSFER_PROGRESS_INTERVAL: Duration = Duration::from_millis(50);

/// The content of `Action::StartTransfer`.
#[derive(Debug, Clone)]
pub struct TransferRequest {
    /// What the target is told.
    pub transfer: IncomingTransfer,
    /// The receiving host.
    pub target: HostIdentity,
    /// What to copy besides pages.
    pub prerequisites: Prerequisites,
}

/// An event of a transfer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TransferProgress {
    /// The transfer has left its queue, or data has moved on its path since the previous report. It is
    /// repeated every [`TRANSFER_PROGRESS_INTERVAL`].
    Advanced,
    /// Half of the memory of the match has been sent, so the copy is worth keeping if it is cancelled.
    HalfSent,
    /// The target waits for the snapshot.
    TargetReady,
    /// The local process has listed the pages of the snapshot.
    SnapshotListed,
    /// The local process may run steps again.
    SnapshotRead,
    /// The whole snapshot has left. The first report of the target may precede `Delivered`.
    SnapshotSent {
        /// The bytes of the snapshot.
        byte_count: u64,
    },
    /// The target has loaded the snapshot, or the staging pass is complete.
    Delivered {
        /// The bytes of the snapshot, or of the pass.
        byte_count: u64,
    },
    /// The target has not accepted the transfer.
    Refused(Refusal),
    /// The transfer has stopped. The target may or may not have loaded the snapshot.
    Failed,
}
