//! The handler that starts a match.

mod generation;

use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use axum::extract::State;
use axum::http::Method;
use axum::{Extension, Json};
use rustix::fs::{Access, access};
use understudy_core::detector::PeerHealth;
use understudy_core::placement::{CpuShortage, HostSummary, PlacementRequest, Purpose};
use understudy_core::replica::LISTEN_TIMEOUT;
use understudy_operator::api::{
    ErrorCode, MatchInfo, MatchState, NameGeneration, ShortageCause, StartMatchRequest,
};
use understudy_operator::client::transport::{ApiRequest, decode_body};
use understudy_protocol::records::{HostIdentity, HostRecord, MatchDescriptor, MatchRecord};
use utoipa::IntoParams;

pub(super) use self::generation::PauseMonitor;
use self::generation::{infer_generation, read_generation};
use super::error::{ApiResult, RequestError};
use super::extract::{EmptyQuery, IsForwarded, JsonBody, PathName, UrlQuery};
use super::forward::{LONG_PROBE_TIMEOUT, SHORT_PROBE_TIMEOUT};
use super::host_table::require_same_class;
use super::images::{pin_image, prepare_start};
use super::records::MatchView;
use super::results::read_console_tail;
use super::summary::{explain_shortage, has_listened, summarize_match};
use super::{ApiState, PAUSE_TIMEOUT, POLL_INTERVAL, SharedState};
use crate::clock::read_wall_time;
use crate::disk::{FILE_TIMEOUT, run_file_operation};
use crate::node::StartError;

/// The number of hosts that may refuse a match or fail to answer before the start fails.
const MAX_PLACEMENT_ATTEMPT_COUNT: usize = 8;
/// How long a request waits for its match to recover.
const PROTECTION_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a repeated request waits for further copies, which may have no host with room.
const STAGING_TIMEOUT: Duration = Duration::from_secs(5);

/// The end of the console output that is shown if a protected program ends before it listens.
const CONSOLE_TAIL_BYTES: u64 = 2_000;
/// The longest interval between reads of a match that is starting, which may take minutes.
const MAX_STARTING_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(serde::Serialize, serde::Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct StartQuery {
    /// The start fails if a match with the name is removed after this generation was read. The default is
    /// the generation when the request arrives.
    generation: Option<u64>,
    /// Whether an agent leaves the choice of the primary to this host, which is of another cell.
    #[serde(default)]
    #[param(ignore)]
    is_delegated: bool,
}

/// A request, and the generation of its name from before any copy of it was sent.
struct Start {
    request: StartMatchRequest,
    generation: u64,
}

/// The hosts among which this agent places a match.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PlacementScope {
    Fleet,
    Cell,
}

/// Get the generation of a name.
///
/// Pass it to all attempts of one start. The name need not exist.
#[utoipa::path(
    get, path = "/v1/matches/{name}/generation", params(("name" = String, Path)),
    responses((status = OK, description = "The generation", body = NameGeneration)),
)]
pub(super) async fn get_generation(
    State(state): SharedState,
    PathName(name): PathName,
    _: UrlQuery<EmptyQuery>,
) -> ApiResult<Json<NameGeneration>> {
    Ok(Json(NameGeneration { generation: read_generation(&state, &name).await? }))
}

/// Start a match.
///
/// Returns once the match is listening and protected, and has the copies for which there are hosts. An equal
/// request returns the same match.
#[utoipa::path(
    post, path = "/v1/matches", params(StartQuery), request_body = StartMatchRequest,
    responses((status = OK, description = "The match runs", body = MatchInfo)),
)]
pub(super) async fn start_match(
    State(state): SharedState,
    Extension(pause_monitor): Extension<Arc<PauseMonitor>>,
    IsForwarded(is_forwarded): IsForwarded,
    UrlQuery(query): UrlQuery<StartQuery>,
    JsonBody(request): JsonBody<StartMatchRequest>,
) -> ApiResult<Json<MatchInfo>> {
    request.validate_values().map_err(RequestError::reject_request)?;
    if !is_forwarded {
        request.refuse_pool_label().map_err(RequestError::reject_request)?;
    }
    let generation = match query.generation {
        Some(generation) => generation,
        None => infer_generation(&state, &pause_monitor, &request.name).await?,
    };
    run_start(&state, Start { request, generation }, is_forwarded, query.is_delegated)
        .await
        .map(Json)
}

