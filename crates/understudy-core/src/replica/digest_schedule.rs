//! Decides when the replicas digest their memory. That takes about as long as a light tick, so it gets
//! a step of its own while no player waits.

use std::time::Duration;

use understudy_protocol::time::HostTime;

use super::tick_phase::TickPhase;

const DIGEST_INTERVAL: Duration = Duration::from_secs(1);

/// The same for a match that shares its tick phase. It is so light that a digest costs as much as
/// several ticks.
const LIGHT_DIGEST_INTERVAL: Duration = Duration::from_secs(4);

/// The idle time before and after the step of a digest. The updates of a tick leave within it.
const IDLE_MARGIN: Duration = Duration::from_millis(2);

/// A digest that has found no idle time for this long shares the next step.
const MAX_DELAY: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub(super) struct DigestSchedule {
    digested_at: HostTime,
    /// The first step after the interval. A program that runs no step is not woken for a digest.
    due_since: Option<HostTime>,
    /// Whether the next step has a digest, whatever its trigger is.
    is_requested: bool,
}

impl DigestSchedule {
    pub fn new(digested_at: HostTime) -> Self {
        Self { digested_at, due_since: None, is_requested: false }
    }

    /// Makes the next step digest the memory, and wakes an idle program for it.
    pub fn request_digest(&mut self, now: HostTime) {
        self.due_since.get_or_insert(now);
        self.is_requested = true;
    }

    /// Records a step that starts at `now`, and returns whether it digests the memory.
    pub fn record_step(
        &mut self,
        now: HostTime,
        phase: Option<TickPhase>,
        is_own_step: bool,
    ) -> bool {
        let is_light = phase.is_some_and(|phase| phase.is_shared);
        if now - self.digested_at >= if is_light { LIGHT_DIGEST_INTERVAL } else { DIGEST_INTERVAL }
        {
            self.due_since.get_or_insert(now);
        }
        let has_digest = is_own_step
            || self.is_requested
            || self.due_since.is_some_and(|since| now - since >= MAX_DELAY);
        if has_digest {
            *self = Self::new(now);
        }
        has_digest
    }

    /// Returns the time of a step for the digest, if one is due and ends before `timer_due_at`.
    pub fn find_step_time(
        &self,
        now: HostTime,
        idle_since: HostTime,
        timer_due_at: Option<HostTime>,
    ) -> Option<HostTime> {
        self.due_since?;
        let time = now.max(idle_since + IDLE_MARGIN);
        timer_due_at.is_none_or(|due_at| due_at - time >= IDLE_MARGIN).then_some(time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs 10 s of ticks. Returns the number of digests in steps of their own, and in ticks.
    fn count_digests(tick_interval: Duration, phase: Option<TickPhase>) -> (u32, u32) {
        let (mut schedule, mut counts) = (DigestSchedule::new(HostTime(0)), (0, 0));
        let mut now = HostTime(0);
        while now < HostTime(0) + Duration::from_secs(10) {
            counts.1 += u32::from(schedule.record_step(now, phase, false));
            if let Some(time) = schedule.find_step_time(now, now, Some(now + tick_interval)) {
                counts.0 += u32::from(schedule.record_step(time, phase, true));
            }
            now = now + tick_interval;
        }
        counts
    }

    #[test]
    fn digest_shares_a_step_only_if_the_program_has_no_idle_time() {
        let light_phase = Some(TickPhase { position: 0, is_shared: true });
        assert_eq!(count_digests(Duration::from_millis(33), None), (9, 0));
        assert_eq!(count_digests(Duration::from_millis(33), light_phase), (2, 0));
        assert_eq!(count_digests(Duration::from_millis(2), None), (0, 7));
    }

    #[test]
    fn idle_program_gets_no_step() {
        let now = HostTime(0) + 10 * DIGEST_INTERVAL;
        assert_eq!(DigestSchedule::new(HostTime(0)).find_step_time(now, HostTime(0), None), None);
    }
}
