//! The timeouts of replication and reconfiguration, and the relations that must hold between them.

use std::time::Duration;

const fn from_milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Promise P5: the longest time from the crash of a primary until output resumes.
const RESUMPTION_LIMIT: Duration = Duration::from_secs(3);

/// The longest freeze when a match process, a disk or a transfer hangs on a live host.
const HANG_FREEZE_LIMIT: Duration = from_milliseconds(500);

/// The tick interval that the limits above assume.
const TICK_INTERVAL: Duration = from_milliseconds(34);

/// The bound on the shortest lease. Up to it, the lease follows the failure timeout.
const MAX_BASE_LEASE_DURATION: Duration = from_milliseconds(80);

/// The longest lease that a few late answers lead to. A takeover just after them waits for it.
pub(super) const MAX_BURST_LEASE_DURATION: Duration = from_milliseconds(150);

/// The longest lease that a slow link leads to.
pub(super) const MAX_LEASE_DURATION: Duration = Duration::from_secs(1);

/// The longest grant. Leases that are inherited through a chain of takeovers grow each time.
pub(super) const MAX_GRANT_DURATION: Duration = MAX_LEASE_DURATION.saturating_mul(2);

/// The longest time for which records wait for a reason to wake the backup: a little over a tick.
pub(super) const MAX_FLUSH_DELAY: Duration = from_milliseconds(40);

/// The longest time for which committed records accumulate before they go to the spare.
pub(super) const SPARE_LAG: Duration = from_milliseconds(100);

/// The time that the spare should need for one batch: well within that from suspicion to decision.
pub(super) const MAX_BATCH_DURATION: Duration = from_milliseconds(8);

/// The longest time for which the snapshot for a new spare waits for the end of a tick.
pub(super) const MAX_TICK_WAIT: Duration = from_milliseconds(60);

/// A spare that is this far behind replays only with a permit of its host, unless a failover waits for it.
pub(super) const BACKLOG_AGE: Duration = SPARE_LAG.saturating_mul(3);

/// The interval at which it asks for that permit, and the time after which the next spare may start too.
pub(super) const REPLAY_PERMIT_POLL_INTERVAL: Duration = from_milliseconds(10);
pub(super) const MAX_REPLAY_PERMIT_TIME: Duration = from_milliseconds(200);

/// The longest silence towards a follower.
pub(super) const KEEPALIVE_INTERVAL: Duration = from_milliseconds(250);

/// The clocks of a replica stop this long after the latest message of its leader or its backup.
pub(super) const CLOCK_SILENCE_TIMEOUT: Duration = KEEPALIVE_INTERVAL.saturating_mul(2);

/// The clocks of a primary stop this long after it has paused, and those of a follower this far ahead of
/// its leader. The next tick is then overdue, and runs as soon as the match resumes.
pub(super) const CLOCK_PAUSE_TIMEOUT: Duration = from_milliseconds(100);

/// The bounds of the time after which an unanswered request to a follower is repeated.
pub(super) const MIN_PROBE_TIMEOUT: Duration = from_milliseconds(2);
pub(super) const MAX_PROBE_TIMEOUT: Duration = from_milliseconds(32);

/// The interval between repeats of `Sealed`, `ReplaceMe` and `Configuration`.
pub(super) const NOTICE_INTERVAL: Duration = from_milliseconds(40);

/// A `ReplaceMe` that is not repeated within this time is withdrawn.
pub(super) const REPLACEMENT_REQUEST_LIFETIME: Duration = from_milliseconds(500);

/// A replica has stalled if it takes this much longer for a step than another did. So has a transfer
/// that players wait for, if it does not advance for this long.
pub(super) const STALL_TIMEOUT: Duration = from_milliseconds(350);

/// The further time for a primary that computes, while its spares have not shown how long the step is.
pub(super) const COMPUTATION_TIMEOUT: Duration = from_milliseconds(1_800);

/// The same if a third replica has computed that step for long too.
pub(super) const CONFIRMED_COMPUTATION_TIMEOUT: Duration = LOG_RETENTION;

