//! A temporary cluster on this machine, and the means to fail its parts.

pub mod child;
mod copies;
pub mod cpu_load;
pub mod disk;
pub mod network;
pub mod traffic;
pub mod usage;

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal};
use rustix::thread::CpuSet;
use tempfile::TempDir;
use understudy_launcher::{LocalCluster, LocalClusterOptions, LocalHost};
use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};
use understudy_operator::ApiClient;
use understudy_operator::api::HostState;

pub use self::copies::list_member_hosts;
use self::disk::Disk;
use self::network::{Isolation, Network, ROUTER_IP};
use self::usage::{Footprint, list_group_members, measure_footprint};
use crate::wait::wait_until;

/// Longer than the target for restaging after a rack failure.
pub const SETTLE_TIMEOUT: Duration = Duration::from_secs(150);

/// An agent opens its warm links and starts its idle processes just after it is ready.
const WARM_UP_TIME: Duration = Duration::from_secs(1);

/// The executables that a benchmark runs.
#[derive(Debug, Clone)]
pub struct Executables {
    /// The `understudy` command.
    pub understudy: PathBuf,
    /// The reference game.
    pub arena: PathBuf,
}

impl Executables {
    /// Returns the running command and the `understudy-arena` that is installed beside it.
    pub fn find_installed() -> Result<Self> {
        let understudy = std::env::current_exe().context("find the running executable")?;
        let arena = understudy.with_file_name("understudy-arena");
        ensure!(
            arena.is_file(),
            "{} is missing; it is installed together with understudy",
            arena.display()
        );
        Ok(Self { understudy, arena })
    }

    /// Returns the same game with the `understudy` command of another build, at `path`.
    pub fn replace_command(&self, path: &Path) -> Result<Self> {
        let understudy = path.canonicalize().with_context(|| format!("find {}", path.display()))?;
        Ok(Self { understudy, ..self.clone() })
    }
}

/// The store that decides the members of each match.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum ArbiterKind {
    /// The built-in SQLite arbiter.
    #[default]
    Builtin,
    /// Three members of the `etcd` on PATH.
    Etcd,
}

/// The shape of a testbed.
#[derive(Debug, Clone, Default)]
pub struct TestbedOptions {
    /// The hosts, racks and limits.
    pub cluster: LocalClusterOptions,
    /// The arbiter.
    pub arbiter: ArbiterKind,
    /// If present, each host gets its own network namespace and a small disk.
    pub isolation: Option<Isolation>,
    /// The rate of the link of each host in each direction, in Mbit/s. It needs `isolation`.
    pub link_rate: Option<NonZeroU32>,
    /// Where the logs of the agents are copied at the end.
    pub log_directory: Option<PathBuf>,
}

/// What a host finds on its disk when it comes back.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DiskContent {
    /// Nothing.
    Empty,
    /// What the disk held when the host first died in this way.
    Old,
}

/// A running cluster. Dropping it kills its processes and removes its files.
///
/// Hosts are identified by their index in [`Testbed::list_hosts`].
pub struct Testbed {
    executables: Executables,
    options: TestbedOptions,
    cluster: LocalCluster,
    client: ApiClient,
    hosts: Vec<LocalHost>,
    /// The agent of each host, or `None` while the host is meant to be down.
    agent_ids: Vec<Option<Pid>>,
    etcd: Option<LocalEtcd>,
    network: Option<Network>,
    disks: Vec<Disk>,
    directory: TempDir,
}

impl Testbed {
    /// Starts the arbiter and the agents, and returns once all are ready.
    pub async fn start_cluster(
        executables: &Executables,
        mut options: TestbedOptions,
    ) -> Result<Self> {
        let create_network = |isolation| {
            Network::create_network(isolation, options.cluster.host_count, options.link_rate)
        };
        let network = options.isolation.map(create_network).transpose()?;
        let etcd = match options.arbiter {
            ArbiterKind::Builtin => None,
            ArbiterKind::Etcd => {
                let client_ip = network.as_ref().map(|_| ROUTER_IP.into());
                Some(
                    LocalEtcd::start_cluster(LocalEtcdOptions {
                        client_ip,
                        ..LocalEtcdOptions::default()
                    })
                    .await?,
                )
            }
        };
        options.cluster.etcd_endpoints = etcd.iter().flat_map(LocalEtcd::get_endpoints).collect();
        options.cluster.namespaces = network.iter().flat_map(Network::list_namespaces).collect();
        options.cluster.is_attached = true;

        let directory = TempDir::with_prefix("understudy-bench-")?;
        let cluster = LocalCluster::new(&executables.understudy, directory.path())?;
        cluster.start_processes(&options.cluster).await?;
        let hosts = cluster.list_hosts()?;
        let mut testbed = Self {
            executables: executables.clone(),
            client: cluster.create_client()?,
            agent_ids: vec![None; hosts.len()],
            disks: hosts
                .iter()
                .map(|host| Disk::new(cluster.get_host_directory(&host.name).join("state")))
                .collect(),
            options,
            cluster,
            hosts,
            etcd,
            network,
            directory,
        };
        if let Some(isolation) = testbed.options.isolation {
            for (host, disk) in testbed.hosts.iter().zip(&mut testbed.disks) {
                testbed.cluster.kill_host(&host.name)?;
                disk.mount_small_disk(isolation)?;
            }
        }
        testbed.restart_hosts().await?;
        Ok(testbed)
    }

