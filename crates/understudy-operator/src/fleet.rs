//! Generation of the credentials and configuration files of a fleet of separate machines.

use std::collections::BTreeSet;
use std::fs;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use understudy_arbiter::{ArbiterConfig, TlsFiles};

use crate::config::{
    DEFAULT_API_PORT, DEFAULT_PEER_PORT, DEFAULT_PLAYER_PORT, HostLimits, parse_etcd_endpoint,
};
use crate::credentials::{Authority, ClusterCredentials};
use crate::files::{PUBLIC_MODE, write_file};
use crate::{AdminConfig, AgentConfig, SetupError};

/// The port on which etcd members reach each other.
const ETCD_PEER_PORT: u16 = 2380;
/// Where the files of an etcd member are installed.
const ETCD_INSTALL_DIRECTORY: &str = "/etc/etcd/understudy";

/// One machine of a fleet. Its text form is `NAME,RACK,IP`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FleetHost {
    /// The name of the host.
    pub name: String,
    /// The rack of the host.
    pub rack: String,
    /// The address at which agents, operators and players reach the host.
    pub ip: IpAddr,
}

impl FromStr for FleetHost {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let fields: Vec<_> = text.split(',').map(str::trim).collect();
        let [name, rack, ip] = fields[..] else {
            return Err(format!("expected NAME,RACK,IP, but found {} fields", fields.len()));
        };
        let ip = ip.parse().map_err(|_| format!("{ip:?} is not an IP address"))?;
        Ok(Self { name: name.into(), rack: rack.into(), ip })
    }
}

/// The description of a fleet.
#[derive(Debug, Clone)]
pub struct FleetOptions {
    /// The hosts to generate files for.
    pub hosts: Vec<FleetHost>,
    /// The client URLs of the etcd members. `https` URLs get certificates and etcd settings.
    pub etcd_endpoints: Vec<String>,
    /// The prefix of the keys of this cluster in etcd.
    pub key_prefix: String,
    /// The state directory on each host.
    pub state_directory: PathBuf,
    /// The limits of each host.
    pub limits: HostLimits,
}

/// Writes `admin.toml`, `authority/`, `hosts/NAME/` and `etcd/HOST/` under `output_directory`.
///
/// An existing `authority/` is reused, so a later call adds hosts to the same cluster.
pub fn generate_fleet(output_directory: &Path, options: &FleetOptions) -> Result<(), SetupError> {
    let configs = create_agent_configs(options).map_err(SetupError::InvalidOption)?;
    let authority_directory = output_directory.join("authority");
    let credentials = ClusterCredentials::open_files(&authority_directory)?;
    let etcd_authority = is_etcd_secure(options)
        .then(|| Authority::open_files(&authority_directory, "etcd-ca"))
        .transpose()?;

    let hosts_directory = output_directory.join("hosts");
    for (host, config) in options.hosts.iter().zip(configs) {
        let host_directory = hosts_directory.join(&host.name);
        let directory = host_directory.join(&config.credentials_directory);
        credentials.issue_host_credentials(&directory, &host.name, host.ip)?;
        if let Some(authority) = &etcd_authority {
            write_file(&directory.join("etcd-ca.pem"), &authority.certificate, PUBLIC_MODE)?;
            let names = vec![host.ip.to_string()];
            authority
                .issue_certificate(&host.name, names)?
                .save_files(&directory, "etcd-client")?;
        }
        config.save_file(&host_directory.join("agent.toml"))?;
    }
    if let Some(authority) = &etcd_authority {
        write_etcd_members(&output_directory.join("etcd"), authority, &options.etcd_endpoints)?;
    }
    let admin_config = AdminConfig {
        endpoints: list_api_addresses(&hosts_directory)?,
        token: credentials.operator_token,
        ca_certificate: credentials.authority.certificate,
    };
    admin_config.save_file(&output_directory.join("admin.toml"))
}

fn is_etcd_secure(options: &FleetOptions) -> bool {
    options.etcd_endpoints.iter().any(|endpoint| endpoint.starts_with("https:"))
}

