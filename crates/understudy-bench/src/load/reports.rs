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
    /// The epoch when the match was added to the load.
    initial_epoch: u64,
    /// The members when the match was added to the load.
    initial_members: Option<Members>,
    failovers: Vec<Failover>,
    /// The processes that were replaced for drift.
    replacement_count: u32,
    /// The epochs in which the memory of the members differed.
    memory_drift_epochs: BTreeSet<u64>,
    /// The number of processes that a fault has corrupted.
    corruption_count: u32,
}

impl AgentReports {
    fn add_details(&mut self, mut details: MatchDetails) {
        // A follower is replaced within an epoch, so one epoch can have several reports.
        details
            .history
            .retain(|it| it.epoch >= self.initial_epoch && it.cause != ReconfigurationCause::Start);
        // A report without measurements may have been replaced since.
        let first_epoch = details.history.first().map_or(u64::MAX, |first| first.epoch);
        self.failovers.retain(|it| {
            !details.history.contains(it) && (it.resumed_seconds > 0.0 || it.epoch < first_epoch)
        });
        self.failovers.extend(details.history);
        self.failovers.sort_by_key(|it| (it.epoch, it.completed_at));
        self.known_epoch = self.failovers.last().map_or(self.known_epoch, |last| last.epoch);
        self.replacement_count = details.summary.drift_count;
        self.memory_drift_epochs.extend(details.memory_drift_step.map(|_| details.summary.epoch));
    }

    /// Returns the number of drifts that no fault explains, and that of the others. Each corruption explains one.
    fn count_drifts(&self) -> (u32, u32) {
        let drift_count = self.replacement_count.max(self.memory_drift_epochs.len() as u32);
        let injected_count = drift_count.min(self.corruption_count);
        (drift_count - injected_count, injected_count)
    }
}

/// The reports about the matches of a load, by name.
#[derive(Default)]
pub struct ReportCollector(BTreeMap<String, AgentReports>);

impl ReportCollector {
    /// Collects the reports of the match `name` from `epoch` on.
    pub fn add_match(&mut self, name: String, epoch: u64, initial_members: Option<Members>) {
        let reports = AgentReports {
            known_epoch: epoch,
            initial_epoch: epoch,
            initial_members,
            ..Default::default()
        };
        self.0.insert(name, reports);
    }

    /// Notes that a fault has corrupted a process of the match in `info`.
    pub fn expect_spare_drift(&mut self, info: &MatchInfo) {
        if let Some(reports) = self.0.get_mut(&info.name) {
            reports.corruption_count += 1;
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
    use super::*;

    #[test]
    fn each_corruption_explains_one_drift() {
        let count_drifts = |replacement_count, memory_epochs: &[u64], corruption_count| {
            let memory_drift_epochs = memory_epochs.iter().copied().collect();
            let reports = AgentReports {
                replacement_count,
                memory_drift_epochs,
                corruption_count,
                ..AgentReports::default()
            };
            reports.count_drifts()
        };
        assert_eq!(count_drifts(1, &[2], 1), (0, 1));
        assert_eq!(count_drifts(1, &[1, 2, 3], 1), (2, 1));
        assert_eq!(count_drifts(2, &[], 1), (1, 1));
        assert_eq!(count_drifts(0, &[2], 0), (1, 0));
    }
}
