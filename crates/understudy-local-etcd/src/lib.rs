//! A temporary etcd cluster on this machine, for tests and fault injection.

mod certificates;

use std::fs::{File, Permissions};
use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions};
use tempfile::TempDir;
use tokio::net::TcpSocket;
use tokio::time::{Instant, sleep, timeout};
use understudy_arbiter::etcd::{Member, create_members};
use understudy_arbiter::{ArbiterConfig, DEFAULT_KEY_PREFIX, TlsFiles};

/// The settings that docs/arbiter.md recommends.
const RECOMMENDED_FLAGS: [&str; 6] = [
    "--heartbeat-interval=10",
    "--election-timeout=100",
    "--pre-vote=true",
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=5m",
    "--quota-backend-bytes=8589934592",
];

/// The directory that holds the data directories of all members.
const DATA_DIRECTORY_NAME: &str = "data";

const LEADER_TIMEOUT: Duration = Duration::from_secs(30);
const PROBE_TIMEOUT: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The shape of a [`LocalEtcd`]. The default is three members on loopback without TLS.
#[derive(Debug, Clone)]
pub struct LocalEtcdOptions {
    /// The number of members.
    pub member_count: usize,
    /// Whether clients must use mutual TLS.
    pub use_tls: bool,
    /// The address for clients, such as that of a bridge to network namespaces. The default is a
    /// random loopback address, so that concurrent clusters do not compete for ports.
    pub client_ip: Option<IpAddr>,
}

impl Default for LocalEtcdOptions {
    fn default() -> Self {
        Self { member_count: 3, use_tls: false, client_ip: None }
    }
}

/// Processes of the `etcd` on `PATH`. Dropping it kills them and removes their data.
///
/// Methods that take a member `index` panic if it is not below the member count.
pub struct LocalEtcd {
    members: Vec<LocalMember>,
    tls: Option<TlsFiles>,
    /// Sockets that are bound but do not listen. etcd can use their ports, and no `bind` to port 0 can.
    _port_reservations: Vec<TcpSocket>,
    directory: TempDir,
}

struct LocalMember {
    client_url: String,
    peer_url: String,
    command: Command,
    log_path: PathBuf,
    /// `None` while the member is killed.
    process: Option<Child>,
}

impl LocalEtcd {
    /// Starts the members, and returns once all of them serve and one is the leader.
    pub async fn start_cluster(options: LocalEtcdOptions) -> io::Result<Self> {
        let directory = tempfile::Builder::new()
            .prefix("understudy-etcd-")
            .permissions(Permissions::from_mode(0o700))
            .tempdir()?;
        let peer_ip = IpAddr::V4(Ipv4Addr::from(fastrand::u32(0x7f01_0000..0x7fff_0000)));
        let client_ip = options.client_ip.unwrap_or(peer_ip);
        let tls = options
            .use_tls
            .then(|| certificates::write_tls_files(directory.path(), client_ip))
            .transpose()?;

        let mut port_reservations = Vec::new();
        let mut reserve_urls = |scheme: &str, ip: IpAddr| {
            let reserve_url = |_| {
                let socket = if ip.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
                socket.set_reuseaddr(true)?;
                socket.bind((ip, 0).into())?;
                let url = format!("{scheme}://{}", socket.local_addr()?);
                port_reservations.push(socket);
                Ok(url)
            };
            (0..options.member_count).map(reserve_url).collect::<io::Result<Vec<_>>>()
        };
        let peer_urls = reserve_urls("http", peer_ip)?;
        let client_urls = reserve_urls(if options.use_tls { "https" } else { "http" }, client_ip)?;

        let peers = peer_urls.iter().enumerate().map(|(index, url)| format!("member{index}={url}"));
        let initial_cluster = peers.collect::<Vec<_>>().join(",");
        let mut members = Vec::new();
        for (index, (client_url, peer_url)) in client_urls.into_iter().zip(peer_urls).enumerate() {
            let name = format!("member{index}");
            let mut command = Command::new("etcd");
            command
                .args(RECOMMENDED_FLAGS)
                .args(["--name", &name, "--initial-cluster", &initial_cluster])
                .args(["--listen-peer-urls", &peer_url])
                .args(["--initial-advertise-peer-urls", &peer_url])
                .args(["--listen-client-urls", &client_url])
                .args(["--advertise-client-urls", &client_url])
                .arg("--data-dir")
                .arg(directory.path().join(DATA_DIRECTORY_NAME).join(&name));
            if let Some(files) = &tls {
                command.arg("--client-cert-auth");
                command.arg("--trusted-ca-file").arg(&files.ca_path);
                command.arg("--cert-file").arg(&files.certificate_path);
                command.arg("--key-file").arg(&files.key_path);
            }
            let log_path = directory.path().join(format!("{name}.log"));
            command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(File::create(&log_path)?);
            members.push(LocalMember { client_url, peer_url, command, log_path, process: None });
        }

        let mut etcd = Self { members, tls, _port_reservations: port_reservations, directory };
        for index in 0..options.member_count {
            etcd.restart_member(index)?;
        }
        etcd.wait_for_leader(options.member_count).await?;
        Ok(etcd)
    }

