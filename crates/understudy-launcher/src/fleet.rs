//! Generation of the credentials and configuration files of a fleet of separate machines.

mod settings;

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use understudy_operator::config::{
    DEFAULT_API_PORT, DEFAULT_PEER_PORT, DEFAULT_PLAYER_PORT, HostLimits, parse_etcd_endpoint,
};
use understudy_operator::credentials::{
    CA_CERTIFICATE_FILE, CLUSTER_KEY_FILE, OPERATOR_TOKEN_FILE,
};
use understudy_operator::files::{PUBLIC_MODE, write_file};
use understudy_operator::gateway::{
    DEFAULT_GATEWAY_METRICS_PORT, DEFAULT_GATEWAY_PORT, GATEWAY_CONFIG_FILE, GatewayConfig,
    GatewayLimits,
};
use understudy_operator::{AdminConfig, AgentConfig, SetupError};
use understudy_protocol::arbiter_config::{ArbiterConfig, TlsFiles};

use self::settings::ExistingFleet;
use crate::authority::{Authority, ClusterCredentials};

/// The port on which etcd members reach each other.
const ETCD_PEER_PORT: u16 = 2380;
/// Where the files of an etcd member are installed.
const ETCD_INSTALL_DIRECTORY: &str = "/etc/etcd/understudy";

/// One machine of a fleet. Its text form is `NAME,[ZONE/]RACK,IP[,PUBLIC_IP]`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FleetHost {
    /// The name of the host.
    pub name: String,
    /// The rack of the host.
    pub rack: String,
    /// The zone of the rack.
    pub zone: Option<String>,
    /// The address at which agents and operators reach the host.
    pub ip: IpAddr,
    /// The address at which players reach the host, if it is not `ip`.
    pub public_ip: Option<IpAddr>,
}

impl FleetHost {
    fn get_player_ip(&self) -> IpAddr {
        self.public_ip.unwrap_or(self.ip)
    }
}

impl FromStr for FleetHost {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let fields: Vec<_> = text.split(',').map(str::trim).collect();
        let (name, rack, ip, public_ip) = match fields[..] {
            [name, rack, ip] => (name, rack, ip, None),
            [name, rack, ip, public_ip] => (name, rack, ip, Some(parse_ip(public_ip)?)),
            _ => {
                let field_count = fields.len();
                return Err(format!(
                    "expected NAME,[ZONE/]RACK,IP[,PUBLIC_IP], but found {field_count} fields"
                ));
            }
        };
        let (zone, rack) = match rack.split_once('/') {
            Some((zone, rack)) => (Some(zone.trim().into()), rack.trim()),
            None => (None, rack),
        };
        Ok(Self { name: name.into(), rack: rack.into(), zone, ip: parse_ip(ip)?, public_ip })
    }
}

/// One gateway of a fleet. Its text form is `NAME,IP`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FleetGateway {
    /// The name of the gateway.
    pub name: String,
    /// The address at which agents reach the gateway.
    pub ip: IpAddr,
}

impl FromStr for FleetGateway {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (name, ip) = text.split_once(',').ok_or("expected NAME,IP")?;
        Ok(Self { name: name.trim().into(), ip: parse_ip(ip.trim())? })
    }
}

fn parse_ip(text: &str) -> Result<IpAddr, String> {
    text.parse().map_err(|_| format!("{text:?} is not an IP address"))
}

/// The description of a fleet.
#[derive(Debug, Clone)]
pub struct FleetOptions {
    /// The hosts to generate files for.
    pub hosts: Vec<FleetHost>,
    /// The gateways to generate files for.
    pub gateways: Vec<FleetGateway>,
    /// The client URLs of the etcd members. `https` URLs get certificates and etcd settings.
    pub etcd_endpoints: Vec<String>,
    /// The same for each further etcd cluster of the arbiter.
    pub etcd_shards: Vec<Vec<String>>,
    /// The prefix of the keys of this cluster in etcd. The default is that of the existing hosts.
    pub key_prefix: Option<String>,
    /// The state directory on each host. The default is that of the existing hosts.
    pub state_directory: Option<PathBuf>,
    /// The limits of each host. An absent one is that of the existing hosts.
    pub limits: HostLimits,
}

