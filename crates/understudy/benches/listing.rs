//! Measures `understudy match list` of a large fleet: the time, and the bytes and CPU of each hop.
//! One agent reads generated records from three etcd members over TLS. The hosts and the matches of
//! those records do not run.
//!
//! `cargo bench -p understudy --bench listing -- [--link-rate MIB_PER_SECOND] [--busy-cores]`
//!
//! It runs in a network namespace of its own, so it needs root or `unshare --map-root-user`.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use futures_util::{StreamExt, TryStreamExt, stream};
use procfs::process::{Process, all_processes};
use rustix::thread::{UnshareFlags, unshare_unsafe};
use serde::{Deserialize, Serialize};
use understudy_arbiter::{Arbiter, ArbiterError};
use understudy_bench::testbed::cpu_load::CpuLoad;
use understudy_launcher::{LocalCluster, LocalClusterOptions};
use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};
use understudy_operator::api::{MatchInfo, MatchState};
use understudy_operator::{AgentConfig, count_cores};
use understudy_protocol::ids::{AgentId, Epoch, MatchId, ReplicaId};
use understudy_protocol::program::{Port, Transport};
use understudy_protocol::records::{
    HostIdentity, HostLiveness, HostLoad, HostRecord, MatchDescriptor, MatchRecord, MatchStatus,
    Member, ReconfigurationCause, ReconfigurationReport, StoredRecord,
};

const ETCD_IP: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 0, 2));
const HOST_COUNT: usize = 400;
const RACK_COUNT: usize = 20;
const CONCURRENT_WRITE_COUNT: usize = 512;
const AGENT_START_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Parser)]
struct Arguments {
    /// The rate from etcd to the agent, and from the agent to the command, in MiB/s
    #[arg(long, default_values_t = [45, 100, 4000])]
    link_rate: Vec<u64>,
    /// The number of matches. A third of them have had a failover
    #[arg(long, default_value_t = 60_000)]
    match_count: usize,
    /// The number of listings for each rate and output format, with and without a failed rack
    #[arg(long, default_value_t = 3)]
    run_count: usize,
    /// The `understudy` command to measure
    #[arg(long, default_value = env!("CARGO_BIN_EXE_understudy"))]
    executable: PathBuf,
    /// Store the records with field names, as earlier releases do
    #[arg(long = "named-fields")]
    has_named_fields: bool,
    /// Run one spinning thread for each core during the listings
    #[arg(long = "busy-cores")]
    has_busy_cores: bool,
    #[arg(long, hide = true)]
    bench: bool,
}

/// A record that is stored with its field names.
#[derive(Serialize, Deserialize)]
struct NamedFields<T>(T);

impl<T: StoredRecord> StoredRecord for NamedFields<T> {
    const KEY_PREFIX: &'static str = T::KEY_PREFIX;
}

/// The stored records.
struct GeneratedFleet {
    arbiter: Arbiter,
    hosts: Vec<HostRecord>,
    /// The expected listing while all hosts are up.
    matches: Vec<MatchInfo>,
    failure_count: usize,
}

impl GeneratedFleet {
    /// Returns the hosts of another rack on each call, so that the agent has not probed them lately.
    fn select_failed_hosts(&mut self) -> Vec<HostRecord> {
        self.failure_count += 1;
        self.hosts
            .iter()
            .skip(self.failure_count % RACK_COUNT)
            .step_by(RACK_COUNT)
            .cloned()
            .collect()
    }

    /// Runs and checks one listing, and returns its seconds. Meanwhile `failed_hosts` have no liveness
    /// records and leave probes unanswered, and none of their matches is repaired.
    async fn time_listing(
        &self,
        command: &mut Command,
        is_json: bool,
        failed_hosts: &[HostRecord],
    ) -> Result<f64> {
        let mut silent_listeners = Vec::new();
        for host in failed_hosts {
            silent_listeners.push(TcpListener::bind(host.api_address)?);
            self.arbiter.delete_record::<HostLiveness>(&host.identity.name, None).await?;
        }
        let started_at = Instant::now();
        let output = command.output()?;
        let seconds = started_at.elapsed().as_secs_f64();
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let expected: Vec<_> =
            self.matches.iter().map(|it| remove_failed_hosts(it.clone(), failed_hosts)).collect();
        verify_output(&String::from_utf8(output.stdout)?, is_json, &expected)?;
        for host in failed_hosts {
            store_liveness(&self.arbiter, host).await?;
        }
        Ok(seconds)
    }
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    // SAFETY: the flags do not unshare the descriptor table.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }.context("cannot create a network namespace")?;
    run_tool("ip link set lo up")?;
    tokio::runtime::Runtime::new()?.block_on(run_benchmark(&arguments))
}

async fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let options = LocalEtcdOptions { use_tls: true, client_ip: Some(ETCD_IP), member_count: 3 };
    let etcd = LocalEtcd::start_cluster(options).await?;
    let arbiter = Arbiter::connect_client(&etcd.get_config()).await?;
    let hosts: Vec<_> = (0..HOST_COUNT).map(generate_host).collect();
    let mut matches: Vec<_> =
        (0..arguments.match_count).map(|index| generate_match(index, &hosts)).collect();
    store_fleet(&arbiter, &hosts, &matches, arguments.has_named_fields).await?;
    matches.sort_by(|a, b| a.0.descriptor.name.cmp(&b.0.descriptor.name));
    let matches: Vec<_> = matches.into_iter().map(summarize_match).collect();

    // A local cluster supplies the credentials and addresses, but cannot use etcd over TLS.
    let directory = tempfile::tempdir()?;
    let cluster = LocalCluster::new(&arguments.executable, directory.path())?;
    cluster.start_processes(&LocalClusterOptions::new(1)).await?;
    cluster.stop_processes()?;
    let config_path = cluster.get_host_directory("host-1").join("agent.toml");
    let config =
        AgentConfig { arbiter: etcd.get_config(), ..AgentConfig::load_file(&config_path)? };
    config.save_file(&config_path)?;
    let mut command = Command::new(&arguments.executable);
    let mut agent =
        command.args(["agent", "--config"]).arg(config_path).stderr(Stdio::null()).spawn()?;
    let result = async {
        let (client, started_at) = (cluster.create_client()?, Instant::now());
        while let Err(error) = client.list_hosts().await {
            ensure!(started_at.elapsed() < AGENT_START_TIMEOUT, "the agent is not ready: {error}");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        create_links(config.api_address)?;
        let _cpu_load =
            arguments.has_busy_cores.then(|| CpuLoad::start_threads(count_cores(), 100));
        let mut fleet = GeneratedFleet { arbiter, hosts, matches, failure_count: 0 };
        measure_listings(arguments, &cluster.get_admin_config_path(), &mut fleet).await?;
        let peak_kibibytes = Process::new(agent.id() as i32)?.status()?.vmhwm.unwrap_or_default();
        println!("peak memory of the agent: {} MiB", peak_kibibytes >> 10);
        Ok(())
    }
    .await;
    agent.kill()?;
    agent.wait()?;
    result
}

