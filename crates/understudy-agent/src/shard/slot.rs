//! One replica with its process and its tasks.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;
use understudy_arbiter::ShardUsage;
use understudy_core::replica::{
    Action, Completion, MAX_INPUT_POLL_INTERVAL, Replica, ReplicaEvent, StartFailure,
};
use understudy_protocol::ids::{AgentId, Epoch};
use understudy_protocol::prefetch::prefetch_value;
use understudy_protocol::time::{GuestTime, HostTime};
use understudy_supervisor::{ProcessError, SnapshotPort, StepChannel, StepMode};

use super::copies::{ContentRefusals, TransferTask};
use super::deferred_packets::DeferredPackets;
use super::environment::{HostStateCache, Outbox, ShardEnvironment};
use super::run_queue::Scheduling;
use super::tick_groups::{GroupMembership, TickGroups};
use crate::claim_collector::ExpectedClaim;
use crate::clock::{read_host_time, read_wall_time};
use crate::gateways::GatewaySearch;
use crate::host::Host;
use crate::mailbox::{AgentFilter, DepartureWaiter, SlotView, StartReply};
use crate::match_files::MatchFiles;
use crate::membership::WatchGuard;
use crate::results::SavedRecord;
use crate::sdk_mirror::SdkMirror;
use crate::spare_pool::HostedProcess;
use crate::status_publisher::StatusPublisher;

/// How long the start of a protected match waits for its further copies. A match that keeps drifting never
/// has them all.
const START_COPY_TIMEOUT: Duration = Duration::from_secs(10);

/// The interval at which the cost of a primary is measured and its tick group is chosen.
const GROUPING_INTERVAL: Duration = Duration::from_secs(1);

/// The CPU time of the shard for one update.
const UPDATE_COST: Duration = Duration::from_micros(10);

/// The part of a slot in a batch.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum BatchRole {
    #[default]
    None,
    /// Its process must finish its records without a notification, and has yet to be told so.
    Silent,
    Waiting,
}

pub(super) struct Slot {
    pub replica: Box<Replica>,
    /// Absent while the replica has no process.
    pub(super) hosted: Option<HostedProcess>,
    /// Told when the replica is removed, by being dropped. Closed ones are removed on each push.
    removal_waiters: Vec<oneshot::Sender<()>>,
    /// Oldest first. Withdrawn ones are removed after each advance.
    departure_waiters: Vec<DepartureWaiter>,
    pub(super) start_reply: Option<StartReply>,
    /// When the start, which is still unanswered, first saw the record.
    protected_at: Option<HostTime>,
    gateway_search: GatewaySearch,
    _shard_usage: ShardUsage,
    pub(super) sdk_mirror: SdkMirror,
    expected_claim: Option<ExpectedClaim>,
    /// In the order of `Replica::list_watched_hosts`, which bounds the length.
    watched_hosts: Vec<(AgentId, WatchGuard)>,
    pub(super) files: Option<Arc<MatchFiles>>,
    pub(super) transfer: Option<TransferTask>,
    pub(super) content_refusals: Arc<parking_lot::Mutex<ContentRefusals>>,
    pub(super) export: Option<AbortOnDropHandle<()>>,
    pub(super) status_publisher: Option<StatusPublisher>,
    pub(super) scheduling: Scheduling,
    /// Whether the replica was in a takeover after its latest advance.
    pub(super) is_urgent: bool,
    /// The interval under which the poll schedule counts this slot.
    pub(super) poll_interval: Duration,
    /// Whether the process may finish a step without a notification.
    is_output_deferred: bool,
    pub(super) deferred_packets: DeferredPackets,
    pub(super) batch_role: BatchRole,
    pub(super) tick_group: Option<GroupMembership>,
    /// The time of the latest grouping, and the CPU time of the process then.
    cpu_sample: (HostTime, Option<Duration>),
}

impl Slot {
    pub(super) fn new(
        host: &Host,
        mut replica: Box<Replica>,
        hosted: HostedProcess,
        start_reply: Option<StartReply>,
    ) -> Self {
        host.results.open_copy(replica.get_descriptor().id, &replica.get_descriptor().name);
        replica.set_member_limit(host.get_member_limit());
        hosted.process.steps.set_memory_limit(replica.get_program().memory_limit_bytes);
        Self {
            _shard_usage: host.arbiter.register_shard_usage(replica.get_descriptor().arbiter_shard),
            replica,
            hosted: Some(hosted),
            removal_waiters: Vec::new(),
            departure_waiters: Vec::new(),
            start_reply,
            protected_at: None,
            gateway_search: GatewaySearch::default(),
            sdk_mirror: SdkMirror::default(),
            expected_claim: None,
            watched_hosts: Vec::new(),
            files: None,
            transfer: None,
            content_refusals: Arc::default(),
            export: None,
            status_publisher: None,
            scheduling: Scheduling::None,
            is_urgent: false,
            poll_interval: MAX_INPUT_POLL_INTERVAL,
            is_output_deferred: false,
            deferred_packets: DeferredPackets::default(),
            batch_role: BatchRole::None,
            tick_group: None,
            cpu_sample: (HostTime(0), None),
        }
    }

