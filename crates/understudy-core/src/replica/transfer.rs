//! The transfer of pages and state from this replica to another host. A replica runs one at a time: for the
//! copy that its node requests, or else for a staging pass.

mod attempt;
mod departures;
mod host_choice;
mod staging;

use std::time::Duration;

use understudy_protocol::ids::Epoch;
use understudy_protocol::records::HostIdentity;
use understudy_protocol::time::HostTime;

use self::attempt::{Attempt, Phase, TickMark};
use self::departures::Departures;
use self::host_choice::HostChooser;
pub(super) use self::host_choice::LearnerSearch;
use self::staging::Staging;
use super::Replica;
use super::advance_context::AdvanceContext;
use super::environment::{Action, Environment};
use super::transfer_request::{TransferProgress, TransferRequest};
use crate::detector::PeerHealth;
use crate::placement::{Purpose, Rank};
use crate::quorum::CopyRequest;
use crate::transfer::{IncomingTransfer, Refusal, TransferId, TransferKind};

/// A transfer that players wait for has stalled if it does not advance for this long. The time doubles
/// twice, which lets one complete between hosts that are only slow.
const FOREGROUND_STALL_TIMEOUT: Duration = Duration::from_millis(300);

/// The same for any other transfer.
const BACKGROUND_STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// The number of whole copies that one repair cancels for a host with most pages. That host may keep failing.
const MAX_REDIRECTION_COUNT: u32 = 1;

/// The longest time for which the snapshot of a match that plays waits for the end of a tick.
const MAX_TICK_WAIT: Duration = Duration::from_millis(60);

/// The unacknowledged updates that one advance encodes, which takes about 0.5 ms.
const ENCODING_PART_BYTES: usize = 512 << 10;

/// The next part is due at once, but after the other work of the shard.
const ENCODING_INTERVAL: Duration = Duration::from_micros(50);

/// The longest time for which the start of a protected match waits until a further copy begins.
const START_BACKLOG_TIMEOUT: Duration = Duration::from_secs(10);

/// What snapshots have cost a match.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct TransferCost {
    pub byte_count: u64,
    /// The longest time for which one has delayed the updates to players.
    pub freeze: Duration,
}

/// Why a transfer has ended without a delivery.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Failure {
    /// The failure detector has reported its host, which still holds the pages if it is only paused.
    HostFailed,
    Stalled,
    Error,
    Refused(Refusal),
}

#[derive(Debug)]
pub(super) struct Transfers {
    attempt: Option<Attempt>,
    attempt_count: u64,
    /// The number of foreground transfers that have stalled since the latest delivery.
    stall_count: u32,
    /// The number of whole copies that were cancelled for a host with most pages, in that time.
    redirection_count: u32,
    /// The latest request that has had a second attempt.
    repeated_copy_id: Option<u64>,
    cost: TransferCost,
    hosts: HostChooser,
    staging: Staging,
    departures: Departures,
    random: fastrand::Rng,
}

impl Transfers {
    /// `first_follower_host` is the name of the host of the first backup, unless placement chooses it.
    pub fn new(random_seed: u64, first_follower_host: Option<String>) -> Self {
        Self {
            attempt: None,
            attempt_count: 0,
            stall_count: 0,
            redirection_count: 0,
            repeated_copy_id: None,
            cost: TransferCost::default(),
            hosts: HostChooser::new(first_follower_host),
            staging: Staging::default(),
            departures: Departures::default(),
            random: fastrand::Rng::with_seed(random_seed).fork(),
        }
    }

    /// Returns the hosts without a replica whose health matters.
    pub fn list_hosts(&self) -> impl Iterator<Item = &HostIdentity> {
        self.attempt.iter().map(|attempt| &attempt.target).chain(self.staging.get_host())
    }

    /// Returns whether the process must be given no record, since a snapshot is due or being read.
    pub fn is_suspending_process(&self) -> bool {
        self.attempt.as_ref().is_some_and(Attempt::is_suspending_process)
    }

    /// Returns since when the local process has been listing the pages of its snapshot.
    pub fn get_listing_start(&self) -> Option<HostTime> {
        self.attempt.as_ref().filter(|it| it.phase == Phase::Listing).map(|it| it.advanced_at)
    }

    /// Returns the cost of the copies since the previous call.
    pub fn take_cost(&mut self) -> TransferCost {
        std::mem::take(&mut self.cost)
    }

