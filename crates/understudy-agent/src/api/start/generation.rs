//! The generation of a name, which keeps a delayed start from recreating a match that was removed.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use understudy_arbiter::Arbiter;
use understudy_operator::api::ErrorCode;
use understudy_protocol::ids::Revision;
use understudy_protocol::records::MatchRecord;

use crate::api::ApiState;
use crate::api::error::{ApiResult, RequestError};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
/// A longer gap between samples is a pause of this agent.
const MIN_PAUSE_DURATION: Duration = Duration::from_millis(100);
/// The time after a pause within which the agent reads the requests that have waited in its sockets.
const BACKLOG_DURATION: Duration = Duration::from_secs(2);

/// A time, and the revision of the arbiter that this agent had seen by then.
#[derive(Clone, Copy)]
struct Sample {
    time: Instant,
    revision: Revision,
}

struct SampleHistory {
    latest_sample: Sample,
    /// The end of the latest pause and the revision before it, until `BACKLOG_DURATION` has passed.
    pause: Option<Sample>,
}

impl SampleHistory {
    /// Returns the revision before the pauses during which a request of this moment may have arrived.
    fn record_sample(&mut self, sample: Sample) -> Option<Revision> {
        let previous = std::mem::replace(&mut self.latest_sample, sample);
        if sample.time - previous.time > MIN_PAUSE_DURATION {
            self.pause = Some(Sample { time: sample.time, ..self.pause.unwrap_or(previous) });
        }
        self.pause = self.pause.filter(|pause| sample.time - pause.time < BACKLOG_DURATION);
        self.pause.map(|pause| pause.revision)
    }
}

/// Notices the pauses of this agent, during which requests wait unread.
pub(in crate::api) struct PauseMonitor {
    arbiter: Arbiter,
    history: Mutex<SampleHistory>,
}

impl PauseMonitor {
    /// Returns a monitor that runs until the process exits.
    pub(in crate::api) fn start_monitor(arbiter: Arbiter) -> Arc<Self> {
        let latest_sample =
            Sample { time: Instant::now(), revision: arbiter.get_observed_revision() };
        let history = Mutex::new(SampleHistory { latest_sample, pause: None });
        let monitor = Arc::new(Self { arbiter, history });
        let task_monitor = monitor.clone();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(SAMPLE_INTERVAL).await;
                task_monitor.find_revision_before_pause();
            }
        });
        monitor
    }

    fn find_revision_before_pause(&self) -> Option<Revision> {
        let mut history = self.history.lock();
        // The revision is read first, so that it predates any pause after the time.
        let revision = self.arbiter.get_observed_revision();
        history.record_sample(Sample { time: Instant::now(), revision })
    }
}

/// Returns the generation of `name`. An expired match is removed first, since its removal by the start
/// itself would outdate the generation.
pub(super) async fn read_generation(state: &ApiState, name: &str) -> ApiResult<u64> {
    let read_logged_generation = || state.arbiter.get_generation::<MatchRecord>(name);
    let (generation, record) =
        tokio::try_join!(read_logged_generation(), state.arbiter.get_record::<MatchRecord>(name))?;
    if record.is_some_and(|record| record.value.end.is_some()) {
        state.find_match(name).await?;
        return Ok(read_logged_generation().await?);
    }
    Ok(generation)
}

/// Returns the generation for a start that has none. It fails if the request may be older than a removal.
pub(super) async fn infer_generation(
    state: &ApiState,
    pause_monitor: &PauseMonitor,
    name: &str,
) -> ApiResult<u64> {
    let earlier_revision = pause_monitor.find_revision_before_pause();
    let generation = read_generation(state, name).await?;
    if let Some(revision) = earlier_revision.or_else(|| pause_monitor.find_revision_before_pause())
        && state.arbiter.has_removal_after_revision::<MatchRecord>(name, revision).await?
    {
        let message = format!(
            "host {} was paused while a match {name} may have been removed, and the request has no \
             generation; send it again to start a new match",
            state.host_name
        );
        return Err(RequestError::new(ErrorCode::HostUnavailable, message));
    }
    Ok(generation)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_revision_before_consecutive_pauses_until_the_backlog_is_read() {
        let started_at = Instant::now();
        let create_sample = |milliseconds| Sample {
            time: started_at + Duration::from_millis(milliseconds),
            revision: Revision(milliseconds),
        };
        let mut history = SampleHistory { latest_sample: create_sample(0), pause: None };
        assert_eq!(history.record_sample(create_sample(50)), None);
        for milliseconds in [1_000].into_iter().chain((9_000..11_000).step_by(50)) {
            assert_eq!(history.record_sample(create_sample(milliseconds)), Some(Revision(50)));
        }
        assert_eq!(history.record_sample(create_sample(11_000)), None);
    }
}
