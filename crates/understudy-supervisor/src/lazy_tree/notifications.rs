//! A fanotify group, which tells whether any marked inode has changed.
//!
//! Each file has its own mark, since one on its directory misses a write through a new hard link. Unlike inotify,
//! fanotify has a quota that few other programs use.

use std::ffi::CStr;
use std::io;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};

use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;

use crate::mounts::has_unique_mount_id;

/// The last close of a writable descriptor or mapping also covers stores and `io_submit`, which have no event.
const FILE_EVENTS: u64 = libc::FAN_MODIFY
    | libc::FAN_ATTRIB
    | libc::FAN_CLOSE_WRITE
    | libc::FAN_DELETE_SELF
    | libc::FAN_MOVE_SELF;
const DIRECTORY_EVENTS: u64 =
    FILE_EVENTS | libc::FAN_CREATE | libc::FAN_DELETE | libc::FAN_MOVE | libc::FAN_ONDIR;

const SQUASHFS_MAGIC: libc::c_long = 0x7371_7368;
const EROFS_MAGIC: libc::c_long = 0xe0f5_e1e2;

/// The file systems whose inodes change only through their own mounts. Those of NFS, FUSE, overlayfs and ZFS also
/// change through a server, a layer or a rollback, without an event.
const REPORTING_FILE_SYSTEMS: [libc::c_long; 7] = [
    libc::EXT4_SUPER_MAGIC,
    libc::XFS_SUPER_MAGIC,
    libc::BTRFS_SUPER_MAGIC,
    libc::F2FS_SUPER_MAGIC,
    libc::TMPFS_MAGIC,
    SQUASHFS_MAGIC,
    EROFS_MAGIC,
];

/// These reads empty a full queue of 16,384 events. Beyond that bound the kernel queues one overflow event.
const MAX_READ_COUNT: usize = 128;
const READ_BUFFER_BYTES: usize = 16 << 10;

#[derive(Debug)]
pub(super) struct NotificationGroup(OwnedFd);

/// Returns whether the marks of the inodes on the mount of `directory` report all their changes.
pub(super) fn is_reporting_mount(directory: impl AsFd) -> bool {
    // An unmount removes the marks without an event, so only a new mount id shows it.
    has_unique_mount_id(&directory)
        && rustix::fs::fstatfs(directory)
            .is_ok_and(|status| REPORTING_FILE_SYSTEMS.contains(&status.f_type))
}

impl NotificationGroup {
    /// Creates a group. Without `CAP_SYS_ADMIN`, its marks count against `fs.fanotify.max_user_marks`.
    pub fn create_group() -> io::Result<Self> {
        let create_with_flags = |flags| {
            let flags = flags | libc::FAN_REPORT_FID | libc::FAN_NONBLOCK | libc::FAN_CLOEXEC;
            // SAFETY: The call takes no pointer.
            match unsafe { libc::fanotify_init(flags, libc::O_RDONLY as u32) } {
                -1 => Err(io::Error::last_os_error()),
                // SAFETY: The call has just created this descriptor, so nothing else owns it.
                descriptor => Ok(Self(unsafe { OwnedFd::from_raw_fd(descriptor) })),
            }
        };
        create_with_flags(libc::FAN_UNLIMITED_MARKS).or_else(|_| create_with_flags(0))
    }

    /// Marks `directory` itself, which also reports changes of its names.
    pub fn mark_directory(&self, directory: impl AsFd) -> io::Result<()> {
        self.change_marks(libc::FAN_MARK_ADD, DIRECTORY_EVENTS, directory.as_fd().as_raw_fd(), c".")
    }

    /// Marks the file or symbolic link `name` of `directory`.
    pub fn mark_file(&self, directory: impl AsFd, name: &CStr) -> io::Result<()> {
        let flags = libc::FAN_MARK_ADD | libc::FAN_MARK_DONT_FOLLOW;
        self.change_marks(flags, FILE_EVENTS, directory.as_fd().as_raw_fd(), name)
    }

    pub fn remove_marks(&self) -> io::Result<()> {
        self.change_marks(libc::FAN_MARK_FLUSH, 0, libc::AT_FDCWD, c".")
    }

    fn change_marks(&self, flags: u32, events: u64, directory: i32, name: &CStr) -> io::Result<()> {
        let group = self.0.as_raw_fd();
        // SAFETY: `name` is terminated by a NUL, and outlives the call.
        match unsafe { libc::fanotify_mark(group, flags, events, directory, name.as_ptr()) } {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(()),
        }
    }

    /// Returns whether the queue is certainly empty. The kernel queues an event before its syscall returns.
    pub fn is_queue_empty(&self) -> bool {
        let mut descriptors = [PollFd::new(&self.0, PollFlags::IN)];
        rustix::event::poll(&mut descriptors, Some(&Timespec::default())) == Ok(0)
    }

    /// Discards the queued events. Any that remain only cause a further comparison.
    pub fn discard_events(&self) {
        let mut buffer = [0; READ_BUFFER_BYTES];
        for _ in 0..MAX_READ_COUNT {
            if rustix::io::read(&self.0, &mut buffer) == Err(Errno::AGAIN) {
                return;
            }
        }
    }
}
