//! The boundary between a replica and its driver.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_protocol::files::{ContentReference, FileRequest, FileResult};
use understudy_protocol::heartbeat::PlayerReport;
use understudy_protocol::ids::{AgentId, ContentHash, ReplicaId, Revision, Step};
use understudy_protocol::peer::PeerMessage;
use understudy_protocol::program::{ExitStatus, Port, ProgramSpec};
use understudy_protocol::records::{
    HostIdentity, MatchDescriptor, MatchRecord, ReconfigurationReport,
};
use understudy_protocol::time::{HostTime, WallTime};

use super::signals::SignalCommand;
use crate::detector::PeerHealth;
use crate::placement::PlacementRequest;
use crate::transfer::Refusal;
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
    /// Returns the result of `Detector::get_expected_pause`.
    fn get_expected_pause(&self, agent: AgentId) -> Duration;
    /// Returns the result of `Detector::has_paused_since`.
    fn has_paused_since(&self, now: HostTime, since: HostTime) -> bool;
    /// Calls `ReplayPermits::update_permit` on the permits of the host.
    fn update_replay_permit(&mut self, now: HostTime, replica: ReplicaId, is_needed: bool) -> bool;
    /// Returns whether the host is being emptied, so that its spares must move.
    fn is_draining(&self, agent: AgentId) -> bool;
    /// Returns whether `agent` is in `Placement::list_isolated_agents` with `arbiter_shard`, so that it
    /// cannot claim an epoch there.
    fn is_isolated(&self, agent: AgentId, arbiter_shard: u8) -> bool;
    /// Returns whether the arbiter of the match has just answered this host with a quorum.
    fn is_arbiter_answering(&self, descriptor: &MatchDescriptor) -> bool;
    /// Returns a host for a new backup or spare.
    fn choose_host(&mut self, request: &PlacementRequest) -> Option<HostIdentity>;
    /// Returns the host with this name.
    fn find_host(&self, name: &str) -> Option<HostIdentity>;
    /// Sends a datagram to a replica on `host`.
    fn send_message(&mut self, host: &HostIdentity, message: &PeerMessage<'_>);
    /// Gives the next record to the match process. Answer: `Replica::handle_step_output`.
    fn submit_record(&mut self, record: &[u8]);
    /// Returns whether the match process is stopped, or waits in the kernel. It may take a syscall.
    fn is_process_blocked(&self) -> bool;
    /// Returns the total CPU time of the match process. It may take a syscall.
    fn read_process_cpu_time(&self) -> Option<Duration>;
    /// Returns the private memory of the match process. It may take a syscall.
    fn measure_process_bytes(&self) -> Option<u64>;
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
    /// Tests with a write that the arbiter of the match can store a claim, which it cannot if it has lost data
    /// after `Replica::get_known_revision`. Answer, exactly once: `ReplicaEvent::WriteProbed`.
    ProbeWrite {
        /// A probe of this host that is in flight serves too, if it was sent at most this long ago.
        max_age: Duration,
    },
    /// Sends a compare-and-swap. Answer, exactly once: `ReplicaEvent::ArbiterReply`.
    SwapRecord {
        /// The revision of the record of the current epoch.
        expected: Revision,
        /// The record of the next epoch.
        record: Box<MatchRecord>,
    },
    /// Stores the record again that the arbiter has lost, if it supersedes the stored one and the match was not
    /// removed. Answer, exactly once: `ReplicaEvent::ArbiterReply`.
    RestoreRecord {
        /// Nothing may be stored if the arbiter has lost data after this revision.
        shard_revision: Revision,
        /// The record.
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
    /// Starts a transfer; no other is in progress. Answers: `ReplicaEvent::Transfer`.
    StartTransfer(Box<TransferRequest>),
    /// Answers `TransferProgress::TargetReady`: snapshots the idle process and sends it with `state`.
    SendSnapshot {
        /// The `replica` of the request.
        replica: ReplicaId,
        /// The step that the process has run.
        step: Step,
        /// The encoded state of the replica, for `Replica::from_snapshot`.
        state: Vec<u8>,
        /// What the target must hold before the new replica starts.
        prerequisites: Prerequisites,
    },
    /// Stops the transfer in progress.
    CancelTransfer,
    /// Tells the host that the pages which it holds are no longer needed.
    DropPages(HostIdentity),
    /// The program has ended: saves the files that it wrote.
    ExportFiles,
    /// This replica has resumed output as the primary of a new epoch.
    ReportReconfiguration(ReconfigurationReport),
    /// Calls `Detector::send_player_report`.
    SendPlayerReport(AgentId, PlayerReport),
    /// A value that `Replica::get_status` returns has changed on the primary.
    PublishStatus,
}

/// The purpose of a transfer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferKind {
    /// Creates the first backup of a match, from a snapshot that the process waits for.
    Start,
    /// The same for a repair, which players wait for.
    Foreground,
    /// Creates a spare that replays the log. Most pages are copied while the match plays.
    Background,
    /// Copies changed pages to a spare that runs nothing.
    Staging,
    /// Like `Background`, for a second spare. It has the lowest priority, and its host may refuse it.
    SecondSpare,
}

