//! The modification time of a file that the program changes through a shared mapping.
//!
//! Stores do not trap, so the time is set when a change is detected: by `msync`, before an explicit
//! time is set, or by the write-back. A hash of each detected block keeps it from counting twice.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hasher};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::data::{BLOCK_BYTES, BLOCK_LENGTH, Base, align_to_blocks};
use super::node::NodeId;
use super::tree::FileSystem;
use super::view_table::View;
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
    /// Returns the offsets of the blocks of `writer` within the file, without some that equal the store and
    /// have no hash. Which of those are omitted differs between replicas.
    pub(super) fn iterate_candidate_blocks(
        &self,
        guest: &mut dyn Guest,
        writer: View,
    ) -> impl Iterator<Item = u64> + use<> {
        let data = self.get_data(writer.node);
        let mut runs = Vec::new();
        match writer.restrict_offsets(align_to_blocks(0..data.size)) {
            Some(writer) if writer.length > MAX_COMPARED_BYTES => {
                let content_end = match data.base {
                    Base::Content { visible_length, .. } => visible_length,
                    _ => 0,
                };
                let last_block = align_to_blocks(content_end..content_end);
                runs.extend(
                    writer.restrict_offsets(last_block.clone()).map(|part| part.get_offsets()),
                );
                for (offsets, has_content) in
                    [(0..last_block.start, true), (last_block.end..u64::MAX, false)]
                {
                    let Some(part) = writer.restrict_offsets(offsets) else { continue };
                    let pages = guest.list_touched_pages(part.get_addresses(), has_content);
                    let parts =
                        pages.into_iter().filter_map(|pages| part.restrict_addresses(pages));
                    runs.extend(parts.map(|part| part.get_offsets()));
                }
                // A snapshot drops a page that the program has cleared, so an absent one can differ too.
                let offsets = writer.get_offsets();
                runs.extend(data.iterate_stored_runs(offsets.clone()).map(|(run, _)| run));
                let hashes = &self.views.block_hashes.0;
                let hashes = hashes.range((writer.node, offsets.start)..(writer.node, offsets.end));
                runs.extend(hashes.map(|(&(_, offset), _)| offset..offset + BLOCK_LENGTH));
            }
            part => runs.extend(part.map(|part| part.get_offsets())),
        }
        runs.sort_unstable_by_key(|run| run.start);
        let mut end = 0;
        runs.into_iter().flat_map(move |run| {
            let start = run.start.max(end);
            end = end.max(run.end);
            (start..end).step_by(BLOCK_BYTES)
        })
    }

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
            for offset in self.iterate_candidate_blocks(guest, writer) {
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
