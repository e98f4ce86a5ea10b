//! The limits of one image. Each is checked against a header, before the data that it announces is read.

use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Result, ensure};

/// The bound on the files of all layers, and on the layers as they are stored.
pub(crate) const MAX_IMAGE_BYTES: u64 = 128 << 30;
/// Files beyond this total may have at most [`MAX_EXPANSION_FACTOR`] times the size of the layers.
const MAX_UNCHECKED_BYTES: u64 = 8 << 30;
const MAX_EXPANSION_FACTOR: u64 = 100;
/// The bound on the entries of all layers, and on the nodes that they create.
pub(crate) const MAX_ENTRY_COUNT: u64 = 2_000_000;
/// The bound on the paths and link targets of all layers, which are held in memory.
const MAX_TOTAL_PATH_BYTES: u64 = 256 << 20;
pub(crate) const MAX_LAYER_COUNT: usize = 256;
/// The bound on an index, a manifest, a configuration or `/etc/passwd`. Registries have it for manifests.
pub(crate) const MAX_DOCUMENT_BYTES: u64 = 4 << 20;
/// The limits of Linux.
pub(crate) const MAX_PATH_BYTES: usize = 4095;
pub(crate) const MAX_NAME_BYTES: usize = 255;

/// What the layers of one image have used so far.
pub(crate) struct ImageBudget {
    compressed_bytes: u64,
    expanded_bytes: AtomicU64,
    entry_count: AtomicU64,
    path_bytes: AtomicU64,
}

/// Adds `amount`, and returns the new total.
fn add_amount(counter: &AtomicU64, amount: u64) -> u64 {
    let update = |total: u64| total.saturating_add(amount);
    update(counter.update(Ordering::Relaxed, Ordering::Relaxed, update))
}

impl ImageBudget {
    pub fn new(compressed_bytes: u64) -> Result<Self> {
        ensure!(
            compressed_bytes <= MAX_IMAGE_BYTES,
            "its layers have {compressed_bytes} bytes; the maximum is {} GiB",
            MAX_IMAGE_BYTES >> 30
        );
        let [expanded_bytes, entry_count, path_bytes] = [0; 3].map(AtomicU64::new);
        Ok(Self { compressed_bytes, expanded_bytes, entry_count, path_bytes })
    }

    /// Counts an entry whose headers and content have `byte_count` bytes.
    pub fn charge_entry(&self, byte_count: u64, path_bytes: usize) -> Result<()> {
        let (expanded_bytes, compressed_bytes) =
            (add_amount(&self.expanded_bytes, byte_count), self.compressed_bytes);
        ensure!(
            expanded_bytes <= MAX_UNCHECKED_BYTES.max(compressed_bytes * MAX_EXPANSION_FACTOR),
            "the image is a decompression bomb: {compressed_bytes} bytes expand to {expanded_bytes} \
             or more; beyond {} GiB the limit is a factor of {MAX_EXPANSION_FACTOR}",
            MAX_UNCHECKED_BYTES >> 30
        );
        ensure!(
            expanded_bytes <= MAX_IMAGE_BYTES,
            "the files of the image exceed the limit of {} GiB",
            MAX_IMAGE_BYTES >> 30
        );
        ensure!(
            add_amount(&self.entry_count, 1) <= MAX_ENTRY_COUNT,
            "the image exceeds the limit of {MAX_ENTRY_COUNT} entries"
        );
        ensure!(
            add_amount(&self.path_bytes, path_bytes as u64) <= MAX_TOTAL_PATH_BYTES,
            "the paths in the image exceed the limit of {} MiB",
            MAX_TOTAL_PATH_BYTES >> 20
        );
        Ok(())
    }
}
