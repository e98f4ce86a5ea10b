//! Finds the phases of a spin, which are its states that other threads can distinguish.
//!
//! A loop that polls under a lock changes no state either, but the lock is free in only some of its phases.
//! This module orders them by how likely that is. [`super::trials`] corrects a wrong order.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use understudy_protocol::log::MachineVersion;

use crate::cpu::{Context, Registers};
use crate::memory::{AddressSpace, PAGE_BYTES};
use crate::spin::{WriteWatch, extend_trace_hash};

/// The written pages are compared after every step, so a cycle that writes more is not examined.
const MAX_PAGE_COUNT: usize = 32;
/// A cycle with more effective atomic instructions gets no dry runs.
const MAX_DRY_RUN_COUNT: usize = 16;
/// A dry run ends after this many steps that follow the cycle, or as many that do not.
const MAX_DRY_RUN_LENGTH: usize = 128;
/// The bound on the phases of a cycle. Those that most likely hold a lock are omitted.
const MAX_PHASE_COUNT: usize = 32;
/// The bound on the bytes that distinguish phases. Those without an atomic instruction are omitted first.
const MAX_SHARED_BYTE_COUNT: usize = 64;
/// Plain stores within this distance of the stack pointer count as private to the thread.
const FRAME_BYTES: u64 = 512;

const MAX_INSTRUCTION_BYTES: u64 = 15;

/// The kinds of stores, from the one that most likely releases a lock.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum StoreKind {
    Plain,
    Atomic,
    Exchange,
    CompareExchange,
}

fn classify_store(memory: &AddressSpace, address: u64) -> StoreKind {
    let mut bytes = (0..MAX_INSTRUCTION_BYTES)
        .map_while(|offset| memory.read_value::<u8>(address.wrapping_add(offset)).ok());
    let mut kind = StoreKind::Plain;
    while let Some(byte) = bytes.next() {
        match byte {
            // `lock`, then the other prefixes, `xchg`, `cmpxchg` and `xadd`.
            0xf0 => kind = StoreKind::Atomic,
            0x26 | 0x2e | 0x36 | 0x3e | 0x40..=0x4f | 0x64..=0x67 | 0xf2 | 0xf3 => {}
            0x86 | 0x87 => return StoreKind::Exchange,
            0x0f if kind == StoreKind::Atomic => {
                return match bytes.next() {
                    Some(0xb0 | 0xb1 | 0xc7) => StoreKind::CompareExchange,
                    Some(0xc0 | 0xc1) => StoreKind::Exchange,
                    _ => kind,
                };
            }
            _ => break,
        }
    }
    kind
}

/// Returns whether the instruction at `address` is a `lock xadd` of 32 or 64 bits.
fn is_exchange_add(memory: &AddressSpace, address: u64) -> bool {
    matches!(
        memory.read_value::<[u8; 4]>(address),
        Ok([0xf0, 0x0f, 0xc1, _] | [0xf0, 0x40..=0x4f, 0x0f, 0xc1])
    )
}

/// A store that has changed a byte.
struct ByteChange {
    step_index: usize,
    kind: StoreKind,
    value: u8,
}

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::spin) struct Phase {
    /// The steps from the canonical point of the cycle.
    pub offset: usize,
    /// The bytes at [`Phases::shared_addresses`].
    pub values: Vec<u8>,
}

/// The phases of a cycle that has at least two.
#[derive(Debug, Serialize, Deserialize)]
pub(in crate::spin) struct Phases {
    pub list: Vec<Phase>,
    /// The bytes that the cycle changes and restores.
    pub shared_addresses: Vec<u64>,
    /// The value of `rip` and the hash of the general registers at each offset.
    pub trace: Vec<(u64, u64)>,
    /// Whether a dry run has shown that the cycle takes a lock that can refuse a second thread.
    pub has_exclusive_lock: bool,
    /// Whether neither a dry run nor the kinds of its stores suggest which value of a lock is free.
    pub is_ambiguous: bool,
    /// The phase in which the thread is.
    pub current_index: usize,
    /// The phase in which it is outside of trials.
    pub default_index: usize,
}

pub(in crate::spin) fn read_bytes(memory: &AddressSpace, addresses: &[u64]) -> Vec<u8> {
    addresses.iter().map(|&address| memory.read_value(address).unwrap_or(0)).collect()
}

