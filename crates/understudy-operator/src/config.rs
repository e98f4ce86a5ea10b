//! The configuration files of agents and of operator tools.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::{NonZeroU32, NonZeroUsize};
use std::ops::RangeInclusive;
use std::path::{self, Path, PathBuf};
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use understudy_core::detector::DEFAULT_FAILURE_TIMEOUT;
use understudy_protocol::arbiter_config::ArbiterConfig;
use understudy_protocol::records::MILLICORES_PER_CORE;

use crate::api::validate_name;
use crate::files::{PUBLIC_MODE, SECRET_MODE, read_toml, write_toml};
use crate::image_config::serialize_exact_size;
use crate::{CpuCapacity, ImageSettings, SetupError};

/// The content cache keeps the files of the matches in this fraction of `memory_capacity`, beside the reservations.
const CONTENT_MEMORY_DIVISOR: u64 = 8;

/// The environment variable that names the [`AdminConfig`] file.
pub const CONFIG_VARIABLE: &str = "UNDERSTUDY_CONFIG";
/// The default TCP port of the operator API.
pub const DEFAULT_API_PORT: u16 = 7400;
/// The default UDP and TCP port for other agents.
pub const DEFAULT_PEER_PORT: u16 = 7401;
/// The default UDP port for players.
pub const DEFAULT_PLAYER_PORT: u16 = 7402;

const MAX_SHARD_COUNT: usize = 256;

/// The valid failure timeouts. Below this range, one late heartbeat is a failure.
const FAILURE_TIMEOUT_RANGE: RangeInclusive<Duration> =
    Duration::from_millis(40)..=Duration::from_secs(60);

/// How an operator tool reaches a cluster. The file is self-contained and secret.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AdminConfig {
    /// The API addresses of some agents. Any one of them suffices.
    pub endpoints: Vec<SocketAddr>,
    /// The bearer token of the operator API.
    pub token: String,
    /// The certificate authority of the cluster, in PEM form.
    pub ca_certificate: String,
}

impl fmt::Debug for AdminConfig {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("AdminConfig");
        fields.field("endpoints", &self.endpoints).finish_non_exhaustive()
    }
}

impl AdminConfig {
    /// Reads and validates the file at `path`.
    pub fn load_file(path: impl AsRef<Path>) -> Result<Self, SetupError> {
        let path = path.as_ref();
        let config: Self = read_toml(path)?;
        crate::ApiClient::new(&config).map_err(|error| SetupError::reject_file(path, error))?;
        Ok(config)
    }

    /// Writes the file at `path` with mode 0600.
    pub fn save_file(&self, path: &Path) -> Result<(), SetupError> {
        write_toml(path, self, SECRET_MODE)
    }
}

/// Checks that `url` is an `http` or `https` URL with a host and no path, and returns it parsed.
pub fn parse_etcd_endpoint(url: &str) -> Result<hyper::Uri, String> {
    let is_valid = |uri: &hyper::Uri| {
        matches!(uri.scheme_str(), Some("http" | "https"))
            && uri.host().is_some_and(|host| !host.is_empty())
            && uri.path() == "/"
    };
    url.parse().ok().filter(is_valid).ok_or_else(|| {
        format!("etcd endpoint {url:?} is not of the form https://HOST:PORT or http://HOST:PORT")
    })
}

/// The limits and timeouts of a host. An absent value selects the default.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostLimits {
    /// The number of event loop threads. The default is one for every four cores.
    pub shard_count: Option<NonZeroUsize>,
    /// The largest number of primaries and backups together. The default is 512.
    pub replica_capacity: Option<NonZeroU32>,
    /// The memory that replicas and spares may reserve. The default is eight ninths of the physical memory,
    /// since the files of the matches take up to a further eighth of this.
    #[serde(serialize_with = "serialize_exact_size")]
    pub memory_capacity: Option<ByteSize>,
    /// The cores that the matches may use. The default is all that the agent may run on.
    pub cpu_capacity: Option<CpuCapacity>,
    /// Whether the host holds second spares, and keeps them for its primaries. The default is true.
    pub second_spares: Option<bool>,
    /// The least silence after which a peer counts as failed. The default is 50 ms.
    #[serde(default, with = "humantime_serde")]
    pub failure_timeout: Option<Duration>,
    /// How long the record, output and files of an ended match are kept. The default is 1 hour.
    #[serde(default, with = "humantime_serde")]
    pub retention: Option<Duration>,
    /// How long the drain that SIGTERM starts may go on after the last replica has left. The default is 60 s.
    #[serde(default, with = "humantime_serde")]
    pub drain_timeout: Option<Duration>,
}

