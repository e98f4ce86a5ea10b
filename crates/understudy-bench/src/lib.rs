//! Bots, history checker, fault runner and benchmarks.

pub mod history;
