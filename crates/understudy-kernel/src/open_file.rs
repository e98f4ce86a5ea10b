//! Open file descriptions: what one or more descriptors refer to.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::context::Context;
use crate::epoll::Epoll;
use crate::eventfd::EventCounter;
use crate::fs::inotify::Inotify;
use crate::fs::node::{NodeId, NodeKind};
use crate::fs::tree::{ANONYMOUS_NODE, ROOT_NODE, SOCKET_NODE};
use crate::guest::ThreadId;
use crate::kernel::Kernel;
use crate::net::socket::Socket;
use crate::timerfd::Timer;

/// An index into [`Kernel::files`].
pub(crate) type FileId = u32;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct OpenFile {
    pub object: Object,
    /// The node that `fstat` describes.
    pub node: NodeId,
    /// The access mode and status flags, as `F_GETFL` returns them.
    pub flags: i32,
    /// The number of descriptors, plus one while in an accept queue.
    /// Its views together add one more.
    pub reference_count: u32,
    /// The blocked threads, each with the events that wake it.
    pub waiters: Vec<(ThreadId, u32)>,
    /// The epoll instances that watch this file, each with the descriptor that was registered.
    pub registrations: Vec<(FileId, i32)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Object {
    Node(NodeFile),
    Socket(Box<Socket>),
    Epoll(Epoll),
    EventCounter(EventCounter),
    Timer(Timer),
    /// A `signalfd` with its signal mask.
    Signals(u64),
    Inotify(Inotify),
}

/// An open file, directory, device or pipe.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NodeFile {
    pub offset: u64,
    /// The path of the directory entry that was opened, or else the target of `/proc/self/fd/N`.
    pub path: ByteBuf,
    /// The directory of that entry. It is not a counted reference.
    pub parent: NodeId,
    pub entry_state: EntryState,
    /// For a directory, the last name returned. For a generated file, its content.
    pub buffer: ByteBuf,
    /// For a directory, the offset from which entries are newer than the listing. 0 before the listing.
    pub listing_end: u64,
}

/// What has become of the directory entry through which a file was opened.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum EntryState {
    /// There was none, or the machine version does not follow entries.
    #[default]
    Untracked,
    Linked,
    Removed,
    /// Its directory is removed too. `parent` is the nearest ancestor that remains.
    Orphaned,
}

impl NodeFile {
    pub fn get_name(&self) -> &[u8] {
        self.path.rsplit(|&byte| byte == b'/').next().unwrap_or_default()
    }

    pub fn is_removed(&self) -> bool {
        matches!(self.entry_state, EntryState::Removed | EntryState::Orphaned)
    }

    /// Creates the state of a file that is in no directory.
    pub fn new_unlinked(path: impl Into<Vec<u8>>) -> Self {
        Self { path: ByteBuf::from(path), parent: ROOT_NODE, ..Self::default() }
    }
}

impl OpenFile {
    pub fn is_readable(&self) -> bool {
        matches!(self.flags & libc::O_ACCMODE, libc::O_RDONLY | libc::O_RDWR)
    }

    pub fn is_writable(&self) -> bool {
        matches!(self.flags & libc::O_ACCMODE, libc::O_WRONLY | libc::O_RDWR)
    }

    pub fn is_nonblocking(&self) -> bool {
        self.flags & libc::O_NONBLOCK != 0
    }

    /// Returns the state of a file that is known to be an [`Object::Node`].
    pub fn get_node_file(&mut self) -> &mut NodeFile {
        match &mut self.object {
            Object::Node(file) => file,
            _ => unreachable!("the caller has checked that the file is a node"),
        }
    }
}

impl Kernel {
    /// Creates a description of `node` with one reference.
    pub(crate) fn create_file(&mut self, object: Object, node: NodeId, flags: i32) -> FileId {
        self.file_system.nodes[node].reference_count += 1;
        let id = self.files.insert(OpenFile {
            object,
            node,
            flags,
            reference_count: 1,
            waiters: Vec::new(),
            registrations: Vec::new(),
        });
        if matches!(self.file_system.nodes[node].kind, NodeKind::Pipe(_))
            && flags & libc::O_PATH == 0
        {
            self.attach_pipe_end(id);
        }
        id
    }

    /// Creates a description of a socket or an event source. Only `O_NONBLOCK` of `flags` is used.
    pub(crate) fn create_anonymous_file(&mut self, object: Object, flags: i32) -> FileId {
        let node = if matches!(object, Object::Socket(_)) { SOCKET_NODE } else { ANONYMOUS_NODE };
        self.create_file(object, node, libc::O_RDWR | flags & libc::O_NONBLOCK)
    }
}

impl Context<'_> {
    /// Drops one reference to file `id`, and destroys the file with the last one.
    pub fn release_file(&mut self, id: FileId) {
        let file = &mut self.kernel.files[id];
        file.reference_count -= 1;
        if file.reference_count > 0 {
            return;
        }
        let node = file.node;
        self.kernel.remove_epoll_links(id);
        self.kernel.release_file_locks(id);
        match self.kernel.files[id].object {
            Object::Node(_) => self.kernel.close_node_file(self.guest, id),
            Object::Socket(_) => self.close_socket(id),
            Object::Timer(_) => self.kernel.set_timer_expiry(id, None),
            Object::Signals(_) => self.kernel.signal_files.retain(|&other| other != id),
            Object::Inotify(_) => self.kernel.inotify_files.retain(|&other| other != id),
            Object::Epoll(_) | Object::EventCounter(_) => {}
        }
        self.kernel.wake_waiters(id, u32::MAX);
        self.kernel.files.remove(id);
        self.release_node(node);
    }
}
