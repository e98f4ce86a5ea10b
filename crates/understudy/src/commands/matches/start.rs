//! `understudy match start`.

use anyhow::{Result, bail};
use bytesize::ByteSize;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use understudy_operator::ApiClient;
use understudy_operator::api::StartMatchRequest;
use understudy_protocol::destination::Destination;
use understudy_protocol::spare::SpareMode;

use super::inspect::describe_match;
use crate::assignment::parse_assignment;
use crate::images::pull_with_progress;
use crate::output::{print_json, print_line};
use crate::program::ProgramArguments;

#[derive(clap::Args)]
pub struct StartArguments {
    /// The name of the match
    #[arg(long)]
    name: String,
    #[command(flatten)]
    options: StartOptions,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

// The options that the template of a pool has too.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("ports").required(true).multiple(true))]
pub struct StartOptions {
    /// A virtual UDP port on which the program receives
    #[arg(long = "udp", value_name = "PORT", group = "ports")]
    udp_ports: Vec<u16>,
    /// A virtual TCP port on which the program listens
    #[arg(long = "tcp", value_name = "PORT", group = "ports")]
    tcp_ports: Vec<u16>,
    #[command(flatten)]
    pub program: ProgramArguments,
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
    /// The number of members that the match aims for. With 3 or 4 it survives the loss of any two hosts [default: 4]
    #[arg(long = "copies", value_name = "N", value_parser = clap::value_parser!(u8).range(2..=4))]
    copy_count: Option<u8>,
    /// What the third copy is: a member (auto, replay), or memory pages that run nothing (pages)
    #[arg(long = "spare", value_name = "MODE", default_value_t, value_parser = create_spare_mode_parser())]
    spare_mode: SpareMode,
}

fn create_spare_mode_parser() -> impl TypedValueParser<Value = SpareMode> {
    PossibleValuesParser::new(SpareMode::NAMES).try_map(|name| name.parse::<SpareMode>())
}

/// Returns the request that starts the match `name`. Its image is not resolved yet.
pub fn create_request(name: String, arguments: StartOptions) -> Result<StartMatchRequest> {
    let program = arguments.program.create_program_spec()?;
    let image = arguments.program.image;
    Ok(StartMatchRequest {
        name,
        program: program.program,
        image: image.as_ref().map(ToString::to_string),
        image_digest: None,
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
        copy_count: arguments.copy_count,
        agones: program.agones,
    })
}

pub async fn start_match(client: &ApiClient, arguments: StartArguments) -> Result<()> {
    let image = arguments.options.program.image.clone();
    let mut request = create_request(arguments.name, arguments.options)?;
    if let Some(image) = &image {
        request.validate_values().map_err(anyhow::Error::msg)?;
        let pull = pull_with_progress(client, image, None).await;
        // The repetition of a start does not depend on the source of its image.
        if pull.is_ok() || client.get_match(&request.name).await.is_err() {
            request.image_digest = Some(pull?.image_digest);
        }
    }
    let summary = match client.start_match(&request).await {
        Err(error) if error.is_transient() => {
            bail!("{error}; the match may still start, so repeat the command or check `match list`")
        }
        result => result?,
    };
    if arguments.json { print_json(&summary) } else { print_line(describe_match(&summary)) }
}
