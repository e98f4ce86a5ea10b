//! Tests of the public API against real etcd members and the built-in server.

mod builtin;
mod conformance;
mod etcd;
mod race;
mod shards;
mod support;
