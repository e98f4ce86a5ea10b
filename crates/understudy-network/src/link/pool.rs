//! The connecting side of links, with reuse of idle ones.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::HostIdentity;

use super::{IDLE_TIMEOUT, Link, LinkError, Priority, TlsIdentity, handshake};

/// The number of idle links per agent and priority. On overflow the released link is closed.
const MAX_IDLE_LINKS_PER_AGENT: usize = 8;

/// The number of idle links in all: several for each of up to 48 partners. On overflow the oldest
/// is closed.
const MAX_IDLE_LINK_COUNT: usize = 256;

/// An idle link is closed well before the other end gives up on it.
const MAX_IDLE_AGE: Duration = Duration::from_secs(IDLE_TIMEOUT.as_secs() / 2);

/// A partner is failing after this many failed connections in a row. One can result from a pause.
const MIN_FAILURE_COUNT: u32 = 2;

/// Failures are forgotten this long after the latest, which bounds them by the number of recent partners.
const FAILURE_LIFETIME: Duration = Duration::from_secs(15);

/// The consecutive failed connections to one partner.
#[derive(Debug)]
struct ConnectionFailures {
    count: u32,
    latest_at: Instant,
}

#[derive(Debug)]
struct IdleLink {
    link: Link,
    released_at: Instant,
}

impl IdleLink {
    fn has_target(&self, agent: AgentId, priority: Priority) -> bool {
        self.link.peer_agent == agent && self.link.priority == priority
    }

    fn is_usable(&mut self) -> bool {
        self.released_at.elapsed() < MAX_IDLE_AGE && self.link.frames.is_reusable()
    }
}

#[derive(Debug, Default)]
struct PoolState {
    /// Oldest first.
    idle_links: VecDeque<IdleLink>,
    connecting_partners: HashSet<AgentId>,
    failures: HashMap<AgentId, ConnectionFailures>,
}

/// Opens links to other agents. Clones share the idle links.
#[derive(Debug, Clone)]
pub struct LinkPool {
    tls: TlsIdentity,
    local_agent: AgentId,
    state: Arc<Mutex<PoolState>>,
}

impl LinkPool {
    /// Creates an empty pool for `local_agent`.
    pub fn new(tls: &TlsIdentity, local_agent: AgentId) -> Self {
        Self { tls: tls.clone(), local_agent, state: Arc::default() }
    }

    /// Returns an idle link to the agent of `host`, or a new one. It fails within 3 s if the host is
    /// silent, and at once if another agent has taken its address.
    pub async fn open_link(
        &self,
        host: &HostIdentity,
        priority: Priority,
    ) -> Result<Link, LinkError> {
        match self.take_idle_link(host.agent, priority) {
            Some(link) => Ok(link),
            // Boxed, because the state of a handshake would be most of the future of each caller.
            None => {
                Box::pin(handshake::connect_link(&self.tls, self.local_agent, host, priority)).await
            }
        }
    }

    /// Keeps `link` for reuse. The caller has completed its exchange, so that the other end waits
    /// for the first frame of the next one.
    pub fn release_link(&self, mut link: Link) {
        if !link.frames.is_reusable() {
            return;
        }
        let mut state = self.lock_state();
        state.failures.remove(&link.peer_agent);
        let idle_links = &mut state.idle_links;
        let similar_links =
            idle_links.iter().filter(|idle| idle.has_target(link.peer_agent, link.priority));
        if similar_links.count() == MAX_IDLE_LINKS_PER_AGENT {
            return;
        }
        if idle_links.len() == MAX_IDLE_LINK_COUNT {
            idle_links.pop_front();
        }
        idle_links.push_back(IdleLink { link, released_at: Instant::now() });
    }

    /// Closes the idle links to `agent`, which has failed.
    pub fn remove_links(&self, agent: AgentId) {
        self.lock_state().idle_links.retain(|idle| idle.link.peer_agent != agent);
    }

    /// Closes expired and broken idle links, and connects in the background to each of `partners`
    /// that has no idle seeding link. It is called periodically, within a tokio runtime.
    pub fn maintain_links(&self, partners: impl IntoIterator<Item = HostIdentity>) {
        let mut state = self.lock_state();
        state.idle_links.retain_mut(IdleLink::is_usable);
        state.failures.retain(|_, failures| failures.latest_at.elapsed() < FAILURE_LIFETIME);
        for host in partners {
            if state.idle_links.iter().any(|idle| idle.has_target(host.agent, Priority::Seeding))
                || !state.connecting_partners.insert(host.agent)
            {
                continue;
            }
            let pool = self.clone();
            tokio::spawn(async move {
                match pool.open_link(&host, Priority::Seeding).await {
                    Ok(link) => pool.release_link(link),
                    Err(error) => pool.record_failure(&host, &error),
                }
                pool.lock_state().connecting_partners.remove(&host.agent);
            });
        }
    }

    /// Returns the partners to which [`Self::maintain_links`] keeps failing to connect.
    pub fn list_failing_partners(&self) -> Vec<AgentId> {
        let state = self.lock_state();
        let failures = state.failures.iter().filter(|(_, it)| it.count >= MIN_FAILURE_COUNT);
        failures.map(|(agent, _)| *agent).collect()
    }

    fn record_failure(&self, host: &HostIdentity, error: &LinkError) {
        let mut state = self.lock_state();
        let count = state.failures.get(&host.agent).map_or(1, |it| it.count.saturating_add(1));
        state.failures.insert(host.agent, ConnectionFailures { count, latest_at: Instant::now() });
        drop(state);
        if count == MIN_FAILURE_COUNT {
            tracing::warn!(host = host.name, %error, "cannot open a link to a host whose heartbeats arrive");
        } else {
            tracing::debug!(host = host.name, %error, "connecting failed");
        }
    }

    /// Returns the number of idle links.
    pub fn get_idle_link_count(&self) -> usize {
        self.lock_state().idle_links.len()
    }

    fn take_idle_link(&self, agent: AgentId, priority: Priority) -> Option<Link> {
        let idle_links = &mut self.lock_state().idle_links;
        loop {
            let index = idle_links.iter().rposition(|idle| idle.has_target(agent, priority))?;
            let mut idle = idle_links.remove(index)?;
            if idle.is_usable() {
                return Some(idle.link);
            }
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, PoolState> {
        self.state.lock().expect("no code panics while it holds the pool lock")
    }
}
