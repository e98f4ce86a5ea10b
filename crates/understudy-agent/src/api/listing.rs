//! The handlers that list and describe matches.

use std::io;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use understudy_arbiter::ListOptions;
use understudy_matchmaking::Lifecycle;
use understudy_operator::api::{
    ListMatchesQuery, MatchDetails, MatchInfo, MatchPage, MatchQuery, MatchState, NEXT_PAGE_HEADER,
    Phase,
};

use super::SharedState;
use super::error::{ApiResult, RequestError};
use super::extract::{PathName, UrlQuery};
use super::match_scan::{MatchBatch, MatchScan};
use super::page_encoder::{PageEncoder, PageFormat};
use super::records::StoredMatch;
use super::summary::{apply_lifecycle, describe_match, summarize_match};
use crate::match_history::{HistoryArchive, MAX_STATUS_HISTORY_LENGTH, merge_history};

/// Four batches.
const MAX_PAGE_LENGTH: usize = 32_768;
/// The number of pages of one stream that are encoded at a time.
const ENCODING_CONCURRENCY: usize = 3;

/// List matches.
///
/// With `Accept: application/x-ndjson`, the body is a stream of pages, one on each line.
#[utoipa::path(
    get, path = "/v1/matches", params(ListMatchesQuery),
    responses((status = OK, description = "One page", body = MatchPage)),
)]
pub(super) async fn list_matches(
    State(state): SharedState,
    UrlQuery(query): UrlQuery<ListMatchesQuery>,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let limit = query.limit.unwrap_or(MAX_PAGE_LENGTH);
    if !(1..=MAX_PAGE_LENGTH).contains(&limit) {
        let message = format!("limit is {limit}; expected 1 to {MAX_PAGE_LENGTH}");
        return Err(RequestError::reject_request(message));
    }
    let labels = parse_labels(query.labels.as_deref().unwrap_or_default())?;
    let filter = MatchFilter {
        state: query.state,
        host: query.host,
        labels,
        pool: query.pool,
        phase: query.phase,
    };
    let format = PageFormat::negotiate_format(&headers);
    let options = ListOptions {
        start_after: query.start_after,
        limit: if format.is_stream { query.limit } else { Some(limit) },
        ..ListOptions::default()
    };
    let scan = MatchScan::start_listing(state, options).await?;
    match format.is_stream {
        true => stream_pages(scan, filter, format).await,
        false => encode_single_page(scan, filter, format).await,
    }
}

/// The conditions that a listed match must meet.
#[derive(Clone)]
struct MatchFilter {
    state: Option<MatchState>,
    host: Option<String>,
    labels: Vec<(String, String)>,
    pool: Option<String>,
    phase: Option<Phase>,
}

impl MatchFilter {
    fn is_selected(&self, summary: &MatchInfo) -> bool {
        let has_host = |host| summary.members.iter().chain(&summary.spare).any(|it| it == host);
        self.state.is_none_or(|state| state == summary.state)
            && self.host.as_ref().is_none_or(has_host)
            && (self.pool.is_none() || self.pool == summary.pool)
            && (self.phase.is_none() || self.phase == summary.phase)
            && self.labels.iter().all(|(key, value)| summary.labels.get(key) == Some(value))
    }

    /// It takes milliseconds, which a claim must not wait for, so it runs on a blocking thread.
    fn append_batch(&self, encoder: &mut PageEncoder, batch: &MatchBatch) -> io::Result<()> {
        let absent_lifecycle = Lifecycle::default();
        let summarize_stored = |it: &StoredMatch| {
            let mut summary = summarize_match(&it.record.value, it.status.as_ref(), &batch.hosts);
            apply_lifecycle(&mut summary, it.lifecycle.as_deref().unwrap_or(&absent_lifecycle));
            summary
        };
        (batch.matches.iter())
            .map(summarize_stored)
            .filter(|summary| self.is_selected(summary))
            .try_for_each(|summary| encoder.append_match(&summary))
    }
}

