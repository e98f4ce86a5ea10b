//! Blocking and waking of threads.
//!
//! A blocked syscall has no continuation. The runtime repeats it, and [`Progress`] carries what the
//! earlier attempts did. As on Linux, it keeps its open files, whatever happens to their descriptors.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_protocol::log::MachineVersion;
use understudy_protocol::prefetch::PrefetchList;
use understudy_protocol::time::GuestTime;

use crate::context::Context;
use crate::duration::TimeFormat;
use crate::failure::*;
use crate::guest::{Guest, ProcessId, ThreadId};
use crate::id_table::IdTable;
use crate::kernel::Kernel;
use crate::open_file::{FileId, Object};
use crate::readiness::{ERROR, HANGUP};

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub deadline: Option<GuestTime>,
    /// The bytes or messages that earlier attempts transferred.
    pub transferred_count: usize,
    /// The bytes of the last message in `transferred_count`, if `sendmmsg` has sent only a part of it.
    pub partial_message_length: usize,
    /// Where `select` and `ppoll` store the time that is left.
    pub remaining_time_output: Option<(u64, TimeFormat)>,
    /// Whether `SA_RESTART` applies.
    pub is_restartable: bool,
    /// Whether the syscall has had its effect, so that a signal makes it return 0.
    pub succeeds_when_interrupted: bool,
    pub bound_files: BoundFiles,
}

/// The descriptor arguments of a blocked syscall, each with the file that it named in the first attempt.
pub(crate) type BoundFiles = [Option<(i32, FileId)>; 2];

/// Returns the indexes of the arguments that a blocking syscall resolves only once.
fn list_descriptor_arguments(number: i64) -> &'static [usize] {
    match number {
        libc::SYS_sendfile => &[0, 1],
        libc::SYS_copy_file_range => &[0, 2],
        libc::SYS_open | libc::SYS_creat => &[],
        _ if is_poll(number) => &[],
        _ => &[0],
    }
}

