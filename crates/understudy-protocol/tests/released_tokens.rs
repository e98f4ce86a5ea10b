//! The tokens that earlier releases have issued, with the keys of their test clusters. The fixtures never change.

use hex::FromHex;
use understudy_protocol::relay::{RelayKey, RoutingToken};
use understudy_protocol::token::{ClusterKey, ConnectToken};

const KEY_OF_0_3_0: &str = include_str!("release_0_3_0/cluster.key");

fn parse_cluster_key(text: &str) -> ClusterKey {
    ClusterKey::from_bytes(FromHex::from_hex(text.trim()).unwrap())
}

#[test]
fn derives_the_secrets_of_released_connect_tokens() {
    for (key_text, token_text) in [
        (
            include_str!("release_fea19856/cluster.key"),
            include_str!("release_fea19856/connect_token"),
        ),
        (
            include_str!("release_2517e9da/cluster.key"),
            include_str!("release_2517e9da/connect_token"),
        ),
        (KEY_OF_0_3_0, include_str!("release_0_3_0/connect_token")),
    ] {
        let token: ConnectToken = token_text.parse().unwrap();
        let keys = parse_cluster_key(key_text).derive_match_keys(token.match_id);
        assert_eq!(keys.derive_token_secret("duel", &token.claims), token.secret);
        assert_eq!(token.to_string(), token_text.trim());
    }
}

#[test]
fn accepts_a_routing_token_of_release_0_3_0() {
    let token: RoutingToken = include_str!("release_0_3_0/routing_token").trim().parse().unwrap();
    let key = RelayKey::from_cluster_key(&parse_cluster_key(KEY_OF_0_3_0), "eu");
    assert_eq!(key.split_routing_token(&token.0), Some((token, &[][..])));
    assert_eq!(token.get_destination().1, 7000);
}
