//! What this host does for the reconciler of any agent: it reports, fetches, syncs and reads its copy.

use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use axum::Json;
use axum::body::{Body, Bytes};
use axum::extract::{Path, State};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use understudy_operator::api::{ErrorCode, MatchQuery};
use understudy_protocol::ids::MatchId;
use understudy_protocol::records::ResultDigest;
use understudy_results::{
    Archive, DigestWriter, Inventory, MatchCopy, Order, Stream, list_archive_sources,
};

use super::cluster::MatchHosts;
use crate::api::error::{ApiResult, RequestError};
use crate::api::extract::{JsonBody, PathName, UrlQuery};
use crate::api::{ApiState, POLL_INTERVAL, SharedState};
use crate::disk::{FILE_TIMEOUT, run_download_operation};
use crate::results::{ArchiveSink, DiskBusy, Frames, LocalResults};

/// How long an order waits for output or for an export. Its sender then asks again, which also lets it
/// notice the end of the match and a move to another host.
const WAIT_TIMEOUT: Duration = Duration::from_secs(1);

/// How long an inventory waits for a disk without progress. It then shows what is in memory.
const INVENTORY_TIMEOUT: Duration = Duration::from_secs(1);

/// The time without a frame after which a copy of an archive is left to another attempt.
const FRAME_TIMEOUT: Duration = Duration::from_secs(10);

/// Selects bytes of a stream, or of the archive with `hash` and the length `end`.
#[derive(Serialize, Deserialize)]
pub(in crate::api) struct PartQuery {
    pub(super) id: MatchId,
    pub(super) start: u64,
    pub(super) end: u64,
    pub(super) hash: Option<String>,
}

pub(in crate::api) fn parse_match_id(query: MatchQuery) -> ApiResult<MatchId> {
    let id = query.id.and_then(|id| u64::from_str_radix(&id, 16).ok());
    id.map(MatchId).ok_or_else(|| RequestError::reject_request("id must be that of a match"))
}

/// Handles `POST /v1/matches/NAME/results`.
pub(in crate::api) async fn handle_order(
    State(state): SharedState,
    PathName(name): PathName,
    UrlQuery(query): UrlQuery<MatchQuery>,
    JsonBody(order): JsonBody<Order>,
) -> ApiResult<Json<Inventory>> {
    let hosts = MatchHosts::new(state, parse_match_id(query)?, &name);
    let (inventory, results) = (run_order(&hosts, &order).await, hosts.state.node.get_results());
    // The sender may record this host as a holder although it had nothing to fetch, or had no name for its copy.
    if order.digest_lengths.is_some()
        && !inventory.has_member
        && results.store.find_copy(hosts.match_id).is_some_and(|copy| copy.record_end())
    {
        results.request_reconciliation(hosts.match_id);
    }
    Ok(Json(inventory))
}

/// Handles `GET /v1/matches/NAME/results/PART`.
pub(in crate::api) async fn read_part(
    State(state): SharedState,
    Path((_, part)): Path<(String, String)>,
    UrlQuery(PartQuery { id, start, end, hash }): UrlQuery<PartQuery>,
) -> ApiResult<Body> {
    let stream = Stream::ALL.into_iter().find(|stream| stream.get_file_name() == part);
    match (stream, &*part, hash.map(|hash| ResultDigest { length: end, hash })) {
        (Some(stream), ..) => Ok(read_local_stream(&state, id, stream, start..end).await?.into()),
        (_, "files", Some(digest)) => {
            Ok(read_local_archive(&state, id, digest, start).await?.into())
        }
        (_, "export", Some(digest)) => Ok(Body::from_stream(
            state.node.get_results().exports.repeat_export(id, &digest).await?,
        )),
        _ => {
            Err(RequestError::reject_request(format!("the part {part} is unknown or needs a hash")))
        }
    }
}

async fn read_local_copy(
    state: &ApiState,
    match_id: MatchId,
    read_bytes: impl FnOnce(&MatchCopy) -> std::io::Result<Vec<u8>> + Send + 'static,
) -> ApiResult<Bytes> {
    let copy = state.node.get_results().store.find_copy(match_id);
    let read = async {
        run_download_operation(move |_| anyhow::Ok(read_bytes(&*copy.context("it has none")?)?))
            .await
    };
    read.await.map(Bytes::from).map_err(|error| {
        let message = format!("host {} cannot read its copy: {error:#}", state.host_name);
        RequestError::new(ErrorCode::HostUnavailable, message)
    })
}

