//! One gRPC call: its length-prefixed messages in both directions.

use serde::{Deserialize, Serialize};

use super::methods::decode_request;
use crate::call::{CallError, CallResult, Code, MAX_REQUEST_BYTES, Method, Response};
use crate::exchange::Exchange;
use crate::game_server::GameServer;

/// A flag for compression, and the length of the message.
const PREFIX_BYTES: usize = 5;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// The client has not ended its stream.
    Receiving(Method),
    /// The trailers follow `unsent_bytes`.
    Responding,
    /// The watch has queued the state with this version.
    Watching(u64),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Stream {
    pub phase: Phase,
    #[serde(with = "serde_bytes")]
    received_bytes: Vec<u8>,
    /// The rest of one message, which waits for flow control.
    #[serde(with = "serde_bytes")]
    pub unsent_bytes: Vec<u8>,
    /// A change of the settings can make it negative.
    pub send_window: i64,
    /// The received bytes that no `WINDOW_UPDATE` has returned.
    pub uncredited_byte_count: u32,
}

/// Removes the first message from `bytes`, if all of it is there.
fn split_message<'a>(bytes: &mut &'a [u8]) -> CallResult<Option<&'a [u8]>> {
    let Some((&[flag, ref length @ ..], rest)) = bytes.split_first_chunk::<PREFIX_BYTES>() else {
        return Ok(None);
    };
    let length = u32::from_be_bytes(*length) as usize;
    if flag != 0 {
        return Err(CallError::new(Code::Unimplemented, "compressed messages are not supported"));
    }
    if length > MAX_REQUEST_BYTES {
        return Err(CallError::describe_long_request());
    }
    Ok(rest.split_at_checked(length).map(|(message, rest)| {
        *bytes = rest;
        message
    }))
}

impl Stream {
    pub fn new(method: Method, send_window: i64) -> Self {
        Self {
            phase: Phase::Receiving(method),
            received_bytes: Vec::new(),
            unsent_bytes: Vec::new(),
            send_window,
            uncredited_byte_count: 0,
        }
    }

    pub fn count_buffered_bytes(&self) -> usize {
        self.received_bytes.len() + self.unsent_bytes.len()
    }

    /// Handles `bytes` of a call of `method`, and runs the call at the end of the stream.
    pub fn receive_bytes(
        &mut self,
        exchange: &mut Exchange<'_>,
        method: Method,
        bytes: &[u8],
        is_end: bool,
    ) -> CallResult<()> {
        let mut buffer = std::mem::take(&mut self.received_bytes);
        buffer.extend_from_slice(bytes);
        let mut rest = &buffer[..];
        let message = match method {
            Method::Health => {
                while split_message(&mut rest)?.is_some() {
                    exchange.game_server.record_health_ping(exchange.now);
                }
                Some(&[][..])
            }
            _ => split_message(&mut rest)?,
        };
        if !is_end && method == Method::Health {
            self.received_bytes = rest.to_vec();
            return Ok(());
        }
        if !is_end && (message.is_none() || rest.is_empty()) {
            self.received_bytes = buffer;
            return Ok(());
        }
        let message = message.filter(|_| rest.is_empty()).ok_or_else(|| {
            CallError::describe_malformed_request("expected exactly one whole message")
        })?;
        self.phase = Phase::Responding;
        match decode_request(method, message)? {
            Some(request) => {
                self.queue_message(&exchange.game_server.handle_request(exchange.now, request)?)
            }
            None if method == Method::Health => self.queue_message(&Response::EMPTY),
            None => self.phase = Phase::Watching(0),
        }
        Ok(())
    }

    /// Queues the current state if this is a watch that has sent all of an earlier one.
    pub fn update_watch(&mut self, game_server: &GameServer) {
        let version = game_server.get_version();
        if matches!(self.phase, Phase::Watching(it) if it < version) && self.unsent_bytes.is_empty()
        {
            self.phase = Phase::Watching(version);
            self.queue_message(&game_server.describe_state());
        }
    }

    fn queue_message(&mut self, response: &Response) {
        let message = response.encode_protobuf();
        self.unsent_bytes = [&[0], &(message.len() as u32).to_be_bytes()[..], &message].concat();
    }
}
