//! The records of a host.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::{CpuLoad, StoredRecord};
use crate::ids::AgentId;

/// The identity and addresses of one run of an agent.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HostIdentity {
    /// The run of the agent.
    pub agent: AgentId,
    /// The name of the host.
    pub name: String,
    /// The rack of the host.
    pub rack: String,
    /// The UDP and TCP address for other agents.
    pub peer_address: SocketAddr,
    /// The UDP address for players.
    pub player_address: SocketAddr,
    /// The zone that contains the rack, if one is declared.
    #[serde(default)]
    pub zone: Option<String>,
}

impl HostIdentity {
    /// Returns whether only agents on the same machine can reach this one.
    pub fn is_on_loopback(&self) -> bool {
        self.peer_address.ip().is_loopback()
    }
}

/// The registration of a host. It is written when the agent starts and when its cordon, drain
/// or fault changes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostRecord {
    /// The latest run of the agent.
    pub identity: HostIdentity,
    /// The TCP address of the operator API.
    pub api_address: SocketAddr,
    /// Hosts are paired only if this is equal. It covers the peer protocol version, the snapshot
    /// format and the CPU fingerprint.
    pub compatibility_class: String,
    /// The largest number of primaries and backups together.
    pub replica_capacity: u32,
    /// The memory that replicas and spares may use.
    pub memory_capacity_bytes: u64,
    /// Whether the host refuses new matches. It takes replicas of others only as a last resort.
    pub is_cordoned: bool,
    /// Whether the host is also being emptied, or has been. It takes only a repair that no other can.
    #[serde(default)]
    pub is_draining: bool,
    /// Why the host cannot run matches at present.
    #[serde(default)]
    pub fault: Option<String>,
    /// How long the host keeps the results of an ended match. It is 0 if the agent does not publish that.
    #[serde(default)]
    pub retention_seconds: u64,
}

impl StoredRecord for HostRecord {
    const KEY_PREFIX: &'static str = "hosts/";
}

/// The current use of a host.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostLoad {
    /// The number of primaries.
    pub primary_count: u32,
    /// The number of backups, including replicas that are being seeded.
    pub backup_count: u32,
    /// The number of spares.
    pub spare_count: u32,
    /// The memory that the replicas and spares have reserved.
    pub memory_bytes: u64,
    /// The CPU that they use.
    #[serde(default)]
    pub cpu: CpuLoad,
    /// The number of transfers of pages that the host is receiving.
    #[serde(default)]
    pub incoming_transfer_count: u32,
    /// The part of `memory_bytes` that the host frees for a repair: that of spares, and of members whose
    /// match keeps two others.
    #[serde(default)]
    pub spare_memory_bytes: u64,
    /// The number of second spares, which no other field includes.
    #[serde(default)]
    pub second_spare_count: u32,
}

/// Evidence that an agent runs. It expires unless the agent renews it, and no takeover depends on it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostLiveness {
    /// The run of the agent.
    pub agent: AgentId,
    /// The load at the latest renewal.
    pub load: HostLoad,
}

impl StoredRecord for HostLiveness {
    const KEY_PREFIX: &'static str = "liveness/";
}