    /// Stops the transfer in progress. Its target keeps the pages for a short time.
    fn cancel_attempt(&mut self, now: HostTime, environment: &mut impl Environment) {
        if let Some(attempt) = self.attempt.take() {
            environment.perform_action(Action::CancelTransfer);
            self.keep_partial_copy(now, &attempt);
            if let Some(byte_count) = attempt.sent_byte_count {
                self.add_cost(&attempt, byte_count);
            }
        }
    }

    fn add_cost(&mut self, attempt: &Attempt, byte_count: u64) {
        self.cost.byte_count += byte_count;
        self.cost.freeze = self.cost.freeze.max(attempt.freeze);
    }

    fn keep_partial_copy(&mut self, now: HostTime, attempt: &Attempt) {
        if attempt.has_most_pages && !attempt.is_in_place {
            self.hosts.record_partial_copy(now, &attempt.target);
        }
    }
}

impl Replica {
    /// Returns whether a copy still waits behind those of other matches, long after the epoch began. On a
    /// host that cannot keep up, that wait has no bound.
    pub fn is_spare_backlogged(&self, now: HostTime) -> bool {
        self.transfers.attempt.as_ref().is_some_and(|attempt| attempt.phase == Phase::Queued)
            && now - self.epoch_started_at >= START_BACKLOG_TIMEOUT
    }

