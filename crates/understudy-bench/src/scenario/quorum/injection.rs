//! The faults of hosts, of their links and of etcd.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use fastrand::Rng;
use rustix::process::Signal;
use tokio::time::sleep;

use super::{DEFAULT_ZONE_COUNT, PARTNER_INDEX, QuorumArguments, QuorumFault, VICTIM_INDEX};
use crate::clock::read_wall_time;
use crate::experiment::Experiment;
use crate::history::RECOVERY_LIMIT;
use crate::load::plan::format_choice;
use crate::recording::FailureKind;
use crate::scenario::condition::stall_host;
use crate::testbed::Testbed;
use crate::testbed::cpu_load::start_busy_loop;
use crate::testbed::network::{DropRule, Endpoint};

const DEFAULT_PAUSE: Duration = Duration::from_secs(2);
const DEFAULT_STALL: Duration = Duration::from_millis(20);
/// How long the survivor loses packets before the primary dies. A longer time would let it be replaced.
const LOSS_LEAD_TIME: Duration = Duration::from_millis(100);

/// Returns the hosts that die in round `round_index`.
fn list_dying_hosts(testbed: &Testbed, fault: QuorumFault, round_index: usize) -> Vec<usize> {
    let hosts = testbed.list_hosts();
    let rack_count = hosts.iter().map(|host| &host.rack).collect::<BTreeSet<_>>().len();
    // Host `i` is in rack `i % rack_count`, and rack `j` in zone `j % zone_count`.
    let select_racks = |is_selected: &dyn Fn(usize) -> bool| {
        (0..hosts.len()).filter(|index| is_selected(index % rack_count)).collect()
    };
    match fault {
        QuorumFault::TwoHosts => vec![VICTIM_INDEX, PARTNER_INDEX],
        QuorumFault::TwoRacks => select_racks(&|rack| (rack + round_index) % rack_count < 2),
        QuorumFault::Zone => {
            let zones: BTreeSet<_> = hosts.iter().flat_map(|host| &host.zone).collect();
            let zone_count = if zones.is_empty() { DEFAULT_ZONE_COUNT } else { zones.len() };
            select_racks(&|rack| rack % zone_count == round_index % zone_count)
        }
        QuorumFault::LossySurvivor => vec![PARTNER_INDEX],
        _ => vec![VICTIM_INDEX],
    }
}

fn has_deaths(fault: QuorumFault) -> bool {
    use QuorumFault::*;
    matches!(
        fault,
        TwoHosts | TwoRacks | Zone | FollowerDeath | FollowerDeathWithoutEtcd | LossySurvivor
    )
}

fn get_failure_kind(fault: QuorumFault) -> FailureKind {
    use QuorumFault::*;
    match fault {
        TwoHosts => FailureKind::TwoHosts,
        TwoRacks => FailureKind::TwoRacks,
        Zone => FailureKind::Zone,
        FollowerPause => FailureKind::Pause,
        FollowerDeath
        | FollowerStalls
        | FollowerLoss
        | FollowerStarvation
        | FollowerDeathWithoutEtcd => FailureKind::Follower,
        LossySurvivor | PrimaryLoss | PrimaryStarvation => FailureKind::SlowHost,
        DamagedMemory => FailureKind::Damage,
    }
}

/// Injects the fault, and returns when its duration is over. Dead hosts stay dead.
pub(super) async fn inject_fault(
    experiment: &mut Experiment<'_>,
    arguments: &QuorumArguments,
    round_index: usize,
) -> Result<()> {
    use QuorumFault::*;
    let (fault, duration) = (arguments.fault, arguments.get_duration());
    let (event, kind) = (format_choice(&fault), Some(get_failure_kind(fault)));
    eprintln!("Injecting {event}");
    if arguments.needs_isolation() {
        let rules = [Endpoint::AllHosts, Endpoint::Players, Endpoint::Control].map(|other| {
            DropRule::create_pair(Endpoint::Host(VICTIM_INDEX), other, arguments.loss_percent)
        });
        experiment.testbed.get_network()?.set_rules(rules.as_flattened())?;
    }
    match fault {
        LossySurvivor => sleep(LOSS_LEAD_TIME).await,
        FollowerDeathWithoutEtcd => experiment.testbed.stop_etcd()?,
        _ => {}
    }
    if has_deaths(fault) {
        experiment.stop_hosts(&event, &list_dying_hosts(experiment.testbed, fault, round_index))?;
        experiment.get_fault()?.kind = kind;
    } else {
        experiment.record_host_fault(&event, &[VICTIM_INDEX]).kind = kind;
    }
    match fault {
        FollowerPause => {
            experiment.testbed.signal_host(VICTIM_INDEX, Signal::STOP)?;
            sleep(arguments.stall_duration.unwrap_or(DEFAULT_PAUSE)).await;
            experiment.get_fault()?.stopped_until = Some(read_wall_time());
            experiment.testbed.signal_host(VICTIM_INDEX, Signal::CONT)?;
        }
        FollowerStalls => {
            let length = arguments.stall_duration.unwrap_or(DEFAULT_STALL);
            let mut random = Rng::with_seed(arguments.load.seed ^ round_index as u64);
            let deadline = Instant::now() + duration;
            stall_host(experiment.testbed, VICTIM_INDEX, length, deadline, &mut random).await?;
        }
        FollowerStarvation | PrimaryStarvation => {
            let core = experiment.testbed.confine_host(VICTIM_INDEX)?;
            let loops = (0..arguments.busy_loop_count).map(|_| start_busy_loop(core));
            let _processes = loops.collect::<Result<Vec<_>>>()?;
            sleep(duration).await;
        }
        _ => sleep(duration).await,
    }
    if arguments.needs_isolation() {
        experiment.testbed.get_network()?.set_rules(&[])?;
    }
    if fault == FollowerDeathWithoutEtcd {
        experiment.testbed.continue_etcd().await?;
        experiment.record_blocked_interval()?;
    }
    Ok(())
}

/// Gives the matches the time of P5 to resume, and the time to get all their copies back after a death or
/// a pause. Then it closes the window of the fault.
pub(super) async fn observe_recovery(
    experiment: &mut Experiment<'_>,
    fault: QuorumFault,
) -> Result<()> {
    let deadline = tokio::time::Instant::now() + RECOVERY_LIMIT;
    if (has_deaths(fault) || fault == QuorumFault::FollowerPause)
        && let Err(error) = experiment.await_recovery().await
    {
        // The players show whether a match is lost.
        eprintln!("Not all copies are back: {error:#}");
        experiment.get_fault()?.restaging_time = Some(Duration::MAX);
    }
    tokio::time::sleep_until(deadline).await;
    experiment.get_fault()?.ended_at = read_wall_time();
    Ok(())
}
