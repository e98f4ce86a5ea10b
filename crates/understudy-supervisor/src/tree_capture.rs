//! Copying a declared directory into the cache, with an index that identifies its content.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use understudy_protocol::files::index::{EntryBody, IndexEntry, encode_index};
use understudy_protocol::files::{ContentReference, FileKind, FileMetadata};
use understudy_protocol::ids::ContentHash;

use crate::content_cache::{FileVersion, Identity, MAX_PACKED_FILE_BYTES, SourceFile};
use crate::host_paths::{
    get_path_errno, mark_unreadable_directory, open_handle, open_regular_file, read_directory,
};
use crate::mounts::MountId;
use crate::visibility::{Access, Visibility, convert_metadata};
use crate::{ContentCache, Progress};

/// The bound on the entries of one tree. A larger tree is refused.
pub(crate) const MAX_TREE_ENTRY_COUNT: usize = 1_000_000;

/// A changed file creates a new version of its pack, and each pack costs a match one descriptor.
const MEAN_PACK_BYTES: u64 = 8 << 20;
const MAX_PACK_BYTES: u64 = 32 << 20;

struct Entry {
    name: Vec<u8>,
    metadata: FileMetadata,
    body: EntryBody,
}

/// The regular files that go into one cache entry.
#[derive(Default)]
struct Group {
    sources: Vec<SourceFile>,
    entry_indices: Vec<usize>,
    byte_count: u64,
    is_pack: bool,
}

impl Group {
    fn push_file(&mut self, source: SourceFile, entry_index: usize) {
        self.byte_count += source.get_padded_size();
        self.sources.push(source);
        self.entry_indices.push(entry_index);
    }
}

/// Returns whether a pack ends after `source`. It depends on no other file, so adding or changing a
/// file leaves the other packs as they are.
fn is_pack_boundary(source: &SourceFile, root: &Path) -> bool {
    let relative_path = source.path.strip_prefix(root).unwrap_or(&source.path);
    let hash = blake3::hash(relative_path.as_os_str().as_bytes());
    u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]) % MEAN_PACK_BYTES
        < source.get_padded_size()
}

/// The entries of a tree in index order, and its regular files, whose bodies are not known yet.
struct TreeScan {
    entries: Vec<Entry>,
    groups: Vec<Group>,
}

impl TreeScan {
    fn scan_tree(
        root: &Path,
        metadata: FileMetadata,
        visibility: &Visibility,
        progress: &Progress,
    ) -> io::Result<Self> {
        let create_entry =
            |name, metadata| Entry { name, metadata, body: EntryBody::Children(0..0) };
        let (mut entries, mut groups) = (vec![create_entry(Vec::new(), metadata)], Vec::new());
        let mut pack = Group::default();
        let mut directories = vec![(0, root.to_owned())];
        while let Some((directory_index, directory)) = directories.pop() {
            let first_index = entries.len();
            let children = list_children(&directory, visibility, first_index, progress)?;
            for (path, metadata, version) in children {
                let name = path.file_name().unwrap_or_default().as_bytes().to_vec();
                if metadata.kind == FileKind::Directory {
                    directories.push((entries.len(), path));
                } else if let Some(version) = version {
                    let source = SourceFile { path, version };
                    if metadata.size > MAX_PACKED_FILE_BYTES {
                        groups.push_mut(Group::default()).push_file(source, entries.len());
                    } else {
                        let is_boundary = is_pack_boundary(&source, root);
                        pack.is_pack = true;
                        pack.push_file(source, entries.len());
                        if is_boundary || pack.byte_count >= MAX_PACK_BYTES {
                            groups.push(std::mem::take(&mut pack));
                        }
                    }
                }
                entries.push(create_entry(name, metadata));
            }
            let children = first_index as u32..entries.len() as u32;
            entries[directory_index].body = EntryBody::Children(children);
        }
        groups.extend(pack.is_pack.then_some(pack));
        Ok(Self { entries, groups })
    }

    fn set_content(
        &mut self,
        index: usize,
        content: Result<Identity, i32>,
        pack_index: Option<u32>,
    ) {
        let entry = &mut self.entries[index];
        entry.body = match content {
            Ok((hash, size)) => {
                entry.metadata.size = size;
                EntryBody::Content { hash, pack_index }
            }
            Err(errno) => EntryBody::Unreadable(errno),
        };
    }
}

