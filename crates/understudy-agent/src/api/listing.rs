//! The handlers that list and describe matches.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::Response;
use futures_util::future::try_join_all;
use understudy_arbiter::ListOptions;
use understudy_operator::api::{
    ListMatchesQuery, MatchDetails, MatchInfo, MatchPage, Overview, RecentFailover,
};
use understudy_protocol::records::{ReconfigurationCause, ReconfigurationReport};

use super::error::{ApiResult, RequestError};
use super::extract::{PathName, UrlQuery};
use super::match_scan::{MatchBatch, MatchScan};
use super::page_encoder::PageEncoder;
use super::summary::{derive_state, describe_failover, describe_match, summarize_match};
use super::{ApiState, SharedState};
use crate::match_history::{HistoryArchive, MAX_STATUS_HISTORY_LENGTH, merge_history};

/// Four batches. Their transfer from the arbiter and their encoding overlap only within one page.
const MAX_PAGE_LENGTH: usize = 32_768;
const RECENT_FAILOVER_COUNT: usize = 50;
/// An overview is reused for this long for each page that it scanned, which bounds the load that
/// open status pages put on the arbiter.
const OVERVIEW_LIFETIME_PER_PAGE: Duration = Duration::from_secs(2);

/// List matches.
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
    let options = ListOptions {
        start_after: query.start_after,
        limit: Some(limit),
        ..ListOptions::default()
    };
    let mut scan = MatchScan::start_scan(&state, options);
    let is_selected = move |summary: &MatchInfo| {
        let hosts = [&summary.primary, &summary.backup, &summary.spare];
        query.state.is_none_or(|state| state == summary.state)
            && (query.host.is_none() || hosts.contains(&&query.host))
            && labels.iter().all(|(key, value)| summary.labels.get(key) == Some(value))
    };
    let mut encoder = PageEncoder::new(&headers)?;
    while let Some(MatchBatch { matches, hosts }) = scan.read_batch().await? {
        let is_selected = is_selected.clone();
        // A batch takes milliseconds, which a claim on the same worker must not wait for.
        let encode_batch = move || {
            (matches.into_iter())
                .map(|it| summarize_match(&it.record.value, it.status.as_ref(), &hosts))
                .filter(is_selected)
                .try_for_each(|summary| encoder.append_match(&summary))
                .map(|()| encoder)
        };
        encoder = tokio::task::spawn_blocking(encode_batch).await??;
    }
    Ok(encoder.finish_page(scan.next_start_after.as_deref())?)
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
    get, path = "/v1/matches/{name}", params(("name" = String, Path)),
    responses((status = OK, description = "The match", body = MatchDetails)),
)]
pub(super) async fn get_match(
    State(state): SharedState,
    PathName(name): PathName,
) -> ApiResult<Json<MatchDetails>> {
    let mut view = state.read_match(&name, None).await?;
    // A report enters the archive before it leaves the status, so this order of reads misses none.
    if let Some(status) = &mut view.stored.status
        && status.history.len() >= MAX_STATUS_HISTORY_LENGTH
        && let Some(archive) = state.arbiter.get_record::<HistoryArchive>(&name).await?
        && archive.value.id == status.id
    {
        merge_history(&mut status.history, archive.value.reports);
    }
    Ok(Json(describe_match(view.get_record(), view.stored.status.as_ref(), &view.hosts)))
}

/// Summarize the cluster.
#[utoipa::path(
    get, path = "/v1/overview",
    responses((status = OK, description = "The summary, which may be seconds old", body = Overview)),
)]
pub(super) async fn get_overview(State(state): SharedState) -> ApiResult<Json<Overview>> {
    let mut cache = state.cached_overview.lock().await;
    if let Some((_, overview)) = cache.as_ref().filter(|(expiry, _)| Instant::now() < *expiry) {
        return Ok(Json(overview.clone()));
    }
    let (overview, page_count) = compute_overview(&state).await?;
    *cache = Some((Instant::now() + OVERVIEW_LIFETIME_PER_PAGE * page_count, overview.clone()));
    Ok(Json(overview))
}

/// Returns the overview and the number of pages that it took.
async fn compute_overview(state: &ApiState) -> ApiResult<(Overview, u32)> {
    let mut match_counts = BTreeMap::new();
    let mut recent_failovers = Vec::new();
    let mut scan = MatchScan::start_scan(state, ListOptions::default());
    let mut match_count = 0;
    while let Some(batch) = scan.read_batch().await? {
        match_count += batch.matches.len();
        for stored in &batch.matches {
            let record = &stored.record.value;
            *match_counts.entry(derive_state(record, &batch.hosts)).or_default() += 1;
        }
        let statuses = batch.matches.iter().filter_map(|stored| {
            Some((stored.record.value.descriptor.name.as_str(), stored.status.as_ref()?))
        });
        for (name, status) in statuses {
            recent_failovers.extend(list_failovers(name, &status.history));
        }
        keep_latest_failovers(&mut recent_failovers);
    }
    add_archived_failovers(state, &mut recent_failovers).await?;
    let hosts = state.describe_hosts(state.read_all_hosts().await?);
    let page_count = match_count.div_ceil(MAX_PAGE_LENGTH).max(1) as u32;
    Ok((Overview { hosts, match_counts, recent_failovers }, page_count))
}

/// Adds older failovers of the matches in `failovers`. No other match can have a recent one.
async fn add_archived_failovers(
    state: &ApiState,
    failovers: &mut Vec<RecentFailover>,
) -> ApiResult<()> {
    let names: BTreeSet<_> = failovers.iter().map(|recent| recent.name.clone()).collect();
    let reads = names.iter().map(|name| state.arbiter.get_record::<HistoryArchive>(name));
    for (name, archive) in names.iter().zip(try_join_all(reads).await?) {
        failovers.extend(archive.iter().flat_map(|it| list_failovers(name, &it.value.reports)));
    }
    keep_latest_failovers(failovers);
    Ok(())
}

fn list_failovers(
    name: &str,
    reports: &[ReconfigurationReport],
) -> impl Iterator<Item = RecentFailover> {
    let reports = reports.iter().filter(|report| report.cause != ReconfigurationCause::Start);
    reports
        .map(|report| RecentFailover { name: name.to_owned(), failover: describe_failover(report) })
}

fn keep_latest_failovers(failovers: &mut Vec<RecentFailover>) {
    failovers.sort_by_key(|recent| Reverse(recent.failover.completed_at));
    failovers.dedup();
    failovers.truncate(RECENT_FAILOVER_COUNT);
}
