//! A binary translator that stops a thread after a given number of branches.
//!
//! Translated code has the effects of native code. It counts backward jumps, indirect jumps, returns, atomic
//! instructions and parts of long copies, and stops before the first of them that exceeds the count. That point
//! depends on guest state alone, so the code cache is no part of a snapshot, and may be flushed at any time.
//! journal/time-slices.md has the design and its measurements.

mod block;
mod cache;
mod emit;
mod repetition;
mod stress;

use std::collections::BTreeMap;

use iced_x86::InstructionInfoFactory;

use self::block::{Block, InstructionClass, MAX_INSTRUCTION_BYTES};
pub use self::cache::get_memory_bound;
use self::cache::{
    CodeCache, EXIT_INDEX, ExitKind, MISS_INDEX, MISSING_TARGET, NO_INDEX, R11, REMAINING_COUNT,
    SAVED_BASE, SAVED_R11, SAVED_RCX,
};
use self::emit::Emitter;
pub use self::stress::enable_stress_mode;
use crate::cpu::{self, CODE_CACHE, Context, Exit};
use crate::memory::{AddressSpace, align_down, code_watch};

/// A page that changes this often in one period is no longer watched. Its blocks check their bytes instead.
const MAX_PAGE_CHANGE_COUNT: u32 = 64;
/// The length of that period, in ticks of the CPU timer.
const CHANGE_PERIOD_TICK_COUNT: u64 = 64;

/// The steps without translated code after which the cache is freed.
const MAX_IDLE_STEP_COUNT: u32 = 4_096;

/// What the dispatcher does with the thread, which is at a guest instruction.
enum Dispatch {
    /// Runs its block.
    Enter,
    /// Runs its block, after connecting the link with this index.
    Connect(u32),
    /// Runs its block, after adding it to the targets of indirect jumps.
    AddJumpTarget,
    /// Runs one instruction natively, without counting it.
    Step,
    /// Runs a part of the long repetition at which it is, with the code at `host_address`.
    Repeat { host_address: u64, element_bytes: u8 },
    /// Returns this exit, or `None` for the end of the slice.
    Stop(Option<Exit>),
}

/// The translations of this host.
#[derive(Default)]
pub struct Translator {
    cache: Option<Box<(CodeCache, InstructionInfoFactory)>>,
    /// How often each page has changed in the current period.
    page_change_counts: BTreeMap<u64, u32>,
    period_end_tick: u64,
    idle_step_count: u32,
}

impl std::fmt::Debug for Translator {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Translator").finish_non_exhaustive()
    }
}

impl Translator {
    /// Like [`cpu::run_guest`], but it decrements `remaining_count` before each counted instruction. Returns `None`
    /// with the thread at such an instruction if the count is 0.
    pub fn run_slice(
        &mut self,
        context: &mut Context,
        memory: &mut AddressSpace,
        resume_address: u64,
        remaining_count: &mut u64,
    ) -> Option<Exit> {
        (context.registers.rip, self.idle_step_count) = (resume_address, 0);
        let (mut dispatch, start_tick) = (Dispatch::Enter, cpu::get_tick_count());
        loop {
            dispatch = match dispatch {
                Dispatch::Stop(exit) => return exit,
                Dispatch::Step => match cpu::step_guest(context, memory) {
                    None if cpu::get_tick_count() == start_tick => Dispatch::Enter,
                    exit => return exit.or(Some(Exit::Tick)),
                },
                Dispatch::Repeat { host_address, element_bytes } => self.run_repetition(
                    context,
                    memory,
                    host_address,
                    element_bytes,
                    remaining_count,
                ),
                dispatch => match self.resolve_block(context.registers.rip, memory, dispatch) {
                    Ok(address) => self.run_cache(context, memory, address, remaining_count),
                    Err((class, next_address)) => {
                        prepare_untranslated(context, class, next_address)
                    }
                },
            }
        }
    }

