//! Orders the transfers of one host: urgent seeding, incremental first staging passes, then whole
//! ones by size. Refreshes run beside the first passes.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::Instant;
use understudy_protocol::ids::AgentId;

use super::TransferKind;
use crate::match_locks::KeyedLocks;

/// The number of concurrent outgoing first passes, and also that of refreshes. More would only share
/// the same link, and delay the largest matches.
const STAGING_CONCURRENCY: usize = 3;

/// A longer pass continues without its turn, since a match process can prolong its pass without
/// bound. A pass of 256 MiB takes 8 s on a third of 1 Gbit/s.
const MAX_TURN_TIME: Duration = Duration::from_secs(30);

/// The longest wait of a staging chunk for seeding to end, so that staging cannot starve.
const MAX_YIELD_TIME: Duration = Duration::from_millis(300);

/// Staging does not yield to seedings that have moved no chunk for this long. One from a dead host
/// lasts until the idle timeout of its link.
const MAX_SEEDING_SILENCE: Duration = Duration::from_secs(1);

/// After a yield of its core, staging makes no other for this multiple of the time that the yield took.
/// Yields thus cost it at most a ninth of its time, also on a saturated host.
const CORE_YIELD_BACKOFF_FACTOR: u32 = 8;

thread_local! {
    static NEXT_CORE_YIELD_AT: Cell<Instant> = Cell::new(Instant::now());
}

#[derive(Default)]
struct StagingQueue {
    running_count: usize,
    arrival_count: u64,
    /// By priority, then by reversed arrival. There is one entry per primary and cancelled pass.
    waiters: BTreeMap<(u64, u64), oneshot::Sender<()>>,
}

#[derive(Default)]
pub(crate) struct TransferScheduler {
    seeding_count: watch::Sender<usize>,
    /// The latest start or chunk of any urgent seeding.
    seeding_advanced_at: Mutex<Option<Instant>>,
    first_passes: Mutex<StagingQueue>,
    /// Refreshes have turns of their own, because a spare expires if they wait too long.
    refreshes: Mutex<StagingQueue>,
    /// Held while a runtime executable is fetched from that agent.
    pub(super) runtime_downloads: KeyedLocks<AgentId>,
}

/// Marks an incoming or outgoing urgent seeding while it lives.
pub(super) struct SeedingGuard<'a>(&'a TransferScheduler);

/// A turn of a staging pass, which is either awaited or held.
struct StagingPermit<'a> {
    queue: &'a Mutex<StagingQueue>,
    key: (u64, u64),
}

impl TransferScheduler {
    pub(super) fn begin_seeding(&self) -> SeedingGuard<'_> {
        *self.seeding_advanced_at.lock() = Some(Instant::now());
        self.seeding_count.send_modify(|count| *count += 1);
        SeedingGuard(self)
    }

    pub(super) async fn yield_to_seeding(&self) {
        if self.seeding_advanced_at.lock().is_none_or(|time| time.elapsed() > MAX_SEEDING_SILENCE) {
            return;
        }
        let mut seeding_count = self.seeding_count.subscribe();
        let _ =
            tokio::time::timeout(MAX_YIELD_TIME, seeding_count.wait_for(|count| *count == 0)).await;
    }

    /// Lets more urgent work go first, between two chunks of a transfer.
    pub(super) async fn yield_after_chunk(&self, kind: TransferKind, is_urgent: bool) {
        match kind {
            TransferKind::Staging => {
                yield_core();
                self.yield_to_seeding().await
            }
            TransferKind::Seeding if is_urgent => {
                *self.seeding_advanced_at.lock() = Some(Instant::now())
            }
            TransferKind::Seeding => {}
        }
        // The claims of other matches share this thread.
        tokio::task::yield_now().await;
    }

    /// Runs a first `pass` once it has a turn. A larger `priority` goes first.
    pub(super) async fn run_staging<T>(&self, priority: u64, pass: impl Future<Output = T>) -> T {
        run_in_turn(&self.first_passes, priority, pass).await
    }

    /// Runs a refreshing `pass` once it has a turn, in the order of arrival.
    pub(super) async fn run_refresh<T>(&self, pass: impl Future<Output = T>) -> T {
        run_in_turn(&self.refreshes, 0, pass).await
    }
}