/// Returns whether the syscall resolves a set of descriptors again after each wake-up.
fn is_poll(number: i64) -> bool {
    matches!(number, libc::SYS_poll | libc::SYS_ppoll | libc::SYS_select | libc::SYS_pselect6)
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct ThreadWait {
    process_id: ProcessId,
    progress: Progress,
    /// The files that list the thread as a waiter. The vector is kept for its capacity.
    files: Vec<FileId>,
    /// The files to which the blocked syscall holds a counted reference.
    held_files: Vec<FileId>,
    is_woken: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Waits {
    threads: IdTable<ThreadId, ThreadWait>,
    /// Holds each thread at most once.
    woken_threads: VecDeque<ThreadId>,
    /// Overrides the descriptor table while a blocked syscall is repeated.
    #[serde(skip)]
    pub bound_files: BoundFiles,
}

impl Waits {
    pub fn list_working_set(&self, list: &mut PrefetchList) {
        self.threads.list_working_set(list);
        list.add_slice(self.woken_threads.as_slices().0);
        if let Some(wait) = self.threads.get_values().first() {
            list.add_slice(&wait.files);
        }
    }
}

impl Kernel {
    fn get_thread_wait(&mut self, thread: ThreadId) -> &mut ThreadWait {
        let process_id = self.process.get_selected_id();
        self.waits
            .threads
            .get_or_insert_with(thread, || ThreadWait { process_id, ..ThreadWait::default() })
    }

    /// Makes every event of file `id` wake `thread`, which belongs to no process, until the file is destroyed.
    pub(crate) fn add_kernel_waiter(&mut self, thread: ThreadId, id: FileId) {
        self.waits.threads.get_or_insert_with(thread, ThreadWait::default);
        self.files[id].waiters.push((thread, u32::MAX));
    }

    /// Returns the next blocked thread that should repeat its syscall. Every call that changes the
    /// kernel may wake threads.
    pub fn pop_woken_thread(&mut self) -> Option<ThreadId> {
        self.waits.woken_threads.pop_front()
    }

    /// Discards the state of a thread that has exited, and so is in no blocked syscall.
    pub fn remove_thread(&mut self, thread: ThreadId) {
        self.end_wait(thread);
        self.waits.threads.remove(thread);
    }

    /// Returns whether a player event could wake a blocked thread.
    pub fn wakes_on_input(&self) -> bool {
        let mut waits = self.waits.threads.get_values().iter();
        waits.any(|wait| wait.files.iter().any(|&id| self.is_reachable_by_players(id)))
    }

    pub(crate) fn is_reachable_by_players(&self, id: FileId) -> bool {
        match self.files.get(id).map(|file| &file.object) {
            Some(Object::Socket(socket)) => socket.is_reachable_by_players(),
            Some(Object::Epoll(epoll)) => {
                epoll.iterate_files().any(|id| self.is_reachable_by_players(id))
            }
            _ => false,
        }
    }

    /// Returns whether a timer descriptor could wake a blocked thread.
    pub fn wakes_on_timer(&self) -> bool {
        self.timers.iter().any(|&(_, id)| self.has_waiter(id))
    }

    /// Returns whether a thread waits for file `id`, or for an epoll instance that watches it.
    fn has_waiter(&self, id: FileId) -> bool {
        let file = &self.files[id];
        !file.waiters.is_empty()
            || file.registrations.iter().any(|&(epoll, _)| self.has_waiter(epoll))
    }

    /// Abandons the blocked syscalls of the selected process.
    pub(crate) fn remove_own_threads(&mut self, guest: &mut dyn Guest) {
        let (process_id, threads) = (self.process.get_selected_id(), &self.waits.threads);
        let entries = threads.get_ids().iter().zip(threads.get_values()).rev();
        let own_threads = entries.filter(|(_, wait)| wait.process_id == process_id);
        for thread in own_threads.map(|(&thread, _)| thread).collect::<Vec<_>>() {
            let held_count = self.count_held_files(thread);
            Context { thread, ..Context::new(self, guest) }.release_held_files(held_count);
            self.remove_thread(thread);
        }
    }

    /// Unregisters `thread` from all files, and takes the progress of its syscall.
    pub(crate) fn end_wait(&mut self, thread: ThreadId) -> Progress {
        let Some(wait) = self.waits.threads.get_mut(thread) else {
            return Progress::default();
        };
        for id in wait.files.drain(..) {
            if let Some(file) = self.files.get_mut(id) {
                file.waiters.retain(|&(waiter, _)| waiter != thread);
            }
        }
        if std::mem::take(&mut wait.is_woken) {
            self.waits.woken_threads.retain(|&woken| woken != thread);
        }
        std::mem::take(&mut wait.progress)
    }

    pub(crate) fn count_held_files(&self, thread: ThreadId) -> usize {
        self.waits.threads.get(thread).map_or(0, |wait| wait.held_files.len())
    }

    pub(crate) fn save_progress(&mut self, thread: ThreadId, progress: Progress) {
        self.get_thread_wait(thread).progress = progress;
    }

    /// Wakes the threads that wait for any of `events` on file `id`.
    pub(crate) fn wake_waiters(&mut self, id: FileId, events: u32) {
        for &(thread, interest) in &self.files[id].waiters {
            if interest & events != 0
                && let Some(wait) = self.waits.threads.get_mut(thread)
                && !std::mem::replace(&mut wait.is_woken, true)
            {
                self.waits.woken_threads.push_back(thread);
            }
        }
    }
}

impl Context<'_> {
    /// Takes a reference to each file of syscall `number`, which has just blocked.
    pub fn hold_files(&mut self, number: i64, arguments: [u64; 6]) {
        if self.kernel.machine_version < MachineVersion::Third {
            return;
        }
        let indexes = list_descriptor_arguments(number);
        for (entry, &index) in self.progress.bound_files.iter_mut().zip(indexes) {
            let descriptor = arguments[index] as i32;
            *entry = self.kernel.get_path_file(descriptor).ok().map(|id| (descriptor, id));
        }
        self.kernel.get_thread_wait(self.thread);
        let Some(wait) = self.kernel.waits.threads.get_mut(self.thread) else { return };
        let polled_files = if is_poll(number) { &wait.files[..] } else { &[] };
        let bound_files = self.progress.bound_files.iter().flatten().map(|(_, id)| id);
        for &id in bound_files.chain(polled_files) {
            self.kernel.files[id].reference_count += 1;
            wait.held_files.push(id);
        }
    }

    /// Drops the `count` oldest references of the thread, which are those of its previous attempt.
    pub fn release_held_files(&mut self, count: usize) {
        if count == 0 {
            return;
        }
        let mut files = std::mem::take(&mut self.kernel.get_thread_wait(self.thread).held_files);
        files.drain(..count).for_each(|id| self.release_file(id));
        self.kernel.get_thread_wait(self.thread).held_files = files;
    }

    /// Registers the thread as a waiter. The handler must then return [`Failure::Blocked`].
    pub fn add_waiter(&mut self, id: FileId, events: u32) {
        self.kernel.files[id].waiters.push((self.thread, events | ERROR | HANGUP));
        self.kernel.get_thread_wait(self.thread).files.push(id);
    }

    /// Starts `timeout` on the first attempt, and returns whether it has expired.
    pub fn check_timeout(&mut self, timeout: Option<Duration>) -> bool {
        let Some(timeout) = timeout else { return false };
        let now = self.guest.get_time();
        *self.progress.deadline.get_or_insert(now + timeout) <= now
    }

    /// Blocks the thread until file `id` has `events`, or returns `EAGAIN` once `timeout` expires.
    pub fn block_with_timeout(
        &mut self,
        id: FileId,
        events: u32,
        timeout: Option<Duration>,
    ) -> Failure {
        if self.check_timeout(timeout) {
            return EAGAIN;
        }
        self.progress.is_restartable = timeout.is_none();
        self.add_waiter(id, events);
        Failure::Blocked
    }

    /// Blocks the thread until file `id` has `events`, or returns `EAGAIN` if it is non-blocking.
    pub fn block_on_file(&mut self, id: FileId, events: u32) -> Failure {
        let timeout = self.kernel.files[id].is_nonblocking().then_some(Duration::ZERO);
        self.block_with_timeout(id, events, timeout)
    }

    /// Ends an attempt at a transfer that `failure` stops after `count` units in all. A partial
    /// transfer returns its count instead of an error.
    pub fn stop_transfer(&mut self, count: usize, failure: Failure) -> SyscallResult {
        if failure == Failure::Blocked {
            self.progress.transferred_count = count;
        } else if count > 0 {
            return Ok(count);
        }
        Err(failure)
    }

    /// Takes the byte count out of the progress of a write that is part of a larger call. Returns it, and
    /// whether the write has blocked after it. Machines before the third end the call there instead.
    pub fn take_written_count(&mut self, result: SyscallResult) -> SyscallResult<(usize, bool)> {
        match (result, std::mem::take(&mut self.progress.transferred_count)) {
            (Ok(count), _) => Ok((count, false)),
            (Err(failure), 0) => Err(failure),
            (Err(Failure::Blocked), count)
                if self.kernel.machine_version >= MachineVersion::Third =>
            {
                Ok((count, true))
            }
            (Err(_), count) => {
                self.kernel.end_wait(self.thread);
                Ok((count, false))
            }
        }
    }

    pub fn write_remaining_time(&mut self) {
        if let (Some((address, format)), Some(deadline)) =
            (self.progress.remaining_time_output, self.progress.deadline)
        {
            let remaining = format.encode_duration(deadline - self.guest.get_time());
            // Linux also ignores a timeout in read-only memory.
            let _ = self.write_value(address, &remaining);
        }
    }
}
