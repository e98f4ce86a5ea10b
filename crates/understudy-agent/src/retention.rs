//! Removes ended matches, unused file content and abandoned spares once their time has passed.

use std::collections::{HashMap, HashSet};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use std::{fs, io};

use futures_util::{StreamExt, stream};
use tokio::time::Instant;
use understudy_arbiter::{Arbiter, ArbiterError, ListOptions};
use understudy_core::replica::ArtifactKind;
use understudy_protocol::ids::MatchId;
use understudy_protocol::records::{MatchRecord, MatchStatus};

use crate::api::ApiState;
use crate::disk::{DiskTimeout, FILE_TIMEOUT, run_file_operation, start_file_operation};
use crate::host::Host;
use crate::match_history::HistoryArchive;
use crate::match_store::read_match_name;
use crate::shard::{SlotView, collect_from_replicas};

const MIN_SWEEP_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SWEEP_INTERVAL: Duration = Duration::from_secs(60);

/// The interval while the disk is nearly full.
const SHORTAGE_SWEEP_INTERVAL: Duration = Duration::from_secs(5);

/// Content stays at least this long, which covers the time between its import and its log record.
const MIN_CONTENT_AGE: Duration = Duration::from_secs(600);

const REMOVAL_CONCURRENCY: usize = 8;

const POOL_EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

/// Ends the pooled processes whose pages no member uses any more.
pub(crate) async fn run_pool_expiry(host: Arc<Host>) {
    loop {
        tokio::time::sleep(POOL_EXPIRY_INTERVAL).await;
        host.spares.remove_expired(host.is_draining());
    }
}

pub(crate) async fn run_retention(host: Arc<Host>, api: Arc<ApiState>, retention: Duration) {
    let mut sweeper = Sweeper {
        host,
        api,
        retention,
        names: HashMap::new(),
        unresolved_ids: None,
        idle_since: HashMap::new(),
    };
    loop {
        let due_at = Instant::now() + (retention / 4).clamp(MIN_SWEEP_INTERVAL, MAX_SWEEP_INTERVAL);
        loop {
            tokio::time::sleep_until(due_at.min(Instant::now() + SHORTAGE_SWEEP_INTERVAL)).await;
            if Instant::now() >= due_at || sweeper.lacks_disk_space() {
                break;
            }
        }
        if let Err(error) = sweeper.remove_expired_state().await {
            tracing::warn!("cannot remove expired state: {error:#}");
        }
    }
}

struct Sweeper {
    host: Arc<Host>,
    api: Arc<ApiState>,
    retention: Duration,
    /// The names of stored matches. A directory lacks its name after a failed write, or if 0.2.0 stored it.
    names: HashMap<MatchId, String>,
    /// The matches that were stored at the first sweep, until a listing has given their names.
    unresolved_ids: Option<HashSet<MatchId>>,
    /// When a sweep first found each match that has unwritten bytes, but no directory and no replica.
    idle_since: HashMap<MatchId, Instant>,
}

/// A directory without a replica.
struct IdleDirectory {
    match_id: MatchId,
    /// Whether nothing in it has changed for the retention time, or its match is removed and the disk is
    /// nearly full. If not, only a redundant copy is removed.
    is_expired: bool,
    stored_name: Option<String>,
    /// False if the disk has refused the directory, so that the copy is only in memory.
    is_on_disk: bool,
}

impl Sweeper {
    async fn remove_expired_state(&mut self) -> anyhow::Result<()> {
        let host = self.host.clone();
        let stored_ids: HashSet<_> = host.store.list_matches().await?.into_iter().collect();
        self.unresolved_ids.get_or_insert_with(|| stored_ids.clone());
        let mut unwritten_matches = host.store.list_unwritten_matches();
        self.names.retain(|id, _| stored_ids.contains(id) || unwritten_matches.contains_key(id));
        let mut hosted = host.spares.list_contents();
        let describe_slot = |SlotView { replica, .. }: &SlotView<'_>| {
            let descriptor = replica.get_descriptor();
            (descriptor.id, descriptor.name.clone(), replica.get_prerequisites().contents)
        };
        for (match_id, name, contents) in
            collect_from_replicas(&host.mailboxes, describe_slot).await
        {
            self.names.insert(match_id, name);
            hosted.push((match_id, contents));
        }
        let contents: HashSet<_> = hosted
            .iter()
            .flat_map(|(_, contents)| contents.iter().map(|content| content.hash))
            .collect();
        let (cache, min_age) = (host.content_cache.clone(), self.retention.max(MIN_CONTENT_AGE));
        start_file_operation(Arc::default(), move |_| cache.remove_unused(&contents, min_age))
            .await?;

