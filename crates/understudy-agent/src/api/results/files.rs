//! The written files of a match as a tar archive: the current ones while it runs, and then the final ones.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use axum::body::Body;
use axum::http::Method;
use futures_util::{StreamExt, TryStreamExt, stream};
use understudy_operator::api::{ErrorCode, MatchState};
use understudy_results::{Archive, Goal};

use super::cluster::MatchHosts;
use super::live_files::{convert_error, export_confirmed_files};
use super::orders::stream_archive;
use super::reconciliation::Reconciliation;
use crate::api::ApiState;
use crate::api::error::{ApiResult, RequestError};
use crate::api::host_table::AgentCondition;
use crate::api::records::MatchView;
use crate::disk::run_download_operation;
use crate::results::Frames;

const FRAME_BYTES: usize = 256 << 10;

/// If `is_forwarded` is set, only a replica on this host exports the files of a running match.
pub(super) async fn open_archive(
    state: &Arc<ApiState>,
    mut view: MatchView,
    is_forwarded: bool,
) -> ApiResult<Body> {
    if view.get_record().end.is_none() {
        let result = match is_forwarded {
            true => export_locally(state, &view).await,
            false => export_from_member(state, &view).await,
        };
        let Err(error) = result else { return result };
        // The match may have ended during the export.
        view = state.reread_match(&view).await?;
        if view.get_record().end.is_none() {
            return Err(error);
        }
    }
    let is_done = |outcome: &Reconciliation| find_saved_archive(outcome).is_some();
    let outcome = Reconciliation::run_until(state, view, Goal::ServeFiles, is_done).await?;
    match open_final_archive(&outcome).await {
        // A source that has found its archive damaged no longer counts, so other hosts are searched.
        Err(_) if is_done(&outcome) => {
            open_final_archive(
                &Reconciliation::run_once(state, outcome.view, Goal::ServeFiles).await?,
            )
            .await
        }
        result => result,
    }
}

async fn export_locally(state: &Arc<ApiState>, view: &MatchView) -> ApiResult<Body> {
    let export =
        async { start_body(stream_file(export_confirmed_files(state, view).await?)).await };
    export.await.map_err(|error| convert_error(state, &error))
}

async fn export_from_member(state: &Arc<ApiState>, view: &MatchView) -> ApiResult<Body> {
    let descriptor = &view.get_record().descriptor;
    let hosts = MatchHosts::new(state.clone(), descriptor.id, &descriptor.name);
    let mut members: Vec<_> = view.get_record().list_members().map(|it| &it.host).collect();
    members.sort_by_key(|host| view.hosts.get_condition(host));
    let mut reasons = Vec::new();
    for host in members {
        if view.hosts.get_condition(host) == AgentCondition::Replaced {
            reasons
                .push(format!("host {}: it has not saved them, and its member is gone", host.name));
            continue;
        }
        let export = async {
            match hosts.find_remote_host(&host.name).await? {
                Some(_) => forward_download(&hosts, &host.name).await,
                None => export_locally(state, view).await,
            }
        };
        match export.await {
            Ok(archive) => return Ok(archive),
            Err(error) => reasons.push(error.0.message),
        }
    }
    let message =
        format!("cannot read the files of match {}: {}", descriptor.name, reasons.join("; "));
    Err(RequestError::new(ErrorCode::HostUnavailable, message))
}

/// Asks the other host `name` for the files of a running match, or for those that the previous release has stored.
pub(super) async fn forward_download(hosts: &MatchHosts, name: &str) -> ApiResult<Body> {
    let host = hosts.find_other_host(name).await?;
    let request = hosts.create_request(Method::GET, "/files")?.set_query(&hosts.create_query());
    Ok(hosts.state.forward_download(&host, request).await?.into_body())
}

/// Returns the final files, if a disk has them and they may be served. The manifest fixes which they are.
fn find_saved_archive(outcome: &Reconciliation) -> Option<Archive> {
    let archive = outcome.survey.find_archive()?;
    let manifest = outcome.view.get_record().end.as_ref()?.manifest.as_ref();
    let is_saved =
        archive.is_imported || manifest.is_some_and(|it| it.files.as_ref() == Ok(&archive.digest));
    let is_stored = outcome.survey.find_archive_gap(&archive).is_none();
    (is_saved && is_stored).then_some(archive)
}

async fn open_final_archive(outcome: &Reconciliation) -> ApiResult<Body> {
    let Reconciliation { hosts, survey, .. } = outcome;
    let mut reasons = Vec::new();
    if let Some(archive) = find_saved_archive(outcome) {
        let names = survey.list_archive_sources(&archive);
        match start_body(stream_archive(hosts.clone(), names, archive.digest)).await {
            Ok(body) => return Ok(body),
            Err(error) => reasons.push(format!("{error:#}")),
        }
    }
    let mut may_recover = !reasons.is_empty();
    for (name, _) in survey
        .list_inventories()
        .filter(|(name, it)| it.is_previous_release && survey.is_holder(name))
    {
        match forward_download(hosts, name).await {
            Ok(body) => return Ok(body),
            Err(error) => {
                may_recover |= !error.has_code(ErrorCode::NotFound);
                reasons.push(error.0.message);
            }
        }
    }
    let is_available = survey.find_archive().is_some_and(|it| survey.is_archive_available(&it));
    let cause = match survey.find_files_error() {
        Some(reason) => {
            let mut message =
                format!("cannot read the files of match {}: {reason}", hosts.match_name);
            // `match stop` waits for this request, and shows why the output is not saved either.
            if outcome.view.get_state() == MatchState::Lost {
                message = outcome.create_error(&message, false).0.message;
            }
            return Err(RequestError::new(ErrorCode::NotFound, message));
        }
        None if !reasons.is_empty() => reasons.join("; "),
        None if is_available => {
            may_recover = true;
            format!(
                "they are not saved, since fewer than {} disks have synced the results",
                survey.get_quorum()
            )
        }
        None => {
            match survey.find_archive().and_then(|it| Some((survey.find_archive_gap(&it)?, it))) {
                Some((gap, archive)) if gap != (0..archive.digest.length) => format!(
                    "their archive lacks the bytes from offset {} to {}: no host that answers has them",
                    gap.start, gap.end
                ),
                _ => "no host that answers has them".into(),
            }
        }
    };
    Err(outcome.create_error(
        &format!("cannot read the files of match {}: {cause}", hosts.match_name),
        may_recover,
    ))
}

/// Reads the first frame, so that an unreadable archive gives an error response.
async fn start_body(mut frames: Frames) -> anyhow::Result<Body> {
    let first_frame = frames.try_next().await?;
    Ok(Body::from_stream(stream::iter(first_frame.map(Ok)).chain(frames)))
}

/// Holds no thread between two frames.
fn stream_file(file: File) -> Frames {
    let read_frame = |(file, offset): (File, u64)| {
        run_download_operation(move |_| {
            let mut bytes = vec![0; FRAME_BYTES];
            let length = file.read_at(&mut bytes, offset)?;
            bytes.truncate(length);
            io::Result::Ok((length > 0).then(|| (bytes.into(), (file, offset + length as u64))))
        })
    };
    stream::try_unfold((file, 0), read_frame).boxed()
}
