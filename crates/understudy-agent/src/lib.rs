//! The per-host agent of Understudy.

mod api;
mod claim_collector;
mod clock;
mod cpu_monitor;
mod disk;
mod eviction;
pub mod first_release;
mod gateway_directory;
mod gateways;
pub mod heap;
mod host;
mod load;
mod locator;
mod match_files;
mod match_history;
mod match_locks;
mod match_store;
pub mod membership;
mod metrics;
mod node;
mod retention;
pub mod service;
mod shard;
mod spare_pool;
mod status_publisher;
mod token_agents;
mod transfer;