async fn encode_single_page(
    mut scan: MatchScan,
    filter: MatchFilter,
    format: PageFormat,
) -> ApiResult<Response> {
    let (mut encoder, mut next_start_after) = (PageEncoder::new(format)?, None);
    while let Some(batch) = scan.read_batch().await? {
        next_start_after.clone_from(&batch.next_start_after);
        let filter = filter.clone();
        let encode_batch = move || filter.append_batch(&mut encoder, &batch).map(|()| encoder);
        encoder = tokio::task::spawn_blocking(encode_batch).await??;
    }
    let body = encoder.finish_page(next_start_after.as_deref())?;
    let next_page_header = next_start_after.map(|name| [(NEXT_PAGE_HEADER, name)]);
    Ok((next_page_header, format.create_response(body.into())).into_response())
}

/// Sends each batch as a page. A failure of the arbiter after the first batch ends the stream. The
/// client continues from the last `next_start_after`, and that request has a status code to report it.
async fn stream_pages(
    mut scan: MatchScan,
    filter: MatchFilter,
    format: PageFormat,
) -> ApiResult<Response> {
    let first_batch = scan.read_batch().await?;
    let later_batches = stream::unfold(scan, |mut scan| async move {
        let result = scan.read_batch().await;
        let batch =
            result.inspect_err(|error| tracing::warn!(error = %error.0, "a listing ends early"));
        Some((batch.ok()??, scan))
    });
    let spawn_encoder = move |batch: MatchBatch| {
        let filter = filter.clone();
        tokio::task::spawn_blocking(move || {
            let mut encoder = PageEncoder::new(format)?;
            filter.append_batch(&mut encoder, &batch)?;
            encoder.finish_page(batch.next_start_after.as_deref())
        })
    };
    let encoders = stream::iter(first_batch).chain(later_batches).map(spawn_encoder);
    let pages = encoders.buffered(ENCODING_CONCURRENCY).map(|page| page?);
    Ok(format.create_response(Body::from_stream(pages)))
}

fn parse_labels(text: &str) -> ApiResult<Vec<(String, String)>> {
    let parse_label = |label: &str| match label.split_once('=') {
        Some((key, value)) => Ok((key.to_owned(), value.to_owned())),
        None => Err(RequestError::reject_request(format!("label {label:?} is not KEY=VALUE"))),
    };
    text.split_terminator(',').map(parse_label).collect()
}

/// Describe a match and its failover history.
#[utoipa::path(
    get, path = "/v1/matches/{name}", params(("name" = String, Path), MatchQuery),
    responses((status = OK, description = "The match", body = MatchDetails)),
)]
pub(super) async fn get_match(
    State(state): SharedState,
    PathName(name): PathName,
    UrlQuery(query): UrlQuery<MatchQuery>,
) -> ApiResult<Json<MatchDetails>> {
    let mut view = state.read_match(&name, query.id.as_deref()).await?;
    let lifecycle = state.arbiter.get_record::<Lifecycle>(&name).await?;
    // A report enters the archive before it leaves the status, so this order of reads misses none.
    if let Some(status) = &mut view.stored.status
        && status.history.len() >= MAX_STATUS_HISTORY_LENGTH
        && let Some(archive) = state.arbiter.get_record::<HistoryArchive>(&name).await?
        && archive.value.id == status.id
    {
        merge_history(&mut status.history, archive.value.reports);
    }
    let (record, hosts) = (view.get_record(), &view.hosts);
    let change = state.list_failure_times(hosts).describe_change(record, hosts);
    let fleet = state.node.get_membership().list_hosts();
    let lifecycle =
        lifecycle.map(|it| it.value).filter(|it| it.belongs_to_match(record.descriptor.id));
    let status = view.stored.status.as_ref();
    Ok(Json(describe_match(record, status, hosts, &fleet, change, lifecycle.unwrap_or_default())))
}
