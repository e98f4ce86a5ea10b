//! `understudy match start`.

use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use bytesize::ByteSize;
use understudy_operator::ApiClient;
use understudy_operator::api::StartMatchRequest;

use super::inspect::describe_match;
use super::parse_assignment;
use crate::output::{print_json, print_line};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("ports").required(true).multiple(true))]
pub struct StartArguments {
    /// The name of the match
    #[arg(long)]
    name: String,
    /// A virtual UDP port on which the program receives
    #[arg(long = "udp", value_name = "PORT", group = "ports")]
    udp_ports: Vec<u16>,
    /// A virtual TCP port on which the program listens
    #[arg(long = "tcp", value_name = "PORT", group = "ports")]
    tcp_ports: Vec<u16>,
    /// A file or directory that the match may read
    #[arg(long = "read", value_name = "PATH")]
    read_paths: Vec<PathBuf>,
    /// An environment variable of the program
    #[arg(long = "env", value_name = "K=V", value_parser = parse_assignment)]
    environment: Vec<(String, String)>,
    /// A directory that the match may read and starts in [default: its empty home directory]
    #[arg(long = "working-dir", value_name = "DIR")]
    working_directory: Option<PathBuf>,
    /// A label by which the match can be listed
    #[arg(long = "label", value_name = "K=V", value_parser = parse_assignment)]
    labels: Vec<(String, String)>,
    /// The memory to reserve on each host of the match, such as 256MiB
    #[arg(long = "memory", value_name = "SIZE")]
    memory_request: Option<ByteSize>,
    /// The limit on private memory and written files [default: 4GiB]
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<ByteSize>,
    /// The CPU time after which one step counts as hung [default: 60s]
    #[arg(long, value_name = "DURATION")]
    hang_timeout: Option<humantime::Duration>,
    /// Keep a recording for `understudy replay`
    #[arg(long = "record")]
    is_recorded: bool,
    /// The host of the first primary
    #[arg(long, value_name = "NAME")]
    primary_host: Option<String>,
    /// The host of the first backup
    #[arg(long, value_name = "NAME")]
    backup_host: Option<String>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// The program and its arguments
    #[arg(value_name = "PROGRAM", required = true, trailing_var_arg = true)]
    command: Vec<String>,
}

pub async fn start_match(client: &ApiClient, arguments: StartArguments) -> Result<()> {
    let (program, program_arguments) = arguments.command.split_first().context("no program")?;
    let read_paths = arguments.read_paths.iter().map(PathBuf::as_path);
    let request = StartMatchRequest {
        name: arguments.name,
        program: resolve_program(program)?,
        arguments: program_arguments.to_vec(),
        udp_ports: arguments.udp_ports,
        tcp_ports: arguments.tcp_ports,
        environment: arguments.environment.into_iter().collect(),
        read_paths: read_paths.map(resolve_path).collect::<Result<_>>()?,
        working_directory: arguments.working_directory.as_deref().map(resolve_path).transpose()?,
        labels: arguments.labels.into_iter().collect(),
        memory_request_bytes: arguments.memory_request.map_or(0, |size| size.as_u64()),
        memory_limit_bytes: arguments.memory_limit.map(|size| size.as_u64()),
        hang_timeout_seconds: arguments.hang_timeout.map(|it| it.as_secs_f64().ceil() as u32),
        is_recorded: arguments.is_recorded,
        primary_host: arguments.primary_host,
        backup_host: arguments.backup_host,
    };
    let summary = client.start_match(&request).await?;
    if arguments.json { print_json(&summary) } else { print_line(describe_match(&summary)) }
}

/// Searches `PATH` for a name without a slash, as a shell does. A path need not exist on this
/// machine: the host of the primary checks it.
pub fn resolve_program(program: &str) -> Result<String> {
    if program.contains('/') {
        return resolve_path(Path::new(program));
    }
    let path =
        which::which(program).map_err(|_| anyhow!("program {program:?} was not found in PATH"))?;
    resolve_path(&path)
}

/// Makes `path` absolute. Symbolic links are kept, since programs inspect their own name.
pub fn resolve_path(path: &Path) -> Result<String> {
    let absolute_path = path::absolute(path).with_context(|| format!("invalid path {path:?}"))?;
    absolute_path.into_os_string().into_string().map_err(|path| anyhow!("{path:?} is not UTF-8"))
}
