//! The phases of one transfer, as its sender sees them.

use std::time::Duration;

use understudy_protocol::ids::Epoch;
use understudy_protocol::records::HostIdentity;
use understudy_protocol::time::{GuestTime, HostTime};

use crate::replica::transfer_request::TransferProgress;
use crate::session::StateEncoder;
use crate::transfer::{IncomingTransfer, TransferId, TransferKind};

/// The values that a tick of the program changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct TickMark {
    pub update_bytes: u64,
    pub next_timer: Option<GuestTime>,
}

impl TickMark {
    /// No tick follows this mark.
    pub const UNREACHABLE: Self = Self { update_bytes: u64::MAX, next_timer: None };

    /// Returns whether a tick has ended since `earlier`. A reply to an input is an update too, so a
    /// program with a constant `tick_interval` must also have moved its timer.
    pub fn is_after_tick(self, earlier: Self, tick_interval: Option<Duration>) -> bool {
        let timers = self.next_timer.zip(earlier.next_timer);
        self.update_bytes > earlier.update_bytes
            && (tick_interval.zip(timers))
                .is_none_or(|(interval, (timer, earlier))| timer - earlier >= interval / 2)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    /// It is queued for the link.
    Queued,
    /// The target prepares its process, and may receive pages while the match runs.
    Preparing,
    /// The target is ready since this time and mark. A pause that follows a tick ends before the next.
    AwaitingTick(HostTime, TickMark),
    /// No further record is appended, so that the process becomes idle.
    Quiescing,
    /// The process lists the pages of its snapshot.
    Listing,
    /// The pages are read from the process.
    Reading,
    /// The process runs again.
    Sending,
}

#[derive(Debug)]
pub(super) struct Attempt {
    pub id: TransferId,
    /// The `id` of the request of the node. A staging pass has none.
    pub copy_id: Option<u64>,
    pub epoch: Epoch,
    pub target: HostIdentity,
    pub kind: TransferKind,
    pub is_in_place: bool,
    /// Whether the target holds most pages, from the start or by now.
    pub has_most_pages: bool,
    pub phase: Phase,
    pub requested_at: HostTime,
    pub advanced_at: HostTime,
    /// When players got their last update before the process was suspended.
    pub frozen_at: HostTime,
    pub freeze: Duration,
    /// The bytes of the snapshot, once all have left.
    pub sent_byte_count: Option<u64>,
    /// The player sessions of the snapshot, which are encoded while the process is idle.
    pub session_encoder: StateEncoder,
}

impl Attempt {
    pub fn new(
        now: HostTime,
        transfer: &IncomingTransfer,
        target: &HostIdentity,
        copy_id: Option<u64>,
    ) -> Self {
        Self {
            id: transfer.id,
            copy_id,
            epoch: transfer.epoch,
            target: target.clone(),
            kind: transfer.kind,
            is_in_place: transfer.replaced.is_some(),
            has_most_pages: transfer.is_incremental,
            phase: if transfer.kind.is_queued() { Phase::Queued } else { Phase::Preparing },
            requested_at: now,
            advanced_at: now,
            frozen_at: now,
            freeze: Duration::ZERO,
            sent_byte_count: None,
            session_encoder: StateEncoder::default(),
        }
    }

    pub fn is_suspending_process(&self) -> bool {
        matches!(self.phase, Phase::Quiescing | Phase::Listing | Phase::Reading)
    }

    pub fn has_snapshot(&self) -> bool {
        matches!(self.phase, Phase::Listing | Phase::Reading | Phase::Sending)
    }

    /// Returns whether a new transfer of `kind` serves the match better than the rest of this one.
    pub fn must_restart_as(&self, kind: TransferKind) -> bool {
        match (self.kind, kind) {
            _ if self.kind == kind => false,
            // The process would stay suspended for a copy that players no longer wait for.
            (TransferKind::Foreground, _) => self.phase != Phase::Sending,
            (_, TransferKind::Foreground) => !self.has_snapshot(),
            _ => self.phase == Phase::Queued,
        }
    }

    /// Handles an event that does not end the transfer. `mark` is the present one.
    pub fn record_progress(&mut self, now: HostTime, progress: TransferProgress, mark: TickMark) {
        self.has_most_pages |= progress == TransferProgress::HalfSent
            || (progress == TransferProgress::TargetReady && self.kind.is_queued());
        if let TransferProgress::SnapshotSent { byte_count } = progress {
            self.sent_byte_count = Some(byte_count);
        }
        self.phase = match (progress, self.phase) {
            (TransferProgress::Advanced, Phase::Queued) => Phase::Preparing,
            (TransferProgress::TargetReady, Phase::Queued | Phase::Preparing) => {
                Phase::AwaitingTick(now, mark)
            }
            (TransferProgress::SnapshotListed, Phase::Listing) => Phase::Reading,
            (TransferProgress::SnapshotRead, Phase::Listing | Phase::Reading) => {
                self.freeze = now - self.frozen_at;
                Phase::Sending
            }
            (_, phase) => phase,
        };
        // Progress on the link says nothing about a process that lists its pages.
        if self.phase != Phase::Listing {
            self.advanced_at = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_counts_as_a_tick_only_without_a_constant_tick_interval() {
        let create_mark = |update_bytes, milliseconds: u64| TickMark {
            update_bytes,
            next_timer: Some(GuestTime(milliseconds * 1_000_000)),
        };
        let interval = Some(Duration::from_millis(33));
        let cases = [
            (create_mark(9, 66), interval, true),
            (create_mark(9, 34), interval, false),
            (create_mark(5, 66), interval, false),
            (create_mark(9, 33), None, true),
            (create_mark(5, 66), None, false),
        ];
        for (mark, interval, expected) in cases {
            assert_eq!(mark.is_after_tick(create_mark(5, 33), interval), expected, "{mark:?}");
        }
    }
}
