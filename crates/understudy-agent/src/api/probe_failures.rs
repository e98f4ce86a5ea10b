//! The agents that have not answered a recent probe.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use understudy_protocol::ids::AgentId;

/// How long a failed probe is not repeated, so that the pages of a listing share it.
const FAILURE_LIFETIME: Duration = Duration::from_secs(2);

/// The time of each probe that failed within `FAILURE_LIFETIME`: at most one for each agent.
#[derive(Default)]
pub(super) struct ProbeFailures(Mutex<HashMap<AgentId, Instant>>);

impl ProbeFailures {
    pub fn remove_expired_failures(&self) {
        self.0.lock().retain(|_, failed_at| failed_at.elapsed() < FAILURE_LIFETIME);
    }

    pub fn has_failed(&self, agent: AgentId) -> bool {
        self.0.lock().contains_key(&agent)
    }

    pub fn record_failure(&self, agent: AgentId) {
        self.0.lock().insert(agent, Instant::now());
    }
}
