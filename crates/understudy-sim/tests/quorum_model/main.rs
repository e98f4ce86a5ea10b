//! Exhaustive checks of the quorum protocol, and of the need for each of its rules.
//!
//! Rule numbers refer to `journal/quorum-model.md`. The ignored tests have bounds too large for CI.

mod clocks;
mod data_loss;
mod execution;
mod files;
mod forced_stop;
mod players;
mod recovery;
mod replica_set;
mod replication;
mod search;
mod second_history;
mod vote;