impl HostLimits {
    /// Returns these limits, with each absent value taken from `defaults`.
    #[must_use]
    pub fn merge_defaults(&self, defaults: &Self) -> Self {
        Self {
            shard_count: self.shard_count.or(defaults.shard_count),
            replica_capacity: self.replica_capacity.or(defaults.replica_capacity),
            memory_capacity: self.memory_capacity.or(defaults.memory_capacity),
            cpu_capacity: self.cpu_capacity.or(defaults.cpu_capacity),
            second_spares: self.second_spares.or(defaults.second_spares),
            failure_timeout: self.failure_timeout.or(defaults.failure_timeout),
            retention: self.retention.or(defaults.retention),
            drain_timeout: self.drain_timeout.or(defaults.drain_timeout),
        }
    }

    /// Returns `shard_count` or its default. Shards take about half of the CPU time of a full host.
    pub fn get_shard_count(&self) -> usize {
        self.shard_count.map_or_else(|| count_cores().div_ceil(2), NonZeroUsize::get)
    }

    /// Returns `replica_capacity` or its default.
    pub fn get_replica_capacity(&self) -> u32 {
        self.replica_capacity.map_or(512, NonZeroU32::get)
    }

    /// Returns `memory_capacity` or its default.
    pub fn get_memory_capacity_bytes(&self) -> u64 {
        self.memory_capacity.map_or_else(
            || get_physical_memory_bytes() / (CONTENT_MEMORY_DIVISOR + 1) * CONTENT_MEMORY_DIVISOR,
            |size| size.as_u64(),
        )
    }

    /// Returns `cpu_capacity`, up to its default.
    pub fn get_cpu_capacity_millicores(&self) -> u32 {
        let millicores = count_cores() as u32 * MILLICORES_PER_CORE;
        self.cpu_capacity.map_or(millicores, |capacity| capacity.get_millicores().min(millicores))
    }

    /// Returns `second_spares` or its default.
    pub fn allows_second_spares(&self) -> bool {
        self.second_spares.unwrap_or(true)
    }

    /// Returns `failure_timeout` or its default.
    pub fn get_failure_timeout(&self) -> Duration {
        self.failure_timeout.unwrap_or(DEFAULT_FAILURE_TIMEOUT)
    }

    /// Returns `retention` or its default.
    pub fn get_retention(&self) -> Duration {
        self.retention.unwrap_or(Duration::from_secs(3600))
    }

    /// Returns `drain_timeout` or its default.
    pub fn get_drain_timeout(&self) -> Duration {
        self.drain_timeout.unwrap_or(Duration::from_secs(60))
    }

    /// Checks the values, and returns the reason for the first that is not acceptable.
    pub fn validate_values(&self) -> Result<(), String> {
        if let Some(count) = self.shard_count.filter(|count| count.get() > MAX_SHARD_COUNT) {
            return Err(format!("shard_count is {count}; the maximum is {MAX_SHARD_COUNT}"));
        }
        if let Some(size) = self.memory_capacity.filter(|&size| size < ByteSize::mib(1)) {
            return Err(format!("memory_capacity is {size}; expected a unit, as in \"48 GiB\""));
        }
        let timeout = self.get_failure_timeout();
        if !FAILURE_TIMEOUT_RANGE.contains(&timeout) {
            return Err(format!(
                "failure_timeout is {timeout:?}; expected a value in {FAILURE_TIMEOUT_RANGE:?}"
            ));
        }
        Ok(())
    }
}

/// Returns the number of cores that this process may use.
pub fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

fn get_physical_memory_bytes() -> u64 {
    let information = rustix::system::sysinfo();
    information.totalram * u64::from(information.mem_unit)
}