    /// Returns the executables.
    pub fn get_executables(&self) -> &Executables {
        &self.executables
    }

    /// Returns a client of the operator API.
    pub fn get_client(&self) -> &ApiClient {
        &self.client
    }

    /// Returns the path of the file that `UNDERSTUDY_CONFIG` should name.
    pub fn get_admin_config_path(&self) -> PathBuf {
        self.cluster.get_admin_config_path()
    }

    /// Returns a directory that is removed with the testbed.
    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    /// Returns all hosts, also those that are down.
    pub fn list_hosts(&self) -> &[LocalHost] {
        &self.hosts
    }

    /// Returns the index of the host `name`.
    pub fn find_host(&self, name: Option<&str>) -> Result<usize> {
        let index = self.hosts.iter().position(|host| Some(host.name.as_str()) == name);
        index.with_context(|| format!("the cluster has no host {name:?}"))
    }

    /// Returns the hosts in the rack of `host_index`.
    pub fn list_rack(&self, host_index: usize) -> Vec<usize> {
        (0..self.hosts.len())
            .filter(|&index| self.hosts[index].rack == self.hosts[host_index].rack)
            .collect()
    }

    /// Returns the etcd cluster.
    pub fn get_etcd(&mut self) -> Result<&mut LocalEtcd> {
        self.etcd.as_mut().context("this fault needs --arbiter etcd")
    }

    /// Stops all members of etcd.
    pub fn stop_etcd(&mut self) -> Result<()> {
        let etcd = self.get_etcd()?;
        Ok((0..etcd.get_endpoints().len()).try_for_each(|index| etcd.stop_member(index))?)
    }

    /// Continues them, and waits until they have a leader.
    pub async fn continue_etcd(&mut self) -> Result<()> {
        let etcd = self.get_etcd()?;
        (0..etcd.get_endpoints().len()).try_for_each(|index| etcd.continue_member(index))?;
        etcd.find_leader().await?;
        Ok(())
    }

    /// Moves all threads of a host that is up to one core for good, and returns that core.
    pub fn confine_host(&self, host_index: usize) -> Result<CpuSet> {
        let agent_id = self.get_agent_id(host_index)?.as_raw_pid();
        cpu_load::confine_processes(list_group_members(&[agent_id])?.into_iter().chain([agent_id]))
    }

    /// Returns the private network.
    pub fn get_network(&self) -> Result<&Network> {
        self.network.as_ref().context("this fault needs a private network")
    }

    /// Returns the disk of a host.
    pub fn get_disk(&self, host_index: usize) -> &Disk {
        &self.disks[host_index]
    }

    /// Returns the agent of a host that is up. It leads the process group of the host.
    pub fn get_agent_id(&self, host_index: usize) -> Result<Pid> {
        self.agent_ids[host_index]
            .with_context(|| format!("{} is down", self.hosts[host_index].name))
    }

    /// Sends `signal` to all processes of a host that is up.
    pub fn signal_host(&self, host_index: usize, signal: Signal) -> Result<()> {
        rustix::process::kill_process_group(self.get_agent_id(host_index)?, signal)
            .with_context(|| format!("signal {}", self.hosts[host_index].name))
    }

    /// Notes that a host is meant to be down, so that the cluster must settle without it.
    pub fn mark_host_down(&mut self, host_index: usize) {
        self.agent_ids[host_index] = None;
    }

    /// Stops all processes of a host. Their sockets stay open, so nothing announces the failure.
    pub fn stop_host(&mut self, host_index: usize) -> Result<()> {
        self.signal_host(host_index, Signal::STOP)?;
        self.mark_host_down(host_index);
        Ok(())
    }

