//! Identifiers and versioned formats: log records, step outputs, peer messages, player packets,
//! tokens and arbiter records.
//!
//! Binary formats encode enum variants by index, so a new variant goes at the end of its enum.

pub mod agones;
pub mod arbiter_config;
pub mod backlog;
pub mod codec;
pub mod compatibility;
pub mod computation;
pub mod crash;
pub mod destination;
pub mod files;
pub mod gateway;
pub mod heartbeat;
pub mod ids;
pub mod log;
pub mod output;
pub mod overload;
pub mod peer;
pub mod player;
pub mod prefetch;
pub mod program;
pub mod queue;
pub mod recording;
pub mod records;
pub mod relay;
pub mod replication;
pub mod sink;
pub mod spare;
pub mod time;
pub mod token;
