//! Measures the latency of allocations through the API of a local cluster, at a fixed rate. Each latency
//! counts from the time at which its request was due.
//!
//! `cargo bench -p understudy --bench allocation -- [--etcd]`

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use futures_util::future::try_join_all;
use tokio::time::{Instant, sleep, sleep_until};
use understudy_arbiter::Arbiter;
use understudy_guests::build::compile_source;
use understudy_launcher::local_cluster::Signal;
use understudy_launcher::{LocalCluster, LocalClusterOptions};
use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};
use understudy_operator::api::{
    AllocateRequest, CreatePoolRequest, IssueTokensRequest, StartMatchRequest,
};
use understudy_operator::{AdminConfig, AgentConfig, ApiClient};
use understudy_protocol::records::StoredRecord;

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_understudy");
const SERVER_SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/benches/idle_server.c");
const POOL: &str = "bench";

#[derive(serde::Serialize, serde::Deserialize)]
struct ControlRecord;

impl StoredRecord for ControlRecord {
    const KEY_PREFIX: &'static str = "control/";
}

#[derive(Parser)]
struct Arguments {
    /// Use three etcd members instead of the built-in arbiter
    #[arg(long)]
    etcd: bool,
    /// The number of hosts
    #[arg(long, default_value_t = 6)]
    host_count: usize,
    /// The number of agents that get the requests in turn
    #[arg(long, default_value_t = 4)]
    agent_count: usize,
    /// The number of ready matches
    #[arg(long, default_value_t = 1000)]
    warm_count: u32,
    /// The number of allocations in each run
    #[arg(long, default_value_t = 800)]
    allocation_count: u32,
    /// Allocations a second
    #[arg(long, default_value_t = 1000)]
    rate: u32,
    /// The number of runs. The pool is full before each, and is topped up during it
    #[arg(long, default_value_t = 3)]
    run_count: usize,
    /// Stop the last host silently in the middle of each run, and report the freezes of its takeovers.
    /// Compare them with those of a low --rate
    #[arg(long)]
    fail_host: bool,
    /// Cordon all hosts during each run, so that no start refills the pool
    #[arg(long = "without-refill", conflicts_with = "fail_host")]
    prevents_refill: bool,
    #[arg(long, hide = true)]
    bench: bool,
}

#[tokio::main(worker_threads = 2)]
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
        let template = StartMatchRequest {
            program: program.to_string_lossy().into(),
            udp_ports: vec![7000],
            copy_count: Some(2),
            ..StartMatchRequest::default()
        };
        let pool =
            CreatePoolRequest { name: POOL.into(), warm_count: arguments.warm_count, template };
        cluster.create_client()?.create_pool(&pool).await?;
        for run_index in 0..arguments.run_count {
            measure_run(&cluster, &arguments, run_index).await?;
        }
        anyhow::Ok(())
    };
    result.await.and(Ok(cluster.stop_processes()?))
}

fn print_durations(title: &str, mut durations: Vec<Duration>) {
    durations.sort();
    let find_percentile = |percent| durations.get((durations.len().max(1) - 1) * percent / 100);
    let [median, p99, maximum] =
        [50, 99, 100].map(|it| find_percentile(it).copied().unwrap_or_default());
    println!("{} {title}: p50 {median:.1?}, p99 {p99:.1?}, max {maximum:.1?}", durations.len());
}

