//! The checks of each record that the arbiter stores.

use std::collections::BTreeSet;

use understudy_protocol::ids::{Epoch, ReplicaId};
use understudy_protocol::program::ExitStatus;
use understudy_protocol::records::{MatchEnd, MatchOutcome, MatchRecord, ReconfigurationCause};

use super::members::{VERIFIED_COPY_COUNT, check_quorum};
use super::placement::count_close_pairs;
use super::{MatchHistory, Violation, check};
use crate::runner::RecordKind;
use crate::world::World;

/// Returns how `record` differs from `previous`.
pub(crate) fn classify_record(previous: Option<&MatchRecord>, record: &MatchRecord) -> RecordKind {
    match previous {
        None => RecordKind::Start,
        Some(_) if record.end.is_some() => RecordKind::End,
        Some(previous) if previous.primary != record.primary => RecordKind::Takeover,
        Some(previous) if has_all_members(record, previous) => {
            let keeps_order =
                previous.list_members().zip(record.list_members()).all(|(a, b)| a == b);
            if keeps_order { RecordKind::Addition } else { RecordKind::Exchange }
        }
        Some(_) => RecordKind::Removal,
    }
}

/// Returns whether `record` names each member of `other`.
fn has_all_members(record: &MatchRecord, other: &MatchRecord) -> bool {
    other.list_members().all(|member| record.list_members().any(|it| it == member))
}

/// Returns whether `record` rewrites the record of a primary that has taken its match back, during a fault.
fn is_renewal_permitted(history: &MatchHistory, record: &MatchRecord) -> bool {
    let is_earlier_term = |(epoch, primary): &(Epoch, ReplicaId)| {
        (epoch.get_next().get_next(), *primary) == (record.epoch, record.primary.replica)
    };
    !history.is_settled
        && record.cause == ReconfigurationCause::PrimaryLost
        && history.epoch_primaries.iter().any(is_earlier_term)
}

/// Returns whether `record` may replace `previous`.
fn is_successor(history: &MatchHistory, previous: &MatchRecord, record: &MatchRecord) -> bool {
    let is_next_epoch = record.epoch == previous.epoch.get_next()
        && has_all_members(previous, record)
        && has_all_members(record, previous);
    let is_change_within_epoch = (record.epoch, &record.primary)
        == (previous.epoch, &previous.primary)
        && record.end.is_none()
        && (record != previous || is_renewal_permitted(history, record));
    previous.end.is_none() && (is_next_epoch || is_change_within_epoch)
}

impl World {
    /// Checks a `record` that a primary stores again after a data loss. `history` has all earlier records.
    pub fn check_restoration(
        &self,
        match_index: usize,
        history: &[MatchRecord],
        record: &MatchRecord,
    ) -> Result<(), Violation> {
        // An end keeps its epoch, which the operator's acceptance of the loss may have passed.
        check!(
            (record.end.is_some() || history.iter().all(|it| it.epoch < record.epoch))
                && history.iter().any(|it| it.primary == record.primary),
            OrderedEpochs,
            "{record:?} is restored after {:?}",
            history.last()
        );
        self.check_released_state(match_index, &self.find_members(record))
    }

    /// Checks that two of `members` have produced all output that was released.
    fn check_released_state(&self, match_index: usize, members: &[usize]) -> Result<(), Violation> {
        check_quorum(members, VERIFIED_COPY_COUNT, |it| self.check_member_state(match_index, it))
    }

    fn check_member_state(&self, match_index: usize, member: usize) -> Result<(), Violation> {
        self.check_member_console(member)?;
        let mut players = self.matches[match_index].players.iter();
        players.try_for_each(|player| self.check_member_holds(member, *player, 0))
    }

    /// Checks a `record` that the arbiter is about to store.
    pub fn check_claim(&self, match_index: usize, record: &MatchRecord) -> Result<(), Violation> {
        let (previous, members) = (self.arbiter.get_record(match_index), self.find_members(record));
        let history = &self.matches[match_index].history;
        check!(
            previous.map_or(record.epoch == Epoch(1), |it| is_successor(history, it, record)),
            OrderedEpochs,
            "{record:?} follows {previous:?}"
        );
        let host_names: BTreeSet<_> = record.list_members().map(|it| &it.host.name).collect();
        check!(host_names.len() == members.len(), P1, "{record:?} has two members on one host");
        self.check_released_state(match_index, &members)?;
        if let Some(end) = &record.end {
            return self.check_end(match_index, end, &members);
        }
        for member in &members {
            let history = &self.slots[*member].history;
            check!(
                history.completed_at.is_none() || history.is_destroyed,
                NoLoss,
                "the record names slot {member}, which has discarded itself"
            );
        }
        previous.map_or(Ok(()), |it| self.check_reconfiguration(match_index, it, record))
    }

