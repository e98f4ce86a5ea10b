//! Requests for host files, and the nodes that their logged results become.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Component, Path, PathBuf};

use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};
use understudy_protocol::files::index::{EntryBody, TreeIndex};
use understudy_protocol::files::{
    ContentReference, DirectoryEntry, FileKind, FileMetadata, FileRequest, FileResult, Owner,
    ResolvedPaths,
};
use understudy_protocol::log::MachineVersion;

use super::data::{Base, FileData};
use super::declared::DeclaredPaths;
use super::export::IndexSource;
use super::node::{Node, NodeId, NodeKind, Timestamp};
use super::tree::{FileSystem, ROOT_NODE, join_path};
use crate::failure::*;
use crate::guest::Guest;

/// The number of host paths remembered as missing. All are forgotten on overflow, which only
/// repeats requests.
const MAX_MISSING_PATH_COUNT: usize = 256;

/// The number of entries beyond which listing a host directory fails with `EOVERFLOW`.
const MAX_LISTING_ENTRY_COUNT: usize = 1_000_000;

const ESTALE: Failure = Failure::Errno(libc::ESTALE);

const NANOSECONDS_PER_SECOND: i64 = 1_000_000_000;

/// Returns the modification time, and the change time if it differs.
fn convert_times(metadata: &FileMetadata) -> (Timestamp, Option<Timestamp>) {
    let modified = [metadata.modified_seconds, metadata.modified_nanoseconds.into()];
    let nanoseconds = modified[1].saturating_add(metadata.inode.change_delay_nanoseconds);
    let changed = [
        modified[0].saturating_add(nanoseconds.div_euclid(NANOSECONDS_PER_SECOND)),
        nanoseconds.rem_euclid(NANOSECONDS_PER_SECOND),
    ];
    (modified, Some(changed).filter(|_| metadata.inode.change_delay_nanoseconds != 0))
}

fn insert_bounded_path(paths: &mut BTreeSet<ByteBuf>, path: Vec<u8>) {
    if paths.len() == MAX_MISSING_PATH_COUNT {
        paths.clear();
    }
    paths.insert(ByteBuf::from(path));
}

fn get_file_name(path: &[u8]) -> &[u8] {
    path.rsplit(|&byte| byte == b'/').next().unwrap_or_default()
}

/// The requests that have given `ESTALE`. A host with the content may return, so they are
/// remembered only until a step ends without a request.
#[derive(Debug, Default, Serialize, Deserialize)]
struct StaleAnswers {
    lookups: BTreeSet<ByteBuf>,
    listings: BTreeSet<ByteBuf>,
    contents: BTreeSet<NodeId>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct HostCache {
    /// The declared paths. The user of the match owns them, so the overlay accepts writes there.
    owned_paths: BTreeSet<ByteBuf>,
    /// The user of the first process.
    path_owner: Owner,
    /// The virtual directories that are symbolic links on the host. Their host entries appear as links
    /// to the canonical paths, so that a file has one node.
    linked_directories: Vec<NodeId>,
    pub declared_paths: DeclaredPaths,
    missing_paths: BTreeSet<ByteBuf>,
    /// The nodes with names that have not been looked up, and the number of those, by `HardLinks::id` and
    /// ownership. `Node::link_count` includes that number, so these nodes stay allocated.
    linked_files: BTreeMap<(u64, bool), (NodeId, u32)>,
    /// The last name of each listing whose remaining entries have not arrived, by path.
    partial_listings: BTreeMap<ByteBuf, ByteBuf>,
    /// The entries that a listing has marked as stale. Looking one up asks the host for its metadata.
    stale_nodes: BTreeSet<NodeId>,
    stale_answers: StaleAnswers,
    /// Whether `FileResult::Content` gives `ESTALE` if its size is not that of the node.
    checks_content_size: bool,
    /// The unanswered request, with the node that it lists, fills or looks in.
    pending: Option<(FileRequest, NodeId)>,
}

impl HostCache {
    pub fn new<'a>(
        owned_paths: impl Iterator<Item = &'a String>,
        path_owner: Owner,
        version: MachineVersion,
    ) -> Self {
        let owned_paths =
            owned_paths.map(|path| ByteBuf::from(path.trim_end_matches('/'))).collect();
        Self {
            owned_paths,
            path_owner,
            checks_content_size: version >= MachineVersion::Third,
            ..Self::default()
        }
    }

