//! Makes the results of a match survive a power loss, and tracks which of them are complete.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use tokio::sync::oneshot;
use understudy_core::replica::ArtifactKind;
use understudy_protocol::ids::MatchId;
use understudy_protocol::records::MatchRecord;
use understudy_supervisor::Progress;

use super::archive_files::finish_sync;
use super::checksums::remove_own_checksums;
use super::{EXPORT_PROBE_INTERVAL, Job, MatchStore};
use crate::disk::{FILE_TIMEOUT, run_file_operation};

/// The longest wait for the sync of one file.
pub(super) const SYNC_TIMEOUT: Duration = Duration::from_secs(60);
const SYNC_CONCURRENCY: usize = 16;

/// The file that exists once the copy is synced, and no other host can add to it.
const COMPLETE_MARKER_NAME: &str = "complete";

pub(super) fn sync_entries(directory: &Path, progress: &Progress) -> io::Result<()> {
    let ignore_absence = |result: io::Result<()>| match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    };
    if !directory.try_exists()? {
        return Ok(());
    }
    // Temporary files, whose names start with a dot, are still being written.
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if !entry.file_name().as_encoded_bytes().starts_with(b".") {
            paths.push(entry.path());
        }
    }
    for path in paths.iter().map(PathBuf::as_path).chain(directory.ancestors().take(2)) {
        // A concurrent sync may have renamed the file.
        ignore_absence(
            File::open(path).and_then(|file| file.sync_all()).and_then(|()| finish_sync(path)),
        )?;
        progress.record_advance();
    }
    Ok(())
}

/// Syncs the directory of a match with its files, and gives its archives their final names.
pub(super) async fn sync_directory(directory: PathBuf) -> anyhow::Result<()> {
    run_file_operation(SYNC_TIMEOUT, move |progress| sync_entries(&directory, progress)).await
}

impl MatchStore {
    /// Returns once the writes and the export of `match_id` that have been started so far are synced.
    pub async fn sync_results(&self, match_id: MatchId) -> anyhow::Result<()> {
        self.wait_for_writes(FILE_TIMEOUT).await?;
        self.wait_for_export(match_id).await?;
        sync_directory(self.get_directory(match_id)).await
    }

    /// Repeats the failed writes to the file `path`.
    async fn repeat_writes(&self, path: &Path) -> anyhow::Result<()> {
        let read_part = |offset| {
            let buffer = self.lock_unwritten_bytes();
            let start = buffer.find_stored_offset(path, offset)?;
            Some((start, buffer.read_bytes(path, start..u64::MAX)))
        };
        let mut offset = 0;
        while let Some((start, bytes)) = read_part(offset) {
            offset = start + bytes.len() as u64;
            self.write_checked(path.to_owned(), start, bytes).await?;
        }
        Ok(())
    }

    /// Before the agent exits, repeats the failed writes, syncs all matches, and removes their checksums.
    /// A segment that is found damaged within `verification_timeout` keeps them.
    pub async fn sync_all_results(&self, verification_timeout: Duration) -> anyhow::Result<()> {
        self.wait_for_writes(FILE_TIMEOUT).await?;
        let paths = self.lock_unwritten_bytes().list_paths();
        for path in paths {
            if !self.is_stalled()
                && let Err(error) = self.repeat_writes(&path).await
            {
                tracing::warn!(path = %path.display(), "this copy of the file keeps a gap: {error:#}");
            }
        }
        let mut match_ids = self.exports.borrow().clone();
        match_ids.extend(self.list_incomplete_matches().await?);
        let syncs = stream::iter(match_ids)
            .map(|match_id| async move { self.sync_results(match_id).await.map(|()| match_id) });
        let results: Vec<_> = syncs.buffer_unordered(SYNC_CONCURRENCY).collect().await;
        let synced_ids = results.iter().flatten().copied().collect();
        self.remove_checksums(synced_ids, Instant::now() + verification_timeout).await;
        results.into_iter().try_for_each(|result| result.map(drop))
    }

