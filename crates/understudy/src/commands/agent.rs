//! `understudy agent`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use understudy_agent::heap::reexecute_with_tunables;
use understudy_operator::AgentConfig;

use crate::logging::{LogFormat, initialize_logging};

#[derive(clap::Args)]
pub struct AgentArguments {
    /// The agent.toml of this host
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The format of the log on standard error
    #[arg(long, value_name = "FORMAT", env = "UNDERSTUDY_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
}

pub fn run_command(arguments: &AgentArguments) -> Result<()> {
    reexecute_with_tunables().context("cannot execute /proc/self/exe with GLIBC_TUNABLES")?;
    let config = AgentConfig::load_file(&arguments.config)?;
    let _log_guard = initialize_logging(arguments.log_format);
    understudy_agent::service::run_agent(&config)
}
