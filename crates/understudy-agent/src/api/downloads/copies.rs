//! Keeps two whole copies of the results of a match when a host drains, and after an abort.

use std::borrow::Cow;
use std::collections::HashSet;
use std::fmt::Display;
use std::sync::Arc;
use std::time::Instant;

use axum::extract::State;
use axum::http::{Method, StatusCode};
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use understudy_arbiter::ListOptions;
use understudy_core::replica::ArtifactKind;
use understudy_operator::api::ErrorCode;
use understudy_operator::client::format_match_path;
use understudy_operator::client::transport::ApiRequest;
use understudy_protocol::compatibility::{is_first_release, is_second_release_or_earlier};
use understudy_protocol::ids::MatchId;
use understudy_protocol::records::{HostRecord, MatchDescriptor, MatchOutcome, MatchRecord};
use utoipa::{IntoParams, ToSchema};

use super::chunks::wait_for_completion;
use super::repairs::{
    MAX_RETRY_INTERVAL, REPAIR_INTERVAL, fetch_host_copy, fetch_results, has_files,
    repair_ended_match,
};
use super::sources::list_holders;
use super::verification::verify_host_copy;
use crate::api::error::{ApiResult, RequestError};
use crate::api::extract::{JsonBody, PathName, UrlQuery};
use crate::api::forward::{LONG_PROBE_TIMEOUT, SHORT_PROBE_TIMEOUT};
use crate::api::host_table::{AgentCondition, HostTable};
use crate::api::match_scan::MatchScan;
use crate::api::records::MatchView;
use crate::api::summary::rank_members;
use crate::api::{ApiState, SharedState};
use crate::disk::FILE_TIMEOUT;

/// The number of other hosts that have the results of a match after a drain.
const COPY_COUNT: usize = 2;
/// The number of hosts that are asked to take one match's results before the drain fails.
const MAX_TARGET_COUNT: usize = 5;
/// The number of matches whose results leave a draining host at once.
const COPY_CONCURRENCY: usize = 4;

#[derive(Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(in crate::api) struct CopyQuery {
    /// If present, the request fails unless the match has this identifier.
    id: Option<String>,
    /// If present, the request succeeds without the parts that only other, unavailable hosts may have.
    from_host: Option<String>,
}

/// It is a body, which earlier releases ignore, because they reject unknown fields in a query.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(in crate::api) struct CopyRequest {
    /// The ends of the output and of the recording on `from_host`. Absent if it cannot read its disk.
    stored_lengths: Option<[u64; 2]>,
    /// If set, nothing is copied: `from_host` exits, and reports that it has synced the final files.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_report: bool,
}

