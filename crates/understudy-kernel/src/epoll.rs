//! `epoll`. A wait visits only the items that were notified, not all registered ones.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_protocol::prefetch::PrefetchList;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::context::Context;
use crate::failure::*;
use crate::fs::node::NodeKind;
use crate::guest::Guest;
use crate::kernel::Kernel;
use crate::open_file::{FileId, Object};
use crate::readiness::{ERROR, HANGUP, READABLE};

const EDGE_TRIGGERED: u32 = libc::EPOLLET as u32;
const ONE_SHOT: u32 = libc::EPOLLONESHOT as u32;
const MODE_FLAGS: u32 =
    EDGE_TRIGGERED | ONE_SHOT | (libc::EPOLLEXCLUSIVE | libc::EPOLLWAKEUP) as u32;

/// The longest chain of epoll instances that Linux allows. It also bounds recursion here.
const MAX_CHAIN_LENGTH: usize = 5;

/// The descriptor that was registered, and its file at that time.
type ItemKey = (i32, FileId);

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
struct EpollEvent {
    events: u32,
    data: u64,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Item {
    /// The selected events. They are 0 after a one-shot item has fired.
    events: u32,
    mode: u32,
    data: u64,
    is_queued: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Epoll {
    items: BTreeMap<ItemKey, Item>,
    /// The items that may be ready. It holds each item at most once.
    queue: VecDeque<ItemKey>,
}

impl Epoll {
    pub fn list_working_set(&self, list: &mut PrefetchList) {
        list.add_slice(self.queue.as_slices().0);
        if let Some((key, item)) = self.items.first_key_value() {
            list.add_value(key);
            list.add_value(item);
        }
    }

    pub fn iterate_files(&self) -> impl Iterator<Item = FileId> {
        self.items.keys().map(|&(_, id)| id)
    }
}

impl Kernel {
    fn get_epoll(&mut self, id: FileId) -> &mut Epoll {
        match &mut self.files[id].object {
            Object::Epoll(epoll) => epoll,
            _ => unreachable!("the caller has checked that the file is an epoll instance"),
        }
    }

    fn is_epoll(&self, id: FileId) -> bool {
        matches!(self.files[id].object, Object::Epoll(_))
    }

    pub(crate) fn has_ready_item(&self, guest: &dyn Guest, epoll: &Epoll) -> bool {
        epoll
            .queue
            .iter()
            .any(|key| self.get_readiness(guest, key.1) & epoll.items[key].events != 0)
    }

    /// Returns the events that any item of file `id` selects.
    pub(crate) fn get_registered_events(&self, id: FileId) -> u32 {
        let items = self.files[id].registrations.iter().filter_map(|&(epoll, descriptor)| {
            let Object::Epoll(epoll) = &self.files[epoll].object else { return None };
            epoll.items.get(&(descriptor, id))
        });
        items.fold(0, |events, item| events | item.events)
    }

    /// Queues item `key` of instance `id` if it selects any of `events`.
    pub(crate) fn queue_epoll_item(&mut self, id: FileId, key: ItemKey, events: u32) {
        let epoll = self.get_epoll(id);
        let Some(item) = epoll.items.get_mut(&key).filter(|item| item.events & events != 0) else {
            return;
        };
        if !std::mem::replace(&mut item.is_queued, true) {
            epoll.queue.push_back(key);
        }
        self.notify_watchers(id, READABLE);
    }

    fn remove_epoll_item(&mut self, id: FileId, key: ItemKey) {
        let epoll = self.get_epoll(id);
        if epoll.items.remove(&key).is_some_and(|item| item.is_queued) {
            epoll.queue.retain(|&queued| queued != key);
        }
        self.files[key.1].registrations.retain(|&registration| registration != (id, key.0));
    }

    /// Removes the registrations of and in file `id`, which is being destroyed.
    pub(crate) fn remove_epoll_links(&mut self, id: FileId) {
        while let Some(&(epoll, descriptor)) = self.files[id].registrations.last() {
            self.remove_epoll_item(epoll, (descriptor, id));
        }
        if self.is_epoll(id) {
            for (_, file) in std::mem::take(self.get_epoll(id)).items.into_keys() {
                self.files[file].registrations.retain(|&(epoll, _)| epoll != id);
            }
        }
    }

    /// Returns the longest chain of instances from file `id` downward, or `None` if `forbidden` is
    /// among them.
    fn measure_chain_below(&self, id: FileId, forbidden: FileId) -> Option<usize> {
        let Object::Epoll(epoll) = &self.files[id].object else { return Some(0) };
        if id == forbidden {
            return None;
        }
        epoll.iterate_files().try_fold(1, |length, file| {
            Some(length.max(1 + self.measure_chain_below(file, forbidden)?))
        })
    }

    fn measure_chain_above(&self, id: FileId) -> usize {
        let lengths =
            self.files[id].registrations.iter().map(|&(epoll, _)| self.measure_chain_above(epoll));
        1 + lengths.max().unwrap_or(0)
    }

    fn supports_epoll(&self, id: FileId) -> bool {
        let file = &self.files[id];
        match (&file.object, &self.file_system.nodes[file.node].kind) {
            (Object::Node(_), NodeKind::Device(device)) => device.is_stream(),
            (Object::Node(_), kind) => matches!(kind, NodeKind::Pipe(_)),
            _ => true,
        }
    }

    pub(crate) fn handle_epoll_create(&mut self, flags: i32) -> SyscallResult {
        check_condition(flags & !libc::EPOLL_CLOEXEC == 0, EINVAL)?;
        self.open_anonymous_file(Object::Epoll(Epoll::default()), flags)
    }
}

impl Context<'_> {
    pub fn handle_epoll_ctl(
        &mut self,
        epoll_descriptor: i32,
        operation: i32,
        descriptor: i32,
        address: u64,
    ) -> SyscallResult {
        let event = match operation {
            libc::EPOLL_CTL_DEL => EpollEvent { events: 0, data: 0 },
            _ => self.read_value(address)?,
        };
        let kernel = &mut *self.kernel;
        let id = kernel.get_file(epoll_descriptor)?;
        let file = kernel.get_file(descriptor)?;
        check_condition(kernel.supports_epoll(file), EPERM)?;
        check_condition(kernel.is_epoll(id) && id != file, EINVAL)?;
        let key = (descriptor, file);
        let previous = kernel.get_epoll(id).items.get(&key).copied();
        match (operation, previous) {
            (libc::EPOLL_CTL_ADD, None) => {
                let length_below = kernel.measure_chain_below(file, id).ok_or(ELOOP)?;
                check_condition(
                    length_below + kernel.measure_chain_above(id) <= MAX_CHAIN_LENGTH,
                    ELOOP,
                )?;
                kernel.files[file].registrations.push((id, descriptor));
            }
            (libc::EPOLL_CTL_ADD, Some(_)) => return Err(EEXIST),
            (libc::EPOLL_CTL_MOD, Some(_)) => {}
            (libc::EPOLL_CTL_DEL, Some(_)) => {
                kernel.remove_epoll_item(id, key);
                return Ok(0);
            }
            (libc::EPOLL_CTL_MOD | libc::EPOLL_CTL_DEL, None) => return Err(ENOENT),
            _ => return Err(EINVAL),
        }
        let item = Item {
            events: event.events & !MODE_FLAGS | ERROR | HANGUP,
            mode: event.events & MODE_FLAGS,
            data: event.data,
            is_queued: previous.is_some_and(|item| item.is_queued),
        };
        kernel.get_epoll(id).items.insert(key, item);
        kernel.record_epoll_interest(file);
        let readiness = kernel.get_readiness(self.guest, file);
        if !previous.is_some_and(|item| item.is_queued && item.events & readiness != 0) {
            kernel.queue_epoll_item(id, key, readiness);
        }
        Ok(0)
    }

    pub fn handle_epoll_wait(
        &mut self,
        descriptor: i32,
        address: u64,
        capacity: i32,
        timeout: Option<Duration>,
    ) -> SyscallResult {
        let id = self.kernel.get_file(descriptor)?;
        check_condition(capacity > 0 && self.kernel.is_epoll(id), EINVAL)?;
        let mut ready_count = 0;
        for _ in 0..self.kernel.get_epoll(id).queue.len() {
            if ready_count == capacity as usize {
                break;
            }
            let output_address =
                address.wrapping_add((ready_count * size_of::<EpollEvent>()) as u64);
            match self.report_first_item(id, output_address) {
                Ok(was_ready) => ready_count += usize::from(was_ready),
                Err(failure) => return self.stop_transfer(ready_count, failure),
            }
        }
        if self.is_poll_complete(ready_count, timeout) {
            return Ok(ready_count);
        }
        self.add_waiter(id, READABLE);
        Err(Failure::Blocked)
    }

    /// Dequeues the first item of instance `id`, and stores its event at `address` if it is ready.
    fn report_first_item(&mut self, id: FileId, address: u64) -> SyscallResult<bool> {
        let key = self.kernel.get_epoll(id).queue[0];
        let readiness = self.kernel.get_readiness(self.guest, key.1);
        let epoll = self.kernel.get_epoll(id);
        let item = epoll.items.get_mut(&key).expect("a queued key has an item");
        let events = readiness & item.events;
        if events != 0 {
            self.guest.write_memory(address, EpollEvent { events, data: item.data }.as_bytes())?;
            if item.mode & ONE_SHOT != 0 {
                item.events = 0;
            }
        }
        epoll.queue.pop_front();
        item.is_queued = events != 0 && item.mode & (EDGE_TRIGGERED | ONE_SHOT) == 0;
        if item.is_queued {
            epoll.queue.push_back(key);
        }
        Ok(events != 0)
    }
}