/// The same if the program has crashed on the other member, whose state would only end the match.
pub(super) const CRASH_COMPUTATION_TIMEOUT: Duration = Duration::from_secs(60);

/// A process computes if its host has seen it run this recently. One sample can find it in a page fault.
pub(super) const COMPUTATION_VALIDITY: Duration = from_milliseconds(200);

/// A backup that is preempted within this time after the end of the step on the primary is only slower.
pub(super) const MIN_PREEMPTION_LAG: Duration = from_milliseconds(200);

/// A step is longer on a backup if its CPU time there exceeds its duration on the primary by this much.
pub(super) const MIN_EXCESS_CPU_TIME: Duration = from_milliseconds(20);

/// A spare has stalled much earlier if its host sees the process blocked after this long in one step.
pub(super) const BLOCKED_STEP_TIMEOUT: Duration = from_milliseconds(50);

/// A member on a live host has failed if it is silent for this long, or takes this long to list the
/// pages of its snapshot.
pub(super) const SILENCE_TIMEOUT: Duration = from_milliseconds(1_200);

/// A transfer that no player waits for has stalled if it does not advance for this long.
pub(super) const BACKGROUND_STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// The interval at which a driver reports that a transfer advances.
pub const TRANSFER_PROGRESS_INTERVAL: Duration = from_milliseconds(50);

/// The progress timeout that a driver applies to a file operation or a fetch for which players wait.
pub const URGENT_FILE_TIMEOUT: Duration = from_milliseconds(250);

/// The time for which a follower may fetch file content.
pub(super) const CONTENT_TIMEOUT: Duration = Duration::from_secs(60);

/// The time that a member leaves to the other, which has sealed, before it competes with it.
pub(super) const SEALED_PEER_TIMEOUT: Duration = from_milliseconds(300);

/// The head start of a primary whose backup learns from the spare that both suspect each other.
pub(super) const PRIMARY_HEAD_START: Duration = from_milliseconds(25);

/// Early in an epoch, the reports of players describe the freeze that preceded it. The delay doubles
/// with each takeover that only they cause, since the fault may be theirs. With this bound, the fourth takeover
/// comes within the 15 s for which they report.
pub(super) const MIN_PLAYER_REPORT_DELAY: Duration = Duration::from_secs(1);
pub(super) const MAX_PLAYER_REPORT_DELAY: Duration = Duration::from_millis(6_250);

/// An epoch that lasts this long resets that delay.
pub(super) const PLAYER_REPORT_RESET_TIME: Duration = Duration::from_secs(30);

/// The bounds of the delay before a backup is replaced for repeated drift. It doubles each time.
pub(super) const MIN_DRIFT_BACKOFF: Duration = from_milliseconds(50);
pub(super) const MAX_DRIFT_BACKOFF: Duration = Duration::from_secs(2);

/// An epoch that lasts this long resets the drift backoff.
pub(super) const DRIFT_BACKOFF_RESET_TIME: Duration = Duration::from_secs(30);

/// The bounds of the delay before a further backup is replaced for memory that differs. It doubles each
/// time, since a nondeterministic program makes every backup differ.
pub(super) const MIN_MEMORY_DRIFT_BACKOFF: Duration = Duration::from_secs(2);
pub(super) const MAX_MEMORY_DRIFT_BACKOFF: Duration = Duration::from_secs(300);

/// The time in which a spare must show which member has drifted, if the match has drifted within
/// `DRIFT_BACKOFF_RESET_TIME` before. After it the backup is replaced.
pub(super) const DRIFT_VOTE_TIMEOUT: Duration = Duration::from_secs(1);

/// The same for any other drift, which is probably a fault of one host. An absent spare can return
/// for this long.
pub(super) const FIRST_DRIFT_VOTE_TIMEOUT: Duration = LOG_RETENTION;

/// The same if only a member that a failover has replaced could decide. It may be a primary that has
/// crashed, so this wait and the whole snapshot after it must meet P5.
pub(super) const FORMER_MEMBER_VOTE_TIMEOUT: Duration = from_milliseconds(1_500);

