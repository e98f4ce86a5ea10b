//! The log output of long-running commands.

use std::io;

use tracing::level_filters::LevelFilter;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;

/// The bound on events that wait for standard error. Further ones are dropped.
const MAX_QUEUED_EVENT_COUNT: usize = 16_384;

/// How log events are written to standard error.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    /// One line of text with `key=value` fields for each event
    Text,
    /// One JSON object for each event
    Json,
}

/// Sends log events to standard error. `UNDERSTUDY_LOG` holds the filter; the default is `info`.
///
/// One thread writes them, so that a hung disk or a full pipe blocks no other. Dropping the guard
/// waits up to a second for the queued events.
pub fn initialize_logging(format: LogFormat) -> WorkerGuard {
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_QUEUED_EVENT_COUNT)
        .lossy(true)
        .thread_name("log-writer")
        .finish(io::stderr());
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .with_env_var("UNDERSTUDY_LOG")
        .from_env_lossy();
    let builder =
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer).with_ansi(false);
    match format {
        LogFormat::Text => builder.init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
    guard
}
