//! The interface through which a content cache gets the files of images.

use std::fmt::Debug;
use std::path::PathBuf;

use crate::ids::ContentHash;

/// Where a [`ContentStore`] keeps some content. Its bytes are not verified.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StoredLocation {
    /// The hash of the whole file at `path`.
    pub blob: ContentHash,
    /// A file that is never written again.
    pub path: PathBuf,
    /// The offset of the content in a [pack](super::pack). It is 0 if the content is the whole file.
    pub offset: u64,
}

/// Immutable content on the disk of a host.
pub trait ContentStore: Debug + Send + Sync {
    /// Returns a location of the content with `hash`. It may block on the disk.
    fn find_location(&self, hash: &ContentHash) -> Option<StoredLocation>;

    /// Makes `blob`, whose bytes are wrong or unreadable, count as absent.
    fn report_damage(&self, blob: &ContentHash);
}
