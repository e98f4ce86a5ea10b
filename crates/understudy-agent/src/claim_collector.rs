//! Sends the claims that one failure causes on this host together. The arbiter client has one request
//! in flight, so a claim that just missed the first would wait for a whole further round trip.

use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, join_all};
use tokio::sync::{mpsc, watch};

/// The longest wait of a claim for those that are expected.
const MAX_COLLECTION_TIME: Duration = Duration::from_millis(4);

pub(crate) struct ClaimCollector {
    expected_count: watch::Sender<usize>,
    /// A replica has one claim at most, which bounds the queue.
    claims: mpsc::UnboundedSender<BoxFuture<'static, ()>>,
}

/// Announces a claim for as long as it exists.
pub(crate) struct ExpectedClaim(watch::Sender<usize>);

impl ClaimCollector {
    pub fn start_collector() -> Self {
        let (expected_count, mut expected) = watch::channel(0);
        let (claims, mut queue) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            while let Some(first) = queue.recv().await {
                let _ = tokio::time::timeout(MAX_COLLECTION_TIME, expected.wait_for(|it| *it == 0))
                    .await;
                let further = std::iter::from_fn(|| queue.try_recv().ok());
                // One task queues them all before the client can send any.
                tokio::spawn(join_all(std::iter::once(first).chain(further)));
            }
        });
        Self { expected_count, claims }
    }

    pub fn expect_claim(&self) -> ExpectedClaim {
        self.expected_count.send_modify(|count| *count += 1);
        ExpectedClaim(self.expected_count.clone())
    }

    /// Runs `claim` once no other is expected, or after [`MAX_COLLECTION_TIME`].
    pub fn send_claim(&self, claim: impl Future<Output = ()> + Send + 'static) {
        // This fails only while the runtime shuts down.
        let _ = self.claims.send(claim.boxed());
    }
}

impl Drop for ExpectedClaim {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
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
    async fn a_claim_waits_only_for_expected_ones_and_only_for_a_bounded_time() {
        let collector = ClaimCollector::start_collector();
        assert_eq!(measure_delay(&collector).await, Ok(Duration::ZERO));

        let expected = collector.expect_claim();
        assert_eq!(measure_delay(&collector).await, Ok(MAX_COLLECTION_TIME));
        let first = measure_delay(&collector);
        sleep(MAX_COLLECTION_TIME / 2).await;
        let second = measure_delay(&collector);
        drop(expected);
        assert_eq!((first.await, second.await), (Ok(MAX_COLLECTION_TIME / 2), Ok(Duration::ZERO)));
    }
}
