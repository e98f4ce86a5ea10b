//! What a replica does for a match with the Agones SDK. The SDK server itself is state of the virtual kernel.
//!
//! The driver of the primary stores committed reports in the arbiter, and returns what it finds there.

use serde::{Deserialize, Serialize};
use understudy_protocol::agones::{GameServerIdentity, SdkReport, SdkUpdate};
use understudy_protocol::ids::Step;
use understudy_protocol::log::{Event, RecordWriter};
use understudy_protocol::records::MatchDescriptor;

use super::Replica;
use super::execution::ReplicatedMetadata;

/// What the executed steps have reported.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct SdkReports {
    committed: Option<Box<SdkReport>>,
    /// The oldest and the latest uncommitted report. The first lets a match that changes in every step commit one.
    held: Vec<(Step, Box<SdkReport>)>,
}

impl SdkReports {
    pub fn hold_report(&mut self, step: Step, report: Box<SdkReport>) {
        self.held.truncate(1);
        self.held.push((step, report));
    }

    pub fn commit_reports(&mut self, committed_step: Step) {
        while self.held.first().is_some_and(|&(step, _)| step <= committed_step) {
            self.committed = Some(self.held.remove(0).1);
        }
    }

    pub fn get_latest_report(&self) -> Option<&SdkReport> {
        self.held.last().map(|(_, report)| &**report).or(self.committed.as_deref())
    }
}

/// The update that waits for a record of this primary. Each describes the whole copy in the arbiter, so it
/// replaces the previous one.
#[derive(Debug, Default)]
pub(super) struct PendingSdkUpdate(Option<Box<SdkUpdate>>);

impl PendingSdkUpdate {
    /// Drops an update that would change nothing, and returns whether one waits for a record.
    pub fn has_update(&mut self, metadata: &ReplicatedMetadata) -> bool {
        self.0.take_if(|update| {
            !metadata.sdk_reports.get_latest_report().is_some_and(|it| update.is_awaited_by(it))
        });
        self.0.is_some()
    }

    pub fn write_update(&mut self, metadata: &ReplicatedMetadata, writer: &mut RecordWriter<'_>) {
        if self.has_update(metadata)
            && let Some(update) = self.0.take()
        {
            writer.write_event(&Event::SdkUpdate(update));
        }
    }
}

/// Returns the event of step 1 that tells the SDK server which match it serves.
pub(super) fn create_identity_event(descriptor: &MatchDescriptor) -> Event<'static> {
    Event::GameServerIdentity(Box::new(GameServerIdentity {
        name: descriptor.name.clone(),
        uid: descriptor.id.to_string(),
        labels: descriptor.labels.clone(),
    }))
}

impl Replica {
    /// Queues `update`, unless it is outdated and must not replace a later one.
    pub(super) fn handle_sdk_update(&mut self, update: Box<SdkUpdate>) {
        let report = self.execution.metadata.sdk_reports.get_latest_report();
        if self.active_epoch.is_some() && report.is_some_and(|it| update.is_awaited_by(it)) {
            self.sequencer.sdk_update.0 = Some(update);
        }
    }

    /// Returns the latest committed report, if the driver must store it: this is the active primary, or has
    /// recorded the end. The driver answers with `ReplicaEvent::SdkUpdate`.
    pub fn get_sdk_report(&self) -> Option<&SdkReport> {
        self.get_committed_sdk_report().filter(|_| {
            self.active_epoch.is_some() && !self.is_starting() || self.has_recorded_end()
        })
    }

    /// Returns the latest committed report. The driver of any member stores it before an end.
    pub fn get_committed_sdk_report(&self) -> Option<&SdkReport> {
        self.execution.metadata.sdk_reports.committed.as_deref()
    }
}

#[cfg(test)]
mod tests {
    use understudy_protocol::agones::{Attributes, GameServerState};

    use super::*;

    #[test]
    fn a_match_that_changes_in_every_step_commits_reports_but_none_early() {
        let mut reports = SdkReports::default();
        for step in 1..=100_u64 {
            let report = SdkReport {
                version: step,
                state: GameServerState::Ready,
                has_been_ready: true,
                awaited_version: None,
                allocation_count: 0,
                attributes: Attributes::default(),
            };
            reports.hold_report(Step(step), Box::new(report));
            let committed_step = step.saturating_sub(5);
            reports.commit_reports(Step(committed_step));
            let version = reports.committed.as_ref().map_or(0, |report| report.version);
            assert!((committed_step.saturating_sub(5)..=committed_step).contains(&version));
            assert_eq!(reports.get_latest_report().unwrap().version, step);
        }
        reports.commit_reports(Step(100));
        assert_eq!(reports.committed.unwrap().version, 100);
    }
}
