//! `understudy cluster add-shard` and `list-shards`. They reach etcd as an agent does, so they also
//! work before any agent runs.

use std::path::PathBuf;

use anyhow::Result;
use understudy_arbiter::Arbiter;
use understudy_operator::AgentConfig;
use understudy_protocol::records::MatchRecord;

use super::cluster::parse_url;
use crate::output::print_line;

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
}

pub async fn run_command(command: ShardCommand) -> Result<()> {
    match command {
        ShardCommand::AddShard { arbiter, endpoints } => {
            let arbiter = arbiter.connect_client().await?;
            let shard_index = arbiter.add_shard(&endpoints).await?;
            // The shard has matches if a restore of shard 0 has removed it. Another shard may be down.
            if let Err(error) =
                arbiter.restore_pointers(|it: &MatchRecord| it.descriptor.created_at).await
            {
                eprintln!("warning: cannot search for matches that shard 0 lacks: {error}");
            }
            print_shard(shard_index.into(), &endpoints)
        }
        ShardCommand::ListShards(arbiter) => {
            let shards = arbiter.connect_client().await?.list_shards().await?;
            shards.iter().enumerate().try_for_each(|(index, urls)| print_shard(index, urls))
        }
    }
}

fn print_shard(shard_index: usize, endpoints: &[String]) -> Result<()> {
    print_line(format!("{shard_index} {}", endpoints.join(",")))
}
