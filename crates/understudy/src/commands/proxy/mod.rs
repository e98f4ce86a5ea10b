//! `understudy proxy`: lets unmodified UDP and TCP clients join matches.

mod relay;

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use understudy_operator::ApiClient;
use understudy_operator::api::{IssueTokensRequest, validate_name};
use understudy_operator::daemon::{TerminationSignals, raise_descriptor_limit};
use understudy_operator::files::read_text;
use understudy_protocol::player::MAX_SESSION_COUNT;
use understudy_protocol::program::{Port, Transport};
use understudy_protocol::relay::RELAY_TOKEN_LIFETIME;
use understudy_protocol::token::ConnectToken;
use understudy_proxy::{
    DEFAULT_AMPLIFICATION_ALLOWANCE, Forwarding, Proxy, ProxyOptions, RelayGroup, SharedToken,
};

use self::relay::RelayArguments;
use crate::connection::ConnectionArguments;
use crate::logging::{LogFormat, initialize_logging};

/// A renewed token lists current agents, and follows a match that was started again under its name.
const TOKEN_RENEWAL_INTERVAL: Duration = Duration::from_secs(30);

/// The arguments of `understudy proxy`.
#[derive(clap::Args)]
pub struct ProxyArguments {
    /// Clients of LISTEN_ADDRESS join match NAME, on each transport that it has. PORT selects among
    /// several ports of one transport; the default is the listening port, or else the first
    #[arg(required_unless_present = "serve_routes", value_name = "NAME[:PORT]=LISTEN_ADDRESS")]
    targets: Vec<Target>,

    /// A file of connect tokens, one per line, to use instead of operator credentials
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,

    /// A connect token to use instead of operator credentials. Other users of this machine can
    /// read a command line, so prefer the variable or --token-file
    #[arg(long, env = "UNDERSTUDY_TOKEN", hide_env_values = true)]
    token: Vec<String>,

    /// A UDP client that arrives from the same address through a restarted or another proxy of this
    /// group is the same peer to the program
    #[arg(long, env = "UNDERSTUDY_RELAY_GROUP", value_name = "NAME", value_parser = parse_group_name)]
    relay_group: Option<String>,

    /// With --relay-group, a UDP client without a routing token gets three times the bytes that it sends.
    /// Its address gets this much more each second, and its network eight times as much [default: 512KiB]
    #[arg(
        long,
        env = "UNDERSTUDY_AMPLIFICATION_ALLOWANCE",
        value_name = "SIZE",
        requires = "relay_group"
    )]
    amplification_allowance: Option<ByteSize>,

    #[command(flatten)]
    relay: RelayArguments,

    /// The largest number of threads; each listening socket is served by one
    /// [default: the number of CPUs, at most 8]
    #[arg(long, env = "UNDERSTUDY_PROXY_THREADS", value_name = "COUNT")]
    threads: Option<NonZeroUsize>,

    /// A UDP player leaves after this time without a datagram in either direction
    #[arg(long, value_name = "DURATION", default_value = "5m", value_parser = humantime::parse_duration)]
    udp_idle_timeout: Duration,

    /// The format of the log on standard error
    #[arg(long, value_enum, default_value = "text")]
    log_format: LogFormat,

    #[command(flatten)]
    connection: ConnectionArguments,
}

fn parse_group_name(name: &str) -> Result<String, String> {
    validate_name("relay group", name).map(|()| name.into())
}

/// One `NAME[:PORT]=LISTEN_ADDRESS` argument.
#[derive(Debug, Clone, PartialEq, Eq)]
struct Target {
    match_name: String,
    port_number: Option<u16>,
    listen_address: SocketAddr,
}

impl FromStr for Target {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (name, address) = text
            .split_once('=')
            .ok_or("expected NAME=LISTEN_ADDRESS, such as duel=127.0.0.1:27960")?;
        let (match_name, port_number) = match name.split_once(':') {
            Some((name, number)) => (
                name,
                Some(number.parse().map_err(|error| format!("invalid port {number:?}: {error}"))?),
            ),
            None => (name, None),
        };
        let listen_address = (address.to_socket_addrs())
            .map_err(|error| format!("invalid listen address {address:?}: {error}"))?
            .min_by_key(SocketAddr::is_ipv6)
            .ok_or_else(|| format!("the listen address {address:?} resolves to no IP address"))?;
        Ok(Self { match_name: match_name.to_owned(), port_number, listen_address })
    }
}

