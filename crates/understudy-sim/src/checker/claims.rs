//! The checks of each record that the arbiter stores.

use std::collections::BTreeSet;

use understudy_protocol::ids::Epoch;
use understudy_protocol::program::ExitStatus;
use understudy_protocol::records::{MatchOutcome, MatchRecord, ReconfigurationCause, Separation};

use super::members::{VERIFIED_COPY_COUNT, check_quorum};
use super::{Violation, check};
use crate::scenario::Promises;
use crate::world::World;

/// Counts the pairs of members of `record` that share a rack, and those that share a zone or a rack.
fn count_close_pairs(record: &MatchRecord) -> [usize; 2] {
    let members = record.list_members();
    let separations = members.clone().enumerate().flat_map(|(index, member)| {
        members.clone().take(index).map(|other| other.host.get_separation(&member.host))
    });
    [Separation::SameRack, Separation::SameZone]
        .map(|limit| separations.clone().filter(|separation| *separation <= limit).count())
}

impl World {
    /// Checks a `record` that a primary stores again. An end may follow it in `history`, which the members then
    /// record again.
    pub fn check_restoration(
        &self,
        history: &[MatchRecord],
        record: &MatchRecord,
    ) -> Result<(), Violation> {
        let latest = history.iter().rfind(|record| record.end.is_none());
        check!(latest == Some(record), OrderedEpochs, "{record:?} is restored after {latest:?}");
        Ok(())
    }

    /// Checks a `record` that the arbiter is about to store.
    pub fn check_claim(
        &mut self,
        match_index: usize,
        record: &MatchRecord,
    ) -> Result<(), Violation> {
        let followers = record.list_followers().map(|member| member.replica).collect();
        self.matches[match_index].history.epoch_followers.push((record.epoch, followers));
        let (previous, members) = (self.arbiter.get_record(match_index), self.find_members(record));
        check!(
            previous.map_or(record.epoch == Epoch(1), |it| self.is_successor(it, record)),
            OrderedEpochs,
            "{record:?} follows {previous:?}"
        );
        let host_names: BTreeSet<_> = record.list_members().map(|it| &it.host.name).collect();
        check!(host_names.len() == members.len(), P1, "{record:?} has two members on one host");
        // Among more than two members, a follower may hold records that it has not run.
        let required_count = if members.len() == 2 { VERIFIED_COPY_COUNT } else { 1 };
        check_quorum(&members, required_count, |member| {
            self.check_member_console(member)?;
            let mut players = self.matches[match_index].players.iter();
            players.try_for_each(|player| self.check_member_holds(member, *player, 0))
        })?;
        if record.end.is_some() {
            return self.check_end(match_index, record, &members);
        }
        for member in &members {
            let history = &self.slots[*member].history;
            check!(
                history.completed_at.is_none() || history.is_destroyed,
                NoLoss,
                "the record names slot {member}, which has discarded itself"
            );
        }
        previous.cloned().map_or(Ok(()), |it| self.check_reconfiguration(match_index, &it, record))
    }

    /// Returns whether `record` may replace `previous`.
    fn is_successor(&self, previous: &MatchRecord, record: &MatchRecord) -> bool {
        let is_next_epoch = record.epoch == previous.epoch.get_next()
            && previous.list_members().any(|it| it.replica == record.primary.replica);
        let is_change_within_epoch = self.scenario.promises == Promises::Quorum
            && (record.epoch, &record.primary) == (previous.epoch, &previous.primary)
            && record.list_followers().ne(previous.list_followers());
        previous.end.is_none() && (is_next_epoch || is_change_within_epoch)
    }

