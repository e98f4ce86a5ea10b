//! Relay groups.

use hyper::Method;
use understudy_protocol::relay::RelayKey;

use super::transport::ApiRequest;
use super::{ApiClient, ClientError, format_match_path};
use crate::api::{
    CreateRouteRequest, CreatedRoute, RelayGroupKey, RelayRoute, RelayTable, RelayTableQuery,
    RouteInfo, validate_name,
};

fn format_group_path(group: &str, suffix: &str) -> Result<String, ClientError> {
    validate_name("relay group", group).map_err(ClientError::InvalidInput)?;
    Ok(format!("/v1/relay-groups/{group}{suffix}"))
}

fn create_group_request(group: &str, suffix: &str) -> Result<ApiRequest, ClientError> {
    Ok(ApiRequest::new(Method::GET, format_group_path(group, suffix)?))
}

impl ApiClient {
    /// Makes the relays of a group serve the match `name` until it ends. It is safe to repeat.
    pub async fn create_route(
        &self,
        name: &str,
        request: &CreateRouteRequest,
    ) -> Result<CreatedRoute, ClientError> {
        request.validate_values().map_err(ClientError::InvalidInput)?;
        let path = format_match_path(name, "/routes")?;
        self.fetch_json(ApiRequest::new(Method::POST, path).set_body(request)).await
    }

    /// Returns the routes of `group`.
    pub async fn list_routes(&self, group: &str) -> Result<Vec<RouteInfo>, ClientError> {
        self.fetch_json(create_group_request(group, "/routes")?).await
    }

    /// Returns what the relays of `group` serve, or its changes after the revision `changed_since`.
    pub async fn get_relay_table(
        &self,
        group: &str,
        changed_since: Option<u64>,
    ) -> Result<RelayTable, ClientError> {
        let query = RelayTableQuery { changed_since };
        self.fetch_json(create_group_request(group, "/table")?.set_query(&query)).await
    }

    /// Stores `route` of an earlier table of `group` again, if the arbiter has lost it. It is safe to repeat.
    pub async fn restore_route(
        &self,
        group: &str,
        route: &RelayRoute,
    ) -> Result<RouteInfo, ClientError> {
        let path = format_group_path(group, "/table")?;
        self.fetch_json(ApiRequest::new(Method::POST, path).set_body(route)).await
    }

    /// Returns the secret of the relays of `group`.
    pub async fn get_relay_key(&self, group: &str) -> Result<RelayKey, ClientError> {
        Ok(self.fetch_json::<RelayGroupKey>(create_group_request(group, "/key")?).await?.key)
    }
}