fn run_tool(command_line: &str) -> Result<Vec<u8>> {
    let words: Vec<_> = command_line.split(' ').collect();
    let output = Command::new(words[0]).args(&words[1..]).output()?;
    ensure!(output.status.success(), "{command_line}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(output.stdout)
}

/// Puts the responses of etcd into the traffic class 1:1, and those of the agent into 1:2.
fn create_links(api_address: SocketAddr) -> Result<()> {
    run_tool("tc qdisc add dev lo root handle 1: htb")?;
    let filter = "tc filter add dev lo parent 1: protocol ip u32 match ip src";
    run_tool(&format!("{filter} {ETCD_IP} flowid 1:1"))?;
    run_tool(&format!("{filter} {} flowid 1:2", api_address.ip())).map(drop)
}

fn set_link_rate(mebibytes_per_second: u64) -> Result<()> {
    let rate = mebibytes_per_second << 20;
    ["1:1", "1:2"].iter().try_for_each(|class| {
        let command = "tc class replace dev lo parent 1: classid";
        run_tool(&format!("{command} {class} htb rate {rate}bps burst 140k cburst 140k")).map(drop)
    })
}

/// Returns the megabytes of the two links, and the CPU seconds of etcd, the agent and the commands.
fn read_counters() -> Result<[f64; 5]> {
    let mut counters = [0.0; 5];
    for (counter, class) in counters.iter_mut().zip(["1:1", "1:2"]) {
        let text =
            String::from_utf8(run_tool(&format!("tc -s class show dev lo classid {class}"))?)?;
        let bytes = text.split_whitespace().skip_while(|word| *word != "Sent").nth(1);
        *counter = bytes.context("tc printed no byte count")?.parse::<f64>()? / 1e6;
    }
    let convert_ticks = |tick_count: u64| tick_count as f64 / procfs::ticks_per_second() as f64;
    let parent = Process::myself()?.stat()?;
    let processes = all_processes()?.filter_map(|process| process.ok()?.stat().ok());
    for child in processes.filter(|process| process.ppid == parent.pid) {
        counters[if child.comm == "etcd" { 2 } else { 3 }] +=
            convert_ticks(child.utime + child.stime);
    }
    counters[4] = convert_ticks((parent.cutime + parent.cstime) as u64);
    Ok(counters)
}

async fn measure_listings(
    arguments: &Arguments,
    config_path: &Path,
    fleet: &mut GeneratedFleet,
) -> Result<()> {
    for &link_rate in &arguments.link_rate {
        set_link_rate(link_rate)?;
        for (has_failed_rack, is_json) in
            [(false, true), (false, false), (true, true), (true, false)]
        {
            let mut command = Command::new(&arguments.executable);
            command.args(["match", "list", "--config"]).arg(config_path);
            command.args(is_json.then_some("--json"));
            let (before, mut durations) = (read_counters()?, Vec::new());
            for _ in 0..arguments.run_count {
                let failed_hosts =
                    if has_failed_rack { fleet.select_failed_hosts() } else { Vec::new() };
                durations.push(fleet.time_listing(&mut command, is_json, &failed_hosts).await?);
            }
            let after = read_counters()?;
            let [etcd_size, api_size, etcd_cpu, agent_cpu, command_cpu] =
                std::array::from_fn(|index| {
                    (after[index] - before[index]) / arguments.run_count as f64
                });
            println!(
                "{link_rate} MiB/s, {}{}: {durations:.2?} s; MB from etcd {etcd_size:.1}, from the \
                 agent {api_size:.1}; CPU s of etcd {etcd_cpu:.2}, agent {agent_cpu:.2}, command \
                 {command_cpu:.2}",
                if is_json { "JSON" } else { "table" },
                if has_failed_rack { ", failed rack" } else { "" },
            );
        }
    }
    Ok(())
}

fn verify_output(output: &str, is_json: bool, expected: &[MatchInfo]) -> Result<()> {
    let is_equal = if is_json {
        serde_json::from_str::<Vec<MatchInfo>>(output)? == expected
    } else {
        let rows = output.lines().skip(1).map(|line| {
            let mut cells = line.split_whitespace();
            (cells.next(), cells.nth(4))
        });
        rows.eq(expected
            .iter()
            .map(|it| (Some(it.name.as_str()), it.spare.as_deref().or(Some("-")))))
    };
    ensure!(is_equal, "the listing differs from the stored matches");
    Ok(())
}

async fn store_record<T: StoredRecord>(arbiter: &Arbiter, name: &str, record: &T) -> Result<()> {
    // The load of the writes can cause an election.
    match arbiter.put_record(name, record).await {
        Err(ArbiterError::Unavailable(_)) => Ok(arbiter.put_record(name, record).await?),
        result => Ok(result?),
    }
}

async fn store_liveness(arbiter: &Arbiter, host: &HostRecord) -> Result<()> {
    let liveness = HostLiveness { agent: host.identity.agent, load: HostLoad::default() };
    store_record(arbiter, &host.identity.name, &liveness).await
}

async fn store_fleet(
    arbiter: &Arbiter,
    hosts: &[HostRecord],
    matches: &[(MatchRecord, MatchStatus)],
    has_named_fields: bool,
) -> Result<()> {
    for host in hosts {
        store_record(arbiter, &host.identity.name, host).await?;
        store_liveness(arbiter, host).await?;
    }
    let writes = stream::iter(matches).map(async |(record, status)| {
        let name = &record.descriptor.name;
        if !has_named_fields {
            store_record(arbiter, name, record).await?;
            return store_record(arbiter, name, status).await;
        }
        store_record(arbiter, name, &NamedFields(record.clone())).await?;
        store_record(arbiter, name, &NamedFields(status.clone())).await
    });
    writes.buffer_unordered(CONCURRENT_WRITE_COUNT).try_collect().await
}

/// Returns a host whose compatibility class keeps the agent from choosing it as a partner.
fn generate_host(index: usize) -> HostRecord {
    let create_address =
        |port| SocketAddr::from(([127, 0, 1 + (index >> 8) as u8, index as u8], port));
    HostRecord {
        identity: HostIdentity {
            agent: AgentId(fastrand::u64(..)),
            name: format!("game-{index}"),
            rack: format!("rack-{}", index % RACK_COUNT),
            zone: None,
            peer_address: create_address(7401),
            player_address: create_address(7402),
        },
        api_address: create_address(7400),
        compatibility_class: "generated".into(),
        replica_capacity: 400,
        memory_capacity_bytes: 16 << 30,
        is_cordoned: false,
        is_draining: false,
        fault: None,
        retention_seconds: 0,
    }
}

fn generate_match(index: usize, hosts: &[HostRecord]) -> (MatchRecord, MatchStatus) {
    let host_indexes = fastrand::choose_multiple(0..hosts.len(), 4);
    let mut members: Vec<_> = (host_indexes.into_iter())
        .map(|index| Member {
            replica: ReplicaId(fastrand::u64(..)),
            host: hosts[index].identity.clone(),
        })
        .collect();
    fastrand::shuffle(&mut members);
    let [primary, backup, spare, second_spare]: [Member; 4] = members.try_into().unwrap();
    let age = Duration::from_secs(3600).mul_f64(fastrand::f64());
    let descriptor = MatchDescriptor {
        id: MatchId(fastrand::u64(..)),
        name: format!("match-{index}"),
        ports: vec![Port { transport: Transport::Udp, number: 27960 }],
        labels: Default::default(),
        request_hash: format!("{:032x}", fastrand::u128(..)),
        memory_request_bytes: 64 << 20,
        is_recorded: false,
        is_pinned: false,
        created_at: (SystemTime::now() - age).into(),
        arbiter_shard: 0,
        copy_count: None,
        start_revision: Default::default(),
        destinations: Vec::new(),
    };
    let causes = [ReconfigurationCause::Start, ReconfigurationCause::PrimaryLost];
    let causes = &causes[..if fastrand::u8(..3) == 0 { 2 } else { 1 }];
    let create_report = |(&cause, epoch)| ReconfigurationReport {
        epoch: Epoch(epoch),
        cause,
        primary_host: primary.host.name.clone(),
        backup_host: backup.host.name.clone(),
        completed_at: descriptor.created_at,
        detected_microseconds: fastrand::u64(100_000..200_000),
        seeded_microseconds: fastrand::u64(200_000..300_000),
        claimed_microseconds: fastrand::u64(300_000..400_000),
        resumed_microseconds: fastrand::u64(400_000..500_000),
        freeze_microseconds: fastrand::u64(400_000..500_000),
        seeded_bytes: fastrand::u64(..4 << 20),
        drift_step: None,
        replaced_host: (epoch > 1).then(|| spare.host.name.clone()),
    };
    let epoch = Epoch(causes.len() as u64);
    let status = MatchStatus {
        id: descriptor.id,
        epoch,
        spare_host: None,
        memory_drift_step: None,
        unsupported_features: Vec::new(),
        history: causes.iter().zip(1..).map(create_report).collect(),
        has_listened: false,
        connection_failures: Vec::new(),
        unreachable_ports: Vec::new(),
        overload: None,
        second_spare_host: None,
    };
    let cause = causes[causes.len() - 1];
    let record = MatchRecord {
        descriptor,
        epoch,
        primary,
        backup,
        cause,
        drift_count: 0,
        preemption_count: 0,
        end: None,
        further_followers: vec![spare, second_spare],
        undecided_count: 0,
        is_unverified: false,
        offered_revision: Default::default(),
    };
    (record, status)
}

/// Returns the summary that is expected while `failed_hosts` are down.
fn remove_failed_hosts(mut summary: MatchInfo, failed_hosts: &[HostRecord]) -> MatchInfo {
    let is_failed = |name: &String| failed_hosts.iter().any(|host| host.identity.name == *name);
    summary.primary.take_if(|name| is_failed(name));
    summary.members.retain(|name| !is_failed(name));
    summary.state = match (&summary.primary, summary.members.len()) {
        (Some(_), 3..) => MatchState::Protected,
        (None, ..2) => MatchState::Lost,
        _ => MatchState::Recovering,
    };
    summary.members.retain(|_| summary.state != MatchState::Lost);
    let mut followers = summary.members.iter().skip(summary.primary.iter().count()).cloned();
    (summary.backup, summary.spare) = (followers.next(), followers.next());
    summary
}

fn summarize_match((record, _): (MatchRecord, MatchStatus)) -> MatchInfo {
    let members: Vec<_> = record.list_members().map(|member| member.host.name.clone()).collect();
    MatchInfo {
        pool: None,
        phase: None,
        allocated_at: None,
        annotations: Default::default(),
        name: record.descriptor.name.clone(),
        state: MatchState::Protected,
        epoch: record.epoch.0,
        primary: members.first().cloned(),
        backup: members.get(1).cloned(),
        spare: members.get(2).cloned(),
        members,
        copy_count: 4,
        undecided_count: 0,
        has_unsaved_results: false,
        has_unverified_files: false,
        drift_count: 0,
        preemption_count: 0,
        id: record.descriptor.id.to_string(),
        ports: record.descriptor.ports,
        labels: record.descriptor.labels,
        created_at: record.descriptor.created_at.into(),
        ended_at: None,
        exit_status: None,
    }
}
