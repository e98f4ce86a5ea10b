//! The memory that holds translated code, and the tables that describe it.
//!
//! Control enters a block only through a link, and the runtime only at the start of a block. So a block is
//! removed by pointing its links at their stubs again, and its bytes stay until the next flush.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use foldhash::fast::FixedState;
use zerocopy::IntoBytes;

use super::calls::{CallMode, CallRoutines};
use super::counters::{COUNTER_COUNT, Counter};
use super::growth::{MAX_UNIT_COUNT, UNIT_MEMORY_BYTES};
use crate::cpu::{CALL_GATE, CODE_CACHE, Registers};
use crate::memory::code_watch;

/// Both tables have a host address for each value of the low 16 bits of a guest address, which leads to a chain
/// of comparisons. The first serves indirect jumps, and the second indirect calls.
pub const JUMP_TABLE: u64 = CODE_CACHE.start;
pub const CALL_TABLE: u64 = JUMP_TABLE + TABLE_BYTES;
const TABLE_BYTES: u64 = 8 << 16;

/// A ring buffer with an entry for each recent call that has not returned; see [`super::calls`].
pub const SHADOW_STACK: u64 = CALL_TABLE + TABLE_BYTES;
pub const SHADOW_STACK_BYTES: u64 = 1 << u16::BITS;

/// The variables of translated code.
pub const SAVED_RCX: u64 = SHADOW_STACK + SHADOW_STACK_BYTES;
pub const SAVED_R11: u64 = SAVED_RCX + 8;
pub const SAVED_BASE: u64 = SAVED_RCX + 16;
/// The index of the exit that has led to the call gate, or [`NO_INDEX`].
pub const EXIT_INDEX: u64 = SAVED_RCX + 32;
/// The guest address that [`JUMP_TABLE`] or [`CALL_TABLE`] lacks.
pub const MISSING_TARGET: u64 = SAVED_RCX + 40;
/// The address of the next free entry of [`SHADOW_STACK`].
pub const SHADOW_POINTER: u64 = SAVED_RCX + 48;
/// The guest address after the indirect call that is being dispatched.
pub const RETURN_ADDRESS: u64 = SAVED_RCX + 56;
/// The host address at which a return continues if its entry of [`SHADOW_STACK`] is for another address.
pub const FALLBACK_CONTINUATION: u64 = SAVED_RCX + 24;
/// The branches that remain in the slice; see [`super::counters`].
pub const COUNTERS: u64 = SAVED_RCX + 64;
/// They are here instead, while the thread must stop at a counted instruction at [`STOP_ADDRESS`].
pub const WATCHED_COUNT: u64 = COUNTERS + 8 * COUNTER_COUNT as u64;
pub const STOP_ADDRESS: u64 = WATCHED_COUNT + 8;
/// The address of the first [`CacheExit`].
pub const EXIT_TABLE: u64 = WATCHED_COUNT + 16;
/// The host address at which the thread continues after a refill.
pub const REFILL_CONTINUATION: u64 = WATCHED_COUNT + 24;
pub const SAVED_RSP: u64 = WATCHED_COUNT + 32;
/// The index of the [`Origin`] of the latest indirect jump, indirect call or return.
const BRANCH_ORIGIN: u64 = WATCHED_COUNT + 40;
/// The branches that stand for one interval of the repetition that begins; see [`super::repetition`].
pub const INTERVAL_COST: u64 = WATCHED_COUNT + 48;
pub const REFILL_STACK_END: u64 = WATCHED_COUNT + 192;

/// The return addresses that do not fit an immediate operand, in [`CallMode::Jump`].
const LITERALS: u64 = SAVED_RCX + (4 << 10);

const STUBS: u64 = CODE_CACHE.start + (2 << 20);
const STUB_BYTES: u64 = 16;
/// The exits and the code that fit in one unit of the capacity; see [`super::growth`].
const UNIT_EXIT_COUNT: u64 = 1 << 19;
const UNIT_CODE_BYTES: u64 = 22 << 20;
const BLOCKS: u64 = STUBS + MAX_UNIT_COUNT * UNIT_EXIT_COUNT * STUB_BYTES;
const _: () = assert!(CODE_CACHE.end - BLOCKS == MAX_UNIT_COUNT * UNIT_CODE_BYTES);
const _: () = assert!(JUMP_TABLE.is_multiple_of(TABLE_BYTES));

