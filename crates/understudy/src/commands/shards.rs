//! The commands of `understudy cluster` that change the arbiter. They reach it as an agent does, so they
//! also work while no agent does.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use understudy_agent::is_expiry_logged;
use understudy_arbiter::{
    Acceptance, Arbiter, ListOptions, MAX_HOSTS_PER_SHARD, MAX_SHARD_COUNT, UncertainMatchPolicy,
    Versioned,
};
use understudy_operator::AgentConfig;
use understudy_operator::client::transport::Transport;
use understudy_operator::credentials::HostCredentials;
use understudy_protocol::records::{HostLiveness, HostRecord, MatchRecord};

use crate::output::print_line;

/// How long `accept-records` waits for the running hosts to restore their records.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);
const RECOVERY_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The bound on the matches about which `accept-records` asks hosts at a time.
const MAX_CONCURRENT_MATCH_COUNT: usize = 64;

#[derive(clap::Subcommand)]
pub enum ShardCommand {
    /// Add an etcd cluster to the arbiter, or replace the member URLs of one that was added
    AddShard {
        #[command(flatten)]
        arbiter: ArbiterLocation,
        /// The comma-separated URLs of the members of the etcd cluster
        #[arg(long = "etcd", value_name = "URLS", value_delimiter = ',', value_parser = parse_url)]
        #[arg(required = true)]
        endpoints: Vec<String>,
    },
    /// Print the index and the member URLs of each etcd cluster of the arbiter
    ListShards(ArbiterLocation),
    /// Make running agents use the new etcd clusters that have taken the addresses of lost ones
    AdoptEtcd(ArbiterLocation),
    /// Decide the unverified matches that a data loss of the arbiter has left
    ///
    /// A match of which a member has reported continues from its latest reported epoch. Any other is recorded
    /// as lost. First make sure that every host reaches the arbiter or is powered off, since a later epoch
    /// could still run on it. A recovery that waits for absent hosts ends without them.
    AcceptRecords {
        #[command(flatten)]
        arbiter: ArbiterLocation,
        /// What to do with a match whose remaining members may have been replaced by hosts that are dead or have restarted
        #[arg(long, value_name = "ACTION", value_enum, default_value_t = UncertainAction::Keep)]
        if_uncertain: UncertainAction,
        /// The matches; by default all unverified ones
        #[arg(value_name = "NAME")]
        names: Vec<String>,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum UncertainAction {
    /// Leave it unverified, and exit with an error
    Keep,
    /// Continue it, although it may go back; a player that has seen more is disconnected
    Continue,
    /// Record it as lost
    Lose,
}

#[derive(clap::Args)]
pub struct ArbiterLocation {
    /// The agent.toml of any host, beside its credentials
    #[arg(long, value_name = "FILE")]
    agent_config: PathBuf,
}

impl ArbiterLocation {
    async fn connect_client(&self) -> Result<Arbiter> {
        Ok(Arbiter::connect_client(&AgentConfig::load_file(&self.agent_config)?.arbiter).await?)
    }

    /// Returns a client that recognises the etcd clusters of this fleet. It needs the credentials.
    async fn connect_fleet_client(&self) -> Result<Arbiter> {
        let config = AgentConfig::load_file(&self.agent_config)?;
        let credentials = HostCredentials::load_files(&config.credentials_directory)?;
        understudy_agent::service::connect_arbiter(&config, &credentials, None).await
    }

    /// Returns a client of the API of the agents. It needs the credentials.
    fn create_transport(&self) -> Result<Transport> {
        let config = AgentConfig::load_file(&self.agent_config)?;
        let credentials = HostCredentials::load_files(&config.credentials_directory)?;
        Ok(Transport::new(&credentials.ca_certificate, &credentials.operator_token)?)
    }
}

pub async fn run_command(command: ShardCommand) -> Result<()> {
    match command {
        ShardCommand::AddShard { arbiter, endpoints } => {
            // Only a shard that shard 0 has forgotten needs the credentials.
            let arbiter = match arbiter.connect_fleet_client().await {
                Ok(client) => client,
                Err(_) => arbiter.connect_client().await?,
            };
            let shard_index = arbiter.add_shard(&endpoints).await?;
            // The shard has matches if a restore of shard 0 has removed it. Another shard may be down.
            if let Err(error) = arbiter.restore_pointers().await {
                eprintln!("warning: cannot search for matches that shard 0 lacks: {error}");
            }
            print_shard(shard_index.into(), &endpoints)
        }
        ShardCommand::ListShards(arbiter) => {
            let shards = arbiter.connect_client().await?.list_shards().await?;
            shards.iter().enumerate().try_for_each(|(index, urls)| print_shard(index, urls))
        }
        ShardCommand::AdoptEtcd(location) => {
            let arbiter = location.connect_fleet_client().await?;
            arbiter.adopt_shards().await?;
            let shards = arbiter.list_shards().await?;
            shards.iter().enumerate().try_for_each(|(index, urls)| print_shard(index, urls))
        }
        ShardCommand::AcceptRecords { arbiter, if_uncertain, names } => {
            let policy = match if_uncertain {
                UncertainAction::Keep => UncertainMatchPolicy::Keep,
                UncertainAction::Continue => UncertainMatchPolicy::Continue,
                UncertainAction::Lose => UncertainMatchPolicy::Lose,
            };
            let transport = arbiter.create_transport().inspect_err(|error| {
                eprintln!("warning: matches that have expired may be recorded as lost: {error:#}");
            });
            accept_records(&arbiter.connect_client().await?, transport.ok(), &names, policy).await
        }
    }
}

/// Declares the hosts dead that no recovery has heard of, and returns the time from which reads are complete.
async fn complete_recoveries(arbiter: &Arbiter) -> Result<Instant> {
    arbiter.adopt_shards().await?;
    let recoveries =
        Vec::from_iter((0..arbiter.count_shards()).filter_map(|it| arbiter.find_recovery(it)));
    for recovery in &recoveries {
        recovery.declare_absent_hosts_dead().await?;
    }
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    loop {
        // No agent may run. Shard 0 waits for the others.
        for recovery in recoveries.iter().rev() {
            for shard_index in recovery.list_added_shards().await? {
                arbiter.wait_for_restored_pointers(shard_index).await?;
            }
            recovery.try_complete().await?;
        }
        match arbiter.start_complete_read().await {
            Err(_) if Instant::now() < deadline => tokio::time::sleep(RECOVERY_POLL_INTERVAL).await,
            result => return Ok(result?),
        }
    }
}

/// Deletes those of `records` whose expiry a host has logged, and returns their names.
async fn remove_expired_matches(
    arbiter: &Arbiter,
    transport: &Transport,
    records: &[(String, Versioned<MatchRecord>)],
) -> Result<HashSet<String>> {
    let (hosts, liveness) = tokio::try_join!(
        arbiter.list_records::<HostRecord>(ListOptions::default()),
        arbiter.list_records::<HostLiveness>(ListOptions::default()),
    )?;
    let live_names = HashSet::<_>::from_iter(liveness.records.into_iter().map(|(name, _)| name));
    let live_hosts = HashMap::<_, _>::from_iter(
        hosts.records.into_iter().filter(|it| live_names.contains(&it.0)),
    );
    let remove_match =
        async |(name, Versioned { value, revision }): &(String, Versioned<MatchRecord>)| {
            // A match that no host has offered may have moved, or its results may have.
            let is_relevant = |name: &String| {
                arbiter.predates_data_loss(*revision)
                    || value.list_members().any(|member| member.host.name == *name)
            };
            let hosts = live_hosts.iter().filter(|(name, _)| is_relevant(name));
            let hosts = hosts.map(|(_, host)| &host.value).collect();
            if !is_expiry_logged(transport, hosts, value).await {
                return Ok(None);
            }
            arbiter.repeat_removal(&value.descriptor, Duration::ZERO).await?;
            anyhow::Ok(Some(name.clone()))
        };
    let removals =
        stream::iter(records).map(remove_match).buffer_unordered(MAX_CONCURRENT_MATCH_COUNT);
    Ok(removals.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}

async fn accept_records(
    arbiter: &Arbiter,
    transport: Option<Transport>,
    names: &[String],
    policy: UncertainMatchPolicy,
) -> Result<()> {
    // A wrong name must not declare any host dead.
    for name in names {
        let stored = arbiter.get_record::<MatchRecord>(name).await?;
        ensure!(
            stored.is_some_and(|it| it.value.is_unverified),
            "no unverified match is named {name}"
        );
    }
    let read_at = complete_recoveries(arbiter).await?;
    let mut records = arbiter.list_records::<MatchRecord>(ListOptions::default()).await?.records;
    records
        .retain(|(name, it)| it.value.is_unverified && (names.is_empty() || names.contains(name)));
    arbiter.require_complete_records(read_at)?;
    if let Some(name) = names.iter().find(|name| records.iter().all(|(other, _)| other != *name)) {
        bail!("no unverified match is named {name}");
    }
    let expired_names = match &transport {
        Some(transport) => remove_expired_matches(arbiter, transport, &records).await?,
        None => HashSet::new(),
    };
    let mut uncertain_count = 0;
    for (name, record) in records {
        let acceptance = match expired_names.contains(&name) {
            true => Acceptance::Over,
            false => arbiter.accept_unverified_record(record, policy).await?,
        };
        let decision = match acceptance {
            Acceptance::Continues(record) => format!("continues from epoch {}", record.epoch),
            Acceptance::Over => "is over".into(),
            Acceptance::Uncertain { was_connected } => {
                uncertain_count += 1;
                format!(
                    "stays unverified ({})",
                    if was_connected { "connected" } else { "cut off" }
                )
            }
        };
        print_line(format!("{name} {decision}"))?;
    }
    ensure!(
        uncertain_count == 0,
        "hosts that are dead or have restarted may have replaced the remaining members of {uncertain_count} of \
         these matches; repeat the command with `--if-uncertain lose`, or, if a match may go back, with \
         `--if-uncertain continue` and the names of those to continue"
    );
    Ok(())
}

fn print_shard(shard_index: usize, endpoints: &[String]) -> Result<()> {
    print_line(format!("{shard_index} {}", endpoints.join(",")))
}

/// Warns if `shard_count` etcd clusters are too few for the takeovers after the loss of a rack.
pub(super) fn warn_of_missing_shards(host_count: usize, shard_count: usize) {
    let needed_count = host_count.div_ceil(MAX_HOSTS_PER_SHARD).min(MAX_SHARD_COUNT);
    if shard_count < needed_count {
        eprintln!(
            "warning: {host_count} hosts need {needed_count} etcd clusters, and this command names \
             {shard_count}. With fewer, takeovers wait for etcd after the loss of a rack; add \
             --etcd-shard for each that the fleet lacks"
        );
    }
}

/// Accepts `HOST:PORT` for `http://HOST:PORT`, as `etcdctl` does.
pub(super) fn parse_url(text: &str) -> Result<String> {
    let text = text.trim();
    Ok(if text.contains("://") { text.to_owned() } else { format!("http://{text}") })
}
