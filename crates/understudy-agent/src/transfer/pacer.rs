//! Keeps staging from saturating the CPU of a host, which would delay the matches that play.
//!
//! The signal is the time for which threads wait for a core, so it follows affinity, quotas and other
//! programs. A pass runs at full speed while cores are idle.

use std::time::{Duration, Instant};

use crate::host::run_blocking;

/// Handing work to a thread and back takes less than this while a core is idle.
const IDLE_HANDOFF_TIME: Duration = Duration::from_micros(300);

/// The pause for each unit of time that a handoff takes beyond that.
const PAUSE_FACTOR: u32 = 32;

/// The longest pause for one chunk.
const MAX_CHUNK_PAUSE: Duration = Duration::from_millis(8);

/// The longest sum of the pauses of a pass over all memory. A large match needs its spare most, and
/// so gets a higher rate.
const MAX_PASS_PAUSE: Duration = Duration::from_secs(2);

/// The pauses that may be owed, in units of the longest one. A delay shows in only some handoffs.
const MAX_OWED_PAUSE_COUNT: u32 = 32;

/// The pace of one staging pass.
pub(super) struct StagingPacer {
    max_pause: Duration,
    owed_pause: Duration,
    /// When the pause of the preceding chunk ended.
    resumed_at: Instant,
}

impl StagingPacer {
    /// `chunk_count` is the number of chunks in all memory of the match.
    pub fn new(chunk_count: u64) -> Self {
        let max_pause = MAX_PASS_PAUSE.div_f64(chunk_count.max(1) as f64).min(MAX_CHUNK_PAUSE);
        Self { max_pause, owed_pause: Duration::ZERO, resumed_at: Instant::now() }
    }

    /// Runs `read_chunk` on a blocking thread, after the pause that earlier delays call for.
    pub async fn run_paced<T: Send + 'static>(
        &mut self,
        read_chunk: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let queued_at = Instant::now();
        let pause = self.take_pause(queued_at.saturating_duration_since(self.resumed_at));
        self.resumed_at = queued_at + pause;
        let (value, busy_time) = run_blocking(move || {
            let started_at = Instant::now();
            // The timers of tokio have a resolution of 1 ms.
            std::thread::sleep(pause);
            let oversleep = started_at.elapsed().saturating_sub(pause);
            read_chunk().map(|value| (value, started_at.elapsed() - oversleep))
        })
        .await?;
        self.record_handoff(queued_at.elapsed().saturating_sub(busy_time));
        Ok(value)
    }

    fn record_handoff(&mut self, duration: Duration) {
        let pause = PAUSE_FACTOR * duration.saturating_sub(IDLE_HANDOFF_TIME);
        self.owed_pause = (self.owed_pause + pause).min(MAX_OWED_PAUSE_COUNT * self.max_pause);
    }

    /// The `chunk_time` of the preceding chunk counts as a pause, so a slow link gets no slower.
    fn take_pause(&mut self, chunk_time: Duration) -> Duration {
        let pause = self.owed_pause.min(self.max_pause);
        self.owed_pause -= pause;
        pause.saturating_sub(chunk_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the sum of the pauses of a pass in which each handoff takes `handoff_time`.
    fn sum_pauses(chunk_count: u64, handoff_time: Duration) -> Duration {
        let mut pacer = StagingPacer::new(chunk_count);
        let pause_for_chunk = |_| {
            pacer.record_handoff(handoff_time);
            pacer.take_pause(Duration::ZERO)
        };
        (0..chunk_count).map(pause_for_chunk).sum()
    }

    #[test]
    fn a_pass_that_waits_for_its_link_does_not_pause() {
        let mut pacer = StagingPacer::new(4);
        pacer.record_handoff(Duration::from_millis(50));
        assert_eq!(pacer.take_pause(MAX_CHUNK_PAUSE), Duration::ZERO);
        assert_eq!(pacer.take_pause(MAX_CHUNK_PAUSE / 2), MAX_CHUNK_PAUSE / 2);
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
