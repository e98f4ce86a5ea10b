//! Mappings of regular files, from machine version 3 on.
//!
//! A view maps the host content of its file directly, and holds a copy of each stored block. A write
//! to the file is repeated in every view. A *writer* is a shared view that was writable: reads of the
//! file take its bytes, and unmapping stores them. Shared views of the same bytes are aliases of the
//! same memory if one of them is a writer.
//!
//! A view that was writable counts against the memory limit as a region. Any other is charged here for
//! its copies. All views of an open file together hold one reference to it, and so keep its locks.

use std::collections::BTreeSet;
use std::ops::Range;

use super::data::{BLOCK_BYTES, BLOCK_LENGTH, Base, align_to_blocks, clear_memory};
use super::mapping::FileHandle;
use super::node::NodeId;
use super::tree::FileSystem;
use super::view_table::View;
use crate::context::{Context, SCRATCH_BYTES};
use crate::failure::*;
use crate::guest::{Guest, Overcommit};
use crate::kernel::Kernel;
use crate::open_file::FileId;
use crate::outcome::Errno;

/// Beyond it `mmap` gives `ENOMEM`, as it does at the default `vm.max_map_count` of Linux.
const MAX_VIEW_COUNT: usize = 65_530;
/// How much of an unmapped writer is stored before its pages are freed.
const WRITE_BACK_BYTES: usize = 4 << 20;
/// The copies for which a view is worth retaining.
const MIN_RETAINED_BYTES: u64 = 256 << 10;

/// An open file description. The handle is valid until the next syscall.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct OpenFileHandle(FileId);

/// The bytes of a file that a mapping shows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ViewSource {
    /// The file.
    pub file: FileHandle,
    /// The open file description, from [`Kernel::find_open_file`].
    pub open_file: OpenFileHandle,
    /// The offset of the first page.
    pub offset: u64,
    /// Whether the mapping has `MAP_SHARED`.
    pub is_shared: bool,
    /// Whether `mprotect` may make the mapping writable.
    pub allows_writing: bool,
}

impl FileSystem {
    /// Returns the parts of the writers of `node` that show `offsets`.
    pub(super) fn iterate_writers(
        &self,
        node: NodeId,
        offsets: Range<u64>,
    ) -> impl Iterator<Item = View> {
        self.views.iterate_writers(node, offsets)
    }

    /// Returns the memory that is reserved for the copies in `view`.
    fn count_copied_bytes(&self, view: View) -> u64 {
        match view.was_writable {
            true => 0,
            false => self.get_data(view.node).count_stored_bytes(view.get_offsets()),
        }
    }

    /// Writes all of `bytes` at `offset` of the store and of every view, or none of them.
    pub(super) fn store_data(
        &mut self,
        guest: &mut dyn Guest,
        node: NodeId,
        offset: u64,
        bytes: &[u8],
        overcommit: Overcommit,
    ) -> SyscallResult<()> {
        self.views.retained_view = None;
        let end = offset + bytes.len() as u64;
        let (blocks, data) = (align_to_blocks(offset..end), self.get_data(node));
        let copies = self.views.iterate_by_offset(node, blocks.clone());
        let copies = copies.filter(|view| !view.was_writable).map(|view| view.get_offsets());
        let new_bytes: u64 = copies
            .chain([blocks.clone()])
            .map(|blocks| blocks.end - blocks.start - data.count_stored_bytes(blocks))
            .sum();
        if new_bytes > 0 {
            guest.reserve_memory(new_bytes, overcommit).map_err(|_| ENOSPC)?;
            let data = self.get_data_mut(node);
            data.allocate_extents(guest, blocks.clone(), false)
                .inspect_err(|_| guest.release_memory(new_bytes))?;
            data.store_blocks(guest, blocks);
        }
        self.extend_views(guest, node, end);
        self.update_views(guest, node, offset, bytes);
        self.get_data_mut(node).write_bytes(guest, offset, bytes);
        Ok(())
    }

