//! The timers of a replica, and all durations of the protocol. Safety depends on none of them.

use std::time::Duration;

use understudy_protocol::time::HostTime;

const fn from_milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// The longest interval between two requests to a follower. Longer timeouts are checked this often.
pub(super) const KEEPALIVE_INTERVAL: Duration = from_milliseconds(100);
/// The bounds of the time after which an unanswered message is repeated.
pub(super) const MIN_RETRY_DELAY: Duration = from_milliseconds(2);
pub(super) const MAX_RETRY_DELAY: Duration = from_milliseconds(20);
/// A replica on a live host has failed if it is silent, or its process is blocked, for this long.
pub(super) const SILENCE_TIMEOUT: Duration = from_milliseconds(300);
/// A longer failure timeout extends that silence up to this time, which leaves over half of the 3 s for a takeover.
pub(super) const MAX_SILENCE_TIMEOUT: Duration = from_milliseconds(1_200);
/// The time beyond a round trip for which a follower must owe an answer, before the primary believes that
/// its host has failed.
pub(super) const FAILURE_CONFIRMATION_TIMEOUT: Duration = from_milliseconds(10);
/// The time from a verdict to the first output of the successor, which a lease can last without delaying that much.
pub(super) const MIN_TAKEOVER_TIME: Duration = from_milliseconds(10);
/// The longest lease that one late answer leads to. A takeover just after it waits for that lease.
pub(super) const MAX_BURST_LEASE_DURATION: Duration = from_milliseconds(150);
/// The longest lease, which a link with a round trip of a third of it needs.
pub(super) const MAX_LEASE_DURATION: Duration = Duration::from_secs(1);

/// The longest time for which steps without output lack a digest entry: a little over a tick.
pub(super) const MAX_DIGEST_DELAY: Duration = from_milliseconds(40);
/// The least time beyond a round trip after which a further verifier is named.
pub(super) const VERIFICATION_TIMEOUT: Duration = from_milliseconds(2);
/// The usual interval between the batches of a lazy follower, and the time that one should take at most.
pub(super) const BATCH_INTERVAL: Duration = from_milliseconds(100);
pub(super) const MAX_BATCH_DURATION: Duration = from_milliseconds(8);
/// A batch that takes at most this long is mostly the cost of a wake-up, so the interval grows up to the bound.
pub(super) const LIGHT_BATCH_DURATION: Duration = from_milliseconds(1);
pub(super) const MAX_BATCH_INTERVAL: Duration = from_milliseconds(400);

/// All followers run a step on which the primary has spent this long.
pub(super) const LATE_STEP_TIMEOUT: Duration = from_milliseconds(25);
/// A vote waits this long for a silent replica, which remains a learner meanwhile.
pub(super) const VOTE_TIMEOUT: Duration = Duration::from_secs(15);
/// The time in which the learners of an earlier primary find the new one. It keeps the log for them,
/// and lets no vote end undecided.
pub(super) const OFFER_TIMEOUT: Duration = from_milliseconds(700);
/// A vote waits this long for a replica that answers and computes.
pub(super) const COMPUTATION_TIMEOUT: Duration = Duration::from_secs(60);
/// The least time before a silent member is removed, if a quorum remains. Jitter adds as much again.
pub(super) const MIN_REMOVAL_DELAY: Duration = Duration::from_secs(3);
/// The least silence of a removed member before a copy replaces it, unless players wait.
pub(super) const MIN_COPY_DELAY: Duration = from_milliseconds(500);
/// A primary that has had no commit quorum for this long hands over.
pub(super) const QUORUM_TIMEOUT: Duration = Duration::from_secs(1);
/// Players wait this long for a follower that runs old steps. With the takeover it is within promise P5.
pub(super) const MAX_CATCH_UP_TIME: Duration = Duration::from_secs(2);
/// A primary hands over for slowness only in an epoch that has lasted this long.
pub(super) const MIN_SLOW_EPOCH_DURATION: Duration = Duration::from_secs(2);

/// The bounds of the delay before a repeated repair, since a nondeterministic program makes every copy
/// differ. Players wait for an urgent repair. A difference in memory alone has not affected any output.
pub(super) const MIN_URGENT_REPAIR_DELAY: Duration = from_milliseconds(50);
pub(super) const MAX_URGENT_REPAIR_DELAY: Duration = Duration::from_secs(2);
pub(super) const MIN_BACKGROUND_REPAIR_DELAY: Duration = from_milliseconds(500);
pub(super) const MAX_BACKGROUND_REPAIR_DELAY: Duration = Duration::from_secs(8);
pub(super) const MIN_MEMORY_REPAIR_DELAY: Duration = Duration::from_secs(2);
pub(super) const MAX_MEMORY_REPAIR_DELAY: Duration = Duration::from_secs(300);

