//! The per-host agent of Understudy.

pub mod metrics;
pub mod clock;

pub mod membership;
