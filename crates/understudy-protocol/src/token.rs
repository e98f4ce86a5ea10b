//! The cluster key, the keys derived from it, and connect tokens.
//!
//! A token consists of public claims and a secret that is derived from them. An agent derives the
//! same secret from the claims that a client presents, so it stores nothing per token.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use ring::rand::{SecureRandom, SystemRandom};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::{DecodeError, decode_value, encode_value};
use crate::ids::MatchId;
use crate::program::Port;
use crate::records::MatchDescriptor;
use crate::time::WallTime;

/// The start of the text form of a token. The digit is the format version.
const TOKEN_PREFIX: &str = "ust1.";

/// The longest match name that a token can carry.
pub const MAX_MATCH_NAME_BYTES: usize = 255;

/// Returns bytes from the random number generator of the operating system.
pub fn generate_random_bytes<const LENGTH: usize>() -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    SystemRandom::new().fill(&mut bytes).expect("the operating system provides random bytes");
    bytes
}

/// The secret that all agents of a cluster share.
#[derive(Clone)]
pub struct ClusterKey([u8; 32]);

impl ClusterKey {
    /// Creates a random key.
    pub fn generate_key() -> Self {
        Self(generate_random_bytes())
    }

    /// Wraps stored key material.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// Returns a key that is independent of the key for any other `purpose` or `context`.
    pub fn derive_key(&self, purpose: &str, context: &[u8]) -> [u8; 32] {
        blake3::Hasher::new_keyed(&self.0)
            .update(&(purpose.len() as u64).to_le_bytes())
            .update(purpose.as_bytes())
            .update(context)
            .finalize()
            .into()
    }

    /// Returns the keys with which replicas of `match_id` authenticate players.
    pub fn derive_match_keys(&self, match_id: MatchId) -> MatchKeys {
        let context = match_id.0.to_be_bytes();
        MatchKeys {
            token_key: self.derive_key("player token", &context),
            cookie_key: self.derive_key("player cookie", &context),
        }
    }
}

impl fmt::Debug for ClusterKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ClusterKey(..)")
    }
}

/// The keys of one match. Players never learn them.
#[derive(Clone)]
pub struct MatchKeys {
    token_key: [u8; 32],
    cookie_key: [u8; 32],
}

impl MatchKeys {
    /// Returns the secret of the token that has `claims` for the match `match_name`.
    pub fn derive_token_secret(&self, match_name: &str, claims: &TokenClaims) -> TokenSecret {
        let mut hasher = blake3::Hasher::new_keyed(&self.token_key);
        hasher.update(&claims.encode_bytes()).update(match_name.as_bytes());
        if claims.get_port_mask() != u16::MAX {
            // An agent of release 0.1.0 would ignore the limit, so it must not accept the token. No name
            // contains this byte.
            hasher.update(&[0xff]);
        }
        TokenSecret(hasher.finalize().into())
    }

    /// Returns a tag over `fields` that only a replica of the match can compute.
    pub fn compute_cookie(&self, fields: &[u64]) -> u64 {
        let mut hasher = blake3::Hasher::new_keyed(&self.cookie_key);
        for field in fields {
            hasher.update(&field.to_be_bytes());
        }
        let mut tag = [0; 8];
        hasher.finalize_xof().fill(&mut tag);
        u64::from_be_bytes(tag)
    }
}

impl fmt::Debug for MatchKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("MatchKeys(..)")
    }
}

/// What a token permits.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenClaims {
    /// The player. Tokens of one match with the same value share one count of sessions.
    pub player_id: u64,
    /// The time from which the token admits no new session. Running sessions continue. The claims have
    /// a fixed length, so a token that is limited to some ports stores them here; see [`Self::limit_ports`].
    pub expires_at: WallTime,
    /// The largest number of simultaneous sessions of the player.
    pub session_limit: u32,
}

/// Marks an expiry whose low 16 bits are a mask of ports. As a time it would be after the year 2262.
const PORT_MASK_FLAG: u64 = 1 << 63;

impl TokenClaims {
    /// The length of the encoding.
    pub const ENCODED_BYTES: usize = 20;

    /// Returns these claims for only those of the ports of the match whose index is set in `port_mask`.
    #[must_use]
    pub fn limit_ports(self, port_mask: u16) -> Self {
        let expiry = self.expires_at.0 & !u64::from(u16::MAX);
        Self { expires_at: WallTime(PORT_MASK_FLAG | expiry | u64::from(port_mask)), ..self }
    }

    /// Returns the argument of [`Self::limit_ports`], or all bits.
    pub fn get_port_mask(&self) -> u16 {
        if self.expires_at.0 & PORT_MASK_FLAG == 0 { u16::MAX } else { self.expires_at.0 as u16 }
    }

