//! Looks for a spin at the end of a time slice.
//!
//! A single step takes 3 to 20 µs, so a probe can cost more than the slice. It runs only if a cheaper test suggests
//! a spin, and less often after each one that has found none.

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::{RED_ZONE_BYTES, is_near_pause};
use crate::cpu::{Context, Exit};
use crate::executor::Executor;
use crate::memory::AddressSpace;
use crate::run::{LAST_PROBE_LENGTH, Stop};

/// The instructions of a probe. A longer cycle just uses up its slices.
const PROBE_LENGTH: u64 = 512;
/// The cheaper test looks for equal states within this many counted instructions.
const MAX_CYCLE_BRANCH_COUNT: u64 = 64;
/// The bytes above the stack pointer that it compares, since a loop may count in the frame of a caller.
const COMPARED_STACK_BYTES: u64 = 2_048;
/// The slices without a syscall after which a probe runs anyway. Only that skips the inner loop of a backoff.
const LONG_SPIN_SLICE_COUNT: u64 = 64;
/// The slices between two probes that find nothing grow fourfold, up to this count.
const MAX_BACKOFF_SLICE_COUNT: u32 = 1_024;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ProbeBackoff {
    slice_count: u32,
    remaining_slice_count: u32,
}

fn hash_vectors_and_stack(context: &mut Context, memory: &AddressSpace) -> u64 {
    context.extended_state.clear_last_instruction();
    let stack_pointer = context.registers.rsp;
    let stack = memory.find_region(stack_pointer).and_then(|region| {
        let start = region.start.max(stack_pointer - RED_ZONE_BYTES);
        let end = region.end.min(stack_pointer + COMPARED_STACK_BYTES);
        memory.get_bytes(start, (end - start) as usize).ok()
    });
    let seed = XxHash3_64::oneshot(&context.extended_state.to_bytes());
    XxHash3_64::oneshot_with_seed(seed, stack.unwrap_or_default())
}

/// Calls `run_thread` again after each tick of the CPU timer. Returns any other exit as an error.
fn run_to_stop(run_thread: impl FnMut() -> Option<Exit>) -> Result<(), Exit> {
    std::iter::from_fn(run_thread).find(|exit| *exit != Exit::Tick).map_or(Ok(()), Err)
}

impl Executor<'_> {
    /// Returns why the current thread stops, which has used up its slice.
    pub fn probe_slice_end(&mut self) -> Stop {
        if self.is_hang_due_while_idle() {
            return self.probe_before_abort();
        }
        let thread = self.task.threads.get_current_mut();
        let backoff = &mut thread.slices.probe_backoff;
        if let Some(count) = backoff.remaining_slice_count.checked_sub(1) {
            backoff.remaining_slice_count = count;
            return Stop::SliceEnd;
        }
        let may_have_long_cycle = thread.slices.slice_count >= LONG_SPIN_SLICE_COUNT
            || is_near_pause(&thread.context, self.memory);
        match self.detect_repeated_state() {
            Err(exit) => return Stop::Exited(exit),
            Ok(false) if !may_have_long_cycle => return Stop::SliceEnd,
            Ok(_) => {}
        }
        let stop = self.probe_spin(PROBE_LENGTH);
        let backoff = &mut self.task.threads.get_current_mut().slices.probe_backoff;
        backoff.slice_count = match stop {
            Some(Stop::Spinning(_) | Stop::Polling) => 0,
            _ => (4 * backoff.slice_count).clamp(1, MAX_BACKOFF_SLICE_COUNT),
        };
        backoff.remaining_slice_count = backoff.slice_count;
        stop.or_else(|| self.leave_clock_read().map(Stop::Exited)).unwrap_or(Stop::SliceEnd)
    }

    /// Restarts the hang timeout of the current thread if it is in a long spin. It keeps its slices, since single steps
    /// through that spin would delay every step.
    fn probe_before_abort(&mut self) -> Stop {
        match self.probe_spin(LAST_PROBE_LENGTH) {
            Some(Stop::Spinning(_)) => {
                self.task.threads.get_current_mut().slices.slice_count = 0;
                Stop::SliceEnd
            }
            Some(stop) => stop,
            None => self.leave_clock_read().map_or(Stop::SliceEnd, Stop::Exited),
        }
    }

    /// Runs the current thread from one counted instruction to the next. Returns whether its registers and the top
    /// of its stack have repeated.
    fn detect_repeated_state(&mut self) -> Result<bool, Exit> {
        let context = &mut self.task.threads.get_current_mut().context;
        let (start, start_hash) = (context.registers, hash_vectors_and_stack(context, self.memory));
        let (translator, memory) = (&mut *self.translator, &mut *self.memory);
        let mut remaining_count = MAX_CYCLE_BRANCH_COUNT;
        while remaining_count > 0 {
            let mut count = 1;
            run_to_stop(|| {
                translator.run_slice(context, memory, context.registers.rip, &mut count)
            })?;
            remaining_count -= 1;
            // Only a state at the address of the first can be equal.
            run_to_stop(|| {
                translator.run_to_address(context, memory, start.rip, &mut remaining_count)
            })?;
            if context.registers == start && hash_vectors_and_stack(context, memory) == start_hash {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
