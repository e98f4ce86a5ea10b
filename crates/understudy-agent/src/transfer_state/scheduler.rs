//! Drives the queue of transfers of one host, and notes which paths move data.

use std::cell::Cell;
use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;
use understudy_core::replica::{TRANSFER_PROGRESS_INTERVAL, TransferKind};
use understudy_core::transfer::{
    RepairChunk, RepairSchedule, TransferId, TransferPriority, TransferQueue,
};
use understudy_network::link::LinkMonitor;
use understudy_protocol::ids::AgentId;

use crate::clock::read_host_time;
use crate::match_locks::KeyedLocks;

/// A longer transfer continues without its permit, since a match process can prolong it without
/// bound. 256 MiB take 8 s on a third of 1 Gbit/s.
const MAX_PERMIT_TIME: Duration = Duration::from_secs(30);

/// After a yield of its core, a thread makes no other for this multiple of the time that the yield took.
/// Yields thus cost a transfer at most a ninth of its time, also on a saturated host.
const CORE_YIELD_BACKOFF_FACTOR: u32 = 8;

thread_local! {
    static NEXT_CORE_YIELD_AT: Cell<Instant> = Cell::new(Instant::now());
}

#[derive(Default)]
pub(crate) struct TransferScheduler {
    /// Dropping the sender of a transfer starts it.
    queue: Mutex<TransferQueue<oneshot::Sender<()>>>,
    repairs: Mutex<RepairSchedule>,
    /// When a link to each agent last moved data. Entries last one `TRANSFER_PROGRESS_INTERVAL`.
    path_progress: Mutex<HashMap<AgentId, Instant>>,
    /// Held while a runtime executable is fetched from that agent.
    pub runtime_downloads: KeyedLocks<AgentId>,
}

/// The position of a transfer in the queue, whether it waits or runs.
struct Permit<'a>(&'a TransferScheduler, TransferId);

/// Dropping it removes a foreground transfer from the schedule.
pub(crate) struct RepairGuard<'a>(&'a TransferScheduler, TransferId);

impl TransferScheduler {
    fn update_queue(&self, update: impl FnOnce(&mut TransferQueue<oneshot::Sender<()>>)) {
        let mut queue = self.queue.lock();
        update(&mut queue);
        while queue.poll_start(read_host_time()).is_some() {}
    }

    /// Runs `transfer` once the queue lets it start.
    pub async fn run_queued<T>(
        &self,
        id: TransferId,
        priority: TransferPriority,
        transfer: impl Future<Output = T>,
    ) -> T {
        let (grant, granted) = oneshot::channel();
        let permit = Permit(self, id);
        self.update_queue(|queue| queue.push_transfer(id, priority, grant));
        let _ = granted.await;
        let mut transfer = Box::pin(transfer);
        let result = tokio::time::timeout(MAX_PERMIT_TIME, &mut transfer).await;
        drop(permit);
        match result {
            Ok(output) => output,
            Err(_) => transfer.await,
        }
    }

    /// Returns the result of [`TransferQueue::compute_running_share`].
    pub fn compute_running_share(&self) -> f64 {
        self.queue.lock().compute_running_share()
    }

