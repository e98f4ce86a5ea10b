//! Divides the branches that remain in a slice among several counters in memory.
//!
//! With one counter, each count would wait for the store of the previous one. An instruction always uses the same
//! counter, and `refill.s` refills one that is exhausted from the others. So only their sum affects the guest.

use std::arch::global_asm;
use std::mem::offset_of;

use super::cache::{
    COUNTERS, CacheExit, CodeCache, CodeWriter, EXIT_INDEX, EXIT_TABLE, INTERVAL_COST, R11, RCX,
    REFILL_CONTINUATION, REFILL_STACK_END, SAVED_RCX, SAVED_RSP, STOP_ADDRESS, WATCHED_COUNT,
};
use super::repetition::ITERATION_INTERVAL;
use crate::cpu::CODE_CACHE;

pub const COUNTER_COUNT: usize = 16;
const _: () = assert!(COUNTER_COUNT.is_power_of_two());

/// The index of a counter.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
#[repr(transparent)]
pub struct Counter(u8);

impl Counter {
    /// The counter of the shared routine for returns.
    pub const SHARED: Self = Self(0);

    /// Returns the counter of the instruction at `guest_address`.
    pub fn from_address(guest_address: u64) -> Self {
        let hash = guest_address.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        Self((hash >> (u64::BITS - COUNTER_COUNT.ilog2())) as u8)
    }

    pub fn get_variable(self) -> u64 {
        COUNTERS + 8 * u64::from(self.0)
    }
}

/// Returns the displacement of `address` from [`COUNTERS`].
const fn get_displacement(address: u64) -> i64 {
    address as i64 - COUNTERS as i64
}

global_asm!(
    include_str!("refill.s"),
    counter_count = const COUNTER_COUNT,
    counter_shift = const COUNTER_COUNT.ilog2(),
    code_cache_start = const get_displacement(CODE_CACHE.start),
    continuation = const get_displacement(REFILL_CONTINUATION),
    exit_index = const get_displacement(EXIT_INDEX),
    exit_table = const get_displacement(EXIT_TABLE),
    interval_cost = const get_displacement(INTERVAL_COST),
    interval_shift = const ITERATION_INTERVAL.ilog2(),
    saved_rcx = const get_displacement(SAVED_RCX),
    saved_rsp = const get_displacement(SAVED_RSP),
    stack_end = const get_displacement(REFILL_STACK_END),
    stop_address = const get_displacement(STOP_ADDRESS),
    watched_count = const get_displacement(WATCHED_COUNT),
    exit_bytes = const size_of::<CacheExit>(),
    exit_counter = const offset_of!(CacheExit, counter),
    exit_offset = const offset_of!(CacheExit, offset),
    exit_target = const offset_of!(CacheExit, target),
);

unsafe extern "C" {
    static understudy_refill_start: u8;
    static understudy_refill_end: u8;
    static understudy_charge_start: u8;
    static understudy_charge_end: u8;
}

impl CodeWriter {
    /// Writes the code that is entered for an exhausted counter, with rcx and r11 saved and the exit in
    /// [`EXIT_INDEX`]. It restores both, and continues at the offset of that exit, or else at `exit_routine`.
    pub fn write_refill_routine(&mut self, exit_routine: u64) {
        let (start, end) = (&raw const understudy_refill_start, &raw const understudy_refill_end);
        // SAFETY: The symbols delimit constant bytes of `refill.s`.
        let body = unsafe { std::slice::from_raw_parts(start, end.addr() - start.addr()) };
        self.write_routine(body, exit_routine);
    }

    /// The same for the start of a long repetition, which continues if the counters cover all its iterations.
    pub fn write_charge_routine(&mut self, exit_routine: u64) {
        let (start, end) = (&raw const understudy_charge_start, &raw const understudy_charge_end);
        // SAFETY: The symbols delimit constant bytes of `refill.s`.
        let body = unsafe { std::slice::from_raw_parts(start, end.addr() - start.addr()) };
        self.write_routine(body, exit_routine);
    }

    fn write_routine(&mut self, body: &[u8], exit_routine: u64) {
        self.write_constant(R11, COUNTERS);
        self.write_constant(RCX, exit_routine);
        self.write_bytes(body);
        self.write_restore_registers();
        self.write_relative(&[0xff, 0x25], REFILL_CONTINUATION); // jmp [variable]
    }
}

impl CodeCache {
    /// Lets translated code pass `count` counted instructions, none of which is at `stop_address`.
    pub fn set_remaining_count(&mut self, count: u64, stop_address: Option<u64>) {
        let mut counts = [0; COUNTER_COUNT];
        counts[0] = if stop_address.is_none() { count } else { 0 };
        self.write_variables(COUNTERS, counts);
        self.write_variable(WATCHED_COUNT, count - counts[0]);
        self.write_variable(STOP_ADDRESS, stop_address.unwrap_or_default());
        self.write_variable(EXIT_TABLE, self.get_exit_table_address());
    }

    /// Returns the rest of that count. If the thread `follows_early_count`, that count is undone.
    pub fn get_remaining_count(&self, follows_early_count: bool) -> u64 {
        let variables = (0..COUNTER_COUNT as u8).map(|index| Counter(index).get_variable());
        let counts = variables.chain([WATCHED_COUNT]).map(|variable| self.read_variable(variable));
        // An early count leaves an exhausted counter at -1.
        counts.fold(follows_early_count.into(), u64::wrapping_add)
    }
}
