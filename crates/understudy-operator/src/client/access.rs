//! The calls that manage scoped tokens.

use hyper::Method;

use super::transport::ApiRequest;
use super::{ApiClient, ClientError};
use crate::api::{CreateTokenRequest, ErrorCode, MatchQuery, TokenInfo, validate_name};

impl ApiClient {
    /// Returns once all agents accept the token of `body`.
    pub async fn create_token(&self, body: &CreateTokenRequest) -> Result<TokenInfo, ClientError> {
        body.validate_values().map_err(ClientError::InvalidInput)?;
        self.fetch_json(ApiRequest::new(Method::POST, "/v1/tokens").set_body(body)).await
    }

    /// Returns the scoped tokens that have not expired, sorted by name.
    pub async fn list_tokens(&self) -> Result<Vec<TokenInfo>, ClientError> {
        self.fetch_json(ApiRequest::new(Method::GET, "/v1/tokens")).await
    }

    /// Returns once no agent accepts the token `name`.
    pub async fn revoke_token(&self, name: &str) -> Result<(), ClientError> {
        validate_name("token name", name).map_err(ClientError::InvalidInput)?;
        let tokens = self.list_tokens().await?.into_iter().filter(|token| token.name == name);
        let token = tokens.min_by_key(|token| token.is_revoked).ok_or_else(|| {
            ErrorCode::NotFound.create_error(format!("token {name} does not exist, or has expired"))
        })?;
        // A delayed copy of the request must not revoke a later token with the name.
        let request = ApiRequest::new(Method::DELETE, format!("/v1/tokens/{name}"));
        self.send_command(request.set_query(&MatchQuery { id: Some(token.id) })).await
    }
}
