//! The requests of the reconciler and of downloads to the copies on other hosts, and on this one.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Bytes;
use axum::http::Method;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use understudy_arbiter::Versioned;
use understudy_core::detector::PeerHealth;
use understudy_core::placement::HostSummary;
use understudy_core::quorum::get_commit_size;
use understudy_operator::api::{ErrorCode, HostState, MatchQuery};
use understudy_operator::client::format_match_path;
use understudy_operator::client::transport::{ApiRequest, decode_body};
use understudy_protocol::compatibility::predates_quorum;
use understudy_protocol::ids::{AgentId, Epoch, MatchId, Revision};
use understudy_protocol::records::{HostRecord, MatchRecord, ResultDigest};
use understudy_results::{
    Candidate, Cluster, Goal, HostError, Inventory, MAX_QUORUM, Order, Stream, StreamEnd, Survey,
    Task, list_holders, reconcile_copies,
};

use super::orders::{PartQuery, read_local_archive, read_local_stream, run_order};
use super::previous_release::{self};
use crate::api::ApiState;
use crate::api::error::{ApiResult, RequestError};
use crate::api::forward::SHORT_PROBE_TIMEOUT;
use crate::api::host_table::{AgentCondition, HostEntry, HostTable, is_previous_release};
use crate::results::Frames;

/// How long after the end unverified files wait for a member that has not begun its export.
const EXPORT_START_TIMEOUT: Duration = Duration::from_secs(3);

/// How long a host that has failed to take a copy is tried after the others.
const COPY_FAILURE_EXPIRY: Duration = Duration::from_secs(600);

/// Returns the registered hosts as the membership of this agent knows them. It sends no request.
fn list_known_hosts(state: &ApiState) -> HostTable {
    let convert_summary = |HostSummary { record, health, load, .. }| HostEntry {
        record: Versioned { value: record, revision: Revision(0) },
        condition: match health {
            PeerHealth::Failed => AgentCondition::Expired,
            _ => AgentCondition::Live,
        },
        load,
    };
    state.node.get_membership().list_hosts().into_iter().map(convert_summary).collect()
}

/// A silent host accepts copies only if `is_preferred` is set.
fn describe_candidate(entry: &HostEntry, is_preferred: bool) -> Candidate {
    let host = &entry.record.value;
    let worst_condition = if is_preferred { AgentCondition::Silent } else { AgentCondition::Live };
    Candidate {
        host: host.identity.clone(),
        is_degraded: entry.condition != AgentCondition::Live || host.fault.is_some(),
        accepts_copies: !is_previous_release(host) && entry.condition <= worst_condition,
        is_draining: host.is_draining,
        failed_at: None,
    }
}

/// Describes the result of [`list_known_hosts`].
pub(super) fn list_known_candidates(state: &ApiState) -> Vec<Candidate> {
    list_known_hosts(state).0.values().map(|entry| describe_candidate(entry, false)).collect()
}

/// The hosts of the cluster, for requests about one match.
pub(super) struct MatchHosts {
    pub state: Arc<ApiState>,
    pub match_id: MatchId,
    pub match_name: String,
    /// The agents of the members, while the match runs.
    pub member_agents: Vec<AgentId>,
    /// The agent of the recorded primary and its epoch, while the match runs.
    primary: Option<(AgentId, Epoch)>,
    /// The hosts that are preferred for a copy: the holders, and then those of the spares.
    preferred_hosts: Vec<String>,
    /// Whether a download depends on the list of hosts, which then must not omit one that has just registered.
    needs_current_hosts: bool,
    /// The hosts that have been looked up. One that is not registered has `None`.
    entries: Mutex<HashMap<String, Option<HostEntry>>>,
}

impl MatchHosts {
    pub fn new(state: Arc<ApiState>, match_id: MatchId, match_name: &str) -> Self {
        let (match_name, preferred_hosts) = (match_name.into(), Vec::new());
        Self {
            state,
            match_id,
            match_name,
            member_agents: Vec::new(),
            primary: None,
            preferred_hosts,
            needs_current_hosts: false,
            entries: Mutex::default(),
        }
    }