    fn check_end(
        &self,
        match_index: usize,
        record: &MatchRecord,
        members: &[usize],
    ) -> Result<(), Violation> {
        let Some(end) = &record.end else { return Ok(()) };
        let history = &self.matches[match_index].history;
        match &end.outcome {
            MatchOutcome::Lost => check!(
                self.is_quorum_destroyed(members),
                NoLoss,
                "the match is recorded as lost, but a seal quorum of the slots {members:?} is intact"
            ),
            MatchOutcome::Ended(ExitStatus::Aborted(_)) if history.is_abort_requested => check!(
                !history.has_announced_exit,
                P1,
                "the match is recorded as aborted, but a player was sent its exit status"
            ),
            MatchOutcome::Ended(status) => check_quorum(members, VERIFIED_COPY_COUNT, |member| {
                check!(
                    self.slots[member].process.program.exit_status.as_ref() == Some(status)
                        || (member == members[0] && self.is_exit_of_aborted_follower(members)),
                    P1,
                    "the match is recorded as ended, but slot {member} has not reached the exit"
                );
                Ok(())
            })?,
        }
        if end.final_replica == Some(record.primary.replica) {
            let length = self.slots[members[0]].process.program.console.len() as u64;
            // A backup without a process records a lower bound, and the primary adds the rest.
            let is_lower_bound = self.slots[members[1]].process.is_dead;
            check!(
                (end.artifact_lengths)
                    .is_some_and(|it| it[0] == length || (is_lower_bound && it[0] < length)),
                P1,
                "{end:?} has the files of the primary without its {length} bytes of console output"
            );
        }
        Ok(())
    }

    /// Checks that the change from `previous` to `record` has a reason.
    fn check_reconfiguration(
        &mut self,
        match_index: usize,
        previous: &MatchRecord,
        record: &MatchRecord,
    ) -> Result<(), Violation> {
        let (previous_members, members) = (self.find_members(previous), self.find_members(record));
        for slot in previous_members.iter().filter(|slot| !members.contains(slot)) {
            self.slots[*slot].history.omitted_at = Some(self.now);
        }
        self.check_migration(match_index, record, &previous_members)?;
        let states: BTreeSet<_> = (previous_members.iter())
            .map(|slot| &self.slots[*slot].process.program)
            .map(|program| (program.noise_hash, program.damage_hash))
            .collect();
        let separates_members = !matches!(
            previous.cause,
            ReconfigurationCause::Start | ReconfigurationCause::Migration
        ) && count_close_pairs(record) < count_close_pairs(previous)
            && record.cause == ReconfigurationCause::Migration;
        let adds_member = record.epoch == previous.epoch
            && previous_members.iter().all(|slot| members.contains(slot));
        let state = &mut self.matches[match_index];
        state.history.reconfiguration_count += u64::from(!adds_member);
        // A drift may reach the output long after its fault.
        let has_drifted = record.cause == ReconfigurationCause::Drift && states.len() > 1;
        let is_disturbed =
            self.disturbances.ends_at.is_some() && (!state.history.is_settled || has_drifted);
        let is_preempted = state.plan.preemption_tick.is_some()
            && matches!(record.cause, ReconfigurationCause::Preemption);
        check!(
            is_disturbed || is_preempted || separates_members || adds_member,
            NoFalseReconfiguration,
            "epoch {} of match {match_index} has the cause {:?}",
            record.epoch,
            record.cause
        );
        Ok(())
    }

    /// Checks that a migration in `record` keeps the memory of the first of `previous_members`.
    fn check_migration(
        &self,
        match_index: usize,
        record: &MatchRecord,
        previous_members: &[usize],
    ) -> Result<(), Violation> {
        let members = self.find_members(record);
        let primary = &self.slots[previous_members[0]];
        let leaving = previous_members.iter().find(|slot| !members.contains(slot));
        let requested_at = leaving.and_then(|slot| self.slots[*slot].history.first_migration_at);
        // A repair that follows the seal of a migration keeps its cause, and may copy from the backup.
        let checked_member = match members[0] == previous_members[0] {
            true => {
                *members.iter().find(|it| !previous_members.contains(it)).unwrap_or(&members[1])
            }
            false => members[0],
        };
        check!(
            record.cause != ReconfigurationCause::Migration
                || requested_at <= Some(self.matches[match_index].history.damaged_at)
                || primary.process.program.exit_status.is_some()
                || self.slots[checked_member].process.program.damage_hash
                    == primary.process.program.damage_hash,
            VerifiedMigration,
            "epoch {} names slot {checked_member}, whose memory differs",
            record.epoch
        );
        Ok(())
    }
}
