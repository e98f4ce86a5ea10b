//! One run of `cluster up`.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use hyper::Method;
use tokio::time::{sleep, timeout};
use understudy_operator::client::transport::{ApiRequest, Transport};
use understudy_operator::files::{PUBLIC_MODE, create_directory, write_file};
use understudy_operator::gateway::GATEWAY_CONFIG_FILE;
use understudy_operator::{AdminConfig, AgentConfig, SetupError};
use understudy_protocol::arbiter_config::ArbiterConfig;

use super::gateways::{GATEWAY_NAME_PREFIX, GATEWAYS_DIRECTORY, LocalGateway};
use super::manifest::Manifest;
use super::process::{ProcessIdentity, ProcessState, describe_failure};
use super::{
    ARBITER_NAME, LocalCluster, LocalClusterOptions, LocalHost, MANIFEST_FILE, POLL_INTERVAL,
};
use crate::authority::ClusterCredentials;

/// Everything that a cluster creates in its state directory.
const OWNED_ENTRIES: [&str; 6] =
    ["admin.toml", "authority", ARBITER_NAME, GATEWAYS_DIRECTORY, "hosts", MANIFEST_FILE];
const STARTUP_TIMEOUT: Duration = Duration::from_secs(90);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Startup<'a> {
    cluster: &'a LocalCluster,
    manifest: Manifest,
    options: &'a LocalClusterOptions,
    is_new_cluster: bool,
    started_names: Vec<String>,
}

impl<'a> Startup<'a> {
    pub(super) fn prepare_startup(
        cluster: &'a LocalCluster,
        options: &'a LocalClusterOptions,
    ) -> Result<Self, SetupError> {
        let is_new_cluster = !cluster.get_manifest_path().exists();
        let mut manifest = if is_new_cluster {
            let mut paths = OWNED_ENTRIES.iter().map(|name| cluster.state_directory.join(name));
            if let Some(path) = paths.find(|path| path.exists()) {
                return Err(SetupError::InvalidOption(format!(
                    "{} exists and is not part of a local cluster; choose another state directory",
                    path.display()
                )));
            }
            Manifest::new(options)
        } else {
            cluster.load_manifest()?
        };
        manifest.apply_options(options).map_err(SetupError::InvalidOption)?;
        manifest.save_file(&cluster.get_manifest_path())?;
        Ok(Self { cluster, manifest, options, is_new_cluster, started_names: Vec::new() })
    }

    pub(super) async fn run_to_completion(mut self) -> Result<Vec<String>, SetupError> {
        if let Err(error) = self.start_until_ready().await {
            self.roll_back()?;
            return Err(error);
        }
        self.started_names.retain(|name| self.manifest.hosts.iter().any(|host| host.name == *name));
        Ok(self.started_names)
    }

    async fn start_until_ready(&mut self) -> Result<(), SetupError> {
        let credentials = ClusterCredentials::open_files(&self.get_path("authority"))?;
        let admin_config = AdminConfig {
            endpoints: self.manifest.hosts.iter().map(|host| host.api_address).collect(),
            token: credentials.operator_token.clone(),
            ca_certificate: credentials.authority.certificate.clone(),
        };
        let admin_config_path = self.cluster.get_admin_config_path();
        // A failure deletes a new cluster, so nobody gets the means to start a match in it until the end.
        if !self.is_new_cluster {
            admin_config.save_file(&admin_config_path)?;
        }
        let transport = Transport::new(&admin_config.ca_certificate, &admin_config.token)
            .map_err(|error| SetupError::reject_file(&admin_config_path, error))?;

        // Only once all have registered can each be asked whether it knows all others.
        for path in ["/healthz", "/readyz?converged=true"] {
            let probe = ApiRequest::new(Method::GET, path);
            self.start_until_answered(&credentials, &transport, &probe).await?;
        }
        for gateway in &self.manifest.gateways.clone() {
            self.start_gateway_until_ready(gateway, &credentials).await?;
        }
        if self.is_new_cluster {
            admin_config.save_file(&admin_config_path)?;
        }
        Ok(())
    }

