//! The one procedure that changes the members of a match: seed, seal, claim, resume.

use std::time::Duration;

use understudy_protocol::ids::{AgentId, Epoch, ReplicaId, Step};
use understudy_protocol::peer::PeerBody;
use understudy_protocol::records::{
    MatchRecord, Member, ReconfigurationCause, ReconfigurationReport,
};
use understudy_protocol::time::HostTime;

use super::environment::{Action, Environment};
use super::failure::{Peer, Verdict};
use super::follower::Follower;
use super::seeding::{Candidate, Phase};
use super::turn::Turn;
use super::{Replica, Role};
use crate::authority::CommittedStep;

/// The times of one reconfiguration.
#[derive(Debug, Clone, Copy)]
struct Timeline {
    cause: ReconfigurationCause,
    started_at: HostTime,
    decided_at: Option<HostTime>,
    confirmed_at: HostTime,
}

/// The report of a won claim, until output resumes.
#[derive(Debug)]
struct UnfinishedReport {
    report: ReconfigurationReport,
    started_at: HostTime,
    frozen_at: HostTime,
}

#[derive(Debug, Default)]
pub(super) struct Reconfiguration {
    timeline: Option<Timeline>,
    pub candidate: Option<Candidate>,
    pub snapshot_step: Step,
    pub next_attempt_at: HostTime,
    /// The hosts on which an attempt has failed.
    pub excluded_agents: Vec<AgentId>,
    /// Whether a failed transfer to the spare has been repeated. The next failure excludes its host.
    pub has_retried_spare: bool,
    /// The candidate that was dismissed because the host of the spare counted as failed.
    pub unreachable_candidate: Option<Member>,
    /// Whether a whole snapshot has been cancelled for the spare. A host that keeps failing cancels no second one.
    pub has_returned_to_spare: bool,
    /// Whether the latest attempt did not start because its named host is unknown, local or failed.
    pub is_target_unavailable: bool,
    /// Whether no step may follow the snapshot until the claim, because the candidate would drift.
    pub should_hold_steps: bool,
    unfinished_report: Option<UnfinishedReport>,
}

impl Reconfiguration {
    pub fn is_in_progress(&self) -> bool {
        self.timeline.is_some()
    }

    /// Returns whether the other member must be replaced. A migration keeps it, and may never find a target.
    pub fn is_repairing(&self) -> bool {
        self.timeline.is_some_and(|timeline| timeline.cause != ReconfigurationCause::Migration)
    }

    /// Returns whether staging must pause. A migration may wait for its target longer than a spare lasts.
    pub fn is_blocking_staging(&self) -> bool {
        self.is_in_progress() && !self.is_target_unavailable
    }

    pub fn get_decision_time(&self) -> Option<HostTime> {
        self.timeline?.decided_at
    }

    pub fn is_holding_steps(&self) -> bool {
        self.should_hold_steps && self.get_follower().is_some()
    }

    pub fn has_unfinished_report(&self) -> bool {
        self.unfinished_report.is_some()
    }

    pub fn get_candidate_id(&self) -> Option<ReplicaId> {
        self.candidate.as_ref().map(|candidate| candidate.member.replica)
    }

    pub fn get_follower(&self) -> Option<&Follower> {
        self.candidate.as_ref()?.follower.as_ref()
    }

    pub fn get_follower_mut(&mut self) -> Option<&mut Follower> {
        self.candidate.as_mut()?.follower.as_mut()
    }

    /// Returns the candidate once it exists on its host.
    pub fn get_running_candidate(&mut self) -> Option<(&Member, &mut Follower)> {
        let candidate =
            self.candidate.as_mut().filter(|candidate| candidate.phase == Phase::Following)?;
        Some((&candidate.member, candidate.follower.as_mut()?))
    }
}

fn count_microseconds(duration: Duration) -> u64 {
    duration.as_micros() as u64
}

impl Replica {
    /// Returns the reason for the reconfiguration in progress.
    pub fn get_verdict(&self) -> Option<Verdict> {
        let timeline = self.reconfiguration.timeline?;
        Some(Verdict { cause: timeline.cause, is_decided: timeline.decided_at.is_some() })
    }

