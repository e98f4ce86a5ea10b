//! Opening and closing of nodes.

mod entries;

use libc::{
    O_ACCMODE, O_CREAT, O_DIRECTORY, O_EXCL, O_NOFOLLOW, O_PATH, O_RDONLY, O_TRUNC, O_WRONLY,
};

use super::data::FileData;
use super::node::{NodeId, NodeKind};
use super::resolve::{LastComponent, Location, PathArgument};
use crate::context::Context;
use crate::failure::*;
use crate::guest::Guest;
use crate::kernel::Kernel;
use crate::open_file::{FileId, NodeFile, Object};

/// The value of `O_LARGEFILE` in the kernel, which sets it on every open file. The C library
/// defines it as 0.
const LARGE_FILE_FLAG: i32 = 0o100000;

/// The bit that distinguishes `O_TMPFILE` from `O_DIRECTORY`.
const TEMPORARY_FILE_FLAG: i32 = libc::O_TMPFILE & !O_DIRECTORY;

const CREATION_FLAGS: i32 = O_CREAT | O_EXCL | libc::O_NOCTTY | O_TRUNC | libc::O_CLOEXEC;

const MAX_MEMFD_NAME_BYTES: usize = 249;

impl Context<'_> {
    pub fn handle_open(&mut self, path: PathArgument, flags: i32, mode: u32) -> SyscallResult {
        let file = match self.take_opened_file() {
            Some(file) => file,
            None => self.open_path(path, flags, mode)?,
        };
        self.wait_for_opposite_end(file)?;
        // Other threads can take the last descriptors during the wait.
        let descriptor =
            self.kernel.find_free_descriptor(0).inspect_err(|_| self.release_file(file))?;
        Ok(self.kernel.install_descriptor(descriptor, file, flags))
    }

    fn open_path(
        &mut self,
        path: PathArgument,
        mut flags: i32,
        mode: u32,
    ) -> SyscallResult<FileId> {
        if flags & O_PATH == 0 {
            flags |= LARGE_FILE_FLAG;
        } else {
            flags &= O_PATH | O_DIRECTORY | O_NOFOLLOW | libc::O_CLOEXEC;
        }
        let has_flags = |mask: i32| flags & mask == mask;
        check_condition(!has_flags(O_CREAT | O_DIRECTORY), EINVAL)?;
        check_condition(
            !has_flags(TEMPORARY_FILE_FLAG)
                || has_flags(O_DIRECTORY) && flags & O_ACCMODE != O_RDONLY,
            EINVAL,
        )?;
        self.kernel.find_free_descriptor(0)?;
        let last_component =
            match (has_flags(O_CREAT), has_flags(O_NOFOLLOW) || has_flags(O_CREAT | O_EXCL)) {
                (true, true) => LastComponent::Entry,
                (true, false) => LastComponent::Create,
                (false, true) => LastComponent::NoFollow,
                (false, false) => LastComponent::Follow,
            };
        let location = self.resolve_argument(path, last_component)?;
        check_condition(
            !(has_flags(O_CREAT) && location.has_trailing_slash && location.has_ordinary_name()),
            EISDIR,
        )?;
        let node = match location.node {
            Some(_) if has_flags(O_CREAT | O_EXCL) => return Err(EEXIST),
            Some(directory) if has_flags(TEMPORARY_FILE_FLAG) => {
                self.create_temporary_file(directory, mode)?
            }
            Some(node) => self.prepare_existing_node(&location, node, flags).map(|()| node)?,
            None if has_flags(O_CREAT) => {
                self.create_entry(&location, NodeKind::Regular(FileData::default()), mode)?
            }
            None => return Err(ENOENT),
        };
        let object = Object::Node(self.kernel.create_node_file(&location, node));
        let file = self.kernel.create_file(object, node, flags & !CREATION_FLAGS);
        if location.node.is_some()
            && has_flags(O_TRUNC)
            && matches!(self.kernel.file_system.nodes[node].kind, NodeKind::Regular(_))
        {
            self.resize_open_file(file, 0);
        }
        Ok(file)
    }

    /// Checks that node `id` can be opened with `flags`, and loads its content.
    fn prepare_existing_node(
        &mut self,
        location: &Location,
        id: NodeId,
        flags: i32,
    ) -> SyscallResult<()> {
        let file_system = &mut self.kernel.file_system;
        let node = &file_system.nodes[id];
        check_condition(flags & O_DIRECTORY == 0 || node.is_directory(), ENOTDIR)?;
        if flags & O_PATH == 0 {
            let is_read = flags & O_ACCMODE != O_WRONLY;
            let is_written = flags & O_ACCMODE != O_RDONLY || flags & O_TRUNC != 0;
            match &node.kind {
                NodeKind::Directory(_) if is_written || flags & O_CREAT != 0 => return Err(EISDIR),
                NodeKind::Symlink(_) | NodeKind::DescriptorLink(..) => return Err(ELOOP),
                NodeKind::Socket(_) | NodeKind::Anonymous => return Err(ENXIO),
                NodeKind::Pipe(pipe)
                    if !is_read
                        && flags & libc::O_NONBLOCK != 0
                        && pipe.reader_count == 0
                        && !pipe.is_anonymous =>
                {
                    return Err(ENXIO);
                }
                _ => file_system.check_access(
                    id,
                    i32::from(is_read) * libc::R_OK + i32::from(is_written) * libc::W_OK,
                )?,
            }
        }
        if flags & O_TRUNC != 0 {
            return Ok(());
        }
        file_system.load_content(self.guest, location.parent, &location.name, id)
    }

    fn create_temporary_file(&mut self, directory: NodeId, mode: u32) -> SyscallResult<NodeId> {
        let file_system = &mut self.kernel.file_system;
        file_system.get_directory(directory)?;
        file_system.check_access(directory, libc::W_OK | libc::X_OK)?;
        let permissions = mode as u16 & 0o7777 & !self.kernel.process.umask;
        Ok(self.create_unlinked_file(permissions))
    }

    fn create_unlinked_file(&mut self, permissions: u16) -> NodeId {
        let node = self.kernel.file_system.create_user_node(
            NodeKind::Regular(FileData::default()),
            permissions,
            self.guest.get_wall_time(),
        );
        self.kernel.file_system.nodes.insert(node)
    }

    pub fn handle_memfd_create(&mut self, name_address: u64, flags: u32) -> SyscallResult {
        let known_flags =
            libc::MFD_CLOEXEC | libc::MFD_ALLOW_SEALING | libc::MFD_NOEXEC_SEAL | libc::MFD_EXEC;
        let name = self.read_path(name_address)?;
        check_condition(flags & !known_flags == 0 && name.len() <= MAX_MEMFD_NAME_BYTES, EINVAL)?;
        let descriptor = self.kernel.find_free_descriptor(0)?;
        let node = self.create_unlinked_file(0o777);
        let object = Object::Node(NodeFile::new_unlinked(
            [b"/memfd:", name.as_slice(), b" (deleted)"].concat(),
        ));
        let file = self.kernel.create_file(object, node, libc::O_RDWR | LARGE_FILE_FLAG);
        let descriptor_flags = if flags & libc::MFD_CLOEXEC == 0 { 0 } else { libc::O_CLOEXEC };
        Ok(self.kernel.install_descriptor(descriptor, file, descriptor_flags))
    }
}

impl Kernel {
    pub(crate) fn close_node_file(&mut self, guest: &mut dyn Guest, id: FileId) {
        let file = &self.files[id];
        match self.file_system.nodes[file.node].kind {
            NodeKind::Pipe(_) if file.flags & O_PATH == 0 => self.detach_pipe_end(guest, id),
            NodeKind::Regular(_) if file.is_writable() => {
                self.report_file_change(id, libc::IN_CLOSE_WRITE)
            }
            _ => {}
        }
    }
}
