//! The compare-and-swap store that decides the members of each match.
//!
//! [`Arbiter`] is the client of both backends: etcd for fleets, and the SQLite server of
//! [`serve_builtin`] for one machine.

mod availability;
mod backend;
mod batcher;
mod builtin;
mod client;
mod clock;
mod content;
mod error;
pub mod etcd;
mod guard;
mod listing;
mod recovery;
mod removals;
mod request;
mod restoration;
mod shards;
mod shared_scan;
mod store;
mod tombstones;
mod transaction;

pub use availability::{ANSWER_VALIDITY, ShardUsage};
pub use builtin::{ServeError, serve_builtin};
pub use client::{Arbiter, MAX_NAME_BYTES, MAX_RECORD_BYTES, Versioned};
pub use clock::read_host_time;
pub use error::ArbiterError;
pub use guard::ClientIdentity;
pub use listing::{ListOptions, RecordList, RecordPages};
pub use recovery::{
    Acceptance, MIN_RECOVERY_DURATION, MemberAgents, Recovery, UncertainMatchPolicy,
    UnverifiedMatch,
};
pub use request::CALL_TIMEOUT;
pub use restoration::RecordEvidence;
pub use shards::{CreationCondition, MAX_SHARD_COUNT};
pub use store::MAX_HOSTS_PER_SHARD;
pub use tombstones::{HostRemoval, TombstoneSweeper};
pub use transaction::RecordTransaction;
pub use understudy_protocol::arbiter_config::{ArbiterConfig, DEFAULT_KEY_PREFIX, TlsFiles};
