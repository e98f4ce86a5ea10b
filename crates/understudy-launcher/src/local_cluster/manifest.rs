//! The stored description of a local cluster. It is outside the directories of the hosts, so a
//! host keeps its name, rack and ports when its directory is deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::Path;

use serde::{Deserialize, Serialize};
use understudy_operator::SetupError;
use understudy_operator::config::{HostLimits, count_cores, parse_etcd_endpoint};
use understudy_operator::files::{PUBLIC_MODE, read_toml, write_toml};

use super::gateways::{GATEWAY_NAME_PREFIX, LocalGateway, find_caller_ip};
use super::process::ProcessIdentity;
use super::{LocalClusterOptions, LocalHost};
use crate::authority::generate_secret;

const FORMAT_VERSION: u32 = 1;
const MAX_HOST_COUNT: usize = 1000;
const MAX_GATEWAY_COUNT: usize = 100;
/// Ports are chosen at or above this one, to stay clear of well-known services.
const FIRST_PORT: u16 = 10_000;
/// Room for 150 primaries and 150 backups, and for those of failed hosts, even in a cluster of two
/// or three hosts.
const REPLICA_CAPACITY: NonZeroU32 = NonZeroU32::new(1024).unwrap();
const MAX_DEFAULT_SHARD_COUNT: usize = 4;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Manifest {
    version: u32,
    pub(super) key_prefix: String,
    /// Empty for the built-in arbiter.
    pub(super) etcd_endpoints: Vec<String>,
    /// A random loopback address. With a shared one, clusters that start at the same time would
    /// choose the same ports, and a new cluster could take the ports of a dead agent.
    ip: Ipv4Addr,
    rack_count: Option<usize>,
    zone_count: Option<usize>,
    limits: HostLimits,
    pub(super) hosts: Vec<LocalHost>,
    #[serde(default)]
    pub(super) gateways: Vec<LocalGateway>,
    /// The latest process of each host and gateway, and of the built-in arbiter.
    pub(super) processes: BTreeMap<String, ProcessIdentity>,
}

impl Manifest {
    pub(super) fn new(options: &LocalClusterOptions) -> Self {
        Self {
            version: FORMAT_VERSION,
            key_prefix: format!("understudy-local-{}/", &generate_secret()[..16]),
            etcd_endpoints: options.etcd_endpoints.clone(),
            ip: Ipv4Addr::new(127, fastrand::u8(1..255), fastrand::u8(..), fastrand::u8(1..255)),
            rack_count: options.rack_count,
            zone_count: options.zone_count,
            limits: HostLimits::default(),
            hosts: Vec::new(),
            gateways: Vec::new(),
            processes: BTreeMap::new(),
        }
    }

    pub(super) fn load_file(path: &Path) -> Result<Self, SetupError> {
        let table: toml::Table = read_toml(path)?;
        let version = table.get("version").and_then(toml::Value::as_integer);
        if version != Some(FORMAT_VERSION.into()) {
            let reason = format!("expected a local cluster of format version {FORMAT_VERSION}");
            return Err(SetupError::reject_file(path, reason));
        }
        table.try_into().map_err(|error| SetupError::reject_file(path, error))
    }

    pub(super) fn save_file(&self, path: &Path) -> Result<(), SetupError> {
        write_toml(path, self, PUBLIC_MODE)
    }

    /// Adds the hosts and gateways that `options` asks for beyond the existing ones, and adopts its limits.
    pub(super) fn apply_options(&mut self, options: &LocalClusterOptions) -> Result<(), String> {
        let to_set = |urls: &[String]| urls.iter().cloned().collect::<BTreeSet<_>>();
        if !options.etcd_endpoints.is_empty()
            && to_set(&options.etcd_endpoints) != to_set(&self.etcd_endpoints)
        {
            return Err("the cluster in this state directory uses another arbiter".into());
        }
        let rack_count = self.rack_count.unwrap_or(options.host_count);
        if options.rack_count.is_some_and(|count| count != rack_count) {
            return Err(format!("the cluster in this state directory has {rack_count} racks"));
        }
        if options.zone_count.is_some() && options.zone_count != self.zone_count {
            let zone_count = self.zone_count.unwrap_or(0);
            return Err(format!("the cluster in this state directory has {zone_count} zones"));
        }
        self.limits = options.limits.merge_defaults(&self.limits);

        let new_indexes = self.hosts.len()..options.host_count;
        let mut ports = self.find_free_ports()?;
        let mut take_address = |ip| {
            let port = ports.next().ok_or("no port below the ephemeral range is free")?;
            Ok::<_, String>(SocketAddr::new(ip, port))
        };
        let mut new_hosts = Vec::new();
        for index in new_indexes {
            let ip = options.namespaces.get(index).map_or(self.ip.into(), |it| it.ip);
            // The API uses TCP and players use UDP, so they share a port number.
            let (api_address, peer_address) = (take_address(ip)?, take_address(ip)?);
            let rack_index = index % rack_count;
            new_hosts.push(LocalHost {
                name: format!("host-{}", index + 1),
                rack: format!("rack-{}", rack_index + 1),
                zone: self.zone_count.map(|count| format!("zone-{}", rack_index % count + 1)),
                api_address,
                peer_address,
                player_address: api_address,
            });
        }
        self.hosts.extend(new_hosts);
        for index in self.gateways.len()..options.gateway_count {
            let ip = match options.namespaces.first() {
                Some(namespace) => find_caller_ip(namespace.ip)
                    .map_err(|error| format!("cannot reach host {}: {error}", namespace.ip))?,
                None => self.ip.into(),
            };
            self.gateways.push(LocalGateway {
                name: format!("{GATEWAY_NAME_PREFIX}{}", index + 1),
                address: take_address(ip)?,
                metrics_address: take_address(ip)?,
            });
        }
        Ok(())
    }

