//! The frames of HTTP/2 (RFC 9113).

use serde::{Deserialize, Serialize};

pub const CLIENT_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

const HEADER_BYTES: usize = 9;

/// The default of `SETTINGS_MAX_FRAME_SIZE`, which is also its least value.
pub const MAX_PAYLOAD_BYTES: usize = 16 << 10;

pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const PUSH_PROMISE: u8 = 5;
pub const PING: u8 = 6;
pub const GOAWAY: u8 = 7;
pub const WINDOW_UPDATE: u8 = 8;
pub const CONTINUATION: u8 = 9;

pub const END_STREAM: u8 = 0x1;
pub const ACK: u8 = 0x1;
pub const END_HEADERS: u8 = 0x4;
const PADDED: u8 = 0x8;
const PRIORITY: u8 = 0x20;

pub const SETTINGS_HEADER_TABLE_SIZE: u16 = 1;
pub const SETTINGS_MAX_CONCURRENT_STREAMS: u16 = 3;
pub const SETTINGS_INITIAL_WINDOW_SIZE: u16 = 4;

/// The largest stream identifier and the largest flow-control window.
pub const MAX_UINT31: u32 = u32::MAX >> 1;

#[derive(Debug, Clone, Copy)]
pub enum ErrorCode {
    NoError = 0,
    Protocol = 1,
    FlowControl = 3,
    FrameSize = 6,
    RefusedStream = 7,
    Compression = 9,
}

/// The code and the debug data of the `GOAWAY` frame that ends a connection.
pub type ConnectionError = (ErrorCode, &'static str);

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct FrameHeader {
    pub kind: u8,
    pub flags: u8,
    pub stream_id: u32,
}

pub struct Frame<'a> {
    pub header: FrameHeader,
    pub payload: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Returns the frame at the start of `input`, if all of it is there.
    pub fn decode_prefix(input: &'a [u8]) -> Result<Option<Self>, ConnectionError> {
        let Some((&[a, b, c, kind, flags, ref stream_id @ ..], rest)) =
            input.split_first_chunk::<HEADER_BYTES>()
        else {
            return Ok(None);
        };
        let length = u32::from_be_bytes([0, a, b, c]) as usize;
        if length > MAX_PAYLOAD_BYTES {
            return Err((ErrorCode::FrameSize, "the frame exceeds 16384 bytes"));
        }
        let stream_id = u32::from_be_bytes(*stream_id) & MAX_UINT31;
        let header = FrameHeader { kind, flags, stream_id };
        Ok(rest.get(..length).map(|payload| Self { header, payload }))
    }

    pub fn get_encoded_length(&self) -> usize {
        HEADER_BYTES + self.payload.len()
    }

    /// Returns the payload of a frame whose type has a fixed length.
    pub fn get_fixed_payload<const LENGTH: usize>(&self) -> Result<[u8; LENGTH], ConnectionError> {
        self.payload.try_into().or(Err((ErrorCode::FrameSize, "the frame has the wrong length")))
    }

    /// Returns the payload of a `DATA` or `HEADERS` frame without its padding and priority.
    pub fn get_content(&self) -> Result<&'a [u8], ConnectionError> {
        let FrameHeader { kind, flags, .. } = self.header;
        let is_padded = flags & PADDED != 0;
        let has_priority = kind == HEADERS && flags & PRIORITY != 0;
        let start = usize::from(is_padded) + 5 * usize::from(has_priority);
        let padding_length = self.payload.first().filter(|_| is_padded).map_or(0, |&it| it.into());
        (self.payload.len().checked_sub(padding_length))
            .and_then(|end| self.payload.get(start..end))
            .ok_or((ErrorCode::Protocol, "the padding exceeds the frame"))
    }
}

pub fn write_frame(output: &mut Vec<u8>, kind: u8, flags: u8, stream_id: u32, payload: &[u8]) {
    debug_assert!(payload.len() <= MAX_PAYLOAD_BYTES);
    output.extend(&(payload.len() as u32).to_be_bytes()[1..]);
    output.extend([kind, flags]);
    output.extend(stream_id.to_be_bytes());
    output.extend(payload);
}

pub fn write_reset(output: &mut Vec<u8>, stream_id: u32, code: ErrorCode) {
    write_frame(output, RST_STREAM, 0, stream_id, &(code as u32).to_be_bytes());
}