/// The validity of the answer to a poll, and the time after which its absence counts.
pub(super) const POLL_TIMEOUT: Duration = from_milliseconds(40);
/// A takeover that lasts this long has met another obstacle, so its replicas read the record and poll less.
pub(crate) const SLOW_TAKEOVER_TIME: Duration = from_milliseconds(900);
/// A member that is deposed by the one that it has just replaced for silence does not claim until the record has
/// been unchanged for this long, or this time and that of a copy have passed. Both are alive, and each further
/// takeover would fail the change of members of the other.
pub(super) const RIVALRY_DELAY: Duration = from_milliseconds(1_500);
/// The interval at which that winner rewrites the record during its copy, to show that it is alive.
pub(super) const RENEWAL_INTERVAL: Duration = from_milliseconds(500);
/// A stop that cannot name a final step is recorded after this time.
pub(super) const FORCED_STOP_TIMEOUT: Duration = Duration::from_secs(10);
/// A learner that gets no log for this long retires.
pub(super) const LEARNER_TIMEOUT: Duration = Duration::from_secs(60);
/// A claim without an answer may be stored later, so its sender reads the record for this long.
pub(super) const LATE_CLAIM_TIMEOUT: Duration = Duration::from_secs(5);
/// The longest interval between arbiter requests that have no effect.
pub(super) const MAX_ARBITER_DELAY: Duration = from_milliseconds(500);

const _: () = {
    assert!(2 * KEEPALIVE_INTERVAL.as_millis() < SILENCE_TIMEOUT.as_millis());
    // A deferred follower hears its primary this often, and reports the step of a batch an append later.
    let deferral_milliseconds = KEEPALIVE_INTERVAL.as_millis() + MAX_DIGEST_DELAY.as_millis();
    assert!(2 * deferral_milliseconds < SILENCE_TIMEOUT.as_millis());
    assert!(
        MAX_BATCH_INTERVAL.as_millis() + 3 * deferral_milliseconds < QUORUM_TIMEOUT.as_millis()
    );
    assert!(2 * MAX_RETRY_DELAY.as_millis() <= POLL_TIMEOUT.as_millis());
    assert!(2 * SILENCE_TIMEOUT.as_millis() < QUORUM_TIMEOUT.as_millis());
    assert!(2 * SILENCE_TIMEOUT.as_millis() < OFFER_TIMEOUT.as_millis());
    assert!(
        RENEWAL_INTERVAL.as_millis() + MAX_ARBITER_DELAY.as_millis() < RIVALRY_DELAY.as_millis()
    );
    // A primary that plays on removes the stopping member first, which makes that claim fail.
    assert!(2 * MIN_REMOVAL_DELAY.as_millis() < FORCED_STOP_TIMEOUT.as_millis());
};

/// Returns the delay after `attempt_count` unanswered messages on a path with `response_time`.
pub(super) fn compute_retry_delay(response_time: Duration, attempt_count: u32) -> Duration {
    let delay = response_time.max(MIN_RETRY_DELAY);
    (delay * (1 << attempt_count.min(4))).min(delay.max(MAX_RETRY_DELAY))
}

/// Returns the end of a `timeout` for an answer. A long one is extended by up to a quarter, to a time that the
/// other matches in the late datagram share, so that their next messages share one too.
pub(super) fn compute_answer_deadline(started_at: HostTime, timeout: Duration) -> HostTime {
    if timeout < 2 * MIN_RETRY_DELAY {
        return started_at + timeout;
    }
    let granularity = 1 << (timeout.as_nanos() as u64 / 4).ilog2();
    HostTime((started_at + timeout).0.next_multiple_of(granularity))
}

/// Returns the interval before the next batch, after one of `interval` that has taken `duration`. A wait for a
/// core lengthens many batches, so one light batch outweighs six others.
pub(super) fn adapt_batch_interval(interval: Duration, duration: Duration) -> Duration {
    if duration > MAX_BATCH_DURATION {
        interval / 2
    } else if interval < BATCH_INTERVAL {
        (interval + BATCH_INTERVAL / 16).min(BATCH_INTERVAL)
    } else if duration <= LIGHT_BATCH_DURATION {
        (interval + interval / 2).min(MAX_BATCH_INTERVAL)
    } else {
        (interval - interval / 16).max(BATCH_INTERVAL)
    }
}

/// A reason to wake a replica.
#[derive(Debug, Clone, Copy)]
pub(super) enum Timer {
    /// A message is due, for the first time or again.
    Transmission,
    /// A request to the arbiter may be repeated.
    ArbiterRetry,
    /// Steps without output need a digest entry.
    Digest,
    /// The verifier of a digest entry is late.
    Verification,
    /// The deferred follower needs the log.
    Deferral,
    /// The running step is late.
    LateStep,
    /// The leases of earlier primaries have expired.
    LeaseWait,
    /// A claimant stops waiting for further members.
    SealGrace,
    /// The primary on an overdue host has had its time to answer.
    Probe,
    /// The primary has been silent for too long.
    Silence,
}

