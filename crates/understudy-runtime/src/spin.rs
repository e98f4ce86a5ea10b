//! The detection of a thread that spins on memory.
//!
//! A timer stops such a thread at a different instruction in each replica. But if registers and
//! memory repeat with some period, the thread loops forever, so every replica finds the same cycle
//! and can step to the same point of it. The switch to another thread then needs no log record.

pub mod legacy;
mod polling;
mod slice_probes;
mod write_watch;

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;
use understudy_protocol::log::MachineVersion;
use zerocopy::IntoBytes;

use self::legacy::locks;
use self::polling::ChangedBytes;
pub use self::polling::PollingStates;
pub use self::slice_probes::ProbeBackoff;
use self::write_watch::WriteWatch;
use crate::cpu::{Context, Exit, Registers, skip_iterations, step_guest};
use crate::memory::{AddressSpace, PAGE_BYTES};

const PAUSE_ENCODING: [u8; 2] = [0xf3, 0x90];

const RED_ZONE_BYTES: u64 = 128;

/// The distance from `rip` within which [`is_near_pause`] searches.
const PAUSE_DISTANCE_BYTES: u64 = 16;

/// A cycle that changes no state. It does not depend on where a replica has entered the cycle.
#[derive(Debug, Serialize, Deserialize)]
pub struct Cycle {
    pub length: usize,
    pub instruction_addresses: RangeInclusive<u64>,
    /// The wrapping sum of the hashes of the general registers after each instruction.
    trace_hash: u64,
    /// The pages that it writes, ascending.
    written_pages: Vec<u64>,
    /// From machine version 4: whether it polls under a lock, and its states until [`PollingStates`] takes them.
    has_shared_byte: bool,
    state_hashes: Vec<u64>,
    phases: Option<Box<locks::Phases>>,
}

fn extend_trace_hash(hash: u64, registers: &Registers) -> u64 {
    hash.wrapping_add(XxHash3_64::oneshot(registers.as_bytes()))
}

/// Skips most of a counted loop at whose backward branch `context` is, and returns whether it has.
fn skip_loop(context: &mut Context, memory: &AddressSpace, version: MachineVersion) -> bool {
    let registers =
        (version >= MachineVersion::Third).then(|| skip_iterations(context.registers, memory));
    registers.flatten().map(|registers| context.registers = registers).is_some()
}

/// Takes one step of a cycle: an instruction, or most of a counted loop. The step depends on the state alone,
/// and never passes the end of a loop, so the steps from any point of a spin lead into the same cycle.
fn step_cycle(
    context: &mut Context,
    memory: &mut AddressSpace,
    version: MachineVersion,
) -> Option<Exit> {
    if skip_loop(context, memory, version) { None } else { step_guest(context, memory) }
}

/// Returns whether `context` has stopped close to a `pause` instruction, and so probably waits.
pub fn is_near_pause(context: &Context, memory: &AddressSpace) -> bool {
    let start = context.registers.rip.wrapping_sub(PAUSE_DISTANCE_BYTES);
    (0..2 * PAUSE_DISTANCE_BYTES)
        .any(|offset| memory.read_value(start.wrapping_add(offset)) == Ok(PAUSE_ENCODING))
}

/// Runs `context` through `cycle` once. Returns `None` if the general registers repeat by way of other
/// values, so that the thread may have written any page.
pub fn repeat_cycle(
    context: &mut Context,
    memory: &mut AddressSpace,
    cycle: &Cycle,
    version: MachineVersion,
) -> Option<Probe> {
    let hash_state = |context: &mut Context, memory: &AddressSpace| {
        context.extended_state.clear_last_instruction();
        let pages = cycle.written_pages.iter();
        pages.filter_map(|&page| memory.get_bytes(page, PAGE_BYTES as usize).ok()).fold(
            XxHash3_64::oneshot(&context.extended_state.to_bytes()),
            XxHash3_64::oneshot_with_seed,
        )
    };
    let (start, start_hash, mut trace_hash) = (context.registers, hash_state(context, memory), 0);
    for _ in 0..cycle.length {
        if let Some(exit) = step_cycle(context, memory, version) {
            return Some(Probe::Exited(exit));
        }
        if !cycle.instruction_addresses.contains(&context.registers.rip) {
            return Some(Probe::Working);
        }
        trace_hash = extend_trace_hash(trace_hash, &context.registers);
    }
    if context.registers != start || hash_state(context, memory) != start_hash {
        return Some(Probe::Working);
    }
    (trace_hash == cycle.trace_hash).then_some(Probe::Spinning(cycle.length))
}

/// What single-stepping has shown about a thread.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Probe {
    /// The thread is at the canonical point of a cycle of this many instructions.
    Spinning(usize),
    /// The state of the thread did not repeat.
    Working,
    /// The thread stopped for a reason of its own.
    Exited(Exit),
}