    /// Adds the other names of the declared paths that lead through the symbolic link at `path`.
    fn follow_symlink(&mut self, path: &[u8], target: &[u8]) {
        let convert_path = |bytes| Path::new(OsStr::from_bytes(bytes));
        let link = convert_path(path);
        let substitute_target = |owned: &ByteBuf| {
            let remainder = Path::new(OsStr::from_bytes(owned)).strip_prefix(link).ok()?;
            let mut resolved = PathBuf::new();
            for component in link.parent()?.join(convert_path(target)).join(remainder).components()
            {
                if component == Component::ParentDir {
                    resolved.pop();
                } else {
                    resolved.push(component);
                }
            }
            Some(ByteBuf::from(resolved.into_os_string().into_vec()))
        };
        let resolved_paths: Vec<ByteBuf> =
            self.owned_paths.iter().filter_map(substitute_target).collect();
        self.owned_paths.extend(resolved_paths);
    }

    fn insert_missing_path(&mut self, path: Vec<u8>) {
        insert_bounded_path(&mut self.missing_paths, path);
    }

    /// Returns the node for the host file at `path`, as an entry of `parent`.
    fn create_node(&mut self, parent: NodeId, path: &[u8], metadata: &FileMetadata) -> Node {
        let (modified, changed) = convert_times(metadata);
        if self.linked_directories.contains(&parent) {
            return Node::new(NodeKind::Symlink(ByteBuf::from(path)), 0o777, modified);
        }
        let kind = match &metadata.kind {
            FileKind::Regular => NodeKind::Regular(FileData::new_unknown(metadata.size)),
            FileKind::Directory => NodeKind::new_directory(Some(path.to_vec())),
            FileKind::Fifo => NodeKind::Pipe(Box::default()),
            FileKind::Symlink(target) => {
                self.follow_symlink(path, target);
                NodeKind::Symlink(ByteBuf::from(target.as_slice()))
            }
        };
        let node = Node { changed, ..Node::new(kind, metadata.permissions, modified) };
        match metadata.inode.owner.or_else(|| self.is_owned(path).then_some(self.path_owner)) {
            Some(owner) => node.with_owner(owner),
            None => node,
        }
    }

    /// Returns the declared paths of the selected nodes that have names which were never looked up.
    pub fn list_link_paths(
        &self,
        indexes: &mut dyn IndexSource,
        is_selected: impl Fn(NodeId) -> bool,
    ) -> BTreeMap<Vec<u8>, NodeId> {
        let mut paths = BTreeMap::new();
        if self.linked_files.values().any(|(id, _)| is_selected(*id)) {
            self.declared_paths.visit_hard_links(indexes, |path, links| {
                let node = self.linked_files.get(&(links.id, self.is_owned(path)));
                paths.extend(node.filter(|it| is_selected(it.0)).map(|it| (path.to_vec(), it.0)));
            });
        }
        paths
    }

    fn is_owned(&self, path: &[u8]) -> bool {
        let ancestor_lengths = (0..path.len()).filter(|&index| path[index] == b'/');
        ancestor_lengths
            .chain([path.len()])
            .any(|length| self.owned_paths.contains(Bytes::new(&path[..length])))
    }
}

impl FileSystem {
    pub fn get_pending_request(&self) -> FileRequest {
        self.host
            .pending
            .as_ref()
            .expect("`NeedsFile` is returned with a pending request")
            .0
            .clone()
    }

    /// Applies the answer to `request` if the declarations hold it, and otherwise asks the host.
    fn request_from_host(
        &mut self,
        guest: &mut dyn Guest,
        request: FileRequest,
        node: NodeId,
    ) -> SyscallResult<()> {
        let result = self.host.declared_paths.find_result(guest, &request);
        self.host.pending = Some((request, node));
        self.apply_result(&result.ok_or(Failure::NeedsFile)?);
        Ok(())
    }

    /// Returns the host path of the entry `name` of the host directory `parent`.
    fn get_host_path(&self, parent: NodeId, name: &[u8]) -> SyscallResult<Vec<u8>> {
        Ok(join_path(self.get_directory(parent)?.host_path.as_ref().ok_or(ENOENT)?, name))
    }

    /// Returns the entry `name` of directory `parent`, and asks the host if it is not known.
    pub(super) fn find_entry(
        &mut self,
        guest: &mut dyn Guest,
        parent: NodeId,
        name: &[u8],
    ) -> SyscallResult<Option<NodeId>> {
        let entry = self.find_cached_entry(parent, name);
        let is_stale = entry.is_some_and(|id| self.host.stale_nodes.contains(&id));
        if !is_stale && (entry.is_some() || self.get_directory(parent)?.is_complete) {
            return Ok(entry);
        }
        let path = self.get_host_path(parent, name)?;
        check_condition(!self.host.stale_answers.lookups.contains(Bytes::new(&path)), ESTALE)?;
        if !is_stale && self.host.missing_paths.contains(Bytes::new(&path)) {
            return Ok(None);
        }
        let Some((index, relative_path)) = self.host.declared_paths.find_tree(&path) else {
            self.request_from_host(guest, FileRequest::Metadata(path), parent)?;
            return Ok(self.find_cached_entry(parent, name));
        };
        let Some(entry) = TreeIndex(guest.map_content(index)).find_entry(relative_path) else {
            self.host.insert_missing_path(path);
            return Ok(None);
        };
        let mut node = self.host.create_node(parent, &path, &entry.metadata);
        // An open usually follows, and would search the index again.
        if let (NodeKind::Regular(data), EntryBody::Content { hash, .. }) =
            (&mut node.kind, entry.body)
        {
            *data = FileData::from_content(&ContentReference { hash, size: data.size, path });
        }
        Ok(Some(self.add_host_entry(parent, name, node, &entry.metadata)))
    }

