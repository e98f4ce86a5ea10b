//! The winner of a claim, until it has sealed the earlier epochs and adopted the highest log.

use understudy_protocol::ids::{Epoch, ReplicaId};
use understudy_protocol::records::Member;
use understudy_protocol::replication::{
    Body, EntryPosition, LogProgress, SealReply, TakeoverCause,
};
use understudy_protocol::time::HostTime;

use super::environment::{End, Environment};
use super::lease::find_lease_end;
use super::log::MalformedEntry;
use super::receiver::LogReceiver;
use super::state::ReplicaState;
use super::timers::{
    KEEPALIVE_INTERVAL, MIN_RETRY_DELAY, SILENCE_TIMEOUT, SLOW_TAKEOVER_TIME, Timer,
};
use crate::detector::PeerHealth;

/// The reply of another member. Its log does not change in this epoch until the claimant appends.
#[derive(Debug, Clone, Copy)]
pub(super) struct SealedMember {
    pub replica: ReplicaId,
    pub reply: SealReply,
    pub received_at: HostTime,
}

#[derive(Debug)]
enum Stage {
    /// It waits for a seal quorum.
    Sealing,
    /// It copies the highest log of a seal quorum, and the files of its records.
    Fetching {
        source: ReplicaId,
        end: EntryPosition,
        receiver: LogReceiver,
        last_received_at: HostTime,
    },
    /// `source` has discarded entries that the claimant lacks, or files of it do not arrive, and is asked to take over.
    Resigning { source: ReplicaId, started_at: HostTime },
}

#[derive(Debug)]
pub(super) struct Claimant {
    stage: Stage,
    sealed_members: Vec<SealedMember>,
    /// The ends of the logs of members that suspected the predecessor, by their polls. They promise nothing.
    polled_logs: Vec<(ReplicaId, EntryPosition)>,
    /// The members whose log has not arrived.
    failed_sources: Vec<ReplicaId>,
    started_at: HostTime,
    /// Since when the fetch of a file has failed.
    blocked_since: Option<HostTime>,
}

impl Claimant {
    pub fn new(
        now: HostTime,
        state: &mut ReplicaState,
        polled_logs: Vec<(ReplicaId, EntryPosition)>,
    ) -> Self {
        state.timers.set_timer(Timer::Transmission, now);
        Self {
            stage: Stage::Sealing,
            sealed_members: Vec::new(),
            polled_logs,
            failed_sources: Vec::new(),
            started_at: now,
            blocked_since: None,
        }
    }

    pub fn get_start_time(&self) -> HostTime {
        self.started_at
    }

    pub fn get_sealed_members(&self) -> &[SealedMember] {
        &self.sealed_members
    }

    /// Returns when no earlier primary can have a lease.
    pub fn find_lease_end(&self, now: HostTime, state: &ReplicaState) -> HostTime {
        let own_reply = state.create_seal_reply(now);
        let replies = self.sealed_members.iter().map(|it| (it.received_at, &it.reply));
        find_lease_end(replies.chain([(now, &own_reply)]))
    }

    /// Returns the end of the log of `replica` by its poll, if the local log contains it.
    pub fn find_polled_log_end(
        &self,
        replica: ReplicaId,
        state: &ReplicaState,
    ) -> Option<EntryPosition> {
        let (_, log_end) = *self.polled_logs.iter().find(|(it, _)| *it == replica)?;
        state.log.find_floor(log_end).filter(|floor| *floor == log_end)
    }

    fn is_sealed(&self, replica: ReplicaId) -> bool {
        self.sealed_members.iter().any(|member| member.replica == replica)
    }

