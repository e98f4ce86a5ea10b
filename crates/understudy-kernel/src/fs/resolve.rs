//! Path resolution.

use super::node::{EXECUTABLE_DESCRIPTOR, NodeId, NodeKind};
use super::tree::{ROOT_NODE, join_path};
use crate::context::Context;
use crate::failure::*;
use crate::guest::ProcessId;
use crate::kernel::Kernel;
use crate::open_file::FileId;

const MAX_SYMLINK_COUNT: u32 = 40;
const MAX_NAME_BYTES: usize = 255;

/// A path in guest memory, and the descriptor that it is relative to.
#[derive(Debug, Clone, Copy)]
pub(crate) struct PathArgument {
    pub directory: i32,
    pub address: u64,
}

/// The existing file that a syscall acts on.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Target {
    /// A path with `AT_*` flags.
    Path(PathArgument, i32),
    Descriptor(i32),
}

/// How the last component of a path is treated.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum LastComponent {
    Follow,
    /// A symbolic link is followed only before a trailing slash.
    NoFollow,
    /// The entry is to be created or removed, so it is neither followed nor checked.
    Entry,
    /// As `Follow`, for `O_CREAT`, which fails before a trailing slash.
    Create,
}

impl LastComponent {
    pub fn from_flags(flags: i32) -> Self {
        if flags & libc::AT_SYMLINK_NOFOLLOW == 0 { Self::Follow } else { Self::NoFollow }
    }
}

/// The directory entry, existing or not, that a path names.
#[derive(Debug)]
pub(crate) struct Location {
    pub parent: NodeId,
    /// The last component. It is empty for the root and for a descriptor.
    pub name: Vec<u8>,
    pub node: Option<NodeId>,
    /// The open file, if the path ends in a descriptor.
    pub file: Option<FileId>,
    pub has_trailing_slash: bool,
}

impl Location {
    fn from_node(node: NodeId) -> Self {
        Self {
            parent: ROOT_NODE,
            name: Vec::new(),
            node: Some(node),
            file: None,
            has_trailing_slash: false,
        }
    }

    /// Returns whether the last component is a name that can be added or removed.
    pub fn has_ordinary_name(&self) -> bool {
        !matches!(self.name.as_slice(), b"" | b"." | b"..")
    }
}

/// Pushes the components of `path` so that the first one is popped first.
fn push_components(stack: &mut Vec<Vec<u8>>, path: &[u8]) {
    stack.extend(
        path.rsplit(|&byte| byte == b'/').filter(|name| !name.is_empty()).map(<[u8]>::to_vec),
    );
}

impl Kernel {
    /// Returns the absolute path of `location`, as `/proc/self/fd` shows it.
    pub(super) fn get_location_path(&self, location: &Location) -> Vec<u8> {
        let get_path = |id| {
            self.file_system.get_directory_path(id).unwrap_or_else(|_| b"/ (deleted)".to_vec())
        };
        match (location.file, location.node) {
            (Some(file), _) => self.describe_open_file(file),
            (_, Some(id)) if self.file_system.nodes[id].is_directory() => get_path(id),
            _ => join_path(&get_path(location.parent), &location.name),
        }
    }
}