pub(super) async fn read_local_stream(
    state: &ApiState,
    match_id: MatchId,
    stream: Stream,
    range: Range<u64>,
) -> ApiResult<Bytes> {
    let copy = state.node.get_results().store.find_copy(match_id);
    match copy.map(|copy| copy.read_buffer(stream, range.clone())) {
        Some(bytes) if !bytes.is_empty() => Ok(bytes.into()),
        _ => read_local_copy(state, match_id, move |copy| copy.read_bytes(stream, range)).await,
    }
}

pub(super) async fn read_local_archive(
    state: &ApiState,
    match_id: MatchId,
    digest: ResultDigest,
    offset: u64,
) -> ApiResult<Bytes> {
    read_local_copy(state, match_id, move |copy| copy.read_archive(&digest, offset)).await
}

/// Carries out as much of `order` as possible.
pub(super) async fn run_order(hosts: &MatchHosts, order: &Order) -> Inventory {
    let (node, match_id) = (&hosts.state.node, hosts.match_id);
    let results = node.get_results();
    let add_host_state = |inventory| {
        let host = node.get_membership().get_local_record();
        Inventory { is_draining: host.is_draining, is_unusable: host.fault.is_some(), ..inventory }
    };
    let has_work = order.has_work();
    if !has_work && results.store.find_copy(match_id).is_none() {
        return add_host_state(Inventory::default());
    }
    let copy = results.open_copy(match_id, &hosts.match_name);
    // A member lists its export and its last bytes before it leaves, so it is looked for first.
    let (has_member, released_output) = node.inspect_member(match_id).await;
    if let Some((stream, offset)) = order.awaited_offset.filter(|_| has_member) {
        let started_at = Instant::now();
        while copy.get_length(stream) <= offset && started_at.elapsed() < WAIT_TIMEOUT {
            sleep(POLL_INTERVAL).await;
        }
    }
    if order.digest_lengths.is_some() {
        let _ = timeout(WAIT_TIMEOUT, results.exports.wait_for_exports(match_id)).await;
    }
    results.store.record_order(&copy, order, &hosts.state.host_name);
    let is_over = order.archive.is_some() || order.digest_lengths.is_some();
    let previous_inventory = (has_work && is_over).then(|| copy.get_inventory());
    let result = match has_work {
        true => store_parts(hosts, &copy, order).await,
        false => inspect_copy(results, &copy, order, INVENTORY_TIMEOUT).await,
    };
    // A new holder of an ended match watches the other holders from now on.
    if previous_inventory.is_some_and(|it| !it.has_synced(order)) && result.is_ok() {
        results.request_reconciliation(match_id);
    }
    results.exports.record_order(&copy, order);
    // An export leaves its list after its archive has entered the inventory.
    let exports = results.exports.list_exports(match_id);
    let mut inventory = copy.get_inventory();
    let (primary_epoch, released_lengths) = released_output.unzip();
    for (stream, length) in inventory.streams.iter_mut().zip(released_lengths.unwrap_or_default()) {
        stream.length = stream.length.max(length);
    }
    // A drain that has begun meanwhile may have missed what this order has stored.
    add_host_state(Inventory {
        exports,
        export_error: results.exports.find_error(match_id),
        is_busy: result.as_ref().is_err_and(|error| error.is::<DiskBusy>()),
        fault: result.err().map(|error| format!("{error:#}")),
        has_member,
        primary_epoch,
        ..inventory
    })
}

async fn inspect_copy(
    results: &LocalResults,
    copy: &Arc<MatchCopy>,
    order: &Order,
    timeout: Duration,
) -> anyhow::Result<()> {
    let order = Order { sources: Vec::new(), ..order.clone() };
    let inspection = results.run_operation(copy, timeout, move |copy, report_progress| {
        let result = copy.load_inventory(report_progress);
        match copy.verify_parts(&order, report_progress) {
            // The scan finds what is left of a damaged file.
            Err(_) => copy.load_inventory(report_progress),
            Ok(()) => result,
        }
    });
    inspection.await
}

