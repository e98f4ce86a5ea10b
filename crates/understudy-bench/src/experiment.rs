//! A testbed under load, and the bookkeeping of the faults that are injected into it.

use std::time::Duration;

use anyhow::{Context, Result};
use arena::profile::TICK_INTERVAL;
use rustix::process::Signal;
use tokio::time::sleep;
use understudy_operator::api::MatchInfo;
use understudy_protocol::ids::Epoch;

use crate::clock::{NEVER, read_wall_time};
use crate::load::Load;
use crate::load::plan::{LoadOptions, MatchPlan};
use crate::load::starter::MatchStarter;
use crate::recording::{AffectedMatch, FailureKind, FaultRecord, MemberLoss};
use crate::testbed::{DiskContent, Testbed, list_member_hosts};

/// The time after a fault in which the operator API is left alone, so that polling does not
/// lengthen the freeze.
const QUIET_PERIOD: Duration = Duration::from_millis(600);
/// The freeze of a fault begins with the last update before it. The preceding window ends this much
/// earlier, so that it does not contain that freeze.
const WINDOW_SEPARATION: Duration = TICK_INTERVAL.saturating_mul(2);

/// A testbed under load.
pub struct Experiment<'a> {
    /// The cluster.
    pub testbed: &'a mut Testbed,
    /// The matches and their bots.
    pub load: Load,
    /// The running matches when the cluster was last seen settled.
    pub matches: Vec<MatchInfo>,
    /// Whether the wall clocks of the matches have once failed to catch up with that of the machine.
    pub has_lagging_clocks: bool,
}

impl<'a> Experiment<'a> {
    /// Starts the matches of `plans`, and returns once they are staged and played.
    pub async fn start_experiment(
        testbed: &'a mut Testbed,
        options: &LoadOptions,
        plans: &[MatchPlan],
    ) -> Result<Self> {
        let load =
            Load::start_load(MatchStarter::connect_testbed(testbed)?, options, plans).await?;
        let mut experiment = Self { testbed, load, matches: Vec::new(), has_lagging_clocks: false };
        experiment.refresh_matches().await?;
        experiment.load.begin_measurement().await?;
        Ok(experiment)
    }

    /// Waits until the cluster is settled, and updates [`Experiment::matches`].
    pub async fn refresh_matches(&mut self) -> Result<()> {
        self.matches = self.testbed.wait_until_settled().await?;
        Ok(())
    }

    /// Returns the played matches that have a member on one of `host_indexes`.
    pub fn list_affected_matches(&self, host_indexes: &[usize]) -> Vec<AffectedMatch> {
        let hosts = self.testbed.list_hosts();
        let is_failed =
            |name: &String| host_indexes.iter().any(|&index| hosts[index].name == *name);
        let describe_match = |info: &MatchInfo| {
            let members = list_member_hosts(info);
            let loss = MemberLoss {
                member_count: members.len(),
                lost_count: members.into_iter().filter(|name| is_failed(name)).count(),
                has_lost_primary: info.primary.iter().any(is_failed),
            };
            AffectedMatch { name: info.name.clone(), epoch: Epoch(info.epoch), loss: Some(loss) }
        };
        let matches = self.matches.iter().filter(|info| info.pool.is_none());
        let affected = matches.filter(|info| list_member_hosts(info).into_iter().any(is_failed));
        affected.map(describe_match).collect()
    }

    /// Records a fault that has just taken effect, and closes the window of the preceding one.
    pub fn record_fault(
        &mut self,
        description: String,
        affected_matches: Vec<AffectedMatch>,
    ) -> &mut FaultRecord {
        let started_at = read_wall_time();
        if let Some(previous) = self.load.faults.last_mut() {
            let max_length = (started_at - previous.started_at).saturating_sub(WINDOW_SEPARATION);
            previous.ended_at = previous.ended_at.min(previous.started_at + max_length);
        }
        self.load.faults.push_mut(FaultRecord {
            description,
            started_at,
            ended_at: NEVER,
            affected_matches,
            ..FaultRecord::default()
        })
    }

    /// Records a fault of `host_indexes` that has just taken effect.
    pub fn record_host_fault(&mut self, event: &str, host_indexes: &[usize]) -> &mut FaultRecord {
        let names: Vec<&str> = host_indexes
            .iter()
            .map(|&index| self.testbed.list_hosts()[index].name.as_str())
            .collect();
        self.record_fault(
            format!("{event}: {}", names.join(" ")),
            self.list_affected_matches(host_indexes),
        )
    }

    /// Returns the record of the latest fault.
    pub fn get_fault(&mut self) -> Result<&mut FaultRecord> {
        self.load.faults.last_mut().context("no fault has been injected")
    }

    /// Stops the hosts `host_indexes` silently and for good.
    pub fn stop_hosts(&mut self, event: &str, host_indexes: &[usize]) -> Result<()> {
        host_indexes.iter().try_for_each(|&index| self.testbed.stop_host(index))?;
        self.record_host_fault(event, host_indexes).stopped_until = Some(NEVER);
        Ok(())
    }

    /// Stops a host for `duration`, then continues it.
    pub async fn pause_host(&mut self, host_index: usize, duration: Duration) -> Result<()> {
        self.testbed.signal_host(host_index, Signal::STOP)?;
        self.record_host_fault(&format!("pause of {} ms", duration.as_millis()), &[host_index])
            .kind = Some(FailureKind::Pause);
        sleep(duration).await;
        self.get_fault()?.stopped_until = Some(read_wall_time());
        self.testbed.signal_host(host_index, Signal::CONT)
    }

    /// Records that the conditions of P5 may not have held from the latest fault until now.
    pub fn record_blocked_interval(&mut self) -> Result<()> {
        let started_at = self.get_fault()?.started_at;
        self.load.blocked_intervals.push((started_at, read_wall_time()));
        Ok(())
    }

    /// Waits until all matches have their copies again after the latest fault, and closes its window.
    pub async fn await_recovery(&mut self) -> Result<()> {
        sleep(QUIET_PERIOD).await;
        let incomplete_count;
        (self.matches, incomplete_count) = self.testbed.wait_until_complete().await?;
        let fault = self.get_fault()?;
        fault.ended_at = read_wall_time();
        let returned_at = fault.stopped_until.filter(|_| fault.kind == Some(FailureKind::Pause));
        fault.restaging_time = Some(match incomplete_count {
            0 => fault.ended_at - returned_at.unwrap_or(fault.started_at),
            _ => Duration::MAX,
        });
        self.load.collect_reports(&self.matches).await
    }

    /// Waits for the recovery from the loss of `host_indexes`, then kills and restarts them.
    pub async fn replace_hosts(
        &mut self,
        host_indexes: &[usize],
        content: DiskContent,
    ) -> Result<()> {
        self.await_recovery().await?;
        self.restart_hosts(host_indexes, content).await
    }

    /// Kills the hosts `host_indexes`, and starts them with `content` on their disks.
    pub async fn restart_hosts(
        &mut self,
        host_indexes: &[usize],
        content: DiskContent,
    ) -> Result<()> {
        host_indexes.iter().try_for_each(|&index| self.testbed.kill_host(index, content))?;
        self.testbed.restart_hosts().await
    }

    /// Lets the hosts `host_indexes` die silently and come back with `content` on their disks.
    pub async fn fail_hosts(&mut self, host_indexes: &[usize], content: DiskContent) -> Result<()> {
        self.refresh_matches().await?;
        self.stop_hosts("silent death", host_indexes)?;
        self.replace_hosts(host_indexes, content).await
    }
}