/// Lets a match process run that is queued behind this thread. It never preempts one, and would
/// otherwise wait for the end of a time slice.
fn yield_core() {
    let started_at = Instant::now();
    if started_at >= NEXT_CORE_YIELD_AT.get() {
        std::thread::yield_now();
        NEXT_CORE_YIELD_AT.set(Instant::now() + CORE_YIELD_BACKOFF_FACTOR * started_at.elapsed());
    }
}

async fn run_in_turn<T>(
    queue: &Mutex<StagingQueue>,
    priority: u64,
    pass: impl Future<Output = T>,
) -> T {
    let permit = wait_for_turn(queue, priority).await;
    let mut pass = Box::pin(pass);
    let result = tokio::time::timeout(MAX_TURN_TIME, &mut pass).await;
    drop(permit);
    match result {
        Ok(output) => output,
        Err(_) => pass.await,
    }
}

async fn wait_for_turn(queue: &Mutex<StagingQueue>, priority: u64) -> StagingPermit<'_> {
    let (grant, granted) = oneshot::channel();
    let permit = {
        let mut state = queue.lock();
        state.arrival_count += 1;
        let key = (priority, u64::MAX - state.arrival_count);
        state.waiters.insert(key, grant);
        state.grant_turns();
        StagingPermit { queue, key }
    };
    let _ = granted.await;
    permit
}

impl StagingQueue {
    fn grant_turns(&mut self) {
        while self.running_count < STAGING_CONCURRENCY && self.waiters.pop_last().is_some() {
            self.running_count += 1;
        }
    }
}

impl Drop for SeedingGuard<'_> {
    fn drop(&mut self) {
        self.0.seeding_count.send_modify(|count| *count -= 1);
    }
}

impl Drop for StagingPermit<'_> {
    fn drop(&mut self) {
        let mut queue = self.queue.lock();
        if queue.waiters.remove(&self.key).is_none() {
            queue.running_count -= 1;
            queue.grant_turns();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn staging_yields_only_to_a_seeding_that_advances() {
        let scheduler = TransferScheduler::default();
        let measure_yield = async || {
            let started_at = Instant::now();
            scheduler.yield_after_chunk(TransferKind::Staging, false).await;
            started_at.elapsed()
        };
        let _seeding = scheduler.begin_seeding();
        assert_eq!(measure_yield().await, MAX_YIELD_TIME);
        sleep(MAX_SEEDING_SILENCE).await;
        assert_eq!(measure_yield().await, Duration::ZERO);
        scheduler.yield_after_chunk(TransferKind::Seeding, false).await;
        assert_eq!(measure_yield().await, Duration::ZERO);
        scheduler.yield_after_chunk(TransferKind::Seeding, true).await;
        assert_eq!(measure_yield().await, MAX_YIELD_TIME);
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_pass_loses_its_turn_and_still_completes() {
        let (scheduler, started_at) = (Arc::new(TransferScheduler::default()), Instant::now());
        let long_passes = [(); STAGING_CONCURRENCY].map(|()| {
            let scheduler = scheduler.clone();
            tokio::spawn(async move { scheduler.run_staging(1, sleep(9 * MAX_TURN_TIME)).await })
        });
        sleep(MAX_TURN_TIME / 2).await;
        assert_eq!(scheduler.run_refresh(async { started_at.elapsed() }).await, MAX_TURN_TIME / 2);
        assert_eq!(scheduler.run_staging(0, async { started_at.elapsed() }).await, MAX_TURN_TIME);
        for pass in long_passes {
            pass.await.unwrap();
        }
        assert_eq!(started_at.elapsed(), 9 * MAX_TURN_TIME);
    }
}
