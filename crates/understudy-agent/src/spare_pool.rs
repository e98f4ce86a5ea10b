//! The match processes of this host that hold pages and run nothing, and the calls on them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use parking_lot::Mutex;
use understudy_core::replica::TransferKind;
use understudy_core::transfer::{IncomingTransfer, ProcessPool};
use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::{ContentHash, Epoch, MatchId};
use understudy_protocol::records::MatchDescriptor;
use understudy_supervisor::{MatchProcess, SnapshotPort};

use crate::clock::read_host_time;
use crate::disk::{FILE_TIMEOUT, run_file_operation};
use crate::load::{Reservation, Usage};
use crate::process_watch::{PROCESS_POLL_INTERVAL, ProcessWatch};

const DISPLACEMENT_MESSAGE: &str = "another transfer has taken the process";

/// A match process with its share of the load.
pub(crate) struct HostedProcess {
    pub process: MatchProcess,
    pub reservation: Reservation,
}

impl HostedProcess {
    pub fn new(process: MatchProcess, mut reservation: Reservation) -> Self {
        reservation.set_process_id(process.steps.get_process_id());
        Self { process, reservation }
    }

    fn end_membership(&mut self) {
        if !self.reservation.is_second_spare() {
            self.reservation.set_usage(Usage::Spare);
        }
    }
}

struct PooledProcess {
    hosted: HostedProcess,
    name: String,
    contents: Arc<Vec<ContentReference>>,
    /// Held during each call on the process, so that a displaced writer cannot follow its successor.
    call_lock: Arc<Mutex<()>>,
    /// Whether its replica gave it up in a step, and it has answered no call since. That step may never end.
    is_running_step: bool,
}

/// A pooled process as the operator sees it.
pub(crate) struct SpareSummary {
    pub match_id: MatchId,
    pub name: String,
    pub epoch: Epoch,
    pub process_id: u32,
    pub is_second_spare: bool,
}

/// Clones share the processes.
#[derive(Clone, Default)]
pub(crate) struct SparePool(Arc<Mutex<ProcessPool<PooledProcess>>>);

impl SparePool {
    /// Keeps the pages of `hosted` for a transfer that may follow.
    pub fn insert_process(
        &self,
        descriptor: &MatchDescriptor,
        epoch: Epoch,
        mut hosted: HostedProcess,
        is_running_step: bool,
    ) {
        hosted.end_membership();
        let name = descriptor.name.clone();
        let (contents, call_lock) = Default::default();
        let process = PooledProcess { hosted, name, contents, call_lock, is_running_step };
        let _leftover =
            self.0.lock().insert_process(read_host_time(), descriptor.id, epoch, process);
    }

    pub fn has_process(&self, match_id: MatchId) -> bool {
        self.0.lock().has_process(match_id)
    }

    pub fn drop_pages(&self, match_id: MatchId, epoch: Epoch) {
        let _process = self.0.lock().drop_pages(match_id, epoch);
    }

    pub fn evict_process(&self, match_id: MatchId, is_evictable: fn(&Reservation) -> bool) {
        let _process =
            self.0.lock().evict_process(match_id, |it| is_evictable(&it.hosted.reservation));
    }

    /// Returns the match and the reserved memory of each first spare that no player waits for.
    pub fn list_evictable_first_spares(&self) -> Vec<(MatchId, u64)> {
        (self.0.lock().iterate_evictable_processes())
            .map(|(match_id, pooled)| (match_id, &pooled.hosted.reservation))
            .filter(|(_, reservation)| !reservation.is_second_spare())
            .map(|(match_id, reservation)| (match_id, reservation.get_memory_bytes()))
            .collect()
    }

    pub fn remove_expired(&self, is_draining: bool) {
        let _processes = self.0.lock().remove_expired(read_host_time(), is_draining);
    }

