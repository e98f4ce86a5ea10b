//! When and why a match has left the state `protected`.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use foldhash::HashMap;
use understudy_operator::api::{MatchState, RecentMatch};
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::{MatchEnd, MatchOutcome, MatchRecord, Member};

use super::ApiState;
use super::host_table::{AgentCondition, HostTable};
use super::summary::derive_state;
use crate::clock::read_host_time;

/// Says what has become of the host of each member. A running host is omitted unless `is_lost`.
pub(super) fn describe_members(record: &MatchRecord, hosts: &HostTable, is_lost: bool) -> String {
    let describe_member = |(role, Member { host, .. }): (_, &Member)| {
        let condition = match hosts.get_condition(host) {
            AgentCondition::Live => is_lost.then_some("cannot continue the match")?,
            AgentCondition::Silent | AgentCondition::Expired => "stopped responding",
            AgentCondition::Replaced if hosts.0.contains_key(&host.name) => "was restarted",
            AgentCondition::Replaced => "was removed",
        };
        Some(format!("host {} ({role}) {condition}", host.name))
    };
    let members =
        ["primary", "backup", "spare", "second spare"].into_iter().zip(record.list_members());
    members.filter_map(describe_member).collect::<Vec<_>>().join(", and ")
}

/// When this agent last heard each failed agent, or first missed its liveness record.
pub(super) struct FailureTimes(HashMap<AgentId, SystemTime>);

impl ApiState {
    pub(super) fn list_failure_times(&self, hosts: &HostTable) -> FailureTimes {
        let (now, host_time) = (SystemTime::now(), read_host_time());
        let failed_hosts = hosts.0.values().filter(|host| host.condition != AgentCondition::Live);
        let times = failed_hosts.filter_map(|host| {
            let agent = host.record.value.identity.agent;
            let time = now - (host_time - self.node.get_membership().find_failure_time(agent)?);
            // Whole seconds are the same in each conversion between the clocks.
            let seconds = time.duration_since(UNIX_EPOCH).ok()?.as_secs();
            Some((agent, UNIX_EPOCH + Duration::from_secs(seconds)))
        });
        FailureTimes(times.collect())
    }
}

impl FailureTimes {
    /// Returns `None` for a protected match.
    pub(super) fn describe_change(
        &self,
        record: &MatchRecord,
        hosts: &HostTable,
    ) -> Option<RecentMatch> {
        let reason = match &record.end {
            Some(MatchEnd { outcome: MatchOutcome::Ended(status), .. }) => status.to_string(),
            Some(MatchEnd { loss_reason: Some(reason), .. }) => reason.clone(),
            Some(_) => describe_members(record, hosts, true),
            None if record.is_unverified => {
                "the arbiter has lost data, and no primary has confirmed this record since".into()
            }
            None if derive_state(record, hosts) == MatchState::Protected => return None,
            None => describe_members(record, hosts, false),
        };
        let find_time = |member: &Member| self.0.get(&member.host.agent).copied();
        let failed_at = record.list_members().filter_map(find_time).max();
        let changed_at = record.end.as_ref().map(|end| end.ended_at.into()).or(failed_at);
        let name = record.descriptor.name.clone();
        let members = record.list_members().map(|member| member.host.name.clone()).collect();
        Some(RecentMatch { name, changed_at, reason, members })
    }
}
