//! The transfer of pages and state from this replica to another host. A replica runs one at a time.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_protocol::codec::encode_value;
use understudy_protocol::ids::{Epoch, ReplicaId};
use understudy_protocol::peer::{LogPosition, PeerBody, TransferCost};
use understudy_protocol::records::{HostIdentity, MatchDescriptor, Member};
use understudy_protocol::time::{GuestTime, HostTime};

use super::Replica;
use super::advance_context::AdvanceContext;
use super::environment::{Action, Environment, TransferKind, TransferProgress, TransferRequest};
use super::follower::FollowerProgress;
use super::log_stream::MAX_BUFFERED_BYTES;
use super::spare::{Holding, Spare};
use super::timeouts::{
    BACKGROUND_STALL_TIMEOUT, FOREGROUND_RETRY_DELAY, MAX_REFRESH_INTERVAL, MAX_TICK_WAIT,
    MIN_REFRESH_INTERVAL, SPARE_REPLACEMENT_DELAY, STALL_TIMEOUT,
};
use crate::detector::PeerHealth;
use crate::transfer::Refusal;

/// The staging traffic that one match may cause: its size in this time, and at least the minimum. A
/// large match that waited longer would have more to send after a failure.
const REFRESH_TURNOVER_SECONDS: f64 = 64.0;
const MIN_REFRESH_BYTES_PER_SECOND: f64 = 512.0 * 1024.0;

/// A pass below this size costs more CPU than it saves time in a failover.
const MIN_USEFUL_REFRESH_BYTES: u64 = 64 << 10;

/// The longest time for which the start of a protected match waits until the copy for its spare begins.
const SPARE_BACKLOG_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the time until the next pass, after one of `duration` that sent `changed_bytes` of a match
/// of `size_bytes`. A first pass has no `changed_bytes`.
fn compute_refresh_interval(
    changed_bytes: Option<u64>,
    size_bytes: u64,
    duration: Duration,
) -> Duration {
    match changed_bytes {
        // Its earliest pages are already as old as it was long.
        None => MIN_REFRESH_INTERVAL.saturating_sub(duration),
        Some(..MIN_USEFUL_REFRESH_BYTES) => MAX_REFRESH_INTERVAL,
        Some(changed_bytes) => {
            let bytes_per_second =
                (size_bytes as f64 / REFRESH_TURNOVER_SECONDS).max(MIN_REFRESH_BYTES_PER_SECOND);
            Duration::from_secs_f64(changed_bytes as f64 / bytes_per_second)
                .clamp(MIN_REFRESH_INTERVAL, MAX_REFRESH_INTERVAL)
        }
    }
}

/// What a new replica receives with the snapshot of the process.
#[derive(Serialize, Deserialize)]
pub(super) struct ReplicaSnapshot<'a, Metadata> {
    pub descriptor: MatchDescriptor,
    pub epoch: Epoch,
    pub sender: Member,
    pub other_member: Option<Member>,
    pub replica: ReplicaId,
    pub position: LogPosition,
    pub metadata: Metadata,
    #[serde(with = "serde_bytes")]
    pub sessions: &'a [u8],
}

/// The values that a tick of the program changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct TickMark {
    update_bytes: u64,
    next_timer: Option<GuestTime>,
}

