//! A deterministic simulator of a cluster. It drives the production state machines of
//! `understudy-core` and `understudy-client`, and models everything that does I/O. `docs/simulator.md`
//! lists the faults and the checks.

mod arbiter;
mod busy_shard;
mod capacity;
mod checker;
mod data_loss;
mod defects;
mod environment;
mod faults;
pub mod fleet;
mod gateway;
mod generator;
mod host;
mod host_faults;
mod network;
mod player;
mod process;
mod program;
mod queue;
mod runner;
pub mod scenario;
mod slot;
mod targets;
pub mod time;
mod transfer;
mod world;

pub use self::checker::{Property, Violation};
pub use self::generator::{create_spinning_variant, generate_scenario};
pub use self::runner::{
    Campaign, Outcome, PageBytes, RecordKind, StoredRecord, run_scenario, run_seeds,
    run_with_spinning_variant,
};
