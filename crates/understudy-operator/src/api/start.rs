//! The request that starts a match.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use understudy_protocol::destination::{Destination, validate_destinations};
use understudy_protocol::program::{Port, ProgramSpec};
use understudy_protocol::spare::SpareMode;
use utoipa::ToSchema;

use super::validate_name;

const MAX_PORT_COUNT: usize = 16;
const MAX_LABEL_COUNT: usize = 16;
const MAX_LABEL_VALUE_BYTES: usize = 128;
/// The limit on the program, arguments, environment and paths together.
const MAX_COMMAND_BYTES: usize = 128 << 10;
const MIN_MEMORY_BYTES: u64 = 1_000_000;

/// Keeps a delayed start from bringing back a match that was removed after this was read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NameGeneration {
    /// A number that rises with each removal of a match with the name.
    pub generation: u64,
}

/// A request to start a match. Repeating an equal request starts no second match.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StartMatchRequest {
    /// The name of the match, unique in the cluster.
    pub name: String,
    /// The absolute path of the executable or `#!` script on the host of the primary.
    pub program: String,
    /// The arguments that follow the program name.
    #[serde(default)]
    pub arguments: Vec<String>,
    /// The virtual UDP ports on which the program receives.
    #[serde(default)]
    pub udp_ports: Vec<u16>,
    /// The virtual TCP ports on which the program listens.
    #[serde(default)]
    pub tcp_ports: Vec<u16>,
    /// Environment variables.
    #[serde(default)]
    pub environment: BTreeMap<String, String>,
    /// Absolute paths of files and directories that the match may read.
    #[serde(default)]
    pub read_paths: Vec<String>,
    /// A host directory that the match may read and starts in. The default is its empty home.
    pub working_directory: Option<String>,
    /// Labels by which matches can be listed.
    #[serde(default)]
    pub labels: BTreeMap<String, String>,
    /// The memory to reserve on each host of the match.
    #[serde(default)]
    pub memory_request_bytes: u64,
    /// The limit on private memory and written files. The default is 4 GiB.
    pub memory_limit_bytes: Option<u64>,
    /// The CPU time after which a thread without a syscall counts as hung. The default is 60.
    pub hang_timeout_seconds: Option<u32>,
    /// Whether to keep a recording for `understudy replay`.
    #[serde(default)]
    pub is_recorded: bool,
    /// The host of the first primary. By default the cluster chooses.
    pub primary_host: Option<String>,
    /// The host of the first backup. By default the cluster chooses.
    pub backup_host: Option<String>,
    /// The destinations to which the program may connect, each as `HOST:PORT`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub destinations: Vec<Destination>,
    /// What the spare holds: `auto`, `replay` or `pages`. The default is `auto`.
    #[serde(default, skip_serializing_if = "SpareMode::is_auto")]
    #[schema(value_type = String)]
    pub spare_mode: SpareMode,
}

impl StartMatchRequest {
    /// Returns the UDP ports, then the TCP ports.
    pub fn list_ports(&self) -> Vec<Port> {
        Port::list_ports(&self.udp_ports, &self.tcp_ports)
    }

    /// Returns how the match process starts.
    pub fn create_program_spec(&self) -> ProgramSpec {
        let defaults = ProgramSpec::new(&self.program, self.arguments.clone());
        ProgramSpec {
            environment: self.environment.clone().into_iter().collect(),
            read_paths: self.read_paths.iter().chain(&self.working_directory).cloned().collect(),
            working_directory: self.working_directory.clone(),
            ports: self.list_ports(),
            memory_limit_bytes: self.memory_limit_bytes.unwrap_or(defaults.memory_limit_bytes),
            hang_timeout_seconds: self
                .hang_timeout_seconds
                .unwrap_or(defaults.hang_timeout_seconds),
            ..defaults
        }
    }

