//! The written files of a match on the disk, as tar archives.
//!
//! A member exports as soon as its program exits, before it knows whether that step commits. Its archive
//! `files.REPLICA.tar` therefore counts only if the recorded end names that replica. `files.tar` is a copy
//! of the committed files from another host. Releases up to 0.2.0 stored the directory `files`.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use parking_lot::Mutex;
use rustix::io::Errno;
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, mpsc, watch};
use understudy_protocol::ids::{MatchId, ReplicaId};
use understudy_protocol::program::ProgramSpec;
use understudy_protocol::records::{MatchOutcome, MatchRecord};
use understudy_supervisor::{ExportDelay, Progress, SnapshotError, SnapshotPort};

use super::archive_files::{WrittenArchive, open_archive, store_archive};
use super::segments::create_private_directory;
use super::sync::{SYNC_TIMEOUT, sync_entries};
use super::{EXPORT_PROBE_INTERVAL, MatchStore};
use crate::disk::{
    FILE_TIMEOUT, run_download_operation, run_file_operation, start_file_operation,
    wait_with_progress,
};

const COPY_NAME: &str = "files.tar";
const DIRECTORY_NAME: &str = "files";
/// The file with the reason why the latest final export has failed.
const ERROR_NAME: &str = "export-error";

/// The time for which a download uses other hosts after a read of the files has failed.
const READ_FAILURE_PERIOD: Duration = Duration::from_secs(30);

/// The time for which a final export waits for a running step, which may be writing a file. The program
/// is then aborted, whatever its own hang timeout.
const FINAL_STEP_TIMEOUT: Duration =
    Duration::from_secs(ProgramSpec::DEFAULT_HANG_TIMEOUT_SECONDS as u64);

/// The time in which a final export must finish after its process has stopped answering.
const RESUMED_EXPORT_TIMEOUT: Duration = Duration::from_secs(600);
/// The part of that time after which a process that does not answer fails the export.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(40);

/// The bound on the archives of running matches that are in memory. Further exports wait.
static LIVE_EXPORT_PERMITS: Semaphore = Semaphore::const_new(4);

/// The delay before the second attempt of a final export. It doubles, since each may fill the disk again.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

const WRITE_PART_BYTES: usize = 1 << 20;

/// The bound on the parts of a final archive that wait for the disk. Beyond it the process waits.
const MAX_QUEUED_PART_COUNT: usize = 4;

/// What a host has of the final files of a match.
pub(crate) enum StoredFiles {
    Archive(File),
    Directory(PathBuf),
    /// The disk has refused the archive, so only this process has the files.
    Process(SnapshotPort),
    /// With the reason, if an export has failed.
    Missing(Option<String>),
}

/// Counts as a running final export until it is dropped.
struct ExportGuard {
    exports: watch::Sender<Vec<MatchId>>,
    match_id: MatchId,
}

impl Drop for ExportGuard {
    fn drop(&mut self) {
        self.exports.send_modify(|exports| {
            let index = exports.iter().position(|match_id| *match_id == self.match_id);
            exports.swap_remove(index.expect("each guard has an entry"));
        });
    }
}

fn format_archive_name(replica: ReplicaId) -> String {
    format!("files.{replica}.tar")
}

/// Returns the members whose files are the final ones of `record`.
pub(super) fn list_final_replicas(record: &MatchRecord) -> Vec<ReplicaId> {
    let end = record.end.as_ref().filter(|end| end.outcome != MatchOutcome::Lost);
    let mut replicas = vec![record.backup.replica, record.primary.replica];
    replicas
        .retain(|replica| end.is_some_and(|end| end.final_replica.is_none_or(|it| it == *replica)));
    replicas
}

fn list_archive_names(replicas: Vec<ReplicaId>) -> impl Iterator<Item = String> {
    [COPY_NAME.to_owned()].into_iter().chain(replicas.into_iter().map(format_archive_name))
}

#[derive(Debug, thiserror::Error)]
#[error("the match process hangs")]
struct ProcessHang;

