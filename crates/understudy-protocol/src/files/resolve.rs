//! Path resolution within the root directory of an image.

use super::FileKind;
use super::index::TreeIndex;

/// The limit of Linux.
const MAX_SYMLINK_COUNT: usize = 40;

/// One component of a path without symbolic links.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PathComponent<Node> {
    /// The name within the preceding component.
    pub name: Vec<u8>,
    /// The file with that name, if it exists.
    pub node: Option<Node>,
}

/// Returns the components of what `path` leads to, or `None` for a loop. It follows all symbolic links, and
/// neither they nor `..` can leave `root`. `find_child` returns the entry of a directory with a name.
pub fn resolve_components<Node: Copy>(
    root: Node,
    path: &[u8],
    find_child: impl Fn(Node, &[u8]) -> Option<(Node, FileKind)>,
) -> Option<Vec<PathComponent<Node>>> {
    let list_names =
        |path: &[u8]| path.rsplit(|&byte| byte == b'/').map(<[u8]>::to_vec).collect::<Vec<_>>();
    let (mut names, mut symlink_count) = (list_names(path), 0);
    let mut components: Vec<PathComponent<Node>> = Vec::new();
    while let Some(name) = names.pop() {
        match &name[..] {
            b"" | b"." => continue,
            b".." => {
                components.pop();
                continue;
            }
            _ => {}
        }
        let parent = components.last().map_or(Some(root), |parent| parent.node);
        match parent.and_then(|parent| find_child(parent, &name)) {
            Some((_, FileKind::Symlink(_))) if symlink_count == MAX_SYMLINK_COUNT => return None,
            Some((_, FileKind::Symlink(target))) => {
                symlink_count += 1;
                if target.starts_with(b"/") {
                    components.clear();
                }
                names.extend(list_names(&target));
            }
            child => components.push(PathComponent { name, node: child.map(|(node, _)| node) }),
        }
    }
    Some(components)
}

impl TreeIndex<'_> {
    /// Like [`resolve_components`], with the indices of entries as nodes.
    pub fn resolve_path(self, path: &[u8]) -> Option<Vec<PathComponent<u32>>> {
        resolve_components(0, path, |parent, name| {
            let index = self.find_child_index(&self.get_entry(parent)?, name)?;
            Some((index, self.get_entry(index)?.metadata.kind))
        })
    }

    /// Returns the entry that `path` leads to, through symbolic links.
    pub fn find_target(&self, path: &[u8]) -> Option<super::index::IndexEntry<'_>> {
        self.get_entry(self.resolve_path(path)?.last().map_or(Some(0), |it| it.node)?)
    }
}