/// Copy the results of a match to the host of this agent.
///
/// A draining host sends this request to the hosts that replace it. For an ended match, a host that
/// drains too refuses it. For a running match, it needs `from_host` and a member on this host.
#[utoipa::path(
    post, path = "/v1/matches/{name}/copy", params(("name" = String, Path), CopyQuery),
    request_body = CopyRequest,
    responses((status = NO_CONTENT, description = "The host has synced its copy")),
)]
pub(in crate::api) async fn copy_results(
    State(state): SharedState,
    PathName(name): PathName,
    UrlQuery(query): UrlQuery<CopyQuery>,
    JsonBody(CopyRequest { stored_lengths, is_report }): JsonBody<CopyRequest>,
) -> ApiResult<StatusCode> {
    if is_report {
        let id = query.id.and_then(|id| u64::from_str_radix(&id, 16).ok());
        let id = id.ok_or_else(|| RequestError::reject_request("is_report requires a valid id"))?;
        state.node.get_store().record_remote_copy(MatchId(id));
        return Ok(StatusCode::NO_CONTENT);
    }
    let mut view = state.read_match(&name, query.id.as_deref()).await?;
    let (store, descriptor) = (state.node.get_store(), view.get_record().descriptor.clone());
    if view.get_record().end.is_none() {
        let from_host = query.from_host.ok_or_else(|| {
            RequestError::new(ErrorCode::Conflict, format!("match {name} is not over"))
        })?;
        copy_to_member(&state, &view, &from_host, stored_lengths).await?;
        return Ok(StatusCode::NO_CONTENT);
    }
    refuse_during_drain(&state)?;
    wait_for_completion(&state, &view).await;
    if let Some((from_host, lengths)) = query.from_host.as_ref().zip(stored_lengths) {
        fetch_host_copy(&state, &view, from_host, lengths).await?;
    }
    let fetch_result = fetch_results(&state, &view, query.from_host.as_ref()).await;
    // This may be the only stored copy of the files, so downloads must find it even if it lacks output.
    if fetch_result.is_err()
        && !matches!(has_files(&state, view.get_record(), false).await, Ok(true))
    {
        return fetch_result.map(|()| StatusCode::NO_CONTENT);
    }
    let was_holder = list_holders(view.get_record()).any(|holder| *holder == state.host_name);
    while !list_holders(view.get_record()).any(|holder| *holder == state.host_name) {
        store.discard_directory(descriptor.id).await?;
        let marker_path = store.get_end_marker_path(descriptor.id);
        store.write_checked(marker_path, 0, name.clone().into_bytes()).await?;
        store.sync_results(descriptor.id).await?;
        let mut record = view.get_record().clone();
        record.end.iter_mut().for_each(|end| end.copy_hosts.push(state.host_name.clone()));
        state.arbiter.compare_and_swap(&name, view.stored.record.revision, &record).await?;
        view = state.reread_match(&view).await?;
    }
    // The draining host may be removed, together with the record that has its retention.
    while let Some(seconds) =
        state.expiry.find_unrecorded_retention(&state.arbiter, view.get_record()).await?
    {
        let mut record = view.get_record().clone();
        record.end.iter_mut().for_each(|end| end.retention_seconds = Some(seconds));
        state.arbiter.compare_and_swap(&name, view.stored.record.revision, &record).await?;
        view = state.reread_match(&view).await?;
    }
    if let Some(from_host) =
        query.from_host.filter(|_| stored_lengths.is_some() && fetch_result.is_ok())
    {
        record_drained_host(&state, view, from_host).await?;
    }
    // A drain that has begun meanwhile may have listed the match before this host became a holder.
    let result = fetch_result.and(refuse_during_drain(&state));
    // Another host may have been unavailable.
    if !was_holder {
        tokio::spawn(async move { repair_ended_match(&state, descriptor.id, &name).await });
    }
    result.map(|()| StatusCode::NO_CONTENT)
}

/// Records that this host has the whole copy of `from_host`, if the match of `view` is lost.
async fn record_drained_host(
    state: &ApiState,
    mut view: MatchView,
    from_host: String,
) -> ApiResult<()> {
    loop {
        let mut record = view.get_record().clone();
        if let Some(end) = record.end.as_mut().filter(|end| end.outcome == MatchOutcome::Lost) {
            if !end.drained_hosts.contains(&from_host) {
                end.drained_hosts.push(from_host.clone());
            }
            end.drained_hosts.retain(|name| *name != state.host_name);
        }
        if record == *view.get_record() {
            return Ok(());
        }
        // A drain of this host that has already begun may not copy the bytes of `from_host`.
        refuse_during_drain(state)?;
        let revision = view.stored.record.revision;
        state.arbiter.compare_and_swap(&record.descriptor.name, revision, &record).await?;
        view = state.reread_match(&view).await?;
    }
}

/// Returns once the member on this host has synced what `from_host` has of the running match of `view`.
async fn copy_to_member(
    state: &ApiState,
    view: &MatchView,
    from_host: &str,
    stored_lengths: Option<[u64; 2]>,
) -> ApiResult<()> {
    let record = view.get_record();
    let read_committed_lengths = async || {
        let lengths = state.node.read_artifact_lengths(record).await;
        lengths
            .ok_or_else(|| RequestError::new(ErrorCode::Conflict, "it has no member of the match"))
    };
    let committed_lengths = read_committed_lengths().await?;
    fetch_host_copy(state, view, from_host, stored_lengths.unwrap_or(committed_lengths)).await?;
    state.node.get_store().sync_results(record.descriptor.id).await?;
    // A drain of this host reads its copy only after the member has left, and then includes these bytes.
    read_committed_lengths().await.map(drop)
}

