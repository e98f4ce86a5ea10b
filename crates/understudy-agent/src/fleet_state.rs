//! Keeps the state of one fleet from the agents of another.
//!
//! The name of the empty file `fleet-ID` in a state directory has the identifier of the fleet. Such a file appears
//! whole or not at all, and needs no block of a full disk.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

const OWNER_FILE_PREFIX: &str = "fleet-";

/// Has a directory for each earlier fleet, which no agent reads or expires.
const ARCHIVE_DIRECTORY_NAME: &str = "other-fleets";

/// All other entries are caches whose keys are hashes of their content.
const FLEET_ENTRY_NAMES: [&str; 5] =
    ["results", "matches", "expired-matches", "expired-matches.old", "revoked-tokens.json"];

/// Leaves only the state of the fleet `fleet_id` in the locked `directory`. A repetition completes an interrupted call.
///
/// The identifier changes with the cluster key, so each one for which `has_fleet_id` holds is of this fleet too. So is
/// a directory of an earlier release, which names none.
pub(crate) async fn assign_state_directory(
    directory: &Path,
    fleet_id: u128,
    has_fleet_id: impl AsyncFnOnce(u128) -> Result<bool>,
) -> Result<()> {
    let format_owner_path = |id: u128| directory.join(format!("{OWNER_FILE_PREFIX}{id:032x}"));
    let owner_id = read_owner_id(directory)?;
    if let Some(owner_id) = owner_id.filter(|it| *it != fleet_id) {
        if !has_fleet_id(owner_id).await? {
            let archive_path = format_archive_path(directory, owner_id);
            fs::create_dir_all(&archive_path)?;
            move_fleet_entries(directory, &archive_path).with_context(|| {
                format!("it holds the state of another fleet, {owner_id:032x}; empty it")
            })?;
            tracing::warn!(
                path = %archive_path.display(),
                "state_directory belonged to another fleet, whose cluster key the arbiter does not know; its results \
                 were moved to this path, and stay until the host returns to that fleet or you delete them"
            );
        }
        fs::remove_file(format_owner_path(owner_id))?;
    }
    if owner_id != Some(fleet_id) {
        let result = File::create(format_owner_path(fleet_id));
        // Only a running agent serves and expires the results that fill a disk.
        if let Err(error) = result.and_then(|_| sync_directory(directory)) {
            tracing::warn!(%error, "cannot record the fleet of state_directory");
        }
    }
    let archive_path = format_archive_path(directory, fleet_id);
    if archive_path.exists() {
        move_fleet_entries(&archive_path, directory)?;
        fs::remove_dir(&archive_path)
            .with_context(|| format!("cannot remove {}", archive_path.display()))?;
    }
    Ok(())
}

fn read_owner_id(directory: &Path) -> Result<Option<u128>> {
    let mut ids = Vec::new();
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name();
        let digits = name.to_str().and_then(|it| it.strip_prefix(OWNER_FILE_PREFIX));
        ids.extend(
            digits.filter(|it| it.len() == 32).and_then(|it| u128::from_str_radix(it, 16).ok()),
        );
    }
    ensure!(
        ids.len() <= 1,
        "its files {OWNER_FILE_PREFIX}* show that it mixes the state of {} fleets; empty it",
        ids.len()
    );
    Ok(ids.pop())
}

fn format_archive_path(directory: &Path, fleet_id: u128) -> PathBuf {
    directory.join(ARCHIVE_DIRECTORY_NAME).join(format!("{fleet_id:032x}"))
}

fn move_fleet_entries(source: &Path, target: &Path) -> Result<()> {
    for name in FLEET_ENTRY_NAMES.iter().filter(|it| source.join(it).symlink_metadata().is_ok()) {
        let (from, to) = (source.join(name), target.join(name));
        let describe_move = || format!("cannot move {} to {}", from.display(), to.display());
        ensure!(to.symlink_metadata().is_err(), "{}, which exists", describe_move());
        fs::rename(&from, &to).with_context(describe_move)?;
    }
    Ok(sync_directory(target).and_then(|()| sync_directory(source))?)
}

fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn start_agent(
        directory: &Path,
        fleet_id: u128,
        known_ids: &[u128],
    ) -> [Option<String>; 5] {
        assign_state_directory(directory, fleet_id, async |id| Ok(known_ids.contains(&id)))
            .await
            .unwrap();
        FLEET_ENTRY_NAMES.map(|name| fs::read_to_string(directory.join(name)).ok())
    }

    fn write_entries(directory: &Path, text: &str) -> [Option<String>; 5] {
        FLEET_ENTRY_NAMES
            .map(|name| fs::write(directory.join(name), text).ok().map(|()| text.to_owned()))
    }

    #[tokio::test]
    async fn each_fleet_finds_only_its_own_state() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        let first = write_entries(path, "earlier release");
        assert_eq!(start_agent(path, 1, &[]).await, first);
        assert_eq!(start_agent(path, 2, &[]).await, <[Option<String>; 5]>::default());
        let second = write_entries(path, "second");
        assert_eq!(start_agent(path, 1, &[]).await, first);
        assert_eq!(start_agent(path, 2, &[]).await, second);
    }

    #[tokio::test]
    async fn the_state_outlasts_a_new_cluster_key_and_then_an_empty_arbiter() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        start_agent(path, 1, &[]).await;
        let entries = write_entries(path, "first");
        assert_eq!(start_agent(path, 2, &[1]).await, entries);
        assert_eq!(start_agent(path, 2, &[]).await, entries);
    }
}