    /// Removes the checksums of `synced_ids`, except those of segments found damaged before `deadline`.
    async fn remove_checksums(&self, synced_ids: HashSet<MatchId>, deadline: Instant) {
        // Output comes first, since it is far smaller than recordings.
        for includes_recording in [false, true] {
            let remove_match_checksums = |match_id| async move {
                let directory = self.get_directory(match_id);
                let removal = run_file_operation(FILE_TIMEOUT, move |progress| {
                    remove_own_checksums(&directory, includes_recording, deadline, progress)
                });
                if let Err(error) = removal.await {
                    tracing::warn!(%match_id, "cannot remove the checksums of synced results: {error:#}");
                }
            };
            stream::iter(synced_ids.clone())
                .for_each_concurrent(SYNC_CONCURRENCY, remove_match_checksums)
                .await;
        }
    }

    /// Makes the copies readable for release 0.1.0, which may follow this run, as far as `timeout` allows.
    pub async fn join_all_segments(&self, timeout: Duration) {
        let join = async {
            let (deadline, match_ids) = (Instant::now() + timeout, self.list_matches().await.ok()?);
            // Output comes first, since it is far smaller than recordings.
            let list_paths =
                |kind| match_ids.iter().map(move |id| self.get_artifact_path(*id, kind));
            let paths = ArtifactKind::ALL.into_iter().flat_map(list_paths).collect();
            let (_done, end) = oneshot::channel();
            self.queue_job(Job::Join { paths, deadline, _done });
            end.await.ok()
        };
        let _ = tokio::time::timeout(timeout + FILE_TIMEOUT, join).await;
    }

    /// Returns once the writes and the export of `match_id` that have been started so far are synced, or
    /// the disk has failed, or the sync has taken [`FILE_TIMEOUT`].
    pub async fn wait_for_disk(&self, match_id: MatchId) {
        if self.wait_for_writes(EXPORT_PROBE_INTERVAL).await.is_ok()
            && self.wait_for_export(match_id).await.is_ok()
        {
            let sync = sync_directory(self.get_directory(match_id));
            let _ = tokio::time::timeout(FILE_TIMEOUT, sync).await;
        }
    }

    /// Notes that a member on this host has found the end in `record`, and has queued its last write.
    pub fn report_end(&self, record: &MatchRecord) {
        self.remember_end(record);
        self.ended_records.lock().push(record.clone());
        self.end_notification.notify_one();
    }

    /// Waits for calls of [`Self::report_end`], and returns their records.
    pub async fn take_ended_records(&self) -> Vec<MatchRecord> {
        self.end_notification.notified().await;
        std::mem::take(&mut self.ended_records.lock())
    }

    /// Syncs the results of `match_id`, and notes that they need no repair.
    pub async fn mark_complete(&self, match_id: MatchId) -> anyhow::Result<()> {
        self.sync_results(match_id).await?;
        for kind in ArtifactKind::ALL {
            self.lock_unwritten_bytes()
                .remove_range(&self.get_artifact_path(match_id, kind), 0..u64::MAX);
        }
        let path = self.get_directory(match_id).join(COMPLETE_MARKER_NAME);
        run_file_operation(FILE_TIMEOUT, move |_| fs::write(path, [])).await
    }

