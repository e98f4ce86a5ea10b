//! Faults of the network.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::sleep;

use super::{Fault, FaultKind};
use crate::clock::read_wall_time;
use crate::experiment::Experiment;
use crate::load::plan::format_choice;
use crate::testbed::network::{DropRule, Endpoint};

/// To the others, an isolated host is a crashed one, so P5 applies.
pub async fn isolate_host(experiment: &mut Experiment<'_>, fault: &Fault<'_>) -> Result<()> {
    let others = [Endpoint::AllHosts, Endpoint::Players, Endpoint::Control];
    let rules =
        others.map(|other| DropRule::create_pair(Endpoint::Host(fault.host_index), other, 100));
    experiment.testbed.get_network()?.set_rules(rules.as_flattened())?;
    experiment.testbed.mark_host_down(fault.host_index);
    experiment.record_host_fault("isolation", &[fault.host_index]);
    experiment.await_recovery().await?;
    experiment.get_fault()?.stopped_until = Some(read_wall_time());
    experiment.testbed.get_network()?.set_rules(&[])?;
    experiment.testbed.restart_hosts().await
}

/// Drops some traffic of a host for up to 5 s.
pub async fn drop_packets(experiment: &mut Experiment<'_>, fault: &mut Fault<'_>) -> Result<()> {
    let mut host_indexes = vec![fault.host_index];
    let host = Endpoint::Host(fault.host_index);
    let rules = match fault.kind {
        FaultKind::PairPartition => {
            let info = fault.random.choice(&experiment.matches).context("no match is running")?;
            let [primary, backup] = [&info.primary, &info.backup]
                .map(|name| experiment.testbed.find_host(name.as_deref()));
            host_indexes = vec![primary?, backup?];
            DropRule::create_pair(
                Endpoint::Host(host_indexes[0]),
                Endpoint::Host(host_indexes[1]),
                100,
            )
            .to_vec()
        }
        FaultKind::OneWayPartition => {
            vec![DropRule::create_pair(host, Endpoint::AllHosts, 100)[fault.random.usize(..2)]]
        }
        FaultKind::PlayerPartition => DropRule::create_pair(host, Endpoint::Players, 100).to_vec(),
        FaultKind::ArbiterPartition => DropRule::create_pair(host, Endpoint::Control, 100).to_vec(),
        FaultKind::PacketLoss => {
            DropRule::create_pair(host, Endpoint::AllHosts, fault.random.u32(1..=30)).to_vec()
        }
        _ => DropRule::create_pair(host, Endpoint::AllHosts, 100).to_vec(),
    };
    experiment.testbed.get_network()?.set_rules(&rules)?;
    experiment.record_host_fault(&format_choice(&fault.kind), &host_indexes);
    sleep(Duration::from_millis(fault.random.u64(100..5000))).await;

    let healed_at = read_wall_time();
    experiment.testbed.get_network()?.set_rules(&[])?;

    // Matches play on without the arbiter and through loss. In a partition they may pause.
    if !matches!(fault.kind, FaultKind::ArbiterPartition | FaultKind::PacketLoss) {
        experiment.record_blocked_interval()?;
    }
    if fault.kind == FaultKind::PacketLoss {
        experiment.get_fault()?.lossy_host =
            Some(experiment.testbed.list_hosts()[fault.host_index].name.clone());
    }
    if matches!(fault.kind, FaultKind::PeerPartition | FaultKind::OneWayPartition) {
        experiment.get_fault()?.stopped_until = Some(healed_at);
    }
    experiment.await_recovery().await
}
