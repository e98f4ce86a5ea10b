//! The sending end of a transfer.

use std::sync::Arc;

use understudy_protocol::ids::ContentHash;
use understudy_protocol::records::MatchDescriptor;
use understudy_supervisor::SnapshotPort;

use crate::host::Host;

/// The replica whose pages are sent.
pub(crate) struct Source {
    pub host: Arc<Host>,
    pub descriptor: MatchDescriptor,
    pub snapshots: SnapshotPort,
    pub memory_limit_bytes: u64,
    /// The large cache entries that its process has opened.
    pub large_entries: Vec<ContentHash>,
}
