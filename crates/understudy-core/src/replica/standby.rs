//! The life of a spare: it finds its leaders, learns that it has been named, or retires.
//!
//! It takes records only in the latest epoch that it knows, and only from a member that has checked
//! its position. Until a claim names it, all such records are on both members, so it can serve either.

use std::time::Duration;

use understudy_protocol::ids::{Epoch, ReplicaId};
use understudy_protocol::peer::{FollowerRole, Offer, PeerBody, PeerMessage};
use understudy_protocol::records::{HostIdentity, Member, ReconfigurationCause};
use understudy_protocol::spare::SpareMode;
use understudy_protocol::time::HostTime;

use super::advance_context::AdvanceContext;
use super::channel::Sender;
use super::environment::{Completion, Environment};
use super::messages::{create_reply, expects_answer};
use super::preview::Preview;
use super::replay::Replay;
use super::role::{BackupState, Leader, Peer, RoleState, SpareState, Upstream};
use super::timeouts::{
    CANDIDACY_POLL_DELAY, KEEPALIVE_INTERVAL, LEADER_TIMEOUT, MAX_POLL_INTERVAL, NOTICE_INTERVAL,
    ORPHAN_LIFETIME, SEALED_PEER_TIMEOUT,
};
use super::{Replica, ReplicaContext};
use crate::detector::PeerHealth;

/// The `ORPHAN_LIFETIME` on a draining host. It outlasts a routine pause of both members.
const DRAINING_ORPHAN_LIFETIME: Duration = Duration::from_secs(5);

/// An epoch has two members. A further leader replaces the oldest.
const MAX_LEADER_COUNT: usize = 2;

impl SpareState {
    /// Sets the `members` of the current epoch, to which this spare offers itself.
    pub fn set_members(&mut self, members: [Member; 2]) {
        let mut leaders = std::mem::take(&mut self.leaders);
        self.leaders.extend(members.map(|member| {
            let known = leaders.iter_mut().find(|leader| leader.member.replica == member.replica);
            Leader { upstream: known.and_then(|leader| leader.upstream.take()), member }
        }));
    }

    /// Makes an acknowledgement to each attached leader due.
    fn notify_leaders(&mut self) {
        for upstream in self.leaders.iter_mut().filter_map(|leader| leader.upstream.as_mut()) {
            upstream.is_answer_due = true;
        }
    }

    /// Repeats the acknowledgement to each leader with a pin, whose release may have been lost.
    fn remind_leaders<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        processless_sender: Option<Sender>,
    ) {
        let Some(since) = self.candidacy.get_start_time() else { return };
        if !context.is_due(self.next_reminder_at.max(since + KEEPALIVE_INTERVAL)) {
            return;
        }
        self.next_reminder_at = context.now + KEEPALIVE_INTERVAL;
        context.wake_at(self.next_reminder_at);
        for Leader { member, upstream } in &mut self.leaders {
            match (upstream, processless_sender) {
                _ if !self.candidacy.is_pinned_by(member.replica) => {}
                // A replica without a process sends no acknowledgements.
                (_, Some(sender)) => sender.send_body(context.environment, member, PeerBody::Gone),
                (Some(upstream), None) => upstream.is_answer_due = true,
                (None, None) => {}
            }
        }
    }

    fn attach_leader(&mut self, now: HostTime, replica: ReplicaId, host: HostIdentity) {
        self.heard_at = now;
        let index = self.leaders.iter().position(|leader| leader.member.replica == replica);
        let upstream = index.and_then(|index| self.leaders.remove(index).upstream);
        if self.leaders.len() == MAX_LEADER_COUNT {
            self.leaders.remove(0);
        }
        let upstream = Upstream { heard_at: now, ..upstream.unwrap_or(Upstream::new(now)) };
        self.leaders.push(Leader { member: Member { replica, host }, upstream: Some(upstream) });
    }
}

impl Replica {
    /// Turns a member that has retired into a new replica, which offers itself as the spare. Its
    /// process keeps its state, so it needs no copy if its records are a prefix of the new log.
    pub fn into_spare(
        mut self: Box<Self>,
        now: HostTime,
        context: &ReplicaContext<'_>,
    ) -> Option<Box<Self>> {
        if !self.can_become_spare() {
            return None;
        }
        let (record, revision) = self.arbiter.current.take()?;
        // The log does not determine the state of such a process, so only its pages are of use.
        let was_preempted = self.preempted_step.is_some()
            || matches!(
                record.cause,
                ReconfigurationCause::Preemption | ReconfigurationCause::Drift
            )
            || self.role.get_replay().is_some_and(|replay| replay.was_preempted);
        self.sessions.enter_standby();
        let members = [record.backup.clone(), record.primary.clone()];
        let mut state = SpareState::new(now, self.log.get_end(), members);
        state.replay.was_preempted = was_preempted;
        let Self { descriptor, execution, sessions, log, clock, granted_lease_expiry, .. } = *self;
        let id = ReplicaId(context.random_seed);
        let mut spare = Box::new(Self::new(now, context, descriptor, id, execution, sessions, log));
        spare.role = RoleState::Spare(state);
        spare.epoch = record.epoch;
        spare.clock = clock;
        spare.granted_lease_expiry = granted_lease_expiry;
        spare.arbiter.current = Some((record, revision));
        spare.arbiter.confirmed_at = Some(now);
        Some(spare)
    }

