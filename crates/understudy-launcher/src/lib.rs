//! Creation of clusters: the credentials and configuration files of a fleet, and the processes of a
//! cluster on one machine.

mod authority;
pub mod fleet;
pub mod local_cluster;

pub use local_cluster::{LocalCluster, LocalClusterOptions, LocalHost};
