//! The receiving end of the log stream: finds the common prefix, and reorders fragments.

use std::collections::BTreeMap;

use understudy_protocol::replication::{EntryPosition, Fragment, LogProgress};

use super::log::MalformedEntry;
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
    /// The local log is a prefix of that of the sender.
    Matched {
        /// The largest offset that the sender is known to have sent.
        announced_offset: u64,
        early_fragments: BTreeMap<u64, Vec<u8>>,
    },
}

impl LogReceiver {
    pub fn create_matched() -> Self {
        Self::Matched { announced_offset: 0, early_fragments: BTreeMap::new() }
    }

    pub fn is_matched(&self) -> bool {
        matches!(self, Self::Matched { .. })
    }

    /// Handles the `base` of the sender. If the local log contains it, drops what follows.
    pub fn match_base(&mut self, state: &mut ReplicaState, base: EntryPosition) {
        let Self::Unmatched(position) = self else { return };
        match state.log.find_floor(base) {
            // Every later log contains a released entry, so an earlier `base` is malformed.
            Some(floor) if floor == base && base.offset >= state.get_released_offset() => {
                state.truncate_log(base.offset);
                *self = Self::create_matched();
            }
            floor => *position = floor.unwrap_or(*position).min(*position),
        }
    }

    /// Appends `fragment` if the logs match, or keeps it until the gap before it is filled.
    pub fn receive_fragment(
        &mut self,
        state: &mut ReplicaState,
        fragment: Fragment<'_>,
    ) -> Result<(), MalformedEntry> {
        let Self::Matched { announced_offset, early_fragments } = self else { return Ok(()) };
        let (Fragment { offset, bytes }, log) = (fragment, &mut state.log);
        *announced_offset = offset.saturating_add(bytes.len() as u64).max(*announced_offset);
        if offset > log.get_received_offset() {
            if !bytes.is_empty() && early_fragments.len() < MAX_EARLY_FRAGMENT_COUNT {
                early_fragments.insert(offset, bytes.to_vec());
            }
            return Ok(());
        }
        log.receive_fragment(fragment)?;
        while let Some(entry) =
            early_fragments.first_entry().filter(|it| *it.key() <= log.get_received_offset())
        {
            let (offset, bytes) = entry.remove_entry();
            log.receive_fragment(Fragment { offset, bytes: &bytes })?;
        }
        Ok(())
    }

    pub fn get_progress(&self, state: &ReplicaState) -> LogProgress {
        let received_offset = state.log.get_received_offset();
        match *self {
            Self::Unmatched(position) => LogProgress::Unmatched(position),
            Self::Matched { announced_offset, .. } => LogProgress::Matched {
                received_offset,
                has_gap: announced_offset > received_offset,
            },
        }
    }
}
