//! Copying between a local TCP connection and its session, with back-pressure and half-close.
//!
//! A connection ends only on proof: an error of its socket, the end of both streams, or the end of its
//! session. A FIN is none, since a close and a half-close send the same.

use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::time::Duration;

use mio::net::TcpStream;
use socket2::SockRef;
use understudy_client::{CloseReason, Connection, DisconnectReason, Event};
use understudy_network::send_queue::count_unacknowledged_bytes;
use understudy_protocol::time::HostTime;

/// The largest input. An input is applied only when all of it has arrived, so it is kept short.
pub(crate) const SEGMENT_BYTES: usize = 16 << 10;

/// No further update is taken from the session while this many bytes wait for the local socket.
const MAX_PENDING_BYTES: usize = 64 << 10;

/// How long a client may send to a session that has ended, while its send queue does not move. It may wait for an
/// error from a write, which Linux would give at once. But it may also read slowly: a receiver reopens its window
/// only once it has freed a large part of its buffer.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(15 * 60);

/// The same for a client that has sent `BULK_DISCARD_BYTES` in that time, and so is probably in a loop of writes.
const BULK_DISCARD_TIMEOUT: Duration = Duration::from_secs(30);
const BULK_DISCARD_BYTES: usize = 1 << 20;

/// A send queue that has not moved since the end of its session, or since its latest progress.
struct DrainStall {
    /// The bytes that the client lacks.
    unsent_byte_count: usize,
    started_at: HostTime,
    discarded_byte_count: usize,
}

fn has_pending_upload(connection: &Connection) -> bool {
    connection.accepts_inputs() || connection.has_unflushed_inputs()
}

/// The connection of a local TCP client.
pub(crate) struct TcpPeer {
    stream: TcpStream,
    is_readable: bool,
    is_writable: bool,
    /// Whether the client has shut down its direction.
    is_read_closed: bool,
    /// Whether it has done so with a FIN, as an event before any error has shown.
    has_fin: bool,
    pending_bytes: Vec<u8>,
    has_joined: bool,
    has_update_end: bool,
    is_shut_down: bool,
    /// The error of the socket. Updates are then discarded, and the inputs in the socket still forwarded.
    error: Option<io::Error>,
    /// Whether all inputs are read from a socket that has failed without a FIN.
    is_upload_aborted: bool,
    /// Whether the socket has reported an error that no read or write may have returned.
    has_error: bool,
    drain_stall: Option<DrainStall>,
}

impl TcpPeer {
    pub(crate) fn new(stream: TcpStream) -> Self {
        Self {
            stream,
            is_readable: false,
            is_writable: true,
            is_read_closed: false,
            has_fin: false,
            pending_bytes: Vec::new(),
            has_joined: false,
            has_update_end: false,
            is_shut_down: false,
            error: None,
            is_upload_aborted: false,
            has_error: false,
            drain_stall: None,
        }
    }

    pub(crate) fn note_readiness(&mut self, event: &mio::event::Event) {
        self.has_error |= event.is_error();
        self.has_fin |= event.is_read_closed() && !event.is_write_closed() && !event.is_error();
        self.is_read_closed |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.is_read_closed;
        self.is_writable |= event.is_writable() || event.is_error();
    }

    /// Returns whether either direction has ended.
    pub(crate) fn is_closing(&self) -> bool {
        self.is_read_closed || self.has_update_end
    }

    /// Returns whether bytes wait in the socket for the send buffer. A FIN may follow them.
    pub(crate) fn is_upload_blocked(&self, connection: &Connection) -> bool {
        self.is_readable && connection.accepts_inputs()
    }

