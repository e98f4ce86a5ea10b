//! Short forms for the faults of a scenario. Times are milliseconds.

use understudy_core::detector::DEFAULT_FAILURE_TIMEOUT;
use understudy_sim::scenario::{
    Direction, Fault, Impairment, PlannedFault, Remote, Stage, Target, Trigger,
};
use understudy_sim::time::MILLISECOND;

/// The time of the first fault, at which the match has three members and its players have joined.
pub const START: u64 = 500;

/// A time at which the match has four members.
pub const SETTLED_TIME: u64 = 2_010;

/// The failure timeout of the scenarios.
pub const FAILURE_TIMEOUT: u64 = DEFAULT_FAILURE_TIMEOUT.as_millis() as u64;

pub const ISOLATION: Fault = Fault::Network(Remote::All, Direction::Both, Impairment::PARTITION);

/// Separates the target from the backup.
pub const PAIR_PARTITION: Fault =
    Fault::Network(Remote::Host(Target::Backup), Direction::Both, Impairment::PARTITION);

pub fn plan_fault(time: u64, target: Target, fault: Fault, duration: u64) -> PlannedFault {
    let (trigger, duration) = (Trigger::At(time * MILLISECOND), duration * MILLISECOND);
    PlannedFault { trigger, match_index: 0, target, fault, duration }
}

/// Plans a fault for the moment at which a reconfiguration reaches `stage` after `START`.
pub fn aim_fault(stage: Stage, target: Target, fault: Fault, duration: u64) -> PlannedFault {
    let trigger = Trigger::Stage { stage, not_before: START * MILLISECOND, delay: 0 };
    PlannedFault { trigger, ..plan_fault(0, target, fault, duration) }
}
