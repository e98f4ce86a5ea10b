//! The claims of a fleet that loses a host or a rack, on top of the calls of normal play.

use std::collections::BTreeMap;
use std::error::Error;
use std::path::PathBuf;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use understudy_arbiter::{
    Arbiter, ArbiterConfig, DEFAULT_KEY_PREFIX, ListOptions, TlsFiles, Versioned,
};
use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};
use understudy_protocol::ids::{AgentId, Epoch, Revision};
use understudy_protocol::records::{
    HostLiveness, HostLoad, HostRecord, MatchRecord, MatchStatus, StoredRecord,
};

use crate::{create_host_record, create_record, retry_call, start_builtin};

/// A burst that takes longer has collapsed.
const BURST_TIMEOUT: Duration = Duration::from_secs(15);
/// The time from a failure to the first claim.
const DETECTION_DELAY: Duration = Duration::from_millis(50);
/// The time over which the followers of a lost rack are removed.
const REMOVAL_PERIOD_MILLISECONDS: u64 = 3000;
/// The delay of a status among 400 hosts.
const STATUS_DELAY: Duration = Duration::from_secs(1);
/// The matches that each host starts and ends a second, as 50 do on 400 hosts.
const CHURN_RATE: f64 = 0.125;

#[derive(clap::Args)]
pub struct RackLossArguments {
    /// The number of surviving hosts
    #[arg(long = "clients", default_value_t = 380)]
    client_count: usize,
    /// The number of claims in a burst
    #[arg(long = "claims", default_value_t = 6000)]
    claim_count: usize,
    /// The number of stored matches
    #[arg(long = "matches", default_value_t = 60_000)]
    match_count: usize,
    /// The number of bursts for each value of --stop
    #[arg(long = "trials", default_value_t = 5)]
    trial_count: usize,
    /// The milliseconds over which the hosts detect the failure
    #[arg(long, default_value_t = 10)]
    spread: u64,
    /// The percentage of the claims that follow the others of their host by 4 to 20 ms
    #[arg(long, default_value_t = 10)]
    late_percent: u8,
    /// The bytes of labels in each record
    #[arg(long, default_value_t = 0)]
    label_bytes: usize,
    /// The milliseconds after a claim at which its status is read and written [default: never]
    #[arg(long)]
    status_delay: Option<u64>,
    /// The matches that replace a follower around each burst, as 3 to 7 s after the loss of a rack
    #[arg(long = "repairs", default_value_t = 0)]
    repair_count: usize,
    /// The member that stops with the rack
    #[arg(long, value_delimiter = ',', default_value = "none")]
    stop: Vec<StoppedMember>,
    /// Use the built-in arbiter
    #[arg(long, conflicts_with_all = ["stop", "etcd"])]
    builtin: bool,
    /// The comma-separated URLs of a running etcd cluster; repeat it for each shard
    /// [default: three members on this machine]
    #[arg(long, conflicts_with = "stop", requires = "credentials")]
    etcd: Vec<String>,
    /// The credentials directory of a host, from `understudy cluster init`
    #[arg(long)]
    credentials: Option<PathBuf>,
}

#[derive(Debug, Clone, Copy, PartialEq, clap::ValueEnum)]
enum StoppedMember {
    None,
    Follower,
    Leader,
}

/// A match that a burst claims, and the index of the client of its survivor.
type Claimant = (usize, Versioned<MatchRecord>);

fn draw_milliseconds(range: std::ops::Range<u64>) -> Duration {
    Duration::from_micros(fastrand::u64(range.start * 1000..=range.end * 1000))
}

