//! Applies layers to a tree in memory, and encodes it. Equal layers give an equal index on every host.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, bail, ensure};
use understudy_protocol::files::index::{EntryBody, IndexEntry, encode_index};
use understudy_protocol::files::resolve::{PathComponent, resolve_components};
use understudy_protocol::files::{FileKind, FileMetadata, HardLinks, InodeMetadata, Owner};

use crate::layer::{Change, FileContent, UnpackedLayer};
use crate::limits::{MAX_ENTRY_COUNT, MAX_NAME_BYTES, MAX_PATH_BYTES};
use crate::store::BlobIdentity;

/// An index into [`RootDirectory::nodes`].
type NodeId = usize;

const ROOT_NODE: NodeId = 0;

struct Node {
    metadata: FileMetadata,
    /// Its `pack_index` refers to [`RootDirectory::packs`].
    content: Option<FileContent>,
    children: BTreeMap<Vec<u8>, NodeId>,
}

/// A directory that no entry describes.
const IMPLICIT_DIRECTORY: FileMetadata = FileMetadata {
    kind: FileKind::Directory,
    permissions: 0o755,
    size: 0,
    modified_seconds: 0,
    modified_nanoseconds: 0,
    inode: InodeMetadata {
        change_delay_nanoseconds: 0,
        hard_links: None,
        is_stale: false,
        owner: Some(Owner { user_id: 0, group_id: 0 }),
    },
};

pub(crate) struct RootDirectory {
    /// Removed nodes stay.
    nodes: Vec<Node>,
    packs: Vec<BlobIdentity>,
}

/// Returns the parent and the name of a normalized `path`.
fn split_path(path: &[u8]) -> (&[u8], &[u8]) {
    let index = path.iter().rposition(|&byte| byte == b'/');
    index.map_or((b"", path), |index| (&path[..index], &path[index + 1..]))
}

impl RootDirectory {
    pub fn new() -> Self {
        let root = Node { metadata: IMPLICIT_DIRECTORY, content: None, children: BTreeMap::new() };
        Self { nodes: vec![root], packs: Vec::new() }
    }

    pub fn apply_layer(&mut self, layer: UnpackedLayer) -> Result<()> {
        // A whiteout hides only lower layers, wherever it stands in its own.
        for (path, change) in &layer.changes {
            let (parent_path, name) = split_path(path);
            match change {
                Change::Whiteout => self.find_children(parent_path).map(|it| _ = it.remove(name)),
                Change::OpaqueWhiteout => self.find_children(path).map(BTreeMap::clear),
                _ => None,
            };
        }
        let first_pack_index = self.packs.len() as u32;
        self.packs.extend(layer.packs);
        for (path, mut change) in layer.changes {
            if let Change::Create(_, Some(FileContent { pack_index: Some(index), .. })) =
                &mut change
            {
                *index += first_pack_index;
            }
            self.apply_change(&path, change)
                .with_context(|| format!("entry \"{:.300}\"", path.escape_ascii().to_string()))?;
        }
        Ok(())
    }

    /// Returns the entries of the directory at `path`. It follows no symbolic link, since the layer of a
    /// whiteout may replace that link with a directory.
    fn find_children(&mut self, path: &[u8]) -> Option<&mut BTreeMap<Vec<u8>, NodeId>> {
        let mut names = path.split(|&byte| byte == b'/').filter(|name| !name.is_empty());
        let id =
            names.try_fold(ROOT_NODE, |id, name| self.nodes[id].children.get(name).copied())?;
        Some(&mut self.nodes[id].children)
    }

    fn apply_change(&mut self, path: &[u8], change: Change) -> Result<()> {
        if matches!(change, Change::Whiteout | Change::OpaqueWhiteout) {
            return Ok(());
        }
        let (parent_path, name) = split_path(path);
        let parent = self.create_directories(parent_path)?;
        let existing = match name {
            b"" => Some(ROOT_NODE),
            _ => self.nodes[parent].children.get(name).copied(),
        };
        let id = match change {
            Change::Create(metadata @ FileMetadata { kind: FileKind::Directory, .. }, _)
                if let Some(id) = existing.filter(|&id| self.is_directory(id)) =>
            {
                self.nodes[id].metadata = metadata;
                return Ok(());
            }
            _ if name.is_empty() => bail!("the root is not a directory"),
            Change::Create(metadata, content) => self.insert_node(metadata, content)?,
            Change::HardLink(target) => self.find_link_target(&target)?,
            _ => {
                self.nodes[parent].children.remove(name);
                return Ok(());
            }
        };
        self.nodes[parent].children.insert(name.to_vec(), id);
        Ok(())
    }