/// Returns whether `error`, which is from an [`ExportAttempt`], leaves the files readable in their process.
fn is_disk_error(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(SnapshotError::Export(error)) => error.raw_os_error().is_some(),
        Some(_) => false,
        None => !error.is::<ProcessHang>(),
    }
}

/// Runs `export` on a thread that may block forever, and fails once that calls its argument.
async fn run_export<T: Send + 'static>(
    export: impl FnOnce(&(dyn Fn() + Sync)) -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let hang = Arc::new(Notify::new());
    let reporter = hang.clone();
    tokio::select! {
        biased;
        result = start_file_operation(Arc::default(), move |_| export(&|| reporter.notify_one())) => result,
        () = hang.notified() => bail!(ProcessHang),
    }
}

/// Writes `file` only after the process of `snapshots` runs again, so a slow disk does not delay the match.
async fn export_through_memory(
    mut file: File,
    snapshots: SnapshotPort,
    max_bytes: u64,
) -> anyhow::Result<Option<File>> {
    let _permit = LIVE_EXPORT_PERMITS.acquire().await;
    let export = run_export(move |report_hang| {
        Ok(snapshots.export_small_archive(max_bytes, |_| report_hang())?)
    });
    let Some(bytes) = export.await? else { return Ok(None) };
    run_download_operation(move |progress| {
        for part in bytes.chunks(WRITE_PART_BYTES) {
            file.write_all(part)?;
            progress.record_advance();
        }
        io::Result::Ok(Some(file))
    })
    .await
}

async fn wait_while_disk_answers<T>(
    directory: &Path,
    result: impl Future<Output = T>,
) -> anyhow::Result<T> {
    let mut result = pin!(result);
    loop {
        match tokio::time::timeout(EXPORT_PROBE_INTERVAL, &mut result).await {
            Ok(value) => return Ok(value),
            Err(_) => drop(create_unnamed_file(directory.to_owned()).await?),
        }
    }
}

async fn create_unnamed_file(directory: PathBuf) -> anyhow::Result<File> {
    run_download_operation(move |_| {
        create_private_directory(&directory).and_then(|()| tempfile::tempfile_in(directory))
    })
    .await
}

/// Passes an archive to the thread that stores it, so that a hung disk does not occupy the match process.
struct PartSender {
    /// An empty part ends the archive.
    parts: mpsc::Sender<Vec<u8>>,
    timeout: Duration,
    runtime: Handle,
}

impl PartSender {
    fn send_part(&self, part: Vec<u8>) -> io::Result<()> {
        let progress = Progress::default();
        let result = wait_with_progress(self.parts.send(part), &progress, self.timeout);
        Ok(self.runtime.block_on(result).map_err(|_| Errno::TIMEDOUT)?.map_err(|_| Errno::PIPE)?)
    }
}

impl Write for PartSender {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        bytes.chunks(WRITE_PART_BYTES).try_for_each(|part| self.send_part(part.to_vec()))?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// One attempt to store the final files of `replica` in `directory`.
struct ExportAttempt<'a> {
    directory: &'a Path,
    replica: ReplicaId,
    snapshots: &'a SnapshotPort,
    is_exit_waiting: watch::Receiver<bool>,
    /// Whether downloads read from the process, which can then be busy for any time.
    is_process_shared: bool,
    /// The time for which the process waits for one write.
    write_timeout: Duration,
    /// Notified if the attempt has stopped advancing. It still waits for its threads, which bounds their number.
    stall: &'a Notify,
}

