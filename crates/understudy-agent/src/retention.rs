//! Removes ended matches, unused file content and abandoned spares once their time has passed.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use understudy_arbiter::{Arbiter, ArbiterError};
use understudy_protocol::ids::MatchId;
use understudy_protocol::records::{MatchRecord, MatchStatus};

use crate::host::{Host, run_blocking};
use crate::match_history::HistoryArchive;
use crate::shard::collect_from_replicas;

const MIN_SWEEP_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SWEEP_INTERVAL: Duration = Duration::from_secs(60);

/// Content stays at least this long, which covers the time between its import and its log record.
const MIN_CONTENT_AGE: Duration = Duration::from_secs(600);

pub(crate) async fn run_retention(host: Arc<Host>, retention: Duration) {
    loop {
        tokio::time::sleep((retention / 4).clamp(MIN_SWEEP_INTERVAL, MAX_SWEEP_INTERVAL)).await;
        if let Err(error) = remove_expired_state(&host, retention).await {
            tracing::warn!("cannot remove expired state: {error:#}");
        }
    }
}

async fn remove_expired_state(host: &Arc<Host>, retention: Duration) -> anyhow::Result<()> {
    let stored_matches = host.store.list_matches()?;
    let mut hosted = host.spares.list_contents();
    hosted.extend(
        collect_from_replicas(host, |slot| {
            (slot.replica.get_descriptor().id, slot.replica.get_prerequisites().contents)
        })
        .await,
    );
    let contents: HashSet<_> = hosted
        .iter()
        .flat_map(|(_, contents)| contents.iter().map(|content| content.hash))
        .collect();
    let cache = host.content_cache.clone();
    run_blocking(move || cache.remove_unused(&contents, retention.max(MIN_CONTENT_AGE))).await?;

    let hosted_matches: HashSet<MatchId> = hosted.iter().map(|(match_id, _)| *match_id).collect();
    for match_id in stored_matches.into_iter().filter(|match_id| !hosted_matches.contains(match_id))
    {
        let directory = host.store.get_directory(match_id);
        if get_age(&directory).await? < retention {
            continue;
        }
        if let Ok(name) = tokio::fs::read_to_string(host.store.get_end_marker_path(match_id)).await
        {
            delete_records(&host.arbiter, match_id, &name).await?;
        }
        tokio::fs::remove_dir_all(directory).await?;
    }
    Ok(())
}

/// Returns the time since the latest change of `directory` or of one of its entries.
async fn get_age(directory: &Path) -> std::io::Result<Duration> {
    let mut modified_at = tokio::fs::metadata(directory).await?.modified()?;
    let mut entries = tokio::fs::read_dir(directory).await?;
    while let Some(entry) = entries.next_entry().await? {
        modified_at = modified_at.max(entry.metadata().await?.modified()?);
    }
    Ok(modified_at.elapsed().unwrap_or_default())
}

/// Deletes the records under `name`, unless they belong to another match or the match has not ended.
async fn delete_records(arbiter: &Arbiter, match_id: MatchId, name: &str) -> anyhow::Result<()> {
    delete_status(arbiter, match_id, name).await?;
    if let Some(record) = arbiter.get_record::<MatchRecord>(name).await?
        && record.value.descriptor.id == match_id
        && record.value.end.is_some()
    {
        arbiter.delete_record::<MatchRecord>(name, Some(record.revision)).await?;
    }
    Ok(())
}

/// Deletes the status and the history under `name`, unless they belong to another match than `match_id`.
pub(crate) async fn delete_status(
    arbiter: &Arbiter,
    match_id: MatchId,
    name: &str,
) -> Result<(), ArbiterError> {
    let (status, archive) = tokio::try_join!(
        arbiter.get_record::<MatchStatus>(name),
        arbiter.get_record::<HistoryArchive>(name)
    )?;
    if let Some(archive) = archive.filter(|archive| archive.value.id == match_id) {
        arbiter.delete_record::<HistoryArchive>(name, Some(archive.revision)).await?;
    }
    if let Some(status) = status.filter(|status| status.value.id == match_id) {
        arbiter.delete_record::<MatchStatus>(name, Some(status.revision)).await?;
    }
    Ok(())
}