/// Fails if this host drains, since it may be retired together with its copy.
fn refuse_during_drain(state: &ApiState) -> ApiResult<()> {
    match state.node.get_membership().get_local_record().is_draining {
        true => Err(RequestError::new(ErrorCode::Conflict, "the host is being drained")),
        false => Ok(()),
    }
}

/// Returns the hosts to ask, in order: holders, then open hosts of this release in racks without one.
fn choose_targets<'a>(
    record: &MatchRecord,
    hosts: &'a HostTable,
    own_name: &str,
) -> Vec<&'a HostRecord> {
    let mut targets: Vec<_> = (hosts.0.values())
        .filter(|host| host.condition == AgentCondition::Live)
        .map(|host| &host.record.value)
        .filter(|host| host.identity.name != own_name && !host.is_draining)
        .collect();
    let is_holder = |host: &HostRecord| list_holders(record).any(|it| *it == host.identity.name);
    let is_earlier = |host: &HostRecord| is_second_release_or_earlier(&host.compatibility_class);
    // Such a host would drop the field when it adds itself to the record.
    if record.end.as_ref().is_some_and(|end| end.final_replica.is_some()) {
        targets.retain(|host| !is_earlier(host));
    }
    let holder_racks: Vec<_> =
        targets.iter().filter(|host| is_holder(host)).map(|host| &host.identity.rack).collect();
    fastrand::shuffle(&mut targets);
    targets.sort_by_key(|host| {
        (
            !is_holder(host),
            host.fault.is_some(),
            is_earlier(host),
            host.is_cordoned,
            holder_racks.contains(&&host.identity.rack),
        )
    });
    targets.truncate(MAX_TARGET_COUNT);
    targets
}

/// The reason why results remain only on this host.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct HandOverError {
    message: String,
    /// Whether another attempt may succeed without an operator.
    pub is_transient: bool,
}

impl HandOverError {
    fn new(record: &MatchRecord, reason: &dyn Display, is_transient: bool) -> Self {
        Self { message: format!("match {}: {reason}", record.descriptor.name), is_transient }
    }
}

/// Returns whether a host other than `own_name` accepts results, or will after a pause.
fn has_target(hosts: &HostTable, own_name: &str) -> bool {
    hosts.0.iter().any(|(name, host)| {
        name != own_name
            && host.condition <= AgentCondition::Silent
            && !host.record.value.is_draining
    })
}

impl ApiState {
    /// Copies the results on this host, which has no replica, to other hosts. It fails if those of some
    /// match have reached none.
    pub async fn hand_over_results(self: &Arc<Self>) -> Result<(), HandOverError> {
        let store = self.node.get_store();
        let list_stored_ids = async {
            // A queued write can create a directory.
            store.wait_for_writes(FILE_TIMEOUT).await?;
            anyhow::Ok(HashSet::<MatchId>::from_iter(store.list_matches().await?))
        };
        let stored_ids = list_stored_ids.await;
        let is_stored = |record: &MatchRecord| {
            (record.end.is_some() && self.is_listed_holder(record))
                || stored_ids.as_ref().is_ok_and(|it| it.contains(&record.descriptor.id))
        };
        let (mut records, mut hosts) = (Vec::new(), None);
        let scan = async {
            let mut scan = MatchScan::start_scan(self.clone(), ListOptions::default()).await?;
            while let Some(batch) = scan.read_batch().await? {
                records
                    .extend(batch.matches.into_iter().map(|it| it.record.value).filter(is_stored));
                hosts = Some(batch.hosts);
            }
            ApiResult::Ok(())
        };
        let scan_result = scan.await;
        // The matches that a failed scan has listed are still copied.
        let errors = match hosts {
            Some(hosts) => self.hand_over_matches(records, hosts).await,
            None => Vec::new(),
        };
        if let Err(RequestError(error)) = scan_result {
            if stored_ids.as_ref().is_ok_and(HashSet::is_empty) {
                return Ok(());
            }
            let message =
                format!("cannot find the stored matches of host {}: {error}", self.host_name);
            return Err(HandOverError { message, is_transient: true });
        }
        let Some(first) = errors.first() else {
            return stored_ids.map(drop).map_err(|error| HandOverError {
                message: format!(
                    "host {} has no replica left, but cannot list the results on its disk, which \
                     may have the only copy of some output: {error:#}",
                    self.host_name
                ),
                is_transient: true,
            });
        };
        let message = format!(
            "host {} has no replica left, but the results of {} matches could not be copied \
             from it; {first}",
            self.host_name,
            errors.len()
        );
        Err(HandOverError { message, is_transient: errors.iter().any(|it| it.is_transient) })
    }