fn create_agent_configs(options: &FleetOptions) -> Result<Vec<AgentConfig>, String> {
    let arbiter = ArbiterConfig::Etcd {
        endpoints: options.etcd_endpoints.clone(),
        key_prefix: options.key_prefix.clone(),
        tls: is_etcd_secure(options).then(|| TlsFiles {
            ca_path: "credentials/etcd-ca.pem".into(),
            certificate_path: "credentials/etcd-client.pem".into(),
            key_path: "credentials/etcd-client.key".into(),
        }),
    };
    let mut names = BTreeSet::new();
    let create_config = |host: &FleetHost| {
        if !names.insert(host.name.clone()) {
            return Err(format!("host name {} is given twice", host.name));
        }
        let wildcard_ip: IpAddr = match host.ip {
            IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        // A loopback address is bound by itself, so that several hosts can share one machine.
        let bound_ip = if host.ip.is_loopback() { host.ip } else { wildcard_ip };
        let config = AgentConfig {
            name: host.name.clone(),
            rack: host.rack.clone(),
            advertised_ip: Some(host.ip),
            api_address: SocketAddr::new(bound_ip, DEFAULT_API_PORT),
            peer_address: SocketAddr::new(bound_ip, DEFAULT_PEER_PORT),
            player_address: SocketAddr::new(bound_ip, DEFAULT_PLAYER_PORT),
            state_directory: options.state_directory.clone(),
            credentials_directory: "credentials".into(),
            hidden_paths: Vec::new(),
            arbiter: arbiter.clone(),
            limits: options.limits.clone(),
        };
        config.validate_values().map(|()| config)
    };
    options.hosts.iter().map(create_config).collect()
}

/// Returns the API addresses of all hosts, including those of earlier calls.
fn list_api_addresses(hosts_directory: &Path) -> Result<Vec<SocketAddr>, SetupError> {
    let entries: Vec<_> = fs::read_dir(hosts_directory)
        .and_then(Iterator::collect)
        .map_err(SetupError::describe_io("list", hosts_directory))?;
    let mut addresses = BTreeSet::new();
    for path in entries.iter().map(|entry| entry.path().join("agent.toml")) {
        if path.exists() {
            let config = AgentConfig::load_file(path)?;
            addresses.insert(config.get_advertised_address(config.api_address));
        }
    }
    Ok(addresses.into_iter().collect())
}

/// Writes a certificate and an environment file for each member of an etcd cluster.
fn write_etcd_members(
    etcd_directory: &Path,
    authority: &Authority,
    endpoints: &[String],
) -> Result<(), SetupError> {
    let uris: Result<Vec<_>, _> = endpoints.iter().map(|url| parse_etcd_endpoint(url)).collect();
    let uris = uris.map_err(SetupError::InvalidOption)?;
    let hosts: Vec<_> = uris.iter().filter_map(hyper::Uri::host).collect();
    let format_peer_url = |host: &str| format!("https://{host}:{ETCD_PEER_PORT}");
    let initial_cluster: Vec<_> = (1..)
        .zip(&hosts)
        .map(|(number, host)| format!("etcd-{number}={}", format_peer_url(host)))
        .collect();

    for (number, (uri, host)) in (1..).zip(uris.iter().zip(&hosts)) {
        let subject = host.trim_matches(['[', ']']);
        let directory = etcd_directory.join(subject);
        let certified_key = authority.issue_certificate(subject, vec![subject.to_owned()])?;
        certified_key.save_files(&directory, "member")?;
        write_file(&directory.join("ca.pem"), &authority.certificate, PUBLIC_MODE)?;

        // etcd listens on IP addresses only.
        let listen_host = if subject.parse::<IpAddr>().is_ok() { host } else { "0.0.0.0" };
        let client_port = uri.port_u16().unwrap_or(443);
        let environment = format!(
            include_str!("etcd.env.template"),
            number = number,
            initial_cluster = initial_cluster.join(","),
            client_url = format_args!("https://{host}:{client_port}"),
            listen_client_url = format_args!("https://{listen_host}:{client_port}"),
            peer_url = format_peer_url(host),
            listen_peer_url = format_peer_url(listen_host),
            directory = ETCD_INSTALL_DIRECTORY,
        );
        write_file(&directory.join("etcd.env"), &environment, PUBLIC_MODE)?;
    }
    Ok(())
}
