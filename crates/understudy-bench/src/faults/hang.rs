//! Faults in which one part of a live host hangs, and another host then dies.

use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::Signal;
use tokio::time::sleep;

use super::Fault;
use super::replica::ReplicaProcess;
use crate::experiment::Experiment;
use crate::recording::FailureKind;
use crate::testbed::DiskContent;
use crate::testbed::network::{DropRule, Endpoint};

/// The longest time from the start of a hang to the death.
const MAX_LEAD_MILLISECONDS: u64 = 1500;

/// Returns the hosts of the primary and of the spare of a random match.
fn choose_hosts(experiment: &Experiment<'_>, fault: &mut Fault<'_>) -> Result<[usize; 2]> {
    let info = fault.random.choice(&experiment.matches).context("no match is running")?;
    let find_host = |name: &Option<String>| experiment.testbed.find_host(name.as_deref());
    Ok([find_host(&info.primary)?, find_host(&info.spare)?])
}

/// Lets the host `dying_index` die during `hang`, and waits until the matches are protected again.
async fn fail_host_during_hang(
    experiment: &mut Experiment<'_>,
    fault: &mut Fault<'_>,
    hang: String,
    dying_index: usize,
) -> Result<()> {
    experiment.record_fault(hang.clone(), Vec::new()).kind = Some(FailureKind::Hang);
    sleep(Duration::from_millis(fault.random.u64(..MAX_LEAD_MILLISECONDS))).await;
    experiment.matches = experiment.testbed.get_client().list_matches().await?;
    experiment.stop_hosts(&format!("{hang}, death"), &[dying_index])?;
    experiment.get_fault()?.kind = Some(FailureKind::Hang);
    experiment.testbed.wait_until_protected().await.map(drop)
}

/// Hangs the disk of the host of a spare, which then has to become a backup or be passed over.
pub async fn hang_disk(experiment: &mut Experiment<'_>, fault: &mut Fault<'_>) -> Result<()> {
    let [dying_index, hung_index] = choose_hosts(experiment, fault)?;
    let hang = experiment.testbed.get_disk(hung_index).hang_disk()?;
    let description = format!("disk of {} hung", experiment.testbed.list_hosts()[hung_index].name);
    fail_host_during_hang(experiment, fault, description, dying_index).await?;
    drop(hang);
    experiment.replace_hosts(&[dying_index], DiskContent::Empty).await
}

/// Drops the TCP packets to the peer port of a host, and describes that. Its heartbeats and logs pass.
fn drop_transfers(experiment: &Experiment<'_>, host_index: usize) -> Result<String> {
    let host = &experiment.testbed.list_hosts()[host_index];
    let destination = Endpoint::TcpPort(host_index, host.peer_address.port());
    let rule = DropRule { source: Endpoint::AllHosts, destination, loss_percent: 100 };
    experiment.testbed.get_network()?.set_rules(&[rule])?;
    Ok(format!("transfers to {} stalled", host.name))
}

pub async fn stall_transfers(experiment: &mut Experiment<'_>, fault: &mut Fault<'_>) -> Result<()> {
    let [dying_index, stalled_index] = choose_hosts(experiment, fault)?;
    let description = drop_transfers(experiment, stalled_index)?;
    fail_host_during_hang(experiment, fault, description, dying_index).await?;
    experiment.testbed.get_network()?.set_rules(&[])?;
    experiment.replace_hosts(&[dying_index], DiskContent::Empty).await
}

/// Leaves a match without a spare, and its backup with a first choice of host that takes no transfer.
pub async fn stall_target(experiment: &mut Experiment<'_>, fault: &mut Fault<'_>) -> Result<()> {
    let (info, spare) =
        ReplicaProcess::find_process(experiment, &mut fault.random, |info| &info.spare).await?;
    let dying_index = experiment.testbed.find_host(info.primary.as_deref())?;
    let hang = drop_transfers(experiment, experiment.testbed.find_host(info.spare.as_deref())?)?;
    spare.send_signal(Signal::KILL)?;
    experiment
        .stop_hosts(&format!("{hang}, dead spare of {}, death", info.name), &[dying_index])?;
    experiment.get_fault()?.kind = Some(FailureKind::Hang);
    experiment.testbed.wait_until_protected().await?;
    experiment.testbed.get_network()?.set_rules(&[])?;
    experiment.replace_hosts(&[dying_index], DiskContent::Empty).await
}