impl TickMark {
    /// Returns whether a tick has ended since `earlier`. A reply to an input is an update too, so a
    /// program with a constant `tick_interval` must also have moved its timer.
    fn is_after_tick(self, earlier: Self, tick_interval: Option<Duration>) -> bool {
        let timers = self.next_timer.zip(earlier.next_timer);
        self.update_bytes > earlier.update_bytes
            && (tick_interval.zip(timers))
                .is_none_or(|(interval, (timer, earlier))| timer - earlier >= interval / 2)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// It is queued for the link.
    Queued,
    /// The target prepares its process, and may receive pages while the match runs.
    Preparing,
    /// The target is ready since this time and mark. A pause that follows a tick ends before the next.
    AwaitingTick(HostTime, TickMark),
    /// No further record is submitted, so that the process becomes idle.
    Quiescing,
    /// The process lists the pages of its snapshot.
    Listing(LogPosition),
    /// The pages are read from the process.
    Reading(LogPosition),
    /// The process runs again, and the log after the snapshot is retained.
    Sending(LogPosition),
}

#[derive(Debug)]
pub(super) struct Transfer {
    /// The new replica, whose identifier also names the attempt.
    pub target: Member,
    pub kind: TransferKind,
    /// Whether the target holds most pages, from the start or by now.
    pub has_most_pages: bool,
    phase: Phase,
    requested_at: HostTime,
    advanced_at: HostTime,
    /// When players got their last update before the process was suspended.
    frozen_at: HostTime,
    freeze: Duration,
}

impl Transfer {
    pub fn has_started(&self) -> bool {
        self.phase != Phase::Queued
    }

    pub fn is_suspending_process(&self) -> bool {
        matches!(self.phase, Phase::Quiescing | Phase::Listing(_) | Phase::Reading(_))
    }

    pub fn get_snapshot_position(&self) -> Option<LogPosition> {
        match self.phase {
            Phase::Listing(position) | Phase::Reading(position) | Phase::Sending(position) => {
                Some(position)
            }
            Phase::Queued | Phase::Preparing | Phase::AwaitingTick(..) | Phase::Quiescing => None,
        }
    }

    /// Returns since when the local process has been listing the pages of its snapshot.
    pub fn get_listing_start(&self) -> Option<HostTime> {
        matches!(self.phase, Phase::Listing(_)).then_some(self.advanced_at)
    }
}

impl Replica {
    pub(super) fn is_suspended_for_snapshot(&self) -> bool {
        self.provisioning.transfer.as_ref().is_some_and(Transfer::is_suspending_process)
    }

    /// Returns whether the copy for a spare still waits behind those of other matches, long after the
    /// epoch began. On a host that cannot keep up, that wait has no bound.
    pub fn is_spare_backlogged(&self, now: HostTime) -> bool {
        self.provisioning.transfer.as_ref().is_some_and(|transfer| transfer.phase == Phase::Queued)
            && now - self.epoch_started_at >= SPARE_BACKLOG_TIMEOUT
    }

    /// Starts a transfer to `host`. No other is in progress.
    pub(super) fn start_transfer<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        host: HostIdentity,
        kind: TransferKind,
    ) {
        debug_assert!(self.provisioning.transfer.is_none());
        let mut spare = self.spares.find_by_host(host.agent);
        spare.iter_mut().for_each(|spare| spare.keep_only_pages());
        let spare = spare.as_deref();
        let replaced_replica = &mut self.provisioning.replaced_replica;
        if let Some(replica) = spare.and_then(Spare::get_replica) {
            *replaced_replica = Some((host.agent, replica));
        }
        let replaced = replaced_replica.filter(|(agent, _)| *agent == host.agent);
        // A candidate keeps its process. A lost release draws `Busy`, and the next attempt repeats it.
        if let Some(&(_, replica)) = replaced.as_ref() {
            let channel = self.get_sender().open_channel(replica, &host);
            channel.send_body(context.environment, PeerBody::Release(context.now));
        }
        let spare = self.spares.find_by_host(host.agent).map(|spare| &*spare);
        let request = TransferRequest {
            replica: ReplicaId(self.random.u64(..)),
            target: host,
            kind,
            replaced: replaced.map(|(_, replica)| replica),
            is_incremental: spare.is_some_and(Spare::has_most_pages),
            prerequisites: self.execution.metadata.get_prerequisites(),
        };
        tracing::debug!(name = self.descriptor.name, epoch = %self.epoch, host = request.target.name, ?kind, request.is_incremental, "transfer requested");
        self.provisioning.transfer = Some(Transfer {
            target: Member { replica: request.replica, host: request.target.clone() },
            kind,
            has_most_pages: request.is_incremental,
            phase: if kind.is_queued() { Phase::Queued } else { Phase::Preparing },
            requested_at: context.now,
            advanced_at: context.now,
            frozen_at: context.now,
            freeze: Duration::ZERO,
        });
        context.environment.perform_action(Action::StartTransfer(Box::new(request)));
    }

