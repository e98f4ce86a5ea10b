//! The checks that run periodically: P5, and recovery once the faults stop.

use understudy_core::quorum::Activity;
use understudy_core::replica::Role;
use understudy_protocol::log::Record;
use understudy_protocol::records::MatchRecord;

use super::damage::VOTE_LIMIT;
use super::members::{VERIFIED_COPY_COUNT, get_seal_quorum_size};
use super::{Property, Violation, check};
use crate::slot::Slot;
use crate::time::{SECOND, Time};
use crate::world::World;

/// The promise P5.
const RESUMPTION_LIMIT: Time = 3 * SECOND;

impl World {
    /// Notes the progress of the replica in `slot`, which has just advanced.
    pub fn observe_replica(&mut self, slot: usize) {
        if self.slots[slot].get_replica().get_role() == Role::Primary
            && self.count_drifts(&[slot]) > 0
        {
            let step = self.slots[slot].process.program.step;
            self.slots[slot].history.drifted_primary_step.get_or_insert(step);
        }
        let slot = &self.slots[slot];
        let (replica, state) = (slot.get_replica(), &mut self.matches[slot.match_index]);
        let history = &mut state.history;
        if replica.get_role() == Role::Primary
            && replica.get_committed_step() > history.committed_step
        {
            (history.committed_step, history.committed_at) =
                (replica.get_committed_step(), self.now);
            history.vote_delayed_at = None;
            // A drift that another process has confirmed is the state that players have seen.
            let get_hash = |slot: &Slot| slot.process.program.noise_hash;
            let equal_count = state
                .slots
                .iter()
                .filter(|it| get_hash(&self.slots[**it]) == get_hash(slot))
                .count();
            if equal_count >= VERIFIED_COPY_COUNT {
                history.common_noise_hash = get_hash(slot);
            }
        }
    }

    /// Notes the end of the log of the replica in `slot`.
    pub fn observe_log(&mut self, slot: usize) {
        self.slots[slot].history.last_step =
            self.slots[slot].get_replica().get_node().get_last_step();
    }

