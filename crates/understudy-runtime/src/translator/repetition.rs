//! Counts the iterations of a long `rep movs` or `rep stos`, so that a slice can end within it.
//!
//! An iteration is counted if it begins with a multiple of [`ITERATION_INTERVAL`] in rcx. That depends on the
//! registers alone, so the count is the same wherever a host interrupts the instruction. A repetition that ends within
//! the slice is charged in advance, and does not leave the code cache.

use iced_x86::{Instruction, Mnemonic, OpKind};

use super::{Dispatch, Translator};
use crate::cpu::{self, Context};
use crate::memory::AddressSpace;

/// A shorter repetition has no counted iteration.
pub const ITERATION_INTERVAL: u64 = 1 << 12;
/// The branches that stand for a copy of [`ITERATION_INTERVAL`] bytes. The first slice of a thread then writes
/// 8 MiB, which takes a few milliseconds if every page is new.
const BRANCH_COUNT_PER_INTERVAL: u64 = 128;

/// Returns the size of an element if `instruction` copies or fills rcx of them.
pub fn find_element_bytes(instruction: &Instruction) -> Option<u8> {
    use Mnemonic::*;
    let writes_string = instruction.op0_kind() == OpKind::MemoryESRDI
        && matches!(
            instruction.mnemonic(),
            Movsb | Movsw | Movsd | Movsq | Stosb | Stosw | Stosd | Stosq
        );
    (writes_string && instruction.has_rep_prefix()).then(|| instruction.memory_size().size() as u8)
}

/// Returns the branches that stand for [`ITERATION_INTERVAL`] elements.
pub fn get_interval_cost(element_bytes: u8) -> u64 {
    BRANCH_COUNT_PER_INTERVAL * u64::from(element_bytes)
}

/// Returns the branches that stand for the last `iteration_count` iterations of a repetition.
pub fn get_repetition_cost(iteration_count: u64, element_bytes: u8) -> u64 {
    iteration_count / ITERATION_INTERVAL * get_interval_cost(element_bytes)
}

impl Translator {
    /// Runs as many iterations as `remaining_count` allows. The code at `host_address` has the instruction alone.
    pub(super) fn run_repetition(
        &mut self,
        context: &mut Context,
        memory: &mut AddressSpace,
        host_address: u64,
        element_bytes: u8,
        remaining_count: &mut u64,
    ) -> Dispatch {
        let interval_cost = get_interval_cost(element_bytes);
        let interval_count = context.registers.rcx / ITERATION_INTERVAL;
        let deferred_count = ITERATION_INTERVAL
            * interval_count.saturating_sub(remaining_count.div_ceil(interval_cost));
        if deferred_count == context.registers.rcx {
            return Dispatch::Stop(None);
        }
        context.registers.rcx -= deferred_count;
        let mut dispatch = self.run_cache(context, memory, host_address, remaining_count);
        context.registers.rcx += deferred_count;
        // The iteration that has faulted may be a counted one.
        if matches!(dispatch, Dispatch::Step) {
            let exit = cpu::step_guest(context, memory);
            dispatch = exit.map_or(Dispatch::Enter, |exit| Dispatch::Stop(Some(exit)));
        }
        let used_interval_count = interval_count - context.registers.rcx / ITERATION_INTERVAL;
        *remaining_count = remaining_count.saturating_sub(used_interval_count * interval_cost);
        dispatch
    }
}
