//! One copy of a match, as a sans-I/O state machine.
//!
//! The driver passes every input to a `handle_*` method, then calls [`Replica::advance_state`], and calls it
//! again at the returned deadline and whenever the health of a watched host changes. All effects go
//! through the [`Environment`]. `now` never decreases.
//!
//! The invariant is that each member in the arbiter's record holds all committed state.

mod arbitration;
mod artifacts;
mod commit;
mod console_quota;
mod environment;
mod execution;
mod failure;
mod file_lookup;
mod follower;
mod lifecycle;
mod log_stream;
mod messages;
mod outbound;
mod reconfiguration;
mod replay;
mod seeding;
mod sequencer;
mod signals;
mod spare;
mod tick_phase;
mod trimming;
mod turn;

use std::time::Duration;

use understudy_protocol::codec::{DecodeError, decode_value};
use understudy_protocol::ids::{Epoch, ReplicaId, Step};
use understudy_protocol::program::ProgramSpec;
use understudy_protocol::records::{
    HostIdentity, MatchDescriptor, MatchRecord, MatchStatus, Member, ReconfigurationReport,
};
use understudy_protocol::sink::UdpPath;
use understudy_protocol::time::{HostTime, WallTime};
use understudy_protocol::token::ClusterKey;

use self::arbitration::ArbiterAccess;
pub use self::environment::{
    Action, ArbiterReply, ArtifactKind, Completion, Environment, Prerequisites, ReplicaEvent,
    SeedingProgress, StartFailure,
};
use self::execution::{Execution, MatchFacts};
use self::failure::Peer;
pub use self::failure::Verdict;
use self::follower::Follower;
pub use self::lifecycle::LISTEN_TIMEOUT;
pub use self::messages::answer_for_missing_replica;
use self::reconfiguration::Reconfiguration;
use self::replay::Upstream;
use self::seeding::Seed;
pub use self::seeding::{COMPETING_SEEDING_TIMEOUT, SEEDING_IDLE_TIMEOUT};
use self::sequencer::Sequencer;
pub use self::sequencer::{MAX_INPUT_POLL_INTERVAL, OutputDeferral};
pub use self::signals::{MAX_SIGNAL_COUNT, SIGNAL_RETENTION, SignalCommand, SignalState};
use self::spare::SpareState;
pub use self::spare::{FORMER_HOST_LIFETIME, MAX_REFRESH_INTERVAL};
pub use self::tick_phase::TickPhase;
use self::turn::Turn;
use crate::clock::MatchClock;
use crate::session::{PlayerSessions, SessionError};

/// A call of `advance_state` that is this late means that the local host was paused.
const LOCAL_PAUSE_THRESHOLD: Duration = Duration::from_millis(100);

/// The bound on the epoch of a seed: half of what the 40 bits in a player packet can count.
const MAX_SEED_EPOCH: Epoch = Epoch(1 << 39);

/// The part that a replica plays in its epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// Appends to the log and sends to the players.
    Primary,
    /// Runs the log of the primary and verifies its outputs.
    Backup,
    /// Runs the log of its seeder, and is not known to be a member.
    Candidate,
}

/// The facts about the local host that a new replica needs.
pub struct ReplicaContext<'a> {
    /// The local host.
    pub host: &'a HostIdentity,
    /// The key from which the keys of the players derive.
    pub cluster_key: &'a ClusterKey,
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
}

/// The reason why a seed is unusable.
#[derive(Debug, thiserror::Error)]
pub enum SeedError {
    /// The state is malformed.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// The player sessions are malformed.
    #[error(transparent)]
    Session(#[from] SessionError),
    /// The values contradict each other or are out of range.
    #[error("the epoch, the steps or the held output of the seed are out of range")]
    Inconsistent,
}

/// A request that the other member replace this one.
#[derive(Debug)]
struct Migration {
    target_host: Option<String>,
}

/// One copy of a match.
pub struct Replica {
    descriptor: MatchDescriptor,
    identity: Member,
    role: Role,
    epoch: Epoch,
    epoch_started_at: HostTime,
    random: fastrand::Rng,

