//! The interface between the server and the protocols of its connections.

use crate::game_server::{GameServer, Time};

/// A connection with this much unsent output handles no request, and its watches skip versions.
pub const MAX_OUTPUT_BYTES: usize = 256 << 10;

/// What a protocol needs to handle one unit of input.
pub struct Exchange<'a> {
    pub now: Time,
    pub game_server: &'a mut GameServer,
    pub output: &'a mut Vec<u8>,
}

/// The result of an attempt to handle one unit of input.
pub enum Progress {
    /// The unit had this length.
    Consumed(usize),
    /// The input ends within the unit.
    Incomplete,
    /// The connection ends once its output is sent.
    Closed,
}
