//! Sends an index to a host that has a similar one. The system trees of a fleet mostly differ in a few entries.
//!
//! Both hosts divide their entries into blocks, whose boundaries depend on the entries alone. The receiver names its
//! blocks by their hashes, and gets the entries of all others. It computes the offsets and the ranges of children, which any change shifts.

use std::borrow::Cow;
use std::collections::HashMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;
use understudy_protocol::codec::{decode_prefix, decode_value, encode_into, encode_value};
use understudy_protocol::files::index::EntryBody;
use understudy_protocol::files::{ContentReference, FileMetadata};

use super::LazyTree;
use crate::content_cache::DeltaBase;

/// A block has about 4 KiB, so the hashes take 0.2% of an index.
const MEAN_BLOCK_ENTRY_COUNT: u64 = 64;

/// A delta is sent as one frame, which has one timeout. A larger one is replaced by a delta that gives no tree.
const MAX_DELTA_BYTES: usize = 256 << 10;

const INTEGER_BYTES: usize = size_of::<u32>();

#[derive(Serialize, Deserialize)]
enum Part<'a> {
    /// The block of the receiver with this index.
    Block(u32),
    Entry(&'a [u8]),
}

/// The encoded entries of an index, of which the pack list counts as the last. Each range of children starts at 1.
struct BlockList<'a> {
    entries: Vec<Cow<'a, [u8]>>,
    /// The range of the entries of each block, and its hash.
    blocks: Vec<(Range<usize>, u64)>,
}

/// Returns the encoded `entry`, with the range that `create_range` gives for the number of its children.
fn replace_child_range(
    entry: &[u8],
    create_range: impl FnOnce(u32) -> Range<u32>,
) -> Cow<'_, [u8]> {
    let find_range = || {
        // No range ends at 0, and the entry of each readable file does. That saves most of the decoding.
        entry.last().filter(|byte| **byte != 0)?;
        let (_, body) = decode_prefix::<(&[u8], FileMetadata)>(entry).ok()?;
        let EntryBody::Children(range) = decode_value(body).ok()? else { return None };
        Some((&entry[..entry.len() - body.len()], range))
    };
    let Some((head, range)) = find_range() else { return entry.into() };
    let mut bytes = head.to_vec();
    encode_into(&EntryBody::Children(create_range(range.len() as u32)), &mut bytes);
    bytes.into()
}

impl<'a> BlockList<'a> {
    /// Returns `None` if the offsets of `index` are malformed.
    fn divide_index(index: &'a [u8]) -> Option<Self> {
        let (entry_count, integers) = index.as_chunks::<INTEGER_BYTES>().0.split_first()?;
        let offsets = integers.get(..=u32::from_le_bytes(*entry_count) as usize)?;
        let get_offset = |position: usize| {
            offsets.get(position).map_or(index.len(), |it| u32::from_le_bytes(*it) as usize)
        };
        let (mut entries, mut blocks, mut first_position) = (Vec::new(), Vec::new(), 0);
        let mut block_bytes = Vec::new();
        for position in 0..offsets.len() {
            let entry = index.get(get_offset(position)..get_offset(position + 1))?;
            let entry = replace_child_range(entry, |child_count| 1..child_count.saturating_add(1));
            let is_boundary = XxHash3_64::oneshot(&entry).is_multiple_of(MEAN_BLOCK_ENTRY_COUNT);
            block_bytes.extend_from_slice(&entry);
            entries.push(entry);
            if is_boundary || entries.len() == offsets.len() {
                blocks.push((first_position..entries.len(), XxHash3_64::oneshot(&block_bytes)));
                first_position = entries.len();
                block_bytes.clear();
            }
        }
        Some(Self { entries, blocks })
    }
}

fn encode_delta(index: &[u8], block_hashes: &[u64]) -> Option<Vec<u8>> {
    let base_indexes: HashMap<_, u32> = block_hashes.iter().copied().zip(0..).collect();
    let (BlockList { entries, blocks }, mut parts) = (BlockList::divide_index(index)?, Vec::new());
    for (range, hash) in blocks {
        match base_indexes.get(&hash) {
            Some(index) => parts.push(Part::Block(*index)),
            None => parts.extend(entries[range].iter().map(|entry| Part::Entry(entry))),
        }
    }
    let delta = encode_value(&parts);
    Some(if delta.len() <= MAX_DELTA_BYTES { delta } else { encode_value(&Vec::<Part>::new()) })
}

impl DeltaBase for LazyTree {
    fn restore_content(&self, delta: &[u8], expected: &ContentReference) -> Option<Box<[u8]>> {
        Some(self.apply_delta(delta, expected)?.index)
    }

    fn compute_delta(&self, content: &[u8], reference: &ContentReference) -> Option<Vec<u8>> {
        encode_delta(content, &self.list_block_hashes())
            .filter(|delta| self.apply_delta(delta, reference).is_some())
    }
}

impl LazyTree {
    /// Returns what another host needs for [`Self::encode_delta`], if this tree is the base.
    pub fn list_block_hashes(&self) -> Vec<u64> {
        let blocks = BlockList::divide_index(&self.index).into_iter().flat_map(|it| it.blocks);
        blocks.map(|(_, hash)| hash).collect()
    }

