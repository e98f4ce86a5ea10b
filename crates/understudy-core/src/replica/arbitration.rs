//! Converts between the configurations of the node and the records of the arbiter.

use std::time::Duration;

use understudy_protocol::ids::Revision;
use understudy_protocol::records::{MatchDescriptor, MatchEnd, MatchRecord};
use understudy_protocol::replication::{Configuration, RecordState};
use understudy_protocol::time::HostTime;

use super::advance_context::AdvanceContext;
use super::environment::{Action, ArbiterReply, Completion, Environment, StartFailure};
use super::{Replica, Role};
use crate::quorum::{self, ArbiterOperation, ArbiterRequest, Claim};

/// The interval at which a member asks for the record of an end that it has learned from a peer.
const END_READ_INTERVAL: Duration = Duration::from_millis(400);

/// The interval at which a replica offers a lost record as unverified, so that the name stays taken and an
/// operator can decide. A primary usually restores the record before the first offer.
const OFFER_INTERVAL: Duration = Duration::from_secs(1);

/// The state of a replica while the arbiter lacks its record.
#[derive(Debug, Clone, Copy)]
struct RecordLoss {
    started_at: HostTime,
    next_offer_at: HostTime,
}

/// What a replica knows about the arbiter, besides the configuration of its node.
#[derive(Debug)]
pub(super) struct ArbiterAccess {
    /// The configuration whose changes the replica has last followed.
    configuration: Configuration,
    /// Its record. It has an end only if the arbiter has returned that, or the replica has completed.
    record: Option<Box<MatchRecord>>,
    /// The latest write, until its outcome is known. A repeat stores the same record.
    claim: Option<Box<(Claim, MatchRecord)>>,
    is_in_flight: bool,
    loss: Option<RecordLoss>,
    /// The first revision of the latest content of the arbiter that has lacked the record.
    lost_in_content: Revision,
    /// Whether the arbiter has answered any request.
    pub has_answered: bool,
    /// Whether the arbiter has returned the end, or has answered a request that followed it.
    pub has_read_end: bool,
    /// Present once the replica has requested the record of the end.
    next_end_read_at: Option<HostTime>,
}

fn create_running_record(
    configuration: &Configuration,
    descriptor: &MatchDescriptor,
) -> Option<Box<MatchRecord>> {
    (configuration.revision != Revision(0) && configuration.members.len() >= 2)
        .then(|| Box::new(configuration.create_record(descriptor.clone(), None)))
}

impl ArbiterAccess {
    pub fn new(configuration: &Configuration, descriptor: &MatchDescriptor) -> Self {
        Self {
            configuration: configuration.clone(),
            record: create_running_record(configuration, descriptor),
            claim: None,
            is_in_flight: false,
            loss: None,
            lost_in_content: Revision(0),
            has_answered: false,
            has_read_end: false,
            next_end_read_at: None,
        }
    }
}

impl Replica {
    /// Returns the latest record of this match that the replica knows.
    pub fn get_record(&self) -> Option<&MatchRecord> {
        self.arbiter.record.as_deref()
    }

    /// Sets the record to that of the ended configuration of the node, with the details `end`.
    pub(super) fn set_end(&mut self, end: MatchEnd) {
        let record = self.get_configuration().create_record(self.descriptor.clone(), Some(end));
        self.arbiter.record = Some(Box::new(record));
    }

    /// Returns the revision of the latest record of this match that the replica has accepted, or 0.
    pub fn get_known_revision(&self) -> Revision {
        self.get_configuration().revision
    }

    /// Returns whether the first record of the match is not known to be stored.
    pub(super) fn is_starting(&self) -> bool {
        self.get_known_revision() == Revision(0)
    }

    /// Returns whether this replica has sent a claim whose outcome it does not know.
    pub fn has_pending_claim(&self) -> bool {
        self.arbiter.claim.is_some()
    }

    pub(super) fn is_claiming_end(&self) -> bool {
        self.arbiter.claim.as_ref().is_some_and(|claim| claim.0.end.is_some())
    }

    /// Returns whether the arbiter has no record on which this replica can claim.
    pub fn is_record_lost(&self) -> bool {
        !self.is_starting()
            && (self.node.is_record_lost()
                || self.get_configuration().state == RecordState::Unstored)
    }

    /// Makes the node read a lost record regularly, even if the primary works: it may be cut off from the arbiter.
    pub(super) fn poll_lost_record<E>(&mut self, context: &mut AdvanceContext<'_, E>) {
        if !self.is_record_lost() {
            self.arbiter.loss = None;
            return;
        }
        let (started_at, next_offer_at) = (context.now, context.now + OFFER_INTERVAL);
        let loss = self.arbiter.loss.get_or_insert(RecordLoss { started_at, next_offer_at });
        if context.is_due(loss.next_offer_at) {
            loss.next_offer_at = next_offer_at;
            self.node.request_record();
        }
    }

    /// Returns the request that reads the record. An offer returns it too.
    fn create_read(&self, now: HostTime) -> Action {
        if self.arbiter.loss.is_none_or(|loss| now < loss.started_at + OFFER_INTERVAL) {
            return Action::ReadRecord;
        }
        let configuration = self.get_configuration();
        Action::RestoreRecord {
            shard_revision: self.arbiter.lost_in_content.max(configuration.revision),
            record: Box::new(configuration.create_offer(self.descriptor.clone())),
        }
    }

