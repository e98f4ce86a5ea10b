//! `understudy gateway`.

use std::path::PathBuf;

use anyhow::Result;
use understudy_operator::gateway::GatewayConfig;

use crate::logging::{LogFormat, initialize_logging};

#[derive(clap::Args)]
pub struct GatewayArguments {
    /// The gateway.toml of this gateway
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The format of the log on standard error
    #[arg(long, value_name = "FORMAT", env = "UNDERSTUDY_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
}

pub fn run_command(arguments: &GatewayArguments) -> Result<()> {
    let config = GatewayConfig::load_file(&arguments.config)?;
    let _log_guard = initialize_logging(arguments.log_format);
    understudy_gateway::run_gateway(&config)
}
