//! Tokens that allow only a part of the API.

use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use understudy_protocol::token::generate_random_bytes;
use utoipa::ToSchema;

use super::validate_name;

/// The start of every scoped token. An agent refuses any other wrong token without the arbiter.
pub const SCOPED_TOKEN_PREFIX: &str = "scoped-";
/// A token is its prefix and this many hexadecimal digits.
const SECRET_LENGTH: usize = 64;
const DAY_SECONDS: u32 = 86_400;
const DEFAULT_LIFETIME_SECONDS: u32 = 365 * DAY_SECONDS;
const MAX_LIFETIME_SECONDS: u32 = 3660 * DAY_SECONDS;

/// What a token allows.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    ToSchema,
    strum::Display,
    strum::EnumString,
    strum::IntoStaticStr,
    strum::VariantNames,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum TokenScope {
    /// Reading matches and their output, hosts, pools, events and the status page.
    ReadOnly,
    /// Reading matches, pools and events; allocating; issuing connect tokens; stopping the matches of pools.
    Matchmaker,
    /// What a relay needs.
    Relay,
}

/// A request to create a scoped token. Repeating one with the same `token` succeeds.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateTokenRequest {
    /// The name by which the token is listed and revoked.
    pub name: String,
    /// What the token allows.
    pub scope: TokenScope,
    /// The token, which the caller generates: `scoped-` and 64 random hexadecimal digits. The cluster keeps
    /// only its hash.
    pub token: String,
    /// The time until it expires. The default is 365 days, and the maximum 3,660.
    pub lifetime_seconds: Option<u32>,
}

impl CreateTokenRequest {
    /// Returns a request with a new, random token.
    pub fn new(name: String, scope: TokenScope, lifetime_seconds: Option<u32>) -> Self {
        let secret: [u8; SECRET_LENGTH / 2] = generate_random_bytes();
        let token = format!("{SCOPED_TOKEN_PREFIX}{}", hex::encode(secret));
        Self { name, scope, token, lifetime_seconds }
    }

    /// Returns the time until the token expires.
    pub fn get_lifetime_seconds(&self) -> u32 {
        self.lifetime_seconds.unwrap_or(DEFAULT_LIFETIME_SECONDS)
    }

    /// Checks everything that does not depend on the cluster.
    pub fn validate_values(&self) -> Result<(), String> {
        validate_name("token name", &self.name)?;
        let secret = self.token.strip_prefix(SCOPED_TOKEN_PREFIX).unwrap_or_default();
        if secret.len() != SECRET_LENGTH || hex::decode(secret).is_err() {
            return Err(format!(
                "the token must be {SCOPED_TOKEN_PREFIX:?} and {SECRET_LENGTH} hexadecimal digits"
            ));
        }
        match self.get_lifetime_seconds() {
            1..=MAX_LIFETIME_SECONDS => Ok(()),
            seconds => {
                Err(format!("the lifetime is {seconds} s; expected 1 to {MAX_LIFETIME_SECONDS}"))
            }
        }
    }
}

/// A scoped token that has not expired, without its secret.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TokenInfo {
    /// The name of the token. Revoked tokens may share it.
    pub name: String,
    /// The identifier of the token, which is the start of its hash.
    pub id: String,
    /// What the token allows.
    pub scope: TokenScope,
    /// When it expires.
    #[serde(with = "humantime_serde")]
    #[schema(value_type = String, format = DateTime)]
    pub expires_at: SystemTime,
    /// Whether it is revoked.
    pub is_revoked: bool,
}
