//! Gives the backup each record before the primary runs it, although the backup runs it only later.
//!
//! Records without output wait for a flush, which saves the backup a step and an answer. A primary that
//! was paused in that time would hold records that its successor lacks, and could become its spare only
//! by a copy of pages. A preview is never repeated or acknowledged: the flush sends the bytes again.

use understudy_protocol::peer::{MAX_LOG_FRAGMENT_BYTES, PeerBody};

use super::Replica;
use super::environment::Environment;
use super::role::RoleState;

/// The bound on the previewed bytes after the latest flush. Further ones are neither sent nor kept.
const MAX_PREVIEW_BYTES: usize = 32 << 10;

/// The previewed bytes on a backup.
#[derive(Debug, Default)]
pub(super) struct Preview {
    offset: u64,
    bytes: Vec<u8>,
}

impl Preview {
    /// Keeps `fragment` if it continues the stream, of which `received_offset` bytes were flushed.
    pub fn receive_fragment(&mut self, received_offset: u64, offset: u64, fragment: &[u8]) {
        if offset == received_offset {
            self.offset = offset;
            self.bytes.clear();
        }
        if offset == self.offset + self.bytes.len() as u64
            && self.bytes.len() + fragment.len() <= MAX_PREVIEW_BYTES
        {
            self.bytes.extend_from_slice(fragment);
        }
    }
}

impl Replica {
    /// Sends the backup the bytes of the log that it has been given in neither way.
    pub(super) fn send_preview(&mut self, environment: &mut impl Environment) {
        let sender = self.get_sender();
        let RoleState::Primary(state) = &mut self.role else { return };
        let (sent_offset, end) = (state.progress.get_sent_offset(), self.log.get_end().offset);
        let start = std::mem::replace(&mut state.previewed_offset, end).max(sent_offset);
        if start >= end || end - sent_offset > MAX_PREVIEW_BYTES as u64 || self.stage.is_sealed() {
            return;
        }
        let fragments =
            self.log.get_bytes(start..end).unwrap_or_default().chunks(MAX_LOG_FRAGMENT_BYTES);
        for (offset, fragment) in (start..).step_by(MAX_LOG_FRAGMENT_BYTES).zip(fragments) {
            sender.send_body(
                environment,
                &state.backup.member,
                PeerBody::Preview { offset, fragment },
            );
        }
    }

    /// Lets a backup that suspects its primary run the previewed records.
    pub(super) fn accept_preview(&mut self) {
        if let RoleState::Backup(state) = &mut self.role {
            let Preview { offset, bytes } = std::mem::take(&mut state.preview);
            state.replay.receiver.receive_fragment(offset, &bytes);
        }
    }
}