    /// Makes sure that directory `id` has all its entries.
    pub(super) fn load_listing(&mut self, guest: &mut dyn Guest, id: NodeId) -> SyscallResult<()> {
        let directory = self.get_directory(id)?;
        match &directory.host_path {
            Some(path) if !directory.is_complete => {
                check_condition(!self.host.stale_answers.listings.contains(path), ESTALE)?;
                let request = match self.host.partial_listings.get(path) {
                    None => FileRequest::Listing(path.to_vec()),
                    Some(_) if directory.entries.len() > MAX_LISTING_ENTRY_COUNT => {
                        return Err(Failure::Errno(libc::EOVERFLOW));
                    }
                    Some(name) => FileRequest::ListingAfter(path.to_vec(), name.clone()),
                };
                self.request_from_host(guest, request, id)
            }
            _ => Ok(()),
        }
    }

    /// Makes sure that the content of `id`, the entry `name` of `parent`, is known if it is a regular
    /// file. This precedes every open, link and rename, since they lose the host path.
    pub(super) fn load_content(
        &mut self,
        guest: &mut dyn Guest,
        parent: NodeId,
        name: &[u8],
        id: NodeId,
    ) -> SyscallResult<()> {
        if let NodeKind::Regular(FileData { base: Base::Unknown, .. }) = self.nodes[id].kind {
            let path = self.get_host_path(parent, name)?;
            self.request_from_host(guest, FileRequest::Content(path), id)?;
        }
        match self.nodes[id].kind {
            NodeKind::Regular(FileData { base: Base::Unreadable(errno), .. }) => {
                Err(Failure::Errno(errno))
            }
            _ => Ok(()),
        }
    }

    /// Applies the answer to the pending request. An answer of the wrong type counts as an error.
    pub fn apply_result(&mut self, result: &FileResult) {
        let Some((request, id)) = self.host.pending.take() else { return };
        match (request, result) {
            (_, FileResult::Declaration(declaration)) => {
                self.host.declared_paths.insert_declaration(declaration)
            }
            (_, FileResult::IndexPart(_) | FileResult::SystemIndex(_)) => {}
            (_, FileResult::ResolvedPaths(paths)) => self.apply_resolved_paths(paths),
            (FileRequest::Metadata(path), FileResult::Metadata(metadata))
                if metadata.inode.is_stale =>
            {
                insert_bounded_path(&mut self.host.stale_answers.lookups, path)
            }
            (FileRequest::Metadata(path), result) => {
                self.remove_stale_node(id, get_file_name(&path));
                match result {
                    FileResult::Metadata(metadata) => self.add_host_node(id, path, metadata),
                    _ => self.host.insert_missing_path(path),
                }
            }
            (
                FileRequest::Listing(path) | FileRequest::ListingAfter(path, _),
                FileResult::ListingPart(entries),
            ) => {
                self.add_host_nodes(id, &path, entries);
                let last_name = entries.last().map(|entry| entry.name.clone()).unwrap_or_default();
                self.host.partial_listings.insert(ByteBuf::from(path), ByteBuf::from(last_name));
            }
            (
                FileRequest::Listing(path) | FileRequest::ListingAfter(path, _),
                FileResult::Error(libc::ESTALE),
            ) => insert_bounded_path(&mut self.host.stale_answers.listings, path),
            (FileRequest::Listing(path) | FileRequest::ListingAfter(path, _), result) => {
                let entries = match result {
                    FileResult::Listing(entries) => entries.as_slice(),
                    _ => &[],
                };
                self.add_host_nodes(id, &path, entries);
                let directory = self.get_directory_mut(id);
                // A listing that stays partial gives `EOVERFLOW` when the syscall is repeated.
                if directory.entries.len() <= MAX_LISTING_ENTRY_COUNT {
                    directory.is_complete = true;
                    self.host.partial_listings.remove(Bytes::new(&path));
                } else {
                    self.host.partial_listings.entry(ByteBuf::from(path)).or_default();
                }
            }
            (FileRequest::Content(_), FileResult::Error(libc::ESTALE)) => {
                self.mark_stale_content(id)
            }
            (FileRequest::Content(_), FileResult::Content(content))
                if self.host.checks_content_size && content.size != self.get_data(id).size =>
            {
                self.mark_stale_content(id)
            }
            (FileRequest::Content(_), FileResult::Content(content)) => {
                *self.get_data_mut(id) = FileData::from_content(content)
            }
            (FileRequest::Content(_), FileResult::OpenedFile(file)) => {
                let (content, metadata) = &**file;
                *self.get_data_mut(id) = FileData::from_content(content);
                let node = &mut self.nodes[id];
                // The metadata of an image is final, and `chown` may have changed the node since.
                if metadata.inode.owner.is_none() {
                    (node.modified, node.changed) = convert_times(metadata);
                    node.permissions = metadata.permissions;
                }
            }
            (FileRequest::Content(_), FileResult::Error(errno)) => {
                self.get_data_mut(id).base = Base::Unreadable(*errno)
            }
            (FileRequest::Content(_), _) => {
                self.get_data_mut(id).base = Base::Unreadable(libc::EIO)
            }
        }
    }