    fn is_directory(&self, id: NodeId) -> bool {
        self.nodes[id].metadata.kind == FileKind::Directory
    }

    fn insert_node(
        &mut self,
        metadata: FileMetadata,
        content: Option<FileContent>,
    ) -> Result<NodeId> {
        let id = self.nodes.len();
        ensure!(
            id as u64 <= MAX_ENTRY_COUNT,
            "the image exceeds the limit of {MAX_ENTRY_COUNT} entries"
        );
        self.nodes.push(Node { metadata, content, children: BTreeMap::new() });
        Ok(id)
    }

    fn resolve_path(&self, path: &[u8]) -> Result<Vec<PathComponent<NodeId>>> {
        let components = resolve_components(ROOT_NODE, path, |parent, name| {
            let id = *self.nodes[parent].children.get(name)?;
            Some((id, self.nodes[id].metadata.kind.clone()))
        });
        let components = components.context("its path has a loop of symbolic links")?;
        let lengths = components.iter().map(|component| component.name.len());
        ensure!(
            lengths.clone().all(|length| length <= MAX_NAME_BYTES)
                && lengths.sum::<usize>() + components.len() <= MAX_PATH_BYTES,
            "its path leads to one that is too long"
        );
        Ok(components)
    }

    /// Returns the directory at `path`, which it creates with its ancestors if they are missing.
    pub fn create_directories(&mut self, path: &[u8]) -> Result<NodeId> {
        self.resolve_path(path)?.into_iter().try_fold(ROOT_NODE, |parent, component| {
            if let Some(id) = component.node {
                let name = component.name.escape_ascii();
                ensure!(self.is_directory(id), "\"{name}\" in its path is not a directory");
                return Ok(id);
            }
            let id = self.insert_node(IMPLICIT_DIRECTORY, None)?;
            self.nodes[parent].children.insert(component.name, id);
            Ok(id)
        })
    }

    fn find_link_target(&self, target: &[u8]) -> Result<NodeId> {
        let (parent_path, name) = split_path(target);
        let parent = self.resolve_path(parent_path)?.last().map_or(Some(ROOT_NODE), |it| it.node);
        let id = parent.and_then(|parent| self.nodes[parent].children.get(name).copied());
        id.filter(|&id| !self.is_directory(id)).with_context(|| {
            format!(
                "the target \"{}\" of the hard link is no file of the image",
                target.escape_ascii()
            )
        })
    }

    /// Returns the index of the tree. It lists only the packs that hold one of its files.
    pub fn encode_tree(&self) -> Vec<u8> {
        // Each name and node, and the index of the first child. Children are consecutive in this order.
        let (mut order, mut first_child_indices) = (vec![(&[][..], ROOT_NODE)], Vec::new());
        let mut link_counts = vec![0; self.nodes.len()];
        while let Some(&(_, id)) = order.get(first_child_indices.len()) {
            link_counts[id] += 1;
            first_child_indices.push(order.len() as u32);
            order.extend(self.nodes[id].children.iter().map(|(name, &child)| (&name[..], child)));
        }
        let (mut packs, mut pack_indices) = (Vec::new(), HashMap::new());
        for index in order.iter().filter_map(|&(_, id)| self.nodes[id].content?.pack_index) {
            pack_indices.entry(index).or_insert_with(|| {
                packs.push(self.packs[index as usize]);
                packs.len() as u32 - 1
            });
        }
        let entries = order.iter().zip(first_child_indices).map(|(&(name, id), first_index)| {
            let (node, count) = (&self.nodes[id], link_counts[id]);
            let mut metadata = node.metadata.clone();
            let body = match node.content {
                Some(FileContent { hash, pack_index }) => {
                    metadata.inode.hard_links =
                        (count > 1).then_some(HardLinks { id: id as u64, count });
                    EntryBody::Content { hash, pack_index: pack_index.map(|it| pack_indices[&it]) }
                }
                None => EntryBody::Children(first_index..first_index + node.children.len() as u32),
            };
            IndexEntry { name, metadata, body }
        });
        encode_index(entries, &packs)
    }
}