    /// Stops the transfer in progress. Its target keeps the pages for a short time.
    pub(super) fn cancel_transfer(
        &mut self,
        environment: &mut impl Environment,
    ) -> Option<Transfer> {
        let transfer = self.provisioning.transfer.take()?;
        environment.perform_action(Action::CancelTransfer);
        Some(transfer)
    }

    /// Returns the spare on the target of `transfer`, which has not completed.
    pub(super) fn keep_partial_copy(&mut self, transfer: &Transfer) -> &mut Spare {
        let host = &transfer.target.host;
        let has_most_pages = transfer.has_most_pages
            || (transfer.kind.is_queued() && transfer.get_snapshot_position().is_some());
        self.spares.add_pages(host, has_most_pages)
    }

    pub(super) fn handle_transfer_progress(
        &mut self,
        now: HostTime,
        replica: ReplicaId,
        progress: TransferProgress,
    ) {
        let transfer = self.provisioning.transfer.take_if(|it| it.target.replica == replica);
        let Some(mut transfer) = transfer else { return };
        if progress != TransferProgress::Advanced || transfer.phase == Phase::Queued {
            tracing::debug!(name = self.descriptor.name, epoch = %self.epoch, host = transfer.target.host.name, ?progress, "transfer advanced");
        }
        transfer.phase = match (progress, transfer.phase) {
            (TransferProgress::Delivered { byte_count }, _) => {
                return self.complete_transfer(now, &transfer, byte_count);
            }
            (TransferProgress::Refused(refusal), _) => {
                return self.handle_refusal(now, &transfer, refusal);
            }
            (TransferProgress::Failed, _) => {
                self.record_failed_copy(now, &transfer);
                self.keep_partial_copy(&transfer).record_failure();
                return self.delay_next_attempt(now, &transfer);
            }
            (TransferProgress::HalfSent, phase) => {
                transfer.has_most_pages = true;
                phase
            }
            (TransferProgress::Advanced, Phase::Queued) => Phase::Preparing,
            (TransferProgress::TargetReady, Phase::Queued | Phase::Preparing) => {
                Phase::AwaitingTick(now, self.get_tick_mark())
            }
            (TransferProgress::SnapshotListed, Phase::Listing(position)) => {
                Phase::Reading(position)
            }
            (
                TransferProgress::SnapshotRead,
                Phase::Listing(position) | Phase::Reading(position),
            ) => {
                transfer.freeze = now - transfer.frozen_at;
                Phase::Sending(position)
            }
            (_, phase) => phase,
        };
        // Progress on the link says nothing about a process that lists its pages.
        if transfer.get_listing_start().is_none() {
            transfer.advanced_at = now;
        }
        self.provisioning.transfer = Some(transfer);
    }

    fn handle_refusal(&mut self, now: HostTime, transfer: &Transfer, refusal: Refusal) {
        let host = &transfer.target.host;
        match refusal {
            Refusal::HasSpare(replica) => {
                self.spares.set_holding(host, Holding::create_attaching(now, replica));
                return;
            }
            Refusal::Busy => _ = self.keep_partial_copy(transfer),
            Refusal::Retiring => {
                self.keep_partial_copy(transfer).offer_deadline = Some(now + STALL_TIMEOUT)
            }
            // The host is not excluded, since it would make room for a repair.
            Refusal::NoRoom => {
                self.spares.spares.retain(|spare| spare.host.agent != host.agent);
                self.record_second_spare_refusal(now, host.agent);
            }
            Refusal::Draining => self.spares.exclude_host(now, host.agent),
            Refusal::StaleEpoch(epoch) => {
                self.keep_partial_copy(transfer).record_failure();
                self.arbiter.record_later_epoch(epoch);
                self.provisioning.has_stale_epoch_refusal = true;
            }
        }
        self.delay_next_attempt(now, transfer);
    }

