//! The checks that run periodically: P5, and recovery once the faults stop.

use understudy_core::replica::Role;
use understudy_protocol::log::Record;

use super::members::get_seal_quorum_size;
use super::{Property, Violation, check};
use crate::slot::Slot;
use crate::time::{SECOND, Time};
use crate::world::World;

/// The promise P5.
const RESUMPTION_LIMIT: Time = 3 * SECOND;

/// The longest time for which members that differ wait for an absent spare.
const VOTE_LIMIT: Time = 15 * SECOND;

impl World {
    /// Notes the progress of the replica in `slot`, which has just advanced.
    pub fn observe_replica(&mut self, slot: usize) {
        self.observe_spares(slot);
        self.observe_spare_host(slot);
        let slot = &self.slots[slot];
        let (replica, state) = (slot.get_replica(), &mut self.matches[slot.match_index]);
        let history = &mut state.history;
        if replica.get_role() == Role::Primary
            && replica.get_committed_step() > history.committed_step
        {
            (history.committed_step, history.committed_at) =
                (replica.get_committed_step(), self.now);
            history.vote_delayed_at = None;
        }
    }

    /// Notes the clock sample of an `encoded_record` that the replica in `slot` gives its process.
    pub fn observe_record(&mut self, slot: usize, encoded_record: &[u8]) {
        let slot = &self.slots[slot];
        if slot.get_replica().get_role() != Role::Primary {
            return;
        }
        let record = Record::decode_bytes(encoded_record).expect("the core submits valid records");
        let (history, time) = (&mut self.matches[slot.match_index].history, record.header.time);
        let (started_at, start_time) = *history.clock_origin.get_or_insert((self.now, time));
        let lag = (self.now - started_at).saturating_sub(time.0 - start_time.0);
        history.clock_lag = history.clock_lag.max(lag);
    }

    pub(super) fn is_host_usable(&self, host: usize) -> bool {
        let agent = self.hosts[host].agent.as_ref();
        agent.is_some_and(|agent| agent.is_running(self.now) && agent.isolated_until <= self.now)
    }

    fn has_primary_crashed(&self, match_index: usize) -> bool {
        self.arbiter.get_record(match_index).is_some_and(|record| {
            let primary = &self.slots[self.find_members(record)[0]];
            primary.history.is_destroyed || self.hosts[primary.host].agent.is_none()
        })
    }

    /// Returns whether a seal quorum runs, and can reach the arbiter and a second copy or a host with room.
    fn is_resumption_promised(&self, match_index: usize) -> bool {
        let Some(record) = self.arbiter.get_record(match_index) else { return false };
        let members: Vec<_> = self.find_members(record).iter().map(|it| &self.slots[*it]).collect();
        let has_other_host = |own_host| {
            let accepts_transfers =
                |host: usize| self.hosts[host].transfers_stalled_until <= self.now;
            accepts_transfers(own_host)
                && (0..self.hosts.len()).any(|host| {
                    host != own_host
                        && self.is_host_usable(host)
                        && accepts_transfers(host)
                        && !self.has_impaired_path(&[own_host, host])
                })
        };
        // The primary comes first: while it runs, it is the one that replaces the other member.
        let survivors: Vec<&Slot> = (members.iter().copied())
            .filter(|slot| {
                !slot.history.is_destroyed
                    && slot.process.stopped_until <= self.now
                    && self.is_host_usable(slot.host)
            })
            .collect();
        // A pair replaces a member that runs, for drift or a preemption, with a new copy.
        let needs_copy = survivors.len() == 1 || members.len() == 2;
        let state = &self.matches[match_index];
        let history = &state.history;
        record.end.is_none()
            && self.arbiter.read_only_until.max(state.drifts_until) <= self.now
            && !self.arbiter.data_loss.is_awaiting_operator(self.now, match_index)
            && !self.has_impaired_path(&self.list_used_hosts(match_index))
            && history.slow_until.max(history.lag_tolerated_until) <= self.now
            && members.iter().all(|slot| slot.process.program.exit_status.is_none())
            && survivors.len() >= get_seal_quorum_size(members.len())
            && (!needs_copy
                || has_other_host(survivors[0].host)
                || self.has_usable_spare(survivors[0], &members))
    }

    /// Checks P5 and P6 for a match. A late resumption after two failures violates the latter.
    pub fn check_liveness(&mut self, match_index: usize) -> Result<(), Violation> {
        self.observe_listed_members(match_index);
        self.check_survival(match_index)?;
        self.check_resumption(match_index).map_err(|violation| {
            match self.count_covered_failures(match_index) {
                Some(2) => Violation { property: Property::P6, ..violation },
                _ => violation,
            }
        })
    }

