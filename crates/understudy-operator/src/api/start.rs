//! The request that starts a match.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use understudy_protocol::agones::AgonesSpec;
use understudy_protocol::destination::{Destination, validate_destinations};
use understudy_protocol::program::{Port, ProgramSpec};
use understudy_protocol::records::MAX_MEMBER_COUNT;
use understudy_protocol::spare::SpareMode;
use utoipa::ToSchema;

use super::lifecycle::validate_label_value;
use super::validate_name;

const MAX_PORT_COUNT: usize = 16;
const MAX_LABEL_COUNT: usize = 16;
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
    /// The name of the match, unique in the cluster. The template of a pool has none.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub name: String,
    /// The absolute path of the executable or `#!` script on the host of the primary. With an `image` it
    /// is optional, names a file of the image, and replaces its `Entrypoint` and `Cmd`.
    #[serde(default)]
    pub program: String,
    /// The container image that is the root directory, in a form that `POST /v1/images/pull` takes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub image: Option<String>,
    /// The digest to which a pull has resolved `image`. Requests that differ only in this are equal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub image_digest: Option<String>,
    /// The arguments that follow the program name. With an `image`, they replace its `Cmd`.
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
    /// A host directory that the match may read and starts in. The default is its empty home. With
    /// an `image` it is a directory of the image, and replaces its `WorkingDir`.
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
    /// The number of members that the match aims for: 2, 3 or 4. The default is 4, or 3 on a host with
    /// `second_spares = false`, or 2 if `spare_mode` is `pages`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(minimum = 2, maximum = 4)]
    pub copy_count: Option<u8>,
    /// Gives the program an Agones SDK server. `{}` has the defaults. Its fields are `health`
    /// (`period_seconds`, `failure_threshold`, `initial_delay_seconds`), and by name `counters` (`count`,
    /// `capacity`), `lists` (`capacity`, `values`) and `port_names` (a port number).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub agones: Option<Box<AgonesSpec>>,
}

impl StartMatchRequest {
    /// Returns the UDP ports, then the TCP ports.
    pub fn list_ports(&self) -> Vec<Port> {
        Port::list_ports(&self.udp_ports, &self.tcp_ports)
    }

    /// Returns how the match process starts.
    pub fn create_program_spec(&self) -> ProgramSpec {
        let defaults = ProgramSpec::new(&self.program, self.arguments.clone());
        let host_directory = self.working_directory.as_ref().filter(|_| self.image.is_none());
        ProgramSpec {
            environment: self.environment.clone().into_iter().collect(),
            read_paths: self.read_paths.iter().chain(host_directory).cloned().collect(),
            working_directory: self.working_directory.clone(),
            ports: self.list_ports(),
            memory_limit_bytes: self.memory_limit_bytes.unwrap_or(defaults.memory_limit_bytes),
            hang_timeout_seconds: self
                .hang_timeout_seconds
                .unwrap_or(defaults.hang_timeout_seconds),
            agones: self.agones.clone(),
            ..defaults
        }
    }

    /// Returns a digest that is equal for equal requests.
    pub fn compute_hash(&self) -> String {
        let encoded = serde_json::to_vec(&Self { image_digest: None, ..self.clone() })
            .expect("all maps have string keys");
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
        self.validate_copy_count()?;
        let program = self.create_program_spec();
        validate_ports(&program.ports)?;
        if let Some(spec) = &self.agones {
            spec.validate_spec(&program.ports).map_err(|error| error.to_string())?;
        }
        if self.program.is_empty() && self.image.is_none() {
            return Err("the request needs a program or an image".into());
        }
        validate_command(&program, self.image.is_some())?;
        if self.image_digest.is_some() && self.image.is_none() {
            return Err("image_digest needs an image".into());
        }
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

    fn validate_copy_count(&self) -> Result<(), String> {
        match self.copy_count.map(usize::from) {
            Some(count) if !(2..=MAX_MEMBER_COUNT).contains(&count) => {
                Err(format!("the number of copies is {count}; expected 2 to {MAX_MEMBER_COUNT}"))
            }
            Some(count @ 3..) if self.spare_mode == SpareMode::Pages => Err(format!(
                "the number of copies is {count}, but a match whose spare holds only pages has 2"
            )),
            _ => Ok(()),
        }
    }

    /// Returns the `copy_count` of the descriptor, on a host whose default is `default_count`.
    pub fn resolve_copy_count(&self, default_count: usize) -> Option<u8> {
        let default_count = if self.spare_mode == SpareMode::Pages { 2 } else { default_count };
        Some(self.copy_count.unwrap_or(default_count as u8))
            .filter(|count| usize::from(*count) != MAX_MEMBER_COUNT)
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

fn validate_command(program: &ProgramSpec, has_image: bool) -> Result<(), String> {
    let directory = program.working_directory.as_ref().filter(|_| has_image);
    let paths = || [&program.program].into_iter().chain(&program.read_paths).chain(directory);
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
    if let Some(path) = paths().skip(has_image.into()).find(|path| !path.starts_with('/')) {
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
        validate_label_value(key, value)?;
    }
    Ok(())
}
