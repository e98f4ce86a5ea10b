//! The modification time of a file that the program changes through a shared mapping.
//!
//! Stores do not trap, so the time is set when a change is detected: by `msync`, before an explicit
//! time is set, or by the write-back. A hash of each detected block keeps it from counting twice.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hasher};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::data::{BLOCK_BYTES, BLOCK_LENGTH};
use super::node::NodeId;
use super::tree::FileSystem;
use crate::guest::Guest;
use crate::kernel::Kernel;

/// `msync` assumes that a longer range has changed. A database syncs its whole mapping in each commit.
const MAX_COMPARED_BYTES: u64 = 256 << 10;

/// The hashes of the blocks that differ from the store and have set the time, by node and offset.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct BlockHashes(BTreeMap<(NodeId, u64), u64>);

impl BlockHashes {
    /// Records the `mapped` bytes of the block at `key`, and returns whether they are a new change.
    pub fn update_block(&mut self, key: (NodeId, u64), mapped: &[u8], stored: &[u8]) -> bool {
        if mapped == stored {
            return self.0.remove(&key).is_some();
        }
        // Its keys are constant, and all replicas of a match run the same build.
        let mut hasher = DefaultHasher::new();
        hasher.write(mapped);
        let hash = hasher.finish();
        self.0.insert(key, hash) != Some(hash)
    }

    pub fn remove_blocks(&mut self, node: NodeId, offsets: Range<u64>) {
        self.0.extract_if((node, offsets.start)..(node, offsets.end), |_, _| true).for_each(drop);
    }
}

impl FileSystem {
    /// Sets the modification time of `node` if its writers have new changes in the aligned `offsets`.
    pub(super) fn detect_mapped_changes(
        &mut self,
        guest: &mut dyn Guest,
        node: NodeId,
        offsets: Range<u64>,
    ) {
        let (mut mapped, mut stored) = ([0; BLOCK_BYTES], [0; BLOCK_BYTES]);
        for writer in self.iterate_writers(node, offsets).collect::<Vec<_>>() {
            let end = writer.get_offsets().end.min(self.get_data(node).size);
            for offset in (writer.offset..end).step_by(BLOCK_BYTES) {
                let length = (end - offset).min(BLOCK_LENGTH) as usize;
                let (mapped, stored) = (&mut mapped[..length], &mut stored[..length]);
                guest.read_mapping(writer.address + (offset - writer.offset), mapped);
                self.get_data(node).read_bytes(guest, offset, stored);
                if self.views.block_hashes.update_block((node, offset), mapped, stored) {
                    self.nodes[node].mark_modified(guest.get_wall_time());
                }
            }
        }
    }
}

impl Kernel {
    /// Updates the modification times of the files that have writers in `addresses`, for `msync`.
    pub fn sync_views(&mut self, guest: &mut dyn Guest, addresses: Range<u64>) {
        let file_system = &mut self.file_system;
        for view in file_system.views.list_by_address(addresses) {
            let part = view.restrict_offsets(0..file_system.get_data(view.node).size);
            match part.filter(|part| part.is_writer()) {
                Some(part) if part.length > MAX_COMPARED_BYTES => {
                    // An assumed change must not add the file to the results of the match.
                    let node = &mut file_system.nodes[part.node];
                    let is_written = node.is_written;
                    node.mark_modified(guest.get_wall_time());
                    node.is_written = is_written;
                }
                Some(part) => {
                    file_system.detect_mapped_changes(guest, part.node, part.get_offsets())
                }
                None => {}
            }
        }
    }
}
