//! One replica with its process and its tasks.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio_util::task::AbortOnDropHandle;
use understudy_core::replica::{
    Action, Completion, MAX_INPUT_POLL_INTERVAL, Replica, ReplicaEvent, Role, StartFailure,
};
use understudy_protocol::ids::{AgentId, Epoch, ReplicaId};
use understudy_protocol::records::{MatchRecord, MatchStatus};
use understudy_protocol::time::HostTime;
use understudy_supervisor::{HostFiles, ProcessError, SnapshotPort, StepChannel};

use super::environment::{HostStateCache, Outbox, ShardEnvironment};
use crate::clock::read_host_time;
use crate::host::Host;
use crate::load::Usage;
use crate::match_store::QueueReservation;
use crate::membership::WatchGuard;
use crate::spare_pool::HostedProcess;
use crate::status_publisher::StatusPublisher;
use crate::transfer::SnapshotOrder;

/// The time for which the process of a completed replica may still export its files. It is then
/// killed, which fails the export. The largest export needs this long at 27 MiB/s.
const FINAL_EXPORT_TIMEOUT: Duration = Duration::from_secs(600);

/// Receives the first record and status of a match once it is protected and staged.
pub(crate) type StartReply = oneshot::Sender<Result<(MatchRecord, MatchStatus), StartFailure>>;

pub(super) struct SeedingTask {
    pub candidate: ReplicaId,
    pub order: Option<oneshot::Sender<SnapshotOrder>>,
    pub decision: Option<oneshot::Sender<()>>,
    pub _task: AbortOnDropHandle<()>,
}

pub(crate) struct Slot {
    pub replica: Box<Replica>,
    /// Absent once the process has failed.
    pub(super) hosted: Option<HostedProcess>,
    /// Told when the replica is removed, by being dropped. Closed ones are removed on each push.
    removal_waiters: Vec<oneshot::Sender<()>>,
    start_reply: Option<StartReply>,
    queue_reservation: QueueReservation,
    watched_hosts: [Option<(AgentId, WatchGuard)>; 3],
    pub(super) host_files: Option<Arc<OnceLock<HostFiles>>>,
    pub(super) seeding: Option<SeedingTask>,
    pub(super) staging: Option<AbortOnDropHandle<()>>,
    pub(super) export: Option<JoinHandle<()>>,
    pub(super) status_publisher: Option<StatusPublisher>,
    /// The key of this slot among the timers of the shard.
    pub(super) deadline: Option<HostTime>,
    pub(super) is_scheduled: bool,
    /// The interval under which the poll schedule counts this slot.
    pub(super) poll_interval: Duration,
    /// Whether the process may finish a step without a notification.
    is_output_deferred: bool,
}

impl Slot {
    pub(super) fn new(
        replica: Box<Replica>,
        hosted: HostedProcess,
        start_reply: Option<StartReply>,
    ) -> Self {
        hosted.process.steps.set_memory_limit(replica.get_program().memory_limit_bytes);
        Self {
            replica,
            hosted: Some(hosted),
            removal_waiters: Vec::new(),
            start_reply,
            queue_reservation: QueueReservation::default(),
            watched_hosts: [None, None, None],
            host_files: None,
            seeding: None,
            staging: None,
            export: None,
            status_publisher: None,
            deadline: None,
            is_scheduled: false,
            poll_interval: MAX_INPUT_POLL_INTERVAL,
            is_output_deferred: false,
        }
    }

    pub fn get_process_id(&self) -> Option<u32> {
        self.hosted.as_ref().map(|hosted| hosted.process.steps.get_process_id())
    }

    /// Returns whether the request that starts the match still waits for its answer.
    pub fn is_starting(&self) -> bool {
        self.start_reply.is_some()
    }

    pub fn get_snapshot_port(&self) -> Option<SnapshotPort> {
        self.hosted.as_ref().map(|hosted| hosted.process.snapshots.clone())
    }

