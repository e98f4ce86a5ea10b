//! The history checker: a streaming check of what players send and receive against the promises.
//!
//! It uses only what a player can observe, and does no I/O. Promises that depend on the injected
//! faults are checked afterwards, from the [`timeline::Timeline`].

pub mod checker;
pub mod latency;
pub mod timeline;
pub mod violation;

#[cfg(test)]
mod tests;

/// The time within which a match must resume after a failure.
pub const RECOVERY_LIMIT: std::time::Duration = std::time::Duration::from_secs(3);