    pub fn list_spares(&self) -> Vec<SpareSummary> {
        let summarize = |(match_id, epoch, pooled): (_, _, &mut PooledProcess)| SpareSummary {
            match_id,
            name: pooled.name.clone(),
            epoch,
            process_id: pooled.hosted.process.steps.get_process_id(),
            is_second_spare: pooled.hosted.reservation.is_second_spare(),
        };
        self.0.lock().iterate_processes().map(summarize).collect()
    }

    pub fn list_contents(&self) -> Vec<(MatchId, Arc<Vec<ContentReference>>)> {
        self.0
            .lock()
            .iterate_processes()
            .map(|(id, _, pooled)| (id, pooled.contents.clone()))
            .collect()
    }

    /// Gives `transfer` the process of its match. The error may be a `Refusal`.
    pub fn acquire_process(
        &self,
        transfer: IncomingTransfer,
        memory_limit_bytes: u64,
    ) -> anyhow::Result<SpareWriter> {
        let mut pool = self.0.lock();
        let pooled = pool.acquire_process(read_host_time(), &transfer)?;
        let hosted = &mut pooled.context("the process was removed")?.hosted;
        // The process of the sender chooses the pages.
        hosted.process.steps.set_memory_limit(memory_limit_bytes);
        if transfer.kind == TransferKind::SecondSpare {
            hosted.reservation.set_usage(Usage::SecondSpare(transfer.match_id));
        } else if hosted.reservation.is_second_spare() {
            hosted.reservation.set_usage(Usage::Spare);
        }
        let has_capacity =
            transfer.kind != TransferKind::Start || hosted.reservation.try_become_member();
        let process_id = hosted.process.steps.get_process_id();
        drop(pool);
        let access = ProcessAccess { pool: self.clone(), transfer };
        let writer = SpareWriter {
            access,
            process_id,
            is_pass_complete: false,
            requires_cpu_share: false,
            step_timeout: Duration::MAX,
        };
        ensure!(has_capacity, "the host has no room for another replica");
        Ok(writer)
    }
}

#[derive(Clone)]
struct ProcessAccess {
    pool: SparePool,
    transfer: IncomingTransfer,
}

impl ProcessAccess {
    fn visit_process<T>(&self, visit: impl FnOnce(&mut PooledProcess) -> T) -> anyhow::Result<T> {
        let mut pool = self.pool.0.lock();
        pool.use_process(read_host_time(), &self.transfer).map(visit).context(DISPLACEMENT_MESSAGE)
    }

    /// Returns the port and the call lock of the process, unless the transfer was displaced.
    fn find_port(&self) -> anyhow::Result<(SnapshotPort, Arc<Mutex<()>>)> {
        self.visit_process(|pooled| {
            (pooled.hosted.process.snapshots.clone(), pooled.call_lock.clone())
        })
    }

    fn take_process(&self) -> anyhow::Result<HostedProcess> {
        let pooled = self.pool.0.lock().take_process(&self.transfer);
        Ok(pooled.context(DISPLACEMENT_MESSAGE)?.hosted)
    }
}

/// The right of one transfer to write to a process, until another transfer displaces it.
pub(crate) struct SpareWriter {
    access: ProcessAccess,
    process_id: u32,
    /// Whether a staging pass has completed, so that the pages are kept for longer.
    pub is_pass_complete: bool,
    /// Whether a call also fails if the process is runnable and gets almost no CPU.
    pub requires_cpu_share: bool,
    /// The bound on the timeout of a call while the process may still run a step of its former replica.
    pub step_timeout: Duration,
}

impl SpareWriter {
    /// Lets the process open `contents`, and protects them from removal for as long as it exists.
    pub fn retain_contents(&self, contents: Arc<Vec<ContentReference>>) {
        // A displaced transfer fails at its next call.
        let _ = self.access.visit_process(|pooled| {
            pooled.hosted.process.steps.grant_contents(&contents);
            pooled.contents = contents;
        });
    }

