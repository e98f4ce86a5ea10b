//! `understudy match token`, `migrate`, `signal`, `stop` and `remove`.

use anyhow::{Context, Result, bail};
use understudy_operator::ApiClient;
use understudy_operator::api::{IssueTokensRequest, MigrateRequest};
use understudy_protocol::token::generate_random_bytes;

use super::inspect::{describe_match, warn_of_undecided_votes};
use crate::output::{print_json, print_line};

#[derive(clap::Args)]
pub struct TokenArguments {
    /// The name of the match
    name: String,
    /// The number of tokens
    #[arg(long, value_name = "N", default_value_t = 1)]
    count: u32,
    /// The player of the first token; later tokens count up from it [default: random]
    #[arg(long, value_name = "ID")]
    player_id: Option<u64>,
    /// The largest number of simultaneous sessions of each player
    #[arg(long, value_name = "N", default_value_t = 1)]
    session_limit: u32,
    /// The time within which the player must join
    #[arg(long, value_name = "DURATION", default_value = "1h")]
    lifetime: humantime::Duration,
    /// A UDP port that the tokens open. Without --udp and --tcp they open all ports
    #[arg(long = "udp", value_name = "PORT")]
    udp_ports: Vec<u16>,
    /// A TCP port that the tokens open
    #[arg(long = "tcp", value_name = "PORT")]
    tcp_ports: Vec<u16>,
    /// Print a JSON array
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct MigrateArguments {
    /// The name of the match
    name: String,
    /// The host to leave [default: the host of the primary, which hands over to the backup]
    #[arg(long = "from", value_name = "HOST")]
    from_host: Option<String>,
    /// The host that takes the position of that member [default: the cluster chooses]
    #[arg(long = "to", value_name = "HOST")]
    to_host: Option<String>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct SignalArguments {
    /// The name of the match
    name: String,
    /// The signal number
    signal: u8,
    /// Commands with the same key and signal deliver it once [default: random]
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
}

#[derive(clap::Args)]
pub struct StopArguments {
    /// The name of the match
    name: String,
    /// The time between SIGTERM and SIGKILL; 0 sends SIGKILL only
    #[arg(long, value_name = "DURATION", default_value = "10s")]
    timeout: humantime::Duration,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct RemoveArguments {
    /// The name of the match
    name: String,
}

pub async fn issue_tokens(client: &ApiClient, arguments: TokenArguments) -> Result<()> {
    let request = IssueTokensRequest {
        count: arguments.count,
        player_id: arguments.player_id,
        session_limit: arguments.session_limit,
        lifetime_seconds: arguments.lifetime.as_secs_f64().ceil() as u32,
        udp_ports: arguments.udp_ports,
        tcp_ports: arguments.tcp_ports,
    };
    let tokens = client.issue_tokens(&arguments.name, &request).await?;
    if arguments.json { print_json(&tokens) } else { print_line(tokens.join("\n")) }
}

pub async fn migrate_match(client: &ApiClient, arguments: MigrateArguments) -> Result<()> {
    let name = &arguments.name;
    // Naming the host makes the request idempotent.
    let from_host = match arguments.from_host {
        Some(host) => host,
        None => {
            let summary = client.get_match(name).await?.summary;
            let state = summary.state;
            summary
                .primary
                .with_context(|| format!("match {name} is {state} and has no primary"))?
        }
    };
    let request = MigrateRequest { from_host, to_host: arguments.to_host };
    let summary = client.migrate_match(name, &request).await?;
    if arguments.json { print_json(&summary) } else { print_line(describe_match(&summary)) }
}

pub async fn signal_match(client: &ApiClient, arguments: SignalArguments) -> Result<()> {
    let generate_key = || format!("{:016x}", u64::from_le_bytes(generate_random_bytes()));
    let key = arguments.idempotency_key.unwrap_or_else(generate_key);
    match client.signal_match(&arguments.name, arguments.signal, &key).await {
        Err(error) if error.is_transient() => {
            bail!("{error}; retry with `--idempotency-key {key}` to deliver the signal only once")
        }
        result => Ok(result?),
    }
}

pub async fn stop_match(client: &ApiClient, arguments: StopArguments) -> Result<()> {
    let name = &arguments.name;
    let mut cause = "`match logs` or `match recording` names the part".to_owned();
    let mut summary = client.stop_match(name, *arguments.timeout).await?;
    // The request returns after a few seconds, although a large export may still advance.
    if summary.has_unsaved_results {
        if let Err(error) = client.wait_for_files(name).await {
            cause = error.to_string();
        }
        let current = client.get_match(name).await.map(|details| details.summary);
        summary = current.ok().filter(|current| current.id == summary.id).unwrap_or(summary);
    }
    warn_of_undecided_votes(&summary);
    if arguments.json { print_json(&summary) } else { print_line(describe_match(&summary)) }?;
    if summary.has_unsaved_results {
        bail!(
            "match {name} is over, but its results are not saved, so keep its hosts running: {cause}"
        );
    }
    Ok(())
}

pub async fn remove_match(client: &ApiClient, arguments: RemoveArguments) -> Result<()> {
    client.remove_match(&arguments.name).await?;
    print_line(format!("match {} is removed", arguments.name))
}
