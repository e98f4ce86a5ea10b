//! Hosts whose heartbeats arrive, but which cannot reach the arbiter or accept no link.

use std::collections::BTreeMap;

use understudy_protocol::ids::AgentId;
use understudy_protocol::records::HostLoad;
use understudy_protocol::time::HostTime;

use super::host::Host;
use super::{EXPIRY_CONFIRMATION_DELAY, Placement};
use crate::detector::PeerHealth;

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

    /// Marks the watched hosts, and this one, that have lost a shard which answers another of them.
    pub(super) fn update_lost_shards(&mut self) {
        let accesses = self.observed_agents.iter().filter_map(|&agent| {
            let report =
                self.hosts.get(&agent)?.report.filter(|it| it.health != PeerHealth::Failed)?;
            Some((agent, report.status?.shard_access))
        });
        let (host_count, stable_mask) = (accesses.clone())
            .fold((0, 0), |(count, mask), (_, access)| (count + 1, mask | access.stable_mask));
        let losses: Vec<_> = accesses
            .map(|(agent, access)| (agent, access.lost_mask & stable_mask))
            .filter(|&(_, mask)| mask != 0)
            .collect();
        // Such hosts still serve the other shards, whose matches would overload a minority.
        let is_avoided = losses.len() * 2 <= host_count;
        for (agent, mask) in losses {
            let Some(host) = self.hosts.get_mut(&agent) else { continue };
            (host.lost_shard_mask, host.is_avoided_for_shards) = (mask, is_avoided);
        }
    }

    /// Returns this agent and the watched ones if they run but cannot claim an epoch, each with the mask of
    /// the shards concerned. That is all shards if its liveness record was missing in scans that are further
    /// apart than its renewal takes.
    pub fn list_isolated_agents(&self) -> impl Iterator<Item = (AgentId, u16)> {
        let hosts = self.observed_agents.iter().filter_map(|agent| self.hosts.get(agent));
        hosts
            .map(|host| match is_isolation_confirmed(host, self.scanned_at) {
                true => (host.get_agent(), u16::MAX),
                false => (host.get_agent(), host.lost_shard_mask),
            })
            .filter(|&(_, mask)| mask != 0)
    }

    /// Returns whether heartbeats pass in both directions between this host and a partner.
    pub fn hears_partner(&self) -> bool {
        self.list_partner_hosts().any(Host::is_heard)
    }

    /// Returns whether a partner has a liveness record, whether or not its heartbeats arrive.
    pub fn has_live_partner(&self) -> bool {
        self.list_partner_hosts().any(Host::has_liveness)
    }

    /// Replaces the set of `agents` to which this host cannot open a link. If it has every partner
    /// that is heard, the fault is probably on this host, which is then marked instead.
    pub fn set_failing_links(&mut self, agents: &[AgentId]) {
        let has_working_link = (self.list_partner_hosts())
            .any(|host| host.is_heard() && !agents.contains(&host.get_agent()));
        for (agent, host) in &mut self.hosts {
            host.has_failing_link = match has_working_link {
                true => agents.contains(agent),
                false => *agent == self.local_agent && !agents.is_empty(),
            };
        }
    }
}
