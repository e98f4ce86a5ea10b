//! The boundary between a replica and its driver.

use std::sync::Arc;

use understudy_protocol::files::{ContentReference, FileRequest, FileResult};
use understudy_protocol::ids::{AgentId, ReplicaId, Revision, Step};
use understudy_protocol::peer::PeerMessage;
use understudy_protocol::program::{ExitStatus, Port, ProgramSpec};
use understudy_protocol::records::{HostIdentity, MatchRecord, ReconfigurationReport};
use understudy_protocol::time::WallTime;

use super::signals::SignalCommand;
use crate::detector::PeerHealth;
use crate::placement::PlacementRequest;
use understudy_protocol::sink::PacketSink;

/// What a replica can ask of its host. No method blocks.
///
/// Packets for players go to the [`PacketSink`]. The driver sends them before any peer message that
/// was queued later, because such a message may return the lease that authorised them.
pub trait Environment: PacketSink {
    /// Returns the wall clock of the host.
    fn get_wall_time(&self) -> WallTime;
    /// Returns the verdict of the failure detector on a host in `Replica::list_watched_hosts`.
    fn get_health(&self, agent: AgentId) -> PeerHealth;
    /// Returns whether the host refuses new replicas and spares.
    fn is_cordoned(&self, agent: AgentId) -> bool;
    /// Returns a host for a new backup or spare.
    fn choose_host(&mut self, request: &PlacementRequest) -> Option<HostIdentity>;
    /// Returns the host with this name.
    fn find_host(&self, name: &str) -> Option<HostIdentity>;
    /// Sends a datagram to a replica on `host`.
    fn send_message(&mut self, host: &HostIdentity, message: &PeerMessage<'_>);
    /// Gives the next record to the match process. Answer: `Replica::handle_step_output`.
    fn submit_record(&mut self, record: &[u8]);
    /// Writes committed bytes of an artifact. They are the same on every replica.
    fn write_artifact(&mut self, kind: ArtifactKind, offset: u64, bytes: &[u8]);
    /// Starts an infrequent operation.
    fn perform_action(&mut self, action: Action);
}

/// An append-only file that every member keeps.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ArtifactKind {
    /// Standard output and standard error.
    Console,
    /// The log, if the match is recorded.
    Recording,
}

impl ArtifactKind {
    /// All kinds, in the order of their discriminants.
    pub const ALL: [Self; 2] = [Self::Console, Self::Recording];
}

/// What a host needs besides pages before it can run a match.
#[derive(Debug, Clone)]
pub struct Prerequisites {
    /// The file content that the log has referred to.
    pub contents: Arc<Vec<ContentReference>>,
    /// The committed length of each of [`ArtifactKind::ALL`].
    pub artifact_lengths: [u64; 2],
}

/// An operation that completes later, or a notification.
#[derive(Debug, Clone)]
pub enum Action {
    /// Reads the record of the match. Answer, exactly once: `ReplicaEvent::ArbiterReply`.
    ReadRecord,
    /// Sends a compare-and-swap. Answer, exactly once: `ReplicaEvent::ArbiterReply`.
    SwapRecord {
        /// The revision of the record of the current epoch.
        expected: Revision,
        /// The record of the next epoch.
        record: Box<MatchRecord>,
    },
    /// Answers a file request from the files of this host. Answer: `ReplicaEvent::FileResolved`.
    ResolveFile {
        /// The program, which determines the visible paths.
        program: Arc<ProgramSpec>,
        /// The request.
        request: FileRequest,
    },
    /// Puts content in the cache of this host. Answer: `ReplicaEvent::ContentFetched`.
    FetchContent {
        /// A host that has the content.
        source: HostIdentity,
        /// The content.
        content: ContentReference,
    },
    /// Prepares a process on `target` for a snapshot. Answer: `SeedingProgress::TargetReady` or `Failed`.
    StartSeeding {
        /// The identifier of the new replica, and so of this attempt.
        candidate: ReplicaId,
        /// The host of the new replica.
        target: HostIdentity,
        /// What to copy first.
        prerequisites: Prerequisites,
        /// Whether to copy pages while the match runs, so that the snapshot is small.
        should_precopy: bool,
    },
    /// Snapshots the idle process and sends it with `state`, for `Replica::from_seed`. Answers:
    /// `SeedingProgress::SnapshotTaken`, then `Delivered`; or `Failed`.
    SendSnapshot {
        /// The attempt.
        candidate: ReplicaId,
        /// The step that the process has run.
        step: Step,
        /// The encoded state of the replica.
        state: Vec<u8>,
        /// What the target must hold before the new replica starts.
        prerequisites: Prerequisites,
    },
    /// Stops the transfer of the current attempt.
    CancelSeeding,
    /// Copies changed pages to the spare on `target`. Answer: `ReplicaEvent::SpareStaged`.
    StageSpare {
        /// The host of the spare.
        target: HostIdentity,
        /// What to copy besides pages.
        prerequisites: Prerequisites,
        /// Whether the match has no staged spare, which gives this pass priority over refreshes.
        is_first_pass: bool,
        /// Whether `target` holds most pages, which gives a first pass priority over whole ones.
        is_incremental: bool,
    },
    /// Stops the staging pass in progress.
    CancelStaging,
    /// Tells the host that its spare is no longer needed.
    DropSpare(HostIdentity),
    /// The program has ended: saves the files that it wrote.
    ExportFiles,
    /// This replica has resumed output as the primary of a new epoch.
    ReportReconfiguration(ReconfigurationReport),
    /// A value that `Replica::get_status` returns has changed on the primary.
    PublishStatus,
}

