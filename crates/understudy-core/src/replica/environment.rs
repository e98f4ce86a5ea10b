//! The boundary between a replica and its driver.

use std::sync::Arc;
use std::time::Duration;

use understudy_protocol::agones::SdkUpdate;
use understudy_protocol::files::{ContentReference, FileRequest, FileResult};
use understudy_protocol::heartbeat::PlayerReport;
use understudy_protocol::ids::{AgentId, ContentHash, ReplicaId, Revision, Step};
use understudy_protocol::program::{ExitStatus, Port, ProgramSpec};
use understudy_protocol::records::{
    HostIdentity, MatchDescriptor, MatchRecord, ReconfigurationReport,
};
use understudy_protocol::replication::{CpuPressure, Departure, Message, TakeoverCause};
use understudy_protocol::time::{HostTime, WallTime};

use super::permits::PermitKind;
use super::signals::SignalCommand;
use super::transfer_request::{TransferProgress, TransferRequest};
use crate::detector::PeerHealth;
use crate::placement::PlacementRequest;
use crate::transfer::TransferId;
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
    /// Returns the result of `Detector::is_overdue` for such a host.
    fn is_overdue(&self, agent: AgentId) -> bool;
    /// Returns the result of `Detector::has_lossy_link`.
    fn has_lossy_link(&self) -> bool;
    /// Returns the result of `classify_cpu_pressure` for this host.
    fn get_cpu_pressure(&self) -> CpuPressure;
    /// Returns the result of `Detector::has_paused_since`.
    fn has_paused_since(&self, now: HostTime, since: HostTime) -> bool;
    /// Calls `HostPermits::update_permit` on the permits of the host.
    fn update_permit(
        &mut self,
        now: HostTime,
        kind: PermitKind,
        replica: ReplicaId,
        is_needed: bool,
    ) -> bool;
    /// Returns whether the host is being emptied, so that its spares must move.
    fn is_draining(&self, agent: AgentId) -> bool;
    /// Returns whether `agent` is in `Placement::list_isolated_agents` with `arbiter_shard`, so that it
    /// cannot claim an epoch there.
    fn is_isolated(&self, agent: AgentId, arbiter_shard: u8) -> bool;
    /// Returns whether the arbiter of the match has just answered this host with a quorum.
    fn is_arbiter_answering(&self, descriptor: &MatchDescriptor) -> bool;
    /// Returns the time since the latest such answer.
    fn measure_arbiter_silence(&self, descriptor: &MatchDescriptor) -> Duration;
    /// Returns a host for a new backup or spare.
    fn choose_host(&mut self, request: &PlacementRequest) -> Option<HostIdentity>;
    /// Returns the host with this name.
    fn find_host(&self, name: &str) -> Option<HostIdentity>;
    /// Sends a datagram to a replica on `host`.
    fn send_message(&mut self, host: &HostIdentity, message: &Message<'_>);
    /// Gives the next record to the match process. Answer: `Replica::handle_step_output`.
    fn submit_record(&mut self, record: &[u8]);
    /// Returns whether the match process is stopped, or waits in the kernel. It may take a syscall.
    fn is_process_blocked(&self) -> bool;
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
    /// Sends a compare-and-swap. Answer, exactly once: `ReplicaEvent::ArbiterReply`.
    SwapRecord {
        /// The revision of the record to replace, or 0 to create the record.
        expected: Revision,
        /// The next record.
        record: Box<MatchRecord>,
        /// Whether players wait for it. Other requests must not delay it.
        is_urgent: bool,
    },
    /// Stores the record of a new generation, if it supersedes the stored one and the match was not removed.
    /// Answer, exactly once: `ReplicaEvent::ArbiterReply`.
    RestoreRecord {
        /// Nothing may be stored unless the content of the arbiter still begins at this revision.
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
        /// The `id` of the transfer.
        id: TransferId,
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
    /// The process has the final state of the match: saves the files that it wrote.
    ExportFiles,
    /// This primary has resumed output after the start, a takeover, or the loss or repair of a member.
    ReportReconfiguration(ReconfigurationReport),
    /// This replica has won a claim on a new epoch.
    ReportTakeover(TakeoverCause),
    /// This primary has recorded a vote in which no two results were equal.
    ReportUndecidedVote,
    /// Calls `Detector::record_slow_primary`.
    ReportSlowness,
    /// Calls `Detector::send_player_report`.
    SendPlayerReport(AgentId, PlayerReport),
    /// A value that `Replica::get_status` returns has changed on the primary.
    PublishStatus,
}

/// The answer of the arbiter to a read or a compare-and-swap.
#[derive(Debug, Clone)]
pub enum ArbiterReply {
    /// The stored record and its revision. A record of this match has an end, or is verified.
    Found(Box<MatchRecord>, Revision),
    /// No record has the name of the match. From epoch 1 on, this and the record of another match also mean
    /// that the match was removed after `Replica::get_known_revision`.
    Missing,
    /// The content of the arbiter begins at this revision, and has no trustworthy record of the match. Nothing
    /// shows that it was removed.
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
    /// Reports on the transfer with this `id`.
    Transfer(TransferId, TransferProgress),
    /// The match process has died or has violated its protocol, for this reason.
    ProcessFailed(String),
    /// The other hosts refuse the files of the match, for this reason. It fails a start that has no follower.
    StartRefused(String),
    /// Calls `Replica::request_signal`.
    Signal(SignalCommand),
    /// Describes the copy in the arbiter of what `Replica::get_sdk_report` returns.
    SdkUpdate(Box<SdkUpdate>),
    /// Makes this replica leave the match, or withdraws that. A primary hands over first.
    SetDeparture(Option<Departure>),
    /// Reads the record, which may have been ended from outside or lost, and publishes the status again.
    VerifyRecord,
}

/// Why a replica no longer exists. The driver removes it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Completion {
    /// The match continues without this replica.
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
    /// The program did not report its readiness through the Agones SDK in time.
    NotReady {
        /// The end of its console output.
        console_tail: String,
    },
    /// No host accepted the first follower.
    NoBackupHost,
    /// The arbiter did not answer.
    ArbiterUnavailable,
    /// This host could not provide a file, for this reason.
    HostFault(String),
    /// The match process failed, for this reason.
    ProcessFailed(String),
}