/// The configuration of one agent. Relative paths are relative to the directory of the file.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AgentConfig {
    /// The name of the host, unique in the cluster.
    pub name: String,
    /// The failure domain of the host. The replicas of a match are placed in different racks.
    pub rack: String,
    /// The group of racks that can fail together, such as an availability zone. At most two replicas of
    /// a match are placed in one zone, where the hosts allow that.
    pub zone: Option<String>,
    /// The address at which others reach each socket that is bound to an unspecified address.
    pub advertised_ip: Option<IpAddr>,
    /// The address at which players reach `player_address`, if a 1:1 NAT translates it.
    pub public_ip: Option<IpAddr>,
    /// The TCP address of the operator API.
    #[serde(default = "get_wildcard_address::<DEFAULT_API_PORT>")]
    pub api_address: SocketAddr,
    /// The UDP and TCP address for other agents.
    #[serde(default = "get_wildcard_address::<DEFAULT_PEER_PORT>")]
    pub peer_address: SocketAddr,
    /// The UDP address for players.
    #[serde(default = "get_wildcard_address::<DEFAULT_PLAYER_PORT>")]
    pub player_address: SocketAddr,
    /// The directory for the content cache and for the output and files of matches.
    pub state_directory: PathBuf,
    /// The directory of the [`HostCredentials`](crate::credentials::HostCredentials).
    pub credentials_directory: PathBuf,
    /// Paths that no match can read, besides the state and the credentials of the agent.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hidden_paths: Vec<PathBuf>,
    /// The files and directories that every match may read, instead of the usual libraries and runtimes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub system_paths: Option<Vec<PathBuf>>,
    /// The arbiter of the cluster.
    pub arbiter: ArbiterConfig,
    /// The limits and timeouts of the host.
    #[serde(default)]
    pub limits: HostLimits,
    /// The sources and the disk space of container images.
    #[serde(default, skip_serializing_if = "ImageSettings::is_default")]
    pub images: ImageSettings,
}

pub(crate) fn get_wildcard_address<const PORT: u16>() -> SocketAddr {
    SocketAddr::new(Ipv4Addr::UNSPECIFIED.into(), PORT)
}

impl AgentConfig {
    /// Reads and validates the file at `path`, and makes the paths in it absolute.
    pub fn load_file(path: impl AsRef<Path>) -> Result<Self, SetupError> {
        let path = path.as_ref();
        let mut config: Self = read_toml(path)?;
        config.validate_values().map_err(|reason| SetupError::reject_file(path, reason))?;
        resolve_paths(path, config.list_paths())?;
        Ok(config)
    }

    /// Writes the file at `path`.
    pub fn save_file(&self, path: &Path) -> Result<(), SetupError> {
        write_toml(path, self, PUBLIC_MODE)
    }

    /// Returns the address at which others reach a socket that is bound to `bound_address`.
    pub fn get_advertised_address(&self, bound_address: SocketAddr) -> SocketAddr {
        get_advertised_address(self.advertised_ip, bound_address)
    }

    /// Returns the address at which players reach the socket that is bound to `bound_address`.
    pub fn get_public_address(&self, bound_address: SocketAddr) -> SocketAddr {
        match self.public_ip {
            Some(ip) => (ip, bound_address.port()).into(),
            None => self.get_advertised_address(bound_address),
        }
    }

    fn list_paths(&mut self) -> Vec<&mut PathBuf> {
        let mut paths = vec![&mut self.state_directory, &mut self.credentials_directory];
        paths.extend(&mut self.hidden_paths);
        paths.extend(self.system_paths.iter_mut().flatten());
        paths.extend(list_arbiter_paths(&mut self.arbiter));
        paths
    }

    /// Checks the values, and returns the reason for the first that is not acceptable.
    pub fn validate_values(&self) -> Result<(), String> {
        validate_name("host name", &self.name)?;
        validate_name("rack name", &self.rack)?;
        self.zone.iter().try_for_each(|zone| validate_name("zone name", zone))?;
        if let Some(ip) = self.public_ip.filter(|ip| ip.is_unspecified() || ip.is_multicast()) {
            return Err(format!(
                "public_ip is {ip}; expected the address at which players reach this host"
            ));
        }
        for (key, address) in [
            ("api_address", self.get_advertised_address(self.api_address)),
            ("peer_address", self.get_advertised_address(self.peer_address)),
            ("player_address", self.get_public_address(self.player_address)),
        ] {
            if address.ip().is_unspecified() {
                return Err(format!(
                    "{key} is {address}, so advertised_ip must be the address of this host"
                ));
            }
        }
        let peer_port = self.peer_address.port();
        if peer_port != 0 && self.peer_address == self.player_address {
            return Err(format!("peer_address and player_address both have UDP port {peer_port}"));
        }
        validate_arbiter(&self.arbiter)?;
        self.limits.validate_values()
    }
}

pub(crate) fn get_advertised_address(
    advertised_ip: Option<IpAddr>,
    bound_address: SocketAddr,
) -> SocketAddr {
    match advertised_ip {
        Some(ip) if bound_address.ip().is_unspecified() => (ip, bound_address.port()).into(),
        _ => bound_address,
    }
}

