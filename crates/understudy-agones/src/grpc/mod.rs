//! The server side of one gRPC connection: HTTP/2 streams and their flow control.

mod frame;
mod hpack;
mod methods;
mod stream;

use std::collections::BTreeMap;

use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use self::frame::{ConnectionError, ErrorCode, Frame, FrameHeader, write_frame, write_reset};
use self::hpack::HeaderDecoder;
use self::stream::{Phase, Stream};
use crate::call::{CallError, Code, Method};
use crate::exchange::{Exchange, MAX_OUTPUT_BYTES, Progress};
use crate::game_server::GameServer;

/// A client queues further calls. One that has not received the settings yet is told to repeat them.
const MAX_STREAM_COUNT: u32 = 1_024;

/// While the streams hold this many bytes, a call that receives more fails, and watches skip versions.
const MAX_BUFFERED_BYTES: usize = 1 << 20;

const MAX_HEADER_BLOCK_BYTES: usize = 64 << 10;

const DEFAULT_WINDOW_BYTES: i64 = 65_535;

/// The received bytes that one `WINDOW_UPDATE` returns, so that a health ping gets no answer.
const CREDIT_BYTES: u32 = 16 << 10;

/// The bytes that `grpc-message` escapes, besides those outside ASCII.
const ESCAPED_BYTES: &AsciiSet = &CONTROLS.add(b'%');

#[derive(Debug, Serialize, Deserialize)]
pub struct GrpcConnection {
    has_preface: bool,
    header_decoder: HeaderDecoder,
    /// The `HEADERS` frame that awaits a `CONTINUATION`, and its block so far.
    partial_headers: Option<(FrameHeader, ByteBuf)>,
    /// Whether the next header block must acknowledge a new `SETTINGS_HEADER_TABLE_SIZE`.
    needs_table_update: bool,
    last_stream_id: u32,
    streams: BTreeMap<u32, Stream>,
    initial_stream_window: i64,
    send_window: i64,
    uncredited_byte_count: u32,
}

/// Counts `length` received bytes of stream `stream_id`, or of the connection for 0.
fn credit_bytes(output: &mut Vec<u8>, stream_id: u32, uncredited_count: &mut u32, length: usize) {
    *uncredited_count += length as u32;
    if *uncredited_count >= CREDIT_BYTES {
        let increment = std::mem::take(uncredited_count).to_be_bytes();
        write_frame(output, frame::WINDOW_UPDATE, 0, stream_id, &increment);
    }
}

fn extend_window(window: &mut i64, increment: i64) -> Result<(), ConnectionError> {
    *window += increment;
    match *window <= frame::MAX_UINT31.into() {
        true => Ok(()),
        false => Err((ErrorCode::FlowControl, "a window exceeds 2^31 - 1 bytes")),
    }
}

/// What a header block of the server contains.
enum HeaderBlock<'a> {
    Response,
    /// The end of a successful call.
    Trailers,
    /// The whole answer to a failed call.
    Failure(&'a CallError),
}

impl GrpcConnection {
    /// Creates a connection, and writes the preface of the server.
    pub fn new(output: &mut Vec<u8>) -> Self {
        let identifier = frame::SETTINGS_MAX_CONCURRENT_STREAMS.to_be_bytes();
        let setting = [&identifier[..], &MAX_STREAM_COUNT.to_be_bytes()].concat();
        write_frame(output, frame::SETTINGS, 0, 0, &setting);
        Self {
            has_preface: false,
            header_decoder: HeaderDecoder::default(),
            partial_headers: None,
            needs_table_update: false,
            last_stream_id: 0,
            streams: BTreeMap::new(),
            initial_stream_window: DEFAULT_WINDOW_BYTES,
            send_window: DEFAULT_WINDOW_BYTES,
            uncredited_byte_count: 0,
        }
    }

    /// Handles the preface or the frame at the start of `input`.
    pub fn handle_input(&mut self, exchange: &mut Exchange<'_>, input: &[u8]) -> Progress {
        self.try_handle_input(exchange, input).unwrap_or_else(|(code, cause)| {
            let numbers = [self.last_stream_id, code as u32].map(u32::to_be_bytes);
            let payload = [numbers.as_flattened(), cause.as_bytes()].concat();
            write_frame(exchange.output, frame::GOAWAY, 0, 0, &payload);
            Progress::Closed
        })
    }

