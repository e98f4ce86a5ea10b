//! The handlers that list, drain, cordon and remove hosts.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use tokio::time::sleep;
use understudy_core::placement::find_refusal_reason;
use understudy_operator::api::{ErrorCode, HostInfo, HostState, ReplicaInfo};
use understudy_operator::client::format_host_path;
use understudy_operator::client::transport::ApiRequest;
use understudy_protocol::ids::Revision;
use understudy_protocol::records::HostLoad;

use super::error::{ApiResult, RequestError};
use super::extract::{EmptyBody, IsForwarded, PathName};
use super::forward::LONG_PROBE_TIMEOUT;
use super::host_table::{AgentCondition, HostEntry, HostTable};
use super::{ApiState, POLL_INTERVAL, SharedState};
use crate::node::ReplicaRole;

/// How long a request waits for the arbiter to show a new cordon state.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(5);

impl ApiState {
    /// Describes all hosts of `table`, with the more recent loads that heartbeats carry.
    pub(super) fn describe_hosts(&self, mut table: HostTable) -> Vec<HostInfo> {
        for summary in self.node.get_membership().list_hosts() {
            let identity = &summary.record.identity;
            if table.get_condition(identity) == AgentCondition::Live
                && (summary.is_partner || identity.name == self.host_name)
            {
                table.0.entry(identity.name.clone()).and_modify(|entry| entry.load = summary.load);
            }
        }
        let mut hosts: Vec<_> = table.0.values().map(HostEntry::describe_host).collect();
        hosts.sort_by(|left, right| left.name.cmp(&right.name));
        hosts
    }

    /// Returns the response of the host `name`, or `None` if that is this host.
    async fn forward_to_host(
        &self,
        name: &str,
        IsForwarded(is_forwarded): IsForwarded,
        method: Method,
        suffix: &str,
    ) -> ApiResult<Option<Response>> {
        if name == self.host_name {
            return Ok(None);
        }
        let host = self.read_host(name).await?;
        // A forwarded request arrives here if this host has taken over the address of that one.
        if is_forwarded || host.condition >= AgentCondition::Expired {
            return Err(RequestError::new(
                ErrorCode::HostUnavailable,
                format!("host {name} is down"),
            ));
        }
        let request = ApiRequest::new(method, format_host_path(name, suffix)?);
        let response =
            self.forward_request(&host.record.value, request, LONG_PROBE_TIMEOUT).await?;
        Ok(Some(response.map(Body::from)))
    }

    /// Returns once the record of this host shows the current cordon state.
    async fn wait_for_cordon_record(&self) -> ApiResult<Response> {
        let deadline = Instant::now() + PUBLICATION_TIMEOUT;
        let membership = self.node.get_membership();
        while self.read_host(&self.host_name).await?.record.value != membership.get_local_record() {
            if Instant::now() > deadline {
                let message = "the change is in effect, but the arbiter has not stored it yet";
                return Err(RequestError::new(ErrorCode::Timeout, message));
            }
            sleep(POLL_INTERVAL / 10).await;
        }
        Ok(StatusCode::NO_CONTENT.into_response())
    }
}

/// List hosts.
#[utoipa::path(
    get, path = "/v1/hosts",
    responses((status = OK, description = "All hosts, sorted by name", body = Vec<HostInfo>)),
)]
pub(super) async fn list_hosts(State(state): SharedState) -> ApiResult<Json<Vec<HostInfo>>> {
    let hosts = state.read_all_hosts().await?;
    state.arbiter.require_fleet_records()?;
    Ok(Json(state.describe_hosts(hosts)))
}

/// List the replicas and spares on a host.
#[utoipa::path(
    get, path = "/v1/hosts/{name}/replicas", params(("name" = String, Path)),
    responses((status = OK, description = "Sorted by match name", body = Vec<ReplicaInfo>)),
)]
pub(super) async fn list_replicas(
    State(state): SharedState,
    PathName(name): PathName,
    is_forwarded: IsForwarded,
) -> ApiResult<Response> {
    if let Some(response) =
        state.forward_to_host(&name, is_forwarded, Method::GET, "/replicas").await?
    {
        return Ok(response);
    }
    let mut replicas: Vec<_> = (state.node.list_replicas().await.into_iter())
        .map(|replica| ReplicaInfo {
            name: replica.name,
            id: replica.id.to_string(),
            role: get_role_name(replica.role).into(),
            epoch: replica.epoch.0,
            is_protected: replica.is_protected,
            step: replica.step.0,
            player_count: replica.player_count as u64,
            process_id: replica.process_id,
        })
        .collect();
    replicas.sort_by(|left, right| left.name.cmp(&right.name));
    Ok(Json(replicas).into_response())
}

fn get_role_name(role: ReplicaRole) -> &'static str {
    match role {
        ReplicaRole::Primary => "primary",
        ReplicaRole::Backup => "backup",
        ReplicaRole::Candidate => "candidate",
        ReplicaRole::FurtherFollower | ReplicaRole::Spare => "spare",
    }
}