    /// Notes the clock sample of an `encoded_record` that the replica in `slot` gives its process.
    pub fn observe_record(&mut self, slot: usize, encoded_record: &[u8]) {
        let slot = &self.slots[slot];
        if slot.get_replica().get_role() != Role::Primary {
            return;
        }
        let record = Record::decode_bytes(encoded_record).expect("the core submits valid records");
        let (history, time) = (&mut self.matches[slot.match_index].history, record.header.time);
        // A new primary also runs the records of its predecessors.
        if record.header.step <= history.sequenced_step {
            return;
        }
        history.sequenced_step = record.header.step;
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

    fn can_answer(&self, slot: &Slot) -> bool {
        slot.replica.is_some() && self.is_host_usable(slot.host)
    }

    fn can_execute(&self, slot: &Slot) -> bool {
        self.can_answer(slot) && slot.has_process() && !slot.is_stopped(self.now)
    }

    /// Lists the hosts to which a snapshot can travel from `source`. TCP is too slow on a lossy link.
    fn list_copy_targets(&self, source: usize) -> impl Iterator<Item = usize> {
        let accepts_transfers = |host: usize| self.hosts[host].transfers_stalled_until <= self.now;
        (0..self.hosts.len()).filter(move |&host| {
            host != source
                && accepts_transfers(source)
                && self.is_host_usable(host)
                && accepts_transfers(host)
                && self.list_impairments(&[source, host]).next().is_none()
        })
    }

    /// Returns whether the only possible copy would overwrite the process of a follower that hangs and may resume.
    fn is_overwrite_delayed(&self, match_index: usize) -> bool {
        let members = self.list_members(match_index);
        let Some((primary, followers)) = members.split_first() else { return false };
        let mut followers = followers.iter().map(|slot| &self.slots[*slot]);
        !followers.clone().any(|slot| self.can_execute(slot))
            && followers.any(|slot| {
                slot.has_process()
                    && self.hosts[slot.host].refuses_second_processes
                    && self.list_copy_targets(self.slots[*primary].host).eq([slot.host])
            })
    }

    /// Returns whether a seal quorum runs, and can reach the arbiter and a second copy or a host with room.
    fn is_resumption_promised(&self, match_index: usize) -> bool {
        let Some(record) = self.arbiter.get_record(match_index) else { return false };
        let member_slots = self.find_members(record);
        let members = || member_slots.iter().map(|slot| &self.slots[*slot]);
        let executors: Vec<_> = members().filter(|slot| self.can_execute(slot)).collect();
        let Some(source) = executors.first() else { return false };
        let get_contents = |slot: &Slot| &self.hosts[slot.host].disk.contents;
        let is_equal = |slot: &&&Slot| {
            // A copy whose memory differs is never certified, so it cannot verify.
            let is_certified = |slot: &Slot| slot.get_replica().has_certified_process();
            slot.process.program.noise_hash == source.process.program.noise_hash
                && (slot.process.program.damage_hash == source.process.program.damage_hash
                    || (is_certified(slot) && is_certified(source)))
                && members().all(|it| get_contents(it).is_subset(get_contents(slot)))
        };
        let needs_transfer = executors.iter().filter(is_equal).count() < VERIFIED_COPY_COUNT;
        let (state, history) = (&self.matches[match_index], &self.matches[match_index].history);
        record.end.is_none()
            && self.arbiter.read_only_until.max(state.drifts_until) <= self.now
            && !self.arbiter.data_loss.is_awaiting_operator(self.now, match_index)
            && !self.has_impaired_path(&self.list_used_hosts(match_index))
            && history.slow_until.max(history.lag_tolerated_until) <= self.now
            && members().all(|slot| slot.process.program.exit_status.is_none())
            && !members().any(|slot| slot.history.is_abort_requested)
            && members().filter(|slot| self.can_answer(slot)).count()
                >= get_seal_quorum_size(member_slots.len())
            && !self.is_loss_permitted(&member_slots)
            && (!needs_transfer
                || executors.iter().all(|slot| self.list_copy_targets(slot.host).next().is_some()))
    }

    /// Returns whether processes differ, no two that run agree, and a replica that could decide is absent.
    fn is_vote_delayed(&self, match_index: usize) -> bool {
        let mut voters = self.list_members(match_index);
        let peers = self.find_primary(match_index).into_iter().flat_map(|it| it.list_peers());
        for slot in peers.filter_map(|peer| self.slots_by_replica.get(&peer.replica)) {
            voters.extend(Some(*slot).filter(|slot| !voters.contains(slot)));
        }
        if voters.is_empty() || self.count_drifts(&voters) == 0 {
            return false;
        }
        // A learner whose log has been trimmed cannot reach the disputed step.
        let committed_step = self.matches[match_index].history.committed_step;
        let mut hashes: Vec<_> = (voters.iter().map(|slot| &self.slots[*slot]))
            .filter(|slot| self.can_execute(slot) && slot.is_voter())
            .filter(|slot| slot.history.last_step >= committed_step)
            .map(|slot| slot.process.program.noise_hash)
            .collect();
        hashes.sort_unstable();
        let is_absent = |slot: &Slot| {
            !self.can_answer(slot) || (slot.has_process() && slot.is_stopped(self.now))
        };
        hashes.windows(2).all(|pair| pair[0] != pair[1])
            && voters.iter().any(|slot| is_absent(&self.slots[*slot]))
    }

    /// Returns whether a member spins, which looks like a long step, and no two others have finished that.
    /// The only follower cannot outvote its primary, and a lack of CPU explains a late primary.
    fn is_step_undecided(&self, match_index: usize) -> bool {
        let members = self.list_members(match_index);
        let slots = || members.iter().map(|slot| &self.slots[*slot]);
        let is_spinning = |slot: &Slot| {
            slot.has_process()
                && slot.is_stopped(self.now)
                && slot.process.blocked_until <= self.now
        };
        let is_starved = |slot: &Slot| slot.process.starved_interval.contains(&self.now);
        // A copy is certified by the memory digests of the member that spins.
        slots().filter(|slot| self.can_execute(slot) && slot.is_voter()).count()
            < VERIFIED_COPY_COUNT
            && match self.find_primary(match_index).map(|it| it.list_peers().count()) {
                Some(1) => slots().take(1).any(|slot| is_spinning(slot) && !is_starved(slot)),
                _ => slots().any(is_spinning),
            }
    }

    /// Checks P5 and P6 for a match. A late resumption after two failures violates the latter.
    pub fn check_liveness(&mut self, match_index: usize) -> Result<(), Violation> {
        self.observe_members(match_index);
        self.observe_witnesses(match_index);
        self.check_resumption(match_index).map_err(|violation| Violation {
            property: self.choose_property(&self.list_members(match_index), Property::P5),
            ..violation
        })
    }

    /// The 3 s count from the latest fault that has touched the match.
    fn check_resumption(&mut self, match_index: usize) -> Result<(), Violation> {
        if self.has_primary_crashed(match_index) {
            self.matches[match_index].history.lag_tolerated_until = 0;
        }
        let (is_promised, is_vote_delayed) = (
            self.is_resumption_promised(match_index),
            self.is_vote_delayed(match_index)
                || self.is_step_undecided(match_index)
                || self.is_overwrite_delayed(match_index),
        );
        let history = &mut self.matches[match_index].history;
        history.vote_delayed_at.take_if(|_| !is_promised);
        let may_await_vote = is_promised
            && is_vote_delayed
            && self.now <= *history.vote_delayed_at.get_or_insert(self.now) + VOTE_LIMIT;
        if may_await_vote {
            history.vote_awaited_at = self.now;
        }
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
        if record.end.is_some() {
            check!(state.slots.is_empty(), NoLeak, "slots {:?} outlive the match", state.slots);
            for player in state.players.iter().filter(|it| !self.players[**it].is_former_gateway())
            {
                let is_told = self.players[*player].connection.get_disconnect_reason().is_some();
                check!(is_told, Recovery, "player {player} has not learned of the end");
            }
            return Ok(());
        }
        // An active primary needs no quorum of the present members.
        let is_primary_active = self.slots[members[0]].has_process()
            && self.count_drifts(&members) == 0
            && self.find_primary(match_index).is_some_and(|it| {
                it.get_epoch() >= record.epoch && it.get_activity() != Activity::Sealing
            });
        let is_protected = self.find_primary(match_index).is_some_and(|it| it.is_protected());
        if self.is_loss_permitted(&members) && !is_primary_active && !is_protected {
            // Without an answer from the hosts of the other members, only the operator API records the loss.
            let can_record_loss = members.iter().any(|slot| self.slots[*slot].replica.is_some())
                && members.iter().all(|slot| self.is_host_usable(self.slots[*slot].host));
            check!(!can_record_loss, Recovery, "the loss of match {match_index} is not recorded");
            return Ok(());
        }
        let is_claiming =
            state.slots.iter().any(|it| self.slots[*it].get_replica().has_pending_claim());
        check!(!is_claiming, Recovery, "a claim for match {match_index} has no outcome");
        let is_aborting = members.iter().any(|slot| self.slots[*slot].history.is_abort_requested);
        check!(!is_aborting, Recovery, "the abort of match {match_index} is not recorded");
        self.check_copies(record, &members)?;
        self.check_failure_domains(record)?;
        // A program that runs no step gets no memory digest.
        check!(
            !state.plan.is_ticking || !self.has_different_states(&members),
            Recovery,
            "the members of match {match_index} have different memory"
        );
        if state.plan.is_ticking {
            self.check_prevailing_state(members[0])?;
        }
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
            // It has read an end that the arbiter has lost since.
            let is_dismissed = record.epoch.get_generation() > 0
                && player.connection.get_disconnect_reason().is_some();
            check!(
                player.is_leaving || is_dismissed || is_served,
                Recovery,
                "player {index} is not served"
            );
        }
        Ok(())
    }