impl TransferKind {
    /// Returns whether the match plays during the transfer, which can therefore be queued.
    pub fn is_queued(self) -> bool {
        matches!(self, Self::Background | Self::Staging | Self::SecondSpare)
    }
}

/// The content of [`Action::StartTransfer`].
#[derive(Debug, Clone)]
pub struct TransferRequest {
    /// The identifier of this attempt, and of the replica that it creates.
    pub replica: ReplicaId,
    /// The receiving host.
    pub target: HostIdentity,
    /// The purpose.
    pub kind: TransferKind,
    /// A spare on `target` whose process the transfer should take; see `Replica::yield_process`.
    pub replaced: Option<ReplicaId>,
    /// Whether `target` probably holds most pages.
    pub is_incremental: bool,
    /// What to copy besides pages.
    pub prerequisites: Prerequisites,
}

/// An event of a transfer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TransferProgress {
    /// The transfer has left its queue, or data has moved on its path since the previous report. It is
    /// repeated every `TRANSFER_PROGRESS_INTERVAL`.
    Advanced,
    /// Half of the memory of the match has been sent, so the copy is worth keeping if it is cancelled.
    HalfSent,
    /// The target waits for the snapshot.
    TargetReady,
    /// The local process has listed the pages of the snapshot.
    SnapshotListed,
    /// The local process may run steps again.
    SnapshotRead,
    /// The new replica runs, or the staging pass is complete.
    Delivered {
        /// The bytes of the snapshot, or of the pass.
        byte_count: u64,
    },
    /// The target has not accepted the transfer.
    Refused(Refusal),
    /// The transfer has stopped. The new replica may or may not exist.
    Failed,
}

/// The answer of the arbiter to a read or a compare-and-swap.
#[derive(Debug, Clone)]
pub enum ArbiterReply {
    /// The stored record and its revision.
    Found(Box<MatchRecord>, Revision),
    /// No record has the name of the match. From epoch 1 on, this and the record of another match also mean
    /// that the match was removed after `Replica::get_known_revision`.
    Missing,
    /// The match has no record at this revision of its shard, and nothing shows that it was removed.
    RecordLost(Revision),
    /// The first claim was refused, since a match with this name was removed after the start began.
    NameRemoved,
    /// No answer arrived in time. A compare-and-swap may still take effect.
    Unavailable,
}

/// An infrequent input of a replica.
#[derive(Debug, Clone)]
pub enum ReplicaEvent {
    /// Answers `Action::ReadRecord`, `Action::SwapRecord` or `Action::RestoreRecord`.
    ArbiterReply(ArbiterReply),
    /// Answers `Action::ProbeWrite`.
    WriteProbed {
        /// Whether the arbiter has confirmed the write.
        is_stored: bool,
    },
    /// Answers `Action::ResolveFile`, or names the fault of this host that prevents an answer.
    FileResolved(Result<FileResult, String>),
    /// Answers `Action::FetchContent`.
    ContentFetched {
        /// The hash of the content.
        hash: ContentHash,
        /// The agent of the `source` in that action.
        source: AgentId,
        /// Whether the cache now holds the content.
        is_present: bool,
    },
    /// Reports on the transfer with this `replica` in its request.
    Transfer(ReplicaId, TransferProgress),
    /// The match process has died or has violated its protocol, for this reason.
    ProcessFailed(String),
    /// Calls `Replica::request_signal`.
    Signal(SignalCommand),
    /// Asks the other member to replace this replica, with a new backup on the named host if any.
    RequestMigration(Option<String>),
    /// Reads the record, which may have been ended from outside or lost, and publishes the status again.
    VerifyRecord,
    /// Withdraws `RequestMigration`.
    CancelMigration,
}

/// Why a replica no longer exists. The driver removes it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Completion {
    /// The match continues without this replica. A member can go on as a spare; see `Replica::into_spare`.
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
    /// A match with the name was removed after this start began. It may have come from the same request.
    NameRemoved,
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
