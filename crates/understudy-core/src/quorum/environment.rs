//! The boundary between a [`Node`](super::Node) and its driver.

use std::time::Duration;

use understudy_protocol::ids::{AgentId, Revision, Step};
use understudy_protocol::records::Member;
use understudy_protocol::replication::{
    ClockSample, Configuration, Departure, HostReport, Message,
};

use super::timers::{MAX_SILENCE_TIMEOUT, MIN_TAKEOVER_TIME, SILENCE_TIMEOUT};
use crate::detector::{PeerHealth, compute_takeover_timeout};

/// What a node asks of its driver. No method blocks.
pub trait Environment {
    /// Returns the verdict of the failure detector on a host of `Node::list_peers`.
    fn get_health(&self, agent: AgentId) -> PeerHealth;
    /// Returns whether the match has players, and `Detector::is_overdue` is true for such a host.
    fn is_overdue(&self, agent: AgentId) -> bool;
    /// Returns whether the match has players, and `Detector::has_lossy_link` is true.
    fn has_lossy_link(&self) -> bool;
    /// Returns whether the local host has room for the takeover from a slow primary. The driver keeps the permit
    /// until the claim has failed or the match has resumed.
    fn acquire_hand_over_permit(&mut self) -> bool;
    /// Returns the condition of the local host and process.
    fn get_host_report(&self) -> HostReport;
    /// Returns the time since the arbiter last answered any request of this host with a quorum.
    fn measure_arbiter_silence(&self) -> Duration;
    /// Returns the clock of the match on this primary.
    fn get_clock_sample(&self) -> ClockSample;
    /// Returns the time that a whole snapshot of the local process would take.
    fn estimate_copy_time(&self) -> Duration;
    /// Returns a new replica identifier on a host with capacity.
    fn choose_learner(&mut self, request: &LearnerRequest<'_>) -> Option<Member>;
    /// Sends a datagram. Player packets that were queued earlier leave first, because a message can
    /// return the lease that authorised them. The same holds for the answers of `Node::handle_message`.
    fn send_message(&mut self, receiver: &Member, message: &Message<'_>);
    /// Sends a request, while no other is in flight. Answer, exactly once: `Node::handle_arbiter_reply`.
    fn send_arbiter_request(&mut self, request: ArbiterRequest);
}

/// The parameters of a node.
#[derive(Debug, Clone, Copy)]
pub struct Settings {
    /// The number of members that the match aims for, from 2 to 4.
    pub member_count: usize,
    /// The shortest lease of two or three members. A takeover waits for it, so it is less than the failure timeout.
    pub lease_duration: Duration,
    /// The failure timeout of a quiet pair of hosts.
    pub failure_timeout: Duration,
    /// A unique seed for jitter.
    pub random_seed: u64,
}

impl Settings {
    /// Returns the shortest lease of four members, whose takeover does not wait for the failure timeout.
    pub(super) fn get_short_lease_duration(&self) -> Duration {
        (compute_takeover_timeout(self.failure_timeout) + MIN_TAKEOVER_TIME)
            .min(self.lease_duration)
    }

    /// Returns the time after which a silent or blocked replica has failed, whatever the verdict on its host.
    pub(super) fn get_silence_timeout(&self) -> Duration {
        self.failure_timeout.clamp(SILENCE_TIMEOUT, MAX_SILENCE_TIMEOUT)
    }
}

/// A request to the arbiter.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ArbiterRequest {
    /// The `revision` of the configuration of the node. It also names the content of the arbiter.
    pub revision: Revision,
    /// The operation.
    pub operation: ArbiterOperation,
    /// Whether players wait for it. Other requests must not delay it.
    pub is_urgent: bool,
}

/// An operation on the record of the match.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ArbiterOperation {
    /// Reads the record.
    Read,
    /// Stores the claim if the record has the revision of the request. Revision 0 creates the record.
    Swap(Box<Claim>),
    /// Stores the claim if the content of the arbiter still begins at the revision of the request, and
    /// the record is absent, or has no end and a lower epoch.
    Restore(Box<Claim>),
}

/// A record to store.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Claim {
    /// The configuration. Its `revision` has no meaning.
    pub configuration: Configuration,
    /// Present if the configuration is ended.
    pub end: Option<End>,
}

/// How a match ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum End {
    /// The program has ended in this released step, which the local process has reproduced.
    Exit(Step),
    /// An operator has stopped the match. The local process has run exactly this step, which covers all
    /// output that was or will be released.
    Stop(Step),
    /// An operator has stopped the match, and no replica is known to have its final state.
    ForcedStop,
    /// No replica can continue the match.
    Loss,
}

/// The state of the record after an [`ArbiterRequest`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ArbiterReply {
    /// The record, which was written in the present content of the arbiter or has an end.
    Found(Box<Configuration>),
    /// The match was provably removed.
    Removed,
    /// The present content of the arbiter begins at this revision, and has no trustworthy record.
    RecordLost(Revision),
    /// No answer arrived in time. A write may still take effect.
    Unavailable,
}

/// The constraints on the host of a new learner.
#[derive(Debug, Clone, Copy)]
pub struct LearnerRequest<'a> {
    /// All replicas of the match. Their hosts cannot take another.
    pub excluded: &'a [&'a Member],
    /// Those that remain members beside the learner, the primary first.
    pub staying: &'a [&'a Member],
    /// The member whose index in the record the learner takes, and its request to leave.
    pub replaced: Option<(&'a Member, &'a Departure)>,
    /// The index that the learner will have in the record.
    pub member_index: usize,
    /// Whether players wait for the copy.
    pub is_urgent: bool,
}

impl LearnerRequest<'_> {
    /// Returns the name of the only acceptable host, if there is one.
    pub fn get_host_name(&self) -> Option<&str> {
        self.replaced?.1.get_host_name()
    }
}

/// A snapshot that a primary needs. It has one at a time.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CopyRequest {
    /// It differs between the requests of one node.
    pub id: u64,
    /// The replica that loads the snapshot.
    pub target: Member,
    /// Whether `target` exists, and keeps its identity and promises. Otherwise the snapshot creates it.
    pub is_in_place: bool,
    /// Whether the process of `target` is the only one that could succeed the primary. A second process then
    /// loads the pages, and replaces it once the snapshot is complete. This can change while the request lasts.
    pub keeps_process: bool,
    /// Whether players wait for it. This can change while the request lasts.
    pub is_urgent: bool,
}

/// Why a node no longer exists. The driver removes it, and answers further messages with `ReplicaNotFound`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Completion {
    /// The match continues without this replica.
    Retired,
    /// The end of the match is recorded, or its record was removed.
    MatchOver,
}
