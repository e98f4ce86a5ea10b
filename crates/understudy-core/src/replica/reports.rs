//! Measures the start, the takeovers and the repairs of a match for its operators.

use std::time::Duration;

use understudy_protocol::ids::{Epoch, ReplicaId, Revision, Step};
use understudy_protocol::records::{Member, ReconfigurationCause, ReconfigurationReport};
use understudy_protocol::replication::{Configuration, Notice};
use understudy_protocol::time::{HostTime, WallTime};

use super::advance_context::AdvanceContext;
use super::environment::{Action, Environment};
use super::start::StartStage;
use super::{Replica, Role};
use crate::quorum::{Activity, DriftSteps};

/// The bound on the reports of changes within one freeze. On overflow the oldest is dropped.
const MAX_UNFINISHED_REPORT_COUNT: usize = 16;

/// The interval at which a primary tells its host that it is slow.
const SLOWNESS_REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// The beginning of a change.
#[derive(Debug, Clone, Copy)]
struct Timeline {
    /// The last message of a lost member, the start of a freeze, or else `decided_at`.
    started_at: HostTime,
    decided_at: HostTime,
}

/// A change that is stored, until output resumes.
#[derive(Debug)]
struct UnfinishedReport {
    report: ReconfigurationReport,
    started_at: HostTime,
    /// Since when the change has prevented output, if it has.
    frozen_at: Option<HostTime>,
    /// The last step of the log when the change was stored.
    step: Step,
}

#[derive(Debug, Default)]
pub(super) struct Reporter {
    /// The latest report of another primary, which it may not have lived to publish.
    pub inherited_report: Option<ReconfigurationReport>,
    /// Whether a later primary has sent `Notice::Settled`.
    pub has_successor_settled: bool,
    /// The latest epoch in which this primary has sent it.
    settled_epoch: Epoch,
    /// The first claim of this follower on the next epoch.
    takeover: Option<Timeline>,
    /// The freeze of this primary, until output resumes.
    freeze: Option<Timeline>,
    /// Whether the report of a takeover covers the next drift that the record counts.
    is_drift_reported: bool,
    /// The lost primary, whose removal the report of the takeover covers unless it works again first.
    lost_primary: Option<ReplicaId>,
    published_memory_drift_step: Option<Step>,
    next_slowness_report_at: HostTime,
    unfinished_reports: Vec<UnfinishedReport>,
}

impl Reporter {
    pub fn has_unfinished_reports(&self) -> bool {
        !self.unfinished_reports.is_empty()
    }
}

fn count_microseconds(duration: Duration) -> u64 {
    duration.as_micros() as u64
}

/// Returns the cause of a change within an epoch and the member that it replaces, unless it only adds members.
fn classify_change<'a>(
    previous: &'a Configuration,
    current: &Configuration,
) -> Option<(ReconfigurationCause, Option<&'a Member>)> {
    let removed =
        previous.members.iter().find(|it| current.find_member_index(it.replica).is_none());
    let displaced = previous.members.get(1).filter(|it| current.members.get(1) != Some(it));
    if current.counts.drift_count > previous.counts.drift_count {
        Some((ReconfigurationCause::Drift, removed))
    } else if current.counts.preemption_count > previous.counts.preemption_count {
        Some((ReconfigurationCause::Preemption, removed))
    } else {
        removed.or(displaced).map(|member| (current.cause, Some(member)))
    }
}

impl Replica {
    /// Notes that this follower sends a claim on the next epoch.
    pub(super) fn record_takeover_claim(&mut self, now: HostTime) {
        let is_suspecting = matches!(self.get_activity(), Activity::Suspecting(_));
        let started_at = self.replay.get_append_time().filter(|_| is_suspecting).unwrap_or(now);
        self.reporter.takeover = Some(Timeline { started_at, decided_at: now });
    }

    /// Returns since when output that players may wait for has been held, or else `time`.
    fn find_freeze_start(&self, time: HostTime) -> HostTime {
        self.execution.find_oldest_held_step().map_or(time, |held| held.finished_at.min(time))
    }

