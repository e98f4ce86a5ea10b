//! The services that the runtime gives to the descriptor half of the virtual kernel.

use std::fs::File;
use std::io::Write;
use std::mem::ManuallyDrop;
use std::ops::Range;
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::fs::FileExt;

use rand_chacha::rand_core::Rng;
use understudy_kernel::{
    Errno, Guest, Overcommit, ProcessFile, ProcessId, ProcessStatistics, SignalInformation,
};
use understudy_protocol::codec::encode_into;
use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::output::Output;
use understudy_protocol::time::{GuestTime, WallTime};

use crate::clock::ClockKind;
use crate::cpu::description::format_processor;
use crate::executor::Executor;
use crate::memory::{
    Backing, GUEST_END, MATCH_SPACE_ID, Protection, Region, RegionKind, STORE_START, SpaceId,
    align_down, align_up,
};
use crate::processes::ProcessState;
use crate::signals::SignalRecord;
use crate::snapshot::list_private_pages;

/// The column at which Linux starts the name in a line of `/proc/self/maps`.
const MAPS_NAME_COLUMN: usize = 73;

impl Guest for Executor<'_> {
    #[inline]
    fn get_memory(&mut self, address: u64, length: usize) -> Result<&[u8], Errno> {
        self.memory.record_copy(length)?;
        self.memory.get_bytes(address, length)
    }

    #[inline]
    fn get_memory_mut(&mut self, address: u64, length: usize) -> Result<&mut [u8], Errno> {
        self.memory.record_copy(length)?;
        self.memory.get_bytes_mut(address, length)
    }

    fn emit_update(
        &mut self,
        player: PlayerIndex,
        address: u64,
        length: usize,
    ) -> Result<(), Errno> {
        self.memory.record_copy(length)?;
        let payload = self.memory.get_bytes(address, length)?;
        encode_into(&Output::Update { player, payload }, self.outputs);
        self.record_update();
        Ok(())
    }

    fn read_mapping(&mut self, address: u64, buffer: &mut [u8]) {
        self.memory.force_read(address, buffer);
    }

    fn write_mapping(&mut self, address: u64, bytes: &[u8]) {
        if address < STORE_START && self.has_file_views() {
            self.release_code(align_down(address)..align_up(address + bytes.len() as u64));
        }
        self.memory.force_write(address, bytes);
    }

    fn reset_mapping(&mut self, addresses: Range<u64>, content: Option<(&ContentReference, u64)>) {
        self.remove_patches(&addresses);
        self.memory.reset_pages(addresses.clone(), content, self.content);
        let regions = self.memory.iterate_overlapping(addresses.clone());
        let code = regions.filter(|region| region.protection.is_executable());
        for region in code.map(|region| region.clip_to_range(&addresses)).collect::<Vec<_>>() {
            self.intercept_instructions(&region);
        }
    }

    fn truncate_mapping(&mut self, addresses: Range<u64>) {
        self.remove_patches(&addresses);
        self.memory.truncate_pages(addresses);
    }

    fn extend_mapping(&mut self, addresses: Range<u64>) {
        self.memory.extend_pages(addresses.clone());
        self.release_code(addresses);
    }

    fn list_touched_pages(&mut self, addresses: Range<u64>, has_content: bool) -> Vec<Range<u64>> {
        let list_pages = |region: &Region| {
            let part = region.start.max(addresses.start)..region.end.min(addresses.end);
            let is_file = region.backing != Backing::Anonymous;
            (region.alias_offset.is_none() && is_file == has_content)
                .then(|| list_private_pages(&part, is_file).ok())
                .flatten()
                .unwrap_or_else(|| vec![part])
        };
        self.memory.iterate_overlapping(addresses.clone()).flat_map(list_pages).collect()
    }

    fn alias_mapping(&mut self, source: Range<u64>, target: u64) -> Result<(), Errno> {
        self.release_code(source.clone());
        self.release_code(target..target + (source.end - source.start));
        self.memory.alias_pages(source, target)
    }

    fn restore_retained_pages(&mut self, addresses: Range<u64>) -> bool {
        self.memory.restore_retained_pages(addresses)
    }

    fn reserve_memory(&mut self, byte_count: u64, overcommit: Overcommit) -> Result<(), Errno> {
        self.memory.reserve_memory(byte_count, overcommit)
    }

    fn release_memory(&mut self, byte_count: u64) {
        self.memory.release_memory(byte_count);
    }

    fn allocate_store(&mut self, length: u64) -> Option<u64> {
        if self.has_file_views() {
            return self.memory.allocate_store(length);
        }
        let range = self.memory.find_free_range(length, STORE_START..GUEST_END).ok()?;
        let region = Region::new(range.clone(), Protection::READ_WRITE, RegionKind::Store);
        self.memory.map_region(region, self.content).ok()?;
        Some(range.start)
    }

    fn free_store(&mut self, address: u64, length: u64) {
        if self.has_file_views() {
            return self.memory.free_store(address, length);
        }
        let range = address..address + length;
        // With a full region table the range stays mapped, but its pages are freed.
        if self.memory.unmap_range(range.clone()).is_err() {
            self.memory.discard_range(range, self.content, |_| true);
        }
    }

    fn read_content(&mut self, content: &ContentReference, offset: u64, buffer: &mut [u8]) {
        let location = self.content.open_content(&content.hash);
        // SAFETY: The descriptor is open while it is borrowed, and `ManuallyDrop` does not close it.
        let file = ManuallyDrop::new(unsafe { File::from_raw_fd(location.descriptor.as_raw_fd()) });
        if let Err(error) = file.read_exact_at(buffer, location.offset + offset) {
            panic!("cannot read offset {offset} of content {}: {error}", content.hash);
        }
    }

    fn map_content(&mut self, content: &ContentReference) -> &[u8] {
        self.content.map_content(content)
    }

    fn get_time(&self) -> GuestTime {
        self.task.clock.get_time()
    }

    fn get_wall_time(&self) -> WallTime {
        WallTime(self.task.clock.get_value(ClockKind::Wall))
    }

    fn fill_random(&mut self, buffer: &mut [u8]) {
        self.task.random.fill_bytes(buffer);
    }

    fn emit_output(&mut self, output: &Output<'_>) {
        if matches!(output, Output::Update { .. }) {
            self.record_update();
        }
        encode_into(output, self.outputs);
    }

    fn raise_signal(&mut self, signal: i32, user_id: u32) {
        let thread = self.task.threads.get_current_id();
        let source = u64::from(user_id) << 32 | u64::from(self.get_process_id());
        self.send_signal(SignalRecord::new(signal, libc::SI_USER, source, 0), Some(thread))
            .expect("a standard signal for a live thread is never refused");
    }

    fn get_pending_signals(&self) -> u64 {
        match self.task.threads.has_runnable_thread() {
            true => self.get_pending_mask(),
            false => self.task.process.signals.pending.get_mask(),
        }
    }

    fn dequeue_signal(&mut self, mask: u64) -> Option<SignalInformation> {
        self.pop_signal(mask).map(|record| SignalInformation {
            number: record.number as u32,
            code: record.code,
            sender_process_id: record.source as u32,
            sender_user_id: (record.source >> 32) as u32,
            value: record.value,
        })
    }

    fn get_committed_bytes(&self) -> u64 {
        self.memory.get_committed_bytes()
    }

    fn get_cpu_time(&self) -> u64 {
        self.task.clock.get_value(ClockKind::Cpu)
    }

    fn get_process_statistics(&self, id: ProcessId) -> Option<ProcessStatistics> {
        let (process, threads) = (self.task.process.get(id)?, &self.task.threads);
        let mut statistics = ProcessStatistics {
            name: process.zombie_name,
            state: 'Z',
            parent_id: process.parent_id,
            group_id: process.group_id,
            session_id: process.session_id,
            thread_ids: threads.iterate_process_threads(id).map(|thread| thread.id).collect(),
            cpu_nanoseconds: self.task.clock.get_value(ClockKind::ProcessCpu(id)),
            children_cpu_nanoseconds: process.children_cpu_nanoseconds,
            start_time: process.start_time,
            ..ProcessStatistics::default()
        };
        let Some(space_id) = self.find_space_id(id) else { return Some(statistics) };
        let main_thread = threads.iterate_threads().find(|thread| thread.id == id);
        statistics.name = main_thread.map_or([0; 16], |thread| thread.name);
        statistics.state = match threads.iterate_runnable_threads().any(|it| it.process_id == id) {
            _ if process.state == ProcessState::Stopped => 'T',
            true => 'R',
            false => 'S',
        };
        statistics.virtual_bytes =
            self.list_visible_regions(space_id).iter().map(|it| it.end - it.start).sum();
        statistics.resident_bytes = self.count_resident_bytes(space_id);
        statistics.stack_start = self.task.space.get(space_id)?.image.stack.stack_pointer;
        Some(statistics)
    }

    fn get_thread_cpu_time(&self, thread: u32) -> u64 {
        self.task.clock.get_value(ClockKind::ThreadCpu(thread))
    }

    fn find_thread_name(&mut self, thread: u32) -> Option<&mut [u8; 16]> {
        self.task.threads.find_thread(thread).map(|thread| &mut thread.name)
    }

    fn read_process_file(&mut self, id: ProcessId, file: ProcessFile) -> Vec<u8> {
        let Some(space_id) = self.find_space_id(id) else { return Vec::new() };
        let read_range = |range: &Range<u64>| self.memory.read_space(space_id, range.clone());
        let stack = &self.task.space.get(space_id).expect("a live process has a space").image.stack;
        match file {
            ProcessFile::Maps => {
                self.list_visible_regions(space_id).iter().flat_map(format_region).collect()
            }
            ProcessFile::DetailedMaps => {
                self.list_visible_regions(space_id).iter().flat_map(format_region_details).collect()
            }
            ProcessFile::Processor => format_processor(self.task.machine_version).into(),
            ProcessFile::Limits => self
                .task
                .process
                .get(id)
                .map(|it| it.attributes.format_limits().into())
                .unwrap_or_default(),
            ProcessFile::CommandLine => read_range(&stack.arguments),
            ProcessFile::Environment => read_range(&stack.environment),
            ProcessFile::AuxiliaryVector => read_range(&stack.auxiliary_vector),
        }
    }
}

