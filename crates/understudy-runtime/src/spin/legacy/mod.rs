//! The fairness of locks on machine version 3, which has no time slices. Only its recordings use this module.

mod handoff_probes;
pub(super) mod locks;
mod trials;

pub use self::handoff_probes::HandoffProbes;
pub use self::trials::TrialSchedule;
use crate::executor::Executor;
use crate::run::Stop;

impl Executor<'_> {
    /// Runs the trials and probes that are due at the start of a run, unless the thread `was_spinning`. Returns
    /// `None` if it runs on.
    #[cold]
    pub fn run_trials_and_probes(&mut self, was_spinning: bool) -> Option<Stop> {
        if !was_spinning {
            match self.run_due_trials().and_then(|()| self.probe_handoff()) {
                Ok(true) => return Some(self.end_handoff()),
                Ok(false) => {}
                Err(exit) => return Some(Stop::Exited(exit)),
            }
        }
        let thread = self.task.threads.get_current_mut();
        let ids = thread.trial_schedule.take_interrupted_pollers();
        (!ids.is_empty())
            .then(|| self.leave_clock_read().map_or(Stop::AwaitingPollers(ids), Stop::Exited))
    }
}