    /// Notes when this primary is slow or unable to release output, and when the memory of a follower differs.
    pub(super) fn observe_protection<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) {
        let (now, activity) = (context.now, self.get_activity());
        if self.node.is_slow(now) && now >= self.reporter.next_slowness_report_at {
            self.reporter.next_slowness_report_at = now + SLOWNESS_REPORT_INTERVAL;
            context.environment.perform_action(Action::ReportSlowness);
        }
        if activity == Activity::Unprotected && self.reporter.freeze.is_none() {
            let started_at = self.find_freeze_start(now);
            self.reporter.freeze = Some(Timeline { started_at, decided_at: now });
        } else if activity == Activity::Settled && !self.reporter.has_unfinished_reports() {
            self.transfers.take_cost();
        }
        // The request that has started the match may still wait on the host of the first primary.
        if self.get_epoch() > self.reporter.settled_epoch.max(Epoch(1)) && self.is_settled() {
            self.reporter.settled_epoch = self.get_epoch();
            self.send_notice(context.environment, Notice::Settled);
        }
        self.reporter.lost_primary.take_if(|_| self.node.are_members_stable());
        let step = self.node.get_drift_steps().memory;
        if std::mem::replace(&mut self.reporter.published_memory_drift_step, step) != step {
            self.is_status_stale = true;
            if let Some(step) = step {
                tracing::warn!(name = self.descriptor.name, epoch = %self.get_epoch(), %step, "memory digests of the members differ");
            }
        }
    }

    /// Begins the report on the configuration that has replaced `previous`, if this is its primary.
    pub(super) fn report_configuration<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        previous: &Configuration,
    ) {
        let (now, current) = (context.now, self.node.get_configuration());
        let is_takeover = current.get_primary() != previous.get_primary();
        let takeover = self.reporter.takeover.take();
        if self.get_role() != Role::Primary {
            (self.reporter.freeze, self.reporter.unfinished_reports) = (None, Vec::new());
            return;
        }
        let instant = Timeline { started_at: now, decided_at: now };
        if is_takeover {
            let (cause, timeline) = (current.cause, takeover.unwrap_or(instant));
            if let Some(trigger) = self.node.get_takeover_cause() {
                context.environment.perform_action(Action::ReportTakeover(trigger));
            }
            self.supply_missing_report(context, previous);
            self.reporter.is_drift_reported = cause == ReconfigurationCause::Drift;
            self.reporter.lost_primary = (cause == ReconfigurationCause::PrimaryLost)
                .then(|| previous.get_primary().replica);
            let frozen_at = self.find_freeze_start(timeline.started_at);
            self.begin_report(now, cause, Some(previous.get_primary()), timeline, Some(frozen_at));
        } else if previous.revision == Revision(0) {
            let started_at = match self.start_stage {
                StartStage::Loading => now,
                StartStage::AwaitingArbiter(time) | StartStage::Copying(time) => time,
            };
            let timeline = Timeline { started_at, decided_at: started_at };
            self.begin_report(now, ReconfigurationCause::Start, None, timeline, Some(started_at));
        } else if let Some((cause, replaced)) = classify_change(previous, current) {
            if current.counts.undecided_count > previous.counts.undecided_count {
                context.environment.perform_action(Action::ReportUndecidedVote);
            }
            let is_reported = match cause {
                ReconfigurationCause::Drift => std::mem::take(&mut self.reporter.is_drift_reported),
                ReconfigurationCause::BackupLost => {
                    let is_removed = |id: &mut _| replaced.is_some_and(|it| it.replica == *id);
                    self.reporter.lost_primary.take_if(is_removed).is_some()
                }
                _ => false,
            };
            if !is_reported {
                let freeze = self.reporter.freeze;
                let frozen_at = freeze.map(|freeze| freeze.started_at);
                let mut timeline = freeze.unwrap_or(instant);
                let lost = replaced.filter(|_| cause == ReconfigurationCause::BackupLost);
                if let Some(last_received_at) =
                    lost.and_then(|it| self.node.find_last_received_at(it.replica))
                {
                    timeline.started_at = timeline.started_at.min(last_received_at);
                }
                self.begin_report(now, cause, replaced, timeline, frozen_at);
            }
        }
    }

    /// Derives the report on `previous` from its record, if its primary has sent none.
    fn supply_missing_report<E: Environment>(
        &mut self,
        context: &AdvanceContext<'_, E>,
        previous: &Configuration,
    ) {
        let report = &mut self.reporter.inherited_report;
        if previous.members.len() >= 2 && report.as_ref().is_none_or(|it| it.epoch < previous.epoch)
        {
            let epoch_age = (context.now - self.epoch_started_at).as_nanos() as u64;
            let started_at = context.environment.get_wall_time().0.saturating_sub(epoch_age);
            let record = previous.create_record(self.descriptor.clone(), None);
            *report = Some(ReconfigurationReport::from_record(&record, WallTime(started_at)));
        }
    }

    fn begin_report(
        &mut self,
        now: HostTime,
        cause: ReconfigurationCause,
        replaced: Option<&Member>,
        timeline: Timeline,
        frozen_at: Option<HostTime>,
    ) {
        let Some(record) = self.get_record() else { return };
        let (Timeline { started_at, decided_at }, step) = (timeline, self.node.get_last_step());
        let replaced_host = replaced.map(|member| member.host.name.clone());
        tracing::info!(name = self.descriptor.name, epoch = %record.epoch, ?cause, replaced_host, "reconfiguring");
        // The successor of a primary that has lost a vote has compared nothing.
        let DriftSteps { output, memory } = self.node.get_drift_steps();
        let drift_step = output.or(memory.is_none().then_some(step));
        let report = ReconfigurationReport {
            cause,
            detected_microseconds: count_microseconds(decided_at - started_at),
            claimed_microseconds: count_microseconds(now - started_at),
            drift_step: drift_step.filter(|_| cause == ReconfigurationCause::Drift).map(|it| it.0),
            replaced_host,
            ..ReconfigurationReport::from_record(record, WallTime(0))
        };
        let reports = &mut self.reporter.unfinished_reports;
        if reports.len() == MAX_UNFINISHED_REPORT_COUNT {
            reports.remove(0);
        }
        reports.push(UnfinishedReport { report, started_at, frozen_at, step });
    }

    /// Completes the reports, once the output that their changes have held up has left.
    pub(super) fn finish_reports<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let (now, committed_step) = (context.now, self.get_committed_step());
        let latest = self.reporter.unfinished_reports.last();
        let is_waiting = |unfinished: &UnfinishedReport| {
            committed_step <= unfinished.step && committed_step < self.execution.submitted_step
        };
        if (latest.is_none() && self.reporter.freeze.is_none())
            || latest.is_some_and(is_waiting)
            || !self.is_protected()
        {
            return;
        }
        self.reporter.freeze = None;
        for unfinished in std::mem::take(&mut self.reporter.unfinished_reports) {
            let UnfinishedReport { mut report, started_at, frozen_at, .. } = unfinished;
            let (cost, freeze) = (self.transfers.take_cost(), now - frozen_at.unwrap_or(now));
            report.backup_host.clone_from(&self.list_members()[1].host.name);
            report.completed_at = context.environment.get_wall_time();
            report.seeded_microseconds = count_microseconds(self.committed_at - started_at);
            // A report without this duration counts as one without measurements.
            report.resumed_microseconds = count_microseconds(now - started_at).max(1);
            report.freeze_microseconds = count_microseconds(freeze.max(cost.freeze));
            report.seeded_bytes = cost.byte_count;
            self.send_notice(context.environment, Notice::Report(Box::new(report.clone())));
            context.environment.perform_action(Action::ReportReconfiguration(report));
        }
    }
}
