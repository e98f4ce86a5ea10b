//! The option that names the cluster to operate on.

use std::path::PathBuf;

use anyhow::{Context, Result};
use understudy_operator::config::CONFIG_VARIABLE;
use understudy_operator::{AdminConfig, ApiClient};

/// How a command reaches a cluster. Commands include it with `#[command(flatten)]`.
#[derive(clap::Args)]
pub struct ConnectionArguments {
    /// The admin.toml of the cluster
    #[arg(long, env = CONFIG_VARIABLE, value_name = "FILE", global = true)]
    config: Option<PathBuf>,
}

impl ConnectionArguments {
    /// Returns a client of the cluster.
    pub fn create_client(&self) -> Result<ApiClient> {
        Ok(ApiClient::new(&self.load_config()?)?)
    }

    /// Returns how to reach the cluster.
    pub fn load_config(&self) -> Result<AdminConfig> {
        let path = self.config.as_ref().with_context(|| {
            format!("set {CONFIG_VARIABLE} or --config to the admin.toml of the cluster")
        })?;
        Ok(AdminConfig::load_file(path)?)
    }
}