    /// Sets the size of the file, and makes the pages of its views accessible exactly up to it.
    pub(super) fn resize_with_views(&mut self, guest: &mut dyn Guest, node: NodeId, size: u64) {
        self.views.retained_view = None;
        let old_size = self.get_data(node).size;
        if size >= old_size {
            self.extend_views(guest, node, size);
            return self.get_data_mut(node).set_size(guest, size);
        }
        let end = size.next_multiple_of(BLOCK_LENGTH);
        self.update_views(guest, node, size, &[0; BLOCK_BYTES][..(end - size) as usize]);
        let removed_blocks = end..old_size.next_multiple_of(BLOCK_LENGTH);
        for view in self.views.iterate_by_offset(node, removed_blocks).collect::<Vec<_>>() {
            self.views.take_detached_pages(view.get_addresses());
            guest.truncate_mapping(view.get_addresses());
        }
        self.views.block_hashes.remove_blocks(node, end..u64::MAX);
        let count_copies = |file_system: &Self| -> u64 {
            let views = file_system.views.iterate_by_offset(node, end..u64::MAX);
            views.map(|view| file_system.count_copied_bytes(view)).sum()
        };
        let copied_bytes = count_copies(self);
        self.get_data_mut(node).set_size(guest, size);
        guest.release_memory(copied_bytes - count_copies(self));
    }

    /// Makes the bytes that the file gains if it grows to `size` accessible and zero.
    fn extend_views(&self, guest: &mut dyn Guest, node: NodeId, size: u64) {
        let old_size = self.get_data(node).size;
        let [start, end] = [old_size, size].map(|size| size.next_multiple_of(BLOCK_LENGTH));
        // The program may have stored to the last page beyond the end of the file.
        for writer in self.iterate_writers(node, old_size..start.min(size)) {
            clear_memory(guest, writer.address, writer.length);
        }
        for view in self.views.iterate_by_offset(node, start..end) {
            guest.extend_mapping(view.get_addresses());
        }
    }

    /// Repeats a write in the views, before it reaches the store.
    fn update_views(&mut self, guest: &mut dyn Guest, node: NodeId, offset: u64, bytes: &[u8]) {
        let write_part = |guest: &mut dyn Guest, part: View| {
            let bytes = &bytes[(part.offset - offset) as usize..][..part.length as usize];
            guest.write_mapping(part.address, bytes);
        };
        let mut detached_pages = Vec::new();
        for view in self.views.iterate_by_offset(node, offset..offset + bytes.len() as u64) {
            if view.is_shared || !view.was_writable {
                write_part(guest, view);
                continue;
            }
            // A private page that the program has changed no longer follows the file.
            let (mut mapped, mut stored) = ([0; BLOCK_BYTES], [0; BLOCK_BYTES]);
            for block in align_to_blocks(view.get_offsets()).step_by(BLOCK_BYTES) {
                let Some(part) = view.restrict_offsets(block..block + BLOCK_LENGTH) else { break };
                let page = part.address - (part.offset - block);
                if self.views.detached_pages.contains(&page) {
                    continue;
                }
                guest.read_mapping(page, &mut mapped);
                self.get_data(node).read_bytes(guest, block, &mut stored);
                if mapped == stored {
                    write_part(guest, part);
                } else {
                    detached_pages.push(page);
                }
            }
        }
        self.views.detached_pages.extend(detached_pages);
    }

    /// Replaces the pages of `view` that are within the file with the stored data.
    fn fill_view(&self, guest: &mut dyn Guest, view: View, buffer: &mut [u8]) {
        let data = self.get_data(view.node);
        let Some(view) = view.restrict_offsets(align_to_blocks(0..data.size)) else { return };
        let (mut content_end, mut truncated_block) = (0, None);
        if let Base::Content { content, visible_length } = &data.base {
            let blocks = align_to_blocks(*visible_length..*visible_length);
            let is_truncated = *visible_length < content.size;
            content_end = if is_truncated { blocks.start } else { blocks.end };
            truncated_block = is_truncated.then_some(blocks);
            if let Some(part) = view.restrict_offsets(0..content_end) {
                guest.reset_mapping(part.get_addresses(), Some((content, part.offset)));
            }
        }
        if let Some(part) = view.restrict_offsets(content_end..u64::MAX) {
            guest.reset_mapping(part.get_addresses(), None);
        }
        let runs = data.iterate_stored_runs(view.get_offsets()).map(|(run, _)| run);
        for part in runs.chain(truncated_block).filter_map(|run| view.restrict_offsets(run)) {
            for position in (0..part.length).step_by(buffer.len()) {
                let length = buffer.len().min((part.length - position) as usize);
                data.read_bytes(guest, part.offset + position, &mut buffer[..length]);
                guest.write_mapping(part.address + position, &buffer[..length]);
            }
        }
    }

