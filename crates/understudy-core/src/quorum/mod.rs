//! Quorum replication of one match, as a sans-I/O state machine.
//!
//! A [`Node`] holds the log and makes every decision of one replica. Its driver runs the process, carries
//! messages and snapshots, and talks to the arbiter and the players. The messages are in
//! `understudy_protocol::replication`, and docs/architecture.md describes the protocol.
//!
//! # Driving a node
//!
//! `now` never decreases. The driver reports pauses of its host with [`Node::record_pause`], and of its clock with [`Node::record_clock_pause`]. After each input, at each deadline, and when the health of a host in [`Node::list_peers`] changes:
//!
//! 1. Pass the inputs: [`Node::handle_message`], [`Node::handle_step_result`], [`Node::handle_arbiter_reply`]. Fetch the file of [`Node::peek_missing_file`], and call [`Node::record_file`].
//! 2. Call [`Node::update_state`].
//! 3. End the process unless [`Node::has_process`]. Commit [`Node::get_released_step`], and send to players under [`Node::get_send_lease`] or call [`Node::request_lease`].
//! 4. Make the transfer follow [`Node::get_copy_request`].
//! 5. If [`Node::can_append_record`] and a step is due, call [`Node::append_record`].
//! 6. Give the process each [`Node::peek_record`], and call [`Node::record_submission`].
//! 7. Call [`Node::send_messages`], which returns the next deadline. Remove the replica if [`Node::get_completion`] says so.
//!
//! `tests/quorum/driver.rs` is a complete driver.

mod absence;
mod arbiter;
mod claimant;
mod environment;
mod execution;
mod follower;
mod lease;
mod log;
mod members;
mod node;
mod primary;
mod process;
mod receiver;
mod release;
mod slowness;
mod snapshot;
mod state;
mod suspicion;
mod timers;
mod vote;

pub use self::environment::{
    ArbiterOperation, ArbiterReply, ArbiterRequest, Claim, Completion, CopyRequest, End,
    Environment, LearnerRequest, Settings,
};
pub use self::log::MalformedEntry;
pub use self::members::{get_commit_size, get_seal_size};
pub use self::node::{Activity, Node};
pub use self::primary::DriftSteps;
pub use self::process::StepResult;
pub use self::snapshot::{Snapshot, SnapshotError};
pub(crate) use self::timers::SLOW_TAKEOVER_TIME;