    execution: Execution,
    sessions: PlayerSessions,
    clock: MatchClock,
    sequencer: Sequencer,
    committed_at: HostTime,

    /// Absent only on the primary of epoch 0.
    peer: Option<Peer>,
    /// Present on a primary that has a peer.
    backup: Option<Follower>,
    /// Present unless this replica is the primary.
    upstream: Option<Upstream>,
    /// This replica sends nothing to players before this time, unless the lease is returned.
    granted_lease_expiry: HostTime,
    /// The end of the latest known pause of the host's clock. No earlier lease is used.
    clock_resumed_at: HostTime,
    /// The primary that this replica has replaced, which can return its lease.
    predecessor: Option<ReplicaId>,

    reconfiguration: Reconfiguration,
    /// Once the epoch is sealed, the step that the candidate must confirm.
    sealed_step: Option<Step>,
    arbiter: ArbiterAccess,
    spare: SpareState,
    initial_backup_host: Option<String>,
    migration: Option<Migration>,
    /// The latest preempted step that the backup did not receive in its snapshot.
    preempted_step: Option<Step>,
    drift_backoff: Duration,
    /// The report of the primary on the current epoch, which it may not live to publish.
    inherited_report: Option<ReconfigurationReport>,

    /// Timeouts on other replicas count from this time at the earliest.
    observing_since: HostTime,
    next_deadline: Option<HostTime>,
    next_trim_at: HostTime,
    is_status_stale: bool,
    has_exported_files: bool,
    ending_since: Option<HostTime>,
    is_abort_requested: bool,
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
        let facts = MatchFacts::new(request.program, request.descriptor.is_recorded);
        let mut replica =
            Self::new(now, context, request.descriptor, ReplicaId(context.random_seed), facts);
        replica.clock = MatchClock::new(now, wall_time);
        replica.sequencer.start_seed = Some(request.seed);
        replica.initial_backup_host = request.backup_host;
        replica
    }

    /// Creates a candidate from the `state` of [`Action::SendSnapshot`]. Its process holds the snapshot.
    pub fn from_seed(
        now: HostTime,
        context: &ReplicaContext<'_>,
        state: &[u8],
    ) -> Result<Self, SeedError> {
        let seed: Seed<'_, MatchFacts> = decode_value(state)?;
        if seed.epoch > MAX_SEED_EPOCH || !seed.facts.is_consistent() {
            return Err(SeedError::Inconsistent);
        }
        let mut replica = Self::new(now, context, seed.descriptor, seed.candidate, seed.facts);
        replica.sessions.restore_state(seed.sessions, replica.execution.get_executed_step())?;
        replica.role = Role::Candidate;
        replica.epoch = seed.epoch;
        replica.peer = Some(Peer::new(now, seed.seeder));
        replica.upstream = Some(Upstream::default());
        Ok(replica)
    }

    fn new(
        now: HostTime,
        context: &ReplicaContext<'_>,
        descriptor: MatchDescriptor,
        id: ReplicaId,
        facts: MatchFacts,
    ) -> Self {
        Self {
            identity: Member { replica: id, host: context.host.clone() },
            role: Role::Primary,
            epoch: Epoch(0),
            epoch_started_at: now,
            random: fastrand::Rng::with_seed(context.random_seed),
            clock: MatchClock::resume_from_header(now, facts.header),
            sequencer: Sequencer::new(now, &facts.program.ports),
            execution: Execution::new(now, facts, descriptor.is_recorded),
            sessions: PlayerSessions::new(
                &context.cluster_key.derive_match_keys(descriptor.id),
                &descriptor,
            ),
            descriptor,
            committed_at: now,
            peer: None,
            backup: None,
            upstream: None,
            granted_lease_expiry: HostTime(0),
            clock_resumed_at: HostTime(0),
            predecessor: None,
            reconfiguration: Reconfiguration::default(),
            sealed_step: None,
            arbiter: ArbiterAccess::default(),
            spare: SpareState::default(),
            initial_backup_host: None,
            migration: None,
            preempted_step: None,
            drift_backoff: Duration::ZERO,
            inherited_report: None,
            observing_since: now,
            next_deadline: None,
            next_trim_at: now,
            is_status_stale: false,
            has_exported_files: false,
            ending_since: None,
            is_abort_requested: false,
            process_failure: None,
            completion: None,
        }
    }

