//! One copy of a match, as a sans-I/O state machine.
//!
//! The driver passes every input to a `handle_*` method, then calls [`Replica::advance_state`], and calls it
//! again at the returned deadline and whenever the health of a watched host changes. All effects go
//! through the [`Environment`]. `now` never decreases.
//!
//! The invariant is that each member in the arbiter's record holds all committed state.

mod advance_context;
mod arbitration;
mod artifacts;
mod backlog;
mod candidacy;
mod channel;
mod commit;
mod console_quota;
mod digest_schedule;
mod drift_vote;
mod ending;
mod environment;
mod execution;
mod failure;
mod file_lookup;
mod follower;
mod lifecycle;
mod log_stream;
mod memory_comparison;
mod messages;
mod migration;
mod outbound;
mod outbound_metadata;
mod preview;
mod provisioning;
mod rack_preference;
mod reconfiguration;
mod replay;
mod restoration;
mod retained_log;
mod role;
mod sequencer;
mod signals;
mod spare;
mod standby;
mod tick_phase;
mod timeouts;
mod transfer;
mod trimming;
mod write_probe;

use std::time::Duration;

use understudy_protocol::codec::{DecodeError, decode_value};
use understudy_protocol::ids::{Epoch, ReplicaId, Step};
use understudy_protocol::peer::{LogPosition, SpareLocation};
use understudy_protocol::program::ProgramSpec;
use understudy_protocol::records::{
    HostIdentity, MatchDescriptor, MatchRecord, MatchStatus, Member, ReconfigurationReport,
};
use understudy_protocol::sink::UdpPath;
use understudy_protocol::spare::SpareMode;
use understudy_protocol::time::{HostTime, WallTime};
use understudy_protocol::token::ClusterKey;

use self::advance_context::AdvanceContext;
use self::arbitration::ArbiterAccess;
pub use self::backlog::ReplayPermits;
use self::ending::Ending;
pub use self::environment::{
    Action, ArbiterReply, ArtifactKind, Completion, Environment, Prerequisites, ReplicaEvent,
    StartFailure, TransferKind, TransferProgress, TransferRequest,
};
use self::execution::{Execution, ReplicatedMetadata};
use self::follower::FollowerProgress;
pub use self::lifecycle::LISTEN_TIMEOUT;
use self::memory_comparison::MemoryDriftBackoff;
pub use self::messages::answer_for_missing_replica;
use self::migration::{MigrationPlan, MigrationRequest};
use self::provisioning::Provisioning;
use self::reconfiguration::{Stage, UnfinishedReport};
use self::retained_log::RetainedLog;
pub use self::role::Role;
use self::role::{RoleState, SpareState, Upstream};
use self::sequencer::Sequencer;
pub use self::sequencer::{MAX_INPUT_POLL_INTERVAL, OutputDeferral};
pub use self::signals::{MAX_SIGNAL_COUNT, SIGNAL_RETENTION, SignalCommand, SignalState};
use self::spare::{MAX_SPARE_COUNT, SpareSet};
pub use self::tick_phase::TickPhase;
pub(crate) use self::timeouts::MAX_REFRESH_INTERVAL;
use self::timeouts::compute_base_lease_duration;
pub use self::timeouts::{TRANSFER_PROGRESS_INTERVAL, URGENT_FILE_TIMEOUT};
use self::transfer::ReplicaSnapshot;
use crate::clock::MatchClock;
use crate::session::{PlayerSessions, SessionError};

/// The length of the result of [`Replica::list_watched_hosts`].
pub const WATCHED_HOST_COUNT: usize = MAX_SPARE_COUNT + 2;

/// The bound on the epoch of a snapshot: half of what the 40 bits in a player packet can count.
const MAX_SNAPSHOT_EPOCH: Epoch = Epoch(1 << 39);

/// No real log reaches this length, and sums of smaller offsets cannot overflow.
const MAX_SNAPSHOT_LOG_OFFSET: u64 = 1 << 62;

/// The metadata about the local host that a new replica needs.
pub struct ReplicaContext<'a> {
    /// The local host.
    pub host: &'a HostIdentity,
    /// The key from which the keys of the players derive.
    pub cluster_key: &'a ClusterKey,
    /// The failure timeout of a quiet pair of hosts, which the leases follow.
    pub failure_timeout: Duration,
    /// A unique seed for identifiers and jitter.
    pub random_seed: u64,
}