impl Executor<'_> {
    /// Returns the space of the process `id`, unless that has exited.
    fn find_space_id(&self, id: ProcessId) -> Option<SpaceId> {
        self.task
            .process
            .get(id)
            .filter(|it| it.state != ProcessState::Zombie)
            .map(|it| it.space_id)
    }

    /// Returns the regions that a process with the space `id` sees, at their guest addresses.
    fn list_visible_regions(&self, id: SpaceId) -> Vec<Region> {
        let regions =
            self.memory.iterate_regions().filter(|it| [id, MATCH_SPACE_ID].contains(&it.space_id));
        let mut regions: Vec<_> = regions.cloned().collect();
        for region in &mut regions {
            Range { start: region.start, end: region.end } = region.get_guest_range();
        }
        regions.sort_unstable_by_key(|region| region.start);
        regions
    }

    /// Returns the resident size to report for the space `id`. That of the only one includes the written files.
    pub fn count_resident_bytes(&self, id: SpaceId) -> u64 {
        match self.task.space.get_count() {
            1 => self.memory.get_committed_bytes(),
            _ => self.memory.iterate_space(id).map(Region::get_committed_bytes).sum(),
        }
    }
}

/// Returns the lines of `region` in `/proc/self/smaps`. Committed memory counts as resident.
fn format_region_details(region: &Region) -> Vec<u8> {
    let mut lines = format_region(region);
    if !lines.is_empty() {
        let (size, resident) = (region.end - region.start, region.get_committed_bytes());
        let fields =
            [("Size", size), ("Rss", resident), ("Pss", resident), ("Private_Dirty", resident)];
        for (name, bytes) in fields {
            writeln!(lines, "{name}: {} kB", bytes / 1024).expect("a Vec accepts every write");
        }
    }
    lines
}