/// Does for the keeper of a pool what a request does.
pub(super) async fn start_pool_match(
    state: &Arc<ApiState>,
    request: StartMatchRequest,
    generation: u64,
) -> ApiResult<MatchInfo> {
    run_start(state, Start { request, generation }, false, false).await
}

async fn run_start(
    state: &Arc<ApiState>,
    mut start: Start,
    is_forwarded: bool,
    is_delegated: bool,
) -> ApiResult<MatchInfo> {
    let _image =
        match if is_forwarded { Ok(None) } else { pin_image(state, &mut start.request).await } {
            Ok(image) => image,
            // The repetition of a start does not depend on the source of its image.
            Err(error) => return find_earlier_start(state, &start).await?.ok_or(error),
        };
    let start @ Start { request, .. } = &start;
    if is_forwarded && !is_delegated {
        return start_locally(state, start).await;
    }
    // The chosen host looks for an earlier start too, but a named host may have failed since.
    if (request.primary_host.is_some() || request.backup_host.is_some())
        && let Some(summary) = find_earlier_start(state, start).await?
    {
        return Ok(summary);
    }
    let backup_host = match &request.backup_host {
        Some(name) => Some(state.read_schedulable_host(name).await?),
        None => None,
    };
    let summary = match &request.primary_host {
        Some(name) => {
            let host = state.read_schedulable_host(name).await?;
            if let Some(backup_host) = &backup_host {
                require_same_class(&host, backup_host)?;
            }
            start_on_host(state, &host, start, LONG_PROBE_TIMEOUT).await?
        }
        None => {
            let scope = if is_forwarded { PlacementScope::Cell } else { PlacementScope::Fleet };
            state.report_isolation(place_match(state, start, backup_host, scope).await).await?
        }
    };
    Ok(summary)
}

/// Returns the match that an equal request has started, once it is protected. It is an error if any
/// other match has the name.
async fn find_earlier_start(
    state: &Arc<ApiState>,
    Start { request, generation }: &Start,
) -> ApiResult<Option<MatchInfo>> {
    let name = &request.name;
    let Some(view) = state.find_match(name).await? else { return Ok(None) };
    // A removal is logged before the name is free, so this order of reads exposes a later match.
    if state.arbiter.has_removal_since::<MatchRecord>(name, *generation).await? {
        let message = format!("cannot start match {name}: {}", StartError::NameRemoved);
        return Err(RequestError::new(ErrorCode::Conflict, message));
    }
    let reason = match view.require_running() {
        Err(error) => format!("{}; `understudy match remove {name}` frees it", error.0.message),
        Ok(()) if view.get_record().descriptor.request_hash != request.compute_hash() => {
            format!("match {name} runs with other arguments")
        }
        Ok(()) => {
            let descriptor = &view.get_record().descriptor;
            return wait_until_protected(state, descriptor, STAGING_TIMEOUT).await.map(Some);
        }
    };
    Err(RequestError::new(ErrorCode::NameTaken, format!("the name is taken: {reason}")))
}

