//! Declared trees in the cache. A tree is present once its index and all its parts are.

use std::collections::HashSet;
use std::io;

use understudy_protocol::files::ContentReference;
use understudy_protocol::files::index::TreeIndex;
use understudy_protocol::ids::ContentHash;

use super::ContentCache;

/// One cache entry of a tree.
#[derive(Debug, Clone)]
pub struct TreePart {
    /// The entry.
    pub content: ContentReference,
    /// The files in it, if it is a pack.
    pub members: Vec<ContentReference>,
}

impl ContentCache {
    /// Returns whether the cache holds `reference`, with all its files if it is a tree, and counts that
    /// as a use. It does no I/O.
    pub fn contains_content(&self, reference: &ContentReference) -> bool {
        let has_all_parts = || {
            let entries = self.lock_entries();
            (entries.tree_parts.get(&reference.hash))
                .is_some_and(|parts| parts.iter().all(|part| entries.is_intact(part)))
        };
        self.contains_hash(&reference.hash) && (!reference.is_tree() || has_all_parts())
    }

    /// Returns whether `reference`, or a part of that tree, has failed a verification. It does no I/O.
    pub fn has_damaged_entry(&self, reference: &ContentReference) -> bool {
        let entries = self.lock_entries();
        let parts = entries.tree_parts.get(&reference.hash).into_iter().flatten();
        (parts.chain([&reference.hash]))
            .any(|hash| entries.by_hash.get(hash).is_some_and(|entry| entry.is_damaged))
    }

    /// Returns the parts of `tree`, whose index is in the cache.
    pub fn list_tree_parts(&self, tree: &ContentReference) -> io::Result<Vec<TreePart>> {
        let bytes = self.read_entry(&tree.hash)?;
        let list_parts = || {
            let index = TreeIndex(&bytes);
            let create_pack = |(hash, size)| TreePart {
                content: ContentReference { hash, size, path: Vec::new() },
                members: Vec::new(),
            };
            let mut packs: Vec<_> = index.list_packs()?.into_iter().map(create_pack).collect();
            let mut large_files = Vec::new();
            for file in index.list_files(&tree.path)? {
                match file.pack_index {
                    Some(index) => packs.get_mut(index as usize)?.members.push(file.content),
                    None => {
                        large_files.push(TreePart { content: file.content, members: Vec::new() })
                    }
                }
            }
            packs.append(&mut large_files);
            Some(packs)
        };
        list_parts().ok_or_else(|| io::Error::other(format!("index {} is malformed", tree.hash)))
    }

    /// Makes `tree` present. Its index and its `parts` must be in the cache.
    pub fn insert_tree(&self, tree: &ContentReference, parts: &[TreePart]) -> io::Result<()> {
        let list_members = |pack: &TreePart| {
            let mut hashes: Vec<_> = pack.members.iter().map(|member| member.hash).collect();
            hashes.sort_unstable();
            (pack.content.hash, hashes)
        };
        let packs = parts.iter().filter(|part| !part.members.is_empty());
        let pack_members: Vec<_> = packs.map(list_members).collect();
        let parts: HashSet<_> = parts.iter().map(|part| part.content.hash).collect();
        let mut entries = self.lock_entries();
        let is_absent = |hash: &&ContentHash| !entries.by_hash.contains_key(hash);
        if let Some(hash) = parts.iter().chain([&tree.hash]).find(is_absent) {
            return Err(io::Error::other(format!("part {hash} of a tree has expired")));
        }
        entries.pack_members.extend(pack_members);
        entries.tree_parts.insert(tree.hash, parts);
        Ok(())
    }

    /// Returns the part of `tree` that is or holds `file`. It does no I/O.
    pub(crate) fn find_part(&self, tree: &ContentHash, file: &ContentHash) -> Option<ContentHash> {
        let entries = self.lock_entries();
        let parts = entries.tree_parts.get(tree)?;
        let holds_file = |part: &&ContentHash| {
            entries.pack_members.get(part).is_some_and(|hashes| hashes.binary_search(file).is_ok())
        };
        parts.get(file).or_else(|| parts.iter().find(holds_file)).copied()
    }

    /// Returns the hashes of all trees.
    pub(crate) fn list_trees(&self) -> Vec<ContentHash> {
        self.lock_entries().tree_parts.keys().copied().collect()
    }
}