/// Returns the visible entries of `directory`, sorted by name, each regular file with its version. An unreadable
/// directory has none.
fn list_children(
    directory: &Path,
    visibility: &Visibility,
    preceding_entry_count: usize,
    progress: &Progress,
) -> io::Result<Vec<(PathBuf, FileMetadata, Option<FileVersion>)>> {
    let (mut children, mut omitted_paths) = (Vec::new(), Vec::new());
    let directory_access = visibility.get_access(directory);
    let mut add_child = |handle: &File, entry: fs::DirEntry, host_metadata: Metadata| {
        let path = directory.join(entry.file_name());
        let read_target = || Ok(entry.path().read_link()?.into_os_string().into_vec());
        let access = visibility.get_child_access(&path, directory_access);
        if let Ok(mut metadata) = convert_metadata(&host_metadata, access, read_target) {
            mark_unreadable_directory(&entry.path(), &mut metadata);
            let mount =
                host_metadata.is_file().then(|| MountId::read_id(handle, entry.file_name()));
            match mount.transpose() {
                Ok(mount) => {
                    let version = mount.map(|mount| FileVersion::new(mount, &host_metadata));
                    children.push((path, metadata, version))
                }
                // The file has just been removed.
                Err(error) => drop(get_path_errno(error)?),
            }
        } else if access == Access::Full && !host_metadata.is_symlink() {
            omitted_paths.push(path);
        }
        if preceding_entry_count + children.len() > MAX_TREE_ENTRY_COUNT {
            let message = format!("it has more than {MAX_TREE_ENTRY_COUNT} entries");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        Ok(())
    };
    let result = open_handle(directory).and_then(|handle| {
        read_directory(&handle, progress, |entry, metadata| add_child(&handle, entry, metadata))
    });
    result.or_else(|error| get_path_errno(error).map(drop))?;
    if let Some(example) = omitted_paths.first() {
        let entry_count = omitted_paths.len();
        tracing::warn!(entry_count, ?example, "a match does not see declared sockets and devices");
    }
    children.sort_unstable_by(|left, right| left.0.as_os_str().cmp(right.0.as_os_str()));
    Ok(children)
}

/// Copies the directory `root` into `cache`, and returns the reference and the bytes of its index.
pub(crate) fn capture_tree(
    root: &Path,
    metadata: FileMetadata,
    visibility: &Visibility,
    cache: &Arc<ContentCache>,
    progress: &Progress,
) -> io::Result<(ContentReference, Vec<u8>)> {
    let mut scan = TreeScan::scan_tree(root, metadata, visibility, progress)?;
    let groups = std::mem::take(&mut scan.groups);
    let new_groups =
        groups.iter().filter(|group| !cache.is_imported(&group.sources, group.is_pack));
    cache.check_space_beyond_reserve(new_groups.map(|group| group.byte_count).sum())?;
    let mut packs = Vec::new();
    for Group { sources, entry_indices, is_pack, .. } in groups {
        if is_pack {
            let pack = cache.import_pack(&sources, None, progress)?;
            for (index, member) in entry_indices.into_iter().zip(&pack.members) {
                scan.set_content(index, *member, Some(packs.len() as u32));
            }
            packs.push(pack.identity);
        } else {
            let content = match open_regular_file(&sources[0].path) {
                Ok(file) => Ok(cache.import_file(&file, None, progress)?),
                Err(error) => Err(get_path_errno(error)?),
            };
            scan.set_content(entry_indices[0], content, None);
        }
    }

    let entries = scan.entries.iter().map(|Entry { name, metadata, body }| IndexEntry {
        name,
        metadata: metadata.clone(),
        body: body.clone(),
    });
    let index = encode_index(entries, &packs);
    let tree = ContentReference {
        hash: ContentHash(blake3::hash(&index).into()),
        size: index.len() as u64,
        path: root.join("").into_os_string().into_vec(),
    };
    cache.insert_bytes(&tree, &index, progress)?;
    if !cache.contains_content(&tree) {
        cache.insert_tree(&tree, &cache.list_tree_parts(&tree)?)?;
    }
    Ok((tree, index))
}