    /// Returns a receiver that closes when this replica is removed.
    pub fn watch_removal(&mut self) -> oneshot::Receiver<()> {
        let (waiter, removal) = oneshot::channel();
        self.removal_waiters.retain(|waiter| !waiter.is_closed());
        self.removal_waiters.push(waiter);
        removal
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

    /// Advances the replica, carries out its effects, and returns its next deadline.
    pub(super) fn advance_replica(
        &mut self,
        host: &Arc<Host>,
        host_states: &HostStateCache,
        outbox: &mut Outbox,
        actions: &mut Vec<Action>,
    ) -> Option<HostTime> {
        let now = read_host_time();
        let match_id = self.replica.get_descriptor().id;
        let steps = self.hosted.as_mut().map(|hosted| &mut hosted.process.steps);
        let mut deadline = self.replica.advance_state(
            now,
            &mut ShardEnvironment {
                host,
                host_states,
                match_id,
                queue_reservation: &self.queue_reservation,
                outbox,
                steps,
                actions,
            },
        );

        if let Some((deferral, hosted)) =
            self.replica.take_output_deferral().zip(self.hosted.as_mut())
        {
            hosted.process.steps.defer_outputs(deferral.horizon, deferral.includes_effects);
            self.is_output_deferred = true;
            deadline = deadline.into_iter().chain([deferral.deadline]).min();
        }

        // The longest path goes first: the backup must wake and run the step too.
        outbox.peers.flush_packets();
        if let Some(Err(error)) =
            self.hosted.as_mut().map(|hosted| hosted.process.steps.flush_records())
        {
            self.replica.handle_event(now, ReplicaEvent::ProcessFailed(error.to_string()));
            deadline = Some(now);
        }
        outbox.players.flush_packets();

        if self.replica.has_process_failed() {
            self.hosted = None;
        }
        if let Some(hosted) =
            self.hosted.as_mut().filter(|_| self.replica.get_role() == Role::Primary)
        {
            hosted.reservation.set_usage(Usage::Primary);
        }
        self.update_watched_hosts(host);
        for action in actions.drain(..) {
            self.perform_action(host, action);
        }
        if let Some(seeding) = &mut self.seeding
            && self.replica.get_verdict().is_some_and(|verdict| verdict.is_decided)
            && let Some(decision) = seeding.decision.take()
        {
            // A task that has ended has reported its failure.
            let _ = decision.send(());
        }
        if self.start_reply.is_some() && self.replica.is_staging_settled() {
            self.answer_start();
        }
        deadline
    }

    fn update_watched_hosts(&mut self, host: &Host) {
        // A host may move to another index, so its new guard is taken before any old one is dropped.
        let mut replaced_guards = [None, None, None];
        for (index, identity) in self.replica.list_watched_hosts().into_iter().enumerate() {
            let watched = &mut self.watched_hosts[index];
            if watched.as_ref().map(|(agent, _)| *agent) != identity.map(|identity| identity.agent)
            {
                let guard =
                    identity.map(|identity| (identity.agent, host.membership.watch_host(identity)));
                replaced_guards[index] = std::mem::replace(watched, guard);
            }
        }
    }

    fn answer_start(&mut self) {
        if let (Some(reply), Some(record)) = (self.start_reply.take(), self.replica.get_record()) {
            let status = self
                .status_publisher
                .as_ref()
                .map_or_else(|| self.replica.get_status(), StatusPublisher::get_status);
            let _ = reply.send(Ok((record.clone(), status)));
        }
    }

    /// Releases all that a completed replica holds.
    pub(super) fn release_replica(mut self, host: &Arc<Host>, completion: Completion) {
        let (descriptor, epoch) = (self.replica.get_descriptor().clone(), self.replica.get_epoch());
        tracing::info!(name = descriptor.name, %epoch, role = ?self.replica.get_role(), reason = completion.get_name(), "replica removed");
        match completion {
            Completion::StartFailed(failure) => {
                if let Some(reply) = self.start_reply.take() {
                    let _ = reply.send(Err(failure));
                }
            }
            Completion::Retired => {
                let is_reusable = epoch > Epoch(0) && self.export.is_none() && !host.is_cordoned();
                if let Some(hosted) = self.hosted.take().filter(|_| is_reusable) {
                    host.spares.insert_retired(&descriptor, epoch, self.replica.get_role(), hosted);
                }
            }
            Completion::MatchOver => {
                host.store.try_write(
                    &self.queue_reservation,
                    host.store.get_end_marker_path(descriptor.id),
                    0,
                    descriptor.name.as_bytes(),
                );
                if let Some(end) = self.replica.get_record().and_then(|record| record.end.as_ref())
                    && self.replica.get_role() == Role::Primary
                {
                    host.metrics.record_match_end(&end.outcome);
                }
            }
        }
        self.answer_start();
        if let Some(export) = self.export.take() {
            let hosted = self.hosted.take();
            host.runtime.spawn(async move {
                let _ = tokio::time::timeout(FINAL_EXPORT_TIMEOUT, export).await;
                drop(hosted);
            });
        }
    }
}