    fn try_handle_input(
        &mut self,
        exchange: &mut Exchange<'_>,
        input: &[u8],
    ) -> Result<Progress, ConnectionError> {
        if !self.has_preface {
            self.has_preface = input.starts_with(frame::CLIENT_PREFACE);
            return match self.has_preface {
                true => Ok(Progress::Consumed(frame::CLIENT_PREFACE.len())),
                false if frame::CLIENT_PREFACE.starts_with(input) => Ok(Progress::Incomplete),
                false => Err((ErrorCode::Protocol, "expected HTTP/2 without TLS on the gRPC port")),
            };
        }
        let Some(frame) = Frame::decode_prefix(input)? else { return Ok(Progress::Incomplete) };
        self.handle_frame(exchange, &frame)?;
        Ok(Progress::Consumed(frame.get_encoded_length()))
    }

    fn handle_frame(
        &mut self,
        exchange: &mut Exchange<'_>,
        frame: &Frame<'_>,
    ) -> Result<(), ConnectionError> {
        let FrameHeader { kind, flags, stream_id } = frame.header;
        match (kind, self.partial_headers.take()) {
            (frame::HEADERS, None) if stream_id % 2 == 1 => {
                self.extend_headers(exchange, frame.header, frame.get_content()?.to_vec(), flags)?
            }
            (frame::CONTINUATION, Some((header, block))) if header.stream_id == stream_id => {
                self.extend_headers(exchange, header, [&block, frame.payload].concat(), flags)?
            }
            (frame::HEADERS | frame::CONTINUATION | frame::PUSH_PROMISE, _) | (_, Some(_)) => {
                return Err((ErrorCode::Protocol, "the frame is not allowed at this position"));
            }
            (frame::DATA, _) => {
                let (content, length) = (frame.get_content()?, frame.payload.len());
                credit_bytes(exchange.output, 0, &mut self.uncredited_byte_count, length);
                if let Some(stream) = self.streams.get_mut(&stream_id) {
                    let uncredited_count = &mut stream.uncredited_byte_count;
                    credit_bytes(exchange.output, stream_id, uncredited_count, length);
                }
                self.receive_data(exchange, frame.header, content);
            }
            (frame::RST_STREAM, _) => _ = self.streams.remove(&stream_id),
            (frame::SETTINGS, _) if flags & frame::ACK == 0 => {
                self.apply_settings(frame.payload)?;
                write_frame(exchange.output, frame::SETTINGS, frame::ACK, 0, &[]);
            }
            (frame::PING, _) if flags & frame::ACK == 0 => {
                let payload = frame.get_fixed_payload::<8>()?;
                write_frame(exchange.output, frame::PING, frame::ACK, 0, &payload);
            }
            (frame::WINDOW_UPDATE, _) => {
                let increment = u32::from_be_bytes(frame.get_fixed_payload()?) & frame::MAX_UINT31;
                if stream_id == 0 {
                    extend_window(&mut self.send_window, increment.into())?;
                } else if let Some(stream) = self.streams.get_mut(&stream_id) {
                    extend_window(&mut stream.send_window, increment.into())?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn apply_settings(&mut self, payload: &[u8]) -> Result<(), ConnectionError> {
        let (settings, []) = payload.as_chunks::<6>() else {
            return Err((ErrorCode::FrameSize, "the length of the settings is no multiple of 6"));
        };
        for &[high_byte, low_byte, ref value @ ..] in settings {
            match u16::from_be_bytes([high_byte, low_byte]) {
                frame::SETTINGS_HEADER_TABLE_SIZE => self.needs_table_update = true,
                frame::SETTINGS_INITIAL_WINDOW_SIZE => {
                    let change = i64::from(u32::from_be_bytes(*value)) - self.initial_stream_window;
                    extend_window(&mut self.initial_stream_window, change)?;
                    let mut streams = self.streams.values_mut();
                    streams
                        .try_for_each(|stream| extend_window(&mut stream.send_window, change))?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Handles the `block` so far of the `HEADERS` frame with `header`. `flags` are of its latest frame.
    fn extend_headers(
        &mut self,
        exchange: &mut Exchange<'_>,
        header: FrameHeader,
        block: Vec<u8>,
        flags: u8,
    ) -> Result<(), ConnectionError> {
        if block.len() > MAX_HEADER_BLOCK_BYTES {
            return Err((ErrorCode::Protocol, "the header block exceeds 65536 bytes"));
        }
        if flags & frame::END_HEADERS == 0 {
            self.partial_headers = Some((header, block.into()));
            return Ok(());
        }
        let method = (self.header_decoder.decode_method(&block))
            .or(Err((ErrorCode::Compression, "the header block is malformed")))?;
        if header.stream_id > self.last_stream_id {
            self.last_stream_id = header.stream_id;
            match method {
                _ if self.streams.len() >= MAX_STREAM_COUNT as usize => {
                    write_reset(exchange.output, header.stream_id, ErrorCode::RefusedStream)
                }
                Some(method) => {
                    let stream = Stream::new(method, self.initial_stream_window);
                    self.streams.insert(header.stream_id, stream);
                }
                None => {
                    let message = "the method is not one of the stable or beta Agones SDK";
                    let error = CallError::new(Code::Unimplemented, message);
                    self.fail_call(exchange.output, header, &error);
                }
            }
        }
        self.receive_data(exchange, header, &[]);
        Ok(())
    }

    fn count_buffered_bytes(&self) -> usize {
        self.streams.values().map(Stream::count_buffered_bytes).sum()
    }

    /// Gives a stream the `bytes` of the frame with `header`. A stream that has ended ignores them.
    fn receive_data(&mut self, exchange: &mut Exchange<'_>, header: FrameHeader, bytes: &[u8]) {
        let is_full = self.count_buffered_bytes() >= MAX_BUFFERED_BYTES;
        let Some(stream) = self.streams.get_mut(&header.stream_id) else { return };
        let Phase::Receiving(method) = stream.phase else { return };
        let is_end = header.flags & frame::END_STREAM != 0;
        let result = match is_full && method != Method::Health {
            true => Err(CallError::new(
                Code::ResourceExhausted,
                format!("the open calls of the connection hold {MAX_BUFFERED_BYTES} bytes"),
            )),
            false => stream.receive_bytes(exchange, method, bytes, is_end),
        };
        match result {
            Ok(()) if is_end => {
                self.write_headers(exchange.output, header.stream_id, HeaderBlock::Response)
            }
            Ok(()) => {}
            Err(error) => self.fail_call(exchange.output, header, &error),
        }
    }

    /// Ends the call whose latest frame has `header`.
    fn fail_call(&mut self, output: &mut Vec<u8>, header: FrameHeader, error: &CallError) {
        self.streams.remove(&header.stream_id);
        self.write_headers(output, header.stream_id, HeaderBlock::Failure(error));
        if header.flags & frame::END_STREAM == 0 {
            write_reset(output, header.stream_id, ErrorCode::NoError);
        }
    }

    fn write_headers(&mut self, output: &mut Vec<u8>, stream_id: u32, content: HeaderBlock<'_>) {
        let mut block = Vec::new();
        if std::mem::take(&mut self.needs_table_update) {
            block.push(hpack::EMPTY_TABLE_UPDATE);
        }
        if !matches!(content, HeaderBlock::Trailers) {
            block.push(hpack::STATUS_OK);
            hpack::write_field(&mut block, "content-type", "application/grpc");
        }
        let mut flags = frame::END_HEADERS | frame::END_STREAM;
        match content {
            HeaderBlock::Response => flags = frame::END_HEADERS,
            HeaderBlock::Trailers => hpack::write_field(&mut block, "grpc-status", "0"),
            HeaderBlock::Failure(error) => {
                let message = utf8_percent_encode(error.message.trim(), ESCAPED_BYTES).to_string();
                hpack::write_field(&mut block, "grpc-status", &(error.code as u8).to_string());
                hpack::write_field(&mut block, "grpc-message", &message);
            }
        }
        write_frame(output, frame::HEADERS, flags, stream_id, &block);
    }

    /// Sends the responses and the states of watches, as far as the windows allow.
    pub fn send_pending_data(&mut self, game_server: &GameServer, output: &mut Vec<u8>) {
        let mut finished_ids = Vec::new();
        let mut buffered_byte_count = self.count_buffered_bytes();
        for (&id, stream) in &mut self.streams {
            while output.len() < MAX_OUTPUT_BYTES {
                let unsent_length = stream.unsent_bytes.len();
                if buffered_byte_count < MAX_BUFFERED_BYTES {
                    stream.update_watch(game_server);
                    buffered_byte_count += stream.unsent_bytes.len() - unsent_length;
                }
                let window = stream.send_window.min(self.send_window).max(0) as usize;
                let length = stream.unsent_bytes.len().min(window).min(frame::MAX_PAYLOAD_BYTES);
                if length == 0 {
                    break;
                }
                write_frame(output, frame::DATA, 0, id, &stream.unsent_bytes[..length]);
                stream.unsent_bytes = stream.unsent_bytes.split_off(length);
                stream.send_window -= length as i64;
                self.send_window -= length as i64;
                buffered_byte_count -= length;
            }
            if stream.phase == Phase::Responding && stream.unsent_bytes.is_empty() {
                finished_ids.push(id);
            }
        }
        for id in finished_ids {
            self.streams.remove(&id);
            self.write_headers(output, id, HeaderBlock::Trailers);
        }
    }
}
