//! Encodes a `MatchPage` one batch at a time, and compresses it if the client accepts that.

use std::io::{self, Write};

use axum::body::Body;
use axum::http::header::{ACCEPT, ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_TYPE, VARY};
use axum::http::{HeaderMap, HeaderName};
use axum::response::{IntoResponse, Response};
use understudy_operator::api::{MatchInfo, PAGE_ENCODING, PAGE_STREAM_MEDIA_TYPE};

const COMPRESSION_LEVEL: i32 = 1;
/// JSON goes to the compressor in pieces of this size, which stay in the cache.
const COMPRESSION_INPUT_BYTES: usize = 128 << 10;

/// The representation of a listing that a request accepts.
#[derive(Clone, Copy)]
pub(super) struct PageFormat {
    /// Whether the body may have several pages, one on each line.
    pub(super) is_stream: bool,
    is_compressed: bool,
}

impl PageFormat {
    pub(super) fn negotiate_format(request_headers: &HeaderMap) -> Self {
        Self {
            is_stream: accepts_value(request_headers, ACCEPT, PAGE_STREAM_MEDIA_TYPE),
            is_compressed: accepts_value(request_headers, ACCEPT_ENCODING, PAGE_ENCODING),
        }
    }

    pub(super) fn create_response(self, body: Body) -> Response {
        let media_type = if self.is_stream { PAGE_STREAM_MEDIA_TYPE } else { "application/json" };
        let encoding = self.is_compressed.then_some([(CONTENT_ENCODING, PAGE_ENCODING)]);
        ([(CONTENT_TYPE, media_type), (VARY, "accept, accept-encoding")], encoding, body)
            .into_response()
    }
}

pub(super) struct PageEncoder {
    /// The text that the compressor has not taken, or all text if there is no compressor.
    json: Vec<u8>,
    compressor: Option<zstd::Encoder<'static, Vec<u8>>>,
    is_empty: bool,
}

impl PageEncoder {
    pub(super) fn new(format: PageFormat) -> io::Result<Self> {
        let compressor = (format.is_compressed)
            .then(|| zstd::Encoder::new(Vec::new(), COMPRESSION_LEVEL))
            .transpose()?;
        Ok(Self { json: br#"{"matches":["#.into(), compressor, is_empty: true })
    }

    pub(super) fn append_match(&mut self, summary: &MatchInfo) -> io::Result<()> {
        if !std::mem::take(&mut self.is_empty) {
            self.json.push(b',');
        }
        serde_json::to_writer(&mut self.json, summary)?;
        if let Some(compressor) = &mut self.compressor
            && self.json.len() >= COMPRESSION_INPUT_BYTES
        {
            compressor.write_all(&self.json)?;
            self.json.clear();
        }
        Ok(())
    }

    /// Returns one line of JSON, or one zstd frame that holds it.
    pub(super) fn finish_page(mut self, next_start_after: Option<&str>) -> io::Result<Vec<u8>> {
        writeln!(self.json, r#"],"next_start_after":{}}}"#, serde_json::json!(next_start_after))?;
        let Some(mut compressor) = self.compressor else { return Ok(self.json) };
        compressor.write_all(&self.json)?;
        compressor.finish()
    }
}

/// Returns whether the header `name` lists `expected` with a weight above 0.
fn accepts_value(headers: &HeaderMap, name: HeaderName, expected: &str) -> bool {
    let values = headers.get_all(name).iter().filter_map(|value| value.to_str().ok());
    values.flat_map(|value| value.split(',')).any(|item| {
        let (value, parameter) = item.split_once(';').unwrap_or((item, "q=1"));
        let weight = parameter.trim().strip_prefix("q=").and_then(|text| text.parse::<f32>().ok());
        value.trim().eq_ignore_ascii_case(expected) && weight.is_some_and(|it| it > 0.0)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compresses_only_if_the_client_accepts_it() {
        for (value, is_compressed) in [
            ("zstd", true),
            ("gzip, ZSTD; q=0.5", true),
            ("gzip, br", false),
            ("zstd;q=0", false),
            ("", false),
        ] {
            let headers = HeaderMap::from_iter([(ACCEPT_ENCODING, value.parse().unwrap())]);
            let response = PageFormat::negotiate_format(&headers).create_response(Body::empty());
            assert_eq!(response.headers().contains_key(CONTENT_ENCODING), is_compressed, "{value}");
        }
    }
}
