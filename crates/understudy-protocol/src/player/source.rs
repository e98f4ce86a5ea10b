//! The name under which interchangeable relays know one socket of a UDP client.

use serde::{Deserialize, Serialize};

use super::packet::SessionIdentity;

/// Identifies a socket behind a relay. A UDP session that joins with the source id of an earlier session of its
/// player id replaces that session, and has its address in the match. It is never all zeros.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceId(pub [u8; 16]);

/// Returns the `identity` field of [`crate::log::Event::Join`].
pub fn encode_logged_identity(identity: &SessionIdentity, source_id: Option<SourceId>) -> Vec<u8> {
    identity.encode_bytes().into_iter().chain(source_id.into_iter().flat_map(|it| it.0)).collect()
}

/// Parses the result of [`encode_logged_identity`].
pub fn decode_logged_identity(bytes: &[u8]) -> Option<(SessionIdentity, Option<SourceId>)> {
    let (identity, remainder) = bytes.split_at_checked(SessionIdentity::ENCODED_BYTES)?;
    let source_id = match remainder {
        [] => None,
        _ => Some(SourceId(remainder.try_into().ok()?)),
    };
    Some((SessionIdentity::decode_bytes(identity)?, source_id))
}
