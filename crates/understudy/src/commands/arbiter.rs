//! `understudy arbiter`.

use std::path::PathBuf;

use anyhow::Result;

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
    understudy_arbiter::serve_builtin(&arguments.socket, &arguments.database).await?;
    Ok(())
}
