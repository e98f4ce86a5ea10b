//! Faults of whole hosts and of etcd.

use std::time::Duration;

use anyhow::Result;
use rustix::process::{Signal, kill_process};
use tokio::time::{Instant, sleep};

use super::{Fault, FaultKind};

use crate::experiment::Experiment;
use crate::load::plan::format_choice;
use crate::testbed::DiskContent;
use crate::testbed::cpu_load::CpuLoad;

const STORM_PAUSE: Duration = Duration::from_secs(2);

pub async fn fail_two_hosts(experiment: &mut Experiment<'_>, fault: &mut Fault<'_>) -> Result<()> {
    let affected_matches = experiment.list_affected_matches(&[fault.host_index]);
    experiment.stop_hosts("first death", &[fault.host_index])?;
    experiment.matches = experiment.testbed.wait_until_protected().await?;
    // A match that loses its new primary too is left with a host that its players may not know.
    let moved_match = experiment
        .matches
        .iter()
        .find(|info| affected_matches.iter().any(|affected| affected.name == info.name));
    let second_index = match moved_match {
        Some(info) => experiment.testbed.find_host(info.primary.as_deref())?,
        None => choose_other_host(experiment, fault),
    };
    experiment.stop_hosts("second death", &[second_index])?;
    experiment.replace_hosts(&[fault.host_index, second_index], DiskContent::Empty).await
}

pub async fn kill_agent(experiment: &mut Experiment<'_>, fault: &Fault<'_>) -> Result<()> {
    kill_process(experiment.testbed.get_agent_id(fault.host_index)?, Signal::KILL)?;
    experiment.testbed.mark_host_down(fault.host_index);
    experiment.record_host_fault("agent killed", &[fault.host_index]);
    experiment.await_recovery().await?;
    experiment.testbed.restart_hosts().await
}

pub async fn pause_host_once(experiment: &mut Experiment<'_>, fault: &mut Fault<'_>) -> Result<()> {
    // Log-uniform, so that pauses near the failure timeout are common.
    let duration = Duration::from_millis(20).mul_f64(125f64.powf(fault.random.f64()));
    experiment.pause_host(fault.host_index, duration).await?;
    experiment.await_recovery().await
}

pub async fn pause_hosts_repeatedly(
    experiment: &mut Experiment<'_>,
    fault: &mut Fault<'_>,
) -> Result<()> {
    let deadline = Instant::now() + fault.duration;
    while Instant::now() < deadline {
        // The storm does not wait for the cluster to settle.
        experiment.matches = experiment.testbed.get_client().list_matches().await?;
        let host_index = fault.random.usize(..experiment.testbed.list_hosts().len());
        experiment.pause_host(host_index, STORM_PAUSE).await?;
        sleep(Duration::from_millis(fault.random.u64(..2000))).await;
    }
    experiment.await_recovery().await
}

pub async fn saturate_cpu(experiment: &mut Experiment<'_>, fault: &Fault<'_>) -> Result<()> {
    experiment.record_fault("CPU saturated".into(), Vec::new());
    let cpu_load = CpuLoad::start_threads(2 * crate::count_cores(), 100);
    sleep(fault.duration).await;
    drop(cpu_load);
    experiment.record_blocked_interval()?;
    experiment.await_recovery().await
}

pub async fn fail_host_with_full_disk(
    experiment: &mut Experiment<'_>,
    fault: &mut Fault<'_>,
) -> Result<()> {
    let full_index = choose_other_host(experiment, fault);
    let filler = experiment.testbed.get_disk(full_index).fill_disk()?;
    experiment.refresh_matches().await?;
    let event = format!("death, {} full", experiment.testbed.list_hosts()[full_index].name);
    experiment.stop_hosts(&event, &[fault.host_index])?;
    experiment.testbed.wait_until_protected().await?;
    drop(filler);
    experiment.replace_hosts(&[fault.host_index], DiskContent::Empty).await
}

/// Lets the hosts `host_indexes` and the etcd leader die silently at once, and replaces them.
pub async fn fail_with_etcd_leader(
    experiment: &mut Experiment<'_>,
    host_indexes: &[usize],
) -> Result<()> {
    let leader_index = experiment.testbed.get_etcd()?.find_leader().await?;
    experiment.refresh_matches().await?;
    experiment.testbed.get_etcd()?.stop_member(leader_index)?;
    experiment.stop_hosts("death with etcd leader", host_indexes)?;
    experiment.await_recovery().await?;
    experiment.testbed.get_etcd()?.restart_member(leader_index)?;
    experiment.restart_hosts(host_indexes, DiskContent::Empty).await
}

pub async fn stop_etcd(experiment: &mut Experiment<'_>, fault: &mut Fault<'_>) -> Result<()> {
    let has_takeover = fault.kind == FaultKind::EtcdOutageTakeover;
    let host_indexes = if has_takeover { &[fault.host_index][..] } else { &[] };
    experiment.testbed.stop_etcd()?;
    let takeover_delay = fault.duration.mul_f64(fault.random.f64().powi(3) / 2.0);
    if has_takeover {
        sleep(takeover_delay).await;
    }
    experiment.stop_hosts(&format_choice(&fault.kind), host_indexes)?;
    sleep(fault.duration).await;

    experiment.testbed.continue_etcd().await?;
    if has_takeover {
        experiment.record_blocked_interval()?;
    }
    experiment.replace_hosts(host_indexes, DiskContent::Empty).await
}

fn choose_other_host(experiment: &Experiment<'_>, fault: &mut Fault<'_>) -> usize {
    let host_count = experiment.testbed.list_hosts().len();
    (fault.host_index + fault.random.usize(1..host_count)) % host_count
}
