//! The SDK server through the bytes of its connections. `understudy-guests` tests it with real clients.

mod attributes;
mod grpc;
mod harness;
mod http;
mod lifecycle;
