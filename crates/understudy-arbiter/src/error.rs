//! The errors of a client.

use understudy_protocol::records::RecordError;

/// The reason why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum ArbiterError {
    /// The call timed out or the queue was full. A write may have taken effect, or may yet.
    /// The text names each endpoint and its latest failure.
    #[error("arbiter unavailable: {0}")]
    Unavailable(String),
    /// The server refused the request, for example because its quota is exhausted. An earlier
    /// transmission of a write may have taken effect. The text names the endpoint and the cause.
    #[error("arbiter rejected the request: {0}")]
    Rejected(String),
    /// The configuration cannot be used.
    #[error("invalid arbiter configuration: {0}")]
    InvalidConfig(String),
    /// An argument is outside its limits. No record was changed.
    #[error("invalid arbiter request: {0}")]
    InvalidRequest(String),
    /// A stored value could not be decoded.
    #[error("cannot read arbiter key {key:?}: {cause}")]
    InvalidRecord {
        /// The key of the value.
        key: String,
        /// The decoding error.
        cause: RecordError,
    },
}
