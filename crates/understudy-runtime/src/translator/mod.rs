//! A binary translator that stops a thread after a given number of branches.
//!
//! Translated code has the effects of native code. It counts backward jumps, indirect jumps, returns, atomic
//! instructions, string scans and parts of long copies, and stops before the first of them that exceeds the count. That point
//! depends on guest state alone, so the code cache is no part of a snapshot, and may be flushed at any time.
//! journal/time-slices.md has the design and its measurements.

mod block;
mod cache;
mod calls;
mod counters;
mod emit;
mod growth;
mod page_changes;
mod repetition;
mod stress;

use std::ops::ControlFlow::{self, Break, Continue};

use iced_x86::InstructionInfoFactory;

use self::block::{Block, InstructionClass};
pub use self::cache::get_memory_bound;
use self::cache::{
    Breakpoint, CALL_MISS_INDEX, CALL_TABLE, CodeCache, EXIT_INDEX, ExitKind, JUMP_MISS_INDEX,
    JUMP_TABLE, MAX_WATCH_MAPPING_COUNT, MISSING_TARGET, NO_INDEX, SavedRegisters, get_address,
};
use self::calls::CallMode;
use self::emit::Emitter;
use self::growth::{FullCache, GrowthPolicy};
use self::page_changes::PageChanges;
use self::repetition::get_repetition_cost;
pub use self::stress::enable_stress_mode;
use crate::cpu::{self, Context, Exit, Fault, MAX_INSTRUCTION_BYTES, decode_at_address};
use crate::memory::{AddressSpace, align_down, code_watch};

/// The branches that stand for a single step, which takes a few microseconds.
const STEP_BRANCH_COUNT: u64 = 512;

/// The steps without a whole slice or a translated tick after which the cache is freed.
const MAX_IDLE_STEP_COUNT: u32 = 4_096;