    /// Takes the reconfiguration as far as the current state allows.
    pub(super) fn advance_reconfiguration<E: Environment>(&mut self, turn: &mut Turn<'_, E>) {
        // A sent claim never changes. Only its outcome ends the reconfiguration.
        if self.arbiter.claim.is_some() {
            return;
        }
        // A seal is never withdrawn, even if the other member answers again.
        let sealed_verdict = self
            .sealed_step
            .and(self.reconfiguration.timeline)
            .map(|timeline| Verdict { cause: timeline.cause, is_decided: true });
        let Some(verdict) = self
            .judge_peer(turn)
            .filter(|verdict| verdict.is_decided || sealed_verdict.is_none())
            .or(sealed_verdict)
        else {
            if self.reconfiguration.is_in_progress() {
                self.dismiss_candidate(turn.environment);
                let unfinished_report = self.reconfiguration.unfinished_report.take();
                self.reconfiguration =
                    Reconfiguration { unfinished_report, ..Reconfiguration::default() };
            }
            return;
        };
        if verdict.cause != ReconfigurationCause::Migration {
            self.cancel_precopy(turn.environment);
            self.cancel_whole_snapshot(turn);
        }
        self.record_verdict(turn, verdict);
        self.advance_seeding(turn, verdict);

        let has_caught_up =
            self.reconfiguration.candidate.as_ref().is_some_and(Candidate::has_caught_up);
        // Sealing stops the match until a claim is decided, so it waits for evidence of the arbiter.
        // The reads also show whether this replica is still a member, so they continue after the seal.
        let is_arbiter_reachable = self.arbiter.require_recent_read(turn);
        if self.sealed_step.is_none() && verdict.is_decided && has_caught_up && is_arbiter_reachable
        {
            self.seal_epoch();
        }
        self.claim_next_epoch(turn.now);
    }

    /// Ends the paced pass of a migration, if an urgent seeding of the spare needs no more pages. The
    /// caller has another reason to reconfigure, so players wait.
    fn cancel_precopy(&mut self, environment: &mut impl Environment) {
        if let Some(candidate) = &self.reconfiguration.candidate
            && candidate.is_precopying()
            && let Some(spare) = self.find_seedable_spare(environment)
            && (self.spare.has_most_pages() || spare.host.agent == candidate.member.host.agent)
        {
            self.dismiss_candidate(environment);
            self.reconfiguration.timeline = None;
        }
    }

    fn record_verdict<E: Environment>(&mut self, turn: &mut Turn<'_, E>, verdict: Verdict) {
        let now = turn.now;
        let is_loss = matches!(
            verdict.cause,
            ReconfigurationCause::PrimaryLost | ReconfigurationCause::BackupLost
        );
        let started_at = self.peer.as_ref().filter(|_| is_loss).map_or(now, |peer| peer.heard_at);
        let timeline = self.reconfiguration.timeline.get_or_insert(Timeline {
            cause: verdict.cause,
            started_at,
            decided_at: None,
            confirmed_at: now,
        });
        if timeline.decided_at.is_none() && verdict.is_decided {
            timeline.cause = verdict.cause;
            timeline.decided_at = Some(now);
            let peer_host = self.peer.as_ref().map(|peer| peer.member.host.name.as_str());
            let evidence = self.find_loss_evidence(turn);
            tracing::info!(name = self.descriptor.name, epoch = %self.epoch, cause = ?verdict.cause, peer_host, evidence, "reconfiguring");
        }
        if matches!(verdict.cause, ReconfigurationCause::Drift | ReconfigurationCause::Preemption) {
            self.reconfiguration.should_hold_steps = true;
        }
    }

    /// Stops acknowledging and committing in this epoch, and fixes the state that the candidate must
    /// confirm: all that is committed, or on a backup all that it may have acknowledged.
    pub(super) fn seal_epoch(&mut self) {
        self.sealed_step = Some(match self.role {
            Role::Primary => self.execution.facts.committed_step,
            Role::Backup | Role::Candidate => self.execution.submitted_step,
        });
        if let Some(peer) = &mut self.peer {
            peer.reset_notice_timer();
        }
        if let Some(follower) = self.reconfiguration.get_follower_mut() {
            follower.request_flush();
        }
    }

