//! Collects the failover histories and drift counts that the agents report.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use understudy_operator::ApiClient;
use understudy_operator::api::{Failover, MatchDetails, MatchInfo};
use understudy_protocol::records::ReconfigurationCause;
use understudy_protocol::time::WallTime;

use super::starter::{API_CONCURRENCY, retry_call};
use crate::recording::{Members, Recording};
use crate::wait::wait_until;

/// How long the report of a reconfiguration may take to reach the arbiter.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(3);

/// What the agents have reported about one match.
#[derive(Default)]
struct AgentReports {
    /// The latest epoch that precedes the load or whose report was collected.
    known_epoch: u64,
    /// The members when the match was added to the load.
    initial_members: Option<Members>,
    failovers: Vec<Failover>,
    /// The backups that were replaced for drift.
    replacement_count: u32,
    /// The epochs in which the memory of the members differed.
    memory_drift_epochs: BTreeSet<u64>,
    /// The host of each replaying spare that a fault has corrupted, by the epoch that it could join.
    corrupt_spares: BTreeMap<u64, String>,
}

impl AgentReports {
    fn add_details(&mut self, details: MatchDetails) {
        for failover in details.history {
            if failover.epoch > self.known_epoch {
                self.known_epoch = failover.epoch;
                self.failovers.push(failover);
            }
        }
        self.replacement_count = details.summary.drift_count;
        self.memory_drift_epochs.extend(details.memory_drift_step.map(|_| details.summary.epoch));
    }

    /// Returns the number of drifts that no fault explains, and the number of corrupt backups that
    /// were replaced. Only the epoch that such a backup began may have drift.
    fn count_drifts(&self) -> (u32, u32) {
        let find_failover = |epoch| self.failovers.iter().find(|it| it.epoch == epoch);
        let has_corrupt_backup = |epoch: u64| {
            find_failover(epoch)
                .is_some_and(|it| self.corrupt_spares.get(&epoch) == Some(&it.backup))
        };
        let is_injected = |failover: &&Failover| {
            failover.cause == ReconfigurationCause::Drift && has_corrupt_backup(failover.epoch - 1)
        };
        let injected_count = self.failovers.iter().filter(is_injected).count() as u32;
        let memory_drifts = self.memory_drift_epochs.iter().filter(|it| !has_corrupt_backup(**it));
        let output_drift_count = self.replacement_count.saturating_sub(injected_count);
        (output_drift_count + memory_drifts.count() as u32, injected_count)
    }
}

/// The reports about the matches of a load, by name.
#[derive(Default)]
pub struct ReportCollector(BTreeMap<String, AgentReports>);

impl ReportCollector {
    /// Collects the reports of the match `name` that are later than `epoch`.
    pub fn add_match(&mut self, name: String, epoch: u64, initial_members: Option<Members>) {
        let reports = AgentReports { known_epoch: epoch, initial_members, ..Default::default() };
        self.0.insert(name, reports);
    }

    /// Notes that a fault has corrupted the replaying spare in `info`.
    pub fn expect_spare_drift(&mut self, info: &MatchInfo) {
        if let Some((reports, host)) = self.0.get_mut(&info.name).zip(info.spare.clone()) {
            reports.corrupt_spares.insert(info.epoch + 1, host);
        }
    }

    /// Returns the number of matches.
    pub fn get_match_count(&self) -> usize {
        self.0.len()
    }

    /// Fetches the reports of each match for whose name and latest collected epoch `is_selected`
    /// holds. What was fetched is kept after an error, and if the future is dropped.
    pub async fn fetch_reports(
        &mut self,
        client: &ApiClient,
        is_selected: impl Fn(&str, u64) -> bool,
    ) -> Result<()> {
        let fetch_match = async |(name, reports): (&String, &mut AgentReports)| {
            let details = retry_call(async || client.get_match(name).await).await;
            let mut details = details.with_context(|| format!("get match {name}"))?;
            let has_report = |details: &MatchDetails| {
                let reported_epoch = details.history.last().map_or(0, |last| last.epoch);
                details.summary.ended_at.is_some()
                    || reported_epoch.max(reports.known_epoch) >= details.summary.epoch
            };
            if !has_report(&details) {
                let check_report = async || {
                    details = client.get_match(name).await?;
                    ensure!(has_report(&details), "the latest epoch has no report");
                    Ok(())
                };
                // Reports are advisory: a primary may die before it has written one.
                _ = wait_until(check_report, HISTORY_TIMEOUT).await;
            }
            reports.add_details(details);
            Ok(())
        };
        let selected =
            self.0.iter_mut().filter(|(name, reports)| is_selected(name, reports.known_epoch));
        let fetches = stream::iter(selected).map(fetch_match).buffer_unordered(API_CONCURRENCY);
        fetches.collect::<Vec<Result<()>>>().await.into_iter().collect()
    }

    /// Copies the reports so far into the matches of `recording`.
    pub fn annotate_recording(&self, recording: &mut Recording) {
        for recorded in &mut recording.matches {
            let Some(reports) = self.0.get(&recorded.name) else { continue };
            (recorded.drift_count, recorded.injected_drift_count) = reports.count_drifts();
            let earlier_count = (reports.failovers)
                .partition_point(|it| WallTime::from(it.completed_at) < recording.started_at);
            let (earlier, later) = reports.failovers.split_at(earlier_count);
            recorded.initial_members =
                earlier.last().map(Members::from).or_else(|| reports.initial_members.clone());
            recorded.reconfigurations = later.to_vec();
        }
    }
}

#[cfg(test)]
mod tests {
    use ReconfigurationCause::{Drift, PrimaryLost};

    use super::*;

    /// Counts the drifts of a match whose spare on `host-3` was corrupted in epoch 1. `history` has
    /// the cause and the backup of each later epoch.
    fn count_drifts(history: &[(ReconfigurationCause, &str)], memory_epochs: &[u64]) -> (u32, u32) {
        let create_failover = |(&(cause, backup), epoch): (&(_, &str), _)| Failover {
            epoch,
            cause,
            replaced_host: None,
            primary: "host-2".into(),
            backup: backup.into(),
            completed_at: std::time::UNIX_EPOCH,
            detected_seconds: 0.0,
            seeded_seconds: 0.0,
            claimed_seconds: 0.0,
            resumed_seconds: 0.0,
            freeze_seconds: 0.0,
            seeded_bytes: 0,
            drift_step: None,
        };
        let reports = AgentReports {
            failovers: history.iter().zip(2..).map(create_failover).collect(),
            replacement_count: history.iter().filter(|it| it.0 == Drift).count() as u32,
            memory_drift_epochs: memory_epochs.iter().copied().collect(),
            corrupt_spares: [(2, "host-3".into())].into(),
            ..AgentReports::default()
        };
        reports.count_drifts()
    }

    #[test]
    fn only_the_epoch_of_a_corrupt_backup_may_have_drift() {
        let repair = [(PrimaryLost, "host-3"), (Drift, "host-4")];
        assert_eq!(count_drifts(&repair, &[2]), (0, 1));
        assert_eq!(count_drifts(&repair, &[1, 2, 3]), (2, 1));
        assert_eq!(count_drifts(&[repair[0], repair[1], (Drift, "host-3")], &[]), (1, 1));
        assert_eq!(count_drifts(&[(PrimaryLost, "host-4"), (Drift, "host-3")], &[2]), (2, 0));
    }
}