    /// Stores the blocks that the program has changed through `writer`, and returns whether any.
    fn write_back_view(
        &mut self,
        guest: &mut dyn Guest,
        writer: View,
        overcommit: Overcommit,
    ) -> SyscallResult<bool> {
        let end = writer.get_offsets().end.min(self.get_data(writer.node).size);
        let (mut mapped, mut stored, mut has_changed) = ([0; BLOCK_BYTES], [0; BLOCK_BYTES], false);
        for offset in self.iterate_candidate_blocks(guest, writer) {
            let length = (end - offset).min(BLOCK_LENGTH) as usize;
            let (mapped, stored) = (&mut mapped[..length], &mut stored[..length]);
            guest.read_mapping(writer.address + (offset - writer.offset), mapped);
            self.get_data(writer.node).read_bytes(guest, offset, stored);
            if self.views.block_hashes.update_block((writer.node, offset), mapped, stored) {
                self.nodes[writer.node].mark_modified(guest.get_wall_time());
            }
            if mapped != stored {
                self.store_data(guest, writer.node, offset, mapped, overcommit)?;
                self.views.block_hashes.remove_blocks(writer.node, offset..offset + BLOCK_LENGTH);
                has_changed = true;
            }
        }
        Ok(has_changed)
    }

    /// Stores what writers have changed of the bytes that `view` shows.
    fn write_back_writers(
        &mut self,
        guest: &mut dyn Guest,
        view: View,
        overcommit: Overcommit,
    ) -> SyscallResult<()> {
        let writers: Vec<_> = self.iterate_writers(view.node, view.get_offsets()).collect();
        writers
            .into_iter()
            .try_for_each(|writer| self.write_back_view(guest, writer, overcommit).map(drop))
    }

    /// Returns the parts of the other shared views that show the bytes of the shared `view`, or nothing
    /// if neither it nor any of them is a writer.
    fn list_overlaps(&self, view: View) -> Vec<View> {
        let mut writers = self.iterate_writers(view.node, view.get_offsets());
        if !view.is_shared || !view.is_writer() && writers.next().is_none() {
            return Vec::new();
        }
        let others = self.views.iterate_by_offset(view.node, view.get_offsets());
        let is_other = |other: &View| !view.get_addresses().contains(&other.address);
        others.filter(|other| other.is_shared && is_other(other)).collect()
    }
}