/// Runs `context` until its general registers repeat, for at most `max_length` instructions.
pub fn find_register_cycle(
    context: &mut Context,
    memory: &mut AddressSpace,
    max_length: usize,
    version: MachineVersion,
) -> Probe {
    let (mut start, mut length, mut has_skipped) = (context.registers, 0, false);
    // An unoptimized inner loop repeats the registers, and counts in its frame.
    let read_frame = |memory: &AddressSpace, stack_pointer: u64| {
        (version >= MachineVersion::Third)
            .then(|| memory.read_value::<[u64; 32]>(stack_pointer.wrapping_sub(RED_ZONE_BYTES)))
    };
    let mut start_frame = read_frame(memory, start.rsp);
    while length < max_length {
        length += 1;
        if !skip_loop(context, memory, version) {
            if let Some(exit) = step_guest(context, memory) {
                return Probe::Exited(exit);
            }
        } else if !std::mem::replace(&mut has_skipped, true) {
            // The next round would skip a start within this loop.
            (start, length) = (context.registers, 0);
            start_frame = read_frame(memory, start.rsp);
            continue;
        }
        if context.registers == start && read_frame(memory, start.rsp) == start_frame {
            return Probe::Spinning(length);
        }
    }
    Probe::Working
}

/// Looks for a cycle of at most `max_length` instructions that changes no state, and stores it in `cycle`.
pub fn find_spin(
    context: &mut Context,
    memory: &mut AddressSpace,
    max_length: usize,
    cycle: &mut Option<Cycle>,
    version: MachineVersion,
) -> Probe {
    let length = match find_register_cycle(context, memory, max_length, version) {
        Probe::Spinning(length) => length,
        probe => return probe,
    };
    let (start, start_vectors) = (context.registers, context.extended_state.to_bytes());
    let mut watch = WriteWatch::new(memory);
    let mut states = Vec::with_capacity(length);
    let (mut trace, mut changes) = (locks::ChangeTrace::default(), ChangedBytes::default());
    for step_index in 0..length {
        let rip = context.registers.rip;
        if let Some(exit) = watch.step_thread(context, version) {
            return Probe::Exited(exit);
        }
        states.push(context.registers);
        match version {
            MachineVersion::First | MachineVersion::Second => {}
            MachineVersion::Third => trace.record_step(&watch, step_index, rip),
            _ => changes.record_step(&watch, rip),
        }
    }
    if context.registers != start
        || context.extended_state.to_bytes() != start_vectors
        || !watch.is_memory_unchanged()
    {
        return Probe::Working;
    }
    let mut written_pages: Vec<_> = watch.original_pages.iter().map(|(page, _)| *page).collect();
    let lock_scores = trace.score_exclusive_locks(context, &mut watch, &states);
    drop(watch);
    let ranks = Vec::from_iter(lock_scores.into_iter().zip(trace.count_held_bytes(length)));
    let Some(index) = find_canonical_index(&states, &ranks) else {
        return Probe::Working;
    };
    for _ in 0..(index + 1) % length {
        if let Some(exit) = step_cycle(context, memory, version) {
            return Probe::Exited(exit);
        }
    }
    written_pages.sort_unstable();
    let (first, last) = (states.iter())
        .fold((u64::MAX, 0), |(first, last), state| (state.rip.min(first), state.rip.max(last)));
    let trace_hash = states.iter().fold(0, extend_trace_hash);
    let mut phases = trace.list_phases(&states, &ranks, index).map(Box::new);
    if let Some(phases) = &mut phases
        && let Some(previous) = cycle.take().and_then(|cycle| cycle.phases)
    {
        phases.inherit_default(&previous);
        phases.move_thread(context, memory, phases.default_index, &[]);
    }
    *cycle = Some(Cycle {
        length,
        instruction_addresses: first..=last,
        trace_hash,
        written_pages,
        has_shared_byte: changes.has_shared_byte(&states),
        state_hashes: (states.iter().filter(|_| version >= MachineVersion::Fourth))
            .map(|state| extend_trace_hash(0, state))
            .collect(),
        phases,
    });
    Probe::Spinning(length)
}

/// Returns the index of the least state that occurs once, among those with the lowest of `ranks`. It does
/// not depend on where the cycle was entered, whereas equal registers at two indexes may come with different memory.
fn find_canonical_index(states: &[Registers], ranks: &[impl Ord]) -> Option<usize> {
    let mut indexes: Vec<usize> = (0..states.len()).collect();
    indexes.sort_by_key(|index| states[*index]);
    let groups = indexes.chunk_by(|left, right| states[*left] == states[*right]);
    groups.filter(|group| group.len() == 1).map(|group| group[0]).min_by_key(|&index| &ranks[index])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn picks_the_same_unique_state_from_every_rotation() {
        let mut states = [1, 4, 1, 3, 5].map(|rip| Registers { rip, ..Registers::default() });
        for _ in 0..states.len() {
            assert_eq!(states[find_canonical_index(&states, &[0; 5]).unwrap()].rip, 3);
            states.rotate_left(1);
        }
    }
}
