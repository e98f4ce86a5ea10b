//! A cluster whose agents all run on this machine.
//!
//! ```text
//! admin.toml                 how to reach the cluster
//! cluster.toml               names, racks, zones, ports and processes
//! authority/                 the secrets of the cluster
//! arbiter/                   pid, arbiter.log, socket and database of the built-in arbiter
//! hosts/NAME/                pid, agent.log, agent.toml, credentials/ and state/
//! gateways/NAME/             pid, gateway.log, gateway.toml and credentials/
//! ```

mod gateways;
mod manifest;
mod process;
mod startup;

use std::fs::{self, File, TryLockError};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::{self, Path, PathBuf};
use std::time::{Duration, Instant};

pub use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use understudy_operator::config::HostLimits;
use understudy_operator::files::create_directory;
use understudy_operator::{AdminConfig, ApiClient, SetupError};

pub use self::gateways::LocalGateway;
use self::gateways::{GATEWAY_NAME_PREFIX, GATEWAYS_DIRECTORY};
use self::manifest::{Manifest, validate_options};
use self::process::{ProcessState, find_group_member};
use self::startup::Startup;

const MANIFEST_FILE: &str = "cluster.toml";
/// The key of the built-in arbiter among the processes, and the name of its directory.
const ARBITER_NAME: &str = "arbiter";
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const EXIT_TIMEOUT: Duration = Duration::from_secs(30);

/// The shape of a local cluster. For an existing cluster, absent values keep what it has.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct LocalClusterOptions {
    /// The number of hosts. They are named `host-1`, `host-2` and so on.
    pub host_count: usize,
    /// The number of racks, which hosts join in rotation. The default is one rack for each host.
    pub rack_count: Option<usize>,
    /// The number of zones, which racks join in rotation. By default no zone is declared.
    pub zone_count: Option<usize>,
    /// The least number of gateways. They are named `gateway-1`, `gateway-2` and so on.
    pub gateway_count: usize,
    /// The `http` URLs of the members of an etcd cluster. Empty selects the built-in arbiter.
    pub etcd_endpoints: Vec<String>,
    /// The limits of each host. They apply to agents that start from now on.
    pub limits: HostLimits,
    /// The `system_paths` of agents that start from now on.
    pub system_paths: Option<Vec<PathBuf>>,
    /// Whether the processes that start from now on are killed when the calling process exits.
    pub is_attached: bool,
    /// The network namespace of each host, or empty for that of the caller. Every start of a
    /// cluster must give the same ones.
    pub namespaces: Vec<HostNamespace>,
}

/// The network namespace in which the agent of one host runs.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HostNamespace {
    /// A file that refers to the namespace.
    pub path: PathBuf,
    /// The address of the host, which the caller and the other hosts can reach.
    pub ip: IpAddr,
}

impl LocalClusterOptions {
    /// Returns the defaults for `host_count` hosts.
    pub fn new(host_count: usize) -> Self {
        Self { host_count, ..Self::default() }
    }
}

/// A host of a local cluster. Its addresses stay the same across restarts.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocalHost {
    /// The name of the host.
    pub name: String,
    /// The rack of the host.
    pub rack: String,
    /// The zone of the rack.
    pub zone: Option<String>,
    /// The TCP address of the operator API.
    pub api_address: SocketAddr,
    /// The UDP and TCP address for other agents.
    pub peer_address: SocketAddr,
    /// The UDP address for players.
    pub player_address: SocketAddr,
}

/// The state directory of a local cluster. The processes outlive this value.
#[derive(Debug, Clone)]
pub struct LocalCluster {
    executable: PathBuf,
    state_directory: PathBuf,
}

impl LocalCluster {
    /// Refers to the cluster in `state_directory`, which need not exist yet. `executable` is the
    /// path of the `understudy` command.
    pub fn new(
        executable: impl AsRef<Path>,
        state_directory: impl AsRef<Path>,
    ) -> Result<Self, SetupError> {
        let resolve = |path| path::absolute(path).map_err(SetupError::describe_io("find", path));
        Ok(Self {
            executable: resolve(executable.as_ref())?,
            state_directory: resolve(state_directory.as_ref())?,
        })
    }

    /// Creates the cluster if necessary, starts the arbiter, agents and gateways that are dead, and
    /// returns once all that are not stopped are ready. Returns the names of the started hosts.
    ///
    /// On failure, a new cluster is ended and deleted. An existing one keeps all its processes.
    pub async fn start_processes(
        &self,
        options: &LocalClusterOptions,
    ) -> Result<Vec<String>, SetupError> {
        validate_options(options).map_err(SetupError::InvalidOption)?;
        create_directory(&self.state_directory)?;
        let _lock = self.lock_directory().await?;
        Startup::prepare_startup(self, options)?.run_to_completion().await
    }

