//! Matches that run as plain processes, the baseline of every comparison.

use std::path::Path;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::process::Command;

use super::plan::{LoadOptions, MatchPlan};
use crate::bots::{Bots, Target};
use crate::history::latency::Measurements;
use crate::report::Report;
use crate::testbed::child::ChildProcess;

/// Unprotected matches with their bots. Dropping it kills the servers.
pub struct UnprotectedLoad {
    /// The bots.
    pub bots: Bots,
    /// The servers.
    pub servers: Vec<ChildProcess>,
}

impl UnprotectedLoad {
    /// Starts the executable `arena` for each of `plans`, and returns once all bots play.
    pub async fn start_load(
        arena: &Path,
        options: &LoadOptions,
        plans: &[MatchPlan],
    ) -> Result<Self> {
        let mut load = Self { bots: options.start_bot_threads(plans)?, servers: Vec::new() };
        let start_server = async |plan: &MatchPlan| {
            ChildProcess::start_server(
                Command::new(arena).args(plan.list_arguments(0)),
                "listening on ",
            )
            .await
        };
        let started: Vec<_> = stream::iter(plans)
            .map(start_server)
            .buffered(crate::count_cores())
            .try_collect()
            .await?;
        for (plan, (server, address)) in plans.iter().zip(started) {
            load.servers.push(server);
            let targets = std::iter::repeat(Target::Address(address.parse()?));
            load.bots.add_match(plan.name.clone(), plan.plan_bots(targets)).await?;
        }
        load.bots.wait_until_joined().await?;
        Ok(load)
    }

    /// Ends the bots, and returns the latencies that were not taken yet. The game skips ticks and
    /// the kernel drops packets when the machine is overloaded, which makes the baseline invalid.
    pub async fn finish_load(mut self, report: &mut Report) -> Result<Measurements> {
        let measurements = self.bots.take_measurements().await?;
        let recordings = self.bots.finish_matches().await?;
        if let Some(violation) =
            recordings.iter().find_map(|recorded| recorded.violations.examples.first())
        {
            report.notes.push(format!(
                "the machine was too busy for the unprotected baseline: {violation}"
            ));
        }
        Ok(measurements)
    }
}
