//! Single-steps the recipient of a handoff, which yields if it waits in a loop for a spinlock of its waker.
//!
//! The probes have a rate limit, above which the recipient runs without them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use understudy_protocol::time::GuestTime;

use crate::cpu::{Context, Exit, Registers, step_guest};
use crate::executor::Executor;
use crate::lock_handoff::Handoffs;
use crate::memory::AddressSpace;
use crate::run::Stop;
use crate::spin::{self, PAUSE_ENCODING, Probe};
use crate::threads::Thread;

/// The instructions of one probe.
const HANDOFF_PROBE_LENGTH: usize = 128;
/// The rate limit on the probes of a process, each of which costs about 0.5 ms: their mean interval, and the burst.
const PROBE_INTERVAL_NANOSECONDS: u64 = 10_000_000;
const PROBE_BURST_COUNT: u64 = 32;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct HandoffProbes {
    /// Whether the probes have ever missed a spin. Every handoff then ends with its probes.
    has_missed_spin: bool,
    /// The time at which the rate limit allows `PROBE_BURST_COUNT` probes again.
    probe_refill_time: GuestTime,
    has_found_wait_loop: bool,
    /// Whether a handoff has ended in a preemption after that, which costs more than the probes.
    has_unlimited_probes: bool,
}

impl HandoffProbes {
    /// The probes in one handoff.
    pub const PROBE_COUNT: u32 = 4;
}

impl Handoffs {
    /// Records that the current thread has spun.
    pub fn record_spin(&mut self) {
        self.probes.has_missed_spin |= !self.recipients.is_empty();
    }

    /// Records that the current thread was preempted.
    pub fn record_preemption(&mut self) {
        self.record_spin();
        self.probes.has_unlimited_probes |=
            self.probes.has_found_wait_loop && !self.recipients.is_empty();
    }

    /// Takes a probe of the current handoff if the rate limit allows one at `now`, and returns how many remain.
    fn take_probe(&mut self, now: GuestTime) -> Option<u32> {
        let (_, probe_count @ 1..) = self.recipients.last_mut()? else { return None };
        let refill_time =
            self.probes.probe_refill_time.0.max(now.0).saturating_add(PROBE_INTERVAL_NANOSECONDS);
        if refill_time - now.0 <= PROBE_BURST_COUNT * PROBE_INTERVAL_NANOSECONDS {
            self.probes.probe_refill_time = GuestTime(refill_time);
        } else if !self.probes.has_unlimited_probes {
            *probe_count = 0;
            return None;
        }
        *probe_count -= 1;
        Some(*probe_count)
    }
}

/// Runs `context` for `step_count` instructions, and returns whether it appears to wait, even if it counts its
/// attempts: it stays in a loop that has a `pause`, or whose conditions and vector registers are constant.
pub(super) fn detect_wait_loop(
    context: &mut Context,
    memory: &mut AddressSpace,
    step_count: usize,
) -> Result<bool, Exit> {
    let mut latest_flags = BTreeMap::new();
    let (mut has_pause, mut has_constant_conditions) = (false, true);
    // A floating-point comparison sets the same flags in each iteration of a counted loop.
    let read_vectors = |context: &mut Context| {
        context.extended_state.clear_last_instruction();
        context.extended_state.to_bytes()
    };
    let mut midpoint_vectors = None;
    for step_index in 0..step_count {
        if step_index == step_count / 2 {
            midpoint_vectors = Some(read_vectors(context));
        }
        let Registers { rip, rflags, .. } = context.registers;
        if let Some(previous_flags) = latest_flags.insert(rip, rflags) {
            match memory.read_value::<[u8; 2]>(rip) {
                Ok(PAUSE_ENCODING) => has_pause = true,
                // A conditional branch.
                Ok([0x70..=0x7f, _] | [0x0f, 0x80..=0x8f]) => {
                    has_constant_conditions &= rflags == previous_flags;
                }
                _ => {}
            }
        }
        if let Some(exit) = step_guest(context, memory) {
            return Err(exit);
        }
        // A step runs one iteration of a `rep` instruction.
        has_constant_conditions &= context.registers.rip != rip;
    }
    has_constant_conditions &= midpoint_vectors == Some(read_vectors(context));
    let is_in_loop =
        2 * latest_flags.len() <= step_count && latest_flags.contains_key(&context.registers.rip);
    Ok(is_in_loop && (has_pause || has_constant_conditions))
}

impl Executor<'_> {
    /// Single-steps the current thread if it has received a handoff, and returns whether it must yield. It may be a
    /// poller, which the caller must not switch out under its lock.
    pub(super) fn probe_handoff(&mut self) -> Result<bool, Exit> {
        let now = self.task.clock.get_time();
        while let Some(probe_count) = self.task.threads.handoffs.take_probe(now) {
            let is_at_limit = probe_count == 0 && self.task.threads.handoffs.probes.has_missed_spin;
            self.enter_moved_instruction();
            let context = &mut self.task.threads.get_current_mut().context;
            let is_waiting = detect_wait_loop(context, self.memory, HANDOFF_PROBE_LENGTH)?;
            self.task.threads.handoffs.probes.has_found_wait_loop |= is_waiting;
            if is_waiting || is_at_limit {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) fn end_handoff(&mut self) -> Stop {
        self.task.threads.record_progress();
        let Thread { context, last_cycle, .. } = self.task.threads.get_current_mut();
        let version = self.task.machine_version;
        let stop = match spin::find_spin(
            context,
            self.memory,
            HANDOFF_PROBE_LENGTH,
            last_cycle,
            version,
        ) {
            Probe::Spinning(length) => Stop::Spinning(length),
            Probe::Exited(exit) => return Stop::Exited(exit),
            Probe::Working => match self.leave_clock_read() {
                Some(exit) => return Stop::Exited(exit),
                None => Stop::EndingHandoff,
            },
        };
        self.task.threads.handoffs.recipients.pop();
        stop
    }
}