async fn store_parts(
    hosts: &MatchHosts,
    copy: &Arc<MatchCopy>,
    order: &Order,
) -> anyhow::Result<()> {
    let results = hosts.state.node.get_results();
    // A part that fails does not keep the others from being stored.
    let mut result = inspect_copy(results, copy, order, FILE_TIMEOUT).await;
    for stream in Stream::ALL.into_iter().filter(|it| order.discarded_streams[*it as usize]) {
        result = result.and(replace_stream(hosts, copy, order, stream).await);
    }
    let store_streams = async {
        let mut result = Ok(());
        for stream in Stream::ALL {
            result = result.and(fetch_stream(hosts, copy, order, stream).await);
        }
        result
            .and(results.sync_streams(copy, order.ranges.each_ref().map(|it| !it.is_empty())).await)
    };
    let (stream_result, archive_result) =
        tokio::join!(store_streams, fetch_archive(hosts, copy, order));
    result = result.and(stream_result).and(archive_result);
    if order.digest_lengths.is_some() {
        let order = Order { should_verify: false, ..order.clone() };
        result = result.and(inspect_copy(results, copy, &order, FILE_TIMEOUT).await);
    }
    result
}

/// Replaces the bytes of `stream` with those of a source in `order` that has the final digest.
async fn replace_stream(
    hosts: &MatchHosts,
    copy: &Arc<MatchCopy>,
    order: &Order,
    stream: Stream,
) -> anyhow::Result<()> {
    let (results, index) = (hosts.state.node.get_results(), stream as usize);
    let _guard = hosts.state.export_locks.lock_match(hosts.match_id).await;
    let sources = order.sources.iter().filter_map(|(name, inventory)| {
        let digest = inventory.streams[index].digest.clone()?;
        (digest.length == order.digest_lengths?[index]).then_some((name, digest))
    });
    let mut result = Err(anyhow!("no source has the final {}", stream.get_description()));
    for (name, digest) in sources {
        if copy.get_inventory().streams[index].digest.as_ref() == Some(&digest) {
            return Ok(());
        }
        let replacement = async {
            let creation = |copy: &MatchCopy, _: &dyn Fn()| copy.create_temporary_file();
            let mut file = results.run_operation(copy, FILE_TIMEOUT, creation).await?;
            let mut offset = 0;
            while offset < digest.length {
                let bytes = hosts.read_stream(name, stream, offset..digest.length).await;
                let (bytes, position) = (bytes.map_err(|error| error.0)?, offset);
                offset += bytes.len() as u64;
                let write = move |_: &MatchCopy, _: &dyn Fn()| {
                    file.write_all_at(&bytes, position).map(|()| file)
                };
                file = results.run_operation(copy, FILE_TIMEOUT, write).await?;
            }
            let commit = move |copy: &MatchCopy, report_progress: &dyn Fn()| {
                copy.replace_stream(stream, &file, &digest, report_progress)
            };
            results.run_operation(copy, FILE_TIMEOUT, commit).await
        };
        result = replacement.await;
        if result.is_ok() {
            let name = &hosts.match_name;
            tracing::warn!(
                name,
                ?stream,
                "this copy differed from the final one, and was replaced"
            );
            break;
        }
    }
    result
}

async fn fetch_stream(
    hosts: &MatchHosts,
    copy: &Arc<MatchCopy>,
    order: &Order,
    stream: Stream,
) -> anyhow::Result<()> {
    let (results, index) = (hosts.state.node.get_results(), stream as usize);
    let mut sources: Vec<_> =
        order.sources.iter().filter(|(name, _)| *name != hosts.state.host_name).collect();
    let mut result = Ok(());
    for range in order.ranges[index].iter() {
        let mut offset = range.start;
        while let Some(gap) = copy.find_gap(stream, offset..range.end) {
            let source =
                sources.iter().position(|(_, it)| it.streams[index].stored.contains(&gap.start));
            let Some(source_index) = source else {
                result =
                    result.and(Err(anyhow!("no source has the bytes from offset {}", gap.start)));
                break;
            };
            match hosts.read_stream(&sources[source_index].0, stream, gap.clone()).await {
                Ok(bytes) => {
                    offset = gap.start + bytes.len() as u64;
                    let write = move |copy: &MatchCopy, _: &dyn Fn()| {
                        copy.write_bytes(stream, gap.start, &bytes)
                    };
                    results.run_operation(copy, FILE_TIMEOUT, write).await?;
                }
                Err(error) => {
                    tracing::debug!(name = hosts.match_name, error = %error.0, "cannot fetch results");
                    sources.remove(source_index);
                }
            }
        }
    }
    result
}

