//! The destinations to which a match may connect, and the failures that are reported for them.

use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;
use std::{fmt, io};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The largest number of destinations of one match.
const MAX_DESTINATION_COUNT: usize = 32;

const MAX_NAME_BYTES: usize = 253;
const MAX_LABEL_BYTES: usize = 63;

/// The host of a [`Destination`].
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum DestinationHost {
    /// An address. An IPv4-mapped one is stored in its IPv4 form.
    Ip(IpAddr),
    /// A DNS name in lower case, without a final dot. The gateway resolves it.
    Name(String),
}

/// A host and a port, for both TCP and UDP. `Display`, `FromStr` and serde use the form `HOST:PORT`.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Destination {
    /// The host, as the gateway sees it.
    pub host: DestinationHost,
    /// The port number.
    pub port: u16,
}

impl Destination {
    /// Returns the name of the host, unless it is an address.
    pub fn get_name(&self) -> Option<&str> {
        match &self.host {
            DestinationHost::Ip(_) => None,
            DestinationHost::Name(name) => Some(name),
        }
    }
}

/// Checks the number of the `destinations` of one match.
pub fn validate_destinations(destinations: &[Destination]) -> Result<(), String> {
    match destinations.len() {
        0..=MAX_DESTINATION_COUNT => Ok(()),
        count => {
            Err(format!("{count} destinations are given; the maximum is {MAX_DESTINATION_COUNT}"))
        }
    }
}

/// The reason why text is not a [`Destination`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("invalid destination {text:?}: {problem}")]
pub struct DestinationError {
    text: String,
    problem: &'static str,
}

/// Returns whether `name` is a DNS host name. A numeric last label would be read as an IPv4 address.
pub fn is_host_name(name: &str) -> bool {
    let is_valid_label = |label: &str| {
        (1..=MAX_LABEL_BYTES).contains(&label.len())
            && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
    };
    let last_label = name.rsplit('.').next().unwrap_or_default();
    name.len() <= MAX_NAME_BYTES
        && name.split('.').all(is_valid_label)
        && !last_label.bytes().all(|byte| byte.is_ascii_digit())
}

impl FromStr for Destination {
    type Err = DestinationError;

    fn from_str(text: &str) -> Result<Self, DestinationError> {
        let reject = |problem| DestinationError { text: text.to_owned(), problem };
        let (host, port) = text.rsplit_once(':').ok_or_else(|| reject("expected HOST:PORT"))?;
        let port = (port.parse().ok().filter(|&port| port != 0))
            .ok_or_else(|| reject("expected HOST:PORT with a port from 1 to 65535"))?;
        let name = host.strip_suffix('.').unwrap_or(host);
        let host = match text.parse::<SocketAddr>().map(|address| address.ip().to_canonical()) {
            Ok(ip) if ip.is_unspecified() || ip.is_multicast() => {
                return Err(reject("expected the address of one host"));
            }
            Ok(ip) => DestinationHost::Ip(ip),
            Err(_) if is_host_name(name) => DestinationHost::Name(name.to_ascii_lowercase()),
            Err(_) => {
                return Err(reject(
                    "expected a host name, an IPv4 address or an IPv6 address in brackets",
                ));
            }
        };
        Ok(Self { host, port })
    }
}

impl fmt::Display for Destination {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.host {
            DestinationHost::Ip(ip) => SocketAddr::new(*ip, self.port).fmt(formatter),
            DestinationHost::Name(name) => write!(formatter, "{name}:{}", self.port),
        }
    }
}

impl Serialize for Destination {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Destination {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

/// Why a connection, a datagram or a name lookup of the program failed. The output digests of
/// recordings cover the index of the variant.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FailureCause {
    /// The start of the match did not allow the destination.
    NotAllowed,
    /// The socket of the gateway failed with this errno.
    Errno(i32),
    /// The name does not exist.
    UnknownName,
    /// The resolver of the gateway could not tell whether the name exists.
    ResolverFailed,
    /// The session with the gateway ended.
    GatewayLost,
    /// No gateway joined the match before the connection attempt timed out.
    NoGateway,
    /// The match or its gateway has the largest possible number of connections.
    ConnectionLimit,
    /// The buffers of the gateway are full.
    BufferLimit,
}

impl FailureCause {
    /// Returns the cause for an `error` of a socket.
    pub fn from_error(error: &io::Error) -> Self {
        Self::Errno(error.raw_os_error().unwrap_or(EIO))
    }
}

const EIO: i32 = 5;

impl fmt::Display for FailureCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match *self {
            Self::Errno(errno) => return io::Error::from_raw_os_error(errno).fmt(formatter),
            Self::NotAllowed => "no --connect option allows it",
            Self::UnknownName => "the name does not exist",
            Self::ResolverFailed => "the gateway cannot resolve the name",
            Self::GatewayLost => "the gateway was lost",
            Self::NoGateway => "no gateway is available",
            Self::ConnectionLimit => "the connection limit is reached",
            Self::BufferLimit => "the buffer limit of the gateway is reached",
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn normalizes_names_and_addresses() {
        for (text, expected) in [
            ("API.Example.com.:443", "api.example.com:443"),
            ("localhost:1", "localhost:1"),
            ("192.0.2.1:65535", "192.0.2.1:65535"),
            ("[::ffff:192.0.2.1]:80", "192.0.2.1:80"),
            ("[2001:DB8::1]:80", "[2001:db8::1]:80"),
        ] {
            assert_eq!(text.parse::<Destination>().unwrap().to_string(), expected);
        }
    }

    #[test]
    fn rejects_text_that_is_not_one_host_and_port() {
        let long_label = format!("{}:80", "a".repeat(MAX_LABEL_BYTES + 1));
        for text in [
            "",
            "example.com",
            "example.com:0",
            "example.com:65536",
            ":80",
            "*.example.com:80",
            "https://example.com:443",
            "::1:80",
            "0.0.0.0:80",
            "224.0.0.1:80",
            "127.1:80",
            "a..b:80",
            &long_label,
        ] {
            assert!(text.parse::<Destination>().is_err(), "{text}");
        }
    }
}
