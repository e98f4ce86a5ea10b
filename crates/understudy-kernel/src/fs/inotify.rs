//! `inotify`. Host files never change during a match, so only the program's own changes are events.
//! Opens and reads are not reported.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use zerocopy::IntoBytes;

use super::node::NodeId;
use super::resolve::{Location, PathArgument, Target};
use crate::buffers::Buffers;
use crate::context::Context;
use crate::failure::*;
use crate::kernel::Kernel;
use crate::open_file::{FileId, Object};
use crate::readiness::READABLE;

/// The number of unread events. Further ones become one `IN_Q_OVERFLOW`.
const MAX_EVENT_COUNT: usize = 1024;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Watch {
    descriptor: i32,
    mask: u32,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Inotify {
    watches: BTreeMap<NodeId, Watch>,
    last_watch_descriptor: i32,
    /// The encoded `inotify_event`s.
    events: VecDeque<ByteBuf>,
}

impl Inotify {
    pub fn count_readable_bytes(&self) -> usize {
        self.events.iter().map(|event| event.len()).sum()
    }

    fn push_event(&mut self, watch_descriptor: i32, mask: u32, cookie: u32, name: &[u8]) {
        let encode_event = |watch_descriptor: i32, mask, cookie, name: &[u8]| {
            let name_length =
                if name.is_empty() { 0 } else { (name.len() + 1).next_multiple_of(16) };
            let mut event =
                [[watch_descriptor as u32, mask, cookie, name_length as u32].as_bytes(), name]
                    .concat();
            event.resize(16 + name_length, 0);
            ByteBuf::from(event)
        };
        let event = if self.events.len() < MAX_EVENT_COUNT {
            encode_event(watch_descriptor, mask, cookie, name)
        } else {
            encode_event(-1, libc::IN_Q_OVERFLOW, 0, b"")
        };
        if self.events.back() != Some(&event) {
            self.events.push_back(event);
        }
    }

    fn remove_watch(&mut self, node: NodeId) {
        if let Some(watch) = self.watches.remove(&node) {
            self.push_event(watch.descriptor, libc::IN_IGNORED, 0, b"");
        }
    }
}

impl Kernel {
    fn get_inotify(&mut self, id: FileId) -> SyscallResult<&mut Inotify> {
        match &mut self.files[id].object {
            Object::Inotify(inotify) => Ok(inotify),
            _ => Err(EINVAL),
        }
    }

    /// Calls `update` for each watch of `node`, and notifies its instance.
    fn update_watches(&mut self, node: NodeId, update: impl Fn(&mut Inotify, Watch)) {
        for index in 0..self.inotify_files.len() {
            let id = self.inotify_files[index];
            if let Ok(inotify) = self.get_inotify(id)
                && let Some(&watch) = inotify.watches.get(&node)
            {
                update(inotify, watch);
                self.notify_watchers(id, READABLE);
            }
        }
    }

    fn report_event(&mut self, watched_node: NodeId, name: &[u8], event: u32) {
        let cookie = if event & libc::IN_MOVE == 0 { 0 } else { self.file_system.rename_count };
        self.update_watches(watched_node, |inotify, watch| {
            if watch.mask & event & libc::IN_ALL_EVENTS != 0 {
                inotify.push_event(watch.descriptor, event, cookie, name);
                if watch.mask & libc::IN_ONESHOT != 0 {
                    inotify.remove_watch(watched_node);
                }
            }
        });
    }

    /// Reports `event` about `node`, the entry `name` of `parent`, to the watches of `parent`.
    pub(super) fn report_entry_change(
        &mut self,
        parent: NodeId,
        name: &[u8],
        node: NodeId,
        event: u32,
    ) {
        let type_flag =
            if self.file_system.nodes[node].is_directory() { libc::IN_ISDIR } else { 0 };
        self.report_event(parent, name, event | type_flag);
        if event == libc::IN_MOVED_TO {
            self.report_event(node, b"", libc::IN_MOVE_SELF);
        }
    }

    /// Reports `event` to the watches of `node` and of the directory of `location`.
    pub(super) fn report_node_change(&mut self, location: &Location, node: NodeId, event: u32) {
        if let Some(file) = location.file {
            return self.report_file_change(file, event);
        }
        if location.has_ordinary_name() {
            self.report_entry_change(location.parent, &location.name, node, event);
        }
        self.report_event(node, b"", event);
    }

    /// Reports `event` to the watches of file `id` and of the directory that it was opened in.
    pub(super) fn report_file_change(&mut self, id: FileId, event: u32) {
        let node = self.files[id].node;
        if !self.inotify_files.is_empty()
            && let Object::Node(file) = &self.files[id].object
        {
            let (parent, name) = (
                file.parent,
                file.path.rsplit(|&byte| byte == b'/').next().unwrap_or_default().to_vec(),
            );
            if self.file_system.find_cached_entry(parent, &name) == Some(node) {
                self.report_entry_change(parent, &name, node, event);
            }
            self.report_event(node, b"", event);
        }
    }

    /// Ends the watches of `node`, which is being freed.
    pub(super) fn remove_node_watches(&mut self, node: NodeId) {
        self.report_event(node, b"", libc::IN_DELETE_SELF);
        self.update_watches(node, |inotify, _| inotify.remove_watch(node));
    }

    pub(crate) fn handle_inotify_init(&mut self, flags: i32) -> SyscallResult {
        let descriptor = self.open_anonymous_file(Object::Inotify(Inotify::default()), flags)?;
        self.inotify_files.push(self.get_file(descriptor as i32)?);
        Ok(descriptor)
    }

    pub(crate) fn handle_inotify_rm_watch(
        &mut self,
        descriptor: i32,
        watch_descriptor: i32,
    ) -> SyscallResult {
        let id = self.get_file(descriptor)?;
        let inotify = self.get_inotify(id)?;
        let (&node, _) = inotify
            .watches
            .iter()
            .find(|(_, watch)| watch.descriptor == watch_descriptor)
            .ok_or(EINVAL)?;
        inotify.remove_watch(node);
        self.notify_watchers(id, READABLE);
        Ok(0)
    }
}

impl Context<'_> {
    pub fn handle_inotify_add_watch(
        &mut self,
        descriptor: i32,
        path: PathArgument,
        mask: u32,
    ) -> SyscallResult {
        check_condition(mask != 0, EINVAL)?;
        let id = self.kernel.get_file(descriptor)?;
        let flags = if mask & libc::IN_DONT_FOLLOW == 0 { 0 } else { libc::AT_SYMLINK_NOFOLLOW };
        let (node, _) = self.resolve_target(Target::Path(path, flags))?;
        check_condition(
            mask & libc::IN_ONLYDIR == 0 || self.kernel.file_system.nodes[node].is_directory(),
            ENOTDIR,
        )?;
        let inotify = self.kernel.get_inotify(id)?;
        check_condition(
            mask & libc::IN_MASK_CREATE == 0 || !inotify.watches.contains_key(&node),
            EEXIST,
        )?;
        let watch = inotify.watches.entry(node).or_insert_with(|| {
            inotify.last_watch_descriptor = inotify.last_watch_descriptor % i32::MAX + 1;
            Watch { descriptor: inotify.last_watch_descriptor, mask: 0 }
        });
        watch.mask = if mask & libc::IN_MASK_ADD == 0 { mask } else { watch.mask | mask };
        Ok(watch.descriptor as usize)
    }

    pub fn read_inotify(&mut self, id: FileId, mut buffers: Buffers) -> SyscallResult {
        let inotify = self.kernel.get_inotify(id)?;
        if inotify.events.is_empty() {
            return Err(self.block_on_file(id, READABLE));
        }
        let mut byte_count = 0;
        while let Some(event) =
            inotify.events.pop_front_if(|event| event.len() <= buffers.get_length())
        {
            buffers.write_bytes(self.guest, &event)?;
            byte_count += event.len();
        }
        check_condition(byte_count > 0, EINVAL).map(|()| byte_count)
    }
}