async fn measure_run(
    cluster: &LocalCluster,
    arguments: &Arguments,
    run_index: usize,
) -> Result<()> {
    let config = AdminConfig::load_file(cluster.get_admin_config_path())?;
    let client = ApiClient::new(&config)?;
    let addresses = config.endpoints.iter().take(arguments.agent_count);
    let agents = Vec::from_iter(addresses.map(|address| client.select_agent(*address)));
    let started_at = Instant::now();
    loop {
        // This also opens the connections.
        let pool = try_join_all(agents.iter().map(|agent| agent.get_pool(POOL))).await?.remove(0);
        if pool.ready_count == arguments.warm_count {
            break;
        }
        ensure!(started_at.elapsed() < Duration::from_secs(100), "{pool:?}");
        sleep(Duration::from_millis(250)).await;
    }
    println!("the pool is full after {:.1?}", started_at.elapsed());

    let set_cordons = async |is_cordoned| {
        for host in cluster.list_hosts()?.iter().filter(|_| arguments.prevents_refill) {
            client.set_cordoned(&host.name, is_cordoned).await?;
        }
        anyhow::Ok(())
    };
    set_cordons(true).await?;
    // The agents learn of the cordons, and the starts of the last matches complete.
    sleep(Duration::from_secs(2)).await;

    let (started_at, interval) = (Instant::now(), Duration::from_secs(1) / arguments.rate);
    let allocate_match = async |index: u32| {
        let (due_at, key) = (started_at + interval * index, format!("{run_index}-{index}"));
        sleep_until(due_at).await;
        let request = AllocateRequest {
            labels: [("lobby".into(), key.clone())].into(),
            tokens: Some(IssueTokensRequest { count: 2, ..IssueTokensRequest::default() }),
            ..AllocateRequest::default()
        };
        let agent = &agents[index as usize % agents.len()];
        let allocation = agent.allocate_match(POOL, &key, &request).await?;
        ensure!(allocation.summary.labels == request.labels && allocation.tokens.len() == 2);
        Ok((due_at.elapsed(), allocation.summary.name))
    };
    let failed_host = format!("host-{}", arguments.host_count);
    let mut victims =
        if arguments.fail_host { client.list_replicas(&failed_host).await? } else { Vec::new() };
    victims.retain(|replica| replica.role == "primary");
    let fail_host = async {
        sleep(interval * arguments.allocation_count / 2).await;
        let signal = if arguments.fail_host { Signal::STOP } else { Signal::CONT };
        anyhow::Ok(cluster.signal_host(&failed_host, signal)?)
    };
    // The latency of one write shows what the machine and its disk allow at this moment.
    let config = AgentConfig::load_file(cluster.get_host_directory("host-1").join("agent.toml"))?;
    let arbiter = Arbiter::connect_client(&config.arbiter).await?;
    let write_controls = async {
        let mut durations = Vec::new();
        while started_at.elapsed() < interval * arguments.allocation_count {
            let sent_at = Instant::now();
            arbiter.put_record("write", &ControlRecord).await?;
            durations.push(sent_at.elapsed());
            sleep(Duration::from_millis(5)).await;
        }
        anyhow::Ok(durations.split_off(1))
    };
    let allocations = try_join_all((0..arguments.allocation_count).map(allocate_match));
    let (results, (), control_durations) =
        tokio::try_join!(allocations, fail_host, write_controls)?;
    set_cordons(false).await?;
    let (durations, names): (Vec<_>, BTreeSet<_>) = results.into_iter().unzip();
    ensure!(names.len() == durations.len(), "a match was allocated twice");
    print_durations("allocations", durations);
    print_durations("plain writes to the arbiter", control_durations);

    if arguments.fail_host {
        // The history of a match follows its takeover.
        sleep(Duration::from_secs(5)).await;
        let matches = try_join_all(victims.iter().map(|it| agents[0].get_match(&it.name))).await?;
        let reports = matches.iter().filter_map(|it| it.history.iter().rfind(|it| it.epoch > 1));
        print_durations(
            "takeovers",
            reports.map(|it| Duration::from_secs_f64(it.freeze_seconds)).collect(),
        );
        cluster.signal_host(&failed_host, Signal::CONT)?;
    }
    for names in Vec::from_iter(names).chunks(64) {
        try_join_all(names.iter().map(|name| client.stop_match(name, Duration::ZERO))).await?;
    }
    Ok(())
}
