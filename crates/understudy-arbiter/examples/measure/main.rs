//! Measures the arbiter on etcd and on the built-in server. Every result is checked.

mod rack_loss;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use clap::Parser;
use tokio::task::JoinSet;
use understudy_arbiter::{
    Arbiter, ArbiterConfig, ArbiterError, ClientIdentity, ListOptions, serve_builtin,
};
use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};
use understudy_protocol::ids::{AgentId, Epoch, MatchId, ReplicaId, Revision};
use understudy_protocol::program::{Port, Transport};
use understudy_protocol::records::{
    HostIdentity, HostLiveness, HostLoad, HostRecord, MatchDescriptor, MatchRecord, Member,
    ReconfigurationCause,
};
use understudy_protocol::time::WallTime;

const TRIAL_COUNT: usize = 7;
const LISTED_RECORD_COUNT: usize = 60_000;
/// A phase of a fleet start that takes longer has collapsed.
const PHASE_TIMEOUT: Duration = Duration::from_secs(45);

/// The calls that have failed as unavailable.
static TIMEOUT_COUNT: AtomicUsize = AtomicUsize::new(0);

#[derive(Parser)]
enum Measurement {
    /// The latency of the claims after a failure
    Claims(rack_loss::RackLossArguments),
    /// The time to list 60,000 matches
    Listing,
    /// The time until clients that start at once have registered
    FleetStart { client_count: usize },
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    match Measurement::parse() {
        Measurement::Claims(arguments) => rack_loss::measure_rack_loss(arguments).await,
        Measurement::Listing => {
            let etcd = LocalEtcd::start_cluster(LocalEtcdOptions::default()).await?;
            let directory = tempfile::tempdir()?;
            measure_listing("etcd", &etcd.get_config()).await?;
            Ok(measure_listing("built-in", &start_builtin(directory.path())).await?)
        }
        Measurement::FleetStart { client_count } => measure_fleet_start(client_count).await,
    }
}

fn start_builtin(directory: &Path) -> ArbiterConfig {
    let (socket_path, database_path) = (directory.join("socket"), directory.join("database"));
    let config = ArbiterConfig::Builtin { socket_path: socket_path.clone() };
    tokio::spawn(async move { serve_builtin(&socket_path, &database_path).await });
    config
}

fn create_identity() -> HostIdentity {
    HostIdentity {
        agent: AgentId(fastrand::u64(..)),
        name: format!("host{}", fastrand::u32(..400)),
        rack: format!("rack{}", fastrand::u32(..20)),
        zone: None,
        peer_address: ([192, 0, 2, 1], 7400).into(),
        player_address: ([192, 0, 2, 1], 7401).into(),
    }
}

fn create_record(index: usize, epoch: Epoch) -> MatchRecord {
    let create_member =
        || Member { replica: ReplicaId(fastrand::u64(..)), host: create_identity() };
    let descriptor = MatchDescriptor {
        id: MatchId(fastrand::u64(..)),
        name: format!("match{index:05}"),
        ports: vec![Port { transport: Transport::Udp, number: 9000 }],
        labels: BTreeMap::new(),
        request_hash: format!("{:032x}", fastrand::u128(..)),
        memory_request_bytes: 64 << 20,
        is_recorded: false,
        is_pinned: false,
        created_at: WallTime::default(),
        arbiter_shard: 0,
        copy_count: None,
        start_revision: Default::default(),
        destinations: Vec::new(),
    };
    MatchRecord {
        descriptor,
        epoch,
        primary: create_member(),
        backup: create_member(),
        cause: ReconfigurationCause::PrimaryLost,
        drift_count: 0,
        preemption_count: 0,
        end: None,
        further_followers: vec![create_member(), create_member()],
        undecided_count: 0,
        is_unverified: false,
        offered_revision: Default::default(),
    }
}

/// Reads the record of a match and stores its next epoch, which must win.
async fn claim_next_epoch(arbiter: &Arbiter, index: usize) {
    let name = format!("match{index:05}");
    let current = retry_call(|| arbiter.get_record::<MatchRecord>(&name)).await;
    let (epoch, revision) =
        current.map_or((Epoch(0), Revision(0)), |current| (current.value.epoch, current.revision));
    let record = create_record(index, epoch.get_next());
    let stored = retry_call(|| arbiter.compare_and_swap(&name, revision, &record)).await;
    assert_eq!(stored.map(|stored| stored.value), Some(record));
}

async fn retry_call<T, F: Future<Output = Result<T, ArbiterError>>>(call: impl Fn() -> F) -> T {
    loop {
        match call().await {
            Err(ArbiterError::Unavailable(_)) => _ = TIMEOUT_COUNT.fetch_add(1, Ordering::Relaxed),
            result => return result.expect("the arbiter accepts the call"),
        }
    }
}

