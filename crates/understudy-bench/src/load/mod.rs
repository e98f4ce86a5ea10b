//! Protected matches with their bots, on any cluster that the operator API reaches.

pub mod churn;
pub mod operations;
pub mod plan;
pub mod pool;
pub mod reports;
pub mod staging;
pub mod starter;
pub mod unprotected;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use understudy_operator::api::MatchInfo;
use understudy_protocol::time::WallTime;

use self::plan::{Access, LoadOptions, MatchPlan};
use self::reports::ReportCollector;
use self::starter::{API_CONCURRENCY, MatchStarter, StartedMatch};
use crate::bots::{Bots, Target};
use crate::clock::read_wall_time;
use crate::history::latency::Measurements;
use crate::recording::{FaultRecord, Recording};
use crate::testbed::child::ChildProcess;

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
    reports: ReportCollector,
    measurements: Measurements,
    started_at: WallTime,
}

impl Load {
    /// Starts the threads for the bots of `plans`, but no match.
    pub fn new(starter: MatchStarter, options: &LoadOptions, plans: &[MatchPlan]) -> Result<Self> {
        Ok(Self {
            bots: options.start_bot_threads(plans)?,
            starter,
            faults: Vec::new(),
            blocked_intervals: Vec::new(),
            proxy: None,
            reports: ReportCollector::default(),
            measurements: Measurements::default(),
            started_at: read_wall_time(),
        })
    }

    /// Starts the matches of `plans`, and returns once all bots play. Measurement begins then.
    pub async fn start_load(
        starter: MatchStarter,
        options: &LoadOptions,
        plans: &[MatchPlan],
    ) -> Result<Self> {
        let mut load = Self::new(starter, options, plans)?;
        let starts = stream::iter(plans).map(|plan| load.starter.start_match(plan));
        let matches = starts.buffered(API_CONCURRENCY).try_collect().await?;
        load.add_matches(matches, options.access).await?;
        load.bots.wait_until_joined().await?;
        load.begin_measurement().await?;
        Ok(load)
    }

    /// Makes bots join `matches`. With [`Access::Proxy`] they must be all matches of the load.
    pub async fn add_matches(
        &mut self,
        mut matches: Vec<StartedMatch>,
        access: Access,
    ) -> Result<()> {
        if access == Access::Proxy {
            let names: Vec<&str> =
                matches.iter().map(|started| started.plan.name.as_str()).collect();
            let (process, addresses) = self.starter.start_proxy(&names).await?;
            for (started, address) in matches.iter_mut().zip(addresses) {
                started.targets.fill(Target::Address(address));
            }
            self.proxy = Some(process);
        }
        for started in matches {
            self.add_match(started).await?;
        }
        Ok(())
    }

    /// Makes bots join `started`.
    pub async fn add_match(&mut self, started: StartedMatch) -> Result<()> {
        let StartedMatch { plan, epoch, members, targets } = started;
        self.reports.add_match(plan.name.clone(), epoch, members);
        self.bots.add_match(plan.name.clone(), plan.plan_bots(targets)).await
    }

    /// Counts one drift of the match in `info` as injected.
    pub fn expect_spare_drift(&mut self, info: &MatchInfo) {
        self.reports.expect_spare_drift(info);
    }

    /// Returns the number of matches that bots have joined or are joining.
    pub fn get_match_count(&self) -> usize {
        self.reports.get_match_count()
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

    /// Fetches the reports of those of `matches` that have a new epoch, or that the latest fault has hit.
    /// The arbiter keeps only the latest reports of a match, so a long run calls this after each fault.
    pub async fn collect_reports(&mut self, matches: &[MatchInfo]) -> Result<()> {
        let epochs: BTreeMap<&str, u64> =
            matches.iter().map(|info| (info.name.as_str(), info.epoch)).collect();
        let affected = self.faults.last().into_iter().flat_map(|fault| &fault.affected_matches);
        let affected_names: BTreeSet<&str> = affected.map(|it| it.name.as_str()).collect();
        self.reports
            .fetch_reports(self.starter.get_client(), |name, known_epoch| {
                epochs
                    .get(name)
                    .is_some_and(|&epoch| epoch > known_epoch || affected_names.contains(name))
            })
            .await
    }

    /// Ends the bots, and returns the observations. The matches keep running. An error in `outcome`,
    /// the result of the run, becomes a problem of the recording, so that the observations survive.
    pub async fn finish_load(mut self, outcome: Result<()>) -> Result<Recording> {
        self.take_measurements().await?;
        let ended_at = read_wall_time();
        let fetch_result = self.reports.fetch_reports(self.starter.get_client(), |_, _| true).await;
        let (mut recording, reports) = self.finish_bots(ended_at, outcome).await?;
        recording.problems.extend(fetch_result.err().map(|error| format!("{error:#}")));
        reports.annotate_recording(&mut recording);
        Ok(recording)
    }

    /// Ends the bots without a call to the cluster. Returns their observations, which end at
    /// `ended_at`, and the reports so far, which the recording lacks.
    pub async fn finish_bots(
        mut self,
        ended_at: WallTime,
        outcome: Result<()>,
    ) -> Result<(Recording, ReportCollector)> {
        self.take_measurements().await?;
        let recording = Recording {
            started_at: self.started_at,
            ended_at,
            matches: self.bots.finish_matches().await?,
            measurements: self.measurements,
            faults: self.faults,
            blocked_intervals: self.blocked_intervals,
            problems: outcome.err().iter().map(|error| format!("{error:#}")).collect(),
            ..Recording::default()
        };
        Ok((recording, self.reports))
    }
}