    /// Moves data in both directions. Returns whether a close of the socket would lose no update, or
    /// the error of the socket once a leave would lose no input.
    pub(crate) fn forward_data(
        &mut self,
        now: HostTime,
        connection: &mut Connection,
        buffer: &mut [u8; SEGMENT_BYTES],
    ) -> io::Result<bool> {
        self.forward_inputs(connection, buffer);
        if self.error.is_none() {
            match self.take_error().and_then(|()| self.forward_updates(connection)) {
                Ok(is_written) if connection.get_disconnect_reason().is_some() => {
                    return self.drain_send_queue(now, is_written, buffer);
                }
                Ok(is_written) => {
                    // Both streams have ended, so no keepalive would ever show the exit of the client.
                    if self.is_shut_down && !has_pending_upload(connection) {
                        connection.close(now);
                    }
                    return Ok(is_written);
                }
                Err(error) => self.error = Some(error),
            }
            (self.is_readable, self.is_read_closed) = (true, true);
            self.forward_inputs(connection, buffer);
        }
        connection.refuse_updates();
        while connection.poll_event().is_some() {}
        let has_unread_inputs = connection.accepts_inputs() && !self.is_upload_aborted;
        let is_finished = !has_unread_inputs && !connection.has_unflushed_inputs();
        self.error.take_if(|_| is_finished).map_or(Ok(false), Err)
    }

    /// Fails after a reset, which a client that has closed its socket sends for the next update.
    fn take_error(&mut self) -> io::Result<()> {
        let error =
            if std::mem::take(&mut self.has_error) { self.stream.take_error()? } else { None };
        error.map_or(Ok(()), Err)
    }

