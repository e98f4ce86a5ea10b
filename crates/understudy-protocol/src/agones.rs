//! The state that a match exchanges with the arbiter if its program uses the Agones SDK.
//!
//! The match owns that state, and the arbiter holds a copy. Only an allocation starts in the arbiter.
//! Both directions carry whole states with a version, so any primary can repeat them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::program::{Port, Transport};
use crate::time::WallTime;

/// The TCP port of the gRPC API on the loopback addresses of the match.
pub const GRPC_PORT: u16 = 9357;
/// The same for the HTTP API.
pub const HTTP_PORT: u16 = 9358;

/// The prefix of the keys of the labels and annotations that a program sets.
pub const SDK_KEY_PREFIX: &str = "agones.dev/sdk-";

/// The largest capacity of a list.
pub const MAX_LIST_CAPACITY: i64 = 1_000;

/// The bound on [`Attributes::count_bytes`] beyond which a call of the SDK cannot add anything.
pub const MAX_ATTRIBUTE_BYTES: usize = 64 << 10;

/// What each string and number counts against [`MAX_ATTRIBUTE_BYTES`], beyond its length.
const ITEM_OVERHEAD_BYTES: usize = 8;

/// A number from 0 to `capacity`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Counter {
    /// The current value.
    #[serde(default)]
    pub count: i64,
    /// The largest value.
    pub capacity: i64,
}

/// Distinct strings in the order of their insertion.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct List {
    /// The largest number of values.
    pub capacity: i64,
    /// The values.
    #[serde(default)]
    pub values: Vec<String>,
}

/// The parameters of the health check.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HealthSpec {
    /// The expected interval between pings. 0 disables the check.
    pub period_seconds: u16,
    /// The number of consecutive pings that may be missed.
    pub failure_threshold: u16,
    /// The time after the start in which no ping counts as missed.
    pub initial_delay_seconds: u16,
}

impl Default for HealthSpec {
    fn default() -> Self {
        Self { period_seconds: 5, failure_threshold: 3, initial_delay_seconds: 5 }
    }
}

/// The configuration of the SDK server of a match.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AgonesSpec {
    /// The health check.
    pub health: HealthSpec,
    /// The counters with their initial values. The program cannot create one.
    pub counters: BTreeMap<String, Counter>,
    /// The same for lists.
    pub lists: BTreeMap<String, List>,
    /// The names under which the program finds its declared port numbers.
    pub port_names: BTreeMap<String, u16>,
}

/// The reason why an [`AgonesSpec`] is invalid.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum AgonesSpecError {
    /// The failure threshold is 0.
    #[error("the failure threshold of the health check must be at least 1")]
    ZeroFailureThreshold,
    /// The counter with this name is out of range.
    #[error("counter {0:?} has count {count} and capacity {capacity}; expected 0 <= count <= capacity", count = .1.count, capacity = .1.capacity)]
    CounterOutOfRange(String, Counter),
    /// The list with this name is out of range.
    #[error(
        "list {0:?} needs a capacity of 0 to {MAX_LIST_CAPACITY}, and at most that many distinct values"
    )]
    ListOutOfRange(String),
    /// The named number is not that of a declared port.
    #[error("port name {0:?} refers to port {1}, which the match does not declare")]
    UndeclaredPort(String, u16),
    /// A declared port is one of the SDK server.
    #[error("port {0} belongs to the Agones SDK server, so players cannot join it")]
    ReservedPort(Port),
    /// The counters, lists and port names have this size.
    #[error(
        "the counters, lists and port names take {0} bytes; the limit is {MAX_ATTRIBUTE_BYTES}"
    )]
    TooLarge(usize),
}

impl AgonesSpec {
    /// Checks the specification for a match with the declared `ports`.
    pub fn validate_spec(&self, ports: &[Port]) -> Result<(), AgonesSpecError> {
        if self.health.failure_threshold == 0 {
            return Err(AgonesSpecError::ZeroFailureThreshold);
        }
        let is_reserved = |port: &&Port| {
            port.transport == Transport::Tcp && [GRPC_PORT, HTTP_PORT].contains(&port.number)
        };
        if let Some(&port) = ports.iter().find(is_reserved) {
            return Err(AgonesSpecError::ReservedPort(port));
        }
        let byte_count = self.create_attributes().count_bytes()
            + self.port_names.keys().map(|name| count_string_bytes(name)).sum::<usize>();
        if byte_count > MAX_ATTRIBUTE_BYTES {
            return Err(AgonesSpecError::TooLarge(byte_count));
        }
        for (name, &counter) in &self.counters {
            if !(0..=counter.capacity).contains(&counter.count) {
                return Err(AgonesSpecError::CounterOutOfRange(name.clone(), counter));
            }
        }
        for (name, List { capacity, values }) in &self.lists {
            if !(values.len() as i64..=MAX_LIST_CAPACITY).contains(capacity)
                || (1..values.len()).any(|index| values[..index].contains(&values[index]))
            {
                return Err(AgonesSpecError::ListOutOfRange(name.clone()));
            }
        }
        match self.port_names.iter().find(|&(_, &it)| ports.iter().all(|port| port.number != it)) {
            Some((name, &number)) => Err(AgonesSpecError::UndeclaredPort(name.clone(), number)),
            None => Ok(()),
        }
    }

