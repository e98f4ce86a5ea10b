//! `understudy host`.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, bail};
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressStyle};
use tokio::time::sleep;
use understudy_operator::ApiClient;

use crate::connection::ConnectionArguments;
use crate::output::{format_optional, print_json, print_line, print_titled_table};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct HostArguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(subcommand)]
    command: HostCommand,
}

#[derive(clap::Subcommand)]
enum HostCommand {
    /// List the hosts of the cluster
    List {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// List the replicas and spares on a host
    Replicas {
        /// The name of the host
        name: String,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Cordon a host, move every replica off it, and wait until it is empty
    Drain {
        /// The name of the host
        name: String,
        /// How long to wait. The drain continues afterwards, until the host is uncordoned
        #[arg(long, value_name = "DURATION", default_value = "10m")]
        timeout: humantime::Duration,
    },
    /// Make a host refuse new replicas and spares
    Cordon {
        /// The name of the host
        name: String,
    },
    /// Make a cordoned or drained host accept replicas again
    Uncordon {
        /// The name of the host
        name: String,
    },
    /// Remove a host that is down and will not return
    Remove {
        /// The name of the host
        name: String,
    },
}

pub async fn run_command(arguments: HostArguments) -> Result<()> {
    let client = arguments.connection.create_client()?;
    match arguments.command {
        HostCommand::List { json: true } => print_json(&client.list_hosts().await?),
        HostCommand::List { json: false } => print_hosts(&client).await,
        HostCommand::Replicas { name, json: true } => {
            print_json(&client.list_replicas(&name).await?)
        }
        HostCommand::Replicas { name, json: false } => print_replicas(&client, &name).await,
        HostCommand::Drain { name, timeout } => drain_host(&client, &name, timeout).await,
        HostCommand::Cordon { name } => {
            client.set_cordoned(&name, true).await?;
            print_line(format!("host {name} is cordoned"))
        }
        HostCommand::Uncordon { name } => {
            client.set_cordoned(&name, false).await?;
            print_line(format!("host {name} accepts replicas"))
        }
        HostCommand::Remove { name } => {
            client.remove_host(&name).await?;
            print_line(format!("host {name} is removed"))
        }
    }
}

async fn print_hosts(client: &ApiClient) -> Result<()> {
    let rows = client.list_hosts().await?.into_iter().map(|host| {
        [
            host.name,
            host.rack,
            host.state.to_string(),
            host.primary_count.to_string(),
            host.backup_count.to_string(),
            host.spare_count.to_string(),
            host.replica_capacity.to_string(),
            ByteSize(host.memory_reserved_bytes).to_string(),
            host.api_address.to_string(),
        ]
    });
    print_titled_table(
        ["NAME", "RACK", "STATE", "PRIMARIES", "BACKUPS", "SPARES", "CAPACITY", "RESERVED", "API"],
        rows,
    )
}

async fn print_replicas(client: &ApiClient, host: &str) -> Result<()> {
    let rows = client.list_replicas(host).await?.into_iter().map(|replica| {
        [
            replica.name,
            replica.role,
            replica.epoch.to_string(),
            replica.step.to_string(),
            replica.player_count.to_string(),
            format_optional(replica.process_id),
        ]
    });
    print_titled_table(["MATCH", "ROLE", "EPOCH", "STEP", "PLAYERS", "PID"], rows)
}

async fn drain_host(client: &ApiClient, host: &str, timeout: humantime::Duration) -> Result<()> {
    let replica_count = client.list_replicas(host).await?.len() as u64;
    let style = ProgressStyle::with_template("draining {wide_bar} {pos}/{len} replicas {elapsed}")?;
    let progress_bar = ProgressBar::new(replica_count).with_style(style);
    tokio::select! {
        result = client.drain_host(host) => result?,
        never = track_progress(client, host, &progress_bar) => match never {},
        () = sleep(*timeout) => {
            let remaining_count = replica_count - progress_bar.position();
            bail!("host {host} still holds {remaining_count} replicas after {timeout}");
        }
    }
    progress_bar.finish_and_clear();
    print_line(format!("host {host} is empty and cordoned"))
}

async fn track_progress(client: &ApiClient, host: &str, progress_bar: &ProgressBar) -> Infallible {
    let replica_count = progress_bar.length().unwrap_or_default();
    loop {
        sleep(PROGRESS_INTERVAL).await;
        // The drain request reports a failure of the host.
        if let Ok(replicas) = client.list_replicas(host).await {
            progress_bar.set_position(replica_count.saturating_sub(replicas.len() as u64));
        }
    }
}
