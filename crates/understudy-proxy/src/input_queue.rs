//! The datagrams of a local UDP client that do not fit the window of its session.
//!
//! A worker that has fallen behind reads a whole socket buffer at once, which is many windows.

use std::collections::VecDeque;
use std::time::Duration;

use understudy_client::{Connection, SendError};
use understudy_protocol::time::HostTime;

/// Further datagrams are dropped while the queues of a listener have this much. It is the largest socket buffer.
const MAX_QUEUED_BYTES: usize = 16 << 20;

/// What a datagram counts against that beyond its payload.
const DATAGRAM_OVERHEAD_BYTES: usize = 64;

/// A datagram is dropped after this long, which bounds the latency of a client that sends faster than the
/// program reads. It outlasts a failover.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(4);

/// Each `total_bytes` is the sum of the queues of the listener.
#[derive(Default)]
pub(crate) struct InputQueue {
    datagrams: VecDeque<(HostTime, Box<[u8]>)>,
}

impl InputQueue {
    /// Sends `payload` on `connection`, or queues it. After an error, it is dropped.
    pub(crate) fn push_datagram(
        &mut self,
        now: HostTime,
        payload: &[u8],
        connection: &mut Connection,
        total_bytes: &mut usize,
    ) -> Result<(), SendError> {
        if self.datagrams.is_empty() && connection.has_send_capacity(payload.len()) {
            return connection.send_input(payload).map(drop);
        }
        if *total_bytes >= MAX_QUEUED_BYTES {
            return Err(SendError::BufferFull);
        }
        *total_bytes += payload.len() + DATAGRAM_OVERHEAD_BYTES;
        self.datagrams.push_back((now, payload.into()));
        Ok(())
    }

    /// Sends the datagrams that fit the window, or drops all if `connection` is closing. Returns whether none is left.
    pub(crate) fn flush_datagrams(
        &mut self,
        now: HostTime,
        connection: &mut Connection,
        total_bytes: &mut usize,
    ) -> bool {
        while let Some((received_at, payload)) = self.datagrams.front() {
            let has_expired = now - *received_at >= MAX_QUEUE_DELAY;
            if !has_expired && connection.send_input(payload) == Err(SendError::BufferFull) {
                return false;
            }
            *total_bytes -= payload.len() + DATAGRAM_OVERHEAD_BYTES;
            self.datagrams.pop_front();
        }
        self.datagrams.shrink_to_fit();
        true
    }
}

#[cfg(test)]
mod tests {
    use understudy_client::ConnectOptions;

    use super::*;
    use crate::tokens::tests::create_token;

    #[test]
    fn a_full_queue_returns_its_bytes_at_the_timeout_or_a_close() {
        for closes_connection in [false, true] {
            let (mut now, options) = (HostTime(0), ConnectOptions::default());
            let connection =
                &mut Connection::new(now, create_token(1, 1, 1), &options, [0; 16]).unwrap();
            let (mut queue, total_bytes) = (InputQueue::default(), &mut 0);
            while queue.push_datagram(now, &[0; 1_000], connection, total_bytes).is_ok() {}
            assert!(!queue.flush_datagrams(now, connection, total_bytes));
            assert!((MAX_QUEUED_BYTES..MAX_QUEUED_BYTES + 2_000).contains(total_bytes));
            match closes_connection {
                true => connection.close(now),
                false => now = HostTime(0) + MAX_QUEUE_DELAY,
            }
            assert!(queue.flush_datagrams(now, connection, total_bytes));
            assert_eq!(*total_bytes, 0);
        }
    }
}