    /// Returns the attributes of a new match that has no labels.
    pub fn create_attributes(&self) -> Attributes {
        let (counters, lists) = (self.counters.clone(), self.lists.clone());
        Attributes { counters, lists, ..Attributes::default() }
    }
}

/// The arbiter stores JSON, in which a control character has up to 6 bytes.
fn count_string_bytes(text: &str) -> usize {
    text.len() + 5 * text.bytes().filter(|&byte| byte < b' ').count() + ITEM_OVERHEAD_BYTES
}

/// The data of a match that its program can change.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    /// The labels of the start, of allocations and of the program.
    pub labels: BTreeMap<String, String>,
    /// The annotations of allocations and of the program.
    pub annotations: BTreeMap<String, String>,
    /// The counters by name.
    pub counters: BTreeMap<String, Counter>,
    /// The lists by name.
    pub lists: BTreeMap<String, List>,
}

impl Attributes {
    /// Returns the size that counts against [`MAX_ATTRIBUTE_BYTES`].
    pub fn count_bytes(&self) -> usize {
        let pairs = self.labels.iter().chain(&self.annotations);
        let strings = (pairs.flat_map(|(key, value)| [key, value]))
            .chain(self.counters.keys())
            .chain(self.lists.iter().flat_map(|(name, list)| list.values.iter().chain([name])));
        strings.map(|text| count_string_bytes(text)).sum::<usize>()
            + (2 * self.counters.len() + self.lists.len()) * ITEM_OVERHEAD_BYTES
    }
}

/// What the program learns about its match at the start.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GameServerIdentity {
    /// The name of the match.
    pub name: String,
    /// Its unique identifier.
    pub uid: String,
    /// The labels of its start.
    pub labels: BTreeMap<String, String>,
}

/// The stage in the life of a game server. The names are those of Agones.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum GameServerState {
    /// The program has not called `Ready`, `Reserve` or `Allocate` yet.
    Scheduled,
    /// The match can be allocated.
    Ready,
    /// The program has withdrawn the match from allocation.
    Reserved,
    /// A matchmaker or the program has allocated the match.
    Allocated,
    /// The program has asked for its end.
    Shutdown,
}

/// The whole state of a game server after a step that has changed it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SdkReport {
    /// It increases with each change.
    pub version: u64,
    /// The state for the arbiter to store.
    pub state: GameServerState,
    /// Whether the program has ever called `Ready`, `Reserve` or `Allocate`.
    pub has_been_ready: bool,
    /// The program sees `state` only once a report of at least this version is stored.
    pub awaited_version: Option<u64>,
    /// The number of allocations in the arbiter that the match has seen.
    pub allocation_count: u64,
    /// The data.
    pub attributes: Attributes,
}

/// What a match must learn from its copy in the arbiter.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SdkUpdate {
    /// The arbiter holds the report with this version.
    Stored(u64),
    /// A matchmaker has allocated the match.
    Allocated {
        /// The number of allocations, including this one.
        allocation_count: u64,
        /// When that happened.
        allocated_at: WallTime,
        /// The version of the report that the allocation has changed. A key that the program has set since
        /// keeps its value.
        stored_version: u64,
        /// The labels of the copy after the allocation.
        labels: BTreeMap<String, String>,
        /// The same for annotations.
        annotations: BTreeMap<String, String>,
    },
}

impl SdkUpdate {
    /// Returns whether the update changes a match whose latest report is `report`.
    pub fn is_awaited_by(&self, report: &SdkReport) -> bool {
        match *self {
            Self::Stored(version) => report.awaited_version.is_some_and(|it| it <= version),
            Self::Allocated { allocation_count, .. } => allocation_count > report.allocation_count,
        }
    }
}
