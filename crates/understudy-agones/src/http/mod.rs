//! The server side of one connection to the HTTP API.

mod body;
mod routes;
mod websocket;

use serde::{Deserialize, Serialize};

use self::body::BodyDecoder;
use self::routes::{Route, find_route};
use crate::call::{CallError, CallResult, Code, MAX_REQUEST_BYTES, Method, Response};
use crate::exchange::{Exchange, MAX_OUTPUT_BYTES, Progress};
use crate::game_server::GameServer;

/// The bounds on the request line with the header fields.
const MAX_HEAD_BYTES: usize = 32 << 10;
const MAX_FIELD_COUNT: usize = 100;

/// How the messages of a watch are delimited.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum WatchFraming {
    Chunks,
    /// Only by their line breaks, for HTTP/1.0.
    Lines,
    WebSocket,
}

/// A request whose head has arrived.
#[derive(Debug, Serialize, Deserialize)]
pub struct PartialRequest {
    verb: String,
    target: String,
    is_version_1_0: bool,
    keeps_connection: bool,
    websocket_key: Option<String>,
    decoder: BodyDecoder,
    has_body: bool,
    /// It stays empty for `Health`, whose body can be an endless stream.
    #[serde(with = "serde_bytes")]
    body: Vec<u8>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub enum HttpConnection {
    #[default]
    Idle,
    Receiving(PartialRequest),
    /// The watch has sent the state with this version.
    Watching(WatchFraming, u64),
}

/// Parses the head at the start of `input`, and returns its length and the request.
fn parse_head(input: &[u8], output: &mut Vec<u8>) -> CallResult<Option<(usize, PartialRequest)>> {
    let mut fields = [httparse::EMPTY_HEADER; MAX_FIELD_COUNT];
    let mut head = httparse::Request::new(&mut fields);
    let status = head.parse(&input[..input.len().min(MAX_HEAD_BYTES)]);
    let length = match status.map_err(CallError::describe_malformed_request)? {
        httparse::Status::Complete(length) => length,
        httparse::Status::Partial if input.len() < MAX_HEAD_BYTES => return Ok(None),
        httparse::Status::Partial => {
            let cause = format!("its head exceeds {MAX_HEAD_BYTES} bytes");
            return Err(CallError::describe_malformed_request(cause));
        }
    };
    let find_field = |name: &str| {
        let field = head.headers.iter().find(|field| field.name.eq_ignore_ascii_case(name))?;
        Some(String::from_utf8_lossy(field.value).trim().to_owned())
    };
    let has_token = |name: &str, token: &str| {
        let value = find_field(name).unwrap_or_default();
        value.split(',').any(|it| it.trim().eq_ignore_ascii_case(token))
    };
    let decoder = match find_field("content-length").map(|it| it.parse()) {
        _ if has_token("transfer-encoding", "chunked") => BodyDecoder::ChunkSize,
        None | Some(Ok(0)) => BodyDecoder::End,
        Some(Ok(remaining_length)) => BodyDecoder::Data { remaining_length, is_chunk: false },
        Some(Err(_)) => {
            return Err(CallError::describe_malformed_request("invalid Content-Length"));
        }
    };
    if has_token("expect", "100-continue") {
        output.extend(b"HTTP/1.1 100 Continue\r\n\r\n");
    }
    let is_version_1_0 = head.version == Some(0);
    let request = PartialRequest {
        verb: head.method.unwrap_or_default().to_owned(),
        target: head.path.unwrap_or_default().to_owned(),
        is_version_1_0,
        keeps_connection: !is_version_1_0 && !has_token("connection", "close"),
        websocket_key: find_field("sec-websocket-key")
            .filter(|_| has_token("upgrade", "websocket")),
        has_body: decoder != BodyDecoder::End,
        decoder,
        body: Vec::new(),
    };
    Ok(Some((length, request)))
}

fn encode_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("messages contain only string-keyed maps")
}

fn write_response(output: &mut Vec<u8>, result: CallResult, keeps_connection: bool) {
    let (status, body) = match result {
        Ok(response) => ("200 OK", encode_json(&response)),
        Err(CallError { code, message }) => {
            let status = match code {
                Code::Unknown => "500 Internal Server Error",
                Code::InvalidArgument => "400 Bad Request",
                Code::NotFound => "404 Not Found",
                Code::ResourceExhausted => "429 Too Many Requests",
                Code::Unimplemented => "501 Not Implemented",
            };
            let body = serde_json::json!({"code": code as u8, "message": message, "details": []});
            (status, encode_json(&body))
        }
    };
    write_head(output, status, keeps_connection, &format!("Content-Length: {}\r\n", body.len()));
    output.extend(body);
}