impl Target {
    /// Returns at most one of `ports` for each transport.
    fn select_ports(&self, ports: &[Port]) -> Result<Vec<Port>> {
        let select_port = |transport| {
            (ports.iter().copied())
                .filter(|port| port.transport == transport)
                .filter(|port| self.port_number.is_none_or(|number| number == port.number))
                .min_by_key(|port| port.number != self.listen_address.port())
        };
        let selected_ports: Vec<_> =
            [Transport::Udp, Transport::Tcp].into_iter().filter_map(select_port).collect();
        ensure!(
            !selected_ports.is_empty(),
            "match {:?} does not have the requested port; it has {}",
            self.match_name,
            ports.iter().map(Port::to_string).collect::<Vec<_>>().join(", ")
        );
        Ok(selected_ports)
    }
}

/// Runs the proxy until SIGINT or SIGTERM.
pub async fn run_command(arguments: ProxyArguments) -> Result<()> {
    let _log_guard = initialize_logging(arguments.log_format);
    raise_descriptor_limit().context("cannot raise the limit on open files")?;
    let mut tokens = BTreeMap::new();
    let mut relay_group = arguments.relay_group.clone().map_or(RelayGroup::None, RelayGroup::Named);
    let api_client = if arguments.token.is_empty() && arguments.token_file.is_none() {
        let api_client = (arguments.connection.create_client())
            .context("the proxy needs operator credentials, --token or --token-file")?;
        let mut player_id = None;
        if let Some(name) = &arguments.relay_group {
            let key = (api_client.get_relay_key(name).await)
                .with_context(|| format!("cannot get the key of relay group {name:?}"))?;
            (player_id, relay_group) = (Some(key.compute_player_id()), RelayGroup::Keyed(key));
        }
        for Target { match_name, .. } in &arguments.targets {
            let token = fetch_token(&api_client, match_name, player_id).await?;
            tokens.insert(match_name.clone(), SharedToken::new(token));
        }
        Some(api_client)
    } else {
        for token in load_tokens(&arguments.token, arguments.token_file.as_deref())? {
            match tokens.get(&token.match_name) {
                Some(shared_token) => SharedToken::add_token(shared_token, token),
                None => drop(tokens.insert(token.match_name.clone(), SharedToken::new(token))),
            }
        }
        None
    };

    let forwardings = build_forwardings(&arguments.targets, &tokens)?;
    let default_thread_count = std::thread::available_parallelism()?.min(8.try_into()?);
    let allowance = arguments.amplification_allowance.map(|size| size.as_u64());
    let mut options = ProxyOptions {
        max_thread_count: arguments.threads.unwrap_or(default_thread_count),
        udp_idle_timeout: arguments.udp_idle_timeout,
        relay_group,
        amplification_allowance: (arguments.relay_group.as_ref())
            .map(|_| allowance.unwrap_or(DEFAULT_AMPLIFICATION_ALLOWANCE)),
        agent_wildcard_address: None,
        shared_port: None,
    };
    let group = api_client.clone().zip(arguments.relay_group);
    let routing = arguments.relay.prepare_routing(group, &mut options).await?;
    let signals = TerminationSignals::install_handlers()?;
    let proxy = Proxy::start_workers(forwardings.clone(), &options)?;
    for (Forwarding { token, port, .. }, address) in
        forwardings.iter().zip(proxy.get_local_addresses())
    {
        tracing::info!(match_name = token.get_token().match_name, %port, %address, "listening");
    }
    if let Some(api_client) = api_client {
        tokio::spawn(renew_tokens(api_client, tokens));
    }
    arguments.relay.serve_until_exit(&proxy, &options, routing, signals).await
}

fn load_tokens(texts: &[String], path: Option<&Path>) -> Result<Vec<ConnectToken>> {
    let mut tokens = Vec::new();
    for text in texts {
        tokens.push(text.parse().context("invalid --token or UNDERSTUDY_TOKEN")?);
    }
    if let Some(path) = path {
        let content = read_text(path).context("cannot load the token file")?;
        for (index, line) in content.lines().enumerate().filter(|(_, line)| !line.trim().is_empty())
        {
            let context = || format!("invalid token on line {} of {}", index + 1, path.display());
            tokens.push(line.parse().with_context(context)?);
        }
    }
    Ok(tokens)
}

