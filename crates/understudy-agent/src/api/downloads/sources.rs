//! The hosts that may have a copy of the results of a match, and the search for one that has a part.

use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::http::Method;
use futures_util::future::join_all;
use understudy_core::replica::ArtifactKind;
use understudy_operator::api::{ErrorCode, MatchState};
use understudy_operator::client::format_match_path;
use understudy_operator::client::transport::ApiRequest;
use understudy_protocol::compatibility::is_second_release_or_earlier;
use understudy_protocol::records::{
    HostRecord, MatchRecord, MatchStatus, Member, ReconfigurationReport,
};

use super::archives::open_local_archive;
use super::chunks::{Chunk, ChunkRequest, NO_MEMBER_REASON, read_local_chunk, read_remote_chunk};
use crate::api::ApiState;
use crate::api::error::{ApiResult, RequestError};
use crate::api::host_table::AgentCondition;
use crate::api::records::MatchView;
use crate::match_history::HistoryArchive;

/// Returns the hosts that are expected to have all results. Files outlive a restart of the agent, so
/// hosts are identified by name.
pub(crate) fn list_holders(record: &MatchRecord) -> impl Iterator<Item = &String> {
    let copy_hosts = record.end.iter().flat_map(|end| end.copy_hosts.iter().rev());
    [&record.primary.host.name, &record.backup.host.name].into_iter().chain(copy_hosts)
}

/// Returns whether the host `name` can tell how long the results are. While the match runs, a
/// restarted host has them only up to its failure.
pub(super) fn is_holder(view: &MatchView, name: &str) -> bool {
    let record = view.get_record();
    let is_member = |member: &Member| {
        member.host.name == name
            && view.hosts.get_condition(&member.host) != AgentCondition::Replaced
    };
    match view.require_running() {
        Ok(()) => is_member(&record.primary) || is_member(&record.backup),
        Err(_) => list_holders(record).any(|holder| holder == name),
    }
}

/// Returns the hosts that `reports` name, newest first.
fn list_reported_hosts(reports: &[ReconfigurationReport]) -> impl Iterator<Item = &String> {
    reports.iter().rev().flat_map(|report| {
        [&report.primary_host, &report.backup_host].into_iter().chain(&report.replaced_host)
    })
}

fn add_host_names<'a>(host_names: &mut Vec<String>, names: impl Iterator<Item = &'a String>) {
    for name in names {
        if !host_names.contains(name) {
            host_names.push(name.clone());
        }
    }
}

/// The reasons why the holders that were asked did not deliver.
#[derive(Default)]
struct Failures {
    reasons: Vec<String>,
    /// Whether a later request may succeed.
    is_transient: bool,
}

impl Failures {
    fn create_error(&self, problem: &str) -> RequestError {
        let code = if self.is_transient { ErrorCode::HostUnavailable } else { ErrorCode::NotFound };
        RequestError::new(code, format!("{problem}: {}", self.reasons.join("; ")))
    }
}

pub(super) struct Sources {
    state: Arc<ApiState>,
    view: MatchView,
    /// In the order in which they are asked.
    host_names: Vec<String>,
    /// If present, only a failure of this host is a reason to try again later.
    required_host: Option<String>,
    /// Whether `host_names` includes the former members that only the history archive names.
    has_archived_hosts: bool,
}

impl Sources {
    pub fn new(state: Arc<ApiState>, view: MatchView) -> Self {
        let status = view.stored.status.as_ref();
        let other_hosts = status.into_iter().flat_map(|status| {
            let former_members = list_reported_hosts(&status.history);
            status.list_spare_hosts().chain(former_members).chain(&status.former_spare_hosts)
        });
        let mut host_names = Vec::new();
        add_host_names(&mut host_names, list_holders(view.get_record()).chain(other_hosts));
        let is_silent = |name: &String| {
            view.hosts.0.get(name).is_some_and(|host| host.condition == AgentCondition::Silent)
        };
        host_names.sort_by_key(|name| (!is_holder(&view, name), is_silent(name)));
        Self { state, view, host_names, required_host: None, has_archived_hosts: false }
    }

    /// Adds the former members that the status no longer names. Returns whether any is new.
    async fn add_archived_hosts(&mut self) -> ApiResult<bool> {
        let (descriptor, host_count) = (&self.view.get_record().descriptor, self.host_names.len());
        if !self.has_archived_hosts {
            let archive = self.state.arbiter.get_record::<HistoryArchive>(&descriptor.name).await?;
            if let Some(archive) = archive.filter(|archive| archive.value.id == descriptor.id) {
                add_host_names(&mut self.host_names, list_reported_hosts(&archive.value.reports));
            }
            self.has_archived_hosts = true;
        }
        Ok(self.host_names.len() > host_count)
    }