/// Writes `admin.toml`, `authority/`, `hosts/NAME/`, `gateways/NAME/` and `etcd/HOST/` under
/// `output_directory`.
///
/// An existing `authority/` is reused, so a later call adds hosts or gateways to the same cluster.
/// Returns the number of all its hosts.
pub fn generate_fleet(
    output_directory: &Path,
    options: &FleetOptions,
) -> Result<usize, SetupError> {
    let existing = ExistingFleet::load_files(output_directory)?;
    let key_prefix = existing.choose_key_prefix(options).map_err(SetupError::InvalidOption)?;
    let arbiter = create_arbiter_config(options, key_prefix);
    let configs =
        create_agent_configs(options, &existing, &arbiter).map_err(SetupError::InvalidOption)?;
    let gateway_configs =
        create_gateway_configs(options, &existing, &arbiter).map_err(SetupError::InvalidOption)?;
    validate_etcd_clusters(options).map_err(SetupError::InvalidOption)?;
    let hosts_directory = output_directory.join("hosts");
    if options.hosts.is_empty() && existing.hosts.is_empty() {
        let directory = output_directory.display();
        return Err(SetupError::InvalidOption(format!(
            "{directory} has no host, and none is given"
        )));
    }
    let authority_directory = output_directory.join("authority");
    if !existing.hosts.is_empty() || output_directory.join("admin.toml").exists() {
        require_secrets(&authority_directory, &existing)?;
        if existing.hosts.is_empty() {
            return Err(SetupError::InvalidOption(format!(
                "{} has no NAME/agent.toml with the settings of the existing fleet; restore those \
                 files, or remove admin.toml and name every host and option again",
                hosts_directory.display()
            )));
        }
    }
    let credentials = ClusterCredentials::open_files(&authority_directory)?;
    let etcd_authority = is_etcd_secure(options)
        .then(|| Authority::open_files(&authority_directory, "etcd-ca"))
        .transpose()?;

    let issue_etcd_credentials = |directory: &Path, name: &str, ip: IpAddr| {
        let Some(authority) = &etcd_authority else { return Ok(()) };
        write_file(&directory.join("etcd-ca.pem"), &authority.certificate, PUBLIC_MODE)?;
        authority
            .issue_certificate(name, vec![ip.to_string()])?
            .save_files(directory, "etcd-client")
    };
    for (host, config) in options.hosts.iter().zip(configs) {
        let host_directory = hosts_directory.join(&host.name);
        let directory = host_directory.join(&config.credentials_directory);
        credentials.issue_host_credentials(&directory, &host.name, host.ip)?;
        issue_etcd_credentials(&directory, &host.name, host.ip)?;
        config.save_file(&host_directory.join("agent.toml"))?;
    }
    for (FleetGateway { name, ip }, config) in options.gateways.iter().zip(gateway_configs) {
        let gateway_directory = output_directory.join("gateways").join(name);
        let directory = gateway_directory.join(&config.credentials_directory);
        credentials.issue_link_credentials(&directory, name, *ip)?;
        issue_etcd_credentials(&directory, name, *ip)?;
        config.save_file(&gateway_directory.join(GATEWAY_CONFIG_FILE))?;
    }
    if let Some(authority) = &etcd_authority {
        for endpoints in list_etcd_clusters(options) {
            write_etcd_members(&output_directory.join("etcd"), authority, endpoints)?;
        }
    }
    let admin_config = AdminConfig {
        endpoints: list_api_addresses(output_directory)?,
        token: credentials.operator_token,
        ca_certificate: credentials.authority.certificate,
    };
    admin_config.save_file(&output_directory.join("admin.toml"))?;
    Ok(admin_config.endpoints.len())
}

