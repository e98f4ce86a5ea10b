//! The calls that download the output, the written files and the recording of a match.

use std::fs::File;
use std::future::ready;
use std::io::{Seek, Write};

use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::{Method, Response};

use super::transport::{ApiRequest, convert_body_error, parse_header, read_body};
use super::{ApiClient, ClientError, format_match_path};
use crate::api::{
    ARTIFACT_LENGTH_HEADER, ApiError, ErrorCode, LOG_COMPLETE_HEADER, LogChunk, LogsQuery,
    MatchState,
};

/// The number of times that a download may break off. The hosts of both copies and the serving agent can fail.
const MAX_INTERRUPTION_COUNT: usize = 3;

/// Writes `body` to `output`, and adds each written byte to `byte_count`.
async fn write_body(
    mut body: Incoming,
    output: &mut impl Write,
    byte_count: &mut u64,
) -> Result<(), ClientError> {
    while let Some(frame) = body.frame().await {
        if let Some(bytes) = frame.map_err(convert_body_error)?.data_ref() {
            output.write_all(bytes).map_err(ClientError::Output)?;
            *byte_count += bytes.len() as u64;
        }
    }
    Ok(())
}

impl ApiClient {
    /// Returns the standard output and standard error of a match from `query.offset` on.
    pub async fn read_logs(&self, name: &str, query: &LogsQuery) -> Result<LogChunk, ClientError> {
        let path = format_match_path(name, "/logs")?;
        let request = ApiRequest::new(Method::GET, path).set_query(query);
        let (head, bytes) = self.endpoints.send_request(&request, read_body).await?.into_parts();
        let is_complete = head.headers.get(LOG_COMPLETE_HEADER).is_some_and(|it| it == "true");
        Ok(LogChunk {
            bytes,
            is_complete,
            length: parse_header(&head.headers, ARTIFACT_LENGTH_HEADER),
        })
    }

    /// Returns once the files of the match can be downloaded, and otherwise fails with the cause. It waits for as
    /// long as an export or a copy advances.
    pub async fn wait_for_files(&self, name: &str) -> Result<(), ClientError> {
        let request = self.create_match_request(Method::GET, name, "/files").await?;
        self.open_download(&request).await.map(drop)
    }

    /// Replaces the content of `output` with a tar archive of the files that the match has written.
    pub async fn download_files(&self, name: &str, output: &mut File) -> Result<(), ClientError> {
        let request = self.create_match_request(Method::GET, name, "/files").await?;
        let mut interruption_count = 0;
        loop {
            output.set_len(0).and_then(|()| output.rewind()).map_err(ClientError::Output)?;
            match write_body(self.open_download(&request).await?.into_body(), output, &mut 0).await
            {
                Err(ClientError::Unreachable(_)) if interruption_count < MAX_INTERRUPTION_COUNT => {
                    interruption_count += 1;
                }
                result => return result,
            }
        }
    }

    /// Writes the recording of the match to `output`, and returns its length. After a failure, `output` has a prefix of it.
    pub async fn download_recording(
        &self,
        name: &str,
        output: &mut impl Write,
    ) -> Result<u64, ClientError> {
        let summary = self.get_match(name).await?.summary;
        let request = ApiRequest::new(Method::GET, format_match_path(name, "/recording")?);
        let mut query = LogsQuery { id: Some(summary.id), ..LogsQuery::default() };
        let mut interruption_count = 0;
        loop {
            let start_offset = query.offset;
            let response = self.open_download(&request.clone().set_query(&query)).await?;
            // Without a length, each request would get the bytes that a running match has added since.
            let has_length = response.headers().contains_key(ARTIFACT_LENGTH_HEADER);
            match write_body(response.into_body(), output, &mut query.offset).await {
                // Another host may have a longer copy.
                Ok(()) if summary.state == MatchState::Lost && query.offset > start_offset => {}
                Err(ClientError::Unreachable(_))
                    if !has_length && interruption_count == MAX_INTERRUPTION_COUNT =>
                {
                    let message = format!(
                        "the recording of match {name} may continue after offset {}: its primary does not answer",
                        query.offset
                    );
                    return Err(ApiError { code: ErrorCode::HostUnavailable, message }.into());
                }
                Err(ClientError::Unreachable(_)) if has_length && query.offset > start_offset => {}
                Err(ClientError::Unreachable(_)) if interruption_count < MAX_INTERRUPTION_COUNT => {
                    interruption_count += 1;
                }
                result => return result.map(|()| query.offset),
            }
        }
    }

    async fn open_download(&self, request: &ApiRequest) -> Result<Response<Incoming>, ClientError> {
        self.endpoints.send_request(request, |response| ready(Ok(response))).await
    }
}
