//! Removes ended matches, unused file content and abandoned spares once their time has passed.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use understudy_arbiter::{Arbiter, ArbiterError};
use understudy_protocol::ids::MatchId;
use understudy_protocol::records::{MatchRecord, MatchStatus};

use crate::disk::{FILE_TIMEOUT, run_file_operation, start_file_operation};
use crate::host::Host;
use crate::match_history::HistoryArchive;
use crate::shard::collect_from_replicas;

const MIN_SWEEP_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SWEEP_INTERVAL: Duration = Duration::from_secs(60);

/// Content stays at least this long, which covers the time between its import and its log record.
const MIN_CONTENT_AGE: Duration = Duration::from_secs(600);

const POOL_EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

/// Ends the pooled processes whose pages no member uses any more.
pub(crate) async fn run_pool_expiry(host: Arc<Host>) {
    loop {
        tokio::time::sleep(POOL_EXPIRY_INTERVAL).await;
        host.spares.remove_expired(host.is_draining());
    }
}

pub(crate) async fn run_retention(host: Arc<Host>, retention: Duration) {
    loop {
        tokio::time::sleep((retention / 4).clamp(MIN_SWEEP_INTERVAL, MAX_SWEEP_INTERVAL)).await;
        if let Err(error) = remove_expired_state(&host, retention).await {
            tracing::warn!("cannot remove expired state: {error:#}");
        }
    }
}

async fn remove_expired_state(host: &Arc<Host>, retention: Duration) -> anyhow::Result<()> {
    let stored_matches = host.store.list_matches().await?;
    let mut hosted = host.spares.list_contents();
    hosted.extend(
        collect_from_replicas(&host.mailboxes, |slot| {
            (slot.replica.get_descriptor().id, slot.replica.get_prerequisites().contents)
        })
        .await,
    );
    let contents: HashSet<_> = hosted
        .iter()
        .flat_map(|(_, contents)| contents.iter().map(|content| content.hash))
        .collect();
    let cache = host.content_cache.clone();
    let min_age = retention.max(MIN_CONTENT_AGE);
    start_file_operation(Arc::default(), move |_| cache.remove_unused(&contents, min_age)).await?;

    let hosted_matches: HashSet<MatchId> = hosted.iter().map(|(match_id, _)| *match_id).collect();
    for match_id in stored_matches.into_iter().filter(|match_id| !hosted_matches.contains(match_id))
    {
        let directory = host.store.get_directory(match_id);
        let (path, marker_path) = (directory.clone(), host.store.get_end_marker_path(match_id));
        let inspect_directory =
            move |_: &_| get_age(&path).map(|age| (age, fs::read_to_string(marker_path).ok()));
        let (age, ended_name) = run_file_operation(FILE_TIMEOUT, inspect_directory).await?;
        if age < retention {
            continue;
        }
        if let Some(name) = ended_name {
            delete_records(&host.arbiter, match_id, &name).await?;
        }
        start_file_operation(Arc::default(), |_| fs::remove_dir_all(directory)).await?;
    }
    Ok(())
}

/// Returns the time since the latest change of `directory` or of one of its entries.
fn get_age(directory: &Path) -> io::Result<Duration> {
    let mut modified_at = fs::metadata(directory)?.modified()?;
    for entry in fs::read_dir(directory)? {
        modified_at = modified_at.max(entry?.metadata()?.modified()?);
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
        arbiter.remove_record::<MatchRecord>(name, record.revision).await?;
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