    /// Returns the URL at which the other members reach the member `index`.
    pub fn get_peer_url(&self, index: usize) -> String {
        self.members[index].peer_url.clone()
    }

    /// Raises the alarm `NOSPACE`, as an exhausted quota does.
    pub fn raise_space_alarm(&self) -> io::Result<()> {
        let body = r#"{"action":"ACTIVATE","memberID":1,"alarm":"NOSPACE"}"#;
        self.post_request("/v3/maintenance/alarm", body)
    }

    /// Stores `value` under `key`, with no key prefix.
    pub fn put_key(&self, key: &str, value: &str) -> io::Result<()> {
        let [key, value] = [key, value].map(|text| BASE64_STANDARD.encode(text));
        self.post_request("/v3/kv/put", &format!(r#"{{"key":"{key}","value":"{value}"}}"#))
    }

    /// Posts `body` to the JSON API of the first member.
    fn post_request(&self, path: &str, body: &str) -> io::Result<()> {
        let mut command = Command::new("curl");
        command.args([
            "--silent",
            "--show-error",
            "--fail-with-body",
            "--noproxy",
            "*",
            "--data-raw",
            body,
        ]);
        if let Some(files) = &self.tls {
            command.arg("--cacert").arg(&files.ca_path).arg("--cert").arg(&files.certificate_path);
            command.arg("--key").arg(&files.key_path);
        }
        run_tool(command.arg(format!("{}{path}", self.members[0].client_url)))
    }

    /// Returns the configuration of a client of all members.
    pub fn get_config(&self) -> ArbiterConfig {
        ArbiterConfig::Etcd {
            endpoints: self.get_endpoints(),
            key_prefix: DEFAULT_KEY_PREFIX.to_owned(),
            tls: self.tls.clone(),
        }
    }

    /// Returns the client URL of each member, by index.
    pub fn get_endpoints(&self) -> Vec<String> {
        self.members.iter().map(|member| member.client_url.clone()).collect()
    }

    /// Waits until a running member is the leader, and returns its index.
    pub async fn find_leader(&self) -> io::Result<usize> {
        Ok(self.wait_for_leader(1).await?.1)
    }

    /// Waits until a running member is the leader, and returns its term, which counts the elections.
    pub async fn find_term(&self) -> io::Result<u64> {
        Ok(self.wait_for_leader(1).await?.0)
    }

    /// Sends SIGSTOP to a member, and returns once it has stopped. Its connections stay open.
    pub fn stop_member(&self, index: usize) -> io::Result<()> {
        let process_id = self.signal_member(index, Signal::STOP)?;
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        rustix::process::waitid(WaitId::Pid(process_id), options)?;
        Ok(())
    }

    /// Sends SIGCONT to a member.
    pub fn continue_member(&self, index: usize) -> io::Result<()> {
        self.signal_member(index, Signal::CONT).map(drop)
    }

    /// Sends SIGKILL to a member and waits for its exit, unless it was already killed.
    pub fn kill_member(&mut self, index: usize) -> io::Result<()> {
        if let Some(mut process) = self.members[index].process.take() {
            process.kill()?;
            process.wait()?;
        }
        Ok(())
    }

    /// Kills a member and starts it with the same data and ports. It does not wait until it serves.
    pub fn restart_member(&mut self, index: usize) -> io::Result<()> {
        self.kill_member(index)?;
        let member = &mut self.members[index];
        member.process = Some(member.command.spawn().map_err(|error| {
            io::Error::new(error.kind(), format!("cannot run etcd from PATH: {error}"))
        })?);
        Ok(())
    }

    /// Passes `flags` to each member from its next start on.
    pub fn add_flags(&mut self, flags: &[&str]) {
        for member in &mut self.members {
            member.command.args(flags);
        }
    }

    /// Restarts all members, and copies their data to the existing directory `backup` meanwhile.
    pub async fn back_up_data(&mut self, backup: &Path) -> io::Result<()> {
        self.restart_cluster(|data_directory| copy_directory(data_directory, backup)).await
    }

    /// Restarts all members with the data in `backup`, or with none.
    pub async fn replace_data(&mut self, backup: Option<&Path>) -> io::Result<()> {
        self.restart_cluster(|data_directory| {
            std::fs::remove_dir_all(data_directory)?;
            backup.map_or(Ok(()), |backup| copy_directory(backup, data_directory))
        })
        .await
    }

    /// Calls `change_data` while no member runs, and returns once all serve again.
    async fn restart_cluster(
        &mut self,
        change_data: impl FnOnce(&Path) -> io::Result<()>,
    ) -> io::Result<()> {
        let member_count = self.members.len();
        (0..member_count).try_for_each(|index| self.kill_member(index))?;
        change_data(&self.directory.path().join(DATA_DIRECTORY_NAME))?;
        (0..member_count).try_for_each(|index| self.restart_member(index))?;
        self.wait_for_leader(member_count).await.map(drop)
    }

    fn signal_member(&self, index: usize, signal: Signal) -> io::Result<Pid> {
        let process = self.members[index].process.as_ref();
        let process_id = process
            .map(Pid::from_child)
            .ok_or_else(|| io::Error::other(format!("etcd member {index} is not running")))?;
        rustix::process::kill_process(process_id, signal)?;
        Ok(process_id)
    }

    /// Returns the term and index of the leader, once at least `min_serving_count` members answer.
    async fn wait_for_leader(&self, min_serving_count: usize) -> io::Result<(u64, usize)> {
        let members = create_members(&self.get_endpoints(), self.tls.as_ref()).await;
        let members = members.map_err(io::Error::other)?;
        let deadline = Instant::now() + LEADER_TIMEOUT;
        while Instant::now() < deadline {
            if let Some(leader) = probe_leader(&members, min_serving_count).await {
                return Ok(leader);
            }
            sleep(POLL_INTERVAL).await;
        }
        let last_lines = self.members.iter().map(|member| {
            let log = std::fs::read_to_string(&member.log_path).unwrap_or_default();
            format!("{}: {}", member.client_url, log.lines().last().unwrap_or("empty log"))
        });
        let last_lines = last_lines.collect::<Vec<_>>().join("; ");
        let message = format!("etcd has no leader after {LEADER_TIMEOUT:?} ({last_lines})");
        Err(io::Error::new(io::ErrorKind::TimedOut, message))
    }
}

fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    run_tool(
        Command::new("cp")
            .args(["--archive", "--sparse=always", "--no-target-directory"])
            .args([source, destination]),
    )
}

fn run_tool(command: &mut Command) -> io::Result<()> {
    let output = command.output()?;
    if output.status.success() {
        Ok(())
    } else {
        Err(io::Error::other(format!("{command:?} failed: {output:?}")))
    }
}

async fn probe_leader(members: &[Member], min_serving_count: usize) -> Option<(u64, usize)> {
    let mut leader_terms = Vec::new();
    for (index, member) in members.iter().enumerate() {
        if let Ok(Ok(leader_term)) = timeout(PROBE_TIMEOUT, member.probe_leader_term()).await {
            leader_terms.push((leader_term, index));
        }
    }
    // A deposed leader may not know of its successor yet, so the highest term decides.
    let &(leader_term, index) = leader_terms.iter().max()?;
    (leader_terms.len() >= min_serving_count).then_some((leader_term?, index))
}

impl Drop for LocalEtcd {
    fn drop(&mut self) {
        for index in 0..self.members.len() {
            if let Err(error) = self.kill_member(index) {
                tracing::warn!(%error, index, "cannot kill an etcd member");
            }
        }
    }
}