fn write_head(output: &mut Vec<u8>, status: &str, keeps_connection: bool, framing_field: &str) {
    let connection_field = if keeps_connection { "" } else { "Connection: close\r\n" };
    let fields = format!("Content-Type: application/json\r\n{connection_field}{framing_field}");
    output.extend(format!("HTTP/1.1 {status}\r\n{fields}\r\n").as_bytes());
}

impl PartialRequest {
    fn find_route(&self) -> CallResult<Route> {
        find_route(&self.verb, &self.target)
    }

    /// Handles the next unit of the body, and returns its length. Any data for `Health` is a ping.
    fn receive_body(
        &mut self,
        exchange: &mut Exchange<'_>,
        input: &[u8],
    ) -> CallResult<Option<usize>> {
        let Some((length, data)) = self.decoder.decode_unit(input)? else { return Ok(None) };
        if !data.is_empty() && self.find_route().is_ok_and(|it| it.method == Method::Health) {
            exchange.game_server.record_health_ping(exchange.now);
        } else if self.body.len() + data.len() > MAX_REQUEST_BYTES {
            return Err(CallError::describe_long_request());
        } else {
            self.body.extend_from_slice(data);
        }
        Ok(Some(length))
    }

    /// Returns the response, or `None` for a watch.
    fn run_call(&self, exchange: &mut Exchange<'_>) -> CallResult<Option<Response>> {
        let route = self.find_route()?;
        let method = route.method;
        match route.decode_request(&self.body)? {
            Some(request) => exchange.game_server.handle_request(exchange.now, request).map(Some),
            None if method == Method::WatchGameServer => Ok(None),
            None if self.has_body => Ok(Some(Response::EMPTY)),
            None => Err(CallError::describe_malformed_request("a health ping needs the body {}")),
        }
    }

    fn start_watch(&self, output: &mut Vec<u8>) -> WatchFraming {
        if let Some(key) = &self.websocket_key {
            websocket::write_handshake(output, key);
            WatchFraming::WebSocket
        } else if self.is_version_1_0 {
            write_head(output, "200 OK", false, "");
            WatchFraming::Lines
        } else {
            write_head(output, "200 OK", self.keeps_connection, "Transfer-Encoding: chunked\r\n");
            WatchFraming::Chunks
        }
    }
}

impl HttpConnection {
    /// Handles the head, the part of a body or the WebSocket frame at the start of `input`.
    pub fn handle_input(&mut self, exchange: &mut Exchange<'_>, input: &[u8]) -> Progress {
        let length = match self {
            Self::Idle => parse_head(input, exchange.output).map(|head| {
                let (length, request) = head?;
                *self = Self::Receiving(request);
                Some(length)
            }),
            Self::Receiving(request) if request.decoder != BodyDecoder::End => {
                request.receive_body(exchange, input)
            }
            Self::Receiving(request) => {
                match request.run_call(exchange).transpose() {
                    None => *self = Self::Watching(request.start_watch(exchange.output), 0),
                    Some(result) => {
                        write_response(exchange.output, result, request.keeps_connection);
                        if !request.keeps_connection {
                            return Progress::Closed;
                        }
                        *self = Self::Idle;
                    }
                }
                Ok(Some(0))
            }
            Self::Watching(WatchFraming::WebSocket, _) => {
                return websocket::handle_frame(exchange.output, input);
            }
            Self::Watching(..) => Ok(Some(input.len()).filter(|&length| length > 0)),
        };
        match length {
            Ok(length) => length.map_or(Progress::Incomplete, Progress::Consumed),
            Err(error) => {
                write_response(exchange.output, Err(error), false);
                Progress::Closed
            }
        }
    }

    /// Sends the current state if this is a watch that lacks it.
    pub fn update_watch(&mut self, game_server: &GameServer, output: &mut Vec<u8>) {
        let Self::Watching(framing, version) = self else { return };
        if *version == game_server.get_version() || output.len() >= MAX_OUTPUT_BYTES {
            return;
        }
        *version = game_server.get_version();
        let state = encode_json(&game_server.describe_state());
        let message = [br#"{"result":"#, &state[..], b"}"].concat();
        match framing {
            WatchFraming::WebSocket => websocket::write_frame(output, websocket::TEXT, &message),
            WatchFraming::Lines => output.extend([&message[..], b"\n"].concat()),
            WatchFraming::Chunks => {
                let size_line = format!("{:x}\r\n", message.len() + 1);
                output.extend([size_line.as_bytes(), &message, b"\n\r\n"].concat());
            }
        }
    }
}
