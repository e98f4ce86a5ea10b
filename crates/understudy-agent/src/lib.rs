//! The per-host agent of Understudy.

pub mod clock;
pub mod metrics;

pub mod membership;

pub mod node;

mod heap;
mod host;
mod load;
mod locator;
mod match_store;
mod retention;
mod shard;
mod spare_pool;
mod status_publisher;
mod transfer;

mod api;

pub mod service;
