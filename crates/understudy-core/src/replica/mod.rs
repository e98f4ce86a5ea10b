//! One copy of a match, as a sans-I/O state machine.
//!
//! A [`Node`] holds the log and makes every decision of replication. A [`Replica`] drives it: it composes the
//! records, runs them in the match process, serves the players, and describes the end of the match.
//!
//! The driver passes every input to a `handle_*` method, then calls [`Replica::advance_state`], and calls it
//! again at the returned deadline and whenever the health of a watched host changes. All effects go
//! through the [`Environment`]. `now` never decreases.

mod advance_context;
mod agones;
mod arbitration;
mod artifacts;
mod backlog;
mod commit;
mod console_quota;
mod digest_schedule;
mod end_record;
mod ending;
mod environment;
mod execution;
mod file_lookup;
mod holds;
mod memory_scan;
mod messages;
mod node_environment;
mod outbound;
mod outbound_metadata;
mod permits;
mod player_reports;
mod replay;
mod reports;
mod route;
mod sequencer;
mod signals;
mod snapshot;
mod start;
mod status;
mod tick_phase;
mod transfer;
mod transfer_request;
mod transfer_target;
mod trimming;

use std::time::Duration;

use understudy_protocol::ids::{AgentId, Epoch, ReplicaId};
use understudy_protocol::program::ProgramSpec;
use understudy_protocol::records::{HostIdentity, MAX_MEMBER_COUNT, MatchDescriptor, Member};
use understudy_protocol::sink::UdpPath;
use understudy_protocol::spare::SpareMode;
use understudy_protocol::time::{HostTime, WallTime};
use understudy_protocol::token::ClusterKey;

use self::advance_context::AdvanceContext;
use self::arbitration::ArbiterAccess;
use self::ending::Ending;
pub use self::environment::{
    Action, ArbiterReply, ArtifactKind, Completion, Environment, Prerequisites, ReplicaEvent,
    StartFailure,
};
use self::execution::{Execution, ReplicatedMetadata};
pub use self::file_lookup::URGENT_FILE_TIMEOUT;
use self::holds::Holds;
pub use self::messages::answer_for_missing_replica;
pub use self::permits::{HAND_OVER_PERMIT_COUNT, HostPermits, PermitKind};
use self::player_reports::PlayerReports;
use self::replay::Replay;
use self::reports::Reporter;
use self::sequencer::Sequencer;
pub use self::sequencer::{MAX_INPUT_POLL_INTERVAL, OutputDeferral};
pub use self::signals::{MAX_SIGNAL_COUNT, SIGNAL_RETENTION, SignalCommand, SignalState};
pub use self::snapshot::{SnapshotState, SnapshotStateError};
pub use self::start::LISTEN_TIMEOUT;
use self::start::StartStage;
pub use self::status::{Role, WATCHED_HOST_COUNT};
pub use self::tick_phase::TickPhase;
use self::transfer::Transfers;
pub use self::transfer_request::{TRANSFER_PROGRESS_INTERVAL, TransferProgress, TransferRequest};
pub use self::transfer_target::check_replicas;
use crate::clock::MatchClock;
use crate::detector::OVERDUE_GRACE;
use crate::quorum::{Node, Settings};
use crate::session::PlayerSessions;
pub use crate::transfer::TransferKind;

/// The bound on the shortest lease. Up to it, the lease follows the failure timeout.
const MAX_BASE_LEASE_DURATION: Duration = Duration::from_millis(80);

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

impl ReplicaContext<'_> {
    /// The lease ends before the failure timeout does, so a successor rarely waits for it.
    fn create_settings(&self) -> Settings {
        Settings {
            member_count: MAX_MEMBER_COUNT,
            lease_duration: (self.failure_timeout * 4 / 5).min(MAX_BASE_LEASE_DURATION),
            failure_timeout: self.failure_timeout,
            random_seed: self.random_seed,
        }
    }
}

/// A request to start a match.
pub struct StartRequest {
    /// The match.
    pub descriptor: MatchDescriptor,
    /// The program.
    pub program: ProgramSpec,
    /// The seed of the randomness of the program.
    pub seed: [u8; 32],
    /// The name of the host of the first follower, unless placement chooses it.
    pub backup_host: Option<String>,
    /// Whether the match has two members and a host with staged pages.
    pub spare_mode: SpareMode,
}