/// A request to start a match.
pub struct StartRequest {
    /// The match.
    pub descriptor: MatchDescriptor,
    /// The program.
    pub program: ProgramSpec,
    /// The seed of the randomness of the program.
    pub seed: [u8; 32],
    /// The name of the host of the first backup, unless placement chooses it.
    pub backup_host: Option<String>,
    /// What the spare holds.
    pub spare_mode: SpareMode,
}

/// The reason why the state in a snapshot is unusable.
#[derive(Debug, thiserror::Error)]
pub enum SnapshotStateError {
    /// The state is malformed.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// The player sessions are malformed.
    #[error(transparent)]
    Session(#[from] SessionError),
    /// The values contradict each other or are out of range.
    #[error("the epoch, the steps or the held output of the snapshot are out of range")]
    Inconsistent,
}

/// One copy of a match.
pub struct Replica {
    descriptor: MatchDescriptor,
    identity: Member,
    role: RoleState,
    epoch: Epoch,
    epoch_started_at: HostTime,
    random: fastrand::Rng,

    execution: Execution,
    log: RetainedLog,
    sessions: PlayerSessions,
    clock: MatchClock,
    sequencer: Sequencer,
    committed_at: HostTime,

    base_lease_duration: Duration,
    /// This replica sends nothing to players before this time, unless the lease is returned.
    granted_lease_expiry: HostTime,
    /// The end of the latest known pause of the host's clock. No earlier lease is used.
    clock_resumed_at: HostTime,

    stage: Stage,
    unfinished_reports: Vec<UnfinishedReport>,
    arbiter: ArbiterAccess,
    /// Empty on a backup whose stage is stable, and on a spare.
    spares: SpareSet,
    provisioning: Provisioning,
    initial_backup_host: Option<String>,
    migration_request: Option<MigrationRequest>,
    migration_plan: Option<MigrationPlan>,
    /// The latest preempted step that the backup did not receive in its snapshot.
    preempted_step: Option<Step>,
    drift_backoff: Duration,
    /// The least duration of this epoch before the reports of players cause a takeover.
    player_report_delay: Duration,
    memory_drift_backoff: MemoryDriftBackoff,
    /// The report of the primary on the current epoch, which it may not live to publish.
    inherited_report: Option<ReconfigurationReport>,

    /// Timeouts on other replicas count from this time at the earliest.
    observing_since: HostTime,
    next_deadline: Option<HostTime>,
    next_trim_at: HostTime,
    is_status_stale: bool,
    ending: Ending,
    process_failure: Option<String>,
    completion: Option<Completion>,
}

impl Replica {
    /// Creates the primary of a new match, whose process has not been given a record.
    pub fn start_match(
        now: HostTime,
        wall_time: WallTime,
        context: &ReplicaContext<'_>,
        request: StartRequest,
    ) -> Self {
        let metadata = ReplicatedMetadata::new(
            request.program,
            request.spare_mode,
            request.descriptor.is_recorded,
        );
        let id = ReplicaId(context.random_seed);
        let mut replica = Self::from_metadata(
            now,
            context,
            request.descriptor,
            id,
            metadata,
            LogPosition::default(),
        );
        replica.clock = MatchClock::new(now, wall_time);
        replica.sequencer.start_seed = Some(request.seed);
        replica.initial_backup_host = request.backup_host;
        replica
    }

    /// Creates a spare from the `state` of [`Action::SendSnapshot`]. Its process holds the snapshot.
    pub fn from_snapshot(
        now: HostTime,
        context: &ReplicaContext<'_>,
        state: &[u8],
    ) -> Result<Self, SnapshotStateError> {
        let ReplicaSnapshot {
            descriptor,
            epoch,
            sender,
            other_member,
            replica,
            position,
            metadata,
            sessions,
        } = decode_value::<ReplicaSnapshot<'_, ReplicatedMetadata>>(state)?;
        if epoch > MAX_SNAPSHOT_EPOCH
            || !metadata.is_consistent()
            || position.step != metadata.status.step
            || position.offset > MAX_SNAPSHOT_LOG_OFFSET
        {
            return Err(SnapshotStateError::Inconsistent);
        }
        let mut replica =
            Self::from_metadata(now, context, descriptor, replica, metadata, position);
        replica.sessions.restore_state(sessions, position.step)?;
        let mut state = SpareState::new(now, position, [sender].into_iter().chain(other_member));
        state.leaders[0].upstream = Some(Upstream::new(now));
        replica.role = RoleState::Spare(state);
        replica.epoch = epoch;
        Ok(replica)
    }