    async fn start_gateway_until_ready(
        &mut self,
        gateway: &LocalGateway,
        credentials: &ClusterCredentials,
    ) -> Result<(), SetupError> {
        let (name, deadline) = (&gateway.name, Instant::now() + STARTUP_TIMEOUT);
        loop {
            if self.needs_start(name)? {
                self.start_gateway(gateway, credentials)?;
            }
            if self.get_state(name) == ProcessState::Stopped
                || matches!(timeout(PROBE_TIMEOUT, gateway.wait_until_ready()).await, Ok(Ok(())))
            {
                return Ok(());
            }
            self.check_deadline(name, deadline)?;
            sleep(POLL_INTERVAL).await;
        }
    }

    fn check_deadline(&self, name: &str, deadline: Instant) -> Result<(), SetupError> {
        if Instant::now() <= deadline {
            return Ok(());
        }
        let event = format!("was not ready within {STARTUP_TIMEOUT:?}");
        Err(describe_failure(name, &event, &self.get_log_path(name)))
    }

    async fn start_until_answered(
        &mut self,
        credentials: &ClusterCredentials,
        transport: &Transport,
        probe: &ApiRequest,
    ) -> Result<(), SetupError> {
        // A process that was killed just before this run can still look alive, so every iteration
        // looks for dead processes again.
        let deadline = Instant::now() + STARTUP_TIMEOUT;
        let hosts = self.manifest.hosts[..self.options.host_count].to_vec();
        let mut pending_hosts: Vec<_> = hosts.iter().collect();
        loop {
            if self.manifest.etcd_endpoints.is_empty() && self.needs_start(ARBITER_NAME)? {
                self.start_arbiter()?;
            }
            for host in &pending_hosts {
                if self.needs_start(&host.name)? {
                    self.start_agent(host, credentials)?;
                }
            }
            let probes = pending_hosts.iter().map(|host| self.is_settled(host, transport, probe));
            let mut results = join_all(probes).await.into_iter();
            pending_hosts.retain(|_| results.next() == Some(false));
            let Some(host) = pending_hosts.first() else { return Ok(()) };
            self.check_deadline(&host.name, deadline)?;
            sleep(POLL_INTERVAL).await;
        }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.cluster.state_directory.join(name)
    }

    fn get_log_path(&self, name: &str) -> PathBuf {
        let file_name = match name {
            ARBITER_NAME => "arbiter.log",
            _ if name.starts_with(GATEWAY_NAME_PREFIX) => "gateway.log",
            _ => "agent.log",
        };
        self.cluster.get_process_directory(name).join(file_name)
    }

    fn get_state(&self, name: &str) -> ProcessState {
        self.manifest.processes.get(name).map_or(ProcessState::Dead, ProcessIdentity::get_state)
    }

    /// Returns whether `name` is dead. It is an error if this run started it.
    fn needs_start(&self, name: &str) -> Result<bool, SetupError> {
        let is_dead = self.get_state(name) == ProcessState::Dead;
        if is_dead && self.started_names.iter().any(|started_name| started_name == name) {
            return Err(describe_failure(
                name,
                "exited during its start",
                &self.get_log_path(name),
            ));
        }
        Ok(is_dead)
    }

    /// Returns whether the agent is ready, or has been stopped by a signal on purpose.
    async fn is_settled(
        &self,
        host: &LocalHost,
        transport: &Transport,
        probe: &ApiRequest,
    ) -> bool {
        if self.get_state(&host.name) == ProcessState::Stopped {
            return true;
        }
        let response = timeout(PROBE_TIMEOUT, transport.send_request(host.api_address, probe));
        matches!(response.await, Ok(Ok(_)))
    }

    fn start_arbiter(&mut self) -> Result<(), SetupError> {
        let directory = self.get_path(ARBITER_NAME);
        let mut command = Command::new(&self.cluster.executable);
        command.arg("arbiter").arg("--socket").arg(directory.join("socket"));
        command.arg("--database").arg(directory.join("arbiter.sqlite"));
        self.start_process(ARBITER_NAME, command)
    }

