//! Keeps staging from saturating the CPU of a host, which would delay the matches that play.
//!
//! The signal is the time for which threads wait for a core, so it follows affinity, quotas and other
//! programs. A pass runs at full speed while cores are idle.

use std::time::{Duration, Instant};

use understudy_supervisor::MAX_CHUNK_PAGES;

use crate::disk::run_blocking;

/// Handing work to a thread and back takes less than this while a core is idle.
const IDLE_HANDOFF_TIME: Duration = Duration::from_micros(300);

/// The pause for each chunk of a batch, and each unit of time that its handoff took beyond that.
const PAUSE_FACTOR: u32 = 32;

/// The longest pause for one chunk.
const MAX_CHUNK_PAUSE: Duration = Duration::from_millis(8);

/// The longest sum of the pauses of a pass over all memory. A large match needs its spare most, and
/// so gets a higher rate.
const MAX_PASS_PAUSE: Duration = Duration::from_secs(2);

/// The pauses that may be owed, in units of the longest one. A delay shows in only some handoffs.
const MAX_OWED_PAUSE_COUNT: u32 = 32;

/// The pace of one staging pass. It pauses between batches, which are the chunks that one request
/// to the process lists.
pub(super) struct StagingPacer {
    max_chunk_pause: Duration,
    pending_delay: Duration,
    /// The time for which the handoff of the current batch waited for cores.
    handoff_delay: Duration,
    /// The pause for the chunks of the current batch so far.
    batch_pause: Duration,
    /// When the pause before the current batch ended.
    resumed_at: Instant,
}

impl StagingPacer {
    /// Creates the pace for a match of `size_bytes`.
    pub fn from_size(size_bytes: u64) -> Self {
        Self::new(size_bytes / (MAX_CHUNK_PAGES * 4096))
    }

    /// `chunk_count` is the number of chunks in all memory of the match.
    fn new(chunk_count: u64) -> Self {
        Self {
            max_chunk_pause: MAX_PASS_PAUSE.div_f64(chunk_count.max(1) as f64).min(MAX_CHUNK_PAUSE),
            pending_delay: Duration::ZERO,
            handoff_delay: Duration::ZERO,
            batch_pause: Duration::ZERO,
            resumed_at: Instant::now(),
        }
    }

    /// Runs `begin_batch` on a blocking thread, after the pause that earlier delays call for.
    pub async fn run_paced<T: Send + 'static>(
        &mut self,
        begin_batch: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let queued_at = Instant::now();
        let pause = self.take_pause(queued_at.saturating_duration_since(self.resumed_at));
        self.resumed_at = queued_at + pause;
        let (value, busy_time) = run_blocking(move || {
            let started_at = Instant::now();
            // The timers of tokio have a resolution of 1 ms.
            std::thread::sleep(pause);
            let oversleep = started_at.elapsed().saturating_sub(pause);
            begin_batch().map(|value| (value, started_at.elapsed() - oversleep))
        })
        .await?;
        self.record_handoff(queued_at.elapsed().saturating_sub(busy_time));
        Ok(value)
    }

    /// Multiplies the pause after the current batch by `factor`.
    pub fn scale_pause(&mut self, factor: f64) {
        self.batch_pause = self.batch_pause.mul_f64(factor);
    }

    /// Adds a chunk to the current batch.
    pub fn count_chunk(&mut self) {
        let pending_delay = (self.pending_delay + PAUSE_FACTOR * self.handoff_delay)
            .min(MAX_OWED_PAUSE_COUNT * self.max_chunk_pause);
        let pause = pending_delay.min(self.max_chunk_pause);
        self.pending_delay = pending_delay - pause;
        self.batch_pause += pause;
    }

    fn record_handoff(&mut self, duration: Duration) {
        self.handoff_delay = duration.saturating_sub(IDLE_HANDOFF_TIME);
    }

    /// The `batch_time` of the preceding batch counts as a pause, so a slow link gets no slower.
    fn take_pause(&mut self, batch_time: Duration) -> Duration {
        std::mem::take(&mut self.batch_pause).saturating_sub(batch_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH_CHUNK_COUNT: u32 = 4;

    /// Returns the pause after a batch that took `batch_time`, and whose handoff took `handoff_time`.
    fn run_batch(
        pacer: &mut StagingPacer,
        handoff_time: Duration,
        batch_time: Duration,
    ) -> Duration {
        pacer.record_handoff(handoff_time);
        (0..BATCH_CHUNK_COUNT).for_each(|_| pacer.count_chunk());
        pacer.take_pause(batch_time)
    }

    /// Returns the sum of the pauses of a pass in which each handoff takes `handoff_time`.
    fn sum_pauses(chunk_count: u32, handoff_time: Duration) -> Duration {
        let mut pacer = StagingPacer::new(chunk_count.into());
        (0..chunk_count / BATCH_CHUNK_COUNT)
            .map(|_| run_batch(&mut pacer, handoff_time, Duration::ZERO))
            .sum()
    }

    #[test]
    fn a_pass_that_waits_for_its_link_does_not_pause() {
        let (mut pacer, handoff_time) = (StagingPacer::new(8), Duration::from_millis(50));
        let max_pause = BATCH_CHUNK_COUNT * MAX_CHUNK_PAUSE;
        assert_eq!(run_batch(&mut pacer, handoff_time, max_pause), Duration::ZERO);
        assert_eq!(run_batch(&mut pacer, handoff_time, max_pause / 2), max_pause / 2);
    }

    #[test]
    fn a_factor_scales_the_pause_before_the_batch_time_is_deducted() {
        let mut pacer = StagingPacer::new(8);
        pacer.record_handoff(Duration::from_millis(50));
        (0..BATCH_CHUNK_COUNT).for_each(|_| pacer.count_chunk());
        pacer.scale_pause(0.5);
        assert_eq!(pacer.take_pause(MAX_CHUNK_PAUSE), MAX_CHUNK_PAUSE);
    }

    #[test]
    fn pauses_follow_the_scheduling_delay_up_to_a_bound_for_the_pass() {
        let cases = [(128, 100, 0), (128, 400, 409), (4, 50_000, 32), (1_000, 50_000, 2_000)];
        for (chunk_count, handoff_microseconds, expected_milliseconds) in cases {
            let total = sum_pauses(chunk_count, Duration::from_micros(handoff_microseconds));
            assert_eq!(total.as_millis(), expected_milliseconds, "chunk_count={chunk_count}");
        }
    }
}
