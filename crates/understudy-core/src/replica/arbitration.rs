//! Reads and claims on the arbiter, and the reaction to the record that they return.

use std::time::Duration;

use understudy_protocol::heartbeat::PlayerReport;
use understudy_protocol::ids::{Epoch, Revision};
use understudy_protocol::records::{MatchRecord, ReconfigurationCause, ReconfigurationReport};
use understudy_protocol::time::{HostTime, WallTime};

use super::Replica;
use super::advance_context::AdvanceContext;
use super::environment::{Action, ArbiterReply, Completion, Environment, StartFailure};
use super::restoration::RecordLoss;
use super::role::RoleState;
use super::timeouts::{
    MAX_ARBITER_RETRY_DELAY, MIN_ARBITER_RETRY_DELAY, READ_VALIDITY, RETIREMENT_TIMEOUT,
};
use super::write_probe::WriteProbe;

/// The time for which a replaced member tries to read its record, if its host drains or the record is lost.
/// Only with the record can it return as a voter.
const REPLACED_MEMBER_TIMEOUT: Duration = Duration::from_secs(10);

/// The requests of one replica. At most one read or claim is in flight, so replies cannot overtake
/// each other.
#[derive(Debug, Default)]
pub(super) struct ArbiterAccess {
    /// The record that this replica tries to store. It never changes once it is set.
    pub claim: Option<Box<MatchRecord>>,
    /// The record of the current epoch, if it is known.
    pub current: Option<(Box<MatchRecord>, Revision)>,
    /// The revision of the latest record that `current` has held and dropped.
    former_revision: Revision,
    /// Present while the arbiter lacks the record of the current epoch.
    pub loss: Option<RecordLoss>,
    is_read_requested: bool,
    /// The epoch of this replica when it sent the request in flight.
    request_epoch: Option<Epoch>,
    /// The value of `reported_epoch` at that time.
    request_reported_epoch: Epoch,
    pub reply: Option<ArbiterReply>,
    /// When the arbiter last confirmed the current epoch.
    pub confirmed_at: Option<HostTime>,
    /// When a transfer of a later epoch first arrived at this host.
    superseded_at: Option<HostTime>,
    /// The latest epoch that another host has reported.
    reported_epoch: Epoch,
    /// Whether the other member has announced a later epoch, of which this replica is no member.
    pub is_dismissed: bool,
    /// When a request first failed although this member knew that it was replaced.
    replaced_at: Option<HostTime>,
    next_request_at: HostTime,
    retry_delay: Duration,
    /// When this primary last searched for a successor of a spare whose host cannot reach the arbiter.
    pub isolated_spare_checked_at: Option<HostTime>,
    pub write_probe: WriteProbe,
    /// Whether the write probe was stored, until the replica next advances.
    pub probe_result: Option<bool>,
}

impl ArbiterAccess {
    pub fn request_read(&mut self) {
        self.is_read_requested = true;
    }

    /// Forgets that the current epoch was confirmed, and repeats the request at `time`.
    pub fn delay_read(&mut self, time: HostTime) {
        (self.next_request_at, self.is_read_requested, self.confirmed_at) = (time, true, None);
    }

    /// Reads the record, since another host has reported the later `epoch`.
    pub fn record_later_epoch(&mut self, epoch: Epoch) {
        self.reported_epoch = epoch;
        self.request_read();
    }

    pub fn get_current_record(&self) -> Option<&MatchRecord> {
        self.current.as_ref().map(|(record, _)| &**record)
    }

    /// Drops what is known of epochs other than `epoch`.
    pub fn forget_other_epochs(&mut self, epoch: Epoch) {
        if let Some((_, revision)) = self.current.take_if(|(record, _)| record.epoch != epoch) {
            self.former_revision = revision;
        }
        if self.current.is_none() {
            self.confirmed_at = None;
        }
    }

    /// Returns whether the current epoch has just been confirmed, and asks for a read if not.
    pub fn require_recent_read<E>(&mut self, context: &mut AdvanceContext<'_, E>) -> bool {
        self.require_read_within(context, READ_VALIDITY)
    }

    /// Returns whether the current epoch was confirmed within `interval`, and asks for a read if not.
    pub fn require_read_within<E>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        interval: Duration,
    ) -> bool {
        let is_recent =
            self.confirmed_at.is_some_and(|confirmed_at| !context.is_due(confirmed_at + interval));
        if !is_recent && self.request_epoch.is_none() {
            self.request_read();
        }
        is_recent
    }
}

impl Replica {
    /// Reads the record, which may have changed while this host was away.
    pub(crate) fn request_record(&mut self) {
        self.arbiter.request_read();
    }

