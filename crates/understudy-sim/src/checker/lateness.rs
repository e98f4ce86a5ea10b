//! The check that the fault of one follower among four members delays no tick.

use understudy_protocol::records::MAX_MEMBER_COUNT;

use super::{Violation, check};
use crate::scenario::Fault;
use crate::time::{MILLISECOND, Time};
use crate::world::World;

/// The lateness that target T5 allows, beyond the delays of the network and of the steps.
const MAX_LATENESS: Time = 12 * MILLISECOND;

impl World {
    /// Notes that `fault` is about to hit `host`. Only the first fault of a run must be invisible,
    /// since the members may be incomplete or behind after it.
    pub fn observe_follower_fault(&mut self, fault: Fault, host: usize) {
        let is_first_fault = self.disturbances.ends_at.is_none();
        let affects_only_host = matches!(
            fault,
            Fault::Crash
                | Fault::Restart { .. }
                | Fault::Pause
                | Fault::StarveHost(_)
                | Fault::OverloadShard(_)
                | Fault::Network(..)
                | Fault::DropMessages
                | Fault::KillProcess
                | Fault::StopProcess
                | Fault::SpinProcess
                | Fault::StarveProcess
        );
        for match_index in 0..self.matches.len() {
            let (members, state) = (self.list_members(match_index), &mut self.matches[match_index]);
            let plan = &state.plan;
            let has_regular_ticks = plan.is_ticking
                && !plan.has_gateway
                && plan.padding_bytes == 0
                && (plan.slow_tick, plan.ticks_per_file) == (None, None)
                && (plan.exit_tick, plan.preemption_tick) == (None, None);
            state.history.has_only_follower_fault = is_first_fault
                && affects_only_host
                && has_regular_ticks
                && members.len() == MAX_MEMBER_COUNT
                && members[1..].iter().any(|slot| self.slots[*slot].host == host);
        }
    }

    /// Checks the time since the previous update of `player`, who has just received one.
    pub fn check_update_gap(&self, player: usize, gap: Time) -> Result<(), Violation> {
        let (state, cluster) =
            (&self.matches[self.players[player].match_index], &self.scenario.cluster);
        // A delay varies by its mean. Another verifier adds a round trip, and runs the steps that it lacks.
        let max_gap = state.plan.tick_interval
            + cluster.player_latency
            + 6 * cluster.latency
            + 8 * state.plan.step_duration
            + MAX_LATENESS;
        check!(
            !state.history.has_only_follower_fault
                || self.players[player].has_stopped_reading
                || gap <= max_gap,
            NoLateTick,
            "player {player} has waited {gap} ns for an update after the fault of one follower; \
             the limit is {max_gap} ns"
        );
        Ok(())
    }
}
