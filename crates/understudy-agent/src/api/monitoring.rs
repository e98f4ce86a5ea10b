//! The health checks and the metrics endpoint.

use std::time::SystemTime;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use serde::Deserialize;
use understudy_core::overload::REPORT_LIFETIME;
use understudy_operator::api::ErrorCode;
use understudy_protocol::records::HostLiveness;
use understudy_protocol::time::WallTime;

use super::error::{ApiResult, RequestError};
use super::extract::UrlQuery;
use super::shared_sample::SharedSample;
use super::{ApiState, SharedState};
use crate::member_limit::find_shortage_cause;
use crate::metrics::HostSample;
use crate::node::ReplicaRole;

const OPENMETRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// These routes need no token, so their requests share the work of the shards and the arbiter.
#[derive(Default)]
pub(super) struct MonitoringSamples {
    readiness: SharedSample<ApiResult<&'static str>>,
    convergence: SharedSample<ApiResult<&'static str>>,
    metrics: SharedSample<Bytes>,
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ReadinessQuery {
    /// Whether the agent must have learned of every registered host. This replaces the check for
    /// a rolling upgrade.
    converged: Option<bool>,
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct HealthQuery {
    /// The expected `agent_id`. Another agent at the same address fails the check.
    agent_id: Option<String>,
}

/// Check that the agent runs.
#[utoipa::path(
    get, path = "/healthz", params(HealthQuery), security(()),
    responses((status = OK, description = "It runs")),
)]
pub(super) async fn check_health(
    State(state): SharedState,
    UrlQuery(query): UrlQuery<HealthQuery>,
) -> ApiResult<&'static str> {
    if let Some(agent_id) = query.agent_id
        && agent_id != state.node.get_membership().get_local_record().identity.agent.to_string()
    {
        let message = "agent_id names another agent than this one";
        return Err(RequestError::new(ErrorCode::HostUnavailable, message));
    }
    Ok("ok\n")
}

/// Check that the agent can run matches, reaches every arbiter shard and is not shutting down.
///
/// After a restart it also fails until a rolling upgrade may go on to the next hosts.
#[utoipa::path(
    get, path = "/readyz", params(ReadinessQuery), security(()),
    responses((status = OK, description = "It is ready")),
)]
pub(super) async fn check_readiness(
    State(state): SharedState,
    UrlQuery(query): UrlQuery<ReadinessQuery>,
) -> ApiResult<&'static str> {
    let must_converge = query.converged == Some(true);
    let samples = &state.monitoring_samples;
    let sample = if must_converge { &samples.convergence } else { &samples.readiness };
    sample.take_sample(|| compute_readiness(&state, must_converge)).await
}

async fn compute_readiness(state: &ApiState, must_converge: bool) -> ApiResult<&'static str> {
    let refuse = |message| Err(RequestError::new(ErrorCode::HostUnavailable, message));
    if state.is_shutting_down() {
        return refuse("the agent is shutting down");
    }
    if state.node.get_membership().get_local_record().fault.is_some() {
        return refuse("the host cannot run matches; `understudy host list` gives the reason");
    }
    if state.arbiter.has_space_alarm() {
        let message = "etcd has the alarm NOSPACE, and refuses registrations";
        return Err(RequestError::new(ErrorCode::ArbiterUnavailable, message));
    }
    // The cause names the addresses of the arbiter, and this route is not authenticated.
    let hide_cause = |_| RequestError::new(ErrorCode::ArbiterUnavailable, "arbiter unavailable");
    state.arbiter.check_added_shards().await.map_err(RequestError::from).map_err(hide_cause)?;
    if state.arbiter.start_complete_read().await.is_err() {
        let message = "the arbiter has lost data, and is recovering; `understudy match list` gives the reason";
        return Err(RequestError::new(ErrorCode::ArbiterUnavailable, message));
    }
    if state.arbiter.find_data_loss_time().is_some()
        && state.node.list_replicas().await.iter().any(|replica| replica.is_record_lost)
    {
        let message = "the arbiter has lost data, and lacks the record of a match of this host";
        return Err(RequestError::new(ErrorCode::ArbiterUnavailable, message));
    }
    if !must_converge {
        if state.upgrade_gate.is_open() {
            state.read_host(&state.host_name).await.map_err(hide_cause)?;
        } else if let Err(reason) = state.try_open_upgrade_gate().await.map_err(hide_cause)? {
            return refuse(reason);
        }
        // This comes last, since it also fails for about a second after each start.
        return match state.node.get_membership().is_reachable() {
            true => Ok("ok\n"),
            false => refuse(
                "no other agent reaches this one; open the port of peer_address for UDP and TCP, \
                 on this host and on the other hosts of its compatibility class",
            ),
        };
    }
    let registered_hosts = state.read_all_hosts().await.map_err(hide_cause)?;
    let known_hosts = state.node.get_membership().list_hosts();
    let is_converged = registered_hosts.0.values().all(|registered| {
        known_hosts.iter().any(|known| known.record.identity == registered.record.value.identity)
    });
    if is_converged { Ok("ok\n") } else { refuse("the agent has not learned of every host yet") }
}

