//! The framing of the body of an HTTP/1.1 request (RFC 9112).

use httparse::Status;
use serde::{Deserialize, Serialize};

use super::MAX_HEAD_BYTES;
use crate::call::{CallError, CallResult};

/// What the body continues with.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum BodyDecoder {
    Data {
        remaining_length: u64,
        is_chunk: bool,
    },
    ChunkSize,
    /// The line break after a chunk.
    ChunkEnd,
    Trailers,
    End,
}

impl BodyDecoder {
    /// Returns the length of the next unit of `input`, and the part of the body in it. `None` means that
    /// it needs more input.
    pub fn decode_unit<'a>(&mut self, input: &'a [u8]) -> CallResult<Option<(usize, &'a [u8])>> {
        let describe_error = || CallError::describe_malformed_request("invalid chunked encoding");
        if let Self::Data { remaining_length, is_chunk } = self {
            let length = input.len().min(*remaining_length as usize);
            *remaining_length -= length as u64;
            if *remaining_length == 0 {
                *self = if *is_chunk { Self::ChunkEnd } else { Self::End };
            }
            return Ok((length > 0).then_some((length, &input[..length])));
        }
        let Some(index) = input.iter().take(MAX_HEAD_BYTES).position(|&it| it == b'\n') else {
            return if input.len() < MAX_HEAD_BYTES { Ok(None) } else { Err(describe_error()) };
        };
        let line = &input[..=index];
        *self = match (*self, line == b"\r\n") {
            (Self::ChunkSize, false) => match httparse::parse_chunk_size(line) {
                Ok(Status::Complete((_, 0))) => Self::Trailers,
                Ok(Status::Complete((_, remaining_length))) => {
                    Self::Data { remaining_length, is_chunk: true }
                }
                _ => return Err(describe_error()),
            },
            (Self::ChunkEnd, true) => Self::ChunkSize,
            (Self::Trailers, true) => Self::End,
            (Self::Trailers, false) => Self::Trailers,
            _ => return Err(describe_error()),
        };
        Ok(Some((line.len(), &[])))
    }
}
