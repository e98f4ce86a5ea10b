//! The memory that holds translated code, and the tables that describe it.
//!
//! Control enters a block only through a link, and the runtime only at the start of a block. So a block is
//! removed by pointing its links at their stubs again, and its bytes stay until the next flush.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use foldhash::fast::FixedState;

use crate::cpu::{CALL_GATE, CODE_CACHE};
use crate::memory::code_watch;

/// Both tables have a host address for each value of the low 16 bits of a guest address. The first leads to
/// a chain of comparisons. In the second, each call stores the address at which its return continues.
pub const JUMP_TABLE: u64 = CODE_CACHE.start;
pub const RETURN_TABLE: u64 = JUMP_TABLE + TABLE_BYTES;
const TABLE_BYTES: u64 = 8 << 16;

/// The variables of translated code.
pub const SAVED_RCX: u64 = RETURN_TABLE + TABLE_BYTES;
pub const SAVED_R11: u64 = SAVED_RCX + 8;
pub const SAVED_BASE: u64 = SAVED_RCX + 16;
pub const REMAINING_COUNT: u64 = SAVED_RCX + 24;
/// The index of the exit that has led to the call gate, or [`NO_INDEX`].
pub const EXIT_INDEX: u64 = SAVED_RCX + 32;
/// The guest address that [`JUMP_TABLE`] lacks.
pub const MISSING_TARGET: u64 = SAVED_RCX + 40;

const STUBS: u64 = CODE_CACHE.start + (2 << 20);
const STUB_BYTES: u64 = 16;
const MAX_EXIT_COUNT: usize = 1 << 19;
const TRAMPOLINES: u64 = STUBS + MAX_EXIT_COUNT as u64 * STUB_BYTES;
const BLOCKS: u64 = TRAMPOLINES + (4 << 20);
const _: () =
    assert!(CODE_CACHE.end - BLOCKS == 18 << 20 && JUMP_TABLE.is_multiple_of(TABLE_BYTES));

/// More than one block needs of each area, and of the exits.
const RESERVED_BYTES: u64 = 32 << 10;
const RESERVED_EXIT_COUNT: usize = 256;
/// The bound on the host mappings that write protection adds, within the margin below `vm.max_map_count`.
const MAX_ADDED_MAPPING_COUNT: usize = 4_096;

/// A bound on the cache and on its tables in the heap.
const MAX_MEMORY_BYTES: u64 = 96 << 20;

pub const NO_INDEX: u32 = u32::MAX;
/// The index for a miss of [`JUMP_TABLE`], which has no entry among the exits.
pub const MISS_INDEX: u32 = u32::MAX - 1;

pub const RCX: u8 = 1;
pub const R11: u8 = 11;
pub const JUMP: &[u8] = &[0xe9];
const FIVE_BYTE_NOP: [u8; 5] = [0x0f, 0x1f, 0x44, 0, 0];

static IS_MAPPED: AtomicBool = AtomicBool::new(false);

/// Returns the resident memory that translations may use now, which does not count against the match.
pub fn get_memory_bound() -> u64 {
    if IS_MAPPED.load(Relaxed) { MAX_MEMORY_BYTES } else { 0 }
}

type AddressMap<T> = HashMap<u64, T, FixedState>;

/// The guest registers that are in their variables, and hold other values.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SavedRegisters {
    None,
    Rcx,
    RcxAndR11,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ExitKind {
    /// The displacement of a jump ends at `site_end`, an offset in the cache.
    Link {
        site_end: u32,
        is_conditional: bool,
    },
    SliceEnd,
    /// A long repetition begins. The code at `offset` in the cache runs it up to a [`Self::RepetitionEnd`].
    RepetitionStart {
        offset: u32,
        element_bytes: u8,
    },
    RepetitionEnd,
    /// The bytes of a block have changed.
    ChangedCode,
}

/// A way from translated code to the runtime.
#[derive(Debug, Clone, Copy)]
pub struct CacheExit {
    /// The guest address at which the thread continues.
    pub target: u64,
    pub kind: ExitKind,
    /// The index of the next link to the same block.
    next_link: u32,
}

struct BlockEntry {
    offset: u32,
    first_link: u32,
}

/// Host instructions that can fault, and the guest instruction at which the first of them is.
#[derive(Debug, Clone, Copy)]
pub struct Origin {
    pub guest_address: u64,
    offset: u32,
    /// The length of a run of unchanged instructions, before each of which the state is that of the guest.
    /// It is 0 for one instruction that is part of a longer sequence.
    pub copied_length: u16,
    /// The register whose guest value is in [`SAVED_R11`] if it is r11, and otherwise in [`SAVED_BASE`].
    pub saved_register: Option<u8>,
}

