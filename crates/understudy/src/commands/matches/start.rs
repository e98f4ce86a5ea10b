//! `understudy match start`.

use anyhow::{Result, bail};
use bytesize::ByteSize;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use understudy_operator::ApiClient;
use understudy_operator::api::StartMatchRequest;
use understudy_protocol::destination::Destination;
use understudy_protocol::spare::SpareMode;

use super::inspect::describe_match;
use crate::output::{print_json, print_line};
use crate::program::{ProgramArguments, parse_assignment};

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
    #[command(flatten)]
    program: ProgramArguments,
    /// A destination to which the program may connect over TCP and UDP, as the gateway sees it
    #[arg(long = "connect", value_name = "HOST:PORT")]
    destinations: Vec<Destination>,
    /// A label by which the match can be listed
    #[arg(long = "label", value_name = "K=V", value_parser = parse_assignment)]
    labels: Vec<(String, String)>,
    /// The memory to reserve on each host of the match, such as 256MiB
    #[arg(long = "memory", value_name = "SIZE")]
    memory_request: Option<ByteSize>,
    /// The limit on private memory and written files [default: 4GiB]
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<ByteSize>,
    /// The CPU time after which a thread without a syscall counts as hung [default: 60s]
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
    /// What the spare holds: auto, replay (it runs the log) or pages (it runs nothing)
    #[arg(long = "spare", value_name = "MODE", default_value_t, value_parser = create_spare_mode_parser())]
    spare_mode: SpareMode,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

fn create_spare_mode_parser() -> impl TypedValueParser<Value = SpareMode> {
    PossibleValuesParser::new(SpareMode::NAMES).try_map(|name| name.parse::<SpareMode>())
}

pub async fn start_match(client: &ApiClient, arguments: StartArguments) -> Result<()> {
    let program = arguments.program.create_program_spec()?;
    let request = StartMatchRequest {
        name: arguments.name,
        program: program.program,
        arguments: program.arguments,
        udp_ports: arguments.udp_ports,
        tcp_ports: arguments.tcp_ports,
        environment: program.environment.into_iter().collect(),
        read_paths: program.read_paths,
        working_directory: program.working_directory,
        labels: arguments.labels.into_iter().collect(),
        memory_request_bytes: arguments.memory_request.map_or(0, |size| size.as_u64()),
        memory_limit_bytes: arguments.memory_limit.map(|size| size.as_u64()),
        hang_timeout_seconds: arguments.hang_timeout.map(|it| it.as_secs_f64().ceil() as u32),
        is_recorded: arguments.is_recorded,
        primary_host: arguments.primary_host,
        backup_host: arguments.backup_host,
        destinations: arguments.destinations,
        spare_mode: arguments.spare_mode,
    };
    let summary = match client.start_match(&request).await {
        Err(error) if error.is_transient() => {
            bail!("{error}; the match may still start, so repeat the command or check `match list`")
        }
        result => result?,
    };
    if arguments.json { print_json(&summary) } else { print_line(describe_match(&summary)) }
}
