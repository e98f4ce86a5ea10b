//! Hosts and their replicas.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use understudy_protocol::records::Rack;
use utoipa::ToSchema;

/// Whether a host runs and accepts replicas.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum HostState {
    /// The agent runs and accepts replicas.
    Up,
    /// The agent runs and accepts no new match.
    Cordoned,
    /// The agent runs, but the host cannot start a match process.
    Unusable,
    /// The agent is dead, stopped or unreachable.
    Down,
}

/// A host of the cluster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HostInfo {
    /// The name of the host.
    pub name: String,
    /// The rack of the host.
    pub rack: String,
    /// The zone of the rack, if one is declared.
    #[serde(default)]
    pub zone: Option<String>,
    /// Whether the host runs and accepts replicas.
    pub state: HostState,
    /// Why the host is unusable.
    pub fault: Option<String>,
    /// The identifier of the latest run of the agent. A restart changes it.
    pub agent_id: String,
    /// The number of primaries, which may be 3 s old.
    pub primary_count: u32,
    /// The number of backups, which may be 3 s old.
    pub backup_count: u32,
    /// The number of spares, which may be 3 s old.
    pub spare_count: u32,
    /// The largest number of primaries and backups together.
    pub replica_capacity: u32,
    /// The memory that replicas and spares have reserved.
    pub memory_reserved_bytes: u64,
    /// The memory that replicas and spares may reserve.
    pub memory_capacity_bytes: u64,
    /// The use of its CPU, which may be 3 s old. It is absent if the host is down or runs an earlier release.
    #[serde(default)]
    pub cpu: Option<HostCpu>,
    /// Hosts are paired only if this is equal.
    pub compatibility_class: String,
    /// The address of the operator API.
    #[schema(value_type = String)]
    pub api_address: SocketAddr,
    /// The address for other agents.
    #[schema(value_type = String)]
    pub peer_address: SocketAddr,
    /// The address for players.
    #[schema(value_type = String)]
    pub player_address: SocketAddr,
}

impl HostInfo {
    /// Returns the rack of the host, with its zone.
    pub fn get_rack(&self) -> Rack {
        Rack { name: self.rack.clone(), zone: self.zone.clone() }
    }
}

/// The CPU that a host has used throughout 3 s. A millicore is a thousandth of the time of one core.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HostCpu {
    /// What the shards and the match processes may use together.
    pub capacity_millicores: u32,
    /// What they use.
    pub used_millicores: u32,
    /// The part of the capacity that other programs or the hypervisor take.
    pub unavailable_millicores: u32,
    /// The use of the busiest shard, of at most 1,000. One that keeps dropping packets counts as 1,000.
    pub busiest_shard_millicores: u32,
    /// Whether the host or that shard is saturated.
    pub is_saturated: bool,
}

/// A copy of a match on one host.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReplicaInfo {
    /// The name of the match.
    pub name: String,
    /// The identifier of the match.
    pub id: String,
    /// `primary`, `backup`, `candidate` or `spare`.
    pub role: String,
    /// The epoch that the replica is in.
    pub epoch: u64,
    /// Whether the replica is in step with the other member.
    pub is_protected: bool,
    /// The latest executed step.
    pub step: u64,
    /// The number of connected players.
    pub player_count: u64,
    /// The process that runs the replica, unless it has failed.
    pub process_id: Option<u32>,
}