        let hosted_ids: HashSet<MatchId> = hosted.iter().map(|(match_id, _)| *match_id).collect();
        let mut directories = Vec::new();
        let mut errors = Vec::new();
        for match_id in stored_ids.difference(&hosted_ids) {
            match self.inspect_directory(*match_id).await {
                Ok(directory) => directories.extend(directory),
                Err(error) if error.is::<DiskTimeout>() => return Err(error),
                Err(error) => errors.push(error.context(format!("match {match_id}"))),
            }
        }
        unwritten_matches.retain(|id, _| !stored_ids.contains(id) && !hosted_ids.contains(id));
        self.idle_since.retain(|match_id, _| unwritten_matches.contains_key(match_id));
        for (match_id, stored_name) in unwritten_matches {
            let idle_since = self.idle_since.entry(match_id).or_insert_with(Instant::now);
            if idle_since.elapsed() >= self.retention {
                directories.push(IdleDirectory {
                    match_id,
                    is_expired: true,
                    stored_name,
                    is_on_disk: false,
                });
            }
        }
        if directories.iter().any(|directory| self.is_unresolved(directory)) {
            errors.extend(self.resolve_names().await.err().map(Into::into));
        }
        directories.retain(|directory| !self.is_unresolved(directory));
        // One failure, such as that of an arbiter shard, keeps no other directory.
        let removals: Vec<_> = directories.iter().map(|it| self.remove_if_expired(it)).collect();
        let results = stream::iter(removals).buffer_unordered(REMOVAL_CONCURRENCY);
        errors.extend(results.collect::<Vec<_>>().await.into_iter().filter_map(Result::err));

