//! Measures the operator API of a local cluster: the rate of starts, the listing of a large fleet,
//! and the latency of a command while one agent is stopped.
//!
//! `cargo bench -p understudy --bench operator_api -- [--etcd]`

use std::collections::BTreeSet;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use futures_util::{StreamExt, TryStreamExt, stream};
use understudy_arbiter::Arbiter;
use understudy_guests::build::compile_source;
use understudy_launcher::local_cluster::Signal;
use understudy_launcher::{LocalCluster, LocalClusterOptions};
use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};
use understudy_operator::AgentConfig;
use understudy_operator::api::{MatchInfo, MatchState, StartMatchRequest};
use understudy_protocol::records::{MatchRecord, MatchStatus};

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_understudy");
/// Listens and then blocks, so that the measurement is of the starts and not of play.
const SERVER_SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/benches/idle_server.c");
const LISTING_RUN_COUNT: usize = 5;
const STOPPED_AGENT_RUN_COUNT: usize = 40;
const CONCURRENT_WRITE_COUNT: usize = 512;

#[derive(Parser)]
struct Arguments {
    /// Use three etcd members instead of the built-in arbiter
    #[arg(long)]
    etcd: bool,
    /// The number of hosts
    #[arg(long, default_value_t = 8)]
    host_count: usize,
    /// The number of real matches to start
    #[arg(long, default_value_t = 1000)]
    start_count: usize,
    /// The number of starts in flight
    #[arg(long, default_value_t = 128)]
    concurrency: usize,
    /// The number of matches to list. Those beyond the real ones are copies of a real record
    #[arg(long, default_value_t = 60_000)]
    record_count: usize,
    #[arg(long, hide = true)]
    bench: bool,
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let etcd = match arguments.etcd {
        true => Some(LocalEtcd::start_cluster(LocalEtcdOptions::default()).await?),
        false => None,
    };
    let directory = tempfile::tempdir()?;
    let program = directory.path().join("idle_server");
    compile_source(SERVER_SOURCE.as_ref(), &[], &program)?;
    let cluster = LocalCluster::new(EXECUTABLE, directory.path())?;
    let options = LocalClusterOptions {
        etcd_endpoints: etcd.iter().flat_map(LocalEtcd::get_endpoints).collect(),
        is_attached: true,
        ..LocalClusterOptions::new(arguments.host_count)
    };
    cluster.start_processes(&options).await?;
    let result = async {
        measure_starts(&cluster, &program.to_string_lossy(), &arguments).await?;
        copy_records(&cluster, &arguments).await?;
        measure_listing(&cluster, arguments.record_count)?;
        measure_stopped_agent(&cluster)
    };
    result.await.and(Ok(cluster.stop_processes()?))
}

/// Returns the duration and the output of `understudy NOUN list --json`.
fn time_listing(cluster: &LocalCluster, noun: &str) -> Result<(Duration, Vec<u8>)> {
    let mut command = Command::new(EXECUTABLE);
    command.args([noun, "list", "--json", "--config"]).arg(cluster.get_admin_config_path());
    let started_at = Instant::now();
    let output = command.output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok((started_at.elapsed(), output.stdout))
}

fn print_durations(title: &str, mut durations: Vec<Duration>) {
    durations.sort();
    let [minimum, median, maximum] =
        [0, durations.len() / 2, durations.len() - 1].map(|index| durations[index]);
    println!("{title}: min {minimum:.2?}, median {median:.2?}, max {maximum:.2?}");
}

fn measure_stopped_agent(cluster: &LocalCluster) -> Result<()> {
    cluster.signal_host("host-1", Signal::STOP)?;
    let durations = (0..STOPPED_AGENT_RUN_COUNT).map(|_| Ok(time_listing(cluster, "host")?.0));
    print_durations("host list with one agent stopped", durations.collect::<Result<_>>()?);
    Ok(())
}

async fn measure_starts(
    cluster: &LocalCluster,
    program: &str,
    arguments: &Arguments,
) -> Result<()> {
    let client = cluster.create_client()?;
    let start_match = async |index: usize| {
        let request = StartMatchRequest {
            name: format!("real-{index}"),
            program: program.into(),
            udp_ports: vec![7000],
            ..StartMatchRequest::default()
        };
        let started_at = Instant::now();
        client.start_match(&request).await.map(|summary| (started_at.elapsed(), summary))
    };
    let started_at = Instant::now();
    let starts = stream::iter(0..arguments.start_count).map(start_match);
    let (durations, summaries): (Vec<_>, Vec<_>) =
        starts.buffer_unordered(arguments.concurrency).try_collect().await?;
    let rate = arguments.start_count as f64 / started_at.elapsed().as_secs_f64();
    let is_staged = |it: &&MatchInfo| it.state == MatchState::Protected && it.spare.is_some();
    let staged_count = summaries.iter().filter(is_staged).count();
    println!("{rate:.0} starts/s; {staged_count} of {} protected and staged", summaries.len());
    print_durations("start", durations);
    Ok(())
}

async fn copy_records(cluster: &LocalCluster, arguments: &Arguments) -> Result<()> {
    let config = AgentConfig::load_file(cluster.get_host_directory("host-1").join("agent.toml"))?;
    let arbiter = Arbiter::connect_client(&config.arbiter).await?;
    let record = arbiter.get_record::<MatchRecord>("real-0").await?.context("no record")?.value;
    let mut status = arbiter.get_record::<MatchStatus>("real-0").await?.context("no status")?.value;
    // A status holds two reports at most; older ones have a key that no listing reads.
    status.history.extend_from_within(..);
    let write_copy = async |index: usize| {
        let (name, mut record) = (format!("copy-{index}"), record.clone());
        record.descriptor.name.clone_from(&name);
        arbiter.put_record(&name, &record).await?;
        arbiter.put_record(&name, &status).await
    };
    let writes = stream::iter(arguments.start_count..arguments.record_count).map(write_copy);
    Ok(writes.buffer_unordered(CONCURRENT_WRITE_COUNT).try_collect().await?)
}

fn measure_listing(cluster: &LocalCluster, record_count: usize) -> Result<()> {
    let mut durations = Vec::new();
    for _ in 0..LISTING_RUN_COUNT {
        let (duration, output) = time_listing(cluster, "match")?;
        let matches: Vec<MatchInfo> = serde_json::from_slice(&output)?;
        let names: BTreeSet<_> = matches.iter().map(|summary| &summary.name).collect();
        ensure!([matches.len(), names.len()] == [record_count; 2], "{} were listed", matches.len());
        durations.push(duration);
    }
    print_durations(&format!("match list of {record_count}"), durations);
    Ok(())
}