/// The changes of memory in one round of a cycle.
#[derive(Default)]
pub(in crate::spin) struct ChangeTrace {
    /// The latest content of each page of the [`WriteWatch`].
    pages: Vec<Vec<u8>>,
    changes: BTreeMap<u64, Vec<ByteChange>>,
}

impl ChangeTrace {
    /// Records the changes of the step `step_index`, which has run the instruction at `rip`.
    pub fn record_step(&mut self, watch: &WriteWatch<'_>, step_index: usize, rip: u64) {
        if watch.original_pages.len() > MAX_PAGE_COUNT {
            return self.changes.clear();
        }
        let new_pages = &watch.original_pages[self.pages.len()..];
        self.pages.extend(new_pages.iter().map(|(_, bytes)| bytes.clone()));
        for (&(page, _), copy) in watch.original_pages.iter().zip(&mut self.pages) {
            let bytes = watch.memory.get_bytes(page, PAGE_BYTES as usize).unwrap_or_default();
            if bytes == copy {
                continue;
            }
            let kind = classify_store(watch.memory, rip);
            for ((address, &value), previous_value) in (page..).zip(bytes).zip(copy) {
                if std::mem::replace(previous_value, value) != value {
                    let change = ByteChange { step_index, kind, value };
                    self.changes.entry(address).or_default().push(change);
                }
            }
        }
    }

    /// Returns the sum of [`score_refusal`] over the locks that the thread holds in each of the `states` of
    /// its cycle. `context` is at the last of them. It and the memory are unchanged afterwards.
    pub fn score_exclusive_locks(
        &self,
        context: &Context,
        watch: &mut WriteWatch<'_>,
        states: &[Registers],
    ) -> Vec<u32> {
        let mut scores = vec![0; states.len()];
        // For each atomic step, the next step that changes its first byte, and the addresses of its bytes.
        let mut atomic_steps = BTreeMap::<usize, (usize, Vec<u64>)>::new();
        for (&address, changes) in &self.changes {
            for (change, next_index) in iterate_intervals(changes) {
                if change.kind != StoreKind::Plain {
                    let entry = atomic_steps.entry(change.step_index);
                    entry.or_insert((next_index, Vec::new())).1.push(address);
                }
            }
        }
        if !(1..=MAX_DRY_RUN_COUNT).contains(&atomic_steps.len()) {
            return scores;
        }
        let (mut context, start_pages) = (context.clone(), watch.copy_pages());
        for index in 0..states.len() {
            let repetition = atomic_steps.get(&index).map(|step| (step, context.clone()));
            if watch.step_thread(&mut context, MachineVersion::Third).is_some() {
                break;
            }
            let Some(((end_index, addresses), repeated_context)) = repetition else { continue };
            let indexes = iterate_indexes(index, *end_index, states.len());
            let expected_trace = indexes.clone().chain([*end_index]).map(|index| states[index].rip);
            let pages = watch.copy_pages();
            let mut score =
                score_refusal(repeated_context.clone(), watch, addresses, expected_trace.clone());
            watch.restore_pages(&pages);
            // A counter of several permits refuses a thread only at zero.
            if score == 0 && is_exchange_add(watch.memory, repeated_context.registers.rip) {
                for &address in addresses {
                    watch
                        .memory
                        .write_value(address, 0_u8)
                        .expect("the cycle has written the byte");
                }
                score = score_refusal(repeated_context, watch, addresses, expected_trace).min(1);
                watch.restore_pages(&pages);
            }
            indexes.for_each(|index| scores[index] += score);
        }
        watch.restore_pages(&start_pages);
        scores
    }

    /// Estimates how many bytes of locks the thread holds after each of the `length` steps of its cycle.
    ///
    /// A byte belongs to a lock if an atomic instruction changes it. It is free at the lowest value that the
    /// least [`StoreKind`] gives it, as with a count of readers.
    pub fn count_held_bytes(&self, length: usize) -> Vec<u32> {
        let mut held_counts = vec![0; length];
        for changes in self.changes.values().filter(|changes| has_atomic_change(changes)) {
            let release = changes.iter().min_by_key(|change| (change.kind, change.value));
            for (change, next_index) in iterate_intervals(changes) {
                if release.is_some_and(|release| release.value != change.value) {
                    iterate_indexes(change.step_index, next_index, length)
                        .for_each(|index| held_counts[index] += 1);
                }
            }
        }
        held_counts
    }

