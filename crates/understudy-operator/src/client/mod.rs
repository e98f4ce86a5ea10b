//! The client of the operator API.

mod access;
mod downloads;
mod failover;
mod images;
mod listing;
mod pools;
mod relays;
pub mod transport;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use hyper::Method;
use serde::de::DeserializeOwned;

use self::failover::EndpointSet;
use self::transport::{ApiRequest, Transport, decode_body, read_body};
use crate::AdminConfig;
use crate::api::{
    ApiError, ErrorCode, HostInfo, IssueTokensRequest, MatchDetails, MatchInfo, MatchQuery,
    MigrateRequest, NameGeneration, ReplicaInfo, SignalRequest, StartMatchRequest, StopRequest,
    TokenList, validate_name,
};

/// The reason why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// An agent refused the request or could not complete it.
    #[error(transparent)]
    Api(#[from] ApiError),
    /// No agent answered. A request that changes the cluster may have taken effect.
    #[error("no agent is reachable ({0})")]
    Unreachable(String),
    /// The configuration or an argument is invalid. Nothing was sent.
    #[error("{0}")]
    InvalidInput(String),
    /// A download could not be written.
    #[error("cannot write the download: {0}")]
    Output(io::Error),
}

impl ClientError {
    /// Returns the class of the error if an agent reported it.
    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Api(error) => Some(error.code),
            _ => None,
        }
    }

    /// Returns whether the same call may succeed once a fault has ended.
    pub fn is_transient(&self) -> bool {
        use ErrorCode::{ArbiterUnavailable, HostUnavailable, Timeout};
        matches!(self, Self::Unreachable(_))
            || matches!(self.get_code(), Some(ArbiterUnavailable | HostUnavailable | Timeout))
    }
}

/// Returns the URL path of the match `name`, followed by `suffix`.
pub fn format_match_path(name: &str, suffix: &str) -> Result<String, ClientError> {
    validate_name("match name", name).map_err(ClientError::InvalidInput)?;
    Ok(format!("/v1/matches/{name}{suffix}"))
}

/// Returns the URL path of the host `name`, followed by `suffix`.
pub fn format_host_path(name: &str, suffix: &str) -> Result<String, ClientError> {
    validate_name("host name", name).map_err(ClientError::InvalidInput)?;
    Ok(format!("/v1/hosts/{name}{suffix}"))
}

/// A client of one cluster. Clones share their connections.
///
/// A call goes to another agent when its agent is dead, stopped or cut off from the arbiter or from other hosts.
#[derive(Clone)]
pub struct ApiClient {
    endpoints: Arc<EndpointSet>,
}

impl ApiClient {
    /// Creates a client. It connects on the first call, which needs a tokio runtime.
    pub fn new(config: &AdminConfig) -> Result<Self, ClientError> {
        if config.endpoints.is_empty() {
            return Err(ClientError::InvalidInput("endpoints is empty".into()));
        }
        let transport = Transport::new(&config.ca_certificate, &config.token)?;
        Ok(Self { endpoints: Arc::new(EndpointSet::new(transport, config.endpoints.clone())) })
    }

    /// Returns a client that tries the agent at `api_address` first. The connections are shared.
    #[must_use]
    pub fn prefer_agent(&self, api_address: SocketAddr) -> Self {
        Self { endpoints: Arc::new(self.endpoints.prefer_address(api_address)) }
    }

    /// Returns a client that calls only the agent at `api_address`. The connections are shared.
    #[must_use]
    pub fn select_agent(&self, api_address: SocketAddr) -> Self {
        Self { endpoints: Arc::new(self.endpoints.select_address(api_address)) }
    }

    /// Starts a match, and returns once it is listening, protected and, if possible, staged.
    pub async fn start_match(&self, request: &StartMatchRequest) -> Result<MatchInfo, ClientError> {
        request.validate_values().map_err(ClientError::InvalidInput)?;
        let start = ApiRequest::new(Method::POST, "/v1/matches").set_body(request);
        let query = ApiRequest::new(Method::GET, format_match_path(&request.name, "/generation")?);
        let generation: NameGeneration = self.fetch_json(query).await?;
        self.fetch_json(start.set_query(&generation)).await
    }

    /// Returns the state and the failover history of a match.
    pub async fn get_match(&self, name: &str) -> Result<MatchDetails, ClientError> {
        self.fetch_json(ApiRequest::new(Method::GET, format_match_path(name, "")?)).await
    }

    /// Returns connect tokens in text form.
    pub async fn issue_tokens(
        &self,
        name: &str,
        request: &IssueTokensRequest,
    ) -> Result<Vec<String>, ClientError> {
        let path = format_match_path(name, "/tokens")?;
        let request = ApiRequest::new(Method::POST, path).set_body(request);
        Ok(self.fetch_json::<TokenList>(request).await?.tokens)
    }

