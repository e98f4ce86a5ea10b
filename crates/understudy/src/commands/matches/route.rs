//! `understudy match route` and `understudy match routes`.

use anyhow::Result;
use understudy_operator::ApiClient;
use understudy_operator::api::CreateRouteRequest;

use crate::output::{format_optional, print_json, print_line, print_titled_table};

#[derive(clap::Args)]
pub struct RouteArguments {
    /// The name of the match
    name: String,
    /// The group of the relays
    #[arg(long, env = "UNDERSTUDY_RELAY_GROUP", value_name = "NAME")]
    relay_group: String,
    /// The port of the match [default: the first of each transport]
    #[arg(long)]
    port: Option<u16>,
    /// The range from which the public port is chosen [default: 20000-29999]
    #[arg(long, value_name = "MIN-MAX", value_parser = parse_port_range)]
    public_ports: Option<(u16, u16)>,
    /// Print this many routing tokens for the shared port of the relays, one for each client, and use no
    /// public port
    #[arg(long, value_name = "COUNT", conflicts_with = "public_ports", value_parser = clap::value_parser!(u32).range(1..))]
    routing_tokens: Option<u32>,
    /// The largest number of client sockets on one relay
    #[arg(long, value_name = "COUNT", default_value_t = CreateRouteRequest::default().client_limit)]
    client_limit: u32,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct RoutesArguments {
    /// The group of the relays
    #[arg(long, env = "UNDERSTUDY_RELAY_GROUP", value_name = "NAME")]
    relay_group: String,
    /// Print a JSON array
    #[arg(long)]
    json: bool,
}

fn parse_port_range(text: &str) -> Result<(u16, u16), String> {
    let (min_text, max_text) = text.split_once('-').unwrap_or((text, text));
    let parse_port =
        |text: &str| text.parse().map_err(|error| format!("invalid port {text:?}: {error}"));
    Ok((parse_port(min_text)?, parse_port(max_text)?))
}

pub async fn create_route(client: &ApiClient, arguments: RouteArguments) -> Result<()> {
    let mut request = CreateRouteRequest {
        relay_group: arguments.relay_group,
        port: arguments.port,
        routing_token_count: arguments.routing_tokens.unwrap_or(0),
        client_limit: arguments.client_limit,
        ..CreateRouteRequest::default()
    };
    if let Some(range) = arguments.public_ports {
        (request.min_public_port, request.max_public_port) = range;
    }
    let created = client.create_route(&arguments.name, &request).await?;
    match created.route.public_port {
        _ if arguments.json => print_json(&created),
        Some(port) => print_line(port),
        None => print_line(created.routing_tokens.join("\n")),
    }
}

pub async fn list_routes(client: &ApiClient, arguments: RoutesArguments) -> Result<()> {
    let routes = client.list_routes(&arguments.relay_group).await?;
    if arguments.json {
        return print_json(&routes);
    }
    let rows = routes.into_iter().map(|route| {
        let (public_port, client_limit) = (format_optional(route.public_port), route.client_limit);
        [route.match_name, route.ports.join(","), public_port, client_limit.to_string()]
    });
    print_titled_table(["MATCH", "PORTS", "PUBLIC PORT", "CLIENT LIMIT"], rows)
}