    /// Returns the revision of the latest record of this match that the replica has accepted, or 0.
    pub fn get_known_revision(&self) -> Revision {
        self.arbiter
            .current
            .as_ref()
            .map_or(self.arbiter.former_revision, |(_, revision)| *revision)
    }

    /// Returns whether the arbiter has just answered this host, and is not known to lack the record.
    pub(super) fn is_arbiter_usable(&self, environment: &impl Environment) -> bool {
        !self.is_record_lost() && environment.is_arbiter_answering(&self.descriptor)
    }

    /// Reads the record for a transfer of a later epoch. Returns whether this member will probably
    /// retire soon, which it cannot while its host does not reach the arbiter.
    pub(crate) fn request_retirement(&mut self, now: HostTime) -> bool {
        self.request_record();
        now < *self.arbiter.superseded_at.get_or_insert(now) + RETIREMENT_TIMEOUT
    }

    /// Returns whether other hosts have proved that the record omits this member. A member stays one
    /// in a later epoch only through its own claim.
    pub(super) fn is_replaced(&self) -> bool {
        let arbiter = &self.arbiter;
        self.get_peer().is_some()
            && (arbiter.is_dismissed
                || (arbiter.claim.is_none() && arbiter.reported_epoch > self.epoch))
    }

    /// Returns whether a claim can be sent and will probably be answered. If not, asks for a read.
    pub(super) fn is_arbiter_ready<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) -> bool {
        // The step that follows a futile claim would fork the log of a member that a vote may need.
        let knows_revision = (self.arbiter.current.is_some() || self.epoch == Epoch(0))
            && self.arbiter.reported_epoch <= self.epoch;
        (knows_revision && self.is_arbiter_usable(context.environment))
            || self.arbiter.require_recent_read(context)
    }

    /// Sends the claim, again if need be, or a requested read. While the record is lost, it sends no claim.
    pub(super) fn send_arbiter_request<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) {
        let arbiter = &mut self.arbiter;
        let has_request = arbiter.claim.is_some() || arbiter.is_read_requested;
        if !has_request
            || arbiter.request_epoch.is_some()
            || !context.is_due(arbiter.next_request_at)
        {
            return;
        }
        arbiter.request_epoch = Some(self.epoch);
        arbiter.request_reported_epoch = arbiter.reported_epoch;
        arbiter.is_read_requested = false;
        let arbiter = &self.arbiter;
        context.environment.perform_action(match (&arbiter.loss, &arbiter.claim) {
            (Some(loss), _) => self.choose_restoration(context.now, loss),
            (None, Some(record)) => Action::SwapRecord {
                expected: arbiter.current.as_ref().map_or(Revision(0), |(_, revision)| *revision),
                record: record.clone(),
            },
            (None, None) => Action::ReadRecord,
        });
    }

    pub(super) fn process_arbiter_reply<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) {
        if let Some(is_stored) = self.arbiter.probe_result.take() {
            self.arbiter.write_probe.handle_result(context.now, is_stored);
        }
        let Some(reply) = self.arbiter.reply.take() else { return };
        let agent = self.identity.host.agent;
        let is_current_request = self.arbiter.request_epoch.take() == Some(self.epoch);
        match reply {
            ArbiterReply::Unavailable => {
                let delay = (2 * self.arbiter.retry_delay)
                    .clamp(MIN_ARBITER_RETRY_DELAY, MAX_ARBITER_RETRY_DELAY);
                self.arbiter.retry_delay = delay;
                self.arbiter.delay_read(context.now + delay.mul_f32(0.5 + self.random.f32() / 2.0));
                // Otherwise the drain would last until this host reaches the arbiter again.
                return self.retire_if_replaced(context, |it| it.environment.is_draining(agent));
            }
            // Nothing is committed before epoch 1.
            ArbiterReply::RecordLost(_) if matches!(self.role, RoleState::Starting) => {
                self.arbiter.claim = None;
                self.completion = Some(Completion::StartFailed(StartFailure::ArbiterUnavailable));
            }
            ArbiterReply::RecordLost(revision) => {
                self.observe_record_loss(context.now, revision, None);
                return self.retire_if_replaced(context, |_| true);
            }
            ArbiterReply::Found(record, revision) if record.descriptor.id == self.descriptor.id => {
                if record.is_unverified || (is_current_request && self.is_rolled_back(&record)) {
                    self.observe_record_loss(context.now, revision, Some(&record));
                    return self.retire_if_replaced(context, |_| true);
                }
                self.observe_record(context, record, revision);
            }
            // The request may predate the first record of this match.
            _ if !is_current_request => {}
            _ if self.epoch > Epoch(0) => self.completion = Some(Completion::MatchOver),
            ArbiterReply::NameRemoved => {
                self.arbiter.claim = None;
                self.completion = Some(Completion::StartFailed(StartFailure::NameRemoved));
            }
            ArbiterReply::Found(record, _) if matches!(self.role, RoleState::Starting) => {
                self.arbiter.claim = None;
                self.completion = Some(Completion::StartFailed(StartFailure::NameTaken(record)));
            }
            // The primary has lost the name, and nothing is committed before epoch 1.
            ArbiterReply::Found(..) => self.completion = Some(Completion::Retired),
            ArbiterReply::Missing => self.arbiter.confirmed_at = Some(context.now),
        }
        self.arbiter.retry_delay = Duration::ZERO;
        self.is_status_stale |= self.arbiter.loss.take().is_some();
    }

    /// Returns whether `record` is earlier than one that the arbiter had stored before the request.
    fn is_rolled_back(&self, record: &MatchRecord) -> bool {
        // No replica enters the epoch of an end, so the writer of such an end has known an earlier record.
        let is_refuted_end = record.epoch == self.epoch && record.end.is_some();
        is_refuted_end || record.epoch < self.epoch.max(self.arbiter.request_reported_epoch)
    }

    /// Retires a member that has known for `REPLACED_MEMBER_TIMEOUT` that it is replaced, and has got no record.
    fn retire_if_replaced<E>(
        &mut self,
        context: &AdvanceContext<'_, E>,
        should_retire: impl FnOnce(&AdvanceContext<'_, E>) -> bool,
    ) {
        if self.is_replaced()
            && context.now - *self.arbiter.replaced_at.get_or_insert(context.now)
                >= REPLACED_MEMBER_TIMEOUT
            && should_retire(context)
        {
            (self.arbiter.claim, self.arbiter.current) = (None, None);
            self.completion = Some(Completion::Retired);
        }
    }

    /// Tells the host of the replaced primary if the reports of players are the only evidence against it.
    fn report_unreachable_primary<E: Environment>(
        &self,
        context: &mut AdvanceContext<'_, E>,
        migration_epoch: Option<Epoch>,
    ) {
        if self.find_loss_evidence(context) == Some("unreachable_for_players")
            && let Some(primary) = self.get_peer()
        {
            let report = PlayerReport { match_id: self.descriptor.id, migration_epoch };
            context
                .environment
                .perform_action(Action::SendPlayerReport(primary.host.agent, report));
        }
    }

    /// Derives the report on the current epoch from its record, if its primary has sent none.
    fn supply_missing_report<E: Environment>(&mut self, context: &AdvanceContext<'_, E>) {
        if matches!(self.role, RoleState::Backup(_))
            && let Some(record) = self.arbiter.get_current_record()
            && self.inherited_report.as_ref().is_none_or(|report| report.epoch < record.epoch)
        {
            let epoch_age = (context.now - self.epoch_started_at).as_nanos() as u64;
            let started_at = context.environment.get_wall_time().0.saturating_sub(epoch_age);
            self.inherited_report =
                Some(ReconfigurationReport::from_record(record, WallTime(started_at)));
        }
    }

    fn observe_record<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        record: Box<MatchRecord>,
        revision: Revision,
    ) {
        if record.epoch < self.epoch {
            return;
        }
        let own_id = self.identity.replica;
        let (epoch, is_over) = (record.epoch, record.end.is_some());
        let (is_primary, is_backup) =
            (record.primary.replica == own_id, record.backup.replica == own_id);
        let is_own_claim = self.arbiter.claim.as_ref().is_some_and(|it| record.is_result_of(it));
        let members = [record.backup.clone(), record.primary.clone()];
        let is_spare = matches!(self.role, RoleState::Spare(_));
        let migration_epoch = (self.arbiter.get_current_record())
            .filter(|previous| previous.cause == ReconfigurationCause::Migration)
            .map(|previous| previous.epoch);
        if is_own_claim {
            self.supply_missing_report(context);
        }
        self.arbiter.current = Some((record, revision));
        self.arbiter.confirmed_at = Some(context.now);
        match &mut self.role {
            _ if epoch > self.epoch => {}
            RoleState::Spare(state) if !is_over => return state.set_members(members),
            _ if is_primary || is_backup => return,
            _ => {}
        }
        self.arbiter.claim = None;
        if is_over && (is_primary || is_backup) {
            self.finish_match(context.environment, is_own_claim);
        } else if is_own_claim {
            self.report_unreachable_primary(context, migration_epoch);
            self.become_primary(context, epoch);
        } else if is_spare && is_backup {
            let [_, primary] = members;
            self.become_backup(context.now, epoch, primary);
        } else if is_spare && !is_over {
            self.enter_epoch(context.now, epoch, members.into());
        } else {
            self.completion = Some(Completion::Retired);
        }
    }
}