    /// Follows the request of the node for a copy, and keeps the staged pages and the placement current.
    pub(super) fn advance_transfer<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        self.transfers.hosts.enter_epoch(self.node.get_configuration().epoch);
        self.update_departures(context);
        if self.transfers.attempt.is_some() {
            self.cancel_obsolete_attempt(context);
            self.abandon_failed_attempt(context);
        }
        if self.transfers.attempt.is_none()
            && let Some(request) = self.node.get_copy_request()
        {
            let (request, kind) = (request.clone(), self.choose_kind(request));
            self.start_attempt(context, &request.target.host, kind, Some(&request));
        }
        self.advance_staging(context);
        self.suspend_after_tick(context);
        self.order_snapshot(context);
    }

    /// Stops the transfer and frees the staged pages that no later primary needs.
    pub(super) fn end_transfers(&mut self, environment: &mut impl Environment) {
        if self.transfers.attempt.take().is_some() {
            environment.perform_action(Action::CancelTransfer);
        }
        self.end_staging(environment);
    }

    fn choose_kind(&self, request: &CopyRequest) -> TransferKind {
        let configuration = self.node.get_configuration();
        let rank = match configuration.find_member_index(request.target.replica) {
            Some(index) => Rank::from_index(index),
            None => self.transfers.hosts.find_learner_rank(request, configuration.members.len()),
        };
        match rank {
            _ if self.get_epoch() == Epoch(0) => TransferKind::Start,
            _ if request.is_urgent => TransferKind::Foreground,
            Rank::SecondSpare => TransferKind::SecondSpare,
            _ => TransferKind::Background,
        }
    }

    /// Cancels a transfer that the node no longer needs, or needs with another kind.
    fn cancel_obsolete_attempt<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let Some(attempt) = &self.transfers.attempt else { return };
        let request = self.node.get_copy_request();
        let is_obsolete = attempt.copy_id != request.map(|request| request.id)
            || attempt.epoch != self.get_epoch()
            || !self.has_process();
        let has_wrong_kind = request.map(|it| self.choose_kind(it)).is_some_and(|kind| {
            // A background copy that players have come to wait for goes on only while it advances.
            attempt.must_restart_as(kind)
                || (kind == TransferKind::Foreground
                    && attempt.kind.is_queued()
                    && attempt.phase == Phase::Sending
                    && context.is_due(
                        attempt.advanced_at.max(self.observing_since) + FOREGROUND_STALL_TIMEOUT,
                    ))
        });
        let has_better_target = !is_obsolete && self.has_pages_host_returned(context, attempt);
        if is_obsolete || has_wrong_kind || has_better_target {
            // The node provides one snapshot for each request.
            if let Some(id) =
                attempt.copy_id.filter(|_| attempt.has_snapshot() || has_better_target)
            {
                self.node.cancel_copy(id);
            }
            self.transfers.redirection_count += u32::from(has_better_target);
            self.transfers.cancel_attempt(context.now, context.environment);
        }
    }

    /// Returns whether players wait for the whole copy of `attempt`, although a host has most pages.
    fn has_pages_host_returned<E: Environment>(
        &self,
        context: &AdvanceContext<'_, E>,
        attempt: &Attempt,
    ) -> bool {
        let is_other = |host: &HostIdentity| {
            *host != attempt.target && self.list_peers().all(|peer| peer.host.name != host.name)
        };
        attempt.kind == TransferKind::Foreground
            && !attempt.has_most_pages
            && !attempt.is_in_place
            && self.transfers.redirection_count < MAX_REDIRECTION_COUNT
            && (self.transfers.list_pages_hosts(context.now, context.environment, Purpose::Backup))
                .any(is_other)
    }

    fn abandon_failed_attempt<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let Some(attempt) = &self.transfers.attempt else { return };
        let stall_timeout = match attempt.kind {
            TransferKind::Foreground => {
                FOREGROUND_STALL_TIMEOUT * (1 << self.transfers.stall_count.min(2))
            }
            _ => BACKGROUND_STALL_TIMEOUT,
        };
        let failure = if context.environment.get_health(attempt.target.agent) == PeerHealth::Failed
        {
            Failure::HostFailed
        } else if matches!(attempt.phase, Phase::Preparing | Phase::Reading | Phase::Sending)
            && context.is_due(attempt.advanced_at.max(self.observing_since) + stall_timeout)
        {
            self.transfers.stall_count += u32::from(attempt.kind == TransferKind::Foreground);
            Failure::Stalled
        } else {
            return;
        };
        tracing::warn!(name = self.descriptor.name, epoch = %attempt.epoch, host = attempt.target.name, ?failure, "transfer abandoned");
        context.environment.perform_action(Action::CancelTransfer);
        self.fail_attempt(context.now, failure);
    }

    /// Starts a transfer to `target` for `copy`, or else a staging pass. No other is in progress.
    fn start_attempt<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        target: &HostIdentity,
        kind: TransferKind,
        copy: Option<&CopyRequest>,
    ) {
        debug_assert!(self.transfers.attempt.is_none());
        let (now, epoch) = (context.now, self.get_epoch());
        let replaced = copy.filter(|copy| copy.is_in_place).map(|copy| copy.target.replica);
        let keeps_process = copy.is_some_and(|copy| copy.keeps_process);
        let transfers = &mut self.transfers;
        let has_pages = (transfers.list_pages_hosts(now, context.environment, Purpose::Backup))
            .any(|host| host == target);
        transfers.attempt_count += 1;
        let transfer = IncomingTransfer {
            match_id: self.descriptor.id,
            epoch,
            id: TransferId(transfers.random.u64(..)),
            sequence: transfers.attempt_count,
            kind,
            replaced,
            keeps_process,
            is_incremental: (replaced.is_some() && !keeps_process) || has_pages,
            is_for_new_match: epoch <= Epoch(1)
                && now - self.epoch_started_at < START_BACKLOG_TIMEOUT,
        };
        tracing::debug!(
            name = self.descriptor.name,
            host = target.name,
            ?transfer,
            "transfer requested"
        );
        transfers.attempt = Some(Attempt::new(now, &transfer, target, copy.map(|copy| copy.id)));
        let prerequisites = self.execution.metadata.get_prerequisites();
        let request = TransferRequest { transfer, target: target.clone(), prerequisites };
        context.environment.perform_action(Action::StartTransfer(Box::new(request)));
    }

    pub(super) fn handle_transfer_progress(
        &mut self,
        now: HostTime,
        id: TransferId,
        progress: TransferProgress,
    ) {
        let mark = self.get_tick_mark();
        let Some(attempt) = self.transfers.attempt.as_mut().filter(|it| it.id == id) else {
            return;
        };
        if progress != TransferProgress::Advanced || attempt.phase == Phase::Queued {
            tracing::debug!(name = self.descriptor.name, epoch = %attempt.epoch, host = attempt.target.name, ?progress, "transfer advanced");
        }
        match progress {
            TransferProgress::Delivered { byte_count } => self.complete_attempt(now, byte_count),
            TransferProgress::Refused(refusal) => self.fail_attempt(now, Failure::Refused(refusal)),
            TransferProgress::Failed => self.fail_attempt(now, Failure::Error),
            _ => attempt.record_progress(now, progress, mark),
        }
    }

    fn complete_attempt(&mut self, now: HostTime, byte_count: u64) {
        let transfers = &mut self.transfers;
        let Some(attempt) = transfers.attempt.take() else { return };
        (transfers.stall_count, transfers.redirection_count) = (0, 0);
        transfers.hosts.record_delivery(attempt.target.agent);
        let Some(id) = attempt.copy_id else {
            return transfers.staging.record_pass(now, &attempt, byte_count, &mut transfers.random);
        };
        transfers.add_cost(&attempt, byte_count);
        self.node.finish_copy(now, id, true);
    }

    fn fail_attempt(&mut self, now: HostTime, failure: Failure) {
        let transfers = &mut self.transfers;
        let Some(attempt) = transfers.attempt.take() else { return };
        // The copy of a later primary displaces this one, and only the record may tell of that.
        if matches!(failure, Failure::Refused(Refusal::StaleEpoch(_)))
            || (failure == Failure::Error && attempt.kind == TransferKind::Foreground)
        {
            self.node.request_record();
        }
        // The target has dropped a process that was damaged or hung, and now starts a new one.
        if failure == Failure::Error
            && (attempt.has_most_pages || attempt.is_in_place)
            && !attempt.has_snapshot()
            && attempt.copy_id != transfers.repeated_copy_id
            && attempt.copy_id.is_some()
        {
            transfers.repeated_copy_id = attempt.copy_id;
            return;
        }
        if failure == Failure::HostFailed {
            transfers.keep_partial_copy(now, &attempt);
        } else {
            transfers.hosts.record_failure(
                now,
                attempt.target.agent,
                failure,
                &mut transfers.random,
            );
        }
        match (attempt.copy_id, failure) {
            (None, _) => transfers.staging.record_failure(now, failure),
            (Some(id), Failure::HostFailed) => self.node.cancel_copy(id),
            (Some(id), Failure::Stalled) if !attempt.is_in_place => self.node.cancel_copy(id),
            (Some(id), Failure::Refused(Refusal::NoCapacity)) => {
                self.node.record_copy_refusal(now, id)
            }
            (Some(id), _) => self.node.finish_copy(now, id, false),
        }
    }

    fn get_tick_mark(&self) -> TickMark {
        TickMark {
            update_bytes: self.execution.get_cumulative_update_bytes(),
            next_timer: self.execution.metadata.status.next_timer,
        }
    }

    /// Suspends the process for a target that is ready: after a tick if players get updates, or at once.
    fn suspend_after_tick<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let Some(Attempt { phase: Phase::AwaitingTick(since, mark), kind, .. }) =
            self.transfers.attempt
        else {
            return;
        };
        let tick_interval = self.get_tick_interval();
        let should_suspend = !kind.is_queued()
            || self.sessions.get_player_count() == 0
            || self.get_tick_mark().is_after_tick(mark, tick_interval)
            || context.is_due(since + MAX_TICK_WAIT);
        if let Some(attempt) = self.transfers.attempt.as_mut().filter(|_| should_suspend) {
            let interval = tick_interval.unwrap_or_default().as_nanos() as u64;
            let earliest_tick_at = HostTime(context.now.0.saturating_sub(interval));
            attempt.frozen_at = self.committed_at.max(earliest_tick_at);
            attempt.phase = Phase::Quiescing;
        }
    }

    /// Orders the snapshot that a transfer waits for, once the process is idle.
    fn order_snapshot<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let Some(attempt) = self.transfers.attempt.as_mut() else { return };
        if attempt.phase != Phase::Quiescing || !self.execution.is_idle() {
            return;
        }
        let Some(request) = self.node.get_copy_request() else { return };
        let (copy_id, target, id) = (request.id, request.target.replica, attempt.id);
        let encoder = &mut attempt.session_encoder;
        let Some(sessions) = self.sessions.continue_encoding(encoder, ENCODING_PART_BYTES) else {
            attempt.advanced_at = context.now;
            return context.wake_at(context.now + ENCODING_INTERVAL);
        };
        let Some(snapshot) = self.node.create_snapshot(copy_id) else {
            // The state is disputed or preempted, and the node may need further steps to settle that.
            attempt.phase = Phase::AwaitingTick(context.now, TickMark::UNREACHABLE);
            return;
        };
        (attempt.phase, attempt.advanced_at) = (Phase::Listing, context.now);
        let (step, state) =
            (self.execution.get_executed_step(), self.encode_snapshot(target, snapshot, sessions));
        tracing::debug!(name = self.descriptor.name, epoch = %self.get_epoch(), %step, "snapshot ordered");
        let prerequisites = self.execution.metadata.get_prerequisites();
        context.environment.perform_action(Action::SendSnapshot { id, step, state, prerequisites });
    }
}
