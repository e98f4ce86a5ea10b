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
    /// Run no agent, but wait until a running one of release 0.1.0 may receive SIGTERM
    #[arg(long)]
    prepare_stop: bool,
}

pub fn run_command(arguments: &AgentArguments) -> Result<()> {
    reexecute_with_tunables().context("cannot execute /proc/self/exe with GLIBC_TUNABLES")?;
    let config = AgentConfig::load_file(&arguments.config)?;
    let _log_guard = initialize_logging(arguments.log_format);
    if arguments.prepare_stop {
        return super::run_async(understudy_agent::first_release::prepare_stop(&config));
    }
    understudy_agent::service::run_agent(&config)
}