impl ExportAttempt<'_> {
    async fn save_archive(&self) -> anyhow::Result<WrittenArchive> {
        let (parts, mut queue) = mpsc::channel::<Vec<u8>>(MAX_QUEUED_PART_COUNT);
        let (directory, name) = (self.directory.to_owned(), format_archive_name(self.replica));
        let progress = Arc::<Progress>::default();
        let storage = start_file_operation(progress.clone(), move |progress| {
            store_archive(&directory, &name, |file| {
                loop {
                    let part = queue.blocking_recv().context("the disk has stalled the export")?;
                    progress.record_advance();
                    if part.is_empty() {
                        return Ok(());
                    }
                    file.write_all(&part)?;
                }
            })
        });
        // After an error of the disk, `storage` fails too, and has the cause.
        match self.send_archive(parts).await {
            Err(error) if !is_disk_error(&error) => Err(error),
            _ => self.wait_for_operation(storage, &progress, FILE_TIMEOUT).await,
        }
    }

    async fn send_archive(&self, parts: mpsc::Sender<Vec<u8>>) -> anyhow::Result<()> {
        let mut sender =
            PartSender { parts, timeout: self.write_timeout, runtime: Handle::current() };
        let (snapshots, is_urgent) = (self.snapshots.clone(), self.is_exit_waiting.clone());
        let hang = Arc::new(Notify::new());
        let reporter = hang.clone();
        let mut export = pin!(start_file_operation(Arc::default(), move |_| {
            let started_at = Instant::now();
            snapshots.export_archive(&mut sender, |delay| {
                if delay == ExportDelay::Hang {
                    reporter.notify_one();
                } else if *is_urgent.borrow() || started_at.elapsed() >= FINAL_STEP_TIMEOUT {
                    snapshots.abort_program();
                }
            })?;
            sender.send_part(Vec::new()).map_err(SnapshotError::Export)
        }));
        tokio::select! {
            biased;
            result = &mut export => return result,
            () = hang.notified() => self.stall.notify_one(),
        }
        // The process may only be paused, and may have the only copy of the files.
        let wait_for_further_hang = async {
            tokio::time::sleep(PAUSE_TIMEOUT).await;
            // The first report can be from before the process has resumed.
            hang.notified().await;
            hang.notified().await;
        };
        tokio::select! {
            biased;
            result = export => result,
            _ = tokio::time::timeout(RESUMED_EXPORT_TIMEOUT, wait_for_further_hang), if !self.is_process_shared => {
                bail!(ProcessHang)
            }
        }
    }

    /// Syncs `archive` and the directory, and gives the archive its final name.
    async fn sync_archive(&self, archive: WrittenArchive) -> anyhow::Result<()> {
        let (directory, progress) = (self.directory.to_owned(), Arc::<Progress>::default());
        let sync = start_file_operation(progress.clone(), move |progress| {
            archive.sync_content()?;
            progress.record_advance();
            sync_entries(&directory, progress)
        });
        self.wait_for_operation(sync, &progress, SYNC_TIMEOUT).await
    }

    async fn wait_for_operation<T>(
        &self,
        operation: impl Future<Output = T>,
        progress: &Progress,
        stall_timeout: Duration,
    ) -> T {
        let mut operation = pin!(operation);
        if let Ok(result) = wait_with_progress(&mut operation, progress, stall_timeout).await {
            return result;
        }
        self.stall.notify_one();
        operation.await
    }
}

impl MatchStore {
    /// While `is_waiting` is set, final exports wait for no long step and for no hung disk.
    pub fn set_exit_waiting(&self, is_waiting: bool) {
        self.is_exit_waiting.send_replace(is_waiting);
    }

    /// Returns the number of running final exports.
    pub fn count_exports(&self) -> usize {
        self.exports.borrow().len()
    }

