//! `understudy arbiter`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use understudy_operator::daemon::raise_descriptor_limit;

use crate::logging::{LogFormat, initialize_logging};

#[derive(clap::Args)]
pub struct ArbiterArguments {
    /// The Unix socket to listen on
    #[arg(long, value_name = "PATH")]
    socket: PathBuf,
    /// The SQLite database, which is created if it does not exist
    #[arg(long, value_name = "PATH")]
    database: PathBuf,
}

pub async fn run_command(arguments: ArbiterArguments) -> Result<()> {
    let _log_guard = initialize_logging(LogFormat::Text);
    raise_descriptor_limit().context("cannot raise the descriptor limit")?;
    understudy_arbiter::serve_builtin(&arguments.socket, &arguments.database).await?;
    Ok(())
}
