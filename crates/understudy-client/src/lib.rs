//! The player's side of Understudy: reliable, ordered, exactly-once messages to and from a match,
//! across any number of failovers.
//!
//! [`Client`] owns a UDP socket and is driven from a game loop. [`Connection`] is the same protocol
//! without I/O, for programs that have their own sockets and clock.

mod client;
mod clock;
mod connection;

pub use understudy_protocol::player::message::InputDeadline;
pub use understudy_protocol::player::packet::PacketBuffer;
pub use understudy_protocol::player::source::SourceId;
pub use understudy_protocol::player::{CloseReason, MAX_MESSAGE_BYTES, MAX_PACKET_BYTES, Route};
pub use understudy_protocol::program::{ExitStatus, Port, Transport};
pub use understudy_protocol::token::{ConnectToken, TokenError};

pub use self::client::{Client, ClientError, get_wildcard_address};
pub use self::clock::Clock;
pub use self::connection::{
    ConnectError, ConnectOptions, Connection, DisconnectReason, Event, SendError, Statistics,
    TimingSample,
};
