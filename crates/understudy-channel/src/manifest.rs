//! Manifests: which pages a loading process holds, with a 4-byte fingerprint of each.
//!
//! A changed page keeps its fingerprint with a probability of 2^-31 at most. The 64-bit verification
//! at the end of the load then fails, and the next attempt has another salt.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;
use understudy_protocol::codec::{DecodeError, decode_value, encode_into};

use crate::control::PAGE_BYTES;

/// The version of manifests and chunks, which is the first byte of each. It covers [`hash_page`].
pub const SNAPSHOT_FORMAT_VERSION: u8 = 1;
/// The largest encoded manifest. It describes up to 64 GiB of pages.
pub const MAX_MANIFEST_BYTES: usize = 64 << 20;

/// The reason why bytes are not a manifest.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ManifestError {
    /// Another release wrote the manifest.
    #[error("manifest has format version {0}, expected {SNAPSHOT_FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    /// The manifest exceeds [`MAX_MANIFEST_BYTES`].
    #[error("manifest of {0} bytes exceeds the limit of {MAX_MANIFEST_BYTES}")]
    TooLarge(usize),
    /// The bytes cannot be decoded.
    #[error("invalid manifest: {0}")]
    Malformed(#[from] DecodeError),
    /// The page ranges are unordered, or do not match the number of fingerprints.
    #[error("invalid manifest: the page ranges are inconsistent")]
    Inconsistent,
}

/// One page of a manifest.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct HeldPage {
    /// The index of the page.
    pub index: u64,
    /// The result of [`Manifest::compute_fingerprint`].
    pub fingerprint: u32,
}

/// A list of pages in ascending order.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    salt: u64,
    ranges: Vec<Range<u64>>,
    #[serde(with = "serde_bytes")]
    fingerprints: Vec<u8>,
}

impl Manifest {
    /// Creates a manifest without pages.
    pub fn new(salt: u64) -> Self {
        Self { salt, ..Self::default() }
    }

    /// Returns a manifest with the same salt and no pages.
    pub fn create_empty_copy(&self) -> Self {
        Self::new(self.salt)
    }

    /// Decodes and validates `bytes`. Empty `bytes` give a manifest without pages.
    pub fn decode_bytes(bytes: &[u8]) -> Result<Self, ManifestError> {
        let manifest: Self = match bytes {
            [] => Self::default(),
            _ if bytes.len() > MAX_MANIFEST_BYTES => Err(ManifestError::TooLarge(bytes.len()))?,
            [SNAPSHOT_FORMAT_VERSION, body @ ..] => decode_value(body)?,
            [version, ..] => Err(ManifestError::UnsupportedVersion(*version))?,
        };
        let (mut previous_end, mut page_count) = (0, 0);
        for range in &manifest.ranges {
            if range.start < previous_end || range.is_empty() {
                return Err(ManifestError::Inconsistent);
            }
            previous_end = range.end;
            page_count += range.end - range.start;
        }
        if page_count.checked_mul(4) != Some(manifest.fingerprints.len() as u64) {
            return Err(ManifestError::Inconsistent);
        }
        Ok(manifest)
    }

    /// Returns the number of pages.
    pub fn get_page_count(&self) -> usize {
        self.fingerprints.len() / 4
    }

    /// Returns the encoding.
    pub fn encode_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(32 + 16 * self.ranges.len() + self.fingerprints.len());
        bytes.push(SNAPSHOT_FORMAT_VERSION);
        encode_into(self, &mut bytes);
        bytes
    }

    /// Returns the fingerprint of a page with `hash`, by multiply-shift universal hashing.
    #[inline]
    pub fn compute_fingerprint(&self, hash: u64) -> u32 {
        (hash.wrapping_mul(self.salt | 1) >> 32) as u32
    }

    /// Appends `page`, whose index exceeds all earlier ones.
    #[inline]
    pub fn push_page(&mut self, page: HeldPage) {
        push_page_index(&mut self.ranges, page.index);
        self.fingerprints.extend_from_slice(&page.fingerprint.to_le_bytes());
    }

    /// Returns the pages from index `first_page` on.
    pub fn iterate_pages(&self, first_page: u64) -> impl Iterator<Item = HeldPage> {
        let clip_range = move |range: &Range<u64>| first_page.clamp(range.start, range.end);
        let skipped_count: u64 =
            self.ranges.iter().map(|range| clip_range(range) - range.start).sum();
        let indexes = self.ranges.iter().flat_map(move |range| clip_range(range)..range.end);
        let fingerprints = &self.fingerprints.as_chunks().0[skipped_count as usize..];
        indexes
            .zip(fingerprints)
            .map(|(index, bytes)| HeldPage { index, fingerprint: u32::from_le_bytes(*bytes) })
    }

    /// Returns a manifest of at most `page_count` pages from index `first_page` on, and the end of
    /// the range that it describes completely.
    pub fn extract_slice(&self, first_page: u64, page_count: usize) -> (Self, u64) {
        let mut slice = self.create_empty_copy();
        let mut pages = self.iterate_pages(first_page);
        pages.by_ref().take(page_count).for_each(|page| slice.push_page(page));
        (slice, pages.next().map_or(u64::MAX, |page| page.index))
    }
}

/// Returns the hash of a page. It is never 0, and its two low bits are 0.
#[inline]
pub fn hash_page(content: &[u8; PAGE_BYTES]) -> u64 {
    XxHash3_64::oneshot(content) & !3 | 4
}

/// Adds `index` to ascending `ranges`, extending the last range if it is adjacent.
#[inline]
pub fn push_page_index(ranges: &mut Vec<Range<u64>>, index: u64) {
    match ranges.last_mut() {
        Some(range) if range.end == index => range.end += 1,
        _ => ranges.push(index..index + 1),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn generate_manifest(random: &mut fastrand::Rng) -> (Manifest, Vec<HeldPage>) {
        let mut manifest = Manifest::new(random.u64(..));
        let mut pages: Vec<_> =
            (0..200).map(|index| HeldPage { index, fingerprint: random.u32(..) }).collect();
        pages.retain(|_| random.bool());
        pages.iter().for_each(|&page| manifest.push_page(page));
        (manifest, pages)
    }

    #[test]
    fn slices_cover_every_page_once() {
        for seed in 0..200 {
            let mut random = fastrand::Rng::with_seed(seed);
            let (manifest, expected) = generate_manifest(&mut random);
            let (mut actual, mut first_page) = (Vec::new(), 0);
            while first_page != u64::MAX {
                let (slice, end_page) = manifest.extract_slice(first_page, random.usize(1..40));
                actual.extend(
                    Manifest::decode_bytes(&slice.encode_bytes()).unwrap().iterate_pages(0),
                );
                first_page = end_page;
            }
            assert_eq!(actual, expected, "seed {seed}");
        }
    }

    #[test]
    fn a_mutated_manifest_is_rejected_or_ordered() {
        for seed in 0..20_000 {
            let mut random = fastrand::Rng::with_seed(seed);
            let mut bytes = generate_manifest(&mut random).0.encode_bytes();
            for _ in 0..random.usize(1..4) {
                let index = random.usize(..bytes.len());
                bytes[index] = random.u8(..);
            }
            if let Ok(manifest) = Manifest::decode_bytes(&bytes) {
                let pages = manifest.iterate_pages(random.u64(..300));
                assert!(pages.is_sorted_by(|left, right| left.index < right.index), "seed {seed}");
            }
        }
    }
}
