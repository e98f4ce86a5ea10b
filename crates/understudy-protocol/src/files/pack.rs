//! Packs: many small files of a declared tree in one cache entry, which one descriptor opens.
//!
//! A pack starts with the number of members, and the hash and offset of each, sorted by hash. The
//! integers are 64-bit little-endian. Each member starts on a page and is padded with zeros, so it can
//! be mapped like a file.

use std::collections::BTreeMap;
use std::io::{self, Read};

use crate::ids::ContentHash;

/// The alignment of members.
pub const MEMBER_ALIGNMENT_BYTES: usize = 4096;
/// The length of the number of members.
pub const HEADER_BYTES: usize = size_of::<u64>();
const HASH_BYTES: usize = size_of::<ContentHash>();
const ROW_BYTES: usize = HASH_BYTES + size_of::<u64>();

/// Returns the pack of `members`.
pub fn encode_pack(members: &BTreeMap<ContentHash, Vec<u8>>) -> Vec<u8> {
    let align_length = |length: usize| length.next_multiple_of(MEMBER_ALIGNMENT_BYTES);
    let header = (members.len() as u64).to_le_bytes();
    let mut pack = header.to_vec();
    let mut offset = align_length(get_table_length(header));
    for (hash, bytes) in members {
        pack.extend(hash.0);
        pack.extend((offset as u64).to_le_bytes());
        offset += align_length(bytes.len());
    }
    pack.reserve_exact(offset - pack.len());
    for bytes in members.values() {
        pack.resize(align_length(pack.len()), 0);
        pack.extend(bytes);
    }
    pack.resize(offset, 0);
    pack
}

/// Returns the length of the start of a pack that [`find_member_offset`] needs.
pub fn get_table_length(header: [u8; HEADER_BYTES]) -> usize {
    (u64::from_le_bytes(header) as usize).saturating_mul(ROW_BYTES).saturating_add(HEADER_BYTES)
}

/// Returns the offset of the member with `hash`. `table` has the length of [`get_table_length`].
pub fn find_member_offset(table: &[u8], hash: &ContentHash) -> Option<u64> {
    let (rows, _) = table.get(HEADER_BYTES..)?.as_chunks::<ROW_BYTES>();
    let index = rows.binary_search_by(|row| row[..HASH_BYTES].iter().cmp(&hash.0)).ok()?;
    rows[index].last_chunk().copied().map(u64::from_le_bytes)
}

/// Like [`find_member_offset`], for a reader at the start of a pack.
pub fn read_member_offset(mut pack: impl Read, hash: &ContentHash) -> io::Result<u64> {
    let (mut header, mut table) = ([0; HEADER_BYTES], Vec::new());
    pack.read_exact(&mut header)?;
    header.chain(pack).take(get_table_length(header) as u64).read_to_end(&mut table)?;
    Ok(find_member_offset(&table, hash).ok_or(io::ErrorKind::NotFound)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_member_is_found_on_its_own_zero_padded_pages() {
        let lengths = [1, 0, 4096, 4097, 5].into_iter().cycle();
        let members: BTreeMap<_, _> = (1..=200)
            .zip(lengths)
            .map(|(byte, length)| (ContentHash([byte; 32]), vec![byte; length]))
            .collect();
        let pack = encode_pack(&members);
        let table = &pack[..get_table_length(*pack.first_chunk().unwrap())];
        for (hash, bytes) in &members {
            let offset = find_member_offset(table, hash).unwrap() as usize;
            let mut expected = bytes.clone();
            expected.resize(bytes.len().next_multiple_of(MEMBER_ALIGNMENT_BYTES), 0);
            assert!(offset.is_multiple_of(MEMBER_ALIGNMENT_BYTES));
            assert_eq!(pack[offset..][..expected.len()], expected);
        }
        assert_eq!(find_member_offset(table, &ContentHash([0; 32])), None);
    }
}