/// Prints the latency of the claims, pooled over the trials.
pub async fn measure_rack_loss(arguments: RackLossArguments) -> Result<(), Box<dyn Error>> {
    let directory = tempfile::tempdir()?;
    let mut etcd = None;
    let config = if arguments.builtin {
        start_builtin(directory.path())
    } else if let Some(credentials) = &arguments.credentials {
        connect_shards(&arguments.etcd, credentials).await?
    } else {
        let options = LocalEtcdOptions { use_tls: true, ..LocalEtcdOptions::default() };
        etcd.insert(LocalEtcd::start_cluster(options).await?).get_config()
    };
    let mut clients = Vec::new();
    let mut background_tasks = JoinSet::new();
    for index in 0..arguments.client_count {
        let arbiter = crate::connect_agent(&config, index).await?;
        let record = create_host_record(index);
        retry_call(|| arbiter.put_record(&record.identity.name, &record)).await;
        background_tasks.spawn(arbiter.clone().monitor_shards());
        clients.push(arbiter);
    }
    let mut claimants = create_matches(&clients, &arguments).await;
    let mut repairers = claimants.split_off(arguments.claim_count);
    println!("record size: {} bytes", claimants[0].1.value.encode_record().len());
    for (index, arbiter) in clients.iter().enumerate() {
        let shard_index = get_shard_index(&arguments, index);
        arbiter.set_host_count(clients.len());
        background_tasks.spawn(renew_liveness(arbiter.create_advisory_client(), index));
        background_tasks.spawn(poll_hosts(arbiter.create_advisory_client(), clients.len()));
        background_tasks.spawn(run_churn(
            arbiter.clone(),
            arguments.match_count + arguments.claim_count + arguments.repair_count + index,
            shard_index,
        ));
    }

    let count_requests = || clients.iter().map(Arbiter::count_etcd_requests).sum::<u64>();
    let find_term = async || match &etcd {
        Some(etcd) => etcd.find_term().await,
        None => Ok(0),
    };
    for &stopped_member in &arguments.stop {
        let (mut latencies, mut request_count, initial_term) = (Vec::new(), 0, find_term().await?);
        for _ in 0..arguments.trial_count {
            // Clients need the longer time to find the leader again.
            let is_stopping = stopped_member != StoppedMember::None;
            sleep(Duration::from_millis(if is_stopping { 4500 } else { 1000 })).await;
            let repairs = start_repairs(&clients, repairers);
            let wave_initial_count = count_requests();
            if !repairs.is_empty() {
                sleep(Duration::from_millis(REMOVAL_PERIOD_MILLISECONDS * 2 / 3)).await;
            }
            let mut stopped = None;
            if let Some(etcd) = etcd.as_ref().filter(|_| is_stopping) {
                let offset = usize::from(stopped_member == StoppedMember::Follower);
                let index = (etcd.find_leader().await? + offset) % etcd.get_endpoints().len();
                etcd.stop_member(index)?;
                stopped = Some((etcd, index));
            }
            let initial_count = count_requests();
            let results =
                timeout(BURST_TIMEOUT, run_burst(&clients, claimants, &arguments)).await?;
            request_count += count_requests() - initial_count;
            stopped.map(|(etcd, index)| etcd.continue_member(index)).transpose()?;
            latencies.extend(results.iter().map(|(_, latency)| *latency));
            claimants = results.into_iter().map(|(claimant, _)| claimant).collect();
            let removal_latencies: Vec<_>;
            (repairers, removal_latencies) = repairs.join_all().await.into_iter().unzip();
            if !repairers.is_empty() {
                let count = count_requests() - wave_initial_count;
                println!("removals: {}, {count} requests", format_percentiles(removal_latencies));
            }
        }
        println!(
            "stopped {stopped_member:?}: {}, {} requests a burst, {} terms",
            format_percentiles(latencies),
            request_count / arguments.trial_count as u64,
            find_term().await? - initial_term
        );
    }
    background_tasks.shutdown().await;
    Ok(())
}

