//! Encodes a `MatchPage` one batch at a time, and compresses it if the client accepts that.

use std::io::{self, Write};

use axum::http::header::{ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_TYPE, VARY};
use axum::http::{HeaderMap, HeaderValue};
use axum::response::{IntoResponse, Response};
use understudy_operator::api::{MatchInfo, NEXT_PAGE_HEADER, PAGE_ENCODING};

const COMPRESSION_LEVEL: i32 = 1;
/// JSON goes to the compressor in pieces of this size, which stay in the cache.
const COMPRESSION_INPUT_BYTES: usize = 128 << 10;

pub(super) struct PageEncoder {
    /// The text that the compressor has not taken, or all text if there is no compressor.
    json: Vec<u8>,
    compressor: Option<zstd::Encoder<'static, Vec<u8>>>,
    is_empty: bool,
}

impl PageEncoder {
    pub(super) fn new(request_headers: &HeaderMap) -> io::Result<Self> {
        let compressor = accepts_compression(request_headers)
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

    pub(super) fn finish_page(mut self, next_start_after: Option<&str>) -> io::Result<Response> {
        write!(self.json, r#"],"next_start_after":{}}}"#, serde_json::json!(next_start_after))?;
        let mut headers = HeaderMap::new();
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        headers.insert(VARY, ACCEPT_ENCODING.into());
        if let Some(name) = next_start_after.and_then(|name| name.parse().ok()) {
            headers.insert(NEXT_PAGE_HEADER, name);
        }
        let Some(mut compressor) = self.compressor else {
            return Ok((headers, self.json).into_response());
        };
        compressor.write_all(&self.json)?;
        headers.insert(CONTENT_ENCODING, HeaderValue::from_static(PAGE_ENCODING));
        Ok((headers, compressor.finish()?).into_response())
    }
}

/// Returns whether `Accept-Encoding` names `PAGE_ENCODING` with a weight above 0.
fn accepts_compression(headers: &HeaderMap) -> bool {
    let values = headers.get_all(ACCEPT_ENCODING).iter().filter_map(|value| value.to_str().ok());
    values.flat_map(|value| value.split(',')).any(|item| {
        let (coding, parameter) = item.split_once(';').unwrap_or((item, "q=1"));
        let weight = parameter.trim().strip_prefix("q=").and_then(|text| text.parse::<f32>().ok());
        coding.trim().eq_ignore_ascii_case(PAGE_ENCODING) && weight.is_some_and(|it| it > 0.0)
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
            let response = PageEncoder::new(&headers).unwrap().finish_page(Some("a")).unwrap();
            assert_eq!(response.headers().contains_key(CONTENT_ENCODING), is_compressed, "{value}");
            assert_eq!(response.headers()[NEXT_PAGE_HEADER], "a");
        }
    }
}
