//! The body of every error response.

use hyper::StatusCode;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The class of an error, for programs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The request is malformed or exceeds a limit.
    InvalidRequest,
    /// The token is missing, wrong, revoked or expired.
    Unauthorized,
    /// The scope of the token does not allow the request.
    Forbidden,
    /// The match, host or file does not exist.
    NotFound,
    /// Another match has the name.
    NameTaken,
    /// The state of the match or host does not allow the request.
    Conflict,
    /// The program cannot be executed, or it ended or did not listen during the start.
    ProgramFailed,
    /// The pool has no ready match. The request has allocated none.
    PoolEmpty,
    /// Events after the cursor may have been deleted or lost.
    CursorExpired,
    /// No suitable host has room.
    NoCapacity,
    /// The arbiter did not answer.
    ArbiterUnavailable,
    /// The agent that must serve the request did not answer.
    HostUnavailable,
    /// The operation did not complete in time.
    Timeout,
    /// The agent failed for another reason.
    #[serde(other)]
    Internal,
}

impl ErrorCode {
    /// Returns the HTTP status of a response with this code.
    pub fn get_status(self) -> StatusCode {
        match self {
            Self::InvalidRequest => StatusCode::BAD_REQUEST,
            Self::Unauthorized => StatusCode::UNAUTHORIZED,
            Self::Forbidden => StatusCode::FORBIDDEN,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::NameTaken | Self::Conflict | Self::PoolEmpty => StatusCode::CONFLICT,
            Self::CursorExpired => StatusCode::GONE,
            Self::ProgramFailed => StatusCode::UNPROCESSABLE_ENTITY,
            Self::NoCapacity | Self::ArbiterUnavailable | Self::HostUnavailable => {
                StatusCode::SERVICE_UNAVAILABLE
            }
            Self::Timeout => StatusCode::GATEWAY_TIMEOUT,
            Self::Internal => StatusCode::INTERNAL_SERVER_ERROR,
        }
    }

    /// Returns an error of this class.
    pub fn create_error(self, message: impl ToString) -> ApiError {
        ApiError { code: self, message: message.to_string() }
    }
}

/// The reason why a request failed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    /// The class of the error.
    pub code: ErrorCode,
    /// The cause, for people.
    pub message: String,
}