/// What the dispatcher does with the thread, which is at a guest instruction.
enum Dispatch {
    /// Runs its block.
    Enter,
    /// Runs its block, after connecting the link with this index.
    Connect(u32),
    /// Runs its block, after connecting the call that ends at this offset in the cache.
    ConnectCall { site_end: u32 },
    /// Runs its block, after adding it to the table at this address.
    AddTarget { table: u64 },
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
    /// The mode of the next cache. A program that was too large for the first mode keeps the second.
    call_mode: CallMode,
    /// See [`Self::run_to_address`].
    stop_address: Option<u64>,
    /// Whether string scans and single steps are counted, as they are from machine version 5.
    pub counts_slow_instructions: bool,
    page_changes: PageChanges,
    growth_policy: GrowthPolicy,
    idle_step_count: u32,
    /// See [`Emitter::forward_links`]. It keeps its allocation between translations.
    forward_links: Vec<(u64, u32)>,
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
        context.registers.rip = resume_address;
        let (mut dispatch, start_tick) = (Dispatch::Enter, cpu::get_tick_count());
        loop {
            dispatch = match dispatch {
                Dispatch::Stop(exit) => return exit,
                Dispatch::Step => match cpu::step_guest(context, memory) {
                    None if cpu::get_tick_count() == start_tick => Dispatch::Enter,
                    exit => return exit.or(Some(Exit::Tick)),
                },
                Dispatch::Repeat { host_address, element_bytes } => {
                    let count =
                        if self.stop_address.is_some() { &mut 0 } else { &mut *remaining_count };
                    self.run_repetition(context, memory, host_address, element_bytes, count)
                }
                dispatch => match self.resolve_block(context.registers.rip, memory, dispatch) {
                    Ok(address) => self.run_cache(context, memory, address, remaining_count),
                    Err((class, next_address)) => {
                        if self.counts_slow_instructions && class != InstructionClass::Syscall {
                            *remaining_count = remaining_count.saturating_sub(STEP_BRANCH_COUNT);
                        }
                        prepare_untranslated(context, class, next_address)
                    }
                },
            }
        }
    }

    /// Like [`Self::run_slice`] from the `rip` of `context`, but it also stops at a counted instruction at
    /// `stop_address`, and at each counted iteration of a repetition.
    pub fn run_to_address(
        &mut self,
        context: &mut Context,
        memory: &mut AddressSpace,
        stop_address: u64,
        remaining_count: &mut u64,
    ) -> Option<Exit> {
        self.stop_address = Some(stop_address);
        let exit = self.run_slice(context, memory, context.registers.rip, remaining_count);
        self.stop_address = None;
        exit
    }

    /// Keeps the cache for another [`MAX_IDLE_STEP_COUNT`] steps.
    pub fn record_use(&mut self) {
        self.idle_step_count = 0;
    }

    /// Counts a step, and frees the cache once when it has become idle. What the short runs of other threads
    /// translate afterwards is little, and stays.
    pub fn finish_step(&mut self) {
        if self.cache.is_some() && self.idle_step_count < MAX_IDLE_STEP_COUNT {
            self.idle_step_count += 1;
            if self.idle_step_count == MAX_IDLE_STEP_COUNT {
                (self.cache, self.page_changes) = Default::default();
            }
        }
    }

    /// Frees a cache that has grown, if the program needs that part of its memory limit.
    pub fn release_borrowed_memory(&mut self, memory: &AddressSpace) {
        self.cache.take_if(|it| it.0.get_unit_count() > 1 && count_free_bytes(memory) == 0);
    }

    /// Removes the blocks of pages that have changed. Returns false if the whole cache was flushed instead.
    fn remove_stale_blocks(&mut self, memory: &AddressSpace) -> bool {
        let mut cache = self.cache.as_deref_mut().map(|(cache, _)| cache);
        if let Some(cache) = cache.as_mut().filter(|cache| cache.is_full()) {
            let full_cache = FullCache {
                unit_count: cache.get_unit_count(),
                has_mostly_live_blocks: cache.has_mostly_live_blocks(),
                free_bytes: count_free_bytes(memory),
            };
            if self.growth_policy.record_full_cache(cpu::get_tick_count(), full_cache) {
                cache.add_unit();
            }
        }
        if cache.as_ref().is_some_and(|cache| cache.exceeds_jump_mode()) {
            self.call_mode = CallMode::ShadowStack;
        }
        let Some(cache) = cache.filter(|it| it.has_capacity() && !stress::is_flush_due()) else {
            self.cache = None;
            return false;
        };
        while let Some(page) = code_watch::pop_changed_page() {
            cache.remove_page(page);
            self.page_changes.record_change(page);
        }
        self.page_changes.advance_period(cpu::get_tick_count(), |page| cache.remove_page(page));
        true
    }

    /// Returns the host address of the block at `address`, or the error of [`Block::decode_block`].
    fn resolve_block(
        &mut self,
        address: u64,
        memory: &AddressSpace,
        dispatch: Dispatch,
    ) -> Result<u64, (InstructionClass, u64)> {
        let has_kept_cache = self.remove_stale_blocks(memory);
        let (cache, factory) = &mut **self.cache.get_or_insert_with(|| {
            let call_mode = stress::draw_call_mode().unwrap_or(self.call_mode);
            Box::new((CodeCache::new(call_mode), InstructionInfoFactory::new()))
        });
        let mut link = match dispatch {
            Dispatch::Connect(link) if has_kept_cache => Some(link),
            Dispatch::ConnectCall { site_end } if has_kept_cache => {
                cache.connect_call(site_end, address)
            }
            Dispatch::AddTarget { table } => cache.add_target(table, address),
            _ => None,
        };
        if let Some(host_address) = cache.find_block(address) {
            link.map(|link| cache.connect_link(link));
            return Ok(host_address);
        }

        // The block after a call follows the code for its return, which saves a jump.
        let (host_address, mut start) = (cache.code.address, address);
        self.forward_links.clear();
        loop {
            let (changes, links) = (&self.page_changes, &mut self.forward_links);
            let counts_scans = self.counts_slow_instructions;
            let result =
                translate_block(cache, factory, changes, links, memory, start, counts_scans);
            let return_link = match result {
                Err(error) if start == address => return Err(error),
                Err(_) => break,
                Ok(return_link) => return_link,
            };
            link.map(|link| cache.connect_link(link));
            let Some(return_link) = return_link else { break };
            (link, start) = (Some(return_link), cache.get_exit(return_link).target);
            if align_down(start) != align_down(address) || !cache.has_capacity() {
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
        cache.set_remaining_count(*remaining_count, self.stop_address);
        let (mut breakpoint, mut follows_early_count, mut refund) = (None, false, 0);
        let dispatch = loop {
            let exit = cpu::run_translation(context, memory, host_address);
            let registers = &mut context.registers;
            if exit == Exit::GateCall {
                match leave_cache(cache, context, memory, &mut breakpoint) {
                    Break(dispatch) => break dispatch,
                    Continue(offset) => host_address = get_address(offset),
                }
                continue;
            }
            match (exit, cache.find_origin(registers.rip)) {
                (Exit::Tick, Some(origin)) if origin.copied_length > 0 => {
                    registers.rip = origin.guest_address;
                    follows_early_count = origin.follows_early_count;
                    break Dispatch::Stop(Some(exit));
                }
                (Exit::Tick, _) => host_address = registers.rip,
                // The rest of the repetition is refunded, and faults again in a counted part.
                (Exit::Fault(_), _)
                    if let Some(start) = cache.find_charged_repetition(registers.rip)
                        && let ExitKind::RepetitionStart { element_bytes, distance } =
                            start.kind =>
                {
                    let host_address = registers.rip + u64::from(distance);
                    registers.rip = start.target;
                    refund = get_repetition_cost(registers.rcx, element_bytes);
                    break Dispatch::Repeat { host_address, element_bytes };
                }
                // The native instruction raises the exact fault, or writes the code that was protected.
                (Exit::Fault(fault), Some(origin)) => {
                    code_watch::resolve_fault(fault.address);
                    registers.rip = origin.guest_address;
                    follows_early_count = origin.follows_early_count;
                    cache.restore_registers(origin.saved_registers, registers);
                    break Dispatch::Step;
                }
                _ => panic!("translated code at {:#x} stopped with {exit:x?}", registers.rip),
            }
        };
        *remaining_count =
            cache.get_remaining_count(follows_early_count || breakpoint.is_some()) + refund;
        dispatch
    }
}

/// Returns the part of the memory limit that is not resident on this host.
fn count_free_bytes(memory: &AddressSpace) -> u64 {
    memory.get_limit_bytes().saturating_sub(cpu::get_resident_bytes())
}

/// Restores the guest registers after translated code has entered the call gate. Returns the offset in the cache at
/// which the thread continues, if it has yet to reach `breakpoint`.
fn leave_cache(
    cache: &mut CodeCache,
    context: &mut Context,
    memory: &AddressSpace,
    breakpoint: &mut Option<Breakpoint>,
) -> ControlFlow<Dispatch, u32> {
    let (index, registers) = (cache.read_variable(EXIT_INDEX) as u32, &mut context.registers);
    if index == NO_INDEX {
        return Break(Dispatch::Stop(Some(Exit::GateCall)));
    }
    cache.restore_registers(SavedRegisters::RcxAndR11, registers);
    if let JUMP_MISS_INDEX | CALL_MISS_INDEX = index {
        registers.rip = cache.read_variable(MISSING_TARGET);
        if !cpu::is_canonical(registers.rip) {
            // The CPU faults at the branch, which translated code has completed.
            registers.rip = cache.get_branch_address();
            let increment = decode_at_address(memory, registers.rip).stack_pointer_increment();
            registers.rsp = registers.rsp.wrapping_sub_signed(increment.into());
            return Break(Dispatch::Stop(Some(Exit::Fault(Fault::GENERAL_PROTECTION))));
        }
        let table = if index == JUMP_MISS_INDEX { JUMP_TABLE } else { CALL_TABLE };
        return Break(Dispatch::AddTarget { table });
    }
    let exit = cache.get_exit(index);
    registers.rip = exit.target;
    Break(match exit.kind {
        ExitKind::Link { .. } => Dispatch::Connect(index),
        ExitKind::Call => Dispatch::ConnectCall { site_end: exit.offset },
        ExitKind::Count => Dispatch::Stop(None),
        // The block at the counted instruction stops the thread, unless that instruction faults.
        ExitKind::EarlyCount { .. } if breakpoint.is_some() => Dispatch::Enter,
        ExitKind::EarlyCount { length } => {
            *breakpoint = Some(cache.insert_breakpoint(exit.offset + u32::from(length), index));
            return Continue(exit.offset);
        }
        ExitKind::RepetitionStart { element_bytes, distance } => {
            let host_address = get_address(exit.offset + u32::from(distance));
            Dispatch::Repeat { host_address, element_bytes }
        }
        ExitKind::RepetitionEnd => Dispatch::Enter,
        ExitKind::ChangedCode => {
            cache.remove_block(exit.target);
            Dispatch::Enter
        }
    })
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
    page_changes: &PageChanges,
    forward_links: &mut Vec<(u64, u32)>,
    memory: &AddressSpace,
    start: u64,
    counts_scans: bool,
) -> Result<Option<u32>, (InstructionClass, u64)> {
    // A write through another alias does not fault.
    let needs_check = |page: u64| {
        memory.find_region(page).is_some_and(|region| {
            region.alias_offset.is_some()
                || region.protection.is_writable()
                    && (page_changes.is_checked(page)
                        || code_watch::count_mappings_with_page(page) > MAX_WATCH_MAPPING_COUNT)
        })
    };
    let first_page = align_down(start);
    let next_page = align_down(start.saturating_add(MAX_INSTRUCTION_BYTES - 1));
    let is_checked = needs_check(first_page) || (next_page != first_page && needs_check(next_page));
    let block = Block::decode_block(memory, start, is_checked, counts_scans, factory)?;

    let pages = [first_page, align_down(block.get_range().end - 1)];
    let pages = &pages[..1 + usize::from(pages[0] != pages[1])];
    for &page in pages {
        let protection = memory.find_region(page).expect("the block is mapped").protection;
        code_watch::watch_page(page, protection, !is_checked);
    }
    cache.begin_block(start, pages);
    let mut emitter = Emitter { cache, factory, block: &block, is_checked, forward_links };
    if is_checked {
        emitter.emit_code_check(memory);
    }
    Ok(emitter.emit_instructions())
}
