//! Orders the transfers of one host: seeding with the shortest first, then first staging passes by size, then refreshes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

/// The number of concurrent outgoing staging passes. More would only share the same link, and delay
/// the largest matches.
const STAGING_CONCURRENCY: usize = 3;

/// The number of outgoing seedings that send at once. With fair sharing all would end last.
const SEEDING_CONCURRENCY: usize = 2;

/// A seeding whose chunk takes this long has a slow target, and does not hold up the others.
const SLOW_CHUNK_TIME: Duration = Duration::from_millis(30);

/// The longest wait of a chunk for more urgent transfers, so that none starves.
const MAX_YIELD_TIME: Duration = Duration::from_millis(300);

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
    /// The keys of the seedings that have chunks to send.
    sending_order: watch::Sender<BTreeSet<SendingKey>>,
    staging: Mutex<StagingQueue>,
}

/// Marks an incoming or outgoing seeding while it lives.
pub(super) struct SeedingGuard<'a>(&'a TransferScheduler);

/// The remaining bytes of a seeding, and a random tiebreaker.
type SendingKey = (u64, u64);

/// The position of an outgoing seeding in the order of sending.
pub(super) struct SendingTurn<'a> {
    scheduler: &'a TransferScheduler,
    key: SendingKey,
}

/// A turn of a staging pass, which is either awaited or held.
pub(super) struct StagingPermit<'a> {
    scheduler: &'a TransferScheduler,
    key: (u64, u64),
}

impl TransferScheduler {
    pub(super) fn begin_seeding(&self) -> SeedingGuard<'_> {
        self.seeding_count.send_modify(|count| *count += 1);
        SeedingGuard(self)
    }

    pub(super) fn create_sending_turn(&self) -> SendingTurn<'_> {
        SendingTurn { scheduler: self, key: (0, fastrand::u64(..)) }
    }

    pub(super) async fn yield_to_seeding(&self) {
        let mut seeding_count = self.seeding_count.subscribe();
        let _ =
            tokio::time::timeout(MAX_YIELD_TIME, seeding_count.wait_for(|count| *count == 0)).await;
    }

    /// Waits for a turn. A larger `priority` goes first.
    pub(super) async fn begin_staging(&self, priority: u64) -> StagingPermit<'_> {
        let (grant, granted) = oneshot::channel();
        let permit = {
            let mut queue = self.staging.lock();
            queue.arrival_count += 1;
            let key = (priority, u64::MAX - queue.arrival_count);
            queue.waiters.insert(key, grant);
            queue.grant_turns();
            StagingPermit { scheduler: self, key }
        };
        let _ = granted.await;
        permit
    }
}

impl SendingTurn<'_> {
    /// Runs `send_chunk` once few enough seedings have less than `remaining_bytes` left.
    pub(super) async fn send_in_order<T>(
        &mut self,
        remaining_bytes: u64,
        send_chunk: impl Future<Output = T>,
    ) -> T {
        let (order, key) = (&self.scheduler.sending_order, (remaining_bytes, self.key.1));
        order.send_modify(|keys| {
            keys.remove(&std::mem::replace(&mut self.key, key));
            keys.insert(key);
        });
        let has_turn =
            |keys: &BTreeSet<_>| keys.range(..key).nth(SEEDING_CONCURRENCY - 1).is_none();
        let _ = tokio::time::timeout(MAX_YIELD_TIME, order.subscribe().wait_for(has_turn)).await;
        let mut send_chunk = std::pin::pin!(send_chunk);
        if let Ok(result) = tokio::time::timeout(SLOW_CHUNK_TIME, &mut send_chunk).await {
            return result;
        }
        self.leave_order();
        send_chunk.await
    }

    fn leave_order(&self) {
        self.scheduler.sending_order.send_if_modified(|keys| keys.remove(&self.key));
    }
}

impl Drop for SendingTurn<'_> {
    fn drop(&mut self) {
        self.leave_order();
    }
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
        let mut queue = self.scheduler.staging.lock();
        if queue.waiters.remove(&self.key).is_none() {
            queue.running_count -= 1;
            queue.grant_turns();
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    const CHUNK_TIME: Duration = Duration::from_millis(5);

    /// Sends `chunk_count` chunks that each take `chunk_time`, and returns how long that took.
    async fn send_chunks(
        scheduler: &TransferScheduler,
        chunk_count: u64,
        chunk_time: Duration,
    ) -> Duration {
        let (mut turn, started_at) = (scheduler.create_sending_turn(), Instant::now());
        for remaining_count in (1..=chunk_count).rev() {
            turn.send_in_order(remaining_count, async { sleep(chunk_time).await }).await;
        }
        started_at.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn short_seedings_overtake_long_ones() {
        let scheduler = TransferScheduler::default();
        let send = |chunk_count| send_chunks(&scheduler, chunk_count, CHUNK_TIME);
        let (first, second, third, fourth) = tokio::join!(send(20), send(20), send(4), send(4));
        assert_eq!([third, fourth], [4 * CHUNK_TIME; 2]);
        assert!(first.min(second) > 20 * CHUNK_TIME, "{first:?} and {second:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_seedings_do_not_hold_up_another() {
        let scheduler = TransferScheduler::default();
        let stall = || send_chunks(&scheduler, 1, Duration::from_secs(20));
        let (_, _, duration) =
            tokio::join!(stall(), stall(), send_chunks(&scheduler, 4, CHUNK_TIME));
        assert_eq!(duration, SLOW_CHUNK_TIME + 4 * CHUNK_TIME);
    }
}