    /// Notes a `record` that the arbiter is about to store, by a claim or a restoration.
    pub fn observe_stored_record(&mut self, match_index: usize, record: &MatchRecord) {
        let kind = classify_record(self.arbiter.get_record(match_index), record);
        let members = self.find_members(record);
        for slot in self.list_members(match_index).iter().filter(|it| !members.contains(it)) {
            self.slots[*slot].history.omitted_at = Some(self.now);
        }
        for slot in &members {
            self.slots[*slot].history.omitted_at = None;
        }
        let history = &mut self.matches[match_index].history;
        let followers = record.list_followers().map(|member| member.replica).collect();
        history.epoch_followers.push((record.epoch, followers));
        history.epoch_primaries.push((record.epoch, record.primary.replica));
        history.reconfiguration_count += u64::from(kind.is_reconfiguration());
    }

    fn check_end(
        &self,
        match_index: usize,
        end: &MatchEnd,
        members: &[usize],
    ) -> Result<(), Violation> {
        let history = &self.matches[match_index].history;
        match &end.outcome {
            MatchOutcome::Lost => self.check_loss(members)?,
            MatchOutcome::Ended(ExitStatus::Aborted(_)) if history.is_abort_requested => check!(
                !history.has_announced_exit,
                P1,
                "the match is recorded as aborted, but a player was sent its exit status"
            ),
            MatchOutcome::Ended(status) => check_quorum(members, VERIFIED_COPY_COUNT, |member| {
                check!(
                    self.slots[member].process.program.exit_status.as_ref() == Some(status),
                    P1,
                    "the match is recorded as ended, but slot {member} has not reached the exit"
                );
                // Other damage may have had no effect before the exit, and neither has a later crash.
                match self.slots[member].process.program.has_crashed() {
                    true => self.check_prevailing_state(member),
                    false => Ok(()),
                }
            })?,
        }
        // A forced stop names no step, so its files are checked when they are exported.
        let Some(replica) = end.final_replica.filter(|_| end.final_state.is_some()) else {
            return Ok(());
        };
        self.check_final_files(
            self.slots_by_replica[&replica],
            end.artifact_lengths.unwrap_or_default(),
        )
    }

    /// Checks the files that the replica in `slot` exports, with the lengths that it reports for them.
    pub fn check_export(&mut self, slot: usize) -> Result<(), Violation> {
        self.slots[slot].history.has_exported_files = true;
        let state = &self.slots[slot];
        let lengths = state.get_replica().get_exported_lengths();
        let end = self.arbiter.get_record(state.match_index).and_then(|it| it.end.as_ref());
        let stored_length = self.hosts[state.host].disk.console_lengths.get(&state.match_index);
        check!(
            state.process.is_idle()
                && end.and_then(|end| end.artifact_lengths).is_none_or(|it| it[0] <= lengths[0])
                && stored_length.copied().unwrap_or_default() >= lengths[0],
            P1,
            "slot {slot} exports files for {lengths:?} after {end:?}, and has stored {stored_length:?}"
        );
        self.check_final_files(slot, lengths)
    }

    /// Checks that the process in `slot` has run all released steps, and exactly those of `lengths`.
    fn check_final_files(&self, slot: usize, lengths: [u64; 2]) -> Result<(), Violation> {
        self.check_member_state(self.slots[slot].match_index, slot)?;
        let length = self.slots[slot].process.program.console.len() as u64;
        check!(
            lengths[0] == length,
            P1,
            "the files of slot {slot} come with {lengths:?} instead of its {length} bytes of console output"
        );
        Ok(())
    }

    /// Checks that the change from `previous` to `record` has a reason.
    fn check_reconfiguration(
        &self,
        match_index: usize,
        previous: &MatchRecord,
        record: &MatchRecord,
    ) -> Result<(), Violation> {
        let (kind, previous_members) =
            (classify_record(Some(previous), record), self.find_members(previous));
        if kind == RecordKind::Takeover {
            self.check_migration(record, previous_members[0])?;
        }
        let separates_members = record.cause == ReconfigurationCause::Migration
            && kind == RecordKind::Removal
            && count_close_pairs(record) != count_close_pairs(previous);
        let state = &self.matches[match_index];
        // A drift may reach the output long after its fault.
        let has_drifted = record.cause == ReconfigurationCause::Drift
            && self.has_different_states(&previous_members);
        let is_disturbed =
            self.disturbances.ends_at.is_some() && (!state.history.is_settled || has_drifted);
        let is_preempted = state.plan.preemption_tick.is_some()
            && matches!(
                record.cause,
                ReconfigurationCause::Preemption | ReconfigurationCause::Drift
            );
        check!(
            is_disturbed || is_preempted || separates_members || kind == RecordKind::Addition,
            NoFalseReconfiguration,
            "epoch {} of match {match_index} has the cause {:?}",
            record.epoch,
            record.cause
        );
        Ok(())
    }
}