fn build_forwardings(
    targets: &[Target],
    tokens: &BTreeMap<String, SharedToken>,
) -> Result<Vec<Forwarding>> {
    let mut forwardings = Vec::new();
    for target in targets {
        let Some(token) = tokens.get(&target.match_name) else {
            let names: Vec<_> = tokens.keys().collect();
            bail!("no token is for match {:?}; the tokens are for {names:?}", target.match_name);
        };
        for port in target.select_ports(&token.list_ports())? {
            let listen_address = target.listen_address;
            forwardings.push(Forwarding { listen_address, port, token: token.clone() });
        }
    }
    Ok(forwardings)
}

async fn fetch_token(
    api_client: &ApiClient,
    match_name: &str,
    player_id: Option<u64>,
) -> Result<ConnectToken> {
    let request = IssueTokensRequest {
        player_id,
        session_limit: MAX_SESSION_COUNT as u32,
        lifetime_seconds: RELAY_TOKEN_LIFETIME.as_secs() as u32,
        ..IssueTokensRequest::default()
    };
    let tokens = (api_client.issue_tokens(match_name, &request).await)
        .with_context(|| format!("cannot get a token for match {match_name:?}"))?;
    Ok(tokens.first().context("the agent returned no token")?.parse()?)
}

async fn renew_tokens(api_client: ApiClient, tokens: BTreeMap<String, SharedToken>) {
    loop {
        tokio::time::sleep(TOKEN_RENEWAL_INTERVAL).await;
        for (match_name, shared_token) in &tokens {
            // With another player id, the later sessions of a client would have another address.
            let player_id = shared_token.get_token().claims.player_id;
            match fetch_token(&api_client, match_name, Some(player_id)).await {
                Ok(token) => shared_token.replace_token(token),
                Err(error) => tracing::warn!("keeping the previous token: {error:#}"),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select_ports(text: &str) -> Result<Vec<String>> {
        let ports = [(Transport::Udp, 1), (Transport::Udp, 2), (Transport::Tcp, 3)]
            .map(|(transport, number)| Port { transport, number });
        let target: Target = text.parse().map_err(anyhow::Error::msg)?;
        Ok(target.select_ports(&ports)?.iter().map(Port::to_string).collect())
    }

    #[test]
    fn selects_one_port_for_each_transport() {
        assert_eq!(select_ports("duel=127.0.0.1:9").unwrap(), ["udp/1", "tcp/3"]);
        assert_eq!(select_ports("duel=[::1]:2").unwrap(), ["udp/2", "tcp/3"]);
        assert_eq!(select_ports("duel:2=127.0.0.1:1").unwrap(), ["udp/2"]);
    }

    #[test]
    fn reads_a_token_file_that_windows_has_saved() {
        let token = "ust1.iI6YqMDggIEBBGR1ZWwBALjaAQEAwAACAdg2B8CEPQItNefrEL1t6exAhJE7jp0WjwDTaLQhsB9xXm5bpDflRg";
        let text = format!("\u{feff}{token}\r\n\r\n {token} \r\n");
        let utf16_bytes: Vec<u8> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
        let file = tempfile::NamedTempFile::new().unwrap();
        for bytes in [text.as_bytes(), &utf16_bytes] {
            std::fs::write(&file, bytes).unwrap();
            let tokens = load_tokens(&[], Some(file.path())).unwrap();
            assert_eq!(tokens.iter().map(ToString::to_string).collect::<Vec<_>>(), [token; 2]);
        }
    }

    #[test]
    fn names_the_cause_of_an_invalid_target() {
        for (text, expected) in [
            ("duel", "expected NAME=LISTEN_ADDRESS"),
            ("duel:x=127.0.0.1:1", "invalid port \"x\""),
            ("duel=27960", "invalid listen address \"27960\""),
            ("duel:4=127.0.0.1:1", "it has udp/1, udp/2, tcp/3"),
        ] {
            let message = select_ports(text).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
