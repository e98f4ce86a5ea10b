//! Listings of matches, in which one page is decoded while the agent produces the next.

use std::convert::identity;
use std::fmt::Display;
use std::io::{self, BufRead, Write};

use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::header::CONTENT_ENCODING;
use hyper::{Method, Response};

use super::transport::{ApiRequest, convert_body_error, decode_body};
use super::{ApiClient, ClientError};
use crate::api::{ErrorCode, ListMatchesQuery, MatchInfo, MatchPage, PAGE_ENCODING};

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
    /// `convert` runs on a blocking thread, while the next page arrives.
    pub async fn map_match_pages<T: Send + 'static>(
        &self,
        mut query: ListMatchesQuery,
        convert: fn(Vec<MatchInfo>) -> T,
    ) -> Result<Vec<T>, ClientError> {
        let spawn_decoder = move |line: Vec<u8>| {
            tokio::task::spawn_blocking(move || {
                let page = decode_body::<MatchPage>(&line);
                page.map(|page| (convert(page.matches), page.next_start_after))
            })
        };
        let mut results = Vec::new();
        loop {
            let request =
                ApiRequest::new(Method::GET, "/v1/matches").set_query(&query).accept_page_stream();
            let receive = |response| map_body_lines(response, spawn_decoder);
            let decoders = self.endpoints.send_request(&request, receive).await?;
            if decoders.is_empty() {
                return Err(create_decoding_error("the response is empty"));
            }
            for decoder in decoders {
                let (result, next_start_after) = decoder.await.map_err(create_decoding_error)??;
                results.push(result);
                query.start_after = next_start_after;
            }
            if query.start_after.is_none() {
                return Ok(results);
            }
        }
    }
}

/// Calls `map_line` with each line of the decompressed body as soon as that line has arrived.
async fn map_body_lines<T: Send>(
    response: Response<Incoming>,
    map_line: impl Fn(Vec<u8>) -> T + Send + Sync,
) -> Result<Vec<T>, ClientError> {
    let mut results = Vec::new();
    let mut splitter =
        LineSplitter { line: Vec::new(), handle_line: |line| results.push(map_line(line)) };
    let mut writer: Box<dyn Write + Send> = match response.headers().get(CONTENT_ENCODING) {
        Some(value) if value == PAGE_ENCODING => Box::new(
            zstd::stream::write::Decoder::new(&mut splitter).map_err(create_decoding_error)?,
        ),
        _ => Box::new(&mut splitter),
    };
    let mut body = response.into_body();
    while let Some(frame) = body.frame().await {
        if let Some(bytes) = frame.map_err(convert_body_error)?.data_ref() {
            writer.write_all(bytes).and_then(|()| writer.flush()).map_err(create_decoding_error)?;
        }
    }
    drop(writer);
    if !splitter.line.is_empty() {
        return Err(create_decoding_error("the response ends inside a page"));
    }
    Ok(results)
}

/// Passes each complete line that is written to it to `handle_line`.
struct LineSplitter<F> {
    line: Vec<u8>,
    handle_line: F,
}

impl<F: FnMut(Vec<u8>)> Write for LineSplitter<F> {
    fn write(&mut self, mut bytes: &[u8]) -> io::Result<usize> {
        let length = bytes.read_until(b'\n', &mut self.line)?;
        if self.line.ends_with(b"\n") {
            (self.handle_line)(std::mem::take(&mut self.line));
        }
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn create_decoding_error(error: impl Display) -> ClientError {
    ErrorCode::Internal.create_error(format!("cannot decode a page of matches: {error}")).into()
}