    /// The 3 s count from the latest fault that has touched the match.
    fn check_resumption(&mut self, match_index: usize) -> Result<(), Violation> {
        if self.has_primary_crashed(match_index) {
            self.matches[match_index].history.lag_tolerated_until = 0;
        }
        let (is_promised, is_vote_delayed) =
            (self.is_resumption_promised(match_index), self.is_vote_delayed(match_index));
        let history = &mut self.matches[match_index].history;
        let may_await_vote = is_vote_delayed
            && self.now <= *history.vote_delayed_at.get_or_insert(self.now) + VOTE_LIMIT;
        if !is_promised || may_await_vote {
            history.excused_at = self.now;
        }
        let state = &self.matches[match_index];
        let promised_since = state.history.excused_at;
        let is_timely = |time: Time| self.now - time.max(promised_since) <= RESUMPTION_LIMIT;
        check!(
            !state.plan.is_ticking || is_timely(state.history.committed_at),
            P5,
            "match {match_index} has committed nothing since {} ns",
            state.history.committed_at
        );
        for (index, player) in state.players.iter().map(|index| (index, &self.players[*index])) {
            check!(
                player.is_leaving
                    || player.has_stopped_reading
                    || player.is_former_gateway()
                    || is_timely(player.history.updated_at.max(player.silent_until.min(self.now))),
                P5,
                "player {index} has received no update since {} ns",
                player.history.updated_at
            );
        }
        Ok(())
    }

    /// Checks that a match has recovered from the faults, which ended at `calm_since`. If so, its
    /// members must not change again.
    pub fn check_recovery(
        &mut self,
        match_index: usize,
        calm_since: Time,
    ) -> Result<(), Violation> {
        for player in &self.matches[match_index].players {
            let player = &mut self.players[*player];
            player.history.input_count_at_calm.get_or_insert(player.input_count);
        }
        let state = &self.matches[match_index];
        let Some(record) = self.arbiter.get_record(match_index) else {
            check!(state.slots.is_empty(), NoLeak, "slots {:?} remain of a start", state.slots);
            return Ok(());
        };
        let members = self.find_members(record);
        let is_claiming = state.slots.iter().any(|slot| self.slots[*slot].history.is_claiming);
        check!(!is_claiming, Recovery, "a claim for match {match_index} has no outcome");
        if record.end.is_some() {
            check!(state.slots.is_empty(), NoLeak, "slots {:?} outlive the match", state.slots);
            for player in state.players.iter().filter(|it| !self.players[**it].is_former_gateway())
            {
                let is_told = self.players[*player].connection.get_disconnect_reason().is_some();
                check!(is_told, Recovery, "player {player} has not learned of the end");
            }
            return Ok(());
        }
        if self.is_quorum_destroyed(&members) {
            // Without an answer from the hosts of the other members, only the operator API records the loss.
            let can_record_loss = members.iter().any(|slot| self.slots[*slot].replica.is_some())
                && members.iter().all(|slot| self.is_host_usable(self.slots[*slot].host));
            check!(!can_record_loss, Recovery, "the loss of match {match_index} is not recorded");
            return Ok(());
        }
        let is_aborting = members.iter().any(|slot| self.slots[*slot].history.is_abort_requested);
        check!(!is_aborting, Recovery, "the abort of match {match_index} is not recorded");
        self.check_spare_recovery(record, &members)?;
        self.check_failure_domains(record)?;
        // A program that runs no step gets no memory digest.
        let get_damage = |slot: &usize| self.slots[*slot].process.program.damage_hash;
        check!(
            !state.plan.is_ticking
                || members.iter().all(|slot| get_damage(slot) == get_damage(&members[0])),
            Recovery,
            "the members of match {match_index} have different memory"
        );
        check!(
            !state.plan.is_ticking || state.history.committed_at > calm_since,
            Recovery,
            "nothing has been committed"
        );
        let players = state.players.iter().map(|index| (index, &self.players[*index]));
        let players = players.filter(|(_, player)| !player.is_former_gateway());
        let gateway_count = players.clone().filter(|(_, player)| player.is_gateway).count();
        check!(
            gateway_count == usize::from(state.plan.has_gateway),
            Recovery,
            "match {match_index} has {gateway_count} gateways"
        );
        for (index, player) in players {
            let acknowledged_count = player.connection.get_acknowledged_input_count() as u32;
            let is_served = player.history.updated_at > calm_since
                && Some(acknowledged_count) >= player.history.input_count_at_calm;
            if player.has_stopped_reading {
                let is_told = player.connection.get_disconnect_reason().is_some();
                check!(is_told, Recovery, "player {index} has not learned that it is too slow");
                continue;
            }
            check!(player.is_leaving || is_served, Recovery, "player {index} is not served");
        }
        Ok(())
    }

    /// Forbids further changes of the members of every match.
    pub fn mark_settled(&mut self) {
        self.matches.iter_mut().for_each(|state| state.history.is_settled = true);
    }
}