    /// Counts a step, and frees the cache of a program that no longer needs it.
    pub fn finish_step(&mut self) {
        if self.cache.is_some() {
            self.idle_step_count += 1;
            if self.idle_step_count >= MAX_IDLE_STEP_COUNT {
                *self = Self::default();
            }
        }
    }

    /// Removes the blocks of pages that have changed. Returns false if the whole cache was flushed instead.
    fn remove_stale_blocks(&mut self) -> bool {
        let cache = self.cache.as_deref_mut().map(|(cache, _)| cache);
        let Some(cache) = cache.filter(|it| it.has_capacity() && !stress::is_flush_due()) else {
            self.cache = None;
            return false;
        };
        while let Some(page) = code_watch::pop_changed_page() {
            cache.remove_page(page);
            *self.page_change_counts.entry(page).or_default() += 1;
        }
        if cpu::get_tick_count() >= self.period_end_tick {
            self.period_end_tick = cpu::get_tick_count() + CHANGE_PERIOD_TICK_COUNT;
            let counts = std::mem::take(&mut self.page_change_counts).into_iter();
            let unwatched_pages = counts.filter(|(_, count)| *count >= MAX_PAGE_CHANGE_COUNT);
            unwatched_pages.for_each(|(page, _)| cache.remove_page(page));
        }
        true
    }

    /// Returns the host address of the block at `address`, or the error of [`Block::decode_block`].
    fn resolve_block(
        &mut self,
        address: u64,
        memory: &AddressSpace,
        dispatch: Dispatch,
    ) -> Result<u64, (InstructionClass, u64)> {
        let has_kept_cache = self.remove_stale_blocks();
        let (cache, factory) = &mut **(self.cache)
            .get_or_insert_with(|| Box::new((CodeCache::new(), InstructionInfoFactory::new())));
        let mut link = match dispatch {
            Dispatch::Connect(link) if has_kept_cache => Some(link),
            Dispatch::AddJumpTarget => {
                let link = cache.add_jump_target(address);
                cache.find_block(address).is_none().then_some(link)
            }
            _ => None,
        };
        if let Some(host_address) = cache.find_block(address) {
            link.map(|link| cache.connect_link(link));
            return Ok(host_address);
        }

        // The block after a call follows the code for its return, which saves a jump.
        let (host_address, mut start) = (cache.code.address, address);
        loop {
            let result = translate_block(cache, factory, &self.page_change_counts, memory, start);
            let return_link = match result {
                Err(error) if start == address => return Err(error),
                Err(_) => break,
                Ok(return_link) => return_link,
            };
            link.map(|link| cache.connect_link(link));
            let Some(return_link) = return_link else { break };
            (link, start) = (Some(return_link), cache.get_exit(return_link).target);
            if align_down(start) != align_down(address)
                || cache.find_block(start).is_some()
                || !cache.has_capacity()
            {
                break;
            }
        }
        Ok(host_address)
    }

    /// Runs translated code from `host_address`, and leaves `context` at a guest instruction.
    fn run_cache(
        &mut self,
        context: &mut Context,
        memory: &mut AddressSpace,
        mut host_address: u64,
        remaining_count: &mut u64,
    ) -> Dispatch {
        let (cache, _) = self.cache.as_deref_mut().expect("resolve_block has created the cache");
        cache.write_variable(REMAINING_COUNT, *remaining_count);
        cache.write_variable(EXIT_INDEX, NO_INDEX.into());
        let dispatch = loop {
            let exit = cpu::run_translation(context, memory, host_address);
            let registers = &mut context.registers;
            if exit == Exit::GateCall {
                break leave_cache(cache, context);
            }
            match (exit, cache.find_origin(registers.rip)) {
                (Exit::Tick, Some(origin)) if origin.copied_length > 0 => {
                    registers.rip = origin.guest_address;
                    break Dispatch::Stop(Some(exit));
                }
                (Exit::Tick, _) => host_address = registers.rip,
                // The native instruction raises the exact fault, or writes the code that was protected.
                (Exit::Fault(fault), Some(origin)) => {
                    code_watch::resolve_fault(fault.address);
                    registers.rip = origin.guest_address;
                    if let Some(number) = origin.saved_register {
                        let variable = if number == R11 { SAVED_R11 } else { SAVED_BASE };
                        registers.set_by_number(number, cache.read_variable(variable));
                    }
                    break Dispatch::Step;
                }
                _ => panic!("translated code at {:#x} stopped with {exit:x?}", registers.rip),
            }
        };
        // The count before a comparison ends at -1.
        *remaining_count = (cache.read_variable(REMAINING_COUNT) as i64).max(0) as u64;
        dispatch
    }
}

