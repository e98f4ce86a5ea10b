//! Exports the files of a running match, and has a second member confirm them.
//!
//! Equal archives are right whatever their steps are. Different ones prove damage only if they are of one step,
//! so a further attempt holds both processes after the same one.

use std::fs::File;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use axum::Json;
use axum::extract::State;
use axum::http::Method;
use futures_util::FutureExt;
use understudy_operator::api::{ErrorCode, MatchQuery};
use understudy_operator::client::transport::decode_body;

use super::cluster::MatchHosts;
use super::orders::parse_match_id;
use crate::api::error::{ApiResult, RequestError};
use crate::api::extract::{JsonBody, UrlQuery};
use crate::api::forward::SHORT_PROBE_TIMEOUT;
use crate::api::records::MatchView;
use crate::api::{ApiState, SharedState};
use crate::node::{ExportReport, ExportRequest};

/// The attempts to reach the same step as one other member. Each allows more time than its predecessor took.
const MAX_ATTEMPT_COUNT: usize = 6;

/// The least time from a request to its hold.
const MIN_HOLD_DELAY: Duration = Duration::from_millis(50);

pub(super) fn convert_error(state: &ApiState, error: &anyhow::Error) -> RequestError {
    RequestError::new(ErrorCode::HostUnavailable, format!("host {}: {error:#}", state.host_name))
}

/// Handles `POST /v1/matches/NAME/file-digest`.
pub(in crate::api) async fn hash_files(
    State(state): SharedState,
    UrlQuery(query): UrlQuery<MatchQuery>,
    JsonBody(request): JsonBody<ExportRequest>,
) -> ApiResult<Json<ExportReport>> {
    let export = state.node.export_files(parse_match_id(query)?, request, false).await;
    export.map(|(report, _)| Json(report)).map_err(|error| convert_error(&state, &error))
}

async fn request_report(
    hosts: &MatchHosts,
    name: &str,
    request: ExportRequest,
) -> ApiResult<ExportReport> {
    let host = hosts.find_other_host(name).await?;
    let api_request = hosts.create_request(Method::POST, "/file-digest")?;
    let api_request = api_request.set_query(&hosts.create_query()).set_body(&request);
    let response = hosts.state.forward_request(&host, api_request, SHORT_PROBE_TIMEOUT).await?;
    Ok(decode_body(response.body())?)
}

/// The comparisons of the local member with other members.
struct Comparison {
    hosts: MatchHosts,
    /// The time from the next request to its hold. The first request needs none if the files rarely change.
    hold_delay: Option<Duration>,
    is_large: bool,
}

impl Comparison {
    /// Returns the local files, or why the member on the host `name` does not confirm them. The outer error is local.
    async fn compare_files(&mut self, name: &str) -> anyhow::Result<Result<File, String>> {
        let (node, id) = (&self.hosts.state.node, self.hosts.match_id);
        for _ in 0..MAX_ATTEMPT_COUNT {
            let (started_at, match_time) = (Instant::now(), node.read_match_time(id).await?);
            let hold_time = self.hold_delay.map(|delay| match_time + delay);
            let request = ExportRequest { hold_time, is_large: self.is_large };
            let ((local, file), remote) = tokio::try_join!(
                node.export_files(id, request, true),
                request_report(&self.hosts, name, request).map(Ok)
            )?;
            self.is_large = local.is_large;
            match remote {
                Err(error) => return Ok(Err(error.0.message)),
                Ok(remote) if remote.digest == local.digest => {
                    return Ok(Ok(file.context("the export has not stored the files")?));
                }
                Ok(ExportReport { step: Some(step), .. }) if local.step == Some(step) => {
                    return Ok(Err(format!("host {name} has different files after step {step}")));
                }
                Ok(_) => self.hold_delay = Some(started_at.elapsed() + MIN_HOLD_DELAY),
            }
        }
        Ok(Err(format!(
            "host {name} has not reached the same step in {MAX_ATTEMPT_COUNT} attempts"
        )))
    }
}

/// Returns an archive of the files of the local member, if another member has equal ones.
pub(super) async fn export_confirmed_files(
    state: &Arc<ApiState>,
    view: &MatchView,
) -> anyhow::Result<File> {
    let descriptor = &view.get_record().descriptor;
    let _guard = state.export_locks.lock_match(descriptor.id).await;
    let mut others: Vec<_> = view.get_record().list_members().map(|it| &it.host).collect();
    others.retain(|host| host.name != state.host_name);
    // The last members are usually lazy followers, for which no player waits.
    others.reverse();
    others.sort_by_key(|host| view.hosts.get_condition(host));
    let hosts = MatchHosts::new(state.clone(), descriptor.id, &descriptor.name);
    let (mut comparison, mut reasons) =
        (Comparison { hosts, hold_delay: None, is_large: false }, Vec::new());
    for host in others {
        match comparison.compare_files(&host.name).await? {
            Ok(file) => return Ok(file),
            Err(reason) => reasons.push(reason),
        }
    }
    bail!("no second member confirms its files ({})", reasons.join("; "))
}