    fn from_metadata(
        now: HostTime,
        context: &ReplicaContext<'_>,
        descriptor: MatchDescriptor,
        id: ReplicaId,
        metadata: ReplicatedMetadata,
        position: LogPosition,
    ) -> Self {
        let keys = context.cluster_key.derive_match_keys(descriptor.id);
        let mut sessions = PlayerSessions::new(&keys, &descriptor);
        sessions.set_memory_limit(metadata.program.memory_limit_bytes);
        let execution = Execution::new(now, metadata, descriptor.is_recorded);
        Self::new(now, context, descriptor, id, execution, sessions, RetainedLog::new(position))
    }

    fn new(
        now: HostTime,
        context: &ReplicaContext<'_>,
        descriptor: MatchDescriptor,
        id: ReplicaId,
        execution: Execution,
        sessions: PlayerSessions,
        log: RetainedLog,
    ) -> Self {
        Self {
            identity: Member { replica: id, host: context.host.clone() },
            role: RoleState::Starting,
            epoch: Epoch(0),
            epoch_started_at: now,
            random: fastrand::Rng::with_seed(context.random_seed),
            clock: MatchClock::resume_from_header(now, execution.metadata.header),
            sequencer: Sequencer::new(now, &execution.metadata.program.ports),
            execution,
            log,
            sessions,
            descriptor,
            committed_at: now,
            base_lease_duration: compute_base_lease_duration(context.failure_timeout),
            granted_lease_expiry: HostTime(0),
            clock_resumed_at: HostTime(0),
            stage: Stage::Stable,
            unfinished_reports: Vec::new(),
            arbiter: ArbiterAccess::default(),
            spares: SpareSet::default(),
            provisioning: Provisioning::default(),
            initial_backup_host: None,
            migration_request: None,
            migration_plan: None,
            preempted_step: None,
            drift_backoff: Duration::ZERO,
            player_report_delay: timeouts::MIN_PLAYER_REPORT_DELAY,
            memory_drift_backoff: MemoryDriftBackoff::default(),
            inherited_report: None,
            observing_since: now,
            next_deadline: None,
            next_trim_at: now,
            is_status_stale: false,
            ending: Ending::default(),
            process_failure: None,
            completion: None,
        }
    }

    /// Starts to load the buffers of a step. A driver calls it ahead of [`Self::advance_state`], so
    /// that their cache misses overlap.
    pub fn prefetch_buffers(&self) {
        self.execution.prefetch_buffers();
        self.sessions.prefetch_tables();
        self.log.prefetch_tail();
        if let Some(replay) = self.role.get_replay() {
            replay.receiver.queue.prefetch_tail();
        }
    }

    /// Starts to load the state that [`Self::handle_player_packet`] needs for `packet`.
    pub fn prefetch_session(&self, packet: &[u8]) {
        self.sessions.prefetch_session(packet);
    }

    /// Handles a packet of a player of this match.
    pub fn handle_player_packet(
        &mut self,
        now: HostTime,
        wall_time: WallTime,
        source: impl Into<UdpPath>,
        packet: &mut [u8],
    ) {
        self.sessions.handle_packet(now, wall_time, source, packet);
    }

    /// Handles the encoded output of the oldest record that the process has been given.
    pub fn handle_step_output(&mut self, now: HostTime, output: &[u8]) {
        if self.process_failure.is_some() {
            return;
        }
        let summary = match self.execution.apply_output(now, output, &mut self.sessions) {
            Ok(summary) => summary,
            Err(error) => return self.fail_process(format!("invalid step output: {error}")),
        };
        let status = &self.execution.metadata.status;
        // A backup has appended the step after its seal itself.
        let is_replayed = self.stage.get_sealed_step().is_none_or(|step| status.step <= step);
        if let Some(replay) = self.role.get_replay_mut().filter(|_| is_replayed) {
            replay.was_preempted |= status.was_preempted;
            return;
        }
        self.record_step_end(&summary);
        let status = &self.execution.metadata.status;
        if status.was_preempted {
            self.preempted_step = Some(status.step);
        }
        self.is_status_stale |= summary.has_changed_status;
        self.is_status_stale |= self.sequencer.record_step_cost(&self.execution.metadata);
        self.sequencer.record_step_result(&summary);
        self.sequencer.align_tick(status.next_timer, &mut self.clock);
        if summary.has_player_output || summary.has_just_exited {
            self.role
                .get_backup_progress_mut()
                .into_iter()
                .for_each(FollowerProgress::request_flush);
        }
    }