    /// Sends SIGTERM, and SIGKILL after `timeout`, each at most once in the life of the match. Returns
    /// once its end is recorded.
    pub async fn stop_match(
        &self,
        name: &str,
        timeout: Duration,
    ) -> Result<MatchInfo, ClientError> {
        let body = StopRequest { timeout_seconds: timeout.as_secs_f64().ceil() as u32 };
        let request = self.create_match_request(Method::POST, name, "/stop").await?;
        self.fetch_json(request.set_body(&body)).await
    }

    /// Sends a signal to the program, and returns once both members have it. Calls with the same
    /// `signal` and `idempotency_key` deliver it once.
    pub async fn signal_match(
        &self,
        name: &str,
        signal: u8,
        idempotency_key: &str,
    ) -> Result<(), ClientError> {
        let body = SignalRequest { signal, id: Some(self.get_match(name).await?.summary.id) };
        let request = ApiRequest::new(Method::POST, format_match_path(name, "/signal")?);
        self.send_command(request.set_body(&body).set_idempotency_key(idempotency_key.into())).await
    }

    /// Moves a member of a match off its host, and returns once it has left.
    pub async fn migrate_match(
        &self,
        name: &str,
        body: &MigrateRequest,
    ) -> Result<MatchInfo, ClientError> {
        let request = self.create_match_request(Method::POST, name, "/migrate").await?;
        self.fetch_json(request.set_body(body)).await
    }

    /// Removes the record of an ended or lost match, which frees its name.
    pub async fn remove_match(&self, name: &str) -> Result<(), ClientError> {
        self.send_removal(self.create_match_request(Method::DELETE, name, "").await?).await
    }

    /// Returns all hosts, sorted by name.
    pub async fn list_hosts(&self) -> Result<Vec<HostInfo>, ClientError> {
        self.fetch_json(ApiRequest::new(Method::GET, "/v1/hosts")).await
    }

    /// Returns the replicas and spares that a host holds now.
    pub async fn list_replicas(&self, host: &str) -> Result<Vec<ReplicaInfo>, ClientError> {
        self.fetch_json(ApiRequest::new(Method::GET, format_host_path(host, "/replicas")?)).await
    }

    /// Cordons a host, moves every replica off it, and returns once it is empty.
    pub async fn drain_host(&self, host: &str) -> Result<(), ClientError> {
        self.send_command(ApiRequest::new(Method::POST, format_host_path(host, "/drain")?)).await
    }

    /// Makes a host refuse new replicas and spares, or accept them again.
    pub async fn set_cordoned(&self, host: &str, is_cordoned: bool) -> Result<(), ClientError> {
        let path = format_host_path(host, if is_cordoned { "/cordon" } else { "/uncordon" })?;
        self.send_command(ApiRequest::new(Method::POST, path)).await
    }

    /// Removes the registration of a host that is down.
    pub async fn remove_host(&self, host: &str) -> Result<(), ClientError> {
        let request = ApiRequest::new(Method::DELETE, format_host_path(host, "")?);
        if self.list_hosts().await?.iter().any(|listed| listed.name == host) {
            self.send_removal(request).await
        } else {
            self.send_command(request).await
        }
    }

    /// Returns the metrics of the agent that answers, in the OpenMetrics text format.
    pub async fn read_metrics(&self) -> Result<String, ClientError> {
        let request = ApiRequest::new(Method::GET, "/metrics");
        let response = self.endpoints.send_request(&request, read_body).await?;
        Ok(String::from_utf8_lossy(response.body()).into_owned())
    }

    /// Returns a request that no retry can apply to a later match with the same name.
    async fn create_match_request(
        &self,
        method: Method,
        name: &str,
        suffix: &str,
    ) -> Result<ApiRequest, ClientError> {
        let query = MatchQuery { id: Some(self.get_match(name).await?.summary.id) };
        Ok(ApiRequest::new(method, format_match_path(name, suffix)?).set_query(&query))
    }

    /// Removes something that has just been seen. A retry finds nothing if an earlier attempt has succeeded.
    async fn send_removal(&self, request: ApiRequest) -> Result<(), ClientError> {
        match self.send_command(request).await {
            Err(error) if error.get_code() == Some(ErrorCode::NotFound) => Ok(()),
            result => result,
        }
    }

    async fn fetch_json<T: DeserializeOwned>(&self, request: ApiRequest) -> Result<T, ClientError> {
        decode_body(self.endpoints.send_request(&request, read_body).await?.body())
    }

    async fn send_command(&self, request: ApiRequest) -> Result<(), ClientError> {
        self.endpoints.send_request(&request, read_body).await.map(drop)
    }
}
