//! A log of opaque entries, each of which is identified by its epoch and its index.

use super::state::MAX_EPOCH_COUNT;

/// The limit on the entries of one epoch, including its start entry.
pub const MAX_EPOCH_LENGTH: u8 = 3;

/// Two bits for each epoch: the number of its entries. Epochs ascend within a log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log(u16);

impl Log {
    pub const EMPTY: Self = Self(0);

    pub fn get_length(self) -> u8 {
        ((self.0 & 0x5555).count_ones() + 2 * (self.0 & 0xaaaa).count_ones()) as u8
    }

    pub fn count_entries(self, epoch: usize) -> u8 {
        (self.0 >> (2 * epoch) & 3) as u8
    }

    pub fn get_last_epoch(self) -> usize {
        self.0.checked_ilog2().unwrap_or(0) as usize / 2
    }

    /// Returns the length up to and including the start entry of `epoch`, which is the last epoch.
    /// Epoch 0 has no start entry.
    pub fn get_start_length(self, epoch: usize) -> u8 {
        if epoch == 0 { 0 } else { self.get_length() - self.count_entries(epoch) + 1 }
    }

    pub fn append_entry(self, epoch: usize) -> Self {
        Self(self.0 + (1 << (2 * epoch)))
    }

    pub fn get_prefix(self, mut length: u8) -> Self {
        let mut prefix = 0;
        for epoch in 0..=self.get_last_epoch() {
            let count = length.min(self.count_entries(epoch));
            prefix |= u16::from(count) << (2 * epoch);
            length -= count;
        }
        Self(prefix)
    }

    pub fn has_prefix(self, prefix: Self) -> bool {
        self.get_prefix(prefix.get_length()) == prefix
    }

    /// Appends the entries of `other` whose indexes this log lacks, whatever precedes them.
    pub fn extend_by_index(self, other: Self) -> Self {
        Self(self.0 + other.0 - other.get_prefix(self.get_length()).0)
    }

    /// Returns the steps of the program, which are all entries except the start entries.
    pub fn remove_start_entries(self) -> Self {
        let started_epochs = (1..MAX_EPOCH_COUNT).filter(|&epoch| self.count_entries(epoch) > 0);
        Self(self.0 - started_epochs.map(|epoch| 1 << (2 * epoch)).sum::<u16>())
    }
}