/// Restores the guest registers after translated code has entered the call gate.
fn leave_cache(cache: &mut CodeCache, context: &mut Context) -> Dispatch {
    let (index, registers) = (cache.read_variable(EXIT_INDEX) as u32, &mut context.registers);
    if index == NO_INDEX {
        return Dispatch::Stop(Some(Exit::GateCall));
    }
    (registers.rcx, registers.r11) =
        (cache.read_variable(SAVED_RCX), cache.read_variable(SAVED_R11));
    if index == MISS_INDEX {
        registers.rip = cache.read_variable(MISSING_TARGET);
        return Dispatch::AddJumpTarget;
    }
    let exit = cache.get_exit(index);
    registers.rip = exit.target;
    match exit.kind {
        ExitKind::Link { .. } => Dispatch::Connect(index),
        ExitKind::SliceEnd => Dispatch::Stop(None),
        ExitKind::RepetitionStart { offset, element_bytes } => {
            Dispatch::Repeat { host_address: CODE_CACHE.start + u64::from(offset), element_bytes }
        }
        ExitKind::RepetitionEnd => Dispatch::Enter,
        ExitKind::ChangedCode => {
            cache.remove_block(exit.target);
            Dispatch::Enter
        }
    }
}

fn prepare_untranslated(
    context: &mut Context,
    class: InstructionClass,
    next_address: u64,
) -> Dispatch {
    let registers = &mut context.registers;
    match class {
        InstructionClass::Syscall => {
            (registers.rip, registers.rcx) = (next_address, next_address);
            registers.r11 = registers.rflags;
            return Dispatch::Stop(Some(Exit::Syscall));
        }
        InstructionClass::StateSave => context.extended_state.clear_last_instruction(),
        _ => {}
    }
    Dispatch::Step
}

/// Translates the block at `start`. Returns the result of [`Emitter::emit_instructions`].
fn translate_block(
    cache: &mut CodeCache,
    factory: &mut InstructionInfoFactory,
    page_change_counts: &BTreeMap<u64, u32>,
    memory: &AddressSpace,
    start: u64,
) -> Result<Option<u32>, (InstructionClass, u64)> {
    // A write through another alias does not fault.
    let needs_check = |page: u64| {
        memory.find_region(page).is_some_and(|region| {
            let change_count = page_change_counts.get(&page).copied().unwrap_or(0);
            region.alias_offset.is_some()
                || region.protection.is_writable() && change_count >= MAX_PAGE_CHANGE_COUNT
        })
    };
    let first_page = align_down(start);
    let next_page = align_down(start.saturating_add(MAX_INSTRUCTION_BYTES - 1));
    let is_checked = needs_check(first_page) || (next_page != first_page && needs_check(next_page));
    let block = Block::decode_block(memory, start, is_checked, factory)?;

    let pages = [first_page, align_down(block.get_range().end - 1)];
    let pages = &pages[..1 + usize::from(pages[0] != pages[1])];
    for &page in pages {
        let protection = memory.find_region(page).expect("the block is mapped").protection;
        code_watch::watch_page(page, protection, !needs_check(page));
    }
    cache.begin_block(start, pages);
    let mut emitter = Emitter { cache, factory, block: &block };
    if is_checked {
        emitter.emit_code_check(memory);
    }
    Ok(emitter.emit_instructions())
}
