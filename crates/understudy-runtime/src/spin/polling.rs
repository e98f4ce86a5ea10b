//! Tells an idle spin from a loop that polls under a lock, from machine version 4.
//!
//! Neither changes any state. But the lock of the latter is free in only a part of its cycle, so it must not be
//! suspended at one point. It gets short slices of random length instead.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::{Cycle, WriteWatch, extend_trace_hash};
use crate::cpu::Registers;
use crate::memory::PAGE_BYTES;

/// The written pages are compared after every step. A cycle that writes more counts as polling.
const MAX_PAGE_COUNT: usize = 32;
/// Without an atomic instruction, stores within this distance of the stack pointer are private to the thread.
const FRAME_BYTES: u64 = 512;

/// The known states of a thread beyond which the next cycle replaces them.
const MAX_STATE_COUNT: usize = 4_096;

/// The bytes that are not constant in a cycle. They do not depend on where it was entered.
#[derive(Default)]
pub(super) struct ChangedBytes {
    addresses: Option<RangeInclusive<u64>>,
    has_atomic_instruction: bool,
    has_too_many_pages: bool,
}

impl ChangedBytes {
    /// Records the changes after the instruction at `rip`.
    pub fn record_step(&mut self, watch: &WriteWatch<'_>, rip: u64) {
        self.has_too_many_pages = watch.original_pages.len() > MAX_PAGE_COUNT;
        // `lock` or `xchg`, possibly after one other prefix.
        self.has_atomic_instruction |= matches!(
            watch.memory.read_value::<[u8; 2]>(rip),
            Ok([0xf0 | 0x86 | 0x87, _] | [0x40..=0x4f | 0x66, 0xf0 | 0x86 | 0x87])
        );
        for (page, original) in watch.original_pages.iter().take(MAX_PAGE_COUNT) {
            let bytes = watch.memory.get_bytes(*page, PAGE_BYTES as usize).unwrap_or_default();
            if bytes == original {
                continue;
            }
            let pairs = (*page..).zip(bytes.iter().zip(original));
            for (address, _) in pairs.filter(|(_, (byte, original))| byte != original) {
                let (first, last) = self.addresses.take().unwrap_or(address..=address).into_inner();
                self.addresses = Some(first.min(address)..=last.max(address));
            }
        }
    }

    /// Returns whether other threads can tell the `states` of the cycle apart.
    pub fn has_shared_byte(&self, states: &[Registers]) -> bool {
        let is_private = |address: u64| {
            !self.has_atomic_instruction
                && states.iter().any(|state| state.rsp.abs_diff(address) < FRAME_BYTES)
        };
        let is_shared =
            |range: &RangeInclusive<u64>| !is_private(*range.start()) || !is_private(*range.end());
        self.has_too_many_pages || self.addresses.as_ref().is_some_and(is_shared)
    }
}

/// The hashes of the registers in the cycles that a thread has run since it began to poll, in ascending order.
/// They include its waits for the lock, which another poller may hold.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct PollingStates(Vec<u64>);

impl PollingStates {
    /// Adds the states of the new `cycle` if the thread polls, and returns whether it does.
    pub fn record_cycle(&mut self, cycle: &mut Cycle) -> bool {
        let hashes = std::mem::take(&mut cycle.state_hashes);
        if !cycle.has_shared_byte && self.0.is_empty() {
            return false;
        }
        if self.0.len() >= MAX_STATE_COUNT {
            self.0.clear();
        }
        self.0.extend(hashes);
        self.0.sort_unstable();
        true
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains_state(&self, registers: &Registers) -> bool {
        !self.0.is_empty() && self.0.binary_search(&extend_trace_hash(0, registers)).is_ok()
    }
}
