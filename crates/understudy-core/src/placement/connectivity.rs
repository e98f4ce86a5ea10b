//! Hosts whose heartbeats arrive, but which cannot reach the arbiter or accept no link.

use std::collections::BTreeMap;

use understudy_protocol::ids::AgentId;
use understudy_protocol::records::HostLoad;
use understudy_protocol::time::HostTime;

use super::host::Host;
use super::{EXPIRY_CONFIRMATION_DELAY, Placement};

fn is_isolation_confirmed(host: &Host, scanned_at: HostTime) -> bool {
    host.isolation_suspected_at.is_some_and(|time| scanned_at - time > EXPIRY_CONFIRMATION_DELAY)
}

impl Placement {
    /// Marks the hosts that are heard, but are not among the `loads` of the latest scan of liveness records.
    ///
    /// etcd can revoke the records of many running agents at once. One scan therefore suffices only
    /// for a single host, or for up to a third of those that are heard.
    pub(super) fn update_isolation(&mut self, loads: &BTreeMap<AgentId, HostLoad>) {
        // Without the local record, the arbiter may be refusing the writes of all hosts.
        let has_local_record = loads.contains_key(&self.local_agent);
        let (mut heard_count, mut suspected_count) = (0, 0);
        for (agent, host) in &mut self.hosts {
            if loads.contains_key(agent) || !has_local_record {
                host.isolation_suspected_at = None;
            } else if host.is_heard() {
                host.isolation_suspected_at.get_or_insert(self.scanned_at);
                suspected_count += 1;
            }
            heard_count += usize::from(host.is_heard());
        }
        let is_one_scan_sufficient = suspected_count <= (heard_count / 3).max(1);
        for host in self.hosts.values_mut() {
            let is_confirmed = is_isolation_confirmed(host, self.scanned_at);
            host.is_isolated =
                is_confirmed || (is_one_scan_sufficient && host.isolation_suspected_at.is_some());
            self.needs_confirmation_scan |= host.is_isolated && !is_confirmed;
        }
    }

    /// Returns the watched agents that run, but whose liveness record was missing in scans that are
    /// further apart than its renewal takes.
    pub fn list_isolated_agents(&self) -> impl Iterator<Item = AgentId> {
        let hosts = self.observed_agents.iter().filter_map(|agent| self.hosts.get(agent));
        hosts.filter(|host| is_isolation_confirmed(host, self.scanned_at)).map(Host::get_agent)
    }

    /// Replaces the set of `agents` to which this host cannot open a link. It is ignored if it has
    /// every partner that is heard, since the fault is then probably on this host.
    pub fn set_failing_links(&mut self, agents: &[AgentId]) {
        let has_working_link = (self.list_partner_hosts())
            .any(|host| host.is_heard() && !agents.contains(&host.get_agent()));
        for (agent, host) in &mut self.hosts {
            host.has_failing_link = has_working_link && agents.contains(agent);
        }
    }
}
