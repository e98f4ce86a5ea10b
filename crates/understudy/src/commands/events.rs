//! `understudy events`.

use std::time::Duration;

use anyhow::Result;
use understudy_operator::api::EventsQuery;

use crate::connection::ConnectionArguments;
use crate::output::print_line;

const RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct EventsArguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// Wait for further events, also through outages of agents and of the arbiter
    #[arg(long)]
    follow: bool,
    /// Begin after the event with this cursor, or with `now` after all earlier events [default: the oldest event]
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
    /// Accepted for scripts; the output is always JSON
    #[arg(long, hide = true)]
    json: bool,
}

pub async fn run_command(arguments: EventsArguments) -> Result<()> {
    let client = arguments.connection.create_client()?;
    // The first request returns at once, so that a retry has a fixed position instead of `now`.
    let mut query = EventsQuery { after: arguments.after, wait: false };
    let mut has_warned = false;
    loop {
        let page = match client.read_events(&query).await {
            Err(error) if arguments.follow && error.is_transient() => {
                if !std::mem::replace(&mut has_warned, true) {
                    eprintln!("warning: {error}; retrying");
                }
                tokio::time::sleep(RETRY_DELAY).await;
                continue;
            }
            result => result?,
        };
        has_warned = false;
        for event in &page.events {
            print_line(serde_json::to_string(event)?)?;
        }
        if !page.has_more && !arguments.follow {
            return Ok(());
        }
        query = EventsQuery { after: Some(page.cursor), wait: arguments.follow };
    }
}
