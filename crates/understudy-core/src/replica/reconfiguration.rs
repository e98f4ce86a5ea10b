//! The one procedure that changes the members of a match: a spare catches up, and then the member
//! seals its epoch, claims the next one and resumes.

use std::task::Poll;
use std::time::Duration;

use understudy_protocol::ids::{Epoch, ReplicaId, Step};
use understudy_protocol::peer::{PeerBody, TransferCost};
use understudy_protocol::records::{
    HostIdentity, MatchRecord, Member, ReconfigurationCause, ReconfigurationReport,
};
use understudy_protocol::time::HostTime;

use super::Replica;
use super::advance_context::AdvanceContext;
use super::drift_vote::OverrunDetector;
use super::environment::{Action, Environment};
use super::failure::{BACKUP_LAG_EVIDENCE, LAG_EVIDENCE, ReplacementReason, TAKEOVER_EVIDENCE};
use super::follower::FollowerProgress;
use super::provisioning::Provisioning;
use super::rack_preference::{RackPreference, Readiness, get_lasting_separation, is_separate_host};
use super::role::{Peer, PrimaryState, RoleState};
use super::spare::{Holding, Spare};
use super::timeouts::{
    DRIFT_BACKOFF_RESET_TIME, KEEPALIVE_INTERVAL, MAX_PLANNED_BACKLOG, MEMBERSHIP_CHECK_DELAY,
    NOTICE_INTERVAL, PLANNED_WRITE_PROBE_VALIDITY, PRIMARY_HEAD_START, SPARE_REPLACEMENT_DELAY,
    WRITE_PROBE_VALIDITY,
};
use crate::authority::CommittedStep;
use crate::detector::PeerHealth;

/// The cause and the times of one reconfiguration.
#[derive(Debug, Clone, Copy)]
pub(super) struct Timeline {
    cause: ReconfigurationCause,
    /// The last message of a lost member, or else `noticed_at`.
    started_at: HostTime,
    /// A claim relies only on answers to requests from this time on, none of which releases the spare.
    noticed_at: HostTime,
    decided_at: Option<HostTime>,
    /// Why the other member counted as lost at `decided_at`.
    evidence: Option<&'static str>,
    /// The last step that the backup had been given, if its process computed at `decided_at`.
    overdue_step: Option<Step>,
    /// Whether a lack of CPU may explain `overdue_step`.
    was_backup_starved: bool,
    /// The same if it answered, and reported a gap in its log.
    undelivered_step: Option<Step>,
    /// Replay cannot reproduce the local state, so the new backup needs a snapshot of this step or later.
    min_snapshot_step: Option<Step>,
}

impl Timeline {
    /// Returns whether the match plays until the seal.
    fn is_planned(&self) -> bool {
        self.cause == ReconfigurationCause::Migration
            || (self.cause == ReconfigurationCause::Drift && self.min_snapshot_step.is_none())
    }
}

#[derive(Debug, Clone, Copy)]
pub(super) enum Stage {
    Stable,
    /// The other member is suspected, or is to be replaced. A spare is pinned, and gets what it lacks.
    CatchingUp(Timeline),
    /// This replica acknowledges and commits nothing more in its epoch. A spare must confirm `step`.
    Sealed {
        timeline: Timeline,
        step: Step,
    },
    /// The claim that names `backup` has been sent. Only its outcome ends this stage.
    Claiming {
        timeline: Timeline,
        step: Step,
        backup: ReplicaId,
        confirmed_at: HostTime,
    },
}

impl Stage {
    fn get_timeline(&self) -> Option<&Timeline> {
        match self {
            Self::Stable => None,
            Self::CatchingUp(timeline)
            | Self::Sealed { timeline, .. }
            | Self::Claiming { timeline, .. } => Some(timeline),
        }
    }

    pub fn is_stable(&self) -> bool {
        matches!(self, Self::Stable)
    }

    /// Returns whether the other member must be replaced. A migration keeps it, and may never get its spare.
    pub fn is_repairing(&self) -> bool {
        self.get_timeline()
            .is_some_and(|timeline| timeline.cause != ReconfigurationCause::Migration)
    }

