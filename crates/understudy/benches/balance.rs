//! Measures how evenly a local fleet on etcd spreads idle matches: after a fast start, under churn,
//! and after a rack has failed and returned. The counts come from the listing of the matches.
//!
//! `cargo bench -p understudy --bench balance -- [--host-count N] [--entry-count N]`

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use futures_util::{StreamExt, TryStreamExt, future, stream};
use tokio::time::{sleep, sleep_until};
use understudy_bench::load::starter::retry_call;
use understudy_guests::build::compile_source;
use understudy_launcher::local_cluster::{LocalHost, Signal};
use understudy_launcher::{LocalCluster, LocalClusterOptions};
use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};
use understudy_operator::ApiClient;
use understudy_operator::api::{MatchState, StartMatchRequest};
use understudy_operator::config::HostLimits;

const SERVER_SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/benches/idle_server.c");
/// The largest allowed distance of a host from the mean, as a fraction of the mean.
const TOLERANCE: f64 = 0.1;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
const OUTAGE_DURATION: Duration = Duration::from_secs(15);
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Parser)]
struct Arguments {
    /// The number of hosts. More than 48 form several cells
    #[arg(long, default_value_t = 50)]
    host_count: usize,
    /// The number of racks
    #[arg(long, default_value_t = 17)]
    rack_count: usize,
    /// The mean number of primaries on a host
    #[arg(long, default_value_t = 50)]
    matches_per_host: usize,
    /// The number of agents that take the start requests. The default is all
    #[arg(long)]
    entry_count: Option<usize>,
    /// The number of starts in flight
    #[arg(long, default_value_t = 48)]
    concurrency: usize,
    /// The number of matches that churn replaces in a second
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    churn_rate: u32,
    /// The duration of the churn before the rack fails
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    churn_duration: Duration,
    /// Continue the churn after the rack has failed. Otherwise only rebalancing refills its hosts
    #[arg(long = "continuous-churn")]
    has_continuous_churn: bool,
    /// How long to wait for all hosts to be within 10% of the mean
    #[arg(long, default_value = "240s", value_parser = humantime::parse_duration)]
    balance_timeout: Duration,
    /// The `failure_timeout` of the agents. A long one saves the CPU of heartbeats
    #[arg(long, default_value = "2s", value_parser = humantime::parse_duration)]
    failure_timeout: Duration,
    /// The `understudy` command to measure
    #[arg(long, default_value = env!("CARGO_BIN_EXE_understudy"))]
    executable: PathBuf,
    #[arg(long, hide = true)]
    bench: bool,
}

/// The primaries, and the primaries plus backups, of each host at one time.
struct LoadSample(Vec<[u32; 2]>);

impl LoadSample {
    fn list_counts(&self, column: usize) -> impl Iterator<Item = f64> {
        self.0.iter().map(move |counts| counts[column].into())
    }

    fn compute_mean(&self, column: usize) -> f64 {
        self.list_counts(column).sum::<f64>() / self.0.len() as f64
    }

    /// Returns the larger relative distance of the two counts of each host from their means.
    fn list_deviations(&self) -> impl Iterator<Item = f64> {
        let means = [0, 1].map(|column| self.compute_mean(column));
        self.0.iter().map(move |counts| {
            let compute_deviation =
                |(&count, mean): (_, f64)| (f64::from(count) - mean).abs() / mean;
            counts.iter().zip(means).map(compute_deviation).fold(0.0, f64::max)
        })
    }

    fn compute_max_deviation(&self) -> f64 {
        self.list_deviations().fold(0.0, f64::max)
    }
}

impl fmt::Display for LoadSample {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let balanced_count = self.list_deviations().filter(|&it| it <= TOLERANCE).count();
        let (host_count, percent) = (self.0.len(), self.compute_max_deviation() * 100.0);
        write!(
            formatter,
            "{balanced_count} of {host_count} hosts within 10%, worst {percent:.1}%"
        )?;
        for (column, label) in ["primaries", "replicas"].into_iter().enumerate() {
            let minimum = self.list_counts(column).fold(f64::INFINITY, f64::min);
            let maximum = self.list_counts(column).fold(0.0, f64::max);
            let mean = self.compute_mean(column);
            write!(formatter, "; {label} {minimum} to {maximum}, mean {mean:.1}")?;
        }
        Ok(())
    }
}