    /// Kills all processes of a host, and prepares its disk for [`Testbed::restart_hosts`].
    pub fn kill_host(&mut self, host_index: usize, content: DiskContent) -> Result<()> {
        self.mark_host_down(host_index);
        self.cluster.kill_host(&self.hosts[host_index].name)?;
        match content {
            DiskContent::Empty => self.disks[host_index].erase_content(),
            DiskContent::Old => self.disks[host_index].restore_old_content(),
        }
    }

    /// Sets the number of shards of the agents that start from now on.
    pub fn set_shard_count(&mut self, shard_count: Option<NonZeroUsize>) {
        self.options.cluster.limits.shard_count = shard_count;
    }

    /// Continues stopped hosts, starts killed ones, and waits until all are up.
    pub async fn restart_hosts(&mut self) -> Result<()> {
        self.check_agents()?;
        for host in &self.hosts {
            self.cluster.signal_host(&host.name, Signal::CONT)?;
        }
        self.cluster.start_processes(&self.options.cluster).await?;
        for (host, agent_id) in self.hosts.iter().zip(&mut self.agent_ids) {
            *agent_id = self.cluster.get_agent_pid(&host.name)?.and_then(Pid::from_raw);
        }
        let check_hosts = async || match self
            .client
            .list_hosts()
            .await?
            .iter()
            .find(|host| host.state == HostState::Down)
        {
            Some(host) => bail!("{} is listed as down", host.name),
            None => Ok(()),
        };
        wait_until(check_hosts, SETTLE_TIMEOUT).await
    }

    /// Fails if an agent has exited although its host is meant to be up.
    pub fn check_agents(&self) -> Result<()> {
        for host in self.list_live_hosts() {
            let is_running = self.cluster.get_agent_pid(&host.name)?.is_some();
            ensure!(
                is_running,
                "the agent of {} exited; its log ends with:\n{}",
                host.name,
                self.read_log_tail(host)
            );
        }
        Ok(())
    }

    /// Returns the agents of the hosts that are up, and their match processes.
    pub fn list_processes(&self) -> Result<[Vec<i32>; 2]> {
        let agent_ids: Vec<i32> =
            self.agent_ids.iter().flatten().map(|id| id.as_raw_pid()).collect();
        let member_ids = list_group_members(&agent_ids)?;
        Ok([agent_ids, member_ids])
    }

    /// Returns the match processes that are spares, on the hosts that are up.
    pub async fn list_spare_processes(&self) -> Result<Vec<i32>> {
        let mut process_ids = Vec::new();
        for host in self.list_live_hosts() {
            let replicas = self.client.list_replicas(&host.name).await?;
            let spares = replicas.iter().filter(|replica| replica.role == "spare");
            process_ids.extend(spares.filter_map(|spare| spare.process_id).map(u32::cast_signed));
        }
        Ok(process_ids)
    }

    /// Returns the footprint of the agents and that of their match processes.
    pub fn measure_footprints(&self) -> Result<[Footprint; 2]> {
        let [agent_ids, member_ids] = self.list_processes()?;
        Ok([measure_footprint(&agent_ids)?, measure_footprint(&member_ids)?])
    }

    /// Returns the footprints of a cluster that has just started and has no match.
    pub async fn measure_idle_footprints(&self) -> Result<[Footprint; 2]> {
        tokio::time::sleep(WARM_UP_TIME).await;
        self.measure_footprints()
    }

    fn list_live_hosts(&self) -> impl Iterator<Item = &LocalHost> {
        self.hosts
            .iter()
            .zip(&self.agent_ids)
            .filter_map(|(host, agent_id)| agent_id.and(Some(host)))
    }

    fn get_log_path(&self, host: &LocalHost) -> PathBuf {
        self.cluster.get_host_directory(&host.name).join("agent.log")
    }

    fn read_log_tail(&self, host: &LocalHost) -> String {
        let log = std::fs::read(self.get_log_path(host)).unwrap_or_default();
        String::from_utf8_lossy(&log[log.len().saturating_sub(2000)..]).into_owned()
    }

    fn save_logs(&self, directory: &Path) -> Result<()> {
        std::fs::create_dir_all(directory)?;
        for host in &self.hosts {
            std::fs::copy(self.get_log_path(host), directory.join(format!("{}.log", host.name)))?;
        }
        Ok(())
    }
}

impl Drop for Testbed {
    fn drop(&mut self) {
        if let Err(error) = self.cluster.stop_processes() {
            eprintln!("cannot stop the cluster: {error}");
        }
        if let Some(directory) = &self.options.log_directory
            && let Err(error) = self.save_logs(directory)
        {
            eprintln!("cannot copy the logs to {}: {error}", directory.display());
        }
    }
}