    fn create_arbiter_config(&self) -> ArbiterConfig {
        match &self.manifest.etcd_endpoints[..] {
            [] => ArbiterConfig::Builtin { socket_path: self.get_path("arbiter/socket") },
            endpoints => ArbiterConfig::Etcd {
                endpoints: endpoints.to_vec(),
                key_prefix: self.manifest.key_prefix.clone(),
                tls: None,
            },
        }
    }

    fn start_gateway(
        &mut self,
        gateway: &LocalGateway,
        credentials: &ClusterCredentials,
    ) -> Result<(), SetupError> {
        let config = gateway.create_config(self.create_arbiter_config());
        let directory = self.cluster.get_process_directory(&gateway.name);
        let credentials_directory = directory.join(&config.credentials_directory);
        credentials.issue_link_credentials(
            &credentials_directory,
            &gateway.name,
            gateway.address.ip(),
        )?;
        let config_path = directory.join(GATEWAY_CONFIG_FILE);
        config.save_file(&config_path)?;

        let mut command = Command::new(&self.cluster.executable);
        command.arg("gateway").arg("--config").arg(config_path);
        self.start_process(&gateway.name, command)
    }

    fn start_agent(
        &mut self,
        host: &LocalHost,
        credentials: &ClusterCredentials,
    ) -> Result<(), SetupError> {
        let config = AgentConfig {
            name: host.name.clone(),
            rack: host.rack.clone(),
            zone: host.zone.clone(),
            advertised_ip: None,
            public_ip: None,
            api_address: host.api_address,
            peer_address: host.peer_address,
            player_address: host.player_address,
            state_directory: "state".into(),
            credentials_directory: "credentials".into(),
            hidden_paths: OWNED_ENTRIES.iter().map(|name| self.get_path(name)).collect(),
            system_paths: self.options.system_paths.clone(),
            images: Default::default(),
            arbiter: self.create_arbiter_config(),
            limits: self.manifest.get_host_limits(),
        };
        let directory = self.cluster.get_host_directory(&host.name);
        let credentials_directory = directory.join(&config.credentials_directory);
        let ip = host.api_address.ip();
        credentials.issue_host_credentials(&credentials_directory, &host.name, ip)?;
        let config_path = directory.join("agent.toml");
        config.save_file(&config_path)?;

        let mut command = Command::new(&self.cluster.executable);
        command.arg("agent").arg("--config").arg(config_path);
        self.start_process(&host.name, command)
    }

    fn start_process(&mut self, name: &str, mut command: Command) -> Result<(), SetupError> {
        let directory = self.cluster.get_process_directory(name);
        create_directory(&directory)?;
        command.current_dir("/");
        let host_index = self.manifest.hosts.iter().position(|host| host.name == name);
        let namespace = host_index.and_then(|index| self.options.namespaces.get(index));
        let process = ProcessIdentity::spawn_process(
            command,
            &self.get_log_path(name),
            namespace.map(|namespace| namespace.path.as_path()),
            self.options.is_attached,
        )?;
        let pid = process.pid;
        self.manifest.processes.insert(name.to_owned(), process);
        self.started_names.push(name.to_owned());
        self.manifest.save_file(&self.cluster.get_manifest_path())?;
        write_file(&directory.join("pid"), &format!("{pid}\n"), PUBLIC_MODE)
    }

    /// An existing cluster keeps the started processes, since its matches may already depend on them.
    fn roll_back(&self) -> Result<(), SetupError> {
        if !self.is_new_cluster {
            return Ok(());
        }
        self.cluster.kill_processes(&self.manifest, &self.started_names)?;
        for path in OWNED_ENTRIES.iter().map(|name| self.get_path(name)).filter(|it| it.exists()) {
            let result =
                if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) };
            result.map_err(SetupError::describe_io("remove", &path))?;
        }
        Ok(())
    }
}
