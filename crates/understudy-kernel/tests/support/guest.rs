//! A guest whose memory is that of the test process, so that tests pass ordinary pointers.

use std::collections::BTreeMap;
use std::ops::Range;

use understudy_kernel::{
    Errno, Guest, IndexSource, Overcommit, ProcessFile, ProcessStatistics, SignalInformation,
};
use understudy_protocol::codec::encode_into;
use understudy_protocol::files::ContentReference;
use understudy_protocol::files::index::TreeIndex;
use understudy_protocol::ids::{ContentHash, PlayerIndex};
use understudy_protocol::output::Output;
use understudy_protocol::time::{GuestTime, WallTime};

/// Addresses below this one give `EFAULT`.
const FIRST_VALID_ADDRESS: u64 = 4096;

const BOOT_WALL_TIME: u64 = 1_800_000_000_000_000_000;

#[derive(Default)]
pub struct TestGuest {
    pub time: GuestTime,
    pub encoded_outputs: Vec<u8>,
    pub pending_signals: u64,
    pub contents: BTreeMap<ContentHash, Vec<u8>>,
    pub store: BTreeMap<u64, Vec<u8>>,
    pub is_store_full: bool,
    reserved_bytes: u64,
    /// If set, syscalls access this memory, from address 0, instead of that of the test process.
    pub private_memory: Option<Vec<u8>>,
    random_state: u8,
    thread_name: [u8; 16],
}

impl TestGuest {
    /// Returns the address in the test process of `length` bytes at guest `address`.
    fn translate_address(&mut self, address: u64, length: usize) -> Result<u64, Errno> {
        let translated = match &mut self.private_memory {
            _ if length == 0 => Some(FIRST_VALID_ADDRESS),
            _ if address < FIRST_VALID_ADDRESS => None,
            Some(memory) => memory
                .get_mut(address as usize..)
                .filter(|rest| rest.len() >= length)
                .map(|rest| rest.as_mut_ptr() as u64),
            None => Some(address),
        };
        translated.ok_or(Errno(libc::EFAULT))
    }
}

impl IndexSource for TestGuest {
    fn map_index(&mut self, content: &ContentReference) -> TreeIndex<'_> {
        TreeIndex(self.map_content(content))
    }
}

impl Guest for TestGuest {
    fn get_memory(&mut self, address: u64, length: usize) -> Result<&[u8], Errno> {
        let address = self.translate_address(address, length)?;
        // SAFETY: The address is that of a live buffer. A path is read in aligned chunks, which may
        // extend beyond its allocation but not beyond its page.
        Ok(unsafe { std::slice::from_raw_parts(address as *const u8, length) })
    }

    fn get_memory_mut(&mut self, address: u64, length: usize) -> Result<&mut [u8], Errno> {
        let address = self.translate_address(address, length)?;
        // SAFETY: The range is within a live buffer that nothing else accesses during the syscall.
        Ok(unsafe { std::slice::from_raw_parts_mut(address as *mut u8, length) })
    }

    fn emit_update(
        &mut self,
        player: PlayerIndex,
        address: u64,
        length: usize,
    ) -> Result<(), Errno> {
        let mut outputs = std::mem::take(&mut self.encoded_outputs);
        let result = (self.get_memory(address, length))
            .map(|payload| encode_into(&Output::Update { player, payload }, &mut outputs));
        self.encoded_outputs = outputs;
        result
    }

    fn read_mapping(&mut self, address: u64, buffer: &mut [u8]) {
        // SAFETY: The address is that of a live buffer. A path is read in aligned chunks, which may
        // extend beyond its allocation but not beyond its page.
        unsafe { libc::memmove(buffer.as_mut_ptr().cast(), address as *const _, buffer.len()) };
    }

    fn write_mapping(&mut self, address: u64, bytes: &[u8]) {
        // SAFETY: The range is within a live buffer that nothing else accesses during the syscall.
        unsafe { libc::memmove(address as *mut _, bytes.as_ptr().cast(), bytes.len()) };
    }

