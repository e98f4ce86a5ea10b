//! The conversion of failures to error responses.

use axum::Json;
use axum::response::{IntoResponse, Response};
use understudy_arbiter::ArbiterError;
use understudy_matchmaking::StoreError;
use understudy_operator::ClientError;
use understudy_operator::api::{ApiError, ErrorCode};

/// An [`ApiError`] that a handler can return.
#[derive(Debug, Clone)]
pub(super) struct RequestError(pub(super) ApiError);

pub(super) type ApiResult<T> = Result<T, RequestError>;

impl RequestError {
    pub(super) fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self(code.create_error(message))
    }

    pub(super) fn reject_request(message: impl ToString) -> Self {
        Self::new(ErrorCode::InvalidRequest, message)
    }

    pub(super) fn has_code(&self, code: ErrorCode) -> bool {
        self.0.code == code
    }
}

impl IntoResponse for RequestError {
    fn into_response(self) -> Response {
        (self.0.code.get_status(), Json(self.0)).into_response()
    }
}

impl From<RequestError> for ApiError {
    fn from(error: RequestError) -> Self {
        error.0
    }
}

impl From<ArbiterError> for RequestError {
    fn from(error: ArbiterError) -> Self {
        let code = match error {
            ArbiterError::Unavailable(_) | ArbiterError::Rejected(_) => {
                ErrorCode::ArbiterUnavailable
            }
            ArbiterError::InvalidRequest(_) => ErrorCode::InvalidRequest,
            _ => ErrorCode::Internal,
        };
        Self::new(code, error)
    }
}

impl From<StoreError> for RequestError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Arbiter(error) => error.into(),
            StoreError::NoMatch => Self::new(ErrorCode::NotFound, error),
            StoreError::Invalid(message) => Self::reject_request(message),
            StoreError::Refused(error) => Self(error),
        }
    }
}

impl From<ClientError> for RequestError {
    fn from(error: ClientError) -> Self {
        match error {
            ClientError::Api(error) => Self(error),
            ClientError::Unreachable(reason) => Self::new(ErrorCode::HostUnavailable, reason),
            ClientError::InvalidInput(reason) => Self::reject_request(reason),
            ClientError::Output(error) => error.into(),
        }
    }
}

impl From<std::io::Error> for RequestError {
    fn from(error: std::io::Error) -> Self {
        Self::new(ErrorCode::Internal, error)
    }
}

impl From<anyhow::Error> for RequestError {
    fn from(error: anyhow::Error) -> Self {
        Self::new(ErrorCode::Internal, format!("{error:#}"))
    }
}

impl From<tokio::task::JoinError> for RequestError {
    fn from(error: tokio::task::JoinError) -> Self {
        Self::new(ErrorCode::Internal, error)
    }
}