/// Fails unless `authority_directory` has the secrets of the `existing` fleet. New ones in their place
/// would lock its operators and its further hosts out.
fn require_secrets(authority_directory: &Path, existing: &ExistingFleet) -> Result<(), SetupError> {
    let has_etcd_tls = existing
        .hosts
        .iter()
        .any(|it| matches!(it.arbiter, ArbiterConfig::Etcd { tls: Some(_), .. }));
    let etcd_files = ["etcd-ca.pem", "etcd-ca.key"].into_iter().filter(|_| has_etcd_tls);
    let files = [CA_CERTIFICATE_FILE, "ca.key", CLUSTER_KEY_FILE, OPERATOR_TOKEN_FILE];
    let mut paths = files.into_iter().chain(etcd_files).map(|name| authority_directory.join(name));
    match paths.find(|path| !path.exists()) {
        None => Ok(()),
        Some(path) => Err(SetupError::InvalidOption(format!(
            "{} is missing, although the fleet exists; restore it, or choose another output \
             directory for a new fleet",
            path.display()
        ))),
    }
}

fn list_etcd_clusters(options: &FleetOptions) -> impl Iterator<Item = &Vec<String>> {
    [&options.etcd_endpoints].into_iter().chain(&options.etcd_shards)
}

/// Checks that all endpoints have one scheme, and that each member that gets files has its own address.
fn validate_etcd_clusters(options: &FleetOptions) -> Result<(), String> {
    let is_secure = is_etcd_secure(options);
    let mut addresses = BTreeSet::new();
    for endpoint in list_etcd_clusters(options).flatten() {
        let uri = parse_etcd_endpoint(endpoint)?;
        if (uri.scheme_str() == Some("https")) != is_secure {
            return Err(format!(
                "etcd endpoint {endpoint} must use https if and only if all others do"
            ));
        }
        let address = uri.host().unwrap_or_default();
        if is_secure && !addresses.insert(address.to_owned()) {
            return Err(format!(
                "etcd address {address} is given twice; expected one for each member"
            ));
        }
    }
    Ok(())
}

fn is_etcd_secure(options: &FleetOptions) -> bool {
    options.etcd_endpoints.iter().any(|endpoint| endpoint.starts_with("https:"))
}

fn create_arbiter_config(options: &FleetOptions, key_prefix: String) -> ArbiterConfig {
    ArbiterConfig::Etcd {
        endpoints: options.etcd_endpoints.clone(),
        key_prefix,
        tls: is_etcd_secure(options).then(|| TlsFiles {
            ca_path: "credentials/etcd-ca.pem".into(),
            certificate_path: "credentials/etcd-client.pem".into(),
            key_path: "credentials/etcd-client.key".into(),
        }),
    }
}

/// Returns the address to bind on a machine with `ip`, which a NAT may translate. A loopback address is
/// bound by itself, so that several hosts can share one machine.
fn choose_bound_ip(ip: IpAddr) -> IpAddr {
    match ip {
        _ if ip.is_loopback() => ip,
        IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    }
}

fn create_gateway_configs(
    options: &FleetOptions,
    existing: &ExistingFleet,
    arbiter: &ArbiterConfig,
) -> Result<Vec<GatewayConfig>, String> {
    let mut names = BTreeSet::new();
    let create_config = |FleetGateway { name, ip }: &FleetGateway| {
        if !names.insert(name.clone()) {
            return Err(format!("gateway name {name} is given twice"));
        }
        let previous = existing.gateways.iter().find(|it| it.name == *name);
        let config = GatewayConfig {
            name: name.clone(),
            advertised_ip: Some(*ip),
            address: SocketAddr::new(choose_bound_ip(*ip), DEFAULT_GATEWAY_PORT),
            metrics_address: SocketAddr::new(choose_bound_ip(*ip), DEFAULT_GATEWAY_METRICS_PORT),
            credentials_directory: "credentials".into(),
            arbiter: arbiter.clone(),
            limits: previous.map_or_else(GatewayLimits::default, |it| it.limits.clone()),
        };
        config.validate_values().map(|()| config)
    };
    options.gateways.iter().map(create_config).collect()
}