struct Fleet {
    arguments: Arguments,
    cluster: LocalCluster,
    options: LocalClusterOptions,
    hosts: Vec<LocalHost>,
    /// One client for each agent that takes start requests.
    entry_clients: Vec<ApiClient>,
    client: ApiClient,
    program: String,
    /// The number of matches that churn has replaced. It replaces the oldest first.
    replaced_count: Cell<usize>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let entry_count = arguments.entry_count.unwrap_or(arguments.host_count);
    ensure!(entry_count > 0, "--entry-count is 0; expected at least 1");
    let etcd = LocalEtcd::start_cluster(LocalEtcdOptions::default()).await?;
    let options = LocalClusterOptions {
        rack_count: Some(arguments.rack_count),
        etcd_endpoints: etcd.get_endpoints(),
        limits: HostLimits {
            failure_timeout: Some(arguments.failure_timeout),
            ..HostLimits::default()
        },
        is_attached: true,
        ..LocalClusterOptions::new(arguments.host_count)
    };
    let directory = tempfile::tempdir()?;
    let program = directory.path().join("idle_server");
    compile_source(SERVER_SOURCE.as_ref(), &[], &program)?;
    let cluster = LocalCluster::new(&arguments.executable, directory.path())?;
    cluster.start_processes(&options).await?;
    let (client, mut hosts) = (cluster.create_client()?, cluster.list_hosts()?);
    fastrand::shuffle(&mut hosts);
    let entry_hosts = hosts.iter().take(entry_count);
    let fleet = Fleet {
        entry_clients: entry_hosts.map(|host| client.prefer_agent(host.api_address)).collect(),
        program: program.to_string_lossy().into(),
        replaced_count: Cell::new(0),
        arguments,
        cluster,
        options,
        hosts,
        client,
    };
    fleet.run_phases().await.and(Ok(fleet.cluster.stop_processes()?))
}

fn format_match_name(index: usize) -> String {
    format!("match-{index}")
}

impl Fleet {
    async fn run_phases(&self) -> Result<()> {
        self.measure_starts().await?;
        self.run_with_churn(self.measure_churn()).await?;
        match self.arguments.has_continuous_churn {
            true => self.run_with_churn(self.measure_rack_failure()).await?,
            false => self.measure_rack_failure().await?,
        }
        self.verify_matches().await
    }

    fn get_match_count(&self) -> usize {
        self.arguments.host_count * self.arguments.matches_per_host
    }

    async fn measure_starts(&self) -> Result<()> {
        let (match_count, started_at) = (self.get_match_count(), Instant::now());
        let starts = stream::iter(0..match_count).map(|index| self.start_match(index));
        starts.buffer_unordered(self.arguments.concurrency).try_collect::<()>().await?;
        let rate = match_count as f64 / started_at.elapsed().as_secs_f64();
        let sample = self.sample_loads(&self.hosts).await?;
        println!("after {match_count} starts at {rate:.0} a second: {sample}");
        self.wait_until_balanced("the last start").await
    }

    async fn measure_churn(&self) -> Result<()> {
        let (started_at, mut samples) = (Instant::now(), Vec::new());
        while started_at.elapsed() < self.arguments.churn_duration {
            sleep(SAMPLE_INTERVAL).await;
            samples.push(self.sample_loads(&self.hosts).await?);
        }
        samples.sort_by(|a, b| a.compute_max_deviation().total_cmp(&b.compute_max_deviation()));
        let Some(worst_sample) = samples.last() else { return Ok(()) };
        println!(
            "churn of {} matches: all hosts within 10% in {} of {} samples",
            self.replaced_count.get(),
            samples.partition_point(|sample| sample.compute_max_deviation() <= TOLERANCE),
            samples.len(),
        );
        println!("  median sample: {}", samples[samples.len() / 2]);
        println!("  worst sample: {worst_sample}");
        Ok(())
    }