    /// Checks that the `members` in `record` work, that no host could add one, and that no other replica exists.
    fn check_copies(&self, record: &MatchRecord, members: &[usize]) -> Result<(), Violation> {
        let state = &self.matches[self.slots[members[0]].match_index];
        for (index, slot) in members.iter().map(|slot| &self.slots[*slot]).enumerate() {
            let is_working = slot.has_process() && {
                let replica = slot.get_replica();
                replica.get_epoch() == record.epoch
                    && slot.process.program.exit_status.is_none()
                    && match index {
                        0 => replica.is_settled(),
                        _ => replica.get_activity() == Activity::Following,
                    }
            };
            check!(
                is_working,
                Recovery,
                "member {index} in slot {} is not settled",
                members[index]
            );
            // It asks to leave until then, and a host that has noticed the end sooner can replace it.
            self.check_arbiter_access(slot.host)?;
        }
        let host_count = self.hosts.iter().filter(|host| host.accepts_any_member()).count();
        let member_count = state.plan.copies.get_member_count();
        check!(
            (member_count.min(host_count)..=member_count).contains(&members.len())
                || (members.len() < member_count && self.is_further_member_unsafe(record)),
            Recovery,
            "the match has {} of {member_count} members, and {host_count} hosts have room",
            members.len()
        );
        check!(
            state.slots.iter().all(|slot| members.contains(slot)),
            NoLeak,
            "the slots {:?} are not all among the members {members:?}",
            state.slots
        );
        Ok(())
    }

    fn check_arbiter_access(&self, host: usize) -> Result<(), Violation> {
        let is_isolated = self.hosts[host].agent.as_ref().is_some_and(|agent| {
            agent.placement.list_isolated_agents().any(|(it, _)| it == agent.identity.agent)
        });
        check!(!is_isolated, Recovery, "host {host} has not noticed that it reaches the arbiter");
        Ok(())
    }

    /// Checks that no host counts itself as isolated for over `RESUMPTION_LIMIT` after `calm_since`.
    pub fn check_isolation_end(&self, calm_since: Time) -> Result<(), Violation> {
        (0..self.hosts.len())
            .filter(|_| self.now - calm_since > RESUMPTION_LIMIT)
            .try_for_each(|host| self.check_arbiter_access(host))
    }

    /// Forbids further changes of the members of every match that plays.
    pub fn mark_settled(&mut self) {
        for match_index in 0..self.matches.len() {
            self.matches[match_index].history.is_settled =
                self.find_primary(match_index).is_some_and(|primary| primary.is_settled());
        }
    }
}
