//! The sending end of a transfer.

use std::sync::Arc;

use understudy_protocol::records::MatchDescriptor;
use understudy_supervisor::SnapshotPort;

use crate::host::Host;

/// The replica whose pages are sent.
pub(crate) struct Source {
    pub host: Arc<Host>,
    pub descriptor: MatchDescriptor,
    pub snapshots: SnapshotPort,
    pub memory_limit_bytes: u64,
}
