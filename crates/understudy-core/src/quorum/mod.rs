#![doc = include_str!("protocol.md")]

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
mod snapshot;
mod state;
mod suspicion;
mod timers;
mod vote;

pub use self::environment::{
    ArbiterOperation, ArbiterReply, ArbiterRequest, Claim, Completion, CopyRequest, End,
    Environment, Settings,
};
pub use self::log::MalformedEntry;
pub use self::node::{Activity, Node};
pub use self::process::StepResult;
pub use self::snapshot::{Snapshot, SnapshotError};
