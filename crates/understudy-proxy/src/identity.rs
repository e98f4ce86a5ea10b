//! How a match recognises the clients of a proxy.

use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;
use std::sync::LazyLock;

use understudy_client::{ConnectToken, Port, SourceId, Transport};
use understudy_protocol::player::packet::ClientTag;
use understudy_protocol::relay::{RelayKey, RoutingToken};
use understudy_protocol::token::generate_random_bytes;

/// The proxies through which a UDP client is the same peer to a program.
#[derive(Debug, Clone, Default)]
pub enum RelayGroup {
    /// Only this process.
    #[default]
    None,
    /// Those that have this key. The player id of their tokens must be [`RelayKey::compute_player_id`].
    Keyed(RelayKey),
    /// Those that have this name and the same connect token.
    Named(String),
}

impl RelayGroup {
    /// Returns the salt and the source id for a new session of `client`.
    ///
    /// The salt is random but for the tag of the IP address, so no two sessions share a key, and a match sees
    /// all sockets of one client at one address. The tag is keyed, because the salt is not encrypted.
    pub(crate) fn create_identity(
        &self,
        token: &ConnectToken,
        port: Port,
        client: SocketAddr,
        routing_token: Option<RoutingToken>,
    ) -> ([u8; 16], Option<SourceId>) {
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        const TAG_BYTES: usize = size_of::<ClientTag>();
        let key = match self {
            Self::None => None,
            Self::Keyed(key) => Some(key.clone()),
            Self::Named(name) => Some(RelayKey::from_token_secret(&token.secret, name)),
        };
        let mut salt = generate_random_bytes();
        let tag = &mut salt[..TAG_BYTES];
        match &key {
            Some(key) => tag.copy_from_slice(&key.compute_client_tag(client.ip())),
            None => {
                let hash = HASHER.hash_one(client.ip().to_canonical());
                tag.copy_from_slice(&hash.to_le_bytes()[..TAG_BYTES]);
            }
        }
        let key = key.filter(|_| port.transport == Transport::Udp);
        (salt, key.map(|key| key.compute_source_id(client, port.number, routing_token)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tokens::tests::{TCP_PORT, UDP_PORT, create_token};

    #[test]
    fn sessions_of_one_socket_share_a_source_id_and_a_tag_but_no_salt() {
        let (token, client) = (create_token(1, 1, 1), ([192, 0, 2, 1], 5).into());
        let [first, second, stream] = [UDP_PORT, UDP_PORT, TCP_PORT]
            .map(|port| RelayGroup::Named("eu".into()).create_identity(&token, port, client, None));
        assert!(first.1.is_some() && first.1 == second.1 && stream.1.is_none());
        assert!(
            first.0 != second.0 && first.0[..6] == second.0[..6] && first.0[..6] == stream.0[..6]
        );
        assert_eq!(RelayGroup::None.create_identity(&token, UDP_PORT, client, None).1, None);
    }
}