impl Context<'_> {
    /// Returns the location of `descriptor`, or of the working directory for `AT_FDCWD`.
    pub(super) fn locate_descriptor(&self, descriptor: i32) -> SyscallResult<Location> {
        if descriptor == libc::AT_FDCWD {
            return Ok(Location::from_node(self.kernel.process.working_directory));
        }
        let file = self.kernel.get_path_file(descriptor)?;
        Ok(Location { file: Some(file), ..Location::from_node(self.kernel.files[file].node) })
    }

    /// Like [`Self::locate_descriptor`], for a link in the directory of the process `id`.
    pub(super) fn locate_link_target(
        &self,
        id: ProcessId,
        descriptor: i32,
    ) -> SyscallResult<Location> {
        if id == self.kernel.process.get_selected_id() && descriptor != EXECUTABLE_DESCRIPTOR {
            return self.locate_descriptor(descriptor);
        }
        let process = self.kernel.process.get(id).ok_or(ENOENT)?;
        if descriptor == libc::AT_FDCWD {
            return Ok(Location::from_node(process.working_directory));
        }
        let file = match descriptor {
            EXECUTABLE_DESCRIPTOR => process.executable.ok_or(ENOENT)?,
            _ => process.descriptors.get(descriptor as u32).ok_or(ENOENT)?.file,
        };
        Ok(Location { file: Some(file), ..Location::from_node(self.kernel.files[file].node) })
    }

    pub fn resolve_path(
        &mut self,
        directory: i32,
        path: &[u8],
        last_component: LastComponent,
    ) -> SyscallResult<Location> {
        let mut location = match path.first().ok_or(ENOENT)? {
            b'/' => Location::from_node(ROOT_NODE),
            _ => self.locate_descriptor(directory)?,
        };
        let mut has_trailing_slash = path.ends_with(b"/");
        let mut components = Vec::new();
        push_components(&mut components, path);
        let mut symlink_count = 0;
        while let Some(name) = components.pop() {
            let parent = location.node.ok_or(ENOENT)?;
            let is_last = components.is_empty();
            let node = self.find_component(parent, &name)?;
            location = Location { parent, name, node, file: None, has_trailing_slash: false };
            let is_followed = match last_component {
                _ if !is_last => true,
                LastComponent::Create if has_trailing_slash && location.has_ordinary_name() => {
                    return Err(EISDIR);
                }
                LastComponent::Follow | LastComponent::Create => true,
                LastComponent::NoFollow => has_trailing_slash,
                LastComponent::Entry => false,
            };
            match node.filter(|_| is_followed).map(|id| &self.kernel.file_system.nodes[id].kind) {
                Some(NodeKind::Symlink(target)) => {
                    symlink_count += 1;
                    check_condition(symlink_count <= MAX_SYMLINK_COUNT, ELOOP)?;
                    has_trailing_slash |= is_last && target.ends_with(b"/");
                    push_components(&mut components, target);
                    location = Location::from_node(if target.starts_with(b"/") {
                        ROOT_NODE
                    } else {
                        parent
                    });
                }
                Some(&NodeKind::DescriptorLink(process, descriptor)) => {
                    location = self.locate_link_target(process, descriptor)?
                }
                _ => {}
            }
        }
        if has_trailing_slash
            && last_component != LastComponent::Entry
            && let Some(id) = location.node
        {
            self.kernel.file_system.get_directory(id)?;
        }
        Ok(Location { has_trailing_slash, ..location })
    }

    fn find_component(&mut self, parent: NodeId, name: &[u8]) -> SyscallResult<Option<NodeId>> {
        let grandparent = self.kernel.file_system.get_directory(parent)?.parent;
        self.kernel.file_system.check_access(parent, libc::X_OK)?;
        match name {
            b"." => Ok(Some(parent)),
            b".." => Ok(Some(grandparent)),
            _ => {
                check_condition(name.len() <= MAX_NAME_BYTES, ENAMETOOLONG)?;
                self.refresh_process_directory(parent, Some(name));
                let node = self.kernel.file_system.find_entry(self.guest, parent, name)?;
                node.map(|id| self.store_generated_file(id).map(|()| id)).transpose()
            }
        }
    }

    pub(super) fn resolve_argument(
        &mut self,
        argument: PathArgument,
        last_component: LastComponent,
    ) -> SyscallResult<Location> {
        let path = self.read_path(argument.address)?;
        self.resolve_path(argument.directory, &path, last_component)
    }

    /// Returns the node of `target`, with its location.
    pub fn resolve_target(&mut self, target: Target) -> SyscallResult<(NodeId, Location)> {
        let location = match target {
            Target::Descriptor(descriptor) => {
                check_condition(descriptor >= 0, EBADF)?;
                self.locate_descriptor(descriptor)?
            }
            Target::Path(argument, flags) => {
                let allows_empty_path = flags & libc::AT_EMPTY_PATH != 0;
                let path = if allows_empty_path && argument.address == 0 {
                    Vec::new()
                } else {
                    self.read_path(argument.address)?
                };
                if allows_empty_path && path.is_empty() {
                    self.locate_descriptor(argument.directory)?
                } else {
                    self.resolve_path(argument.directory, &path, LastComponent::from_flags(flags))?
                }
            }
        };
        Ok((location.node.ok_or(ENOENT)?, location))
    }
}