impl Context<'_> {
    /// Makes the shared views of the bytes of `view` aliases, wherever it or another is a writer.
    fn alias_view(&mut self, view: View) -> Result<(), Errno> {
        let overlaps = self.kernel.file_system.list_overlaps(view);
        let ends = overlaps.iter().flat_map(|other| [other.offset, other.get_offsets().end]);
        let boundaries: BTreeSet<u64> = ends.collect();
        for (&start, &end) in boundaries.iter().zip(boundaries.iter().skip(1)) {
            let parts = || {
                let views = overlaps.iter().chain([&view]);
                views.filter_map(|view| view.restrict_offsets(start..end))
            };
            let Some(source) = parts().find(View::is_writer) else { continue };
            for target in parts().filter(|part| *part != source) {
                self.guest.alias_mapping(source.get_addresses(), target.address).inspect_err(
                    |_| self.report_unsupported("more memory that is mapped twice than the limit"),
                )?;
            }
        }
        Ok(())
    }

    fn fill_view(&mut self, view: View) {
        self.use_scratch(SCRATCH_BYTES, |context, scratch| {
            context.kernel.file_system.fill_view(context.guest, view, &mut scratch[..SCRATCH_BYTES])
        });
    }

    fn add_view(&mut self, view: View) -> Result<(), Errno> {
        let file_system = &mut self.kernel.file_system;
        if file_system.nodes[view.node].link_count == 0
            && !file_system.list_overlaps(view).is_empty()
        {
            self.report_unsupported(
                "writable shared mapping of a part of a file that is mapped twice",
            );
            return Err(Errno(libc::ENODEV));
        }
        if file_system.views.get_count() >= MAX_VIEW_COUNT
            || !view.is_shared
                && file_system.write_back_writers(self.guest, view, Overcommit::Refuse).is_err()
        {
            return Err(Errno(libc::ENOMEM));
        }
        // A further copy of the same blocks must leave as much memory free as it takes. A pool of
        // database connections then falls back to `read` before the heap runs out.
        let copied_bytes = file_system.count_copied_bytes(view);
        let is_further_copy = view.is_shared
            && copied_bytes > 0
            && (file_system.views.iterate_by_offset(view.node, view.get_offsets()))
                .any(|other| other.is_shared);
        let margin_bytes = if is_further_copy { copied_bytes } else { 0 };
        self.guest.reserve_memory(copied_bytes + margin_bytes, Overcommit::Refuse)?;
        self.guest.release_memory(margin_bytes);

        let end = file_system.get_data(view.node).size.next_multiple_of(BLOCK_LENGTH);
        if let Some(part) = view.restrict_offsets(end..u64::MAX) {
            self.guest.truncate_mapping(part.get_addresses());
        }
        let retained_length = (file_system.views.retained_view.take())
            .filter(|retained| (retained.node, retained.offset) == (view.node, view.offset))
            .map_or(0, |retained| retained.length.min(view.length));
        let has_restored =
            self.guest.restore_retained_pages(view.address..view.address + retained_length);
        let filled_length = if has_restored { retained_length } else { 0 };
        if let Some(part) = view.restrict_offsets(view.offset + filled_length..u64::MAX) {
            self.fill_view(part);
        }
        self.alias_view(view).inspect_err(|_| self.guest.release_memory(copied_bytes))?;
        let file_system = &mut self.kernel.file_system;
        if !file_system.views.uses_open_file(view.open_file) {
            self.kernel.files[view.open_file].reference_count += 1;
        }
        file_system.views.insert_view(view);
        Ok(())
    }

    /// Writes back and forgets the views in `addresses`, which are about to be unmapped.
    pub(super) fn remove_views(&mut self, addresses: Range<u64>) {
        for view in self.kernel.file_system.views.list_by_address(addresses) {
            let file_system = &mut self.kernel.file_system;
            self.guest.release_memory(file_system.count_copied_bytes(view));
            file_system.views.remove_part(view);
            file_system.views.take_detached_pages(view.get_addresses());
            let node = &file_system.nodes[view.node];
            let is_last = !file_system.views.uses_open_file(view.open_file);
            let stays_open = !is_last || self.kernel.files[view.open_file].reference_count > 1;
            if view.is_writer() {
                if node.link_count > 0 || node.reference_count > 1 || stays_open {
                    self.move_changes_to_store(view);
                }
                self.kernel
                    .file_system
                    .views
                    .block_hashes
                    .remove_blocks(view.node, view.get_offsets());
            }
            if is_last {
                self.release_file(view.open_file);
            }
        }
    }

    /// The store takes over the memory of `writer`, so the memory limit cannot refuse it.
    fn move_changes_to_store(&mut self, writer: View) {
        let end = writer.get_offsets().end.min(self.kernel.file_system.get_data(writer.node).size);
        for start in (writer.offset..end).step_by(WRITE_BACK_BYTES) {
            let offsets = start..start + WRITE_BACK_BYTES as u64;
            let Some(part) = writer.restrict_offsets(offsets) else { break };
            match self.kernel.file_system.write_back_view(self.guest, part, Overcommit::Allow) {
                Ok(true) => self.guest.reset_mapping(part.get_addresses(), None),
                Ok(false) => {}
                Err(_) => self.report_unsupported("write-back beyond the addresses of the store"),
            }
        }
    }
}

impl Kernel {
    /// Returns the open file description of `descriptor`.
    pub fn find_open_file(&self, descriptor: i32) -> Option<OpenFileHandle> {
        self.get_file(descriptor).ok().map(OpenFileHandle)
    }

    /// Makes the new anonymous mapping at `addresses` show `source`. After an error, unmap it.
    ///
    /// Fails with `ENOMEM` if the copies or aliases exceed their limits. Fails with `ENODEV` for a
    /// writable second view of a file without a name, for which programs have a cheaper fallback.
    pub fn add_view(
        &mut self,
        guest: &mut dyn Guest,
        addresses: Range<u64>,
        source: ViewSource,
        is_writable: bool,
    ) -> Result<(), Errno> {
        Context::new(self, guest).add_view(View {
            node: source.file.0,
            open_file: source.open_file.0,
            address: addresses.start,
            length: addresses.end - addresses.start,
            offset: source.offset,
            is_shared: source.is_shared,
            allows_writing: source.allows_writing,
            was_writable: is_writable,
        })
    }