    /// Returns those of the `ports` of the match that the token opens.
    pub fn select_ports<'a>(&self, ports: &'a [Port]) -> impl Iterator<Item = Port> + use<'a> {
        let port_mask = self.get_port_mask();
        let ports = ports.iter().zip(0..u16::BITS);
        ports.filter(move |(_, index)| port_mask >> index & 1 == 1).map(|(&port, _)| port)
    }

    /// Returns the number of half-closed TCP sessions that a player may have beyond its session limit.
    pub fn get_max_half_closed_count(&self) -> usize {
        const MIN_HALF_CLOSED_COUNT: usize = 16;
        let session_limit = self.session_limit as usize;
        let remaining_count = crate::player::MAX_SESSION_COUNT.saturating_sub(session_limit);
        session_limit.max(MIN_HALF_CLOSED_COUNT).min(remaining_count)
    }

    /// Returns whether a player with `session_count` sessions, of which `half_closed_count` are half-closed,
    /// may have another.
    pub fn admits_session(&self, session_count: usize, half_closed_count: usize) -> bool {
        let exempt_count = half_closed_count.min(self.get_max_half_closed_count());
        session_count.saturating_sub(exempt_count) < self.session_limit as usize
    }

    /// Returns whether the token admits no new session at `wall_time`.
    pub fn has_expired(&self, wall_time: WallTime) -> bool {
        wall_time.0 >= self.expires_at.0 & !PORT_MASK_FLAG
    }

    /// Returns the fields in order, big-endian.
    pub fn encode_bytes(&self) -> [u8; Self::ENCODED_BYTES] {
        let mut bytes = [0; Self::ENCODED_BYTES];
        bytes[..8].copy_from_slice(&self.player_id.to_be_bytes());
        bytes[8..16].copy_from_slice(&self.expires_at.0.to_be_bytes());
        bytes[16..].copy_from_slice(&self.session_limit.to_be_bytes());
        bytes
    }
}

/// The secret of a token, from which the keys of its sessions are derived.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenSecret(pub(crate) [u8; 32]);

impl fmt::Debug for TokenSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("TokenSecret(..)")
    }
}

/// Everything that a player needs to join one match. `Display`, `FromStr` and serde use the text
/// form, which contains the secret.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ConnectToken {
    /// The match.
    pub match_id: MatchId,
    /// The name of the match.
    pub match_name: String,
    /// The ports that the token opens.
    pub ports: Vec<Port>,
    /// The player addresses of some agents, in the order in which a client asks them.
    pub agents: Vec<SocketAddr>,
    /// What the token permits.
    pub claims: TokenClaims,
    /// The proof that the cluster issued `claims`.
    pub secret: TokenSecret,
}

/// Creates a token for the match `descriptor`. A join is fastest if `agents` starts with the
/// primary; it should also list hosts of several racks.
pub fn issue_token(
    cluster_key: &ClusterKey,
    descriptor: &MatchDescriptor,
    claims: TokenClaims,
    agents: Vec<SocketAddr>,
) -> ConnectToken {
    let match_keys = cluster_key.derive_match_keys(descriptor.id);
    ConnectToken {
        match_id: descriptor.id,
        match_name: descriptor.name.clone(),
        ports: claims.select_ports(&descriptor.ports).collect(),
        agents,
        claims,
        secret: match_keys.derive_token_secret(&descriptor.name, &claims),
    }
}

/// The reason why text is not a token.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    /// The text has another format or version.
    #[error("a connect token must start with \"{TOKEN_PREFIX}\"")]
    UnknownFormat,
    /// The text after the prefix is not base64url.
    #[error("the connect token is not valid base64url: {0}")]
    InvalidBase64(#[from] base64::DecodeError),
    /// The token is truncated or corrupt.
    #[error("the connect token is truncated or corrupt: {0}")]
    Malformed(#[from] DecodeError),
}

impl fmt::Display for ConnectToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { match_id, match_name, ports, agents, claims, secret } = self;
        let bytes = encode_value(&(match_id, match_name, ports, agents, claims, secret));
        write!(formatter, "{TOKEN_PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for ConnectToken {
    type Err = TokenError;

    fn from_str(text: &str) -> Result<Self, TokenError> {
        let encoded = text.trim().strip_prefix(TOKEN_PREFIX).ok_or(TokenError::UnknownFormat)?;
        let (match_id, match_name, ports, agents, claims, secret) =
            decode_value(&URL_SAFE_NO_PAD.decode(encoded)?)?;
        Ok(Self { match_id, match_name, ports, agents, claims, secret })
    }
}

impl Serialize for ConnectToken {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for ConnectToken {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}
