//! The table `images` in the configuration of an agent.

use std::net::SocketAddr;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

const DEFAULT_CACHE_BYTES: u64 = 32 << 30;

/// Where an agent gets images, and how many it keeps. An absent value selects the default.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ImageSettings {
    /// The registries that the agent may contact, beside those for which its user has a login of Docker. Each
    /// is `HOST[:PORT]`, the same after `http://` for a registry without TLS, or `*` for all.
    pub registries: Option<Vec<String>>,
    /// The disk space for images that no match of the host uses. The default is 32 GiB.
    #[serde(serialize_with = "serialize_exact_size")]
    pub cache_size: Option<ByteSize>,
}

impl ImageSettings {
    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// Returns `registries` or its default. The callers of an API on loopback can reach every address that
    /// the agent can, so only they may name any registry.
    pub fn list_registries(&self, api_address: SocketAddr) -> Vec<String> {
        let get_default = || Vec::from_iter(api_address.ip().is_loopback().then(|| "*".to_owned()));
        self.registries.clone().unwrap_or_else(get_default)
    }

    /// Returns `cache_size` or its default.
    pub fn get_cache_bytes(&self) -> u64 {
        self.cache_size.map_or(DEFAULT_CACHE_BYTES, |size| size.as_u64())
    }
}

/// The text form of a [`ByteSize`] is rounded to one decimal, so this writes the byte count.
pub(crate) fn serialize_exact_size<S: serde::Serializer>(
    size: &Option<ByteSize>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    size.map(|size| size.as_u64()).serialize(serializer)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_api_on_loopback_allows_all_registries_by_default() {
        let list_defaults =
            |address: &str| ImageSettings::default().list_registries(address.parse().unwrap());
        assert_eq!(list_defaults("127.0.0.2:7400"), ["*"]);
        assert!(
            list_defaults("0.0.0.0:7400").is_empty() && list_defaults("192.0.2.1:7400").is_empty()
        );
    }
}
