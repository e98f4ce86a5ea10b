//! The request and response bodies of the operator API.

mod access;
mod error;
mod events;
mod hosts;
mod images;
mod lifecycle;
mod matches;
mod overview;
mod pools;
mod relays;
mod start;

pub use access::{CreateTokenRequest, SCOPED_TOKEN_PREFIX, TokenInfo, TokenScope};
pub use error::{ApiError, ErrorCode};
pub use events::{Event, EventKind, EventPage, EventsQuery, LATEST_CURSOR};
pub use hosts::{HostCpu, HostInfo, HostState, ReplicaInfo};
pub use images::{IMAGE_DIGEST_LABEL, ImagePull, PullImageRequest};
pub use lifecycle::{Counter, POOL_LABEL, Phase, ValueList, validate_metadata};
pub use matches::{
    Failover, IssueTokensRequest, ListMatchesQuery, LogChunk, LogsQuery, MatchDetails, MatchInfo,
    MatchPage, MatchQuery, MatchState, MigrateRequest, Overload, ShortageCause, SignalRequest,
    StopRequest, TokenList,
};
pub use overview::{FailedHost, Overview, RecentFailover, RecentMatch};
pub use pools::{
    AllocateRequest, Allocation, CreatePoolRequest, MAX_WARM_COUNT, PoolFailure, PoolInfo,
    PoolQuery, UpdatePoolRequest, validate_pool_name,
};
pub use relays::{
    CreateRouteRequest, CreatedRoute, RelayGroupKey, RelayRoute, RelayTable, RelayTableQuery,
    RouteInfo,
};
pub use start::{NameGeneration, StartMatchRequest};

/// The response header of a log request that is `true` if no output follows the returned bytes.
pub const LOG_COMPLETE_HEADER: &str = "understudy-log-complete";
/// The response header with the length of the output or the recording, as far as it is known.
pub const ARTIFACT_LENGTH_HEADER: &str = "understudy-length";
/// The response header with which a host tells another where the gap at the requested offset ends.
pub const STORED_OFFSET_HEADER: &str = "understudy-stored-offset";
/// The response header that repeats [`MatchPage::next_start_after`] of a single page, unless that is null.
pub const NEXT_PAGE_HEADER: &str = "understudy-next-start-after";
/// The media type of consecutive [`MatchPage`]s, one on each line.
pub const PAGE_STREAM_MEDIA_TYPE: &str = "application/x-ndjson";
/// The content coding of a [`MatchPage`], if the request accepts it.
pub const PAGE_ENCODING: &str = "zstd";
/// The request header with which an agent tells another to serve a request on its own host.
pub const FORWARDED_HEADER: &str = "understudy-forwarded";
/// The value of [`FORWARDED_HEADER`] from an agent that asks further hosts for a gap in the output.
pub const FORWARDED_SEARCH_VALUE: &str = "search";
/// The request header whose value is the same in all retries of one signal or allocation.
pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";
/// The largest length of the name of a match, host, rack or label.
pub const MAX_NAME_LENGTH: usize = 63;

/// Checks that `name` can serve as a file name, a URL path segment and an arbiter key.
/// `description` names the value in the error.
pub fn validate_name(description: &str, name: &str) -> Result<(), String> {
    let is_valid = name.len() <= MAX_NAME_LENGTH
        && name.starts_with(|character: char| character.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    if is_valid {
        return Ok(());
    }
    let excerpt: String = name.chars().take(2 * MAX_NAME_LENGTH).collect();
    Err(format!(
        "invalid {description} {excerpt:?}: expected 1 to {MAX_NAME_LENGTH} ASCII letters, digits, \
         '-', '_' or '.', starting with a letter or digit"
    ))
}

/// The part of a `host_unavailable` message by which an agent says that the fault is probably its own.
pub const PARTITION_NOTICE: &str = "may be partitioned from other hosts";