/// Returns the line of `region` in `/proc/self/maps`.
fn format_region(region: &Region) -> Vec<u8> {
    let (offset, inode, name): (u64, u32, &[u8]) = match (&region.backing, region.kind) {
        (_, RegionKind::Store | RegionKind::SparseStore) => return Vec::new(),
        (Backing::File { content, offset }, _) => {
            let [inode, ..]: [u32; 8] = zerocopy::transmute!(content.hash.0);
            (*offset, inode, &content.path)
        }
        (_, RegionKind::Heap) => (0, 0, b"[heap]"),
        (_, RegionKind::Stack) => (0, 0, b"[stack]"),
        (_, RegionKind::Vdso) if region.protection.is_executable() => (0, 0, b"[vdso]"),
        (_, RegionKind::Vdso) => (0, 0, b"[vvar]"),
        _ => (0, 0, b""),
    };
    let permissions: String =
        [(libc::PROT_READ, 'r'), (libc::PROT_WRITE, 'w'), (libc::PROT_EXEC, 'x')]
            .map(
                |(bit, letter)| {
                    if region.get_guest_protection().0 & bit != 0 { letter } else { '-' }
                },
            )
            .into_iter()
            .chain([if region.kind == RegionKind::Shared { 's' } else { 'p' }])
            .collect();
    let mut line = Vec::new();
    let (start, end) = (region.start, region.end);
    write!(line, "{start:08x}-{end:08x} {permissions} {offset:08x} 00:00 {inode} ")
        .expect("a Vec accepts every write");
    if !name.is_empty() {
        line.resize(line.len().max(MAPS_NAME_COLUMN), b' ');
    }
    line.extend(name);
    line.push(b'\n');
    line
}