/// Returns the match once it is protected, and has its copies or has lacked one for `staging_timeout`.
/// A match that has listened and ended meanwhile has started, like one that ends after the response.
async fn wait_until_protected(
    state: &Arc<ApiState>,
    MatchDescriptor { id, name, .. }: &MatchDescriptor,
    staging_timeout: Duration,
) -> ApiResult<MatchInfo> {
    let (first_read_at, mut started_at) = (Instant::now(), Instant::now());
    loop {
        let view = state.read_match(name, Some(&id.to_string())).await?;
        let summary = view.summarize_match();
        match summary.state {
            // The primary kills a program that does not listen in time.
            MatchState::Starting => {
                let interval = first_read_at.elapsed() / 4;
                tokio::time::sleep(interval.clamp(POLL_INTERVAL, MAX_STARTING_POLL_INTERVAL)).await;
                started_at = Instant::now();
                continue;
            }
            MatchState::Ended if !has_listened(view.get_record(), view.stored.status.as_ref()) => {
                return Err(describe_early_end(state, view, &summary).await);
            }
            MatchState::Ended => return Ok(summary),
            _ => view.require_running()?,
        }
        let elapsed = started_at.elapsed();
        if summary.state == MatchState::Protected {
            let fleet = state.node.get_membership().list_hosts();
            let cause = explain_shortage(&summary, &view.hosts, &fleet);
            if cause != Some(ShortageCause::Pending) || elapsed >= staging_timeout {
                return Ok(summary);
            }
        } else if elapsed > PROTECTION_TIMEOUT {
            let message = format!("match {name} exists, but is still recovering");
            return Err(RequestError::new(ErrorCode::Timeout, message));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns the error for a match that was protected, and has ended before it listened. Its record stays,
/// because it may have called its backends.
async fn describe_early_end(
    state: &Arc<ApiState>,
    view: MatchView,
    summary: &MatchInfo,
) -> RequestError {
    let ending = summary.exit_status.as_ref().map_or("ended".into(), ToString::to_string);
    let mut message = format!(
        "cannot start match {}: the program {ending} before it listened or reported its readiness",
        summary.name
    );
    let lifetime = summary.ended_at.and_then(|it| it.duration_since(summary.created_at).ok());
    if lifetime >= Some(LISTEN_TIMEOUT) {
        message += &format!(", which it must do within {LISTEN_TIMEOUT:?}");
    }
    for failure in view.stored.status.iter().flat_map(|status| &status.connection_failures) {
        message += &format!("; {failure}");
    }
    let console_tail = read_console_tail(state.clone(), view, CONSOLE_TAIL_BYTES).await;
    append_console_tail(&mut message, &console_tail.unwrap_or_default());
    RequestError::new(ErrorCode::ProgramFailed, message)
}

fn append_console_tail(message: &mut String, console_tail: &str) {
    let console_tail = console_tail.trim_end();
    if !console_tail.is_empty() {
        // The text is the program's own, and the message is printed to a terminal.
        let is_escaped = |character: char| character.is_control() && !"\n\t".contains(character);
        *message += &format!("; its output ends with:\n{}", console_tail.replace(is_escaped, " "));
    }
}

/// Offers the match to one host after another. If an abandoned host starts it after all, the
/// compare-and-swap of the first epoch admits only one of the copies, and none after a removal.
async fn place_match(
    state: &Arc<ApiState>,
    start @ Start { request, .. }: &Start,
    backup_host: Option<HostRecord>,
    scope: PlacementScope,
) -> ApiResult<MatchInfo> {
    let mut placement = PlacementRequest {
        purpose: Purpose::Primary,
        memory_bytes: request.memory_request_bytes,
        avoid_racks: backup_host.iter().map(|host| host.identity.get_rack()).collect(),
        exclude_agents: backup_host.iter().map(|host| host.identity.agent).collect(),
        followed_match: None,
    };
    if let Some(backup_host) = &backup_host {
        let hosts = state.node.get_membership().list_hosts().into_iter();
        let hosts = hosts.filter(|host| require_same_class(&host.record, backup_host).is_err());
        placement.exclude_agents.extend(hosts.map(|host| host.record.identity.agent));
    }
    let mut last_error = RequestError::new(
        ErrorCode::NoCapacity,
        format!(
            "the cluster has no capacity for match {}: it needs two running, uncordoned hosts with \
             room beyond the reserve for the loss of a rack (see `understudy host list`)",
            request.name
        ),
    );
    let membership = state.node.get_membership();
    for _ in 0..MAX_PLACEMENT_ATTEMPT_COUNT {
        let identity = match choose_primary(state, &placement, scope).await {
            Ok(identity) => identity,
            Err(None) => break,
            Err(Some(shortage)) => {
                let message = format!(
                    "the cluster has no capacity for match {}: too little CPU: {shortage} \
                     (see `understudy host list`)",
                    request.name
                );
                last_error = RequestError::new(ErrorCode::NoCapacity, message);
                break;
            }
        };
        placement.exclude_agents.push(identity.agent);
        let Some(host) = membership.find_host(identity.agent) else { continue };
        let result = if scope == PlacementScope::Cell || membership.is_in_cell(identity.agent) {
            start_on_host(state, &host, start, SHORT_PROBE_TIMEOUT).await
        } else {
            forward_start(state, &host, start, true, SHORT_PROBE_TIMEOUT).await
        };
        match result {
            Err(error)
                if error.has_code(ErrorCode::NoCapacity)
                    || error.has_code(ErrorCode::HostUnavailable) =>
            {
                last_error = error;
            }
            // If this agent can read the name, only the chosen host has lost its path to the arbiter.
            Err(error) if error.has_code(ErrorCode::ArbiterUnavailable) => {
                if let Some(summary) = find_earlier_start(state, start).await? {
                    return Ok(summary);
                }
                last_error = error;
            }
            result => return result,
        }
    }
    // A host that failed to answer may have completed the start first.
    find_earlier_start(state, start).await?.ok_or(last_error)
}

/// Fails at once if the cluster is full, but waits if a paused host may have room, or if earlier starts
/// may turn out to leave enough CPU. The error says if the cause is a lack of CPU.
async fn choose_primary(
    state: &ApiState,
    placement: &PlacementRequest,
    scope: PlacementScope,
) -> Result<HostIdentity, Option<CpuShortage>> {
    let membership = state.node.get_membership();
    if scope == PlacementScope::Cell {
        // The sender tries another cell.
        return membership.choose_cell_primary(placement).ok_or(None);
    }
    let is_paused = |host: &HostSummary| {
        host.health != PeerHealth::Alive
            && !placement.exclude_agents.contains(&host.record.identity.agent)
    };
    let started_at = Instant::now();
    loop {
        let has_paused_host = || membership.list_hosts().iter().any(is_paused);
        let shortage = match membership.choose_primary(placement) {
            Ok(identity) => return Ok(identity),
            Err(shortage) => shortage,
        };
        let waiting_time = started_at.elapsed();
        let delay = shortage.and_then(|it| it.get_retry_delay(waiting_time)).or_else(|| {
            (waiting_time < PAUSE_TIMEOUT && has_paused_host()).then_some(POLL_INTERVAL)
        });
        tokio::time::sleep(delay.ok_or(shortage)?).await;
    }
}

async fn start_on_host(
    state: &Arc<ApiState>,
    host: &HostRecord,
    start: &Start,
    probe_timeout: Duration,
) -> ApiResult<MatchInfo> {
    if host.identity.name == state.host_name {
        return start_locally(state, start).await;
    }
    forward_start(state, host, start, false, probe_timeout).await
}

async fn forward_start(
    state: &ApiState,
    host: &HostRecord,
    start: &Start,
    is_delegated: bool,
    probe_timeout: Duration,
) -> ApiResult<MatchInfo> {
    let query = StartQuery { generation: Some(start.generation), is_delegated };
    let request =
        ApiRequest::new(Method::POST, "/v1/matches").set_query(&query).set_body(&start.request);
    Ok(decode_body(state.forward_request(host, request, probe_timeout).await?.body())?)
}

/// Each cell has a contiguous range of the shards, and the members of a match stay in their cell. So
/// the claims of one host go to few shards.
fn choose_arbiter_shard(state: &ApiState) -> u8 {
    let (cell_index, cell_count) = state.node.get_membership().get_cell_position();
    state.arbiter.choose_shard((cell_index as f64 + fastrand::f64()) / cell_count as f64)
}

async fn start_locally(
    state: &Arc<ApiState>,
    start @ Start { request, generation }: &Start,
) -> ApiResult<MatchInfo> {
    if let Some(summary) = find_earlier_start(state, start).await? {
        return Ok(summary);
    }
    let (checked_request, host_name) = (request.clone(), state.host_name.clone());
    let check = move |_: &_| anyhow::Ok(check_paths(&checked_request, &host_name));
    run_file_operation(FILE_TIMEOUT, check).await.map_err(|error| {
        let message = format!("cannot read the paths on host {}: {error}", state.host_name);
        RequestError::new(ErrorCode::HostUnavailable, message)
    })??;
    if !request.destinations.is_empty() && !state.node.has_gateway().await? {
        let message = format!(
            "match {} has destinations, but no gateway is registered; start `understudy gateway`",
            request.name
        );
        return Err(RequestError::new(ErrorCode::Conflict, message));
    }

    let prepared = prepare_start(state, request).await?;
    let descriptor = MatchDescriptor {
        id: state.node.generate_match_id(),
        name: request.name.clone(),
        ports: request.list_ports(),
        labels: prepared.labels,
        request_hash: request.compute_hash(),
        memory_request_bytes: request.memory_request_bytes,
        is_recorded: request.is_recorded,
        is_pinned: request.primary_host.is_some() || request.backup_host.is_some(),
        created_at: read_wall_time(),
        arbiter_shard: choose_arbiter_shard(state),
        destinations: request.destinations.clone(),
        copy_count: request.resolve_copy_count(state.node.get_default_copy_count()),
        start_revision: state.arbiter.get_observed_revision(),
    };
    let error = match state
        .node
        .start_match(
            descriptor,
            *generation,
            prepared.program,
            request.backup_host.clone(),
            request.spare_mode,
        )
        .await
    {
        Ok((record, status)) => {
            let hosts = state.read_match_hosts(&record, Some(&status)).await?;
            return match summarize_match(&record, Some(&status), &hosts) {
                summary if summary.state == MatchState::Protected => Ok(summary),
                _ => wait_until_protected(state, &record.descriptor, Duration::ZERO).await,
            };
        }
        Err(error) => error,
    };
    let (code, console_tail) = match &error {
        StartError::NameTaken(_) => match find_earlier_start(state, start).await? {
            Some(summary) => return Ok(summary),
            None => (ErrorCode::NameTaken, ""),
        },
        StartError::NameRemoved => (ErrorCode::Conflict, ""),
        StartError::NoCapacity(_) => (ErrorCode::NoCapacity, ""),
        StartError::HostUnusable(_) => (ErrorCode::HostUnavailable, ""),
        StartError::ArbiterUnavailable => (ErrorCode::ArbiterUnavailable, ""),
        // The start continues here, so no other host must get a further copy.
        StartError::ClaimUnanswered | StartError::Recovering => (ErrorCode::Timeout, ""),
        StartError::ProgramEnded { console_tail, .. }
        | StartError::NotReady { console_tail }
        | StartError::NotListening { console_tail, .. } => {
            (ErrorCode::ProgramFailed, console_tail.as_str())
        }
        StartError::ProcessFailed(_) => (ErrorCode::Internal, ""),
    };
    let (name, host) = (&request.name, &state.host_name);
    let mut message = format!("cannot start match {name} on host {host}: {error}");
    append_console_tail(&mut message, console_tail);
    Err(RequestError::new(code, message))
}

/// Checks that this host can read every path of `request`.
fn check_paths(request: &StartMatchRequest, host_name: &str) -> ApiResult<()> {
    let read_metadata = |path: &str| {
        access(path, Access::READ_OK)?;
        fs::metadata(path)
    };
    let program = &request.program;
    let has_image = request.image.is_some();
    let check_program = || {
        read_metadata(program).and_then(|metadata| match metadata {
            _ if !metadata.is_file() => Err(io::Error::other("it is not a regular file")),
            _ if metadata.permissions().mode() & 0o111 == 0 => {
                Err(io::Error::other("the file is not executable"))
            }
            _ => Ok(()),
        })
    };
    let result = if has_image { Ok(()) } else { check_program() };
    result.map_err(|error| {
        let message = format!("cannot execute program {program} on host {host_name}: {error}");
        RequestError::new(ErrorCode::ProgramFailed, message)
    })?;

    let working_directory = request.working_directory.as_ref().filter(|_| !has_image);
    for path in request.read_paths.iter().chain(working_directory) {
        let is_working_directory = working_directory == Some(path);
        let result = read_metadata(path).and_then(|metadata| match metadata {
            _ if metadata.is_dir() => Ok(()),
            _ if is_working_directory => Err(io::Error::other("it is not a directory")),
            _ if metadata.is_file() => Ok(()),
            _ => Err(io::Error::other("it is neither a regular file nor a directory")),
        });
        result.map_err(|error| {
            RequestError::reject_request(format!("cannot read {path} on host {host_name}: {error}"))
        })?;
    }
    Ok(())
}