    /// Hands over `records`, beginning with those whose results would be unavailable if the drain timed out.
    async fn hand_over_matches(
        &self,
        mut records: Vec<MatchRecord>,
        hosts: Arc<HostTable>,
    ) -> Vec<HandOverError> {
        let is_remaining = |name: &String| {
            *name != self.host_name
                && hosts.0.get(name).is_some_and(|host| {
                    host.condition == AgentCondition::Live && !host.record.value.is_draining
                })
        };
        // Only a holder has the files.
        records.sort_by_cached_key(|record| {
            (!self.is_listed_holder(record), list_holders(record).any(is_remaining))
        });
        let hosts = Mutex::new(hosts);
        stream::iter(0..records.len())
            .map(|index| self.hand_over_and_refresh_hosts(&records[index], &hosts))
            .buffer_unordered(COPY_CONCURRENCY)
            .filter_map(|result| std::future::ready(result.err()))
            .collect()
            .await
    }

    /// Hands over the match of `record`. If that may have waited for a dead host, it reads `hosts` again, so
    /// that later matches do not.
    async fn hand_over_and_refresh_hosts(
        &self,
        record: &MatchRecord,
        hosts: &Mutex<Arc<HostTable>>,
    ) -> Result<(), HandOverError> {
        let (used_hosts, started_at) = (hosts.lock().clone(), Instant::now());
        let result = self.hand_over_match(record, &used_hosts, COPY_COUNT).await;
        if started_at.elapsed() >= SHORT_PROBE_TIMEOUT
            && let Ok(current_hosts) = self.read_all_hosts().await
        {
            *hosts.lock() = Arc::new(current_hosts);
        }
        result
    }

    fn is_listed_holder(&self, record: &MatchRecord) -> bool {
        list_holders(record).any(|holder| *holder == self.host_name)
    }

    /// Returns the end of each artifact on the disk of this host.
    async fn read_stored_lengths(&self, id: MatchId) -> anyhow::Result<[u64; 2]> {
        let (store, mut lengths) = (self.node.get_store(), [0; 2]);
        anyhow::ensure!(!store.is_stalled(), "the disk is hung");
        for kind in ArtifactKind::ALL {
            let path = store.get_artifact_path(id, kind);
            let unwritten_end = store.lock_unwritten_bytes().get_end(&path);
            lengths[kind as usize] = store.list_segments(path).await?.get_end().max(unwritten_end);
        }
        Ok(lengths)
    }

    fn create_copy_request(
        &self,
        record: &MatchRecord,
        stored_lengths: Option<[u64; 2]>,
    ) -> ApiResult<ApiRequest> {
        let MatchDescriptor { id, name, .. } = &record.descriptor;
        let query = CopyQuery { id: Some(id.to_string()), from_host: Some(self.host_name.clone()) };
        let request = ApiRequest::new(Method::POST, format_match_path(name, "/copy")?);
        Ok(request.set_query(&query).set_body(&CopyRequest { stored_lengths, is_report: false }))
    }

    /// Tells `target` that this host has synced the final files of `record`.
    pub(super) async fn report_synced_files(
        &self,
        record: &MatchRecord,
        target: &HostRecord,
    ) -> ApiResult<()> {
        let body = CopyRequest { stored_lengths: None, is_report: true };
        let request = self.create_copy_request(record, None)?.set_body(&body);
        self.forward_request(target, request, SHORT_PROBE_TIMEOUT).await.map(drop)
    }

