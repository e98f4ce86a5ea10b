//! Tests of the public API against real etcd members and the built-in server.

mod builtin;
mod conformance;
mod data_loss;
mod etcd;
mod race;
mod recovery;
mod refusals;
mod release_0_2_0;
mod release_2517e9da;
mod shards;
mod shared_scans;
mod support;
