//! The configuration file of a gateway.

use std::net::{IpAddr, SocketAddr};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use understudy_protocol::arbiter_config::ArbiterConfig;

use crate::SetupError;
use crate::api::validate_name;
use crate::config::{
    count_cores, get_advertised_address, get_wildcard_address, list_arbiter_paths, resolve_paths,
    validate_arbiter,
};
use crate::files::{PUBLIC_MODE, read_toml, write_toml};

/// The default TCP port at which a gateway accepts the invitations of agents.
pub const DEFAULT_GATEWAY_PORT: u16 = 7403;
/// The default TCP port of the metrics of a gateway.
pub const DEFAULT_GATEWAY_METRICS_PORT: u16 = 7404;

/// The name of the configuration file in a generated directory.
pub const GATEWAY_CONFIG_FILE: &str = "gateway.toml";

/// The limits of a gateway.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GatewayLimits {
    /// The number of threads. The default is one for each core.
    pub thread_count: Option<NonZeroUsize>,
    /// The largest number of matches. Each takes one ephemeral UDP port.
    pub match_capacity: NonZeroU32,
    /// The largest number of TCP connections and UDP flows.
    pub connection_capacity: NonZeroU32,
    /// The memory for data that backends have not taken yet.
    pub buffer_capacity: ByteSize,
    /// How long the drain that SIGTERM starts waits for TCP connections to end.
    #[serde(with = "humantime_serde")]
    pub drain_timeout: Duration,
}

impl Default for GatewayLimits {
    fn default() -> Self {
        Self {
            thread_count: None,
            match_capacity: const { NonZeroU32::new(10_000).unwrap() },
            connection_capacity: const { NonZeroU32::new(100_000).unwrap() },
            buffer_capacity: ByteSize::gib(1),
            drain_timeout: Duration::from_secs(30),
        }
    }
}

impl GatewayLimits {
    /// Returns `thread_count` or its default.
    pub fn get_thread_count(&self) -> usize {
        self.thread_count.map_or_else(count_cores, NonZeroUsize::get)
    }
}

/// The configuration of one gateway. Relative paths are relative to the directory of the file.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    /// The name of the gateway, unique in the cluster.
    pub name: String,
    /// The address at which agents reach the gateway, if `address` is unspecified.
    pub advertised_ip: Option<IpAddr>,
    /// The TCP address for agents.
    #[serde(default = "get_wildcard_address::<DEFAULT_GATEWAY_PORT>")]
    pub address: SocketAddr,
    /// The TCP address of the metrics, which are served over plain HTTP.
    #[serde(default = "get_wildcard_address::<DEFAULT_GATEWAY_METRICS_PORT>")]
    pub metrics_address: SocketAddr,
    /// The directory of the [`LinkCredentials`](crate::credentials::LinkCredentials).
    pub credentials_directory: PathBuf,
    /// The arbiter of the cluster, at which the gateway registers.
    pub arbiter: ArbiterConfig,
    /// The limits of the gateway.
    #[serde(default)]
    pub limits: GatewayLimits,
}

impl GatewayConfig {
    /// Reads and validates the file at `path`, and makes the paths in it absolute.
    pub fn load_file(path: impl AsRef<Path>) -> Result<Self, SetupError> {
        let path = path.as_ref();
        let mut config: Self = read_toml(path)?;
        config.validate_values().map_err(|reason| SetupError::reject_file(path, reason))?;
        let mut paths = list_arbiter_paths(&mut config.arbiter);
        paths.push(&mut config.credentials_directory);
        resolve_paths(path, paths)?;
        Ok(config)
    }

    /// Writes the file at `path`.
    pub fn save_file(&self, path: &Path) -> Result<(), SetupError> {
        write_toml(path, self, PUBLIC_MODE)
    }

    /// Returns the address at which agents reach a socket that is bound to `bound_address`.
    pub fn get_advertised_address(&self, bound_address: SocketAddr) -> SocketAddr {
        get_advertised_address(self.advertised_ip, bound_address)
    }

    /// Checks the values, and returns the reason for the first that is not acceptable.
    pub fn validate_values(&self) -> Result<(), String> {
        validate_name("gateway name", &self.name)?;
        let (address, buffer_capacity) = (self.address, self.limits.buffer_capacity);
        if self.get_advertised_address(address).ip().is_unspecified() {
            return Err(format!(
                "address is {address}, so advertised_ip must be the address of this host"
            ));
        }
        if buffer_capacity < ByteSize::mib(1) {
            return Err(format!(
                "buffer_capacity is {buffer_capacity}; expected at least 1 MiB, as in \"1 GiB\""
            ));
        }
        validate_arbiter(&self.arbiter)
    }
}