fn create_agent_configs(
    options: &FleetOptions,
    existing: &ExistingFleet,
    arbiter: &ArbiterConfig,
) -> Result<Vec<AgentConfig>, String> {
    let is_kept = |config: &&AgentConfig| options.hosts.iter().all(|it| it.name != config.name);
    let kept_host = existing.hosts.iter().find(is_kept).map(|config| FleetHost {
        name: config.name.clone(),
        rack: config.rack.clone(),
        zone: config.zone.clone(),
        ip: config.get_advertised_address(config.peer_address).ip(),
        public_ip: config.public_ip,
    });
    let zoned_host = (options.hosts.iter().map(|host| (&host.name, &host.zone)))
        .chain(existing.hosts.iter().map(|config| (&config.name, &config.zone)))
        .find_map(|(name, zone)| Some((name, zone.as_ref()?)));
    let mut names = BTreeSet::new();
    let create_config = |host: &FleetHost| {
        // Placement would take such a host for separate from all zones.
        if let (None, Some((zoned_name, zone))) = (&host.zone, zoned_host) {
            return Err(format!(
                "host {} is given without a zone, but host {zoned_name} has zone {zone}; \
                 expected NAME,ZONE/RACK,IP for every host",
                host.name
            ));
        }
        if !names.insert(host.name.clone()) {
            return Err(format!("host name {} is given twice", host.name));
        }
        let first_host = kept_host.as_ref().unwrap_or(&options.hosts[0]);
        let address_pairs =
            [(host.ip, first_host.ip), (host.get_player_ip(), first_host.get_player_ip())];
        if let Some((ip, first_ip)) =
            address_pairs.iter().find(|(ip, first_ip)| ip.is_ipv4() != first_ip.is_ipv4())
        {
            return Err(format!(
                "host {} has {ip} and host {} has {first_ip}; expected one address family",
                host.name, first_host.name
            ));
        }
        let bound_ip = choose_bound_ip(host.ip);
        let settings = existing.choose_host_settings(&host.name, options);
        let config = AgentConfig {
            name: host.name.clone(),
            rack: host.rack.clone(),
            zone: host.zone.clone(),
            advertised_ip: Some(host.ip),
            public_ip: host.public_ip,
            api_address: SocketAddr::new(bound_ip, DEFAULT_API_PORT),
            peer_address: SocketAddr::new(bound_ip, DEFAULT_PEER_PORT),
            player_address: SocketAddr::new(
                choose_bound_ip(host.get_player_ip()),
                DEFAULT_PLAYER_PORT,
            ),
            state_directory: settings.state_directory,
            credentials_directory: "credentials".into(),
            hidden_paths: settings.hidden_paths,
            system_paths: settings.system_paths,
            images: settings.images,
            arbiter: arbiter.clone(),
            limits: settings.limits,
        };
        config.validate_values().map(|()| config)
    };
    options.hosts.iter().map(create_config).collect()
}

/// Returns the API addresses of all hosts, including those of earlier calls.
fn list_api_addresses(output_directory: &Path) -> Result<Vec<SocketAddr>, SetupError> {
    let hosts = ExistingFleet::load_files(output_directory)?.hosts;
    let addresses = hosts.iter().map(|config| config.get_advertised_address(config.api_address));
    Ok(BTreeSet::from_iter(addresses).into_iter().collect())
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
        let listen_ip = subject.parse().map_or(Ipv4Addr::UNSPECIFIED.into(), choose_bound_ip);
        let client_port = uri.port_u16().unwrap_or(443);
        let environment = format!(
            include_str!("etcd.env.template"),
            number = number,
            initial_cluster = initial_cluster.join(","),
            client_url = format_args!("https://{host}:{client_port}"),
            listen_client_url = format_args!("https://{}", SocketAddr::new(listen_ip, client_port)),
            peer_url = format_peer_url(host),
            listen_peer_url =
                format_args!("https://{}", SocketAddr::new(listen_ip, ETCD_PEER_PORT)),
            directory = ETCD_INSTALL_DIRECTORY,
        );
        write_file(&directory.join("etcd.env"), &environment, PUBLIC_MODE)?;
    }
    Ok(())
}
