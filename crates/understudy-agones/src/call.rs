//! The calls of the SDK, as both APIs decode them, and their results.

use prost::Message;
use serde::{Deserialize, Serialize};

use crate::messages::{
    Counter, CounterUpdate, Empty, GameServer, KeyValue, List, ListUpdate, ListValueRequest,
};

/// The largest body or gRPC message of a request.
pub const MAX_REQUEST_BYTES: usize = 128 << 10;

/// The length to which an error message is cut, since it can quote the request.
const MAX_ERROR_MESSAGE_BYTES: usize = 512;

/// A method of the SDK.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Method {
    Ready,
    Allocate,
    Shutdown,
    Health,
    GetGameServer,
    WatchGameServer,
    SetLabel,
    SetAnnotation,
    Reserve,
    GetCounter,
    UpdateCounter,
    GetList,
    UpdateList,
    AddListValue,
    RemoveListValue,
}

/// A call of any method other than `Health` and `WatchGameServer`, which are streams.
pub enum Request {
    Ready,
    Allocate,
    Shutdown,
    GetGameServer,
    SetLabel(KeyValue),
    SetAnnotation(KeyValue),
    Reserve { seconds: i64 },
    GetCounter(String),
    UpdateCounter(CounterUpdate),
    GetList(String),
    UpdateList(String, ListUpdate),
    AddListValue(ListValueRequest),
    RemoveListValue(ListValueRequest),
}

#[derive(Serialize)]
#[serde(untagged)]
pub enum Response {
    Empty(Empty),
    GameServer(Box<GameServer>),
    Counter(Counter),
    List(List),
}

impl Response {
    pub const EMPTY: Self = Self::Empty(Empty {});

    pub fn encode_protobuf(&self) -> Vec<u8> {
        match self {
            Self::Empty(message) => message.encode_to_vec(),
            Self::GameServer(message) => message.encode_to_vec(),
            Self::Counter(message) => message.encode_to_vec(),
            Self::List(message) => message.encode_to_vec(),
        }
    }
}

/// A status code of gRPC.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Code {
    /// Agones gives this code to every error of a counter or a list.
    Unknown = 2,
    InvalidArgument = 3,
    NotFound = 5,
    ResourceExhausted = 8,
    Unimplemented = 12,
}

#[derive(Debug)]
pub struct CallError {
    pub code: Code,
    pub message: String,
}

impl CallError {
    pub fn new(code: Code, message: impl Into<String>) -> Self {
        let mut message = message.into();
        message.truncate(message.floor_char_boundary(MAX_ERROR_MESSAGE_BYTES));
        Self { code, message }
    }

    pub fn describe_long_request() -> Self {
        let message = format!("the request exceeds the limit of {MAX_REQUEST_BYTES} bytes");
        Self::new(Code::ResourceExhausted, message)
    }

    pub fn describe_malformed_request(error: impl std::fmt::Display) -> Self {
        Self::new(Code::InvalidArgument, format!("the request is malformed: {error}"))
    }
}

pub type CallResult<T = Response> = Result<T, CallError>;
