//! The log output of long-running commands.

use std::io;

use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

/// How log events are written to standard error.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    /// One line of text with `key=value` fields for each event
    Text,
    /// One JSON object for each event
    Json,
}

/// Sends log events to standard error. `UNDERSTUDY_LOG` holds the filter; the default is `info`.
pub fn initialize_logging(format: LogFormat) {
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .with_env_var("UNDERSTUDY_LOG")
        .from_env_lossy();
    // Reporting a failed write would panic, and a full log disk must not end the process.
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(io::stderr)
        .with_ansi(false)
        .log_internal_errors(false);
    match format {
        LogFormat::Text => builder.init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
}
