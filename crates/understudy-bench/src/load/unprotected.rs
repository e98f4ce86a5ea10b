//! Matches that run as plain processes, the baseline of every comparison.

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::process::Command;
use understudy_protocol::time::WallTime;

use super::plan::{LoadOptions, MatchPlan};
use crate::bots::{Bots, Target};
use crate::clock::{read_wall_time, sleep_until_time};
use crate::history::latency::Measurements;
use crate::recording::Recording;
use crate::report::Report;
use crate::testbed::child::ChildProcess;

const JOIN_RETRY_DELAY: Duration = Duration::from_secs(2);

/// Starts the executable `arena` with each list of `arguments`, and returns the servers with their addresses.
pub async fn start_servers(
    arena: &Path,
    arguments: impl IntoIterator<Item = Vec<String>>,
) -> Result<Vec<(ChildProcess, SocketAddr)>> {
    let start_server = async |arguments: Vec<String>| {
        let mut command = Command::new(arena);
        let (server, address) =
            ChildProcess::start_server(command.args(arguments), "listening on ").await?;
        Ok((server, address.parse()?))
    };
    stream::iter(arguments).map(start_server).buffered(crate::count_cores()).try_collect().await
}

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
        let commands = plans.iter().map(|plan| plan.list_arguments(0));
        let (servers, addresses): (Vec<_>, Vec<_>) =
            start_servers(arena, commands).await?.into_iter().unzip();
        Ok(Self { servers, ..Self::join_servers(options, plans, addresses).await? })
    }

    /// Joins the server of each of `plans` at its entry of `addresses`, and returns once all bots play.
    pub async fn join_servers(
        options: &LoadOptions,
        plans: &[MatchPlan],
        addresses: impl IntoIterator<Item = SocketAddr>,
    ) -> Result<Self> {
        let mut bots = options.start_bot_threads(plans)?;
        for (plan, address) in plans.iter().zip(addresses) {
            let targets = std::iter::repeat(Target::Address(address));
            let mut bot_plans = plan.plan_bots(targets);
            bot_plans.iter_mut().for_each(|it| it.join_timeout = Some(JOIN_RETRY_DELAY));
            bots.add_match(plan.name.clone(), bot_plans).await?;
        }
        bots.wait_until_joined().await?;
        Ok(Self { bots, servers: Vec::new() })
    }

    /// Plays until `ended_at`, then ends the bots, and returns what they observed from now on.
    pub async fn record_load(mut self, ended_at: WallTime) -> Result<Recording> {
        let started_at = read_wall_time();
        self.bots.reset_timing().await?;
        sleep_until_time(ended_at).await;
        let measurements = self.bots.take_measurements().await?;
        let matches = self.bots.finish_matches().await?;
        Ok(Recording { started_at, ended_at, matches, measurements, ..Recording::default() })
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
