//! Relay groups and their routes.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use understudy_protocol::player::MAX_SESSION_COUNT;
use understudy_protocol::relay::RelayKey;
use understudy_protocol::token::ConnectToken;
use utoipa::{IntoParams, ToSchema};

use super::validate_name;

/// A matchmaker must not make a relay bind the port of a system service.
const MIN_PUBLIC_PORT: u16 = 1024;

const MAX_ROUTING_TOKEN_COUNT: u32 = 10_000;

/// The secret of a relay group.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct RelayGroupKey {
    /// 32 bytes, from which the relays derive the identities of their clients.
    #[schema(value_type = Vec<u8>)]
    pub key: RelayKey,
}

/// The body of `POST /v1/matches/{name}/routes`.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct CreateRouteRequest {
    /// The group of the relays. It is required.
    pub relay_group: String,
    /// The number of the port of the match. The default is the first port of each transport.
    pub port: Option<u16>,
    /// The start of the range from which the public port is chosen, from 1,024.
    pub min_public_port: u16,
    /// The end of that range, inclusive.
    pub max_public_port: u16,
    /// If it is not 0, the route has no public port, and the response has this many new routing tokens.
    pub routing_token_count: u32,
    /// The largest number of client sockets on one relay, from 1 to 4,096.
    pub client_limit: u32,
}

impl Default for CreateRouteRequest {
    fn default() -> Self {
        Self {
            relay_group: String::new(),
            port: None,
            // The range is below the ephemeral ports of Linux.
            min_public_port: 20_000,
            max_public_port: 29_999,
            routing_token_count: 0,
            client_limit: 256,
        }
    }
}

impl CreateRouteRequest {
    /// Returns the first value that is out of range.
    pub fn validate_values(&self) -> Result<(), String> {
        let Self { min_public_port, max_public_port, routing_token_count, client_limit, .. } =
            *self;
        validate_name("relay group", &self.relay_group)?;
        if !(MIN_PUBLIC_PORT..=max_public_port).contains(&min_public_port) {
            Err(format!(
                "min_public_port is {min_public_port}; expected {MIN_PUBLIC_PORT} to max_public_port, {max_public_port}"
            ))
        } else if routing_token_count > MAX_ROUTING_TOKEN_COUNT {
            Err(format!(
                "routing_token_count is {routing_token_count}; the limit is {MAX_ROUTING_TOKEN_COUNT}"
            ))
        } else {
            validate_client_limit(client_limit)
        }
    }
}

/// How the relays of a group serve a match.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RouteInfo {
    /// The name of the match.
    #[serde(rename = "match")]
    pub match_name: String,
    /// The id of the match.
    pub match_id: String,
    /// The ports of the match that clients reach, such as `udp/27960`.
    pub ports: Vec<String>,
    /// The port on every relay, or null if clients use routing tokens.
    pub public_port: Option<u16>,
    /// The largest number of client sockets on one relay.
    pub client_limit: u32,
}

/// The response to a [`CreateRouteRequest`].
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct CreatedRoute {
    /// The route.
    #[serde(flatten)]
    pub route: RouteInfo,
    /// The prefixes of datagrams to the shared port, in base64. Each is for one client.
    pub routing_tokens: Vec<String>,
}

/// The query of `GET /v1/relay-groups/{name}/table`.
#[derive(Debug, Clone, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RelayTableQuery {
    /// The `revision` of an earlier response. Only the routes that have changed since are returned.
    pub changed_since: Option<u64>,
}

/// What a relay needs to serve its group.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct RelayTable {
    /// The value for the next `changed_since`.
    pub revision: u64,
    /// The player addresses of all hosts.
    #[schema(value_type = Vec<String>)]
    pub agents: Vec<SocketAddr>,
    /// The routes.
    pub routes: Vec<RelayRoute>,
    /// Whether these are all routes. They are in spite of `changed_since` if the arbiter has lost data since.
    #[serde(default)]
    pub is_complete: bool,
}

/// One route, for a relay.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct RelayRoute {
    /// Identifies the route.
    pub id: String,
    /// The port to listen on, or null for the shared port.
    pub public_port: Option<u16>,
    /// The largest number of client sockets.
    pub client_limit: u32,
    /// The connect token, which opens only the ports of the route. It is null once the match is over.
    #[schema(value_type = Option<String>)]
    pub token: Option<ConnectToken>,
}

impl RelayRoute {
    /// Returns the token, or the first value that no route of a running match can have.
    pub fn validate_values(&self) -> Result<&ConnectToken, String> {
        let token = self.token.as_ref().ok_or("token is null; expected that of the route")?;
        validate_name("match", &token.match_name)?;
        validate_client_limit(self.client_limit)?;
        match (self.public_port, token.ports.len()) {
            (Some(port @ ..MIN_PUBLIC_PORT), _) => {
                Err(format!("public_port is {port}; expected at least {MIN_PUBLIC_PORT}"))
            }
            (_, 1 | 2) => Ok(token),
            (_, port_count) => Err(format!("token has {port_count} ports; expected 1 or 2")),
        }
    }
}

fn validate_client_limit(client_limit: u32) -> Result<(), String> {
    match client_limit as usize {
        1..=MAX_SESSION_COUNT => Ok(()),
        _ => Err(format!("client_limit is {client_limit}; expected 1 to {MAX_SESSION_COUNT}")),
    }
}