    pub(super) fn send_arbiter_request<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        request: ArbiterRequest,
    ) {
        let ArbiterRequest { revision, operation, is_urgent } = request;
        self.arbiter.is_in_flight = true;
        let action = match operation {
            ArbiterOperation::Read => self.create_read(context.now),
            ArbiterOperation::Swap(claim) => {
                let record = self.create_claimed_record(context, *claim);
                Action::SwapRecord { expected: revision, record, is_urgent }
            }
            ArbiterOperation::Restore(claim) => {
                let record = self.create_claimed_record(context, *claim);
                Action::RestoreRecord { shard_revision: revision, record }
            }
        };
        context.environment.perform_action(action);
    }

    fn create_claimed_record<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        claim: Claim,
    ) -> Box<MatchRecord> {
        if let Some(pending) = self.arbiter.claim.as_ref().filter(|pending| pending.0 == claim) {
            return Box::new(pending.1.clone());
        }
        let end = claim.end.map(|end| self.describe_end(end, context.environment.get_wall_time()));
        let record = claim.configuration.create_record(self.descriptor.clone(), end);
        if record.end.is_none() && self.get_role() == Role::Follower {
            self.record_takeover_claim(context.now);
        }
        self.arbiter.claim = Some(Box::new((claim, record.clone())));
        Box::new(record)
    }

    pub(super) fn handle_arbiter_reply(&mut self, now: HostTime, reply: ArbiterReply) {
        self.arbiter.is_in_flight = false;
        let is_answer = !matches!(reply, ArbiterReply::Unavailable);
        let is_starting_primary = self.is_starting() && self.get_role() == Role::Primary;
        let reply = match reply {
            ArbiterReply::Found(record, revision) if record.descriptor.id == self.descriptor.id => {
                let configuration = Box::new(Configuration::from_record(&record, revision));
                if record.end.is_some() && self.completion.is_none() {
                    self.ending.has_recorded_end =
                        self.arbiter.claim.as_ref().is_some_and(|it| record.is_result_of(&it.1));
                    self.arbiter.record = Some(record);
                }
                quorum::ArbiterReply::Found(configuration)
            }
            // Nothing is released before the first record is stored.
            ArbiterReply::Found(record, _) if is_starting_primary => {
                return self.fail_start(StartFailure::NameTaken(record));
            }
            ArbiterReply::NameRemoved if is_starting_primary => {
                return self.fail_start(StartFailure::NameRemoved);
            }
            ArbiterReply::RecordLost(_) if is_starting_primary => {
                return self.fail_start(StartFailure::ArbiterUnavailable);
            }
            ArbiterReply::Found(..) | ArbiterReply::Missing | ArbiterReply::NameRemoved => {
                self.arbiter.record.take_if(|record| record.end.is_some());
                quorum::ArbiterReply::Removed
            }
            ArbiterReply::RecordLost(revision) => {
                if !self.is_record_lost() {
                    tracing::warn!(name = self.descriptor.name, epoch = %self.get_epoch(), "the arbiter lacks the record of this epoch");
                }
                self.arbiter.lost_in_content = self.arbiter.lost_in_content.max(revision);
                quorum::ArbiterReply::RecordLost(revision)
            }
            ArbiterReply::Unavailable => quorum::ArbiterReply::Unavailable,
        };
        self.node.handle_arbiter_reply(now, reply);
        self.arbiter.has_answered |= is_answer;
        self.arbiter.has_read_end |= (is_answer && self.arbiter.next_end_read_at.is_some())
            || self.get_record().is_some_and(|record| record.end.is_some());
    }

    pub(super) fn fail_start(&mut self, failure: StartFailure) {
        self.arbiter.claim = None;
        self.completion.get_or_insert(Completion::StartFailed(failure));
    }

    /// Reads the record of a node that has completed. Only the arbiter has the details of the end.
    pub(super) fn request_end_record<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) {
        let arbiter = &mut self.arbiter;
        if !arbiter.is_in_flight && arbiter.next_end_read_at.is_none_or(|it| context.is_due(it)) {
            (arbiter.is_in_flight, arbiter.next_end_read_at) =
                (true, Some(context.now + END_READ_INTERVAL));
            context.environment.perform_action(Action::ReadRecord);
        }
    }

    /// Follows the configuration of the node, if that has changed and has no end.
    pub(super) fn observe_configuration<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) {
        if !self.node.has_pending_claim(context.now) {
            self.arbiter.claim = None;
        }
        let configuration = self.node.get_configuration();
        if configuration.state == RecordState::Ended
            || !configuration.is_later_than(&self.arbiter.configuration)
        {
            return;
        }
        let previous = std::mem::replace(&mut self.arbiter.configuration, configuration.clone());
        self.arbiter.record = create_running_record(configuration, &self.descriptor);
        (self.arbiter.claim, self.is_status_stale) = (None, true);
        let is_new_epoch = configuration.epoch != previous.epoch;
        self.report_configuration(context, &previous);
        if is_new_epoch {
            self.update_report_delay(context, &previous);
        }
        if is_new_epoch || previous.revision == Revision(0) {
            self.epoch_started_at = context.now;
        }
    }
}
