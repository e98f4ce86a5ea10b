//! Sends the claims that one failure causes on this host together. The arbiter client has one request
//! in flight, so a claim that just missed the first would wait for a whole further round trip.

use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, join_all};
use tokio::sync::{mpsc, watch};
use understudy_protocol::time::HostTime;

use crate::clock::read_host_time;

/// The longest wait of a claim for others. It waits only for those that are due within this time.
const MAX_COLLECTION_TIME: Duration = Duration::from_millis(2);

pub(crate) struct ClaimCollector {
    /// One for each [`ExpectedClaim`].
    due_times: watch::Sender<Vec<HostTime>>,
    /// A replica has one claim at most, which bounds the queue.
    claims: mpsc::UnboundedSender<BoxFuture<'static, ()>>,
}

/// Announces a claim for as long as it exists.
pub(crate) struct ExpectedClaim {
    pub due_at: HostTime,
    due_times: watch::Sender<Vec<HostTime>>,
}

impl ClaimCollector {
    pub fn start_collector() -> Self {
        let (due_times, mut expected) = watch::channel(Vec::new());
        let (claims, mut queue) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            while let Some(first) = queue.recv().await {
                let deadline = read_host_time() + MAX_COLLECTION_TIME;
                let collection = expected.wait_for(|times| times.iter().all(|it| *it > deadline));
                let _ = tokio::time::timeout(MAX_COLLECTION_TIME, collection).await;
                let further = std::iter::from_fn(|| queue.try_recv().ok());
                // One task queues them all before the client can send any.
                tokio::spawn(join_all(std::iter::once(first).chain(further)));
            }
        });
        Self { due_times, claims }
    }

    pub fn expect_claim(&self, due_at: HostTime) -> ExpectedClaim {
        self.due_times.send_modify(|times| times.push(due_at));
        ExpectedClaim { due_at, due_times: self.due_times.clone() }
    }

    /// Runs `claim` once no other is due, or after [`MAX_COLLECTION_TIME`].
    pub fn send_claim(&self, claim: impl Future<Output = ()> + Send + 'static) {
        // This fails only while the runtime shuts down.
        let _ = self.claims.send(claim.boxed());
    }
}

impl Drop for ExpectedClaim {
    fn drop(&mut self) {
        self.due_times.send_modify(|times| {
            let index = times.iter().position(|time| *time == self.due_at);
            times.swap_remove(index.expect("due_times has the time of each expected claim"));
        });
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;
    use tokio::time::{Instant, sleep};

    use super::*;

    fn measure_delay(collector: &ClaimCollector) -> oneshot::Receiver<Duration> {
        let ((sender, delay), queued_at) = (oneshot::channel(), Instant::now());
        collector.send_claim(async move { sender.send(queued_at.elapsed()).unwrap() });
        delay
    }

    #[tokio::test(start_paused = true)]
    async fn a_claim_waits_only_for_those_that_are_due_and_only_for_a_bounded_time() {
        let collector = ClaimCollector::start_collector();
        let _later_claim = collector.expect_claim(HostTime(u64::MAX));
        assert_eq!(measure_delay(&collector).await, Ok(Duration::ZERO));

        let expected = collector.expect_claim(read_host_time() + MAX_COLLECTION_TIME);
        assert_eq!(measure_delay(&collector).await, Ok(MAX_COLLECTION_TIME));
        let first = measure_delay(&collector);
        sleep(MAX_COLLECTION_TIME / 2).await;
        let second = measure_delay(&collector);
        drop(expected);
        assert_eq!((first.await, second.await), (Ok(MAX_COLLECTION_TIME / 2), Ok(Duration::ZERO)));
    }
}
