//! Nodes, the equivalent of inodes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use understudy_protocol::files::Owner;
use understudy_protocol::time::WallTime;

use super::data::FileData;
use super::device::Device;
use super::directory::offsets::EntryOffsets;
use crate::guest::{ProcessId, ThreadId};
use crate::open_file::FileId;
use crate::pipe::Pipe;

/// An index into the node table. The inode number is one more.
pub(crate) type NodeId = u32;

/// Stands for the executable of a process in [`NodeKind::DescriptorLink`].
pub(crate) const EXECUTABLE_DESCRIPTOR: i32 = -1;

/// The seconds and nanoseconds of a file time, as in `timespec`.
pub(crate) type Timestamp = [i64; 2];

pub(crate) fn convert_wall_time(time: WallTime) -> Timestamp {
    [(time.0 / 1_000_000_000) as i64, (time.0 % 1_000_000_000) as i64]
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Node {
    pub kind: NodeKind,
    pub permissions: u16,
    pub owner: Owner,
    /// Whether no user has the rights of its owner, as for generated files and the system files of the host.
    pub is_protected: bool,
    /// Whether the program created, changed or moved the node.
    pub is_written: bool,
    /// It includes the names on the host that have not been looked up.
    pub link_count: u32,
    /// The number of open files, shared mappings, bound sockets and working directories.
    pub reference_count: u32,
    pub modified: Timestamp,
    /// The time of the last change of the content or of the metadata, unless it equals `modified`.
    pub changed: Option<Timestamp>,
    /// The access time, if the program has set one. Reads do not change it.
    pub accessed: Option<Timestamp>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum NodeKind {
    Directory(Box<Directory>),
    Regular(FileData),
    Symlink(ByteBuf),
    Pipe(Box<Pipe>),
    Device(Device),
    Generated(super::generated::GeneratedFile),
    /// `/proc/self/task/N/comm`.
    ThreadName(ThreadId),
    /// `fd/N` in the directory of a process, `cwd` for `AT_FDCWD`, or `exe` for [`EXECUTABLE_DESCRIPTOR`].
    DescriptorLink(ProcessId, i32),
    /// The name of a Unix socket, with the socket while it is open.
    Socket(Option<FileId>),
    /// The node of every event source.
    Anonymous,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Directory {
    /// The directory itself for the root and after removal.
    pub parent: NodeId,
    pub entries: BTreeMap<ByteBuf, NodeId>,
    pub offsets: EntryOffsets,
    /// The host directory that supplies further entries.
    pub host_path: Option<ByteBuf>,
    /// Whether `entries` has all names. A directory is listed before it is first changed, so removed
    /// host files need no whiteouts.
    pub is_complete: bool,
}

impl NodeKind {
    pub fn new_directory(host_path: Option<Vec<u8>>) -> Self {
        Self::Directory(Box::new(Directory {
            parent: 0,
            entries: BTreeMap::new(),
            offsets: EntryOffsets::default(),
            is_complete: host_path.is_none(),
            host_path: host_path.map(ByteBuf::from),
        }))
    }
}

impl Node {
    /// Creates a protected node of root that is in no directory.
    pub fn new(kind: NodeKind, permissions: u16, modified: Timestamp) -> Self {
        Self {
            kind,
            permissions,
            owner: Owner::default(),
            is_protected: true,
            is_written: false,
            link_count: 0,
            reference_count: 0,
            modified,
            changed: None,
            accessed: None,
        }
    }

    /// Returns this node with `owner`, and without protection.
    pub fn with_owner(self, owner: Owner) -> Self {
        Self { owner, is_protected: false, ..self }
    }

    pub fn is_directory(&self) -> bool {
        matches!(self.kind, NodeKind::Directory(_))
    }

    /// Returns the `S_IFMT` bits of the mode.
    pub fn get_file_type(&self) -> u32 {
        match self.kind {
            NodeKind::Directory(_) => libc::S_IFDIR,
            NodeKind::Regular(_) | NodeKind::Generated(_) | NodeKind::ThreadName(_) => {
                libc::S_IFREG
            }
            NodeKind::Symlink(_) | NodeKind::DescriptorLink(..) => libc::S_IFLNK,
            NodeKind::Pipe(_) => libc::S_IFIFO,
            NodeKind::Device(device) if device.is_stream() => libc::S_IFIFO,
            NodeKind::Device(_) => libc::S_IFCHR,
            NodeKind::Socket(_) => libc::S_IFSOCK,
            NodeKind::Anonymous => 0,
        }
    }

    /// Records a change of the metadata alone.
    pub fn mark_changed(&mut self, now: WallTime) {
        self.changed = Some(convert_wall_time(now));
    }

    pub fn mark_modified(&mut self, now: WallTime) {
        (self.modified, self.changed) = (convert_wall_time(now), None);
        // The shared directories, such as `/tmp`, belong to root.
        self.is_written |= self.owner.user_id != 0 || !self.is_directory();
    }
}