/// Appends machine code to an area of the cache.
pub struct CodeWriter {
    pub address: u64,
}

impl CodeWriter {
    pub fn write_bytes(&mut self, bytes: &[u8]) {
        assert!(CODE_CACHE.start <= self.address);
        assert!(self.address + bytes.len() as u64 <= CODE_CACHE.end);
        // SAFETY: The range is in the cache, which is mapped while a `CodeCache` lives and holds no Rust value.
        unsafe { (self.address as *mut u8).copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
        self.address += bytes.len() as u64;
    }

    /// Writes `opcode`, the 32-bit displacement of `target` from the end of the instruction, and `immediate`.
    fn write_relative_with(&mut self, opcode: &[u8], target: u64, immediate: &[u8]) {
        self.write_bytes(opcode);
        let end = self.address + 4 + immediate.len() as u64;
        self.write_bytes(&(target.wrapping_sub(end) as u32).to_le_bytes());
        self.write_bytes(immediate);
    }

    pub fn write_relative(&mut self, opcode: &[u8], target: u64) {
        self.write_relative_with(opcode, target, &[]);
    }

    /// `mov [variable], register`
    pub fn write_store(&mut self, variable: u64, register: u8) {
        self.write_relative(&[0x48 | register >> 3 << 2, 0x89, 5 | (register & 7) << 3], variable);
    }

    /// `mov register, [variable]`
    pub fn write_load(&mut self, register: u8, variable: u64) {
        self.write_relative(&[0x48 | register >> 3 << 2, 0x8b, 5 | (register & 7) << 3], variable);
    }

    /// `mov dword [variable], value`
    pub fn write_store_constant(&mut self, variable: u64, value: u32) {
        self.write_relative_with(&[0xc7, 0x05], variable, &value.to_le_bytes());
    }

    /// `mov register, value`
    pub fn write_constant(&mut self, register: u8, value: u64) {
        self.write_bytes(&[0x48 | register >> 3, 0xb8 | register & 7]);
        self.write_bytes(&value.to_le_bytes());
    }

    /// Loads the address of the entry of `table` for the guest address in r11, divided by 8, into rcx.
    pub fn write_table_index(&mut self, table: u64) {
        self.write_constant(RCX, table / 8);
        self.write_bytes(&[0x66, 0x44, 0x89, 0xd9]); // mov cx, r11w
    }

    /// Continues at the guest address in r11. Both registers are saved.
    pub fn write_lookup(&mut self) {
        self.write_table_index(JUMP_TABLE);
        self.write_bytes(&[0xff, 0x24, 0xcd, 0, 0, 0, 0]); // jmp [rcx * 8]
    }

    /// Continues at `mismatch_address` unless r11 holds `value`. It overwrites rcx, and no flag.
    pub fn write_comparison(&mut self, value: u64, mismatch_address: u64) {
        self.write_constant(RCX, value.wrapping_neg());
        self.write_bytes(&[0x4a, 0x8d, 0x0c, 0x19, 0xe3, 5]); // lea rcx, [rcx + r11]; jrcxz +5
        self.write_relative(JUMP, mismatch_address);
    }

    pub fn write_save_registers(&mut self) {
        self.write_store(SAVED_RCX, RCX);
        self.write_store(SAVED_R11, R11);
    }

    pub fn write_restore_registers(&mut self) {
        self.write_load(RCX, SAVED_RCX);
        self.write_load(R11, SAVED_R11);
    }
}

pub fn get_table_entry(table: u64, guest_address: u64) -> u64 {
    table + 8 * (guest_address & 0xffff)
}

pub fn get_offset(address: u64) -> u32 {
    (address - CODE_CACHE.start) as u32
}

fn get_address(offset: u32) -> u64 {
    CODE_CACHE.start + u64::from(offset)
}

fn get_stub_address(exit_index: u32) -> u64 {
    STUBS + u64::from(exit_index) * STUB_BYTES
}

/// The owner of [`CODE_CACHE`]. A process has one at a time.
pub struct CodeCache {
    pub code: CodeWriter,
    /// The second halves of calls.
    pub trampolines: CodeWriter,
    /// The code that leads to the call gate, by the value of [`SavedRegisters`].
    exit_routines: [u64; 3],
    /// The code of [`CodeWriter::write_lookup`].
    pub lookup_routine: u64,
    exits: Vec<CacheExit>,
    blocks: AddressMap<BlockEntry>,
    /// The start addresses of the blocks that have bytes in each page. Some may have been removed.
    page_blocks: AddressMap<Vec<u64>>,
    /// In ascending order.
    origins: Vec<Origin>,
}

impl CodeCache {
    pub fn new() -> Self {
        let (start, length) = (CODE_CACHE.start as *mut _, CODE_CACHE.end - CODE_CACHE.start);
        let protection = libc::PROT_READ | libc::PROT_WRITE | libc::PROT_EXEC;
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
        // SAFETY: `MAP_FIXED_NOREPLACE` replaces no mapping.
        let result = unsafe {
            libc::mmap(start, length as usize, protection, flags | libc::MAP_FIXED_NOREPLACE, -1, 0)
        };
        assert!(result == start, "cannot map the code cache: {}", io::Error::last_os_error());
        IS_MAPPED.store(true, Relaxed);

        let mut code = CodeWriter { address: BLOCKS };
        let mut exit_routines = [code.address; 3];
        code.write_store(SAVED_RCX, RCX);
        exit_routines[SavedRegisters::Rcx as usize] = code.address;
        code.write_store(SAVED_R11, R11);
        exit_routines[SavedRegisters::RcxAndR11 as usize] = code.address;
        code.write_relative(JUMP, CALL_GATE);

        let return_miss = code.address;
        code.write_bytes(&[0x48, 0x8d, 0x61, 8]); // lea rsp, [rcx + 8]
        let lookup_routine = code.address;
        code.write_lookup();
        let jump_miss = code.address;
        code.write_store(MISSING_TARGET, R11);
        code.write_store_constant(EXIT_INDEX, MISS_INDEX);
        code.write_relative(JUMP, CALL_GATE);
        for (table, miss) in [(JUMP_TABLE, jump_miss), (RETURN_TABLE, return_miss)] {
            // SAFETY: The table is aligned and within the new mapping.
            unsafe { std::slice::from_raw_parts_mut(table as *mut u64, 1 << 16) }.fill(miss);
        }

        let mut cache = Self {
            code,
            trampolines: CodeWriter { address: TRAMPOLINES },
            exit_routines,
            lookup_routine,
            exits: Vec::new(),
            blocks: AddressMap::default(),
            page_blocks: AddressMap::default(),
            origins: Vec::new(),
        };
        cache.begin_block(CALL_GATE, &[]);
        cache.code.write_relative(JUMP, CALL_GATE);
        cache
    }