    /// Returns the phases of the cycle of `states`: that of `canonical_index`, then the others by `ranks`.
    pub fn list_phases(
        &self,
        states: &[Registers],
        ranks: &[(u32, u32)],
        canonical_index: usize,
    ) -> Option<Phases> {
        let stack_pointers = states.iter().map(|state| state.rsp);
        let frames = stack_pointers.clone().min()?.saturating_sub(FRAME_BYTES)
            ..stack_pointers.max()?.saturating_add(FRAME_BYTES);
        let mut shared_bytes = Vec::from_iter(&self.changes);
        shared_bytes
            .retain(|(address, changes)| has_atomic_change(changes) || !frames.contains(address));
        shared_bytes.sort_by_key(|(_, changes)| !has_atomic_change(changes));
        shared_bytes.truncate(MAX_SHARED_BYTE_COUNT);

        let length = states.len();
        let get_index = |offset: usize| (canonical_index + offset) % length;
        let mut offsets: Vec<_> = (shared_bytes.iter().flat_map(|(_, changes)| *changes))
            .map(|change| (change.step_index + length - canonical_index) % length)
            .collect();
        offsets.sort_by_key(|&offset| (ranks[get_index(offset)], offset));
        offsets.dedup();
        let mut list = Vec::<Phase>::new();
        for offset in [0].into_iter().chain(offsets) {
            let values = Vec::from_iter(shared_bytes.iter().map(|(_, changes)| {
                let count = changes.partition_point(|it| it.step_index <= get_index(offset));
                changes[(count + changes.len() - 1) % changes.len()].value
            }));
            if list.len() < MAX_PHASE_COUNT && list.iter().all(|phase| phase.values != values) {
                list.push(Phase { offset, values });
            }
        }
        let has_exclusive_lock = ranks.iter().any(|rank| rank.0 > 0);
        (list.len() > 1).then(|| Phases {
            list,
            shared_addresses: shared_bytes.iter().map(|(address, _)| **address).collect(),
            trace: (0..length)
                .map(|offset| &states[get_index(offset)])
                .map(|state| (state.rip, extend_trace_hash(0, state)))
                .collect(),
            has_exclusive_lock,
            is_ambiguous: !has_exclusive_lock
                && shared_bytes.iter().any(|(_, changes)| {
                    has_atomic_change(changes)
                        && changes.iter().all(|it| it.kind == changes[0].kind)
                }),
            current_index: 0,
            default_index: 0,
        })
    }
}

fn has_atomic_change(changes: &[ByteChange]) -> bool {
    changes.iter().any(|change| change.kind != StoreKind::Plain)
}

/// Returns each of the `changes` of one byte with the step index of the next.
fn iterate_intervals(changes: &[ByteChange]) -> impl Iterator<Item = (&ByteChange, usize)> {
    changes.iter().zip(changes.iter().cycle().skip(1).map(|change| change.step_index))
}

/// Returns the indexes from `start` to before `end` in a cycle of `length` steps.
fn iterate_indexes(start: usize, end: usize, length: usize) -> impl Iterator<Item = usize> + Clone {
    (0..(end + length - start) % length).map(move |offset| (start + offset) % length)
}

/// Runs `context` as a second thread that repeats the atomic instruction that has just changed `addresses`.
/// Returns 1 if that attempt fails: it has no effect or is undone, and `expected_trace` does not follow. Returns
/// 2 if the thread also tries again, and otherwise 0. The caller restores the memory.
fn score_refusal(
    mut context: Context,
    watch: &mut WriteWatch<'_>,
    addresses: &[u64],
    expected_trace: impl Iterator<Item = u64>,
) -> u32 {
    let (start_address, mut has_retried) = (context.registers.rip, false);
    let held_values = read_bytes(watch.memory, addresses);
    let mut expected_trace = expected_trace.take(MAX_DRY_RUN_LENGTH).peekable();
    let (mut had_effect, mut was_undone, mut deviation_count) = (None, false, 0);
    while deviation_count < MAX_DRY_RUN_LENGTH
        && watch.step_thread(&mut context, MachineVersion::Third).is_none()
    {
        let has_changed = read_bytes(watch.memory, addresses) != held_values;
        let has_retry_succeeded = !*had_effect.get_or_insert(has_changed) && has_changed;
        was_undone |= !has_changed;
        deviation_count += usize::from(expected_trace.next_if_eq(&context.registers.rip).is_none());
        if has_retry_succeeded || expected_trace.peek().is_none() {
            return 0;
        }
        has_retried |= context.registers.rip == start_address;
    }
    if was_undone { 1 + u32::from(has_retried) } else { 0 }
}