    fn delay_next_attempt(&mut self, now: HostTime, transfer: &Transfer) {
        let is_queued = transfer.kind.is_queued();
        self.provisioning.next_attempt_at =
            now + if is_queued { SPARE_REPLACEMENT_DELAY } else { FOREGROUND_RETRY_DELAY };
    }

    fn complete_transfer(&mut self, now: HostTime, transfer: &Transfer, byte_count: u64) {
        let Member { replica, host } = &transfer.target;
        if let Some(position) = transfer.get_snapshot_position() {
            let holding = Holding::Following {
                replica: *replica,
                progress: Box::new(FollowerProgress::new(now, position)),
                catch_up_step: self.execution.metadata.committed_step.max(position.step),
                snapshot_step: Some(position.step),
            };
            let is_second = transfer.kind == TransferKind::SecondSpare;
            let is_new_host = self.spares.find_by_host(host.agent).is_none();
            let spare = self.spares.set_holding(host, holding);
            spare.cost = TransferCost { byte_count, freeze: transfer.freeze };
            spare.is_second = is_second;
            spare.was_placed_as_second |= is_second && is_new_host;
            return;
        }
        // The first pass is the whole match, which says nothing about how fast it changes.
        let is_refresh = self.spares.find_by_host(host.agent).is_some_and(|spare| spare.is_ready);
        let largest_pass_bytes = &mut self.provisioning.largest_pass_bytes;
        *largest_pass_bytes = byte_count.max(*largest_pass_bytes);
        let (changed_bytes, duration) =
            (is_refresh.then_some(byte_count), now - transfer.requested_at);
        let interval = compute_refresh_interval(changed_bytes, *largest_pass_bytes, duration);
        let refresh_at = now + interval.mul_f32(0.75 + self.random.f32() / 4.0);
        let holding = Holding::Pages { replaced: None, has_most_pages: true, refresh_at };
        self.spares.set_holding(host, holding).is_ready = true;
    }

    fn get_tick_mark(&self) -> TickMark {
        TickMark {
            update_bytes: self.execution.get_cumulative_update_bytes(),
            next_timer: self.execution.metadata.status.next_timer,
        }
    }

