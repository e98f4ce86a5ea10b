//! The backend for fleets: etcd's v3 gRPC API.

mod client;
mod cluster;
mod congestion;
mod member;
mod messages;
mod route;

pub(crate) use client::EtcdClient;
pub use member::{Member, create_members};