/// More than one block needs of the code area, and of the exits.
const RESERVED_BYTES: u64 = 32 << 10;
const RESERVED_EXIT_COUNT: u64 = 256;
/// The code from which the return predictor is worth the instructions of [`CallMode::ShadowStack`].
const MAX_JUMP_MODE_BYTES: u64 = 2 << 20;
/// The bound on the host mappings that write protection adds, within the margin below `vm.max_map_count`.
const MAX_ADDED_MAPPING_COUNT: usize = 4_096;
/// A page that would pass this count is not protected. The rest is for writes that split a protected range.
pub const MAX_WATCH_MAPPING_COUNT: usize = MAX_ADDED_MAPPING_COUNT / 4 * 3;

pub const NO_INDEX: u32 = u32::MAX;
/// The indexes for a miss of [`JUMP_TABLE`] and of [`CALL_TABLE`], which have no entry among the exits.
pub const JUMP_MISS_INDEX: u32 = u32::MAX - 1;
pub const CALL_MISS_INDEX: u32 = u32::MAX - 2;

pub const RCX: u8 = 1;
pub const R11: u8 = 11;
pub const JUMP: &[u8] = &[0xe9];
const FIVE_BYTE_NOP: [u8; 5] = [0x0f, 0x1f, 0x44, 0, 0];

/// The capacity of the cache, or 0 without one.
static UNIT_COUNT: AtomicU64 = AtomicU64::new(0);

/// Returns the resident memory that translations may use now, which does not count against the match.
pub fn get_memory_bound() -> u64 {
    UNIT_COUNT.load(Relaxed) * UNIT_MEMORY_BYTES
}

type AddressMap<T> = HashMap<u64, T, FixedState>;