/// Returns whether a shell or systemd would expand a component of `path` that does not exist. Taken literally,
/// as `absolute_path`, it would hide or show nothing.
fn has_shell_syntax(path: &Path, absolute_path: &Path) -> bool {
    let missing_paths = absolute_path.ancestors().take_while(|it| it.symlink_metadata().is_err());
    let mut names = missing_paths.filter_map(Path::file_name);
    names.any(|name| {
        let text = name.to_string_lossy();
        text.contains(['$', '*', '?', '[', '{'])
            || text.starts_with(['~', '%']) && path.starts_with(name)
    })
}

/// Makes `paths`, which are relative to the directory of the file `config_path`, absolute.
pub(crate) fn resolve_paths(
    config_path: &Path,
    paths: Vec<&mut PathBuf>,
) -> Result<(), SetupError> {
    let absolute_path =
        path::absolute(config_path).map_err(SetupError::describe_io("find", config_path))?;
    let directory = absolute_path.parent().expect("a readable file has a parent");
    for path in paths {
        if path.as_os_str().is_empty() {
            let reason = "a path is \"\"; expected a file or a directory, such as \".\"";
            return Err(SetupError::reject_file(config_path, reason));
        }
        let absolute_path = directory.join(&*path);
        if has_shell_syntax(path, &absolute_path) {
            let reason = format!(
                "the path {path:?} does not exist, and `~`, variables and wildcards are not expanded; \
                 expected a literal path"
            );
            return Err(SetupError::reject_file(config_path, reason));
        }
        *path = absolute_path;
    }
    Ok(())
}

pub(crate) fn list_arbiter_paths(arbiter: &mut ArbiterConfig) -> Vec<&mut PathBuf> {
    match arbiter {
        ArbiterConfig::Builtin { socket_path } => vec![socket_path],
        ArbiterConfig::Etcd { tls: Some(tls), .. } => {
            vec![&mut tls.ca_path, &mut tls.certificate_path, &mut tls.key_path]
        }
        ArbiterConfig::Etcd { tls: None, .. } => Vec::new(),
    }
}

pub(crate) fn validate_arbiter(arbiter: &ArbiterConfig) -> Result<(), String> {
    if let ArbiterConfig::Etcd { endpoints, tls, .. } = arbiter {
        if endpoints.is_empty() {
            return Err("arbiter.endpoints is empty".into());
        }
        for endpoint in endpoints {
            let is_https = parse_etcd_endpoint(endpoint)?.scheme_str() == Some("https");
            if is_https != tls.is_some() {
                return Err(format!(
                    "etcd endpoint {endpoint} must use https if and only if \
                         arbiter.tls is present"
                ));
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_default_reservations_and_the_files_of_the_matches_fit_in_the_physical_memory() {
        let capacity_bytes = HostLimits::default().get_memory_capacity_bytes();
        let total_bytes = capacity_bytes + capacity_bytes / CONTENT_MEMORY_DIVISOR;
        let physical_bytes = get_physical_memory_bytes();
        assert!((physical_bytes - 4096..=physical_bytes).contains(&total_bytes), "{total_bytes}");
    }

    #[test]
    fn a_path_that_only_a_shell_would_find_is_rejected() {
        let directory = tempfile::tempdir().unwrap();
        let config_path = directory.path().join("agent.toml");
        let load_setting = |key: &str, path: &str| {
            let text = format!(
                "name = 'a'\nrack = 'a'\nadvertised_ip = '10.0.0.1'\nstate_directory = 'state'\n\
                 credentials_directory = 'keys'\n{key} = ['{path}']\n\
                 [arbiter]\nbackend = 'builtin'\nsocket_path = 'socket'\n"
            );
            std::fs::write(&config_path, text).unwrap();
            AgentConfig::load_file(&config_path)
        };
        for key in ["hidden_paths", "system_paths"] {
            for path in ["~/secret", "~", "~user/a", "$HOME/a", "/srv/*.key", "/{a,b}", "%h/a"] {
                let message = load_setting(key, path).unwrap_err().to_string();
                assert!(message.contains(path) && message.contains("not expanded"), "{message}");
            }
            load_setting(key, "/srv/absent~").unwrap();
        }
        for name in ["~", "arena [test]"] {
            std::fs::create_dir(directory.path().join(name)).unwrap();
            let config = load_setting("hidden_paths", &format!("{name}/absent")).unwrap();
            assert_eq!(config.hidden_paths, [directory.path().join(name).join("absent")]);
        }
    }
}
