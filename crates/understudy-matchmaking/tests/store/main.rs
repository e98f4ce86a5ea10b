//! Pools, allocations and events on real arbiters, with agents that run no programs.

mod allocation;
mod events;
mod history;
mod pools;
mod release_0_3_0;
mod support;