    /// Stops the hosts of a random rack, and restarts them with empty state directories.
    async fn measure_rack_failure(&self) -> Result<()> {
        let rack = &fastrand::choice(&self.hosts).context("the cluster has no hosts")?.rack;
        let (failed_hosts, survivors): (Vec<_>, Vec<_>) =
            self.hosts.iter().cloned().partition(|host| host.rack == *rack);
        for host in &failed_hosts {
            self.cluster.signal_host(&host.name, Signal::STOP)?;
        }
        sleep(OUTAGE_DURATION).await;
        println!("survivors of a rack failure: {}", self.sample_loads(&survivors).await?);
        for host in failed_hosts {
            let cluster = self.cluster.clone();
            let erase_host = move || -> Result<()> {
                cluster.kill_host(&host.name)?;
                Ok(std::fs::remove_dir_all(cluster.get_host_directory(&host.name))?)
            };
            tokio::task::spawn_blocking(erase_host).await??;
        }
        self.cluster.start_processes(&self.options).await?;
        self.wait_until_balanced("the return of the rack").await
    }

    /// Prints the first sample with all hosts within `TOLERANCE`, or the one at `balance_timeout`.
    async fn wait_until_balanced(&self, event: &str) -> Result<()> {
        let started_at = Instant::now();
        loop {
            let (sample, elapsed) = (self.sample_loads(&self.hosts).await?, started_at.elapsed());
            if sample.compute_max_deviation() <= TOLERANCE
                || elapsed >= self.arguments.balance_timeout
            {
                println!("{} s after {event}: {sample}", elapsed.as_secs());
                return Ok(());
            }
            sleep(SAMPLE_INTERVAL).await;
        }
    }

    /// Replaces matches at `churn_rate` until `phase` completes.
    async fn run_with_churn(&self, phase: impl Future<Output = Result<()>>) -> Result<()> {
        let (is_running, started_at) = (Cell::new(true), tokio::time::Instant::now());
        let interval = Duration::from_secs(1) / self.arguments.churn_rate;
        let churn = stream::iter(0..)
            .then(|index| sleep_until(started_at + interval * index))
            .take_while(|()| future::ready(is_running.get()))
            .map(|()| self.replace_oldest_match())
            .buffer_unordered(self.arguments.concurrency)
            .try_collect::<()>();
        tokio::try_join!(churn, async { phase.await.map(|()| is_running.set(false)) }).map(drop)
    }

    async fn replace_oldest_match(&self) -> Result<()> {
        let index = self.replaced_count.replace(self.replaced_count.get() + 1);
        let (client, name) = (self.get_entry_client(index), format_match_name(index));
        retry_call(async || client.stop_match(&name, STOP_TIMEOUT).await).await?;
        retry_call(async || client.remove_match(&name).await).await?;
        self.start_match(self.get_match_count() + index).await
    }

    fn get_entry_client(&self, index: usize) -> &ApiClient {
        &self.entry_clients[index % self.entry_clients.len()]
    }

    async fn start_match(&self, index: usize) -> Result<()> {
        let request = StartMatchRequest {
            name: format_match_name(index),
            program: self.program.clone(),
            udp_ports: vec![7000],
            ..StartMatchRequest::default()
        };
        retry_call(async || self.get_entry_client(index).start_match(&request).await).await?;
        Ok(())
    }

    async fn sample_loads(&self, hosts: &[LocalHost]) -> Result<LoadSample> {
        let mut counts: BTreeMap<_, _> = hosts.iter().map(|host| (&*host.name, [0; 2])).collect();
        for summary in retry_call(async || self.client.list_matches().await).await? {
            for (name, column) in
                [(&summary.primary, 0), (&summary.primary, 1), (&summary.backup, 1)]
            {
                if let Some(counts) = name.as_deref().and_then(|name| counts.get_mut(name)) {
                    counts[column] += 1;
                }
            }
        }
        Ok(LoadSample(counts.into_values().collect()))
    }

    /// Checks that exactly the matches that were started and not stopped are protected.
    async fn verify_matches(&self) -> Result<()> {
        let matches = self.client.list_matches().await?;
        let protected = matches.into_iter().filter(|it| it.state == MatchState::Protected);
        let names: BTreeSet<_> = protected.map(|summary| summary.name).collect();
        let indexes = (self.replaced_count.get()..).take(self.get_match_count());
        let expected: BTreeSet<_> = indexes.map(format_match_name).collect();
        let differences: Vec<_> = names.symmetric_difference(&expected).collect();
        ensure!(differences.is_empty(), "unexpected or not protected: {differences:?}");
        println!("all {} matches are protected", names.len());
        Ok(())
    }
}
