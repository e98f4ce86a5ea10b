//! The boundary between a [`Node`](super::Node) and its driver.

use std::time::Duration;

use understudy_protocol::ids::{AgentId, Revision, Step};
use understudy_protocol::records::Member;
use understudy_protocol::replication::{ClockSample, Configuration, HostReport, Message};

use crate::detector::PeerHealth;

/// What a node asks of its driver. No method blocks.
pub trait Environment {
    /// Returns the verdict of the failure detector on a host of `Node::list_peers`.
    fn get_health(&self, agent: AgentId) -> PeerHealth;
    /// Returns the condition of the local host and process.
    fn get_host_report(&self) -> HostReport;
    /// Returns the clock of the match on this primary.
    fn get_clock_sample(&self) -> ClockSample;
    /// Returns a new replica identifier on a host with capacity, and not on one of `excluded`.
    /// `host_name` is the choice of the operator, if there is one.
    fn choose_learner(&mut self, excluded: &[&Member], host_name: Option<&str>) -> Option<Member>;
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
    /// The shortest lease. A takeover waits for it, so it is less than the failure timeout.
    pub lease_duration: Duration,
    /// A unique seed for jitter.
    pub random_seed: u64,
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

/// A snapshot that a primary needs. It has one at a time.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CopyRequest {
    /// It differs between the requests of one node.
    pub id: u64,
    /// The replica that loads the snapshot.
    pub target: Member,
    /// Whether `target` exists, and keeps its identity and promises. Otherwise the snapshot creates it.
    pub is_in_place: bool,
    /// Whether players wait for it. This can change while the request lasts.
    pub is_urgent: bool,
}

/// Why a node no longer exists. The driver removes it, and answers further messages with `Gone`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Completion {
    /// The match continues without this replica.
    Retired,
    /// The end of the match is recorded, or its record was removed.
    MatchOver,
}