/// Drain a host.
///
/// Cordons the host, moves every replica off it, and copies the results on its disk to other
/// hosts. The drain continues if the client disconnects, until the host is uncordoned.
#[utoipa::path(
    post, path = "/v1/hosts/{name}/drain", params(("name" = String, Path)),
    responses((status = NO_CONTENT, description = "The host is empty")),
)]
pub(super) async fn drain_host(
    State(state): SharedState,
    PathName(name): PathName,
    is_forwarded: IsForwarded,
    _: EmptyBody,
) -> ApiResult<Response> {
    if let Some(response) =
        state.forward_to_host(&name, is_forwarded, Method::POST, "/drain").await?
    {
        return Ok(response);
    }
    let hosts = state.read_all_hosts().await?;
    let local_record = state.node.get_membership().get_local_record();
    // A silent host may only be paused, and a full one may have room later.
    let is_target = |host: &&HostEntry| {
        let record = &host.record.value;
        record.identity.name != name
            && find_refusal_reason(&local_record, record, HostLoad::default()).is_none()
            && host.condition <= AgentCondition::Silent
    };
    let target_count = hosts.0.values().filter(is_target).count();
    if target_count < 2 && !state.node.list_replicas().await.is_empty() {
        let message = format!(
            "cannot drain host {name}: a match needs 2 hosts, but the number of other running, \
             undrained hosts of its compatibility class is {target_count}"
        );
        return Err(RequestError::new(ErrorCode::NoCapacity, message));
    }
    tokio::spawn(empty_host(state.clone())).await??;
    state.wait_for_cordon_record().await
}

/// Returns once this host has no replica, and other hosts have its results.
async fn empty_host(state: Arc<ApiState>) -> ApiResult<()> {
    let create_uncordon_error = || {
        let message = format!("host {} was uncordoned during its drain", state.host_name);
        RequestError::new(ErrorCode::Conflict, message)
    };
    loop {
        let admission_count = state.node.get_admission_count();
        state.node.drain_host().await.map_err(|_| create_uncordon_error())?;
        let result = state.hand_over_results().await;
        // A repair may have used this host during the copy.
        let is_empty = state.node.list_replicas().await.is_empty()
            && state.node.get_admission_count() == admission_count;
        if !state.node.get_membership().get_local_record().is_draining {
            return Err(create_uncordon_error());
        } else if is_empty {
            return result.map_err(|error| RequestError::new(ErrorCode::HostUnavailable, error));
        }
    }
}

/// Keep new matches off a host.
///
/// It keeps its replicas and spares, and takes others only if no uncordoned host can.
#[utoipa::path(
    post, path = "/v1/hosts/{name}/cordon", params(("name" = String, Path)),
    responses((status = NO_CONTENT, description = "The host is cordoned")),
)]
pub(super) async fn cordon_host(
    State(state): SharedState,
    PathName(name): PathName,
    is_forwarded: IsForwarded,
    _: EmptyBody,
) -> ApiResult<Response> {
    if let Some(response) =
        state.forward_to_host(&name, is_forwarded, Method::POST, "/cordon").await?
    {
        return Ok(response);
    }
    state.node.cordon_host().await;
    state.wait_for_cordon_record().await
}

/// Make a host accept replicas again, and end its drain.
#[utoipa::path(
    post, path = "/v1/hosts/{name}/uncordon", params(("name" = String, Path)),
    responses((status = NO_CONTENT, description = "The host accepts replicas")),
)]
pub(super) async fn uncordon_host(
    State(state): SharedState,
    PathName(name): PathName,
    is_forwarded: IsForwarded,
    _: EmptyBody,
) -> ApiResult<Response> {
    if let Some(response) =
        state.forward_to_host(&name, is_forwarded, Method::POST, "/uncordon").await?
    {
        return Ok(response);
    }
    if state.is_shutting_down() {
        return Err(RequestError::new(
            ErrorCode::Conflict,
            format!("host {name} is shutting down"),
        ));
    }
    state.node.get_membership().set_cordoned(false);
    state.wait_for_cordon_record().await
}

/// Remove a host that is down and will not return.
#[utoipa::path(
    delete, path = "/v1/hosts/{name}", params(("name" = String, Path)),
    responses((status = NO_CONTENT, description = "The host is removed")),
)]
pub(super) async fn remove_host(
    State(state): SharedState,
    PathName(name): PathName,
    _: EmptyBody,
) -> ApiResult<StatusCode> {
    // A host that has not registered since a data loss has no record.
    if state.find_host(&name).await?.is_none() {
        state.arbiter.require_fleet_records()?;
        if state.find_heard_host(&name).is_none()
            && state.arbiter.is_host_in_roster(&name).await?
            && state.arbiter.remove_host_record(&name, Revision(0)).await?
        {
            state.request_settlement();
            return Ok(StatusCode::NO_CONTENT);
        }
    }
    let mut host = state.read_host(&name).await?;
    if host.condition == AgentCondition::Expired {
        let is_absent = state.confirm_absence(&host.record.value).await;
        // The agent may have renewed its liveness record meanwhile.
        let current_condition = state.read_host(&name).await?.condition;
        host.condition = if is_absent { current_condition } else { AgentCondition::Live };
    }
    let message = if host.get_state() != HostState::Down {
        format!("host {name} is running; drain it and stop its agent first")
    } else if host.condition == AgentCondition::Silent {
        format!("host {name} may only be paused; retry when its liveness record has expired")
    } else if state.arbiter.remove_host_record(&name, host.record.revision).await? {
        state.request_settlement();
        return Ok(StatusCode::NO_CONTENT);
    } else {
        format!("host {name} registered again during its removal")
    };
    Err(RequestError::new(ErrorCode::Conflict, message))
}
