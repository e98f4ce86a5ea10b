//! The Agones SDK server of one match: its gRPC and HTTP APIs, and its health check.
//!
//! [`SdkServer`] is serialisable plain data that makes no syscall. The virtual kernel runs it, so its
//! connections are replicated with the program, and no failure of a host can break one.

#![forbid(unsafe_code)]

mod attributes;
mod call;
mod exchange;
mod game_server;
mod grpc;
mod http;
mod messages;
mod server;

pub use game_server::{SHUTDOWN_GRACE_PERIOD, SHUTDOWN_SIGNAL_DELAY, Termination, Time};
pub use server::{Api, ConnectionId, SdkServer};
