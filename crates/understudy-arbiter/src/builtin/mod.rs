//! The backend for one machine: a SQLite server on a Unix socket.

mod client;
mod database;
mod server;
mod wire;

pub(crate) use client::BuiltinClient;
pub use server::{ServeError, serve_builtin};