    /// Returns whether another block fits.
    pub fn has_capacity(&self) -> bool {
        self.code.address + RESERVED_BYTES < CODE_CACHE.end
            && self.trampolines.address + RESERVED_BYTES < BLOCKS
            && self.exits.len() + RESERVED_EXIT_COUNT < MAX_EXIT_COUNT
            && code_watch::count_added_mappings() < MAX_ADDED_MAPPING_COUNT
    }

    /// Returns the value of a variable or of an entry of a table.
    pub fn read_variable(&self, variable: u64) -> u64 {
        assert!((JUMP_TABLE..STUBS).contains(&variable) && variable.is_multiple_of(8));
        // SAFETY: The address is aligned and in the cache, which is mapped while `self` lives.
        unsafe { (variable as *const u64).read() }
    }

    pub fn write_variable(&mut self, variable: u64, value: u64) {
        CodeWriter { address: variable }.write_bytes(&value.to_le_bytes());
    }

    /// Returns the host address of the block at `guest_address`.
    pub fn find_block(&self, guest_address: u64) -> Option<u64> {
        self.blocks.get(&guest_address).map(|block| get_address(block.offset))
    }

    /// Registers the code that is written next as the block at `guest_address`, which has bytes in `pages`.
    pub fn begin_block(&mut self, guest_address: u64, pages: &[u64]) {
        let entry = BlockEntry { offset: get_offset(self.code.address), first_link: NO_INDEX };
        self.blocks.insert(guest_address, entry);
        for &page in pages {
            self.page_blocks.entry(page).or_default().push(guest_address);
        }
    }

    pub fn remove_block(&mut self, guest_address: u64) {
        let mut index = self.blocks.remove(&guest_address).map_or(NO_INDEX, |it| it.first_link);
        while index != NO_INDEX {
            self.write_stub(index, SavedRegisters::None);
            self.patch_link(index, get_stub_address(index));
            index = self.exits[index as usize].next_link;
        }
    }

    pub fn remove_page(&mut self, page: u64) {
        for guest_address in self.page_blocks.remove(&page).unwrap_or_default() {
            self.remove_block(guest_address);
        }
    }

    pub fn get_exit(&self, index: u32) -> CacheExit {
        self.exits[index as usize]
    }

    fn push_exit(&mut self, target: u64, kind: ExitKind) -> u32 {
        self.exits.push(CacheExit { target, kind, next_link: NO_INDEX });
        self.exits.len() as u32 - 1
    }