/// One copy of a match.
pub struct Replica {
    descriptor: MatchDescriptor,
    node: Node,
    /// It is stale while `node` has no process.
    execution: Execution,
    sessions: PlayerSessions,
    /// The epoch in which `sessions` and `clock` are active: this is the primary, and its process has
    /// run the adopted log.
    active_epoch: Option<Epoch>,
    clock: MatchClock,
    sequencer: Sequencer,
    replay: Replay,
    holds: Holds,
    committed_at: HostTime,
    /// When the route that players learn last changed.
    route_changed_at: HostTime,

    epoch_started_at: HostTime,
    start_stage: StartStage,
    arbiter: ArbiterAccess,
    transfers: Transfers,
    reporter: Reporter,
    player_reports: PlayerReports,
    has_hand_over_permit: bool,

    /// The end of the latest pause of the driver. Timeouts count from this time at the earliest.
    observing_since: HostTime,
    /// The end of the latest known pause of the clock of the host.
    clock_resumed_at: HostTime,
    advanced_at: HostTime,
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
        let StartRequest { descriptor, program, seed, backup_host, spare_mode } = request;
        let metadata = ReplicatedMetadata::new(program, spare_mode, descriptor.is_recorded);
        let identity =
            Member { replica: ReplicaId(context.random_seed), host: context.host.clone() };
        let node = Node::start_match(now, identity, context.create_settings());
        let mut replica = Self::new(now, context, descriptor, node, metadata, backup_host);
        replica.activate_epoch(now);
        replica.clock = MatchClock::new(now, wall_time);
        replica.sequencer.start_seed = Some(seed);
        replica
    }

    fn new(
        now: HostTime,
        context: &ReplicaContext<'_>,
        descriptor: MatchDescriptor,
        node: Node,
        metadata: ReplicatedMetadata,
        first_follower_host: Option<String>,
    ) -> Self {
        let keys = context.cluster_key.derive_match_keys(descriptor.id);
        let mut sessions = PlayerSessions::new(&keys, &descriptor);
        sessions.set_memory_limit(metadata.program.memory_limit_bytes);
        let mut replica = Self {
            sessions,
            active_epoch: None,
            clock: MatchClock::resume_from_header(now, metadata.header),
            sequencer: Sequencer::new(now, &metadata.program.ports),
            execution: Execution::new(now, metadata, descriptor.is_recorded),
            replay: Replay::default(),
            holds: Holds::default(),
            committed_at: now,
            route_changed_at: now,
            epoch_started_at: now,
            start_stage: StartStage::Loading,
            arbiter: ArbiterAccess::new(node.get_configuration(), &descriptor),
            transfers: Transfers::new(context.random_seed.rotate_left(32), first_follower_host),
            reporter: Reporter::default(),
            player_reports: PlayerReports::default(),
            observing_since: now,
            clock_resumed_at: HostTime(0),
            advanced_at: now,
            next_deadline: None,
            next_trim_at: now,
            has_hand_over_permit: false,
            is_status_stale: false,
            ending: Ending::default(),
            process_failure: None,
            completion: None,
            descriptor,
            node,
        };
        replica.set_member_limit(MAX_MEMBER_COUNT);
        replica
    }

    /// Bounds the number of members that this replica aims for as the primary. No member is removed for it.
    pub fn set_member_limit(&mut self, member_limit: usize) {
        let requested_count = match self.execution.metadata.spare_mode {
            SpareMode::Pages => 2,
            SpareMode::Auto | SpareMode::Replay => self.descriptor.get_copy_count(),
        };
        self.node.set_member_count(requested_count.min(member_limit).clamp(2, MAX_MEMBER_COUNT));
    }

    /// Starts to load the buffers of a step. A driver calls it ahead of [`Self::advance_state`], so
    /// that their cache misses overlap.
    pub fn prefetch_buffers(&self) {
        self.execution.prefetch_buffers();
        self.sessions.prefetch_tables();
        self.node.prefetch_state();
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
        if !self.has_process() {
            return;
        }
        let summary = match self.execution.apply_output(now, output, &mut self.sessions) {
            Ok(summary) => summary,
            Err(error) => return self.fail_process(format!("invalid step output: {error}")),
        };
        self.node.handle_step_result(now, &summary.result);
        self.is_status_stale |= summary.has_changed_status;
        if self.active_epoch.is_some() {
            let metadata = &self.execution.metadata;
            self.is_status_stale |= self.sequencer.record_step_cost(metadata);
            self.sequencer.record_step_result(summary.has_player_output);
            self.sequencer.align_tick(metadata.status.next_timer, &mut self.clock);
        }
    }

    /// Handles the result of an action, a failure of the process, or a command.
    pub fn handle_event(&mut self, now: HostTime, event: ReplicaEvent) {
        match event {
            ReplicaEvent::ArbiterReply(reply) => self.handle_arbiter_reply(now, reply),
            ReplicaEvent::FileResolved(result) => self.sequencer.files.handle_result(now, result),
            ReplicaEvent::ContentFetched { hash, source, is_present } => {
                self.handle_content_fetched(now, hash, source, is_present)
            }
            ReplicaEvent::Transfer(id, progress) => {
                self.handle_transfer_progress(now, id, progress)
            }
            ReplicaEvent::ProcessFailed(reason) => self.fail_process(reason),
            ReplicaEvent::StartRefused(reason) => self.handle_start_refusal(reason),
            ReplicaEvent::Signal(command) => _ = self.request_signal(now, command),
            ReplicaEvent::SdkUpdate(update) => self.handle_sdk_update(update),
            ReplicaEvent::SetDeparture(departure) => self.set_departure(now, departure),
            ReplicaEvent::VerifyRecord => {
                self.node.request_record();
                self.is_status_stale = true;
            }
        }
    }

    /// Notes that `agent` has been replaced or removed, so that a member on it cannot say that it is gone.
    pub fn record_agent_removal(&mut self, agent: AgentId) {
        self.node.record_agent_removal(agent);
    }

    /// Voids the leases that were requested before `resumed_at`, when the clock of the host had just
    /// stood still. They may have expired at the followers.
    pub fn record_clock_pause(&mut self, resumed_at: HostTime) {
        if resumed_at > self.clock_resumed_at {
            self.clock_resumed_at = resumed_at;
            self.node.record_clock_pause(resumed_at);
        }
    }

    fn fail_process(&mut self, reason: String) {
        if self.has_process() {
            tracing::error!(name = self.descriptor.name, epoch = %self.get_epoch(), role = ?self.get_role(), reason, "match process failed");
            self.process_failure = Some(reason);
            self.node.discard_process();
        }
    }

    /// Does all work that is due, and returns the time of the next.
    pub fn advance_state(
        &mut self,
        now: HostTime,
        environment: &mut impl Environment,
    ) -> Option<HostTime> {
        if self.ending.has_released_resources {
            return None;
        }
        self.detect_pause(now, environment);
        let context = &mut AdvanceContext { now, environment, next_deadline: None };
        self.check_start(context);
        if self.completion.is_none() && self.node.get_completion().is_none() {
            self.advance_match(context);
        }
        if self.completion.is_none() && self.node.get_completion().is_some() {
            self.complete_replica(context);
        }
        if self.completion.is_some() {
            self.release_resources(context.environment);
            return None;
        }
        self.trim_queues(now);
        self.next_deadline = context.next_deadline;
        context.next_deadline
    }

    /// A follower may have taken over during a pause that has missed no deadline by much.
    fn detect_pause(&mut self, now: HostTime, environment: &impl Environment) {
        let lease_duration = self.node.get_settings().lease_duration;
        if self.next_deadline.is_some_and(|deadline| now - deadline > lease_duration) {
            self.observing_since = now;
        }
        let advanced_at = std::mem::replace(&mut self.advanced_at, now);
        let is_late = self.next_deadline.is_some_and(|deadline| now - deadline > OVERDUE_GRACE);
        if self.active_epoch.is_some()
            && (is_late || now - advanced_at > lease_duration)
            && environment.has_paused_since(now, advanced_at)
        {
            self.node.record_pause(now);
        }
    }

    /// Makes the calls that the node requires, in its order. Each stage may enable the later ones.
    fn advance_match<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        if self.has_process() {
            self.execution.observe_process(context);
        }
        self.follow_primary(context);
        self.fetch_missing_files(context);
        self.update_node(context);
        self.poll_lost_record(context);
        self.commit_steps(context);
        if self.advance_ending(context) {
            self.update_node(context);
        }
        self.advance_transfer(context);
        if self.active_epoch.is_some() {
            self.update_clock_stop_time(context.now);
            self.enforce_listen_timeout(context);
            self.update_route(context);
            self.release_output(context);
            self.append_record(context);
            self.announce_report_delay(context);
        } else {
            self.redirect_players(context.environment);
        }
        if let Err(error) = self.replay_records(context) {
            self.fail_process(format!("invalid log record: {error}"));
        }
        if self.is_status_stale && self.active_epoch.is_some() && self.get_record().is_some() {
            self.is_status_stale = false;
            context.environment.perform_action(Action::PublishStatus);
        }
        if let Some(deadline) = self.sessions.get_next_deadline() {
            context.wake_at(deadline);
        }
        self.send_node_messages(context);
    }
}
