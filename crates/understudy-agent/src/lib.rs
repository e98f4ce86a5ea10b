//! The per-host agent of Understudy.

pub mod metrics;
