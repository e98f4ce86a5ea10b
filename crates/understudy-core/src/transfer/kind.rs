//! The kinds of transfers.

use serde::{Deserialize, Serialize};

/// The purpose of a transfer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferKind {
    /// Creates the first follower of a match, from a snapshot that the process waits for.
    Start,
    /// The same for a repair, which players wait for.
    Foreground,
    /// Creates or repairs a follower. Most pages are copied while the match plays.
    Background,
    /// Copies changed pages to a process that runs nothing.
    Staging,
    /// Like `Background`, for the fourth member. It has the lowest priority, and its host may refuse it.
    SecondSpare,
}

impl TransferKind {
    /// Returns whether the match plays during the transfer, which can therefore be queued.
    pub fn is_queued(self) -> bool {
        matches!(self, Self::Background | Self::Staging | Self::SecondSpare)
    }
}