fn format_percentiles(mut latencies: Vec<Duration>) -> String {
    latencies.sort();
    let [p50, p99, maximum] =
        [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    format!("p50 {p50:.1?}, p99 {p99:.1?}, max {maximum:.1?}")
}

/// Removes a follower of each match, adds another after a copy, and writes the status. Each task returns
/// the latency of its removal.
fn start_repairs(clients: &[Arbiter], repairers: Vec<Claimant>) -> JoinSet<(Claimant, Duration)> {
    let repair_match = |(client_index, Versioned { value: mut record, mut revision }): Claimant| {
        let arbiter = clients[client_index].create_advisory_client();
        async move {
            let mut latencies = Vec::new();
            for delays in [0..REMOVAL_PERIOD_MILLISECONDS, 200..STATUS_DELAY.as_millis() as u64] {
                sleep(draw_milliseconds(delays)).await;
                let started_at = Instant::now();
                record.further_followers[1].replica.0 = fastrand::u64(..);
                revision = swap_record(&arbiter, revision, &record).await.revision;
                latencies.push(started_at.elapsed());
            }
            sleep(STATUS_DELAY / 2).await;
            write_status(&arbiter, &record).await;
            ((client_index, Versioned { value: record, revision }), latencies[0])
        }
    };
    repairers.into_iter().map(repair_match).collect()
}

/// Makes the clusters at `urls` the shards of a new arbiter, and returns its configuration.
async fn connect_shards(
    urls: &[String],
    credentials: &std::path::Path,
) -> Result<ArbiterConfig, Box<dyn Error>> {
    let mut shards = urls.iter().map(|urls| urls.split(',').map(String::from).collect::<Vec<_>>());
    let config = ArbiterConfig::Etcd {
        endpoints: shards.next().ok_or("--credentials requires --etcd")?,
        key_prefix: format!("{DEFAULT_KEY_PREFIX}measure-{:08x}/", fastrand::u32(..)),
        tls: Some(TlsFiles {
            ca_path: credentials.join("etcd-ca.pem"),
            certificate_path: credentials.join("etcd-client.pem"),
            key_path: credentials.join("etcd-client.key"),
        }),
    };
    let arbiter = Arbiter::connect_client(&config).await?;
    for endpoints in shards {
        arbiter.add_shard(&endpoints).await?;
    }
    Ok(config)
}

/// All matches of a host share a shard, as those of a cell do.
fn get_shard_index(arguments: &RackLossArguments, client_index: usize) -> u8 {
    (client_index % arguments.etcd.len().max(1)) as u8
}

/// Stores all matches, and returns the random ones that the bursts and the repairs claim.
async fn create_matches(clients: &[Arbiter], arguments: &RackLossArguments) -> Vec<Claimant> {
    let mut claimants = Vec::new();
    let claimant_count = arguments.claim_count + arguments.repair_count;
    let mut indexes: Vec<_> = (0..arguments.match_count.max(claimant_count)).collect();
    fastrand::shuffle(&mut indexes);
    for indexes in indexes.chunks(500) {
        let mut creations = JoinSet::new();
        for &index in indexes {
            let client_index = index % clients.len();
            let mut record = create_record(index, Epoch(1));
            record.descriptor.arbiter_shard = get_shard_index(arguments, client_index);
            if arguments.label_bytes > 0 {
                record.descriptor.labels.insert("label".into(), "x".repeat(arguments.label_bytes));
            }
            let creator = clients[0].clone();
            creations.spawn(async move {
                (client_index, swap_record(&creator, Revision(0), &record).await)
            });
        }
        claimants.extend(creations.join_all().await);
    }
    claimants.truncate(claimant_count);
    claimants
}

/// Does a compare-and-swap, which must win.
async fn swap_record(
    arbiter: &Arbiter,
    expected: Revision,
    record: &MatchRecord,
) -> Versioned<MatchRecord> {
    let swap = || arbiter.compare_and_swap(&record.descriptor.name, expected, record);
    retry_call(swap).await.filter(|stored| stored.value == *record).expect("the claim wins")
}

/// Claims the next epoch of each match. Returns the time from when each claim was due until it had won.
async fn run_burst(
    clients: &[Arbiter],
    claimants: Vec<Claimant>,
    arguments: &RackLossArguments,
) -> Vec<(Claimant, Duration)> {
    let RackLossArguments { spread, late_percent, status_delay, .. } = *arguments;
    let failed_at = Instant::now();
    let draw_detection_time = |_| failed_at + DETECTION_DELAY + draw_milliseconds(0..spread);
    let detection_times: Vec<_> = clients.iter().map(draw_detection_time).collect();
    // An agent submits the claims that are due together from one task.
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (client_index, Versioned { value: mut record, revision }) in claimants {
        let is_late = fastrand::u8(..100) < late_percent;
        let delay = if is_late { draw_milliseconds(4..20) } else { Duration::ZERO };
        let (arbiter, due_at) =
            (clients[client_index].clone(), detection_times[client_index] + delay);
        record.epoch = record.epoch.get_next();
        groups.entry((client_index, due_at)).or_default().push(async move {
            let stored = swap_record(&arbiter, revision, &record).await;
            let latency = due_at.elapsed();
            if let Some(delay) = status_delay {
                sleep(Duration::from_millis(delay)).await;
                write_status(&arbiter.create_advisory_client(), &record).await;
            }
            ((client_index, stored), latency)
        });
    }
    let mut tasks = JoinSet::new();
    for ((_, due_at), claims) in groups {
        tasks.spawn(async move {
            sleep_until(due_at).await;
            join_all(claims).await
        });
    }
    tasks.join_all().await.concat()
}

async fn write_status(arbiter: &Arbiter, record: &MatchRecord) {
    let name = &record.descriptor.name;
    let stored = retry_call(|| arbiter.get_record::<MatchStatus>(name)).await;
    let expected = stored.map(|stored| stored.revision).unwrap_or_default();
    let status = MatchStatus {
        id: record.descriptor.id,
        epoch: record.epoch,
        spare_host: None,
        memory_drift_step: None,
        unsupported_features: Vec::new(),
        history: Vec::new(),
        has_listened: false,
        connection_failures: Vec::new(),
        unreachable_ports: Vec::new(),
        overload: None,
        second_spare_host: None,
    };
    retry_call(|| arbiter.compare_and_swap(name, expected, &status)).await;
}

async fn renew_liveness(arbiter: Arbiter, index: usize) {
    let name = format!("host{index}");
    let liveness = HostLiveness { agent: AgentId(index as u64), load: HostLoad::default() };
    sleep(draw_milliseconds(0..3000)).await;
    loop {
        _ = arbiter.put_expiring_record(&name, &liveness, Duration::from_secs(10)).await;
        sleep(draw_milliseconds(2400..3600)).await;
    }
}

async fn poll_hosts(arbiter: Arbiter, client_count: usize) {
    let options = ListOptions { changed_since: Some(Revision(1 << 40)), ..ListOptions::default() };
    loop {
        sleep(draw_milliseconds(0..(50 * client_count as u64).max(1000))).await;
        _ = arbiter.list_records::<HostRecord>(options.clone()).await;
        if fastrand::u8(..4) == 0 {
            _ = arbiter.list_records::<HostLiveness>(ListOptions::default()).await;
        }
    }
}

/// Starts, looks up, ends and removes one match after another.
async fn run_churn(arbiter: Arbiter, match_index: usize, shard_index: u8) {
    loop {
        sleep(Duration::from_secs_f64(2.0 * fastrand::f64() / CHURN_RATE)).await;
        let mut record = create_record(match_index, Epoch(1));
        record.descriptor.arbiter_shard = shard_index;
        let (name, mut revision) = (record.descriptor.name.clone(), Revision(0));
        for _ in 0..2 {
            for _ in 0..4 {
                retry_call(|| arbiter.get_record::<MatchRecord>(&name)).await;
            }
            revision = swap_record(&arbiter, revision, &record).await.revision;
            record.epoch = record.epoch.get_next();
        }
        assert!(retry_call(|| arbiter.delete_record::<MatchRecord>(&name, Some(revision))).await);
    }
}