    /// Returns once both members of the running match of `record` have all bytes that this host stores of it.
    pub(crate) async fn copy_to_both_members(
        &self,
        record: &MatchRecord,
    ) -> Result<(), HandOverError> {
        let copy = async {
            let stored_lengths = self.read_stored_lengths(record.descriptor.id).await?;
            if stored_lengths == [0; 2] {
                return Ok(());
            }
            let request = self.create_copy_request(record, Some(stored_lengths))?;
            let hosts = self.read_match_hosts(record, None).await?;
            if rank_members(record, &hosts) != [AgentCondition::Live; 2] {
                return Err(RequestError::new(ErrorCode::HostUnavailable, "a member is down"));
            }
            for member in [&record.primary, &record.backup] {
                self.offer_copy(record, &hosts.0[&member.host.name].record.value, &request).await?;
            }
            Ok(())
        };
        copy.await.map_err(|error| HandOverError::new(record, &error.0, true))
    }

    /// Copies the results of the aborted match of `record` to one other host, if only a member on this
    /// host has them. The other member is usually gone or cut off.
    pub(super) async fn duplicate_aborted_results(&self, record: &MatchRecord) {
        let final_replica = record.end.as_ref().and_then(|end| end.final_replica);
        let is_only_source = [&record.primary, &record.backup].iter().any(|member| {
            Some(member.replica) == final_replica && member.host.name == self.host_name
        });
        if is_only_source {
            self.repeat_hand_over(record, 1).await;
        }
    }

    /// Copies the results of the ended match of `record` to other hosts, if the disk of this member has
    /// refused its files. Their process then ends.
    pub(super) async fn duplicate_unsaved_results(&self, record: &MatchRecord) {
        let (store, id) = (self.node.get_store(), record.descriptor.id);
        store.unsaved_files.wait_for_first_attempts(id).await;
        if store.unsaved_files.contains_match(id) {
            self.repeat_hand_over(record, COPY_COUNT).await;
            store.unsaved_files.discard_match(id);
        }
    }

    /// Repeats [`Self::hand_over_match`] until it succeeds.
    async fn repeat_hand_over(&self, record: &MatchRecord, max_copy_count: usize) {
        let mut interval = REPAIR_INTERVAL;
        loop {
            if let Ok(hosts) = self.read_all_hosts().await
                && self.hand_over_match(record, &hosts, max_copy_count).await.is_ok()
            {
                return;
            }
            tokio::time::sleep(interval).await;
            interval = (2 * interval).min(MAX_RETRY_INTERVAL);
        }
    }

    /// Asks other hosts for copies until `max_copy_count` have one. It succeeds with one, and after the
    /// removal of the match.
    pub(super) async fn hand_over_match(
        &self,
        record: &MatchRecord,
        hosts: &HostTable,
        max_copy_count: usize,
    ) -> Result<(), HandOverError> {
        let MatchDescriptor { id, name, .. } = &record.descriptor;
        let stored_lengths = self.read_stored_lengths(*id).await.ok();
        // A spare or a former member can have bytes that all holders lack, but has no files.
        if stored_lengths == Some([0; 2]) && !self.is_listed_holder(record) {
            return Ok(());
        }
        let request = (self.create_copy_request(record, stored_lengths))
            .map_err(|error| HandOverError::new(record, &error.0, false))?;
        let (mut record, mut hosts) = (Cow::Borrowed(record), Cow::Borrowed(hosts));
        loop {
            let result = match record.end {
                None => self.hand_over_to_members(&record, &hosts, &request).await,
                Some(_) => {
                    self.hand_over_to_holders(&record, &hosts, &request, max_copy_count).await
                }
            };
            let Err(error) = result else { return Ok(()) };
            // The match may have moved, ended or been removed since the listing.
            match self.read_match(name, Some(&id.to_string())).await {
                Err(error) if error.has_code(ErrorCode::NotFound) => return Ok(()),
                Ok(view) if record.end.is_none() && *view.get_record() != *record => {
                    let Ok(current_hosts) = self.read_all_hosts().await else { return Err(error) };
                    (record, hosts) =
                        (Cow::Owned(view.stored.record.value), Cow::Owned(current_hosts));
                }
                _ => return Err(error),
            }
        }
    }