    fn claim_next_epoch(&mut self, now: HostTime) {
        let reconfiguration = &mut self.reconfiguration;
        let (Some(sealed_step), Some(candidate), Some(timeline)) =
            (self.sealed_step, &reconfiguration.candidate, &mut reconfiguration.timeline)
        else {
            return;
        };
        // The candidate may succeed this replica at once, so it must wait out the same leases.
        let knows_leases = self.granted_lease_expiry <= now
            || candidate
                .follower
                .as_ref()
                .is_some_and(|follower| follower.lease_expiry >= self.granted_lease_expiry);
        if !candidate.has_confirmed(sealed_step) || !knows_leases {
            return;
        }
        timeline.confirmed_at = now;
        let previous = self.arbiter.get_current_record();
        let count_cause = |cause| u32::from(timeline.cause == cause);
        self.arbiter.claim = Some(Box::new(MatchRecord {
            descriptor: self.descriptor.clone(),
            epoch: self.epoch.get_next(),
            primary: self.identity.clone(),
            backup: candidate.member.clone(),
            cause: timeline.cause,
            drift_count: previous.map_or(0, |record| record.drift_count)
                + count_cause(ReconfigurationCause::Drift),
            preemption_count: previous.map_or(0, |record| record.preemption_count)
                + count_cause(ReconfigurationCause::Preemption),
            end: None,
        }));
    }

    /// Starts `epoch`, which the claim of this replica has won.
    pub(super) fn become_primary<E: Environment>(&mut self, turn: &mut Turn<'_, E>, epoch: Epoch) {
        let now = turn.now;
        let Reconfiguration {
            timeline: Some(timeline),
            candidate: Some(candidate),
            snapshot_step,
            ..
        } = std::mem::take(&mut self.reconfiguration)
        else {
            unreachable!("a claim keeps its timeline and its candidate");
        };
        let previous_peer = self.peer.replace(Peer::new(now, candidate.member.clone()));
        let previous_backup = std::mem::replace(&mut self.backup, candidate.follower);
        let report = ReconfigurationReport {
            epoch,
            cause: timeline.cause,
            primary_host: self.identity.host.name.clone(),
            backup_host: candidate.member.host.name.clone(),
            completed_at: turn.environment.get_wall_time(),
            detected_microseconds: count_microseconds(
                timeline.decided_at.unwrap_or(now) - timeline.started_at,
            ),
            seeded_microseconds: count_microseconds(timeline.confirmed_at - timeline.started_at),
            claimed_microseconds: count_microseconds(now - timeline.started_at),
            resumed_microseconds: 0,
            freeze_microseconds: 0,
            seeded_bytes: candidate.seeded_bytes,
            drift_step: previous_backup.and_then(|backup| backup.drift_step).map(|step| step.0),
            replaced_host: previous_peer.as_ref().map(|peer| peer.member.host.name.clone()),
        };
        self.reconfiguration.unfinished_report = Some(UnfinishedReport {
            report,
            started_at: timeline.started_at,
            frozen_at: self.committed_at,
        });

        self.drift_backoff = self.get_next_drift_backoff(now, timeline.cause);
        self.preempted_step = self.preempted_step.filter(|step| *step > snapshot_step);
        if self.role != Role::Primary {
            self.predecessor = previous_peer.as_ref().map(|peer| peer.member.replica);
        }
        self.role = Role::Primary;
        self.epoch = epoch;
        self.epoch_started_at = now;
        self.observing_since = now;
        self.sealed_step = None;
        self.upstream = None;
        self.sessions.activate_epoch(now, epoch);
        self.sessions.commit_step(CommittedStep(self.execution.facts.committed_step));
        if let Some(previous_peer) = &previous_peer {
            self.send_to_member(turn.environment, &previous_peer.member, PeerBody::Dismissed);
        }
        let retired_host = previous_peer.filter(|peer| !peer.is_gone).map(|peer| peer.member.host);
        self.reset_spare(turn, retired_host);
    }

    /// Makes this candidate the backup of `epoch`.
    pub(super) fn become_backup(&mut self, now: HostTime, epoch: Epoch) {
        self.role = Role::Backup;
        self.epoch = epoch;
        self.epoch_started_at = now;
        self.arbiter.forget_other_epochs(epoch);
    }

    /// Reports the won claim, now that output flows again.
    pub(super) fn finish_report<E: Environment>(&mut self, turn: &mut Turn<'_, E>) {
        if let Some(UnfinishedReport { mut report, started_at, frozen_at }) =
            self.reconfiguration.unfinished_report.take()
        {
            report.completed_at = turn.environment.get_wall_time();
            report.resumed_microseconds = count_microseconds(turn.now - started_at);
            report.freeze_microseconds = count_microseconds(turn.now - frozen_at);
            self.send_to_peer(turn.environment, PeerBody::Report(Box::new(report.clone())));
            turn.environment.perform_action(Action::ReportReconfiguration(report));
        }
    }
}
