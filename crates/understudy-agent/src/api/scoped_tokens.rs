//! The handlers of scoped tokens, and the copy of their revocations on the disk of this host.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use axum::Json;
use axum::extract::State;
use axum::http::{Method, StatusCode};
use futures_util::future::join_all;
use parking_lot::Mutex;
use understudy_arbiter::Arbiter;
use understudy_core::detector::PeerHealth;
use understudy_matchmaking::{TOKEN_LEASE, TokenStore, TokenTable, get_poll_interval};
use understudy_operator::api::{CreateTokenRequest, MatchQuery, TokenInfo};
use understudy_operator::client::transport::ApiRequest;
use understudy_protocol::records::StoredRecord;

use super::error::{ApiResult, RequestError};
use super::extract::{EmptyBody, JsonBody, PathName, UrlQuery};
use super::forward::SHORT_PROBE_TIMEOUT;
use super::{ApiState, SharedState};
use crate::clock::read_wall_time;
use crate::disk::{FILE_TIMEOUT, run_file_operation};

const REVOCATION_FILE_NAME: &str = "revoked-tokens.json";
/// The table is read this many times less often than the pools. A change is also announced to every host.
const POLL_INTERVAL_FACTOR: u32 = 8;

/// The scoped tokens as this agent knows them.
pub(super) struct ScopedTokens {
    pub store: TokenStore,
    path: PathBuf,
    /// The content of the file. It is locked during a write.
    saved: Arc<Mutex<TokenTable>>,
}

impl ScopedTokens {
    pub fn load_revocations(arbiter: &Arbiter, state_directory: &Path) -> Self {
        let path = state_directory.join(REVOCATION_FILE_NAME);
        let result = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(TokenTable::default()),
            result => {
                result.and_then(|it| TokenTable::decode_record(&it).map_err(io::Error::other))
            }
        };
        let saved = result.unwrap_or_else(|error| {
            tracing::warn!(?path, %error, "cannot read the revoked tokens; using those of the arbiter");
            TokenTable::default()
        });
        Self { store: TokenStore::new(arbiter, saved.clone()), path, saved: Arc::new(saved.into()) }
    }

    /// Exchanges the table with the arbiter, and syncs the revocations to disk.
    async fn refresh_table(&self) -> ApiResult<()> {
        let mut revocations = self.store.synchronize_table().await?.select_revocations();
        if self.saved.try_lock().is_some_and(|saved| *saved == revocations) {
            return Ok(());
        }
        let (path, saved) = (self.path.clone(), self.saved.clone());
        let write_file = move |_: &_| {
            let mut saved = (saved.try_lock_for(FILE_TIMEOUT))
                .ok_or_else(|| anyhow::anyhow!("an earlier write of {path:?} hangs"))?;
            // A later call may have written first.
            revocations.merge_table(&saved, read_wall_time());
            let temporary_path = path.with_extension("tmp");
            let mut file = File::create(&temporary_path)?;
            file.write_all(&revocations.encode_record())?;
            file.sync_all()?;
            fs::rename(temporary_path, &path)?;
            File::open(path.parent().expect("the file is in the state directory"))?.sync_all()?;
            *saved = revocations;
            anyhow::Ok(())
        };
        Ok(run_file_operation(FILE_TIMEOUT, write_file).await?)
    }
}

/// Follows the table, and repairs it at once after a data loss. It never returns.
pub(super) async fn follow_token_table(state: &ApiState) {
    let mut losses = state.arbiter.subscribe_to_data_losses();
    loop {
        let interval = get_poll_interval(state.node.get_membership().count_hosts());
        let delay = match state.tokens.refresh_table().await {
            Ok(()) => POLL_INTERVAL_FACTOR * interval,
            Err(error) => {
                tracing::debug!(error = %error.0, "cannot refresh the scoped tokens");
                TOKEN_LEASE
            }
        };
        _ = tokio::time::timeout(delay, losses.changed()).await;
    }
}

/// Returns once no agent relies on the table from before a change, and each one that answers has saved it.
async fn propagate_change(state: &ApiState) {
    let lease_end = Instant::now() + TOKEN_LEASE;
    let mut hosts = state.node.get_membership().list_hosts();
    hosts.retain(|host| {
        host.health != PeerHealth::Failed && host.record.identity.name != state.host_name
    });
    let requests = Vec::from_iter(hosts.iter().map(|host| {
        let request = ApiRequest::new(Method::POST, "/v1/token-table/refresh");
        state.forward_request(&host.record, request, SHORT_PROBE_TIMEOUT)
    }));
    // A host that fails reads the table before it next accepts a token.
    let (result, ..) = tokio::join!(
        state.tokens.refresh_table(),
        join_all(requests),
        tokio::time::sleep_until(lease_end.into())
    );
    if let Err(error) = result {
        tracing::warn!(error = %error.0, "cannot save the revoked tokens; retrying in the background");
    }
}

/// Serves [`propagate_change`]. It is for agents only.
pub(super) async fn refresh_tokens(
    State(state): SharedState,
    _: EmptyBody,
) -> ApiResult<StatusCode> {
    state.tokens.refresh_table().await.map(|()| StatusCode::NO_CONTENT)
}

/// Create a scoped token.
///
/// Returns once all agents accept it.
#[utoipa::path(
    post, path = "/v1/tokens", request_body = CreateTokenRequest,
    responses((status = OK, description = "The token is valid", body = TokenInfo)),
)]
pub(super) async fn create_token(
    State(state): SharedState,
    JsonBody(request): JsonBody<CreateTokenRequest>,
) -> ApiResult<Json<TokenInfo>> {
    request.validate_values().map_err(RequestError::reject_request)?;
    let create_token = |table: &mut TokenTable| table.create_token(&request, read_wall_time());
    let token = state.tokens.store.change_table(create_token).await?;
    tracing::info!(name = token.name, id = token.id, scope = %token.scope, "created a token");
    propagate_change(&state).await;
    Ok(Json(token))
}

/// List the scoped tokens that have not expired.
#[utoipa::path(
    get, path = "/v1/tokens",
    responses((status = OK, description = "The tokens, sorted by name", body = Vec<TokenInfo>)),
)]
pub(super) async fn list_tokens(State(state): SharedState) -> ApiResult<Json<Vec<TokenInfo>>> {
    let list_tokens = |table: &mut TokenTable| Ok(table.list_tokens(read_wall_time()));
    Ok(Json(state.tokens.store.change_table(list_tokens).await?))
}

/// Revoke a scoped token.
///
/// Returns once no agent accepts it. With `id`, a later token with the name stays valid.
#[utoipa::path(
    delete, path = "/v1/tokens/{name}",
    params(("name" = String, Path), ("id" = Option<String>, Query, description = "The `id` of the token")),
    responses((status = NO_CONTENT, description = "The token is revoked")),
)]
pub(super) async fn revoke_token(
    State(state): SharedState,
    PathName(name): PathName,
    UrlQuery(query): UrlQuery<MatchQuery>,
    _: EmptyBody,
) -> ApiResult<StatusCode> {
    state.tokens.store.change_table(|table| table.revoke_token(&name, query.id.as_deref())).await?;
    tracing::info!(name, "revoked a token");
    propagate_change(&state).await;
    Ok(StatusCode::NO_CONTENT)
}