    pub(super) fn get_snapshot_port(&self) -> Option<SnapshotPort> {
        self.hosted.as_ref().map(|hosted| hosted.process.snapshots.clone())
    }

    pub(super) fn get_view(&mut self) -> SlotView<'_> {
        SlotView {
            replica: &mut self.replica,
            is_starting: self.start_reply.is_some(),
            hosted: self.hosted.as_ref(),
            removal_waiters: &mut self.removal_waiters,
            departure_waiters: &mut self.departure_waiters,
        }
    }

    /// Starts to load the replica, when it is scheduled.
    pub(super) fn prefetch_replica(&self) {
        prefetch_value(&*self.replica);
        if let Some(hosted) = &self.hosted {
            hosted.process.steps.prefetch_state();
        }
    }

    /// Starts to load what the replica points to, shortly before it advances.
    pub(super) fn prefetch_buffers(&self) {
        self.replica.prefetch_buffers();
        self.deferred_packets.prefetch_packets();
        if let Some(hosted) = &self.hosted {
            hosted.process.steps.prefetch_rings();
        }
    }

    /// Passes the deferred player packets to the replica. It must precede each advance.
    pub(super) fn handle_deferred_packets(&mut self, now: HostTime) {
        if self.deferred_packets.is_empty() {
            return;
        }
        let wall_time = read_wall_time();
        for (_, packet) in self.deferred_packets.iterate_packets() {
            self.replica.prefetch_session(packet);
        }
        for (source, packet) in self.deferred_packets.iterate_packets() {
            self.replica.handle_player_packet(now, wall_time, source, packet);
        }
        self.deferred_packets.clear_packets();
    }

    /// Passes the outputs that the process has finished to the replica.
    pub(super) fn poll_process(&mut self, buffer: &mut Vec<u8>) {
        self.read_outputs(buffer, StepChannel::poll_output);
    }

    /// Ends the deferral of outputs, if there is one. It must precede each advance.
    pub(super) fn take_deferred_outputs(&mut self, buffer: &mut Vec<u8>) {
        if std::mem::take(&mut self.is_output_deferred) {
            self.read_outputs(buffer, StepChannel::take_deferred_output);
        }
    }

    fn read_outputs(
        &mut self,
        buffer: &mut Vec<u8>,
        read_output: fn(&mut StepChannel, &mut Vec<u8>) -> Result<bool, ProcessError>,
    ) {
        let Some(hosted) = &mut self.hosted else { return };
        loop {
            match read_output(&mut hosted.process.steps, buffer) {
                Ok(true) => self.replica.handle_step_output(read_host_time(), buffer),
                Ok(false) => return,
                Err(error) => {
                    return self.replica.handle_event(
                        read_host_time(),
                        ReplicaEvent::ProcessFailed(error.to_string()),
                    );
                }
            }
        }
    }

    /// Advances the replica and returns its next deadline. Its packets and records are only queued.
    pub(super) fn advance_replica(
        &mut self,
        host: &Arc<Host>,
        host_states: &HostStateCache,
        outbox: &mut Outbox,
        actions: &mut Vec<Action>,
        now: HostTime,
    ) -> Option<HostTime> {
        let match_id = self.replica.get_descriptor().id;
        let steps = self.hosted.as_mut().map(|hosted| &mut hosted.process.steps);
        let submitted_step = self.replica.get_submitted_step();
        let mut deadline = self.replica.advance_state(
            now,
            &mut ShardEnvironment { now, host, host_states, match_id, outbox, steps, actions },
        );

        // Such a process may be reused, and its next slot would not end a deferral.
        if self.replica.get_completion().is_some() {
            self.batch_role = BatchRole::None;
            return None;
        }
        if self.replica.get_submitted_step() != submitted_step
            && let Some(hosted) = &mut self.hosted
        {
            let node = self.replica.get_node();
            hosted.process.steps.set_step_mode(StepMode {
                is_unmeasured: node.get_claim_priority().is_some(),
                is_batched: !node.is_execution_awaited(),
            });
        }
        if let Some((deferral, hosted)) =
            self.replica.take_output_deferral().zip(self.hosted.as_mut())
        {
            hosted.process.steps.defer_outputs(deferral.horizon, false);
            self.is_output_deferred = true;
            deadline = deadline.into_iter().chain([deferral.deadline]).min();
        }

        if self.replica.get_node().is_running_ahead() {
            self.defer_all_outputs();
        }
        self.deferred_packets.is_enabled =
            deadline.is_some_and(|deadline| self.replica.can_defer_packets(now, deadline));
        deadline
    }

    /// Returns whether the replica waits for a step, which its process may have yet to be given.
    pub(super) fn has_step(&self) -> bool {
        self.is_running_step() || self.replica.get_node().is_awaiting_step()
    }

    fn is_running_step(&self) -> bool {
        self.replica.get_executed_step() < self.replica.get_submitted_step()
    }

    /// Returns whether an advance for log traffic can be omitted. A finished member of a batch waits for its end.
    pub(super) fn can_postpone_advance(&self, now: HostTime) -> bool {
        (self.batch_role != BatchRole::None && !self.has_step())
            || self.replica.can_postpone_advance(now)
    }

    /// Returns whether this is a light primary that has just started a step whose output players wait for.
    pub(super) fn can_join_tick_batch(&self) -> bool {
        self.tick_group.as_ref().is_some_and(GroupMembership::is_shared)
            && self.batch_role == BatchRole::None
            && !self.is_output_deferred
            && self.replica.get_completion().is_none()
            && self.is_running_step()
    }

    /// Keeps the process from notifying the shard, if the batch of this slot calls for that.
    pub(super) fn apply_batch_role(&mut self) {
        if self.batch_role == BatchRole::Silent {
            self.batch_role = BatchRole::Waiting;
            self.defer_all_outputs();
        }
    }

    fn defer_all_outputs(&mut self) {
        if self.is_running_step()
            && let Some(hosted) = &mut self.hosted
        {
            hosted.process.steps.defer_outputs(GuestTime(1), true);
            self.is_output_deferred = true;
        }
    }

    /// Wakes the process for its queued records. Returns false if that has failed the replica.
    pub(super) fn flush_records(&mut self) -> bool {
        let Some(hosted) = &mut self.hosted else { return true };
        let Err(error) = hosted.process.steps.flush_records() else { return true };
        self.replica.handle_event(read_host_time(), ReplicaEvent::ProcessFailed(error.to_string()));
        false
    }

    /// Chooses the tick group of a periodic primary, when that is due.
    pub(super) fn update_tick_group(
        &mut self,
        now: HostTime,
        groups: &mut TickGroups,
        outbox: &Outbox,
    ) {
        let (sampled_at, previous_cpu_time) = self.cpu_sample;
        if now - sampled_at < GROUPING_INTERVAL {
            return;
        }
        let periodic_process = self.hosted.as_ref().zip(self.replica.get_tick_interval());
        let cpu_time =
            periodic_process.and_then(|(hosted, _)| hosted.process.steps.read_cpu_time());
        self.cpu_sample = (now, cpu_time);
        let create_request = || {
            let agent = self.replica.get_backup()?.host.agent;
            let shard = outbox.peers.find_shard(agent, self.replica.get_descriptor().id)?;
            let core_share =
                cpu_time?.checked_sub(previous_cpu_time?)?.div_duration_f64(now - sampled_at);
            let update_cost = UPDATE_COST * self.replica.get_player_count() as u32;
            Some((shard, periodic_process?.1.mul_f64(core_share) + update_cost))
        };
        let request = create_request();
        self.replica.set_tick_phase(groups.update_membership(&mut self.tick_group, request));
        if self.tick_group.as_ref().is_some_and(GroupMembership::is_shared)
            && let Some(round_trip) = self.replica.get_node().get_backup_round_trip()
        {
            groups.record_round_trip(round_trip);
        }
    }

    /// Carries out the `actions` of an advance, and follows the new state of the replica.
    pub(super) fn finish_advance(&mut self, host: &Arc<Host>, actions: &mut Vec<Action>) {
        if !self.departure_waiters.is_empty() {
            self.get_view().update_departure();
        }
        if let Some(hosted) = &mut self.hosted {
            hosted.reservation.follow_replica(&self.replica);
        }
        self.update_watched_hosts(host);
        self.gateway_search.follow_replica(host, &self.replica);
        for action in actions.drain(..) {
            self.perform_action(host, action);
        }
        let claim_time = self.replica.predict_claim_time();
        if claim_time != self.expected_claim.as_ref().map(|claim| claim.due_at) {
            self.expected_claim = claim_time.map(|due_at| host.claims.expect_claim(due_at));
        }
        if self.start_reply.is_some() && self.replica.has_listened() && self.is_start_complete() {
            self.answer_start();
        }
        // A pool may allocate a match once it is stored as ready, so that waits for the copies too.
        if self.start_reply.is_none() || self.replica.get_completion().is_some() {
            self.sdk_mirror.follow_replica(host, &self.replica);
        }
    }

    /// Returns whether the start of a listening match has waited long enough for its copies.
    fn is_start_complete(&mut self) -> bool {
        let now = read_host_time();
        self.replica.has_match_settled()
            || self.replica.is_spare_backlogged(now)
            || (self.replica.get_epoch() > Epoch(0)
                && now - *self.protected_at.get_or_insert(now) >= START_COPY_TIMEOUT)
    }

    pub(super) fn may_watch(&self, agents: AgentFilter) -> bool {
        self.watched_hosts.iter().any(|(agent, _)| agents.may_contain(*agent))
    }

    fn update_watched_hosts(&mut self, host: &Host) {
        let watched_agents = self.watched_hosts.iter().map(|(agent, _)| *agent);
        if !self.replica.list_watched_hosts().map(|identity| identity.agent).eq(watched_agents) {
            // The new guards are taken before the old ones are dropped, so no verdict is reset.
            self.watched_hosts = (self.replica.list_watched_hosts())
                .map(|identity| (identity.agent, host.membership.watch_host(identity)))
                .collect();
        }
    }

    fn answer_start(&mut self) {
        if let (Some(reply), Some(record)) = (self.start_reply.take(), self.replica.get_record()) {
            let status = self
                .status_publisher
                .as_ref()
                .map_or_else(|| self.replica.get_status(), StatusPublisher::get_status);
            let _ = reply.sender.send(Ok((record.clone(), status)));
        }
    }

    /// Releases all that a completed replica holds.
    pub(super) fn release_replica(mut self, host: &Arc<Host>, completion: Completion) {
        let (descriptor, epoch) = (self.replica.get_descriptor().clone(), self.replica.get_epoch());
        tracing::info!(name = descriptor.name, %epoch, role = ?self.replica.get_role(), reason = completion.get_name(), "replica removed");
        let has_final_files =
            matches!(completion, Completion::MatchOver) && self.replica.has_final_files();
        match completion {
            Completion::StartFailed(failure) => {
                let failure = match (failure, self.content_refusals.lock().latest_reason.take()) {
                    (StartFailure::NoBackupHost, Some(reason)) => StartFailure::HostFault(reason),
                    (failure, _) => failure,
                };
                if let Some(reply) = self.start_reply.take() {
                    let _ = reply.sender.send(Err(failure));
                }
            }
            Completion::Retired => {
                let is_reusable = epoch > Epoch(0) && self.export.is_none() && !host.is_draining();
                if let Some(hosted) = self.hosted.take_if(|_| is_reusable) {
                    host.spares.insert_process(
                        &descriptor,
                        epoch,
                        hosted,
                        self.replica.is_running_step(),
                    );
                }
            }
            Completion::MatchOver => {
                if let Some(record) = self.replica.get_record().filter(|it| it.end.is_some()) {
                    let mut saved =
                        SavedRecord::new(record.clone(), self.replica.get_known_revision());
                    saved.final_report =
                        self.replica.get_committed_sdk_report().cloned().map(Box::new);
                    host.results.unwritten_ends.lock().insert(descriptor.id, saved);
                }
                host.results.request_reconciliation(descriptor.id);
                host.announce_end(&descriptor, self.replica.has_recorded_end());
                if let Some(end) = self.replica.get_record().and_then(|record| record.end.as_ref())
                    && self.replica.has_recorded_end()
                {
                    host.metrics.record_match_end(&end.outcome);
                }
            }
        }
        self.answer_start();
        if let Some(export) = self.export.take().filter(|_| has_final_files) {
            let (process, reservation) =
                self.hosted.take().map(|it| (it.process, it.reservation)).unzip();
            let results = host.results.clone();
            host.runtime.spawn(async move {
                // An exit closes the host first, and then waits for the exports that it needs.
                let unblock_exit = async {
                    results.exports.wait_for_exit().await;
                    drop(reservation);
                    std::future::pending().await
                };
                tokio::select! {
                    _ = export => {}
                    () = unblock_exit => {}
                }
                drop(process);
            });
        }
    }
}