/// A small match waits longer: this time, less the estimated time of that snapshot.
pub(super) const MAX_FORMER_MEMBER_VOTE_TIMEOUT: Duration = from_milliseconds(1_880);

/// The further time while the host of that member is alive. It offers itself only after a read of the record,
/// and a read that a partition has lost must first time out.
pub(super) const FORMER_MEMBER_RETURN_TIME: Duration = from_milliseconds(400);

/// A failover, a search of players for this long and `MAX_FORMER_MEMBER_VOTE_TIMEOUT` reach the limit of P5.
pub(super) const MIN_PLAYER_SEARCH_TIME: Duration = from_milliseconds(800);

/// The time in which the backup must replace a primary that has drifted. After it the backup is replaced.
/// At a first drift, a backup that runs and has a spare gets `FIRST_DRIFT_VOTE_TIMEOUT`.
pub(super) const DRIFT_TAKEOVER_TIMEOUT: Duration = from_milliseconds(1_200);

/// The same if the program has crashed on that primary, whose state would only end the match.
pub(super) const CRASH_TAKEOVER_TIMEOUT: Duration = Duration::from_secs(20);

/// A planned move seals only if its spare needs at most this long for the steps after its current one.
pub(super) const MAX_PLANNED_BACKLOG: Duration = from_milliseconds(30);

/// A failover also sends a snapshot to a further host if the spare needs longer than this, whatever the size.
pub(super) const MAX_FAILOVER_BACKLOG: Duration = from_milliseconds(1_500);

/// The part of the time for which the local process was blocked in a step that a follower gets too.
pub(super) const MAX_BLOCKED_ALLOWANCE: Duration = Duration::from_secs(1);

/// The time for which a former member that cannot read the record delays transfers to its host.
pub(super) const RETIREMENT_TIMEOUT: Duration = from_milliseconds(300);

/// The mean interval at which a primary whose backup and spare share its rack asks for a host in another.
pub(super) const RACK_SEARCH_INTERVAL: Duration = Duration::from_secs(5);

/// The longest time for which a ready spare in the rack of the survivor waits for one in another rack.
pub(super) const RACK_PREFERENCE_TIMEOUT: Duration = from_milliseconds(100);

/// The further time while that one fetches file content or runs a long step. It covers one retransmission timeout of TCP.
pub(super) const MAX_RACK_PREFERENCE_ALLOWANCE: Duration = from_milliseconds(250);

/// The time for which the members keep records for a spare that is absent. A host that returns
/// within it follows the log again without a copy.
pub(super) const LOG_RETENTION: Duration = Duration::from_secs(15);

/// The time between the loss of a spare and the start of a copy for the next. A short pause of a host
/// ends within it, and the failovers that caused the loss have finished.
pub(super) const SPARE_REPLACEMENT_DELAY: Duration = from_milliseconds(350);

/// The delay before a transfer that players wait for is attempted again, or placement is asked again.
pub(super) const FOREGROUND_RETRY_DELAY: Duration = from_milliseconds(20);

/// The time for which a host is avoided after a transfer to it has failed.
pub(super) const EXCLUSION_TIME: Duration = Duration::from_secs(5);

/// The bounds of the interval between the staging passes to a spare that holds only pages.
pub(super) const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(4);
pub(crate) const MAX_REFRESH_INTERVAL: Duration = Duration::from_secs(16);

/// A candidate reads the record after this long even if it hears its leaders. Nearly all claims of a
/// rack are decided sooner, so these reads do not delay them.
pub(super) const CANDIDACY_POLL_DELAY: Duration = from_milliseconds(800);

/// A spare whose leaders are silent for this long reads the record and offers itself to the members.
pub(super) const LEADER_TIMEOUT: Duration = from_milliseconds(400);

/// A spare that no leader has addressed for this long retires, unless a claim may name it.
pub(super) const ORPHAN_LIFETIME: Duration = Duration::from_secs(60);