    /// Kills the process groups of the agents, the gateways and the arbiter, and waits for their exit.
    /// Running matches are lost. The files remain.
    pub fn stop_processes(&self) -> Result<(), SetupError> {
        let manifest = self.load_manifest()?;
        self.kill_processes(&manifest, &manifest.processes.keys().cloned().collect::<Vec<_>>())
    }

    /// Sends `signal` to the agent of `host_name` and to its match processes, if the agent exists.
    pub fn signal_host(&self, host_name: &str, signal: Signal) -> Result<(), SetupError> {
        let manifest = self.load_manifest()?;
        let process = manifest.processes.get(host_name).ok_or_else(|| {
            SetupError::InvalidOption(format!("the cluster has no process named {host_name}"))
        })?;
        process.signal_group(signal)
    }

    /// Kills the agent of `host_name` and its match processes, and waits for their exit.
    pub fn kill_host(&self, host_name: &str) -> Result<(), SetupError> {
        self.kill_processes(&self.load_manifest()?, &[host_name.to_owned()])
    }

    /// Returns the pid of the agent of `host_name`, which is also its process group, unless the
    /// agent is dead.
    pub fn get_agent_pid(&self, host_name: &str) -> Result<Option<i32>, SetupError> {
        let process = self.load_manifest()?.processes.remove(host_name);
        Ok(process.filter(|process| process.get_state() != ProcessState::Dead).map(|it| it.pid))
    }

    /// Returns all hosts, in the order of their numbers.
    pub fn list_hosts(&self) -> Result<Vec<LocalHost>, SetupError> {
        Ok(self.load_manifest()?.hosts)
    }

    /// Returns all gateways, in the order of their numbers.
    pub fn list_gateways(&self) -> Result<Vec<LocalGateway>, SetupError> {
        Ok(self.load_manifest()?.gateways)
    }

    /// Returns the directory of `host_name`. It may be deleted while the agent is dead.
    pub fn get_host_directory(&self, host_name: &str) -> PathBuf {
        self.state_directory.join("hosts").join(host_name)
    }

    /// Returns the path of the file that `UNDERSTUDY_CONFIG` should name.
    pub fn get_admin_config_path(&self) -> PathBuf {
        self.state_directory.join("admin.toml")
    }

    /// Returns a client of the cluster.
    pub fn create_client(&self) -> Result<ApiClient, SetupError> {
        let path = self.get_admin_config_path();
        ApiClient::new(&AdminConfig::load_file(&path)?)
            .map_err(|error| SetupError::reject_file(&path, error))
    }

    fn get_manifest_path(&self) -> PathBuf {
        self.state_directory.join(MANIFEST_FILE)
    }

    fn get_process_directory(&self, name: &str) -> PathBuf {
        match name {
            ARBITER_NAME => self.state_directory.join(ARBITER_NAME),
            _ if name.starts_with(GATEWAY_NAME_PREFIX) => {
                self.state_directory.join(GATEWAYS_DIRECTORY).join(name)
            }
            _ => self.get_host_directory(name),
        }
    }

    fn load_manifest(&self) -> Result<Manifest, SetupError> {
        let path = self.get_manifest_path();
        if !path.exists() {
            let directory = self.state_directory.display();
            return Err(SetupError::InvalidOption(format!("{directory} holds no local cluster")));
        }
        Manifest::load_file(&path)
    }

    /// Excludes concurrent starts of this cluster until the returned file is closed.
    async fn lock_directory(&self) -> Result<File, SetupError> {
        let describe_error = SetupError::describe_io("lock", &self.state_directory);
        let acquire_lock = async {
            let directory = File::open(&self.state_directory)?;
            // A blocking call could not be cancelled.
            loop {
                match directory.try_lock() {
                    Err(TryLockError::WouldBlock) => tokio::time::sleep(POLL_INTERVAL).await,
                    result => return result.map(|()| directory).map_err(io::Error::from),
                }
            }
        };
        acquire_lock.await.map_err(describe_error)
    }

    fn kill_processes(&self, manifest: &Manifest, names: &[String]) -> Result<(), SetupError> {
        let processes = || manifest.processes.iter().filter(|(name, _)| names.contains(name));
        let live_processes = processes().filter(|(_, it)| it.get_state() != ProcessState::Dead);
        let process_groups: Vec<_> = live_processes.map(|(_, process)| process.pid).collect();
        processes().try_for_each(|(_, process)| process.signal_group(Signal::KILL))?;
        let deadline = Instant::now() + EXIT_TIMEOUT;
        while let Some(pid) = find_group_member(&process_groups) {
            if Instant::now() > deadline {
                let message = format!("pid {pid} still exists {EXIT_TIMEOUT:?} after SIGKILL");
                return Err(SetupError::Process(message));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        for name in names {
            // The directory may have been deleted.
            fs::remove_file(self.get_process_directory(name).join("pid")).ok();
        }
        Ok(())
    }
}
