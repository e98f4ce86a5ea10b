//! `flock`, POSIX record locks and open file description locks.

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::node::NodeId;
use crate::context::Context;
use crate::failure::*;
use crate::guest::ProcessId;
use crate::kernel::Kernel;
use crate::open_file::{FileId, Object};

/// The pseudo-event that wakes a thread that waits for a lock. No `poll` event has this bit.
const LOCK_RELEASED: u32 = 1 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Owner {
    /// A POSIX record lock.
    Process(ProcessId),
    /// An open file description lock.
    Description(FileId),
    /// A `flock` lock, which does not interact with the other two kinds.
    WholeFile(FileId),
}

/// A held lock. The locks of one owner on one node do not overlap.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Lock {
    node: NodeId,
    owner: Owner,
    start: u64,
    /// The first byte after the range, or `u64::MAX` if the range has no end.
    end: u64,
    is_exclusive: bool,
}

/// `struct flock`.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct LockRequest {
    kind: i16,
    whence: i16,
    padding: u32,
    start: i64,
    length: i64,
    process_id: i32,
    trailing_padding: u32,
}

impl Lock {
    fn cover_file(node: NodeId, owner: Owner, is_exclusive: bool) -> Self {
        Self { node, owner, start: 0, end: u64::MAX, is_exclusive }
    }

    fn overlaps_lock(&self, other: &Self) -> bool {
        self.node == other.node && self.start < other.end && other.start < self.end
    }
}

impl Kernel {
    fn find_conflict(&self, request: &Lock) -> Option<Lock> {
        let is_whole_file = |lock: &Lock| matches!(lock.owner, Owner::WholeFile(_));
        self.locks.iter().copied().find(|held| {
            held.overlaps_lock(request)
                && held.owner != request.owner
                && is_whole_file(held) == is_whole_file(request)
                && (held.is_exclusive || request.is_exclusive)
        })
    }

    /// Unlocks the range of `range` for its owner.
    fn unlock_range(&mut self, range: Lock) {
        let removed: Vec<Lock> = self
            .locks
            .extract_if(.., |held| held.owner == range.owner && held.overlaps_lock(&range))
            .collect();
        if removed.is_empty() {
            return;
        }
        let remainders = removed.into_iter().flat_map(|held| {
            [Lock { end: range.start, ..held }, Lock { start: range.end, ..held }]
        });
        self.locks.extend(remainders.filter(|lock| lock.start < lock.end));
        for id in 0..self.files.get_end() {
            if self.files.get(id).is_some_and(|file| file.node == range.node) {
                self.wake_waiters(id, LOCK_RELEASED);
            }
        }
    }

    /// Releases the POSIX locks of the process on the node of file `id`, as closing any of its descriptors does.
    pub(crate) fn release_process_locks(&mut self, id: FileId) {
        let owner = Owner::Process(self.process.get_selected_id());
        self.unlock_range(Lock::cover_file(self.files[id].node, owner, false));
    }

    pub(crate) fn release_file_locks(&mut self, id: FileId) {
        for owner in [Owner::Description(id), Owner::WholeFile(id)] {
            self.unlock_range(Lock::cover_file(self.files[id].node, owner, false));
        }
    }
}

impl Context<'_> {
    fn acquire_lock(&mut self, id: FileId, lock: Lock, may_block: bool) -> SyscallResult {
        if self.kernel.find_conflict(&lock).is_some() {
            return Err(if may_block {
                self.block_with_timeout(id, LOCK_RELEASED, None)
            } else {
                EAGAIN
            });
        }
        self.kernel.unlock_range(lock);
        self.kernel.locks.push(lock);
        Ok(0)
    }

    pub fn handle_flock(&mut self, descriptor: i32, operation: i32) -> SyscallResult {
        let kind = operation & !libc::LOCK_NB;
        check_condition(matches!(kind, libc::LOCK_SH | libc::LOCK_EX | libc::LOCK_UN), EINVAL)?;
        let id = self.kernel.get_file(descriptor)?;
        let lock = Lock::cover_file(
            self.kernel.files[id].node,
            Owner::WholeFile(id),
            kind == libc::LOCK_EX,
        );
        // As on Linux, a conversion gives up the old lock even if it then fails.
        self.kernel.unlock_range(lock);
        if kind == libc::LOCK_UN { Ok(0) } else { self.acquire_lock(id, lock, kind == operation) }
    }

    pub fn handle_record_lock(&mut self, id: FileId, command: i32, address: u64) -> SyscallResult {
        let request: LockRequest = self.read_value(address)?;
        let owner = match command >= libc::F_OFD_GETLK {
            true => Owner::Description(id),
            false => Owner::Process(self.kernel.process.get_selected_id()),
        };
        check_condition(matches!(owner, Owner::Process(_)) || request.process_id == 0, EINVAL)?;
        let lock = self.decode_lock(id, owner, &request)?;
        let file = &self.kernel.files[id];
        match (command, i32::from(request.kind)) {
            (libc::F_GETLK | libc::F_OFD_GETLK, libc::F_RDLCK | libc::F_WRLCK) => {
                let reply = match self.kernel.find_conflict(&lock) {
                    None => LockRequest { kind: libc::F_UNLCK as i16, ..request },
                    Some(held) => LockRequest {
                        kind: if held.is_exclusive { libc::F_WRLCK } else { libc::F_RDLCK } as i16,
                        whence: libc::SEEK_SET as i16,
                        start: held.start as i64,
                        length: if held.end == u64::MAX {
                            0
                        } else {
                            (held.end - held.start) as i64
                        },
                        process_id: match held.owner {
                            Owner::Process(id) => id as i32,
                            _ => -1,
                        },
                        ..request
                    },
                };
                self.write_value(address, &reply).map(|()| 0)
            }
            (libc::F_GETLK | libc::F_OFD_GETLK, _) => Err(EINVAL),
            (_, libc::F_UNLCK) => {
                self.kernel.unlock_range(lock);
                Ok(0)
            }
            (_, libc::F_RDLCK | libc::F_WRLCK) => {
                check_condition(
                    if lock.is_exclusive { file.is_writable() } else { file.is_readable() },
                    EBADF,
                )?;
                self.acquire_lock(id, lock, matches!(command, libc::F_SETLKW | libc::F_OFD_SETLKW))
            }
            _ => Err(EINVAL),
        }
    }

    fn decode_lock(
        &mut self,
        id: FileId,
        owner: Owner,
        request: &LockRequest,
    ) -> SyscallResult<Lock> {
        let node = self.kernel.files[id].node;
        let origin = match (i32::from(request.whence), &self.kernel.files[id].object) {
            (libc::SEEK_CUR, Object::Node(file)) => file.offset,
            (libc::SEEK_SET | libc::SEEK_CUR, _) => 0,
            (libc::SEEK_END, _) => self.get_node_size(node),
            _ => return Err(EINVAL),
        };
        let first = origin.checked_add_signed(request.start).ok_or(EINVAL)?;
        let second = if request.length == 0 {
            u64::MAX
        } else {
            first.checked_add_signed(request.length).ok_or(EINVAL)?
        };
        let is_exclusive = i32::from(request.kind) == libc::F_WRLCK;
        Ok(Lock { node, owner, start: first.min(second), end: first.max(second), is_exclusive })
    }
}
