//! The handlers that migrate and remove a match.

use axum::Json;
use axum::extract::State;
use axum::http::{Method, StatusCode};
use understudy_operator::api::{ErrorCode, MatchInfo, MatchQuery, MigrateRequest, validate_name};
use understudy_operator::client::format_match_path;
use understudy_operator::client::transport::{ApiRequest, decode_body};
use understudy_protocol::records::MatchRecord;

use super::SharedState;
use super::error::{ApiResult, RequestError};
use super::extract::{IsForwarded, JsonBody, PathName, UrlQuery};
use super::forward::LONG_PROBE_TIMEOUT;
use super::host_table::require_same_class;
use super::records::MatchView;
use crate::node::CommandError;

/// Move a member of a match off its host.
///
/// A primary hands over to its backup, and the new replica becomes the backup.
#[utoipa::path(
    post, path = "/v1/matches/{name}/migrate", params(("name" = String, Path), MatchQuery),
    request_body = MigrateRequest,
    responses((status = OK, description = "The member has left", body = MatchInfo)),
)]
pub(super) async fn migrate_match(
    State(state): SharedState,
    PathName(name): PathName,
    IsForwarded(is_forwarded): IsForwarded,
    UrlQuery(query): UrlQuery<MatchQuery>,
    JsonBody(request): JsonBody<MigrateRequest>,
) -> ApiResult<Json<MatchInfo>> {
    let MigrateRequest { from_host, to_host } = &request;
    for host in [from_host].into_iter().chain(to_host) {
        validate_name("host name", host).map_err(RequestError::reject_request)?;
    }
    let view = state.read_match(&name, query.id.as_deref()).await?;
    view.require_running()?;
    let source = state.read_host(from_host).await?;
    let record = view.get_record();
    if !has_member_on(record, from_host) {
        return report_migration(&view, &request);
    }
    if let Some(host) = to_host {
        if has_member_on(record, host) {
            let message = format!("host {host} already holds a member of match {name}");
            return Err(RequestError::new(ErrorCode::Conflict, message));
        }
        require_same_class(&source.record.value, &state.read_schedulable_host(host).await?)?;
    }
    if !is_forwarded && *from_host != state.host_name {
        let path = format_match_path(&name, "/migrate")?;
        let request =
            ApiRequest::new(Method::POST, path).set_query(&view.create_query()).set_body(&request);
        let response = state.forward_request(&source.record.value, request, LONG_PROBE_TIMEOUT);
        return Ok(Json(decode_body(response.await?.body())?));
    }
    let result = state.node.migrate_replica(record.descriptor.id, to_host.clone()).await;
    let view = state.reread_match(&view).await?;
    view.require_running()?;
    match result {
        // A duplicate of the request may have moved the member.
        Err(error) if has_member_on(view.get_record(), from_host) => {
            let code = match error {
                CommandError::MigrationTimeout => ErrorCode::Timeout,
                _ => ErrorCode::Conflict,
            };
            let message = format!("cannot move match {name} off host {from_host}: {error}");
            Err(RequestError::new(code, message))
        }
        _ => report_migration(&view, &request),
    }
}

fn has_member_on(record: &MatchRecord, host: &str) -> bool {
    [&record.primary, &record.backup].iter().any(|member| member.host.name == host)
}

/// Answers `request` once its member has left. A failover may have replaced that member on another host.
fn report_migration(view: &MatchView, request: &MigrateRequest) -> ApiResult<Json<MatchInfo>> {
    let record = view.get_record();
    match &request.to_host {
        Some(to_host) if !has_member_on(record, to_host) => {
            let (name, from_host) = (&record.descriptor.name, &request.from_host);
            let message = format!(
                "match {name} has no member on host {from_host} to move to {to_host}: its members \
                 are on {} and {}",
                record.primary.host.name, record.backup.host.name
            );
            Err(RequestError::new(ErrorCode::Conflict, message))
        }
        _ => Ok(Json(view.summarize_match())),
    }
}

/// Remove a match whose end or loss is recorded, which frees its name.
#[utoipa::path(
    delete, path = "/v1/matches/{name}", params(("name" = String, Path), MatchQuery),
    responses((status = NO_CONTENT, description = "The match is removed")),
)]
pub(super) async fn remove_match(
    State(state): SharedState,
    PathName(name): PathName,
    UrlQuery(query): UrlQuery<MatchQuery>,
) -> ApiResult<StatusCode> {
    let mut view = state.read_match(&name, query.id.as_deref()).await?;
    while view.get_record().end.is_some() {
        if state.delete_match(&view.stored.record).await? {
            return Ok(StatusCode::NO_CONTENT);
        }
        view = state.reread_match(&view).await?;
    }
    let problem = match view.require_running() {
        Ok(()) => "is running",
        Err(_) => "is listed as lost, but its hosts may only be paused or cut off",
    };
    let message = format!("match {name} {problem}; `understudy match stop {name}` ends it");
    Err(RequestError::new(ErrorCode::Conflict, message))
}