    /// Returns whether [`Self::into_spare`] would return a replica.
    pub fn can_become_spare(&self) -> bool {
        self.completion == Some(Completion::Retired)
            && self.role.get_peer().is_some()
            && self.process_failure.is_none()
            && self.ending.exported_lengths.is_none()
            && self.get_record().is_some_and(|record| record.end.is_none())
    }

    /// Returns whether this replica should become a spare even on a draining host. A failover has replaced
    /// it without a comparison of memory, so a vote may need it.
    pub fn should_return_as_voter(&self) -> bool {
        self.can_become_spare()
            && self.execution.metadata.spare_mode != SpareMode::Pages
            && self.get_record().is_some_and(|record| {
                record.epoch > self.epoch.get_next()
                    || matches!(
                        record.cause,
                        ReconfigurationCause::PrimaryLost | ReconfigurationCause::BackupLost
                    )
            })
    }

    /// Returns whether this is a spare that a claim may name. It must then not be removed.
    pub fn is_candidate(&self) -> bool {
        matches!(&self.role, RoleState::Spare(state) if state.is_candidate())
    }

    /// Returns whether this spare has just become a candidate, so that a claim will probably name it.
    pub(crate) fn is_awaiting_claim(&self, now: HostTime) -> bool {
        matches!(&self.role, RoleState::Spare(state)
            if state.candidacy.get_start_time().is_some_and(|since| now < since + SEALED_PEER_TIMEOUT))
    }

    /// Returns whether this replica is a spare that no claim may name.
    pub fn can_yield_process(&self) -> bool {
        matches!(&self.role, RoleState::Spare(state) if !state.is_candidate())
    }

    /// Returns whether the process has a record whose step it has not finished.
    pub(crate) fn is_running_step(&self) -> bool {
        !self.execution.is_idle()
    }

    /// Retires this replica so that a transfer can use its process, unless it is or may become a member.
    pub fn yield_process(&mut self) {
        if self.can_yield_process() {
            self.completion.get_or_insert(Completion::Retired);
        }
    }

