//! What the arbiter and the local failure detector know about hosts.

use std::collections::BTreeMap;
use std::time::Instant;

use foldhash::HashMap;
use futures_util::future::try_join_all;
use understudy_arbiter::{ListOptions, Versioned};
use understudy_core::detector::PeerHealth;
use understudy_core::placement::is_saturated;
use understudy_operator::api::{ErrorCode, HostCpu, HostInfo, HostState};
use understudy_protocol::compatibility;
use understudy_protocol::ids::Revision;
use understudy_protocol::records::{
    HostIdentity, HostLiveness, HostLoad, HostRecord, MatchRecord, MatchStatus,
};

use super::error::{ApiResult, RequestError};
use super::{ApiState, PAUSE_TIMEOUT, POLL_INTERVAL};

/// The condition of one run of an agent, from best to worst.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum AgentCondition {
    /// Nothing suggests that the agent has failed.
    Live,
    /// The heartbeats of the agent do not reach this host, but its liveness record still exists.
    Silent,
    /// The liveness record of the agent has expired, and it does not answer. A paused agent can still return.
    Expired,
    /// The host has been restarted or removed, so the agent never returns.
    Replaced,
}

/// The latest run of the agent of a host.
#[derive(Debug, Clone)]
pub(super) struct HostEntry {
    pub(super) record: Versioned<HostRecord>,
    pub(super) condition: AgentCondition,
    pub(super) load: HostLoad,
}

impl HostEntry {
    pub(super) fn get_state(&self) -> HostState {
        match &self.record.value {
            _ if self.condition != AgentCondition::Live => HostState::Down,
            HostRecord { fault: Some(_), .. } => HostState::Unusable,
            HostRecord { is_cordoned: true, .. } => HostState::Cordoned,
            _ => HostState::Up,
        }
    }

    pub(super) fn describe_host(&self) -> HostInfo {
        let (record, cpu) = (&self.record.value, self.load.cpu);
        HostInfo {
            name: record.identity.name.clone(),
            rack: record.identity.rack.clone(),
            zone: record.identity.zone.clone(),
            state: self.get_state(),
            fault: record.fault.clone().filter(|_| self.condition == AgentCondition::Live),
            agent_id: record.identity.agent.to_string(),
            primary_count: self.load.primary_count,
            backup_count: self.load.backup_count,
            spare_count: self.load.spare_count,
            replica_capacity: record.replica_capacity,
            memory_reserved_bytes: self.load.memory_bytes,
            memory_capacity_bytes: record.memory_capacity_bytes,
            cpu: (cpu.is_known() && self.condition == AgentCondition::Live).then(|| HostCpu {
                capacity_millicores: cpu.capacity_millicores,
                used_millicores: cpu.get_used_millicores(),
                unavailable_millicores: cpu.unavailable_millicores,
                busiest_shard_millicores: cpu.busiest_shard_millicores,
                is_saturated: is_saturated(cpu),
            }),
            compatibility_class: record.compatibility_class.clone(),
            api_address: record.api_address,
            peer_address: record.identity.peer_address,
            player_address: record.identity.player_address,
        }
    }
}

/// Hosts by name.
///
/// A table must be read after the match records that it is compared with. An agent registers before
/// it becomes a member, so another agent under the name of a member is then a later one.
#[derive(Debug, Clone, Default)]
pub(super) struct HostTable(pub(super) HashMap<String, HostEntry>);

impl HostTable {
    pub(super) fn get_condition(&self, identity: &HostIdentity) -> AgentCondition {
        match self.0.get(&identity.name) {
            Some(entry) if entry.record.value.identity.agent == identity.agent => entry.condition,
            _ => AgentCondition::Replaced,
        }
    }

    pub(super) fn can_hold_spare(&self, name: &str) -> bool {
        self.0.get(name).is_some_and(|entry| {
            entry.condition == AgentCondition::Live && !entry.record.value.is_draining
        })
    }
}

impl FromIterator<HostEntry> for HostTable {
    fn from_iter<I: IntoIterator<Item = HostEntry>>(entries: I) -> Self {
        let add_key = |entry: HostEntry| (entry.record.value.identity.name.clone(), entry);
        Self(entries.into_iter().map(add_key).collect())
    }
}

/// Fails unless replicas on the two hosts may be paired.
pub(super) fn require_same_class(first: &HostRecord, second: &HostRecord) -> ApiResult<()> {
    if first.compatibility_class == second.compatibility_class {
        return Ok(());
    }
    let [first, second] = [first, second]
        .map(|host| format!("host {} has {}", host.identity.name, host.compatibility_class));
    let message = format!("the compatibility classes differ: {first}, and {second}");
    Err(RequestError::new(ErrorCode::Conflict, message))
}

impl ApiState {
    pub(super) async fn read_all_hosts(&self) -> ApiResult<HostTable> {
        Ok(self.read_versioned_hosts().await?.value)
    }

