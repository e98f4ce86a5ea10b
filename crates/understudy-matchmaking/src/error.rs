//! The errors of the store.

use understudy_arbiter::ArbiterError;
use understudy_operator::api::ApiError;

/// The reason why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The arbiter has failed. A write may have taken effect.
    #[error(transparent)]
    Arbiter(#[from] ArbiterError),
    /// No match record has this name and identifier.
    #[error("the match does not exist")]
    NoMatch,
    /// A value exceeds its limit, or a change of the phase is not allowed. Nothing was written.
    #[error("{0}")]
    Invalid(String),
    /// The request was refused for a reason that has a code in the API.
    #[error(transparent)]
    Refused(#[from] ApiError),
}