    /// Saves the files of `replica`, whose program or match is over. The export counts as running from
    /// this call on, and until its files can be read. If the disk refuses them or hangs, they are read from the
    /// process, and the export is repeated until it succeeds or `unsaved_files` discards the match.
    pub fn export_files(
        &self,
        match_id: MatchId,
        replica: ReplicaId,
        snapshots: SnapshotPort,
    ) -> impl Future<Output = anyhow::Result<()>> + use<> {
        self.exports.send_modify(|exports| exports.push(match_id));
        let guard = ExportGuard { exports: self.exports.clone(), match_id };
        let directory = self.get_directory(match_id);
        let mut is_exit_waiting = self.is_exit_waiting.subscribe();
        let mut exit_blocker = Some(self.exit_blockers.register_export((match_id, replica)));
        let registration = self.unsaved_files.register_export((match_id, replica));
        async move {
            let (guard, mut delay) = (Mutex::new(Some(guard)), FIRST_RETRY_DELAY);
            let serve_from_process = || {
                registration.record_refusal(snapshots.clone());
                drop(guard.lock().take());
            };
            let error = loop {
                let (is_exit_attempt, stall) = (*is_exit_waiting.borrow(), Notify::new());
                let attempt = ExportAttempt {
                    directory: &directory,
                    replica,
                    snapshots: &snapshots,
                    is_exit_waiting: is_exit_waiting.clone(),
                    is_process_shared: registration.is_refused(),
                    write_timeout: delay.max(FILE_TIMEOUT),
                    stall: &stall,
                };
                let run_attempt = async {
                    let archive = attempt.save_archive().await?;
                    drop(guard.lock().take());
                    attempt.sync_archive(archive).await
                };
                let handle_stall = async {
                    stall.notified().await;
                    tracing::warn!(%match_id, "the export has stalled, so the match process serves the written files");
                    serve_from_process();
                    drop(exit_blocker.take());
                    registration.wait_until_discarded().await
                };
                let result = tokio::select! {
                    result = run_attempt => result,
                    () = handle_stall => bail!("the export has stalled"),
                };
                let Err(error) = result else { return Ok(()) };
                if !is_disk_error(&error) {
                    break error;
                }
                tracing::warn!(%match_id, "the written files stay in the match process: {error:#}");
                serve_from_process();
                drop(exit_blocker.take_if(|_| is_exit_attempt));
                let exit =
                    async { is_exit_waiting.wait_for(|is_waiting| *is_waiting).await.is_ok() };
                tokio::select! {
                    () = registration.wait_until_discarded() => break error,
                    () = tokio::time::sleep(delay) => delay = (2 * delay).min(MAX_RETRY_DELAY),
                    true = exit, if exit_blocker.is_some() => {}
                }
            };
            let reason = format!("{error:#}");
            let write_reason = move |_: &_| fs::write(directory.join(ERROR_NAME), reason);
            let _ = run_file_operation(FILE_TIMEOUT, write_reason).await;
            Err(error)
        }
    }

    /// Returns once the exit of the agent waits, and each export of `match_id` has made a last attempt.
    pub async fn wait_for_blocked_exit(&self, match_id: MatchId) {
        self.exit_blockers.wait_for_first_attempts(match_id).await;
        drop(self.is_exit_waiting.subscribe().wait_for(|is_waiting| *is_waiting).await);
    }

    /// Returns an archive of the files of a running match, or `None` if they exceed `max_bytes`. The
    /// archive has no name, so it cannot pass for a final one.
    pub async fn export_live_files(
        &self,
        match_id: MatchId,
        snapshots: SnapshotPort,
        max_bytes: u64,
    ) -> anyhow::Result<Option<File>> {
        export_through_memory(
            create_unnamed_file(self.get_directory(match_id)).await?,
            snapshots,
            max_bytes,
        )
        .await
    }

    /// Returns such an archive of any size, from a process that runs no steps.
    pub async fn export_copied_files(
        &self,
        match_id: MatchId,
        snapshots: SnapshotPort,
    ) -> anyhow::Result<File> {
        let file = create_unnamed_file(self.get_directory(match_id)).await?;
        let export = run_export(move |report_hang| {
            snapshots.export_archive(&file, |_| report_hang())?;
            Ok(file)
        });
        wait_while_disk_answers(&self.get_directory(match_id), export).await?
    }

    /// Returns once no final export of `match_id` runs. It fails if the disk is hung.
    pub async fn wait_for_export(&self, match_id: MatchId) -> anyhow::Result<()> {
        let mut exports = self.exports.subscribe();
        let end = async { drop(exports.wait_for(|exports| !exports.contains(&match_id)).await) };
        wait_while_disk_answers(&self.get_directory(match_id), end).await
    }

