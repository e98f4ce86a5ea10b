//! The datagram with which agents monitor each other.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ids::{AgentId, Epoch, MatchId};
use crate::records::{HostLoad, HostRecord};
use crate::time::HostTime;

/// The changing part of the state of a host. Its room is its registered capacity less `load`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostStatus {
    /// The current use.
    pub load: HostLoad,
    /// See [`HostRecord::is_cordoned`].
    pub is_cordoned: bool,
    /// See [`HostRecord::is_draining`].
    pub is_draining: bool,
    /// Whether [`HostRecord::fault`] is set.
    pub is_unusable: bool,
    /// Whether the players of several matches have recently failed to reach the host.
    pub is_unreachable_for_players: bool,
    /// Whether a primary on the host has recently been slow enough to hand over.
    pub is_slow: bool,
    /// The shards of the arbiter that answer the host.
    pub shard_access: ShardAccess,
    /// Present while a repair on the host finds no memory.
    pub memory_request: Option<MemoryRequest>,
}

/// A request that a host move members away, until a repair fits beside the remaining ones.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemoryRequest {
    /// The agent of that host.
    pub agent: AgentId,
    /// The memory that the repair needs.
    pub memory_bytes: u64,
}

/// Two sets of arbiter shards. Bit N of each stands for shard N.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardAccess {
    /// The shards that have not answered for several seconds, or that the host does not know.
    pub lost_mask: u16,
    /// The shards that have answered continuously for as long.
    pub stable_mask: u16,
}

impl HostStatus {
    /// Returns the status of the host in `record` at `load`.
    pub fn new(record: &HostRecord, load: HostLoad) -> Self {
        let HostRecord { is_cordoned, is_draining, .. } = *record;
        Self {
            load,
            is_cordoned,
            is_draining,
            is_unusable: record.fault.is_some(),
            is_unreachable_for_players: false,
            is_slow: false,
            shard_access: ShardAccess::default(),
            memory_request: None,
        }
    }
}

/// One heartbeat. The datagram header names the sender and versions the format.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The agent that the sender expects at the destination address.
    pub receiver: AgentId,
    /// The peer address of the sender.
    pub reply_address: SocketAddr,
    /// The content.
    pub body: HeartbeatBody,
}

/// The content of a [`Heartbeat`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum HeartbeatBody {
    /// The sender runs.
    Report(HeartbeatReport),
    /// The sender received a heartbeat for this agent, which has therefore released its address.
    Replaced(AgentId),
    /// The sender has replaced a primary of the receiver that players could not reach.
    PlayerReport(PlayerReport),
}

/// A takeover that the players of one match have caused. Equal reports count once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlayerReport {
    /// The match.
    pub match_id: MatchId,
    /// The lost epoch, if a migration has started it. Players cannot cause a migration, so a match
    /// counts again each time it is moved back.
    pub migration_epoch: Option<Epoch>,
}

/// The state of the sender, and of the path from the receiver to the sender.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeartbeatReport {
    /// The clock of the sender. A report that is older than one already received is ignored.
    pub sent_at: HostTime,
    /// The number of earlier reports to this receiver. Gaps measure loss.
    pub sequence: u64,
    /// The time since the sender last heard the receiver, if it ever has.
    pub silence: Option<Duration>,
    /// The recent loss of reports from the receiver, in 1/65,536.
    pub loss_rate: u16,
    /// Whether the sender monitors the receiver, which must then keep sending reports.
    pub is_watching: bool,
    /// Whether the receiver should answer at once.
    pub is_probe: bool,
    /// The load and cordon state of the sender.
    pub status: HostStatus,
    /// The registration of the sender, until the receiver watches it too. It makes a new host
    /// usable before the receiver has read it from the arbiter.
    pub introduction: Option<Box<HostRecord>>,
}