    /// Returns all hosts, and the revision of the arbiter up to which the table reflects every write.
    pub(super) async fn read_versioned_hosts(&self) -> ApiResult<Versioned<HostTable>> {
        let (records, liveness) = tokio::try_join!(
            self.arbiter.list_records::<HostRecord>(ListOptions::default()),
            self.arbiter.list_records::<HostLiveness>(ListOptions::default()),
        )?;
        let revision = records.revision.min(liveness.revision);
        let mut liveness: BTreeMap<_, _> = liveness.records.into_iter().collect();
        let mut entries: Vec<_> = (records.records.into_iter())
            .map(|(name, record)| self.create_entry(record, liveness.remove(&name)))
            .collect();
        self.verify_expiries(&mut entries).await;
        Ok(Versioned { value: entries.into_iter().collect(), revision })
    }

    /// Returns the hosts of the members and of the spares. It calls the arbiter only if heartbeats do
    /// not show that all of them run.
    pub(super) async fn read_match_hosts(
        &self,
        record: &MatchRecord,
        status: Option<&MatchStatus>,
    ) -> ApiResult<HostTable> {
        let spare_names = status.into_iter().flat_map(MatchStatus::list_spare_hosts);
        let names: Vec<_> =
            record.list_members().map(|member| &member.host.name).chain(spare_names).collect();
        let heard_hosts: Option<HostTable> =
            names.iter().map(|name| self.find_heard_host(name)).collect();
        let has_members = |hosts: &HostTable| {
            record
                .list_members()
                .all(|member| hosts.get_condition(&member.host) == AgentCondition::Live)
        };
        if let Some(hosts) = heard_hosts.filter(has_members) {
            return Ok(hosts);
        }
        let entries = try_join_all(names.into_iter().map(|name| self.find_host(name))).await?;
        Ok(entries.into_iter().flatten().collect())
    }

    /// Returns the host `name` if heartbeats show that it runs. The entry has no revision.
    pub(super) fn find_heard_host(&self, name: &str) -> Option<HostEntry> {
        let value = self.node.get_membership().find_heard_host(name)?;
        let record = Versioned { value, revision: Revision(0) };
        Some(HostEntry { record, condition: AgentCondition::Live, load: HostLoad::default() })
    }

    /// Returns the host `name`. It is an error if it is not registered.
    pub(super) async fn read_host(&self, name: &str) -> ApiResult<HostEntry> {
        self.find_host(name).await?.ok_or_else(|| {
            RequestError::new(ErrorCode::NotFound, format!("host {name} does not exist"))
        })
    }

    /// Returns the host `name`. It is an error if it does not accept replicas.
    pub(super) async fn read_schedulable_host(&self, name: &str) -> ApiResult<HostRecord> {
        let started_at = Instant::now();
        let mut entry = self.read_host(name).await?;
        while entry.condition == AgentCondition::Silent && started_at.elapsed() < PAUSE_TIMEOUT {
            tokio::time::sleep(POLL_INTERVAL).await;
            entry = self.read_host(name).await?;
        }
        let code = match entry.get_state() {
            HostState::Up => return Ok(entry.record.value),
            HostState::Cordoned => ErrorCode::Conflict,
            HostState::Unusable | HostState::Down => ErrorCode::HostUnavailable,
        };
        let HostInfo { state, fault, .. } = entry.describe_host();
        let reason = fault.map(|fault| format!(": {fault}")).unwrap_or_default();
        Err(RequestError::new(code, format!("host {name} is {state}{reason}")))
    }

    pub(super) async fn find_host(&self, name: &str) -> ApiResult<Option<HostEntry>> {
        let (record, liveness) =
            tokio::try_join!(self.arbiter.get_record(name), self.arbiter.get_record(name))?;
        let mut entry = record.map(|record| self.create_entry(record, liveness));
        self.verify_expiries(entry.as_mut_slice()).await;
        Ok(entry)
    }

    fn create_entry(
        &self,
        record: Versioned<HostRecord>,
        liveness: Option<Versioned<HostLiveness>>,
    ) -> HostEntry {
        let membership = self.node.get_membership();
        let agent = record.value.identity.agent;
        let liveness = liveness.map(|it| it.value).filter(|liveness| liveness.agent == agent);
        let is_failed = membership.get_health(agent) == PeerHealth::Failed;
        // Liveness records also expire during an outage of the arbiter; heartbeats do not.
        let is_heard = !is_failed && membership.get_last_received_at(agent).is_some();
        let is_local = agent == membership.get_local_record().identity.agent;
        let condition = match &liveness {
            _ if is_local || is_heard => AgentCondition::Live,
            None => AgentCondition::Expired,
            Some(_) if is_failed => AgentCondition::Silent,
            Some(_) => AgentCondition::Live,
        };
        let load = liveness.filter(|_| condition == AgentCondition::Live).map(|it| it.load);
        HostEntry { record, condition, load: load.unwrap_or_default() }
    }
}

pub(super) fn is_previous_release(host: &HostRecord) -> bool {
    compatibility::is_previous_release(&host.compatibility_class)
}