    /// Makes bytes count as missing for good unless `required_host` may have them.
    pub fn require_host(self, required_host: Option<String>) -> Self {
        Self { required_host, ..self }
    }

    pub fn retain_hosts(mut self, is_retained: impl Fn(&String) -> bool) -> Self {
        self.host_names.retain(is_retained);
        self
    }

    /// Returns the length of the longest available copy if the match is lost, and otherwise 0.
    pub async fn find_longest_length(&mut self, kind: ArtifactKind) -> ApiResult<u64> {
        if self.view.get_state() != MatchState::Lost {
            return Ok(0);
        }
        self.add_archived_hosts().await?;
        let request = ChunkRequest { kind, offset: u64::MAX, should_wait: false };
        let chunks =
            join_all(self.host_names.iter().map(|name| self.read_chunk(name, request))).await;
        let chunks = chunks.into_iter().flatten().filter(|chunk| !chunk.is_length_unknown);
        Ok(chunks.map(|chunk| chunk.length).max().unwrap_or(0))
    }

    /// Returns the length of the artifact, if the record of the match has it.
    pub fn get_final_length(&self, kind: ArtifactKind) -> Option<u64> {
        Some(self.view.get_record().end.as_ref()?.artifact_lengths?[kind as usize])
    }

    fn add_failure(&self, failures: &mut Failures, host_name: &str, error: RequestError) {
        let is_required = self.required_host.as_ref().is_none_or(|name| name == host_name);
        failures.is_transient |= is_required && !error.has_code(ErrorCode::NotFound);
        failures.reasons.push(error.0.message);
    }

    /// Returns the host `name` if it may answer, or `None` if it is this host.
    async fn find_remote_host(&self, name: &str) -> ApiResult<Option<HostRecord>> {
        if name == self.state.host_name {
            return Ok(None);
        }
        let host = match self.view.hosts.0.get(name) {
            Some(host) => host.clone(),
            None => self.state.read_host(name).await?,
        };
        if host.condition > AgentCondition::Silent {
            let message = format!("host {name} is down");
            return Err(RequestError::new(ErrorCode::HostUnavailable, message));
        }
        Ok(Some(host.record.value))
    }

    async fn read_chunk(&self, name: &str, request: ChunkRequest) -> ApiResult<Chunk> {
        match self.find_remote_host(name).await? {
            Some(host) => read_remote_chunk(&self.state, &self.view, &host, request).await,
            None => read_local_chunk(&self.state, &self.view, request).await,
        }
    }

    /// Returns the bytes at the offset of `request`, which are empty only at the end of the artifact.
    pub async fn read_bytes(&mut self, request: ChunkRequest) -> ApiResult<Chunk> {
        self.search_bytes(request).await.map_err(|(error, _)| error)
    }

    /// Does the same. An error comes with the end of the gap, if no holder will ever have the bytes.
    pub async fn search_bytes(
        &mut self,
        request: ChunkRequest,
    ) -> Result<Chunk, (RequestError, Option<u64>)> {
        let result = self.search_known_hosts(request).await;
        let is_lost = self.view.get_state() == MatchState::Lost;
        let is_final = result.as_ref().is_ok_and(|chunk| !is_lost || !chunk.bytes.is_empty());
        if !is_final && self.add_archived_hosts().await.map_err(|error| (error, None))? {
            return self.search_known_hosts(request).await;
        }
        result
    }