    /// Sends `request` to the members of a running match, of which one must succeed. Only a recorded end
    /// can name the hosts of further copies.
    async fn hand_over_to_members(
        &self,
        record: &MatchRecord,
        hosts: &HostTable,
        request: &ApiRequest,
    ) -> Result<(), HandOverError> {
        let mut targets: Vec<_> = ([&record.primary.host, &record.backup.host].into_iter())
            .filter(|host| hosts.get_condition(host) == AgentCondition::Live)
            .map(|host| &hosts.0[&host.name].record.value)
            .collect();
        if targets.is_empty() {
            let reason = format!(
                "no host of a member answers, and its loss is not recorded yet; restore one, or \
                 run `understudy match stop {}`",
                record.descriptor.name
            );
            let may_be_paused = rank_members(record, hosts)[0] == AgentCondition::Silent;
            return Err(HandOverError::new(record, &reason, may_be_paused));
        }
        targets.sort_by_key(|host| host.fault.is_some());
        let (mut has_copy, mut reasons) = (false, Vec::new());
        for target in &targets {
            // A hung disk would delay each match by its timeout.
            if has_copy && target.fault.is_some() {
                break;
            }
            match self.offer_copy(record, target, request).await {
                Ok(()) => has_copy = true,
                Err(error) => reasons.push(format!("host {}: {}", target.identity.name, error.0)),
            }
        }
        if has_copy {
            return Ok(());
        }
        Err(HandOverError::new(record, &reasons.join("; "), true))
    }

    /// Sends `request` to `target`. Release 0.2.0 takes no copy of a running match, and 0.1.0 none at all.
    /// It is then enough that a holder has the bytes, unless this host must also hand over the files.
    async fn offer_copy(
        &self,
        record: &MatchRecord,
        target: &HostRecord,
        request: &ApiRequest,
    ) -> ApiResult<()> {
        let class = &target.compatibility_class;
        let should_verify = match record.end {
            None => is_second_release_or_earlier(class),
            Some(_) => {
                is_first_release(class)
                    && !self.is_listed_holder(record)
                    && list_holders(record).any(|holder| *holder == target.identity.name)
            }
        };
        if should_verify {
            return verify_host_copy(self, record, target).await;
        }
        self.forward_request(target, request.clone(), LONG_PROBE_TIMEOUT).await.map(drop)
    }

    /// Sends `request` for an ended match to other hosts until `max_copy_count` have succeeded. One must.
    async fn hand_over_to_holders(
        &self,
        record: &MatchRecord,
        hosts: &HostTable,
        request: &ApiRequest,
        max_copy_count: usize,
    ) -> Result<(), HandOverError> {
        let create_error =
            |reason: &dyn Display, is_transient| HandOverError::new(record, reason, is_transient);
        let mut hosts = Cow::Borrowed(hosts);
        let (copy_count, reason) = loop {
            let (mut copy_count, mut reason) =
                (0, "no other host is up and can take them".to_owned());
            let mut refusing_hosts = Vec::new();
            for target in choose_targets(record, &hosts, &self.host_name) {
                match self.offer_copy(record, target, request).await {
                    Ok(()) => {
                        self.node.get_store().record_remote_copy(record.descriptor.id);
                        copy_count += 1;
                    }
                    Err(error) => {
                        reason = format!("host {}: {}", target.identity.name, error.0);
                        if error.has_code(ErrorCode::Conflict) {
                            refusing_hosts.push(target.identity.name.clone());
                        }
                    }
                }
                if copy_count == max_copy_count {
                    return Ok(());
                }
            }
            if !refusing_hosts.is_empty() {
                let current_hosts = self.read_all_hosts().await;
                hosts = Cow::Owned(current_hosts.map_err(|error| create_error(&error.0, true))?);
            }
            // Each further pass omits a host whose drain has begun since the previous one.
            let is_draining =
                |name| hosts.0.get(name).is_some_and(|it| it.record.value.is_draining);
            if !refusing_hosts.iter().any(is_draining) {
                break (copy_count, reason);
            }
        };
        if copy_count > 0 {
            Ok(())
        } else {
            Err(create_error(&reason, has_target(&hosts, &self.host_name)))
        }
    }
}
