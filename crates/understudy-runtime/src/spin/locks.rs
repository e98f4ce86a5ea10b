//! Finds the steps of a spin at which the thread holds no lock.
//!
//! A loop that polls under a lock changes no state either. If it were switched out inside its critical
//! section, the thread that it waits for could never take that lock.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use understudy_protocol::log::MachineVersion;

use super::step_cycle;
use crate::cpu::{Context, Exit, Registers};
use crate::memory::{AddressSpace, PAGE_BYTES};

/// The written pages are compared after every step, so a cycle that writes more is not examined.
const MAX_PAGE_COUNT: usize = 32;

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

/// A store that has changed a byte.
struct ByteChange {
    step_index: usize,
    kind: StoreKind,
    value: u8,
}

/// What a cycle shows about its locks.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct LockUsage {
    pub takes_locks: bool,
    /// Whether one kind of store both takes and releases a lock, so that its free value is a guess.
    pub is_ambiguous: bool,
    /// The guess, which the later cycles of the thread inherit.
    pub is_free_at_highest: bool,
}

/// Returns how many bytes of locks the thread holds in each of the `states` of its cycle. `context` is at the
/// last of them, before and afterwards.
///
/// A byte belongs to a lock if an atomic instruction changes it. It is free at the value that the least
/// [`StoreKind`] gives it, and among several at the one that `usage` guesses.
pub(super) fn count_held_bytes(
    context: &mut Context,
    memory: &mut AddressSpace,
    states: &[Registers],
    written_pages: &[u64],
    usage: &mut LockUsage,
    version: MachineVersion,
) -> Result<Vec<u32>, Exit> {
    let mut held_counts = vec![0; states.len()];
    if version < MachineVersion::Third
        || !(1..=MAX_PAGE_COUNT).contains(&written_pages.len())
        || states.iter().all(|state| classify_store(memory, state.rip) == StoreKind::Plain)
    {
        return Ok(held_counts);
    }
    for changes in trace_changes(context, memory, states.len(), written_pages, version)?.values() {
        if changes.iter().all(|change| change.kind == StoreKind::Plain) {
            continue;
        }
        let release = changes.iter().min_by_key(|change| {
            (change.kind, if usage.is_free_at_highest { !change.value } else { change.value })
        });
        usage.takes_locks = true;
        usage.is_ambiguous |= release.is_some_and(|release| {
            changes.iter().any(|it| it.kind == release.kind && it.value != release.value)
        });
        for (change, next_change) in changes.iter().zip(changes.iter().cycle().skip(1)) {
            let mut index = change.step_index;
            while release.is_some_and(|it| it.value != change.value)
                && index != next_change.step_index
            {
                held_counts[index] += 1;
                index = (index + 1) % states.len();
            }
        }
    }
    Ok(held_counts)
}

/// Runs `step_count` steps, and returns the changes of each byte of `pages` by its address.
fn trace_changes(
    context: &mut Context,
    memory: &mut AddressSpace,
    step_count: usize,
    pages: &[u64],
    version: MachineVersion,
) -> Result<BTreeMap<u64, Vec<ByteChange>>, Exit> {
    fn read_page(memory: &AddressSpace, page: u64) -> &[u8] {
        memory.get_bytes(page, PAGE_BYTES as usize).unwrap_or_default()
    }
    let mut copies = Vec::from_iter(pages.iter().map(|&page| read_page(memory, page).to_vec()));
    let mut changes = BTreeMap::<u64, Vec<ByteChange>>::new();
    for step_index in 0..step_count {
        let kind = classify_store(memory, context.registers.rip);
        if let Some(exit) = step_cycle(context, memory, version) {
            return Err(exit);
        }
        for (&page, copy) in pages.iter().zip(&mut copies) {
            let bytes = read_page(memory, page);
            if bytes == copy {
                continue;
            }
            for ((address, &value), previous_value) in (page..).zip(bytes).zip(copy) {
                if std::mem::replace(previous_value, value) != value {
                    changes.entry(address).or_default().push(ByteChange {
                        step_index,
                        kind,
                        value,
                    });
                }
            }
        }
    }
    Ok(changes)
}