    /// Returns the matches that have a directory and have had no call of [`Self::mark_complete`].
    pub async fn list_incomplete_matches(&self) -> anyhow::Result<Vec<MatchId>> {
        let get_path = |match_id| self.get_directory(match_id).join(COMPLETE_MARKER_NAME);
        let match_ids = self.list_matches().await?.into_iter();
        let markers: Vec<_> = match_ids.map(|match_id| (match_id, get_path(match_id))).collect();
        run_file_operation(FILE_TIMEOUT, move |progress| {
            let markers = markers.into_iter().inspect(|_| progress.record_advance());
            let absent_markers = markers.filter(|(_, path)| !path.exists());
            io::Result::Ok(absent_markers.map(|(match_id, _)| match_id).collect())
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::match_store::segments::tests::{read_prefix, simulate_restart};
    use crate::match_store::segments::{join_segments, write_segment};
    use crate::match_store::{BOOT_ID, RUN_NAME};

    /// Stores `writes`, exits cleanly, and returns the path of the output.
    async fn run_agent(root: &Path, writes: &[(u64, &str)]) -> PathBuf {
        let store = MatchStore::open_store(root.to_owned()).unwrap();
        let path = store.get_artifact_path(MatchId(1), ArtifactKind::Console);
        for &(offset, text) in writes {
            store.write_checked(path.clone(), offset, text.into()).await.unwrap();
        }
        store.sync_all_results(Duration::from_secs(600)).await.unwrap();
        store.join_all_segments(Duration::from_secs(600)).await;
        simulate_restart(path.parent().unwrap());
        path
    }

    /// Returns the stored output after a failed write and an exit.
    async fn exit_after_failed_write(is_disk_repaired: bool) -> Vec<u8> {
        let directory = tempfile::tempdir().unwrap();
        let store = MatchStore::open_store(directory.path().to_owned()).unwrap();
        let path = store.get_artifact_path(MatchId(1), ArtifactKind::Console);
        fs::write(path.parent().unwrap(), "not a directory").unwrap();
        store.try_write(&Default::default(), path.clone(), 0, b"one");
        store.wait_for_writes(Duration::MAX).await.unwrap();
        if is_disk_repaired {
            fs::remove_file(path.parent().unwrap()).unwrap();
        }
        assert_eq!(
            store.sync_all_results(Duration::from_secs(600)).await.is_ok(),
            is_disk_repaired
        );
        fs::read(path).unwrap_or_default()
    }

    #[tokio::test]
    async fn an_exit_repeats_the_failed_writes() {
        assert_eq!(exit_after_failed_write(true).await, b"one");
    }

    #[tokio::test]
    #[should_panic(expected = "QH1")]
    async fn an_exit_waits_until_a_disk_takes_the_output() {
        assert_eq!(exit_after_failed_write(false).await, b"one", "QH1: no disk has the output");
    }

    #[tokio::test]
    async fn bytes_that_release_0_2_0_appends_after_a_clean_exit_are_kept() {
        let directory = tempfile::tempdir().unwrap();
        let path = run_agent(directory.path(), &[(0, "one")]).await;
        fs::write(&path, "onetwo").unwrap();
        assert_eq!(crate::match_store::Segments::list_segments(&path).unwrap().get_end(), 6);
    }

    #[tokio::test]
    async fn the_only_file_that_release_0_1_0_reads_has_all_output() {
        let directory = tempfile::tempdir().unwrap();
        let path = run_agent(directory.path(), &[(3, "two"), (0, "one")]).await;
        assert_eq!(fs::read(&path).unwrap(), b"onetwo", "ZO4: the copy has several segments");
        run_agent(directory.path(), &[(6, "six")]).await;
        assert_eq!(fs::read(&path).unwrap(), b"onetwosix");
        assert_eq!(fs::read_dir(path.parent().unwrap()).unwrap().count(), 1);
    }

    #[test]
    fn a_later_run_reads_all_of_a_copy_whether_or_not_its_join_has_timed_out() {
        for timeout in [Duration::ZERO, Duration::from_secs(600)] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("console");
            write_segment(&path, 3, b"two").and(write_segment(&path, 0, b"onet")).unwrap();
            join_segments(&path, Instant::now() + timeout).unwrap();
            simulate_restart(directory.path());
            assert_eq!(read_prefix(&path), b"onetwo");
        }
    }

    #[test]
    fn a_join_keeps_the_checksums_of_a_damaged_segment() {
        for (name, expected) in [("console", ""), ("3.console", "one")] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("console");
            write_segment(&path, 3, b"two").and(write_segment(&path, 0, b"one")).unwrap();
            fs::write(path.with_file_name(name), "bad").unwrap();
            let _ = join_segments(&path, Instant::now() + Duration::from_secs(600));
            simulate_restart(directory.path());
            assert_eq!(read_prefix(&path), expected.as_bytes());
        }
    }

    #[tokio::test]
    async fn an_exit_keeps_the_checksums_of_a_damaged_incomplete_copy() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(MatchId(1).to_string()).join("console");
        write_segment(&path, 0, b"one").unwrap();
        fs::write(&path, "bad").unwrap();
        run_agent(directory.path(), &[]).await;
        assert_eq!(read_prefix(&path), b"", "QR8: the damaged segment counts as valid");
    }

