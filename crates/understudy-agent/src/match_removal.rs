//! Deletes all keys of an ended match from the arbiter.

use std::time::Duration;

use understudy_arbiter::{Arbiter, ArbiterError, Versioned};
use understudy_matchmaking::{MatchStore, Observation, StoreError};
use understudy_protocol::ids::MatchId;
use understudy_protocol::records::{MatchDescriptor, MatchRecord, MatchStatus};

use crate::match_history::HistoryArchive;

/// Deletes the ended match of `record` with all its keys, unless it has changed. Returns whether it is absent.
pub(crate) async fn delete_match(
    arbiter: &Arbiter,
    store: &MatchStore,
    record: &Versioned<MatchRecord>,
    retention: Duration,
) -> Result<bool, StoreError> {
    let MatchDescriptor { id, name, .. } = &record.value.descriptor;
    // Nobody can announce the end without the record.
    store.announce_match(name, Observation::default()).await?;
    delete_status(arbiter, *id, name).await?;
    let is_absent = arbiter.remove_match_record(record, retention).await?;
    if let Err(error) = store.delete_obsolete_keys(name).await {
        tracing::warn!(name, %error, "the lifecycle of a removed match remains until the next sweep");
    }
    Ok(is_absent)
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
