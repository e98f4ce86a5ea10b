//! `understudy host`.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, bail};
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressStyle};
use tokio::time::sleep;
use understudy_operator::ApiClient;
use understudy_operator::api::{HostCpu, HostInfo, HostState};
use understudy_protocol::records::{MILLICORES_PER_CORE, convert_to_cores};

use crate::connection::ConnectionArguments;
use crate::output::{format_optional, print_json, print_line, print_titled_table};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
/// The number of hosts that the warning about compatibility classes names for each class.
const MAX_NAMED_HOST_COUNT: usize = 8;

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
    /// Keep new matches off a host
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
    let hosts = client.list_hosts().await?;
    let warnings: Vec<_> = describe_mixed_classes(&hosts)
        .into_iter()
        .chain(hosts.iter().filter_map(describe_fault))
        .chain(hosts.iter().filter_map(describe_saturation))
        .collect();
    let rows = hosts.into_iter().map(|host| {
        let rack = host.get_rack();
        [
            host.name,
            rack.to_string(),
            host.state.to_string(),
            host.primary_count.to_string(),
            host.backup_count.to_string(),
            host.spare_count.to_string(),
            host.replica_capacity.to_string(),
            ByteSize(host.memory_reserved_bytes).to_string(),
            format_optional(host.cpu.map(format_host_utilization)),
            format_optional(host.cpu.map(format_shard_utilization)),
            host.api_address.to_string(),
        ]
    });
    print_titled_table(
        [
            "NAME",
            "RACK",
            "STATE",
            "PRIMARIES",
            "BACKUPS",
            "SPARES",
            "CAPACITY",
            "RESERVED",
            "CPU",
            "SHARD",
            "API",
        ],
        rows,
    )?;
    for warning in warnings {
        eprintln!("{warning}");
    }
    Ok(())
}

fn format_percent(millicores: u64, capacity_millicores: u32) -> String {
    format!("{}%", millicores * 100 / u64::from(capacity_millicores.max(1)))
}

fn format_host_utilization(cpu: HostCpu) -> String {
    let millicores = u64::from(cpu.used_millicores) + u64::from(cpu.unavailable_millicores);
    format_percent(millicores, cpu.capacity_millicores)
}

fn format_shard_utilization(cpu: HostCpu) -> String {
    format_percent(cpu.busiest_shard_millicores.into(), MILLICORES_PER_CORE)
}

fn describe_saturation(host: &HostInfo) -> Option<String> {
    let cpu = host.cpu.filter(|cpu| cpu.is_saturated)?;
    Some(format!(
        "warning: host {} is saturated, so its matches may be late: they use {:.2} of its {:.2} cores, \
         other programs or the hypervisor take {:.2}, and its busiest shard is at {}",
        host.name,
        convert_to_cores(cpu.used_millicores),
        convert_to_cores(cpu.capacity_millicores),
        convert_to_cores(cpu.unavailable_millicores),
        format_shard_utilization(cpu),
    ))
}

fn describe_fault(host: &HostInfo) -> Option<String> {
    Some(format!("warning: host {} cannot run matches: {}", host.name, host.fault.as_ref()?))
}

/// Returns a warning if the running hosts have more than one compatibility class.
fn describe_mixed_classes(hosts: &[HostInfo]) -> Option<String> {
    let mut names_by_class = BTreeMap::<_, Vec<_>>::new();
    for host in hosts.iter().filter(|host| host.state != HostState::Down) {
        names_by_class.entry(&host.compatibility_class).or_default().push(host.name.as_str());
    }
    if names_by_class.len() < 2 {
        return None;
    }
    let mut warning = format!(
        "warning: the hosts have {} compatibility classes, and a match moves only within one:",
        names_by_class.len()
    );
    for (class, names) in names_by_class {
        let (named, omitted) = names.split_at(names.len().min(MAX_NAMED_HOST_COUNT));
        warning += &format!("\n  {class}: {}", named.join(", "));
        if !omitted.is_empty() {
            warning += &format!(" and {} more", omitted.len());
        }
    }
    Some(warning)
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
            anyhow::ensure!(
                remaining_count > 0,
                "host {host} has not copied its results to other hosts after {timeout}. The drain \
                 continues; repeat the command to learn its outcome"
            );
            bail!(
                "host {host} still holds {remaining_count} replicas after {timeout}. A match needs \
                 2 other hosts of the same compatibility class with room (see `understudy host \
                 list`). The drain continues until `understudy host uncordon {host}`"
            );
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

#[cfg(test)]
mod tests {
    use super::*;

    fn create_host(number: usize, class: &str, state: HostState) -> HostInfo {
        let address = ([127, 0, 0, 1], 7400).into();
        HostInfo {
            name: format!("h{number}"),
            rack: "rack-1".into(),
            zone: None,
            state,
            fault: None,
            agent_id: number.to_string(),
            primary_count: 0,
            backup_count: 0,
            spare_count: 0,
            replica_capacity: 1,
            memory_reserved_bytes: 0,
            memory_capacity_bytes: 0,
            cpu: None,
            compatibility_class: class.into(),
            api_address: address,
            peer_address: address,
            player_address: address,
        }
    }

    #[test]
    fn warns_only_if_running_hosts_have_different_classes() {
        let mut hosts: Vec<_> =
            (1..=10).map(|number| create_host(number, "new", HostState::Up)).collect();
        hosts.push(create_host(11, "old", HostState::Down));
        assert_eq!(describe_mixed_classes(&hosts), None);

        hosts.push(create_host(12, "old", HostState::Cordoned));
        let warning = describe_mixed_classes(&hosts).unwrap();
        let expected_lines = ["  new: h1, h2, h3, h4, h5, h6, h7, h8 and 2 more", "  old: h12"];
        assert!(warning.lines().skip(1).eq(expected_lines), "{warning}");
    }
}