/// Read the Prometheus metrics of the agent.
#[utoipa::path(
    get, path = "/metrics", security(()),
    responses((status = OK, description = "The metrics", content_type = "application/openmetrics-text")),
)]
pub(super) async fn get_metrics(State(state): SharedState) -> impl IntoResponse {
    let text = state.monitoring_samples.metrics.take_sample(|| encode_metrics(&state)).await;
    ([(CONTENT_TYPE, OPENMETRICS_CONTENT_TYPE)], text)
}

async fn encode_metrics(state: &ApiState) -> Bytes {
    let (replicas, liveness, added_shards) = tokio::join!(
        state.node.list_replicas(),
        state.arbiter.get_record::<HostLiveness>(&state.host_name),
        state.arbiter.check_added_shards(),
    );
    let members = replicas.iter().filter(|replica| replica.role.is_member() && replica.epoch.0 > 0);
    let primaries = replicas.iter().filter(|replica| replica.role == ReplicaRole::Primary);
    let record = state.node.get_membership().get_local_record();
    let fleet = state.node.get_membership().list_hosts();
    let sample = HostSample {
        shortage_causes: (primaries.clone())
            .filter(|it| !it.is_starting && it.member_hosts.len() < it.copy_count)
            .map(|replica| find_shortage_cause(&record, &replica.member_hosts, &fleet))
            .collect(),
        unprotected_replica_count: members.filter(|replica| !replica.is_protected).count(),
        staged_primary_count: primaries.clone().filter(|replica| replica.is_staged).count(),
        unstaged_primary_count: (primaries.clone())
            .filter(|replica| !replica.is_staged && !replica.is_starting)
            .count(),
        overloads: (primaries.clone().filter_map(|replica| replica.overload.clone()))
            .filter(|report| {
                WallTime::from(SystemTime::now()) - report.observed_at < REPORT_LIFETIME
            })
            .collect(),
        player_count: primaries.map(|replica| replica.player_count).sum(),
        is_arbiter_reachable: liveness.is_ok()
            && added_shards.is_ok()
            && !state.arbiter.has_space_alarm(),
        arbiter_data_lost_at: state.arbiter.find_data_loss_time(),
        unrecorded_member_count: replicas.iter().filter(|replica| replica.is_record_lost).count(),
        etcd_request_count: state.arbiter.count_etcd_requests(),
        partner_count: state.node.get_membership().count_partners(),
        is_reachable: state.node.get_membership().is_reachable(),
        is_cordoned: record.is_cordoned,
        is_unusable: record.fault.is_some(),
        is_capacity_low: state.node.get_membership().is_capacity_low(),
        replica_capacity: record.replica_capacity,
        memory_capacity_bytes: record.memory_capacity_bytes,
    };
    state.metrics.encode_text(&sample).into()
}