    fn mark_stale_content(&mut self, id: NodeId) {
        self.get_data_mut(id).base = Base::Unreadable(libc::ESTALE);
        self.host.stale_answers.contents.insert(id);
    }

    /// No lookup has returned a stale node, so only its entry refers to it.
    fn remove_stale_node(&mut self, parent: NodeId, name: &[u8]) {
        if let Some(id) = self.find_cached_entry(parent, name)
            && self.host.stale_nodes.remove(&id)
        {
            self.unlink_node(parent, name, id);
            self.nodes.remove(id);
        }
    }

    /// Lets the next steps repeat the requests that gave `ESTALE`, unless a syscall waits for a result.
    pub fn expire_stale_answers(&mut self) {
        let StaleAnswers { lookups, listings, contents } = &self.host.stale_answers;
        if self.host.pending.is_some()
            || (lookups.is_empty() && listings.is_empty() && contents.is_empty())
        {
            return;
        }
        for id in std::mem::take(&mut self.host.stale_answers).contents {
            if let Some(NodeKind::Regular(data)) = self.nodes.get_mut(id).map(|node| &mut node.kind)
                && matches!(data.base, Base::Unreadable(libc::ESTALE))
            {
                data.base = Base::Unknown;
            }
        }
    }

    /// Replaces what the text of the declared paths implied. No host file has a node yet.
    fn apply_resolved_paths(&mut self, paths: &ResolvedPaths) {
        let trim_path = |path: &ByteBuf| ByteBuf::from(path.strip_suffix(b"/").unwrap_or(path));
        self.host.owned_paths = paths.owned_paths.iter().map(trim_path).collect();
        for (path, host_path) in &paths.merged_directories {
            let id = (path.split('/').skip(1))
                .try_fold(ROOT_NODE, |id, name| self.find_cached_entry(id, name.as_bytes()));
            let Some(id) = id.filter(|&id| self.nodes[id].is_directory()) else { continue };
            if path.as_bytes() != host_path.as_slice() {
                self.host.linked_directories.push(id);
            }
            let directory = self.get_directory_mut(id);
            (directory.host_path, directory.is_complete) = (Some(host_path.clone()), false);
        }
    }

    /// Adds the host file at `path` to `parent`, unless its name is taken.
    fn add_host_node(&mut self, parent: NodeId, path: Vec<u8>, metadata: &FileMetadata) {
        let name = get_file_name(&path);
        if self.find_cached_entry(parent, name).is_none() {
            let node = self.host.create_node(parent, &path, metadata);
            let id = self.add_host_entry(parent, name, node, metadata);
            self.host.stale_nodes.extend(metadata.inode.is_stale.then_some(id));
        }
    }

    /// Adds the entry `name` for `node`, or for the node that another hard link to its file already has.
    fn add_host_entry(
        &mut self,
        parent: NodeId,
        name: &[u8],
        mut node: Node,
        metadata: &FileMetadata,
    ) -> NodeId {
        let is_regular = matches!(node.kind, NodeKind::Regular(_));
        let Some(links) = metadata.inode.hard_links.filter(|links| is_regular && links.count > 1)
        else {
            return self.add_node(parent, name, node);
        };
        let key = (links.id, !node.is_protected);
        let (id, unseen_count) = self.host.linked_files.remove(&key).unwrap_or_else(|| {
            node.link_count = links.count;
            (self.nodes.insert(node), links.count)
        });
        if unseen_count > 1 {
            self.host.linked_files.insert(key, (id, unseen_count - 1));
        }
        self.nodes[id].link_count -= 1;
        self.link_node(parent, name, id);
        id
    }

    fn add_host_nodes(&mut self, parent: NodeId, path: &[u8], entries: &[DirectoryEntry]) {
        for entry in self.host.declared_paths.list_entries(path).iter().chain(entries) {
            self.add_host_node(parent, join_path(path, &entry.name), &entry.metadata);
        }
    }
}