    pub fn get_decision_time(&self) -> Option<HostTime> {
        self.get_timeline()?.decided_at
    }

    pub fn get_sealed_step(&self) -> Option<Step> {
        match self {
            Self::Sealed { step, .. } | Self::Claiming { step, .. } => Some(*step),
            Self::Stable | Self::CatchingUp(_) => None,
        }
    }

    /// Returns the spare that the sent claim names.
    pub fn get_nominee(&self) -> Option<ReplicaId> {
        match self {
            Self::Claiming { backup, .. } => Some(*backup),
            Self::Stable | Self::CatchingUp(_) | Self::Sealed { .. } => None,
        }
    }

    pub fn is_sealed(&self) -> bool {
        self.get_sealed_step().is_some()
    }
}

/// The bound on the reports of claims that were won within one freeze. On overflow the oldest is dropped.
const MAX_UNFINISHED_REPORT_COUNT: usize = 16;

/// The report of a won claim, until output resumes.
#[derive(Debug)]
pub(super) struct UnfinishedReport {
    report: ReconfigurationReport,
    sealed_step: Step,
    started_at: HostTime,
    frozen_at: HostTime,
}

fn count_microseconds(duration: Duration) -> u64 {
    duration.as_micros() as u64
}

impl Replica {
    /// Returns whether a claim for a repair will probably follow within a few round trips.
    pub fn is_preparing_claim(&self) -> bool {
        matches!(self.stage, Stage::CatchingUp(_) | Stage::Sealed { .. })
            && self.role.get_peer().is_some()
            && self.stage.is_repairing()
            && self.spares.spares.iter().any(|spare| spare.is_replaying() && spare.is_responsive())
    }