    /// Returns the files of the end that `record` has, once a running export has finished. A directory of
    /// an earlier release can be from a discarded exit unless `is_holder` is set.
    pub async fn find_files(
        &self,
        record: &MatchRecord,
        is_holder: bool,
    ) -> anyhow::Result<StoredFiles> {
        let (match_id, replicas) = (record.descriptor.id, list_final_replicas(record));
        if replicas.is_empty() {
            return Ok(StoredFiles::Missing(None));
        }
        self.wait_for_export(match_id).await?;
        if let Some(snapshots) = replicas
            .iter()
            .find_map(|replica| self.unsaved_files.find_process((match_id, *replica)))
        {
            return Ok(StoredFiles::Process(snapshots));
        }
        let directory = self.get_directory(match_id);
        run_download_operation(move |progress| {
            for name in list_archive_names(replicas) {
                if let Some(file) = open_archive(&directory, &name, progress)? {
                    return Ok(StoredFiles::Archive(file));
                }
            }
            let path = directory.join(DIRECTORY_NAME);
            io::Result::Ok(match is_holder && path.try_exists()? {
                true => StoredFiles::Directory(path),
                false => StoredFiles::Missing(
                    fs::read_to_string(directory.join(ERROR_NAME)).ok().filter(|it| !it.is_empty()),
                ),
            })
        })
        .await
    }

    /// Returns whether the disk has a synced archive of the end that `record` has. It reads no content.
    pub async fn has_synced_archive(&self, record: &MatchRecord) -> bool {
        let (directory, replicas) =
            (self.get_directory(record.descriptor.id), list_final_replicas(record));
        if replicas.is_empty() || self.is_stalled() {
            return false;
        }
        let search = run_download_operation(move |_| {
            io::Result::Ok(list_archive_names(replicas).any(|name| directory.join(name).exists()))
        });
        search.await.unwrap_or(false)
    }

    /// Returns an operation that stores the archive of another host, which it reads from `source`. The
    /// archive does not exist unless all of it has arrived.
    pub fn prepare_copy<R: io::Read>(
        &self,
        match_id: MatchId,
        mut source: R,
    ) -> impl FnOnce() -> anyhow::Result<()> + use<R> {
        let directory = self.get_directory(match_id);
        move || {
            let archive = store_archive(&directory, COPY_NAME, |output| {
                Ok(io::copy(&mut source, output).map(drop)?)
            });
            Ok(archive?.sync_content()?)
        }
    }

    /// Renames the directory of an earlier release. A host does so before it becomes a holder.
    pub async fn discard_directory(&self, match_id: MatchId) -> anyhow::Result<()> {
        let path = self.get_directory(match_id).join(DIRECTORY_NAME);
        run_file_operation(FILE_TIMEOUT, move |_| match path.try_exists()? {
            true => fs::rename(&path, path.with_added_extension("discarded")),
            false => Ok(()),
        })
        .await
    }

    /// Notes that the final files of `match_id` could not be read, so that a retry goes to another host.
    pub fn report_read_failure(&self, match_id: MatchId, reason: String) {
        let mut failures = self.read_failures.lock();
        failures.retain(|_, (failed_at, _)| failed_at.elapsed() < READ_FAILURE_PERIOD);
        failures.insert(match_id, (Instant::now(), reason));
    }

    /// Returns the reason of a recent failure to read the final files of `match_id`.
    pub fn find_read_failure(&self, match_id: MatchId) -> Option<String> {
        let (failed_at, reason) = self.read_failures.lock().get(&match_id)?.clone();
        (failed_at.elapsed() < READ_FAILURE_PERIOD).then_some(reason)
    }
}

#[cfg(test)]
mod tests {
    use rustix::process::{Pid, Signal, kill_process};
    use tokio::time::timeout;
    use understudy_supervisor::runner::{LocalRunner, RunnerOptions};

    use super::*;
    use crate::disk::DiskTimeout;

