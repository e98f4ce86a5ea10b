//! Identifies the code that reads a clock.
//!
//! Two loops in one function call the same wrappers at the same stack pointer, so only a return address
//! further up the stack distinguishes them. The runtime does not unwind. It takes the words near the
//! stack pointer that point to code, and those of the frame pointer chain, which Go has on another stack.
//! In CPython, the instruction pointers of the interpreter's frames replace that chain, and then the other words.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::python_frames::{self, CandidateMask};
use super::segment::hash_values;
use crate::cpu::Registers;
use crate::memory::AddressSpace;

/// The return addresses that are taken from the frame pointer chain, and as many from the stack scan.
const FRAME_COUNT: usize = 4;
pub const SLOT_COUNT: usize = 2 * FRAME_COUNT;

/// A larger distance between two frame pointers means that `rbp` holds other data.
const MAX_FRAME_BYTES: u64 = 64 << 10;

/// The bound on stack pointers with a scan mask. A full table is cleared.
const MAX_MASK_COUNT: usize = 256;

pub type SiteId = u32;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct CallSite {
    pub id: SiteId,
    pub stack_pointer: u64,
    /// The addresses of the return addresses. An unused entry is `stack_pointer`.
    pub slots: [u64; SLOT_COUNT],
    /// The wrapping sum of the words in `slots`, by which the vDSO recognises the site.
    pub checksum: u64,
}

impl CallSite {
    pub fn is_readable(&self, memory: &AddressSpace) -> bool {
        self.slots.iter().all(|&slot| memory.get_bytes(slot, size_of::<u64>()).is_ok())
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SiteFinder {
    /// For each stack pointer, a bit for each of the next 64 words that has never been seen to hold data.
    /// A stale return address in a local variable thus stops changing the id. The second mask is for the frame of CPython.
    scan_masks: BTreeMap<u64, (u64, CandidateMask)>,
}

fn holds_code_address(memory: &AddressSpace, slot: u64) -> bool {
    memory.read_value(slot).is_ok_and(|address| memory.is_executable(address))
}

impl SiteFinder {
    /// Returns the site of the clock read at which a thread has stopped with `registers`.
    pub fn find_site(&mut self, registers: &Registers, memory: &AddressSpace) -> CallSite {
        let stack_pointer = registers.rsp;
        let mut slots = [stack_pointer; SLOT_COUNT];
        let (frame_slots, scanned_slots) = slots.split_at_mut(FRAME_COUNT);

        let mut frame_pointer = registers.rbp;
        for slot in frame_slots {
            let Ok(next_pointer) = memory.read_value::<u64>(frame_pointer) else { break };
            if !(1..=MAX_FRAME_BYTES).contains(&next_pointer.wrapping_sub(frame_pointer))
                || !holds_code_address(memory, frame_pointer + 8)
            {
                break;
            }
            (*slot, frame_pointer) = (frame_pointer + 8, next_pointer);
        }

        if self.scan_masks.len() >= MAX_MASK_COUNT {
            self.scan_masks.clear();
        }
        let (mask, frame_mask) =
            self.scan_masks.entry(stack_pointer).or_insert((u64::MAX, CandidateMask::MAX));
        let code_slots = (0..u64::from(u64::BITS)).filter_map(|index| {
            let slot = stack_pointer.wrapping_add(8 * (index + 1));
            let is_code = *mask >> index & 1 != 0 && holds_code_address(memory, slot);
            *mask &= !(u64::from(!is_code) << index);
            is_code.then_some(slot)
        });
        scanned_slots.iter_mut().zip(code_slots).for_each(|(slot, address)| *slot = address);

        if let Some(frame) = python_frames::find_running_frame(registers, memory, frame_mask) {
            slots[..FRAME_COUNT].fill(stack_pointer);
            let addresses = python_frames::iterate_instruction_slots(memory, frame);
            slots.iter_mut().zip(addresses).for_each(|(slot, address)| *slot = address);
        }

        let words = slots.iter().map(|&slot| memory.read_value(slot).unwrap_or(0));
        let checksum = words.fold(0, u64::wrapping_add);
        let id = hash_values(&[registers.rip, stack_pointer, checksum]);
        CallSite { id, stack_pointer, slots, checksum }
    }
}

/// The bound on the sites of one loop. A further one replaces the least recently used.
pub const MAX_LOOP_SITE_COUNT: usize = 4;

/// The call sites of the current loop of a thread, latest first. A read at another site ends the loop.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct LoopSites(Vec<CallSite>);

impl LoopSites {
    pub fn get_sites(&self) -> &[CallSite] {
        &self.0
    }

    pub fn contains_site(&self, id: SiteId) -> bool {
        self.0.iter().any(|site| site.id == id)
    }

    pub fn insert_site(&mut self, site: CallSite) {
        self.0.retain(|other| other.id != site.id);
        self.0.truncate(MAX_LOOP_SITE_COUNT - 1);
        self.0.insert(0, site);
    }

    pub fn clear_sites(&mut self) {
        self.0.clear();
    }
}