    /// Verifies these cache entries for the process, which would otherwise wait for that in a step.
    pub fn preload_entries(
        &self,
        entries: Vec<ContentHash>,
    ) -> anyhow::Result<impl Future<Output = anyhow::Result<()>> + Send + use<>> {
        let preload =
            self.access.visit_process(|it| it.hosted.process.steps.prepare_preload(entries))?;
        Ok(run_file_operation(FILE_TIMEOUT, move |progress| {
            preload(progress);
            anyhow::Ok(())
        }))
    }

    /// Sets the OOM score of the process, which must have answered a call, since it sets a score at its start.
    pub fn update_oom_score(&self) {
        let _ = self.access.visit_process(|pooled| pooled.hosted.reservation.update_oom_score());
    }

    /// Records that the transfer advances, so that a competing one does not displace it.
    pub fn record_progress(&self) {
        let _ = self.access.visit_process(|_| ());
    }

    /// Applies `chunk` on this thread, while it is in the CPU cache. Returns false if that needs a
    /// blocking call.
    pub fn try_load_chunk(&self, chunk: &[u8]) -> bool {
        self.access.find_port().is_ok_and(|(snapshots, call_lock)| {
            let guard = call_lock.try_lock();
            guard.is_some() && self.access.find_port().is_ok() && snapshots.try_load_chunk(chunk)
        })
    }

    /// Starts a blocking call on the process at once, and returns the wait for its result. If the
    /// call fails, the process is dropped, so that the next attempt starts with a sound one.
    pub fn start_call<T: Send + 'static, E: Into<anyhow::Error>>(
        &self,
        timeout: Duration,
        call: impl FnOnce(&SnapshotPort) -> Result<T, E> + Send + 'static,
    ) -> impl Future<Output = anyhow::Result<T>> {
        let is_running_step = self.access.visit_process(|it| it.is_running_step).unwrap_or(false);
        let timeout = if is_running_step { timeout.min(self.step_timeout) } else { timeout };
        let access = self.access.clone();
        let task = tokio::task::spawn_blocking(move || {
            let (snapshots, call_lock) = access.find_port()?;
            let _guard = call_lock.lock();
            access.find_port()?;
            let result = call(&snapshots).map_err(Into::into);
            match result {
                Ok(_) => _ = access.visit_process(|pooled| pooled.is_running_step = false),
                Err(_) => drop(access.take_process()),
            }
            result
        });
        async move {
            tokio::select! {
                biased;
                result = task => result?,
                error = self.watch_process(timeout) => {
                    drop(self.take_process());
                    Err(error)
                }
            }
        }
    }

    /// Returns once the process hangs, or has had `timeout` to answer.
    async fn watch_process(&self, timeout: Duration) -> anyhow::Error {
        let mut watch = ProcessWatch::default();
        for _ in 0..timeout.as_millis() / PROCESS_POLL_INTERVAL.as_millis() {
            tokio::time::sleep(PROCESS_POLL_INTERVAL).await;
            self.record_progress();
            let is_waiting_for_agent = (self.access)
                .visit_process(|pooled| pooled.hosted.process.steps.is_opening_content())
                .unwrap_or(false);
            if let Err(error) = watch.examine_process(self.process_id, is_waiting_for_agent) {
                return error;
            }
            if self.requires_cpu_share && watch.is_starved() {
                return anyhow!("the spare process is runnable and gets almost no CPU");
            }
        }
        anyhow!("the spare process did not answer within {timeout:?}")
    }

    /// Removes the process from the pool, so that it can run.
    pub fn take_process(&self) -> anyhow::Result<HostedProcess> {
        self.access.take_process()
    }
}

impl Drop for SpareWriter {
    fn drop(&mut self) {
        let ProcessAccess { pool, transfer } = &self.access;
        if let Some(pooled) =
            pool.0.lock().release_process(read_host_time(), transfer, self.is_pass_complete)
        {
            pooled.hosted.end_membership();
        }
    }
}