    /// Returns whether the runtime should retain the pages of `addresses`, which it is about to unmap.
    /// SQLite maps its database again after each write by another connection.
    pub fn retain_view(&mut self, addresses: Range<u64>) -> bool {
        let file_system = &mut self.file_system;
        let [view] = file_system.views.list_by_address(addresses.clone())[..] else { return false };
        let is_retained = view.get_addresses() == addresses
            && matches!(file_system.get_data(view.node).base, Base::Empty)
            && file_system.count_copied_bytes(view) >= MIN_RETAINED_BYTES
            && !file_system.is_mapped(view.node);
        if is_retained {
            file_system.views.retained_view = Some(view);
        }
        is_retained
    }

    /// Returns what the first view within `addresses` shows from its first address there.
    pub fn find_view(&self, addresses: Range<u64>) -> Option<ViewSource> {
        let View { node, open_file, offset, is_shared, allows_writing, .. } =
            *self.file_system.views.list_by_address(addresses).first()?;
        let open_file = OpenFileHandle(open_file);
        Some(ViewSource { file: FileHandle(node), open_file, offset, is_shared, allows_writing })
    }

    /// Returns the parts of `addresses` that are views, in ascending order.
    pub fn list_view_addresses(&self, addresses: Range<u64>) -> Vec<Range<u64>> {
        self.file_system.views.list_by_address(addresses).iter().map(View::get_addresses).collect()
    }

    /// Checks that the views in `addresses` may become writable, and makes the aliases that they need.
    pub fn prepare_writable_views(
        &mut self,
        guest: &mut dyn Guest,
        addresses: Range<u64>,
    ) -> Result<(), Errno> {
        let mut views = self.file_system.views.list_by_address(addresses);
        views.retain(|view| !view.was_writable);
        if views.iter().any(|view| !view.allows_writing) {
            return Err(Errno(libc::EACCES));
        }
        let mut context = Context::new(self, guest);
        views
            .into_iter()
            .try_for_each(|view| context.alias_view(View { was_writable: true, ..view }))
    }

    /// Records that the views in `addresses` have become writable.
    pub fn mark_views_writable(&mut self, guest: &mut dyn Guest, addresses: Range<u64>) {
        let file_system = &mut self.file_system;
        for view in file_system.views.list_by_address(addresses) {
            guest.release_memory(file_system.count_copied_bytes(view));
            file_system.views.remove_part(view);
            file_system.views.insert_view(View { was_writable: true, ..view });
        }
    }

    /// Drops the changes of the program from the private views in `addresses`.
    pub fn revert_private_views(&mut self, guest: &mut dyn Guest, addresses: Range<u64>) {
        let mut views = self.file_system.views.list_by_address(addresses);
        views.retain(|view| view.was_writable && !view.is_shared);
        let mut context = Context::new(self, guest);
        for view in views {
            let file_system = &mut context.kernel.file_system;
            if file_system.write_back_writers(context.guest, view, Overcommit::Allow).is_err() {
                context.report_unsupported("write-back beyond the addresses of the store");
            }
            context.kernel.file_system.views.take_detached_pages(view.get_addresses());
            context.fill_view(view);
        }
    }

    /// Records that the pages at `destination` are a copy of those of `addresses`, for `fork`. After an error, unmap
    /// them.
    pub fn copy_views(
        &mut self,
        guest: &mut dyn Guest,
        addresses: Range<u64>,
        destination: u64,
    ) -> Result<(), Errno> {
        let get_copy_address = |address: u64| destination + (address - addresses.start);
        for view in self.file_system.views.list_by_address(addresses.clone()) {
            let copy = View { address: get_copy_address(view.address), ..view };
            if self.file_system.views.get_count() >= MAX_VIEW_COUNT {
                return Err(Errno(libc::ENOMEM));
            }
            guest.reserve_memory(self.file_system.count_copied_bytes(copy), Overcommit::Refuse)?;
            let views = &mut self.file_system.views;
            views.insert_view(copy);
            let pages: Vec<_> = views.detached_pages.range(view.get_addresses()).copied().collect();
            views.detached_pages.extend(pages.into_iter().map(get_copy_address));
            Context::new(self, guest).alias_view(copy)?;
        }
        Ok(())
    }

    pub(super) fn move_views(&mut self, addresses: Range<u64>, destination: u64) {
        let views = &mut self.file_system.views;
        let parts = views.list_by_address(addresses.clone());
        parts.iter().for_each(|&part| views.remove_part(part));
        let pages = views.take_detached_pages(addresses.clone());
        views
            .detached_pages
            .extend(pages.iter().map(|page| destination + (page - addresses.start)));
        for part in parts {
            let address = destination + (part.address - addresses.start);
            views.insert_view(View { address, ..part });
        }
    }
}
