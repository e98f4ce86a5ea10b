//! The calls of a matchmaker: pools, allocations and events.

use hyper::Method;

use super::transport::ApiRequest;
use super::{ApiClient, ClientError};
use crate::api::{
    AllocateRequest, Allocation, CreatePoolRequest, EventPage, EventsQuery, NameGeneration,
    PoolInfo, UpdatePoolRequest, validate_pool_name,
};

fn format_pool_path(name: &str, suffix: &str) -> Result<String, ClientError> {
    validate_pool_name(name).map_err(ClientError::InvalidInput)?;
    Ok(format!("/v1/pools/{name}{suffix}"))
}

impl ApiClient {
    /// Creates a pool. Its matches start in the background.
    pub async fn create_pool(&self, body: &CreatePoolRequest) -> Result<PoolInfo, ClientError> {
        let request = ApiRequest::new(Method::POST, "/v1/pools").set_body(body);
        self.fetch_json(self.add_pool_generation(&body.name, request).await?).await
    }

    /// Changes the size or the template of a pool.
    pub async fn update_pool(
        &self,
        name: &str,
        body: &UpdatePoolRequest,
    ) -> Result<PoolInfo, ClientError> {
        let request = ApiRequest::new(Method::POST, format_pool_path(name, "")?).set_body(body);
        self.fetch_json(self.add_pool_generation(name, request).await?).await
    }

    /// Removes a pool, and stops its matches that are not allocated.
    pub async fn remove_pool(&self, name: &str) -> Result<(), ClientError> {
        let request = ApiRequest::new(Method::DELETE, format_pool_path(name, "")?);
        self.send_command(self.add_pool_generation(name, request).await?).await
    }

    /// Returns the pool `name`.
    pub async fn get_pool(&self, name: &str) -> Result<PoolInfo, ClientError> {
        self.fetch_json(ApiRequest::new(Method::GET, format_pool_path(name, "")?)).await
    }

    /// Returns all pools, sorted by name.
    pub async fn list_pools(&self) -> Result<Vec<PoolInfo>, ClientError> {
        self.fetch_json(ApiRequest::new(Method::GET, "/v1/pools")).await
    }

    /// Takes a ready match out of `pool`. Calls with the same `idempotency_key` get the same match, so repeat
    /// one that has failed with a [transient](ClientError::is_transient) error.
    pub async fn allocate_match(
        &self,
        pool: &str,
        idempotency_key: &str,
        body: &AllocateRequest,
    ) -> Result<Allocation, ClientError> {
        body.validate_values(idempotency_key).map_err(ClientError::InvalidInput)?;
        let mut body = body.clone();
        body.request_id.get_or_insert_with(|| format!("{:032x}", fastrand::u128(..)));
        let request = ApiRequest::new(Method::POST, format_pool_path(pool, "/allocations")?);
        self.fetch_json(request.set_body(&body).set_idempotency_key(idempotency_key.into())).await
    }

    /// Returns the next events.
    pub async fn read_events(&self, query: &EventsQuery) -> Result<EventPage, ClientError> {
        self.fetch_json(ApiRequest::new(Method::GET, "/v1/events").set_query(query)).await
    }

    /// Keeps a delayed copy of `request` from undoing a later change of the pool `name`.
    async fn add_pool_generation(
        &self,
        name: &str,
        request: ApiRequest,
    ) -> Result<ApiRequest, ClientError> {
        let query = ApiRequest::new(Method::GET, format_pool_path(name, "/generation")?);
        Ok(request.set_query(&self.fetch_json::<NameGeneration>(query).await?))
    }
}
