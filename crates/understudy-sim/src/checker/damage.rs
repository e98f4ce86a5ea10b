//! The checks that a damaged process does not replace intact ones.

use understudy_protocol::records::{MatchRecord, ReconfigurationCause};

use super::{Violation, check};
use crate::time::{SECOND, Time};
use crate::world::World;

/// The longest time for which a vote waits for an absent replica.
pub(super) const VOTE_LIMIT: Time = 15 * SECOND;

/// The number of intact members that outvote any process with other damage.
const MAJORITY_SIZE: usize = 2;

/// A member that was intact when another was damaged, and that no fault has destroyed since.
#[derive(Debug, Clone, Copy)]
pub(super) struct Witness {
    slot: usize,
    /// The latest time at which it could answer.
    available_at: Time,
}

impl World {
    /// Notes that a fault is about to change the process in `slot`.
    pub fn observe_damage(&mut self, slot: usize) {
        let match_index = self.slots[slot].match_index;
        if !self.has_damaged_process(match_index) {
            let create_witness = |slot| Witness { slot, available_at: self.now };
            let members = self.list_members(match_index).into_iter();
            // A corrupt copy is no damage of a running process, but is no witness either.
            let is_intact =
                |slot: &usize| self.slots[*slot].is_voter() && self.count_drifts(&[*slot]) == 0;
            let witnesses = members.filter(is_intact).map(create_witness).collect();
            self.matches[match_index].history.witnesses = witnesses;
        } else if !self.slots[slot].process.program.is_damaged
            && self.matches[match_index].plan.copies.get_member_count() < 2 * MAJORITY_SIZE
        {
            // Only four copies outvote two damaged ones. With fewer, a further intact replica is dismissed.
            self.matches[match_index].history.witnesses.clear();
        } else if !self.slots[slot].process.program.is_damaged {
            self.replace_retired_witnesses(match_index);
        }
        self.slots[slot].process.program.is_damaged = true;
        self.remove_witness(slot);
        self.observe_witnesses(match_index);
    }

    /// Gives the role of each witness that has left since an earlier damage to a further intact member.
    fn replace_retired_witnesses(&mut self, match_index: usize) {
        let mut witnesses = std::mem::take(&mut self.matches[match_index].history.witnesses);
        let members = self.list_members(match_index);
        let is_intact = |slot: &usize| !self.slots[*slot].process.program.is_damaged;
        if members.first().is_some_and(is_intact) {
            let retired_count =
                witnesses.extract_if(.., |it| self.slots[it.slot].replica.is_none()).count();
            let successors: Vec<_> = (members.into_iter().filter(is_intact))
                .filter(|slot| self.slots[*slot].is_voter())
                .filter(|slot| witnesses.iter().all(|witness| witness.slot != *slot))
                .take(retired_count)
                .map(|slot| Witness { slot, available_at: self.now })
                .collect();
            witnesses.extend(successors);
        }
        self.matches[match_index].history.witnesses = witnesses;
    }

    /// Notes that a fault is about to crash the program in `slot`. Two crashes are equal results, which
    /// the match may release without a vote.
    pub fn observe_crash(&mut self, slot: usize) {
        let state = &mut self.matches[self.slots[slot].match_index];
        if state.slots.iter().any(|it| *it != slot && self.slots[*it].process.program.is_crashing) {
            state.history.witnesses.clear();
        }
    }

    /// Notes that a fault or a command has taken the process in `slot` from all votes.
    pub fn remove_witness(&mut self, slot: usize) {
        let history = &mut self.matches[self.slots[slot].match_index].history;
        history.witnesses.retain(|witness| witness.slot != slot);
    }

    fn has_damaged_process(&self, match_index: usize) -> bool {
        let mut slots = self.matches[match_index].slots.iter().map(|slot| &self.slots[*slot]);
        slots.any(|slot| slot.has_process() && slot.process.program.is_damaged)
    }

    /// Forgets the witnesses for which the match need not wait.
    pub(super) fn observe_witnesses(&mut self, match_index: usize) {
        let mut witnesses = std::mem::take(&mut self.matches[match_index].history.witnesses);
        if witnesses.is_empty() {
            return;
        }
        let is_connected = !self.has_impaired_path(&self.list_used_hosts(match_index));
        let members = self.list_members(match_index);
        // A witness cannot run a step whose file it cannot fetch.
        let lacks_file = |host: usize| {
            members.iter().map(|slot| &self.hosts[self.slots[*slot].host]).any(|source| {
                self.now < source.transfers_stalled_until
                    && !source.disk.contents.is_subset(&self.hosts[host].disk.contents)
            })
        };
        for witness in &mut witnesses {
            let slot = &self.slots[witness.slot];
            if is_connected
                && self.is_host_usable(slot.host)
                && !slot.is_stopped(self.now)
                && !lacks_file(slot.host)
            {
                witness.available_at = self.now;
            }
        }
        witnesses.retain(|witness| {
            let slot = &self.slots[witness.slot];
            !slot.history.is_destroyed
                && slot.process.stopped_until < self.now + VOTE_LIMIT
                && self.now - witness.available_at < VOTE_LIMIT - SECOND
        });
        // P5 requires a copy if no other execution answers, and that copy confirms any damage.
        let has_answer = witnesses.iter().any(|witness| witness.available_at == self.now);
        let state = &mut self.matches[match_index];
        let is_deterministic = state.plan.preemption_tick.is_none() && state.drifts_until == 0;
        if has_answer && is_deterministic {
            state.history.witnesses = witnesses;
        }
    }

    /// Checks that the state in `slot`, which has prevailed, is intact if a majority was.
    pub(super) fn check_prevailing_state(&self, slot: usize) -> Result<(), Violation> {
        let witnesses = &self.matches[self.slots[slot].match_index].history.witnesses;
        check!(
            !self.slots[slot].process.program.is_damaged || witnesses.len() < MAJORITY_SIZE,
            MajorityWins,
            "the damaged state in slot {slot} has prevailed against {witnesses:?}"
        );
        Ok(())
    }

    /// Checks that a hand-over for a migration in `record` keeps the memory of `previous_primary`.
    pub(super) fn check_migration(
        &self,
        record: &MatchRecord,
        previous_primary: usize,
    ) -> Result<(), Violation> {
        let successor = self.slots_by_replica[&record.primary.replica];
        let previous = &self.slots[previous_primary];
        let damaged_at = self.matches[previous.match_index].history.damaged_at;
        check!(
            record.cause != ReconfigurationCause::Migration
                || previous.history.first_migration_at <= Some(damaged_at)
                || previous.process.program.exit_status.is_some()
                || self.slots[successor].process.program.damage_hash
                    == previous.process.program.damage_hash,
            VerifiedMigration,
            "epoch {} names slot {successor} as the primary, whose memory differs",
            record.epoch
        );
        Ok(())
    }
}