/// Returns the frames of the archive with `digest`, each from the first of `source_names` that can read it.
pub(super) fn stream_archive(
    hosts: Arc<MatchHosts>,
    source_names: Vec<String>,
    digest: ResultDigest,
) -> Frames {
    let read_frame = move |(mut source_names, offset): (Vec<String>, u64)| {
        let (hosts, digest) = (hosts.clone(), digest.clone());
        async move {
            if offset >= digest.length {
                return Ok(None);
            }
            let mut reasons = Vec::new();
            for _ in 0..source_names.len() {
                match hosts.read_archive(&source_names[0], &digest, offset).await {
                    Ok(bytes) => {
                        let next_offset = offset + bytes.len() as u64;
                        return Ok(Some((bytes, (source_names, next_offset))));
                    }
                    Err(error) => reasons.push(error.0.message),
                }
                source_names.rotate_left(1);
            }
            Err(anyhow!(reasons.join("; ")))
        }
    };
    stream::try_unfold((source_names, 0), read_frame).boxed()
}

async fn fetch_archive(
    hosts: &MatchHosts,
    copy: &Arc<MatchCopy>,
    order: &Order,
) -> anyhow::Result<()> {
    let Some(archive) = order.archive.as_ref().filter(|_| order.should_store_archive) else {
        return Ok(());
    };
    let (state, digest) = (&hosts.state, &archive.digest);
    let _guard = state.export_locks.lock_match(hosts.match_id).await;
    if copy.has_archive(digest) {
        return Ok(());
    }
    let length = digest.length;
    let check = move |copy: &MatchCopy, _: &dyn Fn()| copy.require_space(length);
    state.node.get_results().run_operation(copy, FILE_TIMEOUT, check).await?;
    let sources = order.sources.iter().map(|(name, inventory)| (name, inventory));
    let disk_hosts = list_archive_sources(sources.clone(), archive);
    let process_hosts: Vec<_> = sources
        .filter(|(_, it)| it.exports.iter().any(|it| it.digest.as_ref() == Some(digest)))
        .map(|(name, _)| name.clone())
        .collect();
    let describe_archive = |actual: ResultDigest| {
        anyhow::ensure!(actual == *digest, "the received archive does not match its hash");
        Ok(archive.clone())
    };
    let mut result = Err(anyhow!("no source has the files"));
    if !disk_hosts.is_empty() {
        let hosts = Arc::new(MatchHosts::new(state.clone(), hosts.match_id, &hosts.match_name));
        let frames = stream_archive(hosts, disk_hosts, digest.clone());
        result = store_frames(state, copy, frames, describe_archive).await;
    }
    for name in process_hosts {
        if result.is_err() {
            result = match hosts.repeat_export(&name, digest).await {
                Ok(frames) => store_frames(state, copy, frames, describe_archive).await,
                Err(error) => Err(error.0.into()),
            };
        }
    }
    result
}

/// Stores `frames` as the archive that `describe_archive` returns for their digest.
pub(super) async fn store_frames(
    state: &ApiState,
    copy: &Arc<MatchCopy>,
    mut frames: Frames,
    describe_archive: impl FnOnce(ResultDigest) -> anyhow::Result<Archive>,
) -> anyhow::Result<()> {
    let mut sink = ArchiveSink::open_sink(state.node.get_results(), copy).await?;
    let mut hasher = DigestWriter::default();
    while let Some(frame) = timeout(FRAME_TIMEOUT, frames.try_next())
        .await
        .context("the source of the files has stalled")??
    {
        hasher.write_all(&frame)?;
        sink.write_bytes(frame).await?;
    }
    sink.commit_archive(describe_archive(hasher.finish_digest())?).await
}
