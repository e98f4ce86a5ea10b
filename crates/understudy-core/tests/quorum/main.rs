//! Runs `quorum::Node` in a seeded in-memory cluster, with checks that share no code with it.

mod arbiter;
mod checker;
mod cluster;
mod cost;
mod driver;
mod faults;
mod jitter;
mod known_issues;
mod network;
mod program;
mod races;
mod scenarios;
mod search;
mod takeover_stages;
