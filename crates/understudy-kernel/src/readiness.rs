//! The `poll` events of a file, and their propagation to waiters and epoll instances.

use crate::fs::node::NodeKind;
use crate::guest::Guest;
use crate::kernel::Kernel;
use crate::open_file::{FileId, Object};

pub(crate) const READABLE: u32 = (libc::EPOLLIN | libc::EPOLLRDNORM) as u32;
pub(crate) const WRITABLE: u32 = (libc::EPOLLOUT | libc::EPOLLWRNORM) as u32;
pub(crate) const ERROR: u32 = libc::EPOLLERR as u32;
pub(crate) const HANGUP: u32 = libc::EPOLLHUP as u32;
pub(crate) const READ_HANGUP: u32 = libc::EPOLLRDHUP as u32;
/// A change that concerns every watcher, whichever events it selected.
pub(crate) const STATE_CHANGE: u32 = u32::MAX;

/// Returns `events` if `condition` holds, and no event otherwise.
pub(crate) fn select_events(condition: bool, events: u32) -> u32 {
    if condition { events } else { 0 }
}

impl Kernel {
    /// Returns the current events of file `id`.
    pub(crate) fn get_readiness(&self, guest: &dyn Guest, id: FileId) -> u32 {
        let file = &self.files[id];
        match &file.object {
            Object::Socket(socket) => self.get_socket_readiness(socket),
            Object::Epoll(epoll) => select_events(self.has_ready_item(guest, epoll), READABLE),
            Object::EventCounter(counter) => counter.get_readiness(),
            Object::Timer(timer) => select_events(timer.is_expired(guest.get_time()), READABLE),
            Object::Signals(mask) => {
                select_events(guest.get_pending_signals() & mask != 0, READABLE)
            }
            Object::Inotify(inotify) => select_events(inotify.count_readable_bytes() > 0, READABLE),
            Object::Node(_) => match &self.file_system.nodes[file.node].kind {
                NodeKind::Pipe(pipe) => pipe.get_readiness(id, file),
                NodeKind::Device(device) => device.get_readiness(),
                _ => READABLE | WRITABLE,
            },
        }
    }

    /// Announces that `events` may have become true of file `id`.
    pub(crate) fn notify_watchers(&mut self, id: FileId, events: u32) {
        self.wake_waiters(id, events);
        for index in 0..self.files[id].registrations.len() {
            let (epoll, descriptor) = self.files[id].registrations[index];
            self.queue_epoll_item(epoll, (descriptor, id), events);
        }
    }
}
