//! The declared paths as they were when the match started. Requests for them need no log record.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};
use understudy_protocol::files::index::{EntryBody, TreeIndex};
use understudy_protocol::files::{
    ContentReference, Declaration, DirectoryEntry, FileMetadata, FileRequest, FileResult,
    HardLinks, PathSource,
};

use super::export::IndexSource;
use super::tree::join_path;
use crate::guest::Guest;

const NOT_FOUND: FileResult = FileResult::Error(libc::ENOENT);

/// The declarations by path.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct DeclaredPaths(BTreeMap<ByteBuf, (FileMetadata, PathSource)>);

/// Returns the parent and the name of an absolute `path`, unless it is the root.
fn split_path(path: &[u8]) -> Option<(&[u8], &[u8])> {
    let index = path.iter().rposition(|&byte| byte == b'/').filter(|_| path.len() > 1)?;
    Some((&path[..index.max(1)], &path[index + 1..]))
}

impl DeclaredPaths {
    pub fn insert_declaration(&mut self, declaration: &Declaration) {
        let Declaration { path, metadata, source } = declaration.clone();
        self.0.insert(ByteBuf::from(path), (metadata, source));
    }

    /// Returns the declaration that covers `path`, and the rest of `path`.
    fn find_declaration<'a>(
        &self,
        path: &'a [u8],
    ) -> Option<(&(FileMetadata, PathSource), &'a [u8])> {
        // Each request draws the next declaration, up to that of the root.
        self.0.get(Bytes::new(b"/"))?;
        let mut ancestors = std::iter::successors(Some(path), |path| Some(split_path(path)?.0));
        ancestors
            .find_map(|ancestor| Some((self.0.get(Bytes::new(ancestor))?, &path[ancestor.len()..])))
    }

    /// Returns the index of the tree that covers `path`, and the path within that tree.
    pub fn find_tree<'a>(&self, path: &'a [u8]) -> Option<(&ContentReference, &'a [u8])> {
        match self.find_declaration(path)? {
            ((_, PathSource::Tree(index)), relative_path) => Some((index, relative_path)),
            _ => None,
        }
    }

    /// Calls `visit_file` with the path and the links of each declared file that has several names.
    pub fn visit_hard_links(
        &self,
        indexes: &mut dyn IndexSource,
        mut visit_file: impl FnMut(&[u8], HardLinks),
    ) {
        for (path, (metadata, source)) in &self.0 {
            metadata.inode.hard_links.inspect(|links| visit_file(path, *links));
            let PathSource::Tree(index) = source else { continue };
            let index = indexes.map_index(index);
            let mut parents = Vec::from_iter(index.find_entry(b"").map(|it| (path.to_vec(), it)));
            while let Some((parent_path, parent)) = parents.pop() {
                for child in index.iterate_children(&parent) {
                    let path = join_path(&parent_path, child.name);
                    match child.metadata.inode.hard_links {
                        Some(links) => visit_file(&path, links),
                        None => parents.push((path, child)),
                    }
                }
            }
        }
    }

    /// Returns the answer to `request`, unless only the host knows it.
    pub fn find_result(&self, guest: &mut dyn Guest, request: &FileRequest) -> Option<FileResult> {
        let ((metadata, source), relative_path) = self.find_declaration(request.get_path())?;
        Some(match (source, request) {
            (PathSource::Tree(index), _) => {
                find_in_tree(TreeIndex(guest.map_content(index)), relative_path, request)
            }
            (_, FileRequest::Metadata(_)) if relative_path.is_empty() => {
                FileResult::Metadata(metadata.clone())
            }
            (PathSource::Host | PathSource::LazyTree(_), _) => return None,
            (PathSource::File(content), FileRequest::Content(_)) => {
                FileResult::Content(content.clone())
            }
            (PathSource::Unreadable(errno), _) => FileResult::Error(*errno),
            (PathSource::File(_) | PathSource::Declarations, _) => NOT_FOUND,
        })
    }

    /// Returns the declared entries of the directory at `path`. They take precedence over a listing.
    pub fn list_entries(&self, path: &[u8]) -> Vec<DirectoryEntry> {
        let convert_child = |(child, (metadata, _)): (&ByteBuf, &(FileMetadata, _))| {
            let (_, name) = split_path(child).filter(|(parent, _)| *parent == path)?;
            Some(DirectoryEntry { name: name.to_vec(), metadata: metadata.clone() })
        };
        self.0.iter().filter_map(convert_child).collect()
    }
}

fn find_in_tree(index: TreeIndex<'_>, relative_path: &[u8], request: &FileRequest) -> FileResult {
    let Some(entry) = index.find_entry(relative_path) else { return NOT_FOUND };
    match (request, &entry.body) {
        (FileRequest::Metadata(_), _) => FileResult::Metadata(entry.metadata),
        (FileRequest::Listing(_) | FileRequest::ListingAfter(..), _) => FileResult::Listing(
            index
                .iterate_children(&entry)
                .map(|child| DirectoryEntry { name: child.name.to_vec(), metadata: child.metadata })
                .collect(),
        ),
        (FileRequest::Content(path), &EntryBody::Content { hash, .. }) => {
            let size = entry.metadata.size;
            FileResult::Content(ContentReference { hash, size, path: path.clone() })
        }
        (FileRequest::Content(_), &EntryBody::Unreadable(errno)) => FileResult::Error(errno),
        (FileRequest::Content(_), EntryBody::Children(_)) => NOT_FOUND,
    }
}
