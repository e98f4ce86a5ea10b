//! The reliable byte stream that carries the inputs, or the updates, of one session.
//!
//! A stream is a sequence of frames. Packets carry arbitrary ranges of it, so large messages are
//! fragmented and small ones share a packet by the same mechanism. A position is a byte offset,
//! which has the same meaning on every replica.

mod buffer;
mod receiver;
mod sender;

use std::time::Duration;

pub use self::buffer::{FRAME_PREFIX_BYTES, Frame, InvalidFrame, StreamBuffer};
pub use self::receiver::StreamReceiver;
pub use self::sender::{StreamSender, Transmission};

/// A sender stays within this many bytes of the offset that the application has consumed.
pub const STREAM_WINDOW_BYTES: u64 = 256 << 10;

/// A receiver that extends the window takes this many bytes beyond those that it has received.
pub const WINDOW_EXTENSION_BYTES: u64 = STREAM_WINDOW_BYTES / 2;

/// A receiver reports consumption at once after this many bytes, so that the window stays open.
pub const WINDOW_UPDATE_BYTES: u64 = STREAM_WINDOW_BYTES / 8;

/// The longest time for which an acknowledgement waits for a packet that can carry it. It exceeds
/// the tick of a 30 Hz game, so that normal play needs no packet just for acknowledgements.
pub const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(50);
