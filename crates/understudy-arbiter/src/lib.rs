//! The compare-and-swap store that decides the members of each match.
//!
//! [`Arbiter`] is the client of both backends: etcd for fleets, and the SQLite server of
//! [`serve_builtin`] for one machine.

mod availability;
mod backend;
mod batcher;
mod builtin;
mod client;
mod config;
mod error;
mod etcd;
mod listing;
mod local_etcd;
mod request;
mod shards;
mod store;

pub use availability::ANSWER_VALIDITY;
pub use builtin::{ServeError, serve_builtin};
pub use client::{Arbiter, MAX_NAME_BYTES, MAX_RECORD_BYTES, Versioned};
pub use config::{ArbiterConfig, DEFAULT_KEY_PREFIX, TlsFiles};
pub use error::ArbiterError;
pub use listing::{ListOptions, RecordList, RecordPages};
pub use local_etcd::{LocalEtcd, LocalEtcdOptions};
pub use shards::MAX_SHARD_COUNT;
pub use store::CALL_TIMEOUT;

/// Returns the value of the environment variable `ARB_{name}`, which selects a variant to measure.
pub(crate) fn read_switch(name: &'static str, default: u64) -> u64 {
    static SWITCHES: std::sync::LazyLock<std::collections::HashMap<String, u64>> =
        std::sync::LazyLock::new(|| {
            std::env::vars()
                .filter_map(|(name, value)| {
                    Some((name.strip_prefix("ARB_")?.to_owned(), value.parse().ok()?))
                })
                .collect()
        });
    SWITCHES.get(name).copied().unwrap_or(default)
}
