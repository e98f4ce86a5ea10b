//! Compares the answers of a later primary with the system index of the first one.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use understudy_protocol::files::{
    ContentReference, FileKind, FileMetadata, FileRequest, FileResult, InodeMetadata,
};

use super::{HostFiles, convert_path};
use crate::system_index::SystemIndex;
use crate::visibility::Access;

const STALE_INODE: InodeMetadata =
    InodeMetadata { change_delay_nanoseconds: 0, hard_links: None, is_stale: true };

/// Stands for a file that only the first primary had.
const MISSING_FILE: FileMetadata = FileMetadata {
    kind: FileKind::Regular,
    permissions: 0,
    size: 0,
    modified_seconds: 0,
    modified_nanoseconds: 0,
    inode: STALE_INODE,
};

#[derive(Debug)]
pub(super) struct SystemBaseline {
    pub index: ContentReference,
    pub match_name: String,
}

/// The state for one request.
pub(super) struct Comparison<'a> {
    index: Arc<SystemIndex>,
    files: &'a HostFiles,
    match_name: &'a str,
}

impl<'a> Comparison<'a> {
    pub fn new(files: &'a HostFiles, baseline: &'a SystemBaseline) -> io::Result<Self> {
        let index = SystemIndex::load_index(&files.cache, &baseline.index)?;
        Ok(Self { index, files, match_name: &baseline.match_name })
    }

    /// Checks the `result` of this host. A listing has been checked while it was read.
    pub fn check_result(
        &self,
        request: &FileRequest,
        result: FileResult,
    ) -> io::Result<FileResult> {
        let path = convert_path(request.get_path());
        let is_indexed = self.index.contains_path(path);
        let is_different = match &result {
            _ if !is_indexed && self.has_unknown_parent(path) => true,
            FileResult::Metadata(metadata) => {
                let mut metadata = metadata.clone();
                return Ok(match self.check_metadata(path, &mut metadata) {
                    true => FileResult::Metadata(metadata),
                    false => FileResult::Error(libc::ENOENT),
                });
            }
            FileResult::OpenedFile(file) if is_indexed => {
                !self.index.has_equal_content(path, file, &self.files.cache)?
            }
            FileResult::OpenedFile(file) => self.is_additional(path, &file.1),
            FileResult::Error(libc::ESTALE) => true,
            FileResult::Error(libc::ENOENT | libc::ENOTDIR | libc::EISDIR | libc::ELOOP) => {
                is_indexed
            }
            _ => false,
        };
        if !is_different {
            return Ok(result);
        }
        self.report_difference(path, "ESTALE");
        Ok(match request {
            FileRequest::Metadata(_) => FileResult::Metadata(MISSING_FILE),
            _ => FileResult::Error(libc::ESTALE),
        })
    }

    /// Marks `metadata` if the first primary had another version, and returns whether it had `path` at all.
    pub fn check_metadata(&self, path: &Path, metadata: &mut FileMetadata) -> bool {
        if !self.index.contains_path(path) {
            let is_additional = self.is_additional(path, metadata);
            if is_additional {
                self.report_difference(path, "ENOENT");
            }
            return !is_additional;
        }
        if !self.index.has_equal_metadata(path, metadata) {
            self.report_difference(path, "ESTALE");
            metadata.inode = STALE_INODE;
        }
        true
    }

    /// Returns the entries that `directory` had on the first primary, each as a stale one. Gives `None` if
    /// they are unknown.
    pub fn list_stale_entries(&self, directory: &Path) -> Option<BTreeMap<&[u8], FileMetadata>> {
        let entries = self.index.iterate_listing(directory);
        (!self.index.omits_entries(directory)).then(|| {
            entries.map(|(name, kind)| (name, FileMetadata { kind, ..MISSING_FILE })).collect()
        })
    }

    /// Returns whether the index would contain `path`, which it lacks, if the first primary had had it.
    fn is_additional(&self, path: &Path, metadata: &FileMetadata) -> bool {
        u32::from(metadata.permissions) & libc::S_IROTH != 0
            && self.files.visibility.is_system_path(path)
            && path.parent().is_some_and(|parent| self.index.contains_path(parent))
    }

    /// Returns whether the parent of `path` is a system directory whose entries on the first primary are
    /// unknown, because the scan omitted it or because it was created after the scan.
    fn has_unknown_parent(&self, path: &Path) -> bool {
        let visibility = &self.files.visibility;
        path.parent().filter(|parent| visibility.is_in_system_tree(parent)).is_some_and(|parent| {
            // With full access, the parent may be one that is not world-readable, and so never indexed.
            self.index.omits_entries(parent)
                || !self.index.contains_path(parent)
                    && visibility.get_access(parent) != Access::Full
        })
    }

    pub fn report_difference(&self, path: &Path, errno: &str) {
        tracing::warn!(
            name = self.match_name,
            ?path,
            errno,
            "a system file differs from that of the first primary of the match"
        );
    }
}