    fn reset_mapping(&mut self, _: Range<u64>, _: Option<(&ContentReference, u64)>) {
        unreachable!("only the conformance tests of the runtime create views");
    }

    fn truncate_mapping(&mut self, _: Range<u64>) {
        unreachable!("only the conformance tests of the runtime create views");
    }

    fn extend_mapping(&mut self, _: Range<u64>) {
        unreachable!("only the conformance tests of the runtime create views");
    }

    fn list_touched_pages(&mut self, addresses: Range<u64>, _: bool) -> Vec<Range<u64>> {
        vec![addresses]
    }

    fn alias_mapping(&mut self, _: Range<u64>, _: u64) -> Result<(), Errno> {
        unreachable!("only the conformance tests of the runtime create views");
    }

    fn restore_retained_pages(&mut self, _: Range<u64>) -> bool {
        false
    }

    fn reserve_memory(&mut self, byte_count: u64, overcommit: Overcommit) -> Result<(), Errno> {
        if self.is_store_full && overcommit == Overcommit::Refuse {
            return Err(Errno(libc::ENOMEM));
        }
        self.reserved_bytes += byte_count;
        Ok(())
    }

    fn release_memory(&mut self, byte_count: u64) {
        self.reserved_bytes = self.reserved_bytes.checked_sub(byte_count).unwrap();
    }

    fn allocate_store(&mut self, length: u64) -> Option<u64> {
        let mut allocation = (!self.is_store_full).then(|| vec![0; length as usize])?;
        let address = allocation.as_mut_ptr() as u64;
        self.store.insert(address, allocation);
        Some(address)
    }

    fn free_store(&mut self, address: u64, length: u64) {
        assert_eq!(self.store.remove(&address).unwrap().len() as u64, length);
    }

    fn read_content(&mut self, content: &ContentReference, offset: u64, buffer: &mut [u8]) {
        buffer.copy_from_slice(&self.contents[&content.hash][offset as usize..][..buffer.len()]);
    }

    fn map_content(&mut self, content: &ContentReference) -> &[u8] {
        &self.contents[&content.hash]
    }

    fn get_time(&self) -> GuestTime {
        self.time
    }

    fn get_wall_time(&self) -> WallTime {
        WallTime(BOOT_WALL_TIME + self.time.0)
    }

    fn fill_random(&mut self, buffer: &mut [u8]) {
        buffer.fill_with(|| {
            self.random_state = self.random_state.wrapping_add(1);
            self.random_state
        });
    }

    fn emit_output(&mut self, output: &Output<'_>) {
        encode_into(output, &mut self.encoded_outputs);
    }

    fn raise_signal(&mut self, signal: i32, _: u32) {
        self.pending_signals |= 1 << (signal - 1);
    }

    fn get_pending_signals(&self) -> u64 {
        self.pending_signals
    }

    fn dequeue_signal(&mut self, mask: u64) -> Option<SignalInformation> {
        let index = (0..64).find(|index| self.pending_signals & mask & 1 << index != 0)?;
        self.pending_signals &= !(1 << index);
        Some(SignalInformation { number: index + 1, ..SignalInformation::default() })
    }

    fn get_committed_bytes(&self) -> u64 {
        8192
    }

    fn get_cpu_time(&self) -> u64 {
        0
    }

    fn get_process_statistics(&self, id: u32) -> Option<ProcessStatistics> {
        Some(ProcessStatistics {
            name: self.thread_name,
            state: 'R',
            parent_id: 1,
            group_id: id,
            session_id: id,
            thread_ids: vec![100, 101],
            resident_bytes: 8192,
            ..ProcessStatistics::default()
        })
    }

    fn get_thread_cpu_time(&self, thread: u32) -> u64 {
        u64::from(thread) * 10_000_000
    }

    fn find_thread_name(&mut self, _: u32) -> Option<&mut [u8; 16]> {
        Some(&mut self.thread_name)
    }

    fn read_process_file(&mut self, _: u32, file: ProcessFile) -> Vec<u8> {
        format!("{file:?}").into()
    }
}