    #[tokio::test]
    async fn only_the_exports_of_a_hung_process_fail() {
        let directory = tempfile::tempdir().unwrap();
        let store = MatchStore::open_store(directory.path().to_owned()).unwrap();
        let [stopped, healthy] = [(); 2].map(|()| {
            let program = ProgramSpec::new("/bin/sh", vec!["-c".into(), ": > /tmp/score".into()]);
            let mut runner = LocalRunner::new(program, RunnerOptions::default()).unwrap();
            runner.run_to_exit(Duration::from_secs(10)).unwrap();
            runner
        });
        let process_id = Pid::from_raw(stopped.get_process().steps.get_process_id() as i32);
        kill_process(process_id.unwrap(), Signal::STOP).unwrap();
        let get_port = |runner: &LocalRunner| runner.get_process().snapshots.clone();
        let exports = async {
            tokio::join!(
                store.export_files(MatchId(1), ReplicaId(3), get_port(&stopped)),
                store.export_live_files(MatchId(1), get_port(&stopped), 1 << 20),
                store.wait_for_export(MatchId(1)),
                store.export_files(MatchId(2), ReplicaId(3), get_port(&healthy)),
            )
        };
        let (final_result, live_result, wait_result, healthy_result) =
            timeout(Duration::from_secs(60), exports).await.unwrap();
        for result in [final_result, live_result.map(drop)] {
            assert_eq!(result.unwrap_err().to_string(), "the match process hangs");
        }
        wait_result.and(healthy_result).unwrap();
        let find_archive = |id| {
            let name = format_archive_name(ReplicaId(3));
            open_archive(&store.get_directory(MatchId(id)), &name, &Default::default()).unwrap()
        };
        assert!(find_archive(1).is_none());
        let mut archive = tar::Archive::new(find_archive(2).unwrap());
        assert!(
            archive.entries().unwrap().any(|entry| *entry.unwrap().path_bytes() == *b"tmp/score")
        );
    }

    #[tokio::test]
    async fn a_final_export_outlasts_a_pause_of_its_process() {
        check_export_of_paused_process(false).await;
    }

    #[tokio::test]
    #[should_panic(expected = "the match process hangs")]
    async fn a_final_export_outlasts_a_pause_of_5_minutes() {
        check_export_of_paused_process(true).await;
    }

    async fn check_export_of_paused_process(is_pause_long: bool) {
        let directory = tempfile::tempdir().unwrap();
        let store = MatchStore::open_store(directory.path().to_owned()).unwrap();
        let program = ProgramSpec::new("/bin/sh", vec!["-c".into(), ": > /tmp/score".into()]);
        let mut runner = LocalRunner::new(program, RunnerOptions::default()).unwrap();
        runner.run_to_exit(Duration::from_secs(60)).unwrap();
        let port = runner.get_process().snapshots.clone();
        let process_id = Pid::from_raw(port.get_process_id() as i32).unwrap();
        kill_process(process_id, Signal::STOP).unwrap();
        let mut export = tokio::spawn(store.export_files(MatchId(1), ReplicaId(3), port));
        // The end of the match is recorded without waiting for the process.
        timeout(Duration::from_secs(60), store.wait_for_export(MatchId(1))).await.unwrap().unwrap();
        if is_pause_long && let Ok(result) = timeout(Duration::from_secs(300), &mut export).await {
            result.unwrap().unwrap();
        }
        kill_process(process_id, Signal::CONT).unwrap();
        export.await.unwrap().unwrap();
        assert!(store.get_directory(MatchId(1)).join(format_archive_name(ReplicaId(3))).exists());
    }

    #[tokio::test]
    async fn a_live_export_does_not_wait_for_a_program_that_loops() {
        let directory = tempfile::tempdir().unwrap();
        let store = MatchStore::open_store(directory.path().to_owned()).unwrap();
        let program = ProgramSpec::new("/bin/sh", vec!["-c".into(), "while :; do :; done".into()]);
        let mut runner = LocalRunner::new(program, RunnerOptions::default()).unwrap();
        let port = runner.get_process().snapshots.clone();
        let process_id = Pid::from_raw(runner.get_process().steps.get_process_id() as i32);
        let steps = std::thread::spawn(move || (runner.run_for(Duration::from_secs(60)), runner));
        let wait_for_failure = async {
            while store.export_live_files(MatchId(1), port.clone(), 1 << 20).await.is_ok() {}
        };
        let result = timeout(Duration::from_secs(30), wait_for_failure).await;
        kill_process(process_id.unwrap(), Signal::KILL).unwrap();
        assert!(result.is_ok() && steps.join().unwrap().0.is_err());
    }