    fn list_unsealed_members<'a>(
        &self,
        state: &'a ReplicaState,
    ) -> impl Iterator<Item = &'a Member> {
        (state.configuration.members[1..].iter())
            .filter(|it| !self.is_sealed(it.replica) && !state.gone_members.contains(&it.replica))
    }

    fn enter_stage(&mut self, now: HostTime, state: &mut ReplicaState, stage: Stage) {
        self.stage = stage;
        state.drop_unstored_entries();
        state.timers.set_timer(Timer::Transmission, now);
    }

    /// Handles a message of the current epoch from `sender`.
    pub fn handle_body(
        &mut self,
        now: HostTime,
        state: &mut ReplicaState,
        sender: ReplicaId,
        body: &Body<'_>,
    ) -> Result<(), MalformedEntry> {
        let is_new_member = !self.is_sealed(sender)
            && state.configuration.find_member_index(sender).is_some_and(|index| index > 0);
        match (&mut self.stage, body) {
            (_, Body::Sealed(reply)) if is_new_member => {
                self.sealed_members.push(SealedMember {
                    replica: sender,
                    reply: **reply,
                    received_at: now,
                });
            }
            (
                Stage::Fetching { source, receiver, last_received_at, end },
                &Body::Suffix { base, fragment, is_last },
            ) if *source == sender => {
                let Some(base) = base else {
                    self.enter_stage(
                        now,
                        state,
                        Stage::Resigning { source: sender, started_at: now },
                    );
                    return Ok(());
                };
                let previous_progress = receiver.get_progress(state);
                receiver.match_base(state, base);
                receiver.receive_fragment(state, fragment, Epoch(state.get_epoch().0 - 1))?;
                // An answer without bytes counts only while a file is awaited.
                if receiver.get_position(state) == *end
                    || receiver.get_progress(state) != previous_progress
                {
                    *last_received_at = now;
                }
                if is_last && receiver.get_progress(state) != previous_progress {
                    state.timers.set_timer(Timer::Transmission, now);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns whether the local log is now the highest of a seal quorum.
    pub fn update_state(
        &mut self,
        now: HostTime,
        state: &mut ReplicaState,
        environment: &mut impl Environment,
    ) -> bool {
        let has_quorum = self.sealed_members.len() + 1 >= state.get_members().get_seal_size();
        if let Some(end) =
            state.find_unsealed_end(now).filter(|end| !has_quorum || *end != End::Loss)
        {
            state.try_send_claim(now, environment, |state| state.create_end_claim(end));
        } else if now - self.started_at > SLOW_TAKEOVER_TIME {
            state.arbiter.poll_record();
        }
        let is_blocked = state.log.find_missing_file().is_some()
            && environment.get_host_report().is_process_blocked;
        self.blocked_since = is_blocked.then(|| self.blocked_since.unwrap_or(now));
        let log_end = state.log.get_stored_end().position;
        let failed_source = match self.stage {
            Stage::Sealing => None,
            Stage::Fetching { end, .. } if log_end == end => {
                self.stage = Stage::Sealing;
                None
            }
            Stage::Fetching { source, .. }
                if self.blocked_since.is_some_and(|since| now - since >= SILENCE_TIMEOUT) =>
            {
                // A source without a process could only hand over again, and so could one that has just done so.
                let has_resigned =
                    matches!(
                        state.arbiter.takeover_cause,
                        Some(
                            TakeoverCause::PrimaryStalled
                                | TakeoverCause::ProcessUnusable
                                | TakeoverCause::QuorumUnavailable
                        )
                    ) && state.configuration.members.last().is_some_and(|it| it.replica == source);
                let can_lead = |it: &SealedMember| {
                    it.replica == source && it.reply.execution.process.is_some()
                };
                if !has_resigned && self.sealed_members.iter().any(can_lead) {
                    self.enter_stage(now, state, Stage::Resigning { source, started_at: now });
                    return false;
                }
                Some(source)
            }
            Stage::Fetching { source, last_received_at: since, .. }
            | Stage::Resigning { source, started_at: since } => {
                if now - since < SILENCE_TIMEOUT {
                    return false;
                }
                Some(source)
            }
        };
        if let Some(source) = failed_source {
            // The rank of the local log has not decreased, so any other seal quorum will do.
            self.sealed_members.retain(|member| member.replica != source);
            self.failed_sources.retain(|replica| *replica != source);
            self.failed_sources.push(source);
            self.enter_stage(now, state, Stage::Sealing);
        }
        if self.sealed_members.len() + 1 < state.get_members().get_seal_size() {
            return false;
        }
        // A member whose records are not adopted must discard its process.
        // Each lease covers a few round trips.
        state.timers.start_timer(
            Timer::SealGrace,
            state.grants.expires_at.max(now + state.settings.lease_duration),
        );
        let is_alive = |member: &Member| {
            environment.get_health(member.host.agent) == PeerHealth::Alive
                && !environment.is_overdue(member.host.agent)
        };
        // Without any process nothing can resume, so the wait is free.
        let has_process = state.process.is_some()
            || self.sealed_members.iter().any(|it| it.reply.execution.process.is_some());
        let is_in_grace = state.timers.is_running(Timer::SealGrace, now);
        let has_verifier = (self.sealed_members.iter()).any(|it| {
            it.reply.execution.process.is_some_and(|it| it.certification_position.is_none())
        });
        // The first append can follow the seal of a member that has nothing to add, and need not wait for its reply.
        let is_awaited = |member: &Member| {
            is_alive(member)
                && !(has_verifier && self.find_polled_log_end(member.replica, state).is_some())
        };
        if self
            .list_unsealed_members(state)
            .any(|member| !has_process || (is_in_grace && is_awaited(member)))
        {
            return false;
        }
        // A log with other records could discard the local process, and its source has no working one to replace that.
        // An idle process has not shown that it works, and with under four members all others may have failed.
        let needs_evidence = !state.has_spare_member();
        let is_harmful = |member: &SealedMember| {
            state.process.as_ref().is_some_and(|process| {
                member.reply.log_end.epoch > log_end.epoch
                    || (member.reply.log_end > log_end && process.is_ahead_of_log())
            }) && (needs_evidence
                || member.reply.execution.process.is_none()
                || member.reply.is_process_stalled)
        };
        let has_failed = |member: &SealedMember| {
            self.failed_sources.contains(&member.replica) || is_harmful(member)
        };
        let working_count = self.sealed_members.iter().filter(|it| !has_failed(it)).count();
        let needs_all = working_count + 1 < state.get_members().get_seal_size();
        let highest = (self.sealed_members.iter())
            .filter(|member| needs_all || !has_failed(member))
            .max_by_key(|member| (member.reply.log_end, !has_failed(member)));
        let Some(&source) = highest.filter(|member| member.reply.log_end > log_end) else {
            return true;
        };
        let receiver = LogReceiver::Unmatched(log_end);
        self.enter_stage(
            now,
            state,
            Stage::Fetching {
                source: source.replica,
                end: source.reply.log_end,
                receiver,
                last_received_at: now,
            },
        );
        false
    }

    pub fn send_messages(
        &mut self,
        now: HostTime,
        state: &mut ReplicaState,
        environment: &mut impl Environment,
    ) {
        if !state.timers.has_expired(Timer::Transmission, now) {
            return;
        }
        for member in self.list_unsealed_members(state) {
            state.send_body(environment, member, state.describe_configuration(false));
            state.send_body(environment, member, Body::Seal);
        }
        for member in &state.configuration.members[1..] {
            let body = match &self.stage {
                Stage::Fetching { source, receiver, .. } if *source == member.replica => {
                    let received_offset = match receiver.get_progress(state) {
                        LogProgress::Unmatched(_) => 0,
                        LogProgress::Matched { received_offset, .. } => received_offset,
                    };
                    Body::Fetch { position: receiver.get_position(state), received_offset }
                }
                Stage::Resigning { source, .. } if *source == member.replica => {
                    Body::HandOver(TakeoverCause::ProcessUnusable)
                }
                // It would otherwise suspect this claimant.
                _ if self.is_sealed(member.replica)
                    && now - self.started_at > KEEPALIVE_INTERVAL =>
                {
                    Body::Seal
                }
                _ => continue,
            };
            state.send_body(environment, member, body);
        }
        // Players wait, so the delay grows slowly.
        let delay = ((now - self.started_at) / 32).clamp(MIN_RETRY_DELAY, KEEPALIVE_INTERVAL);
        state.timers.set_timer(Timer::Transmission, now + delay);
    }
}