    /// Discards inputs after the end of the session. Returns whether the client has acknowledged every
    /// update. An input at a closed socket draws a reset, which would discard the others.
    fn drain_send_queue(
        &mut self,
        now: HostTime,
        is_written: bool,
        buffer: &mut [u8; SEGMENT_BYTES],
    ) -> io::Result<bool> {
        // The rest waits for the next call, so that a fast client does not starve the others.
        const MAX_READ_COUNT: usize = 64;
        let mut read_count = 0;
        for _ in 0..MAX_READ_COUNT {
            match self.stream.read(buffer) {
                Ok(0) => break,
                Ok(length) => read_count += length,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        let byte_count = count_unacknowledged_bytes(&self.stream)?;
        let unsent_byte_count = byte_count + self.pending_bytes.len();
        self.drain_stall.take_if(|stall| stall.unsent_byte_count != unsent_byte_count);
        let stall = DrainStall { unsent_byte_count, started_at: now, discarded_byte_count: 0 };
        let stall = self.drain_stall.get_or_insert(stall);
        stall.discarded_byte_count += read_count;
        let timeout = match stall.discarded_byte_count {
            0 => Duration::MAX,
            1..BULK_DISCARD_BYTES => DISCARD_TIMEOUT,
            _ => BULK_DISCARD_TIMEOUT,
        };
        if now - stall.started_at >= timeout {
            SockRef::from(&self.stream).set_linger(Some(Duration::ZERO))?;
            return Err(io::Error::other("the client sends after the end, and reads nothing"));
        }
        Ok(is_written && byte_count == 0)
    }

    /// Moves bytes from the socket to `connection` while both allow it.
    fn forward_inputs(&mut self, connection: &mut Connection, buffer: &mut [u8; SEGMENT_BYTES]) {
        while self.is_upload_blocked(connection) && connection.has_send_capacity(SEGMENT_BYTES) {
            // After a reset that a write has reported, a read gives 0 too. Only `EPIPE` follows a FIN.
            let is_reset = !self.has_fin
                && self.error.as_ref().is_some_and(|it| it.kind() != io::ErrorKind::BrokenPipe);
            let result = match self.stream.read(buffer) {
                Ok(0) if !is_reset => connection.finish_input(),
                // A short read does not show an empty socket, since Linux ends a read at an urgent byte.
                Ok(length @ 1..) => connection.send_input(&buffer[..length]),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.is_readable = false;
                    break;
                }
                result => {
                    self.error = self.error.take().or(result.err());
                    (self.is_readable, self.is_upload_aborted) = (false, true);
                    break;
                }
            };
            result.expect("the loop has checked that the connection takes a segment");
        }
    }

    /// Moves updates from `connection` to the socket. Returns whether all of them are written.
    fn forward_updates(&mut self, connection: &mut Connection) -> io::Result<bool> {
        loop {
            while self.pending_bytes.len() < MAX_PENDING_BYTES
                && let Some(event) = connection.poll_event()
            {
                match event {
                    Event::Update(payload) => self.pending_bytes.extend_from_slice(payload),
                    Event::UpdateEnd => self.has_update_end = true,
                    Event::Connected => self.has_joined = true,
                    Event::Disconnected(_) => {}
                }
            }
            if self.pending_bytes.is_empty() {
                break;
            }
            if !self.is_writable {
                return Ok(false);
            }
            match self.stream.write(&self.pending_bytes) {
                Ok(length) => drop(self.pending_bytes.drain(..length)),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.is_writable = false,
                Err(error) => return Err(error),
            }
        }
        if self.has_update_end && !std::mem::replace(&mut self.is_shut_down, true) {
            SockRef::from(&self.stream).set_linger(None)?;
            // After a reset this gives `ENOTCONN`. Only the error of the socket tells whether a FIN came first.
            if let Err(error) = self.stream.shutdown(Shutdown::Write) {
                return Err(self.stream.take_error()?.unwrap_or(error));
            }
        }
        Ok(true)
    }

    /// Makes the close of the socket a reset if the client would take a truncated stream for whole.
    pub(crate) fn prepare_close(&self, reason: Option<&DisconnectReason>) -> io::Result<()> {
        let has_exited =
            matches!(reason, Some(DisconnectReason::Closed(CloseReason::MatchEnded(_))));
        if self.is_shut_down || (has_exited && self.has_joined && self.pending_bytes.is_empty()) {
            return SockRef::from(&self.stream).set_linger(None);
        }
        SockRef::from(&self.stream).set_linger(Some(Duration::ZERO))
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use understudy_client::{ConnectOptions, MAX_PACKET_BYTES};
    use understudy_protocol::program::ExitStatus;

    use super::*;
    use crate::tokens::tests::{TCP_PORT, create_token};

    const NOW: HostTime = HostTime(0);

    impl TcpPeer {
        pub(crate) fn has_failed(&self) -> bool {
            self.error.is_some()
        }
    }

    fn connect_peer() -> (std::net::TcpStream, TcpPeer, Connection) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let stream = listener.accept().unwrap().0;
        stream.set_nonblocking(true).unwrap();
        let options = ConnectOptions { port: Some(TCP_PORT), ..ConnectOptions::default() };
        let connection = Connection::new(NOW, create_token(1, 1, 1), &options, [0; 16]).unwrap();
        (client, TcpPeer::new(TcpStream::from_std(stream)), connection)
    }

    /// Fills the socket of `peer`, ends its stream and its session, and returns the length of the stream.
    fn end_with_full_send_queue(peer: &mut TcpPeer, connection: &mut Connection) -> usize {
        let byte_count = std::iter::from_fn(|| peer.stream.write(&[0; 1 << 16]).ok()).sum();
        peer.has_update_end = true;
        connection.close(NOW);
        connection.poll_transmit(NOW, &mut [0; MAX_PACKET_BYTES]);
        assert!(connection.get_disconnect_reason().is_some());
        byte_count
    }

    #[test]
    fn a_client_that_still_sends_gets_the_whole_stream() {
        let (mut client, mut peer, mut connection) = connect_peer();
        let expected_count = end_with_full_send_queue(&mut peer, &mut connection);
        let (mut peer, mut buffer, mut byte_count) = (Some(peer), [0; SEGMENT_BYTES], 0);
        while byte_count < expected_count {
            peer.take_if(|peer| peer.forward_data(NOW, &mut connection, &mut buffer).unwrap());
            let _ = client.write(b"!");
            let length = client.read(&mut buffer).unwrap();
            assert!(length > 0, "{byte_count} of {expected_count} bytes have arrived");
            byte_count += length;
        }
    }

    #[test]
    fn an_ended_session_waits_for_a_stalled_client_unless_that_sends() {
        let (mut client, mut peer, mut connection) = connect_peer();
        end_with_full_send_queue(&mut peer, &mut connection);
        let mut results = (0..).map(|index| {
            let now = NOW + index * DISCARD_TIMEOUT;
            peer.forward_data(now, &mut connection, &mut [0; SEGMENT_BYTES]).ok()
        });
        assert!(results.by_ref().take(10).all(|result| result == Some(false)));
        client.write_all(b"!").unwrap();
        assert_eq!(results.find(|&result| result != Some(false)), Some(None));
    }

    #[test]
    fn a_send_queue_that_hides_slow_reads_outlasts_heartbeats_but_no_bulk_upload() {
        for (input_length, is_reset) in [(1, false), (SEGMENT_BYTES, true)] {
            let (mut client, mut peer, mut connection) = connect_peer();
            end_with_full_send_queue(&mut peer, &mut connection);
            let mut results = (0..600).map(|seconds| {
                client.write_all(&vec![0; input_length]).unwrap();
                let now = NOW + Duration::from_secs(seconds);
                peer.forward_data(now, &mut connection, &mut [0; SEGMENT_BYTES])
            });
            assert_eq!(results.any(|it| it.is_err()), is_reset, "input_length = {input_length}");
        }
    }

    #[test]
    fn a_failed_shutdown_does_not_hide_the_fin_of_a_whole_upload() {
        let (mut client, mut peer, mut connection) = connect_peer();
        client.write_all(b"upload").unwrap();
        drop(client);
        // The update draws a reset, after which the socket has no peer.
        peer.stream.write_all(b"update").unwrap();
        while peer.stream.peer_addr().is_ok() {}
        peer.has_update_end = true;
        peer.forward_data(NOW, &mut connection, &mut [0; SEGMENT_BYTES]).unwrap();
        assert!(peer.has_failed() && !connection.accepts_inputs(), "the upload has no end");
    }

    #[test]
    fn forwards_the_bytes_that_follow_an_urgent_byte() {
        let (mut client, mut peer, mut connection) = connect_peer();
        client.write_all(b"before").unwrap();
        SockRef::from(&client).send_out_of_band(b"!").unwrap();
        client.write_all(b"after").unwrap();
        while count_unacknowledged_bytes(&client).unwrap() > 0 {}
        peer.is_readable = true;
        peer.forward_data(NOW, &mut connection, &mut [0; SEGMENT_BYTES]).unwrap();
        assert_eq!(connection.send_input(b"third"), Ok(3));
    }

    /// Returns what a client reads after its session is dropped at the end of the match.
    fn read_after_match_end(
        has_joined: bool,
        pending_bytes: &[u8],
    ) -> Result<usize, io::ErrorKind> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut peer = TcpPeer::new(TcpStream::from_std(listener.accept().unwrap().0));
        (peer.has_joined, peer.pending_bytes) = (has_joined, pending_bytes.to_vec());
        let reason = DisconnectReason::Closed(CloseReason::MatchEnded(ExitStatus::Exited(0)));
        peer.prepare_close(Some(&reason)).unwrap();
        drop(peer);
        client.read(&mut [0]).map_err(|error| error.kind())
    }

    #[test]
    fn resets_the_connection_of_an_ended_match_only_if_updates_are_unwritten() {
        assert_eq!(read_after_match_end(true, b""), Ok(0));
        assert_eq!(read_after_match_end(true, b"update"), Err(io::ErrorKind::ConnectionReset));
    }

    #[test]
    fn resets_a_client_that_an_ended_match_refuses() {
        assert_eq!(read_after_match_end(false, b""), Err(io::ErrorKind::ConnectionReset));
    }
}