        errors.into_iter().next().map_or(Ok(()), Err)
    }

    async fn inspect_directory(&self, match_id: MatchId) -> anyhow::Result<Option<IdleDirectory>> {
        let path = self.host.store.get_directory(match_id);
        let marker_path = self.host.store.get_end_marker_path(match_id);
        let inspect_directory = move |_: &_| {
            get_age(&path).map(|age| (age, read_match_name(&path), marker_path.exists()))
        };
        let (age, stored_name, is_over) =
            run_file_operation(FILE_TIMEOUT, inspect_directory).await?;
        if is_over {
            self.api.expiry.observe_end(match_id);
        }
        let is_expired = age >= self.retention
            || (self.lacks_disk_space() && self.api.expiry.is_removed(match_id));
        let is_idle = is_expired || (!is_over && self.lacks_disk_space());
        Ok(is_idle.then_some(IdleDirectory { match_id, is_expired, stored_name, is_on_disk: true }))
    }

    fn lacks_disk_space(&self) -> bool {
        self.host.load.lacks_disk_space.load(Ordering::Relaxed)
    }

    fn find_name<'a>(&'a self, directory: &'a IdleDirectory) -> Option<&'a String> {
        directory.stored_name.as_ref().or(self.names.get(&directory.match_id))
    }

    fn is_unresolved(&self, directory: &IdleDirectory) -> bool {
        self.find_name(directory).is_none()
            && self.unresolved_ids.as_ref().is_some_and(|ids| ids.contains(&directory.match_id))
    }

    /// Finds the names of the matches that an earlier run of the agent has stored.
    async fn resolve_names(&mut self) -> Result<(), ArbiterError> {
        let match_ids = self.unresolved_ids.get_or_insert_default();
        let arbiter = self.host.arbiter.create_advisory_client();
        let mut pages = arbiter.start_listing::<MatchRecord>(ListOptions::default());
        while let Some(page) = pages.receive_page().await? {
            let names = page.records.into_iter().map(|(name, it)| (it.value.descriptor.id, name));
            self.names.extend(names.filter(|(match_id, _)| match_ids.contains(match_id)));
        }
        match_ids.clear();
        Ok(())
    }

    async fn remove_if_expired(&self, directory: &IdleDirectory) -> anyhow::Result<()> {
        let (arbiter, match_id) = (&self.host.arbiter, directory.match_id);
        if let Some(name) = self.find_name(directory) {
            let record = arbiter.get_record::<MatchRecord>(name).await?;
            match record.filter(|record| record.value.descriptor.id == match_id) {
                Some(record) if self.is_retained(&record.value).await? => return Ok(()),
                Some(record) if record.value.end.is_none() => {
                    if let Err(error) = self.api.copy_to_both_members(&record.value).await {
                        tracing::info!(%error, "a copy stays until both members have its bytes");
                        return Ok(());
                    }
                }
                _ if !directory.is_expired => return Ok(()),
                Some(record) => {
                    delete_status(arbiter, match_id, name).await?;
                    arbiter.remove_record::<MatchRecord>(name, record.revision).await?;
                }
                None => delete_status(arbiter, match_id, name).await?,
            }
        } else if !directory.is_expired {
            return Ok(());
        }
        let path = self.host.store.get_directory(match_id);
        self.host.store.discard_unwritten_bytes(match_id);
        if directory.is_on_disk {
            start_file_operation(Arc::default(), move |_| remove_directory(&path)).await?;
        } else {
            tracing::info!(%match_id, "released the unwritten bytes of a match without a directory");
        }
        self.api.expiry.forget_end(match_id);
        // A transfer that has arrived since the start of the sweep has omitted the removed bytes.
        for kind in ArtifactKind::ALL {
            self.host.store.report_gap(self.host.store.get_artifact_path(match_id, kind));
        }
        Ok(())
    }

    /// Returns whether the copy on this host, which has no replica, stays even if other hosts have its bytes.
    async fn is_retained(&self, record: &MatchRecord) -> Result<bool, ArbiterError> {
        if record.end.is_some() {
            return Ok(!self.api.expiry.has_expired(&self.host.arbiter, record).await?);
        }
        // A match that still names this host may be lost.
        let own_name = &self.host.identity.name;
        Ok([&record.primary, &record.backup].iter().any(|member| member.host.name == *own_name))
    }
}

/// Removes `root` recursively. Release 0.2.0 unpacks directories with the modes that the match gave them.
fn remove_directory(root: &Path) -> io::Result<()> {
    match fs::remove_dir_all(root) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
        result => return result,
    }
    let mut directories = vec![root.to_owned()];
    while let Some(directory) = directories.pop() {
        fs::set_permissions(&directory, fs::Permissions::from_mode(0o700))?;
        for entry in fs::read_dir(&directory)? {
            let entry = entry?;
            if entry.file_type()?.is_dir() {
                directories.push(entry.path());
            }
        }
    }
    fs::remove_dir_all(root)
}

/// Returns the time since the latest change of `directory` or of one of its entries.
fn get_age(directory: &Path) -> io::Result<Duration> {
    let mut modified_at = fs::metadata(directory)?.modified()?;
    for entry in fs::read_dir(directory)? {
        modified_at = modified_at.max(entry?.metadata()?.modified()?);
    }
    Ok(modified_at.elapsed().unwrap_or_default())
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

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

    use super::*;

    #[test]
    fn removes_directories_without_permissions_and_follows_no_link() {
        let root = tempfile::tempdir().unwrap();
        let get_path = |name| root.path().join(name);
        for name in ["match/files/saves/empty", "foreign"] {
            fs::create_dir_all(get_path(name)).unwrap();
        }
        symlink(get_path("foreign"), get_path("match/files/link")).unwrap();
        for (name, mode) in [("match/files/saves", 0), ("match/files", 0o500), ("foreign", 0o500)] {
            fs::set_permissions(get_path(name), fs::Permissions::from_mode(mode)).unwrap();
        }
        // Capabilities belong to a thread.
        let mut sets = capabilities(None).unwrap();
        sets.effective = CapabilitySet::empty();
        set_capabilities(None, sets).unwrap();

        remove_directory(&get_path("match")).unwrap();
        assert!(!get_path("match").exists());
        assert!(get_path("foreign").metadata().unwrap().permissions().readonly());
    }
}
