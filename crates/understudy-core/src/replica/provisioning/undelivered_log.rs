//! Consecutive backups that answer, but do not receive the same records.
//!
//! A spare gets only committed records, so a repair cannot see that its path has the same fault. The second
//! such backup gets the time to take over. If it does not, the fault is probably that of the followers.

use understudy_protocol::ids::{AgentId, Step};
use understudy_protocol::time::HostTime;

use crate::replica::Replica;

/// The bound on `UndeliveredLog::agents`. On overflow the oldest is forgotten.
const MAX_AGENT_COUNT: usize = 8;

/// The number of replaced backups that includes the first one with the time to take over.
const UNUSED_TAKEOVER_COUNT: usize = 2;

#[derive(Debug)]
pub(in crate::replica) struct UndeliveredLog {
    /// The last step that the first of these backups was sent.
    step: Step,
    /// The agents of the replaced backups, oldest first.
    agents: Vec<AgentId>,
}

impl Replica {
    /// Returns the state for the next epoch, if the backup is replaced without the log up to `undelivered_step`.
    pub(in crate::replica) fn extend_undelivered_log(
        &mut self,
        undelivered_step: Option<Step>,
    ) -> Option<Box<UndeliveredLog>> {
        let (step, agent) = (undelivered_step?, self.get_peer()?.host.agent);
        let mut log = (self.provisioning.undelivered_log.take())
            .filter(|log| self.execution.metadata.committed_step < log.step)
            .unwrap_or_else(|| Box::new(UndeliveredLog { step, agents: Vec::new() }));
        if log.agents.len() == MAX_AGENT_COUNT {
            log.agents.remove(0);
        }
        log.agents.push(agent);
        Some(log)
    }

    /// Returns whether a backup on the host of `agent` has not received records that are still uncommitted.
    pub(super) fn has_host_missed_log(&self, agent: AgentId) -> bool {
        self.provisioning.undelivered_log.as_ref().is_some_and(|log| {
            self.execution.metadata.committed_step < log.step && log.agents.contains(&agent)
        })
    }

    /// Returns whether the previous backup was the first to leave its time for a takeover unused. The same
    /// wait for the last spare would exceed P5. Later backups get it again, since the fault may still be here.
    pub(in crate::replica) fn should_skip_takeover_wait(&self) -> bool {
        (self.provisioning.undelivered_log.as_ref())
            .is_some_and(|log| log.agents.len() == UNUSED_TAKEOVER_COUNT)
    }

    /// Keeps the replaced backups from returning as spares, which each further repair would prefer to a copy.
    pub(in crate::replica) fn exclude_hosts_without_log(&mut self, now: HostTime) {
        let log = self.provisioning.undelivered_log.as_ref();
        if let Some(log) = log.filter(|log| log.agents.len() >= UNUSED_TAKEOVER_COUNT) {
            log.agents.iter().for_each(|agent| self.spares.exclude_host(now, *agent));
        }
    }
}
