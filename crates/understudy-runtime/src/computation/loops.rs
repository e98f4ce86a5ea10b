//! Follows the loops of clock reads by their call sites, from the third machine version.

use super::call_site::CallSite;
use super::sampling::SampleCause;
use crate::executor::Executor;

impl Executor<'_> {
    /// Returns the site at which the current thread has entered the runtime.
    pub fn find_call_site(&mut self) -> Option<CallSite> {
        let (computation, thread) = (&mut self.task.computation, self.task.threads.get_current());
        (computation.uses_call_sites)
            .then(|| computation.site_finder.find_site(&thread.context.registers, self.memory))
    }

    /// Returns the only sites at which the vDSO answers the current thread, or none if it answers all.
    pub fn get_watched_sites(&self) -> &[CallSite] {
        let thread = self.task.threads.get_current();
        let sites = thread.loop_sites.get_sites();
        let is_watching = thread.read_history.is_in_watched_loop()
            && sites.iter().all(|site| site.is_readable(self.memory));
        if is_watching { sites } else { &[] }
    }

    /// Records a read at `site`, after its segment has got a key. `was_in_loop` is the state of the thread
    /// before that. Returns why the read needs a sample, if it does.
    pub(super) fn track_loop(&mut self, site: CallSite, was_in_loop: bool) -> Option<SampleCause> {
        let (computation, thread) =
            (&mut self.task.computation, self.task.threads.get_current_mut());
        let (history, loop_sites) = (&mut thread.read_history, &mut thread.loop_sites);
        let is_cheap = !computation.is_predicting && computation.policy.is_cheap_site(site.id);
        let mut cause = None;
        if was_in_loop {
            if is_cheap || loop_sites.contains_site(site.id) {
                loop_sites.insert_site(site);
            } else if history.is_in_watched_loop() {
                history.exit_loop();
                thread.busy_wait.end_long_loop();
                return None;
            }
        } else if computation.is_predicting {
            if !history.is_near_loop() {
                loop_sites.clear_sites();
            }
            loop_sites.insert_site(site);
        } else if !history.is_near_loop() {
            history.count_unpredicted_reads(1);
        } else if is_cheap || !history.watches_sites() {
            history.enter_loop();
            loop_sites.clear_sites();
            loop_sites.insert_site(site);
        } else {
            cause = Some(SampleCause::UnpredictedLoop(site.id));
        }
        thread.busy_wait.track_long_loop(site.id, &mut computation.read_allowances);
        cause
    }
}