    /// Keeps the spare of a member, and takes a reconfiguration as far as the current state allows.
    pub(super) fn advance_reconfiguration<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) {
        // A sent claim never changes. Only its outcome ends the reconfiguration.
        if self.arbiter.claim.is_some() || matches!(self.role, RoleState::Spare(_)) {
            return;
        }
        self.answer_offer(context);
        // A primary may have prepared the successor of this backup on its host.
        self.spares.spares.retain(|spare| spare.host.name != self.identity.host.name);
        self.advance_drift_vote(context);
        let (since, undisputed_step) = (self.observing_since, self.get_undisputed_step());
        self.spares.update_spares(context, &self.execution, &self.log, since, undisputed_step);
        // If the members agree, a spare with other memory is damaged, and would drift after a failover.
        if self.stage.is_stable()
            && self.role.get_backup_progress().is_some_and(|it| it.memory_drift_step.is_none())
            && self.find_spare_dispute().is_none()
        {
            self.spares.reject_memory_drift(undisputed_step);
        }
        self.advance_transfer(context);
        self.plan_migration(context);
        // A seal is never withdrawn, even if the other member answers again.
        if !self.stage.is_sealed() {
            match self.evaluate_peer(context) {
                Some(reason) => self.record_reason(context, reason),
                None => self.continue_epoch(context),
            }
        }
        if let Some(timeline @ Timeline { cause, decided_at: Some(decided_at), .. }) =
            self.stage.get_timeline().copied()
        {
            self.require_snapshots(context.environment, timeline.min_snapshot_step);
            // A plan has chosen its destination, and has verified only the memory there.
            let has_plan = timeline.is_planned() && matches!(self.role, RoleState::Primary(_));
            if cause != ReconfigurationCause::Migration && !has_plan {
                self.promote_separate_spare(context);
            }
            if self.needs_confirming_spare(context) {
                self.provide_confirming_spare(context.now);
            } else if !self.stage.is_sealed()
                && self.find_loss_evidence(context) == Some(TAKEOVER_EVIDENCE)
            {
                self.cancel_transfer(context.environment);
            } else if cause != ReconfigurationCause::Migration || self.stage.is_sealed() {
                self.provide_candidate(context, cause);
            } else {
                self.retry_attachment(context);
            }
            self.try_seal_epoch(context);
            self.try_claim_epoch(context);
            if self.arbiter.claim.is_none() && context.is_due(decided_at + MEMBERSHIP_CHECK_DELAY) {
                self.arbiter.require_recent_read(context);
            }
        }
        self.publish_spare(context.now);
    }

    /// Returns whether this backup may seal only once a spare has reproduced its latest step from the log.
    fn needs_confirming_spare<E: Environment>(&self, context: &mut AdvanceContext<'_, E>) -> bool {
        !self.stage.is_sealed() && self.find_loss_evidence(context) == Some(LAG_EVIDENCE)
    }

    /// Withdraws a suspicion, if there was one, and lets a primary maintain its spare.
    fn continue_epoch<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let was_stable = std::mem::replace(&mut self.stage, Stage::Stable).is_stable();
        if matches!(self.role, RoleState::Primary(_)) {
            self.delay_replacement();
            self.maintain_spare(context);
            // The plan may have become ready in this call.
            if self.get_prepared_migration().is_some()
                && let Some(reason) = self.evaluate_peer(context)
            {
                self.record_reason(context, reason);
            }
        } else if !was_stable {
            // A replica that this backup has created offers itself to the primary.
            if let Some(transfer) = self.cancel_transfer(context.environment)
                && transfer.has_most_pages
            {
                let body = PeerBody::PartialCopy(Box::new(transfer.target.host));
                self.send_to_peer(context.environment, body);
            }
            let sender = self.get_sender();
            for spare in self.spares.spares.drain(..) {
                let Some(replica) = spare.get_replica() else { continue };
                let channel = sender.open_channel(replica, &spare.host);
                channel.send_body(context.environment, PeerBody::Release(context.now));
            }
        }
    }

    fn record_reason<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        reason: ReplacementReason,
    ) {
        let (now, cause) = (context.now, reason.cause);
        let mut timeline = match self.stage {
            Stage::CatchingUp(timeline)
                if timeline.cause == cause || timeline.decided_at.is_some() =>
            {
                timeline
            }
            _ => self.begin_catch_up(now, cause),
        };
        if reason.is_decided && (timeline.decided_at.is_none() || timeline.cause != cause) {
            (timeline.cause, timeline.decided_at) = (cause, Some(now));
            self.provisioning.next_attempt_at = now;
            let peer_host = self.get_peer().map(|peer| peer.host.name.as_str());
            let evidence = self.find_loss_evidence(context);
            timeline.evidence = evidence;
            timeline.undelivered_step =
                self.role.get_backup_progress().and_then(|it| it.find_undelivered_step(now));
            timeline.overdue_step = self
                .role
                .get_backup_progress()
                .and_then(|it| it.find_unfinished_step(now))
                .filter(|_| evidence == Some(BACKUP_LAG_EVIDENCE));
            timeline.was_backup_starved = !self.has_backup_exceeded_local_work();
            tracing::info!(name = self.descriptor.name, epoch = %self.epoch, ?cause, peer_host, evidence, "reconfiguring");
        } else if !reason.is_decided {
            (timeline.cause, timeline.decided_at) = (cause, None);
        }
        let was_preempted = self.preempted_step.is_some()
            || self.role.get_replay().is_some_and(|replay| replay.was_preempted);
        // Only a backup whose memory alone differs can be replaced by a spare that has replayed the log.
        let has_output_drift = cause == ReconfigurationCause::Drift
            && self.role.get_backup_progress().is_some_and(|it| it.drift_step.is_some());
        if reason.is_decided
            && (was_preempted || has_output_drift || cause == ReconfigurationCause::Preemption)
        {
            if timeline.min_snapshot_step.is_none() {
                self.restore_separate_pages(context);
                self.reject_copies_in_own_rack(context.environment);
            }
            // The backup may report a step that the local process still runs.
            timeline.min_snapshot_step.get_or_insert(self.execution.submitted_step);
        }
        // The round trip overlaps the rest of the failure timeout, and the catch-up.
        if self.can_epoch_continue() && !timeline.is_planned() {
            self.arbiter.write_probe.request_first_probe(context, timeline.started_at);
        }
        self.stage = Stage::CatchingUp(timeline);
    }

    /// Returns whether the other member may still serve this epoch, so that a seal can do harm.
    fn can_epoch_continue(&self) -> bool {
        self.role.get_peer().is_some_and(|peer| !peer.is_gone && peer.sealed_at.is_none())
    }

    /// Asks each spare for its state, and sends it the records that it lacks.
    fn begin_catch_up(&mut self, now: HostTime, cause: ReconfigurationCause) -> Timeline {
        self.accept_preview();
        self.provisioning.snapshot_preference = RackPreference::default();
        if let RoleState::Backup(state) = &self.role {
            state.spare.iter().for_each(|location| self.spares.add_location(now, location));
        }
        for spare in &mut self.spares.spares {
            if cause != ReconfigurationCause::Migration {
                spare.cost = TransferCost::default();
            }
            if let Holding::Following { progress, catch_up_step, .. } = &mut spare.holding {
                *catch_up_step = self.execution.metadata.committed_step;
                progress.start_catch_up(now);
                progress.request_answer();
            }
        }
        let is_loss =
            matches!(cause, ReconfigurationCause::PrimaryLost | ReconfigurationCause::BackupLost);
        let started_at = self.role.get_peer().filter(|_| is_loss).map_or(now, |peer| peer.heard_at);
        Timeline {
            cause,
            started_at,
            noticed_at: now,
            decided_at: None,
            evidence: None,
            overdue_step: None,
            was_backup_starved: false,
            undelivered_step: None,
            min_snapshot_step: None,
        }
    }

    /// Lets a backup ask the spare of a migration again. It makes no copy, since the primary keeps that spare.
    fn retry_attachment<E>(&mut self, context: &mut AdvanceContext<'_, E>) {
        if let RoleState::Backup(state) = &self.role
            && !self.spares.spares.iter().any(Spare::is_replaying)
            && context.is_due(self.provisioning.next_attempt_at)
        {
            self.provisioning.next_attempt_at = context.now + NOTICE_INTERVAL;
            self.spares.spares.clear();
            state.spare.iter().for_each(|location| self.spares.add_location(context.now, location));
        }
    }

    /// Lets a snapshot use the pages of a spare that has drifted repeatedly, if no others are outside this rack.
    fn restore_separate_pages<E: Environment>(&mut self, context: &AdvanceContext<'_, E>) {
        let environment = &*context.environment;
        let is_usable = |host: &HostIdentity| {
            is_separate_host(environment, &self.identity.host, host)
                && environment.get_health(host.agent) == PeerHealth::Alive
        };
        if !self
            .spares
            .spares
            .iter()
            .any(|it| it.is_responsive() && it.has_most_pages() && is_usable(&it.host))
        {
            self.spares.restore_drifted_host(context.now, is_usable);
        }
    }

    /// A copy that happens to be recent enough for a repair must not displace a spare in another rack or zone.
    fn reject_copies_in_own_rack(&mut self, environment: &impl Environment) {
        let (own_host, spares) = (&self.identity.host, &mut self.spares.spares);
        let best_separation = (spares.iter())
            .filter(|spare| spare.is_responsive() && spare.has_most_pages())
            .map(|spare| get_lasting_separation(environment, own_host, &spare.host))
            .max();
        (spares.iter_mut())
            .filter(|spare| Some(spare.host.get_separation(own_host)) < best_separation)
            .for_each(Spare::keep_only_pages);
    }

    fn require_snapshots(&mut self, environment: &impl Environment, min_step: Option<Step>) {
        for spare in self.spares.spares.iter_mut().filter(|_| min_step.is_some()) {
            // A second spare that happens to be recent must not displace a first one in another rack.
            if !matches!(spare.holding, Holding::Following { snapshot_step, .. } if snapshot_step >= min_step)
                || (spare.is_second
                    && !is_separate_host(environment, &self.identity.host, &spare.host))
            {
                spare.keep_only_pages();
            }
        }
    }

    /// Seals once a spare has caught up. That stops the match until a claim is decided, so it also
    /// waits for evidence that the arbiter can store one.
    fn try_seal_epoch<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let Stage::CatchingUp(timeline) = self.stage else { return };
        let is_planned = timeline.is_planned();
        // A match that plays has run further steps since the catch-up began, and the seal waits for them.
        let is_close = |progress: &FollowerProgress| {
            let running_step = progress.get_executed_step().unwrap_or_default().get_next();
            !is_planned || self.execution.sum_work_after(running_step) <= MAX_PLANNED_BACKLOG
        };
        let needs_confirmation = self.needs_confirming_spare(context);
        let is_prepared = |spare: &Spare| {
            spare.is_responsive()
                && !spare.is_second
                && spare.get_progress().is_some_and(is_close)
                && spare.has_caught_up()
                && (!needs_confirmation || self.is_confirming_spare(spare))
                && spare.get_progress().is_some_and(|it| it.has_answered_since(timeline.noticed_at))
        };
        let has_prepared_spare = self.spares.spares.iter().any(is_prepared);
        if !self.is_arbiter_ready(context) || !has_prepared_spare {
            return;
        }
        // An outvoted primary waits for this claim, and after the seal could not learn that the process hangs.
        let is_outvoting = (self.role.get_peer())
            .and_then(|peer| peer.get_replacement_request(context))
            .is_some_and(|request| request.drift_backoff.is_some());
        // A saturated process is never idle, but starts further steps.
        let is_running = self.execution.is_idle()
            || self.execution.started_at > timeline.noticed_at + KEEPALIVE_INTERVAL;
        if (is_outvoting && !is_running) || self.yield_to_primary(context, timeline) {
            return;
        }
        let validity = if is_planned { PLANNED_WRITE_PROBE_VALIDITY } else { WRITE_PROBE_VALIDITY };
        if self.can_epoch_continue()
            && !self.arbiter.write_probe.require_stored_probe(
                context,
                timeline.started_at,
                validity,
            )
        {
            return;
        }
        // A spare must confirm all that is committed, or on a backup all that it may have acknowledged.
        let step = match self.role {
            RoleState::Backup(_) => self.execution.submitted_step,
            _ => self.execution.metadata.committed_step,
        };
        self.stage = Stage::Sealed { timeline, step };
        self.role.get_peer_mut().into_iter().for_each(Peer::reset_notice_timer);
        self.request_answers();
    }

    /// Returns whether this backup delays its seal, because the spare hears the primary prepare a claim.
    /// Then only the path between the members has failed. If the primary wins, the players keep their
    /// address, and this replica becomes the spare without a copy.
    fn yield_to_primary<E>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        timeline: Timeline,
    ) -> bool {
        let Some(end) = timeline.decided_at.map(|time| time + PRIMARY_HEAD_START) else {
            return false;
        };
        let mut answers =
            (self.spares.spares.iter()).filter_map(|it| it.get_progress()?.get_acknowledgement());
        let should_yield = timeline.cause == ReconfigurationCause::PrimaryLost
            && timeline.noticed_at < end
            && answers.any(|answer| answer.has_competing_leader);
        if should_yield && context.is_due(end) {
            // The spare knows by now if the primary has won, so only a new answer counts.
            self.stage = Stage::CatchingUp(Timeline { noticed_at: context.now, ..timeline });
            self.request_answers();
        }
        should_yield
    }

    fn request_answers(&mut self) {
        for progress in self.spares.spares.iter_mut().filter_map(Spare::get_progress_mut) {
            progress.request_answer();
        }
    }

    fn try_claim_epoch<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let now = context.now;
        let Stage::Sealed { timeline, step } = self.stage else { return };
        let is_confirmed = |progress: &FollowerProgress| {
            // The new backup may succeed this replica at once, so it must wait out the same leases.
            let knows_leases = self.granted_lease_expiry <= now.max(progress.lease_expiry);
            progress.has_confirmed(step)
                && progress.has_answered_since(timeline.noticed_at)
                && progress.get_acknowledgement().is_some_and(|it| it.is_candidate)
                && knows_leases
        };
        let own_host = &self.identity.host;
        let candidates = (self.spares.spares.iter())
            .filter(|spare| {
                spare.is_replaying() && !spare.is_second && spare.host.name != own_host.name
            })
            .map(|spare| match spare.get_progress().is_some_and(is_confirmed) {
                true => (spare, Readiness::Ready),
                false => (spare, Readiness::Pending),
            });
        let Poll::Ready(Some(Spare { host, holding: Holding::Following { replica, .. }, .. })) =
            self.provisioning.claim_preference.choose_spare(context, own_host, candidates)
        else {
            return;
        };
        let backup = Member { replica: *replica, host: host.clone() };
        self.cancel_transfer(context.environment);
        self.stage = Stage::Claiming { timeline, step, backup: backup.replica, confirmed_at: now };
        self.sequencer.postpone_memory_digest(now);
        let previous = self.arbiter.get_current_record();
        let count_cause = |cause| u32::from(timeline.cause == cause);
        self.arbiter.claim = Some(Box::new(MatchRecord {
            descriptor: self.descriptor.clone(),
            epoch: self.epoch.get_next(),
            primary: self.identity.clone(),
            backup,
            cause: timeline.cause,
            drift_count: (previous.map_or(0, |record| record.drift_count))
                .saturating_add(count_cause(ReconfigurationCause::Drift)),
            preemption_count: (previous.map_or(0, |record| record.preemption_count))
                .saturating_add(count_cause(ReconfigurationCause::Preemption)),
            end: None,
            further_followers: Vec::new(),
            undecided_count: 0,
            is_unverified: false,
        }));
    }

    /// Starts `epoch`, which the claim of this replica has won.
    pub(super) fn become_primary<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        epoch: Epoch,
    ) {
        let now = context.now;
        let Stage::Claiming { timeline, step, backup, confirmed_at } =
            std::mem::replace(&mut self.stage, Stage::Stable)
        else {
            unreachable!("only a reconfiguration claims an epoch without ending the match");
        };
        let mut spares = std::mem::take(&mut self.spares).spares;
        let Some(Spare {
            host,
            cost,
            holding: Holding::Following { mut progress, snapshot_step, .. },
            ..
        }) = spares.extract_if(.., |spare| spare.get_replica() == Some(backup)).next()
        else {
            unreachable!("the spares do not change during a claim");
        };
        let drift_step = self.role.get_backup_progress().and_then(|backup| backup.drift_step);
        let has_previous_host_drifted =
            drift_step.is_some() && self.get_peer().is_some_and(|it| it.host.name != host.name);
        let report = ReconfigurationReport {
            epoch,
            cause: timeline.cause,
            primary_host: self.identity.host.name.clone(),
            backup_host: host.name.clone(),
            completed_at: context.environment.get_wall_time(),
            detected_microseconds: count_microseconds(
                timeline.decided_at.unwrap_or(now) - timeline.started_at,
            ),
            seeded_microseconds: count_microseconds(confirmed_at - timeline.started_at),
            claimed_microseconds: count_microseconds(now - timeline.started_at),
            resumed_microseconds: 0,
            freeze_microseconds: count_microseconds(cost.freeze),
            seeded_bytes: cost.byte_count.saturating_add(progress.sent_byte_count),
            drift_step: drift_step.map(|step| step.0),
            replaced_host: self.get_peer().map(|peer| peer.host.name.clone()),
        };
        if self.unfinished_reports.len() == MAX_UNFINISHED_REPORT_COUNT {
            self.unfinished_reports.remove(0);
        }
        self.unfinished_reports.push(UnfinishedReport {
            report,
            sealed_step: step,
            started_at: timeline.started_at,
            frozen_at: self.find_freeze_start(timeline),
        });

        self.player_report_delay = self.get_next_report_delay(now, timeline.evidence);
        self.drift_backoff = self.get_next_drift_backoff(now, timeline.cause);
        self.preempted_step = self.preempted_step.filter(|step| Some(*step) > snapshot_step);
        self.provisioning = Provisioning {
            next_attempt_at: if self.epoch > Epoch(0) {
                now + SPARE_REPLACEMENT_DELAY
            } else {
                now
            },
            largest_pass_bytes: self.provisioning.largest_pass_bytes,
            is_second_spare_enabled: self.provisioning.is_second_spare_enabled,
            undelivered_log: self.extend_undelivered_log(timeline.undelivered_step),
            ..Provisioning::default()
        };
        if self
            .migration_plan
            .take()
            .is_some_and(|plan| plan.get_cause() == ReconfigurationCause::Drift)
        {
            self.memory_drift_backoff.record_replacement(now);
        }
        let named_host = match (timeline.cause, self.role.get_peer()) {
            (ReconfigurationCause::Start, _) => self.initial_backup_host.as_ref(),
            (ReconfigurationCause::Migration, Some(peer)) => {
                peer.replacement_request.as_ref().and_then(|request| request.target_host.as_ref())
            }
            _ => None,
        };
        let is_backup_host_named = named_host == Some(&host.name);
        self.epoch = epoch;
        self.epoch_started_at = now;
        self.observing_since = now;
        self.send_to_peer(context.environment, PeerBody::Dismissed);
        self.inherit_spares(now, &spares, &host);
        self.exclude_hosts_without_log(now);
        let former_members = self.list_next_former_members(now, timeline.cause, &host);
        // A candidate of both members has dropped the records that it got during the claim.
        progress.request_retransmission(now);
        progress.request_answer();
        progress.memory_drift_step = None;
        progress.predecessor_digest = self.get_undecided_digest();
        self.role = RoleState::Primary(PrimaryState {
            backup: Peer::new(now, Member { replica: backup, host }),
            progress: *progress,
            backup_snapshot_step: snapshot_step,
            is_backup_host_named,
            has_previous_host_drifted,
            drift_vote: None,
            former_members,
            drift_repeats_until: match &self.role {
                _ if timeline.cause == ReconfigurationCause::Drift => {
                    now + DRIFT_BACKOFF_RESET_TIME
                }
                RoleState::Backup(state) => state.drift_repeats_until,
                RoleState::Primary(state) => state.drift_repeats_until,
                _ => HostTime(0),
            },
            overdue_step: timeline.overdue_step,
            was_previous_backup_starved: timeline.was_backup_starved,
            previous_agreed_step: self.get_agreed_step(),
            overrun_detector: OverrunDetector::default(),
            undelivered_step: timeline
                .undelivered_step
                .filter(|_| !self.should_skip_takeover_wait()),
            computing_at: now,
            predecessor: match &self.role {
                RoleState::Backup(state) => Some(state.primary.member.replica),
                RoleState::Primary(state) => state.predecessor,
                _ => None,
            },
            resumed_at: HostTime(0),
            configuration_version: 1,
            next_configuration_at: now,
            previewed_offset: 0,
        });
        self.sessions.activate_epoch(now, epoch);
        self.sessions.commit_step(CommittedStep(self.execution.metadata.committed_step));
        self.update_route();
        // Any other message of the new epoch would make the spare read the record.
        self.send_to_backup(context, false);
        // The predecessor may have released the sealed steps, so they count even if this process has failed.
        self.commit_steps(context);
    }

    /// Returns since when the reconfiguration with `timeline` has prevented output. An idle match may
    /// have made its latest commit long before the other member failed, sealed, or left a step unconfirmed.
    fn find_freeze_start(&self, timeline: Timeline) -> HostTime {
        let sealed_at = self.role.get_peer().and_then(|peer| peer.sealed_at);
        let blocked_at = (sealed_at.into_iter().chain(self.execution.find_uncommitted_start()))
            .fold(timeline.started_at, HostTime::min);
        // Players that were getting updates see the whole gap since the last one.
        let was_idle = blocked_at > self.committed_at + KEEPALIVE_INTERVAL;
        if was_idle { blocked_at } else { self.committed_at }
    }

    /// Reports the won claims, once output that they have held up has left.
    pub(super) fn finish_report<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let committed_step = self.execution.metadata.committed_step;
        if !self.unfinished_reports.last().is_some_and(|unfinished| {
            committed_step > unfinished.sealed_step
                || committed_step == self.execution.submitted_step
        }) {
            return;
        }
        for unfinished in std::mem::take(&mut self.unfinished_reports) {
            let UnfinishedReport { mut report, started_at, frozen_at, .. } = unfinished;
            report.completed_at = context.environment.get_wall_time();
            report.resumed_microseconds = count_microseconds(context.now - started_at);
            report.freeze_microseconds =
                report.freeze_microseconds.max(count_microseconds(context.now - frozen_at));
            self.send_to_peer(context.environment, PeerBody::Report(Box::new(report.clone())));
            context.environment.perform_action(Action::ReportReconfiguration(report));
        }
    }
}