    /// Returns a digest that is equal for equal requests.
    pub fn compute_hash(&self) -> String {
        let encoded = serde_json::to_vec(self).expect("all maps have string keys");
        hex::encode(&blake3::hash(&encoded).as_bytes()[..16])
    }

    /// Checks everything that does not depend on the cluster or on the files of a host.
    pub fn validate_values(&self) -> Result<(), String> {
        validate_name("match name", &self.name)?;
        for host in self.primary_host.iter().chain(&self.backup_host) {
            validate_name("host name", host)?;
        }
        if let Some(host) = &self.primary_host
            && self.primary_host == self.backup_host
        {
            return Err(format!("the primary and the backup cannot both run on host {host}"));
        }
        let program = self.create_program_spec();
        validate_ports(&program.ports)?;
        validate_command(&program)?;
        validate_destinations(&self.destinations)?;
        // A number that small has lost its unit.
        if (1..MIN_MEMORY_BYTES).contains(&self.memory_request_bytes) {
            let byte_count = self.memory_request_bytes;
            return Err(format!(
                "the memory request is {byte_count} bytes; expected 0 or at least 1 MB"
            ));
        }
        if program.memory_limit_bytes < self.memory_request_bytes.max(MIN_MEMORY_BYTES) {
            return Err(format!(
                "the memory limit of {} bytes must be at least 1 MB and at least the memory \
                 request of {} bytes",
                program.memory_limit_bytes, self.memory_request_bytes
            ));
        }
        if program.hang_timeout_seconds == 0 {
            return Err("the hang timeout must be at least 1 s".into());
        }
        validate_labels(&self.labels)
    }
}

fn validate_ports(ports: &[Port]) -> Result<(), String> {
    if !(1..=MAX_PORT_COUNT).contains(&ports.len()) {
        let port_count = ports.len();
        return Err(format!("a match needs 1 to {MAX_PORT_COUNT} ports, but has {port_count}"));
    }
    let mut seen_ports = BTreeSet::new();
    for port in ports {
        if port.number == 0 {
            return Err(format!("invalid port {port}: expected 1 to 65535"));
        }
        if !seen_ports.insert(port) {
            return Err(format!("port {port} is given twice"));
        }
    }
    Ok(())
}

fn validate_command(program: &ProgramSpec) -> Result<(), String> {
    let paths = || [&program.program].into_iter().chain(&program.read_paths);
    let variables = program.environment.iter().flat_map(|(name, value)| [name, value]);
    let strings = paths().chain(&program.arguments).chain(variables);
    let byte_count: usize = strings.clone().map(|text| text.len() + 1).sum();
    if byte_count > MAX_COMMAND_BYTES {
        return Err(format!(
            "the arguments, environment and paths have {byte_count} bytes; \
             the maximum is {MAX_COMMAND_BYTES}"
        ));
    }
    if let Some(text) = strings.into_iter().find(|text| text.contains('\0')) {
        return Err(format!("{text:?} contains a NUL character"));
    }
    if let Some(path) = paths().find(|path| !path.starts_with('/')) {
        return Err(format!("path {path:?} is not absolute"));
    }
    match program.environment.iter().find(|(name, _)| name.is_empty() || name.contains('=')) {
        Some((name, _)) => Err(format!("invalid environment variable name {name:?}")),
        None => Ok(()),
    }
}

fn validate_labels(labels: &BTreeMap<String, String>) -> Result<(), String> {
    if labels.len() > MAX_LABEL_COUNT {
        return Err(format!("{} labels are given; the maximum is {MAX_LABEL_COUNT}", labels.len()));
    }
    for (key, value) in labels {
        validate_name("label key", key)?;
        let is_forbidden = |character: char| character == ',' || character.is_control();
        if value.len() > MAX_LABEL_VALUE_BYTES || value.contains(is_forbidden) {
            return Err(format!(
                "the value of label {key} must have at most {MAX_LABEL_VALUE_BYTES} bytes, \
                 and no comma or control character"
            ));
        }
    }
    Ok(())
}
