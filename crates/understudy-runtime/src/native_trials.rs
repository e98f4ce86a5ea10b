//! Lets a tick thread become native although each of its ticks takes several time slices.
//!
//! Such a tick may compute, or spin until another thread has run, which a native thread must not do. A trial tells
//! them apart: for a few ticks the thread stays translated, but keeps the core at the ends of its usual slices.
//! journal/bugs/PR2-PR3-tick-stays-translated.md has the alternatives.

use serde::{Deserialize, Serialize};
use understudy_protocol::time::GuestTime;

use crate::slice_length::SLICE_NANOSECONDS;

/// The ticks that show how many slices one needs. At least half of them must use up a slice.
const WINDOW_TICK_COUNT: u32 = 8;
const TRIAL_TICK_COUNT: u32 = 4;
/// A tick of more slices could approach the timer preemption of a native thread.
const MAX_TICK_SLICE_COUNT: u32 = 192;
/// Each failed trial doubles the windows before the next one, up to this many times.
const MAX_FAILURE_COUNT: u32 = 6;
/// The first and every later timer preemption make that many windows pass, as powers of 2.
const PREEMPTION_EXPONENTS: [u32; 3] = [0, 6, 12];

#[derive(Debug, Default, Clone, Copy, Serialize, Deserialize)]
struct Window {
    start_time: GuestTime,
    tick_count: u32,
    /// The ticks that have used up a slice.
    long_tick_count: u32,
    slice_count: u32,
    max_slice_count: u32,
}

#[derive(Debug, Serialize, Deserialize)]
enum TrialState {
    Observing(Window),
    Running { remaining_tick_count: u32 },
}

impl Default for TrialState {
    fn default() -> Self {
        Self::Observing(Window::default())
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct NativeTrial {
    state: TrialState,
    /// The slices since the latest tick of the thread.
    slice_count: u32,
    /// The bound on those in a trial, and after a successful one.
    allowed_slice_count: u32,
    /// The windows since the latest restart.
    window_count: u32,
    failure_count: u32,
    preemption_count: usize,
}

impl NativeTrial {
    pub fn is_running(&self) -> bool {
        matches!(self.state, TrialState::Running { .. })
    }

    /// Returns whether a trial has succeeded since the latest long run.
    pub fn has_succeeded(&self) -> bool {
        self.allowed_slice_count > 0 && !self.is_running()
    }

    /// Returns whether the current tick has taken no longer than those of a successful trial may.
    pub fn is_usual_tick(&self) -> bool {
        self.slice_count <= self.allowed_slice_count
    }

    /// Returns the nominal CPU time of the longest usual tick, in translated code.
    pub fn get_allowed_nanoseconds(&self) -> u64 {
        u64::from(self.allowed_slice_count) * SLICE_NANOSECONDS
    }

    /// Discards what the earlier ticks have shown.
    pub fn restart_observation(&mut self) {
        (self.state, self.allowed_slice_count, self.window_count) = Default::default();
    }

    pub fn record_timer_preemption(&mut self) {
        self.preemption_count = (self.preemption_count + 1).min(PREEMPTION_EXPONENTS.len() - 1);
        self.restart_observation();
    }

    pub fn record_slice(&mut self) {
        self.slice_count = self.slice_count.saturating_add(1);
        if self.is_running() && !self.is_usual_tick() {
            self.failure_count = (self.failure_count + 1).min(MAX_FAILURE_COUNT);
            self.restart_observation();
        }
    }

    /// Records a tick that says nothing about the thread.
    pub fn skip_tick(&mut self) {
        self.slice_count = 0;
    }

    /// Records a tick at `now`, and returns whether it completes a trial. A trial needs 2 to the power of one of the
    /// `exponents` windows: the first if the ticks take less than half of the time, so that translation delays none.
    pub fn record_tick(&mut self, now: GuestTime, exponents: [u32; 2]) -> bool {
        let slice_count = std::mem::take(&mut self.slice_count);
        let window = match &mut self.state {
            TrialState::Running { remaining_tick_count: 1 } => {
                (self.state, self.window_count, self.failure_count) = Default::default();
                return true;
            }
            TrialState::Running { remaining_tick_count } => {
                *remaining_tick_count -= 1;
                return false;
            }
            TrialState::Observing(window) => window,
        };
        if window.tick_count == 0 {
            window.start_time = now;
        }
        window.tick_count += 1;
        window.long_tick_count += u32::from(slice_count > 0);
        window.slice_count = window.slice_count.saturating_add(slice_count);
        window.max_slice_count = window.max_slice_count.max(slice_count);
        if window.tick_count == WINDOW_TICK_COUNT {
            let window = std::mem::take(window);
            self.evaluate_window(window, now, exponents);
        }
        false
    }

    fn evaluate_window(&mut self, window: Window, now: GuestTime, exponents: [u32; 2]) {
        self.window_count = self.window_count.saturating_add(1);
        let is_light =
            2 * u64::from(window.slice_count) * SLICE_NANOSECONDS < now.0 - window.start_time.0;
        let exponent = (self.failure_count.max(PREEMPTION_EXPONENTS[self.preemption_count]))
            .max(exponents[usize::from(!is_light)]);
        if self.window_count >= 1 << exponent
            && 2 * window.long_tick_count >= WINDOW_TICK_COUNT
            && window.max_slice_count <= MAX_TICK_SLICE_COUNT
        {
            self.allowed_slice_count = window.max_slice_count + window.max_slice_count / 4 + 1;
            self.state = TrialState::Running { remaining_tick_count: TRIAL_TICK_COUNT };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_TICK_COUNT: u64 = 1_000;

    /// Returns the ticks of 33 ms until `trial` succeeds. `count_slices` gets whether the thread keeps the core.
    fn count_translated_ticks(
        trial: &mut NativeTrial,
        light_exponent: u32,
        mut count_slices: impl FnMut(bool) -> u32,
    ) -> Option<u64> {
        (1..=MAX_TICK_COUNT).find(|index| {
            (0..count_slices(trial.is_running())).for_each(|_| trial.record_slice());
            trial.record_tick(GuestTime(index * 33_000_000), [light_exponent, 0])
        })
    }

    #[test]
    fn only_light_ticks_wait_after_long_native_runs() {
        assert_eq!(count_translated_ticks(&mut NativeTrial::default(), 4, |_| 15), Some(12));
        assert_eq!(count_translated_ticks(&mut NativeTrial::default(), 4, |_| 2), Some(132));
    }

    #[test]
    fn a_tick_that_needs_another_thread_fails_its_trials_ever_more_rarely() {
        let mut trial_count = 0;
        let count_slices = |keeps_core| {
            trial_count += u32::from(keeps_core);
            if keeps_core { 5 } else { 3 }
        };
        assert_eq!(count_translated_ticks(&mut NativeTrial::default(), 0, count_slices), None);
        assert_eq!(trial_count, 6);
    }

    #[test]
    fn occasional_jobs_between_short_ticks_begin_no_trial() {
        let mut tick_count = 0;
        let count_slices = |keeps_core: bool| {
            assert!(!keeps_core);
            tick_count += 1;
            if tick_count % 4 == 0 { 20 } else { 0 }
        };
        assert_eq!(count_translated_ticks(&mut NativeTrial::default(), 0, count_slices), None);
    }

    #[test]
    fn each_timer_preemption_defers_the_trial() {
        let mut trial = NativeTrial::default();
        for expected_count in [Some(516), None] {
            trial.record_timer_preemption();
            assert_eq!(count_translated_ticks(&mut trial, 0, |_| 15), expected_count);
        }
    }
}
