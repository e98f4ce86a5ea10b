//! Copying between a local TCP connection and its session, with back-pressure and half-close.

use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::time::Duration;

use mio::net::TcpStream;
use socket2::SockRef;
use understudy_client::{CloseReason, Connection, DisconnectReason, Event};

/// The largest input. An input is applied only when all of it has arrived, so it is kept short.
pub(crate) const SEGMENT_BYTES: usize = 16 << 10;

/// No further update is taken from the session while this many bytes wait for the local socket.
const MAX_PENDING_BYTES: usize = 64 << 10;

/// The connection of a local TCP client.
pub(crate) struct TcpPeer {
    stream: TcpStream,
    is_readable: bool,
    is_writable: bool,
    /// Whether the client has shut down its direction, so that a short read is not the last.
    is_read_closed: bool,
    pending_bytes: Vec<u8>,
    has_update_end: bool,
    is_shut_down: bool,
}

impl TcpPeer {
    pub(crate) fn new(stream: TcpStream) -> Self {
        Self {
            stream,
            is_readable: false,
            is_writable: true,
            is_read_closed: false,
            pending_bytes: Vec::new(),
            has_update_end: false,
            is_shut_down: false,
        }
    }

    pub(crate) fn note_readiness(&mut self, event: &mio::event::Event) {
        self.is_read_closed |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.is_read_closed;
        self.is_writable |= event.is_writable() || event.is_error();
    }

    /// Moves bytes from the socket to `connection` while both allow it.
    pub(crate) fn forward_inputs(
        &mut self,
        connection: &mut Connection,
        buffer: &mut [u8; SEGMENT_BYTES],
    ) -> io::Result<()> {
        while self.is_readable
            && connection.accepts_inputs()
            && connection.has_send_capacity(SEGMENT_BYTES)
        {
            let result = match self.stream.read(buffer) {
                Ok(0) => connection.finish_input(),
                Ok(length) => {
                    self.is_readable = length == SEGMENT_BYTES || self.is_read_closed;
                    connection.send_input(&buffer[..length])
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.is_readable = false;
                    break;
                }
                Err(error) => return Err(error),
            };
            result.map_err(io::Error::other)?;
        }
        Ok(())
    }

    /// Moves updates from `connection` to the socket. Returns whether all of them are written.
    pub(crate) fn forward_updates(&mut self, connection: &mut Connection) -> io::Result<bool> {
        loop {
            while self.pending_bytes.len() < MAX_PENDING_BYTES
                && let Some(event) = connection.poll_event()
            {
                match event {
                    Event::Update(payload) => self.pending_bytes.extend_from_slice(payload),
                    Event::UpdateEnd => self.has_update_end = true,
                    Event::Connected | Event::Disconnected(_) => {}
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
            self.stream.shutdown(Shutdown::Write)?;
        }
        Ok(true)
    }

    /// Makes the close of the socket a reset if the client would take a truncated stream for whole.
    pub(crate) fn prepare_close(&self, reason: Option<&DisconnectReason>) -> io::Result<()> {
        let has_exited =
            matches!(reason, Some(DisconnectReason::Closed(CloseReason::MatchEnded(_))));
        if self.is_shut_down || (has_exited && self.pending_bytes.is_empty()) {
            return Ok(());
        }
        SockRef::from(&self.stream).set_linger(Some(Duration::ZERO))
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use understudy_protocol::program::ExitStatus;

    use super::*;

    /// Returns what a client reads after its session is dropped at the end of the match.
    fn read_after_match_end(pending_bytes: &[u8]) -> Result<usize, io::ErrorKind> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut peer = TcpPeer::new(TcpStream::from_std(listener.accept().unwrap().0));
        peer.pending_bytes = pending_bytes.to_vec();
        let reason = DisconnectReason::Closed(CloseReason::MatchEnded(ExitStatus::Exited(0)));
        peer.prepare_close(Some(&reason)).unwrap();
        drop(peer);
        client.read(&mut [0]).map_err(|error| error.kind())
    }

    #[test]
    fn resets_the_connection_of_an_ended_match_only_if_updates_are_unwritten() {
        assert_eq!(read_after_match_end(b""), Ok(0));
        assert_eq!(read_after_match_end(b"update"), Err(io::ErrorKind::ConnectionReset));
    }
}
