//! The verdict on a recording: what the players saw, and the checks that need the faults.

use std::collections::HashMap;
use std::fmt;
use std::time::Duration;

use serde::Serialize;
use understudy_protocol::time::WallTime;

use crate::history::RECOVERY_LIMIT;
use crate::history::timeline::{Stall, Timeline};
use crate::history::violation::{PROMISES, Violation, ViolationKind, ViolationLog};
use crate::recording::{AffectedMatch, FaultRecord, Recording};

/// Covers the delivery of a stop signal to a process that runs on another core.
const STOP_MARGIN: Duration = Duration::from_millis(10);
/// Output that was committed before a stop reaches a player within this time, retransmissions to a
/// lossy player included.
const DELIVERY_MARGIN: Duration = Duration::from_secs(1);

/// Whether the promises held.
#[derive(Debug, Clone, Default, Serialize)]
pub struct PromiseResults {
    /// The violations of P1 to P6.
    pub violations: ViolationLog,
    /// The number of times that replicas drifted without a fault as the cause.
    pub drift_count: u32,
    /// The number of processes that were replaced for drift after a fault had corrupted them.
    pub injected_drift_count: u32,
    /// The number of times that a match with three or four members lost two. Without any, P6 is not checked.
    pub double_failure_count: u64,
    /// The number of updates that were checked and timed.
    pub update_count: u64,
    /// The number of inputs that were checked and timed.
    pub input_count: u64,
    /// The total time for which matches were played.
    pub match_hours: f64,
}

impl PromiseResults {
    /// Checks `recording`, and adds the result.
    pub fn check_recording(&mut self, recording: &Recording) {
        let mut faults_by_match: HashMap<&str, Vec<(&FaultRecord, &AffectedMatch)>> =
            HashMap::new();
        for fault in &recording.faults {
            for affected in &fault.affected_matches {
                faults_by_match.entry(&affected.name).or_default().push((fault, affected));
            }
        }

        for recorded in &recording.matches {
            self.violations.merge_log(&recorded.violations);
            self.drift_count += recorded.drift_count;
            self.injected_drift_count += recorded.injected_drift_count;
            self.match_hours += recorded.timeline.get_play_duration().as_secs_f64() / 3600.0;
            let mut report_violation = |kind, observed_at, detail| {
                self.violations.add_violation(Violation {
                    kind,
                    match_name: recorded.name.clone(),
                    observed_at,
                    detail,
                });
            };
            for stall in recorded
                .timeline
                .stalls
                .iter()
                .filter(|stall| is_too_long(stall, &recording.blocked_intervals))
            {
                let detail =
                    format!("a player received no update for {:.0} ms", stall.get_milliseconds());
                report_violation(ViolationKind::SlowRecovery, stall.started_at, detail);
            }
            for (fault, affected) in
                faults_by_match.get(recorded.name.as_str()).into_iter().flatten()
            {
                if let Some(loss) = affected.loss.filter(|it| it.is_covered_double_failure()) {
                    self.double_failure_count += 1;
                    let freeze = recorded.timeline.compute_freeze(fault.started_at, fault.ended_at);
                    if freeze == Some(f64::INFINITY) {
                        let detail = format!(
                            "it lost 2 of {} members, and never resumed: {}",
                            loss.member_count, fault.description
                        );
                        report_violation(ViolationKind::LostMatch, fault.started_at, detail);
                    }
                }
                if has_unprotected_output(&recorded.timeline, fault, affected) {
                    let detail = format!(
                        "epoch {} released new ticks during: {}",
                        affected.epoch, fault.description
                    );
                    report_violation(ViolationKind::UnprotectedOutput, fault.started_at, detail);
                }
            }
        }
        self.update_count += recording.measurements.update_latency.get_sample_count();
        self.input_count += recording.measurements.input_latency.get_sample_count();
    }

    /// Returns whether updates were checked, with no violation and no drift.
    pub fn has_passed(&self) -> bool {
        self.violations.is_empty() && self.drift_count == 0 && self.update_count > 0
    }
}

/// Returns whether `stall` went on for more than the limit after the conditions of P5 held.
fn is_too_long(stall: &Stall, blocked_intervals: &[(WallTime, WallTime)]) -> bool {
    let Some(ended_at) = stall.ended_at else { return true };
    let mut counted_from = stall.started_at;
    for &(blocked_from, blocked_until) in blocked_intervals {
        // An interval that starts after the limit has passed is no excuse.
        if blocked_from < ended_at.min(counted_from + RECOVERY_LIMIT) {
            counted_from = counted_from.max(blocked_until);
        }
    }
    ended_at - counted_from > RECOVERY_LIMIT
}

/// Returns whether an epoch released the result of an input that its stopped primary cannot have run.
fn has_unprotected_output(
    timeline: &Timeline,
    fault: &FaultRecord,
    affected: &AffectedMatch,
) -> bool {
    // Followers are replaced within an epoch.
    if affected.loss.is_some_and(|loss| !loss.has_lost_primary) {
        return false;
    }
    let span = timeline.epochs.iter().find(|span| span.epoch == affected.epoch);
    let Some((span, stopped_until)) = span.zip(fault.stopped_until) else { return false };
    if span.last_received_at < stopped_until {
        return span.last_input_sent_at > fault.started_at + STOP_MARGIN;
    }
    // The epoch outlived the stop, so its players must have seen a stall of about that length.
    let silent_from: WallTime = fault.started_at + DELIVERY_MARGIN;
    silent_from < stopped_until
        && !timeline.stalls.iter().any(|stall| stall.overlaps_interval(silent_from, silent_from))
}

impl fmt::Display for PromiseResults {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "\nPromises, checked on {} updates and {} inputs in {:.2} match-hours",
            self.update_count, self.input_count, self.match_hours
        )?;
        for (promise, summary) in PROMISES {
            match self.violations.count_violations(promise) {
                0 if promise == ViolationKind::LostMatch.get_promise()
                    && self.double_failure_count == 0 => {}
                0 => writeln!(formatter, "  {promise} {summary:<52}held")?,
                count => writeln!(formatter, "  {promise} {summary:<52}VIOLATED {count} times")?,
            }
        }
        writeln!(formatter, "  {:<55}{}", "drift between replicas", self.drift_count)?;
        if self.injected_drift_count > 0 {
            let label = "drift that a fault has caused";
            writeln!(formatter, "  {label:<55}{}", self.injected_drift_count)?;
        }
        self.violations.examples.iter().try_for_each(|example| writeln!(formatter, "  {example}"))
    }
}
