//! Answers the file requests of one match from its lazy tree. An answer depends on no host.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::sync::{Arc, Mutex};

use understudy_protocol::codec::encode_value;
use understudy_protocol::files::index::{EntryBody, IndexEntry};
use understudy_protocol::files::{
    ContentReference, DirectoryEntry, FileKind, FileRequest, FileResult,
};
use understudy_protocol::ids::ContentHash;
use understudy_protocol::log::MAX_RECORD_BYTES;

use crate::lazy_tree::ScanStore;
use crate::{ContentCache, LazyTree, Progress, SystemFiles};

/// The bound on the encoded entries of one result. A larger listing has several parts.
const MAX_LISTING_BYTES: usize = MAX_RECORD_BYTES / 4 * 3;

/// The bound on the system files that one primary copies into the cache. Opening more gives `EDQUOT`.
const MAX_SYSTEM_FILE_BYTES: u64 = 16 << 30;

/// The answer for content that no host can provide. The process repeats the request at its next attempt.
const UNAVAILABLE: FileResult = FileResult::Error(libc::ESTALE);

/// The files that one match requests.
#[derive(Debug)]
pub struct LazyFiles {
    system_tree: Arc<LazyTree>,
    /// The declared paths of a run that has not copied them. They take precedence.
    declared: Option<(Arc<LazyTree>, ScanStore)>,
    /// The files of the lazy tree that the match has opened, and their total size.
    opened_files: Mutex<(HashSet<ContentHash>, u64)>,
}

impl LazyFiles {
    /// Creates the files of a match whose declared paths are captured.
    pub fn new(system_tree: Arc<LazyTree>) -> Self {
        Self { system_tree, declared: None, opened_files: Mutex::default() }
    }

    pub(crate) fn with_declared_tree(self, tree: Arc<LazyTree>, store: ScanStore) -> Self {
        Self { declared: Some((tree, store)), ..self }
    }

    /// Answers an untrusted `request` without I/O. The caller must get the content that the result
    /// names, or else answer with [`Self::get_unavailable_result`].
    pub fn answer_request(&self, request: &FileRequest) -> FileResult {
        let path = request.get_path();
        let declared_entry = self.declared.as_ref().and_then(|it| find_entry(&it.0, path));
        let is_declared = declared_entry.is_some();
        let Some(entry) = declared_entry.or_else(|| find_entry(&self.system_tree, path)) else {
            return FileResult::Error(libc::ENOENT);
        };
        match (request, &entry.metadata.kind, entry.body) {
            (FileRequest::Metadata(_), ..) => FileResult::Metadata(entry.metadata),
            (FileRequest::Content(_), _, EntryBody::Content { hash, .. }) => {
                let content =
                    ContentReference { hash, size: entry.metadata.size, path: path.to_vec() };
                if is_declared || self.charge_quota(&content) {
                    FileResult::OpenedFile(Box::new((content, entry.metadata)))
                } else {
                    FileResult::Error(libc::EDQUOT)
                }
            }
            (_, FileKind::Directory, EntryBody::Unreadable(_)) => UNAVAILABLE,
            (_, _, EntryBody::Unreadable(errno)) => FileResult::Error(errno),
            (FileRequest::Listing(_), FileKind::Directory, _) => self.list_directory(path, b""),
            (FileRequest::ListingAfter(_, name), FileKind::Directory, _) => {
                self.list_directory(path, name)
            }
            _ => FileResult::Error(libc::EINVAL),
        }
    }

    /// Returns the answer to a request for content that no host can provide.
    pub fn get_unavailable_result() -> FileResult {
        UNAVAILABLE
    }

    /// Answers `request` for a run without other hosts, and puts the content of the result in `cache`.
    pub fn resolve_locally(
        &self,
        request: &FileRequest,
        system_files: &SystemFiles,
        cache: &ContentCache,
    ) -> io::Result<FileResult> {
        let result = self.answer_request(request);
        if let Some(content) = result.get_content()
            && !system_files.import_original(content, cache, &Progress::default())?
        {
            self.declared.iter().for_each(|(_, store)| store.distrust_file(content));
            return Ok(UNAVAILABLE);
        }
        Ok(result)
    }

    /// Returns whether the quota allows the match to open `content`.
    fn charge_quota(&self, content: &ContentReference) -> bool {
        let (hashes, byte_count) = &mut *self.opened_files.lock().expect("lock is not poisoned");
        if content.size <= MAX_SYSTEM_FILE_BYTES - *byte_count && hashes.insert(content.hash) {
            *byte_count += content.size;
        }
        hashes.contains(&content.hash)
    }

    /// Returns as many of the entries that follow `previous_name` as one result holds.
    fn list_directory(&self, path: &[u8], previous_name: &[u8]) -> FileResult {
        let trees = [&self.system_tree].into_iter().chain(self.declared.as_ref().map(|it| &it.0));
        let children: BTreeMap<_, _> = (trees.map(|tree| tree.get_index()))
            .filter_map(|index| Some(index.iterate_children(&index.find_entry(path)?)))
            .flatten()
            .filter(|child| child.name > previous_name)
            .map(|child| (child.name, child.metadata))
            .collect();
        let (mut entries, mut encoded_bytes) = (Vec::new(), 0);
        for (name, metadata) in children {
            let entry = DirectoryEntry { name: name.to_vec(), metadata };
            encoded_bytes += encode_value(&entry).len();
            if encoded_bytes > MAX_LISTING_BYTES {
                return FileResult::ListingPart(entries);
            }
            entries.push(entry);
        }
        FileResult::Listing(entries)
    }
}

/// Returns the entry at `path`. One below an unreadable directory is unknown, and is marked as stale.
fn find_entry<'a>(tree: &'a LazyTree, path: &[u8]) -> Option<IndexEntry<'a>> {
    let index = tree.get_index();
    let mut names = path.split(|&byte| byte == b'/').filter(|name| !name.is_empty());
    names.try_fold(index.find_entry(b"")?, |mut parent, name| match parent.body {
        EntryBody::Unreadable(_) if parent.metadata.kind == FileKind::Directory => {
            parent.metadata.inode.is_stale = true;
            Some(parent)
        }
        _ => index.find_child(&parent, name),
    })
}
