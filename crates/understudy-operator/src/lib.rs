//! What operators and their tools need to create and reach a cluster: configuration files,
//! credentials, the types and the client of the HTTP API, and clusters on one machine.

pub mod api;
pub mod client;
pub mod config;
pub mod credentials;
pub mod daemon;
mod error;
mod files;
pub mod fleet;
pub mod gateway;
pub mod local_cluster;

pub use client::{ApiClient, ClientError};
pub use config::{AdminConfig, AgentConfig, count_cores};
pub use error::SetupError;
pub use local_cluster::{LocalCluster, LocalClusterOptions, LocalHost};
