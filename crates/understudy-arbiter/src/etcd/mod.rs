//! The backend for fleets: etcd's v3 gRPC API.

mod client;
mod cluster;
mod congestion;
mod expiry;
mod identity;
mod loss;
mod member;
mod messages;
mod route;
mod status;
mod stream;

pub(crate) use client::EtcdClient;
pub(crate) use identity::{find_cluster_mismatch, find_peer_url};
pub use member::{Member, create_members};

/// Scales `duration` by 0.9 to 1.1, so that clients that saw the same failure drift apart.
fn add_jitter(duration: std::time::Duration) -> std::time::Duration {
    duration.mul_f64(0.9 + 0.2 * fastrand::f64())
}
