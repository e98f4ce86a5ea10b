//! `inotify`. Host files never change during a match, so only the program's own changes are events.
//! Opens and reads are not reported.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use understudy_protocol::log::MachineVersion;
use zerocopy::IntoBytes;

use super::node::NodeId;
use super::resolve::{Location, PathArgument, Target};
use crate::buffers::Buffers;
use crate::context::Context;
use crate::failure::*;
use crate::kernel::Kernel;
use crate::open_file::{EntryState, FileId, Object};
use crate::readiness::READABLE;

/// The number of unread events, as on Linux. Further ones become one `IN_Q_OVERFLOW`.
const MAX_EVENT_COUNT: usize = 16_384;
/// The same before [`MachineVersion::Third`].
const EARLIER_MAX_EVENT_COUNT: usize = 1024;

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
    max_event_count: usize,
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
        let event = if self.events.len() < self.max_event_count {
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

    /// `IN_EXCL_UNLINK` in `event` excludes the watches that have this flag.
    fn report_event(&mut self, watched_node: NodeId, name: &[u8], event: u32) {
        let cookie = if event & libc::IN_MOVE == 0 { 0 } else { self.file_system.rename_count };
        self.update_watches(watched_node, |inotify, watch| {
            let selected_bits = watch.mask & event;
            if selected_bits & libc::IN_ALL_EVENTS != 0 && selected_bits & libc::IN_EXCL_UNLINK == 0
            {
                inotify.push_event(watch.descriptor, event & !libc::IN_EXCL_UNLINK, cookie, name);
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
        self.report_event(parent, name, event | self.get_type_flag(node));
    }

    fn get_type_flag(&self, node: NodeId) -> u32 {
        if self.file_system.nodes[node].is_directory() { libc::IN_ISDIR } else { 0 }
    }

    /// Reports `event` to the watches of `node` itself.
    fn report_own_change(&mut self, node: NodeId, event: u32) {
        let has_type_flag = self.machine_version >= MachineVersion::Third;
        let type_flag = if has_type_flag { self.get_type_flag(node) } else { 0 };
        self.report_event(node, b"", event | type_flag);
    }

    /// Selects a new cookie for the following `IN_MOVED_FROM` and `IN_MOVED_TO`.
    pub(super) fn start_rename(&mut self) {
        self.file_system.rename_count = self.file_system.rename_count.wrapping_add(1);
    }

    pub(super) fn report_move(&mut self, node: NodeId) {
        self.report_event(node, b"", libc::IN_MOVE_SELF);
    }

    pub(super) fn report_link_count_change(&mut self, node: NodeId) {
        if self.machine_version >= MachineVersion::Third {
            self.report_own_change(node, libc::IN_ATTRIB);
        }
    }

    /// Reports `event` to the watches of `node` and of the directory of `location`.
    pub(super) fn report_node_change(&mut self, location: &Location, node: NodeId, event: u32) {
        if let Some(file) = location.file {
            return self.report_open_entry_change(file, event);
        }
        if location.has_ordinary_name() {
            self.report_entry_change(location.parent, &location.name, node, event);
        } else if self.machine_version >= MachineVersion::Third
            && !self.inotify_files.is_empty()
            && let Some((parent, name)) = self.find_directory_entry(node)
        {
            self.report_entry_change(parent, &name, node, event);
        }
        self.report_own_change(node, event);
    }

    /// Returns the parent and the name of `node` if it is a directory that has them.
    fn find_directory_entry(&self, node: NodeId) -> Option<(NodeId, ByteBuf)> {
        let parent = self.file_system.get_directory(node).ok()?.parent;
        let mut entries = self.file_system.get_directory(parent).ok()?.entries.iter();
        Some((parent, entries.find(|&(_, &child)| child == node)?.0.clone()))
    }

    /// Reports a write to or the close of file `id`, which `IN_EXCL_UNLINK` omits after its removal.
    pub(super) fn report_file_change(&mut self, id: FileId, event: u32) {
        let is_removed = matches!(&self.files[id].object, Object::Node(file) if file.is_removed());
        self.report_open_entry_change(
            id,
            if is_removed { event | libc::IN_EXCL_UNLINK } else { event },
        );
    }

    /// Reports `event` to the watches of file `id` and of the directory of its entry.
    fn report_open_entry_change(&mut self, id: FileId, event: u32) {
        let node = self.files[id].node;
        if !self.inotify_files.is_empty()
            && let Object::Node(file) = &self.files[id].object
        {
            let (parent, name) = (file.parent, file.get_name().to_vec());
            if file.entry_state == EntryState::Removed
                || self.file_system.find_cached_entry(parent, &name) == Some(node)
            {
                self.report_entry_change(parent, &name, node, event);
            }
            self.report_own_change(node, event);
        }
    }

    /// Ends the watches of `node`, which is being freed.
    pub(super) fn remove_node_watches(&mut self, node: NodeId) {
        self.report_event(node, b"", libc::IN_DELETE_SELF);
        self.update_watches(node, |inotify, _| inotify.remove_watch(node));
    }

    pub(crate) fn handle_inotify_init(&mut self, flags: i32) -> SyscallResult {
        let is_earlier = self.machine_version < MachineVersion::Third;
        let max_event_count = if is_earlier { EARLIER_MAX_EVENT_COUNT } else { MAX_EVENT_COUNT };
        let inotify = Inotify { max_event_count, ..Inotify::default() };
        let descriptor = self.open_anonymous_file(Object::Inotify(inotify), flags)?;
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
        if self.kernel.machine_version >= MachineVersion::Third {
            self.kernel.file_system.check_access(node, libc::R_OK)?;
        }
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
