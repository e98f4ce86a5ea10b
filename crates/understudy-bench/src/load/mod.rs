//! Protected matches with their bots, on any cluster that the operator API reaches.

pub mod plan;
pub mod starter;
pub mod unprotected;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use understudy_operator::api::{Failover, MatchDetails, MatchInfo};
use understudy_protocol::time::WallTime;

use self::plan::{Access, LoadOptions, MatchPlan};
use self::starter::{API_CONCURRENCY, MatchStarter, StartedMatch, retry_call};
use crate::bots::{Bots, Target};
use crate::clock::read_wall_time;
use crate::history::latency::Measurements;
use crate::recording::{FaultRecord, Recording};
use crate::testbed::child::ChildProcess;
use crate::wait::wait_until;

/// How long the report of a reconfiguration may take to reach the arbiter.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(3);

/// What the agents have reported about one match.
#[derive(Default)]
struct AgentReports {
    /// The latest epoch that precedes the load or whose report was collected.
    known_epoch: u64,
    failovers: Vec<Failover>,
    output_drift_count: u32,
    /// The epochs in which the memory of the members differed.
    memory_drift_epochs: BTreeSet<u64>,
}

impl AgentReports {
    fn add_details(&mut self, details: MatchDetails) {
        for failover in details.history {
            if failover.epoch > self.known_epoch {
                self.known_epoch = failover.epoch;
                self.failovers.push(failover);
            }
        }
        self.output_drift_count = details.summary.drift_count;
        self.memory_drift_epochs.extend(details.memory_drift_step.map(|_| details.summary.epoch));
    }
}

/// Protected matches with their bots.
pub struct Load {
    /// The bots.
    pub bots: Bots,
    /// The means to start more matches.
    pub starter: MatchStarter,
    /// The faults so far.
    pub faults: Vec<FaultRecord>,
    /// The intervals so far in which the conditions of P5 may not have held.
    pub blocked_intervals: Vec<(WallTime, WallTime)>,
    /// The proxy, if the bots use it.
    pub proxy: Option<ChildProcess>,
    reports: BTreeMap<String, AgentReports>,
    measurements: Measurements,
    started_at: WallTime,
}

impl Load {
    /// Starts the matches of `plans`, and returns once all bots play. Measurement begins then.
    pub async fn start_load(
        starter: MatchStarter,
        options: &LoadOptions,
        plans: &[MatchPlan],
    ) -> Result<Self> {
        let mut load = Self {
            bots: options.start_bot_threads(plans)?,
            starter,
            faults: Vec::new(),
            blocked_intervals: Vec::new(),
            proxy: None,
            reports: BTreeMap::new(),
            measurements: Measurements::default(),
            started_at: WallTime(0),
        };
        let starts = stream::iter(plans).map(|plan| load.starter.start_match(plan));
        let mut matches: Vec<StartedMatch> = starts.buffered(API_CONCURRENCY).try_collect().await?;
        if options.access == Access::Proxy {
            let names: Vec<&str> = plans.iter().map(|plan| plan.name.as_str()).collect();
            let (process, addresses) = load.starter.start_proxy(&names).await?;
            for (started, address) in matches.iter_mut().zip(addresses) {
                started.targets.fill(Target::Address(address));
            }
            load.proxy = Some(process);
        }
        for started in matches {
            load.add_match(started).await?;
        }
        load.bots.wait_until_joined().await?;
        load.begin_measurement().await?;
        Ok(load)
    }

    /// Makes bots join `started`.
    pub async fn add_match(&mut self, started: StartedMatch) -> Result<()> {
        let StartedMatch { plan, epoch, targets } = started;
        self.reports.insert(
            plan.name.clone(),
            AgentReports { known_epoch: epoch, ..AgentReports::default() },
        );
        self.bots.add_match(plan.name.clone(), plan.plan_bots(targets)).await
    }

    /// Forgets the timing so far. Violations and drift are kept.
    pub async fn begin_measurement(&mut self) -> Result<()> {
        self.measurements = Measurements::default();
        self.started_at = read_wall_time();
        self.bots.reset_timing().await
    }

    /// Returns the latencies since the preceding call. They are part of the recording too.
    pub async fn take_measurements(&mut self) -> Result<Measurements> {
        let measurements = self.bots.take_measurements().await?;
        self.measurements.merge_measurements(&measurements);
        Ok(measurements)
    }

    /// Fetches the reports of those of `matches` that have a new epoch. The arbiter keeps only the
    /// latest reports of a match, so a long run calls this after each fault.
    pub async fn collect_reports(&mut self, matches: &[MatchInfo]) -> Result<()> {
        let epochs: BTreeMap<&str, u64> =
            matches.iter().map(|info| (info.name.as_str(), info.epoch)).collect();
        self.fetch_reports(|name, known_epoch| {
            epochs.get(name).is_some_and(|&epoch| epoch > known_epoch)
        })
        .await
    }

    async fn fetch_reports(&mut self, is_selected: impl Fn(&str, u64) -> bool) -> Result<()> {
        let client = self.starter.get_client();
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
        let selected = self
            .reports
            .iter_mut()
            .filter(|(name, reports)| is_selected(name, reports.known_epoch));
        stream::iter(selected)
            .map(fetch_match)
            .buffer_unordered(API_CONCURRENCY)
            .try_collect()
            .await
    }

    /// Ends the bots, and returns the observations. The matches keep running. An error in `outcome`,
    /// the result of the run, becomes a problem of the recording, so that the observations survive.
    pub async fn finish_load(mut self, outcome: Result<()>) -> Result<Recording> {
        self.take_measurements().await?;
        let ended_at = read_wall_time();
        let errors = [outcome.err(), self.fetch_reports(|_, _| true).await.err()];
        let mut matches = self.bots.finish_matches().await?;
        for recorded in &mut matches {
            let reports = self.reports.remove(&recorded.name).unwrap_or_default();
            recorded.drift_count =
                reports.output_drift_count + reports.memory_drift_epochs.len() as u32;
            recorded.reconfigurations = reports.failovers;
            recorded
                .reconfigurations
                .retain(|failover| WallTime::from(failover.completed_at) >= self.started_at);
        }
        Ok(Recording {
            started_at: self.started_at,
            ended_at,
            matches,
            measurements: self.measurements,
            faults: self.faults,
            blocked_intervals: self.blocked_intervals,
            unstaged_intervals: Vec::new(),
            problems: errors.iter().flatten().map(|error| format!("{error:#}")).collect(),
        })
    }
}
