//! A mode for tests, in which this process translates every thread and flushes its cache at random.
//!
//! Neither may change any result, so the process must reach the state of one that runs the same log normally.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};

use super::Translator;
use super::calls::CallMode;
use crate::cpu::{self, Context, Exit};
use crate::memory::AddressSpace;

/// The mean number of dispatches between two flushes.
const FLUSH_INTERVAL: u32 = 8_192;
/// The bound on the random counts after which a native thread is stopped and resumed.
const MAX_BRANCH_COUNT: u32 = 65_536;

static IS_ENABLED: AtomicBool = AtomicBool::new(false);
static RANDOM: Mutex<Option<ChaCha8Rng>> = Mutex::new(None);

/// Turns the mode on. Call it before the sandbox is installed.
pub fn enable_stress_mode() {
    let random = ChaCha8Rng::seed_from_u64(std::process::id().into());
    *RANDOM.lock().expect("lock is not poisoned") = Some(random);
    IS_ENABLED.store(true, Relaxed);
}

fn draw_number(bound: u32) -> u32 {
    let mut random = RANDOM.lock().expect("lock is not poisoned");
    random.as_mut().expect("the stress mode is on").next_u32() % bound
}

pub(super) fn is_flush_due() -> bool {
    IS_ENABLED.load(Relaxed) && draw_number(FLUSH_INTERVAL) == 0
}

/// Returns the mode of a new cache if the stress mode is on.
pub(super) fn draw_call_mode() -> Option<CallMode> {
    let modes = [CallMode::Jump, CallMode::ShadowStack];
    IS_ENABLED.load(Relaxed).then(|| modes[draw_number(2) as usize])
}

impl Translator {
    /// Runs a thread that has no slice: natively, unless the stress mode is on.
    #[inline]
    pub fn run_unsliced(
        &mut self,
        context: &mut Context,
        memory: &mut AddressSpace,
        mut resume_address: u64,
    ) -> Exit {
        if !IS_ENABLED.load(Relaxed) {
            return cpu::run_guest(context, memory, resume_address);
        }
        let start_tick = cpu::get_tick_count();
        loop {
            let mut count = draw_number(MAX_BRANCH_COUNT).into();
            match self.run_slice(context, memory, resume_address, &mut count) {
                Some(exit) => return exit,
                None if cpu::get_tick_count() != start_tick => return Exit::Tick,
                None => resume_address = context.registers.rip,
            }
        }
    }
}
