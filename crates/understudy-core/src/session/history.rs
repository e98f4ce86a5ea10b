//! Keeps a player that has received one history of a match from receiving a second.
//!
//! A match has two histories only after the arbiter has lost data. A player of the other one has then received
//! more than this primary and its predecessors have sent, and its first data packet shows that. So a primary must
//! not send far beyond its predecessors to a player that has not answered. See journal/bugs/AL1-second-history.md.

use understudy_protocol::ids::Epoch;

/// An acceptance by an operator advances a match by this many generations.
const ACCEPTANCE_GENERATION_COUNT: u64 = 2;

/// Returns whether an operator may have accepted the record of a match between `previous_epoch` and `epoch`.
pub(super) fn may_follow_acceptance(previous_epoch: Epoch, epoch: Epoch) -> bool {
    epoch.get_generation() >= previous_epoch.get_generation() + ACCEPTANCE_GENERATION_COUNT
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    /// The updates that the player has received are those of this history.
    #[default]
    Passed,
    /// The player has not answered.
    Pending,
    /// The same, and it gets no byte beyond `sent_length` until it does.
    Blocking,
}

/// What a primary knows of the updates that a player has received.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct HistoryCheck {
    stage: Stage,
    /// What this primary and earlier ones may have sent before the latest stage began.
    sent_length: u64,
}

impl HistoryCheck {
    /// Awaits the position of a player to which `sent_length` bytes may have been sent.
    pub(super) fn request_position(&mut self, sent_length: u64) {
        if self.stage == Stage::Passed {
            // Until its takeover is committed, the caller does not count what earlier primaries have sent.
            *self = Self { stage: Stage::Pending, sent_length: self.sent_length.max(sent_length) };
        }
    }

    /// Withholds new updates from a player that has not answered. This primary has sent up to `next_offset`.
    pub(super) fn block_updates(&mut self, next_offset: u64) {
        if self.stage == Stage::Pending {
            *self = Self { stage: Stage::Blocking, sent_length: self.sent_length.max(next_offset) };
        }
    }

    /// Returns the part of `committed_length` that may be sent.
    pub(super) fn limit_length(self, committed_length: u64) -> u64 {
        match self.stage {
            Stage::Blocking => committed_length.min(self.sent_length),
            Stage::Passed | Stage::Pending => committed_length,
        }
    }

    /// Ends the check, and returns whether a player at `received_offset` can have this history.
    pub(super) fn verify_position(&mut self, received_offset: u64, next_offset: u64) -> bool {
        std::mem::take(&mut self.stage) == Stage::Passed
            || received_offset <= self.sent_length.max(next_offset)
    }
}
