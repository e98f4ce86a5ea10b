//! The receiving end of the log stream: finds the common prefix, and reorders fragments.

use std::collections::BTreeMap;

use understudy_protocol::ids::Epoch;
use understudy_protocol::replication::{EntryPosition, Fragment, LogProgress};

use super::log::{Log, MalformedEntry};
use super::state::ReplicaState;

/// The bound on unacknowledged bytes in flight, well below the receive buffer of a socket.
pub(super) const WINDOW_BYTES: u64 = 96 << 10;

/// The bound on fragments that are kept beyond a gap: a few windows. Further ones are dropped.
const MAX_EARLY_FRAGMENT_COUNT: usize = 256;

/// The progress of the local log towards that of one sender.
#[derive(Debug)]
pub(super) enum LogReceiver {
    /// The common prefix ends at this local entry or earlier.
    Unmatched(EntryPosition),
    /// The common prefix is known.
    Matched {
        /// The entries after that prefix, until they outrank a conflicting local suffix. The rank of the local
        /// log so never decreases, or a successor could drop records that processes have run.
        staged_log: Option<Box<Log>>,
        /// The largest offset that the sender is known to have sent.
        announced_offset: u64,
        early_fragments: BTreeMap<u64, Vec<u8>>,
    },
}

impl LogReceiver {
    pub fn create_matched(staged_log: Option<Box<Log>>) -> Self {
        Self::Matched { staged_log, announced_offset: 0, early_fragments: BTreeMap::new() }
    }

    /// Returns whether the local log is a prefix of that of the sender.
    pub fn is_matched(&self) -> bool {
        matches!(self, Self::Matched { staged_log: None, .. })
    }

    /// Returns the last entry that is known or presumed to be in the log of the sender.
    pub fn get_position(&self, state: &ReplicaState) -> EntryPosition {
        match self {
            Self::Unmatched(position) => *position,
            Self::Matched { staged_log, .. } => {
                staged_log.as_deref().unwrap_or(&state.log).get_end().position
            }
        }
    }

    /// Handles the `base` of the sender. If the local log contains it, that is the common prefix.
    pub fn match_base(&mut self, state: &mut ReplicaState, base: EntryPosition) {
        let Self::Unmatched(position) = self else { return };
        match state.log.find_floor(base) {
            // Every later log contains a released entry, so an earlier `base` is malformed.
            Some(floor) if floor == base && base.offset >= state.get_released_offset() => {
                state.log.truncate_after(u64::MAX);
                let has_conflict = base != state.log.get_end().position;
                *self = Self::create_matched(
                    has_conflict.then(|| Box::new(Log::new(state.log.find_boundary(base.offset)))),
                );
            }
            floor => *position = floor.unwrap_or(*position).min(*position),
        }
    }

    /// Appends `fragment` once the common prefix is known, or keeps it until the gap before it is filled.
    pub fn receive_fragment(
        &mut self,
        state: &mut ReplicaState,
        fragment: Fragment<'_>,
        max_epoch: Epoch,
    ) -> Result<(), MalformedEntry> {
        let Self::Matched { staged_log, announced_offset, early_fragments } = self else {
            return Ok(());
        };
        let Fragment { offset, bytes } = fragment;
        let mut received_offset = staged_log.as_deref().unwrap_or(&state.log).get_received_offset();
        *announced_offset = offset.saturating_add(bytes.len() as u64).max(*announced_offset);
        if offset > received_offset {
            if !bytes.is_empty() && early_fragments.len() < MAX_EARLY_FRAGMENT_COUNT {
                early_fragments.insert(offset, bytes.to_vec());
            }
            return Ok(());
        }
        let mut append_fragment = |fragment: Fragment<'_>| match staged_log {
            Some(log) => {
                log.receive_fragment(fragment, max_epoch).map(|()| log.get_received_offset())
            }
            None => state
                .receive_fragment(fragment, max_epoch)
                .map(|()| state.log.get_received_offset()),
        };
        received_offset = append_fragment(fragment)?;
        while let Some(entry) =
            early_fragments.first_entry().filter(|it| *it.key() <= received_offset)
        {
            let (offset, bytes) = entry.remove_entry();
            received_offset = append_fragment(Fragment { offset, bytes: &bytes })?;
        }
        let Some(staged) =
            staged_log.take_if(|it| it.get_end().position > state.log.get_end().position)
        else {
            return Ok(());
        };
        let offset = staged.get_start().position.offset;
        state.truncate_log(offset);
        let bytes = staged.get_bytes(offset, staged.get_received_offset());
        state.receive_fragment(Fragment { offset, bytes }, max_epoch)
    }

    pub fn get_progress(&self, state: &ReplicaState) -> LogProgress {
        match self {
            Self::Unmatched(position) => LogProgress::Unmatched(*position),
            Self::Matched { staged_log, announced_offset, .. } => {
                let received_offset =
                    staged_log.as_deref().unwrap_or(&state.log).get_received_offset();
                LogProgress::Matched {
                    received_offset,
                    has_gap: *announced_offset > received_offset,
                    is_staged: staged_log.is_some(),
                }
            }
        }
    }
}