    /// Runs the reconciler once for `record`.
    pub async fn survey_match(
        state: &Arc<ApiState>,
        record: &MatchRecord,
        spare_hosts: Vec<String>,
        goal: Goal<'_>,
    ) -> (Self, Survey) {
        let mut hosts = Self::new(state.clone(), record.descriptor.id, &record.descriptor.name);
        hosts.preferred_hosts = list_holders(record).chain(&spare_hosts).cloned().collect();
        hosts.needs_current_hosts =
            matches!(goal, Goal::ServeFiles | Goal::ServeStream(.., StreamEnd::Required))
                || (matches!(goal, Goal::ServeStream(..)) && record.end.is_some());
        let members = record.list_members().filter(|_| record.end.is_none());
        hosts.member_agents = members.map(|member| member.host.agent).collect();
        hosts.primary = record.end.is_none().then_some((record.primary.host.agent, record.epoch));
        // A request to a silent host takes a second to fail.
        let entries = join_all(list_holders(record).map(|name| hosts.find_entry(name))).await;
        let is_silent = |entry: &ApiResult<_>| {
            matches!(entry, Ok(Some(HostEntry { condition: AgentCondition::Silent, .. })))
        };
        let holders = list_holders(record).zip(&entries).filter(|(_, entry)| !is_silent(entry));
        let mut first_hosts: Vec<_> = holders.map(|(name, _)| name.clone()).collect();
        if state.node.get_results().store.find_copy(hosts.match_id).is_some() {
            first_hosts.insert(0, state.host_name.clone());
        }
        let quorum = get_commit_size(record.list_members().count());
        // The time in the record is by the clock of another host.
        let is_end_recent =
            record.end.is_some() && state.expiry.observe_end(hosts.match_id) < EXPORT_START_TIMEOUT;
        let task = Task { record, goal, quorum, is_end_recent, first_hosts, spare_hosts };
        let survey = reconcile_copies(&hosts, task).await;
        (hosts, survey)
    }

    async fn find_entry(&self, name: &str) -> ApiResult<Option<HostEntry>> {
        if let Some(entry) = self.entries.lock().get(name) {
            return Ok(entry.clone());
        }
        let entry = match self.state.find_heard_host(name) {
            Some(entry) => Some(entry),
            None => self.state.find_host(name).await?,
        };
        self.entries.lock().insert(name.into(), entry.clone());
        Ok(entry)
    }

    /// Returns all hosts. Repairs can concern every match of a rack at once, so they ask the arbiter only if so few
    /// hosts are known to be up that the quorum may have to shrink.
    async fn list_hosts(&self) -> ApiResult<HostTable> {
        let table = list_known_hosts(&self.state);
        let targets = table.0.values().filter(|entry| {
            entry.get_state() == HostState::Up && !is_previous_release(&entry.record.value)
        });
        match self.needs_current_hosts || targets.count() < MAX_QUORUM {
            true => self.state.read_all_hosts().await,
            false => Ok(table),
        }
    }

    fn record_copy_result(&self, host: &str, is_success: bool) {
        let mut times = self.state.node.get_results().copy_failure_times.lock();
        times.retain(|name, time| name != host && time.elapsed() < COPY_FAILURE_EXPIRY);
        times.extend((!is_success).then(|| (host.to_owned(), Instant::now())));
    }

    /// Returns the host `name` if it may answer, or `None` if it is this host.
    pub async fn find_remote_host(&self, name: &str) -> ApiResult<Option<HostRecord>> {
        if name == self.state.host_name {
            return Ok(None);
        }
        match self.find_entry(name).await? {
            None => {
                Err(RequestError::new(ErrorCode::NotFound, format!("host {name} does not exist")))
            }
            Some(entry) if entry.condition > AgentCondition::Silent => {
                Err(RequestError::new(ErrorCode::HostUnavailable, format!("host {name} is down")))
            }
            Some(entry) => Ok(Some(entry.record.value)),
        }
    }

    /// Returns the host `name` if it may answer, and is not this host.
    pub async fn find_other_host(&self, name: &str) -> ApiResult<HostRecord> {
        let host = self.find_remote_host(name).await?;
        host.ok_or_else(|| RequestError::reject_request(format!("{name} is this host")))
    }

    pub fn create_request(&self, method: Method, suffix: &str) -> ApiResult<ApiRequest> {
        Ok(ApiRequest::new(method, format_match_path(&self.match_name, suffix)?))
    }

    pub fn create_query(&self) -> MatchQuery {
        MatchQuery { id: Some(self.match_id.to_string()) }
    }

    fn create_part_request(
        &self,
        suffix: &str,
        range: Range<u64>,
        hash: Option<&String>,
    ) -> ApiResult<ApiRequest> {
        let query = PartQuery {
            id: self.match_id,
            start: range.start,
            end: range.end,
            hash: hash.cloned(),
        };
        Ok(self.create_request(Method::GET, &format!("/results/{suffix}"))?.set_query(&query))
    }