/// A stage of a seeding transfer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SeedingProgress {
    /// The target waits for the snapshot.
    TargetReady,
    /// The snapshot advances as fast as the link takes it.
    SnapshotAdvanced {
        /// The snapshot bytes that were sent so far.
        byte_count: u64,
    },
    /// The local process may run steps again.
    SnapshotTaken,
    /// The new replica runs.
    Delivered {
        /// The snapshot bytes that were sent.
        byte_count: u64,
    },
    /// The transfer has stopped. The new replica may or may not exist.
    Failed,
}

/// The answer of the arbiter to a read or a compare-and-swap.
#[derive(Debug, Clone)]
pub enum ArbiterReply {
    /// The stored record and its revision.
    Found(Box<MatchRecord>, Revision),
    /// No record has the name of the match.
    Missing,
    /// No answer arrived in time. A compare-and-swap may still take effect.
    Unavailable,
}

/// An infrequent input of a replica.
#[derive(Debug, Clone)]
pub enum ReplicaEvent {
    /// Answers `Action::ReadRecord` or `Action::SwapRecord`.
    ArbiterReply(ArbiterReply),
    /// Answers `Action::ResolveFile`, or names the fault of this host that prevents an answer.
    FileResolved(Result<FileResult, String>),
    /// Answers `Action::FetchContent`.
    ContentFetched {
        /// Whether the cache now holds the content.
        is_present: bool,
    },
    /// Reports on the seeding attempt with this candidate.
    Seeding(ReplicaId, SeedingProgress),
    /// Answers `Action::StageSpare`.
    SpareStaged {
        /// The host of the spare.
        agent: AgentId,
        /// The bytes that were sent, or `None` if the pass failed.
        byte_count: Option<u64>,
    },
    /// The match process has died or has violated its protocol, for this reason.
    ProcessFailed(String),
    /// Calls `Replica::request_signal`.
    Signal(SignalCommand),
    /// Asks the other member to replace this replica, with a new backup on the named host if any.
    RequestMigration(Option<String>),
    /// Reads the record, which may have been ended from outside while this host was away.
    VerifyRecord,
    /// Withdraws `RequestMigration`.
    CancelMigration,
}

/// Why a replica no longer exists. The driver removes it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Completion {
    /// The match continues without this replica. Its process can serve as a spare.
    Retired,
    /// The match is over.
    MatchOver,
    /// The match never became protected, and the arbiter holds nothing of it.
    StartFailed(StartFailure),
}

impl Completion {
    /// Returns the name of the variant, for logs.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Retired => "retired",
            Self::MatchOver => "match_over",
            Self::StartFailed(_) => "start_failed",
        }
    }
}

/// Why a match did not reach epoch 1.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum StartFailure {
    /// The record of another match has the name.
    NameTaken(Box<MatchRecord>),
    /// The program ended first.
    ProgramEnded {
        /// How it ended.
        status: ExitStatus,
        /// The end of its console output.
        console_tail: String,
    },
    /// The program did not listen on these ports in time.
    NotListening {
        /// The ports.
        ports: Vec<Port>,
        /// The end of its console output.
        console_tail: String,
    },
    /// No host accepted the backup.
    NoBackupHost,
    /// The arbiter did not answer.
    ArbiterUnavailable,
    /// This host could not provide a file, for this reason.
    HostFault(String),
    /// The match process failed, for this reason.
    ProcessFailed(String),
}
