//! What operators and their tools need to reach a cluster: configuration files, credentials, and
//! the types and the client of the HTTP API.

pub mod api;
pub mod client;
pub mod config;
mod cpu_capacity;
pub mod credentials;
pub mod daemon;
mod error;
pub mod files;
pub mod gateway;
mod image_config;

pub use client::{ApiClient, ClientError};
pub use config::{AdminConfig, AgentConfig, count_cores};
pub use cpu_capacity::CpuCapacity;
pub use error::SetupError;
pub use image_config::ImageSettings;