    fn create_offer(&self, is_attached: bool) -> PeerBody<'static> {
        let is_replayable = self.role.get_replay().is_some_and(|replay| !replay.was_preempted);
        let position = is_replayable.then(|| self.log.get_end());
        PeerBody::Offer(Box::new(Offer { host: self.identity.host.clone(), position, is_attached }))
    }

    /// Moves this spare to a later `epoch`, whose record omits it. The bytes that it has not run may
    /// not be part of the log of that epoch.
    pub(super) fn enter_epoch(&mut self, now: HostTime, epoch: Epoch, members: Vec<Member>) {
        let RoleState::Spare(state) = &mut self.role else { return };
        let previous = std::mem::replace(state, SpareState::new(now, self.log.get_end(), members));
        state.is_second = previous.is_second;
        state.replay = previous.replay.restart_from(self.log.get_end());
        self.epoch = epoch;
        self.arbiter.forget_other_epochs(epoch);
    }

    /// Makes this spare the backup of `primary`, whose claim on `epoch` has won.
    pub(super) fn become_backup(&mut self, now: HostTime, epoch: Epoch, primary: Member) {
        let RoleState::Spare(state) = &mut self.role else { return };
        let leader = state.leaders.iter_mut().find(|it| it.member.replica == primary.replica);
        let upstream =
            leader.and_then(|leader| leader.upstream.take()).unwrap_or(Upstream::new(now));
        self.role = RoleState::Backup(BackupState {
            primary: Peer::new(now, primary),
            upstream,
            replay: std::mem::replace(&mut state.replay, Replay::new(self.log.get_end())),
            preview: Preview::default(),
            interrupted_since: None,
            drift_repeats_until: HostTime(0),
            configuration_version: 0,
            spare: None,
            second_spare: None,
        });
        self.epoch = epoch;
        self.epoch_started_at = now;
        self.arbiter.forget_other_epochs(epoch);
    }

    /// Handles a message for this spare. Returns an answer for the address that it came from.
    pub(super) fn handle_leader_message(
        &mut self,
        now: HostTime,
        message: PeerMessage<'_>,
    ) -> Option<PeerMessage<'static>> {
        let RoleState::Spare(state) = &mut self.role else { return None };
        if message.epoch < self.epoch {
            return expects_answer(&message.body)
                .then(|| create_reply(&message, self.epoch, PeerBody::Dismissed));
        }
        let (is_later, is_candidate) = (message.epoch > self.epoch, state.is_candidate());
        let leader = (state.leaders.iter_mut())
            .find(|leader| leader.member.replica == message.sender && leader.upstream.is_some());
        match (&message.body, leader) {
            // Only the record tells a candidate whether a later epoch has named it.
            (PeerBody::Follow(_), _) if is_later && is_candidate => self.arbiter.request_read(),
            (PeerBody::Follow(host), _) => {
                if is_later {
                    self.enter_epoch(now, message.epoch, Vec::new());
                }
                if let RoleState::Spare(state) = &mut self.role {
                    state.attach_leader(now, message.sender, (**host).clone());
                }
                return Some(create_reply(&message, self.epoch, self.create_offer(true)));
            }
            // A leader calls a candidate its backup only if its claim has won.
            (PeerBody::Append(append), Some(leader))
                if append.role == FollowerRole::Backup
                    && is_candidate
                    && message.epoch == self.epoch.get_next() =>
            {
                let primary = leader.member.clone();
                self.become_backup(now, message.epoch, primary);
                return self.handle_message(now, message);
            }
            (PeerBody::Append(append), Some(Leader { upstream: Some(upstream), .. }))
                if !is_later
                    && state.candidacy.admit_append(
                        now,
                        message.sender,
                        append.role,
                        append.lease.requested_at.max(upstream.lease.0.requested_at),
                    ) =>
            {
                let was_reconfiguring = upstream.is_reconfiguring;
                let expiry = state.replay.handle_append(now, upstream, append);
                if upstream.is_reconfiguring != was_reconfiguring {
                    state.notify_leaders();
                }
                self.granted_lease_expiry = self.granted_lease_expiry.max(expiry);
                state.heard_at = now;
                state.is_second = append.role == FollowerRole::SecondSpare;
            }
            _ if is_later => self.arbiter.request_read(),
            (PeerBody::Release(time), _) => state.candidacy.release_pin(message.sender, *time),
            (PeerBody::Gone, Some(_)) if is_candidate => self.arbiter.request_read(),
            // Only one member exists in epoch 0, and it never takes back a dismissal.
            (PeerBody::Dismissed, _) if !is_candidate || self.epoch == Epoch(0) => {
                self.completion = Some(Completion::Retired)
            }
            _ => {}
        }
        None
    }

    /// Lets a spare whose leaders are silent or slow find out whether it has been named, and offer itself. A
    /// candidate never discards itself on a timeout, since a claim that names it may still take effect.
    pub(super) fn watch_leaders<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let sender = self.get_sender();
        let RoleState::Spare(state) = &mut self.role else { return };
        let has_process = self.process_failure.is_none();
        let silence = context.now - state.heard_at;
        let is_abandoned = match state.is_candidate() {
            // Nothing is committed before epoch 1, so a start that is abandoned loses nothing.
            true => {
                self.epoch == Epoch(0)
                    && self.arbiter.confirmed_at > Some(state.heard_at + ORPHAN_LIFETIME)
            }
            false => {
                !has_process
                    || silence >= ORPHAN_LIFETIME
                    || (silence >= DRAINING_ORPHAN_LIFETIME
                        && context.environment.is_draining(self.identity.host.agent))
            }
        };
        if is_abandoned {
            self.completion = Some(Completion::Retired);
            return;
        }
        state.remind_leaders(context, (!has_process).then_some(sender));
        let leader = state.find_latest_leader();
        let is_leader_lost = state.is_candidate()
            && leader.is_some_and(|it| {
                context.environment.get_health(it.host.agent) != PeerHealth::Alive
            });
        let is_silent = is_leader_lost || context.is_due(state.heard_at + LEADER_TIMEOUT);
        // The leader may have lost the arbiter between its claim and the reply.
        let overdue_since = (state.candidacy.get_start_time())
            .filter(|since| self.epoch > Epoch(0) && context.is_due(*since + CANDIDACY_POLL_DELAY));
        if (is_silent || leader.is_none()) && has_process && context.is_due(state.next_offer_at) {
            state.next_offer_at =
                context.now + (silence / 16).clamp(NOTICE_INTERVAL, MAX_POLL_INTERVAL);
            context.wake_at(state.next_offer_at);
            self.send_offers(context.environment);
        }
        if is_silent {
            self.poll_record(context, silence);
        } else if let Some(since) = overdue_since {
            self.poll_record(context, context.now - since);
        }
    }

    fn send_offers(&self, environment: &mut impl Environment) {
        let RoleState::Spare(state) = &self.role else { return };
        for leader in &state.leaders {
            let offer = self.create_offer(leader.upstream.is_some());
            self.get_sender().send_body(environment, &leader.member, offer);
        }
    }
}
