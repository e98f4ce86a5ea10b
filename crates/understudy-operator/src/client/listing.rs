//! Listings of matches, in which one page is decoded while the agent produces the next.

use std::convert::identity;
use std::fmt::Display;

use bytes::Bytes;
use futures_util::future::OptionFuture;
use hyper::header::CONTENT_ENCODING;
use hyper::{Method, Response};

use super::transport::{ApiRequest, decode_body, read_body};
use super::{ApiClient, ClientError};
use crate::api::{
    ErrorCode, ListMatchesQuery, MatchInfo, MatchPage, NEXT_PAGE_HEADER, PAGE_ENCODING,
};

impl ApiClient {
    /// Returns all matches, sorted by name.
    pub async fn list_matches(&self) -> Result<Vec<MatchInfo>, ClientError> {
        self.find_matches(ListMatchesQuery::default()).await
    }

    /// Returns the matches that `query` selects, from all pages, sorted by name.
    pub async fn find_matches(
        &self,
        query: ListMatchesQuery,
    ) -> Result<Vec<MatchInfo>, ClientError> {
        Ok(self.map_match_pages(query, identity).await?.into_iter().flatten().collect())
    }

    /// Returns the result of `convert` for each page of `query`, in order. A page may be empty.
    /// `convert` runs on a blocking thread, during the request for the next page.
    pub async fn map_match_pages<T: Send + 'static>(
        &self,
        query: ListMatchesQuery,
        convert: fn(Vec<MatchInfo>) -> T,
    ) -> Result<Vec<T>, ClientError> {
        let mut results = Vec::new();
        let mut response = self.fetch_page(&query, query.start_after.clone()).await?;
        loop {
            let header = response.headers().get(NEXT_PAGE_HEADER);
            let next_name = header.and_then(|value| value.to_str().ok()).map(String::from);
            let decoder = tokio::task::spawn_blocking(move || {
                decode_page(&response).map(|page| (convert(page.matches), page.next_start_after))
            });
            let prefetch = next_name.map(|name| self.fetch_page(&query, Some(name)));
            let next_response = OptionFuture::from(prefetch).await.transpose()?;
            let (result, next_start_after) = decoder.await.map_err(create_decoding_error)??;
            results.push(result);
            response = match (next_start_after, next_response) {
                (None, _) => return Ok(results),
                (_, Some(next_response)) => next_response,
                // An agent of an earlier release sends no `NEXT_PAGE_HEADER`.
                (start_after, None) => self.fetch_page(&query, start_after).await?,
            };
        }
    }

    async fn fetch_page(
        &self,
        query: &ListMatchesQuery,
        start_after: Option<String>,
    ) -> Result<Response<Bytes>, ClientError> {
        let query = ListMatchesQuery { start_after, ..query.clone() };
        let request = ApiRequest::new(Method::GET, "/v1/matches").set_query(&query);
        self.endpoints.send_request(&request.accept_compression(), read_body).await
    }
}

fn decode_page(response: &Response<Bytes>) -> Result<MatchPage, ClientError> {
    let body = &response.body()[..];
    if response.headers().get(CONTENT_ENCODING).is_some_and(|value| value == PAGE_ENCODING) {
        return decode_body(&zstd::decode_all(body).map_err(create_decoding_error)?);
    }
    decode_body(body)
}

fn create_decoding_error(error: impl Display) -> ClientError {
    ErrorCode::Internal.create_error(format!("cannot decode a page of matches: {error}")).into()
}