    /// Returns the stored limits, with defaults that suit hosts that share this machine.
    pub(super) fn get_host_limits(&self) -> HostLimits {
        let shard_count = (count_cores() / self.hosts.len()).clamp(1, MAX_DEFAULT_SHARD_COUNT);
        self.limits.merge_defaults(&HostLimits {
            shard_count: NonZeroUsize::new(shard_count),
            replica_capacity: Some(REPLICA_CAPACITY),
            ..HostLimits::default()
        })
    }

    /// Yields ports in random order. They are below the ephemeral range, so that no outgoing
    /// connection takes one while its agent is dead.
    fn find_free_ports(&self) -> Result<impl Iterator<Item = u16> + use<>, String> {
        let range_path = "/proc/sys/net/ipv4/ip_local_port_range";
        let range = std::fs::read_to_string(range_path)
            .map_err(|error| format!("cannot read {range_path}: {error}"))?;
        let first_ephemeral_port = range.split_whitespace().next().and_then(|t| t.parse().ok());
        // If the ephemeral range covers nearly everything, any free port is as good as another.
        let end = first_ephemeral_port.filter(|&port| port >= 2 * FIRST_PORT).unwrap_or(32_768);
        let assigned_ports: BTreeSet<_> = (self.hosts.iter())
            .flat_map(|host| [host.api_address.port(), host.peer_address.port()])
            .chain(
                self.gateways.iter().flat_map(|it| [it.address.port(), it.metrics_address.port()]),
            )
            .collect();
        let mut ports: Vec<_> =
            (FIRST_PORT..end).filter(|port| !assigned_ports.contains(port)).collect();
        fastrand::shuffle(&mut ports);
        let ip = self.ip;
        Ok(ports.into_iter().filter(move |&port| {
            let address = (ip, port);
            TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok()
        }))
    }
}

/// Checks the options that do not depend on an existing cluster.
pub(super) fn validate_options(options: &LocalClusterOptions) -> Result<(), String> {
    let host_count = options.host_count;
    if !(1..=MAX_HOST_COUNT).contains(&host_count) {
        return Err(format!("the host count is {host_count}; expected 1 to {MAX_HOST_COUNT}"));
    }
    if let Some(count) = options.rack_count.filter(|count| !(1..=host_count).contains(count)) {
        return Err(format!(
            "the rack count is {count}; expected 1 to the host count, {host_count}"
        ));
    }
    let rack_count = options.rack_count.unwrap_or(host_count);
    if let Some(count) = options.zone_count.filter(|count| !(1..=rack_count).contains(count)) {
        return Err(format!(
            "the zone count is {count}; expected 1 to the rack count, {rack_count}"
        ));
    }
    if options.gateway_count > MAX_GATEWAY_COUNT {
        let count = options.gateway_count;
        return Err(format!("the gateway count is {count}; the maximum is {MAX_GATEWAY_COUNT}"));
    }
    let namespace_count = options.namespaces.len();
    if ![0, host_count].contains(&namespace_count) {
        return Err(format!("{namespace_count} namespaces are given for {host_count} hosts"));
    }
    for endpoint in &options.etcd_endpoints {
        if parse_etcd_endpoint(endpoint)?.scheme_str() != Some("http") {
            return Err(format!(
                "a local cluster reaches etcd over http, but the endpoint is {endpoint}; \
                 `understudy cluster init` configures etcd over TLS"
            ));
        }
    }
    options.limits.validate_values()
}
