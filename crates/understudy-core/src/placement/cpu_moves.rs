//! What CPU means for rebalancing: which moves relieve a saturated host, and which moves it forbids.
//!
//! A change of roles takes the traffic of a primary off this host. A copy also takes its process.

use std::time::Duration;

use understudy_protocol::records::{MILLICORES_PER_CORE, convert_to_cores};

use super::cpu::{CpuCost, SATURATION_THRESHOLD};
use super::host::Host;
use super::rebalance::Move;

/// Relief lowers a host to this utilization, and may raise others to it.
const RELIEF_UTILIZATION: f64 = SATURATION_THRESHOLD - 0.05;

/// In a cell without such room, as after the loss of a rack, relief may raise others to this much below
/// the relieved host, up to `MAX_TARGET_UTILIZATION`.
const MIN_UTILIZATION_DIFFERENCE: f64 = 0.1;
const MAX_TARGET_UTILIZATION: f64 = 0.95;

/// A process below this fraction of the mean of a saturated host is not worth a move.
const MIN_RELATIVE_COST: f64 = 0.5;

/// The time over which a host sheds its excess. Its measurements show a move within that time.
const RELIEF_DURATION: Duration = Duration::from_secs(2);

/// What one move does for a saturated host.
#[derive(Debug, Clone, Copy)]
pub(super) struct Relief {
    /// The CPU that the move takes off that host, now or after a copy.
    pub millicores: f64,
    /// The CPU that the host should shed in all.
    excess_millicores: f64,
    /// The utilization of that host or shard.
    utilization: f64,
}

impl Relief {
    /// Returns the time until the next relief by this host.
    pub(super) fn get_duration(self) -> Duration {
        RELIEF_DURATION.mul_f64((self.millicores / self.excess_millicores).min(1.0))
    }
}

/// CPU that a move passes from one host to another. `cost` may be zero if only a role moves.
pub(super) struct CpuShift<'a> {
    source: &'a Host,
    pub target: &'a Host,
    pub cost: CpuCost,
}

/// Returns what it does for `host` to shed a process of `millicores`.
fn find_host_relief(host: &Host, millicores: f64) -> Option<Relief> {
    let load = host.get_reported_load().cpu;
    let utilization = load.get_host_utilization();
    let mean_millicores = CpuCost::compute_mean([load].into_iter()).process_millicores;
    (utilization >= SATURATION_THRESHOLD && millicores > MIN_RELATIVE_COST * mean_millicores).then(
        || Relief {
            millicores,
            excess_millicores: (utilization - RELIEF_UTILIZATION)
                * f64::from(load.capacity_millicores),
            utilization,
        },
    )
}

impl<'a> Move<'a> {
    pub(super) fn list_cpu_shifts(&self) -> impl Iterator<Item = CpuShift<'a>> + use<'a> {
        let CpuCost { process_millicores, shard_millicores } = self.member.cpu.cost;
        let traffic = CpuShift {
            source: self.local,
            target: self.peer,
            cost: CpuCost { shard_millicores, ..CpuCost::default() },
        };
        let process_cost = CpuCost { process_millicores, ..CpuCost::default() };
        let cost = if self.moves_process() { process_cost } else { CpuCost::default() };
        let process = CpuShift { source: self.local, target: self.target, cost };
        self.member.is_primary().then_some(traffic).into_iter().chain([process])
    }

    fn moves_process(&self) -> bool {
        !self.member.member_agents.contains(&self.target.get_agent())
    }

    /// Returns whether a move that evens out counts leaves the CPU no less even. A host with few matches
    /// may have heavy ones, or may have just been relieved of the others.
    pub(super) fn keeps_cpu_balance(&self) -> bool {
        self.list_cpu_shifts().all(|CpuShift { source, target, cost }| {
            let utilization = target.predict_cpu_utilization(cost);
            let is_less_busy = utilization.get_level() <= source.get_cpu_utilization().get_level();
            if target.lacks_cpu() || utilization.is_saturated() {
                source.lacks_cpu() && is_less_busy
            } else {
                cost == CpuCost::default() || is_less_busy
            }
        })
    }

    /// Returns what the move does for a saturated host, if the hosts that gain load have room for it.
    pub(super) fn find_relief(&self) -> Option<Relief> {
        let millicores = self.list_cpu_shifts().map(|shift| shift.cost.get_total()).sum();
        let relief = (self.find_shard_relief().filter(|_| self.is_role_change()))
            .or_else(|| find_host_relief(self.local, millicores));
        relief.filter(|relief| {
            let max_utilization = (relief.utilization - MIN_UTILIZATION_DIFFERENCE)
                .clamp(RELIEF_UTILIZATION, MAX_TARGET_UTILIZATION);
            self.list_cpu_shifts().all(|CpuShift { target, cost, .. }| {
                target.predict_cpu_utilization(cost).get_peak() <= max_utilization
            })
        })
    }

    fn find_shard_relief(&self) -> Option<Relief> {
        let utilization = convert_to_cores(self.member.cpu.whole_shard_millicores);
        (self.member.is_primary() && utilization >= SATURATION_THRESHOLD).then(|| Relief {
            millicores: self.member.cpu.cost.shard_millicores,
            excess_millicores: (utilization - RELIEF_UTILIZATION) * f64::from(MILLICORES_PER_CORE),
            utilization,
        })
    }
}
