//! A set of agents in one word, which threads can share without a lock.

use understudy_protocol::ids::AgentId;

/// A Bloom filter with one bit for each agent. Their identifiers are random.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct AgentFilter(pub(super) u64);

impl From<AgentId> for AgentFilter {
    fn from(agent: AgentId) -> Self {
        Self(1 << (agent.0 % u64::from(u64::BITS)))
    }
}

impl AgentFilter {
    /// Returns true for each agent of the set, and for a 64th of the others for each of those.
    pub fn may_contain(self, agent: AgentId) -> bool {
        self.0 & Self::from(agent).0 != 0
    }
}