    /// Returns what turns the base with `block_hashes` into this tree, or `None` if its index is malformed.
    pub fn encode_delta(&self, block_hashes: &[u64]) -> Option<Vec<u8>> {
        encode_delta(&self.index, block_hashes)
    }

    /// Returns the tree that the untrusted `delta` makes of this one, if that is the `expected` tree.
    pub fn apply_delta(&self, delta: &[u8], expected: &ContentReference) -> Option<Self> {
        let (base, parts) =
            (BlockList::divide_index(&self.index)?, decode_value::<Vec<Part>>(delta));
        let (mut entries, mut byte_count) = (Vec::new(), INTEGER_BYTES);
        // In the order of a scan, the children of each directory follow those of the preceding one.
        let mut child_end = 1_u32;
        let mut add_entry = |entry| {
            let entry = replace_child_range(entry, |child_count| {
                let start = child_end;
                child_end = start.saturating_add(child_count);
                start..child_end
            });
            byte_count += INTEGER_BYTES + entry.len();
            entries.push(entry);
            (byte_count as u64 <= expected.size).then_some(())
        };
        for part in parts.ok()? {
            match part {
                Part::Block(index) => base.entries[base.blocks.get(index as usize)?.0.clone()]
                    .iter()
                    .try_for_each(|entry| add_entry(&**entry))?,
                Part::Entry(entry) => add_entry(entry)?,
            }
        }
        let mut index = Vec::with_capacity(byte_count);
        index.extend(u32::try_from(entries.len().checked_sub(1)?).ok()?.to_le_bytes());
        let mut offset = (entries.len() + 1) * INTEGER_BYTES;
        for entry in &entries {
            index.extend(u32::try_from(offset).ok()?.to_le_bytes());
            offset += entry.len();
        }
        entries.iter().for_each(|entry| index.extend_from_slice(entry));
        Some(Self::from_index(index)).filter(|tree| tree.reference == *expected)
    }
}

#[cfg(test)]
mod tests {
    use understudy_protocol::files::index::{EntryBody, IndexEntry, encode_index};
    use understudy_protocol::files::{FileKind, FileMetadata};
    use understudy_protocol::ids::ContentHash;

    use super::*;

    /// Returns a tree with an entry for each of `sizes`.
    fn create_tree(sizes: impl Iterator<Item = u64>) -> LazyTree {
        let names: Vec<_> = sizes.map(|size| (format!("file-{size}"), size)).collect();
        let entries = names.iter().map(|(name, size)| IndexEntry {
            name: name.as_bytes(),
            metadata: FileMetadata {
                kind: FileKind::Regular,
                permissions: 0o644,
                size: *size,
                modified_seconds: 0,
                modified_nanoseconds: 0,
                inode: Default::default(),
            },
            body: EntryBody::Content {
                hash: ContentHash(blake3::hash(name.as_bytes()).into()),
                pack_index: None,
            },
        });
        LazyTree::from_index(encode_index(entries, &[]))
    }

    #[test]
    fn a_delta_gives_the_same_index_and_grows_with_the_difference() {
        let base = create_tree(0..20_000);
        let block_hashes = base.list_block_hashes();
        for (tree, max_percent) in [
            (create_tree((0..20_000).map(|size| if size == 7 { 1 << 40 } else { size })), 2),
            (create_tree((0..20_050).filter(|size| *size != 300)), 2),
            (create_tree(30_000..31_000), 100),
            (create_tree(0..0), 100),
        ] {
            let delta = tree.encode_delta(&block_hashes).unwrap();
            assert_eq!(base.apply_delta(&delta, tree.get_reference()).unwrap().index, tree.index);
            let sizes = (delta.len(), tree.index.len());
            assert!(sizes.0 * 100 <= sizes.1 * max_percent, "{sizes:?}");
        }
    }

    #[test]
    fn a_delta_above_the_limit_is_empty_and_gives_no_tree() {
        let (base, tree) = (create_tree(0..300), create_tree(1_000..21_000));
        let delta = tree.encode_delta(&base.list_block_hashes()).unwrap();
        assert!(tree.index.len() > MAX_DELTA_BYTES && delta.len() < 16, "{}", delta.len());
        assert!(base.apply_delta(&delta, tree.get_reference()).is_none());
    }

    #[test]
    fn a_damaged_delta_or_index_gives_no_tree_and_no_panic() {
        let (base, tree) = (create_tree(0..300), create_tree(5..310));
        let block_hashes = base.list_block_hashes();
        let delta = tree.encode_delta(&block_hashes).unwrap();
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..2_000 {
            let mut damage_bytes = |mut bytes: Vec<u8>| {
                let position = random.usize(..bytes.len().min(1_500));
                bytes[position] ^= random.u8(1..);
                bytes
            };
            let result = base.apply_delta(&damage_bytes(delta.clone()), tree.get_reference());
            assert!(result.is_none_or(|it| it.index == tree.index));
            LazyTree::from_index(damage_bytes(tree.index.to_vec())).encode_delta(&block_hashes);
        }
    }
}