    /// Damages the second segment of the output and of the recording, and checks both after an exit.
    async fn assert_exit_detects_damage(verification_timeout: Duration) {
        let directory = tempfile::tempdir().unwrap();
        let store = MatchStore::open_store(directory.path().to_owned()).unwrap();
        let match_directory = store.get_directory(MatchId(1));
        for name in ["console", "recording"] {
            let path = match_directory.join(name);
            write_segment(&path, 6, b"six").and(write_segment(&path, 0, b"one")).unwrap();
            fs::write(path.with_file_name(format!("6.{name}")), "bad").unwrap();
        }
        store.sync_all_results(verification_timeout).await.unwrap();
        simulate_restart(&match_directory);
        for name in ["console", "recording"] {
            let path = match_directory.join(name);
            fs::write(&path, "onetw\0").unwrap();
            let bytes = read_prefix(&path);
            assert!(bytes.starts_with(b"onetw\0"), "an append of release 0.2.0 is discarded");
            assert_eq!(bytes.len(), 6, "QR8: the damaged segment counts as valid");
        }
    }

    #[tokio::test]
    async fn an_exit_removes_only_the_checksums_of_valid_segments() {
        assert_exit_detects_damage(Duration::from_secs(600)).await;
    }

    #[tokio::test]
    #[should_panic(expected = "QR8")]
    async fn damage_is_detected_after_the_verification_of_an_exit_has_timed_out() {
        assert_exit_detects_damage(Duration::ZERO).await;
    }

    #[tokio::test]
    #[should_panic(expected = "ZO4")]
    async fn release_0_1_0_takes_no_prefix_before_a_gap_for_all_output() {
        let directory = tempfile::tempdir().unwrap();
        let path = run_agent(directory.path(), &[(0, "one"), (6, "six")]).await;
        assert_eq!(fs::read(path.with_file_name("6.console")).unwrap(), b"six");
        assert!(!path.exists(), "ZO4: that release serves the first segment without an error");
    }

    /// Returns what a later run reads after a crash, if the segment "one" has become `content`.
    fn read_after_crash(content: &str, has_rebooted: bool) -> Vec<u8> {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("console");
        write_segment(&path, 0, b"one").unwrap();
        let boot_id = if has_rebooted { "other" } else { &*BOOT_ID };
        let get_path = |run_name: &str| path.with_extension(format!("{run_name}.sums"));
        fs::rename(get_path(&RUN_NAME), get_path(&format!("earlier-{boot_id}"))).unwrap();
        fs::write(&path, content).unwrap();
        read_prefix(&path)
    }

    #[test]
    fn text_that_release_0_2_0_appends_after_a_crash_of_the_agent_is_kept() {
        assert_eq!(read_after_crash("onetwo", false), b"onetwo");
        assert_eq!(read_after_crash("onetw\0", false), b"one");
        assert_eq!(read_after_crash("ONEtwo", false), b"");
    }

    #[test]
    #[should_panic(expected = "ZO5")]
    fn bytes_that_release_0_2_0_appends_after_a_crash_of_the_host_are_kept() {
        assert_eq!(read_after_crash("onetwo", true), b"onetwo", "ZO5: they have no checksums");
    }
}
