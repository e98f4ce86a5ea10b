//! The reasons why a running host accepts no further replica.

use std::fmt;

use understudy_protocol::records::{HostLoad, HostRecord};

use super::host::count_replicas;
use super::{Purpose, Rank};

/// Why a running host cannot receive a replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum RefusalReason {
    /// Its compatibility class differs from that of the sender.
    OtherClass,
    /// It cannot run matches.
    Unusable,
    /// It is being drained, or has been.
    Draining,
    /// Its primaries and backups have reached `replica_capacity`.
    ReplicaCapacity,
    /// Its reservations would exceed `memory_capacity`.
    MemoryCapacity,
}

impl fmt::Display for RefusalReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::OtherClass => "in another compatibility class",
            Self::Unusable => "unusable",
            Self::Draining => "draining",
            Self::ReplicaCapacity => "at replica_capacity",
            Self::MemoryCapacity => "at memory_capacity",
        })
    }
}

/// Returns why `target`, at `target_load`, refuses even a migration of one byte from `source`.
pub fn find_refusal_reason(
    source: &HostRecord,
    target: &HostRecord,
    target_load: HostLoad,
) -> Option<RefusalReason> {
    if target.compatibility_class != source.compatibility_class {
        Some(RefusalReason::OtherClass)
    } else if target.fault.is_some() {
        Some(RefusalReason::Unusable)
    } else if target.is_draining {
        Some(RefusalReason::Draining)
    } else {
        find_exceeded_capacity(target, target_load, Purpose::Backup, 1)
    }
}

/// Returns the capacity that one more replica or spare would exceed. A spare needs only memory.
pub(super) fn find_exceeded_capacity(
    record: &HostRecord,
    load: HostLoad,
    purpose: Purpose,
    memory_bytes: u64,
) -> Option<RefusalReason> {
    if purpose.get_rank() <= Rank::Backup && count_replicas(load) >= record.replica_capacity.into()
    {
        Some(RefusalReason::ReplicaCapacity)
    } else if load.memory_bytes.saturating_add(memory_bytes) > record.memory_capacity_bytes {
        Some(RefusalReason::MemoryCapacity)
    } else {
        None
    }
}