    /// Handles the result of an action, a failure of the process, or a command.
    pub fn handle_event(&mut self, now: HostTime, event: ReplicaEvent) {
        match event {
            ReplicaEvent::ArbiterReply(reply) => self.arbiter.reply = Some(reply),
            ReplicaEvent::WriteProbed { is_stored } => self.arbiter.probe_result = Some(is_stored),
            ReplicaEvent::FileResolved(result) => self.sequencer.files.handle_result(now, result),
            ReplicaEvent::ContentFetched { hash, source, is_present } => {
                self.handle_content_fetched(now, hash, source, is_present)
            }
            ReplicaEvent::Transfer(replica, progress) => {
                self.handle_transfer_progress(now, replica, progress)
            }
            ReplicaEvent::ProcessFailed(reason) => self.fail_process(reason),
            ReplicaEvent::Signal(command) => _ = self.request_signal(now, command),
            ReplicaEvent::RequestMigration(target_host) => {
                let step = self.execution.submitted_step;
                self.migration_request = Some(MigrationRequest { target_host, step })
            }
            ReplicaEvent::VerifyRecord => {
                self.request_record();
                self.is_status_stale = true;
            }
            ReplicaEvent::CancelMigration => self.migration_request = None,
        }
    }

    fn fail_process(&mut self, reason: String) {
        if self.process_failure.is_none() {
            tracing::error!(name = self.descriptor.name, epoch = %self.epoch, role = ?self.get_role(), reason, "match process failed");
            self.process_failure = Some(reason);
        }
    }

    /// Does all work that is due, and returns the time of the next.
    pub fn advance_state(
        &mut self,
        now: HostTime,
        environment: &mut impl Environment,
    ) -> Option<HostTime> {
        // A call that is later than a lease lasts means that the driver was paused or is overloaded.
        if let Some(deadline) = self.next_deadline.filter(|it| now - *it > self.base_lease_duration)
        {
            self.observing_since = now;
            // While the heartbeats go on, the backup has no reason to take over so soon.
            if let RoleState::Primary(state) = &mut self.role
                && (now - deadline > timeouts::STALL_TIMEOUT
                    || environment.has_paused_since(now, deadline))
            {
                state.resumed_at = now;
                state.progress.request_answer();
            }
        }
        let context = &mut AdvanceContext { now, environment, next_deadline: None };
        if self.completion.is_none() {
            self.process_arbiter_reply(context);
            self.check_start(context);
        }
        if self.completion.is_none() && self.process_failure.is_none() && !self.is_sealed_by_abort()
        {
            self.advance_with_process(context);
        }
        if self.completion.is_none() && self.process_failure.is_some() {
            self.advance_without_process(context);
        }
        if self.completion.is_some() {
            self.release_spares(context.environment);
            return None;
        }
        self.send_arbiter_request(context);
        self.trim_queues(now);
        self.next_deadline = context.next_deadline;
        context.next_deadline
    }

    /// Each stage may enable the later ones, so one pass suffices.
    fn advance_with_process<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        self.execution.observe_process(context.now, self.observing_since, context.environment);
        self.verify_backup(context.environment);
        self.commit_steps(context);
        self.watch_leaders(context);
        self.advance_reconfiguration(context);
        self.advance_ending(context);
        if self.is_sealed_by_abort() {
            return;
        }
        self.update_clock_stop_time(context.now);
        self.enforce_listen_timeout(context);
        let needs_lease = self.release_output(context);
        self.append_record(context);
        if let Err(error) = self.replay_records(context) {
            return self.fail_process(format!("invalid log record: {error}"));
        }
        self.send_acknowledgements(context);
        self.notify_peer(context);
        let needs_answer = needs_lease || self.is_signal_deferred();
        self.send_to_backup(context, needs_answer);
        self.send_preview(context.environment);
        self.send_to_spares(context);
        self.trim_log(context.now);
        if matches!(self.role, RoleState::Primary(_)) && std::mem::take(&mut self.is_status_stale) {
            context.environment.perform_action(Action::PublishStatus);
        }
        if let Some(deadline) = self.sessions.get_next_deadline() {
            context.wake_at(deadline);
        }
    }

    /// Returns why the replica no longer exists, once that is so.
    pub fn get_completion(&self) -> Option<&Completion> {
        self.completion.as_ref()
    }

    /// Returns the identifier of this replica.
    pub fn get_id(&self) -> ReplicaId {
        self.identity.replica
    }

