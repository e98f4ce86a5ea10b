//! Asks hosts whether a match has expired that a rolled-back arbiter shows as running.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::Method;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use understudy_operator::api::{ErrorCode, MatchQuery};
use understudy_operator::client::format_match_path;
use understudy_operator::client::transport::{ApiRequest, Transport, decode_body, read_body};
use understudy_protocol::records::{HostRecord, MatchDescriptor, MatchRecord};

use super::SharedState;
use super::error::{ApiResult, RequestError};
use super::extract::UrlQuery;
use super::results::parse_match_id;
use crate::disk::{FILE_TIMEOUT, run_file_operation};

/// A host that takes longer gives no evidence.
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

/// Handles `GET /v1/matches/NAME/expiry`.
pub(super) async fn read_expiry(
    State(state): SharedState,
    UrlQuery(query): UrlQuery<MatchQuery>,
) -> ApiResult<Json<bool>> {
    let (match_id, results) = (parse_match_id(query)?, state.node.get_host().results.clone());
    let search = move |_: &_| results.store.get_expiry_log().contains_match(match_id);
    run_file_operation(FILE_TIMEOUT, search).await.map(Json).map_err(|error| {
        let message = format!("host {} cannot read its expiry log: {error:#}", state.host_name);
        RequestError::new(ErrorCode::HostUnavailable, message)
    })
}

/// Returns whether one of `hosts` has deleted its copy of the match of `record` after the removal or the expiry of that
/// match. `false` means that this is unknown. The hosts of the members usually know, so the others are asked last.
pub async fn is_expiry_logged(
    transport: &Transport,
    hosts: Vec<&HostRecord>,
    record: &MatchRecord,
) -> bool {
    let (member_hosts, other_hosts) = (hosts.into_iter())
        .partition(|host| record.list_members().any(|it| it.host.name == host.identity.name));
    query_expiry(transport, member_hosts, &record.descriptor).await
        || query_expiry(transport, other_hosts, &record.descriptor).await
}

async fn query_expiry(
    transport: &Transport,
    hosts: Vec<&HostRecord>,
    descriptor: &MatchDescriptor,
) -> bool {
    let query_host = async |address| {
        let request = ApiRequest::new(Method::GET, format_match_path(&descriptor.name, "/expiry")?)
            .set_query(&MatchQuery { id: Some(descriptor.id.to_string()) });
        let response = read_body(transport.send_request(address, &request).await?).await?;
        decode_body::<bool>(response.body())
    };
    let queries = FuturesUnordered::new();
    for host in hosts {
        queries.push(tokio::time::timeout(QUERY_TIMEOUT, query_host(host.api_address)));
    }
    queries.any(|answer| std::future::ready(matches!(answer, Ok(Ok(true))))).await
}