const TIMER_COUNT: usize = Timer::Silence as usize + 1;

/// The deadline of each timer. A timer stays expired until it is set again or stopped.
#[derive(Debug, Default)]
pub(super) struct TimerTable([Option<HostTime>; TIMER_COUNT]);

impl TimerTable {
    pub fn set_timer(&mut self, timer: Timer, deadline: HostTime) {
        self.0[timer as usize] = Some(deadline);
    }

    /// Sets `timer` unless it is set.
    pub fn start_timer(&mut self, timer: Timer, deadline: HostTime) {
        self.0[timer as usize].get_or_insert(deadline);
    }

    pub fn stop_timer(&mut self, timer: Timer) {
        self.0[timer as usize] = None;
    }

    pub fn get_deadline(&self, timer: Timer) -> Option<HostTime> {
        self.0[timer as usize]
    }

    pub fn has_expired(&self, timer: Timer, now: HostTime) -> bool {
        self.0[timer as usize].is_some_and(|deadline| deadline <= now)
    }

    /// Returns whether `timer` is set and has not expired.
    pub fn is_running(&self, timer: Timer, now: HostTime) -> bool {
        self.0[timer as usize].is_some_and(|deadline| deadline > now)
    }

    /// Returns the earliest deadline after `now`.
    pub fn find_next_deadline(&self, now: HostTime) -> Option<HostTime> {
        self.0.iter().flatten().copied().filter(|deadline| *deadline > now).min()
    }
}

/// A delay that is zero at first, doubles with each repeat, and is reset by a quiet period.
#[derive(Debug, Default)]
pub(super) struct Backoff {
    next_delay: Duration,
    pub ends_at: HostTime,
}

impl Backoff {
    const RESET_TIME: Duration = Duration::from_secs(30);

    pub fn record_event(&mut self, now: HostTime, min_delay: Duration, max_delay: Duration) {
        let is_repeat = now - self.ends_at < Self::RESET_TIME;
        let delay = if is_repeat { self.next_delay.min(max_delay) } else { Duration::ZERO };
        self.ends_at = now + delay;
        self.next_delay = (2 * delay).clamp(min_delay, max_delay);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_expired_timer_stays_expired_and_causes_no_wake_up() {
        let mut timers = TimerTable::default();
        timers.set_timer(Timer::Digest, HostTime(5));
        timers.start_timer(Timer::Digest, HostTime(7));
        timers.start_timer(Timer::Silence, HostTime(9));
        assert_eq!(timers.find_next_deadline(HostTime(4)), Some(HostTime(5)));
        assert_eq!(timers.find_next_deadline(HostTime(5)), Some(HostTime(9)));
        assert!(timers.has_expired(Timer::Digest, HostTime(8)));
    }

    #[test]
    fn batch_interval_converges_by_the_cost_of_the_steps() {
        // Each case has the CPU time of 100 ms of steps, and the range of the interval.
        for (cost_microseconds, expected_milliseconds) in
            [(50, 400..=400), (500, 180..=300), (2_000, 100..=100), (20_000, 18..=47)]
        {
            let mut interval = MAX_BATCH_INTERVAL;
            for index in 0..200 {
                let duration = interval * cost_microseconds / 100_000;
                interval = adapt_batch_interval(interval, duration);
                let is_expected = expected_milliseconds.contains(&interval.as_millis());
                assert!(index < 50 || is_expected, "{interval:?} at {cost_microseconds}");
            }
        }
    }

    #[test]
    fn only_long_timeouts_for_answers_share_their_deadlines() {
        for (timeout_milliseconds, expected_count) in [(3, 10), (8, 2), (40, 1)] {
            let timeout = from_milliseconds(timeout_milliseconds);
            let start_times = (0..10).map(|index| HostTime(index * 100_000));
            let mut deadlines: Vec<_> =
                start_times.clone().map(|it| compute_answer_deadline(it, timeout)).collect();
            for (started_at, deadline) in start_times.zip(&deadlines) {
                assert!((timeout..=timeout * 5 / 4).contains(&(*deadline - started_at)));
            }
            deadlines.dedup();
            assert_eq!(deadlines.len(), expected_count, "{timeout:?}");
        }
    }

    #[test]
    fn backoff_doubles_up_to_its_limit_and_resets() {
        let mut backoff = Backoff::default();
        let delays = [100, 101, 102, 103, 104, 200].map(|second| {
            let now = HostTime(0) + Duration::from_secs(second);
            backoff.record_event(now, from_milliseconds(10), from_milliseconds(30));
            (backoff.ends_at - now).as_millis()
        });
        assert_eq!(delays, [0, 10, 20, 30, 30, 0]);
    }
}