    /// Returns the match.
    pub fn get_descriptor(&self) -> &MatchDescriptor {
        &self.descriptor
    }

    /// Returns the program that the match runs.
    pub fn get_program(&self) -> &ProgramSpec {
        &self.execution.metadata.program
    }

    /// Returns the other member.
    pub fn get_peer(&self) -> Option<&Member> {
        self.role.get_peer().map(|peer| &peer.member)
    }

    /// Returns the current role.
    pub fn get_role(&self) -> Role {
        self.role.get_role()
    }

    /// Returns the latest epoch that this replica takes part in.
    pub fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    /// Returns the latest step that the process has run.
    pub fn get_executed_step(&self) -> Step {
        self.execution.get_executed_step()
    }

    /// Returns the latest step that the process has been given.
    pub fn get_submitted_step(&self) -> Step {
        self.execution.submitted_step
    }

    /// Returns the latest step that is known to be committed.
    pub fn get_committed_step(&self) -> Step {
        self.execution.metadata.committed_step
    }

    /// Returns the number of player sessions.
    pub fn get_player_count(&self) -> usize {
        self.sessions.get_player_count()
    }

    /// Returns the latest record of this match that the replica knows.
    pub fn get_record(&self) -> Option<&MatchRecord> {
        self.arbiter.get_current_record()
    }

    /// Returns the file content and the artifacts of the match so far.
    pub fn get_prerequisites(&self) -> Prerequisites {
        self.execution.metadata.get_prerequisites()
    }

    /// Returns whether the process has failed. The driver then ends it.
    pub fn has_process_failed(&self) -> bool {
        self.process_failure.is_some()
    }

    /// Returns whether this replica is a member, and has not decided to replace the other.
    pub fn is_protected(&self) -> bool {
        self.role.get_peer().is_some()
            && self.process_failure.is_none()
            && self.stage.get_decision_time().is_none()
            && !self.is_fenced()
    }

    /// Returns whether this primary has a ready spare that its backup knows of, or no host for one.
    pub fn is_spare_settled(&self) -> bool {
        let RoleState::Primary(state) = &self.role else { return false };
        let is_ready = self.provisioning.published_spare.as_ref().is_some_and(|it| it.is_ready);
        (is_ready || self.provisioning.is_unplaceable)
            && state.is_configuration_acknowledged()
            && !self.migration_plan.as_ref().is_some_and(MigrationPlan::is_correcting)
    }

    /// Returns the spare that this member would use in a failover.
    pub fn get_spare(&self) -> Option<&SpareLocation> {
        match &self.role {
            RoleState::Backup(state) => state.spare.as_ref(),
            _ => self.provisioning.published_spare.as_ref(),
        }
    }

    /// Returns the hosts whose health this replica asks for.
    pub fn list_watched_hosts(&self) -> [Option<&HostIdentity>; WATCHED_HOST_COUNT] {
        let mut spare_hosts = self.spares.spares.iter().map(|spare| &spare.host);
        let transfer = self.provisioning.transfer.as_ref();
        std::array::from_fn(|index| match index {
            0 => self.get_peer().or_else(|| self.role.find_leader()).map(|member| &member.host),
            1 => transfer.map(|transfer| &transfer.target.host),
            2 => spare_hosts.next().or_else(|| self.get_spare().map(|spare| &spare.host)),
            3 => spare_hosts.next().or_else(|| self.get_second_host()),
            _ => spare_hosts.next(),
        })
    }

    /// Returns the advisory status of the match. Its history has only the report of the predecessor.
    pub fn get_status(&self) -> MatchStatus {
        let [spare_host, second_spare_host] = self.list_status_spare_hosts();
        MatchStatus {
            id: self.descriptor.id,
            epoch: self.epoch,
            spare_host,
            memory_drift_step: self
                .role
                .get_backup_progress()
                .and_then(|backup| backup.memory_drift_step)
                .map(|step| step.0),
            unsupported_features: self
                .execution
                .metadata
                .unsupported_features
                .iter()
                .cloned()
                .collect(),
            history: self.inherited_report.iter().cloned().collect(),
            has_listened: !self.descriptor.destinations.is_empty() && self.has_listened(),
            connection_failures: self
                .execution
                .metadata
                .outbound
                .failures
                .iter()
                .cloned()
                .collect(),
            unreachable_ports: self.execution.metadata.unreachable_ports.clone(),
            overload: self.sequencer.overload_monitor.get_report().cloned(),
            second_spare_host,
            former_spare_hosts: Vec::new(),
        }
    }
}