    pub fn create_repair_guard(&self, id: TransferId) -> RepairGuard<'_> {
        RepairGuard(self, id)
    }

    /// Returns once `chunk` may be sent. The caller holds a [`RepairGuard`].
    pub async fn wait_for_earlier_repairs(&self, chunk: RepairChunk) {
        let request_send = || self.repairs.lock().request_send(read_host_time(), chunk);
        while let Some(duration) = request_send() {
            tokio::time::sleep(duration).await;
        }
    }

    /// Makes queued transfers yield to the incoming transfer `id`. The caller holds a [`RepairGuard`].
    pub fn record_received_chunk(&self, id: TransferId) {
        self.repairs.lock().record_received_chunk(read_host_time(), id);
    }

    /// Lets more urgent work go first, between two chunks of a transfer.
    pub async fn yield_after_chunk(&self, kind: TransferKind) {
        let ready_at = read_host_time();
        if kind.is_queued() {
            yield_core();
            let get_yield_time = || self.repairs.lock().get_yield_time(read_host_time(), ready_at);
            while let Some(duration) = get_yield_time() {
                tokio::time::sleep(duration).await;
            }
        }
        // The claims of other matches share this thread.
        tokio::task::yield_now().await;
    }

    /// Waits for `exchange`, which uses the link of `monitor`. Meanwhile it tells `report_path` at
    /// intervals whether the path to `agent` has moved data. An error of `report_path` ends the wait.
    pub async fn watch_path<T, F: Future<Output = anyhow::Result<()>>>(
        &self,
        agent: AgentId,
        mut monitor: Option<&mut LinkMonitor>,
        exchange: impl Future<Output = T>,
        mut report_path: impl FnMut(bool) -> F,
    ) -> anyhow::Result<T> {
        let poll_path = async {
            loop {
                tokio::time::sleep(TRANSFER_PROGRESS_INTERVAL).await;
                let has_advanced = monitor.as_mut().map_or(Ok(false), |it| it.take_progress())?;
                report_path(self.is_path_advancing(agent, has_advanced)).await?;
            }
        };
        tokio::select! {
            biased;
            output = exchange => Ok(output),
            error = poll_path => error,
        }
    }

    /// Returns whether any link to `agent` has just moved data, given whether that of the caller has.
    /// Links share their path, so one of many can stand still for long while the path works.
    fn is_path_advancing(&self, agent: AgentId, has_link_advanced: bool) -> bool {
        let mut paths = self.path_progress.lock();
        paths.retain(|_, advanced_at| advanced_at.elapsed() <= TRANSFER_PROGRESS_INTERVAL);
        paths.extend(has_link_advanced.then(|| (agent, Instant::now())));
        paths.contains_key(&agent)
    }
}

/// Lets a match process run that is queued behind this thread. It never preempts one, and would
/// otherwise wait for the end of a time slice.
pub(crate) fn yield_core() {
    let started_at = Instant::now();
    if started_at >= NEXT_CORE_YIELD_AT.get() {
        std::thread::yield_now();
        NEXT_CORE_YIELD_AT.set(Instant::now() + CORE_YIELD_BACKOFF_FACTOR * started_at.elapsed());
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.0.update_queue(|queue| queue.remove_transfer(read_host_time(), self.1));
    }
}

impl Drop for RepairGuard<'_> {
    fn drop(&mut self) {
        self.0.repairs.lock().remove_repair(self.1);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_long_pass_loses_its_turn_and_still_completes() {
        let (scheduler, started_at) = (Arc::new(TransferScheduler::default()), Instant::now());
        let priority = TransferPriority::new(false, 1);
        let long_passes = [1, 2, 3].map(|id| {
            let scheduler = scheduler.clone();
            tokio::spawn(async move {
                scheduler.run_queued(TransferId(id), priority, sleep(9 * MAX_PERMIT_TIME)).await
            })
        });
        sleep(MAX_PERMIT_TIME / 2).await;
        let waiting_time =
            scheduler.run_queued(TransferId(4), priority, async { started_at.elapsed() });
        assert_eq!(waiting_time.await, MAX_PERMIT_TIME);
        for pass in long_passes {
            pass.await.unwrap();
        }
        assert_eq!(started_at.elapsed(), 9 * MAX_PERMIT_TIME);
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_shares_the_recent_progress_of_others_on_its_path() {
        let scheduler = TransferScheduler::default();
        assert!(scheduler.is_path_advancing(AgentId(1), true));
        assert!(scheduler.is_path_advancing(AgentId(1), false));
        assert!(!scheduler.is_path_advancing(AgentId(2), false));
        sleep(2 * TRANSFER_PROGRESS_INTERVAL).await;
        assert!(!scheduler.is_path_advancing(AgentId(1), false));
    }
}