    /// Suspends the process for a target that is ready: after a tick if players get updates, or at once.
    fn suspend_after_tick<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let Some(&Transfer { phase: Phase::AwaitingTick(since, mark), kind, .. }) =
            self.provisioning.transfer.as_ref()
        else {
            return;
        };
        let tick_interval = self.get_tick_interval();
        let should_suspend = !kind.is_queued()
            || self.sessions.get_player_count() == 0
            || self.get_tick_mark().is_after_tick(mark, tick_interval)
            || context.is_due(since + MAX_TICK_WAIT);
        if let Some(transfer) = self.provisioning.transfer.as_mut().filter(|_| should_suspend) {
            let interval = tick_interval.unwrap_or_default().as_nanos() as u64;
            let earliest_tick_at = HostTime(context.now.0.saturating_sub(interval));
            transfer.frozen_at = self.committed_at.max(earliest_tick_at);
            transfer.phase = Phase::Quiescing;
        }
    }

    /// Abandons a transfer that cannot complete, and orders the snapshot of one that waits for it.
    pub(super) fn advance_transfer<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        self.suspend_after_tick(context);
        let Some(transfer) = &self.provisioning.transfer else { return };
        let (agent, phase) = (transfer.target.host.agent, transfer.phase);
        let has_host_failed = context.environment.get_health(agent) == PeerHealth::Failed;
        let stall_timeout = match transfer.kind {
            // A longer timeout after each stall lets a transfer complete between hosts that are only slow.
            TransferKind::Foreground => STALL_TIMEOUT * (1 << self.provisioning.stall_count.min(2)),
            _ => BACKGROUND_STALL_TIMEOUT,
        };
        let has_stalled = matches!(phase, Phase::Preparing | Phase::Reading(_) | Phase::Sending(_))
            && context.is_due(transfer.advanced_at.max(self.observing_since) + stall_timeout);
        let has_outgrown_log = transfer.get_snapshot_position().is_some_and(|position| {
            self.log.get_end().offset - position.offset > MAX_BUFFERED_BYTES as u64
        });
        if has_host_failed || has_stalled || has_outgrown_log {
            let transfer = self.cancel_transfer(context.environment).expect("it was just examined");
            let host = &transfer.target.host.name;
            tracing::warn!(name = self.descriptor.name, epoch = %self.epoch, host, has_host_failed, has_stalled, "transfer abandoned");
            if !transfer.kind.is_queued() {
                self.provisioning.abandoned_count += 1;
                self.provisioning.stall_count += u32::from(has_stalled);
            }
            if has_host_failed {
                // The host still holds the pages if it was only paused.
                self.keep_partial_copy(&transfer).unresponsive_since.get_or_insert(context.now);
            } else {
                self.spares.exclude_host(context.now, agent);
                self.record_failed_copy(context.now, &transfer);
            }
        } else if phase == Phase::Quiescing && self.execution.is_idle() {
            self.order_snapshot(context);
        }
    }

    fn order_snapshot<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let Some(transfer) = &mut self.provisioning.transfer else { return };
        let (replica, position) = (transfer.target.replica, self.log.get_end());
        (transfer.phase, transfer.advanced_at) = (Phase::Listing(position), context.now);
        tracing::debug!(name = self.descriptor.name, epoch = %self.epoch, step = %position.step, "snapshot ordered");
        let state = encode_value(&ReplicaSnapshot {
            descriptor: self.descriptor.clone(),
            epoch: self.epoch,
            sender: self.identity.clone(),
            other_member: self.role.get_peer().map(|peer| peer.member.clone()),
            replica,
            position,
            metadata: &self.execution.metadata,
            sessions: &self.sessions.encode_state(),
        });
        let prerequisites = self.execution.metadata.get_prerequisites();
        let action = Action::SendSnapshot { replica, step: position.step, state, prerequisites };
        context.environment.perform_action(action);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_counts_as_a_tick_only_without_a_constant_tick_interval() {
        let create_mark = |update_bytes, milliseconds: u64| TickMark {
            update_bytes,
            next_timer: Some(GuestTime(milliseconds * 1_000_000)),
        };
        let interval = Some(Duration::from_millis(33));
        let cases = [
            (create_mark(9, 66), interval, true),
            (create_mark(9, 34), interval, false),
            (create_mark(5, 66), interval, false),
            (create_mark(9, 33), None, true),
            (create_mark(5, 66), None, false),
        ];
        for (mark, interval, expected) in cases {
            assert_eq!(mark.is_after_tick(create_mark(5, 33), interval), expected, "{mark:?}");
        }
    }

    #[test]
    fn refreshes_at_once_after_a_long_first_pass() {
        let duration = Duration::from_secs(6);
        assert_eq!(compute_refresh_interval(None, 1 << 30, duration), Duration::ZERO);
        assert_eq!(
            compute_refresh_interval(Some(1 << 20), 1 << 30, duration),
            MIN_REFRESH_INTERVAL
        );
    }

    #[test]
    fn refreshes_seldom_after_a_very_small_or_a_very_large_pass() {
        let cases =
            [(None, 4), (Some(16), 16), (Some(64), 4), (Some(4_096), 8), (Some(32_768), 16)];
        for (changed_kibibytes, expected_seconds) in cases {
            let interval = compute_refresh_interval(
                changed_kibibytes.map(|size| size << 10),
                32 << 20,
                Duration::ZERO,
            );
            assert_eq!(interval.as_secs(), expected_seconds, "{changed_kibibytes:?} KiB");
        }
    }
}