    fn write_stub(&mut self, index: u32, saved: SavedRegisters) {
        let mut stub = CodeWriter { address: get_stub_address(index) };
        stub.write_store_constant(EXIT_INDEX, index);
        stub.write_relative(JUMP, self.exit_routines[saved as usize]);
    }

    /// Returns the address of new code that leaves the cache for `kind`, with the guest at `target`.
    pub fn create_exit(&mut self, target: u64, kind: ExitKind, saved: SavedRegisters) -> u64 {
        let index = self.push_exit(target, kind);
        self.write_stub(index, saved);
        get_stub_address(index)
    }

    /// Registers the jump that ends at `site_end` as a link to `target`, and returns the index of its exit.
    pub fn create_link(&mut self, site_end: u64, is_conditional: bool, target: u64) -> u32 {
        let kind = ExitKind::Link { site_end: get_offset(site_end), is_conditional };
        let index = self.push_exit(target, kind);
        if !self.connect_link(index) {
            self.write_stub(index, SavedRegisters::None);
            self.patch_link(index, get_stub_address(index));
        }
        index
    }

    /// Points the unconnected link `index` at its block. Returns false if that is not translated.
    pub fn connect_link(&mut self, index: u32) -> bool {
        let exit = &mut self.exits[index as usize];
        let Some(block) = self.blocks.get_mut(&exit.target) else { return false };
        exit.next_link = std::mem::replace(&mut block.first_link, index);
        let address = get_address(block.offset);
        self.patch_link(index, address);
        true
    }

    fn patch_link(&mut self, index: u32, host_address: u64) {
        let ExitKind::Link { site_end, is_conditional } = self.exits[index as usize].kind else {
            unreachable!("exit {index} is no link");
        };
        let site_end = get_address(site_end);
        let mut site = CodeWriter { address: site_end - if is_conditional { 4 } else { 5 } };
        match is_conditional {
            true => site.write_relative(&[], host_address),
            false if host_address == site_end => site.write_bytes(&FIVE_BYTE_NOP),
            false => site.write_relative(JUMP, host_address),
        }
    }

    /// Adds `target` to [`JUMP_TABLE`], and returns the index of the link that follows a match.
    pub fn add_jump_target(&mut self, target: u64) -> u32 {
        let entry = get_table_entry(JUMP_TABLE, target);
        let next_comparison = self.read_variable(entry);
        self.write_variable(entry, self.code.address);
        self.code.write_comparison(target, next_comparison);
        self.code.write_restore_registers();
        self.code.write_relative(JUMP, 0);
        self.create_link(self.code.address, false, target)
    }

    /// Records that the next host instruction belongs to the guest instruction at `guest_address`, of which
    /// nothing has taken effect.
    pub fn add_origin(&mut self, guest_address: u64, saved_register: Option<u8>) {
        let offset = get_offset(self.code.address);
        self.origins.push(Origin { guest_address, offset, copied_length: 0, saved_register });
    }

    /// Appends the guest instruction at `guest_address`, which is `bytes`, unchanged.
    pub fn copy_instruction(&mut self, guest_address: u64, bytes: &[u8]) {
        let offset = get_offset(self.code.address);
        let is_continued = self.origins.last().is_some_and(|last| {
            last.offset + u32::from(last.copied_length) == offset
                && last.guest_address + u64::from(last.copied_length) == guest_address
        });
        if !is_continued {
            self.add_origin(guest_address, None);
        }
        self.origins.last_mut().expect("an origin exists").copied_length += bytes.len() as u16;
        self.code.write_bytes(bytes);
    }

    /// Returns the origin of the host instruction at `host_address`, if that can fault.
    pub fn find_origin(&self, host_address: u64) -> Option<Origin> {
        let offset = get_offset(host_address);
        let origin =
            *self.origins[..self.origins.partition_point(|it| it.offset <= offset)].last()?;
        let distance = offset - origin.offset;
        let guest_address = origin.guest_address + u64::from(distance);
        (distance < origin.copied_length.max(1).into())
            .then_some(Origin { guest_address, ..origin })
    }
}

impl Drop for CodeCache {
    fn drop(&mut self) {
        code_watch::release_all_pages();
        IS_MAPPED.store(false, Relaxed);
        let length = (CODE_CACHE.end - CODE_CACHE.start) as usize;
        // SAFETY: `new` has mapped the range, and no guest code is running.
        let result = unsafe { libc::munmap(CODE_CACHE.start as *mut _, length) };
        assert!(result == 0, "cannot unmap the code cache: {}", io::Error::last_os_error());
    }
}