/// Returns the time for `claim_count` claims, of which `concurrency` are in progress at a time.
async fn run_claims(clients: &[Arbiter], claim_count: usize, concurrency: usize) -> Duration {
    let started_at = Instant::now();
    let mut tasks = JoinSet::new();
    for first_index in 0..concurrency {
        let arbiter = clients[first_index % clients.len()].clone();
        tasks.spawn(async move {
            for index in (first_index..claim_count).step_by(concurrency) {
                claim_next_epoch(&arbiter, index).await;
            }
        });
    }
    tasks.join_all().await;
    started_at.elapsed()
}

/// Returns a client with a witness, as that of an agent has.
async fn connect_agent(config: &ArbiterConfig, index: usize) -> Result<Arbiter, ArbiterError> {
    let identity = ClientIdentity { host_name: Some(format!("host-{index}")), fleet_id: 1 };
    Arbiter::connect_with_identity(config, Some(identity)).await
}

async fn connect_clients(
    config: &ArbiterConfig,
    count: usize,
) -> Result<Vec<Arbiter>, ArbiterError> {
    let mut clients = Vec::new();
    for index in 0..count {
        clients.push(connect_agent(config, index).await?);
    }
    Ok(clients)
}

async fn measure_listing(backend: &str, config: &ArbiterConfig) -> Result<(), ArbiterError> {
    let clients = connect_clients(config, 4).await?;
    run_claims(&clients, LISTED_RECORD_COUNT, 1000).await;
    let mut durations = Vec::new();
    for _ in 0..TRIAL_COUNT {
        let started_at = Instant::now();
        let list = clients[0].list_records::<MatchRecord>(ListOptions::default()).await?;
        durations.push(started_at.elapsed());
        assert_eq!(list.records.len(), LISTED_RECORD_COUNT);
        assert!(list.records.iter().all(|(name, record)| *name == record.value.descriptor.name));
    }
    print_summary(&format!("{backend}, listing {LISTED_RECORD_COUNT} records"), durations);
    Ok(())
}

fn create_host_record(index: usize) -> HostRecord {
    HostRecord {
        identity: HostIdentity { name: format!("host{index}"), ..create_identity() },
        api_address: ([192, 0, 2, 1], 7402).into(),
        compatibility_class: format!("peer1-{:032x}", 0),
        replica_capacity: 400,
        memory_capacity_bytes: 64 << 30,
        is_cordoned: false,
        is_draining: false,
        fault: None,
        retention_seconds: 0,
    }
}

/// Does the arbiter calls of an agent that starts.
async fn join_fleet(arbiter: Arbiter, index: usize) {
    let record = create_host_record(index);
    let name = &record.identity.name;
    let liveness = HostLiveness { agent: record.identity.agent, load: HostLoad::default() };
    retry_call(|| arbiter.put_expiring_record(name, &liveness, Duration::from_secs(10))).await;
    retry_call(|| arbiter.put_record(name, &record)).await;
    let hosts = retry_call(|| arbiter.list_records::<HostRecord>(ListOptions::default())).await;
    assert!(hosts.records.iter().any(|(_, stored)| stored.value == record));
    retry_call(|| arbiter.list_records::<HostLiveness>(ListOptions::default())).await;
}

/// All clients connect over TLS and register at once, and then each claims 16 matches at once.
async fn measure_fleet_start(client_count: usize) -> Result<(), Box<dyn std::error::Error>> {
    let options = LocalEtcdOptions { use_tls: true, ..LocalEtcdOptions::default() };
    let etcd = LocalEtcd::start_cluster(options).await?;
    let started_at = Instant::now();
    let clients = connect_clients(&etcd.get_config(), client_count).await?;
    let _monitors: JoinSet<_> = clients.iter().cloned().map(Arbiter::monitor_shards).collect();
    let joins: JoinSet<_> = clients
        .iter()
        .cloned()
        .zip(0..)
        .map(|(arbiter, index)| join_fleet(arbiter, index))
        .collect();
    let result = tokio::time::timeout(PHASE_TIMEOUT, joins.join_all()).await;
    print_phase("registration", result.ok().map(|_| started_at.elapsed()));
    println!("{} requests", clients.iter().map(Arbiter::count_etcd_requests).sum::<u64>());
    let claim_count = client_count * 16;
    for _ in 0..3 {
        let claims = run_claims(&clients, claim_count, claim_count);
        let duration = tokio::time::timeout(PHASE_TIMEOUT, claims).await.ok();
        print_phase(&format!("{claim_count} claims"), duration);
        duration.ok_or("etcd has collapsed")?;
    }
    Ok(())
}

fn print_phase(label: &str, duration: Option<Duration>) {
    let result = duration.map_or("not finished".into(), |duration| format!("{duration:.1?}"));
    println!("{label}: {result}, {} timeouts", TIMEOUT_COUNT.swap(0, Ordering::Relaxed));
}

fn print_summary(label: &str, mut durations: Vec<Duration>) {
    durations.sort();
    let [minimum, median, maximum] =
        [0, durations.len() / 2, durations.len() - 1].map(|index| durations[index]);
    println!("{label}: median {median:.1?} ({minimum:.1?} to {maximum:.1?})");
}