/// The bounds of the interval at which a replica without a peer reads the record. It grows with the silence.
pub(super) const MIN_POLL_INTERVAL: Duration = from_milliseconds(50);
pub(super) const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// A member that has decided, and has sent no claim after this long, reads the record. It may have
/// been replaced. A usual failover makes no read.
pub(super) const MEMBERSHIP_CHECK_DELAY: Duration = from_milliseconds(100);

/// A read that was answered this recently shows that the arbiter is reachable.
pub(super) const READ_VALIDITY: Duration = from_milliseconds(500);

/// A write probe that was confirmed this recently permits a seal. It covers the usual time from
/// suspicion to decision.
pub(super) const WRITE_PROBE_VALIDITY: Duration = from_milliseconds(50);

/// The same before the seal of a match that still plays.
pub(super) const PLANNED_WRITE_PROBE_VALIDITY: Duration = from_milliseconds(10);

/// The bounds of the delay after a failed arbiter request. It doubles each time, and a random half is omitted.
pub(super) const MIN_ARBITER_RETRY_DELAY: Duration = from_milliseconds(20);
pub(super) const MAX_ARBITER_RETRY_DELAY: Duration = from_milliseconds(400);

/// Returns the shortest lease. It ends before the failure timeout does, so a successor rarely waits for it.
pub(super) fn compute_base_lease_duration(failure_timeout: Duration) -> Duration {
    (failure_timeout * 4 / 5).min(MAX_BASE_LEASE_DURATION)
}

const fn is_shorter(left: Duration, right: Duration) -> bool {
    left.as_nanos() < right.as_nanos()
}

const _: () = {
    // A hang is noticed in the next tick, after its record was flushed.
    let hang_detection =
        TICK_INTERVAL.saturating_add(MAX_FLUSH_DELAY).saturating_add(STALL_TIMEOUT);
    assert!(is_shorter(hang_detection, HANG_FREEZE_LIMIT));
    // More than half of P5 remains for the repair.
    assert!(is_shorter(SILENCE_TIMEOUT.saturating_mul(2), RESUMPTION_LIMIT));
    assert!(is_shorter(MAX_GRANT_DURATION, RESUMPTION_LIMIT));
    // A healthy leader is heard before its followers act.
    assert!(is_shorter(SPARE_LAG, KEEPALIVE_INTERVAL));
    assert!(is_shorter(KEEPALIVE_INTERVAL, LEADER_TIMEOUT));
    assert!(is_shorter(KEEPALIVE_INTERVAL.saturating_mul(4), SILENCE_TIMEOUT));
    assert!(is_shorter(TICK_INTERVAL, CLOCK_PAUSE_TIMEOUT));
    // Several requests or reports must be lost before a timeout.
    assert!(is_shorter(MAX_PROBE_TIMEOUT.saturating_mul(8), STALL_TIMEOUT));
    assert!(is_shorter(SPARE_LAG.saturating_mul(3), STALL_TIMEOUT));
    assert!(is_shorter(TRANSFER_PROGRESS_INTERVAL.saturating_mul(4), STALL_TIMEOUT));
    assert!(is_shorter(NOTICE_INTERVAL.saturating_mul(8), REPLACEMENT_REQUEST_LIFETIME));
    assert!(is_shorter(
        DRIFT_VOTE_TIMEOUT.saturating_add(DRIFT_TAKEOVER_TIMEOUT),
        RESUMPTION_LIMIT
    ));
    assert!(is_shorter(
        MAX_FORMER_MEMBER_VOTE_TIMEOUT
            .saturating_add(FORMER_MEMBER_RETURN_TIME)
            .saturating_add(HANG_FREEZE_LIMIT),
        RESUMPTION_LIMIT
    ));
    assert!(is_shorter(hang_detection.saturating_add(COMPUTATION_TIMEOUT), RESUMPTION_LIMIT));
    // The second attempt of a transfer is not refused.
    assert!(is_shorter(RETIREMENT_TIMEOUT, STALL_TIMEOUT));
    // A spare outlives the records that could bring it up to date.
    assert!(is_shorter(LOG_RETENTION, ORPHAN_LIFETIME));
};