    /// Checks that the final export of a program in an endless loop saves its file within `max_duration`.
    async fn check_export_of_endless_loop(is_exit_waiting: bool, max_duration: Duration) {
        let directory = tempfile::tempdir().unwrap();
        let store = MatchStore::open_store(directory.path().to_owned()).unwrap();
        let script = ": > /tmp/score; while :; do :; done";
        let mut program = ProgramSpec::new("/bin/sh", vec!["-c".into(), script.into()]);
        program.hang_timeout_seconds = 3_600;
        let mut runner = LocalRunner::new(program, RunnerOptions::default()).unwrap();
        let port = runner.get_process().snapshots.clone();
        let process_id = Pid::from_raw(runner.get_process().steps.get_process_id() as i32);
        let steps =
            std::thread::spawn(move || (runner.run_to_exit(Duration::from_secs(600)), runner));
        // A live export fails once the loop has begun.
        while store.export_live_files(MatchId(1), port.clone(), 1 << 20).await.is_ok() {}
        let export = store.export_files(MatchId(1), ReplicaId(3), port);
        store.set_exit_waiting(is_exit_waiting);
        let result = timeout(max_duration, export).await;
        kill_process(process_id.unwrap(), Signal::KILL).unwrap();
        drop(steps.join().unwrap());
        result.unwrap().unwrap();
        let path = store.get_directory(MatchId(1)).join(format_archive_name(ReplicaId(3)));
        let mut archive = tar::Archive::new(File::open(path).unwrap());
        assert!(
            archive.entries().unwrap().any(|entry| *entry.unwrap().path_bytes() == *b"tmp/score")
        );
    }

    #[tokio::test]
    async fn a_final_export_aborts_a_program_that_loops() {
        check_export_of_endless_loop(false, 2 * FINAL_STEP_TIMEOUT).await;
    }

    #[tokio::test]
    async fn an_exit_does_not_wait_for_the_final_step_timeout() {
        check_export_of_endless_loop(true, FINAL_STEP_TIMEOUT * 3 / 4).await;
    }

    #[tokio::test]
    async fn a_hung_disk_fails_a_live_export_and_does_not_delay_the_match() {
        let script = "printf %2000000s x > /tmp/score";
        let program = ProgramSpec::new("/bin/sh", vec!["-c".into(), script.into()]);
        let mut runner = LocalRunner::new(program, RunnerOptions::default()).unwrap();
        runner.run_to_exit(Duration::from_secs(60)).unwrap();
        // A pipe that nobody reads takes only the start of the archive.
        let (mut reader, writer) = io::pipe().unwrap();
        let (file, port) = (
            File::from(std::os::fd::OwnedFd::from(writer)),
            runner.get_process().snapshots.clone(),
        );
        let request = tokio::task::spawn_blocking(move || {
            io::Read::read_exact(&mut reader, &mut [0]).unwrap();
            // The process answers requests only where it would also run a step.
            runner.get_process().snapshots.count_written_bytes().unwrap();
            reader
        });
        let error = export_through_memory(file, port, 4 << 20).await.unwrap_err();
        assert!(error.is::<DiskTimeout>(), "{error}");
        timeout(Duration::from_secs(60), request).await.unwrap().unwrap();
    }

    #[tokio::test]
    async fn an_archive_gets_its_final_name_only_from_a_sync() {
        let directory = tempfile::tempdir().unwrap();
        let store = MatchStore::open_store(directory.path().to_owned()).unwrap();
        let path = store.get_directory(MatchId(1)).join(COPY_NAME);
        store.prepare_copy(MatchId(1), &b"archive"[..])().unwrap();
        assert!(!path.exists());
        store.sync_all_results(Duration::from_secs(600)).await.unwrap();
        assert_eq!(fs::read(path).unwrap(), b"archive");
    }
}