    /// Starts to load the buffers of a step. A driver calls it ahead of [`Self::advance_state`], so
    /// that their cache misses overlap.
    pub fn prefetch_buffers(&self) {
        self.execution.prefetch_buffers();
        self.sessions.prefetch_tables();
        if let Some(backup) = &self.backup {
            backup.log.queue.prefetch_tail();
        }
        if let Some(upstream) = &self.upstream {
            upstream.log.queue.prefetch_tail();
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
        let status = &self.execution.facts.status;
        let is_replayed = self.sealed_step.is_none_or(|sealed_step| status.step <= sealed_step);
        if let Some(upstream) = self.upstream.as_mut().filter(|_| is_replayed) {
            upstream.was_preempted |= status.was_preempted;
            return;
        }
        if status.was_preempted {
            self.preempted_step = Some(status.step);
        }
        self.is_status_stale |= summary.has_changed_status;
        self.sequencer.record_step_result(&summary, status);
        self.sequencer.align_tick(status.next_timer, &mut self.clock);
        if summary.has_player_output || summary.has_just_exited {
            self.backup
                .iter_mut()
                .chain(self.reconfiguration.get_follower_mut())
                .for_each(Follower::request_flush);
        }
    }

    /// Handles the result of an action, a failure of the process, or a command.
    pub fn handle_event(&mut self, now: HostTime, event: ReplicaEvent) {
        match event {
            ReplicaEvent::ArbiterReply(reply) => self.arbiter.reply = Some(reply),
            ReplicaEvent::FileResolved(result) => self.sequencer.files.handle_result(now, result),
            ReplicaEvent::ContentFetched { is_present } => {
                self.record_content_fetch(is_present);
                self.handle_content_fetched(now, is_present)
            }
            ReplicaEvent::Seeding(candidate, progress) => {
                self.handle_seeding_progress(now, candidate, progress)
            }
            ReplicaEvent::SpareStaged { agent, byte_count } => {
                self.handle_spare_staged(now, agent, byte_count)
            }
            ReplicaEvent::ProcessFailed(reason) => self.fail_process(reason),
            ReplicaEvent::Signal(command) => _ = self.request_signal(now, command),
            ReplicaEvent::RequestMigration(target_host) => {
                self.migration = Some(Migration { target_host })
            }
            ReplicaEvent::VerifyRecord => self.arbiter.request_read(),
            ReplicaEvent::CancelMigration => self.migration = None,
        }
    }

    fn fail_process(&mut self, reason: String) {
        if self.process_failure.is_none() {
            tracing::error!(name = self.descriptor.name, epoch = %self.epoch, role = ?self.role, reason, "match process failed");
            self.process_failure = Some(reason);
        }
    }

    /// Does all work that is due, and returns the time of the next.
    pub fn advance_state(
        &mut self,
        now: HostTime,
        environment: &mut impl Environment,
    ) -> Option<HostTime> {
        if self.next_deadline.is_some_and(|deadline| now - deadline > LOCAL_PAUSE_THRESHOLD) {
            self.observing_since = now;
        }
        let turn = &mut Turn { now, environment, next_deadline: None };
        if self.completion.is_none() {
            self.process_arbiter_reply(turn);
            self.check_start(turn);
        }
        if self.completion.is_some() {
            if self.arbiter.claim.is_none() {
                self.dismiss_candidate(turn.environment);
            }
            return None;
        }
        if self.process_failure.is_none() {
            self.advance_with_process(turn);
        }
        if self.process_failure.is_some() {
            self.advance_without_process(turn);
        }
        self.send_arbiter_request(turn);
        self.trim_queues(now);
        self.next_deadline = turn.next_deadline;
        turn.next_deadline
    }

    /// Each stage may enable the later ones, so one pass suffices.
    fn advance_with_process<E: Environment>(&mut self, turn: &mut Turn<'_, E>) {
        self.verify_followers(turn.environment);
        self.commit_steps(turn);
        self.watch_seeder(turn);
        self.advance_reconfiguration(turn);
        self.advance_ending(turn);
        self.enforce_listen_timeout(turn);
        let needs_lease = self.release_output(turn);
        self.append_record(turn);
        if let Err(error) = self.replay_records(turn) {
            return self.fail_process(format!("invalid log record: {error}"));
        }
        self.send_acknowledgement(turn);
        self.notify_peer(turn);
        self.maintain_spare(turn);
        self.send_log(turn, needs_lease);
        if self.role == Role::Primary
            && self.epoch > Epoch(0)
            && std::mem::take(&mut self.is_status_stale)
        {
            turn.environment.perform_action(Action::PublishStatus);
        }
        if let Some(deadline) = self.sessions.get_next_deadline() {
            turn.wake_at(deadline);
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
        &self.execution.facts.program
    }

    /// Returns the other member, or the seeder of a candidate.
    pub fn get_peer(&self) -> Option<&Member> {
        self.peer.as_ref().map(|peer| &peer.member)
    }

    /// Returns the current role.
    pub fn get_role(&self) -> Role {
        self.role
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
        self.execution.facts.committed_step
    }

    /// Returns the number of player sessions.
    pub fn get_player_count(&self) -> usize {
        self.sessions.get_player_count()
    }

    /// Returns the latest record of this match that the replica has read or written.
    pub fn get_record(&self) -> Option<&MatchRecord> {
        self.arbiter.get_current_record()
    }

    /// Returns the file content and the artifacts of the match so far.
    pub fn get_prerequisites(&self) -> Prerequisites {
        self.execution.facts.get_prerequisites()
    }

    /// Returns whether the process has failed. The driver then ends it.
    pub fn has_process_failed(&self) -> bool {
        self.process_failure.is_some()
    }

    /// Returns whether this replica is a member, and has not decided to replace the other.
    pub fn is_protected(&self) -> bool {
        self.role != Role::Candidate
            && self.epoch > Epoch(0)
            && self.process_failure.is_none()
            && self.reconfiguration.get_decision_time().is_none()
            && !self.is_fenced()
    }

    /// Returns whether this primary has a staged spare that its backup knows of, or no host for one.
    pub fn is_staging_settled(&self) -> bool {
        let known_spare = self.backup.as_ref().and_then(Follower::get_known_spare);
        self.spare.is_unplaceable || known_spare.is_some_and(|(_, is_staged)| is_staged)
    }

    /// Returns the advisory status of the match. Its history has only the report of the predecessor.
    pub fn get_status(&self) -> MatchStatus {
        let staged_spare = self.spare.get_ready_spare();
        MatchStatus {
            id: self.descriptor.id,
            epoch: self.epoch,
            spare_host: staged_spare.map(|spare| spare.host.name.clone()),
            memory_drift_step: self
                .backup
                .as_ref()
                .and_then(|backup| backup.memory_drift_step)
                .map(|step| step.0),
            unsupported_features: self
                .execution
                .facts
                .unsupported_features
                .iter()
                .cloned()
                .collect(),
            history: self.inherited_report.iter().cloned().collect(),
            has_listened: !self.descriptor.destinations.is_empty() && self.has_listened(),
            connection_failures: self.execution.facts.outbound.failures.iter().cloned().collect(),
        }
    }
}
