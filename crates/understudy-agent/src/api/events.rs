//! The handler of the event stream.

use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use understudy_matchmaking::EventStart;
use understudy_operator::api::{EventPage, EventsQuery, LATEST_CURSOR};

use super::error::ApiResult;
use super::extract::UrlQuery;
use super::{POLL_INTERVAL, SharedState};

/// The longest wait for an event. A revoked token is refused at the next request.
const WAIT_TIMEOUT: Duration = Duration::from_secs(10);

/// Read events.
///
/// Repeat the request with the `cursor` of the response, on any agent. It fails with `cursor_expired` if an
/// event may be missing.
#[utoipa::path(
    get, path = "/v1/events", params(EventsQuery),
    responses((status = OK, description = "The next events", body = EventPage)),
)]
pub(super) async fn read_events(
    State(state): SharedState,
    UrlQuery(query): UrlQuery<EventsQuery>,
) -> ApiResult<Json<EventPage>> {
    let start = match query.after.as_deref() {
        None => EventStart::Oldest,
        Some(LATEST_CURSOR) => EventStart::Latest,
        Some(cursor) => EventStart::After(cursor),
    };
    let (store, started_at) = (state.get_store(), Instant::now());
    let mut page = store.read_events(start).await?;
    while query.wait && page.events.is_empty() && started_at.elapsed() < WAIT_TIMEOUT {
        tokio::time::sleep(POLL_INTERVAL).await;
        page = store.read_events(EventStart::After(&page.cursor)).await?;
    }
    state.metrics.matchmaking.record_served_events(page.events.len());
    Ok(Json(page))
}
