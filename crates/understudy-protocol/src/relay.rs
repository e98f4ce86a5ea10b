//! What the relays of one group share, so that each can continue the clients of another.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::{Deserialize, Serialize};

use crate::ids::MatchId;
use crate::player::packet::ClientTag;
use crate::player::source::SourceId;
use crate::token::{ClusterKey, TokenSecret, generate_random_bytes};

/// The lifetime of the connect tokens of a relay. New clients can join for this long without the API.
pub const RELAY_TOKEN_LIFETIME: Duration = Duration::from_secs(24 * 3600);

const ROUTING_TOKEN_VERSION: u8 = 1;
const ROUTING_TOKEN_BYTES: usize = 24;
const ROUTING_TAG_OFFSET: usize = 16;

/// The prefix of each datagram of one client to the shared port: a version byte, the match id at
/// [`crate::player::MATCH_ID_OFFSET`], the port number, 5 random bytes, and a tag of 8 bytes. Its text form is base64.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct RoutingToken(pub [u8; ROUTING_TOKEN_BYTES]);

impl RoutingToken {
    /// Returns the match and the number of its UDP port.
    pub fn get_destination(&self) -> (MatchId, u16) {
        let [_, match_id @ .., high_byte, low_byte] =
            *self.0.first_chunk::<11>().expect("it has 24 bytes");
        (MatchId(u64::from_be_bytes(match_id)), u16::from_be_bytes([high_byte, low_byte]))
    }
}

impl fmt::Display for RoutingToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&STANDARD.encode(self.0))
    }
}

impl FromStr for RoutingToken {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let bytes = STANDARD.decode(text).ok().and_then(|bytes| bytes.try_into().ok());
        bytes
            .map(Self)
            .ok_or_else(|| format!("a routing token is {ROUTING_TOKEN_BYTES} bytes in base64"))
    }
}

/// The secret of a relay group. Without it, nobody can compute the source id of a client.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayKey([u8; 32]);

impl fmt::Debug for RelayKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("RelayKey(..)")
    }
}

/// A dual-stack socket and an IPv4 socket give the same result for one client.
fn encode_ip(ip: IpAddr) -> [u8; 16] {
    match ip {
        IpAddr::V4(ip) => ip.to_ipv6_mapped().octets(),
        IpAddr::V6(ip) => ip.octets(),
    }
}

impl RelayKey {
    /// Returns the key of the relays of `group` that have credentials of the cluster.
    pub fn from_cluster_key(cluster_key: &ClusterKey, group: &str) -> Self {
        Self(cluster_key.derive_key("relay group", group.as_bytes()))
    }

    /// Returns the key of the relays of `group` that have the connect token with `secret`.
    pub fn from_token_secret(secret: &TokenSecret, group: &str) -> Self {
        Self::from_cluster_key(&ClusterKey::from_bytes(secret.0), group)
    }

    /// `purpose` has no zero byte, and only the last of `fields` may vary in length.
    fn compute_hash<const LENGTH: usize>(&self, purpose: &str, fields: &[&[u8]]) -> [u8; LENGTH] {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(purpose.as_bytes()).update(&[0]);
        fields.iter().for_each(|field| _ = hasher.update(field));
        *hasher.finalize().as_bytes().first_chunk().expect("LENGTH is at most 32")
    }

    /// Returns the player id in the tokens of the group.
    pub fn compute_player_id(&self) -> u64 {
        u64::from_be_bytes(self.compute_hash("player id", &[]))
    }

    /// Returns the tag by which a match sees all sockets of `client_ip` at one IP address.
    pub fn compute_client_tag(&self, client_ip: IpAddr) -> ClientTag {
        self.compute_hash("client tag", &[&encode_ip(client_ip)])
    }

    /// Returns the source id of the socket `client`, which sends to the UDP port `port_number` of a match. With
    /// `routing_token` in it, the holder of another token gains nothing by forging that address.
    pub fn compute_source_id(
        &self,
        client: SocketAddr,
        port_number: u16,
        routing_token: Option<RoutingToken>,
    ) -> SourceId {
        let ports = [client.port(), port_number].map(u16::to_be_bytes);
        let token_bytes = routing_token.as_ref().map_or(&[][..], |token| &token.0);
        SourceId(self.compute_hash(
            "source id",
            &[&encode_ip(client.ip()), ports.as_flattened(), token_bytes],
        ))
    }

    fn compute_routing_tag(&self, fields: &[u8]) -> [u8; ROUTING_TOKEN_BYTES - ROUTING_TAG_OFFSET] {
        self.compute_hash("routing token", &[fields])
    }

    /// Returns a new token for the UDP port `port_number` of `match_id`.
    pub fn issue_routing_token(&self, match_id: MatchId, port_number: u16) -> RoutingToken {
        let mut bytes: [u8; ROUTING_TOKEN_BYTES] = generate_random_bytes();
        bytes[0] = ROUTING_TOKEN_VERSION;
        bytes[1..9].copy_from_slice(&match_id.0.to_be_bytes());
        bytes[9..11].copy_from_slice(&port_number.to_be_bytes());
        let (fields, tag) = bytes.split_at_mut(ROUTING_TAG_OFFSET);
        tag.copy_from_slice(&self.compute_routing_tag(fields));
        RoutingToken(bytes)
    }

    /// Returns the token at the start of `datagram` and the payload after it, if this key has issued that token.
    pub fn split_routing_token<'a>(&self, datagram: &'a [u8]) -> Option<(RoutingToken, &'a [u8])> {
        let (bytes, payload) = datagram.split_first_chunk()?;
        let token = RoutingToken(*bytes);
        let (fields, tag) = token.0.split_at(ROUTING_TAG_OFFSET);
        constant_time_eq::constant_time_eq(&self.compute_routing_tag(fields), tag)
            .then_some((token, payload))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_source_id_depends_on_the_cluster_the_group_the_socket_and_the_port() {
        let compute_id = |key_byte, group, client: &str, port_number| {
            let key = RelayKey::from_cluster_key(&ClusterKey::from_bytes([key_byte; 32]), group);
            key.compute_source_id(client.parse().unwrap(), port_number, None)
        };
        let expected = compute_id(1, "eu", "192.0.2.1:5", 7);
        assert_eq!(compute_id(1, "eu", "[::ffff:192.0.2.1]:5", 7), expected);
        let other_ids = [
            compute_id(2, "eu", "192.0.2.1:5", 7),
            compute_id(1, "us", "192.0.2.1:5", 7),
            compute_id(1, "eu", "192.0.2.2:5", 7),
            compute_id(1, "eu", "192.0.2.1:7", 5),
            compute_id(1, "eu", "192.0.2.1:5", 8),
        ];
        assert!(!other_ids.contains(&expected));
    }
}