    async fn exchange_order(&self, name: &str, order: &Order) -> ApiResult<Inventory> {
        match self.find_remote_host(name).await? {
            // The order may fetch through these methods.
            None => Ok(Box::pin(run_order(self, order)).await),
            Some(host) if is_previous_release(&host) => {
                previous_release::read_inventory(self, &host, order).await
            }
            Some(host) => {
                let request = self.create_request(Method::POST, "/results")?;
                let request = request.set_query(&self.create_query()).set_body(order);
                let response =
                    self.state.forward_request(&host, request, SHORT_PROBE_TIMEOUT).await?;
                let mut inventory: Inventory = decode_body(response.body())?;
                // Such an agent does not report its role.
                if predates_quorum(&host.compatibility_class) && inventory.has_member {
                    let primary = self.primary.filter(|(agent, _)| *agent == host.identity.agent);
                    inventory.primary_epoch = primary.map(|(_, epoch)| epoch);
                }
                Ok(inventory)
            }
        }
    }

    /// Returns verified bytes of `stream` on the host `name`, from the start of `range` on. It fails if there are none.
    pub async fn read_stream(
        &self,
        name: &str,
        stream: Stream,
        range: Range<u64>,
    ) -> ApiResult<Bytes> {
        let mut bytes = match self.find_remote_host(name).await? {
            None => read_local_stream(&self.state, self.match_id, stream, range.clone()).await?,
            Some(host) if is_previous_release(&host) => {
                previous_release::read_chunk(self, &host, stream, range.start, false).await?.bytes
            }
            Some(host) => {
                let request =
                    self.create_part_request(stream.get_file_name(), range.clone(), None)?;
                self.state.forward_request(&host, request, SHORT_PROBE_TIMEOUT).await?.into_body()
            }
        };
        bytes.truncate((range.end - range.start) as usize);
        match bytes.is_empty() {
            true => Err(RequestError::new(
                ErrorCode::NotFound,
                format!("host {name} has not stored them"),
            )),
            false => Ok(bytes),
        }
    }

    /// Returns verified bytes of the archive with `digest` on the disk of the host `name`, from `offset` on.
    pub async fn read_archive(
        &self,
        name: &str,
        digest: &ResultDigest,
        offset: u64,
    ) -> ApiResult<Bytes> {
        let Some(host) = self.find_remote_host(name).await? else {
            return read_local_archive(&self.state, self.match_id, digest.clone(), offset).await;
        };
        let request =
            self.create_part_request("files", offset..digest.length, Some(&digest.hash))?;
        Ok(self.state.forward_request(&host, request, SHORT_PROBE_TIMEOUT).await?.into_body())
    }

    /// Returns the archive with `digest` from a match process on the host `name`. The caller verifies it.
    pub async fn repeat_export(&self, name: &str, digest: &ResultDigest) -> ApiResult<Frames> {
        let Some(host) = self.find_remote_host(name).await? else {
            return Ok(self
                .state
                .node
                .get_results()
                .exports
                .repeat_export(self.match_id, digest)
                .await?);
        };
        let request = self.create_part_request("export", 0..digest.length, Some(&digest.hash))?;
        let body = self.state.forward_download(&host, request).await?.into_body();
        Ok(body.into_data_stream().err_into().boxed())
    }
}

impl Cluster for MatchHosts {
    async fn send_order(&self, host: &str, order: &Order) -> Result<Inventory, HostError> {
        let result = self.exchange_order(host, order).await;
        if order.has_work() {
            self.record_copy_result(host, result.as_ref().is_ok_and(|it| it.has_synced(order)));
        }
        result.map_err(|error| HostError {
            is_permanent: matches!(self.entries.lock().get(host), Some(None)),
            message: error.0.message,
        })
    }

    async fn list_candidates(&self) -> Result<Vec<Candidate>, String> {
        let table = self.list_hosts().await.map_err(|error| error.0.message)?;
        let find_rank = |name: &String| self.preferred_hosts.iter().position(|it| it == name);
        let mut entries: Vec<_> = table.0.iter().collect();
        // The hash makes all agents choose the same hosts for a match, and different ones for different matches.
        entries.sort_by_cached_key(|(name, entry)| {
            let host = &entry.record.value;
            let hash = foldhash::quality::FixedState::default().hash_one((self.match_id, name));
            let rank = find_rank(name).unwrap_or(usize::MAX);
            (rank, host.is_cordoned, hash)
        });
        let failure_times = self.state.node.get_results().copy_failure_times.lock().clone();
        let candidates = entries.iter().map(|(name, entry)| Candidate {
            failed_at: failure_times.get(*name).copied(),
            ..describe_candidate(entry, find_rank(name).is_some())
        });
        let candidates = candidates.collect();
        let mut known_entries = self.entries.lock();
        for (name, entry) in table.0 {
            // An entry without a revision may be older than that of a look-up.
            if entry.record.revision != Revision(0) || !known_entries.contains_key(&name) {
                known_entries.insert(name, Some(entry));
            }
        }
        Ok(candidates)
    }
}