/// The guest registers that are in their variables, and hold other values.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SavedRegisters {
    None,
    Rcx,
    RcxAndR11,
    /// The register with this number is in [`SAVED_BASE`].
    Base(u8),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ExitKind {
    /// The displacement of a jump ends at the offset of the exit.
    Link {
        is_conditional: bool,
    },
    /// The same for a direct call whose target had no prologue.
    Call,
    /// A counted instruction, whose code begins at the offset, has found its counter exhausted.
    Count,
    /// The same for an early count. The `length` bytes of code at the offset lead to the counted instruction.
    EarlyCount {
        length: u16,
    },
    /// A long repetition begins. The code at the offset runs it once it is charged, and that `distance` bytes later
    /// runs a part of it up to a [`Self::RepetitionEnd`].
    RepetitionStart {
        element_bytes: u8,
        distance: u8,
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
    /// The offset in the cache that `kind` describes, if any.
    pub offset: u32,
    /// The counter of a count.
    pub counter: Counter,
    /// The index of the next link to the same block.
    next_link: u32,
}

impl CacheExit {
    /// Creates an exit whose offset is that of `host_address`.
    pub fn new(target: u64, kind: ExitKind, host_address: u64) -> Self {
        let (offset, counter) = (get_offset(host_address), Counter::from_address(target));
        Self { target, kind, offset, counter, next_link: NO_INDEX }
    }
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
    pub saved_registers: SavedRegisters,
    /// Whether [`COUNTERS`] already lack the next counted instruction.
    pub follows_early_count: bool,
}

/// Code that a jump to an exit has temporarily replaced.
pub struct Breakpoint {
    address: u64,
    original_bytes: [u8; 5],
}

impl Drop for Breakpoint {
    fn drop(&mut self) {
        CodeWriter { address: self.address }.write_bytes(&self.original_bytes);
    }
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

    /// Continues at the shared `routine`, with `exit_index` in [`EXIT_INDEX`].
    fn write_indexed_jump(&mut self, exit_index: u32, routine: u64) {
        self.write_store_constant(EXIT_INDEX, exit_index);
        self.write_relative(JUMP, routine);
    }

    /// `mov register, value`
    pub fn write_constant(&mut self, register: u8, value: u64) {
        if let (Ok(value), ..8) = (u32::try_from(value), register) {
            self.write_bytes(&[0xb8 | register]);
            return self.write_bytes(&value.to_le_bytes());
        }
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
        if let Ok(displacement) = i32::try_from(value.wrapping_neg() as i64) {
            self.write_bytes(&[0x49, 0x8d, 0x8b]); // lea rcx, [r11 + displacement]
            self.write_bytes(&displacement.to_le_bytes());
        } else {
            self.write_constant(RCX, value.wrapping_neg());
            self.write_bytes(&[0x4a, 0x8d, 0x0c, 0x19]); // lea rcx, [rcx + r11]
        }
        self.write_bytes(&[0xe3, 5]); // jrcxz +5
        self.write_relative(JUMP, mismatch_address);
    }

    /// Writes a short jump with `opcode`, and returns the address that [`Self::bind_label`] takes.
    pub fn write_short_jump(&mut self, opcode: u8) -> u64 {
        self.write_bytes(&[opcode, 0]);
        self.address
    }

    /// Makes the short jump that ends at `jump_end` lead to the next instruction.
    pub fn bind_label(&mut self, jump_end: u64) {
        let distance = i8::try_from(self.address - jump_end).expect("the label is near");
        Self { address: jump_end - 1 }.write_bytes(&distance.to_le_bytes());
    }

    /// Decrements `counter` in the saved rcx, without changing a flag. Returns the jump for a count of 0.
    pub fn write_count(&mut self, counter: Counter) -> u64 {
        self.write_load(RCX, counter.get_variable());
        let jump_end = self.write_short_jump(0xe3); // jrcxz
        self.write_bytes(&[0x48, 0x8d, 0x49, 0xff]); // lea rcx, [rcx - 1]
        self.write_store(counter.get_variable(), RCX);
        jump_end
    }

    /// Makes the short jump that ends at `jump_end` lead to `target`, through a jump in the operand of a `nop`. The
    /// other path then takes no branch.
    pub fn write_trampoline(&mut self, jump_end: u64, target: u64) {
        self.write_bytes(&[0x0f, 0x1f, 0x84]); // nop [base + index + displacement]
        self.bind_label(jump_end);
        self.write_relative(JUMP, target);
    }

    pub fn write_save_registers(&mut self) {
        self.write_store(SAVED_RCX, RCX);
        self.write_store(SAVED_R11, R11);
    }

    /// Saves both registers. Returns the addresses at which none, rcx and both are saved.
    fn write_entry_points(&mut self) -> [u64; 3] {
        let start = self.address;
        self.write_store(SAVED_RCX, RCX);
        let middle = self.address;
        self.write_store(SAVED_R11, R11);
        [start, middle, self.address]
    }

    pub fn write_restore_registers(&mut self) {
        self.write_load(RCX, SAVED_RCX);
        self.write_load(R11, SAVED_R11);
    }
}

fn get_table_entry(table: u64, guest_address: u64) -> u64 {
    table + 8 * (guest_address & 0xffff)
}

fn get_offset(address: u64) -> u32 {
    (address - CODE_CACHE.start) as u32
}

pub fn get_address(offset: u32) -> u64 {
    CODE_CACHE.start + u64::from(offset)
}

fn get_stub_address(exit_index: u32) -> u64 {
    STUBS + u64::from(exit_index) * STUB_BYTES
}

/// The owner of [`CODE_CACHE`]. A process has one at a time.
pub struct CodeCache {
    pub code: CodeWriter,
    /// The code that leads to the call gate while no register is saved, only rcx, or rcx and r11.
    exit_routines: [u64; 3],
    /// The same for the code that first tries to refill a counter.
    refill_routines: [u64; 3],
    /// The same for the code that first tries to charge a whole repetition.
    charge_routines: [u64; 3],
    /// `None` in [`CallMode::Jump`].
    call_routines: Option<CallRoutines>,
    /// The next free entry of [`LITERALS`].
    literal_address: u64,
    /// The host address of the prologue of each target of a direct call. It stays when its block is removed.
    prologues: AddressMap<u32>,
    exits: Vec<CacheExit>,
    blocks: AddressMap<BlockEntry>,
    /// All blocks since the flush, also the removed ones.
    begun_block_count: usize,
    /// The start addresses of the blocks that have bytes in each page. Some may have been removed.
    page_blocks: AddressMap<Vec<u64>>,
    /// In ascending order.
    origins: Vec<Origin>,
    /// The value of [`Origin::follows_early_count`] for the code that is written next.
    pub has_early_count: bool,
}

impl CodeCache {
    pub fn new(call_mode: CallMode) -> Self {
        let (start, length) = (CODE_CACHE.start as *mut _, CODE_CACHE.end - CODE_CACHE.start);
        let protection = libc::PROT_READ | libc::PROT_WRITE | libc::PROT_EXEC;
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
        // SAFETY: `MAP_FIXED_NOREPLACE` replaces no mapping.
        let result = unsafe {
            libc::mmap(start, length as usize, protection, flags | libc::MAP_FIXED_NOREPLACE, -1, 0)
        };
        assert!(result == start, "cannot map the code cache: {}", io::Error::last_os_error());
        UNIT_COUNT.store(1, Relaxed);

        let mut code = CodeWriter { address: BLOCKS };
        let exit_routines = code.write_entry_points();
        code.write_relative(JUMP, CALL_GATE);
        let refill_routines = code.write_entry_points();
        code.write_refill_routine(exit_routines[0]);
        let charge_routines = code.write_entry_points();
        code.write_charge_routine(exit_routines[0]);

        let jump_miss = code.address;
        code.write_store(MISSING_TARGET, R11);
        code.write_store_constant(EXIT_INDEX, JUMP_MISS_INDEX);
        code.write_relative(JUMP, CALL_GATE);
        let fill_table = |table: u64, miss_address: u64| {
            // SAFETY: The table is aligned and within the new mapping.
            unsafe { std::slice::from_raw_parts_mut(table as *mut u64, 1 << 16) }.fill(miss_address)
        };
        fill_table(JUMP_TABLE, jump_miss);
        let call_routines = (call_mode == CallMode::ShadowStack)
            .then(|| CallRoutines::write_routines(&mut code, refill_routines[2]))
            .inspect(|routines| fill_table(CALL_TABLE, routines.table_miss));

        let mut cache = Self {
            code,
            exit_routines,
            refill_routines,
            charge_routines,
            call_routines,
            literal_address: LITERALS,
            prologues: AddressMap::default(),
            exits: Vec::new(),
            blocks: AddressMap::default(),
            begun_block_count: 0,
            page_blocks: AddressMap::default(),
            origins: Vec::new(),
            has_early_count: false,
        };
        cache.begin_block(CALL_GATE, &[]);
        cache.code.write_store_constant(EXIT_INDEX, NO_INDEX);
        cache.code.write_relative(JUMP, CALL_GATE);
        cache
    }

    pub fn get_call_mode(&self) -> CallMode {
        if self.call_routines.is_some() { CallMode::ShadowStack } else { CallMode::Jump }
    }

    fn get_call_routines(&self) -> &CallRoutines {
        self.call_routines.as_ref().expect("the cache has a shadow stack")
    }

    /// Returns whether the program has too much code for [`CallMode::Jump`], which the cache uses.
    pub fn exceeds_jump_mode(&self) -> bool {
        self.call_routines.is_none()
            && (self.code.address > BLOCKS + MAX_JUMP_MODE_BYTES || self.literal_address == STUBS)
    }

    /// Returns whether another block fits.
    pub fn has_capacity(&self) -> bool {
        !self.is_full()
            && !self.exceeds_jump_mode()
            && code_watch::count_added_mappings() < MAX_ADDED_MAPPING_COUNT
    }

    /// Returns whether another block needs another unit of capacity.
    pub fn is_full(&self) -> bool {
        let unit_count = self.get_unit_count();
        self.code.address + RESERVED_BYTES >= BLOCKS + unit_count * UNIT_CODE_BYTES
            || self.exits.len() as u64 + RESERVED_EXIT_COUNT >= unit_count * UNIT_EXIT_COUNT
    }

    pub fn get_unit_count(&self) -> u64 {
        UNIT_COUNT.load(Relaxed)
    }

    pub fn add_unit(&mut self) {
        assert!(UNIT_COUNT.fetch_add(1, Relaxed) < MAX_UNIT_COUNT);
    }

    /// Returns whether most blocks have not been removed.
    pub fn has_mostly_live_blocks(&self) -> bool {
        2 * self.blocks.len() > self.begun_block_count
    }

    /// Returns the value of a variable or of an entry of a table.
    pub fn read_variable(&self, variable: u64) -> u64 {
        assert!((JUMP_TABLE..STUBS).contains(&variable) && variable.is_multiple_of(8));
        // SAFETY: The address is aligned and in the cache, which is mapped while `self` lives.
        unsafe { (variable as *const u64).read() }
    }

    /// Gives `registers` the guest values of `saved_registers`.
    pub fn restore_registers(&self, saved_registers: SavedRegisters, registers: &mut Registers) {
        match saved_registers {
            SavedRegisters::None => {}
            SavedRegisters::Rcx => registers.rcx = self.read_variable(SAVED_RCX),
            SavedRegisters::RcxAndR11 => {
                (registers.rcx, registers.r11) =
                    (self.read_variable(SAVED_RCX), self.read_variable(SAVED_R11))
            }
            SavedRegisters::Base(number) => {
                registers.set_by_number(number, self.read_variable(SAVED_BASE))
            }
        }
    }

    pub fn write_variable(&mut self, variable: u64, value: u64) {
        CodeWriter { address: variable }.write_bytes(&value.to_le_bytes());
    }

    /// Sets the consecutive variables from `first_variable` on.
    pub fn write_variables<const N: usize>(&mut self, first_variable: u64, values: [u64; N]) {
        CodeWriter { address: first_variable }.write_bytes(values.as_bytes());
    }

    /// Returns the host address of the block at `guest_address`.
    pub fn find_block(&self, guest_address: u64) -> Option<u64> {
        self.blocks.get(&guest_address).map(|block| get_address(block.offset))
    }

    /// Registers the code that is written next as the block at `guest_address`, which has bytes in `pages`.
    pub fn begin_block(&mut self, guest_address: u64, pages: &[u64]) {
        let entry = BlockEntry { offset: get_offset(self.code.address), first_link: NO_INDEX };
        self.blocks.insert(guest_address, entry);
        self.begun_block_count += 1;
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

    /// Returns the exit at the start of the charged repetition at `host_address`, if one is there.
    pub fn find_charged_repetition(&self, host_address: u64) -> Option<CacheExit> {
        let exit = self.exits.get(self.read_variable(EXIT_INDEX) as u32 as usize).copied();
        exit.filter(|exit| {
            matches!(exit.kind, ExitKind::RepetitionStart { .. })
                && get_address(exit.offset) == host_address
        })
    }

    pub fn get_exit_table_address(&self) -> u64 {
        self.exits.as_ptr() as u64
    }

    fn push_exit(&mut self, exit: CacheExit) -> u32 {
        self.exits.push(exit);
        self.exits.len() as u32 - 1
    }

    fn write_stub(&mut self, index: u32, saved: SavedRegisters) {
        let routines = match self.exits[index as usize].kind {
            ExitKind::Count | ExitKind::EarlyCount { .. } => self.refill_routines,
            ExitKind::RepetitionStart { .. } => self.charge_routines,
            _ => self.exit_routines,
        };
        let routine = match saved {
            SavedRegisters::None => routines[0],
            SavedRegisters::Rcx => routines[1],
            SavedRegisters::RcxAndR11 => routines[2],
            SavedRegisters::Base(_) => unreachable!("exit {index} has a saved base register"),
        };
        CodeWriter { address: get_stub_address(index) }.write_indexed_jump(index, routine);
    }

    /// Returns the address of new code that takes `exit`.
    pub fn create_exit(&mut self, exit: CacheExit, saved: SavedRegisters) -> u64 {
        let index = self.push_exit(exit);
        self.write_stub(index, saved);
        get_stub_address(index)
    }

    /// Registers the jump that ends at `site_end` as a link to `target`. Returns the index of its exit, unless
    /// the link is connected.
    pub fn create_link(&mut self, site_end: u64, is_conditional: bool, target: u64) -> Option<u32> {
        let kind = ExitKind::Link { is_conditional };
        let index = self.push_exit(CacheExit::new(target, kind, site_end));
        if self.connect_link(index) {
            return None;
        }
        self.write_stub(index, SavedRegisters::None);
        self.patch_link(index, get_stub_address(index));
        Some(index)
    }

    /// Writes an unconditional link to `target`. Returns the result of [`Self::create_link`].
    pub fn write_link(&mut self, target: u64) -> Option<u32> {
        self.code.write_relative(JUMP, 0);
        self.create_link(self.code.address, false, target)
    }

    /// Writes the host call of the prologue of `target`, or of a stub if there is none.
    pub fn write_direct_call(&mut self, target: u64) {
        const CALL_BYTES: u64 = 5;
        let prologue = self.prologues.get(&target).copied().map(get_address);
        let host_address = prologue.unwrap_or_else(|| {
            let site_end = self.code.address + CALL_BYTES;
            let index = self.push_exit(CacheExit::new(target, ExitKind::Call, site_end));
            CodeWriter { address: get_stub_address(index) }
                .write_indexed_jump(index, self.get_call_routines().missing_prologue);
            get_stub_address(index)
        });
        self.code.write_relative(&[0xe8], host_address);
    }

    /// Points the call that ends at `site_end` at the prologue of `target`. Returns the link that follows a new
    /// prologue, unless it is connected.
    pub fn connect_call(&mut self, site_end: u32, target: u64) -> Option<u32> {
        let end_offset = get_offset(self.code.address);
        let offset = *self.prologues.entry(target).or_insert(end_offset);
        CodeWriter { address: get_address(site_end) - 4 }.write_relative(&[], get_address(offset));
        if offset != end_offset {
            return None;
        }
        self.code.write_direct_prologue();
        self.write_link(target)
    }

    /// Writes the `push` of `return_address` for the call at `guest_address`, in [`CallMode::Jump`].
    pub fn write_push(&mut self, guest_address: u64, return_address: u64, saved: SavedRegisters) {
        self.add_origin(guest_address, saved);
        if let Ok(immediate) = i32::try_from(return_address) {
            self.code.write_bytes(&[0x68]);
            return self.code.write_bytes(&immediate.to_le_bytes());
        }
        self.write_variable(self.literal_address, return_address);
        self.code.write_relative(&[0xff, 0x35], self.literal_address);
        self.literal_address += 8;
    }

    /// Writes the `ret` at `guest_address`, which removes no argument, in [`CallMode::ShadowStack`].
    pub fn write_return(&mut self, guest_address: u64, needs_count: bool) {
        let exit = CacheExit::new(guest_address, ExitKind::Count, self.code.address);
        self.code.write_store(SAVED_R11, R11);
        self.add_branch_origin(guest_address, SavedRegisters::None);
        self.code.write_bytes(&[0x4c, 0x8b, 0x1c, 0x24]); // mov r11, [rsp]
        let &CallRoutines { uncounted_return, counted_return, .. } = self.get_call_routines();
        if !needs_count {
            return self.code.write_relative(JUMP, uncounted_return);
        }
        let index = self.push_exit(CacheExit { counter: Counter::SHARED, ..exit });
        self.code.write_indexed_jump(index, counted_return);
    }

    /// Counts the instruction at `guest_address` now, which overwrites the flags. The next instruction must set
    /// them again. Returns the index that [`Self::end_early_count`] takes.
    pub fn write_early_count(&mut self, guest_address: u64) -> u32 {
        let (counter, index) = (Counter::from_address(guest_address), self.exits.len() as u32);
        self.code.write_relative(&[0x48, 0xff, 0x0d], counter.get_variable()); // dec qword
        self.code.write_relative(&[0x0f, 0x88], get_stub_address(index)); // js
        let kind = ExitKind::EarlyCount { length: 0 };
        self.create_exit(
            CacheExit::new(guest_address, kind, self.code.address),
            SavedRegisters::None,
        );
        self.has_early_count = true;
        index
    }

    /// Records that the instruction of the early count with `index` is written next, in at least 5 bytes.
    pub fn end_early_count(&mut self, index: u32) {
        let exit = &mut self.exits[index as usize];
        let length = (get_offset(self.code.address) - exit.offset) as u16;
        exit.kind = ExitKind::EarlyCount { length };
    }

    /// Makes the code at `offset` take the exit `index`, which has just stopped the thread, while the result lives.
    pub fn insert_breakpoint(&mut self, offset: u32, index: u32) -> Breakpoint {
        let address = get_address(offset);
        assert!(BLOCKS <= address && address + 5 <= self.code.address);
        // SAFETY: The bytes are in the cache, which is mapped while `self` lives.
        let original_bytes = unsafe { (address as *const [u8; 5]).read() };
        CodeWriter { address }.write_relative(JUMP, get_stub_address(index));
        Breakpoint { address, original_bytes }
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
        let exit = self.exits[index as usize];
        let ExitKind::Link { is_conditional } = exit.kind else {
            unreachable!("exit {index} is no link");
        };
        let site_end = get_address(exit.offset);
        let mut site = CodeWriter { address: site_end - if is_conditional { 4 } else { 5 } };
        match is_conditional {
            true => site.write_relative(&[], host_address),
            false if host_address == site_end => site.write_bytes(&FIVE_BYTE_NOP),
            false => site.write_relative(JUMP, host_address),
        }
    }

    /// Adds `target` to `table`, which is [`JUMP_TABLE`] or [`CALL_TABLE`]. Returns the link that follows a match,
    /// unless it is connected.
    pub fn add_target(&mut self, table: u64, target: u64) -> Option<u32> {
        let entry = get_table_entry(table, target);
        let next_comparison = self.read_variable(entry);
        self.write_variable(entry, self.code.address);
        self.code.write_comparison(target, next_comparison);
        match table {
            CALL_TABLE => self.code.write_indirect_prologue(),
            _ => self.code.write_restore_registers(),
        }
        self.write_link(target)
    }

    /// Records that the next host instruction belongs to the guest instruction at `guest_address`, of which
    /// nothing has taken effect.
    pub fn add_origin(&mut self, guest_address: u64, saved_registers: SavedRegisters) {
        self.origins.push(Origin {
            guest_address,
            offset: get_offset(self.code.address),
            copied_length: 0,
            saved_registers,
            follows_early_count: self.has_early_count,
        });
    }

    /// Like [`Self::add_origin`] for the load of the target of a branch, which [`Self::get_branch_address`] then names.
    pub fn add_branch_origin(&mut self, guest_address: u64, saved_registers: SavedRegisters) {
        self.code.write_store_constant(BRANCH_ORIGIN, self.origins.len() as u32);
        self.add_origin(guest_address, saved_registers);
    }

    /// Returns the guest address of the branch whose target a table lacks.
    pub fn get_branch_address(&self) -> u64 {
        self.origins[self.read_variable(BRANCH_ORIGIN) as usize].guest_address
    }

    /// Appends the guest instruction at `guest_address`, which is `bytes`, unchanged.
    pub fn copy_instruction(&mut self, guest_address: u64, bytes: &[u8]) {
        let offset = get_offset(self.code.address);
        let is_continued = self.origins.last().is_some_and(|last| {
            last.offset + u32::from(last.copied_length) == offset
                && last.guest_address + u64::from(last.copied_length) == guest_address
        });
        if !is_continued {
            self.add_origin(guest_address, SavedRegisters::None);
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
        UNIT_COUNT.store(0, Relaxed);
        let length = (CODE_CACHE.end - CODE_CACHE.start) as usize;
        // SAFETY: `new` has mapped the range, and no guest code is running.
        let result = unsafe { libc::munmap(CODE_CACHE.start as *mut _, length) };
        assert!(result == 0, "cannot unmap the code cache: {}", io::Error::last_os_error());
    }
}