    async fn search_known_hosts(
        &mut self,
        request: ChunkRequest,
    ) -> Result<Chunk, (RequestError, Option<u64>)> {
        let offset = request.offset;
        let create_end = |length| Chunk::new(Bytes::new(), length, offset);
        // The end of a lost match is unknown, so any host may have the longest copy. All of them store
        // only committed bytes.
        let is_lost = self.view.get_state() == MatchState::Lost;
        let mut length = self.get_final_length(request.kind);
        if let Some(length) = length.filter(|length| offset >= *length) {
            return Ok(create_end(length));
        }
        let spare_hosts: Vec<_> =
            self.view.stored.status.iter().flat_map(MatchStatus::list_spare_hosts).collect();
        let (mut failures, mut gap_end) = (Failures::default(), u64::MAX);
        // The failures of spares and former members that may have the bytes.
        let mut other_failures = Vec::new();
        let end = self.view.get_record().end.as_ref();
        for (index, name) in self.host_names.iter().enumerate() {
            let is_holder = is_holder(&self.view, name);
            let is_produced = length.is_some_and(|length| offset < length);
            if !is_holder && !is_produced && !is_lost {
                break;
            }
            // A backup learns of a commit later than the primary.
            let request =
                ChunkRequest { should_wait: request.should_wait || is_produced, ..request };
            let mut chunk = match self.read_chunk(name, request).await {
                Ok(chunk) => chunk,
                // Another holder has all its bytes.
                Err(_) if end.is_some_and(|end| end.drained_hosts.contains(name)) => continue,
                Err(error) if is_holder => {
                    self.add_failure(&mut failures, name, error);
                    continue;
                }
                // The members may have lost the end of their copies together with their power.
                Err(error)
                    if is_lost
                        && spare_hosts.contains(&name)
                        && !error.has_code(ErrorCode::NotFound) =>
                {
                    self.add_failure(&mut failures, name, error);
                    continue;
                }
                Err(error) => {
                    if !error.has_code(ErrorCode::NotFound)
                        && !error.0.message.ends_with(NO_MEMBER_REASON)
                    {
                        other_failures.push((name, error));
                    }
                    continue;
                }
            };
            let reported_length = if is_holder || is_lost { chunk.length } else { 0 };
            let known_length = *length.insert(length.unwrap_or(0).max(reported_length));
            chunk.bytes.truncate(known_length.saturating_sub(offset) as usize);
            if !chunk.bytes.is_empty() {
                if is_holder {
                    self.host_names[..=index].rotate_right(1);
                }
                return Ok(Chunk { length: known_length, ..chunk });
            }
            if offset >= known_length && !is_lost {
                return Ok(create_end(known_length));
            }
            if chunk.stored_offset > offset {
                gap_end = gap_end.min(chunk.stored_offset);
            }
            if is_holder && offset < known_length {
                let is_behind = offset >= chunk.length && self.view.get_record().end.is_none();
                let code = if is_behind { ErrorCode::HostUnavailable } else { ErrorCode::NotFound };
                let error = RequestError::new(code, format!("host {name} has not stored them"));
                self.add_failure(&mut failures, name, error);
            }
        }
        let description = match request.kind {
            ArtifactKind::Console => "output",
            ArtifactKind::Recording => "recording",
        };
        let subject =
            format!("the {description} of match {}", self.view.get_record().descriptor.name);
        // A repair does not wait for a host that is no holder, since that may never return.
        let is_skippable = !failures.is_transient;
        let problem = match length {
            Some(length) if offset < length => {
                for (name, error) in other_failures {
                    self.add_failure(&mut failures, name, error);
                }
                gap_end = gap_end.min(length);
                format!("{subject} lacks the bytes from offset {offset} to {gap_end}")
            }
            Some(length) if failures.reasons.is_empty() => return Ok(create_end(length)),
            Some(_) => format!("{subject} may continue after offset {offset}"),
            None => format!("cannot read {subject} from offset {offset} on"),
        };
        Err((failures.create_error(&problem), is_skippable.then_some(gap_end)))
    }

    /// Returns a tar archive of the written files.
    pub async fn open_archive(&self) -> ApiResult<Body> {
        let name = &self.view.get_record().descriptor.name;
        let request = ApiRequest::new(Method::GET, format_match_path(name, "/files")?)
            .set_query(&self.view.create_query());
        let open_archive = async |host| match host {
            Some(host) => {
                Ok(self.state.forward_download(&host, request.clone()).await?.into_body())
            }
            None => open_local_archive(&self.state, &self.view).await,
        };
        let MatchRecord { primary, backup, .. } = self.view.get_record();
        // A copy on a host of release 0.2.0 has modification times in whole seconds.
        let is_inexact = |host: &HostRecord| {
            is_second_release_or_earlier(&host.compatibility_class)
                && [primary, backup].iter().all(|member| member.host.name != host.identity.name)
        };
        let (mut failures, mut inexact_hosts) = (Failures::default(), Vec::new());
        for host_name in self.host_names.iter().filter(|name| is_holder(&self.view, name)) {
            let result = match self.find_remote_host(host_name).await {
                Ok(Some(host)) if is_inexact(&host) => {
                    inexact_hosts.push((host_name, host));
                    continue;
                }
                Ok(host) => open_archive(host).await,
                Err(error) => Err(error),
            };
            match result {
                Ok(archive) => return Ok(archive),
                Err(error) => self.add_failure(&mut failures, host_name, error),
            }
        }
        for (host_name, host) in inexact_hosts {
            match open_archive(Some(host)).await {
                Ok(archive) => return Ok(archive),
                Err(error) => self.add_failure(&mut failures, host_name, error),
            }
        }
        Err(failures.create_error(&format!("cannot read the files of match {name}")))
    }
}
